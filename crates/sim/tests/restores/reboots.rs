//! No memory is put back here. Machines reboot, perhaps on old disks, beside slow masters, slow links and moves.

use meridian_engine::{Limits, Role};
use meridian_sim::{Fault, Loss, Shape, Sickness};

use crate::scene::*;
use crate::story::{BRIEFLY, Ending, secs};

/// The checkpoint that it is sent ends among entries that it has, and did not know to be committed.
#[test]
fn a_former_leader_that_is_vouched_for_catches_up_from_a_checkpoint_within_its_log() -> Ending {
    let limits = Limits { unsaved_bytes: 100, retained_bytes: 0, ..Limits::default() };
    let mut story = begin(Shape { limits, checkpoint_delay: BRIEFLY, ..cluster(4) })?;
    let ([leader, second, third], front) = (story.nodes(), story.outsiders()[0]);
    story.read(front);
    story.wait(ms(20))?;
    // It logs three entries before the first commits, so its disk knows of no commit. Two commit later.
    for node in [second, third] {
        story.then(Fault::Sick { node, sickness: Sickness::Late(ms(80)), length: ms(200) });
    }
    story.then(Fault::StuckBooks { node: leader, length: ms(400) });
    for wallet in 4..=6 {
        if wallet == 6 {
            story.mute(&[second, third], &[leader]);
        }
        story.open_empty(front, wallet);
        story.wait(ms(25))?;
    }
    story.wait(ms(250))?;
    for node in [second, third] {
        story.then(Fault::StuckBooks { node, length: secs(1) });
    }
    story.stop(leader);
    story.then(Fault::Mend);
    story.wait(ms(500))?;
    story.part(&[leader], &[if story.leads(second) { third } else { second }]);
    story.start(leader);
    story.wait(secs(5))?;
    assert!(story.world.coverage()["vouches"] > 0 && !story.is_recovering(leader));
    story.end(&[])
}

#[test]
fn a_rebooted_node_rejoins_in_two_seconds_although_masters_are_dead_or_slow() -> Ending {
    [(2, 0), (0, 70)].into_iter().try_for_each(|(dead, lag)| {
        let mut story = begin(cluster(3))?;
        let [leader, rebooted, other] = story.nodes();
        story.silence_masters(0..dead, secs(10));
        for node in [leader, other] {
            story.then(Fault::SlowTime { node, lag: ms(lag), length: secs(10) });
        }
        story.restart(rebooted, Loss::Unsynced);
        story.wait(secs(2))?;
        assert!(!story.is_recovering(rebooted));
        story.end(&[])
    })
}

#[test]
fn a_leader_commits_through_a_link_that_is_still_slow_beside_a_dead_voter() -> Ending {
    let mut story = begin(cluster(3))?;
    let [leader, slow, dead] = story.nodes();
    story.stop(dead);
    story.then(Fault::Sick { node: slow, sickness: Sickness::Late(ms(130)), length: secs(12) });
    story.wait(secs(8))?;
    assert!(story.pay(leader, 2, secs(3))?);
    assert_eq!(story.replica(leader).unwrap().role, Role::Leader);
    story.start(dead);
    story.end(&[])
}

/// Every disk is from a backup, and only the leader's has the transfer.
#[test]
fn a_transfer_that_only_one_of_three_backups_has_is_kept() -> Ending {
    let mut story = begin(cluster(3))?;
    let nodes @ [leader, peers @ ..] = story.nodes::<3>();
    peers.into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    assert!(story.pay(leader, 2, secs(1))?);
    peers.into_iter().for_each(|node| story.stop(node));
    story.then(Fault::BackUp { node: leader });
    story.wait(secs(3))?;
    nodes.into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    assert!(story.wait_until(secs(10), |it| it.world.leader_of(0).is_some())?);
    story.end(&[])
}

/// The leader is being drained, and reboots with the only copy. Its peers are dead.
#[test]
fn a_retired_leader_that_reboots_with_the_only_copy_survives_a_write_off() -> Ending {
    let mut story = begin(cluster(5))?;
    let [leader, peers @ ..] = story.nodes::<3>();
    assert!(story.pay(leader, 2, secs(1))?);
    peers.into_iter().for_each(|node| story.stop(node));
    story.restart(leader, Loss::Unsynced);
    story.replace(leader);
    story.wait(secs(15))?;
    assert!(story.write_off(&peers)?);
    peers.into_iter().for_each(|node| _ = story.replace(node));
    story.wait(secs(10))?;
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    peers.into_iter().for_each(|node| story.start(node));
    story.end(&[])
}
