//! Replicas that are new or damaged must be filled in the end, and only where they fit.

use meridian_engine::{Damage, Limits, Role};
use meridian_model::*;
use meridian_sim::{Fault, Loss, Options, Shape, Step, Violation};
use meridian_time::Span;

use crate::story::*;

const TERMS: Terms =
    Terms { currency: Currency(*b"EUR"), opening_balance: 1_000, overdraft_limit: 0 };

fn open(story: &mut Story, node: NodeId, wallets: impl Iterator<Item = WalletId>) -> Ending {
    for wallet in wallets {
        story
            .world
            .ask(Endpoint { node, lane: 0 }, Request::Open { terms: TERMS, wallets: vec![wallet] });
        story.wait(Span::from_millis(20))?;
    }
    story.wait(secs(1))
}

/// The learner's id names an entry that only the lost had, so the survivor adds it under a lower one.
#[test]
fn a_half_filled_learner_is_added_again_after_a_write_off() {
    for is_restarted in [false, true] {
        half_filled_learner(is_restarted).unwrap();
    }
}

/// It was down for the write-off, and the survivor has never heard of it.
#[test]
fn a_learner_that_had_more_than_the_survivor_is_added_again_after_a_write_off() -> Ending {
    let (mut story, [leader, second, survivor, learner]) = learner_with_a_checkpoint()?;
    let last_index = |story: &Story, node| story.replica(node).unwrap().last_index;
    let has_saved = |it: &Story| it.replica(learner).unwrap().saved_index == last_index(it, leader);
    assert!(story.wait_until(secs(1), has_saved)?);
    [leader, second, learner].into_iter().for_each(|node| story.stop(node));
    story.start(survivor);
    story.wait(secs(9))?;
    assert!(story.write_off(&[leader, second, learner])?);
    story.then(Fault::Start { node: leader, loss: Loss::Everything });
    story.start(learner);
    let votes = |it: &Story| it.replica(survivor).unwrap().voters.contains(&learner);
    assert!(story.wait_until(secs(30), votes)?, "the learner ignores its leader");
    assert_eq!(story.world.coverage()["replicas_damaged"], 1, "its files must be kept");
    story.end(&[second])
}

/// Its new id is higher than the old, the same or lower, and the survivor's log has outgrown its own.
#[test]
fn what_was_given_up_is_not_taken_along_to_any_new_id() {
    for entries in 0..8 {
        let (mut story, [leader, second, survivor, learner]) =
            learner_added_after(entries).unwrap();
        let last_index = |story: &Story, node| story.replica(node).unwrap().last_index;
        story.wait_until(secs(1), |it| last_index(it, learner) == last_index(it, leader)).unwrap();
        // So that its disk has them.
        story.wait(Span::from_millis(200)).unwrap();
        [leader, second, learner].into_iter().for_each(|node| story.stop(node));
        story.start(survivor);
        story.wait(secs(9)).unwrap();
        assert!(story.write_off(&[leader, second, learner]).unwrap());
        story.then(Fault::Start { node: leader, loss: Loss::Everything });
        story.wait(secs(10)).unwrap();
        open(&mut story, survivor, 20..60).unwrap();
        story.start(learner);
        let votes = |it: &Story| it.replica(survivor).unwrap().voters.contains(&learner);
        assert!(story.wait_until(secs(30), votes).unwrap(), "the learner ignores its leader");
        assert_eq!(story.world.coverage()["replicas_damaged"], 1, "its files must be kept");
        story.end(&[second]).unwrap();
    }
}

#[test]
fn a_half_filled_learner_that_is_damaged_too_is_filled_anew() -> Ending {
    let (mut story, [leader, second, survivor, learner]) = learner_with_a_checkpoint()?;
    story.stop(leader);
    story.stop(second);
    story.start(survivor);
    story.wait(secs(9))?;
    story.then(Fault::Rot { node: learner, group: 0, damage: Damage::Book, ticks: 0 });
    // A pass of the scrubber takes up to 10 s, and may have just left that file.
    assert!(story.wait_until(secs(20), |it| it.replica(learner).unwrap().role == Role::Damaged)?);
    // Until its last report has aged, the survivor would not write it off.
    story.wait(secs(1))?;
    assert!(story.write_off(&[leader, second, learner])?);
    story.then(Fault::Start { node: leader, loss: Loss::Everything });
    let votes = |it: &Story| it.replica(survivor).unwrap().voters.contains(&learner);
    assert!(story.wait_until(secs(30), votes)?, "the damaged learner is never replaced");
    story.end(&[second])
}

/// No list of the written-off names it, since the survivor has never heard of it.
fn keeps_what_was_given_up(is_damaged: bool, is_wanted: bool) -> Result<bool, Violation> {
    let (mut story, [leader, second, survivor, learner]) = learner_with_a_checkpoint()?;
    let last_index = |story: &Story, node| story.replica(node).unwrap().last_index;
    let has_saved = |it: &Story| it.replica(learner).unwrap().saved_index == last_index(it, leader);
    assert!(story.wait_until(secs(1), has_saved)?);
    [leader, second].into_iter().for_each(|node| story.stop(node));
    if is_damaged {
        story.then(Fault::Rot { node: learner, group: 0, damage: Damage::Book, ticks: 0 });
        assert!(
            story.wait_until(secs(20), |it| it.replica(learner).unwrap().role == Role::Damaged)?
        );
    }
    story.stop(learner);
    story.start(survivor);
    story.wait(secs(9))?;
    assert!(story.write_off(&[leader, second, learner])?);
    if !is_wanted {
        story.replace(learner);
    }
    story.then(Fault::Start { node: leader, loss: Loss::Everything });
    story.wait(secs(15))?;
    open(&mut story, survivor, 20..80)?;
    story.start(learner);
    story.wait(secs(30))?;
    let is_kept = story.world.has_noted(learner, "its files stay");
    story.end(&[second]).map(|()| is_kept)
}

#[test]
fn a_learner_that_the_survivor_never_knew_keeps_the_files_with_what_was_given_up() {
    let cases = [(false, true), (true, true), (false, false), (true, false)];
    let kept = cases.map(|(is_damaged, is_wanted)| keeps_what_was_given_up(is_damaged, is_wanted));
    assert_eq!(kept.map(Result::unwrap), [true; 4]);
}

/// Ends as the learner installs it. The third voter is down, and lacks the entry that added the learner.
fn learner_with_a_checkpoint() -> Result<(Story, [NodeId; 4]), Violation> {
    learner_added_after(20)
}

/// The same, after at least so many other entries that the third voter lacks.
fn learner_added_after(entries: u64) -> Result<(Story, [NodeId; 4]), Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, second, survivor] = story.nodes();
    // The refill makes the leader save the checkpoint that the learner will copy.
    story.restart(survivor, Loss::Everything);
    story.wait(secs(5))?;
    assert!(story.pay(leader, 2, secs(1))?);
    open(&mut story, leader, 10..20)?;
    let kept = story.replica(survivor).unwrap().last_index;
    story.stop(survivor);
    // Reads renew the lease, so the log grows by entries whose loss breaks no promise.
    while story.replica(leader).unwrap().last_index < kept + entries {
        story.read(leader);
        story.wait(Span::from_millis(100))?;
    }
    let learner = story.replace(second);
    assert!(story.wait_for(learner, Step::ReplacesBook, secs(10))?);
    while story.replica(learner).is_none_or(|it| it.wallets == 0) {
        assert!(story.wait_for(learner, Step::ReplacesBook, secs(10))?);
    }
    Ok((story, [leader, second, survivor, learner]))
}

fn half_filled_learner(is_restarted: bool) -> Ending {
    let (mut story, [leader, second, survivor, learner]) = learner_with_a_checkpoint()?;
    story.stop(leader);
    story.stop(second);
    story.start(survivor);
    story.wait(secs(9))?;
    let last_index = |node| story.replica(node).unwrap().last_index;
    assert!(last_index(learner) < last_index(survivor), "the survivor must have the best log");
    story.write_off(&[leader, second])?;
    story.then(Fault::Start { node: leader, loss: Loss::Everything });
    if is_restarted {
        story.restart(learner, Loss::Unsynced);
    }
    let votes = |it: &Story| it.replica(survivor).unwrap().voters.contains(&learner);
    assert!(story.wait_until(secs(30), votes)?, "the learner ignores its leader");
    story.end(&[second])
}

fn is_filled(story: &Story, node: NodeId) -> bool {
    let replicas = story.world.replicas_on(node);
    replicas.len() == story.world.topology().placement.len()
        && replicas.iter().all(|it| matches!(it.role, Role::Follower | Role::Leader))
        && story.world.lanes_of(node).all(|lane| lane.quarantined.is_empty())
}

/// Frames go round the cut, but a copy has a connection of its own. The third replica has either no
/// checkpoint, or one from an earlier term.
#[test]
fn a_replica_is_repaired_while_its_link_to_the_leader_is_cut() {
    for has_old_checkpoint in [false, true] {
        repair_beside_a_cut_link(has_old_checkpoint, Loss::Log).unwrap();
    }
}

#[test]
fn an_emptied_node_is_filled_while_its_link_to_the_leader_is_cut() -> Ending {
    [false, true].into_iter().try_for_each(|it| repair_beside_a_cut_link(it, Loss::Everything))
}

fn repair_beside_a_cut_link(has_old_checkpoint: bool, loss: Loss) -> Ending {
    let hardware = Some(meridian_sim::Hardware::default());
    let shape = Shape { groups: 1, hardware, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, damaged, third] = story.nodes();
    if has_old_checkpoint {
        story.restart(third, Loss::Everything);
        story.wait(secs(5))?;
        story.restart(leader, Loss::Unsynced);
        story.wait(secs(15))?;
    }
    assert!(story.pay(leader, 2, secs(1))?);
    story.part(&[leader], &[damaged]);
    story.restart(damaged, loss);
    let is_repaired = story.wait_until(secs(20), |it| is_filled(it, damaged))?;
    assert_eq!(story.world.leader_of(0), Some(leader));
    assert!(is_repaired, "the repair waits for the cut link");
    story.end(&[])
}

/// While any group takes entries, the lane always has a write that is older than a quick disk allows.
#[test]
fn every_replica_is_repaired_on_a_disk_that_stays_slow_under_load() {
    for millis in [600, 1_000] {
        repair_on_a_slow_disk(Span::from_millis(millis)).unwrap();
    }
}

fn repair_on_a_slow_disk(by: Span) -> Ending {
    let shape = Shape { groups: 6, lanes: 1, real_store: false, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    open(&mut story, 0, 4..=60)?;
    let pay_for = |story: &mut Story, millis: u64| -> Ending {
        for _ in 0..millis / 20 {
            let id = story.world.calls().len() as u64;
            let legs =
                [(id, -1), (id + 1, 1)].map(|(n, change)| Leg { wallet: 1 + n % 60, change });
            let transfer =
                Transfer::new(id.into(), None, legs.into_iter().collect(), None, "".into());
            story.world.ask(Endpoint { node: 0, lane: 0 }, Request::Transfer(transfer.unwrap()));
            story.wait(Span::from_millis(20))?;
        }
        Ok(())
    };
    story.then(Fault::SlowSyncs { node: 2, by, length: secs(60) });
    pay_for(&mut story, 5_000)?;
    (0..5).for_each(|group| {
        story.then(Fault::Rot { node: 2, group, damage: Damage::Book, ticks: 0 })
    });
    pay_for(&mut story, 1_000)?;
    assert!(!is_filled(&story, 2));
    for _ in 0..45 {
        if !is_filled(&story, 2) {
            pay_for(&mut story, 1_000)?;
        }
    }
    assert!(is_filled(&story, 2), "a busy group keeps another from being repaired");
    // A node that was sick is slow to be trusted with the lead again.
    story.wait(secs(300))?;
    story.end(&[])
}

/// Six nodes are nearly full, and three of them are drained. The moves go on when others are added.
#[test]
fn no_replica_moves_to_a_node_that_has_no_room_for_it() {
    drain_without_room().unwrap();
}

fn drain_without_room() -> Result<(), Violation> {
    const ROOM: u32 = 90;
    let limits = Limits { wallets: ROOM.into(), ..Limits::default() };
    let shape = Shape { nodes: 6, groups: 6, lanes: 1, limits, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let sharding = story.world.topology().sharding;
    for group in 0..6 {
        open(&mut story, 0, (4..).filter(|&it| sharding.group_of(it) == group).take(24))?;
    }
    let held = |story: &Story, node| {
        story.world.replicas_on(node).iter().map(|it| it.wallets).sum::<u32>()
    };
    assert!((0..6).all(|node| held(&story, node) >= 72), "the nodes must be nearly full");
    (3..6).for_each(|node| story.then(Fault::Retire { node }));
    story.wait(secs(20))?;
    assert!(
        (0..3).all(|node| held(&story, node) <= ROOM),
        "a node holds more wallets than it has memory for"
    );
    assert!(story.pay(0, 2, secs(1))?);
    (0..3).for_each(|_| story.then(Fault::AddNode { region: 0 }));
    story.end(&[])
}

/// Each node holds one group and has room for 90 wallets. Group 0 has over 60, and the others have few.
fn with_one_large_group(groups: u32) -> Result<Story, Violation> {
    let limits = Limits { wallets: 90, heal_after: Some(secs(5)), ..Limits::default() };
    let shape = Shape { nodes: 3 * groups as u16, groups, lanes: 1, limits, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let sharding = story.world.topology().sharding;
    open(&mut story, 0, (4..).filter(|&it| sharding.group_of(it) == 0).take(61))?;
    assert!(story.replica(story.nodes::<3>()[0]).unwrap().wallets > 60);
    Ok(story)
}

/// Whether group 0 soon has three voters again, without that node.
fn heals_without(story: &mut Story, lost: NodeId) -> Result<bool, Violation> {
    story.stop(lost);
    story.wait_until(secs(40), |it| {
        let replicas = it.world.leader_of(0).map_or(vec![], |node| it.world.replicas_on(node));
        replicas
            .iter()
            .any(|it| it.group == 0 && it.voters.len() == 3 && !it.voters.contains(&lost))
    })
}

/// The spare goes by what it holds, and has room, although the group is over its share there.
#[test]
fn a_stand_in_is_filled_on_any_spare_that_has_agreed() -> Ending {
    let mut story = with_one_large_group(3)?;
    let ours: [NodeId; 3] = story.nodes();
    for node in (0..9).filter(|it| !ours.contains(it)).skip(1) {
        story.then(Fault::Retire { node });
    }
    story.wait(secs(30))?;
    assert_eq!(story.nodes(), ours);
    assert!(heals_without(&mut story, ours[2])?, "the stand-in is never started");
    story.start(ours[2]);
    story.end(&[])
}

#[test]
fn a_move_that_waits_for_room_does_not_keep_a_group_from_healing() -> Ending {
    let mut story = with_one_large_group(2)?;
    let [leader, _, drained] = story.nodes();
    story.then(Fault::Retire { node: drained });
    story.wait(secs(10))?;
    assert_eq!(story.replica(leader).unwrap().learners.len(), 1, "the move must wait");
    assert!(heals_without(&mut story, drained)?, "the group is left with two copies");
    story.then(Fault::AddNode { region: 0 });
    story.start(drained);
    story.end(&[])
}

/// The node that is to take the replica has a full disk. A copy would end it, and with it all that it holds.
#[test]
fn no_replica_moves_to_a_node_until_its_disk_has_room() -> Ending {
    let shape = Shape { nodes: 4, groups: 1, real_store: true, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [_, _, drained] = story.nodes();
    let spare = story.world.topology().placement[0].spares[0];
    story.then(Fault::FullDisk { node: spare, length: secs(20) });
    story.wait(secs(2))?;
    assert!(story.world.is_running(spare), "an idle node needs no room");
    story.then(Fault::Retire { node: drained });
    let has_ended = story.wait_until(secs(10), |it| !it.world.is_running(spare))?;
    assert!(!has_ended, "a replica was moved to a full disk");
    assert!(story.count("room_refused") > 0 && story.replica(drained).is_some());
    assert!(story.wait_until(secs(30), |it| it.replica(drained).is_none())?, "the move never ends");
    story.end(&[])
}
