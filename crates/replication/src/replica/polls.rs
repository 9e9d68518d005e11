//! How a replica learns the state of its group without a leader's help: it polls every node that may
//! hold a replica. Rejoining, moving, leaving and writing off all go by the answers.

use std::ops::RangeInclusive;

use meridian_model::NodeId;
use meridian_protocol::ports::Incarnations;
use meridian_protocol::timing;
use meridian_protocol::wire::{
    LogEnd, Members, Message, NoCopy, Poll, ReplicaId, ReplicaMessage, Report,
};
use meridian_time::Monotonic;

use super::Replica;
use crate::{Context, View};

/// A replica still replaying more than this does not report yet, as it would have to read it all.
const REPLAY_LAG_MAX: u64 = 256;

/// The newest from each node, with no report if its replica is missing, blank or damaged.
#[derive(Default)]
pub struct Answers(Vec<Answer>);

pub struct Answer {
    pub node: NodeId,
    pub report: Option<Report>,
    /// Where the node's cluster file wants the group.
    pub wanted: Vec<NodeId>,
    round: u64,
    life: u64,
    heard_at: Monotonic,
}

impl Answers {
    pub fn recent(&self, now: Monotonic) -> impl Iterator<Item = &Answer> + Clone {
        self.0.iter().filter(move |it| now - it.heard_at < timing::QUORUM)
    }

    /// Those to the polls of these rounds, however long ago they came.
    pub fn to(&self, rounds: RangeInclusive<u64>) -> impl Iterator<Item = &Answer> + Clone {
        self.0.iter().filter(move |it| rounds.contains(&it.round))
    }

    /// Those that have come lately.
    pub fn reports(&self, now: Monotonic) -> impl Iterator<Item = &Report> {
        self.recent(now).filter_map(|it| it.report.as_ref())
    }

    pub fn report_of(&self, replica: ReplicaId, now: Monotonic) -> Option<&Report> {
        self.reports(now).find(|report| report.from == replica)
    }
}

impl Replica {
    /// It has had no copy yet, and so knows nothing of its group.
    pub fn is_blank(&self) -> bool {
        self.members.voters.is_empty()
    }

    /// Our own idea of the members may be old, so the last that anyone has applied counts.
    pub(super) fn newest_members(&self, lane: View) -> &Members {
        let reported = self.answers.reports(lane.turn.now).map(|report| &report.members);
        reported.fold(&self.members, Members::or_newer)
    }

    /// The same by these answers, and by all that a start has heard.
    pub(super) fn members_by<'a>(
        &'a self,
        answers: impl Iterator<Item = &'a Answer>,
    ) -> &'a Members {
        let reported = answers.filter_map(|it| Some(&it.report.as_ref()?.members));
        reported.fold(self.known_members(), Members::or_newer)
    }

    /// Those of `replicas`, other than this one, that have no sound report among the answers.
    pub(super) fn silent<'a>(
        &self,
        replicas: &[ReplicaId],
        answers: impl Iterator<Item = &'a Answer> + Clone,
    ) -> impl Iterator<Item = ReplicaId> {
        let reporters = answers.filter_map(|it| Some(it.report.as_ref()?.from));
        replicas
            .iter()
            .copied()
            .filter(move |&it| it != self.id && reporters.clone().all(|from| from != it))
    }

    pub(super) fn best_voters_log<'a>(&self, answers: impl Iterator<Item = &'a Answer>) -> LogEnd {
        let (voters, reports) =
            (&self.known_members().voters, answers.filter_map(|it| it.report.as_ref()));
        reports.filter(|it| voters.contains(&it.from)).map(|it| it.log).max().unwrap_or_default()
    }

    /// Whether [`Replica::members`] has every change that we know to be committed.
    pub(super) fn knows_its_members(&self) -> bool {
        let committed = self.raft.raft.raft_log.committed;
        committed - self.applied.index <= REPLAY_LAG_MAX && self.changes_up_to(committed).is_empty()
    }

    pub(super) fn poll(&mut self, lane: &mut Context) {
        if lane.replication.awaits_book(self.group) {
            return;
        }
        let mut nodes: Vec<NodeId> =
            lane.turn.possible_replicas(self.group, false).iter().map(|e| e.node).collect();
        nodes.extend(self.members.all().map(ReplicaId::node));
        nodes.extend(self.newest_members(lane.view()).all().map(ReplicaId::node));
        nodes.extend(self.known_members().voters.iter().map(|it| it.node()));
        if self.needs_census(lane.view()) {
            lane.replication.take_census(lane.turn, lane.peers, self.group);
            nodes.extend(lane.replication.strays(lane.turn, self.group));
        } else if lane.turn.is_retired(self.id.node()) && self.has_long_lacked_leader(lane.view()) {
            // For `will_be_asked`.
            lane.replication.take_census(lane.turn, lane.peers, self.group);
        }
        nodes.sort_unstable();
        nodes.dedup();
        // Without the floor on voters, to say so is to ask to be removed, so a voter waits first.
        let has_waited = || lane.turn.now - self.started_at > timing::LEADERLESS;
        let is_recovering =
            self.is_recovering() && (self.may_vouch_for(lane.view(), self.id) || has_waited());
        let claim = self.commands.pending.is_some().then(|| self.log_end());
        let poll = Poll { from: self.id, is_recovering, round: self.round, claim };
        // Only a search and a write-off need the spares, so an ordinary start does not ask them.
        let asks_spares = self.has_long_lacked_leader(lane.view()) && !self.leads()
            || self.is_searching(lane.view());
        let spares = lane.turn.possible_replicas(self.group, asks_spares);
        for to in
            spares.into_iter().filter(|it| !nodes.contains(&it.node) && it.node != self.id.node())
        {
            let (message, incarnations) =
                (ReplicaMessage::Poll(poll), self.crash_vector.incarnations.clone());
            let (group, checksum) = (self.group, self.checksum_for(&message));
            lane.peers.tell_spare(
                lane.turn,
                to,
                &Message::Replica { group, message, incarnations, checksum },
            );
        }
        for node in nodes {
            self.tell(lane, node, ReplicaMessage::Poll(poll));
        }
        self.act_on_poll_answers(lane);
    }

    /// A blank replica may have heard of no voter, so the nodes that its file wants are asked too.
    pub fn seek_copy(&self, lane: &mut Context, leader: NodeId) {
        let mut nodes = self.wanted_nodes(lane.view()).to_vec();
        nodes.extend(self.known_members().voters.iter().map(|it| it.node()));
        nodes.sort_unstable();
        nodes.dedup();
        for node in nodes.into_iter().filter(|&it| it != leader && it != self.id.node()) {
            self.tell(lane, node, ReplicaMessage::SeekCopy);
        }
    }

    pub fn polled(&mut self, lane: &mut Context, poll: Poll) {
        let Poll { from, is_recovering, claim, .. } = poll;
        // An answer could let it rejoin beside us. Once the log has removed the lost, our report says so.
        // We may have missed whole moves, and then the lost include replicas that we have never heard of.
        let is_stranger = claim.is_none() && self.members.all().all(|it| it != from);
        if self.forced_recovery.written_off.iter().any(|&it| it == from || is_stranger) {
            return;
        }
        if is_recovering {
            self.hear_of_start(lane, from.node());
        }
        if claim.is_none_or(|log| self.admits_claim(from, log)) {
            self.pollers.retain(|it| it.0 != from.node());
            self.pollers.push((from.node(), poll));
            self.answer_polls(lane);
        }
        if is_recovering {
            self.vouch_for(lane, from);
        }
    }

    /// A report promises to ignore the poller's earlier starts, so that is saved first.
    pub(super) fn answer_polls(&mut self, lane: &mut Context) {
        if self.pollers.is_empty() {
            return;
        }
        let can_report = self.crash_vector.is_saved() && self.knows_its_members();
        let is_unreadable = self.log().is_damaged.get();
        // Its life ends when it withdraws, and until then it must not say that it has no copy.
        let can_answer = if is_unreadable { self.has_withdrawn } else { can_report };
        if !can_answer {
            return;
        }
        for (node, Poll { round, .. }) in std::mem::take(&mut self.pollers) {
            let answer = match self.is_blank() || is_unreadable {
                true => ReplicaMessage::NoCopy(
                    lane.replication.no_copy(lane.turn, lane.peers, self.group, round),
                ),
                false => ReplicaMessage::Report(Box::new(self.report(lane.view(), round))),
            };
            self.tell(lane, node, answer);
        }
    }

    fn report(&self, lane: View, round: u64) -> Report {
        Report {
            from: self.id,
            term: self.term(),
            log: self.log_end(),
            members: self.members.clone(),
            has_rejoined: self.has_rejoined(),
            backing: self.backing(),
            is_damaged: self.has_withdrawn,
            wanted: self.wanted_nodes(lane).to_vec(),
            spares: self.spares(lane).to_vec(),
            epoch: self.placement(lane).epoch,
            round,
            life: lane.replication.life_of(lane.peers, self.group),
        }
    }

    pub fn has_no_copy(&mut self, lane: &mut Context, node: NodeId, answer: NoCopy) {
        let NoCopy { round, life, wanted, epoch } = answer;
        self.count_answer(lane.view(), (node, life), round, (epoch, &wanted));
        self.hear(Answer { node, report: None, wanted, round, life, heard_at: lane.turn.now });
        self.act_on_poll_answers(lane);
    }

    fn hear(&mut self, answer: Answer) {
        let is_alike = |it: &Answer| {
            (it.node, it.life, it.report.is_some())
                == (answer.node, answer.life, answer.report.is_some())
        };
        if !self.answers.0.iter().any(is_alike) {
            self.commands.end_view();
        }
        self.answers.0.retain(|earlier| earlier.node != answer.node);
        self.answers.0.push(answer);
    }

    fn act_on_poll_answers(&mut self, lane: &mut Context) {
        self.rejoin_if_backed(lane);
        self.rejoin_if_reports_suffice(lane);
        self.decide_write_off(lane);
    }

    pub fn reported(&mut self, lane: &mut Context, report: Report, theirs: &Incarnations) {
        // Nobody keeps the incarnation of a replica that has been removed.
        if !self.is_known_to(lane.view(), theirs) && !report.members.has_removed(self.id) {
            return;
        }
        if self.has_diverged_from(&report) {
            return;
        }
        // Its log and its members are of a history that the group has given up.
        if self.members.has_written_off(report.from) {
            let Report { from, wanted, epoch, round, life, .. } = report;
            return self.has_no_copy(lane, from.node(), NoCopy { wanted, epoch, round, life });
        }
        // The leader that committed a change may be gone, and the voters that it needed before too.
        if !self.leads() {
            let Members { changed_at, changed_in, .. } = report.members;
            let raft = &mut self.raft.raft;
            // A commit comes with its term, or a leader from before it could seem to overrule it.
            if raft.raft_log.maybe_commit(changed_at, changed_in) && report.term > raft.term {
                raft.become_follower(report.term, raft::INVALID_ID);
            }
        }
        self.hear(Answer {
            node: report.from.node(),
            report: (!report.is_damaged).then(|| report.clone()),
            wanted: report.wanted.clone(),
            round: report.round,
            life: report.life,
            heard_at: lane.turn.now,
        });
        self.count_report(lane, report);
        self.act_on_poll_answers(lane);
        self.take_new_id(lane);
    }
}
