//! No caller's operations keep another's from their turn.

use meridian_model::limits::Limit;

use super::*;

/// A thief debits a wallet every millisecond, with ids that win every tie, and the payee's group is slow.
/// Returns how many debits were paid that were sent after `stop`.
fn debits_paid_after(stop: impl Fn(&mut Bank) -> CallId) -> usize {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    bank.ids = 1 << 40;
    bank.confirms(limit(a, 10_000));
    for node in bank.world.topology().placement[1].wanted.clone() {
        bank.world.inject(Fault::Sick {
            node,
            sickness: Sickness::Late(ms(25)),
            length: ms(5_000),
        });
    }
    let (mut debits, mut stopping) = (vec![], None);
    for step in 0..2_000 {
        let id = 1 << 64 | u128::from(scatter(a) ^ step);
        let debit = Transfer::of_kind(id, None, pay(&[(a, -1), (b, 1)]), None, "".into());
        debits.push(bank.call(Request::Transfer(debit.unwrap())));
        stopping = stopping.or_else(|| (step == 500).then(|| stop(&mut bank)));
        bank.wait(ms(1));
    }
    assert_eq!(bank.outcome(stopping.unwrap()).reason, None);
    let paid = debits[501..].iter().filter(|&&it| bank.outcome(it).reason.is_none()).count();
    bank.end();
    paid
}

#[test]
fn no_later_debit_passes_a_freeze_that_waits_for_a_slow_group() {
    assert_eq!(debits_paid_after(|it| it.send(set(it.euros[0], WalletStatus::DebitsFrozen))), 0);
}

#[test]
fn no_later_debit_passes_a_lower_limit_that_waits_for_a_slow_group() {
    assert_eq!(debits_paid_after(|it| it.send(limit(it.euros[0], 0))), 0);
}

#[test]
fn no_later_debit_passes_a_chargeback_that_waits_for_a_slow_group() {
    for owner in [0, 2] {
        let paid = debits_paid_after(|bank| {
            let [a, _, c] = bank.euros;
            bank.send_as(bank.euros[owner], chargeback(&[(a, -20_000), (c, 20_000)]))
        });
        assert_eq!(paid, 0);
    }
}

#[test]
fn captures_and_voids_count_against_the_limit_by_the_legs_of_their_holds() {
    let mut bank = Bank::open();
    let (shop, sharding) = (bank.euros[0], bank.world.topology().sharding);
    let wallets = Vec::from_iter((1_000..).filter(|&it| sharding.group_of(it) == 1).take(999));
    let changes = Vec::from_iter(wallets.iter().map(|&it| (it, -1)).chain([(shop, 999)]));
    let terms = Terms { currency: EUR, opening_balance: 100, overdraft_limit: 0 };
    let first = wallets[0];
    bank.ask(Request::Open { terms, wallets });
    let holds = [(); 60].map(|()| bank.confirms(hold(&changes, ms(600_000))).identity);
    let draws = Vec::from_iter(holds.iter().enumerate().map(|(turn, &hold)| match turn % 3 {
        0 => bank.send(capture(hold, &[], false)),
        1 => bank.send(capture(hold, &[(first, -1), (shop, 1)], false)),
        _ => bank.send(Kind::Void { hold }),
    }));
    bank.wait(ms(500));
    let over = Reply::Failed(Refusal::OverLimit(Limit::WideTransfers).into());
    let refused = draws.iter().filter(|&&it| bank.world.calls()[it].reply() == Some(&over)).count();
    assert!(refused >= 40, "only {refused} were refused");
    draws.into_iter().for_each(|call| assert_eq!(bank.outcome(call).reason, None));
    assert_eq!(bank.posted_and_held(first), (60, 0));
    bank.end();
}

#[test]
fn a_batch_of_captures_is_refused_only_if_its_holds_are_wider_than_a_card_payment() {
    for (payees, is_any_refused) in [(7, false), (63, true)] {
        let mut bank = Bank::open();
        let (shop, sharding) = (bank.euros[0], bank.world.topology().sharding);
        let in_group = |group| (1_000..).filter(move |&it| sharding.group_of(it) == group);
        let (payer, wallets) = (in_group(1).next().unwrap(), in_group(2).take(payees - 1));
        let credits = Vec::from_iter(wallets.clone().chain([shop]).map(|it| (it, 1)));
        let changes = [&credits[..], &[(payer, -(payees as i64))]].concat();
        let terms = Terms { currency: EUR, opening_balance: 1 << 20, overdraft_limit: 0 };
        bank.ask(Request::Open { terms, wallets: vec![payer] });
        bank.ask(Request::Open { terms, wallets: wallets.collect() });
        let holds = [(); 600].map(|()| bank.confirms(hold(&changes, ms(600_000))).identity);
        let draws = holds.map(|hold| bank.send(capture(hold, &[], false)));
        bank.wait(ms(500));
        let over = Reply::Failed(Refusal::OverLimit(Limit::WideTransfers).into());
        let is_refused = |&it: &usize| bank.world.calls()[it].reply() == Some(&over);
        assert_eq!(draws.iter().any(is_refused), is_any_refused);
        draws.into_iter().for_each(|call| assert_eq!(bank.outcome(call).reason, None));
        bank.end();
    }
}

#[test]
fn lookups_count_against_a_limit_by_the_legs_that_they_find() {
    let mut bank = Bank::open();
    let ([shop, payer, _], sharding) = (bank.euros, bank.world.topology().sharding);
    let wallets = Vec::from_iter((1_000..).filter(|&it| sharding.group_of(it) == 1).take(999));
    let changes = Vec::from_iter(wallets.iter().map(|&it| (it, -1)).chain([(shop, 999)]));
    let terms = Terms { currency: EUR, opening_balance: 100, overdraft_limit: 0 };
    bank.ask(Request::Open { terms, wallets });
    let wide = bank.confirms(hold(&changes, ms(600_000))).identity;
    let small = bank.confirms(hold(&[(payer, -1), (shop, 1)], ms(600_000))).identity;
    let mut served = |identities: &[Identity]| {
        let (front, first) = (Endpoint { node: 0, lane: 0 }, bank.world.calls().len());
        identities.iter().for_each(|&it| _ = bank.world.ask(front, Request::Find(it)));
        bank.wait(ms(500));
        let over = Reply::Failed(Refusal::OverLimit(Limit::WideTransfers).into());
        let replies = bank.world.calls()[first..].iter().map(|it| it.reply().unwrap());
        let found = replies.filter(|&it| *it != over).map(|reply| match reply {
            Reply::Find { found: Found::Final(found), .. } => found.0.identity,
            other => panic!("{other:?}"),
        });
        let found = Vec::from_iter(found);
        [wide, small].map(|wanted| found.iter().filter(|&&it| it == wanted).count())
    };
    let [of_wide, of_small] = served(&[wide, small].repeat(100));
    assert!((1..=40).contains(&of_wide) && of_small == 100, "{of_wide} and {of_small} were served");
    assert_eq!(served(&[wide]), [1, 0]);
    bank.end();
}

/// One token floods a leader with requests about an owner's wide holds. Returns how many of another token's were
/// refused, or still wait a second later. They are about that owner too, so only the token tells the two apart.
fn refused_beside_a_flood(mut bank: Bank, about: impl Fn(&mut Bank, Identity) -> Request) -> usize {
    let sharding = bank.world.topology().sharding;
    let wallets = Vec::from_iter((1_000..).filter(|&it| sharding.group_of(it) == 1).take(997));
    let (owner, shops) = (wallets[0], [(bank.euros[0], 49_850), (bank.euros[1], 49_850)]);
    let changes = Vec::from_iter(wallets.iter().map(|&it| (it, -100)).chain(shops));
    let terms = Terms { currency: EUR, opening_balance: 1 << 20, overdraft_limit: 0 };
    bank.ask(Request::Open { terms, wallets });
    let holds = [(); 16].map(|()| {
        let placed = bank.send_as(owner, hold(&changes, ms(600_000)));
        assert_eq!(bank.outcome(placed).reason, None);
        Identity { owner, id: bank.ids }
    });
    let (mut flood, mut others) = (vec![], vec![]);
    let ask = |bank: &mut Bank, hold: Identity, token| {
        let request = about(bank, hold);
        bank.world.ask_by(Endpoint { node: 8, lane: 0 }, request, token).unwrap()
    };
    for step in 0..30 {
        flood.extend(holds[1..].iter().map(|&it| ask(&mut bank, it, 1)));
        others.extend((step % 3 == 0).then(|| ask(&mut bank, holds[0], 2)));
        bank.wait(ms(5));
    }
    bank.wait(ms(1_000));
    let over = Reply::Failed(Refusal::OverLimit(Limit::WideTransfers).into());
    let reply = |call: &CallId| bank.world.calls()[*call].reply();
    let is_limited = flood.iter().any(|it| reply(it).is_none_or(|it| *it == over));
    assert!(is_limited, "the flood is not limited");
    others.iter().filter(|it| matches!(reply(it), None | Some(Reply::Failed(_)))).count()
}

#[test]
fn a_flood_of_wide_lookups_gets_no_other_tokens_refused() {
    assert_eq!(refused_beside_a_flood(Bank::open(), |_, hold| Request::Find(hold)), 0);
}

/// The captures belong to the wallet that they pay.
fn captures_refused_beside_a_flood(group: usize) -> usize {
    refused_beside_a_flood(Bank::open(), |bank, hold| {
        let shop = bank.euros[group];
        let kind = capture(hold, &[(hold.owner, -1), (shop, 1)], true);
        bank.ids += 1;
        Request::Transfer(Transfer::of_kind(bank.ids, Some(shop), kind, None, "".into()).unwrap())
    })
}

#[test]
fn a_flood_of_wide_captures_gets_no_other_tokens_refused() {
    assert_eq!(captures_refused_beside_a_flood(1), 0);
}

#[test]
fn a_flood_of_wide_captures_from_another_group_gets_no_other_tokens_refused() {
    assert_eq!(captures_refused_beside_a_flood(0), 0);
}

#[test]
fn no_reference_of_a_wide_transfer_is_refused_or_put_off() {
    let mut bank = Bank::open();
    let (payer, sharding) = (bank.euros[0], bank.world.topology().sharding);
    let wallets = Vec::from_iter((1_000..).filter(|&it| sharding.group_of(it) == 1).take(999));
    let changes = Vec::from_iter(wallets.iter().map(|&it| (it, 1)).chain([(payer, -999)]));
    let terms = Terms { currency: EUR, opening_balance: 0, overdraft_limit: 0 };
    bank.ask(Request::Open { terms, wallets });
    bank.confirms(limit(payer, 999));
    let payroll = Transfer { memo: "May".into(), ..bank.request(pay(&changes), None) };
    let identity = payroll.identity;
    bank.ask(Request::Transfer(payroll));
    let calls = [(); 200].map(|()| bank.call(Request::Line(identity, identity.owner)));
    let lookup = bank.call(Request::Find(identity));
    bank.wait(ms(500));
    let reply = |call: CallId| bank.world.calls()[call].reply();
    assert!(matches!(reply(lookup), Some(Reply::Find { found: Found::Final(_), .. })));
    assert!(
        calls
            .iter()
            .all(|&it| matches!(reply(it), Some(Reply::Line(Some(it))) if &*it.reference == "May"))
    );
    bank.end();
}

#[test]
fn a_capture_over_the_limit_is_refused_before_its_held_wallets_are_read() {
    let mut bank = Bank::open();
    let (shop, sharding) = (bank.euros[0], bank.world.topology().sharding);
    let wallets = Vec::from_iter((1_000..).filter(|&it| sharding.group_of(it) == 1).take(999));
    let changes = Vec::from_iter(wallets.iter().map(|&it| (it, -1)).chain([(shop, 999)]));
    let terms = Terms { currency: EUR, opening_balance: 100, overdraft_limit: 0 };
    bank.ask(Request::Open { terms, wallets });
    let holds = [(); 60].map(|()| bank.confirms(hold(&changes, ms(600_000))).identity);
    assert_eq!(sharding.group_of(holds[0].owner), 1);
    let before = bank.world.tally_reads(1).unwrap();
    let draws = holds.map(|hold| bank.send(capture(hold, &[], false)));
    bank.wait(ms(500));
    let over = Reply::Failed(Refusal::OverLimit(Limit::WideTransfers).into());
    let planned = draws.iter().filter(|&&it| bank.world.calls()[it].reply() != Some(&over)).count();
    let reads = bank.world.tally_reads(1).unwrap() - before;
    assert!(planned <= 20, "{planned} were planned");
    assert!(reads <= 1_000 * (planned as u64 + 1), "{planned} captures took {reads} reads");
    draws.into_iter().for_each(|call| assert_eq!(bank.outcome(call).reason, None));
    bank.end();
}

/// Each of these owners keeps one capture of the same hold under way, for 3 s. Returns the most that
/// were confirmed while one waited.
fn most_passed(owners: impl Fn(&Bank) -> Vec<WalletId>) -> usize {
    let mut bank = Bank::open();
    let [shop, payer, courier] = bank.euros;
    bank.confirms(limit(payer, 1 << 20));
    let hold = bank.request(hold(&[(payer, -1 << 20), (shop, 1 << 20)], ms(60_000)), None);
    let hold = Transfer { identity: Identity { owner: shop, ..hold.identity }, ..hold };
    bank.ask(Request::Transfer(hold.clone()));
    let draw = capture(hold.identity, &[(payer, -1), (courier, 1)], true);
    let (end, mut confirmed, mut most) = (bank.world.now() + ms(3_000), 0, 0);
    let mut callers =
        Vec::from_iter(owners(&bank).into_iter().map(|it| (it, bank.send_as(it, draw.clone()), 0)));
    while bank.world.now() < end {
        bank.wait(Span::from_micros(100));
        for (owner, call, before) in &mut callers {
            most = most.max(confirmed - *before);
            if bank.world.calls()[*call].reply().is_some() {
                assert_eq!(bank.outcome(*call).reason, None);
                confirmed += 1;
                (*call, *before) = (bank.send_as(*owner, draw.clone()), confirmed);
            }
        }
    }
    assert!(confirmed > 200, "only {confirmed} were confirmed");
    bank.end();
    most
}

#[test]
fn captures_of_one_hold_take_turns_by_age() {
    for guests in [0, 1] {
        let passed = most_passed(|it| [vec![it.euros[0]; 16], vec![it.euros[2]; guests]].concat());
        assert!(passed <= 32, "one was passed by {passed}");
    }
}

#[test]
fn captures_whose_owners_are_in_another_group_than_their_holds_take_turns_too() {
    let passed = most_passed(|it| vec![it.euros[2]; 16]);
    assert!(passed <= 32, "one was passed by {passed}");
}

#[test]
fn captures_of_owners_in_three_groups_take_turns_by_age() {
    let passed = most_passed(|it| it.euros.repeat(5));
    assert!(passed <= 30, "one was passed by {passed}");
}

/// For 2 s, sixteen callers send refunds that their own leader ends, and one sends refunds that can be paid.
/// Returns the longest that one of those took.
fn longest_wait_beside(disable: impl Fn(&mut Bank, WalletId)) -> Span {
    let mut bank = Bank::open();
    let [payer, shop, other] = bank.euros;
    bank.confirms(limit(payer, 2_000_000));
    let paid = bank.confirms(pay(&[(payer, -2_000_000), (shop, 1_000_000), (other, 1_000_000)]));
    disable(&mut bank, shop);
    let send = |bank: &mut Bank, by| {
        (by, bank.send_as(by, refund(paid.identity, &[(by, -1), (payer, 1)])), bank.world.now())
    };
    let owners = [other].into_iter().chain([shop; 16]);
    let mut callers = Vec::from_iter(owners.map(|by| send(&mut bank, by)));
    let (end, mut longest) = (bank.world.now() + ms(2_000), Span::ZERO);
    // The payable ones go on for longer, so one of them follows the last decline.
    while bank.world.now() < end + ms(1_000) {
        bank.wait(Span::from_micros(100));
        for caller in &mut callers {
            let (by, call, sent) = *caller;
            if by == other {
                longest = longest.max(bank.world.now() - sent);
            }
            if bank.world.calls()[call].reply().is_some() && (by == other || bank.world.now() < end)
            {
                assert_eq!(bank.outcome(call).reason.is_none(), by == other);
                *caller = send(&mut bank, by);
            }
        }
    }
    bank.end();
    longest
}

#[test]
fn a_refund_that_its_own_group_declines_keeps_no_turn_on_its_original() {
    let short = longest_wait_beside(|bank, shop| {
        bank.confirms(pay(&[(shop, -1_000_100), (bank.euros[2], 1_000_100)]));
    });
    let frozen = longest_wait_beside(|bank, shop| {
        bank.confirms(set(shop, WalletStatus::DebitsFrozen));
    });
    assert!(short.max(frozen) < ms(200), "payable refunds waited {short:?} and {frozen:?}");
}

#[test]
fn a_capture_that_names_a_missing_wallet_of_its_own_group_keeps_no_turn_on_its_hold() {
    let mut bank = Bank::open();
    let ([shop, payer, courier], sharding) = (bank.euros, bank.world.topology().sharding);
    let is_beside_courier = |&it: &WalletId| sharding.group_of(it) == sharding.group_of(courier);
    let missing = (1_000..).find(is_beside_courier).unwrap();
    let placed = bank.send_as(shop, hold(&[(payer, -100), (shop, 100)], ms(60_000)));
    assert_eq!(bank.outcome(placed).reason, None);
    let held = Identity { owner: shop, id: bank.ids };
    let sound = capture(held, &[(payer, -1), (shop, 1)], true);
    let unsound = capture(held, &[(payer, -2), (courier, 1), (missing, 1)], true);
    // The first ones make it queue, and the last is younger.
    for _ in 0..10 {
        bank.send_as(shop, sound.clone());
    }
    bank.wait(ms(1));
    let rejected = bank.send_as(courier, unsound);
    bank.wait(ms(5));
    let (sent, last) = (bank.world.now(), bank.send_as(shop, sound));
    assert!(matches!(bank.reply(rejected), Reply::Failed(Failure::Invalid(_))));
    assert_eq!(bank.outcome(last).reason, None);
    let waited = bank.world.now() - sent;
    assert!(waited < ms(200), "a sound capture waited {waited:?}");
    bank.end();
}
