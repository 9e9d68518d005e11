//! How a replica learns the state of its group without a leader's help: it polls every node that may
//! hold a replica. Rejoining, moving and leaving all go by the answers.

use meridian_model::NodeId;
use meridian_protocol::ports::Incarnations;
use meridian_protocol::timing;
use meridian_protocol::wire::{
    CopyState, LogEnd, Members, Message, NoCopy, Poll, ReplicaId, ReplicaMessage, Report,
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
    heard_at: Monotonic,
}

impl Answers {
    pub fn recent(&self, now: Monotonic) -> impl Iterator<Item = &Answer> + Clone {
        self.0.iter().filter(move |it| now - it.heard_at < timing::QUORUM)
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

    /// The nodes of the other voters that have lately given no sound report.
    pub(super) fn silent_voters(&self, lane: View) -> impl Iterator<Item = NodeId> {
        let voters = &self.known_members().or_newer(self.newest_members(lane)).voters;
        let silent =
            voters.iter().filter(|&&it| self.answers.report_of(it, lane.turn.now).is_none());
        silent.map(|it| it.node()).filter(|&it| it != self.id.node())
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

    pub fn poll(&mut self, lane: &mut Context) {
        if lane.replication.awaits_book(self.group) {
            return;
        }
        let mut nodes: Vec<NodeId> =
            lane.turn.possible_replicas(self.group, false).iter().map(|e| e.node).collect();
        nodes.extend(self.members.all().map(ReplicaId::node));
        nodes.extend(self.newest_members(lane.view()).all().map(ReplicaId::node));
        nodes.extend(self.known_members().voters.iter().map(|it| it.node()));
        nodes.extend(self.announced());
        if self.needs_census(lane.view()) {
            lane.replication.take_census(lane.turn, lane.peers, self.group);
            nodes.extend(lane.replication.strays(lane.turn, self.group));
        }
        nodes.sort_unstable();
        nodes.dedup();
        // Without the floor on voters, to say so is to ask to be removed, so a voter waits first.
        let has_waited = || lane.turn.now - self.started_at > timing::LEADERLESS;
        let is_recovering =
            self.is_recovering() && (self.may_vouch_for(lane.view(), self.id) || has_waited());
        let poll =
            Poll { from: self.id, is_recovering, round: self.round, generation: self.generation() };
        // Only a search and a replica with no leader need the spares, and not if all voters are there to elect one.
        let can_elect = || {
            let has_rejoined = |it| match self.answers.report_of(it, lane.turn.now) {
                Some(report) => report.has_rejoined,
                None => it == self.id && self.has_rejoined(),
            };
            !self.is_blank()
                && self.newest_members(lane.view()).voters.iter().copied().all(has_rejoined)
        };
        let asks_spares = self.has_long_lacked_leader(lane.view()) && !self.leads() && !can_elect()
            || self.is_searching(lane.view()) && !self.goes_by_announcements(lane.view());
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
        let Poll { from, is_recovering, .. } = poll;
        if is_recovering {
            self.hear_of_start(lane, from.node());
        }
        self.pollers.retain(|it| it.0 != from.node());
        self.pollers.push((from.node(), poll));
        self.answer_polls(lane);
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
        let pending = self.own_pending();
        let is_unreadable = self.log().is_damaged.get();
        // Its life ends when it withdraws, and until then it must not say that it has no copy.
        let can_answer = if is_unreadable { self.has_withdrawn() } else { can_report };
        if !can_answer {
            return;
        }
        for (node, Poll { round, .. }) in std::mem::take(&mut self.pollers) {
            let answer = match self.is_blank() || is_unreadable {
                true => ReplicaMessage::NoCopy(
                    lane.replication.no_copy(lane.turn, lane.peers, self.group, round),
                ),
                false => {
                    ReplicaMessage::Report(Box::new(self.report(lane.view(), round, &pending)))
                }
            };
            self.tell(lane, node, answer);
        }
    }

    /// See [`Report::pending`].
    pub(super) fn own_pending(&self) -> Vec<ReplicaId> {
        let named = self.undecided_changes().into_iter().map(|it| it.node_id);
        named.filter(|&it| it != raft::INVALID_ID).map(ReplicaId).collect()
    }

    fn report(&self, lane: View, round: u64, pending: &[ReplicaId]) -> Report {
        Report {
            from: self.id,
            term: self.term(),
            log: self.log_end(),
            members: self.members.clone(),
            pending: pending.to_vec(),
            has_rejoined: self.has_rejoined(),
            copy: match () {
                () if self.has_withdrawn() => CopyState::Damaged,
                () if self.is_refilling() => CopyState::Refilling,
                () if self.is_suspected_old(lane) => CopyState::Old,
                () => CopyState::Sound,
            },
            wanted: self.wanted_nodes(lane).to_vec(),
            spares: self.spares(lane).to_vec(),
            epoch: self.placement(lane).epoch,
            round,
            life: lane.replication.life_of(lane.peers, self.group),
        }
    }

    pub fn has_no_copy(&mut self, lane: &mut Context, node: NodeId, answer: NoCopy) {
        let voter = self.known_members().voters.iter().find(|it| it.node() == node);
        match voter.filter(|_| self.known_quorums().is_even()) {
            // An empty disk is the oldest of all, and an even group bears one of those.
            Some(&from) => self.count_report(lane, answer.into_report_of(from)),
            None => {
                let NoCopy { round, life, wanted, epoch } = answer;
                self.count_answer(lane.view(), (node, life), round, (epoch, &wanted))
            }
        }
        self.hear(Answer { node, report: None, heard_at: lane.turn.now });
        self.act_on_poll_answers(lane);
    }

    fn hear(&mut self, answer: Answer) {
        self.answers.0.retain(|earlier| earlier.node != answer.node);
        self.answers.0.push(answer);
    }

    fn act_on_poll_answers(&mut self, lane: &mut Context) {
        self.weigh_own_tail(lane);
        self.rejoin_if_backed(lane);
        self.rejoin_if_reports_suffice(lane);
        self.rejoin_if_disk_is_trusted(lane);
    }

    pub fn reported(&mut self, lane: &mut Context, report: Report, theirs: &Incarnations) {
        // Nobody keeps the incarnation of a replica that has been removed.
        if !self.is_known_to(lane.view(), theirs) && !report.members.has_removed(self.id) {
            return;
        }
        // The leader that committed a change may be gone, and the voters that it needed before too.
        let Members { changed_at, changed_in, .. } = report.members;
        if !self.leads() && self.has_uncommitted(&report.members) {
            let raft = &mut self.raft.raft;
            // A commit comes with its term, or a leader from before it could seem to overrule it.
            if raft.raft_log.maybe_commit(changed_at, changed_in) && report.term > raft.term {
                raft.become_follower(report.term, raft::INVALID_ID);
            }
        }
        self.hear(Answer {
            node: report.from.node(),
            report: (report.copy != CopyState::Damaged).then(|| report.clone()),
            heard_at: lane.turn.now,
        });
        self.rejoin_after_freeze(lane, &report);
        self.count_report(lane, report);
        self.act_on_poll_answers(lane);
        self.take_new_id(lane);
    }
}
