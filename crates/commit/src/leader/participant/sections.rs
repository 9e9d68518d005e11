//! The remote attempts that a participant's leader keeps together: one owner's credits, as they came in one message.
//!
//! It takes those that are new and that escrow finds nothing in the way of. Any other goes on as a
//! [Prepare of its own](super::prepares). A row that is asked about, aborted or late is first *unpacked* into the
//! [`RemoteAttempt`] that it would have been.

use std::collections::VecDeque;

use meridian_links::Sent;
use meridian_model::section::{SECTION_ROWS_MAX, SectionBuilder};
use meridian_model::{Endpoint, fetch_all, fetch_each, prefetch_whole};
use meridian_protocol::ports::{Book, Serial, Slot};
use meridian_protocol::timing;
use meridian_protocol::wire::{
    AttemptId, Batch, Credit, CreditHead, LedgerMessage, Stamped, StampedHead,
};
use meridian_time::{Span, Timestamp};
use rand::Rng;

use super::Leader;
use super::remote_attempts::{Rare, RemoteAttempt};
use crate::leader::escrow::{Age, Claimant, Claimed, Place};
use crate::ledger::{Posting, PrepareNumber, SectionHead};
use crate::parity::xor_of_head;

/// So many sections' lists are kept for their memory.
const SPARES_MAX: usize = 32;

#[derive(Clone, Copy)]
struct RemoteRow {
    /// Its commit, if that has come before the log has committed the section. Otherwise zero.
    result: Timestamp,
    first_claim: u16,
    claims: u8,
    /// From the section's sequence number to its own.
    step: u8,
    /// Of those three.
    parity: u16,
    /// False once it has been posted or unpacked.
    is_here: bool,
}

impl RemoteRow {
    #[inline(always)]
    fn claims<'a>(&self, all: &'a [Claimed]) -> &'a [Claimed] {
        let first = usize::from(self.first_claim);
        all.get(first..first + usize::from(self.claims)).unwrap_or_default()
    }
}

/// The fields are as in [`RemoteAttempt`]. Only the ledger keeps the rows' bytes.
struct RemoteSection {
    first: PrepareNumber,
    head: SectionHead,
    sequence: u64,
    /// Of those three.
    parity: u64,
    states: Vec<RemoteRow>,
    claims: Vec<Claimed>,
    left: usize,
    coordinator: Option<Endpoint>,
    is_prepared: bool,
    asked: Option<Sent>,
}

impl RemoteSection {
    fn rows_left(&self) -> impl Iterator<Item = usize> {
        (0..self.states.len()).filter(|&row| self.states[row].is_here)
    }

    fn is_over(&self) -> bool {
        self.left == 0 && self.is_prepared
    }

    #[inline(always)]
    fn sequence_of(&self, state: &RemoteRow) -> u64 {
        self.sequence.wrapping_add(state.step.into())
    }

    #[inline]
    fn is_intact(&self) -> bool {
        self.parity == self.first ^ self.sequence ^ xor_of_head(self.head)
            && self.states.iter().fold(true, |all, it| {
                all & (it.parity == it.first_claim ^ u16::from(it.claims ^ it.step))
            })
    }

    fn row_of(&self, AttemptId { owner, serial }: AttemptId) -> Option<usize> {
        let may_have = (owner, serial.term) == (self.head.owner, self.head.term)
            && serial.sequence.wrapping_sub(self.sequence) < SECTION_ROWS_MAX as u64;
        let is_it = |&row: &usize| self.sequence_of(&self.states[row]) == serial.sequence;
        may_have.then(|| self.rows_left().find(is_it))?
    }
}

/// In the order of the log.
#[derive(Default)]
pub struct RemoteSections {
    open: VecDeque<RemoteSection>,
    /// The first number of each, side by side. A search among the sections themselves would miss the cache at each step.
    firsts: VecDeque<PrepareNumber>,
    len: usize,
    spares: Vec<(Vec<RemoteRow>, Vec<Claimed>)>,
    /// Empty between uses.
    builder: SectionBuilder,
    postings: Vec<Posting>,
}

impl RemoteSections {
    /// In rows.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn before(&self, number: PrepareNumber) -> Option<usize> {
        self.firsts.partition_point(|&it| it <= number).checked_sub(1)
    }

    pub fn coordinators(&self) -> impl Iterator<Item = Endpoint> {
        self.open.iter().filter_map(|it| it.coordinator)
    }

    #[inline]
    pub fn tidy(&mut self) {
        while let Some(over) = self.open.pop_front_if(|it| it.is_over()) {
            self.firsts.pop_front();
            let lists = (over.states, over.claims);
            self.spares.extend((self.spares.len() < SPARES_MAX).then_some(lists));
        }
    }
}

impl super::Participant {
    /// See [`prefetching`](crate::leader::prefetching). The last step shows the slots that these commits will post to.
    #[inline]
    pub fn prefetch_rows(&self, commits: &[Stamped], step: u8, each: impl FnMut(Slot)) {
        let at = commits.first().and_then(|it| self.sections.before(it.position));
        let Some(section) = at.and_then(|it| self.sections.open.get(it)) else { return };
        match step {
            0 => prefetch_whole(section),
            1 => {
                section.states.first().into_iter().for_each(prefetch_whole);
                section.claims.first().into_iter().for_each(prefetch_whole);
            }
            _ => {
                let row = |it: &Stamped| it.position.wrapping_sub(section.first) as usize;
                let states = commits.iter().filter_map(|it| section.states.get(row(it)));
                states.flat_map(|it| it.claims(&section.claims)).map(|it| it.slot).for_each(each)
            }
        }
    }
}

impl<B: Book> Leader<'_, B> {
    pub(crate) fn take_credits(&mut self, from: Endpoint, Batch { head, rows }: &Batch<Credit>) {
        let Some(stamp) = self.stamp_for_section(from, head, rows) else {
            self.lane.turn.counters.credits_unpacked += rows.len() as u64;
            let rows = Credit::by_attempt(rows).map(|it| head.prepare(it)).collect();
            return self.prepare_all(from, &Batch { head: head.prepares, rows });
        };
        let (owner, term) = (head.prepares.owner, head.prepares.term);
        let last = Serial { term, sequence: rows[rows.len() - 1].sequence };
        self.leadership.participant.remote_attempts.raise_newest(AttemptId { owner, serial: last });
        let is_laggard =
            self.lane.peers.is_laggard(self.lane.turn, (from, owner), self.lane.disk_wait);
        let sections = &mut self.leadership.participant.sections;
        let (mut postings, mut odd) = (std::mem::take(&mut sections.postings), vec![]);
        let (mut states, mut claims) = sections.spares.pop().unwrap_or_default();
        states.clear();
        claims.clear();
        let mut lookups = std::mem::take(&mut self.leadership.lookups);
        lookups.wallets.extend(rows.iter().map(|it| it.leg.wallet));
        self.find_all(&mut lookups);
        let mut found = lookups.found.iter();
        for credits in Credit::by_attempt(rows) {
            let (Credit { sequence, identity, stamp: requested, currency, .. }, row) =
                (credits[0], states.len());
            let stamp = stamp + Span::from_nanos(row as i64);
            postings.clear();
            for (credit, found) in credits.iter().zip(&mut found) {
                let (leg, times) = ((found, credit.leg.change), (requested, stamp));
                if let Some(posting) = self.unhindered(leg, times, &mut Some(currency)) {
                    postings.push(posting);
                }
            }
            if postings.len() < credits.len()
                || is_laggard && self.would_hold_up_reads((from, owner), &postings)
                || self.lane.turn.unpacks_at_random()
            {
                odd.push(credits);
                continue;
            }
            let (prepare, age) =
                (self.leadership.next_prepare + row as u64, Age::new(requested, identity, &[]));
            let claimant =
                Claimant { prepare, stamp, age, is_ours: false, is_funded: true, depth: 0 };
            let (first_claim, step) = (claims.len() as u16, (sequence - rows[0].sequence) as u8);
            states.push(RemoteRow {
                result: Timestamp::ZERO,
                first_claim,
                claims: postings.len() as u8,
                step,
                parity: first_claim ^ postings.len() as u16 ^ u16::from(step),
                is_here: true,
            });
            let builder = &mut self.leadership.participant.sections.builder;
            for &posting in &postings {
                claims.push(self.leadership.escrow.claim_one(posting, &claimant));
                builder.add_posting(posting.slot, posting.change);
            }
            builder.end_row(identity, sequence);
        }
        (self.leadership.participant.sections.postings, self.leadership.lookups) =
            (postings, lookups);
        if !states.is_empty() {
            let (watermark, head) = (head.prepares.watermark, SectionHead { owner, term, stamp });
            self.log_remote_section(from, (head, rows[0].sequence), watermark, (states, claims));
        }
        self.lane.turn.counters.credits_unpacked += odd.len() as u64;
        odd.into_iter().for_each(|it| self.prepare(from, &head.prepares, &head.prepare(it)));
    }

    /// The first row's. None unless all the credits are new, and nothing but their wallets could keep any out.
    fn stamp_for_section(
        &mut self,
        from: Endpoint,
        head: &CreditHead,
        rows: &[Credit],
    ) -> Option<Timestamp> {
        let (owner, first) = (
            head.prepares.owner,
            Serial { term: head.prepares.term, sequence: rows.first()?.sequence },
        );
        let newest = self.leadership.participant.remote_attempts.newest(owner);
        let is_usual = first > newest.max(self.ledger.state.participant_votes.newest(owner))
            && !self.leadership.lacks_disk_room
            && !self.ledger.state.agreement.awaited.contains_key(&owner)
            && !self.is_full_for_remote_attempts()
            && rows.len() <= self.room_for_remote_attempts();
        is_usual.then_some(())?;
        let widen = |(low, high): (Timestamp, Timestamp), it: &Credit| {
            (low.min(it.stamp), high.max(it.stamp))
        };
        let stamps = rows.iter().fold((Timestamp::MAX, Timestamp::ZERO), widen);
        let witnessed = self.witnessed_stamp_of_all(from, stamps, head.needs_clock)?;
        Some(self.leadership.stamp_above_floor(witnessed))
    }

    /// For requests whose stamps lie between these two.
    pub(crate) fn witnessed_stamp_of_all(
        &self,
        from: Endpoint,
        (lowest, highest): (Timestamp, Timestamp),
        needs_clock: bool,
    ) -> Option<Timestamp> {
        self.witnessed_stamp(from, lowest, needs_clock)?;
        self.witnessed_stamp(from, highest, needs_clock)
    }

    #[inline(always)]
    fn log_remote_section(
        &mut self,
        from: Endpoint,
        (head, sequence): (SectionHead, u64),
        watermark: Serial,
        (states, claims): (Vec<RemoteRow>, Vec<Claimed>),
    ) {
        let (rows, left) = (self.leadership.participant.sections.builder.finish(), states.len());
        let first = self.leadership.log_section(head, Some(watermark), &rows);
        let sections = &mut self.leadership.participant.sections;
        sections.len += left;
        sections.firsts.push_back(first);
        let (coordinator, is_prepared, asked) = (Some(from), false, None);
        sections.open.push_back(RemoteSection {
            first,
            head,
            sequence,
            parity: first ^ sequence ^ xor_of_head(head),
            states,
            claims,
            left,
            coordinator,
            is_prepared,
            asked,
        });
    }

    /// Votes for those that the ledger has just applied, and posts their rows that have committed already.
    pub(crate) fn follow_up_remote_sections(&mut self) {
        let end = self.ledger.state.prepared.next_number();
        let RemoteSections { open, firsts, .. } = &self.leadership.participant.sections;
        let mut at = firsts.partition_point(|&it| it < self.leadership.next_applied);
        let applied = || open.range(at..firsts.partition_point(|&it| it < end).max(at));
        fetch_each(applied().flat_map(|it| [&it.first, &it.parity]));
        fetch_each(applied().filter_map(|it| it.states.first()));
        while let Some(section) =
            self.leadership.participant.sections.open.get_mut(at).filter(|it| it.first < end)
        {
            let (SectionHead { owner, term, .. }, bunch) =
                (section.head, &mut self.leadership.bunch);
            section.is_prepared = true;
            section.asked = Some(self.lane.peers.sent_now(self.lane.turn, owner));
            let mut votes = Batch::new(StampedHead { from: self.ledger.group, term });
            for (row, (position, state)) in (section.first..).zip(&section.states).enumerate() {
                if !state.is_here {
                    self.ledger.unpack(position);
                } else if state.result == Timestamp::ZERO {
                    let (sequence, at) = (section.sequence_of(state), section.head.stamp_of(row));
                    votes.rows.push(Stamped { sequence, position, at });
                } else {
                    let times = (section.head.stamp_of(row), state.result);
                    bunch.push(position, times, state.claims(&section.claims));
                }
            }
            if let Some(to) = section.coordinator.filter(|_| !votes.rows.is_empty())
                && self.ledger.passes_parity(section.is_intact())
            {
                self.lane.peers.tell(to, owner, LedgerMessage::Votes(votes));
            }
            section.coordinator = None;
            self.lane.turn.counters.results_ahead += bunch.commits.len() as u64;
            self.post_remote_rows(at);
            at += 1;
        }
    }

    /// Takes the first of these commits for as long as they are of one section's rows. Returns how many those were.
    #[inline]
    pub(super) fn commit_remote_rows(&mut self, head: &StampedHead, commits: &[Stamped]) -> usize {
        let sections = &mut self.leadership.participant.sections;
        let Some(at) = commits.first().and_then(|it| sections.before(it.position)) else {
            return 0;
        };
        let (section, bunch) = (&mut sections.open[at], &mut self.leadership.bunch);
        if (head.from, head.term) != (section.head.owner, section.head.term) {
            return 0;
        }
        section.claims.first().inspect(|it| prefetch_whole(*it));
        fetch_all(&section.states);
        fetch_all(&section.claims);
        let mut take = |&Stamped { sequence, position, at }: &Stamped| {
            let row = position.wrapping_sub(section.first) as usize;
            let state = section
                .states
                .get_mut(row)
                .filter(|it| it.is_here && it.result == Timestamp::ZERO)?;
            // Only after a write-off can it be below its stamp.
            let stamp = section.head.stamp_of(row);
            (sequence.wrapping_sub(section.sequence) == state.step.into() && at >= stamp)
                .then_some(())?;
            state.result = at;
            if section.is_prepared {
                bunch.push(position, (stamp, at), state.claims(&section.claims));
            }
            Some(())
        };
        let count = commits.iter().map_while(&mut take).count();
        self.post_remote_rows(at);
        count
    }

    /// Those that are in the leadership's bunch.
    fn post_remote_rows(&mut self, at: usize) {
        if self.leadership.bunch.commits.is_empty() {
            return;
        }
        let mut bunch = std::mem::take(&mut self.leadership.bunch);
        let section = &self.leadership.participant.sections.open[at];
        let (first, stamp) = (section.first, section.head.stamp);
        if self.ledger.passes_parity(section.is_intact()) {
            self.post_rows(stamp, &mut bunch, false);
        }
        let sections = &mut self.leadership.participant.sections;
        let section = &mut sections.open[at];
        bunch.commits.iter().for_each(|it| section.states[(it.0 - first) as usize].is_here = false);
        section.left -= bunch.commits.len();
        sections.len -= bunch.commits.len();
        self.leadership.bunch = bunch.emptied();
    }

    /// The number of the attempt's Prepare, which then has a [`RemoteAttempt`].
    #[inline(never)]
    pub(super) fn find_remote(&mut self, attempt: AttemptId) -> Option<PrepareNumber> {
        self.leadership.participant.remote_attempts.find_single(attempt).or_else(|| {
            let mut sections = self.leadership.participant.sections.open.iter().enumerate();
            let (at, row) = sections.find_map(|(at, it)| Some((at, it.row_of(attempt)?)))?;
            Some(self.unpack_remote(at, row))
        })
    }

    fn unpack_remote(&mut self, at: usize, row: usize) -> PrepareNumber {
        let participant = &mut self.leadership.participant;
        let section = &mut participant.sections.open[at];
        let (state @ RemoteRow { result, .. }, prepare) =
            (section.states[row], section.first + row as u64);
        self.ledger.passes_parity(section.is_intact());
        let serial = Serial { term: section.head.term, sequence: section.sequence_of(&state) };
        let attempt = AttemptId { owner: section.head.owner, serial };
        let place = Place::of(state.claims(&section.claims));
        let mut remote = RemoteAttempt::new(attempt, section.coordinator, place);
        (remote.is_prepared, remote.asked) = (section.is_prepared, section.asked);
        if result != Timestamp::ZERO {
            remote.rare = Some(Box::new(Rare { asked_about: None, result: Some(Some(result)) }));
        }
        (section.states[row].is_here, section.left) = (false, section.left - 1);
        participant.sections.len -= 1;
        participant.remote_attempts.insert(prepare, remote);
        self.ledger.unpack(prepare);
        self.lane.turn.counters.credits_unpacked += 1;
        prepare
    }

    /// Unpacks the rows whose results are overdue, so that they are asked after.
    pub(super) fn sweep_remote_sections(&mut self) {
        let RemoteSections { open: sections, firsts, .. } =
            &mut self.leadership.participant.sections;
        let lane = &mut self.lane;
        sections.retain(|it| !it.is_over());
        firsts.clear();
        firsts.extend(sections.iter().map(|it| it.first));
        let mut late = vec![];
        for (at, section) in sections.iter().enumerate().filter(|it| it.1.is_prepared) {
            let is_old = section
                .asked
                .is_some_and(|it| lane.turn.now - it.at() > lane.peers.links.patience());
            if is_old
                && lane.peers.should_resend(
                    lane.turn,
                    section.head.owner,
                    section.asked,
                    timing::INQUIRY,
                )
            {
                late.extend(section.rows_left().map(|row| (at, row)));
            }
        }
        late.into_iter().for_each(|(at, row)| _ = self.unpack_remote(at, row));
    }

    /// For the simulator.
    pub(crate) fn unpack_any_remote_row(&mut self) {
        let (open, random) = (&self.leadership.participant.sections.open, &mut self.lane.turn.rng);
        let at = random.random_range(0..open.len().max(1));
        if let Some(row) =
            open.get(at).and_then(|it| it.rows_left().nth(random.random_range(0..it.left.max(1))))
        {
            self.unpack_remote(at, row);
        }
    }
}
