//! What an app shows of an operation: a line of a statement, and what is left of a hold or transfer.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Timestamp;

use crate::{Identity, Kind, Transfer, TransferId, WalletId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LineKind {
    Transfer,
    Refund,
    Hold,
    Capture,
    Void,
    Terms,
}

impl LineKind {
    pub const ALL: [Self; 6] =
        [Self::Transfer, Self::Refund, Self::Hold, Self::Capture, Self::Void, Self::Terms];

    pub fn of(transfer: &Transfer) -> Self {
        match transfer.kind() {
            None | Some(Kind::Transfer { refunds: None, .. }) => Self::Transfer,
            Some(Kind::Transfer { .. }) => Self::Refund,
            Some(Kind::Hold { .. } | Kind::Replace { .. }) => Self::Hold,
            Some(Kind::Capture { .. } | Kind::CaptureWithTip { .. }) => Self::Capture,
            Some(Kind::Void { .. }) => Self::Void,
            Some(Kind::Amend { .. }) => Self::Terms,
        }
    }

    /// As commands spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Refund => "refund",
            Self::Hold => "hold",
            Self::Capture => "capture",
            Self::Void => "void",
            Self::Terms => "terms",
        }
    }
}

/// What an operation was, as one of its wallets sees it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LineDetails {
    pub kind: LineKind,
    /// The wallet with the largest leg on the other side, in the same currency. Of equal legs, the lowest-numbered.
    pub counterparty: Option<WalletId>,
    /// How much more of the wallet is held afterwards.
    pub held_change: i64,
    /// The hold that it settles or replaces, or the transfer that it refunds.
    pub original: Option<Identity>,
    pub reference: Box<str>,
}

impl LineDetails {
    /// `transfer` has been planned.
    pub fn of(transfer: &Transfer, wallet: WalletId) -> Self {
        let action = transfer.operation.as_ref().map(|it| it.plan.action_on(wallet));
        Self {
            kind: LineKind::of(transfer),
            counterparty: counterparty(transfer, wallet),
            held_change: action.map_or(0, |it| it.held_change()),
            original: transfer.original(),
            reference: transfer.memo.reference().into(),
        }
    }

    /// The hold, if it may tell what this lacks.
    pub fn hold_to_ask(&self) -> Option<Identity> {
        let lacks = self.reference.is_empty() || self.counterparty.is_none();
        self.original.filter(|_| lacks && self.kind != LineKind::Refund)
    }

    /// Takes what it lacks from what its hold passes on.
    pub fn inherit(&mut self, counterparty: Option<WalletId>, reference: &str) {
        self.counterparty = self.counterparty.or(counterparty);
        if self.reference.is_empty() {
            self.reference = reference.into();
        }
    }
}

fn counterparty(transfer: &Transfer, wallet: WalletId) -> Option<WalletId> {
    let steps = transfer.operation.as_ref().map_or(&[][..], |it| &it.plan.steps);
    let held = match transfer.kind() {
        Some(Kind::Hold { legs, .. } | Kind::Replace { legs, .. }) => &legs[..],
        _ => &[],
    };
    let legs = transfer.legs.iter().enumerate().map(|(at, leg)| {
        let asked = held.binary_search_by_key(&leg.wallet, |it| it.wallet);
        let change = asked.map_or(leg.change, |at| held[at].change);
        (leg.wallet, change, steps.get(at).map(|step| step.currency))
    });
    let (_, own, currency) = legs.clone().find(|it| it.0 == wallet && it.1 != 0)?;
    let others = legs.filter(|it| it.1.signum() == -own.signum() && it.2 == currency);
    others.max_by_key(|it| (it.1.unsigned_abs(), Reverse(it.0))).map(|it| it.0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HoldState {
    Open,
    /// It has ended, and some or all of it was captured.
    Captured,
    /// It has ended, and none of it was captured.
    Voided,
    /// It was still open at its expiry. Captures may have taken part of it before.
    Expired,
    Replaced,
}

impl HoldState {
    pub const ALL: [Self; 5] =
        [Self::Open, Self::Captured, Self::Voided, Self::Expired, Self::Replaced];

    /// As commands spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Captured => "captured",
            Self::Voided => "voided",
            Self::Expired => "expired",
            Self::Replaced => "replaced",
        }
    }
}

/// What has become of a confirmed hold, transfer or capture.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remainder {
    /// Only a hold has one.
    pub hold_state: Option<HoldState>,
    /// The id of the hold that has replaced it, which has the same owner.
    pub replaced_by: Option<TransferId>,
    /// What a hold's captures have paid, unless it has several currencies or its debits sum to over 64 bits.
    pub captured: Option<i64>,
    /// A hold's debits, or the legs of anything else. They are sorted by wallet, and none was zero.
    pub legs: Vec<LegRemainder>,
}

/// Neither amount is negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LegRemainder {
    pub wallet: WalletId,
    /// How much can still be captured or refunded.
    pub left: i64,
    pub refunded: i64,
}

/// A book keeps only the sums of what was drawn, so it can tell no past state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecentRemainder {
    pub remainder: Remainder,
    /// It was so at some timestamp from that of the read up to this one.
    pub newest: Timestamp,
}

#[test]
fn the_counterparty_has_the_largest_leg_on_the_other_side() {
    let legs = [(1, -60), (2, -43), (3, 3), (4, 50), (5, 50), (6, 0)];
    let legs = legs.map(|(wallet, change)| crate::Leg { wallet, change });
    let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
    let found = [1, 2, 3, 4, 5, 6].map(|it| LineDetails::of(&transfer, it).counterparty);
    assert_eq!(found, [Some(4), Some(4), Some(1), Some(1), Some(1), None]);
}
