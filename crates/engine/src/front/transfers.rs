//! Plain transfers go to their owners' leaders in [sections](meridian_model::section), even a lone one. A section has
//! those of one group that start in one turn, and takes one stamp.
//!
//! Each row has a call's id from the start, but no [`Call`]. An outcome leaves straight from here. At any other answer,
//! and when it is overdue, **the row is unpacked into the call that it would have been,** with the same id and stamp.

use std::sync::Arc;

use meridian_model::packing::Unpacker;
use meridian_model::section::SectionBuilder;
use meridian_model::{Endpoint, GroupId, Outcome, PlainTransfer, Reply, Request, prefetch};
use meridian_protocol::wire::{
    Answer, CallId, Confirmation, LedgerMessage, Sequence, TransferBatch,
};
use meridian_time::{Monotonic, Timestamp};

use super::asking::is_unanswered_for_too_long;
use super::calls::{Call, Part, Stage};
use super::leaving::{reply, reply_with_outcome, wait_ends};
use super::slots::{IdKind, Numbered, Slots};
use super::sweep::{Life, overdue};
use super::{Admitted, Front};
use crate::lane::Lane;

/// So many builders are kept for their memory.
const SPARES_MAX: usize = 16;

/// A section has the lowest deadline of its rows. So it takes only rows whose time left is within a factor of two, or is
/// over a second, and a caller with short deadlines gets no other's rows sent back.
const URGENCIES: usize = 11;

/// A transfer that is still a row of its section.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Packed {
    id: CallId,
    /// Zero if the slot has no such transfer.
    section: CallId,
    admitted: Admitted,
    row: u16,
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
    arrived: Monotonic,
    since: Sequence,
    /// The highest of its rows'. The batch has the lowest deadline.
    seen: Timestamp,
    /// None until the section is closed. Its stamp is zero until it has one.
    batch: Option<Arc<TransferBatch>>,
    part: Part,
    packed: usize,
    leaving: Vec<Leaving>,
    /// The lowest time that it has a place at the gate for.
    at_gate: Timestamp,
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

    fn send(&mut self, lane: &mut Lane) {
        let message = LedgerMessage::Transfers(self.batch.clone().expect("it is closed"));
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
    group: GroupId,
    is_hasty: bool,
    urgency: usize,
    deadline: Timestamp,
    seen: Timestamp,
    rows: SectionBuilder,
}

pub struct Transfers {
    sections: Slots<Sending>,
    /// By the slot of its call.
    packed: Vec<Packed>,
    open: Vec<Open>,
    /// For each group, where its open sections last were. Each hint is checked, so none is ever cleared.
    hints: Vec<[[u32; URGENCIES]; 2]>,
    spares: Vec<SectionBuilder>,
    /// These have given up their calls' slots.
    leaving: usize,
}

impl Transfers {
    pub fn new(count: u64, groups: u32) -> Self {
        let (sections, hints) = (Slots::new(count), vec![[[0; URGENCIES]; 2]; groups as usize]);
        Self { sections, packed: vec![], open: vec![], hints, spares: vec![], leaving: 0 }
    }

    #[inline(always)]
    pub fn at_gate(&self) -> usize {
        self.leaving
    }

    #[inline]
    pub fn reseed_ids(&mut self, counter: Monotonic) {
        self.sections.reseed_ids(counter);
    }

    pub fn arrived(&mut self, id: CallId) -> Option<Monotonic> {
        self.sections.get(id).map(|it| it.arrived)
    }

    #[inline(always)]
    fn packed(&self, id: CallId) -> Option<&Packed> {
        self.packed.get(Slots::<Call>::slot_of(id)).filter(|it| it.id == id && it.section != 0)
    }

    #[inline(always)]
    pub fn prefetch(&self, id: CallId) {
        self.packed.get(Slots::<Call>::slot_of(id)).inspect(|it| prefetch(*it));
    }

    fn drop_if_finished(&mut self, id: CallId) {
        if self.sections.get(id).is_some_and(|it| it.packed == 0 && it.leaving.is_empty()) {
            self.sections.remove(id);
        }
    }

    #[inline(never)]
    fn open(&mut self, lane: &Lane, (group, is_hasty, urgency): (GroupId, bool, usize)) -> usize {
        let (arrived, since) = (lane.turn.now, lane.peers.links.next_sequence());
        let id = self.sections.insert(arrived + lane.peers.links.patience(), |id| Sending {
            id,
            arrived,
            since,
            seen: Timestamp::ZERO,
            batch: None,
            part: Part::new(group, false),
            packed: 0,
            leaving: vec![],
            at_gate: Timestamp::MAX,
        });
        let (deadline, seen, rows) =
            (Timestamp::MAX, Timestamp::ZERO, self.spares.pop().unwrap_or_default());
        self.hints[group as usize][usize::from(is_hasty)][urgency] = self.open.len() as u32;
        self.open.push(Open { id, group, is_hasty, urgency, deadline, seen, rows });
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
        transfer: PlainTransfer,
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
        let (open, id) = (&mut transfers.open[at], self.calls.reserve());
        let slot = Slots::<Call>::slot_of(id);
        if slot >= transfers.packed.len() {
            transfers.packed.resize(slot + 1, Packed::default());
        }
        transfers.packed[slot] =
            Packed { id, section: open.id, admitted, row: open.rows.len() as u16 };
        (open.deadline, open.seen) =
            (open.deadline.min(admitted.deadline), open.seen.max(admitted.seen));
        transfer.put_content(open.rows.content());
        open.rows.end_row(transfer.identity, id);
    }

    /// Due before the turn ends, since a reading counts only for the transfers that came before it.
    #[inline]
    pub(super) fn close_sections(&mut self, lane: &mut Lane) {
        let mut all = std::mem::take(&mut self.transfers.open);
        for Open { id, is_hasty, deadline, seen, mut rows, .. } in all.drain(..) {
            let sending = self.transfers.sections.get(id).expect("it has had no answer");
            (sending.packed, sending.seen) = (rows.len(), seen);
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
        let may_be_refused =
            stamp <= sending.seen || !self.revoked.is_empty() && self.has_revoked_row(id);
        if may_be_refused || lane.turn.unpacks_at_random() {
            return self
                .unpack_section(lane, id)
                .into_iter()
                .for_each(|call| self.stamp(lane, call, stamp));
        }
        let sending = self.transfers.sections.get(id).expect("it was just found");
        let waited = (lane.turn.now - sending.arrived).as_nanos() as u64;
        lane.turn.counters.stamp_wait_nanos += waited * sending.packed as u64;
        let batch = sending.batch.as_mut().expect("it is closed");
        Arc::make_mut(batch).stamp = stamp + self.advance.span(lane);
        sending.send(lane);
    }

    fn has_revoked_row(&mut self, id: CallId) -> bool {
        let calls = self.calls_of(id);
        calls
            .into_iter()
            .filter_map(|it| self.transfers.packed(it))
            .any(|it| self.revoked.contains(&it.admitted.token))
    }

    /// Those that are still packed.
    fn calls_of(&mut self, id: CallId) -> Vec<CallId> {
        let Some(batch) = self.transfers.sections.get(id).and_then(|it| it.batch.clone()) else {
            return vec![];
        };
        let calls = (0..batch.rows.len()).map(|row| batch.rows.number(row));
        calls.filter(|&it| self.transfers.packed(it).is_some()).collect()
    }

    #[cold]
    fn unpack_section(&mut self, lane: &mut Lane, id: CallId) -> Vec<CallId> {
        let calls = self.calls_of(id);
        calls.iter().for_each(|&call| self.unpack(lane, call));
        calls
    }

    #[inline(never)]
    fn unpack(&mut self, lane: &mut Lane, id: CallId) {
        let packed = &mut self.transfers.packed[Slots::<Call>::slot_of(id)];
        let (section, row) = (std::mem::take(&mut packed.section), usize::from(packed.row));
        let sending = self.transfers.sections.get(section).expect("it has this row");
        let TransferBatch { is_hasty, ref rows, .. } =
            **sending.batch.as_ref().expect("it is closed");
        let transfer = Unpacker(rows.content(row).0).transfer(rows.identity(row));
        let request = Request::Transfer(transfer.expect("we have packed it"));
        let look_at = sending.arrived + lane.peers.links.patience();
        let call = self.calls.fill(id, look_at, || Call {
            is_hasty,
            ..Call::new(id, packed.admitted, request, sending.arrived, sending.since)
        });
        if let Some(stamp) = sending.stamp() {
            call.begin_asking(stamp, lane.turn.config.topology.sharding);
            let Stage::Asking(asking) = &mut call.stage else { unreachable!("it has just begun") };
            asking.parts[0].sent = sending.part.sent;
        }
        lane.turn.counters.calls_unpacked += 1;
        sending.packed -= 1;
        self.transfers.drop_if_finished(section);
    }

    pub fn confirmed(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        group: GroupId,
        rows: &[Confirmation],
    ) {
        let mut frontier = None;
        for &Confirmation { call, at } in rows {
            let outcome = Outcome::confirmed(at);
            if !self.finish_packed(lane, (group, call), at, outcome, &mut frontier) {
                self.answered(lane, from, group, call, at, Answer::Outcome(outcome));
            }
        }
    }

    /// Returns whether that was all. If not, the call is no longer packed.
    #[inline]
    pub(super) fn answer_packed(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        (group, id): (GroupId, CallId),
        after: Timestamp,
        answer: &Answer,
    ) -> bool {
        let Some(packed) = self.transfers.packed(id) else { return false };
        let sending = self.transfers.sections.get(packed.section).expect("it has this row");
        match *answer {
            _ if sending.part.group != group || sending.stamp().is_none() => return true,
            // The route has changed, and the next sweep sends the section to the new leader.
            Answer::NotLeader => lane.peers.doubt(&mut lane.turn, group, from),
            Answer::Outcome(it)
                if it.timestamp <= after
                    && self.finish_packed(lane, (group, id), after, it, &mut None) => {}
            _ => {
                self.unpack(lane, id);
                return false;
            }
        }
        true
    }

    /// Returns false unless the call is packed, and has been sent to that group. `known` is the last frontier that was worked out.
    #[inline(always)]
    fn finish_packed(
        &mut self,
        lane: &mut Lane,
        (group, id): (GroupId, CallId),
        after: Timestamp,
        outcome: Outcome,
        known: &mut Option<(Sequence, Timestamp)>,
    ) -> bool {
        let Some(&Packed { section, mut admitted, .. }) = self.transfers.packed(id) else {
            return false;
        };
        let sending = self.transfers.sections.get(section).expect("it has this row");
        let Some(stamp) = sending.stamp().filter(|_| sending.part.group == group) else {
            return false;
        };
        self.transfers.packed[Slots::<Call>::slot_of(id)].section = 0;
        self.calls.release(id);
        sending.packed -= 1;
        let now = lane.turn.now;
        // One that was decided before it was asked tells nothing of how long commits take.
        if let Some(sent) = sending.part.sent.filter(|_| after >= stamp) {
            self.advance.commit_took(lane, now - sent.at());
        }
        admitted.window.take().inspect(|&it| self.admission.finish(now, it, admitted.token));
        let frontier = match *known {
            Some((since, frontier)) if since == sending.since => frontier,
            _ => known.insert((sending.since, lane.order.frontier(&lane.turn, sending.since))).1,
        };
        let until = wait_ends(lane, after);
        if until < frontier {
            reply_with_outcome(lane, admitted.ticket, outcome, sending.arrived, frontier);
        } else {
            sending.wait_at_gate(lane, until);
            sending.leaving.push(Leaving { admitted, outcome, until, since: now });
            self.transfers.leaving += 1;
        }
        if sending.packed == 0 {
            self.transfers.drop_if_finished(section);
        }
        true
    }

    /// Both clocks have reached `frontier` for this section.
    pub(super) fn let_outcomes_out(&mut self, lane: &mut Lane, id: CallId, frontier: Timestamp) {
        let Some(sending) = self.transfers.sections.get(id) else { return };
        for it in sending.leaving.extract_if(.., |it| it.until < frontier) {
            lane.turn.counters.commit_wait_nanos += (lane.turn.now - it.since).as_nanos() as u64;
            reply_with_outcome(lane, it.admitted.ticket, it.outcome, sending.arrived, frontier);
            self.transfers.leaving -= 1;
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
        let (mut ended, mut unpacked, mut resent) = (vec![], vec![], 0);
        for sending in
            self.transfers.sections.due_by(time, lane.turn.now + lane.turn.profile.between_looks)
        {
            let Some(&TransferBatch { deadline, ref rows, .. }) = sending.batch.as_deref() else {
                continue;
            };
            let (arrived, is_stamping, count) =
                (sending.arrived, sending.stamp().is_none(), rows.len());
            let life = |deadline| Life { arrived, deadline, is_stamping, writes: true };
            if overdue(lane, life(deadline)).is_some() {
                sending.leaving.retain(|it| {
                    let Some(failure) = overdue(lane, life(it.admitted.deadline)) else {
                        return true;
                    };
                    reply(lane, it.admitted.ticket, Reply::Failed(failure));
                    self.transfers.leaving -= 1;
                    false
                });
                ended.push(sending.id);
            } else if is_stamping || sending.packed == 0 || resent >= resends_max {
            } else if sending.packed < count {
                unpacked.push(sending.id);
            } else if is_unanswered_for_too_long(lane, &sending.part, arrived, None) {
                sending.send(lane);
                resent += count;
            }
        }
        for &id in ended.iter().chain(&unpacked) {
            let is_stamping =
                self.transfers.sections.get(id).is_some_and(|it| it.stamp().is_none());
            // Only some may have expired, and the others lose their section's place in the line.
            for call in self.unpack_section(lane, id).into_iter().filter(|_| is_stamping) {
                self.witnesses.enqueue_transfer(lane, call);
            }
            self.transfers.drop_if_finished(id);
        }
        self.transfers.sections.tidy();
        self.transfers.packed.truncate(self.calls.slots());
        (resent, !ended.is_empty())
    }
}
