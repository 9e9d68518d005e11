//! What an operator is told of groups that wait, and of the ways to end the wait.

use std::collections::BTreeSet;

use meridian_api::pb::GroupStatus;
use meridian_api::pb::group_status::Role;
use meridian_model::{GroupId, NodeId, generation_of};

use crate::Survey;

const NAMES_SHOWN: usize = 10;

/// The nodes that some groups wait for, by what is wrong with each.
#[derive(Default)]
pub struct Awaited {
    pub silent: BTreeSet<u32>,
    /// Voters that answer, and have no sound copy of a group that waits for them.
    pub emptied: BTreeSet<u32>,
    /// The others that answer.
    pub unreached: BTreeSet<u32>,
}

impl Survey<'_> {
    pub fn awaited_by(&self, groups: impl Iterator<Item = GroupId>) -> Awaited {
        let mut awaited = Awaited::default();
        for (_, replica) in groups.flat_map(|group| self.replicas(group)) {
            for &node in &replica.waiting_for {
                let copy = self.replica(node as NodeId, replica.group);
                let has_copy =
                    copy.is_some_and(|it| !it.voters.is_empty() && it.role() != Role::Damaged);
                if self.nodes.get(node as usize).is_none_or(Result::is_err) {
                    awaited.silent.insert(node);
                } else if replica.voters.contains(&node) && !has_copy {
                    awaited.emptied.insert(node);
                } else {
                    awaited.unreached.insert(node);
                }
            }
        }
        awaited
    }

    /// In words: whom the replicas of leaderless groups wait for, and what ends that.
    pub fn waits(&self) -> Option<String> {
        let old_files = self.old_files(0..self.cluster.groups);
        old_files
            .or_else(|| self.frozen())
            .or_else(|| self.holds())
            .or_else(|| self.lost_majorities())
    }

    /// The wait of those groups for a file that only the masters know of. A replica names its own node for that.
    pub fn old_files(&self, groups: impl Iterator<Item = GroupId>) -> Option<String> {
        let leaderless = groups.filter(|&it| self.leader(it).is_none());
        let replicas = leaderless.flat_map(|group| self.replicas(group));
        let held = replicas.filter(|it| it.1.waiting_for.contains(&it.0.into()));
        let holders = self.names(held.map(|it| it.0.into()).collect());
        (!holders.is_empty()).then(|| {
            format!(
                "Groups are recovering on {holders}, whose time masters have heard of a newer cluster file, or \
                 do not answer. Start the masters, and give those nodes the newest file: that is always \
                 safe. If that file is lost, and no disk of theirs was emptied or rolled \
                 back, `meridian release` ends the wait. If one was, or if that is refused, see the \
                 runbook, under \"Shards have no leader\"."
            )
        })
    }

    /// Whether a write-off has frozen the replica, and no replica that answers has the log that would end that.
    fn is_left_frozen(&self, replica: &GroupStatus) -> bool {
        let generation = generation_of(replica.term);
        generation > generation_of(replica.last_term)
            && self.replicas(replica.group).all(|it| generation_of(it.1.last_term) < generation)
    }

    fn frozen(&self) -> Option<String> {
        let replicas = self.nodes.iter().flatten().flat_map(|it| &it.groups);
        let frozen = replicas.filter(|it| self.is_left_frozen(it)).map(|it| it.group);
        let groups = BTreeSet::from_iter(frozen).len();
        (groups > 0).then(|| {
            format!(
                "{groups} groups have replicas that a write-off has stopped. Start its survivors if they \
                 are down. If it was interrupted, run `meridian release --write-off` again, and name \
                 only the nodes that are still gone, which may be none."
            )
        })
    }

    /// No replica is recovering, so a plain release has nothing to end.
    fn lost_majorities(&self) -> Option<String> {
        let (mut groups, mut awaited) = (vec![], BTreeSet::new());
        for group in (0..self.cluster.groups).filter(|&it| self.leader(it).is_none()) {
            let nodes = Vec::from_iter(self.replicas(group).flat_map(|it| &it.1.waiting_for));
            groups.extend(nodes.first().map(|_| group));
            awaited.extend(nodes);
        }
        let (remedy, awaited, groups) = (self.remedy(&groups), self.names(awaited), groups.len());
        (groups > 0).then(|| {
            format!(
                "{groups} groups cannot go on without {awaited}. {remedy} If they are gone for good, \
                 or have lost their data, \
                 `meridian release --write-off` of them ends the wait."
            )
        })
    }

    fn holds(&self) -> Option<String> {
        let (mut groups, mut holders, mut awaited) = (vec![], BTreeSet::new(), BTreeSet::new());
        let mut may_release = false;
        for group in (0..self.cluster.groups).filter(|&it| self.leader(it).is_none()) {
            let waits = |it: &GroupStatus| it.role() == Role::Held && !it.waiting_for.is_empty();
            let held: Vec<_> = self.replicas(group).filter(|it| waits(it.1)).collect();
            groups.extend(held.first().map(|_| group));
            may_release |= held.iter().any(|it| !it.1.refuses_release);
            holders.extend(held.iter().map(|it| u32::from(it.0)));
            awaited.extend(held.iter().flat_map(|it| &it.1.waiting_for));
        }
        let (remedy, groups) = (self.remedy(&groups), groups.len());
        let (holders, awaited) = (self.names(holders), self.names(awaited));
        let release = match may_release {
            true => {
                "If you cannot, and no recovering replica's disk was emptied or rolled back, \
                 `meridian release` ends the wait. If one was, or if that is refused,"
            }
            false => {
                "No recovering replica would accept a plain `meridian release` now, though that can change in the \
                 first seconds after a start. If the wait lasts,"
            }
        };
        (groups > 0).then(|| {
            format!(
                "{groups} groups are recovering on {holders}, and wait for {awaited}, which may know of later \
                 transfers. {remedy} {release} it takes \
                 `meridian release --write-off` of the nodes that are switched off or have lost their \
                 data."
            )
        })
    }

    /// A sentence on what is always safe. It is no use to start a node that answers, nor to reach one that has no data.
    fn remedy(&self, groups: &[GroupId]) -> String {
        let Awaited { silent, emptied, .. } = self.awaited_by(groups.iter().copied());
        if !silent.is_empty() {
            format!(
                "Start {} with their data and the newest cluster file, or mend the network: that is always safe.",
                self.names(silent)
            )
        } else if !emptied.is_empty() {
            format!(
                "{} run without a sound copy of those groups. If their data is only misplaced, restart \
                 them with it: that is always safe.",
                self.names(emptied)
            )
        } else {
            "Those run, so see that the nodes reach each other: that is always safe.".into()
        }
    }

    /// The end of a replica's description.
    pub(crate) fn wait_of(&self, replica: &GroupStatus) -> String {
        let why = Some(&replica.held_because).filter(|it| !it.is_empty());
        let why = why.map_or(String::new(), |it| format!(" ({it})"));
        if replica.logged_epoch > self.cluster.epoch {
            format!(", which needs epoch {} of the cluster file", replica.logged_epoch)
        } else if self.is_left_frozen(replica) {
            ", stopped by a write-off".into()
        } else if replica.waiting_for.is_empty() {
            why
        } else {
            format!(
                ", waiting for {}{why}",
                self.names(replica.waiting_for.iter().copied().collect())
            )
        }
    }

    pub(crate) fn names(&self, nodes: BTreeSet<u32>) -> String {
        let shown: Vec<_> =
            nodes.iter().take(NAMES_SHOWN).map(|&it| self.name(it as NodeId)).collect();
        match nodes.len() - shown.len() {
            0 => shown.join(", "),
            more => format!("{} and {more} more", shown.join(", ")),
        }
    }
}
