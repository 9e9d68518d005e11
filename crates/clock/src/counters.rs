//! A node's questions about its masters' counters, by which it tells a step of the time from a restore
//! of its own machine. They go to the same port as NTP, with the same length and key, in its reserved mode.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{CounterAnswer, CounterQuestion, Tally};

use crate::ntp::{Datagram, HEADER_LEN, Key};

const QUESTION: [u8; 4] = *b" CT?";
const ANSWER: [u8; 4] = *b" CT!";
/// A master remembers at least this many tallies, and at most twice as many.
const TALLIES_KEPT: usize = 1 << 16;
/// A power of two, so that no record spans two pages and is written by halves.
const RECORD_BYTES: usize = 32;
const PLACE_BITS: u32 = 16;
/// Of all records together.
pub const MEMORY_BYTES: usize = RECORD_BYTES << PLACE_BITS;

/// One tally as a master keeps it for its next process, and where. It may take another's place, which is
/// then forgotten, as its node can tell.
pub type Record = (usize, [u8; RECORD_BYTES]);

pub(crate) fn record(tally: Tally, first_count: u32) -> Record {
    let mut bytes = [0; RECORD_BYTES];
    borsh::to_writer(&mut bytes[..], &Some((tally, first_count))).expect("it fits");
    // Fibonacci hashing, so that every bit of the id counts.
    let place = tally.id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PLACE_BITS);
    (place as usize * RECORD_BYTES, bytes)
}

pub fn encode_question(question: CounterQuestion, key: Option<&Key>) -> Datagram {
    encode(QUESTION, question, key)
}

pub fn decode_answer(datagram: &[u8], key: Option<&Key>) -> Option<CounterAnswer> {
    decode(ANSWER, datagram, key)
}

pub(crate) fn encode_answer(answer: CounterAnswer, key: Option<&Key>) -> Datagram {
    encode(ANSWER, answer, key)
}

pub(crate) fn decode_question(datagram: &[u8], key: Option<&Key>) -> Option<CounterQuestion> {
    decode(QUESTION, datagram, key)
}

fn encode(kind: [u8; 4], body: impl BorshSerialize, key: Option<&Key>) -> Datagram {
    let mut header = [0; HEADER_LEN];
    borsh::to_writer(&mut header[..], &(kind, body)).expect("it fits");
    Datagram::signed(header, key)
}

fn decode<T: BorshDeserialize>(kind: [u8; 4], datagram: &[u8], key: Option<&Key>) -> Option<T> {
    let (header, trailer) = datagram.split_at_checked(HEADER_LEN)?;
    let mut body = header.strip_prefix(&kind)?;
    let is_signed = key.map_or(trailer.is_empty(), |key| key.signed(header, trailer));
    T::deserialize(&mut body).ok().filter(|_| is_signed)
}

/// The highest and the first count that have been heard under each id. A replayed question changes nothing.
#[derive(Debug, Default)]
pub(crate) struct Tallies {
    recent: BTreeMap<u64, (u64, u32)>,
    older: BTreeMap<u64, (u64, u32)>,
}

impl Tallies {
    pub(crate) fn recall(memory: &[u8]) -> Self {
        let read = |mut bytes: &[u8]| Option::<(Tally, u32)>::deserialize(&mut bytes).ok()?;
        let records = memory.chunks_exact(RECORD_BYTES).filter_map(read);
        let older = records.map(|(tally, first)| (tally.id, (tally.count, first))).collect();
        Self { recent: BTreeMap::new(), older }
    }

    pub(crate) fn raise(&mut self, tally @ Tally { id, count }: Tally) -> (Tally, u32) {
        if self.recent.len() >= TALLIES_KEPT {
            self.older = std::mem::take(&mut self.recent);
        }
        let recall = || self.older.remove(&id).unwrap_or((0, tally.short_count()));
        let (highest, first) = self.recent.entry(id).or_insert_with(recall);
        *highest = count.max(*highest);
        (Tally { id, count: *highest }, *first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_signed_datagram_of_the_right_kind_decodes() {
        let (key, other) = (Key::new(1, [1; 16]), Key::new(1, [2; 16]));
        let question = CounterQuestion { tally: Tally { id: 7, count: 9 }, ..Default::default() };
        let datagram = encode_question(question, Some(&key));
        assert_eq!(decode_question(&datagram, Some(&key)), Some(question));
        assert_eq!(decode_question(&datagram, Some(&other)), None);
        assert_eq!(decode_question(&datagram[..HEADER_LEN], Some(&key)), None);
        assert_eq!(decode_answer(&datagram, Some(&key)), None);
    }

    #[test]
    fn a_tally_that_is_in_use_outlasts_any_number_of_others() {
        let mut tallies = Tallies::default();
        tallies.raise(Tally { id: 0, count: 9 });
        for id in 1..4 * TALLIES_KEPT as u64 {
            tallies.raise(Tally { id, count: 1 });
            if id % 1_000 == 0 {
                assert_eq!(
                    tallies.raise(Tally { id: 0, count: 1 }),
                    (Tally { id: 0, count: 9 }, 9)
                );
            }
        }
        assert!(tallies.recent.len() + tallies.older.len() <= 2 * TALLIES_KEPT);
    }
}
