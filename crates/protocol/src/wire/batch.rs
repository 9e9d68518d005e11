//! The three messages of a commit. Each carries many attempts between one pair of groups, a row for each.
//!
//! A row means just what it would mean alone. So a sender may cut its rows into batches as it likes,
//! and a lone or repeated attempt is a batch of one. `models/batch.pml` has the rules.
//!
//! A Prepare spells its numbers as steps from those of the row before, and leaves out what is usual. The rest are columns.

use std::cell::RefCell;
use std::thread::LocalKey;

use borsh::BorshDeserialize;
use meridian_model::columns::Column;
use meridian_model::packing::{Unpacker, put_signed, put_unsigned};
use meridian_model::section::SECTION_ROWS_MAX;
use meridian_model::{Currency, GroupId, GroupPlan, Identity, Leg};
use meridian_time::Timestamp;
use smallvec::SmallVec;

use super::{AttemptId, encode};
use crate::ports::Serial;
use crate::sizes::{BATCH_ROWS_MAX, NARROW_LEGS_MAX};

/// A thread keeps so many emptied lists of each kind of row. Unlike the allocator's memory, they are still in its cache.
const SPARES_MAX: usize = 64;

pub(super) type Spares<R> = LocalKey<RefCell<Vec<Vec<R>>>>;

thread_local! {
    static SPARE_PREPARES: RefCell<Vec<Vec<Prepare>>> = const { RefCell::new(vec![]) };
    static SPARE_STAMPS: RefCell<Vec<Vec<Stamped>>> = const { RefCell::new(vec![]) };
}

#[derive(Clone, Debug, PartialEq)]
pub struct Batch<R: Row> {
    pub head: R::Head,
    pub rows: Vec<R>,
}

pub trait Row: Sized + 'static {
    /// What the rows of a batch have in common.
    type Head: Copy + Default + PartialEq + std::fmt::Debug;
    /// The most in one batch.
    const MAX: usize;

    /// Whether it is so long that no other may follow it in its batch.
    #[inline(always)]
    fn is_wide(&self) -> bool {
        false
    }
    fn spares() -> &'static Spares<Self>;
    fn put_head(head: &Self::Head, out: &mut Vec<u8>);
    fn take_head(input: &mut Unpacker) -> Option<Self::Head>;
    fn put_all(rows: &[Self], out: &mut Vec<u8>);
    fn take_all(input: &mut Unpacker, count: usize, rows: &mut Vec<Self>) -> Option<()>;
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PrepareHead {
    pub owner: GroupId,
    /// Of the attempts' serials.
    pub term: u64,
    /// The owner's committed log has resolved all its attempts below this one.
    pub watermark: Serial,
    /// The newest term that the participant's group is known to have begun.
    pub participant_term: u64,
}

/// Asks a participant to prepare its part of one attempt.
#[derive(Clone, Debug, PartialEq)]
pub struct Prepare {
    pub sequence: u64,
    pub identity: Identity,
    /// The request's witnessed stamp, and that of the transfer's first request, which is its age.
    pub stamp: Timestamp,
    pub since: Timestamp,
    pub currency: Currency,
    /// Whether the transfer's debits in all other groups have been claimed.
    pub is_funded: bool,
    /// One more than that of the deepest credit that those debits ride on, or 0 if they do not.
    pub depth: u32,
    /// Whether `stamp` lacks its second clock, which this participant must add.
    pub needs_clock: bool,
    /// Its credits are not sent until [`Vote::Claimed`](super::Vote::Claimed) comes.
    pub is_careful: bool,
    pub may_ride: bool,
    /// Whether nobody is likely to be waiting for what it has claimed elsewhere.
    pub is_harmless: bool,
    /// Whether the transfer's debits in all other groups have passed a trial.
    pub is_backed: bool,
    /// It must not be prepared. A vote then says only whether it could have been.
    pub is_trial: bool,
    /// The participant's legs only.
    pub legs: SmallVec<[Leg; 1]>,
    /// For an operation: a step for each of those legs, whose currency counts instead.
    pub plan: Option<Box<GroupPlan>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StampedHead {
    /// The participant that votes, or the owner that has committed.
    pub from: GroupId,
    /// Of the attempts' serials.
    pub term: u64,
}

/// An attempt that the participant has durably prepared at this stamp, or that has committed at this timestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stamped {
    pub sequence: u64,
    /// The number of its Prepare in the participant's log. It only spares a search, and may be wrong.
    pub position: u64,
    pub at: Timestamp,
}

impl PrepareHead {
    #[inline]
    pub fn attempt(&self, row: &Prepare) -> AttemptId {
        AttemptId { owner: self.owner, serial: Serial { term: self.term, sequence: row.sequence } }
    }
}

impl StampedHead {
    #[inline]
    pub fn serial(&self, row: &Stamped) -> Serial {
        Serial { term: self.term, sequence: row.sequence }
    }
}

impl<R: Row> Default for Batch<R> {
    fn default() -> Self {
        Self { head: R::Head::default(), rows: vec![] }
    }
}

impl<R: Row> Drop for Batch<R> {
    fn drop(&mut self) {
        self.rows.clear();
        R::spares().with_borrow_mut(|spares| {
            if spares.len() < SPARES_MAX {
                spares.push(std::mem::take(&mut self.rows));
            }
        });
    }
}

impl<R: Row> Batch<R> {
    #[inline]
    pub fn new(head: R::Head) -> Self {
        Self { head, rows: R::spares().with_borrow_mut(Vec::pop).unwrap_or_default() }
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.rows.len() == R::MAX || self.rows.last().is_some_and(R::is_wide)
    }

    #[inline(never)]
    pub(super) fn put(&self, out: &mut Vec<u8>) {
        R::put_head(&self.head, out);
        put_unsigned(out, self.rows.len() as u64);
        R::put_all(&self.rows, out);
    }

    #[inline(never)]
    pub(super) fn take(input: &mut Unpacker) -> Option<Self> {
        let mut rest = *input;
        let head = R::take_head(&mut rest)?;
        let count = Some(rest.small()? as usize).filter(|&count| count <= R::MAX)?;
        let mut batch = Self::new(head);
        R::take_all(&mut rest, count, &mut batch.rows)?;
        *input = rest;
        Some(batch)
    }
}

#[inline(always)]
fn put_step(out: &mut Vec<u8>, last: &mut u64, value: u64) {
    put_signed(out, value.wrapping_sub(std::mem::replace(last, value)) as i64);
}

#[inline(always)]
fn take_step(input: &mut Unpacker, last: &mut u64) -> Option<u64> {
    *last = last.wrapping_add_signed(input.signed()?);
    Some(*last)
}

#[inline(always)]
fn put_time(out: &mut Vec<u8>, last: &mut Timestamp, time: Timestamp) {
    put_signed(out, time.as_nanos().wrapping_sub(std::mem::replace(last, time).as_nanos()));
}

#[inline(always)]
fn take_time(input: &mut Unpacker, last: &mut Timestamp) -> Option<Timestamp> {
    *last = Timestamp::from_nanos(last.as_nanos().wrapping_add(input.signed()?));
    Some(*last)
}

impl Row for Stamped {
    type Head = StampedHead;
    const MAX: usize = SECTION_ROWS_MAX;

    fn spares() -> &'static Spares<Self> {
        &SPARE_STAMPS
    }

    fn put_head(head: &StampedHead, out: &mut Vec<u8>) {
        put_unsigned(out, head.from.into());
        put_unsigned(out, head.term);
    }

    fn take_head(input: &mut Unpacker) -> Option<StampedHead> {
        Some(StampedHead { from: input.small()?, term: input.unsigned()? })
    }

    fn put_all(rows: &[Self], out: &mut Vec<u8>) {
        Column::<1>::put(out, rows, |it| it.sequence);
        Column::<1>::put(out, rows, |it| it.position);
        Column::<1>::put(out, rows, |it| it.at.as_nanos() as u64);
    }

    fn take_all(input: &mut Unpacker, count: usize, rows: &mut Vec<Self>) -> Option<()> {
        let bytes = input.0;
        let mut next = || Column::<1>::take(bytes, input, count);
        let [sequences, positions, times] = [next()?, next()?, next()?];
        rows.extend((0..count).map(|row| Self {
            sequence: sequences.get(bytes, row),
            position: positions.get(bytes, row),
            at: Timestamp::from_nanos(times.get(bytes, row) as i64),
        }));
        Some(())
    }
}

/// The bits of a Prepare's flags that say which of its optional columns follow.
const HAS_AGE: u64 = 1 << 7;
const HAS_DEPTH: u64 = 1 << 8;
const HAS_LEG_COUNT: u64 = 1 << 9;
const HAS_PLAN: u64 = 1 << 10;

impl Row for Prepare {
    type Head = PrepareHead;
    const MAX: usize = BATCH_ROWS_MAX;

    #[inline(always)]
    fn is_wide(&self) -> bool {
        let draw = self.plan.as_ref().and_then(|it| it.draw.as_ref());
        draw.map_or(self.legs.len(), |it| it.legs.len()) > NARROW_LEGS_MAX
    }

    fn spares() -> &'static Spares<Self> {
        &SPARE_PREPARES
    }

    fn put_head(head: &PrepareHead, out: &mut Vec<u8>) {
        let PrepareHead { owner, term, watermark, participant_term } = *head;
        let numbers = [owner.into(), term, watermark.term, watermark.sequence, participant_term];
        numbers.into_iter().for_each(|number| put_unsigned(out, number));
    }

    fn take_head(input: &mut Unpacker) -> Option<PrepareHead> {
        let (owner, term) = (input.small()?, input.unsigned()?);
        let watermark = Serial { term: input.unsigned()?, sequence: input.unsigned()? };
        Some(PrepareHead { owner, term, watermark, participant_term: input.unsigned()? })
    }

    fn put_all(rows: &[Self], out: &mut Vec<u8>) {
        let mut last = Stamped::default();
        rows.iter().for_each(|row| row.put(out, &mut last));
    }

    fn take_all(input: &mut Unpacker, count: usize, rows: &mut Vec<Self>) -> Option<()> {
        let mut last = Stamped::default();
        (0..count).try_for_each(|_| Self::take(input, &mut last).map(|row| rows.push(row)))
    }
}

impl Prepare {
    #[inline(always)]
    fn put(&self, out: &mut Vec<u8>, last: &mut Stamped) {
        let flags = [
            self.is_funded,
            self.needs_clock,
            self.is_careful,
            self.may_ride,
            self.is_harmless,
            self.is_backed,
            self.is_trial,
            self.since != self.stamp,
            self.depth > 0,
            self.legs.len() != 1,
            self.plan.is_some(),
        ];
        let flags = flags.iter().rfold(0, |flags, &flag| flags << 1 | u64::from(flag));
        put_unsigned(out, flags);
        put_step(out, &mut last.sequence, self.sequence);
        put_time(out, &mut last.at, self.stamp);
        put_unsigned(out, self.identity.owner);
        if flags & HAS_AGE != 0 {
            put_time(out, &mut { self.stamp }, self.since);
        }
        if flags & HAS_DEPTH != 0 {
            put_unsigned(out, self.depth.into());
        }
        if flags & HAS_LEG_COUNT != 0 {
            put_unsigned(out, self.legs.len() as u64);
        }
        for leg in &self.legs {
            put_unsigned(out, leg.wallet);
            put_signed(out, leg.change);
        }
        out.extend_from_slice(&self.identity.id.to_le_bytes());
        out.extend_from_slice(&self.currency.0);
        self.plan.as_ref().inspect(|plan| encode(plan, out));
    }

    #[inline(always)]
    fn take(input: &mut Unpacker, last: &mut Stamped) -> Option<Self> {
        let flags = input.unsigned()?;
        let [is_funded, needs_clock, is_careful, may_ride, is_harmless, is_backed, is_trial] =
            std::array::from_fn(|bit| flags >> bit & 1 == 1);
        let sequence = take_step(input, &mut last.sequence)?;
        let (stamp, owner) = (take_time(input, &mut last.at)?, input.unsigned()?);
        let since = if flags & HAS_AGE == 0 { stamp } else { take_time(input, &mut { stamp })? };
        let depth = if flags & HAS_DEPTH == 0 { 0 } else { input.small()? };
        let legs = match flags & HAS_LEG_COUNT {
            0 => SmallVec::from_buf([input.leg()?]),
            _ => (0..input.small()?).map(|_| input.leg()).collect::<Option<_>>()?,
        };
        let identity = Identity { owner, id: u128::from_le_bytes(input.array()?) };
        let (currency, mut plan) = (Currency(input.array()?), None);
        if flags & HAS_PLAN != 0 {
            let mut rest = input.0;
            plan = Some(Box::deserialize(&mut rest).ok()?);
            input.0 = rest;
        }
        Some(Self {
            sequence,
            identity,
            stamp,
            since,
            currency,
            is_funded,
            depth,
            needs_clock,
            is_careful,
            may_ride,
            is_harmless,
            is_backed,
            is_trial,
            legs,
            plan,
        })
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{
        Action, AskedLeg, Expiry, Kind, MEMO_BYTES_MAX, Operation, PLANNED_LEGS_MAX, Plan, Step,
        Transfer, scatter,
    };

    use super::*;
    use crate::sizes::{MESSAGE_BYTES_MAX, prepare_bytes};

    fn assert_round_trip<R: Row + PartialEq + std::fmt::Debug>(batch: Batch<R>) {
        let mut bytes = vec![];
        batch.put(&mut bytes);
        let cut_short = |end| Batch::<R>::take(&mut Unpacker(&bytes[..end]));
        assert!((0..bytes.len()).all(|end| cut_short(end).is_none()));
        let mut input = Unpacker(&bytes);
        assert_eq!((Batch::take(&mut input), input.0), (Some(batch), &[][..]));
    }

    /// They step both ways, by a little and by the most that there is.
    fn numbers() -> impl Iterator<Item = u64> {
        [0, 1, 2, 300, u64::MAX, 1 << 63, 7].into_iter().chain((1..50).map(scatter))
    }

    #[test]
    fn a_batch_of_prepares_comes_back_whole_with_any_of_its_optional_columns() {
        let prepare = |n: u64| {
            let (bit, currency) = (|bit: u32| n >> bit & 1 == 1, Currency(*b"EUR"));
            let stamp = Timestamp::from_nanos(n as i64);
            let steps = vec![Step { wallet: n, currency, action: Action::Post }];
            Prepare {
                sequence: n,
                identity: Identity { owner: !n, id: u128::from(n) << 60 },
                stamp,
                since: if bit(7) { Timestamp::from_nanos(!n as i64) } else { stamp },
                currency,
                is_funded: bit(0),
                depth: if bit(8) { n as u32 } else { 0 },
                needs_clock: bit(1),
                is_careful: bit(2),
                may_ride: bit(3),
                is_harmless: bit(4),
                is_backed: bit(5),
                is_trial: bit(6),
                legs: (0..=n % 3).map(|at| Leg { wallet: n ^ at, change: !n as i64 }).collect(),
                plan: bit(9).then(|| {
                    Box::new(GroupPlan {
                        own: meridian_model::Plan { steps, hold: None },
                        draw: None,
                        ends_hold: bit(0),
                    })
                }),
            }
        };
        let watermark = Serial { term: u64::MAX, sequence: 3 };
        let head = PrepareHead { owner: GroupId::MAX, term: 4, watermark, participant_term: 5 };
        assert_round_trip(Batch { head, rows: numbers().map(prepare).collect() });
    }

    /// The replacement of a hold, for a participant that has all its legs and is to note it.
    fn longest_prepare(legs: usize) -> Prepare {
        let (identity, at) = (Identity { owner: u64::MAX, id: u128::MAX }, Timestamp::MAX);
        let (wallet, change, currency) = (u64::MAX, i64::MAX, Currency(*b"EUR"));
        let expiry = Expiry::At(at);
        let action = Action::Replace { released: change, reserved: change, expiry };
        let steps = vec![Step { wallet, currency, action }; legs];
        let plan = Plan { hold: Some((identity.id, expiry)), steps };
        let asked = vec![AskedLeg { wallet, change, currency: Some(currency) }; legs];
        let kind = Kind::Replace { hold: identity, legs: asked, expiry };
        let operation = Operation { plan: plan.clone(), kind, deadline: Some(at) };
        let legs = vec![Leg { wallet, change }; legs];
        let draw = Transfer {
            identity,
            legs: legs.iter().copied().collect(),
            currency: None,
            memo: "x".repeat(MEMO_BYTES_MAX).as_str().into(),
            operation: Some(Box::new(operation)),
        };
        Prepare {
            sequence: 1 << 63,
            identity,
            stamp: at,
            since: Timestamp::ZERO,
            currency,
            is_funded: true,
            depth: u32::MAX,
            needs_clock: true,
            is_careful: true,
            may_ride: true,
            is_harmless: true,
            is_backed: true,
            is_trial: true,
            legs: legs.into(),
            plan: Some(Box::new(GroupPlan { own: plan, draw: Some(draw), ends_hold: true })),
        }
    }

    #[test]
    fn the_longest_prepares_fit_the_table_of_sizes_and_a_full_batch_of_them_fits_a_message() {
        for legs in [1, NARROW_LEGS_MAX, NARROW_LEGS_MAX + 1, PLANNED_LEGS_MAX] {
            let (mut batch, mut bytes) = (Batch::new(PrepareHead::default()), vec![]);
            longest_prepare(legs).put(&mut bytes, &mut Stamped::default());
            assert!(bytes.len() <= prepare_bytes(legs), "{legs} legs take {}", bytes.len());
            while !batch.is_full() {
                batch.rows.push(longest_prepare(legs));
            }
            batch.put(&mut bytes);
            assert!(bytes.len() <= MESSAGE_BYTES_MAX, "{legs} legs take {}", bytes.len());
        }
    }

    #[test]
    fn batches_of_credits_and_of_confirmations_come_back_whole() {
        use crate::wire::{Confirmation, Credit, CreditHead};
        let credit = |n: u64| Credit {
            sequence: n,
            identity: Identity { owner: !n, id: u128::from(n) << 60 },
            stamp: Timestamp::from_nanos(n as i64 >> 3),
            currency: Currency([n as u8, 0xff, b'R']),
            leg: Leg { wallet: n << 9, change: !n as i64 },
        };
        let prepares = PrepareHead { owner: 3, term: 4, ..PrepareHead::default() };
        let head = CreditHead { prepares, needs_clock: true };
        assert_round_trip(Batch { head, rows: numbers().map(credit).collect() });
        let confirmation = |n: u64| Confirmation { call: !n, at: Timestamp::from_nanos(n as i64) };
        assert_round_trip(Batch { head: (), rows: numbers().map(confirmation).collect() });
    }

    #[test]
    fn a_batch_of_stamps_comes_back_whole_and_a_run_takes_no_bytes_for_a_row() {
        let row =
            |n: u64| Stamped { sequence: n, position: !n, at: Timestamp::from_nanos(n as i64) };
        let head = StampedHead { from: 9, term: 1 << 52 };
        assert_round_trip(Batch { head, rows: numbers().map(row).collect() });
        let length = |rows: u64| {
            let mut bytes = vec![];
            let run = (1 << 60..).take(rows as usize).map(|n| Stamped { position: n, ..row(n) });
            Batch { head, rows: run.collect() }.put(&mut bytes);
            bytes.len()
        };
        assert_eq!(length(11) - length(1), 0);
    }
}
