//! The last resort, for a group that has lost half of its voters or more for good.
//!
//! After a write-off (see `commands`) the best log takes over, be it a voter's or not. It leaves the lost
//! voters out of its own count, is elected by the rest, and then removes the lost through the log.
//! Commits that only they held are gone, and if they are in fact alive there may be two leaders.
//!
//! Fewer may be lost, and the best log still be on a replica that has no vote, because a voter came back
//! on an old disk. That replica then only adds itself to the count, as its promotion would have.

use std::ops::RangeInclusive;

use meridian_model::NodeId;
use meridian_protocol::ports::Safeguard;
use meridian_protocol::terms::{TERMS_SKIPPED, may_have_lost_entries};
use meridian_protocol::timing;
use meridian_protocol::wire::{LogEnd, Members, ReplicaId, Report, Takeover};
use raft::INVALID_ID;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;

use super::Replica;
use super::polls::Answer;
use crate::{Context, View};

/// Where the time does not keep two write-offs apart, they skip by chance up to so many. Terms within half a
/// skip of each other pass for one history. The time overtakes them in 72 minutes.
const TERMS_SKIPPED_MAX: u64 = 1 << 32;
/// In microseconds. Without a step back, the terms are never so far ahead of the time.
const LEAD_MAX: u64 = 1_000_000;
/// More than the survivors hold between their takeover and the last removal.
const ELECTIONS_MAX: u64 = 64;

/// As [`may_have_lost_entries`], for terms of two logs, of which one may have skipped from a little further back.
fn is_a_skip(from_term: u64, to_term: u64) -> bool {
    to_term.saturating_sub(from_term) > TERMS_SKIPPED / 2
}

/// Whether a replica that `members` went on without has been in `term` by a write-off that they know
/// nothing of. That term may be below theirs, since the clocks that chose the two may have stepped.
fn has_conflicting_recovery(
    members: &Members,
    replica: ReplicaId,
    its: &Members,
    log: LogEnd,
    term: u64,
) -> bool {
    let is_known = |term| members.written_off.iter().any(|it| it.1.term == term);
    let ends_in = |it: Takeover| log.term.checked_sub(it.term).is_some_and(|it| it < ELECTIONS_MAX);
    members.written_off.iter().any(|&(lost, takeover)| {
        let has_skipped = |term| is_a_skip(takeover.kept.term, term);
        // One that returns before its removal is committed may have caught up from the survivor.
        // After a step back its own write-off may have skipped to much the same term.
        let has_followed =
            ends_in(takeover) && its.written_off.iter().all(|it| is_known(it.1.term));
        // One that the survivor never knew may have skipped past us, with no later change of members to tell.
        let has_passed = is_a_skip(takeover.term, log.term)
            && members.is_newer_than(its)
            && !members.voters.contains(&replica)
            && its.written_off.iter().all(|it| it.1.term != takeover.term)
            && !members.written_off.iter().any(|it| ends_in(it.1));
        match lost == replica {
            true if has_followed => is_a_skip(takeover.term, term),
            true => has_skipped(term),
            false => has_skipped(log.term) && takeover.gave_up(log) || has_passed,
        }
    })
}

/// None of this is saved, and all of it ends when another leads: the operator can say it again.
#[derive(Default)]
pub struct ForcedRecovery {
    /// The members that we have left out, and are yet to remove.
    pub written_off: Vec<ReplicaId>,
    pub takeover: Takeover,
    /// We count ourselves as a voter, which our log is yet to make us.
    pub promotes_itself: bool,
}

impl ForcedRecovery {
    pub fn is_under_way(&self) -> bool {
        self.promotes_itself || !self.written_off.is_empty()
    }
}

impl Replica {
    /// Those that count towards a majority.
    pub(super) fn electorate(&self) -> impl Iterator<Item = ReplicaId> {
        let (voters, written_off) = (&self.members.voters, &self.forced_recovery.written_off);
        let survivor =
            (self.forced_recovery.is_under_way() && !voters.contains(&self.id)).then_some(self.id);
        voters.iter().copied().filter(|it| !written_off.contains(it)).chain(survivor)
    }

    /// Nothing is served meanwhile. After a restart only the members in our log would show the lost that we
    /// had gone on, and they may know of later ones than we began with.
    pub fn is_removing_the_lost(&self) -> bool {
        self.forced_recovery.is_under_way()
    }

    pub fn remove_the_lost(&mut self, lane: &mut Context) {
        if !self.is_removing_the_lost() || !self.is_established() {
            return;
        }
        // It had only logged that when it took over.
        if self.members.has_written_off(self.id) {
            self.take_unused_id(lane);
        } else if let Some((change, replica)) = self.next_change(lane) {
            self.propose_change(lane, change, replica);
        }
    }

    pub fn has_written_off(&self, replica: ReplicaId) -> bool {
        self.forced_recovery.written_off.contains(&replica) || self.members.has_written_off(replica)
    }

    /// Whether the reporter and we have each gone on by a write-off that the other has missed. Neither log
    /// shows which came later, so neither takes the other's word. But only the later side can have rejoined.
    pub(super) fn has_diverged_from(&self, report: &Report) -> bool {
        // One that is recovering takes on any term that it hears of.
        let reached =
            |log: LogEnd, term: u64, has_rejoined| if has_rejoined { term } else { log.term };
        let theirs = reached(report.log, report.term, report.has_rejoined);
        let ours = reached(self.log_end(), self.term(), self.has_rejoined());
        let gives_way =
            report.has_rejoined && (!self.has_rejoined() || self.is_removed_according_to(report));
        has_conflicting_recovery(&self.members, report.from, &report.members, report.log, theirs)
            || has_conflicting_recovery(
                &report.members,
                self.id,
                &self.members,
                self.log_end(),
                ours,
            ) && !gives_way
            || self.has_skipped_over(report.log)
    }

    /// Whether the reporter's history is ours and has put us out, and we have gone on by nothing that it lacks.
    fn is_removed_according_to(&self, report: &Report) -> bool {
        let theirs = &report.members;
        let is_shared = |(lost, ours): &(ReplicaId, Takeover)| {
            theirs.written_off.iter().any(|it| it.0 == *lost && it.1.term == ours.term)
        };
        let has_applied =
            self.members.has_written_off(self.id) && !self.members.voters.contains(&self.id);
        // The takeover's term may be far below the group's, if another survivor has skipped further.
        let elections = report.log.term.checked_sub(self.log_end().term);
        let has_followed = theirs.has_removed(self.id)
            && elections.is_some_and(|it| it < ELECTIONS_MAX)
            && self.term() <= report.term;
        (has_applied || has_followed)
            && !self.forced_recovery.is_under_way()
            && self.members.written_off.iter().all(is_shared)
    }

    /// The same where no change of members tells of our skip: that log ends in terms that ours has passed
    /// over. We would win an election against it. A sole voter skips at every start, so that shows nothing.
    fn has_skipped_over(&self, log: LogEnd) -> bool {
        let ours = self.raft.raft.raft_log.term(log.index);
        !self.has_rejoined()
            && self.members.voters.len() > 1
            && is_a_skip(self.members.changed_in, log.term)
            && is_a_skip(log.term, self.log_end().term)
            && ours != Ok(log.term)
    }

    /// Whether a peer could have written the node off: we have no leader, and it shows no copy.
    pub fn may_be_lost(&self, lane: View, node: NodeId) -> bool {
        self.has_long_lacked_leader(lane) && !self.shows_a_copy(lane, node)
    }

    pub(super) fn shows_a_copy(&self, lane: View, node: NodeId) -> bool {
        self.answers.reports(lane.turn.now).any(|it| it.from.node() == node)
    }

    /// Whether so many voters are silent that there has long been no leader.
    pub(super) fn lacks_a_majority(&self, lane: View) -> bool {
        let leaderless = lane.turn.now - self.leader_heard_at.unwrap_or(self.started_at);
        if self.leads() || leaderless <= timing::LEADERLESS {
            return false;
        }
        let mut voters = self.newest_members(lane).voters.clone();
        voters.retain(|it| !self.forced_recovery.written_off.contains(it));
        let answers = self.answers.recent(lane.turn.now);
        2 * self.silent(&voters, answers.clone()).count() >= voters.len()
            || self.is_needed_as_voter(&voters, answers)
    }

    /// Whether our log is better than any voter's, and those that have rejoined can elect nobody.
    fn is_needed_as_voter<'a>(
        &self,
        voters: &[ReplicaId],
        answers: impl Iterator<Item = &'a Answer> + Clone,
    ) -> bool {
        let reports = answers.filter_map(|it| it.report.as_ref());
        let mut reports = reports.filter(|it| voters.contains(&it.from));
        !voters.contains(&self.id)
            && 2 * reports.clone().filter(|it| it.has_rejoined).count() <= voters.len()
            && reports.all(|it| it.log < self.log_end())
    }

    /// Of equal logs a voter's is preferred, and then the oldest replica's, so that only one acts.
    fn is_outranked_by(&self, rival: ReplicaId, log: LogEnd) -> bool {
        let rank = |id, log| (log, self.members.voters.contains(&id), std::cmp::Reverse(id));
        rank(rival, log) > rank(self.id, self.log_end())
    }

    /// Does so if the voters that reported in these rounds cannot do without, and no report is better.
    pub(super) fn take_over(
        &mut self,
        lane: &mut Context,
        named: &[NodeId],
        rounds: RangeInclusive<u64>,
    ) -> bool {
        let answers = self.answers.to(rounds);
        let voters = &self.members_by(answers.clone()).voters;
        let lost = self.silent(voters, answers.clone()).count();
        let members: Vec<_> = self.members.all().filter(|it| named.contains(&it.node())).collect();
        let has_majority = 2 * lost < voters.len();
        let written_off: Vec<_> =
            self.silent(&members, answers.clone()).filter(|_| !has_majority).collect();
        let promotes_itself = has_majority
            && !self.members.voters.contains(&self.id)
            && self.is_needed_as_voter(voters, answers.clone());
        let mut rivals = answers.filter_map(|it| it.report.as_ref());
        if has_majority && !promotes_itself
            || (&written_off, promotes_itself)
                == (&self.forced_recovery.written_off, self.forced_recovery.promotes_itself)
            || rivals.any(|it| self.is_outranked_by(it.from, it.log))
        {
            return false;
        }
        drop(rivals);
        // Before it commits anything under that id, which the lost would replace if they returned.
        if self.members.has_written_off(self.id) {
            self.take_unused_id(lane);
            return true;
        }
        lane.turn.counters.write_offs += 1;
        lane.turn.note(
            self.group,
            self.term(),
            "told by an operator to do without a lost majority",
        );
        self.skip_lost_terms(lane);
        let takeover = Takeover { kept: self.log_end(), term: self.term() };
        self.pollers.retain(|it| written_off.iter().all(|lost| lost.node() != it.0));
        self.forced_recovery = ForcedRecovery { written_off, takeover, promotes_itself };
        self.tell_raft_the_members();
        true
    }

    /// Whether a peer may take over by our answer, which a leader never allows. Its log can have grown since
    /// it answered us, by a late append from the lost, so our own takeover gives way if it is better.
    pub(super) fn admits_claim(&mut self, rival: ReplicaId, log: LogEnd) -> bool {
        if !self.leads() {
            self.clean_restart.claimed_in = Some(self.term());
        }
        if !self.leads() && self.is_outranked_by(rival, log) {
            self.commands.pending.iter_mut().for_each(|it| it.is_outranked = true);
            if self.forced_recovery.is_under_way() {
                self.raft.raft.become_follower(self.term(), INVALID_ID);
                self.undo_write_off();
            }
        }
        !self.leads()
    }

    /// An earlier write-off may have skipped from the very same term, and left no trace here. Counting
    /// from the time puts us above it, and if the sources have stepped back, chance keeps the two apart.
    pub(super) fn skip_lost_terms(&mut self, lane: &mut Context) {
        let seen =
            self.answers.reports(lane.turn.now).map(|it| it.term).fold(self.term(), u64::max);
        self.skip_past(lane, seen);
    }

    /// For a leader whose group is known to others by this higher term. It loses no entry, and stands again.
    pub fn pass_given_up_term(&mut self, lane: &mut Context, term: u64) {
        lane.turn.note(
            self.group,
            self.term(),
            "skipping past the terms that a write-off has given up",
        );
        self.skip_past(lane, term);
        self.await_leader(lane);
    }

    fn skip_past(&mut self, lane: &mut Context, seen: u64) {
        let micros = lane.turn.rough_time().map_or(0, |now| now.as_nanos().max(0) as u64 / 1_000);
        let is_ahead = seen > micros + LEAD_MAX && lane.turn.keeps(Safeguard::FarSkips);
        let spread = if is_ahead { TERMS_SKIPPED_MAX } else { TERMS_SKIPPED };
        let term = seen.max(micros) + TERMS_SKIPPED + lane.turn.rng.random_range(0..spread);
        self.raft.raft.become_follower(term, INVALID_ID);
    }

    /// At a start. A sole survivor needs no vote, so after the term that it skipped to it may have led the
    /// next without saving that. The others may yet return, and hold an ordinary election.
    pub(super) fn pass_unsaved_term(&mut self) {
        if may_have_lost_entries(self.log_end().term, self.term()) {
            self.raft.raft.become_follower(self.term().saturating_add(1), INVALID_ID);
        }
    }

    /// Whether a write-off has replaced an entry that we know to be committed, which a late message
    /// from the lost can bring about. Raft would take our log to match the leader's up to there.
    pub fn is_overruled_by(&self, message: &Message) -> bool {
        let is_append =
            matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot);
        if !is_append || message.term < self.term() {
            return false;
        }
        let log = &self.raft.raft.raft_log;
        let entries = message.entries.iter().map(|it| (it.index, it.term));
        let all = std::iter::once((message.index, message.log_term)).chain(entries);
        let Ok(ours) = log.term(log.committed) else { return false };
        // The survivor's entry there may be older than ours too, if it once led and was deposed.
        let differs = |(index, term)| term > ours || index == log.committed && term != ours;
        // A deposed leader may contradict a commit too, but only from a term nearby.
        message.term > ours + TERMS_SKIPPED / 2
            && all.take_while(|it| it.0 <= log.committed).last().is_some_and(differs)
    }

    /// A voter that has answered our claim backs nobody, but it forgets that when it restarts. With one of
    /// the lost it is then a majority of the voters, unless it has an entry of ours by which to hold that back.
    pub(super) fn end_takeover_beside(&mut self, restarted: NodeId) {
        if self.members.voters.contains(&self.id)
            || self.electorate().all(|it| it.node() != restarted)
        {
            return;
        }
        self.commands.refuse_pending();
        if !self.forced_recovery.written_off.is_empty()
            && self.applied.term < self.forced_recovery.takeover.term
        {
            self.raft.raft.become_follower(self.term(), INVALID_ID);
            self.undo_write_off();
        }
    }

    /// Another leads, so it is for that one to remove them.
    pub(super) fn undo_write_off(&mut self) {
        if std::mem::take(&mut self.forced_recovery).is_under_way() {
            self.tell_raft_the_members();
        }
    }
}
