//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::Fault;

use crate::bank::ms;
use crate::old_disks::after_draining_two_that_told_the_time;

/// Only the two know of that time, and the write-off is the decision not to wait for them.
#[test]
#[should_panic(expected = "time goes back after a write-off")]
fn known_bug_a_write_off_of_two_machines_forgets_the_time_that_they_told() {
    let (mut bank, said) = after_draining_two_that_told_the_time().unwrap();
    bank.world.run_for(ms(1_000)).unwrap();
    (2..5).for_each(|node| bank.world.inject(Fault::ClockWord { node, lost: vec![0, 1] }));
    let told = bank.try_for(ms(20_000), 2, &Request::Now).unwrap();
    assert!(told.is_none_or(|it| it > said), "time goes back after a write-off");
}

/// Every active node is up, and they agree. But the two could have been only cut off, and have told a time by themselves.
#[test]
#[should_panic(expected = "the clocks wait for the replaced machines")]
fn known_bug_a_step_after_two_dead_machines_were_replaced_stops_the_clocks() {
    let (mut bank, _) = crate::retiring::after_a_step_since_two_were_replaced(false).unwrap();
    let told = bank.try_for(ms(65_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the replaced machines");
}
