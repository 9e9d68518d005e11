//! Whether any try of an item may have had an effect, or may yet.
//!
//! Only a node's first word on a try counts, and only for that try. So nothing that is said twice,
//! or of a try that never left, can clear the doubt of another.

use meridian_model::{Few, NodeId};
use meridian_time::Monotonic;

use crate::Cause;
use crate::pipeline::link::Link;
use crate::pipeline::table::Key;

#[derive(Clone, Copy)]
struct Sent {
    number: u16,
    node: NodeId,
    at: Monotonic,
}

#[derive(Default)]
pub struct Doubt {
    /// The tries of which no node has spoken.
    unanswered: Few<Sent>,
    has_ended_unknown: bool,
}

impl Doubt {
    #[inline]
    pub fn sent(&mut self, key: Key, node: NodeId, at: Monotonic) {
        self.unanswered.push(Sent { number: key.try_number(), node, at });
    }

    /// Gives the time at which that try was sent, if this is the first word on it.
    pub fn failed(&mut self, key: Key, cause: &Cause) -> Option<Monotonic> {
        let at = self.unanswered.iter().position(|it| it.number == key.try_number())?;
        self.has_ended_unknown |= !cause.rules_out_effect();
        Some(self.unanswered.swap_remove(at).at)
    }

    pub fn remains(&self) -> bool {
        self.has_ended_unknown || !self.unanswered.is_empty()
    }

    /// Whether no refusal can lift it any more: a try has ended unknown, or has lost its connection.
    pub fn is_lasting(&self, links: &[Link]) -> bool {
        let is_cut_off = |it: &Sent| links[usize::from(it.node)].broke_at > it.at;
        self.has_ended_unknown || self.unanswered.iter().any(is_cut_off)
    }
}
