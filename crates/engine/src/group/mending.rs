//! Replacing a book that has lost an object of the archive, while its replica keeps its log and its vote.
//!
//! The replica copies a sound peer's checkpoint, and applies its own log to that beside the ledger in use. Once both
//! are at the same entry and have the same digest, the copy takes the ledger's place. On disk that is the same log
//! beside another checkpoint within it, so to the group it is no more than a restart that nobody notices.

use meridian_commit::ledger::Ledger;
use meridian_model::NodeId;
use meridian_protocol::ports::{Book, Effect};
use meridian_protocol::timing;
use meridian_protocol::wire::LogEnd;
use meridian_replication::replica;
use meridian_time::Monotonic;
use raft::eraftpb::EntryType;

use super::Group;
use crate::lane::Lane;

pub struct Mending<B> {
    /// As of the last tick. None unless the book is to be replaced.
    pub source: Option<NodeId>,
    /// The voter that had better lead: that source, or one that reaches the archive's store while we do not.
    pub better_leader: Option<NodeId>,
    /// When it next tells its peers, and asks for a round if it needs one.
    due_at: Monotonic,
    replacement: Option<Box<Replacement<B>>>,
}

struct Replacement<B> {
    ledger: Ledger<B>,
    /// Of its checkpoint.
    base: LogEnd,
    applied: u64,
    /// See `comparing`.
    sources: Vec<NodeId>,
}

impl<B> Mending<B> {
    pub const NONE: Self =
        Self { source: None, better_leader: None, due_at: Monotonic::ZERO, replacement: None };

    /// The log must keep all entries after this one.
    pub fn base_index(&self) -> Option<u64> {
        self.replacement.as_ref().map(|it| it.base.index)
    }

    pub fn take_copy(&mut self, ledger: Ledger<B>, base: LogEnd, sources: Vec<NodeId>) {
        self.replacement =
            Some(Box::new(Replacement { ledger, base, applied: base.index, sources }));
    }
}

impl<B: Book> Group<B> {
    /// At each tick. `install` makes a book ours on disk. Returns whether it has replaced the book.
    pub(super) fn mend(&mut self, lane: &mut Lane, install: impl FnOnce(&mut B)) -> bool {
        let is_in_service = || self.is_sound() && !self.replica.is_frozen();
        self.mending.source = self.ledger.book.sounder_replica().filter(|_| is_in_service());
        self.mending.better_leader =
            self.mending.source.or_else(|| self.ledger.book.replica_with_the_archive());
        let is_due = self.mending.better_leader.is_some() && lane.turn.now >= self.mending.due_at;
        if is_due {
            self.mending.due_at = lane.turn.now + timing::LIVENESS_CHECK;
            self.replica.tell_of_mending(&mut lane.for_replica());
        }
        let Some(from) = self.mending.source else {
            self.mending.replacement = None;
            return false;
        };
        // A source that has been copied saves a newer checkpoint.
        self.mending.replacement.take_if(|it| !self.replica.has_log_from(it.base));
        if is_due && self.mending.replacement.is_none() && self.copying.begin_mending_round(from) {
            let what = "copying a peer's checkpoint, since the archive has lost an object of ours";
            lane.turn.note(self.id(), self.replica.term(), what);
            lane.turn.counters.fetches += 1;
            lane.turn.effects.push(Effect::Fetch { group: self.id(), from });
        }
        self.advance_replacement();
        self.take_replacement(lane, install).is_some()
    }

    fn advance_replacement(&mut self) {
        let Some(Replacement { ledger, applied, .. }) = self.mending.replacement.as_deref_mut()
        else {
            return;
        };
        for entry in self.replica.applied_after(*applied) {
            if let Some(after) = replica::history_kept_by(&entry) {
                ledger.note_loss(after, entry.term);
            } else if entry.entry_type == EntryType::EntryNormal
                && !entry.data.is_empty()
                && ledger.flaw().is_none()
            {
                ledger.apply(&entry.data);
                ledger.state.rides.news.clear();
            }
            *applied = entry.index;
        }
    }

    fn take_replacement(&mut self, lane: &mut Lane, install: impl FnOnce(&mut B)) -> Option<()> {
        let is_ready = |it: &mut Box<Replacement<B>>| {
            it.applied == self.replica.applied.index
                && it.base.index <= self.replica.saved_index()
                && !lane.replication.may_disk_hang(&lane.turn)
        };
        let Replacement { mut ledger, base, sources, .. } =
            *self.mending.replacement.take_if(is_ready)?;
        let is_sound = ledger.flaw().is_none() && ledger.book.damage().is_none();
        if !is_sound || ledger.digest() != self.ledger.digest() {
            lane.turn.counters.wrong_copies += 1;
            let what = "refusing a copied checkpoint that does not lead to our own digest";
            lane.turn.note(self.id(), self.replica.term(), what);
            return None;
        }
        // A tenure counts on what it has posted ahead of the log.
        self.replica.step_down(&mut lane.for_replica());
        self.end_lost_leadership(lane);
        (ledger.state.breach, ledger.records_applied) =
            (self.ledger.state.breach, self.ledger.records_applied);
        install(&mut ledger.book);
        self.adopt(lane, ledger, base.index, sources);
        self.checkpoints.is_due = true;
        Some(())
    }
}
