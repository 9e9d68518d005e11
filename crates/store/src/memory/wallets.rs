//! Every wallet of a book, by slot, in 32 bytes each. A posting or a read of the present touches
//! that one cache line and nothing else, and tests its [parity](super::parity).

use std::cell::Cell;
use std::hash::BuildHasher;
use std::hint::select_unpredictable;
use std::io;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of};
use meridian_engine::{Account, Posted, Slot};
use meridian_model::{Currency, Position, Terms, Total, WalletId, prefetch_beyond};
use meridian_time::Timestamp;

use super::FETCHED_AT_ONCE;
use super::arena::{Arena, READ_AHEAD_BYTES};
use super::index::HashIndex;
use super::parity::{Flipped, parity, parity_of_word};
use super::postings::{BLOCK, Link, Postings};
use crate::codec::Opening;
use crate::failure::ensure;

/// The lowest byte is the row's parity.
const COUNT_UNIT: i64 = 1 << u8::BITS;
const COUNT_MASK: i64 = (BLOCK as i64 - 1) * COUNT_UNIT;
const LOW_BITS: i64 = BLOCK as i64 * COUNT_UNIT - 1;
const LISTED_MAX: usize = 256;
const PREFETCH_AHEAD: usize = 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Wallet {
    pub id: WalletId,
    pub balance: i64,
    /// The newest posting's timestamp, but for the low bits, which count postings modulo a block
    /// and hold the parity.
    newest_and_count: i64,
    terms: u32,
    /// The posting that came last, if a memtable still holds it.
    pub last: Link,
}

impl Wallet {
    /// No posting is above this.
    #[inline]
    pub fn ceiling(&self) -> Timestamp {
        Timestamp::from_nanos(self.newest_and_count | LOW_BITS)
    }

    /// Returns whether this posting completes a block.
    #[inline]
    fn add(&mut self, timestamp: Timestamp, change: i64) -> bool {
        let count = self.newest_and_count.wrapping_add(COUNT_UNIT) & COUNT_MASK;
        self.newest_and_count = (self.ceiling().max(timestamp).as_nanos() & !LOW_BITS) | count;
        // The ledger checks each posting. A run's total, which comes here too, may have wrapped.
        self.balance = self.balance.wrapping_add(change);
        count == 0
    }

    /// It is due after every change.
    #[inline(always)]
    fn sealed(self) -> Self {
        Self { newest_and_count: self.newest_and_count ^ i64::from(self.parity()), ..self }
    }

    #[inline(always)]
    fn parity(&self) -> u8 {
        let Self { id, balance, newest_and_count, terms, last } = *self;
        parity_of_word(id ^ (balance ^ newest_and_count) as u64 ^ u64::from(terms ^ last))
    }
}

/// What the wallets of one opening have in common.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct SharedTerms {
    opened_at: i64,
    opening_balance: i64,
    overdraft_limit: i64,
    currency: [u8; 3],
    parity: u8,
    padding: [u8; 4],
}

const _: () = assert!(size_of::<SharedTerms>() as u64 == meridian_model::memory::OPENING_BYTES);

#[derive(Default)]
pub struct Wallets {
    rows: Arena<Wallet>,
    terms: Arena<SharedTerms>,
    index: HashIndex,
    /// Seeded at random, because clients choose the ids.
    hasher: foldhash::quality::RandomState,
    has_met_flip: Cell<bool>,
}

impl Wallets {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    pub fn openings(&self) -> u32 {
        self.terms.len()
    }

    /// If so, anything that has been read since may be wrong.
    #[inline]
    pub fn has_met_flip(&self) -> bool {
        self.has_met_flip.get()
    }

    #[inline]
    pub fn note<T>(&self, read: Result<T, Flipped>) -> Option<T> {
        read.inspect_err(|_| self.has_met_flip.set(true)).ok()
    }

    #[inline(always)]
    fn checked<'a, T: Pod>(&self, row: &'a T) -> &'a T {
        if parity(bytes_of(row)) != 0 {
            self.has_met_flip.set(true);
        }
        row
    }

    #[inline(always)]
    pub fn get(&self, slot: Slot) -> &Wallet {
        self.checked(&self.rows[slot])
    }

    #[inline]
    pub fn prefetch_row(&self, slot: Slot) {
        self.rows.prefetch(slot);
    }

    #[inline]
    pub fn fetch_rows(&self, slots: &[Slot]) {
        self.rows.fetch_all(slots.iter().copied());
    }

    #[inline]
    pub fn find(&self, id: WalletId) -> Option<Slot> {
        self.note(self.index.find(self.hasher.hash_one(id), |slot| self.get(slot).id == id))?
    }

    /// A wallet takes three reads of memory, each of which needs the last. So it makes each for many wallets together.
    pub fn find_all(&self, ids: &[WalletId], found: &mut Vec<Option<(Slot, Account)>>) {
        found.clear();
        for ids in ids.chunks(FETCHED_AT_ONCE) {
            let (mut hashes, mut slots) = ([0; FETCHED_AT_ONCE], [0; FETCHED_AT_ONCE]);
            let (hashes, slots) = (&mut hashes[..ids.len()], &mut slots[..ids.len()]);
            hashes.iter_mut().zip(ids).for_each(|(hash, id)| *hash = self.hasher.hash_one(id));
            self.index.fetch_all(hashes);
            for (slot, &hash) in slots.iter_mut().zip(&*hashes) {
                *slot = self.note(self.index.find(hash, |_| true)).flatten().unwrap_or(Slot::MAX);
            }
            self.fetch_rows(slots);
            for wallet in slots.iter().filter_map(|&slot| self.rows.place(slot)) {
                self.terms.prefetch(wallet.terms);
            }
            found.extend(slots.iter().zip(ids).map(|(&likely, &id)| {
                let is_right = likely < self.len() && self.rows[likely].id == id;
                let slot = if is_right { likely } else { self.find(id)? };
                Some((slot, self.account(slot)))
            }));
        }
    }

    #[inline]
    pub fn prefetch(&self, id: WalletId, step: u8) -> Option<Slot> {
        let hash = self.hasher.hash_one(id);
        if step == 0 {
            self.index.prefetch(hash);
            return None;
        }
        self.note(self.index.find(hash, |_| true))?.inspect(|&likely| self.prefetch_row(likely))
    }

    #[inline(always)]
    pub fn account(&self, slot: Slot) -> Account {
        let wallet = self.get(slot);
        // A flipped bit must cost this replica only, and not the process.
        let terms = &self.terms[wallet.terms.min(self.terms.len() - 1)];
        let SharedTerms { opened_at, opening_balance, overdraft_limit, currency, .. } =
            *self.checked(terms);
        Account {
            wallet: wallet.id,
            terms: Terms { currency: Currency(currency), opening_balance, overdraft_limit },
            opened_at: Timestamp::from_nanos(opened_at),
            balance: wallet.balance,
        }
    }

    pub fn opened_together(&self, slots: Range<Slot>, wallets: &mut Vec<(WalletId, i64)>) {
        let rows = self.rows.from(slots.start);
        let rows = &rows[..rows.len().min(slots.len()).min(LISTED_MAX)];
        let count = rows.iter().take_while(|it| it.terms == rows[0].terms).count();
        wallets.clear();
        wallets.extend(rows[..count].iter().map(|wallet| {
            prefetch_beyond(wallet, READ_AHEAD_BYTES);
            (self.checked(wallet).id, wallet.balance)
        }));
    }

    /// The present total of the next few wallets of `slots`, which were opened together on `terms`.
    /// Those that may have postings above `at` are added to `changed`.
    pub fn add_up(
        &self,
        slots: Range<Slot>,
        terms: Terms,
        at: Timestamp,
        changed: &mut Vec<Slot>,
    ) -> Total {
        let rows = self.rows.from(slots.start);
        let rows = &rows[..rows.len().min(2 * LISTED_MAX)];
        let balance = |(wallet, slot): (&Wallet, Slot)| {
            if self.checked(wallet).ceiling() > at {
                changed.push(slot);
            }
            (wallet.id, wallet.balance)
        };
        let together = rows.iter().zip(slots).take_while(|it| it.0.terms == rows[0].terms);
        Total::of(terms, together.map(balance))
    }

    pub fn open(&mut self, opening: &Opening) {
        let Terms { currency, opening_balance: balance, overdraft_limit } = opening.terms;
        let terms = SharedTerms {
            opened_at: opening.at.as_nanos(),
            opening_balance: balance,
            overdraft_limit,
            currency: currency.0,
            parity: 0,
            padding: [0; 4],
        };
        let terms = self.terms.push(SharedTerms { parity: parity(bytes_of(&terms)), ..terms });
        for (number, &id) in opening.wallets.iter().enumerate() {
            if let Some(later) = opening.wallets.get(number + PREFETCH_AHEAD) {
                self.index.prefetch(self.hasher.hash_one(later));
            }
            let wallet = Wallet { id, balance, newest_and_count: i64::MIN, terms, last: Link::MAX };
            let indexed =
                self.index.insert(self.hasher.hash_one(id), self.rows.push(wallet.sealed()));
            self.note(indexed);
        }
    }

    #[inline(always)]
    pub fn post(
        &mut self,
        slot: Slot,
        position: Position,
        change: i64,
        postings: &mut Postings,
    ) -> Posted {
        let row = &mut self.rows[slot];
        let (mut wallet, before) = (*row, Posted { wallet: row.id, balance: row.balance });
        if wallet.parity() != 0 {
            self.has_met_flip.set(true);
        }
        let completes_block = wallet.add(position.timestamp, change);
        wallet.last = postings.push(slot, position, change, wallet.ceiling(), wallet.last);
        *row = wallet.sealed();
        let is_own = wallet.id == position.identity.owner;
        postings.latest_own = select_unpredictable(is_own, wallet.last, postings.latest_own);
        if completes_block {
            postings.block_ends.push(wallet.last);
        }
        before
    }

    pub fn restore_opening(&mut self, opening: &Opening) -> io::Result<()> {
        ensure(opening.first == self.len(), "a book's wallets are not consecutive")?;
        self.open(opening);
        Ok(())
    }

    /// Takes in archived postings, by their sum for each slot. None of them is above `ceiling`.
    pub fn restore_totals(&mut self, totals: &[(Slot, i64)], ceiling: Timestamp) -> io::Result<()> {
        for totals in totals.chunks(FETCHED_AT_ONCE) {
            self.rows.fetch_all(totals.iter().map(|it| it.0));
            for &(slot, total) in totals {
                ensure(slot < self.len(), "a book has postings of a wallet that it lacks")?;
                let mut wallet = *self.get(slot);
                wallet.add(ceiling, total);
                self.rows[slot] = wallet.sealed();
            }
        }
        Ok(())
    }
}

#[test]
fn any_flipped_bit_of_a_wallet_or_its_terms_is_met_at_the_next_use() {
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 90, overdraft_limit: 0 };
    let uses: [fn(&mut Wallets); 4] = [
        |it| _ = it.account(0),
        |it| _ = it.find(7),
        |it| _ = it.post(0, Position::end_of(Timestamp::ZERO), 1, &mut Postings::default()),
        |it| _ = it.add_up(0..1, it.account(1).terms, Timestamp::MAX, &mut vec![]),
    ];
    let of_wallet = (0..256).flat_map(|bit| uses.map(|it| (bit, it)));
    for (bit, used) in of_wallet.chain((256..512).map(|bit| (bit, uses[0]))) {
        let mut wallets = Wallets::default();
        wallets.open(&Opening { first: 0, at: Timestamp::ZERO, terms, wallets: [7, 8].into() });
        uses.iter().for_each(|used| used(&mut wallets));
        assert!(!wallets.has_met_flip());
        let bytes = match bit {
            ..256 => bytemuck::bytes_of_mut(&mut wallets.rows[0]),
            _ => bytemuck::bytes_of_mut(&mut wallets.terms[0]),
        };
        bytes[bit % 256 / 8] ^= 1 << (bit % 8);
        used(&mut wallets);
        assert!(wallets.has_met_flip(), "bit {bit}");
    }
}
