//! The batched stream that carries nearly all transfers and reads.
//!
//! It is one future however many requests are under way: it deals each batch to the lanes, and
//! packs whatever replies have come back since it last ran into one message. A client that stops
//! reading answers stops it, and HTTP/2 flow control then stops that client's batches.
//!
//! Ordinary transfers and a payer's small strong reads go straight to their lanes. The rest wait
//! their turn in [`meters`](super::meters).
//!
//! An item that is invalid or forbidden fails alone. Whatever ends the stream, every item that it has
//! taken is answered first, so no item that is unanswered then has had an effect.

use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Instant;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, Stream, StreamExt};
use meridian_api::{AnswersBuilder, Malformed, Spacing, Transit, pb};
use meridian_cluster::Role;
use meridian_model::limits::{
    ITEM_BYTES, Limit, PAUSE_MAX, SUBMISSION_WEIGHT, UNANSWERED_ITEMS, WALLETS_PER_WEIGHT,
};
use meridian_model::{AskedLeg, Leg, Refusal, Replies, Request, Transfer};
use meridian_time::Monotonic;
use slab::Slab;
use tokio::sync::mpsc;
use tokio::time::Sleep;
use tonic::{Status, Streaming};

use super::access::{Denial, Permit};
use super::dealer::Deal;
use super::door::{self, Kind, Pass, Work};
use super::meters::Caller;
use crate::lane::{FULL, Outlet};
use crate::port::Charge;

/// Batches are gathered until they hold this many, which still fit in the processor's cache.
const DEALT_ITEMS_MAX: usize = 4_096;

pub struct Exchange {
    caller: Caller,
    batches: Streaming<pb::Batch>,
    /// Once this is set it reads no more, and ends so when it has answered all that it took.
    end: Option<Result<(), Status>>,
    /// The next batch, while the connection has no memory for its items.
    held: Option<Box<pb::Batch>>,
    replies: Mailbox,
    token_end: BoxFuture<'static, Denial>,
    retagged: Option<Box<Retagged>>,
    /// Replies taken from a channel that did not fit in the last message.
    unpacked: Replies,
    unanswered: usize,
    /// For what it took while it had nothing unanswered, until the first answer to that.
    pass: Option<Pass>,
    charge: Charge,
    opened: Instant,
    transit: Transit,
    spacing: Spacing,
    pinged: bool,
    has_paid: bool,
    /// Refusing costs time too. So a stream that has no transfers to hold up is not read for as long
    /// as its refused reads would have taken.
    pause: Option<Pin<Box<Sleep>>>,
}

/// Where a caller's replies arrive.
pub struct Mailbox {
    pub outlet: Outlet,
    pub receiver: mpsc::UnboundedReceiver<Replies>,
}

impl Mailbox {
    pub fn new() -> Self {
        static OUTLETS: AtomicU64 = AtomicU64::new(0);
        let (replies, receiver) = mpsc::unbounded_channel();
        Self { outlet: Outlet { id: OUTLETS.fetch_add(1, Relaxed), replies }, receiver }
    }
}

/// Items of which something must be known when they are answered: the memory of a wide read, or a write whose reply
/// is to be [redacted](Permit::redact). They travel under tags of our own, since a client's tags need not differ.
pub struct Retagged {
    replies: Mailbox,
    /// By our tag.
    waiting: Slab<Kept>,
    bytes: usize,
}

struct Kept {
    tag: u64,
    bytes: usize,
    write: Option<Box<Transfer>>,
}

impl Exchange {
    pub fn new(caller: Caller, batches: Streaming<pb::Batch>) -> Self {
        Self {
            token_end: caller.permit.clone().ended().boxed(),
            charge: caller.place.charge(0),
            caller,
            batches,
            end: None,
            held: None,
            replies: Mailbox::new(),
            retagged: None,
            unpacked: Replies::default(),
            unanswered: 0,
            pass: None,
            opened: Instant::now(),
            transit: Transit::default(),
            spacing: Spacing::default(),
            pinged: false,
            has_paid: false,
            pause: None,
        }
    }

    /// Takes what has come, as far as there is room for it.
    fn receive(&mut self, context: &mut Context) -> Vec<pb::Batch> {
        let (mut received, mut items, mut bytes) = (Vec::new(), 0, 0);
        self.pause.take_if(|pause| pause.as_mut().poll(context).is_ready());
        while self.pause.is_none()
            && let Poll::Ready(batch) = match self.held.take() {
                Some(held) => Poll::Ready(Some(Ok(*held))),
                None => self.batches.poll_next_unpin(context),
            }
        {
            let batch = match batch.map(checked).transpose() {
                Ok(Some(batch)) => batch,
                end => {
                    self.end = Some(end.map(drop));
                    break;
                }
            };
            self.has_paid |= batch.has_writes() && self.caller.permit.role.includes(Role::Payer);
            let columns = batch.bytes();
            bytes += columns + ITEM_BYTES * batch.items();
            if !self.caller.place.has_room_for(bytes) {
                // Its own answers will make room. Without any, nothing would wake it.
                if self.unanswered == 0 && received.iter().all(|it: &pb::Batch| it.items() == 0) {
                    self.caller.place.refuse(Limit::ConnectionMemory, 1);
                    let why = Limit::ConnectionMemory.to_string();
                    self.end = Some(Err(Status::resource_exhausted(why)));
                } else {
                    // A copy has no spare room, which would not be charged.
                    self.held = Some(Box::new(batch.clone()));
                }
                break;
            }
            self.pinged |= batch.ping;
            if self.caller.role != Role::Auditor {
                self.caller.meters.lanes.note_batch(&mut self.spacing, &batch);
            }
            items += batch
                .items()
                .max(batch.wallets() / WALLETS_PER_WEIGHT)
                .max(columns / ITEM_BYTES)
                .max(1);
            received.push(batch);
            if items >= DEALT_ITEMS_MAX || self.unanswered + items >= UNANSWERED_ITEMS {
                // Answer some before reading on, but do read on: silence looks like death.
                context.waker().wake_by_ref();
                break;
            }
        }
        received
    }

    /// Batches that find the stream idle cost what a call does, and count as one. Admission limits the others.
    fn knock(&mut self, batches: &[pb::Batch], items: usize) -> Result<(), Refusal> {
        let Caller { meters, permit, role, .. } = &self.caller;
        if items == 0 || *role == Role::Auditor {
            return Ok(());
        }
        let reads = batches.iter().filter_map(|it| it.reads.as_ref());
        let read_weight =
            reads.clone().map(|it| it.tags.len() + it.wallets.len() / WALLETS_PER_WEIGHT).sum();
        let (writes, now) = (items - reads.map(|it| it.tags.len()).sum::<usize>(), Instant::now());
        door::check_flood(&meters.lanes, now, permit.id, Work { read_weight, writes })?;
        if self.unanswered == 0 {
            let kind = if writes > 0 { Kind::Write } else { Kind::Read };
            self.pass = Some(door::join_line(&meters.lanes, now, kind, permit.id)?);
        }
        Ok(())
    }

    /// Batches that came together are dealt together, so that a lane gets few and full submissions.
    fn deal(&mut self, batches: Vec<pb::Batch>) {
        let add = |[transfers, reads, operations]: [usize; 3], it: &pb::Batch| {
            [transfers + it.counts().0, reads + it.counts().1, operations + it.operations.len()]
        };
        let counts = batches.iter().fold([0; 3], add);
        let items: usize = counts.iter().sum();
        // That of the newest. What the others are older comes off their time left.
        let sent_micros = batches.iter().map(|batch| batch.sent_micros).max().unwrap_or(0);
        let transit = self.transit.of(sent_micros, Monotonic::ZERO + self.opened.elapsed().into());
        let shut_out = self.knock(&batches, items).err();
        let Self { caller, replies, retagged, .. } = self;
        let (lanes, full) = (&*caller.meters.lanes, self.unanswered >= UNANSWERED_ITEMS);
        let (outlet, refusal) = (&replies.outlet, full.then_some(FULL).or(shut_out));
        let mut dealer = Deal { caller, outlet, retagged, counts, transit, refusal }.dealer();
        for batch in batches {
            let older =
                if batch.sent_micros == 0 { 0 } else { (sent_micros - batch.sent_micros) / 1_000 };
            dealer.older = older.min(u32::MAX.into()) as u32;
            batch.give_to(&mut dealer).expect("it was checked as it was received");
        }
        let (failed, refused) = dealer.finish();
        if !refused.is_zero() && !self.has_paid {
            self.pause = Some(Box::pin(tokio::time::sleep(refused.min(PAUSE_MAX))));
        }
        self.unanswered += items;
        if full {
            lanes.shed.fetch_add(failed.len() as u64, Relaxed);
        }
        // In parts, whose memory goes back as they are answered.
        for part in failed.chunks(SUBMISSION_WEIGHT) {
            replies
                .outlet
                .replies
                .send(part.iter().cloned().collect())
                .expect("we hold the receiver");
        }
    }

    fn pack(&mut self, context: &mut Context, answers: &mut AnswersBuilder) {
        while !answers.is_full() {
            if self.pass.is_none()
                && let Some((tag, reply)) = self.unpacked.pop_usual()
            {
                answers.push_usual(tag, reply);
                self.unanswered -= 1;
            } else if let Some((tag, reply)) = self.unpacked.pop() {
                self.pass.take().inspect(|&pass| door::finish(Instant::now(), pass, &reply));
                answers.push(tag, self.caller.permit.redact(None, reply));
                self.unanswered -= 1;
            } else if let Poll::Ready(Some(replies)) = self.replies.receiver.poll_recv(context) {
                replies.fetch();
                self.unpacked = replies;
            } else if let Some(replies) =
                self.retagged.as_mut().and_then(|it| it.answered(&self.caller.permit, context))
            {
                self.unpacked = replies;
            } else {
                self.unpacked = Replies::default();
                break;
            }
        }
    }

    fn recharge(&mut self) {
        let retagged = self
            .retagged
            .as_ref()
            .map_or(0, |it| it.bytes + it.waiting.capacity() * size_of::<(usize, Kept)>());
        let held = self.held.as_ref().map_or(0, |batch| batch.bytes());
        self.charge.set(ITEM_BYTES * self.unanswered + retagged + held);
    }
}

fn checked(batch: Result<pb::Batch, Status>) -> Result<pb::Batch, Status> {
    let batch = batch?;
    batch.check().map_err(Malformed::end_of_stream)?;
    Ok(batch)
}

impl Retagged {
    pub fn new() -> Box<Self> {
        Box::new(Self { replies: Mailbox::new(), waiting: Slab::new(), bytes: 0 })
    }

    pub fn outlet(&self) -> &Outlet {
        &self.replies.outlet
    }

    /// Returns our own tag for it.
    pub fn add(&mut self, tag: u64, request: &Request) -> u64 {
        let (bytes, write) = match request {
            Request::Balances { wallets, .. } => (wallets.len() * size_of::<i64>(), None),
            Request::Transfer(it) => {
                let legs = it.legs.len() * (size_of::<Leg>() + size_of::<AskedLeg>());
                (ITEM_BYTES + legs + it.memo.bytes().len(), Some(Box::new(it.clone())))
            }
            _ => (0, None),
        };
        self.bytes += bytes;
        self.waiting.insert(Kept { tag, bytes, write }) as u64
    }

    /// Under their client's tags again.
    fn answered(&mut self, permit: &Permit, context: &mut Context) -> Option<Replies> {
        let Poll::Ready(Some(replies)) = self.replies.receiver.poll_recv(context) else {
            return None;
        };
        let retag = |(ours, reply)| {
            let Kept { tag, bytes, write } = self.waiting.remove(ours as usize);
            self.bytes -= bytes;
            (tag, permit.redact(write.as_deref(), reply))
        };
        Some(replies.into_each().map(retag).collect())
    }
}

impl Stream for Exchange {
    type Item = Result<pb::Answers, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        // A batch can hold far more items than a message of answers, so a backlog goes first.
        let mut answers = AnswersBuilder::default();
        self.pack(context, &mut answers);
        if self.end.is_none()
            && let Poll::Ready(denial) = self.token_end.poll_unpin(context)
        {
            self.end = Some(Err(denial.into()));
        }
        if self.end.is_none() && (!answers.is_full() || self.unanswered < UNANSWERED_ITEMS) {
            if self.held.is_some() {
                self.recharge();
            }
            let batches = self.receive(context);
            if !batches.is_empty() {
                self.deal(batches);
                self.pack(context, &mut answers);
            }
        }
        self.recharge();
        if std::mem::take(&mut self.pinged) || !answers.is_empty() {
            let sick = self.caller.meters.lanes.are_best_avoided();
            Poll::Ready(Some(Ok(pb::Answers { sick, ..answers.take() })))
        } else if let Some(end) = self.end.as_ref().filter(|_| self.unanswered == 0) {
            Poll::Ready(end.clone().err().map(Err))
        } else {
            Poll::Pending
        }
    }
}
