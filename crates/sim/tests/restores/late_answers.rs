//! What was said to a machine, or by it, in a time that has been undone may arrive afterwards and seem to be on time.

use meridian_engine::Safeguard;
use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Shape, Violation};
use meridian_time::Span;

use crate::scene::*;
use crate::story::{Ending, Story, secs};

/// Wallets 4 to 19 are open too, each with its number. Without a `third_clock` a leader logs a transfer at once.
fn with_more_wallets(
    shape: Shape,
    third_clock: bool,
    choose: impl Fn(&Story) -> NodeId,
) -> Result<(Story, NodeId), Violation> {
    with_a_snapshot(|| {
        let mut story = begin(shape)?;
        if !third_clock {
            story.world.remove_safeguard(Safeguard::ThirdClock);
        }
        for wallet in 4..20 {
            let currency = Currency(*b"EUR");
            let terms = Terms { currency, opening_balance: wallet as i64, overdraft_limit: 0 };
            story.send(0, Request::Open { terms, wallets: vec![wallet] });
        }
        story.wait(secs(1))?;
        // A front that has just heard a witness logs a transfer without asking one.
        story.world.node_ids().for_each(|node| story.send(node, Request::Now));
        story.wait(ms(3))?;
        let node = choose(&story);
        Ok((story, node))
    })
}

/// Its masters are silent for a second.
fn put_back(story: &mut Story, node: NodeId) {
    story.deafen(node, secs(1));
    story.revert(node);
}

fn group_of(story: &Story, wallet: WalletId) -> GroupId {
    story.world.topology().sharding.group_of(wallet)
}

fn nodes_of(story: &Story, wallet: WalletId) -> Vec<NodeId> {
    story.world.topology().placement[group_of(story, wallet) as usize].wanted.clone()
}

fn payees_elsewhere(story: &Story) -> Vec<WalletId> {
    (4..20).filter(|&it| group_of(story, it) != group_of(story, 1)).collect()
}

/// The front has no replica. The leader's first answer is on its way until the clock is well, and another call waits.
#[test]
fn an_answer_to_an_undone_call_is_not_given_to_a_new_caller() -> Ending {
    let (mut story, front) = with_more_wallets(cluster(4), true, |it| it.outsiders()[0])?;
    let (peers, at) = (story.nodes::<3>(), ReadAt::Strong);
    let read = |wallet| Request::Balances { wallets: [wallet].into_iter().collect(), at };
    story.delay(peers[0], front, UNDONE + secs(3) + ms(100));
    story.send(front, read(4));
    story.wait(ms(100))?;
    story.mute(&peers[..1], &[front]);
    story.wait(UNDONE - ms(100))?;
    story.then(Fault::Revert { node: front });
    story.wait(secs(3))?;
    story.send(front, read(5));
    story.wait(ms(50))?;
    story.end(&[])
}

/// Its witnesses' readings are as old as its own clock, and so agree with it.
#[test]
fn a_reading_from_the_undone_time_is_no_second_clock() -> Ending {
    let (mut story, front) = with_more_wallets(cluster(4), true, |it| it.outsiders()[0])?;
    let (peers, revert_at) = (story.nodes::<3>(), story.world.now() + UNDONE);
    peers.iter().for_each(|&peer| story.delay(peer, front, UNDONE + ms(5)));
    story.send(front, Request::Now);
    story.wait(ms(1))?;
    story.mute(&peers, &[front]);
    story.wait(ms(100))?;
    assert!(story.pay(peers[0], 2, secs(1))?);
    story.wait(revert_at - story.world.now())?;
    story.then(Fault::SlowTime { node: front, lag: secs(5), length: ms(20) });
    story.then(Fault::Revert { node: front });
    story.read(front);
    story.wait(ms(20))?;
    story.end(&[])
}

/// The follower acknowledged the first entry of that place.
#[test]
fn an_acknowledgement_from_the_undone_time_commits_no_second_entry() -> Ending {
    let (mut story, leader) = with_more_wallets(cluster(3), true, |it| it.nodes::<3>()[0])?;
    let [_, second, third] = story.nodes();
    let revert_at = story.world.now() + UNDONE;
    story.delay(second, leader, UNDONE + ms(5));
    story.delay(third, leader, ms(1));
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(30))?;
    story.mute(&[second, third], &[leader]);
    story.wait(revert_at - story.world.now())?;
    put_back(&mut story, leader);
    story.pay(leader, 3, ms(500))?;
    story.end(&[])
}

/// The machine is frozen until the leader is put back, and hears nothing meanwhile. Its masters are then silent for a second.
fn freeze_alongside(story: &mut Story, node: NodeId) {
    let from = story.world.node_ids().filter(|&it| it != node).collect();
    story.then(Fault::Cut { cut: Cut { from, to: vec![node], delays: false }, length: UNDONE });
    story.then(Fault::Freeze { node, length: UNDONE });
    story.then(Fault::SlowTime { node, lag: secs(5), length: UNDONE + secs(1) });
}

/// Here the second entry would confirm a read, whose witness has no replica and is as far behind as the leader.
#[test]
fn an_acknowledgement_from_the_undone_time_confirms_no_read() -> Ending {
    [false, true].into_iter().try_for_each(read_beside_a_frozen_witness)
}

fn read_beside_a_frozen_witness(third_clock: bool) -> Ending {
    let (mut story, leader) = with_more_wallets(cluster(4), third_clock, |it| it.nodes::<3>()[0])?;
    let [_, second, third] = story.nodes();
    let witness = story.outsiders()[0];
    let revert_at = story.world.now() + UNDONE;
    freeze_alongside(&mut story, witness);
    story.delay(second, leader, UNDONE + ms(30));
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(30))?;
    story.mute(&[second, third], &[leader, witness]);
    story.wait(revert_at - story.world.now())?;
    put_back(&mut story, leader);
    story.read(leader);
    story.wait(ms(500))?;
    story.end(&[])
}

/// The two read the same clocks as if both had been paused, and the third replica were down.
#[test]
fn a_follower_that_was_frozen_for_the_undone_time_takes_no_second_entry() -> Ending {
    let (mut story, leader) = with_more_wallets(cluster(3), true, |it| it.nodes::<3>()[0])?;
    let [_, second, third] = story.nodes();
    let revert_at = story.world.now() + UNDONE;
    freeze_alongside(&mut story, second);
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(ms(30))?;
    story.part(&[third], &[leader, second]);
    story.wait(revert_at - story.world.now())?;
    put_back(&mut story, leader);
    story.read(leader);
    story.wait(ms(500))?;
    story.end(&[])
}

/// In the undone time only the participant heard of an attempt. The next that its owner would begin has the same name,
/// and other legs.
#[test]
fn a_prepare_from_the_undone_time_is_no_vote_for_another_transfer() -> Ending {
    for (third_clock, reboots) in [(false, false), (false, true), (true, false), (true, true)] {
        let shape = Shape { groups: 2, ..cluster(6) };
        let (mut story, owner) = with_more_wallets(shape, third_clock, |it| nodes_of(it, 1)[0])?;
        let payees = payees_elsewhere(&story);
        let (own, others) = (nodes_of(&story, 1), nodes_of(&story, payees[0]));
        assert!(others.iter().all(|it| !own.contains(it)));

        own[1..].iter().for_each(|&node| story.stop(node));
        story.pay(owner, payees[0], ms(50))?;
        assert_eq!(story.replica(others[0]).unwrap().open_prepares, 1);
        story.part(&[owner], &others);
        story.wait(UNDONE)?;
        put_back(&mut story, owner);
        story.pay(owner, payees[1], Span::ZERO)?;
        story.await_restart(owner)?;
        if reboots {
            story.restart(owner, Loss::Unsynced);
            story.reboot_masters(0..5);
        }
        story.wait(secs(3))?;
        // The participant's inquiry must not be the first to arrive.
        story.then(Fault::Mend);
        story.mute(&others, &[owner]);
        own[1..].iter().for_each(|&node| story.start(node));
        story.wait(secs(6))?;
        story.end(&[])?;
    }
    Ok(())
}

/// The participant has missed the outcome, and asks a leader that has now never heard of the attempt.
#[test]
fn a_restored_leader_does_not_call_an_attempt_aborted_that_it_has_forgotten() -> Ending {
    [250, 800, 2_000].map(ms).into_iter().try_for_each(|undone| {
        let shape = Shape { groups: 2, ..cluster(3) };
        let (mut story, owner) = with_more_wallets(shape, true, |it| nodes_of(it, 1)[0])?;
        let payee = payees_elsewhere(&story)[0];
        let participant = nodes_of(&story, payee)[0];
        let has_prepared = |story: &Story| {
            let replicas = story.world.replicas_on(participant);
            replicas.iter().any(|it| it.group == group_of(story, payee) && it.open_prepares > 0)
        };
        story.pay(owner, payee, Span::ZERO)?;
        for _ in 0..10_000 {
            if !has_prepared(&story) {
                story.wait(Span::from_micros(5))?;
            }
        }
        story.mute(&[owner], &[participant]);
        story.wait(undone)?;
        let reply = story.world.calls().last().unwrap().reply();
        assert!(matches!(reply, Some(Reply::Transfer(it)) if it.verdict == Verdict::Confirmed));
        assert!(has_prepared(&story));

        put_back(&mut story, owner);
        story.then(Fault::Mend);
        story.end(&[])
    })
}
