//! A large cluster's frames go through hubs. Here a small one is made to use them.

use meridian_bench::{Config, Load, Mix, Report, Workload};
use meridian_model::NodeId;
use meridian_sim::{Fault, Hardware, LoadRun, Shape};
use meridian_time::Span;

/// What each node leads when 600 take 120,000 a second.
const RATE_FOR_EACH_NODE: f64 = 200.0;

/// Each of three regions has three blocks. The nodes of `paused` fall silent after 1.5 s, and no connection tells of it.
fn run(nodes: u16, paused: &[NodeId]) -> Report {
    let hardware = Some(Hardware { direct_peers: 8, ..Hardware::default() });
    let (groups, clock_width) = (u32::from(nodes), Span::from_micros(250));
    let shape = Shape { nodes, groups, clock_width, real_store: false, ..Shape::default() };
    let mix = Mix::new(Workload::Peak, 10_000, RATE_FOR_EACH_NODE * f64::from(nodes), 3.0);
    let mut run =
        LoadRun::new(Shape { regions: 3, hardware, ..shape }, Config::new(Load::Workload(mix)), 1);
    for &node in paused {
        let pause = Fault::Pause { node, length: Span::from_secs(60) };
        run.faults.push((Span::from_millis(1_500), pause));
    }
    let report = run.run().unwrap();
    assert_eq!((report.violations, report.missed), (0, 0), "{paused:?}: {report}");
    report
}

/// These are too few for long rounds, so each sends about 3,000 a second.
#[test]
fn a_nodes_packets_do_not_grow_with_the_cluster() {
    let [few, many] = [27, 54].map(|nodes| {
        run(nodes, &[]).servers.counters_per_s["packets_between_nodes"] / f64::from(nodes)
    });
    assert!(many < 1.1 * few && many < 3_400.0, "{few} and {many} a second");
}

#[test]
fn a_silent_hub_costs_no_longer_a_wait_than_any_node_may() {
    let (hub, other) = (9, 15);
    let waits = [hub, other].map(|node| run(27, &[node]).longest_gap_ms);
    assert!(waits.iter().all(|&wait| wait < 1_180.0), "{waits:?}");
}

#[test]
fn nothing_is_missed_when_all_hubs_of_a_region_fall_silent() {
    run(27, &[0, 9, 18]);
}
