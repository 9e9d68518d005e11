//! Events in the order of true time, and in the order of scheduling when times tie.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use meridian_time::Timestamp;

pub struct Queue<E> {
    /// Events are large, so the heap holds only their places in `slots`.
    order: BinaryHeap<Reverse<(Timestamp, u64, usize)>>,
    slots: Vec<Option<E>>,
    free: Vec<usize>,
    scheduled: u64,
}

impl<E> Default for Queue<E> {
    fn default() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), scheduled: 0 }
    }
}

impl<E> Queue<E> {
    pub fn push(&mut self, at: Timestamp, event: E) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.scheduled += 1;
        self.order.push(Reverse((at, self.scheduled, slot)));
    }

    pub fn next_time(&self) -> Option<Timestamp> {
        self.order.peek().map(|Reverse((at, ..))| *at)
    }

    /// The next event, if it is due by `until`.
    pub fn pop(&mut self, until: Timestamp) -> Option<(Timestamp, E)> {
        self.next_time().filter(|&at| at <= until)?;
        let Reverse((at, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        Some((at, self.slots[slot].take().expect("a scheduled slot is full")))
    }
}
