//! After a group has lost history, it finds the transfers that it owns and no longer knows.
//!
//! Other groups may have posted their legs of those, and would post them again for a resend. So the
//! group starts nothing until every other has listed the legs that it has posted for ours since the
//! loss can have begun. **Each listed transfer that has no outcome here is logged as half applied,
//! and that is the answer to every later resend or lookup of it.**
//!
//! The lister keeps nothing between pages, and the log says which groups have finished. So either
//! side may change its leader at any moment.

use std::collections::BTreeMap;

use meridian_model::{Endpoint, GroupId, Identity, Position, Transfer};
use meridian_time::Timestamp;

use super::agreement::{AgreementStep, PATIENCE};
use super::{Leader, Tenure};
use crate::lane::Sent;
use crate::ledger::{AgreementRecord, Ledger};
use crate::ports::{Book, Unreadable};
use crate::replica::may_have_lost_entries;
use crate::wire::{AgreementMessage, Answer, Cursor, LISTED_MAX, Listing};

/// A page reads about this many wallets and postings together, so that it holds up no turn for long.
const PAGE_WORK: usize = 2_048;
const ROWS_AT_ONCE: usize = LISTED_MAX / 2;
const FOUND: &str = "another group has posted transfers that this one has lost. They are recorded as \
                     half applied: run `meridian audit --transfers`";

/// The page that each awaited group is being asked for. It is `None` once the last has come.
#[derive(Default)]
pub struct Lists {
    round: u64,
    has_noted: bool,
    pages: BTreeMap<GroupId, Option<(Listing, Option<Sent>)>>,
}

impl Tenure {
    /// Whether it follows a write-off that the ledger has yet to hear of. A lone group has nobody to ask.
    #[inline]
    pub fn has_unlogged_loss<B>(&self, ledger: &Ledger<B>) -> bool {
        may_have_lost_entries(ledger.state.agreement.term, self.term) && ledger.sharding.groups > 1
    }
}

impl<B: Book> Leader<'_, B> {
    /// Before any other record of the tenure, since those would move the safe time.
    pub(super) fn log_any_loss(&mut self) {
        if self.tenure.has_unlogged_loss(self.ledger) {
            self.tenure.compare_urgently();
            self.tenure.log_agreement(AgreementRecord::HistoryLost { term: self.tenure.term });
        }
    }

    #[inline]
    pub(super) fn is_read_only(&self) -> bool {
        self.ledger.state.agreement.is_read_only() || self.tenure.has_unlogged_loss(self.ledger)
    }

    /// For a transfer with no outcome: the answer, if it must not be attempted.
    #[inline]
    pub(super) fn bar_to(&self, transfer: &Transfer) -> Option<Answer> {
        let (agreement, sharding) = (&self.ledger.state.agreement, self.ledger.sharding);
        if let Some(&at) = agreement.half_applied.get(&transfer.identity) {
            return Some(Answer::HalfApplied(at));
        }
        let mut groups = transfer.legs.iter().map(|leg| sharding.group_of(leg.wallet));
        let awaited = &agreement.awaited;
        (!awaited.is_empty() && groups.any(|it| awaited.contains_key(&it))).then_some(Answer::Again)
    }

    /// For a lookup that has found no outcome: the answer, unless "nothing" is sure to be true.
    pub(super) fn doubt_about(&self, identity: Identity) -> Option<Answer> {
        let agreement = &self.ledger.state.agreement;
        let may_be_lost = self.is_read_only() || !agreement.awaited.is_empty();
        let known = agreement.half_applied.get(&identity).map(|&at| Answer::HalfApplied(at));
        known.or(may_be_lost.then_some(Answer::Again))
    }

    pub(super) fn ask_for_lists(&mut self) {
        let (agreement, term) = (&self.ledger.state.agreement, self.tenure.term);
        let round = agreement.round;
        if self.tenure.lists.round != round || agreement.awaited.is_empty() {
            let first_page = |(&peer, &after)| {
                let cursor = (0, Position::end_of(after));
                (peer, Some((Listing { term, round, after, cursor }, None)))
            };
            let pages = agreement.awaited.iter().map(first_page).collect();
            self.tenure.lists = Lists { round, has_noted: false, pages };
        }
        let mut pages = std::mem::take(&mut self.tenure.lists.pages);
        for (&peer, page) in &mut pages {
            if let Some((listing, sent)) = page
                && self.lane.should_resend(peer, *sent, PATIENCE)
            {
                *sent = self.ask_for_page(peer, *listing);
            }
        }
        self.tenure.lists.pages = pages;
    }

    fn ask_for_page(&mut self, peer: GroupId, listing: Listing) -> Option<Sent> {
        let message = self.agreement_message(AgreementMessage::List(listing));
        self.lane.ask_leader(peer, message)
    }

    /// A leader that has been deposed may lack postings, so it first commits an entry.
    pub(super) fn list_once_confirmed(&mut self, to: Endpoint, peer: GroupId, listing: Listing) {
        self.close_then(Timestamp::ZERO, AgreementStep::List(to, peer, listing));
    }

    pub(super) fn list(&mut self, to: Endpoint, peer: GroupId, asked: Listing) {
        // A late Resolve from the lost leader may yet post it. The peer asks again.
        if self.ledger.state.prepared.iter().any(|(_, it)| it.attempt.owner == peer) {
            return;
        }
        // If not, the tenure is about to end.
        if let Ok((found, next)) = self.read_page(peer, asked) {
            let message = self.agreement_message(AgreementMessage::Listed { asked, found, next });
            self.lane.tell(to, peer, message);
        }
    }

    fn read_page(
        &self,
        peer: GroupId,
        Listing { after, mut cursor, .. }: Listing,
    ) -> Result<(Vec<Position>, Option<Cursor>), Unreadable> {
        let (book, mut found, mut work) = (&self.ledger.book, vec![], 0);
        let may_have_any = self.ledger.state.agreement.may_have_posted(peer, after);
        while may_have_any && cursor.0 < book.wallets() {
            if work >= PAGE_WORK || found.len() + ROWS_AT_ONCE > LISTED_MAX {
                return Ok((found, Some(cursor)));
            }
            let lines = book.statement(cursor.0, cursor.1, Timestamp::MAX, ROWS_AT_ONCE)?;
            work += 1 + lines.len();
            cursor = match lines.get(ROWS_AT_ONCE - 1) {
                Some(last) => (cursor.0, last.position),
                None => (cursor.0 + 1, Position::end_of(after)),
            };
            let is_theirs =
                |it: &Position| self.ledger.sharding.group_of(it.identity.owner) == peer;
            found.extend(lines.iter().map(|line| line.position).filter(is_theirs));
        }
        Ok((found, None))
    }

    pub(super) fn record_list(
        &mut self,
        peer: GroupId,
        asked: Listing,
        found: &[Position],
        next: Option<Cursor>,
    ) {
        let is_awaited =
            matches!(self.tenure.lists.pages.get(&peer), Some(Some(it)) if it.0 == asked);
        // An attempt that we have inherited may yet give it an outcome. We ask again.
        if !is_awaited || found.iter().any(|it| self.tenure.transfers.contains_key(&it.identity)) {
            return;
        }
        let mut lost = vec![];
        for &position in found {
            let Ok(decision) = self.ledger.book.decision(position.identity) else { return };
            let is_known =
                self.ledger.state.agreement.half_applied.contains_key(&position.identity);
            lost.extend((decision.is_none() && !is_known).then_some(position));
        }
        if !lost.is_empty() {
            self.lane.counters.half_applied_legs += lost.len() as u64;
            if !std::mem::replace(&mut self.tenure.lists.has_noted, true) {
                self.lane.note(self.ledger.group, self.tenure.term, FOUND);
            }
            self.tenure.log_agreement(AgreementRecord::HalfApplied(lost));
        }
        let page = next.map(|cursor| Listing { cursor, ..asked });
        let page = page.map(|listing| (listing, self.ask_for_page(peer, listing)));
        if page.is_none() {
            self.tenure.log_agreement(AgreementRecord::Reconciled { peer, round: asked.round });
        }
        self.tenure.lists.pages.insert(peer, page);
    }
}
