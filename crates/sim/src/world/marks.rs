//! The mark in a machine's memory, by which a node proves after a restart that its disk is not old.

use meridian_model::NodeId;
use meridian_store::{Mark, Moment};
use meridian_time::{Monotonic, Span, Timestamp};

use super::{Loss, Rehearsal, World};
use crate::dice::millis;
use crate::{Check, Safeguard};

/// The least time for which a machine stands still while it is restored from a snapshot.
const RESTORING: Span = millis(150);

/// As in the daemon.
pub const CLOCK_WAIT: Span = millis(1_000);

/// What a snapshot of the whole machine has besides the disk.
#[derive(Clone, Copy)]
pub struct Memory {
    mark: Option<Mark>,
    at: Timestamp,
}

impl World {
    fn new_era(&mut self, node: NodeId) -> u32 {
        let eras = &mut self.nodes[usize::from(node)].eras;
        *eras += 1;
        *eras
    }

    /// The mark of the process that is starting. Its first reading of the time is yet to judge it.
    pub(super) fn take_mark(&mut self, node: NodeId) -> Mark {
        let (found, counter) = (self.nodes[usize::from(node)].mark.take(), self.counter(node));
        let fresh = Mark::new(self.new_era(node), Default::default());
        let store = self.real_store(node).and_then(|it| it.running()).map(|it| &it.store);
        let is_kept = |mark: &Mark| {
            let has_the_log = store.is_none_or(|it| it.log_had_reached(mark.log));
            has_the_log || self.options.without == Some(Safeguard::MarkLog)
        };
        let log = store.map(|it| it.log_position()).unwrap_or_default();
        Mark { log, ..found.filter(is_kept).and_then(|it| it.taken_over(counter)).unwrap_or(fresh) }
    }

    pub(super) fn awaits_clock(&mut self, node: NodeId) -> bool {
        let now = self.now;
        if now < self.process(node).awaits_clock_until && !self.clock_refuses(node) {
            self.process(node).awaits_clock_until = now;
        }
        now < self.process(node).awaits_clock_until
    }

    /// Shows a turn's reading to the mark, and returns the era.
    pub(super) fn era_at(&mut self, node: NodeId, counter: Monotonic) -> u32 {
        let mut mark = self.process(node).mark;
        // A delusion stands for a counter that is wrong along with the clock, which breaks no era.
        if let Ok(time) = self.process(node).clock.client.read(counter) {
            let (era, ignores_time) = (mark.era, self.options.without == Some(Safeguard::MarkTime));
            let new_era = || if ignores_time { era } else { self.new_era(node) };
            mark.observe(Moment { counter, time }, new_era);
        }
        let mut awaits_backers =
            || self.process(node).lanes.iter().any(|it| it.engine.awaits_backers());
        mark.absence = mark.absence.filter(|_| awaits_backers());
        self.process(node).mark = mark;
        mark.era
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
            self.process(node).mark.log = running.store.log_position();
        }
    }

    pub(super) fn memory(&self, id: NodeId) -> Memory {
        let node = &self.nodes[usize::from(id)];
        let mark = node.process.as_ref().map(|it| it.mark).or(node.mark);
        Memory { mark, at: self.now }
    }

    /// Its process is about to end, and its machine stays up.
    pub(super) fn leave_mark(&mut self, node: NodeId) {
        self.nodes[usize::from(node)].mark = self.memory(node).mark;
    }

    /// To move the mark's counter forward is the same as to set the machine's back.
    pub(super) fn restore_memory(&mut self, node: NodeId, Memory { mut mark, at }: Memory) {
        if let Some(moment) = mark.as_mut().and_then(|it| it.moment.as_mut()) {
            moment.counter = moment.counter + (self.now - at) + RESTORING;
        }
        self.count("machines restored from a snapshot");
        self.nodes[usize::from(node)].mark = mark;
    }
}
