//! Carries out a [`Plan`], a step at a time. It learns what an order did only from the next answers, so an order
//! that is lost or refused needs no handling of its own. A group that meets a setback is left out, and the rest go on.

use std::collections::BTreeMap;

use meridian_model::{GroupId, LEASE_WAIT, NodeId, WriteOffOrder, generation_of};
use meridian_time::Span;

use super::plan::{GroupPlan, loss_of};
use super::{Answers, Fence, Loss, Plan, Replica};
use crate::{Change, ClusterFile};

/// For each phase. It takes one sync, or the replay of a log.
const PATIENCE: Span = Span::from_secs(20);

/// What the driver is to do, before it asks the nodes again.
#[derive(Debug, PartialEq)]
pub enum Step {
    Send(Vec<(NodeId, GroupId, WriteOffOrder)>),
    /// Make this the next epoch, without the votes of the lost nodes, offer it to every node, and tell every master.
    Publish(Box<Change>),
    Wait,
    Done,
}

/// Why a group was left out. Its replicas may stay frozen until the command is run again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// Since it was read, it has restarted, heard a leader, helped a peer to start, or been frozen by a rival.
    MovedOn(NodeId),
    /// It has a copy that the plan did not know of.
    Returned(NodeId),
    Slow(NodeId),
    LacksTheFile(NodeId),
    /// The frozen logs show that more can be lost than the operator has accepted.
    MayLoseMore,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Planned,
    /// The survivors that were read in this generation or a later one have had their orders.
    Freezing {
        down_to: u32,
    },
    Fencing,
    Installing,
}

/// How far a group is with the present phase.
enum Progress {
    Done,
    /// It becomes this setback when our patience ends.
    Waiting(Setback),
}

pub struct Command {
    id: u64,
    plan: Plan,
    accepted: Loss,
    phase: Phase,
    phase_began: Span,
    /// The node that each group's install was last sent to.
    sources: BTreeMap<GroupId, NodeId>,
    pub installed: Vec<GroupId>,
    pub setbacks: BTreeMap<GroupId, Setback>,
}

impl Command {
    /// No two runs may have the same `id`.
    pub fn new(id: u64, plan: Plan, accepted: Loss) -> Self {
        Self {
            id,
            plan,
            accepted,
            phase: Phase::Planned,
            phase_began: Span::ZERO,
            sources: BTreeMap::new(),
            installed: vec![],
            setbacks: BTreeMap::new(),
        }
    }

    /// `answers` were asked for after the last step, and `elapsed` was read after they came.
    pub fn step(&mut self, file: &ClusterFile, answers: &Answers, elapsed: Span) -> Step {
        let mut is_any_waiting = false;
        for (group, plan) in std::mem::take(&mut self.plan.groups) {
            match self.progress(file, answers, group, &plan) {
                Ok(Progress::Done) if self.phase == Phase::Installing => self.installed.push(group),
                Ok(Progress::Done) => _ = self.plan.groups.insert(group, plan),
                Ok(Progress::Waiting(_)) if elapsed - self.phase_began < PATIENCE => {
                    is_any_waiting = true;
                    self.plan.groups.insert(group, plan);
                }
                Ok(Progress::Waiting(setback)) | Err(setback) => {
                    self.setbacks.insert(group, setback);
                }
            }
        }
        let (next, step) = match self.phase {
            _ if self.plan.groups.is_empty() => return Step::Done,
            Phase::Installing => return self.install(answers),
            _ if is_any_waiting => return Step::Wait,
            Phase::Planned => self.freeze_below(file, u32::MAX),
            Phase::Freezing { down_to } => self.freeze_below(file, down_to),
            Phase::Fencing if elapsed - self.phase_began < LEASE_WAIT => return Step::Wait,
            Phase::Fencing => (Phase::Installing, self.install(answers)),
        };
        (self.phase, self.phase_began) = (next, elapsed);
        step
    }

    fn progress(
        &self,
        file: &ClusterFile,
        answers: &Answers,
        group: GroupId,
        plan: &GroupPlan,
    ) -> Result<Progress, Setback> {
        let replicas = answers.of(group);
        let awaited = match self.phase {
            Phase::Planned => None,
            Phase::Freezing { .. } => {
                let silent = answers.silent().find(|it| !self.plan.lost.contains(it));
                self.unfrozen(file, answers, group, plan)?.or(silent).map(Setback::Slow)
            }
            Phase::Fencing => {
                let behind = answers.lacking(file, group, &self.plan.lost);
                let slow = self.unfrozen(file, answers, group, plan)?.map(Setback::Slow);
                slow.or(behind.map(Setback::LacksTheFile))
            }
            Phase::Installing => {
                let source = self.sources[&group];
                match replicas.iter().find(|it| it.node == source) {
                    Some(it) if generation_of(it.log.0) == self.plan.generation => None,
                    Some(it) if !self.has_frozen(it) => return Err(Setback::MovedOn(source)),
                    _ => Some(Setback::Slow(source)),
                }
            }
        };
        Ok(awaited.map_or(Progress::Done, Progress::Waiting))
    }

    fn has_frozen(&self, replica: &Replica) -> bool {
        replica.freeze.is_some_and(|it| it.command == self.id)
    }

    /// A survivor that has yet to show our freeze. It fails if the plan no longer holds.
    fn unfrozen(
        &self,
        file: &ClusterFile,
        answers: &Answers,
        group: GroupId,
        plan: &GroupPlan,
    ) -> Result<Option<NodeId>, Setback> {
        let mut frozen = vec![];
        for now in answers.of(group) {
            match plan.survivors.iter().find(|it| it.node == now.node) {
                Some(_) if self.has_frozen(now) => frozen.push(now.clone()),
                Some(read)
                    if read.view != now.view || generation_of(now.term) > self.plan.generation =>
                {
                    return Err(Setback::MovedOn(now.node));
                }
                Some(_)
                    if now.freeze.is_some() && generation_of(now.term) == self.plan.generation =>
                {
                    return Err(Setback::MovedOn(now.node));
                }
                None if now.has_copy() && !file.is_node_revoked(now.node) => {
                    return Err(Setback::Returned(now.node));
                }
                _ => {}
            }
        }
        let has_order = |it: &&Replica| match self.phase {
            Phase::Freezing { down_to } => generation_of(it.term) >= down_to,
            _ => true,
        };
        let mut nodes = plan.survivors.iter().filter(has_order).map(|it| it.node);
        let are_all_frozen = frozen.len() == plan.survivors.len();
        match nodes.find(|&node| frozen.iter().all(|it| it.node != node)) {
            None if are_all_frozen && loss_of(file, answers, group, &frozen) > self.accepted => {
                Err(Setback::MayLoseMore)
            }
            unfrozen => Ok(unfrozen),
        }
    }

    /// Freezes the survivors of the highest generation below `limit`, or fences once none is left.
    ///
    /// One that an earlier command froze has ignored the others since. If they were frozen first, it would then hear
    /// of their starts, and refuse its own order.
    fn freeze_below(&self, file: &ClusterFile, limit: u32) -> (Phase, Step) {
        let (command, generation) = (self.id, self.plan.generation);
        let groups = self.plan.groups.iter();
        let all =
            groups.flat_map(|(&group, plan)| plan.survivors.iter().map(move |it| (group, it)));
        let read_in = all.clone().map(|it| generation_of(it.1.term));
        let Some(down_to) = read_in.filter(|&it| it < limit).max() else {
            return (Phase::Fencing, self.fence(file));
        };
        let next = all.filter(|it| generation_of(it.1.term) == down_to);
        let orders = next.map(|(group, &Replica { node, view, .. })| {
            (node, group, WriteOffOrder::Freeze { command, generation, view })
        });
        (Phase::Freezing { down_to }, Step::Send(orders.collect()))
    }

    fn fence(&self, file: &ClusterFile) -> Step {
        let Plan { lost, generation, groups } = &self.plan;
        let groups = groups.keys().copied().collect();
        let revoked = self.plan.survivors().into_iter().filter(|&it| file.is_node_revoked(it));
        Step::Publish(Box::new(Change {
            write_offs: vec![Fence {
                epoch: 0,
                generation: *generation,
                nodes: lost.clone(),
                groups,
            }],
            survivors: revoked.map(|it| file.nodes[usize::from(it)].name.clone()).collect(),
            ..Change::default()
        }))
    }

    /// A frozen log does not change, so a replica that has refused will always refuse. Only then is another asked.
    fn install(&mut self, answers: &Answers) -> Step {
        let mut orders = vec![];
        for (&group, plan) in &self.plan.groups {
            let frozen = Vec::from_iter(answers.of(group).iter().filter(|it| self.has_frozen(it)));
            let has_refused = |it: &Replica| it.freeze.is_some_and(|it| it.lacks_a_commit);
            let is_due = self
                .sources
                .get(&group)
                .is_none_or(|&source| frozen.iter().any(|it| it.node == source && has_refused(it)));
            let willing = frozen.iter().filter(|it| !has_refused(it));
            // Of equal logs a voter's comes first, since that may keep the members as they are.
            let best = willing.rev().max_by_key(|it| (it.log, it.voters.contains(&it.node)));
            if let Some(best) = best.filter(|_| is_due && frozen.len() == plan.survivors.len()) {
                let applied = frozen.iter().map(|it| it.applied).fold(best.applied, Ord::max);
                let survivors = frozen.iter().map(|it| it.id).collect();
                let order = WriteOffOrder::Install { command: self.id, survivors, applied };
                orders.push((best.node, group, order));
            }
        }
        self.sources.extend(orders.iter().map(|it| (it.1, it.0)));
        if orders.is_empty() { Step::Wait } else { Step::Send(orders) }
    }
}

#[test]
fn a_survivor_that_is_already_frozen_takes_the_new_generation_before_the_others_are_told() {
    use meridian_model::{Freeze, first_term_of};

    let file = crate::LocalLayout::default().found(".".as_ref(), 1000);
    let replica = |node, term| Replica { node, term, voters: vec![0, 1, 2], ..Replica::default() };
    let survivors = vec![replica(0, 2), replica(1, first_term_of(1)), replica(2, 2)];
    let mut answers =
        Answers { epochs: vec![Some(0); 3], replicas: [(0, survivors.clone())].into() };
    let groups = [(0, GroupPlan { survivors, loss: Loss::IfADiskIsOld })].into();
    let mut command =
        Command::new(7, Plan { lost: vec![], generation: 2, groups }, Loss::IfADiskIsOld);
    for nodes in [vec![1], vec![0, 2]] {
        let order = WriteOffOrder::Freeze { command: 7, generation: 2, view: 0 };
        let orders = nodes.iter().map(|&node| (node, 0, order.clone())).collect();
        assert_eq!(command.step(&file, &answers, Span::ZERO), Step::Send(orders));
        assert_eq!(command.step(&file, &answers, Span::ZERO), Step::Wait);
        for it in answers.replicas.values_mut().flatten().filter(|it| nodes.contains(&it.node)) {
            (it.term, it.freeze) =
                (first_term_of(2), Some(Freeze { command: 7, lacks_a_commit: false }));
        }
    }
    assert!(matches!(command.step(&file, &answers, Span::ZERO), Step::Publish(_)));
}
