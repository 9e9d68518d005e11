//! Conversions for the details of a statement's line, and for what is left of a hold or transfer.

use meridian_model::{HoldState, Identity, LegRemainder, LineDetails, LineKind, Remainder};

use crate::pb::line_details::Kind;
use crate::{Malformed, pb};

fn kind_of(kind: LineKind) -> Kind {
    match kind {
        LineKind::Transfer => Kind::Transfer,
        LineKind::Refund => Kind::Refund,
        LineKind::Hold => Kind::Hold,
        LineKind::Capture => Kind::Capture,
        LineKind::Void => Kind::Void,
        LineKind::Terms => Kind::Terms,
    }
}

fn state_of(state: HoldState) -> pb::HoldState {
    match state {
        HoldState::Open => pb::HoldState::Open,
        HoldState::Captured => pb::HoldState::Captured,
        HoldState::Voided => pb::HoldState::Voided,
        HoldState::Expired => pb::HoldState::Expired,
        HoldState::Replaced => pb::HoldState::Replaced,
    }
}

impl pb::StatementLine {
    pub fn set_details(&mut self, details: LineDetails) {
        let LineDetails { kind, counterparty, held_change, original, reference } = details;
        let (kind, original) = (kind_of(kind).into(), original.map(Into::into));
        self.details =
            Some(Box::new(pb::LineDetails { kind, counterparty, held_change, original }));
        self.reference = reference.into();
    }

    #[inline]
    pub fn take_details(&mut self) -> Result<Option<Box<LineDetails>>, Malformed> {
        let Some(wire) = self.details.take() else { return Ok(None) };
        let kind = LineKind::ALL.into_iter().find(|&it| kind_of(it) == wire.kind());
        Ok(Some(Box::new(LineDetails {
            kind: kind.ok_or(Malformed("a line's kind is missing or unknown"))?,
            counterparty: wire.counterparty,
            held_change: wire.held_change,
            original: wire.original.map(Identity::try_from).transpose()?,
            reference: std::mem::take(&mut self.reference).into(),
        })))
    }
}

impl From<Remainder> for pb::Remainder {
    fn from(Remainder { hold_state, replaced_by, captured, legs }: Remainder) -> Self {
        let leg =
            |LegRemainder { wallet, left, refunded }| pb::remainder::Leg { wallet, left, refunded };
        let hold_state = hold_state.map_or(pb::HoldState::Unspecified, state_of).into();
        Self {
            hold_state,
            replaced_by: replaced_by.map(Into::into),
            captured,
            legs: legs.into_iter().map(leg).collect(),
        }
    }
}

impl TryFrom<pb::Remainder> for Remainder {
    type Error = Malformed;
    fn try_from(wire: pb::Remainder) -> Result<Self, Malformed> {
        let leg =
            |pb::remainder::Leg { wallet, left, refunded }| LegRemainder { wallet, left, refunded };
        let hold_state = HoldState::ALL.into_iter().find(|&it| state_of(it) == wire.hold_state());
        if hold_state.is_none() && wire.hold_state != 0 {
            return Err(Malformed("a hold's state is unknown"));
        }
        Ok(Self {
            hold_state,
            replaced_by: wire.replaced_by.map(Into::into),
            captured: wire.captured,
            legs: wire.legs.into_iter().map(leg).collect(),
        })
    }
}
