//! A group that has no leader still tells of the commits that it knows.
//!
//! A participant misses a commit if its own leader fails along with the owner's. Its Prepare would then block reads for
//! as long as the owner's group is stopped. But a commit is a fact, whichever replica tells it. To know of none
//! proves nothing, so only a leader ever answers with an abort.

use meridian_model::{Endpoint, GroupId, Identity, Verdict};
use meridian_protocol::ports::{Book, Serial, Unreadable};
use meridian_protocol::timing;
use meridian_protocol::wire::{Batch, LedgerMessage, Stamped, StampedHead};
use meridian_time::Timestamp;

use super::Leader;
use crate::Context;
use crate::ledger::Ledger;

/// In one round. Commits are mostly among the oldest Prepares, which come first.
const INQUIRIES_MAX: usize = 4_096;

impl<B: Book> Leader<'_, B> {
    /// Asks every replica of the owners that have no leader about their Prepares that no failover explains.
    pub(super) fn ask_stopped_owners(&mut self) {
        let Context { turn, peers, order, .. } = &mut self.lane;
        if turn.now < self.leadership.ask_stopped_at {
            return;
        }
        self.leadership.ask_stopped_at = turn.now + timing::EXPIRY;
        let (participant, old) = (self.ledger.group, order.proved_past(turn) - timing::ATTEMPT);
        let open = self.ledger.state.prepared.iter().map(|it| it.1).take_while(|it| it.stamp < old);
        for prepared in open.filter(|it| it.committed.is_none()).take(INQUIRIES_MAX) {
            let (owner, serial) = (prepared.attempt.owner, prepared.attempt.serial);
            if owner != participant && peers.routes.leader(owner).is_none() {
                let identity = prepared.body.identity();
                for to in turn.possible_replicas(owner, false) {
                    peers.tell(to, owner, LedgerMessage::Inquire { serial, participant, identity });
                }
            }
        }
    }
}

impl<B: Book> Ledger<B> {
    /// The timestamp of this attempt of ours, if it is known to have committed.
    pub(super) fn commit_of(
        &self,
        serial: Serial,
        identity: Identity,
    ) -> Result<Option<Timestamp>, Unreadable> {
        let outcome =
            self.book.decision(identity)?.filter(|it| it.attempt == serial).map(|it| it.outcome);
        Ok(outcome.filter(|it| it.verdict == Verdict::Confirmed).map(|it| it.timestamp))
    }

    /// For a replica that knows of no leader.
    pub fn answer_inquiry(
        &self,
        lane: Context,
        (from, participant): (Endpoint, GroupId),
        serial: Serial,
        identity: Identity,
    ) {
        if let Ok(Some(at)) = self.commit_of(serial, identity) {
            lane.turn.counters.inquiry_commits += 1;
            let head = StampedHead { from: self.group, term: serial.term };
            let rows = vec![Stamped { sequence: serial.sequence, position: 0, at }];
            lane.peers.tell(from, participant, LedgerMessage::Commits(Batch { head, rows }));
        }
    }
}
