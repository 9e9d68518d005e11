//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Loss};

use crate::bank::{Bank, ms};
use crate::support::{before_the_successors, last_time_told, outlasts_its_sponsor};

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

/// Node 3 is the first successor. On an empty disk it says that it has met neither of the others.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_a_successor_that_loses_its_disk_forgets_whom_it_let_in() {
    let is_in_order = |loss| {
        let mut bank = before_the_successors(1).unwrap();
        bank.kill(3..6);
        bank.world.inject(Fault::Mend);
        bank.world.inject(Fault::Start { node: 3, loss: Loss::Unsynced });
        bank.world.run_for(ms(5_000)).unwrap();
        outlasts_its_sponsor(bank, 3, Fault::Crash { node: 3, loss, length: ms(1) }).unwrap()
    };
    assert!(is_in_order(Loss::Unsynced));
    assert!(is_in_order(Loss::Everything), "time goes back");
}

/// Nodes 0 and 1 remember the time, but are retired, so nobody waits for them.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_a_retired_founder_on_an_empty_disk_lets_successors_in_too_low() {
    let mut bank = before_the_successors(1).unwrap();
    bank.kill(3..6);
    bank.world.inject(Fault::Mend);
    let said = last_time_told(&mut bank, 0, ms(30_000)).unwrap();
    bank.kill(0..3);
    bank.step(ms(-20_000));
    bank.world.inject(Fault::Start { node: 2, loss: Loss::Everything });
    (3..6).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.world.run_for(ms(10)).unwrap();
    let told = bank.try_for(ms(25_000), 3, &Request::Now).unwrap();
    assert!(told.is_none() || told > said, "time goes back");
}

/// Node 0 establishes the file by which nodes 2 and 3 are support, and is then restored with the one before.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_a_node_that_is_restored_with_its_old_file_completes_a_quorum_that_missed_the_new() {
    let (mut bank, length) = (Bank::with_two_spare_nodes(None).unwrap(), ms(600_000));
    bank.world.inject(Fault::BackUp { node: 0 });
    bank.kill([1, 4]);
    [1, 4].into_iter().for_each(|node| bank.world.inject(Fault::StaleFile { node, length }));
    bank.world.inject(Fault::Pin { group: 0, node: 3 });
    bank.world.run_for(ms(6_000)).unwrap();
    bank.kill([0]);
    let said = last_time_told(&mut bank, 3, ms(80_000)).unwrap();
    bank.kill([2, 3]);
    bank.step(ms(-70_000));
    bank.world.inject(Fault::FileFromBackup { node: 0, number: 0, length });
    for (node, loss) in [(0, Loss::SinceBackup), (1, Loss::Unsynced), (4, Loss::Unsynced)] {
        bank.world.inject(Fault::Start { node, loss });
    }
    bank.world.run_for(ms(10)).unwrap();
    let told = bank.try_for(ms(65_000), 1, &Request::Now).unwrap();
    assert!(told.is_none() || told > said, "time goes back");
}
