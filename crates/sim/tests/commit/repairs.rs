//! Groups that write their logs as release 0.3.0 did are written off, and then restart as this release.

use meridian_model::*;
use meridian_sim::{
    CallId, Fault, Loss, Options, Safeguard, Shape, Violation, Weather, play_the_operator,
};

use crate::operations::{capture, hold, pay, refund};
use crate::shop::{PAYERS, SHOPS, Shop};
use crate::story::{Ending, MOMENT, SECOND, Story};
use crate::write_offs::{is_called_whole, pay_beside_a_late_copy};

pub fn old_story(seed: u64) -> Result<Story, Violation> {
    story_without(meridian_engine::Safeguard::Aftermath, seed)
}

pub fn story_of_release_0_4(seed: u64) -> Result<Story, Violation> {
    story_without(meridian_engine::Safeguard::Repairs, seed)
}

fn story_without(safeguard: meridian_engine::Safeguard, seed: u64) -> Result<Story, Violation> {
    let without = Some(Safeguard::Engine(safeguard));
    let shape = Shape { nodes: 9, groups: 3, ..Shape::default() };
    Story::begin_in(shape, seed, Options { without, ..Options::default() })
}

fn old_shop() -> Result<Shop, Violation> {
    old_story(1).map(Shop::open)
}

/// It returns as soon as every group has a leader.
pub fn restart(story: &mut Story) -> Ending {
    story.wait(SECOND)?;
    story.stop(&Vec::from_iter(story.world.node_ids()));
    story.world.put_safeguard_back();
    story.start_all(&[]);
    await_leaders(story)
}

pub fn await_leaders(story: &mut Story) -> Ending {
    while (0..3).any(|group| story.world.leader_of(group).is_none()) {
        story.wait(MOMENT)?;
    }
    Ok(())
}

pub fn upgrade(story: &mut Story) -> Ending {
    restart(story)?;
    story.wait(SECOND * 15)
}

fn hold_until_tomorrow(it: &Shop, amount: i64) -> Kind {
    let Kind::Hold { legs, .. } = hold(&it.legs(amount), SECOND) else { panic!() };
    let day = 86_400_000_000_000;
    let expiry = (it.story.world.now().as_nanos() / day + 2) * day;
    Kind::Hold { legs, expiry: Expiry::At(meridian_time::Timestamp::from_nanos(expiry)) }
}

/// From the first moment of the upgrade, and after a later restart.
fn keep_only_this_held(it: &mut Shop, held: i64) -> Ending {
    for _ in 0..2 {
        restart(&mut it.story)?;
        for _ in 0..2 {
            assert!(!it.story.pays(&it.legs(1_001 - held)), "held money is spent");
            it.story.wait(SECOND * 30)?;
            assert_eq!(it.posted_and_held(), (1_000, held));
        }
    }
    assert!(held == 1_000 || it.story.pays(&it.legs(1_000 - held)));
    Ok(())
}

#[test]
fn a_lost_hold_that_an_old_release_voided_cancels_none_with_its_expiry() -> Ending {
    let mut it = old_shop()?;
    let placed = hold_until_tomorrow(&it, 1_000);
    let lost = it.lose(PAYERS, |it| it.confirms(placed.clone()))?;
    it.confirms(Kind::Void { hold: it.story.identity(lost) });
    upgrade(&mut it.story)?;
    it.confirms(placed);
    keep_only_this_held(&mut it, 1_000)
}

#[test]
fn a_lost_hold_that_an_old_release_voided_cancels_no_earlier_one_with_its_expiry() -> Ending {
    let mut it = old_shop()?;
    let [earlier, later] = [600, 400].map(|amount| hold_until_tomorrow(&it, amount));
    it.confirms(earlier);
    let lost = it.lose(PAYERS, |it| it.confirms(later.clone()))?;
    it.confirms(Kind::Void { hold: it.story.identity(lost) });
    keep_only_this_held(&mut it, 600)
}

/// The payer's group has lost nothing.
#[test]
fn an_old_releases_second_void_cancels_no_hold_with_its_expiry() -> Ending {
    let mut it = old_shop()?;
    let [first, _] = [(); 2].map(|()| it.confirms(hold_until_tomorrow(&it, 500)));
    let hold = it.story.identity(first);
    it.lose(SHOPS, |it| it.confirms(Kind::Void { hold }))?;
    it.confirms(Kind::Void { hold });
    keep_only_this_held(&mut it, 500)
}

#[test]
fn a_lost_hold_that_an_old_release_voided_lowers_no_snapshot_whenever_it_expires() -> Ending {
    for expires_first in [false, true] {
        let mut it = old_shop()?;
        it.hold(200);
        let lost = it.lose(PAYERS, |it| it.confirms(hold(&it.legs(800), SECOND * 60)))?;
        let mut past = vec![(it.story.world.now(), 200)];
        it.confirms(Kind::Void { hold: it.story.identity(lost) });
        it.hold(700);
        past.push((it.story.world.now(), 900));
        if !expires_first {
            upgrade(&mut it.story)?;
            assert_eq!(it.posted_and_held(), (1_000, 900), "too little is shown as held");
        }
        // With the next hold, the lost one leaves every replica's memory.
        it.story.wait(SECOND * 60)?;
        it.hold(1);
        past.push((it.story.world.now(), 901));
        upgrade(&mut it.story)?;
        for (at, held) in past {
            assert_eq!(it.posted_and_held_at(at), (1_000, held), "too little is shown as held");
        }
    }
    Ok(())
}

/// The damage is behind many pages of holds, and one hold has more changes than fit in a page.
#[test]
fn the_scan_of_holds_runs_once_beside_payments_and_outlives_its_leaders() -> Ending {
    let mut story = old_story(1)?;
    let ([shop], [busy, payer]) = (story.open(0, [0]), story.open(1, [1_000_000, 1_000]));
    let mut it = Shop { story, shop, payer: busy };
    let long = it.hold(2_000);
    (0..1_100).for_each(|_| _ = it.confirms(capture(long, &it.legs(1), true)));
    for _ in 0..200 {
        (0..100).for_each(|_| _ = it.story.apply(shop, hold(&it.legs(1), SECOND * 10)));
        it.story.wait(MOMENT * 4)?;
    }
    it.payer = payer;
    let lost = it.lose(PAYERS, |it| it.confirms(hold(&it.legs(800), SECOND * 60)))?;
    it.confirms(Kind::Void { hold: it.story.identity(lost) });
    it.hold(900);
    let at = it.story.world.now();
    it.story.wait(SECOND * 60)?;
    it.hold(1);

    restart(&mut it.story)?;
    while it.story.count("repair_rows") == 0 {
        it.story.wait(MOMENT)?;
    }
    let mut interruptions = 0;
    while it.story.count("holds_overreleased") == 0 {
        let rows = it.story.count("repair_rows");
        while it.story.count("repair_rows") < rows + 4_000
            && it.story.count("holds_overreleased") == 0
        {
            it.story.wait(MOMENT)?;
        }
        let leader = it.story.world.leader_of(1).unwrap();
        it.story.world.inject(Fault::Crash { node: leader, loss: Loss::Unsynced, length: SECOND });
        it.story.wait(MOMENT)?;
        await_leaders(&mut it.story)?;
        assert!(it.story.pays(&[(busy, -1), (shop, 1)]));
        assert_eq!(it.posted_and_held_at(at), (1_000, 900), "too little is shown as held");
        interruptions += 1;
    }
    it.story.wait(SECOND * 15)?;
    let rows = it.story.count("repair_rows");
    assert!(
        interruptions > 1 && (21_000..21_200 + interruptions * 2_200).contains(&rows),
        "{rows}"
    );
    upgrade(&mut it.story)?;
    assert_eq!(it.posted_and_held_at(at), (1_000, 900));
    assert_eq!(it.story.count("repair_rows"), rows, "it is scanned again");
    Ok(())
}

/// It applies the old release's voids only after the others have recorded the ends of later holds.
#[test]
fn a_replica_that_was_down_for_the_upgrade_agrees_with_the_others() -> Ending {
    let mut it = old_shop()?;
    let [.., behind] = it.story.nodes(SHOPS);
    let void = |it: &mut Shop| {
        let hold = it.hold(5);
        it.confirms(Kind::Void { hold });
        assert_eq!(it.reason(it.shop, Kind::Void { hold }), Some(Reason::Settled));
    };
    void(&mut it);
    it.story.stop(&[behind]);
    void(&mut it);
    // The others drop it, and so can start without it.
    it.story.wait(SECOND * 30)?;
    let others = Vec::from_iter(it.story.world.node_ids().filter(|&node| node != behind));
    it.story.stop(&others);
    it.story.world.put_safeguard_back();
    for node in others {
        it.story.world.inject(Fault::Start { node, loss: Loss::Unsynced });
    }
    it.story.wait(SECOND * 15)?;
    void(&mut it);
    it.story.start_all(&[]);
    it.story.wait(SECOND * 120)?;
    void(&mut it);
    it.story.wait(SECOND)?;
    assert_eq!((it.story.count("flawed_ledgers"), it.story.world.unsettled()), (0, None));
    Ok(())
}

#[test]
fn a_transfer_whose_leg_an_old_release_lost_is_no_longer_called_confirmed() -> Ending {
    let mut it = old_shop()?;
    let kept = it.confirms(pay(&it.legs(1)));
    let lost = it.lose(PAYERS, |it| it.confirms(pay(&it.legs(1))))?;
    assert!(is_called_whole(&mut it.story, lost), "the old release has marked it");
    for _ in 0..2 {
        upgrade(&mut it.story)?;
        assert_eq!([kept, lost].map(|call| is_called_whole(&mut it.story, call)), [true, false]);
    }
    Ok(())
}

/// The payer's group cannot begin its review, since it is down at first.
#[test]
fn a_transfer_whose_leg_an_old_release_lost_is_not_called_confirmed_before_the_review() -> Ending {
    let mut it = old_shop()?;
    let [elsewhere] = it.story.open(2, [1]);
    let apart = it.confirms(pay(&[(elsewhere, -1), (it.shop, 1)]));
    let kept = it.confirms(pay(&it.legs(1)));
    let lost = it.lose(PAYERS, |it| it.confirms(pay(&it.legs(1))))?;
    restart(&mut it.story)?;
    it.story.stop(&it.story.nodes(PAYERS));
    it.story.wait(SECOND * 5)?;
    assert_eq!(it.story.status(0).half_applied, 0, "the review has come first");
    let (identity, [_, follower, _]) = (it.story.identity(lost), it.story.nodes(SHOPS));
    let aside = Endpoint { node: follower, lane: 0 };
    let aside = it.story.world.ask(aside, Request::Lookup(identity)).unwrap();
    for reply in [it.story.repeat(lost), it.story.look_up(lost), it.story.reply(aside)] {
        assert!(matches!(reply, Reply::Failed(_)), "{reply:?}");
    }
    assert!(is_called_whole(&mut it.story, apart));
    it.story.start_all(&[]);
    await_leaders(&mut it.story)?;
    assert_eq!([kept, lost].map(|call| is_called_whole(&mut it.story, call)), [true, false]);
    Ok(())
}

#[test]
fn a_leg_that_an_old_release_posted_late_is_searched_for_once() -> Ending {
    let mut late = 0;
    for seed in 1..=6 {
        let mut story = old_story(seed)?;
        let (payment, bob) = pay_beside_a_late_copy(&mut story)?;
        story.write_off(&story.nodes(1)[1..])?;
        story.wait(SECOND * 40)?;
        let is_whole = story.balances(&[bob]) == [9];
        assert!(is_called_whole(&mut story, payment), "the old release has marked it");
        upgrade(&mut story)?;
        assert_eq!(is_called_whole(&mut story, payment), is_whole, "seed {seed}");
        late += usize::from(is_whole) * story.status(0).half_applied;
        let rows = story.count("repair_rows");
        upgrade(&mut story)?;
        assert_eq!(is_called_whole(&mut story, payment), is_whole, "seed {seed}");
        assert_eq!(story.count("repair_rows"), rows, "it is searched for again");
    }
    assert!(late > 0, "no copy came after the write-off");
    Ok(())
}

/// The payer's group is resumed while it cannot reach the owner's, and ends its reconciling after the upgrade.
#[test]
fn a_leg_that_an_old_release_posted_late_while_reconciling_makes_its_transfer_whole() -> Ending {
    for seed in 1..=40 {
        let mut story = old_story(seed)?;
        let (payment, bob) = pay_beside_a_late_copy(&mut story)?;
        let (owners, nodes @ [_, lost @ ..]) = (story.nodes(0), story.nodes(1));
        story.start_all(&lost);
        nodes.into_iter().for_each(|node| story.mute(node, &owners));
        for _ in 0..2 {
            story.wait(SECOND * 6)?;
            play_the_operator(&mut story.world, &|node, _| lost.contains(&node));
        }
        story.wait(SECOND * 2)?;
        story.resume(1)?;
        story.wait(SECOND * 45)?;
        story.world.inject(Fault::Mend);
        let end = story.world.now() + SECOND * 10;
        while story.count("legs_posted_late") == 0 && story.world.now() < end {
            story.wait(MOMENT)?;
        }
        if story.count("legs_posted_late") > 0 {
            nodes.into_iter().for_each(|node| story.mute(node, &owners));
            upgrade(&mut story)?;
            assert_eq!(story.balances(&[bob]), [9]);
            assert!(
                is_called_whole(&mut story, payment),
                "a whole transfer is called half applied"
            );
            return Ok(());
        }
    }
    panic!("no copy came after the write-off");
}

/// The payer's journal has it, behind several pages of other transfers.
#[test]
fn a_refund_that_an_old_release_lost_counts_from_the_first_moment_of_the_upgrade() -> Ending {
    let mut it = old_shop()?;
    let [paid, other] = [(); 2].map(|()| it.confirms(pay(&it.legs(100))));
    let part = |it: &Shop, call, amount: i64| refund(it.story.identity(call), &it.legs(-amount));
    it.lose(SHOPS, |it| {
        for _ in 0..50 {
            (0..100).for_each(|_| _ = it.story.send(&[(it.payer, -1_000), (it.shop, 1_000)]));
            it.story.wait(MOMENT * 4).unwrap();
        }
        assert_eq!(it.reason(it.payer, part(it, paid, 30)), None);
    })?;
    restart(&mut it.story)?;
    let early = it.story.apply(it.shop, part(&it, paid, 71));
    for group in [0, 1] {
        it.story.wait(MOMENT * 30)?;
        await_leaders(&mut it.story)?;
        let node = it.story.world.leader_of(group).unwrap();
        it.story.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: SECOND });
    }
    let is_confirmed = |reply| matches!(reply, Reply::Transfer(Outcome { reason: None, .. }));
    assert!(!is_confirmed(it.story.reply(early)), "the refunds exceed their original");
    it.story.wait(SECOND * 15)?;
    let tries = [(paid, 71), (paid, 70), (other, 100)];
    let reasons = tries.map(|(call, amount)| it.reason(it.shop, part(&it, call, amount)));
    assert_eq!(reasons, [Some(Reason::Exceeded), None, None]);
    Ok(())
}

#[test]
fn only_draws_on_originals_from_before_a_loss_wait_for_a_group_that_is_down() -> Ending {
    let mut it = old_shop()?;
    let before = it.confirms(pay(&it.legs(100)));
    it.lose(SHOPS, |_| ())?;
    let after = it.confirms(pay(&it.legs(100)));
    let whole = |it: &Shop, call| refund(it.story.identity(call), &it.legs(-100));
    it.story.wait(SECOND)?;
    it.story.stop(&it.story.nodes(2));
    it.story.world.put_safeguard_back();
    for node in it.story.nodes(SHOPS) {
        it.story.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: SECOND });
        it.story.wait(SECOND * 10)?;
    }
    it.confirms(whole(&it, after));
    let waiting = it.story.apply(it.shop, whole(&it, before));
    assert!(matches!(it.story.reply(waiting), Reply::Failed(_)));
    it.story.start_all(&[]);
    it.story.wait(SECOND * 15)?;
    it.confirms(whole(&it, before));
    Ok(())
}

#[test]
fn a_refund_that_an_old_release_posted_late_in_its_originals_group_counts_once() -> Ending {
    let mut late = 0;
    for seed in 1..=12 {
        let mut it = Shop::open(old_story(seed)?);
        let paid = it.confirms(pay(&it.legs(100)));
        let part = |it: &Shop, amount: i64| refund(it.story.identity(paid), &it.legs(-amount));
        let nodes @ [survivor, ..] = it.story.nodes(SHOPS);
        it.story.wait(SECOND)?;
        it.story.world.inject(Fault::SlowDisk { node: survivor, length: MOMENT * 20 });
        let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
        it.story.world.inject(Fault::Weather { weather, length: MOMENT });
        assert_eq!(it.reason(it.payer, part(&it, 30)), None);
        it.story.stop(&nodes);
        it.story.write_off(&nodes[1..])?;
        it.story.wait(SECOND * 40)?;
        late += it.story.count("legs_posted_late");
        upgrade(&mut it.story)?;
        let tries = [71, 70].map(|amount| it.reason(it.payer, part(&it, amount)));
        assert_eq!(tries, [Some(Reason::Exceeded), None], "seed {seed}");
    }
    assert!(late > 0, "no copy came after the write-off");
    Ok(())
}

/// The payer's group has only a posting, which could belong to either original. So none counts it.
#[test]
fn a_refund_that_an_old_release_lost_with_its_record_stays_listed_as_half_applied() -> Ending {
    let mut it = old_shop()?;
    let [paid, other] = [(); 2].map(|()| it.confirms(pay(&it.legs(100))));
    let whole = |it: &Shop, call| refund(it.story.identity(call), &it.legs(-100));
    let lost = it.lose(SHOPS, |it| it.confirms(whole(it, paid)))?;
    upgrade(&mut it.story)?;
    assert_eq!(it.story.status(0).half_applied, 1);
    assert_eq!(it.story.repeat(lost), it.story.half_applied(lost));
    it.confirms(whole(&it, other));
    Ok(())
}

/// One write-off takes a payment from both its groups. Then a disk with the payee's leg is the survivor of another.
fn lose_and_bring_back(story: &mut Story, legs: &[(WalletId, i64)]) -> Result<CallId, Violation> {
    let ([a1, a2, a3], [b1, b2, b3]) = (story.nodes(0), story.nodes(1));
    story.wait(SECOND)?;
    story.stop(&[a3, b3]);
    let payment = story.send(legs);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    story.wait(SECOND)?;
    story.world.inject(Fault::BackUp { node: b1 });
    story.stop(&[a1, a2, b1, b2]);
    story.write_off(&[a1, a2, b1, b2])?;
    story.stop(&[b1, b2, b3]);
    story.world.inject(Fault::Start { node: b1, loss: Loss::SinceBackup });
    story.write_off(&[b2, b3])?;
    Ok(payment)
}

#[test]
fn a_disk_that_returned_under_an_old_release_lets_no_resend_pay_twice() -> Ending {
    for (seed, delay) in (1..).zip([SECOND * 15, SECOND, MOMENT * 20, MOMENT * 5, MOMENT]) {
        let mut story = old_story(seed)?;
        let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
        let payment = lose_and_bring_back(&mut story, &[(alice, -9), (bob, 9)])?;
        restart(&mut story)?;
        story.wait(delay)?;
        story.repeat(payment);
        assert_eq!(story.balances(&[bob]), [9], "the payee is paid twice");
        upgrade(&mut story)?;
        assert_eq!(story.repeat(payment), story.half_applied(payment));
        assert!(story.pays(&[(alice, -1), (bob, 1)]));
    }
    Ok(())
}

#[test]
fn only_transfers_with_a_leg_there_wait_for_a_group_to_list_what_it_brought_back() -> Ending {
    let mut story = old_story(1)?;
    let ([alice], [bob], [carol]) = (story.open(0, [100]), story.open(1, [0]), story.open(2, [0]));
    let payment = lose_and_bring_back(&mut story, &[(alice, -9), (bob, 9)])?;
    story.wait(SECOND)?;
    let payees = story.nodes(1);
    story.stop(&payees);
    story.world.put_safeguard_back();
    for node in story.nodes(0) {
        story.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: SECOND });
        story.wait(SECOND * 10)?;
    }
    assert!(story.pays(&[(alice, -1), (carol, 1)]));
    assert!(
        matches!(story.look_up(payment), Reply::Failed(_)),
        "it denies a transfer that was posted"
    );
    story.start_all(&[]);
    await_leaders(&mut story)?;
    story.repeat(payment);
    story.wait(SECOND * 15)?;
    assert_eq!(story.repeat(payment), story.half_applied(payment));
    assert_eq!(story.balances(&[bob]), [9], "the payee is paid twice");
    Ok(())
}
