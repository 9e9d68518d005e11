//! A node is killed or paused under load, and is soon done without. One that is only late is not.

use meridian_bench::{Config, Load, Mix, Report, Workload};
use meridian_model::*;
use meridian_sim::{Fault, Hardware, LoadRun, Loss, Options, Shape, Violation, World};
use meridian_time::Span;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SECOND: Span = Span::from_secs(1);

fn ms(millis: i64) -> Span {
    Span::from_millis(millis)
}

fn cluster(nodes: u16) -> Shape {
    let (groups, clock_width) = (3 * u32::from(nodes), Span::from_micros(250));
    Shape { nodes, groups, clock_width, real_store: false, ..Shape::default() }
}

fn under_load(shape: Shape, rate: f64, seconds: f64, faults: Vec<(Span, Fault)>) -> Report {
    let config = Config::new(Load::Workload(Mix::new(Workload::Peak, 10_000, rate, seconds)));
    let shape = Shape { hardware: shape.hardware.or(Some(Hardware::default())), ..shape };
    let report = LoadRun { faults, ..LoadRun::new(shape, config, 1) }.run().unwrap();
    assert_eq!((report.violations, report.missed), (0, 0), "{report}");
    report
}

fn count(report: &Report, name: &str) -> f64 {
    (report.servers.counters_per_s[name] * report.seconds).round()
}

/// The fault outlasts the load.
#[test]
fn nobody_waits_over_a_quarter_of_a_second_for_a_node_that_is_killed_or_paused() {
    let length = SECOND * 60;
    for (nodes, rate, node) in [(3, 300.0, 0), (3, 10_000.0, 1), (6, 10_000.0, 2)] {
        for fault in
            [Fault::Crash { node, loss: Loss::Unsynced, length }, Fault::Pause { node, length }]
        {
            let at = ms(1_200 + 17 * i64::from(node));
            let report = under_load(cluster(nodes), rate, 2.0, vec![(at, fault.clone())]);
            assert!(report.longest_gap_ms <= 250.0, "{fault:?}: {report}");
            assert_eq!(count(&report, "tenures"), 3.0, "each of its groups has one new leader");
        }
    }
}

#[test]
#[should_panic(expected = "a transfer waited too long")]
fn known_bug_a_kill_under_a_heavy_load_costs_over_a_quarter_of_a_second() {
    fail_under_a_heavy_load(|node, length| Fault::Crash { node, loss: Loss::Unsynced, length });
}

#[test]
#[should_panic(expected = "a transfer waited too long")]
fn known_bug_a_pause_under_a_heavy_load_costs_over_a_quarter_of_a_second() {
    fail_under_a_heavy_load(|node, length| Fault::Pause { node, length });
}

/// About half of what these hosts can carry.
fn fail_under_a_heavy_load(fault: fn(NodeId, Span) -> Fault) {
    let hardware = Some(Hardware { cores: 6, ..Hardware::default() });
    let shape = Shape { lanes: 3, groups: 18, hardware, ..cluster(3) };
    // One run may keep the promise by chance.
    for node in 0..3 {
        let report = under_load(shape, 400_000.0, 1.6, vec![(ms(1_000), fault(node, SECOND * 60))]);
        assert!(report.longest_gap_ms <= 250.0, "a transfer waited too long: {report}");
    }
}

#[test]
fn a_failed_relay_or_node_across_regions_costs_at_most_the_promised_pause() {
    let paused = || vec![(ms(1_200), Fault::Pause { node: 1, length: SECOND * 60 })];
    let report = under_load(Shape { regions: 3, ..cluster(6) }, 5_000.0, 2.0, paused());
    assert!(report.longest_gap_ms <= 600.0, "{report}");
    let hardware = Some(Hardware { direct_peers: 2, ..Hardware::default() });
    let report = under_load(Shape { hardware, ..cluster(9) }, 5_000.0, 2.0, paused());
    assert!(report.longest_gap_ms <= 1_000.0, "{report}");
}

#[test]
fn nodes_that_are_100_ms_late_under_load_keep_their_groups_and_their_clients() {
    let late = |turn: i64| {
        let fault = Fault::Pause { node: (turn % 3) as NodeId, length: ms(100) };
        (SECOND + ms(307) * turn, fault)
    };
    let report = under_load(cluster(3), 10_000.0, 4.0, (0..9).map(late).collect());
    assert_eq!(count(&report, "tenures"), 0.0);
    // Each transfer comes with one read.
    let tries = count(&report, "tries_of_clients") / (2.0 * report.offered_per_s * report.seconds);
    assert!(tries < 1.02, "{tries} tries of each request");
}

/// In each second one node is up to 100 ms late, or their host stops them all for up to 300.
/// Bursts of transfers begin and end streams of frames at any moment of that.
fn elections_on_a_noisy_host(shape: Shape, seconds: i64) -> Result<u64, Violation> {
    let (mut world, mut rng) =
        (World::new(shape, 1, Options::default()), SmallRng::seed_from_u64(1));
    world.run_for(SECOND * 8)?;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
    for wallet in 1..=60 {
        world.ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(SECOND * 2)?;
    let before = world.coverage()["tenures"];
    for _ in 0..seconds {
        let after = ms(rng.random_range(0..200));
        let (late, length) = match rng.random_range(0..=shape.nodes) {
            node if node < shape.nodes => (node..node + 1, ms(rng.random_range(50..=100))),
            _ => (0..shape.nodes, ms(rng.random_range(50..=300))),
        };
        for node in late {
            world.inject(Fault::Later { after, fault: Box::new(Fault::Pause { node, length }) });
        }
        for _ in 0..rng.random_range(0..40) {
            let [payer, payee] = [1..=30, 31..=60].map(|wallets| rng.random_range(wallets));
            let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
            let transfer =
                Transfer::new(rng.random(), None, legs.into_iter().collect(), None, "".into());
            let node = rng.random_range(0..shape.nodes);
            world.ask(Endpoint { node, lane: 0 }, Request::Transfer(transfer.unwrap()));
            world.run_for(ms(3))?;
        }
        world.run_for(ms(940))?;
    }
    Ok(world.coverage()["tenures"] - before)
}

#[test]
fn a_healthy_hour_on_a_noisy_host_has_no_election() -> Result<(), Violation> {
    assert_eq!(elections_on_a_noisy_host(Shape { groups: 3, ..cluster(3) }, 3_600)?, 0);
    assert_eq!(elections_on_a_noisy_host(Shape { regions: 3, ..cluster(3) }, 300)?, 0);
    Ok(())
}

/// Frames of one node are on their way when each stop begins, so only its links seem to stall.
#[test]
fn no_node_is_blamed_when_their_host_stops_them_all_again_and_again() -> Result<(), Violation> {
    let mut world = World::new(Shape { groups: 1, ..cluster(3) }, 1, Options::default());
    world.run_for(SECOND * 8)?;
    let leader = Endpoint { node: world.leader_of(0).unwrap(), lane: 0 };
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    for wallet in 1..=200 {
        world.ask(leader, Request::Open { terms, wallets: vec![wallet] });
        world.run_for(Span::from_micros(20 * wallet as i64))?;
        (0..3).for_each(|node| world.inject(Fault::Pause { node, length: ms(190) }));
        world.run_for(ms(2_000))?;
    }
    assert_eq!(world.coverage()["fell_sick"], 0);
    Ok(())
}
