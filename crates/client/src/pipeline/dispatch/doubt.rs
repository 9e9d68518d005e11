//! Whether any try of an item may have had an effect, or may yet.
//!
//! Only a node's first word on a try counts, and only for that try. So nothing that is said twice,
//! or of a try that never left, can clear the doubt of another.

use meridian_model::Few;

use crate::Cause;
use crate::pipeline::table::Key;

#[derive(Default)]
pub struct Doubt {
    /// The numbers of the tries that were sent, and of which no node has spoken.
    unanswered: Few<u16>,
    has_ended_unknown: bool,
}

impl Doubt {
    #[inline]
    pub fn sent(&mut self, key: Key) {
        self.unanswered.push(key.try_number());
    }

    pub fn failed(&mut self, key: Key, cause: &Cause) {
        if let Some(at) = self.unanswered.iter().position(|&it| it == key.try_number()) {
            self.unanswered.swap_remove(at);
            self.has_ended_unknown |= !cause.rules_out_effect();
        }
    }

    pub fn remains(&self) -> bool {
        self.has_ended_unknown || !self.unanswered.is_empty()
    }
}
