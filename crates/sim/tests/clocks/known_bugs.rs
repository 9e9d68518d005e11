//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;

use crate::bank::ms;

/// Every active node is up, and they agree. But the two could have been only cut off, and have told a time by themselves.
#[test]
#[should_panic(expected = "the clocks wait for the replaced machines")]
fn known_bug_a_step_after_two_dead_machines_were_replaced_stops_the_clocks() {
    let (mut bank, _) = crate::retiring::after_a_step_since_two_were_replaced(false).unwrap();
    let told = bank.try_for(ms(65_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the replaced machines");
}
