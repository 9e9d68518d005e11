//! Sources that are far ahead, for a while or for good, move no timestamp and stop no payment.

use meridian_model::*;
use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

const YEAR: Span = Span::from_secs(365 * 86_400);
const HOURS: Span = Span::from_secs(23 * 3_600);

#[test]
fn a_clock_that_was_a_year_behind_for_a_moment_serves_again() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.world.inject(Fault::Delusion { node: 1, by: YEAR * -1, length: ms(900) });
    bank.world.run_for(ms(300))?;
    bank.step(ms(100));
    bank.world.run_for(ms(500))?;
    bank.kill([2]);
    bank.restart_processes([0])?;
    assert!(bank.try_for(ms(10_000), 0, &Request::Now)?.is_some(), "the clocks wait");
    Ok(())
}

#[test]
fn sources_that_are_years_ahead_for_a_while_stop_no_payment() -> Result<(), Violation> {
    for (length, restarted) in [(300, 0), (1_000, 0), (3_000, 1), (70_000, 0), (70_000, 1)] {
        let mut bank = Bank::open(Shape::default(), None)?;
        bank.step(YEAR);
        bank.world.run_for(ms(200))?;
        bank.restart(0..restarted)?;
        assert_pays_at_the_true_time(&mut bank, 1);
        bank.world.run_for(ms(length))?;
        bank.step(Span::ZERO);
        assert_pays_at_the_true_time(&mut bank, 0);
    }
    Ok(())
}

/// A booked step moves the time by 100 ppm at most.
#[track_caller]
fn assert_pays_at_the_true_time(bank: &mut Bank, node: NodeId) -> meridian_time::Timestamp {
    let asked = bank.world.now();
    let paid = bank.try_for(ms(4_000), node, &bank.payment(1, 2)).unwrap().expect("payments stop");
    assert!((asked - ms(10)..bank.world.now() + ms(10)).contains(&paid), "{}", paid - asked);
    paid
}

#[test]
fn nodes_that_restart_in_turn_follow_no_leap() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.step(YEAR);
    bank.world.run_for(ms(200))?;
    assert_pays_at_the_true_time(&mut bank, 2);
    bank.restart_processes_in_turn(0..2)?;
    assert_pays_at_the_true_time(&mut bank, 2);
    Ok(())
}

#[test]
fn a_step_far_forward_and_back_needs_no_operator() -> Result<(), Violation> {
    [ms(1_000), ms(3_000)].into_iter().try_for_each(step_far_forward_and_back)
}

fn step_far_forward_and_back(length: Span) -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.step(HOURS);
    bank.world.run_for(length)?;
    let said = bank.insist(0, &bank.payment(1, 2))?;
    bank.step(Span::ZERO);
    bank.world.run_for(ms(1_000))?;
    let paid = assert_pays_at_the_true_time(&mut bank, 2);
    bank.restart(0..3)?;
    assert!(paid > said && bank.insist(0, &bank.payment(1, 2))? > paid);
    let Reply::Balances { balances, .. } = bank.ask(1, read(2))? else { panic!("it is refused") };
    assert_eq!(balances[..], [10_003]);
    Ok(())
}

#[test]
fn a_higher_floor_of_the_masters_ends_the_wait_after_two_clocks_were_far_ahead()
-> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    (0..2)
        .for_each(|node| bank.world.inject(Fault::Delusion { node, by: HOURS, length: ms(2_000) }));
    bank.world.run_for(ms(1_500))?;
    let said = bank.insist(0, &bank.payment(1, 2))?;
    bank.world.run_for(ms(1_000))?;
    assert_eq!(bank.try_for(ms(20_000), 2, &Request::Now)?, None);
    bank.world.inject(Fault::RaiseFloor { floor: said + ms(3_000) });
    assert!(bank.try_for(ms(20_000), 2, &bank.payment(1, 2))? > Some(said));
    Ok(())
}

#[test]
fn steps_to_and_fro_cost_no_pause() -> Result<(), Violation> {
    for last in [0, 20_000] {
        let mut bank = Bank::open(Shape::default(), None)?;
        for (offset, length) in [(20_000, 300), (0, 300), (10_000, 2_000), (last, 200)] {
            bank.step(ms(offset));
            bank.world.run_for(ms(length))?;
        }
        assert!(bank.tells_the_time(0)?);
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// Every clock is right again.
fn assert_payments_resume(mut bank: Bank) {
    bank.world.run_for(ms(1_000)).unwrap();
    let paid = bank.try_for(ms(4_000), 2, &bank.payment(1, 2)).unwrap();
    assert!(paid.is_some(), "the ledger waits for the wrong time");
}

#[test]
fn sources_that_are_hours_ahead_for_a_moment_do_not_stop_the_ledger() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    bank.step(HOURS);
    bank.world.run_for(ms(3_000)).unwrap();
    bank.step(Span::ZERO);
    assert_payments_resume(bank);
}

#[test]
fn nodes_that_restart_while_the_sources_are_years_ahead_do_not_stop_the_ledger() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    bank.step(YEAR);
    bank.restart(0..3).unwrap();
    bank.world.run_for(ms(5_000)).unwrap();
    bank.step(Span::ZERO);
    assert_payments_resume(bank);
}

#[test]
fn two_clocks_that_are_years_ahead_alike_do_not_stop_the_ledger() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    for node in 0..2 {
        bank.world.inject(Fault::Delusion { node, by: YEAR, length: ms(2_000) });
    }
    bank.world.run_for(ms(2_000)).unwrap();
    assert_payments_resume(bank);
}

#[test]
fn nodes_that_pay_while_the_sources_are_a_year_ahead_go_on_afterwards() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.step(YEAR);
    bank.restart(0..3)?;
    bank.world.run_for(ms(5_000))?;
    let said = bank.insist(0, &bank.payment(1, 2))?;
    bank.step(Span::ZERO);
    bank.world.run_for(ms(1_000))?;
    assert!(bank.try_for(ms(3_000), 2, &bank.payment(1, 2))? > Some(said));
    Ok(())
}
