//! One wallet's claims and waiters, unless it has only plain claims.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::prefetch_beyond;
use meridian_money::ActionKind;
use meridian_protocol::ports::Slot;
use meridian_time::Timestamp;

use super::lows::LowBalances;
use super::operations::OperationClaims;
use super::precedence::Precedence;
use super::queue::Queue;
use super::{Age, Claimant, Draw, Place};
use crate::ledger::PrepareNumber;
use crate::money::Undecided;
use crate::parity;

#[derive(Clone, Copy)]
pub struct Claim {
    pub stamp: Timestamp,
    pub age: Age,
    pub is_ours: bool,
    pub is_open: bool,
    /// See [`Escrow::forgo`](super::Escrow::forgo).
    pub is_forgone: bool,
    pub change: i64,
    pub kind: ActionKind,
    pub prepare: PrepareNumber,
    /// What riders may still take of a credit.
    pub spare: i64,
    pub depth: u32,
    pub parity: u8,
}

impl Claim {
    #[inline(always)]
    pub fn new(change: i64, kind: ActionKind, by: Claimant) -> Self {
        let Claimant { prepare, stamp, age, is_ours, is_funded, depth } = by;
        let (spare, is_open, is_forgone) = (if is_funded { change.max(0) } else { 0 }, true, false);
        Self {
            stamp,
            age,
            is_ours,
            is_open,
            is_forgone,
            change,
            kind,
            prepare,
            spare,
            depth,
            parity: 0,
        }
        .sealed()
    }

    /// Of what judges money or a read. The rest only schedules.
    #[inline(always)]
    fn parity(&self) -> u8 {
        let flags =
            u64::from(self.is_open ^ self.is_ours) ^ u64::from(self.is_forgone) ^ self.kind as u64;
        let amounts = (self.stamp.as_nanos() ^ self.change ^ self.spare) as u64;
        parity::of_words([amounts, self.prepare, flags])
    }

    #[inline(always)]
    pub fn sealed(self) -> Self {
        Self { parity: self.parity(), ..self }
    }

    #[inline(always)]
    pub fn is_intact(&self) -> bool {
        self.parity == self.parity()
    }
}

#[derive(Clone, Copy)]
pub struct Drain {
    /// The age of the waiter that starved. Younger credits yield.
    pub since: Timestamp,
    /// It ends when no waiter is older than this.
    pub began: Timestamp,
    /// Set once it has dragged on. Then no debit passes an older one.
    pub is_strict: bool,
}

#[derive(Default)]
pub struct ContendedWallet {
    pub debits: i128,
    credits: i128,
    /// Of those credits, what riders may still take and what they have taken.
    pub spare: i128,
    drawn: i128,
    /// The XOR of those four.
    parity: i128,
    /// In a claim that they have taken in or given up.
    has_met_flip: bool,
    /// In order of stamp. The first is never a released one.
    pub claims: VecDeque<Claim>,
    live_claims: usize,
    /// The greatest depth of any claim, and of any that has ended. The gap between them is about how
    /// many riders must yet be decided one after another.
    deepest: u32,
    deepest_decided: u32,
    /// How many have left the front of `claims`.
    passed: u32,
    /// `drawn`, by the credit's stamp.
    draws: BTreeMap<Timestamp, i64>,
    /// No claim below this has anything spare.
    spare_from: Timestamp,
    pub operations: OperationClaims,
    pub queue: Queue,
    /// Whether it is among [`Escrow::woken`](super::Escrow::woken).
    pub is_woken: bool,
    pub drain: Option<Drain>,
    /// Kept from when a debit has to wait, until they have gone unused for long.
    pub lows: Option<Box<LowBalances>>,
    /// Kept while a step has a turn or a claim is old, and a little longer.
    pub precedence: Option<Box<Precedence>>,
}

impl ContendedWallet {
    #[inline(always)]
    fn sums(&self) -> i128 {
        self.debits ^ self.credits ^ self.spare ^ self.drawn
    }

    #[inline(always)]
    pub fn is_intact(&self) -> bool {
        self.parity == self.sums() && !self.has_met_flip
    }

    /// A bit that has flipped in the sums stays visible.
    #[inline(always)]
    fn change_sums(&mut self, change: impl FnOnce(&mut Self)) {
        let before = self.sums();
        change(self);
        self.parity ^= before ^ self.sums();
    }

    /// Adds a claim's amounts to the sums, or with a `sign` of -1 takes them away.
    #[inline(always)]
    fn count(&mut self, claim: Claim, sign: i128) {
        self.has_met_flip |= !claim.is_intact();
        self.change_sums(|it| {
            *it.side(claim.change) += sign * i128::from(claim.change).abs();
            it.spare += sign * i128::from(claim.spare);
            if sign < 0 && it.drawn > 0 {
                it.drawn -= i128::from(it.draws.remove(&claim.stamp).unwrap_or(0));
            }
        });
    }

    /// Returns the claim's number, for its [`Place`].
    #[inline]
    pub fn add(&mut self, mut claim: Claim) -> u32 {
        claim.depth = claim.depth.max(self.deepest_decided);
        self.deepest = self.deepest.max(claim.depth);
        self.count(claim, 1);
        prefetch_beyond(self.claims.push_back_mut(claim), 8 * size_of::<Claim>());
        self.live_claims += 1;
        self.passed.wrapping_add(self.claims.len() as u32 - 1)
    }

    #[inline]
    pub fn remove(&mut self, stamp: Timestamp, place: Place, committed: Option<Timestamp>) {
        let mut at = place.0.wrapping_sub(self.passed) as usize;
        if self.claims.get(at).is_none_or(|claim| claim.stamp != stamp) {
            at = self.claims.binary_search_by_key(&stamp, |it| it.stamp).expect("it was claimed");
        }
        let claim = self.claims[at];
        assert!(claim.is_open || !claim.is_intact(), "a claim is released once");
        self.claims[at] = Claim { is_open: false, spare: 0, ..claim }.sealed();
        self.deepest_decided = self.deepest_decided.max(claim.depth);
        let change = claim.change;
        if let Some(precedence) = &mut self.precedence {
            precedence.release(claim, self.operations.sums_of(claim), committed.is_some());
        }
        if claim.kind != ActionKind::Post {
            self.operations.remove(claim);
            // A low is judged by the present limit and holds, so none may be from before they changed.
            self.lows.take_if(|_| committed.is_some() && claim.kind != ActionKind::Expect);
        }
        self.count(claim, -1);
        self.live_claims -= 1;
        if let (Some(lows), Some(timestamp)) = (&mut self.lows, committed) {
            lows.posted(timestamp, change);
            self.lows.take_if(|lows| lows.is_full());
        }
        while let Some(claim) = self.claims.pop_front_if(|claim| !claim.is_open) {
            self.has_met_flip |= !claim.is_intact();
            self.passed = self.passed.wrapping_add(1);
        }
        // One claim that is stuck at the front must not keep all the later ones in memory.
        if self.claims.len() > 4 * self.live_claims + 1_024 {
            self.claims.retain(|claim| claim.is_open);
        }
    }

    pub fn forgo(&mut self, stamp: Timestamp) {
        let at = self.claims.binary_search_by_key(&stamp, |it| it.stamp).expect("it was claimed");
        let (claim, kind) = (self.claims[at], ActionKind::Post);
        self.claims[at] = Claim { is_forgone: true, change: 0, spare: 0, kind, ..claim }.sealed();
        if let Some(precedence) = &mut self.precedence {
            precedence.forgo(stamp, self.operations.sums_of(claim));
        }
        self.operations.remove(claim);
        self.count(claim, -1);
    }

    /// Takes `amount`, which must be spare, from the credits that will be decided soonest.
    pub(super) fn draw(&mut self, slot: Slot, mut amount: i128, draws: &mut Vec<Draw>) {
        self.change_sums(|it| (it.spare, it.drawn) = (it.spare - amount, it.drawn + amount));
        let first = self.claims.partition_point(|claim| claim.stamp < self.spare_from);
        let mut credits = self.claims.range_mut(first..).filter(|claim| claim.spare > 0);
        while amount > 0 {
            let credit = credits.next().expect("P5: a rider takes only what is spare");
            let taken = amount.min(credit.spare.into()) as i64;
            self.has_met_flip |= !credit.is_intact();
            *credit = Claim { spare: credit.spare - taken, ..*credit }.sealed();
            amount -= i128::from(taken);
            *self.draws.entry(credit.stamp).or_default() += taken;
            self.spare_from = credit.stamp;
            let Claim { stamp, prepare, depth, .. } = *credit;
            draws.push(Draw { slot, stamp, credit: prepare, amount: taken, depth });
        }
    }

    /// The money is not drawn on again, so it can be spent once its credit is decided.
    pub(super) fn call_off(&mut self, draw: &Draw) {
        if let Some(drawn) = self.draws.get_mut(&draw.stamp) {
            *drawn -= draw.amount;
            if *drawn == 0 {
                self.draws.remove(&draw.stamp);
            }
            self.change_sums(|it| it.drawn -= i128::from(draw.amount));
        }
    }

    /// Makes an empty one fit for another wallet.
    pub fn reset(&mut self) {
        (self.spare_from, self.is_woken) = (Timestamp::ZERO, false);
        (self.deepest, self.deepest_decided, self.drain) = (0, 0, None);
    }

    #[inline]
    pub fn chain(&self) -> u32 {
        self.deepest - self.deepest_decided
    }

    fn side(&mut self, change: i64) -> &mut i128 {
        if change < 0 { &mut self.debits } else { &mut self.credits }
    }

    pub fn is_empty(&self) -> bool {
        self.live_claims == 0
            && self.queue.is_empty()
            && self.lows.is_none()
            && self.precedence.is_none()
    }

    #[inline]
    pub fn undecided(&self) -> Undecided {
        Undecided { debits: self.debits - self.drawn, credits: self.credits }
    }

    #[inline]
    pub fn wake(&mut self, slot: Slot, woken: &mut Vec<Slot>) {
        if !self.queue.is_empty() && !std::mem::replace(&mut self.is_woken, true) {
            woken.push(slot);
        }
    }

    /// Whether a claim or a waiter may keep even a plain posting out.
    #[inline]
    pub fn is_restricted(&self) -> bool {
        self.operations.amendments > 0
            || self.queue.has_overrides()
            || self.precedence.as_ref().is_some_and(|it| it.has_turns())
    }

    /// Whether waiters go strictly by age.
    #[inline]
    pub fn is_in_order(&self) -> bool {
        self.drain.is_some_and(|drain| drain.is_strict)
    }

    #[inline]
    pub fn is_behind_older(&self, age: Age) -> bool {
        self.is_in_order() && self.queue.has_older_than(age)
    }

    pub fn pauses_credits_of(&self, age: Age) -> bool {
        self.drain.is_some_and(|drain| drain.since < age.since || self.queue.has_older_than(age))
    }

    /// Tells the ages that would wait only for younger attempts.
    pub fn lets_wait(&self) -> impl Fn(Age) -> bool {
        let oldest = self.claims.iter().filter(|claim| claim.is_open).map(|claim| claim.age).min();
        move |age| !self.is_behind_older(age) && oldest.is_none_or(|oldest| age < oldest)
    }
}

#[test]
fn any_flipped_bit_of_a_claim_or_of_the_sums_is_met_before_it_changes_what_is_undecided() {
    let faults: [fn(&mut ContendedWallet, u32); 8] = [
        |it, bit| it.debits ^= 1 << bit,
        |it, bit| it.credits ^= 1 << bit,
        |it, bit| it.spare ^= 1 << bit,
        |it, bit| it.drawn ^= 1 << bit,
        |it, bit| it.claims[0].change ^= 1 << bit,
        |it, bit| it.claims[0].spare ^= 1 << bit,
        |it, bit| it.claims[0].prepare ^= 1 << bit,
        |it, _| it.claims[0].is_open ^= true,
    ];
    for (fault, bit) in faults.iter().flat_map(|it| (0..64).map(move |bit| (it, bit))) {
        let mut wallet = ContendedWallet::default();
        for (stamp, change) in [(1, 70), (2, -60)] {
            let (stamp, spare) = (Timestamp::from_nanos(stamp), i64::max(change, 0));
            let (age, kind, prepare, depth, parity, is_forgone) = Default::default();
            let is_open = true;
            let claim = Claim {
                stamp,
                age,
                is_ours: false,
                is_open,
                is_forgone,
                change,
                kind,
                prepare,
                spare,
                depth,
                parity,
            };
            wallet.add(claim.sealed());
        }
        wallet.draw(0, 5, &mut vec![]);
        assert!(wallet.is_intact());
        fault(&mut wallet, bit);
        wallet.remove(Timestamp::from_nanos(1), Place::default(), None);
        assert!(!wallet.is_intact(), "bit {bit}");
    }
}
