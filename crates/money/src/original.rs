//! What is left of a hold or transfer. Its captures, voids and refunds take
//! turns in its owner's group, so together they never exceed it.

use std::collections::BTreeMap;

use meridian_model::{Action, Currency, Kind, Transfer, WalletId};
use meridian_time::Timestamp;

use crate::plan::ResolvedLeg;

/// A confirmed operation that others can draw on.
#[derive(Clone, Debug)]
pub struct Original {
    /// Sorted by wallet.
    pub(crate) legs: Vec<ResolvedLeg>,
    /// Only a hold has one.
    pub expiry: Option<Timestamp>,
    drawn: BTreeMap<WalletId, i64>,
    /// All that a hold still reserves of some wallets, as their groups have it. After a write-off
    /// that can be less than what has not been drawn.
    pub reserved: BTreeMap<WalletId, i64>,
    /// The same where it is more, because the wallet's group has lost a draw that still counts.
    pub over_reserved: BTreeMap<WalletId, i64>,
}

/// How much a planned operation takes of each wallet's leg in its original, if it is confirmed.
pub fn draws(transfer: &Transfer) -> impl Iterator<Item = (WalletId, i64)> {
    let drawing = transfer.operation.iter().filter(|it| it.kind.original().is_some());
    let steps = drawing.flat_map(|it| &it.plan.steps).zip(transfer.legs.iter());
    let amounts = steps.map(|(step, leg)| match step.action {
        Action::Release(amount) => (leg.wallet, amount),
        // No leg is larger, so nothing is left of it.
        Action::FORGO => (leg.wallet, i64::MAX),
        _ => (leg.wallet, leg.change.wrapping_abs()),
    });
    amounts.filter(|&(_, amount)| amount != 0)
}

impl Original {
    /// Of an operation that was confirmed at `timestamp`, and whose owner's wallet holds `currency`.
    /// `drawn` has the wrapping sums of the [`draws`] on it so far.
    pub fn new(
        transfer: &Transfer,
        timestamp: Timestamp,
        currency: Currency,
        drawn: BTreeMap<WalletId, i64>,
    ) -> Option<Self> {
        let steps = transfer.operation.as_ref().map_or(&[][..], |it| &it.plan.steps);
        let (held, expiry) = match transfer.kind() {
            Some(Kind::Void { .. } | Kind::Amend { .. }) => return None,
            Some(Kind::Hold { legs, expiry }) => {
                (&legs[..], Some(expiry.of_hold_placed_at(timestamp)))
            }
            Some(Kind::Transfer { .. } | Kind::Capture { .. }) | None => (&[][..], None),
        };
        let legs = transfer.legs.iter().enumerate().map(|(at, leg)| ResolvedLeg {
            wallet: leg.wallet,
            change: held.get(at).map_or(leg.change, |held| held.change),
            currency: steps.get(at).map_or(currency, |step| step.currency),
        });
        let (reserved, over_reserved) = Default::default();
        Some(Self { legs: legs.collect(), expiry, drawn, reserved, over_reserved })
    }

    pub fn leg_count(&self) -> usize {
        self.legs.len()
    }

    pub fn payers(&self) -> impl Iterator<Item = WalletId> {
        self.legs.iter().filter(|leg| leg.change < 0).map(|leg| leg.wallet)
    }

    pub(crate) fn leg(&self, wallet: WalletId) -> Option<ResolvedLeg> {
        self.legs.binary_search_by_key(&wallet, |leg| leg.wallet).ok().map(|at| self.legs[at])
    }

    pub(crate) fn change_of(&self, wallet: WalletId) -> i64 {
        self.leg(wallet).map_or(0, |leg| leg.change)
    }

    /// How much of the wallet's leg has not been drawn. Captures may have paid it more than that leg.
    pub(crate) fn undrawn(&self, wallet: WalletId) -> i64 {
        let drawn = self.drawn.get(&wallet).map_or(0, |&drawn| drawn as u64);
        self.change_of(wallet).unsigned_abs().saturating_sub(drawn) as i64
    }

    pub(crate) fn left(&self, wallet: WalletId) -> i64 {
        self.undrawn(wallet).min(self.reserved.get(&wallet).copied().unwrap_or(i64::MAX))
    }

    /// What settling the hold releases of the wallet.
    pub(crate) fn releasable(&self, wallet: WalletId) -> i64 {
        self.left(wallet).max(self.over_reserved.get(&wallet).copied().unwrap_or(0))
    }

    /// The debits that have not been drawn, and of which nothing is reserved.
    pub(crate) fn lost_debits(&self) -> impl Iterator<Item = &ResolvedLeg> {
        let is_lost = |wallet| self.undrawn(wallet) > 0 && self.releasable(wallet) == 0;
        self.legs.iter().filter(move |leg| leg.change < 0 && is_lost(leg.wallet))
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.legs.iter().all(|leg| leg.change >= 0 || self.undrawn(leg.wallet) == 0)
    }

    /// The debits of which something is left.
    pub(crate) fn open_debits(&self) -> impl Iterator<Item = &ResolvedLeg> {
        self.legs.iter().filter(|leg| leg.change < 0 && self.left(leg.wallet) > 0)
    }
}
