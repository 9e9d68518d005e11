//! Stopping the whole process for a while, with nobody outside to wake it.

use std::time::Duration;

use meridian_time::Span;
use nix::sys::signal::{
    SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, raise, sigaction,
};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;

/// The wake-up repeats, in case the first one comes before the process has stopped.
const WAKE_AGAIN: Duration = Duration::from_millis(10);

/// Stops every thread, and returns once a kernel timer has continued them, `length` later.
pub fn stop_process(length: Span) -> nix::Result<()> {
    // The kernel does not repeat a timer whose signal is ignored, as SIGCONT is by default.
    extern "C" fn nothing(_: libc::c_int) {}
    let action = SigAction::new(SigHandler::Handler(nothing), SaFlags::SA_RESTART, SigSet::empty());
    // SAFETY: the handler does nothing, and the previous one is never called.
    unsafe { sigaction(Signal::SIGCONT, &action) }?;

    let wake = SigEvent::new(SigevNotify::SigevSignal { signal: Signal::SIGCONT, si_value: 0 });
    let mut timer = Timer::new(ClockId::CLOCK_MONOTONIC, wake)?;
    // A delay of zero would disarm the timer.
    let delay = length.max(Span::NANOSECOND).to_duration();
    let expiration = Expiration::IntervalDelayed(delay.into(), WAKE_AGAIN.into());
    timer.set(expiration, TimerSetTimeFlags::empty())?;
    // Aimed at this thread, so it cannot run on while another begins the stop.
    raise(Signal::SIGSTOP)
}
