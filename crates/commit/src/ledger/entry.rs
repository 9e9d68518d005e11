//! How an entry spells its records.
//!
//! Every byte of the log is copied a dozen times, encrypted twice and synced three times. Nearly
//! all records are Prepares and their Commits, so those are packed by hand, each timestamp and
//! number as its distance from the one before. An entry stands alone: the distances start afresh.
//!
//! A record's first byte has its kind in two bits. The other six hold a *short step*, if the record's
//! number is just past that of the last of its kind, and all else that names it is the same.
//!
//! A [section](meridian_model::section) stands for a run of Begins or Prepares, and two columns for a run of Commits.
//!
//! This is on disk: a change needs a new `FORMAT` in the store.

use std::collections::VecDeque;

use borsh::BorshDeserialize;
use meridian_model::columns::Column;
use meridian_model::packing::{Unpacker, put_signed, put_sized, put_unsigned};
use meridian_model::section::{SECTION_ROWS_MAX, Section};
use meridian_model::{DrawNote, GroupPlan, Identity, Transfer, prefetch_end};
use meridian_protocol::ports::Serial;
use meridian_protocol::sizes::{ENTRY_BYTES_FULL, ENTRY_BYTES_MAX};
use meridian_protocol::wire::{self, AttemptId};
use meridian_time::Timestamp;

use super::SectionHead;
use super::body::{self, Posting};
use super::record::{PrepareNumber, Record};

const BEGIN: u8 = 0;
const PREPARE: u8 = 1;
const COMMIT: u8 = 2;
const OTHER: u8 = 3;
/// Since format 28, in the other bits of an [`OTHER`].
const OWN_SECTION: u64 = 1;
const REMOTE_SECTION: u64 = 2;
const COMMITS: u64 = 3;
/// Fewer take less room as records of their own.
const COMMITS_MIN: usize = 6;
const KIND_BITS: u32 = 2;
/// Commits come a little out of order, so their short steps start this far back.
const COMMIT_STEPS_BACK: u64 = 24;

pub enum Item<'a> {
    /// The owner's Prepare.
    Begin {
        serial: Serial,
        stamp: Timestamp,
        body: &'a [u8],
    },
    /// A participant's Prepare.
    Prepare {
        attempt: AttemptId,
        watermark: Serial,
        stamp: Timestamp,
        body: &'a [u8],
    },
    Commit {
        prepare: PrepareNumber,
        timestamp: Timestamp,
    },
    /// The owner's Prepares.
    OwnSection {
        term: u64,
        stamp: Timestamp,
        rows: &'a [u8],
    },
    /// A participant's, of one owner.
    RemoteSection {
        head: SectionHead,
        watermark: Serial,
        rows: &'a [u8],
    },
    Commits(Commits<'a>),
    /// An encoded [`Record`].
    Other(&'a [u8]),
}

pub struct Commits<'a> {
    bytes: &'a [u8],
    count: usize,
    prepares: Column<1>,
    timestamps: Column<1>,
}

impl Commits<'_> {
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (PrepareNumber, Timestamp)> {
        (0..self.count).map(|row| {
            let timestamp = Timestamp::from_nanos(self.timestamps.get(self.bytes, row) as i64);
            (self.prepares.get(self.bytes, row), timestamp)
        })
    }
}

/// What the next distances are from.
#[derive(Default)]
struct Latest {
    stamp: u64,
    own: Serial,
    remote: Option<(AttemptId, Serial)>,
    prepare: u64,
    timestamp: u64,
}

/// Returns whether the step is in it.
#[inline]
fn put_kind(out: &mut Vec<u8>, kind: u8, step: Option<u64>) -> bool {
    let step = step.filter(|step| *step < 256 >> KIND_BITS).unwrap_or(0);
    out.push(kind | (step as u8) << KIND_BITS);
    step > 0
}

#[inline]
fn step_within_term(from: Serial, to: Serial) -> Option<u64> {
    (from.term == to.term).then_some(to.sequence.wrapping_sub(from.sequence))
}

#[inline]
fn put_step(out: &mut Vec<u8>, latest: &mut u64, value: u64) {
    put_signed(out, value.wrapping_sub(std::mem::replace(latest, value)) as i64);
}

#[inline(always)]
fn step(input: &mut Unpacker, latest: &mut u64) -> Option<u64> {
    *latest = latest.wrapping_add_signed(input.signed()?);
    Some(*latest)
}

/// Records that are yet to be proposed. However many come at once, they are cut into entries of a
/// bounded size, and any prefix of those may be all that commits.
#[derive(Default)]
pub struct Draft {
    /// The entries that take no more records, oldest first, and their bytes.
    closed: VecDeque<Vec<u8>>,
    full_bytes: usize,
    /// The entry that is being put together.
    bytes: Vec<u8>,
    latest: Latest,
}

impl Draft {
    pub fn len(&self) -> usize {
        self.full_bytes + self.bytes.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many entries come before the one that has the newest record.
    pub fn entries_ahead(&self) -> u64 {
        self.closed.len() as u64
    }

    /// The oldest entry.
    pub fn take(&mut self) -> Vec<u8> {
        let Some(entry) = self.closed.pop_front() else { return self.take_newest() };
        self.full_bytes -= entry.len();
        entry
    }

    /// The log keeps it, so it gets no more room than it needs.
    #[inline(never)]
    fn take_newest(&mut self) -> Vec<u8> {
        assert!(self.bytes.len() <= ENTRY_BYTES_MAX, "an entry of {} bytes", self.bytes.len());
        let entry = self.bytes.clone();
        self.bytes.clear();
        self.latest = Latest::default();
        entry
    }

    #[inline(always)]
    fn make_room(&mut self) {
        if self.bytes.len() >= ENTRY_BYTES_FULL {
            let entry = self.take_newest();
            self.full_bytes += entry.len();
            self.closed.push_back(entry);
        }
    }

    #[inline]
    pub fn begin(&mut self, serial: Serial, stamp: Timestamp, own: &[Posting], all: &Transfer) {
        self.make_room();
        let Self { bytes, latest, .. } = self;
        prefetch_end(bytes);
        if !put_kind(bytes, BEGIN, step_within_term(latest.own, serial)) {
            put_unsigned(bytes, serial.term);
            put_step(bytes, &mut latest.own.sequence, serial.sequence);
        }
        latest.own = serial;
        put_step(bytes, &mut latest.stamp, stamp.as_nanos() as u64);
        put_sized(bytes, |out| body::pack_with_transfer(out, own, all));
    }

    #[inline]
    pub fn prepare(
        &mut self,
        attempt: AttemptId,
        watermark: Serial,
        stamp: Timestamp,
        postings: &[Posting],
        identity: Identity,
        plan: Option<(&GroupPlan, Option<DrawNote>)>,
    ) {
        self.make_room();
        let (Self { bytes, latest, .. }, mut serial) = (&mut *self, attempt.serial);
        prefetch_end(bytes);
        let last = latest.remote.replace((attempt, watermark));
        let alike = last.filter(|last| (last.0.owner, last.1) == (attempt.owner, watermark));
        if !put_kind(bytes, PREPARE, alike.and_then(|last| step_within_term(last.0.serial, serial)))
        {
            put_unsigned(bytes, attempt.owner.into());
            put_unsigned(bytes, serial.term);
            put_unsigned(bytes, serial.sequence);
            put_step(bytes, &mut serial.term, watermark.term);
            put_step(bytes, &mut serial.sequence, watermark.sequence);
        }
        put_step(bytes, &mut latest.stamp, stamp.as_nanos() as u64);
        put_sized(&mut self.bytes, |out| body::pack_with_plan(out, postings, identity, plan));
    }

    #[inline]
    pub fn commit(&mut self, prepare: PrepareNumber, timestamp: Timestamp) {
        self.make_room();
        let Self { bytes, latest, .. } = self;
        let step = prepare.wrapping_sub(latest.prepare).wrapping_add(COMMIT_STEPS_BACK);
        if !put_kind(bytes, COMMIT, Some(step)) {
            put_step(bytes, &mut latest.prepare, prepare);
        }
        latest.prepare = prepare;
        put_step(bytes, &mut latest.timestamp, timestamp.as_nanos() as u64);
    }

    /// No more than a section has rows.
    #[inline]
    pub fn commits(&mut self, commits: &[(PrepareNumber, Timestamp)]) {
        if commits.len() < COMMITS_MIN {
            return commits.iter().for_each(|it| self.commit(it.0, it.1));
        }
        self.make_room();
        put_kind(&mut self.bytes, OTHER, Some(COMMITS));
        put_unsigned(&mut self.bytes, commits.len() as u64);
        Column::<1>::put(&mut self.bytes, commits, |it| it.0);
        Column::<1>::put(&mut self.bytes, commits, |it| it.1.as_nanos() as u64);
    }

    /// Only a participant's has a `watermark`.
    #[inline]
    pub fn section(&mut self, head: SectionHead, watermark: Option<Serial>, rows: &Section) {
        self.make_room();
        let Self { bytes, latest, .. } = self;
        put_kind(bytes, OTHER, Some(watermark.map_or(OWN_SECTION, |_| REMOTE_SECTION)));
        put_unsigned(bytes, head.term);
        put_step(bytes, &mut latest.stamp, head.stamp.as_nanos() as u64);
        if let Some(Serial { term, sequence }) = watermark {
            [head.owner.into(), term, sequence].into_iter().for_each(|it| put_unsigned(bytes, it));
        }
        put_unsigned(bytes, rows.bytes().len() as u64);
        bytes.extend_from_slice(rows.bytes());
    }

    pub fn other(&mut self, record: &Record) {
        self.make_room();
        self.attach(record);
    }

    /// In the same entry as the record before it, so that the two commit together or not at all.
    pub fn attach(&mut self, record: &Record) {
        self.bytes.push(OTHER);
        put_sized(&mut self.bytes, |out| wire::encode(record, out));
    }
}

pub struct Items<'a> {
    entry: &'a [u8],
    input: Unpacker<'a>,
    latest: Latest,
}

impl<'a> Items<'a> {
    pub fn of(entry: &'a [u8]) -> Self {
        Self { entry, input: Unpacker(entry), latest: Latest::default() }
    }

    pub fn are_left(&self) -> bool {
        !self.input.0.is_empty()
    }

    /// The body that was just read, and all that follows it.
    #[inline(always)]
    pub fn padded(&self, body: &[u8]) -> &'a [u8] {
        &self.entry[self.entry.len() - self.input.0.len() - body.len()..]
    }

    /// None at the end, or if the entry is malformed.
    #[inline(always)]
    pub fn next(&mut self) -> Option<Item<'a>> {
        let Self { input, latest, .. } = self;
        let time = |nanos: u64| Timestamp::from_nanos(nanos as i64);
        let [first] = input.array()?;
        Some(match (first % (1 << KIND_BITS), u64::from(first >> KIND_BITS)) {
            (BEGIN, short) => {
                if short == 0 {
                    latest.own.term = input.unsigned()?;
                    step(input, &mut latest.own.sequence)?;
                }
                latest.own.sequence = latest.own.sequence.wrapping_add(short);
                let stamp = time(step(input, &mut latest.stamp)?);
                Item::Begin { serial: latest.own, stamp, body: input.sized()? }
            }
            (PREPARE, short) => {
                if short == 0 {
                    let owner = input.small()?;
                    let serial = Serial { term: input.unsigned()?, sequence: input.unsigned()? };
                    let mut watermark = serial;
                    step(input, &mut watermark.term)?;
                    step(input, &mut watermark.sequence)?;
                    latest.remote = Some((AttemptId { owner, serial }, watermark));
                }
                let (attempt, watermark) = latest.remote.as_mut()?;
                attempt.serial.sequence = attempt.serial.sequence.wrapping_add(short);
                let stamp = time(step(input, &mut latest.stamp)?);
                Item::Prepare {
                    attempt: *attempt,
                    watermark: *watermark,
                    stamp,
                    body: input.sized()?,
                }
            }
            (COMMIT, short) => {
                latest.prepare = match short {
                    0 => step(input, &mut latest.prepare)?,
                    _ => latest.prepare.wrapping_add(short).wrapping_sub(COMMIT_STEPS_BACK),
                };
                let timestamp = time(step(input, &mut latest.timestamp)?);
                Item::Commit { prepare: latest.prepare, timestamp }
            }
            (OTHER, 0) => Item::Other(input.sized()?),
            (OTHER, kind @ (OWN_SECTION | REMOTE_SECTION)) => {
                let (term, stamp) = (input.unsigned()?, time(step(input, &mut latest.stamp)?));
                if kind == OWN_SECTION {
                    return Some(Item::OwnSection { term, stamp, rows: input.sized()? });
                }
                let head = SectionHead { owner: input.small()?, term, stamp };
                let watermark = Serial { term: input.unsigned()?, sequence: input.unsigned()? };
                Item::RemoteSection { head, watermark, rows: input.sized()? }
            }
            (OTHER, COMMITS) => {
                let count = Some(input.small()? as usize).filter(|&it| it <= SECTION_ROWS_MAX)?;
                let bytes = input.0;
                let prepares = Column::take(bytes, input, count)?;
                let timestamps = Column::take(bytes, input, count)?;
                Item::Commits(Commits { bytes, count, prepares, timestamps })
            }
            _ => return None,
        })
    }
}

pub fn other_record(bytes: &[u8]) -> Option<Record> {
    Record::try_from_slice(bytes).ok()
}

/// Decodes as much as it can, for fuzzing.
#[cfg(feature = "sabotage")]
pub fn decode_all(entry: &[u8]) {
    let mut items = Items::of(entry);
    while let Some(item) = items.next() {
        match item {
            Item::Begin { body, .. } | Item::Prepare { body, .. } => {
                super::Body::is_intact(body);
            }
            Item::Other(bytes) => drop(other_record(bytes)),
            Item::OwnSection { rows, .. } | Item::RemoteSection { rows, .. } => {
                if let Some(rows) = Section::read(rows) {
                    (0..rows.len()).for_each(|row| drop(super::Body::of_row(&rows, row)));
                }
            }
            Item::Commits(commits) => commits.iter().for_each(drop),
            Item::Commit { .. } => {}
        }
    }
}

#[test]
fn a_draft_is_cut_into_bounded_entries_but_never_before_an_attached_record() {
    let (mut draft, count) = (Draft::default(), 200_000);
    for rider in 0..count {
        draft.commit(rider, Timestamp::from_nanos(rider as i64));
        draft.attach(&Record::Ride { rider, credits: vec![] });
    }
    let mut next = 0;
    while !draft.is_empty() {
        let entry = draft.take();
        assert!(entry.len() < ENTRY_BYTES_FULL + 100);
        let mut items = Items::of(&entry);
        while items.are_left() {
            assert!(matches!(items.next(), Some(Item::Commit { prepare, .. }) if prepare == next));
            assert!(matches!(items.next(), Some(Item::Other(_))));
            next += 1;
        }
    }
    assert_eq!(next, count);
}

#[test]
fn numbers_come_back_on_both_sides_of_a_short_step() {
    use meridian_model::{Leg, scatter};
    let legs = [(1, -5), (2, 5)].into_iter().map(|(wallet, change)| Leg { wallet, change });
    let transfer = Transfer::new(7, None, legs.collect(), None, "".into()).unwrap();
    let (mut draft, mut written, mut number) = (Draft::default(), vec![], 0u64);
    for random in (0..2_000).map(scatter) {
        number = number.wrapping_add(random % 140).wrapping_sub(70);
        let rarely = |shift: u32| u64::from((random >> shift).is_multiple_of(8));
        let serial = Serial { term: rarely(8), sequence: number };
        let attempt = AttemptId { owner: rarely(16) as u32, serial };
        let (watermark, at) = (Serial { term: rarely(24), sequence: rarely(32) }, Timestamp::MAX);
        draft.begin(serial, at, &[], &transfer);
        draft.prepare(attempt, watermark, at, &[], transfer.identity, None);
        draft.commit(number, at);
        written.push((attempt, watermark));
    }
    let entry = draft.take();
    let mut items = Items::of(&entry);
    for it @ (AttemptId { serial: own, .. }, _) in written {
        assert!(matches!(items.next(), Some(Item::Begin { serial, .. }) if serial == own));
        let remote = items.next();
        assert!(
            matches!(remote, Some(Item::Prepare { attempt, watermark, .. }) if (attempt, watermark) == it)
        );
        assert!(
            matches!(items.next(), Some(Item::Commit { prepare, .. }) if prepare == own.sequence)
        );
    }
}

#[test]
fn sections_and_runs_of_commits_come_back_among_other_records() {
    let mut builder = meridian_model::section::SectionBuilder::default();
    builder.add_posting(4, -9);
    builder.end_row(Identity { owner: 1, id: 2 }, 3);
    let (rows, mut draft, at) = (builder.finish(), Draft::default(), Timestamp::from_nanos);
    let head = SectionHead { owner: 5, term: 6, stamp: at(1 << 60) };
    let commits = Vec::from_iter((0..40).map(|it| (it * 7 % 11, at(9_000 - it as i64))));
    draft.section(head, Some(Serial { term: 7, sequence: 8 }), &rows);
    draft.commits(&commits);
    draft.commit(1, at(2));
    draft.section(SectionHead { stamp: at(5), ..head }, None, &rows);
    let entry = draft.take();
    let mut items = Items::of(&entry);
    let Some(Item::RemoteSection { head: read, watermark, rows: bytes }) = items.next() else {
        panic!()
    };
    assert_eq!((read, watermark.term, watermark.sequence, bytes), (head, 7, 8, rows.bytes()));
    assert!(matches!(items.next(), Some(Item::Commits(it)) if it.iter().eq(commits)));
    assert!(
        matches!(items.next(), Some(Item::Commit { prepare: 1, timestamp }) if timestamp == at(2))
    );
    assert!(
        matches!(items.next(), Some(Item::OwnSection { term: 6, stamp, .. }) if stamp == at(5))
    );
    assert!(!items.are_left());
}
