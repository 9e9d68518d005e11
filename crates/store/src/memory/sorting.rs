//! Sorting a memtable's rows for its checkpoint. Slots, hashes and timestamps are numbers, so it deals the rows out by
//! their digits, and compares only those that then still tie.

use std::cmp::Ordering;

/// The counts of a digit, and a cache line for each of its values, fit the second level of cache.
const DIGIT_BITS_MAX: u32 = 11;
/// Fewer rows are sorted by comparing.
const DEALT_MIN: usize = 128;
/// An [`Order`] keeps a row's number in so many bits, below its key.
const ROW_BITS: u32 = 31;
/// Fewer plain numbers are sorted by comparing.
const NUMBERS_DEALT_MIN: usize = 512;

/// Sorts by `key`, which has at most so many bits, in `PASSES` or fewer. Rows with equal keys keep their order.
#[inline(always)]
fn sort_by_digits<T: Copy, const PASSES: usize>(
    rows: &mut Vec<T>,
    spare: &mut Vec<T>,
    bits: u32,
    key: impl Fn(&T) -> u64,
) {
    let Some(&any) = rows.first() else { return };
    let passes = bits.div_ceil(DIGIT_BITS_MAX);
    let width = bits.div_ceil(passes.max(1));
    let mask = ((1 << width) - 1) % (1 << DIGIT_BITS_MAX);
    let mut counts = [[0u32; 1 << DIGIT_BITS_MAX]; PASSES];
    for key in rows.iter().map(&key) {
        for (pass, counts) in (0..passes).zip(&mut counts) {
            counts[(key >> (pass * width)) as usize & mask] += 1;
        }
    }
    spare.resize(rows.len(), any);
    for (pass, places) in (0..passes).zip(&mut counts) {
        places[..=mask].iter_mut().fold(0, |start, it| start + std::mem::replace(it, start));
        let out = &mut spare[..];
        for row in &*rows {
            let place = &mut places[(key(row) >> (pass * width)) as usize & mask];
            out[*place as usize] = *row;
            *place += 1;
        }
        std::mem::swap(rows, spare);
    }
}

/// The numbers of some rows, in the order of their keys. Each shares one word with the top of its key, which halves
/// what a pass has to move. It keeps its memory for the next.
#[derive(Default)]
pub struct Order {
    pub words: Vec<u64>,
    spare: Vec<u64>,
}

impl Order {
    #[inline(always)]
    pub fn row(word: u64) -> u32 {
        word as u32 % (1 << ROW_BITS)
    }

    /// Only after [`Self::sort_small`].
    #[inline(always)]
    pub fn key(word: u64) -> u32 {
        (word >> ROW_BITS) as u32
    }

    /// The words must be the rows' keys, and have at most 33 bits. Rows with equal keys keep their order.
    #[inline(never)]
    pub fn sort_small(&mut self) {
        let Self { words, spare } = self;
        assert!(words.len() <= 1 << ROW_BITS, "a memtable has under 2^31 rows");
        let mut all = 0;
        for (word, row) in words.iter_mut().zip(0..) {
            all |= *word;
            *word = *word << ROW_BITS | row;
        }
        match words.len() {
            ..NUMBERS_DEALT_MIN => words.sort_unstable(),
            _ => sort_by_digits::<_, 3>(words, spare, bits_in(all), |it| it >> ROW_BITS),
        }
    }

    /// The words must be the rows' keys. `finely` compares any two rows, and agrees with their keys.
    pub fn sort(&mut self, finely: impl Fn(u32, u32) -> Ordering) {
        let (low, high) = range_of(self.words.iter().copied());
        let dropped = bits_in(high.wrapping_sub(low)).saturating_sub(u64::BITS - ROW_BITS);
        self.words.iter_mut().for_each(|it| *it = (*it - low) >> dropped);
        self.sort_small();
        let is_tie = |a: &u64, b: &u64| (a ^ b) >> ROW_BITS == 0;
        let mut rest = &mut self.words[..];
        while let Some(at) = rest.windows(2).position(|it| is_tie(&it[0], &it[1])) {
            let end = at + rest[at..].iter().take_while(|it| is_tie(it, &rest[at])).count();
            rest[at..end].sort_unstable_by(|&a, &b| finely(Self::row(a), Self::row(b)));
            rest = &mut rest[end..];
        }
    }
}

fn bits_in(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

#[inline(always)]
fn range_of(keys: impl Iterator<Item = u64>) -> (u64, u64) {
    keys.fold((u64::MAX, 0), |(low, high), key| (low.min(key), high.max(key)))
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
    let (low, high) = range_of(rows.iter().map(roughly));
    let range_bits = bits_in(high - low);
    let bits = range_bits.min(2 * (rows.len().ilog2() + 1).min(DIGIT_BITS_MAX));
    let digits = |row: &T| (roughly(row) - low) >> (range_bits - bits);
    sort_by_digits::<_, 2>(rows, &mut vec![], bits, digits);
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
    for (count, shift) in [0, 1, 127, 128, 512, 5_000]
        .into_iter()
        .flat_map(|it| (0..=64).map(move |shift| (it, shift)))
    {
        let clumped = |n| meridian_model::scatter(n % 70).unbounded_shr(shift).wrapping_add(n % 9);
        let mut rows = Vec::from_iter((0..count).map(|n| (clumped(n), meridian_model::scatter(n))));
        let mut expected = rows.clone();
        expected.sort_unstable();
        let mut order = Order { words: rows.iter().map(|it| it.0).collect(), spare: vec![7] };
        order.sort(|a, b| rows[a as usize].cmp(&rows[b as usize]));
        assert!(order.words.iter().map(|&it| &rows[Order::row(it) as usize]).eq(&expected));
        sort(&mut rows, |it| it.0, |a, b| a.1.cmp(&b.1));
        assert_eq!(rows, expected);
    }
}
