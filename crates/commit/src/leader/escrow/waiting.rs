//! What becomes of the debits that can be neither paid nor declined yet.
//!
//! Money goes to the oldest waiter that it covers, and is not saved up for an older one that wants
//! more. Money that is saved up stops moving, and while it lies there nobody can be declined.
//!
//! While credits keep coming, a waiter cannot be declined in the present. Mostly it can be in the
//! recent past: see [`lows`](super::lows). Failing that, a wallet whose first waiter starves is
//! *drained*: younger credits and draws on its holds yield until all who were queued then are decided. A drain that drags
//! on becomes strict, and lets nobody pass. **So the oldest transfer is always decided in the end.**
//! A debit that depends on [stuck](super::precedence) claims leaves the queue, and so drains nothing.

use std::collections::BTreeSet;

use meridian_model::WalletState;
use meridian_money::ActionKind;
use meridian_protocol::Counters;
use meridian_protocol::ports::Slot;
use meridian_protocol::wire::AttemptId;
use meridian_time::{Monotonic, Timestamp};

use super::contended::Drain;
use super::lows::LowBalances;
use super::operations::Override;
use super::queue::{Queued, Turn};
use super::{Age, CHAIN_MAX, ClaimRequest, Escrow, Horizon, Waiter};
use crate::ledger::Posting;
use crate::money::Funds;

/// A wait has dragged on once it is this many times as long as starving takes.
pub const DRAGGING: i64 = 4;

/// Only these can be made to wait. A change of terms counts as a debit of nothing.
fn debits(postings: &[Posting]) -> impl Iterator<Item = Posting> {
    postings.iter().copied().filter(|posting| posting.change < 0 || posting.kind.amends())
}

impl Escrow {
    /// Wait-die. A remote attempt has claims in other groups, so it may wait only for younger attempts.
    pub fn may_park(&self, claim_request: ClaimRequest) -> bool {
        debits(claim_request.postings)
            .all(|posting| self.lets_wait(posting.slot, claim_request.age))
    }

    pub fn lets_wait(&self, slot: Slot, age: Age) -> bool {
        self.wallets.get(slot).is_none_or(|claims| claims.lets_wait(age))
    }

    pub fn park(
        &mut self,
        claim_request: ClaimRequest,
        waiter: Waiter,
        came: Monotonic,
        horizon @ Horizon { floor, .. }: Horizon,
    ) {
        let ClaimRequest { kind, age, stamp, may_ride, is_watched, .. } = claim_request;
        for posting @ Posting { slot, change, .. } in debits(claim_request.postings) {
            let contended = self.wallets.contend(slot);
            let (amount, overrides) = (-i128::from(change), Override::of(posting, kind));
            let queued = Queued { came, stamp, amount, overrides, may_ride, is_watched };
            contended.queue.insert((age, waiter), queued);
            contended.lows.get_or_insert_with(|| Box::new(LowBalances::new(floor))).is_wanted =
                true;
            contended.review_precedence(horizon, self.starving);
            self.watched.insert(slot);
            contended.wake(slot, &mut self.woken);
            if self.alarms.back() != Some(&(stamp, slot)) {
                self.alarms.push_back((stamp, slot));
            }
        }
    }

    pub fn has_alarms(&self) -> bool {
        !self.alarms.is_empty()
    }

    /// Wakes the wallets whose waiters have become overdue.
    pub fn ring_alarms(&mut self, horizon: Horizon) {
        while let Some((stamp, slot)) = self.alarms.pop_front_if(|it| it.0 <= horizon.overdue) {
            self.rung = self.rung.max(stamp);
            if let Some(contended) = self.wallets.contended_mut(slot) {
                contended.wake(slot, &mut self.woken);
            }
        }
    }

    pub fn unpark(&mut self, postings: &[Posting], age: Age, waiter: Waiter) {
        for Posting { slot, .. } in debits(postings) {
            let contended = self.wallets.contended_mut(slot).expect("it was parked");
            contended.queue.remove((age, waiter));
            contended.wake(slot, &mut self.woken);
            if contended.is_empty() {
                self.wallets.remove_if_empty(slot);
            } else if contended.queue.oldest_first().next().is_none() {
                contended.drain = None;
            }
        }
    }

    /// Takes a wallet that was woken, and starts or ends its drain. What counts is the wait in this
    /// queue and for this wallet's money. Otherwise a transfer that is held up elsewhere would
    /// spread the drain to each wallet that it names.
    pub fn review(
        &mut self,
        wallet: WalletState,
        slot: Slot,
        (now, time): (Monotonic, Timestamp),
        counters: &mut Counters,
    ) {
        let Some(contended) = self.wallets.contended_mut(slot) else { return };
        contended.is_woken = false;
        let Some(((age, _), first)) = contended.queue.oldest_first().next() else { return };
        counters.chains_cut += u64::from(contended.chain() >= CHAIN_MAX);
        let lacks_money = first.amount > Funds::of(wallet, contended.undecided()).least();
        let patience = if lacks_money { self.starving } else { self.starving * DRAGGING };
        let starves = now - first.came > patience;
        contended.drain.take_if(|drain| age.since > drain.began);
        if starves && contended.drain.is_none() {
            counters.drains += 1;
            contended.drain = Some(Drain { since: age.since, began: time, is_strict: false });
        }
        if let Some(drain) = contended.drain.as_mut().filter(|drain| !drain.is_strict) {
            drain.is_strict = time - drain.began > self.starving * DRAGGING;
            counters.strict_drains += u64::from(drain.is_strict);
        }
    }

    /// The next waiter after `after` that this wallet may have the money for.
    pub fn next_affordable(
        &self,
        wallet: WalletState,
        slot: Slot,
        horizon: Horizon,
        after: Option<Turn>,
    ) -> Option<Turn> {
        let claims = self.wallets.get(slot)?;
        let contended = claims.contended().filter(|contended| !contended.is_in_order())?;
        let spare = if claims.is_moving(horizon) { contended.spare } else { 0 };
        contended.queue.next_within(Funds::of(wallet, contended.undecided()).least(), spare, after)
    }

    /// Finds the wallet's lows, and returns the waiters that it cannot pay or at some time could not.
    pub fn survey(
        &mut self,
        wallet: WalletState,
        slot: Slot,
        floor: Timestamp,
        horizon: Horizon,
    ) -> Vec<Waiter> {
        let Some(contended) = self.wallets.contended_mut(slot) else { return vec![] };
        let funds = Funds::of(wallet, contended.undecided());
        let most = funds.most();
        let mut short: Vec<_> =
            contended.queue.wanting_more_than(most).map(|turn| turn.1).collect();
        let is_any_overdue = contended
            .queue
            .oldest_first()
            .next()
            .is_some_and(|((age, _), _)| age.since <= horizon.overdue);
        let Some(lows) = contended.lows.as_mut().filter(|_| is_any_overdue) else { return short };
        if lows.is_stale {
            let open = contended.claims.iter().filter(|claim| claim.is_open);
            lows.survey(wallet.posted, open.map(|claim| (claim.stamp, claim.change)));
            let undecided = contended.claims.front().map_or(floor, |claim| claim.stamp);
            lows.forget_below(undecided.max(floor - self.starving * 2));
        }
        let low_for = |amount, stamp| lows.short_of(funds.balance_needed_for(amount), stamp);
        let was_short =
            |it: &Queued| (1..=most).contains(&it.amount) && low_for(it.amount, it.stamp).is_some();
        // A long queue is searched only as far as a low can be of use.
        if let Some(low) = low_for(contended.queue.largest(), Timestamp::ZERO) {
            let latest = low.min(horizon.overdue);
            let asked =
                contended.queue.oldest_first().take_while(|((age, _), _)| age.since <= latest);
            short.extend(asked.filter(|(_, queued)| was_short(queued)).map(|(turn, _)| turn.1));
        }
        short
    }

    /// Lows outlast their queue for a while, since those who lost may be on their way back to it.
    pub(super) fn forget_unwanted_lows(&mut self) {
        self.watched.retain(|slot| {
            let Some(contended) = self.wallets.contended_mut(*slot) else {
                return false;
            };
            if contended.queue.is_empty() {
                contended.lows.take_if(|lows| !std::mem::take(&mut lows.is_wanted));
            }
            let is_watched = contended.lows.is_some()
                || contended.precedence.is_some()
                || !contended.queue.is_empty();
            if contended.is_empty() {
                self.wallets.remove_if_empty(*slot);
            }
            is_watched
        });
    }

    /// All who have been parked since before `moment`.
    pub fn parked_before(&self, moment: Monotonic) -> BTreeSet<Waiter> {
        let crowds = self.wallets.all_contended();
        let parked = crowds.flat_map(|contended| contended.queue.all());
        parked.filter(|(_, queued)| queued.came < moment).map(|(turn, _)| turn.1).collect()
    }

    /// Whether a debit has lately had to wait for any of these wallets.
    pub fn has_recent_waiters(&self, postings: &[Posting]) -> bool {
        let mut crowds = postings.iter().filter_map(|it| self.contended(it.slot));
        crowds.any(|contended| contended.lows.is_some() || !contended.queue.is_empty())
    }

    /// The age that a debit takes from the drains that it is part of. With it the oldest drain's
    /// payments pass every other drain. Otherwise two could each wait for the other to end.
    /// A draw on a hold takes none, since it would then pass the drain that has put it off.
    pub fn inherited_age(&self, postings: &[Posting], since: Timestamp) -> Timestamp {
        let is_draw = |it: &Posting| it.kind.may_free() || it.kind == ActionKind::Capture;
        let drains = debits(postings)
            .filter(|it| !is_draw(it))
            .filter_map(|it| self.contended(it.slot)?.drain);
        drains.fold(since, |since, drain| since.min(drain.since))
    }

    /// The changes of terms and privileged debits that wait for this wallet.
    pub fn overriding_waiters(&self, slot: Slot) -> Vec<Waiter> {
        let overrides = self.contended(slot).into_iter().flat_map(|it| it.queue.overrides());
        overrides.map(|(turn, _)| turn.1).collect()
    }

    pub fn first_waiter(&self, slot: Slot) -> Option<Waiter> {
        self.contended(slot)?.queue.oldest_first().next().map(|(turn, _)| turn.1)
    }

    /// The watched remote attempts that an older attempt has since got in front of.
    pub fn overtaken_remote_attempts(&self, slot: Slot) -> Vec<AttemptId> {
        let Some(contended) = self.contended(slot).filter(|contended| contended.queue.watched > 0)
        else {
            return vec![];
        };
        let lets_wait = contended.lets_wait();
        let watched = contended.queue.all().filter_map(|(turn, queued)| match turn {
            (age, Waiter::RemoteAttempt(attempt)) if queued.is_watched => Some((age, attempt)),
            _ => None,
        });
        let watched = watched.take(contended.queue.watched);
        watched.filter(|remote| !lets_wait(remote.0)).map(|remote| remote.1).collect()
    }
}
