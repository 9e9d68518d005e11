//! A leader reboots, perhaps on an old disk, with last entries that few others have. None that was confirmed may be lost.

use meridian_engine::{GroupStatus, Limits, Role};
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Shape, Violation};
use meridian_time::Span;

use crate::story::{Ending, Story, secs, without_drops};

const fn ms(count: i64) -> Span {
    Span::from_millis(count)
}

fn one_group() -> Shape {
    Shape { groups: 1, ..Shape::default() }
}

/// A transfer is confirmed while the third node is down, and the second keeps it only in its checkpoint. The leader
/// reboots before it has saved that it was committed. Returns once the leader has had the second's report.
fn with_a_tail_in_a_checkpoint() -> Result<Story, Violation> {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::BackUp { node: second });
    story.stop(third);
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::StuckBooks { node: leader, length: secs(2) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(300))?;
    story.stop(leader);
    story.wait(secs(3))?;
    story.start(leader);
    story.wait(secs(3))?;
    Ok(story)
}

#[test]
fn a_former_leader_keeps_its_tail_while_only_one_peer_has_it() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [_, second, third] = story.nodes();
    story.restart(second, Loss::SinceBackup);
    story.wait(secs(1))?;
    story.start(third);
    story.end(&[])
}

#[test]
fn a_former_leader_that_is_released_keeps_its_last_entries() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [leader, second, third] = story.nodes();
    story.mute(&[second], &[leader]);
    story.then(Fault::Release { node: leader, group: 0 });
    story.wait(ms(1))?;
    story.restart(second, Loss::SinceBackup);
    story.then(Fault::Mend);
    story.start(third);
    story.end(&[])
}

/// The third node reports, and dies before it has caught up.
#[test]
fn a_leader_that_keeps_its_tail_says_whom_it_waits_for() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::Pause { node: second, length: secs(3) });
    story.start(third);
    story.wait(secs(2))?;
    story.stop(third);
    story.wait(secs(10))?;
    assert_eq!(story.replica(leader).unwrap().waiting_for, [third]);
    story.then(Fault::Release { node: leader, group: 0 });
    story.wait(secs(5))?;
    assert!(story.pay_from(leader, (3, 1), secs(5))?);
    story.start(third);
    story.end(&[])
}

/// The way out, if the voter that has the transfer is gone for good, is to say so.
#[test]
fn a_disk_from_a_backup_is_not_released_and_a_write_off_ends_its_wait() -> Ending {
    let mut story =
        Story::begin_in(Shape { limits: without_drops(), ..one_group() }, Options::default())?;
    let [leader, restored, third] = story.nodes();
    story.then(Fault::BackUp { node: restored });
    story.wait(secs(3))?;
    story.stop(leader);
    story.restart(restored, Loss::SinceBackup);
    story.wait(secs(10))?;
    story.then(Fault::Release { node: restored, group: 0 });
    story.wait(secs(5))?;
    assert_eq!(story.replica(restored).unwrap().role, Role::Recovering);
    assert!(story.write_off(&[leader])?);
    story.wait(secs(5))?;
    assert!(story.pay(third, 2, secs(5))?);

    // It has caught up since, so its disk is a good one again.
    story.restart(restored, Loss::Unsynced);
    story.wait(secs(10))?;
    assert_eq!(story.replica(restored).unwrap().role, Role::Recovering);
    story.then(Fault::Release { node: restored, group: 0 });
    story.wait(secs(5))?;
    assert!(story.pay_from(third, (3, 1), secs(5))?);
    story.start(leader);
    story.end(&[])
}

/// A drop may end the waits of the story above, so here only the oracle judges.
#[test]
fn releases_and_a_write_off_beside_a_disk_from_a_backup_lose_nothing_when_voters_are_dropped()
-> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, restored, third] = story.nodes();
    story.then(Fault::BackUp { node: restored });
    story.wait(secs(3))?;
    story.stop(leader);
    for (loss, legs) in [(Loss::SinceBackup, (1, 2)), (Loss::Unsynced, (3, 1))] {
        story.restart(restored, loss);
        story.wait(secs(10))?;
        story.then(Fault::Release { node: restored, group: 0 });
        story.wait(secs(5))?;
        if matches!(loss, Loss::SinceBackup) {
            story.write_off(&[leader])?;
            story.wait(secs(5))?;
        }
        assert!(story.pay_from(third, legs, secs(5))?);
    }
    story.start(leader);
    story.end(&[])
}

fn leads(story: &Story, node: NodeId) -> bool {
    story.replica(node).is_some_and(|it| it.role == Role::Leader)
}

/// The third node has the transfer only in memory when it reports, and loses power.
#[test]
fn a_former_leader_keeps_its_tail_until_the_others_have_saved_it() -> Ending {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::BackUp { node: second });
    story.part(&[third], &[leader, second]);
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::StuckBooks { node: leader, length: secs(2) });
    story.then(Fault::StuckBooks { node: second, length: secs(10) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(300))?;
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::Mend);
    story.part(&[second], &[leader, third]);
    story.wait(secs(3))?;
    story.then(Fault::Mend);
    story.mute(&[second], &[leader]);
    while story.replica(second).unwrap().role != Role::Elected {
        story.wait(Span::from_micros(20))?;
    }
    story.then(Fault::SlowDisk { node: third, length: secs(12) });
    story.wait(secs(8))?;
    let (end, its) = (story.replica(leader).unwrap().last_index, story.replica(third).unwrap());
    assert!(its.saved_index < end && end < its.last_index);
    story.then(Fault::Mend);
    let has_dropped = |it: GroupStatus| it.saved_index.min(it.last_index) < end;
    assert!(!story.wait_until(secs(2), |it| has_dropped(it.replica(leader).unwrap()))?);
    story.restart(second, Loss::SinceBackup);
    story.restart(third, Loss::Unsynced);
    story.end(&[])
}

#[test]
fn a_tail_in_a_checkpoint_needs_no_operator_after_a_power_cut() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [leader, second, third] = story.nodes();
    story.restart(leader, Loss::Unsynced);
    story.restart(second, Loss::Unsynced);
    story.start(third);
    story.wait(secs(6))?;
    assert_eq!(story.world.unsettled(), None);
    story.end(&[])
}

/// The leader then has the only copy, and must not wait for the third node to get one.
#[test]
fn a_tail_in_a_checkpoint_serves_again_when_the_only_peer_with_it_is_emptied() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [_, second, third] = story.nodes();
    story.restart(second, Loss::Everything);
    story.start(third);
    story.end(&[])
}

/// A transfer is confirmed by the first three of five, and the leader reboots. The last two have yet to catch up.
fn with_a_tail_in_a_checkpoint_of_five(is_third_up: bool) -> Result<Story, Violation> {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { nodes: 5, replicas: 5, limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third, fourth, fifth] = story.nodes();
    [second, third].into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    story.part(&[fourth, fifth], &[leader, second, third]);
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::StuckBooks { node: leader, length: secs(2) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(300))?;
    if !is_third_up {
        story.stop(third);
    }
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::Mend);
    story.part(&[fourth, fifth], &[second, third]);
    story.wait(secs(5))?;
    Ok(story)
}

#[test]
fn of_five_a_former_leader_keeps_its_tail_while_two_peers_lack_it() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint_of_five(true)?;
    let [_, second, third, _, _] = story.nodes();
    [second, third].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.end(&[])
}

/// One more disk may go bad, and the other three do not need the leader.
#[test]
fn of_five_a_former_leader_keeps_its_tail_when_a_peer_is_written_off() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint_of_five(false)?;
    let [_, second, third, _, _] = story.nodes();
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.wait(secs(15))?;
    assert!(story.write_off(&[third])?);
    story.restart(second, Loss::SinceBackup);
    story.end(&[third])
}

/// The leader has had that node's report, so it may have no need of the write-off.
#[test]
fn of_five_a_former_leader_keeps_its_tail_when_a_peer_is_emptied_after_its_report() -> Ending {
    let mut story = with_a_tail_in_a_checkpoint_of_five(true)?;
    let [_, second, third, _, _] = story.nodes();
    story.restart(third, Loss::Everything);
    story.wait(secs(15))?;
    story.begin_write_off(&[third]);
    story.wait(secs(3))?;
    story.restart(second, Loss::SinceBackup);
    story.end(&[third])
}

/// The two that never led cannot elect a leader without one of the two that did.
#[test]
fn two_former_leaders_do_not_leave_a_write_off_to_each_other() -> Ending {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { nodes: 5, replicas: 5, limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let (mut rest, mut former) = (story.nodes::<5>().to_vec(), vec![]);
    for legs in [(1, 2), (2, 3)] {
        let leader = rest.remove(rest.iter().position(|&it| leads(&story, it)).unwrap());
        story.read(leader);
        story.wait(ms(20))?;
        story.then(Fault::StuckBooks { node: leader, length: secs(2) });
        assert!(story.pay_from(leader, legs, secs(1))?);
        story.wait(ms(300))?;
        story.stop(leader);
        former.push(leader);
        story.wait(secs(3))?;
    }
    story.stop(rest[0]);
    story.wait(secs(3))?;
    former.iter().for_each(|&node| story.start(node));
    story.wait(secs(15))?;
    story.write_off(&rest[..1])?;
    story.wait(secs(5))?;
    assert!(story.pay_from(rest[1], (3, 1), secs(5))?, "the write-off was refused");
    story.start(rest[0]);
    story.end(&[])
}

/// The one other copy of the tail is lost just after the first write-off.
fn with_two_write_offs(is_restarted: bool) -> Ending {
    let mut story = with_a_tail_in_a_checkpoint()?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.wait(secs(15))?;
    assert!(story.write_off(&[third])?);
    story.restart(second, Loss::Everything);
    story.wait(secs(5))?;
    if is_restarted {
        story.restart(leader, Loss::Unsynced);
    }
    story.end(&[second, third])
}

#[test]
fn a_tail_outlasts_two_write_offs() -> Ending {
    with_two_write_offs(false)
}

#[test]
fn a_tail_outlasts_two_write_offs_with_a_reboot_between_them() -> Ending {
    with_two_write_offs(true)
}

/// The others went on without the leader. It meets only the second, which has no majority. Then both lose their disks.
#[test]
fn a_former_leader_has_the_last_copy_of_what_its_peers_had_only_in_checkpoints() -> Ending {
    let limits = Limits { unsaved_bytes: 1, retained_bytes: 0, ..Limits::default() };
    let shape = Shape { limits, checkpoint_delay: ms(1), ..one_group() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::StuckBooks { node: leader, length: secs(2) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(300))?;
    let end = story.replica(leader).unwrap().last_index;
    story.stop(leader);
    story.wait(secs(3))?;
    story.stop(third);
    story.wait(secs(3))?;
    story.start(leader);
    story.wait(secs(3))?;
    assert!(story.replica(leader).unwrap().last_index >= end);
    story.restart(second, Loss::Everything);
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.end(&[second, third])
}

/// Both peers lack the transfer when they report, one because it is on an old disk.
#[test]
fn a_former_leader_keeps_a_tail_that_only_a_recovering_peer_can_have_had() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::BackUp { node: second });
    story.part(&[third], &[leader, second]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.restart(leader, Loss::Unsynced);
    story.restart(second, Loss::SinceBackup);
    story.end(&[])
}

/// Only the leader and the first few of its peers have a confirmed transfer, and the leader reboots. Those peers then
/// come back from before it, one after the other, while the leader may reboot again.
#[test]
fn a_former_leader_keeps_a_confirmed_tail_however_a_minority_comes_back() -> Ending {
    let losses = [Loss::SinceBackup, Loss::Everything];
    let cases = [3, 5].into_iter().flat_map(|replicas| losses.map(|loss| (replicas, loss)));
    for ((replicas, loss), gap) in cases.flat_map(|it| [0, 150, 2_500].map(|gap| (it, ms(gap)))) {
        let mut story = Story::begin(replicas as u16, replicas, Options::default())?;
        let nodes = story.world.topology().placement[0].wanted.clone();
        let (holders, rest) = nodes.split_at(nodes.len() / 2 + 1);
        story.read(nodes[0]);
        story.wait(ms(20))?;
        holders[1..].iter().for_each(|&node| story.then(Fault::BackUp { node }));
        story.part(holders, rest);
        assert!(story.pay(nodes[0], 2, secs(1))?);
        holders.iter().for_each(|&node| story.stop(node));
        story.then(Fault::Mend);
        for &node in &holders[1..] {
            story.restart(nodes[0], Loss::Unsynced);
            story.then(Fault::Start { node, loss });
            story.wait(gap)?;
        }
        story.restart(nodes[0], Loss::Unsynced);
        let gone = if matches!(loss, Loss::Everything) { &holders[1..] } else { &[] };
        story.end(gone)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_loses_power_with_a_peer_goes_on_with_what_only_it_has() -> Ending {
    lose_power_with_a_peer(Span::ZERO)
}

#[test]
fn a_leader_goes_on_with_what_only_it_has_when_all_lose_power() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let nodes @ [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    let end = story.replica(leader).unwrap().last_index;
    story.pay(leader, 2, Span::ZERO)?;
    while story.replica(leader).unwrap().last_index == end {
        story.wait(Span::from_micros(5))?;
    }
    [second, third].into_iter().for_each(|node| story.stop(node));
    story.wait(ms(20))?;
    nodes.into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.wait(ms(100))?;
    let last_index = |node| story.replica(node).unwrap().last_index;
    assert!(last_index(leader) > last_index(second).max(last_index(third)));
    story.then(Fault::Mend);
    assert!(story.wait_until(secs(5), |it| leads(it, leader))?);
    story.end(&[])
}

/// Its masters are silent, and it has the last copy of a transfer.
#[test]
fn a_leader_goes_on_with_what_only_it_has_beside_a_peer_on_an_old_disk() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    story.then(Fault::BackUp { node: second });
    story.part(&[third], &[leader, second]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.then(Fault::SlowTime { node: leader, lag: secs(-60), length: secs(20) });
    story.restart(second, Loss::SinceBackup);
    [leader, third].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.then(Fault::Mend);
    assert!(story.wait_until(secs(25), |it| leads(it, leader))?);
    story.end(&[])
}

#[test]
fn a_leader_goes_on_with_what_only_it_has_once_its_silent_masters_are_back() -> Ending {
    [secs(1), secs(8), secs(30)].into_iter().try_for_each(lose_power_with_a_peer)
}

fn lose_power_with_a_peer(masters_silent_for: Span) -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(secs(3))?;
    story.read(leader);
    story.wait(ms(20))?;
    let end = story.replica(leader).unwrap().last_index;
    story.part(&[third], &[leader, second]);
    story.pay(leader, 2, Span::ZERO)?;
    while story.replica(leader).unwrap().last_index == end {
        story.wait(Span::from_micros(5))?;
    }
    story.stop(second);
    story.wait(ms(20))?;
    for master in (0..3).filter(|_| masters_silent_for > Span::ZERO) {
        story.then(Fault::Master { region: 0, master, fault: None, length: masters_silent_for });
    }
    story.restart(leader, Loss::Unsynced);
    story.start(second);
    story.wait(ms(100))?;
    let last_index = |node| story.replica(node).unwrap().last_index;
    assert!(last_index(leader) > last_index(second).max(last_index(third)));
    story.then(Fault::Mend);
    story.wait(masters_silent_for)?;
    assert!(story.wait_until(secs(5), |it| leads(it, leader))?);
    story.end(&[])
}

/// The leader hears no answer to its last entry, and its counter freezes. The others commit that entry, and are lost.
#[test]
fn a_frozen_leader_has_the_last_copy_of_an_entry_that_its_peers_committed_without_it() -> Ending {
    let mut story = Story::begin_in(one_group(), Options::default())?;
    let [leader, second, third] = story.nodes();
    story.read(leader);
    story.wait(ms(20))?;
    let end = story.replica(leader).unwrap().last_index + 1;
    story.pay(leader, 2, Span::ZERO)?;
    while story.replica(leader).unwrap().last_index < end {
        story.wait(Span::from_micros(20))?;
    }
    story.mute(&[second, third], &[leader]);
    story.wait(ms(20))?;
    story.mute(&[leader], &[second, third]);
    story.then(Fault::Freeze { node: leader, length: secs(2) });
    story.wait(secs(10))?;
    assert!(story.pay(second, 2, secs(3))?);
    assert!(story.replica(leader).unwrap().last_index >= end);
    [second, third].into_iter().for_each(|node| story.restart(node, Loss::Everything));
    story.end(&[second, third])
}

/// A bare majority confirms a transfer. All of those are then put back to backups, and only the leader's has it.
/// Any node without a replica is dead, and has been replaced.
fn with_the_only_copy_in_the_leaders_backup(
    shape: Shape,
    meanwhile: impl Fn(&mut Story, &[NodeId]),
) -> Result<(Story, Vec<NodeId>), Violation> {
    let mut story = Story::begin_in(shape, Options::default())?;
    let nodes = story.world.topology().placement[0].wanted.clone();
    let dead = Vec::from_iter(story.world.node_ids().filter(|it| !nodes.contains(it)));
    let (old, good) = nodes.split_at(nodes.len() / 2 + 1);
    story.read(nodes[0]);
    story.wait(ms(20))?;
    old[1..].iter().for_each(|&node| story.then(Fault::BackUp { node }));
    story.part(good, old);
    assert!(story.pay(nodes[0], 2, secs(1))?);
    old[1..].iter().chain(&dead).for_each(|&node| story.stop(node));
    story.then(Fault::BackUp { node: nodes[0] });
    story.wait(secs(3))?;
    dead.iter().for_each(|&node| _ = story.replace(node));
    old.iter().for_each(|&node| story.restart(node, Loss::SinceBackup));
    meanwhile(&mut story, &nodes);
    story.then(Fault::Mend);
    story.wait(secs(15))?;
    Ok((story, [old, &dead].concat()))
}

/// The voter that missed the transfer may reboot too, and any of the three may be being drained.
#[test]
fn a_leader_from_a_backup_that_has_the_only_copy_needs_no_operator() -> Ending {
    for (reboots, drained) in
        [(false, &[][..]), (true, &[]), (true, &[0]), (true, &[0, 2]), (false, &[1])]
    {
        let (story, _) = with_the_only_copy_in_the_leaders_backup(one_group(), |story, nodes| {
            if reboots {
                story.restart(nodes[2], Loss::Unsynced);
            }
            drained.iter().for_each(|&place: &usize| _ = story.replace(nodes[place]));
        })?;
        assert!(story.world.leader_of(0).is_some(), "{reboots}, {drained:?}");
        story.end(&[])?;
    }
    Ok(())
}

/// The group may have moved to the dead node, so it waits for a write-off of that.
#[test]
fn a_write_off_of_a_dead_node_keeps_what_only_the_leaders_backup_has() -> Ending {
    [(4, 3), (6, 5)].into_iter().try_for_each(|(nodes, replicas)| {
        let shape = Shape { nodes, replicas, ..one_group() };
        let (story, lost) = with_the_only_copy_in_the_leaders_backup(shape, |_, _| {})?;
        assert_eq!(story.replica(lost[0]).unwrap().waiting_for, lost[lost.len() - 1..]);
        story.end(&lost)
    })
}

#[test]
fn a_write_off_of_a_voter_that_dies_on_an_old_disk_keeps_what_only_the_leaders_backup_has() -> Ending
{
    let (story, lost) = with_the_only_copy_in_the_leaders_backup(one_group(), |story, nodes| {
        story.stop(nodes[1]);
        story.replace(nodes[1]);
        story.restart(nodes[2], Loss::Unsynced);
    })?;
    assert_eq!(story.world.leader_of(0), None);
    story.end(&lost)
}
