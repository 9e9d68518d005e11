//! Admission: what undecided attempts have claimed of each wallet, and who waits for them.
//!
//! Under escrow a credit is never parked. A debit is admitted if the wallet covers it however the
//! undecided attempts end, declined if it cannot however they end, and waits only in between.
//! A waiter queues on every wallet that could hold it up, or the young would take each in turn while
//! it waited for another. Queues are in order of age, and deadlock is avoided by wait-die:
//! see [`Holds::may_park`].

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use meridian_model::{Admission, Identity, scatter};
use meridian_time::{Monotonic, Span, Timestamp};
use rustc_hash::FxHashMap;

use crate::ledger::Posting;
use crate::ports::{Book, Slot};
use crate::timing;
use crate::wire::AttemptId;

/// Lower is older. A transfer keeps its age across attempts, so it ends up the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age(Timestamp, u64);

impl Age {
    pub fn new(stamp: Timestamp, identity: Identity) -> Self {
        let id = identity.id as u64 ^ (identity.id >> 64) as u64;
        Self(stamp, scatter(identity.owner) ^ id)
    }
}

/// Beyond this many, a transfer that must try again may lose its age. The others still finish.
const SENIORS_MAX: usize = 8_192;

/// The ages of transfers that were told to try again. A request lives only a few seconds, and its
/// client's next has a new stamp. Were that its age, then in a long queue the oldest would always
/// be about to expire, and none would stay the oldest for long enough to win.
#[derive(Default)]
pub struct Seniority {
    /// Two generations, so that forgetting needs no search.
    recent: FxHashMap<Identity, Timestamp>,
    earlier: FxHashMap<Identity, Timestamp>,
    turn_over_at: Monotonic,
}

impl Seniority {
    #[inline]
    pub fn since(&self, identity: Identity, stamp: Timestamp) -> Timestamp {
        let kept = self.recent.get(&identity).or_else(|| self.earlier.get(&identity));
        kept.map_or(stamp, |&since| since.min(stamp))
    }

    pub fn keep(&mut self, identity: Identity, since: Timestamp, now: Monotonic) {
        if now >= self.turn_over_at || self.recent.len() >= SENIORS_MAX {
            self.earlier = std::mem::take(&mut self.recent);
            self.turn_over_at = now + timing::REQUEST_DEADLINE;
        }
        self.recent.insert(identity, since);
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
    Wait,
    /// Try again later: see [`timing::Profile::starving`].
    Yield,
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
    /// With the time at which each came.
    queue: BTreeMap<(Age, Waiter), Monotonic>,
    wanted: i128,
    guests_queued: usize,
    drain: Option<Drain>,
}

/// A pause in a wallet's credits, which lasts until all who were queued at its start are decided.
#[derive(Clone, Copy)]
struct Drain {
    /// The age of the waiter that starved. Younger credits yield.
    since: Timestamp,
    began: Timestamp,
}

pub fn knob(name: &'static str, default: i64) -> i64 {
    static ALL: std::sync::LazyLock<Vec<(String, i64)>> = std::sync::LazyLock::new(|| std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("K_")?.to_string(), v.parse().ok()?))).collect());
    ALL.iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}

pub struct Holds {
    admission: Admission,
    starving: Span,
    holds: FxHashMap<Slot, Hold>,
    /// Wallets with a queue, whose claims or waiters have changed.
    pub woken: Vec<Slot>,
}

impl Holds {
    pub fn new(admission: Admission, starving: Span) -> Self {
        let starving = Span::from_millis(knob("STARVE", starving.as_micros() / 1000));
        Self { admission, starving, holds: FxHashMap::default(), woken: vec![] }
    }

    pub fn shrink(&mut self) {
        super::tables::shrink_after_burst(&mut self.holds);
    }

    pub fn rule(&self, book: &impl Book, postings: &[Posting], age: Age) -> Ruling {
        let mut ruling = Ruling::Admit;
        for &Posting { slot, change } in postings {
            let account = book.account(slot);
            let hold = self.holds.get(&slot);
            let (debits, credits) = hold.map_or((0, 0), |hold| (hold.debits, hold.credits));
            let after = i128::from(account.balance) + i128::from(change);
            let lowest = -i128::from(account.terms.overdraft_limit);
            let behind_older = hold.and_then(Hold::first).is_some_and(|first| first.0 < age);
            let starves_it = change > 0 && hold.is_some_and(|hold| hold.pauses_credits_of(age));
            let must_wait = match self.admission {
                Admission::Locks => behind_older || hold.is_some_and(|hold| hold.live_claims > 0),
                Admission::Escrow => change < 0 && (behind_older || after - debits < lowest),
            };
            if change < 0 && after + credits < lowest {
                return Ruling::Decline(slot);
            } else if change > 0 && after + credits > i128::from(i64::MAX) {
                return Ruling::Overflow(slot);
            } else if starves_it {
                ruling = Ruling::Yield;
            } else if must_wait && ruling == Ruling::Admit {
                ruling = Ruling::Wait;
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
            if hold.guests_queued > 0 {
                self.woken.push(posting.slot);
            }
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

    /// The wallets on which these postings can be made to wait.
    fn contested<'p>(&self, postings: &'p [Posting]) -> impl Iterator<Item = Slot> + use<'p> {
        let all = self.admission == Admission::Locks;
        postings.iter().filter(move |posting| all || posting.change < 0).map(|posting| posting.slot)
    }

    /// Wait-die. A guest holds claims in other groups, so it may wait only for younger attempts.
    pub fn may_park(&self, postings: &[Posting], age: Age) -> bool {
        self.contested(postings).all(|slot| self.holds.get(&slot).is_none_or(|h| h.lets_wait(age)))
    }

    pub fn park(&mut self, postings: &[Posting], age: Age, waiter: Waiter, now: Monotonic) {
        for posting in postings.iter().filter(|p| p.change < 0) { self.holds.entry(posting.slot).or_default().wanted -= i128::from(posting.change); }
        for slot in self.contested(postings) {
            let hold = self.holds.entry(slot).or_default();
            if hold.guests_queued > 0 {
                self.woken.push(slot);
            }
            hold.queue.insert((age, waiter), now);
            hold.guests_queued += usize::from(matches!(waiter, Waiter::Guest(_)));
        }
    }

    pub fn unpark(&mut self, postings: &[Posting], age: Age, waiter: Waiter) {
        for posting in postings.iter().filter(|p| p.change < 0) { self.holds.entry(posting.slot).or_default().wanted += i128::from(posting.change); }
        for slot in self.contested(postings) {
            let hold = self.holds.get_mut(&slot).expect("it was parked");
            hold.queue.remove(&(age, waiter));
            hold.guests_queued -= usize::from(matches!(waiter, Waiter::Guest(_)));
            if !hold.queue.is_empty() {
                self.woken.push(slot);
            } else if hold.live_claims == 0 {
                self.holds.remove(&slot);
            } else {
                hold.drain = None;
            }
        }
    }

    /// Starts or ends the wallet's drain.
    pub fn review(&mut self, book: &impl Book, slot: Slot, now: Monotonic, time: Timestamp) {
        let Some(hold) = self.holds.get_mut(&slot) else { return };
        let Some((&(Age(since, _), _), &came)) = hold.queue.first_key_value() else { return };
        let waited = if knob("PARKED", 1) == 1 { now - came } else { time - since };
        let account = book.account(slot);
        let in_sight = i128::from(account.balance) + i128::from(account.terms.overdraft_limit) + hold.credits - hold.debits;
        let patience = if hold.wanted <= in_sight { self.starving * knob("SIGHT", 1) } else { self.starving };
        let starves = self.admission == Admission::Escrow && waited > patience;
        let begun = hold.drain.filter(|drain| since <= drain.began);
        hold.drain = begun.or(starves.then_some(Drain { since, began: time }));
    }

    /// A debit that drains a wallet is as old as the drain.
    pub fn lend_age(&self, postings: &[Posting], since: Timestamp) -> Timestamp {
        let drains = self.contested(postings).filter_map(|slot| self.holds.get(&slot)?.drain);
        drains.fold(since, |since, drain| since.min(drain.since))
    }

    pub fn first_waiter(&self, slot: Slot) -> Option<(Age, Waiter)> {
        self.holds.get(&slot)?.first()
    }

    /// A parked guest that an older attempt has since got in front of.
    pub fn overtaken_guest(&self, slot: Slot) -> Option<AttemptId> {
        let hold = self.holds.get(&slot)?;
        let guests = hold.queue.keys().filter_map(|&(age, waiter)| match waiter {
            Waiter::Guest(attempt) => Some((age, attempt)),
            Waiter::Own(_) => None,
        });
        guests.take(hold.guests_queued).find(|&(age, _)| !hold.lets_wait(age)).map(|guest| guest.1)
    }
}

impl Hold {
    fn side(&mut self, change: i64) -> &mut i128 {
        if change < 0 { &mut self.debits } else { &mut self.credits }
    }

    fn first(&self) -> Option<(Age, Waiter)> {
        self.queue.first_key_value().map(|first| *first.0)
    }

    fn pauses_credits_of(&self, age: Age) -> bool {
        let is_older = |first: (Age, _)| first.0 < age;
        self.drain.is_some_and(|drain| drain.since < age.0 || self.first().is_some_and(is_older))
    }

    fn lets_wait(&self, age: Age) -> bool {
        self.first().is_none_or(|first| age <= first.0)
            && self.claims.iter().filter_map(|claim| claim.1).all(|claimed| age < claimed)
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
