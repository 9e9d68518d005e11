//! The wallets for which a limited token may act.

use std::ops::RangeInclusive;

use meridian_cluster::Wallets;
use meridian_model::{Invalid, WalletId};

pub struct Scope {
    pub debits: WalletSet,
    /// Whoever may name an owner can use up its ids, and can have a lookup of one say "confirmed".
    pub owners: WalletSet,
}

impl Scope {
    #[inline]
    pub fn check(
        &self,
        owner: WalletId,
        mut debits: impl Iterator<Item = WalletId>,
    ) -> Result<(), Invalid> {
        let debit = debits.find(|&wallet| !self.debits.contains(wallet));
        let is_foreign = |&it: &_| !self.owners.contains(it);
        let denied = debit.or(Some(owner).filter(is_foreign));
        denied.map_or(Ok(()), |wallet| Err(Invalid::DebitDenied { wallet }))
    }
}

/// Sorted, and apart from each other.
pub struct WalletSet(Vec<RangeInclusive<WalletId>>);

impl WalletSet {
    pub fn of<'a>(ranges: impl IntoIterator<Item = &'a Wallets>) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().map(|it| it.0.clone()));
        ranges.sort_by_key(|range| *range.start());
        ranges.dedup_by(|next, last| {
            let overlap = next.start() <= last.end();
            if overlap {
                *last = *last.start()..=*last.end().max(next.end());
            }
            overlap
        });
        Self(ranges)
    }

    #[inline]
    pub fn contains(&self, wallet: WalletId) -> bool {
        let at = self.0.partition_point(|range| *range.end() < wallet);
        self.0.get(at).is_some_and(|range| range.contains(&wallet))
    }
}
