//! Which groups a write-off concerns, which replicas survive, and what can be lost. Planning changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{GENERATION_MAX, GroupId, NodeId, generation_of};

use super::{Answers, Fence, Replica};
use crate::ClusterFile;

/// What the operator has typed.
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// These nodes are switched off, or have no sound copy of the groups.
    pub lost: Vec<NodeId>,
    /// Empty means every group that needs it.
    pub groups: Vec<GroupId>,
}

/// Which confirmed transfers a group can lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// Most voters survive and are intact, and no master has heard of a later state of them. Only the lost would
    /// know if a copy of one has run unheard, so no write-off is known to lose nothing.
    IfItRanUnheard,
    /// Only half of them are, after a drop. Then a copy of one is enough.
    IfItRanElsewhere,
    /// Most voters survive, but some have rebooted, and so may be on an older copy of their disk.
    IfADiskIsOld,
    /// Any that had reached only the lost nodes.
    Unreplicated,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// These are neither named nor answering, and may have a better copy.
    Silent(Vec<NodeId>),
    /// A named node is up, with a sound copy.
    NotLost {
        node: NodeId,
        group: GroupId,
    },
    /// Its damaged replica may have more than any survivor, so only the operator can give it up.
    Damaged(NodeId),
    /// Its cluster file is newer than ours, or it has not taken ours.
    OtherFile(NodeId),
    /// Its time masters have heard of a newer cluster file, or do not answer.
    MastersKnowMore(NodeId),
    /// Only retired nodes have this group, and no node that the lost know of is left to tell them of the write-off.
    NobodyWouldTell(GroupId),
    OutOfGenerations,
}

#[derive(Clone, Debug)]
pub struct GroupPlan {
    pub survivors: Vec<Replica>,
    pub loss: Loss,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub lost: Vec<NodeId>,
    pub generation: u32,
    pub groups: BTreeMap<GroupId, GroupPlan>,
}

impl Request {
    fn groups<'a>(
        &'a self,
        answers: &'a Answers,
    ) -> impl Iterator<Item = (GroupId, &'a [Replica])> {
        let all = answers.replicas.iter().map(|(&group, replicas)| (group, &replicas[..]));
        all.filter(|it| self.groups.is_empty() || self.groups.contains(&it.0))
    }

    /// Whether some group has yet to notice that the lost nodes are gone. A plan made now would leave it out.
    pub fn is_early(&self, file: &ClusterFile, answers: &Answers) -> bool {
        self.groups(answers).any(|(_, replicas)| match replicas.iter().find(|it| it.leads) {
            Some(leader) => {
                let left = leader.voters.iter().filter(|it| !self.lost.contains(it));
                !leader.quorums(file).is_quorum(left.count(), leader.voters.len())
            }
            None => replicas.iter().any(|it| it.has_copy() && !it.is_stalled),
        })
    }

    /// A group that has a leader mends itself, unless an interrupted write-off has frozen one of its replicas.
    fn concerns(&self, replicas: &[Replica]) -> bool {
        let copies = || replicas.iter().filter(|it| it.has_copy());
        let Some(installed) = copies().map(|it| generation_of(it.log.0)).max() else {
            return false;
        };
        let misses_the_lost =
            |it: &Replica| it.voters.iter().chain(&it.waiting_for).any(|it| self.lost.contains(it));
        replicas.iter().any(|it| generation_of(it.term) > installed)
            || copies().all(|it| it.is_stalled && !it.leads) && copies().any(misses_the_lost)
    }

    pub fn plan(&self, file: &ClusterFile, answers: &Answers) -> Result<Plan, Refusal> {
        let silent = Vec::from_iter(answers.silent().filter(|it| !self.lost.contains(it)));
        if !silent.is_empty() {
            return Err(Refusal::Silent(silent));
        }
        if let Some(node) = answers.epochs.iter().position(|&it| it > Some(file.epoch)) {
            return Err(Refusal::OtherFile(node as NodeId));
        }
        let (mut groups, mut newest) = (BTreeMap::new(), 0);
        for (group, replicas) in self.groups(answers).filter(|it| self.concerns(it.1)) {
            self.check(file, answers, group)?;
            let survivors = survivors_among(file, replicas);
            if !would_be_told(file, answers, &survivors) {
                return Err(Refusal::NobodyWouldTell(group));
            }
            let loss = loss_of(file, answers, group, &survivors);
            let lacks_a_quorum = loss > Loss::IfItRanElsewhere;
            // Its leader has a majority that we cannot see, so some named node is alive.
            if lacks_a_quorum && replicas.iter().any(|it| it.leads) {
                continue;
            }
            let mut damaged = replicas.iter().filter(|it| it.is_damaged && lacks_a_quorum);
            if let Some(unnamed) = damaged.find(|it| !self.lost.contains(&it.node)) {
                return Err(Refusal::Damaged(unnamed.node));
            }
            let promised = replicas.iter().map(|it| generation_of(it.term));
            let recorded = fences_of(file, group).map(|it| it.generation);
            newest = promised.chain(recorded).fold(newest, u32::max);
            groups.insert(group, GroupPlan { survivors, loss });
        }
        if newest >= GENERATION_MAX {
            return Err(Refusal::OutOfGenerations);
        }
        Ok(Plan { lost: self.lost.clone(), generation: newest + 1, groups })
    }

    fn check(&self, file: &ClusterFile, answers: &Answers, group: GroupId) -> Result<(), Refusal> {
        for replica @ &Replica { node, .. } in answers.of(group).iter().filter(|it| !it.is_damaged)
        {
            if replica.has_copy() && self.lost.contains(&node) {
                return Err(Refusal::NotLost { node, group });
            } else if replica.waiting_for.contains(&node) {
                return Err(Refusal::MastersKnowMore(node));
            }
        }
        answers.lacking(file, group, &self.lost).map_or(Ok(()), |it| Err(Refusal::OtherFile(it)))
    }
}

impl Plan {
    /// The worst of any group.
    pub fn loss(&self) -> Loss {
        self.groups.values().map(|it| it.loss).max().unwrap_or(Loss::IfItRanUnheard)
    }

    /// The nodes that have a surviving replica.
    pub fn survivors(&self) -> BTreeSet<NodeId> {
        self.groups.values().flat_map(|it| &it.survivors).map(|it| it.node).collect()
    }
}

fn fences_of(file: &ClusterFile, group: GroupId) -> impl Iterator<Item = &Fence> {
    file.write_offs.iter().filter(move |it| it.groups.contains(&group))
}

/// No node listens to one whose certificate is revoked, so its copy counts only if no other is as good.
fn survivors_among(file: &ClusterFile, replicas: &[Replica]) -> Vec<Replica> {
    let copies = || replicas.iter().filter(|it| it.has_copy());
    let best = copies().filter(|it| !file.is_node_revoked(it.node)).map(|it| it.log).max();
    copies().filter(|it| !file.is_node_revoked(it.node) || Some(it.log) > best).cloned().collect()
}

/// A node that starts asks those that are active in its own cluster file for a newer one. If that file has retired
/// every survivor, another of its nodes must be left to answer.
fn would_be_told(file: &ClusterFile, answers: &Answers, survivors: &[Replica]) -> bool {
    let retired = survivors.iter().map(|it| file.nodes[usize::from(it.node)].retired);
    let since = retired.map(|it| it.unwrap_or(u32::MAX)).max().unwrap_or(u32::MAX);
    let nodes = || file.nodes.iter().zip(&answers.epochs);
    let mut epochs = nodes().filter_map(|it| it.0.retired).filter(|&it| it >= since);
    epochs.all(|epoch| nodes().any(|(node, answer)| answer.is_some() && node.is_active_in(epoch)))
}

/// A strict majority of the best log's voters shares a replica with every quorum of those voters, and of the
/// voters just before and after them. Exactly half do so in an even group, and otherwise only after a drop, until a
/// learner is added.
pub(super) fn loss_of(
    file: &ClusterFile,
    answers: &Answers,
    group: GroupId,
    survivors: &[Replica],
) -> Loss {
    let Some(best) = survivors.iter().max_by_key(|it| (it.log, it.applied)) else {
        return Loss::Unreplicated;
    };
    // A generation that was begun without it may have gone on, on nodes that are now lost in turn.
    let was_written_off = |it: &Replica| {
        let mut later =
            fences_of(file, group).filter(|it| it.generation > generation_of(best.log.0));
        later.any(|fence| fence.nodes.contains(&it.node))
    };
    let is_any_copy_missing = answers.silent().next().is_some()
        || best.voters.iter().any(|&node| survivors.iter().all(|it| it.node != node));
    let voters = survivors.iter().filter(|it| best.voters.contains(&it.node) && !it.is_refilling);
    let voters = voters.filter(|it| !(is_any_copy_missing && was_written_off(it)));
    let has_dropped_one = best.voters.len() + 1 == best.quorums(file).wanted()
        && generation_of(best.log.0) == 0
        && survivors.iter().all(|it| !it.has_learners || it.applied < best.applied);
    let is_majority = |count: usize| {
        best.quorums(file).meets_every_quorum(count, best.voters.len())
            || has_dropped_one && 2 * count == best.voters.len()
    };
    // Or on a survivor that has since come back on an old disk.
    let are_all_intact = survivors.iter().all(|it| it.is_intact);
    let intact =
        voters.clone().filter(|it| it.is_intact && (are_all_intact || !was_written_off(it)));
    let intact = intact.count();
    // They may hold a restored leader's first and second entries, of which the lost have decided one.
    // A frozen replica waits for those that are not, whatever their logs.
    let ignores = |it: &Replica, other: &Replica| {
        it.is_intact
            && other.is_intact
            && it.waiting_for.contains(&other.node)
            && generation_of(it.term) == generation_of(other.term)
    };
    let may_differ = survivors.iter().all(|it| !it.leads)
        && survivors.iter().any(|it| survivors.iter().any(|other| ignores(it, other)));
    if may_differ && best.quorums(file).is_even() {
        Loss::Unreplicated
    } else if 2 * intact > best.voters.len() {
        Loss::IfItRanUnheard
    } else if is_majority(intact) {
        Loss::IfItRanElsewhere
    } else if is_majority(voters.count()) {
        Loss::IfADiskIsOld
    } else {
        Loss::Unreplicated
    }
}

#[test]
fn only_more_than_half_of_the_voters_need_no_leave_to_lose_data() {
    let file = crate::LocalLayout::default().found(".".as_ref(), 1000);
    let answers = Answers { epochs: vec![Some(0); 3], replicas: BTreeMap::new() };
    let loss = |up: NodeId, voters: NodeId| {
        let voters = Vec::from_iter(0..voters);
        let voter =
            |node| Replica { node, voters: voters.clone(), is_intact: true, ..Replica::default() };
        loss_of(&file, &answers, 0, &Vec::from_iter((0..up).map(voter)))
    };
    let losses = [loss(2, 3), loss(1, 2), loss(1, 3)];
    assert_eq!(losses, [Loss::IfItRanUnheard, Loss::IfItRanElsewhere, Loss::Unreplicated]);
}

#[test]
fn survivors_that_refuse_each_other_can_lose_transfers_unless_that_is_for_a_freeze() {
    let mut file = crate::LocalLayout::default().found(".".as_ref(), 1000);
    file.replicas = 4;
    let answers = Answers { epochs: vec![Some(0); 4], replicas: BTreeMap::new() };
    let loss = |term| {
        let voter = |node| Replica {
            node,
            voters: vec![0, 1, 2, 3],
            is_intact: true,
            ..Replica::default()
        };
        let waiting = Replica { waiting_for: vec![1], term, ..voter(0) };
        loss_of(&file, &answers, 0, &[waiting, voter(1), voter(2)])
    };
    let frozen = meridian_model::first_term_of(1);
    assert_eq!([0, frozen].map(loss), [Loss::Unreplicated, Loss::IfItRanUnheard]);
}
