//! A freeze stops the whole process, so this test has one to itself.

use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meridian_time::Span;
use meridian_timekeeper::bench::LocalMasters;
use meridian_timekeeper::{Clock, Fault, FaultTarget, raw_counter};
use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

const FREEZE: Span = Span::from_millis(400);
const FREEZES: i64 = 5;
const WATCHERS: usize = 12;

#[test]
fn no_thread_can_tell_that_it_was_frozen() {
    let local = LocalMasters::start(1, false).unwrap();
    let clock = Clock::start(local.clock_options(Span::from_millis(20))).unwrap();
    clock.wait_until_serving(Duration::from_secs(30)).unwrap();
    // With no master to contradict it, any doubt could only come from the freeze itself.
    drop(local);
    std::thread::sleep(Duration::from_millis(100));

    let done = AtomicBool::new(false);
    // Crowded onto one core, most watchers are caught half-way through a reading by each freeze.
    let mut one_core = CpuSet::new();
    one_core.set(sched_getcpu().unwrap()).unwrap();
    let watching = Barrier::new(WATCHERS + 1);
    let watch = || {
        sched_setaffinity(Pid::from_raw(0), &one_core).unwrap();
        // Real time that this clock has missed. Having seen a freeze pass would lower it again.
        let (mut lost, mut longest_absence, mut last_look) =
            (Span::ZERO, Span::ZERO, raw_counter());
        let mut highest = clock.read().counter;
        watching.wait();
        loop {
            let finished = done.load(Ordering::Acquire);
            let before = raw_counter();
            let reading = clock.read();
            let after = raw_counter();
            assert!(reading.interval.is_ok(), "warned: {reading:?}");
            // Each freeze ends this far behind at least, so `lost` only counts whole ones.
            assert!(after - reading.counter >= lost, "the counter ran during a freeze");
            lost = FREEZE * ((before - reading.counter).as_nanos().max(0) / FREEZE.as_nanos());
            // One reading that saw a freeze pass shows as a step back to the next.
            assert!((highest - reading.counter) * 2 < FREEZE, "a reading saw the counter advanced");
            highest = highest.max(reading.counter);
            longest_absence = longest_absence.max(after - last_look);
            last_look = after;
            if finished {
                return (lost, longest_absence);
            }
        }
    };
    std::thread::scope(|scope| {
        let watchers = [(); WATCHERS].map(|()| scope.spawn(watch));
        watching.wait();
        for _ in 0..FREEZES {
            std::thread::sleep(Duration::from_millis(30));
            clock.inject(Fault::Freeze(FREEZE));
        }
        done.store(true, Ordering::Release);
        for watcher in watchers {
            let (lost, longest_absence) = watcher.join().unwrap();
            assert!(lost >= FREEZE * FREEZES, "the counter missed only {lost}");
            assert!(longest_absence * 2 >= FREEZE, "the thread was never stopped");
        }
    });
    assert_eq!(clock.diagnostics().resyncs, 0);
}
