//! Stock servers that have limited the nodes' rate.

use meridian_model::Request;
use meridian_sim::{Fault, Shape};
use meridian_time::Span;

use crate::bank::{Bank, ms};

/// Each region is told so at a different moment, so no two clocks ask their servers together.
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
    assert!(serves_after_a_step_within(ms(2_000)), "the clocks wait for each other");
}

/// Node 2 is dead, and neither of the others may ask its servers for 8 s.
fn limited_beside_a_dead_node() -> Bank {
    let mut bank = Bank::open(Shape { stock_masters: true, ..Shape::default() }, None).unwrap();
    bank.kill([2]);
    (0..2).for_each(|node| bank.world.send_rate_kisses(node));
    bank.world.run_for(ms(2_000)).unwrap();
    bank
}

#[test]
fn a_pause_beside_a_dead_node_stops_no_clock_whose_servers_limit_the_rate() {
    for asked in 0..2 {
        let mut bank = limited_beside_a_dead_node();
        for length in [600, 3_000, 450].map(ms) {
            bank.world.inject(Fault::Pause { node: 1, length });
            bank.world.run_for(length).unwrap();
            let told = bank.try_for(ms(300), asked, &Request::Now).unwrap();
            assert!(told.is_some(), "the clocks wait for their servers after {length}");
        }
    }
}

#[test]
fn a_restart_beside_a_dead_node_stops_no_clock_whose_servers_limit_the_rate() {
    let mut bank = limited_beside_a_dead_node();
    bank.restart_processes([1]).unwrap();
    let told = bank.try_for(ms(2_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for their servers");
}
