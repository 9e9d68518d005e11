//! Whether any try of an item may have had an effect, or may yet.
//!
//! Only a node's first word on a try counts, and only for that try. So nothing that is said twice,
//! or of a try that never left, can clear the doubt of another.

use meridian_model::Few;
use meridian_time::Monotonic;

use crate::Cause;
use crate::pipeline::table::Key;

#[derive(Default)]
pub struct Doubt {
    /// The numbers of the tries of which no node has spoken, and when each was sent.
    unanswered: Few<(u16, Monotonic)>,
    has_ended_unknown: bool,
}

impl Doubt {
    #[inline]
    pub fn sent(&mut self, key: Key, now: Monotonic) {
        self.unanswered.push((key.try_number(), now));
    }

    /// Gives the time at which that try was sent, if this is the first word on it.
    pub fn failed(&mut self, key: Key, cause: &Cause) -> Option<Monotonic> {
        let at = self.unanswered.iter().position(|it| it.0 == key.try_number())?;
        self.has_ended_unknown |= !cause.rules_out_effect();
        Some(self.unanswered.swap_remove(at).1)
    }

    pub fn remains(&self) -> bool {
        self.has_ended_unknown || !self.unanswered.is_empty()
    }

    /// Whether it remains even if all open tries are ruled out.
    pub fn is_lasting(&self) -> bool {
        self.has_ended_unknown
    }
}
