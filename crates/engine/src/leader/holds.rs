//! Admission: what undecided attempts have claimed of each wallet, and who waits for them.
//!
//! Under escrow a credit is never parked. A debit is admitted if the wallet covers it however the
//! undecided attempts end, declined if it cannot however they end, and waits only in between.
//! A waiter queues on every wallet that could hold it up, or the young would take each in turn while
//! it waited for another. Queues are in order of age, and deadlock is avoided by wait-die:
//! see [`Holds::may_park`].
//!
//! While credits keep coming, a waiting debit can never be declined. So a wallet whose first waiter
//! starves is *drained*: younger credits yield until all who were queued then are decided.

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
    /// It pays a wallet that is being drained, so it must try again later.
    Yield,
    Decline(Slot),
    Overflow(Slot),
}

/// Where a claim is likely to be among its wallet's, which spares a hot wallet the search.
#[derive(Clone, Copy, Default)]
pub struct Place(u32);

/// Most wallets have one claim and no waiter, which needs no memory beyond the table's.
enum Hold {
    Lone { change: i64, stamp: Timestamp, age: Age },
    Crowded(Box<Crowd>),
}

#[derive(Default)]
struct Crowd {
    debits: i128,
    credits: i128,
    /// In order of stamp. A released claim loses its age, and the first is never a released one.
    claims: VecDeque<(Timestamp, Option<Age>)>,
    live_claims: usize,
    /// How many have left the front of `claims`.
    passed: u32,
    /// With the time at which each came.
    queue: BTreeMap<(Age, Waiter), Monotonic>,
    guests_queued: usize,
    drain: Option<Drain>,
}

#[derive(Clone, Copy)]
struct Drain {
    /// The age of the waiter that starved. Younger credits yield.
    since: Timestamp,
    /// It ends when no waiter is older than this.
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
    /// Emptied ones. A popular wallet's crowd comes and goes with every wave.
    #[expect(clippy::vec_box, reason = "it is the boxes that are reused")]
    spare: Vec<Box<Crowd>>,
    /// Wallets with a queue, whose claims or waiters have changed.
    pub woken: Vec<Slot>,
}

impl Holds {
    pub fn new(admission: Admission, starving: Span) -> Self {
        let _ = starving; let starving = Span::from_millis(knob("STARVE", 12));
        Self { admission, starving, holds: FxHashMap::default(), spare: vec![], woken: vec![] }
    }

    /// `needed` is about the most claims that there have lately been.
    pub fn stir(&mut self) { self.woken.extend(self.holds.iter().filter(|h| h.1.crowd().is_some_and(|c| c.guests_queued > 0)).map(|h| *h.0)); }
    pub fn shrink(&mut self, needed: usize) {
        super::tables::shrink_after_burst(&mut self.holds, needed);
        self.spare.retain(|crowd| crowd.claims.capacity() <= 8 * needed.max(16));
        self.spare.truncate(needed);
    }

    fn crowd(&self, slot: Slot) -> Option<&Crowd> {
        self.holds.get(&slot)?.crowd()
    }

    pub fn rule(&self, book: &impl Book, postings: &[Posting], age: Age) -> Ruling {
        let mut ruling = Ruling::Admit;
        for &Posting { slot, change } in postings {
            let account = book.account(slot);
            let hold = self.holds.get(&slot);
            let (debits, credits) = hold.map_or((0, 0), Hold::sums);
            let crowd = hold.and_then(Hold::crowd);
            let after = i128::from(account.balance) + i128::from(change);
            let lowest = -i128::from(account.terms.overdraft_limit);
            let behind_older = crowd.and_then(Crowd::first).is_some_and(|first| first.0 < age);
            let starves_it = change > 0 && crowd.is_some_and(|crowd| crowd.pauses_credits_of(age));
            let must_wait = match self.admission {
                Admission::Locks => behind_older || hold.and_then(Hold::oldest).is_some(),
                Admission::Escrow => change < 0 && ((behind_older && (knob("PASS", 0) == 0 || crowd.is_some_and(|c| c.drain.is_some()))) || after - debits < lowest),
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
    pub fn claim(&mut self, postings: &[Posting], stamp: Timestamp, age: Age) -> Place {
        let mut place = Place::default();
        for &Posting { slot, change } in postings {
            match self.holds.entry(slot) {
                Entry::Vacant(entry) => {
                    entry.insert(Hold::Lone { change, stamp, age });
                }
                Entry::Occupied(entry) => {
                    let crowd = entry.into_mut().crowded(&mut self.spare);
                    place = Place(crowd.passed.wrapping_add(crowd.claims.len() as u32));
                    crowd.add(change, stamp, age);
                    if crowd.guests_queued > 0 {
                        self.woken.push(slot);
                    }
                }
            }
        }
        place
    }

    #[inline]
    pub fn release(&mut self, postings: &[Posting], stamp: Timestamp, place: Place) {
        for &Posting { slot, change } in postings {
            let Entry::Occupied(mut entry) = self.holds.entry(slot) else {
                panic!("released a claim that was never made");
            };
            let is_free = match entry.get_mut() {
                Hold::Lone { stamp: claimed, .. } => {
                    assert_eq!(*claimed, stamp, "released another attempt's claim");
                    true
                }
                Hold::Crowded(crowd) => {
                    *crowd.side(change) -= i128::from(change).abs();
                    crowd.forget(stamp, place);
                    self.woken.extend((!crowd.queue.is_empty()).then_some(slot));
                    crowd.queue.is_empty() && crowd.live_claims == 0
                }
            };
            if is_free && let Hold::Crowded(crowd) = entry.remove() {
                self.spare.push(crowd);
            }
        }
    }

    /// The stamp of the oldest undecided Prepare on this wallet.
    #[inline]
    pub fn oldest_claim(&self, slot: Slot) -> Option<Timestamp> {
        self.holds.get(&slot)?.oldest()
    }

    /// The wallets on which these postings can be made to wait.
    fn contested<'p>(&self, postings: &'p [Posting]) -> impl Iterator<Item = Slot> + use<'p> {
        let all = self.admission == Admission::Locks;
        postings.iter().filter(move |posting| all || posting.change < 0).map(|posting| posting.slot)
    }

    /// Wait-die. A guest holds claims in other groups, so it may wait only for younger attempts.
    pub fn may_park(&self, postings: &[Posting], age: Age) -> bool {
        knob("GRACE", 0) > 0 || self.contested(postings).all(|slot| self.holds.get(&slot).is_none_or(|h| h.lets_wait(age)))
    }

    pub fn park(&mut self, postings: &[Posting], age: Age, waiter: Waiter, now: Monotonic) {
        for slot in self.contested(postings) {
            let empty = || Hold::Crowded(Box::default());
            let hold = self.holds.entry(slot).or_insert_with(empty).crowded(&mut self.spare);
            if hold.guests_queued > 0 {
                self.woken.push(slot);
            }
            hold.queue.insert((age, waiter), now);
            hold.guests_queued += usize::from(matches!(waiter, Waiter::Guest(_)));
        }
    }

    pub fn unpark(&mut self, postings: &[Posting], age: Age, waiter: Waiter) {
        for slot in self.contested(postings) {
            let hold = self.holds.get_mut(&slot).expect("it was parked").crowded(&mut self.spare);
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

    /// Starts or ends the wallet's drain. What counts is the wait in this queue, and not the age: a
    /// transfer that has been held up elsewhere would spread the drain to each wallet it came to.
    pub fn review(&mut self, slot: Slot, now: Monotonic, time: Timestamp) {
        let Some(Hold::Crowded(hold)) = self.holds.get_mut(&slot) else { return };
        let Some((&(Age(since, _), _), &came)) = hold.queue.first_key_value() else { return };
        let starves = self.admission == Admission::Escrow && now - came > self.starving;
        let begun = hold.drain.filter(|drain| since <= drain.began);
        hold.drain = begun.or(starves.then_some(Drain { since, began: time }));
    }

    /// The age that a debit takes from the drains that it is part of. With it the oldest drain's
    /// payments pass every other drain. Otherwise two could each wait for the other to end.
    pub fn lend_age(&self, postings: &[Posting], since: Timestamp) -> Timestamp {
        let drains = self.contested(postings).filter_map(|slot| self.crowd(slot)?.drain);
        drains.fold(since, |since, drain| since.min(drain.since))
    }

    pub fn first_waiter(&self, slot: Slot) -> Option<(Age, Waiter)> {
        self.crowd(slot)?.first()
    }

    /// A parked guest that an older attempt has since got in front of.
    pub fn overtaken_guest(&self, slot: Slot, now: Monotonic) -> Option<AttemptId> {
        let hold = self.crowd(slot)?;
        let guests = hold.queue.iter().filter_map(|(&(age, waiter), &came)| match waiter {
            Waiter::Guest(attempt) => Some((age, attempt, came)),
            Waiter::Own(_) => None,
        });
        guests.take(hold.guests_queued).find(|&(age, _, came)| now - came >= Span::from_millis(knob("GRACE", 0)) && !hold.lets_wait(age)).map(|guest| guest.1)
    }
}

impl Hold {
    #[inline]
    fn crowd(&self) -> Option<&Crowd> {
        if let Self::Crowded(crowd) = self { Some(crowd) } else { None }
    }

    #[inline]
    #[expect(clippy::vec_box, reason = "it is the boxes that are reused")]
    fn crowded(&mut self, spare: &mut Vec<Box<Crowd>>) -> &mut Crowd {
        if let Self::Lone { change, stamp, age } = *self {
            let mut crowd = spare.pop().unwrap_or_default();
            crowd.add(change, stamp, age);
            *self = Self::Crowded(crowd);
        }
        let Self::Crowded(crowd) = self else { unreachable!("it was just made so") };
        crowd
    }

    /// Of the debits and of the credits.
    #[inline]
    fn sums(&self) -> (i128, i128) {
        match self {
            &Self::Lone { change, .. } => (-i128::from(change.min(0)), change.max(0).into()),
            Self::Crowded(crowd) => (crowd.debits, crowd.credits),
        }
    }

    #[inline]
    fn oldest(&self) -> Option<Timestamp> {
        match self {
            Self::Lone { stamp, .. } => Some(*stamp),
            Self::Crowded(crowd) => crowd.claims.front().map(|claim| claim.0),
        }
    }

    fn lets_wait(&self, age: Age) -> bool {
        match self {
            Self::Lone { age: claimed, .. } => age < *claimed,
            Self::Crowded(crowd) => crowd.lets_wait(age),
        }
    }
}

impl Crowd {
    #[inline]
    fn add(&mut self, change: i64, stamp: Timestamp, age: Age) {
        *self.side(change) += i128::from(change).abs();
        self.claims.push_back((stamp, Some(age)));
        self.live_claims += 1;
    }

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

    fn forget(&mut self, stamp: Timestamp, place: Place) {
        let mut at = place.0.wrapping_sub(self.passed) as usize;
        if self.claims.get(at).is_none_or(|claim| claim.0 != stamp) {
            at = self.claims.binary_search_by_key(&stamp, |claim| claim.0).expect("it was claimed");
        }
        self.claims[at].1.take().expect("a claim is released once");
        self.live_claims -= 1;
        while self.claims.front().is_some_and(|claim| claim.1.is_none()) {
            self.claims.pop_front();
            self.passed = self.passed.wrapping_add(1);
        }
        // One claim that is stuck at the front must not keep all the later ones in memory.
        if self.claims.len() > 4 * self.live_claims + 1_024 {
            self.claims.retain(|claim| claim.1.is_some());
        }
    }
}
