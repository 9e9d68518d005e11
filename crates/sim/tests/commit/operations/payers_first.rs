//! What a transfer that cannot be paid is told does not depend on its payees, wherever its wallets lie.

use super::*;

const HOUR: Span = Span::from_secs(3_600);

/// Changes of terms in turn, each with the amount to offer then. The last offer would overflow.
fn objections(payee: WalletId) -> [(Kind, i64); 4] {
    let cap = |it| Kind::Amend { wallet: payee, amendment: Amendment::MaxBalance(it) };
    [
        (cap(Some(100)), 101),
        (cap(None), 101),
        (set(payee, WalletStatus::Frozen), 101),
        (set(payee, WalletStatus::Open), i64::MAX - 1),
    ]
}

#[test]
fn a_short_payer_is_declined_for_funds_whatever_the_payee_would_say() {
    for slow in 0..3 {
        let mut bank = Bank::open();
        let (payer, payees) = (bank.euros[0], bank.more_euros);
        for (terms, amount) in payees.into_iter().flat_map(objections) {
            let Kind::Amend { wallet: payee, .. } = terms else { unreachable!() };
            bank.confirms(terms);
            bank.slow_down(slow, ms(3));
            for owner in [payer, payee, bank.euros[1], bank.euros[2]] {
                // The owner is a second payer, which can pay, if it has no other part.
                let mut legs = vec![(payer, -amount), (payee, amount)];
                if ![payer, payee].contains(&owner) {
                    legs[1].1 += 1;
                    legs.push((owner, -1));
                }
                for kind in [pay(&legs), hold(&legs, HOUR)] {
                    let call = bank.send_as(owner, kind);
                    let Outcome { verdict, reason, .. } = bank.outcome(call);
                    let short = (Verdict::Declined { wallet: payer }, Some(Reason::Funds));
                    assert_eq!((verdict, reason), short, "{:?}", bank.world.calls()[call]);
                }
            }
        }
        bank.end();
    }
}

#[test]
fn a_payees_objection_stands_once_the_payers_can_pay() {
    let mut bank = Bank::open();
    let ([a, b, c], [payee, ..]) = (bank.euros, bank.more_euros);
    bank.confirms(set(payee, WalletStatus::CreditsFrozen));
    let legs = [(a, -1), (b, -1), (c, -1), (payee, 3)];
    for (slow, owner) in (0..3).flat_map(|slow| [a, b, c, payee].map(|owner| (slow, owner))) {
        bank.slow_down(slow, ms(3));
        for kind in [pay(&legs), hold(&legs, HOUR)] {
            let call = bank.send_as(owner, kind);
            let Outcome { verdict, reason, .. } = bank.outcome(call);
            assert_eq!(verdict, Verdict::Declined { wallet: payee });
            assert_eq!(reason, Some(Reason::Frozen));
        }
    }
    bank.end();
}

#[test]
fn a_frozen_payer_is_named_before_a_payee_that_is_frozen_too() {
    let mut bank = Bank::open();
    let (payer, payees) = (bank.euros[1], bank.more_euros);
    for wallet in payees.into_iter().chain([payer]) {
        bank.confirms(set(wallet, WalletStatus::Frozen));
    }
    for payee in payees {
        let [legs, zeros] = [1, 0].map(|it| [(payer, -it), (payee, it)]);
        for (owner, kind) in [(payer, pay(&legs)), (payee, pay(&legs)), (payer, hold(&zeros, HOUR))]
        {
            let call = bank.send_as(owner, kind);
            assert_eq!(bank.outcome(call).verdict, Verdict::Declined { wallet: payer });
        }
    }
    bank.end();
}
