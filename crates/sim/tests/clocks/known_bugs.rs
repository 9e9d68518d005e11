//! Faults of time that are still open. Each test asserts what should happen.

use meridian_sim::{Fault, Shape};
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
