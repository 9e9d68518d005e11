//! The clock's own subcommands, which need no ledger: `reference`, `master`, `fault` and `clock`.

use std::net::UdpSocket;
use std::time::Duration;

use meridian_cluster::{ClusterFile, Reference};
use meridian_fleet::LinkFault;
use meridian_fleet::disk::DiskFault;
use meridian_time::{ERROR_BOUND_MAX, Interval, Span};
use meridian_timekeeper::{Clock, ClockOptions, Diagnostics, Fault, cluster, run_until_terminated};

use crate::common::{ClusterArg, Output, ProcessArgs, Usage, table};
use crate::operate::masters;

#[derive(clap::Args)]
pub struct ReferenceArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Which of the file's references this is. [default: those whose address is this host's]
    #[arg(long)]
    name: Option<String>,
    /// Let the masters that run from this cluster file begin the time without the missing ones, as
    /// `master --release` does, and exit. `init` does this for a new cluster.
    #[arg(long)]
    create: bool,
    /// Listen beyond loopback although the cluster has no secrets.
    #[arg(long)]
    insecure: bool,
}

pub fn reference(args: ReferenceArgs) -> anyhow::Result<()> {
    let file = args.cluster.load()?;
    let is_here = |it: &&Reference| {
        it.address.resolve().is_ok_and(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
    };
    let references = match &args.name {
        Some(name) => vec![file.reference(name)?],
        None => file.references.iter().filter(is_here).collect(),
    };
    if references.is_empty() {
        return Err(Usage("no reference has an address of this host; give --name".into()).into());
    }
    if args.create {
        return references.iter().try_for_each(|it| cluster::allow_creation(&file, &it.name));
    }
    let start = |Reference { name, .. }: &Reference| {
        let (reference, fault_port) = cluster::start_reference(&file, name, args.insecure)?;
        tracing::info!(address = %reference.address(), "{name} is listening");
        Ok((reference, fault_port))
    };
    run_until_terminated(|| references.into_iter().map(start).collect::<anyhow::Result<Vec<_>>>())
}

#[derive(clap::Args)]
pub struct MasterArgs {
    #[command(flatten)]
    process: ProcessArgs,
    /// Let the running master go on without the masters or regions that it waits for, and exit. If those have told a
    /// later time, or are only cut off, timestamps can go back or be out of order.
    #[arg(long)]
    release: bool,
    /// Tell the running master that every region's sources have taken the steps which it has seen, and that the
    /// masters which it does not hear are off. Then exit. If that is untrue, timestamps can be out of order.
    #[arg(long, conflicts_with = "release")]
    settle: bool,
    /// Listen beyond loopback although the cluster has no secrets.
    #[arg(long)]
    insecure: bool,
}

pub fn master(args: MasterArgs) -> anyhow::Result<()> {
    let (name, file) = args.process.load()?;
    if args.release {
        cluster::release_master(&file, &name)?;
        eprintln!("Released {name}. `meridian status` shows when it serves.");
        return Ok(());
    } else if args.settle {
        cluster::settle_master(&file, &name)?;
        eprintln!("Settled {name}. The offset shrinks once the other masters are settled too.");
        return Ok(());
    }
    run_until_terminated(|| {
        let (master, fault_port) = cluster::start_master(&file, &name, args.insecure)?;
        tracing::info!(address = %master.server.address(), "{name} is listening");
        Ok((master, fault_port))
    })
}

const DELAY_MAX: Span = Span::from_secs(10);

const FAULTS: &str = "\
Faults of a node, a master or a reference:
  drift 150ppm         the clock runs fast, or slow if negative; 200ppm is within the design
  jump -3s             the clock steps
  stall 3s             the clock stands still while the process runs
  freeze 3s            clock and process both stand still, like a paused virtual machine
  new-generation       the host reports a restore or a clone, so the process exits with 75
  heal                 ends every fault; a jump stays until the clock has resynchronised
Faults of a node:
  cut node1            its link to that one node silently carries nothing, either way
  delay 20ms           what it sends to other nodes leaves this much later
  slow-disk 100ms      each sync of its disk takes this much longer
  hang-disk            whatever needs its disk waits, except reads from the page cache
Faults of a master, or of a node that runs one:
  lose-reference 30ms  it runs on its own clock, says so, and adds this to its error bound
  step 1s              its source is off by this much; on all masters it is like a leap second
  lie 5ms              it is off by this much, with its usual bound
  lie-narrow 50us      it is off by this much, and claims to be exact
  lie-slide 100ppm     it slides away from true time at this rate
  lie-split 5ms        it tells each client another time, off by up to this much
  widen 18ms           it stays honest, but its intervals are this much wider
  queue 5ms            every request waits this long to be answered
  slow 50ms            every answer is this long on its way";

#[derive(clap::Args)]
#[command(after_help = FAULTS)]
pub struct FaultArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A reference, master or node of the cluster.
    name: String,
    /// One of the faults below.
    kind: String,
    /// A time such as 5ms or -3s, a rate such as 150ppm, or another node.
    #[arg(allow_hyphen_values = true)]
    amount: Option<String>,
    #[command(flatten)]
    output: Output,
}

pub fn fault(args: FaultArgs) -> anyhow::Result<()> {
    let FaultArgs { name, kind, amount, .. } = &args;
    let file = args.cluster.load()?;
    let delay = || {
        let delay = amount.as_ref().and_then(|it| meridian_timekeeper::parse_span(it).ok());
        let delay = delay.filter(|it| (Span::from_micros(1)..=DELAY_MAX).contains(it));
        delay.ok_or_else(|| Usage(format!("`{kind}` takes a time up to {DELAY_MAX}")))
    };
    let fault = match (kind.as_str(), amount) {
        ("cut", Some(other)) if other != name => {
            LinkFault::Cut(other.clone()).inject(&file, name)?;
            serde_json::json!({ "Cut": other })
        }
        ("cut", _) => return Err(Usage("`cut` takes the name of another node".into()).into()),
        ("delay", _) => {
            let delay = delay()?;
            LinkFault::Delay(delay.to_duration()).inject(&file, name)?;
            serde_json::json!({ "Delay": delay })
        }
        ("slow-disk", _) => {
            let by = delay()?;
            DiskFault::Slow(by.to_duration()).inject(&file, name)?;
            serde_json::json!({ "SlowDisk": by })
        }
        ("hang-disk", None) => {
            DiskFault::Hang.inject(&file, name)?;
            serde_json::json!("HangDisk")
        }
        ("hang-disk", _) => return Err(Usage("`hang-disk` lasts until `heal`".into()).into()),
        _ => {
            let fault =
                Fault::parse(kind, amount.as_deref()).map_err(|why| Usage(why.to_string()))?;
            cluster::inject(&file, name, fault)?;
            if fault == Fault::Heal && file.node(name).is_ok() {
                LinkFault::Heal.inject(&file, name)?;
                DiskFault::Heal.inject(&file, name)?;
            }
            serde_json::json!(fault)
        }
    };
    let done = serde_json::json!({ "name": name, "fault": fault });
    args.output.print(&done, |_| format!("{name}: {kind} {}", amount.as_deref().unwrap_or("")))
}

#[derive(clap::Args)]
pub struct ClockboundArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Whose masters to ask.
    #[arg(long, default_value_t = 0)]
    region: u16,
    /// The file that ClockBound's clients map.
    #[arg(long, default_value = "/var/run/clockbound/shm0")]
    path: std::path::PathBuf,
    /// The most by which this host's time daemon changes the system clock's rate. The default is
    /// all that Linux allows. Less gives narrower bounds.
    #[arg(long, default_value_t = 112_500, value_parser = clap::value_parser!(u32).range(..=500_000))]
    slew_ppm: u32,
}

pub fn clockbound(args: ClockboundArgs) -> anyhow::Result<()> {
    let options = options_in(&args.cluster.load()?, args.region)?;
    let Err(error) = meridian_timekeeper::clockbound::publish(options, &args.path, args.slew_ppm);
    Err(error)
}

fn options_in(file: &ClusterFile, region: u16) -> anyhow::Result<ClockOptions> {
    if region >= file.region_count() {
        return Err(Usage(format!("the cluster has no region {region}")).into());
    }
    cluster::clock_options(file, region, None)
}

#[derive(clap::Args)]
pub struct ClockArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Whose masters to ask.
    #[arg(long, default_value_t = 0)]
    region: u16,
    #[command(flatten)]
    output: Output,
}

pub fn show(args: ClockArgs) -> anyhow::Result<()> {
    let file = args.cluster.load()?;
    let clock = Clock::start(options_in(&file, args.region)?)?;
    let _ = clock.wait_until_serving(Duration::from_secs(2));
    // The clock serves once a few masters have answered. Give the slower ones their say.
    std::thread::sleep(Duration::from_millis(400));
    let answers = cluster::ask_masters(&file)?;
    let states =
        file.masters_to_ask(args.region).map(|it| masters::state(&file, answers.get(&*it.name)));
    let (diagnostics, now) = (clock.diagnostics(), clock.read());
    let report = Report {
        clock: diagnostics,
        source_time: clock.source_time().ok(),
        states: states.collect(),
    };
    args.output.print(&report, describe)?;
    for source in &report.clock.sources {
        if let Some(bound) = source.stated_bound.filter(|&it| it * 2 > ERROR_BOUND_MAX) {
            eprintln!(
                "Warning: the bound of {} is {bound}, and the limit is {ERROR_BOUND_MAX}. If it follows chronyd, \
                 `minpoll 2 maxpoll 2` there keeps it low.",
                source.name
            );
        }
    }
    now.interval?;
    Ok(())
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    clock: Diagnostics,
    /// The sources' time, which is the agreed one less any booked offset.
    source_time: Option<Interval>,
    /// What each master says of itself.
    states: Vec<String>,
}

fn describe(Report { clock, source_time, states }: &Report) -> String {
    let shown = |span: Option<Span>| span.map_or("-".into(), |span| span.to_string());
    let rows = clock.sources.iter().zip(states).map(|(source, state)| {
        let doubt = source.doubt.map_or(String::new(), |doubt| doubt.to_string());
        let [offset, bound, trip, booked] =
            [source.offset, source.error_bound, source.round_trip, source.booked].map(shown);
        [source.name.clone(), offset, bound, trip, booked, state.clone(), doubt]
    });
    let masters =
        table(["MASTER", "OFFSET", "BOUND", "ROUND TRIP", "BOOKED", "STATE", "DOUBT"], rows);
    let Some(now) = source_time else { return masters };
    let (earliest, latest, bound) = (now.earliest, now.latest, now.error_bound());
    let offset = masters::describe_offset(clock.offset).map_or(String::new(), |it| it + "\n");
    format!("earliest {earliest}\nlatest   {latest}\nbound    {bound}\n{offset}\n{masters}")
}
