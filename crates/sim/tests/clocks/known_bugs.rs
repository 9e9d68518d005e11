//! Stops of the clocks that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Shape};

use crate::bank::{Bank, ms};

/// The two could have been only cut off, and have told a time from which the sources have stepped back.
#[test]
#[should_panic(expected = "the clocks wait for the replaced machines")]
fn known_bug_a_restart_of_all_after_two_dead_machines_were_replaced_stops_the_clocks() {
    let (mut bank, _) = crate::retiring::after_a_step_since_two_were_replaced(false).unwrap();
    bank.restart_processes([0, 1, 4, 5]).unwrap();
    let told = bank.try_for(ms(65_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the replaced machines");
}

/// The silent one may have let them in.
#[test]
#[should_panic(expected = "the clocks wait for the successors")]
fn known_bug_a_drain_before_the_successors_start_stops_the_clocks_beside_a_silent_node() {
    let mut bank = crate::isolated_minority::before_the_successors(1).unwrap();
    bank.insist(0, &Request::Now).unwrap();
    bank.kill([2]);
    bank.world.run_for(ms(5_000)).unwrap();
    let told = bank.try_for(ms(65_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the successors");
}

/// They have closed the first file, so the successor's empty disk counts as a lost one.
#[test]
#[should_panic(expected = "the clocks wait for the retired node")]
fn known_bug_under_real_servers_restarts_between_an_addition_and_a_drain_stop_the_clocks() {
    let mut bank = Bank::open(Shape { stock_masters: true, ..Shape::default() }, None).unwrap();
    bank.kill([2]);
    bank.world.inject(Fault::AddNode { region: 0 });
    bank.part(&[3], &[0, 1], ms(6_000));
    bank.world.run_for(ms(5_900)).unwrap();
    bank.world.inject(Fault::Retire { node: 2 });
    bank.restart_processes(0..2).unwrap();
    let told = bank.try_for(ms(65_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the retired node");
}

/// Until it is revoked, the retired machine could be serving a new line with the dead one.
#[test]
#[should_panic(expected = "the clocks wait for their servers")]
fn known_bug_a_pause_beside_a_dead_and_a_retired_node_stops_clocks_whose_servers_limit_the_rate() {
    let shape = Shape { nodes: 4, stock_masters: true, ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.world.inject(Fault::Retire { node: 3 });
    bank.world.run_for(ms(20_000)).unwrap();
    bank.kill([2, 3]);
    (0..2).for_each(|node| bank.world.send_rate_kisses(node));
    bank.world.run_for(ms(2_000)).unwrap();
    bank.world.inject(Fault::Pause { node: 1, length: ms(600) });
    bank.world.run_for(ms(600)).unwrap();
    let told = bank.try_for(ms(2_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for their servers");
}
