//! The rest of a node, for a world in which work takes time: its threads, and the cores they share.
//!
//! A thread does one job at a time, on one core, and is not interrupted. The job runs the shipped
//! logic at its start, is charged [`Costs`] for what that did, and shows its results as they are
//! paid for. Threads take the cores in the order in which they asked. So queues, batches and
//! overload come about by themselves, and replay from the seed.
//!
//! | thread | its job |
//! |---|---|
//! | `peers` | read the packets that have come, relay what is for others, and write to each link |
//! | `peers` or a hand, as `crew` plans | one turn of an engine: see `lanes` |
//! | `log` | write what the lanes have handed over, and sync it. One sync is under way at a time |
//! | `api` | deal clients' batches to the lanes, and pack the replies |
//! | `client` | one turn of the Rust client's dispatcher |

mod api;
mod client;
mod crew;
mod hardware;
mod lanes;
mod log;
mod peers;
mod tokens;

use std::collections::VecDeque;
use std::ops::Range;

use meridian_engine::{Effect, RequestTime};
use meridian_model::{Endpoint, NodeId, Request};
use meridian_node::policy::Pacer;
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use super::{Event, World};
pub use api::Caller;
pub use client::{Client, Tag};
pub use hardware::{Costs, Hardware};
pub use log::Write;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Thread {
    Hand(NodeId, u16),
    Peers(NodeId),
    Log(NodeId),
    Saver(NodeId),
    Api(NodeId, u16),
    Client(usize),
}

/// What happens outside any process, and so whatever has become of it.
pub enum Outside {
    Awake(Thread),
    Done(Thread),
    /// Busy loops give back the core that they took from that thread.
    Yielded(Thread),
    Packet {
        from: NodeId,
        to: NodeId,
        packet: peers::Packet,
    },
    ToNode(api::Stream, api::ToNode),
    ToClient(api::Stream, meridian_client::Event),
    ClientTimer {
        client: usize,
        due: Timestamp,
    },
}

/// What happens within a process, and is void once that has crashed.
pub enum Inside {
    Turned { lane: u16, effects: Vec<Effect> },
    Synced(Vec<log::Write>),
    LinkTick,
    LinkDue(NodeId),
    Request { lane: u16, caller: Caller, request: Request, time: RequestTime },
}

/// The state of a process beside its engines.
#[derive(Default)]
pub struct Daemon {
    pub crew: crew::Crew,
    peers: peers::Peers,
    log: log::Log,
    api: api::Api,
}

#[derive(Default)]
pub struct Scheduler {
    hosts: FxHashMap<Host, Cores>,
    threads: FxHashMap<Thread, ThreadState>,
    /// When a neighbour takes the nodes' cores, and how many times as long their jobs then last.
    hiccups: Vec<(Range<Timestamp>, f64)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Host {
    OfNodes(u16),
    OfClient(usize),
}

#[derive(Default)]
struct Cores {
    in_use: u16,
    waiting: VecDeque<Thread>,
}

#[derive(Default)]
struct ThreadState {
    /// It is waking, waiting for a core, or running.
    is_active: bool,
    /// Its next job also pays for waking it.
    has_slept: bool,
    /// Since when it could have run.
    ready_at: Timestamp,
    /// The next step of a round of its lanes, and when the round began.
    round: Option<(u16, Timestamp)>,
    has_done_sockets: bool,
    pacer: Pacer,
    busy: Span,
}

impl World {
    /// For that time every job of a node keeps its core `factor` times as long, as on a noisy host.
    pub fn slow_nodes(&mut self, during: Range<Timestamp>, factor: f64) {
        self.scheduler.hiccups.push((during, factor));
    }

    fn hardware(&self) -> Hardware {
        self.shape.hardware.expect("only a world with hardware has threads")
    }

    fn daemon(&mut self, node: NodeId) -> &mut Daemon {
        &mut self.process(node).daemon
    }

    fn thread(&mut self, thread: Thread) -> &mut ThreadState {
        self.scheduler.threads.entry(thread).or_default()
    }

    fn happen(&mut self, at: Timestamp, event: Outside) {
        self.schedule(at, 0, Event::Outside(Box::new(event)));
    }

    fn happen_in(&mut self, node: NodeId, at: Timestamp, event: Inside) {
        self.schedule_for(node, at, Event::Inside(Box::new(event)));
    }

    pub(super) fn handle_outside(&mut self, event: Outside) {
        match event {
            Outside::Awake(thread) => self.ask_for_core(thread),
            Outside::Done(thread) => self.end_job(thread),
            Outside::Yielded(thread) => {
                let host = self.host_of(thread);
                self.scheduler.hosts.entry(host).or_default().in_use -= 1;
                self.fill_cores(host);
            }
            Outside::Packet { from, to, packet } => self.take_packet(from, to, packet),
            Outside::ToNode(stream, message) => self.take_from_client(stream, message),
            Outside::ToClient(stream, event) => self.take_from_node(stream, event),
            Outside::ClientTimer { client, due } => self.ring_client(client, due),
        }
    }

    pub(super) fn handle_inside(&mut self, node: NodeId, event: Inside) {
        match event {
            Inside::Turned { lane, effects } => self.end_lane_job(Endpoint { node, lane }, effects),
            Inside::Synced(writes) => self.end_sync(node, writes),
            Inside::LinkDue(peer) => self.write_to(node, peer),
            Inside::LinkTick => self.tick_links(node),
            Inside::Request { lane, caller, request, time } => {
                self.ask_for(Endpoint { node, lane }, request, time, Some(caller));
            }
        }
    }

    fn wake(&mut self, thread: Thread) {
        if !std::mem::replace(&mut self.thread(thread).is_active, true) {
            let patience = match thread {
                Thread::Log(node) => self.log_patience(node),
                _ => Span::ZERO,
            };
            self.sleep_until(thread, self.now + patience);
        }
    }

    fn sleep_until(&mut self, thread: Thread, until: Timestamp) {
        let state = self.thread(thread);
        (state.has_slept, state.ready_at) = (true, until);
        let at = until + self.dice.up_to(self.shape.wake_delay);
        self.happen(at, Outside::Awake(thread));
    }

    fn host_of(&self, thread: Thread) -> Host {
        let (sharing, regions) = (self.hardware().nodes_per_host, self.shape.regions);
        match thread {
            _ if sharing >= self.shape.nodes => Host::OfNodes(0),
            Thread::Client(client) => Host::OfClient(client),
            _ => {
                let node = thread.node().expect("it is a node's");
                Host::OfNodes(node / regions / sharing * regions + node % regions)
            }
        }
    }

    fn ask_for_core(&mut self, thread: Thread) {
        let host = self.host_of(thread);
        self.scheduler.hosts.entry(host).or_default().waiting.push_back(thread);
        self.fill_cores(host);
    }

    fn end_job(&mut self, thread: Thread) {
        let host = self.host_of(thread);
        self.scheduler.hosts.entry(host).or_default().in_use -= 1;
        let rest = self.rest_after_job(thread);
        if rest > Span::ZERO {
            self.sleep_until(thread, self.now + rest);
        } else if self.has_work(thread) {
            self.thread(thread).ready_at = self.now;
            return self.ask_for_core(thread);
        } else {
            self.thread(thread).is_active = false;
        }
        self.fill_cores(host);
    }

    /// A busy thread sleeps out its pace once it has finished what it began.
    fn rest_after_job(&mut self, thread: Thread) -> Span {
        let Some(node) = thread.node().filter(|&node| self.is_up(node)) else { return Span::ZERO };
        let pace = match thread {
            _ if self.goes_on_with_round(thread, node) => return Span::ZERO,
            Thread::Peers(_)
                if self.daemon(node).peers.has_writes() || self.due_step(thread, 0).is_some() =>
            {
                return Span::ZERO;
            }
            Thread::Peers(_) => self.daemon(node).crew.paced_as().pace().max(self.beat(node)),
            Thread::Hand(..) => self.daemon(node).crew.paced_as().hand_pace(),
            Thread::Api(..) => self.period(node).client_pace(),
            Thread::Log(_) if self.has_work(thread) => return self.log_patience(node),
            Thread::Log(_) | Thread::Saver(_) | Thread::Client(_) => return Span::ZERO,
        };
        let now = (self.now - super::START).to_duration();
        self.thread(thread).pacer.count_turn(now, pace.to_duration()).into()
    }

    fn fill_cores(&mut self, host: Host) {
        let Hardware { cores: count, costs, .. } = self.hardware();
        loop {
            let next = self.scheduler.hosts.get(&host).and_then(|it| it.waiting.front()?.node());
            let count = if next.is_some_and(|node| self.is_crowded(node)) { 1 } else { count };
            let cores = self.scheduler.hosts.entry(host).or_default();
            let Some(thread) = cores.waiting.pop_front_if(|_| cores.in_use < count) else { return };
            let process = thread.node().and_then(|it| self.nodes[usize::from(it)].process.as_ref());
            let paused = process.map(|it| it.paused_until).filter(|&it| it > self.now);
            if let Some(node) = thread.node().filter(|&node| self.is_up(node))
                && let Some(until) = paused.max(self.stopped_until(node))
            {
                let now = self.now;
                self.daemon(node).crew.count_stop(now, until);
                self.sleep_until(thread, until);
                continue;
            }
            if !self.has_work(thread) {
                self.thread(thread).is_active = false;
                continue;
            }
            let has_slept = std::mem::take(&mut self.thread(thread).has_slept);
            let waking = if has_slept { costs.wake } else { Span::ZERO };
            let took = match thread {
                Thread::Hand(node, _) | Thread::Peers(node) => self.run_crew(thread, node, waking),
                Thread::Log(node) => self.run_log(node, waking),
                Thread::Saver(node) => self.run_saver(node, waking),
                Thread::Api(node, index) => self.run_api(node, index, waking),
                Thread::Client(client) => self.run_client(client, waking),
            };
            self.thread(thread).busy += took;
            let stolen = thread.node().map_or(Span::ZERO, |node| self.stolen_after(node, took));
            if let Some(node) = thread.node().filter(|&node| self.is_up(node)) {
                self.daemon(node).crew.count_use(took, stolen);
            }
            self.scheduler.hosts.entry(host).or_default().in_use += 1;
            let hiccup = self.scheduler.hiccups.iter().find(|it| it.0.contains(&self.now));
            let factor = hiccup.filter(|_| thread.node().is_some()).map_or(1.0, |it| it.1);
            let took = Span::from_nanos((took.as_nanos() as f64 * factor) as i64);
            self.happen(self.now + took + stolen, Outside::Done(thread));
            let lost = thread.node().map_or(Span::ZERO, |node| self.loops_after(node, took));
            if lost > Span::ZERO {
                self.scheduler.hosts.entry(host).or_default().in_use += 1;
                self.happen(self.now + took + lost, Outside::Yielded(thread));
            }
        }
    }

    fn has_work(&mut self, thread: Thread) -> bool {
        match thread {
            _ if thread.node().is_some_and(|node| !self.is_up(node)) => false,
            Thread::Peers(node) if self.daemon(node).peers.has_work() => true,
            Thread::Peers(_) | Thread::Hand(..) => self.due_step(thread, 0).is_some(),
            Thread::Log(node) => self.daemon(node).log.has_work(),
            Thread::Saver(node) => self.daemon(node).log.has_much_to_save(),
            Thread::Api(node, index) => self.daemon(node).api.has_work(index),
            Thread::Client(client) => self.clients[client].has_work(),
        }
    }

    /// The time that each thread has spent on a core since the last call.
    pub(crate) fn take_busy_times(&mut self) -> Vec<(Thread, Span)> {
        let threads = self.scheduler.threads.iter_mut();
        threads.map(|(&thread, state)| (thread, std::mem::take(&mut state.busy))).collect()
    }

    fn add_to_count(&mut self, path: &'static str, times: usize) {
        *self.coverage.entry(path).or_default() += times as u64;
    }
}

impl Thread {
    pub fn node(self) -> Option<NodeId> {
        match self {
            Self::Hand(node, _)
            | Self::Peers(node)
            | Self::Log(node)
            | Self::Saver(node)
            | Self::Api(node, _) => Some(node),
            Self::Client(_) => None,
        }
    }
}
