//! Holds that replace others, holds for zero, and captures with tips.

use meridian_sim::Loss;

use super::*;

const HOUR: Span = Span::from_secs(3_600);

impl Bank {
    #[track_caller]
    fn confirms_as(&mut self, owner: WalletId, kind: Kind) -> Identity {
        let call = self.send_as(owner, kind);
        assert_eq!(self.outcome(call).reason, None);
        Identity { owner, id: self.ids }
    }
}

#[test]
fn only_what_a_replacement_or_a_tip_adds_needs_funds_and_counts_against_a_limit() {
    for (owner, reason) in
        [0, 1].into_iter().flat_map(|it| [(it, Reason::Funds), (it, Reason::Limit)])
    {
        let mut bank = Bank::open();
        let [a, b, c] = bank.euros;
        if reason == Reason::Limit {
            let amendment = Amendment::DebitLimit(Some(DebitLimit { amount: 100, window: HOUR }));
            bank.confirms(limit(a, 1_000));
            bank.confirms(Kind::Amend { wallet: a, amendment });
        }
        let first = bank.confirms_as(bank.euros[owner], hold(&[(a, -70), (b, 70)], HOUR));
        bank.confirms(capture(first, &[(a, -10), (b, 10)], true));
        bank.declines(replace(first, &[(a, -91), (b, 91)], HOUR), reason);
        let second = bank.confirms(replace(first, &[(a, -90), (b, 90)], HOUR));
        assert_eq!(bank.holds_at(a, second.timestamp - Span::NANOSECOND), [(first, 60)]);
        assert_eq!(bank.holds_at(a, second.timestamp), [(second.identity, 90)]);
        bank.declines(capture(first, &[], false), Reason::Settled);
        bank.declines(replace(first, &[(a, -1), (b, 1)], HOUR), Reason::Settled);
        let third = bank.confirms(replace(second.identity, &[(a, -80), (b, 80)], HOUR)).identity;
        bank.declines(tip(third, &[(a, -91), (b, 91)]), reason);
        bank.confirms(tip(third, &[(a, -90), (b, 80), (c, 10)]));
        assert_eq!(bank.posted_and_held(a), (0, 0));
        bank.end();
    }
}

#[test]
fn a_hold_is_extended_without_funds_but_not_once_it_has_expired_or_its_payer_is_frozen() {
    let mut bank = Bank::open();
    let [a, b, c] = bank.euros;
    let changes = [(a, -100), (b, 100)];
    let first = bank.confirms(hold(&changes, ms(300))).identity;
    bank.confirms(chargeback(&[(a, -50), (c, 50)]));
    let second = bank.confirms(replace(first, &changes, ms(1_000))).identity;
    bank.wait(ms(500));
    assert_eq!(bank.posted_and_held(a), (50, 100));
    bank.rejects(replace(second, &[(a, 1), (b, -1)], HOUR), Invalid::LegNotAllowed { wallet: a });
    bank.confirms(set(a, WalletStatus::DebitsFrozen));
    bank.declines(replace(second, &changes, HOUR), Reason::Frozen);
    bank.confirms(set(a, WalletStatus::Open));
    bank.wait(ms(600));
    bank.declines(replace(second, &changes, HOUR), Reason::Expired);
    assert_eq!(bank.posted_and_held(a), (50, 0));
    bank.end();
}

#[test]
fn a_hold_for_zero_shows_that_its_owner_may_pay() {
    let mut bank = Bank::open();
    let [a, b, c] = bank.euros;
    bank.confirms(set(c, WalletStatus::DebitsFrozen));
    let refused = bank.send_as(c, hold(&[(c, 0), (b, 0)], HOUR));
    assert_eq!(bank.outcome(refused).reason, Some(Reason::Frozen));
    let [one, two, three] = [(); 3].map(|()| bank.confirms_as(a, hold(&[(a, 0), (c, 0)], HOUR)));
    bank.declines(capture(one, &[], false), Reason::Exceeded);
    bank.rejects(tip(one, &[(a, 0), (b, -5), (c, 5)]), Invalid::LegNotAllowed { wallet: b });
    bank.confirms(tip(one, &[(a, -5), (c, 5)]));
    bank.declines(tip(one, &[(a, -5), (c, 5)]), Reason::Settled);
    bank.confirms(replace(two, &[(a, -7), (c, 7)], HOUR));
    bank.confirms(Kind::Void { hold: three });
    assert_eq!(bank.posted_and_held(a), (95, 7));
    bank.end();
}

/// The payee's group is slow, so the extension or tip is undecided while the hold expires and a debit wants its money.
#[test]
fn money_that_may_stay_held_is_not_spent_when_its_hold_expires() {
    let (mut extended, mut spent) = (0, 0);
    for (lead, is_tip) in (0..8).flat_map(|it| [(it * 10, false), (it * 10, true)]) {
        let mut bank = Bank::open();
        let [a, b, c] = bank.euros;
        let placed = bank.confirms(hold(&[(a, -90), (b, 90)], ms(300)));
        bank.slow_down(1, ms(20));
        bank.wait(placed.timestamp + ms(298 - lead) - bank.world.now());
        let changes = [(a, -95), (b, 95)];
        let step = bank.send(if is_tip {
            tip(placed.identity, &changes)
        } else {
            replace(placed.identity, &changes, HOUR)
        });
        bank.wait(ms(lead + 4));
        let debit = bank.send(pay(&[(a, -50), (c, 50)]));
        let [step, debit] = [step, debit].map(|it| bank.outcome(it).reason.is_none());
        assert_ne!(step, debit);
        (extended, spent) = (extended + u32::from(step), spent + u32::from(debit));
        bank.end();
    }
    assert!(extended > 0 && spent > 0, "{extended} and {spent}");
}

#[test]
fn of_racing_replacements_captures_and_voids_one_wins_and_its_hold_can_be_captured_at_once() {
    for (killed, after) in [(None, 0), (Some(0), 1), (Some(1), 1), (Some(0), 3), (Some(1), 3)] {
        let mut bank = Bank::open();
        let [a, b, _] = bank.euros;
        let first = bank.confirms_as(b, hold(&[(a, -40), (b, 40)], HOUR));
        let changes = [(a, -60), (b, 60)];
        let mut calls = Vec::from([(); 3].map(|()| bank.send(replace(first, &changes, HOUR))));
        let newest = bank.ids;
        bank.wait(Span::from_micros(300));
        calls.extend([bank.send(tip(first, &changes)), bank.send(Kind::Void { hold: first })]);
        bank.wait(ms(after));
        if let Some(group) = killed {
            bank.world.inject(Fault::Kill {
                node: bank.leader(group),
                loss: Loss::Unsynced,
                length: ms(2_000),
            });
        }
        let won = Vec::from_iter((0..5).filter(|&it| bank.outcome(calls[it]).reason.is_none()));
        assert_eq!(won.len(), 1);
        if won[0] < 3 {
            bank.confirms(capture(
                Identity { owner: b, id: newest - 2 + won[0] as u128 },
                &[],
                false,
            ));
        }
        assert_eq!(bank.posted_and_held(a), (if won[0] == 4 { 100 } else { 40 }, 0));
        bank.end();
    }
}
