//! A node's questions about its masters' counters, by which it tells a step of the time from a restore
//! of its own machine. They go to the same port as NTP, with the same length and key, in its reserved mode.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{CounterAnswer, CounterQuestion, HeardTally, Tally};

use crate::ntp::{Datagram, HEADER_LEN, Key};

const QUESTION: [u8; 4] = *b" CT?";
const ANSWER: [u8; 4] = *b" CT!";
/// A master remembers at least this many tallies, and at most twice as many.
const TALLIES_KEPT: usize = 1 << 16;
const PLACE_BITS: u32 = 16;
/// Of all records together.
pub const MEMORY_BYTES: usize = HeardTally::BYTES << PLACE_BITS;

/// One tally as a master keeps it for its next process, and where. It may take another's place, which is
/// then forgotten, as its node can tell.
pub type Record = (usize, [u8; HeardTally::BYTES]);

pub(crate) fn record(heard: HeardTally) -> Record {
    // Fibonacci hashing, so that every bit of the id counts.
    let place = heard.highest.id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PLACE_BITS);
    (place as usize * HeardTally::BYTES, heard.to_bytes())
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

/// What has been heard under each id. A replayed question changes nothing.
#[derive(Debug, Default)]
pub(crate) struct Tallies {
    recent: BTreeMap<u64, HeardTally>,
    older: BTreeMap<u64, HeardTally>,
}

impl Tallies {
    pub(crate) fn recall(memory: &[u8]) -> Self {
        let older = HeardTally::all_in(memory).map(|(_, it)| (it.highest.id, it)).collect();
        Self { recent: BTreeMap::new(), older }
    }

    pub(crate) fn raise(&mut self, tally: Tally) -> HeardTally {
        if self.recent.len() >= TALLIES_KEPT {
            self.older = std::mem::take(&mut self.recent);
        }
        let recall = || self.older.remove(&tally.id).unwrap_or(HeardTally::new(tally));
        let heard = self.recent.entry(tally.id).or_insert_with(recall);
        heard.hear(tally);
        *heard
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
                    HeardTally::new(Tally { id: 0, count: 9 })
                );
            }
        }
        assert!(tallies.recent.len() + tallies.older.len() <= 2 * TALLIES_KEPT);
    }
}
