//! A run from start to end: prepare the wallets, send the load, resolve what is in doubt, and check.

mod channel;
mod crowd;
mod open_holds;
mod prepare;
mod recorder;
mod resolve;
mod script;
mod sender;
mod unary;
mod wallet_set;

use std::num::ParseIntError;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use meridian_client::{Client, Item, Options};
use meridian_cluster::ClusterFile;
use meridian_history::{History, Op, Part};
use meridian_model::ReadAt;
use meridian_time::{Monotonic, Span, Timestamp};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

pub use self::crowd::Callers;
use self::crowd::Crowd;
pub use self::recorder::Sent;
use self::recorder::{Origin, Recorder};
pub use self::script::Script;
use self::unary::Dialer;
use self::wallet_set::WalletSet;
use crate::load::{Load, Share};
use crate::measure::{Measurements, Report, Tally, Usage, measure_usage};
use crate::now;

/// What one sender carries with time to spare.
const REQUESTS_PER_SENDER_S: f64 = 300_000.0;
/// The same in unary calls.
const CALLS_PER_SENDER_S: f64 = 10_000.0;
const CALLERS_PER_SENDER: usize = 24;
/// Requests are held for this long an outage before any is shed, memory permitting.
const BACKLOG_SECONDS: f64 = 10.0;
const BACKLOG_MIN: usize = 1 << 16;
const BACKLOG_MAX: usize = 1 << 20;
/// Time for the threads to start and connect before the first request is due.
const LEAD_IN: Span = Span::from_millis(250);
const PROGRESS_PERIOD: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub enum StartAt {
    Time(Timestamp),
    /// Say "ready" on stderr once prepared, and then read the time from stdin. How long part 0
    /// takes to prepare is hard to guess.
    Told,
}

impl FromStr for StartAt {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        Ok(if text == "-" { Self::Told } else { Self::Time(Timestamp::from_nanos(text.parse()?)) })
    }
}

impl StartAt {
    fn learn(self) -> anyhow::Result<Timestamp> {
        let Self::Time(at) = self else {
            eprintln!("ready");
            let line = std::io::stdin().lines().next().context("no start time came on stdin")??;
            return Ok(Timestamp::from_nanos(line.trim().parse()?));
        };
        Ok(at)
    }
}

pub struct Config {
    pub load: Load,
    /// Sent and checked, but left out of the figures. A workload runs this much longer.
    pub warmup: Duration,
    /// How long one request is retried.
    pub deadline: Duration,
    /// How long to wait for a cluster that makes no progress, before and after the load.
    pub patience: Duration,
    /// Send only this share of the load.
    pub part: Option<Part>,
    /// Act as a client in this region, for its payers.
    pub region: Option<u16>,
    /// When the load starts, by the cluster's clock, because hosts' own clocks disagree.
    pub start_at: Option<StartAt>,
    /// Sending threads. By default, as many as the rate needs. All parts must use the same number.
    pub senders: Option<u32>,
    /// See [`Options::linger`]. The senders keep a short time between batches by themselves.
    pub linger: Duration,
    /// Send unary calls over a connection for each of these, and not batches. Each part has them all.
    pub callers: Option<Callers>,
    /// See [`meridian_history::Setup::drift_ppm`].
    pub drift_ppm: Option<u32>,
    /// Holds to place beforehand, which stay open. The load's payers must have money to spare.
    pub open_holds: u64,
    /// How the load reads present balances. The check holds leased reads to the same as strong ones.
    pub reads: ReadAt,
    /// Every transfer has a reference of its own, of this length.
    pub reference_bytes: usize,
}

impl Config {
    pub fn new(load: Load) -> Self {
        Self {
            load,
            warmup: Duration::ZERO,
            deadline: Options::default().deadline,
            patience: Duration::from_secs(120),
            part: None,
            region: None,
            start_at: None,
            senders: None,
            linger: Duration::ZERO,
            callers: None,
            drift_ppm: None,
            open_holds: 0,
            reads: ReadAt::Strong,
            reference_bytes: 0,
        }
    }

    /// What one sender would send over `Exchange` if the load began at `start`, with each item's time in
    /// microseconds. The ids are the same every time.
    pub fn schedule(&self, start: Timestamp) -> impl Iterator<Item = (u64, Op, Item)> {
        let Self { reads, reference_bytes, .. } = *self;
        let origin = Origin {
            counter: Monotonic::ZERO,
            time: start,
            prepared: start,
            reads,
            reference_bytes,
        };
        let share = Share { index: 0, count: 1, regions: 1, region: None, ids: Some(0) };
        let requests = self.load.requests([share].into_iter(), self.window_us().end);
        requests.into_iter().flatten().filter_map(move |mut request| {
            let item = origin.item(&request, start + Span::from_micros(request.at_us as i64))?;
            if let Op::Apply(operation) = &mut request.op {
                origin.fix_deadline(operation);
            }
            Some((request.at_us, request.op, item))
        })
    }

    fn part(&self) -> Part {
        self.part.unwrap_or(Part::WHOLE)
    }

    fn window_us(&self) -> Range<u64> {
        self.load.window_us(self.warmup.as_micros() as u64)
    }

    /// For one of so many parts.
    fn senders_and_options(&self, parts: u32) -> (u32, Options) {
        let rate = self.load.requests_per_s() / f64::from(parts);
        let needed = match self.callers {
            // More threads would spend their time in waking, and each wait counts in a closed loop.
            Some(Callers { count, is_closed_loop: true }) => {
                (count as usize).div_ceil(CALLERS_PER_SENDER).min(cores().div_ceil(4)) as f64
            }
            Some(_) => (rate / CALLS_PER_SENDER_S).ceil().min(cores().div_ceil(2) as f64),
            None => (rate / REQUESTS_PER_SENDER_S).ceil(),
        };
        let most = self.callers.map_or(u32::MAX, |callers| callers.count);
        let senders = self.senders.unwrap_or(needed as u32).clamp(1, most);
        let backlog = (rate * BACKLOG_SECONDS) as usize / senders as usize;
        let options = Options {
            region: self.region,
            deadline: self.deadline,
            backlog: backlog.clamp(BACKLOG_MIN, BACKLOG_MAX),
            linger: self.linger,
            eager: true,
            // It stands for many callers, and would hide a misorder among them from the check.
            seen: None,
            ..Options::default()
        };
        (senders, options)
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub struct Run {
    pub report: Report,
    pub history: History,
}

/// Opens the load's wallets and stops, so that the parts of a later run can all start soon.
pub fn open_only(cluster: &ClusterFile, config: &Config) -> anyhow::Result<()> {
    let bench = Bench::new(cluster, config)?;
    bench.runtime.block_on(prepare::open(&bench.client, &config.load.setup(), config.patience))?;
    Ok(())
}

/// Blocks until the run is over, telling its progress on stderr. Nothing else may move money in the
/// load's wallets meanwhile, or the check will object to it.
pub fn run(cluster: &ClusterFile, config: &Config) -> anyhow::Result<Run> {
    // Each caller takes a descriptor. If the limit stays too low, connecting will say so.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let bench = Bench::new(cluster, config)?;
    let mut history = History::new(config.load.setup());
    history.setup.part = config.part;
    history.setup.has_own_ids = config.part.is_some() && !config.load.has_fixed_ids();
    history.setup.clock = config.part.map(|_| counter_name());
    history.setup.drift_ppm = config.drift_ppm;
    if config.part().index == 0 {
        if config.open_holds > 0 {
            bench.runtime.block_on(prepare::open(
                &bench.client,
                &history.setup,
                config.patience,
            ))?;
            open_holds::place(&bench.client, config.open_holds, history.setup.wallets)?;
        }
        bench.runtime.block_on(prepare::prepare(&bench.client, &mut history, config.patience))?;
        history.setup.reuses_ids = history.setup.since.is_some() && config.load.has_fixed_ids();
    }

    let (recorder, (usage, client_cores)) = bench.send_load()?;
    let unsettled = resolve::resolve(cluster, &bench.client, &recorder, config.patience)?;
    let (recorded, tally) = recorder.take();
    history.absorb(recorded);

    let checking = now();
    let check = meridian_history::check(std::slice::from_ref(&history))?;
    eprintln!("checked in {:.1?}", (now() - checking).to_duration());
    let measurements = Measurements { tally, usage, client_cores, unsettled, check };
    Ok(Run { report: Report::new(measurements, config.part), history })
}

struct Bench<'a> {
    cluster: &'a ClusterFile,
    config: &'a Config,
    client: Client,
    runtime: Runtime,
    senders: u32,
    window_us: Range<u64>,
}

impl<'a> Bench<'a> {
    fn new(cluster: &'a ClusterFile, config: &'a Config) -> anyhow::Result<Self> {
        if let Some(problem) = config.load.problem(cluster.regions) {
            anyhow::bail!(problem);
        }
        let (senders, options) = config.senders_and_options(config.part().count);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let window_us = config.window_us();
        Ok(Self {
            cluster,
            config,
            client: Client::new(cluster, options)?,
            runtime,
            senders,
            window_us,
        })
    }

    /// Returns when every request has been answered or given up.
    fn send_load(&self) -> anyhow::Result<(Recorder, (Usage, f64))> {
        let Self { cluster, config, client, runtime, senders, window_us } = self;
        let (part, regions) = (config.part(), cluster.regions);
        let shares = (0..*senders).map(|sender| {
            let (index, count) = (sender * part.count + part.index, senders * part.count);
            Share { index, count, regions, region: config.region, ids: None }
        });
        let is_closed_loop = config.callers.is_some_and(|callers| callers.is_closed_loop);
        let shares =
            config.load.requests(shares, if is_closed_loop { u64::MAX } else { window_us.end });
        let dialer = config.callers.map(|_| Dialer::new(cluster, config.region, config.deadline));
        let dialer = dialer.transpose()?;
        let crowd = |sender| {
            let (count, dialer) = ((config.callers?.count + sender) / senders, dialer.as_ref()?);
            Some(Crowd::connect(count, dialer, client))
        };
        let mut crowds = (0..*senders).filter_map(crowd).collect::<Result<Vec<_>, _>>()?;
        let touched = Arc::new(WalletSet::new(config.load.setup().wallets));
        let origin = self.choose_origin()?;
        let recorder = |_| {
            let tally = Tally { window_us: window_us.clone(), ..Tally::default() };
            Recorder::new(origin, regions, tally, touched.clone())
        };
        let recorders: Vec<_> = shares.iter().map(recorder).collect();

        let usage = std::thread::scope(|scope| {
            let start = |(requests, recorder)| {
                let crowd = crowds.pop();
                let send = move || match crowd {
                    None => sender::send(client, runtime.handle(), recorder, requests),
                    Some(crowd) if is_closed_loop => {
                        crowd.send_in_closed_loop(recorder, requests, window_us.end);
                        Ok(())
                    }
                    Some(crowd) => crowd.send_on_schedule(recorder, requests),
                };
                std::thread::Builder::new().name("sender".into()).spawn_scoped(scope, send)
            };
            let threads: Vec<_> =
                shares.into_iter().zip(&recorders).map(start).collect::<Result<_, _>>()?;
            let window = (origin.after_us(window_us.start), origin.after_us(window_us.end));
            let progress = runtime.spawn(tell_progress(origin.counter, recorders.clone()));
            let usage = runtime.block_on(measure_usage(cluster, client, window, part.index == 0));
            progress.abort();
            for thread in threads {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            }
            anyhow::Ok(usage)
        })?;
        Ok((recorders.into_iter().reduce(Recorder::merge).expect("there is a sender"), usage))
    }

    fn choose_origin(&self) -> anyhow::Result<Origin> {
        let start_at = self.config.start_at.map(StartAt::learn).transpose()?;
        let asking = prepare::persist(self.config.patience, || self.client.now());
        let present =
            self.runtime.block_on(asking).context("cannot ask the cluster for the time")?;
        let wait = start_at.map_or(LEAD_IN, |start_at| start_at - present.earliest);
        ensure!(
            wait >= LEAD_IN,
            "the start time has passed; open the wallets first, with --open-only"
        );
        Ok(Origin {
            reference_bytes: self.config.reference_bytes,
            reads: self.config.reads,
            counter: now() + wait,
            time: present.earliest + wait,
            prepared: present.earliest,
        })
    }
}

async fn tell_progress(origin: Monotonic, recorders: Vec<Recorder>) {
    tokio::time::sleep((origin - now()).to_duration()).await;
    // Scripts wait for this line to time their faults.
    eprintln!("load started");
    for second in (1..).map(|period| period * PROGRESS_PERIOD.as_secs() as usize) {
        tokio::time::sleep(PROGRESS_PERIOD).await;
        let confirmed: u64 = recorders.iter().map(|each| each.confirmed_in(second - 1)).sum();
        eprintln!("{second:4} s: {confirmed} confirmed in the last second");
    }
}

/// Names this boot of this host. Machines cloned from a running one share its boot id.
fn counter_name() -> String {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
    let boot = boot.unwrap_or_else(|_| std::process::id().to_string());
    format!("{}/{}", rustix::system::uname().nodename().to_string_lossy(), boot.trim())
}
