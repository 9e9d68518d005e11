//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Loss, Shape, play_the_operator};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

/// All sources are a year ahead for a moment. Order then forbids every timestamp for that year,
/// and an operator has no way to resume sooner.
#[test]
#[should_panic(expected = "payments do not resume")]
fn known_bug_a_step_far_forward_and_back_stops_all_payments_until_that_time() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    bank.step(Span::from_secs(365 * 86_400));
    bank.world.run_for(ms(1_000)).unwrap();
    bank.insist(0, &bank.payment(1, 2)).unwrap();
    bank.step(Span::ZERO);
    bank.world.run_for(ms(120_000)).unwrap();
    let paid = bank.try_for(ms(1_000), 0, &bank.payment(1, 2)).unwrap();
    assert!(paid.is_some(), "payments do not resume");
}

/// Nodes 0 and 3 are frozen with their counters, and wake cut off. Node 0 led the group, and by both
/// their clocks its lease still holds.
#[test]
#[should_panic(expected = "a strong read misses a confirmed transfer")]
fn known_bug_two_frozen_machines_serve_a_stale_strong_read() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.part(&[0], &[4], ms(60_000));
    bank.part(&[3], &[1, 2, 4], ms(60_000));
    for node in [3, 3, 0] {
        bank.insist(node, &read(1)).unwrap();
    }
    bank.part(&[0], &[1, 2], ms(60_000));
    for node in [0, 3] {
        bank.world.inject(Fault::Freeze { node, length: ms(3_000) });
    }
    let paid = bank.insist(1, &bank.payment(1, 2)).unwrap();
    let read = bank.try_for(ms(1), 3, &read(1)).unwrap();
    assert!(read.is_none_or(|at| at > paid), "a strong read misses a confirmed transfer");
}

/// Node 3 hears no master, so a step forward leaves it behind. Node 0 follows the step and leads the
/// group. It is then frozen for as long as the step, which puts it back on the old line.
#[test]
#[should_panic(expected = "a strong read misses a confirmed transfer")]
fn known_bug_a_frozen_machine_bears_out_one_that_missed_a_step() {
    // The two clocks must overlap, and the lease must last, so one telling could miss.
    for settled in (10_000..13_000).step_by(230) {
        let mut bank = Bank::with_two_spare_nodes(None).unwrap();
        bank.part(&[3], &[0], ms(settled));
        bank.part(&[3], &[1, 2, 4], ms(60_000));
        bank.world.inject(Fault::SlowTime { node: 3, lag: ms(-20_000), length: ms(20_000) });
        bank.step(ms(2_000));
        // The step has made the replicas recover, and beside a silent spare that takes an operator's word.
        for _ in 0..10 {
            bank.world.run_for(ms(settled / 10 - 1)).unwrap();
            play_the_operator(&mut bank.world, &|_, _| false);
        }
        bank.insist(0, &read(1)).unwrap();
        bank.part(&[0], &[1, 2, 4], ms(60_000));
        bank.world.inject(Fault::SlowTime { node: 0, lag: ms(-20_000), length: ms(20_000) });
        bank.world.inject(Fault::Freeze { node: 0, length: ms(2_000) });
        let paid = bank.insist(1, &bank.payment(1, 2)).unwrap();
        let read = bank.try_for(ms(2_500), 3, &read(1)).unwrap();
        assert!(read.is_none_or(|at| at > paid), "a strong read misses a confirmed transfer");
    }
}

/// As `support::a_time_that_only_two_missing_machines_told_is_not_forgotten`, but node 4 is retired.
/// It is then support, since it might still hold the group, and yet the other three do not wait for it.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_a_time_that_only_a_retired_node_and_a_missing_one_told_is_forgotten() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.world.inject(Fault::Retire { node: 4 });
    bank.world.run_for(ms(3_000)).unwrap();
    bank.kill(0..3);
    bank.world.run_for(ms(30_000)).unwrap();
    let said = bank.try_for(ms(1_000), 3, &Request::Now).unwrap();
    bank.kill([3, 4]);
    bank.step(ms(-20_000));
    (0..3).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.world.run_for(ms(10)).unwrap();
    let told = bank.try_for(ms(65_000), 0, &Request::Now).unwrap();
    assert!(told.is_none() || told > said, "time goes back");
}
