//! Parity for what a replica keeps of transfers that are under way. It is tested before any of that decides an
//! outcome or a posting, so one flipped bit gives no wrong answer: the replica is rebuilt instead.

use std::io;

use borsh::BorshSerialize;

use crate::ledger::{Posting, SectionHead};

/// The XOR of all their bytes.
#[inline(always)]
pub fn of_words(words: impl IntoIterator<Item = u64>) -> u8 {
    let word = words.into_iter().fold(0, |all, word| all ^ word);
    [32, 16, 8].into_iter().fold(word, |word, half| word ^ word >> half) as u8
}

#[inline(always)]
pub fn of_bytes(bytes: &[u8]) -> u8 {
    let (words, rest) = bytes.as_chunks();
    let folded = of_words(words.iter().map(|&it| u64::from_ne_bytes(it)));
    rest.iter().fold(folded, |all, byte| all ^ byte)
}

pub fn of_postings(postings: &[Posting]) -> u8 {
    of_words(postings.iter().map(|it| it.change as u64 ^ u64::from(it.slot) ^ it.kind as u64))
}

#[inline(always)]
pub fn xor_of_head(SectionHead { owner, term, stamp }: SectionHead) -> u64 {
    u64::from(owner) ^ term ^ stamp.as_nanos() as u64
}

/// Of its encoding.
pub fn of_value(value: &impl BorshSerialize) -> u8 {
    struct Sink(u8);
    impl io::Write for Sink {
        #[inline(always)]
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 ^= of_bytes(bytes);
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut sink = Sink(0);
    value.serialize(&mut sink).expect("the sink takes any bytes");
    sink.0
}
