//! What a group's leader does beyond replication, for one tenure.
//!
//! A tenure starts when the replica leads and has applied its whole log, and all that it keeps is
//! rebuilt from the ledger then. So a handover, a failover and a called-off handover are one case.
//!
//! It plays four parts, each with its own state: `coordinator` of its own transfers, `participant` in other
//! groups', server of `reads`, and `repair` after a loss. They share `escrow` and the next entry of the log.
//!
//! The *floor* is at or above every timestamp in the log, every read served, and every earlier
//! lease. Each new stamp is above it, which is what makes a read repeatable.

mod claims;
mod coordinator;
mod escrow;
#[cfg(feature = "sabotage")]
mod flips;
mod hashing;
mod legs;
mod limits;
mod memory;
mod opening;
mod outbox;
mod participant;
mod payers_first;
mod planning;
mod prefetching;
mod reads;
mod repair;
mod reservations;
mod stopped;
mod tables;
mod turns;

use std::collections::VecDeque;

use meridian_model::section::Section;
use meridian_model::{Endpoint, GroupId, Identity, Invalid, NodeId, Outcome};
use meridian_protocol::Caller;
use meridian_protocol::ports::{Book, Safeguard, Serial, Slot};
use meridian_protocol::sizes::ENTRY_BYTES_FULL;
use meridian_protocol::terms::may_have_lost_entries;
use meridian_protocol::wire::{self, Answer, AttemptId, LedgerMessage, Query, Vote};
use meridian_time::{Monotonic, Span, Timestamp};

use crate::Context;
use crate::ledger::{Draft, Ledger, PrepareNumber, Prepared, Record, SectionHead};
use claims::{Bunch, Lookups};
use coordinator::Coordinator;
use escrow::{Age, Claimant, Escrow};
#[cfg(feature = "sabotage")]
pub use flips::UnderWay;
use legs::LookupError;
use opening::Openings;
pub use outbox::vote_for_leader;
use participant::Participant;
use participant::remote_attempts::RemoteAttempt;
use planning::{Draw, Planning};
pub use prefetching::FEW_ROWS;
use reads::Reads;
use repair::Repair;
use repair::agreement::AgreementStep;
pub use repair::restart_check::Restart;
use reservations::Reservations;
use stopped::Idleness;
use turns::Turns;

/// What to do once a record other than a Prepare is committed.
enum RareAfterCommit {
    Aborted(Serial),
    Declined(Identity, Outcome),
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
    pub term_to_pass: Option<u64>,
    floor: Timestamp,
    /// The highest timestamp that has been proposed.
    closing: Timestamp,
    next_prepare: PrepareNumber,
    /// The first Prepare that is yet to be committed and followed up.
    next_applied: PrepareNumber,
    /// The Prepares below this are from earlier tenures.
    inherited_below: PrepareNumber,
    coordinator: Coordinator,
    participant: Participant,
    pub reads: Reads,
    repair: Repair,
    escrow: Escrow,
    /// Empty between uses.
    bunch: Bunch,
    lookups: Lookups,
    planning: Planning,
    turns: Turns,
    reservations: Reservations,
    openings: Openings,
    idleness: Idleness,
    /// Since the last thorough sweep. Between two batches the tables are empty, which tells nothing.
    most_under_way: usize,
    /// Whether the group has less than its share of what the lane has yet to save. If so, turning
    /// its remote attempts away would not relieve the lane.
    pub is_saved_enough: bool,
    /// New transfers and openings are rejected.
    pub lacks_disk_room: bool,
    memory_share: Option<memory::Share>,
    promised: memory::Promised,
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
        let (seed, next_prepare) = (lane.turn.config.seed, state.prepared.next_number());
        let mut leadership = Box::new(Self {
            term,
            term_to_pass: None,
            floor: state.closed.max(leased),
            closing: state.closed,
            next_prepare,
            next_applied: next_prepare,
            inherited_below: next_prepare,
            coordinator: Coordinator::new(term, ledger, lane.turn),
            participant: Participant::new(lane.turn.now, next_prepare),
            reads: Reads::new(seed),
            repair: Repair::new(term),
            escrow: Escrow::new(lane.turn.profile.starving, seed),
            bunch: Bunch::default(),
            lookups: Lookups::default(),
            planning: Planning::new(seed),
            turns: Turns::default(),
            reservations: Reservations::new(seed),
            openings: Openings::default(),
            idleness: Idleness::default(),
            most_under_way: 0,
            is_saved_enough: true,
            lacks_disk_room: false,
            memory_share: None,
            promised: memory::Promised::default(),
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
        self.coordinator.is_busy()
            || self.participant.is_busy()
            || self.reads.blocked.len() + self.batch.len() > 0
            || self.reads.slices.are_blocked()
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
            self.most_under_way.max(self.coordinator.transfers.len() + self.participant.len());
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

    /// Returns the number of its first Prepare. Only a participant's has a `watermark`.
    #[inline]
    fn log_section(
        &mut self,
        head: SectionHead,
        watermark: Option<Serial>,
        rows: &Section,
    ) -> PrepareNumber {
        self.batch.section(head, watermark, rows);
        let first = self.await_prepare(head.stamp_of(rows.len() - 1));
        self.next_prepare = first + rows.len() as u64;
        first
    }

    #[inline]
    pub fn prefetch_claims(&self, slot: Slot) {
        self.escrow.prefetch(slot);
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
        self.ledger.unpack_all();
        let open: Vec<_> = self.ledger.state.prepared.iter().map(|(number, _)| number).collect();
        for prepare in open {
            let Prepared { attempt, stamp, ref body, committed, .. } =
                *self.ledger.prepared(prepare);
            if let Some(timestamp) = committed {
                self.lane.turn.counters.commits_relogged += 1;
                self.log_posted(prepare, timestamp, false);
                continue;
            }
            let claimant = Claimant {
                prepare,
                stamp,
                age: Age::default(),
                is_ours: false,
                is_funded: false,
                depth: 0,
            };
            let (identity, original, plan) = (body.identity(), body.original(), body.plan());
            let book = &self.ledger.book;
            self.leadership.escrow.claim(book, (&body.claims(book), plan.as_ref()), claimant);
            let by = if attempt.owner == self.group() {
                self.inherit_attempt(prepare);
                Draw::Own(identity)
            } else {
                self.leadership.note_remote_draw(original, attempt);
                self.leadership
                    .participant
                    .remote_attempts
                    .insert(prepare, RemoteAttempt::inherited(attempt));
                Draw::Remote(attempt)
            };
            if let Some(plan) = plan {
                self.inherit_memory_for(prepare, &plan);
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
                        self.open(caller, stamp, *terms, wallets.clone(), &[])
                    }
                    Query::OpenNamed { terms, wallets: names } => {
                        let wallets = names.iter().map(|it| it.wallet).collect();
                        self.open(caller, stamp, *terms, wallets, names)
                    }
                    &Query::Lookup(identity)
                        if let Some(marked) = self.marked_decision(identity) =>
                    {
                        self.look_up_marked(caller, &marked)
                    }
                    Query::Slice(slice) => self.read_slice(caller, stamp, slice),
                    read => self.read(caller, stamp, read),
                }
            }
            LedgerMessage::Transfers(ref batch) => {
                self.leadership.coordinator.intake.batches.push((from, batch.clone()))
            }
            LedgerMessage::Credits(ref batch) => self.take_credits(from, batch),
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

    /// The oldest batch that this tenure proposed has been applied to the ledger.
    pub fn applied(&mut self) {
        self.leadership.batches_applied += 1;
        self.leadership.unapplied_bytes -=
            self.leadership.unapplied.pop_front().map_or(0, |it| it.1);
        self.leadership.reads.are_dirty = true;
        let applied = self.leadership.batches_applied;
        self.leadership.reads.overshoots.end_entry(self.ledger.state.closed);
        self.follow_up_own_sections();
        self.follow_up_remote_sections();
        self.follow_up_prepares();
        while let Some((_, then)) =
            self.leadership.then.pop_front_if(|(batch, _)| *batch <= applied)
        {
            self.follow_up(then);
        }
    }

    /// For those that we keep singly. The ledger may have unpacked others, and the same entry may have aborted some.
    fn follow_up_prepares(&mut self) {
        let open = &self.ledger.state.prepared;
        let first = std::mem::replace(&mut self.leadership.next_applied, open.next_number());
        let applied = open.singles_from(first).map(|(prepare, it)| (prepare, it.attempt, it.stamp));
        for (prepare, attempt, stamp) in Vec::from_iter(applied) {
            if attempt.owner == self.group() {
                self.begun(attempt.serial);
            } else if self.leadership.participant.remote_attempts.get(prepare).is_some() {
                self.prepared(prepare, stamp);
            }
        }
    }

    fn follow_up(&mut self, then: RareAfterCommit) {
        match then {
            RareAfterCommit::Aborted(serial) => self.aborted(serial),
            RareAfterCommit::Declined(identity, outcome) => self.declined(identity, outcome),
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
            RareAfterCommit::Leased(end) => self.leadership.reads.lease_end = end,
            RareAfterCommit::Outdated(term) => self.leadership.term_to_pass = Some(term),
            RareAfterCommit::Agreement(step) => self.follow_up_agreement(*step),
        }
    }

    /// Gives another chance to whatever waited for this turn's events, and sends the batches that the turn has filled.
    /// It is due after every other call.
    pub fn wake(&mut self) {
        if self.lane.turn.unpacks_at_random() {
            self.unpack_any_own_row();
            self.unpack_any_remote_row();
        }
        if self.leadership.coordinator.sections.are_ready {
            self.commit_sections();
        }
        if !self.leadership.participant.awaiting_room.is_empty() && self.leadership.reads.are_dirty
        {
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
            } else if !self.leadership.escrow.follow_turn_notes()
                && !self.review_deferred_declines()
            {
                break;
            }
        }
        if !self.leadership.coordinator.intake.batches.is_empty() {
            self.take_batches();
            // Its credits may be what a waiter can ride on.
            return self.wake();
        }
        self.review_short_rows();
        self.give_up_front_rounds();
        if std::mem::take(&mut self.leadership.reads.are_dirty) {
            self.retry_reads();
        }
        self.note_flips_in_escrow();
        self.answer_confirmed();
        self.send_batches();
        self.leadership.coordinator.tidy();
        self.leadership.participant.tidy();
    }

    /// Before anything that was ruled is told or proposed.
    #[inline(always)]
    fn note_flips_in_escrow(&mut self) {
        self.ledger.passes_parity(!self.leadership.escrow.has_met_flip());
    }

    /// Commits go first, since a Prepare may spend what they pay.
    fn send_batches(&mut self) {
        self.leadership.coordinator.commits.flush(self.lane.peers);
        self.leadership.participant.votes.flush(self.lane.peers);
        self.leadership.coordinator.prepares.outbox.flush(self.lane.peers);
    }

    /// Logs what was left to ride. If `thorough`, it also looks over all that is under way, to send
    /// again what seems lost and give up on what is too old.
    pub fn sweep(&mut self, thorough: bool) {
        self.leadership.coordinator.prepares.watermark = self.ledger.watermark();
        self.leadership.reads.overshoots.forget(self.ledger.safe_time());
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
            let horizon = self.horizon();
            self.leadership.escrow.review_precedence(horizon);
            self.leadership.sweep_planning(self.lane.turn.now);
            self.leadership.sweep_reservations(self.lane.turn.now);
            self.age_slices();
            self.leadership.reads.blocked.mark_all_dirty();
            self.leadership.reads.are_dirty = true;
            let needed = std::mem::take(&mut self.leadership.most_under_way);
            self.leadership.coordinator.shrink(needed);
            self.leadership.participant.shrink(needed);
            self.leadership.escrow.shrink(needed);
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
        let mut fronts: Vec<Endpoint> = self.leadership.reads.blocked.fronts().collect();
        fronts.extend(self.leadership.reads.unconfirmed.fronts());
        fronts.extend(self.leadership.reads.slices.fronts());
        fronts.extend(self.leadership.coordinator.fronts());
        fronts.extend(self.leadership.participant.coordinators());
        fronts.extend(self.leadership.then.iter().filter_map(|(_, then)| then.waiter()));
        fronts.sort_unstable();
        fronts.dedup();
        for front in fronts {
            self.tell_not_leading(front, handover_target);
        }
        let last_records = std::mem::take(&mut self.leadership.batch);
        if self.ledger.flaw().is_some() { Draft::default() } else { last_records }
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
}
