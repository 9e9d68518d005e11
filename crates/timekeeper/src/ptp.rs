//! Reads a PTP hardware clock as an interval around true time.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use meridian_clock::{Drift, Estimate};
use meridian_cluster::PtpDevice;
use meridian_time::{Interval, Span, Timestamp};
use rustix::time::{DynamicClockId, clock_gettime_dynamic};

use crate::raw_counter;

pub struct PtpClock(PtpDevice);

impl PtpClock {
    /// It reads the clock once, so that a wrong path shows at the start.
    pub fn open(options: PtpDevice) -> io::Result<Self> {
        let (name, clock) = (options.device.display().to_string(), Self(options));
        let unreadable = |why| io::Error::other(format!("cannot read the PTP clock {name}: {why}"));
        clock.estimate().map(|_| clock).map_err(unreadable)
    }

    /// It opens the device each time, since a driver that is reset leaves every open descriptor dead.
    pub fn estimate(&self) -> io::Result<Estimate> {
        estimate(DynamicClockId::Dynamic(File::open(&self.0.device)?.as_fd()), &self.0)
    }
}

fn estimate(clock: DynamicClockId, options: &PtpDevice) -> io::Result<Estimate> {
    let (before, time, after) = (raw_counter(), clock_gettime_dynamic(clock)?, raw_counter());
    let seconds = u32::try_from(time.tv_sec).map_err(io::Error::other)?;
    let time = Timestamp::from_nanos(time.tv_nsec)
        + Span::from_secs(i64::from(seconds) - i64::from(options.ahead_s));
    let mut error = Span::from_micros(options.error_us.unwrap_or(0).into());
    // After the time, since a driver gives the bound of its last reading.
    if let Some(path) = &options.error_file {
        let faulty =
            |why: &dyn std::error::Error| io::Error::other(format!("{}: {why}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|it| faulty(&it))?;
        let nanos: u32 = text.trim().parse().map_err(|it| faulty(&it))?;
        error += Span::from_nanos(nanos.into());
    }
    let (earliest, drift) = (time - error, Drift::UNDER_SERVERS);
    let if_read_first =
        Estimate { at: before, interval: Interval { earliest, latest: time + error }, drift };
    let latest = if_read_first.project(after).latest;
    Ok(Estimate { at: after, interval: Interval { earliest, latest }, drift })
}

/// The system clock stands in for a device.
#[test]
fn a_reading_has_both_errors_and_the_offset_and_fails_without_its_bound() {
    let bound = tempfile::NamedTempFile::new().unwrap();
    let error_file = Some(bound.path().into());
    let options = PtpDevice {
        device: "/dev/null".into(),
        error_us: Some(2_000_000),
        error_file,
        ahead_s: 37,
    };
    let read = || estimate(DynamicClockId::Known(rustix::time::ClockId::Realtime), &options);
    assert!(read().is_err());

    std::fs::write(&bound, "1000000000\n").unwrap();
    let now = crate::os::counter::system_time;
    let (before, Interval { earliest, latest }, after) = (now(), read().unwrap().interval, now());
    assert!((before..=after).contains(&(earliest + Span::from_secs(40))));
    assert!(latest - earliest >= Span::from_secs(6));

    let refusal = PtpClock::open(options).err().unwrap().to_string();
    assert!(refusal.contains("cannot read the PTP clock /dev/null"), "{refusal}");
}

/// The system clock stands in for a device that has counted the leap second, which UTC has not.
#[test]
#[should_panic(expected = "the interval misses true time")]
fn known_bug_a_leap_second_leaves_a_ptp_clock_that_keeps_tai_a_second_ahead() {
    let options =
        PtpDevice { device: "/dev/null".into(), error_us: Some(50), error_file: None, ahead_s: 37 };
    let reading =
        estimate(DynamicClockId::Known(rustix::time::ClockId::Realtime), &options).unwrap();
    let utc = crate::os::counter::system_time() - Span::from_secs(38);
    assert!(reading.project(raw_counter()).earliest <= utc, "the interval misses true time");
}
