//! Sorting a memtable's rows for its checkpoint. Slots, hashes and timestamps are numbers, so it deals the rows out by
//! their digits, and compares only those that then still tie.

use std::cmp::Ordering;

use meridian_model::{fetch_all, prefetch_beyond};

/// The counts of a digit, and a cache line for each of its values, fit the second level of cache.
const DIGIT_BITS_MAX: u32 = 11;
const PILE_BYTES: usize = 64 << 10;
const PILE_BITS_MAX: u32 = 8;
/// Fewer rows are sorted by comparing.
const DEALT_MIN: usize = 128;
/// An [`Order`] keeps a row's number in so many bits, below its key.
const ROW_BITS: u32 = 31;
/// Fewer plain numbers are sorted by comparing.
const NUMBERS_DEALT_MIN: usize = 512;

/// Sorts by `key`, which has at most so many bits. Rows with equal keys keep their order.
///
/// Dealing rows to thousands of places is quick only within the cache. So many rows are first dealt into a few piles.
#[inline(always)]
fn sort_by_digits<T: Copy, const PASSES: usize>(
    rows: &mut Vec<T>,
    spare: &mut Vec<T>,
    bits: u32,
    key: impl Fn(&T) -> u64 + Copy,
) {
    let Some(&any) = rows.first() else { return };
    spare.resize(rows.len(), any);
    let pile_bits =
        bits_in((size_of_val(&rows[..]) / PILE_BYTES) as u64).min(PILE_BITS_MAX).min(bits);
    if pile_bits < 2 {
        return sort_pile::<_, PASSES>(rows, spare, bits, key);
    }
    let (bits, mut ends) = (bits - pile_bits, [0; 1 << PILE_BITS_MAX]);
    let pile = |row: &T| (key(row) >> bits) as usize % (1 << PILE_BITS_MAX);
    rows.iter().for_each(|row| ends[pile(row)] += 1);
    deal(rows, spare, &mut ends, pile);
    std::mem::swap(rows, spare);
    ends.into_iter().fold(0, |start, end| {
        let pile = &mut rows[start as usize..end as usize];
        fetch_all(pile);
        sort_pile::<_, PASSES>(pile, &mut spare[..pile.len()], bits, key);
        end
    });
}

/// By the lowest `bits` of the key, which take at most `PASSES`.
#[inline(never)]
fn sort_pile<T: Copy, const PASSES: usize>(
    rows: &mut [T],
    spare: &mut [T],
    bits: u32,
    key: impl Fn(&T) -> u64,
) {
    if rows.len() < 2 {
        return;
    }
    let passes = bits.div_ceil(DIGIT_BITS_MAX);
    let width = bits.div_ceil(passes.max(1));
    let mask = ((1 << width) - 1) % (1 << DIGIT_BITS_MAX);
    let digit = |row: &T, pass: u32| (key(row) >> (pass * width)) as usize & mask;
    let mut counts = [[0u32; 1 << DIGIT_BITS_MAX]; PASSES];
    for row in &*rows {
        (0..passes).zip(&mut counts).for_each(|(pass, counts)| counts[digit(row, pass)] += 1);
    }
    let (mut from, mut to) = (rows, spare);
    for (pass, counts) in (0..passes).zip(&mut counts) {
        deal(from, to, &mut counts[..=mask], |row| digit(row, pass));
        (from, to) = (to, from);
    }
    if passes % 2 == 1 {
        to.copy_from_slice(from);
    }
}

/// Each digit's count becomes the end of its rows.
#[inline(always)]
fn deal<T: Copy>(from: &[T], to: &mut [T], counts: &mut [u32], digit: impl Fn(&T) -> usize) {
    counts.iter_mut().fold(0, |start, it| start + std::mem::replace(it, start));
    let has_few_piles = counts.len() <= 1 << PILE_BITS_MAX;
    for row in from {
        let place = &mut counts[digit(row)];
        to[*place as usize] = *row;
        if has_few_piles {
            prefetch_beyond(&to[*place as usize], 128);
        }
        *place += 1;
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
        match (words.len(), bits_in(all)) {
            (DEALT_MIN.., bits @ ..=DIGIT_BITS_MAX) => {
                sort_by_digits::<_, 1>(words, spare, bits, |it| it >> ROW_BITS)
            }
            (..NUMBERS_DEALT_MIN, _) => words.sort_unstable(),
            (_, bits) => sort_by_digits::<_, 3>(words, spare, bits, |it| it >> ROW_BITS),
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
    for (count, shift) in [0, 1, 127, 128, 512, 5_000, 20_000]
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
