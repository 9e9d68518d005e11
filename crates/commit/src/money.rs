//! The rules of money, applied to the accounts of a book.

use meridian_model::WalletState;
pub use meridian_money::{Fit, Funds, Undecided};
use meridian_protocol::ports::{Book, Slot};
use meridian_protocol::sizes::OPEN_PREPARES_MAX;
use meridian_time::Timestamp;

// All the small credits that can be undecided at once take an eighth of a wallet's room at most.
const _: () = assert!(meridian_money::SMALL_CREDITS >= 8 * OPEN_PREPARES_MAX as i128);

/// The wallet after every commit so far, with the holds that last until `at`.
#[inline(always)]
pub fn wallet_of(book: &impl Book, slot: Slot, at: Timestamp) -> WalletState {
    book.account(slot).state(book.amendments(slot), book.unspendable(slot, at))
}
