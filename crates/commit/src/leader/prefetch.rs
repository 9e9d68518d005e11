//! Hints to the processor's cache, which change nothing but speed.
//!
//! A vote leads to its attempt, that to its transfer and its Prepare, and those to a wallet and a
//! claim. By then all are out of the cache, and one row would wait for each in turn. So many rows
//! are followed one `step` at a time beforehand, and their waits overlap.

use std::ops::Range;

use meridian_protocol::ports::{Book, Slot};
use meridian_protocol::wire::{Batch, Stamped};

use super::Leadership;
use super::coordinator::packed::Subject;
use super::escrow::Place;
use crate::ledger::{Ledger, PrepareNumber};

impl Leadership {
    #[inline]
    pub fn prefetch_votes(&self, ledger: &Ledger<impl Book>, votes: &Batch<Stamped>, step: u8) {
        for serial in votes.rows.iter().map(|row| votes.head.serial(row)) {
            if step == 0 {
                self.coordinator.attempts.prefetch(serial);
            } else if let Some(attempt) = self.coordinator.attempts.get(serial)
                && attempt.begun
                && attempt.votes_missing == 1
            {
                if step == 1 {
                    self.prefetch_subject(&attempt.subject);
                    ledger.state.prepared.prefetch(attempt.prepare);
                } else {
                    self.prefetch_postings(ledger, attempt.prepare, attempt.place);
                }
            }
        }
    }

    #[inline]
    pub fn prefetch_commits(&self, ledger: &Ledger<impl Book>, commits: &Batch<Stamped>, step: u8) {
        let positions = commits.rows.iter().map(|row| row.position);
        if step == 0 {
            for prepare in positions {
                self.participant.remote_attempts.prefetch(prepare);
                ledger.state.prepared.prefetch(prepare);
            }
        } else if step == 1 {
            for prepare in positions {
                let place = self.participant.remote_attempts.get(prepare).map(|it| it.place);
                self.prefetch_postings(ledger, prepare, place.unwrap_or_default());
            }
        }
    }

    /// For Prepares that the ledger has just applied.
    pub(super) fn prefetch_applied(
        &self,
        ledger: &Ledger<impl Book>,
        numbers: Range<PrepareNumber>,
    ) {
        let open = numbers.filter_map(|it| Some((it, ledger.state.prepared.get(it)?.attempt)));
        for (prepare, attempt) in open.clone() {
            if attempt.owner == ledger.group {
                self.coordinator.attempts.prefetch(attempt.serial);
            } else {
                self.participant.remote_attempts.prefetch(prepare);
            }
        }
        let own = open.filter(|it| it.1.owner == ledger.group);
        for attempt in own.filter_map(|it| self.coordinator.attempts.get(it.1.serial)) {
            if attempt.votes_missing == 0 {
                self.prefetch_subject(&attempt.subject);
                self.prefetch_postings(ledger, attempt.prepare, attempt.place);
            }
        }
    }

    #[inline(always)]
    fn prefetch_subject(&self, subject: &Subject) {
        if let Subject::Packed(packed) = subject {
            self.coordinator.transfers.prefetch_packed(packed.hash);
        }
    }

    #[inline]
    pub fn prefetch_claims(&self, slot: Slot) {
        self.escrow.prefetch(slot);
    }

    #[inline(always)]
    fn prefetch_postings(&self, ledger: &Ledger<impl Book>, prepare: PrepareNumber, place: Place) {
        let Some(prepared) = ledger.state.prepared.get(prepare) else { return };
        prepared.body.for_each_posting(|posting| {
            ledger.book.prefetch(posting.slot);
            self.escrow.prefetch_claim(posting.slot, place);
        });
    }
}
