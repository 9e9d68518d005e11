//! The digest of a book's history: the wrapping sum of a hash for each posting, decision and tally.
//!
//! A sum does not depend on order or grouping. So the ledger can keep it as it writes, a store can
//! work it out again from the rows that it saves, and replicas whose runs differ still agree.
//! It finds accidents, and is no defence against forgery. It is on disk: a change needs a new `FORMAT`.

use meridian_model::{Position, Reason, Verdict};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{PackedDecision, Slot};

/// The start of XXH3's default secret.
const SECRET: [u64; 8] = [
    0xbe4b_a423_396c_feb8,
    0x1cad_21f7_2c81_017c,
    0xdb97_9083_e96d_d4de,
    0x1f67_b3b7_a4a4_4072,
    0x78e5_c0cc_4ee6_79cb,
    0x2172_ffcc_7dd0_5a82,
    0x8e24_43f7_7446_08b8,
    0x4c26_3a81_e690_35e0,
];

/// XXH3 of the words' bytes. Each replica hashes about ten rows for a transfer, and the library's function is
/// too large to be inlined, so it takes twice as long.
#[inline(always)]
pub fn hash_words<const N: usize>(words: [u64; N]) -> u64 {
    const { assert!(3 <= N && N <= 8) };
    let mix = |at: usize, key: usize| {
        let product =
            u128::from(words[at] ^ SECRET[key]) * u128::from(words[at + 1] ^ SECRET[key + 1]);
        product as u64 ^ (product >> 64) as u64
    };
    let mut sum = (8 * N as u64).wrapping_mul(0x9e37_79b1_85eb_ca87);
    sum = sum.wrapping_add(mix(0, 0)).wrapping_add(mix(N - 2, 2));
    if N > 4 {
        sum = sum.wrapping_add(mix(2, 4)).wrapping_add(mix(N - 4, 6));
    }
    sum = (sum ^ sum >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
    sum ^ sum >> 32
}

#[inline(always)]
pub fn posting_digest(slot: Slot, position: Position, change: i64) -> u64 {
    let (at, owner, id) = (position.timestamp, position.identity.owner, position.identity.id);
    let (high, low) = ((id >> 64) as u64, id as u64);
    hash_words([slot.into(), change as u64, at.as_nanos() as u64, owner, high, low])
}

impl PackedDecision<'_> {
    #[inline(always)]
    pub fn digest(&self) -> u64 {
        let Self {
            position: Position { timestamp, identity },
            verdict,
            reason,
            attempt,
            content,
            ..
        } = *self;
        let (reason, wallet) = match verdict {
            Verdict::Confirmed => (0, 0),
            Verdict::Declined { wallet } => (Reason::code(reason).into(), wallet),
        };
        let (at, high, low) =
            (timestamp.as_nanos() as u64, (identity.id >> 64) as u64, identity.id as u64);
        let (term, sequence) = (attempt.term, attempt.sequence);
        let head = hash_words([at, identity.owner, high, low, term, sequence, reason, wallet]);
        xxh3_64_with_seed(content, head ^ self.backdated.as_nanos() as u64)
    }
}

#[test]
fn words_hash_as_their_bytes_do_in_the_library() {
    fn check<const N: usize>() {
        for seed in 0..100 {
            let words: [u64; N] =
                std::array::from_fn(|at| meridian_model::scatter(seed * at as u64));
            let bytes = words.map(u64::to_le_bytes);
            assert_eq!(hash_words(words), xxhash_rust::xxh3::xxh3_64(bytes.as_flattened()));
        }
    }
    [check::<3>, check::<4>, check::<5>, check::<6>, check::<7>, check::<8>]
        .iter()
        .for_each(|it| it());
}
