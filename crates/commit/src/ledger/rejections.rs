//! The requests that a group has called invalid for a reason that may not last, such as a balance
//! about to overflow. Their clients were told that nothing changed, so a late copy of the same
//! request must not be judged afresh. Like participant votes, what is forgotten is refused wholesale.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::Invalid;
use meridian_protocol::timing;
use meridian_protocol::wire::{Answer, CallId};
use meridian_time::Timestamp;

const REJECTIONS_MAX: usize = 16_384;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Rejections {
    by_stamp: BTreeMap<(Timestamp, CallId), Invalid>,
    forgotten_until: Timestamp,
}

impl Rejections {
    /// The answer to give in place of acting on the request, if it may have been rejected.
    #[inline]
    pub fn recall(&self, stamp: Timestamp, call: CallId) -> Option<Answer> {
        let known = self.by_stamp.get(&(stamp, call)).map(|&why| Answer::Invalid(why));
        known.or((stamp <= self.forgotten_until).then_some(Answer::Again))
    }

    #[inline]
    pub fn any_since(&self, stamp: Timestamp) -> bool {
        let newest = self.by_stamp.last_key_value().map(|(&(newest, _), _)| newest);
        stamp <= newest.unwrap_or_default().max(self.forgotten_until)
    }

    pub fn remember(&mut self, stamp: Timestamp, call: CallId, why: Invalid) {
        self.by_stamp.insert((stamp, call), why);
        // A front has given up on a request of this age, so refusing those costs nothing.
        let expired = stamp - timing::REQUEST_DEADLINE;
        while let Some((&(oldest, _), _)) = self.by_stamp.first_key_value()
            && (oldest < expired || self.by_stamp.len() > REJECTIONS_MAX)
        {
            self.by_stamp.pop_first();
            self.forgotten_until = self.forgotten_until.max(oldest);
        }
    }
}
