//! How much a wallet has been debited in a rolling window. The book has [sums of debits](Book::debited) for any period.
//!
//! A whole window takes a few seeks in each run. So the leader keeps two running sums, up to the window's start and up to
//! the present, and asks only for the periods that either has yet to pass. Far from its limit, a wallet seldom needs even those.

use meridian_protocol::Budget;
use meridian_protocol::ports::{Book, Debited, DebitsRead, Paged, PagingIn, Slot};
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

/// The sums catch up after so many debits, or so long, so that the bound stays close.
const UNREAD_DEBITS_MAX: u32 = 256;
const UNREAD_SPAN_MAX: Span = Span::from_millis(100);
/// A window is kept until at least so many other wallets of its group have been debited.
const RECENT_MAX: usize = 4_096;

#[derive(Clone, Copy)]
pub struct Question {
    pub slot: Slot,
    pub window: Span,
    /// The window's end. It is above `floor`, but may be below that of an earlier question.
    pub at: Timestamp,
    /// No posting is above this, and it never falls.
    pub floor: Timestamp,
    /// No further posting can land at or below this.
    pub settled: Timestamp,
    /// The sum of the wallet's undecided debits.
    pub undecided: i128,
}

/// The sums are being fetched, or the turn has spent its budget.
#[derive(Debug, PartialEq, Eq)]
pub struct NotYet;

/// The sum of the debits from where its window was first read, up to a timestamp.
#[derive(Clone, Copy)]
struct RunningSum {
    passed: Timestamp,
    sum: i128,
}

/// What the posted and the undecided debits come to at most, for a window that ends at `from` or later.
#[derive(Clone, Copy)]
struct Bound {
    most: i128,
    from: Timestamp,
    debits: u32,
}

struct Window {
    /// While the wallet has no limit, its debits are not [counted](Windows::count).
    limit_set: Option<Timestamp>,
    start: RunningSum,
    end: RunningSum,
    bound: Option<Bound>,
    parity: i128,
    paging: Option<PagingIn>,
}

#[derive(Default)]
pub struct Windows {
    /// Two generations, so that forgetting needs no search.
    recent: FxHashMap<Slot, Window>,
    earlier: FxHashMap<Slot, Window>,
}

impl Windows {
    /// Every debit of a wallet that has a limit is counted before it is claimed. One that is not claimed does no harm.
    pub fn count(&mut self, slot: Slot, amount: i128) {
        let kept = self.recent.get_mut(&slot).or_else(|| self.earlier.get_mut(&slot));
        let Some(window) = kept else { return };
        window.bound = window.bound.filter(|_| window.is_intact());
        if let Some(bound) = &mut window.bound {
            (bound.most, bound.debits) = (bound.most + amount, bound.debits.saturating_add(1));
            window.parity = window.parity();
        }
    }

    /// The window's posted debits. Or `None` if, even with the undecided ones, they come to no more than a sum that `is_harmless`.
    pub fn debited(
        &mut self,
        (book, budget): (&impl Book, &Budget),
        question @ Question { slot, window: length, at, floor, undecided, .. }: Question,
        is_harmless: impl Fn(i128) -> bool,
    ) -> Result<Option<i128>, NotYet> {
        let limit_set = book.amendments(slot).debit_limit_changed();
        let kept = self.recent.remove(&slot).or_else(|| self.earlier.remove(&slot));
        let kept = kept.filter(|it| it.limit_set == limit_set && it.is_intact());
        let mut window = kept.unwrap_or_else(|| Window::new(limit_set, floor - length));
        let enough = window.bound.filter(|it| it.from <= at && is_harmless(it.most));
        let is_fresh = |it: Bound| it.debits < UNREAD_DEBITS_MAX && at - it.from < UNREAD_SPAN_MAX;
        let found = match enough.is_some_and(is_fresh) {
            true => Ok(None),
            false => window.read(book, budget, question).map(Some),
        };
        match (&found, &mut window.bound) {
            (&Ok(Some(debited)), bound) => {
                *bound = Some(Bound { most: debited + undecided, from: at, debits: 0 })
            }
            (Err(NotYet), Some(bound)) => (bound.from, bound.debits) = (bound.from.max(at), 0),
            _ => {}
        }
        if self.recent.len() >= RECENT_MAX {
            self.earlier = std::mem::take(&mut self.recent);
        }
        window.parity = window.parity();
        self.recent.insert(slot, window);
        found.or_else(|not_yet| enough.map(|_| None).ok_or(not_yet))
    }
}

impl Window {
    fn new(limit_set: Option<Timestamp>, after: Timestamp) -> Self {
        let start = RunningSum { passed: after, sum: 0 };
        Self { limit_set, start, end: start, bound: None, parity: 0, paging: None }
    }

    fn parity(&self) -> i128 {
        let of = |RunningSum { passed, sum }| sum ^ i128::from(passed.as_nanos());
        of(self.start)
            ^ of(self.end)
            ^ self.bound.map_or(0, |it| it.most ^ i128::from(it.from.as_nanos()))
    }

    /// Otherwise a bit has flipped, and the window is read afresh.
    fn is_intact(&self) -> bool {
        self.parity == self.parity()
    }

    fn read(
        &mut self,
        book: &impl Book,
        budget: &Budget,
        question: Question,
    ) -> Result<i128, NotYet> {
        let Question { slot, window, at, floor, settled, .. } = question;
        let is_paged_in = match self.paging.as_mut().map(|poll| poll()) {
            Some(Paged::Reading | Paged::Fetching) => return Err(NotYet),
            _ if budget.is_spent_for_requests() => return Err(NotYet),
            Some(Paged::Done) => true,
            Some(Paged::Failed) | None => false,
        };
        let (ceiling, Self { start, end, paging, .. }) = (book.ceiling(slot), self);
        *paging = None;
        let mut between = |after: Timestamp, until: Timestamp| {
            if after >= until.min(ceiling) {
                return Ok(0);
            }
            match book.debited(DebitsRead { slot, after, until, is_paged_in }, budget) {
                Debited::Sum(sum) => return Ok(sum),
                Debited::Later(poll) => *paging = Some(poll),
                Debited::Unreadable => {}
            }
            Err(NotYet)
        };
        // A running sum takes in the postings up to `final_until`, which no later question can differ about.
        let mut sum_to = |running: &mut RunningSum, until, final_until: Timestamp| {
            running.sum += between(running.passed, final_until)?;
            running.passed = running.passed.max(final_until);
            Ok(running.sum + between(running.passed, until)?)
        };
        let up_to_now = sum_to(end, Timestamp::MAX, settled)?;
        Ok(up_to_now - sum_to(start, at - window, settled.min(floor - window))?)
    }
}
