//! The debits and changes of terms that wait for one wallet, by age and by amount.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use meridian_time::{Monotonic, Timestamp};

use super::operations::Override;
use super::{Age, Waiter};

/// A waiter's place in the order of age.
pub type Turn = (Age, Waiter);

#[derive(Clone, Copy)]
pub struct Queued {
    pub came: Monotonic,
    /// Its request's stamp, and what it would take from this wallet.
    pub stamp: Timestamp,
    pub amount: i128,
    pub overrides: Option<Override>,
    pub may_ride: bool,
    pub is_watched: bool,
}

#[derive(Default)]
pub struct Queue {
    /// The ordinary debits.
    by_age: BTreeMap<Turn, Queued>,
    by_amount: BTreeSet<(i128, Turn)>,
    /// Changes of terms and privileged debits. They wait for no money, and so have no part in a drain.
    overriding: BTreeMap<Turn, Queued>,
    pub watched: usize,
}

impl Queue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_age.is_empty() && !self.has_overrides()
    }

    pub fn insert(&mut self, turn: Turn, queued: Queued) {
        if queued.overrides.is_some() {
            self.overriding.insert(turn, queued);
        } else {
            self.by_age.insert(turn, queued);
            self.by_amount.insert((queued.amount, turn));
        }
        self.watched += usize::from(queued.is_watched);
    }

    pub fn remove(&mut self, turn: Turn) {
        let queued = self.by_age.remove(&turn).or_else(|| self.overriding.remove(&turn));
        let queued = queued.expect("it was parked");
        self.by_amount.remove(&(queued.amount, turn));
        self.watched -= usize::from(queued.is_watched);
    }

    #[inline]
    pub fn has_overrides(&self) -> bool {
        !self.overriding.is_empty()
    }

    pub fn overrides(&self) -> impl Iterator<Item = (Turn, Override)> {
        self.overriding.iter().filter_map(|(&turn, queued)| Some((turn, queued.overrides?)))
    }

    pub fn all(&self) -> impl Iterator<Item = (Turn, &Queued)> {
        self.overriding.iter().map(|(&turn, queued)| (turn, queued)).chain(self.oldest_first())
    }

    /// Of the ordinary debits, as is all that follows.
    pub fn oldest_first(&self) -> impl Iterator<Item = (Turn, &Queued)> {
        self.by_age.iter().map(|(&turn, queued)| (turn, queued))
    }

    #[inline]
    pub fn has_older_than(&self, age: Age) -> bool {
        self.by_age.first_key_value().is_some_and(|(first, _)| first.0 < age)
    }

    /// The oldest behind `after` that `sure` money covers, with `spare` credits if it may ride.
    pub fn next_within(&self, sure: i128, spare: i128, after: Option<Turn>) -> Option<Turn> {
        self.by_amount.first().filter(|least| least.0 <= sure + spare)?;
        let mut rest = self.by_age.range((after.map_or(Unbounded, Excluded), Unbounded));
        let is_covered = |it: &Queued| it.amount <= sure + if it.may_ride { spare } else { 0 };
        rest.find(|(_, queued)| is_covered(queued)).map(|(&turn, _)| turn)
    }

    pub fn largest(&self) -> i128 {
        self.by_amount.last().map_or(0, |it| it.0)
    }

    pub fn wanting_more_than(&self, amount: i128) -> impl Iterator<Item = Turn> {
        self.by_amount.iter().rev().take_while(move |it| it.0 > amount).map(|it| it.1)
    }
}
