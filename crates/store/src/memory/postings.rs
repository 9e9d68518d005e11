//! A memtable's postings: one array in order of arrival, with each wallet's chained newest first.
//!
//! Freezing a memtable leaves the wallets' links as they are. A link counts only if it leads back
//! to a posting of the same wallet. That is exact: if this memtable has an earlier posting of the
//! wallet, the link was set by it, and if it has none, no link can pass the test.

use bytemuck::{Pod, Zeroable, bytes_of};
use meridian_engine::Slot;
use meridian_model::{Identity, Position, prefetch_beyond};
use meridian_time::Timestamp;

use super::arena::{Arena, READ_AHEAD_BYTES};
use super::parity::{Flips, parity, parity_of_word};
use super::sorting::Order;

pub const BLOCK: usize = 32;

/// A posting's place in some memtable.
pub type Link = u32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Posting {
    pub timestamp: i64,
    pub change: i64,
    /// Its lowest byte is the row's parity.
    ceiling: i64,
    pub slot: Slot,
    pub previous: Link,
    owner: u64,
    id: [u64; 2],
    /// A checkpoint and a read take the rows in no order, so each has one cache line.
    padding: u64,
}

impl Posting {
    /// Neither this posting nor any that the wallet had before it is above this.
    #[inline]
    pub fn ceiling(&self) -> Timestamp {
        Timestamp::from_nanos(self.ceiling | i64::from(u8::MAX))
    }

    #[inline]
    pub fn position(&self) -> Position {
        Position {
            timestamp: Timestamp::from_nanos(self.timestamp),
            identity: Identity { owner: self.owner, id: bytemuck::cast(self.id) },
        }
    }
}

#[derive(Default)]
pub struct Postings {
    pub(super) rows: Arena<Posting>,
    /// Every [`BLOCK`]th posting of each wallet.
    pub(super) block_ends: Vec<Link>,
    /// The latest that went to the wallet which owns its transfer, if any has.
    pub latest_own: Link,
    /// The lowest timestamp as a distance below the highest there is. It is kept twice and the greater counts,
    /// so one flipped bit cannot hide a posting.
    depth: [u64; 2],
    /// Their summaries' too.
    pub flips: Flips,
}

impl Postings {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    /// None is below this.
    #[inline]
    pub fn oldest(&self) -> Timestamp {
        let depth = self.depth[0].max(self.depth[1]);
        Timestamp::from_nanos(i64::MAX.wrapping_sub_unsigned(depth))
    }

    #[inline(always)]
    pub fn push(
        &mut self,
        slot: Slot,
        position: Position,
        change: i64,
        ceiling: Timestamp,
        previous: Link,
    ) -> Link {
        let (timestamp, ceiling) = (position.timestamp.as_nanos(), ceiling.as_nanos());
        let (owner, id) =
            (position.identity.owner, bytemuck::cast::<_, [u64; 2]>(position.identity.id));
        if i64::MAX.abs_diff(timestamp) > self.depth[0].min(self.depth[1]) {
            self.depth = self.depth.map(|it| it.max(i64::MAX.abs_diff(timestamp)));
        }
        let fields = (timestamp ^ change ^ ceiling) as u64
            ^ u64::from(slot ^ previous)
            ^ owner
            ^ id[0]
            ^ id[1];
        let ceiling = ceiling ^ i64::from(parity_of_word(fields));
        self.rows.push(Posting {
            timestamp,
            change,
            ceiling,
            slot,
            previous,
            owner,
            id,
            padding: 0,
        })
    }

    #[inline]
    pub(super) fn intact(&self, link: Link) -> Option<&Posting> {
        Some(&self.rows[link]).filter(|&row| self.flips.passes(parity(bytes_of(row)) == 0))
    }

    /// The posting that `link` leads to, if it is the wallet's and came before `below`.
    #[inline]
    pub fn follow(&self, slot: Slot, link: Link, below: Link) -> Option<&Posting> {
        (link < below).then(|| self.intact(link))?.filter(|posting| posting.slot == slot)
    }

    #[inline]
    pub fn get(&self, link: Link) -> &Posting {
        &self.rows[link]
    }

    /// Any link will do.
    #[inline(always)]
    pub fn prefetch(&self, link: Link) {
        self.rows.prefetch(link);
    }

    /// Any links will do.
    #[inline(always)]
    pub fn fetch_all(&self, links: impl Iterator<Item = Link>) {
        self.rows.fetch_all(links);
    }

    /// By rising slot, which is the key, and each wallet's in their order of arrival.
    pub fn by_wallet(&self) -> Vec<u64> {
        let mut order = Order::default();
        order.words.reserve(self.len() as usize);
        for rows in self.rows.slices() {
            order.words.extend(rows.iter().map(|row| {
                prefetch_beyond(row, READ_AHEAD_BYTES);
                u64::from(row.slot)
            }));
        }
        order.sort_small();
        order.words
    }
}

#[test]
fn any_flipped_bit_of_an_unsaved_posting_is_met_at_the_next_read() {
    for bit in 0..8 * size_of::<Posting>() {
        let (mut postings, at) = (Postings::default(), Timestamp::ZERO);
        let link = postings.push(0, Position::end_of(at), 5, at, Link::MAX);
        assert!(postings.follow(0, link, 1).is_some() && postings.flips.check().is_ok());
        bytemuck::bytes_of_mut(&mut postings.rows[link])[bit / 8] ^= 1 << (bit % 8);
        assert!(
            postings.follow(0, link, 1).is_none() && postings.flips.check().is_err(),
            "bit {bit}"
        );
    }
}
