//! Waits that are longer than docs/promises.md states. Each test asks for the promise in several
//! runs, so that it does not hang on the luck of one.

use meridian_bench::{Config, Load, Mix, Workload};
use meridian_sim::{Fault, Hardware, LoadRun, Loss, Shape};
use meridian_time::Span;

fn ms(millis: i64) -> Span {
    Span::from_millis(millis)
}

fn killed(length: Span, node: u16) -> Fault {
    Fault::Kill { node, loss: Loss::Unsynced, length }
}

/// Six nodes under `peak`.
fn six(
    regions: u16,
    (rate, seconds): (f64, f64),
    seed: u64,
    faults: Vec<(Span, Fault)>,
) -> meridian_bench::Report {
    let (hardware, clock_width) = (Some(Hardware::default()), Span::from_micros(250));
    let shape = Shape {
        regions,
        nodes: 6,
        groups: 18,
        lanes: 1,
        clock_width,
        real_store: false,
        hardware,
        ..Shape::default()
    };
    let config = Config::new(Load::Workload(Mix::new(Workload::Peak, 20_000, rate, seconds)));
    let report = LoadRun { faults, ..LoadRun::new(shape, config, seed) }.run().unwrap();
    assert_eq!(report.violations, 0, "{report}");
    report
}

#[test]
#[should_panic(expected = "a kill after a pause costs over 250 ms")]
fn known_bug_a_node_that_is_killed_soon_after_a_pause_costs_a_quarter_of_a_second() {
    for (seed, after) in (1..).zip((2_250..5_000).step_by(250)) {
        let faults = vec![
            (ms(1_000), Fault::Pause { node: 0, length: ms(1_000) }),
            (ms(2_000 + after), killed(Span::MAX, 0)),
        ];
        let report = six(1, (2_000.0, 8.0), seed, faults);
        let longest = report.timeline[3..].iter().filter_map(|it| it.max_ms).fold(0.0, f64::max);
        assert!(
            longest <= 250.0,
            "a kill after a pause costs over 250 ms: {longest}, after {after}"
        );
    }
}

#[test]
#[should_panic(expected = "the client's backlog outlasts the restart")]
fn known_bug_a_restart_beside_a_dead_node_costs_two_seconds() {
    let down = ms(500);
    // And three round trips between regions.
    let promised = 500.0 + 2_000.0 + 180.0;
    for (seed, rate, restart_s) in
        [(1, 35_000.0, 2), (1, 30_000.0, 4), (2, 35_000.0, 4), (3, 40_000.0, 4)]
    {
        let at = Span::from_secs(restart_s);
        let faults = vec![(ms(250 * restart_s), killed(Span::MAX, 0)), (at, killed(down, 1))];
        let wait = six(3, (rate, 3.0 * restart_s as f64), seed, faults).longest_gap_ms;
        assert!(
            wait <= promised,
            "the client's backlog outlasts the restart: {wait} ms at {rate}/s"
        );
    }
}
