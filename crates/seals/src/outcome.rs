//! An outcome as the text that is hashed into its leaf.
//!
//! Receipts are made by writing it again, years later. So the text of an outcome that can exist today must never
//! change, and it shares nothing with what the commands print. A new feature may add a field that others leave out.
//! Any other change takes a new [`Edition`].

use std::collections::BTreeMap;

use meridian_model::feed::{self, Event};
use meridian_model::{
    Amendment, AskedLeg, Currency, Identity, Kind, LineKind, Reason, Transfer, TransferId, Verdict,
    WalletId,
};
use meridian_time::Timestamp;
use serde::Serialize;

use crate::Hash;
use crate::encoding::Text;

/// Which texts a seal's tree was made of. Its file of outcomes says so, and a verifier need not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    /// Of release 0.5.0.
    First = 1,
    /// It adds `hold_legs`.
    Second = 2,
}

impl Edition {
    pub const NEWEST: Self = Self::Second;
    pub const NEWEST_FIRST: [Self; 2] = [Self::Second, Self::First];
}

/// What the leaves are sorted by: the hash of `OWNER:ID`, in decimal.
pub fn key_of(Identity { owner, id }: Identity) -> Hash {
    let (mut owner_digits, mut id_digits) = (itoa::Buffer::new(), itoa::Buffer::new());
    Hash::of([owner_digits.format(owner), ":", id_digits.format(id)].concat().as_bytes())
}

#[derive(Serialize)]
struct Outcome<'a> {
    owner: Text<WalletId>,
    id: Text<TransferId>,
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    declined_wallet: Option<Text<WalletId>>,
    ts: Text<i64>,
    kind: &'static str,
    legs: Vec<Leg>,
    /// What a hold is for, in full. Its `legs` post nothing, and a replacement's hold only the difference.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    hold_legs: Vec<Leg>,
    #[serde(skip_serializing_if = "Option::is_none")]
    original: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires: Option<Text<i64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    terms: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    privileged: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    valid_until: Option<Text<i64>>,
    #[serde(skip_serializing_if = "str::is_empty")]
    reference: &'a str,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    keys: Vec<&'a str>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    metadata: BTreeMap<&'a str, &'a str>,
}

#[derive(Serialize)]
struct Leg {
    wallet: Text<WalletId>,
    change: Text<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<Text<Currency>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    held: Option<Text<i64>>,
}

/// Appends it. Only an outcome has one.
pub fn write_text(event: &Event, edition: Edition, out: &mut Vec<u8>) -> Option<()> {
    let feed::Kind::Decided { transfer, outcome, currency } = &event.kind else { return None };
    let (memo, kind, identity) = (&transfer.memo, transfer.kind(), transfer.identity);
    let nanos = |time: Timestamp| Text(time.as_nanos());
    let declined_wallet = match outcome.verdict {
        Verdict::Confirmed => None,
        Verdict::Declined { wallet } => Some(Text(wallet)),
    };
    let shown = Outcome {
        owner: Text(identity.owner),
        id: Text(identity.id),
        outcome: if declined_wallet.is_none() { "confirmed" } else { "declined" },
        reason: outcome.reason.map(Reason::name),
        declined_wallet,
        ts: nanos(outcome.timestamp),
        kind: LineKind::of(transfer).name(),
        legs: legs(transfer, *currency),
        hold_legs: kind.filter(|_| edition >= Edition::Second).map_or(vec![], hold_legs),
        original: transfer.original().map(|Identity { owner, id }| format!("{owner}:{id}")),
        expires: kind
            .and_then(Kind::expiry)
            .map(|it| nanos(it.of_hold_placed_at(outcome.timestamp))),
        terms: kind.and_then(terms),
        privileged: matches!(kind, Some(Kind::Transfer { is_privileged: true, .. })),
        valid_until: transfer.operation.as_ref().and_then(|it| it.deadline).map(nanos),
        reference: memo.reference(),
        keys: memo.keys().collect(),
        metadata: memo.metadata().collect(),
    };
    serde_json::to_writer(out, &shown).ok()
}

fn legs(transfer: &Transfer, owners_currency: Currency) -> Vec<Leg> {
    let leg = |(place, leg): (usize, &meridian_model::Leg)| {
        let (currency, held) = match transfer.operation.as_ref().map(|it| it.plan.steps.get(place))
        {
            None => (Some(owners_currency), 0),
            Some(step) => {
                (step.map(|it| it.currency), step.map_or(0, |it| it.action.held_change()))
            }
        };
        Leg {
            wallet: Text(leg.wallet),
            change: Text(leg.change),
            currency: currency.map(Text),
            held: (held != 0).then_some(Text(held)),
        }
    };
    transfer.legs.iter().enumerate().map(leg).collect()
}

fn hold_legs(kind: &Kind) -> Vec<Leg> {
    let (Kind::Hold { legs, .. } | Kind::Replace { legs, .. }) = kind else { return vec![] };
    let leg = |it: &AskedLeg| Leg {
        wallet: Text(it.wallet),
        change: Text(it.change),
        currency: it.currency.map(Text),
        held: None,
    };
    legs.iter().map(leg).collect()
}

fn terms(kind: &Kind) -> Option<String> {
    let Kind::Amend { amendment, .. } = *kind else { return None };
    Some(match amendment {
        Amendment::OverdraftLimit(limit) => format!("overdraft {limit}"),
        Amendment::Status(status) | Amendment::Freeze(status) => {
            format!("status {}", status.name())
        }
        Amendment::MaxBalance(Some(cap)) => format!("max-balance {cap}"),
        Amendment::MaxBalance(None) => "max-balance none".into(),
        Amendment::DebitLimit(Some(it)) => {
            format!("debit-limit {}/{}ns", it.amount, it.window.as_nanos())
        }
        Amendment::DebitLimit(None) => "debit-limit none".into(),
    })
}
