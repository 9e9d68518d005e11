//! Whether a lane is alone with its witness.
//!
//! Two machines that are frozen together bear each other out when they wake, while the rest may have
//! confirmed transfers. A third machine's frames would soon tell them. So a lane that hears none
//! stamps a transfer only once its masters have checked its clock.
//!
//! Known gap: a lane that lost its company just before the freeze, or with it, does not know that yet.

use std::collections::BTreeSet;

use meridian_model::{NodeId, Topology};
use meridian_time::Monotonic;

use super::Lane;
use crate::timing;

#[derive(Default)]
pub struct Company {
    /// With fewer, no two machines are left to confirm a transfer without us and our witness.
    has_three_others: bool,
    /// The last two other machines whose frames had a reading, the later first, and when.
    heard: [Option<(u32, Monotonic)>; 2],
}

impl Company {
    pub fn count_machines(&mut self, topology: &Topology, me: NodeId) {
        let active = topology.nodes.iter().filter(|it| !it.retired);
        let mut others: BTreeSet<_> = active.map(|it| it.machine).collect();
        others.remove(&topology.nodes[usize::from(me)].machine);
        self.has_three_others = others.len() >= 3;
    }

    #[inline]
    pub(super) fn hear(&mut self, machine: u32, now: Monotonic) {
        if let Some(last) = self.heard[0].replace((machine, now)).filter(|it| it.0 != machine) {
            self.heard[1] = Some(last);
        }
    }
}

impl Lane {
    #[inline]
    pub fn is_alone(&self) -> bool {
        let Company { has_three_others, heard } = &self.company;
        *has_three_others
            && heard[1].is_none_or(|(_, at)| self.now - at > timing::ALONE)
            && self.needs_second_clock()
    }
}
