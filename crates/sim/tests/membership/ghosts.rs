//! Replaced replicas come back in ways that a plain restart from a backup does not cover.

use meridian_engine::{Limits, Role};
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Shape, Step, Violation, World};
use meridian_time::Span;

use crate::story::*;

fn await_voters(story: &mut Story, voters: &[NodeId]) -> Ending {
    let has_them = |story: &Story| {
        let known = story.replica(voters[0]).map_or(vec![], |it| it.voters);
        known.len() == voters.len() && voters.iter().all(|it| known.contains(it))
    };
    assert!(story.wait_until(secs(30), has_them)?, "{:?}", story.replica(voters[0]));
    Ok(())
}

fn take_snapshots(story: &mut Story, nodes: [NodeId; 2]) -> Ending {
    for node in nodes {
        story.then(Fault::BackUp { node });
        story.then(Fault::Snapshot { node });
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
        story.wait(secs(5))?;
    }
    Ok(())
}

/// Two machines are put back, one at a time, and then meet the third founder. Node 3 has the only good copy.
fn revert_in_turn(mut story: Story, nodes: [NodeId; 2]) -> Ending {
    let founders = [0, 1, 2];
    story.part(&[3], &founders);
    founders.into_iter().for_each(|node| story.mute(&[node], &founders));
    for node in nodes {
        story.then(Fault::FileFromBackup { node, number: 0, length: secs(40) });
        story.then(Fault::Revert { node });
        story.wait(secs(5))?;
    }
    story.then(Fault::Mend);
    story.part(&[3], &founders);
    story.wait(secs(15))?;
    story.read(nodes[0]);
    assert!(!story.pay(nodes[0], 3, secs(2))?, "the money was spent twice");
    assert!(nodes.iter().all(|&it| story.replica(it).unwrap().waiting_for == [3]));
    story.end(&[])
}

/// A snapshot has the cluster file in it, so no founder knows that the spare is now wanted.
#[test]
fn reverted_machines_wait_for_a_spare_that_the_group_has_moved_to() -> Ending {
    let mut story = Story::begin(4, 3, Options::default())?;
    let [replaced, stays, absent] = story.nodes();
    take_snapshots(&mut story, [replaced, stays])?;
    story.part(&[absent], &[replaced, stays, 3]);
    story.then(Fault::StaleFile { node: absent, length: secs(60) });
    story.then(Fault::Pin { group: 0, node: 3 });
    await_voters(&mut story, &[stays, absent, 3])?;
    assert!(story.pay(stays, 2, secs(2))?);
    revert_in_turn(story, [replaced, stays])
}

/// The voter that was relieved returns just in time to commit its own removal. So the third founder
/// never learns that the stand-in votes.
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
    assert!(story.wait_for(leader, Step::Removes(relieved), secs(1))?);
    story.then(Fault::Mend);
    story.part(&[absent], &[leader, relieved, 3]);
    await_voters(&mut story, &[leader, absent, 3])?;
    assert!(story.pay(leader, 2, secs(1))?);
    revert_in_turn(story, [leader, relieved])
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

/// Whether none of `nodes` serves, and the world has no objection.
fn are_held(story: &mut Story, nodes: &[NodeId]) -> bool {
    story.wait(secs(10)).is_ok()
        && nodes.iter().all(|&it| story.replica(it).unwrap().role == Role::Recovering)
}

/// To the three this is the cluster's first start, which does not listen for a newer file.
#[test]
#[should_panic(expected = "the restored hosts formed a second group")]
fn known_bug_hosts_restored_from_before_their_first_start_do_not_listen_for_a_newer_file() {
    let shape = Shape { nodes: 3, groups: 1, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    (0..3).for_each(|node| world.inject(Fault::BackUp { node }));
    let (mut story, [_, second, third]) =
        restored_with_files(Story::open(world).unwrap(), Span::from_millis(1_500)).unwrap();
    assert!(are_held(&mut story, &[second, third]), "the restored hosts formed a second group");
}

/// Every voter is written off, and a retired node has the only copy. No search waits for that node.
#[test]
#[should_panic(expected = "the written-off voters formed a second group")]
fn known_bug_written_off_voters_do_not_wait_for_a_survivor_on_a_retired_node() {
    let play = || -> Result<bool, Violation> {
        let mut story = Story::begin(6, 3, Options::default())?;
        let [_, _, retired] = story.nodes();
        story.stop(retired);
        story.then(Fault::Retire { node: retired });
        let voters = story.nodes::<3>();
        await_voters(&mut story, &voters)?;
        story.wait(secs(5))?;
        voters.into_iter().for_each(|node| story.stop(node));
        story.start(retired);
        story.wait(secs(7))?;
        assert!(story.write_off(&[retired], &voters)?);
        await_voters(&mut story, &[retired])?;
        assert!(story.pay(retired, 2, secs(2))?);

        story.part(&[retired], &voters);
        voters.into_iter().for_each(|node| story.start(node));
        Ok(are_held(&mut story, &voters))
    };
    assert!(play().unwrap(), "the written-off voters formed a second group");
}

/// One node of their file was not restored, and could tell them. It is cut off, and is no spare of the group.
#[test]
#[should_panic(expected = "the restored hosts formed a second group")]
fn known_bug_restored_hosts_do_not_wait_for_a_node_that_is_not_listed_for_their_group() {
    let play = || -> Result<bool, Violation> {
        let mut story = Story::begin(6, 3, Options::default())?;
        let listed: Vec<_> = story.world.topology().placement[0].listed().collect();
        assert_eq!(listed.len(), 5);
        listed.iter().for_each(|&node| story.then(Fault::BackUp { node }));
        let founders @ [stays, second, third] = story.nodes();
        for node in [second, third] {
            story.replace(node);
            assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
        }
        let rest: Vec<_> = story.world.node_ids().filter(|it| !listed.contains(it)).collect();
        assert!(story.pay(stays, 2, secs(1))?);
        story.part(&listed, &rest);
        for &node in &listed {
            story.then(Fault::FileFromBackup { node, number: 0, length: secs(20) });
            story.restart(node, Loss::SinceBackup);
        }
        Ok(are_held(&mut story, &founders))
    };
    assert!(play().unwrap(), "the restored hosts formed a second group");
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
