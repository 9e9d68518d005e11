//! Whether what waits in a pipeline is there for a fault, and not for its caller's load.
//!
//! Requests for a group that has no leader pile up, and the nodes then refuse others too, in the words
//! that they have for an overload. But the cluster has room again as soon as the group is back. To hold
//! that backlog behind new requests, or to give it up, would make a short outage a long one.

use meridian_model::GroupId;
use meridian_time::{Monotonic, Span};

/// An outage ends this long after its last sign, which is time to work its backlog off.
const AFTERMATH: Span = Span::from_secs(2);

/// A leader that is only busy decides some transfer in this time.
const STANDSTILL: Span = Span::from_millis(200);

pub struct Outage {
    /// What began as a fault has by then become the cluster's capacity. An item's deadline.
    length_max: Span,
    /// The first sign and the last.
    signs: Option<(Monotonic, Monotonic)>,
    /// By group: when a transfer that it owns last had an outcome.
    decided_at: Vec<Monotonic>,
}

impl Outage {
    pub fn new(groups: u32, deadline: Span) -> Self {
        let decided_at = vec![Monotonic::ZERO; groups as usize];
        Self { length_max: deadline, signs: None, decided_at }
    }

    #[inline]
    pub fn decided(&mut self, now: Monotonic, group: GroupId) {
        self.decided_at[group as usize] = now;
    }

    /// A node has refused an item of this group for a slow leader.
    pub fn note_slow_leader(&mut self, now: Monotonic, group: GroupId) {
        if now - self.decided_at[group as usize] > STANDSTILL {
            self.note_sign(now);
        }
    }

    /// A node that was in use is gone, or a group stands still.
    pub fn note_sign(&mut self, now: Monotonic) {
        let going_on = self.signs.filter(|&(_, last)| now - last < AFTERMATH);
        self.signs = Some((going_on.map_or(now, |(first, _)| first), now));
    }

    #[inline]
    pub fn is_on(&self, now: Monotonic) -> bool {
        self.signs
            .is_some_and(|(first, last)| now - last < AFTERMATH && now - first < self.length_max)
    }
}
