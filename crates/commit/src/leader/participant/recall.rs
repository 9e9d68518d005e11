//! What a participant says of an attempt that it has forgotten.
//!
//! It forgets an attempt once the owner's committed log has ended it. A write-off can take that
//! ending away and leave the Begin, and the owner then asks. To say "never prepared" would abort a
//! transfer that was confirmed and is posted here. **So the answer comes from the wallet's history.**
//! After a write-off it always does, since a later attempt may have posted the transfer.
//!
//! A wallet may have a long one, and an attempt that aborted is nowhere in it. So it is read a few
//! pages in each sweep, and each page serves every question about that wallet.

use std::collections::VecDeque;

use meridian_model::{Endpoint, Position};
use meridian_protocol::ports::{Book, Slot};
use meridian_protocol::wire::{AttemptId, Trace, Vote};
use meridian_time::{Span, Timestamp};

use super::{Leader, RareAfterCommit};
use crate::ledger::{DependencyState, PrepareNumber, Record};

const PAGE_ROWS: usize = 256;
const PAGES_PER_SWEEP: usize = 8;
/// What a row takes of the turn's budget.
const ROW: usize = 32;
/// An owner repeats its question until it is answered, so the others lose only time.
const SEARCHES_MAX: usize = 1_024;

pub struct Search {
    to: Endpoint,
    attempt: AttemptId,
    trace: Trace,
    slot: Slot,
    after: Position,
    /// The floor when it began, and the attempt's Prepare if that was open. None is made again.
    until: Timestamp,
    open: Option<PrepareNumber>,
}

impl<B: Book> Leader<'_, B> {
    pub(crate) fn recall(&mut self, to: Endpoint, attempt: AttemptId, trace: Trace) {
        self.unpark_remote(attempt);
        let Some(slot) = self.ledger.book.find(trace.leg.wallet) else {
            return self.vote(to, attempt, Vote::Recalled(None));
        };
        let open = self.find_remote(attempt);
        let (searches, until) = (&mut self.leadership.participant.searches, self.leadership.floor);
        if let Some(search) = searches.iter_mut().find(|it| it.attempt == attempt) {
            search.to = to;
        } else if searches.len() < SEARCHES_MAX {
            let after = Position::end_of(trace.stamp - Span::NANOSECOND);
            searches.push_back(Search { to, attempt, trace, slot, after, until, open });
        }
    }

    pub(crate) fn search_history(&mut self) {
        for _ in 0..PAGES_PER_SWEEP {
            let Some(&Search { slot, mut after, mut until, .. }) = self
                .leadership
                .participant
                .searches
                .front()
                .filter(|_| !self.lane.turn.budget.is_spent())
            else {
                return;
            };
            let all = std::mem::take(&mut self.leadership.participant.searches).into_iter();
            let (of_wallet, others): (VecDeque<_>, _) = all.partition(|it| it.slot == slot);
            self.leadership.participant.searches = others;
            for search in &of_wallet {
                (after, until) = (after.min(search.after), until.max(search.until));
            }
            // If not, the owner asks again: once the archive has answered, or else the next leader.
            let Ok(page) = self.ledger.book.statement(slot, after, until, PAGE_ROWS) else {
                return;
            };
            self.lane.turn.budget.spend(ROW * (1 + page.len()));
            for search @ Search { trace, after, .. } in of_wallet {
                let found = page.iter().find(|line| {
                    line.position.identity == trace.identity
                        && line.change == trace.leg.change
                        && line.position > after
                });
                match (found, page.get(PAGE_ROWS - 1)) {
                    (None, Some(last)) => {
                        let after = after.max(last.position);
                        self.leadership.participant.searches.push_back(Search { after, ..search });
                    }
                    _ => self.end_search(search, found.map(|it| it.position.timestamp)),
                }
            }
        }
    }

    fn end_search(&mut self, search: Search, posted: Option<Timestamp>) {
        let Search { to, attempt, open, trace, .. } = search;
        let found = match (posted, open) {
            (_, None) => posted,
            // A later attempt has posted the transfer, so this one was aborted, and we missed that.
            (Some(_), Some(_)) => {
                self.abort_remote(attempt, None);
                posted
            }
            (None, Some(prepare)) => {
                let is_open = self.leadership.participant.remote_attempts.get(prepare).is_some()
                    && self.ledger.state.prepared.get(prepare).is_some();
                // The owner will ask again.
                if !is_open
                    || self.ledger.state.rides.dependency_state(prepare) == DependencyState::Waiting
                {
                    return;
                }
                self.ledger
                    .earliest_commit(prepare)
                    .filter(|_| self.matches_trace(prepare, trace.digest))
            }
        };
        // Were an Abort of ours lost with this tenure, the next would post the attempt on this vote.
        let vote = RareAfterCommit::Vote(to, attempt, Vote::Recalled(found));
        self.leadership.log_then(&Record::Close(Timestamp::ZERO), vote);
    }
}
