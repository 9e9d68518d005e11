//! A timer that keeps to the microsecond. Tokio's rounds up to a millisecond, which would be a good
//! part of the latency being measured.

use std::io;
use std::os::fd::OwnedFd;

use meridian_time::{Monotonic, Span};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::now;

pub(super) struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Option<Monotonic>,
}

impl Alarm {
    /// Call it inside the runtime that will wait on it.
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_for: None })
    }

    /// It is safe to cancel, and cheap to call again for the same time.
    pub async fn sleep_until(&mut self, at: Monotonic) {
        while let left = at - now()
            && left > Span::ZERO
        {
            // Setting the timer also resets its count, so it never has to be read.
            if self.set_for.replace(at) != Some(at) {
                let it_value = Timespec::try_from(left.to_duration()).expect("a span fits");
                let once = Itimerspec { it_interval: Timespec::default(), it_value };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                    .expect("the timer is open and the time is valid");
            }
            self.timer.readable().await.expect("the runtime is running").clear_ready();
            self.set_for = None;
        }
    }
}
