//! Counts what a transfer and its read cost, in figures that a busy machine does not change.
//!
//! It starts itself again under cachegrind, where `run` carries a load through three nodes.
//! `profile` tells the instructions of that load from those of setting it up and checking it.

mod profile;
mod run;
mod traffic;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use meridian_bench::Workload;
use meridian_model::REFERENCE_BYTES_MAX;
use rustix::time::{ClockId, clock_gettime};

use profile::Profile;

const BASELINE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/baseline.json");
const RISE_MAX: f64 = 0.01;

/// Each for one transfer, by its name.
type Figures = BTreeMap<String, f64>;

/// Counts what a transfer and its reads cost three nodes.
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    case: Case,
    /// List the crates, and so many of the dearest functions. Each includes what is inlined in it.
    #[arg(long, value_name = "N", default_value_t = 0)]
    functions: usize,
    /// List the engines' counters.
    #[arg(long)]
    counters: bool,
    /// Also simulate a cache of 2 MiB and count its misses, which takes longer.
    #[arg(long)]
    cache: bool,
    /// Run at full speed, and report the CPU time in place of the instructions.
    #[arg(long, conflicts_with_all = ["functions", "cache"])]
    native: bool,
    /// Fail if any figure is over 1% above the baseline.
    #[arg(long, conflicts_with_all = ["Case", "native", "cache", "record"])]
    check: bool,
    /// Make these figures the baseline.
    #[arg(long, conflicts_with_all = ["Case", "native", "cache"])]
    record: bool,
    /// It is under cachegrind, and leaves its results in this folder.
    #[arg(long, hide = true)]
    within: Option<PathBuf>,
}

#[derive(Parser, PartialEq)]
struct Case {
    /// As for `meridian bench`, but without the calls that are not part of `Exchange`.
    #[arg(long, default_value = "peak")]
    workload: Workload,
    /// Give every transfer a reference of its own, of this length.
    #[arg(long, value_name = "N", default_value_t = 0)]
    reference_bytes: usize,
    /// Transfers in a simulated second.
    #[arg(long, default_value_t = 600_000)]
    rate: u32,
    /// The load that each node is told it has, in percent of a core. It decides how much is batched.
    #[arg(long, default_value_t = 300)]
    load: u16,
    /// How many are counted. A quarter as many go before them.
    #[arg(long, default_value_t = 120_000, value_parser = clap::value_parser!(u32).range(100..))]
    transfers: u32,
    #[arg(long, default_value_t = 200_000)]
    wallets: u64,
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..=2_000))]
    groups: u32,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=16))]
    lanes: u16,
    /// The log that a lane applies between checkpoints. It is small, so that a short run has its share of them.
    #[arg(long, default_value_t = 2_048)]
    unsaved_kib: u64,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    ensure!(
        args.case.reference_bytes <= REFERENCE_BYTES_MAX,
        "a reference has at most {REFERENCE_BYTES_MAX} bytes"
    );
    if let Some(folder) = &args.within {
        let counts = run::run(&args.case, folder, |name| profile::snapshot(folder, name))?;
        return Ok(std::fs::write(folder.join("counts"), serde_json::to_vec(&counts)?)?);
    }
    let folder = tempfile::tempdir()?;
    let counts = if args.native {
        time(&args.case, folder.path())?
    } else {
        let profile = Profile::take(folder.path(), args.cache)?;
        let mut counts: run::Counts =
            serde_json::from_slice(&std::fs::read(folder.path().join("counts"))?)?;
        profile.print(args.functions, counts.transfers);
        counts.figures.extend(profile.figures(counts.transfers));
        counts
    };
    if args.counters {
        counts.counters.iter().for_each(|(name, each)| println!("{each:>12.4}  {name}"));
    }
    conclude(&args, &counts.figures)
}

/// With the heap of a node, and so with its huge pages.
fn time(case: &Case, folder: &Path) -> anyhow::Result<run::Counts> {
    meridian_heap::keep_freed_memory();
    meridian_heap::warm_up(run::NODES * case.lanes);
    let spent = Cell::new(Duration::ZERO);
    let mut counts = run::run(case, folder, |_| {
        let now = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        now.map(|now| spent.set(now - spent.get())).map_err(io::Error::other)
    })?;
    let nanos = per_transfer(spent.get().as_nanos() as u64, counts.transfers);
    counts.figures.insert("CPU, ns".into(), nanos);
    Ok(counts)
}

fn conclude(args: &Args, figures: &Figures) -> anyhow::Result<()> {
    let baseline = std::fs::read(BASELINE).with_context(|| format!("cannot read {BASELINE}"))?;
    let mut baseline: Figures = serde_json::from_slice(&baseline)?;
    if args.case != Case::parse_from([""]) {
        baseline.clear();
    }
    println!("For each transfer, with its reads, on three nodes:");
    let mut risen = Vec::new();
    for (name, &figure) in figures {
        let before = baseline.get(name).copied();
        let change = before
            .filter(|&it| it > 0.0)
            .map(|it| format!("{:+.1}% from {it}", 100.0 * (figure / it - 1.0)));
        println!("{figure:>12}  {name:<22}{}", change.unwrap_or_default());
        if before.is_none_or(|it| figure > it * (1.0 + RISE_MAX)) {
            risen.push(name);
        }
    }
    if args.record {
        std::fs::write(BASELINE, serde_json::to_string_pretty(figures)? + "\n")?;
    }
    ensure!(
        !args.check || risen.is_empty(),
        "{risen:?} rose. If that is worth it, run `scripts/meter --record`"
    );
    Ok(())
}

/// To four digits, or to a whole number.
fn per_transfer(total: u64, transfers: u64) -> f64 {
    let each = total as f64 / transfers as f64;
    let scale = 10_f64.powf((3.0 - each.log10().floor()).clamp(0.0, 8.0));
    (each * scale).round() / scale
}
