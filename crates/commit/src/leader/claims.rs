//! What the coordinator and the participant both do with [`escrow`](super::escrow): rule, claim, wait, post and release.

use meridian_model::{Currency, WalletId};
use meridian_protocol::ports::{Account, Book, Safeguard, Slot};
use meridian_time::{Span, Timestamp};

use super::escrow::{
    ClaimRequest, Claimant, Claimed, Committed, EscrowVerdict, Horizon, Place, Waiter,
};
use super::{Leader, Leadership};
use crate::ledger::{Posting, PrepareNumber, Record};

/// Wallets that are looked up together, and then what was found.
#[derive(Default)]
pub struct Lookups {
    pub wallets: Vec<WalletId>,
    pub found: Vec<Option<(Slot, Account)>>,
}

/// Rows of one section that have committed.
#[derive(Default)]
pub struct Bunch {
    pub commits: Vec<(PrepareNumber, Timestamp)>,
    claims: Vec<Committed>,
    /// The highest timestamp, and the highest that is above its own stamp.
    highest: Timestamp,
    overshoot: Timestamp,
}

impl Bunch {
    #[inline(always)]
    pub fn push(
        &mut self,
        prepare: PrepareNumber,
        (stamp, timestamp): (Timestamp, Timestamp),
        claims: &[Claimed],
    ) {
        self.commits.push((prepare, timestamp));
        claims.iter().for_each(|&it| self.claims.push((it, stamp, timestamp)));
        self.highest = self.highest.max(timestamp);
        self.overshoot =
            self.overshoot.max(if timestamp > stamp { timestamp } else { Timestamp::ZERO });
    }

    #[inline]
    pub fn emptied(self) -> Self {
        let Self { mut commits, mut claims, .. } = self;
        commits.clear();
        claims.clear();
        Self { commits, claims, ..Self::default() }
    }
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn serve_queue(&mut self, slot: Slot) {
        let time = self.lane.order.clock.map_or(Timestamp::ZERO, |own| own.earliest);
        // Serving the queue posts nothing. Should a hold expire meanwhile, the rulings notice.
        let wallet = crate::money::wallet_of(&self.ledger.book, slot, self.leadership.floor);
        self.leadership.escrow.review(
            wallet,
            slot,
            (self.lane.turn.now, time),
            &mut self.lane.turn.counters,
        );
        let overriding = self.leadership.escrow.overriding_waiters(slot);
        overriding.into_iter().for_each(|waiter| self.retry(waiter));
        let (horizon, mut after) = (self.horizon(), None);
        while let Some(turn) = self.leadership.escrow.next_affordable(wallet, slot, horizon, after)
        {
            self.retry(turn.1);
            after = Some(turn);
        }
        let short = self.leadership.escrow.survey(wallet, slot, self.leadership.floor, horizon);
        short.into_iter().for_each(|waiter| self.retry(waiter));
        let mut tried = None;
        while let Some(first) =
            self.leadership.escrow.first_waiter(slot).filter(|&it| Some(it) != tried)
        {
            self.retry(first);
            tried = Some(first);
        }
        let overtaken = self.leadership.escrow.overtaken_remote_attempts(slot);
        overtaken.into_iter().for_each(|attempt| self.evict_remote(attempt));
    }

    fn retry(&mut self, waiter: Waiter) {
        match waiter {
            Waiter::Own(identity) => self.retry_own(identity),
            Waiter::RemoteAttempt(attempt) => self.retry_remote(attempt),
        }
    }

    /// Acts on a commit at once. Its record goes ahead of whatever is claimed because of it.
    /// `is_ours` if this tenure began the attempt.
    pub(super) fn post(&mut self, prepare: PrepareNumber, timestamp: Timestamp, is_ours: bool) {
        self.ledger.post(prepare, timestamp);
        self.log_posted(prepare, timestamp, is_ours);
    }

    #[inline]
    pub(super) fn log_posted(
        &mut self,
        prepare: PrepareNumber,
        timestamp: Timestamp,
        is_ours: bool,
    ) {
        if let Some(prepared) = self.ledger.state.prepared.get(prepare) {
            self.leadership.reads.overshoots.add(prepared.stamp, timestamp, is_ours);
        }
        self.leadership.log_commit(prepare, timestamp);
    }

    /// Does [`Self::post`] and [`Self::release`] for rows of the section with this first stamp.
    /// Returns false if the ledger has a flaw, and then nobody may be told.
    pub(super) fn post_rows(&mut self, stamp: Timestamp, bunch: &mut Bunch, is_ours: bool) -> bool {
        let Leadership { escrow, reads, batch, .. } = &mut *self.leadership;
        self.ledger.post_all(&bunch.commits);
        batch.commits(&bunch.commits);
        reads.claims_ended(bunch.claims.iter().map(|it| it.0.slot));
        escrow.release_all(&mut bunch.claims);
        reads.overshoots.add(stamp, bunch.overshoot, is_ours);
        self.leadership.close_at(bunch.highest);
        self.note_flips_in_escrow();
        self.ledger.flaw().is_none()
    }

    /// Looks up all the wallets of a pass, and fetches their claims.
    #[inline]
    pub(super) fn find_all(&self, Lookups { wallets, found }: &mut Lookups) {
        self.ledger.book.find_all(wallets, found);
        wallets.clear();
        self.leadership.escrow.fetch(found.iter().flatten().map(|it| it.0));
    }

    /// The posting, if its wallet was open when it was `requested`, holds the currency, and can take it with ease
    /// at `stamp`. With no `currency`, the wallet sets it.
    #[inline(always)]
    pub(super) fn unhindered(
        &self,
        (found, change): (&Option<(Slot, Account)>, i64),
        (requested, stamp): (Timestamp, Timestamp),
        currency: &mut Option<Currency>,
    ) -> Option<Posting> {
        let &(slot, account) = found.as_ref().filter(|it| it.1.opened_at <= requested)?;
        let (posting, holds) = (Posting::plain(slot, change), account.terms.currency);
        let is_unhindered =
            self.leadership.escrow.is_unhindered(&self.ledger.book, account, posting, stamp);
        (*currency.get_or_insert(holds) == holds && is_unhindered).then_some(posting)
    }

    /// Frees the claims of a Prepare that the ledger still has.
    #[inline(always)]
    pub(super) fn release(
        &mut self,
        prepare: PrepareNumber,
        place: Place,
        committed: Option<Timestamp>,
    ) {
        let prepared = self.ledger.prepared(prepare);
        let Leadership { escrow, reads, .. } = &mut *self.leadership;
        prepared.body.for_each_posting(|posting| {
            escrow.release(&[posting], prepared.stamp, place, committed);
            reads.claims_ended(std::iter::once(posting.slot));
        });
        reads.are_dirty = true;
    }

    #[inline]
    pub(super) fn rule(&self, claim_request: ClaimRequest) -> EscrowVerdict {
        let at = self.leadership.stamp_above_floor(claim_request.stamp);
        let history = (&self.ledger.book, &self.lane.turn.budget);
        // The floor stands still in a group that logs nothing, and the request's stamp does not.
        let horizon = || match self.lane.turn.keeps(Safeguard::FreshCredit) {
            true => self.horizon_at(at),
            false => self.horizon(),
        };
        match self.leadership.escrow.rule(history, claim_request, at, horizon) {
            ruling @ (EscrowVerdict::Forbidden(..) | EscrowVerdict::Overflow(_)) => {
                self.put_payers_first(ruling, claim_request)
            }
            ruling => ruling,
        }
    }

    pub(super) fn horizon(&self) -> Horizon {
        self.horizon_at(self.leadership.floor)
    }

    fn horizon_at(&self, stamp: Timestamp) -> Horizon {
        let starving = self.lane.turn.profile.starving;
        let round = Span::from_nanos(starving.as_nanos() / 3);
        let overdue = self.lane.order.clock.map_or(Timestamp::MAX, |own| own.latest - round);
        Horizon {
            lately: stamp - starving * 2,
            overdue: overdue.max(self.leadership.escrow.rung),
            floor: self.leadership.floor,
        }
    }

    /// For a Begin or a Prepare just put in the batch.
    #[inline]
    pub(super) fn claim(
        &mut self,
        ClaimRequest { postings, plan, .. }: ClaimRequest,
        by: &mut Claimant,
        ruling: EscrowVerdict,
    ) -> Place {
        if ruling == EscrowVerdict::Ride {
            self.lane.turn.counters.rides += 1;
            let (credits, depth) =
                self.leadership.escrow.draw(&self.ledger.book, postings, by.stamp);
            by.depth = by.depth.max(depth);
            self.leadership.attach(&Record::Ride { rider: by.prepare, credits });
        }
        self.leadership.escrow.claim(&self.ledger.book, (postings, plan), *by)
    }

    pub(super) fn inherited_age(&mut self, postings: &[Posting], since: Timestamp) -> Timestamp {
        let inherited = self.leadership.escrow.inherited_age(postings, since);
        self.lane.turn.counters.ages_inherited += u64::from(inherited < since);
        inherited
    }

    pub(super) fn ride_ended(&mut self, rider: PrepareNumber) {
        match self.ledger.state.prepared.get(rider).map(|prepared| prepared.attempt) {
            Some(attempt) if attempt.owner == self.group() => self.conclude(attempt.serial),
            Some(_) => self.give_vote(rider),
            None => {}
        }
    }

    pub(super) fn park(&mut self, claim_request: ClaimRequest, waiter: Waiter) {
        let horizon = self.horizon();
        self.leadership.escrow.park(claim_request, waiter, self.lane.turn.now, horizon);
    }
}
