//! The mark in a machine's memory, by which a node proves after a restart that its disk is not old.

use meridian_model::NodeId;
use meridian_store::{Mark, Moment};
use meridian_time::{Interval, Span, Timestamp};

use super::World;
use crate::Safeguard;
use crate::dice::millis;

/// The least time for which a machine stands still while it is restored from a snapshot.
const RESTORING: Span = millis(150);

/// What a snapshot of the whole machine has besides the disk.
#[derive(Clone, Copy)]
pub struct Memory {
    mark: Option<Mark>,
    at: Timestamp,
}

impl World {
    /// A start reads its clock before it has one here, so this stands in with true time.
    fn moment(&self, node: NodeId) -> Moment {
        let (earliest, latest) = (self.now, self.now + self.shape.clock_width);
        Moment { counter: self.counter(node), time: Interval { earliest, latest } }
    }

    /// The mark of the process that is starting.
    pub(super) fn take_mark(&mut self, node: NodeId) -> Mark {
        let (found, now) = (self.nodes[usize::from(node)].mark.take(), self.moment(node));
        let store = self.real_store(node).and_then(|it| it.running()).map(|it| &it.store);
        let without = self.options.without;
        let proves = |mark: &Mark| {
            let has_the_log = store.is_none_or(|it| it.log_had_reached(mark.log));
            (has_the_log || without == Some(Safeguard::MarkLog))
                && (mark.has_kept_time(now) || without == Some(Safeguard::MarkTime))
        };
        let new_era = self.nodes[usize::from(node)].starts + 1;
        let era = found.filter(proves).map_or(new_era, |mark| mark.era);
        Mark { era, log: store.map(|it| it.log_position()).unwrap_or_default(), moment: None }
    }

    pub(super) fn advance_mark(&mut self, node: NodeId) {
        if let Some(running) = self.real_store(node).and_then(|it| it.running()) {
            self.process(node).mark.log = running.store.log_position();
        }
    }

    pub(super) fn memory(&self, id: NodeId) -> Memory {
        let node = &self.nodes[usize::from(id)];
        let refreshed = |mark| Mark { moment: Some(self.moment(id)), ..mark };
        let mark = node.process.as_ref().map(|it| refreshed(it.mark)).or(node.mark);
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
