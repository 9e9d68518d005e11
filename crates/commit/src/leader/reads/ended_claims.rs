//! The wallets on which claims have lately ended, as a filter that errs towards yes.

use meridian_protocol::ports::Slot;

/// A few dozen claims end between two looks.
const WORDS: usize = 16;

#[derive(Default)]
pub struct EndedClaims {
    bits: [u64; WORDS],
    is_any: bool,
}

impl EndedClaims {
    pub const ALL: Self = Self { bits: [u64::MAX; WORDS], is_any: true };

    #[inline(always)]
    pub fn add(&mut self, slot: Slot) {
        self.bits[slot as usize / 64 % WORDS] |= 1 << (slot % 64);
        self.is_any = true;
    }

    #[inline(always)]
    pub fn may_have(&self, slot: Slot) -> bool {
        self.bits[slot as usize / 64 % WORDS] >> (slot % 64) & 1 == 1
    }

    pub fn is_empty(&self) -> bool {
        !self.is_any
    }
}
