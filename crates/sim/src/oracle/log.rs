//! One group's log as no replica sees it: every entry that any of them has written, who led each
//! term, and what is committed.

use std::collections::hash_map::Entry as Slot;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use meridian_engine::Entry;
use meridian_engine::probe::{LogEnd, Members, ReplicaId, ReplicaView};
use meridian_model::{NodeId, Quorums, generation_of};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::rivals::Rivals;
use super::{Check, Judgement, Violation, require};
use crate::disk::MemoryDisk;

/// A node, and which of its starts.
pub type Life = (NodeId, u32);

struct Written {
    content: u64,
    /// Of the entry before it. A replica that has just installed a copy has none in its log.
    previous_term: Option<u64>,
    /// Whether any node but the leader of its term has written it.
    has_spread: bool,
    /// What that leader wrote in its place, after it was restored from a snapshot.
    rival: Option<u64>,
}

pub struct GroupLog {
    written: FxHashMap<(u64, u64), Written>,
    pub rivals: Rivals,
    /// The damaged copies that have been given up. Like a lost disk, each still counts for what it had acknowledged.
    pub damaged_copies: Vec<(NodeId, MemoryDisk)>,
    leaders: FxHashMap<u64, Life>,
    /// The term of each committed entry, by index.
    committed: Vec<u64>,
    /// The newest commit was made in this term or an earlier one.
    committed_by: u64,
    /// As of the newest commit.
    pub members: Members,
    /// The index at which each replica was removed.
    removed: BTreeMap<ReplicaId, u64>,
    /// Of the last change of members that left the configured number of voters.
    last_whole_at: u64,
    /// By generation: the nodes that its write-off named, and whether it said that commits could be lost.
    pub installs: BTreeMap<u32, (Vec<NodeId>, bool)>,
    /// The replicas that the named nodes had ever had when their write-off was installed.
    pub written_off: BTreeSet<ReplicaId>,
    /// The highest index at which a leader of this generation has proposed to remove a member.
    pub removal_proposed_at: u64,
    /// From a write-off until the group has the configured number of voters.
    pub is_regrowing: bool,
    /// Entries up to this index were proposed before their leader had applied the last change, so
    /// the voters before it, who were so many, may have committed them.
    pub under_earlier_voters: (u64, usize),
}

impl Default for GroupLog {
    /// A group is founded as if by one entry, in term 1.
    fn default() -> Self {
        Self {
            written: FxHashMap::default(),
            rivals: Rivals::default(),
            damaged_copies: vec![],
            leaders: FxHashMap::default(),
            committed: vec![0, 1],
            committed_by: 1,
            members: Members::default(),
            removed: BTreeMap::new(),
            last_whole_at: 0,
            installs: BTreeMap::new(),
            written_off: BTreeSet::new(),
            removal_proposed_at: 0,
            is_regrowing: false,
            under_earlier_voters: (0, 0),
        }
    }
}

impl GroupLog {
    pub fn commit_index(&self) -> u64 {
        self.committed.len() as u64 - 1
    }

    pub fn is_committed(&self, entry: LogEnd) -> bool {
        self.committed.get(entry.index as usize) == Some(&entry.term)
    }

    /// An index and a term name one content and one predecessor. So, by induction, two logs that
    /// agree on them agree on everything before.
    ///
    /// A leader that `is_restored` with no signal cannot help writing a second content. That may spread
    /// only if the first never did, and so went with the undone time, or in an even group: see [`Rivals`].
    pub fn write(
        &mut self,
        entry: &Entry,
        previous_term: Option<u64>,
        (node, is_restored): (NodeId, bool),
        quorums: Quorums,
    ) -> Judgement {
        let content = FxBuildHasher.hash_one((entry.entry_type as u8, &entry.data));
        let is_author = self.leader_of(entry.term) == Some(node);
        let place = LogEnd { term: entry.term, index: entry.index };
        let is_committed = self.is_committed(place);
        let known = self.written.entry((entry.index, entry.term));
        let first = Written { content, previous_term, has_spread: false, rival: None };
        let known = known.or_insert(first);
        known.previous_term = known.previous_term.or(previous_term);
        if is_author && is_restored && known.content != content && quorums.is_even() {
            self.rivals.begin(place, known.content, is_committed);
        }
        if self.rivals.write(place, node, content) {
            return Ok(());
        }
        if is_author && is_restored {
            known.rival = Some(content).filter(|&it| it != known.content).or(known.rival);
            return Ok(());
        }
        if known.rival == Some(content) && !known.has_spread {
            known.content = content;
        }
        known.has_spread |= !is_author;
        require!(
            known.content == content
                && previous_term.is_none_or(|it| Some(it) == known.previous_term),
            OneLog,
            "entry {} of term {} differs from another's, or follows a different one",
            entry.index,
            entry.term
        );
        Ok(())
    }

    /// Returns whether that is news. A later life of a node is another leader: it has forgotten
    /// what it proposed.
    pub fn lead(&mut self, term: u64, leader: Life) -> Result<bool, Violation> {
        match self.leaders.entry(term) {
            Slot::Vacant(slot) => {
                slot.insert(leader);
                Ok(true)
            }
            Slot::Occupied(first) => {
                let node = first.get().0;
                require!(
                    *first.get() == leader,
                    OneLeader,
                    "term {term} was led by node {node} too"
                );
                Ok(false)
            }
        }
    }

    pub fn leader_of(&self, term: u64) -> Option<NodeId> {
        self.leaders.get(&term).map(|it| it.0)
    }

    /// The newest committed entry in the log that ends at `end`.
    pub fn last_commit_in(&self, mut end: LogEnd) -> u64 {
        while end.index > 0 && !self.is_committed(end) {
            end = self.before(end);
        }
        end.index
    }

    /// Whether a leader of `term` must have every commit so far.
    pub fn binds(&self, term: u64) -> bool {
        term > self.committed_by
    }

    /// Returns whether the replica is the first to know of a commit.
    pub fn apply(&mut self, replica: &ReplicaView) -> Result<bool, Violation> {
        let (mut at, known) = (replica.applied, self.committed.len());
        let mut terms = Vec::new();
        while at.index as usize >= known {
            terms.push(at.term);
            at = self.before(at);
        }
        require!(
            self.is_committed(at),
            OneLog,
            "entry {} is applied from term {}, but was committed from term {}",
            at.index,
            at.term,
            self.committed[at.index as usize]
        );
        if !terms.is_empty() {
            // A frozen replica's term says nothing of the log that it applies.
            let is_frozen = generation_of(replica.term) > generation_of(replica.applied.term);
            self.committed_by = if is_frozen { replica.log_end.term } else { replica.term };
        }
        self.committed.extend(terms.into_iter().rev());
        let has_applied = |it: LogEnd| {
            it.index <= replica.applied.index && self.committed[it.index as usize] == it.term
        };
        self.rivals.apply(replica.id.node(), has_applied)?;
        Ok(self.committed.len() > known)
    }

    /// Takes the members as of the newest commit. Returns whether they have changed.
    pub fn take_members(&mut self, members: &Members, configured: usize) -> bool {
        if members.changed_at == self.members.changed_at {
            return false;
        }
        let removed = self.members.all().filter(|&it| members.has_removed(it));
        self.removed.extend(removed.map(|it| (it, members.changed_at)));
        self.members = members.clone();
        if members.voters.len() >= configured {
            (self.last_whole_at, self.is_regrowing) = (members.changed_at, false);
        }
        true
    }

    /// The index of the replica's removal, if the group has had all its voters since.
    pub fn whole_without(&self, replica: ReplicaId) -> Option<u64> {
        self.removed.get(&replica).copied().filter(|&index| index <= self.last_whole_at)
    }

    pub fn generation(&self) -> u32 {
        generation_of(self.last_commit_term())
    }

    pub fn last_commit_term(&self) -> u64 {
        self.committed[self.committed.len() - 1]
    }

    pub fn allow_install(&mut self, generation: u32, lost: &[NodeId], may_lose: bool) {
        self.installs.insert(generation, (lost.to_vec(), may_lose));
    }

    /// `source` has begun a new generation. The commits above `index` are given up.
    pub fn go_on_from(&mut self, index: u64, source: &ReplicaView, configured: usize) -> Judgement {
        self.committed.truncate(index as usize + 1);
        // A removal that an install has committed is dated by that install, which a crash may have undone.
        self.removed.retain(|&replica, at| *at <= index || source.members.has_removed(replica));
        self.removed.values_mut().for_each(|at| *at = source.log_end.index.min(*at));
        self.last_whole_at = self.last_whole_at.min(index);
        self.apply(&ReplicaView { applied: source.log_end, ..*source })?;
        (self.members.changed_at, self.is_regrowing) = (0, true);
        self.take_members(source.members, configured);
        (self.under_earlier_voters, self.removal_proposed_at) = ((0, 0), 0);
        Ok(())
    }

    pub fn ever_members(&self) -> impl Iterator<Item = ReplicaId> {
        self.members.all().chain(self.removed.keys().copied())
    }

    pub fn has_undecided_removal(&self) -> bool {
        self.removal_proposed_at > self.commit_index()
    }

    pub fn last_removal_from(&self, node: NodeId) -> Option<u64> {
        self.removed.iter().filter(|it| it.0.node() == node).map(|it| *it.1).max()
    }

    pub fn has_member_on(&self, node: NodeId) -> bool {
        self.members.all().any(|it| it.node() == node)
    }

    pub fn knows(&self, entry: &Entry) -> bool {
        self.written.contains_key(&(entry.index, entry.term))
    }

    /// An entry that was first in its leader's log follows a checkpoint, and so a commit.
    fn before(&self, entry: LogEnd) -> LogEnd {
        let index = entry.index - 1;
        let written = self.written.get(&(entry.index, entry.term)).and_then(|it| it.previous_term);
        let term = written.or(self.committed.get(index as usize).copied());
        LogEnd { term: term.expect("a log begins at a commit"), index }
    }
}
