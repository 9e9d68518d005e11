//! The requests that make up nearly all traffic. They travel from a stream to a lane as columns, and never become a
//! [`Request`] unless something unusual happens to them.

use meridian_time::Timestamp;

use crate::limits::SMALL_READ_WALLETS;
use crate::{ReadAt, Request, WalletId};

/// A strong or leased read of one wallet or a few.
#[derive(Clone, Copy, Debug)]
pub struct SmallRead<'a> {
    pub wallets: &'a [WalletId],
    pub is_leased: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum SmallRequest<'a> {
    Read(SmallRead<'a>),
}

impl<'a> SmallRequest<'a> {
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
            _ => None,
        }
    }

    /// As [`Request::first_wallet`].
    #[inline(always)]
    pub fn first_wallet(self) -> WalletId {
        match self {
            Self::Read(read) => read.wallets[0],
        }
    }

    /// As [`Request::weight`].
    #[inline(always)]
    pub fn weight(self) -> usize {
        match self {
            Self::Read(read) => 1 + read.wallets.len() / 4,
        }
    }
}

impl From<SmallRequest<'_>> for Request {
    fn from(small: SmallRequest) -> Self {
        match small {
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
}

#[derive(Clone, Default)]
pub struct SmallRequests {
    heads: Vec<(Shape, Conditions)>,
    wallets: Vec<WalletId>,
    weight: usize,
}

impl SmallRequests {
    pub fn reserve(&mut self, requests: usize) {
        self.heads.reserve(requests);
        self.wallets.reserve(2 * requests);
    }

    #[inline(always)]
    pub fn push(&mut self, request: SmallRequest, conditions: Conditions) {
        self.weight += request.weight();
        let shape = match request {
            SmallRequest::Read(SmallRead { wallets, is_leased }) => {
                wallets.iter().for_each(|&wallet| self.wallets.push(wallet));
                Shape::Read { wallets: wallets.len() as u8, is_leased }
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
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (SmallRequest<'_>, Conditions)> {
        let mut all_wallets = &self.wallets[..];
        self.heads.iter().map(move |&(shape, conditions)| {
            let request = match shape {
                Shape::Read { wallets: count, is_leased } => {
                    let wallets;
                    (wallets, all_wallets) = all_wallets.split_at(count.into());
                    SmallRequest::Read(SmallRead { wallets, is_leased })
                }
            };
            (request, conditions)
        })
    }
}
