//! Credits that may overflow.

use meridian_model::*;
use meridian_sim::Shape;

use crate::story::{Ending, SECOND, Story};

/// Each claims its own debit, so the other's credit may or may not overflow.
#[test]
fn two_full_wallets_that_pay_each_other_get_an_answer() {
    for seed in 1..=5 {
        let mut story = Story::begin_as(Shape { regions: 3, ..Shape::default() }, seed).unwrap();
        let ([a], [b]) = (story.open(0, [i64::MAX]), story.open(1, [i64::MAX]));
        story.wait(SECOND).unwrap();
        for call in [(a, b), (b, a)].map(|(from, to)| story.send(&[(from, -1_000), (to, 1_000)])) {
            assert_ne!(story.reply(call), Reply::Failed(Failure::Unknown), "it is not decided");
        }
    }
}

#[test]
fn a_ring_of_full_wallets_is_told_of_its_overflows() -> Ending {
    for regions in [1, 3] {
        let mut story = Story::begin_as(Shape { regions, ..Shape::default() }, 1)?;
        let [[a], [b], [c]] = [0, 1, 2].map(|group| story.open(group, [i64::MAX]));
        story.wait(SECOND)?;
        let calls =
            [(a, b), (b, c), (c, a)].map(|(from, to)| (story.send(&[(from, -9), (to, 9)]), to));
        for (call, wallet) in calls {
            assert_eq!(story.reply(call), Reply::Failed(Invalid::Overflow { wallet }.into()));
        }
    }
    Ok(())
}
