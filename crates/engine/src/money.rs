//! The rules of money, applied to the accounts of a book.

pub use meridian_money::{Fit, Funds, Undecided, fits_any_terms};

use crate::ports::Account;
use crate::sizes::OPEN_PREPARES_MAX;

// All the small credits that can be undecided at once take an eighth of a wallet's room at most.
const _: () = assert!(meridian_money::SMALL_CREDITS >= 8 * OPEN_PREPARES_MAX as i128);

impl Account {
    #[inline(always)]
    pub(crate) fn funds(self, undecided: Undecided) -> Funds {
        Funds::new(self.balance, -i128::from(self.terms.overdraft_limit), undecided)
    }
}
