//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Loss};

use crate::bank::{Bank, ms};

/// Nodes 0 and 1 are most of the group, and so their own support. Once they are drained, the other
/// three are all the nodes that there are.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_draining_two_missing_machines_that_held_half_a_group_forgets_a_time() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.kill(2..5);
    bank.world.run_for(ms(80_000)).unwrap();
    let said = bank.insist(0, &Request::Now).unwrap();
    bank.kill(0..2);
    bank.step(ms(-70_000));
    (2..5).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.world.run_for(ms(10)).unwrap();
    assert_eq!(bank.try_for(ms(20_000), 2, &Request::Now).unwrap(), None);
    (0..2).for_each(|node| bank.world.inject(Fault::Retire { node }));
    let told = bank.try_for(ms(5_000), 2, &Request::Now).unwrap();
    assert!(told.is_none_or(|it| it > said), "time goes back");
}
