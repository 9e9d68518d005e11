//! A clock that has fallen back against its counter. Either the counter jumped ahead, or all the masters are behind.
//!
//! In the second case other machines may have told any time up to the counter's, and two that were away would bear each
//! other out below that. So that time is a floor, until the clock passes it or one of these comes in a fresh frame:
//!
//! - A reading that agrees with ours. A machine that has had the same setback tells none.
//! - The proved times of a majority of the machines, which are then the floor.
//!
//! Known gap: a process that has restarted has no earlier reading, and bears out any other. `models/setback.pml` has the rule.

use std::collections::BTreeSet;

use meridian_links::Peers;
use meridian_model::{Endpoint, NodeId};
use meridian_protocol::Turn;
use meridian_protocol::wire::{Header, Message, Sequence};
use meridian_time::Timestamp;

use super::TimeOrder;

/// So that a large cluster whose clocks all fall back is not flooded.
const PINGS_PER_TICK: usize = 8;

pub(super) struct Setback {
    /// The time by the counter, when the clock fell back.
    pub floor: Timestamp,
    /// The first frame whose answers count.
    since: Sequence,
    /// The other machines that have answered.
    heard: BTreeSet<u32>,
    /// How many nodes have been pinged.
    pinged: usize,
}

impl Setback {
    pub fn new(floor: Timestamp, since: Sequence) -> Self {
        Self { floor, since, heard: BTreeSet::new(), pinged: 0 }
    }

    fn has_heard_a_majority(&self, turn: &Turn) -> bool {
        let active = turn.config.topology.nodes.iter().filter(|it| !it.retired);
        let machines = BTreeSet::from_iter(active.map(|it| it.machine));
        2 * (self.heard.intersection(&machines).count() + 1) > machines.len()
    }
}

impl TimeOrder {
    #[cold]
    pub(super) fn hear_in_setback(
        &mut self,
        turn: &Turn,
        peers: &Peers,
        from: NodeId,
        header: &Header,
    ) {
        let (earliest, own) = (header.time.earliest, self.proved.reading());
        let Some(machine) = turn.other_machine(from) else { return };
        self.proved.setback.take_if(|it| {
            let agrees =
                earliest != Timestamp::ZERO && own.is_some_and(|own| earliest <= own.latest);
            header.heard >= it.since
                && peers.links.has_sent(header.heard)
                && (agrees || it.heard.insert(machine) && it.has_heard_a_majority(turn))
        });
    }

    /// Pings the next few machines that have not answered.
    pub(super) fn ask_about_setback(&mut self, turn: &Turn, peers: &mut Peers) {
        let Some(setback) = &mut self.proved.setback else { return };
        let (me, nodes) = (usize::from(turn.config.me.node), turn.config.topology.nodes.len());
        for _ in 0..PINGS_PER_TICK.min(nodes) {
            setback.pinged += 1;
            let node = ((me + setback.pinged) % nodes) as NodeId;
            if turn.other_machine(node).is_some_and(|it| !setback.heard.contains(&it)) {
                peers.send(Endpoint { node, lane: 0 }, Message::Ping);
            }
        }
    }
}
