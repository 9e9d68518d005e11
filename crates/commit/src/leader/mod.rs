//! What a group's leader does beyond replication, for one tenure.
//!
//! A tenure starts when the replica leads and has applied its whole log, and all that it keeps is
//! rebuilt from the ledger then. So a handover, a failover and a called-off handover are one case.
//!
//! The *floor* is at or above every timestamp in the log, every read served, and every earlier
//! lease. Each new stamp is above it, which is what makes a read repeatable.

mod agreement;
mod attempt;
mod coordinator;
mod escrow;
#[cfg(feature = "sabotage")]
mod flips;
mod front_rounds;
mod full_wallets;
mod hashing;
mod histories;
mod legs;
mod listing;
mod lost_legs;
mod lost_votes;
mod marked;
mod opening;
mod outbox;
mod packed;
mod participant;
mod pending;
mod planning;
mod prefetch;
mod reads;
mod recall;
mod reconcile;
mod remote_attempts;
mod repairs;
mod reservations;
mod restart_check;
mod shared_listing;
mod stopped;
mod strong;
mod tables;
mod transfers;
mod turns;
mod wallet_check;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meridian_model::{Endpoint, GroupId, Identity, Invalid, NodeId};
use meridian_protocol::Caller;
use meridian_protocol::ports::{Book, Safeguard, Serial, Slot};
use meridian_protocol::sizes::{ENTRY_BYTES_FULL, UNFINISHED_BYTES_MAX};
use meridian_protocol::terms::{may_have_gone_back, may_have_lost_entries};
use meridian_protocol::wire::{self, Answer, AttemptId, LedgerMessage, Query, Stamped, Vote};
use meridian_time::{Monotonic, Span, Timestamp};

use crate::Context;
use crate::ledger::{Draft, Ledger, Posting, PrepareNumber, Prepared, Record};
use agreement::{AgreementStep, SumChecks};
use attempt::{Attempts, Prepares};
use escrow::{
    Age, ClaimRequest, Claimant, Escrow, EscrowVerdict, Horizon, Place, RetryAges, Waiter,
};
#[cfg(feature = "sabotage")]
pub use flips::UnderWay;
use histories::PeerLosses;
use legs::LookupError;
pub use listing::LISTING_PER_TICK;
use listing::Listings;
use marked::MarkedRequests;
use opening::Openings;
use outbox::Outbox;
pub use outbox::vote_for_leader;
use pending::{PendingTransfer, Transfers};
use planning::{Draw, Planning};
use reads::{BlockedReads, Served};
use recall::Search;
use reconcile::Lists;
use remote_attempts::{RemoteAttempt, RemoteAttempts};
use repairs::Repairing;
use reservations::Reservations;
pub use restart_check::Restart;
use restart_check::RestartChecks;
use shared_listing::SharedListings;
use stopped::Idleness;
use strong::{Overshoots, Unconfirmed};
use tables::Spares;
use turns::Turns;
use wallet_check::PendingWalletCheck;

/// So many Prepares of an entry are followed up together, and their cache misses overlap.
const PREPARES_AT_ONCE: u64 = 32;

/// What to do once a record other than a Prepare is committed.
enum RareAfterCommit {
    Aborted(Serial),
    Declined(Identity),
    BackedOff(Identity),
    Rejected(Identity, Invalid),
    Fenced(AttemptId),
    Recalled(Serial, GroupId, Vote),
    Vote(Endpoint, AttemptId, Vote),
    Planned(Endpoint, Box<wire::PlanAnswer>),
    Denied(Endpoint, wire::WalletCheck, Invalid),
    Answer(Caller, Timestamp, Answer),
    Opened,
    Leased(Timestamp),
    Outdated(u64),
    Agreement(Box<AgreementStep>),
}

impl RareAfterCommit {
    /// Who waits for it, if no table of the tenure says so.
    fn waiter(&self) -> Option<Endpoint> {
        match *self {
            RareAfterCommit::Answer(caller, ..) => Some(caller.front),
            RareAfterCommit::Vote(to, ..) | RareAfterCommit::Denied(to, ..) => Some(to),
            _ => None,
        }
    }
}

pub struct Leadership {
    term: u64,
    /// See [`Restart::unskipped_term`].
    unskipped_term: u64,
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
    /// The first Prepare that is yet to be committed and followed up.
    next_applied: PrepareNumber,
    /// The Prepares below this are from earlier tenures.
    inherited_below: PrepareNumber,
    /// What this turn has for other groups.
    prepares: Prepares,
    votes: Outbox<Stamped>,
    commits: Outbox<Stamped>,
    /// Whether the group has less than its share of what the lane has yet to save. If so, turning
    /// its remote attempts away would not relieve the lane.
    pub is_saved_enough: bool,
    escrow: Escrow,
    seniority: RetryAges,
    transfers: Transfers,
    planning: Planning,
    turns: Turns,
    reservations: Reservations,
    /// Transfers that will be declined in a moment, and the debit that each cannot pay.
    deferred_declines: Vec<(Identity, Posting)>,
    wallet_checks: BTreeMap<u64, PendingWalletCheck>,
    attempts: Attempts,
    /// Until then, attempts send their credits only once other groups have claimed their debits.
    careful_until: Monotonic,
    remote_attempts: RemoteAttempts,
    searches: VecDeque<Search>,
    comparisons: SumChecks,
    restart_checks: RestartChecks,
    lists: Lists,
    listings: Listings,
    shared_listings: SharedListings,
    marked: MarkedRequests,
    repairing: Repairing,
    peer_losses: PeerLosses,
    spare_transfers: Spares<PendingTransfer>,
    /// The careful remote attempts that were parked, when each is next held to wait-die, and how many times
    /// it will be let off.
    patient: VecDeque<(Monotonic, AttemptId, u8)>,
    /// See [`full_wallets`]. Some may have ended since.
    awaiting_room: BTreeSet<AttemptId>,
    /// Transfers that have lost, and when each is tried again.
    resting: BTreeSet<(Monotonic, Identity)>,
    expire_at: Monotonic,
    ask_stopped_at: Monotonic,
    idleness: Idleness,
    /// Since the last thorough sweep. Between two batches the tables are empty, which tells nothing.
    most_under_way: usize,
    openings: Openings,
    reads: BlockedReads,
    served: Served,
    overshoots: Overshoots,
    pub unconfirmed: Unconfirmed,
    /// A follower may know so many of the entries that we have yet to apply to be committed.
    pub announced_ahead: usize,
    /// New transfers and openings are rejected.
    pub lacks_disk_room: bool,
    /// Something has happened that a blocked read may have been waiting for.
    reads_dirty: bool,
    /// Records not yet proposed. Unless something waits for one, they ride on the next that is.
    batch: Draft,
    batch_awaited: bool,
    batches_proposed: u64,
    batches_applied: u64,
    batches_at_sweep: u64,
    /// When each batch that is yet to be applied was proposed, its bytes, and `closing` then.
    unapplied: VecDeque<(Monotonic, usize, Timestamp)>,
    unapplied_bytes: usize,
    then: VecDeque<(u64, RareAfterCommit)>,
}

/// A tenure, with the ledger and the lane that it acts on.
pub struct Leader<'a, B> {
    pub leadership: &'a mut Leadership,
    pub ledger: &'a mut Ledger<B>,
    pub lane: Context<'a>,
}

impl Leadership {
    pub fn begin<B: Book>(
        term: u64,
        restart: Option<Restart>,
        ledger: &mut Ledger<B>,
        lane: Context,
    ) -> Box<Self> {
        let state = &ledger.state;
        let leased =
            if lane.turn.keeps(Safeguard::Lease) { state.lease_end } else { Timestamp::ZERO };
        let next_sequence =
            if state.next_serial.term == term { state.next_serial.sequence } else { 0 };
        let mut leadership = Box::new(Self {
            term,
            unskipped_term: term,
            term_heard_of: term,
            term_to_pass: None,
            floor: state.closed.max(leased),
            closing: state.closed,
            lease_end: Timestamp::ZERO,
            lease_asked: Timestamp::ZERO,
            next_sequence,
            next_applied: state.prepared.next_number(),
            next_prepare: state.prepared.next_number(),
            inherited_below: state.prepared.next_number(),
            prepares: Prepares {
                outbox: Outbox::new(LedgerMessage::Prepares),
                watermark: ledger.watermark(),
            },
            votes: Outbox::new(LedgerMessage::Votes),
            commits: Outbox::new(LedgerMessage::Commits),
            is_saved_enough: true,
            escrow: Escrow::new(lane.turn.profile.starving, lane.turn.config.seed),
            seniority: RetryAges::new(lane.turn.config.seed),
            transfers: Transfers::new(lane.turn.config.seed),
            planning: Planning::new(lane.turn.config.seed),
            reservations: Reservations::new(lane.turn.config.seed),
            turns: Turns::default(),
            deferred_declines: vec![],
            wallet_checks: BTreeMap::new(),
            attempts: Attempts::new(Serial { term, sequence: next_sequence }),
            careful_until: Monotonic::ZERO,
            remote_attempts: RemoteAttempts::new(lane.turn.now, state.prepared.next_number()),
            searches: VecDeque::new(),
            comparisons: SumChecks::default(),
            restart_checks: RestartChecks::default(),
            lists: Lists::default(),
            listings: Listings::new(),
            shared_listings: SharedListings::new(),
            marked: MarkedRequests::new(),
            repairing: Repairing::default(),
            peer_losses: PeerLosses::new(),
            spare_transfers: Spares::default(),
            patient: VecDeque::new(),
            awaiting_room: BTreeSet::new(),
            resting: BTreeSet::new(),
            expire_at: lane.turn.now + meridian_protocol::timing::EXPIRY,
            ask_stopped_at: Monotonic::ZERO,
            idleness: Idleness::default(),
            most_under_way: 0,
            openings: Openings::default(),
            reads: BlockedReads::new(lane.turn.config.seed),
            served: Served::default(),
            overshoots: Overshoots::default(),
            unconfirmed: Unconfirmed::default(),
            announced_ahead: 0,
            lacks_disk_room: false,
            reads_dirty: false,
            batch: Draft::default(),
            batch_awaited: false,
            batches_proposed: 0,
            batches_applied: 0,
            batches_at_sweep: 0,
            unapplied: VecDeque::new(),
            unapplied_bytes: 0,
            then: VecDeque::new(),
        });
        let mut leader = Leader { leadership: &mut leadership, ledger, lane };
        if let Some(restart) = restart {
            leader.log_restart(restart);
        }
        leader.inherit();
        leadership
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Whether a sweep could find anything to do.
    pub fn is_busy(&self) -> bool {
        self.attempts.len() + self.remote_attempts.len() + self.reads.len() + self.batch.len() > 0
            || self.transfers.len() > 0
            || !self.searches.is_empty()
            || self.escrow.has_alarms()
            || !self.turns.is_empty()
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
        self.most_under_way =
            self.most_under_way.max(self.transfers.len() + self.remote_attempts.len());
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

    fn log_then(&mut self, record: &Record, then: RareAfterCommit) {
        self.log(record);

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
    fn await_prepare(&mut self, stamp: Timestamp) -> PrepareNumber {
        self.close_at(stamp);
        self.batch_awaited = true;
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
        self.begin_repairs();
        self.log_any_loss();
        self.ledger.check_open_prepares();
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
            self.leadership.escrow.claim(&body.claims(&self.ledger.book), claimant);
            let (identity, original, plan) = (body.identity(), body.original(), body.plan());
            let by = if attempt.owner == self.group() {
                self.inherit_attempt(prepare);
                Draw::Own(identity)
            } else {
                self.leadership.note_remote_draw(original, attempt);
                self.leadership.remote_attempts.insert(prepare, RemoteAttempt::inherited(attempt));
                Draw::Remote(attempt)
            };
            if let Some(plan) = plan {
                self.inherit_hold_change((by, identity), original, &plan);
            }
        }
        self.sweep(true);
    }

    pub fn receive(&mut self, from: Endpoint, message: &LedgerMessage) {
        match *message {
            LedgerMessage::WhoLeads | LedgerMessage::ConfirmTerm(_) => {
                unreachable!("the group answers this itself")
            }
            LedgerMessage::Ask { call, stamp, ref query, token, .. } => {
                let caller = Caller { front: from, call, token };
                match query {
                    Query::Transfer(transfer) => self.transfer(caller, stamp, transfer),
                    Query::HastyTransfer(transfer) => self.hasty_transfer(caller, stamp, transfer),
                    Query::Open { terms, wallets } => {
                        self.open(caller, stamp, *terms, wallets.clone())
                    }
                    &Query::Lookup(identity)
                        if let Some(marked) = self.marked_decision(identity) =>
                    {
                        self.look_up_marked(caller, &marked)
                    }
                    read => self.read(caller, stamp, read),
                }
            }
            LedgerMessage::Prepares(ref batch) => self.prepare_all(from, batch),
            // They may be for other transfers, if that term's leader was restored from a snapshot.
            LedgerMessage::Votes(ref batch) if batch.head.term != self.leadership.term => {}
            LedgerMessage::Votes(ref batch) => self.count_all(batch),
            LedgerMessage::Commits(ref batch) => self.commit_all(batch),
            LedgerMessage::Abort { attempt, lost_until } => self.abort_remote(attempt, lost_until),
            LedgerMessage::WalletCheck(ref wallet_check) => self.wallet_check(from, wallet_check),
            LedgerMessage::Plan(ref request) => self.answer_plan(from, request),
            LedgerMessage::Planned(ref answer) => self.receive_plan(answer),
            LedgerMessage::WalletsChecked { id, participant, finding } => {
                self.wallets_checked(id, participant, finding)
            }
            LedgerMessage::Fence { attempt, trace } => self.fence(from, attempt, trace),
            LedgerMessage::Vote { vote: Vote::Outdated(term), .. } => self.hear_of_term(term),
            // Those come only in batches.
            LedgerMessage::Vote { vote: Vote::Prepared(_), .. } => {}
            // It answers a Fence from before the write-off. We ask again, for the wallet's history.
            LedgerMessage::Vote { serial, vote: Vote::Upheld(_), .. }
                if may_have_lost_entries(serial.term, self.leadership.term) => {}
            LedgerMessage::Vote { serial, participant, vote } => {
                self.count(serial, participant, vote)
            }
            LedgerMessage::Inquire { serial, participant, identity } => {
                if serial.term > self.leadership.term {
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
        if term > self.leadership.term_heard_of && may_have_gone_back(self.leadership.term, term) {
            self.leadership.term_heard_of = term;
            self.leadership
                .log_then(&Record::Close(Timestamp::ZERO), RareAfterCommit::Outdated(term));
        }
    }

    /// The oldest batch that this tenure proposed has been applied to the ledger.
    pub fn applied(&mut self) {
        self.leadership.batches_applied += 1;
        self.leadership.unapplied_bytes -=
            self.leadership.unapplied.pop_front().map_or(0, |it| it.1);
        self.leadership.batch.forget_oldest();
        self.leadership.reads_dirty = true;
        let applied = self.leadership.batches_applied;
        self.leadership.overshoots.end_entry(self.ledger.state.closed);
        self.follow_up_prepares();
        while let Some((_, then)) =
            self.leadership.then.pop_front_if(|(batch, _)| *batch <= applied)
        {
            self.follow_up(then);
        }
    }

    fn follow_up_prepares(&mut self) {
        let end = self.ledger.state.prepared.next_number();
        while self.leadership.next_applied < end {
            let first = self.leadership.next_applied;
            self.leadership.next_applied = end.min(first + PREPARES_AT_ONCE);
            self.leadership.prefetch_applied(self.ledger, first..self.leadership.next_applied);
            for prepare in first..self.leadership.next_applied {
                match self.ledger.state.prepared.get(prepare) {
                    Some(it) if it.attempt.owner == self.group() => self.begun(it.attempt.serial),
                    Some(it) => self.prepared(prepare, it.stamp),
                    // The same entry has aborted it.
                    None => {}
                }
            }
        }
    }

    fn follow_up(&mut self, then: RareAfterCommit) {
        match then {
            RareAfterCommit::Aborted(serial) => self.aborted(serial),
            RareAfterCommit::Declined(identity) => self.declined(identity),
            RareAfterCommit::BackedOff(identity) => self.backed_off(identity),
            RareAfterCommit::Rejected(identity, why) => self.rejected(identity, why),
            RareAfterCommit::Fenced(attempt) => self.fenced(attempt),
            RareAfterCommit::Recalled(serial, participant, vote) => {
                self.count(serial, participant, vote)
            }
            RareAfterCommit::Vote(to, attempt, vote) => self.vote(to, attempt, vote),
            RareAfterCommit::Planned(to, answer) => self.send_plan(to, answer),
            RareAfterCommit::Denied(to, wallet_check, why) => self.deny(to, &wallet_check, why),
            RareAfterCommit::Answer(caller, after, answer) => self.answer(caller, after, answer),
            RareAfterCommit::Opened => self.leadership.openings.finish_oldest(),
            RareAfterCommit::Leased(end) => self.leadership.lease_end = end,
            RareAfterCommit::Outdated(term) => self.leadership.term_to_pass = Some(term),
            RareAfterCommit::Agreement(step) => self.follow_up_agreement(*step),
        }
    }

    /// Gives another chance to whatever waited for this turn's events, and sends the batches that the turn has filled.
    /// It is due after every other call.
    pub fn wake(&mut self) {
        if !self.leadership.awaiting_room.is_empty() && self.leadership.reads_dirty {
            self.retry_awaiting_room();
        }
        if self.leadership.escrow.has_alarms() {
            let horizon = self.horizon();
            self.leadership.escrow.ring_alarms(horizon);
        }
        loop {
            if let Some(rider) = self.ledger.state.rides.news.pop() {
                self.ride_ended(rider);
            } else if let Some(slot) = self.leadership.escrow.woken.pop() {
                self.serve_queue(slot);
            } else if let Some(original) = self.leadership.turns.next_due() {
                self.serve_turns(original);
            } else if !self.review_deferred_declines() {
                break;
            }
        }
        self.give_up_front_rounds();
        if std::mem::take(&mut self.leadership.reads_dirty) {
            self.retry_reads();
        }
        self.note_flips_in_escrow();
        self.answer_confirmed();
        self.send_batches();
        self.leadership.attempts.tidy();
        self.leadership.remote_attempts.tidy();
    }

    /// Before anything that was ruled is told or proposed.
    #[inline(always)]
    fn note_flips_in_escrow(&mut self) {
        self.ledger.passes_parity(!self.leadership.escrow.has_met_flip.get());
    }

    /// Commits go first, since a Prepare may spend what they pay.
    fn send_batches(&mut self) {
        self.leadership.commits.flush(self.lane.peers);
        self.leadership.votes.flush(self.lane.peers);
        self.leadership.prepares.outbox.flush(self.lane.peers);
    }

    fn serve_queue(&mut self, slot: Slot) {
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

    /// Logs what was left to ride. If `thorough`, it also looks over all that is under way, to send
    /// again what seems lost and give up on what is too old.
    pub fn sweep(&mut self, thorough: bool) {
        self.leadership.prepares.watermark = self.ledger.watermark();
        self.leadership.overshoots.forget(self.ledger.safe_time());
        self.apply_deferred_wait_die();
        self.retry_after_backoff();
        self.sweep_turns();
        self.search_history();
        if thorough {
            self.sweep_attempts();
            self.sweep_remote_attempts();
            self.ask_stopped_owners();
            self.sweep_wallet_checks();
            self.expire_parked();
            self.leadership.sweep_planning(self.lane.turn.now);
            self.leadership.sweep_reservations(self.lane.turn.now);
            self.leadership.reads.mark_all_dirty();
            self.leadership.reads_dirty = true;
            let needed = std::mem::take(&mut self.leadership.most_under_way);
            self.leadership.transfers.shrink(needed);

            self.leadership.remote_attempts.shrink(needed);
            self.leadership.prepares.outbox.shrink(needed);
            self.leadership.commits.shrink(needed);
            self.leadership.escrow.shrink(needed);
            self.leadership.spare_transfers.shrink(needed);
        }
        // In a busy group the next entry is about to come anyway.
        let leadership = &mut self.leadership;
        let earlier =
            std::mem::replace(&mut leadership.batches_at_sweep, leadership.batches_proposed);
        leadership.batch_awaited |=
            earlier == leadership.batches_proposed && !leadership.batch.is_empty();
    }

    /// Ends the tenure, and tells everyone who waits on it to look for the next. Returns its last
    /// records, which cut the lease back so that a chosen successor need not wait it out.
    pub fn resign(mut self, handover_target: Option<NodeId>) -> Draft {
        self.note_flips_in_escrow();
        self.send_batches();
        self.leadership.log(&Record::CutLease { end: self.leadership.floor });
        let mut fronts: Vec<Endpoint> = self.leadership.reads.fronts().collect();
        fronts.extend(self.leadership.unconfirmed.fronts());
        fronts.extend(self.leadership.transfers.fronts());
        fronts.extend(self.leadership.attempts.fronts());
        fronts.extend(self.leadership.remote_attempts.coordinators());
        fronts.extend(self.leadership.then.iter().filter_map(|(_, then)| then.waiter()));
        fronts.sort_unstable();
        fronts.dedup();
        for front in fronts {
            self.tell_not_leading(front, handover_target);
        }
        let last_records = std::mem::take(&mut self.leadership.batch);
        if self.ledger.flaw().is_some() { Draft::default() } else { last_records }
    }

    /// Acts on a commit at once. Its record goes ahead of whatever is claimed because of it.
    fn post(&mut self, prepare: PrepareNumber, timestamp: Timestamp) {
        self.ledger.post(prepare, timestamp);
        self.log_posted(prepare, timestamp);
    }

    #[inline]
    fn log_posted(&mut self, prepare: PrepareNumber, timestamp: Timestamp) {
        if let Some(prepared) = self.ledger.state.prepared.get(prepare) {
            self.leadership.overshoots.add(prepared.stamp, timestamp);
        }
        self.leadership.log_commit(prepare, timestamp);
    }

    /// Frees the claims of a Prepare that the ledger still has.
    #[inline(always)]
    fn release(&mut self, prepare: PrepareNumber, place: Place, committed: Option<Timestamp>) {
        let prepared = self.ledger.prepared(prepare);
        let Leadership { escrow, reads, reads_dirty, .. } = &mut *self.leadership;
        prepared.body.for_each_posting(|posting| {
            escrow.release(&[posting], prepared.stamp, place, committed);
            reads.mark_wallet_dirty(posting.slot);
        });
        *reads_dirty = true;
    }

    fn tell_not_leading(&mut self, to: Endpoint, handover_target: Option<NodeId>) {
        self.lane
            .peers
            .send(to, wire::Message::NotLeading { group: self.group(), handover_target });
    }

    fn answer(&mut self, caller: Caller, after: Timestamp, answer: Answer) {
        self.answer_inline(caller, after, answer);
    }

    /// For a caller that knows the kind of answer, which then needs no dispatch and no copy.
    #[inline(always)]
    fn answer_inline(&mut self, caller: Caller, after: Timestamp, answer: Answer) {
        self.note_flips_in_escrow();
        if self.ledger.flaw().is_some() {
            return self.tell_not_leading(caller.front, None);
        }
        self.lane.order.answer(self.lane.peers, caller, self.ledger.group, after, answer);
    }

    #[inline]
    fn rule(&self, claim_request: ClaimRequest) -> EscrowVerdict {
        let at = self.leadership.stamp_above_floor(claim_request.stamp);
        self.leadership.escrow.rule(&self.ledger.book, claim_request, at, || self.horizon())
    }

    fn horizon(&self) -> Horizon {
        let starving = self.lane.turn.profile.starving;
        let round = Span::from_nanos(starving.as_nanos() / 3);
        let overdue = self.lane.order.clock.map_or(Timestamp::MAX, |own| own.latest - round);
        Horizon {
            lately: self.leadership.floor - starving * 2,
            overdue: overdue.max(self.leadership.escrow.rung),
        }
    }

    /// For a Begin or a Prepare just put in the batch.
    #[inline]
    fn claim(&mut self, postings: &[Posting], by: &mut Claimant, ruling: EscrowVerdict) -> Place {
        if ruling == EscrowVerdict::Ride {
            self.lane.turn.counters.rides += 1;
            let (credits, depth) =
                self.leadership.escrow.draw(&self.ledger.book, postings, by.stamp);
            by.depth = by.depth.max(depth);
            self.leadership.attach(&Record::Ride { rider: by.prepare, credits });
        }
        self.leadership.escrow.claim(postings, *by)
    }

    fn inherited_age(&mut self, postings: &[Posting], since: Timestamp) -> Timestamp {
        let inherited = self.leadership.escrow.inherited_age(postings, since);
        self.lane.turn.counters.ages_inherited += u64::from(inherited < since);
        inherited
    }

    fn ride_ended(&mut self, rider: PrepareNumber) {
        match self.ledger.state.prepared.get(rider).map(|prepared| prepared.attempt) {
            Some(attempt) if attempt.owner == self.group() => self.conclude(attempt.serial),
            Some(_) => self.give_vote(rider),
            None => {}
        }
    }

    fn park(&mut self, claim_request: ClaimRequest, waiter: Waiter) {
        self.leadership.escrow.park(
            claim_request,
            waiter,
            self.lane.turn.now,
            self.leadership.floor,
        );
    }

    /// Whether new writes must wait. Those that finish old ones never do.
    fn is_full(&mut self) -> bool {
        self.is_beyond(1, self.lane.unsaved_bytes)
    }

    /// Remote attempts are let in for longer. Their owners have logged them already, so were they turned away
    /// as soon as our own, busy groups would fill each other's logs with Aborts and commit nothing.
    fn is_full_for_remote_attempts(&mut self) -> bool {
        self.is_beyond(2, if self.leadership.is_saved_enough { 0 } else { self.lane.unsaved_bytes })
    }

    fn is_beyond(&mut self, times_the_limit: u64, unsaved_bytes: u64) -> bool {
        let (leadership, limits) = (&self.leadership, self.lane.turn.config.limits);
        // Nearly every Prepare that is not yet applied is among the open ones too.
        let open = leadership.transfers.len() + leadership.remote_attempts.len();
        let unapplied = (leadership.next_prepare - leadership.next_applied) as usize;
        let underway = open.max(unapplied) + leadership.then.len();
        let full = unsaved_bytes > times_the_limit * 3 * limits.unsaved_bytes
            || underway as u64 >= (2 + times_the_limit) * limits.requests as u64;
        self.lane.turn.counters.congested += u64::from(full);
        full || self.ledger.state.breach.is_some()
            || self.is_read_only()
            || self.has_too_much_unfinished(times_the_limit as usize)
    }

    #[inline]
    fn has_too_much_unfinished(&mut self, times_the_limit: usize) -> bool {
        let unapplied = self.leadership.batch.len() + self.leadership.unapplied_bytes;
        let full = unapplied + self.ledger.prepared_bytes >= times_the_limit * UNFINISHED_BYTES_MAX;
        self.lane.turn.counters.congested += u64::from(full);
        full
    }
}
