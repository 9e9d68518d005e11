//! Whether a balance can take a change, while other changes to it are undecided.
//!
//! A leader asks before it prepares a leg, with the sums of what is still undecided, and every
//! replica asks again as it posts, when nothing is. What to do about [`Fit::Undecided`] is
//! scheduling, and belongs to the engine's escrow.

use meridian_model::WalletState;

/// A credit is small if so many like it would fit in its wallet.
pub const SMALL_CREDITS: i128 = 1 << 20;

/// The sums of the legs that are prepared on a wallet, and may yet commit or abort.
#[derive(Clone, Copy, Debug, Default)]
pub struct Undecided {
    /// Less what they have drawn from `credits`, since that is paid only if it has come in.
    pub debits: i128,
    pub credits: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// It can be posted however the undecided legs end.
    Fits,
    /// It cannot be paid however they end.
    Short,
    /// That depends on how they end. At worst the wallet would lack this much.
    Undecided { lacking: i128 },
    /// The balance would pass the greatest there is, however they end.
    Overflows,
    /// It would pass it only if they end in some ways.
    MayOverflow,
}

/// A balance, its limit, and what is undecided on it.
#[derive(Clone, Copy, Debug)]
pub struct Funds {
    balance: i128,
    lowest_balance: i128,
    undecided: Undecided,
}

impl Funds {
    /// No debit may take the balance below `lowest_balance`.
    #[inline(always)]
    fn new(balance: i64, lowest_balance: i128, undecided: Undecided) -> Self {
        Self { balance: balance.into(), lowest_balance, undecided }
    }

    /// Held money cannot be spent.
    #[inline(always)]
    pub fn of(wallet: WalletState, undecided: Undecided) -> Self {
        let lowest_balance = i128::from(wallet.held) - i128::from(wallet.overdraft_limit);
        Self::new(wallet.posted, lowest_balance, undecided)
    }

    /// For a privileged debit. It leaves room for captures, and a balance whose negation fits too.
    pub fn unlimited(wallet: WalletState, undecided: Undecided) -> Self {
        Self::of(WalletState { overdraft_limit: i64::MAX, ..wallet }, undecided)
    }

    /// As after a chargeback, or once the limit has been lowered.
    pub fn is_beyond_limit(self) -> bool {
        self.balance < self.lowest_balance
    }

    /// What it can pay if all the undecided debits commit, and none of the credits.
    #[inline(always)]
    pub fn least(self) -> i128 {
        self.balance - self.lowest_balance - self.undecided.debits
    }

    /// What it can pay if it goes the other way.
    #[inline(always)]
    pub fn most(self) -> i128 {
        self.balance - self.lowest_balance + self.undecided.credits
    }

    /// The least balance that pays `amount`. It may be asked about the past only as far back as
    /// the lowest balance was no lower.
    pub fn balance_needed_for(self, amount: i128) -> i128 {
        self.lowest_balance + amount
    }

    #[inline(always)]
    fn room(self) -> i128 {
        i128::from(i64::MAX) - self.balance
    }

    /// Whether a credit takes so much of the wallet's room that, while undecided, it could keep others out.
    #[inline(always)]
    pub fn is_large(self, change: i64) -> bool {
        i128::from(change) * SMALL_CREDITS > self.room()
    }

    /// Whether a large credit would join another, and leave less than the small ones may need. Payers
    /// can be seen to hold the same money many times, so together they could fill any wallet.
    #[inline(always)]
    pub fn crowds_out_small(self, change: i64) -> bool {
        let credits = self.undecided.credits;
        self.is_large(change)
            && 8 * credits > self.room()
            && 8 * (credits + i128::from(change)) > 7 * self.room()
    }

    #[inline(always)]
    pub fn fit(self, change: i64) -> Fit {
        let change = i128::from(change);
        if change >= 0 {
            if change == 0 || change <= self.room() - self.undecided.credits {
                Fit::Fits
            } else if change > self.room() + self.undecided.debits {
                Fit::Overflows
            } else {
                Fit::MayOverflow
            }
        } else if -change <= self.least() {
            Fit::Fits
        } else if -change > self.most() {
            Fit::Short
        } else {
            Fit::Undecided { lacking: -change - self.least() }
        }
    }
}

/// A short cut for when nothing is undecided. If it says no, ask [`Funds::fit`]. A wallet's terms
/// are in another cache line than its balance, and most postings need not read them.
#[inline(always)]
pub fn fits_any_terms(balance: i64, change: i64) -> bool {
    balance.checked_add(change).is_some_and(|after| after >= 0)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[derive(Clone, Copy)]
    struct Account {
        balance: i64,
        lowest_balance: i128,
    }

    /// The twin: the rule for one posting, as the API states it.
    fn posted(account: Account, balance: i128, change: i64) -> Fit {
        let after = balance + i128::from(change);
        if change < 0 && after < account.lowest_balance {
            Fit::Short
        } else if change > 0 && after > i64::MAX.into() {
            Fit::Overflows
        } else {
            Fit::Fits
        }
    }

    /// The balance after each choice of the legs that commit.
    fn endings(account: Account, legs: &[i64]) -> Vec<i128> {
        legs.iter().fold(vec![account.balance.into()], |endings, &leg| {
            endings.into_iter().flat_map(|it| [it, it + i128::from(leg)]).collect()
        })
    }

    fn sums(legs: &[i64]) -> Undecided {
        let sum =
            |sign: i128| legs.iter().map(|&leg| (i128::from(leg) * sign).max(0)).sum::<i128>();
        Undecided { debits: sum(-1), credits: sum(1) }
    }

    /// Mostly small, so that the edges are met exactly, and otherwise near an end of the range.
    fn amount(random: &mut SmallRng) -> i64 {
        match random.random_range(0..12) {
            0 => i64::MAX - random.random_range(0..6),
            1 => i64::MIN + random.random_range(0..6),
            _ => random.random_range(-6..=6),
        }
    }

    fn account(random: &mut SmallRng) -> Account {
        Account { lowest_balance: -i128::from(amount(random).max(0)), balance: amount(random) }
    }

    #[test]
    fn a_change_fits_as_trying_every_ending_says() {
        let (random, mut met) = (&mut SmallRng::seed_from_u64(1), rustc_hash::FxHashSet::default());
        for _ in 0..200_000 {
            let (account, change) = (account(random), amount(random));
            let legs: Vec<_> = (0..random.random_range(0..5)).map(|_| amount(random)).collect();
            let endings = endings(account, &legs);
            let count =
                |fit| endings.iter().filter(|&&it| posted(account, it, change) == fit).count();
            let funds = Funds::new(account.balance, account.lowest_balance, sums(&legs));
            let fit = funds.fit(change);
            met.insert(std::mem::discriminant(&fit));
            match fit {
                Fit::Fits | Fit::Short | Fit::Overflows => assert_eq!(count(fit), endings.len()),
                Fit::MayOverflow => assert!(count(Fit::Fits) > 0 && count(Fit::Overflows) > 0),
                Fit::Undecided { lacking } => {
                    assert!(count(Fit::Fits) > 0 && count(Fit::Short) > 0);
                    let worst = endings.iter().min().unwrap();
                    let with = |more: i128| posted(account, worst + more, change);
                    assert_eq!([lacking - 1, lacking].map(with), [Fit::Short, Fit::Fits]);
                }
            }
            if change < 0 {
                let needed = funds.balance_needed_for(-i128::from(change));
                let with = |balance| posted(account, balance, change);
                assert_eq!([needed - 1, needed].map(with), [Fit::Short, Fit::Fits]);
            }
            if fits_any_terms(account.balance, change) {
                assert_eq!(posted(account, account.balance.into(), change), Fit::Fits);
            }
        }
        assert_eq!(met.len(), 5, "each answer came up");
    }
}
