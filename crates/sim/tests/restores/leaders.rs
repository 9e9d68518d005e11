//! A leader is put back while requests are on their way to it. If it took a turn, it would log them under indexes
//! that it has used, in the same term. Each story then makes it hard to find the first entries.

use meridian_engine::Limits;
use meridian_model::{Leg, NodeId, ReadAt, Request, Transfer, WalletId};
use meridian_sim::{Fault, Loss, Shape, Violation};
use meridian_time::Span;

use crate::scene::*;
use crate::story::{Ending, Story, secs};

/// Its masters are silent for two seconds. Returns once its next process has started.
fn restore(story: &mut Story, node: NodeId) -> Ending {
    story.deafen(node, secs(2));
    story.revert(node);
    story.await_restart(node)
}

/// Replicas soon keep their entries only in checkpoints.
pub fn with_short_logs(unsaved_bytes: u64, shape: Shape) -> Shape {
    let limits = Limits { unsaved_bytes, retained_bytes: 0, ..Limits::default() };
    Shape { limits, checkpoint_delay: ms(1), ..shape }
}

/// With two payers a transfer is not hasty. A leader sends a hasty one back if that comes so late.
pub fn on_the_brink(
    shape: Shape,
    first_future: impl Fn(&mut Story) -> Ending,
) -> Result<Story, Violation> {
    on_the_brink_of(&[(1, -999), (2, -1), (3, 1_000)], shape, first_future)
}

/// The snapshot is taken while the last voter and each node without a replica have a request on its way to the leader.
/// Those come just after the restore. Nothing else of theirs does, and `first_future` is told meanwhile.
pub fn on_the_brink_of(
    legs: &[(WalletId, i64)],
    shape: Shape,
    first_future: impl Fn(&mut Story) -> Ending,
) -> Result<Story, Violation> {
    let (mut story, _) = with_a_snapshot(|| {
        let mut story = begin(shape)?;
        let (voters, outsiders) = (story.voters(), story.outsiders());
        let (leader, last) = (voters[0], voters[voters.len() - 1]);
        story.world.node_ids().for_each(|node| story.read(node));
        story.wait(ms(20))?;
        for (place, node) in (0..).zip(outsiders) {
            story.delay(node, leader, UNDONE + ms(50 + 10 * place));
            story.open_empty(node, 4 + u64::from(node));
        }
        story.delay(last, leader, UNDONE + ms(40));
        let legs = legs.iter().map(|&(wallet, change)| Leg { wallet, change });
        let transfer = Transfer::new(3, None, legs.collect(), None, "".into());
        story.send(last, Request::Transfer(transfer.unwrap()));
        story.wait(ms(30)).map(|()| (story, leader))
    })?;
    let (voters, restore_at) = (story.voters(), story.world.now() + UNDONE);
    let (last, others) = voters.split_last().unwrap();
    story.mute(&[&story.outsiders()[..], &[*last]].concat(), others);
    first_future(&mut story)?;
    story.wait(restore_at - story.world.now()).map(|()| story)
}

/// Of three voters, the third misses it.
pub fn confirm_a_transfer(story: &mut Story) -> Ending {
    let [leader, second, third] = story.nodes();
    story.mute(&[leader, second], &[third]);
    assert!(story.pay(leader, 2, secs(1))?);
    Ok(())
}

/// The peer that was cut off is asked the time all the while, so that frames go on passing.
#[test]
fn a_follower_that_missed_the_first_entry_gets_no_second_one() -> Ending {
    for (shape, is_second_up) in
        [(cluster(3), true), (stock(3), true), (stock(3), false), (cluster(4), false)]
    {
        let mut story = on_the_brink(shape, confirm_a_transfer)?;
        let [leader, second, third] = story.nodes();
        if !is_second_up {
            story.stop(second);
        }
        story.wait(ms(1))?;
        story.then(Fault::Mend);
        story.delay(second, leader, ms(100));
        story.revert_and_set_forward(leader);
        for _ in 0..200 {
            story.send(third, Request::Now);
            story.wait(ms(1))?;
        }
        story.wait(secs(5))?;
        story.start(second);
        story.end(&[])?;
    }
    Ok(())
}

/// Its peers have another leader by then, and by index and term its log is a part of that one's.
#[test]
fn a_restored_leader_that_was_deposed_meanwhile_applies_only_the_first_entries() -> Ending {
    let mut story = on_the_brink(cluster(3), |story| {
        let [leader, _, _] = story.nodes();
        assert!(story.pay(leader, 2, secs(1))?);
        story.then(Fault::Pause { node: leader, length: UNDONE });
        story.then(Fault::Mend);
        Ok(())
    })?;
    let [leader, _, _] = story.nodes();
    assert!(story.world.leader_of(0).is_some_and(|it| it != leader));
    restore(&mut story, leader)?;
    for _ in 0..250 {
        story.wait(ms(20))?;
        story.read(leader);
    }
    assert_eq!(story.world.coverage()["replicas_damaged"], 0);
    story.end(&[])
}

/// None is elected meanwhile. The one peer with the first entries may have them only in its checkpoint.
#[test]
fn a_restored_leader_whose_peers_all_reboot_gets_the_first_entries_back() -> Ending {
    let shapes = [cluster(3), with_short_logs(400, cluster(4)), with_short_logs(300, cluster(6))];
    for (shape, reboots) in shapes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut story = on_the_brink(shape, confirm_a_transfer)?;
        let [leader, peers @ ..] = story.nodes::<3>();
        peers.into_iter().for_each(|node| story.stop(node));
        restore(&mut story, leader)?;
        if reboots {
            story.restart(leader, Loss::Unsynced);
        }
        story.then(Fault::Mend);
        peers.into_iter().for_each(|node| story.start(node));
        story.end(&[])?;
    }
    Ok(())
}

/// The third node gets the first entries only after the restore. By the time that the second is in reach, its log begins far beyond them.
#[test]
fn a_restored_leader_catches_up_with_peers_that_it_meets_one_at_a_time() -> Ending {
    let mut story = parted_from_the_second(with_short_logs(16_000, cluster(3)))?;
    let [leader, second, third] = story.nodes();
    for to in 100..150 {
        story.pay_from(second, (3, to), secs(1))?;
    }
    story.part(&[second], &[third]);
    story.wait(secs(3))?;
    story.then(Fault::Mend);
    story.part(&[third], &[leader, second]);
    story.wait_until(secs(3), |it| !it.is_recovering(leader))?;
    story.stop(second);
    story.then(Fault::Mend);
    story.wait(secs(5))?;
    story.start(second);
    story.end(&[])
}

/// The restored leader hears only the third node, which lacks the transfer. Then it hears nobody, and the second leads.
fn parted_from_the_second(shape: Shape) -> Result<Story, Violation> {
    let mut story = on_the_brink(shape, confirm_a_transfer)?;
    let [leader, second, third] = story.nodes();
    story.then(Fault::Mend);
    story.part(&[second], &[leader, third]);
    restore(&mut story, leader)?;
    story.wait(secs(5))?;
    story.then(Fault::Mend);
    story.part(&[leader], &[second, third]);
    assert!(story.wait_until(secs(5), |it| it.leads(second))?);
    Ok(story)
}

/// The third node has got the first entries from it since the leader last asked.
#[test]
fn a_write_off_of_the_peer_that_had_the_first_entries_finds_them_on_the_other() -> Ending {
    [cluster(3), with_short_logs(400, cluster(3))].into_iter().try_for_each(|shape| {
        let mut story = parted_from_the_second(shape)?;
        let [_, second, _] = story.nodes();
        story.wait(secs(1))?;
        story.stop(second);
        story.wait(secs(1))?;
        story.then(Fault::Mend);
        story.wait(secs(15))?;
        assert!(story.write_off(&[second])?);
        story.wait(secs(5))?;
        story.then(Fault::Start { node: second, loss: Loss::Everything });
        story.end(&[second])
    })
}

#[test]
fn a_write_off_of_the_peer_that_lacked_the_first_entries_keeps_them() -> Ending {
    let mut story = on_the_brink(with_short_logs(400, cluster(4)), confirm_a_transfer)?;
    let [leader, second, third] = story.nodes();
    [second, third].into_iter().for_each(|node| story.stop(node));
    restore(&mut story, leader)?;
    story.restart(leader, Loss::Unsynced);
    story.then(Fault::Mend);
    story.start(second);
    story.wait(secs(15))?;
    story.write_off(&[third])?;
    story.wait(secs(5))?;
    story.then(Fault::Start { node: third, loss: Loss::Everything });
    story.end(&[third])
}

fn five(stock_masters: bool) -> Shape {
    Shape { replicas: 5, stock_masters, ..cluster(6) }
}

/// Of five, only the second node gets the first entry. It is put back to a backup from before that, and later to one from after.
#[test]
fn a_first_entry_that_is_only_in_a_backup_meets_no_second_one() -> Ending {
    for (stock_masters, is_peer_rebooted) in [(false, false), (false, true), (true, true)] {
        let mut story = on_the_brink(five(stock_masters), |story| {
            let nodes @ [leader, second, _, _, _] = story.nodes();
            nodes[2..].iter().for_each(|&node| story.part(&[node], &nodes));
            story.then(Fault::BackUp { node: second });
            story.pay(leader, 2, secs(1))?;
            story.then(Fault::BackUp { node: second });
            Ok(())
        })?;
        let [leader, second, third, fourth, fifth] = story.nodes();
        restore(&mut story, leader)?;
        story.restart(leader, Loss::Unsynced);
        story.restart(second, Loss::SinceBackupNumber(0));
        story.then(Fault::Mend);
        match is_peer_rebooted {
            true => story.restart(third, Loss::Unsynced),
            false => story.part(&[third], &[fourth, fifth]),
        }
        story.wait(secs(15))?;
        story.restart(second, Loss::SinceBackup);
        story.end(&[])?;
    }
    Ok(())
}

/// Of five, the second node commits the first entry after the restore, and then comes back on a disk from before it.
#[test]
fn a_restored_leader_of_five_learns_of_a_first_entry_that_was_committed_without_it() -> Ending {
    let scatter = |story: &mut Story| {
        let nodes = story.voters();
        nodes[2..].iter().for_each(|&node| story.part(&[node], &nodes[2..]));
    };
    let mut story = on_the_brink(Shape { replicas: 5, ..cluster(5) }, |story| {
        let nodes @ [leader, second, _, _, _] = story.nodes();
        story.then(Fault::BackUp { node: second });
        nodes[2..].iter().for_each(|&node| story.part(&[node], &nodes));
        story.pay(leader, 2, secs(1)).map(drop)
    })?;
    let nodes @ [leader, second, _, _, _] = story.nodes();
    restore(&mut story, leader)?;
    for apart in [second, leader] {
        story.then(Fault::Mend);
        story.part(&[apart], &Vec::from_iter(nodes.into_iter().filter(|&it| it != apart)));
        scatter(&mut story);
        story.wait(secs(5))?;
    }
    assert!(story.pay(second, 2, secs(3))?);
    story.restart(second, Loss::SinceBackup);
    story.then(Fault::Mend);
    scatter(&mut story);
    for _ in 0..50 {
        story.wait(ms(100))?;
        story.read(leader);
    }
    story.end(&[])
}

/// The first entry reaches only a learner, which a move or a missing voter has brought. It is away when the voters are back.
#[test]
fn a_first_entry_that_only_a_learner_has_meets_no_second_one() -> Ending {
    for is_stand_in in [false, true] {
        let (mut story, leader) = with_a_snapshot(|| {
            let limits = Limits { heal_after: is_stand_in.then_some(secs(5)), ..Limits::default() };
            let mut story = begin(Shape { limits, ..cluster(6) })?;
            let ([leader, second, third], outsiders) = (story.nodes(), story.outsiders());
            match is_stand_in {
                true => story.stop(third),
                false => story.then(Fault::Retire { node: third }),
            }
            let is_filled = |it: &Story, node| it.replica(node).is_some_and(|it| it.last_index > 0);
            assert!(
                story
                    .wait_until(secs(30), |it| outsiders.iter().any(|&node| is_filled(it, node)))?
            );
            [second, third].into_iter().for_each(|node| story.stop(node));
            Ok((story, leader))
        })?;
        let learner = story.replica(leader).unwrap().learners[0];
        let before = story.last_index(learner);
        story.pay(learner, 2, ms(400))?;
        assert!(story.last_index(learner) > before, "it has the first entry");
        story.then(Fault::Pause { node: learner, length: secs(5) });
        story.revert(leader);
        story.pay(leader, 3, Span::ZERO)?;
        story.await_restart(leader)?;
        story.world.node_ids().for_each(|node| story.start(node));
        story.end(&[])?;
    }
    Ok(())
}

/// In the undone time the leader logs nothing, and serves a read under its lease. The transfer that is on its way has a
/// lower stamp. The leader reboots, and its peers cannot elect another without it.
#[test]
fn a_restored_leader_commits_nothing_below_a_read_of_the_undone_time() -> Ending {
    for (shape, rebooted_peers) in
        [(cluster(3), 0), (cluster(3), 1), (stock(3), 1), (cluster(3), 2)]
    {
        let mut story = on_the_brink(shape, |story| {
            story.wait(ms(30))?;
            let (wallets, at) = ((1..=3).collect(), ReadAt::Timestamp(story.world.now()));
            story.send(story.voters()[0], Request::Balances { wallets, at });
            Ok(())
        })?;
        let [leader, peers @ ..] = story.nodes::<3>();
        story.mute(&peers[..1], &[leader]);
        story.part(&peers[..1], &peers[1..]);
        restore(&mut story, leader)?;
        story.restart(leader, Loss::Unsynced);
        peers[..rebooted_peers].iter().for_each(|&it| story.restart(it, Loss::Unsynced));
        story.then(Fault::Mend);
        if rebooted_peers == 0 {
            story.part(&peers[..1], &peers[1..]);
        }
        assert!(story.wait_until(secs(10), |it| it.leads(leader))?, "{rebooted_peers} rebooted");
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_restored_leader_of_five_and_its_rebooted_peers_need_no_operator() -> Ending {
    (2..=4).try_for_each(|count| {
        let mut story = on_the_brink(five(false), |_| Ok(()))?;
        let nodes @ [leader, _, _, _, _] = story.nodes();
        restore(&mut story, leader)?;
        nodes[..=count].iter().for_each(|&node| story.restart(node, Loss::Unsynced));
        story.then(Fault::Mend);
        assert!(
            story.wait_until(secs(15), |it| it.world.leader_of(0).is_some())?,
            "{count} rebooted"
        );
        story.end(&[])
    })
}

/// Both its peers are being drained, and one reboots.
#[test]
fn a_restored_leader_needs_no_operator_during_a_move() -> Ending {
    let mut story = on_the_brink(cluster(4), |_| Ok(()))?;
    let [leader, second, third] = story.nodes();
    story.part(&[second], &[third]);
    restore(&mut story, leader)?;
    [leader, second].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    [second, third].into_iter().for_each(|node| _ = story.replace(node));
    story.then(Fault::Mend);
    assert!(story.wait_until(secs(15), |it| it.world.leader_of(0).is_some())?);
    story.end(&[])
}

/// The one peer that had the transfer is put back, beside a leader that has rebooted with the only other copy.
#[test]
fn a_former_leader_keeps_a_transfer_that_a_restored_follower_has_forgotten() -> Ending {
    for (shape, undone) in
        [cluster(3), stock(3)].into_iter().flat_map(|it| [(it, ms(150)), (it, UNDONE)])
    {
        let (mut story, _) = with_a_snapshot(|| {
            let story = begin(shape)?;
            let [_, second, _] = story.nodes();
            Ok((story, second))
        })?;
        let [leader, second, third] = story.nodes();
        story.part(&[third], &[leader, second]);
        assert!(story.pay(leader, 2, secs(1))?);
        story.stop(leader);
        story.wait(undone)?;
        story.then(Fault::Mend);
        story.part(&[second], &[third]);
        [leader, second].into_iter().for_each(|node| story.deafen(node, secs(2)));
        story.revert(second);
        story.start(leader);
        story.wait(secs(5))?;
        story.end(&[])?;
    }
    Ok(())
}
