//! Which nodes any lane has had a frame from between two moments.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use meridian_model::NodeId;

/// A count for every possible [`NodeId`].
pub struct Heard(Box<[AtomicU32]>);

impl Default for Heard {
    fn default() -> Self {
        Self((0..=NodeId::MAX).map(|_| AtomicU32::new(0)).collect())
    }
}

impl Heard {
    /// Only a change matters, so two threads may count as one.
    pub fn note(&self, from: NodeId) {
        let count = &self.0[usize::from(from)];
        count.store(count.load(Relaxed).wrapping_add(1), Relaxed);
    }

    /// What it returns says how many of the nodes have been heard since.
    pub fn watch(&self, nodes: &[NodeId]) -> impl Fn() -> usize + use<'_> {
        let count = |node: NodeId| self.0[usize::from(node)].load(Relaxed);
        let before = Vec::from_iter(nodes.iter().map(|&node| (node, count(node))));
        move || before.iter().filter(|it| count(it.0) != it.1).count()
    }
}
