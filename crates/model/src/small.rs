//! The requests that make up nearly all traffic. They travel from a stream to a lane as bytes, and never become a
//! [`Request`] unless something unusual happens to them.

use meridian_time::Timestamp;

use crate::limits::{MEMO_BYTES_PER_WEIGHT, SMALL_READ_WALLETS, weight_of_read, weight_of_write};
use crate::packing::Unpacker;
use crate::{Few, Identity, Leg, PlainTransfer, ReadAt, Request, WalletId};

/// A strong or leased read of one wallet or a few.
#[derive(Clone, Copy, Debug)]
pub struct SmallRead<'a> {
    pub wallets: &'a [WalletId],
    pub is_leased: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum SmallRequest<'a> {
    Read(SmallRead<'a>),
    Transfer(PlainTransfer<'a>),
}

impl<'a> SmallRequest<'a> {
    /// Of a read, or of a transfer's legs.
    pub const WALLETS_MAX: usize = SMALL_READ_WALLETS;

    #[inline(always)]
    pub fn read(wallets: &'a [WalletId], at: ReadAt) -> Option<Self> {
        let is_small = (1..=SMALL_READ_WALLETS).contains(&wallets.len())
            && matches!(at, ReadAt::Strong | ReadAt::Leased);
        is_small.then_some(Self::Read(SmallRead { wallets, is_leased: at == ReadAt::Leased }))
    }

    #[inline]
    pub fn of(request: &'a Request) -> Option<Self> {
        match request {
            Request::Balances { wallets, at } => Self::read(wallets, *at),
            Request::Transfer(it) if it.legs.len() <= Self::WALLETS_MAX => {
                it.plain().map(Self::Transfer)
            }
            _ => None,
        }
    }

    /// The wallet whose lane takes it. Clients choose the node by a read's first wallet, so its last is the likeliest to
    /// be led elsewhere. Then only one of a node's lanes asks each such group.
    #[inline(always)]
    pub fn lane_wallet(self) -> WalletId {
        match self {
            Self::Read(read) => read.wallets[read.wallets.len() - 1],
            Self::Transfer(transfer) => transfer.identity.owner,
        }
    }

    /// As [`Request::weight`].
    #[inline(always)]
    pub fn weight(self) -> usize {
        match self {
            Self::Read(read) => weight_of_read(read.wallets.len()),
            Self::Transfer(transfer) => {
                weight_of_write(transfer.legs.len(), false, transfer.memo.bytes().len())
            }
        }
    }
}

impl From<SmallRequest<'_>> for Request {
    fn from(small: SmallRequest) -> Self {
        match small {
            SmallRequest::Transfer(transfer) => Self::Transfer(transfer.into()),
            SmallRequest::Read(SmallRead { wallets, is_leased }) => Self::Balances {
                wallets: wallets.iter().copied().collect(),
                at: if is_leased { ReadAt::Leased } else { ReadAt::Strong },
            },
        }
    }
}

/// What a caller says of a request besides its content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    /// What it had left when it was sent. Zero means no deadline.
    pub millis_left: u32,
    /// The highest timestamp that its caller has seen.
    pub seen: Timestamp,
}

/// A [`SmallRequest`] where it lies among [`SmallRequests`].
#[derive(Clone, Copy, Debug)]
pub enum PackedRequest<'a> {
    Read { wallets: &'a [[u8; 8]], is_leased: bool },
    Transfer(PackedTransfer<'a>),
}

#[derive(Clone, Copy, Debug)]
pub struct PackedTransfer<'a> {
    pub identity: Identity,
    length: usize,
    /// Its content and all that follows, which makes its numbers quicker to read.
    bytes: &'a [u8],
}

impl<'a> PackedTransfer<'a> {
    /// As [`put_content`](crate::packing::put_content) writes it, and so as a section takes it.
    #[inline(always)]
    pub fn content(self) -> &'a [u8] {
        &self.bytes[..self.length]
    }

    #[inline(always)]
    pub fn legs(self) -> impl Iterator<Item = Leg> {
        let mut input = Unpacker(self.bytes);
        (0..input.leg_count().expect(PACKED)).map(move |_| input.leg().expect(PACKED))
    }

    /// It may be zero for a memo that is too short to weigh anything.
    #[inline(always)]
    fn long_memo_bytes(self) -> usize {
        if self.length < MEMO_BYTES_PER_WEIGHT { 0 } else { self.memo_bytes() }
    }

    #[inline(never)]
    fn memo_bytes(self) -> usize {
        let mut input = Unpacker(self.bytes);
        (0..input.leg_count().expect(PACKED)).for_each(|_| _ = input.leg());
        let legs_end = self.bytes.len() - input.0.len();
        let currency = Unpacker(self.content()).plain_currency(legs_end).expect(PACKED);
        self.length - legs_end - currency.map_or(0, |it| it.0.len())
    }
}

impl PackedRequest<'_> {
    /// As [`Request::weight`], for one that is known to name so many wallets.
    #[inline(always)]
    pub fn weight(self, wallets: usize) -> usize {
        match self {
            Self::Read { .. } => weight_of_read(wallets),
            Self::Transfer(it) => weight_of_write(wallets, false, it.long_memo_bytes()),
        }
    }
}

impl From<PackedRequest<'_>> for Request {
    fn from(packed: PackedRequest) -> Self {
        match packed {
            PackedRequest::Transfer(it) => {
                Self::Transfer(Unpacker(it.content()).transfer(it.identity).expect(PACKED))
            }
            PackedRequest::Read { wallets, is_leased } => {
                let wallets: Few<_> = wallets.iter().map(|&it| u64::from_ne_bytes(it)).collect();
                SmallRequest::Read(SmallRead { wallets: &wallets, is_leased }).into()
            }
        }
    }
}

const PACKED: &str = "we have packed it";

/// The first byte of each record.
const STRONG_READ: u8 = 0;
const LEASED_READ: u8 = 1;
const TRANSFER: u8 = 2;
/// They hold for the requests that follow.
const CONDITIONS: u8 = 3;

/// Requests back to back in one buffer, which is all that passes from the core of their stream to that of their lane.
/// A transfer is spelled here once, and its content is then only copied, as far as the books.
#[derive(Clone, Default)]
pub struct SmallRequests {
    bytes: Vec<u8>,
    /// Of the last.
    conditions: Conditions,
    len: usize,
    weight: usize,
    has_transfers: bool,
}

impl SmallRequests {
    /// For so many of the usual size.
    pub fn reserve(&mut self, (transfers, reads): (usize, usize)) {
        self.bytes.reserve_exact(48 * transfers + 20 * reads + 32);
    }

    /// It keeps its memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        *self = Self { bytes: std::mem::take(&mut self.bytes), ..Self::default() };
    }

    #[inline]
    pub fn has_transfers(&self) -> bool {
        self.has_transfers
    }

    #[inline(always)]
    pub fn push(&mut self, request: SmallRequest, conditions: Conditions) {
        let out = &mut self.bytes;
        crate::prefetch_end(out);
        if conditions != self.conditions {
            self.conditions = conditions;
            out.push(CONDITIONS);
            out.extend_from_slice(&conditions.millis_left.to_ne_bytes());
            out.extend_from_slice(&conditions.seen.as_nanos().to_ne_bytes());
        }
        match request {
            SmallRequest::Read(SmallRead { wallets, is_leased }) => {
                let kind = if is_leased { LEASED_READ } else { STRONG_READ };
                out.extend_from_slice(&[kind, wallets.len() as u8]);
                wallets.iter().for_each(|it| out.extend_from_slice(&it.to_ne_bytes()));
            }
            SmallRequest::Transfer(transfer) => {
                let (Identity { owner, id }, mut head) = (transfer.identity, [TRANSFER; 27]);
                head[1..9].copy_from_slice(&owner.to_ne_bytes());
                head[9..25].copy_from_slice(&id.to_ne_bytes());
                out.extend_from_slice(&head);
                let start = out.len();
                transfer.put_content(out);
                let length = u16::try_from(out.len() - start).expect("it is small");
                out[start - 2..start].copy_from_slice(&length.to_ne_bytes());
                self.has_transfers = true;
            }
        }
        (self.len, self.weight) = (self.len + 1, self.weight + request.weight());
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Hints that the first few are about to be read, by another thread than wrote them. [`Self::iter`] does the rest.
    pub fn prefetch(&self) {
        crate::prefetch_all(&self.bytes[..self.bytes.len().min(AHEAD_BYTES)]);
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (PackedRequest<'_>, Conditions)> {
        let (mut input, mut conditions) = (Unpacker(&self.bytes), Conditions::default());
        std::iter::from_fn(move || {
            crate::prefetch_beyond(input.0.first()?, AHEAD_BYTES);
            let [mut kind] = input.array()?;
            if kind == CONDITIONS {
                conditions.millis_left = u32::from_ne_bytes(input.array()?);
                conditions.seen = Timestamp::from_nanos(i64::from_ne_bytes(input.array()?));
                [kind] = input.array()?;
            }
            let request = if kind == TRANSFER {
                let owner = u64::from_ne_bytes(input.array()?);
                let identity = Identity { owner, id: u128::from_ne_bytes(input.array()?) };
                let (length, bytes) = (u16::from_ne_bytes(input.array()?).into(), input.0);
                input.bytes(length)?;
                PackedRequest::Transfer(PackedTransfer { identity, length, bytes })
            } else {
                let [count] = input.array()?;
                let wallets = input.bytes(8 * usize::from(count))?.as_chunks().0;
                PackedRequest::Read { wallets, is_leased: kind == LEASED_READ }
            };
            Some((request, conditions))
        })
    }
}

/// About twenty requests, which take as long to start as a line takes to come from another core.
const AHEAD_BYTES: usize = 1 << 10;

#[test]
fn requests_come_back_as_they_were_with_their_conditions() {
    let legs = [Leg { wallet: 3, change: -i64::MAX }, Leg { wallet: u64::MAX, change: i64::MAX }];
    let transfer = |reference: &str| {
        let currency = "EUR".parse().ok();
        crate::Transfer::new(!0, None, legs.into_iter().collect(), currency, reference.into())
    };
    let read = |count: u64, at| Request::Balances { wallets: (7..7 + count).collect(), at };
    let late = Conditions { millis_left: u32::MAX, seen: Timestamp::from_nanos(-1) };
    let all = [
        (read(1, ReadAt::Strong), Conditions::default()),
        (Request::Transfer(transfer("é").unwrap()), late),
        (read(16, ReadAt::Leased), late),
        (Request::Transfer(transfer("").unwrap()), Conditions::default()),
    ];
    let mut packed = SmallRequests::default();
    for count in [2, 4, 0] {
        packed.clear();
        all[..count].iter().for_each(|it| packed.push(SmallRequest::of(&it.0).unwrap(), it.1));
        let back = Vec::from_iter(packed.iter().map(|(it, conditions)| (it.into(), conditions)));
        assert_eq!((&back[..], packed.len()), (&all[..count], count));
    }
}
