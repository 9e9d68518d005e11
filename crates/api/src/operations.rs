//! Conversions for holds, refunds, changes of terms and deadlines, and for the reads that show them.

use meridian_model::{
    Action, Amendment, AskedLeg, DebitLimit, Draw, Expiry, Identity, Kind, Leg, LostRecord,
    OpenHold, Operation, Plan, Position, ReadAt, Step, Transfer, WalletLimits, WalletState,
    WalletStatus,
};
use meridian_time::{Span, Timestamp};

use crate::calls::{optional_currency, required_id};
use crate::labels::{fields_of, label_bytes, memo_of};
use crate::long::recorded_currency;
use crate::pb::lost_record;
use crate::pb::operation::{self as wire, amendment::Change};
use crate::pb::recorded_operation::step;
use crate::{BadRequest, Malformed, check_unit, pb};

impl From<Identity> for pb::Identity {
    fn from(identity: Identity) -> Self {
        Self { owner: identity.owner, id: Some(identity.id.into()) }
    }
}

impl TryFrom<pb::Identity> for Identity {
    type Error = Malformed;
    fn try_from(wire: pb::Identity) -> Result<Self, Malformed> {
        Ok(Self { owner: wire.owner, id: required_id(wire.id)? })
    }
}

fn required_hold(wire: Option<pb::Identity>) -> Result<Identity, Malformed> {
    wire.ok_or(Malformed("the hold is not named"))?.try_into()
}

impl From<WalletStatus> for pb::WalletStatus {
    fn from(status: WalletStatus) -> Self {
        match status {
            WalletStatus::Open => Self::Open,
            WalletStatus::DebitsFrozen => Self::DebitsFrozen,
            WalletStatus::CreditsFrozen => Self::CreditsFrozen,
            WalletStatus::Frozen => Self::Frozen,
            WalletStatus::Closed => Self::Closed,
        }
    }
}

fn status_numbered(number: i32) -> Result<WalletStatus, Malformed> {
    let mut all = WalletStatus::ALL.into_iter();
    all.find(|&status| pb::WalletStatus::from(status) as i32 == number)
        .ok_or(Malformed("a wallet's status is missing or unknown"))
}

impl From<DebitLimit> for pb::DebitLimit {
    fn from(DebitLimit { amount, window }: DebitLimit) -> Self {
        Self { amount, window_nanos: window.as_nanos() }
    }
}

impl From<pb::DebitLimit> for DebitLimit {
    fn from(pb::DebitLimit { amount, window_nanos }: pb::DebitLimit) -> Self {
        Self { amount, window: Span::from_nanos(window_nanos) }
    }
}

/// A deadline in seconds would be in 1970, and its decline would use up the id.
fn instant(nanos: i64) -> Result<Timestamp, BadRequest> {
    let timestamp = Timestamp::from_nanos(nanos);
    check_unit(ReadAt::Timestamp(timestamp))?;
    Ok(timestamp)
}

impl From<&Kind> for wire::Kind {
    fn from(kind: &Kind) -> Self {
        let leg = |&AskedLeg { wallet, change, currency }| wire::Leg {
            wallet,
            change,
            currency: currency.map(|code| code.to_string()).unwrap_or_default(),
        };
        let legs = kind.legs().iter().map(leg).collect();
        match *kind {
            Kind::Transfer { refunds, is_privileged: privileged, .. } => {
                Self::Transfer(wire::Transfer {
                    legs,
                    refunds: refunds.map(Into::into),
                    privileged,
                })
            }
            Kind::Hold { expiry, .. } | Kind::Replace { expiry, .. } => {
                let expiry = match expiry {
                    Expiry::At(at) => wire::hold::Expiry::ExpiresAt(at.as_nanos()),
                    Expiry::After(span) => wire::hold::Expiry::ExpiresAfterNanos(span.as_nanos()),
                };
                Self::Hold(wire::Hold {
                    legs,
                    expiry: Some(expiry),
                    replaces: kind.original().map(Into::into),
                })
            }
            Kind::Capture { hold, keeps_rest: keep_rest, .. } => Self::Capture(wire::Capture {
                legs,
                hold: Some(hold.into()),
                keep_rest,
                allow_tip: false,
            }),
            Kind::CaptureWithTip { hold, .. } => Self::Capture(wire::Capture {
                legs,
                hold: Some(hold.into()),
                keep_rest: false,
                allow_tip: true,
            }),
            Kind::Void { hold } => Self::Void(wire::Void { hold: Some(hold.into()) }),
            Kind::Amend { wallet, amendment } => {
                let change = match amendment {
                    Amendment::OverdraftLimit(limit) => Change::OverdraftLimit(limit),
                    Amendment::Status(it) | Amendment::Freeze(it) => {
                        Change::Status(pb::WalletStatus::from(it).into())
                    }
                    Amendment::MaxBalance(Some(cap)) => Change::MaxBalance(cap),
                    Amendment::DebitLimit(Some(limit)) => Change::DebitLimit(limit.into()),
                    Amendment::MaxBalance(None) => {
                        Change::RemoveLimit(pb::WalletLimit::MaxBalance.into())
                    }
                    Amendment::DebitLimit(None) => {
                        Change::RemoveLimit(pb::WalletLimit::DebitLimit.into())
                    }
                };
                let keep_freezes = kind.added_freeze().is_some();
                Self::Amendment(wire::Amendment { wallet, change: Some(change), keep_freezes })
            }
        }
    }
}

fn asked(legs: &[wire::Leg]) -> Result<Vec<AskedLeg>, BadRequest> {
    let leg = |&wire::Leg { wallet, change, ref currency }| {
        Ok(AskedLeg { wallet, change, currency: optional_currency(currency)? })
    };
    legs.iter().map(leg).collect()
}

impl TryFrom<wire::Kind> for Kind {
    type Error = BadRequest;
    fn try_from(kind: wire::Kind) -> Result<Self, BadRequest> {
        Ok(match kind {
            wire::Kind::Transfer(it) => Self::Transfer {
                refunds: it.refunds.map(Identity::try_from).transpose()?,
                legs: asked(&it.legs)?,
                is_privileged: it.privileged,
            },
            wire::Kind::Hold(it) => {
                let expiry = match it.expiry.ok_or(Malformed("a hold has no expiry"))? {
                    wire::hold::Expiry::ExpiresAt(nanos) => Expiry::At(instant(nanos)?),
                    wire::hold::Expiry::ExpiresAfterNanos(it) => {
                        Expiry::After(Span::from_nanos(it))
                    }
                };
                let legs = asked(&it.legs)?;
                match it.replaces {
                    Some(hold) => Self::Replace { hold: hold.try_into()?, legs, expiry },
                    None => Self::Hold { legs, expiry },
                }
            }
            wire::Kind::Capture(wire::Capture { allow_tip: true, keep_rest: true, .. }) => {
                return Err(Malformed("a capture that allows a tip cannot keep the rest").into());
            }
            wire::Kind::Capture(it) if it.allow_tip => {
                Self::CaptureWithTip { hold: required_hold(it.hold)?, legs: asked(&it.legs)? }
            }
            wire::Kind::Capture(it) => Self::Capture {
                hold: required_hold(it.hold)?,
                legs: asked(&it.legs)?,
                keeps_rest: it.keep_rest,
            },
            wire::Kind::Void(it) => Self::Void { hold: required_hold(it.hold)? },
            wire::Kind::Amendment(it) => Self::Amend {
                wallet: it.wallet,
                amendment: match it.change.ok_or(Malformed("an amendment changes nothing"))? {
                    Change::Status(number)
                        if it.keep_freezes && status_numbered(number)?.is_freeze() =>
                    {
                        Amendment::Freeze(status_numbered(number)?)
                    }
                    _ if it.keep_freezes => {
                        return Err(
                            Malformed("`keep_freezes` needs a status that is a freeze").into()
                        );
                    }
                    Change::OverdraftLimit(limit) => Amendment::OverdraftLimit(limit),
                    Change::Status(number) => Amendment::Status(status_numbered(number)?),
                    Change::MaxBalance(cap) => Amendment::MaxBalance(Some(cap)),
                    Change::DebitLimit(limit) => Amendment::DebitLimit(Some(limit.into())),
                    Change::RemoveLimit(number) => match pb::WalletLimit::try_from(number) {
                        Ok(pb::WalletLimit::MaxBalance) => Amendment::MaxBalance(None),
                        Ok(pb::WalletLimit::DebitLimit) => Amendment::DebitLimit(None),
                        _ => {
                            return Err(
                                Malformed("the limit to remove is missing or unknown").into()
                            );
                        }
                    },
                },
            },
        })
    }
}

impl pb::Operation {
    /// What its caller asked for. `None` for a plain transfer.
    pub fn of(transfer: &Transfer) -> Option<Self> {
        let Operation { kind, deadline, .. } = transfer.operation.as_deref()?;
        Some(Self::of_kind(transfer, kind, *deadline))
    }

    /// The same, or a plain transfer that has keys or metadata. The columns of a batch have no place for those.
    #[inline]
    pub(crate) fn unless_in_columns(transfer: &Transfer) -> Option<Self> {
        if transfer.operation.is_some() || !transfer.memo.has_labels() {
            return Self::of(transfer);
        }
        let currency = transfer.currency;
        let asked = |&Leg { wallet, change }: &Leg| AskedLeg { wallet, change, currency };
        let legs = transfer.legs.iter().map(asked).collect();
        let kind = Kind::Transfer { legs, refunds: None, is_privileged: false };
        Some(Self::of_kind(transfer, &kind, None))
    }

    fn of_kind(transfer: &Transfer, kind: &Kind, deadline: Option<Timestamp>) -> Self {
        let (reference, keys, metadata) = fields_of(&transfer.memo);
        Self {
            id: Some(transfer.identity.id.into()),
            owner: Some(transfer.identity.owner),
            kind: Some(kind.into()),
            valid_until: deadline.map(Timestamp::as_nanos),
            reference,
            keys,
            metadata,
            seen: 0,
        }
    }

    pub fn legs(&self) -> &[wire::Leg] {
        match &self.kind {
            Some(wire::Kind::Transfer(it)) => &it.legs,
            Some(wire::Kind::Hold(it)) => &it.legs,
            Some(wire::Kind::Capture(it)) => &it.legs,
            Some(wire::Kind::Void(_) | wire::Kind::Amendment(_)) | None => &[],
        }
    }

    /// About the memory that its lists and texts take.
    pub(crate) fn bytes(&self) -> usize {
        let legs = self.legs().iter().map(|leg| size_of::<wire::Leg>() + leg.currency.len());
        self.reference.len() + label_bytes(&self.keys, &self.metadata) + legs.sum::<usize>()
    }
}

impl TryFrom<pb::Operation> for Transfer {
    type Error = BadRequest;
    fn try_from(wire: pb::Operation) -> Result<Self, BadRequest> {
        let id = required_id(wire.id)?;
        let kind = wire.kind.ok_or(Malformed("an operation's kind is missing or unknown"))?;
        let (kind, deadline) = (kind.try_into()?, wire.valid_until.map(instant).transpose()?);
        let memo = memo_of(wire.reference, &wire.keys, &wire.metadata)?;
        Ok(Transfer::of_kind(id, wire.owner, kind, deadline, memo)?)
    }
}

impl pb::RecordedOperation {
    /// Of a transfer that has an outcome. `None` if it is a plain one.
    pub fn of(transfer: &Transfer) -> Option<Self> {
        let Operation { plan, kind, .. } = transfer.operation.as_deref()?;
        let step = |&Step { wallet, currency, action }| {
            let released = matches!(action, Action::Replace { .. }).then(|| action.released());
            let (action, amount) = match action {
                Action::Post => (step::Action::Post, 0),
                Action::PostPrivileged => (step::Action::PostPrivileged, 0),
                Action::Reserve(amount) => (step::Action::Reserve, amount),
                Action::Expect => (step::Action::Expect, 0),
                Action::Release(amount) => (step::Action::Release, amount),
                Action::Amend(_) => (step::Action::Amend, 0),
                Action::Replace { .. } => (step::Action::Replace, action.held_change()),
                Action::Verify => (step::Action::Verify, 0),
            };
            let (currency, action) = (currency.to_string(), action.into());
            pb::recorded_operation::Step { wallet, currency, action, amount, released }
        };
        let hold_expires_at = match plan.hold {
            Some((_, Expiry::At(at))) if kind.original().is_some() => Some(at.as_nanos()),
            _ => None,
        };
        let steps = plan.steps.iter().map(step).collect();
        Some(Self { request: pb::Operation::of(transfer), steps, hold_expires_at })
    }

    fn into_transfer(self, posted: &[pb::Leg]) -> Option<Transfer> {
        let mut transfer = Transfer::try_from(self.request?).ok()?;
        let Operation { plan, kind, .. } = transfer.operation.as_deref_mut()?;
        let step = |wire: &pb::recorded_operation::Step| {
            let action = match (step::Action::try_from(wire.action).ok()?, &*kind) {
                (step::Action::Post, _) => Action::Post,
                (step::Action::PostPrivileged, _) => Action::PostPrivileged,
                (step::Action::Reserve, _) => Action::Reserve(wire.amount),
                (step::Action::Expect, _) => Action::Expect,
                (step::Action::Release, _) => Action::Release(wire.amount),
                (step::Action::Amend, Kind::Amend { amendment, .. }) => Action::Amend(*amendment),
                (step::Action::Replace, &Kind::Replace { expiry, .. }) => {
                    let released = wire.released?;
                    Action::Replace {
                        released,
                        reserved: released.checked_add(wire.amount)?,
                        expiry,
                    }
                }
                (step::Action::Verify, _) => Action::Verify,
                (step::Action::Amend | step::Action::Replace, _) => return None,
            };
            Some(Step { wallet: wire.wallet, currency: wire.currency.parse().ok()?, action })
        };
        let hold = match *kind {
            Kind::Hold { expiry, .. } => Some((transfer.identity.id, expiry)),
            _ => (kind.original().zip(self.hold_expires_at))
                .map(|(hold, nanos)| (hold.id, Expiry::At(Timestamp::from_nanos(nanos)))),
        };
        *plan = Plan { hold, steps: self.steps.iter().map(step).collect::<Option<_>>()? };
        transfer.legs =
            posted.iter().map(|it| Leg { wallet: it.wallet, change: it.change }).collect();
        Some(transfer)
    }
}

/// A transfer inside a reply was checked when it was made, so any fault in it is the protocol's.
pub fn recorded(
    transfer: Option<pb::Transfer>,
    operation: Option<pb::RecordedOperation>,
) -> Result<Transfer, Malformed> {
    let recorded = transfer.and_then(|transfer| match operation {
        Some(operation) => operation.into_transfer(&transfer.legs),
        None => transfer.try_into().ok(),
    });
    recorded.ok_or(Malformed("a recorded transfer is invalid"))
}

impl From<WalletState> for pb::Wallet {
    fn from(
        WalletState { currency, posted, held, overdraft_limit, status, limits }: WalletState,
    ) -> Self {
        let (currency, status) = (currency.to_string(), pb::WalletStatus::from(status).into());
        let (max_balance, debit_limit) = (limits.max_balance, limits.debit_limit.map(Into::into));
        Self { currency, posted, held, overdraft_limit, status, max_balance, debit_limit }
    }
}

impl TryFrom<pb::Wallet> for WalletState {
    type Error = Malformed;
    fn try_from(wire: pb::Wallet) -> Result<Self, Malformed> {
        let pb::Wallet {
            currency,
            posted,
            held,
            overdraft_limit,
            status,
            max_balance,
            debit_limit,
        } = wire;
        let limits = WalletLimits { max_balance, debit_limit: debit_limit.map(Into::into) };
        let (currency, status) = (recorded_currency(&currency)?, status_numbered(status)?);
        Ok(Self { currency, posted, held, overdraft_limit, status, limits })
    }
}

impl From<Draw> for pb::draws_reply::Draw {
    fn from(draw @ Draw { original, wallet, .. }: Draw) -> Self {
        let (amount, ends_hold) = (draw.taken(), draw.ends_hold());
        Self { original: Some(original.into()), wallet, amount, ends_hold }
    }
}

impl TryFrom<pb::draws_reply::Draw> for Draw {
    type Error = Malformed;
    fn try_from(wire: pb::draws_reply::Draw) -> Result<Self, Malformed> {
        Ok(Self {
            original: required_hold(wire.original)?,
            wallet: wire.wallet,
            amount: if wire.ends_hold { wire.amount | Draw::ENDS_HOLD } else { wire.amount },
        })
    }
}

impl From<LostRecord> for pb::LostRecord {
    fn from(lost: LostRecord) -> Self {
        let kind = match lost {
            LostRecord::Draw { original, wallet, at, amount } => {
                let draw = Some(Draw { original, wallet, amount }.into());
                lost_record::Kind::Draw(lost_record::Draw { timestamp: at.as_nanos(), draw })
            }
            LostRecord::Mark { identity, at } => {
                lost_record::Kind::Mark(Position { timestamp: at, identity }.into())
            }
            LostRecord::PostedLate { identity, at, confirmed } => {
                let posted = Some(Position { timestamp: at, identity }.into());
                let confirmed = confirmed.as_nanos();
                lost_record::Kind::PostedLate(lost_record::PostedLate { posted, confirmed })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::LostRecord> for LostRecord {
    type Error = Malformed;
    fn try_from(wire: pb::LostRecord) -> Result<Self, Malformed> {
        Ok(match wire.kind.ok_or(Malformed("a lost record has no kind"))? {
            lost_record::Kind::Draw(lost_record::Draw { timestamp, draw }) => {
                let Draw { original, wallet, amount } = draw.unwrap_or_default().try_into()?;
                Self::Draw { original, wallet, at: Timestamp::from_nanos(timestamp), amount }
            }
            lost_record::Kind::Mark(position) => {
                let Position { timestamp: at, identity } = position.try_into()?;
                Self::Mark { identity, at }
            }
            lost_record::Kind::PostedLate(lost_record::PostedLate { posted, confirmed }) => {
                let Position { timestamp: at, identity } = posted.unwrap_or_default().try_into()?;
                Self::PostedLate { identity, at, confirmed: Timestamp::from_nanos(confirmed) }
            }
        })
    }
}

impl From<OpenHold> for pb::OpenHold {
    fn from(OpenHold { hold, amount, expiry }: OpenHold) -> Self {
        Self { hold: Some(hold.into()), amount, expires_at: expiry.as_nanos() }
    }
}

impl TryFrom<pb::OpenHold> for OpenHold {
    type Error = Malformed;
    fn try_from(wire: pb::OpenHold) -> Result<Self, Malformed> {
        let expiry = Timestamp::from_nanos(wire.expires_at);
        Ok(Self { hold: required_hold(wire.hold)?, amount: wire.amount, expiry })
    }
}
