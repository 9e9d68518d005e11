//! What a wallet's status allows.

use meridian_model::{Action, Amendment, Reason, WalletState, WalletStatus};

/// All that the rules need to know of an [`Action`] until it commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ActionKind {
    #[default]
    Post,
    PostPrivileged,
    Reserve,
    Expect,
    /// It debits all that it releases, and so frees nothing.
    Capture,
    /// It frees held money, and may debit some too.
    Release,
    Amend,
    Close,
    /// It replaces a hold with one that reserves no more.
    Extend,
    /// It replaces a hold with one that reserves more.
    Raise,
    /// It debits more than it releases.
    Tip,
    Verify,
}

impl ActionKind {
    /// `change` is the step's leg.
    pub fn of(action: Action, change: i64) -> Self {
        match action {
            Action::Post => Self::Post,
            Action::PostPrivileged => Self::PostPrivileged,
            Action::FORGO => Self::Capture,
            Action::Reserve(_) => Self::Reserve,
            Action::Expect => Self::Expect,
            Action::Release(_) if action.held_change() == change => Self::Capture,
            Action::Release(_) if action.held_change() > change => Self::Tip,
            Action::Release(_) => Self::Release,
            Action::Replace { .. } if action.held_change() > 0 => Self::Raise,
            Action::Replace { .. } => Self::Extend,
            Action::Verify => Self::Verify,
            Action::Amend(Amendment::Status(WalletStatus::Closed)) => Self::Close,
            Action::Amend(_) => Self::Amend,
        }
    }

    #[inline]
    pub fn amends(self) -> bool {
        matches!(self, Self::Amend | Self::Close)
    }

    #[inline]
    pub fn overrides_terms(self) -> bool {
        self.amends() || self == Self::PostPrivileged
    }

    /// A capture may too, since its money may have been charged back, or the limit lowered.
    pub fn may_pass_limit(self) -> bool {
        matches!(self, Self::PostPrivileged | Self::Capture | Self::Release | Self::Extend)
    }

    /// It claims what it will hold, and posts nothing.
    #[inline(always)]
    pub fn reserves(self) -> bool {
        matches!(self, Self::Reserve | Self::Extend | Self::Raise)
    }

    /// Only what it claims beyond its hold needs funds. It claims the rest too, since the hold may expire meanwhile.
    #[inline]
    pub fn exceeds_hold(self) -> bool {
        matches!(self, Self::Raise | Self::Tip)
    }

    /// Whether a wallet may turn out to have more free than it seems. Even a raised hold may expire sooner.
    pub fn may_free(self) -> bool {
        matches!(self, Self::Release | Self::Extend | Self::Raise | Self::Tip)
    }
}

/// Why the wallet takes no such step, whatever it can afford. `change` is the step's leg.
pub fn forbids(wallet: WalletState, kind: ActionKind, change: i64) -> Option<Reason> {
    let direction = match kind {
        // Of two held wallets, one may have been captured to zero and closed.
        ActionKind::Capture | ActionKind::Release if change == 0 => return None,
        ActionKind::PostPrivileged | ActionKind::Amend | ActionKind::Close => 0,
        ActionKind::Post | ActionKind::Capture | ActionKind::Release => change.signum(),
        ActionKind::Reserve
        | ActionKind::Extend
        | ActionKind::Raise
        | ActionKind::Tip
        | ActionKind::Verify => -1,
        ActionKind::Expect => 1,
    };
    let is_empty = (wallet.posted, wallet.held) == (0, 0);
    match wallet.status {
        WalletStatus::Closed => Some(Reason::Closed),
        WalletStatus::Frozen if direction != 0 => Some(Reason::Frozen),
        WalletStatus::DebitsFrozen if direction < 0 => Some(Reason::Frozen),
        WalletStatus::CreditsFrozen if direction > 0 => Some(Reason::Frozen),
        _ => (kind == ActionKind::Close && !is_empty).then_some(Reason::NotEmpty),
    }
}
