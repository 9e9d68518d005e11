//! What a steady load across regions costs in packets.

use std::time::Duration;

use meridian_bench::{Config, Load, Mix, Workload};
use meridian_sim::{Hardware, LoadRun, Shape};
use meridian_time::Span;

const NODES: u16 = 9;

/// Without gaps on the links to replicas and witnesses, it was 5.5 each way.
#[test]
fn a_round_takes_a_few_packets_for_each_pair_of_nodes_however_many_groups_they_have() {
    for groups in [18, 54] {
        let shape = Shape {
            regions: 3,
            nodes: NODES,
            groups,
            lanes: 2,
            wan_delay: Span::from_millis(30),
            clock_width: Span::from_micros(250),
            hardware: Some(Hardware { cores: 4, ..Hardware::default() }),
            real_store: false,
            ..Shape::default()
        };
        let load = Load::Workload(Mix::new(Workload::Peak, 50_000, 30_000.0, 0.3));
        let config = Config { warmup: Duration::from_millis(700), ..Config::new(load) };
        let report = LoadRun::new(shape, config, 1).run().unwrap();
        assert_eq!((report.violations, report.missed), (0, 0), "{report}");
        let rounds_of_links = f64::from(NODES * (NODES - 1)) / 0.003;
        let packets = report.servers.counters_per_s["packets_between_nodes"] / rounds_of_links;
        assert!(packets < 4.2, "{packets} with {groups} groups: {report}");
    }
}
