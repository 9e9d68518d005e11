//! Whether a transfer's stamp needs a third clock, and whether the masters have stood in for one.
//!
//! Two machines that are frozen together bear each other out when they wake, while the rest may have
//! confirmed transfers. Nothing shows them that they were. So in a cluster that can go on without them,
//! a transfer is stamped by a third machine too, or after the masters have checked the front's clock.
//!
//! Among three machines two will do, since one of any two has let each earlier answer out.
//! `models/third.pml` has the argument. A retired machine lets answers out like any other, whether or not we hear it.
//! So it counts until every other node is known to have revoked it.

use std::collections::{BTreeMap, BTreeSet};

use meridian_links::Peers;
use meridian_model::{Endpoint, NodeId, NodeInfo};
use meridian_protocol::ports::{Reading, Safeguard};
use meridian_protocol::wire::Message;
use meridian_protocol::{Turn, timing};
use meridian_time::Monotonic;

use super::TimeOrder;

#[derive(Default)]
pub struct ThirdClockRule {
    /// With fewer, no two machines are left to confirm a transfer without us and our witness.
    pub(super) has_three_others: bool,
    has_two_near: bool,
    /// The nodes that keep a fourth machine counted, since they may not know that it is revoked.
    unaware: Vec<NodeId>,
    ask_unaware_at: Monotonic,
    /// Of each such node's cluster file, as it has told us.
    epochs: BTreeMap<NodeId, u32>,
    /// The [`Reading`]'s, while the clock serves.
    checked_at: Option<Monotonic>,
    /// One that was ahead of the counter, which has therefore jumped back. It would pass for later than it is.
    stale_check: Option<Monotonic>,
}

impl ThirdClockRule {
    #[inline]
    pub(super) fn watch(&mut self, reading: Reading) {
        let checked_at = Some(reading.checked_at);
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
    /// For each new cluster file.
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
            let lacks_it = |node: &NodeId| rule.epochs.get(node).is_none_or(|&it| it < last);
            rule.unaware.extend(others.map(|it| it.0).filter(lacks_it));
            rule.has_three_others = !rule.unaware.is_empty();
        }
    }

    pub(super) fn ask_the_unaware(&mut self, turn: &Turn, peers: &mut Peers) {
        let rule = &mut self.third_clock;
        if turn.now >= rule.ask_unaware_at {
            rule.ask_unaware_at = turn.now + timing::RESEND;
            for &node in &rule.unaware {
                peers.send(Endpoint { node, lane: 0 }, Message::WhichEpoch);
            }
        }
    }

    pub fn hear_epoch(&mut self, turn: &Turn, from: NodeId, epoch: u32) {
        if self.third_clock.unaware.contains(&from) {
            self.third_clock.epochs.insert(from, epoch);
            self.count_machines(turn);
        }
    }

    #[inline]
    pub fn needs_third_clock(&self, turn: &Turn) -> bool {
        self.third_clock.has_three_others
            && self.needs_second_clock(turn)
            && turn.keeps(Safeguard::ThirdClock)
    }
}
