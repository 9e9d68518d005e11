//! A memtable's postings: one array in order of arrival, with each wallet's chained newest first.
//!
//! A read of the past needs the sum of a wallet's postings above some position. For most wallets
//! that is a step or two along the chain. A hot wallet has a million, so every [`BLOCK`] of them
//! gets a summary, as does every [`BLOCK`] of summaries, and a read opens only those that straddle
//! its position. Nothing is kept sorted, so a posting that comes late costs no more than another.
//!
//! Freezing a memtable leaves the wallets' links as they are. A link counts only if it leads back
//! to a posting of the same wallet. That is exact: if this memtable has an earlier posting of the
//! wallet, the link was set by it, and if it has none, no link can pass the test.

use bytemuck::{Pod, Zeroable};
use meridian_engine::Slot;
use meridian_model::{Identity, Position};
use meridian_time::Timestamp;
use rustc_hash::FxHashMap;

use super::arena::Arena;

pub const BLOCK: usize = 32;
const PREFETCH_AHEAD: usize = 16;

/// A posting's place in some memtable.
pub type Link = u32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Posting {
    timestamp: i64,
    change: i64,
    /// Neither this posting nor any that the wallet had before it is above this.
    ceiling: i64,
    slot: Slot,
    previous: Link,
    owner: u64,
    id: [u64; 2],
}

impl Posting {
    #[inline]
    fn position(&self) -> Position {
        Position {
            timestamp: Timestamp::from_nanos(self.timestamp),
            identity: Identity { owner: self.owner, id: bytemuck::cast(self.id) },
        }
    }
}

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
pub struct Postings {
    rows: Arena<Posting>,
    hot: FxHashMap<Slot, Hot>,
    amounts: Arena<Amounts>,
}

impl Postings {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    #[inline]
    pub fn push(
        &mut self,
        slot: Slot,
        position: Position,
        change: i64,
        ceiling: Timestamp,
        previous: Link,
    ) -> Link {
        let (timestamp, ceiling) = (position.timestamp.as_nanos(), ceiling.as_nanos());
        let (owner, id) = (position.identity.owner, bytemuck::cast(position.identity.id));
        self.rows.push(Posting { timestamp, change, ceiling, slot, previous, owner, id })
    }

    /// The posting that `link` leads to, if it is the wallet's and came before `below`.
    #[inline]
    fn follow(&self, slot: Slot, link: Link, below: Link) -> Option<&Posting> {
        (link < below).then(|| &self.rows[link]).filter(|posting| posting.slot == slot)
    }

    /// Called at every [`BLOCK`]th posting of a wallet.
    pub fn summarise(&mut self, slot: Slot, last: Link) {
        let (mut link, mut below, mut summary) = (last, self.rows.len(), Summary::EMPTY);
        let mut amounts = Amounts::zeroed();
        for at in 0..BLOCK {
            // The rest of the block is in an older memtable.
            let Some(posting) = self.follow(slot, link, below) else { return };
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
        &self,
        slot: Slot,
        mut link: Link,
        floor: Timestamp,
        visitor: &mut impl Visitor,
    ) -> Option<Link> {
        let hot = self.hot.get(&slot);
        let mut below = self.rows.len();
        while let Some(posting) = self.follow(slot, link, below) {
            if posting.ceiling < floor.as_nanos() {
                return None;
            }
            if let Some(hot) =
                hot.filter(|hot| hot.blocks.last().is_some_and(|last| last.0 == link))
            {
                // From the top down, the summaries that no higher one covers run from old to new.
                let mut covered = 0;
                for (level, summaries) in hot.levels.iter().enumerate().rev() {
                    (covered..summaries.len()).for_each(|at| self.descend(hot, level, at, visitor));
                    covered = summaries.len() * BLOCK;
                }
                (below, link) = (hot.first, self.rows[hot.first].previous);
            } else {
                visitor.posting(posting.position(), posting.change);
                (below, link) = (link, posting.previous);
            }
        }
        Some(link)
    }

    fn descend(&self, hot: &Hot, level: usize, at: usize, visitor: &mut impl Visitor) {
        let Summary { oldest, newest, sum } = hot.levels[level][at];
        if !visitor.opens(Timestamp::from_nanos(oldest), Timestamp::from_nanos(newest), sum) {
            return;
        }
        if level > 0 {
            (at * BLOCK..(at + 1) * BLOCK).for_each(|at| self.descend(hot, level - 1, at, visitor));
            return;
        }
        let (mut link, amounts) = hot.blocks[at];
        if !visitor.opens_block(&self.amounts[amounts]) {
            return;
        }
        for _ in 0..BLOCK {
            let posting = &self.rows[link];
            visitor.posting(posting.position(), posting.change);
            link = posting.previous;
        }
    }

    /// Gives each wallet's postings in the order of their positions, by rising slot.
    pub fn by_wallet<E>(
        &self,
        mut take: impl FnMut(Slot, &[(Position, i64)]) -> Result<(), E>,
    ) -> Result<(), E> {
        let key = |link| u64::from(self.rows[link].slot) << 32 | u64::from(link);
        let mut order: Vec<u64> = (0..self.rows.len()).map(key).collect();
        order.sort_unstable();
        let mut ahead = order.iter().skip(PREFETCH_AHEAD);
        let mut postings = Vec::new();
        for keys in order.chunk_by(|a, b| a >> 32 == b >> 32) {
            postings.clear();
            for key in keys {
                if let Some(later) = ahead.next() {
                    let later = &self.rows[*later as Link];
                    crate::system::prefetch(&later.timestamp);
                    crate::system::prefetch(&later.id[1]);
                }
                let posting = &self.rows[*key as Link];
                postings.push((posting.position(), posting.change));
            }
            postings.sort_unstable_by_key(|(position, _)| *position);
            take((keys[0] >> 32) as Slot, &postings)?;
        }
        Ok(())
    }
}
