//! Turning a transfer's legs into postings, for the owner's group and a participant alike.

use meridian_model::{Currency, Few, GroupPlan, Invalid, Leg, WalletId};
use meridian_protocol::ports::{Book, Safeguard, Slot};
use meridian_time::Timestamp;

use super::Leader;
use crate::ledger::Posting;

/// Why a transfer's legs cannot be looked up.
pub enum LookupError {
    /// A wallet may be among those being opened.
    NotYet,
    Invalid(Invalid),
}

impl<B: Book> Leader<'_, B> {
    /// Looks the legs up as of the request's stamp, so that every try of it gets the same verdict.
    /// With no `currency`, the first wallet sets it. A `plan` has a step for each of these legs.
    #[inline(always)]
    pub(super) fn look_up<'l>(
        &self,
        legs: impl Iterator<Item = &'l Leg>,
        plan: Option<&GroupPlan>,
        stamp: Timestamp,
        currency: &mut Option<Currency>,
    ) -> Result<Few<Posting>, LookupError> {
        if let Some(plan) = plan {
            *currency = plan.own.steps.first().map(|step| step.currency);
            return self.look_up_steps(legs.copied().collect(), plan, stamp);
        }
        let mut postings = Few::default();
        for &Leg { wallet, change } in legs {
            postings.push(Posting::plain(self.slot_of(wallet, stamp, currency)?, change));
        }
        Ok(postings)
    }

    #[inline(never)]
    fn look_up_steps(
        &self,
        legs: Few<Leg>,
        plan: &GroupPlan,
        stamp: Timestamp,
    ) -> Result<Few<Posting>, LookupError> {
        let postings = legs.iter().zip(&plan.own.steps).map(|(leg, step)| {
            let slot = self.slot_of(leg.wallet, stamp, &mut Some(step.currency))?;
            Ok(Posting::plain(slot, leg.change).with(step.action))
        });
        postings.collect()
    }

    #[inline]
    pub(super) fn slot_of(
        &self,
        wallet: WalletId,
        stamp: Timestamp,
        currency: &mut Option<Currency>,
    ) -> Result<Slot, LookupError> {
        let (slot, account) = match self.ledger.find_at(wallet, stamp) {
            Ok(found) => found,
            Err(_) if self.leadership.openings.any_by(stamp) => return Err(LookupError::NotYet),
            Err(unknown) => {
                return Err(LookupError::Invalid(self.opened_later(wallet).unwrap_or(unknown)));
            }
        };
        let holds = account.terms.currency;
        let expected = *currency.get_or_insert(holds);
        if holds != expected {
            return Err(LookupError::Invalid(Invalid::WrongCurrency { wallet, holds, expected }));
        }
        Ok(slot)
    }

    /// If the stamp is from clocks that stood still, the opening may have been confirmed before the
    /// request began. So the wallet is not denied, and the front makes a refusal of this verdict.
    #[cold]
    fn opened_later(&self, wallet: WalletId) -> Option<Invalid> {
        let book = &self.ledger.book;
        let slot = book.find(wallet).filter(|_| self.lane.turn.keeps(Safeguard::ReadRound))?;
        Some(Invalid::FutureTimestamp { timestamp: book.account(slot).opened_at })
    }
}
