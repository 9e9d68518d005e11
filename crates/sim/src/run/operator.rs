//! An operator who follows the runbook's "Shards have no leader", and tells the truth.
//!
//! The operator sees what `meridian status --groups` shows, and knows which nodes are gone for good,
//! which have an empty disk, and which were restored from a backup. Who holds which commit is not
//! known, so it is for the engine to refuse a command that would lose one.

use meridian_cluster::write_off::Refusal;
use meridian_engine::{GroupStatus, Role};
use meridian_model::{GroupId, NodeId, generation_of};

use crate::{Fault, Loss, World};

/// Whether a node's disk is old or empty, and the group has yet to make up for that.
pub type IsDamaged<'a> = &'a dyn Fn(NodeId, GroupId) -> bool;

/// Helps only the groups that cannot help themselves, since help would hide their failure to.
pub fn play_the_operator(world: &mut World, is_damaged: IsDamaged) {
    let was_writing_off = world.is_writing_off();
    for group in 0..world.shape.groups {
        let is_stuck =
            world.leader_of(group).is_none() && !has_a_fit_majority(world, is_damaged, group);
        if (is_stuck || is_left_frozen(world, group)) && !was_writing_off {
            let commands =
                commands_for(world, is_damaged, group, Patience::UntilOnlyTheLostAreAwaited);
            commands.into_iter().for_each(|command| world.inject(command));
            for node in to_start_empty(world) {
                world.inject(Fault::Start { node, loss: Loss::Everything });
            }
        }
    }
}

/// What a refusal asks for, if every node of some cluster file is gone.
fn to_start_empty(world: &World) -> Vec<NodeId> {
    let is_asked = matches!(world.last_write_off(), Some(Err(Refusal::NobodyWouldTell(_))));
    world.node_ids().filter(|&it| is_asked && world.is_gone(it)).collect()
}

/// Whether `status` would ask for an interrupted write-off to be run again.
fn is_left_frozen(world: &World, group: GroupId) -> bool {
    let replicas = replicas(world, group);
    let installed = replicas.iter().map(|it| generation_of(it.1.last_term)).max();
    replicas.iter().any(|it| Some(generation_of(it.1.term)) > installed)
}

#[derive(Clone, Copy, PartialEq)]
pub enum Patience {
    UntilOnlyTheLostAreAwaited,
    /// The commands are given as soon as they are true, whoever else is down or cut off.
    None,
}

/// `release` for the replicas on good disks, and then `release --write-off` of the lost.
pub fn commands_for(
    world: &World,
    is_damaged: IsDamaged,
    group: GroupId,
    patience: Patience,
) -> Vec<Fault> {
    let is_lost = |&node: &NodeId| {
        let is_in_quarantine = world.book(node, group).is_some_and(|it| it.quarantined().is_some());
        // The founding entry is in no log, and may be all that the group has.
        let has_all = world.logs[group as usize].commit_index() == 1
            && world.disk(node).state(group).is_some();
        let is_empty = world.last_commit_on(node, group) == 0 && !has_all || is_in_quarantine;
        world.is_gone(node) || is_empty && !world.has_twin(node)
    };
    let mut waiting = replicas(world, group);
    let is_due =
        |it: &GroupStatus| patience == Patience::None || it.waiting_for.iter().all(is_lost);
    // A good disk that the first commit has yet to reach has nothing to give, but it has a vote.
    let is_only_behind = |node: &NodeId, it: &GroupStatus| {
        patience != Patience::None && !it.voters.is_empty() && !is_damaged(*node, group)
    };
    waiting.retain(|(node, it)| {
        !it.waiting_for.is_empty() && (!is_lost(node) || is_only_behind(node, it)) && is_due(it)
    });
    let is_recovering = |it: &GroupStatus| matches!(it.role, Role::Recovering | Role::CatchingUp);
    let sound = waiting.iter().filter(|(node, it)| is_recovering(it) && !is_damaged(*node, group));
    let mut commands: Vec<_> = sound.map(|&(node, _)| Fault::Release { node, group }).collect();
    let has_copy = |node: &NodeId| {
        let copy = world.replicas_on(*node).into_iter().find(|it| it.group == group);
        copy.is_some_and(|it| !it.voters.is_empty() && it.role != Role::Damaged)
    };
    let awaited = |node: &NodeId| waiting.iter().any(|it| it.1.waiting_for.contains(node));
    let lost = world.node_ids().filter(is_lost).filter(|it| !has_copy(it));
    let lost = Vec::from_iter(lost);
    if lost.iter().any(awaited) || is_left_frozen(world, group) {
        commands.push(Fault::WriteOff { groups: vec![group], lost });
    }
    commands
}

fn replicas(world: &World, group: GroupId) -> Vec<(NodeId, GroupStatus)> {
    let on = |node| Some((node, world.replicas_on(node).into_iter().find(|it| it.group == group)?));
    world.node_ids().filter_map(on).collect()
}

/// Whether most of the group's voters have good disks, have rejoined, and know who the voters are.
/// Only an undecided drop is a reason for such voters to wait.
fn has_a_fit_majority(world: &World, is_damaged: IsDamaged, group: GroupId) -> bool {
    let log = &world.logs[group as usize];
    let voters = Vec::from_iter(log.members.voters.iter().map(|it| it.node()));
    let is_fit = |(node, it): &&(NodeId, GroupStatus)| {
        matches!(it.role, Role::Follower | Role::Elected)
            && it.voters == voters
            && (it.waiting_for.is_empty() || !log.has_undecided_removal())
            && !is_damaged(*node, group)
    };
    let fit = replicas(world, group).iter().filter(is_fit).count();
    world.quorums_of(&log.members).is_quorum(fit, voters.len())
}
