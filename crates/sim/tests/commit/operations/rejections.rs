//! An operation that is called invalid has no effect, though its plan may become valid a moment later.

use meridian_engine::Room;
use meridian_sim::Weather;

use super::*;
use crate::story::{Ending, SECOND, Story};

/// The capture is over the limit on wide draws, until a burst of voids has been paid for.
#[test]
fn a_copy_of_a_request_is_not_planned_again_while_its_rejection_is_being_logged() -> Ending {
    let mut story = Story::begin(1)?;
    let ([outsider], [shop, held @ ..]) = (story.open(0, [0]), story.open(1, [1_000; LEGS_MAX]));
    let all = Vec::from_iter(held.iter().map(|&it| (it, -10)).chain([(shop, 9_990)]));
    let [hold, voided @ ..] = [(); 41].map(|()| {
        let placed = story.apply(shop, hold(&all, SECOND * 1_000));
        assert_eq!(story.verdict(placed), Verdict::Confirmed);
        story.identity(placed)
    });
    story.wait(SECOND)?;
    voided.into_iter().for_each(|hold| _ = story.apply(shop, Kind::Void { hold }));
    story.wait(ms(2))?;

    let ([_, followers @ ..], [front, ..]) = (story.nodes(0), story.nodes(2));
    for node in followers {
        story.world.inject(Fault::SlowDisk { node, length: ms(750) });
    }
    let weather = Weather { repeated: 100, delay: ms(600), ..Weather::default() };
    story.world.inject(Fault::Weather { weather, length: ms(10) });
    let kind = capture(hold, &[(held[0], -10), (outsider, 10)], true);
    let request = Transfer::of_kind(1, Some(outsider), kind, None, "".into()).unwrap();
    let once = story.world.ask(Endpoint { node: front, lane: 0 }, Request::Transfer(request));

    let over = Refusal::OverLimit(meridian_model::limits::Limit::WideTransfers);
    assert_eq!(story.reply(once.unwrap()), Reply::Failed(over.into()));
    story.wait(SECOND * 5)?;
    assert_eq!(story.balances(&[outsider, held[0]]), [0, 1_000]);
    Ok(())
}

/// The shop's refund queues behind another, and its leader then has no room for it.
#[test]
fn a_refund_that_its_own_leader_rejects_keeps_no_turn_on_its_original() -> Ending {
    let mut story = Story::begin(1)?;
    let ([payer], [shop], [other]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    let paid = story.send(&[(payer, -100), (shop, 50), (other, 50)]);
    assert_eq!(story.verdict(paid), Verdict::Confirmed);
    let paid = story.identity(paid);
    let from = |wallet| refund(paid, &[(wallet, -1), (payer, 1)]);
    story.nodes(1).into_iter().for_each(|node| story.world.set_disk_room(node, Room::Low));
    story.wait(SECOND)?;

    story.delay(story.nodes(2)[0], story.nodes(0)[0], ms(30));
    story.apply(payer, from(other));
    story.wait(ms(5))?;
    let rejected = story.apply(shop, from(shop));
    assert_eq!(story.reply(rejected), Reply::Failed(Refusal::DiskFull.into()));
    let (began, next) = (story.world.now(), story.apply(payer, from(other)));
    assert_eq!(story.verdict(next), Verdict::Confirmed);
    let waited = story.world.now() - began;
    assert!(waited < ms(100), "the next waited {waited:?}");
    Ok(())
}
