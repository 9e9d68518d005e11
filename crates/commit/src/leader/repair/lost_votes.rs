//! A group that was not written off may have to abort a transfer that was confirmed.
//!
//! A leader posts a commit ahead of its log, and a successor works the result out again from the votes
//! and from the credits that the attempt rides on. If a write-off has taken one of those, the successor
//! aborts, though other groups have posted their legs. So it must [reconcile](super::reconcile) too.
//!
//! **A group that has reconciled says until when it may have lost something, with each "never prepared"
//! and each "aborted". Whoever aborts an inherited Prepare from before then on that word reconciles first,**
//! if a third group or a rider may depend on it. It then says the same, so the doubt follows a chain of
//! riders. `models/lost_vote.pml` has the argument.

use meridian_protocol::ports::Book;
use meridian_protocol::wire::Vote;
use meridian_time::Timestamp;

use super::Leader;
use crate::ledger::{AgreementRecord, PrepareNumber, Second, timestamp_of};

impl<B: Book> Leader<'_, B> {
    /// Above all that the group may have lost, since that is where its sums are compared from.
    pub(crate) fn lost_until(&self) -> Option<Timestamp> {
        let agreement = &self.ledger.state.agreement;
        let until = if self.has_usable_sums() { agreement.valid_from } else { Second::MAX };
        (agreement.round > 0 || self.leadership.has_unlogged_loss(self.ledger))
            .then(|| timestamp_of(until))
    }

    pub(crate) fn fenced_vote(&self) -> Vote {
        self.lost_until().map_or(Vote::Fenced, Vote::FencedAfterLoss)
    }

    /// Before the Prepare's Abort, while it still holds the safe time below all that depends on it.
    #[cold]
    pub(crate) fn reconcile_if_in_doubt(
        &mut self,
        prepare: PrepareNumber,
        lost_until: Timestamp,
        has_third_group: bool,
    ) {
        let state = &self.ledger.state;
        let is_in_doubt = prepare < self.leadership.inherited_below
            && self.ledger.prepared(prepare).stamp < lost_until
            && (has_third_group || state.rides.first_rider(prepare).is_some());
        // The record would pass for the skip of terms, and hide the difference from the other group.
        let is_due_anyway =
            state.agreement.disagreement.is_some() || state.agreement.must_skip_terms;
        if is_in_doubt && !is_due_anyway {
            self.leadership
                .log_agreement(AgreementRecord::HistoryLost { term: self.leadership.term });
        }
    }
}
