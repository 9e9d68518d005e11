//! The part that a group plays in other groups' attempts, its *remote attempts*.
//!
//! A participant never decides. Once it has proposed a Prepare it keeps the claim until the
//! owner's group tells it the result, and it asks if that takes long. A remote attempt that rides gets
//! its vote only once the credits that it spends are committed.

use meridian_links::Sent;
use meridian_model::{Endpoint, Few, Invalid, Leg, Reason};
use meridian_protocol::ports::Book;
use meridian_protocol::terms::may_have_gone_back;
use meridian_protocol::timing;
use meridian_protocol::wire::{AttemptId, LedgerMessage, Prepare, Trace, Vote, digest};
use meridian_time::{Monotonic, Span, Timestamp};

use super::escrow::{Age, ClaimRequest, Claimant, EscrowVerdict, Place, Waiter};
use super::{AfterCommit, Leader, Leadership, LookupError, RareAfterCommit};
use crate::ledger::{DependencyState, Posting, PrepareNumber, Prepared, Record, VoteState};

/// An owner that says nothing is waiting for a third group, which more asking does not hurry.
const INQUIRY_DOUBLINGS: u8 = 2;
/// How many more times than another a harmless remote attempt is let off wait-die. That outlasts a drain.
const HARMLESS_PATIENCE: u8 = 6;
const POSTED_LATE: &str =
    "posted a committed transfer late, as it was prepared twice: run `meridian audit --transfers`";
const LEFT_OUT: &str =
    "left out a committed transfer that spends a lost one: run `meridian audit --transfers`";

pub struct RemoteAttempt {
    /// Who waits for our vote.
    coordinator: Option<Endpoint>,
    /// The [`Trace::digest`] of a successor that has asked.
    asked_about: Option<u64>,
    stage: Stage,
    pub place: Place,
}

enum Stage {
    Parked(Box<(Prepare, Few<Posting>)>),
    Fencing,
    /// The result may come first: an abort, or a commit on the vote of one of our followers.
    Proposed {
        prepare: PrepareNumber,
        result: Option<Option<Timestamp>>,
    },
    Prepared {
        prepare: PrepareNumber,
        asked: Option<Sent>,
        inquiries: u8,
        /// An earlier leader may have voted for a rider whose credits we have yet to hear of.
        committed: Option<Timestamp>,
    },
}

impl RemoteAttempt {
    fn new(coordinator: Option<Endpoint>, stage: Stage) -> Self {
        Self { coordinator, asked_about: None, stage, place: Place::default() }
    }

    pub fn inherited(prepare: PrepareNumber) -> Self {
        Self::new(None, Stage::Prepared { prepare, asked: None, inquiries: 0, committed: None })
    }

    #[inline]
    pub fn prepare(&self) -> Option<PrepareNumber> {
        match self.stage {
            Stage::Proposed { prepare, .. } | Stage::Prepared { prepare, .. } => Some(prepare),
            Stage::Parked(_) | Stage::Fencing => None,
        }
    }

    pub fn coordinator(&self) -> Option<Endpoint> {
        self.coordinator
    }
}

fn claim_request<'a>(prepare: &Prepare, postings: &'a [Posting]) -> ClaimRequest<'a> {
    let age = Age::new(prepare.since, prepare.identity);
    ClaimRequest {
        postings,
        age,
        stamp: prepare.stamp,
        may_ride: prepare.may_ride,
        is_backed: prepare.is_backed || prepare.is_funded || prepare.is_trial,
        is_watched: !prepare.is_careful,
    }
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn vote(&mut self, to: Endpoint, attempt: AttemptId, vote: Vote) {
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

    /// The vote for a Prepare that is committed.
    fn prepared_vote(&self, attempt: AttemptId, stamp: Timestamp, asked: Option<u64>) -> Vote {
        let Some(asked) = asked else { return Vote::Prepared(stamp) };
        // One that is no longer open was ended by the owner's log, so its Begin is the one in that log.
        match self.leadership.remote_attempts.get(&attempt).map(|remote| &remote.stage) {
            Some(&Stage::Prepared { prepare, .. } | &Stage::Proposed { prepare, .. })
                if !self.matches_trace(prepare, asked) =>
            {
                Vote::Fenced
            }
            _ => Vote::Upheld(stamp),
        }
    }

    /// Repeats the durable vote if there is one. Returns whether the attempt is new to the log.
    fn is_unseen(&mut self, from: Endpoint, attempt: AttemptId, asked: Option<u64>) -> bool {
        match self.ledger.state.participant_votes.recall(attempt) {
            VoteState::Unseen => return true,
            VoteState::Past => {
                self.lane.turn.counters.late_prepares += 1;
                let term = self.ledger.state.participant_votes.watermark(attempt.owner).term;
                if may_have_gone_back(attempt.serial.term, term) {
                    self.vote(from, attempt, Vote::Outdated(term));
                }
            }
            VoteState::Riding => {
                self.leadership
                    .remote_attempts
                    .entry(attempt)
                    .and_modify(|it| it.coordinator = Some(from));
            }
            VoteState::Fenced => self.vote(from, attempt, Vote::Fenced),
            VoteState::Prepared(stamp) => {
                self.lane.turn.counters.repeated_prepares += 1;
                self.vote(from, attempt, self.prepared_vote(attempt, stamp, asked));
            }
        }
        false
    }

    pub(super) fn prepare(&mut self, from: Endpoint, prepare: &Prepare) {
        let attempt = prepare.attempt;
        if !self.is_unseen(from, attempt, None)
            || self.leadership.remote_attempts.contains_key(&attempt)
        {
            return;
        }
        if self.is_full_for_remote_attempts() {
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
            Ok(ref postings) if prepare.is_careful && prepare.term != self.leadership.term => self
                .schedule_remote(from, &Prepare { may_ride: false, ..prepare.clone() }, postings),
            Ok(ref postings) => self.schedule_remote(from, prepare, postings),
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
    fn witnessed_stamp(&self, from: Endpoint, prepare: &Prepare) -> Option<Timestamp> {
        if !prepare.needs_clock {
            return Some(prepare.stamp);
        }
        self.lane
            .order
            .second_stamp(self.lane.turn, prepare.stamp)
            .filter(|_| self.lane.turn.is_other_machine(from.node))
    }

    /// A Prepare cannot be taken back, and blocks its wallets' reads for several of its owner's round trips.
    /// So one slow owner would set the pace for all who read a popular wallet.
    #[inline]
    fn would_hold_up_reads(&self, owner: Endpoint, postings: &[Posting]) -> bool {
        self.lane.peers.is_laggard(self.lane.turn, owner, self.lane.disk_wait)
            && postings.iter().any(|it| self.leadership.reads.wait_for(it.slot))
    }

    fn schedule_remote(&mut self, from: Endpoint, prepare: &Prepare, postings: &[Posting]) {
        let Prepare { attempt, watermark, identity, since, is_funded, depth, is_careful, .. } =
            *prepare;
        if self.has_too_much_unfinished(2) || self.would_hold_up_reads(from, postings) {
            return self.vote(from, attempt, Vote::Busy);
        }
        let claim_request = claim_request(prepare, postings);
        let Some(stamp) = self.witnessed_stamp(from, prepare) else {
            self.lane.turn.counters.hasty_refused += 1;
            return self.vote(from, attempt, Vote::Busy);
        };
        let stamp = self.leadership.stamp_above_floor(stamp);
        let coordinator = Some(from);
        match self.rule(claim_request) {
            EscrowVerdict::Claim | EscrowVerdict::Ride if prepare.is_trial => {
                self.vote(
                    from,
                    attempt,
                    Vote::Claimed { since, depth, term: self.leadership.term },
                );
            }
            EscrowVerdict::Unbacked => self.vote(from, attempt, Vote::Unbacked),
            ruling @ (EscrowVerdict::Claim | EscrowVerdict::Ride) => {
                self.leadership.batch.prepare(
                    attempt,
                    watermark,
                    stamp,
                    postings,
                    identity,
                    prepare.plan.as_deref(),
                );
                let prepare = self.leadership.await_prepare(stamp, AfterCommit::Prepared(attempt));
                let mut claimant =
                    Claimant { prepare, stamp, age: claim_request.age, is_funded, depth };
                let place = self.claim(postings, &mut claimant, ruling);
                let stage = Stage::Proposed { prepare, result: None };
                self.leadership.remote_attempts.insert(
                    attempt,
                    RemoteAttempt { coordinator, asked_about: None, stage, place },
                );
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
                let stage =
                    Stage::Parked(Box::new((prepare.clone(), postings.iter().copied().collect())));
                self.leadership
                    .remote_attempts
                    .insert(attempt, RemoteAttempt::new(coordinator, stage));
            }
            EscrowVerdict::Wait | EscrowVerdict::Yield => self.vote(from, attempt, Vote::Contended),
            EscrowVerdict::Decline(slot) => {
                let wallet = self.ledger.book.account(slot).wallet;
                self.vote_as_of(
                    stamp,
                    from,
                    attempt,
                    Vote::Declined { wallet, at: stamp, reason: Reason::Funds },
                );
            }
            EscrowVerdict::DeclineAt(slot, at) => {
                self.lane.turn.counters.past_declines += 1;
                let wallet = self.ledger.book.account(slot).wallet;
                self.vote_as_of(
                    at,
                    from,
                    attempt,
                    Vote::Declined { wallet, at, reason: Reason::Funds },
                );
            }
            EscrowVerdict::Forbidden(wallet, reason) => {
                self.vote_as_of(stamp, from, attempt, Vote::Declined { wallet, at: stamp, reason });
            }
            EscrowVerdict::Overflow(slot) => {
                let wallet = self.ledger.book.account(slot).wallet;
                self.vote_as_of(stamp, from, attempt, Vote::Invalid(Invalid::Overflow { wallet }));
            }
        }
    }

    pub(super) fn retry_remote(&mut self, attempt: AttemptId) {
        if let Stage::Parked(parked) = &self.leadership.remote_attempts[&attempt].stage
            && self.rule(claim_request(&parked.0, &parked.1)) != EscrowVerdict::Wait
            && let Some((from, prepare, postings)) = self.unpark_remote(attempt)
        {
            self.schedule_remote(from, &prepare, &postings);
        }
    }

    pub(super) fn evict_remote(&mut self, attempt: AttemptId) {
        let (from, ..) =
            self.unpark_remote(attempt).expect("only parked remote attempts are queued");
        self.vote(from, attempt, Vote::Contended);
    }

    /// A careful remote attempt has claimed little elsewhere, so it is seldom part of a deadlock, and is
    /// held to wait-die only once it has waited for a round or two.
    pub(super) fn apply_deferred_wait_die(&mut self) {
        let now = self.lane.turn.now;
        while let Some((_, attempt, more)) =
            self.leadership.patient.pop_front_if(|first| first.0 <= now)
        {
            let stage = self.leadership.remote_attempts.get(&attempt).map(|remote| &remote.stage);
            let Some(Stage::Parked(parked)) = stage else { continue };
            if more > 0 || self.leadership.escrow.may_park(claim_request(&parked.0, &parked.1)) {
                self.defer_wait_die(attempt, more.saturating_sub(1));
            } else {
                self.lane.turn.counters.patience_lost += 1;
                self.evict_remote(attempt);
            }
        }
    }

    fn defer_wait_die(&mut self, attempt: AttemptId, more: u8) {
        let patience = Span::from_nanos(self.lane.turn.profile.starving.as_nanos() / 2);
        self.leadership.patient.push_back((self.lane.turn.now + patience, attempt, more));
    }

    /// Does nothing to a remote attempt that is not parked.
    pub(super) fn unpark_remote(
        &mut self,
        attempt: AttemptId,
    ) -> Option<(Endpoint, Prepare, Few<Posting>)> {
        self.leadership
            .remote_attempts
            .get(&attempt)
            .filter(|it| matches!(it.stage, Stage::Parked(_)))?;
        let Some(RemoteAttempt { coordinator: Some(from), stage: Stage::Parked(parked), .. }) =
            self.leadership.remote_attempts.remove(&attempt)
        else {
            unreachable!("a parked remote attempt has a coordinator");
        };
        let (mut prepare, postings) = *parked;
        let age = Age::new(prepare.since, prepare.identity);
        // Its credits are yet to be sent, and must pass younger drains as an owner's would.
        if prepare.is_careful {
            prepare.since = self.inherited_age(&postings, prepare.since);
        }
        self.leadership.escrow.unpark(&postings, age, Waiter::RemoteAttempt(attempt));
        Some((from, prepare, postings))
    }

    pub(super) fn prepared(&mut self, attempt: AttemptId) {
        let remote = self
            .leadership
            .remote_attempts
            .get_mut(&attempt)
            .expect("a remote attempt stays until it is resolved");
        let Stage::Proposed { prepare, result } = remote.stage else {
            unreachable!("a remote attempt is proposed once");
        };
        let stamp = self.ledger.prepared(prepare).stamp;
        let asked = Some(self.lane.peers.sent_now(self.lane.turn, attempt.owner));
        remote.stage = Stage::Prepared { prepare, asked, inquiries: 0, committed: None };
        if let Some(committed) = result {
            self.lane.turn.counters.results_ahead += u64::from(committed.is_some());
            self.resolve(attempt, committed);
        } else if self.ledger.state.rides.dependency_state(prepare)
            != DependencyState::Covered(Timestamp::ZERO)
        {
            self.give_vote(attempt);
        } else if let Some(to) = remote.coordinator.take() {
            let asked = remote.asked_about;
            self.vote(to, attempt, self.prepared_vote(attempt, stamp, asked));
        }
    }

    /// For a rider, if its credits are decided.
    pub(super) fn give_vote(&mut self, attempt: AttemptId) {
        let Some(remote) = self.leadership.remote_attempts.get_mut(&attempt) else { return };
        if let Stage::Prepared { committed: committed @ Some(_), .. } = remote.stage {
            return self.resolve(attempt, committed);
        }
        let stamp = match self.ledger.state.participant_votes.recall(attempt) {
            VoteState::Prepared(stamp) => Some(stamp),
            VoteState::Fenced => None,
            VoteState::Riding | VoteState::Past | VoteState::Unseen => return,
        };
        if let Some(to) = remote.coordinator.take() {
            let asked = remote.asked_about;
            let vote = stamp.map_or(Vote::Fenced, |it| self.prepared_vote(attempt, it, asked));
            self.vote(to, attempt, vote);
        }
    }

    pub(super) fn fence(&mut self, from: Endpoint, attempt: AttemptId, trace: Trace) {
        // If we have missed its Abort, our vote still stands, though a later attempt has been posted.
        let needs_history = match self.ledger.state.participant_votes.recall(attempt) {
            VoteState::Past => true,
            VoteState::Prepared(_) | VoteState::Riding => trace.may_have_ended,
            VoteState::Unseen | VoteState::Fenced => false,
        };
        if needs_history {
            return self.recall(from, attempt, trace);
        }
        self.leadership
            .remote_attempts
            .entry(attempt)
            .and_modify(|it| it.asked_about = Some(trace.digest));
        if !self.is_unseen(from, attempt, Some(trace.digest)) {
            return;
        }
        self.unpark_remote(attempt);
        if let Some(remote) = self.leadership.remote_attempts.get_mut(&attempt) {
            remote.coordinator = Some(from);
        } else {
            self.lane.turn.counters.fences += 1;
            self.leadership
                .remote_attempts
                .insert(attempt, RemoteAttempt::new(Some(from), Stage::Fencing));
            self.leadership.log_then(&Record::Fence { attempt }, RareAfterCommit::Fenced(attempt));
        }
    }

    pub(super) fn fenced(&mut self, attempt: AttemptId) {
        if let Some(to) =
            self.leadership.remote_attempts.remove(&attempt).and_then(|remote| remote.coordinator)
        {
            self.vote(to, attempt, Vote::Fenced);
        }
    }

    pub(super) fn resolve(&mut self, attempt: AttemptId, committed: Option<Timestamp>) {
        let Some(remote) = self.leadership.remote_attempts.get_mut(&attempt) else { return };
        match &mut remote.stage {
            Stage::Prepared { prepare, committed: kept, .. }
                if committed.is_some()
                    && self.ledger.state.rides.dependency_state(*prepare)
                        == DependencyState::Waiting =>
            {
                *kept = committed
            }
            &mut Stage::Prepared { prepare, .. } => {
                let place = remote.place;
                self.leadership.remote_attempts.remove(&attempt);
                let committed = committed.and_then(|at| self.posting_time(prepare, at));
                match committed {
                    Some(timestamp) => self.post(prepare, timestamp),
                    None => {
                        self.leadership.log(&Record::Abort { prepare });
                        self.leadership.batch_awaited |=
                            self.ledger.state.rides.first_rider(prepare).is_some();
                    }
                }
                let prepared = self.ledger.prepared(prepare);
                let Leadership { escrow, reads, .. } = &mut *self.leadership;
                prepared.body.for_each_posting(|posting| {
                    escrow.release(&[posting], prepared.stamp, place, committed);
                    reads.mark_wallet_dirty(posting.slot);
                });
                self.leadership.reads_dirty = true;
            }
            Stage::Proposed { result, .. } => *result = Some(committed),
            // A commit of what we have not even proposed means that we no longer lead.
            _ if committed.is_some() => {}
            Stage::Parked(_) => drop(self.unpark_remote(attempt)),
            Stage::Fencing => {}
        }
    }

    /// When to post a remote attempt that its owner has committed `at`. That is `at`, unless a write-off has
    /// made a group forget what it had said. If we prepared it a second time, it lands at the new stamp.
    /// If a credit that it spends was lost, its legs here are left out, since they would overdraw.
    #[inline]
    fn posting_time(&mut self, prepare: PrepareNumber, at: Timestamp) -> Option<Timestamp> {
        let earliest = self.ledger.earliest_commit(prepare);
        let (counter, what) = match earliest {
            Some(earliest) if earliest <= at => return Some(at),
            Some(_) => (&mut self.lane.turn.counters.legs_posted_late, POSTED_LATE),
            None => (&mut self.lane.turn.counters.legs_left_out, LEFT_OUT),
        };
        *counter += 1;
        self.spoil_sums();
        self.lane.turn.note(self.ledger.group, self.leadership.term, what);
        earliest
    }

    /// A hot group has tens of thousands, and nearly all are too young to ask after. Those that came
    /// before a given moment are a prefix of the open Prepares.
    pub(super) fn sweep_remote_attempts(&mut self) {
        let (participant, prepared) = (self.group(), &self.ledger.state.prepared);
        let Leadership { remote_attempts, aging, .. } = &mut *self.leadership;
        let old_below = aging.old_below(self.lane.turn.now, prepared.next_number());
        let old = prepared.iter().take_while(|&(number, _)| number < old_below);
        for (_, Prepared { attempt, body, .. }) in old {
            let Some(Stage::Prepared { asked, inquiries, .. }) =
                remote_attempts.get_mut(attempt).map(|remote| &mut remote.stage)
            else {
                continue;
            };
            if self.lane.peers.should_resend(
                self.lane.turn,
                attempt.owner,
                *asked,
                timing::INQUIRY * (1 << *inquiries),
            ) {
                self.lane.turn.counters.inquiries += 1;
                *inquiries = (*inquiries + 1).min(INQUIRY_DOUBLINGS);
                let (serial, identity) = (attempt.serial, body.identity());
                let inquiry = LedgerMessage::Inquire { serial, participant, identity };
                *asked = self.lane.peers.ask_leader(self.lane.turn, attempt.owner, inquiry);
            }
        }
    }
}

/// Which Prepares have been in the ledger for [`timing::YOUNG`], or up to twice that.
pub struct Aging {
    old_below: PrepareNumber,
    /// The number of the next Prepare, a while ago.
    mark: (Monotonic, PrepareNumber),
}

impl Aging {
    /// All that a tenure inherits is old.
    pub fn new(now: Monotonic, next: PrepareNumber) -> Self {
        Self { old_below: next, mark: (now, next) }
    }

    fn old_below(&mut self, now: Monotonic, next: PrepareNumber) -> PrepareNumber {
        if now - self.mark.0 >= timing::YOUNG {
            self.old_below = std::mem::replace(&mut self.mark, (now, next)).1;
        }
        self.old_below
    }
}
