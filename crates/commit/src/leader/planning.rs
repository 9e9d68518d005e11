//! An operation gets its plan at its owner's leader, and from then on is a transfer like any other.
//!
//! The plan of a capture, void or refund rests on what is left of its original, which has the same owner.
//! **Only one draw on an original is under way at a time,** so no plan is out of date when it commits. The
//! others are told to ask again. They have claimed nothing, so no two can wait for each other.

use meridian_model::{Identity, Invalid, Reason, Transfer};
use meridian_money::Planned;
use meridian_protocol::Caller;
use meridian_protocol::ports::Book;
use meridian_protocol::wire::Answer;
use meridian_time::Timestamp;

use super::tables::shrink_after_burst;
use super::{Leader, Leadership, LookupError, RareAfterCommit};
use crate::ledger::Record;

impl Leadership {
    /// For a transfer that is about to be under way, be it new or inherited.
    pub(super) fn note_draw(&mut self, transfer: &Transfer) {
        self.draws.extend(transfer.original().map(|original| (original, transfer.identity)));
    }

    pub(super) fn forget_ended_draws(&mut self) {
        let needed = self.draws.len();
        self.draws.retain(|_, draw| self.transfers.contains_key(draw));
        shrink_after_burst(&mut self.draws, needed);
    }

    /// Whether the original itself is under way, or a draw on it.
    fn may_change(&self, original: Identity) -> bool {
        let mut identities = [&original].into_iter().chain(self.draws.get(&original));
        identities.any(|identity| self.transfers.contains_key(identity))
    }
}

impl<B: Book> Leader<'_, B> {
    /// If it gives none, it has seen to the caller's answer.
    #[inline(never)]
    pub(super) fn plan(
        &mut self,
        caller: Caller,
        stamp: Timestamp,
        request: &Transfer,
    ) -> Option<Planned> {
        match self.try_plan(stamp, request) {
            Ok(planned) => {
                self.leadership.note_draw(request);
                return Some(planned);
            }
            Err(LookupError::NotYet) => self.answer(caller, stamp, Answer::Again),
            // What is left of the original may change, and a late copy must not take effect even then.
            Err(LookupError::Invalid(why)) => {
                let (serial, call) = (self.next_serial(), caller.call);
                let then = RareAfterCommit::Answer(caller, stamp, Answer::Invalid(why));
                self.leadership.log_then(&Record::Close(stamp), then);
                self.leadership.attach(&Record::Reject { serial, stamp, call, why });
            }
        }
        None
    }

    fn try_plan(&self, stamp: Timestamp, request: &Transfer) -> Result<Planned, LookupError> {
        let owner = request.identity.owner;
        let currency =
            self.ledger.book.account(self.slot_of(owner, stamp, &mut None)?).terms.currency;
        let original = match request.original() {
            None => None,
            Some(original) if self.leadership.may_change(original) => {
                return Err(LookupError::NotYet);
            }
            // If it cannot be read, the tenure is about to end.
            Some(original) => {
                match self.ledger.original(original, currency).or(Err(LookupError::NotYet))? {
                    None if matches!(
                        self.uncertain_lookup_answer(original),
                        Some(Answer::Again)
                    ) =>
                    {
                        return Err(LookupError::NotYet);
                    }
                    // Like a wallet, it does not exist below its timestamp, where a decline could be dated.
                    Some((_, timestamp)) if timestamp >= stamp => {
                        return Err(LookupError::Invalid(Invalid::FutureTimestamp { timestamp }));
                    }
                    found => found.map(|(original, _)| original),
                }
            }
        };
        let mut planned = meridian_money::plan(request, currency, original.as_ref())
            .map_err(LookupError::Invalid)?;
        // This only spares it an attempt. What counts is the check of its final timestamp.
        match (planned.transfer.too_late_at(stamp), planned.decline) {
            (None, _) | (Some(Reason::Expired), Some((_, Reason::Settled))) => {}
            (Some(reason), _) => planned.decline = Some((owner, reason)),
        }
        Ok(planned)
    }
}
