//! The batched stream that carries nearly all transfers and reads.
//!
//! It is one future however many requests are under way: it deals each batch to the lanes, and
//! packs whatever replies have come back since it last ran into one message. A client that stops
//! reading answers stops it, and HTTP/2 flow control then stops that client's batches.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use futures_util::{Stream, StreamExt};
use meridian_api::{AnswersBuilder, pb};
use meridian_model::{Invalid, Reply, Request};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use crate::lane::{Lanes, OVERLOADED, Outlet, Submission, Tagged};
use crate::wave;

/// Bounds the replies that can pile up for one stream.
const UNANSWERED_MAX: usize = 1 << 18;
/// A lane takes a submission whole, so a huge batch must not become one long turn.
const SUBMISSION_ITEMS_MAX: usize = 512;
/// Batches are gathered until they hold this many, which still fit in the processor's cache.
const DEALT_ITEMS_MAX: usize = 4_096;

pub struct Exchange {
    lanes: Arc<Lanes>,
    /// `None` once the client has finished sending.
    batches: Option<Streaming<pb::Batch>>,
    may_transfer: Result<(), Status>,
    outlet: Outlet,
    replies: mpsc::UnboundedReceiver<Tagged>,
    /// Replies taken from the channel that did not fit in the last message.
    unpacked: std::vec::IntoIter<(u64, Reply)>,
    unanswered: usize,
    pinged: bool,
}

impl Exchange {
    pub fn new(
        lanes: Arc<Lanes>,
        batches: Streaming<pb::Batch>,
        may_transfer: Result<(), Status>,
    ) -> Self {
        static STREAMS: AtomicU64 = AtomicU64::new(0);
        let (sender, replies) = mpsc::unbounded_channel();
        Self {
            lanes,
            batches: Some(batches),
            may_transfer,
            outlet: Outlet { id: STREAMS.fetch_add(1, Relaxed), replies: sender },
            replies,
            unpacked: Vec::new().into_iter(),
            unanswered: 0,
            pinged: false,
        }
    }

    /// Takes what has come, as far as there is room for it.
    fn receive(&mut self, context: &mut Context) -> Result<Vec<pb::Batch>, Status> {
        let (mut received, mut items) = (Vec::new(), 0);
        while let Some(batches) = &mut self.batches
            && let Poll::Ready(batch) = batches.poll_next_unpin(context)
        {
            let Some(batch) = batch.transpose()? else {
                self.batches = None;
                break;
            };
            if batch.has_transfers() {
                self.may_transfer.clone()?;
            }
            self.pinged |= batch.ping;
            items += batch.items().max(1);
            received.push(batch);
            if items >= DEALT_ITEMS_MAX || self.unanswered + items >= UNANSWERED_MAX {
                // Answer some before reading on, but do read on: silence looks like death.
                context.waker().wake_by_ref();
                break;
            }
        }
        Ok(received)
    }

    /// Batches that came together are dealt together, so that a lane gets few and full submissions.
    fn deal(&mut self, batches: Vec<pb::Batch>) -> Result<(), Status> {
        let items: usize = batches.iter().map(pb::Batch::items).sum();
        let full = self.unanswered >= UNANSWERED_MAX;
        let share = (items / self.lanes.count() * 5 / 4 + 4).min(SUBMISSION_ITEMS_MAX);
        let mut hands: Vec<(Vec<u64>, Vec<Request>)> =
            vec![Default::default(); 2 * self.lanes.count()];
        // Transfers that may wait longer at the door go in a hand of their own.
        let are_apart = wave::transfers_skip_waves(&self.lanes);
        let submit = |hand: usize, (tags, requests)| {
            let lane = hand / 2;
            wave::submit(&self.lanes, lane, Submission::batch(self.outlet.clone(), tags, requests));
        };
        let (lane_for, mut failed) = (self.lanes.dealer(), Tagged::new());
        let mut place = |tag, request: Result<Request, Invalid>| match request {
            Err(invalid) => failed.push((tag, Reply::Failed(invalid.into()))),
            Ok(_) if full => failed.push((tag, Reply::Failed(OVERLOADED.into()))),
            Ok(request) => {
                let is_apart = are_apart && matches!(request, Request::Transfer(_));
                let hand = 2 * lane_for(&request) + usize::from(is_apart);
                let (tags, requests) = &mut hands[hand];
                if tags.is_empty() {
                    tags.reserve(share);
                    requests.reserve(share);
                }
                meridian_model::prefetch_end(requests);
                tags.push(tag);
                requests.push(request);
                if tags.len() == SUBMISSION_ITEMS_MAX {
                    submit(hand, std::mem::take(&mut hands[hand]));
                }
            }
        };
        batches.into_iter().try_for_each(|batch| batch.for_each_request(&mut place))?;
        drop(lane_for);
        for (number, hand) in hands.into_iter().enumerate().filter(|(_, hand)| !hand.0.is_empty()) {
            submit(number, hand);
        }
        self.unanswered += items;
        if full {
            self.lanes.shed.fetch_add(failed.len() as u64, Relaxed);
        }
        if !failed.is_empty() {
            self.outlet.replies.send(failed).expect("we hold the receiver");
        }
        Ok(())
    }

    fn pack(&mut self, context: &mut Context) -> AnswersBuilder {
        let mut answers = AnswersBuilder::default();
        while !answers.is_full() {
            if let Some((tag, reply)) = self.unpacked.next() {
                answers.push(tag, reply);
                self.unanswered -= 1;
            } else if let Poll::Ready(Some(replies)) = self.replies.poll_recv(context) {
                self.unpacked = replies.into_iter();
            } else {
                break;
            }
        }
        answers
    }
}

impl Stream for Exchange {
    type Item = Result<pb::Answers, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let batches = self.receive(context)?;
        if !batches.is_empty() {
            self.deal(batches)?;
        }
        let mut answers = self.pack(context);
        if std::mem::take(&mut self.pinged) || !answers.is_empty() {
            Poll::Ready(Some(Ok(answers.take())))
        } else if self.batches.is_none() && self.unanswered == 0 {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }
}
