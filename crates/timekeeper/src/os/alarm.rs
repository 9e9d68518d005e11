//! A timer for a task that is exact to microseconds. The runtime's own round up to a millisecond,
//! which is longer than most commit-waits.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Option<Instant>,
}

impl Alarm {
    /// Must be called within the runtime that is to wait.
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: the registration owns the descriptor, and nothing here closes or replaces it.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_for: None })
    }

    /// May ring early: setting a timer is dear in a VM, so one that is set for sooner is kept.
    pub async fn ring_by(&mut self, due: Instant) {
        let now = Instant::now();
        if self.set_for.is_none_or(|at| due < at || at <= now) {
            // Zero would switch it off.
            let wait = due.saturating_duration_since(now).max(Duration::from_nanos(1));
            let it_value = wait.try_into().expect("no wait is for centuries");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::empty(), &setting)
                .expect("the timer and its setting are valid");
            self.set_for = Some(due);
        }
        self.timer.readable().await.expect("the runtime is never shut down").clear_ready();
    }
}
