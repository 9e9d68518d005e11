//! The seeds that step the sources must fail if the masters follow those steps.

use meridian_sim::{Options, run_seed};

/// The nodes' floor then keeps most orders, at the cost of a pause.
#[test]
fn seeds_notice_masters_that_follow_a_step() {
    let options = Options { without: Some("slewing".parse().unwrap()), ..Options::default() };
    assert!((4..400).step_by(8).any(|seed| run_seed(seed, options).violation.is_some()));
}
