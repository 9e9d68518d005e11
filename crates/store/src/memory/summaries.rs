//! Reading one wallet's postings in a memtable.
//!
//! A read of the past needs the sum of a wallet's postings above some position. For most wallets
//! that is a step or two along the chain. A hot wallet has a million, so every [`BLOCK`] of them
//! gets a summary, as does every [`BLOCK`] of summaries, and a read opens only those that straddle
//! its position. Nothing is kept sorted, so a posting that comes late costs no more than another.

use bytemuck::{Pod, Zeroable};
use meridian_engine::Slot;
use meridian_model::Position;
use meridian_time::Timestamp;
use rustc_hash::FxHashMap;

use super::arena::Arena;
use super::postings::{BLOCK, Link, Posting, Postings};

/// A read that ends within this many postings does without summaries.
const SHORT_STEPS: usize = BLOCK;
/// Each step along a chain is a cache miss, and so many chains can wait for memory together.
const CHAINS_AT_ONCE: usize = 16;

#[derive(Clone, Copy)]
struct Summary {
    oldest: i64,
    newest: i64,
    sum: i64,
}

impl Summary {
    const EMPTY: Self = Self { oldest: i64::MAX, newest: i64::MIN, sum: 0 };

    fn join(self, other: Self) -> Self {
        Self {
            oldest: self.oldest.min(other.oldest),
            newest: self.newest.max(other.newest),
            sum: self.sum.wrapping_add(other.sum),
        }
    }
}

/// A second copy of a block's amounts, side by side. Under overload postings come seconds late and
/// thousands of blocks straddle a read, which is too many chains to follow.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Amounts {
    timestamps: [i64; BLOCK],
    changes: [i64; BLOCK],
}

impl Amounts {
    #[inline]
    pub fn sum_above(&self, at: Timestamp) -> i64 {
        let above =
            |(timestamp, change): (&i64, &i64)| change & -i64::from(*timestamp > at.as_nanos());
        self.timestamps.iter().zip(&self.changes).map(above).fold(0, i64::wrapping_add)
    }
}

/// The summaries of one wallet.
struct Hot {
    /// The first posting of the first block. The chain goes on below it.
    first: Link,
    /// The last posting of each block, and the number of its [`Amounts`].
    blocks: Vec<(Link, u32)>,
    /// Level 0 has a summary for each block, and each further level one for [`BLOCK`] of those below.
    levels: Vec<Vec<Summary>>,
}

pub trait Visitor {
    /// Whether to be shown the postings that lie between these timestamps and sum to `sum`.
    fn opens(&mut self, oldest: Timestamp, newest: Timestamp, sum: i64) -> bool;
    /// The same for a block that was opened, knowing its amounts.
    fn opens_block(&mut self, _amounts: &Amounts) -> bool {
        true
    }
    fn posting(&mut self, position: Position, change: i64);
}

#[derive(Default)]
pub struct Summaries {
    hot: FxHashMap<Slot, Hot>,
    amounts: Arena<Amounts>,
    /// How many of the memtable's blocks have been taken in.
    blocks: usize,
}

#[inline]
fn is_short(postings: &Postings, slot: Slot, mut link: Link, floor: Timestamp) -> bool {
    let mut below = postings.len();
    for _ in 0..SHORT_STEPS {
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
                crate::system::prefetch(&posting.timestamp);
                Some((slot, posting.previous, link))
            });
        }
    }
}

impl Summaries {
    fn catch_up(&mut self, postings: &Postings) {
        for ends in postings.block_ends[self.blocks..].chunks(CHAINS_AT_ONCE) {
            if ends.len() > 1 {
                fetch_blocks(postings, ends);
            }
            ends.iter().for_each(|&end| self.summarise(postings, end));
        }
        self.blocks = postings.block_ends.len();
    }

    fn summarise(&mut self, postings: &Postings, last: Link) {
        let slot = postings.rows[last].slot;
        let (mut link, mut below, mut summary) = (last, postings.rows.len(), Summary::EMPTY);
        let mut amounts = Amounts::zeroed();
        for at in 0..BLOCK {
            // The rest of the block is in an older memtable.
            let Some(posting) = postings.follow(slot, link, below) else { return };
            let Posting { timestamp, change, previous, .. } = *posting;
            summary = summary.join(Summary { oldest: timestamp, newest: timestamp, sum: change });
            (amounts.timestamps[at], amounts.changes[at]) = (timestamp, change);
            (below, link) = (link, previous);
        }
        let first = || Hot { first: below, blocks: Vec::new(), levels: Vec::new() };
        let hot = self.hot.entry(slot).or_insert_with(first);
        hot.blocks.push((last, self.amounts.push(amounts)));
        for level in &mut hot.levels {
            level.push(summary);
            if level.len() % BLOCK != 0 {
                return;
            }
            summary =
                level[level.len() - BLOCK..].iter().copied().fold(Summary::EMPTY, Summary::join);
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
        if !is_short(postings, slot, link, floor) {
            self.catch_up(postings);
            hot = self.hot.get(&slot);
        }
        let mut below = postings.rows.len();
        while let Some(posting) = postings.follow(slot, link, below) {
            if posting.ceiling < floor.as_nanos() {
                return None;
            }
            if let Some(hot) =
                hot.filter(|hot| hot.blocks.last().is_some_and(|last| last.0 == link))
            {
                // From the top down, the summaries that no higher one covers run from old to new.
                let mut covered = 0;
                for (level, summaries) in hot.levels.iter().enumerate().rev() {
                    (covered..summaries.len())
                        .for_each(|at| self.descend(postings, hot, level, at, visitor));
                    covered = summaries.len() * BLOCK;
                }
                (below, link) = (hot.first, postings.rows[hot.first].previous);
            } else {
                visitor.posting(posting.position(), posting.change);
                (below, link) = (link, posting.previous);
            }
        }
        Some(link)
    }

    fn descend(
        &self,
        postings: &Postings,
        hot: &Hot,
        level: usize,
        at: usize,
        visitor: &mut impl Visitor,
    ) {
        let Summary { oldest, newest, sum } = hot.levels[level][at];
        if !visitor.opens(Timestamp::from_nanos(oldest), Timestamp::from_nanos(newest), sum) {
            return;
        }
        if level > 0 {
            (at * BLOCK..(at + 1) * BLOCK)
                .for_each(|at| self.descend(postings, hot, level - 1, at, visitor));
            return;
        }
        let (mut link, amounts) = hot.blocks[at];
        if !visitor.opens_block(&self.amounts[amounts]) {
            return;
        }
        for _ in 0..BLOCK {
            let posting = &postings.rows[link];
            visitor.posting(posting.position(), posting.change);
            link = posting.previous;
        }
    }
}
