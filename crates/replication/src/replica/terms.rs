//! Skipping terms. Other groups know an attempt by its term, so a group that may have forgotten a term must not
//! use it again. A write-off skips to a new generation, and every other skip stays within one.

use meridian_model::{first_term_of, generation_of};
use meridian_protocol::terms::{SKIP_FROM_MAX, TERMS_SKIPPED};
use raft::INVALID_ID;
use rand::Rng;

use super::Replica;
use crate::Context;

impl Replica {
    /// For a leader whose group is known to others by this higher term. It loses no entry, and stands again.
    pub fn pass_given_up_term(&mut self, lane: &mut Context, term: u64) {
        lane.turn.note(self.group, self.term(), "skipping past the terms that its group has lost");
        self.skip_past(lane, term);
        self.await_leader(lane);
    }

    /// Before a recovery ends. A sole voter needs no vote, so no peer need know of a term that it has led.
    /// Its disk may be old, or from release 0.3.0, which led before it had saved the term.
    /// Returns false if it must first learn the time.
    pub(super) fn skip_forgotten_terms(&mut self, lane: &mut Context) -> bool {
        let members = self.known_members();
        let has_peers = !members.learners.is_empty() || self.wanted_nodes(lane.view()).len() > 1;
        if self.is_recovering() && members.voters == [self.id] && has_peers {
            if lane.turn.rough_time().is_none() {
                return false;
            }
            // With one replica an old disk is beyond the assumptions, so only a sign of one counts as a loss.
            let is_precaution = self.wanted_nodes(lane.view()).len() == 1
                && !members.is_newer_than(&self.members)
                && lane.turn.rollback_evidence.reason_to_refuse_release().is_none();
            let before = self.term();
            self.skip_past(lane, before);
            self.term_before_precaution = is_precaution.then_some(before);
        }
        true
    }

    /// Our term, as far as it tells whether the group has lost entries.
    pub fn unskipped_term(&self) -> u64 {
        let before = self.term_before_precaution;
        before.filter(|&it| generation_of(it) == self.generation()).unwrap_or(self.term())
    }

    /// An earlier skip may have begun at the same term, and left no trace here. The time puts us above it.
    pub(super) fn skip_past(&mut self, lane: &mut Context, seen: u64) {
        let first = first_term_of(generation_of(self.term()));
        let micros = lane.turn.rough_time().map_or(0, |now| now.as_nanos().max(0) as u64 / 1_000);
        let from = seen.max(first + micros.min(SKIP_FROM_MAX));
        let term = from + TERMS_SKIPPED + lane.turn.rng.random_range(0..TERMS_SKIPPED);
        self.raft.raft.become_follower(term, INVALID_ID);
        self.term_before_precaution = None;
    }
}
