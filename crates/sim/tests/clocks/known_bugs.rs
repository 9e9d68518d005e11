//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Loss, Shape};
use meridian_time::Span;

use crate::bank::{Bank, ms};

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

/// Region 0's masters step forward by less than a round trip between regions, and the others' 4 s
/// later. Its two nodes restart meanwhile, so they have no old line to measure the step by.
#[test]
#[should_panic(expected = "two lines are served")]
fn known_bug_nodes_that_restart_do_not_see_a_step_that_hides_in_a_round_trip() {
    let shape = Shape { regions: 3, nodes: 6, wan_delay: ms(40), ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.step_regions(&[0], ms(30), Span::ZERO);
    bank.step_regions(&[1, 2], ms(30), ms(4_000));
    bank.restart([0, 3]).unwrap();
    bank.world.run_for(ms(2_000)).unwrap();
    let said = bank.insist(0, &Request::Now).unwrap();
    assert!(bank.insist(1, &Request::Now).unwrap() > said, "two lines are served");
}

/// Only nodes 3 and 4 run, and they tell the time. They stop, the sources step back by more than the
/// wait for missing machines, and the other three start.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_a_time_that_only_two_missing_machines_told_is_forgotten() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.kill(0..3);
    bank.world.run_for(ms(80_000)).unwrap();
    let said = bank.insist(3, &Request::Now).unwrap();
    bank.kill([3, 4]);
    bank.step(ms(-70_000));
    (0..3).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.world.run_for(ms(10)).unwrap();
    let told = bank.try_for(ms(65_000), 0, &Request::Now).unwrap();
    assert!(told.is_none_or(|it| it > said), "time goes back");
}

/// Nodes 3 and 4 are cut off, and hear their masters only for one second, in which a step forward is
/// undone. The others miss just that second, so their wait ends before those two clocks have aged.
#[test]
#[should_panic(expected = "two lines are served")]
fn known_bug_a_brief_return_to_the_old_line_outlasts_the_wait_for_missing_machines() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.part(&[0, 1, 2], &[3, 4], ms(600_000));
    for (offset, deaf, length) in [(2_000, 3..5, 30_000), (0, 0..3, 1_000), (2_000, 3..5, 29_000)] {
        for node in deaf {
            bank.world.inject(Fault::SlowTime { node, lag: ms(600_000), length: ms(length + 200) });
        }
        bank.world.run_for(ms(100)).unwrap();
        bank.step(ms(offset));
        bank.world.run_for(ms(length - 100)).unwrap();
    }
    let said = bank.try_for(ms(1), 0, &Request::Now).unwrap();
    let told = bank.try_for(ms(1), 3, &Request::Now).unwrap();
    assert!(told.is_none() || told > said, "two lines are served");
}
