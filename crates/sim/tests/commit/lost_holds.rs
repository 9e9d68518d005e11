//! A write-off takes a hold, or a draw on one, from one of the groups that share it.

use meridian_model::*;
use meridian_sim::{Fault, Options, Shape, Weather};

use crate::operations::{capture, hold, pay, refund, replace, tip};
use crate::shop::{PAYERS, SHOPS, Shop};
use crate::story::{Ending, MOMENT, SECOND, Story};

#[test]
fn a_lost_capture_without_legs_is_not_posted_again_in_a_group_that_was_silent() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let holds = [(); 20].map(|()| it.hold(50));
    let captures = it.miss(SHOPS, |it| holds.map(|hold| it.confirms(capture(hold, &[], false))))?;
    let Shop { mut story, payer, .. } = it;
    story.begin_write_off(&story.nodes(SHOPS)[..2], "write_offs")?;
    story.stop(&story.nodes(PAYERS));
    story.wait(SECOND * 10)?;
    story.resume(0)?;
    story.start_all(&[]);
    let mut resends = vec![];
    for &capture in captures.iter().cycle().take(1_000) {
        resends.push(story.ask(2, story.world.calls()[capture].request.clone()));
        story.wait(MOMENT)?;
    }
    for resend in resends {
        assert!(matches!(story.reply(resend), Reply::Failed(_)));
    }
    assert_eq!(story.repeat(captures[0]), story.half_applied(captures[0]));
    assert_eq!(story.balances(&[payer]), [0]);
    Ok(())
}

#[test]
fn a_lost_capture_is_not_declined_for_a_void_while_its_payees_group_is_silent() -> Ending {
    let mut story = Story::begin(1)?;
    let ([shop], [payee]) = (story.open(0, [1_000]), story.open(1, [0]));
    let mut it = Shop { story, shop, payer: payee };
    let hold = it.hold(-600);
    let lost = it.miss(SHOPS, |it| it.confirms(capture(hold, &[], false)))?;
    let mut story = it.story;
    story.begin_write_off(&story.nodes(SHOPS)[..2], "write_offs")?;
    story.stop(&story.nodes(1));
    story.wait(SECOND * 10)?;
    story.resume(0)?;
    let void = story.apply(shop, Kind::Void { hold });
    story.reply(void);
    assert!(matches!(story.repeat(lost), Reply::Failed(_)));
    story.start_all(&[]);
    story.wait(SECOND * 15)?;
    assert_eq!(story.repeat(lost), story.half_applied(lost));
    Ok(())
}

#[test]
fn settling_a_hold_that_the_payers_group_has_lost_frees_no_other_hold() -> Ending {
    for by_payer in [false, true] {
        let mut it = Shop::open(Story::begin(1)?);
        let lost = it.lose(PAYERS, |it| it.hold(1_000))?;
        let (owner, new) = (if by_payer { it.payer } else { it.shop }, it.hold(1_000));
        assert_eq!(it.reason(owner, capture(lost, &it.legs(1), true)), Some(Reason::Exceeded));
        assert_eq!(it.reason(it.shop, capture(lost, &[], false)), Some(Reason::Exceeded));
        assert_eq!(it.reason(owner, Kind::Void { hold: lost }), None);
        assert_eq!(it.posted_and_held(), (1_000, 1_000));
        assert!(!it.story.pays(&it.legs(1)));
        it.confirms(capture(new, &[], false));
        assert_eq!(it.posted_and_held(), (0, 0));
    }
    Ok(())
}

#[test]
fn a_hold_whose_group_has_lost_a_capture_gives_only_what_is_still_reserved() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let hold = it.hold(1_000);
    it.lose(SHOPS, |it| it.confirms(capture(hold, &it.legs(600), true)))?;
    assert_eq!(it.reason(it.shop, capture(hold, &it.legs(401), true)), Some(Reason::Exceeded));
    it.confirms(capture(hold, &it.legs(100), true));
    it.confirms(capture(hold, &[], false));
    assert_eq!(it.posted_and_held(), (0, 0));
    Ok(())
}

/// The payer's group hears late of the commits of a third group's captures.
#[test]
fn undecided_captures_count_against_what_is_still_reserved() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let ([courier], hold) = (it.story.open(2, [0]), it.hold(1_000));
    it.lose(SHOPS, |it| it.confirms(capture(hold, &it.legs(600), true)))?;
    let [from, to] = [2, 1].map(|group| it.story.world.leader_of(group).unwrap());
    for node in it.story.nodes(2) {
        it.story.world.inject(Fault::SlowDisk { node, length: MOMENT * 10 });
    }
    let first = it.story.apply(courier, capture(hold, &[(it.payer, -300), (courier, 300)], true));
    it.story.wait(MOMENT * 8)?;
    it.story.delay(from, to, MOMENT * 30);
    assert_eq!(it.story.verdict(first), Verdict::Confirmed);
    assert_eq!(it.reason(it.shop, capture(hold, &it.legs(300), true)), Some(Reason::Exceeded));
    assert_eq!(it.posted_and_held(), (100, 100));
    Ok(())
}

#[test]
fn a_held_wallet_can_void_a_hold_that_its_owners_group_has_lost() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    it.hold(300);
    let hold = it.lose(SHOPS, |it| it.hold(700))?;
    assert_eq!(it.reason(it.payer, Kind::Void { hold }), None);
    assert_eq!(it.reason(it.payer, Kind::Void { hold }), Some(Reason::Settled));
    assert_eq!(it.posted_and_held(), (1_000, 300));
    Ok(())
}

#[test]
fn a_held_wallet_whose_group_has_lost_a_void_can_void_the_hold_again() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let hold = it.hold(1_000);
    it.lose(PAYERS, |it| it.confirms(Kind::Void { hold }))?;
    assert_eq!(it.reason(it.payer, Kind::Void { hold }), None);
    assert_eq!(it.posted_and_held(), (1_000, 0));
    Ok(())
}

#[test]
fn a_refund_that_its_originals_group_has_lost_still_counts() {
    let mut it = Shop::open(Story::begin(1).unwrap());
    let [paid, other] = [(); 2].map(|()| it.story.send(&[(it.shop, 100), (it.payer, -100)]));
    assert_eq!([paid, other].map(|call| it.story.verdict(call)), [Verdict::Confirmed; 2]);
    let whole = refund(it.story.identity(paid), &it.legs(-100));
    it.lose(SHOPS, |it| it.confirms(whole.clone())).unwrap();
    assert!(it.reason(it.shop, whole).is_some(), "the refunds exceed their original");
}

/// The hold's group is the payer's too, so both counts are lost.
#[test]
fn a_capture_that_both_the_holds_and_the_payers_group_have_lost_still_counts() {
    let mut it = Shop::open(Story::begin(1).unwrap());
    let placed = it.story.apply(it.payer, hold(&it.legs(1_000), SECOND * 10_000));
    assert_eq!(it.story.verdict(placed), Verdict::Confirmed);
    let whole = capture(it.story.identity(placed), &it.legs(1_000), false);
    it.lose(PAYERS, |it| it.confirms(whole.clone())).unwrap();
    assert!(it.reason(it.shop, whole).is_some(), "the captures exceed their hold");
}

#[test]
fn a_lost_refund_counts_once_and_against_its_own_original_whoever_owned_it() -> Ending {
    for by_payer in [false, true] {
        let mut it = Shop::open(Story::begin(1)?);
        let [paid, other] = [(); 2].map(|()| it.story.send(&[(it.shop, 100), (it.payer, -100)]));
        assert_eq!([paid, other].map(|call| it.story.verdict(call)), [Verdict::Confirmed; 2]);
        let owner = if by_payer { it.payer } else { it.shop };
        let refunds = |it: &mut Shop, call, amount: i64| {
            it.reason(owner, refund(it.story.identity(call), &it.legs(-amount))).is_none()
        };
        assert!(refunds(&mut it, paid, 10));
        assert!(it.lose(SHOPS, |it| refunds(it, paid, 30))?);
        it.lose(SHOPS, |_| ())?;
        it.story.stop(&it.story.nodes(SHOPS));
        it.story.start_all(&[]);
        it.story.wait(SECOND * 15)?;
        let tries = [(paid, 61), (paid, 60), (other, 100)];
        assert_eq!(tries.map(|(call, amount)| refunds(&mut it, call, amount)), [false, true, true]);
    }
    Ok(())
}

#[test]
fn a_lost_capture_that_the_payer_owned_counts_and_the_last_one_frees_what_it_left_held() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let placed = it.story.apply(it.payer, hold(&it.legs(1_000), SECOND * 10_000));
    assert_eq!(it.story.verdict(placed), Verdict::Confirmed);
    let hold = it.story.identity(placed);
    assert_eq!(
        it.lose(PAYERS, |it| it.reason(it.payer, capture(hold, &it.legs(600), true)))?,
        None
    );
    assert_eq!(it.reason(it.shop, capture(hold, &it.legs(401), true)), Some(Reason::Exceeded));
    assert_eq!(it.reason(it.payer, capture(hold, &[], false)), None);
    assert_eq!((it.story.balances(&[it.shop]), it.posted_and_held()), (vec![1_000], (600, 0)));
    Ok(())
}

#[test]
fn a_void_frees_a_hold_whose_whole_capture_its_own_group_has_lost() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let placed = it.story.apply(it.payer, hold(&it.legs(1_000), SECOND * 10_000));
    assert_eq!(it.story.verdict(placed), Verdict::Confirmed);
    let hold = it.story.identity(placed);
    it.lose(PAYERS, |it| it.confirms(capture(hold, &it.legs(1_000), false)))?;
    let voids = [(); 2].map(|()| it.reason(it.payer, Kind::Void { hold }));
    assert_eq!((voids, it.posted_and_held()), ([None, Some(Reason::Settled)], (1_000, 0)));
    Ok(())
}

/// One write-off takes a draw from the shop's group and the payer's. Only a fee's group has posted it.
fn repeat_a_draw_that_two_groups_lost(is_capture: bool, owners: [usize; 2]) -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let [fee] = it.story.open(2, [1_000]);
    let [keeper, owner] = owners.map(|group| [it.shop, it.payer][group]);
    let legs = [(it.payer, -600), (it.shop, 400), (fee, 200)];
    let first = if is_capture { hold(&legs, SECOND * 10_000) } else { pay(&legs) };
    let first = it.story.apply(keeper, first);
    assert_eq!(it.story.verdict(first), Verdict::Confirmed);
    let original = it.story.identity(first);
    let half = match is_capture {
        true => capture(original, &legs.map(|(wallet, change)| (wallet, change / 2)), true),
        false => refund(original, &legs.map(|(wallet, change)| (wallet, -change / 2))),
    };
    let [[a, b, shops_survivor], [c, d, payers_survivor]] =
        [SHOPS, PAYERS].map(|group| it.story.nodes(group));
    // So the original is older than anything that the write-off can have lost.
    it.story.wait(SECOND * 30)?;
    it.story.stop(&[shops_survivor, payers_survivor]);
    assert_eq!(it.reason(owner, half.clone()), None);
    it.story.wait(SECOND)?;
    it.story.stop(&[a, b, c, d]);
    it.story.write_off(&[a, b, c, d])?;
    assert_eq!(it.reason(owner, half.clone()), None);
    assert!(it.reason(owner, half).is_some(), "the draws of {owners:?} exceed their original");
    assert_eq!(it.story.balances(&[fee]), [if is_capture { 1_200 } else { 1_000 }]);
    Ok(())
}

const OWNERS: [[usize; 2]; 4] = [[PAYERS, SHOPS], [SHOPS, PAYERS], [SHOPS; 2], [PAYERS; 2]];

#[test]
fn a_refund_that_its_owners_and_its_originals_groups_both_lose_still_counts() {
    let mut it = Shop::open(Story::begin(1).unwrap());
    let [fee] = it.story.open(2, [1_000]);
    let legs = [(it.payer, -600), (it.shop, 400), (fee, 200)];
    let paid = it.story.send(&legs);
    assert_eq!(it.story.verdict(paid), Verdict::Confirmed);
    let whole = refund(it.story.identity(paid), &legs.map(|(wallet, change)| (wallet, -change)));
    let [[a, b, shops_survivor], [c, d, payers_survivor]] =
        [SHOPS, PAYERS].map(|group| it.story.nodes(group));
    it.story.wait(SECOND).unwrap();
    it.story.stop(&[shops_survivor, payers_survivor]);
    it.confirms(whole.clone());
    it.story.wait(SECOND).unwrap();
    it.story.stop(&[a, b, c, d]);
    it.story.write_off(&[a, b, c, d]).unwrap();
    assert_eq!(it.story.balances(&[it.payer, it.shop, fee]), [400, 400, 1_000]);
    assert!(it.reason(it.shop, whole).is_some(), "the refunds exceed their original");
}

#[test]
fn a_refund_that_only_its_fees_group_has_kept_counts_once_whoever_owned_it() -> Ending {
    OWNERS.into_iter().try_for_each(|owners| repeat_a_draw_that_two_groups_lost(false, owners))
}

#[test]
fn a_capture_that_only_its_fees_group_has_kept_still_counts() -> Ending {
    OWNERS.into_iter().try_for_each(|owners| repeat_a_draw_that_two_groups_lost(true, owners))
}

/// The first group's wallet owns both, and has the first leg. One write-off takes the draw from that group and
/// twenty more. Only the group of the last leg, which has the highest wallet, has posted it.
fn repeat_a_wide_draw_that_one_group_has_kept(is_capture: bool) -> Ending {
    let mut story =
        Story::begin_in(Shape { nodes: 4, groups: 96, ..Shape::default() }, 1, Options::default())?;
    let (lost @ [a, b, survivor], topology) = (story.nodes(0), story.world.topology().clone());
    let count_in = |wallet: WalletId| {
        let nodes = &topology.placement[topology.sharding.group_of(wallet) as usize].wanted;
        nodes.iter().filter(|it| lost.contains(it)).count()
    };
    let mut wallets = Vec::from_iter((0..).filter(|&it| count_in(it) == 3).take(200));
    let groups = wallets.iter().map(|&it| topology.sharding.group_of(it));
    assert!(std::collections::BTreeSet::from_iter(groups).len() > 20);
    wallets.extend((wallets[199]..).find(|&it| count_in(it) < 3));
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1_000, overdraft_limit: 0 };
    for &wallet in &wallets {
        let opened = story.ask(0, Request::Open { terms, wallets: vec![wallet] });
        assert!(matches!(story.reply(opened), Reply::Opened { .. }));
    }
    let mut it = Shop { story, shop: wallets[0], payer: wallets[0] };
    let legs = |each: i64| {
        let others = wallets[1..].iter().map(|&it| (it, each));
        Vec::from_iter([(wallets[0], -200 * each)].into_iter().chain(others))
    };
    let first =
        it.confirms(if is_capture { hold(&legs(2), SECOND * 10_000) } else { pay(&legs(2)) });
    let original = it.story.identity(first);
    let half =
        if is_capture { capture(original, &legs(1), true) } else { refund(original, &legs(-1)) };
    it.story.wait(SECOND * 30)?;
    it.story.stop(&[survivor]);
    it.story.wait(SECOND)?;
    it.confirms(half.clone());
    it.story.wait(SECOND)?;
    it.story.stop(&[a, b]);
    it.story.write_off(&[a, b])?;
    it.confirms(half.clone());
    assert!(it.reason(it.shop, half).is_some(), "the draws exceed their original");
    assert_eq!(it.story.balances(&wallets[200..]), [if is_capture { 1_002 } else { 1_000 }]);
    Ok(())
}

#[test]
fn a_wide_refund_that_only_its_last_group_has_kept_still_counts() -> Ending {
    repeat_a_wide_draw_that_one_group_has_kept(false)
}

#[test]
fn a_wide_capture_that_only_its_last_group_has_kept_still_counts() -> Ending {
    repeat_a_wide_draw_that_one_group_has_kept(true)
}

#[test]
fn a_late_copy_of_a_lost_refunds_prepare_does_not_make_it_count_twice() -> Ending {
    for seed in 1..=8 {
        let mut it = Shop::open(Story::begin(seed)?);
        let paid = it.confirms(pay(&it.legs(100)));
        let part = |it: &Shop, amount: i64| refund(it.story.identity(paid), &it.legs(-amount));
        let nodes @ [survivor, ..] = it.story.nodes(SHOPS);
        it.story.wait(SECOND)?;

        // The Prepare commits on the followers' disks alone, and a copy of its frame is very late.
        it.story.world.inject(Fault::SlowDisk { node: survivor, length: MOMENT * 20 });
        let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
        it.story.world.inject(Fault::Weather { weather, length: MOMENT });
        assert_eq!(it.reason(it.payer, part(&it, 30)), None);
        it.story.stop(&nodes);
        it.story.write_off(&nodes[1..])?;
        it.story.wait(SECOND * 40)?;
        let tries = [71, 70].map(|amount| it.reason(it.payer, part(&it, amount)));
        assert_eq!(tries, [Some(Reason::Exceeded), None], "seed {seed}");
    }
    Ok(())
}

/// The operator lets the shop's group go on while the only group that knows of the refund is down.
#[test]
fn another_groups_refund_waits_while_its_originals_group_may_have_lost_one() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let [courier] = it.story.open(2, [1_000]);
    let till = (1_000..).find(|&id| it.story.world.topology().sharding.group_of(id) == 0).unwrap();
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    let opened = it.story.ask(0, Request::Open { terms, wallets: vec![till] });
    it.story.reply(opened);
    let paid = it.confirms(pay(&[(it.payer, -100), (courier, -100), (it.shop, 100), (till, 100)]));
    let [lost, other] = [it.payer, courier]
        .map(|to| refund(it.story.identity(paid), &[(it.shop, -100), (to, 100)]));
    it.miss(SHOPS, |it| it.confirms(lost.clone()))?;
    it.story.begin_write_off(&it.story.nodes(SHOPS)[..2], "write_offs")?;
    it.story.stop(&it.story.nodes(PAYERS));
    it.story.wait(SECOND * 10)?;
    it.story.resume(0)?;
    let early = it.story.apply(courier, other.clone());
    assert!(matches!(it.story.reply(early), Reply::Failed(_)), "the shop's leg is refunded twice");
    it.story.start_all(&[]);
    it.story.wait(SECOND * 15)?;
    assert_eq!(it.reason(courier, other), Some(Reason::Exceeded));
    Ok(())
}

#[test]
fn a_hold_that_has_lost_only_its_payees_empty_leg_stays_confirmed() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let placed = it.lose(SHOPS, |it| {
        let call = it.story.apply(it.payer, hold(&it.legs(600), SECOND * 10_000));
        assert_eq!(it.story.verdict(call), Verdict::Confirmed);
        call
    })?;
    assert_eq!(it.story.repeat(placed), it.story.reply(placed));
    it.confirms(capture(it.story.identity(placed), &it.legs(600), false));
    assert_eq!(it.story.balances(&[it.shop, it.payer]), [600, 400]);
    Ok(())
}

/// Neither group has posted both.
#[test]
fn captures_that_each_of_two_groups_has_lost_all_count() -> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let hold = it.hold(1_000);
    it.lose(SHOPS, |it| it.confirms(capture(hold, &it.legs(300), true)))?;
    it.lose(PAYERS, |it| it.confirms(capture(hold, &it.legs(400), true)))?;
    let tries = [301, 300].map(|amount| it.reason(it.shop, capture(hold, &it.legs(amount), true)));
    assert_eq!(tries, [Some(Reason::Exceeded), None]);
    Ok(())
}

/// The shop raises a hold of 600 to 900, and this group loses that. Returns the old hold and the new.
fn lose_a_replacement(
    it: &mut Shop,
    group: usize,
) -> Result<[Identity; 2], meridian_sim::Violation> {
    let old = it.hold(600);
    let new = it.lose(group, |it| it.confirms(replace(old, &it.legs(900), SECOND * 20_000)))?;
    Ok([old, it.story.identity(new)])
}

#[test]
fn a_replacement_that_the_payers_group_has_lost_reserves_nothing_and_the_old_hold_can_be_freed()
-> Ending {
    let mut it = Shop::open(Story::begin(1)?);
    let [old, new] = lose_a_replacement(&mut it, PAYERS)?;
    assert_eq!(it.reason(it.shop, capture(old, &[], false)), Some(Reason::Settled));
    assert_eq!(it.reason(it.shop, capture(new, &it.legs(1), true)), Some(Reason::Exceeded));
    assert_eq!(it.reason(it.shop, tip(new, &it.legs(401))), Some(Reason::Funds));
    assert_eq!(it.reason(it.shop, replace(new, &it.legs(401), SECOND)), Some(Reason::Funds));
    it.confirms(tip(new, &it.legs(400)));
    assert_eq!(it.posted_and_held(), (600, 600));
    assert_eq!(it.reason(it.payer, Kind::Void { hold: old }), None);
    assert_eq!(it.posted_and_held(), (600, 0));
    Ok(())
}

#[test]
fn a_replacement_that_its_owners_group_has_lost_has_ended_the_old_hold_and_can_be_freed() -> Ending
{
    let mut it = Shop::open(Story::begin(1)?);
    let [old, new] = lose_a_replacement(&mut it, SHOPS)?;
    assert_eq!(it.reason(it.shop, tip(old, &it.legs(1))), Some(Reason::Settled));
    assert_eq!(it.posted_and_held(), (1_000, 900));
    assert_eq!(it.reason(it.payer, Kind::Void { hold: new }), None);
    assert_eq!(it.posted_and_held(), (1_000, 0));
    Ok(())
}

/// One read raises the floors of two groups, so the late Prepares of a payment and a refund get one timestamp.
#[test]
fn a_lost_refund_counts_although_a_surviving_payment_has_its_timestamp() -> Ending {
    let mut ties = 0;
    for seed in 1..=4 {
        let shape = Shape { nodes: 12, groups: 4, ..Shape::default() };
        let mut story = Story::begin_in(shape, seed, Options::default())?;
        let [buyer, shop, fee, other] = [0, 1, 2, 3].map(|group| story.open(group, [1_000])[0]);
        let paid = story.send(&[(buyer, -100), (shop, 90), (fee, 10)]);
        assert_eq!(story.verdict(paid), Verdict::Confirmed);
        let whole = refund(story.identity(paid), &[(buyer, 100), (shop, -90), (fee, -10)]);
        story.wait(SECOND)?;

        let [from, fees, others] = [1, 2, 3].map(|group| story.world.leader_of(group).unwrap());
        [fees, others].into_iter().for_each(|to| story.delay(from, to, MOMENT * 8));
        let kept = story.send(&[(shop, -1), (other, -1), (buyer, 2)]);
        story.wait(MOMENT * 2)?;
        let [first, second, survivor] = story.nodes(0);
        story.stop(&[survivor]);
        let lost = story.apply(shop, whole.clone());
        story.wait(MOMENT * 3)?;
        story.balances(&[fee, other]);
        let [kept, lost] = [kept, lost].map(|call| story.reply(call));
        ties += usize::from(kept == lost);
        story.wait(SECOND)?;
        story.stop(&[first, second]);
        story.write_off(&[first, second])?;

        let again = story.apply(shop, whole);
        assert_ne!(story.verdict(again), Verdict::Confirmed, "the refunds exceed their original");
    }
    assert!(ties > 0, "no seed gave the two one timestamp");
    Ok(())
}
