//! What is refused for want of disk has no effect, even if a copy of it arrives after room was made.

use meridian_engine::Room;
use meridian_model::*;
use meridian_sim::{CallId, Fault, Weather};
use meridian_time::Span;

use crate::story::{Ending, MOMENT, SECOND, Story};

const REFUSED: Reply = Reply::Failed(Failure::Refused(Refusal::DiskFull));

fn set_room(story: &mut Story, nodes: &[NodeId], room: Room) {
    nodes.iter().for_each(|&node| story.world.set_disk_room(node, room));
}

/// The disks of groups 0 and 1 fill and empty in turn, and each frame comes again up to 300 ms later.
fn ask_while_room_comes_and_goes(
    story: &mut Story,
    mut ask: impl FnMut(&mut Story) -> CallId,
) -> Vec<CallId> {
    let weather = Weather { repeated: 100, delay: Span::from_millis(300), ..Weather::default() };
    story.world.inject(Fault::Weather { weather, length: SECOND * 5 });
    let mut calls = vec![];
    for round in 0..20 {
        let room = [Room::Low, Room::Ample, Room::Full, Room::Ample][round % 4];
        set_room(story, &story.nodes(round / 4 % 2), room);
        for _ in 0..10 {
            calls.push(ask(story));
            story.wait(MOMENT * 4).unwrap();
        }
    }
    story.wait(SECOND * 5).unwrap();
    let refused = calls.iter().filter(|&&call| story.reply(call) == REFUSED).count();
    assert!((20..180).contains(&refused), "{refused} of {} were refused", calls.len());
    calls
}

#[test]
fn a_late_copy_of_a_refused_transfer_moves_no_money() -> Ending {
    for seed in 1..=3 {
        let mut story = Story::begin(seed)?;
        let ([payer], [payee]) = (story.open(0, [1_000]), story.open(1, [0]));
        let mut nodes = story.world.node_ids().cycle();
        let calls = ask_while_room_comes_and_goes(&mut story, |story| {
            story.send_by(nodes.next().unwrap(), &[(payer, -1), (payee, 1)])
        });
        let mut paid = 0;
        for call in calls {
            let is_found = matches!(story.look_up(call), Reply::Lookup(Found::Final(_)));
            assert!(!is_found || story.reply(call) != REFUSED, "call {call} took effect");
            paid += i64::from(is_found);
        }
        assert_eq!(story.balances(&[payer, payee]), [1_000 - paid, paid]);
        assert_eq!(story.world.unsettled(), None);
        story.world.judge()?;
    }
    Ok(())
}

#[test]
fn a_late_copy_of_a_refused_opening_opens_no_wallet() -> Ending {
    let mut story = Story::begin(1)?;
    let sharding = story.world.topology().sharding;
    let mut wallets = (0..).filter(|&wallet| sharding.group_of(wallet) == 0);
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 5, overdraft_limit: 0 };
    let calls = ask_while_room_comes_and_goes(&mut story, |story| {
        story.ask(2, Request::Open { terms, wallets: vec![wallets.next().unwrap()] })
    });
    for call in calls {
        if story.reply(call) == REFUSED {
            let again = story.repeat(call);
            assert!(matches!(again, Reply::Opened { created: 1, .. }), "call {call}: {again:?}");
        }
    }
    story.wait(SECOND)?;
    story.world.judge()
}

/// The one that is left with the leader has been sent nothing for as long as the other kept up.
#[test]
fn a_full_voter_beside_a_dead_one_loses_nothing_and_serves_once_it_has_room() -> Ending {
    for missed in [10, 800, 3_000] {
        let mut story = Story::begin(1)?;
        let [payer, payee] = story.open(0, [10_000, 0]);
        let ([_, dead, full], legs) = (story.nodes(0), [(payer, -1), (payee, 1)]);
        set_room(&mut story, &[full], Room::Full);
        story.wait(SECOND)?;
        assert!((0..missed).all(|_| story.pays(&legs)));
        story.stop(&[dead]);
        story.wait(SECOND * 5)?;
        if missed <= 800 {
            let call = story.send(&legs);
            assert_eq!(story.reply(call), REFUSED);
            assert_eq!(story.balances(&[payee]), [missed]);
        }
        set_room(&mut story, &[full], Room::Ample);
        story.wait(SECOND * 3)?;
        assert!(story.pays(&legs));
        assert_eq!(story.balances(&[payee]), [missed + 1]);
        story.start_all(&[]);
        story.wait(SECOND * 10)?;
        story.world.judge()?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "no balances, but")]
fn known_bug_a_full_voter_that_is_far_behind_stops_strong_reads_beside_a_dead_one() {
    let mut story = Story::begin(1).unwrap();
    let ([payer, payee], [_, dead, full]) = (story.open(0, [10_000, 0]), story.nodes(0));
    set_room(&mut story, &[full], Room::Full);
    story.wait(SECOND).unwrap();
    assert!((0..1_500).all(|_| story.pays(&[(payer, -1), (payee, 1)])));
    story.stop(&[dead]);
    story.wait(SECOND * 5).unwrap();
    assert_eq!(story.balances(&[payee]), [1_500]);
}
