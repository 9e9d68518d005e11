//! A participant misses the Abort of an attempt, and posts the next attempt of the same transfer.
//! A write-off then leaves the owner with only the first Begin.

use meridian_model::{Verdict, WalletId};
use meridian_sim::{CallId, Cut, Fault, Violation};
use meridian_time::Span;

use crate::story::{Ending, MOMENT, SECOND, Story};

struct Payment {
    call: CallId,
    wallets: [WalletId; 2],
}

fn hold_disks(story: &mut Story, group: usize, length: Span) {
    for node in story.nodes(group) {
        story.world.inject(Fault::SlowDisk { node, length });
    }
}

/// With `is_remembered`, an older attempt holds the owner's watermark back meanwhile.
fn miss_an_abort(story: &mut Story, is_remembered: bool) -> Result<Payment, Violation> {
    let ([alice, spare], [bob, dave]) = (story.open(0, [100, 100]), story.open(1, [0, 0]));
    let ([carol], [a1, a2, a3]) = (story.open(2, [0]), story.nodes(0));
    story.wait(SECOND)?;
    if is_remembered {
        hold_disks(story, 2, MOMENT * 90);
        story.send(&[(spare, -1), (carol, 1)]);
    }

    // Bob's group prepares late, and its vote is lost. The owner gives up, and knows no leader to tell.
    hold_disks(story, 1, MOMENT * 30);
    let cut = Cut { from: story.nodes(1).into(), to: vec![a1], delays: false };
    story.world.inject(Fault::Cut { cut, length: MOMENT * 56 });
    let call = story.send(&[(alice, -9), (bob, 9)]);
    story.wait(MOMENT * 4)?;
    story.stop(&[a3]);
    assert_eq!(story.verdict(call), Verdict::Confirmed);
    if !is_remembered {
        story.wait(MOMENT * 2)?;
        story.send(&[(spare, -1), (dave, 1)]);
    }
    story.wait(MOMENT)?;
    assert_eq!([story.count("attempts_timed_out"), story.count("inquiry_aborts")], [1, 0]);
    story.stop(&[a1, a2]);
    Ok(Payment { call, wallets: [alice, bob] })
}

fn expect_it_paid_once(story: &mut Story, Payment { call, wallets }: Payment) {
    assert_eq!(story.world.unsettled(), None);
    assert_eq!(story.balances(&wallets), [91, 9]);
    assert_eq!(story.repeat(call), story.reply(call));
}

#[test]
fn an_attempt_whose_abort_was_missed_is_not_posted_beside_its_successor() -> Ending {
    let mut story = Story::begin(1)?;
    let (payment, [a1, a2, _]) = (miss_an_abort(&mut story, true)?, story.nodes(0));
    story.write_off(&[a1, a2])?;
    expect_it_paid_once(&mut story, payment);
    Ok(())
}

#[test]
fn an_attempt_whose_abort_was_missed_is_not_posted_after_the_participants_leader_is_lost() -> Ending
{
    let mut story = Story::begin(1)?;
    let (payment, [a1, a2, _]) = (miss_an_abort(&mut story, false)?, story.nodes(0));
    let [b1, b2, b3] = story.nodes(1);
    story.begin_write_off(&[a1, a2], "attempts_inherited")?;
    story.mute(b1, &[b2, b3]);
    story.wait(MOMENT * 10)?;
    story.stop(&[b1]);
    story.wait(SECOND * 3)?;
    story.start_all(&[]);
    story.wait(SECOND * 15)?;
    expect_it_paid_once(&mut story, payment);
    Ok(())
}
