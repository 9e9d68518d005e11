//! Who pays and who is paid.
//!
//! The lowest wallets are special: one fee wallet for each region, then the merchant. The others are
//! customers, drawn by rank. Ranks are scattered over them by a permutation, so that forty million
//! need no table, and the busiest payer is not also the busiest payee.

use meridian_model::WalletId;
use rand::Rng;
use rand::rngs::SmallRng;

use super::zipf::Zipf;

pub(super) fn fee_wallet(region: u16, regions: u32) -> WalletId {
    if region == 0 { regions.into() } else { region.into() }
}

pub(super) fn merchant(regions: u32) -> WalletId {
    WalletId::from(regions) + 1
}

pub(super) struct Customers {
    first: WalletId,
    count: u64,
    /// `None` draws them evenly.
    skew: Option<Zipf>,
    /// Shares no factor with `count`, which makes `rank * stride + offset` a permutation.
    stride: u64,
    offset: u64,
}

impl Customers {
    pub fn new(wallets: u64, regions: u32, exponent: Option<f64>, random: &mut SmallRng) -> Self {
        let first = merchant(regions) + 1;
        let count = wallets + 1 - first;
        let mut strides = std::iter::repeat_with(|| random.random_range(1..=count));
        let stride = strides.find(|&stride| gcd(stride, count) == 1).expect("1 will do");
        let skew = exponent.map(|s| Zipf::new(count, s));
        Self { first, count, skew, stride, offset: random.random_range(0..count) }
    }

    /// Ranks start at 0, and wrap around.
    pub fn ranked(&self, rank: u64) -> WalletId {
        let place = u128::from(rank) * u128::from(self.stride) + u128::from(self.offset);
        // The narrow division is several times quicker.
        let narrow = u64::try_from(place).map(|it| it % self.count);
        self.first + narrow.unwrap_or_else(|_| (place % u128::from(self.count)) as u64)
    }

    /// Draws until one fits, so those that fit keep their relative weights.
    pub fn draw(&self, random: &mut SmallRng, fits: impl Fn(WalletId) -> bool) -> WalletId {
        loop {
            let wallet = match &self.skew {
                Some(zipf) => self.ranked(zipf.draw(random) - 1),
                None => self.first + random.random_range(0..self.count),
            };
            if fits(wallet) {
                return wallet;
            }
        }
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}
