//! Holds, captures, voids, refunds, changes of terms and deadlines, as a history has them.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{
    self as model, Amendment, AskedLeg, Expiry, Few, Identity, Invalid, Leg, Transfer, WalletId,
};
use meridian_time::Timestamp;

/// Unlike a [`Transfer`] it may be invalid, and it has no currencies or reference.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Operation {
    pub identity: Identity,
    pub kind: Kind,
    /// As the caller gave them.
    pub legs: Few<Leg>,
    pub deadline: Option<Deadline>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Transfer { refunds: Option<Identity>, is_privileged: bool },
    Hold(Expiry),
    Capture { hold: Identity, keeps_rest: bool },
    Void { hold: Identity },
    Amend { wallet: WalletId, amendment: Amendment },
    Replace { hold: Identity, expiry: Expiry },
    CaptureWithTip { hold: Identity },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Deadline {
    At(Timestamp),
    /// In a trace: so many microseconds into the run. Its sender turns that into a timestamp.
    IntoRun(u64),
}

impl Kind {
    pub const PLAIN: Self = Self::Transfer { refunds: None, is_privileged: false };

    /// The hold that it settles, or the transfer that it refunds.
    pub fn original(self) -> Option<Identity> {
        match self {
            Self::Transfer { refunds, .. } => refunds,
            Self::Capture { hold, .. }
            | Self::Void { hold }
            | Self::Replace { hold, .. }
            | Self::CaptureWithTip { hold } => Some(hold),
            Self::Hold(_) | Self::Amend { .. } => None,
        }
    }

    /// The owner of a request that names none.
    pub fn default_owner(self, legs: &[Leg]) -> WalletId {
        let first_debit = || legs.iter().filter(|leg| leg.change < 0).map(|leg| leg.wallet).min();
        match self {
            Self::Amend { wallet, .. } => wallet,
            _ => self.original().map(|it| it.owner).or_else(first_debit).unwrap_or(0),
        }
    }
}

impl Operation {
    /// With the default owner, and no deadline.
    pub fn new(id: model::TransferId, kind: Kind, legs: Few<Leg>) -> Self {
        let identity = Identity { owner: kind.default_owner(&legs), id };
        Self { identity, kind, legs, deadline: None }
    }

    pub fn valid_until(&self) -> Option<Timestamp> {
        if let Some(Deadline::At(timestamp)) = self.deadline { Some(timestamp) } else { None }
    }
}

/// What its caller asked for.
impl From<&Transfer> for Operation {
    fn from(transfer: &Transfer) -> Self {
        let identity = transfer.identity;
        let Some(model::Operation { kind, deadline, .. }) = transfer.operation.as_deref() else {
            return Self {
                identity,
                kind: Kind::PLAIN,
                legs: transfer.legs.clone(),
                deadline: None,
            };
        };
        let legs = kind.legs().iter().map(|it| Leg { wallet: it.wallet, change: it.change });
        let kind = match *kind {
            model::Kind::Transfer { refunds, is_privileged, .. } => {
                Kind::Transfer { refunds, is_privileged }
            }
            model::Kind::Hold { expiry, .. } => Kind::Hold(expiry),
            model::Kind::Capture { hold, keeps_rest, .. } => Kind::Capture { hold, keeps_rest },
            model::Kind::Void { hold } => Kind::Void { hold },
            model::Kind::Amend { wallet, amendment } => Kind::Amend { wallet, amendment },
            model::Kind::Replace { hold, expiry, .. } => Kind::Replace { hold, expiry },
            model::Kind::CaptureWithTip { hold, .. } => Kind::CaptureWithTip { hold },
        };
        Self { identity, kind, legs: legs.collect(), deadline: deadline.map(Deadline::At) }
    }
}

impl TryFrom<&Operation> for Transfer {
    type Error = Invalid;
    fn try_from(operation: &Operation) -> Result<Self, Invalid> {
        let asked = |&Leg { wallet, change }| AskedLeg { wallet, change, currency: None };
        let legs = operation.legs.iter().map(asked).collect();
        let kind = match operation.kind {
            Kind::Transfer { refunds, is_privileged } => {
                model::Kind::Transfer { legs, refunds, is_privileged }
            }
            Kind::Hold(expiry) => model::Kind::Hold { legs, expiry },
            Kind::Capture { hold, keeps_rest } => model::Kind::Capture { hold, legs, keeps_rest },
            Kind::Void { hold } => model::Kind::Void { hold },
            Kind::Amend { wallet, amendment } => model::Kind::Amend { wallet, amendment },
            Kind::Replace { hold, expiry } => model::Kind::Replace { hold, legs, expiry },
            Kind::CaptureWithTip { hold } => model::Kind::CaptureWithTip { hold, legs },
        };
        let Identity { owner, id } = operation.identity;
        Self::of_kind(id, Some(owner), kind, operation.valid_until(), Default::default())
    }
}
