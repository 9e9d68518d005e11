//! Whether a transfer's stamp needs a third clock, and whether the masters have stood in for one.
//!
//! Two machines that are frozen together bear each other out when they wake, while the rest may have
//! confirmed transfers. Nothing shows them that they were. So in a cluster that can go on without them,
//! a transfer is stamped by a third machine too, or after the masters have checked the front's clock.
//!
//! Among three machines two will do, since one of any two has let each earlier answer out.
//! `models/third.pml` has the argument. A retired machine lets answers out like any other, whether or not we hear it.
//! So it counts until every other node is known to have revoked it.

use std::collections::BTreeSet;

use meridian_model::{NodeId, NodeInfo};
use meridian_protocol::Turn;
use meridian_protocol::ports::{Reading, Safeguard};
use meridian_time::Monotonic;

use super::TimeOrder;

#[derive(Default)]
pub struct ThirdClockRule {
    /// With fewer, no two machines are left to confirm a transfer without us and our witness.
    pub(super) has_three_others: bool,
    has_two_near: bool,
    /// The nodes that keep a fourth machine counted, since they may not know that it is revoked.
    pub(super) unaware: Vec<NodeId>,
    /// The [`Run`](meridian_time::Run)'s, while the clock serves.
    checked_at: Option<Monotonic>,
    /// One that was ahead of the counter, which has therefore jumped back. It would pass for later than it is.
    stale_check: Option<Monotonic>,
}

impl ThirdClockRule {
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
    /// For each new cluster file, ours or another node's.
    pub fn count_machines(&mut self, turn: &Turn) {
        let (nodes, me) = (&turn.config.topology.nodes, turn.config.me.node);
        let (mine, rule) = (&nodes[usize::from(me)], &mut self.third_clock);
        let count = |counts: &dyn Fn(&NodeInfo) -> bool| {
            let others = nodes.iter().filter(|it| it.machine != mine.machine && counts(it));
            BTreeSet::from_iter(others.map(|it| it.machine)).len()
        };
        rule.has_two_near = count(&|it| !it.retired && it.region == mine.region) >= 2;
        rule.has_three_others = count(&|_| true) >= 3;
        rule.unaware.clear();
        if rule.has_three_others && count(&|it| it.revoked_in.is_none()) < 3 {
            let last = nodes.iter().filter_map(|it| it.revoked_in).max().unwrap_or_default();
            let others = (0..).zip(nodes).filter(|it| it.0 != me && it.1.revoked_in.is_none());
            rule.unaware
                .extend(others.map(|it| it.0).filter(|&it| self.joining.epochs.of(it) < last));
            rule.has_three_others = !rule.unaware.is_empty();
        }
        self.find_lone_machines(turn);
    }

    #[inline]
    pub fn needs_third_clock(&self, turn: &Turn) -> bool {
        self.third_clock.has_three_others
            && self.needs_second_clock(turn)
            && turn.keeps(Safeguard::ThirdClock)
    }
}
