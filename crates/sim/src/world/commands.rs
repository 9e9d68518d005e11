//! An operator's commands to a replica, `release` and `release --write-off`, and the check that a
//! replica acts only when it is named, and says that it has acted only if it has.

use meridian_engine::{GroupStatus, Input, OperatorCommand, SavedTimeTrust};
use meridian_model::{Endpoint, GroupId, NodeId};

use super::{Event, World};
use crate::oracle::{Judgement, require};
use crate::{Check, Violation};

impl World {
    /// As the command does it: the replica's view is read now, and the command then makes its way.
    pub(super) fn say(&mut self, node: NodeId, group: GroupId, lost: Vec<NodeId>) {
        self.say_to_clock(node, lost.clone());
        let replica = self.replicas_on(node).into_iter().find(|it| it.group == group);
        let Some(view) = replica.and_then(|it| it.view).filter(|_| self.is_running(node)) else {
            return;
        };
        let (to, state) = (self.topology.endpoint(node, group), &mut self.nodes[usize::from(node)]);
        let command = OperatorCommand {
            id: state.commands.len() as u64,
            view,
            lost,
            epoch: self.topology.epoch,
        };
        state.commands.push(group);
        let (until, is_repeated) = state.late_words;
        if until > self.now {
            self.count("late words");
            // It is bound to no life, as a caller's retry would reach whichever process runs by then.
            let input = Input::OperatorCommand { group, command: command.clone() };
            self.schedule(until, node, Event::Input { lane: to.lane, input });
        }
        if until <= self.now || is_repeated {
            self.deliver(to, Input::OperatorCommand { group, command });
        }
    }

    pub(super) fn say_to_clock(&mut self, node: NodeId, lost: Vec<NodeId>) {
        let mark_id = self.lanes_of(node).next().map(|it| it.mark_id);
        let Some(mark_id) = mark_id.filter(|_| self.is_running(node)) else { return };
        if lost.is_empty() && self.lanes_of(node).any(|it| it.memory == SavedTimeTrust::Blank) {
            return;
        }
        for lane in 0..self.shape.lanes {
            self.deliver(
                Endpoint { node, lane },
                Input::ClockCommand { mark_id, lost: lost.clone() },
            );
        }
    }

    pub(super) fn write_off(&mut self, node: NodeId, group: GroupId, lost: Vec<NodeId>) {
        for &gone in &lost {
            self.nodes[usize::from(gone)].is_written_off |= self.is_gone(gone);
        }
        let survivors = self.node_ids().filter(|it| !lost.contains(it));
        let has_copy = |&it: &NodeId| self.is_running(it) && self.last_commit_on(it, group) > 0;
        let back: Vec<_> = survivors.clone().filter(has_copy).collect();
        let replicas = survivors.flat_map(|it| self.replicas_on(it)).filter(|it| it.group == group);
        let known = replicas.max_by_key(|it| it.applied_index).map_or(vec![], |it| it.voters);
        self.logs[group as usize].write_off(&lost, &known, &back);
        self.say(node, group, lost);
    }

    /// A ruling can come in any turn after the command.
    pub(super) fn status_before_commands(&mut self, me: Endpoint) -> Option<Vec<GroupStatus>> {
        let has_had_commands = !self.nodes[usize::from(me.node)].commands.is_empty();
        has_had_commands.then(|| self.lane(me).engine.status().groups)
    }

    pub(super) fn check_commands(&mut self, me: Endpoint, before: Option<Vec<GroupStatus>>) {
        let Some(before) = before else { return };
        let now = self.lane(me).engine.status().groups;
        let commands = &self.nodes[usize::from(me.node)].commands;
        let judgement = now.iter().try_for_each(|it| judge(commands, &before, it));
        self.take_judgement(me.node, judgement);
    }
}

fn judge(commands: &[GroupId], before: &[GroupStatus], now: &GroupStatus) -> Judgement {
    let group = now.group;
    let before = before.iter().find(|it| it.group == group && it.ruling != now.ruling);
    let (Some(before), Some(ruling)) = (before, now.ruling.filter(|it| it.has_acted)) else {
        return Ok(());
    };
    let is_named = commands.get(ruling.command as usize) == Some(&group);
    require!(is_named, WriteOff, "group {group}: it was released unasked");
    // A follower that a release has only just freed waits for nobody yet. If it then takes over, that
    // shows in its term, which leaps to the time in microseconds. No election gets it there.
    let has_taken_over = now.term > before.term + 1_000_000;
    require!(
        has_taken_over || (before.role, &before.waiting_for) != (now.role, &now.waiting_for),
        WriteOff,
        "group {group}: it says that it was released, and waits for {:?} as before",
        now.waiting_for
    );
    Ok(())
}
