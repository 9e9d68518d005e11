//! One region's masters are dead, so it keeps the old line through a step that the others see.

use meridian_model::Request;
use meridian_sim::{Fault, Shape};
use meridian_time::Span;

use crate::bank::{Bank, ms};

/// The step hides in the others' quick answers from that region.
#[test]
fn a_region_in_holdover_keeps_order_beside_those_that_have_followed_a_step() {
    for step in 26..=30 {
        let shape = Shape {
            regions: 3,
            nodes: 9,
            wan_delay: Span::from_micros(4_700),
            clock_width: ms(9),
            ..Shape::default()
        };
        let mut bank = Bank::open(shape, None).unwrap();
        bank.world.run_for(ms(8_000)).unwrap();
        for node in [0, 3, 6] {
            bank.world.inject(Fault::SlowTime { node, lag: ms(-60_000), length: ms(60_000) });
        }
        bank.step_regions(&[0, 1, 2], ms(-step), ms(500));
        let (end, mut told) = (bank.world.now() + ms(20_000), vec![]);
        while bank.world.now() < end {
            told.extend(
                (0..2).filter_map(|node| bank.try_for(ms(1), node, &Request::Now).unwrap()),
            );
            bank.world.run_for(ms(100)).unwrap();
        }
        assert!(told.len() > 100, "the regions do not serve");
        assert!(told.is_sorted(), "time goes back after a step of {step} ms");
    }
}

#[test]
fn a_node_that_restarts_serves_while_the_other_regions_are_in_holdover() {
    let mut bank = Bank::open(Shape { regions: 3, ..Shape::default() }, None).unwrap();
    bank.world.run_for(ms(8_000)).unwrap();
    for node in [1, 2] {
        bank.world.inject(Fault::SlowTime { node, lag: ms(-60_000), length: ms(60_000) });
    }
    bank.world.run_for(ms(2_000)).unwrap();
    bank.restart_processes([0]).unwrap();
    assert!(bank.try_for(ms(2_000), 0, &Request::Now).unwrap().is_some(), "it does not serve");
}

/// Node 2 is cut off and its masters have lost their sources, so the others follow a step without it.
#[test]
fn a_frozen_machine_does_not_bear_out_one_whose_masters_missed_a_step() {
    let length = ms(60_000);
    for settled in (10_000..13_000).step_by(230) {
        let shape = Shape { regions: 3, wan_delay: ms(1), ..Shape::default() };
        let mut bank = Bank::open(shape, None).unwrap();
        bank.world.run_for(ms(9_000)).unwrap();
        bank.part(&[2], &[1], ms(settled));
        bank.part(&[2], &[0], length);
        for master in 0..5 {
            let fault = Some(meridian_clock::Fault::LoseReference(Span::ZERO));
            bank.world.inject(Fault::Master { region: 2, master, fault, length });
        }
        bank.step_regions(&[0, 1], ms(2_000), Span::ZERO);
        bank.world.run_for(ms(settled - 10)).unwrap();
        let said = bank.insist(0, &Request::Now).unwrap();
        bank.part(&[1], &[0], length);
        bank.world.inject(Fault::SlowTime { node: 1, lag: length * -1, length });
        bank.world.inject(Fault::Freeze { node: 1, length: ms(2_000) });
        let told = bank.try_for(ms(2_500), 2, &Request::Now).unwrap();
        let woke = said + ms(1_500);
        assert!(told.is_none_or(|it| it > woke), "the two serve the old line");
    }
}

#[test]
fn a_restart_beside_a_dead_node_stops_no_clock_whose_masters_are_in_holdover() {
    for (regions, wan_delay) in [(1, 0), (3, 1), (3, 40)] {
        let shape = Shape { regions, lanes: 2, wan_delay: ms(wan_delay), ..Shape::default() };
        let mut bank = Bank::open(shape, None).unwrap();
        bank.world.run_for(ms(9_000)).unwrap();
        bank.kill([1]);
        for master in 0..5 {
            let (region, fault) =
                (usize::from(regions) - 1, Some(meridian_clock::Fault::LoseReference(Span::ZERO)));
            bank.world.inject(Fault::Master { region, master, fault, length: ms(60_000) });
        }
        for _ in 0..3 {
            bank.world.run_for(ms(3_000)).unwrap();
            assert!(bank.tells_the_time(2).unwrap(), "the clock has stopped again");
            bank.restart_processes([0]).unwrap();
            let paid = bank.try_for(ms(2_400), 2, &bank.payment(1, 2)).unwrap();
            assert!(paid.is_some(), "payments wait for the sources: {regions}, {wan_delay}");
        }
    }
}

/// Node 2 is dead, as is any retired fourth, and the other two hear no master for 8 s.
fn deaf_beside_dead_nodes(nodes: u16) -> Bank {
    let mut bank = Bank::open(Shape { nodes, ..Shape::default() }, None).unwrap();
    (3..nodes).for_each(|node| bank.world.inject(Fault::Retire { node }));
    bank.world.run_for(ms(20_000)).unwrap();
    bank.kill(2..nodes);
    for node in 0..2 {
        bank.world.inject(Fault::SlowTime { node, lag: ms(-60_000), length: ms(8_000) });
    }
    bank.world.run_for(ms(2_000)).unwrap();
    bank
}

/// After a longer pause a node may have been written off, and must first hear its masters.
#[test]
fn a_pause_beside_a_dead_and_a_retired_node_stops_no_clock_whose_masters_are_silent() {
    for (nodes, asked) in [(3, 0), (3, 1), (4, 0), (4, 1)] {
        let mut bank = deaf_beside_dead_nodes(nodes);
        for length in [600, 1_900, 450].map(ms) {
            bank.world.inject(Fault::Pause { node: 1, length });
            bank.world.run_for(length).unwrap();
            let told = bank.try_for(ms(300), asked, &Request::Now).unwrap();
            assert!(told.is_some(), "{nodes} nodes wait for their masters after {length}");
        }
    }
}

#[test]
fn a_restart_beside_a_dead_node_stops_no_clock_whose_masters_are_silent() {
    let mut bank = deaf_beside_dead_nodes(3);
    bank.world.inject(Fault::SlowTime { node: 1, lag: Span::ZERO, length: Span::ZERO });
    bank.restart_processes([1]).unwrap();
    let told = bank.try_for(ms(2_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for their masters");
}

/// That of two masters whose counters drift as far apart as they may.
const COVER: Span = Span::from_millis(7);

/// The slowest of twenty payments of one caller, once so many of the masters have lost their sources.
fn slowest_payment(liars: usize, unlocked: usize) -> Span {
    let shape = Shape { liars, clock_width: Span::from_micros(100), ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    for master in 0..unlocked {
        let fault = Some(meridian_clock::Fault::LoseReference(ms(30)));
        bank.world.inject(Fault::Master { region: 0, master, fault, length: ms(60_000) });
    }
    bank.world.run_for(ms(10_000)).unwrap();
    let pay = |_| {
        let began = bank.world.now();
        bank.insist(0, &bank.payment(1, 2)).unwrap();
        bank.world.now() - began
    };
    (0..20).map(pay).max().unwrap()
}

#[test]
fn one_bad_master_costs_nothing_among_five_and_only_the_cover_among_three() {
    let [well, of_five, of_three] = [(2, 0), (2, 1), (1, 1)].map(|it| slowest_payment(it.0, it.1));
    assert!(of_five < well + Span::from_micros(500), "{of_five} against {well}");
    assert!(of_three < well + COVER, "{of_three} against {well}");
}

/// A node with a smaller quorum adds the margin that those with a strong one leave out.
#[test]
#[should_panic(expected = "they cost more than the cover")]
fn known_bug_two_bad_masters_of_five_slow_each_payment_by_more_than_the_cover() {
    let [well, bad] = [0, 2].map(|unlocked| slowest_payment(2, unlocked));
    assert!(bad < well + COVER, "they cost more than the cover: {bad} against {well}");
}
