//! `meridian clock-bench`.

use std::path::PathBuf;

use anyhow::ensure;
use clap::value_parser;
use meridian_cluster::ClusterFile;
use meridian_time::Span;
use meridian_timekeeper::bench::{self, Load, Percentiles, Report};
use meridian_timekeeper::{Fault, cluster};

use crate::common::{Output, Usage};

#[derive(clap::Args)]
pub struct Args {
    /// Clock clients, each with its own socket and drifting oscillator.
    #[arg(long, default_value_t = 1_000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    clients: u32,
    /// How long to measure, after a second of warm-up.
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    /// How often each client asks each master [default: 100, or the cluster file's].
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    poll_ms: Option<u32>,
    /// How many masters to start. Fewer than half of them may lie.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(1..=32))]
    masters: u8,
    /// A fault for one of them, such as "master0 lie 5ms". See `meridian fault --help`.
    #[arg(long, value_name = "NAME KIND AMOUNT", value_parser = parse_fault)]
    fault: Vec<(usize, Fault)>,
    /// Start no masters: add the clients to those of this running cluster.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["masters", "fault"])]
    cluster: Option<PathBuf>,
    /// Whose masters to ask.
    #[arg(long, default_value_t = 0, requires = "cluster")]
    region: u16,
    /// For comparison: vary each poll period by this much instead of 25%.
    #[arg(long, value_parser = value_parser!(u8).range(..100))]
    jitter_percent: Option<u8>,
    /// For comparison: keep this many samples of each master instead of 8.
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    window: Option<u8>,
    #[command(flatten)]
    output: Output,
}

fn parse_fault(text: &str) -> Result<(usize, Fault), String> {
    let mut words = text.split([' ', ':']);
    let place = words.next().and_then(|name| name.strip_prefix("master")?.parse().ok());
    let place = place.ok_or("begin with a master's name: master0, master1, ...")?;
    match Fault::parse(words.next().unwrap_or(""), words.next()).map_err(|why| why.to_string())? {
        Fault::Freeze(_) => Err("a freeze would stop the clients too: they share a process".into()),
        fault => Ok((place, fault)),
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let load = Load {
        clients: args.clients as usize,
        length: Span::from_secs(args.seconds.into()),
        jitter_percent: args.jitter_percent,
        window_polls: args.window.map(usize::from),
    };
    let poll = args.poll_ms.map(|millis| Span::from_millis(millis.into()));
    let report = if let Some(path) = &args.cluster {
        let file = ClusterFile::load(path)?;
        if u32::from(args.region) >= file.regions {
            return Err(Usage(format!("the cluster has no region {}", args.region)).into());
        }
        let mut masters = cluster::clock_options(&file, args.region, None)?;
        masters.poll = poll.unwrap_or(masters.poll);
        bench::run_against(&load, &masters, file.is_local() && !file.references.is_empty())?
    } else {
        let masters = usize::from(args.masters);
        if let Some((place, _)) = args.fault.iter().find(|(place, _)| *place >= masters) {
            return Err(Usage(format!("there is no master{place} among {masters}")).into());
        }
        bench::run_local(&load, masters, poll.unwrap_or(Span::from_millis(100)), &args.fault)?
    };
    args.output.print(&report, describe)?;
    ensure!(report.missed_true_time.unwrap_or(0) == 0, "some intervals missed true time");
    ensure!(report.readings > 0, "no client could tell the time");
    Ok(())
}

fn describe(report: &Report) -> String {
    fn shown(value: Option<impl ToString>) -> String {
        value.map_or("-".into(), |value| value.to_string())
    }
    let spread = |it: Percentiles| {
        format!("p50 {} µs, p99 {} µs, max {} µs", shown(it.p50), shown(it.p99), shown(it.max))
    };
    let Report { clients, readings, refused, requests_per_s, answers_per_s, .. } = report;
    let mut lines = vec![
        (
            "clients",
            format!("{clients}, all serving after {} ms", shown(report.all_serving_after_ms)),
        ),
        ("width", spread(report.width_us)),
        ("missed true time", format!("{} of {readings} readings", shown(report.missed_true_time))),
        ("refused", format!("{refused} readings, {} resyncs", report.resyncs)),
        ("requests", format!("{requests_per_s}/s, {answers_per_s}/s answered")),
        ("a reading costs", format!("{:.0} ns", report.read_ns)),
        ("a wait is late by", spread(report.wait_late_us)),
    ];
    lines.extend(report.doubted.iter().map(|doubt| ("doubted", doubt.clone())));
    lines.iter().map(|(label, value)| format!("{label:19}{value}\n")).collect()
}
