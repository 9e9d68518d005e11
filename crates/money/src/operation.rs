//! What a caller can ask of the ledger, in canonical form.

use meridian_model::{
    Currency, Identity, Invalid, Leg, REFERENCE_BYTES_MAX, Transfer, TransferId, WalletId,
};
use meridian_time::{Span, Timestamp};

/// A leg with its currency. A caller may leave that out, as `Posting<Option<Currency>>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting<C = Currency> {
    pub wallet: WalletId,
    /// Negative for a debit.
    pub change: i64,
    pub currency: C,
}

/// Legs as a caller gives them. One that names no currency takes that of the same wallet's leg in the
/// hold or transfer that is drawn on, and otherwise that of the owner's wallet.
pub type Legs = Vec<Posting<Option<Currency>>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    Transfer {
        legs: Legs,
        /// Each leg then reverses part of that transfer's leg on the same wallet.
        refunds: Option<Identity>,
        /// It may pass a limit or a freeze, as a chargeback must.
        is_privileged: bool,
    },
    /// Reserves the debits, and posts nothing.
    Hold {
        legs: Legs,
        expiry: Expiry,
    },
    /// Posts money that a hold has reserved. Without legs, it takes all that is left.
    Capture {
        hold: Identity,
        legs: Legs,
        keeps_rest: bool,
    },
    /// Frees all that is left of a hold.
    Void {
        hold: Identity,
    },
    Amend {
        wallet: WalletId,
        amendment: Amendment,
    },
}

/// The last timestamp at which a hold reserves its money and can be captured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    At(Timestamp),
    /// Counted from the hold's own timestamp, so that every try of it has the same content.
    After(Span),
}

impl Expiry {
    pub fn of_hold_placed_at(self, timestamp: Timestamp) -> Timestamp {
        match self {
            Self::At(expiry) => expiry,
            Self::After(span) => {
                Timestamp::from_nanos(timestamp.as_nanos().saturating_add(span.as_nanos()))
            }
        }
    }
}

/// A change to a wallet's terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amendment {
    /// A limit below what the wallet owes is taken, and blocks further debits.
    OverdraftLimit(i64),
    Freeze(Freeze),
    Unfreeze,
    /// For good, and only with nothing posted or held.
    Close,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freeze {
    Debits,
    All,
}

/// Two tries are the same operation if they are equal.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Operation {
    pub identity: Identity,
    pub kind: Kind,
    /// It never commits above this.
    pub deadline: Option<Timestamp>,
    pub reference: Box<str>,
}

/// Why an operation has no outcome. Its id stays free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidOperation {
    #[error(transparent)]
    Request(#[from] Invalid),
    #[error("the legs in {currency} sum to {sum}, not to zero")]
    UnbalancedCurrency { currency: Currency, sum: i128 },
    #[error("a hold must last for some time")]
    Expiry,
    #[error("no such hold has been confirmed")]
    UnknownHold,
    #[error("no such transfer has been confirmed")]
    UnknownTransfer,
    #[error("the hold or transfer that is named allows no such leg on wallet {wallet}")]
    LegNotAllowed { wallet: WalletId },
    #[error("what is left of the hold could be shared out in several ways, so give the legs")]
    LegsNeeded,
}

impl Operation {
    /// Checks all that can be checked without the ledger. Without an `owner`, a capture or void has
    /// its hold's, a change of terms its wallet, and any other its lowest-numbered debited wallet.
    pub fn new(
        id: TransferId,
        owner: Option<WalletId>,
        mut kind: Kind,
        deadline: Option<Timestamp>,
        reference: Box<str>,
    ) -> Result<Self, InvalidOperation> {
        if reference.len() > REFERENCE_BYTES_MAX {
            return Err(Invalid::ReferenceTooLong.into());
        }
        let only = |wallet| match owner {
            Some(owner) if owner != wallet => Err(Invalid::OwnerNotALeg { owner }),
            _ => Ok(wallet),
        };
        let owner = match &mut kind {
            Kind::Hold { expiry: Expiry::After(span), .. } if *span <= Span::ZERO => {
                return Err(InvalidOperation::Expiry);
            }
            Kind::Transfer { legs, .. } | Kind::Hold { legs, .. } => check_legs(legs, owner)?,
            Kind::Capture { hold, legs, .. } if !legs.is_empty() => {
                check_legs(legs, owner.filter(|&owner| owner != hold.owner))?;
                owner.unwrap_or(hold.owner)
            }
            Kind::Capture { hold, .. } | Kind::Void { hold } => only(hold.owner)?,
            Kind::Amend { amendment: Amendment::OverdraftLimit(..0), .. } => {
                return Err(Invalid::Terms.into());
            }
            Kind::Amend { wallet, .. } => only(*wallet)?,
        };
        Ok(Self { identity: Identity { owner, id }, kind, deadline, reference })
    }

    /// The hold or transfer that it draws on. Its plan needs that.
    pub fn draws_on(&self) -> Option<Identity> {
        match self.kind {
            Kind::Transfer { refunds, .. } => refunds,
            Kind::Capture { hold, .. } | Kind::Void { hold } => Some(hold),
            Kind::Hold { .. } | Kind::Amend { .. } => None,
        }
    }
}

/// Sorts them, applies a plain transfer's rules, and returns the owner.
fn check_legs(legs: &mut Legs, owner: Option<WalletId>) -> Result<WalletId, Invalid> {
    legs.sort_unstable_by_key(|leg| leg.wallet);
    let plain = legs.iter().map(|leg| Leg { wallet: leg.wallet, change: leg.change }).collect();
    Ok(Transfer::new(0, owner, plain, None, Box::default())?.identity.owner)
}
