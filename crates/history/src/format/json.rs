//! One line of a trace or history, to and from JSON.
//!
//! Other tools write these too, so fields come in any order and unknown ones are ignored. Ids are
//! parsed from their digits, never by way of a float.

use std::borrow::Cow;

use meridian_model::{
    Amendment, DebitLimit, Expiry, Few, Identity, Leg, Reason, TransferId, WalletId, WalletState,
    WalletStatus,
};
use meridian_time::{Monotonic, Span, Timestamp};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{Answer, Deadline, Found, Kind, Op, Operation, Record, Setup};

#[derive(Deserialize)]
pub(super) struct Line<'a> {
    #[serde(borrow)]
    op: Cow<'a, str>,
    pub at_us: Option<u64>,
    id: Option<&'a RawValue>,
    owner: Option<u64>,
    legs: Option<Vec<(u64, i64)>>,
    /// A count in the setup line, a list in a read.
    wallets: Option<&'a RawValue>,
    ago_us: Option<u64>,
    start: Option<Monotonic>,
    end: Option<Monotonic>,
    outcome: Option<&'a str>,
    ts: Option<Timestamp>,
    balances: Option<Vec<i64>>,
    total: Option<i128>,
    /// These three are an owner and an id.
    hold: Option<(WalletId, &'a RawValue)>,
    refunds: Option<(WalletId, &'a RawValue)>,
    replaces: Option<(WalletId, &'a RawValue)>,
    allow_tip: Option<bool>,
    privileged: Option<bool>,
    keep: Option<bool>,
    expires_at: Option<Timestamp>,
    expires_after_us: Option<i64>,
    valid_until: Option<Timestamp>,
    valid_until_us: Option<u64>,
    wallet: Option<WalletId>,
    overdraft: Option<i64>,
    /// These two are -1 to remove the limit.
    max_balance: Option<i64>,
    debit_limit: Option<i64>,
    window_ns: Option<i64>,
    /// Other tools have their own uses for these two names, so they are read only where we have one.
    status: Option<&'a RawValue>,
    reason: Option<&'a RawValue>,
    held: Option<Vec<i64>>,
    overdrafts: Option<Vec<i64>>,
    statuses: Option<Vec<&'a RawValue>>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every line is a request, and none is kept")]
pub(super) enum Parsed<'a> {
    Setup(Setup),
    Request(Line<'a>),
}

pub(super) fn parse(text: &[u8]) -> Result<Parsed<'_>, String> {
    let line: Line = serde_json::from_slice(text).map_err(|error| error.to_string())?;
    if line.op != "setup" {
        return Ok(Parsed::Request(line));
    }
    serde_json::from_slice(text).map(Parsed::Setup).map_err(|error| error.to_string())
}

fn need<T>(field: Option<T>, name: &str) -> Result<T, String> {
    field.ok_or_else(|| format!("`{name}` is missing"))
}

fn id_of(raw: &RawValue) -> Result<TransferId, String> {
    let digits = raw.get().trim_matches('"');
    digits.parse().map_err(|_| "`id` is not an integer of up to 128 bits".into())
}

fn identity_of((owner, id): (WalletId, &RawValue)) -> Result<Identity, String> {
    Ok(Identity { owner, id: id_of(id)? })
}

fn spells(raw: &RawValue, name: &str) -> bool {
    raw.get().trim_matches('"').eq_ignore_ascii_case(name)
}

fn status_of(raw: &RawValue) -> Result<WalletStatus, String> {
    let status = WalletStatus::ALL.into_iter().find(|status| spells(raw, status.name()));
    status.ok_or_else(|| {
        format!("a status is {raw}, not open, debits-frozen, credits-frozen, frozen or closed")
    })
}

impl Line<'_> {
    fn id(&self) -> Result<TransferId, String> {
        id_of(need(self.id, "id")?)
    }

    fn wallets(&self) -> Result<Few<WalletId>, String> {
        let wallets: Vec<u64> = serde_json::from_str(need(self.wallets, "wallets")?.get())
            .map_err(|_| "`wallets` is not a list of wallet numbers")?;
        Ok(wallets.into_iter().collect())
    }

    pub fn op(&self) -> Result<Op, String> {
        match &*self.op {
            "read" => Ok(Op::Read { wallets: self.wallets()?, ago_us: self.ago_us }),
            "wallets" => self.wallets().map(Op::Wallets),
            "audit" => Ok(Op::Audit),
            "lookup" => {
                Ok(Op::Lookup(Identity { owner: need(self.owner, "owner")?, id: self.id()? }))
            }
            _ => self.write(self.kind()?),
        }
    }

    fn amendment(&self) -> Result<Amendment, String> {
        Ok(match (self.overdraft, self.status, self.max_balance, self.debit_limit) {
            (Some(limit), None, None, None) => Amendment::OverdraftLimit(limit),
            (None, Some(status), None, None) => Amendment::Status(status_of(status)?),
            (None, None, Some(cap), None) => Amendment::MaxBalance((cap != -1).then_some(cap)),
            (None, None, None, Some(-1)) => Amendment::DebitLimit(None),
            (None, None, None, Some(amount)) => {
                let window = Span::from_nanos(need(self.window_ns, "window_ns")?);
                if !(Span::NANOSECOND..=DebitLimit::WINDOW_MAX).contains(&window) {
                    return Err("`window_ns` must be above zero, and at most 366 days".into());
                }
                Amendment::DebitLimit(Some(DebitLimit { amount, window }))
            }
            _ => {
                return Err(
                    "give one of `overdraft`, `status`, `max_balance` and `debit_limit`".into()
                );
            }
        })
    }

    fn kind(&self) -> Result<Kind, String> {
        let hold = || identity_of(need(self.hold, "hold")?);
        Ok(match &*self.op {
            "transfer" => Kind::Transfer {
                refunds: self.refunds.map(identity_of).transpose()?,
                is_privileged: self.privileged == Some(true),
            },
            "hold" => {
                let expiry = match self.expires_at {
                    Some(timestamp) => Expiry::At(timestamp),
                    None => Expiry::After(Span::from_micros(need(
                        self.expires_after_us,
                        "expires_after_us",
                    )?)),
                };
                let replaced = self.replaces.map(identity_of).transpose()?;
                replaced.map_or(Kind::Hold(expiry), |hold| Kind::Replace { hold, expiry })
            }
            "capture" if self.allow_tip == Some(true) => match self.keep {
                Some(true) => return Err("a capture that allows a tip cannot keep the rest".into()),
                _ => Kind::CaptureWithTip { hold: hold()? },
            },
            "capture" => Kind::Capture { hold: hold()?, keeps_rest: self.keep == Some(true) },
            "void" => Kind::Void { hold: hold()? },
            "terms" => {
                Kind::Amend { wallet: need(self.wallet, "wallet")?, amendment: self.amendment()? }
            }
            other => {
                return Err(format!(
                    "`op` is {other:?}, not setup, transfer, hold, capture, void, terms, read, wallets, \
                     audit or lookup"
                ));
            }
        })
    }

    fn write(&self, kind: Kind) -> Result<Op, String> {
        let id = self.id()?;
        let legs: &[_] = match kind {
            Kind::Transfer { .. }
            | Kind::Hold(_)
            | Kind::Replace { .. }
            | Kind::CaptureWithTip { .. } => need(self.legs.as_deref(), "legs")?,
            Kind::Capture { .. } => self.legs.as_deref().unwrap_or_default(),
            Kind::Void { .. } | Kind::Amend { .. } => &[],
        };
        let legs: Few<_> = legs.iter().map(|&(wallet, change)| Leg { wallet, change }).collect();
        let deadline =
            self.valid_until.map(Deadline::At).or(self.valid_until_us.map(Deadline::IntoRun));
        if kind == Kind::PLAIN && deadline.is_none() {
            return Ok(Op::Transfer { id, owner: self.owner, legs });
        }
        let identity = Identity { owner: self.owner.unwrap_or(kind.default_owner(&legs)), id };
        Ok(Operation { identity, kind, legs, deadline }.into())
    }

    fn reason(&self) -> Reason {
        let named = |raw| Reason::all().find(|reason| spells(raw, reason.name()));
        self.reason.and_then(named).unwrap_or(Reason::Funds)
    }

    fn states(&self) -> Result<Vec<WalletState>, String> {
        let (posted, held) =
            (need(self.balances.as_ref(), "balances")?, need(self.held.as_ref(), "held")?);
        let limits = need(self.overdrafts.as_ref(), "overdrafts")?;
        let columns =
            posted.iter().zip(held).zip(limits).zip(need(self.statuses.as_ref(), "statuses")?);
        let states = columns.map(|(((&posted, &held), &overdraft_limit), status)| {
            let status = status_of(status)?;
            let (currency, limits) = (Setup::CURRENCY, Default::default());
            Ok(WalletState { currency, posted, held, overdraft_limit, status, limits })
        });
        states.collect()
    }

    pub fn record(self) -> Result<Record, String> {
        let op = self.op()?;
        if self.valid_until.is_none() && self.valid_until_us.is_some() {
            return Err("a history gives a deadline as the timestamp `valid_until`".into());
        }
        let ts = || need(self.ts, "ts");
        let answer = match (&op, need(self.outcome, "outcome")?) {
            (_, "refused") => Answer::Refused,
            (_, "unknown") => Answer::Unknown,
            (Op::Transfer { .. } | Op::Apply(_), "confirmed") => Answer::Confirmed(ts()?),
            (Op::Transfer { .. } | Op::Apply(_), "declined") => {
                Answer::Declined(ts()?, self.reason())
            }
            (Op::Transfer { .. } | Op::Apply(_), "conflict") => Answer::Conflict,
            (Op::Read { .. }, "ok") => {
                Answer::Balances(ts()?, Few::from_iter(need(self.balances, "balances")?))
            }
            (Op::Wallets(_), "ok") => Answer::Wallets(ts()?, self.states()?),
            (Op::Audit, "ok") => Answer::Total(ts()?, need(self.total, "total")?),
            (Op::Lookup(_), "nothing") => {
                Answer::Found(self.ts.map_or(Found::Nothing, Found::NothingThrough))
            }
            (Op::Lookup(_), "pending") => Answer::Found(Found::Pending),
            (Op::Lookup(_), "confirmed") => Answer::Found(Found::Confirmed(ts()?)),
            (Op::Lookup(_), "declined") => Answer::Found(Found::Declined(ts()?)),
            (_, other) => return Err(format!("a {} cannot end as {other:?}", self.op)),
        };
        let start = need(self.start, "start")?;
        // A recorder that never got an answer has no end to give.
        let end = need(self.end.or((answer == Answer::Unknown).then_some(start)), "end")?;
        if end < start && answer != Answer::Unknown {
            return Err("`end` is before `start`".into());
        }
        Ok(Record { at_us: self.at_us.unwrap_or(0), op, start, end: end.max(start), answer })
    }
}

pub(super) fn setup_line(setup: &Setup) -> String {
    let fields = serde_json::to_string(setup).expect("a setup is plain data");
    format!("{{\"op\":\"setup\",{}\n", &fields[1..])
}

fn number(out: &mut String, before: &str, value: impl itoa::Integer) {
    out.push_str(before);
    out.push_str(itoa::Buffer::new().format(value));
}

fn list<T>(out: &mut String, before: &str, items: &[T], each: impl Fn(&mut String, &T)) {
    out.push_str(before);
    for (index, item) in items.iter().enumerate() {
        out.push_str(if index == 0 { "" } else { "," });
        each(out, item);
    }
    out.push(']');
}

fn write_legs(legs: &[Leg], out: &mut String) {
    list(out, ",\"legs\":[", legs, |out, leg| {
        number(out, "[", leg.wallet);
        number(out, ",", leg.change);
        out.push(']');
    });
}

fn write_operation(Operation { identity, kind, legs, deadline }: &Operation, out: &mut String) {
    let (op, original) = match kind {
        Kind::Transfer { .. } => ("transfer", ",\"refunds\":["),
        Kind::Hold(_) | Kind::Replace { .. } => ("hold", ",\"replaces\":["),
        Kind::Capture { .. } | Kind::CaptureWithTip { .. } => ("capture", ",\"hold\":["),
        Kind::Void { .. } => ("void", ",\"hold\":["),
        Kind::Amend { .. } => ("terms", ""),
    };
    out.extend([",\"op\":\"", op, "\""]);
    number(out, ",\"id\":", identity.id);
    number(out, ",\"owner\":", identity.owner);
    if let Some(Identity { owner, id }) = kind.original() {
        number(out, original, owner);
        number(out, ",", id);
        out.push(']');
    }
    if !matches!(kind, Kind::Void { .. } | Kind::Amend { .. }) {
        write_legs(legs, out);
    }
    match *kind {
        Kind::Transfer { is_privileged: true, .. } => out.push_str(",\"privileged\":true"),
        Kind::Capture { keeps_rest: true, .. } => out.push_str(",\"keep\":true"),
        Kind::CaptureWithTip { .. } => out.push_str(",\"allow_tip\":true"),
        Kind::Hold(Expiry::At(at)) | Kind::Replace { expiry: Expiry::At(at), .. } => {
            number(out, ",\"expires_at\":", at.as_nanos())
        }
        Kind::Hold(Expiry::After(span)) | Kind::Replace { expiry: Expiry::After(span), .. } => {
            number(out, ",\"expires_after_us\":", span.as_micros())
        }
        Kind::Amend { wallet, amendment } => {
            number(out, ",\"wallet\":", wallet);
            match amendment {
                Amendment::OverdraftLimit(limit) => number(out, ",\"overdraft\":", limit),
                Amendment::Status(status) | Amendment::Freeze(status) => {
                    out.extend([",\"status\":\"", status.name(), "\""])
                }
                Amendment::MaxBalance(cap) => number(out, ",\"max_balance\":", cap.unwrap_or(-1)),
                Amendment::DebitLimit(limit) => {
                    number(out, ",\"debit_limit\":", limit.map_or(-1, |it| it.amount));
                    limit
                        .iter()
                        .for_each(|it| number(out, ",\"window_ns\":", it.window.as_nanos()));
                }
            }
        }
        Kind::Transfer { .. } | Kind::Capture { .. } | Kind::Void { .. } => {}
    }
    match *deadline {
        Some(Deadline::At(at)) => number(out, ",\"valid_until\":", at.as_nanos()),
        Some(Deadline::IntoRun(micros)) => number(out, ",\"valid_until_us\":", micros),
        None => {}
    }
}

/// Appends the record's line. By hand, because `write!` would take most of a long run's last minute.
pub(crate) fn write(record: &Record, out: &mut String) {
    number(out, "{\"at_us\":", record.at_us);
    match &record.op {
        Op::Transfer { id, owner, legs } => {
            number(out, ",\"op\":\"transfer\",\"id\":", *id);
            owner.iter().for_each(|&owner| number(out, ",\"owner\":", owner));
            write_legs(legs, out);
        }
        Op::Read { wallets, ago_us } => {
            list(out, ",\"op\":\"read\",\"wallets\":[", wallets, |out, &w| number(out, "", w));
            ago_us.iter().for_each(|&ago_us| number(out, ",\"ago_us\":", ago_us));
        }
        Op::Apply(operation) => write_operation(operation, out),
        Op::Wallets(wallets) => {
            list(out, ",\"op\":\"wallets\",\"wallets\":[", wallets, |out, &w| number(out, "", w));
        }
        Op::Audit => out.push_str(",\"op\":\"audit\""),
        &Op::Lookup(Identity { owner, id }) => {
            number(out, ",\"op\":\"lookup\",\"id\":", id);
            number(out, ",\"owner\":", owner);
        }
    }
    number(out, ",\"start\":", record.start.as_nanos());
    number(out, ",\"end\":", record.end.as_nanos());
    out.extend([",\"outcome\":\"", record.answer.name(), "\""]);
    record.answer.written_timestamp().iter().for_each(|ts| number(out, ",\"ts\":", ts.as_nanos()));
    match &record.answer {
        Answer::Declined(_, reason) => out.extend([",\"reason\":\"", reason.name(), "\""]),
        Answer::Wallets(_, states) => {
            list(out, ",\"balances\":[", states, |out, it| number(out, "", it.posted));
            list(out, ",\"held\":[", states, |out, it| number(out, "", it.held));
            list(out, ",\"overdrafts\":[", states, |out, it| number(out, "", it.overdraft_limit));
            list(out, ",\"statuses\":[", states, |out, it| {
                out.extend(["\"", it.status.name(), "\""])
            });
        }
        Answer::Balances(_, all) => list(out, ",\"balances\":[", all, |out, &b| number(out, "", b)),
        Answer::Total(_, total) => number(out, ",\"total\":", *total),
        _ => {}
    }
    out.push_str("}\n");
}
