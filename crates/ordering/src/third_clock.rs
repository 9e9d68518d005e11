//! Whether a transfer's stamp needs a third clock, and whether the masters have stood in for one.
//!
//! Two machines that are frozen together bear each other out when they wake, while the rest may have
//! confirmed transfers. Nothing shows them that they were. So in a cluster that can go on without them,
//! a transfer is stamped by a third machine too, or after the masters have checked the front's clock.
//!
//! Among three machines two will do, since one of any two has let each earlier answer out.
//! `models/third.pml` has the argument.

use std::collections::BTreeSet;

use meridian_model::{NodeId, Topology};
use meridian_protocol::Turn;
use meridian_protocol::ports::{Reading, Safeguard};
use meridian_time::Monotonic;

use super::TimeOrder;

#[derive(Default)]
pub struct ThirdClockRule {
    /// With fewer, no two machines are left to confirm a transfer without us and our witness.
    pub(super) has_three_others: bool,
    has_two_near: bool,
    /// The machines of retired nodes that have told us the time. They may let answers out like any other.
    retired: BTreeSet<u32>,
    /// The [`Run`](meridian_time::Run)'s, while the clock serves.
    checked_at: Option<Monotonic>,
    /// One that was ahead of the counter, which has therefore jumped back. It would pass for later than it is.
    stale_check: Option<Monotonic>,
}

impl ThirdClockRule {
    pub fn count_machines(&mut self, topology: &Topology, me: NodeId) {
        let mine = &topology.nodes[usize::from(me)];
        let others = topology.nodes.iter().filter(|it| !it.retired && it.machine != mine.machine);
        let near = others.clone().filter(|it| it.region == mine.region);
        let all = others.map(|it| it.machine).chain(self.retired.iter().copied());
        self.has_three_others = BTreeSet::from_iter(all).len() >= 3;
        self.has_two_near = BTreeSet::from_iter(near.map(|it| it.machine)).len() >= 2;
    }

    /// A frame from `node`, which is on another machine, had a reading.
    #[inline]
    pub(super) fn hear(&mut self, node: NodeId, topology: &Topology, me: NodeId) {
        let node = &topology.nodes[usize::from(node)];
        if node.retired && self.retired.insert(node.machine) {
            self.count_machines(topology, me);
        }
    }

    #[inline]
    pub(super) fn watch(&mut self, reading: Reading) {
        let checked_at = Some(reading.run.checked_at);
        if checked_at > Some(reading.counter) {
            self.stale_check = checked_at;
        }
        self.checked_at =
            checked_at.filter(|_| reading.interval.is_ok() && checked_at != self.stale_check);
    }

    /// Whether masters that were asked after that reading of the counter have borne out our clock.
    pub fn is_checked_after(&self, counter: Monotonic) -> bool {
        self.checked_at > Some(counter)
    }

    /// If not, the masters are the only third clock in our region.
    pub fn has_two_near(&self) -> bool {
        self.has_two_near
    }
}

impl TimeOrder {
    #[inline]
    pub fn needs_third_clock(&self, turn: &Turn) -> bool {
        self.third_clock.has_three_others
            && self.needs_second_clock(turn)
            && turn.keeps(Safeguard::ThirdClock)
    }
}
