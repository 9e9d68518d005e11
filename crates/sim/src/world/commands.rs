//! An operator's `release`, and the check that a
//! replica acts only when it is named, and says that it has acted only if it has.

use meridian_engine::{GroupStatus, Input, Release};
use meridian_model::{Endpoint, GroupId, NodeId};

use super::{Event, World};
use crate::disk::NodeBook;
use crate::oracle::{Judgement, require};
use crate::{Check, Violation};

impl World {
    /// As the command does it: the replica's view is read now, and the release then makes its way.
    pub(super) fn release(&mut self, node: NodeId, group: GroupId) {
        let replica = self.replicas_on(node).into_iter().find(|it| it.group == group);
        let Some(replica) = replica.filter(|_| self.is_running(node)) else { return };
        let commands = &mut self.nodes[usize::from(node)].commands;
        let release = Release { id: commands.len() as u64, view: replica.view };
        commands.push(group);
        self.send_command(node, group, || Input::Release { group, release });
    }

    pub(super) fn send_command(
        &mut self,
        node: NodeId,
        group: GroupId,
        input: impl Fn() -> Input<NodeBook>,
    ) {
        let to = self.topology.endpoint(node, group);
        let (until, is_repeated) = self.nodes[usize::from(node)].late_words;
        if until > self.now {
            self.count("late words");
            // It is bound to no life, as a caller's retry would reach whichever process runs by then.
            self.schedule(until, node, Event::Input { lane: to.lane, input: input() });
        }
        if until <= self.now || is_repeated {
            self.deliver(to, input());
        }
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
    let is_named = commands.get(ruling.release as usize) == Some(&group);
    require!(is_named, WriteOff, "group {group}: it was released unasked");
    require!(
        (before.role, &before.waiting_for) != (now.role, &now.waiting_for),
        WriteOff,
        "group {group}: it says that it was released, and waits for {:?} as before",
        now.waiting_for
    );
    Ok(())
}
