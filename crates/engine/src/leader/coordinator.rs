//! One-round commit, as run by the leader of the owner's group.
//!
//! **An attempt is committed when every Prepare is committed in its log and the owner's log commits
//! no Abort.** Its timestamp is the highest stamp. So the client can be answered after one round of
//! replication, and a successor can work out the same result by asking the participants.
//!
//! Two rules keep the two from disagreeing. An Abort has no effect until it is committed, and its
//! proposer never commits that attempt. A successor aborts only on a participant's durable word
//! that it will never prepare.

use meridian_model::{
    Admission, Currency, Endpoint, Few, GroupId, Identity, Invalid, Outcome, Transfer, Verdict,
};
use meridian_time::{Monotonic, Timestamp};

use super::holds::{Age, Place, Ruling, Waiter};
use super::{Leader, Rare, Then, Unfit};
use crate::lane::{Caller, Lane, Passenger, Sent};
use crate::ledger::{Posting, PrepareNumber, Record};
use crate::ports::{Book, Decision, Serial};
use crate::timing;
use crate::wire::{Answer, AttemptId, LedgerMessage, Prepare, Vote};

/// Further requests for an identity that is under way are told to come back.
const JOINERS_MAX: usize = 16;
/// A transfer that loses to an older one is tried again here. After this many losses it goes
/// back to its front, which knows whether anyone still waits for it.
const LOSSES_MAX: u8 = 16;

/// A transfer that is parked or being attempted. There is one at a time for an identity.
pub struct Underway {
    /// None if an earlier tenure began it.
    caller: Option<Caller>,
    stamp: Timestamp,
    /// The stamp of the first request for this identity, which gives it its age.
    since: Timestamp,
    losses: u8,
    transfer: Transfer,
    currency: Option<Currency>,
    postings: Few<Posting>,
    place: Place,
    /// Later requests with this identity. Their content is judged only against a final outcome.
    joiners: Vec<(Caller, Timestamp, Transfer)>,
}

impl Underway {
    pub fn is_inherited(&self) -> bool {
        self.caller.is_none()
    }

    fn rejection(&self, serial: Serial, why: Invalid) -> Record {
        let caller = self.caller.expect("only the tenure that began a transfer finds it invalid");
        Record::Reject { serial, stamp: self.stamp, call: caller.call, why }
    }

    pub fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        let callers = self.caller.iter().chain(self.joiners.iter().map(|joiner| &joiner.0));
        callers.map(|caller| caller.front)
    }
}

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
    ending: Option<Ending>,
}

struct Participant {
    group: GroupId,
    sent: Option<Sent>,
    prepared: bool,
}

#[derive(Clone, Copy)]
enum Ending {
    /// Waiting for commit-wait with its locks held.
    Committed,
    Retry,
    Lost,
    Declined(Outcome),
    Invalid(Invalid),
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn transfer(&mut self, caller: Caller, stamp: Timestamp, transfer: Transfer) {
        let identity = transfer.identity;
        if let Some(underway) = self.tenure.transfers.get_mut(&identity) {
            if underway.caller == Some(caller) || underway.joiners.iter().any(|j| j.0 == caller) {
                return;
            } else if underway.joiners.len() >= JOINERS_MAX {
                return self.answer(caller, stamp, Answer::Again);
            }
            self.lane.counters.joins += 1;
            return underway.joiners.push((caller, stamp, transfer));
        }
        if let Some(decision) = self.ledger.book.decision(identity) {
            self.lane.counters.replays += 1;
            let same = decision.transfer == transfer;
            let answer = if same { Answer::Outcome(decision.outcome) } else { Answer::Conflict };
            return self.answer(caller, decision.outcome.timestamp, answer);
        }
        if let Some(answer) = self.ledger.state.rejections.recall(stamp, caller.call) {
            self.lane.counters.rejections_repeated += 1;
            return self.answer(caller, stamp, answer);
        }
        if self.is_full() {
            return self.answer(caller, stamp, Answer::Again);
        }
        let (sharding, group) = (self.lane.config.topology.sharding, self.group());
        let own_legs = transfer.legs.iter().filter(|leg| sharding.group_of(leg.wallet) == group);
        let mut currency = transfer.currency;
        match self.look_up(own_legs, stamp, &mut currency) {
            Ok(postings) => {
                let (caller, joiners) = (Some(caller), vec![]);
                let since = self.tenure.seniority.since(identity, stamp);
                self.admit(Box::new(Underway {
                    caller,
                    stamp,
                    since,
                    losses: 0,
                    transfer,
                    currency,
                    postings,
                    place: Place::default(),
                    joiners,
                }));
            }
            Err(Unfit::NotYet) => self.answer(caller, stamp, Answer::Again),
            // Committing the stamp proves that no newer leader has opened the wallet.
            Err(Unfit::Invalid(why)) => {
                let then = Rare::Answer(caller, stamp, Answer::Invalid(why));
                self.tenure.log_then(&Record::Close(stamp), then);
            }
        }
    }

    pub(super) fn retry_own(&mut self, identity: Identity, age: Age) {
        let postings = &self.tenure.transfers[&identity].postings;
        if self.rule(postings, age) != Ruling::Wait {
            let mut underway = self.tenure.transfers.remove(&identity).expect("it was parked");
            underway.since = self.tenure.holds.lend_age(&underway.postings, underway.since);
            self.tenure.holds.unpark(&underway.postings, age, Waiter::Own(identity));
            self.admit(underway);
        }
    }

    fn admit(&mut self, mut underway: Box<Underway>) {
        let identity = underway.transfer.identity;
        let age = Age::new(underway.since, identity);
        let stamp = self.tenure.stamp_above_floor(underway.stamp);
        match self.rule(&underway.postings, age) {
            Ruling::Admit => {
                let participants = self.participants(&underway.transfer);
                // An attempt that cannot finish would only block readers of its other wallets.
                if participants.iter().any(|other| self.lane.route(other.group).is_none()) {
                    return self.reply(underway, stamp, Answer::Again);
                }
                underway.place = self.tenure.holds.claim(&underway.postings, stamp, age);
                self.begin(&underway, stamp, participants);
            }
            Ruling::Wait => {
                self.lane.counters.debits_parked += 1;
                self.tenure.holds.park(
                    &underway.postings,
                    age,
                    Waiter::Own(identity),
                    self.lane.now,
                );
            }
            Ruling::Yield => {
                self.lane.counters.credits_yielded += 1;
                return self.step_aside(underway);
            }
            Ruling::Decline(slot) => {
                let verdict = Verdict::Declined { wallet: self.ledger.book.account(slot).wallet };
                let outcome = Outcome { verdict, timestamp: stamp };
                let (transfer, attempt) = (underway.transfer.clone(), self.next_serial());
                let record = Record::Decline(Decision { transfer, outcome, attempt });
                self.tenure.log_then(&record, Rare::Declined(identity));
            }
            Ruling::Overflow(slot) => {
                let wallet = self.ledger.book.account(slot).wallet;
                let why = Invalid::Overflow { wallet };
                let record = underway.rejection(self.next_serial(), why);
                self.tenure.log_then(&record, Rare::Rejected(identity, why));
            }
        }
        self.tenure.transfers.insert(identity, underway);
    }

    fn next_serial(&mut self) -> Serial {
        self.tenure.next_sequence += 1;
        Serial { term: self.tenure.term, sequence: self.tenure.next_sequence - 1 }
    }

    fn participants(&self, transfer: &Transfer) -> Few<Participant> {
        let sharding = self.lane.config.topology.sharding;
        let groups = transfer.legs.iter().map(|leg| sharding.group_of(leg.wallet));
        let mut groups: Few<GroupId> = groups.filter(|&group| group != self.group()).collect();
        groups.sort_unstable();
        groups.dedup();
        groups.iter().map(|&group| Participant { group, sent: None, prepared: false }).collect()
    }

    fn begin(&mut self, underway: &Underway, stamp: Timestamp, participants: Few<Participant>) {
        let serial = self.next_serial();
        let identity = underway.transfer.identity;
        self.tenure.batch.begin(serial, stamp, &underway.postings, &underway.transfer);
        let prepare = self.tenure.await_prepare(stamp, Then::Begun(serial));
        let mut attempt = Attempt::new(prepare, identity, stamp, participants, self.lane.now);
        let (id, watermark) = (self.ledger.own(serial), self.tenure.watermark);
        for participant in attempt.participants.iter_mut() {
            participant.sent = send_prepare(self.lane, underway, id, watermark, participant.group);
        }
        self.tenure.attempts.insert(serial, attempt);
    }

    pub(super) fn inherit_attempt(&mut self, prepare: PrepareNumber) {
        self.lane.counters.attempts_inherited += 1;
        let prepared = self.ledger.prepared(prepare);
        let serial = prepared.attempt.serial;
        let transfer = prepared.body.transfer();
        let (identity, stamp, postings) =
            (transfer.identity, prepared.stamp, prepared.body.postings());
        let mut attempt =
            Attempt::new(prepare, identity, stamp, self.participants(&transfer), self.lane.now);
        attempt.inherited = true;
        self.tenure.attempts.insert(serial, attempt);
        let underway = Underway {
            caller: None,
            stamp,
            since: stamp,
            losses: 0,
            transfer,
            currency: None,
            postings,
            place: Place::default(),
            joiners: vec![],
        };
        let other = self.tenure.transfers.insert(identity, Box::new(underway));
        assert!(other.is_none(), "P5: two attempts are open for {identity:?}");
        self.begun(serial);
    }

    pub(super) fn begun(&mut self, serial: Serial) {
        let attempt = self.tenure.attempts.get_mut(&serial).expect("nothing ends before its Begin");
        attempt.begun = true;
        let body = &self.ledger.prepared(attempt.prepare).body;
        body.for_each_posting(|posting| self.ledger.book.prefetch(posting.slot));
        if attempt.is_committed() {
            self.committed(serial);
        }
    }

    pub(super) fn count(&mut self, serial: Serial, participant: GroupId, vote: Vote) {
        let Some(attempt) = self.tenure.attempts.get_mut(&serial) else { return };
        let Ok(at) = attempt.participants.binary_search_by_key(&participant, |p| p.group) else {
            return;
        };
        if attempt.ending.is_some() || attempt.participants[at].prepared {
            return;
        }
        match vote {
            Vote::Prepared(stamp) => {
                attempt.participants[at].prepared = true;
                attempt.votes_missing -= 1;
                attempt.timestamp = attempt.timestamp.max(stamp);
                if attempt.is_committed() {
                    self.committed(serial);
                }
            }
            Vote::Fenced => self.abort(serial, Ending::Retry),
            _ if attempt.inherited => {}
            Vote::Busy => {
                self.lane.counters.busy_votes += 1;
                self.abort(serial, Ending::Retry);
            }
            Vote::Contended => {
                self.lane.counters.contended_votes += 1;
                self.abort(serial, Ending::Lost);
            }
            Vote::Declined { wallet, at } => {
                self.lane.counters.remote_declines += 1;
                let outcome = Outcome { verdict: Verdict::Declined { wallet }, timestamp: at };
                self.abort(serial, Ending::Declined(outcome));
            }
            Vote::Invalid(why) => self.abort(serial, Ending::Invalid(why)),
        }
    }

    fn committed(&mut self, serial: Serial) {
        if self.lane.config.admission == Admission::Escrow {
            return self.commit(serial);
        }
        let attempt = self.tenure.attempts.get_mut(&serial).expect("it has just committed");
        attempt.ending = Some(Ending::Committed);
        self.lane.gate.hold(attempt.timestamp, Passenger::Unlock(self.ledger.group, serial));
    }

    /// Commit-wait is over for an attempt that held its locks through it.
    pub fn unlock(&mut self, serial: Serial) {
        let ending = self.tenure.attempts.get(&serial).and_then(|attempt| attempt.ending);
        if matches!(ending, Some(Ending::Committed)) {
            self.commit(serial);
        }
    }

    fn commit(&mut self, serial: Serial) {
        let attempt = self.tenure.attempts.remove(&serial).expect("it has just committed");
        let (id, timestamp) = (self.ledger.own(serial), attempt.timestamp);
        self.lane.counters.inherited_commits += u64::from(attempt.inherited);
        self.post(attempt.prepare, timestamp);
        let underway = self.release(id, &attempt, Some(timestamp));
        self.reply(
            underway,
            timestamp,
            Answer::Outcome(Outcome { verdict: Verdict::Confirmed, timestamp }),
        );
    }

    fn abort(&mut self, serial: Serial, ending: Ending) {
        let attempt = self.tenure.attempts.get_mut(&serial).expect("it is open");
        attempt.ending = Some(ending);
        let underway = &self.tenure.transfers[&attempt.identity];
        let verdict = match ending {
            Ending::Declined(outcome) => {
                let transfer = underway.transfer.clone();
                Some(Record::Decline(Decision { transfer, outcome, attempt: serial }))
            }
            Ending::Invalid(why) => Some(underway.rejection(serial, why)),
            Ending::Retry | Ending::Lost | Ending::Committed => None,
        };
        // Both go in one entry, so they commit together.
        let abort = Record::Abort { prepare: attempt.prepare };
        self.tenure.log_then(&abort, Rare::Aborted(serial));
        verdict.inspect(|record| self.tenure.log(record));
    }

    pub(super) fn aborted(&mut self, serial: Serial) {
        let attempt =
            self.tenure.attempts.remove(&serial).expect("it stays until its Abort commits");
        self.lane.counters.inherited_aborts += u64::from(attempt.inherited);
        let underway = self.release(self.ledger.own(serial), &attempt, None);
        let (after, answer) = match attempt.ending {
            Some(Ending::Declined(outcome)) => (outcome.timestamp, Answer::Outcome(outcome)),
            Some(Ending::Invalid(why)) => (attempt.stamp, Answer::Invalid(why)),
            Some(Ending::Lost) => return self.step_aside(underway),
            _ => (attempt.stamp, Answer::Again),
        };
        self.reply(underway, after, answer);
    }

    /// Waits for a round of replication with nothing claimed. If it took its money back at once,
    /// those queued behind it would starve, and drain this wallet too.
    fn step_aside(&mut self, underway: Box<Underway>) {
        let identity = underway.transfer.identity;
        self.tenure.log_then(&Record::Close(underway.stamp), Rare::SteppedAside(identity));
        self.tenure.transfers.insert(identity, underway);
    }

    pub(super) fn try_again(&mut self, identity: Identity) {
        let mut underway = self.tenure.transfers.remove(&identity).expect("it stepped aside");
        underway.losses += 1;
        underway.since = self.tenure.holds.lend_age(&underway.postings, underway.since);
        if underway.losses > LOSSES_MAX || self.lane.clock.is_err() || self.is_full() {
            let stamp = underway.stamp;
            return self.reply(underway, stamp, Answer::Again);
        }
        self.admit(underway);
    }

    pub(super) fn declined(&mut self, identity: Identity) {
        let underway =
            self.tenure.transfers.remove(&identity).expect("it stays until it is decided");
        let outcome = self.ledger.book.decision(identity).expect("it was just applied").outcome;
        self.reply(underway, outcome.timestamp, Answer::Outcome(outcome));
    }

    pub(super) fn rejected(&mut self, identity: Identity, why: Invalid) {
        let underway = self.tenure.transfers.remove(&identity).expect("it stays until then");
        let stamp = underway.stamp;
        self.reply(underway, stamp, Answer::Invalid(why));
    }

    /// Frees the attempt's claims, here and at its participants. One that misses this will ask.
    fn release(
        &mut self,
        id: AttemptId,
        attempt: &Attempt,
        committed: Option<Timestamp>,
    ) -> Box<Underway> {
        let underway = self.tenure.transfers.remove(&attempt.identity).expect("it has an attempt");
        self.tenure.holds.release(&underway.postings, attempt.stamp, underway.place);
        self.tenure.reads_stirred = true;
        for &Participant { group, .. } in attempt.participants.iter() {
            if let Some(leader) = self.lane.route(group) {
                self.lane.tell(leader, group, LedgerMessage::Resolve { attempt: id, committed });
            }
        }
        underway
    }

    /// Answers the first caller. Each joiner starts afresh: it finds the outcome, or makes its own try.
    fn reply(&mut self, underway: Box<Underway>, after: Timestamp, answer: Answer) {
        if matches!(answer, Answer::Again) {
            self.tenure.seniority.keep(underway.transfer.identity, underway.since, self.lane.now);
        }
        if let Some(caller) = underway.caller {
            self.answer(caller, after, answer);
        }
        for (caller, stamp, transfer) in underway.joiners {
            self.transfer(caller, stamp, transfer);
        }
    }

    pub(super) fn inquired(
        &mut self,
        from: Endpoint,
        serial: Serial,
        participant: GroupId,
        identity: Identity,
    ) {
        // Of a later term's attempt, knowing nothing proves nothing.
        if serial.term > self.tenure.term {
            return self.tell_not_leading(from, None);
        }
        self.lane.routes.learn(participant, from);
        if self.tenure.attempts.contains_key(&serial) {
            return;
        }
        let decision = self.ledger.book.decision(identity);
        let committed = decision
            .filter(|decision| {
                decision.attempt == serial && decision.outcome.verdict == Verdict::Confirmed
            })
            .map(|decision| decision.outcome.timestamp);
        self.lane.counters.inquiry_commits += u64::from(committed.is_some());
        self.lane.counters.inquiry_aborts += u64::from(committed.is_none());
        let attempt = self.ledger.own(serial);
        self.lane.tell(from, participant, LedgerMessage::Resolve { attempt, committed });
    }

    pub(super) fn sweep_attempts(&mut self) {
        let mut timed_out = vec![];
        let open = self.tenure.attempts.iter_mut().filter(|(_, attempt)| attempt.ending.is_none());
        for (&serial, attempt) in open {
            let id = self.ledger.own(serial);
            let mut stranded = false;
            for Participant { group, sent, .. } in
                attempt.participants.iter_mut().filter(|p| !p.prepared)
            {
                if !self.lane.should_resend(*group, *sent, timing::RESEND) {
                    stranded |= self.lane.routes.leader(*group).is_none();
                } else if attempt.inherited {
                    *sent = self.lane.ask_leader(*group, LedgerMessage::Fence { attempt: id });
                } else {
                    let underway = &self.tenure.transfers[&attempt.identity];
                    *sent = send_prepare(self.lane, underway, id, self.tenure.watermark, *group);
                }
            }
            let patience = if stranded { timing::ATTEMPT_STRANDED } else { timing::ATTEMPT };
            // Only its opener may time an attempt out: for all a successor knows, it was confirmed.
            if !attempt.inherited && self.lane.now - attempt.opened_at > patience {
                timed_out.push(serial);
            }
        }
        for serial in timed_out {
            self.lane.counters.attempts_timed_out += 1;
            self.abort(serial, Ending::Retry);
        }
    }
}

impl Attempt {
    fn new(
        prepare: PrepareNumber,
        identity: Identity,
        stamp: Timestamp,
        participants: Few<Participant>,
        now: Monotonic,
    ) -> Box<Self> {
        Box::new(Self {
            prepare,
            identity,
            stamp,
            timestamp: stamp,
            opened_at: now,
            inherited: false,
            begun: false,
            votes_missing: participants.len(),
            participants,
            ending: None,
        })
    }

    fn is_committed(&self) -> bool {
        self.begun && self.votes_missing == 0 && self.ending.is_none()
    }
}

fn send_prepare(
    lane: &mut Lane,
    underway: &Underway,
    attempt: AttemptId,
    watermark: Serial,
    to: GroupId,
) -> Option<Sent> {
    let sharding = lane.config.topology.sharding;
    let legs = underway.transfer.legs.iter().filter(|leg| sharding.group_of(leg.wallet) == to);
    let prepare = Prepare {
        attempt,
        watermark,
        identity: underway.transfer.identity,
        stamp: underway.stamp,
        since: underway.since,
        currency: underway.currency.expect("the owner's own leg has set it"),
        legs: legs.copied().collect(),
    };
    lane.ask_leader(to, LedgerMessage::Prepare(prepare))
}
