//! Publishes a [`Clock`] in the shared memory of ClockBound 2, whose readers take the system clock
//! and add a bound either way.
//!
//! So the bound is the distance from the system clock to the far end of our interval around the sources' time. Readers age it
//! by themselves, and it stays true if this process is paused or killed, unless the system clock steps.
//!
//! A restore or a migration of the machine voids all that the clock has measured. Readers may run before we do,
//! so each bound has VMClock's disruption marker, which they compare for themselves.

use std::convert::Infallible;
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use clock_bound_shm::{ClockErrorBound, ClockStatus, ShmWrite, ShmWriter};
use meridian_clock::Drift;
use meridian_cluster::Restores;
use meridian_time::{Generation, Span};
use nix::time::ClockId;

use crate::generation::Signal;
use crate::os::counter::{nanos, system_time};
use crate::{Clock, ClockOptions};

const PERIOD: Duration = Duration::from_millis(10);
/// Readers believe any status for so long, whatever we write.
const VOID_AFTER: Duration = Duration::from_secs(5);
/// For a reader that ignores the status. It is over a century, and adding to it cannot overflow.
const UNKNOWN_BOUND: Span = Span::from_nanos(i64::MAX / 2);
/// The readers' clock for ageing.
const COARSE: ClockId = ClockId::CLOCK_MONOTONIC_COARSE;

/// `slew_ppm` is the most by which a time daemon changes the system clock's rate.
pub fn publish(options: ClockOptions, path: &Path, slew_ppm: u32) -> Result<Infallible> {
    let mut publisher = Publisher::start(options, path, slew_ppm, "/".as_ref())?;
    loop {
        publisher.publish()?;
        std::thread::sleep(PERIOD);
    }
}

/// The host's generation, if that can be read, and VMClock's disruption marker.
type Signals = (Option<Generation>, Option<u64>);

fn read_signals(host: &Signal) -> Signals {
    (host.read(0).ok(), host.disruption_marker())
}

struct Publisher {
    options: ClockOptions,
    host: Signal,
    /// As they were before the clock was started.
    signals: Signals,
    clock: Clock,
    writer: ShmWriter,
    drift_ppb: u32,
    _lock: File,
}

impl Publisher {
    /// `root` is `/`, except in tests.
    fn start(options: ClockOptions, path: &Path, slew_ppm: u32, root: &Path) -> Result<Self> {
        let cannot = || format!("cannot publish in {}", path.display());
        path.parent().map_or(Ok(()), std::fs::create_dir_all).with_context(cannot)?;
        let lock = File::options().create(true).append(true).open(path).with_context(cannot)?;
        lock.try_lock()
            .with_context(|| format!("another process publishes in {}", path.display()))?;
        let writer = ShmWriter::new(path).with_context(cannot)?;
        // Any host may run this, so it goes by the signals that there are, and insists on none.
        let host = Signal::open(root, Some(Restores::Never))?;
        let (signals, drift_ppb) = (read_signals(&host), drift_ppb(Drift::UNDER_SERVERS, slew_ppm));
        let clock = Clock::start(options.clone())?;
        Ok(Self { options, host, signals, clock, writer, drift_ppb, _lock: lock })
    }

    fn publish(&mut self) -> Result<()> {
        let as_of = Duration::from(COARSE.now()?);
        let (before, reading, after) = (system_time(), self.clock.source_time(), system_time());
        let signals = read_signals(&self.host);
        let (bound, status) = match reading.ok().filter(|_| signals == self.signals) {
            Some(now) => {
                ((now.latest - before).max(after - now.earliest), ClockStatus::Synchronized)
            }
            None => (UNKNOWN_BOUND, ClockStatus::Unknown),
        };
        // A reader's coarse clock may be a tick behind, and that tick may be late.
        let unseen = 2 * nanos(COARSE.res()?) * i64::from(self.drift_ppb) / 1_000_000_000;
        let (_, marker) = signals;
        self.writer.write(&ClockErrorBound::new(
            as_of.into(),
            (as_of + VOID_AFTER).into(),
            (bound + Span::from_nanos(unseen)).as_nanos(),
            marker.unwrap_or(0),
            self.drift_ppb,
            status,
            marker.is_some(),
        ));
        if signals != self.signals {
            tracing::warn!(
                "the host says that this machine was restored or moved, so the clock starts again"
            );
            (self.signals, self.clock) = (signals, Clock::start(self.options.clone())?);
        }
        Ok(())
    }
}

/// Readers count a bound's age by a clock that is slewed too, and may count too little.
fn drift_ppb(drift: Drift, slew_ppm: u32) -> u32 {
    let counter = 1_000_000_000_u64.div_ceil(drift.to_word() as u64);
    let slew = u64::from(slew_ppm);
    // Readers reject more, and Linux cannot slew nearly so fast.
    ((counter + slew * 1_000) * 1_000_000).div_ceil(1_000_000 - slew).min(999_999_999) as u32
}

#[test]
fn the_bound_grows_as_fast_as_the_error_of_a_system_clock_that_is_slewed_back() {
    let (counted_ms, lost_nanos) = (900, 100_000_000);
    assert!(u64::from(drift_ppb(Drift::UNDER_SERVERS, 100_000)) * counted_ms / 1_000 > lost_nanos);
}

#[test]
fn no_bound_from_before_a_restore_is_believed_after_it() {
    use std::os::unix::fs::FileExt;
    let (sequence_at, marker_at, flags_at, counter_at) = (12, 16, 24, 104);
    let root = tempfile::tempdir().unwrap();
    let [path, device] = ["shm0", "dev/vmclock0"].map(|it| root.path().join(it));
    std::fs::create_dir(root.path().join("dev")).unwrap();
    let page = File::create(&device).unwrap();
    page.set_len(4096).unwrap();
    let set = |at, bytes: &[u8]| page.write_all_at(bytes, at).unwrap();
    set(0, b"VCLK\0\x10\0\0\x01\0");
    set(flags_at, &[0, 1]);

    let masters = crate::bench::LocalMasters::start(5, false).unwrap();
    let options = masters.clock_options(Span::from_millis(20));
    let mut publisher = Publisher::start(options, &path, 0, root.path()).unwrap();
    let status = || {
        let [path, device] = [&path, &device].map(|it| it.to_str().unwrap());
        let mut reader =
            clock_bound_client::ClockBoundClient::new_with_paths(path, device).unwrap();
        reader.now().unwrap().clock_status
    };
    let synchronise = |publisher: &mut Publisher| loop {
        publisher.clock.wait_until_serving(Duration::from_secs(60)).unwrap();
        publisher.publish().unwrap();
        if status() == ClockStatus::Synchronized {
            break;
        }
    };
    synchronise(&mut publisher);
    set(marker_at, &[1]);
    set(sequence_at, &[2]);
    assert_eq!(status(), ClockStatus::Unknown, "a reader that runs first believes it");

    publisher.publish().unwrap();
    synchronise(&mut publisher);
    drop(masters);
    set(counter_at, &[1]);
    for _ in 0..2 {
        publisher.publish().unwrap();
        assert_eq!(status(), ClockStatus::Unknown, "it is published again");
    }
}
