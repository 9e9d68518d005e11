//! What a wallet's status allows.

use meridian_model::{Action, Amendment, Reason, WalletState, WalletStatus};

/// Why the wallet takes no such step, whatever it can afford. `change` is the step's leg.
pub fn forbids(wallet: WalletState, action: Action, change: i64) -> Option<Reason> {
    let direction = match action {
        // Of two held wallets, one may have been captured to zero and closed.
        Action::Release(_) if change == 0 => return None,
        Action::PostPrivileged | Action::Amend(_) => 0,
        Action::Post | Action::Release(_) => change.signum(),
        Action::Reserve(_) => -1,
        Action::Expect => 1,
    };
    let closes = action == Action::Amend(Amendment::Status(WalletStatus::Closed));
    match wallet.status {
        WalletStatus::Closed => Some(Reason::Closed),
        WalletStatus::Frozen if direction != 0 => Some(Reason::Frozen),
        WalletStatus::DebitsFrozen if direction < 0 => Some(Reason::Frozen),
        _ => (closes && (wallet.posted, wallet.held) != (0, 0)).then_some(Reason::NotEmpty),
    }
}
