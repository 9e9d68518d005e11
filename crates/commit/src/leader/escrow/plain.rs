//! The claims on a wallet that has only *plain* ones, which are ordinary postings and steps of new holds that ride on nothing.

use std::cell::Cell;
use std::collections::VecDeque;

use meridian_model::prefetch_beyond;
use meridian_money::ActionKind;
use meridian_time::Timestamp;

use super::contended::Claim;
use super::{Age, Claimant};
use crate::ledger::PrepareNumber;
use crate::money::Undecided;

/// An emptied list keeps room for so many claims when memory is given up.
const ROOM_KEPT: usize = 64;

#[inline(always)]
fn fold(word: u64) -> u16 {
    let half = word ^ word >> 32;
    (half ^ half >> 16) as u16
}

/// The fields are as in [`Claim`].
#[derive(Clone, Copy, Default)]
pub struct PlainClaim {
    stamp: Timestamp,
    change: i64,
    prepare: PrepareNumber,
    since: Timestamp,
    tie_break: u64,
    parity: u16,
    kind: ActionKind,
    is_ordinary: bool,
    is_ours: bool,
    is_funded: bool,
    is_open: bool,
}

impl PlainClaim {
    #[inline(always)]
    pub fn new((change, kind): (i64, ActionKind), by: &Claimant) -> Self {
        let Claimant { prepare, stamp, age, is_ours, is_funded, .. } = *by;
        let (Age { is_ordinary, since, tie_break }, parity, is_open) = (age, 0, true);
        let claim = Self {
            stamp,
            change,
            prepare,
            since,
            tie_break,
            parity,
            kind,
            is_ordinary,
            is_ours,
            is_funded,
            is_open,
        };
        Self { parity: claim.xor(), ..claim }
    }

    #[inline(always)]
    fn xor(&self) -> u16 {
        let flags = u16::from(self.is_ours ^ self.is_funded ^ self.is_open) ^ self.kind as u16;
        fold((self.stamp.as_nanos() ^ self.change) as u64 ^ self.prepare) ^ flags ^ self.parity
    }

    #[inline(always)]
    pub fn is_intact(&self) -> bool {
        self.xor() == 0
    }

    #[inline(always)]
    pub fn stamp(&self) -> Timestamp {
        self.stamp
    }

    #[inline(always)]
    fn whole(&self) -> Claim {
        let Self {
            stamp, change, prepare, since, tie_break, is_ordinary, is_ours, is_funded, ..
        } = *self;
        let age = Age { is_ordinary, since, tie_break };
        let by = Claimant { prepare, stamp, age, is_ours, is_funded, depth: 0 };
        Claim::new(change, self.kind, by)
    }

    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self) {
        self.change ^= 32;
    }
}

/// A wallet's claims, once it has had two at a time. A ruling or a read of the present needs only this one cache line.
#[derive(Default)]
#[repr(align(64))]
pub struct ClaimList {
    /// In order of stamp. Neither the first nor the last is a released one.
    claims: VecDeque<PlainClaim>,
    debits: u64,
    credits: u64,
    /// The stamp of the first.
    oldest: Timestamp,
    open: u32,
    /// How many have left the front. It wraps.
    passed: u16,
    /// Of the sums and `oldest`.
    parity: u16,
}

const _: () = assert!(size_of::<ClaimList>() == 64);

impl ClaimList {
    #[inline(always)]
    fn xor(&self) -> u16 {
        fold(self.debits ^ self.credits ^ self.oldest.as_nanos() as u64)
    }

    /// A bit that has flipped stays visible.
    #[inline(always)]
    fn change(&mut self, change: impl FnOnce(&mut Self)) {
        let before = self.xor();
        change(self);
        self.parity ^= before ^ self.xor();
    }

    #[inline(always)]
    fn side(&mut self, change: i64) -> &mut u64 {
        if change < 0 { &mut self.debits } else { &mut self.credits }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    /// Returns the claim's hint. None, with nothing claimed, if a sum would not fit.
    #[inline(always)]
    pub fn add(&mut self, claim: PlainClaim) -> Option<u32> {
        let sum = self.side(claim.change).checked_add(claim.change.unsigned_abs())?;
        self.change(|it| {
            *it.side(claim.change) = sum;
            it.oldest = if it.is_empty() { claim.stamp } else { it.oldest };
        });
        self.open += 1;
        let hint = self.passed.wrapping_add(self.claims.len() as u16);
        prefetch_beyond(self.claims.push_back_mut(claim), 6 * size_of::<PlainClaim>());
        Some(hint.into())
    }

    #[inline(always)]
    fn place_of(&self, hint: u32) -> usize {
        (hint as u16).wrapping_sub(self.passed).into()
    }

    /// For [`Self::remove`], which also looks at the next.
    #[inline(always)]
    pub fn prefetch(&self, hint: u32) {
        if let Some(claim) = self.claims.get(self.place_of(hint)).or(self.claims.front()) {
            for bytes in [0, 64, 2 * size_of::<PlainClaim>() - 1] {
                prefetch_beyond(claim, bytes);
            }
        }
    }

    /// Returns false if a bit has flipped.
    #[inline(always)]
    pub fn remove(&mut self, stamp: Timestamp, hint: u32) -> bool {
        let mut at = self.place_of(hint);
        if self.claims.get(at).is_none_or(|it| it.stamp != stamp) {
            at = if stamp == self.oldest { 0 } else { self.search(stamp) };
        }
        let Some(claim) = self.claims.get_mut(at).filter(|it| it.is_open && it.stamp == stamp)
        else {
            return false;
        };
        let (mut is_intact, change) = (claim.is_intact(), claim.change);
        (claim.is_open, claim.parity) = (false, claim.parity ^ 1);
        self.open = self.open.wrapping_sub(1);
        let mut oldest = self.oldest;
        let mut is_released = |it: &mut PlainClaim| {
            is_intact &= it.is_intact();
            !it.is_open
        };
        if at == 0 {
            while self.claims.pop_front_if(&mut is_released).is_some() {
                self.passed = self.passed.wrapping_add(1);
            }
            oldest = self.claims.front().map_or(oldest, |it| it.stamp);
        } else if at + 1 == self.claims.len() {
            while self.claims.pop_back_if(&mut is_released).is_some() {}
        } else if self.claims.len() > 4 * self.open as usize + 1_024 {
            // One claim that is stuck at the front must not keep all the later ones in memory.
            self.claims.retain_mut(|it| !is_released(it));
        }
        is_intact &= self.parity == self.xor();
        self.change(|it| {
            *it.side(change) = it.side(change).wrapping_sub(change.unsigned_abs());
            it.oldest = oldest;
        });
        is_intact
    }

    #[cold]
    fn search(&self, stamp: Timestamp) -> usize {
        self.claims.partition_point(|it| it.stamp < stamp)
    }

    /// Makes it fit for another wallet.
    #[inline]
    pub fn clear(&mut self) {
        self.claims.clear();
        *self = Self { claims: std::mem::take(&mut self.claims), ..Self::default() };
    }

    pub fn shrink(&mut self) {
        if self.claims.capacity() > 8 * self.claims.len().max(ROOM_KEPT) {
            self.claims.shrink_to(self.claims.capacity() / 2);
        }
    }

    #[cfg(test)]
    pub fn capacity(&self) -> usize {
        self.claims.capacity()
    }

    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self) {
        self.debits ^= 64;
    }
}

#[derive(Clone, Copy)]
enum Kept<'a> {
    Lone(&'a PlainClaim),
    Listed(&'a ClaimList),
}

/// One wallet's. Whatever is read of them has its parity tested.
#[derive(Clone, Copy)]
pub struct PlainClaims<'a> {
    kept: Kept<'a>,
    has_met_flip: &'a Cell<bool>,
}

impl<'a> PlainClaims<'a> {
    #[inline(always)]
    pub fn lone(claim: &'a PlainClaim, has_met_flip: &'a Cell<bool>) -> Self {
        Self { kept: Kept::Lone(claim), has_met_flip }.noting(claim.is_intact())
    }

    #[inline(always)]
    pub fn listed(list: &'a ClaimList, has_met_flip: &'a Cell<bool>) -> Self {
        Self { kept: Kept::Listed(list), has_met_flip }.noting(list.parity == list.xor())
    }

    #[inline(always)]
    fn noting(self, is_intact: bool) -> Self {
        if !is_intact {
            self.has_met_flip.set(true);
        }
        self
    }

    #[inline(always)]
    pub fn undecided(self) -> Undecided {
        let (debits, credits) = match self.kept {
            Kept::Lone(it) => (it.change.min(0).unsigned_abs(), it.change.max(0).unsigned_abs()),
            Kept::Listed(it) => (it.debits, it.credits),
        };
        Undecided { debits: debits.into(), credits: credits.into() }
    }

    #[inline(always)]
    pub fn oldest_stamp(self) -> Timestamp {
        match self.kept {
            Kept::Lone(it) => it.stamp,
            Kept::Listed(it) => it.oldest,
        }
    }

    #[inline(always)]
    fn open(self) -> impl DoubleEndedIterator<Item = &'a PlainClaim> {
        let (front, back) = match self.kept {
            Kept::Lone(it) => (std::slice::from_ref(it), &[][..]),
            Kept::Listed(it) => it.claims.as_slices(),
        };
        let all = front.iter().chain(back);
        all.inspect(move |it| _ = self.noting(it.is_intact())).filter(|it| it.is_open)
    }

    pub fn oldest_first(self) -> impl Iterator<Item = Claim> {
        self.open().map(PlainClaim::whole)
    }

    /// Each stamp, and whether the claim [is ours](Claimant::is_ours).
    #[inline]
    pub fn newest_first(self) -> impl Iterator<Item = (Timestamp, bool)> {
        self.open().rev().map(|it| (it.stamp, it.is_ours))
    }
}

#[test]
fn any_flipped_bit_of_a_plain_claim_or_of_the_sums_is_met_before_it_is_told() {
    fn flip(time: &mut Timestamp, bit: u32) {
        *time = Timestamp::from_nanos(time.as_nanos() ^ 1 << bit);
    }
    let of_lists: [fn(&mut ClaimList, u32); 3] = [
        |it, bit| it.debits ^= 1 << bit,
        |it, bit| it.credits ^= 1 << bit,
        |it, bit| flip(&mut it.oldest, bit),
    ];
    let of_claims: [fn(&mut PlainClaim, u32); 5] = [
        |it, bit| it.change ^= 1 << bit,
        |it, bit| it.prepare ^= 1 << bit,
        |it, bit| flip(&mut it.stamp, bit),
        |it, _| it.is_ours ^= true,
        |it, _| it.is_open ^= true,
    ];
    let claim =
        |step| PlainClaim::new((-60, ActionKind::Post), &super::table::tests::claimant(step));
    let list = || {
        let mut list = ClaimList::default();
        assert_eq!([1, 2].map(|step| list.add(claim(step))), [Some(0), Some(1)]);
        list
    };
    let (has_met_flip, first) = (Cell::new(false), claim(1).stamp);
    assert_eq!(PlainClaims::listed(&list(), &has_met_flip).oldest_first().count(), 2);
    assert!(list().remove(first, 0) && !has_met_flip.get());
    for bit in 0..64 {
        for fault in of_lists {
            let mut list = list();
            fault(&mut list, bit);
            PlainClaims::listed(&list, &has_met_flip);
            assert!(has_met_flip.take() && !list.remove(first, 0), "bit {bit}");
        }
        for (fault, at) in of_claims.iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let mut list = list();
            fault(&mut list.claims[at], bit);
            PlainClaims::lone(&list.claims[at], &has_met_flip);
            assert!(has_met_flip.take(), "bit {bit}");
            PlainClaims::listed(&list, &has_met_flip).newest_first().count();
            assert!(has_met_flip.take() && !list.remove(first, 0), "bit {bit}");
        }
    }
}
