//! Tells the store where the archive is, and what has grown old enough for it.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_backup::{Archive, Key, Location};
use meridian_engine::{GroupStatus, Role};
use meridian_model::{GroupId, GroupPlacement, NodeId, Topology};
use meridian_store::{ObjectStore, Peers, STORED_CHUNK_BYTES};
use meridian_time::Span;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::Node;

const PERIOD: Duration = Duration::from_secs(1);
/// Each try reads and seals a part of every book that is due.
const PERIOD_AFTER_FAILURE: Duration = Duration::from_secs(10);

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

pub(crate) fn start(node: &Arc<Node>, options: ArchiveOptions) -> io::Result<()> {
    let ArchiveOptions { location, key, age } = options;
    let archive = Archive::new(location, key, &node.cluster.load().id, STORED_CHUNK_BYTES)?;
    let cluster = Cluster {
        node: node.clone(),
        topology: node.cluster.load().topology().into(),
        runtime: Builder::new_current_thread().enable_time().build()?,
    };
    node.store.use_archive(Arc::new(Objects(archive)), Arc::new(cluster))?;
    let node = node.clone();
    let keep_archiving = move || {
        let mut next_try = Instant::now();
        loop {
            let (failures, now) = (node.store.stats().archive_failures, Instant::now());
            node.store.tend_archive();
            let past = node.lanes.proved_past().time;
            let until = age.filter(|_| now >= next_try).map(|age| past - age);
            until.inspect(|&until| node.store.archive_until(until));
            std::thread::sleep(PERIOD);
            if until.is_some() && node.store.stats().archive_failures > failures {
                next_try = now + PERIOD_AFTER_FAILURE;
            }
        }
    };
    std::thread::Builder::new().name("archive".into()).spawn(keep_archiving).map(drop)
}
