//! A debit is decided although a steady stream of other steps always leaves one undecided on its wallet.

use super::*;

const HOUR: Span = Span::from_secs(3_600);

/// A step on a hold of 1,000 between these two wallets. The last wallet is closed, and in the payee's group.
type Stream = fn(Identity, [WalletId; 2], WalletId) -> Kind;

fn of([payer, payee]: [WalletId; 2], amount: i64) -> [(WalletId, i64); 2] {
    [(payer, -amount), (payee, amount)]
}

/// The wallet may use 1,000,000, by its funds or by a limit, and has 800,000 held.
fn is_decided(stream: Stream, amount: i64, is_limit: bool, is_own: bool) -> bool {
    let mut bank = Bank::with(Shape { nodes: 9, real_store: false, ..Shape::default() });
    let ([a, b, c], [_, closed, _]) = (bank.euros, bank.more_euros);
    bank.confirms(pay(&of([closed, b], 100)));
    bank.confirms(set(closed, WalletStatus::Closed));
    bank.confirms(limit(a, if is_limit { 1 << 40 } else { 999_900 }));
    if is_limit {
        let amendment = Amendment::DebitLimit(Some(DebitLimit { amount: 1_000_000, window: HOUR }));
        bank.confirms(Kind::Amend { wallet: a, amendment });
    }
    bank.confirms(hold(&of([a, b], 650_000), HOUR));
    let holds = [(); 150].map(|()| bank.confirms(hold(&of([a, b], 1_000), HOUR)).identity);
    bank.slow_down(1, ms(3));
    let mut debit = None;
    for (tick, hold) in holds.into_iter().enumerate() {
        bank.send(stream(hold, [a, b], closed));
        if tick == 25 {
            debit = Some(bank.send_as(if is_own { a } else { c }, pay(&of([a, c], amount))));
        }
        if debit
            .is_some_and(|it| matches!(bank.world.calls()[it].reply(), Some(Reply::Transfer(_))))
        {
            bank.end();
            return true;
        }
        bank.wait(ms(4));
    }
    false
}

fn starves_nobody(stream: Stream) {
    // The first is far too much, and the second is all that is left.
    for amount in [300_000, 200_000] {
        for (is_limit, is_own) in [(true, true), (true, false), (false, true), (false, false)] {
            assert!(is_decided(stream, amount, is_limit, is_own), "{amount}, {is_limit}, {is_own}");
        }
    }
}

#[test]
fn beside_captures_that_keep_the_rest() {
    starves_nobody(|hold, pair, _| capture(hold, &of(pair, 500), true));
}

#[test]
fn beside_final_captures_of_a_part() {
    starves_nobody(|hold, pair, _| capture(hold, &of(pair, 999), false));
}

#[test]
fn beside_chargebacks() {
    starves_nobody(|_, pair, _| chargeback(&of(pair, 1)));
}

#[test]
fn beside_extensions() {
    starves_nobody(|hold, pair, _| replace(hold, &of(pair, 1_000), HOUR));
}

#[test]
fn beside_raised_holds() {
    starves_nobody(|hold, pair, _| replace(hold, &of(pair, 1_001), HOUR));
}

#[test]
fn beside_tips() {
    starves_nobody(|hold, pair, _| tip(hold, &of(pair, 1_001)));
}

/// Each is claimed, and then declined since its payee is closed.
#[test]
fn beside_chargebacks_that_are_always_undecided() {
    let stream: Stream = |_, [payer, _], closed| chargeback(&of([payer, closed], 5_000));
    assert!(is_decided(stream, 200_000, true, true), "it waits for as long as they come");
}
