//! Admission: what undecided attempts have claimed of each wallet, and who waits for them.
//!
//! Under escrow a credit never waits. A debit is admitted if the wallet covers it however the
//! undecided attempts end, declined if it cannot however they end, and waits only in between.
//! Queues are in order of age, and deadlock is avoided by wait-die: see [`Holds::may_park`].

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use meridian_model::{Admission, Identity, scatter};
use meridian_time::Timestamp;
use rustc_hash::FxHashMap;

use crate::ledger::Posting;
use crate::ports::{Book, Slot};
use crate::wire::AttemptId;

/// Lower is older. A request keeps its stamp across attempts, so it ends up the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age(Timestamp, u64);

impl Age {
    pub fn new(stamp: Timestamp, identity: Identity) -> Self {
        let id = identity.id as u64 ^ (identity.id >> 64) as u64;
        Self(stamp, scatter(identity.owner) ^ id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiter {
    /// One of our own transfers. It has prepared nothing anywhere, so it may always wait.
    Own(Identity),
    Guest(AttemptId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Admit,
    Wait(Slot),
    Decline(Slot),
    Overflow(Slot),
}

#[derive(Default)]
struct Hold {
    debits: i128,
    credits: i128,
    /// In order of stamp. A released claim loses its age, and the first is never a released one.
    claims: VecDeque<(Timestamp, Option<Age>)>,
    live_claims: usize,
    queue: BTreeSet<(Age, Waiter)>,
}

pub struct Holds {
    admission: Admission,
    holds: FxHashMap<Slot, Hold>,
    /// Wallets with a queue, whose claims have changed.
    pub woken: Vec<Slot>,
}

impl Holds {
    pub fn new(admission: Admission) -> Self {
        Self { admission, holds: FxHashMap::default(), woken: vec![] }
    }

    pub fn rule(&self, book: &impl Book, postings: &[Posting], age: Age) -> Ruling {
        let mut ruling = Ruling::Admit;
        for &Posting { slot, change } in postings {
            let account = book.account(slot);
            let hold = self.holds.get(&slot);
            let (debits, credits) = hold.map_or((0, 0), |hold| (hold.debits, hold.credits));
            let after = i128::from(account.balance) + i128::from(change);
            let lowest = -i128::from(account.terms.overdraft_limit);
            let behind_older =
                hold.and_then(|h| h.queue.first()).is_some_and(|first| first.0 < age);
            let must_wait = match self.admission {
                Admission::Locks => behind_older || hold.is_some_and(|hold| hold.live_claims > 0),
                Admission::Escrow => change < 0 && (behind_older || after - debits < lowest),
            };
            if change < 0 && after + credits < lowest {
                return Ruling::Decline(slot);
            } else if change > 0 && after + credits > i128::from(i64::MAX) {
                return Ruling::Overflow(slot);
            } else if must_wait && ruling == Ruling::Admit {
                ruling = Ruling::Wait(slot);
            }
        }
        ruling
    }

    /// `stamp` is above that of every earlier claim.
    pub fn claim(&mut self, postings: &[Posting], stamp: Timestamp, age: Age) {
        for posting in postings {
            let hold = self.holds.entry(posting.slot).or_default();
            *hold.side(posting.change) += i128::from(posting.change).abs();
            hold.claims.push_back((stamp, Some(age)));
            hold.live_claims += 1;
        }
    }

    pub fn release(&mut self, postings: &[Posting], stamp: Timestamp) {
        for posting in postings {
            let Entry::Occupied(mut entry) = self.holds.entry(posting.slot) else {
                panic!("released a claim that was never made");
            };
            let hold = entry.get_mut();
            *hold.side(posting.change) -= i128::from(posting.change).abs();
            hold.forget(stamp);
            if !hold.queue.is_empty() {
                self.woken.push(posting.slot);
            } else if hold.live_claims == 0 {
                entry.remove();
            }
        }
    }

    /// The stamp of the oldest undecided Prepare on this wallet.
    #[inline]
    pub fn oldest_claim(&self, slot: Slot) -> Option<Timestamp> {
        Some(self.holds.get(&slot)?.claims.front()?.0)
    }

    /// Wait-die. A guest holds claims in other groups, so it may wait only for younger attempts.
    pub fn may_park(&self, slot: Slot, age: Age) -> bool {
        self.holds[&slot].oldest_age().is_none_or(|oldest| age < oldest)
    }

    pub fn park(&mut self, slot: Slot, age: Age, waiter: Waiter) {
        self.holds.entry(slot).or_default().queue.insert((age, waiter));
    }

    pub fn unpark(&mut self, slot: Slot, age: Age, waiter: Waiter) {
        if let Some(hold) = self.holds.get_mut(&slot) {
            hold.queue.remove(&(age, waiter));
            self.woken.push(slot);
        }
    }

    pub fn next_waiter(&mut self, slot: Slot) -> Option<Waiter> {
        let hold = self.holds.get_mut(&slot)?;
        let next = hold.queue.pop_first();
        if next.is_none() && hold.live_claims == 0 {
            self.holds.remove(&slot);
        }
        next.map(|(_, waiter)| waiter)
    }

    /// Takes out the parked guests that an older attempt has since got in front of.
    pub fn evict_guests(&mut self, slot: Slot) -> Vec<AttemptId> {
        let mut evicted = vec![];
        if let Some(hold) = self.holds.get_mut(&slot)
            && let Some(oldest) = hold.oldest_age()
        {
            hold.queue.retain(|&(age, waiter)| match waiter {
                Waiter::Guest(attempt) if age >= oldest => {
                    evicted.push(attempt);
                    false
                }
                _ => true,
            });
        }
        if !evicted.is_empty() {
            self.woken.push(slot);
        }
        evicted
    }
}

impl Hold {
    fn side(&mut self, change: i64) -> &mut i128 {
        if change < 0 { &mut self.debits } else { &mut self.credits }
    }

    fn oldest_age(&self) -> Option<Age> {
        self.claims.iter().filter_map(|claim| claim.1).min()
    }

    fn forget(&mut self, stamp: Timestamp) {
        let at = self.claims.binary_search_by_key(&stamp, |claim| claim.0).expect("it was claimed");
        self.claims[at].1.take().expect("a claim is released once");
        self.live_claims -= 1;
        while self.claims.front().is_some_and(|claim| claim.1.is_none()) {
            self.claims.pop_front();
        }
        // One claim that is stuck at the front must not keep all the later ones in memory.
        if self.claims.len() > 4 * self.live_claims + 1_024 {
            self.claims.retain(|claim| claim.1.is_some());
        }
    }
}
