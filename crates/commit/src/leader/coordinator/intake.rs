//! The owner's one pass over its fronts' batches, which makes a [section](super::sections) of a turn's plain transfers.
//!
//! A row stays only if it is new, its one debit is its owner's, and escrow finds nothing in the way of any leg here.
//! **Any other row is left untouched, and comes again as a message of its own.** So this file makes no verdict:
//! it begins just the attempts that [`transfers`](super::transfers) would begin at once.

use std::sync::Arc;

use meridian_model::feed::BACKDATED_MAX;
use meridian_model::packing::Unpacker;
use meridian_model::section::SectionBuilder;
use meridian_model::{Currency, Endpoint, GroupId, Identity, Leg, prefetch_together};
use meridian_protocol::ports::{Book, Read};
use meridian_protocol::sizes::SECTION_LEGS_MAX;
use meridian_protocol::wire::{
    Batch, Credit, CreditHead, LedgerMessage, PrepareHead, TransferBatch,
};
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use super::Leader;
use super::pending::ToKey;
use super::sections::{OwnRow, OwnSection, Party, Share};
use crate::leader::escrow::{Age, Claimant};
use crate::ledger::{Posting, SectionHead};

/// So many rows are fetched into the cache together.
const ROWS_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct Intake {
    pub batches: Vec<(Endpoint, Arc<TransferBatch>)>,
    /// Empty between turns. Most leaders of a large cluster never need one.
    draft: Option<Box<SectionDraft>>,
}

#[derive(Default)]
struct SectionDraft {
    /// Of its first row.
    stamp: Timestamp,
    builder: SectionBuilder,
    rows: Vec<OwnRow>,
    shares: Vec<Share>,
    parties: Vec<(Party, Recipient)>,
    /// None for a group that can take no Prepare now.
    party_of: FxHashMap<GroupId, Option<u16>>,
    /// The legs of the row at hand: ours, and each party's.
    postings: Vec<Posting>,
    credits: Vec<(u16, Leg)>,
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

impl<B: Book> Leader<'_, B> {
    /// Once in a turn, so that all its batches share their sections.
    pub(crate) fn take_batches(&mut self) {
        let intake = &mut self.leadership.coordinator.intake;
        let (mut batches, mut draft) =
            (std::mem::take(&mut intake.batches), intake.draft.take().unwrap_or_default());
        // A participant knows that a Prepare is new by its being above all earlier ones.
        self.send_batches();
        let clocks = Vec::from_iter(batches.iter().map(|it| self.second_clock_of(it.0, &it.1)));
        let taken = batches.iter().zip(&clocks).filter(|it| it.1.is_some());
        let witnessed = taken.map(|((_, batch), _)| batch.stamp).max().unwrap_or(Timestamp::ZERO);
        draft.stamp = self.leadership.stamp_above_floor(witnessed);
        let mut room = self.room_for_sections();
        for ((from, batch), clock) in batches.drain(..).zip(clocks) {
            let Some(clock) = clock.filter(|_| draft.stamp - batch.stamp < BACKDATED_MAX) else {
                self.lane.ask_all_singly(from, self.ledger.group, &batch);
                continue;
            };
            let may_be_rejected = self.ledger.state.rejections.any_since(batch.stamp);
            for row in 0..batch.rows.len() {
                if row % ROWS_AT_ONCE == 0 {
                    self.prefetch_rows(&batch, row);
                }
                let rejections = &self.ledger.state.rejections;
                let is_odd = room == 0
                    || may_be_rejected
                        && rejections.recall(batch.stamp, batch.rows.number(row)).is_some()
                    || self.lane.turn.unpacks_at_random();
                if is_odd || self.take_row(&mut draft, (from, &batch, clock), row).is_none() {
                    self.lane.ask_singly(from, self.ledger.group, &batch, row);
                } else if draft.builder.is_full() {
                    self.begin_section(&mut draft);
                    room = self.room_for_sections();
                } else {
                    room -= 1;
                }
            }
        }
        self.begin_section(&mut draft);
        self.leadership.coordinator.intake = Intake { batches, draft: Some(draft) };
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

    #[inline(always)]
    fn prefetch_rows(&self, TransferBatch { rows, .. }: &TransferBatch, first: usize) {
        let (book, next) = (&self.ledger.book, first..rows.len().min(first + ROWS_AT_ONCE));
        prefetch_together(|| {
            for identity in next.clone().map(|row| rows.identity(row)) {
                book.prefetch_wallet(identity.owner, 0);
                book.prefetch_decision(identity);
            }
        });
        prefetch_together(|| {
            let slots = next.filter_map(|row| book.prefetch_wallet(rows.owner(row), 1));
            slots.for_each(|slot| self.leadership.prefetch_claims(slot));
        });
    }

    /// None, with nothing claimed, unless it has joined the draft.
    #[inline(always)]
    fn take_row(
        &mut self,
        draft: &mut SectionDraft,
        (front, batch, clock): (Endpoint, &TransferBatch, SecondClock),
        row: usize,
    ) -> Option<()> {
        let (identity, place) = (batch.rows.identity(row), draft.rows.len() as u64);
        let (content, stamp) =
            (batch.rows.content(row), draft.stamp + Span::from_nanos(place as i64));
        let key = identity.to_key(&self.leadership.coordinator.transfers);
        if self.leadership.coordinator.transfers.may_have(key) || !self.is_undecided(identity) {
            return None;
        }
        let currency = self.sort_legs(draft, identity, content, (batch.stamp, stamp))?;
        let second_clock = match clock {
            SecondClock::Nobody => None,
            SecondClock::We => Some(self.ledger.group),
            SecondClock::Participant => {
                let mut parties = draft.credits.iter().map(|it| usize::from(it.0));
                let near = parties.find(|&it| draft.parties[it].1.is_near)?;
                let (party, recipient) = &mut draft.parties[near];
                recipient.credits.head.needs_clock = true;
                Some(party.group)
            }
        };
        let leadership = &mut *self.leadership;
        let (sequence, prepare) =
            (leadership.coordinator.next_sequence + place, leadership.next_prepare + place);
        leadership.coordinator.transfers.insert_packed(key.hash, sequence);
        let age = Age::new(batch.stamp, identity, &[]);
        let claimant = Claimant { prepare, stamp, age, is_ours: true, is_funded: true, depth: 0 };
        let claimed = leadership.escrow.claim(&draft.postings, claimant);
        draft.postings.iter().for_each(|it| draft.builder.add_posting(it.slot, it.change));
        draft.builder.content().extend_from_slice(content.0);
        draft.builder.end_row(identity, sequence);
        let first_share = draft.shares.len();
        for &(at, leg) in &draft.credits {
            let (party, Recipient { credits, .. }) = &mut draft.parties[usize::from(at)];
            if credits.rows.last().is_none_or(|it| it.sequence != sequence) {
                party.votes_missing += 1;
                draft.shares.push(Share::of(at));
            }
            credits.rows.push(Credit { sequence, identity, stamp: batch.stamp, currency, leg });
        }
        let (caller, shares) = ((front, batch.rows.number(row)), first_share..draft.shares.len());
        draft.rows.push(OwnRow::new(
            caller,
            (batch.stamp, stamp),
            second_clock,
            key.hash,
            claimed,
            shares,
        ));
        Some(())
    }

    #[inline(always)]
    fn is_undecided(&self, identity: Identity) -> bool {
        let (book, lost) = (&self.ledger.book, &self.ledger.state.agreement.half_applied);
        book.page_in(Read::Decision(identity)).is_none()
            && matches!(book.decision(identity), Ok(None))
            && !lost.contains_key(&identity)
    }

    /// Fills the draft's lists for the row at hand, and returns its currency. None unless it could be claimed at `stamp`.
    #[inline(always)]
    fn sort_legs(
        &mut self,
        draft: &mut SectionDraft,
        Identity { owner, .. }: Identity,
        (content, padded): (&[u8], &[u8]),
        (requested, stamp): (Timestamp, Timestamp),
    ) -> Option<Currency> {
        let (mut input, sharding) = (Unpacker(padded), self.ledger.sharding);
        let count = input.leg_count().filter(|&it| it <= SECTION_LEGS_MAX as u64)?;
        let (mut currency, mut last, mut sum, mut has_debit) = (None, None, 0, false);
        draft.postings.clear();
        draft.credits.clear();
        for _ in 0..count {
            let leg @ Leg { wallet, change } = input.leg()?;
            let is_in_form = last.replace(wallet) < Some(wallet) && change != i64::MIN;
            (is_in_form && (wallet == owner) == (change < 0)).then_some(())?;
            (sum, has_debit) = (sum + i128::from(change), has_debit || change < 0);
            let group = if wallet == owner { self.ledger.group } else { sharding.group_of(wallet) };
            if group == self.ledger.group {
                draft.postings.push(self.unhindered(leg, (requested, stamp), &mut currency)?);
            } else {
                let party = match draft.party_of.get(&group) {
                    Some(&known) => known,
                    None => self.add_party(draft, group),
                };
                draft.credits.push((party?, leg));
            }
        }
        let legs_end = padded.len() - input.0.len();
        let asked = Unpacker(content).plain_currency(legs_end)?;
        currency.filter(|&it| sum == 0 && has_debit && asked.is_none_or(|asked| asked == it))
    }

    #[inline(never)]
    fn add_party(&mut self, draft: &mut SectionDraft, group: GroupId) -> Option<u16> {
        let leader = self.lane.peers.routes.leader(group).filter(|_| self.is_checked(group));
        let at = leader.map(|leader| {
            let (turn, peers) = (&*self.lane.turn, &*self.lane.peers);
            let prepares = PrepareHead {
                owner: self.ledger.group,
                term: self.leadership.term,
                watermark: self.leadership.coordinator.prepares.watermark,
                participant_term: peers.routes.term(group),
            };
            let credits = Batch::new(CreditHead { prepares, needs_clock: false });
            let is_near = self.lane.order.is_near(turn, peers, leader.node);
            let party = Party::new(group, peers.sent_now(turn, group));
            draft.parties.push((party, Recipient { leader, is_near, credits }));
            draft.parties.len() as u16 - 1
        });
        draft.party_of.insert(group, at);
        at
    }

    /// Logs the draft's rows, if it has any, and sends the other groups theirs.
    fn begin_section(&mut self, draft: &mut SectionDraft) {
        draft.party_of.clear();
        if draft.rows.is_empty() {
            return draft.parties.clear();
        }
        let (leadership, count) = (&mut *self.leadership, draft.rows.len() as u64);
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
        let parties = draft.parties.drain(..).map(send).collect();
        let (states, shares) = (draft.rows.drain(..).collect(), draft.shares.drain(..).collect());
        let section =
            OwnSection::new((first, head, rows), states, shares, parties, self.lane.turn.now);
        leadership.coordinator.sections.push(section);
        self.lane.turn.counters.sections += 1;
    }
}
