//! Hints to the processor's cache, which change nothing but speed.
//!
//! A vote leads to its attempt, that to its transfer and its Prepare, and those to a wallet and a
//! claim. By then all are out of the cache, and one message would wait for each in turn. So a batch
//! of messages is followed one `step` at a time beforehand, and their waits overlap.

use meridian_model::prefetch_whole;
use meridian_protocol::ports::{Book, Serial, Slot};
use meridian_protocol::wire::AttemptId;

use super::escrow::Place;
use super::{AfterCommit, Leadership};
use crate::ledger::{Ledger, PrepareNumber};

impl Leadership {
    /// For a vote.
    #[inline]
    pub fn prefetch_attempt(&self, ledger: &Ledger<impl Book>, serial: Serial, step: u8) {
        let Some(attempt) = self.attempts.get(&serial) else { return };
        if step == 0 {
            prefetch_whole(&**attempt);
        } else if let Some((prepare, identity)) = attempt.about_to_end() {
            self.transfers.get(&identity).inspect(|underway| prefetch_whole(&***underway));
            self.prefetch_postings(ledger, prepare, Place::default());
        }
    }

    /// For a Resolve.
    #[inline]
    pub fn prefetch_remote(&self, ledger: &Ledger<impl Book>, attempt: AttemptId, step: u8) {
        let Some(remote) = self.remote_attempts.get(&attempt) else { return };
        match remote.prepare() {
            Some(prepare) if step == 0 => ledger.state.prepared.prefetch(prepare),
            Some(prepare) => self.prefetch_postings(ledger, prepare, remote.place),
            None => {}
        }
    }

    /// For the first `count` things that wait for a record to be committed.
    pub(super) fn prefetch_then(&self, ledger: &Ledger<impl Book>, count: usize) {
        for (_, then) in self.then.range(..count) {
            match *then {
                AfterCommit::Begun(serial) => self.prefetch_attempt(ledger, serial, 0),
                AfterCommit::Prepared(attempt) => self.prefetch_remote(ledger, attempt, 0),
                AfterCommit::Rarely(_) => {}
            }
        }
    }

    #[inline]
    pub fn prefetch_claims(&self, slot: Slot) {
        self.escrow.prefetch(slot);
    }

    #[inline]
    fn prefetch_postings(&self, ledger: &Ledger<impl Book>, prepare: PrepareNumber, place: Place) {
        let Some(prepared) = ledger.state.prepared.get(prepare) else { return };
        prepared.body.for_each_posting(|posting| {
            ledger.book.prefetch(posting.slot);
            self.escrow.prefetch_claim(posting.slot, place);
        });
    }
}
