//! A machine is put back to a snapshot of a process that ran on, so the same boot, term and numbers
//! have a second future. Outside a seed, `Fault::Snapshot` plays the first with a new process.

use meridian_engine::Limits;
use meridian_model::*;
use meridian_sim::{Fault, Loss, Options, Shape, Sickness, Violation};
use meridian_time::Span;

use crate::story::{BRIEFLY, Ending, Story, secs};

const UNDONE: Span = secs(3);

fn with_a_snapshot(place: usize, then: impl Fn(&mut Story) -> Ending) -> Result<Story, Violation> {
    let tell = || {
        let mut story = Story::begin(3, 3, Options::default())?;
        then(&mut story).map(|()| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    story.world.take_snapshot_from(story.nodes::<3>()[place], copy.world);
    Ok(story)
}

/// The leader confirms a transfer, and is then put back. A read was on its way all the while, and its
/// lease now takes the transfer's place in the log, in the same term. `meanwhile` begins with the snapshot.
fn with_two_futures(
    meanwhile: impl Fn(&mut Story),
    after_the_transfer: impl Fn(&mut Story),
) -> Result<Story, Violation> {
    let mut story = with_a_snapshot(0, |story| {
        let [leader, _, third] = story.nodes();
        story.delay(third, leader, UNDONE + Span::from_millis(60));
        story.read(third);
        story.wait(Span::from_millis(50))
    })?;
    let ([leader, ..], revert_at) = (story.nodes::<3>(), story.world.now() + UNDONE);
    meanwhile(&mut story);
    assert!(story.pay(leader, 2, secs(1))?);
    after_the_transfer(&mut story);
    story.wait(revert_at - story.world.now())?;
    story.then(Fault::SlowTime { node: leader, lag: secs(5), length: secs(1) });
    story.then(Fault::Revert { node: leader });
    Ok(story)
}

fn deafen_the_third(story: &mut Story) {
    let [leader, second, third] = story.nodes();
    story.mute(&[leader, second], &[third]);
}

/// Its peers have another leader by then. By index and term its log is a part of that one's, but it
/// must apply nothing on top of its own entry.
#[test]
fn a_restored_leader_that_has_displaced_a_transfer_in_its_own_log_never_applies_its_own_entry()
-> Ending {
    let pause = |story: &mut Story| {
        story.then(Fault::Pause { node: story.nodes::<3>()[0], length: UNDONE });
    };
    let mut story = with_two_futures(|_| {}, pause)?;
    let [restored, ..] = story.nodes::<3>();
    for _ in 0..250 {
        story.wait(Span::from_millis(20))?;
        story.read(restored);
    }
    assert_eq!(story.world.coverage()["replicas_damaged"], 0);
    story.end(&[])
}

/// The participant has missed the outcome, and asks a leader that has now never heard of the attempt.
fn inquired_after(undone: Span) -> Ending {
    let tell = || {
        let mut story =
            Story::begin_in(Shape { nodes: 3, groups: 2, ..Shape::default() }, Options::default())?;
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
        for wallet in 4..20 {
            story
                .world
                .ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets: vec![wallet] });
        }
        story.wait(secs(1)).map(|()| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    let topology = story.world.topology().clone();
    let group_of = |wallet| topology.sharding.group_of(wallet);
    let payee = (4..20).find(|&it| group_of(it) != group_of(1)).unwrap();
    let [owner, participant] =
        [1, payee].map(|it| topology.placement[group_of(it) as usize].wanted[0]);
    story.world.take_snapshot_from(owner, copy.world);

    story.pay(owner, payee, Span::ZERO)?;
    let has_prepared = |story: &Story| {
        let replicas = story.world.replicas_on(participant);
        replicas.iter().any(|it| it.group == group_of(payee) && it.open_prepares > 0)
    };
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

    story.then(Fault::SlowTime { node: owner, lag: secs(5), length: secs(1) });
    story.then(Fault::Revert { node: owner });
    story.then(Fault::Mend);
    story.end(&[])
}

#[test]
fn a_restored_leader_does_not_call_an_attempt_aborted_that_it_has_forgotten() -> Ending {
    [250, 800, 2_000].into_iter().try_for_each(|it| inquired_after(Span::from_millis(it)))
}

/// Its peers have had frames with numbers that it is yet to reach.
#[test]
fn a_restored_node_is_heard_again_however_much_it_had_sent() -> Ending {
    let mut story = with_a_snapshot(1, |_| Ok(()))?;
    let [leader, restored, third] = story.nodes();
    story.wait(secs(300))?;
    story.then(Fault::Revert { node: restored });
    story.wait(secs(5))?;
    story.stop(third);
    assert!(story.pay(leader, 2, secs(3))?, "the restored node has not rejoined");
    story.start(third);
    story.end(&[])
}

/// In the undone time it found that its counter had lost days, and skipped their numbers.
#[test]
fn a_restored_node_is_heard_again_although_it_had_skipped_far_ahead() -> Ending {
    let mut story = with_a_snapshot(1, |_| Ok(()))?;
    let [leader, restored, third] = story.nodes();
    for days in [-3, 3] {
        story.then(Fault::Jump { node: restored, by: secs(days * 86_400) });
        story.wait(secs(5))?;
    }
    story.then(Fault::Revert { node: restored });
    story.wait(secs(5))?;
    story.stop(third);
    assert!(story.pay(leader, 2, secs(3))?, "the restored node has not rejoined");
    story.start(third);
    story.end(&[])
}

/// To the follower that was cut off, its frames are merely late.
#[test]
fn no_follower_takes_a_restored_leaders_second_entry() -> Ending {
    let mut story = with_two_futures(deafen_the_third, |_| {})?;
    story.then(Fault::Mend);
    story.end(&[])
}

/// No other has been elected, and its log looks as good as any. It may be restarted before it compares that.
#[test]
fn a_restored_leader_drops_its_second_entry_before_it_is_elected_again() -> Ending {
    for restarts in [false, true] {
        let stop_the_peers = |story: &mut Story| {
            story.nodes::<3>()[1..].iter().for_each(|&node| story.stop(node));
        };
        let mut story = with_two_futures(deafen_the_third, stop_the_peers)?;
        let [restored, second, third] = story.nodes();
        story.then(Fault::Mend);
        story.wait(secs(3))?;
        if restarts {
            story.restart(restored, Loss::Unsynced);
        }
        [second, third].into_iter().for_each(|node| story.start(node));
        story.wait(secs(10))?;
        assert_eq!(story.world.coverage()["tails_forgotten"], u64::from(restarts));
        story.end(&[])?;
    }
    Ok(())
}

/// The leader and the second node confirm a transfer, and the leader goes down. The second is put back.
fn with_the_only_copy_undone(mut story: Story, then: impl Fn(&mut Story)) -> Ending {
    let [leader, reverted, laggard] = story.nodes();
    story.part(&[laggard], &[leader, reverted]);
    assert!(story.pay(leader, 2, secs(2))?);
    story.stop(leader);
    then(&mut story);
    story.then(Fault::Revert { node: reverted });
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    story.start(leader);
    story.end(&[])
}

/// The frames that ask for its vote are as late as it is, so they left before its now.
#[test]
fn a_restored_machines_vote_does_not_count_although_frames_and_masters_are_both_late() -> Ending {
    let all_late = |story: &mut Story| {
        let [_, node, laggard] = story.nodes();
        story.then(Fault::SlowTime { node, lag: secs(100), length: secs(10) });
        let sickness = Sickness::Late(Span::from_millis(100));
        story.then(Fault::Sick { node: laggard, sickness, length: secs(10) });
    };
    with_the_only_copy_undone(with_a_snapshot(1, |_| Ok(()))?, all_late)
}

/// It has no moment from before the restore, so its first reading shows no break.
#[test]
fn a_machine_that_had_never_told_the_time_does_not_miss_its_restore() {
    let in_the_dark = |story: &mut Story| {
        let [_, node, _] = story.nodes();
        story.then(Fault::SlowTime { node, lag: secs(100), length: secs(4) });
        story.restart(node, Loss::Unsynced);
        story.wait(secs(3))
    };
    let mut story = with_a_snapshot(1, in_the_dark).unwrap();
    story.mute(&story.nodes::<3>()[1..2], &story.nodes::<3>()[2..]);
    story.wait(secs(3)).unwrap();
    let ending = with_the_only_copy_undone(story, |_| {});
    assert_eq!(ending, Ok(()), "a node with no time misses its restore");
}

/// The dropped entries are committed, and stay on its disk until the copy takes their place.
#[test]
fn a_leader_that_is_vouched_for_may_install_a_copy_from_within_its_tail() -> Ending {
    let ms = Span::from_millis;
    let limits = Limits { unsaved_bytes: 100, retained_bytes: 0, ..Limits::default() };
    let shape =
        Shape { nodes: 4, groups: 1, limits, checkpoint_delay: BRIEFLY, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [leader, second, third] = story.nodes();
    let front = Endpoint { node: story.world.topology().placement[0].spares[0], lane: 0 };
    story.read(front.node);
    story.wait(ms(20))?;
    // It logs three entries before the first commits, so its disk knows of no commit. Two commit later.
    for node in [second, third] {
        story.then(Fault::Sick { node, sickness: Sickness::Late(ms(80)), length: ms(200) });
    }
    story.then(Fault::StuckBooks { node: leader, length: ms(400) });
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    for wallet in 4..=6 {
        if wallet == 6 {
            story.mute(&[second, third], &[leader]);
        }
        story.world.ask(front, Request::Open { terms, wallets: vec![wallet] });
        story.wait(ms(25))?;
    }
    story.wait(ms(250))?;
    for node in [second, third] {
        story.then(Fault::StuckBooks { node, length: secs(1) });
    }
    story.stop(leader);
    story.then(Fault::Mend);
    story.wait(ms(500))?;
    story.part(&[leader], &[if story.world.leader_of(0) == Some(second) { third } else { second }]);
    story.start(leader);
    story.wait(secs(5))?;
    assert!(story.count("vouches") > 0 && story.count("copies fetched") > 0);
    story.end(&[])
}
