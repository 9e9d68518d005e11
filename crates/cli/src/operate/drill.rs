//! `meridian demo` and `chaos`: a cluster that is made only to be broken.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meridian_fleet::{Fleet, Lifetime, Load, Workload, block_on, disk};

use super::local::{LayoutArgs, console, told_to_end};
use crate::common::Output;

#[derive(clap::Args)]
pub struct DemoArgs {
    /// Transfers a second in the background.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct ChaosArgs {
    /// How long the load and the faults go on.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Picks the faults and the load. [default: a random one]
    #[arg(long)]
    seed: Option<u64>,
    /// Transfers a second, of the `peak` workload.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// In place of `peak`: few wallets near zero, with conflicts and past reads.
    #[arg(long)]
    contended: bool,
    /// How many the load uses. [default: 2,000, or 50 if contended]
    #[arg(long)]
    wallets: Option<u64>,
    /// Keep the cluster's logs and history here. [default: a temporary folder, kept on failure]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    layout: LayoutArgs,
    #[command(flatten)]
    output: Output,
}

pub fn demo(args: DemoArgs) -> Result<()> {
    with_cluster(None, &LayoutArgs::default(), |fleet| {
        let findings = meridian_fleet::demo(fleet, args.rate)?;
        args.output.print(&findings, |findings| match findings.verdict() {
            Ok(()) => format!("{findings}\n\nVerdict: every promise held."),
            Err(_) => findings.to_string(),
        })?;
        findings.verdict()
    })
}

pub fn chaos(mut args: ChaosArgs) -> Result<()> {
    // So short that many outages bring on stand-ins, and end while those are being filled.
    args.layout.shape.heal_after_s.get_or_insert(2);
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    eprintln!("Seed {seed}.");
    let (workload, wallets) =
        if args.contended { (Workload::Contended, 50) } else { (Workload::Peak, 2_000) };
    let load = Load {
        workload,
        wallets: args.wallets.unwrap_or(wallets),
        rate: args.rate,
        seconds: args.seconds,
        seed,
    };
    let why = "its faults need separate masters, so --masters must be at least 1";
    anyhow::ensure!(args.layout.masters != Some(0), crate::common::Usage(why.into()));
    with_cluster(args.dir.as_deref(), &args.layout, |fleet| {
        let report = meridian_fleet::chaos(fleet, load)?;
        args.output.print(&report, |report| {
            let faults = report.faults.iter().map(|(kind, count)| format!("{count} {kind}"));
            format!(
                "Faults: {}.\nThe longest recovery took {} ms. Cold starts of the time explain {} missed requests.\n{}",
                faults.collect::<Vec<_>>().join(", "),
                report.longest_recovery_ms,
report.misses.in_cold_starts,
                report.findings
            )
        })?;
        report.verdict()
    })
}

/// Runs `drill` on a new cluster. No process outlives it, and a temporary folder does only if it
/// holds the evidence of a failure.
fn with_cluster(
    folder: Option<&Path>,
    layout: &LayoutArgs,
    drill: impl FnOnce(&mut Fleet) -> Result<()>,
) -> Result<()> {
    let temporary = tempfile::Builder::new().prefix("meridian-").tempdir()?;
    let folder = folder.unwrap_or(temporary.path()).to_owned();
    let mut fleet = layout.create(&folder, None, Lifetime::Tied)?;
    clean_up_on_interrupt(&fleet, temporary.path());
    let result = fleet.up().and_then(|started| {
        let cluster = fleet.cluster();
        eprintln!(
            "Started {} processes: 3 time references, {} masters, and {} nodes that hold {} shards.",
            started.len(),
            cluster.masters.len(),
            cluster.nodes.len(),
            cluster.shards
        );
        eprintln!("  {}", console(cluster));
        drill(&mut fleet)
    });
    drop(fleet);
    if result.is_err() && folder == temporary.path() {
        let _ = temporary.keep();
    }
    result.with_context(|| format!("the run failed (its logs are in {})", folder.display()))
}

fn clean_up_on_interrupt(fleet: &Fleet, temporary: &Path) {
    let (cluster, temporary) = (fleet.cluster().clone(), temporary.to_owned());
    std::thread::spawn(move || {
        if block_on(told_to_end()).is_ok() {
            // Keeps the drill from reporting, as a failure, the deaths that follow.
            let _silence = std::io::stderr().lock();
            drop(Fleet::of("".as_ref(), cluster, Lifetime::Tied));
            std::process::exit(if disk::erase(&temporary).is_ok() { 130 } else { 1 });
        }
    });
}
