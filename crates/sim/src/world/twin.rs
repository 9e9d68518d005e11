//! Two processes under one node's name, each on its own disk: a frozen node was taken for dead and
//! restored elsewhere.
//!
//! Only one runs at a time, and gets what is sent to the node. Swapping them every few milliseconds
//! is as good as running both, since what each has sent stays on its way.

use meridian_engine::ProvedPast;
use meridian_model::NodeId;
use meridian_time::{Generation, Span, Timestamp};

use super::node::Process;
use super::{Event, Loss, World};
use crate::disk::NodeDisk;

/// The one that is frozen.
pub struct Twin {
    process: Process,
    pub disk: NodeDisk,
    pub life: u32,
    generation: Generation,
    /// Its host signals a restore when it first wakes.
    pub(super) is_snapshot: bool,
    /// What has come due for it.
    pub(super) events: Vec<Event>,
    since: Timestamp,
    /// Its disk's. Unless a story took it, the two share all of that but `whole_at`.
    saved: ProvedPast,
    shares_proof: bool,
    /// The sources had stepped before a story took it, so its clock is excused already.
    keeps_clock: bool,
}

/// A seed is played up to its first snapshot, only to get a copy of that process, and then again.
#[derive(Default)]
pub enum Rehearsal {
    #[default]
    None,
    UnderWay,
    EndedAt(NodeId),
    Gave(Box<Twin>),
}

impl World {
    /// Or is about to have one.
    pub fn has_twin(&self, node: NodeId) -> bool {
        self.nodes[usize::from(node)].twin.is_some() || self.awaits_snapshot(node)
    }

    pub(super) fn frozen_since(&self, node: NodeId) -> Option<Timestamp> {
        Some(self.nodes[usize::from(node)].twin.as_ref()?.since)
    }

    pub(super) fn start_twin(&mut self, id: NodeId, loss: Loss) {
        let node = &mut self.nodes[usize::from(id)];
        assert!(node.twin.is_none(), "a node has one twin at most");
        let Some(process) = node.process.take() else { return };
        let copy = self.disk_after(id, loss, 0);
        let node = &mut self.nodes[usize::from(id)];
        let disk = std::mem::replace(&mut node.disk, copy);
        let (life, since) = (node.life, self.now);
        let (saved, keeps_clock, shares_proof) = (node.saved_past.0, false, true);
        if loss != Loss::Unsynced {
            node.saved_past.0.whole_at = Timestamp::ZERO;
        }
        node.twin = Some(Twin {
            process,
            disk,
            life,
            generation: node.generation,
            is_snapshot: false,
            events: vec![],
            since,
            saved,
            shares_proof,
            keeps_clock,
        });
        self.start(id);
    }

    /// A snapshot of the running machine that leaves its process as it is, with its boot and its terms.
    /// No process can be copied, so it is taken from `copy`, a world that has had the same story so far.
    pub fn take_snapshot_from(&mut self, id: NodeId, mut copy: World) {
        assert_eq!((self.now, self.turns), (copy.now, copy.turns), "the worlds are alike");
        copy.set_aside(id);
        let keeps_clock = self.machines[self.machine_of(id)].broken_until == Timestamp::MAX;
        let twin = copy.give_up(id).expect("the node is up");
        self.keep_as_snapshot(id, Twin { keeps_clock, shares_proof: false, ..twin });
    }

    pub(super) fn set_aside(&mut self, id: NodeId) {
        self.start_twin(id, Loss::Unsynced);
        self.crash(id, Loss::Unsynced, Span::MAX);
    }

    /// The process that was set aside. All that it was waiting for comes due first.
    pub(crate) fn give_up(mut self, id: NodeId) -> Option<Twin> {
        let end = self.now + Span::from_secs(2);
        (self.stops_at_moments, self.spite) = (false, 0);
        self.moments.clear();
        while self.run_for(end - self.now).is_err() {}
        let mut twin = self.nodes[usize::from(id)].twin.take()?;
        // A pause or a slow disk may outlast that, and a process that lost its timers would never wake.
        while let Some((_, (node, life, event))) = self.queue.pop(Timestamp::MAX) {
            if (node, life) == (id, Some(twin.life)) {
                twin.events.push(event);
            }
        }
        Some(twin)
    }

    pub(super) fn keep_as_snapshot(&mut self, id: NodeId, twin: Twin) {
        let node = &mut self.nodes[usize::from(id)];
        node.starts += 1;
        node.second_future = Some(node.starts);
        node.twin = Some(Twin { life: node.starts, is_snapshot: true, ..twin });
    }

    /// Does nothing while the one that should run is down.
    pub(super) fn swap_twins(&mut self, id: NodeId) {
        let node = &mut self.nodes[usize::from(id)];
        let (Some(process), Some(twin)) = (&mut node.process, &mut node.twin) else { return };
        std::mem::swap(process, &mut twin.process);
        std::mem::swap(&mut node.disk, &mut twin.disk);
        std::mem::swap(&mut node.life, &mut twin.life);
        std::mem::swap(&mut node.generation, &mut twin.generation);
        match twin.shares_proof {
            true => std::mem::swap(&mut node.saved_past.0.whole_at, &mut twin.saved.whole_at),
            false => std::mem::swap(&mut node.saved_past.0, &mut twin.saved),
        }
        let since = std::mem::replace(&mut twin.since, self.now);
        let keeps_clock = std::mem::take(&mut twin.keeps_clock);
        let is_restored = std::mem::take(&mut twin.is_snapshot);
        let file = node.own_file.clone().unwrap_or_else(|| self.topology.clone());
        for event in std::mem::take(&mut twin.events) {
            self.schedule_for(id, self.now, event);
        }
        if is_restored {
            self.signal_restore(id, self.generation(id));
        }
        self.tell_of_file(id, file, self.now);
        // The world has not followed what a broken oscillator did to the frozen one's clock.
        if self.machines[self.machine_of(id)].broken_until >= since && !keeps_clock {
            self.process(id).clock = self.new_clock(id);
            self.poll_masters(id);
        }
    }

    pub(super) fn kill_twin(&mut self, id: NodeId) {
        let node = &mut self.nodes[usize::from(id)];
        if let Some(Twin { disk, life, .. }) = node.twin.take() {
            node.lost_disks.push((*disk).clone());
            self.count_store_paths(&disk);
            self.drop_calls_on(id, life);
        }
    }
}
