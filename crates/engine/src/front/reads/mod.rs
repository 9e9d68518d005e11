//! Small reads go in batches, even a lone one. A batch has the reads that start in one turn.
//!
//! It takes one stamp, sends each group one [`Slice`], and has one place at the gate. A wallet that several of its
//! reads name is asked for once. Each read still leaves as soon as its own wallets are answered, so a blocked wallet
//! or a slow group holds up no other read.
//!
//! A leader says from when and until when each balance holds. A read is answered at the lowest timestamp that all its
//! wallets share. If there is none, it goes to a new batch at the highest to which one has moved up.

mod batch;

use meridian_model::{Endpoint, Failure, GroupId, Invalid, Overload, Reply};
use meridian_ordering::Scope;
use meridian_protocol::ports::Safeguard;
use meridian_protocol::timing;
use meridian_protocol::wire::{Answer, CallId, LedgerMessage, Query, ReadMode, Slice};
use meridian_time::{Monotonic, Timestamp};

use super::admission::Admission;
use super::admission::leaders::has_stopped;
use super::asking::{is_unanswered_for_too_long, put_off};
use super::calls::Part;
use super::leaving::{reply, wait_ends};
use super::rounds::Rounds;
use super::slots::Slots;
use super::stamping::refusal_of_stamp;
use super::sweep::{Life, overdue};
use super::{Admitted, Arrival, Front};
use crate::lane::Lane;
use batch::{Batch, GroupSlice, Hints, Kind, Known, Leaving, Stage};

/// So many batches that have ended are kept for their memory.
const SPARES_MAX: usize = 16;

pub struct Reads {
    batches: Slots<Box<Batch>>,
    /// Of this turn, the strong one and the leased one.
    open: [Option<Box<Batch>>; 2],
    len: usize,
    hints: Hints,
    /// These are empty between uses.
    #[expect(clippy::vec_box, reason = "the boxes are what is kept")]
    spares: Vec<Box<Batch>>,
    questions: Vec<Slice>,
    answered: Vec<u16>,
    moved: Vec<(Timestamp, u16)>,
}

impl Reads {
    pub fn new(count: u64, groups: u32) -> Self {
        Self {
            batches: Slots::new(count),
            open: [None, None],
            len: 0,
            hints: Hints::new(groups),
            spares: vec![],
            questions: vec![],
            answered: vec![],
            moved: vec![],
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn reseed_ids(&mut self, counter: Monotonic) {
        self.batches.reseed_ids(counter);
    }

    /// When the batch arrived, and whether only its stamp orders it.
    pub fn get(&mut self, id: CallId) -> Option<(Monotonic, bool)> {
        self.batches.get(id).map(|it| (it.arrived, it.kind == Kind::Leased))
    }

    fn insert(&mut self, lane: &Lane, mut batch: Box<Batch>) -> CallId {
        let look_at = lane.turn.now + lane.peers.links.patience();
        self.batches.insert(look_at, |id| {
            batch.id = id;
            batch
        })
    }

    fn drop_if_finished(&mut self, id: CallId) {
        if self.batches.get(id).is_some_and(|it| it.unfinished == 0) {
            let mut batch = self.batches.take(id);
            batch.clear();
            self.spares.extend((self.spares.len() < SPARES_MAX).then_some(batch));
        }
    }
}

impl Front {
    /// For one that has been admitted. `groups` are those of its wallets.
    #[inline(always)]
    pub(super) fn add_read(
        &mut self,
        lane: &mut Lane,
        admitted: Admitted,
        (wallets, groups): (&[[u8; 8]], &[GroupId]),
        is_leased: bool,
    ) {
        let which = usize::from(is_leased);
        if !self.reads.open[which].as_ref().is_some_and(|it| it.has_room_for(groups.len())) {
            self.open_reads(lane, is_leased);
        }
        let Reads { open, hints, len, .. } = &mut self.reads;
        let wallets =
            wallets.iter().zip(groups).map(|(&it, &group)| (u64::from_ne_bytes(it), group, None));
        open[which].as_mut().expect("it was just opened").add(hints, admitted, wallets);
        *len += 1;
    }

    #[inline(never)]
    fn open_reads(&mut self, lane: &mut Lane, is_leased: bool) {
        self.close_reads(lane, usize::from(is_leased));
        let mut batch = self.reads.spares.pop().unwrap_or_default();
        (batch.kind, batch.stage) =
            (if is_leased { Kind::Leased } else { Kind::Strong }, Stage::Stamping);
        (batch.arrived, batch.since) = (lane.turn.now, lane.peers.links.next_sequence());
        self.reads.open[usize::from(is_leased)] = Some(batch);
    }

    /// Due before the turn ends, since a reading counts only for the reads that came before it.
    #[inline]
    pub(super) fn close_all_reads(&mut self, lane: &mut Lane) {
        (0..2).for_each(|which| self.close_reads(lane, which));
    }

    #[inline]
    fn close_reads(&mut self, lane: &mut Lane, which: usize) {
        if let Some(batch) = self.reads.open[which].take() {
            lane.turn.counters.reads_shared += batch.shared() as u64;
            let is_leased = batch.kind == Kind::Leased;
            let id = self.reads.insert(lane, batch);
            if !is_leased && lane.turn.config.topology.regions > 1 {
                self.begin_rounds(lane, id);
            }
            self.seek_stamp(lane, id, is_leased);
        }
    }

    /// The followers' answers are on their way while the batch waits for its stamp.
    fn begin_rounds(&mut self, lane: &mut Lane, id: CallId) {
        let join = if self.witnesses.is_far(lane) { Rounds::join_wherever } else { Rounds::join };
        for slice in &mut self.reads.batches.get(id).expect("it was just inserted").slices {
            let group = slice.part.group;
            let leader = lane.peers.routes.leader(group);
            slice.round = leader.and_then(|it| join(&mut self.rounds, lane, (id, group), it));
        }
    }

    pub(super) fn stamp_reads(&mut self, lane: &mut Lane, id: CallId, stamp: Timestamp) {
        self.give_stamp(lane, id, stamp, Stage::Asking);
        self.send_slices(lane, id, |_| true);
    }

    #[inline(always)]
    fn give_stamp(&mut self, lane: &mut Lane, id: CallId, stamp: Timestamp, next: Stage) {
        let Some(batch) = self.reads.batches.get(id) else { return };
        (batch.stamp, batch.stage) = (stamp, next);
        if stamp <= batch.seen || !self.revoked.is_empty() {
            let waiting =
                (0..).zip(&batch.admitted).zip(&batch.reads).filter(|it| it.1.missing > 0);
            let refusals = waiting.filter_map(|((read, it), _)| {
                Some((read, refusal_of_stamp(&self.revoked, it.token, it.seen, stamp)?))
            });
            for (read, refusal) in Vec::from_iter(refusals) {
                self.fail_read(lane, (id, read), refusal.into());
            }
        }
    }

    /// It is sent once `stamp` has passed, and holds no place in a window meanwhile.
    #[cold]
    pub(super) fn delay_reads(&mut self, lane: &mut Lane, id: CallId, stamp: Timestamp) {
        self.give_stamp(lane, id, stamp, Stage::Early);
        let Some(batch) = self.reads.batches.get(id) else { return };
        for it in &mut batch.admitted {
            it.window.take().inspect(|&seat| self.admission.abandon(seat, it.token));
        }
        batch.slices.iter_mut().for_each(|it| it.round = None);
        lane.order.gate.enqueue_for(Scope::OwnRegion, stamp, batch.since, id);
    }

    /// Only a first sending names its [round](super::rounds). A later one may be because that round's messages were lost.
    fn send_slices(&mut self, lane: &mut Lane, id: CallId, is_due: impl Fn(usize) -> bool) {
        let Some(batch) = self.reads.batches.get(id) else { return };
        let is_strong = batch.kind == Kind::Strong && lane.turn.keeps(Safeguard::ReadRound);
        let (stamp, deadline) = (batch.stamp, batch.deadline);
        batch.fill_questions(&mut self.reads.questions, is_due);
        for (mut question, slice) in self.reads.questions.drain(..).zip(&mut batch.slices) {
            let group = slice.part.group;
            if question.wallets.is_empty() {
                continue;
            }
            slice.part.sent = lane.peers.route(&lane.turn, group).map(|to| {
                if is_strong {
                    question.how = ReadMode::Strong(slice.round.take());
                }
                let query = Query::Slice(question);
                let ask = LedgerMessage::Ask { call: id, stamp, deadline, query, token: 0 };
                lane.peers.ask(&lane.turn, to, group, ask)
            });
        }
    }

    /// `call` names the batch, or one place in it whose wallet has waited singly.
    pub(super) fn slice_answered(
        &mut self,
        lane: &mut Lane,
        (from, group): (Endpoint, GroupId),
        call: CallId,
        after: Timestamp,
        answer: &Answer,
    ) {
        let (id, place) = Slice::place_of(call);
        let Some(batch) = self.reads.batches.get(id).filter(|it| it.stage == Stage::Asking) else {
            return;
        };
        let (stamp, may_move) = (batch.stamp, batch.kind == Kind::Strong);
        let could_be =
            |it: &Known| it.is_something() && (it.from == stamp || it.from > stamp && may_move);
        let mut answered = std::mem::take(&mut self.reads.answered);
        if let Answer::Slice(rows) = answer {
            batch.fetch(rows.iter().map(|it| it.place));
        }
        let mut take = |place, known| match could_be(&known) {
            true => batch.fill((group, place), known, |read, missing| {
                answered.extend((*missing == 0).then_some(read))
            }),
            false => lane.turn.counters.frames_malformed += 1,
        };
        match (answer, place) {
            (Answer::Slice(rows), None) => rows.iter().for_each(|it| {
                take(it.place, Known { balance: it.balance, from: it.from, until: it.until })
            }),
            (Answer::Balances(one), Some(place)) if let [balance] = one[..] => {
                take(place, Known { balance, from: after, until: after })
            }
            (Answer::MovedUp(moved), Some(place)) if let [balance] = moved.balances[..] => {
                take(place, Known { balance, from: moved.at, until: moved.at })
            }
            (Answer::Invalid(Invalid::UnknownWallet { .. }), Some(place)) => {
                let mut failed = vec![];
                batch.fill(
                    (group, place),
                    Known { balance: 0, from: after, until: after },
                    |read, missing| {
                        *missing = 0;
                        failed.push(read);
                    },
                );
                for read in failed {
                    self.settle_read(lane, id, Leaving { read, at: after, unknown: Some(place) });
                }
            }
            (Answer::Stuck(places), place) => {
                let slices = batch.slices.iter_mut().filter(|it| it.part.group == group);
                slices.for_each(|it| it.is_stuck = true);
                places.iter().copied().chain(place).for_each(|it| batch.mark_stuck((group, it)));
            }
            (Answer::NotLeader | Answer::Again, _) => {
                let arrived = batch.arrived;
                let parts = batch.slices.iter_mut().map(|it| &mut it.part);
                for part in
                    parts.filter(|it| it.group == group && !it.answered && it.sent.is_some())
                {
                    match answer {
                        Answer::NotLeader => lane.peers.doubt(&mut lane.turn, group, from),
                        _ => put_off(lane, part, false, arrived),
                    }
                }
                if matches!(answer, Answer::Again) {
                    self.reads.batches.watch(id);
                }
            }
            _ => lane.turn.counters.frames_malformed += 1,
        }
        self.finish_reads(lane, id, &answered);
        answered.clear();
        self.reads.answered = answered;
        self.set_reads_aside(lane, id);
    }

    /// For the reads that now lack only stuck wallets. Those for which there is no room are refused.
    #[inline]
    fn set_reads_aside(&mut self, lane: &mut Lane, id: CallId) {
        let Some(batch) = self.reads.batches.get(id).filter(|it| it.has_stuck_reads()) else {
            return;
        };
        for read in batch.take_stuck_reads() {
            let kept = self.started();
            let Some(batch) = self.reads.batches.get(id) else { return };
            let Admitted { window: Some(seat), token, .. } = &mut batch.admitted[usize::from(read)]
            else {
                continue;
            };
            if self.admission.is_aside(*seat) {
            } else if self.admission.set_aside(lane.turn.now, (seat, *token), kept) {
                lane.turn.counters.set_aside += 1;
            } else {
                self.fail_read(lane, (id, read), Overload::SlowLeader.refusal().into());
            }
        }
    }

    /// For those whose wallets have all been answered.
    #[inline(always)]
    fn finish_reads(&mut self, lane: &mut Lane, id: CallId, reads: &[u16]) {
        let Some(batch) = self.reads.batches.get(id) else { return };
        let frontier = lane.order.frontier_for(scope_of(lane, batch), &lane.turn, batch.since);
        let waited = wait_ends(lane, batch.stamp) < frontier;
        let mut early = vec![];
        batch.fetch_reads(reads);
        for &read in reads {
            let all = (Timestamp::ZERO, Timestamp::MAX);
            let (at, until) = batch
                .known_of(read)
                .fold(all, |(at, until), it| (at.max(it.from), until.min(it.until)));
            let admitted = &mut batch.admitted[usize::from(read)];
            admitted
                .window
                .take()
                .inspect(|&it| self.admission.finish(lane.turn.now, it, admitted.token));
            if at > until {
                self.reads.moved.push((at, read));
            } else if at == batch.stamp && waited || wait_ends(lane, at) < frontier {
                send_off(lane, batch, Leaving { read, at, unknown: None });
                self.reads.len -= 1;
            } else {
                early.push(Leaving { read, at, unknown: None });
            }
        }
        early.into_iter().for_each(|it| to_gate(lane, batch, it));
        if !self.reads.moved.is_empty() {
            self.move_reads_up(lane, id);
        }
        self.reads.drop_if_finished(id);
    }

    #[cold]
    fn settle_read(&mut self, lane: &mut Lane, id: CallId, leaving: Leaving) {
        let Some(batch) = self.reads.batches.get(id) else { return };
        let admitted = &mut batch.admitted[usize::from(leaving.read)];
        admitted
            .window
            .take()
            .inspect(|&it| self.admission.finish(lane.turn.now, it, admitted.token));
        to_gate(lane, batch, leaving);
    }

    /// A read moves once, when all its groups have answered. Otherwise busy wallets would keep it moving.
    fn move_reads_up(&mut self, lane: &mut Lane, id: CallId) {
        let mut moved = std::mem::take(&mut self.reads.moved);
        lane.turn.counters.reads_moved_up += moved.len() as u64;
        moved.sort_unstable();
        let sharding = lane.turn.config.topology.sharding;
        for alike in moved.chunk_by(|one, other| one.0 == other.0) {
            let (at, mut new) = (alike[0].0, self.reads.spares.pop().unwrap_or_default());
            let old = self.reads.batches.get(id).expect("it has these reads");
            (new.kind, new.stage, new.stamp) = (Kind::Moved, Stage::Early, at);
            (new.arrived, new.since) = (old.arrived, old.since);
            for &(_, read) in alike {
                let wallets =
                    old.wallets_of(read).zip(old.known_of(read)).map(|(wallet, known)| {
                        (wallet, sharding.group_of(wallet), (at <= known.until).then_some(known))
                    });
                new.add(&mut self.reads.hints, old.admitted[usize::from(read)], wallets);
            }
            old.unfinished -= alike.len();
            // Two places of one wallet can have been answered differently, and the new batch may join them.
            let whole = new.reads.iter().zip(0..).filter(|it| it.0.missing == 0);
            let whole = Vec::from_iter(whole.map(|it| it.1));
            let (since, id) = (new.since, self.reads.insert(lane, new));
            // A timestamp that is not from our clocks must not raise a floor or extend a lease before its time.
            lane.order.gate.enqueue_for(Scope::OwnRegion, at, since, id);
            for read in whole {
                self.settle_read(lane, id, Leaving { read, at, unknown: None });
            }
        }
        moved.clear();
        self.reads.moved = moved;
    }

    /// Both clocks have reached `frontier` for this batch.
    pub(super) fn let_reads_out(&mut self, lane: &mut Lane, id: CallId, frontier: Timestamp) {
        let Some(batch) = self.reads.batches.get(id) else { return };
        // One that has moved up also waits at the gate to be sent, for its own region alone.
        let frontier = match batch.kind {
            Kind::Moved => frontier.min(lane.order.frontier(&lane.turn, batch.since)),
            Kind::Strong | Kind::Leased => frontier,
        };
        let mut leaving = std::mem::take(&mut batch.leaving);
        leaving.retain(|&it| {
            let has_waited = wait_ends(lane, it.at) < frontier;
            if has_waited {
                send_off(lane, batch, it);
                self.reads.len -= 1;
            }
            !has_waited
        });
        batch.leaving = leaving;
        // Two clocks that are wrong in turn can open the gate, but must put nothing in a log.
        if batch.stage == Stage::Early && batch.stamp >= lane.order.proved_past(&lane.turn) {
            lane.order.gate.enqueue_for(
                Scope::OwnRegion,
                batch.stamp,
                lane.peers.links.next_sequence(),
                id,
            );
        } else if batch.stage == Stage::Early {
            batch.stage = Stage::Asking;
            self.send_slices(lane, id, |_| true);
        }
        self.reads.drop_if_finished(id);
    }

    /// Looks at the batches that are due by `time`. Returns how many wallets it has asked for again, which ends soon after
    /// `resends_max`, and whether any read has failed.
    pub(super) fn sweep_reads(
        &mut self,
        lane: &mut Lane,
        time: Monotonic,
        resends_max: usize,
    ) -> (usize, bool) {
        let (mut failed, mut due, mut resent) = (vec![], vec![], 0);
        for batch in
            self.reads.batches.due_by(time, lane.turn.now + lane.turn.profile.between_looks)
        {
            let asking = batch.reads.iter().zip(0..).filter(|it| it.0.missing > 0).map(|it| it.1);
            for read in asking.chain(batch.leaving.iter().map(|it| it.read)) {
                let (arrived, deadline) =
                    (batch.arrived, batch.admitted[usize::from(read)].deadline);
                let life = Life {
                    arrived,
                    deadline,
                    is_stamping: batch.stage == Stage::Stamping,
                    writes: false,
                };
                failed.extend(overdue(lane, life).map(|failure| ((batch.id, read), failure)));
            }
            // A failover is over sooner.
            if lane.turn.now - batch.arrived > lane.turn.profile.silence * 2 {
                blame_stopped(lane, &mut self.admission, batch);
            }
            if batch.stage == Stage::Asking && resent < resends_max {
                let are_due = Vec::from_iter(batch.slices.iter().map(|it| {
                    let patience = it.is_stuck.then_some(timing::ATTEMPT);
                    is_unanswered_for_too_long(lane, &it.part, batch.arrived, patience)
                }));
                resent += batch
                    .slices
                    .iter()
                    .zip(&are_due)
                    .filter(|it| *it.1)
                    .map(|it| usize::from(it.0.unanswered))
                    .sum::<usize>();
                due.extend(are_due.contains(&true).then_some((batch.id, are_due)));
            }
        }
        let has_failed = !failed.is_empty();
        failed.into_iter().for_each(|(read, failure)| self.fail_read(lane, read, failure));
        for (id, are_due) in due {
            self.send_slices(lane, id, |slice| are_due[slice]);
        }
        self.reads.batches.tidy();
        (resent, has_failed)
    }

    #[cold]
    fn fail_read(&mut self, lane: &mut Lane, (id, read): (CallId, u16), failure: Failure) {
        let batch = self.reads.batches.get(id).expect("it has this read");
        batch.leaving.retain(|it| it.read != read);
        batch.reads[usize::from(read)].missing = 0;
        let admitted = &mut batch.admitted[usize::from(read)];
        admitted.window.take().inspect(|&it| self.admission.abandon(it, admitted.token));
        reply(lane, admitted.ticket, Reply::Failed(failure));
        batch.unfinished -= 1;
        self.reads.len -= 1;
        self.reads.drop_if_finished(id);
    }
}

/// Reads that wait for a stopped group move to its window.
fn blame_stopped(lane: &Lane, admission: &mut Admission<Arrival>, batch: &mut Batch) {
    for at in 0..batch.slices.len() {
        let GroupSlice { part: Part { group, answered, .. }, is_blamed, .. } = batch.slices[at];
        if answered || is_blamed || !has_stopped(lane, group) {
            continue;
        }
        batch.slices[at].is_blamed = true;
        let places = 0..batch.wallets.len() as u16;
        for read in Vec::from_iter(places.flat_map(|place| batch.reads_of((group, place)))) {
            let seat = batch.admitted[usize::from(read)].window.as_mut();
            seat.into_iter().for_each(|seat| admission.blame(lane.turn.now, seat, group));
        }
    }
}

#[inline]
fn scope_of(lane: &Lane, batch: &Batch) -> Scope {
    if batch.kind == Kind::Leased { lane.order.local_scope } else { Scope::AllRegions }
}

/// Reads with one timestamp share a place there.
fn to_gate(lane: &mut Lane, batch: &mut Batch, leaving: Leaving) {
    if batch.leaving.last().is_none_or(|last| last.at != leaving.at) {
        lane.order.gate.enqueue_for(
            scope_of(lane, batch),
            wait_ends(lane, leaving.at),
            batch.since,
            batch.id,
        );
    }
    batch.leaving.push(leaving);
}

#[inline(always)]
fn send_off(lane: &mut Lane, batch: &mut Batch, Leaving { read, at, unknown }: Leaving) {
    let ticket = batch.admitted[usize::from(read)].ticket;
    if let Some(place) = unknown {
        let wallet = batch.wallets[usize::from(place)];
        reply(lane, ticket, Reply::Failed(Invalid::UnknownWallet { wallet }.into()));
    } else {
        lane.turn.counters.reads += 1;
        lane.replies.push_usual(ticket, at, batch.known_of(read).map(|it| it.balance));
    }
    batch.unfinished -= 1;
}
