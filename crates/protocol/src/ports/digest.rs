//! The digest of a book's history: the wrapping sum of a hash for each posting, decision and tally.
//!
//! A sum does not depend on order or grouping. So the ledger can keep it as it writes, a store can
//! work it out again from the rows that it saves, and replicas whose runs differ still agree.
//! It finds accidents, and is no defence against forgery. It is on disk: a change needs a new `FORMAT`.

use meridian_model::{Position, Reason, Verdict};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{PackedDecision, Slot};

#[inline(always)]
pub fn hash_words<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

#[inline]
pub fn posting_digest(slot: Slot, position: Position, change: i64) -> u64 {
    let (at, owner, id) = (position.timestamp, position.identity.owner, position.identity.id);
    let (high, low) = ((id >> 64) as u64, id as u64);
    hash_words([slot.into(), change as u64, at.as_nanos() as u64, owner, high, low])
}

impl PackedDecision<'_> {
    #[inline]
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
