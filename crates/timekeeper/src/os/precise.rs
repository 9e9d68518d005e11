//! Waits that end within tens of microseconds of when they should. Commit-wait is often shorter
//! than the millisecond to which `epoll_wait` and async timers round.

use std::cell::Cell;

use meridian_time::Span;

/// Makes the calling thread's timed waits (sleeps, futexes, `ppoll`) precise. By default Linux lets
/// each run 50 µs late so as to batch wake-ups.
pub fn tighten_timers() {
    thread_local!(static DONE: Cell<bool> = const { Cell::new(false) });
    if !DONE.replace(true) {
        // If it is refused, waits are merely late.
        let _ = nix::sys::prctl::set_timerslack(1);
    }
}

/// Sleeps for at least `length`.
pub fn sleep(length: Span) {
    tighten_timers();
    std::thread::sleep(length.to_duration());
}
