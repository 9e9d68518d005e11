//! What a wallet has been debited in a period, for its limit on debits.

use meridian_time::Timestamp;

use super::{PagingIn, Slot};

/// The wallet's postings above `after`, and at or below `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DebitsRead {
    pub slot: Slot,
    pub after: Timestamp,
    pub until: Timestamp,
    /// The book has just paged in this read, or one beside it. So it may wait for the disk, and gets through
    /// however little is cached.
    pub is_paged_in: bool,
}

pub enum Debited {
    Sum(i128),
    /// The same read is to be asked again once this is done.
    Later(PagingIn),
    /// The book is damaged.
    Unreadable,
}

/// What a posting adds to its wallet's debits.
#[inline(always)]
pub fn debit_of(change: i64) -> u128 {
    change.min(0).unsigned_abs().into()
}
