//! The debits that wait for one wallet, by age and by amount.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use meridian_time::{Monotonic, Timestamp};

use super::{Age, Waiter};

#[derive(Clone, Copy)]
pub struct Queued {
    pub came: Monotonic,
    /// Its request's stamp, and what it would take from this wallet.
    pub stamp: Timestamp,
    pub amount: i128,
    pub is_watched: bool,
}

/// A place in the order of amounts.
pub type Rank = (i128, Age, Waiter);

#[derive(Default)]
pub struct Queue {
    by_age: BTreeMap<(Age, Waiter), Queued>,
    by_amount: BTreeSet<Rank>,
    pub watched: usize,
}

impl Queue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_age.is_empty()
    }

    pub fn insert(&mut self, age: Age, waiter: Waiter, queued: Queued) {
        self.by_age.insert((age, waiter), queued);
        self.by_amount.insert((queued.amount, age, waiter));
        self.watched += usize::from(queued.is_watched);
    }

    pub fn remove(&mut self, age: Age, waiter: Waiter) {
        let queued = self.by_age.remove(&(age, waiter)).expect("it was parked");
        self.by_amount.remove(&(queued.amount, age, waiter));
        self.watched -= usize::from(queued.is_watched);
    }

    pub fn oldest_first(&self) -> impl Iterator<Item = (Age, Waiter, &Queued)> {
        self.by_age.iter().map(|(&(age, waiter), queued)| (age, waiter, queued))
    }

    #[inline]
    pub fn has_older_than(&self, age: Age) -> bool {
        self.by_age.first_key_value().is_some_and(|(first, _)| first.0 < age)
    }

    pub fn smallest_after(&self, rank: Option<Rank>) -> Option<Rank> {
        self.by_amount.range((rank.map_or(Unbounded, Excluded), Unbounded)).next().copied()
    }

    pub fn oldest_fit(&self, rank: Option<Rank>, free: i128) -> Option<Rank> {
        self.by_age.range((rank.map_or(Unbounded, |it| Excluded((it.1, it.2))), Unbounded)).find(|it| it.1.amount <= free).map(|(k, v)| (v.amount, k.0, k.1))
    }

    pub fn wanting_more_than(&self, amount: i128) -> impl Iterator<Item = Waiter> {
        self.by_amount.iter().rev().take_while(move |rank| rank.0 > amount).map(|rank| rank.2)
    }
}
