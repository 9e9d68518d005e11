//! `meridian clock-bench`: many clock clients against real masters, each reading checked against
//! true time.
//!
//! Every client is the shipped state machine with its own socket and its own drifting oscillator.
//! They all start in the same instant, as a fleet does after a power cut.

mod costs;
mod crowd;
mod histogram;
mod local;

use anyhow::{Context, Result};
use meridian_clock::{DRIFT_PPM_MAX, Fault};
use meridian_time::Span;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::Serialize;

use crate::os::counter::raw_counter;
use crate::{Clock, ClockOptions, FaultTarget};
use crowd::{Crowd, Schedule, Tally};
pub use histogram::Percentiles;
pub use local::LocalMasters;

/// Widths count from this long after the start. Misses count from the first instant.
const WARM_UP: Span = Span::from_secs(1);
const CLIENTS_PER_THREAD: usize = 1_000;

#[derive(Clone, Debug)]
pub struct Load {
    pub clients: usize,
    pub length: Span,
    /// In place of the clock's own, to measure what jitter is worth.
    pub jitter_percent: Option<u8>,
    /// In place of the clock's own, to measure what the window is worth.
    pub window_polls: Option<usize>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub clients: usize,
    pub width_us: Percentiles,
    /// `None` unless the masters follow references on this host, whose system clock is then true time.
    pub missed_true_time: Option<u64>,
    pub readings: u64,
    /// Readings that were refused, after the warm-up.
    pub refused: u64,
    pub requests_per_s: u64,
    pub answers_per_s: u64,
    /// From the common start until the last client could tell the time. `None` if one never could.
    pub all_serving_after_ms: Option<i64>,
    pub resyncs: u64,
    /// The cost of `Clock::read`.
    pub read_ns: f64,
    /// How late `Clock::wait_until_past` returns from a wait of 200 µs.
    pub wait_late_us: Percentiles,
    /// The masters that an ordinary clock doubted at the end, and why.
    pub doubted: Vec<String>,
}

/// Starts `masters` masters, gives them `faults` by their place, and puts `load` on them.
pub fn run_local(
    load: &Load,
    masters: usize,
    poll: Span,
    faults: &[(usize, Fault)],
) -> Result<Report> {
    let local = LocalMasters::start(masters, true)?;
    for &(place, fault) in faults {
        local.masters.get(place).context("there is no such master")?.inject(fault);
    }
    run(load, &local.clock_options(poll), true, DRIFT_PPM_MAX)
}

/// Adds `load` to masters that are already running. With `is_checked`, this host's system clock is true time.
pub fn run_against(load: &Load, masters: &ClockOptions, is_checked: bool) -> Result<Report> {
    // This host's real drift from the reference comes on top of the simulated one.
    run(load, masters, is_checked, DRIFT_PPM_MAX / 2)
}

fn run(load: &Load, masters: &ClockOptions, is_checked: bool, drift_ppm: i64) -> Result<Report> {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let cores = std::thread::available_parallelism()?.get();
    let threads = load.clients.div_ceil(CLIENTS_PER_THREAD).clamp(1, cores.div_ceil(2));
    let crowds = (0..threads)
        .map(|thread| Crowd::new((load.clients + thread) / threads, load, masters, drift_ppm))
        .collect::<Result<Vec<_>>>()
        .with_context(|| format!("cannot make {} clients (see `ulimit -Hn`)", load.clients))?;

    let observer = Clock::start(masters.clone())?;
    let start = raw_counter();
    let schedule = Schedule { start, warm: start + WARM_UP, end: start + WARM_UP + load.length };
    let mut tally = Tally::default();
    std::thread::scope(|scope| {
        let spawn = |crowd: Crowd| scope.spawn(move || crowd.run(schedule));
        for thread in crowds.into_iter().map(spawn).collect::<Vec<_>>() {
            tally.add(thread.join().expect("a client thread panicked"));
        }
    });

    let per_second = |count| (count as f64 / load.length.to_duration().as_secs_f64()) as u64;
    let sources = observer.diagnostics().sources.into_iter();
    let doubted = sources.filter_map(|it| Some(format!("{} {}", it.name, it.doubt?))).collect();
    Ok(Report {
        clients: load.clients,
        width_us: tally.widths.percentiles(),
        missed_true_time: is_checked.then_some(tally.missed),
        readings: tally.readings,
        refused: tally.refused,
        requests_per_s: per_second(tally.requests),
        answers_per_s: per_second(tally.answers),
        all_serving_after_ms: (tally.served == load.clients)
            .then(|| tally.slowest_start.as_micros() / 1_000),
        resyncs: tally.resyncs,
        read_ns: costs::read_ns(&observer),
        wait_late_us: costs::wait_lateness(&observer),
        doubted,
    })
}
