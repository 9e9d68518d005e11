//! Snapshots of running machines, which are then put back or cloned. Their hosts give the signal, except
//! in some even groups, which are only put back.

use meridian_engine::Role;
use meridian_model::NodeId;
use meridian_time::{Span, Timestamp};

use super::membership::OUTAGE_MAX;
use super::nemesis::{Later, Nemesis, sever};
use crate::dice::{millis, secs};
use crate::{Fault, World};

impl Nemesis {
    /// Only a node's own process goes into a snapshot, so it must have its machine to itself.
    pub(super) fn may_snapshot(&self, world: &World, node: NodeId) -> bool {
        world.nodes_on_machine_of(node) == [node] && self.may_have_twin(world, node)
    }

    /// It is taken at any instant, and wakes while the cluster is in any state, a moment later or many seconds.
    pub(super) fn snapshot(&mut self, world: &World, node: NodeId, _: Span) -> Vec<Fault> {
        if !self.may_snapshot(world, node) {
            return Vec::new();
        }
        let most = self.dice.pick(&[millis(100), secs(8), secs(8)]);
        let at = world.now() + self.dice.up_to(most);
        if self.dice.percent(35) && world.shape.signals_restores {
            self.damaged.add(world, node);
            self.later.push(at, Later::Inject(Fault::StartClone { node }));
            let from = at + self.dice.scaled(millis(1), secs(1));
            self.take_turns(node, from, world.now() + OUTAGE_MAX);
        } else {
            self.plan_restore(world, node, at);
        }
        vec![self.perhaps_mid_turn(node, Fault::Snapshot { node })]
    }

    /// The case that the signal exists for. A leader is left with a bare majority. One of that majority is then put
    /// back, and meets those who never knew while the rest are away.
    pub(super) fn restore_in_the_quorum(
        &mut self,
        world: &World,
        leader: NodeId,
        length: Span,
    ) -> Vec<Fault> {
        let led = world.replicas_on(leader).into_iter().find(|it| it.role == Role::Leader);
        let voters = led.map_or(Vec::new(), |it| it.voters);
        let followers = Vec::from_iter(voters.iter().copied().filter(|&it| it != leader));
        let left_out = self.dice.some(&followers, followers.len() / 2);
        let mut quorum = Vec::from_iter(voters.into_iter().filter(|it| !left_out.contains(it)));
        quorum = self.dice.some(&quorum, quorum.len());
        let Some(node) = quorum.pop().filter(|&it| self.may_snapshot(world, it)) else {
            return Vec::new();
        };
        let (everyone, at) = (Vec::from_iter(world.node_ids()), world.now() + length);
        self.plan_restore(world, node, at);
        for fault in sever(&quorum, &everyone, false, secs(3)) {
            self.later.push(at, Later::Inject(fault));
        }
        let mut faults = sever(&left_out, &everyone, false, length);
        faults.push(self.perhaps_mid_turn(node, Fault::Snapshot { node }));
        faults
    }

    /// For a snapshot that is taken now.
    pub(super) fn plan_restore(&mut self, world: &World, node: NodeId, at: Timestamp) {
        self.damaged.add(world, node);
        let set_forward = self.dice.pick(&[Span::ZERO, at - world.now()]);
        self.later.push(at, Later::Revert { node, set_forward });
    }

    pub(super) fn revert(&mut self, world: &World, node: NodeId, by: Span) -> Vec<Fault> {
        self.damaged.add(world, node);
        let mut faults = vec![Fault::Revert { node }, Fault::KillTwin { node }];
        let is_restored = world.is_up(node) && world.has_twin(node);
        faults.extend((is_restored && by > Span::ZERO).then_some(Fault::Jump { node, by }));
        faults
    }
}
