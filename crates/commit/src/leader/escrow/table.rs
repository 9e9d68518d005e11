//! The claims on each wallet, by its slot.
//!
//! Most wallets have only *plain* claims, which are ordinary postings that ride on nothing. Such a wallet takes two
//! sums in a small table, and its claims are linked in order of stamp. Anything else makes it [contended](ContendedWallet),
//! and it stays so until it has no claim and no waiter. `models/sections.pml` has the argument.

use std::cell::Cell;
use std::hash::BuildHasher;

use meridian_model::prefetch_beyond;
use meridian_money::ActionKind;
use meridian_protocol::ports::Slot;
use meridian_time::Timestamp;

use super::contended::{Claim, ContendedWallet};
use super::{Age, Claimant, Place};
use crate::leader::hashing::{MULTIPLIER, folded_product, small_key_map};
use crate::leader::tables::Spares;
use crate::ledger::PrepareNumber;
use crate::money::Undecided;

/// No wallet has this slot, and no claim this number.
const NONE: u32 = u32::MAX;
const ENTRIES_MIN: usize = 8;

#[derive(Clone, Copy)]
#[repr(align(32))]
struct Entry {
    slot: Slot,
    /// If the wallet is contended, this is [`NONE`], and `newest` says which it is.
    oldest: u32,
    newest: u32,
    parity: u32,
    debits: u64,
    credits: u64,
}

const VACANT: Entry =
    Entry { slot: NONE, oldest: NONE, newest: NONE, parity: 0, debits: 0, credits: 0 };

#[inline(always)]
fn fold(word: u64) -> u32 {
    (word ^ word >> 32) as u32
}

impl Entry {
    #[inline(always)]
    fn is_intact(&self) -> bool {
        self.parity == fold(self.debits ^ self.credits)
    }

    #[inline(always)]
    fn side(&mut self, change: i64) -> &mut u64 {
        if change < 0 { &mut self.debits } else { &mut self.credits }
    }

    /// A bit that has flipped stays visible.
    #[inline(always)]
    fn set_side(&mut self, change: i64, sum: u64) {
        self.parity ^= fold(std::mem::replace(self.side(change), sum) ^ sum);
    }
}

/// The fields are as in [`Claim`].
#[derive(Clone, Copy)]
#[repr(align(64))]
struct PlainClaim {
    stamp: Timestamp,
    change: i64,
    prepare: PrepareNumber,
    since: Timestamp,
    tie_break: u64,
    /// [`NONE`] once it has been released.
    slot: Slot,
    earlier: u32,
    /// Or the next that is free.
    later: u32,
    parity: u32,
    is_ordinary: bool,
    is_ours: bool,
    is_funded: bool,
}

impl PlainClaim {
    #[inline(always)]
    fn parity(&self) -> u32 {
        let flags = u32::from(self.is_ours ^ self.is_funded);
        fold((self.stamp.as_nanos() ^ self.change) as u64 ^ self.prepare) ^ self.slot ^ flags
    }

    #[inline(always)]
    fn whole(&self) -> Claim {
        let Self {
            stamp, change, prepare, since, tie_break, is_ordinary, is_ours, is_funded, ..
        } = *self;
        let age = Age { is_ordinary, since, tie_break };
        Claim::new(
            change,
            ActionKind::Post,
            Claimant { prepare, stamp, age, is_ours, is_funded, depth: 0 },
        )
    }
}

/// One wallet's.
#[derive(Clone, Copy)]
pub enum Claims<'a> {
    Plain(PlainClaims<'a>),
    Contended(&'a ContendedWallet),
}

#[derive(Clone, Copy)]
pub struct PlainClaims<'a> {
    entry: &'a Entry,
    table: &'a ClaimTable,
}

impl<'a> PlainClaims<'a> {
    #[inline(always)]
    pub fn undecided(self) -> Undecided {
        Undecided { debits: self.entry.debits.into(), credits: self.entry.credits.into() }
    }

    #[inline(always)]
    fn follow(
        self,
        first: u32,
        next: impl Fn(&PlainClaim) -> u32,
    ) -> impl Iterator<Item = &'a PlainClaim> {
        let get = move |number: u32| {
            let claim = self.table.claims.get(number as usize);
            let is_intact =
                |it: &PlainClaim| it.slot == self.entry.slot && it.parity == it.parity();
            self.table.note(claim.map_or(number == NONE, is_intact));
            claim.filter(|it| it.slot == self.entry.slot)
        };
        let mut number = first;
        std::iter::from_fn(move || get(number).inspect(|&it| number = next(it)))
    }

    #[inline(always)]
    pub fn oldest_stamp(self) -> Option<Timestamp> {
        self.follow(self.entry.oldest, |it| it.later).next().map(|it| it.stamp)
    }

    pub fn oldest_first(self) -> impl Iterator<Item = Claim> {
        self.follow(self.entry.oldest, |it| it.later).map(PlainClaim::whole)
    }

    /// Each stamp, and whether the claim [is ours](Claimant::is_ours).
    #[inline]
    pub fn newest_first(self) -> impl Iterator<Item = (Timestamp, bool)> {
        self.follow(self.entry.newest, |it| it.earlier).map(|it| (it.stamp, it.is_ours))
    }
}

pub struct ClaimTable {
    /// A power of two of them, at most half in use. A wallet is in the first from its home on that no other has.
    entries: Vec<Entry>,
    used: usize,
    /// Callers choose the wallets.
    secret: u64,
    claims: Vec<PlainClaim>,
    first_free: u32,
    contended: Vec<Option<Box<ContendedWallet>>>,
    vacant_contended: Vec<u32>,
    /// Emptied ones. A busy wallet's contended state comes and goes.
    spares: Spares<ContendedWallet>,
    /// Whether anything that was read has failed its [parity](crate::parity).
    pub has_met_flip: Cell<bool>,
}

impl ClaimTable {
    pub fn new(seed: u64) -> Self {
        Self {
            entries: vec![VACANT; ENTRIES_MIN],
            used: 0,
            secret: small_key_map::<(), ()>(seed).hasher().hash_one(0u32),
            claims: vec![],
            first_free: NONE,
            contended: vec![],
            vacant_contended: vec![],
            spares: Spares::default(),
            has_met_flip: Cell::new(false),
        }
    }

    #[inline(always)]
    pub fn note(&self, is_intact: bool) {
        if !is_intact {
            self.has_met_flip.set(true);
        }
    }

    #[inline(always)]
    fn home(&self, slot: Slot) -> usize {
        (folded_product(self.secret ^ u64::from(slot), MULTIPLIER) >> 32) as usize
            & (self.entries.len() - 1)
    }

    /// The wallet's entry, or the vacant one that it would get.
    #[inline(always)]
    fn find(&self, slot: Slot) -> usize {
        let mut at = self.home(slot);
        while ![slot, NONE].contains(&self.entries[at].slot) {
            at = (at + 1) & (self.entries.len() - 1);
        }
        at
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch_beyond(&self.entries[self.home(slot)], 0);
    }

    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Option<Claims<'_>> {
        let entry = Some(&self.entries[self.find(slot)]).filter(|it| it.slot != NONE)?;
        if entry.oldest != NONE {
            self.note(entry.is_intact());
            return Some(Claims::Plain(PlainClaims { entry, table: self }));
        }
        let contended = self.contended.get(entry.newest as usize).and_then(Option::as_deref);
        self.note(contended.is_some_and(ContendedWallet::is_intact));
        contended.map(Claims::Contended)
    }

    pub fn contended_mut(&mut self, slot: Slot) -> Option<&mut ContendedWallet> {
        let entry = Some(self.entries[self.find(slot)]).filter(|it| it.oldest == NONE)?;
        self.contended.get_mut(entry.newest as usize)?.as_deref_mut()
    }

    pub fn all_contended(&self) -> impl Iterator<Item = &ContendedWallet> {
        self.contended.iter().filter_map(Option::as_deref)
    }

    /// Makes the wallet contended if it is not, with all the claims that it has.
    #[inline(never)]
    pub fn contend(&mut self, slot: Slot) -> &mut ContendedWallet {
        let at = self.find_or_add(slot);
        if self.entries[at].oldest != NONE || self.entries[at].newest == NONE {
            let (mut contended, entry) = (self.spares.reused(), self.entries[at]);
            let claims = PlainClaims { entry: &entry, table: self }.oldest_first();
            claims.for_each(|claim| _ = contended.add(claim));
            let mut number = entry.oldest;
            while let Some(claim) = self.claims.get(number as usize).filter(|it| it.slot == slot) {
                self.free(std::mem::replace(&mut number, claim.later));
            }
            let newest = self.vacant_contended.pop().unwrap_or(self.contended.len() as u32);
            self.contended.resize_with(self.contended.len().max(newest as usize + 1), || None);
            self.contended[newest as usize] = Some(contended);
            self.entries[at] = Entry { slot, newest, ..VACANT };
        }
        self.contended[self.entries[at].newest as usize].as_deref_mut().expect("it is contended")
    }

    /// Forgets a contended wallet if it has no claim and no waiter.
    #[inline]
    pub fn remove_if_empty(&mut self, slot: Slot) {
        let at = self.find(slot);
        let Entry { oldest, newest, .. } = self.entries[at];
        let place = self.contended.get_mut(newest as usize).filter(|_| oldest == NONE);
        if let Some(mut contended) = place.and_then(|it| it.take_if(|it| it.is_empty())) {
            contended.reset();
            self.spares.give_back(contended);
            self.vacant_contended.push(newest);
            self.vacate(at);
        }
    }

    /// For a claimant that rides on nothing. Returns false, with nothing claimed, if the wallet is contended or must be.
    #[inline(always)]
    pub fn add_plain(&mut self, slot: Slot, change: i64, by: &Claimant, place: &mut Place) -> bool {
        let at = self.find_or_add(slot);
        let (entry, number) =
            (&mut self.entries[at], self.first_free.min(self.claims.len() as u32));
        let is_contended = entry.oldest == NONE && entry.newest != NONE;
        let Some(sum) =
            entry.side(change).checked_add(change.unsigned_abs()).filter(|_| !is_contended)
        else {
            return false;
        };
        entry.set_side(change, sum);
        let earlier = std::mem::replace(&mut entry.newest, number);
        match self.claims.get_mut(earlier as usize) {
            // A wallet's oldest claim needs no hint.
            None => entry.oldest = number,
            Some(earlier) => {
                earlier.later = number;
                place.hint(number);
            }
        }
        let Claimant {
            prepare,
            stamp,
            age: Age { is_ordinary, since, tie_break },
            is_ours,
            is_funded,
            ..
        } = *by;
        let mut claim = PlainClaim {
            stamp,
            change,
            prepare,
            since,
            tie_break,
            slot,
            earlier,
            later: NONE,
            parity: 0,
            is_ordinary,
            is_ours,
            is_funded,
        };
        claim.parity = claim.parity();
        match self.claims.get_mut(number as usize) {
            Some(free) => self.first_free = std::mem::replace(free, claim).later,
            None => self.claims.push(claim),
        }
        true
    }

    /// Returns false, with nothing released, if the wallet is contended.
    #[inline(always)]
    pub fn remove_plain(&mut self, slot: Slot, stamp: Timestamp, place: Place) -> bool {
        let at = self.find(slot);
        let oldest = self.entries[at].oldest;
        if oldest == NONE {
            return false;
        }
        let is_it = |number: u32| {
            self.claims.get(number as usize).is_some_and(|it| (it.stamp, it.slot) == (stamp, slot))
        };
        let number = if is_it(place.0[0]) {
            place.0[0]
        } else if is_it(oldest) {
            oldest
        } else {
            self.search(at, stamp, place)
        };
        let Some(claim @ &PlainClaim { change, earlier, later, .. }) =
            self.claims.get(number as usize)
        else {
            return true;
        };
        self.note(claim.parity == claim.parity());
        let entry = &mut self.entries[at];
        let sum = entry.side(change).wrapping_sub(change.unsigned_abs());
        entry.set_side(change, sum);
        *self.claims.get_mut(earlier as usize).map_or(&mut entry.oldest, |it| &mut it.later) =
            later;
        *self.claims.get_mut(later as usize).map_or(&mut entry.newest, |it| &mut it.earlier) =
            earlier;
        if entry.oldest == NONE {
            self.vacate(at);
        }
        self.free(number);
        true
    }

    /// It is [`NONE`] only if a bit has flipped.
    #[cold]
    fn search(&self, at: usize, stamp: Timestamp, place: Place) -> u32 {
        let entry = &self.entries[at];
        let is_it = |&number: &u32| {
            self.claims
                .get(number as usize)
                .is_some_and(|it| (it.stamp, it.slot) == (stamp, entry.slot))
        };
        let later = PlainClaims { entry, table: self }
            .follow(entry.oldest, |it| it.later)
            .map(|it| it.later);
        let found = place.0.into_iter().chain(later).find(is_it);
        assert!(found.is_some() || self.has_met_flip.get(), "released another attempt's claim");
        found.unwrap_or(NONE)
    }

    #[inline(always)]
    fn free(&mut self, number: u32) {
        let claim = &mut self.claims[number as usize];
        (claim.slot, claim.later) = (NONE, std::mem::replace(&mut self.first_free, number));
    }

    /// A new entry has neither an oldest nor a newest claim.
    #[inline(always)]
    fn find_or_add(&mut self, slot: Slot) -> usize {
        if 2 * self.used >= self.entries.len() {
            self.resize(2 * self.entries.len());
        }
        let at = self.find(slot);
        self.used += usize::from(std::mem::replace(&mut self.entries[at].slot, slot) == NONE);
        at
    }

    /// Moves later entries back, so that no search ends early at the gap.
    #[inline(always)]
    fn vacate(&mut self, mut gap: usize) {
        let (mask, mut at) = (self.entries.len() - 1, gap);
        loop {
            at = (at + 1) & mask;
            let entry = self.entries[at];
            if entry.slot == NONE {
                break;
            } else if at.wrapping_sub(self.home(entry.slot)) & mask >= at.wrapping_sub(gap) & mask {
                (self.entries[gap], gap) = (entry, at);
            }
        }
        self.entries[gap] = VACANT;
        self.used -= 1;
    }

    #[cold]
    fn resize(&mut self, count: usize) {
        for entry in std::mem::replace(&mut self.entries, vec![VACANT; count]) {
            if entry.slot != NONE {
                let at = self.find(entry.slot);
                self.entries[at] = entry;
            }
        }
    }

    /// Gives up the memory that a burst has left. `needed` is about the most claims that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        let needed = needed.max(16);
        if self.entries.len() > 16 * self.used.max(needed) {
            self.resize(self.entries.len() / 4);
        }
        if self.claims.len() > 8 * needed {
            // Claims keep their numbers. The lowest free ones are used first, so the highest fall out of use.
            let end = self.claims.iter().rposition(|it| it.slot != NONE).map_or(0, |last| last + 1);
            self.claims.truncate(end);
            self.claims.shrink_to(2 * end);
            self.first_free = NONE;
            for number in (0..end).rev() {
                if self.claims[number].slot == NONE {
                    self.free(number as u32);
                }
            }
        }
        if self.vacant_contended.len() == self.contended.len() {
            (self.contended, self.vacant_contended) = Default::default();
        }
        self.spares.retain(|contended| contended.claims.capacity() <= 8 * needed);
        self.spares.shrink(needed);
    }

    /// In its one claim, or else in the sum of its debits.
    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self, slot: Slot) {
        let at = self.find(slot);
        let Entry { oldest, newest, .. } = self.entries[at];
        match self.contended_mut(slot) {
            Some(contended) => contended.debits ^= 64,
            None if oldest == newest => self.claims[oldest as usize].change ^= 32,
            None => self.entries[at].debits ^= 64,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use meridian_model::scatter;

    use super::*;

    fn claimant(step: u64) -> Claimant {
        let (stamp, age) = (Timestamp::from_nanos(step as i64), Age::default());
        Claimant { prepare: step, stamp, age, is_ours: false, is_funded: true, depth: 0 }
    }

    #[test]
    fn each_wallet_has_its_own_claims_through_contention_bursts_and_shrinking() {
        let (mut table, mut open) = (ClaimTable::new(1), vec![]);
        let mut twin = BTreeMap::<Slot, BTreeMap<Timestamp, i64>>::new();
        for step in 1..30_000 {
            let (random, is_burst) = (scatter(step), step % 10_000 < 1_000);
            let slot = (random % if is_burst { 1_000 } else { 20 }) as Slot;
            let (by, change, mut place) =
                (claimant(step), (random >> 20) as i64 % 99 - 49, Place::default());
            if !table.add_plain(slot, change, &by, &mut place) {
                table.contend(slot).add(Claim::new(change, ActionKind::Post, by));
            } else if random >> 58 == 0 {
                table.contend(slot);
            }
            twin.entry(slot).or_default().insert(by.stamp, change);
            open.push((slot, by.stamp, if step % 3 == 0 { Place::default() } else { place }));
            while !is_burst && open.len() > 40 {
                let (slot, stamp, place) =
                    open.swap_remove(scatter(random + open.len() as u64) as usize % open.len());
                if !table.remove_plain(slot, stamp, place) {
                    table.contend(slot).remove(stamp, place, None);
                    table.remove_if_empty(slot);
                }
                twin.get_mut(&slot).unwrap().remove(&stamp);
            }
            table.shrink(0);
            let other = ((random >> 32) % 30) as Slot;
            let expected = twin.get(&other).cloned().unwrap_or_default();
            let claims = table.get(other).into_iter().flat_map(Claims::open);
            assert!(claims.map(|it| (it.stamp, it.change)).eq(expected.clone()));
            let Undecided { debits, credits } =
                table.get(other).map(Claims::undecided).unwrap_or_default();
            assert_eq!(credits - debits, expected.values().sum::<i64>().into());
        }
        assert!(
            !table.has_met_flip.get() && table.entries.len() <= 512 && table.claims.len() <= 128
        );
    }

    #[test]
    fn any_flipped_bit_of_a_plain_claim_or_of_the_sums_is_met_before_it_is_told() {
        let faults: [fn(&mut Entry, &mut PlainClaim, u32); 6] = [
            |it, _, bit| it.debits ^= 1 << bit,
            |it, _, bit| it.credits ^= 1 << bit,
            |_, it, bit| it.change ^= 1 << bit,
            |_, it, bit| it.prepare ^= 1 << bit,
            |_, it, bit| it.stamp = Timestamp::from_nanos(it.stamp.as_nanos() ^ 1 << bit),
            |_, it, _| it.is_ours ^= true,
        ];
        for (fault, bit) in faults.iter().flat_map(|it| (0..64).map(move |bit| (it, bit))) {
            let mut table = ClaimTable::new(1);
            table.add_plain(7, -60, &claimant(1), &mut Place::default());
            let at = table.find(7);
            fault(&mut table.entries[at], &mut table.claims[0], bit);
            table.get(7).and_then(Claims::oldest);
            assert!(table.has_met_flip.get(), "bit {bit}");
        }
    }
}
