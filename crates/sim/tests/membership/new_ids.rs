//! A written-off replica comes back and goes on as a new learner, and its leader is lost before it has sent an
//! entry. Its log still counts its former id as a voter.

use meridian_engine::Role;
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Shape, Step, Violation};
use meridian_time::Span;

use crate::story::*;

/// All have a transfer. The first survives a write-off, and is stopped as soon as so many others have their new ids.
fn left_under_new_ids(count: usize) -> Result<(Story, [NodeId; 3]), Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let nodes @ [first, second, third] = story.nodes();
    assert!(story.pay(first, 2, secs(1))?);
    // So that the others know of a later start of it than its first.
    story.restart(second, Loss::Unsynced);
    story.wait(secs(3))?;
    [second, third].into_iter().for_each(|node| story.stop(node));
    story.wait(secs(7))?;
    assert!(story.write_off(&[second, third])?);
    assert!(story.wait_until(secs(10), |it| it.replica(first).unwrap().leader == Some(first))?);
    story.wait(secs(1))?;
    for (before, &node) in nodes[1..=count].iter().enumerate() {
        story.start(node);
        let limit = story.world.now() + secs(10);
        while story.world.coverage().get("replicas_reused").is_none_or(|&it| it <= before as u64) {
            assert!(story.world.now() < limit);
            story.wait(Span::from_micros(50))?;
        }
        story.part(&[first], &[node]);
        assert_eq!(story.replica(node).unwrap().voters.len(), 3, "it has had no entry");
    }
    story.stop(first);
    story.then(Fault::Mend);
    story.wait(secs(8))?;
    Ok((story, nodes))
}

fn install(story: &mut Story, survivors: &[NodeId], lost: &[NodeId]) -> Ending {
    assert!(story.write_off(lost)?);
    story.wait(secs(8))?;
    // One machine alone does not serve, so it is enough that it is elected.
    let leads = |&node: &NodeId| story.replica(node).unwrap().leader == Some(node);
    assert!(survivors.iter().any(leads), "the last copy is up, and nobody leads");
    Ok(())
}

/// Wallet 2 has the money for both only by the first transfer. The survivor's disk is lost once the group is whole.
fn serve_and_refill(mut story: Story, survivor: NodeId) -> Ending {
    story.wait(secs(20))?;
    assert!(story.pay_from(survivor, (2, 3), secs(5))?);
    assert!(story.pay_from(survivor, (2, 1), secs(5))?);
    assert!(story.wait_until(secs(60), |it| it.world.unsettled().is_none())?);
    assert_eq!(story.replica(survivor).unwrap().voters.len(), 3);
    story.restart(survivor, Loss::Everything);
    story.end(&[])
}

#[test]
fn a_new_learner_that_has_had_no_entry_can_be_the_next_survivor() -> Ending {
    for loss in [Loss::Everything, Loss::Unsynced] {
        for is_restarted in [false, true] {
            let (mut story, [first, second, third]) = left_under_new_ids(1)?;
            if is_restarted {
                story.restart(second, Loss::Unsynced);
                story.wait(secs(8))?;
            }
            install(&mut story, &[second], &[first, third])?;
            story.then(Fault::Start { node: first, loss: Loss::Everything });
            story.then(Fault::Start { node: third, loss });
            serve_and_refill(story, second)?;
        }
    }
    Ok(())
}

/// Each would wait for the other's former id, and neither can be named as lost while it shows a copy.
#[test]
fn one_of_two_new_learners_that_have_had_no_entry_can_be_the_next_survivor() -> Ending {
    for count in [1, 2] {
        let (mut story, [first, second, third]) = left_under_new_ids(count)?;
        story.start(third);
        story.wait(secs(8))?;
        install(&mut story, &[second, third], &[first])?;
        story.then(Fault::Start { node: first, loss: Loss::Everything });
        serve_and_refill(story, second)?;
    }
    Ok(())
}

#[test]
fn a_new_learner_follows_lost_voters_that_return_before_the_second_write_off() -> Ending {
    for is_restarted in [false, true] {
        let (mut story, [first, second, third]) = left_under_new_ids(1)?;
        story.write_off(&[first, third])?;
        story.wait(secs(3))?;
        if is_restarted {
            story.restart(second, Loss::Unsynced);
        }
        [first, third].into_iter().for_each(|node| story.start(node));
        serve_and_refill(story, first)?;
    }
    Ok(())
}

/// Under their former ids they would be a majority of the old voters, while the first survivor is back and out of reach.
#[test]
fn new_ids_form_no_group_by_a_restart_or_a_release() -> Ending {
    let (mut story, nodes) = left_under_new_ids(2)?;
    restart_and_release_apart_from_the_first(&mut story, nodes)?;
    serve_and_refill(story, nodes[0])
}

/// It stops before the freeze is saved, before the fence, or before the install.
#[test]
fn new_ids_form_no_group_by_a_restart_or_a_release_after_half_a_write_off() -> Ending {
    for millis in [0, 10, 500] {
        let (mut story, nodes) = left_under_new_ids(2)?;
        story.begin_write_off(&nodes[..1]);
        story.wait(Span::from_millis(millis))?;
        assert!(story.world.is_writing_off(), "{:?}", story.refusal());
        story.then(Fault::InterruptWriteOffs);
        restart_and_release_apart_from_the_first(&mut story, nodes)?;
        story.wait(secs(8))?;
        story.write_off(&[])?;
        serve_and_refill(story, nodes[0])?;
    }
    Ok(())
}

fn restart_and_release_apart_from_the_first(
    story: &mut Story,
    [first, second, third]: [NodeId; 3],
) -> Ending {
    story.part(&[first], &[second, third]);
    story.start(first);
    for _ in 0..2 {
        story.wait(secs(8))?;
        for node in [second, third] {
            story.then(Fault::Release { node, group: 0 });
        }
        story.wait(secs(5))?;
        for node in [second, third] {
            assert_eq!(story.replica(node).unwrap().leader, None);
            story.then(Fault::Kill { node, loss: Loss::Unsynced, length: BRIEFLY });
        }
    }
    story.then(Fault::Mend);
    Ok(())
}

#[test]
fn the_first_survivor_may_return_with_its_data_after_a_write_off_for_a_new_learner() -> Ending {
    let (mut story, [first, second, third]) = left_under_new_ids(1)?;
    install(&mut story, &[second], &[first, third])?;
    story.start(third);
    story.wait(secs(20))?;
    assert!(story.pay_from(second, (2, 3), secs(5))?);
    story.start(first);
    story.wait(secs(20))?;
    assert!(story.replica(first).unwrap().written_off.contains(&first), "it was filled anew");
    story.read(first);
    serve_and_refill(story, second)
}

/// They start at each stage of the second write-off.
#[test]
fn lost_voters_may_return_with_their_data_during_a_write_off_for_a_new_learner() -> Ending {
    for step in [None, Some(Step::Elected), Some(Step::CommitsChange)] {
        for loss in [Loss::Everything, Loss::Unsynced] {
            let (mut story, [first, second, third]) = left_under_new_ids(1)?;
            assert!(story.write_off(&[first, third])?);
            if step == Some(Step::CommitsChange) {
                story.start(third);
            }
            if let Some(step) = step {
                assert!(story.wait_for(second, step, secs(5))?);
            }
            story.then(Fault::Start { node: first, loss });
            story.start(third);
            story.wait(secs(20))?;
            story.read(first);
            story.wait(secs(2))?;
            story.restart(first, Loss::Everything);
            serve_and_refill(story, second)?;
        }
    }
    Ok(())
}

/// Its disk is put back between the two write-offs, and perhaps again once the group is whole.
#[test]
fn an_old_disk_with_the_new_id_changes_nothing() -> Ending {
    for is_late in [false, true] {
        let (mut story, [first, second, third]) = left_under_new_ids(1)?;
        story.then(Fault::BackUp { node: second });
        story.write_off(&[first, third])?;
        story.wait(secs(1))?;
        story.restart(second, Loss::SinceBackup);
        story.wait(secs(8))?;
        install(&mut story, &[second], &[first, third])?;
        story.then(Fault::Start { node: first, loss: Loss::Everything });
        story.start(third);
        assert!(story.wait_until(secs(60), |it| it.world.unsettled().is_none())?);
        if is_late {
            story.restart(second, Loss::SinceBackup);
        }
        serve_and_refill(story, first)?;
    }
    Ok(())
}

/// The word is for the other survivor too, whose log has the new id.
#[test]
fn a_new_learner_keeps_its_new_id_beside_a_survivor_that_knows_it() -> Ending {
    let mut story = Story::begin(5, 5, Options::default())?;
    let [first, second, gone @ ..] = story.nodes::<5>();
    assert!(story.pay(first, 2, secs(1))?);
    gone.into_iter().for_each(|node| story.stop(node));
    story.wait(secs(8))?;
    story.write_off(&gone)?;
    assert!(story.wait_until(secs(10), |it| it.replica(second).unwrap().voters.len() == 2)?);
    assert_eq!(story.replica(second).unwrap().leader, Some(first));
    story.start(gone[0]);
    assert!(story.wait_for(first, Step::Adds(gone[0]), secs(10))?);
    story.part(&[first], &gone);
    let reused = |it: &Story| it.world.coverage().get("replicas_reused").copied();
    assert!(story.wait_until(secs(10), |it| reused(it) == Some(1))?);
    story.stop(first);
    story.then(Fault::Mend);
    story.wait(secs(8))?;
    story.write_off(&[first, gone[1], gone[2]])?;
    story.wait(secs(10))?;
    assert_eq!(story.replica(gone[0]).unwrap().leader, Some(second));
    assert_eq!(reused(&story), Some(1));
    story.then(Fault::Start { node: first, loss: Loss::Everything });
    gone[1..].iter().for_each(|&node| story.start(node));
    story.end(&[])
}

/// The third remembers the former id's starts, and must not make the sole voter recover and wait for the first.
#[test]
fn a_survivor_under_a_new_id_is_not_taken_for_a_duplicate_process() -> Ending {
    let (mut story, [first, second, third]) = left_under_new_ids(1)?;
    install(&mut story, &[second], &[first, third])?;
    story.start(third);
    story.wait(secs(10))?;
    assert_eq!(story.world.coverage().get("superseded").copied().unwrap_or(0), 0);
    story.replace(first);
    serve_and_refill(story, second)
}

/// How often a replica has gone on under a new id.
fn reused(story: &Story) -> u64 {
    story.world.coverage().get("replicas_reused").copied().unwrap_or(0)
}

fn all_but(story: &Story, nodes: &[NodeId]) -> Vec<NodeId> {
    story.world.node_ids().filter(|it| !nodes.contains(it)).collect()
}

/// Each is started, and is cut off from all others as soon as it has its new id.
fn cut_off_under_new_ids(story: &mut Story, returning: &[NodeId]) -> Ending {
    for &node in returning {
        let (before, limit) = (reused(story), story.world.now() + secs(10));
        story.start(node);
        while reused(story) == before {
            assert!(story.world.now() < limit);
            story.wait(Span::from_micros(50))?;
        }
        story.part(&all_but(story, &[node]), &[node]);
        assert!(story.replica(node).unwrap().written_off.is_empty(), "it has had no entry");
    }
    Ok(())
}

/// The first confirms a transfer with the third. The second hears neither when it goes back to its id.
#[test]
fn a_new_learner_does_not_pass_over_what_the_first_survivor_confirmed() -> Ending {
    write_off_the_first_survivor_after_a_transfer(false)
}

#[test]
fn a_new_learner_passes_over_nothing_when_voters_are_dropped() -> Ending {
    write_off_the_first_survivor_after_a_transfer(true)
}

fn write_off_the_first_survivor_after_a_transfer(drops: bool) -> Ending {
    let limits = with_drops_if(drops);
    for loss in [Loss::Everything, Loss::Unsynced] {
        let shape = Shape { nodes: 7, groups: 1, limits, ..Shape::default() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let [first, second, third] = story.nodes();
        [second, third].into_iter().for_each(|node| story.stop(node));
        story.wait(secs(7))?;
        assert!(story.write_off(&[second, third])?);
        story.wait(secs(3))?;
        cut_off_under_new_ids(&mut story, &[second])?;
        story.start(third);
        assert!(story.wait_until(secs(30), |it| it.replica(first).unwrap().voters.len() == 2)?);
        story.wait(secs(10))?;
        assert!(story.pay(first, 2, secs(5))?);
        story.stop(first);
        story.wait(secs(8))?;
        for _ in 0..2 {
            story.begin_write_off(&[first]);
            story.wait(secs(8))?;
        }
        let before = reused(&story);
        story.then(Fault::Mend);
        story.wait(secs(8))?;
        assert!(drops || reused(&story) == before, "it has kept its new id");
        story.write_off(&[first])?;
        story.wait(secs(8))?;
        story.then(Fault::Start { node: first, loss });
        serve_and_refill(story, third)?;
    }
    Ok(())
}

/// Two new learners and a voter that proves its disk would be a majority of five, while the survivors serve.
#[test]
fn new_ids_back_nobody_while_the_survivors_are_cut_off() -> Ending {
    cut_off_the_survivors_from_new_ids(false)
}

#[test]
fn new_ids_back_nobody_when_voters_are_dropped() -> Ending {
    cut_off_the_survivors_from_new_ids(true)
}

fn cut_off_the_survivors_from_new_ids(drops: bool) -> Ending {
    let limits = with_drops_if(drops);
    let shape = Shape { nodes: 9, replicas: 5, groups: 1, limits, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [first, second, gone @ ..] = story.nodes::<5>();
    gone.into_iter().for_each(|node| story.stop(node));
    story.wait(secs(8))?;
    story.write_off(&gone)?;
    assert!(story.wait_until(secs(10), |it| it.replica(second).unwrap().voters.len() == 2)?);
    cut_off_under_new_ids(&mut story, &gone[..2])?;
    story.then(Fault::Mend);
    story.part(&all_but(&story, &gone), &gone);
    story.wait(secs(10))?;
    assert!(story.pay(first, 2, secs(5))?);
    for _ in 0..2 {
        assert!(!story.write_off(&gone[2..])?);
        story.wait(secs(5))?;
    }
    story.start(gone[2]);
    for _ in 0..2 {
        story.wait(secs(8))?;
        gone.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
        story.wait(secs(5))?;
        story.read(gone[0]);
        for node in gone {
            assert_eq!(story.replica(node).unwrap().role, Role::Recovering);
            story.then(Fault::Kill { node, loss: Loss::Unsynced, length: BRIEFLY });
        }
    }
    story.then(Fault::Mend);
    story.wait(secs(20))?;
    assert!(drops || reused(&story) == 3, "all three have new ids");
    assert!(story.pay_from(gone[0], (2, 3), secs(5))?);
    assert!(story.pay_from(gone[0], (2, 1), secs(5))?);
    story.end(&[])
}

/// Both survivors add the third again, in the order of the file, and so the first under the higher id.
/// Then the first is started with its data, and the third on an empty disk.
fn beside_the_first_survivor(has_new_id: bool) -> Result<(Story, [NodeId; 3]), Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [second, third, first] = story.nodes();
    assert!(story.pay(first, 2, secs(1))?);
    story.wait(secs(1))?;
    [second, third].into_iter().for_each(|node| story.stop(node));
    story.wait(secs(7))?;
    assert!(story.write_off(&[second, third])?);
    story.wait(secs(3))?;
    if has_new_id {
        cut_off_under_new_ids(&mut story, &[second])?;
    }
    story.stop(first);
    story.then(Fault::Mend);
    if !has_new_id {
        story.start(second);
    }
    story.wait(secs(8))?;
    for _ in 0..=usize::from(has_new_id) {
        story.write_off(&[first, third])?;
        story.wait(secs(8))?;
    }
    story.start(first);
    story.wait(secs(10))?;
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.wait(secs(60))?;
    assert!(story.pay_from(second, (2, 3), secs(5))?);
    Ok((story, [first, second, third]))
}

#[test]
fn a_survivor_that_was_written_off_in_turn_keeps_no_empty_node_from_being_filled() {
    let (story, [_, second, third]) = beside_the_first_survivor(true).unwrap();
    assert!(story.replica(second).unwrap().voters.contains(&third), "the third is never filled");
}

/// The wait is the same if the second had never taken its new id.
#[test]
fn emptying_the_folder_of_a_written_off_survivor_makes_the_group_whole() -> Ending {
    for has_new_id in [false, true] {
        let (mut story, [first, second, _]) = beside_the_first_survivor(has_new_id)?;
        story.restart(first, Loss::Everything);
        assert!(story.wait_until(secs(60), |it| it.world.unsettled().is_none())?);
        assert!(story.pay_from(second, (2, 1), secs(5))?);
        story.end(&[])?;
    }
    Ok(())
}
