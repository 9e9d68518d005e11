//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Shape};

use crate::bank::{Bank, ms};

/// No node is a sponsor, so they wait for the retired one.
#[test]
#[should_panic(expected = "the clocks wait for a retired node")]
fn known_bug_a_step_beside_a_lost_disk_stops_the_clocks_once_a_node_has_been_retired() {
    let tells = crate::old_disks::tells_the_time_after_a_step_beside_a_lost_disk(true).unwrap();
    assert!(tells, "the clocks wait for a retired node");
}

/// The same wait, from a step back that no node sees. All three run, and the next step does not end it.
#[test]
#[should_panic(expected = "the pause after a step is too long")]
fn known_bug_a_step_beside_a_lost_disk_and_a_pause_outlasts_the_next_step() {
    let tells = crate::pauses::tells_the_time_after_a_step_that_all_missed(true).unwrap();
    assert!(tells, "the pause after a step is too long");
}

/// The clocks serve again within their second, but the groups have yet to elect.
#[test]
#[should_panic(expected = "payments wait for over a second")]
fn known_bug_a_step_under_stock_servers_holds_payments_for_over_a_second() {
    let shape = Shape { regions: 3, nodes: 6, groups: 6, wan_delay: ms(30), ..Shape::default() };
    let mut bank = Bank::open(Shape { stock_masters: true, ..shape }, None).unwrap();
    bank.kill([5]);
    bank.world.run_for(ms(9_000)).unwrap();
    bank.step(ms(2_000));
    let wait = crate::pauses::longest_wait(&mut bank, ms(4_000)).unwrap();
    assert!(wait <= ms(3_000), "they have stopped");
    assert!(wait <= ms(1_000), "payments wait for over a second: {wait}");
}

/// Every active node is up, and they agree. But the two could have been only cut off, and have told a time by themselves.
#[test]
#[should_panic(expected = "the clocks wait for the replaced machines")]
fn known_bug_a_step_after_two_dead_machines_were_replaced_stops_the_clocks() {
    let (mut bank, _) = crate::retiring::after_a_step_since_two_were_replaced(false).unwrap();
    let told = bank.try_for(ms(65_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the replaced machines");
}

/// Under stock servers, three active nodes are on two machines and a retired one still runs. The sources step four times.
#[test]
#[should_panic(expected = "the retired node tells the time late")]
fn known_bug_a_retired_node_tells_the_time_late_after_a_step() {
    let shape = Shape { nodes: 4, on_one_machine: 2, groups: 2, liars: 1, ..Shape::default() };
    let shape = Shape { stock_masters: true, clock_width: ms(12), ..shape };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.world.inject(Fault::Retire { node: 2 });
    for offset in [157, 0, -245, 0].map(ms) {
        bank.world.run_for(ms(6_500)).unwrap();
        bank.world.inject(Fault::StepSources { offset, within: ms(275) });
    }
    bank.world.run_for(ms(1_000)).unwrap();
    let asked_at = bank.world.now();
    bank.insist(2, &Request::Now).unwrap();
    let wait = bank.world.now() - asked_at;
    assert!(wait < ms(500), "the retired node tells the time late, by {wait}");
}
