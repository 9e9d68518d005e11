//! `bench` against simulated machines, through the real client.

use std::time::Duration;

use meridian_bench::{Config, Load, Mix, Report, Workload};
use meridian_sim::{Costs, Hardware, LoadRun, Shape};
use meridian_time::Span;

fn peak(rate: f64, seconds: f64) -> Config {
    Config::new(Load::Workload(Mix::new(Workload::Peak, 5_000, rate, seconds)))
}

fn run(run: LoadRun) -> Report {
    let report = run.run().unwrap();
    assert_eq!(report.violations, 0, "{report}");
    report
}

#[test]
fn a_load_replays_exactly_and_queues_where_work_is_dear() {
    let report = |seed, message| {
        let costs = Costs { message: Span::from_micros(message), ..Costs::default() };
        let hardware = Some(Hardware { costs, ..Hardware::default() });
        run(LoadRun::new(Shape { hardware, ..Shape::default() }, peak(5_000.0, 0.5), seed))
    };
    let (cheap, dear) = (report(1, 1), report(1, 100));
    assert_eq!(format!("{cheap:?}"), format!("{:?}", report(1, 1)));
    assert_ne!(format!("{cheap:?}"), format!("{:?}", report(2, 1)));
    assert_eq!(cheap.missed, 0);
    assert!(cheap.confirmed_per_s > 4_500.0 && dear.confirmed_per_s < 3_500.0, "{cheap}\n{dear}");
}

#[test]
fn a_measured_load_unpacks_nothing_at_random() {
    let shape =
        Shape { lanes: 4, groups: 12, hardware: Some(Hardware::default()), ..Shape::default() };
    let config = Config::new(Load::Workload(Mix::new(Workload::Uniform, 50_000, 5_000.0, 0.5)));
    let report = run(LoadRun { is_measured: true, ..LoadRun::new(shape, config, 1) });
    let counters = &report.servers.counters_per_s;
    assert!(counters["unpacked"] < 25.0 && counters["sent_transfer_credits"] > 0.0, "{counters:?}");
}

/// The main job's shape, in small. Each figure is for one read.
#[test]
fn reads_across_regions_ask_each_group_once_and_seldom_move_up_or_try_again() {
    let costs = Costs { message: Span::from_micros(20), ..Costs::default() };
    let shape = Shape {
        regions: 3,
        nodes: 6,
        groups: 24,
        lanes: 4,
        real_store: false,
        lan_delay: Span::from_millis(1),
        wan_delay: Span::from_millis(30),
        hardware: Some(Hardware { cores: 6, costs, ..Hardware::default() }),
        ..Shape::default()
    };
    let config = Config { warmup: Duration::from_secs(1), ..peak(60_000.0, 0.3) };
    let report = run(LoadRun { is_measured: true, ..LoadRun::new(shape, config, 1) });
    let counters = &report.servers.counters_per_s;
    let [questions, moved_up, retried, blocked] =
        ["sent_read_question", "reads_moved_up", "reads_retried", "reads_blocked"]
            .map(|name| counters[name] / counters["reads"]);
    assert!(
        questions < 0.29 && moved_up < 0.08 && retried < 2.0 * blocked,
        "{questions} {moved_up} {retried} {blocked}"
    );
}

/// A cut sends a client to three times as many nodes. One that wrote to them all while it read only
/// so many answers missed every request from then on. Its host is slow and the network uneven, so that
/// 48 nodes show what took 600. At 30 it did not collapse.
#[test]
fn a_starved_client_recovers_from_the_loss_of_its_region() {
    let costs = Costs {
        packet: Span::from_micros(15),
        batch: Span::from_micros(4),
        item: Span::from_micros(1),
        handshake: Span::from_micros(100),
        ..Costs::default()
    };
    let shape = Shape {
        regions: 3,
        nodes: 48,
        groups: 48,
        lan_delay: Span::from_micros(6_667),
        hardware: Some(Hardware { costs, ..Hardware::default() }),
        ..Shape::default()
    };
    let config =
        Config { region: Some(0), deadline: Duration::from_secs(2), ..peak(3_000.0, 10.0) };
    let mut load = LoadRun { slow_client: 5_000, ..LoadRun::new(shape, config, 0) };
    load.cut_region(0, Span::from_secs(2), Span::from_secs(3));
    let timeline = run(load).timeline;
    // The failover outlasts the deadline of some that are sent around the cut.
    let missed: u64 = timeline[4..].iter().map(|second| second.missed).sum();
    assert_eq!(missed, 0, "{timeline:#?}");
}

/// The lost region's nodes still answer their clients' pings, so only their own word sends those away in time.
#[test]
fn nobody_waits_a_second_when_a_region_is_cut_off() {
    let hardware = Some(Hardware::default());
    let shape =
        Shape { regions: 3, nodes: 6, groups: 12, hardware, real_store: false, ..Shape::default() };
    let mut load = LoadRun::new(shape, peak(2_000.0, 4.0), 0);
    load.cut_region(1, Span::from_secs(2), Span::from_secs(100));
    let report = run(load);
    assert_eq!(report.missed, 0, "{report}");
    assert!(report.longest_gap_ms.max(report.read_ms.max.unwrap()) < 1_000.0, "{report}");
}
