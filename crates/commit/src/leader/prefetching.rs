//! Hints to the cache for votes and commits, before their messages are taken.
//!
//! Among a hundred groups a message has two or three rows, and would wait for each cache miss by itself. A lane
//! therefore takes several messages through three *steps*, each of which reads what the one before has asked for.

use meridian_protocol::ports::Book;
use meridian_protocol::wire::{Batch, Stamped};

use super::Leadership;
use crate::ledger::{Ledger, PrepareNumber};

/// A message with more rows of one section fetches enough by itself.
pub const FEW_ROWS: usize = 16;

impl Leadership {
    #[inline]
    pub fn prefetch_votes(&self, ledger: &Ledger<impl Book>, votes: &Batch<Stamped>, step: u8) {
        if self.coordinator.sections.prefetch(&votes.rows, step) {
            return;
        }
        for vote in &votes.rows {
            let prepare = self.coordinator.prefetch_attempt(votes.head.serial(vote), step);
            prepare.inspect(|&it| self.prefetch_single(ledger, it, step - 1));
        }
    }

    #[inline]
    pub fn prefetch_commits(&self, ledger: &Ledger<impl Book>, commits: &[Stamped], step: u8) {
        let Some(first) = commits.first() else { return };
        let singles = &self.participant.remote_attempts;
        if singles.prefetch(first.position) {
            for commit in commits {
                if step == 0 {
                    singles.prefetch(commit.position);
                }
                self.prefetch_single(ledger, commit.position, step);
            }
        } else if commits.len() <= FEW_ROWS {
            ledger.state.prepared.prefetch_section(first.position, step);
            self.participant.prefetch_rows(commits, step, |slot| {
                ledger.book.prefetch(slot);
                self.escrow.prefetch(slot);
            });
        }
    }

    #[inline]
    fn prefetch_single(&self, ledger: &Ledger<impl Book>, prepare: PrepareNumber, step: u8) {
        let slot = ledger.state.prepared.prefetch_single(prepare, step);
        slot.inspect(|&it| ledger.book.prefetch(it)).inspect(|&it| self.escrow.prefetch(it));
    }
}
