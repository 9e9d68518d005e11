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

use meridian_model::feed::BACKDATED_MAX;
use meridian_model::{Endpoint, GroupId, Identity, Invalid, Outcome, Verdict, WalletId};
use meridian_protocol::ports::{Book, Decision, Serial};
use meridian_protocol::timing;
use meridian_protocol::wire::{
    Answer, AttemptId, Batch, LedgerMessage, Stamped, StampedHead, Vote,
};
use meridian_time::Timestamp;

use super::attempt::{Attempt, Ending, Participant, Participants, participants};
use super::pending::{FundsCheck, PendingTransfer, ToKey, TransferKey, TransferView};
use super::{Coordinator, Leader, Leadership, RareAfterCommit};
use crate::Context;
use crate::leader::escrow::{Claimant, EscrowVerdict};
use crate::leader::outbox::Outbox;
use crate::ledger::{DependencyState, PrepareNumber, Prepared, Record};

impl<B: Book> Leader<'_, B> {
    pub(crate) fn next_serial(&mut self) -> Serial {
        self.leadership.coordinator.next_sequence += 1;
        Serial {
            term: self.leadership.term,
            sequence: self.leadership.coordinator.next_sequence - 1,
        }
    }

    /// Returns false if a participant has no known leader: an attempt that cannot finish would only
    /// block readers of its other wallets.
    pub(super) fn begin(
        &mut self,
        underway: &TransferView,
        stamp: Timestamp,
        ruling: EscrowVerdict,
        key: TransferKey,
    ) -> bool {
        let participants = participants(underway.transfer, self.group(), self.ledger.sharding);
        if participants
            .iter()
            .any(|other| self.lane.peers.route(self.lane.turn, other.group).is_none())
        {
            return false;
        } else if ruling == EscrowVerdict::Unbacked || underway.backing == FundsCheck::Wanted {
            self.begin_trial(underway, stamp, participants, key);
            return true;
        }
        let (serial, now) = (self.next_serial(), self.lane.turn.now);
        self.leadership.batch.begin(serial, stamp, underway.postings, underway.transfer);
        let prepare = self.leadership.await_prepare(stamp);
        let is_funded = !participants.iter().any(|it| it.is_payer_missing);
        let mut claimant = Claimant {
            prepare,
            stamp,
            age: underway.claim_request().age,
            is_ours: true,
            is_funded,
            depth: 0,
        };
        let place = self.claim(underway.claim_request(), &mut claimant, ruling);
        let attempt = Attempt::new(prepare, key, stamp, participants, now);
        let attempt = self.leadership.coordinator.attempts.insert(serial, attempt);
        (attempt.depth, attempt.place) = (claimant.depth, place);
        // A credit whose debit then has to wait can be neither spent nor ruled out, and holds up
        // its wallet's own debits. But care costs two hops, so it is taken only after a loss.
        attempt.is_careful =
            !is_funded && (underway.losses > 0 || now < self.leadership.coordinator.careful_until);
        attempt.is_harmless = attempt.is_careful
            && attempt.payers_missing == 1
            && !self.leadership.escrow.has_recent_waiters(underway.postings);
        self.lane.turn.counters.careful_attempts += u64::from(attempt.is_careful);
        self.lane.turn.counters.harmless_attempts += u64::from(attempt.is_harmless);
        let id = self.ledger.own(serial);
        attempt.send_prepares(
            &mut self.lane,
            &mut self.leadership.coordinator.prepares,
            underway,
            id,
        );
        true
    }

    /// Every participant is asked as a payer would be, since a transfer that any one of them is
    /// bound to refuse costs its sender nothing.
    #[cold]
    fn begin_trial(
        &mut self,
        underway: &TransferView,
        stamp: Timestamp,
        mut asked: Participants,
        key: TransferKey,
    ) {
        self.lane.turn.counters.trials += 1;
        asked.iter_mut().for_each(|it| it.is_payer_missing = true);
        let serial = self.next_serial();
        self.leadership.batch.begin(serial, stamp, &[], underway.transfer);
        let (id, prepare) = (self.ledger.own(serial), self.leadership.await_prepare(stamp));
        let attempt = Attempt::new(prepare, key, stamp, asked, self.lane.turn.now);
        let attempt = self.leadership.coordinator.attempts.insert(serial, attempt);
        (attempt.is_trial, attempt.is_careful, attempt.is_harmless) = (true, true, true);
        attempt.send_prepares(
            &mut self.lane,
            &mut self.leadership.coordinator.prepares,
            underway,
            id,
        );
    }

    pub(crate) fn inherit_attempt(&mut self, prepare: PrepareNumber) {
        self.lane.turn.counters.attempts_inherited += 1;
        let prepared = self.ledger.prepared(prepare);
        let serial = prepared.attempt.serial;
        let transfer = prepared.body.transfer();
        let (identity, stamp, postings) =
            (transfer.identity, prepared.stamp, prepared.body.claims(&self.ledger.book));
        self.leadership.note_draw(&transfer);
        let key = identity.to_key(&self.leadership.coordinator.transfers);
        assert!(
            self.leadership.coordinator.transfers.get(key).is_none(),
            "P5: two attempts are open for {identity:?}"
        );
        let participants = participants(&transfer, self.group(), self.ledger.sharding);
        let mut attempt = Attempt::new(prepare, key, stamp, participants, self.lane.turn.now);
        // Any other attempt has the owner's own leg.
        (attempt.inherited, attempt.is_trial) = (true, postings.is_empty());
        self.leadership.coordinator.attempts.insert(serial, attempt);
        self.leadership
            .coordinator
            .transfers
            .insert(Box::new(PendingTransfer::new(key, None, stamp, transfer, postings)));
        self.begun(serial);
    }

    #[inline]
    pub(crate) fn begun(&mut self, serial: Serial) {
        // It may be in a section, which only the ledger has unpacked.
        let Some(attempt) = self.leadership.coordinator.attempts.get_mut(serial) else { return };
        attempt.begun = true;
        if attempt.has_all_votes()
            || self.ledger.state.rides.dependency_state(attempt.prepare) == DependencyState::Void
        {
            self.conclude(serial);
        }
    }

    /// Ends the attempt if its result is known.
    #[inline]
    pub(crate) fn conclude(&mut self, serial: Serial) {
        let Some(attempt) = self.leadership.coordinator.attempts.get_mut(serial) else { return };
        match self.ledger.state.rides.dependency_state(attempt.prepare) {
            DependencyState::Covered(earliest) if attempt.has_all_votes() => {
                attempt.raise_timestamp(earliest);
                let prepared = self.ledger.state.prepared.get(attempt.prepare);
                if !self
                    .ledger
                    .passes_parity(attempt.is_intact() && prepared.is_some_and(Prepared::is_intact))
                {
                    return;
                }
                let key = attempt.transfer;
                let underway = &self.leadership.coordinator.transfers[key];
                match underway.transfer.outcome_at(attempt.timestamp()) {
                    _ if !self.ledger.passes_parity(underway.is_intact()) => {}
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

    pub(crate) fn count_all(&mut self, Batch { head, rows }: &Batch<Stamped>) {
        let mut rest = &rows[..];
        while let Some(row) = rest.first() {
            let count = self.leadership.coordinator.sections.count(head.from, rest);
            if count == 0 {
                self.count_at(head.serial(row), head.from, Vote::Prepared(row.at), row.position);
            }
            rest = &rest[count.max(1)..];
        }
    }

    pub(crate) fn count(&mut self, serial: Serial, participant: GroupId, vote: Vote) {
        self.unpack(serial);
        self.count_at(serial, participant, vote, 0);
    }

    /// Always inlined, so that a batch of votes pays nothing for the other kinds.
    #[inline(always)]
    fn count_at(&mut self, serial: Serial, participant: GroupId, vote: Vote, position: u64) {
        let Some(attempt) = self.leadership.coordinator.attempts.get_mut(serial) else { return };
        let Ok(at) = attempt.participants.binary_search_by_key(&participant, |p| p.group) else {
            return;
        };
        let Participant { prepared, has_objected, .. } = attempt.participants[at];
        if attempt.ending.is_some() || prepared || has_objected {
            return;
        }
        if matches!(vote, Vote::Prepared(_) | Vote::Upheld(_) | Vote::Claimed { .. })
            && std::mem::take(&mut attempt.participants[at].is_payer_missing)
        {
            attempt.payers_missing -= 1;
            let key = attempt.transfer;
            let underway = self.leadership.coordinator.transfers.get_mut(key).expect("it is open");
            if let Vote::Claimed { since, depth, term } = vote {
                self.lane.peers.routes.hear_term(participant, term);
                attempt.depth = attempt.depth.max(depth);
                underway.since = underway.since.min(since);
            }
            if attempt.is_careful
                && attempt.payers_missing == 0
                && attempt.objection.is_none()
                && self.ledger.passes_parity(underway.is_intact())
            {
                let (id, view) = (self.ledger.own(serial), underway.view());
                attempt.send_prepares(
                    &mut self.lane,
                    &mut self.leadership.coordinator.prepares,
                    &view,
                    id,
                );
            }
        }
        match vote {
            // A participant that has objected stays missing.
            Vote::Claimed { .. } if attempt.is_trial && attempt.payers_missing == 0 => {
                self.abort(serial, Ending::Passed);
            }
            Vote::Claimed { .. } => {
                attempt.participants[at].has_funds = true;
                self.review_objection(serial);
            }
            // It can only be what a later attempt has posted.
            Vote::Prepared(_) | Vote::Upheld(_) if attempt.is_trial => {
                self.abort(serial, Ending::Retry)
            }
            Vote::Prepared(stamp) | Vote::Upheld(stamp) => {
                let voter = &mut attempt.participants[at];
                (voter.prepared, voter.position) = (true, position);
                attempt.votes_missing -= 1;
                attempt.raise_timestamp(stamp);
                if attempt.has_all_votes() {
                    self.conclude(serial);
                } else if attempt.objection.is_some() {
                    self.review_objection(serial);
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
                self.leadership.coordinator.careful_until = self.lane.turn.now + timing::CAREFUL;
                self.abort(serial, Ending::Lost);
            }
            Vote::Unbacked => {
                let key = attempt.transfer;
                let underway = self.leadership.coordinator.transfers.get_mut(key);
                underway.expect("it is open").backing = FundsCheck::Wanted;
                self.abort(serial, Ending::Lost);
            }
            Vote::Declined { wallet, at: timestamp, reason } => {
                self.lane.turn.counters.remote_declines += 1;
                let outcome = Outcome::declined(timestamp, wallet, reason);
                self.count_against(serial, at, wallet, Ending::Declined(outcome));
            }
            Vote::Invalid(why @ Invalid::Overflow { wallet }) => {
                self.count_against(serial, at, wallet, Ending::Invalid(why))
            }
            Vote::Invalid(why) => self.abort(serial, Ending::Invalid(why)),
        }
    }

    /// The participant at this place would end it because of `wallet`. See [`crate::leader::payers_first`].
    fn count_against(&mut self, serial: Serial, at: usize, wallet: WalletId, ending: Ending) {
        let Coordinator { attempts, transfers, .. } = &mut self.leadership.coordinator;
        let attempt = attempts.get_mut(serial).expect("it is open");
        if transfers[attempt.transfer].transfer.payers().any(|it| it == wallet) {
            return self.abort(serial, ending);
        }
        (attempt.participants[at].has_funds, attempt.participants[at].has_objected) = (true, true);
        attempt.objection.get_or_insert_with(|| Box::new(ending));
        self.review_objection(serial);
    }

    fn review_objection(&mut self, serial: Serial) {
        let Coordinator { attempts, transfers, .. } = &self.leadership.coordinator;
        let attempt = attempts.get(serial).expect("it is open");
        let transfer = &transfers[attempt.transfer].transfer;
        if let Some(ending) = attempt.objection_that_stands(transfer, self.ledger.sharding) {
            self.abort(serial, ending);
        }
    }

    fn commit(&mut self, serial: Serial) {
        let attempt =
            self.leadership.coordinator.attempts.get(serial).expect("it has just committed");
        let (&Attempt { prepare, transfer: key, place, inherited, .. }, timestamp) =
            (attempt, attempt.timestamp());
        self.lane.turn.counters.inherited_commits += u64::from(attempt.inherited);
        for &Participant { group, position, .. } in &attempt.participants {
            if let Some(leader) = self.lane.route_for_result(group) {
                let (id, to) = (self.ledger.own(serial), (leader, group, position));
                self.lane.tell_commit(&mut self.leadership.coordinator.commits, to, id, timestamp);
            }
        }
        self.leadership.coordinator.attempts.remove(serial);
        self.post(prepare, timestamp, !inherited);
        self.release(prepare, place, Some(timestamp));
        let answer = Answer::Outcome(Outcome::confirmed(timestamp));
        let underway =
            self.leadership.coordinator.transfers.remove(key).expect("it has an attempt");
        self.reply(underway, timestamp, answer);
    }

    fn abort(&mut self, serial: Serial, ending: Ending) {
        let attempt = self.leadership.coordinator.attempts.get_mut(serial).expect("it is open");
        let underway = &self.leadership.coordinator.transfers[attempt.transfer];
        if !self.ledger.passes_parity(underway.is_intact()) {
            return;
        }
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
        attempt.ending = Some(Box::new(ending));
        let claims = attempt.claims(underway);
        self.lane.turn.counters.claims_forgone +=
            u64::from(self.leadership.escrow.has_recent_waiters(claims));
        self.leadership.escrow.forgo(claims, attempt.stamp);
        let verdict = match ending {
            Ending::Declined(outcome) => {
                let transfer = underway.transfer.clone();
                let decision = Decision { transfer, outcome, attempt: serial };
                let is_late = self.leadership.floor - outcome.timestamp >= BACKDATED_MAX;
                if is_late {
                    vec![Record::LateDecline { stamp: attempt.stamp, decision }]
                } else {
                    vec![Record::Decline(decision)]
                }
            }
            Ending::Invalid(why) => underway.rejections(serial, why),
            Ending::Retry | Ending::Lost | Ending::Passed | Ending::Unchecked => vec![],
        };
        // All go in one entry, so they commit together.
        let abort = Record::Abort { prepare: attempt.prepare };
        self.leadership.log_then(&abort, RareAfterCommit::Aborted(serial));
        verdict.iter().for_each(|record| self.leadership.attach(record));
    }

    pub(crate) fn aborted(&mut self, serial: Serial) {
        let attempt = self
            .leadership
            .coordinator
            .attempts
            .take(serial)
            .expect("it stays until its Abort commits");
        self.lane.turn.counters.inherited_aborts += u64::from(attempt.inherited);
        let Leadership { coordinator, escrow, reads, .. } = &mut *self.leadership;
        let mut underway =
            coordinator.transfers.remove(attempt.transfer).expect("it has an attempt");
        // A row of a section has yet to be given the age of an earlier request.
        underway.since = coordinator.seniority.since(underway.transfer.identity, underway.since);
        escrow.release(attempt.claims(&underway), attempt.stamp, attempt.place, None);
        reads.claims_ended(underway.postings.iter().map(|it| it.slot));
        for &Participant { group, .. } in &attempt.participants {
            if let Some(leader) = self.lane.route_for_result(group) {
                self.tell_abort(leader, group, serial);
            }
        }
        let (after, answer) = match attempt.ending.as_deref().copied() {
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

    fn tell_abort(&mut self, to: Endpoint, participant: GroupId, serial: Serial) {
        let (attempt, lost_until) = (self.ledger.own(serial), self.lost_until());
        self.lane.peers.tell(to, participant, LedgerMessage::Abort { attempt, lost_until });
    }

    pub(crate) fn inquired(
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
        if self.leadership.coordinator.attempts.get(serial).is_some() || self.is_in_section(serial)
        {
            return;
        }
        let Ok(committed) = self.ledger.commit_of(serial, identity) else {
            // If it only lacks a part of the archive, the inquiry is repeated.
            if self.ledger.book.damage().is_some() {
                self.tell_not_leading(from, None);
            }
            return;
        };
        self.lane.turn.counters.inquiry_commits += u64::from(committed.is_some());
        self.lane.turn.counters.inquiry_aborts += u64::from(committed.is_none());
        let Some(at) = committed else { return self.tell_abort(from, participant, serial) };
        let id = self.ledger.own(serial);
        self.lane.tell_commit(
            &mut self.leadership.coordinator.commits,
            (from, participant, 0),
            id,
            at,
        );
    }

    pub(crate) fn sweep_attempts(&mut self) {
        self.sweep_own_sections();
        let (mut unanswered, mut timed_out) = (vec![], vec![]);
        let open = self
            .leadership
            .coordinator
            .attempts
            .iter_mut()
            .filter(|(_, attempt)| attempt.ending.is_none());
        for (serial, attempt) in open {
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
                } else {
                    unanswered.push((serial, at));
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
        unanswered.into_iter().for_each(|(serial, at)| self.ask_again(serial, at));
        for serial in timed_out {
            self.lane.turn.counters.attempts_timed_out += 1;
            self.abort(serial, Ending::Retry);
        }
    }

    fn ask_again(&mut self, serial: Serial, participant: usize) {
        let id = self.ledger.own(serial);
        let Leadership { coordinator, term, .. } = &mut *self.leadership;
        let Coordinator { attempts, transfers, prepares, .. } = coordinator;
        let attempt = attempts.get_mut(serial).expect("it is open");
        let underway = &transfers[attempt.transfer];
        if !self.ledger.passes_parity(underway.is_intact()) || self.ledger.flaw().is_some() {
            return;
        }
        if attempt.inherited {
            attempt.send_fence(&mut self.lane, &underway.transfer, id, *term, participant);
        } else {
            attempt.send_prepare(&mut self.lane, prepares, &underway.view(), id, participant);
        }
    }
}

impl Context<'_> {
    /// A leader that we cannot hear may have the Prepare, and its readers wait for the result. One that misses it will ask.
    #[inline(always)]
    pub(super) fn route_for_result(&mut self, group: GroupId) -> Option<Endpoint> {
        self.peers.route(self.turn, group).or_else(|| self.peers.routes.silent(group))
    }

    #[inline(always)]
    fn tell_commit(
        &mut self,
        commits: &mut Outbox<Stamped>,
        (to, participant, position): (Endpoint, GroupId, PrepareNumber),
        AttemptId { owner, serial }: AttemptId,
        at: Timestamp,
    ) {
        let head = StampedHead { from: owner, term: serial.term };
        let rows = commits.rows(self.peers, to, participant, head);
        rows.push(Stamped { sequence: serial.sequence, position, at });
    }
}
