//! How much a wallet has been debited in a rolling window, which its leader reads from its postings.
//!
//! So a limit on debits needs nothing in the log or the book. A wallet with few postings is read whole each time.
//! For a busy one the leader keeps two running sums, up to the window's start and up to the present, and reads
//! only the postings that either has yet to pass. While the wallet is far from its limit, it seldom reads even those.

use meridian_model::WalletId;
use meridian_protocol::ports::{Book, Paged, PagingIn, Read, Slot};
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

const PAGE_ROWS: usize = 4_096;
/// One turn reads as many as all before it, within these bounds. A longer read goes on when its debit comes back.
const ROWS_AT_ONCE: [usize; 2] = [4 * PAGE_ROWS, 32 * PAGE_ROWS];
/// Reading fewer again costs less than keeping their sums.
const KEPT_ROWS_MIN: u64 = 32;
/// The sums catch up after so many debits, or so long, so that they never have far to go.
const UNREAD_DEBITS_MAX: u32 = 256;
const UNREAD_SPAN_MAX: Span = Span::from_millis(100);
/// Unused sums are dropped after this, or if they have read a page of rows, after their window.
const UNUSED_MAX: Span = Span::from_secs(10);

#[derive(Clone, Copy)]
pub struct Question {
    pub slot: Slot,
    pub wallet: WalletId,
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

/// The postings are being fetched, or are too many for one turn.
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
    rows: u64,
    kept_until: Timestamp,
    paging: Option<PagingIn>,
}

#[derive(Default)]
pub struct Windows {
    kept: FxHashMap<Slot, Window>,
    swept: Timestamp,
}

impl Windows {
    /// Every debit of a wallet that has a limit is counted before it is claimed. One that is not claimed does no harm.
    pub fn count(&mut self, slot: Slot, amount: i128) {
        let Some(window) = self.kept.get_mut(&slot) else { return };
        window.bound = window.bound.filter(|_| window.is_intact());
        if let Some(bound) = &mut window.bound {
            (bound.most, bound.debits) = (bound.most + amount, bound.debits.saturating_add(1));
            window.parity = window.parity();
        }
    }

    /// The window's posted debits. Or `None` if, even with the undecided ones, they come to no more than a sum that `is_harmless`.
    pub fn debited(
        &mut self,
        book: &impl Book,
        question @ Question { slot, window: length, at, floor, undecided, .. }: Question,
        is_harmless: impl Fn(i128) -> bool,
    ) -> Result<Option<i128>, NotYet> {
        if floor - self.swept > UNUSED_MAX {
            self.kept.retain(|_, window| floor < window.kept_until);
            self.kept.shrink_to(2 * self.kept.len());
            self.swept = floor;
        }
        let limit_set = book.amendments(slot).debit_limit_changed();
        let kept = self.kept.remove(&slot).filter(|it| it.limit_set == limit_set && it.is_intact());
        let mut window = kept.unwrap_or_else(|| Window::new(limit_set, floor - length));
        let enough = window.bound.filter(|it| it.from <= at && is_harmless(it.most));
        let is_fresh = |it: Bound| it.debits < UNREAD_DEBITS_MAX && at - it.from < UNREAD_SPAN_MAX;
        let found = match enough.is_some_and(is_fresh) {
            true => Ok(None),
            false => window.read(book, question).map(Some),
        };
        match (&found, &mut window.bound) {
            (&Ok(Some(debited)), bound) => {
                *bound = Some(Bound { most: debited + undecided, from: at, debits: 0 })
            }
            (Err(NotYet), Some(bound)) => (bound.from, bound.debits) = (bound.from.max(at), 0),
            _ => {}
        }
        if found.is_err() || window.rows >= KEPT_ROWS_MIN {
            let is_dear = window.rows >= PAGE_ROWS as u64;
            window.kept_until = floor + if is_dear { length.max(UNUSED_MAX) } else { UNUSED_MAX };
            window.parity = window.parity();
            self.kept.insert(slot, window);
        }
        found.or_else(|not_yet| enough.map(|_| None).ok_or(not_yet))
    }
}

impl Window {
    fn new(limit_set: Option<Timestamp>, after: Timestamp) -> Self {
        let start = RunningSum { passed: after, sum: 0 };
        let (bound, paging, kept_until) = (None, None, after);
        Self { limit_set, start, end: start, bound, parity: 0, rows: 0, kept_until, paging }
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

    fn read(&mut self, book: &impl Book, question: Question) -> Result<i128, NotYet> {
        let Question { window, at, floor, settled, .. } = question;
        let is_paged_in = match self.paging.as_mut().map(|poll| poll()) {
            Some(Paged::Reading | Paged::Fetching) => return Err(NotYet),
            Some(Paged::Done) => true,
            Some(Paged::Failed) | None => false,
        };
        let rows_max = (self.rows as usize).clamp(ROWS_AT_ONCE[0], ROWS_AT_ONCE[1]);
        let mut reader = Reader { book, question, rows: 0, rows_max, is_paged_in, paging: None };
        let found = reader.sum_to(&mut self.end, Timestamp::MAX, settled).and_then(|end| {
            Ok(end - reader.sum_to(&mut self.start, at - window, settled.min(floor - window))?)
        });
        (self.rows, self.paging) = (self.rows + reader.rows as u64, reader.paging);
        found
    }
}

/// One turn's reads of a wallet's postings.
struct Reader<'a, B> {
    book: &'a B,
    question: Question,
    rows: usize,
    rows_max: usize,
    /// This turn does not ask for the disk again, so it gets through however little is cached.
    is_paged_in: bool,
    paging: Option<PagingIn>,
}

impl<B: Book> Reader<'_, B> {
    /// The sum up to `until`. `running` takes in the postings up to `final_until`, which no later question can differ about.
    fn sum_to(
        &mut self,
        running: &mut RunningSum,
        until: Timestamp,
        final_until: Timestamp,
    ) -> Result<i128, NotYet> {
        let (Question { slot, wallet, .. }, mut reached) = (self.question, *running);
        while reached.passed < until.min(self.book.ceiling(slot)) {
            if !self.is_paged_in {
                // A balance in the past needs the same blocks, and the book can tell if those are cached.
                self.paging = self.book.page_in(Read::Balances(&[wallet], reached.passed));
            }
            if self.paging.is_some() || self.rows >= self.rows_max {
                return Err(NotYet);
            }
            let page =
                self.book.debits(slot, (reached.passed, until), PAGE_ROWS).or(Err(NotYet))?;
            for &(timestamp, change) in &page.debits {
                reached.sum -= i128::from(change);
                running.sum -= if timestamp <= final_until { change.into() } else { 0 };
            }
            reached.passed = page.full_at.unwrap_or(until);
            running.passed = running.passed.max(reached.passed.min(final_until));
            self.rows += page.postings;
        }
        running.passed = running.passed.max(final_until);
        Ok(reached.sum)
    }
}
