//! The details of a statement's line, and what is left of a hold or transfer, as the commands print them.

use std::fmt;

use meridian_model::{HoldState, LineDetails, Remainder, WalletId};
use serde::Serialize;

use super::json::{Id, ShownId, ShownIdentity};

#[derive(Serialize)]
pub struct Details {
    kind: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    counterparty: Option<WalletId>,
    held_change: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    original: Option<ShownIdentity>,
    #[serde(skip_serializing_if = "str::is_empty")]
    reference: Box<str>,
}

impl From<LineDetails> for Details {
    fn from(
        LineDetails { kind, counterparty, held_change, original, reference }: LineDetails,
    ) -> Self {
        let original = original.map(ShownIdentity);
        Self { kind: kind.name(), counterparty, held_change, original, reference }
    }
}

impl fmt::Display for Details {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { kind, counterparty, held_change, original, reference } = self;
        f.write_str(kind)?;
        original.iter().try_for_each(|original| write!(f, " of {original}"))?;
        counterparty.iter().try_for_each(|wallet| write!(f, " with {wallet}"))?;
        if *held_change != 0 {
            write!(f, ", held {held_change:+}")?;
        }
        if reference.is_empty() { Ok(()) } else { write!(f, "  {reference:?}") }
    }
}

#[derive(Serialize)]
pub struct Left {
    #[serde(skip_serializing_if = "Option::is_none")]
    hold_state: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    replaced_by: Option<Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    captured: Option<i64>,
    left: Vec<(WalletId, i64)>,
    /// A hold has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    refunded: Option<Vec<(WalletId, i64)>>,
}

impl From<Remainder> for Left {
    fn from(Remainder { hold_state, replaced_by, captured, legs }: Remainder) -> Self {
        let refunded = || legs.iter().map(|it| (it.wallet, it.refunded)).collect();
        Self {
            hold_state: hold_state.map(HoldState::name),
            replaced_by: replaced_by.map(Id),
            captured,
            left: legs.iter().map(|it| (it.wallet, it.left)).collect(),
            refunded: hold_state.is_none().then(refunded),
        }
    }
}

/// It begins with a line break, or is empty.
impl fmt::Display for Left {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.hold_state.iter().try_for_each(|state| write!(f, "\nthe hold is {state}"))?;
        self.replaced_by.iter().try_for_each(|id| write!(f, " by {}", ShownId(id.0)))?;
        self.captured
            .iter()
            .filter(|&&it| it > 0)
            .try_for_each(|it| write!(f, "\ncaptured {it}"))?;
        let refunded = self.refunded.as_deref().unwrap_or_default();
        let has_any = |amounts: &[(WalletId, i64)]| amounts.iter().any(|it| it.1 > 0);
        for (name, amounts) in [("refunded", refunded), ("left", &self.left)] {
            if has_any(amounts) && (self.hold_state.is_some() || has_any(refunded)) {
                write!(f, "\n{name}")?;
                amounts.iter().try_for_each(|(wallet, amount)| write!(f, " {wallet}:{amount}"))?;
            }
        }
        Ok(())
    }
}
