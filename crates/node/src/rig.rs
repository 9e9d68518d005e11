//! A cluster for the meter: the nodes' own streams, lanes and stores, on one thread and in simulated time.
//!
//! Time moves in steps. A frame arrives in the step after it was sent, and a sync takes a fixed time.
//! Nothing else takes any time, and the lanes are told a fixed load, so every run does the same work.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::bail;
use bytes::Bytes;
use futures_util::FutureExt;
use meridian_engine::{Config, Engine, Limits, Load, ProvedPast, Reading, RollbackEvidence};
use meridian_model::{CommitWait, Endpoint, GroupId, NodeId, Reply, Request, Topology};
use meridian_store::{Book, Disk, Job, Label, Options, Stats, Store, linux_without_threads};
use meridian_time::{Interval, Monotonic, Span, Timestamp};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::crew::{Crew, Work};
use crate::lane::{Common, Driver, Lanes, Submission, World};
use crate::pace::SharedPeriod;
use crate::peers::Outgoing;
use crate::service::rig::Stream;

pub const EPOCH: Timestamp = Timestamp::from_nanos(1 << 60);
const SYNC: Span = Span::from_micros(250);
const STEP_MIN: Span = Span::from_micros(50);
const INTERVAL_WIDTH: Span = Span::from_micros(200);

/// Totals over all nodes since the start.
#[derive(Clone, Default)]
pub struct Totals {
    /// Between nodes.
    pub frames: u64,
    pub frame_bytes: u64,
    /// Steps in which a node turned any lane.
    pub wake_ups: u64,
    pub stores: Vec<Stats>,
    /// The engines' counters.
    pub counters: BTreeMap<&'static str, u64>,
}

#[derive(Default)]
struct Scene {
    elapsed: Span,
    load: Load,
    in_flight: Vec<(Endpoint, Endpoint, Vec<u8>)>,
}

struct Simulated {
    node: NodeId,
    scene: Arc<Mutex<Scene>>,
    /// It is before every request's arrival, so the meter's own slowness counts as no wait.
    origin: Instant,
}

impl World for Simulated {
    fn read(&self, _: Load) -> (Instant, Reading) {
        let Scene { elapsed, load, .. } = *self.scene.lock();
        let earliest = EPOCH + elapsed;
        let interval = Ok(Interval { earliest, latest: earliest + INTERVAL_WIDTH });
        let (counter, checked_at) = (Monotonic::ZERO + elapsed, Monotonic::ZERO);
        (
            self.origin,
            Reading {
                counter,
                interval,
                cover: None,
                regions: Default::default(),
                checked_at,
                load,
            },
        )
    }

    fn resync_clock(&self) {}

    fn check_clock(&self) {}

    fn rollback_evidence(&self) -> RollbackEvidence {
        RollbackEvidence { newest_epoch: Some(0), ..RollbackEvidence::default() }
    }

    fn synced(&self) {}

    fn send(&self, lane: u16, frames: &mut [Outgoing]) {
        let from = Endpoint { node: self.node, lane };
        self.scene.lock().in_flight.extend(frames.iter().map(|it| (from, it.to, it.frame.clone())));
    }

    fn send_held(&self) {}

    fn count_drop(&self) {
        panic!("a frame was dropped");
    }

    fn fetch(&self, group: GroupId, _: NodeId, _: Box<dyn FnOnce(Option<Book>) + Send>) {
        panic!("a replica of group {group} fell behind");
    }
}

struct Node {
    crew: Arc<Crew>,
    lanes: Arc<Lanes>,
    /// Each with when it is due.
    drivers: Vec<(Driver, Instant)>,
    store: Store,
    /// When the log may next end a sync.
    sync_at: Span,
    stream: Stream,
}

pub struct Rig {
    nodes: Vec<Node>,
    scene: Arc<Mutex<Scene>>,
    origin: Instant,
    totals: Totals,
    runtime: Runtime,
}

impl Rig {
    pub fn start(folder: &Path, topology: Topology, limits: Limits) -> anyhow::Result<Self> {
        let (topology, runtime) =
            (Arc::new(topology), Builder::new_current_thread().enable_all().build()?);
        let (scene, origin) = (Arc::<Mutex<Scene>>::default(), Instant::now());
        let start = |node: NodeId| {
            let (host, folder) = (linux_without_threads(), folder.join(node.to_string()));
            let label = Label { cluster: "rig".into(), node, shape: String::new() };
            let founding = Engine::<Disk>::founding_writes(&topology, node);
            Store::create_on(host.clone(), &folder, &label, founding)?;
            let (store, mut stored) = Store::open_on(host, &folder, &label, Options::default())?;
            let count = topology.nodes[usize::from(node)].lanes;
            let crew = Arc::new(Crew::new(count.into()));
            let lanes =
                Arc::new(Lanes::new(node, topology.clone(), crew.clone(), SharedPeriod::default()));
            let common = Common {
                lanes: lanes.clone(),
                store: store.clone(),
                world: Arc::new(Simulated { node, scene: scene.clone(), origin }),
                past: ProvedPast::default(),
                nonces: None,
            };
            let drive = |lane| {
                let me = Endpoint { node, lane };
                let own = stored.extract_if(.., |it| topology.endpoint(node, it.group) == me);
                let config = Config {
                    me,
                    topology: topology.clone(),
                    commit_wait: CommitWait::TwoClocks,
                    limits,
                    seed: (node * count + lane).into(),
                    mark_id: 1,
                    has_forked: false,
                };
                (Driver::new(common.clone(), config, own.collect()), origin)
            };
            let drivers = (0..count).map(drive).collect();
            let stream = runtime.block_on(Stream::open(lanes.clone(), &store))?;
            anyhow::Ok(Node { crew, lanes, drivers, store, sync_at: Span::ZERO, stream })
        };
        let nodes = (0..topology.nodes.len() as NodeId).map(start).collect::<Result<_, _>>()?;
        Ok(Self { nodes, scene, origin, totals: Totals::default(), runtime })
    }

    pub fn elapsed(&self) -> Span {
        self.scene.lock().elapsed
    }

    pub fn set_load(&self, load: Load) {
        self.scene.lock().load = load;
    }

    /// `messages` are those of an `Exchange` call.
    pub fn send(&self, node: NodeId, messages: Bytes) {
        self.nodes[usize::from(node)].stream.send(messages);
    }

    /// Takes steps until it is answered.
    pub fn ask(&mut self, node: NodeId, request: Request) -> anyhow::Result<Reply> {
        let lanes = &self.nodes[usize::from(node)].lanes;
        let lane = lanes.of_request(&request);
        let (submission, mut reply) = Submission::one(request);
        lanes.submit(lane, submission);
        loop {
            self.step(|_| {})?;
            match (&mut reply).now_or_never().transpose()? {
                Some(Reply::Failed(failure)) => bail!(failure),
                Some(reply) => return Ok(reply),
                None => {}
            }
        }
    }

    /// Gives `answered` the messages that the streams send meanwhile.
    pub fn step(&mut self, mut answered: impl FnMut(Bytes)) -> anyhow::Result<()> {
        let _context = self.runtime.enter();
        let mut scene = self.scene.lock();
        scene.elapsed += self.nodes[0].lanes.period.get().pace().max(STEP_MIN);
        for (from, to, frame) in scene.in_flight.drain(..) {
            assert!(self.nodes[usize::from(to.node)].lanes.frame(from, to.lane, &frame, false));
            self.totals.frames += 1;
            self.totals.frame_bytes += frame.len() as u64;
        }
        let elapsed = scene.elapsed;
        drop(scene);
        for node in &mut self.nodes {
            if elapsed >= node.sync_at && node.store.step_log() {
                node.sync_at = elapsed + SYNC + node.lanes.period.get().sync_wait();
            }
            while let Some(messages) = node.stream.poll()? {
                answered(messages);
            }
            self.totals.wake_ups += u64::from(node.round(self.origin + elapsed.to_duration()));
            for job in Job::ALL {
                while node.store.has_queued(job) {
                    node.store.step(job);
                }
            }
        }
        Ok(())
    }

    pub fn totals(&self) -> Totals {
        let mut totals = self.totals.clone();
        let drivers = self.nodes.iter().flat_map(|node| &node.drivers);
        for (name, count) in drivers.flat_map(|(driver, _)| driver.status().counters) {
            *totals.counters.entry(name).or_default() += count;
        }
        totals.stores = self.nodes.iter().map(|node| node.store.stats()).collect();
        totals
    }
}

impl Node {
    /// Returns whether any lane had a turn.
    fn round(&mut self, now: Instant) -> bool {
        let mut has_turned = false;
        for _ in 0..crate::crew::PASSES {
            for (lane, (driver, due)) in self.drivers.iter_mut().enumerate() {
                if self.crew.take_summons(lane) || *due <= now {
                    (*due, has_turned) = (driver.turn(now), true);
                }
            }
        }
        if has_turned {
            self.drivers.iter_mut().for_each(|(driver, _)| driver.flush());
        }
        has_turned
    }
}
