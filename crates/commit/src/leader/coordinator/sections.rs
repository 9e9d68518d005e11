//! The attempts that the owner's leader keeps together, a section at a time, from their [intake](super::intake) on.
//!
//! **The rule of commit stays a rule for rows.** A row commits once the section is in the log and its own groups
//! have voted, at the highest of their stamps. So it waits for no group that it does not touch.
//!
//! Anything else that happens to a row, such as a no, a [long silence](late) or a second request, first *unpacks* it into the
//! [`Attempt`] that it would have been. Its claims stay as they are. `models/sections.pml` has the argument.

mod late;

use std::collections::VecDeque;
use std::ops::Range;

use meridian_links::Sent;
use meridian_model::packing::Unpacker;
use meridian_model::section::{SECTION_ROWS_MAX, Section};
use meridian_model::{Endpoint, GroupId, fetch_all, fetch_each, prefetch_all, prefetch_whole};
use meridian_protocol::Caller;
use meridian_protocol::ports::{Book, Serial};
use meridian_protocol::wire::{
    Batch, CallId, Confirmation, LedgerMessage, Message, Stamped, StampedHead,
};
use meridian_time::{Monotonic, Timestamp};
use rand::Rng;

use super::attempt::{Attempt, Participant, Participants};
use super::pending::{PendingTransfer, ToKey, TransferKey};
use super::{Coordinator, Leader};
use crate::leader::FEW_ROWS;
use crate::leader::escrow::{Claimed, Place};
use crate::ledger::{PrepareNumber, SectionHead, postings_of};
use crate::parity::xor_of_head;

/// So many sections' lists are kept for their memory.
const SPARES_MAX: usize = 16;

/// Another group that has legs of a section's rows.
pub struct Party {
    pub group: GroupId,
    sent: Sent,
    /// For the rows that are still in the section.
    pub votes_missing: u16,
    /// Of the first Prepare that it voted for, in its own log.
    position: Option<PrepareNumber>,
}

impl Party {
    #[inline]
    pub fn new(group: GroupId, sent: Sent) -> Self {
        Self { group, sent, votes_missing: 0, position: None }
    }

    #[inline(always)]
    fn position_of(&self, share: Share) -> PrepareNumber {
        self.position.unwrap_or(0).wrapping_add_signed(share.distance.into())
    }
}

/// A party's part in one row.
#[derive(Clone, Copy)]
pub struct Share {
    party: u16,
    /// From the party's position. A wrong one only costs it a search.
    distance: i16,
    has_voted: bool,
}

impl Share {
    #[inline(always)]
    pub fn of(party: u16) -> Self {
        Self { party, distance: 0, has_voted: false }
    }
}

/// Who adds the second clock to a row's stamp.
#[derive(Clone, Copy)]
pub enum RowClock {
    Nobody,
    We,
    Party(u16),
}

/// What the log does not say of a row. The fields are as in [`PendingTransfer`] and [`Attempt`].
#[derive(Clone, Copy)]
pub struct OwnRow {
    front: Endpoint,
    call: CallId,
    requested: Timestamp,
    second_clock: RowClock,
    timestamp: Timestamp,
    /// Of that, and of where its claims are.
    parity: i64,
    first_share: u16,
    first_claim: u16,
    shares: u8,
    claims: u8,
    votes_missing: u8,
    /// False once it has committed or been unpacked.
    is_here: bool,
}

impl OwnRow {
    #[inline(always)]
    pub fn new(
        (front, call): (Endpoint, CallId),
        (requested, timestamp): (Timestamp, Timestamp),
        second_clock: RowClock,
        (shares, claims): (Range<usize>, Range<usize>),
    ) -> Self {
        Self {
            front,
            call,
            requested,
            second_clock,
            timestamp,
            parity: timestamp.as_nanos() ^ (claims.start ^ claims.len()) as i64,
            first_share: shares.start as u16,
            first_claim: claims.start as u16,
            shares: shares.len() as u8,
            claims: claims.len() as u8,
            votes_missing: shares.len() as u8,
            is_here: true,
        }
    }

    #[inline(always)]
    fn claims<'a>(&self, all: &'a [Claimed]) -> &'a [Claimed] {
        let first = usize::from(self.first_claim);
        all.get(first..first + usize::from(self.claims)).unwrap_or_default()
    }

    #[inline(always)]
    fn shares(&self) -> Range<usize> {
        usize::from(self.first_share)..usize::from(self.first_share) + usize::from(self.shares)
    }

    /// A bit that has flipped stays visible.
    #[inline(always)]
    fn raise_timestamp(&mut self, to: Timestamp) {
        let raised = self.timestamp.max(to);
        self.parity ^= self.timestamp.as_nanos() ^ raised.as_nanos();
        self.timestamp = raised;
    }

    /// Its shares say a second time which votes it has.
    #[inline(always)]
    fn is_intact(&self, shares: &[Share]) -> bool {
        let missing = shares[self.shares()].iter().filter(|it| !it.has_voted).count();
        let claims = i64::from(self.first_claim) ^ i64::from(self.claims);
        self.parity == self.timestamp.as_nanos() ^ claims && missing == self.votes_missing.into()
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
struct RowSet([u64; SECTION_ROWS_MAX / 64]);

impl RowSet {
    #[inline(always)]
    fn insert(&mut self, row: usize) {
        self.0[row % SECTION_ROWS_MAX / 64] |= 1 << (row % 64);
    }

    #[inline(always)]
    fn for_each(self, mut each: impl FnMut(usize)) {
        for (first, mut bits) in (0..).step_by(64).zip(self.0) {
            while bits != 0 {
                each(first + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }
}

/// A section's lists. Their memory goes from one section to the next.
#[derive(Default)]
pub struct Lists {
    pub states: Vec<OwnRow>,
    pub shares: Vec<Share>,
    pub claims: Vec<Claimed>,
    pub parties: Vec<Party>,
}

/// A row that commits in the usual way needs only its lists, and never its bytes.
pub struct OwnSection {
    /// Of its first row.
    sequence: u64,
    first: PrepareNumber,
    head: SectionHead,
    rows: Section,
    lists: Lists,
    opened_at: Monotonic,
    /// Whether the log has committed it.
    is_begun: bool,
    /// How many rows are still here.
    left: usize,
    /// The rows that have got their last vote since it was last looked at.
    ready: RowSet,
    /// Of the first three.
    parity: u64,
}

impl OwnSection {
    #[inline]
    pub fn new(
        (first, head, rows): (PrepareNumber, SectionHead, Section),
        lists: Lists,
        opened_at: Monotonic,
    ) -> Self {
        let states = &lists.states;
        let (sequence, left, mut ready) = (rows.number(0), states.len(), RowSet::default());
        (0..left).filter(|&row| states[row].votes_missing == 0).for_each(|row| ready.insert(row));
        Self {
            sequence,
            first,
            head,
            rows,
            lists,
            opened_at,
            is_begun: false,
            left,
            ready,
            parity: sequence ^ first ^ xor_of_head(head),
        }
    }

    #[inline]
    fn xor(&self) -> u64 {
        self.sequence ^ self.first ^ xor_of_head(self.head) ^ self.parity
    }

    fn rows_left(&self) -> impl Iterator<Item = (usize, &OwnRow)> {
        self.lists.states.iter().enumerate().filter(|it| it.1.is_here)
    }

    fn is_over(&self) -> bool {
        self.left == 0 && self.is_begun && self.ready == RowSet::default()
    }

    /// Counts the first of these votes for as long as they are for rows that are here. Returns how many those were.
    #[inline(always)]
    fn count(&mut self, from: GroupId, votes: &[Stamped]) -> usize {
        let Lists { states, shares, .. } = &self.lists;
        let rows = votes.iter().map(|it| it.sequence.wrapping_sub(self.sequence) as usize);
        fetch_each(rows.map_while(|row| Some(&states.get(row)?.timestamp)));
        if votes.len() > FEW_ROWS {
            fetch_all(shares);
        }
        for (count, vote) in votes.iter().enumerate() {
            let row = vote.sequence.wrapping_sub(self.sequence) as usize;
            let Some(state) = self.lists.states.get_mut(row).filter(|it| it.is_here) else {
                return count;
            };
            let mut shares = self.lists.shares[state.shares()].iter_mut();
            let is_awaited = |it: &&mut Share| {
                !it.has_voted && self.lists.parties[usize::from(it.party)].group == from
            };
            if let Some(share) = shares.find(is_awaited) {
                let party = &mut self.lists.parties[usize::from(share.party)];
                let first = *party.position.get_or_insert(vote.position);
                (share.has_voted, share.distance) =
                    (true, vote.position.wrapping_sub(first) as i16);
                party.votes_missing -= 1;
                state.raise_timestamp(vote.at);
                state.votes_missing -= 1;
                if state.votes_missing == 0 {
                    self.ready.insert(row);
                }
            }
        }
        votes.len()
    }
}

/// In the order of the log.
#[derive(Default)]
pub struct OwnSections {
    open: VecDeque<OwnSection>,
    /// Whether any may have rows to commit.
    pub are_ready: bool,
    /// By party. Empty between uses.
    commits: Vec<Option<Batch<Stamped>>>,
    spares: Vec<Lists>,
}

impl OwnSections {
    pub fn push(&mut self, section: OwnSection) {
        self.open.push_back(section);
    }

    /// Empty ones, for the next section.
    pub fn lists(&mut self) -> Lists {
        let mut lists = self.spares.pop().unwrap_or_default();
        lists.states.clear();
        lists.shares.clear();
        lists.claims.clear();
        lists.parties.clear();
        lists
    }

    /// The section and row of an attempt of this tenure, if it is still in one.
    #[inline]
    fn find(&self, sequence: u64) -> Option<(usize, usize)> {
        let at = self.open.partition_point(|it| it.sequence <= sequence).checked_sub(1)?;
        let row = (sequence - self.open[at].sequence) as usize;
        self.open[at].lists.states.get(row)?.is_here.then_some((at, row))
    }

    /// See [`prefetching`](crate::leader::prefetching). Returns false if the first vote is surely for no section's row.
    #[inline]
    pub fn prefetch(&self, votes: &[Stamped], step: u8) -> bool {
        let Some(first) = votes.first().map(|it| it.sequence) else { return true };
        let Some(at) = self.open.partition_point(|it| it.sequence <= first).checked_sub(1) else {
            return false;
        };
        let OwnSection { sequence, lists: Lists { states, shares, parties, .. }, .. } =
            &self.open[at];
        let state_of = |it: &Stamped| states.get(it.sequence.wrapping_sub(*sequence) as usize);
        let few = if votes.len() <= FEW_ROWS { votes } else { &[] };
        for state in few.iter().filter_map(state_of) {
            let shares = || shares.get(state.shares()).unwrap_or_default();
            match step {
                0 => prefetch_whole(state),
                1 => prefetch_all(shares()),
                _ => (shares().iter().filter_map(|it| parties.get(usize::from(it.party))))
                    .for_each(prefetch_whole),
            }
        }
        first - sequence < states.len() as u64
    }

    /// Returns how many of the votes, from the first on, were for the rows of one section.
    #[inline]
    pub fn count(&mut self, from: GroupId, votes: &[Stamped]) -> usize {
        let Some((at, _)) = votes.first().and_then(|it| self.find(it.sequence)) else { return 0 };
        self.are_ready = true;
        self.open[at].count(from, votes)
    }

    pub fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        self.open.iter().flat_map(OwnSection::rows_left).map(|it| it.1.front)
    }

    #[inline]
    pub fn tidy(&mut self) {
        while let Some(over) = self.open.pop_front_if(|it| it.is_over()) {
            self.spares.extend((self.spares.len() < SPARES_MAX).then_some(over.lists));
        }
    }

    /// In the oldest row.
    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self) -> Option<()> {
        let row = self.open.iter_mut().flat_map(|it| &mut it.lists.states).find(|it| it.is_here)?;
        row.timestamp = Timestamp::from_nanos(row.timestamp.as_nanos() ^ 1 << 10);
        Some(())
    }
}

impl<B: Book> Leader<'_, B> {
    pub(super) fn is_in_section(&self, serial: Serial) -> bool {
        serial.term == self.leadership.term
            && self.leadership.coordinator.sections.find(serial.sequence).is_some()
    }

    /// For those that the ledger has just applied.
    pub(crate) fn follow_up_own_sections(&mut self) {
        let (sections, end) =
            (&mut self.leadership.coordinator.sections, self.ledger.state.prepared.next_number());
        let first = sections.open.partition_point(|it| it.is_begun);
        for section in sections.open.range_mut(first..).take_while(|it| it.first < end) {
            (section.is_begun, sections.are_ready) = (true, true);
            if section.left < section.lists.states.len() {
                let unpacked =
                    (section.first..).zip(&section.lists.states).filter(|it| !it.1.is_here);
                unpacked.for_each(|it| self.ledger.unpack(it.0));
            }
        }
    }

    /// Once in a turn, so that the rows whose votes came in it commit together.
    pub(crate) fn commit_sections(&mut self) {
        self.leadership.coordinator.sections.are_ready = false;
        for at in 0..self.leadership.coordinator.sections.open.len() {
            let section = &mut self.leadership.coordinator.sections.open[at];
            if section.is_begun && section.ready != RowSet::default() {
                self.commit_rows(at);
            }
        }
    }

    fn commit_rows(&mut self, at: usize) {
        let mut bunch = std::mem::take(&mut self.leadership.bunch);
        let Coordinator { sections, transfers, .. } = &mut self.leadership.coordinator;
        let (section, mut unpacked) = (&mut sections.open[at], vec![]);
        let mut is_intact = section.xor() == 0;
        let Lists { states, shares, claims, .. } = &section.lists;
        transfers.packed.prefetch_rows(section.sequence..section.sequence + states.len() as u64);
        fetch_all(claims);
        fetch_all(shares);
        std::mem::take(&mut section.ready).for_each(|row| {
            let state = &section.lists.states[row];
            if state.is_here {
                is_intact &= state.votes_missing == 0 && state.is_intact(shares);
                let times = (section.head.stamp_of(row), state.timestamp);
                bunch.push(section.first + row as u64, times, state.claims(claims));
            } else {
                unpacked.push(Serial {
                    term: section.head.term,
                    sequence: section.sequence + row as u64,
                });
            }
        });
        let stamp = section.head.stamp;
        if self.ledger.passes_parity(is_intact) && self.post_rows(stamp, &mut bunch, true) {
            self.tell_commits(at, &bunch.commits);
        }
        self.leadership.bunch = bunch.emptied();
        unpacked.into_iter().for_each(|serial| self.conclude(serial));
    }

    /// To the rows' parties and fronts. The rows then leave their section.
    #[inline(always)]
    fn tell_commits(&mut self, at: usize, committed: &[(PrepareNumber, Timestamp)]) {
        let Coordinator { sections: OwnSections { open, commits, .. }, transfers, .. } =
            &mut self.leadership.coordinator;
        let (section, group, lane) = (&mut open[at], self.ledger.group, &mut self.lane);
        let head = StampedHead { from: group, term: section.head.term };
        let mut confirm =
            |(front, batch)| lane.peers.send(front, Message::Confirmed { group, batch });
        let mut confirmed: Option<(Endpoint, Batch<Confirmation>)> = None;
        commits.resize_with(section.lists.parties.len(), || None);
        for &(number, at) in committed {
            let row = (number - section.first) as usize;
            let (state, sequence) = (&mut section.lists.states[row], section.sequence + row as u64);
            state.is_here = false;
            transfers.packed.remove(sequence);
            for &share in &section.lists.shares[state.shares()] {
                let party = usize::from(share.party);
                let position = section.lists.parties[party].position_of(share);
                let batch = commits[party].get_or_insert_with(|| Batch::new(head));
                batch.rows.push(Stamped { sequence, position, at });
            }
            confirmed.take_if(|it| it.0 != state.front).map(&mut confirm);
            let (_, batch) = confirmed.get_or_insert_with(|| (state.front, Batch::new(())));
            batch.rows.push(Confirmation { call: state.call, at });
        }
        confirmed.map(confirm);
        for (party, batch) in section.lists.parties.iter().zip(commits.drain(..)) {
            if let Some(batch) = batch
                && let Some(leader) = lane.route_for_result(party.group)
            {
                lane.peers.tell(leader, party.group, LedgerMessage::Commits(batch));
            }
        }
        section.left -= committed.len();
        lane.turn.counters.section_commits += committed.len() as u64;
    }

    /// Afterwards a transfer that is under way with this identity has a [`PendingTransfer`], unless the ledger has a flaw.
    #[inline]
    pub(super) fn unpack_by_identity(&mut self, key: impl ToKey) -> TransferKey {
        let key = key.to_key(&self.leadership.coordinator.transfers);
        while let Some(sequence) = self.leadership.coordinator.transfers.packed.find(key.hash)
            && self.unpack(Serial { term: self.leadership.term, sequence })
        {}
        key
    }

    /// Returns false if it is in no section, or if a bit of that has flipped.
    #[inline(never)]
    pub(super) fn unpack(&mut self, serial: Serial) -> bool {
        let Coordinator { sections, transfers, attempts, spare_transfers, .. } =
            &mut self.leadership.coordinator;
        let found = sections.find(serial.sequence).filter(|_| serial.term == self.leadership.term);
        let Some((section, row)) = found.map(|(at, row)| (&mut sections.open[at], row)) else {
            return false;
        };
        let (state, rows) = (section.lists.states[row], &section.rows);
        let is_intact = section.xor() == 0 && rows.is_intact();
        if !self.ledger.passes_parity(is_intact && state.is_intact(&section.lists.shares)) {
            return false;
        }
        let transfer =
            Unpacker(rows.content(row).0).transfer(rows.identity(row)).expect("we checked it");
        let (key, caller) =
            (transfer.identity.to_key(transfers), Caller::new(state.front, state.call));
        let postings = postings_of(rows, row).collect();
        let mut underway =
            PendingTransfer::new(key, Some(caller), state.requested, transfer, postings);
        underway.currency =
            Some(self.ledger.book.account(underway.postings[0].slot).terms.currency);
        underway.may_defer_decline = false;
        underway.second_clock = match state.second_clock {
            RowClock::Nobody => None,
            RowClock::We => Some(self.ledger.group),
            RowClock::Party(at) => Some(section.lists.parties[usize::from(at)].group),
        };
        transfers.packed.remove(serial.sequence);
        transfers.insert(spare_transfers.boxed(underway));

        let mut participants = Participants::new();
        for &share in &section.lists.shares[state.shares()] {
            let party = &mut section.lists.parties[usize::from(share.party)];
            party.votes_missing -= u16::from(!share.has_voted);
            participants.push(Participant {
                sent: Some(party.sent),
                prepared: share.has_voted,
                position: party.position_of(share),
                ..Participant::new(party.group, false)
            });
        }
        participants.sort_unstable_by_key(|it| it.group);
        let (prepare, stamp) = (section.first + row as u64, section.head.stamp_of(row));
        let mut attempt = Attempt::new(prepare, key, stamp, participants, section.opened_at);
        attempt.raise_timestamp(state.timestamp);
        attempt.place = Place::of(state.claims(&section.lists.claims));
        attempt.begun = section.is_begun;
        attempts.insert(serial, attempt);
        (section.lists.states[row].is_here, section.left) = (false, section.left - 1);
        self.ledger.unpack(prepare);
        self.lane.turn.counters.unpacked += 1;
        true
    }

    /// For the simulator.
    pub(crate) fn unpack_any_own_row(&mut self) {
        let Some(oldest) = self.leadership.coordinator.sections.open.front() else { return };
        let sequences = oldest.sequence..self.leadership.coordinator.next_sequence;
        let sequence = self.lane.turn.rng.random_range(sequences);
        self.unpack(Serial { term: self.leadership.term, sequence });
    }
}
