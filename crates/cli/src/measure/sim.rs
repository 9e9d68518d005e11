//! `meridian sim`: seeded simulations of the shipped clock and engine.

use std::ops::Range;

use anyhow::{anyhow, ensure};
use meridian_sim::{Campaign, LargeReport, LargeRun, Options, Safeguard, Summary};

use super::sim_load;
use crate::common::{Output, table};

#[derive(clap::Args)]
pub struct Args {
    /// The seeds from A up to but not including B, or a single one.
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Switch off a safeguard, to see the checks object: commit-wait, second-clock, fresh-reading,
    /// lease, liar-filter, rejoin and others. An unknown name lists them all.
    #[arg(long, value_name = "SAFEGUARD")]
    without: Option<Safeguard>,
    /// Tell each seed's story on stderr. Given twice, it shows every message and log write too.
    #[arg(long, action = clap::ArgAction::Count)]
    trace: u8,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: usize,
    /// Instead of faults, run one large cluster in three regions and report what each node sends.
    #[arg(long, group = "cluster", conflicts_with_all = ["without", "trace"])]
    large: bool,
    /// Instead of faults, send a workload of `bench` or a trace through the real client to a cluster
    /// in which work takes time, and report what `bench` does.
    #[arg(long, value_name = "WORKLOAD|FILE", group = "cluster", conflicts_with_all = ["without", "trace"])]
    load: Option<String>,
    /// The nodes of the cluster [default: 600 with --large, 3 with --load].
    #[arg(long, requires = "cluster", value_parser = clap::value_parser!(u16).range(3..=10_000))]
    nodes: Option<u16>,
    /// Its Raft groups [default: 2,000 with --large, and with --load as `up` would].
    #[arg(long, requires = "cluster", value_parser = clap::value_parser!(u32).range(3..=1 << 16))]
    groups: Option<u32>,
    /// Its transfers a second.
    #[arg(long, default_value_t = 120_000, requires = "cluster")]
    rate: u32,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    setting: sim_load::Args,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let seeds = match text.split_once("..") {
        Some((first, end)) => first.parse().ok().zip(end.parse().ok()),
        None => text.parse::<u64>().ok().and_then(|seed| Some((seed, seed.checked_add(1)?))),
    };
    let seeds = seeds.map(|(first, end)| first..end).filter(|seeds| !seeds.is_empty());
    seeds.ok_or("expected a seed, or A..B with A below B")
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { nodes, groups, rate, .. } = args;
    if let Some(what) = &args.load {
        let size = sim_load::Size { nodes: nodes.unwrap_or(3), groups, rate };
        return args.setting.run(what, size, args.seeds.start, args.output);
    }
    if args.large {
        let (nodes, groups) = (nodes.unwrap_or(600), groups.unwrap_or(2_000));
        let report = LargeRun { nodes, groups, rate, seed: args.seeds.start }.run();
        return args.output.print(&report.map_err(|it| anyhow!("{it}"))?, describe_large);
    }
    let mut campaign =
        Campaign::new(args.seeds, Options { without: args.without, trace: args.trace });
    campaign.failures_max = args.failures.max(1);
    // Two stories told at once could not be read.
    campaign.threads =
        if args.trace > 0 { 1 } else { args.threads.map_or(campaign.threads, usize::from) };
    campaign.last_words = match args.output.json {
        true => |summary| drop(Output { json: true }.print(summary, describe)),
        false => |summary| drop(Output { json: false }.print(summary, describe)),
    };
    let summary = campaign.run();
    args.output.print(&summary, describe)?;
    ensure!(summary.violations == 0, "a promise was broken; `--seeds N --trace` tells how");
    Ok(())
}

fn describe(summary: &Summary) -> String {
    let paths = summary.paths.iter();
    let rows =
        paths.map(|(path, it)| [path.to_string(), it.seeds.to_string(), it.times.to_string()]);
    format!("{}\n{summary}", table(["PATH", "SEEDS", "TIMES"], rows))
}

fn describe_large(report: &LargeReport) -> String {
    let rows = [("idle", report.idle), ("loaded", report.loaded)].map(|(name, it)| {
        let [frames, bytes, syncs] =
            [it.frames, it.bytes, it.syncs].map(|it| format!("{} ({})", it.mean, it.busiest));
        [name.to_owned(), frames, bytes, syncs]
    });
    let (home, abroad) = (report.same_region_ms, report.cross_region_ms);
    format!(
        "Each second, on the mean (and the busiest) node:\n{}\n\
         Within a region p50 {} ms and p99 {} ms; across two p50 {} ms and p99 {} ms.\n\
         The transfers around a crash were all answered {} ms after it.",
        table(["", "FRAMES", "BYTES", "SYNCS"], rows),
        home.p50,
        home.p99,
        abroad.p50,
        abroad.p99,
        report.longest_wait_after_a_crash_ms,
    )
}
