//! Tells the store where the archive is, and what has grown old enough for it.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_backup::{Archive, Key, Location};
use meridian_engine::{GroupStatus, Role};
use meridian_model::{Format, GroupId, GroupPlacement, NodeId, Topology};
use meridian_store::{ArchiveHealth, ObjectStore, Peers, STORED_CHUNK_BYTES};
use meridian_time::{Span, Timestamp};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::Node;

const PERIOD: Duration = Duration::from_secs(1);
/// Each try reads and seals a part of every book that is due.
const PERIOD_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// In earlier formats no node answers questions about the archive, so it is only read.
const FIRST_FORMAT: Format = 27;

/// It keeps the disks from growing. It is off unless asked for, since it needs an object store, and makes
/// old history slower to read. Turn it on if history will outgrow the disks. See `journal/archive.md`.
pub struct ArchiveOptions {
    pub location: Location,
    pub key: Option<Key>,
    /// Without one, the node only reads the archive.
    pub age: Option<Span>,
}

struct Objects(Archive);

impl ObjectStore for Objects {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.put(name, bytes)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.0.get(name, range)
    }
}

struct Cluster {
    node: Arc<Node>,
    /// Of the last epoch that was asked about.
    topology: Mutex<Topology>,
    /// For the timers of a survey.
    runtime: Runtime,
}

impl Cluster {
    fn placement(&self, group: GroupId) -> GroupPlacement {
        let (mut topology, file) = (self.topology.lock(), self.node.cluster.load());
        if topology.epoch != file.epoch {
            *topology = file.topology();
        }
        topology.placement[group as usize].clone()
    }
}

impl Peers for Cluster {
    fn me(&self) -> NodeId {
        self.node.id
    }

    fn wanted(&self, group: GroupId) -> Vec<NodeId> {
        self.placement(group).wanted
    }

    fn has_moved(&self, group: GroupId) -> bool {
        !self.placement(group).former.is_empty()
    }

    fn holders(&self, group: GroupId) -> Vec<NodeId> {
        self.placement(group).holders().collect()
    }

    fn voters(&self, group: GroupId) -> Option<Vec<NodeId>> {
        let survey = self.runtime.block_on(self.node.recent_survey());
        voters_in_service(self.node.id, survey.groups().find(|it| it.group == group)?)
    }

    fn ask(&self, node: NodeId, question: &[u8]) -> io::Result<Vec<u8>> {
        self.node.transport.ask_about_archive(node, question)
    }
}

/// See [`Peers::voters`].
pub fn voters_in_service(me: NodeId, replica: &GroupStatus) -> Option<Vec<NodeId>> {
    let serves = matches!(replica.role, Role::Follower | Role::Leader)
        && replica.voters.contains(&me)
        && !replica.is_stalled
        && !replica.is_disputed;
    serves.then(|| replica.voters.clone())
}

/// Whether nodes keep their own copies of its objects.
pub fn tends_archive(format: Format) -> bool {
    format >= FIRST_FORMAT
}

impl Node {
    pub(crate) fn archive_health(&self) -> ArchiveHealth {
        let is_tended = tends_archive(self.cluster.load().format());
        if is_tended { self.store.archive_health() } else { ArchiveHealth::default() }
    }
}

/// Up to when history may leave the disk, if any may.
pub fn archived_until(format: Format, past: Timestamp, age: Span) -> Option<Timestamp> {
    tends_archive(format).then(|| past - age)
}

pub(crate) fn start(node: &Arc<Node>, options: ArchiveOptions) -> io::Result<()> {
    let ArchiveOptions { location, key, age } = options;
    let archive = Archive::new(location, key, &node.cluster.load().id, STORED_CHUNK_BYTES)?;
    let cluster = Cluster {
        node: node.clone(),
        topology: node.cluster.load().topology().into(),
        runtime: Builder::new_current_thread().enable_time().build()?,
    };
    node.store.use_archive(Arc::new(Objects(archive)), Arc::new(cluster))?;
    if !tends_archive(node.cluster.load().format()) {
        tracing::warn!("the archive is only read until `meridian upgrade finalize`");
    }
    let node = node.clone();
    let keep_archiving = move || {
        let mut next_try = Instant::now();
        loop {
            let (failures, now) = (node.store.stats().archive_failures, Instant::now());
            let (format, past) = (node.cluster.load().format(), node.lanes.proved_past().time);
            if tends_archive(format) {
                node.store.tend_archive();
            }
            let until =
                age.filter(|_| now >= next_try).and_then(|age| archived_until(format, past, age));
            until.inspect(|&until| node.store.archive_until(until));
            std::thread::sleep(PERIOD);
            if until.is_some() && node.store.stats().archive_failures > failures {
                next_try = now + PERIOD_AFTER_FAILURE;
            }
        }
    };
    std::thread::Builder::new().name("archive".into()).spawn(keep_archiving).map(drop)
}
