//! The draws that wait for their turn on an original, oldest first.
//!
//! A waiting draw has no plan and no claim, and keeps only younger draws on the same original waiting. So no two
//! can wait for each other.
//!
//! A draw on another group's original waits twice. Its own leader asks for the plan of the oldest alone. The
//! original's leader keeps that question in its queue, answers it in turn, and then keeps the turn for its Prepare.
//! None comes if the draw's own leader ends it. That shows in the wallet check before a
//! decline or a rejection, or else in that leader's next question.

use std::collections::BTreeMap;

use meridian_model::{Endpoint, Identity, Transfer};
use meridian_protocol::ports::Book;
use meridian_protocol::timing;
use meridian_protocol::wire::PlanRequest;
use meridian_time::{Monotonic, Timestamp};

use super::coordinator::PendingTransfer;
use super::{Leader, Leadership};

/// A draw's age and identity.
type Place = (Timestamp, Identity);

struct Waiting {
    who: Who,
    until: Monotonic,
}

enum Who {
    Own {
        from: Monotonic,
    },
    Asking(Endpoint, Box<PlanRequest>),
    /// Another group's draw that has been sent its plan.
    Answered,
}

#[derive(Default)]
pub struct Turns {
    /// By original.
    queues: BTreeMap<Identity, BTreeMap<Place, Waiting>>,
    /// Other groups' draws that have had their turn, and until when a late question of theirs gets no place.
    served: BTreeMap<Place, Monotonic>,
    /// The originals on which a draw has just ended.
    due: Vec<Identity>,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// It is not served before `from`, unless its plan comes.
    pub fn add_own(&mut self, original: Identity, place: Place, from: Monotonic) {
        let waiting = Waiting { who: Who::Own { from }, until: from + timing::REQUEST_DEADLINE };
        self.queues.entry(original).or_default().insert(place, waiting);
    }

    pub fn add_remote(
        &mut self,
        original: Identity,
        to: Endpoint,
        asked: &PlanRequest,
        now: Monotonic,
    ) {
        let place = (asked.stamp, asked.transfer.identity);
        if !self.served.contains_key(&place) {
            let waiting = Waiting {
                who: Who::Asking(to, Box::new(asked.clone())),
                until: now + timing::RESEND,
            };
            self.queues.entry(original).or_default().insert(place, waiting);
        }
    }

    /// Another group's draw needs its place no longer.
    pub fn remove_remote(&mut self, draw: &Transfer, stamp: Timestamp, now: Monotonic) {
        if let Some(queue) = draw.original().and_then(|it| self.queues.get_mut(&it)) {
            // A Prepare may have a later stamp than its question had.
            let places =
                queue.extract_if(..=(stamp, draw.identity), |place, _| place.1 == draw.identity);
            self.served.extend(places.map(|it| (it.0, now + timing::RESEND)));
        }
        self.served.insert((stamp, draw.identity), now + timing::RESEND);
    }

    /// The draws up to `place` that have their plans, and that `has_ended` picks, will send no Prepare.
    pub fn pass_over(
        &mut self,
        original: Identity,
        place: Place,
        has_ended: impl Fn(Identity) -> bool,
    ) {
        let Some(queue) = self.queues.get_mut(&original) else { return };
        let ended =
            queue.extract_if(..=place, |at, it| matches!(it.who, Who::Answered) && has_ended(at.1));
        if ended.count() > 0 {
            self.due.push(original);
        }
    }

    pub fn has_got_plan(&mut self, draw: &Transfer) {
        let mut queue =
            draw.original().and_then(|it| self.queues.get_mut(&it)).into_iter().flatten();
        if let Some(Who::Own { from }) =
            queue.find(|it| it.0.1 == draw.identity).map(|it| &mut it.1.who)
        {
            *from = Monotonic::ZERO;
            self.wake(|| draw.original());
        }
    }

    /// A draw on this original has ended, if it is one.
    #[inline]
    pub fn wake(&mut self, original: impl FnOnce() -> Option<Identity>) {
        if !self.queues.is_empty() {
            self.due.extend(original().filter(|it| self.queues.contains_key(it)));
        }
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
            && let Some(mut first) = queue.first_entry()
        {
            match &first.get().who {
                &Who::Own { from } if from <= self.lane.turn.now => {}
                Who::Own { .. } | Who::Answered => return,
                &Who::Asking(to, ref asked) => {
                    let (asked, until) = (asked.clone(), self.lane.turn.now + timing::RESEND);
                    first.insert(Waiting { who: Who::Answered, until });
                    self.answer_plan(to, &asked);
                    continue;
                }
            }
            let ((_, identity), _) = first.remove_entry();
            let waiting = self
                .leadership
                .coordinator
                .transfers
                .remove(&identity)
                .expect("it stays meanwhile");
            let PendingTransfer { caller, stamp, transfer, joiners, .. } = *waiting;
            let first = caller.map(|caller| (caller, stamp, transfer));
            self.take_afresh(first.into_iter().chain(joiners).collect(), false);
        }
    }

    /// Gives up on those that have waited too long, and asks again for the plans that have not come.
    pub(super) fn sweep_turns(&mut self) {
        let (now, queues) = (self.lane.turn.now, &mut self.leadership.turns.queues);
        let expired = queues.values_mut().flat_map(|it| it.extract_if(.., |_, it| it.until <= now));
        let expired = Vec::from_iter(
            expired.filter(|it| matches!(it.1.who, Who::Own { .. })).map(|(place, _)| place.1),
        );
        queues.retain(|_, queue| !queue.is_empty());
        let originals = Vec::from_iter(queues.keys().copied());
        self.leadership.turns.served.retain(|_, until| now < *until);
        for identity in expired {
            let waiting = self
                .leadership
                .coordinator
                .transfers
                .remove(&identity)
                .expect("it stays meanwhile");
            self.send_back(waiting);
        }
        originals.into_iter().for_each(|original| self.serve_turns(original));
    }
}
