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

/// If over one in so many groups have new leaders at once, the cluster has lost a good part of its machines.
const FAILOVER_SHARE: usize = 8;

/// The same as [`AFTERMATH`] for such a loss, which leaves less room for the backlog.
const FAILOVER_AFTERMATH: Span = Span::from_secs(6);

pub struct Outage {
    /// What began as a fault has by then become the cluster's capacity. An item's deadline.
    length_max: Span,
    /// Its first sign, and its end.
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
        self.last_for(now, AFTERMATH);
    }

    /// A caller that used no node of a lost region may see no other sign of it.
    pub fn note_new_leaders(&mut self, now: Monotonic, count: usize) {
        if count > 1 && count * FAILOVER_SHARE > self.decided_at.len() {
            self.last_for(now, FAILOVER_AFTERMATH);
        }
    }

    fn last_for(&mut self, now: Monotonic, length: Span) {
        let (first, end) = self.signs.filter(|&(_, end)| now < end).unwrap_or((now, now));
        self.signs = Some((first, end.max(now + length)));
    }

    #[inline]
    pub fn is_on(&self, now: Monotonic) -> bool {
        self.signs.is_some_and(|(first, end)| now < end && now - first < self.length_max)
    }
}

#[test]
fn many_new_leaders_at_once_are_an_outage_with_a_long_aftermath() {
    let at = |seconds| Monotonic::ZERO + Span::from_secs(seconds);
    let mut outage = Outage::new(108, Span::from_secs(10));
    outage.note_new_leaders(at(1), 6);
    assert!(!outage.is_on(at(1)));
    outage.note_new_leaders(at(2), 36);
    outage.note_sign(at(3));
    assert_eq!([7, 8].map(|it| outage.is_on(at(it))), [true, false]);
}
