//! The counts that a master remembers for its nodes, by which they notice an old disk or an old cluster file.
//! A [`Reminder`] goes to the same port as NTP, with the same length and key, in its reserved mode.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::BorshDeserialize;
use meridian_time::{Reminder, Timestamp};

use crate::ntp::{Datagram, HEADER_LEN, Key};

const QUESTION: [u8; 4] = *b" RM?";
const ANSWER: [u8; 4] = *b" RM!";
/// A master remembers at least this many counts, and at most twice as many.
const COUNTS_KEPT: usize = 1 << 16;
const PLACE_BITS: u32 = 16;
/// A power of two, so that no record spans two pages and is written by halves.
pub const RECORD_BYTES: usize = 32;
/// Of all records together.
pub const MEMORY_BYTES: usize = RECORD_BYTES << PLACE_BITS;
/// The ceiling over the saved times rises by so many nanoseconds at once, and so goes to the disk that often...
const CEILING_STEP: u64 = 4_000_000_000;
/// ...which has this long for the write.
const CEILING_AHEAD: u64 = 1_000_000_000;

/// One count as a master keeps it for its next process, and where. It may take another's place, which is
/// then forgotten until its node tells it again.
pub type Record = (usize, RecordBytes);
pub type RecordBytes = [u8; RECORD_BYTES];

pub(crate) fn record(id: u64, count: u64) -> Record {
    // Fibonacci hashing, so that every bit of the id counts.
    let place = id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PLACE_BITS);
    let mut bytes = [0; RECORD_BYTES];
    let (checksum, body) = bytes.split_at_mut(size_of::<u32>());
    borsh::to_writer(&mut *body, &(id, count)).expect("it fits");
    checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    (place as usize * RECORD_BYTES, bytes)
}

pub fn encode_question(question: Reminder, key: Option<&Key>) -> Datagram {
    encode(QUESTION, question, key)
}

pub fn decode_answer(datagram: &[u8], key: Option<&Key>) -> Option<Reminder> {
    decode(ANSWER, datagram, key)
}

pub(crate) fn encode_answer(answer: Reminder, key: Option<&Key>) -> Datagram {
    encode(ANSWER, answer, key)
}

pub(crate) fn decode_question(datagram: &[u8], key: Option<&Key>) -> Option<Reminder> {
    decode(QUESTION, datagram, key)
}

fn encode(kind: [u8; 4], body: Reminder, key: Option<&Key>) -> Datagram {
    let mut header = [0; HEADER_LEN];
    borsh::to_writer(&mut header[..], &(kind, body)).expect("it fits");
    Datagram::signed(header, key)
}

fn decode(kind: [u8; 4], datagram: &[u8], key: Option<&Key>) -> Option<Reminder> {
    let (header, trailer) = datagram.split_at_checked(HEADER_LEN)?;
    let mut body = header.strip_prefix(&kind)?;
    let is_signed = key.map_or(trailer.is_empty(), |key| key.signed(header, trailer));
    Reminder::deserialize(&mut body).ok().filter(|_| is_signed)
}

/// The highest that has been heard under each id. A replayed question changes nothing.
#[derive(Debug, Default)]
pub(crate) struct Counts {
    recent: BTreeMap<u64, u64>,
    older: BTreeMap<u64, u64>,
    /// As the last process left them. Each stands in for the saved times of its cluster that were forgotten.
    ceilings: BTreeMap<u64, u64>,
}

impl Counts {
    /// A count is never lowered, so a damaged one is left out.
    pub(crate) fn recall(memory: &[u8]) -> Self {
        let read = |bytes: &[u8]| {
            let (_, id, count) = <(u32, u64, u64)>::deserialize(&mut &*bytes).ok()?;
            (record(id, count).1 == bytes).then_some((id, count))
        };
        // In order, so that the highest count under an id comes last.
        let records: BTreeSet<_> = memory.chunks_exact(RECORD_BYTES).filter_map(read).collect();
        let older: BTreeMap<_, _> = records.into_iter().collect();
        let mut ceilings = older.clone();
        ceilings.retain(|&id, _| {
            Reminder { id, ..Reminder::default() }.subject() == Reminder::TIME_CEILING
        });
        Self { recent: BTreeMap::new(), older, ceilings }
    }

    /// Above every saved time that the last process had heard of.
    pub(crate) fn ceiling(&self) -> Timestamp {
        let highest = self.ceilings.values().max().copied().unwrap_or(0);
        Timestamp::from_nanos(highest.try_into().unwrap_or(0))
    }

    /// Those that are retired in the newest epoch that it has heard of, with a bit for each.
    pub(crate) fn retired_regions(&self) -> u64 {
        let epoch =
            |it: Reminder| self.tell(Reminder { id: it.id_of(Reminder::EPOCH), ..it }).count;
        let current = self.under(Reminder::RETIRED_REGIONS).filter(|&it| it.count >= epoch(it));
        current.fold(0, |all, it| all | 1 << (it.subject() - Reminder::RETIRED_REGIONS.start))
    }

    pub(crate) fn has_revoked(&self, key_id: u32) -> bool {
        key_id != 0 && self.under(Reminder::REVOCATIONS).any(|it| it.count as u32 == key_id)
    }

    fn under(&self, Range { start, end }: Range<u32>) -> impl Iterator<Item = Reminder> {
        let ids = u64::from(start) << 32..u64::from(end) << 32;
        let told = self.recent.range(ids.clone()).chain(self.older.range(ids));
        told.map(|(&id, &count)| Reminder { id, count, round: 0 })
    }

    /// The answer to an asker that is not believed.
    pub(crate) fn tell(&self, question: Reminder) -> Reminder {
        let kept = self.recent.get(&question.id).or(self.older.get(&question.id));
        Reminder { count: kept.copied().unwrap_or(0), ..question }
    }

    /// Returns the answer, and for a saved time also the ceiling.
    pub(crate) fn hear(&mut self, question: Reminder) -> (Reminder, Option<Reminder>) {
        let is_time = Reminder::SAVED_TIMES.contains(&question.subject());
        let ceiling_id = is_time.then(|| question.id_of(Reminder::TIME_CEILING));
        let is_known = [&self.recent, &self.older].iter().any(|it| it.contains_key(&question.id));
        let forgotten =
            ceiling_id.filter(|_| !is_known).and_then(|id| self.ceilings.get(&id).copied());
        let count = self.raise(question.id, question.count.max(forgotten.unwrap_or(0)));
        let above = question.count.saturating_add(CEILING_AHEAD + CEILING_STEP);
        let ceiling = ceiling_id.map(|id| Reminder {
            id,
            count: self.raise(id, above - above % CEILING_STEP),
            ..question
        });
        (Reminder { count, ..question }, ceiling)
    }

    fn raise(&mut self, id: u64, count: u64) -> u64 {
        if self.recent.len() >= COUNTS_KEPT {
            // Nobody tells those again.
            let kept = self.under(Reminder::REVOCATIONS).map(|it| (it.id, it.count)).collect();
            self.older = std::mem::replace(&mut self.recent, kept);
            self.older.retain(|id, _| !self.recent.contains_key(id));
        }
        let highest = self.recent.entry(id).or_insert_with(|| self.older.remove(&id).unwrap_or(0));
        *highest = count.max(*highest);
        *highest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_signed_datagram_of_the_right_kind_decodes() {
        let (key, other) = (Key::new(1, [1; 16]), Key::new(1, [2; 16]));
        let question = Reminder { id: 7, count: 9, round: 3 };
        let datagram = encode_question(question, Some(&key));
        assert_eq!(decode_question(&datagram, Some(&key)), Some(question));
        assert_eq!(decode_question(&datagram, Some(&other)), None);
        assert_eq!(decode_question(&datagram[..HEADER_LEN], Some(&key)), None);
        assert_eq!(decode_answer(&datagram, Some(&key)), None);
    }

    #[test]
    fn a_count_that_is_in_use_outlasts_any_number_of_others() {
        let mut counts = Counts::default();
        counts.raise(0, 9);
        for id in 1..4 * COUNTS_KEPT as u64 {
            counts.raise(id, 1);
            if id % 1_000 == 0 {
                assert_eq!(counts.raise(0, 1), 9);
            }
        }
        assert!(counts.recent.len() + counts.older.len() <= 2 * COUNTS_KEPT);
    }

    #[test]
    fn the_ceiling_stands_in_only_for_forgotten_times_of_its_own_cluster() {
        let time = |cluster, node, count| {
            let id = Reminder { id: cluster, ..Reminder::default() }
                .id_of(Reminder::SAVED_TIMES.start + node);
            Reminder { id, count, round: 0 }
        };
        let ceiling = Counts::default().hear(time(7, 0, 9 * CEILING_STEP - 1)).1.unwrap();
        assert_eq!(ceiling.count, 10 * CEILING_STEP);
        let kept = record(time(7, 1, 0).id, 5).1;
        let mut counts = Counts::recall(&[record(ceiling.id, ceiling.count).1, kept].concat());
        let told = [(7, 0), (7, 1), (8, 0)].map(|it| counts.hear(time(it.0, it.1, 1)).0.count);
        assert_eq!(told, [ceiling.count, 5, 1]);
    }

    #[test]
    fn no_flipped_bit_in_a_file_of_counts_is_believed() {
        let whole = [[0; RECORD_BYTES], record(7, 9).1, record(8, 5).1].concat();
        assert_eq!(Counts::recall(&whole).older, [(7, 9), (8, 5)].into());
        for bit in 0..2 * RECORD_BYTES * 8 {
            let mut file = whole.clone();
            file[bit / 8] ^= 1 << (bit % 8);
            let mut found = Counts::recall(&file).older;
            assert_eq!(found.remove(&8), Some(5), "bit {bit} spoilt another record");
            assert!(found.iter().all(|it| it == (&7, &9)), "bit {bit} gave {found:?}");
        }
    }
}
