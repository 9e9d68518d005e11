//! The machines that told the last time are missing, and the rest may be on old disks. Order rests on the masters alone.
//! Most stories end with a step of all sources far back.

use meridian_engine::{Damage, Role};
use meridian_model::*;
use meridian_sim::{Fault, Loss, Shape, Violation};
use meridian_time::Timestamp;

use crate::bank::{Bank, ms};
use crate::isolated_minority::{before_the_successors, outlasts_its_first_contact};

/// `node` serves above what was said while `missing` are down, and so do those once they are back.
#[track_caller]
fn goes_on_without(
    mut bank: Bank,
    node: NodeId,
    missing: &[NodeId],
    said: Option<Timestamp>,
) -> Result<(), Violation> {
    bank.assert_goes_on(node, said);
    for &node in missing {
        bank.world.inject(Fault::Start { node, loss: Loss::Unsynced });
        bank.assert_goes_on(node, said);
    }
    Ok(())
}

/// Nodes 0 and 1 tell the time while node 2 is down, whose mark proves its own disk. The second lanes have no replica.
#[test]
fn a_node_on_an_old_or_empty_disk_forgets_no_time_beside_a_missing_one() -> Result<(), Violation> {
    for loss in [Loss::SinceBackup, Loss::Everything] {
        let mut bank = Bank::open(Shape { groups: 1, lanes: 2, ..Shape::default() }, None)?;
        bank.world.inject(Fault::BackUp { node: 0 });
        bank.end_processes([2]);
        let said = bank.last_time_told(0, ms(80_000))?;
        bank.kill([0, 1]);
        bank.step(ms(-70_000));
        bank.world.inject(Fault::Start { node: 0, loss });
        bank.world.inject(Fault::Start { node: 2, loss: Loss::Unsynced });
        goes_on_without(bank, 2, &[1], said)?;
    }
    Ok(())
}

/// Node 0 takes a new file, and is then restored with the one before, which nodes 1 and 4 still have.
#[test]
fn a_node_that_is_restored_with_its_old_file_forgets_no_time() -> Result<(), Violation> {
    let (mut bank, length) = (Bank::with_two_spare_nodes(None)?, ms(600_000));
    bank.world.inject(Fault::BackUp { node: 0 });
    bank.kill([1, 4]);
    [1, 4].into_iter().for_each(|node| bank.world.inject(Fault::StaleFile { node, length }));
    bank.world.inject(Fault::Pin { group: 0, node: 3 });
    bank.world.run_for(ms(6_000))?;
    bank.kill([0]);
    let said = bank.last_time_told(3, ms(80_000))?;
    bank.kill([2, 3]);
    bank.step(ms(-70_000));
    bank.world.inject(Fault::FileFromBackup { node: 0, number: 0, length });
    for (node, loss) in [(0, Loss::SinceBackup), (1, Loss::Unsynced), (4, Loss::Unsynced)] {
        bank.world.inject(Fault::Start { node, loss });
    }
    bank.assert_goes_on(1, said);
    Ok(())
}

/// Nodes 0 and 1 told the time, and are retired.
#[test]
fn successors_forget_no_time_beside_a_retired_founder_on_an_old_or_empty_disk()
-> Result<(), Violation> {
    for loss in [Loss::Everything, Loss::SinceBackup] {
        let mut bank = before_the_successors(1)?;
        bank.kill(3..6);
        bank.world.inject(Fault::Mend);
        bank.world.inject(Fault::BackUp { node: 2 });
        let said = bank.last_time_told(0, ms(80_000))?;
        bank.kill(0..3);
        // A frame that was still on its way would tell the next start that time.
        bank.world.run_for(ms(10))?;
        bank.step(ms(-70_000));
        bank.world.inject(Fault::Start { node: 2, loss });
        (3..6).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
        goes_on_without(bank, 3, &[0, 1], said)?;
    }
    Ok(())
}

#[test]
fn a_first_successor_that_loses_its_disk_forgets_no_time() -> Result<(), Violation> {
    for loss in [Loss::Unsynced, Loss::Everything] {
        let mut bank = before_the_successors(1)?;
        bank.kill(3..6);
        bank.world.inject(Fault::Mend);
        bank.world.inject(Fault::Start { node: 3, loss: Loss::Unsynced });
        bank.world.run_for(ms(5_000))?;
        let crash = Fault::Crash { node: 3, loss, length: ms(1) };
        assert!(outlasts_its_first_contact(bank, 3, crash)?, "time goes back: {loss:?}");
    }
    Ok(())
}

/// Nodes 0 and 1 are most of the group. Once they are drained, the other three are all the nodes that there are.
#[test]
fn draining_two_missing_machines_forgets_no_time_while_no_replica_has_recovered()
-> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.kill(2..5);
    bank.world.run_for(ms(80_000))?;
    let said = bank.insist(0, &Request::Now)?;
    bank.kill(0..2);
    bank.step(ms(-70_000));
    (2..5).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    (0..2).for_each(|node| bank.world.inject(Fault::Retire { node }));
    goes_on_without(bank, 2, &[0, 1], Some(said))
}

/// Node 4 is dead, and node 3 has rebooted, lost its disk or had a replica damaged. That stops the groups that
/// they share. No step and no restart of processes stops the others.
#[test]
fn a_group_that_has_stopped_does_not_stop_the_others_at_the_next_step_or_restart()
-> Result<(), Violation> {
    for harm in ["reboot", "empty", "damage"] {
        let mut bank =
            Bank::open(Shape { nodes: 5, groups: 5, lanes: 2, ..Shape::default() }, None)?;
        let lost = |it: &GroupPlacement| it.wanted.iter().filter(|&&node| node > 2).count();
        let with = |n| bank.world.topology().placement.iter().position(|it| lost(it) == n).unwrap();
        let (stopped, well) = (with(2) as GroupId, with(1) as GroupId);
        bank.kill([4]);
        bank.world.inject(match harm {
            "reboot" => Fault::Crash { node: 3, loss: Loss::Unsynced, length: ms(1) },
            "empty" => Fault::Crash { node: 3, loss: Loss::Everything, length: ms(1) },
            _ => Fault::Rot { node: 3, group: stopped, damage: Damage::Log, ticks: 1 },
        });
        // The rot picks an entry at random, and spares an empty one.
        for _ in 0..20 {
            if harm == "damage" && !bank.world.coverage().contains_key("store: rotten entries") {
                bank.world.inject(Fault::Rot {
                    node: 3,
                    group: stopped,
                    damage: Damage::Log,
                    ticks: 1,
                });
            }
        }
        for (offset, restarted) in [(-1_000, 0..0), (-1_000, 0..4), (500, 0..0), (0, 0..4)] {
            bank.world.run_for(ms(10_000))?;
            let paid = bank.insist(0, &bank.payment_in(well))?;
            bank.step(ms(offset));
            bank.restart_processes_in_turn(restarted)?;
            bank.world.run_for(ms(300))?;
            let next = bank.try_for(ms(5_000), 0, &bank.payment_in(well))?;
            assert!(next > Some(paid), "all groups stop: {harm}, {offset}");
        }
        assert_eq!(bank.try_for(ms(1_000), 0, &bank.payment_in(stopped))?, None);
    }
    Ok(())
}

/// The group is idle, so the backup has all of the log, and the mark proves it. Only its saved time is old.
#[test]
fn a_backup_of_an_idle_node_that_is_put_back_without_a_reboot_forgets_no_time()
-> Result<(), Violation> {
    // A drop would be an entry that the backup lacks.
    let limits = meridian_engine::Limits { drop_after: ms(1_000_000), ..Default::default() };
    let (said, told) = put_back_an_idle_node(limits)?;
    assert!(said.is_some() && told > said, "time goes back: {told:?} after {said:?}");
    Ok(())
}

#[test]
fn a_backup_of_an_idle_node_forgets_no_time_when_voters_are_dropped() -> Result<(), Violation> {
    let (said, told) = put_back_an_idle_node(Default::default())?;
    assert!(said.is_some() && told > said, "{told:?} after {said:?}");
    Ok(())
}

/// Returns the times that were told before and after.
fn put_back_an_idle_node(
    limits: meridian_engine::Limits,
) -> Result<(Option<Timestamp>, Option<Timestamp>), Violation> {
    let mut bank =
        Bank::open(Shape { groups: 1, real_store: true, limits, ..Shape::default() }, None)?;
    // With room, even an idle group would log the time.
    (0..3).for_each(|node| bank.world.set_disk_room(node, meridian_engine::Room::Low));
    bank.end_processes([2]);
    bank.world.run_for(ms(5_000))?;
    bank.world.inject(Fault::BackUp { node: 0 });
    let said = bank.last_time_told(0, ms(80_000))?;
    bank.kill([1]);
    bank.end_processes([0]);
    bank.step(ms(-70_000));
    bank.world.inject(Fault::Start { node: 0, loss: Loss::SinceBackup });
    bank.world.inject(Fault::Start { node: 2, loss: Loss::Unsynced });
    bank.world.run_for(ms(10))?;
    let told = bank.try_for(ms(3_000), 2, &Request::Now)?;
    Ok((said, told))
}

/// Nodes 0, 3 and 4 are most of the cluster. Only node 3 returns, and has no replica that would doubt its disk.
#[test]
fn a_node_without_replicas_forgets_no_time_with_an_old_disk() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.world.inject(Fault::BackUp { node: 3 });
    bank.end_processes(1..3);
    let said = bank.last_time_told(3, ms(80_000))?;
    bank.kill([0, 3, 4]);
    bank.step(ms(-70_000));
    for (node, loss) in [(1, Loss::Unsynced), (2, Loss::Unsynced), (3, Loss::SinceBackup)] {
        bank.world.inject(Fault::Start { node, loss });
    }
    goes_on_without(bank, 1, &[0, 4], said)
}

/// A dead node is replaced, and the file is left to spread by itself, so the power is cut before every node has it.
fn tells_the_time_after_a_power_cut_while_files_spread(has_missed_both: bool) -> bool {
    let shape = Shape { nodes: 4, groups: 12, lanes: 2, ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.kill([0]);
    for node in (2..4).filter(|_| has_missed_both) {
        bank.world.inject(Fault::StaleFile { node, length: ms(1_100) });
    }
    bank.world.inject(Fault::AddNode { region: 0 });
    bank.part(&[4], &[1, 2, 3], ms(1_001));
    bank.world.inject(Fault::Retire { node: 0 });
    bank.world.run_for(ms(1_000)).unwrap();
    bank.restart(1..4).unwrap();
    (1..5).filter(|_| has_missed_both).for_each(|node| bank.world.inject(Fault::CopyFile { node }));
    bank.try_for(ms(30_000), 3, &Request::Now).unwrap().is_some()
}

#[test]
fn a_power_cut_before_all_have_heard_of_a_retirement_stops_no_clock() {
    assert!(tells_the_time_after_a_power_cut_while_files_spread(false));
}

#[test]
fn a_power_cut_before_two_have_heard_of_a_replacement_stops_no_clock() {
    assert!(tells_the_time_after_a_power_cut_while_files_spread(true), "all groups stop");
}

/// Nodes 0 and 4 tell the time while the others are paused. They share no group, so node 0's replica recovers
/// from an old disk without node 4, and learns nothing of that time.
#[test]
fn an_old_disk_whose_replicas_need_no_missing_node_forgets_no_time() -> Result<(), Violation> {
    for is_drained in [false, true] {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        bank.world.inject(Fault::BackUp { node: 0 });
        bank.part(&[0, 4], &[1, 2, 3], ms(7_500));
        (1..4).for_each(|node| bank.world.inject(Fault::Pause { node, length: ms(8_000) }));
        let said = bank.last_time_told(0, ms(7_000))?;
        bank.kill([0, 4]);
        bank.step(ms(-20_000));
        bank.world.inject(Fault::Start { node: 0, loss: Loss::SinceBackup });
        bank.world.run_for(ms(2_000))?;
        if is_drained {
            bank.world.inject(Fault::Retire { node: 4 });
        }
        let told = bank.try_for(ms(3_000), 1, &Request::Now)?;
        assert!(said.is_some() && told > said, "time goes back: {told:?} after {said:?}");
    }
    Ok(())
}

/// Nodes 0 and 1 are most of the group. Once they are drained, the other three are all
/// the nodes that there are. Their marks prove their disks, before and after a second restart.
pub fn after_draining_two_that_told_the_time() -> Result<(Bank, Timestamp), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.end_processes(2..5);
    bank.world.run_for(ms(80_000))?;
    let said = bank.insist(0, &Request::Now)?;
    bank.kill(0..2);
    bank.step(ms(-70_000));
    (2..5).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.world.run_for(ms(10))?;
    assert!(bank.last_time_told(2, ms(20_000))? > Some(said));
    (0..2).for_each(|node| bank.world.inject(Fault::Retire { node }));
    let said = bank.last_time_told(2, ms(5_000))?.expect("the three serve");
    bank.restart_processes(2..5)?;
    Ok((bank, said))
}

#[test]
fn draining_two_missing_machines_that_held_half_a_group_forgets_no_time() -> Result<(), Violation> {
    let (bank, said) = after_draining_two_that_told_the_time()?;
    goes_on_without(bank, 2, &[0, 1], Some(said))
}

/// Nodes 0 and 1 are most of the group. They are cut off, and never hear that some of
/// them are drained. The other three serve by the new file.
fn with_two_cut_off(drained: &[NodeId]) -> Result<Bank, Violation> {
    let (mut bank, length) = (Bank::with_two_spare_nodes(None)?, ms(85_000));
    bank.part(&[0, 1], &[2, 3, 4], length);
    (0..2).for_each(|node| bank.world.inject(Fault::StaleFile { node, length }));
    drained.iter().for_each(|&node| bank.world.inject(Fault::Retire { node }));
    bank.world.run_for(ms(5_000)).map(|()| bank)
}

#[test]
fn machines_that_are_drained_while_cut_off_tell_no_time_that_is_forgotten() -> Result<(), Violation>
{
    for drained in [&[0, 1][..], &[0]] {
        let mut bank = with_two_cut_off(drained)?;
        bank.end_processes(2..5);
        let said = bank.last_time_told(0, ms(79_000))?;
        bank.kill(0..2);
        bank.step(ms(-70_000));
        (2..5).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
        goes_on_without(bank, 2, &[0, 1], said)?;
    }
    Ok(())
}

#[test]
fn no_restart_waits_for_machines_that_have_since_heard_of_their_drain() -> Result<(), Violation> {
    let mut bank = with_two_cut_off(&[0, 1])?;
    bank.world.run_for(ms(90_000))?;
    bank.kill(0..2);
    bank.restart(2..5)?;
    assert!(bank.try_for(ms(5_000), 2, &Request::Now)?.is_some());
    Ok(())
}

/// Node 3 has no replica. With node 2 it is half of the cluster.
#[test]
fn a_node_without_replicas_serves_on_any_disk_beside_a_dead_one() -> Result<(), Violation> {
    for loss in [Loss::Unsynced, Loss::Everything] {
        let shape = Shape { nodes: 4, groups: 1, lanes: 2, ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        bank.kill([2]);
        bank.world.inject(Fault::Crash { node: 3, loss, length: ms(1) });
        bank.restart_processes(0..2)?;
        assert!(bank.try_for(ms(1_000), 0, &Request::Now)?.is_some());
        // The two voters restarted together, so neither has backed the other.
        bank.world.run_for(ms(6_000))?;
        bank.world.inject(Fault::WriteOff { groups: vec![0], lost: vec![2] });
        bank.insist(3, &bank.payment(1, 2))?;
    }
    Ok(())
}

/// Node 0 is dead, and its successor has yet to take its place in any group. So each lane of the others has a
/// replica that waits for it. They have others too, which recover.
#[test]
fn a_power_cut_during_a_drain_stops_only_the_groups_that_are_held() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 4, groups: 12, lanes: 2, ..Shape::default() }, None)?;
    bank.kill([0]);
    bank.world.inject(Fault::AddNode { region: 0 });
    bank.part(&[4], &[1, 2, 3], ms(1_001));
    bank.world.inject(Fault::Retire { node: 0 });
    // Left to itself, the file takes up to 4 s to reach a node, and the drain might not have begun.
    (1..4).for_each(|node| bank.world.inject(Fault::CopyFile { node }));
    bank.world.run_for(ms(1_000))?;
    bank.restart(1..4)?;
    assert!(bank.try_for(ms(30_000), 3, &Request::Now)?.is_some(), "all groups stop");
    bank.world.run_for(ms(10_000))?;
    for node in 1..4 {
        assert!(bank.world.replicas_on(node).iter().any(|it| it.role == Role::Recovering));
    }
    let led = (0..12).filter(|&group| bank.world.leader_of(group).is_some()).count();
    assert!((1..12).contains(&led), "{led} groups are led");
    Ok(())
}

/// Nodes 0 and 4 tell the time while the others are paused. Node 0 is put back with its counter set forward,
/// and hears no peer until the sources have stepped back.
#[test]
fn a_restored_machine_whose_counter_is_set_forward_forgets_no_time() -> Result<(), Violation> {
    let open = || Bank::with_two_spare_nodes(None);
    let (mut bank, copy) = (open()?, open()?);
    bank.world.take_snapshot_from(0, copy.world);
    bank.part(&[0, 4], &[1, 2, 3], ms(9_500));
    (1..4).for_each(|node| bank.world.inject(Fault::Pause { node, length: ms(10_000) }));
    let said = bank.last_time_told(0, ms(7_000))?;
    bank.kill([4]);
    bank.world.run_for(ms(50))?;
    let counter = bank.world.counter(0);
    bank.world.inject(Fault::Revert { node: 0 });
    let by = counter - bank.world.counter(0);
    bank.world.inject(Fault::Jump { node: 0, by });
    bank.world.run_for(ms(1_000))?;
    bank.step(ms(-20_000));
    bank.world.run_for(ms(3_000))?;
    let told = bank.try_for(ms(3_000), 1, &Request::Now)?;
    assert!(said.is_some() && told > said, "time goes back: {told:?} after {said:?}");
    Ok(())
}

/// As in `draining_two_missing_machines_forgets…`, but each of the three has replicas and a saved time.
#[test]
fn three_rebooted_nodes_with_replicas_forget_no_time_that_two_drained_ones_told()
-> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 5, groups: 5, ..Shape::default() }, None)?;
    bank.kill(2..5);
    bank.world.run_for(ms(80_000))?;
    let said = bank.insist(0, &Request::Now)?;
    bank.kill(0..2);
    bank.step(ms(-70_000));
    (2..5).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    (0..2).for_each(|node| bank.world.inject(Fault::Retire { node }));
    goes_on_without(bank, 2, &[0, 1], Some(said))
}

/// Node 1 comes back empty across a step. The other two have lost nothing, and wait for no retired node.
#[test]
fn a_step_beside_a_lost_disk_stops_neither_the_clocks_nor_the_groups() -> Result<(), Violation> {
    for has_retired in [false, true] {
        let mut bank = Bank::open(Shape::default(), None)?;
        if has_retired {
            bank.world.inject(Fault::AddNode { region: 0 });
            bank.world.inject(Fault::Retire { node: 2 });
            bank.world.run_for(ms(30_000))?;
            bank.kill([2]);
        }
        bank.kill([1]);
        // A reboot sets the counter back.
        bank.world.inject(Fault::Jump { node: 1, by: ms(-5_000) });
        bank.step(ms(216));
        bank.world.run_for(ms(2_000))?;
        bank.start_empty([1]);
        bank.world.run_for(ms(10))?;
        let told = bank.try_for(ms(70_000), 0, &Request::Now)?;
        assert!(told.is_some(), "the clocks wait for a retired node");
        assert!(bank.try_for(ms(10_000), 0, &bank.payment(1, 2))? > told);
    }
    Ok(())
}

/// As in `an_old_disk_whose_replicas…`, but node 4 comes back. Its proof is a little below the last answer, and
/// is heard when the sources are between the two.
#[test]
fn an_old_disk_that_hears_a_proof_late_is_above_what_was_told_beyond_it() -> Result<(), Violation> {
    for early in [300, 500, 700] {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        bank.world.inject(Fault::BackUp { node: 0 });
        bank.part(&[0, 4], &[1, 2, 3], ms(7_500));
        (1..4).for_each(|node| bank.world.inject(Fault::Pause { node, length: ms(8_000) }));
        bank.last_time_told(0, ms(6_000))?;
        bank.world.inject(Fault::SlowDisk { node: 4, length: ms(900) });
        bank.world.run_for(ms(800))?;
        let said = bank.try_for(ms(1), 0, &Request::Now)?;
        bank.kill([0, 4]);
        bank.step(ms(-10_000));
        bank.world.inject(Fault::Start { node: 0, loss: Loss::SinceBackup });
        bank.world.run_for(ms(3_000))?;
        bank.part(&[4], &[0, 1, 2, 3], ms(7_000 - early));
        bank.world.inject(Fault::Start { node: 4, loss: Loss::Unsynced });
        let told = bank.try_for(ms(15_000), 1, &Request::Now)?;
        assert!(said.is_some() && told > said, "time goes back: {told:?} after {said:?}");
    }
    Ok(())
}

/// One node or one region dies, and is replaced.
/// Voters that restart together do not back each other, so their groups do need a write-off.
#[test]
fn the_clocks_need_no_operator_after_restarts_around_the_replacement_of_the_dead()
-> Result<(), Violation> {
    for (regions, nodes, dead) in [(1, 3, &[2][..]), (1, 5, &[2]), (3, 6, &[2, 5])] {
        for (restarts_first, gap) in [(false, 10), (true, 10), (false, 3_000), (true, 3_000)] {
            let mut bank = Bank::open(Shape { regions, nodes, ..Shape::default() }, None)?;
            let live = Vec::from_iter((0..nodes).filter(|it| !dead.contains(it)));
            bank.kill(dead.iter().copied());
            bank.restart_processes(live.iter().copied().filter(|_| restarts_first))?;
            for &node in dead {
                bank.world.inject(Fault::AddNode { region: node % regions });
                bank.world.inject(Fault::Retire { node });
            }
            bank.world.run_for(ms(gap))?;
            bank.restart_processes(live.iter().copied())?;
            let told = bank.try_for(ms(5_000), 0, &Request::Now)?;
            assert!(told.is_some(), "{nodes} nodes, {restarts_first}, {gap} ms");
            for _ in live {
                bank.world.run_for(ms(3_000))?;
                bank.world.inject(Fault::WriteOff { groups: vec![], lost: dead.to_vec() });
            }
            let paid = bank.try_for(ms(5_000), 0, &bank.payment(1, 2))?;
            assert!(paid > told, "after the write-off");
            bank.world.run_for(ms(10_000))?;
            bank.restart(bank.world.node_ids().filter(|it| !dead.contains(it)))?;
            assert!(bank.try_for(ms(30_000), 0, &bank.payment(1, 2))? > paid, "after a power cut");
        }
    }
    Ok(())
}
