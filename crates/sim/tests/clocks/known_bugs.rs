//! Faults of time that are still open. Each test asserts what should happen.

use meridian_model::Request;
use meridian_sim::{Fault, Loss};

use crate::bank::{Bank, ms};
use crate::support::last_time_told;

/// Nodes 0 and 1 are most of the group, and so their own support. Once they are drained, the other
/// three are all the nodes that there are. Had those rebooted, they would also wait for a write-off.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_draining_two_missing_machines_that_held_half_a_group_forgets_a_time() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.end_processes(2..5);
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

/// Nodes 0, 3 and 4 are most of the cluster. Node 3 is the only one of them in the quorum, and has no
/// replica that would doubt its disk.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_a_node_without_replicas_completes_a_quorum_from_an_old_disk() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.world.inject(Fault::BackUp { node: 3 });
    bank.end_processes(1..3);
    let said = last_time_told(&mut bank, 3, ms(80_000)).unwrap();
    bank.kill([0, 3, 4]);
    bank.step(ms(-70_000));
    for (node, loss) in [(1, Loss::Unsynced), (2, Loss::Unsynced), (3, Loss::SinceBackup)] {
        bank.world.inject(Fault::Start { node, loss });
    }
    bank.world.run_for(ms(10)).unwrap();
    let told = bank.try_for(ms(65_000), 1, &Request::Now).unwrap();
    assert!(told.is_none() || told > said, "time goes back");
}

/// Nodes 0 and 4 tell the time while the others are paused. They share no group, so node 0's replica recovers
/// from an old disk without node 4, and learns nothing of that time.
#[test]
#[should_panic(expected = "time goes back")]
fn known_bug_an_old_disk_whose_replicas_need_no_missing_node_begins_a_line() {
    let mut bank = Bank::with_two_spare_nodes(None).unwrap();
    bank.world.inject(Fault::BackUp { node: 0 });
    bank.part(&[0, 4], &[1, 2, 3], ms(7_500));
    (1..4).for_each(|node| bank.world.inject(Fault::Pause { node, length: ms(8_000) }));
    let said = last_time_told(&mut bank, 0, ms(7_000)).unwrap();
    bank.kill([0, 4]);
    bank.step(ms(-20_000));
    bank.world.inject(Fault::Start { node: 0, loss: Loss::SinceBackup });
    bank.world.run_for(ms(2_000)).unwrap();
    let told = bank.try_for(ms(65_000), 1, &Request::Now).unwrap();
    assert!(told.is_none() || told > said, "time goes back");
}

/// No node is a sponsor, so they wait for the retired one.
#[test]
#[should_panic(expected = "the clocks wait for a retired node")]
fn known_bug_a_step_beside_a_lost_disk_stops_the_clocks_once_a_node_has_been_retired() {
    let tells = crate::old_disks::tells_the_time_after_a_step_beside_a_lost_disk(true).unwrap();
    assert!(tells, "the clocks wait for a retired node");
}
