//! Rule 4: a restarted replica is silent until it knows what it may have forgotten.
//!
//! An old disk looks like a good one, so a start that cannot prove otherwise is treated as one from an
//! old disk, and an empty disk is the oldest of all. The replica is *recovering* until it has a term and a *recovery target*. From then on it
//! acts as if its vote in that term were spent, and its log as long as the recovery target. It gets them from:
//!
//! - *every other voter*. Whatever it helped to elect or commit, one of them with a good disk did too.
//!   Of five replicas another may be bad as well, and not always the same. So there each must report
//!   twice from one life, with a moment in between that is common to all. If those voters may have been
//!   replaced, it must also hear every node that the group may have moved to: see `search`.
//!   In a group of four or six, a quorum is enough: see `verdict`;
//! - or a leader that *vouches* for it, having committed an entry without it since it started;
//! - or an operator, who can excuse it from hearing some voters: see `release` and `write_off`.
//!
//! In each case those peers have saved its new incarnation, so `crash_vector` voids what was still under way.

use std::collections::BTreeMap;

use meridian_model::{NodeId, Quorums};
use meridian_protocol::ports::{Incarnations, Safeguard};
use meridian_protocol::timing;
use meridian_protocol::wire::{CopyState, LogEnd, Members, ReplicaId, ReplicaMessage, Report};
use meridian_time::Monotonic;
use raft::INVALID_ID;

use super::search::Search;
use super::verdict::{self, CensusEvidence, Evidence, Reason, Verdict, Word};
use super::{Replica, State};
use crate::{Context, View};

/// What a replica has heard since its start.
#[derive(Default)]
pub struct Rejoin {
    /// The newest from each peer. All were made after this start.
    reports: Vec<Report>,
    /// Our first round of polls since each of them has been heard from its present life.
    steady_since: u64,
    /// The newest that was ever reported. A reporter may come back on an old disk, but it was true.
    newest: Members,
    /// As in a report of our own.
    own_pending: Vec<ReplicaId>,
    /// When it got its first recovery target.
    recovered_at: Option<Monotonic>,
    pub(super) search: Search,
    /// The first index at which each node has been seen to have another entry than the one that we logged as leader.
    pub(super) differing: BTreeMap<NodeId, u64>,
}

impl Rejoin {
    fn members<'a>(&'a self, own: &'a Members) -> &'a Members {
        own.or_newer(&self.newest)
    }

    /// Its last report may be from a twin, which has missed all that the later start took part in.
    pub(super) fn hear_of_later_start(&mut self, node: NodeId) {
        let earlier = self.reports.iter_mut().filter(|it| it.from.node() == node);
        earlier.for_each(|report| report.has_rejoined = false);
    }

    /// The reports that set the recovery target. Every commit is on a majority of the voters. A learner or a
    /// removed replica may hold entries that no voter has, and that no leader could ever reach.
    fn binding<'a>(&'a self, own: &'a Members) -> impl Iterator<Item = &'a Report> {
        let voters = &self.members(own).voters;
        self.reports.iter().filter(|report| voters.contains(&report.from))
    }
}

impl Replica {
    /// Whether it has rejoined, and a power cut would not undo that.
    pub fn has_saved_its_rejoining(&self) -> bool {
        self.has_rejoined() && self.crash_vector.is_saved()
    }

    /// The newest that we have applied, or that any peer has reported since our start.
    pub(super) fn known_members(&self) -> &Members {
        self.state.heard().map_or(&self.members, |rejoin| rejoin.members(&self.members))
    }

    fn quorums_for_a_start(&self, lane: View) -> Quorums {
        let (quorums, logged) = (self.known_quorums(), self.known_members().epoch);
        quorums.outdated_if(!self.placement(lane).keeps_count(logged, quorums.wanted()))
    }

    /// See [`CopyState::Old`]. A host's signal does not count, since some give one at every power-on.
    pub(super) fn is_suspected_old(&self, lane: View) -> bool {
        !self.has_rejoined() && lane.turn.rollback_evidence.may_be_rewound
    }

    /// On what the peers have answered since our start. `None` once we have rejoined.
    fn verdict(&self, lane: View) -> Option<Verdict> {
        let (rejoin, now) = (self.state.heard()?, lane.turn.now);
        let unconfirmed = self.unconfirmed(lane, rejoin);
        let mut voters = self.words(lane, rejoin);
        voters
            .iter_mut()
            .filter(|it| unconfirmed.contains(&it.0))
            .for_each(|it| it.1 = Word::Missing);
        let census = || CensusEvidence {
            uncounted: lane
                .replication
                .uncounted(lane.turn, self.group)
                .map(|it| it.node)
                .collect(),
            unheard_homes: self.unheard_beside_an_old_disk(lane).collect(),
            may_lack_the_newest_file: lane.replication.may_lack_the_newest_file(lane.turn),
        };
        let old = self.voters_reports().filter(|it| it.copy == CopyState::Old);
        let own = self.is_suspected_old(lane).then_some(self.id);
        Some(verdict::judge(&Evidence {
            quorums: self.quorums_for_a_start(lane),
            voters,
            old: old.map(|it| it.from).chain(own).map(ReplicaId::node).collect(),
            unsearched: if self.is_searching(lane) { self.unsearched(lane) } else { vec![] },
            census: self.needs_census(lane).then(census),
            has_heard_the_living: now - self.started_at >= timing::QUORUM,
            has_listened: now - self.started_at >= self.time_for_a_newer_file(lane),
            is_stuck: rejoin.recovered_at.is_some_and(|at| now - at > timing::ORPHANED)
                && self.has_long_lacked_leader(lane),
        }))
    }

    /// Why it has no recovery target yet.
    pub fn why_held(&self, lane: View) -> Option<&'static str> {
        match self.verdict(lane).filter(|_| self.is_recovering())? {
            Verdict::Wait(reason) => Some(reason.describe()),
            Verdict::Rejoin(_) => None,
        }
    }

    /// The nodes whose answers are lacking for a complete round.
    pub(super) fn unheard(&self, lane: View) -> Vec<NodeId> {
        match self.verdict(lane) {
            Some(Verdict::Wait(Reason::Replicas(nodes) | Reason::Census(nodes))) => nodes,
            // We cannot name the nodes that have that file, so it is our own that must come by it.
            Some(Verdict::Wait(Reason::NewerFile)) => vec![self.id.node()],
            _ => vec![],
        }
    }

    /// A report counts only if we expect the group where its sender's cluster file wants it.
    fn words(&self, lane: View, rejoin: &Rejoin) -> Vec<(NodeId, Word)> {
        let word_of = |voter: ReplicaId| match rejoin.reports.iter().find(|it| it.from == voter) {
            _ if voter.node() == self.id.node() => Word::Own { is_refilling: self.is_refilling() },
            Some(it) if self.expects(lane, &it.wanted) => {
                let is_known_bad = matches!(it.copy, CopyState::Damaged | CopyState::Refilling);
                Word::Log { end: it.log, is_known_bad }
            }
            _ => Word::Missing,
        };
        rejoin.members(&self.members).voters.iter().map(|&it| (it.node(), word_of(it))).collect()
    }

    /// Whether the voters that have reported would do, if those are still the voters.
    fn has_enough_reports(&self, lane: View, rejoin: &Rejoin) -> bool {
        let voters = self.known_members().voters.len();
        self.unreported(lane, rejoin).len()
            <= verdict::missing_max(self.quorums_for_a_start(lane), voters)
    }

    /// The nodes of the other voters that have yet to report.
    fn unreported(&self, lane: View, rejoin: &Rejoin) -> Vec<NodeId> {
        verdict::missing(self.known_quorums(), &self.words(lane, rejoin))
    }

    /// The voters whose reports may be from before another voter's start. One of them may have caught up
    /// since, and so have left room for that other to come back on an old disk.
    fn unconfirmed(&self, lane: View, rejoin: &Rejoin) -> Vec<NodeId> {
        let rounds = rejoin.steady_since..=self.round;
        let is_early =
            |it: &&Report| self.allows_two_bad_disks(lane) && !rounds.contains(&it.round);
        let early = rejoin.binding(&self.members).filter(is_early);
        early.map(|it| it.from.node()).filter(|&node| node != self.id.node()).collect()
    }

    /// Otherwise either ours is good, and any recovery target will do, or all the others are.
    fn allows_two_bad_disks(&self, lane: View) -> bool {
        self.wanted_nodes(lane).len().max(self.known_quorums().wanted()) > 3
    }

    pub(super) fn voters_reports(&self) -> impl Iterator<Item = &Report> {
        self.state.heard().into_iter().flat_map(|rejoin| rejoin.binding(&self.members))
    }

    /// By their reports.
    pub(super) fn rejoined_voters(&self) -> usize {
        self.voters_reports().filter(|it| it.has_rejoined).count()
    }

    /// The replicas that our log and the voters' add, promote or remove, beyond the members that we know of.
    pub(super) fn pending_changes(&self) -> impl Iterator<Item = ReplicaId> {
        let own = self.state.heard().into_iter().flat_map(|rejoin| &rejoin.own_pending);
        self.voters_reports().flat_map(|it| &it.pending).chain(own).copied()
    }

    /// Whether so many voters have reported that they have rejoined. Half are enough, unless the voters may have changed.
    pub(super) fn every_quorum_has_one_rejoined(&self) -> bool {
        let (rejoined, voters) = (self.rejoined_voters(), self.known_members().voters.len());
        self.known_quorums().meets_every_quorum(rejoined, voters)
            || rejoined > 0 && 2 * rejoined == voters && self.pending_changes().next().is_none()
    }

    /// Where the group seems to be in place, the voters' reports decide that, and the spares are left in peace.
    pub(super) fn is_searching(&self, lane: View) -> bool {
        let Some(rejoin) = self.state.heard() else { return false };
        self.may_have_moved(lane)
            && (!self.seems_in_place(lane) || self.has_enough_reports(lane, rejoin))
    }

    /// Not until the voters have had time to report, so that an ordinary start leaves the cluster in peace.
    pub(super) fn needs_census(&self, lane: View) -> bool {
        let is_due = |it| self.has_enough_reports(lane, it) || self.has_long_lacked_leader(lane);
        self.state.heard().is_some_and(is_due)
            && (!self.is_blank() || self.is_one_of_two() || self.known_quorums().is_even())
            && self.may_all_be_old(lane)
            && lane.turn.keeps(Safeguard::AskWanted)
    }

    /// A release says that our disk is good, not that no copy of it will ever be started. Such a twin
    /// must hear of our incarnation to go above it, so a quorum must have saved that.
    pub(super) fn has_heard_most_voters(&self, lane: View) -> bool {
        let voters = self.known_members().voters.len();
        let heard = |rejoin| voters - self.unreported(lane, rejoin).len();
        self.state
            .heard()
            .is_some_and(|rejoin| self.known_quorums().is_quorum(heard(rejoin), voters))
    }

    pub(super) fn may_be_released(&self, lane: View) -> bool {
        let Some(rejoin) = self.state.heard() else { return false };
        !(self.is_blank() || self.is_refilling() || self.has_withdrawn() || self.is_frozen())
            && self.has_heard_most_voters(lane)
            && !self.has_likely_moved(lane)
            && (self.has_ruled_out_a_write_off(lane) || !self.may_be_written_off(lane, rejoin))
            && !self.waiting_for(lane).is_empty()
    }

    /// A good disk says nothing of what the group did while we had no process: see `clean_restart`. A silent node
    /// that has had a copy may have gone on without us, and only a write-off of that node says that it is gone.
    fn may_be_written_off(&self, lane: View, rejoin: &Rejoin) -> bool {
        let members = self.known_members();
        // A voter that has no copy now may have survived a write-off, and have given the group to any node.
        let knows_all = self.unreported(lane, rejoin).is_empty()
            && self.changes_up_to(self.log_end().index).is_empty();
        let may_have_a_copy = |node: &NodeId| {
            !knows_all || members.left.contains(node) || members.all().any(|it| it.node() == *node)
        };
        let mut silent =
            [self.unsearched(lane), self.silent_voters_with_longer_logs(lane)].concat();
        // The census, or a file that the masters know of, could yet lead us to a node that was dropped long ago.
        if self.needs_census(lane)
            && (lane.replication.uncounted(lane.turn, self.group).next().is_some()
                || lane.replication.may_lack_the_newest_file(lane.turn))
        {
            let has_answered = |node| self.answers.recent(lane.turn.now).any(|it| it.node == node);
            let holders = members.all().map(ReplicaId::node).chain(members.left.iter().copied());
            silent.extend(holders.filter(|&it| it != self.id.node() && !has_answered(it)));
        }
        silent.iter().any(may_have_a_copy) && !self.is_backed(lane)
    }

    /// The voters that reported a log which we have yet to reach, and have since gone quiet.
    fn silent_voters_with_longer_logs(&self, lane: View) -> Vec<NodeId> {
        let ahead = self
            .voters_reports()
            .filter(|report| report.log > self.log_end())
            .map(|report| report.from);
        ahead
            .filter(|&it| self.answers.report_of(it, lane.turn.now).is_none())
            .map(|it| it.node())
            .collect()
    }

    /// The peers whose silence keeps us from rejoining, or our group from having a majority.
    pub fn waiting_for(&self, lane: View) -> Vec<NodeId> {
        let recent = || self.answers.recent(lane.turn.now);
        let mut nodes = match self.state {
            State::Rejoined if self.lacks_a_majority(lane) => self.silent_voters(lane).collect(),
            State::Recovering { .. } => self.unheard(lane),
            State::CatchingUp { target, .. }
                if self.has_long_lacked_leader(lane) && self.best_voters_log(recent()) < target =>
            {
                [self.unheard(lane), self.silent_voters_with_longer_logs(lane)].concat()
            }
            _ => vec![],
        };
        if !nodes.is_empty() && self.has_long_lacked_leader(lane) {
            nodes.extend(self.silent_voters(lane));
        }
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// Whether so many voters are silent that there has long been no leader.
    fn lacks_a_majority(&self, lane: View) -> bool {
        let leaderless = lane.turn.now - self.leader_heard_at.unwrap_or(self.started_at);
        if self.leads() || leaderless <= timing::LEADERLESS {
            return false;
        }
        let members = self.newest_members(lane);
        let (voters, quorums) = (&members.voters, self.quorums_of(members));
        let Some(dropped) = self.pending_drop().filter(|it| voters.contains(it)) else {
            let heard = voters.len().saturating_sub(self.silent_voters(lane).count());
            return !quorums.is_quorum(heard, voters.len());
        };
        let may_vote = |&&it: &&ReplicaId| {
            let report = self.answers.report_of(it, lane.turn.now);
            it != dropped && (it == self.id || report.is_some_and(|it| it.has_rejoined))
        };
        !quorums.is_quorum(voters.iter().filter(may_vote).count(), voters.len() - 1)
    }

    pub(super) fn count_report(&mut self, lane: &mut Context, report: Report) {
        if self.is_recovering() && report.term > self.term() {
            self.raft.raft.become_follower(report.term, INVALID_ID);
        }
        if let Some(rejoin) = self.state.heard_mut()
            && report.members.is_newer_than(&rejoin.newest)
        {
            rejoin.newest = report.members.clone();
        }
        let file = (report.epoch, &report.wanted[..]);
        self.count_answer(lane.view(), (report.from.node(), report.life), report.round, file);
        let needs_one_moment = self.allows_two_bad_disks(lane.view());
        if let Some(rejoin) = self.state.heard_mut() {
            let is_alike = |it: &Report| (it.from, it.life) == (report.from, report.life);
            if needs_one_moment && !rejoin.reports.iter().any(is_alike) {
                self.round += 1;
                rejoin.steady_since = self.round;
            }
            rejoin.reports.retain(|earlier| earlier.from.node() != report.from.node());
            rejoin.differing.remove(&report.from.node());
            rejoin.reports.push(report);
        }
    }

    pub(super) fn rejoin_if_reports_suffice(&mut self, lane: &mut Context) {
        if self.is_recovering() {
            let pending = self.own_pending();
            self.state.heard_mut().into_iter().for_each(|it| it.own_pending = pending.clone());
        }
        if let Some(Verdict::Rejoin(target)) = self.verdict(lane.view()) {
            self.recover_unaided(lane, target);
        }
    }

    /// The one way to end a recovery on our own judgement, with no leader's word and no write-off. It has the guards
    /// that hold whatever the evidence is. Returns as [`Replica::lower_recovery_target`] does.
    pub(super) fn recover_unaided(&mut self, lane: &mut Context, recovery_target: LogEnd) -> bool {
        !self.has_withdrawn()
            && self.knows_its_members()
            && self.skip_forgotten_terms(lane)
            && self.lower_recovery_target(lane, recovery_target)
    }

    /// Ends the recovery. Every recovery target that we are given is enough by itself, so the lowest stands.
    /// Returns whether that is this one.
    pub(super) fn lower_recovery_target(
        &mut self,
        lane: &mut Context,
        recovery_target: LogEnd,
    ) -> bool {
        // Nothing that a write-off may have given up is served after a start.
        let recovery_target = recovery_target.max(self.start_of_generation());
        let was_recovering = self.is_recovering();
        let is_lowest = self.state.lower_target(recovery_target);
        if is_lowest && was_recovering {
            self.state.heard_mut().into_iter().for_each(|it| it.recovered_at = Some(lane.turn.now));
            let raft = &mut self.raft.raft;
            if raft.vote == INVALID_ID {
                raft.vote = raft.id;
            }
            self.expect_election(lane);
        }
        self.check_caught_up(lane);
        is_lowest
    }

    /// For a member that is recovering. It asks until it is answered, so nothing waits here for the commit.
    pub(super) fn vouch_for(&mut self, lane: &mut Context, replica: ReplicaId) {
        if !self.leads() || self.members.all().all(|member| member != replica) {
            return;
        }
        let committed = self.raft.raft.raft_log.committed;
        match self.recovering_members.entry_for(replica).filter(|entry| entry.term == self.term()) {
            Some(entry) if entry.index <= committed && self.may_vouch_for(lane.view(), replica) => {
                self.tell(lane, replica.node(), ReplicaMessage::Vouch { to: replica, entry });
            }
            Some(_) => {}
            // It fails during a handover.
            None if self.raft.propose(vec![], vec![]).is_ok() => {
                self.recovering_members.await_entry(replica, self.log_end());
            }
            None => {}
        }
    }

    /// Returns whether the leader's word is for this start.
    pub fn is_vouched_for(&self, lane: View, to: ReplicaId, theirs: &Incarnations) -> bool {
        to == self.id && self.is_recovering() && self.is_known_to(lane, theirs)
    }

    pub fn vouched(&mut self, lane: &mut Context, entry: LogEnd) {
        // A leader from below our own log is of another history.
        if entry.term < self.log_end().term {
            return;
        }
        lane.turn.counters.vouches += 1;
        if entry.term > self.term() {
            self.raft.raft.become_follower(entry.term, INVALID_ID);
        }
        self.lower_recovery_target(lane, entry);
    }

    pub(super) fn check_caught_up(&mut self, lane: &mut Context) {
        if self.state.target().is_some_and(|target| self.log_end() >= target) {
            self.state = State::Rejoined;
            self.erase_dropped_tail(lane);
            // Saved now, or an idle group's next start would not know of it.
            self.crash_vector.is_changed = true;
            lane.turn.counters.rejoined += 1;
        }
    }
}
