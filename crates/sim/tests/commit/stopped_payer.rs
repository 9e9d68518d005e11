//! A payer's group stops for good, and leaves a Prepare open on a healthy merchant.

use meridian_model::*;
use meridian_sim::{Fault, Violation};
use meridian_time::Span;

use crate::operations::{chargeback, limit, set};
use crate::story::*;

#[test]
fn a_settled_read_gives_the_amounts_that_block_a_strong_one() -> Ending {
    let mut story = Story::begin(1)?;
    let ([payer, friend], [merchant]) = (story.open(0, [100, 0]), story.open(1, [50]));
    assert!(story.pays(&[(payer, -1), (merchant, 1)]));
    let [leader, followers @ ..] = story.nodes(0);
    story.stop(&followers);
    story.send(&[(payer, -7), (merchant, 7)]);
    story.send(&[(payer, 2), (merchant, -2)]);
    story.send(&[(payer, -1), (friend, 1), (merchant, 0)]);
    story.wait(MOMENT * 20)?;
    story.stop(&[leader]);

    let wallets = Few::from_iter([merchant]);
    let strong = story.ask(1, Request::Balances { wallets: wallets.clone(), at: ReadAt::Strong });
    assert_eq!(story.reply(strong), Reply::Failed(Refusal::Unavailable.into()));
    let settled = story.ask(1, Request::Settled { wallets });
    let due = SettledBalance { balance: 51, debits_in_doubt: 2, credits_in_doubt: 7 };
    let reply = story.reply(settled);
    assert!(
        matches!(&reply, Reply::Settled { balances, .. } if balances[..] == [due]),
        "{reply:?}"
    );
    let wide = story.ask(1, Request::Settled { wallets: [merchant; 17].into_iter().collect() });
    assert_eq!(story.reply(wide), Reply::Failed(Invalid::Oversized.into()));
    Ok(())
}

/// No peer can take the group over, and the merchant cannot take its vote back.
#[test]
#[should_panic(expected = "the merchant's read waits")]
fn known_bug_a_starved_payers_group_blocks_the_reads_of_a_healthy_merchant() {
    let mut story = Story::begin(1).unwrap();
    let ([payer], [merchant]) = (story.open(0, [100]), story.open(1, [50]));
    let transfer = story.send(&[(payer, -7), (merchant, 7)]);
    while story.status(1).open_prepares == 0 {
        story.wait(Span::from_micros(5)).unwrap();
    }
    for node in story.nodes(0) {
        story.world.inject(Fault::Starve { node, per_byte: MOMENT, length: SECOND * 4 });
    }
    let began = story.world.now();
    let read =
        story.ask(1, Request::Balances { wallets: Few::from_iter([merchant]), at: ReadAt::Strong });
    story.reply(read);
    let took = story.world.now() - began;
    story.wait(SECOND * 15).unwrap();
    assert!(matches!(story.repeat(transfer), Reply::Transfer(_)));
    assert_eq!(story.balances(&[merchant]), [57]);
    assert!(took < SECOND, "the merchant's read waits for {took}");
}

#[test]
fn the_last_replica_of_a_stopped_group_tells_of_a_commit_that_the_merchant_missed() -> Ending {
    let mut story = Story::begin(1)?;
    let ([payer], [merchant]) = (story.open(0, [100]), story.open(1, [50]));
    let ([leader, follower, survivor], merchants) = (story.nodes(0), story.nodes(1));
    let call = story.send(&[(payer, -7), (merchant, 7)]);
    while story.status(1).open_prepares == 0 {
        story.wait(Span::from_micros(5))?;
    }
    let others = Vec::from_iter(story.world.node_ids().filter(|it| !story.nodes(0).contains(it)));
    story.mute(leader, &others);
    assert_eq!(story.verdict(call), Verdict::Confirmed);
    story.wait(SECOND)?;
    assert!(story.world.replicas_on(survivor).iter().all(|it| it.open_prepares == 0));
    story.stop(&[leader, follower]);
    assert_eq!((story.status(1).open_prepares, story.world.leader_of(1)), (1, Some(merchants[0])));
    assert_eq!(story.balances(&[merchant]), [57]);
    Ok(())
}

/// The first group stops with this change to a merchant undecided. Returns the merchant, who has 50, and
/// a customer in the same healthy group.
fn strand(change: i64) -> Result<(Story, [WalletId; 2]), Violation> {
    let mut story = Story::begin(1)?;
    let ([payer], wallets @ [merchant, _]) = (story.open(0, [100]), story.open(1, [50, 50]));
    let [leader, followers @ ..] = story.nodes(0);
    story.stop(&followers);
    story.send(&[(payer, -change), (merchant, change)]);
    story.wait(MOMENT * 20)?;
    story.stop(&[leader]);
    story.wait(SECOND * 2)?;
    assert_eq!(story.status(1).open_prepares, 1);
    Ok((story, wallets))
}

fn pays_promptly(story: &mut Story, legs: &[(WalletId, i64)]) -> bool {
    let began = story.world.now();
    story.pays(legs) && story.world.now() - began < SECOND
}

#[test]
fn a_change_of_terms_waits_for_no_undecided_leg_that_it_does_not_affect() -> Ending {
    for (change, status) in [(7, WalletStatus::DebitsFrozen), (-7, WalletStatus::CreditsFrozen)] {
        let (mut story, [merchant, _]) = strand(change)?;
        let statuses = [status, WalletStatus::Open].map(|it| set(merchant, it));
        for kind in [limit(merchant, 500), limit(merchant, 0)].into_iter().chain(statuses) {
            let call = story.apply(merchant, kind);
            assert_eq!(story.verdict(call), Verdict::Confirmed);
        }
        let closure = story.apply(merchant, set(merchant, WalletStatus::Closed));
        assert_eq!(story.verdict(closure), Verdict::Declined { wallet: merchant });
    }
    Ok(())
}

#[test]
fn a_freeze_or_chargeback_that_waits_for_a_stopped_group_holds_back_only_what_it_would_stop()
-> Ending {
    let (mut story, [merchant, customer]) = strand(-7)?;
    let [bank] = story.open(2, [0]);
    let waiting = [
        story.apply(merchant, set(merchant, WalletStatus::DebitsFrozen)),
        story.apply(merchant, chargeback(&[(merchant, -99), (customer, -1), (bank, 100)])),
    ];
    for _ in 0..10 {
        story.wait(MOMENT * 40)?;
        assert!(pays_promptly(&mut story, &[(customer, -1), (merchant, 1)]));
    }
    assert_eq!(waiting.map(|it| story.world.calls()[it].reply()), [None; 2]);
    Ok(())
}

/// The undecided debit may have been confirmed at any later timestamp, and only the stopped group knows.
#[test]
#[should_panic(expected = "the freeze is not decided")]
fn known_bug_a_freeze_waits_for_a_debit_whose_group_has_stopped() {
    let (mut story, [merchant, _]) = strand(-7).unwrap();
    let freeze = story.apply(merchant, set(merchant, WalletStatus::DebitsFrozen));
    assert!(matches!(story.reply(freeze), Reply::Transfer(_)), "the freeze is not decided");
}

fn scan_now(story: &mut Story, scan: Scan) -> Reply {
    let call = story.ask(1, Request::Scan { group: 1, at: story.world.now(), scan, limit: 9 });
    story.reply(call)
}

#[test]
fn an_undecided_leg_holds_up_the_pages_of_its_own_wallet_alone() -> Ending {
    let (mut story, [merchant, customer]) = strand(7)?;
    assert!(story.pays(&[(customer, -1), (merchant, 1)]));
    let after = Position::end_of(meridian_time::Timestamp::ZERO);
    let of_wallet = |wallet| [Scan::Statement { wallet, after }, Scan::Holds { wallet, after }];
    for scan in
        of_wallet(customer).into_iter().chain([Scan::Feed { after }, Scan::Journal { after }])
    {
        assert!(matches!(scan_now(&mut story, scan), Reply::Page(_)), "{scan:?}");
    }
    for scan in of_wallet(merchant).into_iter().chain([Scan::Totals { from: 0 }]) {
        assert!(matches!(scan_now(&mut story, scan), Reply::Failed(_)), "{scan:?}");
    }
    Ok(())
}

/// The old leader may have confirmed the transfer, and only the stopped group knows.
fn inherit_a_payment_to_a_stopped_group() -> Story {
    let mut story = Story::begin(1).unwrap();
    let ([payee], [payer, customer, merchant]) = (story.open(0, [0]), story.open(1, [50, 50, 0]));
    story.stop(&story.nodes(0));
    story.send(&[(payer, -7), (payee, 7)]);
    story.wait(MOMENT * 20).unwrap();
    story.stop(&story.nodes(1)[..1]);
    story.wait(SECOND * 3).unwrap();
    assert!(story.pays(&[(customer, -1), (merchant, 1)]));
    story
}

/// Every statement reads its group's losses so.
#[test]
fn an_empty_page_of_the_feed_waits_for_no_undecided_transfer() {
    let mut story = inherit_a_payment_to_a_stopped_group();
    let at = story.world.now();
    let scan = Scan::Feed { after: Position::end_of(at) };
    let call = story.ask(1, Request::Scan { group: 1, at, scan, limit: 1 });
    assert!(matches!(story.reply(call), Reply::Page(_)));
}

#[test]
#[should_panic(expected = "the healthy group's feed waits")]
fn known_bug_a_new_leaders_feed_waits_for_a_stopped_payees_group() {
    let mut story = inherit_a_payment_to_a_stopped_group();
    let after = Position::end_of(meridian_time::Timestamp::ZERO);
    let page = scan_now(&mut story, Scan::Feed { after });
    assert!(matches!(page, Reply::Page(_)), "the healthy group's feed waits");
}

/// They are asked at one moment, and so share a slice. It goes on waiting for the merchant after it has split.
#[test]
fn a_blocked_wallet_and_a_stopped_group_hold_up_no_other_read_of_their_batch() -> Ending {
    let mut story = Story::begin(1)?;
    let ([payer], [merchant, other]) = (story.open(0, [100]), story.open(1, [50, 3]));
    let [far] = story.open(2, [4]);
    assert_eq!(story.balances(&[other, far]), [3, 4]);
    let [leader, followers @ ..] = story.nodes(0);
    story.stop(&followers);
    story.send(&[(payer, -7), (merchant, 7)]);
    story.wait(MOMENT * 20)?;
    story.stop(&[leader]);

    let asked = [[merchant, other], [other, far], [far, payer], [far, far], [other, merchant]];
    let reads = asked.map(|wallets| {
        story.ask(1, Request::Balances { wallets: Few::from_iter(wallets), at: ReadAt::Strong })
    });
    let balances = |story: &Story| {
        reads.map(|read| match story.world.calls()[read].reply()? {
            Reply::Balances { balances, .. } => Some([balances[0], balances[1]]),
            other => panic!("{other:?}"),
        })
    };
    story.wait(Span::from_millis(100))?;
    assert_eq!(balances(&story), [None, Some([3, 4]), None, Some([4, 4]), None]);
    story.wait(Span::from_millis(300))?;
    story.start_all(&[]);
    story.wait(SECOND * 4)?;
    let [Some([paid, 3]), _, Some([4, left]), _, Some([3, again])] = balances(&story) else {
        panic!("{:?}", balances(&story))
    };
    assert_eq!((paid + left, again), (150, paid));
    Ok(())
}

#[test]
fn a_stale_read_that_allows_more_than_its_wallets_age_is_served_by_a_stopped_group() -> Ending {
    let mut story = Story::begin(1)?;
    let ([first, second], [healthy]) = (story.open(0, [7, 8]), story.open(1, [9]));
    story.wait(SECOND * 16)?;
    let [leader, follower, survivor] = story.nodes(0);
    story.stop(&[leader, follower]);
    for outage in [MOMENT, SECOND * 20] {
        story.wait(outage)?;
        let mut read = |wallets: &[WalletId]| {
            let (wallets, at) = (wallets.iter().copied().collect(), ReadAt::Stale(SECOND * 3_600));
            let read = Request::Balances { wallets, at };
            let call = story.world.ask(Endpoint { node: survivor, lane: 0 }, read).unwrap();
            story.reply(call)
        };
        let reply = read(&[first, healthy, second]);
        assert!(
            matches!(&reply, Reply::Balances { balances, .. } if balances[..] == [7, 9, 8]),
            "{reply:?}"
        );
    }
    Ok(())
}

#[test]
fn a_wallets_name_and_its_unblocked_statement_wait_for_no_undecided_transfer() -> Ending {
    let (mut story, [merchant, customer]) = strand(7)?;
    let mut pick = |wallet, at| {
        let call = story.ask(1, Request::Balances { wallets: Few::from_iter([wallet]), at });
        let Reply::Balances { timestamp, .. } = story.reply(call) else { panic!() };
        timestamp
    };
    let (now, unblocked) = (pick(customer, ReadAt::Strong), pick(merchant, ReadAt::Unblocked));
    let statement = Scan::Statement { wallet: merchant, after: Position::end_of(<_>::default()) };
    for (scan, at) in [(Scan::Name { wallet: merchant }, now), (statement, unblocked)] {
        let call = story.ask(1, Request::Scan { group: 1, at, scan, limit: 1 });
        assert!(matches!(story.reply(call), Reply::Page(_)), "{scan:?}");
    }
    Ok(())
}
