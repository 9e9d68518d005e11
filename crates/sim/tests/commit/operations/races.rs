//! Operations that meet an expiry, a deadline, a change of terms or each other while they are undecided.

use std::collections::BTreeSet;

use meridian_sim::{Cut, Loss};

use super::*;

impl Bank {
    /// What the first group's leader says to the second's is held up for this long.
    fn delay(&mut self, from: GroupId, to: GroupId, length: Span) {
        let cut = Cut { from: vec![self.leader(from)], to: vec![self.leader(to)], delays: true };
        self.world.inject(Fault::Cut { cut, length });
    }

    /// Group 1 stamps above the present from now on.
    fn raise_floor(&mut self) {
        self.confirms(limit(self.more_euros[1], 0));
    }

    /// Its leader still prepares.
    fn hold_up_votes_of(&mut self, group: GroupId, length: Span) {
        let cut = Cut { from: vec![self.leader(group)], to: (0..6).collect(), delays: true };
        self.world.inject(Fault::Cut { cut, length });
    }

    fn kill_leader(&mut self, group: GroupId) {
        let node = self.leader(group);
        self.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: ms(2_000) });
    }

    /// A payment from group 0 to group 1, as a capture or with a deadline, that is good for 20 ms.
    fn send_bounded(&mut self, reason: Reason) -> CallId {
        let changes = [(self.euros[0], -100), (self.euros[1], 100)];
        if reason == Reason::Deadline {
            return self.send_until(pay(&changes), Some(self.world.now() + ms(20)));
        }
        let placed = self.confirms(hold(&changes, ms(50)));
        self.wait(placed.timestamp + ms(30) - self.world.now());
        self.send(capture(placed.identity, &[], false))
    }
}

#[test]
fn a_stamp_past_the_bound_declines_it_whenever_either_leader_is_killed() {
    for (reason, victim) in [(Reason::Deadline, 0), (Reason::Expired, 0), (Reason::Expired, 1)] {
        let mut inherited = 0;
        for step in 0..16 {
            let mut bank = Bank::open();
            let call = bank.send_bounded(reason);
            let arrives = bank.world.now() + ms(40);
            bank.delay(0, 1, ms(40));
            bank.wait(ms(25));
            bank.raise_floor();
            bank.wait(arrives - bank.world.now() + Span::from_micros(200) * (step - 2));
            bank.kill_leader(victim);
            assert_eq!(bank.outcome(call).reason, Some(reason), "at step {step}");
            inherited += bank.count("attempts_inherited");
            bank.end();
        }
        assert!(inherited > 0 || victim != 0);
    }
}

#[test]
fn a_successor_commits_what_was_prepared_in_time_although_the_bound_has_passed() {
    for reason in [Reason::Deadline, Reason::Expired] {
        let (mut endings, mut inherited) = (BTreeSet::new(), 0);
        for step in 0..16 {
            let mut bank = Bank::open();
            let call = bank.send_bounded(reason);
            bank.wait(Span::from_micros(200) * step);
            bank.kill_leader(0);
            bank.wait(ms(25));
            bank.raise_floor();
            endings.insert(bank.outcome(call).reason);
            inherited += bank.count("inherited_commits");
            bank.end();
        }
        assert_eq!((endings, inherited > 0), ([None, Some(reason)].into(), true));
    }
}

#[test]
fn a_wrong_clock_lets_no_capture_and_payment_both_have_the_money() {
    let mut endings = BTreeSet::new();
    for (step, group, by) in (0..32).map(|n| (n / 4, n as u32 % 2, ms([-8, 8][n as usize / 2 % 2])))
    {
        let mut bank = Bank::open();
        let [a, b, c] = bank.euros;
        let placed = bank.confirms(hold(&[(a, -100), (b, 100)], ms(100)));
        bank.world.inject(Fault::Delusion { node: bank.leader(group), by, length: ms(1_000) });
        bank.wait(placed.timestamp + ms(86 + 2 * step) - bank.world.now());
        let captured = bank.send(capture(placed.identity, &[], false));
        bank.wait(ms(2));
        let paid = bank.send(pay(&[(a, -100), (c, 100)]));
        endings.insert([captured, paid].map(|call| bank.outcome(call).reason.is_none()));
        bank.end();
    }
    assert!(endings.contains(&[true, false]) && endings.contains(&[false, true]), "{endings:?}");
    assert!(!endings.contains(&[true, true]));
}

#[test]
fn money_that_expiry_has_freed_is_not_spent_while_a_capture_may_commit() {
    let mut bank = Bank::open();
    let captured = bank.send_bounded(Reason::Expired);
    bank.delay(0, 1, ms(60));
    bank.wait(ms(30));
    let paid = bank.send(pay(&[(bank.euros[0], -100), (bank.euros[2], 100)]));
    assert_eq!([captured, paid].map(|call| bank.outcome(call).reason), [None, Some(Reason::Funds)]);
    bank.end();
}

/// Group 1 holds up a payment to group 2, and then lifts it. Meanwhile another spends that money.
#[test]
fn a_deadline_counts_for_a_rider_that_is_lifted_and_for_the_credit_that_it_spends() {
    for is_riders in [true, false] {
        let mut bank = Bank::open();
        let ([a, b, c], deadline) = (bank.euros, Some(bank.world.now() + ms(20)));
        bank.delay(0, 1, ms(40));
        let credit =
            bank.send_until(pay(&[(a, -51), (b, 1), (c, 50)]), deadline.filter(|_| !is_riders));
        bank.wait(ms(3));
        let spending = pay(&[(c, -150), (bank.more_euros[2], 150)]);
        let rider = bank.send_until(spending, deadline.filter(|_| is_riders));
        bank.wait(ms(22));
        bank.raise_floor();
        let late = Some(Reason::Deadline);
        let expected = if is_riders { [None, late] } else { [late, Some(Reason::Funds)] };
        assert_eq!([credit, rider].map(|call| bank.outcome(call).reason), expected);
        assert_eq!(bank.count("rides"), 1);
        bank.end();
    }
}

#[test]
fn a_chargeback_commits_above_a_rider_that_was_promised_the_money() {
    let mut bank = Bank::open();
    let ([a, b, c], other) = (bank.euros, bank.more_euros[2]);
    bank.confirms(pay(&[(c, -100), (other, 100)]));
    bank.delay(0, 1, ms(40));
    bank.send(pay(&[(a, -100), (b, 0), (c, 100)]));
    bank.wait(ms(3));
    let rider = bank.send(pay(&[(c, -100), (other, 100)]));
    bank.wait(ms(3));
    let charged = bank.confirms(chargeback(&[(c, -50), (other, 50)])).timestamp;
    let rider = bank.outcome(rider);
    assert!(bank.count("rides") == 1 && rider.reason.is_none() && rider.timestamp < charged);
    bank.end();
}

#[test]
fn a_wallet_beyond_its_limit_spends_no_credit_that_only_pays_off_its_debt() {
    for is_undecided in [false, true] {
        let mut bank = Bank::open();
        let ([a, b, c], [d, _, other]) = (bank.euros, bank.more_euros);
        if is_undecided {
            bank.delay(2, 1, ms(50));
        }
        bank.send(chargeback(&[(c, -150), (b, 150)]));
        bank.wait(ms(5));
        bank.delay(0, 1, ms(40));
        bank.send(pay(&[(a, -30), (b, 0), (c, 30)]));
        bank.wait(ms(1));
        bank.send_until(pay(&[(d, -100), (b, 0), (c, 100)]), Some(bank.world.now() + ms(20)));
        bank.wait(ms(3));
        let spending = bank.send(pay(&[(c, -30), (other, 30)]));
        bank.wait(ms(22));
        bank.raise_floor();
        assert_eq!(bank.outcome(spending).reason, Some(Reason::Funds));
        bank.end();
    }
}

#[test]
fn debits_that_are_always_in_flight_hold_up_no_freeze_or_chargeback() {
    for reason in [Reason::Frozen, Reason::Funds] {
        let mut bank = Bank::open();
        let [a, b, c] = bank.euros;
        bank.confirms(limit(a, 10_000));
        let (mut debits, mut stop) = (vec![], None);
        for step in 0..600 {
            // Every other one is coordinated by the payee's group.
            let owner = Some([a, b][step as usize % 2]);
            let debit =
                Transfer::of_kind(1_000 + step, owner, pay(&[(a, -1), (b, 1)]), None, "".into());
            debits.push(bank.call(Request::Transfer(debit.unwrap())));
            if step == 100 {
                stop = Some(bank.send(match reason {
                    Reason::Frozen => set(a, WalletStatus::DebitsFrozen),
                    _ => chargeback(&[(a, -20_000), (c, 20_000)]),
                }));
            }
            bank.wait(Span::from_micros(200));
        }
        assert_eq!(bank.outcome(stop.unwrap()).reason, None);
        let reasons = Vec::from_iter(debits.into_iter().map(|call| bank.outcome(call).reason));
        assert!(reasons[..80].iter().all(Option::is_none));
        assert!(reasons[120..].iter().all(|&it| it == Some(reason)), "{reasons:?}");
        bank.end();
    }
}

#[test]
fn racing_refunds_or_captures_never_exceed_their_original_when_its_leader_is_killed() {
    for step in 0..24 {
        let mut bank = Bank::open();
        let [a, b, _] = bank.euros;
        let draw = match step % 2 {
            0 => refund(bank.confirms(pay(&[(a, -70), (b, 70)])).identity, &[(a, 20), (b, -20)]),
            _ => capture(
                bank.confirms(hold(&[(a, -70), (b, 70)], ms(99_000))).identity,
                &[(a, -20), (b, 20)],
                true,
            ),
        };
        let calls = [a, a, a, a, b, b, b, b].map(|owner| bank.send_as(owner, draw.clone()));
        bank.wait(Span::from_micros(300) * step);
        bank.kill_leader(step as u32 / 2 % 2);
        let mut reasons = calls.map(|call| bank.outcome(call).reason);
        reasons.sort();
        assert_eq!(
            (&reasons[..3], &reasons[3..]),
            (&[None; 3][..], &[Some(Reason::Exceeded); 5][..])
        );
        bank.end();
    }
}

#[test]
fn nothing_found_after_the_deadline_means_never() {
    let mut bank = Bank::open();
    let ([a, b, _], deadline) = (bank.euros, bank.world.now() + ms(20));
    let transfer = bank.request(pay(&[(a, -1), (b, 1)]), Some(deadline));
    let (identity, front) = (transfer.identity, Endpoint { node: bank.leader(1), lane: 0 });
    bank.delay(1, 0, ms(60));
    let late = bank.world.ask(front, Request::Transfer(transfer)).unwrap();
    bank.wait(ms(25));
    let found = bank.ask(Request::Find(identity));
    assert!(
        matches!(found, Reply::Find { timestamp, found: Found::Nothing } if timestamp >= deadline)
    );
    assert_eq!(bank.outcome(late).reason, Some(Reason::Deadline));
    bank.end();
}

/// Group 2 is out of reach, so the first capture stays undecided through the failover.
#[test]
fn a_successor_lets_no_second_draw_in_beside_one_that_it_has_inherited() {
    for owners in [[0, 0], [0, 1], [1, 0], [1, 1]] {
        let mut bank = Bank::open();
        let [a, b, c] = bank.euros;
        let held = bank.confirms(hold(&[(a, -70), (b, 70)], ms(99_000))).identity;
        bank.hold_up_votes_of(2, ms(1_000));
        let first =
            bank.send_as(bank.euros[owners[0]], capture(held, &[(a, -50), (b, 49), (c, 1)], true));
        bank.wait(ms(40));
        bank.kill_leader(0);
        let second = bank.send_as(bank.euros[owners[1]], capture(held, &[(a, -50), (b, 50)], true));
        let reasons = BTreeSet::from([first, second].map(|call| bank.outcome(call).reason));
        assert_eq!(reasons, [None, Some(Reason::Exceeded)].into());
        bank.end();
    }
}

#[test]
fn a_successor_spends_no_money_that_an_inherited_hold_has_claimed() {
    let mut bank = Bank::open();
    let [a, b, c] = bank.euros;
    bank.hold_up_votes_of(2, ms(1_000));
    let held = bank.send(hold(&[(a, -70), (c, 70)], ms(99_000)));
    bank.wait(ms(10));
    bank.kill_leader(0);
    let paid = bank.send(pay(&[(a, -70), (b, 70)]));
    assert_eq!([held, paid].map(|call| bank.outcome(call).reason), [None, Some(Reason::Funds)]);
    bank.end();
}

#[test]
fn a_debit_is_not_declined_for_money_that_an_undecided_void_will_free() {
    let mut bank = Bank::open();
    let [a, b, c] = bank.euros;
    let held = bank.confirms(hold(&[(a, -100), (b, -1), (c, 101)], ms(99_000))).identity;
    bank.delay(0, 1, ms(40));
    bank.send(Kind::Void { hold: held });
    bank.wait(ms(3));
    bank.confirms(pay(&[(a, -100), (c, 100)]));
    bank.end();
}

/// Under the new limit, the wallet would have been short at a moment when the old one still covered the debit.
#[test]
fn a_debit_is_not_declined_in_a_past_that_had_a_higher_limit() {
    let mut bank = Bank::open();
    let ([a, b, _], other) = (bank.euros, bank.more_euros[0]);
    bank.confirms(limit(a, 150));
    let debit = bank.request(pay(&[(a, -110), (other, 110)]), None);
    let front = Endpoint { node: bank.leader(2), lane: 0 };
    bank.delay(2, 0, ms(60));
    let late = bank.world.ask(front, Request::Transfer(debit)).unwrap();
    // A debit that has to wait makes the leader keep the wallet's lows.
    bank.delay(0, 1, ms(10));
    bank.send(pay(&[(a, -100), (b, 100)]));
    bank.wait(ms(3));
    bank.declines(pay(&[(a, -200), (other, 200)]), Reason::Funds);
    bank.confirms(pay(&[(a, 150), (other, -100), (b, -50)]));
    bank.confirms(limit(a, 0));
    bank.delay(0, 1, ms(60));
    bank.send(pay(&[(a, -100), (b, 100)]));
    assert_eq!(bank.outcome(late).reason, Some(Reason::Funds));
    assert_eq!(bank.count("past_declines"), 0);
    bank.end();
}

#[test]
fn a_capture_of_the_rest_is_not_declined_for_a_wallet_that_has_nothing_left_in_the_hold() {
    for step in 1..12 {
        let mut bank = Bank::open();
        let (payer, other_payer, shop) = (bank.euros[0], bank.more_euros[1], bank.euros[1]);
        let changes = [(payer, -5), (other_payer, -5), (shop, 10)];
        let call = bank.send_as(payer, hold(&changes, ms(60_000)));
        bank.outcome(call);
        let held = Identity { owner: payer, id: bank.ids };
        // It may not have an owner in another group, where the delay below would outdate its plan.
        let owned =
            |by| Transfer::of_kind(99, Some(by), capture(held, &[], false), None, "".into());
        let rest = bank.call(Request::Transfer(owned(shop).or(owned(payer)).unwrap()));
        bank.wait(Span::from_micros(100) * step);
        let cut = Cut { from: vec![8], to: vec![bank.leader(1)], delays: true };
        bank.world.inject(Fault::Cut { cut, length: ms(60) });
        let part = capture(held, &[(other_payer, -5), (shop, 5)], true);
        for kind in [part, set(other_payer, WalletStatus::Frozen)] {
            let request = Request::Transfer(bank.request(kind, None));
            let call = bank.world.ask(Endpoint { node: 0, lane: 0 }, request).unwrap();
            bank.outcome(call);
        }
        assert_eq!(bank.outcome(rest).reason, None, "at step {step}");
    }
}

/// A debit that has long waited behind others may be declined as of a moment when its wallet was short.
#[test]
fn a_chargeback_that_queues_at_a_wallet_that_was_empty_is_not_declined() {
    let mut bank = Bank::open();
    let ([wallet, _, remote], neighbour) = (bank.euros, bank.more_euros[0]);
    let sharding = bank.world.topology().sharding;
    let mut unused = (1_000..).filter(|&it| sharding.group_of(it) == 0);
    let [payer, payee] = [(); 2].map(|()| unused.next().unwrap());
    let terms = Terms { currency: EUR, opening_balance: 100, overdraft_limit: 0 };
    bank.ask(Request::Open { terms, wallets: vec![payer, payee] });
    let (leader, front) = (bank.leader(0), bank.leader(1));
    let send_by = |bank: &mut Bank, node, kind| {
        let request = Request::Transfer(bank.request(kind, None));
        let call = bank.world.ask(Endpoint { node, lane: 0 }, request).unwrap();
        bank.wait(ms(8));
        call
    };

    // A credit cannot be decided. The next transfer moves the log's time on, so nothing rides on it.
    let paused = bank.world.topology().placement[2].wanted.to_vec();
    for node in paused {
        bank.world.inject(Fault::Pause { node, length: ms(1_000) });
    }
    send_by(&mut bank, leader, pay(&[(payer, -51), (payee, 50), (remote, 1)]));
    bank.wait(ms(40));
    send_by(&mut bank, leader, pay(&[(payer, -1), (neighbour, 1)]));
    // This waits for that credit, and so heads the wallet's queue.
    send_by(&mut bank, leader, pay(&[(payee, -120), (wallet, -1), (payer, 121)]));

    // The chargeback is stamped, but comes only after the wallet has been emptied and filled.
    let cut = meridian_sim::Cut { from: vec![front], to: vec![leader], delays: true };
    bank.world.inject(Fault::Cut { cut, length: ms(160) });
    let call = send_by(&mut bank, front, chargeback(&[(wallet, -60), (neighbour, 60)]));
    for change in [-99, 99].into_iter().chain([-1; 16]) {
        send_by(&mut bank, leader, pay(&[(wallet, change), (neighbour, -change)]));
    }
    assert_eq!(bank.outcome(call).reason, None);
}

/// Both freezes wait for one undecided payment, so each was planned before the other committed.
#[test]
fn freezes_of_both_sides_that_wait_together_add_up_and_their_resends_change_nothing() {
    let mut bank = Bank::open();
    let [payer, wallet, _] = bank.euros;
    bank.hold_up_votes_of(1, ms(100));
    bank.send_as(payer, pay(&[(wallet, -1), (payer, 1)]));
    bank.send(pay(&[(payer, -1), (wallet, 1)]));
    bank.wait(ms(20));
    let freeze = |side| Kind::Amend { wallet, amendment: Amendment::Freeze(side) };
    let sides = [WalletStatus::DebitsFrozen, WalletStatus::CreditsFrozen];
    let calls = sides.map(|side| bank.send(freeze(side)));
    let outcomes = calls.map(|call| bank.outcome(call));
    for legs in [[(wallet, -1), (payer, 1)], [(payer, -1), (wallet, 1)]] {
        let call = bank.send(pay(&legs));
        assert_eq!(bank.outcome(call).reason, Some(Reason::Frozen), "a freeze was lifted");
    }
    bank.confirms(set(wallet, WalletStatus::Open));
    let resends = calls.map(|call| bank.ask(bank.world.calls()[call].request.clone()));
    assert_eq!(resends, outcomes.map(Reply::Transfer));
    bank.confirms(pay(&[(wallet, -1), (payer, 1)]));
}
