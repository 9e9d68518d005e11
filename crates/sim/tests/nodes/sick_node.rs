//! One node is half broken, and payments go on. They are judged while the fault lasts.

mod returning;
mod starving;

use meridian_bench::{Config, Load, Mix, Report, Workload};
use meridian_engine::Symptom;
use meridian_model::NodeId;
use meridian_sim::Sickness::{Crowded, Late, Lossy, Slow};
use meridian_sim::{Costs, Fault, Hardware, LoadRun, Loss, Options, Shape, Sickness, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const LATE: Sickness = Late(Span::from_millis(20));

fn sick(node: NodeId, sickness: Sickness, seconds: i64) -> Fault {
    Fault::Sick { node, sickness, length: SECOND * seconds }
}

fn shape(nodes: u16, regions: u16) -> Shape {
    let (groups, clock_width) = (2 * u32::from(nodes), Span::from_micros(250));
    Shape { nodes, regions, groups, clock_width, real_store: false, ..Shape::default() }
}

/// Work is dear, so that 5,000 a second load the nodes as a high rate would. Faults strike after 2 s.
fn under_load(shape: Shape, mix: Mix, faults: impl IntoIterator<Item = Fault>) -> Report {
    at_a_price(10, shape, mix, faults)
}

fn at_a_price(
    message_micros: i64,
    shape: Shape,
    mix: Mix,
    faults: impl IntoIterator<Item = Fault>,
) -> Report {
    from_seed(1, message_micros, shape, mix, faults)
}

fn from_seed(
    seed: u64,
    message_micros: i64,
    shape: Shape,
    mix: Mix,
    faults: impl IntoIterator<Item = Fault>,
) -> Report {
    let costs = Costs { message: Span::from_micros(message_micros), ..Costs::default() };
    let direct_peers = if shape.nodes > 8 { 4 } else { 8 };
    let hardware = Some(Hardware { costs, direct_peers, ..Hardware::default() });
    let config = Config { warmup: Default::default(), ..Config::new(Load::Workload(mix)) };
    let mut run = LoadRun::new(Shape { hardware, ..shape }, config, seed);
    run.faults.extend(faults.into_iter().map(|fault| (SECOND * 2, fault)));
    let report = run.run().unwrap();
    assert_eq!(report.violations, 0, "{report}");
    report
}

fn peak(seconds: f64) -> Mix {
    Mix::new(Workload::Peak, 20_000, 5_000.0, seconds)
}

fn has_moved_a_lead(report: &Report) -> bool {
    report.servers.counters_per_s["handovers"] > 0.0
}

fn is_done_without(shape: Shape, sickness: Sickness) {
    let report = under_load(shape, peak(11.0), [sick(0, sickness, 100)]);
    assert_eq!(report.missed, 0, "{report}");
    let seconds = &report.timeline[..11];
    let transfers = Vec::from_iter(seconds.iter().map(|it| it.p99_ms.unwrap()));
    let reads = Vec::from_iter(seconds.iter().map(|it| it.read_p99_ms.unwrap()));
    assert!(transfers[2].max(transfers[3]) > 2.0 * transfers[1], "it must hurt: {transfers:?}");
    for p99s in [transfers, reads] {
        assert!(p99s[7..].iter().all(|&p99| p99 <= 2.0 * p99s[1]), "{sickness:?}: {p99s:?}");
    }
}

#[test]
fn a_node_that_loses_packets_costs_little_after_five_seconds() {
    is_done_without(shape(3, 1), Lossy(5));
    is_done_without(Shape { lanes: 2, ..shape(6, 1) }, Lossy(5));
}

/// Each stall leaves a follower so many entries behind that it says it is catching up.
#[test]
fn a_node_that_loses_packets_hands_over_to_followers_that_it_keeps_behind() {
    is_done_without(Shape { lanes: 2, ..shape(3, 1) }, Lossy(5));
}

/// Its links stall one at a time, and each only once in a few seconds.
#[test]
fn a_node_whose_links_stall_in_turn_costs_little_after_five_seconds() {
    is_done_without(
        Shape { lanes: 3, groups: 18, lan_delay: Span::from_millis(1), ..shape(6, 1) },
        Lossy(2),
    );
}

#[test]
fn a_node_whose_frames_are_late_costs_little_after_five_seconds() {
    is_done_without(shape(3, 1), LATE);
    is_done_without(Shape { groups: 1, ..shape(3, 1) }, LATE);
}

#[test]
fn a_starved_node_costs_little_after_five_seconds() {
    is_done_without(shape(3, 1), Crowded(5));
    is_done_without(Shape { lanes: 2, ..shape(6, 1) }, Crowded(5));
}

/// Its round trips stay far under 10 ms, since it sends nothing while it waits for the core.
#[test]
fn a_mildly_starved_node_costs_little_after_five_seconds() {
    is_done_without(shape(3, 1), Crowded(2));
}

/// Three round trips are what the promise allows for a lead that has to go abroad.
#[test]
fn a_sick_node_costs_at_most_three_round_trips_across_regions() {
    let shape = Shape { wan_delay: Span::from_millis(30), ..shape(6, 3) };
    for sickness in [LATE, Late(Span::from_millis(120)), Lossy(5), Crowded(5)] {
        let report = under_load(shape, peak(11.0), [sick(0, sickness, 100)]);
        assert_eq!(report.missed, 0, "{report}");
        let p99s = Vec::from_iter(report.timeline[..11].iter().map(|it| it.p99_ms.unwrap()));
        assert!(p99s[7..].iter().all(|&p99| p99 <= p99s[1] + 180.0), "{sickness:?}: {p99s:?}");
    }
}

/// Its answers are 30 ms late, which is less than a round trip between regions, but its turns far more.
#[test]
fn a_starved_node_is_as_sick_as_its_worst_symptom() {
    let shape = Shape { wan_delay: Span::from_millis(30), ..shape(6, 3) };
    assert!(has_moved_a_lead(&under_load(shape, peak(6.0), [sick(0, Crowded(5), 100)])));
}

/// Nodes 1 and 5 follow node 0. Each is late for 2 s, and is then on probation when node 0 begins to starve.
#[test]
fn a_starved_leader_hands_over_to_peers_that_are_only_on_probation() {
    let costs = Costs { message: Span::from_micros(10), ..Costs::default() };
    let hardware = Some(Hardware { costs, ..Hardware::default() });
    let shape = Shape { wan_delay: Span::from_millis(30), hardware, ..shape(6, 3) };
    let mut run = LoadRun::new(shape, Config::new(Load::Workload(peak(14.0))), 1);
    let faults = [(2, sick(1, LATE, 2)), (5, sick(5, LATE, 2)), (7, sick(0, Crowded(8), 100))];
    run.faults.extend(faults.map(|(at, fault)| (SECOND * at, fault)));
    let report = run.run().unwrap();
    assert_eq!((report.violations, report.missed), (0, 0), "{report}");
    let p99s = Vec::from_iter(report.timeline[..14].iter().map(|it| it.p99_ms.unwrap()));
    assert!(p99s[11..].iter().all(|&p99| p99 <= p99s[1] + 180.0), "{p99s:?}");
}

fn badly_starved(loops: i64) -> Report {
    let shape = Shape { wan_delay: Span::from_millis(30), ..shape(6, 3) };
    let report = under_load(shape, peak(11.0), [sick(0, Crowded(loops), 100)]);
    assert_eq!(report.missed, 0, "{report}");
    report
}

/// It loses its leads before it has judged itself, and from then on is always catching up.
#[test]
fn a_node_that_is_too_starved_to_catch_up_says_that_it_is_sick() {
    let report = badly_starved(25);
    assert!(report.servers.counters_per_s["fell_sick"] > 0.0, "{report}");
}

/// Its turns are seconds apart, so it cannot wait for four windows of its own time.
#[test]
fn a_badly_starved_node_says_that_it_is_sick_within_five_seconds() {
    let shape = Shape { wan_delay: Span::from_millis(30), ..shape(6, 3) };
    for (seed, loops) in (1..).zip([40, 50, 60]) {
        let report = from_seed(seed, 10, shape, peak(7.0), [sick(0, Crowded(loops), 100)]);
        assert!(report.servers.counters_per_s["fell_sick"] > 0.0, "beside {loops} loops");
    }
}

/// It shares its core with 40 busy loops, and each of its peers with 25.
#[test]
#[should_panic(expected = "it does not say that it is sick")]
fn known_bug_a_badly_starved_node_is_not_sick_while_its_peers_are_starved_too() {
    let falls_sick_beside = |peers_loops| {
        (1..=3).all(|seed| {
            let faults = (0..).zip([40, peers_loops, peers_loops]);
            let faults = faults.map(|(node, loops)| sick(node, Crowded(loops), 100));
            let mix = Mix::new(Workload::Peak, 2_000, 200.0, 14.0);
            from_seed(seed, 10, shape(3, 1), mix, faults).servers.counters_per_s["fell_sick"] > 0.0
        })
    };
    assert!(falls_sick_beside(1));
    assert!(falls_sick_beside(25), "it does not say that it is sick");
}

/// Beside the most loops it hardly runs, and the client must find that out by itself.
#[test]
fn a_badly_starved_node_is_avoided_within_five_seconds() {
    for loops in [200, 60, 40, 16] {
        let seconds = &badly_starved(loops).timeline[..11];
        let p99s = Vec::from_iter(seconds.iter().map(|it| it.read_p99_ms.unwrap()));
        let is_quick = p99s[7..].iter().all(|&p99| p99 <= 2.0 * p99s[0] + 180.0);
        assert!(is_quick, "reads are slow after five seconds of {loops} loops: {p99s:?}");
    }
}

/// These nodes reach most others through hubs, and node 0 is one.
#[test]
fn a_node_whose_frames_are_late_is_avoided_as_a_relay() {
    is_done_without(shape(16, 1), LATE);
}

/// Each fault ends within the run, and not all notice that at the same moment.
#[test]
fn no_lead_moves_when_all_are_slow_alike() {
    for sickness in [LATE, Crowded(2)] {
        let faults = (0..4).map(|node| sick(node, sickness, 4));
        assert!(!has_moved_a_lead(&under_load(shape(4, 1), peak(12.0), faults)), "{sickness:?}");
    }
}

/// The first stall of a leader's links looks just like a pause, which must end in an election. So a
/// lead may be handed back after that, but none may be handed over for any other reason.
#[test]
fn no_lead_is_given_up_when_all_nodes_lose_packets_alike() {
    for seed in 1..=4 {
        let faults = (0..4).map(|node| sick(node, Lossy(5), 4));
        let report = from_seed(seed, 10, shape(4, 1), peak(12.0), faults);
        let count = |name| (report.servers.counters_per_s[name] * 12.0).round() as i64;
        let won_by_election = count("tenures") - count("handovers");
        assert_eq!((count("fell_sick"), report.missed), (0, 0), "seed {seed}");
        assert!(count("handovers") <= won_by_election, "seed {seed}: {report}");
        assert!(won_by_election <= shape(4, 1).groups.into(), "seed {seed}: elections go on");
    }
}

#[test]
fn a_hot_group_stays_among_equals_however_late_its_load_makes_it() {
    let mix = Mix::new(Workload::HotDebit, 20_000, 40_000.0, 3.0);
    let report = under_load(shape(6, 1), mix, []);
    assert!(report.transfer_ms.p50.is_none_or(|it| it > 50.0), "it must be late: {report}");
    assert!(!has_moved_a_lead(&report));
}

/// In these runs the hot group has had a window with fewer records than its fellow.
#[test]
fn one_quiet_window_does_not_hide_a_hot_group() {
    for seed in [15, 24, 32, 35] {
        let mix = Mix::new(Workload::HotDebit, 20_000, 40_000.0, 3.0);
        assert!(!has_moved_a_lead(&from_seed(seed, 10, shape(6, 1), mix, [])), "seed {seed}");
    }
}

/// Two of the machines are half as fast, and cannot carry their share. The rest have room.
#[test]
fn a_lane_that_is_late_by_its_load_lends_as_much_as_it_must_and_no_more() {
    let mix = Mix::new(Workload::Peak, 100_000, 38_000.0, 10.0);
    let faults = [0, 5].map(|node| sick(node, Sickness::Slow(200), 100));
    let report = under_load(Shape { groups: 72, ..shape(12, 1) }, mix, faults);
    let p99s = Vec::from_iter(report.timeline[..10].iter().map(|it| it.p99_ms.unwrap()));
    assert!(p99s[3] > 50.0 && p99s[8..].iter().all(|&it| it < 25.0), "{p99s:?}");
    assert!(report.servers.counters_per_s["handovers"] * 10.0 < 12.0);
}

/// On three nodes of one lane, the hot group's fellows are a quarter of its lane's records.
#[test]
fn three_equal_nodes_hand_over_no_lead_because_of_load() {
    for (workload, rate) in [(Workload::HotDebit, 8_000.0), (Workload::Peak, 7_000.0)] {
        let mix = Mix::new(workload, 20_000, rate, 4.0);
        let report = at_a_price(40, Shape { groups: 18, ..shape(3, 1) }, mix, []);
        assert!(report.transfer_ms.p99.is_none_or(|it| it > 50.0), "it must be late: {report}");
        assert!(!has_moved_a_lead(&report), "{workload:?}");
    }
}

/// The run outlasts a probation, and the machine is still slow.
#[test]
fn leads_that_an_overloaded_lane_handed_over_stay_away_while_it_has_no_room() {
    let mix = Mix::new(Workload::Peak, 20_000, 6_000.0, 20.0);
    let shape = Shape { groups: 36, ..shape(6, 1) };
    let report = at_a_price(40, shape, mix, [sick(1, Slow(300), 100)]);
    let p99s = Vec::from_iter(report.timeline[..20].iter().map(|it| it.p99_ms.unwrap()));
    assert!(p99s[3] > 50.0 && p99s[7..].iter().all(|&it| it < 25.0), "{p99s:?}");
}

#[test]
fn nobody_searches_for_the_leaders_that_a_sick_node_has_made() {
    let report = under_load(shape(6, 1), peak(6.0), [sick(0, LATE, 100)]);
    assert!(has_moved_a_lead(&report) && report.missed == 0, "{report}");
    assert_eq!(report.servers.counters_per_s["leader_searches"], 0.0);
}

/// It leads two, which it loses by elections.
#[test]
fn a_node_that_restarts_under_a_high_load_gets_all_its_groups_back() {
    let crash = Fault::Crash { node: 0, loss: Loss::Unsynced, length: SECOND * 3 };
    let report = under_load(shape(6, 1), Mix::new(Workload::Peak, 20_000, 20_000.0, 12.0), [crash]);
    let handovers = report.servers.counters_per_s["handovers"] * 12.0;
    assert_eq!((handovers.round(), report.missed), (2.0, 0), "{report}");
}

struct Stage(World);

impl Stage {
    fn new(shape: Shape) -> Self {
        let mut stage = Self(World::new(shape, 1, Options::default()));
        stage.run(10);
        assert_eq!(stage.0.unsettled(), None);
        stage
    }

    fn run(&mut self, seconds: i64) {
        self.0.run_for(SECOND * seconds).unwrap();
    }

    fn led_by(&self, node: NodeId) -> usize {
        let groups = 0..self.0.topology().sharding.groups;
        groups.filter(|&group| self.0.leader_of(group) == Some(node)).count()
    }

    fn symptoms(&self) -> Vec<(NodeId, Symptom)> {
        let of =
            |node| self.0.lanes_of(node).filter_map(move |it| Some((node, it.sickness?.symptom)));
        self.0.node_ids().flat_map(of).collect()
    }

    fn seconds_until_settled(&mut self) -> usize {
        let is_over = |_: &usize| {
            self.run(1);
            self.0.unsettled().is_none()
        };
        (1..90).find(is_over).expect("its groups come back")
    }
}

#[test]
fn only_the_sick_node_is_named_and_each_relapse_keeps_it_out_for_longer() {
    let mut stage = Stage::new(shape(5, 1));
    let absences = [(); 3].map(|()| {
        stage.0.inject(sick(0, LATE, 3));
        stage.run(3);
        assert_eq!((stage.symptoms(), stage.led_by(0)), (vec![(0, Symptom::Answers)], 0));
        stage.seconds_until_settled()
    });
    assert!(absences[0] < 20 && absences[1] > 30 && absences[2] > 60, "{absences:?}");
    assert_eq!(stage.0.coverage()["fell_sick"], 3);
}

/// A lane that has lost its lead by a stall is catching up, and by itself would take that for an excuse.
#[test]
fn lanes_that_share_stalling_connections_fall_sick_together() {
    let millis_from_first_to_last = |seed| {
        let shape = Shape { lanes: 3, groups: 18, ..shape(6, 1) };
        let mut stage = Stage(World::new(shape, seed, Options::default()));
        stage.run(10);
        stage.0.inject(sick(0, Lossy(20), 100));
        let mut millis_until_sick = |lanes| {
            let are_sick = |_: &u64| {
                stage.0.run_for(Span::from_millis(50)).unwrap();
                stage.symptoms().iter().filter(|it| it.0 == 0).count() >= lanes
            };
            (0..30_000).step_by(50).find(are_sick).expect("they fall sick")
        };
        millis_until_sick(1);
        millis_until_sick(3)
    };
    let mean = (1..=24).map(millis_from_first_to_last).sum::<u64>() / 24;
    assert!(mean < 900, "the last lane is {mean} ms behind the first");
}

#[test]
fn a_sick_nodes_groups_are_spread_and_every_lane_knows_where_they_are() {
    let mut stage = Stage::new(Shape { groups: 36, ..shape(6, 1) });
    stage.0.inject(sick(0, LATE, 5));
    stage.run(5);
    let led = [0, 1, 2, 3, 4, 5].map(|node| stage.led_by(node));
    assert!(led[0] == 0 && led.iter().all(|&count| count <= 9), "{led:?}");
    for lane in stage.0.node_ids().flat_map(|node| stage.0.lanes_of(node)) {
        let known = lane.leaders.iter().map(|it| it.map(|(leader, _)| leader));
        assert!(known.eq((0..36).map(|group| stage.0.leader_of(group))));
    }
}

#[test]
fn a_restart_ends_a_probation_and_one_pause_begins_none() {
    let mut stage = Stage::new(shape(3, 1));
    stage.0.inject(sick(0, LATE, 3));
    stage.run(3);
    stage.0.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: SECOND });
    assert!(stage.seconds_until_settled() <= 8);
    for millis in [100, 300, 3_000] {
        stage.run(6);
        stage.0.inject(Fault::Pause { node: 0, length: Span::from_millis(millis) });
        stage.run(4);
        assert_eq!(stage.symptoms(), [], "after {millis} ms");
    }
}

#[test]
fn a_lead_leaves_its_region_only_if_that_is_better_than_staying_and_comes_home() {
    let mut stage = Stage::new(Shape { wan_delay: Span::from_millis(30), ..shape(6, 3) });
    stage.0.inject(sick(0, LATE, 100));
    stage.run(5);
    assert_eq!((stage.symptoms(), stage.led_by(0)), (vec![(0, Symptom::Answers)], 2));
    stage.0.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: SECOND });
    assert!(stage.seconds_until_settled() <= 9);

    stage.0.inject(sick(0, Late(Span::from_millis(120)), 10));
    stage.run(5);
    assert_eq!(stage.led_by(0), 0);
    stage.seconds_until_settled();
}

/// The first round trips that it sees are far too short, so it has no better figure of its own.
#[test]
fn a_counter_that_is_slow_when_its_node_starts_does_not_keep_it_sick() {
    let mut stage = Stage::new(Shape { wan_delay: Span::from_millis(30), ..shape(6, 3) });
    stage.0.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: SECOND });
    stage.run(1);
    stage.0.inject(Fault::Drift { node: 0, ppb: -500_000_000, length: SECOND * 6 });
    stage.run(40);
    assert_eq!((stage.symptoms(), stage.0.unsettled()), (vec![], None));
}

/// Round trips seem to take no time meanwhile, and the usual ones would then seem late for minutes.
#[test]
fn a_counter_that_stalls_or_leaps_does_not_make_another_region_seem_near() {
    let mut stage = Stage::new(Shape { wan_delay: Span::from_millis(30), ..shape(6, 3) });
    stage.0.inject(Fault::Stall { node: 0, length: SECOND * 3 });
    stage.run(4);
    stage.0.inject(Fault::Drift { node: 0, ppb: -500_000_000, length: SECOND });
    stage.run(25);
    assert_eq!((stage.symptoms(), stage.0.unsettled()), (vec![], None));
}
