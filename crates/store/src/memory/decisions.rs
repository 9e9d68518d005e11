//! A memtable's decisions, in order of arrival and already in the form they take on disk.

use std::hash::{BuildHasher, RandomState};

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use meridian_engine::Decision;
use meridian_model::{Commit, Identity, Position};
use meridian_time::Timestamp;
use siphasher::sip::SipHasher13;

use super::arena::Arena;
use super::index::HashIndex;
use crate::book::Firsts;
use crate::codec;

const PAGE_BYTES: usize = u16::MAX as usize;
const ZONE_ROWS: u32 = 256;
/// A row enters the index this many decisions late, by when its cell has been fetched from memory.
const INDEX_LAG: u32 = 4;

/// Clients choose identities, so their hash has a secret key. Runs are sorted by the hash, so the
/// key stays with a book for life and travels with its copies.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct IdentityHasher([u64; 2]);

impl IdentityHasher {
    pub fn random() -> Self {
        let secret = RandomState::new();
        Self([secret.hash_one(0), secret.hash_one(1)])
    }

    #[inline]
    pub fn hash(&self, identity: Identity) -> u64 {
        let mut bytes = [0; 24];
        bytes[..8].copy_from_slice(&identity.owner.to_le_bytes());
        bytes[8..].copy_from_slice(&identity.id.to_le_bytes());
        SipHasher13::new_with_keys(self.0[0], self.0[1]).hash(&bytes)
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Row {
    timestamp: i64,
    owner: u64,
    id: [u64; 2],
    hash: u64,
    page: u32,
    start: u16,
    end: u16,
}

impl Row {
    #[inline]
    fn position(&self) -> Position {
        Position {
            timestamp: Timestamp::from_nanos(self.timestamp),
            identity: Identity { owner: self.owner, id: bytemuck::cast(self.id) },
        }
    }
}

#[derive(Default)]
pub struct Decisions {
    rows: Arena<Row>,
    pages: Vec<Vec<u8>>,
    index: HashIndex,
    /// The hashes of the rows not yet in the index, by row number modulo [`INDEX_LAG`].
    unindexed: [u64; INDEX_LAG as usize],
    /// The oldest and newest timestamp of every [`ZONE_ROWS`] rows. Arrival is nearly in order, so
    /// a page of the journal looks into few zones.
    zones: Vec<(Timestamp, Timestamp)>,
}

impl Decisions {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    pub fn push(&mut self, hash: u64, decision: &Decision) {
        self.index.prefetch(hash);
        let room = codec::decision_bytes_max(decision);
        assert!(room <= PAGE_BYTES, "a checked transfer is not this large");
        if self.pages.last().is_none_or(|page| page.len() + room > PAGE_BYTES) {
            // The first page grows by itself, since most of 2,000 small books never fill it.
            self.pages.push(Vec::with_capacity(if self.pages.is_empty() { 0 } else { PAGE_BYTES }));
        }
        let page = self.pages.len() - 1;
        let start = self.pages[page].len() as u16;
        codec::put_decision(&mut self.pages[page], decision);
        let Position { timestamp, identity } = codec::position_of(decision);
        let row = self.rows.push(Row {
            timestamp: timestamp.as_nanos(),
            owner: identity.owner,
            id: bytemuck::cast(identity.id),
            hash,
            page: page as u32,
            start,
            end: self.pages[page].len() as u16,
        });
        match self.zones.get_mut((row / ZONE_ROWS) as usize) {
            Some(zone) => *zone = (zone.0.min(timestamp), zone.1.max(timestamp)),
            None => self.zones.push((timestamp, timestamp)),
        }
        let due = std::mem::replace(&mut self.unindexed[(row % INDEX_LAG) as usize], hash);
        if row >= INDEX_LAG {
            self.index.insert(due, row - INDEX_LAG);
        }
    }

    fn encoded(&self, row: &Row) -> &[u8] {
        &self.pages[row.page as usize][row.start.into()..row.end.into()]
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.index.prefetch(hash);
    }

    #[inline]
    pub fn find(&self, hash: u64, identity: Identity) -> Option<Decision> {
        let is_wanted = |row| self.rows[row].position().identity == identity;
        let row = (self.len().saturating_sub(INDEX_LAG)..self.len())
            .find(|&row| self.unindexed[(row % INDEX_LAG) as usize] == hash && is_wanted(row))
            .or_else(|| self.index.find(hash, is_wanted))?;
        let row = &self.rows[row];
        Some(codec::decision(row.position(), self.encoded(row)).expect("we encoded it"))
    }

    pub fn journal(&self, firsts: &mut Firsts<Commit>) {
        for (zone, &(oldest, newest)) in (0..).zip(&self.zones) {
            if firsts.overlaps(oldest, newest) {
                for row in zone * ZONE_ROWS..self.len().min((zone + 1) * ZONE_ROWS) {
                    let row = &self.rows[row];
                    firsts
                        .offer_decision(row.position(), self.encoded(row))
                        .expect("we encoded it");
                }
            }
        }
    }

    /// Every encoded decision, in the order of positions.
    pub fn by_position(&self) -> impl Iterator<Item = (Position, &[u8])> {
        let mut order: Vec<_> =
            (0..self.len()).map(|row| (self.rows[row].timestamp, row)).collect();
        order.sort_unstable_by_key(|(timestamp, _)| *timestamp);
        for tied in order.chunk_by_mut(|a, b| a.0 == b.0).filter(|tied| tied.len() > 1) {
            tied.sort_unstable_by_key(|(_, row)| self.rows[*row].position().identity);
        }
        order.into_iter().map(|(_, row)| (self.rows[row].position(), self.encoded(&self.rows[row])))
    }

    /// Every identity's hash with its decision's timestamp, in order.
    pub fn by_hash(&self) -> Vec<(u64, Timestamp)> {
        let rows = (0..self.len()).map(|row| &self.rows[row]);
        let mut pairs: Vec<_> = rows.map(|row| (row.hash, row.position().timestamp)).collect();
        pairs.sort_unstable_by_key(|(hash, _)| *hash);
        pairs.chunk_by_mut(|a, b| a.0 == b.0).for_each(<[_]>::sort_unstable);
        pairs
    }
}
