//! A machine of a group of four or six is put back, and neither its host nor a nonce tells of that. Every quorum still
//! has a replica that remembers.

use meridian_engine::Safeguard;
use meridian_model::NodeId;
use meridian_sim::{Fault, Options, Shape, Violation};

use crate::leaders::on_the_brink;
use crate::scene::*;
use crate::story::{Ending, Story, secs};

fn shapes() -> [Shape; 2] {
    let four = Shape { replicas: 4, signals_restores: false, ..cluster(4) };
    [four, Shape { regions: 3, nodes: 6, replicas: 6, groups: 3, ..four }]
}

/// The voters that make a bare quorum with the leader, and the others.
fn split(story: &Story) -> (Vec<NodeId>, Vec<NodeId>) {
    let mut holders = story.voters();
    let laggards = holders.split_off(holders.len() / 2 + 1);
    (holders, laggards)
}

/// A bare quorum confirms a transfer. One of them is put back, and all the others die but for `alive`.
fn restore_in_a_bare_quorum(
    shape: Shape,
    place: usize,
    alive: usize,
    options: Options,
) -> Result<Story, Violation> {
    let (mut story, restored) = with_a_snapshot(|| {
        let mut story = Story::begin_in(shape, options)?;
        let (holders, laggards) = split(&story);
        story.part(&laggards, &holders);
        story.wait(secs(3)).map(|()| (story, holders[place]))
    })?;
    let (mut holders, _) = split(&story);
    assert!(story.pay(holders[0], 2, secs(2))?);
    holders.remove(place);
    holders[..holders.len() - alive].iter().for_each(|&node| story.stop(node));
    story.revert_and_set_forward(restored);
    story.then(Fault::Mend);
    story.wait(secs(20)).map(|()| story)
}

/// Wallet 1 has nothing left, and wallet 2 can pay twice, only if the transfer was kept.
fn assert_kept(mut story: Story, case: impl std::fmt::Debug) -> Ending {
    let node = split(&story).1[0];
    assert!(story.pay_from(node, (2, 3), secs(5))?, "{case:?} {:?}", story.world.unsettled());
    assert!(story.pay_from(node, (2, 1), secs(5))?, "{case:?}");
    for node in story.voters() {
        if !story.world.is_up(node) {
            story.start(node);
        }
    }
    story.end(&[])
}

fn with_and_without_nonces() -> [Options; 2] {
    let without = Some(meridian_sim::Safeguard::Engine(Safeguard::Tokens));
    [Options::default(), Options { without, ..Options::default() }]
}

#[test]
fn a_follower_that_is_restored_with_no_signal_loses_nothing_and_stops_nothing_beside_dead_voters()
-> Ending {
    for shape in shapes() {
        for options in with_and_without_nonces() {
            assert_kept(
                restore_in_a_bare_quorum(shape, 1, 1, options)?,
                (shape.replicas, options),
            )?;
        }
    }
    Ok(())
}

#[test]
fn a_leader_that_is_restored_with_no_signal_loses_nothing_beside_dead_voters() -> Ending {
    for shape in shapes() {
        for options in with_and_without_nonces() {
            let mut story = restore_in_a_bare_quorum(shape, 0, 1, options)?;
            story.start(story.voters()[1]);
            story.wait(secs(20))?;
            assert_kept(story, (shape.replicas, options))?;
        }
    }
    Ok(())
}

/// One live follower has the first entry and the other the second. The dead one may have completed a quorum for either.
fn split_by_a_second_entry() -> Result<Story, Violation> {
    restore_in_a_bare_quorum(shapes()[0], 0, 1, with_and_without_nonces()[1])
}

#[test]
#[should_panic(expected = "the group waits for the dead voter")]
fn known_bug_a_restored_leader_splits_the_followers_beside_a_dead_one() {
    let story = split_by_a_second_entry().unwrap();
    assert!(story.world.leader_of(0).is_some(), "the group waits for the dead voter");
}

#[test]
fn a_write_off_among_followers_that_contradict_each_other_says_that_it_can_lose_transfers() -> Ending
{
    let mut story = split_by_a_second_entry()?;
    assert!(story.write_off(&[story.voters()[1]])?);
    let run = story.world.last_write_off().unwrap().as_ref().unwrap();
    assert_eq!(run.plan.loss(), meridian_cluster::write_off::Loss::Unreplicated);
    Ok(())
}

/// With three voters this is the run that loses the transfer.
#[test]
fn a_restored_machine_and_the_voters_that_missed_a_transfer_elect_no_leader() -> Ending {
    for (shape, place) in shapes().into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut story = restore_in_a_bare_quorum(shape, place, 0, Options::default())?;
        assert_eq!(story.world.leader_of(0), None);
        split(&story).0[2..].iter().for_each(|&node| story.start(node));
        story.wait(secs(20))?;
        assert_kept(story, (shape.replicas, place))?;
    }
    Ok(())
}

/// The voter that missed the first entries takes the second ones, and then has a log that no leader can have.
#[test]
fn a_restored_leader_that_gives_one_follower_second_entries_loses_nothing() -> Ending {
    let mut story = on_the_brink(shapes()[0], |story| {
        let [a, b, c, d] = story.nodes();
        story.mute(&[a, b, c], &[d]);
        assert!(story.pay(a, 2, secs(1))?);
        Ok(())
    })?;
    let [a, b, c, d] = story.nodes();
    story.then(Fault::Mend);
    story.part(&[a, d], &[b, c]);
    story.revert_and_set_forward(a);
    for wallet in 10..40 {
        story.open_empty(a, wallet);
        story.wait(ms(10))?;
    }
    story.then(Fault::Mend);
    story.wait(secs(30))?;
    assert!(story.world.coverage()["entries_differed"] > 0);
    story.end(&[])
}
