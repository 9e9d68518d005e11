//! The limit on wide transfers, for legs that a request does not show.
//!
//! A capture, void or refund of a few bytes can have an original of a thousand legs. The node that takes it
//! cannot know that, so the lane that plans it keeps this limit, for all callers together.

use std::collections::BTreeSet;

use meridian_model::Identity;
use meridian_model::limits::{LEGS_PER_WEIGHT, Meter, Metered, SMALL_TRANSFER_LEGS};
use meridian_time::{Monotonic, Span};

use crate::sizes::REQUESTS_MAX;

const LIMIT: Meter = Metered::WideTransfer.limit();
/// To read and plan so many legs is about as much work as to post one.
const READS_PER_LEG: usize = 8;

#[derive(Default)]
pub struct WideDraws {
    /// When all that was let in will have been paid for.
    paid_until: Monotonic,
    /// The wide originals that were lately read, so that to refuse another draw on one takes no read.
    originals: BTreeSet<Identity>,
}

fn time_for(legs: usize) -> Span {
    Span::from_nanos((legs * 1_000_000_000 / (LIMIT.beside_payers * LEGS_PER_WEIGHT)) as i64)
}

impl WideDraws {
    /// Whether a draw whose request has so many legs is known to be over the limit.
    pub fn refuses(&self, original: Identity, asked_legs: usize, now: Monotonic) -> bool {
        asked_legs <= SMALL_TRANSFER_LEGS
            && self.is_spent(now)
            && self.originals.contains(&original)
    }

    fn is_spent(&self, now: Monotonic) -> bool {
        self.paid_until - now > time_for(LIMIT.under_way * LEGS_PER_WEIGHT)
    }

    /// Whether a draw may be planned, by the legs of its request and of its original.
    pub fn admits(
        &mut self,
        original: Identity,
        [asked, read]: [usize; 2],
        now: Monotonic,
    ) -> bool {
        if read <= SMALL_TRANSFER_LEGS.max(asked) {
            return true;
        }
        if self.paid_until < now || self.originals.len() >= REQUESTS_MAX {
            self.originals.clear();
        }
        self.originals.insert(original);
        !self.is_spent(now)
    }

    /// By the legs of its plan too. Each of the node's `lanes` has an equal share of the limit.
    pub fn charge(&mut self, [asked, read, planned]: [usize; 3], lanes: usize, now: Monotonic) {
        if read > SMALL_TRANSFER_LEGS.max(asked) {
            let hidden = planned.max(read / READS_PER_LEG).saturating_sub(asked);
            self.paid_until = self.paid_until.max(now) + time_for(hidden * lanes);
        }
    }
}
