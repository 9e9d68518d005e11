//! Gathers the rows that a group has for each other group into [batches](Batch).
//!
//! Nothing waits here for company: whoever fills an outbox flushes it in the same turn.

use meridian_links::Peers;
use meridian_model::{Endpoint, GroupId, prefetch_end};
use meridian_protocol::wire::{Batch, LedgerMessage, Row, Stamped, StampedHead};
use rustc_hash::FxHashMap;

use crate::Context;
use crate::ledger::{Ledger, OpenPrepare, PrepareNumber, State, VoteState};

pub struct Outbox<R: Row> {
    message: fn(Batch<R>) -> LedgerMessage,
    open: FxHashMap<GroupId, (Endpoint, Batch<R>)>,
}

impl<R: Row> Outbox<R> {
    pub fn new(message: fn(Batch<R>) -> LedgerMessage) -> Self {
        Self { message, open: FxHashMap::default() }
    }

    /// Returns the rows of a batch with this head, which has room for one more.
    #[inline]
    pub fn rows(
        &mut self,
        peers: &mut Peers,
        to: Endpoint,
        group: GroupId,
        head: R::Head,
    ) -> &mut Vec<R> {
        let empty = || (to, Batch::new(head));
        let open = self.open.entry(group).or_insert_with(empty);
        if open.0 != to || open.1.head != head || open.1.is_full() {
            let (to, batch) = std::mem::replace(open, empty());
            send(peers, to, group, (self.message)(batch));
        }
        prefetch_end(&open.1.rows);
        &mut open.1.rows
    }

    #[inline]
    pub fn flush(&mut self, peers: &mut Peers) {
        if self.open.is_empty() {
            return;
        }
        for (group, (to, batch)) in self.open.drain() {
            send(peers, to, group, (self.message)(batch));
        }
    }

    /// One transfer can have a thousand participants.
    pub fn shrink(&mut self, needed: usize) {
        super::tables::shrink_after_burst(&mut self.open, needed);
    }
}

#[inline(never)]
fn send(peers: &mut Peers, to: Endpoint, group: GroupId, message: LedgerMessage) {
    peers.tell(to, group, message);
}

/// That a Prepare is committed is a fact, whoever tells it. So a follower that knows first tells
/// the coordinators in its own region, of the Prepares from `first` on.
pub fn vote_for_leader<B>(ledger: &mut Ledger<B>, lane: Context, first: PrepareNumber) {
    let State { prepared, participant_votes, .. } = &mut ledger.state;
    let mut votes = Outbox::new(LedgerMessage::Votes);
    for (position, open @ OpenPrepare { attempt, stamp, .. }) in prepared.iter_from(first) {
        let (owner, serial) = (attempt.owner, attempt.serial);
        // A row leaves its section before its vote is revised. To recall it would cost a search.
        let mut vote = || match open.is_in_section() && serial >= participant_votes.watermark(owner)
        {
            true => VoteState::Prepared(stamp),
            false => participant_votes.recall(attempt),
        };
        if owner != ledger.group
            && let Some(to) = lane.peers.routes.leader(owner)
            && lane.turn.is_in_our_region(to.node)
            && let VoteState::Prepared(at) = vote()
        {
            lane.turn.counters.votes_from_followers += 1;
            let head = StampedHead { from: ledger.group, term: serial.term };
            let row = Stamped { sequence: serial.sequence, position, at };
            votes.rows(lane.peers, to, owner, head).push(row);
        }
    }
    votes.flush(lane.peers);
}
