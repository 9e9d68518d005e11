//! A bit for each of the load's wallets.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meridian_model::WalletId;
use rand::SeedableRng;
use rand::rngs::SmallRng;

pub(super) struct WalletSet {
    wallets: u64,
    words: Vec<AtomicU64>,
}

impl WalletSet {
    pub fn new(wallets: u64) -> Self {
        Self { wallets, words: (0..=wallets / 64).map(|_| AtomicU64::new(0)).collect() }
    }

    /// Hints that the wallet is about to be added.
    #[inline]
    pub fn prefetch(&self, wallet: WalletId) {
        self.words.get(wallet as usize / 64).inspect(|&word| meridian_model::prefetch(word));
    }

    fn has(&self, wallet: WalletId) -> bool {
        self.words[wallet as usize / 64].load(Relaxed) >> (wallet % 64) & 1 == 1
    }

    /// It leaves out a wallet that is not the load's.
    pub fn add(&self, wallet: WalletId) {
        // Looking first keeps the hot wallets' words shared between the cores.
        if (1..=self.wallets).contains(&wallet) && !self.has(wallet) {
            self.words[wallet as usize / 64].fetch_or(1 << (wallet % 64), Relaxed);
        }
    }

    /// In rising order.
    pub fn wallets(&self) -> impl Iterator<Item = WalletId> {
        (0..).step_by(64).zip(&self.words).flat_map(|(first, word): (WalletId, _)| {
            let rests =
                std::iter::successors(Some(word.load(Relaxed)), |it| Some(it & it.wrapping_sub(1)));
            rests
                .take_while(|&bits| bits != 0)
                .map(move |bits| first + u64::from(bits.trailing_zeros()))
        })
    }

    /// The load's other wallets.
    pub fn gaps(&self) -> Vec<RangeInclusive<WalletId>> {
        let mut next = 1;
        let gap = |wallet: WalletId| std::mem::replace(&mut next, wallet + 1)..=wallet - 1;
        self.wallets().chain([self.wallets + 1]).map(gap).filter(|it| !it.is_empty()).collect()
    }

    /// Those that it lacks among `count` of the load's wallets, which are drawn anew each time.
    pub fn sample_of_others(&self, count: u64) -> impl Iterator<Item = WalletId> {
        let (all, count) = (self.wallets as usize, count.min(self.wallets) as usize);
        let drawn = rand::seq::index::sample(&mut SmallRng::from_os_rng(), all, count);
        drawn.into_iter().map(|index| index as WalletId + 1).filter(|&wallet| !self.has(wallet))
    }
}

#[test]
fn every_wallet_of_the_load_is_either_in_the_set_or_among_the_others() {
    let set = WalletSet::new(128);
    [0, 1, 63, 64, 66, 128, 129].into_iter().for_each(|wallet| set.add(wallet));
    assert_eq!(Vec::from_iter(set.wallets()), [1, 63, 64, 66, 128]);
    assert_eq!(set.gaps(), [2..=62, 65..=65, 67..=127]);
    let mut others = Vec::from_iter(set.sample_of_others(1_000));
    others.sort_unstable();
    assert_eq!(others, Vec::from_iter(set.gaps().into_iter().flatten()));
}
