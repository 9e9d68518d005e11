//! How an entry spells its records.
//!
//! Every byte of the log is copied a dozen times, encrypted twice and synced three times. Nearly
//! all records are Prepares and their Commits, so those are packed by hand, each timestamp and
//! number as its distance from the one before. An entry stands alone: the distances start afresh.
//!
//! A record's first byte has its kind in two bits. The other six hold a *short step*, if the record's
//! number is just past that of the last of its kind, and all else that names it is the same.
//!
//! This is on disk: a change needs a new `FORMAT` in the store.

use std::collections::VecDeque;

use borsh::BorshDeserialize;
use meridian_model::packing::{Unpacker, put_signed, put_sized, put_unsigned};
use meridian_model::{DrawNote, GroupPlan, Identity, Transfer, prefetch_end};
use meridian_protocol::ports::Serial;
use meridian_protocol::sizes::{ENTRY_BYTES_FULL, ENTRY_BYTES_MAX};
use meridian_protocol::wire::{self, AttemptId};
use meridian_time::Timestamp;

use super::body::{self, Body, Posting};
use super::record::{PrepareNumber, Record};

const BEGIN: u8 = 0;
const PREPARE: u8 = 1;
const COMMIT: u8 = 2;
const OTHER: u8 = 3;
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
    /// An encoded [`Record`].
    Other(&'a [u8]),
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

/// Where a [`Draft`] has the body of a Begin.
#[derive(Clone, Copy)]
pub struct BodyPosition {
    entry: u32,
    offset: u32,
}

/// Records that are yet to be applied. However many come at once, they are cut into entries of a
/// bounded size, and any prefix of those may be all that commits.
#[derive(Default)]
pub struct Draft {
    /// The entries that take no more records, oldest first.
    closed: VecDeque<Vec<u8>>,
    /// How many of those have been proposed, and the bytes of the others.
    proposed: usize,
    full_bytes: usize,
    /// How many have left `closed`. It wraps.
    applied: u32,
    spare: Vec<u8>,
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
        (self.closed.len() - self.proposed) as u64
    }

    /// The oldest entry that has not been proposed. The log keeps it, so it gets no more room than it needs.
    pub fn take(&mut self) -> Vec<u8> {
        if self.entries_ahead() == 0 {
            self.close_entry();
        }
        let entry = self.closed[self.proposed].clone();
        (self.proposed, self.full_bytes) = (self.proposed + 1, self.full_bytes - entry.len());
        entry
    }

    /// The oldest entry has been applied, so the ledger has its bodies now.
    pub fn forget_oldest(&mut self) {
        if let Some(entry) = self.closed.pop_front_if(|_| self.proposed > 0) {
            (self.proposed, self.applied) = (self.proposed - 1, self.applied.wrapping_add(1));
            self.spare = entry;
        }
    }

    /// Its entry must not have been applied.
    pub fn body(&self, BodyPosition { entry, offset }: BodyPosition) -> Body {
        let entry = self.closed.get(entry.wrapping_sub(self.applied) as usize);
        let packed = Unpacker(&entry.unwrap_or(&self.bytes)[offset as usize..]).sized();
        packed.and_then(Body::new).expect("we packed it")
    }

    #[inline(never)]
    fn close_entry(&mut self) {
        assert!(self.bytes.len() <= ENTRY_BYTES_MAX, "an entry of {} bytes", self.bytes.len());
        self.full_bytes += self.bytes.len();
        self.spare.clear();
        self.closed.push_back(std::mem::replace(&mut self.bytes, std::mem::take(&mut self.spare)));
        self.latest = Latest::default();
    }

    #[inline(always)]
    fn make_room(&mut self) {
        if self.bytes.len() >= ENTRY_BYTES_FULL {
            self.close_entry();
        }
    }

    #[inline]
    pub fn begin(
        &mut self,
        serial: Serial,
        stamp: Timestamp,
        own: &[Posting],
        all: &Transfer,
    ) -> BodyPosition {
        self.make_room();
        let Self { bytes, latest, .. } = self;
        prefetch_end(bytes);
        if !put_kind(bytes, BEGIN, step_within_term(latest.own, serial)) {
            put_unsigned(bytes, serial.term);
            put_step(bytes, &mut latest.own.sequence, serial.sequence);
        }
        latest.own = serial;
        put_step(bytes, &mut latest.stamp, stamp.as_nanos() as u64);
        let offset = bytes.len() as u32;
        put_sized(bytes, |out| body::pack_with_transfer(out, own, all));
        BodyPosition { entry: self.applied.wrapping_add(self.closed.len() as u32), offset }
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
fn a_body_is_found_until_its_entry_is_applied_wherever_that_waits() {
    let legs = [(1, -5), (2, 5)].map(|(wallet, change)| meridian_model::Leg { wallet, change });
    let transfer =
        |id| Transfer::new(id, None, legs.into_iter().collect(), None, "r".repeat(100).into());
    let (mut draft, mut unapplied) = (Draft { applied: u32::MAX, ..Draft::default() }, vec![]);
    for id in 0..20_000 {
        let at = draft.begin(Serial::default(), Timestamp::MAX, &[], &transfer(id).unwrap());
        unapplied.push((id, at));
        if id % 5_000 == 4_999 {
            draft.forget_oldest();
            draft.take();
            unapplied.retain(|(_, at)| at.entry != draft.applied.wrapping_sub(1));
            assert!(draft.entries_ahead() > 0);
            for &(id, at) in &unapplied {
                assert_eq!(Ok(draft.body(at).transfer()), transfer(id));
            }
        }
    }
}
