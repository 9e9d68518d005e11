//! Remembers who waits for each reply, at no cost per request beyond two array look-ups.
//!
//! A ticket is a submission's slot and the request's place in it. Replies for one client stream
//! are handed over together at the end of the turn, however many submissions they came from.

use std::time::Instant;

use meridian_engine::{RequestTime, Requests, Ticket, TokenId};
use meridian_model::{Conditions, Replies, Reply, Request, SmallRequests, fetch_each};
use meridian_time::{Monotonic, Span};
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::latency::{Latencies, Latency};
use crate::crew::Arrivals;

/// The way back to one client stream. The stream bounds it, by limiting its unanswered requests.
#[derive(Clone)]
pub struct Outlet {
    /// Unique in this process.
    pub id: u64,
    /// Their keys are the client's tags.
    pub replies: mpsc::UnboundedSender<Replies>,
}

/// Requests of one caller for one lane.
pub struct Submission {
    caller: Caller,
    pub(super) token: TokenId,
    /// It has these or the others.
    pub(super) small: SmallRequests,
    pub(super) requests: Vec<Request>,
    /// The work it is, in units of an ordinary transfer.
    pub weight: usize,
    has_heavy: bool,
    pub(super) arrived: Instant,
    pub(super) arrivals: Arrivals,
    /// How long it lay in sockets before that.
    transit: Span,
    /// For the first few of `requests`, or all.
    conditions: Vec<Conditions>,
    /// Its part of what its role, and its token, may have under way.
    shares: Vec<OwnedSemaphorePermit>,
}

enum Caller {
    One(oneshot::Sender<Reply>),
    Stream { outlet: Outlet, tags: Vec<u64> },
}

impl Submission {
    pub fn one(request: Request) -> (Self, oneshot::Receiver<Reply>) {
        let (sender, receiver) = oneshot::channel();
        (Self::new(Caller::One(sender), vec![request]), receiver)
    }

    pub fn batch(outlet: Outlet, tags: Vec<u64>, requests: Vec<Request>) -> Self {
        assert!(tags.len() == requests.len() && !tags.is_empty());
        Self::new(Caller::Stream { outlet, tags }, requests)
    }

    pub fn of_small(outlet: Outlet, tags: Vec<u64>, small: SmallRequests) -> Self {
        assert!(tags.len() == small.len() && !tags.is_empty());
        Self { weight: small.weight(), small, ..Self::new(Caller::Stream { outlet, tags }, vec![]) }
    }

    fn new(caller: Caller, requests: Vec<Request>) -> Self {
        Self {
            caller,
            token: 0,
            weight: requests.iter().map(Request::weight).sum(),
            has_heavy: requests.iter().any(Requests::is_heavy),
            shares: Vec::new(),
            small: SmallRequests::default(),
            requests,
            arrived: Instant::now(),
            arrivals: Arrivals::Independent,
            transit: Span::ZERO,
            conditions: Vec::new(),
        }
    }

    pub fn by(self, token: TokenId) -> Self {
        Self { token, ..self }
    }

    pub fn on(self, conditions: Vec<Conditions>) -> Self {
        Self { conditions, ..self }
    }

    pub fn after(self, transit: Span) -> Self {
        Self { transit, ..self }
    }

    pub fn among(self, arrivals: Arrivals) -> Self {
        Self { arrivals, ..self }
    }

    /// The permits go back bit by bit, as the requests are answered.
    pub fn limited_by(mut self, share: OwnedSemaphorePermit) -> Self {
        self.shares.push(share);
        self
    }

    /// About the memory that it takes. A unit of weight is four legs or four wallets.
    pub fn bytes(&self) -> usize {
        (size_of::<Request>() + 20) * self.requests.capacity() + 64 * self.weight
    }

    pub fn requests(&self) -> usize {
        self.small.len() + self.requests.len()
    }

    /// Gives every request the same reply, and returns how many there were.
    pub fn answer_all(self, reply: Reply) -> usize {
        let count = self.requests();
        // Here and below, a caller who has gone away needs no reply.
        match self.caller {
            Caller::One(sender) => drop(sender.send(reply)),
            Caller::Stream { outlet, tags } => {
                let _ =
                    outlet.replies.send(tags.into_iter().map(|tag| (tag, reply.clone())).collect());
            }
        }
        count
    }
}

#[derive(Default)]
pub struct Callers {
    waiting: Slab<Waiting>,
    streams: Slab<Stream>,
    stream_slots: FxHashMap<u64, usize>,
    /// The streams that have replies from this turn.
    answered: Vec<usize>,
    pub latencies: Latencies,
}

struct Waiting {
    arrived: Instant,
    /// As of its last reply, and when that was. The replies of a turn share their time.
    latency: (Instant, Latency),
    reply_to: ReplyTo,
    shares: Vec<OwnedSemaphorePermit>,
}

enum ReplyTo {
    One(oneshot::Sender<Reply>),
    Stream { slot: usize, tags: Vec<u64>, unanswered: usize },
}

enum WayBack<'a> {
    One(oneshot::Sender<Reply>),
    /// With its tag.
    Stream(u64, &'a mut Stream),
}

struct Stream {
    outlet: Outlet,
    unanswered: usize,
    replies: Replies,
    words_to_come: usize,
}

impl Callers {
    /// `now` is one moment, by both ways of counting time.
    pub fn admit(&mut self, submission: Submission, now: (Instant, Monotonic)) -> Requests {
        let reply_to = match submission.caller {
            Caller::One(sender) => ReplyTo::One(sender),
            Caller::Stream { outlet, tags } => {
                let slot = *self.stream_slots.entry(outlet.id).or_insert_with(|| {
                    self.streams.insert(Stream {
                        outlet,
                        unanswered: 0,
                        replies: Replies::default(),
                        words_to_come: 0,
                    })
                });

                self.streams[slot].unanswered += tags.len();
                ReplyTo::Stream { slot, unanswered: tags.len(), tags }
            }
        };
        let (arrived, shares) = (submission.arrived, submission.shares);
        let is_limited = !shares.is_empty();
        let key = self.waiting.insert(Waiting {
            arrived,
            latency: (arrived, Latency::default()),
            reply_to,
            shares,
        });

        let sent = now.1 - Span::from(now.0 - arrived) - submission.transit;
        // A wait for its token's turn is no reason to refuse it.
        let sent_for_wait = if is_limited { now.1 } else { sent };
        Requests {
            first_ticket: (key as Ticket) << 32,
            small: submission.small,
            requests: submission.requests,
            conditions: submission.conditions,
            time: RequestTime {
                sent: sent_for_wait,
                token: submission.token,
                ..RequestTime::default()
            },
            counted_from: sent,
            has_heavy: submission.has_heavy,
        }
    }

    /// For replies that are all of the usual kinds.
    pub fn reply_to_all(&mut self, replies: &Replies, now: Instant) {
        fetch_each(replies.usual().filter_map(|(ticket, reply)| {
            let ReplyTo::Stream { slot, tags, .. } =
                &self.waiting[(ticket >> 32) as usize].reply_to
            else {
                return None;
            };
            self.streams[*slot].words_to_come += reply.words();
            tags.get(ticket as u32 as usize)
        }));
        for (ticket, reply) in replies.usual() {
            let latency = self.latency_of(ticket, now);
            self.latencies.record_usual(reply, latency);
            match self.way_back(ticket) {
                WayBack::One(sender) => drop(sender.send(reply.into())),
                WayBack::Stream(tag, Stream { replies, words_to_come, .. }) => {
                    // No more than that, since they may wait long for a caller that does not read.
                    replies.reserve(std::mem::take(words_to_come));
                    replies.push_usual(tag, reply.timestamp, reply.balances.iter().copied())
                }
            }
        }
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply, now: Instant) {
        let latency = self.latency_of(ticket, now);
        self.latencies.record(&reply, latency);
        match self.way_back(ticket) {
            WayBack::One(sender) => drop(sender.send(reply)),
            WayBack::Stream(tag, stream) => stream.replies.push(tag, reply),
        }
    }

    #[inline(always)]
    fn latency_of(&mut self, ticket: Ticket, now: Instant) -> Latency {
        let waiting = &mut self.waiting[(ticket >> 32) as usize];
        if waiting.latency.0 != now {
            waiting.latency = (now, Latency::of(now - waiting.arrived));
        }
        waiting.latency.1
    }

    /// The request then counts as answered.
    #[inline(always)]
    fn way_back(&mut self, ticket: Ticket) -> WayBack<'_> {
        let key = (ticket >> 32) as usize;
        let waiting = &mut self.waiting[key];
        let ReplyTo::Stream { slot, tags, unanswered } = &mut waiting.reply_to else {
            let ReplyTo::One(sender) = self.waiting.remove(key).reply_to else {
                unreachable!("it is no stream")
            };
            return WayBack::One(sender);
        };
        let (tag, stream) = (tags[ticket as u32 as usize], &mut self.streams[*slot]);
        if stream.replies.is_empty() {
            self.answered.push(*slot);
        }
        // One read that waits for a lost group must not keep the share of all the others.
        for share in &mut waiting.shares {
            drop(share.split(share.num_permits() / *unanswered));
        }
        *unanswered -= 1;
        if *unanswered == 0 {
            self.waiting.remove(key);
        }
        WayBack::Stream(tag, stream)
    }

    /// Hands over the turn's replies.
    pub fn end_turn(&mut self) {
        for slot in self.answered.drain(..) {
            let stream = &mut self.streams[slot];
            stream.unanswered -= stream.replies.len();
            let _ = stream.outlet.replies.send(std::mem::take(&mut stream.replies));
            if stream.unanswered == 0 {
                self.stream_slots.remove(&self.streams.remove(slot).outlet.id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_find_their_tags_and_a_turn_makes_one_message_a_stream() {
        let (replies, mut received) = mpsc::unbounded_channel();
        let outlet = Outlet { id: 9, replies };
        let (single, mut answer) = Submission::one(Request::Now);
        let batch =
            |tags: [u64; 2]| Submission::batch(outlet.clone(), tags.into(), vec![Request::Now; 2]);
        let mut callers = Callers::default();
        let tickets: Vec<Ticket> = [batch([10, 11]), single, batch([12, u64::MAX])]
            .into_iter()
            .map(|submission| callers.admit(submission, (Instant::now(), Monotonic::ZERO)))
            .flat_map(|it| (it.first_ticket..).take(it.requests.len()))
            .collect();

        for (turn, tags) in [(&[4, 2, 0][..], [u64::MAX, 10]), (&[1, 3][..], [11, 12])] {
            turn.iter().for_each(|&at| callers.reply(tickets[at], Reply::Conflict, Instant::now()));
            callers.end_turn();
            let replies = Vec::from_iter(received.try_recv().unwrap().into_each());
            assert_eq!(replies, tags.map(|tag| (tag, Reply::Conflict)));
        }
        assert_eq!(answer.try_recv(), Ok(Reply::Conflict));
        assert!(callers.waiting.is_empty() && callers.streams.is_empty());
        assert!(callers.stream_slots.is_empty());
    }
}
