//! The remote attempts that a participant's leader keeps together: one owner's credits, as they came in one message.
//!
//! It takes those that are new and that escrow finds nothing in the way of. Any other goes on as a
//! [Prepare of its own](super::prepares). A row that is asked about, aborted or late is first *unpacked* into the
//! [`RemoteAttempt`] that it would have been.

use std::collections::VecDeque;

use meridian_links::Sent;
use meridian_model::Endpoint;
use meridian_model::section::{Section, SectionBuilder};
use meridian_protocol::ports::{Book, Serial};
use meridian_protocol::timing;
use meridian_protocol::wire::{
    AttemptId, Batch, Credit, CreditHead, LedgerMessage, Stamped, StampedHead,
};
use meridian_time::{Span, Timestamp};
use rand::Rng;

use super::Leader;
use super::remote_attempts::{Rare, RemoteAttempt};
use crate::leader::escrow::{Age, Claimant, Place};
use crate::ledger::{Posting, PrepareNumber, SectionHead};

#[derive(Clone, Copy)]
struct RemoteRow {
    place: Place,
    /// Its commit, if that has come before the log has committed the section. Otherwise zero.
    result: Timestamp,
    /// False once it has been posted or unpacked.
    is_here: bool,
}

/// The fields are as in [`RemoteAttempt`].
struct RemoteSection {
    first: PrepareNumber,
    head: SectionHead,
    rows: Section,
    states: Vec<RemoteRow>,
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

    fn row_of(&self, AttemptId { owner, serial }: AttemptId) -> Option<usize> {
        let sequences = || self.rows.number(0)..=self.rows.number(self.states.len() - 1);
        let may_have = (owner, serial.term) == (self.head.owner, self.head.term)
            && sequences().contains(&serial.sequence);
        may_have.then(|| self.rows_left().find(|&row| self.rows.number(row) == serial.sequence))?
    }
}

/// In the order of the log.
#[derive(Default)]
pub struct RemoteSections {
    open: VecDeque<RemoteSection>,
    len: usize,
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
        self.open.partition_point(|it| it.first <= number).checked_sub(1)
    }

    pub fn coordinators(&self) -> impl Iterator<Item = Endpoint> {
        self.open.iter().filter_map(|it| it.coordinator)
    }

    #[inline]
    pub fn tidy(&mut self) {
        while self.open.front().is_some_and(RemoteSection::is_over) {
            self.open.pop_front();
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
        let is_laggard = self.lane.peers.is_laggard(self.lane.turn, from, self.lane.disk_wait);
        let mut postings = std::mem::take(&mut self.leadership.participant.sections.postings);
        let (mut states, mut odd) = (Vec::with_capacity(rows.len()), vec![]);
        for credits in Credit::by_attempt(rows) {
            let (Credit { sequence, identity, stamp: requested, currency, .. }, row) =
                (credits[0], states.len());
            let stamp = stamp + Span::from_nanos(row as i64);
            postings.clear();
            for credit in credits {
                if let Some(posting) =
                    self.unhindered(credit.leg, (requested, stamp), &mut Some(currency))
                {
                    postings.push(posting);
                }
            }
            if postings.len() < credits.len()
                || is_laggard && self.would_hold_up_reads(from, &postings)
                || self.lane.turn.unpacks_at_random()
            {
                odd.push(credits);
                continue;
            }
            let (prepare, age) =
                (self.leadership.next_prepare + row as u64, Age::new(requested, identity, &[]));
            let claimant =
                Claimant { prepare, stamp, age, is_ours: false, is_funded: true, depth: 0 };
            let place = self.leadership.escrow.claim(&postings, claimant);
            states.push(RemoteRow { place, result: Timestamp::ZERO, is_here: true });
            let builder = &mut self.leadership.participant.sections.builder;
            postings.iter().for_each(|it| builder.add_posting(it.slot, it.change));
            builder.end_row(identity, sequence);
        }
        self.leadership.participant.sections.postings = postings;
        if !states.is_empty() {
            self.log_remote_section(
                from,
                SectionHead { owner, term, stamp },
                head.prepares.watermark,
                states,
            );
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
        let (lowest, highest) = rows.iter().fold((Timestamp::MAX, Timestamp::ZERO), widen);
        self.witnessed_stamp(from, lowest, head.needs_clock)?;
        Some(self.leadership.stamp_above_floor(self.witnessed_stamp(
            from,
            highest,
            head.needs_clock,
        )?))
    }

    #[inline(always)]
    fn log_remote_section(
        &mut self,
        from: Endpoint,
        head: SectionHead,
        watermark: Serial,
        states: Vec<RemoteRow>,
    ) {
        let (rows, left) = (self.leadership.participant.sections.builder.finish(), states.len());
        let first = self.leadership.log_section(head, Some(watermark), &rows);
        let sections = &mut self.leadership.participant.sections;
        sections.len += left;
        let (coordinator, is_prepared, asked) = (Some(from), false, None);
        sections.open.push_back(RemoteSection {
            first,
            head,
            rows,
            states,
            left,
            coordinator,
            is_prepared,
            asked,
        });
    }

    /// Votes for those that the ledger has just applied, and posts their rows that have committed already.
    pub(crate) fn follow_up_remote_sections(&mut self) {
        let end = self.ledger.state.prepared.next_number();
        let mut at = self.leadership.participant.sections.open.partition_point(|it| it.is_prepared);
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
                    let (sequence, at) = (section.rows.number(row), section.head.stamp_of(row));
                    votes.rows.push(Stamped { sequence, position, at });
                } else {
                    bunch.push(position, state.result, state.place);
                }
            }
            if let Some(to) = section.coordinator.filter(|_| !votes.rows.is_empty())
                && self.ledger.passes_parity(section.rows.is_intact())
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
        let mut take = |&Stamped { sequence, position, at }: &Stamped| {
            let row = position.wrapping_sub(section.first) as usize;
            let state = section
                .states
                .get_mut(row)
                .filter(|it| it.is_here && it.result == Timestamp::ZERO)?;
            // Only after a write-off can it be below its stamp.
            (section.rows.number(row) == sequence && at >= section.head.stamp_of(row))
                .then_some(())?;
            state.result = at;
            if section.is_prepared {
                bunch.push(position, at, state.place);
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
        let bunch = std::mem::take(&mut self.leadership.bunch);
        let section = &mut self.leadership.participant.sections.open[at];
        let (first, head, rows) = (section.first, section.head, std::mem::take(&mut section.rows));
        if self.ledger.passes_parity(rows.is_intact()) {
            self.post_rows((first, head, &rows), &bunch);
        }
        let sections = &mut self.leadership.participant.sections;
        let section = &mut sections.open[at];
        bunch.commits.iter().for_each(|it| section.states[(it.0 - first) as usize].is_here = false);
        (section.rows, section.left) = (rows, section.left - bunch.commits.len());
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
        let (RemoteRow { place, result, .. }, prepare) =
            (section.states[row], section.first + row as u64);
        self.ledger.passes_parity(section.rows.is_intact());
        let mut remote = RemoteAttempt::new(
            section.head.attempt(&section.rows, row),
            section.coordinator,
            place,
        );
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
        let (sections, lane) = (&mut self.leadership.participant.sections.open, &mut self.lane);
        sections.retain(|it| !it.is_over());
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
