//! A strong read includes every confirmed transfer, whatever the clocks say (rule 5).
//!
//! Its timestamp comes from two clocks, and both may have stood still. So the leader notes two things
//! when the read arrives, and neither is a time of day:
//!
//! - The next round in which it asks its followers to confirm its term. Once a majority have, no later
//!   leader had been elected when the read began. All the reads of a batch share the round.
//! - Which Prepares anyone can have voted for. Only those can belong to a confirmed transfer. Their
//!   owners choose the timestamps, so the read waits until those on its wallets are decided. An attempt
//!   that this tenure began is no such case, since nobody hears of its commit before we have posted it.
//!
//! If one of its wallets then has a commit above the read's timestamp, it is read there, and the front
//! brings its other groups up to that.
//! `models/strong.pml` and `voted.pml` have the rules.

use std::collections::BTreeMap;

use meridian_model::{Endpoint, WalletId};
use meridian_protocol::Caller;
use meridian_protocol::ports::{Book, Slot};
use meridian_protocol::wire::{Answer, FrontRound, Query};
use meridian_time::Timestamp;

use super::blocked::Obstacle;
use super::front_rounds::FrontRounds;
use super::overshoots::Staircase;
use super::{Leader, Leadership};
use crate::ledger::PrepareNumber;

/// What a strong read must still wait for.
#[derive(Clone, Copy)]
pub struct Confirmation {
    /// Any round from this one on began after it arrived. Zero once its front's round has confirmed it.
    pub(super) round: u64,
    pub front_round: Option<FrontRound>,
    pub has_moved_up: bool,
    /// No Prepare above this had a vote when it arrived. None once those on its wallets are decided.
    pub voted: Option<Timestamp>,
}

type HeldAnswer = (Caller, Timestamp, Answer);

/// Answers that wait for their round.
#[derive(Default)]
pub struct Unconfirmed {
    /// By round. In one queue, a read that had been blocked would wait behind those of later rounds.
    answers: BTreeMap<u64, Vec<HeldAnswer>>,
    len: usize,
    /// Every Prepare below this is known to be decided.
    decided_below: PrepareNumber,
    /// Whether a read has arrived since the last round began.
    pub needs_round: bool,
    begun: u64,
    pub(super) confirmed: u64,
    pub(super) of_fronts: FrontRounds,
}

impl Unconfirmed {
    /// Takes from the replica the newest round that has begun, and the newest that is confirmed.
    #[inline]
    pub fn note_rounds(&mut self, (begun, confirmed): (u64, u64)) {
        (self.begun, self.confirmed) = (begun, confirmed);
    }

    /// For a read that has just arrived, and has been tried once.
    #[inline]
    pub(super) fn ask_majority(&mut self, Confirmation { round, front_round, .. }: Confirmation) {
        self.needs_round |= round > self.confirmed;
        front_round.inspect(|&it| self.of_fronts.await_until(round, it));
    }

    pub(crate) fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        self.answers.values().flatten().map(|it| it.0.front)
    }
}

impl Leadership {
    /// Whether a read at `at` waits for records that are yet to be proposed.
    pub(super) fn needs_batch_to_reach(&self, at: Timestamp) -> bool {
        let proposed = self.unapplied.back().map_or(Timestamp::ZERO, |it| it.2);
        at > proposed.max(self.reads.lease_asked) && !self.batch.is_empty()
    }
}

impl<B: Book> Leader<'_, B> {
    /// For a strong read that has just arrived. Moves `at` up to what is posted on its wallets.
    #[inline]
    pub(super) fn begin_strong_read(&self, at: &mut Timestamp, query: &Query) -> Confirmation {
        let voted = self.voted();
        let (asked, mut awaited) = (*at, Some(voted));
        if let Query::Balances { wallets, .. } = query {
            awaited = None;
            for slot in wallets.iter().filter_map(|&wallet| self.ledger.book.find(wallet)) {
                *at = self.move_up(*at, slot, voted);
                awaited = awaited.max(self.last_decided_elsewhere(slot, voted));
            }
        }
        Confirmation {
            has_moved_up: *at > asked,
            voted: awaited,
            ..self.confirmation(query.front_round())
        }
    }

    /// For a strong read that has just arrived, and waits for no Prepare.
    #[inline]
    pub(super) fn confirmation(&self, front_round: Option<FrontRound>) -> Confirmation {
        let round = self.leadership.reads.unconfirmed.begun + 1;
        Confirmation { round, front_round, has_moved_up: false, voted: None }
    }

    /// No Prepare above this has a vote. We vote for what we have applied, and followers for what we have announced.
    #[inline]
    pub(super) fn voted(&self) -> Timestamp {
        self.closed_after(self.leadership.reads.announced_ahead)
    }

    /// The highest stamp in what we have applied and in so many entries more. Stamps rise along the log.
    #[inline]
    pub(super) fn closed_after(&self, entries: usize) -> Timestamp {
        let last = self.leadership.unapplied.iter().take(entries).next_back();
        last.map_or(self.ledger.state.closed, |it| it.2)
    }

    /// At or above the stamp of the wallet's last open Prepare up to `voted` that may have committed without our knowing.
    #[inline]
    pub(super) fn last_decided_elsewhere(&self, slot: Slot, voted: Timestamp) -> Option<Timestamp> {
        self.leadership.escrow.bound_of_foreign_claims(slot, voted)
    }

    /// For a read that has just arrived. At or above `at`, the wallet's opening, and its commits that were prepared up to `voted`.
    #[inline]
    pub(super) fn move_up(&self, at: Timestamp, slot: Slot, voted: Timestamp) -> Timestamp {
        self.move_over(&self.leadership.reads.overshoots.all, at, slot, voted)
    }

    /// For one that did so, and has since waited for the Prepares up to `voted`. Our own that have committed meanwhile
    /// were confirmed after it began.
    #[inline]
    pub(super) fn move_up_again(&self, at: Timestamp, slot: Slot, voted: Timestamp) -> Timestamp {
        self.move_over(&self.leadership.reads.overshoots.foreign, at, slot, voted)
    }

    #[inline(always)]
    fn move_over(
        &self,
        commits: &Staircase,
        at: Timestamp,
        slot: Slot,
        voted: Timestamp,
    ) -> Timestamp {
        let book = &self.ledger.book;
        let (at, posted) = (at.max(book.account(slot).opened_at), book.ceiling(slot));
        if posted <= at { at } else { posted.min(commits.prepared_by(voted)).max(at) }
    }

    /// Where a read at `at` must move, once its wallets' Prepares up to `voted` are decided.
    #[inline]
    pub(super) fn newest_of(
        &self,
        wallets: &[WalletId],
        mut at: Timestamp,
        voted: Timestamp,
    ) -> Result<Timestamp, Obstacle> {
        for slot in wallets.iter().filter_map(|&wallet| self.ledger.book.find(wallet)) {
            if self.leadership.escrow.oldest_claim(slot).is_some_and(|stamp| stamp <= voted) {
                return Err(Obstacle::Claim(slot));
            }
            at = self.move_up_again(at, slot, voted);
        }
        Ok(at)
    }

    /// The same for all the group's wallets.
    pub(super) fn newest_of_all(&mut self, voted: Timestamp) -> Result<Timestamp, Obstacle> {
        let (state, first) =
            (&self.ledger.state, &mut self.leadership.reads.unconfirmed.decided_below);
        let undecided = state.prepared.iter_from(*first).find(|it| it.1.committed.is_none());
        *first = undecided.map_or(state.prepared.next_number(), |it| it.0);
        let is_decided = undecided.map_or(voted <= state.closed, |it| voted < it.1.stamp);
        let newest = state.closed.max(self.leadership.reads.overshoots.all.prepared_by(voted));
        is_decided.then_some(newest).ok_or(Obstacle::Other)
    }

    #[inline]
    pub(super) fn answer_once_confirmed(
        &mut self,
        Confirmation { round, .. }: Confirmation,
        caller: Caller,
        after: Timestamp,
        answer: Answer,
    ) {
        let (most, unconfirmed) =
            (self.waiting_reads_max(), &mut self.leadership.reads.unconfirmed);
        if round <= unconfirmed.confirmed {
            self.answer(caller, after, answer);
        } else if unconfirmed.len >= most {
            self.answer(caller, after, Answer::Again);
        } else {
            unconfirmed.len += 1;
            unconfirmed.answers.entry(round).or_default().push((caller, after, answer));
        }
    }

    pub(crate) fn answer_confirmed(&mut self) {
        self.send_confirmed_slices();
        while let Some(first) = self.leadership.reads.unconfirmed.answers.first_entry()
            && *first.key() <= self.leadership.reads.unconfirmed.confirmed
        {
            let answers = first.remove();
            self.leadership.reads.unconfirmed.len -= answers.len();
            for (caller, after, answer) in answers {
                self.answer(caller, after, answer);
            }
        }
    }
}
