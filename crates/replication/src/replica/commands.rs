//! An operator's command: a *release* ("your disk is good") or a *write-off* ("these nodes have no copy").
//!
//! It is true only when it is said, and it may arrive any amount later, as may any answer. So it names
//! the replica's *view*, which the operator has read from its status. A view ends when the replica
//! starts, leads or hears a leader, and when a node answers for the first time or from another life.
//!
//! A write-off then begins a round of polls. If every node that is not named answers in it, and the
//! view has lasted, each has answered before the command and after it, and has lost nothing in between.
//! So when the command was issued, nobody had more than these answers show. The replica makes the decision
//! that was right then, and to make it late is no different from having been cut off since.
//!
//! The command is then forgotten, and no peer is told of it. Timers here can only refuse a command.

use std::ops::RangeInclusive;

use meridian_model::NodeId;
use meridian_protocol::ports::{CommandResult, OperatorCommand, Safeguard};
use meridian_protocol::timing;
use meridian_time::Monotonic;

use super::Replica;
use super::polls::Answer;
use crate::{Context, View};

pub struct OperatorCommands {
    view: u64,
    pub pending: Option<WriteOff>,
    pub ruling: Option<CommandResult>,
}

/// One that waits for its round.
pub struct WriteOff {
    command: OperatorCommand,
    first_round: u64,
    refused_at: Monotonic,
    /// A better copy has claimed the group, perhaps since its own answer.
    pub is_outranked: bool,
}

impl OperatorCommands {
    /// No two replicas may have a view in common, so the first is random.
    pub fn new(first_view: u64) -> Self {
        Self { view: first_view, pending: None, ruling: None }
    }

    pub fn end_view(&mut self) {
        self.view += 1;
        self.refuse_pending();
    }

    pub fn refuse_pending(&mut self) {
        if let Some(pending) = self.pending.take() {
            self.ruling = Some(CommandResult { command: pending.command.id, has_acted: false });
        }
    }
}

impl Replica {
    /// A leader has none, since it may be filling the very nodes that the operator sees empty.
    pub fn view(&self) -> Option<u64> {
        (!self.leads()).then_some(self.commands.view)
    }

    pub fn ruling(&self) -> Option<CommandResult> {
        self.commands.ruling
    }

    pub fn handle_command(&mut self, lane: &mut Context, command: OperatorCommand) {
        let applies = self.view() == Some(command.view) && !self.is_blank() && !self.has_withdrawn;
        let has_the_file = command.epoch <= lane.turn.config.topology.epoch
            || !lane.turn.keeps(Safeguard::BestCopy);
        if applies
            && !command.lost.is_empty()
            && has_the_file
            && self.has_long_lacked_leader(lane.view())
        {
            self.commands.refuse_pending();
            if self.take_former_id(lane) {
                self.commands.ruling =
                    Some(CommandResult { command: command.id, has_acted: false });
                return;
            }
            self.round += 1;
            let (first_round, refused_at) = (self.round, lane.turn.now + timing::WRITE_OFF);
            self.commands.pending =
                Some(WriteOff { command, first_round, refused_at, is_outranked: false });
            self.poll(lane);
        } else {
            let has_acted = applies && command.lost.is_empty() && self.release(lane);
            self.commands.ruling = Some(CommandResult { command: command.id, has_acted });
        }
    }

    /// It needs no round, since nothing that it goes by can become untrue.
    fn release(&mut self, lane: &mut Context) -> bool {
        if !self.may_be_released(lane.view()) {
            return false;
        }
        if let Some(why) = lane.turn.rollback_evidence.reason_to_refuse_release() {
            lane.turn.note(self.group, self.term(), why);
            return false;
        }
        let recovery_target = self.best_voters_log(self.answers.recent(lane.turn.now));
        let has_acted = self.lower_recovery_target(lane, recovery_target);
        if has_acted {
            lane.turn.counters.releases += 1;
            lane.turn.note(self.group, self.term(), "released by an operator, without every voter");
        }
        has_acted
    }

    /// Decides the pending write-off, if its round is complete.
    pub(super) fn decide_write_off(&mut self, lane: &mut Context) {
        let Some(pending) = &self.commands.pending else { return };
        let rounds = pending.first_round..=self.round;
        let answers = self.answers.to(rounds.clone());
        let is_lost =
            |it: &NodeId| pending.command.lost.contains(it) && !self.shows_a_copy(lane.view(), *it);
        let mut silent = self.missing(lane.view(), answers);
        // The terms that it skips are counted from the time.
        let can_skip = lane.turn.rough_time().is_some();
        let is_complete = can_skip && self.knows_its_members() && silent.iter().all(is_lost);
        silent.retain(|&node| self.answers.to(rounds.clone()).all(|it| it.node != node));
        // A node that is named may be up on an empty disk, and its answer may be the last to come.
        if is_complete && self.will_be_asked(lane.view(), &silent) {
            let pending = self.commands.pending.take().expect("it is pending");
            let has_acted = self.write_off(lane, &pending, rounds);
            self.commands.ruling = Some(CommandResult { command: pending.command.id, has_acted });
        } else if lane.turn.now >= pending.refused_at {
            self.commands.refuse_pending();
        }
    }

    /// Goes on with the replicas that have answered in these rounds. Returns whether that changed anything.
    fn write_off(
        &mut self,
        lane: &mut Context,
        it: &WriteOff,
        rounds: RangeInclusive<u64>,
    ) -> bool {
        // The voters that are left may have lost what a learner still has, and then that takes over.
        let reports = self.answers.to(rounds.clone()).filter_map(|it| it.report.as_ref());
        let recovery_target = reports.map(|it| it.log).max().unwrap_or_default();
        // Only we may have known of the terms that the lost have led, and we may have forgotten.
        if self.is_recovering() {
            self.skip_lost_terms(lane);
        }
        let has_lowered = self.lower_recovery_target(lane, recovery_target);
        if has_lowered {
            lane.turn.note(
                self.group,
                self.term(),
                "told by an operator to do without lost voters",
            );
        }
        let has_taken_over = self.has_rejoined()
            && !it.is_outranked
            && self.may_take_over(lane.view())
            && self.take_over(lane, &it.command.lost, rounds);
        has_lowered || has_taken_over
    }

    /// The nodes that a write-off must name if it is to go by these answers: each voter without a sound
    /// copy, and every other node that may hold one and has not said.
    pub(super) fn missing<'a>(
        &'a self,
        lane: View,
        answers: impl Iterator<Item = &'a Answer> + Clone,
    ) -> Vec<NodeId> {
        let members = self.members_by(answers.clone());
        let mut holders: Vec<_> = members.all().map(|it| it.node()).collect();
        // We may have missed whole moves, so the cluster file says where else the group may be. Retired
        // nodes count too: that our voters are the wanted ones may only mean that it is on its way back.
        let seeks = lane.turn.keeps(Safeguard::BestCopy);
        let listed = lane.turn.possible_replicas(self.group, lane.turn.keeps(Safeguard::AskSpares));
        holders.extend(listed.iter().filter(|_| seeks).map(|it| it.node));
        // A peer whose file wants the group on yet another node may have the newer one.
        let counts = |it: &Answer| it.wanted.iter().all(|node| holders.contains(node)) || !seeks;
        let has_answered = |node| answers.clone().any(|it| it.node == node && counts(it));
        let mut missing: Vec<_> = holders.iter().copied().filter(|&it| !has_answered(it)).collect();
        missing.extend(self.silent(&members.voters, answers.clone()).map(|it| it.node()));
        missing.retain(|&node| node != self.id.node());
        missing.sort_unstable();
        missing.dedup();
        missing
    }
}
