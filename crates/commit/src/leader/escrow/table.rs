//! The claims on each wallet, by its slot.
//!
//! Most wallets with a claim have just one [plain](super::plain) claim, and the busy ones have a list of those. Anything
//! else makes a wallet [contended](ContendedWallet), and it stays so until it has no claim and no waiter.
//! `models/sections.pml` has the argument.
//!
//! The cache is cold at every step of a transfer. So the table itself takes only a word for a wallet, a lone claim is
//! released without being read, and all else that a step will touch can be fetched beforehand.

use std::cell::Cell;
use std::hash::BuildHasher;

use meridian_model::{fetch_each, prefetch_beyond, prefetch_whole};
use meridian_money::ActionKind;
use meridian_protocol::ports::Slot;
use meridian_time::Timestamp;

use super::contended::ContendedWallet;
use super::plain::{ClaimList, PlainClaim, PlainClaims};
use super::{Claimant, Place};
use crate::leader::hashing::{MULTIPLIER, folded_product, small_key_map};
use crate::leader::tables::Slab;

const ENTRIES_MIN: usize = 16;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Vacant,
    Lone,
    Listed,
    Contended,
}

/// From the top: a slot, its number among those of its kind, the kind, and a bit that makes the parity even.
#[derive(Clone, Copy, PartialEq)]
struct Entry(u64);

const VACANT: Entry = Entry(0);

impl Entry {
    #[inline(always)]
    fn new(slot: Slot, kind: Kind, number: u32) -> Self {
        let word = u64::from(slot) << 32 | u64::from(number << 3) | (kind as u64) << 1;
        Self(word | u64::from(word.count_ones() & 1))
    }

    #[inline(always)]
    fn is_intact(self) -> bool {
        self.0.count_ones() & 1 == 0
    }

    #[inline(always)]
    fn slot(self) -> Slot {
        (self.0 >> 32) as Slot
    }

    #[inline(always)]
    fn number(self) -> u32 {
        self.0 as u32 >> 3
    }

    #[inline(always)]
    fn kind(self) -> Kind {
        match self.0 >> 1 & 3 {
            0 => Kind::Vacant,
            1 => Kind::Lone,
            2 => Kind::Listed,
            _ => Kind::Contended,
        }
    }
}

/// One wallet's.
#[derive(Clone, Copy)]
pub enum Claims<'a> {
    Plain(PlainClaims<'a>),
    Contended(&'a ContendedWallet),
}

pub struct ClaimTable {
    /// A power of two of them, at most a quarter in use. A wallet is in the first from its home on that no other has.
    entries: Vec<Entry>,
    used: usize,
    /// Callers choose the wallets.
    secret: u64,
    lone: Slab<PlainClaim>,
    lists: Slab<ClaimList>,
    contended: Slab<Box<ContendedWallet>>,
    /// Whether anything that was read has failed its [parity](crate::parity).
    pub has_met_flip: Cell<bool>,
}

impl ClaimTable {
    pub fn new(seed: u64) -> Self {
        Self {
            entries: vec![VACANT; ENTRIES_MIN],
            used: 0,
            secret: small_key_map::<(), ()>(seed).hasher().hash_one(0u32),
            lone: Slab::default(),
            lists: Slab::default(),
            contended: Slab::default(),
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

    /// The wallet's entry, or the vacant one that it would get. It is never one with a flipped bit.
    #[inline(always)]
    fn find(&self, slot: Slot) -> usize {
        let mut at = self.home(slot);
        loop {
            let entry = self.entries[at];
            if entry == VACANT {
                return at;
            } else if !entry.is_intact() {
                self.has_met_flip.set(true);
            } else if entry.slot() == slot {
                return at;
            }
            at = (at + 1) & (self.entries.len() - 1);
        }
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, slot: Slot) {
        prefetch_beyond(&self.entries[self.home(slot)], 0);
    }

    #[inline(always)]
    pub fn fetch_entries(&self, slots: impl Iterator<Item = Slot>) {
        fetch_each(slots.map(|it| &self.entries[self.home(it)]));
    }

    /// Once its entry has been fetched.
    #[inline(always)]
    pub fn prefetch_claims(&self, slot: Slot) {
        let entry = self.entries[self.find(slot)];
        match entry.kind() {
            Kind::Vacant => {}
            Kind::Lone => prefetch_whole(&self.lone[entry.number()]),
            Kind::Listed => prefetch_whole(&self.lists[entry.number()]),
            Kind::Contended => prefetch_whole::<ContendedWallet>(&self.contended[entry.number()]),
        }
    }

    /// Once [`Self::prefetch_claims`] has done its work.
    #[inline(always)]
    pub fn prefetch_claim(&self, slot: Slot, hint: u32) {
        let entry = self.entries[self.find(slot)];
        if entry.kind() == Kind::Listed {
            self.lists[entry.number()].prefetch(hint);
        }
    }

    #[inline(always)]
    pub fn has(&self, slot: Slot) -> bool {
        self.entries[self.find(slot)] != VACANT
    }

    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Option<Claims<'_>> {
        let (entry, flip) = (self.entries[self.find(slot)], &self.has_met_flip);
        Some(match entry.kind() {
            Kind::Vacant => return None,
            Kind::Lone => Claims::Plain(PlainClaims::lone(&self.lone[entry.number()], flip)),
            Kind::Listed => Claims::Plain(PlainClaims::listed(&self.lists[entry.number()], flip)),
            Kind::Contended => {
                let contended = &self.contended[entry.number()];
                self.note(contended.is_intact());
                Claims::Contended(contended)
            }
        })
    }

    pub fn contended_mut(&mut self, slot: Slot) -> Option<&mut ContendedWallet> {
        let entry = self.entries[self.find(slot)];
        (entry.kind() == Kind::Contended).then(|| &mut *self.contended[entry.number()])
    }

    /// With some that are empty.
    pub fn all_contended(&self) -> impl Iterator<Item = &ContendedWallet> {
        self.contended.items.iter().map(|it| &**it)
    }

    /// Makes the wallet contended if it is not, with all the claims that it has.
    #[inline(never)]
    pub fn contend(&mut self, slot: Slot) -> &mut ContendedWallet {
        let at = self.find_room(slot);
        let (entry, flip) = (self.entries[at], &self.has_met_flip);
        let claims = match entry.kind() {
            Kind::Vacant => None,
            Kind::Lone => Some(PlainClaims::lone(&self.lone[entry.number()], flip)),
            Kind::Listed => Some(PlainClaims::listed(&self.lists[entry.number()], flip)),
            Kind::Contended => return &mut self.contended[entry.number()],
        };
        let number = self.contended.take();
        for claim in claims.into_iter().flat_map(PlainClaims::oldest_first) {
            self.contended[number].add(claim);
        }
        self.replace(at, Entry::new(slot, Kind::Contended, number));
        &mut self.contended[number]
    }

    /// Forgets a contended wallet if it has no claim and no waiter.
    #[inline]
    pub fn remove_if_empty(&mut self, slot: Slot) {
        let at = self.find(slot);
        let entry = self.entries[at];
        if entry.kind() == Kind::Contended && self.contended[entry.number()].is_empty() {
            self.vacate(at);
        }
    }

    /// For a claimant that rides on nothing. Returns the claim's hint, for its [`Place`].
    /// None, with nothing claimed, if the wallet is contended or must be.
    #[inline(always)]
    pub fn add_plain(
        &mut self,
        slot: Slot,
        change: (i64, ActionKind),
        by: &Claimant,
    ) -> Option<u32> {
        let (at, claim) = (self.find_room(slot), PlainClaim::new(change, by));
        let entry = self.entries[at];
        let list = match entry.kind() {
            Kind::Vacant => {
                let number = self.lone.take();
                self.lone[number] = claim;
                (self.entries[at], self.used) =
                    (Entry::new(slot, Kind::Lone, number), self.used + 1);
                return Some(number);
            }
            Kind::Lone => self.begin_list(at),
            Kind::Listed => entry.number(),
            Kind::Contended => return None,
        };
        self.lists[list].add(claim)
    }

    #[inline(never)]
    fn begin_list(&mut self, at: usize) -> u32 {
        let (entry, list) = (self.entries[at], self.lists.take());
        let first = self.lone[entry.number()];
        self.note(first.is_intact());
        self.lists[list].add(first);
        self.replace(at, Entry::new(entry.slot(), Kind::Listed, list));
        list
    }

    /// Returns false, with nothing released, unless that is the hint of the wallet's only claim.
    #[inline(always)]
    pub fn remove_lone(&mut self, slot: Slot, hint: u32) -> bool {
        let at = self.find(slot);
        let is_it = self.entries[at].0 >> 1 == Entry::new(slot, Kind::Lone, hint).0 >> 1;
        if is_it {
            self.vacate(at);
        }
        is_it
    }

    /// Returns false, with nothing released, if the wallet is contended. A claim is missing only if a bit has flipped.
    #[inline(always)]
    pub fn remove_plain(&mut self, slot: Slot, stamp: Timestamp, place: Place) -> bool {
        let at = self.find(slot);
        let entry = self.entries[at];
        let (is_intact, is_last) = match entry.kind() {
            Kind::Vacant => (false, false),
            Kind::Lone => {
                let claim = &self.lone[entry.number()];
                (claim.is_intact() && claim.stamp() == stamp, true)
            }
            Kind::Listed => {
                let list = &mut self.lists[entry.number()];
                (list.remove(stamp, place.0), list.is_empty())
            }
            Kind::Contended => return false,
        };
        self.note(is_intact);
        if is_last {
            self.vacate(at);
        }
        true
    }

    /// As [`Self::find`], for a wallet that may be new.
    #[inline(always)]
    fn find_room(&mut self, slot: Slot) -> usize {
        if 4 * self.used >= self.entries.len() {
            self.resize(2 * self.entries.len());
        }
        self.find(slot)
    }

    /// Gives up what the old entry names.
    #[inline(always)]
    fn replace(&mut self, at: usize, new: Entry) {
        let old = std::mem::replace(&mut self.entries[at], new);
        match old.kind() {
            Kind::Vacant => self.used += 1,
            Kind::Lone => self.lone.give_back(old.number()),
            Kind::Listed => {
                self.lists[old.number()].clear();
                self.lists.give_back(old.number());
            }
            Kind::Contended => {
                self.contended[old.number()].reset();
                self.contended.give_back(old.number());
            }
        }
    }

    /// Moves later entries back, so that no search ends early at the gap.
    #[inline(always)]
    fn vacate(&mut self, mut gap: usize) {
        self.replace(gap, VACANT);
        self.used -= 1;
        let (mask, mut at) = (self.entries.len() - 1, gap);
        loop {
            at = (at + 1) & mask;
            let entry = self.entries[at];
            if entry == VACANT {
                break;
            }
            self.note(entry.is_intact());
            if at.wrapping_sub(self.home(entry.slot())) & mask >= at.wrapping_sub(gap) & mask {
                (self.entries[gap], self.entries[at], gap) = (entry, VACANT, at);
            }
        }
    }

    #[cold]
    fn resize(&mut self, count: usize) {
        for entry in std::mem::replace(&mut self.entries, vec![VACANT; count]) {
            if entry != VACANT {
                self.note(entry.is_intact());
                let at = self.find(entry.slot());
                self.entries[at] = entry;
            }
        }
    }

    /// Gives up the memory that a burst has left. `needed` is about the most claims that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        let needed = needed.max(16);
        if self.entries.len() >= 16 * self.used.max(needed) {
            self.resize(self.entries.len() / 2);
        }
        self.lone.shrink(needed);
        self.lists.shrink(needed);
        self.lists.items.iter_mut().for_each(ClaimList::shrink);
        self.contended.shrink(needed);
        for contended in &mut self.contended.items {
            if contended.claims.capacity() > 8 * contended.claims.len().max(needed) {
                contended.claims.shrink_to_fit();
            }
        }
    }

    /// In its one claim, or else in the sum of its debits.
    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self, slot: Slot) {
        let entry = self.entries[self.find(slot)];
        match entry.kind() {
            Kind::Vacant => {}
            Kind::Lone => self.lone[entry.number()].flip_bit(),
            Kind::Listed => self.lists[entry.number()].flip_bit(),
            Kind::Contended => self.contended[entry.number()].debits ^= 64,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::BTreeMap;

    use meridian_model::scatter;

    use super::super::Age;
    use super::super::contended::Claim;
    use super::*;
    use crate::money::Undecided;

    pub fn claimant(step: u64) -> Claimant {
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
            match table.add_plain(slot, (change, ActionKind::Post), &by) {
                Some(hint) => place = Place(hint),
                None => _ = table.contend(slot).add(Claim::new(change, ActionKind::Post, by)),
            }
            if random >> 58 == 0 {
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
            !table.has_met_flip.get()
                && table.entries.len() <= 512
                && table.lone.items.len() <= 128
        );
    }

    #[test]
    fn a_stuck_claim_keeps_no_later_ones_in_memory_and_hints_may_wrap() {
        let mut table = ClaimTable::new(1);
        let mut add = |step| table.add_plain(7, (-1, ActionKind::Post), &claimant(step)).unwrap();
        let hints = Vec::from_iter((0..70_000).map(&mut add));
        for step in 1..69_999 {
            assert!(table.remove_plain(7, claimant(step).stamp, Place(hints[step as usize])));
        }
        (0..16).for_each(|_| table.shrink(0));
        let claims = table.get(7).unwrap();
        assert!(claims.open().map(|it| it.prepare).eq([0, 69_999]));
        assert!(claims.undecided().debits == 2 && !table.has_met_flip.get());
        assert!(table.lists.items[0].capacity() < 10_000);
    }

    #[test]
    fn no_flipped_bit_of_an_entry_hides_a_claim() {
        for bit in 0..64 {
            let mut table = ClaimTable::new(1);
            table.add_plain(7, (-60, ActionKind::Post), &claimant(1));
            let at = table.find(7);
            table.entries[at].0 ^= 1 << bit;
            table.get(7);
            assert!(table.has_met_flip.get(), "bit {bit}");
        }
    }
}
