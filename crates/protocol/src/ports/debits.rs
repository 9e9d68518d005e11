//! A page of what a wallet has been debited, for its limit on debits.

use meridian_time::{Span, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DebitPage {
    /// Each debit's timestamp and its change, in order.
    pub debits: Vec<(Timestamp, i64)>,
    /// How many postings it covers, credits too.
    pub postings: usize,
    /// If it is full: it has every debit up to this timestamp, and none above.
    pub full_at: Option<Timestamp>,
}

impl DebitPage {
    /// `postings` come in any order. They include the first `limit` by timestamp, or else all.
    pub fn of(mut postings: Vec<(Timestamp, i64)>, limit: usize) -> Self {
        postings.sort();
        // The last timestamp may have more.
        let full_at = postings.get(limit - 1).map(|last| last.0 - Span::NANOSECOND);
        postings.retain(|it| full_at.is_none_or(|end| it.0 <= end));
        let count = postings.len();
        postings.retain(|it| it.1 < 0);
        Self { debits: postings, postings: count, full_at }
    }
}

#[test]
fn a_full_page_ends_between_two_timestamps() {
    let at = Timestamp::from_nanos;
    let postings = vec![(at(5), -1), (at(2), 7), (at(5), -2), (at(1), -3)];
    let page = |limit| DebitPage::of(postings.clone(), limit);
    assert_eq!(page(3), DebitPage { debits: vec![(at(1), -3)], postings: 2, full_at: Some(at(4)) });
    assert_eq!((page(5).debits.len(), page(5).full_at), (3, None));
}

/// What a posting adds to its wallet's debits.
#[inline(always)]
pub fn debit_of(change: i64) -> u128 {
    change.min(0).unsigned_abs().into()
}
