//! Caps on balances and limits on debits. The oracle judges every outcome of these at its timestamp.

use meridian_sim::Loss;

use super::*;

const HOUR: Span = Span::from_secs(3_600);

pub fn cap(wallet: WalletId, cap: Option<i64>) -> Kind {
    Kind::Amend { wallet, amendment: Amendment::MaxBalance(cap) }
}

pub fn debit_limit(wallet: WalletId, amount: i64, window: Span) -> Kind {
    Kind::Amend { wallet, amendment: Amendment::DebitLimit(Some(DebitLimit { amount, window })) }
}

impl Bank {
    /// All the others must be declined for this reason.
    pub fn confirmed_among(&mut self, calls: &[CallId], reason: Reason) -> usize {
        let reasons = Vec::from_iter(calls.iter().map(|&it| self.outcome(it).reason));
        assert!(reasons.iter().all(|it| it.is_none_or(|it| it == reason)), "{reasons:?}");
        reasons.iter().filter(|it| it.is_none()).count()
    }
}

#[test]
fn a_cap_declines_the_credits_that_pass_it_but_no_privileged_one() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    let set = bank.confirms(cap(b, Some(110))).timestamp;
    bank.declines(pay(&[(a, -11), (b, 11)]), Reason::Cap);
    let held = bank.confirms(hold(&[(a, -20), (b, 20)], HOUR)).identity;
    bank.declines(capture(held, &[], false), Reason::Cap);
    bank.confirms(capture(held, &[(a, -10), (b, 10)], false));
    bank.confirms(chargeback(&[(a, -5), (b, 5)]));
    bank.confirms(pay(&[(b, -1), (a, 1)]));
    bank.declines(pay(&[(a, -1), (b, 1)]), Reason::Cap);
    bank.confirms(cap(b, None));
    bank.confirms(pay(&[(a, -1), (b, 1)]));
    let caps = [set - Span::NANOSECOND, set].map(|at| bank.state_at(b, at).limits.max_balance);
    assert_eq!(caps, [None, Some(110)]);
    bank.end();
}

#[test]
fn a_limit_counts_earlier_debits_and_held_money_until_they_leave_its_window() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    bank.confirms(pay(&[(a, -10), (b, 10)]));
    bank.wait(ms(1_000));
    bank.confirms(debit_limit(a, 30, ms(2_000)));
    let held = bank.confirms(hold(&[(a, -15), (b, 15)], HOUR)).identity;
    bank.confirms(pay(&[(b, -50), (a, 50)]));
    bank.declines(pay(&[(a, -6), (b, 6)]), Reason::Limit);
    bank.declines(hold(&[(a, -6), (b, 6)], HOUR), Reason::Limit);
    bank.confirms(pay(&[(a, -5), (b, 5)]));
    bank.confirms(capture(held, &[(a, -12), (b, 12)], false));
    bank.confirms(chargeback(&[(a, -4), (b, 4)]));
    bank.declines(pay(&[(a, -1), (b, 1)]), Reason::Limit);
    bank.wait(ms(1_000));
    bank.declines(pay(&[(a, -10), (b, 10)]), Reason::Limit);
    bank.confirms(pay(&[(a, -9), (b, 9)]));
    bank.confirms(Kind::Amend { wallet: a, amendment: Amendment::DebitLimit(None) });
    bank.confirms(pay(&[(a, -40), (b, 40)]));
    bank.end();
}

#[test]
fn racing_debits_and_credits_use_up_exactly_their_limits_when_the_leader_is_killed() {
    for kill_after in [None, Some(1), Some(3), Some(6)] {
        let mut bank = Bank::open();
        let ([a, b, c], [capped, ..]) = (bank.euros, bank.more_euros);
        bank.confirms(debit_limit(a, 37, HOUR));
        bank.confirms(cap(capped, Some(137)));
        let (mut debits, mut credits) = (vec![], vec![]);
        for turn in 0..60 {
            let other = [b, c][turn % 2];
            debits.push(bank.send_as([a, other][turn / 2 % 2], pay(&[(a, -1), (other, 1)])));
            credits.push(
                bank.send_as([capped, other][turn / 2 % 2], pay(&[(other, -1), (capped, 1)])),
            );
        }
        if let Some(millis) = kill_after {
            bank.wait(ms(millis));
            bank.world.inject(Fault::Kill {
                node: bank.leader(0),
                loss: Loss::Unsynced,
                length: ms(2_000),
            });
        }
        assert_eq!(bank.confirmed_among(&debits, Reason::Limit), 37);
        assert_eq!(bank.confirmed_among(&credits, Reason::Cap), 37);
        bank.end();
    }
}

#[test]
fn a_claim_that_is_aborted_causes_no_decline() {
    let mut bank = Bank::open();
    let [a, b, c] = bank.euros;
    bank.confirms(debit_limit(a, 10, HOUR));
    bank.confirms(cap(a, Some(110)));
    bank.confirms(set(b, WalletStatus::Frozen));
    bank.slow_down(1, ms(25));
    for change in [10, -10] {
        let doomed = bank.send_as(a, pay(&[(a, change), (b, -change)]));
        bank.wait(ms(10));
        assert_eq!(bank.world.calls()[doomed].reply(), None);
        bank.confirms(pay(&[(a, change), (c, -change)]));
        assert!(bank.outcome(doomed).reason.is_some());
    }
    bank.end();
}

#[test]
fn full_wallets_that_pay_each_other_are_both_decided() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    [a, b].into_iter().for_each(|wallet| _ = bank.confirms(cap(wallet, Some(100))));
    let began = bank.world.now();
    let calls = [(a, b), (b, a)].map(|(from, to)| bank.send(pay(&[(from, -5), (to, 5)])));
    assert_eq!(bank.confirmed_among(&calls, Reason::Cap), 0);
    assert!(bank.world.now() - began < ms(200));
    bank.end();
}

/// Small payments in and out of a wallet are always undecided, and so is whether a large credit fits.
#[test]
fn a_credit_near_the_cap_of_a_busy_wallet_is_decided_while_it_stays_busy() {
    for (owner, is_privileged) in [(0, false), (2, false), (2, true)] {
        let mut bank = Bank::open();
        let [a, b, c] = bank.euros;
        bank.confirms(cap(a, Some(150)));
        bank.slow_down(1, ms(5));
        let mut large = None;
        for step in 0..600 {
            [1, -1].into_iter().for_each(|it| _ = bank.send_as(a, pay(&[(a, it), (b, -it)])));
            let kind = if is_privileged { chargeback } else { pay }(&[(c, -50), (a, 50)]);
            large = large.or_else(|| (step == 100).then(|| bank.send_as(bank.euros[owner], kind)));
            bank.wait(ms(1));
        }
        assert!(matches!(bank.world.calls()[large.unwrap()].reply(), Some(Reply::Transfer(_))));
        bank.end();
    }
}

#[test]
fn a_new_limit_is_not_kept_waiting_by_a_stream_of_payments_and_none_passes_it() {
    for (change, reason) in [(-1, Reason::Limit), (1, Reason::Cap)] {
        let mut bank = Bank::open();
        let [a, b, _] = bank.euros;
        [a, b].into_iter().for_each(|wallet| _ = bank.confirms(limit(wallet, 10_000)));
        bank.slow_down(1, ms(25));
        let mut calls = vec![];
        for step in 0..400 {
            calls.push(bank.send_as(a, pay(&[(a, change), (b, -change)])));
            if step == 200 {
                bank.send(if change < 0 { debit_limit(a, 5, HOUR) } else { cap(a, Some(5)) });
            }
            bank.wait(ms(1));
        }
        assert_eq!(bank.confirmed_among(&calls[205..], reason), 0);
        bank.end();
    }
}

/// Its leader keeps running sums, which a successor lacks.
#[test]
fn a_busy_wallets_limit_is_exact_as_its_window_rolls_and_its_leader_changes() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    bank.confirms(limit(a, 1 << 40));
    bank.confirms(debit_limit(a, 18_000, ms(4_000)));
    let mut calls = vec![];
    for step in 0..600 {
        calls.extend([(); 50].map(|()| bank.send(pay(&[(a, -1), (b, 1)]))));
        if step == 350 {
            bank.world.inject(Fault::Kill {
                node: bank.leader(0),
                loss: Loss::Unsynced,
                length: ms(2_000),
            });
        }
        bank.wait(ms(10));
    }
    assert!((20_000..30_000).contains(&bank.confirmed_among(&calls, Reason::Limit)));
    bank.end();
}

#[test]
fn within_its_limits_a_payment_takes_no_longer_and_a_capped_wallet_keeps_to_its_sections() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    let cost = |bank: &mut Bank| {
        let (began, before) =
            (bank.world.now(), ["unpacked", "steps_aside"].map(|it| bank.count(it)));
        (0..20).for_each(|_| _ = bank.confirms(pay(&[(a, -1), (b, 1)])));
        (
            bank.world.now() - began,
            bank.count("unpacked") - before[0],
            bank.count("steps_aside") - before[1],
        )
    };
    cost(&mut bank);
    let (plain, unpacked, _) = cost(&mut bank);
    bank.confirms(cap(b, Some(1_000)));
    assert_eq!(cost(&mut bank).1, unpacked);
    bank.confirms(debit_limit(a, 1_000, HOUR));
    let (limited, _, steps_aside) = cost(&mut bank);
    assert!(steps_aside == 0 && limited * 4 < plain * 5, "{limited} against {plain}");
    bank.end();
}
