//! The rules of money, applied to the accounts of a book.

pub use meridian_money::{Fit, Funds, Undecided, fits_any_terms};
use meridian_protocol::ports::Account;
use meridian_protocol::sizes::OPEN_PREPARES_MAX;

// All the small credits that can be undecided at once take an eighth of a wallet's room at most.
const _: () = assert!(meridian_money::SMALL_CREDITS >= 8 * OPEN_PREPARES_MAX as i128);

#[inline(always)]
pub fn funds_of(account: Account, undecided: Undecided) -> Funds {
    Funds::new(account.balance, -i128::from(account.terms.overdraft_limit), undecided)
}
