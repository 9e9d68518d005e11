//! The limits that a wallet may have besides its overdraft: a cap on its balance, and a limit on its debits.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Span;

use crate::Invalid;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletLimits {
    /// No ordinary credit may take the posted balance above this.
    pub max_balance: Option<i64>,
    pub debit_limit: Option<DebitLimit>,
}

/// No ordinary debit or hold may take the wallet's use above `amount`. Its use at a timestamp is what it has held,
/// plus all its debits that are less than `window` older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DebitLimit {
    pub amount: i64,
    pub window: Span,
}

impl DebitLimit {
    pub const WINDOW_MAX: Span = Span::from_secs(366 * 24 * 3_600);
}

impl WalletLimits {
    pub const NONE: Self = Self { max_balance: None, debit_limit: None };
    pub const WORDS: usize = 3;

    pub(crate) fn check(self) -> Result<(), Invalid> {
        let is_window = |window| Span::ZERO < window && window <= DebitLimit::WINDOW_MAX;
        let why = match (self.max_balance, self.debit_limit) {
            (Some(..0), _) => "a cap on a balance cannot be negative",
            (_, Some(DebitLimit { amount: ..0, .. })) => "a limit on debits cannot be negative",
            (_, Some(limit)) if !is_window(limit.window) => {
                "the window of a limit on debits must be above zero, and at most 366 days"
            }
            _ => return Ok(()),
        };
        Err(Invalid::Malformed { why })
    }

    /// A missing amount is -1. Tallies and fingerprints have these, so they can never change.
    pub fn to_words(self) -> [i64; Self::WORDS] {
        let (amount, window) =
            self.debit_limit.map_or((-1, 0), |it| (it.amount, it.window.as_nanos()));
        [self.max_balance.unwrap_or(-1), amount, window]
    }

    pub fn from_words([max_balance, amount, window]: [i64; Self::WORDS]) -> Self {
        Self {
            max_balance: (max_balance >= 0).then_some(max_balance),
            debit_limit: (amount >= 0)
                .then(|| DebitLimit { amount, window: Span::from_nanos(window) }),
        }
    }
}
