//! Whether a transfer's stamp needs a third clock.
//!
//! Two machines that are frozen together bear each other out when they wake, while the rest may have
//! confirmed transfers. Nothing shows them that they were. So in a cluster that can go on without them,
//! each transfer is stamped by a third machine too, or after the masters have checked the front's clock.

use std::collections::BTreeSet;

use meridian_model::{NodeId, Topology};

use super::Lane;
use crate::ports::Safeguard;

#[derive(Default)]
pub struct Company {
    /// With fewer, no two machines are left to confirm a transfer without us and our witness.
    has_three_others: bool,
}

impl Company {
    pub fn count_machines(&mut self, topology: &Topology, me: NodeId) {
        let active = topology.nodes.iter().filter(|it| !it.retired);
        let mut others: BTreeSet<_> = active.map(|it| it.machine).collect();
        others.remove(&topology.nodes[usize::from(me)].machine);
        self.has_three_others = others.len() >= 3;
    }
}

impl Lane {
    #[inline]
    pub fn needs_third_clock(&self) -> bool {
        self.company.has_three_others
            && self.needs_second_clock()
            && self.keeps(Safeguard::ThirdClock)
    }
}
