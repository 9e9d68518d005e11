//! A cluster and everything around it, moved on by one queue of events in true time.
//!
//! Invariant: what happens depends only on the shape, the seed and the calls made on the [`World`].

mod archive;
mod calls;
mod clocks;
mod commands;
mod copies;
mod cpu;
mod daemon;
mod fault;
mod marks;
mod masters;
mod moments;
mod narrate;
mod network;
mod node;
mod queue;
mod restores;
mod sickness;
mod store;
mod true_time;
mod twin;
mod watch;
mod write_offs;

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hasher;
use std::sync::Arc;

use meridian_cluster::ClusterFile;
use meridian_engine::{Engine, Input, Role};
use meridian_model::{Endpoint, GroupId, NodeId, Topology};
use meridian_time::{Span, Timestamp};
use rustc_hash::{FxHashSet, FxHasher};

use crate::dice::{Dice, micros};
use crate::disk::{Image, MemoryBook, MemoryDisk, NodeBook, NodeDisk, Setup};
use crate::oracle::GroupLog;
use crate::timekeeping::masters::Masters;
use crate::{Check, Options, Safeguard, Shape, Violation};
pub use archive::{ArchiveFault, Bucket};
pub use calls::{Call, CallId};
use clocks::{Machine, raw};
pub use daemon::{Costs, Hardware};
pub(crate) use daemon::{Tag, Thread};
pub use fault::{Corruption, Fault, Loss};
pub use moments::{Moment, Step};
pub(crate) use narrate::role_of;
use network::Network;
pub use network::{Cut, Weather};
use node::Node;
pub(crate) use queue::Queue;
pub use sickness::Sickness;
pub(crate) use twin::Rehearsal;
use write_offs::WriteOffRun;

/// Round, so that a timestamp can be read against the trace by eye.
pub const START: Timestamp = Timestamp::from_nanos(1_800_000_000_000_000_000);

/// Something that happens to one node.
enum Event {
    /// Void if the node has been started since it had so many starts.
    Start {
        after: u32,
    },
    Exit {
        length: Span,
    },
    ExitRestored,
    DriftEnds,
    NewestFile,
    AskForFile,
    Frame {
        from: Endpoint,
        lane: u16,
        frame: Vec<u8>,
    },
    Input {
        lane: u16,
        input: Input<NodeBook>,
    },
    /// Void unless `due` is still the lane's, or the clock's, next waking.
    Turn {
        lane: u16,
        due: Timestamp,
    },
    ClockWake {
        due: Timestamp,
    },
    TimeQuestion {
        master: usize,
        question: Vec<u8>,
        /// How long the answer will take.
        back: Span,
    },
    Time {
        master: usize,
        answer: Vec<u8>,
    },
    Written {
        lane: u16,
        number: u64,
        serial: u64,
    },
    Saved(MemoryBook),
    Store(store::StoreStep),
    Fault(Box<Fault>),
    WriteOffStep(usize),
    Outside(Box<daemon::Outside>),
    Inside(Box<daemon::Inside>),
    Fetch {
        lane: u16,
        group: GroupId,
        from: NodeId,
    },
    Piece {
        lane: u16,
        round: Box<copies::Round>,
    },
}

/// What one node has sent to others and asked of its disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub frames: u64,
    pub bytes: u64,
    pub syncs: u64,
}

pub struct World {
    pub(crate) shape: Shape,
    pub(crate) topology: Arc<Topology>,
    /// Every file that has parted from it, mended or not.
    parted_files: Vec<Arc<Topology>>,
    /// What each node has ever logged.
    notes: std::collections::BTreeSet<(NodeId, &'static str)>,
    /// In percent: how often a fault strikes in a turn in which a replica's life takes a rare step,
    /// such as an election, a change of members or the swapping of a book.
    pub(crate) spite: u32,
    /// Whether time stands still at each [`Moment`], until it has been taken.
    pub(crate) stops_at_moments: bool,
    /// Whether reads are spared the waits for the disk that a book makes up.
    pub(crate) keeps_books_resident: bool,
    /// Whether it is timed: no lane then unpacks at random, and messages are counted by kind.
    pub(crate) is_measured: bool,
    pub(crate) moments: VecDeque<Moment>,
    /// By group.
    pub(crate) logs: Vec<GroupLog>,
    /// A script has put back most of a group's disks, so the rules of replication are no longer checked.
    pub has_rewound_majority: bool,
    pub(crate) traffic: Vec<Traffic>,
    #[cfg(test)]
    pub(crate) specimens: crate::fuzz::Specimens,
    /// If set, a mutant goes ahead of some frames.
    #[cfg(test)]
    pub(crate) forger: Option<Dice>,
    pub(crate) clients: Vec<daemon::Client>,
    scheduler: daemon::Scheduler,
    options: Options,
    file: ClusterFile,
    write_offs: Vec<Result<WriteOffRun, meridian_cluster::write_off::Refusal>>,
    now: Timestamp,
    /// With the life of the node that the event belongs to, if it cannot outlast a crash.
    queue: Queue<(NodeId, Option<u32>, Event)>,
    dice: Dice,
    /// For all that the real store adds, and what it is run with if it is.
    disk_dice: Dice,
    store_setup: Option<Setup>,
    archive: Option<archive::Archive>,
    /// The nodes whose real stores the present event may have used.
    entered_stores: Vec<NodeId>,
    nodes: Vec<Node>,
    machines: Vec<Machine>,
    /// When a reading missed true time, and on which machine. In order.
    wrong_readings: Vec<(Timestamp, usize)>,
    pub(crate) true_time: true_time::TrueTime,
    masters: Masters,
    network: Network,
    direct_links: FxHashSet<(NodeId, NodeId)>,
    calls: Vec<Call>,
    /// Calls that have ended, and have not been passed on by [`World::next_reply`].
    ended: VecDeque<CallId>,
    violation: Option<Violation>,
    pub(crate) rehearsal: Rehearsal,
    coverage: BTreeMap<&'static str, u64>,
    turns: u64,
    digest: FxHasher,
    narrated: BTreeMap<(NodeId, GroupId), String>,
}

impl World {
    /// A newly founded cluster, at the moment its nodes start.
    /// In the group's leader, which must have such a transfer under way.
    pub fn flip_bit(&mut self, group: GroupId, what: meridian_engine::UnderWay) {
        let leader = self.topology.endpoint(self.leader_of(group).expect("it has a leader"), group);
        self.lane(leader).engine.flip_bit(group, what).expect("it is under way");
    }

    /// Nodes that start from now on have every safeguard of the engine.
    pub fn put_safeguard_back(&mut self) {
        self.options.without.take_if(|it| matches!(it, Safeguard::Engine(_)));
    }

    pub fn new(shape: Shape, seed: u64, options: Options) -> Self {
        let (file, mut dice) = (shape.cluster_file(), Dice::new(seed));
        let mut disk_dice = Dice::new(seed.reverse_bits());
        let without = match options.without {
            Some(Safeguard::Store(safeguard)) => Some(safeguard),
            _ => None,
        };
        let store_setup =
            shape.real_store.then(|| Setup::draw(&mut disk_dice, shape.groups, without));
        let mut world = Self {
            masters: masters::of_shape(&shape, options, &mut dice),
            topology: Arc::new(file.topology()),
            parted_files: Vec::new(),
            notes: Default::default(),
            shape,
            spite: 0,
            stops_at_moments: false,
            keeps_books_resident: false,
            is_measured: false,
            moments: VecDeque::new(),
            logs: (0..shape.groups).map(|_| GroupLog::default()).collect(),
            has_rewound_majority: false,
            traffic: Vec::new(),
            #[cfg(test)]
            specimens: BTreeMap::new(),
            #[cfg(test)]
            forger: None,
            clients: Vec::new(),
            scheduler: daemon::Scheduler::default(),
            options,
            file,
            write_offs: Vec::new(),
            now: START,
            queue: Queue::default(),
            dice,
            disk_dice,
            store_setup,
            archive: None,
            entered_stores: Vec::new(),
            nodes: Vec::new(),
            machines: Vec::new(),
            wrong_readings: Vec::new(),
            true_time: Default::default(),
            network: Network::default(),
            direct_links: FxHashSet::default(),
            calls: Vec::new(),
            ended: VecDeque::new(),
            violation: None,
            rehearsal: Rehearsal::None,
            coverage: BTreeMap::new(),
            turns: 0,
            digest: FxHasher::default(),
            narrated: BTreeMap::new(),
        };
        world.narrate(format_args!("{shape:?}"));
        world.add_hardware();
        for node in world.node_ids() {
            let founding = Engine::<NodeDisk>::founding_writes(&world.topology, node);
            let image = Image::founded(store_setup, founding, &mut world.disk_dice);
            world.nodes[usize::from(node)].disk = image.put_back(&mut world.disk_dice);
            world.schedule(START, node, Event::Start { after: 0 });
        }
        world
    }

    /// Gives every node in the topology a machine and an empty disk, if it has none.
    fn add_hardware(&mut self) {
        let nodes = &self.topology.nodes;
        let machines = nodes.iter().map(|node| node.machine as usize + 1).max().unwrap_or(0);
        self.machines.resize_with(machines, || Machine::new(self.now, &mut self.dice));
        self.nodes.resize_with(nodes.len(), Node::default);
        self.traffic.resize(nodes.len(), Traffic::default());
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn node_ids(&self) -> std::ops::Range<NodeId> {
        0..self.nodes.len() as NodeId
    }

    pub fn has_noted(&self, node: NodeId, words: &str) -> bool {
        self.notes.iter().any(|it| it.0 == node && it.1.contains(words))
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.nodes[usize::from(node)].process.is_some()
    }

    /// The node that says it serves `group` in the highest term.
    pub fn leader_of(&self, group: GroupId) -> Option<NodeId> {
        let claims = self.node_ids().filter_map(|node| {
            let replica = self.replicas_on(node).into_iter().find(|it| it.group == group)?;
            (replica.role == Role::Leader).then_some((replica.term, node))
        });
        claims.max().map(|(_, node)| node)
    }

    pub(crate) fn disk(&self, node: NodeId) -> &MemoryDisk {
        &self.nodes[usize::from(node)].disk
    }

    /// What the disk says of itself, until the node next crashes. No write fails.
    pub fn set_disk_room(&mut self, node: NodeId, room: meridian_engine::Room) {
        self.disk(node).set_room(room);
    }

    pub(crate) fn book(&self, node: NodeId, group: GroupId) -> Option<MemoryBook> {
        self.nodes[usize::from(node)].disk.book(group)
    }

    /// Runs until a call ends, or until `until` or a [`Moment`] if none does.
    pub fn next_reply(&mut self, until: Timestamp) -> Result<Option<CallId>, Violation> {
        loop {
            if let Some(violation) = self.violation.take() {
                return Err(violation);
            }
            if let Some(call) = self.ended.pop_front() {
                return Ok(Some(call));
            }
            if !self.moments.is_empty() {
                return Ok(None);
            }
            let Some((at, (node, life, event))) = self.queue.pop(until) else {
                self.now = self.now.max(until);
                return Ok(None);
            };
            self.now = at;
            self.enter_store(node);
            self.handle(node, life, event);
            while let Some(node) = self.entered_stores.pop() {
                self.attend_to_store(node);
            }
        }
    }

    pub fn run_for(&mut self, length: Span) -> Result<(), Violation> {
        let until = self.now + length;
        while self.next_reply(until)?.is_some() {}
        Ok(())
    }

    fn handle(&mut self, node: NodeId, life: Option<u32>, event: Event) {
        let state = &mut self.nodes[usize::from(node)];
        if let Some(twin) = state.twin.as_mut().filter(|twin| Some(twin.life) == life) {
            return twin.events.push(event);
        }
        let paused_until = match (&state.process, &event) {
            (
                _,
                Event::Start { .. }
                | Event::DriftEnds
                | Event::NewestFile
                | Event::AskForFile
                | Event::Fault(_)
                | Event::WriteOffStep(_)
                | Event::Outside(_),
            ) => self.now,
            (Some(process), _) if life.is_none_or(|it| it == state.life) => process.paused_until,
            _ => return,
        };
        let at = |lane| Endpoint { node, lane };
        match event {
            // A paused process's threads wake in any order, and its inputs pile up meanwhile.
            Event::Turn { .. } | Event::ClockWake { .. } | Event::Time { .. }
                if self.now < paused_until =>
            {
                let lag = self.dice.scaled(micros(1), micros(2_000));
                self.schedule_for(node, paused_until + lag, event);
            }
            Event::Start { after } if after == state.starts => self.start(node),
            Event::Start { .. } => {}
            Event::AskForFile => self.ask_for_file(node),
            Event::NewestFile => self.give_newest_file(node),
            Event::Exit { length } => self.crash(node, Loss::Unsynced, length),
            Event::ExitRestored => self.exit_restored(node),
            Event::DriftEnds => {
                let machine = self.machine_of(node);
                let machine = &mut self.machines[machine];
                machine.oscillator.set_drift(raw(self.now), machine.healthy_drift_ppb);
            }
            Event::Frame { from, lane, frame } => {
                #[cfg(test)]
                if let Some(forged) = self.forge(&frame) {
                    self.deliver(at(lane), Input::Frame { from, frame: forged.into() });
                }
                let read_at = self.nodes[usize::from(node)].core.pass(self.now, frame.len());
                let input = Input::Frame { from, frame: frame.into() };
                if read_at > self.now {
                    self.schedule_for(node, read_at, Event::Input { lane, input });
                } else {
                    self.deliver(at(lane), input);
                }
            }
            Event::Fault(fault) => self.inject(*fault),
            Event::WriteOffStep(number) => self.step_write_off(number),
            Event::Outside(event) => self.handle_outside(*event),
            Event::Inside(event) => self.handle_inside(node, *event),
            Event::Input { lane, input } => self.deliver(at(lane), input),
            Event::Turn { lane, due } => self.turn(at(lane), due),
            Event::ClockWake { due } => self.wake_clock(node, due),
            Event::TimeQuestion { master, question, back } => {
                self.answer_time_question(node, master, &question, back);
            }
            Event::Time { master, answer } => self.take_time_answer(node, master, &answer),
            Event::Written { lane, number, serial } => {
                state.disk.write_through(serial);
                self.advance_mark(node);
                self.deliver(at(lane), Input::Persisted { batch: number });
            }
            Event::Saved(book) => {
                book.finish_checkpoint();
                self.count("checkpoints finished");
            }
            Event::Store(step) => self.step_store(node, step),
            Event::Fetch { lane, group, from } => self.fetch(at(lane), group, from),
            Event::Piece { lane, round } => self.take_piece(at(lane), *round),
        }
    }

    fn schedule(&mut self, at: Timestamp, node: NodeId, event: Event) {
        self.queue.push(at, (node, None, event));
    }

    /// Schedules an event that is void once `node` has crashed.
    fn schedule_for(&mut self, node: NodeId, at: Timestamp, event: Event) {
        self.queue.push(at, (node, Some(self.nodes[usize::from(node)].life), event));
    }

    pub fn set_wan_delay(&mut self, delay: Span) {
        self.shape.wan_delay = delay;
    }

    fn lan_delay(&mut self) -> Span {
        self.shape.lan_delay + self.dice.up_to(self.shape.lan_delay)
    }

    fn delay_between(&mut self, from: NodeId, to: NodeId) -> Span {
        let region = |node: NodeId| self.topology.nodes[usize::from(node)].region;
        match (from == to, region(from) == region(to)) {
            (true, _) => micros(2),
            (false, true) => self.lan_delay() + self.sick_delay(from, to),
            (false, false) => self.lan_delay() + self.sick_delay(from, to) + self.shape.wan_delay,
        }
    }

    pub(crate) fn nodes_on_machine_of(&self, node: NodeId) -> Vec<NodeId> {
        self.node_ids().filter(|&it| self.machine_of(it) == self.machine_of(node)).collect()
    }

    fn object(&mut self, check: Check, what: String) {
        self.violation.get_or_insert(Violation { check, what });
    }

    pub(crate) fn count(&mut self, path: &'static str) {
        *self.coverage.entry(path).or_default() += 1;
    }

    /// How often each path was taken, in the engines of every life and in the world itself.
    pub fn coverage(&self) -> BTreeMap<&'static str, u64> {
        let mut coverage = self.coverage.clone();
        let lanes = self.nodes.iter().flat_map(|node| &node.process).flat_map(|it| &it.lanes);
        for (name, count) in lanes.flat_map(|lane| lane.engine.status().counters) {
            let total = coverage.entry(name).or_default();
            *total = total.saturating_add(count);
        }
        for (path, times) in
            self.nodes.iter().flat_map(|it| it.disk.real()).flat_map(|it| it.coverage())
        {
            *coverage.entry(path).or_default() += times;
        }
        coverage.insert("turns", self.turns);
        coverage
    }

    /// How many pairs of nodes would have needed a connection of their own, in a cluster with relays.
    pub fn direct_links(&self) -> usize {
        self.direct_links.len()
    }

    /// A hash of every message and of when each reply left. Two runs that share it were the same.
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }
}
