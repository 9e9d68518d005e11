//! Conversions for the long answers: Statement, Journal and Audit.

use std::num::NonZeroU64;
use std::sync::Arc;

use meridian_model::{
    Commit, Currency, Identity, Invalid, Position, ReadAt, StatementLine, Total, WalletBalance,
    WalletId, WalletPosting,
};
use meridian_time::Timestamp;
use prost::Message;

use crate::calls::required_id;
use crate::pb::period::After;
use crate::{
    BadRequest, Cursor, Cursors, MESSAGE_BYTES_FULL, MESSAGE_BYTES_MAX, Malformed, RowCursors,
    check_unit, pb, recorded,
};

const TOTALS_IN_A_PART: usize = 1_024;

/// The commits above `after`, up to and including the timestamp that `until` picks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub after: Position,
    pub until: ReadAt,
    /// That of the row at `after`. With it, the period is refused if that row's history has been lost.
    pub cursor: Option<Cursor>,
}

impl Period {
    /// Everything confirmed so far.
    pub fn all() -> Self {
        Self { after: Position::end_of(Timestamp::ZERO), until: ReadAt::Strong, cursor: None }
    }
}

/// It asks only for the cursors that cannot be made from the rows' positions.
impl From<Period> for pb::Period {
    fn from(period: Period) -> Self {
        let after = match period.cursor.filter(|it| it.position() == period.after) {
            Some(cursor) => After::AfterCursor(cursor.to_string()),
            None => After::AfterPosition(period.after.into()),
        };
        Self { after: Some(after), until: Some(period.until.into()), without_cursors: true }
    }
}

impl pb::Period {
    /// An absent field means everything: call this on `period.unwrap_or_default()`.
    pub fn checked(self, cursors: Cursors) -> Result<Period, BadRequest> {
        let mut cursor = None;
        let after = match self.after {
            None => Period::all().after,
            Some(After::AfterTimestamp(nanos)) => Position::end_of(Timestamp::from_nanos(nanos)),
            Some(After::AfterPosition(position)) => position.try_into()?,
            Some(After::AfterCursor(text)) => {
                cursor.insert(cursors.checked(text.parse()?)?).position()
            }
        };
        let start = after.timestamp;
        if start > Timestamp::ZERO {
            check_unit(ReadAt::Timestamp(start))?;
        }
        match check_unit(self.until.unwrap_or_default().try_into()?)? {
            ReadAt::Timestamp(end) if end < start => Err(Invalid::Period { start }.into()),
            until => Ok(Period { after, until, cursor }),
        }
    }
}

/// Which of a period's lines a statement gives, and how. The default is all, oldest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lines {
    pub newest_first: bool,
    pub limit: Option<NonZeroU64>,
    /// Only those below this. With `newest_first`, the last line's cursor gives the next page.
    pub before: Option<Cursor>,
    /// Gives each line its reference and its details, which costs a lookup in its transfer's group.
    pub with_references: bool,
}

impl Lines {
    /// The timestamp of an answer whose period ends at `until`, given that of the first line which its limit
    /// left out. Callers start their next period there, so it lies below any newer line that they lack.
    pub fn complete_until(&self, until: Timestamp, first_left_out: Option<Timestamp>) -> Timestamp {
        let newer = first_left_out.filter(|_| !self.newest_first);
        newer.map_or(until, |it| it - meridian_time::Span::NANOSECOND)
    }
}

impl pb::StatementRequest {
    pub fn new(wallet: WalletId, period: Period, lines: Lines) -> Self {
        Self {
            wallet,
            period: Some(period.into()),
            seen: 0,
            newest_first: lines.newest_first,
            limit: lines.limit.map_or(0, NonZeroU64::get),
            before_cursor: lines.before.map(|it| it.to_string()).unwrap_or_default(),
            with_references: lines.with_references,
        }
    }

    pub fn lines(&self, cursors: Cursors) -> Result<Lines, Invalid> {
        let before = Some(&self.before_cursor).filter(|text| !text.is_empty());
        Ok(Lines {
            newest_first: self.newest_first,
            limit: NonZeroU64::new(self.limit),
            before: before.map(|text| cursors.checked(text.parse()?)).transpose()?,
            with_references: self.with_references,
        })
    }
}

impl From<Position> for pb::Position {
    fn from(Position { timestamp, identity }: Position) -> Self {
        Self {
            timestamp: timestamp.as_nanos(),
            owner: identity.owner,
            id: Some(identity.id.into()),
        }
    }
}

impl TryFrom<pb::Position> for Position {
    type Error = Malformed;
    fn try_from(wire: pb::Position) -> Result<Self, Malformed> {
        let identity = Identity { owner: wire.owner, id: required_id(wire.id)? };
        Ok(Self { timestamp: Timestamp::from_nanos(wire.timestamp), identity })
    }
}

/// It has no `end`.
pub fn statement_part(
    timestamp: Timestamp,
    lines: &[StatementLine],
    cursors: &RowCursors,
) -> pb::StatementPart {
    let mut cursor = cursors.writer();
    let line = |&StatementLine { position, change, balance_after }| pb::StatementLine {
        position: Some(position.into()),
        change,
        balance_after,
        cursor: cursor(position),
        reference: String::new(),
        details: None,
    };
    let lines = lines.iter().map(line).collect();
    pb::StatementPart { timestamp: timestamp.as_nanos(), lines, ..Default::default() }
}

impl TryFrom<pb::StatementLine> for StatementLine {
    type Error = Malformed;
    fn try_from(wire: pb::StatementLine) -> Result<Self, Malformed> {
        let position = wire.position.ok_or(Malformed("a line has no position"))?.try_into()?;
        Ok(Self { position, change: wire.change, balance_after: wire.balance_after })
    }
}

impl From<WalletPosting> for pb::postings_part::Posting {
    fn from(WalletPosting { wallet, position, change }: WalletPosting) -> Self {
        Self { wallet, position: Some(position.into()), change }
    }
}

impl TryFrom<pb::postings_part::Posting> for WalletPosting {
    type Error = Malformed;
    fn try_from(wire: pb::postings_part::Posting) -> Result<Self, Malformed> {
        let position = wire.position.ok_or(Malformed("a posting has no position"))?.try_into()?;
        Ok(Self { wallet: wire.wallet, position, change: wire.change })
    }
}

impl TryFrom<pb::Commit> for Commit {
    type Error = Malformed;
    fn try_from(wire: pb::Commit) -> Result<Self, Malformed> {
        let timestamp = Timestamp::from_nanos(wire.timestamp);
        Ok(Self { timestamp, transfer: recorded(wire.transfer, wire.operation)? })
    }
}

/// Cuts commits into parts by size, since one commit takes anything from 80 bytes to 20 kB.
/// None of the parts has `end`.
pub fn journal_parts(
    timestamp: Timestamp,
    commits: &[Commit],
    cursors: Option<&RowCursors>,
) -> Vec<pb::JournalPart> {
    let mut parts: Vec<pb::JournalPart> = Vec::new();
    let mut bytes = MESSAGE_BYTES_FULL;
    let mut cursor = None;
    for commit in commits {
        if bytes >= MESSAGE_BYTES_FULL {
            parts.push(pb::JournalPart { timestamp: timestamp.as_nanos(), ..Default::default() });
            (bytes, cursor) = (0, cursors.map(RowCursors::writer));
        }
        let commit = pb::Commit {
            timestamp: commit.timestamp.as_nanos(),
            transfer: Some((&commit.transfer).into()),
            operation: pb::RecordedOperation::of(&commit.transfer),
            cursor: cursor.as_mut().map(|text| text(commit.position())).unwrap_or_default(),
        };
        bytes += commit.encoded_len();
        parts.last_mut().expect("one was pushed first").commits.push(commit);
    }
    parts
}

pub(crate) fn recorded_currency(code: &str) -> Result<Currency, Malformed> {
    code.parse().map_err(|_| Malformed("a recorded currency is invalid"))
}

impl From<Total> for pb::Total {
    fn from(total: Total) -> Self {
        Self {
            currency: total.currency.to_string(),
            wallets: total.wallets,
            balance: total.balance.to_string(),
            opening_balance: total.opening_balance.to_string(),
            fingerprint: total.fingerprint.to_string(),
            posted_fingerprint: format!("{:032x}", total.fingerprint.posted),
        }
    }
}

impl TryFrom<pb::Total> for Total {
    type Error = Malformed;
    fn try_from(wire: pb::Total) -> Result<Self, Malformed> {
        let sum = |text: &str| text.parse().map_err(|_| Malformed("a total is not a number"));
        let hex = |text| {
            u128::from_str_radix(text, 16).map_err(|_| Malformed("a total has no fingerprint"))
        };
        let (all, posted) = (hex(&wire.fingerprint)?, hex(&wire.posted_fingerprint)?);
        Ok(Self {
            currency: recorded_currency(&wire.currency)?,
            wallets: wire.wallets,
            balance: sum(&wire.balance)?,
            opening_balance: sum(&wire.opening_balance)?,
            fingerprint: meridian_model::Fingerprint { all, posted },
        })
    }
}

/// The end of an audit that has listed so many `rows`. Totals that do not fit in one message go in parts
/// before the last. Those count as rows, so that a client which overlooks them fails.
pub fn last_audit_parts(
    at: Timestamp,
    totals: Arc<[Total]>,
    rows: u64,
) -> impl Iterator<Item = pb::AuditPart> {
    let bytes = |&it: &Total| pb::Total::from(it).encoded_len() + 3;
    let fits = totals.len() <= TOTALS_IN_A_PART
        || totals.iter().map(bytes).sum::<usize>() + 64 <= MESSAGE_BYTES_MAX;
    let ahead = if fits { 0 } else { totals.len() / TOTALS_IN_A_PART * TOTALS_IN_A_PART };
    (0..=ahead).step_by(TOTALS_IN_A_PART).map(move |first| {
        let own =
            if first < ahead { &totals[first..][..TOTALS_IN_A_PART] } else { &totals[first..] };
        pb::AuditPart {
            timestamp: at.as_nanos(),
            totals: own.iter().map(|&it| it.into()).collect(),
            end: (first == ahead).then_some(pb::End { rows: rows + ahead as u64, more: false }),
            ..Default::default()
        }
    })
}

impl pb::AuditPart {
    /// A part that lists one page of wallets.
    pub fn listing(timestamp: Timestamp, rows: &[WalletBalance]) -> Self {
        let runs = rows.chunk_by(|a, b| a.currency == b.currency).map(|run| pb::BalanceRun {
            currency: run[0].currency.to_string(),
            wallets: run.iter().map(|row| row.wallet).collect(),
            balances: run.iter().map(|row| row.balance).collect(),
            opening_balances: run.iter().map(|row| row.opening_balance).collect(),
        });
        Self { timestamp: timestamp.as_nanos(), balances: runs.collect(), ..Self::default() }
    }

    /// The wallets that this part lists.
    pub fn rows(&self) -> Result<Vec<WalletBalance>, Malformed> {
        let mut rows = Vec::new();
        for run in &self.balances {
            if [run.balances.len(), run.opening_balances.len()] != [run.wallets.len(); 2] {
                return Err(Malformed("a run's wallets and balances differ in number"));
            }
            let currency = recorded_currency(&run.currency)?;
            let columns = run.wallets.iter().zip(&run.opening_balances).zip(&run.balances);
            rows.extend(columns.map(|((&wallet, &opening_balance), &balance)| WalletBalance {
                wallet,
                currency,
                opening_balance,
                balance,
            }));
        }
        Ok(rows)
    }
}
