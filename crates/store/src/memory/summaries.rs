//! Reading one wallet's postings in a memtable.
//!
//! A read of the past needs the sum of a wallet's postings above some position. For most wallets
//! that is a step or two along the chain. A hot wallet has a million, so every [`BLOCK`] of them
//! gets a summary, as does every [`FAN`] of summaries, and a read opens only those that straddle
//! its position. So a posting that comes late costs no more than another.
//!
//! But when all come late, hundreds of blocks straddle each read. So a summary gets a sorted copy
//! of its amounts once the reads below it have done as much work as sorting would.

use bytemuck::{Pod, Zeroable, bytes_of};
use meridian_engine::{Slot, debit_of};
use meridian_model::Position;
use meridian_time::Timestamp;

use super::arena::Arena;
use super::parity::parity;
use super::postings::{BLOCK, Link, Posting, Postings};

const FAN: usize = 8;
/// Sorting any more than a summary of this level covers would be felt in a lane's turn.
const SORTED_LEVEL_MAX: usize = 2;
/// Sorting a block costs about as much as summing it so many times.
const SORTING_COST: u32 = 24;
/// A read that ends within this many postings does without summaries.
const SHORT_STEPS: usize = BLOCK;
/// Summaries are made when a read first needs them, and a whole memtable's take many milliseconds. So when
/// more blocks than this wait, a read summarises only some, if it can walk its own chain in so many steps.
const BACKLOG_BLOCKS: usize = 256;
const WALK_STEPS: usize = 1_024;
/// Each step along a chain is a cache miss, and so many chains can wait for memory together.
const CHAINS_AT_ONCE: usize = 16;

#[derive(Clone, Copy)]
struct Summary {
    oldest: i64,
    newest: i64,
    sum: i64,
    debits: u128,
    /// The XOR of those four and `sorted`.
    parity: i64,
    /// How many blocks below it reads have summed.
    work: u32,
    /// Its place among the [`Sorted`].
    sorted: Option<u32>,
}

impl Summary {
    const EMPTY: Self = Self::new(i64::MAX, i64::MIN, 0, 0);

    const fn new(oldest: i64, newest: i64, sum: i64, debits: u128) -> Self {
        let parity = oldest ^ newest ^ sum ^ (debits ^ debits >> 64) as i64;
        Self { oldest, newest, sum, debits, parity, work: 0, sorted: None }
    }

    fn flipped_bits(self) -> i64 {
        Self::new(self.oldest, self.newest, self.sum, self.debits).parity
            ^ self.sorted_word()
            ^ self.parity
    }

    fn sorted_word(self) -> i64 {
        self.sorted.map_or(0, |place| !i64::from(place))
    }

    /// It fails its parity if either part does.
    fn join(self, other: Self) -> Self {
        let (oldest, newest) = (self.oldest.min(other.oldest), self.newest.max(other.newest));
        let (sum, debits) =
            (self.sum.wrapping_add(other.sum), self.debits.wrapping_add(other.debits));
        let both = Self::new(oldest, newest, sum, debits);
        Self { parity: both.parity ^ (self.flipped_bits() | other.flipped_bits()), ..both }
    }
}

/// A second copy of a block's amounts, side by side. A chain is too slow to follow at every read.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Amounts {
    timestamps: [i64; BLOCK],
    changes: [i64; BLOCK],
}

impl Amounts {
    #[inline]
    fn sum_above(&self, at: Timestamp) -> i64 {
        let above =
            |(timestamp, change): (&i64, &i64)| change & -i64::from(*timestamp > at.as_nanos());
        self.timestamps.iter().zip(&self.changes).map(above).fold(0, i64::wrapping_add)
    }
}

/// Where to find [`BLOCK`] postings of one wallet.
#[derive(Clone, Copy)]
struct Block {
    last: Link,
    /// The number of its [`Amounts`].
    amounts: u32,
    /// The XOR of those two.
    parity: u32,
    amounts_parity: u8,
}

impl Block {
    #[inline]
    fn intact_amounts<'a>(
        self,
        (postings, all): (&Postings, &'a Arena<Amounts>),
    ) -> Option<&'a Amounts> {
        let amounts = postings
            .flips
            .passes(self.last ^ self.amounts == self.parity)
            .then(|| &all[self.amounts]);
        amounts.filter(|&it| postings.flips.passes(parity(bytes_of(it)) == self.amounts_parity))
    }
}

/// Timestamps in order, each with the sum of its change and the later ones, and the XOR of the two.
struct Sorted(Vec<[i64; 3]>);

impl Sorted {
    fn new<'a>(blocks: impl Iterator<Item = &'a Amounts>) -> Self {
        let pairs = |block: &'a Amounts| block.timestamps.into_iter().zip(block.changes);
        let mut rows: Vec<_> = blocks.flat_map(pairs).collect();
        rows.sort_unstable_by_key(|(timestamp, _)| *timestamp);
        for at in (1..rows.len()).rev() {
            rows[at - 1].1 = rows[at - 1].1.wrapping_add(rows[at].1);
        }
        Self(rows.into_iter().map(|(at, sum)| [at, sum, at ^ sum]).collect())
    }

    /// The search is right if the rows on both sides of its end are.
    fn sum_above(&self, postings: &Postings, at: Timestamp) -> i64 {
        let (below, above) = self.0.split_at(self.0.partition_point(|row| row[0] <= at.as_nanos()));
        let mut ends = below.last().into_iter().chain(above.first());
        postings.flips.passes(ends.all(|&[at, sum, parity]| at ^ sum == parity));
        above.first().map_or(0, |row| row[1])
    }
}

/// The summaries of one wallet.
struct Hot {
    /// The first posting of the first block, twice. The chain goes on below it.
    first: [Link; 2],
    blocks: Vec<Block>,
    /// Level 0 has a summary for each block, and each further level one for [`FAN`] of those below.
    levels: Vec<Vec<Summary>>,
    sorted: Vec<Sorted>,
}

/// Some of a wallet's postings, which lie between two timestamps.
#[derive(Clone, Copy)]
pub struct Stretch {
    pub oldest: Timestamp,
    pub newest: Timestamp,
    pub sum: i64,
    pub debits: u128,
}

pub trait Visitor {
    /// Whether to be shown its postings.
    fn opens(&mut self, stretch: Stretch) -> bool;
    /// Whether it makes do with the sum of some opened postings above a timestamp of its choice.
    fn takes_sum(&mut self, _sum_above: impl FnOnce(Timestamp) -> i64) -> bool {
        false
    }
    /// Whether it opens less if it is shown the newest summaries first.
    fn wants_newest(&self) -> bool {
        false
    }
    fn posting(&mut self, position: Position, change: i64);
}

#[inline]
fn in_order(range: std::ops::Range<usize>, is_reversed: bool) -> impl Iterator<Item = usize> {
    range.clone().map(move |at| if is_reversed { range.start + range.end - 1 - at } else { at })
}

#[derive(Default)]
pub struct Summaries {
    /// Seeded at random, because clients choose which wallets are hot.
    hot: foldhash::HashMap<Slot, Hot>,
    amounts: Arena<Amounts>,
    /// How many of the memtable's blocks have been taken in.
    blocks: usize,
}

#[inline]
fn is_short(
    postings: &Postings,
    slot: Slot,
    mut link: Link,
    floor: Timestamp,
    steps: usize,
) -> bool {
    let mut below = postings.len();
    for _ in 0..steps {
        match postings.follow(slot, link, below) {
            Some(posting) if posting.ceiling() >= floor => {
                (below, link) = (link, posting.previous);
            }
            _ => return true,
        }
    }
    false
}

/// Brings into the cache the blocks that end at these postings.
fn fetch_blocks(postings: &Postings, ends: &[Link]) {
    let mut chains = [None; CHAINS_AT_ONCE];
    for (chain, &end) in chains.iter_mut().zip(ends) {
        *chain = Some((postings.rows[end].slot, end, postings.len()));
    }
    for _ in 0..BLOCK {
        for chain in &mut chains[..ends.len()] {
            *chain = chain.and_then(|(slot, link, below)| {
                let posting = postings.follow(slot, link, below)?;
                meridian_model::prefetch(&posting.timestamp);
                Some((slot, posting.previous, link))
            });
        }
    }
}

impl Summaries {
    /// How many it has taken in.
    pub fn postings(&self) -> usize {
        self.blocks * BLOCK
    }

    fn take_in(&mut self, postings: &Postings, blocks: usize) {
        for ends in postings.block_ends[self.blocks..][..blocks].chunks(CHAINS_AT_ONCE) {
            if ends.len() > 1 {
                fetch_blocks(postings, ends);
            }
            ends.iter().for_each(|&end| self.summarise(postings, end));
        }
        self.blocks += blocks;
    }

    fn summarise(&mut self, postings: &Postings, last: Link) {
        let slot = postings.rows[last].slot;
        let (mut link, mut below, mut summary) = (last, postings.rows.len(), Summary::EMPTY);
        let mut amounts = Amounts::zeroed();
        for at in 0..BLOCK {
            // The rest of the block is in an older memtable.
            let Some(posting) = postings.follow(slot, link, below) else { return };
            let Posting { timestamp, change, previous, .. } = *posting;
            summary = summary.join(Summary::new(timestamp, timestamp, change, debit_of(change)));
            (amounts.timestamps[at], amounts.changes[at]) = (timestamp, change);
            (below, link) = (link, previous);
        }
        let first = || Hot {
            first: [below; 2],
            blocks: Vec::new(),
            levels: Vec::new(),
            sorted: Vec::new(),
        };
        let hot = self.hot.entry(slot).or_insert_with(first);
        let (amounts_parity, amounts) = (parity(bytes_of(&amounts)), self.amounts.push(amounts));
        hot.blocks.push(Block { last, amounts, parity: last ^ amounts, amounts_parity });
        for level in &mut hot.levels {
            level.push(summary);
            if level.len() % FAN != 0 {
                return;
            }
            summary =
                level[level.len() - FAN..].iter().copied().fold(Summary::EMPTY, Summary::join);
        }
        hot.levels.push(vec![summary]);
    }

    /// Shows at least the wallet's postings at or above `floor`, in no order, starting at `link`.
    /// Returns the link to follow in the next older memtable, or `None` if all that is older, there
    /// or in the archive, is below `floor`.
    pub fn visit(
        &mut self,
        postings: &Postings,
        slot: Slot,
        mut link: Link,
        floor: Timestamp,
        visitor: &mut impl Visitor,
    ) -> Option<Link> {
        let mut hot = None;
        if !is_short(postings, slot, link, floor, SHORT_STEPS) {
            let backlog = postings.block_ends.len() - self.blocks;
            let can_walk =
                backlog > BACKLOG_BLOCKS && is_short(postings, slot, link, floor, WALK_STEPS);
            self.take_in(postings, if can_walk { BACKLOG_BLOCKS / 4 } else { backlog });
            hot = self.hot.get_mut(&slot);
        }
        let mut below = postings.rows.len();
        while let Some(posting) = postings.follow(slot, link, below) {
            if posting.ceiling() < floor {
                return None;
            }
            if let Some(hot) =
                hot.take_if(|hot| hot.blocks.last().is_some_and(|it| it.last == link))
            {
                // From the top down, the summaries that no higher one covers run from old to new.
                let wants_newest = visitor.wants_newest();
                for level in in_order(0..hot.levels.len(), !wants_newest) {
                    let covered = hot.levels.get(level + 1).map_or(0, |above| above.len() * FAN);
                    for at in in_order(covered..hot.levels[level].len(), wants_newest) {
                        hot.descend((postings, &self.amounts), level, at, visitor);
                    }
                }
                below =
                    postings.flips.passes(hot.first[0] == hot.first[1]).then_some(hot.first[0])?;
                link = postings.intact(below)?.previous;
            } else {
                visitor.posting(posting.position(), posting.change);
                (below, link) = (link, posting.previous);
            }
        }
        Some(link)
    }
}

impl Hot {
    /// Returns how many blocks it summed.
    fn descend(
        &mut self,
        (postings, amounts): (&Postings, &Arena<Amounts>),
        level: usize,
        at: usize,
        visitor: &mut impl Visitor,
    ) -> u32 {
        let summary @ Summary { oldest, newest, sum, debits, work, sorted, .. } =
            self.levels[level][at];
        let [oldest, newest] = [oldest, newest].map(Timestamp::from_nanos);
        if !postings.flips.passes(summary.flipped_bits() == 0)
            || !visitor.opens(Stretch { oldest, newest, sum, debits })
        {
            return 0;
        } else if level == 0 {
            return self.open_block((postings, amounts), at, visitor);
        } else if let Some(sorted) = sorted
            && visitor.takes_sum(|at| self.sorted[sorted as usize].sum_above(postings, at))
        {
            return 1;
        }
        let order = in_order(at * FAN..(at + 1) * FAN, visitor.wants_newest());
        let below = |at| self.descend((postings, amounts), level - 1, at, visitor);
        let more = order.map(below).sum();
        let (summary, blocks) = (&mut self.levels[level][at], FAN.pow(level as u32));
        summary.work = work.saturating_add(more);
        if level <= SORTED_LEVEL_MAX
            && sorted.is_none()
            && summary.work > SORTING_COST * blocks as u32
        {
            summary.sorted = Some(self.sorted.len() as u32);
            summary.parity ^= summary.sorted_word();
            let blocks = self.blocks[at * blocks..][..blocks].iter();
            self.sorted
                .push(Sorted::new(blocks.filter_map(|it| it.intact_amounts((postings, amounts)))));
        }
        more
    }

    fn open_block(
        &self,
        (postings, amounts): (&Postings, &Arena<Amounts>),
        at: usize,
        visitor: &mut impl Visitor,
    ) -> u32 {
        let Some(amounts) = self.blocks[at].intact_amounts((postings, amounts)) else { return 0 };
        let mut link = self.blocks[at].last;
        if visitor.takes_sum(|at| amounts.sum_above(at)) {
            return 1;
        }
        for _ in 0..BLOCK {
            let Some(posting) = postings.intact(link) else { break };
            visitor.posting(posting.position(), posting.change);
            link = posting.previous;
        }
        0
    }
}

#[test]
fn the_first_read_of_a_large_memtable_summarises_only_part_of_it_and_is_right() {
    struct Sum(i64);
    impl Visitor for Sum {
        fn opens(&mut self, Stretch { sum, .. }: Stretch) -> bool {
            self.0 += sum;
            false
        }
        fn posting(&mut self, _: Position, change: i64) {
            self.0 += change;
        }
    }
    const EACH: i64 = 10 * BLOCK as i64;
    let (mut postings, mut lasts) = (Postings::default(), [Link::MAX; 200]);
    for change in 1..=EACH {
        let at = Timestamp::from_nanos(change);
        for (slot, last) in (0..).zip(&mut lasts) {
            *last = postings.push(slot, Position::end_of(at), change, at, *last);
            postings.block_ends.extend((change % BLOCK as i64 == 0).then_some(*last));
        }
    }
    let mut summaries = Summaries::default();
    for (slot, last) in (0..).zip(lasts) {
        let (before, mut sum) = (summaries.blocks, Sum(0));
        summaries.visit(&postings, slot, last, Timestamp::ZERO, &mut sum);
        assert_eq!(sum.0, EACH * (EACH + 1) / 2);
        assert!(summaries.blocks - before <= BACKLOG_BLOCKS);
    }
    assert_eq!(summaries.blocks, postings.block_ends.len());
}

#[test]
fn a_flipped_bit_in_a_hot_wallets_summaries_is_met_at_the_next_read() {
    const AT: Timestamp = Timestamp::from_nanos(1);
    struct Above(i64);
    impl Visitor for Above {
        fn opens(&mut self, _: Stretch) -> bool {
            true
        }
        fn takes_sum(&mut self, sum_above: impl FnOnce(Timestamp) -> i64) -> bool {
            self.0 += sum_above(AT);
            true
        }
        fn posting(&mut self, _: Position, _: i64) {
            unreachable!("all are in blocks")
        }
    }
    let flip_after = |reads: u32, flip: fn(&mut Hot, &mut Amounts)| {
        let (mut postings, mut summaries, mut last) =
            (Postings::default(), Summaries::default(), Link::MAX);
        for count in 1..=FAN * BLOCK {
            let at = Timestamp::from_nanos(1 + count as i64 % 2);
            last = postings.push(0, Position::end_of(at), 2, Timestamp::from_nanos(2), last);
            postings.block_ends.extend((count % BLOCK == 0).then_some(last));
        }
        let read = |summaries: &mut Summaries| {
            let mut above = Above(0);
            summaries.visit(&postings, 0, last, Timestamp::ZERO, &mut above);
            postings.flips.check().ok().map(|()| above.0 as usize)
        };
        (0..reads).for_each(|_| assert_eq!(read(&mut summaries), Some(FAN * BLOCK)));
        flip(summaries.hot.get_mut(&0).unwrap(), &mut summaries.amounts[0]);
        assert_eq!(read(&mut summaries), None);
    };
    flip_after(1, |hot, _| hot.levels[1][0].sum ^= 4);
    flip_after(1, |hot, _| hot.levels[1][0].debits ^= 1 << 70);
    flip_after(1, |hot, _| hot.blocks[3].amounts ^= 1 << 20);
    flip_after(1, |hot, _| hot.first[0] ^= 1 << 20);
    flip_after(1, |_, amounts| amounts.changes[1] ^= 4);
    flip_after(2 * SORTING_COST, |hot, _| hot.sorted[0].0[FAN * BLOCK / 2][1] ^= 4);
}
