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
//!   One that has some only in its checkpoint compares by a checksum of all that it has applied in that term.
//! - It commits none on the word of a node that has not compared them.
//! - If most voters have rejoined, it forgets those that no peer has, since they were never committed. Otherwise its
//!   search asks the learners and spares too, which may have the first ones. And if its masters know that its disk is
//!   old, it waits for an operator to release the voters that have not rejoined.
//! - When a leader vouches for it, or a node that cannot compare has applied an entry that we lack, it forgets them
//!   unseen. That entry was committed without us, so a majority of the others has all that was committed before.
//! - It takes back what may be the first ones if an operator would have it go on with less.
//!
//! It cannot simply forget them all. A follower may have committed one by the shortcut, and a restart forgets the
//! last commits. It may then have one of only two copies.

use meridian_model::NodeId;
use raft::GetEntriesContext;
use raft::eraftpb::{Entry, Message, MessageType};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Replica;
use crate::lane::Lane;
use crate::ports::Safeguard;
use crate::sizes::APPEND_BYTES;
use crate::wire::{Common, LogEnd, Members, Overlap, Report, Sequence, Stretch};

#[derive(Default)]
pub struct Tail {
    /// The last term that we led.
    pub term: u64,
    /// The first frame to leave after our last proposal.
    pub proposed_before: Sequence,
    /// The last entry that it has told followers is on its disk. None unless it was this process that led.
    pub announced: Option<u64>,
    /// The newest from each node since this start.
    compared: Vec<Comparison>,
    /// The last entry that any of them has had since then.
    shared: u64,
    /// The disk still has it, until the next entry takes its place.
    pub is_forgotten: bool,
    /// The first index and the costs of those that it forgot and that may be committed, while the disk has them.
    set_aside: Option<(u64, Vec<u64>)>,
}

struct Comparison {
    node: NodeId,
    log: LogEnd,
    finding: Finding,
}

#[derive(Clone, Copy, PartialEq)]
enum Finding {
    /// It has the whole tail, so those are the first entries.
    Same,
    /// It lacks some or all, and has no other entries of that term in their places.
    Shorter,
    /// It cannot compare, and cannot stand for our copy either.
    Unknown,
}

impl Tail {
    pub fn of(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    /// Something has taken its place on the disk.
    pub fn overwrite(&mut self) {
        (self.is_forgotten, self.set_aside) = (false, None);
    }

    pub fn compare_anew(&mut self) {
        (self.compared, self.shared) = (Vec::new(), 0);
    }

    fn finding_of(&self, node: NodeId) -> Option<Finding> {
        self.compared.iter().find(|it| it.node == node).map(|it| it.finding)
    }
}

pub fn add_to_checksum(checksum: u64, entry: &Entry) -> u64 {
    xxh3_64_with_seed(&entry.data, checksum ^ entry.entry_type as u64)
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
        self.doubted_tail(lane).filter(|_| self.tail.finding_of(node).is_none())
    }

    /// The checksum of our entries of that term from `first` to before `end`, and where those end.
    fn checksum(&self, mut checksum: u64, Stretch { term, first, end }: Stretch) -> (u64, u64) {
        let log = &self.raft.raft.raft_log;
        let places = first..end.min(log.last_index() + 1);
        let end = first + places.take_while(|&at| log.match_term(at, term)).count() as u64;
        let mut next = first;
        while next < end {
            let (max, context) = (APPEND_BYTES as u64, GetEntriesContext::empty(false));
            for entry in log.slice(next, end, max, context).expect("the log has them") {
                checksum = add_to_checksum(checksum, &entry);
                next += 1;
            }
        }
        (checksum, end)
    }

    /// The same from the term's first entry, which may be in the checkpoint. We must have applied none from `end` on.
    fn checksum_of_term(&self, term: u64, end: u64) -> (u64, u64) {
        let (log, next) = (&self.raft.raft.raft_log, self.applied.index + 1);
        let (checksum, first) = match self.applied.term == term {
            true => (self.applied_checksum, Some(next)),
            false => (0, (next..=log.last_index()).find(|&at| log.match_term(at, term))),
        };
        self.checksum(checksum, Stretch { term, first: first.unwrap_or(next), end })
    }

    /// What we have of a peer's tail.
    pub(super) fn overlap(&self, asked: Stretch) -> Overlap {
        let found = if asked.first >= self.raft.raft.raft_log.first_index() {
            let (checksum, end) = self.checksum(0, asked);
            Common::InLog { end, checksum }
        } else if self.applied.term == asked.term && self.applied.index < asked.end {
            let (checksum, end) = self.checksum_of_term(asked.term, asked.end);
            Common::InTerm { end, checksum }
        } else {
            // The rest may be alike and the beginning differ, as when both futures log an empty entry.
            Common::Beyond
        };
        Overlap { asked, found }
    }

    /// Returns whether the report may count.
    pub(super) fn compare_tail(&mut self, lane: &mut Lane, report: &Report) -> bool {
        let node = report.from.node();
        if !self.forget_uncounted(lane) {
            return false;
        }
        // It may have got the first entries since, from a node that will have lost them before it reports.
        let still_holds = |it: &Comparison| it.finding == Finding::Same || it.log == report.log;
        self.tail.compared.retain(|it| it.node != node || still_holds(it));
        let Some(tail) = self.tail_to_compare(lane, node) else { return true };
        let Some(theirs) = report.overlap.filter(|it| it.asked == tail) else { return false };
        let (differs, end) = match theirs.found {
            Common::InLog { end, checksum } => {
                (self.checksum(0, Stretch { end, ..tail }).0 != checksum, Some(end))
            }
            // We would have to read all that we have yet to replay.
            Common::InTerm { .. } if !self.knows_its_members() => return false,
            Common::InTerm { end, checksum } => {
                (self.checksum_of_term(tail.term, end).0 != checksum, Some(end))
            }
            Common::Beyond if self.may_rely_on(report) => return self.forget_tail(lane, 0),
            Common::Beyond => (false, None),
        };
        if self.log().is_damaged.get() || differs && !self.forget_tail(lane, 0) {
            return false;
        } else if differs {
            self.tail.set_aside = None;
            lane.counters.tails_forgotten += 1;
            lane.note(self.group, self.term(), "dropping entries that it logged after a restore");
        } else {
            let by_end = |end| if end < tail.end { Finding::Shorter } else { Finding::Same };
            let finding = end.map_or(Finding::Unknown, by_end);
            self.tail.shared = self.tail.shared.max(end.unwrap_or(tail.end).saturating_sub(1));
            self.tail.compared.push(Comparison { node, log: report.log, finding });
        }
        true
    }

    /// Whether the reporter could give us again what the tail has of the group's log. If not, and ours are
    /// the second entries, a sound voter has the first. Entries that a write-off gave up are kept for the operator.
    fn may_rely_on(&self, report: &Report) -> bool {
        report.log >= self.log_end()
            && !report.is_damaged
            && !self.is_tail_given_up(&report.members)
    }

    fn is_tail_given_up(&self, members: &Members) -> bool {
        members.written_off.iter().any(|it| it.1.gave_up(self.log_end()))
    }

    pub(super) fn has_unshared_tail(&self, lane: &Lane) -> bool {
        self.doubted_tail(lane).is_some_and(|it| self.tail.shared + 1 < it.end)
    }

    /// For when every voter has reported. One that has rejoined has all that it helped to commit, so if most have, an
    /// entry that none has was never committed. It may be a second one that nothing is left to contradict, such as a
    /// transfer below a read that we served in the undone time. Returns whether we may go on.
    pub(super) fn forget_unshared(&mut self, lane: &Lane) -> bool {
        let is_due = self.has_unshared_tail(lane)
            && self.most_have_rejoined()
            && !self.is_tail_given_up(self.known_members());
        if is_due && self.forget_tail(lane, self.tail.shared) {
            self.tail.set_aside = None;
            return true;
        }
        !is_due
    }

    /// Whether an entry that the node has committed is ours too, if it has the same index and term.
    pub(super) fn shares_commits_with(&self, lane: &Lane, node: NodeId) -> bool {
        let has_compared = self.doubted_tail(lane).is_some()
            && matches!(self.tail.finding_of(node), Some(Finding::Same | Finding::Shorter));
        let is_sound = !self.is_recovering() || self.proof.is_held && self.is_judged(lane);
        self.own_tail(lane).is_none() || !self.is_tail_unheard(lane) && (is_sound || has_compared)
    }

    /// For an operator's word. If `bar` is below the entries that we set aside, those who had them are gone. We then do as a restart
    /// would, which finds them on the disk and compares them anew. Returns whether it came to that.
    pub(super) fn take_tail_back(&mut self, lane: &mut Lane, bar: LogEnd) -> bool {
        let (term, log) = (self.tail.term, &mut self.raft.raft.raft_log);
        let counted = self.tail.announced.unwrap_or(u64::MAX);
        let is_wanted = |(first, costs): &mut (u64, Vec<u64>)| {
            let index = counted.min(*first + costs.len() as u64 - 1);
            *first <= index && bar < LogEnd { term, index }
        };
        // A leader's entries that have yet to be written have taken their place already.
        let is_on_disk = log.unstable.entries.is_empty();
        let Some((_, costs)) = self.tail.set_aside.take_if(|it| is_on_disk && is_wanted(it)) else {
            return false;
        };
        log.store.put_back(term, &costs);
        log.persisted += costs.len() as u64;
        log.unstable.offset = log.persisted + 1;
        lane.note(self.group, self.term(), "recovering again, with entries that it had dropped");
        self.start_anew(lane, self.fence.incarnations.of(self.id.0));
        true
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
        let later = self.tail.set_aside.take().map(|it| it.1).unwrap_or_default();
        self.tail.set_aside = Some((first, [log.store.costs_from(first), later].concat()));
        log.store.truncate(first);
        (log.unstable.offset, log.persisted) = (first, first - 1);
        self.tail.is_forgotten = true;
        true
    }
}
