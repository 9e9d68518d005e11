//! When a rolling restart may go on.

use std::time::Duration;

use meridian_api::pb::group_status::Role;
use meridian_model::{GroupId, NodeId};

use crate::{Goal, Survey};

impl Survey<'_> {
    /// The first thing that keeps the cluster from being as whole as it can be without `gone`, in words.
    pub(crate) fn shortfall_without(&self, gone: &[NodeId]) -> Option<String> {
        let mut groups = 0..self.cluster.groups;
        self.node_trouble(Goal::Whole, gone).or_else(|| {
            let group = groups.find(|&group| !self.is_whole_without(group, gone))?;
            Some(format!("a replica or a leader is lacking in {}", self.describe(group)))
        })
    }

    /// A group with a voter that has not answered its leader in that time, in words. Roles and terms outlast a cut.
    pub(crate) fn unheard_for(&self, time: Duration) -> Option<String> {
        let group = (0..self.cluster.groups).find(|&group| {
            let silence = self.leader(group).map_or(0, |it| it.1.voters_heard_nanos_ago);
            Duration::from_nanos(silence.unsigned_abs()) > time
        })?;
        Some(format!("a voter has yet to answer its leader in {}", self.describe(group)))
    }

    /// Two voters of a group that reach each other only through a third node, in words.
    pub(crate) fn cut_between_voters(&self) -> Option<String> {
        let leaders = (0..self.cluster.groups).filter_map(|group| self.leader(group));
        let mut pairs = leaders.flat_map(|(_, it)| {
            it.voters.iter().flat_map(|&from| it.voters.iter().map(move |&to| (from, to)))
        });
        pairs.find_map(|(from, to)| {
            let (from, to) =
                (self.nodes.get(from as usize)?.as_ref().ok()?, self.name(to as NodeId));
            let through = from.detours.get(to)?;
            Some(format!("{} reaches {to} only through {through}", from.name))
        })
    }

    /// A voter's next start must not wait for those that are gone. So it must know that they were dropped, unless the
    /// group is even, and a start can leave so many unheard. Such a group drops none without a stand-in.
    fn is_whole_without(&self, group: GroupId, gone: &[NodeId]) -> bool {
        let wanted = &self.topology.placement[group as usize].wanted;
        if !wanted.iter().any(|node| gone.contains(node)) {
            return self.group_reached(group, Goal::Whole);
        }
        let Some((_, leader)) = self.leader(group) else { return false };
        let is_gone = |&node: &u32| gone.contains(&(node as NodeId));
        let (absent, present): (Vec<u32>, Vec<u32>) =
            leader.voters.iter().partition(|it| is_gone(it));
        let is_outdated = leader.logged_count.is_some_and(|it| it as usize != wanted.len());
        let quorums = self.cluster.quorums().outdated_if(is_outdated);
        let is_in_step = |&node: &u32| {
            self.replica(node as NodeId, group).is_some_and(|it| {
                matches!(it.role(), Role::Follower | Role::Leader)
                    && (it.term, &it.voters) == (leader.term, &leader.voters)
                    && it.learners.is_empty()
                    && it.unheard_voters.iter().all(is_gone)
                    && !(it.stalled || it.disputed)
            })
        };
        self.group_reached(group, Goal::Led)
            && absent.len() <= quorums.unheard_max(leader.voters.len())
            && quorums.is_quorum(present.len(), leader.voters.len())
            && present.iter().all(is_in_step)
            && wanted.iter().all(|&it| gone.contains(&it) || leader.voters.contains(&it.into()))
    }
}
