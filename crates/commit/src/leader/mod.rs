//! What a group's leader does beyond replication, for one tenure.
//!
//! A tenure starts when the replica leads and has applied its whole log, and all that it keeps is
//! rebuilt from the ledger then. So a handover, a failover and a called-off handover are one case.
//!
//! The *floor* is at or above every timestamp in the log, every read served, and every earlier
//! lease. Each new stamp is above it, which is what makes a read repeatable.

mod agreement;
mod coordinator;
mod escrow;
mod hashing;
mod legs;
mod listing;
mod lost_votes;
mod opening;
mod participant;
mod prefetch;
mod reads;
mod recall;
mod reconcile;
mod strong;
mod tables;
mod transfers;
mod vetting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meridian_model::{Endpoint, GroupId, Identity, Invalid, NodeId};
use meridian_protocol::Caller;
use meridian_protocol::ports::{Book, Safeguard, Serial, Slot};
use meridian_protocol::sizes::{ENTRY_BYTES_FULL, UNFINISHED_BYTES_MAX};
use meridian_protocol::terms::{may_have_gone_back, may_have_lost_entries};
use meridian_protocol::wire::{self, Answer, AttemptId, LedgerMessage, Query, Vote};
use meridian_time::{Monotonic, Span, Timestamp};
use rustc_hash::FxHashMap;

use crate::Context;
use crate::ledger::{Draft, Ledger, Posting, PrepareNumber, Prepared, Record};
use agreement::{AgreementStep, Comparisons};
use coordinator::Attempt;
use escrow::{Age, Bid, Claimant, Escrow, Horizon, Place, Ruling, Seniority, Waiter};
use hashing::{IdentityMap, identity_map};
use legs::Unfit;
pub use listing::LISTING_PER_TICK;
use listing::Listings;
use opening::Openings;
use participant::{Aging, Guest};
use reads::{BlockedReads, Served};
use recall::Search;
use reconcile::Lists;
use strong::{Overshoots, Unconfirmed};
use tables::{Spares, shrink_after_burst};
use transfers::Underway;
use vetting::Vetting;

/// What to do once a record is committed.
enum Then {
    Begun(Serial),
    Prepared(AttemptId),
    /// Boxed, so that the common two take little room.
    Rarely(Box<Rare>),
}

enum Rare {
    Aborted(Serial),
    Declined(Identity),
    SteppedAside(Identity),
    Rejected(Identity, Invalid),
    Fenced(AttemptId),
    Recalled(Serial, GroupId, Vote),
    Vote(Endpoint, AttemptId, Vote),
    Denied(Endpoint, wire::Vet, Invalid),
    Answer(Caller, Timestamp, Answer),
    Opened,
    Leased(Timestamp),
    Outdated(u64),
    Agreement(Box<AgreementStep>),
}

impl Then {
    /// Who waits for it, if no table of the tenure says so.
    fn waiter(&self) -> Option<Endpoint> {
        let Self::Rarely(rare) = self else { return None };
        match **rare {
            Rare::Answer(caller, ..) => Some(caller.front),
            Rare::Vote(to, ..) | Rare::Denied(to, ..) => Some(to),
            _ => None,
        }
    }
}

pub struct Tenure {
    term: u64,
    /// The highest term that another group knows ours by, and the highest that we have committed an entry after.
    term_heard_of: u64,
    pub term_to_pass: Option<u64>,
    floor: Timestamp,
    /// The highest timestamp that has been proposed.
    closing: Timestamp,
    /// The end of the newest lease that this tenure has committed, and of the newest proposed.
    lease_end: Timestamp,
    lease_asked: Timestamp,
    next_sequence: u64,
    next_prepare: PrepareNumber,
    /// The Prepares below this are from earlier tenures.
    inherited_below: PrepareNumber,
    watermark: Serial,
    /// Whether the group has less than its share of what the lane has yet to save. If so, turning
    /// its guests away would not relieve the lane.
    pub is_saved_enough: bool,
    escrow: Escrow,
    seniority: Seniority,
    transfers: IdentityMap<Box<Underway>>,
    /// Transfers that will be declined in a moment, and the debit that each cannot pay.
    hopes: Vec<(Identity, Posting)>,
    vettings: BTreeMap<u64, Vetting>,
    attempts: FxHashMap<Serial, Box<Attempt>>,
    /// Until then, attempts send their credits only once other groups have claimed their debits.
    careful_until: Monotonic,
    guests: FxHashMap<AttemptId, Guest>,
    aging: Aging,
    searches: VecDeque<Search>,
    comparisons: Comparisons,
    lists: Lists,
    listings: Listings,
    spare_transfers: Spares<Underway>,
    spare_attempts: Spares<Attempt>,
    /// The careful guests that were parked, when each is next held to wait-die, and how many times
    /// it will be let off.
    patient: VecDeque<(Monotonic, AttemptId, u8)>,
    /// Transfers that have lost, and when each is tried again.
    resting: BTreeSet<(Monotonic, Identity)>,
    expire_at: Monotonic,
    /// Since the last thorough sweep. Between two batches the tables are empty, which tells nothing.
    most_under_way: usize,
    openings: Openings,
    reads: BlockedReads,
    served: Served,
    overshoots: Overshoots,
    unconfirmed: Unconfirmed,
    /// A follower may know so many of the entries that we have yet to apply to be committed.
    pub announced_ahead: usize,
    /// New transfers and openings are rejected.
    pub lacks_disk_room: bool,
    /// Something has happened that a blocked read may have been waiting for.
    reads_stirred: bool,
    /// Records not yet proposed. Unless something waits for one, they ride on the next that is.
    batch: Draft,
    batch_awaited: bool,
    batches_proposed: u64,
    batches_applied: u64,
    batches_at_sweep: u64,
    /// When each batch that is yet to be applied was proposed, its bytes, and `closing` then.
    unapplied: VecDeque<(Monotonic, usize, Timestamp)>,
    unapplied_bytes: usize,
    then: VecDeque<(u64, Then)>,
}

/// A tenure, with the ledger and the lane that it acts on.
pub struct Leader<'a, B> {
    pub tenure: &'a mut Tenure,
    pub ledger: &'a mut Ledger<B>,
    pub lane: Context<'a>,
}

impl Tenure {
    pub fn begin<B: Book>(term: u64, ledger: &mut Ledger<B>, lane: Context) -> Box<Self> {
        let state = &ledger.state;
        let leased =
            if lane.turn.keeps(Safeguard::Lease) { state.lease_end } else { Timestamp::ZERO };
        let mut tenure = Box::new(Self {
            term,
            term_heard_of: term,
            term_to_pass: None,
            floor: state.closed.max(leased),
            closing: state.closed,
            lease_end: Timestamp::ZERO,
            lease_asked: Timestamp::ZERO,
            next_sequence: if state.next_serial.term == term {
                state.next_serial.sequence
            } else {
                0
            },
            next_prepare: state.prepared.next_number(),
            inherited_below: state.prepared.next_number(),
            watermark: ledger.watermark(),
            is_saved_enough: true,
            escrow: Escrow::new(lane.turn.profile.starving, lane.turn.config.seed),
            seniority: Seniority::new(lane.turn.config.seed),
            transfers: identity_map(lane.turn.config.seed),
            hopes: vec![],
            vettings: BTreeMap::new(),
            attempts: FxHashMap::default(),
            careful_until: Monotonic::ZERO,
            guests: FxHashMap::default(),
            aging: Aging::new(lane.turn.now, state.prepared.next_number()),
            searches: VecDeque::new(),
            comparisons: Comparisons::default(),
            lists: Lists::default(),
            listings: Listings::new(),
            spare_transfers: Spares::default(),
            spare_attempts: Spares::default(),
            patient: VecDeque::new(),
            resting: BTreeSet::new(),
            expire_at: lane.turn.now + meridian_protocol::timing::EXPIRY,
            most_under_way: 0,
            openings: Openings::default(),
            reads: BlockedReads::new(lane.turn.config.seed),
            served: Served::default(),
            overshoots: Overshoots::default(),
            unconfirmed: Unconfirmed::default(),
            announced_ahead: 0,
            lacks_disk_room: false,
            reads_stirred: false,
            batch: Draft::default(),
            batch_awaited: false,
            batches_proposed: 0,
            batches_applied: 0,
            batches_at_sweep: 0,
            unapplied: VecDeque::new(),
            unapplied_bytes: 0,
            then: VecDeque::new(),
        });
        Leader { tenure: &mut tenure, ledger, lane }.inherit();
        tenure
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Whether a sweep could find anything to do.
    pub fn is_busy(&self) -> bool {
        self.attempts.len() + self.guests.len() + self.reads.len() + self.batch.len() > 0
            || !self.transfers.is_empty()
            || !self.searches.is_empty()
            || self.escrow.has_alarms()
    }

    /// How long its oldest entry has been waiting for a majority.
    pub fn backlog(&self, now: Monotonic) -> Span {
        self.unapplied.front().map_or(Span::ZERO, |&(at, ..)| now - at)
    }

    pub fn batch_is_full(&self) -> bool {
        self.batch.len() >= ENTRY_BYTES_FULL
    }

    pub fn has_proposal(&self) -> bool {
        !self.batch.is_empty() && (self.batch_awaited || self.batch_is_full())
    }

    /// The next entry. It must be proposed, or the tenure ended.
    pub fn take_batch(&mut self, now: Monotonic) -> Option<Vec<u8>> {
        if !self.has_proposal() {
            return None;
        }
        let entry = self.batch.take();
        self.batch_awaited &= !self.batch.is_empty();
        self.batches_proposed += 1;
        self.unapplied.push_back((now, entry.len(), self.closing));
        self.unapplied_bytes += entry.len();
        self.most_under_way = self.most_under_way.max(self.transfers.len() + self.guests.len());
        Some(entry)
    }

    #[inline]
    fn close_at(&mut self, timestamp: Timestamp) {
        self.closing = self.closing.max(timestamp);
        self.floor = self.floor.max(timestamp);
    }

    fn log(&mut self, record: &Record) {
        self.close_at(record.closes());
        self.batch.other(record);
    }

    /// See [`Draft::attach`].
    fn attach(&mut self, record: &Record) {
        self.close_at(record.closes());
        self.batch.attach(record);
    }

    fn log_then(&mut self, record: &Record, then: Rare) {
        self.log(record);
        self.await_batch(Then::Rarely(Box::new(then)));
    }

    #[inline]
    fn await_batch(&mut self, then: Then) {
        self.batch_awaited = true;
        self.then.push_back((self.batches_proposed + self.batch.entries_ahead() + 1, then));
    }

    #[inline]
    fn log_commit(&mut self, prepare: PrepareNumber, timestamp: Timestamp) {
        self.close_at(timestamp);
        self.batch.commit(prepare, timestamp);
    }

    /// For a Begin or a Prepare just put in the batch. Returns the number the ledger will give it.
    #[inline]
    fn await_prepare(&mut self, stamp: Timestamp, then: Then) -> PrepareNumber {
        self.close_at(stamp);
        self.await_batch(then);
        self.next_prepare += 1;
        self.next_prepare - 1
    }

    #[inline]
    fn stamp_above_floor(&self, witnessed: Timestamp) -> Timestamp {
        witnessed.max(self.floor + Span::NANOSECOND)
    }
}

impl<B: Book> Leader<'_, B> {
    fn group(&self) -> GroupId {
        self.ledger.group
    }

    /// Takes up the Prepares that earlier tenures left open.
    fn inherit(&mut self) {
        self.log_any_loss();
        let open: Vec<_> = self.ledger.state.prepared.iter().map(|(number, _)| number).collect();
        for prepare in open {
            let Prepared { attempt, stamp, ref body, committed, .. } =
                *self.ledger.prepared(prepare);
            if let Some(timestamp) = committed {
                self.lane.turn.counters.commits_relogged += 1;
                self.log_posted(prepare, timestamp);
                continue;
            }
            let claimant =
                Claimant { prepare, stamp, age: Age::default(), is_funded: false, depth: 0 };
            self.tenure.escrow.claim(&body.postings(), claimant);
            if attempt.owner == self.group() {
                self.inherit_attempt(prepare);
            } else {
                self.tenure.guests.insert(attempt, Guest::inherited(prepare));
            }
        }
        self.sweep(true);
    }

    pub fn receive(&mut self, from: Endpoint, message: &LedgerMessage) {
        match *message {
            LedgerMessage::WhoLeads => unreachable!("the group answers this itself"),
            LedgerMessage::Ask { call, stamp, ref query, .. } => {
                let caller = Caller { front: from, call };
                self.tenure.floor = self.tenure.floor.max(self.lane.order.past.least_stamp());
                match query {
                    Query::Transfer(transfer) => self.transfer(caller, stamp, transfer),
                    Query::HastyTransfer(transfer) => self.hasty_transfer(caller, stamp, transfer),
                    Query::Open { terms, wallets } => {
                        self.open(caller, stamp, *terms, wallets.clone())
                    }
                    read => self.read(caller, stamp, read),
                }
            }
            LedgerMessage::Prepare(ref prepare) => self.prepare(from, prepare),
            LedgerMessage::Vet(ref vet) => self.vet(from, vet),
            LedgerMessage::Vetted { id, participant, finding } => {
                self.vetted(id, participant, finding)
            }
            LedgerMessage::Fence { attempt, trace } => self.fence(from, attempt, trace),
            LedgerMessage::Resolve { attempt, committed } => self.resolve(attempt, committed),
            LedgerMessage::AbortedAfterLoss { attempt, until } => {
                self.abort_guest_after_loss(attempt, until)
            }
            LedgerMessage::Vote { vote: Vote::Outdated(term), .. } => self.hear_of_term(term),
            // It may be for another transfer, if that term's leader was restored from a snapshot.
            LedgerMessage::Vote { serial, vote: Vote::Prepared(_), .. }
                if serial.term != self.tenure.term => {}
            // It answers a Fence from before the write-off. We ask again, for the wallet's history.
            LedgerMessage::Vote { serial, vote: Vote::Upheld(_), .. }
                if may_have_lost_entries(serial.term, self.tenure.term) => {}
            LedgerMessage::Vote { serial, participant, vote } => {
                self.count(serial, participant, vote)
            }
            LedgerMessage::Inquire { serial, participant, identity } => {
                if serial.term > self.tenure.term {
                    self.hear_of_lost_term(participant, serial.term);
                }
                self.inquired(from, serial, participant, identity);
            }
            LedgerMessage::Agreement { peer, ref message } => {
                self.hear_of_agreement(from, peer, message)
            }
        }
    }

    /// A leader that has merely been deposed commits nothing more. If we still do, that term was of a history
    /// which a write-off has given up, and other groups will ignore our attempts until we are above it.
    #[cold]
    fn hear_of_term(&mut self, term: u64) {
        if term > self.tenure.term_heard_of && may_have_gone_back(self.tenure.term, term) {
            self.tenure.term_heard_of = term;
            self.tenure.log_then(&Record::Close(Timestamp::ZERO), Rare::Outdated(term));
        }
    }

    /// The oldest batch that this tenure proposed has been applied to the ledger.
    pub fn applied(&mut self) {
        self.tenure.batches_applied += 1;
        self.tenure.unapplied_bytes -= self.tenure.unapplied.pop_front().map_or(0, |it| it.1);
        self.tenure.reads_stirred = true;
        let applied = self.tenure.batches_applied;
        let due = self.tenure.then.partition_point(|(batch, _)| *batch <= applied);
        self.tenure.prefetch_then(self.ledger, due);
        while let Some((_, then)) = self.tenure.then.pop_front_if(|(batch, _)| *batch <= applied) {
            match then {
                Then::Begun(serial) => self.begun(serial),
                Then::Prepared(attempt) => self.prepared(attempt),
                Then::Rarely(rare) => self.follow_up(*rare),
            }
        }
        self.answer_confirmed();
    }

    fn follow_up(&mut self, then: Rare) {
        match then {
            Rare::Aborted(serial) => self.aborted(serial),
            Rare::Declined(identity) => self.declined(identity),
            Rare::SteppedAside(identity) => self.stepped_aside(identity),
            Rare::Rejected(identity, why) => self.rejected(identity, why),
            Rare::Fenced(attempt) => self.fenced(attempt),
            Rare::Recalled(serial, participant, vote) => self.count(serial, participant, vote),
            Rare::Vote(to, attempt, vote) => self.vote(to, attempt, vote),
            Rare::Denied(to, vet, why) => self.deny(to, &vet, why),
            Rare::Answer(caller, after, answer) => self.answer(caller, after, answer),
            Rare::Opened => self.tenure.openings.finish_oldest(),
            Rare::Leased(end) => self.tenure.lease_end = end,
            Rare::Outdated(term) => self.tenure.term_to_pass = Some(term),
            Rare::Agreement(step) => self.follow_up_agreement(*step),
        }
    }

    /// Gives another chance to whatever waited for this turn's events.
    pub fn wake(&mut self) {
        if self.tenure.escrow.has_alarms() {
            let horizon = self.horizon();
            self.tenure.escrow.ring_alarms(horizon);
        }
        loop {
            if let Some(rider) = self.ledger.state.rides.news.pop() {
                self.ride_ended(rider);
            } else if let Some(slot) = self.tenure.escrow.woken.pop() {
                self.serve_queue(slot);
            } else if !self.review_hopes() {
                break;
            }
        }
        if std::mem::take(&mut self.tenure.reads_stirred) {
            self.retry_reads();
        }
    }

    fn serve_queue(&mut self, slot: Slot) {
        let time = self.lane.order.clock.map_or(Timestamp::ZERO, |own| own.earliest);
        self.tenure.escrow.review(
            &self.ledger.book,
            slot,
            (self.lane.turn.now, time),
            &mut self.lane.turn.counters,
        );
        let (horizon, mut after) = (self.horizon(), None);
        while let Some(turn) =
            self.tenure.escrow.next_affordable(&self.ledger.book, slot, horizon, after)
        {
            self.retry(turn.1);
            after = Some(turn);
        }
        let short = self.tenure.escrow.survey(&self.ledger.book, slot, self.tenure.floor, horizon);
        short.into_iter().for_each(|waiter| self.retry(waiter));
        let mut tried = None;
        while let Some(first) =
            self.tenure.escrow.first_waiter(slot).filter(|&it| Some(it) != tried)
        {
            self.retry(first);
            tried = Some(first);
        }
        let overtaken = self.tenure.escrow.overtaken_guests(slot);
        overtaken.into_iter().for_each(|attempt| self.evict_guest(attempt));
    }

    fn retry(&mut self, waiter: Waiter) {
        match waiter {
            Waiter::Own(identity) => self.retry_own(identity),
            Waiter::Guest(attempt) => self.retry_guest(attempt),
        }
    }

    /// Logs what was left to ride. If `thorough`, it also looks over all that is under way, to send
    /// again what seems lost and give up on what is too old.
    pub fn sweep(&mut self, thorough: bool) {
        self.tenure.watermark = self.ledger.watermark();
        self.tenure.overshoots.forget(self.ledger.safe_time());
        self.end_patience();
        self.end_rests();
        self.search_history();
        if thorough {
            self.sweep_attempts();
            self.sweep_guests();
            self.sweep_vettings();
            self.expire_parked();
            self.tenure.reads.stir_all();
            self.tenure.reads_stirred = true;
            let needed = std::mem::take(&mut self.tenure.most_under_way);
            shrink_after_burst(&mut self.tenure.transfers, needed);
            shrink_after_burst(&mut self.tenure.attempts, needed);
            shrink_after_burst(&mut self.tenure.guests, needed);
            self.tenure.escrow.shrink(needed);
            self.tenure.unconfirmed.shrink();
            self.tenure.spare_transfers.shrink(needed);
            self.tenure.spare_attempts.shrink(needed);
        }
        // In a busy group the next entry is about to come anyway.
        let tenure = &mut self.tenure;
        let earlier = std::mem::replace(&mut tenure.batches_at_sweep, tenure.batches_proposed);
        tenure.batch_awaited |= earlier == tenure.batches_proposed && !tenure.batch.is_empty();
    }

    /// Ends the tenure, and tells everyone who waits on it to look for the next. Returns its last
    /// records, which cut the lease back so that a chosen successor need not wait it out.
    pub fn resign(mut self, heir: Option<NodeId>) -> Draft {
        self.tenure.log(&Record::CutLease { end: self.tenure.floor });
        let mut fronts: Vec<Endpoint> = self.tenure.reads.fronts().collect();
        fronts.extend(self.tenure.unconfirmed.fronts());
        fronts.extend(self.tenure.transfers.values().flat_map(|underway| underway.fronts()));
        fronts.extend(self.tenure.guests.values().filter_map(Guest::coordinator));
        fronts.extend(self.tenure.then.iter().filter_map(|(_, then)| then.waiter()));
        fronts.sort_unstable();
        fronts.dedup();
        for front in fronts {
            self.tell_not_leading(front, heir);
        }
        std::mem::take(&mut self.tenure.batch)
    }

    /// Acts on a commit at once. Its record goes ahead of whatever is claimed because of it.
    fn post(&mut self, prepare: PrepareNumber, timestamp: Timestamp) {
        self.ledger.post(prepare, timestamp);
        self.log_posted(prepare, timestamp);
    }

    #[inline]
    fn log_posted(&mut self, prepare: PrepareNumber, timestamp: Timestamp) {
        if let Some(prepared) = self.ledger.state.prepared.get(prepare) {
            self.tenure.overshoots.add(prepared.stamp, timestamp);
        }
        self.tenure.log_commit(prepare, timestamp);
    }

    fn tell_not_leading(&mut self, to: Endpoint, heir: Option<NodeId>) {
        self.lane.peers.send(to, wire::Message::NotLeading { group: self.group(), heir });
    }

    fn answer(&mut self, caller: Caller, after: Timestamp, answer: Answer) {
        self.lane.order.answer(self.lane.peers, caller, self.ledger.group, after, answer);
    }

    #[inline]
    fn rule(&self, bid: Bid) -> Ruling {
        self.tenure.escrow.rule(&self.ledger.book, bid, || self.horizon())
    }

    fn horizon(&self) -> Horizon {
        let starving = self.lane.turn.profile.starving;
        let round = Span::from_nanos(starving.as_nanos() / 3);
        let overdue = self.lane.order.clock.map_or(Timestamp::MAX, |own| own.latest - round);
        Horizon {
            lately: self.tenure.floor - starving * 2,
            overdue: overdue.max(self.tenure.escrow.rung),
        }
    }

    /// For a Begin or a Prepare just put in the batch.
    #[inline]
    fn claim(&mut self, postings: &[Posting], by: &mut Claimant, ruling: Ruling) -> Place {
        if ruling == Ruling::Ride {
            self.lane.turn.counters.rides += 1;
            let (credits, depth) = self.tenure.escrow.draw(&self.ledger.book, postings, by.stamp);
            by.depth = by.depth.max(depth);
            self.tenure.attach(&Record::Ride { rider: by.prepare, credits });
        }
        self.tenure.escrow.claim(postings, *by)
    }

    fn inherited_age(&mut self, postings: &[Posting], since: Timestamp) -> Timestamp {
        let inherited = self.tenure.escrow.inherited_age(postings, since);
        self.lane.turn.counters.ages_inherited += u64::from(inherited < since);
        inherited
    }

    fn ride_ended(&mut self, rider: PrepareNumber) {
        match self.ledger.state.prepared.get(rider).map(|prepared| prepared.attempt) {
            Some(attempt) if attempt.owner == self.group() => self.conclude(attempt.serial),
            Some(attempt) => self.give_vote(attempt),
            None => {}
        }
    }

    fn park(&mut self, bid: Bid, waiter: Waiter) {
        self.tenure.escrow.park(bid, waiter, self.lane.turn.now, self.tenure.floor);
    }

    /// Whether new writes must wait. Those that finish old ones never do.
    fn is_full(&mut self) -> bool {
        self.is_beyond(1, self.lane.unsaved_bytes)
    }

    /// Guests are let in for longer. Their owners have logged them already, so were they turned away
    /// as soon as our own, busy groups would fill each other's logs with Aborts and commit nothing.
    fn is_full_for_guests(&mut self) -> bool {
        self.is_beyond(2, if self.tenure.is_saved_enough { 0 } else { self.lane.unsaved_bytes })
    }

    fn is_beyond(&mut self, times_the_limit: u64, unsaved_bytes: u64) -> bool {
        let (tenure, limits) = (&self.tenure, self.lane.turn.config.limits);
        let underway = tenure.transfers.len() + tenure.guests.len() + tenure.then.len();
        let full = unsaved_bytes > times_the_limit * 3 * limits.unsaved_bytes
            || underway as u64 >= times_the_limit * 2 * limits.requests as u64;
        self.lane.turn.counters.congested += u64::from(full);
        full || self.ledger.state.breach.is_some()
            || self.is_read_only()
            || self.has_too_much_unfinished(times_the_limit as usize)
    }

    #[inline]
    fn has_too_much_unfinished(&mut self, times_the_limit: usize) -> bool {
        let unapplied = self.tenure.batch.len() + self.tenure.unapplied_bytes;
        let full = unapplied + self.ledger.prepared_bytes >= times_the_limit * UNFINISHED_BYTES_MAX;
        self.lane.turn.counters.congested += u64::from(full);
        full
    }
}
