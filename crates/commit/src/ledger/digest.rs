//! What the book must hold, in a few numbers, and the two checks that use them.
//!
//! The ledger keeps the [`Digests`] from the records that it applies, and never from the book's
//! balances. [`Ledger::check_segment`] works them out again from the wallets as they are stored, so
//! a replica can tell by itself that its book is wrong. [`Ledger::digest`] is what replicas compare,
//! to find one whose book is true to a log that is not the group's.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Position, Terms, WalletId, fetch_all, fetch_each, scatter};
use meridian_protocol::ports::{
    Account, Book, PackedDecision, Slot, TallyKey, hash_words, posting_digest, tally_digest,
};
use meridian_time::Timestamp;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::checks::require;
use super::posting::tallies_of;
use super::{Flaw, Ledger, OpenPrepare, Posting, State};

/// So many wallets are read in one step, in about 0.15 ms. With fewer there would be so many sums
/// that a posting would miss the cache for its own.
const SEGMENT_WALLETS: Slot = 32_768;
const INDEX_CHANGED: Flaw = "its holds or terms have changed in memory";

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Digests {
    wallets: u32,
    /// For each segment, the wrapping sum of its wallets' [`wallet_digest`]. It is twice as wide as a
    /// balance, or flips of high bits in two balances would cancel.
    segments: Vec<u128>,
    /// See [`posting_digest`].
    pub history: u64,
}

/// It is odd, so no change to one balance can leave a sum as it was.
#[inline(always)]
fn weight(slot: Slot, wallet: WalletId) -> u64 {
    scatter(wallet ^ u64::from(slot) << 32) | 1
}

/// What a wallet's terms add to its balance, in its digest.
#[inline]
fn terms_digest(terms: Terms, opened_at: Timestamp) -> u128 {
    let [a, b, c] = terms.currency.0;
    let currency = u32::from_le_bytes([a, b, c, 0]).into();
    let fields = [terms.opening_balance, terms.overdraft_limit, opened_at.as_nanos(), currency];
    let add = |sum: u128, (field, n): (i64, u64)| {
        sum.wrapping_add((field as u128).wrapping_mul((scatter(n) | 1).into()))
    };
    fields.into_iter().zip(1..).fold(0, add)
}

/// It is linear in the balance, so a posting can update it without looking at the balance.
#[inline(always)]
fn wallet_digest(slot: Slot, (wallet, balance): (WalletId, i64), terms: u128) -> u128 {
    terms.wrapping_add(balance as u128).wrapping_mul(weight(slot, wallet).into())
}

impl Digests {
    pub(super) fn open(&mut self, opened_at: Timestamp, terms: Terms, wallets: &[WalletId]) {
        let (balance, terms) = (terms.opening_balance, terms_digest(terms, opened_at));
        for &wallet in wallets {
            if self.wallets.is_multiple_of(SEGMENT_WALLETS) {
                self.segments.push(0);
            }
            self.add(self.wallets, wallet_digest(self.wallets, (wallet, balance), terms));
            self.wallets += 1;
        }
    }

    /// `balance` only tells whether the posting wraps round, which is a breach and no damage.
    #[inline(always)]
    pub(super) fn post(
        &mut self,
        wallet: WalletId,
        balance: i64,
        position: Position,
        posting: Posting,
    ) {
        let Posting { slot, change, .. } = posting;
        let moved = i128::from(balance.wrapping_add(change)) - i128::from(balance);
        self.add(slot, (moved as u128).wrapping_mul(weight(slot, wallet).into()));
        self.history = self.history.wrapping_add(posting_digest(slot, position, change));
    }

    #[inline(always)]
    pub(super) fn decide(&mut self, decision: &PackedDecision) {
        self.history = self.history.wrapping_add(decision.digest());
    }

    pub(super) fn tally(&mut self, key: TallyKey, amount: i64) {
        self.history = self.history.wrapping_add(tally_digest(key, amount));
    }

    #[inline(always)]
    fn add(&mut self, slot: Slot, digest: u128) {
        let sum = &mut self.segments[segment_of(slot)];
        *sum = sum.wrapping_add(digest);
    }

    #[inline(always)]
    pub(super) fn fetch_sums(&self, slots: &[Slot]) {
        if size_of_val(&self.segments[..]) <= 64 * slots.len() {
            return fetch_all(&self.segments);
        }
        fetch_each(slots.iter().filter_map(|&slot| self.segments.get(segment_of(slot))));
    }

    /// A book with no wallets has one, which is empty.
    pub fn segments(&self) -> usize {
        self.segments.len().max(1)
    }

    pub fn slots(&self, segment: usize) -> Range<Slot> {
        let first = segment as Slot * SEGMENT_WALLETS;
        first..self.wallets.min(first.saturating_add(SEGMENT_WALLETS))
    }

    #[inline(always)]
    pub(super) fn has(&self, slot: Slot) -> bool {
        slot < self.wallets
    }

    pub(super) fn check_segment(&self, book: &impl Book, segment: usize) -> Result<(), Flaw> {
        self.check_wallets(book, segment)?;
        require(book.is_index_intact(self.slots(segment)), INDEX_CHANGED)
    }

    fn check_wallets(&self, book: &impl Book, segment: usize) -> Result<(), Flaw> {
        if book.wallets() != self.wallets {
            return Err("its book has other wallets than its log opened");
        }
        let (mut slots, mut stored, mut wallets) = (self.slots(segment), 0u128, vec![]);
        while !slots.is_empty() {
            let Account { terms, opened_at, .. } = book.account(slots.start);
            let terms = terms_digest(terms, opened_at);
            book.opened_together(slots.clone(), &mut wallets);
            let digests =
                wallets.iter().zip(&mut slots).map(|(&it, slot)| wallet_digest(slot, it, terms));
            stored = digests.fold(stored, u128::wrapping_add);
        }
        let expected = self.segments.get(segment).copied().unwrap_or(0);
        require(stored == expected, "a wallet in its book is not what its log makes it")
    }
}

#[inline(always)]
pub(super) fn segment_of(slot: Slot) -> usize {
    (slot / SEGMENT_WALLETS) as usize
}

/// `expected` is the history's digest when the book's newest checkpoint began.
pub fn check_saved_history(book: &impl Book, expected: u64) -> Result<(), Flaw> {
    let is_same = book.saved_history() == expected;
    is_same.then_some(()).ok_or("the history that its book saved is not what its log makes it")
}

impl State {
    /// For a book that has just been loaded from the checkpoint that this state came with.
    pub fn check_whole(&self, book: &impl Book) -> Result<(), Flaw> {
        let mut segments = 0..self.digests.segments();
        segments.try_for_each(|segment| self.digests.check_segment(book, segment))?;
        check_saved_history(book, self.digests.history)
    }
}

impl<B: Book> Ledger<B> {
    /// Returns false if its wallets have so many holds that it must be called again.
    pub fn check_segment(&mut self, segment: usize) -> bool {
        let digests = &self.state.digests;
        let Some(is_intact) = self.book.check_index_step(digests.slots(segment)) else {
            return false;
        };
        self.note(
            digests.check_wallets(&self.book, segment).and(require(is_intact, INDEX_CHANGED)),
        );
        true
    }

    /// The same on every replica that has applied the same entries. So it leaves out what has been
    /// posted ahead of the log, and the participant votes and rides, which follow such postings.
    pub fn digest(&self) -> u64 {
        let State { closed, lease_end, next_serial, prepared, digests, .. } = &self.state;
        let mut balances = digests.segments.iter().copied().fold(0, u128::wrapping_add) as u64;
        let (mut history, mut open) = (digests.history, prepared.next_number());
        for (number, it @ OpenPrepare { attempt, stamp, committed, .. }) in prepared.iter() {
            let body = it.body();
            let (stamp, serial) = (stamp.as_nanos() as u64, attempt.serial);
            let head = [open, number, stamp, attempt.owner.into(), serial.term, serial.sequence];
            open = xxh3_64_with_seed(&body.packed(), hash_words(head));
            let Some(timestamp) = committed else { continue };
            let (identity, content) = body.unpack(|identity, Posting { slot, change, .. }| {
                let weight = weight(slot, self.book.account(slot).wallet);
                balances = balances.wrapping_sub(weight.wrapping_mul(change as u64));
                let position = Position { timestamp, identity };
                history = history.wrapping_sub(posting_digest(slot, position, change));
            });
            let position = Position { timestamp, identity };
            let is_old = self.state.agreement.repairs.is_old(number);
            for (key, amount) in tallies_of(&self.book, position, content, is_old) {
                history = history.wrapping_sub(tally_digest(key, amount));
            }
            if attempt.owner == self.group {
                let decision = PackedDecision::confirmed(position, serial, content);
                history = history.wrapping_sub(decision.digest());
                super::labels::for_each_key(position, content, |key| {
                    history = history.wrapping_sub(tally_digest(key, 1));
                });
            }
        }
        let (closed, lease_end) = (closed.as_nanos() as u64, lease_end.as_nanos() as u64);
        let (term, sequence) = (next_serial.term, next_serial.sequence);
        hash_words([balances, history, open, closed, lease_end, term, sequence])
    }
}

#[test]
fn the_same_bit_flipped_in_two_balances_changes_their_sum() {
    let currency = meridian_model::Currency(*b"EUR");
    let terms = Terms { currency, opening_balance: 0, overdraft_limit: 0 };
    let sum = |balance| {
        let terms = terms_digest(terms, Timestamp::ZERO);
        wallet_digest(0, (7, balance), terms).wrapping_add(wallet_digest(1, (8, balance), terms))
    };
    for bit in 0..64 {
        assert_ne!(sum(5), sum(5 ^ 1 << bit), "bit {bit}");
    }
}
