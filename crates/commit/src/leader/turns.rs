//! The draws that wait for their turn on an original of this group, oldest first.
//!
//! A waiting draw has no plan and no claim, and keeps only younger draws on the same original waiting. So no two
//! can wait for each other. A draw of another group is not kept here, since it asks for its plan again. While it
//! does so it has a place among ours, which would otherwise never leave it a gap.

use std::collections::BTreeMap;

use meridian_model::{Identity, Transfer};
use meridian_protocol::ports::Book;
use meridian_protocol::timing;
use meridian_time::{Monotonic, Timestamp};

use super::pending::PendingTransfer;
use super::{Leader, Leadership};

/// A draw's age and identity.
type Place = (Timestamp, Identity);

#[derive(Clone, Copy)]
struct Waiting {
    is_own: bool,
    until: Monotonic,
}

#[derive(Default)]
pub struct Turns {
    /// By original.
    queues: BTreeMap<Identity, BTreeMap<Place, Waiting>>,
    /// Other groups' draws that have had their turn, and until when a late question of theirs gets no place.
    served: BTreeMap<Place, Monotonic>,
    /// The originals on which a draw of ours has just ended.
    due: Vec<Identity>,
}

impl Turns {
    pub fn add_own(&mut self, original: Identity, place: Place, now: Monotonic) {
        let waiting = Waiting { is_own: true, until: now + timing::REQUEST_DEADLINE };
        self.queues.entry(original).or_default().insert(place, waiting);
    }

    pub fn has_own_before(&self, original: Identity, place: Place) -> bool {
        self.queues.get(&original).is_some_and(|it| it.range(..place).any(|it| it.1.is_own))
    }

    /// Another group's draw has been turned away.
    pub fn add_remote(&mut self, original: Identity, place: Place, now: Monotonic) {
        if let Some(queue) = self.queues.get_mut(&original)
            && queue.values().any(|it| it.is_own)
            && !self.served.contains_key(&place)
        {
            queue.insert(place, Waiting { is_own: false, until: now + timing::RESEND });
        }
    }

    /// Another group's draw needs its place no longer.
    pub fn remove_remote(&mut self, draw: &Transfer, stamp: Timestamp, now: Monotonic) {
        if let Some(queue) = draw.original().and_then(|it| self.queues.get_mut(&it)) {
            queue.remove(&(stamp, draw.identity));
            self.served.insert((stamp, draw.identity), now + timing::RESEND);
        }
    }

    #[inline]
    pub fn end(&mut self, transfer: &Transfer) {
        self.due.extend(transfer.original().filter(|it| self.queues.contains_key(it)));
    }

    #[inline]
    pub fn next_due(&mut self) -> Option<Identity> {
        self.due.pop()
    }
}

impl Leadership {
    pub(super) fn must_wait_for_turn(&mut self, original: Identity, place: Place) -> bool {
        let first = self.turns.queues.get(&original).and_then(|it| it.keys().next());
        first.is_some_and(|&first| first < place) || self.is_drawn_on(original)
    }
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn serve_turns(&mut self, original: Identity) {
        while !self.leadership.is_drawn_on(original)
            && let Some(queue) = self.leadership.turns.queues.get_mut(&original)
            && let Some(first) = queue.first_entry().filter(|it| it.get().is_own)
        {
            let ((_, identity), _) = first.remove_entry();
            let waiting = self.leadership.transfers.remove(&identity).expect("it stays meanwhile");
            let PendingTransfer { caller, stamp, transfer, joiners, .. } = *waiting;
            let first = caller.map(|caller| (caller, stamp, transfer));
            self.take_afresh(first.into_iter().chain(joiners).collect());
        }
    }

    /// Gives up on those that have waited too long, and finds the turns that other groups' draws have left.
    pub(super) fn sweep_turns(&mut self) {
        let (now, queues) = (self.lane.turn.now, &mut self.leadership.turns.queues);
        let expired = queues.values_mut().flat_map(|it| it.extract_if(.., |_, it| it.until <= now));
        let expired = Vec::from_iter(expired.filter(|it| it.1.is_own).map(|(place, _)| place.1));
        queues.retain(|_, queue| !queue.is_empty());
        let originals = Vec::from_iter(queues.keys().copied());
        self.leadership.turns.served.retain(|_, until| now < *until);
        for identity in expired {
            let waiting = self.leadership.transfers.remove(&identity).expect("it stays meanwhile");
            self.send_back(waiting);
        }
        originals.into_iter().for_each(|original| self.serve_turns(original));
    }
}
