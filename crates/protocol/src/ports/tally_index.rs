//! The part of a book's tallies that a payment needs, and which therefore stays in memory: what is held of
//! each wallet, and the terms that have changed. Wallets that have neither take no room.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use meridian_model::{Amendment, WalletState, WalletStatus};
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use super::{Account, Slot, Tally, TallyKey};

/// So many reservations are looked over for each one that is added, and dropped if they have expired.
const SWEPT_PER_WRITE: usize = 4;

/// The newest amendment of each kind that a wallet has had, with its timestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amendments {
    limit: Option<(Timestamp, i64)>,
    status: Option<(Timestamp, WalletStatus)>,
}

impl Amendments {
    pub fn add(&mut self, at: Timestamp, amendment: Amendment) {
        fn keep_newest<T>(kept: &mut Option<(Timestamp, T)>, new: (Timestamp, T)) {
            if kept.as_ref().is_none_or(|kept| kept.0 < new.0) {
                *kept = Some(new);
            }
        }
        match amendment {
            Amendment::OverdraftLimit(limit) => keep_newest(&mut self.limit, (at, limit)),
            Amendment::Status(status) => keep_newest(&mut self.status, (at, status)),
        }
    }

    pub fn newest(self) -> Option<Timestamp> {
        self.limit.map(|it| it.0).max(self.status.map(|it| it.0))
    }
}

impl Account {
    #[inline(always)]
    pub fn state(self, amendments: Amendments, held: i64) -> WalletState {
        WalletState {
            currency: self.terms.currency,
            posted: self.balance,
            // Only after a write-off can a hold have been released twice.
            held: held.max(0),
            overdraft_limit: amendments.limit.map_or(self.terms.overdraft_limit, |it| it.1),
            status: amendments.status.map_or(WalletStatus::Open, |it| it.1),
        }
    }
}

#[derive(Default)]
pub struct TallyIndex {
    /// By wallet and expiry.
    reserved: BTreeMap<(Slot, Timestamp), i64>,
    /// For each wallet there: a timestamp, and the sum of its reservations that last until then. Each
    /// question moves it, so the next one costs only what has expired in between.
    held: FxHashMap<Slot, Cell<(Timestamp, i64)>>,
    amended: FxHashMap<Slot, Amendments>,
    horizon: Timestamp,
    swept: (Slot, Timestamp),
}

impl TallyIndex {
    /// How long a reservation is kept after its expiry, for reads of the recent past.
    pub const RETENTION: Span = Span::from_millis(1_000);

    /// For a book that has no commit above `newest`.
    pub fn new(newest: Timestamp) -> Self {
        Self { horizon: newest.max(Timestamp::ZERO) - Self::RETENTION, ..Self::default() }
    }

    /// It may have forgotten reservations that expired before this.
    pub fn horizon(&self) -> Timestamp {
        self.horizon
    }

    /// Takes in a tally of a checkpoint. They may come in any order.
    pub fn restore(&mut self, key: TallyKey, amount: i64) {
        match Tally::of(key) {
            Some(Tally::Expiring { expiry, slot }) => self.reserve(slot, expiry, amount),
            Some(Tally::Amended { slot, at, amendment }) => {
                self.amended.entry(slot).or_default().add(at, amendment);
            }
            _ => {}
        }
    }

    /// Takes in what a commit at `timestamp` has added.
    pub fn add(&mut self, key: TallyKey, amount: i64, timestamp: Timestamp) {
        let before = self.reserved.len();
        self.restore(key, amount);
        if self.reserved.len() > before {
            self.horizon = self.horizon.max(timestamp - Self::RETENTION);
            self.sweep();
        }
    }

    fn sweep(&mut self) {
        let next = self.reserved.range((Excluded(self.swept), Unbounded)).chain(&self.reserved);
        let next =
            next.take(SWEPT_PER_WRITE.min(self.reserved.len())).inspect(|it| self.swept = *it.0);
        let expired = next.filter(|((_, expiry), _)| *expiry < self.horizon);
        for ((slot, expiry), amount) in Vec::from_iter(expired.map(|(&key, &amount)| (key, amount)))
        {
            self.reserve(slot, expiry, amount.wrapping_neg());
        }
    }

    fn reserve(&mut self, slot: Slot, expiry: Timestamp, amount: i64) {
        let (until, held) = self.held.entry(slot).or_default().get_mut();
        *held = held.wrapping_add(if expiry >= *until { amount } else { 0 });
        let reserved = self.reserved.entry((slot, expiry)).or_default();
        *reserved = reserved.wrapping_add(amount);
        if *reserved == 0 {
            self.reserved.remove(&(slot, expiry));
            if self
                .reserved
                .range((slot, Timestamp::ZERO)..=(slot, Timestamp::MAX))
                .next()
                .is_none()
            {
                self.held.remove(&slot);
            }
        }
    }

    /// See [`Book::held`](super::Book::held).
    #[inline]
    pub fn held(&self, slot: Slot, at: Timestamp) -> i64 {
        self.held.get(&slot).map_or(0, |known| self.move_to(at, slot, known))
    }

    fn move_to(&self, at: Timestamp, slot: Slot, known: &Cell<(Timestamp, i64)>) -> i64 {
        let (until, held) = known.get();
        let between = self.reserved.range((slot, until.min(at))..(slot, until.max(at)));
        let between = between.fold(0i64, |sum, (_, &amount)| sum.wrapping_add(amount));
        known.set((
            at,
            if at < until { held.wrapping_add(between) } else { held.wrapping_sub(between) },
        ));
        known.get().1
    }

    #[inline]
    pub fn amendments(&self, slot: Slot) -> Amendments {
        self.amended.get(&slot).copied().unwrap_or_default()
    }
}

#[test]
fn the_index_agrees_with_a_plain_sum_and_forgets_what_has_expired() {
    let (mut index, mut all) = (TallyIndex::default(), Vec::<(Slot, Timestamp, i64)>::new());
    let millis = |millis: u64| Span::from_millis(millis as i64);
    for step in 0..6_000 {
        let (now, random) = (Timestamp::ZERO + millis(10 * step), meridian_model::scatter(step));
        let (slot, expiry, amount) = match all.iter().rev().nth(random as usize % 16) {
            Some(&(slot, expiry, amount)) if random % 3 == 0 => (slot, expiry, -amount),
            _ => (
                random as Slot % 5,
                now + millis((random >> 8) % 50 * 10),
                1 + (random >> 56) as i64,
            ),
        };
        all.push((slot, expiry, amount));
        index.add(Tally::Expiring { expiry, slot }.key(), amount, now);
        let (slot, at) =
            ((random >> 16) as Slot % 5, index.horizon() + millis((random >> 24) % 160 * 10));
        let live = all.iter().filter(|it| it.0 == slot && it.1 >= at);
        assert_eq!(index.held(slot, at), live.map(|it| it.2).sum::<i64>());
    }
    assert!(index.reserved.len() < 200, "{}", index.reserved.len());
}
