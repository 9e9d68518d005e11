//! The mark in a machine's memory, by which a node proves after a restart that its disk is not old.

use meridian_model::{Endpoint, NodeId};
use meridian_store::{Mark, Rememberers};
use meridian_time::{Generation, Span};

use super::node::Process;
use super::{Loss, Rehearsal, World};
use crate::dice::millis;
use crate::{Check, Safeguard};

/// The least time for which a machine stands still while it is restored from a snapshot.
const RESTORING: Span = millis(150);

/// What a snapshot of the whole machine has besides the disk.
#[derive(Clone)]
pub struct Memory {
    mark: Option<Mark>,
}

impl World {
    /// Masters are on machines of their own.
    pub(super) fn rememberers(&self) -> Rememberers {
        let masters = if self.shape.stock_masters { 0 } else { 2 * self.shape.liars + 1 };
        Rememberers::new((0..masters).map(|it| it.to_string()).collect(), self.shape.liars)
    }

    /// The mark of the process that is starting.
    pub(super) fn take_mark(&mut self, id: NodeId) -> Mark {
        let node = &mut self.nodes[usize::from(id)];
        // Never the same twice, as the kernel's randomness would be.
        node.draws += 1;
        let (found, random, generation) = (node.mark.take(), node.draws, Generation::default());
        let store = self.real_store(id).and_then(|it| it.running()).map(|it| &it.store);
        let has_the_log = |position| {
            store.is_none_or(|it| it.log_had_reached(position))
                || self.options.without == Some(Safeguard::MarkLog)
        };
        let log = store.map(|it| it.log_position()).unwrap_or_default();
        store.inspect(|it| it.keep_log_from(log));
        match Mark::judge(found, generation, false, has_the_log) {
            Ok(mark) => Mark { log, ..mark },
            Err(_) => Mark::new(random, generation, log),
        }
    }

    /// The driver's duties before a turn.
    pub(super) fn serve_mark(&mut self, me: Endpoint) {
        self.advance_mark(me.node);
        self.remind_masters(me.node);
        let Process { remembered, lanes, .. } = self.process(me.node);
        lanes[usize::from(me.lane)].engine.stand(remembered.standing(false));
    }

    /// Without a rehearsal the process stays in the snapshot, as a frozen twin. What the machine goes on to do
    /// is then played by another, which proves the same disk and so keeps the incarnation.
    pub(super) fn take_snapshot(&mut self, node: NodeId) {
        match std::mem::take(&mut self.rehearsal) {
            Rehearsal::UnderWay => {
                self.set_aside(node);
                self.rehearsal = Rehearsal::EndedAt(node);
                self.object(Check::Progress, "the rehearsal is over".into());
            }
            Rehearsal::Gave(twin) => {
                self.count("snapshots of a process that runs on");
                self.keep_as_snapshot(node, *twin);
            }
            unchanged => {
                self.rehearsal = unchanged;
                self.leave_mark(node);
                self.start_twin(node, Loss::Unsynced);
            }
        }
    }

    pub(super) fn revert(&mut self, node: NodeId) {
        let Some(taken_at) = self.frozen_since(node).filter(|_| self.is_up(node)) else { return };
        self.count("running machines put back");
        self.swap_twins(node);
        self.kill_twin(node);
        let lost = (self.now - taken_at).max(RESTORING);
        self.break_oscillator(node, Span::ZERO).jump(lost * -1);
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
        Memory { mark }
    }

    /// Its process is about to end, and its machine stays up.
    pub(super) fn leave_mark(&mut self, node: NodeId) {
        self.nodes[usize::from(node)].mark = self.memory(node).mark;
    }

    pub(super) fn restore_memory(&mut self, node: NodeId, memory: Memory) {
        self.count("machines restored from a snapshot");
        self.nodes[usize::from(node)].mark = memory.mark;
    }
}
