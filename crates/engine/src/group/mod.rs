//! One group on one lane: its replica, the ledger that the replica's log feeds, and, while it leads,
//! its `Leadership`. This module keeps the three in step.
//!
//! A handover leaves a few round trips in which nobody serves. So that nobody searches or tries again later
//! meanwhile, the old leader names its handover target, and the handover target keeps what comes until it can serve.

mod checking;
mod checkpoints;
mod comparing;
mod copying;
mod memory;
mod mending;
mod quarantine;
mod room;
mod set;

use meridian_commit::leader::{FEW_ROWS, Leader, Leadership, Restart, vote_for_leader};
use meridian_commit::ledger::{Draft, Ledger};
use meridian_model::limits::BULK_WALLETS;
use meridian_model::{Endpoint, GroupId, NodeId, WalletId, WriteOffOrder};
use meridian_protocol::ports::{
    Book, BookSize, Damage, GroupStatus, PagingIn, Read, Role, Safeguard,
};
use meridian_protocol::wire::{
    Answer, Batch, LedgerMessage, LogEnd, Message, Query, ReadRound, ReplicaId, TokenTag,
    WalletCheckResult,
};
use meridian_protocol::{Caller, timing};
use meridian_replication::StoreBacklog;
use meridian_replication::replica::{self, Replica};
use meridian_time::{ERROR_BOUND_MAX, Timestamp};

use crate::lane::Lane;
use checkpoints::Checkpoints;
#[cfg(feature = "sabotage")]
pub use checkpoints::decode_checkpoint;
pub use checkpoints::{encode_checkpoint, founding_base};
use comparing::Comparison;
use copying::Copying;
use mending::Mending;
pub use set::Groups;

/// Further lanes that ask who leads find out by asking again.
const ASKERS_MAX: usize = 1_024;
/// A record takes about as long to replay as so many more bytes of the log.
const UNPACKING: u64 = 32;

pub struct Group<B> {
    pub replica: Replica,
    ledger: Ledger<B>,
    leadership: Option<Box<Leadership>>,
    checkpoints: Checkpoints,
    /// Once set, the ledger stands still and means nothing.
    damage: Option<Damage>,
    copying: Copying,
    mending: Mending<B>,
    comparison: Comparison,
    /// Whether the ledger's breach has been counted and noted.
    has_reported_breach: bool,
    has_reported_disagreement: bool,
    /// Where its log ended when it or most voters last restarted, perhaps on disks that were put back together.
    /// `None` once it has applied a later record of a leader that it has heard, or its own.
    restarted_at: Option<LogEnd>,
    /// How many records the ledger had applied when the lane last looked at its health.
    records_seen: u64,
    /// Lanes that are looking for the leader. They are told the moment that we start to serve.
    askers: Vec<Endpoint>,
    /// What came while we were taking over.
    kept: Vec<(Endpoint, LedgerMessage)>,
    /// Whether the next entry has a Prepare for a coordinator in another region.
    has_far_coordinator: bool,
    /// As of the last tick.
    is_disk_stalled: bool,
    /// Whether it is in the engine's list for this turn.
    pub dirty: bool,
    /// Whether it is in the list of those that propose when the lane has lingered.
    lingering: bool,
}

impl<B: Book> Group<B> {
    fn id(&self) -> GroupId {
        self.ledger.group
    }

    #[inline]
    fn leader<'a>(&'a mut self, lane: &'a mut Lane) -> Option<Leader<'a, B>> {
        let leadership = self.leadership.as_mut().filter(|_| self.ledger.flaw().is_none())?;
        leadership.reads.announced_ahead = self.replica.announced_ahead();
        leadership.reads.unconfirmed.note_rounds(self.replica.read_rounds());
        Some(Leader { leadership, ledger: &mut self.ledger, lane: lane.for_leader() })
    }

    /// Whether anything may be answered from its ledger.
    #[inline]
    fn is_trusted(&self) -> bool {
        self.ledger.flaw().is_none() && !self.comparison.is_disputed
    }

    #[inline]
    pub fn receive(&mut self, lane: &mut Lane, from: Endpoint, message: &LedgerMessage) {
        if let LedgerMessage::Ask { call, stamp, query, token, .. } = message
            && let Some(answer) = self.read_safe(lane, *stamp, query, *token)
        {
            return lane.order.answer(
                &mut lane.peers,
                Caller::new(from, *call),
                self.id(),
                *stamp,
                answer,
            );
        }
        let group = self.id();
        if let (LedgerMessage::WalletCheck(wallet_check), None) = (message, &self.leadership) {
            if self.is_sound() && self.ledger.passes(wallet_check) {
                return lane.for_leader().answer_wallet_check(
                    wallet_check,
                    from,
                    group,
                    WalletCheckResult::Valid,
                );
            }
            lane.for_leader().answer_wallet_check(
                wallet_check,
                from,
                group,
                WalletCheckResult::Unsure,
            );
        }
        if let &LedgerMessage::Inquire { serial, participant, identity } = message
            && self.answers_for_a_leader()
        {
            self.ledger.answer_inquiry(lane.for_leader(), (from, participant), serial, identity);
        }
        // P4: without a clock we start nothing. Finishing what others decided needs none.
        let prepares = matches!(message, LedgerMessage::Prepares(_) | LedgerMessage::Credits(_));
        let starts_work =
            prepares || matches!(message, LedgerMessage::Ask { .. } | LedgerMessage::Transfers(_));
        self.has_far_coordinator |= prepares && !lane.turn.is_in_our_region(from.node);
        if matches!(message, LedgerMessage::WhoLeads) {
            if self.askers.len() < ASKERS_MAX && !self.askers.contains(&from) {
                self.askers.push(from);
            }
        } else if let &LedgerMessage::ConfirmTerm(round) = message {
            // A sick or late lane has enough to do, and its answer would seldom be the first.
            if let (Some(leader), None) = (self.replica.leader(), lane.peers.health.sickness)
                && let Some(peer) = lane.turn.endpoint(leader.node(), group)
                && !lane.peers.is_backed_up(&lane.turn, peer)
            {
                let round = ReadRound::Front(round);
                self.replica.confirm_term(&mut lane.for_replica(), leader.node(), round);
            }
        } else if starts_work && lane.order.clock.is_err() {
            turn_away(lane, from, group, None, message);
        } else if let Some(mut leader) = self.leader(lane) {
            leader.receive(from, message);
            if self.leadership.as_ref().is_some_and(|leadership| leadership.batch_is_full()) {
                self.propose(lane);
            }
        } else if self.replica.is_taking_over(lane.view())
            && self.kept.len() < lane.turn.config.limits.requests
        {
            lane.turn.counters.messages_kept += 1;
            self.kept.push((from, message.clone()));
        } else {
            turn_away(lane, from, group, self.replica.handover_target(), message);
        }
    }

    fn answers_for_a_leader(&self) -> bool {
        self.replica.leader().is_none() && self.is_sound() && !self.replica.is_frozen()
    }

    /// See [`Book::page_in`]. A leader's followers look for no decisions.
    #[inline]
    pub fn page_in(&self, read: Read) -> Option<PagingIn> {
        let is_ours = self.leadership.is_some()
            || self.is_readable()
                && (!matches!(read, Read::Decision(_)) || self.answers_for_a_leader());
        is_ours.then(|| self.ledger.book.page_in(read))?
    }

    /// A follower whose disk has stalled sends readers on at once, and lets none wait for history.
    #[inline]
    fn is_readable(&self) -> bool {
        self.damage.is_none() && (!self.is_disk_stalled || self.leadership.is_some())
    }

    /// See [`Book::prefetch_wallet`].
    #[inline]
    pub fn prefetch(&self, message: &LedgerMessage, step: u8) {
        let book = &self.ledger.book;
        let wallet = |wallet| self.prefetch_wallet(wallet, step);
        match message {
            LedgerMessage::Votes(batch) if let Some(leadership) = &self.leadership => {
                leadership.prefetch_votes(&self.ledger, batch, step)
            }
            LedgerMessage::Commits(batch) if let Some(leadership) = &self.leadership => {
                leadership.prefetch_commits(&self.ledger, &batch.rows, step)
            }
            _ if step > 1 => {}
            LedgerMessage::Credits(Batch { head, rows }) if rows.len() <= FEW_ROWS => {
                rows.iter().for_each(|it| wallet(it.leg.wallet));
                if step == 0 {
                    self.ledger.state.participant_votes.prefetch(head.prepares.owner);
                }
            }
            LedgerMessage::Ask { query: Query::Slice(slice), .. }
                if slice.wallets.len() <= FEW_ROWS =>
            {
                slice.wallets.iter().copied().for_each(wallet)
            }
            LedgerMessage::Prepares(Batch { head, rows }) => {
                let (legs, mut last) = (rows.iter().flat_map(|row| &row.legs), None);
                legs.map(|leg| leg.wallet)
                    .filter(|&it| last.replace(it) != Some(it))
                    .for_each(wallet);
                if step == 0 {
                    self.ledger.state.participant_votes.prefetch(head.owner);
                }
            }
            LedgerMessage::WalletCheck(check) => check.legs.iter().for_each(|it| wallet(it.wallet)),
            LedgerMessage::Ask { query: Query::Balances { wallets, .. }, .. } => {
                wallets.iter().take(BULK_WALLETS).copied().for_each(wallet);
            }
            LedgerMessage::Ask {
                query: Query::Transfer(transfer) | Query::HastyTransfer(transfer),
                ..
            } => {
                wallet(transfer.identity.owner);
                if step == 0 {
                    book.prefetch_decision(transfer.identity);
                }
            }
            _ => {}
        }
    }

    #[inline(always)]
    fn prefetch_wallet(&self, wallet: WalletId, step: u8) {
        if let Some(slot) = self.ledger.book.prefetch_wallet(wallet, step)
            && let Some(leadership) = &self.leadership
        {
            leadership.prefetch_claims(slot);
        }
    }

    /// The ledger, if the answer cannot change at or below `at`. Any replica may serve that past,
    /// with no lease and no clock.
    #[inline]
    pub fn safe_at(&self, at: Timestamp, query: &Query) -> Option<&Ledger<B>> {
        let is_safe = || match *query {
            Query::Scan { scan, .. } => self.ledger.is_safe_for(scan, at),
            _ => at <= self.ledger.safe_time(),
        };
        (self.is_sound() && at <= self.closed() && is_safe()).then_some(&self.ledger)
    }

    #[inline]
    fn is_sound(&self) -> bool {
        self.replica.has_rejoined() && self.is_readable() && self.is_trusted()
    }

    /// Nothing new will be stamped at or below this.
    #[inline]
    pub fn closed(&self) -> Timestamp {
        self.ledger.state.closed
    }

    #[inline]
    fn read_safe(
        &mut self,
        lane: &mut Lane,
        at: Timestamp,
        query: &Query,
        token: TokenTag,
    ) -> Option<Answer> {
        // Its leader may have lost the object of the archive that has this outcome.
        if let (None, &(Query::Lookup(identity) | Query::Line(identity, _))) =
            (&self.leadership, query)
        {
            self.replica.leader().filter(|_| self.is_sound())?;
            let term = self.replica.term();
            let topology = &lane.turn.config.topology;
            let doubt = |it: &_| {
                (self.ledger.may_doubt(it, term) || self.ledger.may_lack_old_legs(it, topology))
                    .then_some(Answer::Again)
            };
            let (decided_at, answer) = self.ledger.final_outcome(identity, query, doubt).ok()??;
            // Only the leader can ask whether lost legs have come back, or were ever posted.
            let is_final = !matches!(answer, Answer::HalfApplied(_) | Answer::Again);
            return (is_final && decided_at <= at.min(self.ledger.safe_time()))
                .then(|| lane.turn.limit_lookup(answer, token));
        }
        let (None, &Query::Balances { ref wallets, how }) = (&self.leadership, query) else {
            return None;
        };
        let answer = self
            .safe_at(at, query)
            .filter(|_| !query.is_strong())?
            .balances(wallets, at, how)
            .ok()?;
        lane.turn.counters.reads_from_followers += 1;
        Some(answer)
    }

    pub fn step(&mut self, lane: &mut Lane, message: raft::eraftpb::Message) {
        // To the leader this is a lost append: it goes on with the others, and sends it again.
        // Heartbeats and votes still pass, so a stuck store causes no election.
        let is_stuck =
            lane.replication.books == StoreBacklog::Stuck || self.replica.is_applying_paused();
        if !message.entries.is_empty() && is_stuck {
            lane.turn.counters.appends_refused += 1;
            return;
        }
        if self.replica.is_overruled_by(&message) {
            self.ledger.note(Err("it has committed entries that a write-off has given up"));
            self.check_for_damage(lane);
            return;
        }
        let offered_index = message.index;
        if let Some(leader) = self.replica.step(&mut lane.for_replica(), message) {
            self.fetch(lane, leader, offered_index);
        }
        self.end_lost_leadership(lane);
    }

    pub fn peer_restarted(&mut self, lane: &mut Lane, node: NodeId) {
        self.replica.peer_restarted(node);
        // It takes every group to be led by the preferred leader, and for some that is the node itself.
        if self.leadership.is_some() && lane.order.clock.is_ok() {
            lane.peers.announce_to(&lane.turn, node, self.id(), self.replica.term());
        }
    }

    /// For a lane that has missed some of our frames. Its next question would go to the old leader.
    pub fn announce_again(&self, lane: &mut Lane, to: Endpoint) {
        if self.leadership.is_some()
            && lane.order.clock.is_ok()
            && self.replica.is_newly_elected(lane.view())
        {
            lane.peers.send(to, Message::Leading { group: self.id(), term: self.replica.term() });
        }
    }

    pub fn take_order(&mut self, lane: &mut Lane, order: WriteOffOrder) {
        self.replica.take_order(&mut lane.for_replica(), order, self.ledger.safe_time());
        self.end_lost_leadership(lane);
    }

    /// Returns whether the replica is frozen.
    pub fn follow_fence(&mut self, lane: &mut Lane) -> bool {
        self.replica.follow_fence(&mut lane.for_replica());
        self.end_lost_leadership(lane);
        self.replica.is_frozen()
    }

    /// Called after all that can unseat a leader, so a tenure never sees another term's entries.
    fn end_lost_leadership(&mut self, lane: &mut Lane) {
        let replica = &self.replica;
        if self
            .leadership
            .as_ref()
            .is_some_and(|leadership| !replica.leads() || leadership.term() != replica.term())
        {
            self.resign(lane, None);
        }
    }

    /// Ends the tenure if there is one, and returns its last records.
    fn resign(&mut self, lane: &mut Lane, handover_target: Option<NodeId>) -> Option<Draft> {
        let leadership = &mut self.leadership.take()?;
        Some(
            Leader { leadership, ledger: &mut self.ledger, lane: lane.for_leader() }
                .resign(handover_target),
        )
    }

    /// Ends the tenure if there is one, although the replica still leads.
    fn stop_serving(&mut self, lane: &mut Lane, handover_target: Option<NodeId>) {
        let mut last_records = self.resign(lane, handover_target).unwrap_or_default();
        while !last_records.is_empty() {
            self.replica.propose(&mut lane.for_replica(), last_records.take());
        }
    }

    /// Leaves no one waiting for a replica that is about to be dropped.
    fn dissolve(&mut self, lane: &mut Lane) {
        self.resign(lane, None);
        self.receive_kept_again(lane);
    }

    fn receive_kept_again(&mut self, lane: &mut Lane) {
        let group = self.id();
        let kept = std::mem::take(&mut self.kept).into_iter();
        lane.peers
            .inbox
            .extend(kept.map(|(from, message)| (from, Message::Ledger { group, message })));
    }

    fn begin_leadership_if_due(&mut self, lane: &mut Lane) {
        // Waiting out the old lease is not what makes it safe: the floor does. But stamps far ahead
        // of the clock would hold up every reply that depends on them, in every group they reach.
        let waited = |latest| {
            self.ledger.state.lease_end < latest + ERROR_BOUND_MAX
                || !lane.turn.keeps(Safeguard::Lease)
        };
        if self.leadership.is_none()
            && self.replica.is_established()
            && self.is_trusted()
            && lane.order.clock.map_or(true, |own| waited(own.latest))
        {
            lane.turn.counters.tenures += 1;
            lane.peers.routes.learn(self.id(), lane.turn.config.me);
            let is_first = self.restarted_at.is_some();
            if lane.order.clock.is_ok() {
                lane.peers.announce(&lane.turn, self.id(), self.replica.term(), is_first);
            }
            let restart =
                is_first.then(|| Restart { unskipped_term: self.replica.unskipped_term() });
            let leadership = Leadership::begin(
                self.replica.term(),
                restart,
                &mut self.ledger,
                lane.for_leader(),
            );
            self.leadership.insert(leadership).lacks_disk_room =
                self.replica.lacks_disk_room(lane.view());
        }
    }

    /// Applies what is committed, and sends and writes what Raft has ready.
    pub fn advance(&mut self, lane: &mut Lane) {
        if !self.check_for_damage(lane) {
            return self.replica.advance_withdrawn(&mut lane.for_replica());
        }
        if self.replica.take_restart_of_majority() {
            self.end_lost_leadership(lane);
            self.stop_serving(lane, None);
            self.restarted_at = Some(self.replica.log_end());
        }
        self.pause_if_out_of_memory(lane);
        if self.replica.has_ready() {
            for entry in self.replica.advance(&mut lane.for_replica()) {
                self.checkpoints.log_bytes += replica::cost(entry.data.len());
                if self.replica.apply(&entry) && self.ledger.flaw().is_none() {
                    let closed = self.ledger.state.closed;
                    let first = self.ledger.state.prepared.next_number();
                    self.checkpoints.log_bytes += UNPACKING * self.ledger.apply(&entry.data);
                    if lane.turn.unpacks_at_random() {
                        self.ledger.unpack_all();
                    }
                    self.take_digest_if_due(closed);
                    if entry.term == self.replica.term() && self.replica.leader().is_some() {
                        self.restarted_at.take_if(|it| self.replica.applied > *it);
                    }
                    if let Some(mut leader) = self.leader(lane) {
                        leader.applied();
                    } else {
                        self.ledger.state.rides.news.clear();
                        if self.replica.is_ahead_at(entry.index) && self.is_trusted() {
                            vote_for_leader(&mut self.ledger, lane.for_leader(), first);
                        }
                    }
                } else if let Some(after) = replica::history_kept_by(&entry) {
                    self.ledger.note_loss(after, entry.term);
                }
            }
            self.replica.evict();
            self.count_history(lane);
            lane.order.proved.raise(self.ledger.state.closed - timing::LOGGED_AHEAD_MAX);
            if self.check_for_damage(lane) {
                self.tell_of_breach(lane);
            }
        }
        self.begin_leadership_if_due(lane);
        if !self.kept.is_empty()
            && (self.leadership.is_some() || !self.replica.is_taking_over(lane.view()))
        {
            self.receive_kept_again(lane);
        }
        if self.leadership.is_some() && lane.order.clock.is_ok() {
            let (group, term) = (self.id(), self.replica.term());
            for asker in self.askers.drain(..) {
                lane.peers.send(asker, Message::Leading { group, term });
            }
        }
    }

    pub fn wake(&mut self, lane: &mut Lane) {
        if let Some(mut leader) = self.leader(lane) {
            leader.wake();
        }
    }

    /// Returns whether it had any.
    pub fn flush_deferred_declines(&mut self, lane: &mut Lane) -> bool {
        self.leader(lane).is_some_and(|mut leader| leader.flush_deferred_declines())
    }

    /// The question for strong reads shares its frame with the entry, if there is one.
    pub fn propose(&mut self, lane: &mut Lane) {
        if self.ledger.flaw().is_some() {
            return self.dissolve(lane);
        }
        if let Some(leadership) = &mut self.leadership
            && leadership.reads.unconfirmed.needs_round
        {
            leadership.reads.unconfirmed.needs_round =
                !self.replica.begin_read_round(&mut lane.for_replica());
        }
        while let Some(entry) = self.leadership.as_mut().and_then(|it| it.take_batch(lane.turn.now))
        {
            self.replica.propose(&mut lane.for_replica(), entry);
            let is_last = !self.leadership.as_ref().is_some_and(|it| it.has_proposal());
            if is_last && std::mem::take(&mut self.has_far_coordinator) {
                self.replica.announce_when_saved();
            }
        }
    }

    pub fn needs_sweeping(&self) -> bool {
        match &self.leadership {
            Some(leadership) => leadership.is_busy() || !self.askers.is_empty(),
            None => self.replica.leads() || !self.kept.is_empty(),
        }
    }

    pub fn sweep(&mut self, lane: &mut Lane, thorough: bool) {
        if let Some(mut leader) = self.leader(lane) {
            leader.sweep(thorough);
        }
    }

    /// Returns whether it did anything. `handovers` is how many more the lane allows in this tick.
    pub fn tick(&mut self, lane: &mut Lane, handovers: &mut usize) -> bool {
        self.is_disk_stalled = lane.replication.is_disk_stalled(&lane.turn);
        if let Some(leadership) = &mut self.leadership {
            leadership.lacks_disk_room = self.replica.lacks_disk_room(lane.view());
            self.replica.repeat_read_round(&mut lane.for_replica());
        }
        let mut has_compared = false;
        if self.check_for_damage(lane) {
            self.follow_checkpoint(lane.turn.now);
            self.report_breach(lane);
            has_compared = self.compare(lane) | self.check_agreement(lane);
        }
        if !self.replica.tick(&mut lane.for_replica()) {
            return has_compared;
        }
        if let Some(term) = self.leadership.as_ref().and_then(|it| it.term_to_pass) {
            self.replica.pass_given_up_term(&mut lane.for_replica(), term);
        }
        self.end_lost_leadership(lane);
        if self.leadership.is_none() {
            return true;
        }
        let book = &self.ledger.book;
        let size =
            || BookSize { wallets: book.footprint().as_wallets(), bytes: book.saved_bytes() };
        self.replica.prepare_relief(&mut lane.for_replica(), size);
        let have_all_history = |nodes: &[NodeId]| book.is_archive_kept_by(nodes);
        if let Some((change, replica)) =
            self.replica.next_change(&mut lane.for_replica(), have_all_history)
        {
            self.replica.propose_change(&mut lane.for_replica(), change, replica);
        } else if *handovers > 0
            && self.replica.may_hand_over(lane.view())
            && let Some(successor) = self.successor(lane)
        {
            *handovers -= 1;
            self.stop_serving(lane, Some(successor.node()));
            self.replica.hand_over(&mut lane.for_replica(), successor);
        }
        true
    }

    fn successor(&self, lane: &Lane) -> Option<ReplicaId> {
        let sounder =
            || self.replica.successor_while_mending(lane.view(), self.mending.better_leader?);
        self.replica.successor(lane.view()).or_else(sounder)
    }

    pub fn status(&self, lane: &Lane) -> GroupStatus {
        let replica = &self.replica;
        let role = match () {
            // An operator may write off a damaged replica, so it must stay damaged across a crash.
            () if self.damage.is_some() && !lane.replication.awaits_book(self.id()) => {
                Role::Damaged
            }
            () if self.leadership.is_some() && lane.order.clock.is_ok() => Role::Leader,
            () if replica.leads() => Role::Elected,
            () if replica.is_recovering() => Role::Recovering,
            () if !replica.has_rejoined() || self.copying.is_behind() => Role::CatchingUp,
            () if replica.members.voters.contains(&replica.id) => Role::Follower,
            () => Role::Learner,
        };
        let nodes =
            |replicas: &[ReplicaId]| replicas.iter().map(|replica| replica.node()).collect();
        GroupStatus {
            group: self.id(),
            role,
            leader: replica.leader().map(ReplicaId::node),
            term: replica.term(),
            last_index: replica.log_end().index,
            last_term: replica.log_end().term,
            applied_index: replica.applied.index,
            saved_index: replica.saved_index(),
            voters: nodes(&replica.members.voters),
            learners: nodes(&replica.members.learners),
            stand_ins: replica.stand_ins(lane.view()).map(|it| it.replica.node()).collect(),
            written_off: replica.written_off_nodes(),
            unheard_voters: replica.unheard_voters(lane.view()),
            voters_heard_within: replica.voters_heard_within(lane.view()),
            refuses_release: replica.refuses_release(lane.view()),
            is_removed: replica.is_removed(lane.view()),
            lost_voter: replica.lost_voter(lane.view()),
            logged_epoch: replica.members.epoch,
            logged_count: replica.count(),
            waiting_for: replica.waiting_for(lane.view()),
            held_because: replica.why_held(lane.view()),
            view: replica.view,
            ruling: replica.ruling,
            replica_id: replica.id.0,
            applied_term: replica.applied.term,
            is_intact: replica.is_intact() && !lane.turn.rollback_evidence.may_be_rewound,
            is_refilling: replica.is_refilling(),
            freeze: replica.saved_freeze(),
            wallets: self.ledger.book.wallets(),
            saved_bytes: self.ledger.book.saved_bytes(),
            open_prepares: self.ledger.state.prepared.len(),
            first_prepare: (self.ledger.state.prepared.iter())
                .find(|(_, it)| it.committed.is_none())
                .map(|(_, it)| (it.attempt.owner, it.stamp)),
            records: self.ledger.records_applied,
            on_loan: role == Role::Leader && replica.is_on_loan(lane.view()),
            is_disputed: self.comparison.is_disputed,
            lacks_disk_room: self.leadership.as_ref().is_some_and(|it| it.lacks_disk_room),
            breach: self.ledger.state.breach,
            disagreement: self.ledger.state.agreement.disagreement,
            reconciling: self.reconciling(),
            half_applied: self.ledger.state.agreement.half_applied.len(),
            is_comparing: self
                .leadership
                .as_ref()
                .is_some_and(|it| it.is_comparing() || self.reconciling().is_some()),
            is_stalled: match &self.leadership {
                Some(leadership) => leadership.backlog(lane.turn.now) > timing::COMMIT_OVERDUE,
                None => replica.is_unled(lane.view()),
            },
        }
    }
}

/// Tells the sender that this lane does not serve the group, if it is waiting to hear.
pub fn turn_away(
    lane: &mut Lane,
    from: Endpoint,
    group: GroupId,
    handover_target: Option<NodeId>,
    message: &LedgerMessage,
) {
    match *message {
        LedgerMessage::WhoLeads
        | LedgerMessage::ConfirmTerm(_)
        | LedgerMessage::WalletsChecked { .. }
        | LedgerMessage::Vote { .. }
        | LedgerMessage::Votes(_) => {}
        LedgerMessage::Ask { call, stamp, .. } => {
            if handover_target.is_some() {
                lane.peers.send(from, Message::NotLeading { group, handover_target });
            }
            lane.order.answer(
                &mut lane.peers,
                Caller::new(from, call),
                group,
                stamp,
                Answer::NotLeader,
            );
        }
        LedgerMessage::Transfers(ref batch) => lane.for_leader().ask_all_singly(from, group, batch),
        _ => lane.peers.send(from, Message::NotLeading { group, handover_target }),
    }
}
