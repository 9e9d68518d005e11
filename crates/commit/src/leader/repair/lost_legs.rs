//! The second half of [reconciling](super::reconcile): what a group has lost of transfers that others still know.
//!
//! Each peer [lists](super::shared_listing) the confirmed transfers that it owns and that have a leg here. We name
//! those that we never posted, and **the peer logs them as half applied before it answers again.** It also lists
//! the draws on our originals that it knows. **We log those that we never posted, and later draws count them.**
//! We keep what we have named, and list it for the peer if that should reconcile in its turn.
//!
//! A page is judged only once an entry has committed since it came, and none of its Prepares is open here.
//! So a posting that is missing then was lost, though it [may come back](super::marked). `models/lost_legs.pml` has the argument.

use std::collections::BTreeMap;

use meridian_links::Sent;
use meridian_model::{GroupId, Identity, Outcome, Position, StatementLine, WalletId};
use meridian_protocol::ports::{Book, Tally, TallyRange};
use meridian_protocol::sizes::OPEN_PREPARES_MAX;
use meridian_protocol::wire::{
    AgreementMessage, ListedDraw, SharedCursor, SharedListing, SharedPage,
};
use meridian_time::{Span, Timestamp};

use super::Leader;
use super::agreement::{AgreementStep, PATIENCE};
use crate::ledger::{AgreementRecord, Body, RepairRecord};

/// By the group that is being asked.
pub type SharedQuestions = BTreeMap<GroupId, SharedQuestion>;

pub struct SharedQuestion {
    asked: SharedListing,
    /// What we lack of the page before.
    lost: Vec<Position>,
    sent: Option<Sent>,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Reconciling,
    /// The [review](super::repairs) of old losses, which are all below this.
    Review(Timestamp),
    /// See [`super::rollback_check`].
    RollbackCheck,
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn begin_shared_list(
        &mut self,
        peer: GroupId,
        (after, cursor): (Timestamp, SharedCursor),
        purpose: Purpose,
    ) {
        let (term, round) = (self.leadership.term, self.ledger.state.agreement.round);
        let asked = SharedListing { term, round, after, cursor };
        self.ask_for_shared(peer, SharedQuestion { asked, lost: vec![], sent: None, purpose });
    }

    fn ask_for_shared(&mut self, peer: GroupId, question: SharedQuestion) {
        let (asked, lost) = (question.asked, question.lost.clone());
        let message = self.agreement_message(AgreementMessage::ListShared { asked, lost });
        let sent = self.lane.peers.ask_leader(self.lane.turn, peer, message);
        self.leadership.repair.lists.shared.insert(peer, SharedQuestion { sent, ..question });
    }

    pub(super) fn repeat_shared_questions(&mut self) {
        let (lane, questions) = (&mut self.lane, &mut self.leadership.repair.lists.shared);
        let overdue = questions.extract_if(.., |&peer, it| {
            lane.peers.should_resend(lane.turn, peer, it.sent, PATIENCE)
        });
        for (peer, question) in Vec::from_iter(overdue) {
            self.ask_for_shared(peer, question);
        }
    }

    /// Whether we have yet to judge some of the peer's transfers. What we lack of the rest is in the log, or proposed.
    pub(super) fn awaits_transfers_of(&self, peer: GroupId) -> bool {
        let agreement = &self.ledger.state.agreement;
        let is_past_them = |SharedQuestion { asked, .. }: &SharedQuestion| {
            asked.round == agreement.round
                && !matches!(asked.cursor, SharedCursor::Start | SharedCursor::Transfers { .. })
        };
        agreement.awaited.contains_key(&peer)
            && !self.leadership.repair.lists.shared.get(&peer).is_some_and(is_past_them)
    }

    fn awaits(&self, peer: GroupId, page: &SharedPage) -> bool {
        self.leadership.repair.lists.shared.get(&peer).is_some_and(|it| it.asked == page.asked)
    }

    /// A leader that has been deposed may lack postings, and one that has not may have yet to apply a Prepare.
    pub(super) fn receive_shared(&mut self, peer: GroupId, page: &SharedPage) {
        if page.transfers.is_empty() && page.draws.is_empty() && page.unposted.is_empty() {
            self.judge_shared(peer, page);
        } else if self.awaits(peer, page) {
            self.close_then(Timestamp::ZERO, AgreementStep::JudgeShared(peer, page.clone()));
        }
    }

    /// None if it cannot be judged now. It is then asked for again.
    pub(super) fn judge_shared(&mut self, peer: GroupId, page: &SharedPage) -> Option<()> {
        self.awaits(peer, page).then_some(())?;
        let (mut lost, mut lost_draws) = (vec![], vec![]);
        for &(position @ Position { timestamp, identity }, wallet) in &page.transfers {
            if !self.has_posting(wallet, position, |_| true)? {
                self.has_no_open_prepare(timestamp, |it| it.identity() == identity).then_some(())?;
                lost.push(position);
            }
        }
        if self.leadership.repair.lists.shared[&peer].purpose == Purpose::RollbackCheck {
            let question = self.leadership.repair.lists.shared.remove(&peer)?;
            let cursor = self.go_on_checking(peer, page, !lost.is_empty())?;
            let asked = SharedListing { cursor, ..page.asked };
            self.ask_for_shared(peer, SharedQuestion { asked, ..question });
            return Some(());
        }
        let mut is_searching = false;
        for &ListedDraw { at, by, draw } in &page.draws {
            let keeper = draw.original.owner;
            if !self.has_draw_at(draw.original, at)? {
                self.has_no_open_prepare(at, |it| it.original() == Some(draw.original))
                    .then_some(())?;
                let by = by.map(|identity| Position { timestamp: at, identity });
                let is_late =
                    by.map_or(Some(false), |it| self.has_late_posting(keeper, it, |_| true));
                is_searching |= is_late.is_none();
                lost_draws.extend((is_late == Some(false)).then_some((at, draw)));
            }
        }
        (!is_searching).then_some(())?;
        let mut torn = vec![];
        for &position @ Position { timestamp, identity } in &page.unposted {
            (!self.leadership.coordinator.transfers.contains_key(&identity)).then_some(())?;
            let outcome = self.ledger.book.decision(identity).ok()?.map(|it| it.outcome);
            torn.extend((outcome == Some(Outcome::confirmed(timestamp))).then_some(position));
        }
        if !torn.is_empty() {
            self.leadership.log_agreement(AgreementRecord::HalfApplied(torn));
        }
        let ends = page.ends.iter().filter(|it| lost.binary_search(&it.0).is_ok());
        let ends = Vec::from_iter(ends.map(|&(by, hold)| (hold, by.timestamp)));
        if !ends.is_empty() && self.makes_repairs() {
            self.leadership.log_repair(RepairRecord::LostEnds(ends));
        }
        if !lost.is_empty() {
            self.leadership.log_agreement(AgreementRecord::Unposted { peer, lost: lost.clone() });
        }
        if !lost_draws.is_empty() {
            self.leadership.log_agreement(AgreementRecord::LostDraws(lost_draws));
        }
        let SharedQuestion { purpose, .. } = self.leadership.repair.lists.shared.remove(&peer)?;
        let cursor = match purpose {
            Purpose::Review(until) => self.go_on_reviewing(peer, page, until),
            _ => page.next,
        };
        if cursor != SharedCursor::End || !lost.is_empty() {
            let asked = SharedListing { cursor, ..page.asked };
            self.ask_for_shared(peer, SharedQuestion { asked, lost, sent: None, purpose });
        } else if purpose != Purpose::Reconciling {
            self.end_review(peer);
        } else {
            self.leadership
                .log_agreement(AgreementRecord::Reconciled { peer, round: page.asked.round });
        }
        Some(())
    }

    /// None if the book cannot be read now.
    pub(super) fn has_posting(
        &self,
        wallet: WalletId,
        position: Position,
        is_it: impl Fn(&StatementLine) -> bool,
    ) -> Option<bool> {
        let tied = self.postings_at(wallet, position.timestamp)?;
        Some(tied.iter().any(|it| it.position == position && is_it(it)))
    }

    /// Every draw has a leg on its original's owner, but so may others at that timestamp. None if the book cannot be read now.
    pub(super) fn has_draw_at(&self, original: Identity, at: Timestamp) -> Option<bool> {
        let (book, late) = (&self.ledger.book, &self.ledger.state.agreement.posted_late);
        for StatementLine { position, .. } in self.postings_at(original.owner, at)? {
            // A leg that was posted late, or without its record, does not show what it was for.
            let may_be_it = if late.contains(&(position.identity, at)) {
                true
            } else if position.identity.owner == original.owner {
                let decision = book.decision(position.identity).ok()?;
                let decision = decision.filter(|it| it.outcome == Outcome::confirmed(at));
                decision.is_none_or(|it| it.transfer.original() == Some(original))
            } else {
                let draws = TallyRange::draws_by(book.find(original.owner)?, position);
                let first = book.tallies(&draws, 1).ok()?.pop().and_then(|it| Tally::of(it.0));
                matches!(first, Some(Tally::Draw { original: id, .. }) if id == original.id)
            };
            if may_be_it {
                return Some(true);
            }
        }
        Some(false)
    }

    /// As [`Self::has_posting`], above the transfer's timestamp. It is also None while the wallet's history is searched for it.
    pub(super) fn has_late_posting(
        &mut self,
        wallet: WalletId,
        transfer @ Position { timestamp, identity }: Position,
        is_it: impl Fn(&StatementLine) -> bool,
    ) -> Option<bool> {
        let later = (identity, timestamp + Span::NANOSECOND)..=(identity, Timestamp::MAX);
        for &(_, timestamp) in self.ledger.state.agreement.posted_late.range(later) {
            if self.has_posting(wallet, Position { timestamp, identity }, &is_it)? {
                return Some(true);
            }
        }
        self.has_searched(wallet, transfer).then_some(false)
    }

    /// None if the book cannot be read now.
    pub(super) fn postings_at(
        &self,
        wallet: WalletId,
        at: Timestamp,
    ) -> Option<Vec<StatementLine>> {
        let Some(slot) = self.ledger.book.find(wallet) else { return Some(vec![]) };
        // All that share a timestamp were open together.
        let before = Position::end_of(at - Span::NANOSECOND);
        self.ledger.book.statement(slot, before, at, OPEN_PREPARES_MAX).ok()
    }

    pub(super) fn has_no_open_prepare(
        &self,
        until: Timestamp,
        is_meant: impl Fn(&Body) -> bool,
    ) -> bool {
        let open = self.ledger.state.prepared.iter().map(|it| it.1);
        !open.take_while(|it| it.stamp <= until).any(|it| is_meant(&it.body()))
    }
}
