//! Replaced replicas come back in ways that a plain restart from a backup does not cover.

use meridian_engine::{Limits, Role};
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Shape, Step, Violation, World};
use meridian_time::Span;

use crate::story::*;

#[track_caller]
fn await_voters(story: &mut Story, voters: &[NodeId]) -> Ending {
    let has_them = |story: &Story| {
        let known = story.replica(voters[0]).map_or(vec![], |it| it.voters);
        known.len() == voters.len() && voters.iter().all(|it| known.contains(it))
    };
    let is_so = story.wait_until(secs(30), has_them)?;
    assert!(is_so, "{:?}", Vec::from_iter(story.world.node_ids().map(|it| story.replica(it))));
    Ok(())
}

fn take_snapshots<const N: usize>(story: &mut Story, nodes: [NodeId; N]) -> Ending {
    for node in nodes {
        story.then(Fault::BackUp { node });
        story.then(Fault::Snapshot { node });
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
        story.wait(secs(5))?;
    }
    Ok(())
}

/// Two machines are put back, one at a time, and then meet the third founder. Node 3 has the only good copy,
/// and only the founders reach each other.
fn revert_in_turn(mut story: Story, nodes: [NodeId; 2], by: HeldBy) -> Ending {
    let (founders, rest) = ([0, 1, 2], Vec::from_iter(story.world.node_ids().skip(3)));
    story.part(&rest, &founders);
    founders.into_iter().for_each(|node| story.mute(&[node], &founders));
    for node in nodes {
        story.then(Fault::FileFromBackup { node, number: 0, length: secs(40) });
        story.then(Fault::Revert { node });
        story.wait(secs(5))?;
    }
    story.then(Fault::Mend);
    story.part(&rest, &founders);
    story.wait(secs(15))?;
    story.read(nodes[0]);
    assert!(!story.pay(nodes[0], 3, secs(2))?, "the money was spent twice");
    assert!(
        nodes.iter().all(|&it| story.replica(it).unwrap().waiting_for == by.awaited(it, &rest))
    );
    story.end(&[])
}

/// A snapshot has the cluster file in it, so no founder knows that the spare is now wanted.
#[test]
fn reverted_machines_wait_for_a_spare_that_the_group_has_moved_to() -> Ending {
    revert_after_a_move_to_a_spare(one_group_among(5, false), HeldBy::Census)
}

#[test]
fn masters_make_reverted_machines_wait_for_the_only_spare() -> Ending {
    revert_after_a_move_to_a_spare(one_group_among(4, false), HeldBy::Masters)
}

#[test]
fn reverted_machines_wait_for_the_only_spare_under_stock_servers() -> Ending {
    revert_after_a_move_to_a_spare(one_group_among(4, true), HeldBy::Census)
}

fn revert_after_a_move_to_a_spare(shape: Shape, by: HeldBy) -> Ending {
    let mut story = Story::begin_in(shape, Options::default())?;
    let [replaced, stays, absent] = story.nodes();
    take_snapshots(&mut story, [replaced, stays])?;
    story.part(&[absent], &[replaced, stays, 3]);
    story.then(Fault::StaleFile { node: absent, length: secs(60) });
    story.then(Fault::Pin { group: 0, node: 3 });
    await_voters(&mut story, &[stays, absent, 3])?;
    assert!(story.pay(stays, 2, secs(2))?);
    revert_in_turn(story, [replaced, stays], by)
}

/// The third founder never learns that the stand-in votes.
#[test]
fn reverted_machines_wait_for_a_stand_in_that_they_take_for_a_learner() -> Ending {
    let limits = Limits { heal_after: Some(secs(5)), ..Limits::default() };
    let shape = Shape { nodes: 4, groups: 1, limits, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, absent, relieved] = story.nodes();
    take_snapshots(&mut story, [leader, relieved])?;
    story.part(&[relieved], &[leader, absent, 3]);
    assert!(story.wait_for(leader, Step::Promotes(3), secs(20))?);
    assert!(story.wait_for(leader, Step::CommitsChange, secs(1))?);
    story.part(&[absent], &[leader, relieved, 3]);
    await_voters(&mut story, &[leader, absent, 3])?;
    assert!(story.pay(leader, 2, secs(1))?);
    revert_in_turn(story, [leader, relieved], HeldBy::Census)
}

/// Both other founders are replaced, and a transfer is confirmed. Then all three hosts are restored,
/// and the first is given the newest file so long after. Returns the story and the founders.
fn restored_with_files(mut story: Story, after: Span) -> Result<(Story, [NodeId; 3]), Violation> {
    let founders @ [stays, second, third] = story.nodes();
    for node in [second, third] {
        story.replace(node);
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    }
    assert!(story.pay(stays, 2, secs(1))?);
    for node in founders {
        let length = if node == stays { after } else { secs(20) };
        story.then(Fault::FileFromBackup { node, number: 0, length });
        story.restart(node, Loss::SinceBackup);
    }
    Ok((story, founders))
}

/// What the host said before it had the file arrives late, and must not pass for what it says now.
#[test]
fn a_delayed_answer_does_not_show_that_a_host_has_listened_for_a_newer_file() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    (0..3).for_each(|node| story.then(Fault::BackUp { node }));
    let (mut story, [stays, second, third]) = restored_with_files(story, secs(1))?;
    story.wait(Span::from_millis(700))?;
    [second, third].into_iter().for_each(|node| story.delay(stays, node, secs(2)));
    story.wait(Span::from_millis(200))?;
    story.mute(&[stays], &[second, third]);
    story.wait(secs(5))?;
    story.read(second);
    assert!(!story.pay(second, 3, secs(5))?, "the money was spent twice");
    story.end(&[])
}

/// For long, none of `nodes` serves, and each says that it waits for `awaited`.
fn hold(story: &mut Story, nodes: &[NodeId], awaited: NodeId) -> Ending {
    hold_by(story, nodes, awaited, HeldBy::Census)
}

fn hold_by(story: &mut Story, nodes: &[NodeId], silent: NodeId, by: HeldBy) -> Ending {
    story.wait(secs(10))?;
    for &node in nodes {
        let (replica, awaited) = (story.replica(node).unwrap(), by.awaited(node, &[silent])[0]);
        assert_eq!(replica.role, Role::Recovering, "they have formed a second group");
        assert!(replica.waiting_for.contains(&awaited), "{replica:?}");
    }
    Ok(())
}

/// To the three this is the cluster's first start.
#[test]
fn hosts_restored_from_before_their_first_start_listen_for_a_newer_file() -> Ending {
    let shape = Shape { nodes: 3, groups: 1, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    (0..3).for_each(|node| world.inject(Fault::BackUp { node }));
    let (mut story, [stays, second, third]) =
        restored_with_files(Story::open(world)?, Span::from_millis(1_500))?;
    hold(&mut story, &[second, third], stays)?;
    assert!(!story.pay(second, 3, secs(2))?, "the money was spent twice");
    story.end(&[])
}

/// A node is retired while it is down, and so keeps its copy. Then every voter goes down.
fn only_a_retired_node_is_left(story: &mut Story) -> Result<(NodeId, [NodeId; 3]), Violation> {
    let [_, _, retired] = story.nodes();
    story.stop(retired);
    story.then(Fault::Retire { node: retired });
    let voters = story.nodes::<3>();
    await_voters(story, &voters)?;
    story.wait(secs(5))?;
    for node in voters {
        story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
    }
    story.start(retired);
    story.wait(secs(7))?;
    Ok((retired, voters))
}

/// They never ask the retired node. Their census finds the cluster file that fences them.
#[test]
fn wanted_voters_form_no_second_group_beside_a_survivor_on_a_retired_node() -> Ending {
    let mut story = Story::begin(6, 3, Options::default())?;
    let (retired, voters) = only_a_retired_node_is_left(&mut story)?;
    assert!(story.write_off(&voters)?);

    story.part(&[retired], &voters);
    voters.into_iter().for_each(|node| story.start(node));
    stay_fenced(&mut story, &voters)?;
    story.end(&[])
}

fn stay_fenced(story: &mut Story, nodes: &[NodeId]) -> Ending {
    let serves = |story: &Story| nodes.iter().any(|&it| story.serves_an_old_generation(it));
    assert!(!story.wait_until(secs(10), serves)?, "they have formed a second group");
    Ok(())
}

/// They start with the file that they had, or with the newest.
#[test]
fn written_off_voters_that_are_retired_too_wait_for_a_survivor_on_a_retired_node() -> Ending {
    for has_old_file in [true, false] {
        let mut story = Story::begin(6, 3, Options::default())?;
        let (retired, voters) = only_a_retired_node_is_left(&mut story)?;
        for node in voters.into_iter().filter(|_| has_old_file) {
            story.then(Fault::StaleFile { node, length: secs(16) });
        }
        // The survivor reaches none of its successors, so it has the only copy.
        let successors = voters.map(|node| story.replace(node));
        let wanted = story.nodes::<3>();
        story.wait(secs(7))?;
        assert!(story.write_off(&voters)?);
        story.part(&[retired], &[voters, successors, wanted].concat());
        await_voters(&mut story, &[retired])?;

        voters.into_iter().for_each(|node| story.start(node));
        story.wait(secs(10))?;
        stay_fenced(&mut story, &voters)?;
        voters.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
        stay_fenced(&mut story, &voters)?;
        story.then(Fault::Mend);
        await_voters(&mut story, &wanted)?;
        assert!(story.pay(wanted[0], 2, secs(2))?);
        voters.into_iter().for_each(|node| story.stop(node));
        story.end(&voters)?;
    }
    Ok(())
}

/// They were drained while they ran, so they have the file that retires them, and not the one with the mark.
#[test]
fn drained_voters_that_are_written_off_wait_for_a_survivor_on_a_retired_node_out_of_reach() -> Ending
{
    let mut story = Story::begin(6, 3, Options::default())?;
    let (retired, voters) = only_a_retired_node_is_left(&mut story)?;
    voters.into_iter().for_each(|node| _ = story.replace(node));
    voters.into_iter().for_each(|node| story.then(Fault::StaleFile { node, length: secs(30) }));
    story.wait(secs(7))?;
    assert!(story.write_off(&voters)?);
    story.part(&[retired], &Vec::from_iter(story.world.node_ids().filter(|&it| it != retired)));
    await_voters(&mut story, &[retired])?;

    voters.into_iter().for_each(|node| story.start(node));
    for _ in 0..40 {
        voters.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
        story.wait(secs(1))?;
    }
    stay_fenced(&mut story, &voters)?;
    voters.into_iter().for_each(|node| story.stop(node));
    story.end(&voters)
}

/// It needed no mark, since it was still active, though no longer listed for the group.
#[test]
fn written_off_voters_wait_for_a_survivor_that_was_retired_after_the_write_off() -> Ending {
    survivor_is_retired_after_its_write_off(true)
}

#[test]
fn written_off_voters_that_are_still_active_wait_for_a_retired_survivor() -> Ending {
    survivor_is_retired_after_its_write_off(false)
}

fn survivor_is_retired_after_its_write_off(are_replaced: bool) -> Ending {
    let mut story = Story::begin(9, 3, Options::default())?;
    let [survivor, ..] = story.nodes::<3>();
    let listed = |it: &Story| Vec::from_iter(it.world.topology().placement[0].listed());
    story.stop(survivor);
    for node in (0..9).rev() {
        if listed(&story).contains(&survivor)
            && !story.nodes::<3>().contains(&node)
            && node != survivor
        {
            story.then(Fault::Pin { group: 0, node });
            let wanted = story.nodes::<3>();
            await_voters(&mut story, &wanted)?;
        }
    }
    assert!(!listed(&story).contains(&survivor));
    story.wait(secs(5))?;
    let voters = story.nodes::<3>();
    voters.into_iter().for_each(|node| story.stop(node));
    story.start(survivor);
    story.wait(secs(7))?;
    assert!(story.write_off(&voters)?);
    story.part(&[survivor], &Vec::from_iter((0..9).filter(|&it| it != survivor)));
    await_voters(&mut story, &[survivor])?;

    story.then(Fault::Retire { node: survivor });
    if are_replaced {
        let successors = voters.map(|node| story.replace(node));
        story.part(&[survivor], &successors);
    }
    voters.into_iter().for_each(|node| story.start(node));
    story.wait(secs(10))?;
    stay_fenced(&mut story, &voters)?;
    if !are_replaced {
        return story.end(&[]);
    }
    voters.into_iter().for_each(|node| story.stop(node));
    story.end(&voters)
}

#[test]
fn a_power_cut_during_a_drain_does_not_wait_for_a_former_survivor() {
    let waits = || {
        let mut story = Story::begin(6, 3, Options::default())?;
        let (survivor, lost) = only_a_retired_node_is_left(&mut story)?;
        lost.into_iter().for_each(|node| _ = story.replace(node));
        story.wait(secs(7))?;
        assert!(story.write_off(&lost)?);
        let voters @ [first, second, _] = story.nodes();
        await_voters(&mut story, &voters)?;
        story.wait(secs(5))?;
        story.stop(survivor);

        voters.into_iter().for_each(|node| story.stop(node));
        [first, second].into_iter().for_each(|node| _ = story.replace(node));
        voters.into_iter().for_each(|node| story.start(node));
        let is_led = story.wait_until(secs(30), |it| it.world.leader_of(0).is_some())?;
        story.end(&[&lost[..], &[survivor]].concat()).map(|()| !is_led)
    };
    assert!(!waits().unwrap(), "it waits for a survivor that was erased");
}

/// It has never heard of the voters, so its log does not name them, and their write-off changes no member.
#[test]
fn a_survivor_that_had_missed_every_move_does_not_lead_once_it_is_written_off_in_turn() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let founders @ [survivor, second, third] = story.nodes();
    story.stop(survivor);
    story.then(Fault::AddNode { region: 0 });
    story.then(Fault::Pin { group: 0, node: 3 });
    await_voters(&mut story, &[3, second, third])?;
    for node in [second, third] {
        story.replace(node);
        let wanted = story.nodes::<3>();
        await_voters(&mut story, &wanted)?;
    }
    story.wait(secs(5))?;
    let voters = story.nodes::<3>();
    assert!(voters.iter().all(|it| !founders.contains(it)));
    voters.into_iter().for_each(|node| story.stop(node));
    story.start(survivor);
    story.wait(secs(7))?;
    assert!(story.write_off(&[&voters[..], &[second, third]].concat())?);
    await_voters(&mut story, &[survivor])?;

    story.stop(survivor);
    voters.into_iter().for_each(|node| story.start(node));
    story.wait(secs(10))?;
    assert!(story.write_off(&[survivor])?);
    story.wait(secs(3))?;
    assert!(story.pay(voters[0], 2, secs(5))?);
    story.start(survivor);
    story.wait(secs(15))?;
    assert!(!story.serves_an_old_generation(survivor), "there is a second group");
    // Nor do the voters take its members for theirs.
    story.restart(voters[0], Loss::Unsynced);
    story.wait(secs(5))?;
    story.restart(survivor, Loss::Everything);
    story.end(&[])
}

/// The survivor restarts as soon as it has confirmed a transfer, and forgets that it was taking over.
#[test]
fn written_off_voters_give_way_to_a_survivor_that_restarts_just_after_the_write_off() -> Ending {
    let mut story = Story::begin(6, 3, Options::default())?;
    let (retired, voters) = only_a_retired_node_is_left(&mut story)?;
    let successors = voters.map(|node| story.replace(node));
    story.wait(secs(7))?;
    assert!(story.write_off(&voters)?);
    assert!(story.pay(retired, 2, secs(3))?);
    story.restart(retired, Loss::Unsynced);
    voters.into_iter().for_each(|node| story.start(node));
    story.wait(secs(15))?;
    assert!(!story.pay(successors[0], 3, secs(2))?, "the money was spent twice");
    voters.into_iter().for_each(|node| story.stop(node));
    story.end(&voters)
}

/// The voters are all the active nodes that their file knows of, and were retired without it. So nothing
/// would make them wait, and the retired node waits instead: until they return, with their data or without.
/// Only masters that have heard of the newer file hold them back, which stock servers cannot.
#[test]
fn a_retired_node_cannot_survive_voters_that_no_newer_file_need_reach() -> Ending {
    for (loss, stock_masters) in
        [(Loss::Unsynced, true), (Loss::Unsynced, false), (Loss::Everything, false)]
    {
        let shape = Shape { nodes: 4, groups: 1, stock_masters, ..Shape::default() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let (retired, voters) = only_a_retired_node_is_left(&mut story)?;
        for node in voters {
            story.then(Fault::StaleFile { node, length: secs(20) });
        }
        let successors = voters.map(|node| story.replace(node));
        story.part(&voters, &[&successors[..], &[retired]].concat());
        story.wait(secs(7))?;
        assert!(!story.write_off(&voters)?, "the voters could form a second group");

        voters.into_iter().for_each(|node| story.then(Fault::Start { node, loss }));
        story.wait(secs(6))?;
        let has_data = loss == Loss::Unsynced;
        let has_paid = has_data && stock_masters;
        assert!(!has_paid || story.pay(voters[0], 2, secs(2))?);
        let waits_for_the_file =
            |&node: &NodeId| story.replica(node).unwrap().waiting_for.contains(&node);
        assert!(!has_data || stock_masters || voters.iter().all(waits_for_the_file));
        story.then(Fault::Mend);
        story.wait(secs(15))?;
        assert!(has_data || story.write_off(&voters)?);
        await_voters(&mut story, &successors)?;
        assert_eq!(story.pay(successors[0], 3, secs(2))?, !has_paid);
        story.end(&[])?;
    }
    Ok(())
}

/// The operator does what the refusal says, and starts them on empty folders.
#[test]
fn a_group_comes_back_from_a_retired_node_after_every_other_node_is_destroyed() -> Ending {
    let mut story = Story::begin(4, 3, Options::default())?;
    let (_, voters) = only_a_retired_node_is_left(&mut story)?;
    voters.into_iter().for_each(|node| _ = story.replace(node));
    story.wait(secs(7))?;
    assert!(!story.write_off(&voters)?);
    story.end(&voters)
}

/// They are named, so the round is complete without them. But only their answers show that they are not silent.
#[test]
fn a_retired_node_survives_voters_that_are_up_on_empty_disks() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, lost @ ..] = story.nodes::<3>();
    assert!(story.pay(survivor, 2, secs(1))?);
    lost.into_iter().for_each(|node| story.stop(node));
    story.replace(survivor);
    lost.into_iter().for_each(|node| story.then(Fault::Start { node, loss: Loss::Everything }));
    story.wait(secs(7))?;
    assert!(story.write_off(&lost)?);
    story.end(&[])
}

/// Every node of the voters' file is retired by now. One of them is still up, and their census asks it.
#[test]
fn a_retired_node_survives_if_another_retired_node_would_tell_the_lost() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, lost @ ..] = story.nodes::<3>();
    assert!(story.pay(survivor, 2, secs(1))?);
    lost.into_iter().for_each(|node| story.stop(node));
    let teller = story.replace(survivor);
    story.wait(secs(1))?;
    story.stop(teller);
    lost.into_iter().for_each(|node| story.then(Fault::StaleFile { node, length: secs(60) }));
    let successors = [lost[0], lost[1], teller].map(|node| story.replace(node));
    story.wait(secs(7))?;
    let named = [lost[0], lost[1], teller];
    assert!(!story.write_off(&named)?, "nobody would tell the lost");

    story.start(teller);
    story.wait(secs(7))?;
    assert!(story.write_off(&lost)?);
    await_voters(&mut story, &successors)?;
    story.part(&lost, &[&successors[..], &[survivor]].concat());
    lost.into_iter().for_each(|node| story.start(node));
    stay_fenced(&mut story, &lost)?;
    lost.into_iter().for_each(|node| story.stop(node));
    story.end(&lost)
}

/// An earlier write-off has left one voter, which needs no other to lead. The retired node cannot know that.
#[test]
fn a_sole_voter_that_is_written_off_for_a_retired_node_does_not_lead_again() -> Ending {
    let mut story = Story::begin(6, 3, Options::default())?;
    let (retired, [sole, second, third]) = only_a_retired_node_is_left(&mut story)?;
    story.stop(retired);
    story.start(sole);
    story.wait(secs(7))?;
    assert!(story.write_off(&[second, third, retired])?);
    await_voters(&mut story, &[sole])?;
    story.wait(secs(3))?;
    story.stop(sole);
    for node in [second, third] {
        story.then(Fault::Start { node, loss: Loss::Everything });
    }
    story.start(retired);
    story.wait(secs(7))?;
    assert!(story.write_off(&[sole, second, third])?);

    story.part(&[retired], &Vec::from_iter((0..6).filter(|&it| it != retired)));
    story.start(sole);
    stay_fenced(&mut story, &[sole])?;
    story.end(&[])
}

/// Only two of the three are retired. The third was not silent, since it was up on an empty disk, and is
/// then restored. The three see what they would after a power cut during a drain, with the survivor erased.
#[test]
fn a_voter_that_is_still_wanted_does_not_show_that_no_retired_node_has_gone_on() -> Ending {
    let mut story = Story::begin(6, 3, Options::default())?;
    let (retired, voters @ [first, second, wanted]) = only_a_retired_node_is_left(&mut story)?;
    story.then(Fault::BackUp { node: wanted });
    story.then(Fault::Start { node: wanted, loss: Loss::Everything });
    [first, second].into_iter().for_each(|node| _ = story.replace(node));
    story.wait(secs(7))?;
    assert!(story.write_off(&voters)?);
    story.part(&[retired], &Vec::from_iter(story.world.node_ids().filter(|&it| it != retired)));
    await_voters(&mut story, &[retired])?;

    story.restart(wanted, Loss::SinceBackup);
    [first, second].into_iter().for_each(|node| story.start(node));
    stay_fenced(&mut story, &voters)?;
    [first, second].into_iter().for_each(|node| story.stop(node));
    story.end(&[first, second])
}

/// They are cut off from every node that could tell them that they were retired.
#[test]
fn voters_with_an_old_file_are_not_released_while_a_retired_node_may_have_gone_on() -> Ending {
    let mut story = Story::begin(6, 3, Options::default())?;
    let (_, voters) = only_a_retired_node_is_left(&mut story)?;
    voters.into_iter().for_each(|node| story.then(Fault::StaleFile { node, length: secs(50) }));
    voters.into_iter().for_each(|node| _ = story.replace(node));
    let rest: Vec<_> = story.world.node_ids().filter(|it| !voters.contains(it)).collect();
    story.part(&voters, &rest);
    story.wait(secs(7))?;
    assert!(story.write_off(&voters)?);
    assert!(story.wait_until(secs(10), |it| it.world.leader_of(0).is_some())?);

    voters.into_iter().for_each(|node| story.start(node));
    stay_fenced(&mut story, &voters)?;
    voters.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    stay_fenced(&mut story, &voters)?;
    voters.into_iter().for_each(|node| story.stop(node));
    story.end(&voters)
}

/// The survivor has missed so many moves that it knows none of the voters, and its last change has a lower
/// index than theirs. They hear it at once, or only when it has removed the voters that it knows of.
#[test]
fn written_off_voters_give_way_to_a_survivor_that_has_never_heard_of_them() -> Ending {
    for is_at_once in [true, false] {
        // One node is never a voter before the write-off, and stays to tell the lost of the newest file.
        let mut story = Story::begin(7, 3, Options::default())?;
        let founders @ [_, _, survivor] = story.nodes();
        story.stop(survivor);
        for node in founders.into_iter().rev() {
            story.then(Fault::Retire { node });
            let wanted = story.nodes::<3>();
            await_voters(&mut story, &wanted)?;
        }
        story.wait(secs(5))?;
        let voters = story.nodes::<3>();
        let lost = [&founders[..2], &voters].concat();
        lost.iter().for_each(|&node| story.stop(node));
        voters.into_iter().for_each(|node| _ = story.replace(node));
        let successors = story.nodes::<3>();
        story.start(survivor);
        story.wait(secs(7))?;
        assert!(story.write_off(&lost)?);
        story.part(&[survivor], &successors);
        match is_at_once {
            true => story.then(Fault::SlowDisk { node: survivor, length: secs(4) }),
            false => await_voters(&mut story, &[survivor])?,
        }
        voters.into_iter().for_each(|node| story.start(node));
        story.wait(secs(15))?;
        let leads = |node| story.replica(node).is_some_and(|it| it.leader.is_some());
        assert!(!voters.into_iter().any(leads), "they have formed a second group");
        story.then(Fault::Mend);
        await_voters(&mut story, &successors)?;
        assert!(story.pay(successors[0], 2, secs(2))?);
    }
    Ok(())
}

/// The others are replaced, spares first, so that only one of them is a voter when a transfer is confirmed.
/// All are then cut off from the rest, which is returned.
fn leave_all_but_the_first(story: &mut Story, listed: &[NodeId]) -> Result<Vec<NodeId>, Violation> {
    for &node in listed[1..].iter().rev() {
        story.replace(node);
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    }
    let rest: Vec<_> = story.world.node_ids().filter(|it| !listed.contains(it)).collect();
    assert!(story.pay(listed[0], 2, secs(1))?);
    story.part(listed, &rest);
    Ok(rest)
}

/// Three nodes of their file were not restored, and could tell them. They are cut off, and are no spares of the group.
#[test]
fn restored_hosts_wait_for_a_node_that_is_not_listed_for_their_group() -> Ending {
    restore_the_listed_hosts(one_group_among(8, false), HeldBy::Census)
}

#[test]
fn masters_make_restored_hosts_wait_for_the_only_unlisted_node() -> Ending {
    restore_the_listed_hosts(one_group_among(6, false), HeldBy::Masters)
}

#[test]
fn restored_hosts_wait_for_the_only_unlisted_node_under_stock_servers() -> Ending {
    restore_the_listed_hosts(one_group_among(6, true), HeldBy::Census)
}

fn restore_the_listed_hosts(shape: Shape, by: HeldBy) -> Ending {
    let mut story = Story::begin_in(shape, Options::default())?;
    let listed: Vec<_> = story.world.topology().placement[0].listed().collect();
    assert_eq!(listed.len(), 5);
    listed.iter().for_each(|&node| story.then(Fault::BackUp { node }));
    let founders @ [_, second, _] = story.nodes();
    let rest = leave_all_but_the_first(&mut story, &listed)?;
    for &node in &listed {
        story.then(Fault::FileFromBackup { node, number: 0, length: secs(20) });
        story.restart(node, Loss::SinceBackup);
    }
    hold_by(&mut story, &founders, rest[0], by)?;
    // Its answer is that it has a newer file.
    story.then(Fault::Mend);
    story.part(&listed, &rest[1..]);
    story.wait(secs(2))?;
    assert!(!story.pay(second, 3, secs(2))?, "the money was spent twice");
    story.end(&[])
}

/// Snapshots have the cluster file in them too.
#[test]
fn machines_that_are_reverted_in_turn_wait_for_a_node_that_is_not_listed() -> Ending {
    revert_the_listed_machines(one_group_among(8, false), HeldBy::Census)
}

#[test]
fn masters_make_reverted_machines_wait_for_the_only_unlisted_node() -> Ending {
    revert_the_listed_machines(one_group_among(6, false), HeldBy::Masters)
}

#[test]
fn reverted_machines_wait_for_the_only_unlisted_node_under_stock_servers() -> Ending {
    revert_the_listed_machines(one_group_among(6, true), HeldBy::Census)
}

fn revert_the_listed_machines(shape: Shape, by: HeldBy) -> Ending {
    let mut story = Story::begin_in(shape, Options::default())?;
    let listed: Vec<_> = story.world.topology().placement[0].listed().collect();
    let founders = story.nodes::<3>();
    listed.iter().try_for_each(|&node| take_snapshots(&mut story, [node]))?;
    let rest = leave_all_but_the_first(&mut story, &listed)?;
    listed.iter().for_each(|&node| story.mute(&[node], &listed));
    for &node in &listed {
        story.then(Fault::FileFromBackup { node, number: 0, length: secs(55) });
        story.then(Fault::Revert { node });
        story.wait(secs(5))?;
    }
    story.then(Fault::Mend);
    story.part(&listed, &rest);
    hold_by(&mut story, &founders, rest[0], by)?;
    story.end(&[])
}

/// Here a third of the nodes are merely down. None of them has had the group, so a plain release will do.
#[test]
fn a_release_ends_the_wait_for_a_node_that_is_not_listed() -> Ending {
    let mut story = Story::begin(6, 3, Options::default())?;
    let listed: Vec<_> = story.world.topology().placement[0].listed().collect();
    let (voters, absent) = (story.nodes::<3>(), (0..6).find(|it| !listed.contains(it)).unwrap());
    assert!(story.pay(voters[0], 2, secs(1))?);
    (0..6).for_each(|node| story.stop(node));
    listed[..4].iter().for_each(|&node| story.start(node));
    hold(&mut story, &voters, absent)?;
    voters.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    assert!(story.pay_from(voters[0], (2, 3), secs(1))?);
    [listed[4], absent].into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

/// Under stock servers one silent node is enough for that wait.
#[test]
fn a_release_soon_ends_the_wait_for_one_node_that_is_not_listed() -> Ending {
    for stock_masters in [false, true] {
        let mut story = Story::begin_in(one_group_among(6, stock_masters), Options::default())?;
        let listed: Vec<_> = story.world.topology().placement[0].listed().collect();
        let (voters, absent) =
            (story.nodes::<3>(), (0..6).find(|it| !listed.contains(it)).unwrap());
        assert!(story.pay(voters[0], 2, secs(1))?);
        (0..6).for_each(|node| story.stop(node));
        listed.iter().for_each(|&node| story.start(node));
        if stock_masters {
            hold(&mut story, &voters, absent)?;
            voters.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
        }
        assert!(
            story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?,
            "{stock_masters}"
        );
        assert!(story.pay_from(voters[0], (2, 3), secs(1))?);
        story.start(absent);
        story.end(&[])?;
    }
    Ok(())
}

/// One voter missed the move, one has forgotten it, and the file that was chosen knows nothing of it.
#[test]
fn a_start_finds_a_replica_on_a_node_that_only_a_discarded_file_listed() -> Ending {
    let mut story = Story::begin(6, 3, Options::default())?;
    let [replaced, stays, absent] = story.nodes();
    let listed: Vec<_> = story.world.topology().placement[0].listed().collect();
    let stray = (0..6).find(|it| !listed.contains(it)).unwrap();
    [stays, replaced].into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    story.stop(absent);
    story.then(Fault::PartFilesByPin { nodes: (0..6).collect(), group: 0, node: stray });
    await_voters(&mut story, &[stays, absent, stray])?;
    assert!(story.pay(stays, 2, secs(1))?);

    (0..6).filter(|&it| it != absent).for_each(|node| story.stop(node));
    // An epoch that changes nothing.
    story.then(Fault::Pin { group: 0, node: replaced });
    for node in 0..6 {
        story.then(Fault::CopyFile { node });
        let is_restored = [stays, replaced].contains(&node);
        let loss = if is_restored { Loss::SinceBackup } else { Loss::Unsynced };
        story.then(Fault::Start { node, loss });
    }
    story.wait(secs(10))?;
    assert!(!story.pay(stays, 3, secs(2))?, "the money was spent twice");
    story.end(&[])
}

/// The group has logged an epoch of the file that is given up. The runbook raises the chosen one's for that.
#[test]
fn a_group_that_followed_a_parted_file_moves_once_the_chosen_file_has_as_high_an_epoch() -> Ending {
    let mut story = Story::begin(4, 3, Options::default())?;
    let [first, second, retire] = story.nodes();
    story.then(Fault::PartFiles { nodes: vec![0, 1, 2, 3], retire });
    await_voters(&mut story, &[first, second, 3])?;
    assert!(story.pay(first, 2, secs(1))?);
    for node in 0..4 {
        story.stop(node);
        story.then(Fault::CopyFile { node });
        story.start(node);
        story.wait(secs(3))?;
    }
    assert!(!story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    assert!(story.world.leader_of(0).is_some());

    // An epoch that changes nothing.
    story.then(Fault::Pin { group: 0, node: first });
    await_voters(&mut story, &[first, second, retire])?;
    story.end(&[])
}

/// Both are put back at once, and the sources step back by about the undone time. Their census is from the first start.
#[test]
fn machines_whose_restore_a_step_has_hidden_wait_for_a_node_that_is_not_listed() -> Ending {
    hide_a_restore_by_a_step(false)
}

#[test]
fn a_restore_that_a_step_has_hidden_loses_nothing_when_voters_are_dropped() -> Ending {
    hide_a_restore_by_a_step(true)
}

fn hide_a_restore_by_a_step(drops: bool) -> Ending {
    let shape = Shape { limits: with_drops_if(drops), ..one_group_among(12, true) };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [replaced, stays, absent] = story.nodes();
    let reverted = [replaced, stays];
    let listed: Vec<_> = story.world.topology().placement[0].listed().collect();
    let unaware = Vec::from_iter(listed.iter().copied().filter(|it| !reverted.contains(it)));
    let rest = Vec::from_iter(story.world.node_ids().filter(|it| !listed.contains(it)));
    let handover_target = rest[0];
    take_snapshots(&mut story, reverted)?;
    story.part(&unaware, &[replaced, stays, handover_target]);
    // The move must end before the absent voter is dropped, or every voter would be put back.
    story.wait(secs(if drops { 1 } else { 10 }))?;
    unaware.iter().for_each(|&node| story.then(Fault::StaleFile { node, length: secs(60) }));
    story.then(Fault::Pin { group: 0, node: handover_target });
    await_voters(&mut story, &[stays, absent, handover_target])?;
    assert!(story.pay(stays, 2, secs(10))?);

    let counter = story.world.counter(stays);
    for node in reverted {
        story.then(Fault::FileFromBackup { node, number: 0, length: secs(45) });
        story.then(Fault::Revert { node });
    }
    let offset = story.world.counter(stays) - counter;
    story.then(Fault::StepSources { offset, within: Span::ZERO });
    // They meet the third founder, and then each other.
    for apart in [&listed[..], &reverted, &[]] {
        story.then(Fault::Mend);
        story.part(&reverted, &rest);
        story.part(&[handover_target], &listed);
        reverted.into_iter().for_each(|node| story.part(&[node], apart));
        story.wait(secs(4))?;
    }
    hold(&mut story, &reverted, handover_target)?;
    story.then(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
    story.end(&[])
}

/// The new nodes are down when the founders are restored, and all five masters have rebooted, so many on empty disks.
fn restored_out_of_reach(wiped: usize) -> Result<(Story, [NodeId; 3]), Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    (0..3).for_each(|node| story.then(Fault::BackUp { node }));
    let founders @ [stays, second, third] = story.nodes();
    for node in [second, third] {
        story.replace(node);
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    }
    assert!(story.pay(stays, 2, secs(1))?);
    (0..5).for_each(|node| story.stop(node));
    story.reboot_masters(0..5);
    (0..wiped).for_each(|master| story.then(Fault::WipeMaster { region: 0, master }));
    for node in founders {
        story.then(Fault::FileFromBackup { node, number: 0, length: secs(40) });
        story.then(Fault::Start { node, loss: Loss::SinceBackup });
    }
    Ok((story, founders))
}

#[test]
fn restored_hosts_wait_while_one_master_remembers_a_newer_file() -> Ending {
    for wiped in [0, 4] {
        let (mut story, founders) = restored_out_of_reach(wiped)?;
        founders.into_iter().try_for_each(|node| hold(&mut story, &[node], node))?;
        assert!(!story.pay(founders[0], 3, secs(2))?, "the money was spent twice");
        [3, 4].into_iter().for_each(|node| story.start(node));
        story.end(&[])?;
    }
    Ok(())
}

/// Only a node that is gone has had the newer file, and all disks are good.
#[test]
fn a_release_ends_the_wait_for_a_file_that_is_lost() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    assert!(story.pay(0, 2, secs(1))?);
    (0..3).for_each(|node| story.then(Fault::StaleFile { node, length: secs(50) }));
    story.mute(&[3], &[0, 1, 2]);
    story.then(Fault::AddNode { region: 0 });
    story.wait(secs(2))?;
    story.stop(3);
    (0..3).for_each(|node| story.restart(node, Loss::Unsynced));
    (0..3).try_for_each(|node| hold(&mut story, &[node], node))?;
    (0..3).for_each(|node| story.then(Fault::Release { node, group: 0 }));
    story.wait(secs(3))?;
    assert!(story.pay_from(0, (3, 1), secs(5))?);
    story.start(3);
    story.end(&[])
}

/// Every machine that they know of is as it would be after a power cut on the day of the backup.
#[test]
#[should_panic(expected = "they have formed a second group")]
fn known_bug_a_former_cluster_restored_with_its_old_file_serves_an_old_ledger() {
    let (mut story, founders) = restored_out_of_reach(5).unwrap();
    let is_held = hold(&mut story, &founders[..1], founders[0]).is_ok();
    assert!(is_held, "they have formed a second group");
}

/// C runs twice, and B misses the replacement of A. A is then put back, and hears C's first process before B.
#[test]
fn a_twins_word_that_it_has_rejoined_excuses_no_search() -> Ending {
    let mut story = Story::begin_in(one_group_among(3, true), Options::default())?;
    let [a, b, c] = story.nodes();
    story.then(Fault::BackUp { node: a });
    story.then(Fault::Twin { node: c, loss: Loss::Unsynced });
    story.wait(secs(4))?;
    story.then(Fault::StaleFile { node: b, length: secs(40) });
    let d = story.replace(a);
    story.part(&[b], &[a, c, d]);
    await_voters(&mut story, &[c, b, d])?;
    assert!(story.pay(c, 2, secs(3))?);

    story.part(&[d], &[a, c]);
    story.then(Fault::SwapTwins { node: c });
    story.restart(a, Loss::SinceBackup);
    story.wait(secs(1))?;
    story.then(Fault::Mend);
    story.part(&[a, b], &[c, d]);
    story.then(Fault::SwapTwins { node: c });
    story.then(Fault::KillTwin { node: c });
    hold(&mut story, &[a], d)?;
    story.end(&[])
}

/// B has been dropped, so only A knows that C runs twice. A is replaced and put back, and hears C's first process.
fn put_back_beside_a_twin(stock_masters: bool, has_old_file: bool, loss: Loss) -> Ending {
    let mut story = Story::begin_in(one_group_among(3, stock_masters), Options::default())?;
    let [a, b, c] = story.nodes();
    story.stop(b);
    await_voters(&mut story, &[c, a])?;
    story.wait(secs(1))?;
    [a, c].into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    story.then(Fault::Twin { node: c, loss: Loss::Unsynced });
    story.start(b);
    await_voters(&mut story, &[c, a, b])?;
    let d = story.replace(a);
    await_voters(&mut story, &[c, b, d])?;
    assert!(story.pay(c, 2, secs(3))?);

    story.part(&[a, c], &[b, d]);
    for node in [a, c].into_iter().filter(|_| has_old_file) {
        story.then(Fault::FileFromBackup { node, number: 0, length: secs(20) });
    }
    story.then(Fault::SwapTwins { node: c });
    story.restart(a, loss);
    story.wait(secs(10))?;
    let is_held = story.replica(a).is_none_or(|it| it.role == Role::Recovering);
    assert!(is_held, "they have formed a second group");
    story.then(Fault::SwapTwins { node: c });
    story.then(Fault::KillTwin { node: c });
    story.end(&[])
}

#[test]
fn one_of_two_voters_searches_if_it_has_been_replaced() -> Ending {
    put_back_beside_a_twin(true, false, Loss::SinceBackup)
}

#[test]
fn one_of_two_voters_waits_for_a_cluster_file_that_its_masters_know_of() -> Ending {
    put_back_beside_a_twin(false, true, Loss::SinceBackup)?;
    put_back_beside_a_twin(false, true, Loss::Everything)
}
