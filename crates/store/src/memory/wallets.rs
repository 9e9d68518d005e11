//! Every wallet of a book, by slot, in 32 bytes each. A posting or a read of the present touches
//! that one cache line and nothing else.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;
use std::io;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use meridian_engine::{Account, Slot};
use meridian_model::{Currency, Position, Terms, Total, WalletId};
use meridian_time::Timestamp;

use super::arena::Arena;
use super::index::HashIndex;
use super::postings::{BLOCK, Link, Postings};
use crate::codec::Opening;
use crate::failure::ensure;

const COUNT_MASK: i64 = BLOCK as i64 - 1;
const PREFETCH_AHEAD: usize = 8;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Wallet {
    pub id: WalletId,
    pub balance: i64,
    /// The newest posting's timestamp, but for the low bits, which count postings modulo a block.
    newest_and_count: i64,
    terms: u32,
    /// The posting that came last, if a memtable still holds it.
    pub last: Link,
}

impl Wallet {
    /// No posting is above this.
    #[inline]
    pub fn ceiling(&self) -> Timestamp {
        Timestamp::from_nanos(self.newest_and_count | COUNT_MASK)
    }

    /// Returns whether this posting completes a block.
    #[inline]
    fn add(&mut self, timestamp: Timestamp, change: i64) -> bool {
        let count = self.newest_and_count.wrapping_add(1) & COUNT_MASK;
        self.newest_and_count = (self.ceiling().max(timestamp).as_nanos() & !COUNT_MASK) | count;
        // The ledger checks each posting. A run's total, which comes here too, may have wrapped.
        self.balance = self.balance.wrapping_add(change);
        count == 0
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
    padding: [u8; 5],
}

#[derive(Default)]
pub struct Wallets {
    rows: Arena<Wallet>,
    terms: Arena<SharedTerms>,
    index: HashIndex,
    /// Seeded at random, because clients choose the ids.
    hasher: foldhash::quality::RandomState,
}

impl Wallets {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> &Wallet {
        &self.rows[slot]
    }

    #[inline]
    pub fn find(&self, id: WalletId) -> Option<Slot> {
        self.index.find(self.hasher.hash_one(id), |slot| self.rows[slot].id == id)
    }

    #[inline]
    pub fn prefetch(&self, id: WalletId, step: u8) -> Option<Slot> {
        let hash = self.hasher.hash_one(id);
        if step == 0 {
            self.index.prefetch(hash);
            return None;
        }
        self.index
            .find(hash, |_| true)
            .inspect(|&likely| meridian_model::prefetch(&self.rows[likely]))
    }

    #[inline]
    pub fn account(&self, slot: Slot) -> Account {
        let wallet = &self.rows[slot];
        let SharedTerms { opened_at, opening_balance, overdraft_limit, currency, .. } =
            self.terms[wallet.terms];
        Account {
            wallet: wallet.id,
            terms: Terms { currency: Currency(currency), opening_balance, overdraft_limit },
            opened_at: Timestamp::from_nanos(opened_at),
            balance: wallet.balance,
        }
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
        let balance = |(wallet, slot): (&Wallet, Slot)| {
            if wallet.ceiling() > at {
                changed.push(slot);
            }
            (wallet.id, wallet.balance)
        };
        let together = rows.iter().zip(slots).take_while(|it| it.0.terms == rows[0].terms);
        Total::of(terms, together.map(balance))
    }

    pub fn open(&mut self, opening: &Opening) {
        let Terms { currency, opening_balance: balance, overdraft_limit } = opening.terms;
        let terms = self.terms.push(SharedTerms {
            opened_at: opening.at.as_nanos(),
            opening_balance: balance,
            overdraft_limit,
            currency: currency.0,
            padding: [0; 5],
        });
        for (number, &id) in opening.wallets.iter().enumerate() {
            if let Some(later) = opening.wallets.get(number + PREFETCH_AHEAD) {
                self.index.prefetch(self.hasher.hash_one(later));
            }
            let wallet = Wallet { id, balance, newest_and_count: i64::MIN, terms, last: Link::MAX };
            self.index.insert(self.hasher.hash_one(id), self.rows.push(wallet));
        }
    }

    #[inline]
    pub fn post(&mut self, slot: Slot, position: Position, change: i64, postings: &mut Postings) {
        let wallet = &mut self.rows[slot];
        let completes_block = wallet.add(position.timestamp, change);
        wallet.last = postings.push(slot, position, change, wallet.ceiling(), wallet.last);
        let is_own = wallet.id == position.identity.owner;
        postings.latest_own = select_unpredictable(is_own, Some(wallet.last), postings.latest_own);
        if completes_block {
            postings.block_ends.push(wallet.last);
        }
    }

    pub fn restore_opening(&mut self, opening: &Opening) -> io::Result<()> {
        ensure(opening.first == self.len(), "a book's wallets are not consecutive")?;
        self.open(opening);
        Ok(())
    }

    /// Takes in archived postings that sum to `total`, none of them above `ceiling`.
    pub fn restore_total(&mut self, slot: Slot, ceiling: Timestamp, total: i64) -> io::Result<()> {
        ensure(slot < self.len(), "a book has postings of a wallet that it lacks")?;
        self.rows[slot].add(ceiling, total);
        Ok(())
    }
}
