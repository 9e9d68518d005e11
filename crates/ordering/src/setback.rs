//! A clock that has fallen back against its counter. Either the counter jumped ahead, or all the masters are behind.
//!
//! In the second case other machines may have told any time up to the counter's, and two that were away would bear each
//! other out below that. So the lane takes no stamp below that time. Its clock still serves, and is a witness for
//! other machines. The floor ends when the clock passes it, or when one of these comes in a fresh frame:
//!
//! - A reading that agrees with ours. That of a machine with a setback of its own does not count.
//! - The proved times of a majority of the machines, which are then the floor.
//!
//! A witness's answer is such a frame, so a single machine whose counter has jumped waits for nothing more.
//!
//! Known gaps: a minority whose counters have all jumped ahead waits to hear another machine. A process that has
//! restarted has no earlier reading, and bears out any other. `models/setback.pml` has the rule.

use std::collections::BTreeSet;

use meridian_links::Peers;
use meridian_model::{Endpoint, NodeId};
use meridian_protocol::Turn;
use meridian_protocol::wire::{Header, Message, Sequence};
use meridian_time::{Interval, Timestamp};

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
    /// Our reading for other machines. One that has had a setback too takes no stamp from it.
    #[inline]
    pub fn witness_reading(&self, turn: &Turn) -> Option<Interval> {
        let is_low = |own: &Interval| own.latest < self.proved.proved_floor();
        self.clock.ok().filter(|own| !is_low(own) || !self.keeps_floor(turn))
    }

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
            let agrees = !header.time.is_set_back
                && earliest != Timestamp::ZERO
                && own.is_some_and(|own| earliest <= own.latest);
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
