//! The one number that versions a cluster's data folders and its frames.
//!
//! A release serves in its own format and in those back to [`FORMAT_MIN`]. The cluster file says
//! which, and `meridian upgrade finalize` raises it. `models/upgrade.pml` shows why each rule is needed:
//!
//! 1. A node relabels its folder before its engine follows a new format.
//! 2. It takes no request that [needs](Request::format) a newer format than it follows.
//! 3. It takes no frame or copy from a node that follows a newer one.
//!
//! So a folder with the old label holds nothing new, and the old release can take it back.

use crate::{Amendment, Kind, Request, WalletStatus};

pub type Format = u32;

/// Rises once in each release that adds to what nodes store or send each other.
pub const FORMAT: Format = 27;
/// The oldest in which this release serves.
pub const FORMAT_MIN: Format = 25;

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

impl Request {
    /// The cluster must have this format, or a later one, to take it.
    #[inline]
    pub fn format(&self) -> Format {
        if let Self::Scan { scan: crate::Scan::StatementBetween { .. }, .. } = self {
            return 27;
        }
        let Self::Transfer(transfer) = self else { return FORMAT_MIN };
        match transfer.kind() {
            Some(Kind::Amend {
                amendment: Amendment::Status(WalletStatus::CreditsFrozen), ..
            }) => 26,
            _ => FORMAT_MIN,
        }
    }
}
