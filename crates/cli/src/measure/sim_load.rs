//! `meridian sim --load`: `bench` against a simulated cluster in which work takes time.

use std::path::Path;
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use meridian_bench::{Config, Load, Mix, Report, Surge};
use meridian_history::Trace;
use meridian_sim::{Costs, Cut, Fault, Hardware, LoadRun, Loss, Shape};
use meridian_time::Span;

use crate::common::{Output, Usage, seconds};

#[derive(clap::Args)]
#[group(id = "simulated_load", multiple = true, requires = "load")]
#[command(next_help_heading = "With --load")]
pub struct Args {
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    regions: u16,
    /// Of each group.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..=7))]
    replicas: u16,
    /// Of each node.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    lanes: u16,
    /// Of each host.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// Each region has clients on hosts of their own, unless this puts all on one host.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    nodes_per_host: u16,
    /// The mean round trip within a region.
    #[arg(long, default_value_t = 10)]
    lan_us: u32,
    /// The round trip between regions.
    #[arg(long, default_value_t = 60)]
    wan_ms: u32,
    /// The mean wait for the disk in a sync.
    #[arg(long, default_value_t = 250)]
    sync_us: u32,
    /// The width of the time masters' intervals.
    #[arg(long, default_value_t = 250)]
    clock_us: u32,
    /// Change a price, such as packet=65. An unknown name lists them all.
    #[arg(long, value_name = "NAME=MICROS")]
    cost: Vec<String>,
    /// With more other nodes than this, a node uses relays.
    #[arg(long, default_value_t = Hardware::default().direct_peers)]
    direct_peers: usize,
    #[arg(long, default_value_t = 100_000)]
    wallets: u64,
    /// How long the measured load lasts.
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// Seconds of load before the measured ones.
    #[arg(long, value_parser = seconds, default_value = "1")]
    warmup: Duration,
    /// Multiply the rate for a while.
    #[arg(long, value_name = "AT,SECONDS,FACTOR")]
    surge: Option<Surge>,
    /// The nodes' work takes so many times as long for a while, as on a noisy host.
    #[arg(long, value_name = "AT,SECONDS,FACTOR")]
    hiccup: Vec<Surge>,
    /// Clients, in each region if they have hosts of their own [default: as `bench` would].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=256))]
    senders: Option<u32>,
    /// Have clients only in this region, which send only its payers' transfers.
    #[arg(long)]
    region: Option<u16>,
    /// Seconds for which a request is retried before it counts as missed.
    #[arg(long, value_parser = seconds, default_value = "10")]
    deadline: Duration,
    /// How the load reads present balances.
    #[arg(long, default_value = "strong")]
    reads: super::bench::Reads,
    /// The first client's work takes so many percent of the usual time.
    #[arg(long, value_name = "PERCENT", default_value_t = 100)]
    slow_client: u32,
    /// Cut a region's nodes off from the others.
    #[arg(long, value_name = "REGION,AT,SECONDS", value_delimiter = ',')]
    cut: Vec<f64>,
    /// Make a node sick: loss=PERCENT of its packets, delay=MS, loops=COUNT on its one core,
    /// slow=PERCENT of the usual time for its work, disk=MS for each sync, disk=hung,
    /// process=killed, process=paused, or cut=NODE for what it sends to that one.
    #[arg(long, value_name = "NODE,AT,SECONDS,KIND=AMOUNT", value_parser = sick)]
    sick: Vec<(u16, Span, Fault)>,
}

/// The flags that `--large` has too.
pub struct Size {
    pub nodes: u16,
    pub groups: Option<u32>,
    pub rate: u32,
}

fn span_of(seconds: f64) -> Span {
    Span::from_nanos((seconds * 1e9) as i64)
}

/// What lanes send each other for each transfer that is offered, its reads included.
fn traffic(report: &Report) -> String {
    let counters = &report.servers.counters_per_s;
    let each = |prefix: &str| {
        let counted = counters.iter().filter(|it| it.0.starts_with(prefix));
        counted.fold(0.0, |sum, it| sum + it.1) / report.offered_per_s.max(1.0)
    };
    let mut text = format!(
        "for each transfer: {:.3} frames, {:.3} of them between nodes, and {:.3} messages\n",
        each("frames_sent"),
        each("frames_between_nodes"),
        each("sent_")
    );
    for name in counters.keys() {
        if let Some(kind) = name.strip_prefix("sent_") {
            text += &format!("  {:.3} {}\n", each(name), kind.replace('_', " "));
        }
    }
    text
}

fn sick(text: &str) -> anyhow::Result<(u16, Span, Fault)> {
    let [node, at, length, sickness] = text.split(',').collect::<Vec<_>>()[..] else {
        bail!("it has four parts");
    };
    let (node, length) = (node.parse()?, span_of(length.parse()?));
    let fault = match sickness.split_once('=') {
        Some(("disk", "hung")) => Fault::SlowDisk { node, length },
        Some(("disk", millis)) => {
            Fault::SlowSyncs { node, by: span_of(millis.parse::<f64>()? / 1e3), length }
        }
        Some(("process", "killed")) => Fault::Crash { node, loss: Loss::Unsynced, length },
        Some(("process", "paused")) => Fault::Pause { node, length },
        Some(("cut", to)) => Fault::Cut {
            cut: Cut { from: vec![node], to: vec![to.parse()?], delays: true },
            length,
        },
        _ => Fault::Sick { node, sickness: sickness.parse().map_err(anyhow::Error::msg)?, length },
    };
    Ok((node, span_of(at.parse()?), fault))
}

impl Args {
    fn costs(&self) -> Result<Costs, Usage> {
        let mut costs = Costs::default();
        let known =
            costs.by_name().map(|(name, cost)| format!("{name}={}", cost.as_nanos() as f64 / 1e3));
        for change in &self.cost {
            let (name, micros) = change.split_once('=').unwrap_or_default();
            let cost = costs.by_name().into_iter().find(|it| it.0 == name);
            let Some(((_, cost), micros)) =
                cost.zip(micros.parse().ok().filter(|it: &f64| *it >= 0.0))
            else {
                return Err(Usage(format!("the costs are {}", known.join(", "))));
            };
            *cost = span_of(micros / 1e6);
        }
        Ok(costs)
    }

    fn shape(&self, Size { nodes, groups, .. }: &Size) -> Result<Shape, Usage> {
        let &Self { regions, lanes, cores, nodes_per_host, direct_peers, .. } = self;
        if self.region.is_some_and(|region| region >= regions) {
            return Err(Usage("there is no such region".into()));
        }
        if regions > *nodes {
            return Err(Usage("each region needs a node".into()));
        }
        if self.replicas > *nodes {
            return Err(Usage("each replica needs a node: give more --nodes".into()));
        }
        let costs = self.costs()?;
        let usual = meridian_cluster::default_groups(2_000, (*nodes).into(), lanes, regions.into());
        // Each of these takes between its figure and twice that.
        let with_mean = |micros: f64| span_of(micros / 1.5e6);
        Ok(Shape {
            regions,
            nodes: *nodes,
            replicas: self.replicas.into(),
            real_store: false,
            groups: groups.unwrap_or(usual),
            lanes,
            lan_delay: with_mean(f64::from(self.lan_us) / 2.0),
            wan_delay: Span::from_micros(500 * i64::from(self.wan_ms)),
            sync_delay: with_mean(self.sync_us.into()),
            clock_width: Span::from_micros(self.clock_us.into()),
            hardware: Some(Hardware { cores, nodes_per_host, direct_peers, costs }),
            ..Shape::default()
        })
    }

    pub fn run(self, what: &str, size: Size, seed: u64, output: Output) -> anyhow::Result<()> {
        let load = match what.parse() {
            Ok(workload) => {
                let mix = Mix::new(workload, self.wallets, size.rate.into(), self.seconds);
                Load::Workload(Mix { seed, surge: self.surge, ..mix })
            }
            Err(_) => {
                Load::Trace(Trace::load(Path::new(what)).map_err(|it| Usage(it.to_string()))?)
            }
        };
        if let Some(problem) = load.problem(self.regions.into()) {
            return Err(Usage(problem).into());
        }
        let Self { warmup, deadline, senders, region, .. } = self;
        let config = Config {
            warmup,
            deadline,
            senders,
            region,
            reads: self.reads.into(),
            ..Config::new(load)
        };
        let mut run = LoadRun::new(self.shape(&size)?, config, seed);
        run.is_measured = true;
        run.slow_client = self.slow_client.into();
        run.hiccups = self.hiccup.clone();
        match self.cut[..] {
            [] => {}
            [region, at, length] => run.cut_region(region as u16, span_of(at), span_of(length)),
            _ => return Err(Usage("--cut takes REGION,AT,SECONDS".into()).into()),
        }
        if self.sick.iter().any(|&(node, ..)| node >= size.nodes) {
            return Err(Usage("there is no such node".into()).into());
        }
        run.faults.extend(self.sick.into_iter().map(|(_, at, fault)| (at, fault)));
        let report = run.run().map_err(|violation| anyhow!("{violation}"))?;
        output.print(&report, |it| format!("{}\n{}", it.to_string().trim_end(), traffic(it)))?;
        ensure!(report.violations == 0, "a promise was broken");
        Ok(())
    }
}
