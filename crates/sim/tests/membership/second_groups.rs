//! Nodes that were written off start again on their own disks, or wake, out of the survivor's reach.

use meridian_engine::Role;
use meridian_model::NodeId;
use meridian_sim::{Fault, Options, Shape, Violation};
use meridian_time::Span;

use crate::story::*;

/// Of four nodes. Returns the two written-off voters, and the node that had no replica.
fn go_on_from_a_dropped_voter(shape: Shape) -> Result<(Story, [NodeId; 3]), Violation> {
    let mut story = Story::begin_in(shape, Options::default())?;
    let voters @ [a, b, survivor] = story.nodes();
    let lost = [a, b, (0..4).find(|it| !voters.contains(it)).unwrap()];
    story.stop(survivor);
    story.wait(secs(25))?;
    assert_eq!(story.replica(a).unwrap().voters.len(), 2);
    for node in lost {
        story.then(Fault::StaleFile { node, length: LONG });
        story.stop(node);
    }
    story.start(survivor);
    story.wait(secs(7))?;
    assert!(story.write_off(&lost)?);
    story.wait(secs(3))?;
    story.part(&lost, &[survivor]);
    Ok((story, lost))
}

fn stay_held(mut story: Story, lost @ [a, b, _]: [NodeId; 3]) -> Ending {
    lost.into_iter().for_each(|node| story.start(node));
    for _ in 0..2 {
        story.wait(secs(10))?;
        for node in [a, b] {
            assert_eq!(story.replica(node).unwrap().role, Role::Recovering);
            story.then(Fault::Release { node, group: 0 });
        }
    }
    Ok(())
}

#[test]
fn written_off_voters_wait_for_a_dropped_voter_under_any_time_servers() -> Ending {
    [false, true].into_iter().try_for_each(|stock_masters| {
        let (story, lost) = go_on_from_a_dropped_voter(one_group_among(4, stock_masters))?;
        stay_held(story, lost)
    })
}

/// A node tells only the masters of its own region.
#[test]
fn written_off_voters_wait_for_a_dropped_voter_that_is_alone_in_its_region() -> Ending {
    let (story, lost) =
        go_on_from_a_dropped_voter(Shape { regions: 3, groups: 3, ..one_group_among(4, false) })?;
    stay_held(story, lost)
}

#[test]
fn written_off_voters_wait_for_another_regions_survivor() -> Ending {
    let shape = Shape { regions: 2, groups: 4, ..one_group_among(4, false) };
    let (story, lost) = go_on_from_a_dropped_voter(shape)?;
    stay_held(story, lost)
}

/// Every process that they reach is as it would be after a power cut beside a dead node.
#[test]
#[should_panic(expected = "check: One")]
fn known_bug_written_off_voters_form_a_second_group_if_every_master_has_forgotten() {
    let (mut story, lost) = go_on_from_a_dropped_voter(one_group_among(4, false)).unwrap();
    (0..4).filter(|it| !lost.contains(it)).for_each(|node| story.stop(node));
    story.reboot_masters(0..5);
    (0..5).for_each(|master| story.then(Fault::WipeMaster { region: 0, master }));
    stay_held(story, lost).unwrap();
}

/// Two of three voters, with one node that has no replica if there are four. `before` comes ahead of the write-off.
fn write_off_live_voters(
    shape: Shape,
    before: impl Fn(&mut Story, NodeId),
) -> Result<(Story, [NodeId; 3]), Violation> {
    let mut story = Story::begin_in(shape, Options::default())?;
    let nodes @ [_, b, c] = story.nodes();
    for node in [b, c] {
        story.then(Fault::StaleFile { node, length: LONG });
        before(&mut story, node);
    }
    let rest = Vec::from_iter(story.world.node_ids().filter(|it| ![b, c].contains(it)));
    story.part(&[b, c], &rest);
    story.wait(secs(7))?;
    assert!(story.write_off(&[b, c])?);
    Ok((story, nodes))
}

fn pause(story: &mut Story, node: NodeId) {
    story.then(Fault::Pause { node, length: secs(12) });
}

/// A payment waits at each as it wakes.
fn stay_fenced((mut story, [survivor, b, c]): (Story, [NodeId; 3])) -> Ending {
    story.pay_from(b, (1, 2), Span::ZERO)?;
    assert!(!story.pay_from(c, (2, 3), secs(15))?, "a second group has confirmed a transfer");
    assert!(story.pay_from(survivor, (3, 1), secs(5))?);
    [b, c].into_iter().for_each(|node| story.world.give_newest_file(node));
    story.end(&[])
}

#[test]
fn voters_that_are_written_off_while_only_paused_form_no_second_group() -> Ending {
    let (mut story, _) = write_off_live_voters(one_group_among(4, false), pause)?;
    story.wait(secs(15))?;
    stay_fenced(write_off_live_voters(one_group_among(4, false), pause)?)
}

#[test]
fn paused_voters_stay_fenced_while_a_minority_of_the_masters_has_forgotten() -> Ending {
    let (mut story, nodes) = write_off_live_voters(one_group_among(4, false), pause)?;
    story.then(Fault::Pause { node: nodes[0], length: secs(6) });
    story.then(Fault::Pause { node: 3, length: secs(6) });
    story.reboot_masters(2..3);
    (0..2).for_each(|master| story.then(Fault::WipeMaster { region: 0, master }));
    stay_fenced((story, nodes))
}

/// They wake once the masters tell the time again.
#[test]
fn paused_voters_stay_fenced_after_a_power_cut_of_the_masters() -> Ending {
    let pause = |story: &mut Story, node| story.then(Fault::Pause { node, length: secs(27) });
    let (mut story, nodes) = write_off_live_voters(one_group_among(4, false), pause)?;
    story.reboot_masters(0..5);
    (0..2).for_each(|master| story.then(Fault::WipeMaster { region: 0, master }));
    story.wait(secs(15))?;
    stay_fenced((story, nodes))
}

/// They have no evidence either way, and their clocks could serve on in holdover.
#[test]
fn paused_voters_that_wake_out_of_their_masters_reach_wait_for_them() -> Ending {
    let pause_unheard = |story: &mut Story, node| {
        story.then(Fault::Pause { node, length: secs(9) });
        story.then(Fault::SlowTime { node, lag: secs(30), length: secs(20) });
    };
    stay_fenced(write_off_live_voters(one_group_among(4, false), pause_unheard)?)
}

/// No node is left in their regions, so it is the command that tells their masters.
#[test]
fn paused_voters_that_are_alone_in_their_regions_form_no_second_group() -> Ending {
    let shape = Shape { regions: 3, groups: 3, ..one_group_among(3, false) };
    let (mut story, [_, b, _]) = write_off_live_voters(shape, pause)?;
    assert!(!story.pay(b, 2, secs(15))?, "a second group has confirmed a transfer");
    Ok(())
}

#[test]
fn a_write_off_of_most_machines_needs_no_master_and_goes_on_with_new_ones() -> Ending {
    let mut story = Story::begin(4, 3, Options::default())?;
    let [survivor, lost @ ..] = story.nodes::<3>();
    for master in 0..5 {
        story.then(Fault::Master { region: 0, master, fault: None, length: secs(15) });
        story.then(Fault::WipeMaster { region: 0, master });
    }
    lost.into_iter().for_each(|node| story.stop(node));
    story.wait(secs(7))?;
    assert!(story.write_off(&lost)?);
    story.wait(secs(10))?;
    assert!(story.pay(survivor, 2, secs(60))?);
    Ok(())
}

/// The two and most of their masters are just as they would be if the other machines had died during the pause.
#[test]
#[should_panic(expected = "check: One")]
fn known_bug_live_voters_that_are_written_off_go_on_if_most_of_their_masters_know_nothing() {
    let (mut story, [survivor, ..]) =
        write_off_live_voters(one_group_among(4, false), pause).unwrap();
    [survivor, 3].into_iter().for_each(|node| story.stop(node));
    (0..3).for_each(|master| story.then(Fault::WipeMaster { region: 0, master }));
    story.wait(secs(15)).unwrap();
}
