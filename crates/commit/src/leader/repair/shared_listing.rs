//! A group lists what another [may have lost](super::lost_legs) besides the outcomes of its own transfers.
//!
//! First come the confirmed transfers of ours that have a leg there, from the journal. One reading serves all who
//! ask for that part of it, and the one that is furthest behind goes first. Then come the draws on its originals
//! that we have noted. Last come its transfers whose legs we have lost, since it may have lost its record of that.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{
    Draw, DrawNote, Endpoint, GroupId, GroupPlan, Identity, Position, Transfer, Verdict, WalletId,
};
use meridian_protocol::ports::{
    Book, JournalPage, Safeguard, Tally, TallyKey, TallyRange, Unreadable,
};
use meridian_protocol::wire::{
    AgreementMessage, LISTED_MAX, ListedDraw, SharedCursor, SharedListing, SharedPage,
};
use meridian_time::{Span, Timestamp};

use super::Leader;
use super::agreement::AgreementStep;
use crate::ledger::AgreementRecord;

/// What a row takes of the turn's [budget](meridian_protocol::Budget).
const ROW: usize = 16;

/// The questions that may be answered, by the group that has asked.
pub type SharedListings = BTreeMap<GroupId, Asker>;

#[derive(Clone, Copy)]
pub struct Asker {
    to: Endpoint,
    asked: SharedListing,
    /// Our later attempts have no vote from the history that it has lost.
    came: Timestamp,
}

pub(super) fn first_draws(after: Timestamp) -> SharedCursor {
    SharedCursor::Draws(TallyRange::noted_after(after).keys.start)
}

impl<B: Book> Leader<'_, B> {
    /// For another group's Prepare.
    pub(crate) fn note_for(&self, plan: &GroupPlan) -> Option<DrawNote> {
        let draw =
            plan.draw.as_ref().filter(|it| it.needs_note(self.group(), self.ledger.sharding))?;
        let amounts = meridian_money::noted_draws(draw);
        let original = draw.original().filter(|_| self.makes_repairs() || self.was_noted(draw))?;
        Some(DrawNote { original, amounts })
    }

    /// By the earlier release that the simulator plays.
    #[cold]
    fn was_noted(&self, draw: &Transfer) -> bool {
        let is_refund = draw.operation.as_ref().is_some_and(|it| it.plan.hold.is_none());
        let mut debits = draw.legs.iter().filter(|leg| leg.change < 0);
        self.lane.turn.keeps(Safeguard::Aftermath)
            && (is_refund
                || debits.any(|leg| self.ledger.sharding.group_of(leg.wallet) != self.group()))
    }

    pub(crate) fn groups_that_note(&self, draw: &Transfer) -> usize {
        let sharding = self.ledger.sharding;
        let groups = BTreeSet::from_iter(draw.legs.iter().map(|it| sharding.group_of(it.wallet)));
        groups.iter().filter(|&&it| draw.needs_note(it, sharding)).count()
    }

    /// The entry that proves that we still lead also has what the asker has `lost`.
    pub(super) fn list_shared_once_confirmed(
        &mut self,
        (to, peer): (Endpoint, GroupId),
        asked: SharedListing,
        lost: &[Position],
    ) {
        if self
            .leadership
            .repair
            .shared_listings
            .get(&peer)
            .is_some_and(|it| (it.to, it.asked) == (to, asked))
        {
            return;
        }
        let marked = &self.ledger.state.agreement.half_applied;
        if lost.iter().any(|it| !marked.contains_key(&it.identity)) {
            self.leadership.log_agreement(AgreementRecord::HalfApplied(lost.to_vec()));
        }
        // The peer asks again.
        if matches!(asked.cursor, SharedCursor::Draws(_)) && self.may_yet_date_a_note(asked.after) {
            return;
        }
        let asker = Asker { to, asked, came: self.leadership.floor };
        self.close_then(Timestamp::ZERO, AgreementStep::ListShared(peer, asker));
    }

    /// At every tick. It takes what it reads from the turn's budget.
    pub(super) fn send_shared_lists(&mut self) {
        if self.leadership.repair.shared_listings.is_empty() || self.lane.turn.budget.is_spent() {
            return;
        }
        let mut askers = std::mem::take(&mut self.leadership.repair.shared_listings);
        let starts = askers.values().filter_map(|it| match it.asked.cursor {
            SharedCursor::Transfers { after, until } => Some((after, until)),
            _ => None,
        });
        // If it cannot be read, the book is fetching from the archive.
        let journal = starts.clone().min().zip(starts.map(|it| it.1).max()).and_then(
            |((after, _), until)| self.ledger.book.journal(after, until, LISTED_MAX).ok(),
        );
        self.lane.turn.budget.spend(journal.as_ref().map_or(0, |it| ROW * it.decisions.len()));
        askers.retain(|&peer, &mut Asker { to, asked, came }| {
            let mut page = SharedPage {
                asked,
                transfers: vec![],
                draws: vec![],
                ends: vec![],
                unposted: vec![],
                next: SharedCursor::End,
            };
            let next = match asked.cursor {
                SharedCursor::Start => self.first_cursor(peer, asked.after, came),
                SharedCursor::Transfers { after, until } => {
                    let reached =
                        journal.as_ref().filter(|it| it.full_at.is_none_or(|end| after < end));
                    reached
                        .map(|journal| self.add_transfers(&mut page, peer, journal, (after, until)))
                }
                SharedCursor::Draws(_) if self.lane.turn.budget.is_spent() => None,
                SharedCursor::Draws(from) => self.add_noted_draws(&mut page, peer, from).ok(),
                SharedCursor::Unposted(from) => Some(self.add_unposted(&mut page, peer, from)),
                SharedCursor::End => Some(SharedCursor::End),
            };
            let Some(next) = next else { return true };
            let listed =
                AgreementMessage::ListedShared(SharedPage { next, ..page }, self.loss_terms());
            let message = self.agreement_message(listed);
            self.lane.peers.tell(to, peer, message);
            false
        });
        self.leadership.repair.shared_listings = askers;
    }

    /// None while an attempt of ours, or a draw that we note, may yet commit on a vote that the peer has lost.
    fn first_cursor(
        &self,
        peer: GroupId,
        after: Timestamp,
        came: Timestamp,
    ) -> Option<SharedCursor> {
        let mut open =
            self.ledger.state.prepared.iter().map(|it| it.1).take_while(|it| it.stamp <= came);
        let is_peers = |wallet| self.ledger.sharding.group_of(wallet) == peer;
        if open.any(|it| match it.attempt.owner == self.group() {
            true => it.body().transfer().legs.iter().any(|leg| is_peers(leg.wallet)),
            false => it.body().original().is_some_and(|it| is_peers(it.owner)),
        }) {
            return None;
        }
        let agreement = &self.ledger.state.agreement;
        Some(match agreement.may_have_posted(peer, after) {
            true => SharedCursor::Transfers {
                after: Position::end_of(after),
                until: self.leadership.floor.min(agreement.last_posted_with(peer)),
            },
            false => first_draws(after),
        })
    }

    /// One that the transfer changes.
    fn wallet_in(&self, peer: GroupId, transfer: &Transfer) -> Option<WalletId> {
        let mut legs =
            transfer.legs.iter().filter(|it| self.ledger.sharding.group_of(it.wallet) == peer);
        legs.find(|it| transfer.has_effect(it)).map(|it| it.wallet)
    }

    fn add_transfers(
        &self,
        page: &mut SharedPage,
        peer: GroupId,
        journal: &JournalPage,
        (after, until): (Position, Timestamp),
    ) -> SharedCursor {
        for &(position, ref decision) in &journal.decisions {
            if after < position && decision.outcome.verdict == Verdict::Confirmed {
                if let Some(wallet) = self.wallet_in(peer, &decision.transfer) {
                    page.transfers.push((position, wallet));
                    let ended =
                        decision.transfer.original().filter(|_| decision.transfer.ends_hold());
                    page.ends.extend(ended.map(|hold| (position, hold)));
                }
                if let Some(original) = decision.transfer.original()
                    && self.ledger.sharding.group_of(original.owner) == peer
                {
                    let (at, by) = (position.timestamp, Some(position.identity));
                    let draw = |draw| ListedDraw { at, by, draw };
                    page.draws.extend(meridian_money::draws(&decision.transfer).map(draw));
                }
            }
        }
        match journal.full_at.filter(|it| it.timestamp <= until) {
            Some(after) => SharedCursor::Transfers { after, until },
            None => first_draws(page.asked.after),
        }
    }

    fn add_noted_draws(
        &self,
        page: &mut SharedPage,
        peer: GroupId,
        from: TallyKey,
    ) -> Result<SharedCursor, Unreadable> {
        let mut range = TallyRange::noted_after(page.asked.after);
        range.keys.start = from.clamp(range.keys.start, range.keys.end);
        let rows = self.ledger.book.tallies(&range, LISTED_MAX + 1)?;
        self.lane.turn.budget.spend(ROW * (1 + rows.len()));
        let mut late = BTreeMap::<_, Vec<_>>::new();
        for &(identity, at) in &self.ledger.state.agreement.posted_late {
            late.entry(at).or_default().push(identity);
        }
        for &(key, amount) in rows.iter().take(LISTED_MAX) {
            if let Some(Tally::Noted { at, original, wallet }) = Tally::of(key)
                && self.ledger.sharding.group_of(original.owner) == peer
            {
                let mut add = |at, amount| {
                    let draw = Draw { original, wallet, amount };
                    page.draws.extend((amount != 0).then_some(ListedDraw { at, by: None, draw }));
                };
                let mut rest = amount;
                for (confirmed, amount) in self.late_parts(at, original, wallet)? {
                    add(confirmed, amount);
                    rest = rest.wrapping_sub(amount);
                }
                match late.get(&at).filter(|_| rest != 0) {
                    Some(it) => add(self.confirmed_at(original, at, it)?.unwrap_or(at), rest),
                    None => add(at, rest),
                }
            }
        }
        let rest = SharedCursor::Unposted(Position::end_of(Timestamp::ZERO));
        Ok(rows.get(LISTED_MAX).map_or(rest, |it| SharedCursor::Draws(it.0)))
    }

    /// What each draw that was posted late has added to a note, with the timestamp by which other groups know it.
    fn late_parts(
        &self,
        at: Timestamp,
        original: Identity,
        wallet: WalletId,
    ) -> Result<Vec<(Timestamp, i64)>, Unreadable> {
        let (tied, mut parts) =
            (Position::end_of(at - Span::NANOSECOND)..=Position::end_of(at), vec![]);
        for (&by, (confirmed, note)) in self.ledger.state.agreement.noted_late.range(tied) {
            // The record comes before the commit, which a write-off may have taken.
            if (by.timestamp, note.original) == (at, original)
                && !self.ledger.book.tallies(&TallyRange::noted_by(by), 1)?.is_empty()
            {
                let own = note.amounts.iter().filter(|it| it.0 == wallet);
                parts.extend(own.map(|it| (*confirmed, it.1)));
            }
        }
        Ok(parts)
    }

    /// Whether the owner of a transfer that an earlier release posted late, above `after`, has yet to tell us when it
    /// confirmed that. It lists its transfers before its notes, so no two groups wait for each other here.
    fn may_yet_date_a_note(&self, after: Timestamp) -> bool {
        let agreement = &self.ledger.state.agreement;
        let until = agreement.repairs.begun.map_or(Timestamp::MAX, |it| it.1);
        let is_undated = |&(identity, timestamp): &(Identity, Timestamp)| {
            after < timestamp
                && timestamp <= until
                && self.awaits_transfers_of(self.ledger.sharding.group_of(identity.owner))
                && self.ledger.unposted_before(Position { timestamp, identity }).is_none()
        };
        self.makes_repairs() && agreement.posted_late.iter().any(is_undated)
    }

    /// That timestamp for a note of release 0.4.0, which did not log it, if the draw is one of those that were posted
    /// `late` then. None if there is any doubt, since it is better counted twice than not at all.
    fn confirmed_at(
        &self,
        original: Identity,
        at: Timestamp,
        late: &[Identity],
    ) -> Result<Option<Timestamp>, Unreadable> {
        let first_at =
            |at| Tally::NotedBy { at, by: 0, original: Identity { owner: 0, id: 0 } }.key();
        let keys = first_at(at)..first_at(at + Span::NANOSECOND);
        let range = TallyRange { keys, after: at - Span::NANOSECOND };
        let mut noted = self.ledger.book.tallies(&range, usize::MAX)?;
        noted.retain(
            |it| matches!(Tally::of(it.0), Some(Tally::NotedBy { original: of, .. }) if of == original),
        );
        // The notes of several would have been added up.
        let [(key, 1)] = noted[..] else { return Ok(None) };
        let is_it = |&identity: &_| {
            Tally::noted_by(Position { timestamp: at, identity }, original).key() == key
        };
        let identity = late.iter().copied().find(is_it);
        Ok(identity
            .and_then(|identity| self.ledger.unposted_before(Position { timestamp: at, identity })))
    }

    /// All of them, since nothing says when the peer logged each.
    fn add_unposted(&self, page: &mut SharedPage, peer: GroupId, from: Position) -> SharedCursor {
        let later = self.ledger.state.agreement.unposted.range((peer, from)..);
        let mut rest = later.take_while(|it| it.0 == peer).map(|it| it.1);
        page.unposted.extend(rest.by_ref().take(LISTED_MAX));
        rest.next().map_or(SharedCursor::End, SharedCursor::Unposted)
    }
}
