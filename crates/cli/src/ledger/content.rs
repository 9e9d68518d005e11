//! A recorded transfer or operation, as lookups and listings print it.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use meridian_model::{
    Action, Amendment, Currency, Expiry, Kind, Operation, Step, Transfer, WalletId,
};
use serde::Serialize;

use super::json::{ShownId, ShownIdentity};
use super::limits::{Cap, spell_debit_limit};
use super::times::date;

pub const ALL_WALLETS: RangeInclusive<WalletId> = 0..=WalletId::MAX;

type Changes = Vec<(WalletId, i64)>;

/// With its legs as a trace has them.
#[derive(Serialize)]
pub struct Content<'a> {
    owner: WalletId,
    #[serde(flatten)]
    id: ShownId,
    /// What it posts if it is confirmed.
    legs: Changes,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<String>,
    #[serde(flatten)]
    details: Option<Details>,
    #[serde(skip_serializing_if = "str::is_empty")]
    reference: &'a str,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    keys: Vec<&'a str>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    metadata: BTreeMap<&'a str, &'a str>,
}

/// What a plain transfer lacks.
#[derive(Default, Serialize)]
struct Details {
    operation: &'static str,
    /// One for each leg.
    currencies: Vec<String>,
    /// How it changes what wallets have held.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    held: Changes,
    /// The legs that a hold was placed for.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    hold_legs: Changes,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_after: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<ShownIdentity>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refunds: Option<ShownIdentity>,
    #[serde(skip_serializing_if = "Option::is_none")]
    replaces: Option<ShownIdentity>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    allow_tip: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    privileged: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    overdraft: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_balance: Option<Cap>,
    #[serde(skip_serializing_if = "Option::is_none")]
    debit_limit: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    valid_until: Option<String>,
}

impl<'a> From<&'a Transfer> for Content<'a> {
    fn from(transfer: &'a Transfer) -> Self {
        Self::of(transfer, &ALL_WALLETS)
    }
}

impl<'a> Content<'a> {
    /// Its lists have only the entries of the wallets that are `shown`.
    pub fn of(transfer: &'a Transfer, shown: &RangeInclusive<WalletId>) -> Self {
        let is_shown = |wallet| shown.contains(&wallet);
        let legs = transfer.legs.iter().filter(|leg| is_shown(leg.wallet));
        Self {
            owner: transfer.identity.owner,
            id: ShownId(transfer.identity.id),
            legs: legs.map(|leg| (leg.wallet, leg.change)).collect(),
            currency: transfer.currency.as_ref().map(Currency::to_string),
            details: transfer.operation.as_deref().map(|it| Details::of(it, is_shown)),
            reference: transfer.memo.reference(),
            keys: transfer.memo.keys().collect(),
            metadata: transfer.memo.metadata().collect(),
        }
    }

    /// Names the owner's currency, even if the sender did not.
    pub fn in_currency(self, currency: Currency) -> Self {
        Self { currency: Some(currency.to_string()), ..self }
    }
}

impl Details {
    fn of(
        Operation { plan, kind, deadline }: &Operation,
        is_shown: impl Fn(WalletId) -> bool,
    ) -> Self {
        let steps = || plan.steps.iter().filter(|step| is_shown(step.wallet));
        let held = |step: &Step| match step.action {
            Action::Reserve(amount) => Some((step.wallet, amount)),
            Action::Release(amount @ 1..) => Some((step.wallet, -amount)),
            Action::Replace { .. } => Some((step.wallet, step.action.held_change())),
            _ => None,
        };
        let of = |operation| Self {
            operation,
            currencies: steps().map(|step| step.currency.to_string()).collect(),
            held: steps().filter_map(held).collect(),
            valid_until: deadline.map(date),
            ..Self::default()
        };
        let original = kind.original().map(ShownIdentity);
        match *kind {
            Kind::Transfer { is_privileged: privileged, .. } => {
                Self { refunds: original, privileged, ..of("transfer") }
            }
            Kind::Hold { ref legs, expiry } | Kind::Replace { ref legs, expiry, .. } => {
                let shown = legs.iter().filter(|it| is_shown(it.wallet));
                let hold_legs = shown.map(|it| (it.wallet, it.change)).collect();
                let (expires_at, expires_after) = match expiry {
                    Expiry::At(timestamp) => (Some(date(timestamp)), None),
                    Expiry::After(span) => {
                        (None, Some(humantime::format_duration(span.to_duration()).to_string()))
                    }
                };
                Self { hold_legs, expires_at, expires_after, replaces: original, ..of("hold") }
            }
            Kind::Capture { .. } => Self { hold: original, ..of("capture") },
            Kind::CaptureWithTip { .. } => {
                Self { hold: original, allow_tip: true, ..of("capture") }
            }
            Kind::Void { .. } => Self { hold: original, ..of("void") },
            Kind::Amend { amendment: Amendment::OverdraftLimit(limit), .. } => {
                Self { overdraft: Some(limit), ..of("terms") }
            }
            Kind::Amend {
                amendment: Amendment::Status(status) | Amendment::Freeze(status),
                ..
            } => Self { status: Some(status.name()), ..of("terms") },
            Kind::Amend { amendment: Amendment::MaxBalance(cap), .. } => {
                Self { max_balance: Some(cap.into()), ..of("terms") }
            }
            Kind::Amend { amendment: Amendment::DebitLimit(limit), .. } => {
                Self { debit_limit: Some(spell_debit_limit(limit)), ..of("terms") }
            }
        }
    }
}

impl fmt::Display for Content<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "owner {} id {} ", self.owner, self.id)?;
        match &self.details {
            Some(details) => details.write(&self.legs, f)?,
            None => (self.legs.iter())
                .try_for_each(|(wallet, change)| write!(f, " {wallet}:{change:+}"))?,
        }
        self.currency.iter().try_for_each(|currency| write!(f, " {currency}"))?;
        // Escaped, because a payer wrote it and this is an auditor's terminal.
        if !self.reference.is_empty() {
            write!(f, "  {:?}", self.reference)?;
        }
        self.keys.iter().try_for_each(|key| write!(f, "  key {key:?}"))?;
        self.metadata.iter().try_for_each(|(name, value)| write!(f, "  {name:?}={value:?}"))
    }
}

impl Details {
    fn write(&self, legs: &Changes, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, " {}{}", if self.privileged { "privileged " } else { "" }, self.operation)?;
        for ((wallet, change), currency) in legs.iter().zip(&self.currencies) {
            if *change != 0 {
                write!(f, " {wallet}:{change:+}:{currency}")?;
            }
        }
        for (wallet, change) in &self.held {
            write!(f, ", held {wallet}:{change:+}")?;
        }
        let overdraft = self.overdraft.map(|limit| limit.to_string());
        let max_balance = self.max_balance.as_ref().map(Cap::to_string);
        let [hold, refunds, replaces] =
            [self.hold, self.refunds, self.replaces].map(|it| it.map(|it| it.to_string()));
        let facts = [
            ("of hold", hold.as_deref()),
            ("refunds", refunds.as_deref()),
            ("replaces", replaces.as_deref()),
            ("tip", self.allow_tip.then_some("allowed")),
            ("expires at", self.expires_at.as_deref()),
            ("expires after", self.expires_after.as_deref()),
            ("overdraft", overdraft.as_deref()),
            ("status", self.status),
            ("max balance", max_balance.as_deref()),
            ("debit limit", self.debit_limit.as_deref()),
            ("valid until", self.valid_until.as_deref()),
        ];
        let mut facts = facts.into_iter().filter_map(|(name, value)| Some((name, value?)));
        facts.try_for_each(|(name, value)| write!(f, ", {name} {value}"))
    }
}

#[test]
fn an_originals_id_is_printed_as_the_commands_take_it() {
    use super::json::Id;
    let id = 10u128.pow(31);
    let void = Kind::Void { hold: meridian_model::Identity { owner: 1, id } };
    let void = Transfer::of_kind(2, None, void, None, "".into()).unwrap();
    let hold = Content::from(&void).details.unwrap().hold.unwrap();
    for printed in [hold.to_string(), serde_json::to_string(&hold).unwrap().replace('"', "")] {
        assert_eq!(printed.strip_prefix("1:").unwrap().parse(), Ok(Id(id)));
    }
}
