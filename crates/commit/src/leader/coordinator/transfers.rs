//! A transfer at its owner's leader, from its request until it has an attempt or an answer.
//!
//! An identity has one transfer under way at a time, and none once it has an outcome. What the
//! wallets allow is ruled by [`escrow`](crate::leader::escrow), and an attempt is the coordinator's.

use meridian_model::feed::BACKDATED_MAX;
use meridian_model::{Few, GroupId, Identity, Invalid, Kind, Outcome, Reason, Transfer};
use meridian_protocol::ports::{Book, Decision, Slot};
use meridian_protocol::wire::Answer;
use meridian_protocol::{Caller, timing};
use meridian_time::{Span, Timestamp};

use super::pending::{PendingTransfer, RIDING_LOSSES_MAX, Unplanned};
use super::{Leader, LookupError, RareAfterCommit};
use crate::Context;
use crate::leader::escrow::{EscrowVerdict, Waiter};
use crate::ledger::Record;

/// Further requests for an identity that is under way are told to come back.
const JOINERS_MAX: usize = 16;
/// A transfer that loses to an older one is tried again here. After this many losses it goes
/// back to its front, which knows whether anyone still waits for it.
const LOSSES_MAX: u8 = 16;

impl<B: Book> Leader<'_, B> {
    pub(crate) fn transfer(&mut self, caller: Caller, stamp: Timestamp, transfer: &Transfer) {
        if let Some(underway) = self.take_transfer(caller, stamp, None, transfer) {
            self.schedule_own(underway);
        }
    }

    /// This may be a late copy of a request that has since been rejected, under a later stamp.
    pub(crate) fn hasty_transfer(&mut self, caller: Caller, stamp: Timestamp, transfer: &Transfer) {
        let Context { turn, peers, order, .. } = &self.lane;
        let second_clock = if caller.front.node == turn.config.me.node {
            order.second_clock_for(turn, peers, transfer)
        } else if order.may_pair_with(turn, peers, caller.front.node, transfer)
            && let Some(second) = order.second_stamp(turn, stamp)
        {
            // Every Begin is above the floor. What is valid still goes by the request's own stamp.
            self.leadership.floor = self.leadership.floor.max(second);
            Some(self.group())
        } else {
            None
        };
        match second_clock.filter(|_| !self.ledger.state.rejections.any_since(stamp)) {
            None => self.answer(caller, stamp, Answer::NeedsWitness),
            second_clock => {
                if let Some(underway) = self.take_transfer(caller, stamp, second_clock, transfer) {
                    self.schedule_own(underway);
                }
            }
        }
    }

    /// For a [short row](super::short_rows) that has its findings. If it is hasty, the floor has the second clock.
    pub(super) fn checked_transfer(
        &mut self,
        caller: Caller,
        (stamp, is_hasty): (Timestamp, bool),
        transfer: &Transfer,
    ) {
        let second_clock = is_hasty.then_some(self.group());
        if let Some(mut underway) = self.take_transfer(caller, stamp, second_clock, transfer) {
            (underway.are_wallets_checked, underway.may_defer_decline) = (true, false);
            self.schedule_own(underway);
        }
    }

    /// Returns it if it is yet to be scheduled.
    fn take_transfer(
        &mut self,
        caller: Caller,
        stamp: Timestamp,
        second_clock: Option<GroupId>,
        transfer: &Transfer,
    ) -> Option<Box<PendingTransfer>> {
        let (identity, is_hasty) = (transfer.identity, second_clock.is_some());
        let key = self.unpack_by_identity(&identity);
        if self.ledger.flaw().is_some() {
            self.answer(caller, stamp, Answer::NotLeader);
            return None;
        }
        if transfer.original().is_some()
            && let Some(underway) = self.leadership.coordinator.transfers.get(key)
            && self.is_stuck_draw(&underway.transfer)
        {
            self.answer(caller, stamp, Answer::Stuck(Few::default()));
        }
        if let Some(underway) = self.leadership.coordinator.transfers.get_mut(key) {
            if underway.caller == Some(caller) || underway.joiners.iter().any(|j| j.0 == caller) {
                return None;
            } else if is_hasty {
                self.answer(caller, stamp, Answer::NeedsWitness);
            } else if underway.joiners.len() >= JOINERS_MAX {
                self.answer(caller, stamp, Answer::Again);
            } else {
                self.lane.turn.counters.joins += 1;
                underway.joiners.push((caller, stamp, transfer.clone()));
            }
            return None;
        }
        let Ok(decided) = &self.ledger.book.decision(identity) else {
            let answer = self.ledger.book.damage().map_or(Answer::Again, |_| Answer::NotLeader);
            self.answer(caller, stamp, answer);
            return None;
        };
        if let Some(decision) = decided {
            self.lane.turn.counters.replays += 1;
            let same = decision.transfer.is_same_request(transfer);
            if same && self.is_marked(decision) {
                self.answer_marked(caller, decision, Answer::Outcome(decision.outcome));
                return None;
            }
            let answer = if same {
                self.doubt_of_decline(decision).unwrap_or(Answer::Outcome(decision.outcome))
            } else {
                self.conflict_answer(identity)
            };
            self.answer(caller, decision.outcome.timestamp, answer);
            return None;
        }
        if let Some(answer) = self.refusal_for(transfer) {
            self.answer(caller, stamp, answer);
            return None;
        }
        if let Some(answer) = self.ledger.state.rejections.recall(stamp, caller.call) {
            self.lane.turn.counters.rejections_repeated += 1;
            self.answer(caller, stamp, answer);
            return None;
        }
        if self.is_full() {
            self.answer(caller, stamp, Answer::Again);
            return None;
        }
        let since = self.leadership.coordinator.seniority.since(identity, stamp);
        self.lane.turn.counters.unpacked += 1;
        let planned;
        let adds_freeze = transfer.kind().and_then(Kind::added_freeze).is_some();
        let (transfer, forbidden) = if transfer.operation.is_some() {
            let unplanned = |why| {
                let (transfer, postings) = (transfer.clone(), Few::default());
                let mut underway =
                    PendingTransfer::new(key, Some(caller), stamp, transfer, postings);
                (underway.since, underway.unplanned) = (since, Some(why));
                Some(Box::new(underway))
            };
            if let Some(original) = transfer.original().filter(|&it| self.may_queue_for(it, stamp))
                && self.leadership.must_wait_for_turn(original, (since, identity))
            {
                return unplanned(Unplanned::Waiting(original, Span::ZERO));
            }
            planned = match self.plan(stamp, transfer, caller.token) {
                Ok(planned) => planned,
                Err(LookupError::NotYet)
                    if let Some(original) = transfer.original()
                        && !self.keeps(original)
                        && self.may_queue_for(original, stamp) =>
                {
                    return unplanned(Unplanned::Waiting(original, self.plan_patience(original)));
                }
                Err(LookupError::NotYet) => {
                    self.answer(caller, stamp, Answer::Again);
                    return None;
                }
                // What is left of the original may change, and no copy may take effect even then.
                Err(LookupError::Invalid(why)) => return unplanned(Unplanned::Invalid(why)),
            };
            (&planned.transfer, planned.decline)
        } else {
            (transfer, None)
        };
        let (sharding, group) = (self.lane.turn.config.topology.sharding, self.group());
        let is_own = |wallet| wallet == identity.owner || sharding.group_of(wallet) == group;
        let own_legs = transfer.legs.iter().filter(|leg| is_own(leg.wallet));
        let (plan, mut currency) = (transfer.plan_for(group, sharding), transfer.currency);
        match self.look_up(own_legs, plan.as_deref(), stamp, &mut currency) {
            Ok(postings) => {
                let transfer = transfer.clone();
                let underway = PendingTransfer::new(key, Some(caller), stamp, transfer, postings);
                let mut underway = self.leadership.coordinator.spare_transfers.boxed(underway);
                underway.since = since;
                self.lane.turn.counters.ages_kept += u64::from(underway.since < stamp);
                (underway.currency, underway.second_clock) = (currency, second_clock);
                underway.forbidden = forbidden;
                underway.planned_status =
                    adds_freeze.then(|| self.ledger.status(underway.postings[0].slot));
                return Some(underway);
            }
            Err(_) if is_hasty => self.answer(caller, stamp, Answer::NeedsWitness),
            Err(LookupError::NotYet) => self.answer(caller, stamp, Answer::Again),
            // Committing the stamp proves that no newer leader has opened the wallet.
            Err(LookupError::Invalid(why)) => {
                if transfer.original().is_some() && currency.is_some() {
                    let (draw, postings) = (transfer.clone(), Few::default());
                    let mut draw = PendingTransfer::new(key, Some(caller), stamp, draw, postings);
                    draw.currency = currency;
                    self.give_up_turn(&draw);
                }
                let then = RareAfterCommit::Answer(caller, stamp, Answer::Invalid(why));
                self.leadership.log_then(&Record::Close(stamp), then);
            }
        }
        None
    }

    /// A decline that would be logged too far above its timestamp waits for a later one.
    fn rule_own(&self, underway: &PendingTransfer) -> EscrowVerdict {
        let earliest = self.leadership.stamp_above_floor(underway.stamp) - BACKDATED_MAX;
        let asked = underway.claim_request();
        match self.rule(asked) {
            EscrowVerdict::DeclineAt(_, at) if at < earliest => EscrowVerdict::Wait,
            ruling if !asked.is_backed && self.is_payees_objection(ruling, asked) => {
                EscrowVerdict::Unbacked
            }
            ruling => ruling,
        }
    }

    pub(crate) fn retry_own(&mut self, identity: Identity) {
        if self.rule_own(&self.leadership.coordinator.transfers[&identity]) != EscrowVerdict::Wait {
            let underway = self.unpark_own(identity);
            self.schedule_own(underway);
        }
    }

    fn unpark_own(&mut self, identity: Identity) -> Box<PendingTransfer> {
        let mut underway =
            self.leadership.coordinator.transfers.remove(&identity).expect("it was parked");
        let age = underway.claim_request().age;
        underway.since = self.inherited_age(&underway.postings, underway.since);
        self.leadership.escrow.unpark(&underway.postings, age, Waiter::Own(identity));
        underway
    }

    /// A wallet can be undecided for as long as another group is out of reach. What waits for it goes
    /// back to its front, which knows whether anyone still wants it.
    pub(crate) fn expire_parked(&mut self) {
        if self.lane.turn.now < self.leadership.coordinator.expire_at {
            return;
        }
        self.leadership.coordinator.expire_at = self.lane.turn.now + timing::EXPIRY;
        for waiter in
            self.leadership.escrow.parked_before(self.lane.turn.now - timing::REQUEST_DEADLINE)
        {
            self.lane.turn.counters.parked_expired += 1;
            match waiter {
                Waiter::RemoteAttempt(attempt) => self.evict_remote(attempt),
                Waiter::Own(identity) => {
                    let underway = self.unpark_own(identity);
                    self.send_back(underway);
                }
            }
        }
    }

    /// With its joiners, which would wait for as long again if they started afresh here.
    pub(crate) fn send_back(&mut self, mut underway: Box<PendingTransfer>) {
        for (caller, stamp, _) in std::mem::take(&mut underway.joiners) {
            self.answer(caller, stamp, Answer::Again);
        }
        let stamp = underway.stamp;
        self.reply(underway, stamp, Answer::Again);
    }

    /// A capture, void or refund need not name its wallets, so its front cannot tell whom it waits for.
    #[inline]
    fn is_stuck_draw(&self, planned: &Transfer) -> bool {
        let (turn, peers) = (&*self.lane.turn, &self.lane.peers);
        let is_stopped = |group| {
            let leader = peers.routes.leader(group);
            leader.is_none_or(|it| peers.is_laggard(turn, (it, group), self.lane.disk_wait))
        };
        let groups = planned.legs.iter().map(|it| self.ledger.sharding.group_of(it.wallet));
        planned.original().is_some() && groups.filter(|&it| it != self.ledger.group).any(is_stopped)
    }

    pub(super) fn schedule_own(&mut self, mut underway: Box<PendingTransfer>) {
        let identity = underway.transfer.identity;
        let stamp = self.leadership.stamp_above_floor(underway.stamp);
        // Thousands that were parked can have their turn at once.
        if !self.ledger.passes_parity(underway.is_intact()) || self.has_too_much_unfinished(1) {
            return self.reply(underway, stamp, Answer::Again);
        }
        if let Some(unplanned) = underway.unplanned {
            match unplanned {
                Unplanned::Invalid(why) => self.reject(&underway, underway.stamp, why),
                Unplanned::Waiting(original, at_least) => self.leadership.turns.add_own(
                    original,
                    (underway.since, identity),
                    self.lane.turn.now + at_least,
                ),
            }
            return self.leadership.coordinator.transfers.insert(underway);
        }
        if let Some(caller) = underway.caller.filter(|_| self.is_stuck_draw(&underway.transfer)) {
            self.answer(caller, underway.stamp, Answer::Stuck(Few::default()));
        }
        // No change of terms is claimed beside another, so a status that is current now stays so until the commit.
        let is_outdated = underway
            .planned_status
            .is_some_and(|it| it != self.ledger.status(underway.postings[0].slot));
        // It may have been waiting since before we began to await that group.
        if is_outdated
            || self.awaits_a_group_of(&underway.transfer)
            || !self.check_groups_of(&underway.transfer)
        {
            // Told to try again, a front would take the quick way to be failing.
            let is_hasty = underway.second_clock.is_some();
            let answer = if is_hasty { Answer::NeedsWitness } else { Answer::Again };
            return self.reply(underway, stamp, answer);
        }
        let may_defer_decline = std::mem::take(&mut underway.may_defer_decline);
        let forbidden =
            underway.forbidden.map(|(wallet, reason)| EscrowVerdict::Forbidden(wallet, reason));
        match forbidden.unwrap_or_else(|| self.rule_own(&underway)) {
            _ if self.leadership.lacks_disk_room && underway.second_clock.is_some() => {
                return self.reply(underway, stamp, Answer::NeedsWitness);
            }
            _ if self.leadership.lacks_disk_room => {
                self.reject(&underway, stamp, Invalid::DiskFull)
            }
            // It is as of `stamp`, which is above the floor, and so has both clocks.
            EscrowVerdict::Decline(slot)
                if underway.second_clock == Some(self.group())
                    && underway.are_wallets_checked
                    && !may_defer_decline =>
            {
                self.decline(&underway, self.short_at(slot, stamp))
            }
            ruling if ruling > EscrowVerdict::Ride && underway.second_clock.is_some() => {
                return self.reply(underway, stamp, Answer::NeedsWitness);
            }
            EscrowVerdict::Claim | EscrowVerdict::Ride | EscrowVerdict::Unbacked
                if let Some(operation) = &underway.transfer.operation
                    && let Err(why) = self.check_memory_for(&operation.plan) =>
            {
                self.reject(&underway, stamp, why)
            }
            ruling @ (EscrowVerdict::Claim | EscrowVerdict::Ride | EscrowVerdict::Unbacked) => {
                if !self.begin(&underway.view(), stamp, ruling, underway.key()) {
                    return self.reply(underway, stamp, Answer::Again);
                }
            }
            EscrowVerdict::Wait => {
                self.lane.turn.counters.debits_parked += 1;
                self.park(underway.claim_request(), Waiter::Own(identity));
            }
            EscrowVerdict::MayOverflow(_) | EscrowVerdict::Yield | EscrowVerdict::Stuck => {
                self.lane.turn.counters.credits_yielded += 1;
                return self.back_off(underway);
            }
            EscrowVerdict::Decline(_)
            | EscrowVerdict::DeclineAt(..)
            | EscrowVerdict::Forbidden(..)
                if !underway.are_wallets_checked =>
            {
                underway.may_defer_decline = may_defer_decline;
                return self.begin_wallet_check(underway);
            }
            EscrowVerdict::Decline(slot) if may_defer_decline => {
                let debit = underway.postings.iter().find(|posting| posting.slot == slot);
                self.leadership
                    .coordinator
                    .deferred_declines
                    .push((identity, *debit.expect("the ruling names one")));
                self.lane.turn.batching.decline_waits();
            }
            EscrowVerdict::Decline(slot) => self.decline(&underway, self.short_at(slot, stamp)),
            EscrowVerdict::Forbidden(wallet, reason) => {
                self.decline(&underway, Outcome::declined(stamp, wallet, reason))
            }
            EscrowVerdict::DeclineAt(slot, at) => {
                self.lane.turn.counters.past_declines += 1;
                self.decline(&underway, self.short_at(slot, at));
            }
            EscrowVerdict::Overflow(slot) => {
                let wallet = self.ledger.book.account(slot).wallet;
                // Like a decline it is a read at `stamp`, below which no debit may now make room.
                self.reject(&underway, stamp, Invalid::Overflow { wallet });
            }
        }
        self.leadership.coordinator.transfers.insert(underway);
    }

    /// The answer waits until the log keeps a late copy of the request from taking effect. Until then the
    /// transfer must stay under way, or that copy would be judged afresh.
    pub(super) fn reject(&mut self, underway: &PendingTransfer, stamp: Timestamp, why: Invalid) {
        self.give_up_turn(underway);
        let records = underway.rejections(self.next_serial(), why);
        let then = RareAfterCommit::Rejected(underway.transfer.identity, why);
        self.leadership.log_then(&Record::Close(stamp), then);
        records.iter().for_each(|record| self.leadership.attach(record));
    }

    fn short_at(&self, slot: Slot, timestamp: Timestamp) -> Outcome {
        Outcome::declined(timestamp, self.ledger.book.account(slot).wallet, Reason::Funds)
    }

    fn decline(&mut self, underway: &PendingTransfer, outcome: Outcome) {
        let (transfer, attempt) = (underway.transfer.clone(), self.next_serial());
        let decision = Decision { transfer, outcome, attempt };
        self.leadership.log_then(
            &Record::Decline(decision),
            RareAfterCommit::Declined(underway.transfer.identity, outcome),
        );
    }

    /// The money for a payment may have come in the same batch, and be a hop behind it. A decline
    /// would wait for the lane's linger anyway, so until then its transfer hopes for that money.
    /// Returns whether any has come.
    pub(crate) fn review_deferred_declines(&mut self) -> bool {
        let (escrow, book, floor) =
            (&self.leadership.escrow, &self.ledger.book, self.leadership.floor);
        let met: Vec<_> = self
            .leadership
            .coordinator
            .deferred_declines
            .extract_if(.., |it| !escrow.is_short(book, it.1, floor))
            .collect();
        self.lane.turn.counters.hopes_met += met.len() as u64;
        met.iter().for_each(|&(identity, _)| self.end_deferral(identity));
        !met.is_empty()
    }

    /// Returns whether it had any.
    pub fn flush_deferred_declines(&mut self) -> bool {
        let deferred_declines = std::mem::take(&mut self.leadership.coordinator.deferred_declines);
        deferred_declines.iter().for_each(|&(identity, _)| self.end_deferral(identity));
        self.end_short_rows_wait() || !deferred_declines.is_empty()
    }

    fn end_deferral(&mut self, identity: Identity) {
        let underway = self
            .leadership
            .coordinator
            .transfers
            .remove(&identity)
            .expect("it stays while it hopes");
        self.schedule_own(underway);
    }

    /// Waits for a round of replication with nothing claimed. If it took its money back at once,
    /// those queued behind it would starve, and drain this wallet too.
    pub(super) fn back_off(&mut self, underway: Box<PendingTransfer>) {
        let identity = underway.transfer.identity;
        self.lane.turn.counters.steps_aside += 1;
        self.leadership
            .log_then(&Record::Close(underway.stamp), RareAfterCommit::BackedOff(identity));
        self.leadership.coordinator.transfers.insert(underway);
    }

    /// What it lost to lasts a few rounds, and under overload rounds are long. Trying again at once
    /// would then multiply the load on all its participants, which keeps the rounds long. So a
    /// transfer that is late already rests for half as long as it has been under way.
    pub(crate) fn backed_off(&mut self, identity: Identity) {
        let stamp = self.leadership.coordinator.transfers[&identity].stamp;
        let age = self.lane.order.clock.map_or(Span::ZERO, |own| own.earliest - stamp);
        if age <= self.lane.turn.profile.starving * 2 {
            return self.try_again(identity);
        }
        let rest = Span::from_nanos(age.as_nanos() / 2).min(timing::REST_MAX);
        self.lane.turn.counters.rests += 1;
        self.leadership.coordinator.resting.insert((self.lane.turn.now + rest, identity));
    }

    pub(crate) fn retry_after_backoff(&mut self) {
        while let Some(&(until, identity)) = self.leadership.coordinator.resting.first()
            && until <= self.lane.turn.now
        {
            self.leadership.coordinator.resting.pop_first();
            self.try_again(identity);
        }
    }

    fn try_again(&mut self, identity: Identity) {
        let mut underway =
            self.leadership.coordinator.transfers.remove(&identity).expect("it stepped aside");
        underway.losses += 1;
        self.lane.turn.counters.rides_given_up += u64::from(underway.losses == RIDING_LOSSES_MAX);
        underway.since = self.inherited_age(&underway.postings, underway.since);
        if underway.losses > LOSSES_MAX || self.lane.order.clock.is_err() || self.is_full() {
            let stamp = underway.stamp;
            return self.reply(underway, stamp, Answer::Again);
        }
        self.schedule_own(underway);
    }

    pub(crate) fn declined(&mut self, identity: Identity, outcome: Outcome) {
        let underway = self
            .leadership
            .coordinator
            .transfers
            .remove(&identity)
            .expect("it stays until it is decided");
        self.reply(underway, outcome.timestamp, Answer::Outcome(outcome));
    }

    pub(crate) fn rejected(&mut self, identity: Identity, why: Invalid) {
        let underway =
            self.leadership.coordinator.transfers.remove(&identity).expect("it stays until then");
        let stamp = underway.stamp;
        self.reply(underway, stamp, Answer::Invalid(why));
    }

    /// Answers the first caller, and the joiners that were rejected with it. The others start afresh:
    /// they find the outcome, or one makes a try and the rest join that.
    pub(super) fn reply(
        &mut self,
        mut underway: Box<PendingTransfer>,
        after: Timestamp,
        answer: Answer,
    ) {
        if matches!(answer, Answer::Again) {
            self.leadership.coordinator.seniority.keep(
                underway.transfer.identity,
                underway.since,
                self.lane.turn.now,
            );
        }
        if matches!(answer, Answer::Outcome(_) | Answer::Invalid(_)) {
            self.leadership.escrow.end_turns(&underway.postings, || underway.claim_request().age);
        }
        if let Answer::Invalid(why) = answer {
            for place in (0..underway.joiners.len()).rev() {
                if underway.speaks_for(place, why) {
                    let (caller, ..) = underway.joiners.remove(place);
                    self.answer(caller, after, Answer::Invalid(why));
                }
            }
            // Only the try of the newest can answer them all.
            underway.joiners.sort_by_key(|it| std::cmp::Reverse(it.1));
        }
        let joiners = std::mem::take(&mut underway.joiners);
        let lacked_wallet = matches!(answer, Answer::Invalid(Invalid::UnknownWallet { .. }));
        if let Some(caller) = underway.caller {
            self.answer(caller, after, answer);
        }
        self.leadership.turns.wake(|| underway.transfer.original());
        self.leadership.coordinator.spare_transfers.give_back(underway);
        self.take_afresh(joiners, lacked_wallet);
    }

    /// For requests with one identity, which is not under way. If the last one `lacked_wallet`, these probably
    /// do too, and a check finds that out in fewer rounds than an attempt.
    pub(crate) fn take_afresh(
        &mut self,
        requests: Vec<(Caller, Timestamp, Transfer)>,
        lacked_wallet: bool,
    ) {
        let mut joiners = requests.into_iter();
        while let Some((caller, stamp, transfer)) = joiners.next() {
            if let Some(mut next) = self.take_transfer(caller, stamp, None, &transfer) {
                (next.early_joiners, next.joiners) = (joiners.len(), joiners.collect());
                if lacked_wallet && next.unplanned.is_none() && !next.are_wallets_checked {
                    return self.begin_wallet_check(next);
                }
                return self.schedule_own(next);
            }
        }
    }
}
