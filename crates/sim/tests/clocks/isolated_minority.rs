//! A few machines serve by themselves, and the rest later go on without them, above all that they have told.

use std::ops::Range;

use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

/// Only nodes 3 and 4 run, and they tell the time for 80 s. They stop, the sources
/// step far back, and the other three start.
#[test]
fn a_time_that_only_two_missing_machines_told_is_not_forgotten() -> Result<(), Violation> {
    // With hung disks the three go on agreeing, but will not remember that.
    for disks_hang in [false, true] {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        for node in 0..3 {
            bank.world.inject(match disks_hang {
                true => Fault::SlowDisk { node, length: ms(81_000) },
                false => Fault::Crash { node, loss: Loss::Unsynced, length: Span::MAX },
            });
        }
        let said = bank.last_time_told(3, ms(80_000))?;
        bank.kill(if disks_hang { 0..5 } else { 3..5 });
        bank.step(ms(-70_000));
        (0..3).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
        bank.write_off(&[3, 4])?;
        let told = bank.try_for(ms(3_000), 0, &Request::Now)?;
        assert!(said.is_some() && told > said, "{disks_hang}: {told:?} after {said:?}");
    }
    Ok(())
}

/// Nodes 3 and 4 are cut off, and hear their masters only for one second, in which a step forward is
/// undone. That renews their holdover, and the others miss just that second.
#[test]
fn a_brief_return_to_the_old_line_leaves_one_time() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.part(&[0, 1, 2], &[3, 4], ms(600_000));
    for (offset, deaf, length) in [(2_000, 3..5, 30_000), (0, 0..3, 1_000), (2_000, 3..5, 29_000)] {
        step_unheard(&mut bank, offset, deaf, length)?;
    }
    let said = bank.insist(0, &Request::Now)?;
    assert!(bank.insist_across_cut(3, &Request::Now)? > said);
    Ok(())
}

/// The same, but node 2 reaches both sides and hears the return too. Later it is deaf with nodes 3 and 4.
#[test]
fn a_node_that_reaches_both_sides_of_a_cut_leaves_one_time() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.part(&[0, 1], &[3, 4], ms(600_000));
    step_unheard(&mut bank, 2_000, 3..5, 5_000)?;
    step_unheard(&mut bank, 0, 0..2, 12_000)?;
    step_unheard(&mut bank, 2_000, 2..5, 37_000)?;
    bank.try_for(ms(1), 3, &Request::Now)?;
    bank.part(&[2], &[3, 4], ms(600_000));
    step_unheard(&mut bank, 2_000, 3..5, 4_000)?;
    let said = bank.try_for(ms(1), 0, &Request::Now)?;
    let told = bank.try_for(ms(1), 3, &Request::Now)?;
    assert!(said.is_some() && told.is_none_or(|it| Some(it) > said), "two lines are served");
    assert!(Some(bank.insist_across_cut(3, &Request::Now)?) > said);
    bank.world.judge_timing()?;
    Ok(())
}

/// The sources are at `offset` for `length`, and `deaf` hear none of that.
fn step_unheard(
    bank: &mut Bank,
    offset: i64,
    deaf: Range<NodeId>,
    length: i64,
) -> Result<(), Violation> {
    for node in deaf {
        bank.world.inject(Fault::SlowTime { node, lag: ms(600_000), length: ms(length + 200) });
    }
    bank.world.run_for(ms(100))?;
    bank.step(ms(offset));
    bank.world.run_for(ms(length - 100))
}

#[test]
fn two_machines_that_hear_their_masters_serve_by_themselves_and_in_order() -> Result<(), Violation>
{
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.part(&[0, 1, 2], &[3, 4], ms(600_000));
    bank.world.run_for(ms(8_000))?;
    assert!(bank.tells_the_time(3)?);
    bank.world.run_for(ms(5_000))?;
    let paid = bank.insist(0, &bank.payment(1, 2))?;
    assert!(bank.try_for(ms(500), 3, &Request::Now)? > Some(paid));
    bank.world.judge_timing()
}

/// No group is needed, nor most of the nodes, nor a direct path to either.
#[test]
fn what_is_left_of_a_cluster_goes_on_telling_the_time() -> Result<(), Violation> {
    let one_region = |nodes, groups| Shape { nodes, groups, ..Shape::default() };
    let large = Shape { regions: 3, nodes: 69, groups: 3, real_store: false, ..Shape::default() };
    for (shape, dead, front) in [
        (one_region(6, 6), vec![0, 1, 2, 3], 4),
        (one_region(5, 1), vec![0, 1], 4),
        (large, (0..69).step_by(3).collect(), 68),
    ] {
        let mut bank = Bank::open(shape, None)?;
        bank.kill(dead);
        bank.world.run_for(ms(16_000))?;
        assert!(bank.tells_the_time(front)?, "node {front}");
    }
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.part(&[4], &[0, 1, 2], ms(600_000));
    bank.world.run_for(ms(60_000))?;
    assert!(bank.tells_the_time(4)?);
    Ok(())
}

/// Node 4 is retired.
#[test]
fn a_time_that_a_retired_node_and_a_missing_one_told_is_not_forgotten() -> Result<(), Violation> {
    for (alone, back) in [(6_000, 4_000), (30_000, 20_000)] {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        bank.world.inject(Fault::Retire { node: 4 });
        bank.world.run_for(ms(8_000))?;
        assert!(bank.tells_the_time(4)?);
        bank.end_processes(0..3);
        let said = bank.last_time_told(3, ms(alone))?;
        bank.kill([3, 4]);
        bank.step(ms(-back));
        (0..3).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
        bank.world.run_for(ms(10))?;
        let told = bank.try_for(ms(3_000), 0, &Request::Now)?;
        assert!(said.is_some() && told > said, "{told:?} after {said:?}");
    }
    Ok(())
}

/// Nodes 0 and 1 are most of the group. A newer file then moves it to the others.
#[test]
fn a_time_that_two_machines_told_by_an_old_cluster_file_is_not_forgotten() -> Result<(), Violation>
{
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.end_processes(2..5);
    bank.world.run_for(ms(80_000))?;
    let said = bank.insist(0, &Request::Now)?;
    bank.kill(0..2);
    [3, 4].into_iter().for_each(|node| bank.world.inject(Fault::Pin { group: 0, node }));
    assert!(bank.world.topology().placement[0].wanted.iter().filter(|&&it| it < 2).count() < 2);
    bank.step(ms(-70_000));
    (2..5).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.assert_goes_on(2, Some(said));
    bank.world.inject(Fault::Start { node: 0, loss: Loss::Unsynced });
    bank.start_empty([1]);
    assert!(bank.insist(2, &Request::Now)? > said);
    Ok(())
}

#[test]
fn retired_nodes_and_successors_that_they_cannot_reach_keep_one_order() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    (0..4).for_each(|_| bank.world.inject(Fault::AddNode { region: 0 }));
    bank.world.run_for(ms(5_000))?;
    bank.part(&[0, 1, 2], &[3, 4, 5, 6], ms(600_000));
    (0..3).for_each(|node| bank.world.inject(Fault::Retire { node }));
    let said = bank.last_time_told(0, ms(15_000))?;
    bank.assert_goes_on(3, said);
    bank.world.inject(Fault::Mend);
    assert!(Some(bank.insist(3, &bank.payment(1, 2))?) > said);
    Ok(())
}

/// Three nodes of two lanes are retired, and three successors have yet to be heard of.
pub fn before_the_successors(regions: u16) -> Result<Bank, Violation> {
    let mut bank = Bank::open(Shape { regions, lanes: 2, ..Shape::default() }, None)?;
    for node in 3..6 {
        bank.world.inject(Fault::AddNode { region: node % regions });
        let cut = Cut { from: vec![node], to: vec![0, 1, 2], delays: false };
        bank.world.inject(Fault::Cut { cut, length: ms(600_000) });
    }
    (0..3).for_each(|node| bank.world.inject(Fault::Retire { node }));
    bank.world.run_for(ms(5_000))?;
    Ok(bank)
}

#[test]
fn retired_nodes_go_on_while_their_successors_are_started_one_by_one() -> Result<(), Violation> {
    for regions in [1, 3] {
        let mut bank = before_the_successors(regions)?;
        bank.kill(3..6);
        bank.world.inject(Fault::Mend);
        for next in 3..6 {
            bank.world.run_for(ms(15_000))?;
            for (node, lane) in (0..next).flat_map(|node| [(node, 0), (node, 1)]) {
                let call = bank.world.ask(Endpoint { node, lane }, bank.payment(1, 2)).unwrap();
                bank.world.run_for(ms(1_000))?;
                let reply = bank.world.calls()[call].reply();
                assert!(
                    matches!(reply, Some(Reply::Transfer(_))),
                    "{regions}, {next}, {node}.{lane}: {reply:?}"
                );
            }
            bank.world.inject(Fault::Start { node: next, loss: Loss::Unsynced });
        }
        bank.world.run_for(ms(30_000))?;
        bank.kill(0..3);
        bank.insist(5, &bank.payment(1, 2))?;
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// They are all the active nodes.
#[test]
fn successors_that_never_met_the_old_nodes_serve_above_them() -> Result<(), Violation> {
    let mut bank = before_the_successors(1)?;
    bank.restart(3..6)?;
    bank.part(&[0, 1, 2], &[3, 4, 5], ms(600_000));
    let said = bank.last_time_told(0, ms(80_000))?;
    bank.kill(0..3);
    bank.step(ms(-70_000));
    bank.assert_goes_on(3, said);
    bank.world.inject(Fault::Mend);
    bank.world.inject(Fault::Start { node: 0, loss: Loss::Unsynced });
    bank.start_empty(1..3);
    bank.world.run_for(ms(10))?;
    assert!(said.is_some() && Some(bank.insist(3, &Request::Now)?) > said);
    Ok(())
}

/// Only `contact` meets the nodes after it. They stop, it has `fault`, and the old nodes tell the time for
/// 30 s. Returns whether the successors' time is above that, after a step back.
pub fn outlasts_its_first_contact(
    mut bank: Bank,
    contact: NodeId,
    fault: Fault,
) -> Result<bool, Violation> {
    let (old, new) = (Vec::from_iter(0..contact), contact + 1..6);
    bank.part(&old, &Vec::from_iter(contact..6), ms(4_000));
    new.clone().for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.world.run_for(ms(3_000))?;
    assert!(bank.tells_the_time(4)?);
    bank.kill(new.clone());
    bank.world.inject(fault);
    let said = bank.last_time_told(0, ms(30_000))?;
    bank.kill(0..=contact);
    bank.step(ms(-20_000));
    new.for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.start_empty(0..=contact);
    bank.world.run_for(ms(10))?;
    Ok(Some(bank.insist(4, &Request::Now)?) > said)
}

/// The second snapshot is from before the successors were added.
#[test]
fn successors_forget_no_time_although_their_only_contact_is_restored() -> Result<(), Violation> {
    for added_before in [3, 0] {
        let mut bank = Bank::open(Shape::default(), None)?;
        for added in 0..=3 {
            if added == added_before {
                bank.world.run_for(ms(1_000))?;
                bank.world.inject(Fault::Snapshot { node: 2 });
            }
            if added < 3 {
                bank.world.inject(Fault::AddNode { region: 0 });
                bank.part(&[3 + added], &[0, 1, 2], ms(600_000));
            }
        }
        (0..3).for_each(|node| bank.world.inject(Fault::Retire { node }));
        bank.world.run_for(ms(5_000))?;
        bank.kill(3..6);
        bank.world.inject(Fault::Mend);
        assert!(outlasts_its_first_contact(bank, 2, Fault::Revert { node: 2 })?, "{added_before}");
    }
    Ok(())
}

/// With a region lost, the other two are cut apart for 20 s.
#[test]
fn clocks_serve_at_once_after_a_long_cut() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { regions: 3, nodes: 6, ..Shape::default() }, None)?;
    bank.kill([2, 5]);
    bank.world.run_for(ms(40_000))?;
    let paid = bank.insist(0, &bank.payment(1, 2))?;
    bank.part(&[0, 3], &[1, 4], ms(20_000));
    bank.world.run_for(ms(20_000))?;
    assert!(bank.try_for(ms(1_000), 0, &Request::Now)? > Some(paid));
    assert!(bank.insist(1, &read(1))? > paid);
    bank.world.judge_timing()
}

/// Nodes 0, 1 and 4 keep their old file. The newer one moves the group to
/// nodes 2 and 3.
#[test]
fn a_majority_that_missed_a_new_cluster_file_forgets_no_time() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.end_processes([0, 1, 4]);
    for node in [0, 1, 4] {
        bank.world.inject(Fault::StaleFile { node, length: ms(600_000) });
    }
    bank.world.inject(Fault::Pin { group: 0, node: 3 });
    assert!(bank.world.topology().placement[0].wanted.contains(&2));
    let said = bank.last_time_told(3, ms(80_000))?;
    bank.kill([2, 3]);
    bank.step(ms(-70_000));
    for node in [0, 1, 4] {
        bank.world.inject(Fault::Start { node, loss: Loss::Unsynced });
    }
    bank.world.run_for(ms(10))?;
    let told = bank.try_for(ms(3_000), 1, &Request::Now)?;
    assert!(said.is_some() && told > said, "{told:?} after {said:?}");
    Ok(())
}

#[test]
fn two_nodes_that_a_group_has_moved_to_tell_the_time_by_themselves() -> Result<(), Violation> {
    for (before, restarted) in [(0, 0..0), (1_300, 0..0), (2_600, 0..0), (0, 2..4)] {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        bank.world.run_for(ms(before))?;
        bank.world.inject(Fault::Pin { group: 0, node: 3 });
        (0..5).for_each(|node| bank.world.give_newest_file(node));
        bank.world.run_for(ms(1_000))?;
        for node in restarted {
            bank.restart([node])?;
            bank.world.run_for(ms(5_000))?;
        }
        bank.kill([0, 1, 4]);
        bank.world.run_for(ms(20_000))?;
        assert!(bank.tells_the_time(3)?, "{before}");
    }
    Ok(())
}

/// Nodes 3 and 4 are dead, and were most of some group.
#[test]
fn a_long_cut_beside_a_lost_majority_does_not_stop_the_other_groups_for_good()
-> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 5, groups: 5, ..Shape::default() }, None)?;
    let lost = |it: &GroupPlacement| it.wanted.iter().filter(|&&node| node > 2).count();
    let placement = &bank.world.topology().placement;
    assert!(placement.iter().any(|it| lost(it) == 2));
    let group = placement.iter().position(|it| lost(it) < 2).unwrap() as GroupId;
    bank.kill(3..5);
    let paid = bank.insist(0, &bank.payment_in(group))?;
    bank.part(&[0], &[1, 2], ms(15_000));
    bank.part(&[1], &[2], ms(15_000));
    bank.world.run_for(ms(15_000))?;
    assert!(bank.try_for(ms(2_000), 0, &bank.payment_in(group))? > Some(paid), "it stays stopped");
    bank.world.judge_timing()
}
