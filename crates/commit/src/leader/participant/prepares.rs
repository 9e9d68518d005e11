//! The part that a group plays in other groups' attempts, its *remote attempts*.
//!
//! A participant never decides. Once it has proposed a Prepare it keeps the claim until the
//! owner's group tells it the result, and it asks if that takes long. A remote attempt that rides gets
//! its vote only once the credits that it spends are committed.

use meridian_model::{Endpoint, GroupId, Invalid, Leg, Reason};
use meridian_protocol::ports::Book;
use meridian_protocol::terms::may_have_gone_back;
use meridian_protocol::timing;
use meridian_protocol::wire::{
    AttemptId, Batch, LedgerMessage, Prepare, PrepareHead, Stamped, StampedHead, Trace, Vote,
    digest,
};
use meridian_time::{Span, Timestamp};

use super::remote_attempts::{ParkedPrepare, Rare, RemoteAttempt, Unprepared};
use super::{Leader, LookupError, RareAfterCommit};
use crate::leader::escrow::{Age, ClaimRequest, Claimant, EscrowVerdict, Waiter};
use crate::ledger::{DependencyState, Posting, PrepareNumber, Record, VoteState};

/// An owner that says nothing is waiting for a third group, which more asking does not hurry.
const INQUIRY_DOUBLINGS: u8 = 2;
/// How many more times than another a harmless remote attempt is let off wait-die. That outlasts a drain.
const HARMLESS_PATIENCE: u8 = 6;
const POSTED_LATE: &str =
    "posted a committed transfer late, as it was prepared twice: run `meridian audit --transfers`";
const LEFT_OUT: &str =
    "left out a committed transfer that spends a lost one: run `meridian audit --transfers`";
const HOLD_LEFT_OUT: &str =
    "left out a lost hold, as it was prepared twice: run `meridian audit --transfers`";

fn claim_request<'a>(prepare: &'a Prepare, postings: &'a [Posting]) -> ClaimRequest<'a> {
    let age = Age::new(prepare.since, prepare.identity, postings);
    ClaimRequest {
        postings,
        kind: None,
        plan: prepare.plan.as_ref().map(|it| &it.own),
        age,
        stamp: prepare.stamp,
        may_ride: prepare.may_ride,
        is_backed: prepare.is_backed || prepare.is_funded || prepare.is_trial,
        is_watched: !prepare.is_careful,
    }
}

impl<B: Book> Leader<'_, B> {
    pub(crate) fn vote(&mut self, to: Endpoint, attempt: AttemptId, vote: Vote) {
        let vote = if matches!(vote, Vote::Fenced) { self.fenced_vote() } else { vote };
        let message =
            LedgerMessage::Vote { serial: attempt.serial, participant: self.group(), vote };
        self.lane.peers.tell(to, attempt.owner, message);
    }

    /// Whether an open Prepare is what a successor means. If not, that one's was never sent in the present.
    pub(super) fn matches_trace(&self, prepare: PrepareNumber, asked_about: u64) -> bool {
        let (body, book) = (&self.ledger.prepared(prepare).body, &self.ledger.book);
        let leg = |it: &Posting| Leg { wallet: book.account(it.slot).wallet, change: it.change };
        digest(body.identity(), body.postings().iter().map(leg)) == asked_about
    }

    /// Votes for a Prepare that is committed, and `open` if it has no result yet. A successor has `asked` about a digest.
    #[inline(always)]
    fn vote_for(
        &mut self,
        to: Endpoint,
        AttemptId { owner, serial }: AttemptId,
        (open, stamp): (Option<PrepareNumber>, Timestamp),
        asked: Option<u64>,
    ) {
        let Some(asked) = asked else {
            let head = StampedHead { from: self.group(), term: serial.term };
            let row = Stamped { sequence: serial.sequence, position: open.unwrap_or(0), at: stamp };
            return self
                .leadership
                .participant
                .votes
                .rows(self.lane.peers, to, owner, head)
                .push(row);
        };
        // One that is no longer open was ended by the owner's log, so its Begin is the one in that log.
        let is_upheld = open.is_none_or(|prepare| self.matches_trace(prepare, asked));
        self.vote(
            to,
            AttemptId { owner, serial },
            if is_upheld { Vote::Upheld(stamp) } else { Vote::Fenced },
        );
    }

    /// Repeats the durable vote if there is one. Returns whether the attempt is new to the log.
    fn is_unseen(&mut self, from: Endpoint, attempt: AttemptId, asked: Option<u64>) -> bool {
        match self.ledger.state.participant_votes.recall(attempt) {
            VoteState::Unseen => return true,
            VoteState::Past => {
                let term = self.ledger.state.participant_votes.watermark(attempt.owner).term;
                self.ignore_late(from, attempt, term);
            }
            VoteState::Riding => {
                if let Some(prepare) = self.find_remote(attempt) {
                    self.leadership.participant.remote_attempts.at(prepare).coordinator =
                        Some(from);
                }
            }
            VoteState::Fenced => self.vote(from, attempt, Vote::Fenced),
            VoteState::Prepared(stamp) => {
                self.lane.turn.counters.repeated_prepares += 1;
                let open = self.find_remote(attempt);
                self.vote_for(from, attempt, (open, stamp), asked);
            }
        }
        false
    }

    /// Its owner is known to have reached `term`.
    fn ignore_late(&mut self, from: Endpoint, attempt: AttemptId, term: u64) {
        self.lane.turn.counters.late_prepares += 1;
        if may_have_gone_back(attempt.serial.term, term) {
            self.vote(from, attempt, Vote::Outdated(term));
        }
    }

    pub(crate) fn prepare_all(&mut self, from: Endpoint, Batch { head, rows }: &Batch<Prepare>) {
        let Some(highest) = rows.iter().max_by_key(|row| row.sequence) else { return };
        let unlogged =
            self.leadership.participant.remote_attempts.raise_newest(head.attempt(highest));
        // Nearly every row is above all its owner's earlier ones, and so cannot be a copy.
        let mut newest = unlogged.max(self.ledger.state.participant_votes.newest(head.owner));
        for row in rows {
            let attempt = head.attempt(row);
            if attempt.serial > newest || self.is_new(from, attempt) {
                // Its leader has been deposed. It can commit only with voters that have lost the later term.
                if attempt.serial.term < newest.term {
                    self.ignore_late(from, attempt, newest.term);
                    continue;
                }
                newest = newest.max(attempt.serial);
                self.prepare(from, head, row);
            }
        }
    }

    #[inline(never)]
    fn is_new(&mut self, from: Endpoint, attempt: AttemptId) -> bool {
        self.is_unseen(from, attempt, None)
            && self.find_remote(attempt).is_none()
            && !self.leadership.participant.remote_attempts.unprepared.contains_key(&attempt)
    }

    #[inline]
    pub(super) fn prepare(&mut self, from: Endpoint, head: &PrepareHead, prepare: &Prepare) {
        let attempt = head.attempt(prepare);
        // An owner that we await may have to [ask us again](crate::leader::repair::histories) what it has lost.
        if self.is_full_for_remote_attempts()
            || self.ledger.state.agreement.awaited.contains_key(&attempt.owner)
                && self.makes_repairs()
            || prepare.plan.as_ref().is_some_and(|it| !self.admits_plan(attempt, prepare, it))
        {
            return self.vote(from, attempt, Vote::Busy);
        }
        if self.leadership.lacks_disk_room {
            return self.vote_as_of(prepare.stamp, from, attempt, Vote::Invalid(Invalid::DiskFull));
        }
        match self.look_up(
            prepare.legs.iter(),
            prepare.plan.as_deref(),
            prepare.stamp,
            &mut Some(prepare.currency),
        ) {
            // It may be a copy of one that we claimed and lost in an earlier term, whose credits have
            // been drawn on since. One that names this term was sent after the earlier ones had ended.
            Ok(ref postings)
                if prepare.is_careful && head.participant_term != self.leadership.term =>
            {
                self.schedule_remote(
                    from,
                    head,
                    &Prepare { may_ride: false, ..prepare.clone() },
                    postings,
                )
            }
            Ok(ref postings) => self.schedule_remote(from, head, prepare, postings),
            Err(LookupError::NotYet) => self.vote(from, attempt, Vote::Busy),
            Err(LookupError::Invalid(why)) => {
                self.vote_as_of(prepare.stamp, from, attempt, Vote::Invalid(why))
            }
        }
    }

    /// A refusal is a read at `stamp`. Committing that stamp proves that we still led, and keeps
    /// anything that would have changed the verdict from landing below it.
    fn vote_as_of(&mut self, stamp: Timestamp, to: Endpoint, attempt: AttemptId, vote: Vote) {
        self.leadership.log_then(&Record::Close(stamp), RareAfterCommit::Vote(to, attempt, vote));
    }

    #[inline]
    pub(super) fn witnessed_stamp(
        &self,
        from: Endpoint,
        stamp: Timestamp,
        needs_clock: bool,
    ) -> Option<Timestamp> {
        if !needs_clock {
            return Some(stamp);
        }
        self.lane
            .order
            .second_stamp(self.lane.turn, stamp)
            .filter(|_| self.lane.turn.is_other_machine(from.node))
    }

    /// A Prepare cannot be taken back, and blocks its wallets' reads for several of its owner's round trips.
    /// So one slow owner would set the pace for all who read a popular wallet.
    #[inline]
    pub(super) fn would_hold_up_reads(
        &self,
        owner: (Endpoint, GroupId),
        postings: &[Posting],
    ) -> bool {
        self.lane.peers.is_laggard(self.lane.turn, owner, self.lane.disk_wait)
            && postings.iter().any(|it| self.leadership.reads.wait_for(it.slot))
    }

    fn schedule_remote(
        &mut self,
        from: Endpoint,
        head: &PrepareHead,
        prepare: &Prepare,
        postings: &[Posting],
    ) {
        let Prepare { identity, since, is_funded, depth, is_careful, .. } = *prepare;
        let (attempt, plan) = (head.attempt(prepare), prepare.plan.as_deref());
        if self.has_too_much_unfinished(2)
            || self.would_hold_up_reads((from, attempt.owner), postings)
        {
            return self.vote(from, attempt, Vote::Busy);
        }
        let claim_request = claim_request(prepare, postings);
        let Some(stamp) = self.witnessed_stamp(from, prepare.stamp, prepare.needs_clock) else {
            self.lane.turn.counters.hasty_refused += 1;
            return self.vote(from, attempt, Vote::Busy);
        };
        let stamp = self.leadership.stamp_above_floor(stamp);
        if let Some(Err(why)) = plan.map(|it| self.check_memory_for(&it.own)) {
            return self.vote_as_of(stamp, from, attempt, Vote::Invalid(why));
        }
        let ruling = self.rule_remote(attempt, claim_request);
        let wallet_at = |slot| self.ledger.book.account(slot).wallet;
        match ruling {
            EscrowVerdict::Claim | EscrowVerdict::Ride if prepare.is_trial => {
                self.vote(
                    from,
                    attempt,
                    Vote::Claimed { since, depth, term: self.leadership.term },
                );
            }
            EscrowVerdict::Unbacked => self.vote(from, attempt, Vote::Unbacked),
            ruling @ (EscrowVerdict::Claim | EscrowVerdict::Ride) => {
                let plan = plan.map(|it| (it, self.note_for(it)));
                self.leadership.batch.prepare(
                    attempt,
                    head.watermark,
                    stamp,
                    postings,
                    identity,
                    plan,
                );
                let prepare = self.leadership.await_prepare(stamp);
                let mut claimant = Claimant {
                    prepare,
                    stamp,
                    age: claim_request.age,
                    is_ours: false,
                    is_funded,
                    depth,
                };
                let place = self.claim(claim_request, &mut claimant, ruling);
                self.leadership
                    .participant
                    .remote_attempts
                    .insert(prepare, RemoteAttempt::new(attempt, Some(from), place));
                if is_careful {
                    let (depth, term) = (claimant.depth, self.leadership.term);
                    self.vote(from, attempt, Vote::Claimed { since, depth, term });
                }
            }
            EscrowVerdict::Wait if is_careful || self.leadership.escrow.may_park(claim_request) => {
                if is_careful {
                    self.defer_wait_die(
                        attempt,
                        if prepare.is_harmless { HARMLESS_PATIENCE } else { 0 },
                    );
                }
                self.lane.turn.counters.legs_parked += 1;
                self.park(claim_request, Waiter::RemoteAttempt(attempt));
                let postings = postings.iter().copied().collect();
                let (head, row) = (*head, prepare.clone());
                let mut parked = Box::new(ParkedPrepare { head, row, postings, parity: 0 });
                parked.parity = parked.parity();
                self.leadership
                    .participant
                    .remote_attempts
                    .unprepared
                    .insert(attempt, Unprepared::Parked(from, parked));
            }
            EscrowVerdict::Wait
            | EscrowVerdict::MayOverflow(_)
            | EscrowVerdict::Yield
            | EscrowVerdict::Stuck => self.vote(from, attempt, Vote::Contended),
            EscrowVerdict::Decline(slot) => {
                let (wallet, reason) = (wallet_at(slot), Reason::Funds);
                self.vote_as_of(stamp, from, attempt, Vote::Declined { wallet, at: stamp, reason });
            }
            EscrowVerdict::DeclineAt(slot, at) => {
                let (wallet, reason) = (wallet_at(slot), Reason::Funds);
                self.lane.turn.counters.past_declines += 1;
                self.vote_as_of(at, from, attempt, Vote::Declined { wallet, at, reason });
            }
            EscrowVerdict::Forbidden(wallet, reason) => {
                self.vote_as_of(stamp, from, attempt, Vote::Declined { wallet, at: stamp, reason });
            }
            EscrowVerdict::Overflow(slot) => {
                let wallet = wallet_at(slot);
                self.vote_as_of(stamp, from, attempt, Vote::Invalid(Invalid::Overflow { wallet }));
            }
        }
    }

    pub(crate) fn retry_remote(&mut self, attempt: AttemptId) {
        if let Some(Unprepared::Parked(_, parked)) =
            self.leadership.participant.remote_attempts.unprepared.get(&attempt)
            && self.ledger.passes_parity(parked.parity == parked.parity())
            && let (row, postings) = (parked.row.clone(), parked.postings.clone())
            && self.rule_remote(attempt, claim_request(&row, &postings)) != EscrowVerdict::Wait
            && let Some((from, parked)) = self.unpark_remote(attempt)
        {
            self.schedule_remote(from, &parked.head, &parked.row, &parked.postings);
        }
    }

    pub(crate) fn evict_remote(&mut self, attempt: AttemptId) {
        let (from, ..) =
            self.unpark_remote(attempt).expect("only parked remote attempts are queued");
        self.vote(from, attempt, Vote::Contended);
    }

    /// A careful remote attempt has claimed little elsewhere, so it is seldom part of a deadlock, and is
    /// held to wait-die only once it has waited for a round or two.
    pub(crate) fn apply_deferred_wait_die(&mut self) {
        let now = self.lane.turn.now;
        while let Some((_, attempt, more)) =
            self.leadership.participant.patient.pop_front_if(|first| first.0 <= now)
        {
            let found = self.leadership.participant.remote_attempts.unprepared.get(&attempt);
            let Some(Unprepared::Parked(_, parked)) = found else { continue };
            if more > 0
                || self.leadership.escrow.may_park(claim_request(&parked.row, &parked.postings))
            {
                self.defer_wait_die(attempt, more.saturating_sub(1));
            } else {
                self.lane.turn.counters.patience_lost += 1;
                self.evict_remote(attempt);
            }
        }
    }

    fn defer_wait_die(&mut self, attempt: AttemptId, more: u8) {
        let patience = Span::from_nanos(self.lane.turn.profile.starving.as_nanos() / 2);
        self.leadership.participant.patient.push_back((
            self.lane.turn.now + patience,
            attempt,
            more,
        ));
    }

    /// Does nothing to a remote attempt that is not parked.
    pub(super) fn unpark_remote(
        &mut self,
        attempt: AttemptId,
    ) -> Option<(Endpoint, Box<ParkedPrepare>)> {
        let unprepared = &mut self.leadership.participant.remote_attempts.unprepared;
        unprepared.get(&attempt).filter(|it| matches!(it, Unprepared::Parked(..)))?;
        let Unprepared::Parked(from, mut parked) = unprepared.remove(&attempt)? else {
            return None;
        };
        let ParkedPrepare { row, postings, .. } = &mut *parked;
        let age = Age::new(row.since, row.identity, postings);
        // Its credits are yet to be sent, and must pass younger drains as an owner's would.
        if row.is_careful {
            row.since = self.inherited_age(postings, row.since);
        }
        self.leadership.escrow.unpark(postings, age, Waiter::RemoteAttempt(attempt));
        Some((from, parked))
    }

    /// Its Prepare is committed, with this stamp.
    #[inline]
    pub(crate) fn prepared(&mut self, prepare: PrepareNumber, stamp: Timestamp) {
        let remote = self.leadership.participant.remote_attempts.at(prepare);
        let (attempt, Rare { asked_about, .. }) = (remote.attempt, remote.rare());
        remote.asked = Some(self.lane.peers.sent_now(self.lane.turn, attempt.owner));
        remote.is_prepared = true;
        if let Some(committed) = remote.rare.as_mut().and_then(|it| it.result.take()) {
            self.lane.turn.counters.results_ahead += u64::from(committed.is_some());
            self.resolve(prepare, committed);
        } else if self.ledger.state.rides.dependency_state(prepare)
            != DependencyState::Covered(Timestamp::ZERO)
        {
            self.give_vote(prepare);
        } else if let Some(to) = remote.coordinator.take() {
            self.vote_for(to, attempt, (Some(prepare), stamp), asked_about);
        }
    }

    /// For a rider, if its credits are decided.
    pub(crate) fn give_vote(&mut self, prepare: PrepareNumber) {
        let Some(remote) = self.leadership.participant.remote_attempts.get(prepare) else { return };
        let (attempt, Rare { asked_about, result }) = (remote.attempt, remote.rare());
        if let Some(committed) = result {
            return self.resolve(prepare, committed);
        }
        let stamp = match self.ledger.state.participant_votes.recall(attempt) {
            VoteState::Prepared(stamp) => Some(stamp),
            VoteState::Fenced => None,
            VoteState::Riding | VoteState::Past | VoteState::Unseen => return,
        };
        match (self.leadership.participant.remote_attempts.at(prepare).coordinator.take(), stamp) {
            (Some(to), Some(stamp)) => {
                self.vote_for(to, attempt, (Some(prepare), stamp), asked_about)
            }
            (Some(to), None) => self.vote(to, attempt, Vote::Fenced),
            (None, _) => {}
        }
    }

    pub(crate) fn fence(&mut self, from: Endpoint, attempt: AttemptId, trace: Trace) {
        // If we have missed its Abort, our vote still stands, though a later attempt has been posted.
        let needs_history = match self.ledger.state.participant_votes.recall(attempt) {
            VoteState::Past => true,
            VoteState::Prepared(_) | VoteState::Riding => trace.may_have_ended,
            VoteState::Unseen | VoteState::Fenced => false,
        };
        if needs_history {
            return self.recall(from, attempt, trace);
        }
        let open = self.find_remote(attempt);
        if let Some(prepare) = open {
            let remote = self.leadership.participant.remote_attempts.at(prepare);
            remote.rare.get_or_insert_default().asked_about = Some(trace.digest);
        }
        if !self.is_unseen(from, attempt, Some(trace.digest)) {
            return;
        }
        self.unpark_remote(attempt);
        if let Some(prepare) = open {
            self.leadership.participant.remote_attempts.at(prepare).coordinator = Some(from);
        } else if self
            .leadership
            .participant
            .remote_attempts
            .unprepared
            .insert(attempt, Unprepared::Fencing(from))
            .is_none()
        {
            self.lane.turn.counters.fences += 1;
            self.leadership.participant.remote_attempts.raise_newest(attempt);
            self.leadership.log_then(&Record::Fence { attempt }, RareAfterCommit::Fenced(attempt));
        }
    }

    pub(crate) fn fenced(&mut self, attempt: AttemptId) {
        if let Some(Unprepared::Fencing(to)) =
            self.leadership.participant.remote_attempts.unprepared.remove(&attempt)
        {
            self.vote(to, attempt, Vote::Fenced);
        }
    }

    pub(crate) fn commit_all(&mut self, Batch { head, rows }: &Batch<Stamped>) {
        let mut rest = &rows[..];
        while let Some(row) = rest.first() {
            let count = self.commit_remote_rows(head, rest);
            if count == 0 {
                let attempt = AttemptId { owner: head.from, serial: head.serial(row) };
                let named = self.leadership.participant.remote_attempts.get(row.position);
                let named = named.filter(|it| it.attempt == attempt).map(|_| row.position);
                if let Some(prepare) = named.or_else(|| self.find_remote(attempt)) {
                    self.resolve(prepare, Some(row.at));
                }
            }
            rest = &rest[count.max(1)..];
        }
    }

    /// The owner's group may have lost commits from before `lost_until`.
    pub(crate) fn abort_remote(&mut self, attempt: AttemptId, lost_until: Option<Timestamp>) {
        if let Some(prepare) = self.find_remote(attempt) {
            lost_until.inspect(|&until| self.reconcile_if_in_doubt(prepare, until, false));
            self.resolve(prepare, None);
        } else {
            self.unpark_remote(attempt);
        }
    }

    fn resolve(&mut self, prepare: PrepareNumber, committed: Option<Timestamp>) {
        if !self.ledger.is_prepare_intact(prepare) {
            return;
        }
        let remote = self.leadership.participant.remote_attempts.at(prepare);
        let awaits_credits =
            || self.ledger.state.rides.dependency_state(prepare) == DependencyState::Waiting;
        if !remote.is_prepared || committed.is_some() && awaits_credits() {
            remote.rare.get_or_insert_default().result = Some(committed);
            return;
        }
        let place = remote.place;
        self.leadership.participant.remote_attempts.remove(prepare);
        self.leadership.turns.wake(|| self.ledger.prepared(prepare).body.original());
        let committed = committed.and_then(|at| self.posting_time(prepare, at));
        match committed {
            Some(timestamp) => self.post(prepare, timestamp, false),
            None => {
                self.leadership.log(&Record::Abort { prepare });
                self.leadership.batch_awaited |=
                    self.ledger.state.rides.first_rider(prepare).is_some();
            }
        }
        self.release(prepare, place, committed);
    }

    /// When to post a remote attempt that its owner has committed `at`. That is `at`, unless a write-off has
    /// made a group forget what it had said. If we prepared it a second time, it lands at the new stamp.
    /// If a credit that it spends was lost, its legs here are left out, since they would overdraw.
    /// So is a late reservation, since its hold may have been ended meanwhile.
    #[inline]
    fn posting_time(&mut self, prepare: PrepareNumber, at: Timestamp) -> Option<Timestamp> {
        let mut earliest = self.ledger.earliest_commit(prepare);
        let (counter, what) = match earliest {
            Some(earliest) if earliest <= at => return Some(at),
            Some(_) if self.is_lost_reservation(prepare, at) => {
                earliest = None;
                (&mut self.lane.turn.counters.legs_left_out, HOLD_LEFT_OUT)
            }
            Some(_) => (&mut self.lane.turn.counters.legs_posted_late, POSTED_LATE),
            None => (&mut self.lane.turn.counters.legs_left_out, LEFT_OUT),
        };
        *counter += 1;
        self.spoil_sums();
        if let Some(timestamp) = earliest {
            self.log_late_posting(prepare, timestamp, at);
        }
        self.lane.turn.note(self.ledger.group, self.leadership.term, what);
        earliest
    }

    /// Only if the group knows of the loss, since it then has the hold marked as half applied.
    #[cold]
    fn is_lost_reservation(&self, prepare: PrepareNumber, at: Timestamp) -> bool {
        let plan = self.ledger.prepared(prepare).body.plan();
        plan.is_some_and(|it| it.steps.iter().any(|step| step.action.reserved() > 0))
            && self.ledger.state.agreement.losses.iter().any(|it| it.after < at)
    }

    /// Asks after the results that are overdue.
    pub(crate) fn sweep_remote_attempts(&mut self) {
        self.sweep_remote_sections();
        let (participant, lane) = (self.group(), &mut self.lane);
        let old = self.leadership.participant.remote_attempts.old(
            lane.turn.now,
            lane.peers.links.patience(),
            self.ledger.state.prepared.next_number(),
        );
        for (prepare, RemoteAttempt { attempt, asked, inquiries, .. }) in old {
            let patience = timing::INQUIRY * (1 << *inquiries);
            if lane.peers.should_resend(lane.turn, attempt.owner, *asked, patience) {
                lane.turn.counters.inquiries += 1;
                *inquiries = (*inquiries + 1).min(INQUIRY_DOUBLINGS);
                let (serial, identity) =
                    (attempt.serial, self.ledger.prepared(prepare).body.identity());
                let inquiry = LedgerMessage::Inquire { serial, participant, identity };
                *asked = lane.peers.ask_leader(lane.turn, attempt.owner, inquiry);
            }
        }
    }
}
