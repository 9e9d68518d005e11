//! The mark in a machine's memory, by which a node proves after a restart that its disk is not old.

use std::collections::BTreeMap;

use meridian_engine::KeptNonces;
use meridian_engine::RollbackEvidence;
use meridian_model::{Endpoint, NodeId};
use meridian_store::{Epochs, Mark, Rememberers, RestoreRecord, Unproved};
use meridian_time::{Generation, Span};

use super::World;
use super::node::Process;
use crate::Safeguard;

/// By lane and peer. They last as a mark does.
pub type Nonces = BTreeMap<(u16, Endpoint), KeptNonces>;

/// What a snapshot of the whole machine has besides the disk.
#[derive(Clone)]
pub struct Memory {
    mark: Option<Mark>,
    nonces: Nonces,
    generation: Generation,
}

impl World {
    /// Masters are on machines of their own.
    pub(super) fn rememberers(&self) -> Rememberers {
        let masters = if self.shape.stock_masters { 0 } else { self.shape.masters() };
        Rememberers::new((0..masters).map(|it| it.to_string()).collect())
    }

    /// Of a node that has this epoch.
    pub(super) fn epochs(&self, newest: u32) -> Epochs {
        Epochs { newest, write_off: self.file.last_write_off(newest) }
    }

    /// The mark of the process that is starting.
    pub(super) fn take_mark(&mut self, id: NodeId) -> Mark {
        let node = &mut self.nodes[usize::from(id)];
        // Never the same twice, as the kernel's randomness would be.
        node.draws += 1;
        let (found, random, generation) = (node.mark.take(), node.draws, node.generation);
        let store = self.real_store(id).and_then(|it| it.running()).map(|it| &it.store);
        let has_the_log = |position| {
            store.is_none_or(|it| it.log_had_reached(position))
                || self.options.without == Some(Safeguard::MarkLog)
        };
        let log = store.map(|it| it.log_position()).unwrap_or_default();
        store.inspect(|it| it.keep_log_from(log));
        let before = found.as_ref().map_or(generation, |it| it.generation);
        match Mark::judge(found, generation, self.is_restore_recorded(id), has_the_log) {
            Ok(mark) => Mark { log, ..mark },
            // The daemon does not start then, and so leaves the old generation for its next start to find.
            Err(Unproved::Restored) if !self.change_record(id, RestoreRecord::write) => {
                Mark::new(random, before, log)
            }
            Err(Unproved::ShortLog) => {
                self.change_record(id, RestoreRecord::write_incomplete);
                Mark::new(random, generation, log)
            }
            Err(_) => Mark::new(random, generation, log),
        }
    }

    /// Those of the process that is starting. After a reboot it has only what it had heard.
    pub(super) fn check_nonces(&mut self, id: NodeId) -> Nonces {
        let node = &mut self.nodes[usize::from(id)];
        let mut nonces = std::mem::take(&mut node.nonces);
        if nonces.is_empty() {
            nonces = node.copied_tokens.0.clone();
            nonces.values_mut().for_each(|it| it.mark_id = 0);
        }
        nonces
    }

    fn copy_nonces_if_due(&mut self, id: NodeId) {
        let node = &mut self.nodes[usize::from(id)];
        if self.now >= node.copied_tokens.1.max(node.disk_stalled_until)
            && let Some(process) = &node.process
        {
            node.copied_tokens = (process.nonces.clone(), self.now + Span::from_secs(1));
        }
    }

    /// The driver's duties before a turn.
    pub(super) fn serve_mark(&mut self, me: Endpoint) {
        self.copy_nonces_if_due(me.node);
        self.advance_mark(me.node);
        self.remind_masters(me.node);
        let is_restored = self.is_restore_recorded(me.node);
        let may_lack_writes = self.may_lack_writes(me.node);
        let Process { remembered, lanes, .. } = self.process(me.node);
        lanes[usize::from(me.lane)].engine.set_rollback_evidence(RollbackEvidence {
            may_lack_writes,
            ..remembered.rollback_evidence(is_restored)
        });
    }

    pub(super) fn advance_mark(&mut self, node: NodeId) {
        if let Some(running) = self.real_store(node).and_then(|it| it.running()) {
            let position = running.store.log_position();
            running.store.keep_log_from(position);
            self.process(node).mark.log = position;
        }
    }

    pub(super) fn memory(&self, id: NodeId) -> Memory {
        let node = &self.nodes[usize::from(id)];
        let mark = node.process.as_ref().map(|it| &it.mark).or(node.mark.as_ref()).cloned();
        let nonces = node.process.as_ref().map_or(&node.nonces, |it| &it.nonces).clone();
        Memory { mark, nonces, generation: self.generation(id) }
    }

    /// Its process is about to end, and its machine stays up.
    pub(super) fn leave_mark(&mut self, node: NodeId) {
        let (Memory { mark, nonces, .. }, node) =
            (self.memory(node), &mut self.nodes[usize::from(node)]);
        (node.mark, node.nonces) = (mark, nonces);
    }

    pub(super) fn restore_memory(&mut self, node: NodeId, memory: Memory) {
        self.signal_restore(node, memory.generation);
        self.count("machines restored from a snapshot");
        let node = &mut self.nodes[usize::from(node)];
        (node.mark, node.nonces) = (memory.mark, memory.nonces);
    }
}
