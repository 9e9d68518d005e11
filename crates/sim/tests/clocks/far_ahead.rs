//! A running ledger follows no leap of years. One that has used a time far ahead waits for it, unless an operator gives the nodes an offset.

use meridian_model::*;
use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

const YEAR: Span = Span::from_secs(365 * 86_400);
const HOURS: Span = Span::from_secs(23 * 3_600);

#[test]
fn a_clock_that_was_a_year_behind_for_a_moment_does_not_take_its_return_for_a_leap()
-> Result<(), Violation> {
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
fn sources_that_are_years_ahead_for_a_while_cost_only_that_while() -> Result<(), Violation> {
    for (length, restarted) in [(300, 0), (1_000, 0), (3_000, 1), (70_000, 0), (70_000, 1)] {
        let mut bank = Bank::open(Shape::default(), None)?;
        bank.step(YEAR);
        bank.world.run_for(ms(200))?;
        bank.restart(0..restarted)?;
        assert_eq!(bank.try_for(ms(length), 1, &bank.payment(1, 2))?, None);
        bank.step(Span::ZERO);
        let paid = bank.try_for(ms(4_000), 0, &bank.payment(1, 2))?;
        assert!(paid.is_some_and(|it| it < bank.world.now()), "{length} ms, {restarted} restarted");
    }
    Ok(())
}

#[test]
fn a_node_follows_a_leap_that_other_machines_serve() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.step(YEAR);
    bank.world.run_for(ms(200))?;
    assert_eq!(bank.try_for(ms(3_000), 2, &Request::Now)?, None);
    bank.restart_processes_in_turn(0..2)?;
    let far = bank.world.now() + YEAR;
    assert!(bank.try_for(ms(3_000), 2, &bank.payment(1, 2))? > Some(far));
    Ok(())
}

/// All sources are hours ahead for a moment. The operator takes 20 s for each host, gives too little at
/// first, makes a slip on one host, and later takes the offset away again.
#[test]
fn an_offset_ends_the_wait_after_a_step_far_forward_and_back() -> Result<(), Violation> {
    // After a brief one the clocks themselves pause, and after a longer one the lanes wait for their proofs.
    [ms(1_000), ms(3_000)].into_iter().try_for_each(step_far_forward_and_back)
}

fn step_far_forward_and_back(length: Span) -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.step(HOURS);
    bank.world.run_for(length)?;
    let said = bank.insist(0, &bank.payment(1, 2))?;
    bank.step(Span::ZERO);
    bank.world.run_for(ms(1_000))?;
    let (too_little, slip) = (HOURS - ms(3_600_000), HOURS + ms(1_000));
    for (node, offset) in [(0, too_little), (1, too_little), (2, too_little), (2, slip), (0, HOURS)]
    {
        bank.world.inject(Fault::TimeOffset { node, offset });
        assert_eq!(bank.try_for(ms(20_000), node, &Request::Now)?, None, "{node}, {offset}");
    }
    bank.world.inject(Fault::TimeOffset { node: 1, offset: HOURS });
    let told = bank.insist(1, &Request::Now)?;
    assert!(told > said && !bank.tells_the_time(2)?);
    bank.world.run_for(ms(20_000))?;
    bank.world.inject(Fault::TimeOffset { node: 2, offset: HOURS });
    let paid = bank.insist(2, &bank.payment(1, 2))?;
    bank.restart(0..3)?;
    assert!(paid > told && bank.insist(0, &bank.payment(1, 2))? > paid);
    let Reply::Balances { balances, .. } = bank.ask(1, read(2))? else { panic!("it is refused") };
    assert_eq!(balances[..], [10_003]);

    (0..3).for_each(|node| bank.world.inject(Fault::TimeOffset { node, offset: Span::ZERO }));
    bank.world.run_for(ms(500))?;
    assert_eq!(bank.try_for(ms(10_000), 0, &Request::Now)?, None);
    Ok(())
}

#[test]
fn an_offset_ends_the_wait_after_two_clocks_were_far_ahead() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    (0..2)
        .for_each(|node| bank.world.inject(Fault::Delusion { node, by: HOURS, length: ms(2_000) }));
    bank.world.run_for(ms(1_500))?;
    let said = bank.insist(0, &bank.payment(1, 2))?;
    bank.world.run_for(ms(1_000))?;
    assert_eq!(bank.try_for(ms(20_000), 2, &Request::Now)?, None);
    (0..3).for_each(|node| bank.world.inject(Fault::TimeOffset { node, offset: HOURS }));
    assert!(bank.try_for(ms(3_000), 2, &bank.payment(1, 2))? > Some(said));
    Ok(())
}

/// The second step forward is too small to end the pause, and stays for too long to count as recent.
#[test]
fn a_pause_for_an_undone_step_follows_the_sources_both_ways() -> Result<(), Violation> {
    for (last, least, most) in [(0, 16_000, 19_000), (20_000, 0, 1_000)] {
        let mut bank = Bank::open(Shape::default(), None)?;
        for (offset, length) in [(20_000, 300), (0, 300), (10_000, 2_000), (last, 200)] {
            bank.step(ms(offset));
            bank.world.run_for(ms(length))?;
        }
        let since = bank.world.now();
        bank.insist(0, &Request::Now)?;
        let waited = bank.world.now() - since;
        assert!((ms(least)..ms(most)).contains(&waited), "{waited}");
    }
    Ok(())
}

/// Every clock is right again.
fn assert_payments_resume(mut bank: Bank) {
    bank.world.run_for(ms(1_000)).unwrap();
    let paid = bank.try_for(ms(70_000), 2, &bank.payment(1, 2)).unwrap();
    assert!(paid.is_some(), "the ledger waits for the wrong time");
}

#[test]
#[should_panic(expected = "the ledger waits for the wrong time")]
fn known_bug_sources_that_are_hours_ahead_for_a_moment_stop_the_ledger() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    bank.step(HOURS);
    bank.world.run_for(ms(3_000)).unwrap();
    bank.step(Span::ZERO);
    assert_payments_resume(bank);
}

#[test]
#[should_panic(expected = "the ledger waits for the wrong time")]
fn known_bug_nodes_that_restart_while_the_sources_are_years_ahead_stop_the_ledger() {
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
fn an_offset_ends_a_wait_of_a_year() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.step(YEAR);
    bank.restart(0..3)?;
    bank.world.run_for(ms(5_000))?;
    let said = bank.insist(0, &bank.payment(1, 2))?;
    bank.step(Span::ZERO);
    bank.world.run_for(ms(1_000))?;
    assert_eq!(bank.try_for(ms(20_000), 2, &Request::Now)?, None);
    (0..3).for_each(|node| bank.world.inject(Fault::TimeOffset { node, offset: YEAR }));
    assert!(bank.try_for(ms(3_000), 2, &bank.payment(1, 2))? > Some(said));
    Ok(())
}
