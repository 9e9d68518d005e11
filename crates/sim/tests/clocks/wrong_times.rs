//! Wrong times that can still be told. Each test asserts what should happen.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Shape};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

const LONG: Span = Span::from_secs(60);

fn silence_masters(bank: &mut Bank, nodes: &[NodeId]) {
    for &node in nodes {
        bank.world.inject(Fault::SlowTime { node, lag: LONG * -1, length: LONG });
    }
}

/// They stand still with their counters, and on waking hear only each other.
fn freeze_apart(bank: &mut Bank, nodes: &[NodeId], length: Span) {
    let rest = Vec::from_iter(bank.world.node_ids().filter(|it| !nodes.contains(it)));
    bank.part(nodes, &rest, LONG);
    silence_masters(bank, nodes);
    nodes.iter().for_each(|&node| bank.world.inject(Fault::Freeze { node, length }));
}

/// Asks the nodes for the time in turn. Returns whether it always rose.
fn stays_in_order(bank: &mut Bank, nodes: &[NodeId], length: Span) -> bool {
    let (end, mut told) = (bank.world.now() + length, vec![]);
    while bank.world.now() < end {
        told.extend(nodes.iter().filter_map(|&it| bank.try_for(ms(1), it, &Request::Now).unwrap()));
        bank.world.run_for(ms(50)).unwrap();
    }
    told.is_sorted()
}

#[test]
#[should_panic(expected = "the time is below a confirmed transfer")]
fn known_bug_two_frozen_machines_tell_a_time_below_a_confirmed_transfer() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.insist(3, &Request::Now).unwrap();
    freeze_apart(&mut bank, &[3, 4], ms(3_000));
    bank.world.run_for(ms(1_000)).unwrap();
    let paid = bank.insist(0, &bank.payment(1, 2)).unwrap();
    let told = bank.try_for(ms(1), 3, &Request::Now).unwrap();
    assert!(told.is_none_or(|it| it > paid), "the time is below a confirmed transfer");
}

#[test]
#[should_panic(expected = "a leased read lacks a confirmed transfer")]
fn known_bug_three_frozen_machines_serve_an_old_leased_read() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    let leased = Request::Balances { wallets: [1].into_iter().collect(), at: ReadAt::Leased };
    bank.insist(3, &leased).unwrap();
    freeze_apart(&mut bank, &[0, 3, 4], ms(5_000));
    bank.insist(1, &bank.payment(1, 2)).unwrap();
    if let Reply::Balances { balances, .. } = bank.ask(3, leased).unwrap() {
        assert_eq!(balances[..], [9_999], "a leased read lacks a confirmed transfer");
    }
}

/// Only three machines are active. Node 3 has yet to hear that it is retired.
#[test]
fn two_frozen_machines_that_never_heard_a_retired_one_keep_transfers_in_order() {
    let shape = Shape { nodes: 4, groups: 3, replicas: 1, ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.part(&[0, 1], &[3], LONG);
    bank.world.run_for(ms(10)).unwrap();
    bank.world.inject(Fault::StaleFile { node: 3, length: LONG });
    bank.world.inject(Fault::Retire { node: 3 });
    (0..3).for_each(|node| bank.world.inject(Fault::CopyFile { node }));
    bank.world.run_for(ms(1_000)).unwrap();
    bank.insist(3, &Request::Now).unwrap();
    let led_by = |node| (0..3).find(|&it| bank.world.leader_of(it) == Some(node)).unwrap();
    let [frozen, awake] = [0, 2].map(led_by);
    bank.insist(0, &bank.payment_in(frozen)).unwrap();
    freeze_apart(&mut bank, &[0, 1], ms(1_000));
    bank.world.run_for(ms(100)).unwrap();
    let first = bank.insist(2, &bank.payment_in(awake)).unwrap();
    let second = bank.try_for(ms(1), 0, &bank.payment_in(frozen)).unwrap();
    assert!(second.is_none_or(|it| it > first), "a later transfer has a lower timestamp");
}

/// Node 3 is left behind by a step forward. Node 0 follows it, and is then frozen for as long as the step.
#[test]
fn a_frozen_machine_does_not_bear_out_one_that_missed_a_step() {
    // The two clocks must overlap, so one telling could miss.
    for settled in (10_000..13_000).step_by(230) {
        let mut bank = Bank::with_two_spare_nodes(None).unwrap();
        bank.part(&[3], &[0], ms(settled));
        bank.part(&[3], &[1, 2, 4], LONG);
        silence_masters(&mut bank, &[3]);
        bank.step(ms(2_000));
        bank.world.run_for(ms(settled - 10)).unwrap();
        bank.insist(0, &read(1)).unwrap();
        bank.part(&[0], &[1, 2, 4], LONG);
        silence_masters(&mut bank, &[0]);
        bank.world.inject(Fault::Freeze { node: 0, length: ms(2_000) });
        let paid = bank.insist(1, &bank.payment(1, 2)).unwrap();
        let told = bank.try_for(ms(2_500), 3, &Request::Now).unwrap();
        assert!(told.is_none_or(|it| it > paid), "the time is below a confirmed transfer");
    }
}

#[test]
fn clocks_that_hear_no_master_are_not_left_behind_by_steps_that_no_clock_sees() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    let deaf = [3, 4];
    silence_masters(&mut bank, &deaf);
    // The fast counters hide the stairs, and the slow ones use up the holdover's allowance.
    for node in bank.world.node_ids() {
        let ppb = if deaf.contains(&node) { -200_000 } else { 200_000 };
        bank.world.inject(Fault::Wander { node, ppb });
    }
    for stair in 1..=250 {
        bank.step_regions(&[0], Span::from_micros(75) * stair, ms(200) * stair);
    }
    assert!(stays_in_order(&mut bank, &[1, 3], ms(50_000)), "time goes back");
}

/// The step hides in the round trip between regions.
#[test]
fn sources_that_stay_apart_for_long_keep_the_regions_in_order() {
    let mut bank = Bank::open(Shape { regions: 3, nodes: 9, ..Shape::default() }, None).unwrap();
    bank.step_regions(&[0], ms(-20), Span::ZERO);
    bank.step_regions(&[1, 2], ms(-20), ms(15_000));
    assert!(stays_in_order(&mut bank, &[1, 0], ms(15_000)), "time goes back");
}

#[test]
fn two_old_disks_and_a_step_back_forget_no_time() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    (0..2).for_each(|node| bank.world.inject(Fault::BackUp { node }));
    bank.end_processes([2]);
    bank.world.run_for(ms(15_000)).unwrap();
    let said = bank.insist(0, &Request::Now).unwrap();
    bank.kill(0..2);
    bank.step(ms(-10_000));
    bank.world.run_for(ms(10)).unwrap();
    (0..2).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::SinceBackup }));
    bank.world.inject(Fault::Start { node: 2, loss: Loss::Unsynced });
    let told = bank.try_for(ms(20_000), 2, &Request::Now).unwrap();
    assert!(told > Some(said), "time goes back");
}

/// They take it for a step, and absorb it by 100 ppm.
#[test]
#[should_panic(expected = "the interval misses true time")]
fn known_bug_masters_that_follow_one_wrong_source_give_a_wrong_time() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    bank.step(ms(1_000));
    bank.world.run_for(ms(100_000)).unwrap();
    if let Reply::Now(told) = bank.ask(0, Request::Now).unwrap() {
        assert!(told.earliest <= bank.world.now(), "the interval misses true time");
    }
}

/// One region's servers spread a leap second over two hours, and the others' have yet to begin. No clock sees a step.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_regions_whose_servers_smear_a_leap_second_differently_misorder_two_times_told() {
    let shape = Shape { regions: 3, nodes: 9, ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    for stair in 1..=480 {
        bank.step_regions(&[0], Span::from_micros(-35) * stair, ms(250) * stair);
    }
    assert!(stays_in_order(&mut bank, &[1, 0], ms(120_000)), "time goes back");
}

/// As when a node has missed a step, but node 2 hears its masters, which have yet to step.
#[test]
fn a_frozen_machine_does_not_bear_out_one_whose_masters_are_late_to_step() {
    let tellings = (1_200..2_400).step_by(130).flat_map(|it| [(it, 2), (it, 0)]);
    for (settled, asked) in tellings {
        let shape = Shape { regions: 3, nodes: 5, wan_delay: ms(2), ..Shape::default() };
        let mut bank = Bank::open(shape, None).unwrap();
        bank.world.run_for(ms(8_000)).unwrap();
        bank.part(&[2], &[0], ms(settled));
        bank.part(&[2], &[1, 3, 4], LONG);
        bank.step_regions(&[0, 1], ms(1_000), Span::ZERO);
        bank.step_regions(&[2], ms(1_000), ms(4_900));
        bank.world.run_for(ms(settled - 10)).unwrap();
        bank.part(&[0], &[1, 3, 4], LONG);
        silence_masters(&mut bank, &[0]);
        bank.world.inject(Fault::Freeze { node: 0, length: ms(1_000) });
        bank.world.run_for(ms(900)).unwrap();
        let said = bank.insist(1, &Request::Now).unwrap();
        let told = bank.try_for(ms(1_500), asked, &Request::Now).unwrap();
        assert!(told.is_none_or(|it| it > said), "time goes back");
    }
}
