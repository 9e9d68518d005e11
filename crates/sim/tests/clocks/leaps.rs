//! More ways in which the sources can be a year ahead for a while.

use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms};

/// Each of `stays` is how far the sources are beyond the year and for how long, in milliseconds.
fn pays_after_a_leap(shape: Shape, stays: &[(i64, i64)]) -> Result<bool, Violation> {
    let mut bank = Bank::open(shape, None)?;
    for &(beyond, length) in stays {
        bank.step(Span::from_secs(365 * 86_400) + ms(beyond));
        bank.try_for(ms(length), 0, &bank.payment(1, 2))?;
        bank.world.run_for(ms(length))?;
    }
    bank.step(Span::ZERO);
    bank.world.run_for(ms(200))?;
    Ok(bank.try_for(ms(4_000), 0, &bank.payment(1, 2))?.is_some())
}

#[test]
fn a_step_that_is_undone_during_a_leap_is_not_waited_for() -> Result<(), Violation> {
    assert!(pays_after_a_leap(Shape::default(), &[(0, 2_000), (5_000, 300), (0, 700)])?);
    Ok(())
}

#[test]
fn a_cluster_of_one_machine_follows_no_leap_either() -> Result<(), Violation> {
    let shape = Shape { nodes: 1, replicas: 1, ..Shape::default() };
    assert!(pays_after_a_leap(shape, &[(0, 2_000), (0, 2_000)])?);
    Ok(())
}

#[test]
fn an_offset_that_the_operator_sets_is_no_leap() -> Result<(), Violation> {
    let (mut bank, offset) = (Bank::open(Shape::default(), None)?, Span::from_secs(2 * 86_400));
    for node in 0..3 {
        bank.world.inject(Fault::SlowTime { node, lag: ms(5), length: ms(10) });
        bank.world.inject(Fault::TimeOffset { node, offset });
        // Its lane takes a turn before the masters have answered.
        bank.send(node, bank.payment(1, 2));
    }
    bank.world.run_for(ms(200))?;
    let far = bank.world.now() + offset;
    assert!(bank.try_for(ms(4_000), 0, &bank.payment(1, 2))? > Some(far));
    Ok(())
}
