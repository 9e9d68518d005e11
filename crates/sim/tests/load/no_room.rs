//! A node is lost while the others have little or no room for its work. See journal/starved-nodes.md.

use meridian_bench::{Config, Load, Mix, Report, Workload};
use meridian_sim::{Costs, Fault, Hardware, LoadRun, Loss, Shape, Sickness};
use meridian_time::Span;

const FOR_GOOD: Span = Span::from_secs(600);
const KILL: Fault = Fault::Crash { node: 4, loss: Loss::Unsynced, length: FOR_GOOD };

/// Six nodes of one core, on which work is dear. Five can carry about 25,000 a second.
fn run(rate: u32, seed: u64, fault: Fault) -> Report {
    let [message, request, kib_logged, kib_saved] = [9, 14, 128, 80].map(Span::from_micros);
    let costs = Costs { message, request, kib_logged, kib_saved, ..Costs::default() };
    let hardware = Some(Hardware { costs, cores: 1, ..Hardware::default() });
    let shape = Shape {
        regions: 3,
        nodes: 6,
        groups: 18,
        wan_delay: Span::from_millis(30),
        clock_width: Span::from_micros(250),
        hardware,
        real_store: false,
        ..Shape::default()
    };
    let mix = Mix { seed, ..Mix::new(Workload::Peak, 20_000, rate.into(), 10.0) };
    let config = Config { warmup: Default::default(), ..Config::new(Load::Workload(mix)) };
    let faults = vec![(Span::from_secs(2), fault)];
    let run = LoadRun { faults, is_measured: true, ..LoadRun::new(shape, config, seed) };
    let report = run.run().unwrap();
    assert_eq!(report.violations, 0, "{report}");
    report
}

/// It leaves a longer backlog than a dead one, and the client gives that up. The rates close in on what five nodes can just carry.
#[test]
#[should_panic(expected = "where a kill misses none")]
fn known_bug_a_starved_leader_costs_requests_if_its_peers_have_little_room() {
    let sickness = Sickness::Stopped { off: Span::from_millis(20), run: Span::from_millis(10) };
    let (mut carried, mut too_much) = (20_000, 30_000);
    for _ in 0..6 {
        let rate = (carried + too_much) / 2;
        if run(rate, 1, KILL).missed > 0 {
            too_much = rate;
            continue;
        }
        let missed = run(rate, 1, Fault::Sick { node: 4, sickness, length: FOR_GOOD }).missed;
        assert_eq!(missed, 0, "at {rate} a second, where a kill misses none");
        carried = rate;
    }
}

/// The load is half as much again as the survivors can carry. Only some seeds show it.
#[test]
#[should_panic(expected = "has collapsed")]
fn known_bug_an_overloaded_cluster_can_collapse_when_a_node_dies() {
    for seed in 1..=12 {
        let timeline = run(38_000, seed, KILL).timeline;
        let confirmed = timeline[6..10].iter().map(|it| it.confirmed).sum::<u64>() / 4;
        assert!(confirmed > 10_000, "seed {seed} has collapsed to {confirmed} a second");
    }
}
