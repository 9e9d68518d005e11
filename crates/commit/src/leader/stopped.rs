//! A group that has no leader still tells of the commits that it knows.
//!
//! A participant misses a commit if its own leader fails along with the owner's. Its Prepare would then block reads for
//! as long as the owner's group is stopped. But a commit is a fact, whichever replica tells it. To know of none
//! proves nothing, so only a leader ever answers with an abort.
//!
//! Its replicas also serve stale reads, as far as their logs go. So a leader keeps an idle log from falling far behind.

use meridian_model::{Endpoint, GroupId, Identity, Verdict};
use meridian_protocol::ports::{Book, Serial, Unreadable};
use meridian_protocol::timing;
use meridian_protocol::wire::{Batch, LedgerMessage, Stamped, StampedHead};
use meridian_time::{Span, Timestamp};

use super::Leader;
use super::repair::agreement::AgreementStep;
use crate::Context;
use crate::ledger::Ledger;

/// In one round. Commits are mostly among the oldest Prepares, which come first.
const INQUIRIES_MAX: usize = 4_096;
/// How long a log goes without a later timestamp.
const IDLE_MAX: Span = Span::from_secs(10);

/// It counts ticks, since a leader that has been paused is likely to be deposed.
#[derive(Default)]
pub struct Idleness {
    closing: Timestamp,
    ticks: i64,
}

impl Idleness {
    /// Returns whether `closing` has stood still for another [`IDLE_MAX`].
    fn tick(&mut self, closing: Timestamp) -> bool {
        let ticks = if closing == self.closing { self.ticks + 1 } else { 1 };
        let is_due = timing::TICK * ticks >= IDLE_MAX;
        *self = Self { closing, ticks: if is_due { 0 } else { ticks } };
        is_due
    }
}

impl<B: Book> Leader<'_, B> {
    /// At every tick. A group that lacks room must be able to wait for it however long.
    pub(super) fn close_if_long_idle(&mut self) {
        if self.leadership.idleness.tick(self.leadership.closing)
            && self.is_idle()
            && self.ledger.book.wallets() > 0
            && !self.leadership.lacks_disk_room
        {
            self.close_then(self.lane.order.proved_past(self.lane.turn), AgreementStep::Nothing);
        }
    }

    /// Asks every replica of the owners that have no leader about their Prepares that no failover explains.
    pub(super) fn ask_stopped_owners(&mut self) {
        let Context { turn, peers, order, .. } = &mut self.lane;
        if turn.now < self.leadership.participant.ask_stopped_at {
            return;
        }
        self.leadership.participant.ask_stopped_at = turn.now + timing::EXPIRY;
        let (participant, old) = (self.ledger.group, order.proved_past(turn) - timing::ATTEMPT);
        let open = self.ledger.state.prepared.iter().map(|it| it.1).take_while(|it| it.stamp < old);
        for prepared in open.filter(|it| it.committed.is_none()).take(INQUIRIES_MAX) {
            let (owner, serial) = (prepared.attempt.owner, prepared.attempt.serial);
            if owner != participant && peers.routes.leader(owner).is_none() {
                let identity = prepared.body().identity();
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
