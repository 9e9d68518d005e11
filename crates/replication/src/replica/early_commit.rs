//! Lets a follower learn of a commit half a round trip before its leader does.
//!
//! Of three voters, the leader and any one other are a majority. So once the leader has said that
//! an entry of its own term is on its disk, a follower that has it on disk too knows that it is
//! committed. That is Raft's own rule, applied at the other end. Across regions it is worth a whole
//! round trip: the follower is next to the coordinator that waits to hear, and the leader is not.
//!
//! In an even group the leader speaks for its *neighbours* too, the voters of its own region. Of six voters in three
//! regions that makes two. A far follower and its own neighbour are the other two, and tell each other what they have
//! saved. So no word crosses between regions twice. `models/early_commit.pml` has the argument.

use meridian_model::Few;
use meridian_protocol::ports::Incarnations;
use meridian_protocol::wire::{LogEnd, ReplicaId, ReplicaMessage};

use super::Replica;
use crate::{Context, View};

#[derive(Default)]
pub struct EarlyCommit {
    /// As leader: the newest entry that someone far away waits for, and the newest announced.
    awaited: u64,
    announced: u64,
    /// As follower: what the leader has on disk, and the newest entry that we so knew committed.
    leader_saved: LogEnd,
    committed: u64,
    /// Those whose word we need beside the leader's, what each has last said, and what we have.
    neighbours: Vec<ReplicaId>,
    neighbours_saved: Vec<(ReplicaId, LogEnd)>,
    told: LogEnd,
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

    /// `theirs` is the crash vector that came with the leader's word.
    pub fn leader_saved(
        &mut self,
        lane: &mut Context,
        saved: LogEnd,
        neighbours: Vec<ReplicaId>,
        theirs: &Incarnations,
    ) {
        if self.may_keep_word(saved, theirs) && saved > self.early_commit.leader_saved {
            (self.early_commit.leader_saved, self.early_commit.neighbours) = (saved, neighbours);
            self.advance_early_commit(lane);
        }
    }

    pub fn neighbour_saved(&mut self, from: ReplicaId, saved: LogEnd, theirs: &Incarnations) {
        if self.may_keep_word(saved, theirs) && self.members.voters.contains(&from) {
            let words = &mut self.early_commit.neighbours_saved;
            words.retain(|it| it.0.node() != from.node());
            words.push((from, saved));
            self.commit_ahead();
        }
    }

    /// A word is kept only with the entry at hand, so that we report both or neither to a voter that comes back with
    /// an old disk. And it may count a start that we have already helped to replace.
    fn may_keep_word(&self, saved: LogEnd, theirs: &Incarnations) -> bool {
        let is_known = |it: ReplicaId| theirs.of(it.0) >= self.crash_vector.incarnations.of(it.0);
        self.raft.raft.raft_log.match_term(saved.index, saved.term)
            && (!self.quorums().is_even() || self.electorate().all(is_known))
    }

    pub(super) fn advance_early_commit(&mut self, lane: &mut Context) {
        if !self.leads() {
            self.tell_neighbours(lane);
            self.commit_ahead();
        } else if self.early_commit.announced < self.early_commit.awaited {
            self.announce_saved(lane);
        }
    }

    /// The other voters in this one's region.
    fn neighbours_of(&self, lane: View, voter: ReplicaId) -> impl Iterator<Item = ReplicaId> {
        let region = move |it: ReplicaId| lane.turn.region_of(it.node());
        self.electorate().filter(move |&it| it != voter && region(it) == region(voter))
    }

    fn announce_saved(&mut self, lane: &mut Context) {
        let raft = &self.raft.raft;
        let others_needed = self.quorums().size(self.members.voters.len()).saturating_sub(2);
        // Our own neighbours answer long before a far follower has the entry.
        let matched = |it: ReplicaId| raft.prs().get(it.0).map_or(0, |it| it.matched);
        let mut near = Few::from_iter(self.neighbours_of(lane.view(), self.id).map(matched));
        near.sort_unstable();
        let counted = &near[near.len().saturating_sub(others_needed)..];
        let index = counted.iter().copied().fold(raft.raft_log.persisted, u64::min);
        if index <= self.early_commit.announced && self.quorums().is_even() {
            return;
        }
        self.early_commit.announced = self.early_commit.announced.max(index);
        let (saved, lacking) = (LogEnd { term: raft.term, index }, others_needed - counted.len());
        // While the voters are changing, only the leader knows who counts.
        if others_needed > 0 && !self.quorums().is_even()
            || raft.has_pending_conf()
            || !raft.raft_log.match_term(saved.index, saved.term)
        {
            return;
        }
        for to in self.electorate().filter(|&voter| voter != self.id) {
            let is_counted =
                !counted.is_empty() && self.neighbours_of(lane.view(), self.id).any(|it| it == to);
            let neighbours = Vec::from_iter(self.neighbours_of(lane.view(), to).take(lacking));
            // It would be of no use to a slow follower that has yet to be sent the entry.
            let was_sent = raft.prs().get(to.0).is_some_and(|it| it.next_idx > saved.index);
            if was_sent
                && !is_counted
                && neighbours.len() == lacking
                && !neighbours.contains(&self.id)
            {
                self.tell(lane, to.node(), ReplicaMessage::Saved { to, end: saved, neighbours });
            }
        }
    }

    /// As far as the leader has spoken, and our own disk counts beside that.
    fn saved_with_leader(&self) -> Option<LogEnd> {
        // A new voter counts only once it has saved that it is one: see `dropping`.
        let counts = self.has_saved_its_rejoining() && self.members.voters.contains(&self.id);
        let (LogEnd { term, index }, log) =
            (self.early_commit.leader_saved, &self.raft.raft.raft_log);
        let index = index.min(log.persisted);
        // In a later term we may have voted for someone who lacks it.
        (counts && term == self.term() && log.match_term(index, term))
            .then_some(LogEnd { term, index })
    }

    fn tell_neighbours(&mut self, lane: &mut Context) {
        if !self.early_commit.neighbours.is_empty()
            && let Some(end) = self.saved_with_leader().filter(|&it| it > self.early_commit.told)
        {
            self.early_commit.told = end;
            for to in Few::from_iter(self.neighbours_of(lane.view(), self.id)) {
                self.tell(lane, to.node(), ReplicaMessage::AlsoSaved { from: self.id, end });
            }
        }
    }

    fn commit_ahead(&mut self) {
        let Some(saved) = self.saved_with_leader() else { return };
        let EarlyCommit { neighbours, neighbours_saved, committed, .. } = &mut self.early_commit;
        let word_of = |&neighbour: &ReplicaId| {
            let word =
                neighbours_saved.iter().find(|it| (it.0, it.1.term) == (neighbour, saved.term));
            word.map_or(0, |it| it.1.index)
        };
        let index = neighbours.iter().map(word_of).fold(saved.index, u64::min);
        let log = &mut self.raft.raft.raft_log;
        if index > log.committed && log.match_term(index, saved.term) {
            log.commit_to(index);
            *committed = index;
        }
    }
}
