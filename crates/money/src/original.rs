//! What is left of a hold or transfer. Its captures, voids and refunds take
//! turns in its owner's group, so together they never exceed it.

use std::collections::BTreeMap;

use meridian_model::{
    Action, Currency, Draw, HoldState, Kind, Leg, LegRemainder, Remainder, Step, Transfer,
    TransferId, WalletId,
};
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
    has_ended: bool,
    /// The owner of a hold for zero.
    payer_of_zero: Option<WalletId>,
    /// What a hold still reserves of some wallets, as their groups have it, or `None` if one has lost the
    /// wallet itself. After a write-off that can be more or less than what has not been drawn.
    pub reserved: BTreeMap<WalletId, Option<i64>>,
}

/// What a planned operation takes of its original, if it is confirmed.
pub fn draws(transfer: &Transfer) -> impl Iterator<Item = Draw> {
    let drawing = transfer.original().zip(transfer.operation.as_ref());
    drawing.into_iter().flat_map(move |(original, operation)| {
        let draw = move |(step, leg): (&Step, &Leg)| {
            let taken = match step.action {
                Action::Release(_) | Action::Replace { .. } => step.action.released(),
                _ => leg.change.wrapping_abs(),
            };
            let ends = leg.wallet == original.owner && transfer.ends_hold();
            let amount = if ends { taken | Draw::ENDS_HOLD } else { taken };
            Draw { original, wallet: leg.wallet, amount }
        };
        operation.plan.steps.iter().zip(transfer.legs.iter()).map(draw).filter(|it| it.amount != 0)
    })
}

/// The same, as the groups that [note](Transfer::needs_note) it keep it. A replacement marks the hold's end on
/// a second wallet too, so that a group which has lost the replacement can tell it from a void.
pub fn noted_draws(transfer: &Transfer) -> Vec<(WalletId, i64)> {
    let mut amounts = BTreeMap::from_iter(draws(transfer).map(|it| (it.wallet, it.amount)));
    if let Some(Kind::Replace { hold, .. }) = transfer.kind()
        && let Some(second) = transfer.legs.iter().find(|leg| leg.wallet != hold.owner)
    {
        *amounts.entry(second.wallet).or_default() |= Draw::ENDS_HOLD;
    }
    amounts.into_iter().collect()
}

impl Original {
    /// Of an operation that was confirmed at `timestamp`, and whose owner's wallet holds `currency`.
    pub fn new(transfer: &Transfer, timestamp: Timestamp, currency: Currency) -> Option<Self> {
        let steps = transfer.operation.as_ref().map_or(&[][..], |it| &it.plan.steps);
        let (held, expiry) = match transfer.kind() {
            Some(Kind::Void { .. } | Kind::Amend { .. }) => return None,
            Some(Kind::Hold { legs, expiry } | Kind::Replace { legs, expiry, .. }) => {
                (&legs[..], Some(expiry.of_hold_placed_at(timestamp)))
            }
            Some(Kind::Transfer { .. } | Kind::Capture { .. } | Kind::CaptureWithTip { .. })
            | None => (&[][..], None),
        };
        let legs = transfer.legs.iter().enumerate().map(|(at, leg)| ResolvedLeg {
            wallet: leg.wallet,
            change: held
                .binary_search_by_key(&leg.wallet, |it| it.wallet)
                .map_or(leg.change, |at| held[at].change),
            currency: steps.get(at).map_or(currency, |step| step.currency),
        });
        let (drawn, reserved) = Default::default();
        let payer_of_zero =
            transfer.kind().filter(|it| it.is_hold_for_zero()).map(|_| transfer.identity.owner);
        Some(Self {
            legs: legs.collect(),
            expiry,
            drawn,
            has_ended: false,
            payer_of_zero,
            reserved,
        })
    }

    /// Counts one of the [`draws`] on it, or a wrapping sum of what several have taken.
    pub fn count(&mut self, wallet: WalletId, taken: i64) {
        let sum = self.drawn.entry(wallet).or_default();
        *sum = (*sum as u64).saturating_add(taken as u64) as i64;
    }

    pub fn end(&mut self) {
        self.has_ended = true;
    }

    pub fn may_have_unrecorded_end(&self) -> bool {
        self.expiry.is_some() && !self.drawn.is_empty() && !self.is_settled()
    }

    /// `total` is the wrapping sum of what the draws that have been counted took of all wallets. A capture that
    /// keeps the rest credits just what it releases, so any difference shows a void or a final capture.
    pub fn infer_end(&mut self, total: i64) {
        self.has_ended |= self.released() != total.wrapping_sub(self.released());
    }

    /// The wrapping sum of what has been drawn from its debits.
    fn released(&self) -> i64 {
        let taken = self.debits().filter_map(|leg| self.drawn.get(&leg.wallet));
        taken.fold(0, |sum, &it| sum.wrapping_add(it))
    }

    pub fn is_untouched(&self) -> bool {
        self.drawn.is_empty() && !self.has_ended
    }

    /// `total` is as for [`Self::infer_end`]. `replacement` is set if it has one, with the id if that is known.
    pub fn remainder(
        &self,
        total: i64,
        replacement: Option<Option<TransferId>>,
        at: Timestamp,
    ) -> Remainder {
        let Some(expiry) = self.expiry else {
            let of = |&ResolvedLeg { wallet, change, .. }| {
                let left = self.undrawn(wallet);
                LegRemainder { wallet, left, refunded: change.abs() - left }
            };
            let legs = self.legs.iter().filter(|leg| leg.change != 0).map(of).collect();
            return Remainder { hold_state: None, replaced_by: None, captured: None, legs };
        };
        let paid = total.wrapping_sub(self.released());
        let has_paid = paid != 0 || self.drawn.keys().any(|&it| self.change_of(it) > 0);
        let state = match self.is_settled() {
            true if replacement.is_some() => HoldState::Replaced,
            true if has_paid => HoldState::Captured,
            true => HoldState::Voided,
            false if at > expiry => HoldState::Expired,
            false => HoldState::Open,
        };
        let of = |&ResolvedLeg { wallet, .. }| {
            let left = if state == HoldState::Open { self.undrawn(wallet) } else { 0 };
            LegRemainder { wallet, left, refunded: 0 }
        };
        let has_sum = self.debits().is_sorted_by(|one, next| one.currency == next.currency)
            && self.debits().try_fold(0, |sum: i64, it| sum.checked_sub(it.change)).is_some();
        let (captured, legs) = (has_sum.then_some(paid), self.debits().map(of).collect());
        Remainder { hold_state: Some(state), replaced_by: replacement.flatten(), captured, legs }
    }

    pub fn leg_count(&self) -> usize {
        self.legs.len()
    }

    pub fn payers(&self) -> impl Iterator<Item = (WalletId, Currency)> {
        self.debits().map(|leg| (leg.wallet, leg.currency))
    }

    pub(crate) fn debits(&self) -> impl Iterator<Item = &ResolvedLeg> {
        self.legs.iter().filter(|leg| leg.change < 0)
    }

    pub(crate) fn leg(&self, wallet: WalletId) -> Option<ResolvedLeg> {
        self.legs.binary_search_by_key(&wallet, |leg| leg.wallet).ok().map(|at| self.legs[at])
    }

    pub(crate) fn change_of(&self, wallet: WalletId) -> i64 {
        self.leg(wallet).map_or(0, |leg| leg.change)
    }

    /// Whether a capture may debit the wallet. Of a hold for zero, that takes a tip.
    pub(crate) fn holds(&self, wallet: WalletId, with_tip: bool) -> bool {
        self.change_of(wallet) < 0 || with_tip && self.payer_of_zero == Some(wallet)
    }

    /// How much of the wallet's leg has not been drawn. Captures may have paid it more than that leg.
    pub(crate) fn undrawn(&self, wallet: WalletId) -> i64 {
        let drawn = self.drawn.get(&wallet).map_or(0, |&drawn| drawn as u64);
        self.change_of(wallet).unsigned_abs().saturating_sub(drawn) as i64
    }

    pub(crate) fn left(&self, wallet: WalletId) -> i64 {
        self.undrawn(wallet).min(self.releasable(wallet))
    }

    /// What ending the hold releases of the wallet.
    pub(crate) fn releasable(&self, wallet: WalletId) -> i64 {
        self.reserved.get(&wallet).map_or_else(|| self.undrawn(wallet), |it| it.unwrap_or(0))
    }

    /// The debits that have not been drawn, and of whose wallets nothing is reserved.
    pub(crate) fn lost_debits(&self) -> impl Iterator<Item = &ResolvedLeg> {
        let is_lost = |it| self.undrawn(it) > 0 && self.reserved.get(&it) == Some(&Some(0));
        self.debits().filter(move |leg| is_lost(leg.wallet))
    }

    /// Captures that keep the rest settle a hold too, once they have taken all of it.
    pub(crate) fn is_settled(&self) -> bool {
        self.has_ended
            || self.payer_of_zero.is_none()
                && self.debits().all(|leg| self.undrawn(leg.wallet) == 0)
    }

    /// The debits of which something is left.
    pub(crate) fn open_debits(&self) -> impl Iterator<Item = &ResolvedLeg> {
        self.debits().filter(|leg| self.left(leg.wallet) > 0)
    }
}
