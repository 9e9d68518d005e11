//! The requests that make up nearly all traffic. They travel from a stream to a lane as columns, and never become a
//! [`Request`] unless something unusual happens to them.

use meridian_time::Timestamp;

use crate::limits::{LEGS_PER_WEIGHT, SMALL_READ_WALLETS};
use crate::{Currency, Identity, Leg, PlainTransfer, ReadAt, Request, WalletId};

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

    #[inline(always)]
    pub fn for_each_wallet(self, mut each: impl FnMut(WalletId)) {
        match self {
            Self::Read(read) => read.wallets.iter().for_each(|&it| each(it)),
            Self::Transfer(transfer) => transfer.legs.iter().for_each(|it| each(it.wallet)),
        }
    }

    /// As [`Request::first_wallet`].
    #[inline(always)]
    pub fn first_wallet(self) -> WalletId {
        match self {
            Self::Read(read) => read.wallets[0],
            Self::Transfer(transfer) => transfer.identity.owner,
        }
    }

    /// As [`Request::weight`].
    #[inline(always)]
    pub fn weight(self) -> usize {
        match self {
            Self::Read(read) => 1 + read.wallets.len() / 4,
            Self::Transfer(transfer) => 1 + transfer.legs.len() / LEGS_PER_WEIGHT,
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

#[derive(Clone, Copy)]
enum Shape {
    Read { wallets: u8, is_leased: bool },
    Transfer { identity: Identity, legs: u8, currency: Option<Currency>, reference: u16 },
}

#[derive(Clone, Default)]
pub struct SmallRequests {
    heads: Vec<(Shape, Conditions)>,
    wallets: Vec<WalletId>,
    legs: Vec<Leg>,
    references: String,
    weight: usize,
}

impl SmallRequests {
    pub fn reserve(&mut self, (transfers, reads): (usize, usize)) {
        self.heads.reserve_exact(transfers + reads);
        self.wallets.reserve_exact(2 * reads);
        self.legs.reserve_exact(5 * transfers / 2);
    }

    #[inline]
    pub fn has_transfers(&self) -> bool {
        !self.legs.is_empty()
    }

    #[inline(always)]
    pub fn push(&mut self, request: SmallRequest, conditions: Conditions) {
        self.weight += request.weight();
        let shape = match request {
            SmallRequest::Read(SmallRead { wallets, is_leased }) => {
                wallets.iter().for_each(|&wallet| self.wallets.push(wallet));
                Shape::Read { wallets: wallets.len() as u8, is_leased }
            }
            SmallRequest::Transfer(PlainTransfer { identity, legs, currency, reference }) => {
                legs.iter().for_each(|&leg| self.legs.push(leg));
                if !reference.is_empty() {
                    self.references.push_str(reference);
                }
                Shape::Transfer {
                    identity,
                    legs: legs.len() as u8,
                    currency,
                    reference: reference.len() as u16,
                }
            }
        };
        self.heads.push((shape, conditions));
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.heads.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    #[inline]
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Hints that they are about to be read, by another thread than wrote them.
    pub fn prefetch(&self) {
        crate::prefetch_all(&self.heads);
        crate::prefetch_all(&self.wallets);
        crate::prefetch_all(&self.legs);
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (SmallRequest<'_>, Conditions)> {
        let (mut all_wallets, mut all_legs) = (&self.wallets[..], &self.legs[..]);
        let mut references = self.references.as_str();
        self.heads.iter().map(move |&(shape, conditions)| {
            let request = match shape {
                Shape::Read { wallets: count, is_leased } => {
                    let wallets;
                    (wallets, all_wallets) = all_wallets.split_at(count.into());
                    SmallRequest::Read(SmallRead { wallets, is_leased })
                }
                Shape::Transfer { identity, legs: count, currency, reference: bytes } => {
                    let (legs, mut reference);
                    ((legs, all_legs), reference) = (all_legs.split_at(count.into()), "");
                    if bytes > 0 {
                        (reference, references) = references.split_at(bytes.into());
                    }
                    SmallRequest::Transfer(PlainTransfer { identity, legs, currency, reference })
                }
            };
            (request, conditions)
        })
    }
}
