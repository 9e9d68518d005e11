//! A group is written off, and forgets a vote or a credit by which another's last leader has committed a transfer.

use meridian_model::{Failure, GroupId, Reply, Verdict, WalletId, scatter};
use meridian_sim::{CallId, Cut, Fault, Violation};
use meridian_time::Span;

use crate::story::{Ending, MOMENT, SECOND, Story};

/// Alice pays Bob and Carol. Her leader is lost before it has logged that, and so are two of Bob's disks.
fn lose_a_vote(story: &mut Story) -> Result<(CallId, [WalletId; 3]), Violation> {
    let ([alice], [bob], [carol]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    let ([a1, a2, a3], [b1, b2, b3], [c1, ..]) = (story.nodes(0), story.nodes(1), story.nodes(2));
    story.wait(SECOND)?;
    story.stop(&[b3]);
    story.delay(a1, c1, MOMENT * 6);
    let payment = story.send_by(story.nodes(2)[1], &[(alice, -10), (bob, 9), (carol, 1)]);
    story.wait(MOMENT * 4)?;
    story.mute(a1, &[a2, a3]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    story.wait(MOMENT * 4)?;
    story.stop(&[a1, b1, b2]);
    story.wait(SECOND * 5)?;
    assert_eq!(story.count("attempts_inherited"), 1);
    Ok((payment, [alice, bob, carol]))
}

/// The first sums that the other two groups could compare are lost, so those cannot stop a resend in time.
fn write_off_amid_resends(story: &mut Story, group: usize, payment: CallId) -> Ending {
    story.begin_write_off(&story.nodes(group)[..2], "write_offs")?;
    while story.world.leader_of(group as GroupId).is_none() {
        story.wait(Span::from_micros(200))?;
    }
    let [one, other] = [1, 2].map(|it| story.nodes((group + it) % 3).to_vec());
    for (from, to) in [(one.clone(), other.clone()), (other, one)] {
        let cut = Cut { from, to, delays: false };
        story.world.inject(Fault::Cut { cut, length: MOMENT * 30 });
    }
    for _ in 0..100 {
        story.ask(2, story.world.calls()[payment].request.clone());
        story.wait(MOMENT * 20)?;
    }
    Ok(())
}

#[test]
fn a_transfer_that_is_aborted_for_a_lost_vote_is_not_posted_again_by_a_resend() -> Ending {
    for seed in 1..=4 {
        let mut story = Story::begin(seed)?;
        let (payment, wallets) = lose_a_vote(&mut story)?;
        write_off_amid_resends(&mut story, 1, payment)?;
        assert_eq!(story.balances(&wallets), [100, 0, 1]);
        assert_eq!(story.repeat(payment), story.half_applied(payment));
        assert_eq!(story.look_up(payment), story.half_applied(payment));
    }
    Ok(())
}

#[test]
fn a_lost_vote_does_not_stop_the_groups_that_were_not_written_off() -> Ending {
    let mut story = Story::begin(1)?;
    let (_, [alice, _, carol]) = lose_a_vote(&mut story)?;
    let [b1, b2, _] = story.nodes(1);
    story.write_off(&[b1, b2])?;
    assert_eq!((story.count("disagreements"), story.world.unsettled()), (0, None));
    assert!(story.pays(&[(alice, -1), (carol, 1)]));
    Ok(())
}

/// Carol's group is down, so a group that began to reconcile would stay read-only.
#[test]
fn a_write_off_from_before_an_attempt_does_not_make_its_owner_reconcile() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice, ada], [bob], [carol]) =
        (story.open(0, [100, 0]), story.open(1, [0]), story.open(2, [0]));
    let ([a1, ..], [b1, b2, _]) = (story.nodes(0), story.nodes(1));
    story.stop(&[b1, b2]);
    story.write_off(&[b1, b2])?;

    story.mute(a1, &story.nodes(1));
    let payment = story.send(&[(alice, -10), (bob, 9), (carol, 1)]);
    story.wait(MOMENT * 4)?;
    story.stop(&[a1]);
    story.stop(&story.nodes(2));
    story.wait(SECOND * 5)?;
    assert!(!matches!(story.world.calls()[payment].reply(), Some(Reply::Transfer(_))));
    assert_eq!(story.count("inherited_aborts"), 1);
    assert!(story.pays(&[(alice, -1), (ada, 1)]));
    Ok(())
}

/// Bob pays Carol out of a credit from Alice. His leader is lost before it has logged how either
/// ended, and Alice's group loses the credit.
#[test]
fn a_rider_that_is_aborted_for_a_lost_credit_is_neither_declined_nor_posted_again() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob], [carol]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    let ([a1, a2, a3], [b1, b2, b3]) = (story.nodes(0), story.nodes(1));
    story.stop(&[a3]);
    story.wait(SECOND)?;
    story.delay(b1, a1, MOMENT * 8);
    let credit = story.send(&[(alice, -9), (bob, 9)]);
    story.wait(MOMENT * 2)?;
    let rider = story.send_by(story.nodes(2)[1], &[(bob, -9), (carol, 9)]);
    story.wait(MOMENT * 3)?;
    assert_eq!(story.count("rides"), 1);
    story.mute(b1, &[b2, b3]);
    assert_eq!([credit, rider].map(|call| story.verdict(call)), [Verdict::Confirmed; 2]);
    story.wait(MOMENT * 4)?;
    story.stop(&[a1, a2, b1]);
    story.wait(SECOND * 5)?;

    write_off_amid_resends(&mut story, 0, rider)?;
    assert_eq!(story.repeat(rider), story.half_applied(rider));
    assert_eq!(story.balances(&[alice, bob, carol]), [100, 0, 9]);
    assert_eq!((story.count("disagreements"), story.world.unsettled()), (0, None));
    Ok(())
}

/// Three wallets pass on money that they barely have, so many ride. Each transfer also pays 1 into a
/// wallet of its own, which shows how often it was posted.
fn write_off_under_load(seed: u64) -> Result<usize, Violation> {
    const EACH: usize = 60;
    let mut story = Story::begin(seed)?;
    let wallets = [0, 1, 2].map(|group| {
        story.open(
            group,
            std::array::from_fn::<_, { EACH + 1 }, _>(|it| if it == 0 { 400 } else { 0 }),
        )
    });
    let mut draws = (seed << 32..).map(|it| scatter(it) as usize);
    let mut draw = |below: usize| draws.next().unwrap() % below;
    let ([a1, a2, a3], [b1, b2, b3], [c1, c2, c3]) =
        (story.nodes(0), story.nodes(1), story.nodes(2));
    let (lag_at, mute_at) = (draw(2 * EACH), [0; 2].map(|_| 3 * EACH - 1 - draw(30)));
    let mut sent = vec![];
    for turn in 0..3 * EACH {
        let (payer, marker) = (draw(3), wallets[turn % 3][1 + turn / 3]);
        let (payee, amount) = ((payer + 1 + draw(2)) % 3, 100 + draw(200) as i64);
        let mut legs = [(wallets[payer][0], -amount), (wallets[payee][0], amount - 1), (marker, 1)];
        legs.swap(0, draw(3));
        sent.push((story.send_by([b3, c3][draw(2)], &legs), marker));
        story.wait(Span::from_micros(draw(600) as i64))?;
        if turn == lag_at {
            story.stop(&[a3]);
        }
        for (at, leader, followers) in [(mute_at[0], b1, [b2, b3]), (mute_at[1], c1, [c2, c3])] {
            if turn == at {
                story.mute(leader, &followers);
            }
        }
    }
    story.stop(&[a1, a2, b1, c1]);
    story.write_off(&[a1, a2])?;
    assert_eq!((story.count("disagreements"), story.world.unsettled()), (0, None), "seed {seed}");
    let mut half_applied = 0;
    for (call, marker) in sent {
        let (reply, paid) = (story.repeat(call), story.balances(&[marker])[0]);
        let is_half_applied = matches!(reply, Reply::Failed(Failure::HalfApplied { .. }));
        let is_confirmed = matches!(reply, Reply::Transfer(it) if it.verdict == Verdict::Confirmed);
        assert!(
            paid <= i64::from(is_confirmed || is_half_applied),
            "seed {seed}: {paid}, {reply:?}"
        );
        half_applied += usize::from(is_half_applied);
    }
    Ok(half_applied)
}

#[test]
fn a_write_off_beside_two_lost_leaders_under_load_pays_nobody_twice_and_stops_no_group() -> Ending {
    for seed in 1..=30 {
        assert!(write_off_under_load(seed)? > 0, "seed {seed} lost nothing");
    }
    Ok(())
}
