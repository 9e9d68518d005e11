//! The owner's one pass over its fronts' batches, which makes a [section](super::sections) of a turn's plain transfers.
//!
//! A row stays only if it is new, its one debit is its owner's, and escrow finds nothing in the way of any leg here.
//! **Any other row is left untouched.** It comes again as a message of its own, or waits among the
//! [short rows](super::short_rows). So this file makes no verdict: it begins just the attempts that [`transfers`](super::transfers) would begin at once.

use std::ops::Range;
use std::sync::Arc;

use meridian_model::feed::BACKDATED_MAX;
use meridian_model::packing::Unpacker;
use meridian_model::section::SectionBuilder;
use meridian_model::{Currency, Endpoint, GroupId, Identity, Leg, fetch_all, prefetch_end};
use meridian_protocol::ports::Book;
use meridian_protocol::sizes::SECTION_LEGS_MAX;
use meridian_protocol::wire::{
    Batch, Credit, CreditHead, LedgerMessage, PrepareHead, TransferBatch,
};
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use super::Leader;
use super::pending::{ToKey, TransferKey};
use super::sections::{Lists, OwnRow, OwnSection, Party, RowClock, Share};
use super::short_rows::ShortRow;
use crate::leader::claims::Lookups;
use crate::leader::escrow::{Age, Claimant};
use crate::ledger::{Posting, SectionHead};

/// So many rows are read, and then have all that they need fetched into the cache together.
const ROWS_AT_ONCE: usize = 128;

#[derive(Default)]
pub struct Intake {
    pub batches: Vec<(Endpoint, Arc<TransferBatch>)>,
    /// Empty between turns. Most leaders of a large cluster never need one.
    scratch: Option<Box<(Candidates, SectionDraft)>>,
}

/// A row that is in the form of a plain transfer.
struct Candidate {
    /// The place of its batch in the turn.
    batch: usize,
    row: usize,
    key: TransferKey,
    currency: Option<Currency>,
    /// Among those of all candidates.
    legs: Range<usize>,
    /// Of its first leg here, among the wallets that are looked up.
    first_wallet: usize,
}

#[derive(Default)]
struct Candidates {
    rows: Vec<Candidate>,
    legs: Vec<(Leg, GroupId)>,
    identities: Vec<Identity>,
    are_new: Vec<bool>,
    lookups: Lookups,
}

#[derive(Default)]
struct SectionDraft {
    /// Of its first row.
    stamp: Timestamp,
    builder: SectionBuilder,
    /// Their parties are in the next list until the section begins.
    lists: Lists,
    parties: Vec<(Party, Recipient)>,
    /// None for a group that can take no Prepare now.
    party_of: FxHashMap<GroupId, Option<u16>>,
    /// The legs of the row at hand: ours, and each party's.
    postings: Vec<Posting>,
    credits: Vec<(u16, Leg)>,
    /// How many more rows may be taken.
    room: usize,
}

struct Recipient {
    leader: Endpoint,
    /// Whether it could be a hasty transfer's second clock.
    is_near: bool,
    credits: Batch<Credit>,
}

/// Who adds the second clock to a batch's stamp.
#[derive(Clone, Copy, PartialEq)]
enum SecondClock {
    /// It has one.
    Nobody,
    We,
    Participant,
}

type Offer<'a> = (Endpoint, &'a Arc<TransferBatch>, SecondClock);

impl<B: Book> Leader<'_, B> {
    /// Once in a turn, so that all its batches share their sections.
    pub(crate) fn take_batches(&mut self) {
        let intake = &mut self.leadership.coordinator.intake;
        let (mut batches, mut scratch) =
            (std::mem::take(&mut intake.batches), intake.scratch.take().unwrap_or_default());
        let (candidates, draft) = &mut *scratch;
        // A participant knows that a Prepare is new by its being above all earlier ones.
        self.send_batches();
        let mut offers = Vec::with_capacity(batches.len());
        for (front, batch) in &batches {
            fetch_all(batch.rows.bytes());
            match self.second_clock_of(*front, batch) {
                Some(clock) => offers.push((*front, batch, clock)),
                None => self.lane.ask_all_singly(*front, self.ledger.group, batch),
            }
        }
        let witnessed = offers.iter().map(|it| it.1.stamp).max().unwrap_or(Timestamp::ZERO);
        draft.stamp = self.leadership.stamp_above_floor(witnessed);
        draft.room = self.room_for_sections();
        for (at, &(front, batch, _)) in offers.iter().enumerate() {
            if draft.stamp - batch.stamp >= BACKDATED_MAX {
                self.lane.ask_all_singly(front, self.ledger.group, batch);
                continue;
            }
            let may_be_rejected = self.ledger.state.rejections.any_since(batch.stamp);
            for row in 0..batch.rows.len() {
                let rejections = &self.ledger.state.rejections;
                let is_odd = may_be_rejected
                    && rejections.recall(batch.stamp, batch.rows.number(row)).is_some()
                    || self.lane.turn.unpacks_at_random();
                if is_odd || self.read_row(candidates, (at, batch), row).is_none() {
                    self.lane.ask_singly(front, self.ledger.group, batch, row);
                } else if candidates.rows.len() == ROWS_AT_ONCE {
                    self.take_candidates(candidates, draft, &offers);
                }
            }
        }
        self.take_candidates(candidates, draft, &offers);
        self.begin_section(draft);
        self.check_short_rows();
        batches.clear();
        self.leadership.coordinator.intake = Intake { batches, scratch: Some(scratch) };
    }

    /// None unless the batch's rows may be in a section.
    fn second_clock_of(&mut self, front: Endpoint, batch: &TransferBatch) -> Option<SecondClock> {
        let (turn, order) = (&*self.lane.turn, self.lane.order);
        if batch.deadline < order.proved_past(turn) || order.clock.is_err() {
            None
        } else if !batch.is_hasty {
            Some(SecondClock::Nobody)
        } else if self.ledger.state.rejections.any_since(batch.stamp) {
            None
        } else if front.node == turn.config.me.node {
            Some(SecondClock::Participant)
        } else {
            let second = order.second_stamp(turn, batch.stamp)?;
            order.may_pair(turn, self.lane.peers, front.node).then(|| {
                // Every row is above the floor. What is valid still goes by the request's own stamp.
                self.leadership.floor = self.leadership.floor.max(second);
                SecondClock::We
            })
        }
    }

    fn room_for_sections(&mut self) -> usize {
        let is_barred = self.leadership.lacks_disk_room || self.awaits_a_list() || self.is_full();
        if is_barred { 0 } else { self.room_for_transfers() }
    }

    /// None unless the row has joined the candidates. It touches nothing but the batch.
    #[inline(always)]
    fn read_row(
        &self,
        Candidates { rows, legs, identities, lookups, .. }: &mut Candidates,
        (at, batch): (usize, &TransferBatch),
        row: usize,
    ) -> Option<()> {
        let (identity @ Identity { owner, .. }, (content, padded)) =
            (batch.rows.identity(row), batch.rows.content(row));
        let (mut input, group) = (Unpacker(padded), self.ledger.group);
        let count = input.leg_count().filter(|&it| it <= SECTION_LEGS_MAX as u64)?;
        let (first_leg, first_wallet) = (legs.len(), lookups.wallets.len());
        let (mut last, mut sum, mut has_debit) = (None, 0, false);
        for _ in 0..count {
            let leg @ Leg { wallet, change } = input.leg()?;
            let is_in_form = last.replace(wallet) < Some(wallet) && change != i64::MIN;
            (is_in_form && (wallet == owner) == (change < 0)).then_some(())?;
            (sum, has_debit) = (sum + i128::from(change), has_debit || change < 0);
            let its_group =
                if wallet == owner { group } else { self.ledger.sharding.group_of(wallet) };
            legs.push((leg, its_group));
            if its_group == group {
                lookups.wallets.push(wallet);
            }
        }
        let currency = Unpacker(content).plain_currency(padded.len() - input.0.len())?;
        (sum == 0 && has_debit).then_some(())?;
        let transfers = &self.leadership.coordinator.transfers;
        let (key, legs) = (identity.to_key(transfers), first_leg..legs.len());
        identities.push(identity);
        rows.push(Candidate { batch: at, row, key, currency, legs, first_wallet });
        Some(())
    }

    #[inline(never)]
    fn take_candidates(
        &mut self,
        all: &mut Candidates,
        draft: &mut SectionDraft,
        offers: &[Offer],
    ) {
        self.are_new(&all.identities, &mut all.are_new);
        self.find_all(&mut all.lookups);
        self.leadership.coordinator.transfers.packed.fetch(all.rows.iter().map(|it| it.key.hash));
        // What is held cannot be hinted at. In a loop of its own, one wallet's misses overlap with the next's.
        for &(slot, _) in all.lookups.found.iter().flatten() {
            std::hint::black_box(self.ledger.book.unspendable(slot, draft.stamp));
        }
        for (candidate, &is_new) in all.rows.iter().zip(&all.are_new) {
            let offer @ (front, batch, _) = offers[candidate.batch];
            if !is_new
                || draft.room == 0
                || self
                    .take_row(draft, all, offer, candidate)
                    .or_else(|| self.take_short_row(draft, all, offer, candidate))
                    .is_none()
            {
                self.lane.ask_singly(front, self.ledger.group, batch, candidate.row);
            } else if draft.builder.is_full() {
                self.begin_section(draft);
                draft.room = self.room_for_sections();
            } else {
                draft.room -= 1;
            }
        }
        all.rows.clear();
        all.legs.clear();
        all.identities.clear();
    }

    /// Whether each surely has no outcome, as far as memory tells.
    pub(super) fn are_new(&self, identities: &[Identity], are_new: &mut Vec<bool>) {
        let (book, lost) = (&self.ledger.book, &self.ledger.state.agreement.half_applied);
        book.are_new(identities, are_new);
        if !lost.is_empty() {
            are_new
                .iter_mut()
                .zip(identities)
                .for_each(|(is_new, it)| *is_new &= !lost.contains_key(it));
        }
    }

    /// None, with nothing claimed, unless it has joined the draft.
    #[inline(always)]
    fn take_row(
        &mut self,
        draft: &mut SectionDraft,
        all: &Candidates,
        (front, batch, clock): Offer,
        candidate @ &Candidate { row, key, .. }: &Candidate,
    ) -> Option<()> {
        let (identity, place) = (key.identity, draft.lists.states.len() as u64);
        let stamp = draft.stamp + Span::from_nanos(place as i64);
        if self.leadership.coordinator.transfers.may_have(key) {
            return None;
        }
        let currency = self.sort_legs(draft, all, candidate, (batch.stamp, stamp))?;
        let second_clock = match clock {
            SecondClock::Nobody => RowClock::Nobody,
            SecondClock::We => RowClock::We,
            SecondClock::Participant => {
                let mut parties = draft.credits.iter().map(|it| it.0);
                let near = parties.find(|&it| draft.parties[usize::from(it)].1.is_near)?;
                draft.parties[usize::from(near)].1.credits.head.needs_clock = true;
                RowClock::Party(near)
            }
        };
        let leadership = &mut *self.leadership;
        let (sequence, prepare) =
            (leadership.coordinator.next_sequence + place, leadership.next_prepare + place);
        leadership.coordinator.transfers.packed.insert(key.hash, sequence).then_some(())?;
        let age = Age::new(batch.stamp, identity, &[]);
        let claimant = Claimant { prepare, stamp, age, is_ours: true, is_funded: true, depth: 0 };
        let Lists { states, shares, claims, .. } = &mut draft.lists;
        let (first_share, first_claim) = (shares.len(), claims.len());
        for &posting in &draft.postings {
            claims.push(leadership.escrow.claim_one(posting, &claimant));
            draft.builder.add_posting(posting.slot, posting.change);
        }
        draft.builder.content().extend_from_slice(batch.rows.content(row).0);
        draft.builder.end_row(identity, sequence);
        for &(at, leg) in &draft.credits {
            let (party, Recipient { credits, .. }) = &mut draft.parties[usize::from(at)];
            if credits.rows.last().is_none_or(|it| it.sequence != sequence) {
                party.votes_missing += 1;
                shares.push(Share::of(at));
            }
            credits.rows.push(Credit { sequence, identity, stamp: batch.stamp, currency, leg });
            prefetch_end(&credits.rows);
        }
        let ranges = (first_share..shares.len(), first_claim..claims.len());
        let caller = (front, batch.rows.number(row));
        states.push(OwnRow::new(caller, (batch.stamp, stamp), second_clock, ranges));
        prefetch_end(states);
        Some(())
    }

    /// Fills the draft's lists for the row at hand, and returns its currency. None unless it could be claimed at that stamp.
    #[inline(always)]
    fn sort_legs(
        &mut self,
        draft: &mut SectionDraft,
        all: &Candidates,
        candidate: &Candidate,
        times: (Timestamp, Timestamp),
    ) -> Option<Currency> {
        let (mut found, mut currency) =
            (all.lookups.found[candidate.first_wallet..].iter(), candidate.currency);
        draft.postings.clear();
        draft.credits.clear();
        for &(leg, group) in &all.legs[candidate.legs.clone()] {
            if group == self.ledger.group {
                draft.postings.push(self.unhindered(
                    (found.next()?, leg.change),
                    times,
                    &mut currency,
                )?);
            } else {
                let party = self.party_of(draft, group)?;
                draft.credits.push((party, leg));
            }
        }
        currency
    }

    /// None unless its payer is short, and it now waits among the [short rows](super::short_rows).
    #[inline(never)]
    fn take_short_row(
        &mut self,
        draft: &mut SectionDraft,
        all: &Candidates,
        (front, batch, clock): Offer,
        candidate @ &Candidate { row, key, .. }: &Candidate,
    ) -> Option<()> {
        let (legs, group) = (all.legs[candidate.legs.clone()].iter().copied(), self.ledger.group);
        let own = legs.clone().filter(|it| it.1 == group);
        let mut own = own.zip(&all.lookups.found[candidate.first_wallet..]);
        let ((leg, _), found) = own.find(|it| it.0.0.change < 0)?;
        let (slot, account) = (*found)?;
        let (debit, mut near) = (Posting::plain(slot, leg.change), None);
        let is_short = self.leadership.escrow.is_short(&self.ledger.book, debit, draft.stamp);
        (is_short && !self.leadership.coordinator.transfers.may_have(key)).then_some(())?;
        let others = legs.filter(|it| it.1 != group);
        for (_, other) in others.clone() {
            let party = self.party_of(draft, other)?;
            near = near.or(draft.parties[usize::from(party)].1.is_near.then_some(other));
        }
        let clock = if clock == SecondClock::Participant { Some(near?) } else { None };
        let row = ShortRow { front, batch: batch.clone(), row, debit };
        self.set_aside(row, account.terms.currency, others, clock);
        Some(())
    }

    #[inline(always)]
    fn party_of(&mut self, draft: &mut SectionDraft, group: GroupId) -> Option<u16> {
        match draft.party_of.get(&group) {
            Some(&known) => known,
            None => self.add_party(draft, group),
        }
    }

    #[inline(never)]
    fn add_party(&mut self, draft: &mut SectionDraft, group: GroupId) -> Option<u16> {
        let leader = self.lane.peers.routes.leader(group).filter(|_| self.is_checked(group));
        let at = leader.map(|leader| {
            let (turn, peers) = (&*self.lane.turn, &*self.lane.peers);
            let credits = Batch::new(self.credit_head(group));
            let is_near = self.lane.order.is_near(turn, peers, leader.node);
            let party = Party::new(group, peers.sent_now(turn, group));
            draft.parties.push((party, Recipient { leader, is_near, credits }));
            draft.parties.len() as u16 - 1
        });
        draft.party_of.insert(group, at);
        at
    }

    pub(super) fn credit_head(&self, group: GroupId) -> CreditHead {
        let prepares = PrepareHead {
            owner: self.ledger.group,
            term: self.leadership.term,
            watermark: self.leadership.coordinator.prepares.watermark,
            participant_term: self.lane.peers.routes.term(group),
        };
        CreditHead { prepares, needs_clock: false }
    }

    /// Logs the draft's rows, if it has any, and sends the other groups theirs.
    fn begin_section(&mut self, draft: &mut SectionDraft) {
        draft.party_of.clear();
        if draft.builder.is_empty() {
            return draft.parties.clear();
        }
        let (leadership, count) = (&mut *self.leadership, draft.builder.len() as u64);
        let head =
            SectionHead { owner: self.ledger.group, term: leadership.term, stamp: draft.stamp };
        let rows = draft.builder.finish();
        let first = leadership.log_section(head, None, &rows);
        draft.stamp = head.stamp_of(rows.len());
        leadership.coordinator.next_sequence += count;
        let send = |(party, Recipient { leader, credits, .. }): (Party, Recipient)| {
            if !credits.rows.is_empty() {
                self.lane.peers.tell(leader, party.group, LedgerMessage::Credits(credits));
            }
            party
        };
        let mut lists =
            std::mem::replace(&mut draft.lists, leadership.coordinator.sections.lists());
        lists.parties.extend(draft.parties.drain(..).map(send));
        let section = OwnSection::new((first, head, rows), lists, self.lane.turn.now);
        leadership.coordinator.sections.push(section);
        self.lane.turn.counters.sections += 1;
    }
}
