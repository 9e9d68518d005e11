//! One-round commit, as run by the leader of the owner's group.
//!
//! **An attempt is committed when every Prepare is committed in its log and the owner's log commits
//! no Abort.** Its timestamp is the highest stamp. So the client can be answered after one round of
//! replication, and a successor can work out the same result by asking the participants. An attempt
//! that [rides](crate::ledger::DependencyState) also needs the credits that it spends to commit, and lands above them.
//! **If that timestamp is past its deadline or its hold's expiry, it is declined instead,** by a successor too.
//!
//! Two rules keep the two from disagreeing. Nobody hears of an Abort until it is committed, and its
//! proposer never commits that attempt. A successor aborts only on a participant's durable word
//! that it will never prepare.
//!
//! A *trial* is an attempt that claims nothing anywhere, and only asks whether it could. It can be
//! declined like any other, but never commits, since no participant prepares it.

use meridian_links::Sent;
use meridian_model::{Endpoint, Few, GroupId, Identity, Invalid, Outcome, Transfer, Verdict};
use meridian_protocol::ports::{Book, Decision, Serial};
use meridian_protocol::terms::may_have_lost_entries;
use meridian_protocol::timing;
use meridian_protocol::wire::{Answer, AttemptId, LedgerMessage, Prepare, Trace, Vote, digest};
use meridian_time::{Monotonic, Span, Timestamp};

use super::escrow::{Claimant, EscrowVerdict};
use super::transfers::{FundsCheck, PendingTransfer};
use super::{AfterCommit, Leader, RareAfterCommit};
use crate::Context;
use crate::ledger::{DependencyState, Posting, PrepareNumber, Record};

pub struct Attempt {
    prepare: PrepareNumber,
    identity: Identity,
    /// Our own Prepare's stamp, and the highest so far.
    stamp: Timestamp,
    timestamp: Timestamp,
    opened_at: Monotonic,
    inherited: bool,
    begun: bool,
    /// Sorted by group.
    participants: Few<Participant>,
    votes_missing: usize,
    /// The participants that are yet to claim a debit. A careful attempt sends to no others meanwhile.
    payers_missing: usize,
    /// As in [`Claimant::depth`], of the debits so far.
    depth: u32,
    is_careful: bool,
    is_trial: bool,
    /// It is careful, has one payer elsewhere, and nobody has lately waited for its wallets here.
    is_harmless: bool,
    has_resent: bool,
    ending: Option<Ending>,
}

struct Participant {
    group: GroupId,
    sent: Option<Sent>,
    is_payer_missing: bool,
    prepared: bool,
}

#[derive(Clone, Copy)]
enum Ending {
    Retry,
    Lost,
    /// A trial that every participant would have prepared.
    Passed,
    Declined(Outcome),
    /// A participant declined it before the others had shown that it is valid.
    Unchecked,
    Invalid(Invalid),
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn next_serial(&mut self) -> Serial {
        self.leadership.next_sequence += 1;
        Serial { term: self.leadership.term, sequence: self.leadership.next_sequence - 1 }
    }

    fn participants(&self, transfer: &Transfer) -> Few<Participant> {
        let sharding = self.lane.turn.config.topology.sharding;
        let mut participants = Few::<Participant>::default();
        for leg in transfer.legs.iter() {
            let (group, pays) = (sharding.group_of(leg.wallet), leg.change < 0);
            match participants.binary_search_by_key(&group, |other| other.group) {
                _ if group == self.group() => {}
                Ok(at) => participants[at].is_payer_missing |= pays,
                Err(at) => participants.insert(
                    at,
                    Participant { group, sent: None, is_payer_missing: pays, prepared: false },
                ),
            }
        }
        participants
    }

    /// Returns false if a participant has no known leader: an attempt that cannot finish would only
    /// block readers of its other wallets.
    pub(super) fn begin(
        &mut self,
        underway: &mut PendingTransfer,
        stamp: Timestamp,
        ruling: EscrowVerdict,
    ) -> bool {
        let participants = self.participants(&underway.transfer);
        if participants
            .iter()
            .any(|other| self.lane.peers.route(self.lane.turn, other.group).is_none())
        {
            return false;
        } else if ruling == EscrowVerdict::Unbacked || underway.backing == FundsCheck::Wanted {
            self.begin_trial(underway, stamp, participants);
            return true;
        }
        let (serial, identity) = (self.next_serial(), underway.transfer.identity);
        self.leadership.batch.begin(serial, stamp, &underway.postings, &underway.transfer);
        let prepare = self.leadership.await_prepare(stamp, AfterCommit::Begun(serial));
        let attempt = Attempt::new(prepare, identity, stamp, participants, self.lane.turn.now);
        let mut attempt = self.leadership.spare_attempts.boxed(attempt);
        let (age, is_funded) = (underway.claim_request().age, attempt.payers_missing == 0);
        let mut claimant = Claimant { prepare, stamp, age, is_funded, depth: 0 };
        underway.place = self.claim(&underway.postings, &mut claimant, ruling);
        attempt.depth = claimant.depth;
        // A credit whose debit then has to wait can be neither spent nor ruled out, and holds up
        // its wallet's own debits. But care costs two hops, so it is taken only after a loss.
        attempt.is_careful = !is_funded
            && (underway.has_lost() || self.lane.turn.now < self.leadership.careful_until);
        attempt.is_harmless = attempt.is_careful
            && attempt.payers_missing == 1
            && !self.leadership.escrow.has_recent_waiters(&underway.postings);
        self.lane.turn.counters.careful_attempts += u64::from(attempt.is_careful);
        self.lane.turn.counters.harmless_attempts += u64::from(attempt.is_harmless);
        attempt.send_prepares(
            &mut self.lane,
            underway,
            self.ledger.own(serial),
            self.leadership.watermark,
        );
        self.leadership.attempts.insert(serial, attempt);
        true
    }

    /// Every participant is asked as a payer would be, since a transfer that any one of them is
    /// bound to refuse costs its sender nothing.
    #[cold]
    fn begin_trial(
        &mut self,
        underway: &PendingTransfer,
        stamp: Timestamp,
        mut asked: Few<Participant>,
    ) {
        self.lane.turn.counters.trials += 1;
        asked.iter_mut().for_each(|it| it.is_payer_missing = true);
        let (serial, identity) = (self.next_serial(), underway.transfer.identity);
        self.leadership.batch.begin(serial, stamp, &[], &underway.transfer);
        let prepare = self.leadership.await_prepare(stamp, AfterCommit::Begun(serial));
        let mut attempt = Attempt::new(prepare, identity, stamp, asked, self.lane.turn.now);
        (attempt.is_trial, attempt.is_careful, attempt.is_harmless) = (true, true, true);
        attempt.send_prepares(
            &mut self.lane,
            underway,
            self.ledger.own(serial),
            self.leadership.watermark,
        );
        self.leadership.attempts.insert(serial, Box::new(attempt));
    }

    pub(super) fn inherit_attempt(&mut self, prepare: PrepareNumber) {
        self.lane.turn.counters.attempts_inherited += 1;
        let prepared = self.ledger.prepared(prepare);
        let serial = prepared.attempt.serial;
        let transfer = prepared.body.transfer();
        let (identity, stamp, postings) =
            (transfer.identity, prepared.stamp, prepared.body.claims(&self.ledger.book));
        self.leadership.note_draw(&transfer);
        let mut attempt = Attempt::new(
            prepare,
            identity,
            stamp,
            self.participants(&transfer),
            self.lane.turn.now,
        );
        // Any other attempt has the owner's own leg.
        (attempt.inherited, attempt.is_trial) = (true, postings.is_empty());
        self.leadership.attempts.insert(serial, Box::new(attempt));
        let other = self
            .leadership
            .transfers
            .insert(identity, PendingTransfer::inherited(stamp, transfer, postings));
        assert!(other.is_none(), "P5: two attempts are open for {identity:?}");
        self.begun(serial);
    }

    pub(super) fn begun(&mut self, serial: Serial) {
        let attempt =
            self.leadership.attempts.get_mut(&serial).expect("nothing ends before its Begin");
        attempt.begun = true;
        if attempt.has_all_votes()
            || self.ledger.state.rides.dependency_state(attempt.prepare) == DependencyState::Void
        {
            self.conclude(serial);
        }
    }

    /// Ends the attempt if its result is known.
    #[inline]
    pub(super) fn conclude(&mut self, serial: Serial) {
        let Some(attempt) = self.leadership.attempts.get_mut(&serial) else { return };
        match self.ledger.state.rides.dependency_state(attempt.prepare) {
            DependencyState::Covered(earliest) if attempt.has_all_votes() => {
                attempt.timestamp = attempt.timestamp.max(earliest);
                let transfer = &self.leadership.transfers[&attempt.identity].transfer;
                match transfer.outcome_at(attempt.timestamp) {
                    Outcome { verdict: Verdict::Confirmed, .. } => self.commit(serial),
                    too_late => self.abort(serial, Ending::Declined(too_late)),
                }
            }
            // The credit's abort is a fact, so no earlier leader can have confirmed this.
            DependencyState::Void if attempt.ending.is_none() => {
                self.lane.turn.counters.rides_void += 1;
                let ending = if attempt.inherited { Ending::Retry } else { Ending::Lost };
                self.abort(serial, ending);
            }
            _ => {}
        }
    }

    pub(super) fn count(&mut self, serial: Serial, participant: GroupId, vote: Vote) {
        let Some(attempt) = self.leadership.attempts.get_mut(&serial) else { return };
        let Ok(at) = attempt.participants.binary_search_by_key(&participant, |p| p.group) else {
            return;
        };
        if attempt.ending.is_some() || attempt.participants[at].prepared {
            return;
        }
        if matches!(vote, Vote::Prepared(_) | Vote::Upheld(_) | Vote::Claimed { .. })
            && std::mem::take(&mut attempt.participants[at].is_payer_missing)
        {
            attempt.payers_missing -= 1;
            let underway =
                self.leadership.transfers.get_mut(&attempt.identity).expect("it is open");
            if let Vote::Claimed { since, depth, term } = vote {
                self.lane.peers.routes.hear_term(participant, term);
                attempt.depth = attempt.depth.max(depth);
                underway.since = underway.since.min(since);
            }
            if attempt.is_careful && attempt.payers_missing == 0 {
                attempt.send_prepares(
                    &mut self.lane,
                    underway,
                    self.ledger.own(serial),
                    self.leadership.watermark,
                );
            }
        }
        match vote {
            Vote::Claimed { .. } if attempt.is_trial && attempt.payers_missing == 0 => {
                self.abort(serial, Ending::Passed);
            }
            Vote::Claimed { .. } => {}
            // It can only be what a later attempt has posted.
            Vote::Prepared(_) | Vote::Upheld(_) if attempt.is_trial => {
                self.abort(serial, Ending::Retry)
            }
            Vote::Prepared(stamp) | Vote::Upheld(stamp) => {
                attempt.participants[at].prepared = true;
                attempt.votes_missing -= 1;
                attempt.timestamp = attempt.timestamp.max(stamp);
                if attempt.has_all_votes() {
                    self.conclude(serial);
                }
            }
            Vote::Fenced if attempt.inherited => self.abort(serial, Ending::Retry),
            Vote::FencedAfterLoss(until) if attempt.inherited => {
                let (prepare, has_third_group) = (attempt.prepare, attempt.participants.len() > 1);
                self.reconcile_if_in_doubt(prepare, until, has_third_group);
                self.abort(serial, Ending::Retry);
            }
            // If we have been deposed, a later leader has ended the attempt, and what was found may be
            // a later one's. If we commit another entry and it is still open, its ending was written off.
            Vote::Recalled(found) if attempt.inherited => {
                self.lane.turn.counters.attempts_recalled += 1;
                let vote = found.map_or(Vote::Fenced, Vote::Prepared);
                let then = RareAfterCommit::Recalled(serial, participant, vote);
                self.leadership.log_then(&Record::Close(Timestamp::ZERO), then);
            }
            Vote::Recalled(_) | Vote::Outdated(_) => {}
            _ if attempt.inherited => {}
            // What it rode on there was aborted.
            Vote::Fenced | Vote::FencedAfterLoss(_) => self.abort(serial, Ending::Lost),
            Vote::Busy => {
                self.lane.turn.counters.busy_votes += 1;
                self.abort(serial, Ending::Retry);
            }
            Vote::Contended => {
                self.lane.turn.counters.contended_votes += 1;
                self.leadership.careful_until = self.lane.turn.now + timing::CAREFUL;
                self.abort(serial, Ending::Lost);
            }
            Vote::Unbacked => {
                let underway = self.leadership.transfers.get_mut(&attempt.identity);
                underway.expect("it is open").backing = FundsCheck::Wanted;
                self.abort(serial, Ending::Lost);
            }
            Vote::Declined { wallet, at, reason } => {
                self.lane.turn.counters.remote_declines += 1;
                let outcome = Outcome::declined(at, wallet, reason);
                self.abort(serial, Ending::Declined(outcome));
            }
            Vote::Invalid(why) => self.abort(serial, Ending::Invalid(why)),
        }
    }

    fn commit(&mut self, serial: Serial) {
        let attempt = self.leadership.attempts.remove(&serial).expect("it has just committed");
        let (id, timestamp) = (self.ledger.own(serial), attempt.timestamp);
        self.lane.turn.counters.inherited_commits += u64::from(attempt.inherited);
        self.post(attempt.prepare, timestamp);
        let underway = self.release(id, &attempt, Some(timestamp));
        self.leadership.spare_attempts.give_back(attempt);
        self.reply(underway, timestamp, Answer::Outcome(Outcome::confirmed(timestamp)));
    }

    fn abort(&mut self, serial: Serial, ending: Ending) {
        let attempt = self.leadership.attempts.get_mut(&serial).expect("it is open");
        let underway = &self.leadership.transfers[&attempt.identity];
        // A verdict is as of the request's stamp, and one clock does not vouch for that.
        let ending = match ending {
            Ending::Declined(_) | Ending::Invalid(_) if underway.second_clock.is_some() => {
                Ending::Retry
            }
            // The one vote that may be missing is that of the participant that declined it.
            Ending::Declined(_) if !underway.are_wallets_checked && attempt.votes_missing > 1 => {
                Ending::Unchecked
            }
            ending => ending,
        };
        attempt.ending = Some(ending);
        let claims = attempt.claims(underway);
        self.lane.turn.counters.claims_forgone +=
            u64::from(self.leadership.escrow.has_recent_waiters(claims));
        self.leadership.escrow.forgo(claims, attempt.stamp);
        let verdict = match ending {
            Ending::Declined(outcome) => {
                let transfer = underway.transfer.clone();
                vec![Record::Decline(Decision { transfer, outcome, attempt: serial })]
            }
            Ending::Invalid(why) => underway.rejections(serial, why),
            Ending::Retry | Ending::Lost | Ending::Passed | Ending::Unchecked => vec![],
        };
        // All go in one entry, so they commit together.
        let abort = Record::Abort { prepare: attempt.prepare };
        self.leadership.log_then(&abort, RareAfterCommit::Aborted(serial));
        verdict.iter().for_each(|record| self.leadership.attach(record));
    }

    pub(super) fn aborted(&mut self, serial: Serial) {
        let attempt =
            self.leadership.attempts.remove(&serial).expect("it stays until its Abort commits");
        self.lane.turn.counters.inherited_aborts += u64::from(attempt.inherited);
        let mut underway = self.release(self.ledger.own(serial), &attempt, None);
        let (after, answer) = match attempt.ending {
            Some(Ending::Declined(outcome)) => (outcome.timestamp, Answer::Outcome(outcome)),
            Some(Ending::Invalid(why)) => (attempt.stamp, Answer::Invalid(why)),
            Some(Ending::Lost) => return self.back_off(underway),
            Some(Ending::Unchecked) => return self.begin_wallet_check(underway),
            Some(Ending::Passed) if !attempt.inherited && self.lane.order.clock.is_ok() => {
                underway.backing = FundsCheck::Shown;
                return self.schedule_own(underway);
            }
            _ => (attempt.stamp, Answer::Again),
        };
        self.reply(underway, after, answer);
    }

    /// Frees the attempt's claims, here and at its participants. One that misses this will ask.
    fn release(
        &mut self,
        id: AttemptId,
        attempt: &Attempt,
        committed: Option<Timestamp>,
    ) -> Box<PendingTransfer> {
        let underway =
            self.leadership.transfers.remove(&attempt.identity).expect("it has an attempt");
        self.leadership.escrow.release(
            attempt.claims(&underway),
            attempt.stamp,
            underway.place,
            committed,
        );
        underway
            .postings
            .iter()
            .for_each(|posting| self.leadership.reads.mark_wallet_dirty(posting.slot));
        self.leadership.reads_dirty = true;
        for &Participant { group, .. } in attempt.participants.iter() {
            // A leader that we cannot hear may have the Prepare, and its readers wait for this.
            if let Some(leader) = self
                .lane
                .peers
                .route(self.lane.turn, group)
                .or_else(|| self.lane.peers.routes.silent(group))
            {
                let resolution = self.resolution(id, committed);
                self.lane.peers.tell(leader, group, resolution);
            }
        }
        underway
    }

    pub(super) fn inquired(
        &mut self,
        from: Endpoint,
        serial: Serial,
        participant: GroupId,
        identity: Identity,
    ) {
        // Of a later term's attempt, knowing nothing proves nothing.
        if serial.term > self.leadership.term {
            self.hear_of_term(serial.term);
            return self.tell_not_leading(from, None);
        }
        self.lane.peers.take_for_leader(self.lane.turn, participant, from);
        if self.leadership.attempts.contains_key(&serial) {
            return;
        }
        let Ok(decision) = self.ledger.book.decision(identity) else {
            return self.tell_not_leading(from, None);
        };
        let committed = decision
            .filter(|decision| {
                decision.attempt == serial && decision.outcome.verdict == Verdict::Confirmed
            })
            .map(|decision| decision.outcome.timestamp);
        self.lane.turn.counters.inquiry_commits += u64::from(committed.is_some());
        self.lane.turn.counters.inquiry_aborts += u64::from(committed.is_none());
        let resolution = self.resolution(self.ledger.own(serial), committed);
        self.lane.peers.tell(from, participant, resolution);
    }

    pub(super) fn sweep_attempts(&mut self) {
        let mut timed_out = vec![];
        let open =
            self.leadership.attempts.iter_mut().filter(|(_, attempt)| attempt.ending.is_none());
        for (&serial, attempt) in open {
            let id = self.ledger.own(serial);
            let mut stranded = self.ledger.state.rides.dependency_state(attempt.prepare)
                == DependencyState::Waiting;
            for at in 0..attempt.participants.len() {
                let Participant { group, sent, .. } = attempt.participants[at];
                if !attempt.awaits(at) {
                    continue;
                } else if !self.lane.peers.should_resend(
                    self.lane.turn,
                    group,
                    sent,
                    timing::RESEND,
                ) {
                    stranded |= self.lane.peers.routes.leader(group).is_none();
                } else if attempt.inherited {
                    let transfer = &self.leadership.transfers[&attempt.identity].transfer;
                    attempt.send_fence(&mut self.lane, transfer, id, self.leadership.term, at);
                } else {
                    let underway = &self.leadership.transfers[&attempt.identity];
                    attempt.send_prepare(
                        &mut self.lane,
                        underway,
                        id,
                        self.leadership.watermark,
                        at,
                    );
                }
            }
            let patience = if stranded { timing::ATTEMPT_STRANDED } else { timing::ATTEMPT };
            let age = self.lane.turn.now - attempt.opened_at;
            // Only its opener may time an attempt out: for all a successor knows, it was confirmed.
            if !attempt.inherited
                && age > patience
                && age > patience + attempt.delay(&self.lane) * 2
            {
                timed_out.push(serial);
            }
        }
        for serial in timed_out {
            self.lane.turn.counters.attempts_timed_out += 1;
            self.abort(serial, Ending::Retry);
        }
    }
}

impl Attempt {
    /// Its Prepare and its transfer, if the next vote is the last.
    #[inline]
    pub fn about_to_end(&self) -> Option<(PrepareNumber, Identity)> {
        (self.votes_missing == 1).then_some((self.prepare, self.identity))
    }

    #[inline(always)]
    fn new(
        prepare: PrepareNumber,
        identity: Identity,
        stamp: Timestamp,
        participants: Few<Participant>,
        now: Monotonic,
    ) -> Self {
        Self {
            prepare,
            identity,
            stamp,
            timestamp: stamp,
            opened_at: now,
            inherited: false,
            begun: false,
            votes_missing: participants.len(),
            payers_missing: participants.iter().filter(|it| it.is_payer_missing).count(),
            depth: 0,
            is_careful: false,
            is_trial: false,
            is_harmless: false,
            has_resent: false,
            participants,
            ending: None,
        }
    }

    #[inline]
    fn claims<'a>(&self, underway: &'a PendingTransfer) -> &'a [Posting] {
        if self.is_trial { &[] } else { &underway.postings }
    }

    /// Of the slowest leader whose vote it lacks, or our own.
    fn delay(&self, lane: &Context) -> Span {
        let own = lane.peers.delay_at(lane.turn, lane.turn.config.me);
        let missing = self.participants.iter().filter(|it| !it.prepared);
        let leaders = missing.filter_map(|it| lane.peers.routes.leader(it.group));
        leaders.map(|it| lane.peers.delay_at(lane.turn, it)).fold(own, Span::max)
    }

    fn has_all_votes(&self) -> bool {
        self.begun && self.votes_missing == 0 && self.ending.is_none()
    }

    /// Whether it is this participant's turn to vote.
    #[inline]
    fn awaits(&self, at: usize) -> bool {
        let Participant { is_payer_missing, prepared, .. } = self.participants[at];
        !prepared && (!self.is_careful || is_payer_missing || self.payers_missing == 0)
    }

    #[inline]
    fn send_prepares(
        &mut self,
        lane: &mut Context,
        underway: &PendingTransfer,
        id: AttemptId,
        watermark: Serial,
    ) {
        for at in 0..self.participants.len() {
            if self.awaits(at) && self.participants[at].sent.is_none() {
                self.send_prepare(lane, underway, id, watermark, at);
            }
        }
    }

    fn send_fence(
        &mut self,
        lane: &mut Context,
        transfer: &Transfer,
        id: AttemptId,
        term: u64,
        at: usize,
    ) {
        let (sharding, to) = (lane.turn.config.topology.sharding, &mut self.participants[at]);
        let legs = || transfer.legs.iter().filter(|leg| sharding.group_of(leg.wallet) == to.group);
        let leg = *legs().next().expect("a leg made it a participant");
        let digest = digest(self.identity, legs().copied());
        let may_have_ended = may_have_lost_entries(id.serial.term, term);
        let trace =
            Trace { identity: self.identity, leg, stamp: self.stamp, may_have_ended, digest };
        to.sent =
            lane.peers.ask_leader(lane.turn, to.group, LedgerMessage::Fence { attempt: id, trace });
    }

    fn send_prepare(
        &mut self,
        lane: &mut Context,
        underway: &PendingTransfer,
        id: AttemptId,
        watermark: Serial,
        at: usize,
    ) {
        let (sharding, to) = (lane.turn.config.topology.sharding, &mut self.participants[at]);
        let legs =
            underway.transfer.legs.iter().filter(|leg| sharding.group_of(leg.wallet) == to.group);
        // A claim can be lost with its leader. Were the debit then claimed again, after its
        // credits had been drawn on, it could ride on their riders, and all would wait for each other.
        self.has_resent |= to.sent.is_some();
        let is_in_order = !(self.is_careful && self.has_resent);
        let prepare = Prepare {
            attempt: id,
            watermark,
            identity: underway.transfer.identity,
            stamp: underway.stamp,
            since: underway.since,
            currency: underway.currency.expect("the owner's own leg has set it"),
            is_funded: is_in_order && self.payers_missing == usize::from(to.is_payer_missing),
            is_careful: self.is_careful && to.is_payer_missing,
            may_ride: is_in_order && underway.may_ride(),
            term: if self.is_careful { lane.peers.routes.term(to.group) } else { 0 },
            is_harmless: self.is_harmless,
            is_backed: underway.backing == FundsCheck::Shown,
            is_trial: self.is_trial,
            depth: self.depth,
            needs_clock: underway.second_clock == Some(to.group),
            legs: legs.copied().collect(),
            plan: underway.transfer.plan_for(to.group, sharding),
        };
        to.sent = lane.peers.ask_leader(lane.turn, to.group, LedgerMessage::Prepare(prepare));
    }
}
