//! What a [`Transfer`] can be besides a plain payment: a hold, a capture, a void, a refund, an
//! exchange, a privileged posting or a change of terms, each with or without a deadline.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Span, Timestamp};

use crate::{
    Currency, DebitLimit, Few, Identity, Invalid, Leg, Memo, Outcome, Plan, Reason, Transfer,
    TransferId, WalletId, WalletLimits,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Operation {
    /// Empty in a request. The owner's group fills it in, and it is kept with the outcome.
    /// It comes first, so that it can be read without the rest.
    pub plan: Plan,
    pub kind: Kind,
    /// It never commits above this.
    pub deadline: Option<Timestamp>,
}

/// A leg as a caller gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AskedLeg {
    pub wallet: WalletId,
    /// Negative for a debit.
    pub change: i64,
    /// Without one, it is that of the same wallet's leg in the hold or refunded transfer, and
    /// otherwise that of the owner's wallet.
    pub currency: Option<Currency>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Transfer {
        legs: Vec<AskedLeg>,
        /// Each leg then reverses part of that transfer's leg on the same wallet.
        refunds: Option<Identity>,
        /// It may pass a limit or a freeze, as a chargeback must.
        is_privileged: bool,
    },
    /// Reserves the debits, and moves nothing.
    Hold {
        legs: Vec<AskedLeg>,
        expiry: Expiry,
    },
    /// Posts money that a hold has reserved. Without legs, it takes all that is left.
    Capture {
        hold: Identity,
        legs: Vec<AskedLeg>,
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
    /// Ends a hold and places this one in the same instant, which raises, lowers or extends it. Only what it
    /// adds needs funds.
    Replace {
        hold: Identity,
        legs: Vec<AskedLeg>,
        expiry: Expiry,
    },
    /// A final capture whose debits may exceed what is left. The excess needs funds as any debit does.
    CaptureWithTip {
        hold: Identity,
        legs: Vec<AskedLeg>,
    },
}

impl Kind {
    /// Sorted by wallet.
    pub fn legs(&self) -> &[AskedLeg] {
        match self {
            Self::Transfer { legs, .. }
            | Self::Hold { legs, .. }
            | Self::Capture { legs, .. }
            | Self::Replace { legs, .. }
            | Self::CaptureWithTip { legs, .. } => legs,
            Self::Void { .. } | Self::Amend { .. } => &[],
        }
    }

    /// The hold that it settles, or the transfer that it refunds.
    pub fn original(&self) -> Option<Identity> {
        match *self {
            Self::Transfer { refunds, .. } => refunds,
            Self::Capture { hold, .. }
            | Self::Void { hold }
            | Self::Replace { hold, .. }
            | Self::CaptureWithTip { hold, .. } => Some(hold),
            Self::Hold { .. } | Self::Amend { .. } => None,
        }
    }

    /// Of the hold that it places.
    pub fn expiry(&self) -> Option<Expiry> {
        match *self {
            Self::Hold { expiry, .. } | Self::Replace { expiry, .. } => Some(expiry),
            _ => None,
        }
    }

    /// The freeze that a request adds.
    pub fn added_freeze(&self) -> Option<WalletStatus> {
        match *self {
            Self::Amend { amendment: Amendment::Freeze(it), .. } => Some(it),
            _ => None,
        }
    }

    /// Whether this request is recorded as that, or may be.
    fn may_become(&self, recorded: &Self) -> bool {
        match (self.added_freeze(), recorded) {
            (Some(freeze), &Self::Amend { amendment: Amendment::Status(status), .. }) => {
                freeze.added_to(status) == status
            }
            _ => self == recorded,
        }
    }

    /// Whether it may take more of a wallet than its hold has left.
    pub fn may_exceed_hold(&self) -> bool {
        matches!(self, Self::Replace { .. } | Self::CaptureWithTip { .. })
    }

    /// Whether it is a hold that reserves nothing, and only shows that its owner may pay its other wallets.
    pub fn is_hold_for_zero(&self) -> bool {
        matches!(self, Self::Hold { legs, .. } if legs.iter().all(|leg| leg.change == 0))
    }
}

/// The last timestamp at which a hold reserves its money and can be captured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Amendment {
    /// A limit below what the wallet owes is taken, and blocks further debits.
    OverdraftLimit(i64),
    Status(WalletStatus),
    /// A cap below the balance is taken, and blocks further credits.
    MaxBalance(Option<i64>),
    /// Debits from before it count too.
    DebitLimit(Option<DebitLimit>),
    /// Adds this freeze to any that the wallet has. Only a request has it: it is recorded as the [`Self::Status`] that it gave.
    Freeze(WalletStatus),
}

impl Amendment {
    fn check(self) -> Result<(), Invalid> {
        match self {
            Self::OverdraftLimit(..0) => Err(Invalid::Terms),
            Self::Freeze(status) if !status.is_freeze() => Err(Invalid::Terms),
            Self::OverdraftLimit(_) | Self::Status(_) | Self::Freeze(_) => Ok(()),
            Self::MaxBalance(max_balance) => {
                WalletLimits { max_balance, debit_limit: None }.check()
            }
            Self::DebitLimit(debit_limit) => {
                WalletLimits { max_balance: None, debit_limit }.check()
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WalletStatus {
    #[default]
    Open,
    DebitsFrozen,
    Frozen,
    /// For good. A wallet closes only with nothing posted or held.
    Closed,
    ///  It lets a wallet be emptied and closed while others still try to pay it.
    CreditsFrozen,
}

impl WalletStatus {
    /// In the order of their discriminants, which are on disk.
    pub const ALL: [Self; 5] =
        [Self::Open, Self::DebitsFrozen, Self::Frozen, Self::Closed, Self::CreditsFrozen];

    pub fn is_freeze(self) -> bool {
        matches!(self, Self::DebitsFrozen | Self::CreditsFrozen | Self::Frozen)
    }

    /// The status that has this freeze, and any that `present` has.
    pub fn added_to(self, present: Self) -> Self {
        if present.is_freeze() && present != self { Self::Frozen } else { self }
    }

    /// As commands and histories spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::DebitsFrozen => "debits-frozen",
            Self::CreditsFrozen => "credits-frozen",
            Self::Frozen => "frozen",
            Self::Closed => "closed",
        }
    }
}

/// A wallet as of some timestamp. It can spend `posted - held + overdraft_limit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletState {
    pub currency: Currency,
    pub posted: i64,
    pub held: i64,
    pub overdraft_limit: i64,
    pub status: WalletStatus,
    pub limits: WalletLimits,
}

impl WalletState {
    pub const WORDS: usize = 4 + WalletLimits::WORDS;

    /// In this form it travels between nodes as balances do.
    pub fn to_words(self) -> [i64; Self::WORDS] {
        let Self { currency: Currency([a, b, c]), posted, held, overdraft_limit, status, limits } =
            self;
        let (rest, [cap, amount, window]) =
            (u32::from_le_bytes([a, b, c, status as u8]), limits.to_words());
        [posted, held, overdraft_limit, rest.into(), cap, amount, window]
    }

    pub fn all_in(words: &[i64]) -> Vec<Self> {
        words.as_chunks().0.iter().map(Self::from_words).collect()
    }

    fn from_words(
        &[posted, held, overdraft_limit, rest, limits @ ..]: &[i64; Self::WORDS],
    ) -> Self {
        let [a, b, c, status, ..] = rest.to_le_bytes();
        let status = WalletStatus::ALL[usize::from(status) % WalletStatus::ALL.len()];
        let limits = WalletLimits::from_words(limits);
        Self { currency: Currency([a, b, c]), posted, held, overdraft_limit, status, limits }
    }
}

/// What one hold still reserves of one wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenHold {
    pub hold: Identity,
    pub amount: i64,
    pub expiry: Timestamp,
}

/// What a capture, void or refund took of one wallet's leg in its original.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draw {
    pub original: Identity,
    pub wallet: WalletId,
    /// [`Draw::taken`], and perhaps [`Draw::ENDS_HOLD`].
    pub amount: i64,
}

impl Draw {
    /// A void or final capture sets this bit in its amount for the hold's owner. So whatever keeps or carries
    /// a draw has the hold's end too. In a note, a replacement sets it for one more wallet.
    pub const ENDS_HOLD: i64 = i64::MIN;

    pub fn taken(self) -> i64 {
        self.amount & !Self::ENDS_HOLD
    }

    pub fn ends_hold(self) -> bool {
        self.amount & Self::ENDS_HOLD != 0
    }
}

impl Transfer {
    /// Checks all that can be checked without the ledger, and puts it in canonical form. What
    /// [`Transfer::new`] could have made comes out the same.
    ///
    /// Without an `owner`, a capture, void or refund has that of its original, a change of terms its
    /// wallet, and any other its lowest-numbered debited wallet.
    pub fn of_kind(
        id: TransferId,
        owner: Option<WalletId>,
        mut kind: Kind,
        deadline: Option<Timestamp>,
        memo: Memo,
    ) -> Result<Self, Invalid> {
        memo.check()?;
        let usual_owner = match kind {
            Kind::Hold { expiry: Expiry::After(span), .. }
            | Kind::Replace { expiry: Expiry::After(span), .. }
                if span <= Span::ZERO =>
            {
                return Err(Invalid::Expiry);
            }
            Kind::Amend { amendment, .. } if let Err(invalid) = amendment.check() => {
                return Err(invalid);
            }
            Kind::Amend { wallet, .. } if owner.is_some_and(|owner| owner != wallet) => {
                return Err(Invalid::WrongOwner { required: wallet });
            }
            // Its legs would come from another group's answer, and a decline could rest on old ones.
            Kind::Capture { hold, ref legs, .. }
                if legs.is_empty() && owner.is_some_and(|owner| owner != hold.owner) =>
            {
                return Err(Invalid::WrongOwner { required: hold.owner });
            }
            // Likewise what it adds to the hold.
            Kind::Replace { hold, .. } | Kind::CaptureWithTip { hold, .. }
                if owner.is_some_and(|owner| owner != hold.owner) =>
            {
                return Err(Invalid::WrongOwner { required: hold.owner });
            }
            Kind::Amend { wallet, .. } => Some(wallet),
            _ => kind.original().map(|original| original.owner),
        };
        let leg = |it: &AskedLeg| Leg { wallet: it.wallet, change: it.change };
        let legs: Few<Leg> = kind.legs().iter().map(leg).collect();
        let mut transfer = match usual_owner.map(|it| Identity { owner: owner.unwrap_or(it), id }) {
            Some(identity)
                if legs.is_empty()
                    && !matches!(kind, Kind::Transfer { .. })
                    && !kind.may_exceed_hold() =>
            {
                Self { identity, legs, currency: None, memo, operation: None }
            }
            Some(identity) => {
                let among_legs = owner.filter(|_| owner != usual_owner);
                Self { identity, ..Self::new(id, among_legs, legs, None, memo)? }
            }
            None if let Some(owner) = owner.filter(|_| kind.is_hold_for_zero()) => {
                Self::of_zeros(Identity { owner, id }, legs, memo)?
            }
            None => Self::new(id, owner, legs, None, memo)?,
        };
        if let Kind::Transfer { legs, .. }
        | Kind::Hold { legs, .. }
        | Kind::Capture { legs, .. }
        | Kind::Replace { legs, .. }
        | Kind::CaptureWithTip { legs, .. } = &mut kind
        {
            legs.sort_unstable_by_key(|leg| leg.wallet);
        }
        match &kind {
            Kind::Transfer { legs, refunds: None, is_privileged: false }
                if deadline.is_none() && legs.iter().all(|it| it.currency == legs[0].currency) =>
            {
                return Ok(Self { currency: legs[0].currency, ..transfer });
            }
            Kind::Hold { .. } | Kind::Replace { .. } => {
                transfer.legs.iter_mut().for_each(|leg| leg.change = 0)
            }
            _ => {}
        }
        transfer.operation = Some(Box::new(Operation { plan: Plan::default(), kind, deadline }));
        Ok(transfer)
    }

    /// As [`Transfer::new`] would make it, if its legs did not have to move something.
    fn of_zeros(identity: Identity, mut legs: Few<Leg>, memo: Memo) -> Result<Self, Invalid> {
        let Identity { owner, id } = identity;
        legs.sort_unstable_by_key(|leg| leg.wallet);
        match Self::new(id, Some(owner), legs.clone(), None, memo.clone()) {
            Err(Invalid::MovesNothing) if legs.iter().any(|leg| leg.wallet == owner) => {
                Ok(Self { identity, legs, currency: None, memo, operation: None })
            }
            Err(Invalid::MovesNothing) => Err(Invalid::OwnerNotALeg { owner }),
            other => other,
        }
    }

    /// This change of terms, as one that sets the whole status.
    pub fn with_status(&self, status: WalletStatus) -> Self {
        let mut transfer = self.clone();
        if let Some(Operation { kind: Kind::Amend { amendment, .. }, .. }) =
            transfer.operation.as_deref_mut()
        {
            *amendment = Amendment::Status(status);
        }
        transfer
    }

    /// `None` for a plain transfer.
    #[inline]
    pub fn kind(&self) -> Option<&Kind> {
        self.operation.as_ref().map(|operation| &operation.kind)
    }

    /// See [`Kind::original`].
    #[inline]
    pub fn original(&self) -> Option<Identity> {
        self.kind()?.original()
    }

    /// Whether it is a void or a final capture, or replaces its hold.
    #[inline]
    pub fn ends_hold(&self) -> bool {
        match self.kind() {
            Some(Kind::Void { .. } | Kind::Replace { .. } | Kind::CaptureWithTip { .. }) => true,
            Some(Kind::Capture { legs, keeps_rest, .. }) => legs.is_empty() || !keeps_rest,
            _ => false,
        }
    }

    /// The wallets that a request is known to touch before it is planned. Some may come twice.
    #[inline]
    pub fn named_wallets(&self) -> impl Iterator<Item = WalletId> {
        let owners = [self.operation.as_ref().map(|_| self.identity), self.original()];
        owners
            .into_iter()
            .flatten()
            .map(|it| it.owner)
            .chain(self.legs.iter().map(|leg| leg.wallet))
    }

    /// Whether callers asked for the same, whatever has been planned for either since.
    #[inline]
    pub fn is_same_request(&self, other: &Self) -> bool {
        match (&self.operation, &other.operation) {
            (Some(one), Some(two)) => {
                (self.identity, &self.memo, one.deadline)
                    == (other.identity, &other.memo, two.deadline)
                    && (one.kind.may_become(&two.kind) || two.kind.may_become(&one.kind))
            }
            _ => self == other,
        }
    }

    /// The wallets that a token must be allowed to debit in order to send this.
    ///
    /// For a capture or a void that is the hold's owner alone. Whoever placed the hold was allowed
    /// to debit the held wallets, and by choosing the owner said who may settle it. What may exceed the hold takes both.
    pub fn authorising_wallets(&self) -> impl Iterator<Item = WalletId> {
        let (plain, asked, owner): (&[Leg], &[AskedLeg], _) = match self.kind() {
            None => (&self.legs, &[], None),
            Some(Kind::Transfer { legs, .. } | Kind::Hold { legs, .. }) => (&[], legs, None),
            Some(kind) if kind.may_exceed_hold() => (&[], kind.legs(), Some(self.identity.owner)),
            Some(kind) => (&[], &[], Some(kind.original().unwrap_or(self.identity).owner)),
        };
        let plain = plain.iter().filter(|leg| leg.change < 0).map(|leg| leg.wallet);
        plain.chain(asked.iter().filter(|leg| leg.change < 0).map(|leg| leg.wallet)).chain(owner)
    }

    /// Whether it passes or changes a wallet's terms. Like opening a wallet, that can create money.
    pub fn overrides_terms(&self) -> bool {
        matches!(self.kind(), Some(Kind::Amend { .. } | Kind::Transfer { is_privileged: true, .. }))
    }

    /// Why it cannot commit at this timestamp or any later one, if it has been planned.
    #[inline]
    pub fn too_late_at(&self, timestamp: Timestamp) -> Option<Reason> {
        let Operation { plan, deadline, kind } = self.operation.as_deref()?;
        let has_passed = |expiry| matches!(expiry, Some(Expiry::At(it)) if timestamp > it);
        match *deadline {
            Some(deadline) if timestamp > deadline => Some(Reason::Deadline),
            _ if has_passed(plan.hold.map(|it| it.1)) || has_passed(kind.expiry()) => {
                Some(Reason::Expired)
            }
            _ => None,
        }
    }

    /// Its outcome if every group has prepared it, and this is the highest of their stamps.
    #[inline]
    pub fn outcome_at(&self, timestamp: Timestamp) -> Outcome {
        match self.too_late_at(timestamp) {
            None => Outcome::confirmed(timestamp),
            Some(reason) => Outcome::declined(timestamp, self.identity.owner, reason),
        }
    }
}
