//! Stock servers that have limited the nodes' rate, at a different moment in each region.

use meridian_model::Request;
use meridian_sim::Shape;
use meridian_time::Span;

use crate::bank::{Bank, ms};

fn serves_after_a_step_within(span: Span) -> bool {
    let shape = Shape { regions: 3, wan_delay: ms(20), stock_masters: true, ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    for node in 0..3 {
        bank.world.send_rate_kisses(node);
        bank.world.run_for(ms(3_000)).unwrap();
    }
    bank.world.run_for(ms(20_000)).unwrap();
    bank.insist(0, &Request::Now).unwrap();
    bank.step(ms(-1_000));
    // Every clock has asked its servers by then.
    bank.world.run_for(ms(25_000)).unwrap();
    bank.try_for(span, 0, &Request::Now).unwrap().is_some()
}

#[test]
fn regions_whose_servers_limit_the_rate_join_after_a_step() {
    assert!(serves_after_a_step_within(ms(60_000)), "the clocks wait for each other");
}

/// A slow answer counts sooner only while both clocks have just asked their servers, and those moments never meet.
#[test]
#[should_panic(expected = "the clocks wait for a whole holdover")]
fn known_bug_regions_whose_servers_limit_the_rate_pause_for_a_minute_after_a_step() {
    assert!(serves_after_a_step_within(ms(2_000)), "the clocks wait for a whole holdover");
}
