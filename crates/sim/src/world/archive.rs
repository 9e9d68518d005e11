//! The archive's object store, and what goes wrong with it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use meridian_engine::GroupStatus;
use meridian_model::{GroupId, GroupPlacement, NodeId, Topology};
use meridian_node::policy::voters_in_service;
use meridian_store::{ObjectStore, Peers, Store};
use meridian_time::{Span, Timestamp};
use parking_lot::Mutex;

use super::World;
use crate::dice::Dice;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// No call returns.
    Hung,
    Down,
    /// Half of the calls fail. A write may have taken effect.
    Flaky,
    /// Half of the calls succeed with the wrong bytes: altered, cut short, or another object's.
    Lying,
}

impl ArchiveFault {
    pub const ALL: [Self; 4] = [Self::Hung, Self::Down, Self::Flaky, Self::Lying];
}

#[derive(Default)]
struct Contents {
    objects: BTreeMap<String, Vec<u8>>,
    fault: Option<(ArchiveFault, Dice)>,
    /// The node that is at work, and the one that wrote each object.
    writer: NodeId,
    writers: BTreeMap<String, NodeId>,
    /// Each of its calls times out.
    cut_off: Option<NodeId>,
}

#[derive(Default)]
pub struct Bucket(Mutex<Contents>, Mutex<Surroundings>);

#[derive(Default)]
struct Surroundings {
    topology: Option<Arc<Topology>>,
    /// During a step of one node's uploads or fetches: that node and those within its reach, with their replicas.
    nodes: BTreeMap<NodeId, (Store, Vec<GroupStatus>)>,
}

struct Member(NodeId, Arc<Bucket>);

impl Member {
    fn placement(&self, group: GroupId) -> GroupPlacement {
        self.1.1.lock().topology.as_ref().expect("it is connected").placement[group as usize]
            .clone()
    }

    fn bucket(&self) -> io::Result<&Bucket> {
        let is_reached = self.1.0.lock().cut_off != Some(self.0);
        is_reached.then_some(&*self.1).ok_or(io::ErrorKind::TimedOut.into())
    }
}

impl ObjectStore for Member {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.bucket()?.put(name, bytes)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.bucket()?.get(name, range)
    }
}

impl Peers for Member {
    fn me(&self) -> NodeId {
        self.0
    }

    fn wanted(&self, group: GroupId) -> Vec<NodeId> {
        self.placement(group).wanted
    }

    fn holders(&self, group: GroupId) -> Vec<NodeId> {
        self.placement(group).holders().collect()
    }

    fn voters(&self, group: GroupId) -> Option<Vec<NodeId>> {
        let nodes = &self.1.1.lock().nodes;
        voters_in_service(self.0, nodes.get(&self.0)?.1.iter().find(|it| it.group == group)?)
    }

    fn ask(&self, node: NodeId, question: &[u8]) -> io::Result<Vec<u8>> {
        let store = self.1.1.lock().nodes.get(&node).map(|it| it.0.clone());
        store.ok_or(io::ErrorKind::HostUnreachable)?.answer(question)
    }
}

impl Contents {
    /// What becomes of these bytes on their way in or out, and whether the call reports success.
    fn pass(&mut self, mut bytes: Vec<u8>) -> (Option<Vec<u8>>, bool) {
        let Some((fault, dice)) = &mut self.fault else { return (Some(bytes), true) };
        match fault {
            ArchiveFault::Hung | ArchiveFault::Down => (None, false),
            _ if dice.percent(50) => (Some(bytes), true),
            ArchiveFault::Flaky => (dice.percent(50).then_some(bytes), false),
            ArchiveFault::Lying => {
                let (at, other) = (dice.below(bytes.len()), dice.below(self.objects.len() + 1));
                match dice.below(3) {
                    0 => bytes[at] ^= 1 << dice.below(8),
                    1 => bytes.truncate(at),
                    _ => return (self.objects.values().nth(other).cloned(), true),
                }
                (Some(bytes), true)
            }
        }
    }
}

impl ObjectStore for Bucket {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut contents = self.0.lock();
        let (stored, succeeds) = contents.pass(bytes.into());
        contents.objects.extend(stored.map(|bytes| (name.into(), bytes)));
        let writer = contents.writer;
        contents.writers.insert(name.into(), writer);
        succeeds.then_some(()).ok_or(io::ErrorKind::TimedOut.into())
    }

    fn get(&self, name: &str, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
        let mut contents = self.0.lock();
        let stored = contents.objects.get(name).and_then(|it| it.get(start as usize..end as usize));
        let stored = stored.ok_or(io::ErrorKind::NotFound)?.to_vec();
        let (read, succeeds) = contents.pass(stored);
        read.filter(|_| succeeds).ok_or(io::ErrorKind::NotFound.into())
    }
}

pub(super) struct Archive {
    pub bucket: Arc<Bucket>,
    age: Span,
    /// The longest that an upload or a fetch takes.
    pub delay: Span,
    fault_until: Timestamp,
    pub hung_until: Timestamp,
}

impl World {
    /// For all nodes. It empties the bucket.
    pub fn turn_on_archive(&mut self, bucket: Arc<Bucket>, age: Span, delay: Span) {
        *bucket.0.lock() = Contents::default();
        let (fault_until, hung_until) = (self.now, self.now);
        self.archive = Some(Archive { bucket, age, delay, fault_until, hung_until });
    }

    /// It replaces any earlier fault.
    pub fn fail_archive(&mut self, fault: ArchiveFault, length: Span) {
        self.narrate(format_args!("the object store is {fault:?} for {length}"));
        let archive = self.archive.as_mut().expect("the archive is on");
        archive.bucket.0.lock().fault = Some((fault, Dice::new(self.disk_dice.seed())));
        archive.fault_until = self.now + length;
        archive.hung_until = if fault == ArchiveFault::Hung { self.now + length } else { self.now };
    }

    /// That node alone does not reach the store, until the next call.
    pub fn cut_off_from_archive(&mut self, node: Option<NodeId>) {
        self.narrate(format_args!("the object store is out of reach of {node:?}"));
        self.archive.as_ref().expect("the archive is on").bucket.0.lock().cut_off = node;
    }

    /// Before anything that may use the node's store.
    pub(super) fn connect_archive(&self, node: NodeId) {
        let Some((archive, store)) = self.archive.as_ref().zip(self.real_store(node)) else {
            return;
        };
        archive.bucket.0.lock().fault.take_if(|_| self.now >= archive.fault_until);
        archive.bucket.1.lock().topology = Some(self.topology.clone());
        let member = || Member(node, archive.bucket.clone());
        store.use_archive(Arc::new(member()), member());
    }

    /// Lets the node's store ask questions of the others while it works.
    pub(super) fn among_peers<T>(&self, me: NodeId, work: impl FnOnce() -> T) -> T {
        let Some(archive) = &self.archive else { return work() };
        let is_cut =
            |node| [(me, node), (node, me)].iter().any(|&it| self.network.is_cut(it, self.now));
        let answers = |&node: &NodeId| {
            node == me || self.is_running(node) && !self.are_strangers(node, me) && !is_cut(node)
        };
        let find = |node| {
            Some((node, (self.real_store(node)?.running()?.store.clone(), self.replicas_on(node))))
        };
        archive.bucket.1.lock().nodes = self.node_ids().filter(answers).filter_map(find).collect();
        archive.bucket.0.lock().writer = me;
        let done = work();
        archive.bucket.1.lock().nodes.clear();
        done
    }

    /// The names of all that is in the store.
    pub fn archived_objects(&self) -> Vec<String> {
        let archive = self.archive.as_ref().expect("the archive is on");
        archive.bucket.0.lock().objects.keys().cloned().collect()
    }

    pub fn writer_of_object(&self, name: &str) -> NodeId {
        self.archive.as_ref().expect("the archive is on").bucket.0.lock().writers[name]
    }

    /// Deletes one of those.
    pub fn lose_object(&mut self, name: &str) {
        self.narrate(format_args!("the object store loses {name}"));
        self.archive.as_ref().expect("the archive is on").bucket.0.lock().objects.remove(name);
    }

    /// What the daemon's `archive` thread does.
    pub(super) fn archive_old_history(&self, node: NodeId) {
        let Some(archive) = &self.archive else { return };
        let Some(running) = self.real_store(node).and_then(|it| it.running()) else { return };
        running.store.tend_archive();
        running.store.archive_until(self.now - archive.age);
    }
}
