//! The rules of money under races, against a ledger that runs one operation at a time.

mod examples;
mod groups;
mod races;
mod serial;

use meridian_model::{Currency, Identity, WalletId};
use meridian_money::{Kind, Posting};

const EUR: Currency = Currency(*b"EUR");
const USD: Currency = Currency(*b"USD");

/// Wallets 1 to 4 hold euros, and 5 and 6 dollars. No other exists.
const WALLETS: std::ops::RangeInclusive<WalletId> = 1..=6;

fn currency_of(wallet: WalletId) -> Currency {
    if wallet <= 4 { EUR } else { USD }
}

fn legs(changes: &[(WalletId, i64)]) -> Vec<Posting<Option<Currency>>> {
    let leg = |&(wallet, change)| Posting { wallet, change, currency: Some(currency_of(wallet)) };
    changes.iter().map(leg).collect()
}

fn transfer(changes: &[(WalletId, i64)]) -> Kind {
    Kind::Transfer { legs: legs(changes), refunds: None, is_privileged: false }
}

fn refund(original: Identity, changes: &[(WalletId, i64)]) -> Kind {
    Kind::Transfer { legs: legs(changes), refunds: Some(original), is_privileged: false }
}

fn chargeback(changes: &[(WalletId, i64)]) -> Kind {
    Kind::Transfer { legs: legs(changes), refunds: None, is_privileged: true }
}

fn capture(hold: Identity, changes: &[(WalletId, i64)], keeps_rest: bool) -> Kind {
    Kind::Capture { hold, legs: legs(changes), keeps_rest }
}
