//! Releases before 0.5.0 noted no draw on a hold in the group that had all its debits, and recorded no end of a hold.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Violation, Weather};
use meridian_time::Timestamp;

use crate::operations::{capture, hold};
use crate::repairs::{await_leaders, old_story, restart, story_of_release_0_4, upgrade};
use crate::shop::{PAYERS, SHOPS, Shop};
use crate::story::{Ending, MOMENT, SECOND};

fn shops_of_both_releases(seed: u64) -> Result<[Shop; 2], Violation> {
    Ok([old_story(seed)?, story_of_release_0_4(seed)?].map(Shop::open))
}

fn part(it: &Shop, hold: Identity, amount: i64) -> Kind {
    capture(hold, &it.legs(amount), true)
}

#[track_caller]
fn has_left(it: &mut Shop, hold: Identity, left: i64) {
    let reasons = [left + 1, left].map(|amount| it.reason(it.shop, part(it, hold, amount)));
    assert_eq!(reasons, [Some(Reason::Exceeded), None], "just {left} should be left");
}

#[test]
fn a_capture_that_an_old_release_lost_counts_after_a_second_write_off() -> Ending {
    for is_upgraded_between in [true, false] {
        for mut it in shops_of_both_releases(1)? {
            let hold = it.hold(1_000);
            it.lose(SHOPS, |it| it.confirms(part(it, hold, 300)))?;
            if is_upgraded_between {
                upgrade(&mut it.story)?;
            }
            it.lose(PAYERS, |it| it.confirms(part(it, hold, 400)))?;
            if !is_upgraded_between {
                upgrade(&mut it.story)?;
            }
            has_left(&mut it, hold, 300);
        }
    }
    Ok(())
}

/// The hold is behind several pages of others, whose captures share timestamps with its own.
#[test]
fn it_counts_from_the_first_moment_of_the_upgrade_although_leaders_change() -> Ending {
    let mut story = story_of_release_0_4(1)?;
    let ([shop], [payer]) = (story.open(0, [0]), story.open(1, [10_000]));
    let mut it = Shop { story, shop, payer };
    let place = |it: &mut Shop| it.story.apply(it.shop, hold(&it.legs(1), SECOND * 5_000));
    let mut others = vec![];
    for _ in 0..30 {
        others.extend((0..100).map(|_| place(&mut it)));
        it.story.wait(MOMENT * 4)?;
    }
    let hold = it.hold(1_000);
    it.lose(SHOPS, |it| {
        for &other in &others[..50] {
            it.story.apply(it.shop, part(it, it.story.identity(other), 1));
        }
        it.confirms(part(it, hold, 300));
    })?;
    it.lose(PAYERS, |it| it.confirms(part(it, hold, 400)))?;
    restart(&mut it.story)?;
    let early = it.story.apply(it.shop, part(&it, hold, 301));
    for group in [0, 1, 0, 1] {
        it.story.wait(MOMENT * 30)?;
        await_leaders(&mut it.story)?;
        let node = it.story.world.leader_of(group).unwrap();
        it.story.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: MOMENT * 5 });
    }
    let is_confirmed = |reply| matches!(reply, Reply::Transfer(Outcome { reason: None, .. }));
    assert!(!is_confirmed(it.story.reply(early)), "the captures exceed their hold");
    it.story.wait(SECOND * 15)?;
    has_left(&mut it, hold, 300);
    let mut take = |at: usize| it.reason(it.shop, part(&it, it.story.identity(others[at]), 1));
    assert_eq!([take(0), take(49), take(50)], [Some(Reason::Settled), Some(Reason::Settled), None]);
    Ok(())
}

/// Its survivor is from before the upgrade.
#[test]
fn a_write_off_after_the_upgrade_finds_the_captures_of_an_old_release() -> Ending {
    let mut it = Shop::open(story_of_release_0_4(1)?);
    let (hold, [first, second, survivor]) = (it.hold(1_000), it.story.nodes(SHOPS));
    it.story.wait(SECOND)?;
    it.story.world.inject(Fault::BackUp { node: survivor });
    it.confirms(part(&it, hold, 300));
    upgrade(&mut it.story)?;
    it.story.stop(&[first, second, survivor]);
    it.story.world.inject(Fault::Start { node: survivor, loss: Loss::SinceBackup });
    it.story.write_off(&[first, second])?;
    it.lose(PAYERS, |it| it.confirms(part(it, hold, 400)))?;
    has_left(&mut it, hold, 300);
    Ok(())
}

type End = fn(&Shop, Identity) -> (WalletId, Kind);

/// The shop's group loses a capture of 600, so the end releases 400 of the 1,000 that it takes to be undrawn.
/// The payer's group then loses the end, and perhaps the capture.
fn lose_an_old_end(end: End, payer_loses_capture: bool) -> Result<(Shop, Identity), Violation> {
    let mut it = Shop::open(story_of_release_0_4(1)?);
    let (hold, [first, second, survivor]) = (it.hold(1_000), it.story.nodes(PAYERS));
    it.story.wait(SECOND)?;
    it.story.world.inject(Fault::BackUp { node: survivor });
    it.lose(SHOPS, |it| it.confirms(part(it, hold, 600)))?;
    if !payer_loses_capture {
        it.story.world.inject(Fault::BackUp { node: survivor });
    }
    let (owner, kind) = end(&it, hold);
    assert_eq!(it.reason(owner, kind), None);
    it.story.wait(SECOND)?;
    it.story.stop(&[first, second, survivor]);
    it.story.world.inject(Fault::Start { node: survivor, loss: Loss::SinceBackup });
    it.story.write_off(&[first, second])?;
    upgrade(&mut it.story)?;
    Ok((it, hold))
}

#[test]
fn the_rest_that_an_old_end_left_is_not_captured() -> Ending {
    let ends: [End; 4] = [
        |it, hold| (it.shop, Kind::Void { hold }),
        |it, hold| (it.payer, Kind::Void { hold }),
        |it, hold| (it.payer, capture(hold, &it.legs(100), false)),
        |it, hold| (it.shop, capture(hold, &it.legs(400), false)),
    ];
    for (case, end) in ends.into_iter().enumerate() {
        for payer_loses_capture in [false, true] {
            let (mut it, hold) = lose_an_old_end(end, payer_loses_capture)?;
            let reason = it.reason(it.shop, part(&it, hold, 1));
            assert_eq!(reason, Some(Reason::Settled), "case {case}, {payer_loses_capture}");
            assert_eq!(it.reason(it.payer, Kind::Void { hold }), None);
            assert_eq!(it.posted_and_held().1, 0);
        }
    }
    Ok(())
}

/// The other run, in which the capture keeps the rest, leaves the same history.
#[test]
#[should_panic(expected = "a hold that has ended is captured")]
fn known_bug_an_old_final_capture_that_left_no_record_does_not_end_its_hold() {
    let ends: [End; 2] = [
        |it, hold| (it.payer, capture(hold, &it.legs(400), false)),
        |it, hold| (it.payer, capture(hold, &it.legs(400), true)),
    ];
    let [(ended, ended_reason), (kept, kept_reason)] = ends.map(|end| {
        let (mut it, hold) = lose_an_old_end(end, true).unwrap();
        let lines = [(0, it.shop), (1, it.payer)].map(|(group, wallet)| {
            let (at, after) = (it.story.world.now(), Position::end_of(Timestamp::ZERO));
            let scan = Scan::Statement { wallet, after };
            let call = it.story.ask(group, Request::Scan { group, at, scan, limit: 100 });
            let Reply::Page(page) = it.story.reply(call) else { panic!("it has no page") };
            let Rows::Statement(lines) = page.rows else { panic!() };
            Vec::from_iter(lines.iter().map(|it| (it.position.identity, it.change)))
        });
        ((lines, it.posted_and_held()), it.reason(it.shop, part(&it, hold, 600)))
    });
    assert_eq!((ended, kept_reason), (kept, None));
    assert!(ended_reason.is_some(), "a hold that has ended is captured");
}

/// One of the two groups loses it, and a late copy posts it there above its timestamp.
#[test]
fn a_capture_that_an_old_release_posted_late_counts_once() -> Ending {
    for losing in [SHOPS, PAYERS] {
        let mut late = 0;
        for seed in 1..=8 {
            for mut it in shops_of_both_releases(seed)? {
                let (hold, nodes @ [survivor, ..]) = (it.hold(1_000), it.story.nodes(losing));
                if losing == PAYERS {
                    it.lose(SHOPS, |_| ())?;
                }
                it.story.wait(SECOND)?;
                it.story.world.inject(Fault::SlowDisk { node: survivor, length: MOMENT * 20 });
                let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
                it.story.world.inject(Fault::Weather { weather, length: MOMENT });
                let owner = if losing == SHOPS { it.payer } else { it.shop };
                assert_eq!(it.reason(owner, part(&it, hold, 300)), None);
                it.story.stop(&nodes);
                it.story.write_off(&nodes[1..])?;
                it.story.wait(SECOND * 40)?;
                late += it.story.count("legs_posted_late");
                it.lose(SHOPS, |_| ())?;
                upgrade(&mut it.story)?;
                has_left(&mut it, hold, 700);
            }
        }
        assert!(late > 0, "no copy came after the write-off of group {losing}");
    }
    Ok(())
}
