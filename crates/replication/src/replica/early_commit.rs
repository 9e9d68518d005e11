//! Lets a follower learn of a commit half a round trip before its leader does.
//!
//! Of three voters, the leader and any one other are a majority. So once the leader has said that
//! an entry of its own term is on its disk, a follower that has it on disk too knows that it is
//! committed. That is Raft's own rule, applied at the other end. Across regions it is worth a whole
//! round trip: the follower is next to the coordinator that waits to hear, and the leader is not.

use meridian_protocol::wire::{LogEnd, ReplicaId, ReplicaMessage};

use super::Replica;
use crate::Context;

/// With more voters, two are no majority.
const VOTERS_MAX: usize = 3;

#[derive(Default)]
pub struct EarlyCommit {
    /// As leader: the newest entry that someone far away waits for, and the newest announced.
    awaited: u64,
    announced: u64,
    /// As follower: what the leader has on disk, and the newest entry that we so knew committed.
    leader_saved: LogEnd,
    committed: u64,
}

impl Replica {
    /// The followers will be told when the entry just proposed is on our disk.
    pub fn announce_when_saved(&mut self) {
        self.early_commit.awaited = self.log_end().index;
    }

    /// Whether we knew the entry to be committed before the leader told us.
    pub fn is_ahead_at(&self, index: u64) -> bool {
        index <= self.early_commit.committed && !self.leads()
    }

    /// As leader: how many of the entries that we have yet to apply a follower may know to be committed.
    #[inline]
    pub fn announced_ahead(&self) -> usize {
        self.early_commit.announced.saturating_sub(self.applied.index) as usize
    }

    pub fn leader_saved(&mut self, saved: LogEnd) {
        // It is kept only with the entry at hand, so that we report both or neither to a leader
        // that comes back with an old disk.
        if self.raft.raft.raft_log.match_term(saved.index, saved.term) {
            self.early_commit.leader_saved = self.early_commit.leader_saved.max(saved);
            self.commit_ahead();
        }
    }

    pub(super) fn advance_early_commit(&mut self, lane: &mut Context) {
        if !self.leads() {
            self.commit_ahead();
        } else if self.early_commit.announced < self.early_commit.awaited {
            self.announce_saved(lane);
        }
    }

    fn announce_saved(&mut self, lane: &mut Context) {
        let raft = &self.raft.raft;
        let saved = LogEnd { term: raft.term, index: raft.raft_log.persisted };
        self.early_commit.announced = saved.index;
        // While the voters are changing, only the leader knows who counts.
        if self.members.voters.len() <= VOTERS_MAX
            && !raft.has_pending_conf()
            && raft.raft_log.match_term(saved.index, saved.term)
        {
            let followers = self.members.voters.iter().filter(|&&voter| voter != self.id);
            // It would be of no use to a slow follower that has yet to be sent the entry.
            let was_sent =
                |it: &&ReplicaId| raft.prs().get(it.0).is_some_and(|it| it.next_idx > saved.index);
            for &to in followers.filter(was_sent) {
                let message = ReplicaMessage::Saved { to, end: saved };
                self.tell(lane, to.node(), message);
            }
        }
    }

    fn commit_ahead(&mut self) {
        // A new voter counts only once it has saved that it is one: see `dropping`.
        let counts = self.has_saved_its_rejoining() && self.members.voters.contains(&self.id);
        let saved = self.early_commit.leader_saved;
        let (term, log) = (self.term(), &mut self.raft.raft.raft_log);
        let index = saved.index.min(log.persisted);
        // In a later term we may have voted for someone who lacks it.
        if index > log.committed
            && counts
            && saved.term == term
            && log.match_term(index, saved.term)
        {
            log.commit_to(index);
            self.early_commit.committed = index;
        }
    }
}
