//! Links are cut under load, and payments go round them. All is judged while the cut lasts.

use meridian_bench::{Config, Load, Mix, Report, Workload};
use meridian_model::{Currency, Endpoint, NodeId, Reply, Request, Terms};
use meridian_sim::{Cut, Fault, Hardware, LoadRun, Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);

fn cluster(nodes: u16, regions: u16, direct_peers: usize) -> Shape {
    let hardware = Some(Hardware { direct_peers, ..Hardware::default() });
    let (groups, clock_width) = (2 * u32::from(nodes), Span::from_micros(250));
    Shape { regions, nodes, groups, clock_width, real_store: false, hardware, ..Shape::default() }
}

/// The links are cut one way each, after 2 s and for 5 s. If they `stall`, what was sent comes when they heal.
fn run(shape: Shape, links: &[(NodeId, NodeId)], stall: bool, seed: u64) -> Report {
    let config = Config::new(Load::Workload(Mix::new(Workload::Peak, 10_000, 3_000.0, 8.0)));
    let mut run = LoadRun::new(shape, config, seed);
    for &(from, to) in links {
        let cut = Cut { from: vec![from], to: vec![to], delays: stall };
        run.faults.push((SECOND * 2, Fault::Cut { cut, length: SECOND * 5 }));
    }
    run.run().unwrap()
}

fn under_load(shape: Shape, links: &[(NodeId, NodeId)], stall: bool) -> Report {
    let report = run(shape, links, stall, 1);
    let abroad = if shape.regions > 1 { 3.0 * 60.0 } else { 0.0 };
    assert_eq!((report.violations, report.missed), (0, 0), "{report}");
    assert!(report.longest_gap_ms < 1_000.0 + abroad, "{links:?}: {report}");
    let p99s: Vec<_> = report.timeline.iter().filter_map(|second| second.p99_ms).collect();
    assert!(p99s[3..].iter().all(|&p99| p99 <= 1.5 * p99s[1] + abroad), "{links:?}: {p99s:?}");
    assert!(count(&report, "detours_found") > 0.0, "{links:?} were not in use");
    report
}

fn count(report: &Report, name: &str) -> f64 {
    report.servers.counters_per_s.get(name).map_or(0.0, |each_second| each_second * report.seconds)
}

#[test]
fn one_cut_link_costs_a_pause_and_no_election() {
    for shape in [cluster(3, 1, 63), cluster(3, 3, 63), cluster(6, 3, 63)] {
        for (links, stall) in [(&[(0, 1)][..], false), (&[(1, 0)], true), (&[(0, 1), (1, 0)], true)]
        {
            assert_eq!(count(&under_load(shape, links, stall), "tenures"), 0.0, "{links:?}");
        }
    }
}

#[test]
fn a_cut_link_of_the_relay_grid_costs_only_a_pause() {
    under_load(cluster(9, 1, 2), &[(0, 1)], true);
    under_load(cluster(12, 3, 2), &[(0, 3), (3, 0)], false);
    under_load(cluster(12, 3, 2), &[(0, 1)], true);
}

/// The links that are cut so that each node reaches only two.
fn all_but_a_ring(nodes: NodeId) -> Vec<(NodeId, NodeId)> {
    let pairs = (0..nodes).flat_map(|a| (0..nodes).map(move |b| (a, b)));
    pairs.filter(|&(a, b)| ![0, 1, nodes - 1].contains(&a.abs_diff(b))).collect()
}

#[test]
fn links_cut_down_to_a_ring_cost_only_a_pause() {
    for nodes in [5, 6] {
        under_load(cluster(nodes, 1, 63), &all_but_a_ring(nodes), true);
    }
}

/// In several seeds, so that it does not hang on the luck of one.
#[test]
fn links_cut_down_to_a_ring_across_regions_cost_only_a_pause() {
    let (shape, links) = (cluster(6, 3, 63), all_but_a_ring(6));
    for seed in 1..=4 {
        let wait = run(shape, &links, true, seed).longest_gap_ms;
        assert!(wait < 1_180.0, "a ring across regions costs over 1.18 s: {wait} ms");
    }
    under_load(shape, &links, true);
}

/// Leaders then lose both their followers, so there are elections too.
#[test]
fn a_ring_that_cuts_leaders_off_from_both_followers_costs_only_a_pause() {
    let in_place = |at: NodeId| [0, 3, 1, 4, 2, 5][usize::from(at)];
    let links = all_but_a_ring(6).into_iter().map(|(from, to)| (in_place(from), in_place(to)));
    let links = Vec::from_iter(links);
    for seed in 1..=4 {
        let report = run(cluster(6, 3, 63), &links, seed > 3, seed);
        assert!(report.longest_gap_ms < 1_180.0 && report.missed == 0, "{report}");
    }
}

/// The same ring, with the groups that `meridian up` makes. The nodes are cut off `gap_ms` one after another.
fn ring_of_many_groups(seed: u64, gap_ms: i64, rate: f64) -> Report {
    let shape = Shape { groups: 36, lanes: 1, ..cluster(6, 3, 63) };
    let config = Config::new(Load::Workload(Mix::new(Workload::Peak, 2_000, rate, 3.2)));
    let mut run = LoadRun::new(shape, config, seed);
    let in_place = |at: NodeId| vec![[0, 3, 1, 4, 2, 5][usize::from(at)]];
    for (from, to) in all_but_a_ring(6) {
        let cut = Cut { from: in_place(from), to: in_place(to), delays: false };
        let at = 1_500 + seed as i64 * 7 % 100 + i64::from(from.min(to)) * gap_ms;
        run.faults.push((Span::from_millis(at), Fault::Cut { cut, length: SECOND * 50 }));
    }
    run.run().unwrap()
}

/// In some groups no voter reaches another. The followers' detour can then come just before the leader's,
/// between a candidate's pre-votes and its votes.
#[test]
fn a_ring_whose_detours_come_during_an_election_costs_only_a_pause() {
    for seed in 1..=24 {
        let report = ring_of_many_groups(seed, 1, 400.0);
        assert!(report.longest_gap_ms < 1_180.0 && report.missed == 0, "seed {seed}: {report}");
        assert!(report.read_ms.max.unwrap() < 1_180.0, "seed {seed}: {report}");
        assert_eq!(count(&report, "handovers"), 0.0, "seed {seed}: a lead went back at once");
    }
}

/// It waits for the results of Prepares. To withhold those from a leader that was not heard cost too much
/// in one run of two hundred, so there are enough for a change of timing not to hide that.
#[test]
fn links_cut_down_to_a_ring_do_not_block_strong_reads() {
    let play = |seed| {
        let wait = ring_of_many_groups(seed, 4, 400.0).read_ms.max.unwrap();
        assert!(wait < 1_180.0, "a strong read in a ring waits over 1.18 s: {wait} ms");
    };
    std::thread::scope(|scope| {
        for first in 16..20 {
            scope.spawn(move || (first..400).step_by(4).for_each(play));
        }
    });
}

/// As behind a firewall that lets nothing in. It polls its peers for as long as it has no leader, so it is never silent.
#[test]
fn a_lane_that_missed_an_election_does_not_go_on_asking_a_leader_that_hears_nothing()
-> Result<(), Violation> {
    let mut world =
        World::new(Shape { nodes: 4, groups: 1, ..Shape::default() }, 1, Options::default());
    world.run_for(SECOND * 4)?;
    let placement = &world.topology().placement[0];
    let (deaf, front) = (placement.wanted[0], placement.spares[0]);
    let cut = |to: NodeId, length| {
        let from = Vec::from_iter((0..4).filter(|&it| it != to));
        Fault::Cut { cut: Cut { from, to: vec![to], delays: false }, length }
    };
    world.inject(cut(deaf, SECOND * 100));
    world.inject(cut(front, SECOND * 3));
    world.run_for(SECOND * 6)?;
    assert!(world.leader_of(0).is_some_and(|it| it != deaf));

    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1, overdraft_limit: 0 };
    let request = Request::Open { terms, wallets: vec![1] };
    let call = world.ask(Endpoint { node: front, lane: 0 }, request).expect("it is up");
    world.run_for(SECOND * 6)?;
    let reply = world.calls()[call].reply();
    assert!(matches!(reply, Some(Reply::Opened { .. })), "{reply:?}");
    Ok(())
}
