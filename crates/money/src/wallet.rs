//! What an operation does to one wallet, and whether the wallet allows it.

use meridian_model::{Currency, Identity, Invalid, WalletId};
use meridian_time::Timestamp;

use crate::{Amendment, Expiry, Fit, Freeze, Funds, Rule, Undecided, Vote};

/// No privilege takes a balance below this, so that its negation fits too.
const BALANCE_MIN: i64 = -i64::MAX;

/// A wallet as of some timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wallet {
    pub currency: Currency,
    pub posted: i64,
    /// The sum of the reservations that are live then. Their keeper takes off those that expire.
    pub held: i64,
    pub overdraft_limit: i64,
    pub status: Status,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Open,
    Frozen(Freeze),
    Closed,
}

/// What one hold keeps of one wallet's money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reservation {
    pub amount: i64,
    pub expiry: Timestamp,
}

impl Reservation {
    pub fn is_live_at(self, timestamp: Timestamp) -> bool {
        timestamp <= self.expiry
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub wallet: WalletId,
    /// The wallet must hold it.
    pub currency: Currency,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Post {
        change: i64,
        is_privileged: bool,
    },
    /// A hold's debit.
    Reserve {
        hold: Identity,
        amount: i64,
        expiry: Expiry,
    },
    /// A hold's credit. It moves nothing, but the wallet must be able to take money.
    Expect,
    /// Debits `take` out of a reservation, and keeps or frees the rest.
    Settle {
        hold: Identity,
        take: i64,
        frees_rest: bool,
    },
    Amend(Amendment),
}

impl Action {
    /// The hold whose reservation it is about.
    pub fn hold(self) -> Option<Identity> {
        match self {
            Self::Reserve { hold, .. } | Self::Settle { hold, .. } => Some(hold),
            Self::Post { .. } | Self::Expect | Self::Amend(_) => None,
        }
    }

    fn is_blocked_by(self, freeze: Freeze) -> bool {
        let direction = match self {
            Self::Post { is_privileged: true, .. } | Self::Amend(_) => 0,
            Self::Post { change, .. } => change.signum(),
            Self::Reserve { amount: debit, .. } | Self::Settle { take: debit, .. } => {
                -debit.signum()
            }
            Self::Expect => 1,
        };
        direction < 0 || direction > 0 && freeze == Freeze::All
    }
}

/// The steps on a wallet that have had a yes and are undecided, as they bear on one more at its stamp.
#[derive(Clone, Copy, Debug, Default)]
pub struct Claims {
    count: usize,
    /// How far they can lower and raise what the wallet can spend.
    undecided: Undecided,
    has_amendment: bool,
    has_same_hold: bool,
}

impl Claims {
    /// Takes each claim with the reservation that it is about, if that is live at the stamp of `next`.
    pub fn before(
        next: Action,
        claims: impl IntoIterator<Item = (Action, Option<Reservation>)>,
    ) -> Self {
        let mut all = Self::default();
        for (claim, reservation) in claims {
            let change = match (claim, reservation) {
                (Action::Post { change, .. }, _) => change,
                (Action::Reserve { amount, .. }, _) => -amount,
                // It has expired, but the capture may yet commit at a timestamp before that.
                (Action::Settle { take, .. }, None) => -take,
                (Action::Settle { take, frees_rest: true, .. }, Some(live)) => live.amount - take,
                (Action::Settle { .. } | Action::Expect | Action::Amend(_), _) => 0,
            };
            all.count += 1;
            all.undecided.debits += i128::from(change).min(0).abs();
            all.undecided.credits += i128::from(change).max(0);
            all.has_amendment |= matches!(claim, Action::Amend(_));
            all.has_same_hold |= claim.hold().is_some() && claim.hold() == next.hold();
        }
        all
    }
}

impl Wallet {
    /// The wallet, and the step's reservation if it is live, are as of the step's stamp.
    pub fn vote(
        wallet: Option<Self>,
        step: Step,
        reservation: Option<Reservation>,
        claims: Claims,
    ) -> Vote {
        let Step { wallet: id, currency: expected, action } = step;
        let Some(wallet) = wallet else {
            return Vote::Invalid(Invalid::UnknownWallet { wallet: id });
        };
        if wallet.currency != expected {
            let holds = wallet.currency;
            return Vote::Invalid(Invalid::WrongCurrency { wallet: id, holds, expected });
        }
        // A change of terms has the wallet to itself: any other claim could commit on either side of it.
        let is_amendment = matches!(action, Action::Amend(_));
        if claims.has_amendment || claims.has_same_hold || is_amendment && claims.count > 0 {
            return Vote::Wait;
        }
        match (action, wallet.status) {
            (Action::Settle { take: 0, .. }, _) => Vote::Yes,
            (_, Status::Closed) => Rule::Closed.on(id),
            (_, Status::Frozen(freeze)) if action.is_blocked_by(freeze) => Rule::Frozen.on(id),
            (Action::Post { change, is_privileged }, _) => {
                wallet.vote_on_change(id, change, is_privileged, claims)
            }
            (Action::Reserve { amount, .. }, _) => match wallet
                .vote_on_change(id, -amount, false, claims)
            {
                Vote::Yes
                    if i128::from(wallet.held) + claims.undecided.debits + i128::from(amount)
                        > i64::MAX.into() =>
                {
                    overflow(id, claims)
                }
                vote => vote,
            },
            // Held money is the hold's already, so no limit applies.
            (Action::Settle { take, .. }, _) if take > reservation.map_or(0, |it| it.amount) => {
                Rule::Exceeded.on(id)
            }
            (Action::Amend(Amendment::Close), _) if (wallet.posted, wallet.held) != (0, 0) => {
                Rule::NotEmpty.on(id)
            }
            (Action::Settle { .. } | Action::Expect | Action::Amend(_), _) => Vote::Yes,
        }
    }

    fn vote_on_change(
        self,
        id: WalletId,
        change: i64,
        is_privileged: bool,
        claims: Claims,
    ) -> Vote {
        let fit = |lowest: i64| {
            let lowest_balance = i128::from(lowest) + i128::from(self.held);
            Funds::new(self.posted, lowest_balance, claims.undecided).fit(change)
        };
        match fit(-self.overdraft_limit) {
            Fit::Fits => Vote::Yes,
            Fit::Overflows | Fit::MayOverflow => overflow(id, claims),
            Fit::Short if !is_privileged => Rule::Funds.on(id),
            // It could commit below an undecided debit, and spend what that was promised.
            _ if !is_privileged || claims.undecided.debits > 0 => Vote::Wait,
            _ if fit(BALANCE_MIN) == Fit::Fits => Vote::Yes,
            _ => overflow(id, claims),
        }
    }

    /// Applies a confirmed step. `reservation` is the step's own, if that is still counted in `held`.
    pub fn apply(
        &mut self,
        action: Action,
        timestamp: Timestamp,
        reservation: &mut Option<Reservation>,
    ) {
        match action {
            Action::Post { change, .. } => self.posted += change,
            Action::Reserve { amount, expiry, .. } => {
                self.held += amount;
                *reservation =
                    Some(Reservation { amount, expiry: expiry.of_hold_placed_at(timestamp) });
            }
            Action::Expect => {}
            Action::Settle { take, frees_rest, .. } => {
                self.posted -= take;
                if let Some(before) = *reservation {
                    let amount = if frees_rest { 0 } else { before.amount - take };
                    self.held -= before.amount - amount;
                    *reservation = (amount > 0).then_some(Reservation { amount, ..before });
                }
            }
            Action::Amend(Amendment::OverdraftLimit(limit)) => self.overdraft_limit = limit,
            Action::Amend(Amendment::Freeze(freeze)) => self.status = Status::Frozen(freeze),
            Action::Amend(Amendment::Unfreeze) => self.status = Status::Open,
            Action::Amend(Amendment::Close) => self.status = Status::Closed,
        }
    }
}

fn overflow(wallet: WalletId, claims: Claims) -> Vote {
    if claims.count > 0 { Vote::Wait } else { Vote::Invalid(Invalid::Overflow { wallet }) }
}
