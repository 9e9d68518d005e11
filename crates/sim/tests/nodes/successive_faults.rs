//! One fault follows another, and the wait is still what docs/promises.md states. Each test has several
//! runs, so that it does not hang on the luck of one.

use meridian_bench::{Config, Load, Mix, Workload};
use meridian_model::{Currency, Endpoint, Leg, Reply, Request, Terms, Transfer, Verdict};
use meridian_sim::{
    Cut, Fault, Hardware, LoadRun, Loss, Options, Shape, Sickness, Violation, World,
};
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
    assert_eq!((report.violations, report.missed), (0, 0), "{report}");
    report
}

#[test]
fn a_node_that_is_killed_soon_after_a_pause_costs_a_quarter_of_a_second() {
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
fn a_node_that_is_killed_after_two_pauses_costs_a_quarter_of_a_second() {
    for (seed, after) in [(5, 5_400), (6, 6_000)] {
        let pause = |at| (ms(at), Fault::Pause { node: 0, length: ms(600) });
        let faults = vec![pause(200), pause(1_400), (ms(after), killed(Span::MAX, 0))];
        let report = six(1, (500.0, after as f64 / 1e3 + 1.0), seed, faults);
        let longest = report.timeline[3..].iter().filter_map(|it| it.max_ms).fold(0.0, f64::max);
        assert!(longest <= 250.0, "a kill after two pauses costs over 250 ms: {longest} ms");
    }
}

/// It is the followers that wait longer for a leader whose link has stalled, and a pause of their own looks like that.
#[test]
fn a_leader_that_is_killed_soon_after_its_followers_pause_costs_a_quarter_of_a_second() {
    for node in 1..6 {
        let pause = Fault::Pause { node, length: ms(200) * node.into() };
        let faults = vec![(ms(500), pause), (ms(3_100), killed(Span::MAX, 0))];
        let report = six(1, (500.0, 4.0), node.into(), faults);
        let longest = report.timeline[3..].iter().filter_map(|it| it.max_ms).fold(0.0, f64::max);
        assert!(longest <= 250.0, "{longest} ms after a pause of node {node}");
    }
}

/// Before it has the word, as a candidate, and as a leader of which nobody has heard.
#[test]
fn a_handover_target_that_dies_at_any_step_costs_a_quarter_of_a_second() -> Result<(), Violation> {
    let step = Span::from_micros(100);
    for steps in 0..30 {
        let shape = Shape { groups: 1, real_store: false, ..Shape::default() };
        let mut world = World::new(shape, steps as u64, Options::default());
        world.run_for(ms(8_000))?;
        let handover_target = world.leader_of(0).unwrap();
        world.inject(Fault::Pause { node: handover_target, length: ms(1_000) });
        world.run_for(ms(2_900))?;
        assert!(world.leader_of(0).is_some_and(|it| it != handover_target));
        let began = world.now();
        while world.leader_of(0).is_some() {
            assert!(world.now() - began < ms(5_000), "the group is not handed back");
            world.run_for(step)?;
        }
        world.run_for(step * steps)?;
        world.inject(killed(Span::MAX, handover_target));
        world.run_for(ms(250))?;
        assert!(world.leader_of(0).is_some(), "nobody leads, after a kill at step {steps}");
    }
    Ok(())
}

/// For five seconds its followers cannot tell that its silence is not another lost packet. The kill falls
/// at many moments, in a steady stream and between heartbeats.
#[test]
fn a_node_that_is_killed_soon_after_it_lost_packets_costs_a_quarter_of_a_second() {
    let runs = [(100.0, 13), (500.0, 13), (500.0, 0)];
    for (seed, (rate, step)) in (1..=24).flat_map(|seed| runs.map(|run| (seed, run))) {
        let lossy = Fault::Sick { node: 0, sickness: Sickness::Lossy(5), length: ms(500) };
        let faults = vec![(ms(1_000), lossy), (ms(3_100 + step * seed), killed(Span::MAX, 0))];
        let report = six(1, (rate, 4.0), seed as u64, faults);
        let longest = report.timeline[3..].iter().filter_map(|it| it.max_ms).fold(0.0, f64::max);
        assert!(longest <= 250.0, "a kill after lost packets costs over 250 ms: {longest} ms");
    }
}

#[test]
fn a_node_that_is_killed_soon_after_all_lost_packets_costs_a_quarter_of_a_second() {
    for (seed, rate) in (1..=8).flat_map(|seed| [(seed, 100.0), (seed, 2_000.0)]) {
        let lossy = |node| Fault::Sick { node, sickness: Sickness::Lossy(5), length: ms(500) };
        let mut faults = Vec::from_iter((0..6).map(|node| (ms(1_000), lossy(node))));
        faults.push((ms(3_100 + 13 * seed), killed(Span::MAX, 0)));
        let report = six(1, (rate, 4.0), seed as u64, faults);
        let longest = report.timeline[3..].iter().filter_map(|it| it.max_ms).fold(0.0, f64::max);
        assert!(longest <= 250.0, "{longest} ms at {rate}/s, seed {seed}");
    }
}

#[test]
fn a_restart_beside_a_dead_node_costs_two_seconds() {
    let down = ms(500);
    // And three round trips between regions.
    let promised = 500.0 + 2_000.0 + 180.0;
    let play = |(seed, rate, restart_s): (u64, f64, i64)| {
        let at = Span::from_secs(restart_s);
        let faults = vec![(ms(250 * restart_s), killed(Span::MAX, 0)), (at, killed(down, 1))];
        let wait = six(3, (rate, 3.0 * restart_s as f64), seed, faults).longest_gap_ms;
        assert!(
            wait <= promised,
            "the client's backlog outlasts the restart: {wait} ms at {rate}/s"
        );
    };
    std::thread::scope(|scope| {
        for run in [(1, 35_000.0, 2), (1, 30_000.0, 4), (2, 35_000.0, 4), (3, 40_000.0, 4)] {
            scope.spawn(move || play(run));
        }
    });
}

/// A heavy load needs it for its backlog. The restarted node has led some of the groups, and may have
/// the longer log. In others the survivor has stood in vain, or has stepped down.
#[test]
fn a_restart_beside_a_dead_node_costs_1200_ms_under_a_light_load() {
    for seed in 1..=8 {
        let down = ms(200 + 100 * seed as i64);
        let faults = vec![(ms(500), killed(Span::MAX, 0)), (ms(2_500), killed(down, 1))];
        let wait = six(3, (2_000.0, 5.0), seed, faults).longest_gap_ms;
        let wait = wait - down.as_micros() as f64 / 1e3;
        assert!(wait <= 1_200.0, "a transfer waited for {wait} ms after the start, in seed {seed}");
    }
}

/// It cannot get through even its heartbeats. Its word to its handover target expires on the way, and its old
/// heartbeats still trickle in. The prices at which that shows move with the size of the frames.
#[test]
fn a_leader_whose_frames_are_ever_later_loses_its_group() {
    let prices = (150..=250).step_by(10).chain([400, 600]);
    for (seed, micros) in prices.flat_map(|micros| (1..=8).map(move |seed| (seed, micros))) {
        let shape = Shape { groups: 2, lanes: 2, real_store: false, ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(ms(8_000)).unwrap();
        let (node, per_byte) = (world.leader_of(0).unwrap(), Span::from_micros(micros));
        world.inject(Fault::Starve { node, per_byte, length: ms(60_000) });
        world.run_for(ms(15_000)).unwrap();
        let has_moved = world.leader_of(0).is_some_and(|it| it != node);
        assert!(
            has_moved,
            "a leader whose frames are ever later keeps its group: {micros} us a byte"
        );
    }
}

/// A handshake with the late region takes over four seconds. Fronts may refuse a share for its slowness.
#[test]
fn transfers_are_confirmed_with_one_region_dead_and_another_very_late() -> Result<(), Violation> {
    let (hardware, wan_delay) = (Some(Hardware::default()), ms(110));
    let shape = Shape { regions: 3, nodes: 6, wan_delay, hardware, ..Shape::default() };
    for seed in 1..=3 {
        let mut world = World::new(Shape { real_store: false, ..shape }, seed, Options::default());
        for node in [2, 5] {
            world.inject(Fault::Sick {
                node,
                sickness: Sickness::Late(ms(800)),
                length: ms(900_000),
            });
        }
        world.run_for(ms(85_000))?;
        let front = Endpoint { node: 0, lane: 0 };
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
        (0..2).for_each(|wallet| {
            _ = world.ask(front, Request::Open { terms, wallets: vec![wallet] })
        });
        world.run_for(ms(8_000))?;
        [1, 4].into_iter().for_each(|node| world.inject(killed(Span::MAX, node)));
        world.run_for(ms(20_000))?;
        let mut confirmed = 0;
        for id in 1..=10_u64 {
            let legs = [Leg { wallet: 0, change: -1 }, Leg { wallet: 1, change: 1 }];
            let transfer =
                Transfer::new(id.into(), None, legs.into_iter().collect(), None, "".into());
            let call = world.ask(front, Request::Transfer(transfer.unwrap())).expect("it is up");
            world.run_for(ms(6_000))?;
            let reply = world.calls()[call].reply();
            confirmed += u32::from(
                matches!(reply, Some(Reply::Transfer(it)) if it.verdict == Verdict::Confirmed),
            );
        }
        assert!(confirmed >= 5, "seed {seed}: {confirmed} of 10 were confirmed");
    }
    Ok(())
}

/// It has not led, is not first in line, and alone has the last commit.
#[test]
fn a_restarted_follower_with_the_longer_log_stands_at_once() -> Result<(), Violation> {
    for seed in 1..=8 {
        let shape = Shape { groups: 1, real_store: false, ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(ms(10_000))?;
        let cut = Cut { from: vec![0], to: vec![1], delays: false };
        world.inject(Fault::Cut { cut, length: ms(100) });
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1, overdraft_limit: 0 };
        world.ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets: vec![0] });
        world.run_for(ms(50))?;
        world.inject(killed(Span::MAX, 0));
        world.inject(killed(ms(500), 2));
        world.run_for(ms(500 + 1_000))?;
        assert_eq!(world.leader_of(0), Some(2), "seed {seed}");
    }
    Ok(())
}
