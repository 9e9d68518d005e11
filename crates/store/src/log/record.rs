//! How the log is spelled. A file is a series of frames, and a frame is the records of one write.
//!
//! ```text
//! frame    stamp: u64, length: u32, checksum: u32, records, zeros up to a multiple of 8 bytes
//! ```
//!
//! Files are reused, so what follows the last frame may be old frames, or a client's imitation of
//! a new one. The stamp is the frame's offset mixed with a secret drawn for this use of the file,
//! and the checksum is seeded with the stamp and the file's number. The secret is in the file's name,
//! and is never taken from its contents. No input makes a decoder panic.

use std::io;
use std::ops::Range;

use meridian_engine::{Entry, ReplicaState};
use meridian_model::GroupId;
use raft::eraftpb::EntryType;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::files::{FileName, FileNumber};
use crate::codec::{Input, put_unsigned};
use crate::failure::{damaged, ensure};
use crate::legacy;

pub const HEADER_BYTES: usize = 16;
pub const ALIGNMENT: usize = 8;

const PADDING: u8 = 0;
const FOLLOWS: u8 = 1;
const OLDEST: u8 = 2;
const APPENDED: u8 = 3;
const CARRIED: u8 = 4;
const COMPACT: u8 = 6;
const CLEAR: u8 = 7;
const MANIFEST: u8 = 8;
const STATE: u8 = 9;

#[derive(Debug, PartialEq)]
pub enum Record<'a> {
    /// Opens every file, with the length of the frames in the one before.
    Follows(u32),
    /// Nothing in the files below this one is needed any more.
    Oldest(FileNumber),
    /// Replaces the group's entries from this one on.
    Appended(Spelled),
    /// An entry that the group holds, copied out of a file that is about to go.
    Carried(Spelled),
    State(GroupId, ReplicaState),
    Compact(GroupId, u64),
    Clear(GroupId),
    Manifest(GroupId, &'a [u8]),
}

/// An entry, and the bytes of its frame that [`entry`] decodes.
#[derive(Debug, PartialEq)]
pub struct Spelled {
    pub group: GroupId,
    pub index: u64,
    pub bytes: Range<usize>,
}

/// The frame being put together.
pub struct Frame(Vec<u8>);

impl Default for Frame {
    fn default() -> Self {
        Self(vec![0; HEADER_BYTES])
    }
}

impl Frame {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.len() == HEADER_BYTES
    }

    pub fn reset(&mut self) {
        self.0.truncate(HEADER_BYTES);
    }

    #[inline]
    fn put<const N: usize>(&mut self, kind: u8, numbers: [u64; N]) {
        self.0.push(kind);
        numbers.into_iter().for_each(|number| put_unsigned(&mut self.0, number));
    }

    pub fn follows(&mut self, bytes: u32) {
        self.put(FOLLOWS, [bytes.into()]);
    }

    pub fn oldest(&mut self, file: FileNumber) {
        self.put(OLDEST, [file.into()]);
    }

    /// An entry has a checksum of its own, so that it can be read without its frame.
    pub fn append(&mut self, group: GroupId, entry: &Entry) {
        let Entry { index, term, entry_type, context, data, .. } = entry;
        let (start, lengths) = (self.0.len() + 1, [context.len() as u64, data.len() as u64]);
        let numbers = [group.into(), *index, *term, *entry_type as u64, lengths[0], lengths[1]];
        self.put(APPENDED, numbers);
        self.0.extend_from_slice(context);
        self.0.extend_from_slice(data);
        let checksum = crc32fast::hash(&self.0[start..]);
        self.0.extend_from_slice(&checksum.to_le_bytes());
    }

    pub fn carry(&mut self, spelled: &[u8]) {
        self.0.push(CARRIED);
        self.0.extend_from_slice(spelled);
    }

    /// Takes the place of an entry that can no longer be read, and cannot be read either.
    pub fn carry_lost(&mut self, group: GroupId, index: u64) {
        let start = self.0.len() + 1;
        self.put(CARRIED, [group.into(), index, 0, 0, 0, 0]);
        let checksum = !crc32fast::hash(&self.0[start..]);
        self.0.extend_from_slice(&checksum.to_le_bytes());
    }

    pub fn state(&mut self, group: GroupId, state: &ReplicaState) {
        let ReplicaState {
            replica, term, vote, commit, led, ref incarnations, rejoined_in, ..
        } = *state;
        self.put(STATE, [group.into(), replica, term, vote, commit, led, rejoined_in.into()]);
        borsh::to_writer(&mut self.0, incarnations).expect("it encodes");
        self.0.push(state.is_refilling.into());
    }

    pub fn compact(&mut self, group: GroupId, first: u64) {
        self.put(COMPACT, [group.into(), first]);
    }

    pub fn clear(&mut self, group: GroupId) {
        self.put(CLEAR, [group.into()]);
    }

    pub fn manifest(&mut self, group: GroupId, manifest: &[u8]) {
        self.put(MANIFEST, [group.into(), manifest.len() as u64]);
        self.0.extend_from_slice(manifest);
    }

    /// Fills in the header, and returns the frame's length.
    pub fn seal(&mut self, file: FileName, offset: u64) -> usize {
        self.0.resize(self.0.len().next_multiple_of(ALIGNMENT), PADDING);
        let length = u32::try_from(self.0.len()).expect("a write is under 4 GiB");
        self.0[..8].copy_from_slice(&(file.secret ^ offset).to_le_bytes());
        self.0[8..12].copy_from_slice(&length.to_le_bytes());
        let checksum = checksum(file, &self.0);
        self.0[12..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
        self.0.len()
    }

    /// The sealed frame, and then zeros up to this length.
    pub fn padded(&mut self, bytes: usize) -> &[u8] {
        self.0.resize(bytes, PADDING);
        &self.0
    }
}

/// Not a CRC, which is linear: a client could fill a sector with bytes whose loss it would not notice.
fn checksum(file: FileName, frame: &[u8]) -> u32 {
    let seed = xxh3_64_with_seed(&frame[..12], file.number.into());
    xxh3_64_with_seed(&frame[HEADER_BYTES..], seed) as u32
}

/// Whether a frame's stamp is at `offset`, but for a byte's worth of bits. Other bytes pass for it once in 2^31 times.
pub fn was_begun_at(file: FileName, contents: &[u8], offset: usize) -> bool {
    let stamp = contents.get(offset..).and_then(<[u8]>::first_chunk);
    stamp
        .is_some_and(|it| (u64::from_le_bytes(*it) ^ file.secret ^ offset as u64).count_ones() <= 8)
}

/// The frame at `offset` of a file, if one was written there whole in this use of the file.
pub fn frame_at(file: FileName, contents: &[u8], offset: usize) -> Option<&[u8]> {
    let rest = contents.get(offset..)?;
    let header: &[u8; HEADER_BYTES] = rest.first_chunk()?;
    let [low, high, length, expected] = bytemuck::cast::<_, [u32; 4]>(*header).map(u32::from_le);
    let stamped = u64::from(high) << 32 | u64::from(low) == file.secret ^ offset as u64;
    let frame = rest.get(..length as usize).filter(|frame| stamped && frame.len() >= HEADER_BYTES);
    frame.filter(|frame| checksum(file, frame) == expected)
}

fn narrow(number: u64) -> io::Result<u32> {
    number.try_into().map_err(damaged)
}

struct Fields<'a> {
    group: GroupId,
    index: u64,
    term: u64,
    kind: u64,
    context: &'a [u8],
    data: &'a [u8],
    checksum: u32,
}

#[inline]
fn fields<'a>(input: &mut Input<'a>) -> io::Result<Fields<'a>> {
    let (group, index) = (narrow(input.unsigned()?)?, input.unsigned()?);
    let (term, kind) = (input.unsigned()?, input.unsigned()?);
    let lengths = [input.unsigned()? as usize, input.unsigned()? as usize];
    let (context, data) = (input.bytes(lengths[0])?, input.bytes(lengths[1])?);
    let checksum = u32::from_le_bytes(input.array()?);
    Ok(Fields { group, index, term, kind, context, data, checksum })
}

/// Decodes and checks what a [`Spelled`] points to.
pub fn entry(group: GroupId, index: u64, spelled: &[u8]) -> io::Result<Entry> {
    let found = fields(&mut Input(spelled))?;
    let holds = crc32fast::hash(&spelled[..spelled.len() - 4]) == found.checksum;
    ensure(holds && (found.group, found.index) == (group, index), "an entry fails its checksum")?;
    use EntryType::*;
    let entry_type = [EntryNormal, EntryConfChange, EntryConfChangeV2]
        .into_iter()
        .find(|kind| *kind as u64 == found.kind)
        .ok_or_else(|| damaged("an entry is of no known type"))?;
    let (context, data) = (found.context.to_vec().into(), found.data.to_vec().into());
    Ok(Entry { index, term: found.term, entry_type, context, data, ..Entry::default() })
}

/// The records of a frame. They mean nothing after the first error.
pub fn records(frame: &[u8]) -> impl Iterator<Item = io::Result<Record<'_>>> {
    let mut input = Input(&frame[HEADER_BYTES..]);
    std::iter::from_fn(move || {
        let kind = input.0.split_off_first().filter(|kind| **kind != PADDING)?;
        Some(record(*kind, &mut input, frame.len()))
    })
}

#[inline]
fn record<'a>(kind: u8, input: &mut Input<'a>, frame_bytes: usize) -> io::Result<Record<'a>> {
    if let APPENDED | CARRIED = kind {
        let start = frame_bytes - input.0.len();
        let Fields { group, index, .. } = fields(input)?;
        let spelled = Spelled { group, index, bytes: start..frame_bytes - input.0.len() };
        return Ok(if kind == CARRIED {
            Record::Carried(spelled)
        } else {
            Record::Appended(spelled)
        });
    }
    let first = narrow(input.unsigned()?)?;
    Ok(match kind {
        FOLLOWS => Record::Follows(first),
        OLDEST => Record::Oldest(first),
        STATE | legacy::STATE => {
            let (replica, term) = (input.unsigned()?, input.unsigned()?);
            let (vote, commit) = (input.unsigned()?, input.unsigned()?);
            let (led, rejoined_in) = (input.unsigned()?, narrow(input.unsigned()?)?);
            let incarnations = borsh::BorshDeserialize::deserialize(&mut input.0)
                .map_err(|_| damaged("a replica's state is cut short"))?;
            let is_refilling = kind == STATE && input.bytes(1)? != [0];
            let state = ReplicaState {
                replica,
                term,
                vote,
                commit,
                led,
                incarnations,
                rejoined_in,
                is_refilling,
            };
            Record::State(first, if kind == STATE { state } else { legacy::replica_state(state) })
        }
        COMPACT => Record::Compact(first, input.unsigned()?),
        CLEAR => Record::Clear(first),
        MANIFEST => {
            let bytes = input.unsigned()? as usize;
            Record::Manifest(first, input.bytes(bytes)?)
        }
        _ => return Err(damaged("a record is of no known kind")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::mutations;

    const FILE: FileName = FileName { number: 4, secret: 0x5eed };

    fn sample() -> (Entry, Vec<u8>) {
        let entry = Entry {
            index: 1 << 40,
            term: 3,
            entry_type: EntryType::EntryConfChange,
            context: b"why".to_vec().into(),
            data: b"what".to_vec().into(),
            ..Entry::default()
        };
        let mut frame = Frame::default();
        frame.append(9, &entry);
        frame.follows(70_000);
        frame.oldest(2);
        let mut incarnations = meridian_engine::Incarnations::default();
        incarnations.set(1 << 16, meridian_engine::Incarnation { count: 300, salt: 7 });
        frame.state(
            9,
            &ReplicaState {
                replica: u64::MAX,
                term: 3,
                vote: 1,
                commit: 8,
                led: 2,
                incarnations,
                rejoined_in: 9,
                is_refilling: false,
            },
        );
        frame.compact(9, 5);
        frame.manifest(9, b"runs");
        frame.clear(9);
        let bytes = frame.seal(FILE, 0);
        (entry, frame.padded(bytes).to_vec())
    }

    #[test]
    fn a_frame_counts_only_in_its_own_file_and_place_and_unchanged() {
        let (_, frame) = sample();
        assert_eq!(frame_at(FILE, &frame, 0), Some(&frame[..]));
        assert_eq!(frame_at(FileName { number: 5, ..FILE }, &frame, 0), None);
        assert_eq!(frame_at(FileName { secret: 5, ..FILE }, &frame, 0), None);
        assert_eq!(frame_at(FILE, &frame.repeat(2), frame.len()), None);
        for mutant in mutations(&frame, 20_000) {
            assert!(frame_at(FILE, &mutant, 0).is_none_or(|found| found == frame));
        }
    }

    #[test]
    fn an_entry_is_checked_without_its_frame() {
        let (original, frame) = sample();
        let Some(Ok(Record::Appended(spelled))) = records(&frame).next() else { panic!() };
        let spelled = &frame[spelled.bytes];
        assert_eq!(entry(9, original.index, spelled).unwrap(), original);
        assert!(entry(8, original.index, spelled).is_err() && entry(9, 1, spelled).is_err());
        assert!(
            mutations(spelled, 20_000).all(|mutant| entry(9, original.index, &mutant).is_err())
        );
    }

    #[test]
    fn a_refilling_replica_is_read_back_as_one_that_has_led_no_term() {
        let state = ReplicaState { is_refilling: true, ..ReplicaState::default() };
        let mut frame = Frame::default();
        frame.state(9, &state);
        let bytes = frame.seal(FILE, 0);
        let first = records(frame.padded(bytes)).next();
        assert_eq!(first.unwrap().unwrap(), Record::State(9, state));
    }

    #[test]
    fn mutated_records_never_panic() {
        let (_, frame) = sample();
        assert_eq!(records(&frame).map(Result::unwrap).count(), 7);
        let mutants = mutations(&frame, 20_000).filter(|mutant| mutant.len() >= HEADER_BYTES);
        assert!(mutants.filter(|mutant| records(mutant).any(|it| it.is_err())).count() > 0);
    }
}
