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
use meridian_model::{GroupId, Outcome, Position, StatementLine, WalletId};
use meridian_protocol::ports::Book;
use meridian_protocol::sizes::OPEN_PREPARES_MAX;
use meridian_protocol::wire::{AgreementMessage, Listing, SharedCursor, SharedListing, SharedPage};
use meridian_time::{Span, Timestamp};

use super::Leader;
use super::agreement::{AgreementStep, PATIENCE};
use crate::ledger::{AgreementRecord, Body};

/// By the group that is being asked.
pub type SharedQuestions = BTreeMap<GroupId, SharedQuestion>;

pub struct SharedQuestion {
    asked: SharedListing,
    /// What we lack of the page before.
    lost: Vec<Position>,
    sent: Option<Sent>,
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn begin_shared_list(&mut self, peer: GroupId, first_half: Listing) {
        let Listing { term, round, after, .. } = first_half;
        let cursor = SharedCursor::Start;
        self.ask_for_shared(peer, SharedListing { term, round, after, cursor }, vec![]);
    }

    fn ask_for_shared(&mut self, peer: GroupId, asked: SharedListing, lost: Vec<Position>) {
        let message =
            self.agreement_message(AgreementMessage::ListShared { asked, lost: lost.clone() });
        let sent = self.lane.peers.ask_leader(self.lane.turn, peer, message);
        self.leadership.lists.shared.insert(peer, SharedQuestion { asked, lost, sent });
    }

    pub(super) fn repeat_shared_questions(&mut self) {
        let (lane, questions) = (&mut self.lane, &mut self.leadership.lists.shared);
        let overdue = questions.extract_if(.., |&peer, it| {
            lane.peers.should_resend(lane.turn, peer, it.sent, PATIENCE)
        });
        for (peer, SharedQuestion { asked, lost, .. }) in Vec::from_iter(overdue) {
            self.ask_for_shared(peer, asked, lost);
        }
    }

    fn awaits(&self, peer: GroupId, page: &SharedPage) -> bool {
        self.leadership.lists.shared.get(&peer).is_some_and(|it| it.asked == page.asked)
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
            if !self.postings_at(wallet, timestamp)?.iter().any(|it| it.position == position) {
                self.has_no_open_prepare(timestamp, |it| it.identity() == identity).then_some(())?;
                lost.push(position);
            }
        }
        for &(at, draw) in &page.draws {
            // Every draw has a leg on its original's owner.
            if self.postings_at(draw.original.owner, at)?.is_empty() {
                self.has_no_open_prepare(at, |it| it.original() == Some(draw.original))
                    .then_some(())?;
                lost_draws.push((at, draw));
            }
        }
        let mut torn = vec![];
        for &position @ Position { timestamp, identity } in &page.unposted {
            (!self.leadership.transfers.contains_key(&identity)).then_some(())?;
            let outcome = self.ledger.book.decision(identity).ok()?.map(|it| it.outcome);
            torn.extend((outcome == Some(Outcome::confirmed(timestamp))).then_some(position));
        }
        if !torn.is_empty() {
            self.leadership.log_agreement(AgreementRecord::HalfApplied(torn));
        }
        if !lost.is_empty() {
            self.leadership.log_agreement(AgreementRecord::Unposted { peer, lost: lost.clone() });
        }
        if !lost_draws.is_empty() {
            self.leadership.log_agreement(AgreementRecord::LostDraws(lost_draws));
        }
        if page.next == SharedCursor::End && lost.is_empty() {
            self.leadership.lists.shared.remove(&peer);
            self.leadership
                .log_agreement(AgreementRecord::Reconciled { peer, round: page.asked.round });
        } else {
            self.ask_for_shared(peer, SharedListing { cursor: page.next, ..page.asked }, lost);
        }
        Some(())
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
        !open.take_while(|it| it.stamp <= until).any(|it| is_meant(&it.body))
    }
}
