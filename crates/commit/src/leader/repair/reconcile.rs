//! After a group has lost history, it finds the transfers that it owns and no longer knows.
//!
//! Other groups may have posted their legs of those, and would post them again for a resend. So the
//! group starts nothing until every other has listed the legs that it has posted for ours since the
//! loss can have begun. **Each listed transfer that is not confirmed here is logged as half applied,
//! and that is the answer to every later resend or lookup of it.** Then it looks for [its own lost legs](super::lost_legs).
//!
//! The [lister](super::listing) keeps nothing between pages, and the log says which groups have finished. So either
//! side may change its leader at any moment.

use std::collections::{BTreeMap, BTreeSet};

use meridian_links::Sent;
use meridian_model::{GroupId, Identity, Position, Transfer, Verdict};
use meridian_protocol::ports::{Book, Decision, Safeguard};
use meridian_protocol::wire::{AgreementMessage, Answer, Cursor, Listing, SharedCursor};

use super::agreement::PATIENCE;
use super::lost_legs::{Purpose, SharedQuestions};
use super::{Leader, Leadership};
use crate::ledger::{AgreementRecord, Ledger};

/// So many groups are asked at a time. Every asker takes them in the same order, and so shares their pages.
pub(super) const ASKING_MAX: usize = 64;
const FOUND: &str = "another group has posted transfers that this one has lost. They are recorded as \
                     half applied: run `meridian audit --transfers`";

/// The page that a group is being asked for. It is `None` from when the last has come until that is logged.
#[derive(Default)]
pub struct Lists {
    round: u64,
    has_noted: bool,
    pub shared: SharedQuestions,
    /// The peers that this tenure has begun to [review](super::repairs), in this round.
    pub reviewing: BTreeSet<GroupId>,
    /// The peers whose last page had an identity that is under way here.
    held_up: BTreeSet<GroupId>,
    pages: BTreeMap<GroupId, Option<(Listing, Option<Sent>)>>,
}

impl Leadership {
    /// Whether it follows a write-off that the ledger has yet to hear of. A lone group has nobody to ask.
    #[inline]
    pub fn has_unlogged_loss<B: Book>(&self, ledger: &Ledger<B>) -> bool {
        ledger.may_have_unlogged_loss(self.repair.unskipped_term)
    }
}

impl<B: Book> Leader<'_, B> {
    /// Before any other record of the tenure, since those would move the safe time.
    pub(crate) fn log_any_loss(&mut self) {
        if self.leadership.has_unlogged_loss(self.ledger) {
            self.leadership.compare_urgently();
            self.leadership
                .log_agreement(AgreementRecord::HistoryLost { term: self.leadership.term });
        }
    }

    #[inline]
    pub(crate) fn is_read_only(&self) -> bool {
        self.ledger.state.agreement.is_read_only() || self.leadership.has_unlogged_loss(self.ledger)
    }

    /// For a transfer with no outcome: the answer, if it must not be attempted.
    #[inline]
    pub(crate) fn refusal_for(&self, transfer: &Transfer) -> Option<Answer> {
        if let Some(&at) = self.ledger.state.agreement.half_applied.get(&transfer.identity) {
            return Some(Answer::HalfApplied(at));
        }
        // What is left of an original no longer shows where a lost draw on it had its legs.
        let may_be_lost =
            !self.ledger.state.agreement.awaited.is_empty() && transfer.original().is_some();
        (may_be_lost || self.awaits_a_group_of(transfer)).then_some(Answer::Again)
    }

    /// For a decline: the answer, unless it is sure that nothing was posted. The survivor of a loss may be
    /// a deposed leader, which logged it while its successor confirmed the same transfer.
    pub(crate) fn doubt_of_decline(&self, decision: &Decision) -> Option<Answer> {
        if decision.outcome.verdict == Verdict::Confirmed {
            return None;
        }
        let is_unlogged = self.leadership.has_unlogged_loss(self.ledger);
        self.refusal_for(&decision.transfer).or(is_unlogged.then_some(Answer::Again))
    }

    /// Planning asks again, since the request of a capture or void need not name all its wallets.
    #[inline]
    pub(crate) fn awaits_a_group_of(&self, transfer: &Transfer) -> bool {
        let (awaited, sharding) = (&self.ledger.state.agreement.awaited, self.ledger.sharding);
        let mut groups = transfer.legs.iter().map(|leg| sharding.group_of(leg.wallet));
        self.awaits_a_list() && groups.any(|it| awaited.contains_key(&it) || self.must_relist(it))
    }

    /// Whether some group may yet list a transfer of ours that we have lost.
    #[inline]
    pub(crate) fn awaits_a_list(&self) -> bool {
        let agreement = &self.ledger.state.agreement;
        !agreement.awaited.is_empty()
            || !agreement.repairs.unrelisted.is_empty()
            || self.has_yet_to_begin_relisting()
    }

    pub(crate) fn is_a_list_held_up(&self) -> bool {
        !self.leadership.repair.lists.held_up.is_empty()
    }

    /// For a lookup that has found no outcome: the answer, unless "nothing" is sure to be true.
    pub(crate) fn uncertain_lookup_answer(&self, identity: Identity) -> Option<Answer> {
        let agreement = &self.ledger.state.agreement;
        let may_be_lost = self.is_read_only() || self.awaits_a_list();
        let known = agreement.half_applied.get(&identity).map(|&at| Answer::HalfApplied(at));
        known.or(may_be_lost.then_some(Answer::Again))
    }

    pub(super) fn ask_for_lists(&mut self) {
        let (agreement, term) = (&self.ledger.state.agreement, self.leadership.term);
        let round = agreement.round;
        if self.leadership.repair.lists.round != round {
            self.leadership.repair.lists = Lists { round, ..Lists::default() };
        }
        let mut pages = std::mem::take(&mut self.leadership.repair.lists.pages);
        let (awaited, unrelisted) = (&agreement.awaited, &agreement.repairs.unrelisted);
        pages.retain(|peer, _| awaited.contains_key(peer) || unrelisted.contains_key(peer));
        // A group with no leader takes up no place.
        let asking =
            pages.keys().filter(|&&peer| self.lane.peers.routes.leader(peer).is_some()).count();
        let unasked = awaited.iter().chain(unrelisted).filter(|it| !pages.contains_key(it.0));
        let first_page = |(&peer, &after)| {
            let is_relisting = unrelisted.contains_key(&peer);
            (peer, Some((Listing { term, round, after, is_relisting, cursor: (0, None) }, None)))
        };
        let more: Vec<_> =
            unasked.take(ASKING_MAX.saturating_sub(asking)).map(first_page).collect();
        pages.extend(more);
        for (&peer, page) in &mut pages {
            if let Some((listing, sent)) = page
                && self.lane.peers.should_resend(self.lane.turn, peer, *sent, PATIENCE)
            {
                *sent = self.ask_for_page(peer, *listing);
            }
        }
        self.leadership.repair.lists.pages = pages;
        self.repeat_shared_questions();
    }

    /// For a request that differs from its id's outcome. It may be the lost one, whose id was used again meanwhile.
    pub(crate) fn conflict_answer(&self, identity: Identity) -> Answer {
        let lost = self.ledger.state.agreement.half_applied.get(&identity);
        lost.map_or(Answer::Conflict, |&at| Answer::HalfApplied(at))
    }

    fn ask_for_page(&mut self, peer: GroupId, listing: Listing) -> Option<Sent> {
        let message = self.agreement_message(AgreementMessage::List(listing, self.loss_terms()));
        self.lane.peers.ask_leader(self.lane.turn, peer, message)
    }

    pub(super) fn record_list(
        &mut self,
        peer: GroupId,
        asked: Listing,
        found: &[Position],
        next: Option<Cursor>,
    ) {
        let is_awaited = matches!(self.leadership.repair.lists.pages.get(&peer), Some(Some(it)) if it.0 == asked)
            && asked.round == self.ledger.state.agreement.round;
        if !is_awaited {
            return;
        }
        // An attempt that we have inherited may yet give it an outcome. We ask again.
        if found.iter().any(|it| self.leadership.coordinator.transfers.contains_key(&it.identity)) {
            self.leadership.repair.lists.held_up.insert(peer);
            return;
        }
        self.leadership.repair.lists.held_up.remove(&peer);
        let mut lost = vec![];
        for &position in found {
            let Ok(decision) = self.ledger.book.decision(position.identity) else { return };
            let is_known =
                self.ledger.state.agreement.half_applied.contains_key(&position.identity);
            let confirmed = decision.filter(|it| it.outcome.verdict == Verdict::Confirmed);
            let mut legs = confirmed.iter().flat_map(|it| it.transfer.legs.iter());
            let is_decided = legs.any(|leg| self.ledger.sharding.group_of(leg.wallet) == peer);
            lost.extend((!is_decided && !is_known).then_some(position));
        }
        if !lost.is_empty() {
            self.lane.turn.counters.half_applied_legs += lost.len() as u64;
            if !std::mem::replace(&mut self.leadership.repair.lists.has_noted, true) {
                self.lane.turn.note(self.ledger.group, self.leadership.term, FOUND);
            }
            self.leadership.log_agreement(AgreementRecord::HalfApplied(lost));
        }
        let page = next.map(|cursor| Listing { cursor, ..asked });
        let page = page.map(|listing| (listing, self.ask_for_page(peer, listing)));
        if page.is_none() && asked.is_relisting {
            self.go_on_relisting(peer, asked);
        } else if page.is_none() && self.lane.turn.keeps(Safeguard::Aftermath) {
            self.begin_shared_list(peer, (asked.after, SharedCursor::Start), Purpose::Reconciling);
        } else if page.is_none() {
            self.leadership.log_agreement(AgreementRecord::Reconciled { peer, round: asked.round });
        }
        self.leadership.repair.lists.pages.insert(peer, page);
    }
}
