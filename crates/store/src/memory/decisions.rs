//! A memtable's decisions, in order of arrival and still packed.

use std::hash::BuildHasher;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable, bytes_of};
use meridian_engine::{Decision, PackedDecision, Serial};
use meridian_model::sizes::DECISION_BYTES_MAX;
use meridian_model::{Identity, Position, Verdict, prefetch_beyond};
use meridian_time::Timestamp;
use siphasher::sip::SipHasher13;

use super::FETCHED_AT_ONCE;
use super::arena::{Arena, READ_AHEAD_BYTES};
use super::index::HashIndex;
use super::parity::{Flipped, parity, parity_of_word};
use super::postings::Link;
use super::sorting::{Order, sort};
use crate::book::FirstDecisions;
use crate::codec::{self, unsign};
use crate::host::Host;

/// A decision begins within so many bytes of its page's start. A longer one has a page to itself.
const PAGE_BYTES: usize = u16::MAX as usize;
/// In a row's length.
const IS_DECLINED: u32 = 1 << 31;
const _: () = assert!(DECISION_BYTES_MAX < IS_DECLINED as usize);
const ZONE_ROWS: u32 = 256;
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
#[repr(C, align(64))]
struct Row {
    timestamp: i64,
    owner: u64,
    id: [u64; 2],
    attempt: [u64; 2],
    /// See [`Unsaved::own_posting`].
    own_posting: Link,
    /// Where its bytes are: its content, and before that its [verdict](codec::put_verdict) unless it is confirmed.
    page: u32,
    /// With [`IS_DECLINED`].
    length: u32,
    start: u16,
    /// Of those bytes, and of the row.
    parities: [u8; 2],
}

impl Row {
    #[inline]
    fn is_intact(&self) -> bool {
        parity(bytes_of(self)) == 0
    }

    #[inline]
    fn length(&self) -> usize {
        (self.length & !IS_DECLINED) as usize
    }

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
    /// What all but the last of them take.
    full_pages_bytes: usize,
    /// The oldest and newest timestamp of every [`ZONE_ROWS`] rows. Arrival is nearly in order, so
    /// a page of the journal looks into few zones.
    zones: Vec<(Timestamp, Timestamp)>,
}

impl Decisions {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        let pages = self.full_pages_bytes + self.pages.last().map_or(0, Vec::len);
        self.len() as usize * size_of::<Row>() + pages
    }

    pub fn content_bytes(&self) -> usize {
        self.pages.iter().map(Vec::len).sum()
    }

    #[inline(always)]
    pub fn push(&mut self, decision: &PackedDecision, own_posting: Link) {
        let room = codec::decision_bytes_max(decision);
        if self.pages.last().is_none_or(|page| page.len() + room > PAGE_BYTES) {
            self.add_page(room);
        }
        let number = self.pages.len() - 1;
        let page = &mut self.pages[number];
        let (start, is_confirmed) = (page.len(), decision.verdict == Verdict::Confirmed);
        meridian_model::prefetch_end(page);
        let mut bytes_parity = parity(decision.content);
        if !is_confirmed {
            codec::put_verdict(page, decision);
            bytes_parity ^= parity(&page[start..]);
        }
        page.extend_from_slice(decision.content);
        let (Position { timestamp, identity }, Serial { term, sequence }) =
            (decision.position, decision.attempt);
        let id = bytemuck::cast::<_, [u64; 2]>(identity.id);
        let length = (page.len() - start) as u32 | if is_confirmed { 0 } else { IS_DECLINED };
        let small = (number ^ start) as u64 ^ u64::from(length ^ own_posting);
        let fields =
            timestamp.as_nanos() as u64 ^ identity.owner ^ id[0] ^ id[1] ^ term ^ sequence ^ small;
        let row = self.rows.push(Row {
            timestamp: timestamp.as_nanos(),
            owner: identity.owner,
            id,
            attempt: [term, sequence],
            own_posting,
            page: number as u32,
            length,
            start: start as u16,
            parities: [bytes_parity, bytes_parity ^ parity_of_word(fields)],
        });
        match self.zones.get_mut((row / ZONE_ROWS) as usize) {
            Some(zone) => *zone = (zone.0.min(timestamp), zone.1.max(timestamp)),
            None => self.zones.push((timestamp, timestamp)),
        }
    }

    #[cold]
    fn add_page(&mut self, room: usize) {
        self.full_pages_bytes += self.pages.last().map_or(0, Vec::capacity);
        // The first page grows by itself, since most of 2,000 small books never fill it.
        let usual = if self.pages.is_empty() { 0 } else { PAGE_BYTES };
        self.pages.push(Vec::with_capacity(room.max(usual)));
    }

    fn checked(&self, row: &Row) -> Result<PackedDecision<'_>, Flipped> {
        let bytes = || &self.pages[row.page as usize][row.start.into()..][..row.length()];
        (row.is_intact() && parity(bytes()) == row.parities[0])
            .then(|| self.packed(row).0)
            .ok_or(Flipped)
    }

    /// With [`Unsaved::padded`].
    #[inline(always)]
    fn packed(&self, row: &Row) -> (PackedDecision<'_>, &[u8]) {
        let ([term, sequence], bytes) =
            (row.attempt, &self.pages[row.page as usize][row.start.into()..]);
        let mut decision =
            PackedDecision::confirmed(row.position(), Serial { term, sequence }, bytes);
        if row.length & IS_DECLINED != 0 {
            decision = codec::with_verdict(decision).expect("we encoded it");
        }
        let padded = decision.content;
        let content = &bytes[bytes.len() - padded.len()..row.length()];
        (PackedDecision { content, ..decision }, padded)
    }

    pub fn journal(&self, firsts: &mut FirstDecisions) -> Result<(), Flipped> {
        for (zone, &(oldest, newest)) in (0..).zip(&self.zones) {
            if firsts.overlaps(oldest, newest) {
                for row in zone * ZONE_ROWS..self.len().min((zone + 1) * ZONE_ROWS) {
                    let row = &self.rows[row];
                    if firsts.wants(row.position()) || !row.is_intact() {
                        firsts.offer(&self.checked(row)?);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the rows in the order of positions, and every identity's hash with its decision's timestamp, in order.
    pub fn sorted(&self, hasher: IdentityHasher) -> (Vec<u64>, Vec<[u64; 2]>) {
        let mut pairs = Vec::with_capacity(self.len() as usize);
        for rows in self.rows.slices() {
            pairs.extend(rows.iter().map(|row| {
                prefetch_beyond(row, READ_AHEAD_BYTES);
                [hasher.hash(row.position().identity), unsign(row.timestamp)]
            }));
        }
        let mut order = Order::default();
        order.words.extend(pairs.iter().map(|it| it[1]));
        order.sort(|a, b| self.rows[a].position().cmp(&self.rows[b].position()));
        sort(&mut pairs, |it| it[0], |a, b| a[1].cmp(&b[1]));
        (order.words, pairs)
    }

    /// For one of the [sorted](Self::sorted) rows.
    #[inline(always)]
    pub fn prefetch(&self, word: u64) {
        self.rows.prefetch(Order::row(word));
    }

    /// The same for its content, once the row has come. It returns its [`Unsaved::own_posting`].
    #[inline(always)]
    pub fn prefetch_content(&self, word: u64) -> Link {
        let row = &self.rows[Order::row(word)];
        let page = self.pages.get(row.page as usize).and_then(|it| it.first());
        page.inspect(|&first| prefetch_beyond(first, row.start.into()));
        row.own_posting
    }

    #[inline(always)]
    pub fn unsaved(&self, word: u64) -> Unsaved<'_> {
        let row = &self.rows[Order::row(word)];
        let (decision, padded) = self.packed(row);
        Unsaved { decision, padded, own_posting: row.own_posting }
    }
}

pub struct Unsaved<'a> {
    pub decision: PackedDecision<'a>,
    /// Its content and what follows that. A number is much quicker to read with bytes behind it.
    pub padded: &'a [u8],
    /// What is probably its owner's posting, or any other number.
    pub own_posting: Link,
}

/// Finds the decisions of one memtable by identity.
#[derive(Default)]
pub struct DecisionIndex {
    /// Nearly every search is a miss.
    index: HashIndex<50>,
    /// Seeded at random, because clients choose the ids.
    hasher: foldhash::quality::RandomState,
    rows: u32,
    /// How many the last memtable's had.
    expected: u32,
}

impl DecisionIndex {
    pub fn successor(&self) -> Self {
        Self { expected: self.rows, ..Self::default() }
    }

    #[inline(always)]
    fn hash(&self, identity: Identity) -> u64 {
        self.hasher.hash_one((identity.owner, identity.id))
    }

    #[inline(never)]
    fn catch_up(&mut self, decisions: &Decisions) -> Result<(), Flipped> {
        self.index.reserve(decisions.len().max(self.expected));
        while self.rows < decisions.len() {
            let (rows, mut hashes) = (decisions.rows.from(self.rows), [0; FETCHED_AT_ONCE]);
            for (hash, row) in hashes.iter_mut().zip(rows) {
                row.is_intact().then_some(()).ok_or(Flipped)?;
                *hash = self.hash(row.position().identity);
            }
            let hashes = &hashes[..rows.len().min(FETCHED_AT_ONCE)];
            self.index.fetch_all(hashes);
            for &hash in hashes {
                self.index.insert(hash, self.rows)?;
                self.rows += 1;
            }
        }
        Ok(())
    }

    /// Clears the flags of those that have a decision here. There are at most [`FETCHED_AT_ONCE`].
    pub fn sift(
        &mut self,
        decisions: &Decisions,
        identities: &[Identity],
        are_new: &mut [bool],
    ) -> Result<(), Flipped> {
        if self.rows < decisions.len() {
            self.catch_up(decisions)?;
        }
        let mut hashes = [0; FETCHED_AT_ONCE];
        for (hash, &identity) in hashes.iter_mut().zip(identities) {
            *hash = self.hash(identity);
        }
        self.index.fetch_all(&hashes[..identities.len()]);
        for (at, (&identity, is_new)) in identities.iter().zip(are_new).enumerate() {
            *is_new &= self.row_of(decisions, hashes[at], identity)?.is_none();
        }
        Ok(())
    }

    #[inline(always)]
    fn row_of(
        &self,
        decisions: &Decisions,
        hash: u64,
        identity: Identity,
    ) -> Result<Option<u32>, Flipped> {
        let may_be_wanted = |row: &Row| row.position().identity == identity || !row.is_intact();
        self.index.find(hash, |row| may_be_wanted(&decisions.rows[row]))
    }

    #[inline]
    pub fn prefetch(&self, identity: Identity) {
        self.index.prefetch(self.hash(identity));
    }

    #[inline]
    pub fn find(
        &mut self,
        decisions: &Decisions,
        identity: Identity,
    ) -> Result<Option<Decision>, Flipped> {
        if self.rows < decisions.len() {
            self.catch_up(decisions)?;
        }
        let found = self.row_of(decisions, self.hash(identity), identity)?;
        let found = found.map(|row| decisions.checked(&decisions.rows[row])).transpose()?;
        Ok(found.map(|it| codec::unpack(&it).expect("we encoded it")))
    }
}

#[test]
fn no_flipped_bit_hides_or_changes_a_decision() {
    let legs = [(1, -5), (2, 5)].map(|(wallet, change)| meridian_model::Leg { wallet, change });
    let transfer =
        meridian_model::Transfer::new(7, None, legs.into_iter().collect(), None, "rent".into());
    let outcome = meridian_model::Outcome::confirmed(Timestamp::from_nanos(9));
    let decision = Decision { transfer: transfer.unwrap(), outcome, attempt: Default::default() };
    let identity = decision.transfer.identity;
    for (bit, is_indexed) in (0..).flat_map(|bit| [(bit, false), (bit, true)]) {
        let (mut decisions, mut index) = (Decisions::default(), DecisionIndex::default());
        decisions.push(&decision.pack(&mut vec![]), 0);
        if is_indexed {
            assert_eq!(index.find(&decisions, identity), Ok(Some(decision.clone())));
        }
        let row = bytemuck::bytes_of_mut(&mut decisions.rows[0]);
        let Some(byte) = row.iter_mut().chain(&mut decisions.pages[0]).nth(bit / 8) else { break };
        *byte ^= 1 << (bit % 8);
        assert_eq!(index.find(&decisions, identity), Err(Flipped), "bit {bit}");
        let mut firsts = FirstDecisions::new(Position::end_of(Timestamp::ZERO), Timestamp::MAX, 9);
        assert_eq!(decisions.journal(&mut firsts), Err(Flipped), "bit {bit}");
    }
}

#[test]
fn a_decision_that_is_longer_than_a_page_comes_back_among_short_ones() {
    let (mut decisions, mut written) = (Decisions::default(), vec![]);
    let lengths = [9, PAGE_BYTES - 40, 9, PAGE_BYTES, PAGE_BYTES + 1, 9, DECISION_BYTES_MAX, 9];
    for (id, length) in (0..).zip(lengths.repeat(2)) {
        let position = Position { timestamp: Timestamp::ZERO, identity: Identity { owner: 1, id } };
        let content = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
        let mut decision = PackedDecision::confirmed(position, Serial::default(), &content);
        if id >= lengths.len() as u128 {
            decision.verdict = Verdict::Declined { wallet: u64::MAX };
            decision.reason = Some(meridian_model::Reason::Funds);
        }
        decisions.push(&decision, 0);
        written.push((decision.verdict, content));
    }
    for (row, (verdict, content)) in (0..).zip(written) {
        let read = decisions.checked(&decisions.rows[row]).unwrap();
        assert!(read.verdict == verdict && read.content == content, "row {row}");
    }
}
