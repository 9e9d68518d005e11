//! Keeps a hand on one core, for as long as nobody else wants that core much.
//!
//! A hand sleeps a thousand times a second. On a busy machine the kernel often wakes it elsewhere,
//! and all that its lanes have under way must then be fetched again. A fixed core for each hand would
//! cure that, but a node does not know who shares its machine. So a hand stays wherever the kernel
//! has put it, and lets go as soon as it has had to wait there.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::host::{Schedule, ThreadTime};

/// Short enough that two hands on one core part before a client notices.
const REVIEW: Duration = Duration::from_millis(5);
/// A hand that has waited for this share of the time leaves its core.
const WAITING_MAX: f64 = 0.2;

pub struct Perch {
    schedule: Schedule,
    /// The cores that the thread may use, while it keeps to one of them.
    given_up: Option<CpuSet>,
    reviewed_at: Instant,
}

impl Perch {
    pub fn for_this_thread() -> Option<Self> {
        let schedule = Schedule::of_this_thread()?;
        Some(Self { schedule, given_up: None, reviewed_at: Instant::now() })
    }

    /// Only speed depends on where a thread runs, so a refusal from the kernel is ignored.
    pub fn review(&mut self, now: Instant) {
        let period = now - self.reviewed_at;
        if period < REVIEW {
            return;
        }
        self.reviewed_at = now;
        let ThreadTime { waiting, .. } = self.schedule.since_last();
        if waiting > period.mul_f64(WAITING_MAX) {
            self.leave();
        } else if self.given_up.is_none() {
            let mut here = CpuSet::new();
            here.set(sched_getcpu());
            self.given_up = sched_getaffinity(None).ok();
            self.given_up.take_if(|_| sched_setaffinity(None, &here).is_err());
        }
    }

    pub fn leave(&mut self) {
        if let Some(cores) = self.given_up.take() {
            let _ = sched_setaffinity(None, &cores);
        }
    }
}
