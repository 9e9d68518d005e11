//! Machines that a new line could begin without do not serve by themselves for long.

use std::ops::Range;

use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Shape, Violation};
use meridian_time::{Span, Timestamp};

use crate::bank::{Bank, ms, read};

/// Only nodes 3 and 4 run, and they tell the time for as long as they will. They stop, the sources
/// step back by more than the wait for missing machines, and the other three start.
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
        let said = last_time_told(&mut bank, 3, ms(80_000))?;
        bank.kill(if disks_hang { 0..5 } else { 3..5 });
        bank.step(ms(-70_000));
        (0..3).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
        bank.write_off(&[3, 4])?;
        let told = bank.try_for(ms(57_000), 0, &Request::Now)?;
        assert!(said.is_some() && told > said, "{disks_hang}: {told:?} after {said:?}");
    }
    Ok(())
}

/// Nodes 3 and 4 are cut off, and hear their masters only for one second, in which a step forward is
/// undone. That renews their holdover, and the others miss just that second.
#[test]
fn a_brief_return_to_the_old_line_does_not_outlast_the_wait_for_missing_machines()
-> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.part(&[0, 1, 2], &[3, 4], ms(600_000));
    for (offset, deaf, length) in [(2_000, 3..5, 30_000), (0, 0..3, 1_000), (2_000, 3..5, 29_000)] {
        step_unheard(&mut bank, offset, deaf, length)?;
    }
    let said = bank.try_for(ms(1), 0, &Request::Now)?.expect("the three have waited");
    assert_eq!(bank.try_for(ms(1), 3, &Request::Now)?, None, "two lines are served");
    assert!(bank.insist_across_cut(3, &Request::Now)? > said);
    Ok(())
}

/// The same, but node 2 reaches both sides and hears the return too. It then stays on the old line, and
/// is its support, until just before the wait of nodes 0 and 1 is over.
#[test]
fn a_node_that_has_lately_supported_the_old_line_is_not_yet_part_of_a_quorum()
-> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.part(&[0, 1], &[3, 4], ms(600_000));
    step_unheard(&mut bank, 2_000, 3..5, 5_000)?;
    step_unheard(&mut bank, 0, 0..2, 12_000)?;
    step_unheard(&mut bank, 2_000, 2..5, 37_000)?;
    assert!(bank.tells_the_time(3)?);
    // Had it heard of the new line's proofs, it would pass them on.
    bank.part(&[2], &[3, 4], ms(600_000));
    step_unheard(&mut bank, 2_000, 3..5, 4_000)?;
    let said = bank.try_for(ms(1), 0, &Request::Now)?;
    let told = bank.try_for(ms(1), 3, &Request::Now)?;
    assert!(told > said, "two lines are served");
    let said = bank.try_for(ms(60_000), 0, &Request::Now)?;
    assert!(said > told && Some(bank.insist_across_cut(3, &Request::Now)?) > said);
    Ok(())
}

pub fn last_time_told(
    bank: &mut Bank,
    node: NodeId,
    within: Span,
) -> Result<Option<Timestamp>, Violation> {
    let (end, mut said) = (bank.world.now() + within, None);
    while bank.world.now() < end {
        said = said.max(bank.try_for(ms(1), node, &Request::Now)?);
        bank.world.run_for(ms(200))?;
    }
    Ok(said)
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
fn two_machines_stop_by_themselves_and_serve_as_soon_as_they_are_in_touch_again()
-> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.part(&[0, 1, 2], &[3, 4], ms(600_000));
    bank.world.run_for(ms(8_000))?;
    assert!(bank.tells_the_time(3)?);
    bank.world.run_for(ms(5_000))?;
    assert!(!bank.tells_the_time(3)?);
    assert_eq!(bank.world.lanes_of(3).next().unwrap().clock_waits_for, Some(vec![0, 1, 2]));
    let paid = bank.insist(0, &bank.payment(1, 2))?;
    bank.world.inject(Fault::Mend);
    assert!(bank.try_for(ms(500), 3, &Request::Now)? > Some(paid));
    bank.world.judge_timing()
}

/// No group is needed, nor most of the nodes, nor a direct path to either.
#[test]
fn what_is_left_of_a_cluster_goes_on_while_no_line_could_begin_without_it() -> Result<(), Violation>
{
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
        assert_eq!(bank.world.coverage()["support_lost"], 0);
    }
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.part(&[4], &[0, 1, 2], ms(600_000));
    bank.world.run_for(ms(60_000))?;
    assert!(bank.tells_the_time(4)?);
    assert_eq!(bank.world.coverage()["support_lost"], 0);
    Ok(())
}

/// Node 4 is retired, so the three miss only one machine, and begin their line without a wait.
#[test]
fn a_time_that_a_retired_node_and_a_missing_one_told_is_not_forgotten() -> Result<(), Violation> {
    for (alone, back) in [(6_000, 4_000), (30_000, 20_000)] {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        bank.world.inject(Fault::Retire { node: 4 });
        bank.world.run_for(ms(8_000))?;
        assert!(bank.tells_the_time(4)?);
        bank.end_processes(0..3);
        let said = last_time_told(&mut bank, 3, ms(alone))?;
        bank.kill([3, 4]);
        bank.step(ms(-back));
        (0..3).for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
        bank.world.run_for(ms(10))?;
        let told = bank.try_for(ms(65_000), 0, &Request::Now)?;
        assert!(said.is_some() && told > said, "{told:?} after {said:?}");
    }
    Ok(())
}

/// Nodes 0 and 1 are most of the group, and so their own support. A newer file then moves it to the others.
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
    bank.world.run_for(ms(10))?;
    assert_eq!(bank.try_for(ms(65_000), 2, &Request::Now)?, None, "{said:?}");
    bank.world.inject(Fault::Start { node: 0, loss: Loss::Unsynced });
    bank.start_empty([1]);
    assert!(bank.insist(2, &Request::Now)? > said);
    Ok(())
}

/// The successors have joined, so they could begin a line by themselves.
#[test]
fn retired_nodes_wait_for_successors_that_they_cannot_reach() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    (0..4).for_each(|_| bank.world.inject(Fault::AddNode { region: 0 }));
    bank.world.run_for(ms(5_000))?;
    bank.part(&[0, 1, 2], &[3, 4, 5, 6], ms(600_000));
    (0..3).for_each(|node| bank.world.inject(Fault::Retire { node }));
    let said = last_time_told(&mut bank, 0, ms(15_000))?;
    assert!(!bank.tells_the_time(0)?);
    assert_eq!(bank.world.lanes_of(0).next().unwrap().clock_waits_for, Some(vec![3, 4, 5, 6]));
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

/// But for the time in which only one runs. It may have let the others in, and have lost its disk since.
#[test]
fn retired_nodes_go_on_while_their_successors_are_started_one_by_one() -> Result<(), Violation> {
    for regions in [1, 3] {
        let mut bank = before_the_successors(regions)?;
        bank.kill(3..6);
        bank.world.inject(Fault::Mend);
        let mut lost = 0;
        for next in 3..6 {
            bank.world.run_for(ms(15_000))?;
            for (node, lane) in (0..next).flat_map(|node| [(node, 0), (node, 1)]) {
                let call = bank.world.ask(Endpoint { node, lane }, bank.payment(1, 2)).unwrap();
                bank.world.run_for(ms(1_000))?;
                let reply = bank.world.calls()[call].reply();
                assert_eq!(
                    matches!(reply, Some(Reply::Transfer(_))),
                    next != 4,
                    "{regions}, {next}, {node}.{lane}: {reply:?}"
                );
            }
            if next == 4 {
                let waits_for = bank.world.lanes_of(0).next().unwrap().clock_waits_for;
                assert_eq!(waits_for, Some(vec![4, 5]));
            } else {
                assert_eq!(bank.world.coverage()["support_lost"], lost);
            }
            lost = bank.world.coverage()["support_lost"];
            bank.world.inject(Fault::Start { node: next, loss: Loss::Unsynced });
        }
        bank.world.run_for(ms(30_000))?;
        bank.kill(0..3);
        bank.insist(5, &bank.payment(1, 2))?;
        assert_eq!(bank.world.coverage()["support_lost"], lost);
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// They are all the active nodes, and have heard the proofs of the old ones before they restart.
#[test]
fn successors_that_have_never_joined_begin_no_line_by_themselves() -> Result<(), Violation> {
    let mut bank = before_the_successors(1)?;
    assert!((3..6).all(|node| bank.world.time_saved_by(node) == Timestamp::ZERO));
    bank.restart(3..6)?;
    bank.part(&[0, 1, 2], &[3, 4, 5], ms(600_000));
    let said = last_time_told(&mut bank, 0, ms(80_000))?;
    bank.kill(0..3);
    bank.step(ms(-70_000));
    assert_eq!(bank.try_for(ms(65_000), 3, &Request::Now)?, None, "{said:?}");
    bank.world.inject(Fault::Mend);
    bank.world.inject(Fault::Start { node: 0, loss: Loss::Unsynced });
    bank.start_empty(1..3);
    bank.world.run_for(ms(10))?;
    assert!(said.is_some() && Some(bank.insist(3, &Request::Now)?) > said);
    Ok(())
}

/// `sponsor` alone lets the nodes after it in. They stop, it has `fault`, and the old nodes tell the time for
/// as long as they will. Returns whether the successors' line is above that, after a step back.
pub fn outlasts_its_sponsor(
    mut bank: Bank,
    sponsor: NodeId,
    fault: Fault,
) -> Result<bool, Violation> {
    let (old, new) = (Vec::from_iter(0..sponsor), sponsor + 1..6);
    bank.part(&old, &Vec::from_iter(sponsor..6), ms(4_000));
    new.clone().for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.world.run_for(ms(3_000))?;
    assert!(bank.tells_the_time(4)?);
    bank.kill(new.clone());
    bank.world.inject(fault);
    let said = last_time_told(&mut bank, 0, ms(30_000))?;
    bank.kill(0..=sponsor);
    bank.step(ms(-20_000));
    new.for_each(|node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.start_empty(0..=sponsor);
    bank.world.run_for(ms(10))?;
    Ok(Some(bank.insist(4, &Request::Now)?) > said)
}

/// The second snapshot is from before the successors were added.
#[test]
fn a_restored_sponsor_does_not_say_that_it_has_let_nobody_in() -> Result<(), Violation> {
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
        assert!(outlasts_its_sponsor(bank, 2, Fault::Revert { node: 2 })?, "{added_before}");
    }
    Ok(())
}

/// With a region lost, the other two are cut apart for so long that neither has support.
#[test]
fn clocks_that_have_kept_to_their_line_need_not_wait_again_after_a_long_cut()
-> Result<(), Violation> {
    let mut bank = Bank::open(Shape { regions: 3, nodes: 6, ..Shape::default() }, None)?;
    bank.kill([2, 5]);
    bank.world.run_for(ms(40_000))?;
    let paid = bank.insist(0, &bank.payment(1, 2))?;
    bank.part(&[0, 3], &[1, 4], ms(20_000));
    bank.world.run_for(ms(20_000))?;
    assert!(!bank.tells_the_time(0)?);
    assert!(bank.try_for(ms(1_000), 0, &Request::Now)? > Some(paid));
    assert!(bank.insist(1, &read(1))? > paid);
    bank.world.judge_timing()
}

/// Nodes 0, 1 and 4 keep their old file, by which they are a quorum. The newer one moves the group to
/// nodes 2 and 3.
#[test]
fn a_quorum_that_missed_a_new_cluster_file_forgets_no_time() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.end_processes([0, 1, 4]);
    for node in [0, 1, 4] {
        bank.world.inject(Fault::StaleFile { node, length: ms(600_000) });
    }
    bank.world.inject(Fault::Pin { group: 0, node: 3 });
    assert!(bank.world.topology().placement[0].wanted.contains(&2));
    let said = last_time_told(&mut bank, 3, ms(80_000))?;
    bank.kill([2, 3]);
    bank.step(ms(-70_000));
    for node in [0, 1, 4] {
        bank.world.inject(Fault::Start { node, loss: Loss::Unsynced });
    }
    bank.world.run_for(ms(10))?;
    let told = bank.try_for(ms(65_000), 1, &Request::Now)?;
    assert!(said.is_some() && told > said, "{told:?} after {said:?}");
    Ok(())
}

/// Once the old place has the file, the new one is support by itself. It does not matter when support was last
/// renewed, nor whether the two have restarted since.
#[test]
fn a_new_place_is_support_once_the_old_one_has_the_file() -> Result<(), Violation> {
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

/// Nodes 3 and 4 are dead, and were most of some group. So the other three are no quorum.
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
    assert!(bank.world.coverage()["support_lost"] >= 3);
    assert!(bank.try_for(ms(2_000), 0, &bank.payment_in(group))? > Some(paid), "it stays stopped");
    bank.world.judge_timing()
}
