//! What a gap between two of a group's Raft terms says about its log.

/// Of terms and indexes. It leaves room to count on.
pub const NUMBER_MAX: u64 = 1 << 62;
/// The lost may have held elections that no survivor heard of, but not so many. Their terms are in
/// other groups' logs, as the names of attempts, and must not be used again.
pub const TERMS_SKIPPED: u64 = 1 << 16;

/// Whether the group may have given up committed entries between these terms. It skips terms whenever it does.
pub fn may_have_lost_entries(from_term: u64, to_term: u64) -> bool {
    to_term.saturating_sub(from_term) >= TERMS_SKIPPED
}

/// Whether a group that is in `term` may have been in `other` before. Only a skip can land below an earlier
/// term. A leader that has never skipped may be the one that was written off, and must stay ignored.
pub fn may_have_gone_back(term: u64, other: u64) -> bool {
    may_have_lost_entries(0, term) && term < other && other < NUMBER_MAX / 2
}
