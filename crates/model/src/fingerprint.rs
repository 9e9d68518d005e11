//! A digest of a snapshot that does not depend on how wallets are spread over shards or nodes.
//!
//! It is a wrapping sum with a term for each wallet, so the parts of a ledger add up in any order.
//! It is linear in the balances, so a reader of the feed can keep [`Fingerprint::posted`] without
//! keeping any balance. It finds accidents, and is no defence against forgery. Backups and auditors
//! store it, so it can never change.

use std::fmt;
use std::iter::Sum;
use std::ops::AddAssign;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Terms, WalletId, WalletLimits, scatter};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    /// Covers each wallet's id, balance, held money and terms. This is the one that is printed.
    pub all: u128,
    /// The part of it that follows from the openings and the postings alone.
    pub posted: u128,
}

/// It is odd, so no change to one wallet can leave a sum as it was.
#[inline(always)]
fn weight(wallet: WalletId) -> u128 {
    (scatter(wallet ^ 0x9e37_79b9_7f4a_7c15) | 1).into()
}

fn hash<const N: usize>(words: [u64; N]) -> u128 {
    let half = |seed| words.iter().fold(seed, |sum, &word| scatter(scatter(sum) ^ word));
    u128::from(half(1)) << 64 | u128::from(half(2))
}

impl Fingerprint {
    /// Of wallets that were opened on the same terms, each with its balance.
    #[inline]
    pub fn of_wallets(terms: Terms, wallets: impl IntoIterator<Item = (WalletId, i64)>) -> Self {
        let (mut sum, mut weights) = (Self::default(), 0u128);
        for (wallet, balance) in wallets {
            sum += Self::of_posting(wallet, balance.into());
            weights += weight(wallet);
        }
        let [a, b, c] = terms.currency.0;
        let currency = u32::from_le_bytes([a, b, c, 0]).into();
        let terms = hash([currency, terms.opening_balance as u64, terms.overdraft_limit as u64]);
        let posted = sum.posted.wrapping_add(weights.wrapping_mul(terms));
        Self { all: posted, posted }
    }

    /// What a change of the wallet's balance adds.
    #[inline(always)]
    pub fn of_posting(wallet: WalletId, change: i128) -> Self {
        let posted = weight(wallet).wrapping_mul(change as u128);
        Self { all: posted, posted }
    }

    /// What held money adds. With none held, that is nothing.
    pub fn of_held(wallet: WalletId, amount: i64) -> Self {
        let all = weight(wallet).wrapping_mul(hash([0]) | 1).wrapping_mul(amount as u128);
        Self { all, posted: 0 }
    }

    /// What a wallet adds while its limit or status is not the one that it was opened with.
    /// `status` is 0 if it is open, 1 with debits frozen, 2 if frozen, 3 if closed, and 4 with credits frozen.
    pub fn of_amended(wallet: WalletId, overdraft_limit: i64, status: u8) -> Self {
        let all = weight(wallet).wrapping_mul(hash([overdraft_limit as u64, status.into()]));
        Self { all, posted: 0 }
    }

    /// What a cap or a limit on debits adds. With neither, that is nothing.
    pub fn of_limits(wallet: WalletId, limits: WalletLimits) -> Self {
        let all = weight(wallet).wrapping_mul(hash(limits.to_words().map(i64::cast_unsigned)));
        Self { all: if limits == WalletLimits::NONE { 0 } else { all }, posted: 0 }
    }
}

impl AddAssign for Fingerprint {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        self.all = self.all.wrapping_add(other.all);
        self.posted = self.posted.wrapping_add(other.posted);
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", self.all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Currency;

    const TERMS: Terms =
        Terms { currency: Currency(*b"EUR"), opening_balance: 10, overdraft_limit: 5 };

    #[test]
    fn openings_and_postings_add_up_to_the_fingerprint_of_the_balances() {
        let history = [
            Fingerprint::of_wallets(TERMS, [(2, 10)]),
            Fingerprint::of_wallets(TERMS, [(1, 10)]),
            Fingerprint::of_posting(1, -13),
            Fingerprint::of_posting(2, 13),
        ];
        let snapshot = Fingerprint::of_wallets(TERMS, [(1, -3), (2, 23)]);
        assert_eq!(history.into_iter().sum::<Fingerprint>(), snapshot);
        assert_eq!(snapshot.to_string(), "a298b950dae2bfdb01c6ff9b546370d6", "it can never change");
    }

    #[test]
    fn every_part_of_a_snapshot_changes_its_fingerprint() {
        let of = |terms| Fingerprint::of_wallets(terms, [(1, 7), (2, 13)]);
        let with = |more| [of(TERMS), more].into_iter().sum();
        let all = [
            of(TERMS),
            of(Terms { currency: Currency(*b"USD"), ..TERMS }),
            of(Terms { opening_balance: 5, overdraft_limit: 10, ..TERMS }),
            of(Terms { overdraft_limit: 6, ..TERMS }),
            Fingerprint::of_wallets(TERMS, [(1, 13), (2, 7)]),
            with(Fingerprint::of_wallets(TERMS, [(0, 0)])),
            with(Fingerprint::of_posting(1, 1)),
            with(Fingerprint::of_held(1, 1)),
            with(Fingerprint::of_held(2, 1)),
            with(Fingerprint::of_amended(1, 5, 1)),
            with(Fingerprint::of_amended(1, 6, 0)),
        ];
        assert_eq!(std::collections::BTreeSet::from(all.map(|it| it.all)).len(), all.len());
    }
}
