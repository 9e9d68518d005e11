//! The part of a book's tallies that a payment needs, and which therefore stays in memory: what is held of
//! each wallet, and the terms that have changed. Wallets that have neither take no room.

mod checking;

use std::cell::Cell;
use std::ops::Range;

use meridian_model::{Amendment, DebitLimit, WalletLimits, WalletState, WalletStatus, scatter};
use meridian_time::{Span, Timestamp};

use super::checked::{CheckedMap, CheckedSums, Parity, map_row_bytes, sums_row_bytes};
use super::{Account, HoldSums, Slot, Tally, TallyKey, tally_digest};
use checking::PartialSums;

/// So many reservations are looked over for each one that is added, and dropped if they have expired.
const SWEPT_PER_WRITE: usize = 4;
/// So many share one search for the place to go on from.
const WRITES_PER_SWEEP: usize = 16;
/// So no table is large enough for its growth, or a check of it, to hold up a lane.
const PART_WALLETS: usize = 32_768;

/// The newest amendment of each kind that a wallet has had, with its timestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amendments {
    limit: Option<(Timestamp, i64)>,
    status: Option<(Timestamp, WalletStatus)>,
    max_balance: Option<(Timestamp, Option<i64>)>,
    debit_limit: Option<(Timestamp, Option<DebitLimit>)>,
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
            Amendment::Status(status) | Amendment::Freeze(status) => {
                keep_newest(&mut self.status, (at, status))
            }
            Amendment::MaxBalance(cap) => keep_newest(&mut self.max_balance, (at, cap)),
            Amendment::DebitLimit(limit) => keep_newest(&mut self.debit_limit, (at, limit)),
        }
    }

    fn all(self) -> impl Iterator<Item = (Timestamp, Amendment)> {
        let all = [
            self.limit.map(|(at, limit)| (at, Amendment::OverdraftLimit(limit))),
            self.status.map(|(at, status)| (at, Amendment::Status(status))),
            self.max_balance.map(|(at, cap)| (at, Amendment::MaxBalance(cap))),
            self.debit_limit.map(|(at, limit)| (at, Amendment::DebitLimit(limit))),
        ];
        all.into_iter().flatten()
    }

    fn digest(self, slot: Slot) -> u64 {
        let digest =
            |(at, amendment)| tally_digest(Tally::Amended { slot, at, amendment }.key(), 1);
        self.all().map(digest).fold(0, u64::wrapping_add)
    }

    pub fn newest(self) -> Option<Timestamp> {
        self.all().map(|it| it.0).max()
    }

    /// When its limit on debits was last set or removed.
    pub fn debit_limit_changed(self) -> Option<Timestamp> {
        self.debit_limit.map(|it| it.0)
    }

    #[inline(always)]
    fn limits(self) -> WalletLimits {
        let (max_balance, debit_limit) =
            (self.max_balance.and_then(|it| it.1), self.debit_limit.and_then(|it| it.1));
        WalletLimits { max_balance, debit_limit }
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
            limits: amendments.limits(),
        }
    }
}

/// What is held of a wallet at any timestamp of a span in which none of its reservations expires.
#[derive(Clone, Copy)]
struct Held {
    from: Timestamp,
    until: Timestamp,
    amount: i64,
}

impl Held {
    /// In place of `from`: the wallet has just one reservation, which is this amount and expires at `until`.
    const LONE: Timestamp = Timestamp::MAX;

    #[inline(always)]
    fn is_lone(self) -> bool {
        self.from == Self::LONE
    }
}

impl Parity for Held {
    #[inline]
    fn parity(self) -> i64 {
        self.from.as_nanos() ^ self.until.as_nanos() ^ self.amount
    }
}

impl Parity for Amendments {
    #[inline]
    fn parity(self) -> i64 {
        self.limit.map_or(0, |(at, limit)| at.as_nanos() ^ limit)
            ^ self.status.map_or(0, |(at, status)| at.as_nanos() ^ status as i64)
            ^ self.max_balance.map_or(0, |it| it.0.as_nanos())
            ^ self.debit_limit.map_or(0, |it| it.0.as_nanos())
            ^ self.limits().to_words().into_iter().fold(0, |sum, word| sum ^ word)
    }
}

/// The wallets of [`PART_WALLETS`] slots.
#[derive(Default)]
struct Part {
    /// By wallet and expiry. Most wallets with a hold have just one, and that is only in the next table.
    reserved: CheckedSums<(Slot, Timestamp)>,
    /// For each wallet with a reservation. A question outside the span moves it, at the cost of what expires in between.
    held: CheckedMap<Held, { PART_WALLETS / 64 }>,
    amended: CheckedMap<Amendments, { PART_WALLETS / 64 }>,
    swept: (Slot, Timestamp),
    /// No lone reservation expires before this.
    first_lone_expiry: Timestamp,
    /// How many wallets the sweeps have earned a look at since the lone ones were last gone through.
    looks_earned: usize,
    holds: usize,
    /// Of the reservations and `amended`, kept from the changes that are made to them.
    digest: u64,
    checked: Cell<PartialSums>,
}

#[derive(Default)]
pub struct TallyIndex {
    parts: Vec<Part>,
    /// New holds sweep their own parts, and all parts in turn.
    holds: usize,
    /// The part that [`Self::forget_expired`] last swept.
    swept: usize,
    bytes: u64,
    has_met_flip: Cell<bool>,
    horizon: Timestamp,
    /// See [`Book::count_holds_apart`](super::Book::count_holds_apart).
    pub apart: Option<HoldSums>,
}

impl TallyIndex {
    /// How long a reservation is kept after its expiry, for reads of the recent past.
    pub const RETENTION: Span = Span::from_millis(1_000);

    /// The most that a wallet's first change of terms adds to [`Self::bytes`].
    pub const TERMS_BYTES: u64 = map_row_bytes::<Amendments>();
    /// The same for a reservation, which may move the wallet's earlier one to the other table.
    pub const RESERVATION_BYTES: u64 = 2 * sums_row_bytes::<(Slot, Timestamp)>();

    /// The memory that it takes when its tables are at their emptiest.
    pub fn bytes(&self) -> u64 {
        self.bytes + self.apart.as_ref().map_or(0, HoldSums::bytes)
    }

    /// For a book that has no commit above `newest`.
    pub fn new(newest: Timestamp) -> Self {
        Self { horizon: newest.max(Timestamp::ZERO) - Self::RETENTION, ..Self::default() }
    }

    /// It may have forgotten reservations that expired before this.
    pub fn horizon(&self) -> Timestamp {
        self.horizon
    }

    #[inline]
    fn part(&self, slot: Slot) -> Option<&Part> {
        self.parts.get(part_of(slot))
    }

    #[inline]
    fn change_part(&mut self, number: usize, change: impl FnOnce(&mut Part)) {
        self.parts.resize_with(self.parts.len().max(number + 1), Part::default);
        let part = &mut self.parts[number];
        self.bytes -= part.bytes();
        change(part);
        self.bytes += part.bytes();
    }

    /// Takes in a tally of a checkpoint. They may come in any order.
    pub fn restore(&mut self, key: TallyKey, amount: i64) {
        match Tally::of(key) {
            Some(Tally::Expiring { expiry, slot }) => {
                self.change_part(part_of(slot), |it| it.reserve(slot, expiry, amount))
            }
            Some(Tally::Amended { slot, at, amendment }) => {
                self.change_part(part_of(slot), |it| it.amend(slot, at, amendment))
            }
            _ => {}
        }
    }

    /// Takes in what a commit at `timestamp` has added.
    pub fn add(&mut self, key: TallyKey, amount: i64, timestamp: Timestamp) {
        self.restore(key, amount);
        self.apart.iter_mut().for_each(|it| it.add(key, amount, self.horizon));
        if let (Some(Tally::Expiring { slot, .. }), 1..) = (Tally::of(key), amount) {
            let horizon = self.horizon.max(timestamp - Self::RETENTION);
            self.change_part(part_of(slot), |own| {
                own.holds += 1;
                if own.holds.is_multiple_of(WRITES_PER_SWEEP) {
                    own.sweep(horizon);
                }
            });
            self.holds += 1;
            if self.holds.is_multiple_of(WRITES_PER_SWEEP) {
                let next = self.holds / WRITES_PER_SWEEP % self.parts.len();
                self.change_part(next, |it| it.sweep(horizon));
            }
            self.apart.iter_mut().for_each(|it| it.sweep(horizon));
            self.horizon = horizon;
        }
    }

    /// See [`Book::forget_expired`](super::Book::forget_expired). New holds make room for themselves, but none
    /// comes to a group that has no room.
    pub fn forget_expired(&mut self, closed: Timestamp, looks: usize) -> usize {
        let count = self.parts.len();
        let mut later = (1..=count).map(|step| (self.swept + step) % count);
        let Some(next) = later.find(|&it| self.parts[it].held.len() > 0) else { return 0 };
        let horizon = self.horizon.max(closed - Self::RETENTION);
        let looks = looks.min(self.parts[next].reserved.len() + self.parts[next].held.len());
        for _ in 0..looks.div_ceil(SWEPT_PER_WRITE * WRITES_PER_SWEEP) {
            self.change_part(next, |it| it.sweep(horizon));
        }
        if let Some(apart) = &mut self.apart {
            (0..looks.div_ceil(SWEPT_PER_WRITE)).for_each(|_| apart.sweep(horizon));
        }
        (self.swept, self.horizon) = (next, horizon);
        looks
    }

    /// See [`Book::held`](super::Book::held).
    #[inline]
    pub fn held(&self, slot: Slot, at: Timestamp) -> i64 {
        let Some(part) = self.part(slot) else { return 0 };
        let held = part.held.get(slot);
        self.note_flips(part);
        let Some(mut held) = held else { return 0 };
        if held.is_lone() {
            return if at <= held.until { held.amount } else { 0 };
        } else if !(held.from..=held.until).contains(&at) {
            held = part.moved_to(at, slot, held);
            part.held.replace(slot, held);
            self.note_flips(part);
        }
        held.amount
    }

    /// See [`Book::has_met_flipped_bit`](super::Book::has_met_flipped_bit).
    #[inline]
    pub fn has_met_flip(&self) -> bool {
        self.has_met_flip.get() || self.apart.as_ref().is_some_and(HoldSums::has_met_flip)
    }

    /// For a part that has just been read.
    #[inline]
    fn note_flips(&self, part: &Part) {
        if part.held.has_met_flip.get()
            || part.amended.has_met_flip.get()
            || part.reserved.has_met_flip.get()
        {
            self.has_met_flip.set(true);
        }
    }

    /// See [`Book::unspendable`](super::Book::unspendable).
    #[inline]
    pub fn unspendable(&self, slot: Slot, at: Timestamp) -> i64 {
        let held = self.held(slot, at);
        let Some(apart) = &self.apart else { return held };
        apart.below_zero(slot..slot + 1, at).map(|it| it.1).fold(held, i64::saturating_sub)
    }

    /// See [`Book::overreleased`](super::Book::overreleased).
    pub fn overreleased(&self, slots: Range<Slot>, from: Timestamp) -> Vec<(Slot, Timestamp)> {
        self.apart.iter().flat_map(|it| it.below_zero(slots.clone(), from)).map(|it| it.0).collect()
    }

    #[inline]
    pub fn amendments(&self, slot: Slot) -> Amendments {
        let Some(part) = self.part(slot) else { return Amendments::default() };
        let amendments = part.amended.get(slot);
        self.note_flips(part);
        amendments.unwrap_or_default()
    }

    fn parts_of(&self, slots: Range<Slot>) -> impl Iterator<Item = &Part> {
        let parts = self.parts.iter().take((slots.end as usize).div_ceil(PART_WALLETS));
        parts.skip(slots.start as usize / PART_WALLETS)
    }
}

#[inline]
fn part_of(slot: Slot) -> usize {
    slot as usize / PART_WALLETS
}

fn reservation_digest(slot: Slot, expiry: Timestamp, amount: i64) -> u64 {
    (scatter(scatter(slot.into()) ^ expiry.as_nanos() as u64) | 1).wrapping_mul(amount as u64)
}

impl Part {
    #[inline]
    fn bytes(&self) -> u64 {
        self.reserved.bytes() + self.held.bytes() + self.amended.bytes()
    }

    fn reservations(&self, slot: Slot, from: Timestamp) -> impl Iterator<Item = (Timestamp, i64)> {
        let later = self.reserved.from((slot, from)).take_while(move |(key, _)| key.0 == slot);
        later.map(|(key, amount)| (key.1, amount))
    }

    fn amend(&mut self, slot: Slot, at: Timestamp, amendment: Amendment) {
        let mut amendments = self.amended.get(slot).unwrap_or_default();
        let before = amendments.digest(slot);
        amendments.add(at, amendment);
        self.amended.insert(slot, amendments);
        self.digest = self.digest.wrapping_sub(before).wrapping_add(amendments.digest(slot));
    }

    fn reserve(&mut self, slot: Slot, expiry: Timestamp, amount: i64) {
        self.digest = self.digest.wrapping_add(reservation_digest(slot, expiry, amount));
        let nothing = Held { from: Held::LONE, until: expiry, amount: 0 };
        let mut held = self.held.get(slot).unwrap_or(nothing);
        if held.is_lone() && held.until == expiry {
            self.first_lone_expiry = self.first_lone_expiry.min(expiry);
            return match held.amount.wrapping_add(amount) {
                0 => self.held.remove(slot),
                amount => self.held.insert(slot, Held { amount, ..held }),
            };
        } else if held.is_lone() {
            self.reserved.add((slot, held.until), held.amount);
            self.note_for_check((slot, held.until), held.amount, held.amount);
            held.from = Timestamp::ZERO;
        }
        self.note_for_check((slot, expiry), amount, if expiry >= held.from { amount } else { 0 });
        if expiry >= held.from {
            (held.until, held.amount) = (held.until.min(expiry), held.amount.wrapping_add(amount));
        }
        self.held.insert(slot, held);
        if self.reserved.add((slot, expiry), amount) == 0
            && self.reservations(slot, Timestamp::ZERO).next().is_none()
        {
            self.held.remove(slot);
        }
    }

    fn sweep(&mut self, horizon: Timestamp) {
        let next = self.reserved.after(Some(self.swept)).chain(self.reserved.after(None));
        let next = next
            .take((SWEPT_PER_WRITE * WRITES_PER_SWEEP).min(self.reserved.len()))
            .inspect(|it| self.swept = it.0);
        let expired = next.filter(|((_, expiry), _)| *expiry < horizon);
        for ((slot, expiry), amount) in Vec::from_iter(expired) {
            self.reserve(slot, expiry, amount.wrapping_neg());
        }
        self.looks_earned += SWEPT_PER_WRITE * WRITES_PER_SWEEP;
        if self.first_lone_expiry < horizon && self.looks_earned >= self.held.len() {
            self.sweep_lone(horizon);
        }
    }

    #[cold]
    fn sweep_lone(&mut self, horizon: Timestamp) {
        let lone = || self.held.iter().filter(|it| it.1.is_lone());
        let first = lone().map(|it| it.1.until).filter(|&it| it >= horizon).min();
        for (slot, held) in Vec::from_iter(lone().filter(|it| it.1.until < horizon)) {
            self.reserve(slot, held.until, held.amount.wrapping_neg());
        }
        (self.first_lone_expiry, self.looks_earned) = (first.unwrap_or(Timestamp::MAX), 0);
    }

    #[inline(never)]
    fn moved_to(&self, at: Timestamp, slot: Slot, Held { from, amount, .. }: Held) -> Held {
        let between = self.reservations(slot, from.min(at)).take_while(|it| it.0 < from.max(at));
        let changes = between.map(|(expiry, amount)| {
            let change = if at < from { amount } else { amount.wrapping_neg() };
            self.note_for_check((slot, expiry), 0, change);
            change
        });
        let until = self.reservations(slot, at).next().map_or(Timestamp::MAX, |it| it.0);
        Held {
            from: at.min(Held::LONE - Span::NANOSECOND),
            until,
            amount: changes.fold(amount, i64::wrapping_add),
        }
    }
}

#[test]
fn any_change_to_a_reservation_or_to_terms_in_memory_is_noticed() {
    const AT: Timestamp = Timestamp::from_nanos(9);
    let faults: [fn(&mut Part); 5] = [
        |part| _ = part.reserved.add((1, AT), 1),
        |part| part.held.replace(1, Held { amount: 6, ..part.held.get(1).unwrap() }),
        |part| part.held.replace(1, Held { until: Timestamp::MAX, ..part.held.get(1).unwrap() }),
        |part| part.held.remove(1),
        |part| {
            part.amended.replace(
                2,
                Amendments { status: Some((AT, WalletStatus::Open)), ..Amendments::default() },
            )
        },
    ];
    for (fault, is_lone) in faults.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut index, amendment) =
            (TallyIndex::default(), Amendment::Status(WalletStatus::Frozen));
        index.restore(Tally::Expiring { expiry: AT, slot: 1 }.key(), 5);
        if !is_lone {
            index.restore(Tally::Expiring { expiry: AT + Span::NANOSECOND, slot: 1 }.key(), 2);
        }
        index.restore(Tally::Amended { slot: 2, at: AT, amendment }.key(), 1);
        assert!(index.is_intact(0..3));
        fault(&mut index.parts[0]);
        assert!(!index.is_intact(0..3));
    }
}

#[test]
fn any_flipped_bit_of_an_amount_that_expires_is_met_before_it_frees_money() {
    let at = Timestamp::from_nanos;
    for (field, bit) in (0..3).flat_map(|field| (0..64).map(move |bit| (field, bit))) {
        let mut index = TallyIndex::default();
        for (expiry, amount) in [(5, 1_000), (9, 700)] {
            index.restore(Tally::Expiring { expiry: at(expiry), slot: 1 }.key(), amount);
        }
        assert_eq!((index.held(1, at(5)), index.has_met_flip()), (1_700, false));
        index.parts[0].reserved.spoil((1, at(5)), |(slot, expiry), amount| match field {
            0 => *slot ^= 1 << (bit % Slot::BITS),
            1 => *expiry = at(expiry.as_nanos() ^ 1 << bit),
            _ => *amount ^= 1 << bit,
        });
        index.held(1, at(10));
        assert!(index.has_met_flip(), "field {field}, bit {bit}");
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
    assert!(index.parts[0].reserved.len() < 200 && index.is_intact(0..5));
}

/// Release 0.3.0 has voided a hold of 1,000 that this book had lost, and a hold of 700 has followed.
#[cfg(test)]
fn with_a_lost_hold_voided() -> TallyIndex {
    let mut index = TallyIndex { apart: Some(HoldSums::default()), ..TallyIndex::default() };
    for (id, expiry, amount) in [(1, 5, -1_000), (2, 9, 700)] {
        let (expiry, at) = (Timestamp::from_nanos(expiry), Timestamp::ZERO);
        let hold = meridian_model::Identity { owner: 1, id };
        index.add(Tally::Hold { slot: 1, expiry, hold, at }.key(), amount, at);
        index.add(Tally::Expiring { expiry, slot: 1 }.key(), amount, at);
    }
    index
}

#[test]
fn a_hold_that_was_released_and_never_reserved_frees_no_other_holds_money() {
    let unspendable = |at| with_a_lost_hold_voided().unspendable(1, Timestamp::from_nanos(at));
    assert_eq!([0, 5, 6, 9, 10].map(unspendable), [700, 700, 700, 700, 0]);
}

#[test]
fn a_reservation_below_zero_is_listed_for_its_own_wallet_until_it_expires() {
    let (index, at) = (with_a_lost_hold_voided(), Timestamp::from_nanos);
    assert_eq!(index.overreleased(1..2, at(5)), [(1, at(5))]);
    assert_eq!(index.overreleased(0..9, at(0)), [(1, at(5))]);
    for (slots, from) in [(0..9, 6), (0..1, 0), (0..1, 6), (2..9, 0)] {
        assert_eq!(index.overreleased(slots, at(from)), []);
    }
}

#[test]
fn expired_holds_leave_memory_although_no_wallet_near_them_gets_a_new_one() {
    let (mut index, at) = (TallyIndex::default(), |secs| Timestamp::ZERO + Span::from_secs(secs));
    for (first, now) in [(0, 1), (2 * PART_WALLETS as Slot, 100)] {
        for slot in first..first + 1_000 {
            for life in 1..=1 + i64::from(slot % 2) {
                index.add(Tally::Expiring { expiry: at(now + life), slot }.key(), 5, at(now));
            }
        }
    }
    assert_eq!([0, 2].map(|part| index.parts[part].reserved.len()), [0, 1_000]);
    assert_eq!([0, 2].map(|part| index.parts[part].held.len()), [0, 1_000]);
}

#[test]
fn holds_are_counted_until_they_are_settled_or_have_expired_although_no_new_one_comes() {
    let (mut index, at) = (TallyIndex::default(), |secs| Timestamp::ZERO + Span::from_secs(secs));
    let holds = (0..9_000).map(|it| (it % 7_000 * 10, at(10 + i64::from(it / 4_500))));
    for (slot, expiry) in holds.clone() {
        let before = index.bytes();
        index.add(Tally::Expiring { expiry, slot }.key(), 5, at(1));
        assert!((1..=TallyIndex::RESERVATION_BYTES).contains(&(index.bytes() - before)));
    }
    let full = index.bytes();
    (0..99).for_each(|_| _ = index.forget_expired(at(11), 500));
    assert_eq!(index.bytes(), full);
    for (slot, expiry) in holds.take(1_000) {
        index.add(Tally::Expiring { expiry, slot }.key(), -5, at(2));
    }
    assert!(index.bytes() < full);
    (0..99).for_each(|_| _ = index.forget_expired(at(13), 500));
    assert_eq!((index.bytes(), index.is_intact(0..70_000)), (0, true));
}

#[test]
#[should_panic(expected = "a start reads a change that no longer counts")]
fn known_bug_every_start_reads_all_changes_of_terms() {
    let limit = |nanos| Tally::Amended {
        slot: 1,
        at: Timestamp::from_nanos(nanos),
        amendment: Amendment::OverdraftLimit(nanos),
    };
    let read = super::TallyRange::indexed(Timestamp::from_nanos(9));
    let are_read = [1, 2].map(|it| read.iter().any(|range| range.keys.contains(&limit(it).key())));
    assert_eq!(are_read, [false, true], "a start reads a change that no longer counts");
}
