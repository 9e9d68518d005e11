//! What a segment holds: a header, and then records in the feed's order. This is part of the format.
//!
//! After them come its *late declines*: those that are dated up to its end, and have their place in the
//! feed above it. A later segment has them again, and only there do they count in the sums.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::feed::{Event, History, Kind};
use meridian_model::packing::Unpacker;
use meridian_model::{Draw, Fingerprint, Leg, LostRecord, OpenHold, Position, Verdict, WalletId};
use meridian_time::Timestamp;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A transfer that a loss of history has left with other postings than the journal gives it. It comes
/// just before the transfer's own event, if that was not lost.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HalfApplied {
    pub position: Position,
    /// Legs that are in the journal and were not posted.
    pub missing: Vec<Leg>,
    /// Legs that were posted and are not in the journal.
    pub unrecorded: Vec<Leg>,
    /// What those added to the holds on their wallets. An amount that they freed is negative.
    pub held: Vec<(WalletId, OpenHold)>,
    /// What the group of the hold or transfer that it drew on has counted for it.
    pub drawn: Vec<Draw>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// Never a watermark.
    Event(Event),
    HalfApplied(HalfApplied),
    /// A draw or mark that no other record gives.
    Lost(LostRecord),
}

const EVENT: u8 = 0;
const HALF_APPLIED: u8 = 1;
const LOST: u8 = 2;

impl Record {
    pub fn position(&self) -> Position {
        match self {
            Self::Event(Event { position, .. })
            | Self::HalfApplied(HalfApplied { position, .. }) => *position,
            Self::Lost(lost) => lost.position(),
        }
    }

    fn put(&self, out: &mut Vec<u8>) {
        match self {
            Self::Event(event) => {
                out.push(EVENT);
                event.put(out);
            }
            Self::HalfApplied(half) => (HALF_APPLIED, half).serialize(out).expect("it encodes"),
            Self::Lost(lost) => (LOST, lost).serialize(out).expect("it encodes"),
        }
    }

    #[inline]
    pub(crate) fn take(input: &mut Unpacker) -> Option<Self> {
        match input.array()? {
            [EVENT] => Event::take(input).map(Self::Event),
            [HALF_APPLIED] => HalfApplied::deserialize(&mut input.0).ok().map(Self::HalfApplied),
            [LOST] => LostRecord::deserialize(&mut input.0).ok().map(Self::Lost),
            _ => None,
        }
    }

    /// What it adds to the [`Fingerprint::posted`] of the wallets that count.
    #[inline]
    pub fn posted(&self, counts: impl Fn(WalletId) -> bool) -> u128 {
        let sum = |legs: &[Leg]| {
            let of = |leg: &Leg| Fingerprint::of_posting(leg.wallet, leg.change.into());
            legs.iter().filter(|leg| counts(leg.wallet)).map(of).sum::<Fingerprint>().posted
        };
        match self {
            Self::HalfApplied(half) => sum(&half.unrecorded).wrapping_sub(sum(&half.missing)),
            Self::Event(Event { kind: Kind::Opened { terms, wallets, .. }, .. }) => {
                let wallets = wallets.iter().filter(|&&wallet| counts(wallet));
                let balances = wallets.map(|&wallet| (wallet, terms.opening_balance));
                Fingerprint::of_wallets(*terms, balances).posted
            }
            Self::Event(Event { kind: Kind::Decided { transfer, outcome, .. }, .. })
                if outcome.verdict == Verdict::Confirmed =>
            {
                sum(&transfer.legs)
            }
            Self::Event(_) | Self::Lost(_) => 0,
        }
    }
}

/// Of all the records of a series up to a timestamp. They do not depend on where segments were cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sums {
    pub until: Timestamp,
    pub records: u64,
    /// A chain of hashes of their bytes.
    digest: u64,
    /// The ledger's [`Fingerprint::posted`].
    pub posted: u128,
}

impl Sums {
    #[inline]
    pub(crate) fn add(&mut self, record: &Record, packed: &[u8]) {
        self.until = record.position().timestamp;
        self.records += 1;
        self.digest = xxh3_64_with_seed(packed, self.digest);
        self.posted = self.posted.wrapping_add(record.posted(|_| true));
    }
}

/// What the cluster's own audit said.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Audited {
    pub at: Timestamp,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub start: Sums,
    pub end: Sums,
    /// The feed's, at the end.
    pub history: History,
    /// One that agreed with the sums. It may be from before the start.
    pub audited: Option<Audited>,
}

#[derive(Default)]
pub struct Segment {
    pub header: Header,
    pub records: Vec<u8>,
    /// Whether they end in late declines.
    pub has_late: bool,
}

impl Segment {
    /// An empty one, which starts where `last` ends.
    pub fn after(last: Header) -> Self {
        Self { header: Header { start: last.end, audited: None, ..last }, ..Self::default() }
    }

    /// Nothing may be pushed afterwards.
    pub fn append_late<'a>(&mut self, declines: impl IntoIterator<Item = &'a Event>) {
        for decline in declines {
            Record::Event(decline.clone()).put(&mut self.records);
            self.has_late = true;
        }
    }

    pub fn push(&mut self, record: &Record) {
        let start = self.records.len();
        record.put(&mut self.records);
        self.header.end.add(record, &self.records[start..]);
    }
}
