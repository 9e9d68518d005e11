//! Raft's timers. The library is never ticked: it would count time by calls, wake every idle group,
//! and draw its timeouts from a generator that a seed cannot replay.
//!
//! A leader that has died is missed by the silence of its whole lane, which any frame breaks. That
//! can be judged soon. The group's own timer is slower, and is for a lane that has ceased to lead.
//! A follower that is wrong costs nothing, since it needs a majority's pre-votes.

use std::cmp::Reverse;

use meridian_model::{Few, NodeId};
use meridian_protocol::timing;
use meridian_protocol::wire::{self, Fitness, LogEnd, ReplicaId};
use meridian_time::Span;
use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};

use super::Replica;
use crate::{Context, View};

/// Of the time that a candidate waits for its votes. They take two syncs, its own and a voter's, and
/// disks that are idle between elections do not show how slow they are.
const DOUBLINGS_MAX: u8 = 4;

impl Replica {
    /// Returns whether it did anything.
    pub fn tick(&mut self, lane: &mut Context) -> bool {
        let send_heartbeats = lane.turn.now >= self.beat_at;
        if send_heartbeats {
            // Early by half a tick, so that it is every second tick and not sometimes the third.
            self.beat_at =
                lane.turn.now + timing::HEARTBEAT - Span::from_nanos(timing::TICK.as_nanos() / 2);
            // Behind a long queue they leave room for the rest. Followers then wait for seconds longer.
            self.beat_at += lane.peers.links.lags.backoff().min(timing::HEARTBEAT * 2);
            self.prepare_to_stop(lane);
        }
        if self.leads() {
            self.failed_candidacies = 0;
            let has_abandoned = self.abandon_overdue_handover(lane);
            if send_heartbeats {
                self.send_heartbeats(lane);
            }
            return send_heartbeats || has_abandoned;
        }
        if send_heartbeats {
            self.greet_voters(lane);
            self.excuse_vote(lane);
        }
        let orphaned = self.has_long_lacked_leader(lane.view());
        let polls = self.is_recovering() || send_heartbeats && (!self.has_rejoined() || orphaned);
        if polls && lane.turn.now - self.polled_at >= lane.peers.links.lags.backoff() {
            self.polled_at = lane.turn.now;
            self.poll(lane);
        }
        // A node that is unfit would only hand the group on, so it lets others try first.
        let fit = lane.view().fitness() > Fitness::Unfit
            && !lane.replication.is_disk_stalled(lane.turn)
            || orphaned;
        let log = &self.raft.raft.raft_log;
        // Raft takes a new leader's log to be on its disk.
        // Nor could a request leave before an earlier vote is there.
        let is_saved = log.persisted == log.last_index() && self.unsaved_vote.is_none();
        let current = self.has_rejoined() && self.applied.index == log.committed && is_saved;
        let misses_leader = self.misses_leader(lane);
        let expects_voter =
            lane.turn.now < self.voter_due_until && fit && current && self.may_stand(lane.view());
        let is_due = misses_leader
            || lane.turn.now >= self.election_at && !self.awaits_votes(lane.view())
            || expects_voter && self.has_stepped_down();
        let campaigns = is_due && fit && current && self.may_stand(lane.view());
        if campaigns {
            lane.turn.counters.elections += 1;
            if self.raft.raft.state == StateRole::Candidate {
                self.failed_candidacies = (self.failed_candidacies + 1).min(DOUBLINGS_MAX);
            }
            self.stood_at = lane.turn.now;
            self.election_at = lane.turn.now
                + timing::LEADER_STICKINESS
                + lane.turn.jitter(timing::LEADER_STICKINESS)
                + lane.peers.links.lags.backoff();
            if misses_leader {
                self.insists_until = lane.turn.now + timing::HEARTBEAT + timing::TICK;
            }
        }
        // A voter that was promised no sequel stays loyal for up to a heartbeat longer than we did.
        let insists = self.raft.raft.state == StateRole::PreCandidate
            && (lane.turn.now < self.insists_until || expects_voter);
        if campaigns && self.is_sole_voter() {
            // Raft would elect it at once. After a crash it could then lead the same term again.
            self.raft.raft.become_candidate();
        } else if campaigns || insists {
            self.raft.campaign().expect("campaigning has no errors");
        }
        polls || campaigns || insists
    }

    pub(super) fn stands_alone(&self) -> bool {
        self.raft.raft.state == StateRole::Candidate && self.is_sole_voter()
    }

    /// Our vote is on the disk.
    pub(super) fn lead_if_alone(&mut self, lane: View) {
        if self.stands_alone() {
            self.raft.raft.become_leader();
            self.raft.raft.bcast_append();
            self.led_since = lane.turn.now;
        }
    }

    /// A voter that has just started ignores us until it has recovered, and does not say when that is.
    pub(super) fn expect_voter(&mut self, lane: View) {
        self.voter_due_until = lane.turn.now + timing::RETURNING;
    }

    /// Whether we led this term, and have not stood since.
    fn has_stepped_down(&self) -> bool {
        self.raft.raft.state == StateRole::Follower
            && self.led == self.term()
            && self.stood_at <= self.led_since
    }

    /// The candidate is patient with a slow disk only while frames tell it of one.
    fn excuse_vote(&self, lane: &mut Context) {
        let candidate = ReplicaId(self.raft.raft.vote);
        let is_late = self.unsaved_vote.is_some_and(|(_, at)| lane.turn.now - at > timing::YOUNG);
        if is_late
            && self.leader().is_none()
            && ![INVALID_ID, self.id.0].contains(&candidate.0)
            && let Some(to) = lane.turn.endpoint(candidate.node(), self.group)
        {
            lane.peers.send(to, wire::Message::Ping);
        }
    }

    /// Our vote, for ourselves or another, is on the disk and leaves now. A slow disk must not have used up
    /// the time for the answer. A candidate's voters have yet to write, and may take as long as it did.
    pub(super) fn vote_saved(&mut self, lane: View, took: Span) {
        let wait = match self.raft.raft.state {
            _ if took <= timing::YOUNG => return,
            StateRole::Candidate => timing::LEADER_STICKINESS + took.min(timing::LAG_MAX),
            _ => self.election_timeout(lane, Span::ZERO),
        };
        self.election_at = self.election_at.max(lane.turn.now + wait);
    }

    /// The leader, or else the handover target that has our vote. A handover target may die before we hear that it has won.
    fn awaited(&self) -> Option<ReplicaId> {
        let raft = &self.raft.raft;
        let handover_target = self
            .backed_handover_target
            .filter(|&(handover_target, term)| raft.vote == handover_target.0 && raft.term == term);
        self.leader()
            .or(handover_target.filter(|_| raft.state == StateRole::Follower).map(|it| it.0))
    }

    /// How much longer the leader's lane may stay silent.
    fn patience_left(&self, lane: View) -> Option<Span> {
        let awaited = self.awaited()?;
        let unshown_lag = self.lag_of_leader(lane, awaited) - self.lag_of(lane, awaited);
        let left = self.patience_left_with(lane, awaited)? + unshown_lag * 2;
        Some(if self.is_leader_too_slow(lane, awaited) { left.min(Span::ZERO) } else { left })
    }

    /// Round trips show a lag only after the first long turn, which is too late for a new leader.
    fn lag_of_leader(&self, lane: View, leader: ReplicaId) -> Span {
        let (term, since) = self.followed_since;
        // A group's first leader has no backlog.
        let is_new = term == self.term() && term > 1 && lane.turn.now - since < timing::STEADY;
        let expected = if is_new { lane.turn.profile.new_leader_lag } else { Span::ZERO };
        self.lag_of(lane, leader).max(expected)
    }

    /// Fronts send such a leader nothing, and its word to a handover target expires on the way. So it counts as
    /// silent. Sickness is judged against the peers, so none is hopeless where all are slow alike.
    fn is_leader_too_slow(&self, lane: View, leader: ReplicaId) -> bool {
        self.lag_of(lane, leader) > timing::DELAY_HOPELESS
            && !lane.peers.is_sick(lane.turn, self.id.node())
            && (lane.peers.is_sick(lane.turn, leader.node())
                || lane
                    .turn
                    .endpoint(leader.node(), self.group)
                    .is_some_and(|it| lane.peers.seems_sick(lane.turn, it)))
    }

    pub(super) fn patience_left_with(&self, lane: View, peer: ReplicaId) -> Option<Span> {
        let peer = lane.turn.endpoint(peer.node(), self.group)?;
        let patience = timing::OVERDUE + lane.peers.links.lag(peer, lane.turn.now) * 2;
        Some(patience - lane.peers.links.overdue(peer))
    }

    /// Whether it is our turn to stand for that silence. If it soon will be, the lane ticks then.
    fn misses_leader(&self, lane: &mut Context) -> bool {
        let left = self.patience_left(lane.view()).filter(|&left| left < timing::TICK);
        let Some(left) = left.filter(|_| lane.turn.now >= self.defers_until) else { return false };
        let left = left
            + (lane.turn.profile.stagger + self.lag(lane.view())) * self.election_rank(lane.view());
        if left > Span::ZERO {
            lane.turn.tick_at = lane.turn.tick_at.min(lane.turn.now + left);
        }
        left <= Span::ZERO
    }

    /// Two that both stand would split the vote. The better log goes first, then one that is fit to serve, and then the
    /// order of preference decides. Returns whether the rival may have our pre-vote.
    fn break_candidate_tie(&mut self, lane: &mut Context, request: &Message) -> bool {
        let place = |replica: ReplicaId| {
            let preference = lane.turn.config.topology.succession(self.group);
            Reverse(preference.take_while(|&node| node != replica.node()).count())
        };
        let theirs = LogEnd { term: request.log_term, index: request.index };
        let rival = ReplicaId(request.from);
        let peer = lane.turn.endpoint(rival.node(), self.group);
        let is_fit =
            peer.is_some_and(|it| lane.peers.links.fitness(it, lane.turn.now).0 > Fitness::Unfit);
        let ours = (self.log_end(), lane.view().fitness() > Fitness::Unfit, place(self.id));
        let order = (theirs, is_fit, place(rival)).cmp(&ours);
        // It gives way to our request. But on a long link it stands again before our answer comes, and would count that.
        let goes_first = order.is_lt() && self.lacks_only_pre_vote_of(lane.view(), rival);
        if theirs < self.log_end() || goes_first {
            (self.election_at, lane.turn.tick_at) = (lane.turn.now, lane.turn.now);
        } else if self.raft.raft.state == StateRole::Follower {
            self.defers_until = lane.turn.now + timing::LEADER_STICKINESS;
        } else if order.is_gt() {
            self.raft.raft.become_follower(self.term(), INVALID_ID);
        }
        !goes_first
    }

    /// A rival whose cluster file has another order may think that it goes first too.
    fn lacks_only_pre_vote_of(&self, lane: View, rival: ReplicaId) -> bool {
        let votes = self.raft.raft.prs().votes();
        let backers =
            self.electorate().filter(|it| *it == rival || votes.get(&it.0) == Some(&true));
        let report = self.answers.report_of(rival, lane.turn.now);
        self.raft.raft.state == StateRole::PreCandidate
            && lane.turn.now - self.stood_at < timing::QUORUM
            && self.is_quorum(backers.count())
            && report.is_none_or(|it| it.wanted == self.wanted_nodes(lane))
            && self.pending_drop().is_none()
    }

    /// Voters that gave their pre-votes are there, and perhaps only slow. To stand again would void
    /// the votes that are on their way, and a group that is slow enough would never get a leader.
    fn awaits_votes(&self, lane: View) -> bool {
        let doubled = timing::LEADER_STICKINESS * ((1 << self.failed_candidacies) - 1);
        // A slower voter is not needed, and after a split vote the group would stand still for its lag.
        // A handover target has had no pre-votes.
        let backer = self.last_backer.filter(|it| it.1 == self.term());
        let lag = || backer.map_or(lane.peers.links.lags.usual(), |it| self.lag_of(lane, it.0));
        // A disk that has hung seems slow for seconds more, and no vote may be left to wait for.
        let disks = || if self.is_vote_split(lane) { Span::ZERO } else { self.disk_lag(lane) };
        let extra = || doubled + (lag() + disks()) * (1 + 2 * self.election_rank(lane));
        self.raft.raft.state == StateRole::Candidate && lane.turn.now < self.election_at + extra()
    }

    /// Whether we were refused, and could now win only by voters that have been silent since we stood.
    fn is_vote_split(&self, lane: View) -> bool {
        let votes = self.raft.raft.prs().votes();
        let is_there = |voter: ReplicaId| {
            let peer = lane.turn.endpoint(voter.node(), self.group);
            peer.is_some_and(|it| lane.peers.links.heard_at(it) >= self.stood_at)
        };
        let may_back = |it: &ReplicaId| votes.get(&it.0).copied().unwrap_or_else(|| is_there(*it));
        votes.values().any(|&is_granted| !is_granted)
            && !self.is_quorum(self.electorate().filter(may_back).count())
    }

    /// The first message to a stranger is lost to the greeting. Followers have nothing to say to
    /// each other before an election, so without this it would be a request for a vote.
    fn greet_voters(&self, lane: &mut Context) {
        for voter in self.members.voters.iter().filter(|voter| voter.node() != self.id.node()) {
            if let Some(peer) = lane.turn.endpoint(voter.node(), self.group)
                && !lane.peers.links.knows_boot(peer)
            {
                lane.peers.links.greet(peer, lane.turn.now);
            }
        }
    }

    /// For a leader. A way round a cut is found well within this time.
    pub fn is_newly_elected(&self, lane: View) -> bool {
        lane.turn.now - self.led_since < timing::QUORUM
    }

    pub(super) fn has_long_lacked_leader(&self, lane: View) -> bool {
        lane.turn.now - self.leader_heard_at.unwrap_or(self.started_at) > timing::ORPHANED
    }

    /// For a replica that does not serve: whether it has long known of nobody who might.
    pub fn is_unled(&self, lane: View) -> bool {
        match self.leads() {
            true => !self.is_handing_over() && lane.turn.now - self.led_since > timing::ORPHANED,
            false => self.has_long_lacked_leader(lane),
        }
    }

    /// A learner does not, though its log may hold its promotion: whatever was committed with its
    /// help is on a majority of the other voters too.
    fn may_stand(&self, lane: View) -> bool {
        self.electorate().any(|voter| voter == self.id)
            && !self.newest_members(lane).has_removed(self.id)
            && !self.is_frozen()
    }

    fn send_heartbeats(&mut self, lane: &mut Context) {
        let patience = timing::QUORUM + self.lag(lane.view()) * 2;
        let counted = self.electorate().filter(|it| self.raft.raft.prs().uncounted != Some(it.0));
        let heard = counted.filter(|&it| self.heard_within(lane.view(), it, patience));
        if !self.is_quorum(heard.count()) && lane.turn.now - self.led_since > patience {
            lane.turn.counters.quorum_lost += 1;
            lane.turn.note(self.group, self.term(), "stepping down: no majority answers");
            self.raft.raft.become_follower(self.term(), INVALID_ID);
            return self.await_leader(lane);
        }
        if lane.replication.is_log_full(lane.turn)
            && !lane.replication.keeps_pace(lane.turn, self.disk_lag(lane.view()))
            && !self.is_handing_over()
        {
            lane.turn.counters.leads_dropped += 1;
            lane.turn.note(self.group, self.term(), "stepping down: too much waits for the disk");
            self.raft.raft.become_follower(self.term(), INVALID_ID);
            return self.await_leader(lane);
        }
        self.pace_followers(lane.view());
        self.raft.ping();
    }

    /// Of the slowest voter, which a majority may need.
    fn lag(&self, lane: View) -> Span {
        let lags = self.electorate().map(|voter| self.lag_of(lane, voter));
        lags.max().unwrap_or(Span::ZERO) + self.disk_lag(lane)
    }

    /// How long the quickest majority waits for its disks, as votes and answers to heartbeats do too.
    /// One disk that hangs counts only if the group cannot do without it. A voter that speaks and
    /// hears nothing is no part of a majority, however quick its disk. Nor is one that has refused us its vote.
    fn disk_lag(&self, lane: View) -> Span {
        let vitals_of = |voter: ReplicaId| match voter == self.id {
            true => Some(lane.peers.health.health_report),
            false => {
                let peer = lane.turn.endpoint(voter.node(), self.group)?;
                let hears_us = lane.peers.links.heard_at(peer) - lane.peers.links.named_at(peer)
                    < timing::QUORUM;
                Some(lane.peers.links.trips(peer, lane.turn.now).filter(|_| hears_us)?.told)
            }
        };
        let raft = &self.raft.raft;
        let may_help = |voter: &ReplicaId| {
            raft.state != StateRole::Candidate || raft.prs().votes().get(&voter.0) != Some(&false)
        };
        let mut waits: Few<_> =
            self.electorate().filter(may_help).filter_map(vitals_of).map(|it| it.writes).collect();
        waits.sort_unstable();
        let slowest = self.quorums().size(self.electorate().count()) - 1;
        let wait = waits.get(slowest).map_or(Span::ZERO, |&it| it.into());
        (wait - timing::DISK_SLOW).max(Span::ZERO)
    }

    pub(super) fn lag_of(&self, lane: View, peer: ReplicaId) -> Span {
        let peer = lane.turn.endpoint(peer.node(), self.group);
        peer.map_or(Span::ZERO, |peer| lane.peers.links.lag(peer, lane.turn.now))
    }

    pub(super) fn heard_within(&self, lane: View, peer: ReplicaId, span: Span) -> bool {
        peer == self.id
            || self.heard.iter().any(|&(id, at)| id == peer && lane.turn.now - at < span)
    }

    pub(super) fn is_live(&self, lane: View, peer: ReplicaId) -> bool {
        self.heard_within(lane, peer, timing::LEADER_STICKINESS)
    }

    /// Empty unless we lead.
    pub fn unheard_voters(&self, lane: View) -> Vec<NodeId> {
        let is_unheard =
            |it: &&ReplicaId| self.leads() && !self.heard_within(lane, **it, timing::ORPHANED);
        self.members.voters.iter().filter(is_unheard).map(|it| it.node()).collect()
    }

    /// Zero unless we lead. It leaves out the [unheard](Self::unheard_voters).
    pub fn voters_heard_within(&self, lane: View) -> Span {
        let silence = |voter| {
            let heard = self.heard.iter().find(|it| it.0 == voter);
            heard.map_or(Span::MAX, |it| lane.turn.now - it.1)
        };
        let unheard = self.unheard_voters(lane);
        let others = self.electorate().filter(|&it| self.leads() && it != self.id);
        others.filter(|it| !unheard.contains(&it.node())).map(silence).max().unwrap_or(Span::ZERO)
    }

    fn election_rank(&self, lane: View) -> i64 {
        let succession = lane.turn.config.topology.succession(self.group);
        let leader = self.awaited().map(ReplicaId::node);
        let mut preference: Few<_> = succession.filter(|&node| Some(node) != leader).collect();
        // A sick node would only hand the group on.
        preference.sort_by_key(|&node| lane.peers.is_sick(lane.turn, node));
        preference.iter().take_while(|&&node| node != self.id.node()).count() as i64
    }

    pub(super) fn await_leader(&mut self, lane: &mut Context) {
        // A slow leader is not gone, and neither is a slow candidate that we have voted for.
        let awaited = ReplicaId(self.raft.raft.vote);
        let lag = match self.leader() {
            Some(leader) => self.lag_of_leader(lane.view(), leader),
            None if awaited.0 == INVALID_ID => self.lag(lane.view()),
            // We have stepped down, and may have the only log that can win once a majority is back.
            None if awaited == self.id => Span::ZERO,
            None => self.lag_of(lane.view(), awaited) + self.disk_lag(lane.view()),
        };
        self.election_at = lane.turn.now + self.election_timeout(lane.view(), lag);
    }

    fn election_timeout(&self, lane: View, lag: Span) -> Span {
        timing::ELECTION + lag * 2 + (timing::ELECTION_STAGGER + lag) * self.election_rank(lane)
    }

    /// The seconds that a late leader was granted end with its term. Ours may be the only log that can win.
    pub(super) fn enter_term(&mut self, lane: View) {
        let timeout =
            self.election_timeout(lane, lane.peers.links.lags.usual() + self.disk_lag(lane));
        self.election_at = self.election_at.min(lane.turn.now + timeout);
    }

    /// After a start there may be no leader to wait for, so the preferred leader tries at once. If
    /// there is one, its followers' loyalty makes that harmless.
    pub(super) fn expect_election(&mut self, lane: &mut Context) {
        let place = self.election_rank(lane.view());
        let wait = if place == 0 {
            timing::TICK
        } else {
            timing::QUORUM + timing::ELECTION_STAGGER * place
        };
        self.election_at = lane.turn.now + wait;
    }

    pub(super) fn may_consider_vote(&mut self, lane: &mut Context, request: &Message) -> bool {
        let is_gone =
            self.patience_left(lane.view()).is_some_and(|left| left <= timing::OVERDUE_SKEW);
        let recently = |at| lane.turn.now - at < timing::LEADER_STICKINESS && !is_gone;
        let loyal =
            self.leads() || self.leader().is_some() && self.leader_heard_at.is_some_and(recently);
        // One that has raised its term on our word unseats the leader anyway, so it had better win.
        let candidacy = Some((ReplicaId(request.from), request.term));
        let is_pre_vote = request.msg_type == MessageType::MsgRequestPreVote;
        let is_promised = !is_pre_vote && self.encouraged == candidacy && !self.leads();
        if loyal && !is_promised && request.context != raft::CAMPAIGN_TRANSFER {
            return false;
        }
        // Entries have come since we gave that word. So it cannot win, and nobody else is about to stand.
        let theirs = LogEnd { term: request.log_term, index: request.index };
        if loyal && is_promised && request.term > self.term() && theirs < self.log_end() {
            (self.election_at, lane.turn.tick_at) = (lane.turn.now, lane.turn.now);
        }
        // The answer would leave with our vote, and unseat the leader that this elects.
        if is_pre_vote && self.unsaved_vote.is_some() {
            return false;
        }
        // After a start, the first pre-vote shows that there may be no leader to wait for.
        let is_first_word = self.leader_heard_at.is_none() && self.encouraged.is_none();
        if is_pre_vote {
            self.encouraged = candidacy;
        }
        let supported = self.may_support(theirs);
        lane.turn.counters.votes_withheld += u64::from(!supported);
        if request.context == raft::CAMPAIGN_TRANSFER {
            self.backed_handover_target = candidacy;
        }
        if supported
            && is_pre_vote
            && request.term > self.term()
            && (is_gone || is_first_word || self.raft.raft.state == StateRole::PreCandidate)
        {
            return self.break_candidate_tie(lane, request);
        }
        supported
    }

    /// Resets the timers for a message that Raft has just taken.
    pub(super) fn heard_from(
        &mut self,
        lane: &mut Context,
        from: ReplicaId,
        kind: MessageType,
        term: u64,
    ) {
        match kind {
            _ if term != self.term() => {}
            MessageType::MsgAppend | MessageType::MsgHeartbeat => {
                self.view += u64::from(self.has_long_lacked_leader(lane.view()));
                (self.leader_heard_at, self.failed_candidacies) = (Some(lane.turn.now), 0);
                if self.followed_since.0 != term {
                    self.followed_since = (term, lane.turn.now);
                }
                self.await_leader(lane);
            }
            MessageType::MsgRequestVote if self.raft.raft.vote == from.0 => self.await_leader(lane),
            MessageType::MsgRequestPreVoteResponse
                if self.raft.raft.state == StateRole::Candidate
                    && self.last_backer.is_none_or(|it| it.1 != term) =>
            {
                self.last_backer = Some((from, term));
                // Pre-votes that came late must not have used up the time for the votes.
                self.election_at = self.election_at.max(lane.turn.now + timing::LEADER_STICKINESS);
            }
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                self.heard.retain(|(id, _)| id.node() != from.node());
                self.heard.push((from, lane.turn.now));
                self.recovering_members.forget(from.node());
            }
            _ => {}
        }
    }
}
