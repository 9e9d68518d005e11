//! The sums of debits in a book's runs.

/// A row of a base's totals of debits.
pub fn total_row(slot: u64, debits: u128) -> [u64; 3] {
    [slot, (debits >> 64) as u64, debits as u64]
}

pub fn total_of(&[_, high, low]: &[u64; 3]) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}
