//! Admission: what undecided attempts have claimed of each wallet, and who waits for them.
//!
//! Under escrow a credit is never parked. A debit is admitted if the wallet covers it however the
//! undecided attempts end, and declined if it cannot however they end. In between it may *ride*:
//! it takes what it lacks from particular undecided credits, and commits only if they do, and later.
//! **No unit of money is given to two debits**, so none overdraws at its timestamp.
//!
//! Only what is left waits. A waiter queues on every wallet that could hold it up, or the young would
//! take each in turn while it waited for another. Queues are in order of age, and deadlock is avoided
//! by wait-die: see [`Holds::may_park`].
//!
//! While credits keep coming, a waiting debit cannot be declined in the present. Mostly it can be in
//! the recent past: see [`lows`]. Failing that, a wallet whose first waiter starves is *drained*:
//! younger credits yield until all who were queued then are decided.

mod age;
mod crowd;
mod lows;
mod queue;

use std::collections::hash_map::Entry;

use meridian_model::{Admission, Identity};
use meridian_time::{Monotonic, Span, Timestamp};
use rustc_hash::FxHashMap;

use crate::ledger::{Posting, PrepareNumber};
use crate::ports::{Book, Slot};
use crate::wire::AttemptId;
pub use age::{Age, Seniority};
use crowd::{Claim, Crowd, Drain};
use lows::Lows;
use queue::{Queued, Rank};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiter {
    /// One of our own transfers. It has prepared nothing anywhere, so it may always wait.
    Own(Identity),
    Guest(AttemptId),
}

/// The part of a transfer that wants admission here.
#[derive(Clone, Copy)]
pub struct Bid<'a> {
    pub postings: &'a [Posting],
    pub age: Age,
    /// Its request's stamp, below which it cannot be declined.
    pub stamp: Timestamp,
    pub may_ride: bool,
    /// Whether it must leave its queues as soon as wait-die is against it.
    pub is_watched: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ruling {
    Admit,
    /// It is covered once it has [borrowed](Holds::borrow).
    Ride,
    Wait,
    /// It pays a wallet that is being drained, so it must try again later.
    Yield,
    Decline(Slot),
    /// The wallet could not have paid at this timestamp.
    DeclineAt(Slot, Timestamp),
    Overflow(Slot),
}

/// The Prepare that makes a claim.
#[derive(Clone, Copy)]
pub struct Claimant {
    pub prepare: PrepareNumber,
    pub stamp: Timestamp,
    pub age: Age,
    /// Whether debits may ride on its credits. All its own debits must have been admitted already.
    /// Then it is all but certain, and it can wait for no rider.
    pub is_funded: bool,
}

/// Money that a rider has taken from an undecided credit.
struct Loan {
    credit: PrepareNumber,
    slot: Slot,
    stamp: Timestamp,
    amount: i64,
}

/// Where a claim is likely to be among its wallet's, which spares a hot wallet the search.
#[derive(Clone, Copy, Default)]
pub struct Place(u32);

/// Most wallets have one claim and no waiter, which needs no memory beyond the table's.
enum Hold {
    Lone(Claim),
    Crowded(Box<Crowd>),
}

/// What undecided attempts may do to a balance.
#[derive(Default)]
struct Sums {
    /// The debits, less what they have borrowed.
    taken: i128,
    credits: i128,
    spare: i128,
}

pub struct Holds {
    admission: Admission,
    starving: Span,
    holds: FxHashMap<Slot, Hold>,
    /// Emptied ones. A popular wallet's crowd comes and goes with every wave.
    #[expect(clippy::vec_box, reason = "it is the boxes that are reused")]
    spare: Vec<Box<Crowd>>,
    /// By the rider's stamp.
    loans: FxHashMap<Timestamp, Vec<Loan>>,
    /// Wallets with a queue, whose claims or waiters have changed.
    pub woken: Vec<Slot>,
    pub has_drained: bool,
}

impl Holds {
    pub fn new(admission: Admission, starving: Span) -> Self {
        let holds = FxHashMap::default();
        Self {
            admission,
            starving,
            holds,
            spare: vec![],
            loans: FxHashMap::default(),
            woken: vec![],
            has_drained: false,
        }
    }

    /// `needed` is about the most claims that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        super::tables::shrink_after_burst(&mut self.holds, needed);
        super::tables::shrink_after_burst(&mut self.loans, needed);
        self.spare.retain(|crowd| crowd.claims.capacity() <= 8 * needed.max(16));
        self.spare.truncate(needed);
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.holds.get(&slot).inspect(|&hold| meridian_model::prefetch_whole(hold));
    }

    fn crowd(&self, slot: Slot) -> Option<&Crowd> {
        self.holds.get(&slot)?.crowd()
    }

    pub fn rule(&self, book: &impl Book, bid: Bid, lately: Timestamp) -> Ruling {
        let mut ruling = Ruling::Admit;
        for &Posting { slot, change } in bid.postings {
            let account = book.account(slot);
            let hold = self.holds.get(&slot);
            let Sums { taken, credits, spare } = hold.map_or_else(Sums::default, Hold::sums);
            let crowd = hold.and_then(Hold::crowd);
            let after = i128::from(account.balance) + i128::from(change);
            let lowest = -i128::from(account.terms.overdraft_limit);
            if change < 0 && after + credits < lowest {
                return Ruling::Decline(slot);
            } else if change > 0 && after + credits > i128::from(i64::MAX) {
                return Ruling::Overflow(slot);
            }
            let Some(hold) = hold else { continue };
            let behind_older = crowd.is_some_and(|it| {
                let is_strict = it.drain.is_some_and(|drain| drain.is_strict || (crate::knob!("YOUNG",0)==1 && bid.age.0 > drain.began));
                (is_strict || self.admission == Admission::Locks) && it.queue.has_older_than(bid.age)
            });
            if crate::knob!("PREFER",0) > 0 && change < 0 && lately - bid.stamp > Span::from_millis(crate::knob!("PREFER",0)-1) && let Some(at) = crowd.and_then(|it| it.lows.as_ref()?.short_of(lowest - i128::from(change), bid.stamp)) {
                ruling = ruling.max(Ruling::DeclineAt(slot, at)); continue
            }
            // A claim that is stuck would hold up its riders, and theirs, in wallet after wallet.
            let is_moving =
                || hold.oldest().is_some_and(|oldest| oldest >= lately);
            ruling = ruling.max(match self.admission {
                Admission::Locks if behind_older || hold.oldest().is_some() => Ruling::Wait,
                Admission::Locks => Ruling::Admit,
                _ if change > 0 && crowd.is_some_and(|it| it.pauses_credits_of(bid.age)) => {
                    Ruling::Yield
                }
                _ if change >= 0 || (!behind_older && after - taken >= lowest) => Ruling::Admit,
                _ if !behind_older
                    && bid.may_ride
                    && after - taken + spare >= lowest
                    && is_moving() =>
                {
                    Ruling::Ride
                }
                _ => crowd
                    .and_then(|it| {
                        it.lows.as_ref()?.short_of(lowest - i128::from(change), bid.stamp)
                    })
                    .map_or(Ruling::Wait, |at| Ruling::DeclineAt(slot, at)),
            });
        }
        ruling
    }

    /// Whether the wallet cannot take this change however the undecided attempts end.
    #[inline]
    pub fn is_short(&self, book: &impl Book, Posting { slot, change }: Posting) -> bool {
        let account = book.account(slot);
        let credits = self.holds.get(&slot).map_or(0, |hold| hold.sums().credits);
        let most =
            i128::from(account.balance) + i128::from(account.terms.overdraft_limit) + credits;
        most + i128::from(change) < 0
    }

    /// Covers a bid that was just ruled [`Ruling::Ride`]. Its claim, with this stamp, must follow
    /// at once. Returns the credits that it rides on.
    pub fn borrow(
        &mut self,
        book: &impl Book,
        postings: &[Posting],
        stamp: Timestamp,
    ) -> Vec<PrepareNumber> {
        let mut loans = vec![];
        for &Posting { slot, change } in postings.iter().filter(|posting| posting.change < 0) {
            let Some(hold) = self.holds.get_mut(&slot) else { continue };
            let account = book.account(slot);
            let own = i128::from(account.balance) + i128::from(account.terms.overdraft_limit);
            // Riders that are void or inherited can take more than there is. Borrowing for them too
            // would leave that money looking free once they are gone.
            let lacking = -i128::from(change) - (own - hold.sums().taken).max(0);
            if lacking > 0 {
                hold.crowded(&mut self.spare).lend(slot, lacking, &mut loans);
            }
        }
        let credits = loans.iter().map(|loan| loan.credit).collect();
        self.loans.insert(stamp, loans);
        credits
    }

    /// Only a rider that was aborted has any still open.
    fn end_loans(&mut self, stamp: Timestamp) {
        for loan in &self.loans.remove(&stamp).unwrap_or_default() {
            let hold = self.holds.get_mut(&loan.slot).expect("the rider has a claim on it");
            hold.crowded(&mut self.spare).call_off(loan);
        }
    }

    /// Its stamp is above that of every earlier claim.
    pub fn claim(&mut self, postings: &[Posting], by: Claimant) -> Place {
        let (mut place, Claimant { prepare, stamp, age, is_funded }) = (Place::default(), by);
        for &Posting { slot, change } in postings {
            let spare = if is_funded { change.max(0) } else { 0 };
            let claim = Claim { stamp, age, is_open: true, change, prepare, spare };
            match self.holds.entry(slot) {
                Entry::Vacant(entry) => {
                    entry.insert(Hold::Lone(claim));
                }
                Entry::Occupied(entry) => {
                    let crowd = entry.into_mut().crowded(&mut self.spare);
                    place = crowd.add(claim);
                    if crowd.queue.watched > 0 || spare > 0 {
                        crowd.wake(slot, &mut self.woken);
                    }
                }
            }
        }
        place
    }

    /// Frees the money of a claim whose Abort is in the batch. Whatever is ruled from now on is logged
    /// behind that, and stands or falls with it. Reads are not logged, so for them the claim stays.
    pub fn forgo(&mut self, postings: &[Posting], stamp: Timestamp) {
        self.end_loans(stamp);
        for &Posting { slot, .. } in postings {
            let crowd = self.holds.get_mut(&slot).expect("it was claimed").crowded(&mut self.spare);
            crowd.forgo(stamp);
            crowd.wake(slot, &mut self.woken);
        }
    }

    /// A commit must have been posted to the book.
    #[inline]
    pub fn release(
        &mut self,
        postings: &[Posting],
        stamp: Timestamp,
        place: Place,
        committed: Option<Timestamp>,
    ) {
        if !self.loans.is_empty() {
            self.end_loans(stamp);
        }
        for &Posting { slot, .. } in postings {
            let Entry::Occupied(mut entry) = self.holds.entry(slot) else {
                panic!("released a claim that was never made");
            };
            let is_free = match entry.get_mut() {
                Hold::Lone(claim) => {
                    assert_eq!(claim.stamp, stamp, "released another attempt's claim");
                    true
                }
                Hold::Crowded(crowd) => {
                    crowd.remove(stamp, place, committed);
                    crowd.wake(slot, &mut self.woken);
                    crowd.is_empty()
                }
            };
            if is_free && let Hold::Crowded(mut crowd) = entry.remove() {
                crowd.reset();
                self.spare.push(crowd);
            }
        }
    }

    /// The stamp of the oldest undecided Prepare on this wallet.
    #[inline]
    pub fn oldest_claim(&self, slot: Slot) -> Option<Timestamp> {
        self.holds.get(&slot)?.oldest()
    }

    /// Those of the postings that can be made to wait.
    fn contested<'p>(&self, postings: &'p [Posting]) -> impl Iterator<Item = Posting> + use<'p> {
        let all = self.admission == Admission::Locks;
        postings.iter().copied().filter(move |posting| all || posting.change < 0)
    }

    /// Wait-die. A guest holds claims in other groups, so it may wait only for younger attempts.
    pub fn may_park(&self, bid: Bid) -> bool {
        let lets_wait = |slot| self.holds.get(&slot).is_none_or(|hold| hold.lets_wait(bid.age));
        self.contested(bid.postings).all(|posting| lets_wait(posting.slot))
    }

    pub fn park(&mut self, bid: Bid, waiter: Waiter, now: Monotonic, floor: Timestamp) {
        for Posting { slot, change } in self.contested(bid.postings) {
            let empty = || Hold::Crowded(Box::default());
            let crowd = self.holds.entry(slot).or_insert_with(empty).crowded(&mut self.spare);
            let Bid { stamp, is_watched, .. } = bid;
            if crowd.queue.is_empty() { crowd.moved_at = now; }
            let queued = Queued { came: now, stamp, amount: -i128::from(change), is_watched };
            crowd.queue.insert(bid.age, waiter, queued);
            if crowd.queue.watched > 0 {
                crowd.wake(slot, &mut self.woken);
            }
            if self.admission == Admission::Escrow {
                crowd.lows.get_or_insert_with(|| Box::new(Lows::new(floor)));
            }
        }
    }

    pub fn unpark(&mut self, postings: &[Posting], age: Age, waiter: Waiter) {
        for Posting { slot, .. } in self.contested(postings) {
            let crowd = self.holds.get_mut(&slot).expect("it was parked").crowded(&mut self.spare);
            crowd.queue.remove(age, waiter);
            crowd.has_moved = true;
            self.has_drained |= crowd.queue.is_empty() && crowd.drain.is_some();
            if !crowd.queue.is_empty() {
                crowd.wake(slot, &mut self.woken);
            } else if crowd.is_empty() {
                self.holds.remove(&slot);
            } else {
                crowd.drain = None;
            }
        }
    }

    /// Finds the wallet's lows, and returns the waiters that it cannot pay or at some time could not.
    pub fn survey(&mut self, book: &impl Book, slot: Slot, floor: Timestamp) -> Vec<Waiter> {
        let Some(Hold::Crowded(crowd)) = self.holds.get_mut(&slot) else { return vec![] };
        let account = book.account(slot);
        let limit = i128::from(account.terms.overdraft_limit);
        let most = i128::from(account.balance) + limit + crowd.credits;
        let mut short: Vec<_> = crowd.queue.wanting_more_than(most).collect();
        if let Some(lows) = crowd.lows.as_mut().filter(|lows| lows.is_stale) {
            let open = crowd.claims.iter().filter(|claim| claim.is_open);
            lows.survey(account.balance, open.map(|claim| (claim.stamp, claim.change)));
            lows.settle(crowd.claims.front().map_or(floor, |claim| claim.stamp).max(floor - self.starving * 2));
            let was_short = |it: &Queued| {
                it.amount <= most && lows.short_of(it.amount - limit, it.stamp).is_some()
            };
            short.extend(crowd.queue.oldest_first().filter(|it| was_short(it.2)).map(|it| it.1));
        }
        short
    }

    /// The smallest waiter after `rank` that there may be money for.
    pub fn next_affordable(&self, book: &impl Book, slot: Slot, rank: Option<Rank>, lately: Timestamp) -> Option<Rank> {
        let crowd = self.crowd(slot).filter(|_| self.admission == Admission::Escrow)?;
        let account = book.account(slot);
        let own = i128::from(account.balance) + i128::from(account.terms.overdraft_limit);
        let free = own - (crowd.debits - crowd.lent) + if crowd.claims.front().is_some_and(|it| it.stamp >= lately) { crowd.spare } else { 0 };
        if crate::knob!("OLD",1)==1 { crowd.queue.smallest_after(None).filter(|next| next.0 <= free)?; return crowd.queue.oldest_fit(rank, free) }
        crowd.queue.smallest_after(rank).filter(|next| next.0 <= free)
    }

    pub fn dbg(&self, book: &impl Book, slot: Slot, time: Timestamp, _c: u64) {
        let Some(c) = self.crowd(slot) else { return };
        let a = book.account(slot);
        eprintln!("DBG {} w{} bal {} deb {} cred {} spare {} q {} head {} drain {:?} oldest {:?}", time.as_nanos()/1_000_000%10000, a.wallet, a.balance, c.debits, c.credits, c.spare, c.queue.oldest_first().count(), c.queue.oldest_first().next().map_or(0,|it| (time-it.0.0).as_micros()/1000), c.drain.map(|d| ((time-d.since).as_micros()/1000, (time-d.began).as_micros()/1000)), c.claims.front().map(|it| (time-it.stamp).as_micros()/1000));
    }
    pub fn is_stuck(&self, postings: &[Posting], now: Monotonic, span: Span) -> bool {
        self.contested(postings).any(|it| self.crowd(it.slot).is_none_or(|crowd| now - crowd.moved_at >= span))
    }

    /// Starts or ends the wallet's drain. What counts is the wait in this queue, and not the age: a
    /// transfer that has been held up elsewhere would spread the drain to each wallet it came to.
    pub fn review(&mut self, book: &impl Book, slot: Slot, now: Monotonic, time: Timestamp) {
        let Some(Hold::Crowded(crowd)) = self.holds.get_mut(&slot) else { return };
        crowd.is_woken = false;
        if std::mem::take(&mut crowd.has_moved) { crowd.moved_at = now; }
        let Some((age, _, first)) = crowd.queue.oldest_first().next() else { return };
 let since = age.0;
        let account = book.account(slot);
 let own = i128::from(account.balance) + i128::from(account.terms.overdraft_limit);
 let starves = first.amount > own - (crowd.debits - crowd.lent) && self.admission == Admission::Escrow && now - first.came > Span::from_micros(crate::knob!("STARVE",12000));
        let begun = crowd.drain.filter(|drain| since <= drain.began);
        self.has_drained |= begun.is_none() && crowd.drain.is_some();
        let drag = |drain: Drain| Drain { is_strict: time - drain.began > self.starving * crate::knob!("STRICT",4), ..drain };
        crowd.drain = begun.or(starves.then_some(Drain { since, began: time, is_strict: false })).map(drag);
    }

    /// The age that a debit takes from the drains that it is part of. With it the oldest drain's
    /// payments pass every other drain. Otherwise two could each wait for the other to end.
    pub fn lend_age(&self, postings: &[Posting], since: Timestamp) -> Timestamp {
        let drains = self.contested(postings).filter_map(|it| self.crowd(it.slot)?.drain);
        drains.fold(since, |since, drain| since.min(drain.since))
    }

    pub fn first_waiter(&self, slot: Slot) -> Option<Waiter> {
        self.crowd(slot)?.queue.oldest_first().next().map(|first| first.1)
    }

    /// A watched guest that an older attempt has since got in front of.
    pub fn overtaken_guest(&self, slot: Slot) -> Option<AttemptId> {
        let crowd = self.crowd(slot)?;
        let guests = crowd.queue.oldest_first().filter_map(|(age, waiter, queued)| match waiter {
            Waiter::Guest(attempt) => queued.is_watched.then_some((age, attempt)),
            Waiter::Own(_) => None,
        });
        guests.take(crowd.queue.watched).find(|it| !crowd.lets_wait(it.0)).map(|guest| guest.1)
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
        if let Self::Lone(claim) = *self {
            let mut crowd = spare.pop().unwrap_or_default();
            crowd.add(claim);
            *self = Self::Crowded(crowd);
        }
        let Self::Crowded(crowd) = self else { unreachable!("it was just made so") };
        crowd
    }

    #[inline]
    fn sums(&self) -> Sums {
        match self {
            &Self::Lone(Claim { change, spare, .. }) => Sums {
                taken: -i128::from(change.min(0)),
                credits: change.max(0).into(),
                spare: spare.into(),
            },
            Self::Crowded(it) => {
                Sums { taken: it.debits - it.lent, credits: it.credits, spare: it.spare }
            }
        }
    }

    #[inline]
    fn oldest(&self) -> Option<Timestamp> {
        match self {
            Self::Lone(claim) => Some(claim.stamp),
            Self::Crowded(crowd) => crowd.claims.front().map(|claim| claim.stamp),
        }
    }

    fn lets_wait(&self, age: Age) -> bool {
        match self {
            Self::Lone(claim) => age < claim.age,
            Self::Crowded(crowd) => crowd.lets_wait(age),
        }
    }
}
