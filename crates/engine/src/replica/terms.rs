//! Skipping terms. Other groups know an attempt by its term, so a group that may have forgotten a term must not
//! use it again. A write-off skips to a new generation, and every other skip stays within one.

use meridian_model::{first_term_of, generation_of};
use raft::INVALID_ID;
use rand::Rng;

use super::Replica;
use crate::lane::Lane;

/// More than the elections that a group can have forgotten.
const TERMS_SKIPPED: u64 = 1 << 16;
/// No skip begins further into its generation, so none can leave it.
const SKIP_FROM_MAX: u64 = first_term_of(1) - (1 << 40);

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
pub(super) fn is_a_skip(from_term: u64, to_term: u64) -> bool {
    to_term.saturating_sub(from_term) > TERMS_SKIPPED / 2
}

impl Replica {
    /// For a leader whose group is known to others by this higher term. It loses no entry, and stands again.
    pub fn pass_given_up_term(&mut self, lane: &mut Lane, term: u64) {
        lane.note(self.group, self.term(), "skipping past the terms that its group has lost");
        self.skip_past(lane, term);
        self.await_leader(lane);
    }

    /// Before a recovery ends. A sole voter needs no vote, so it may have led a term that it never saved.
    /// Returns false if it must first learn the time.
    pub(super) fn skip_unsaved_terms(&mut self, lane: &mut Lane) -> bool {
        let members = self.known_members();
        let has_peers = !members.learners.is_empty() || self.line(lane).len() > 1;
        if self.is_recovering() && members.voters == [self.id] && has_peers {
            if lane.rough_time().is_none() {
                return false;
            }
            self.skip_past(lane, self.term());
        }
        true
    }

    /// An earlier skip may have begun at the same term, and left no trace here. The time puts us above it.
    pub(super) fn skip_past(&mut self, lane: &mut Lane, seen: u64) {
        let first = first_term_of(generation_of(self.term()));
        let micros = lane.rough_time().map_or(0, |now| now.as_nanos().max(0) as u64 / 1_000);
        let from = seen.max(first + micros.min(SKIP_FROM_MAX));
        let term = from + TERMS_SKIPPED + lane.rng.random_range(0..TERMS_SKIPPED);
        self.raft.raft.become_follower(term, INVALID_ID);
    }
}
