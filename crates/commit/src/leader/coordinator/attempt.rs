//! What the owner's leader keeps of each open attempt, and what it sends the participants.

use std::collections::BTreeMap;

use meridian_links::Sent;
use meridian_model::feed::BACKDATED_MAX;
use meridian_model::{GroupId, Invalid, Kind, Outcome, Sharding, Transfer};
use meridian_protocol::ports::Serial;
use meridian_protocol::terms::may_have_lost_entries;
use meridian_protocol::wire::{AttemptId, LedgerMessage, Prepare, PrepareHead, Trace, digest};
use meridian_time::{Monotonic, Span, Timestamp};
use smallvec::SmallVec;

use super::pending::{FundsCheck, PendingTransfer, TransferKey, TransferView};
use crate::leader::escrow::Place;
use crate::leader::outbox::Outbox;
use crate::ledger::{Posting, PrepareNumber, Ring};
use crate::{Context, parity};

/// Sorted by group.
pub type Participants = SmallVec<[Participant; 2]>;

pub struct Attempt {
    pub prepare: PrepareNumber,
    pub transfer: TransferKey,
    pub place: Place,
    /// Our own Prepare's stamp, and the highest so far.
    pub stamp: Timestamp,
    timestamp: Timestamp,
    /// Of that and of `prepare`.
    parity: u8,
    pub opened_at: Monotonic,
    pub inherited: bool,
    /// Whether its Begin is committed.
    pub begun: bool,
    pub participants: Participants,
    pub votes_missing: u16,
    /// The participants that are yet to claim a debit. A careful attempt sends to no others meanwhile.
    pub payers_missing: u16,
    /// As in [`Prepare::depth`], of the debits so far.
    pub depth: u32,
    pub is_careful: bool,
    pub is_trial: bool,
    /// It is careful, has one payer elsewhere, and nobody has lately waited for its wallets here.
    pub is_harmless: bool,
    has_resent: bool,
    /// Set once its Abort is on its way to the log.
    pub ending: Option<Box<Ending>>,
    /// The first that a participant has made for a payee. It waits for [the payers](crate::leader::payers_first).
    pub objection: Option<Box<Ending>>,
}

#[derive(Clone, Copy)]
pub struct Participant {
    pub group: GroupId,
    pub sent: Option<Sent>,
    pub is_payer_missing: bool,
    pub prepared: bool,
    /// It has answered that its payers can pay, be it with an objection.
    pub has_funds: bool,
    /// Nothing that it says later counts.
    pub has_objected: bool,
    /// Of its Prepare in its own log, once it has said so.
    pub position: PrepareNumber,
}

impl Participant {
    #[inline(always)]
    pub fn new(group: GroupId, is_payer_missing: bool) -> Self {
        Self {
            group,
            sent: None,
            is_payer_missing,
            prepared: false,
            has_funds: false,
            has_objected: false,
            position: 0,
        }
    }
}

#[derive(Clone, Copy)]
pub enum Ending {
    Retry,
    Lost,
    /// A trial that every participant would have prepared.
    Passed,
    Declined(Outcome),
    /// A participant declined it before the others had shown that it is valid.
    Unchecked,
    Invalid(Invalid),
}

/// The open attempts. A tenure numbers its own in order, so a vote finds one with no search.
pub struct Attempts {
    first: Serial,
    own: Ring<Attempt>,
    inherited: BTreeMap<Serial, Attempt>,
}

/// The Prepares that are about to leave.
pub struct Prepares {
    pub outbox: Outbox<Prepare>,
    /// As of the last sweep.
    pub watermark: Serial,
}

impl Attempts {
    pub fn new(first: Serial) -> Self {
        Self { first, own: Ring::starting_at(first.sequence), inherited: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.own.len() + self.inherited.len()
    }

    #[inline]
    fn is_own(&self, serial: Serial) -> bool {
        serial.term == self.first.term && serial.sequence >= self.first.sequence
    }

    #[inline(always)]
    pub fn insert(&mut self, serial: Serial, attempt: Attempt) -> &mut Attempt {
        if self.is_own(serial) {
            self.own.insert_anywhere(serial.sequence, attempt)
        } else {
            self.inherited.entry(serial).or_insert(attempt)
        }
    }

    #[inline]
    pub fn prefetch(&self, serial: Serial) {
        self.own.prefetch(serial.sequence);
    }

    #[inline]
    pub fn get(&self, serial: Serial) -> Option<&Attempt> {
        if self.is_own(serial) {
            self.own.get(serial.sequence)
        } else {
            self.inherited.get(&serial)
        }
    }

    #[inline]
    pub fn get_mut(&mut self, serial: Serial) -> Option<&mut Attempt> {
        if self.is_own(serial) {
            self.own.get_mut(serial.sequence)
        } else {
            self.inherited.get_mut(&serial)
        }
    }

    pub fn take(&mut self, serial: Serial) -> Option<Attempt> {
        if self.is_own(serial) {
            self.own.take(serial.sequence)
        } else {
            self.inherited.remove(&serial)
        }
    }

    #[inline(always)]
    pub fn remove(&mut self, serial: Serial) {
        if self.is_own(serial) {
            self.own.remove(serial.sequence);
        } else {
            self.inherited.remove(&serial);
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Serial, &mut Attempt)> {
        let term = self.first.term;
        let own = self.own.iter_mut().map(move |(sequence, it)| (Serial { term, sequence }, it));
        self.inherited.iter_mut().map(|(&serial, it)| (serial, it)).chain(own)
    }

    pub fn tidy(&mut self) {
        self.own.tidy();
    }
}

/// The groups other than `owner` that have a leg of it.
#[inline(always)]
pub fn participants(transfer: &Transfer, owner: GroupId, sharding: Sharding) -> Participants {
    let mut participants = Participants::new();
    for leg in transfer.legs.iter().filter(|leg| leg.wallet != transfer.identity.owner) {
        let (group, is_payer_missing) = (sharding.group_of(leg.wallet), leg.change < 0);
        let new = Participant::new(group, is_payer_missing);
        match participants.binary_search_by_key(&group, |other| other.group) {
            _ if group == owner => {}
            Ok(at) => participants[at].is_payer_missing |= is_payer_missing,
            Err(at) => participants.insert(at, new),
        }
    }
    participants
}

impl Attempt {
    #[inline(always)]
    pub fn new(
        prepare: PrepareNumber,
        transfer: TransferKey,
        stamp: Timestamp,
        participants: Participants,
        now: Monotonic,
    ) -> Self {
        Self {
            prepare,
            transfer,
            place: Place::default(),
            stamp,
            timestamp: stamp,
            parity: parity::of_words([prepare, stamp.as_nanos() as u64]),
            opened_at: now,
            inherited: false,
            begun: false,
            votes_missing: participants.iter().filter(|it| !it.prepared).count() as u16,
            payers_missing: participants.iter().filter(|it| it.is_payer_missing).count() as u16,
            depth: 0,
            is_careful: false,
            is_trial: false,
            is_harmless: false,
            has_resent: false,
            participants,
            ending: None,
            objection: None,
        }
    }

    #[inline(always)]
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    #[inline(always)]
    pub fn raise_timestamp(&mut self, to: Timestamp) {
        let raised = self.timestamp.max(to);
        self.parity ^= parity::of_words([(self.timestamp.as_nanos() ^ raised.as_nanos()) as u64]);
        self.timestamp = raised;
    }

    /// For one that [has all its votes](Self::has_all_votes), which its participants say a second time.
    #[inline(always)]
    pub fn is_intact(&self) -> bool {
        self.parity == parity::of_words([self.prepare, self.timestamp.as_nanos() as u64])
            && self.participants.iter().all(|it| it.prepared)
    }

    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self) {
        self.timestamp = Timestamp::from_nanos(self.timestamp.as_nanos() ^ 1 << 10);
    }

    #[inline]
    pub fn claims<'a>(&self, underway: &'a PendingTransfer) -> &'a [Posting] {
        if self.is_trial { &[] } else { &underway.postings }
    }

    /// Of the slowest leader whose vote it lacks, or our own.
    pub fn delay(&self, lane: &Context) -> Span {
        let own = lane.peers.delay_at(lane.turn, lane.turn.config.me);
        let missing = self.participants.iter().filter(|it| !it.prepared);
        let leaders = missing.filter_map(|it| lane.peers.routes.leader(it.group));
        leaders.map(|it| lane.peers.delay_at(lane.turn, it)).fold(own, Span::max)
    }

    #[inline]
    pub fn has_all_votes(&self) -> bool {
        self.begun && self.votes_missing == 0 && self.ending.is_none()
    }

    /// Whether it is this participant's turn to vote.
    #[inline]
    pub fn awaits(&self, at: usize) -> bool {
        let Participant { is_payer_missing, prepared, has_objected, .. } = self.participants[at];
        !prepared
            && !has_objected
            && (!self.is_careful || is_payer_missing || self.payers_missing == 0)
    }

    /// Its objection, once no payer's group can have a reason that goes before it.
    #[cold]
    pub fn objection_that_stands(&self, transfer: &Transfer, sharding: Sharding) -> Option<Ending> {
        let is_cleared = |wallet| {
            let at =
                self.participants.binary_search_by_key(&sharding.group_of(wallet), |it| it.group);
            at.ok().map(|at| self.participants[at]).is_none_or(|it| it.prepared || it.has_funds)
        };
        self.objection.as_deref().copied().filter(|_| transfer.payers().all(is_cleared))
    }

    /// To each participant whose turn has come.
    #[inline]
    pub fn send_prepares(
        &mut self,
        lane: &mut Context,
        prepares: &mut Prepares,
        underway: &TransferView,
        id: AttemptId,
    ) {
        for at in 0..self.participants.len() {
            if self.awaits(at) && self.participants[at].sent.is_none() {
                self.send_prepare(lane, prepares, underway, id, at);
            }
        }
    }

    #[inline]
    pub fn send_prepare(
        &mut self,
        lane: &mut Context,
        prepares: &mut Prepares,
        underway: &TransferView,
        AttemptId { owner, serial }: AttemptId,
        at: usize,
    ) {
        let (sharding, to) = (lane.turn.config.topology.sharding, &mut self.participants[at]);
        // A claim can be lost with its leader. Were the debit then claimed again, after its
        // credits had been drawn on, it could ride on their riders, and all would wait for each other.
        self.has_resent |= to.sent.take().is_some();
        let is_in_order = !(self.is_careful && self.has_resent);
        let Some(leader) = lane.peers.route(lane.turn, to.group) else { return };
        to.sent = Some(lane.peers.sent_now(lane.turn, to.group));
        let (watermark, participant_term) = (prepares.watermark, lane.peers.routes.term(to.group));
        let head = PrepareHead { owner, term: serial.term, watermark, participant_term };
        let row = prepares.outbox.rows(lane.peers, leader, to.group, head).push_mut(Prepare {
            sequence: serial.sequence,
            identity: underway.transfer.identity,
            // It may be declined as early as this. What exceeds a hold is known only from our stamp on.
            stamp: match underway.transfer.kind().is_some_and(Kind::may_exceed_hold) {
                true => self.stamp,
                false => underway.stamp.max(self.stamp - BACKDATED_MAX),
            },
            since: underway.since,
            currency: underway.currency.expect("the owner's own leg has set it"),
            is_funded: is_in_order && self.payers_missing == u16::from(to.is_payer_missing),
            is_careful: self.is_careful && to.is_payer_missing,
            may_ride: is_in_order && underway.may_ride(),
            is_harmless: self.is_harmless,
            is_backed: underway.backing == FundsCheck::Shown,
            is_trial: self.is_trial,
            depth: self.depth,
            needs_clock: underway.second_clock == Some(to.group),
            legs: SmallVec::new(),
            plan: underway.transfer.plan_for(to.group, sharding),
        });
        if let Some(plan) = &mut row.plan
            && underway.transfer.needs_note(to.group, sharding)
        {
            plan.draw.get_or_insert_with(|| underway.transfer.clone());
        }
        for &leg in underway.transfer.legs.iter() {
            if leg.wallet != row.identity.owner && sharding.group_of(leg.wallet) == to.group {
                row.legs.push(leg);
            }
        }
    }

    pub fn send_fence(
        &mut self,
        lane: &mut Context,
        transfer: &Transfer,
        id: AttemptId,
        term: u64,
        at: usize,
    ) {
        let (sharding, to) = (lane.turn.config.topology.sharding, &mut self.participants[at]);
        let legs = || transfer.legs.iter().filter(|leg| sharding.group_of(leg.wallet) == to.group);
        let (identity, leg) = (transfer.identity, *legs().next().expect("it is a participant"));
        let digest = digest(identity, legs().copied());
        let may_have_ended = may_have_lost_entries(id.serial.term, term);
        let trace = Trace { identity, leg, stamp: self.stamp, may_have_ended, digest };
        to.sent =
            lane.peers.ask_leader(lane.turn, to.group, LedgerMessage::Fence { attempt: id, trace });
    }
}
