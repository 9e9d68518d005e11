//! Snapshots of running machines, and the signal by which a host tells a guest that it was restored or cloned.
//!
//! A snapshot is a frozen [twin](super::twin). It may hold effects that a turn has decided on and not carried out.
//! Those passed their check before the snapshot, so the restored process sends them again before it checks anew.

use std::io;

use meridian_engine::Effect;
use meridian_model::NodeId;
use meridian_store::RestoreRecord;
use meridian_time::{Generation, Span};

use super::node::Process;
use super::{Event, Fault, Loss, Rehearsal, World};
use crate::dice::millis;
use crate::{Check, Safeguard};

/// The least time for which a machine stands still while it is restored from a snapshot.
const RESTORING: Span = millis(150);
/// How soon the supervisor starts a node that has exited.
const RESTARTING: Span = millis(100);

impl World {
    /// What the host of the node's running machine reports.
    pub(super) fn generation(&self, node: NodeId) -> Generation {
        self.nodes[usize::from(node)].generation
    }

    /// The machine goes on from a snapshot, at which its host reported `then`.
    pub(super) fn signal_restore(&mut self, node: NodeId, then: Generation) {
        let generation = if self.shape.signals_restores { then.next() } else { then };
        self.nodes[usize::from(node)].generation = generation;
    }

    /// Whether the node's process is from before a restore. Its replicas then only seem to be sound.
    pub(crate) fn has_unnoticed_restore(&self, node: NodeId) -> bool {
        let process = self.nodes[usize::from(node)].process.as_ref();
        process.is_some_and(|it| it.generation != self.generation(node))
    }

    /// The driver's check, for when a turn has all its inputs and has put nothing out. The process then exits.
    pub(super) fn finds_itself_restored(&mut self, node: NodeId) -> bool {
        if self.process(node).is_ending {
            return true;
        }
        if !self.has_unnoticed_restore(node)
            || self.options.without == Some(Safeguard::RestoreCheck)
        {
            return false;
        }
        // If the disk is full, the mark still has the old generation.
        self.change_record(node, RestoreRecord::write_before_exit);
        self.schedule_for(node, self.now, Event::ExitRestored);
        true
    }

    /// A peer has proved a restore that the host did not signal.
    pub(super) fn end_forked(&mut self, node: NodeId) {
        self.narrate(format_args!("node {node} finds a fork"));
        self.count("forks found");
        let process = self.process(node);
        process.is_ending = true;
        // The disk in memory has no record, so there the mark must show it.
        process.mark.generation = process.generation.next();
        self.change_record(node, RestoreRecord::write_fork_before_exit);
        self.schedule_for(node, self.now, Event::ExitRestored);
    }

    pub(super) fn is_fork_recorded(&self, node: NodeId) -> bool {
        let running = self.real_store(node).and_then(|it| it.running());
        running.is_some_and(|it| it.store.restore_record().was_forked())
    }

    pub(super) fn exit_restored(&mut self, node: NodeId) {
        self.narrate(format_args!("node {node} exits, since its machine was restored"));
        self.count("exits after a restore");
        self.leave_mark(node);
        self.crash(node, Loss::Unsynced, RESTARTING);
    }

    /// The disk in memory has no record, so there only the mark shows a restore.
    pub fn is_restore_recorded(&self, node: NodeId) -> bool {
        let running = self.real_store(node).and_then(|it| it.running());
        running.is_some_and(|it| it.store.restore_record().stands())
    }

    pub(super) fn may_lack_writes(&self, node: NodeId) -> bool {
        let running = self.real_store(node).and_then(|it| it.running());
        running.is_some_and(|it| it.store.restore_record().may_lack_writes())
    }

    /// Returns false if the disk has failed it.
    pub(super) fn change_record(
        &self,
        node: NodeId,
        change: fn(&RestoreRecord) -> io::Result<()>,
    ) -> bool {
        let Some(store) = self.real_store(node) else { return true };
        store.change(None, |it| change(it.store.restore_record()).is_ok()) == Some(true)
    }

    /// For when the node has saved a proof of what is past.
    pub(super) fn clear_record_once_caught_up(&mut self, node: NodeId) {
        if (self.is_restore_recorded(node) || self.may_lack_writes(node))
            && self.process(node).remembered.has_caught_up()
        {
            self.count("records of a restore cleared");
            self.change_record(node, RestoreRecord::clear);
        }
    }

    /// Whether a snapshot is to be taken in the middle of the node's next turn.
    pub(super) fn awaits_snapshot(&self, node: NodeId) -> bool {
        let process = self.nodes[usize::from(node)].process.as_ref();
        process.is_some_and(|it| matches!(it.ambush, Some(Fault::Snapshot { .. })))
    }

    /// Without a rehearsal the process stays in the snapshot, as a frozen twin. What the machine goes on to do
    /// is then played by another, which proves the same disk and so keeps the incarnation.
    pub(super) fn take_snapshot(&mut self, node: NodeId) {
        if self.process(node).lanes.iter().any(|it| !it.unfinished.is_empty()) {
            self.count("snapshots between a check and a send");
        }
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
                self.keep_unfinished_nonces(node);
                self.leave_mark(node);
                self.start_twin(node, Loss::Unsynced);
                self.nodes[usize::from(node)].twin.iter_mut().for_each(|it| it.is_snapshot = true);
            }
        }
    }

    /// The machine would have finished its turns. So the process that plays it must know the nonces that a clone may send.
    fn keep_unfinished_nonces(&mut self, node: NodeId) {
        let Process { lanes, nonces, .. } = self.process(node);
        for (number, lane) in (0..).zip(lanes) {
            for effect in &lane.unfinished {
                if let Effect::Keep(it) = effect {
                    nonces.insert((number, it.peer), *it);
                }
            }
        }
    }

    pub(super) fn revert(&mut self, node: NodeId) {
        let Some(age) = self.wake_snapshot(node) else { return };
        self.count("running machines put back");
        self.kill_twin(node);
        self.break_oscillator(node, Span::ZERO).jump(age.max(RESTORING) * -1);
    }

    /// The two share a counter, so the clone's has been set forward.
    pub(super) fn start_clone(&mut self, node: NodeId) {
        if self.wake_snapshot(node).is_some() {
            self.count("running machines cloned");
        }
    }

    /// The machine that ran becomes the frozen twin. Returns the age of the snapshot, if there is one and the node is up.
    fn wake_snapshot(&mut self, node: NodeId) -> Option<Span> {
        if self.awaits_snapshot(node) {
            self.process(node).ambush = None;
        }
        let taken_at = self.frozen_since(node).filter(|_| self.is_up(node))?;
        self.nodes[usize::from(node)].twin.as_mut()?.is_snapshot = true;
        self.swap_twins(node);
        Some(self.now - taken_at)
    }
}
