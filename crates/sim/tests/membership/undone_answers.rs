//! What was said to a machine in a time that has been undone may reach it afterwards, and seem to be on time.

use meridian_engine::{Role, Safeguard};
use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Options, Shape, Sickness, Violation};
use meridian_time::Span;

use crate::steps_or_restores::restart_masters;
use crate::story::{Ending, Story, secs};

const UNDONE: Span = secs(2);

const fn ms(count: i64) -> Span {
    Span::from_millis(count)
}

/// Wallets 4 to 19 are open too, each with its number.
fn with_a_snapshot(
    shape: Shape,
    choose: impl Fn(&Story) -> NodeId,
) -> Result<(Story, NodeId), Violation> {
    with_a_snapshot_and(true, shape, choose)
}

/// Without a third clock the cluster stamps as one of small regions does.
fn with_a_snapshot_and(
    third_clock: bool,
    shape: Shape,
    choose: impl Fn(&Story) -> NodeId,
) -> Result<(Story, NodeId), Violation> {
    let tell = || {
        let mut story = Story::begin_in(shape, Options::default())?;
        if !third_clock {
            story.world.remove_safeguard(Safeguard::ThirdClock);
        }
        for wallet in 4..20 {
            let currency = Currency(*b"EUR");
            let terms = Terms { currency, opening_balance: wallet as i64, overdraft_limit: 0 };
            ask(&mut story, 0, Request::Open { terms, wallets: vec![wallet] });
        }
        story.wait(secs(1))?;
        // A front that has just heard a witness logs a transfer without asking one.
        story.world.node_ids().for_each(|node| ask(&mut story, node, Request::Now));
        story.wait(ms(3)).map(|()| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    let node = choose(&story);
    story.world.take_snapshot_from(node, copy.world);
    Ok((story, node))
}

fn ask(story: &mut Story, node: NodeId, request: Request) {
    story.world.ask(Endpoint { node, lane: 0 }, request);
}

/// Its masters are silent for a second.
fn put_back(story: &mut Story, node: NodeId) {
    story.then(Fault::SlowTime { node, lag: secs(5), length: secs(1) });
    story.then(Fault::Revert { node });
}

fn one_group(nodes: u16) -> Shape {
    Shape { nodes, groups: 1, ..Shape::default() }
}

/// The front has no replica. The leader's first answer is on its way until the clock is well, and another call waits.
#[test]
fn an_answer_to_an_undone_call_is_not_given_to_a_new_caller() -> Ending {
    let outsider = |story: &Story| (0..4).find(|it| !story.nodes::<3>().contains(it)).unwrap();
    let (mut story, front) = with_a_snapshot(one_group(4), outsider)?;
    let (peers, at) = (story.nodes::<3>(), ReadAt::Strong);
    let read = |wallet| Request::Balances { wallets: [wallet].into_iter().collect(), at };
    story.delay(peers[0], front, UNDONE + secs(3) + ms(100));
    ask(&mut story, front, read(4));
    story.wait(ms(100))?;
    story.mute(&peers[..1], &[front]);
    story.wait(UNDONE - ms(100))?;
    story.then(Fault::Revert { node: front });
    story.wait(secs(3))?;
    ask(&mut story, front, read(5));
    story.wait(ms(50))?;
    story.end(&[])
}

/// Its witnesses' readings are as old as its own clock, and so agree with it.
#[test]
fn a_reading_from_the_undone_time_is_no_second_clock() -> Ending {
    let outsider = |story: &Story| (0..4).find(|it| !story.nodes::<3>().contains(it)).unwrap();
    let (mut story, front) = with_a_snapshot(one_group(4), outsider)?;
    let (peers, revert_at) = (story.nodes::<3>(), story.world.now() + UNDONE);
    peers.iter().for_each(|&peer| story.delay(peer, front, UNDONE + ms(5)));
    ask(&mut story, front, Request::Now);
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
    let (mut story, leader) = with_a_snapshot(one_group(3), |it| it.nodes::<3>()[0])?;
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
    let (mut story, leader) =
        with_a_snapshot_and(third_clock, one_group(4), |it| it.nodes::<3>()[0])?;
    let [_, second, third] = story.nodes();
    let witness = (0..4).find(|it| ![leader, second, third].contains(it)).unwrap();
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

/// The two read the same bytes as if both had been paused, and the third replica were down.
#[test]
#[should_panic(expected = "OneLog")]
fn known_bug_a_follower_that_was_frozen_for_the_undone_time_takes_a_second_entry() {
    let (mut story, leader) = with_a_snapshot(one_group(3), |it| it.nodes::<3>()[0]).unwrap();
    let [_, second, third] = story.nodes();
    let revert_at = story.world.now() + UNDONE;
    freeze_alongside(&mut story, second);
    assert!(story.pay(leader, 2, secs(1)).unwrap());
    story.wait(ms(30)).unwrap();
    story.part(&[third], &[leader, second]);
    story.wait(revert_at - story.world.now()).unwrap();
    put_back(&mut story, leader);
    story.read(leader);
    story.wait(ms(500)).unwrap();
    story.end(&[]).unwrap();
}

/// In the undone time only the participant heard of the attempt. The second one of that name has other legs.
/// It is hasty, so the need of a third clock keeps it out of the log.
fn with_two_attempts_of_one_name(restarts: bool, third_clock: bool, forget: bool) -> Ending {
    let leader_of = |story: &Story, wallet| {
        let topology = story.world.topology();
        topology.placement[topology.sharding.group_of(wallet) as usize].wanted.clone()
    };
    let shape = Shape { nodes: 6, groups: 2, ..Shape::default() };
    let (mut story, owner) = with_a_snapshot_and(third_clock, shape, |it| leader_of(it, 1)[0])?;
    let (own, sharding) = (leader_of(&story, 1), story.world.topology().sharding);
    let payees =
        Vec::from_iter((4..20).filter(|&it| sharding.group_of(it) != sharding.group_of(1)));
    let others = leader_of(&story, payees[0]);
    assert!(others.iter().all(|it| !own.contains(it)));

    own[1..].iter().for_each(|&node| story.stop(node));
    story.pay(owner, payees[0], ms(50))?;
    assert_eq!(story.replica(others[0]).unwrap().open_prepares, 1);
    story.part(&[owner], &others);
    story.wait(UNDONE)?;
    put_back(&mut story, owner);
    let before = story.replica(owner).unwrap().last_index;
    story.pay(owner, payees[1], ms(50))?;
    let has_logged = story.replica(owner).unwrap().last_index > before;
    assert_eq!(has_logged, !third_clock, "whether it has logged a second Begin");
    if restarts {
        story.restart(owner, Loss::Unsynced);
    }
    if forget {
        restart_masters(&mut story, 5, true);
    }
    story.wait(secs(3))?;
    // The participant's inquiry must not be the first to arrive.
    story.then(Fault::Mend);
    story.mute(&others, &[owner]);
    own[1..].iter().for_each(|&node| story.start(node));
    story.wait(secs(6))?;
    if restarts && has_logged && !forget {
        story.do_without(owner, &own[1..])?;
    }
    story.end(&[])
}

#[test]
fn a_restored_leader_drops_entries_that_nobody_can_have_counted() -> Ending {
    [false, true].into_iter().try_for_each(|it| with_two_attempts_of_one_name(false, it, false))
}

#[test]
fn a_prepare_from_the_undone_time_is_no_vote_for_another_transfer() -> Ending {
    [false, true].into_iter().try_for_each(|it| with_two_attempts_of_one_name(true, it, false))
}

/// The write-off above drops the second Begin. Here it is kept, and the next leader asks the participant about it.
#[test]
fn nor_is_it_when_the_masters_have_forgotten_that_time() -> Ending {
    with_two_attempts_of_one_name(true, false, true)
}

/// Its frames are held until its masters have borne it out, which must not stop the group.
#[test]
fn a_group_commits_through_links_that_stay_slow() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, slow, absent] = story.nodes();
    story.stop(absent);
    story.then(Fault::Sick { node: slow, sickness: Sickness::Late(ms(130)), length: secs(12) });
    story.wait(secs(8))?;
    assert!(story.pay(leader, 2, secs(3))?);
    assert_eq!(story.replica(leader).unwrap().role, Role::Leader);
    assert!(story.world.coverage()["frames_held"] > 0);
    story.start(absent);
    story.end(&[])
}
