//! The rules of money, as pure functions. Nothing here knows of clocks, queues or logs.
//!
//! [`Funds`] says whether a balance can take a change, and the engine asks it about every leg.
//!
//! The rest states holds, refunds, changes of terms and deadlines in four steps, so that a commit
//! protocol needs no path of its own for any of them. Nodes do not serve these operations yet.
//!
//! 1. An [`Operation`] is checked and put in canonical form.
//! 2. Its owner's group turns it into a [`Plan`]: a [`Step`] for each wallet, at most one [`Draw`] on
//!    an earlier operation, and the latest timestamp at which it may commit.
//! 3. Each step gets a [`Vote`] in its own group, from [`Wallet::vote`] or [`Original::vote`]. A vote
//!    of yes leaves a claim until the operation is decided.
//! 4. [`Plan::decide`] works out the outcome from the votes and their stamps alone, so a successor
//!    finds the same one. A confirmed operation's steps are then applied.
//!
//! A vote of yes holds at its stamp and at every later timestamp, however the other claims end. A
//! vote of no holds at its stamp. So the outcomes are those of running the operations one at a time
//! in the order of their timestamps, provided that each group stamps above all that it has stamped,
//! applied or read before. `tests/rules` checks that, and `models/holds.pml` shows why each rule is needed.

mod decision;
mod funds;
mod operation;
mod original;
mod plan;
mod wallet;

pub use decision::{Decision, Decline, Rule, Vote};
pub use funds::{Fit, Funds, SMALL_CREDITS, Undecided, fits_any_terms};
pub use operation::{Amendment, Expiry, Freeze, InvalidOperation, Kind, Operation, Posting};
pub use original::{Draw, Original};
pub use plan::Plan;
pub use wallet::{Action, Claims, Reservation, Status, Step, Wallet};
