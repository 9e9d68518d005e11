//! A memtable's decisions, in order of arrival and still packed.

use std::hash::BuildHasher;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use meridian_engine::{Decision, PackedDecision};
use meridian_model::packing::Unpacker;
use meridian_model::{Identity, Position, Verdict, prefetch};
use meridian_time::Timestamp;
use siphasher::sip::SipHasher13;

use super::arena::Arena;
use super::index::HashIndex;
use super::postings::{Link, Postings};
use super::sort;
use crate::book::{Encoded, Firsts};
use crate::codec;
use crate::host::Host;

const PAGE_BYTES: usize = u16::MAX as usize;
const ZONE_ROWS: u32 = 256;
const PREFETCH_AHEAD: u32 = 12;
/// Runs keep every hash. Even among 100 billion, only one new identity in 2,800 then finds its own.
const HASH_BITS: u32 = 48;

/// Clients choose identities, so their hash has a secret key. Runs are sorted by the hash, so the
/// key stays with a book for life and travels with its copies.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct IdentityHasher([u64; 2]);

impl IdentityHasher {
    pub fn random(host: &dyn Host) -> Self {
        Self([host.secret(), host.secret()])
    }

    /// Another secret of the book's, for the checksums of its runs.
    pub fn seed(&self) -> u64 {
        SipHasher13::new_with_keys(self.0[0], self.0[1]).hash(&[])
    }

    #[inline]
    pub fn hash(&self, identity: Identity) -> u64 {
        let mut bytes = [0; 24];
        bytes[..8].copy_from_slice(&identity.owner.to_le_bytes());
        bytes[8..].copy_from_slice(&identity.id.to_le_bytes());
        SipHasher13::new_with_keys(self.0[0], self.0[1]).hash(&bytes) << (u64::BITS - HASH_BITS)
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Row {
    timestamp: i64,
    owner: u64,
    id: [u64; 2],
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
    /// For each row, what is probably its owner's posting.
    own_postings: Arena<Link>,
    /// The oldest and newest timestamp of every [`ZONE_ROWS`] rows. Arrival is nearly in order, so
    /// a page of the journal looks into few zones.
    zones: Vec<(Timestamp, Timestamp)>,
}

impl Decisions {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    pub fn content_bytes(&self) -> usize {
        self.pages.iter().map(Vec::len).sum()
    }

    #[inline]
    pub fn push(&mut self, decision: &PackedDecision, own_posting: Option<Link>) {
        self.own_postings.push(own_posting.unwrap_or(Link::MAX));
        let room = codec::decision_bytes_max(decision);
        assert!(room <= PAGE_BYTES, "a checked transfer is not this large");
        if self.pages.last().is_none_or(|page| page.len() + room > PAGE_BYTES) {
            // The first page grows by itself, since most of 2,000 small books never fill it.
            self.pages.push(Vec::with_capacity(if self.pages.is_empty() { 0 } else { PAGE_BYTES }));
        }
        let number = self.pages.len() - 1;
        let page = &mut self.pages[number];
        let start = page.len() as u16;
        meridian_model::prefetch_end(page);
        codec::put_decision(page, decision);
        let Position { timestamp, identity } = decision.position;
        let row = self.rows.push(Row {
            timestamp: timestamp.as_nanos(),
            owner: identity.owner,
            id: bytemuck::cast(identity.id),
            page: number as u32,
            start,
            end: page.len() as u16,
        });
        match self.zones.get_mut((row / ZONE_ROWS) as usize) {
            Some(zone) => *zone = (zone.0.min(timestamp), zone.1.max(timestamp)),
            None => self.zones.push((timestamp, timestamp)),
        }
    }

    #[inline(always)]
    fn packed(&self, row: &Row) -> PackedDecision<'_> {
        self.packed_until(row, row.end.into())
    }

    /// Its content runs on to `end` of the page. A number is much quicker to read with bytes behind it.
    #[inline(always)]
    fn packed_until(&self, row: &Row, end: usize) -> PackedDecision<'_> {
        let page = &self.pages[row.page as usize];
        let encoded = &page[row.start.into()..end.min(page.len())];
        codec::packed_decision(row.position(), encoded).expect("we encoded it")
    }

    pub fn journal(&self, firsts: &mut Firsts<Encoded>) {
        for (zone, &(oldest, newest)) in (0..).zip(&self.zones) {
            if firsts.overlaps(oldest, newest) {
                for row in zone * ZONE_ROWS..self.len().min((zone + 1) * ZONE_ROWS) {
                    let row = &self.rows[row];
                    if firsts.wants(row.position()) {
                        firsts.offer_decision(&self.packed(row));
                    }
                }
            }
        }
    }

    /// For each row its owner's posting, if that is among these and says just what the decision does.
    pub fn own_postings(&self, postings: &Postings) -> Vec<Option<Link>> {
        let checked = |row| {
            let link = Some(self.own_postings[row]).filter(|link| *link < postings.len())?;
            let (posting, decision) =
                (&postings.rows[link], self.packed_until(&self.rows[row], PAGE_BYTES));
            let change = Unpacker(decision.content).change_of(decision.position.identity.owner)?;
            let is_same = (posting.position(), posting.change) == (decision.position, change);
            (is_same && decision.verdict == Verdict::Confirmed).then_some(link)
        };
        (0..self.len()).map(checked).collect()
    }

    /// Every decision with the number of its row, in the order of positions.
    pub fn by_position(&self) -> impl Iterator<Item = (usize, PackedDecision<'_>)> {
        let mut order: Vec<_> =
            (0..self.len()).map(|row| (self.rows[row].timestamp, row)).collect();
        let finely = |(_, row): &(_, u32)| self.rows[*row].position();
        sort(&mut order, |(timestamp, _)| *timestamp, finely);
        (0..order.len()).map(move |at| {
            let ahead = |by| &self.rows[order[(at + by as usize).min(order.len() - 1)].1];
            prefetch(ahead(2 * PREFETCH_AHEAD));
            let soon = ahead(PREFETCH_AHEAD);
            prefetch(&self.pages[soon.page as usize][usize::from(soon.start)]);
            (order[at].1 as usize, self.packed(ahead(0)))
        })
    }

    /// Every identity's hash with its decision's timestamp, in order.
    pub fn by_hash(&self, hasher: IdentityHasher) -> Vec<(u64, Timestamp)> {
        let positions = (0..self.len()).map(|row| self.rows[row].position());
        let mut pairs: Vec<_> =
            positions.map(|it| (hasher.hash(it.identity), it.timestamp)).collect();
        sort(&mut pairs, |(hash, _)| *hash as i64 ^ i64::MIN, |pair| *pair);
        pairs
    }
}

/// Finds the decisions of one memtable by identity.
#[derive(Default)]
pub struct DecisionIndex {
    /// Nearly every search is a miss.
    index: HashIndex<50>,
    /// Seeded at random, because clients choose the ids.
    hasher: foldhash::quality::RandomState,
    rows: u32,
}

impl DecisionIndex {
    #[inline]
    fn hash(&self, identity: Identity) -> u64 {
        self.hasher.hash_one((identity.owner, identity.id))
    }

    fn catch_up(&mut self, decisions: &Decisions) {
        let (first, end) = (self.rows, decisions.len());
        self.index.reserve(end);
        let mut hashes = [0; PREFETCH_AHEAD as usize];
        for ahead in first..end + PREFETCH_AHEAD {
            let hash = &mut hashes[(ahead % PREFETCH_AHEAD) as usize];
            if ahead >= first + PREFETCH_AHEAD {
                self.index.insert(*hash, ahead - PREFETCH_AHEAD);
            }
            if ahead < end {
                *hash = self.hash(decisions.rows[ahead].position().identity);
                self.index.prefetch(*hash);
            }
        }
        self.rows = end;
    }

    #[inline]
    pub fn prefetch(&self, identity: Identity) {
        self.index.prefetch(self.hash(identity));
    }

    #[inline]
    pub fn find(&mut self, decisions: &Decisions, identity: Identity) -> Option<Decision> {
        if self.rows < decisions.len() {
            self.catch_up(decisions);
        }
        let is_wanted = |row| decisions.rows[row].position().identity == identity;
        let row = &decisions.rows[self.index.find(self.hash(identity), is_wanted)?];
        Some(codec::unpack(&decisions.packed(row)).expect("we encoded it"))
    }
}
