//! What others take from a node moves its groups. What its own work costs it does not.

use std::time::Duration;

use meridian_sim::Sickness::{Chores, Stolen, Stopped};

use super::*;

fn ms(millis: i64) -> Span {
    Span::from_millis(millis)
}

fn stops(off: i64, run: i64) -> Sickness {
    Stopped { off: ms(off), run: ms(run) }
}

fn count(report: &Report, name: &str) -> f64 {
    (report.servers.counters_per_s[name] * report.seconds).round()
}

fn three_regions(nodes: u16) -> Shape {
    Shape { wan_delay: ms(30), lanes: 2, ..shape(nodes, 3) }
}

/// At about half of what these nine nodes can carry. Node 4 leads two groups, and one has a fee wallet.
/// Returns whether the p99 was as promised after five seconds.
fn misses_nothing_beside(sickness: Sickness) -> bool {
    let mix = Mix::new(Workload::Peak, 20_000, 20_000.0, 8.0);
    let costs = Costs { message: Span::from_micros(30), ..Costs::default() };
    let hardware = Some(Hardware { costs, ..Hardware::default() });
    let config = Config { warmup: Default::default(), ..Config::new(Load::Workload(mix)) };
    let mut run = LoadRun::new(Shape { hardware, ..three_regions(9) }, config, 1);
    run.faults.push((SECOND * 2, sick(4, sickness, 100)));
    let report = run.run().unwrap();
    assert_eq!((report.violations, report.missed), (0, 0), "it costs requests: {report}");
    assert!(count(&report, "tenures") <= 4.0, "leads flap: {report}");
    report.timeline[7].p99_ms <= report.timeline[0].p99_ms.map(|it| it + 180.0)
}

#[test]
fn a_leader_that_loses_three_quarters_of_its_cpu_to_other_guests_is_done_without() {
    assert!(misses_nothing_beside(Stolen(75)), "the backlog outlasts five seconds");
}

#[test]
fn a_leader_that_is_stopped_for_three_quarters_of_the_time_is_done_without() {
    assert!(misses_nothing_beside(stops(15, 5)) && misses_nothing_beside(stops(75, 25)));
}

/// A delay is remembered for 8 s, and each request was once examined singly for all that time.
#[test]
fn requests_cost_no_more_once_a_starved_node_leads_nothing() {
    let mix = Mix::new(Workload::Peak, 20_000, 5_000.0, 3.0);
    let config = Config { warmup: Duration::from_secs(5), ..Config::new(Load::Workload(mix)) };
    let shape = Shape { hardware: Some(Hardware::default()), ..three_regions(6) };
    let mut run = LoadRun::new(shape, config, 1);
    run.faults.push((SECOND, sick(4, stops(600, 100), 100)));
    let report = run.run().unwrap();
    assert!(count(&report, "requests_unpacked") < 300.0, "of 30,000: {report}");
}

/// Nothing tells it from one with a hot group, whose load would follow the lead.
#[test]
#[should_panic(expected = "it costs")]
fn known_bug_a_lanes_only_group_stays_on_a_processor_that_is_four_times_as_slow() {
    assert!(misses_nothing_beside(Slow(400)), "it costs over five seconds");
}

/// No stop is long enough for an election, and its mean round trip stays short.
#[test]
fn a_node_that_is_stopped_for_half_of_the_time_costs_little_after_five_seconds() {
    let report = at_a_price(1, shape(3, 1), peak(11.0), [sick(2, stops(50, 50), 100)]);
    let p99s = Vec::from_iter(report.timeline[..11].iter().map(|it| it.p99_ms.unwrap()));
    assert!(p99s[2] > 4.0 * p99s[0], "it must hurt: {p99s:?}");
    assert!(p99s[7..].iter().all(|&it| it <= 2.0 * p99s[0]), "{p99s:?}");
}

/// The run outlasts a probation.
#[test]
fn a_node_is_not_tried_again_while_its_cpu_is_still_taken() {
    for sickness in [Stolen(60), stops(50, 50)] {
        let mix = Mix::new(Workload::Peak, 20_000, 2_000.0, 22.0);
        let report = at_a_price(25, shape(3, 1), mix, [sick(2, sickness, 100)]);
        assert_eq!(count(&report, "tenures"), 2.0, "{sickness:?}: {report}");
    }
}

#[test]
fn a_leader_that_keeps_up_on_half_of_its_cpu_keeps_its_groups_in_their_region() {
    let report = under_load(three_regions(6), peak(7.0), [sick(1, Stolen(55), 100)]);
    assert!(count(&report, "fell_sick") > 0.0 && count(&report, "tenures") == 0.0, "{report}");
}

#[test]
fn long_turns_of_its_own_do_not_make_a_node_sick() {
    for (shape, took) in [(shape(3, 1), 60), (shape(3, 1), 100), (three_regions(6), 200)] {
        let report = at_a_price(1, shape, peak(7.0), [sick(1, Chores(ms(took)), 100)]);
        assert_eq!(count(&report, "fell_sick"), 0.0, "turns of {took} ms");
    }
}

#[test]
fn no_lead_moves_when_all_lose_their_cpu_alike() {
    for sickness in [Stolen(50), stops(50, 50), Crowded(25)] {
        let faults = (0..3).map(|node| sick(node, sickness, 100));
        let mix = Mix::new(Workload::Peak, 2_000, 500.0, 12.0);
        let report = under_load(shape(3, 1), mix, faults);
        assert_eq!(count(&report, "fell_sick") + count(&report, "handovers"), 0.0, "{sickness:?}");
    }
}
