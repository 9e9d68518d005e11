//! Sorting a memtable's rows for its checkpoint. Slots, hashes and timestamps are numbers, so it deals the rows out by
//! their digits, and compares only those that then still tie.

use std::cmp::Ordering;

/// The counts of a digit, and a cache line for each of its values, fit the second level of cache.
const DIGIT_BITS_MAX: u32 = 11;
/// Fewer rows are sorted by comparing.
const DEALT_MIN: usize = 128;

/// Sorts by `key`, which has at most so many bits. Rows with equal keys keep their order.
#[inline(always)]
pub fn sort_by_digits<T: Copy>(rows: &mut Vec<T>, bits: u32, key: impl Fn(&T) -> u64) {
    let passes = bits.div_ceil(DIGIT_BITS_MAX);
    let (width, mut dealt) = (bits.div_ceil(passes.max(1)), rows.clone());
    for shift in (0..passes).map(|pass| pass * width) {
        let mut places = [0u32; 1 << DIGIT_BITS_MAX];
        let mask = ((1 << width) - 1) % places.len();
        let digit = |row: &T| (key(row) >> shift) as usize & mask;
        rows.iter().for_each(|row| places[digit(row)] += 1);
        places[..=mask].iter_mut().fold(0, |start, it| start + std::mem::replace(it, start));
        let out = &mut dealt[..];
        for row in &*rows {
            let place = &mut places[digit(row)];
            out[*place as usize] = *row;
            *place += 1;
        }
        std::mem::swap(rows, &mut dealt);
    }
}

/// Sorts by a number, and what ties there by `finely`.
#[inline(always)]
pub fn sort<T: Copy>(
    rows: &mut Vec<T>,
    roughly: impl Fn(&T) -> u64 + Copy,
    finely: impl Fn(&T, &T) -> Ordering + Copy,
) {
    let order = |a: &T, b: &T| roughly(a).cmp(&roughly(b)).then_with(|| finely(a, b));
    if rows.len() < DEALT_MIN {
        return rows.sort_unstable_by(order);
    }
    let widen = |(low, high): (u64, u64), key: u64| (low.min(key), high.max(key));
    let (low, high) = rows.iter().map(roughly).fold((u64::MAX, 0), widen);
    let range_bits = u64::BITS - (high - low).leading_zeros();
    let bits = range_bits.min(2 * (rows.len().ilog2() + 1).min(DIGIT_BITS_MAX));
    let digits = |row: &T| (roughly(row) - low) >> (range_bits - bits);
    sort_by_digits(rows, bits, digits);
    let mut rest = &mut rows[..];
    while let Some(at) = rest.windows(2).position(|it| order(&it[0], &it[1]).is_gt()) {
        let tied = digits(&rest[at]);
        let start = rest[..at].iter().rposition(|it| digits(it) != tied).map_or(0, |it| it + 1);
        let end = at + rest[at..].iter().take_while(|it| digits(it) == tied).count();
        rest[start..end].sort_unstable_by(order);
        rest = &mut rest[end..];
    }
}

#[test]
fn numbers_of_every_spread_are_sorted() {
    for (count, shift) in
        [0, 1, 127, 128, 5_000].into_iter().flat_map(|it| (0..=64).map(move |shift| (it, shift)))
    {
        let clumped = |n| meridian_model::scatter(n % 70).unbounded_shr(shift).wrapping_add(n % 9);
        let mut rows = Vec::from_iter((0..count).map(|n| (clumped(n), meridian_model::scatter(n))));
        let mut expected = rows.clone();
        expected.sort_unstable();
        sort(&mut rows, |it| it.0, |a, b| a.1.cmp(&b.1));
        assert_eq!(rows, expected);
    }
}
