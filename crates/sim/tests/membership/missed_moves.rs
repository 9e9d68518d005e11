//! A start cannot rule out that its group has moved on, and so waits. It waits for no node that
//! cannot matter, and an operator can end a wait for one that will never answer.

use meridian_engine::{Limits, Role};
use meridian_model::{NodeId, Reply, Verdict};
use meridian_sim::{Fault, Loss, Options, Shape, Step, Violation};
use meridian_time::Span;

use crate::story::*;

fn begin_healing(nodes: u16) -> Result<Story, Violation> {
    begin_healing_in(one_group_among(nodes, false))
}

fn begin_healing_in(shape: Shape) -> Result<Story, Violation> {
    let limits = Limits { heal_after: Some(secs(5)), ..Limits::default() };
    Story::begin_in(Shape { limits, ..shape }, Options::default())
}

impl Story {
    fn back_up(&mut self, nodes: &[NodeId]) {
        self.wait(secs(1)).unwrap();
        nodes.iter().for_each(|&node| self.then(Fault::BackUp { node }));
    }

    fn restart_all(&mut self, nodes: &[NodeId], loss: Loss) {
        nodes.iter().for_each(|&node| self.restart(node, loss));
    }

    /// Waits until the first of `voters` knows that they are all there are.
    fn await_voters(&mut self, voters: &[NodeId]) -> Ending {
        let has_them = |story: &Self| {
            let known = story.replica(voters[0]).map_or(vec![], |it| it.voters);
            known.len() == voters.len() && voters.iter().all(|it| known.contains(it))
        };
        assert!(self.wait_until(secs(30), has_them)?, "{:?}", self.replica(voters[0]));
        Ok(())
    }

    fn settle(&mut self) -> Ending {
        let is_settled = self.wait_until(secs(30), |it| it.world.unsettled().is_none())?;
        assert!(is_settled, "{:?}", self.world.unsettled());
        Ok(())
    }

    /// Far longer than any timeout, the starters serve nothing, and say whom they wait for.
    fn hold(&mut self, starters: &[NodeId], awaited: NodeId) -> Ending {
        self.hold_by(starters, awaited, HeldBy::Census)
    }

    fn hold_by(&mut self, starters: &[NodeId], silent: NodeId, by: HeldBy) -> Ending {
        self.wait(secs(30))?;
        self.read(starters[0]);
        assert!(!self.pay(starters[0], 3, secs(1))?);
        for &node in starters {
            let replica = self.replica(node).unwrap();
            assert_eq!(replica.role, Role::Recovering);
            assert!(replica.waiting_for.contains(&by.awaited(node, &[silent])[0]), "{replica:?}");
        }
        Ok(())
    }

    /// Two new nodes take the group from the founders that are returned, which stay active.
    fn move_to_two_new_nodes(&mut self) -> Result<[NodeId; 2], Violation> {
        self.then(Fault::AddNode { region: 0 });
        self.then(Fault::AddNode { region: 0 });
        // A pinned node takes the place of the leader.
        for node in [3, 1, 4] {
            self.then(Fault::Pin { group: 0, node });
            self.settle()?;
        }
        let left: Vec<_> = (0..3).filter(|it| !self.nodes::<3>().contains(it)).collect();
        Ok(left.try_into().expect("two founders have left"))
    }
}

/// One voter missed the move, and the other two have forgotten it.
#[test]
fn a_start_waits_for_the_node_that_a_missed_move_went_to() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let founders @ [stays, replaced, absent] = story.nodes();
    story.back_up(&[stays, replaced]);
    story.stop(absent);
    let newcomer = story.replace(replaced);
    story.await_voters(&[stays, absent, newcomer])?;
    assert!(story.pay(stays, 2, secs(1))?);

    story.part(&[newcomer], &founders);
    story.restart_all(&[stays, replaced], Loss::SinceBackup);
    story.start(absent);
    story.hold(&founders, newcomer)?;
    story.end(&[])
}

#[test]
fn a_stand_in_on_an_old_disk_waits_for_the_node_that_came_home() -> Ending {
    let mut story = begin_healing(4)?;
    let ([stays, absent, home], stand_in) = (story.nodes(), 3);
    story.stop(home);
    story.await_voters(&[stays, absent, stand_in])?;
    story.back_up(&[stays, stand_in]);
    story.stop(absent);
    story.start(home);
    story.wait(secs(10))?;
    assert_eq!(story.replica(stays).unwrap().learners, [home], "only one wanted node knows of it");
    story.start(absent);
    assert!(story.wait_for(stays, Step::Promotes(home), secs(10))?);
    story.stop(absent);
    story.await_voters(&[stays, stand_in, home])?;
    assert!(story.pay(stays, 2, secs(1))?);

    story.part(&[home], &[stays, absent, stand_in]);
    story.restart_all(&[stays, stand_in], Loss::SinceBackup);
    story.start(absent);
    story.hold(&[stays, absent, stand_in], home)?;
    story.end(&[])
}

/// Of the three that vote in the end, one is put back. It meets a former voter whose place a stand-in has, and an
/// earlier stand-in that has missed its removal. Returns whether those three confirm a second payment of the money.
fn pays_twice_beside_a_relieved_voter(
    stock_masters: bool,
    loss: Loss,
    rebooted_masters: usize,
) -> Result<bool, Violation> {
    let mut story = begin_healing_in(one_group_among(7, stock_masters))?;
    let wanted @ [stays, relieved, home] = story.nodes();
    let relieve = |story: &mut Story, gone: NodeId| {
        story.stop(gone);
        let voters = |story: &Story| story.replica(stays).unwrap().voters;
        let is_healed = |it: &Story| voters(it).len() == 3 && !voters(it).contains(&gone);
        assert!(story.wait_until(secs(30), is_healed).unwrap());
        voters(story).into_iter().find(|it| !wanted.contains(it)).unwrap()
    };
    let earlier = relieve(&mut story, home);
    story.back_up(&[stays, relieved]);
    story.start(home);
    story.stop(earlier);
    story.await_voters(&wanted)?;
    let later = relieve(&mut story, relieved);
    assert!(story.pay(stays, 2, secs(1))?);

    story.part(&[stays, relieved, earlier], &[home, later]);
    story.restart(stays, Loss::SinceBackup);
    story.restart(relieved, loss);
    story.reboot_masters(0..rebooted_masters);
    story.start(earlier);
    // The world objects to a second group at once. This goes on to what a caller is told.
    let mut objection = Ok(());
    let mut run_on = |story: &mut Story, length: Span| {
        let end = story.world.now() + length;
        while let Err(violation) = story.wait(end - story.world.now()) {
            objection = Err(violation);
        }
    };
    run_on(&mut story, secs(30));
    story.pay(stays, 3, Span::ZERO)?;
    run_on(&mut story, secs(2));
    let reply = story.world.calls().last().unwrap().reply();
    if matches!(reply, Some(Reply::Transfer(it)) if it.verdict == Verdict::Confirmed) {
        return Ok(true);
    }
    objection.and_then(|()| story.end(&[])).map(|()| false)
}

#[test]
fn an_old_disk_learns_of_its_group_from_a_relieved_voter_or_from_a_full_census() {
    assert_eq!(pays_twice_beside_a_relieved_voter(false, Loss::Unsynced, 0), Ok(false));
    assert_eq!(pays_twice_beside_a_relieved_voter(true, Loss::SinceBackup, 0), Ok(false));
}

#[test]
fn a_voter_and_a_relieved_one_that_are_put_back_do_not_pay_twice() {
    let pays_twice = pays_twice_beside_a_relieved_voter(false, Loss::SinceBackup, 0).unwrap();
    assert!(!pays_twice, "the money is paid twice");
}

#[test]
fn rebooted_masters_let_no_voter_and_relieved_one_pay_twice() {
    let pays_twice = pays_twice_beside_a_relieved_voter(false, Loss::SinceBackup, 5).unwrap();
    assert!(!pays_twice, "the money is paid twice");
}

/// The file wants the group just where the founders' backups have it, but it is not back yet.
#[test]
fn replicas_that_are_wanted_again_wait_for_the_nodes_that_had_the_group() -> Ending {
    the_file_wants_the_founders_again(false)
}

/// The founder that was dropped last makes it look as if the group had never left before.
#[test]
fn replicas_that_are_wanted_again_and_then_moved_wait_for_the_nodes_that_had_the_group() -> Ending {
    the_file_wants_the_founders_again(true)
}

fn the_file_wants_the_founders_again(then_elsewhere: bool) -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let (founders, between) = ([0, 1, 2], [3, 4]);
    story.back_up(&founders);
    let left = story.move_to_two_new_nodes()?;
    assert!(story.pay(3, 2, secs(1))?);

    left.into_iter().for_each(|node| story.stop(node));
    between.into_iter().for_each(|node| story.then(Fault::Retire { node }));
    assert!(founders.iter().all(|it| story.nodes::<3>().contains(it)));
    let last: Vec<_> =
        left.iter().filter(|_| then_elsewhere).map(|&it| story.replace(it)).collect();
    story.part(&between, &[&founders[..], &last].concat());
    story.restart_all(&founders, Loss::SinceBackup);
    story.hold(&founders, between[0])?;
    story.end(&[])
}

/// The file wants the three that start, and two of them were written off while a stand-in voted.
#[test]
fn a_start_waits_for_a_spare_that_may_be_the_only_voter() -> Ending {
    restore_founders_that_were_written_off(one_group_among(5, false), HeldBy::Census)
}

#[test]
fn masters_make_a_start_wait_for_the_only_spare() -> Ending {
    restore_founders_that_were_written_off(one_group_among(4, false), HeldBy::Masters)
}

#[test]
fn a_start_waits_for_the_only_spare_under_stock_servers() -> Ending {
    restore_founders_that_were_written_off(one_group_among(4, true), HeldBy::Census)
}

fn restore_founders_that_were_written_off(shape: Shape, by: HeldBy) -> Ending {
    let mut story = begin_healing_in(shape)?;
    let (founders @ [a, b, c], stand_in) =
        (story.nodes(), story.world.topology().placement[0].spares[0]);
    story.back_up(&[a, b]);
    story.stop(c);
    story.await_voters(&[stand_in, a, b])?;
    story.wait(secs(1))?;
    [a, b].into_iter().for_each(|node| story.stop(node));
    story.wait(secs(7))?;
    assert!(story.write_off(&founders)?);
    story.await_voters(&[stand_in])?;

    story.part(&Vec::from_iter(story.world.node_ids().skip(3)), &founders);
    story.restart_all(&[a, b], Loss::SinceBackup);
    story.start(c);
    story.hold_by(&founders, stand_in, by)?;
    story.end(&[])
}

/// The restored hosts know of no other node. The real group is up, and offers one of them its file.
#[test]
fn hosts_that_are_restored_with_their_files_give_their_group_time_to_offer_a_newer_one() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let founders @ [stays, second, third] = story.nodes();
    story.back_up(&founders);
    for node in [second, third] {
        story.replace(node);
        story.settle()?;
    }
    assert!(story.pay(stays, 2, secs(1))?);

    for node in founders {
        let length = if node == stays { Span::from_millis(1_500) } else { secs(20) };
        story.then(Fault::FileFromBackup { node, number: 0, length });
    }
    story.restart_all(&founders, Loss::SinceBackup);
    story.wait(secs(1))?;
    story.read(second);
    assert!(!story.pay(second, 3, secs(10))?);
    story.end(&[])
}

/// The stand-in was a member long ago, before the retired node was. Its logs say that this is past.
#[test]
fn a_power_cut_during_a_move_does_not_wait_for_a_node_that_was_retired_before() -> Ending {
    let mut story = begin_healing(3)?;
    // A pinned node takes the place of the leader.
    let pin_a_new_node = |story: &mut Story, node| {
        story.then(Fault::AddNode { region: 0 });
        story.then(Fault::Pin { group: 0, node });
    };
    let [former, ..] = story.nodes::<3>();
    for node in [3, 4] {
        pin_a_new_node(&mut story, node);
        story.settle()?;
    }
    story.then(Fault::Retire { node: 3 });
    story.wait(secs(5))?;
    story.stop(3);
    let [first, second, down] = story.nodes();
    story.stop(down);
    story.await_voters(&[first, second, former])?;

    let all = [first, second, down, former];
    all.into_iter().for_each(|node| story.stop(node));
    pin_a_new_node(&mut story, 5);
    assert_eq!(story.nodes(), [5, second, down]);
    all.into_iter().for_each(|node| story.start(node));
    story.settle()?;
    assert!(story.pay(second, 2, secs(1))?);
    story.end(&[])
}

/// Returns whether the group has a leader again. Its moves have been held up `for_a_while` when the power fails.
fn power_cut_during_a_drain(drained: usize, for_a_while: Span) -> Result<bool, Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [retired, ..] = story.nodes::<3>();
    story.replace(retired);
    story.settle()?;
    story.wait(secs(5))?;
    story.stop(retired);
    let voters @ [.., last] = story.nodes::<3>();
    assert!(story.pay(last, 2, secs(1))?);
    voters[..drained].iter().for_each(|&node| _ = story.replace(node));
    let added = Vec::from_iter(4..story.world.node_ids().end);
    story.part(&voters, &added);
    story.wait(for_a_while)?;
    story.restart_all(&voters, Loss::Unsynced);
    story.then(Fault::Mend);
    let is_led = story.wait_until(secs(30), |it| it.world.leader_of(0).is_some())?;
    story.end(&[retired]).map(|()| is_led)
}

#[test]
fn a_power_cut_during_a_drain_of_most_voters_does_not_wait_for_a_node_that_was_retired_before() {
    for (drained, for_a_while) in [(2, Span::ZERO), (2, secs(5)), (3, Span::ZERO), (3, secs(5))] {
        assert_eq!(power_cut_during_a_drain(drained, for_a_while), Ok(true));
    }
}

/// The voters are replaced while they are down, so they never log that epoch.
#[test]
fn a_drain_during_a_power_cut_does_not_wait_for_a_node_that_was_retired_before() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [retired, ..] = story.nodes::<3>();
    story.replace(retired);
    story.settle()?;
    story.wait(secs(5))?;
    story.stop(retired);
    let voters @ [first, second, stays] = story.nodes();
    assert!(story.pay(stays, 2, secs(1))?);
    voters.into_iter().for_each(|node| story.stop(node));
    [first, second].into_iter().for_each(|node| _ = story.replace(node));
    voters.into_iter().for_each(|node| story.start(node));
    assert!(story.wait_until(secs(30), |it| it.world.leader_of(0).is_some())?);
    story.end(&[retired])
}

/// Returns a node that the group has left, and that is active but not even a spare.
fn with_a_former_holder() -> Result<(Story, NodeId), Violation> {
    let mut story = Story::begin(9, 3, Options::default())?;
    let [former, ..] = story.nodes::<3>();
    let is_listed = |it: &Story| it.world.topology().placement[0].listed().any(|n| n == former);
    for node in (0..9).rev().filter(|&it| it != former) {
        if is_listed(&story) && !story.nodes::<3>().contains(&node) {
            story.then(Fault::Pin { group: 0, node });
            story.settle()?;
        }
    }
    assert!(!is_listed(&story));
    Ok((story, former))
}

/// The group logs the epoch that retires it, although that lists no other nodes.
#[test]
fn a_power_cut_does_not_wait_for_a_node_that_the_group_had_left_before_it_was_retired() -> Ending {
    for drained in [0, 2] {
        let (mut story, former) = with_a_former_holder()?;
        story.then(Fault::Retire { node: former });
        story.wait(secs(5))?;
        story.stop(former);
        let voters = story.nodes::<3>();
        voters.into_iter().for_each(|node| story.stop(node));
        voters[..drained].iter().for_each(|&node| _ = story.replace(node));
        voters.into_iter().for_each(|node| story.start(node));
        assert!(story.wait_until(secs(30), |it| it.world.leader_of(0).is_some())?);
        story.end(&[former])?;
    }
    Ok(())
}

/// To the voters it may have survived a write-off before it was retired: see `replaced_replicas`.
#[test]
fn a_write_off_ends_the_wait_for_a_node_that_was_retired_after_a_power_cut() -> Ending {
    let (mut story, former) = with_a_former_holder()?;
    let voters = story.nodes::<3>();
    assert!(story.pay(voters[0], 2, secs(1))?);
    story.stop(former);
    story.restart_all(&voters, Loss::Unsynced);
    story.then(Fault::Retire { node: former });
    story.hold(&voters, former)?;
    story.write_off(&[former])?;
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    story.end(&[former])
}

/// No member changes, so the log needs an entry just to say that the spare is one no more.
#[test]
fn a_spare_that_was_drained_is_not_waited_for() -> Ending {
    let mut story = begin_healing(4)?;
    let voters = story.nodes::<3>();
    story.then(Fault::Retire { node: 3 });
    story.wait(secs(5))?;
    story.stop(3);
    story.restart_all(&voters, Loss::Unsynced);
    story.wait(secs(5))?;
    assert!(story.pay(voters[0], 2, secs(1))?);
    story.end(&[])
}

/// To the three this is the missed move, but their disks are good, and only the operator knows that.
#[test]
fn a_release_ends_the_wait_for_a_node_that_was_never_started() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let founders @ [stays, replaced, _] = story.nodes();
    assert!(story.pay(stays, 2, secs(1))?);
    founders.into_iter().for_each(|node| story.stop(node));
    let newcomer = story.replace(replaced);
    story.wait(secs(1))?;
    story.stop(newcomer);
    founders.into_iter().for_each(|node| story.start(node));
    story.hold(&founders, newcomer)?;

    founders.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    assert!(story.wait_until(secs(3), |it| it.world.leader_of(0).is_some())?);
    story.start(newcomer);
    story.end(&[])
}

/// The word is true of the voter that missed the move. It frees no other, and one is no majority.
#[test]
fn a_release_of_the_one_good_disk_forms_no_second_group() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let founders @ [stays, replaced, absent] = story.nodes();
    story.back_up(&[stays, replaced]);
    story.stop(absent);
    let newcomer = story.replace(replaced);
    story.await_voters(&[stays, absent, newcomer])?;
    assert!(story.pay(stays, 2, secs(1))?);

    story.part(&[newcomer], &founders);
    story.restart_all(&[stays, replaced], Loss::SinceBackup);
    story.start(absent);
    story.wait(secs(7))?;
    story.then(Fault::Release { node: absent, group: 0 });
    story.hold(&[stays, replaced], newcomer)?;
    story.end(&[])
}
