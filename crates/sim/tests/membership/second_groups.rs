//! A dropped voter survives a write-off of all other nodes, and those start again on their own disks, out of its reach.

use meridian_engine::Role;
use meridian_model::NodeId;
use meridian_sim::{Fault, Options, Shape, Violation};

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

/// The command cannot tell a paused node from a dead one, and the two need no other to go on.
#[test]
#[should_panic(expected = "check: One")]
fn known_bug_voters_that_are_written_off_while_only_paused_go_on_as_a_second_group() {
    let tell = || {
        let mut story = Story::begin(4, 3, Options::default())?;
        let [survivor, paused @ ..] = story.nodes::<3>();
        for node in paused {
            story.then(Fault::StaleFile { node, length: LONG });
            story.then(Fault::Pause { node, length: secs(12) });
        }
        story.part(&paused, &[survivor, 3]);
        story.wait(secs(7))?;
        assert!(story.write_off(&paused)?);
        story.wait(secs(15))
    };
    tell().unwrap();
}
