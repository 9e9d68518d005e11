//! What a gap between two of a group's Raft terms says about its log.

use meridian_model::{first_term_of, generation_of};

/// Of terms and indexes. It leaves room to count on.
pub const NUMBER_MAX: u64 = 1 << 62;
/// The lost may have held elections that no survivor heard of, but not so many. Their terms are in
/// other groups' logs, as the names of attempts, and must not be used again.
pub const TERMS_SKIPPED: u64 = 1 << 16;
/// No skip begins further into its generation, so none can leave it.
pub const SKIP_FROM_MAX: u64 = first_term_of(1) - (1 << 40);

/// Whether the group may have given up committed entries between these terms. It skips terms whenever it does.
pub fn may_have_lost_entries(from_term: u64, to_term: u64) -> bool {
    to_term.saturating_sub(from_term) >= TERMS_SKIPPED
}

/// Whether a group that is in `term` may have been in `other` before. Only a skip can land below an earlier
/// term. A leader that has never skipped, or is of an earlier generation, may have been written off.
pub fn may_have_gone_back(term: u64, other: u64) -> bool {
    let limit = first_term_of(generation_of(term)) + SKIP_FROM_MAX;
    may_have_lost_entries(0, term) && term < other && other < limit
}

/// As [`may_have_lost_entries`], for terms of two logs, of which one may have skipped from a little further back.
pub fn is_a_skip(from_term: u64, to_term: u64) -> bool {
    to_term.saturating_sub(from_term) > TERMS_SKIPPED / 2
}
