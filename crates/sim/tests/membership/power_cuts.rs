//! All nodes lose power, and some do not return.

use meridian_engine::Role;
use meridian_model::{GroupId, NodeId};
use meridian_sim::{Fault, Loss, Options, Shape, Violation};

use crate::story::*;

const GROUPS: GroupId = 12;

fn begin() -> Result<Story, Violation> {
    let shape =
        Shape { regions: 3, nodes: 12, groups: GROUPS, real_store: false, ..Shape::default() };
    Story::begin_in(shape, Options::default())
}

impl Story {
    /// Node 0 comes back with `loss`.
    fn cut_power(&mut self, missing: &[NodeId], loss: Loss) -> Ending {
        self.world.node_ids().for_each(|node| self.stop(node));
        self.wait(secs(3))?;
        self.then(Fault::Start { node: 0, loss });
        let others = self.world.node_ids().skip(1).filter(|it| !missing.contains(it));
        others.for_each(|node| self.start(node));
        self.wait(secs(10))
    }

    fn led_groups(&self) -> Vec<GroupId> {
        (0..GROUPS).filter(|&it| self.world.leader_of(it).is_some()).collect()
    }

    fn groups_apart_from(&self, nodes: &[NodeId]) -> Vec<GroupId> {
        let wanted = |group: GroupId| &self.world.topology().placement[group as usize].wanted;
        (0..GROUPS).filter(|&it| wanted(it).iter().all(|it| !nodes.contains(it))).collect()
    }
}

#[test]
fn groups_with_no_replica_on_the_missing_node_serve_within_ten_seconds_of_a_power_cut() -> Ending {
    for loss in [Loss::Unsynced, Loss::SinceBackup] {
        let mut story = begin()?;
        story.then(Fault::BackUp { node: 0 });
        assert!(story.pay(0, 2, secs(2))?);
        story.cut_power(&[11], loss)?;
        assert_eq!(story.led_groups(), story.groups_apart_from(&[11]));
        assert!(!story.led_groups().is_empty());
        story.then(Fault::WriteOff { groups: vec![], lost: vec![11] });
        story.wait(secs(10))?;
        assert_eq!(story.led_groups().len(), GROUPS as usize, "{:?}", story.refusal());
        story.start(11);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn three_missing_nodes_stop_no_whole_group_after_a_power_cut() {
    let (mut story, missing) = (begin().unwrap(), [5, 8, 11]);
    assert!(story.pay(0, 2, secs(2)).unwrap());
    story.cut_power(&missing, Loss::Unsynced).unwrap();
    let whole = story.groups_apart_from(&missing);
    assert_eq!(story.led_groups(), whole, "groups that have all their replicas do not serve");
}

#[test]
fn groups_that_have_all_their_replicas_serve_unaided_beside_three_missing_nodes() -> Ending {
    let (mut story, missing) = (begin()?, [5, 8, 11]);
    story.cut_power(&missing, Loss::Unsynced)?;
    // The clocks outlast the holdover of those three, which may only be cut off.
    story.wait(secs(55))?;
    assert_eq!(story.led_groups(), story.groups_apart_from(&missing));
    Ok(())
}

#[test]
fn all_groups_serve_within_ten_seconds_of_a_power_cut_if_the_missing_node_had_died_earlier()
-> Ending {
    for loss in [Loss::Unsynced, Loss::SinceBackup] {
        let mut story = begin()?;
        story.then(Fault::BackUp { node: 0 });
        story.stop(11);
        story.wait(secs(30))?;
        assert!(story.pay(0, 2, secs(2))?);
        story.cut_power(&[11], loss)?;
        assert_eq!(story.led_groups().len(), GROUPS as usize, "{:?}", story.world.unsettled());
        assert!(story.pay_from(0, (2, 3), secs(2))?);
        story.start(11);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn replicas_recover_from_a_power_cut_only_if_under_a_third_of_the_machines_are_missing() -> Ending {
    for (missing, recover) in [(&[9, 10, 11][..], true), (&[8, 9, 10, 11], false)] {
        let mut story = begin()?;
        let group = story.groups_apart_from(missing)[0];
        story.cut_power(missing, Loss::Unsynced)?;
        let replicas = story.world.node_ids().flat_map(|node| story.world.replicas_on(node));
        let recovered = replicas.filter(|it| it.group == group && it.role != Role::Recovering);
        assert_eq!(recovered.count(), if recover { 3 } else { 0 });
        missing.iter().for_each(|&node| story.start(node));
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn no_group_moves_by_a_cluster_file_that_a_third_of_the_machines_lack() -> Ending {
    let mut story = Story::begin(12, 3, Options::default())?;
    let voters @ [a, _, c] = story.nodes();
    let away =
        Vec::from_iter(story.world.node_ids().rev().filter(|it| !voters.contains(it)).take(4));
    away.iter().for_each(|&node| story.stop(node));
    story.replace(c);
    story.wait(secs(10))?;
    assert!(story.replica(a).unwrap().voters.contains(&c));
    away[..2].iter().for_each(|&node| story.start(node));
    story.wait(secs(10))?;
    assert!(!story.replica(a).unwrap().voters.contains(&c), "{:?}", story.world.unsettled());
    away.iter().for_each(|&node| story.start(node));
    story.end(&[])
}

#[test]
fn a_dropped_voter_is_taken_back_although_a_file_with_other_spares_has_not_spread() -> Ending {
    let mut story = Story::begin(7, 3, Options::default())?;
    let voters @ [a, _, c] = story.nodes();
    let spare = story.world.topology().placement[0].spares[0];
    let others = story.world.node_ids().filter(|it| !voters.contains(it) && *it != spare);
    let away = Vec::from_iter(others.take(2));
    away.iter().for_each(|&node| story.stop(node));
    story.replace(spare);
    story.stop(c);
    assert!(story.wait_until(secs(30), |it| !it.replica(a).unwrap().voters.contains(&c))?);
    story.start(c);
    assert!(story.wait_until(secs(10), |it| it.replica(a).unwrap().voters.contains(&c))?);
    assert_eq!(story.replica(a).unwrap().logged_epoch, 0);
    away.iter().for_each(|&node| story.start(node));
    story.end(&[])
}

/// The region is one machine of four, and has no replica of the group.
#[test]
#[should_panic(expected = "the group waits for a node that it has never been on")]
fn known_bug_a_small_region_that_is_missing_stops_all_groups_after_a_power_cut() {
    let shape = Shape { regions: 4, nodes: 4, groups: 4, real_store: false, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default()).unwrap();
    let missing = (1..4).find(|it| !story.nodes::<3>().contains(it)).unwrap();
    story.cut_power(&[missing], Loss::Unsynced).unwrap();
    assert_does_not_wait_for(&story, missing);
}

fn assert_does_not_wait_for(story: &Story, missing: NodeId) {
    let awaited = story.replica(story.nodes::<3>()[0]).unwrap().waiting_for;
    assert_ne!(awaited, [missing], "the group waits for a node that it has never been on");
    assert!(story.world.leader_of(0).is_some());
}
