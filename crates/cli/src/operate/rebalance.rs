//! `meridian rebalance`: tells placement which groups are hot, once or for as long as it runs.
//!
//! Leaders even out load among a group's replicas by themselves. This is for what that cannot mend,
//! as across regions, where only one replica is at home. It moves replicas, which copies their data,
//! so the watcher is slow to act. Nothing depends on it: if it stops, groups stay where they are.

use std::time::Duration;

use anyhow::{Context, Result};
use meridian_api::pb::group_status::Role;
use meridian_api::pb::{GroupStatus, NodeStatus};
use meridian_cluster::{Change, ClusterFile, Lead};
use meridian_fleet::{Canvass, Goal, Survey, Surveyor};
use serde_json::json;

use super::resize::Follow;
use crate::common::table;

/// Leading a group is about this many times the work of following it.
const LEADING: u64 = 4;
/// A group with this many times the usual records is hot, and they cost less than others do.
const HOT: u64 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// How long to measure the groups' load. [default: 10, or 60 with --watch]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
    /// The most leaders to pin at a time.
    #[arg(long, default_value_t = 16)]
    limit: usize,
    /// Only say what would move.
    #[arg(long)]
    dry_run: bool,
    /// Go on for ever, and act when two measurements in a row call for the same moves.
    #[arg(long, conflicts_with_all = ["dry_run", "no_wait", "json"])]
    watch: bool,
    /// With --watch, leave things alone unless some node's load is at least this, in percent.
    #[arg(long, default_value_t = 60, requires = "watch")]
    above: u32,
    #[command(flatten)]
    follow: Follow,
}

/// What one measurement calls for.
struct Advice {
    pins: Vec<Lead>,
    /// Each group's records a second.
    rates: Vec<u64>,
    /// That of the busiest node.
    load: u32,
    /// Why the cluster was not at rest, at either end.
    unrest: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    if args.watch {
        return watch(&args);
    }
    let cluster = Canvass::of(&args.follow.cluster.load()?)?.newest;
    let seconds = args.seconds.unwrap_or(10);
    eprintln!("Measuring the load for {seconds} s.");
    let advice = measure(&cluster, seconds, args.limit);
    // The pins are for the nodes and places that were measured. A change may also be why a group could not be.
    let unchanged = |now: Canvass| {
        let why =
            "the cluster was changed while its load was measured. No group was moved: try again";
        (now.newest.epoch == cluster.epoch).then_some(now).context(why)
    };
    let now = unchanged(Canvass::of(&args.follow.cluster.load()?)?)?;
    let Advice { pins, rates, .. } = advice?;
    let moves = describe(&cluster, &pins, &rates);
    if pins.is_empty() || args.dry_run {
        let name = |lead: &Lead| &cluster.nodes[usize::from(lead.node)].name;
        let pins: Vec<_> = pins.iter().map(|lead| (lead.group, name(lead))).collect();
        return args.follow.output.print(&json!({ "pins": pins }), |_| match pins.is_empty() {
            true => "No move would even out the load.".to_owned(),
            false => moves,
        });
    }
    moves.lines().for_each(|line| eprintln!("{line}"));
    args.follow.carry_out(&unchanged(now.catch_up()?)?, Change { pin: pins, ..Change::default() })
}

fn watch(args: &Args) -> Result<()> {
    args.follow.cluster.load()?;
    let (seconds, mut earlier) = (args.seconds.unwrap_or(60), Vec::new());
    loop {
        earlier = look_once(args, seconds, &earlier).unwrap_or_else(|error| {
            eprintln!("Doing nothing for now: {error:#}");
            std::thread::sleep(Duration::from_secs(seconds.into()));
            Vec::new()
        });
    }
}

/// Returns the pins that the next look must agree with.
fn look_once(args: &Args, seconds: u32, earlier: &[Lead]) -> Result<Vec<Lead>> {
    let canvass = args.follow.canvass()?;
    let Advice { mut pins, rates, load, unrest } = measure(&canvass.newest, seconds, args.limit)?;
    // A failure or a move distorts the load, and a partition could hide another writer.
    unrest.map_or(Ok(()), |why| Err(anyhow::anyhow!(why)))?;
    pins.retain(|_| load >= args.above);
    // Each pin's node was chosen with the others in mind, so it is all of them or none.
    let is_confirmed = |pin: &Lead| earlier.iter().any(|it| it.is_much_like(pin));
    if pins.is_empty() || !pins.iter().all(is_confirmed) {
        return Ok(pins);
    }
    describe(&canvass.newest, &pins, &rates).lines().for_each(|line| eprintln!("{line}"));
    args.follow.carry_out(&canvass, Change { pin: pins, ..Change::default() })?;
    Ok(Vec::new())
}

fn measure(cluster: &ClusterFile, seconds: u32, limit: usize) -> Result<Advice> {
    let surveyor = Surveyor::new(cluster)?;
    let before = surveyor.survey();
    std::thread::sleep(Duration::from_secs(seconds.into()));
    let after = surveyor.survey();
    // Replicas apply the same records, so any one that was there throughout will do.
    let records_of = |group| {
        let grew = |(node, now): (_, &GroupStatus)| {
            now.records.checked_sub(before.replica(node, group)?.records)
        };
        let records = after.replicas(group).filter_map(grew).max();
        records.with_context(|| format!("cannot measure {}", after.describe(group)))
    };
    let records = (0..cluster.groups).map(records_of).collect::<Result<Vec<_>>>()?;
    let unrest = |survey: &Survey| survey.shortfall(Goal::Whole);
    Ok(Advice {
        pins: cluster.pins_for(&records, &slowness(&before, &after, &records), limit),
        rates: records.iter().map(|records| records / u64::from(seconds)).collect(),
        load: after.nodes.iter().flatten().map(|node| node.load_percent).max().unwrap_or(0),
        unrest: unrest(&before).or_else(|| unrest(&after)),
    })
}

/// The time that each node's lanes took for their work, against the median node's. That includes any
/// time that they were kept from a core. A node that cannot be compared counts as the median.
fn slowness(before: &Survey, after: &Survey, records: &[u64]) -> Vec<f64> {
    let usual = median(records.to_vec()).unwrap_or(0);
    let price = |(before, after): (&Result<NodeStatus, _>, &Result<NodeStatus, _>)| {
        let (before, after) = (before.as_ref().ok()?, after.as_ref().ok()?);
        let busy = |node: &NodeStatus| node.counters.get("lane_busy_nanos").copied();
        let work = |group: &GroupStatus| {
            let records = records.get(group.group as usize).filter(|&&it| it <= HOT * usual)?;
            Some(records * if group.role() == Role::Leader { LEADING } else { 1 })
        };
        let work = after.groups.iter().map(work).sum::<Option<u64>>()?;
        busy(after)?.checked_sub(busy(before)?)?.checked_div(work)
    };
    let prices: Vec<_> = before.nodes.iter().zip(&after.nodes).map(price).collect();
    let usual = median(prices.iter().flatten().copied().collect()).unwrap_or(1).max(1);
    prices.iter().map(|price| price.unwrap_or(usual) as f64 / usual as f64).collect()
}

fn median(mut values: Vec<u64>) -> Option<u64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

fn describe(cluster: &ClusterFile, pins: &[Lead], rates: &[u64]) -> String {
    let placement = cluster.topology().placement;
    let rows = pins.iter().map(|&Lead { group, node: to, extra_load }| {
        let (from, rate) = (placement[group as usize].wanted[0], rates[group as usize]);
        let [from, to] = [from, to].map(|node| cluster.nodes[usize::from(node)].name.clone());
        [group.to_string(), rate.to_string(), (1 + u32::from(extra_load)).to_string(), from, to]
    });
    table(["GROUP", "RECORDS/S", "COUNTS AS", "FROM", "TO"], rows)
}
