//! `meridian bench` and `meridian bench-merge`.

use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::RangedU64ValueParser;
use meridian_bench::{
    Callers, Config, Load, Mix, PartReport, Report, Run, StartAt, Surge, Workload,
};
use meridian_history::{Part, Trace};
use meridian_model::REFERENCE_BYTES_MAX;
use meridian_model::ReadAt;

use crate::common::{ClusterArg, Output, Usage, seconds};

const EXTRAS: &str = "Additions to a workload (times are seconds from the start of the load)";
const PARTS: &str = "Several processes";
/// About what one caller achieves. It only sizes the threads, and spaces a workload's repeats.
const CLOSED_LOOP_RATE: f64 = 500.0;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("pace").multiple(true).args(["rate", "callers"])))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// peak, cards (peak with holds), hot-credit, hot-debit, uniform, merchant (a fifth to one wallet),
    /// contended (few wallets near zero, with conflicts, past reads, lookups and audits) or
    /// contended-cards (the same with every kind of operation; it needs a new cluster).
    #[arg(long, required_unless_present = "trace", requires_all = ["wallets", "pace", "seconds"])]
    workload: Option<Workload>,
    /// Wallets 1 to N are opened, unless they exist.
    #[arg(long, value_name = "N")]
    wallets: Option<u64>,
    /// Distinct transfers a second, over all parts.
    #[arg(long)]
    rate: Option<f64>,
    /// Make unary calls over N connections, each to a node picked at random. Without --rate, each
    /// caller makes its next call when it has its answer.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    callers: Option<u32>,
    /// How long the measured load lasts.
    #[arg(long)]
    seconds: Option<f64>,
    /// Fixes wallets, amounts and times. Transfer ids are new on every run.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Send the requests of this file instead of a workload.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["workload", "wallets", "rate", "seconds", "audit_at", "wide_every", "surge"])]
    trace: Option<PathBuf>,
    /// Save every request and answer: as JSON Lines, or a quarter the size if FILE ends in .packed.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Seconds of load before the measured ones. They are checked, but in no figure.
    #[arg(long, value_parser = seconds, default_value = "0")]
    warmup: Duration,
    /// Seconds for which a request is retried before it counts as missed.
    #[arg(long, value_parser = seconds, default_value = "10")]
    deadline: Duration,
    /// Seconds to wait for a silent cluster, before and after the load.
    #[arg(long, value_parser = seconds, default_value = "120")]
    patience: Duration,
    /// Sending threads [default: one for each 300,000 requests, or 10,000 unary calls, a second].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=256))]
    senders: Option<u32>,
    /// The least time between a sender's batches to one busy node. It counts in the latency, and saves packets.
    #[arg(long, value_name = "MS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=50))]
    linger_ms: u64,
    /// Trust this host's counter to drift no more than this from the reference, and so also check
    /// timestamps against the time that passed between them.
    #[arg(long, value_name = "PPM")]
    drift_ppm: Option<u32>,
    /// How the load reads present balances.
    #[arg(long, default_value = "strong")]
    reads: Reads,
    #[command(flatten)]
    output: Output,

    /// One audit of the whole ledger, timed.
    #[arg(long, value_name = "S", requires = "rate", help_heading = EXTRAS)]
    audit_at: Option<f64>,
    /// A transfer of 1,000 legs this often, timed apart from the others.
    #[arg(long, value_name = "S", requires = "rate", help_heading = EXTRAS)]
    wide_every: Option<f64>,
    /// Give transfers ids that rise with time, as UUIDv7 does, and not random ones.
    #[arg(long, requires = "rate", help_heading = EXTRAS)]
    rising_ids: bool,
    /// Give every transfer a reference of its own, of this length.
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = EXTRAS)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(..=REFERENCE_BYTES_MAX as u64))]
    reference_bytes: usize,
    /// Multiply the rate for a while.
    #[arg(long, value_name = "AT,SECONDS,FACTOR", requires = "rate", help_heading = EXTRAS)]
    surge: Option<Surge>,

    /// Place so many small holds first, which stay open for an hour. Not for the contended workloads.
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "trace", help_heading = EXTRAS)]
    open_holds: u64,

    /// Send part I, from 0, of N. Part 0 opens the wallets. Merge the reports with `bench-merge`.
    #[arg(long, value_name = "I/N", requires = "start_at", help_heading = PARTS)]
    part: Option<Part>,
    /// When the load starts: a timestamp of the cluster's clock, as `meridian now --json` gives.
    /// With -, it is read from stdin after "ready" is written on stderr.
    #[arg(long, value_name = "NANOS", help_heading = PARTS)]
    start_at: Option<StartAt>,
    /// Be a client in this region, and send only its payers' transfers.
    #[arg(long, help_heading = PARTS)]
    region: Option<u16>,
    /// Write `I-for-J.postings` here for each part J, which `check` then takes in place of histories.
    /// They are far smaller, but only for plain transfers and present reads, as `peak` has.
    #[arg(long, value_name = "DIR", requires = "part", conflicts_with_all = ["trace", "audit_at"], help_heading = PARTS)]
    postings: Option<PathBuf>,
    /// Open the wallets and stop.
    #[arg(long, help_heading = PARTS)]
    open_only: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Reads {
    Strong,
    Leased,
}

impl From<Reads> for ReadAt {
    fn from(reads: Reads) -> Self {
        match reads {
            Reads::Strong => Self::Strong,
            Reads::Leased => Self::Leased,
        }
    }
}

impl Args {
    fn load(&self) -> Result<Load, Usage> {
        match (self, &self.trace) {
            (_, Some(path)) => Trace::load(path).map(Load::Trace).map_err(|e| Usage(e.to_string())),
            (
                &Self {
                    workload: Some(workload),
                    wallets: Some(wallets),
                    seconds: Some(seconds),
                    ..
                },
                _,
            ) => {
                let &Self { seed, audit_at, wide_every, surge, .. } = self;
                let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
                let ids_rise_from_ms = self.rising_ids.then_some(now.as_millis() as u64);
                let guess = self.callers.map(|count| CLOSED_LOOP_RATE * f64::from(count));
                let rate = self.rate.or(guess).expect("the parser requires one of them");
                let mix = Mix {
                    workload,
                    wallets,
                    rate,
                    seconds,
                    seed,
                    audit_at,
                    wide_every,
                    ids_rise_from_ms,
                    surge,
                };
                Ok(Load::Workload(mix))
            }
            _ => unreachable!("the parser requires a trace or a whole workload"),
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (cluster, load) = (args.cluster.load()?, args.load()?);
    if let Some(problem) = load.problem(cluster.regions) {
        return Err(Usage(problem).into());
    }
    let Args { warmup, deadline, patience, part, region, senders, drift_ppm, .. } = args;
    if args.postings.is_some() && !args.workload.is_some_and(Workload::is_plain) {
        return Err(Usage(
            "this workload has more than plain transfers and reads; use --history, not --postings"
                .into(),
        )
        .into());
    }
    let (start_at, is_closed_loop) = (args.start_at, args.rate.is_none() && args.trace.is_none());
    let callers = args.callers.map(|count| Callers { count, is_closed_loop });
    let config = Config {
        load,
        open_holds: args.open_holds,
        reads: args.reads.into(),
        reference_bytes: args.reference_bytes,
        warmup,
        deadline,
        patience,
        part,
        region,
        start_at,
        senders,
        linger: Duration::from_millis(args.linger_ms),
        callers,
        drift_ppm,
    };
    if args.open_only {
        return meridian_bench::open_only(&cluster, &config);
    }
    if let Some(path) = &args.history {
        // Better to learn this now than after the run.
        File::create(path).map_err(|error| Usage(format!("{}: {error}", path.display())))?;
    }
    if let Some(path) = &args.postings {
        std::fs::create_dir_all(path)
            .map_err(|error| Usage(format!("{}: {error}", path.display())))?;
    }
    let Run { report, history } = meridian_bench::run(&cluster, &config)?;
    let saved = args.history.map(|path| history.save(&path)).transpose();
    let posted = args.postings.map(|path| history.save_postings(&report.check, &path)).transpose();
    conclude(&report, args.output)?;
    saved?;
    Ok(posted.map(drop)?)
}

/// Missing a rate or a latency is a result. Only a wrong or unverified answer is a failure.
fn conclude(report: &Report, output: Output) -> anyhow::Result<()> {
    output.print(report, Report::to_string)?;
    ensure!(report.violations == 0, "a promise was broken");
    ensure!(report.unsettled == 0, "{} final resends and reads got no answer", report.unsettled);
    Ok(())
}

#[derive(clap::Args)]
pub struct MergeArgs {
    /// The JSON report of every part.
    #[arg(required = true, value_name = "REPORT")]
    reports: Vec<PathBuf>,
    /// The history of every part. Balances can be checked only with all of them.
    #[arg(long, num_args = 1.., value_name = "FILE")]
    histories: Vec<PathBuf>,
    /// In place of the histories: what `check --json` said of each, with the excerpts or postings for it.
    #[arg(long, num_args = 1.., value_name = "FILE", conflicts_with = "histories")]
    checks: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub fn merge(args: MergeArgs) -> anyhow::Result<()> {
    let parts: Vec<PartReport> = read_reports(&args.reports, "bench --part --json")?;
    let check = match (&args.histories[..], &args.checks[..]) {
        ([], []) => None,
        ([], checks) => {
            Some(meridian_history::Report::of_shares(read_reports(checks, "check --json")?))
        }
        (histories, _) => Some(super::check::check_files(histories)?),
    };
    let report = Report::merge(parts, check)?;
    conclude(&report, args.output)?;
    ensure!(
        report.check.complete,
        "the answers are unchecked; give every part's own history or check"
    );
    Ok(())
}

fn read_reports<T: serde::de::DeserializeOwned>(
    paths: &[PathBuf],
    command: &str,
) -> anyhow::Result<Vec<T>> {
    let read = |path: &PathBuf| {
        let report = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        report()
            .with_context(|| Usage(format!("{} is not a report of `{command}`", path.display())))
    };
    paths.iter().map(read).collect()
}
