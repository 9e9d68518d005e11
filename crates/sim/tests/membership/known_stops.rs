//! Groups that still need an operator, although enough replicas are up on good disks. Each test asserts what should happen.

use meridian_sim::{Fault, Loss, Options};
use meridian_time::Span;

use crate::story::*;

fn assert_serves_unaided(mut story: Story) {
    story.wait(secs(90)).unwrap();
    let leader = story.world.leader_of(0);
    let pays = leader.is_some_and(|it| story.pay(it, 2, secs(5)).unwrap());
    assert!(pays, "the group waits for an operator");
}

#[test]
#[should_panic(expected = "the group waits for an operator")]
fn known_bug_a_dropped_voter_that_returns_makes_no_majority() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    let [_, b, c] = story.nodes();
    story.kill_all(&[c]);
    story.wait(secs(30)).unwrap();
    story.kill_all(&[b]);
    story.start(c);
    assert_serves_unaided(story);
}

#[test]
#[should_panic(expected = "the group waits for an operator")]
fn known_bug_a_power_cut_that_one_voter_does_not_survive_stops_its_group() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    let [a, b, c] = story.nodes();
    [a, b, c].into_iter().for_each(|node| story.stop(node));
    [a, b].into_iter().for_each(|node| story.start(node));
    assert_serves_unaided(story);
}

#[test]
#[should_panic(expected = "the group waits for an operator")]
fn known_bug_a_reboot_soon_after_another_voter_died_stops_their_group() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    let [_, b, c] = story.nodes();
    story.stop(c);
    story.wait(secs(10)).unwrap();
    story.restart(b, Loss::Unsynced);
    assert_serves_unaided(story);
}

#[test]
#[should_panic(expected = "the group waits for an operator")]
fn known_bug_two_processes_that_restart_together_beside_a_dead_node_stop_their_group() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    let [a, b, c] = story.nodes();
    story.kill_all(&[c]);
    story.wait(secs(30)).unwrap();
    story.kill_all(&[a, b]);
    [a, b].into_iter().for_each(|node| story.start(node));
    assert_serves_unaided(story);
}

#[test]
#[should_panic(expected = "the group waits for an operator")]
fn known_bug_a_power_cut_during_a_move_stops_a_group_whose_new_node_is_gone() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    let voters @ [a, _, c] = story.nodes();
    let new = story.replace(c);
    let is_moving = |it: &Story| it.replica(a).unwrap().learners.contains(&new);
    assert!(story.wait_until(secs(10), is_moving).unwrap());
    story.world.node_ids().for_each(|node| story.stop(node));
    voters.into_iter().for_each(|node| story.start(node));
    assert_serves_unaided(story);
}

#[test]
#[should_panic(expected = "the group waits for an operator")]
fn known_bug_an_interrupted_write_off_stops_a_group_whose_nodes_all_return() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    let [_, b, c] = story.nodes();
    story.kill_all(&[b, c]);
    story.wait(secs(7)).unwrap();
    story.begin_write_off(&[b, c]);
    story.wait(Span::from_millis(500)).unwrap();
    story.then(Fault::InterruptWriteOffs);
    [b, c].into_iter().for_each(|node| story.start(node));
    assert_serves_unaided(story);
}

#[test]
#[should_panic(expected = "the group waits for an operator")]
fn known_bug_the_sole_survivor_of_a_write_off_stops_if_it_reboots() {
    let mut story = Story::begin(7, 3, Options::default()).unwrap();
    let [a, b, c] = story.nodes();
    story.kill_all(&[b, c]);
    story.wait(secs(7)).unwrap();
    assert!(story.write_off(&[b, c]).unwrap());
    story.wait(secs(5)).unwrap();
    assert!(story.pay_from(a, (3, 1), secs(5)).unwrap());
    story.restart(a, Loss::Unsynced);
    assert_serves_unaided(story);
}
