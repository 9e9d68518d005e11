//! The nodes say that one of them has another address than we know. It may have moved, or our file may name a way to it
//! that only we have, such as a forwarded port. So the two are tried in turn, until the one that was told has answered.

use std::collections::BTreeMap;
use std::sync::Arc;

use meridian_api::pb;
use meridian_cluster::Address;
use meridian_model::NodeId;

use super::{Dialer, Known, Target};

pub type Moves = BTreeMap<NodeId, Move>;

pub struct Move {
    own: Arc<Target>,
    told: Arc<Target>,
}

impl Known {
    pub(super) fn note_moves(&mut self, members: &pb::Members) {
        for ((node, target), member) in (0..).zip(&mut self.nodes).zip(&members.nodes) {
            let Ok(address) = member.address.parse::<Address>() else { continue };
            if self.moves.get(&node).is_some_and(|it| it.told.address == address) {
                continue;
            }
            if let Some(earlier) = self.moves.remove(&node) {
                *target = earlier.own;
            }
            if target.address != address {
                let told = Target::new(&member.name, address);
                self.moves.insert(node, Move { own: target.clone(), told });
            }
        }
    }
}

/// One that fails, or is given up, leaves the next to the node's other address.
pub struct Attempt<'a> {
    dialer: &'a Dialer,
    node: NodeId,
    pub(super) target: Arc<Target>,
    has_failed: bool,
}

impl Dialer {
    pub(super) fn attempt(&self, node: NodeId) -> Attempt<'_> {
        Attempt { dialer: self, node, target: self.target(node), has_failed: true }
    }
}

impl Attempt<'_> {
    pub fn goes_on(mut self) {
        self.has_failed = false;
    }

    pub fn has_connected(self) {
        let mut known = self.dialer.known.write().expect("never poisoned");
        if known.moves.get(&self.node).is_some_and(|it| Arc::ptr_eq(&it.told, &self.target)) {
            known.moves.remove(&self.node);
            known.nodes[usize::from(self.node)] = self.target.clone();
        }
        drop(known);
        self.goes_on();
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if !self.has_failed {
            return;
        }
        let Known { nodes, moves, .. } = &mut *self.dialer.known.write().expect("never poisoned");
        if let Some(Move { own, told }) = moves.get(&self.node) {
            let other = if Arc::ptr_eq(own, &self.target) { told } else { own };
            nodes[usize::from(self.node)] = other.clone();
        }
    }
}
