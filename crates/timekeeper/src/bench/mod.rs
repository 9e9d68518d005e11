//! `meridian clock-bench`: many clock clients against real masters, each reading checked against
//! true time.
//!
//! Every client is the shipped state machine with its own socket and its own drifting oscillator.
//! They all start in the same instant, as a fleet does after a power cut.

mod costs;
mod crowd;
mod histogram;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meridian_clock::ntp::Key;
use meridian_clock::reference::{COUNT, TICK};
use meridian_clock::{DRIFT_PPM_MAX, Fault};
use meridian_time::{Interval, Monotonic, Span};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::Serialize;

use crate::os::counter::raw_counter;
use crate::os::socket::StampedSocket;
use crate::{
    Clock, ClockOptions, FaultTarget, Line, MasterOptions, MasterServer, Reference,
    ReferenceOptions, TimeSource, allow_creation, os,
};
use crowd::{Crowd, Schedule, Tally};
pub use histogram::Percentiles;

/// Widths count from this long after the start. Misses count from the first instant.
const WARM_UP: Span = Span::from_secs(1);
const CLIENTS_PER_THREAD: usize = 1_000;
const SYNC_TIMEOUT: Duration = Duration::from_secs(20);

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
    /// `None` if there was no reference to check against.
    pub missed_true_time: Option<u64>,
    /// How well the checker knew true time at the end: a smaller miss would pass unseen.
    pub truth_bound_us: Option<i64>,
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

/// How the checker knows the time.
enum Truth {
    /// The references are in this process.
    Exact(Line),
    /// The references are asked over the network.
    Bounded(Clock),
    Unknown,
}

impl Truth {
    fn at(&self, raw: Monotonic) -> Option<Interval> {
        match self {
            Self::Exact(line) => {
                let time = line.time_at(raw);
                Some(Interval { earliest: time, latest: time })
            }
            Self::Bounded(clock) => Some(clock.view().estimate?.project(raw)),
            Self::Unknown => None,
        }
    }
}

/// References and their masters on loopback, as threads of this process.
pub struct LocalMasters {
    pub masters: Vec<MasterServer>,
    pub references: Vec<Reference>,
    pub line: Line,
    key: Option<Key>,
    _folder: tempfile::TempDir,
}

impl LocalMasters {
    /// Returns once every master knows the time.
    pub fn start(count: usize, key: Option<Key>) -> Result<Self> {
        let listen = SocketAddr::from(([127, 0, 0, 1], 0));
        let folder = tempfile::tempdir()?;
        let (mut sockets, mut sources) = (Vec::new(), Vec::new());
        for place in 0..COUNT {
            sockets.push(StampedSocket::bind(listen)?);
            let address = sockets[place].local_address()?;
            sources.push(TimeSource::at(&format!("reference{place}"), address, key.clone()));
        }
        let start = |(place, socket): (usize, _)| {
            let (key, state_file) = (key.clone(), folder.path().join(&sources[place].name));
            let addresses = std::array::from_fn(|place| sources[place].address.clone());
            allow_creation(&state_file)?;
            let options =
                ReferenceOptions { listen, key, state_file, addresses, place, masters: None };
            Reference::start_on(socket, options)
        };
        let references = sockets.into_iter().enumerate().map(start).collect::<Result<Vec<_>>>()?;
        let began = Instant::now();
        let line = loop {
            if let Some(line) = references.iter().find_map(Reference::line) {
                break line;
            }
            ensure!(began.elapsed() < SYNC_TIMEOUT, "no reference became active");
            std::thread::sleep(TICK.to_duration());
        };
        let options = MasterOptions {
            listen,
            key: key.clone(),
            upstream: crate::Upstream::References(sources),
        };
        let start = |_| {
            let master = MasterServer::start(options.clone())?;
            master.clock().wait_until_serving(SYNC_TIMEOUT)?;
            Ok(master)
        };
        let masters = (0..count).map(start).collect::<Result<_>>()?;
        Ok(Self { masters, references, line, key, _folder: folder })
    }

    /// A clock that follows all the masters, and allows as many liars as they can outvote.
    pub fn clock_options(&self, poll: Span) -> ClockOptions {
        let source = |(place, master): (usize, &MasterServer)| {
            TimeSource::at(&format!("master{place}"), master.address(), self.key.clone())
        };
        let sources = self.masters.iter().enumerate().map(source).collect();
        ClockOptions::new(sources, self.masters.len().saturating_sub(1) / 2, poll)
            .under_references()
    }
}

/// Starts `masters` masters, gives them `faults` by their place, and puts `load` on them.
pub fn run_local(
    load: &Load,
    masters: usize,
    poll: Span,
    faults: &[(usize, Fault)],
) -> Result<Report> {
    let secret = u128::from(os::random()) << 64 | u128::from(os::random());
    let local = LocalMasters::start(masters, Some(Key::new(1, secret.to_ne_bytes())))?;
    for &(place, fault) in faults {
        local.masters.get(place).context("there is no such master")?.inject(fault);
    }
    run(load, &local.clock_options(poll), &Truth::Exact(local.line), DRIFT_PPM_MAX)
}

/// Adds `load` to masters that are already running.
pub fn run_against(
    load: &Load,
    masters: &ClockOptions,
    references: Vec<TimeSource>,
) -> Result<Report> {
    let truth = if references.is_empty() {
        Truth::Unknown
    } else {
        let clock = Clock::start(ClockOptions::of_references(references))?;
        clock.wait_until_serving(SYNC_TIMEOUT).context("the references do not answer")?;
        Truth::Bounded(clock)
    };
    // This host's real drift from the reference comes on top of the simulated one.
    run(load, masters, &truth, DRIFT_PPM_MAX / 2)
}

fn run(load: &Load, masters: &ClockOptions, truth: &Truth, drift_ppm: i64) -> Result<Report> {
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
        let spawn = |crowd: Crowd| scope.spawn(move || crowd.run(schedule, truth));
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
        missed_true_time: (!matches!(truth, Truth::Unknown)).then_some(tally.missed),
        truth_bound_us: truth.at(raw_counter()).map(|now| now.error_bound().as_micros()),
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
