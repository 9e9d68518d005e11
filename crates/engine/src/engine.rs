//! One turn of a lane: inputs are handed to their parts, and then the parts run until they are quiet.

mod frames;

use meridian_model::{Endpoint, GroupId, NodeId, Topology, prefetch_all, prefetch_together};
use meridian_protocol::batching::{Period, Rounds};
use meridian_protocol::ports::*;
use meridian_protocol::wire::{Answer, CompactSpan, LedgerMessage, Message, Query, ReplicaId};
use meridian_protocol::{Caller, timing};
use meridian_replication::replica::FOUNDING;
use meridian_time::{Monotonic, Span, Timestamp};

use crate::bulk::BulkReads;
use crate::front::Front;
use crate::group::{self, Groups};
use crate::lane::Lane;
use crate::paging::{DeferredMessage, Paging};

const PREFETCH_BATCH: usize = 32;

/// One lane of a node.
pub struct Engine<D: Disk> {
    lane: Lane,
    front: Front,
    groups: Groups<D>,
    paging: Paging,
    bulk: BulkReads,
    /// Empty between uses. It changes places with the inbox, which its messages may add to.
    taken: Vec<(Endpoint, Message)>,
    /// Requests that wait for the next batch, and how many they are.
    next_batch: Vec<Requests>,
    waiting: usize,
    sweep_at: Monotonic,
    /// Whether the next sweep might find work. If not, the lane sleeps until the next tick.
    busy: bool,
}

impl<D: Disk> Engine<D> {
    /// The log writes that create a new cluster's replicas on `node`. They are made once, when its
    /// data folder is formatted, and never because a disk is found empty.
    pub fn founding_writes(topology: &Topology, node: NodeId) -> LogBatch {
        let replica = ReplicaId::new(FOUNDING.index, node).0;
        let state = ReplicaState {
            replica,
            term: FOUNDING.term,
            commit: FOUNDING.index,
            ..ReplicaState::default()
        };
        let founded =
            (0..).zip(&topology.placement).filter(|(_, place)| place.founders.contains(&node));
        let writes = founded.map(|(group, _)| (group, LogWrite::State(state.clone()))).collect();
        LogBatch { number: 0, writes, sync: true }
    }

    /// `stored` holds the replicas for which `topology.endpoint` names this lane.
    pub fn new(config: Config, disk: D, stored: Vec<Stored<D::Book>>) -> Self {
        let mut lane = Lane::new(config);
        let front = Front::new(&mut lane);
        let groups = Groups::new(&mut lane, disk, stored);
        Self {
            lane,
            front,
            groups,
            paging: Paging::default(),
            bulk: BulkReads::default(),
            taken: vec![],
            next_batch: vec![],
            waiting: 0,
            sweep_at: Monotonic::ZERO,
            busy: false,
        }
    }

    #[cfg(feature = "sabotage")]
    pub fn remove_safeguard(&mut self, safeguard: Safeguard) {
        self.lane.turn.removed.push(safeguard);
    }

    #[cfg(feature = "sabotage")]
    pub fn unpack_at_random(&mut self, percent: u32) {
        self.lane.turn.unpacking = percent;
    }

    /// None unless it leads the group, and has such a transfer under way.
    #[cfg(feature = "sabotage")]
    pub fn flip_bit(
        &mut self,
        group: meridian_model::GroupId,
        what: crate::UnderWay,
    ) -> Option<()> {
        self.groups.get_mut(group)?.flip_bit(what)
    }

    #[cfg(feature = "sabotage")]
    pub fn replicas(&self) -> impl Iterator<Item = crate::probe::ReplicaView<'_>> {
        self.groups.iter().map(|group| crate::probe::ReplicaView::of(&group.replica))
    }

    /// How many messages of the commit protocol it has handled, with each row of a batch as one. The simulator charges for each.
    #[cfg(feature = "sabotage")]
    pub fn messages(&self) -> u64 {
        self.lane.turn.counters.messages
    }

    /// Takes in a batch of inputs and gives out what follows from them. Returns how long the driver
    /// may wait before the next turn if no input comes. Larger batches are cheaper.
    pub fn turn(
        &mut self,
        reading: Reading,
        inputs: impl IntoIterator<Item = Input<D::Book>>,
        effects: &mut Vec<Effect>,
    ) -> Span {
        self.lane.begin_turn(reading);
        self.front.reseed_call_ids(reading.counter);
        self.take_all(inputs);
        let bulk = self.bulk.begin_turn(&mut self.lane);
        let mut bulk = bulk.into_iter();
        self.paging.begin_turn();
        while let Some(deferred) = self.paging.take_ready(&mut self.lane).or_else(|| bulk.next()) {
            let DeferredMessage { from, group, message } = deferred;
            self.hand_to_group(from, group, &message);
        }
        self.run_timers();
        self.finish_turn();
        for (caller, group, at, query) in std::mem::take(&mut self.lane.safe_scans) {
            self.bulk.add(&mut self.lane, caller, group, at, query);
        }
        let front_wait = self.front.consult_witnesses(&mut self.lane);
        self.groups.note_writers(&self.lane);
        self.lane.end_turn(effects);

        self.busy |= self.front.under_way() > 0;
        if self.groups.any_dirty()
            || !self.lane.peers.inbox.is_empty()
            || self.lane.peers.routes.found
        {
            return Span::ZERO;
        }
        let mut timer = self.lane.turn.tick_at;
        if !self.lane.turn.batching.has_round_soon() {
            let sweep_at = if self.busy { self.sweep_at } else { Monotonic::MAX };
            timer = timer.min(sweep_at).min(self.lane.peers.links.turn_by());
        }
        front_wait
            .min(self.lane.turn.batching.wait())
            .min(self.paging.wait())
            .min(self.bulk.wait())
            .min(timer - self.lane.turn.now)
            .max(Span::ZERO)
    }

    /// Does a small step of a bulk read, whose answer the next turn sends. Returns `None` if none is
    /// ready, and otherwise about how much longer this has made that turn.
    pub fn read_in_bulk(&mut self) -> Option<Span> {
        self.bulk.step(&mut self.lane, &self.groups)
    }

    pub fn has_bulk_reads(&self) -> bool {
        self.bulk.are_ready()
    }

    /// The highest time that two machines have proved past. It is to be saved every
    /// [`PROVED_SAVING`](crate::PROVED_SAVING), and given to [`Self::recall_past`] at the next start.
    pub fn proved_past(&self) -> ProvedPast {
        let is_whole = self.groups.iter().all(|it| it.replica.has_saved_its_rejoining());
        let whole_at =
            if is_whole { self.lane.order.proved_past(&self.lane.turn) } else { Timestamp::ZERO };
        let time = self.lane.order.proved.time().max(self.lane.order.proved_past(&self.lane.turn));
        ProvedPast { time, whole_at }
    }

    /// Before the first turn.
    pub fn recall_past(&mut self, saved: ProvedPast) {
        self.lane.order.proved.raise(saved.time);
    }

    /// Before the first turn, with the last [`Effect::Keep`] for each peer.
    pub fn restore_nonces(&mut self, kept: KeptNonces) {
        self.lane.peers.links.restore_nonces(kept, self.lane.turn.config.mark_id);
    }

    /// Before the first turn, and whenever it has changed.
    #[inline]
    pub fn set_rollback_evidence(&mut self, rollback_evidence: RollbackEvidence) {
        self.lane.turn.rollback_evidence = rollback_evidence;
    }

    /// As of the last turn.
    pub fn period(&self) -> Period {
        self.lane.turn.batching.period
    }

    /// How long the log is to wait for other nodes' entries, as of the last turn.
    pub fn sync_wait(&self) -> Span {
        self.lane.turn.batching.period_for_hops().sync_wait()
    }

    /// As of the last turn, if the node keeps any.
    pub fn rounds(&self) -> Option<Rounds> {
        self.lane.turn.batching.rounds()
    }

    /// Whether any request that has started is still to be answered.
    pub fn owes_replies(&self) -> bool {
        self.front.under_way() > 0
    }

    pub fn is_sick(&self) -> bool {
        self.lane.peers.health.sickness.is_some()
    }

    /// The usual round trip to it, or zero. Without a quorum of regions, a stamp's wait for their clocks counts as one.
    pub fn farthest_region(&self) -> Span {
        self.lane.peers.health.farthest_region.max(self.lane.order.lead)
    }

    /// Of any of its groups. A lane that has none hears none, and yet is not cut off.
    pub fn hears_a_majority(&self) -> bool {
        !self.lane.peers.health.is_cut_off && self.groups.iter().next().is_some()
    }

    pub fn standing(&self) -> Standing {
        if self.lane.peers.health.is_cut_off {
            Standing::CutOff
        } else if self.groups.leads_any() {
            Standing::Leading
        } else if self.is_sick() || self.lane.replication.is_unknown_to_a_peer(&self.lane.turn) {
            Standing::Unfit
        } else {
            Standing::Following
        }
    }

    /// Until this many more requests have come, a driver need not wake the lane for them: they would
    /// only join a batch whose start the last turn's wait allows for.
    pub fn room_in_batch(&self) -> usize {
        self.lane.turn.batching.room(self.waiting)
    }

    /// Takes back the buffer of an [`Effect::Send`], for a later frame. This is optional.
    pub fn recycle(&mut self, frame: Vec<u8>) {
        self.lane.peers.links.recycle(frame);
    }

    /// The same for an [`Effect::Replies`].
    pub fn recycle_replies(&mut self, mut replies: meridian_model::Replies) {
        if self.lane.replies.is_empty() {
            replies.clear();
            self.lane.replies = replies;
        }
    }

    pub fn status(&self) -> Status {
        Status {
            groups: self.groups.iter().map(|group| group.status(&self.lane)).collect(),
            quarantined: self.lane.quarantined.iter().map(|(&id, it)| (id, it.damage)).collect(),
            could_hand_over: self
                .groups
                .iter()
                .any(|it| it.replica.could_hand_over(self.lane.view())),
            delays_stop: self.groups.iter().any(|it| it.replica.delays_stop(self.lane.view())),
            disk_wait: self.lane.replication.disk_wait(&self.lane.turn).to_duration(),
            requests_under_way: self.front.under_way() + self.waiting,
            load: self.lane.turn.load.wanted,
            sickness: self.lane.peers.health.sickness,
            rollback_evidence: self.lane.turn.rollback_evidence,
            mark_id: self.lane.turn.config.mark_id,
            leaders: self.lane.peers.routes.announced.clone(),
            counters: self.lane.turn.counters.list(),
        }
    }

    fn take_all(&mut self, inputs: impl IntoIterator<Item = Input<D::Book>>) {
        let starts = self.lane.turn.batching.starts(self.front.under_way(), self.waiting);
        if starts {
            self.start_batch();
        }
        let mut has_requests = false;
        for input in inputs {
            has_requests |= matches!(input, Input::Requests(_));
            match input {
                Input::Requests(requests) if !starts && !requests.has_heavy => {
                    self.waiting += requests.count();
                    self.next_batch.push(requests)
                }
                input => self.take(input),
            }
        }
        if !self.next_batch.is_empty() && !self.lane.turn.batching.requests_wait(self.waiting) {
            self.start_batch();
        }
        self.lane.turn.batching.expect_requests(has_requests);
    }

    fn start_batch(&mut self) {
        let mut batch = std::mem::take(&mut self.next_batch);
        self.lane.turn.counters.batches += u64::from(!batch.is_empty());
        self.waiting = 0;
        batch.first().inspect(|it| it.small.prefetch());
        let mut rest = batch.drain(..);
        while let Some(requests) = rest.next() {
            if let Some(next) = rest.as_slice().first() {
                prefetch_all(&next.requests);
                prefetch_all(&next.conditions);
                next.small.prefetch();
            }
            self.take_requests(requests);
        }
        drop(rest);
        self.next_batch = batch;
    }

    fn take_requests(&mut self, mut requests: Requests) {
        self.front.accept_small(&mut self.lane, &requests);
        let ticket = requests.first_ticket + requests.small.len() as Ticket;
        for (at, request) in std::mem::take(&mut requests.requests).into_iter().enumerate() {
            let time = requests.time_of(requests.conditions.get(at).copied().unwrap_or_default());
            self.front.accept(&mut self.lane, ticket + at as Ticket, request, time);
            // While its messages are still in the cache.
            if self.lane.peers.inbox.len() >= PREFETCH_BATCH {
                self.empty_inbox();
            }
        }
    }

    fn take(&mut self, input: Input<D::Book>) {
        let lane = &mut self.lane;
        match input {
            Input::Requests(requests) => self.take_requests(requests),
            Input::Frame { from, frame } => self.take_frame(from, &frame, true),
            Input::FrameUnderNewerFile { from, frame } => {
                lane.order.pause_haste(&lane.turn, timing::HASTE_WARY);
                self.take_frame(from, &frame, false)
            }
            Input::Revoked(tokens) => self.front.revoke(tokens),
            Input::Settings { commit_wait, heal_after, trusts_disks } => {
                let config = &mut lane.turn.config;
                config.commit_wait = commit_wait;
                config.limits = Limits { heal_after, trusts_disks, ..config.limits };
            }
            Input::Persisted { batch } => self.groups.persisted(lane, batch),
            Input::Fetched { group, book } => self.groups.fetched(lane, group, book),
            Input::Topology(topology) if topology.epoch > lane.turn.config.topology.epoch => {
                assert_eq!(
                    topology.sharding, lane.turn.config.topology.sharding,
                    "sharding is fixed"
                );
                lane.turn.profile = timing::Profile::of(&topology);
                lane.turn.batching.follow(&topology);
                lane.turn.config.topology = topology;
                self.front.topology_changed(lane);
                self.groups.each(|group| group.follow_fence(lane));
            }
            Input::Topology(_) => {}
            Input::Leave => lane.replication.is_leaving = true,
            Input::UnknownToPeer => {
                lane.replication.unknown_until = lane.turn.now + timing::UNKNOWN_TO_PEER
            }
            Input::Release { group, release } => {
                if let Some(group) = self.groups.mark_dirty(group) {
                    group.replica.release(&mut lane.for_replica(), release);
                }
            }
            Input::WriteOff { group, order } => {
                if let Some(group) = self.groups.mark_dirty(group) {
                    group.take_order(lane, order);
                }
            }
            Input::Resume { group } => {
                if let Some(group) = self.groups.mark_dirty(group) {
                    group.resume(lane);
                }
            }
        }
    }

    /// Messages are large, so they are passed by reference. This one may be left empty.
    #[inline(always)]
    fn deliver(&mut self, from: Endpoint, message: &mut Message) {
        let lane = &mut self.lane;
        match *message {
            Message::Hello { .. } | Message::Welcome { .. } | Message::Replica { .. } => {
                unreachable!("they come only in frames")
            }
            // This turn's reading was taken after the question arrived.
            Message::Witness { round, asker, is_cut_off } => {
                let reading = lane.order.witness_reading(&lane.turn);
                let reading = reading.filter(|_| is_cut_off || !lane.order.is_cut_off);
                let lead = CompactSpan::at_least(lane.order.lead);
                lane.peers.send(from, Message::Witnessed { round, asker, reading, lead });
            }
            Message::WhichEpoch => {
                lane.peers.send(from, Message::Epoch(lane.turn.config.topology.epoch))
            }
            Message::Epoch(epoch) => lane.order.hear_epoch(&lane.turn, from.node, epoch),
            Message::Census => {
                let groups = self.groups.iter().map(|it| it.replica.group).collect();
                lane.replication.answer_census(&lane.turn, &mut lane.peers, from, groups)
            }
            Message::MastersHeard { epoch } => lane.replication.count_masters_of(from, epoch),
            Message::Counted { epoch, ref groups } => {
                lane.replication.count_in(&lane.turn, from, epoch, groups)
            }
            Message::Prompt(ref groups) => {
                lane.peers.links.hear_prompt(from, groups, lane.turn.now)
            }
            Message::Ping => lane.peers.send(from, Message::Alive),
            Message::Alive | Message::Witnessed { reading: None, .. } => {}
            Message::Witnessed { round, asker, reading: Some(reading), lead } => {
                self.front.witnessed(lane, from, round, asker, (reading, lead.into()));
            }
            Message::Digests { group, ref digests } => {
                if let Some(group) = self.groups.get_mut(group) {
                    group.hear_digests(lane, digests);
                }
            }
            Message::Leading { group, term } => lane.peers.hear_announcement(group, from, term),
            Message::IsLedBy { group, node, term } => {
                let newer =
                    self.groups.get(group).map(|it| &it.replica).filter(|it| it.term() > term);
                if newer.and_then(|it| it.leader()).is_some_and(|it| it.node() == node) {
                    lane.peers.send(from, Message::LedBy { group, node });
                }
            }
            Message::LedBy { group, node } => lane.peers.probe_named(&lane.turn, group, node),
            Message::NotLeading { group, handover_target } => {
                lane.peers.redirect(&mut lane.turn, group, from, handover_target)
            }
            Message::Answer { group, call, after, ref mut answer } => {
                let answer = std::mem::replace(answer, Answer::Again);
                self.front.answered(lane, from, group, call, after, answer);
            }
            Message::Confirmed { group, ref batch } => {
                self.front.confirmed(lane, from, group, &batch.rows)
            }
            // By two clocks, so that one which runs ahead cannot stop its groups.
            Message::Ledger {
                group,
                message: LedgerMessage::Ask { call, stamp, deadline, .. },
            } if deadline < lane.order.proved_past(&lane.turn) => {
                lane.turn.counters.expired_at_leader += 1;
                lane.order.answer(
                    &mut lane.peers,
                    Caller::new(from, call),
                    group,
                    stamp,
                    Answer::Again,
                );
            }
            Message::Ledger {
                group,
                message: LedgerMessage::Ask { call, stamp, ref query, .. },
            } if BulkReads::takes(&self.groups, group, stamp, query) => {
                self.bulk.add(lane, Caller::new(from, call), group, stamp, query.clone());
            }
            Message::Ledger {
                group,
                message:
                    LedgerMessage::Ask { call, stamp, query: Query::Lookup(identity), token, .. },
            } if let Some(refusal) = lane.turn.refusal_of_lookup(identity, token) => {
                let caller = Caller::new(from, call);
                lane.order.answer(&mut lane.peers, caller, group, stamp, refusal);
            }
            Message::Ledger { group, ref message } => {
                match self.paging.defers(lane, &self.groups, group, message) {
                    None => self.hand_to_group(from, group, message),
                    Some(deferral) => {
                        let deferred = DeferredMessage { from, group, message: message.clone() };
                        self.paging.set_aside(lane, deferral, deferred);
                    }
                }
            }
        }
    }

    #[inline]
    fn hand_to_group(&mut self, from: Endpoint, id: GroupId, message: &LedgerMessage) {
        let lane = &mut self.lane;
        self.busy = true;
        if let LedgerMessage::Credits(batch) = message {
            lane.turn.batching.note_credits(batch.rows.len());
        }
        match self.groups.mark_dirty(id) {
            Some(group) => group.receive(lane, from, message),
            None => group::turn_away(lane, from, id, None, message),
        }
    }

    fn run_timers(&mut self) {
        let lane = &mut self.lane;
        let ticks = lane.turn.now >= lane.turn.tick_at;
        if ticks {
            lane.turn.tick_at = lane.turn.now + timing::TICK;
            lane.replication.watch_reads(&lane.turn, self.paging.oldest().map(|it| it.0));
            self.groups.tick(lane);
            for peer in std::mem::take(&mut lane.peers.links.peers_missing_frames) {
                self.groups.iter().for_each(|group| group.announce_again(lane, peer));
            }
            self.front.keep_in_touch(lane);
            lane.order.tick(&lane.turn, &mut lane.peers);
            let reads = self.paging.oldest().into_iter().chain(self.bulk.oldest_at_disk());
            reads.for_each(|(since, group)| {
                lane.replication.probe_disk(&mut lane.turn, since, group)
            });
        }
        let is_rerouted = std::mem::take(&mut lane.peers.routes.found);
        let thorough = is_rerouted || ticks;
        if thorough || lane.turn.now >= self.sweep_at {
            self.sweep_at = lane.turn.batching.next_sweep();
            self.front.sweep(lane, is_rerouted);
            let mut busy = false;
            self.groups.each(|group| {
                let needed = group.needs_sweeping();
                if needed {
                    group.sweep(lane, thorough);
                }
                busy |= needed;
                needed
            });
            self.busy = busy;
        }
    }

    /// Applies first and proposes last, so that all that a turn causes in a group shares one entry.
    fn finish_turn(&mut self) {
        self.groups.each_dirty(|group| group.advance(&mut self.lane));
        loop {
            self.empty_inbox();
            self.front.stamp_checked(&mut self.lane);
            self.front.open_gate(&mut self.lane);
            while self.front.admit_queued(&mut self.lane, PREFETCH_BATCH) {
                self.empty_inbox();
            }
            self.front.close_batches(&mut self.lane);
            self.groups.each_dirty(|group| group.wake(&mut self.lane));
            if self.lane.peers.inbox.is_empty() {
                break;
            }
        }
        let lane = &mut self.lane;
        if lane.turn.batching.declines() {
            self.groups.each(|group| group.flush_deferred_declines(lane));
        }
        let proposes = lane.turn.batching.proposes();
        if proposes {
            self.groups.mark_lingering_dirty();
            self.groups.each_dirty(|group| group.propose(lane));
        }
        self.groups.each_dirty(|group| {
            group.advance(lane);
            // What that applied may have left more to do, and there may be no input to prompt it.
            group.wake(lane);
            if proposes {
                group.propose(lane);
            }
        });
        if self.groups.retain_dirty() {
            lane.turn.batching.records_wait();
        }
    }

    /// With tens of millions of wallets, most of a look-up is waiting for memory. So messages are
    /// taken a few at a time, and their cache misses overlap.
    fn empty_inbox(&mut self) {
        let mut taken = std::mem::take(&mut self.taken);
        while !self.lane.peers.inbox.is_empty() {
            std::mem::swap(&mut taken, &mut self.lane.peers.inbox);
            let mut rest = &mut taken[..];
            while !rest.is_empty() {
                let (mut count, mut rows) = (0, 0);
                while count < rest.len() && rows < PREFETCH_BATCH {
                    (count, rows) = (count + 1, rows + rest[count].1.rows());
                }
                self.lane.turn.counters.messages += rows as u64;
                let batch = rest.split_off_mut(..count).expect("they were counted");
                for step in 0..3 {
                    prefetch_together(|| batch.iter().for_each(|it| self.prefetch(&it.1, step)));
                }
                batch.iter_mut().for_each(|(from, message)| self.deliver(*from, message));
            }
            taken.clear();
        }
        self.taken = taken;
    }

    #[inline(always)]
    fn prefetch(&self, message: &Message, step: u8) {
        match message {
            Message::Ledger { group, message } => {
                self.groups.get(*group).inspect(|group| group.prefetch(message, step));
            }
            Message::Answer { call, .. } if step == 1 => self.front.prefetch(*call),
            _ => {}
        }
    }
}
