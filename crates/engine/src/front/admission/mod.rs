//! Whether a request starts now, waits, or is refused. `docs/flow-control.md` explains the rule.
//!
//! Work that is let in faster than it is finished outlives its timeouts and is done again, and
//! throughput collapses. So each leader has a [window], and the rest wait for it, unstamped and at
//! no cost. A queue is right for a burst. One that lasts only makes everything late, so after
//! [`WAIT_MAX`] the lane counts as overloaded, and refuses whatever cannot start promptly.

pub mod leaders;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;

use meridian_model::{GroupId, Overload};
use meridian_time::{Monotonic, Span};

use crate::timing::Profile;
use window::Window;

/// A lane with fewer than this under way starts a request whatever its window says, because a
/// leader that was asked little has not shown what it can do. It is the same in overload: were it
/// less, a cluster whose commits are slow would never get out again.
const UNDER_WAY_FREE: usize = 4_096;
/// The longest wait. Clients then ask another node, and a stale copy would only be work done twice.
/// So it is also the longest burst that a queue can help.
const WAIT_MAX: Span = Span::from_secs(1);

/// The places that an empty queue keeps of those that a burst gave it.
const QUEUE_KEPT: usize = 64;

/// How long a request has waited so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waited {
    /// Since the node read it. Only this part is made shorter by refusing others.
    pub here: Span,
    /// Since its client sent it.
    pub in_all: Span,
}

pub enum Decision {
    Start,
    Queue,
    Refuse(Overload),
}

struct Queued<T> {
    read_at: Monotonic,
    sent_at: Monotonic,
    item: T,
}

pub struct Admission<T> {
    profile: Profile,
    requests_max: usize,
    /// Both by group.
    windows: Vec<Window>,
    queues: Vec<VecDeque<Queued<T>>>,
    /// The groups that have a queue. They take turns.
    waiting: VecDeque<GroupId>,
    under_way: usize,
    queued: usize,
    /// The time for which requests have been late, less the time for which none has. A short lull
    /// so buys only a short grace, and a load that is right at capacity does not get a new one.
    strain: Span,
    swept_at: Monotonic,
}

impl<T> Admission<T> {
    pub fn new(profile: Profile, requests_max: usize, groups: u32) -> Self {
        Self {
            profile,
            requests_max,
            windows: (0..groups).map(|_| Window::default()).collect(),
            queues: (0..groups).map(|_| VecDeque::new()).collect(),
            waiting: VecDeque::new(),
            under_way: 0,
            queued: 0,
            strain: Span::ZERO,
            swept_at: Monotonic::ZERO,
        }
    }

    pub fn queued(&self) -> usize {
        self.queued
    }

    fn is_overloaded(&self) -> bool {
        self.strain >= WAIT_MAX
    }

    /// For a request that has just come. `held` is all that the lane holds besides the queues.
    #[inline]
    pub fn decide(
        &mut self,
        now: Monotonic,
        group: GroupId,
        waited: Waited,
        held: usize,
    ) -> Decision {
        let (queued, room) = (
            self.queues[group as usize].len(),
            self.requests_max.saturating_sub(held + self.queued),
        );
        if waited.in_all > WAIT_MAX {
            return Decision::Refuse(Overload::Waited);
        }
        // The rest of the room is for leaders that work.
        if queued >= room && self.is_stalled(now, group) {
            return Decision::Refuse(Overload::SlowLeader);
        }
        if room == 0 {
            return Decision::Refuse(Overload::Full);
        }
        if queued == 0 && self.has_room(now, group) { Decision::Start } else { Decision::Queue }
    }

    pub fn queue(&mut self, now: Monotonic, group: GroupId, waited: Waited, item: T) {
        let queue = &mut self.queues[group as usize];
        if queue.is_empty() {
            self.waiting.push_back(group);
        }
        queue.push_back(Queued { read_at: now - waited.here, sent_at: now - waited.in_all, item });
        self.queued += 1;
    }

    /// A queued request that may now start.
    pub fn next(&mut self, now: Monotonic) -> Option<(GroupId, T)> {
        for _ in 0..self.waiting.len() {
            let group = self.waiting.pop_front()?;
            let (has_room, is_overloaded) = (self.has_room(now, group), self.is_overloaded());
            let queue = &mut self.queues[group as usize];
            // Some will be refused in any case, and it is better that the others be quick.
            let next = match (has_room, is_overloaded) {
                (false, _) => None,
                (true, false) => queue.pop_front(),
                (true, true) => queue.pop_back(),
            };
            if queue.is_empty() {
                queue.shrink_to(QUEUE_KEPT);
            } else {
                self.waiting.push_back(group);
            }
            if let Some(next) = next {
                self.queued -= 1;
                return Some((group, next.item));
            }
        }
        None
    }

    /// Gives up the queued requests that have waited too long. Due every few milliseconds.
    pub fn sweep(&mut self, now: Monotonic, mut refuse: impl FnMut(T, Overload)) {
        let (is_overloaded, mut any_late) = (self.is_overloaded(), false);
        for _ in 0..self.waiting.len() {
            let group = self.waiting.pop_front().expect("it was counted");
            // A failover is no overload, and what waits for one may wait as long as a burst.
            let is_stalled = self.is_stalled(now, group);
            while let Some(oldest) = self.queues[group as usize].front() {
                let (here, in_all) = (now - oldest.read_at, now - oldest.sent_at);
                let is_late = !is_stalled && here > self.profile.admitted_latency;
                any_late |= is_late;
                let cause = match is_stalled {
                    _ if is_late && is_overloaded => Overload::Lasting,
                    _ if in_all <= WAIT_MAX => break,
                    false => Overload::Waited,
                    true => Overload::SlowLeader,
                };
                let oldest = self.queues[group as usize].pop_front().expect("it was just seen");
                self.queued -= 1;
                refuse(oldest.item, cause);
            }
            if self.queues[group as usize].is_empty() {
                self.queues[group as usize].shrink_to(QUEUE_KEPT);
            } else {
                self.waiting.push_back(group);
            }
        }
        // A pause of this node is no overload either.
        let passed = now - std::mem::replace(&mut self.swept_at, now);
        self.strain = match any_late {
            true => (self.strain + passed.min(self.profile.silence)).min(WAIT_MAX * 2),
            false => (self.strain - passed).max(Span::ZERO),
        };
    }

    #[inline]
    pub fn start(&mut self, now: Monotonic, group: GroupId) {
        self.windows[group as usize].start(now);
        self.under_way += 1;
    }

    /// Its leaders have done their part. A wait for the clocks costs nothing, however long it is.
    #[inline]
    pub fn finish(&mut self, now: Monotonic, group: GroupId) {
        self.windows[group as usize].finish(now, self.profile.admitted_latency);
        self.under_way -= 1;
    }

    /// It leaves the window, and says nothing of what the leader can do.
    pub fn abandon(&mut self, group: GroupId) {
        self.windows[group as usize].abandon();
        self.under_way -= 1;
    }

    #[inline]
    fn has_room(&mut self, now: Monotonic, group: GroupId) -> bool {
        // Under a small limit some of it is left for the queues, which the simulator then reaches.
        self.under_way < UNDER_WAY_FREE.min(self.requests_max.div_ceil(2))
            || self.windows[group as usize].has_room(now, self.profile.admitted_latency)
    }

    pub fn is_full(&mut self, now: Monotonic, group: GroupId) -> bool {
        !self.windows[group as usize].has_room(now, self.profile.admitted_latency)
    }

    fn is_stalled(&self, now: Monotonic, group: GroupId) -> bool {
        self.windows[group as usize].is_stalled(now, self.profile.silence)
    }
}
