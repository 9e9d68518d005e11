//! Reading one wallet's postings in a memtable.
//!
//! A read of the past needs the sum of a wallet's postings above some position. For most wallets
//! that is a step or two along the chain. A hot wallet has a million, so every [`BLOCK`] of them
//! gets a summary, as does every [`FAN`] of summaries, and a read opens only those that straddle
//! its position. So a posting that comes late costs no more than another.
//!
//! But when all come late, hundreds of blocks straddle each read. So a summary gets a sorted copy
//! of its amounts once the reads below it have done as much work as sorting would.

use bytemuck::{Pod, Zeroable};
use meridian_engine::Slot;
use meridian_model::Position;
use meridian_time::Timestamp;

use super::arena::Arena;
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
    /// How many blocks below it reads have summed.
    work: u32,
    /// Its place among the [`Sorted`].
    sorted: Option<u32>,
}

impl Summary {
    const EMPTY: Self = Self { oldest: i64::MAX, newest: i64::MIN, sum: 0, work: 0, sorted: None };

    fn join(self, other: Self) -> Self {
        Self {
            oldest: self.oldest.min(other.oldest),
            newest: self.newest.max(other.newest),
            sum: self.sum.wrapping_add(other.sum),
            ..Self::EMPTY
        }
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

/// Timestamps in order, each with the sum of its change and the later ones.
struct Sorted(Vec<(i64, i64)>);

impl Sorted {
    fn new<'a>(blocks: impl Iterator<Item = &'a Amounts>) -> Self {
        let pairs = |block: &'a Amounts| block.timestamps.into_iter().zip(block.changes);
        let mut rows: Vec<_> = blocks.flat_map(pairs).collect();
        rows.sort_unstable_by_key(|(timestamp, _)| *timestamp);
        for at in (1..rows.len()).rev() {
            rows[at - 1].1 = rows[at - 1].1.wrapping_add(rows[at].1);
        }
        Self(rows)
    }

    fn sum_above(&self, at: Timestamp) -> i64 {
        let first = self.0.partition_point(|(timestamp, _)| *timestamp <= at.as_nanos());
        self.0.get(first).map_or(0, |(_, sum)| *sum)
    }
}

/// The summaries of one wallet.
struct Hot {
    /// The first posting of the first block. The chain goes on below it.
    first: Link,
    /// The last posting of each block, and the number of its [`Amounts`].
    blocks: Vec<(Link, u32)>,
    /// Level 0 has a summary for each block, and each further level one for [`FAN`] of those below.
    levels: Vec<Vec<Summary>>,
    sorted: Vec<Sorted>,
}

pub trait Visitor {
    /// Whether to be shown the postings that lie between these timestamps and sum to `sum`.
    fn opens(&mut self, oldest: Timestamp, newest: Timestamp, sum: i64) -> bool;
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
            Some(posting) if posting.ceiling >= floor.as_nanos() => {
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
            summary = summary.join(Summary {
                oldest: timestamp,
                newest: timestamp,
                sum: change,
                ..Summary::EMPTY
            });
            (amounts.timestamps[at], amounts.changes[at]) = (timestamp, change);
            (below, link) = (link, previous);
        }
        let first =
            || Hot { first: below, blocks: Vec::new(), levels: Vec::new(), sorted: Vec::new() };
        let hot = self.hot.entry(slot).or_insert_with(first);
        hot.blocks.push((last, self.amounts.push(amounts)));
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
            if posting.ceiling < floor.as_nanos() {
                return None;
            }
            if let Some(hot) =
                hot.take_if(|hot| hot.blocks.last().is_some_and(|last| last.0 == link))
            {
                // From the top down, the summaries that no higher one covers run from old to new.
                let wants_newest = visitor.wants_newest();
                for level in in_order(0..hot.levels.len(), !wants_newest) {
                    let covered = hot.levels.get(level + 1).map_or(0, |above| above.len() * FAN);
                    for at in in_order(covered..hot.levels[level].len(), wants_newest) {
                        hot.descend((postings, &self.amounts), level, at, visitor);
                    }
                }
                (below, link) = (hot.first, postings.rows[hot.first].previous);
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
        let Summary { oldest, newest, sum, work, sorted } = self.levels[level][at];
        if !visitor.opens(Timestamp::from_nanos(oldest), Timestamp::from_nanos(newest), sum) {
            return 0;
        } else if level == 0 {
            return self.open_block((postings, amounts), at, visitor);
        } else if let Some(sorted) = sorted
            && visitor.takes_sum(|at| self.sorted[sorted as usize].sum_above(at))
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
            let blocks = self.blocks[at * blocks..][..blocks].iter();
            self.sorted.push(Sorted::new(blocks.map(|block| &amounts[block.1])));
        }
        more
    }

    fn open_block(
        &self,
        (postings, amounts): (&Postings, &Arena<Amounts>),
        at: usize,
        visitor: &mut impl Visitor,
    ) -> u32 {
        let (mut link, number) = self.blocks[at];
        if visitor.takes_sum(|at| amounts[number].sum_above(at)) {
            return 1;
        }
        for _ in 0..BLOCK {
            let posting = &postings.rows[link];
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
        fn opens(&mut self, _: Timestamp, _: Timestamp, sum: i64) -> bool {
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
