//! The groups that a lane holds: creating and dropping them, sharing memory and disk among them,
//! and the list of those that have something to do in this turn.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use meridian_links::GroupsHealth;
use meridian_model::{Endpoint, GroupId};
use meridian_protocol::ports::{Damage, Disk, Incarnations, LogWrite, ReplicaState, Stored};
use meridian_protocol::timing;
use meridian_protocol::wire::{Checksum, ReadRound, ReplicaId, ReplicaMessage};
use meridian_replication::StoreBacklog;
use meridian_replication::replica::{EntryReader, validation};
use meridian_time::{Monotonic, Span};
use raft::eraftpb::MessageType;

use super::checking::Scrub;
use super::{Copying, Group};
use crate::lane::Lane;

/// In times the limit: what a slow store has yet to save. Leaders refuse work at three.
const BACKLOGS: [(u64, StoreBacklog); 3] =
    [(8, StoreBacklog::Stuck), (2, StoreBacklog::Overflowing), (1, StoreBacklog::Behind)];

pub struct Groups<D: Disk> {
    /// Shared only with the readers of this lane's own logs, so the lock is never contended.
    disk: Arc<Mutex<D>>,
    reader: EntryReader,
    /// Indexed by group.
    groups: Vec<Option<Box<Group<D::Book>>>>,
    pub(super) hosted: Vec<GroupId>,
    dirty: Vec<GroupId>,
    lingering: Vec<GroupId>,
    /// The groups that wait for each log batch.
    writing: VecDeque<(u64, GroupId)>,
    pub(super) checking: Scrub,
    /// The place among the hosted of the group whose expired holds were last swept.
    pub(super) swept: usize,
    /// The group that was last offered room for a stand-in, and until when.
    pub(super) offered: Option<(GroupId, Monotonic)>,
}

impl<D: Disk> Groups<D> {
    pub fn new(lane: &mut Lane, disk: D, stored: Vec<Stored<D::Book>>) -> Self {
        let disk = Arc::new(Mutex::new(disk));
        let shared = disk.clone();
        let mut groups = Self {
            disk,
            reader: Arc::new(move |group, low, high, max, at_hand| {
                let read = if at_hand { D::entries_at_hand } else { D::entries };
                read(&lock(&shared), group, low, high, max)
            }),
            groups: (0..lane.turn.config.topology.sharding.groups).map(|_| None).collect(),
            hosted: vec![],
            dirty: vec![],
            lingering: vec![],
            writing: VecDeque::new(),
            checking: Scrub::default(),
            swept: 0,
            offered: None,
        };
        groups.recall_quarantined(lane);
        stored.into_iter().for_each(|stored| groups.load(lane, stored));
        groups
    }

    fn load(&mut self, lane: &mut Lane, stored: Stored<D::Book>) {
        let id = stored.group;
        match Group::load(lane, self.reader.clone(), stored) {
            Some(mut group) => {
                group.copying = Copying::new(lock(&self.disk).copy_progress(id));
                self.groups[id as usize] = Some(Box::new(group));
                self.hosted.push(id);
                self.mark_dirty(id);
            }
            None => self.erase(lane, id, "dropping a replica whose book and log do not meet"),
        }
    }

    fn drop_replica(&mut self, lane: &mut Lane, id: GroupId, why: &'static str) {
        // It would not get done, and whatever called for it will come again.
        if lane.replication.may_disk_hang(&lane.turn) {
            return;
        }
        let Some(mut group) = self.groups[id as usize].take() else { return };
        group.dissolve(lane);
        drop(group);
        self.hosted.retain(|&hosted| hosted != id);
        self.erase(lane, id, why);
    }

    fn erase(&mut self, lane: &mut Lane, id: GroupId, why: &'static str) {
        lane.turn.counters.replicas_destroyed += 1;
        lane.replication.end_life_of(id);
        lane.turn.note(id, 0, why);
        lock(&self.disk).reset(id);
        lane.replication.await_book(&mut lane.turn, id);
        lane.turn.write(id, LogWrite::Clear);
    }

    pub(super) fn disk(&self) -> std::sync::MutexGuard<'_, D> {
        lock(&self.disk)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Group<D::Book>> {
        self.hosted.iter().filter_map(|&id| self.groups[id as usize].as_deref())
    }

    #[inline]
    pub fn get(&self, id: GroupId) -> Option<&Group<D::Book>> {
        self.groups[id as usize].as_deref()
    }

    /// For what needs no turn of its own: the group is not marked dirty.
    pub fn get_mut(&mut self, id: GroupId) -> Option<&mut Group<D::Book>> {
        self.groups[id as usize].as_deref_mut()
    }

    /// The group, which will be advanced before the turn ends.
    #[inline]
    pub fn mark_dirty(&mut self, id: GroupId) -> Option<&mut Group<D::Book>> {
        let group = self.groups.get_mut(id as usize)?.as_deref_mut()?;
        if !std::mem::replace(&mut group.dirty, true) {
            self.dirty.push(id);
        }
        Some(group)
    }

    pub fn leads_any(&self) -> bool {
        self.iter().any(|group| group.replica.leads())
    }

    /// Whether the lane has replicas, and hears a majority of none of their groups.
    fn are_cut_off(&self, lane: &Lane) -> bool {
        let lacks_majority = |Group { replica, .. }: &Group<D::Book>| {
            let voters = &replica.members.voters;
            let peers = voters.iter().filter_map(|it| lane.turn.endpoint(it.node(), replica.group));
            let silent = peers.filter(|&it| lane.peers.has_gone_silent(&lane.turn, it)).count();
            silent > 0 && !replica.is_quorum(voters.len() - silent)
        };
        !self.hosted.is_empty() && self.iter().all(lacks_majority)
    }

    pub fn any_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn each_dirty(&mut self, mut act: impl FnMut(&mut Group<D::Book>)) {
        for &id in &self.dirty {
            self.groups[id as usize].as_deref_mut().map(&mut act);
        }
    }

    /// Keeps in the list only those that Raft has more for. Returns whether any have yet to propose.
    pub fn retain_dirty(&mut self) -> bool {
        self.dirty.retain(|&id| {
            self.groups[id as usize].as_mut().is_some_and(|group| {
                let has_proposal = group
                    .leadership
                    .as_ref()
                    .is_some_and(|it| it.has_proposal() || it.reads.unconfirmed.needs_round);
                if has_proposal && !std::mem::replace(&mut group.lingering, true) {
                    self.lingering.push(id);
                }
                group.dirty = group.replica.has_ready();
                group.dirty
            })
        });
        !self.lingering.is_empty()
    }

    pub fn mark_lingering_dirty(&mut self) {
        while let Some(id) = self.lingering.pop() {
            if let Some(group) = self.mark_dirty(id) {
                group.lingering = false;
            }
        }
    }

    /// Marks as dirty each group for which `act` returns true.
    pub fn each(&mut self, mut act: impl FnMut(&mut Group<D::Book>) -> bool) {
        for at in 0..self.hosted.len() {
            let id = self.hosted[at];
            if self.groups[id as usize].as_deref_mut().is_some_and(&mut act) {
                self.mark_dirty(id);
            }
        }
    }

    pub fn note_writers(&mut self, lane: &Lane) {
        let states =
            lane.turn.batch.writes.iter().filter(|(_, write)| matches!(write, LogWrite::State(_)));
        self.writing.extend(states.map(|&(id, _)| (lane.turn.batch.number, id)));
    }

    pub fn persisted(&mut self, lane: &mut Lane, batch: u64) {
        lane.replication.unsynced.confirm(batch, lane.turn.now);
        while let Some((_, id)) = self.writing.pop_front_if(|(number, _)| *number <= batch) {
            if let Some(group) = self.mark_dirty(id) {
                group.replica.persisted(&mut lane.for_replica(), batch);
            }
        }
    }

    pub fn fetched(&mut self, lane: &mut Lane, id: GroupId, book: Option<D::Book>) {
        let (reader, disk) = (self.reader.clone(), self.disk.clone());
        if let Some(group) = self.mark_dirty(id) {
            // To install it would only silence the replica. It stays staged for the next round.
            let book = book.filter(|_| !lane.replication.may_disk_hang(&lane.turn));
            let progress = lock(&disk).copy_progress(id);
            group.fetched(lane, reader, book, progress, |book| lock(&disk).install(id, book));
        }
    }

    pub fn receive(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        id: GroupId,
        mut message: ReplicaMessage,
        (theirs, checksum): (&Incarnations, Option<Checksum>),
    ) {
        if !validation::is_well_formed(&message, from.node, lane.turn.config.me.node) {
            return validation::refuse(&mut lane.for_replica(), id);
        }
        if lane.replication.awaits_book(id) {
            return;
        }
        if let ReplicaMessage::SeekRoom(size) = message
            && self.offer_room(lane, id, size)
        {
            lane.replication.send_to_replica(
                &lane.turn,
                &mut lane.peers,
                from.node,
                id,
                ReplicaMessage::HasRoom,
                Incarnations::default(),
            );
        }
        let Some(group) = self.mark_dirty(id) else {
            return self.receive_vacant(lane, from, id, message);
        };
        // One that is recovering acts on nothing, and must hear its peers to say whom it waits for.
        let is_accepted = (!lane.is_fenced() || group.replica.is_recovering())
            && !group.replica.ignores(&message)
            && group.replica.accepts(&mut lane.for_replica(), from.node, theirs)
            && group.has_same_log(lane, from.node, &message, checksum);
        group.end_lost_leadership(lane);
        let (me, replica) = (group.replica.id, &mut group.replica);
        replica.drop_unproved_commit(&mut message, checksum);
        match message {
            _ if !is_accepted => {}
            ReplicaMessage::Raft(raft) if raft.0.to == me.0 => group.step(lane, *raft.0),
            // The entry that added it may have been lost in a write-off, so the new id need not be higher.
            ReplicaMessage::Raft(raft)
                if replica.is_blank()
                    && raft.0.term >= replica.term()
                    && raft.0.msg_type == MessageType::MsgHeartbeat =>
            {
                self.drop_replica(
                    lane,
                    id,
                    "dropping a blank replica that its leader does not know",
                );
            }
            // Our node has been added again, and the answers tell us under which id.
            ReplicaMessage::Raft(raft) if raft.0.msg_type == MessageType::MsgHeartbeat => {
                replica.poll(&mut lane.for_replica())
            }
            ReplicaMessage::Saved { to, end, neighbours } if to == me => {
                replica.leader_saved(&mut lane.for_replica(), end, neighbours, theirs)
            }
            ReplicaMessage::AlsoSaved { from, end } => replica.neighbour_saved(from, end, theirs),
            ReplicaMessage::ConfirmTerm { to, round } if to == me => {
                replica.confirm_term(&mut lane.for_replica(), from.node, ReadRound::Leader(round))
            }
            ReplicaMessage::TermConfirmed { from, end, round } => {
                if let Some(it) =
                    replica.term_confirmed(&mut lane.for_replica(), (from, end), round)
                    && let Some(mut leader) = group.leader(lane)
                {
                    leader.front_round_confirmed(it.round, it.held_ahead);
                }
            }
            ReplicaMessage::Poll(poll) => replica.polled(&mut lane.for_replica(), poll),
            ReplicaMessage::Report(report) => {
                replica.reported(&mut lane.for_replica(), *report, theirs);
                if replica.may_be_erased(lane.view()) {
                    self.drop_replica(lane, id, "dropping a replica that its group has removed");
                } else if replica.holds_discarded_entries(lane.view()) {
                    group.quarantine(lane, Damage::Diverged);
                }
            }
            ReplicaMessage::NoCopy(answer) => {
                replica.has_no_copy(&mut lane.for_replica(), from.node, answer)
            }
            ReplicaMessage::Vouch { to, entry }
                if replica.is_vouched_for(lane.view(), to, theirs) =>
            {
                if group.damage.is_none() {
                    replica.vouched(&mut lane.for_replica(), entry);
                } else {
                    // A majority have all that it ever acknowledged, and the leader will fill it anew.
                    self.drop_replica(lane, id, "dropping a replica that is damaged");
                }
            }
            ReplicaMessage::Vacant { member, disk_room } => {
                group.fill_vacancy(lane, member, disk_room)
            }
            ReplicaMessage::HasRoom => replica.has_room(lane.view(), from.node),
            ReplicaMessage::Stopping => {
                replica.peer_is_stopping(&mut lane.for_replica(), from.node)
            }
            ReplicaMessage::MayStop => replica.allow_stop(lane.view()),
            ReplicaMessage::Mending => replica.peer_is_mending(lane.view(), from.node),
            ReplicaMessage::SeekCopy => group.offer_copy(lane, from.node),
            ReplicaMessage::HasCopy => group.copying.other_source = Some(from.node),
            ReplicaMessage::Raft(_)
            | ReplicaMessage::SeekRoom(_)
            | ReplicaMessage::Saved { .. }
            | ReplicaMessage::ConfirmTerm { .. }
            | ReplicaMessage::Vouch { .. }
            | ReplicaMessage::Create(_)
            | ReplicaMessage::Differs { .. }
            | ReplicaMessage::Superseded => {}
        }
    }

    fn receive_vacant(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        id: GroupId,
        message: ReplicaMessage,
    ) {
        let answer = match message {
            ReplicaMessage::Raft(raft) => ReplicaMessage::Vacant {
                member: ReplicaId(raft.0.to),
                disk_room: self.disk_room(lane),
            },
            ReplicaMessage::Poll(poll) => ReplicaMessage::NoCopy(lane.replication.no_copy(
                &lane.turn,
                &lane.peers,
                id,
                poll.round,
            )),
            ReplicaMessage::Create(_) if lane.replication.may_disk_hang(&lane.turn) => return,
            ReplicaMessage::Create(replica) => return self.start_blank(lane, id, replica),
            ReplicaMessage::Report(report) => {
                return self.hear_of_repair(lane, id, &report.members);
            }
            _ => return,
        };
        lane.replication.send_to_replica(
            &lane.turn,
            &mut lane.peers,
            from.node,
            id,
            answer,
            Incarnations::default(),
        );
    }

    fn start_blank(&mut self, lane: &mut Lane, id: GroupId, replica: ReplicaId) {
        lane.turn.counters.replicas_created += 1;
        lane.turn.note(id, 0, "starting a blank replica");
        let state = ReplicaState { replica: replica.0, ..ReplicaState::default() };
        let book = lock(&self.disk).reset(id);
        self.load(lane, Stored { group: id, state, entries: vec![], book });
    }

    pub fn tick(&mut self, lane: &mut Lane) {
        lane.peers.health.health_report.room = self.disk().room();
        self.examine(lane);
        lane.peers.health.is_cut_off = self.are_cut_off(lane);
        // A handover disturbs the group's transfers for a moment, so they are spread out.
        let can_wait = lane.order.clock.is_ok() && lane.peers.health.sickness.is_none();
        let mut handovers = if can_wait { 1 + self.hosted.len() / 32 } else { usize::MAX };
        let now = lane.turn.now;
        let led =
            self.iter().filter_map(|it| Some((it.id(), it.leadership.as_ref()?.backlog(now))));
        lane.peers.links.lags.set_own_backlogs(led, now);
        self.scrub_wallets(lane);
        let disk = self.disk.clone();
        self.each(|group| {
            let id = group.id();
            group.mend(lane, |book| lock(&disk).install(id, book))
                | group.tick(lane, &mut handovers)
        });
        self.send_lists(lane);
        self.checkpoint(lane);
        self.free_memory(lane);
        self.compact(lane);
        lane.replication.retry_slow_disk(&mut lane.turn, self.iter().next().map(Group::id));
        if !lane.replication.may_disk_hang(&lane.turn) {
            self.follow_repairs(lane);
        }
    }

    fn examine(&mut self, lane: &mut Lane) {
        if lane.peers.health.is_window_over(lane.turn.now) {
            let (mut heartbeat_peers, mut others) = (vec![], vec![]);
            for Group { replica, .. } in self.iter() {
                for &voter in replica.members.voters.iter().filter(|&&it| it != replica.id) {
                    let beats = replica.leads() || replica.leader() == Some(voter);
                    let list = if beats { &mut heartbeat_peers } else { &mut others };
                    list.extend(lane.turn.endpoint(voter.node(), replica.group));
                }
            }
            let mut led = vec![];
            self.each(|group| {
                let before =
                    std::mem::replace(&mut group.records_seen, group.ledger.records_applied);
                let records = group.records_seen.saturating_sub(before);
                led.extend(group.leadership.as_ref().map(|_| (records, group.id())));
                false
            });
            lane.peers.end_window(&lane.turn, heartbeat_peers, others, &led);
        }
        let saving = self.iter().map(|group| group.saving_for(lane.turn.now)).max();
        let holds_up_a_move = self.iter().any(|group| group.keeps_a_learner_waiting(lane.turn.now));
        let is_behind = lane.replication.books > StoreBacklog::Current || holds_up_a_move;
        let books = saving.filter(|_| is_behind).unwrap_or(Span::ZERO);
        let examination = GroupsHealth {
            writes: books.max(lane.replication.disk_wait(&lane.turn)),
            is_store_stalled: lane.replication.books >= StoreBacklog::Overflowing
                || holds_up_a_move,
            is_returning: lane.replication.is_catching_up(&lane.turn) && !self.leads_any(),
        };
        lane.peers.examine(&mut lane.turn, examination);
    }

    /// Saves the fullest books first. That gives the largest runs, and staggers the work.
    fn checkpoint(&mut self, lane: &mut Lane) {
        let limit = lane.turn.config.limits.unsaved_bytes;
        let sum = |(a, b), (c, d)| (a + c, b + d);
        let (mut waiting, saving) = self.iter().map(Group::unsaved_bytes).fold((0, 0), sum);
        lane.unsaved_bytes = waiting + saving;
        // Quick checkpoints bound the backlog by themselves. Refusing entries then would only delay
        // commits, whose retries would feed the backlog.
        let is_slow =
            self.iter().any(|group| group.saving_for(lane.turn.now) > timing::SAVING_SLOW);
        let passed = BACKLOGS.iter().find(|it| is_slow && lane.unsaved_bytes > it.0 * limit);
        lane.replication.books = passed
            .map_or(StoreBacklog::Current, |it| it.1)
            .max(lane.replication.log_backlog(&lane.turn));
        let share = (waiting + saving) / self.hosted.len().max(1) as u64;
        self.each(|group| {
            let (waiting, saving) = group.unsaved_bytes();
            if let Some(leadership) = &mut group.leadership {
                leadership.is_saved_enough = waiting + saving < share;
            }
            false
        });
        if waiting <= limit / 2 {
            return;
        }
        let mut fullest: Vec<_> =
            self.iter().map(|group| (group.unsaved_bytes().0, group.id())).collect();
        fullest.sort_unstable();
        while waiting > limit / 2
            && let Some((bytes, id)) = fullest.pop()
        {
            lane.turn.counters.checkpoints += 1;
            self.groups[id as usize].as_mut().expect("it is hosted").checkpoint(lane.turn.now);
            waiting -= bytes;
        }
    }

    /// Every log gives up the same share, so each reaches about equally far back in time.
    fn compact(&mut self, lane: &mut Lane) {
        let bytes: u64 = self.iter().map(|group| group.replica.log().bytes).sum();
        let limits = lane.turn.config.limits;
        let is_in_step =
            |it: &Group<_>| it.mending.source.is_none() && it.replica.are_all_in_step(lane.view());
        let are_in_step = || self.iter().all(is_in_step);
        if bytes > limits.retained_bytes || bytes > limits.retained_bytes_in_step && are_in_step() {
            self.each(|group| {
                group.compact(lane, group.replica.log().bytes.div_ceil(64));
                false
            });
        }
    }
}

fn lock<D>(disk: &Mutex<D>) -> std::sync::MutexGuard<'_, D> {
    disk.lock().expect("a panic ends the process")
}
