//! The steps that take the masters in the nodes to where `master_placement` wants them. See `models/master_moves.pml`.

use meridian_model::NodeId;

use crate::master_placement::WANTED_MAX;
use crate::{Change, ClusterFile};

impl ClusterFile {
    /// All that is left to do, which must be done in [steps](Self::next_step_of). Only a node that `is_up` gets a
    /// master, and one that `is_gone` loses it like a retired one. A region with too few such nodes is left as it is.
    pub fn move_of_masters(
        &self,
        is_up: impl Fn(NodeId) -> bool,
        is_gone: impl Fn(NodeId) -> bool,
    ) -> Change {
        self.move_keeping(is_up, is_gone, false)
    }

    /// One epoch that takes the masters off the retired nodes. It is sound only if none of those is running.
    pub fn move_of_masters_at_once(&self, is_up: impl Fn(NodeId) -> bool) -> Change {
        self.move_keeping(is_up, |_| false, true)
    }

    /// A region in which the masters that are not retired could go on by this list, beside a quorum of `next` that
    /// has none of them.
    pub fn region_with_two_quorums(&self, next: &Self) -> Option<u16> {
        self.active_regions().into_iter().find(|&region| {
            let retired = self.retired_masters().filter(|it| it.region == region).count();
            let (before, after) = (self.time_quorum(region), next.time_quorum(region));
            self.masters_in(region).count() - retired >= before
                && before + after <= next.masters_in(region).count()
        })
    }

    fn move_keeping(
        &self,
        is_up: impl Fn(NodeId) -> bool,
        is_gone: impl Fn(NodeId) -> bool,
        keeps_all: bool,
    ) -> Change {
        let (mut change, active) = (Change::default(), self.active_regions());
        for region in 0..self.region_count() {
            let best = match active.contains(&region) {
                true => self.best_masters(region, &is_up, &is_gone, keeps_all),
                false => Some(Default::default()),
            };
            let Some(best) = best else { continue };
            for (id, node) in (0..).zip(&self.nodes).filter(|it| it.1.region == region) {
                match (node.runs_a_master(), best.contains(&id)) {
                    (false, true) => change.start_masters.push(node.name.clone()),
                    (true, false) => change.stop_masters.push(node.name.clone()),
                    _ => {}
                }
            }
        }
        change
    }

    /// At most one step of `rest` for each region, after which a quorum of those that serve now is left. `serves` tells of
    /// masters and of learners. It is empty if every step must wait.
    pub fn next_step_of(&self, rest: &Change, serves: impl Fn(&str) -> bool) -> Change {
        let (mut step, active) = (Change::default(), self.active_regions());
        for region in 0..self.region_count() {
            let among = |names: &[String]| {
                let nodes = self.nodes.iter().filter(|it| it.region == region);
                Vec::from_iter(nodes.filter(|it| names.contains(&it.name)))
            };
            let (coming, leaving) = (among(&rest.start_masters), among(&rest.stop_masters));
            // No clock is left to need a quorum of them.
            if !active.contains(&region) {
                step.stop_masters.extend(leaving.iter().map(|it| it.name.clone()));
                continue;
            }
            // One that helps no quorum goes first, and so does one that a successor on its machine would swap with.
            let (early, late): (Vec<_>, Vec<_>) = leaving.into_iter().partition(|old| {
                !serves(&old.name) || coming.iter().any(|new| new.machine == old.machine)
            });
            let has_room = self.masters_in(region).count() <= WANTED_MAX;
            let starts = coming.iter().filter(|it| has_room && serves(&it.name));
            let starts = starts
                .map(|it| Change { start_masters: vec![it.name.clone()], ..Change::default() });
            let stop = |it: &crate::Node| Change {
                stop_masters: vec![it.name.clone()],
                ..Change::default()
            };
            let late = late.into_iter().filter(|_| coming.iter().all(|it| serves(&it.name)));
            let mut steps = early.into_iter().map(stop).chain(starts).chain(late.map(stop));
            let keeps_the_time = |step: &Change| {
                let next = self.with(step);
                next.is_ok_and(|it| it.spare_masters(region, |it| serves(&it.name)).is_some())
            };
            step.extend(steps.find(keeps_the_time).unwrap_or_default());
        }
        step
    }
}
