//! A write-off takes a refund or capture from a participant, and a very late copy of its Prepare is posted there.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Violation, Weather, play_the_operator};
use meridian_time::Span;

use crate::operations::{capture, hold, pay, refund};
use crate::repairs::story_of_release_0_4;
use crate::story::{Ending, MOMENT, SECOND, Story};

/// 6 of 9 are drawn, and then the owner's group is written off. Returns why draws of 4 and of 3 are declined,
/// or None if no copy came.
fn draw_the_rest(
    seed: u64,
    is_capture: bool,
    owner_loses_it: bool,
) -> Result<Option<[Option<Reason>; 2]>, Violation> {
    let mut story = Story::begin(seed)?;
    let ([shop], [payer]) = (story.open(0, [100]), story.open(1, [100]));
    let legs = |amount: i64| [(shop, -amount), (payer, amount)];
    let first = story
        .apply(shop, if is_capture { hold(&legs(9), SECOND * 10_000) } else { pay(&legs(-9)) });
    assert_eq!(story.verdict(first), Verdict::Confirmed);
    let original = story.identity(first);
    let draw = |story: &mut Story, amount| {
        let kind = match is_capture {
            true => capture(original, &legs(amount), true),
            false => refund(original, &legs(amount)),
        };
        let call = story.apply(shop, kind);
        let Reply::Transfer(outcome) = story.reply(call) else { panic!("it has no outcome") };
        outcome.reason
    };
    let (shops, payers) = (story.nodes(0), story.nodes(1));
    story.wait(SECOND)?;
    let cut_off = |story: &mut Story| story.stop(&shops[2..]);
    if owner_loses_it {
        cut_off(&mut story);
    }
    story.world.inject(Fault::SlowDisk { node: payers[0], length: MOMENT * 20 });
    let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
    story.world.inject(Fault::Weather { weather, length: MOMENT });
    assert_eq!(draw(&mut story, 6), None);
    story.stop(&payers);

    // As `Story::write_off` does, but the shop's last node stays behind.
    story.world.inject(Fault::Mend);
    for node in payers {
        let loss = if node == payers[0] { Loss::Unsynced } else { Loss::Everything };
        story.world.inject(Fault::Start { node, loss });
    }
    story.wait(SECOND)?;
    cut_off(&mut story);
    for _ in 0..2 {
        story.wait(SECOND * 6)?;
        play_the_operator(&mut story.world, &|node, _| payers[1..].contains(&node));
    }
    story.wait(SECOND * 50)?;
    if story.count("legs_posted_late") == 0 {
        return Ok(None);
    }
    story.stop(&shops[..2]);
    story.write_off(&shops[..2])?;
    Ok(Some([4, 3].map(|amount| draw(&mut story, amount))))
}

fn counts_once(owner_loses_it: bool) -> Ending {
    for is_capture in [false, true] {
        let mut runs = (1..=40).map(|seed| draw_the_rest(seed, is_capture, owner_loses_it));
        let reasons =
            runs.find_map(Result::transpose).expect("no copy came after the write-off")?;
        assert_eq!(reasons, [Some(Reason::Exceeded), None], "a capture: {is_capture}");
    }
    Ok(())
}

#[test]
fn a_draw_that_was_posted_late_counts_once_after_a_write_off_of_its_owners_group() -> Ending {
    counts_once(false)
}

#[test]
fn a_draw_that_only_its_late_posting_has_kept_still_counts() -> Ending {
    counts_once(true)
}

/// The courier owns a refund of 6 out of 9. The payer's group loses its leg, and is resumed while it cannot reach the
/// courier's. If it posts a late copy, it is cut off again before it has been told of the leg that it lost.
/// An old release is then upgraded. Returns how many legs were posted late in all seeds.
fn draw_before_reconciling(is_old: bool) -> Result<u64, Violation> {
    let mut late = 0;
    for seed in 1..=6 {
        let mut story = if is_old { story_of_release_0_4(seed)? } else { Story::begin(seed)? };
        let ([shop], [payer], [courier]) =
            (story.open(0, [100]), story.open(1, [100]), story.open(2, [100]));
        let paid = story.apply(shop, pay(&[(shop, 9), (payer, -18), (courier, 9)]));
        assert_eq!(story.verdict(paid), Verdict::Confirmed);
        let original = story.identity(paid);
        let draw = |story: &mut Story, amount: i64| {
            let legs = [(shop, -amount), (payer, 2 * amount), (courier, -amount)];
            let call = story.apply(courier, refund(original, &legs));
            let Reply::Transfer(outcome) = story.reply(call) else { panic!("it has no outcome") };
            outcome.reason
        };
        let [shops, payers, couriers] = [0, 1, 2].map(|group| story.nodes(group));
        let cut_off = |story: &mut Story| payers.map(|node| story.mute(node, &couriers));
        story.wait(SECOND)?;
        story.stop(&shops[2..]);
        story.world.inject(Fault::SlowDisk { node: payers[0], length: MOMENT * 30 });
        let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
        story.world.inject(Fault::Weather { weather, length: MOMENT * 2 });
        assert_eq!(draw(&mut story, 6), None);
        story.stop(&payers);

        story.world.inject(Fault::Mend);
        story.stop(&shops[2..]);
        cut_off(&mut story);
        for node in payers {
            let loss = if node == payers[0] { Loss::Unsynced } else { Loss::Everything };
            story.world.inject(Fault::Start { node, loss });
        }
        for _ in 0..2 {
            story.wait(SECOND * 6)?;
            play_the_operator(&mut story.world, &|node, _| payers[1..].contains(&node));
        }
        story.wait(SECOND * 2)?;
        story.resume(1)?;
        story.wait(SECOND * 45)?;
        story.stop(&shops);
        story.world.inject(Fault::Mend);
        story.stop(&shops);
        let end = story.world.now() + SECOND * 10;
        while story.count("legs_posted_late") == 0 && story.world.now() < end {
            story.wait(Span::from_micros(100))?;
        }
        late += story.count("legs_posted_late");
        if is_old {
            cut_off(&mut story);
            story.wait(SECOND)?;
            story.stop(&Vec::from_iter(story.world.node_ids()));
            story.world.put_safeguard_back();
        }
        story.start_all(&shops[..2]);
        cut_off(&mut story);
        for _ in 0..3 {
            story.wait(SECOND * 6)?;
            play_the_operator(&mut story.world, &|node, _| shops[..2].contains(&node));
        }
        story.world.inject(Fault::Mend);
        story.wait(SECOND * 15)?;
        let reasons = [4, 3].map(|it| draw(&mut story, it));
        assert_eq!(reasons, [Some(Reason::Exceeded), None], "the refund does not count once");
    }
    Ok(late)
}

/// The copy comes, as the next test shows. But the group prepares nothing for an owner that it awaits.
#[test]
fn a_late_note_counts_once_although_its_group_has_yet_to_reconcile() -> Ending {
    assert_eq!(draw_before_reconciling(false)?, 0);
    Ok(())
}

#[test]
fn a_late_note_of_release_0_4_counts_once_although_its_group_has_yet_to_reconcile() -> Ending {
    assert!(draw_before_reconciling(true)? > 0, "no copy came after the write-off");
    Ok(())
}
