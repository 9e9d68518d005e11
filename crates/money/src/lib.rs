//! The rules of money, as pure functions. Nothing here knows of clocks, queues or logs.
//!
//! Commit has no path of its own for holds, refunds, changes of terms or deadlines:
//!
//! 1. The owner's group [plans](plan()) the operation: a leg and a [step](meridian_model::Step) for each
//!    wallet. The group that keeps an [`Original`] plans the draws on it, one at a time.
//! 2. Each wallet's group asks whether the wallet's status [forbids] the step, and whether its
//!    [`Funds`] and [limits](Allowance) can take it. A yes must hold at the group's stamp and at every later timestamp, however
//!    the undecided steps end. A no must hold at the stamp.
//! 3. The highest stamp gives the [outcome](meridian_model::Transfer::outcome_at), so a successor
//!    finds the same one.
//!
//! The outcomes are then those of running the operations one at a time in the order of their
//! timestamps. `models/holds.pml` shows why each rule is needed.

mod funds;
mod limits;
mod original;
mod plan;
mod wallet;

pub use funds::{Fit, Funds, SMALL_CREDITS, Undecided, fits_any_terms};
pub use limits::{Allowance, Used, is_within_limits_at_a_glance};
pub use original::{Original, draws, noted_draws};
pub use plan::{Planned, plan};
pub use wallet::{ActionKind, forbids};
