//! What a participant says of an attempt that it has forgotten.
//!
//! It forgets an attempt once the owner's committed log has ended it. A write-off can take that
//! ending away and leave the Begin, and the owner then asks. To say "never prepared" would abort a
//! transfer that was confirmed and is posted here. **So the answer comes from the wallet's history.**
//!
//! A wallet may have a long one, and an attempt that aborted is nowhere in it. So it is read a few
//! pages in each sweep.

use meridian_model::{Endpoint, Position};
use meridian_time::{Span, Timestamp};

use super::{Guest, Leader};
use crate::ledger::Standing;
use crate::ports::{Book, Slot};
use crate::wire::{AttemptId, Trace, Vote};

const PAGE_ROWS: usize = 256;
const PAGES_PER_SWEEP: usize = 8;
/// An owner repeats its question until it is answered, so the others lose only time.
const SEARCHES_MAX: usize = 1_024;

pub struct Search {
    to: Endpoint,
    attempt: AttemptId,
    trace: Trace,
    slot: Slot,
    after: Position,
    /// The floor when it began. The attempt was not open then, and is never prepared again.
    until: Timestamp,
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn recall(&mut self, to: Endpoint, attempt: AttemptId, trace: Trace) {
        if let Some(prepare) = self.tenure.guests.get(&attempt).and_then(Guest::prepare) {
            // The owner will ask again if the Prepare is not yet committed, or its credits undecided.
            let is_committed = self.ledger.state.prepared.get(prepare).is_some();
            if is_committed && self.ledger.state.rides.standing(prepare) != Standing::Waiting {
                self.vote(to, attempt, Vote::Recalled(self.ledger.earliest_commit(prepare)));
            }
            return;
        }
        self.unpark_guest(attempt);
        let Some(slot) = self.ledger.book.find(trace.leg.wallet) else {
            return self.vote(to, attempt, Vote::Recalled(None));
        };
        let (searches, until) = (&mut self.tenure.searches, self.tenure.floor);
        if let Some(search) = searches.iter_mut().find(|it| it.attempt == attempt) {
            search.to = to;
        } else if searches.len() < SEARCHES_MAX {
            let after = Position::end_of(trace.stamp - Span::NANOSECOND);
            searches.push_back(Search { to, attempt, trace, slot, after, until });
        }
    }

    pub(super) fn search_history(&mut self) {
        for _ in 0..PAGES_PER_SWEEP {
            let Some(search) = self.tenure.searches.pop_front() else { return };
            let Search { to, attempt, trace, slot, after, until } = search;
            // If not, the tenure is about to end, and the owner asks the next leader.
            let Ok(page) = self.ledger.book.statement(slot, after, until, PAGE_ROWS) else {
                return;
            };
            let found = page.iter().find(|line| {
                line.position.identity == trace.identity && line.change == trace.leg.change
            });
            match (found, page.get(PAGE_ROWS - 1)) {
                (None, Some(last)) => {
                    self.tenure.searches.push_back(Search { after: last.position, ..search });
                }
                _ => self.vote(to, attempt, Vote::Recalled(found.map(|it| it.position.timestamp))),
            }
        }
    }
}
