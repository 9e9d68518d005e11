//! Only a node asks itself for `LocalNow`, so no seed's clients do. A feed with no group of its own calls all complete up to it.

use meridian_engine::Safeguard;
use meridian_model::*;
use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, timestamp_of};

/// Node 0 is asked while its clock is wrong by so much, and afterwards. Another node of its region pays before each time.
/// Returns whether any answer was in the future, or below that payment.
fn misleads(regions: u16, by: Span, without: Option<Safeguard>) -> Result<bool, Violation> {
    let shape = Shape { regions, nodes: 3 * regions, real_store: false, ..Shape::default() };
    let mut bank = Bank::open(shape, without)?;
    let (neighbour, end) = (regions, bank.world.now() + ms(5_000));
    bank.world.inject(Fault::Delusion { node: 0, by, length: ms(2_000) });
    let mut answers = 0;
    while bank.world.now() < end {
        let paid = bank.insist(neighbour, &bank.payment_in(0))?;
        let Some(told) = timestamp_of(&bank.ask(0, Request::LocalNow)?) else { continue };
        if told <= paid || told > bank.world.now() {
            return Ok(true);
        }
        answers += 1;
    }
    assert!(answers > 0, "it never answered");
    Ok(false)
}

#[test]
fn one_wrong_clock_puts_no_local_time_in_the_future_or_below_its_regions_transfers() {
    for regions in [1, 3] {
        for by in [45, 40_000, -45, -400].map(ms) {
            assert_eq!(misleads(regions, by, None), Ok(false), "{regions} regions, {by}");
        }
    }
    for by in [45, -45].map(ms) {
        assert_ne!(misleads(1, by, Some(Safeguard::SecondClock)), Ok(false), "{by}");
    }
}
