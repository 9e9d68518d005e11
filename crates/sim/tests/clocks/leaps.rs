//! More ways in which the sources can be far ahead for a while.

use meridian_model::Request;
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
fn a_node_that_alone_was_an_hour_ahead_for_a_moment_soon_serves_again() {
    for length in [300, 900, 1_300].map(ms) {
        let mut bank = Bank::open(Shape { regions: 3, ..Shape::default() }, None).unwrap();
        bank.step_regions(&[0], ms(3_600_000), Span::ZERO);
        bank.step_regions(&[0], Span::ZERO, length);
        bank.world.run_for(length + ms(200)).unwrap();
        let told = bank.try_for(ms(4_000), 0, &Request::Now).unwrap();
        assert!(told.is_some(), "it waits for a time that nobody used, after {length}");
    }
}

#[test]
fn a_great_step_that_is_undone_at_once_lets_no_time_go_back() {
    let mut served = 0;
    for (length, nodes) in (350..1_400).step_by(70).flat_map(|it| [(ms(it), 3), (ms(it), 5)]) {
        let mut bank = Bank::open(Shape { nodes, lanes: 2, ..Shape::default() }, None).unwrap();
        bank.world.inject(Fault::Pause { node: 2, length });
        bank.step(ms(3_600_000));
        let (end, mut said) = (bank.world.now() + length, None);
        while bank.world.now() < end {
            said = said.max(bank.try_for(ms(1), 0, &Request::Now).unwrap());
        }
        served += usize::from(said.is_some());
        bank.step(Span::ZERO);
        bank.end_processes([0]);
        for node in [2, 1, 2] {
            let told = bank.try_for(ms(2_000), node, &Request::Now).unwrap();
            assert!(
                told.is_none() || told > said,
                "time goes back after {length} on {nodes} nodes"
            );
        }
    }
    assert!(served > 10, "only {served} of the tellings had an answer");
}
