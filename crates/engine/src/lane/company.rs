//! Whether a transfer's stamp needs a third clock.
//!
//! Two machines that are frozen together bear each other out when they wake, while the rest may have
//! confirmed transfers. Nothing shows them that they were. So in a cluster that can go on without them,
//! a transfer is stamped by a third machine too, or after the masters have checked the front's clock.
//!
//! Known gap: in a region of under three machines that would cost each transfer a trip to another. There a lane
//! does so only once it has heard no third machine for a while, which it may not know yet when it is frozen.

use std::collections::BTreeSet;

use meridian_model::{NodeId, Topology};
use meridian_time::Monotonic;

use super::Lane;
use crate::ports::Safeguard;
use crate::timing;

#[derive(Default)]
pub struct Company {
    /// With fewer, no two machines are left to confirm a transfer without us and our witness.
    has_three_others: bool,
    has_two_near: bool,
    /// The last two other machines whose frames had a reading, the later first, and when.
    heard: [Option<(u32, Monotonic)>; 2],
}

impl Company {
    pub fn count_machines(&mut self, topology: &Topology, me: NodeId) {
        let mine = &topology.nodes[usize::from(me)];
        let others = topology.nodes.iter().filter(|it| !it.retired && it.machine != mine.machine);
        let near = others.clone().filter(|it| it.region == mine.region);
        self.has_three_others = BTreeSet::from_iter(others.map(|it| it.machine)).len() >= 3;
        self.has_two_near = BTreeSet::from_iter(near.map(|it| it.machine)).len() >= 2;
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
    pub fn needs_third_clock(&self) -> bool {
        let Company { has_three_others, has_two_near, heard } = &self.company;
        let is_alone = || heard[1].is_none_or(|(_, at)| self.now - at > timing::ALONE);
        *has_three_others
            && (*has_two_near || is_alone())
            && self.needs_second_clock()
            && self.keeps(Safeguard::ThirdClock)
    }
}
