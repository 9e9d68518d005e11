//! `meridian add-node`, `drain`, `replace` and `rebalance`.
//!
//! Each only writes a new epoch of the cluster file. Nodes notice it, and every group's leader moves
//! its own replicas, so a move goes on if the command is interrupted.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meridian_cluster::{Change, ClusterFile, LOOPBACK, Lead, Node};
use meridian_fleet::{Fleet, Goal, Lifetime, Survey, Surveyor};
use serde_json::json;

use crate::common::{ClusterArg, Output, Usage, table};

#[derive(clap::Args)]
pub struct Follow {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Return once the file is written. Follow the move with `meridian status --wait settled`.
    #[arg(long)]
    no_wait: bool,
    /// How long to follow the move. It goes on regardless.
    #[arg(long, default_value_t = 3600)]
    timeout_s: u32,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct Size {
    /// Its threads with an engine. [default: as the node replaced, or the last one]
    #[arg(long)]
    lanes: Option<u16>,
    /// Its share of its region's load. [default: as the node replaced, or the last one]
    #[arg(long)]
    weight: Option<u32>,
}

#[derive(clap::Args)]
pub struct AddArgs {
    /// A node is added on each host. On a cluster made by `up`, leave them out.
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// How many to add and start, on a cluster made by `up`.
    #[arg(long, default_value_t = 1, conflicts_with = "hosts",
          value_parser = clap::value_parser!(u16).range(1..=1000))]
    count: u16,
    /// Where they are. [default: for each node, the region that has the fewest]
    #[arg(long)]
    region: Option<u16>,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    follow: Follow,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// Their names.
    #[arg(required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    follow: Follow,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The node to retire. It may be dead.
    node: String,
    /// Where its successor runs. On a cluster made by `up`, leave it out.
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    follow: Follow,
}

#[derive(clap::Args)]
pub struct RebalanceArgs {
    /// How long to measure the groups' load.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The most leaders to pin.
    #[arg(long, default_value_t = 16)]
    limit: usize,
    /// Only say what would move.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    follow: Follow,
}

impl Size {
    fn applied_to(&self, node: Node, like: &Node) -> Node {
        let lanes = self.lanes.unwrap_or(like.lanes);
        Node { lanes, weight: self.weight.unwrap_or(like.weight), ..node }
    }
}

fn local_host(cluster: &ClusterFile) -> Result<String> {
    ensure!(cluster.is_local(), Usage("say with --host where the new node runs".to_owned()));
    Ok(LOOPBACK.to_owned())
}

pub fn add(args: AddArgs) -> Result<()> {
    let cluster = args.follow.cluster.load()?;
    let hosts = match args.hosts.is_empty() {
        true => vec![local_host(&cluster)?; args.count.into()],
        false => args.hosts,
    };
    let mut draft = cluster.clone();
    for host in hosts {
        let size = |&region: &u16| draft.active_nodes().filter(|it| it.1.region == region).count();
        let region = args.region.or((0..cluster.regions as u16).min_by_key(size));
        let node = draft.next_node(region.expect("a cluster has regions"), &host);
        draft.nodes.push(args.size.applied_to(node.clone(), &node));
    }
    let add = draft.nodes.split_off(cluster.nodes.len());
    args.follow.carry_out(&cluster, Change { add, ..Change::default() })
}

pub fn drain(args: DrainArgs) -> Result<()> {
    let cluster = args.follow.cluster.load()?;
    args.follow.carry_out(&cluster, Change { retire: args.nodes, ..Change::default() })
}

pub fn replace(args: ReplaceArgs) -> Result<()> {
    let cluster = args.follow.cluster.load()?;
    let (_, old) = cluster.node(&args.node)?;
    ensure!(old.retired.is_none(), "{} is already retired", old.name);
    let host = args.host.map_or_else(|| local_host(&cluster), Ok)?;
    let add = vec![args.size.applied_to(cluster.next_node(old.region, &host), old)];
    args.follow.carry_out(&cluster, Change { add, retire: vec![args.node], pin: Vec::new() })
}

pub fn rebalance(args: RebalanceArgs) -> Result<()> {
    let cluster = args.follow.cluster.load()?;
    let surveyor = Surveyor::new(&cluster)?;
    eprintln!("Measuring the load for {} s.", args.seconds);
    let before = surveyor.survey();
    std::thread::sleep(Duration::from_secs(args.seconds.into()));
    let after = surveyor.survey();
    // Replicas apply the same records, so any one that was there throughout will do.
    let load_of = |group| {
        let grew = |(node, now): (_, &meridian_api::pb::GroupStatus)| {
            now.records.checked_sub(before.replica(node, group)?.records)
        };
        let load = after.replicas(group).filter_map(grew).max();
        load.with_context(|| format!("cannot measure {}", after.describe(group)))
    };
    let load = (0..cluster.groups).map(load_of).collect::<Result<Vec<_>>>()?;
    let pin = cluster.pins_for(&load, args.limit);
    let rows = pin.iter().map(|&Lead { group, node: to, extra_load }| {
        let from = after.topology.placement[group as usize].wanted[0];
        let rate = load[group as usize] / u64::from(args.seconds.max(1));
        let [from, to] = [from, to].map(|node| after.name(node).into());
        [group.to_string(), rate.to_string(), (1 + u32::from(extra_load)).to_string(), from, to]
    });
    let moves = table(["GROUP", "RECORDS/S", "COUNTS AS", "FROM", "TO"], rows);
    if pin.is_empty() || args.dry_run {
        let pins: Vec<_> = pin.iter().map(|it| (it.group, after.name(it.node))).collect();
        return args.follow.output.print(&json!({ "pins": pins }), |_| match pin.is_empty() {
            true => "No move would even out the load.".to_owned(),
            false => moves,
        });
    }
    eprint!("{moves}");
    args.follow.carry_out(&cluster, Change { pin, ..Change::default() })
}

impl Follow {
    fn carry_out(&self, before: &ClusterFile, change: Change) -> Result<()> {
        let cluster = before.commit(&change)?;
        let added: Vec<_> = change.add.iter().map(|node| node.name.as_str()).collect();
        eprintln!("Wrote epoch {} of {}.", cluster.epoch, cluster.path.display());
        let mut fleet = Fleet::of(&std::env::current_exe()?, cluster.clone(), Lifetime::Detached);
        let local = cluster.is_local() && fleet.missing() != fleet.names();
        if local {
            added.iter().try_for_each(|name| fleet.start(name))?;
        } else {
            eprintln!("Copy it to every node and client.");
            for node in &change.add {
                let Node { name, api, .. } = node;
                eprintln!("On {}, with {name}'s keys: meridian node --name {name}", api.host);
            }
        }
        if !self.no_wait {
            let patience = Duration::from_secs(self.timeout_s.into());
            Surveyor::new(&cluster)?
                .wait_for(Goal::Settled, patience, progress())
                .context("the move goes on; follow it with `meridian status --wait settled`")?;
            if local {
                change.retire.iter().try_for_each(|name| fleet.dismiss(name))?;
            }
        }
        let result = json!({
            "epoch": cluster.epoch, "added": added, "retired": change.retire, "settled": !self.no_wait,
        });
        self.output.print(&result, |_| match (self.no_wait, change.retire.join(", ")) {
            (true, _) => "Follow the move with `meridian status --wait settled`.".to_owned(),
            (false, retired) if retired.is_empty() => "Every group is in place.".to_owned(),
            (false, retired) => format!("Every group is in place. None needs {retired} any more."),
        })
    }
}

/// Writes a line when more groups are in place, and says what it is waiting for when none are.
fn progress() -> impl FnMut(&Survey) -> Result<()> {
    const WIDTH: usize = 30;
    let mut last: Option<(Instant, usize)> = None;
    move |survey| {
        let total = survey.cluster.groups as usize;
        let done = total - survey.groups_short_of(Goal::Settled).len();
        let stuck = last.is_some_and(|(_, before)| before == done);
        let pause = Duration::from_secs(if stuck { 10 } else { 1 });
        if last.is_none_or(|(written, _)| written.elapsed() >= pause) {
            let why = survey.shortfall(Goal::Settled).filter(|_| stuck).unwrap_or_default();
            let bar = "#".repeat(done * WIDTH / total);
            eprintln!("[{bar:.<WIDTH$}] {done} of {total} groups in place  {why}");
            last = Some((Instant::now(), done));
        }
        Ok(())
    }
}
