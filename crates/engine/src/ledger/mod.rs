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
mod ring;
mod visitors;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Few, GroupId, Identity, Outcome, Position, Transfer, Verdict};
use meridian_time::{Span, Timestamp};

use crate::ports::{Book, Decision, Serial};
use crate::wire::{self, AttemptId};
pub use record::{Posting, PrepareNumber, Record};
use rejections::Rejections;
use ring::Ring;
pub use visitors::Memory;
use visitors::Visitors;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Prepared {
    pub attempt: AttemptId,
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
    /// By [`PrepareNumber`], which is also the order of their stamps.
    pub prepared: Ring<Prepared>,
    pub visitors: Visitors,
    pub rejections: Rejections,
}

pub struct Ledger<B> {
    pub group: GroupId,
    pub book: B,
    pub state: State,
    pub records_applied: u64,
}

impl<B: Book> Ledger<B> {
    pub fn new(group: GroupId, book: B, state: State) -> Self {
        Self { group, book, state, records_applied: 0 }
    }

    pub fn own(&self, serial: Serial) -> AttemptId {
        AttemptId { owner: self.group, serial }
    }

    pub fn apply(&mut self, entry: &[u8]) {
        for record in wire::decode_each::<Record>(entry) {
            let record = record.expect("a committed entry passed its checksum, so it decodes");
            let closes = record.closes();
            self.apply_record(record);
            self.state.closed = self.state.closed.max(closes);
            self.records_applied += 1;
        }
        self.state.prepared.tidy();
    }

    #[inline]
    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Begin { serial, stamp, postings, transfer } => {
                assert!(serial >= self.state.next_serial, "P5: {serial:?} was begun twice");
                self.pass(serial);
                let (attempt, identity) = (self.own(serial), transfer.identity);
                let transfer = Some(Box::new(transfer));
                self.prepare(Prepared {
                    attempt,
                    stamp,
                    identity,
                    postings,
                    transfer,
                    committed: None,
                });
            }
            Record::Prepare { attempt, watermark, identity, stamp, postings } => {
                self.state.visitors.remember(attempt, Some(stamp), watermark);
                self.prepare(Prepared {
                    attempt,
                    stamp,
                    identity,
                    postings,
                    transfer: None,
                    committed: None,
                });
            }
            Record::Commit { prepare, timestamp } => {
                self.post(prepare, timestamp);
                self.state.prepared.remove(prepare);
            }
            Record::Abort { prepare } => {
                let Prepared { attempt, committed, .. } = self.prepared(prepare);
                assert!(committed.is_none(), "P5: {attempt:?} both committed and aborted");
                self.state.prepared.remove(prepare);
            }
            Record::Decline(decision) => {
                self.pass(decision.attempt);
                self.book.decide(&decision);
            }
            Record::Reject { serial, stamp, call, why } => {
                self.pass(serial);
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

    #[inline]
    fn prepare(&mut self, prepared: Prepared) {
        let Prepared { attempt, stamp, .. } = prepared;
        assert!(stamp > self.state.closed, "P3: {attempt:?} stamped in the settled past");
        prepared.postings.iter().for_each(|posting| self.book.prefetch(posting.slot));
        self.state.prepared.push(prepared);
    }

    #[inline]
    pub fn prepared(&self, number: PrepareNumber) -> &Prepared {
        self.state.prepared.get(number).expect("the Prepare is committed and open")
    }

    /// Posts an attempt that is known to be committed, whether or not the log says so yet.
    pub fn post(&mut self, number: PrepareNumber, timestamp: Timestamp) {
        let prepared = self.state.prepared.get_mut(number).expect("P1: a commit needs our Prepare");
        let attempt = prepared.attempt;
        if let Some(earlier) = prepared.committed.replace(timestamp) {
            assert_eq!(earlier, timestamp, "P5: {attempt:?} committed at two timestamps");
            return;
        }
        assert!(timestamp >= prepared.stamp, "P3: {attempt:?} committed below its Prepare");
        let position = Position { timestamp, identity: prepared.identity };
        for posting in prepared.postings.iter() {
            self.book.post(posting.slot, position, posting.change);
        }
        if let Some(transfer) = prepared.transfer.take() {
            let outcome = Outcome { verdict: Verdict::Confirmed, timestamp };
            self.book.decide(&Decision { transfer: *transfer, outcome, attempt: attempt.serial });
        }
    }

    /// The newest timestamp whose snapshot this replica holds whole, and which can never change.
    pub fn settled(&self) -> Timestamp {
        let oldest = self.state.prepared.iter().next();
        oldest.map_or(self.state.closed, |(_, prepared)| prepared.stamp - Span::NANOSECOND)
    }

    /// All of this group's attempts below this one are resolved in its committed log.
    pub fn watermark(&self) -> Serial {
        let mut open = self.state.prepared.iter().map(|(_, prepared)| prepared.attempt);
        let oldest = open.find(|attempt| attempt.owner == self.group);
        oldest.map_or(self.state.next_serial, |attempt| attempt.serial)
    }
}
