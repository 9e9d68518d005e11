//! An object store in memory, and the nodes that share it. The crate's unit tests include this file too.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use meridian_model::{GroupId, NodeId};
use parking_lot::Mutex;

use super::{ObjectStore, Peers, Store};

#[derive(Default)]
pub struct Bucket {
    pub objects: Mutex<BTreeMap<String, Vec<u8>>>,
    /// It flips a bit in what is written under a name that ends so, and reports success.
    pub spoils: Mutex<Option<&'static str>>,
    /// Reads of these get no answer until they are written again.
    pub silent: Mutex<Vec<String>>,
    /// No read gets an answer.
    pub is_out_of_reach: AtomicBool,
}

impl ObjectStore for Bucket {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.silent.lock().retain(|it| it != name);
        let mut bytes = bytes.to_vec();
        bytes[0] ^= u8::from(self.spoils.lock().is_some_and(|ending| name.ends_with(ending)));
        self.objects.lock().insert(name.into(), bytes);
        Ok(())
    }

    fn get(&self, name: &str, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
        if self.is_out_of_reach.load(SeqCst) || self.silent.lock().iter().any(|it| it == name) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let objects = self.objects.lock();
        let bytes = objects.get(name).and_then(|it| it.get(start as usize..end as usize));
        Ok(bytes.ok_or(io::ErrorKind::NotFound)?.into())
    }
}

/// The nodes that answer.
pub type Network = Mutex<BTreeMap<NodeId, Store>>;

/// One of so many nodes, which all vote.
pub struct Member {
    pub me: NodeId,
    pub nodes: NodeId,
    pub network: Weak<Network>,
    /// One more node is to take the last one's place.
    pub is_moving: Arc<AtomicBool>,
}

impl Member {
    pub fn alone() -> Arc<Self> {
        Arc::new(Self { me: 0, nodes: 1, network: Weak::new(), is_moving: Arc::default() })
    }
}

impl Peers for Member {
    fn me(&self) -> NodeId {
        self.me
    }

    fn wanted(&self, _: GroupId) -> Vec<NodeId> {
        let last = self.nodes - NodeId::from(!self.is_moving.load(SeqCst));
        (0..self.nodes - 1).chain([last]).collect()
    }

    fn holders(&self, _: GroupId) -> Vec<NodeId> {
        (0..self.nodes).collect()
    }

    fn voters(&self, group: GroupId) -> Option<Vec<NodeId>> {
        Some(self.holders(group))
    }

    fn ask(&self, node: NodeId, question: &[u8]) -> io::Result<Vec<u8>> {
        let network = self.network.upgrade().ok_or(io::ErrorKind::NotConnected)?;
        // Under the lock, so that no store is closed by a thread of another.
        network.lock().get(&node).ok_or(io::ErrorKind::NotConnected)?.answer(question)
    }
}
