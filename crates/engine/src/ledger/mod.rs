//! The state machine that every replica of a group runs over its log.
//!
//! Stamps rise strictly along the log. So below the log's newest timestamp and its oldest open
//! Prepare, history can no longer change, and *any* replica may serve it: see [`Ledger::settled`].
//!
//! One thing happens ahead of the log. A commit is a fact once all its Prepares are committed, so
//! a leader posts it on hearing of it. The Prepare stays, marked, until its Commit is in the log:
//! that makes the record harmless when it comes, and tells a later tenure to log it if it never did.

mod reads;
mod record;
mod rejections;
mod visitors;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Few, GroupId, Identity, Outcome, Position, Transfer, Verdict};
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use crate::ports::{Book, Decision, Serial};
use crate::wire::{self, AttemptId};
pub use record::{Posting, Record};
use rejections::Rejections;
pub use visitors::Memory;
use visitors::Visitors;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Prepared {
    pub stamp: Timestamp,
    pub identity: Identity,
    pub postings: Few<Posting>,
    /// Kept by the owner's group only, until it is decided.
    pub transfer: Option<Box<Transfer>>,
    /// Set if it has been posted ahead of the log.
    pub committed: Option<Timestamp>,
}

/// All of the ledger that is not in the book. It is saved with each checkpoint.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// The highest timestamp in the log.
    pub closed: Timestamp,
    pub lease_end: Timestamp,
    /// Above every attempt that this group has logged.
    pub next_serial: Serial,
    pub prepared: FxHashMap<AttemptId, Prepared>,
    pub visitors: Visitors,
    pub rejections: Rejections,
}

pub struct Ledger<B> {
    pub group: GroupId,
    pub book: B,
    pub state: State,
    pub records_applied: u64,
    /// [`Ledger::settled`], if it has been asked for since the last entry.
    settled: Option<Timestamp>,
}

impl<B: Book> Ledger<B> {
    pub fn new(group: GroupId, book: B, state: State) -> Self {
        Self { group, book, state, records_applied: 0, settled: None }
    }

    pub fn own(&self, serial: Serial) -> AttemptId {
        AttemptId { owner: self.group, serial }
    }

    pub fn apply(&mut self, entry: &[u8]) {
        self.settled = None;
        for record in wire::decode_each::<Record>(entry) {
            let record = record.expect("a committed entry passed its checksum, so it decodes");
            let closes = record.closes();
            self.apply_record(record);
            self.state.closed = self.state.closed.max(closes);
            self.records_applied += 1;
        }
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Begin { serial, stamp, postings, transfer } => {
                self.pass(serial);
                let (identity, transfer) = (transfer.identity, Some(Box::new(transfer)));
                let prepared = Prepared { stamp, identity, postings, transfer, committed: None };
                self.prepare(self.own(serial), prepared);
            }
            Record::Prepare { attempt, watermark, identity, stamp, postings } => {
                self.state.visitors.remember(attempt, Some(stamp), watermark);
                let prepared =
                    Prepared { stamp, identity, postings, transfer: None, committed: None };
                self.prepare(attempt, prepared);
            }
            Record::Commit { attempt, timestamp } => {
                let mut prepared = self.state.prepared.remove(&attempt).expect("it was prepared");
                post(&mut self.book, attempt, &mut prepared, timestamp);
            }
            Record::Abort { attempt } => self.abort(attempt),
            Record::Decline(decision) => {
                self.pass(decision.attempt);
                self.abort(self.own(decision.attempt));
                self.book.decide(&decision);
            }
            Record::Reject { serial, stamp, call, why } => {
                self.pass(serial);
                self.abort(self.own(serial));
                self.state.rejections.remember(stamp, call, why);
            }
            Record::Fence { attempt } => {
                self.state.visitors.remember(attempt, None, Serial::default())
            }
            Record::Open { stamp, terms, wallets } => {
                assert!(stamp > self.state.closed, "P3: wallets opened in the settled past");
                self.book.open(stamp, terms, &wallets);
            }
            Record::Close(_) => {}
            Record::Lease { end } => self.state.lease_end = self.state.lease_end.max(end),
            Record::CutLease { end } => self.state.lease_end = end,
        }
    }

    fn pass(&mut self, serial: Serial) {
        let next = Serial { sequence: serial.sequence + 1, ..serial };
        self.state.next_serial = self.state.next_serial.max(next);
    }

    fn prepare(&mut self, attempt: AttemptId, prepared: Prepared) {
        assert!(prepared.stamp > self.state.closed, "P3: {attempt:?} stamped in the settled past");
        for posting in prepared.postings.iter() {
            self.book.prefetch(posting.slot);
        }
        let earlier = self.state.prepared.insert(attempt, prepared);
        assert!(earlier.is_none(), "P5: {attempt:?} prepared twice");
    }

    fn abort(&mut self, attempt: AttemptId) {
        let committed =
            self.state.prepared.remove(&attempt).and_then(|prepared| prepared.committed);
        assert!(committed.is_none(), "P5: {attempt:?} both committed and aborted");
    }

    /// Posts an attempt that is known to be committed, without waiting for the log to say so.
    pub fn commit_early(&mut self, attempt: AttemptId, timestamp: Timestamp) {
        let prepared =
            self.state.prepared.get_mut(&attempt).expect("P1: a commit needs our Prepare");
        post(&mut self.book, attempt, prepared, timestamp);
    }

    /// The newest timestamp whose snapshot this replica holds whole, and which can never change.
    pub fn settled(&mut self) -> Timestamp {
        *self.settled.get_or_insert_with(|| {
            let open =
                self.state.prepared.values().map(|prepared| prepared.stamp - Span::NANOSECOND);
            open.fold(self.state.closed, Timestamp::min)
        })
    }

    /// All of this group's attempts below this one are resolved in its committed log.
    pub fn watermark(&self) -> Serial {
        let own = self.state.prepared.keys().filter(|attempt| attempt.owner == self.group);
        own.map(|attempt| attempt.serial).fold(self.state.next_serial, Serial::min)
    }
}

fn post(book: &mut impl Book, attempt: AttemptId, prepared: &mut Prepared, timestamp: Timestamp) {
    if let Some(earlier) = prepared.committed.replace(timestamp) {
        assert_eq!(earlier, timestamp, "P5: {attempt:?} committed at two timestamps");
        return;
    }
    assert!(timestamp >= prepared.stamp, "P3: {attempt:?} committed below its Prepare");
    let position = Position { timestamp, identity: prepared.identity };
    for posting in prepared.postings.iter() {
        book.post(posting.slot, position, posting.change);
    }
    if let Some(transfer) = prepared.transfer.take() {
        let outcome = Outcome { verdict: Verdict::Confirmed, timestamp };
        book.decide(&Decision { transfer: *transfer, outcome, attempt: attempt.serial });
    }
}
