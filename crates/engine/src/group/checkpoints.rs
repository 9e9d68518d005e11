//! How a group is saved, loaded and copied. A checkpoint is the book together with the ledger's
//! state and the point of the log that both reflect. The log after that point does the rest.

use std::sync::Arc;

use borsh::BorshDeserialize;
use meridian_commit::ledger::{Ledger, State, check_saved_history};
use meridian_model::{GroupId, NodeId, Topology};
use meridian_protocol::ports::{
    Book, CopyProgress, Damage, Effect, LogWrite, ReplicaState, Stored,
};
use meridian_protocol::timing;
use meridian_protocol::wire::{Members, ReplicaId, ReplicaMessage};
use meridian_replication::replica::{Base, EntryReader, FOUNDING, Replica};
use meridian_time::{Monotonic, Span};

use super::{Comparison, Copying, Group, Mending};
use crate::lane::Lane;

#[derive(Default)]
pub struct Checkpoints {
    /// The log applied since the newest checkpoint began.
    pub log_bytes: u64,
    /// How much of the memory that this has taken the lane knows of.
    pub counted_bytes: u64,
    /// One is to begin however little there is to save.
    pub is_due: bool,
    saving: Option<Saving>,
    saved_index: u64,
    /// A peer has copied the last one, and may find it too old.
    is_copied: bool,
}

impl Checkpoints {
    pub fn has_saved(&self, index: u64) -> bool {
        self.saved_index >= index
    }

    /// The memory of what is being saved.
    pub fn frozen_bytes(&self) -> u64 {
        self.saving.as_ref().map_or(0, |it| it.memory_bytes)
    }
}

struct Saving {
    state: Arc<[u8]>,
    index: u64,
    bytes: u64,
    memory_bytes: u64,
    history: u64,
    since: Monotonic,
}

pub fn encode_checkpoint(base: &Base, state: &State, sources: &[NodeId]) -> Arc<[u8]> {
    borsh::to_vec(&(base, state, sources)).expect("it encodes").into()
}

/// The last part is the book's sources: see `comparing`. A checkpoint of format 24 ends without them.
pub fn decode_checkpoint(mut bytes: &[u8]) -> std::io::Result<(Base, State, Vec<NodeId>)> {
    let (base, state) = BorshDeserialize::deserialize(&mut bytes)?;
    Ok((base, state, if bytes.is_empty() { vec![] } else { borsh::from_slice(bytes)? }))
}

fn read_checkpoint(book: &impl Book) -> Option<(Base, State, Vec<NodeId>)> {
    Some(decode_checkpoint(&book.saved()?).expect("a checkpoint that passed its checksum decodes"))
}

impl<B: Book> Group<B> {
    /// None if the book is older than the log's start, as after a crash while it was being dropped.
    pub fn load(lane: &mut Lane, reader: EntryReader, stored: Stored<B>) -> Option<Self> {
        let Stored { group, state, entries, book } = stored;
        let saved = read_checkpoint(&book);
        let has_checkpoint = saved.is_some();
        let (base, ledger_state, sources) =
            saved.unwrap_or_else(|| (first_base(lane, group, &state), State::default(), vec![]));
        let index = base.applied.index;
        let damage = book.damage();
        let is_apart = entries.first().map_or(state.commit > index, |it| it.index > index + 1);
        if is_apart && damage.is_none() {
            return None;
        }
        let entries = if is_apart { vec![] } else { entries };
        let mut replica =
            Replica::new(&mut lane.for_replica(), group, reader, state, base, &entries);
        replica.log_mut().has_checkpoint = has_checkpoint;
        let mut ledger = Ledger::new(group, lane.turn.config.topology.sharding, book, ledger_state);
        ledger.note(ledger.state.check_whole(&ledger.book));
        replica.log().is_damaged.set(is_apart || damage == Some(Damage::Log));
        let loaded = entries.last().map_or(index, |it| it.index);
        let mut group = Self {
            replica,
            ledger,
            comparison: Comparison::new(loaded, lane.turn.config.me.node, sources),
            has_reported_breach: false,
            has_reported_disagreement: false,
            restarted_at: Some(Default::default()),
            records_seen: 0,
            leadership: None,
            damage: None,
            checkpoints: Checkpoints { saved_index: index, ..Checkpoints::default() },
            copying: Copying::default(),
            mending: Mending::NONE,
            askers: vec![],
            kept: vec![],
            has_far_coordinator: false,
            is_disk_stalled: false,
            dirty: false,
            lingering: false,
        };
        group.check_for_damage(lane);
        Some(group)
    }

    /// A damaged book is never saved, so to count it would stop the lane's others.
    #[inline]
    pub(super) fn memtable_bytes(&self) -> u64 {
        if self.damage.is_none() { self.ledger.book.unsaved_bytes() } else { 0 }
    }

    /// The bytes that a checkpoint could start on now, and those that one is busy with. A posting can
    /// take twenty times as many in memory as in the log, and an attempt that was aborted takes none.
    pub fn unsaved_bytes(&self) -> (u64, u64) {
        let bytes = self.checkpoints.log_bytes.max(self.memtable_bytes());
        self.checkpoints.saving.as_ref().map_or((bytes, 0), |saving| (0, saving.bytes + bytes))
    }

    /// The age of the checkpoint that is under way.
    pub fn saving_for(&self, now: Monotonic) -> Span {
        self.checkpoints.saving.as_ref().map_or(Span::ZERO, |it| now - it.since)
    }

    /// A new replica begins with a checkpoint, and only a leader that has one can offer it.
    pub fn keeps_a_learner_waiting(&self, now: Monotonic) -> bool {
        self.saving_for(now) > timing::SAVING_SLOW
            && !self.replica.log().has_checkpoint
            && !self.replica.members.learners.is_empty()
    }

    pub fn checkpoint(&mut self, now: Monotonic) {
        self.ledger.check_open_prepares();
        if self.ledger.flaw().is_some() {
            return;
        }
        let (base, sources) =
            (self.replica.base(), self.comparison.sources(self.replica.id.node()));
        let state = encode_checkpoint(&base, &self.ledger.state, &sources);
        // Its end could not be told from that of the last one.
        if self.ledger.book.saved().is_some_and(|saved| saved == state) {
            return;
        }
        let (bytes, memory_bytes) = (self.unsaved_bytes().0, self.memtable_bytes());
        self.ledger.book.checkpoint(state.clone());
        (self.checkpoints.log_bytes, self.checkpoints.counted_bytes) = (0, 0);
        let earlier = self.checkpoints.saving.replace(Saving {
            state,
            index: base.applied.index,
            bytes,
            memory_bytes,
            history: self.ledger.state.digests.history,
            since: now,
        });
        assert!(earlier.is_none(), "one checkpoint at a time");
    }

    pub(super) fn follow_checkpoint(&mut self, now: Monotonic) {
        let saved = self.ledger.book.saved();
        let is_saved = |saving: &mut Saving| saved.is_some_and(|saved| saved == saving.state);
        if let Some(saved) = self.checkpoints.saving.take_if(is_saved) {
            self.ledger.note(check_saved_history(&self.ledger.book, saved.history));
            self.checkpoints.saved_index = saved.index;
            self.replica.log_mut().has_checkpoint = true;
        }
        let log = self.replica.log();
        let is_first_wanted = log.checkpoint_wanted.take() && !log.has_checkpoint;
        self.checkpoints.is_copied |= self.ledger.book.take_copied();
        if self.checkpoints.saving.is_none() {
            let is_copied = std::mem::take(&mut self.checkpoints.is_copied);
            let has_news = self.replica.applied.index > self.checkpoints.saved_index;
            let is_due = std::mem::take(&mut self.checkpoints.is_due);
            if is_due || is_first_wanted || is_copied && has_news {
                self.checkpoint(now);
            }
        }
    }

    /// Drops about this many bytes of the oldest log, as far as the checkpoint allows.
    pub fn compact(&mut self, lane: &mut Lane, bytes: u64) {
        let keep_from =
            self.checkpoints.saved_index.min(self.mending.base_index().unwrap_or(u64::MAX)) + 1;
        if let Some(below) = self.replica.log_mut().compact(bytes, keep_from) {
            lane.turn.counters.compactions += 1;
            lane.turn.write(self.id(), LogWrite::Compact(below));
        }
    }

    /// The leader has offered a copy, because its log starts after `offered_index`.
    pub(super) fn fetch(&mut self, lane: &mut Lane, leader: NodeId, offered_index: u64) {
        if let Some(from) = self.copying.offered(lane.turn.now, leader, offered_index) {
            lane.turn.counters.fetches += 1;
            lane.turn.note(self.id(), self.replica.term(), "copying a checkpoint from a peer");
            lane.turn.effects.push(Effect::Fetch { group: self.id(), from });
            if from == leader && self.copying.has_failed && self.copying.has_stalled(lane.turn.now)
            {
                self.replica.seek_copy(&mut lane.for_replica(), leader);
            }
        }
    }

    /// A copy would pass for a second opinion, so a follower offers only a book that has had one.
    pub(super) fn offer_copy(&mut self, lane: &mut Lane, to: NodeId) {
        let is_sound = self.damage.is_none()
            && self.is_trusted()
            && self.comparison.is_confirmed_by_majority
            && self.replica.has_rejoined();
        if is_sound && self.replica.log().has_checkpoint {
            lane.replication.send_to_replica(
                &lane.turn,
                &mut lane.peers,
                to,
                self.id(),
                ReplicaMessage::HasCopy,
                Default::default(),
            );
        } else if is_sound {
            self.replica.log().checkpoint_wanted.set(true);
        }
    }

    /// Takes up a copied book if we still need it and the leader's log can carry on from it.
    /// `install` makes it ours on disk. Otherwise it stays staged, and the next round adds to it.
    pub fn fetched(
        &mut self,
        lane: &mut Lane,
        reader: EntryReader,
        book: Option<B>,
        progress: Option<CopyProgress>,
        install: impl FnOnce(&mut B),
    ) {
        let leader = self.replica.leader().map(ReplicaId::node);
        let is_from_leader = leader.is_some() && self.copying.asked == leader;
        let source = self.copying.asked;
        self.copying.end_round(lane.turn.now, progress, book.is_some() && !is_from_leader);
        self.copying.has_failed = book.is_none();
        let Some(book) = book else { return };
        let Some((base, state, mut sources)) = read_checkpoint(&book) else { return };
        let mends = self.mending.source.is_some() && self.replica.has_log_from(base.applied);
        if self.damage.is_some() || !mends && !self.replica.lacks(base.applied) {
            return;
        }
        // A replica that was written off may have saved entries that its group has since replaced.
        // An entry of the present term shows that all before it is in the leader's log too.
        let is_ours = is_from_leader || base.applied.term == self.replica.term();
        if !mends && (!self.copying.is_recent_enough(base.applied.index) || !is_ours) {
            lane.turn.counters.fetches_outdated += 1;
            return;
        }
        if state.check_whole(&book).is_err() {
            lane.turn.counters.wrong_copies += 1;
            let what = "refusing a copied checkpoint that does not match its own digests";
            return lane.turn.note(self.id(), self.replica.term(), what);
        }
        // Only a checkpoint of our own can name the source of one that names none.
        let is_due = sources.is_empty();
        sources.extend(source);
        let mut ledger = Ledger::new(self.id(), self.ledger.sharding, book, state);
        if mends {
            return self.mending.take_copy(ledger, base.applied, sources);
        }
        install(&mut ledger.book);
        self.adopt(lane, ledger, base.applied.index, sources);
        self.checkpoints.is_due = is_due;
        self.replica.jump_to(&mut lane.for_replica(), reader, base);
        self.replica.log_mut().has_checkpoint = true;
    }

    /// For a ledger whose book has just been installed, with a checkpoint at `saved_index`.
    pub(super) fn adopt(
        &mut self,
        lane: &mut Lane,
        ledger: Ledger<B>,
        saved_index: u64,
        sources: Vec<NodeId>,
    ) {
        lane.replication.await_book(&mut lane.turn, self.id());
        (self.copying, self.mending) = (Copying::default(), Mending::NONE);
        lane.turn.counters.installs += 1;
        lane.turn.note(self.id(), self.replica.term(), "installed a copied checkpoint");
        self.checkpoints = Checkpoints { saved_index, ..Checkpoints::default() };
        self.comparison.load(saved_index, lane.turn.config.me.node, sources);
        self.ledger = ledger;
    }
}

/// Before any checkpoint, a founder stands at the founding. A replica that began blank has nothing,
/// even under a founder's id, so that it is never taken for one that merely missed everything.
fn first_base(lane: &Lane, group: GroupId, state: &ReplicaState) -> Base {
    if state.commit < FOUNDING.index {
        return Base::default();
    }
    founding_base(&lane.turn.config.topology, group)
}

pub fn founding_base(topology: &Topology, group: GroupId) -> Base {
    let founders = &topology.placement[group as usize].founders;
    let voters = founders.iter().map(|&node| ReplicaId::new(FOUNDING.index, node)).collect();
    Base {
        applied: FOUNDING,
        checksum: 0,
        members: Members {
            changed_at: FOUNDING.index,
            changed_in: FOUNDING.term,
            voters,
            ..Members::default()
        },
    }
}
