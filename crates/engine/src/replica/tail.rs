//! The entries that a leader logged itself and has not seen committed: its *tail*.
//!
//! A leader that is restored from a snapshot logs other entries under indexes that it has used, and Raft would take
//! the two for the same. No peer takes them, since it holds the frames (see `lane::links`). So they are only in the
//! leader's own log, and these rules keep them from passing for the first ones there:
//!
//! - It lets no later leader build on its tail until a peer has taken a frame that left after it.
//! - When it recovers, it forgets those for which it knows that nobody has counted its copy.
//! - It counts a node's reports only once that node has compared the rest with its own entries.
//!   If they differ, ours are the second ones, and it forgets them. A node that lacked some compares again whenever its log has changed.
//! - If that node has them only in a checkpoint, they are *overtaken*: they may be the second ones, or one of only
//!   two copies of a commit. It goes on recovering until enough others have saved them, and forgets them then.
//! - When a leader vouches for it, it forgets them unseen. A majority of the others has all that was committed.
//!
//! It cannot simply forget them all. A follower may have committed one by the shortcut, and a restart forgets the
//! last commits. It may then have one of only two copies.

use meridian_model::NodeId;
use raft::GetEntriesContext;
use raft::eraftpb::{Message, MessageType};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Replica;
use crate::lane::Lane;
use crate::ports::Safeguard;
use crate::sizes::APPEND_BYTES;
use crate::wire::{LogEnd, Overlap, ReplicaId, Report, Sequence, Stretch};

#[derive(Default)]
pub struct Tail {
    /// The last term that we led.
    pub term: u64,
    /// The first frame to leave after our last proposal.
    pub proposed_before: Sequence,
    /// The last entry that it has told followers is on its disk. None unless it was this process that led.
    pub announced: Option<u64>,
    /// The nodes that have compared it since this start.
    pub compared: Vec<NodeId>,
    /// Those of them that had it only in a checkpoint, each with the life in which it said so.
    pub overtaken_by: Vec<(NodeId, u64)>,
    /// Those of them that lacked some of it, each with the end of its log at that time.
    pub lacked_by: Vec<(NodeId, LogEnd)>,
    /// The disk still has it, until the next entry takes its place.
    pub is_forgotten: bool,
}

impl Tail {
    /// The node has lost its copy, so perhaps nobody can go on without ours.
    pub fn lose_overtaker(&mut self, node: NodeId) {
        if let Some(place) = self.overtaken_by.iter().position(|it| it.0 == node) {
            self.overtaken_by.remove(place);
            self.compared.retain(|&it| it != node);
        }
    }
}

impl Replica {
    fn own_tail(&self, lane: &Lane) -> Option<Stretch> {
        let (log, end) = (&self.raft.raft.raft_log, self.log_end());
        if end.term != self.tail.term || !lane.keeps(Safeguard::OwnTail) {
            return None;
        }
        let first = (log.committed + 1..=end.index).find(|&at| log.match_term(at, end.term))?;
        Some(Stretch { term: end.term, first, end: end.index + 1 })
    }

    /// Whether we may have been restored, and have proposed since.
    pub(super) fn is_tail_unheard(&self, lane: &Lane) -> bool {
        !lane.links.is_present_at(self.tail.proposed_before) && self.own_tail(lane).is_some()
    }

    /// Leaves only its term of a message that could commit the tail. The answer to a heartbeat brings an append again.
    #[inline]
    pub(super) fn shield_tail(&self, lane: &Lane, message: &mut Message) {
        if message.term > self.tail.term && self.is_tail_unheard(lane) {
            if matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot) {
                (message.msg_type, message.entries) = (MessageType::MsgHeartbeat, Vec::new());
            }
            if message.msg_type != MessageType::MsgTimeoutNow {
                (message.commit, message.commit_term) = (0, 0);
            }
        }
    }

    fn doubted_tail(&self, lane: &Lane) -> Option<Stretch> {
        let is_doubted = self.is_recovering() && !self.proof.is_held && !self.has_withdrawn;
        is_doubted.then(|| self.own_tail(lane))?
    }

    pub(super) fn tail_to_compare(&self, lane: &Lane, node: NodeId) -> Option<Stretch> {
        self.doubted_tail(lane).filter(|_| !self.tail.compared.contains(&node))
    }

    /// What our log has of a peer's tail.
    pub(super) fn overlap(&self, asked: Stretch) -> Overlap {
        let log = &self.raft.raft.raft_log;
        let first = asked.first.max(log.first_index());
        let places = first..asked.end.min(log.last_index() + 1);
        let end = first + places.take_while(|&at| log.match_term(at, asked.term)).count() as u64;
        let (mut next, mut checksum) = (first, 0);
        while next < end {
            let (max, context) = (APPEND_BYTES as u64, GetEntriesContext::empty(false));
            for entry in log.slice(next, end, max, context).expect("the log has them") {
                checksum = xxh3_64_with_seed(&entry.data, checksum ^ entry.entry_type as u64);
                next += 1;
            }
        }
        Overlap { asked, found: Stretch { first, end, ..asked }, checksum }
    }

    /// Returns whether the report may count.
    pub(super) fn compare_tail(&mut self, lane: &mut Lane, report: &Report) -> bool {
        let node = report.from.node();
        if !self.forget_uncounted(lane) {
            return false;
        }
        // It may have come back on an old disk, and then nobody can go on without our copy.
        let has_restarted =
            self.tail.overtaken_by.iter().any(|it| it.0 == node && it.1 != report.life);
        // It may have got the first entries since, from a node that will have lost them before it reports.
        let has_moved_on = self.tail.lacked_by.iter().any(|it| it.0 == node && it.1 != report.log);
        if has_restarted || has_moved_on {
            self.tail.compared.retain(|&it| it != node);
        }
        let Some(tail) = self.tail_to_compare(lane, node) else { return true };
        let Some(theirs) = report.overlap.filter(|it| it.asked == tail) else { return false };
        let differs = self.overlap(theirs.found).checksum != theirs.checksum;
        // Its log begins within or beyond our tail and has none of it, so what it sends would seem to follow ours.
        // So would what a third replica sends that has caught up from it since its own report.
        // It has committed that much, and what ours has beyond is in conflict with a later term.
        let Stretch { first, end, .. } = theirs.found;
        let is_past = first > tail.first
            && first == end
            && report.log >= self.log_end()
            && !report.is_damaged
            && self.known_members().voters.contains(&report.from);
        if self.log().is_damaged.get() || differs && !self.forget_tail(lane, 0) {
            return false;
        } else if differs {
            lane.counters.tails_forgotten += 1;
            lane.note(self.group, self.term(), "dropping entries that it logged after a restore");
        }
        self.tail.overtaken_by.retain(|it| it.0 != node);
        self.tail.lacked_by.retain(|it| it.0 != node);
        if is_past {
            self.tail.overtaken_by.push((node, report.life));
        } else if first == end || end < tail.end {
            self.tail.lacked_by.push((node, report.log));
        }
        self.tail.compared.push(node);
        true
    }

    pub(super) fn is_tail_overtaken(&self, lane: &Lane) -> bool {
        !self.tail.overtaken_by.is_empty() && self.doubted_tail(lane).is_some()
    }

    /// For a write-off that goes by these reports. Returns whether it may end our recovery. It does not say that our
    /// disk is good, so an overtaken tail must go. If the others are a majority, one more of their disks may yet go
    /// bad, so enough of them must have it first. Those that lack it then need no vote of ours to catch up.
    pub(super) fn give_up_tail(&mut self, lane: &Lane, saved: &[(ReplicaId, LogEnd)]) -> bool {
        let is_there = |node| saved.iter().any(|it| it.0.node() == node);
        if !self.is_tail_overtaken(lane) || !self.tail.overtaken_by.iter().any(|it| is_there(it.0))
        {
            return true;
        }
        let voters = &self.known_members().voters;
        let others = saved.iter().filter(|it| it.0 != self.id && voters.contains(&it.0));
        let behind = others.clone().filter(|it| it.1 < self.log_end()).count();
        let must_wait = 2 * others.count().min(behind + 1) > voters.len();
        !must_wait && self.forget_tail(lane, 0)
    }

    pub(super) fn forget_uncounted(&mut self, lane: &Lane) -> bool {
        self.tail.announced.is_none_or(|kept| self.forget_tail(lane, kept))
    }

    /// Returns whether none of it is left after `kept`. A write that is under way would pass for that of a later entry.
    pub(super) fn forget_tail(&mut self, lane: &Lane, kept: u64) -> bool {
        let Some(Stretch { first, end, .. }) = self.doubted_tail(lane) else { return true };
        let (log, first) = (&mut self.raft.raft.raft_log, first.max(kept + 1));
        if first >= end || log.persisted + 1 < end {
            return first >= end;
        }
        log.store.truncate(first);
        (log.unstable.offset, log.persisted) = (first, first - 1);
        self.tail.is_forgotten = true;
        true
    }
}
