//! Plain transfers go to their owners' leaders in [sections](meridian_model::section), even a lone one. A section has
//! those of one group that start in one turn, and takes one stamp.
//!
//! A row has no [`Call`]. Its id is its section's first plus its place, and an outcome leaves straight from here. At any
//! other answer, and when it is overdue, **the row is unpacked into the call that it would have been.** That keeps the
//! row's stamp, and asks under the row's id, since a leader remembers by it what it has rejected.

use std::num::NonZeroU64;
use std::sync::Arc;

use meridian_model::packing::Unpacker;
use meridian_model::section::{SECTION_ROWS_MAX, SectionBuilder};
use meridian_model::{
    Endpoint, GroupId, Outcome, PackedTransfer, Reply, Request, fetch_each, prefetch_end,
};
use meridian_protocol::wire::{
    Answer, CallId, Confirmation, LedgerMessage, Sequence, TransferBatch,
};
use meridian_time::{Monotonic, Timestamp};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::admission::leaders::has_stopped;
use super::asking::is_unanswered_for_too_long;
use super::calls::{Call, Part, Stage};
use super::leaving::{reply, reply_with_outcome, wait_ends};
use super::slots::{IdKind, Numbered, Slots};
use super::sweep::{Life, overdue};
use super::{Admitted, Front};
use crate::lane::Lane;

/// So many builders, and so many lists of rows, are kept for their memory.
const SPARES_MAX: usize = 64;

/// A section has the lowest deadline of its rows. So it takes only rows whose time left is within a factor of two, or is
/// over a second, and a caller with short deadlines gets no other's rows sent back.
const URGENCIES: usize = 11;

/// The id of a section's first row, and this row's place.
#[inline(always)]
fn place_of(id: CallId) -> (CallId, usize) {
    let row = id % SECTION_ROWS_MAX as CallId;
    (id - row, row as usize)
}

/// An outcome that waits at the gate.
struct Leaving {
    admitted: Admitted,
    outcome: Outcome,
    until: Timestamp,
    since: Monotonic,
}

/// A section, until each of its rows has left or been unpacked.
struct Sending {
    id: CallId,
    first_row: CallId,
    arrived: Monotonic,
    since: Sequence,
    /// The highest of its rows'. The batch has the lowest deadline.
    seen: Timestamp,
    /// None until the section is closed. Its stamp is zero until it has one.
    batch: Option<Arc<TransferBatch>>,
    part: Part,
    /// Just those that are still packed have their windows.
    rows: Vec<Admitted>,
    packed: usize,
    leaving: Vec<Leaving>,
    /// The lowest time that it has a place at the gate for.
    at_gate: Timestamp,
    /// Its group has stopped, and its rows have moved to that group's window.
    is_blamed: bool,
}

impl Numbered for Sending {
    const KIND: IdKind = IdKind::Section;

    #[inline(always)]
    fn id(&self) -> CallId {
        self.id
    }
}

impl Sending {
    fn stamp(&self) -> Option<Timestamp> {
        self.batch.as_ref().map(|it| it.stamp).filter(|&it| it > Timestamp::ZERO)
    }

    #[inline(always)]
    fn is_packed(&self, row: usize) -> bool {
        self.rows.get(row).is_some_and(|it| it.window.is_some())
    }

    /// Only the rows that are still packed.
    fn send(&mut self, lane: &mut Lane) {
        let mut batch = self.batch.clone().expect("it is closed");
        if self.packed < self.rows.len() {
            let (all, mut rest) = (&batch.rows, SectionBuilder::default());
            for row in (0..all.len()).filter(|&it| self.is_packed(it)) {
                rest.content().extend_from_slice(all.content(row).0);
                rest.end_row(all.identity(row), all.number(row));
            }
            batch = Arc::new(TransferBatch { rows: rest.finish(), ..*batch });
        }
        let message = LedgerMessage::Transfers(batch);
        self.part.sent = lane.peers.ask_leader(&lane.turn, self.part.group, message);
    }

    fn wait_at_gate(&mut self, lane: &mut Lane, until: Timestamp) {
        if until < self.at_gate {
            self.at_gate = until;
            lane.order.gate.enqueue(until, self.since, self.id);
        }
    }
}

/// A section of this turn that takes more rows.
struct Open {
    id: CallId,
    first_row: CallId,
    group: GroupId,
    is_hasty: bool,
    urgency: usize,
    deadline: Timestamp,
    seen: Timestamp,
    rows: SectionBuilder,
    admitted: Vec<Admitted>,
}

pub struct Transfers {
    sections: Slots<Sending>,
    /// The sections, by the ids of their first rows.
    by_first_row: FxHashMap<CallId, CallId>,
    /// The calls that rows have become, by the rows' ids.
    unpacked: FxHashMap<CallId, CallId>,
    /// Those ids are made from this, which is as hard to repeat as [any other's](Slots::reseed_ids).
    count: u64,
    open: Vec<Open>,
    /// For each group, where its open sections last were. Each hint is checked, so none is ever cleared.
    hints: Vec<[[u32; URGENCIES]; 2]>,
    spares: Vec<SectionBuilder>,
    spare_lists: Vec<Vec<Admitted>>,
    /// The rows that are packed, or whose outcomes wait at the gate.
    len: usize,
}

impl Transfers {
    pub fn new(count: u64, groups: u32) -> Self {
        Self {
            sections: Slots::new(count),
            by_first_row: FxHashMap::default(),
            unpacked: FxHashMap::default(),
            count,
            open: vec![],
            hints: vec![[[0; URGENCIES]; 2]; groups as usize],
            spares: vec![],
            spare_lists: vec![],
            len: 0,
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn reseed_ids(&mut self, counter: Monotonic) {
        self.sections.reseed_ids(counter);
        self.count = xxh3_64_with_seed(&counter.as_nanos().to_le_bytes(), self.count);
    }

    pub fn arrived(&mut self, id: CallId) -> Option<Monotonic> {
        self.sections.get(id).map(|it| it.arrived)
    }

    pub fn forget_unpacked(&mut self, row_id: CallId) {
        self.unpacked.remove(&row_id);
    }

    #[inline]
    fn with_first_row(&mut self, first_row: CallId) -> Option<&mut Sending> {
        self.sections.get(*self.by_first_row.get(&first_row)?)
    }

    fn drop_if_finished(&mut self, id: CallId) {
        if self.sections.get(id).is_some_and(|it| it.packed == 0 && it.leaving.is_empty()) {
            let Sending { first_row, mut rows, .. } = self.sections.take(id);
            self.by_first_row.remove(&first_row);
            rows.clear();
            self.spare_lists.extend((self.spare_lists.len() < SPARES_MAX).then_some(rows));
        }
    }

    fn next_first_row(&mut self) -> CallId {
        loop {
            self.count = self.count.wrapping_add(1);
            let id = IdKind::Row.id(self.count.wrapping_mul(SECTION_ROWS_MAX as u64));
            if !self.by_first_row.contains_key(&id) {
                return id;
            }
        }
    }

    #[inline(never)]
    fn open(&mut self, lane: &Lane, (group, is_hasty, urgency): (GroupId, bool, usize)) -> usize {
        let (arrived, since) = (lane.turn.now, lane.peers.links.next_sequence());
        let first_row = self.next_first_row();
        let id = self.sections.insert(arrived + lane.peers.links.patience(), |id| Sending {
            id,
            first_row,
            arrived,
            since,
            seen: Timestamp::ZERO,
            batch: None,
            part: Part::new(group, false),
            rows: vec![],
            packed: 0,
            leaving: vec![],
            at_gate: Timestamp::MAX,
            is_blamed: false,
        });
        self.by_first_row.insert(first_row, id);
        self.hints[group as usize][usize::from(is_hasty)][urgency] = self.open.len() as u32;
        self.open.push(Open {
            id,
            first_row,
            group,
            is_hasty,
            urgency,
            deadline: Timestamp::MAX,
            seen: Timestamp::ZERO,
            rows: self.spares.pop().unwrap_or_default(),
            admitted: self.spare_lists.pop().unwrap_or_default(),
        });
        self.open.len() - 1
    }
}

impl Front {
    /// For one that has been admitted. `group` is its owner's.
    #[inline(always)]
    pub(super) fn add_transfer(
        &mut self,
        lane: &mut Lane,
        admitted: Admitted,
        transfer: PackedTransfer,
        group: GroupId,
        is_hasty: bool,
    ) {
        let about_millis_left = (admitted.deadline - lane.order.true_latest).as_nanos() >> 20;
        let urgency = about_millis_left.clamp(1, 1 << (URGENCIES - 1)).ilog2() as usize;
        let (transfers, kind) = (&mut self.transfers, (group, is_hasty, urgency));
        let hint = transfers.hints[group as usize][usize::from(is_hasty)][urgency] as usize;
        let at = match transfers.open.get(hint) {
            Some(it) if (it.group, it.is_hasty, it.urgency) == kind && !it.rows.is_full() => hint,
            _ => transfers.open(lane, kind),
        };
        let open = &mut transfers.open[at];
        prefetch_end(&open.admitted);
        open.admitted.push(admitted);
        (open.deadline, open.seen) =
            (open.deadline.min(admitted.deadline), open.seen.max(admitted.seen));
        open.rows.content().extend_from_slice(transfer.content());
        open.rows.end_row(transfer.identity, open.first_row + open.rows.len() as CallId);
        transfers.len += 1;
    }

    /// Due before the turn ends, since a reading counts only for the transfers that came before it.
    #[inline]
    pub(super) fn close_sections(&mut self, lane: &mut Lane) {
        let mut all = std::mem::take(&mut self.transfers.open);
        for Open { id, is_hasty, deadline, seen, mut rows, admitted, .. } in all.drain(..) {
            let sending = self.transfers.sections.get(id).expect("it has had no answer");
            (sending.packed, sending.seen, sending.rows) = (rows.len(), seen, admitted);
            lane.turn.counters.hasty += if is_hasty { rows.len() as u64 } else { 0 };
            sending.batch = Some(Arc::new(TransferBatch {
                stamp: Timestamp::ZERO,
                deadline,
                is_hasty,
                rows: rows.finish(),
            }));
            self.transfers
                .spares
                .extend((self.transfers.spares.len() < SPARES_MAX).then_some(rows));
            match lane.order.clock {
                Ok(own) if is_hasty => {
                    self.stamp_section(lane, id, lane.order.first_stamp(&lane.turn, own))
                }
                _ => self.seek_stamp(lane, id, true),
            }
        }
        self.transfers.open = all;
    }

    pub(super) fn stamp_section(&mut self, lane: &mut Lane, id: CallId, stamp: Timestamp) {
        let Some(sending) = self.transfers.sections.get(id) else { return };
        let is_revoked = |it: &Admitted| self.revoked.contains(&it.token);
        let may_be_refused = stamp <= sending.seen
            || !self.revoked.is_empty() && sending.rows.iter().any(is_revoked);
        if may_be_refused || lane.turn.unpacks_at_random() {
            return self
                .unpack_section(lane, id)
                .into_iter()
                .for_each(|call| self.stamp(lane, call, stamp));
        }
        let waited = (lane.turn.now - sending.arrived).as_nanos() as u64;
        lane.turn.counters.stamp_wait_nanos += waited * sending.packed as u64;
        let batch = sending.batch.as_mut().expect("it is closed");
        Arc::make_mut(batch).stamp = stamp + self.advance.span(lane);
        sending.send(lane);
    }

    /// Returns the calls that its packed rows have become.
    #[cold]
    pub(super) fn unpack_section(&mut self, lane: &mut Lane, id: CallId) -> Vec<CallId> {
        let Some(sending) = self.transfers.sections.get(id) else { return vec![] };
        let rows = Vec::from_iter((0..sending.rows.len()).filter(|&it| sending.is_packed(it)));
        rows.into_iter().map(|row| self.unpack(lane, id, row)).collect()
    }

    #[inline(never)]
    fn unpack(&mut self, lane: &mut Lane, section: CallId, row: usize) -> CallId {
        let sending = self.transfers.sections.get(section).expect("it has this row");
        let (admitted, row_id) = (sending.rows[row], sending.first_row + row as CallId);
        sending.rows[row].window = None;
        let TransferBatch { is_hasty, ref rows, .. } =
            **sending.batch.as_ref().expect("it is closed");
        let transfer = Unpacker(rows.content(row).0).transfer(rows.identity(row));
        let request = Request::Transfer(transfer.expect("we have packed it"));
        let id = self.calls.insert(sending.arrived + lane.peers.links.patience(), |id| Call {
            is_hasty,
            row_id: NonZeroU64::new(row_id),
            ..Call::new(id, admitted, request, sending.arrived, sending.since)
        });
        if let Some(stamp) = sending.stamp() {
            let call = self.calls.get(id).expect("it was just made");
            call.begin_asking(stamp, lane.turn.config.topology.sharding);
            let Stage::Asking(asking) = &mut call.stage else { unreachable!("it has just begun") };
            asking.parts[0].sent = sending.part.sent;
        }
        lane.turn.counters.calls_unpacked += 1;
        sending.packed -= 1;
        self.transfers.len -= 1;
        self.transfers.unpacked.insert(row_id, id);
        self.transfers.drop_if_finished(section);
        id
    }

    pub fn confirmed(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        group: GroupId,
        rows: &[Confirmation],
    ) {
        let mut others = vec![];
        for run in rows.chunk_by(|one, next| place_of(one.call).0 == place_of(next.call).0) {
            let outcomes = run.iter().map(|it| (it.call, it.at, Outcome::confirmed(it.at)));
            self.finish_rows(lane, group, outcomes, |call, at| others.push((call, at)));
        }
        for (call, at) in others {
            self.answered(lane, from, group, call, at, Answer::Outcome(Outcome::confirmed(at)));
        }
    }

    /// Returns the call that is to take the answer, if the row is no longer packed.
    #[inline]
    pub(super) fn answer_row(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        (group, id): (GroupId, CallId),
        after: Timestamp,
        answer: &Answer,
    ) -> Option<CallId> {
        let (first_row, row) = place_of(id);
        let Some(sending) = self.transfers.with_first_row(first_row).filter(|it| it.is_packed(row))
        else {
            return self.transfers.unpacked.get(&id).copied();
        };
        let section = sending.id;
        match *answer {
            _ if sending.part.group != group || sending.stamp().is_none() => {}
            // The route has changed, and the next sweep sends the section to the new leader.
            Answer::NotLeader => lane.peers.doubt(&mut lane.turn, group, from),
            Answer::Outcome(it) if it.timestamp <= after => {
                self.finish_rows(lane, group, std::iter::once((id, after, it)), |_, _| {})
            }
            _ => return Some(self.unpack(lane, section, row)),
        }
        None
    }

    /// For rows of one section, each with the timestamp that must pass before its outcome leaves. One that is not
    /// packed, or has not been sent to that group, goes to `other`.
    #[inline(always)]
    fn finish_rows(
        &mut self,
        lane: &mut Lane,
        group: GroupId,
        outcomes: impl Iterator<Item = (CallId, Timestamp, Outcome)> + Clone,
        mut other: impl FnMut(CallId, Timestamp),
    ) {
        let Transfers { sections, by_first_row, len, .. } = &mut self.transfers;
        let id = outcomes.clone().next().and_then(|it| by_first_row.get(&place_of(it.0).0));
        let sending = id.and_then(|&it| sections.get(it)).filter(|it| it.part.group == group);
        let Some((stamp, sending)) = sending.and_then(|it| Some((it.stamp()?, it))) else {
            return outcomes.for_each(|(id, after, _)| other(id, after));
        };
        fetch_each(outcomes.clone().filter_map(|it| sending.rows.get(place_of(it.0).1)));
        let (now, frontier) = (lane.turn.now, lane.order.frontier(&lane.turn, sending.since));
        let mut timed = 0;
        for (id, after, outcome) in outcomes {
            let row = sending.rows.get_mut(place_of(id).1);
            let Some((window, admitted)) = row.and_then(|it| Some((it.window.take()?, *it))) else {
                other(id, after);
                continue;
            };
            sending.packed -= 1;
            // One that was decided before it was asked tells nothing of how long commits take.
            timed += usize::from(after >= stamp);
            self.admission.finish(now, window, admitted.token);
            let until = wait_ends(lane, after);
            if until < frontier {
                reply_with_outcome(lane, admitted.ticket, outcome, sending.arrived, frontier);
                *len -= 1;
            } else {
                sending.wait_at_gate(lane, until);
                sending.leaving.push(Leaving { admitted, outcome, until, since: now });
            }
        }
        if let Some(sent) = sending.part.sent.filter(|_| timed > 0) {
            self.advance.commit_took(lane, now - sent.at(), timed);
        }
        let id = sending.id;
        self.transfers.drop_if_finished(id);
    }

    /// Both clocks have reached `frontier` for this section.
    pub(super) fn let_outcomes_out(&mut self, lane: &mut Lane, id: CallId, frontier: Timestamp) {
        let Some(sending) = self.transfers.sections.get(id) else { return };
        for it in sending.leaving.extract_if(.., |it| it.until < frontier) {
            lane.turn.counters.commit_wait_nanos += (lane.turn.now - it.since).as_nanos() as u64;
            reply_with_outcome(lane, it.admitted.ticket, it.outcome, sending.arrived, frontier);
            self.transfers.len -= 1;
        }
        if sending.at_gate < frontier {
            sending.at_gate = Timestamp::MAX;
        }
        if let Some(until) = sending.leaving.iter().map(|it| it.until).min() {
            sending.wait_at_gate(lane, until);
        }
        self.transfers.drop_if_finished(id);
    }

    /// Looks at the sections that are due by `time`, and before the calls that it may add to. Returns how many rows it has sent
    /// again, which ends soon after `resends_max`, and whether any section has ended.
    pub(super) fn sweep_sections(
        &mut self,
        lane: &mut Lane,
        time: Monotonic,
        resends_max: usize,
    ) -> (usize, bool) {
        let (mut ended, mut resent) = (vec![], 0);
        for sending in
            self.transfers.sections.due_by(time, lane.turn.now + lane.turn.profile.between_looks)
        {
            let Some(&TransferBatch { deadline, .. }) = sending.batch.as_deref() else {
                continue;
            };
            let (arrived, is_stamping) = (sending.arrived, sending.stamp().is_none());
            let life = |deadline| Life { arrived, deadline, is_stamping, writes: true };
            if overdue(lane, life(deadline)).is_some() {
                sending.leaving.retain(|it| {
                    let Some(failure) = overdue(lane, life(it.admitted.deadline)) else {
                        return true;
                    };
                    reply(lane, it.admitted.ticket, Reply::Failed(failure));
                    self.transfers.len -= 1;
                    false
                });
                ended.push(sending.id);
            } else if is_stamping || sending.packed == 0 || resent >= resends_max {
            } else if is_unanswered_for_too_long(lane, &sending.part, arrived, None) {
                sending.send(lane);
                resent += sending.packed;
            } else if let group = sending.part.group
                && has_stopped(lane, group)
                && !std::mem::replace(&mut sending.is_blamed, true)
            {
                let seats = sending.rows.iter_mut().flat_map(|it| &mut it.window);
                seats.for_each(|seat| self.admission.blame(lane.turn.now, seat, group));
            }
        }
        for &id in &ended {
            let is_stamping =
                self.transfers.sections.get(id).is_some_and(|it| it.stamp().is_none());
            // Only some may have expired, and the others lose their section's place in the line.
            for call in self.unpack_section(lane, id).into_iter().filter(|_| is_stamping) {
                self.witnesses.enqueue_transfer(lane, call);
            }
            self.transfers.drop_if_finished(id);
        }
        self.transfers.sections.tidy();
        (resent, !ended.is_empty())
    }
}
