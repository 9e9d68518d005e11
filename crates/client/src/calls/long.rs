//! The long answers. Each returns `Ok` only after its end marker, with the right count of rows.
//!
//! The first part pins the timestamp, so a statement or journal that is cut short goes on from its
//! last row on another node, and the caller sees each row once. An audit's wallets come in no
//! particular order, so once it has given some out it can only fail.

use std::num::NonZeroU64;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use meridian_api::{Cursor, Cursors, Lines, Malformed, Period, pb};
use meridian_model::{
    Commit, LineDetails, ReadAt, StatementLine, Total, WalletBalance, WalletId, WalletPosting,
};
use meridian_time::Timestamp;
use tonic::{Response, Status, Streaming};

use super::Client;
use super::tries::{Effect, Tries};
use crate::dial::Connection;
use crate::{Cause, Error};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audit {
    pub timestamp: Timestamp,
    /// One for each currency.
    pub totals: Vec<Total>,
}

impl Audit {
    /// Whether every currency's balances still add up to what its wallets were opened with.
    pub fn adds_up(&self) -> bool {
        self.totals.iter().all(|total| total.balance == total.opening_balance)
    }

    /// A digest of the snapshot, which does not depend on the cluster's layout.
    pub fn fingerprint(&self) -> meridian_model::Fingerprint {
        self.totals.iter().map(|total| total.fingerprint).sum()
    }
}

/// One message of a long answer, decoded.
struct Part<Row> {
    timestamp: i64,
    rows: Vec<Row>,
    totals: Vec<Total>,
    end: Option<pb::End>,
    is_stalled: bool,
}

fn decode_all<W, Row: TryFrom<W>>(wire: Vec<W>) -> Result<Vec<Row>, Row::Error> {
    wire.into_iter().map(Row::try_from).collect()
}

const BAD_CURSOR: Malformed = Malformed("a row's cursor cannot be read");

trait Long {
    type Row;
    fn decode(self, cursors: Cursors) -> Result<Part<Self::Row>, Malformed>;
    /// Where to go on after `row`, if the answer can be resumed.
    fn cursor(row: &Self::Row) -> Option<Cursor>;
}

impl Long for pb::StatementPart {
    type Row = (StatementLine, Option<Box<LineDetails>>, Cursor);
    fn decode(self, cursors: Cursors) -> Result<Part<Self::Row>, Malformed> {
        let mut cursor = cursors.reader();
        let row = |mut line: pb::StatementLine| {
            let details = line.take_details()?;
            let (text, line) = (std::mem::take(&mut line.cursor), StatementLine::try_from(line)?);
            Ok((line, details, cursor(line.position, &text).or(Err(BAD_CURSOR))?))
        };
        let rows = self.lines.into_iter().map(row).collect::<Result<_, _>>()?;
        Ok(Part {
            timestamp: self.timestamp,
            rows,
            totals: Vec::new(),
            end: self.end,
            is_stalled: self.stalled,
        })
    }
    fn cursor(row: &Self::Row) -> Option<Cursor> {
        Some(row.2)
    }
}

impl Long for pb::JournalPart {
    type Row = (Commit, Cursor);
    fn decode(self, cursors: Cursors) -> Result<Part<Self::Row>, Malformed> {
        let mut cursor = cursors.reader();
        let row = |mut wire: pb::Commit| {
            let (text, commit) = (std::mem::take(&mut wire.cursor), Commit::try_from(wire)?);
            cursor(commit.position(), &text).or(Err(BAD_CURSOR)).map(|cursor| (commit, cursor))
        };
        let rows = self.commits.into_iter().map(row).collect::<Result<_, _>>()?;
        Ok(Part {
            timestamp: self.timestamp,
            rows,
            totals: Vec::new(),
            end: self.end,
            is_stalled: self.stalled,
        })
    }
    fn cursor(row: &Self::Row) -> Option<Cursor> {
        Some(row.1)
    }
}

impl Long for pb::PostingsPart {
    type Row = WalletPosting;
    fn decode(self, _: Cursors) -> Result<Part<WalletPosting>, Malformed> {
        let rows = decode_all(self.postings)?;
        Ok(Part {
            timestamp: self.timestamp,
            rows,
            totals: Vec::new(),
            end: self.end,
            is_stalled: self.stalled,
        })
    }
    fn cursor(_: &WalletPosting) -> Option<Cursor> {
        None
    }
}

impl Long for pb::AuditPart {
    type Row = WalletBalance;
    fn decode(self, _: Cursors) -> Result<Part<WalletBalance>, Malformed> {
        let rows = self.rows()?;
        Ok(Part {
            timestamp: self.timestamp,
            rows,
            totals: decode_all(self.totals)?,
            end: self.end,
            is_stalled: self.stalled,
        })
    }
    fn cursor(_: &WalletBalance) -> Option<Cursor> {
        None
    }
}

impl Client {
    /// Everything confirmed so far that follows the cursor's row. Another cluster's cursor is invalid.
    pub fn period_after(&self, cursor: Cursor) -> Result<Period, Error> {
        Ok(Period {
            after: self.0.cursors.checked(cursor)?.position(),
            cursor: Some(cursor),
            ..Period::all()
        })
    }

    /// Gives the wallet's postings to `each`, in order. Returns the end of the period.
    pub async fn statement(
        &self,
        wallet: WalletId,
        period: Period,
        mut each: impl FnMut(Vec<StatementLine>),
    ) -> Result<Timestamp, Error> {
        let each = |rows: Vec<(_, _, _)>| each(rows.into_iter().map(|row| row.0).collect());
        self.statement_in_detail(wallet, period, Lines::default(), each).await
    }

    /// The same newest first, with a limit, or with each line's reference beside it. It also gives the cursors.
    /// If the limit leaves out newer lines, the timestamp is just below the first of them.
    pub async fn statement_with(
        &self,
        wallet: WalletId,
        period: Period,
        lines: Lines,
        mut each: impl FnMut(Vec<(StatementLine, String, Cursor)>),
    ) -> Result<Timestamp, Error> {
        let row = |(line, details, cursor): (_, Option<Box<LineDetails>>, _)| {
            (line, details.map(|it| it.reference.into()).unwrap_or_default(), cursor)
        };
        let each = |rows: Vec<_>| each(rows.into_iter().map(row).collect());
        self.statement_in_detail(wallet, period, lines, each).await
    }

    /// The same with all of a line's details in place of its reference. It has none unless they are
    /// [asked for](Lines::with_references), or if a write-off has lost its transfer.
    pub async fn statement_in_detail(
        &self,
        wallet: WalletId,
        period: Period,
        lines: Lines,
        mut each: impl FnMut(Vec<(StatementLine, Option<Box<LineDetails>>, Cursor)>),
    ) -> Result<Timestamp, Error> {
        let (seen, left) = (self.0.seen.nanos(), AtomicU64::new(lines.limit.map_or(!0, u64::from)));
        let call = |mut to: Connection, mut rest: Period| {
            // If only the end marker is missing, one more line is asked for and dropped.
            let limit = lines.limit.and(NonZeroU64::new(left.load(Relaxed).max(1)));
            let mut lines = Lines { limit, ..lines };
            if lines.newest_first && rest.after != period.after {
                (lines.before, rest) = (rest.cursor, Period { until: rest.until, ..period });
            }
            let request = pb::StatementRequest::new(wallet, rest, lines);
            async move { to.ledger.statement(pb::StatementRequest { seen, ..request }).await }
        };
        let mut dropped = None;
        let each = |mut rows: Vec<(StatementLine, _, _)>| {
            let room = left.load(Relaxed) as usize;
            dropped = dropped.or(rows.get(room).map(|it| it.0.position.timestamp));
            rows.truncate(room);
            left.fetch_sub(rows.len() as u64, Relaxed);
            each(rows);
        };
        let until = self.follow(wallet, period, call, each).await?.timestamp;
        Ok(lines.complete_until(until, dropped))
    }

    /// Gives every commit of the period to `each`, in order. Returns the end of the period.
    pub async fn journal(
        &self,
        period: Period,
        mut each: impl FnMut(Vec<Commit>),
    ) -> Result<Timestamp, Error> {
        self.journal_with_cursors(period, |rows| each(rows.into_iter().map(|row| row.0).collect()))
            .await
    }

    /// A cursor can be saved as text. Commits share timestamps, so a reader that resumed from a row's
    /// timestamp would skip rows.
    pub async fn journal_with_cursors(
        &self,
        period: Period,
        each: impl FnMut(Vec<(Commit, Cursor)>),
    ) -> Result<Timestamp, Error> {
        let seen = self.0.seen.nanos();
        let call = |mut to: Connection, period: Period| async move {
            to.ledger.journal(pb::JournalRequest { period: Some(period.into()), seen }).await
        };
        Ok(self.follow(rand::random(), period, call, each).await?.timestamp)
    }

    /// Gives every wallet's postings in the period to `each`, in no order. After an error, discard what it was given.
    pub async fn postings(
        &self,
        period: Period,
        each: impl FnMut(Vec<WalletPosting>),
    ) -> Result<Timestamp, Error> {
        let seen = self.0.seen.nanos();
        let call = |mut to: Connection, period: Period| async move {
            to.ledger.postings(pb::JournalRequest { period: Some(period.into()), seen }).await
        };
        Ok(self.follow(rand::random(), period, call, each).await?.timestamp)
    }

    /// The totals of all wallets in one snapshot.
    pub async fn audit(&self, at: ReadAt) -> Result<Audit, Error> {
        self.audit_with(at, false, drop).await
    }

    /// Also gives every wallet to `each`. After an error, discard what it was given.
    pub async fn audit_balances(
        &self,
        at: ReadAt,
        each: impl FnMut(Vec<WalletBalance>),
    ) -> Result<Audit, Error> {
        self.audit_with(at, true, each).await
    }

    async fn audit_with(
        &self,
        until: ReadAt,
        every_balance: bool,
        each: impl FnMut(Vec<WalletBalance>),
    ) -> Result<Audit, Error> {
        let seen = self.0.seen.nanos();
        let call = |mut to: Connection, period: Period| async move {
            to.ledger
                .audit(pb::AuditRequest { at: Some(period.until.into()), every_balance, seen })
                .await
        };
        self.follow(self.0.auditor, Period { until, ..Period::all() }, call, each).await
    }

    async fn follow<P: Long, F>(
        &self,
        near: WalletId,
        mut period: Period,
        call: impl Fn(Connection, Period) -> F,
        mut each: impl FnMut(Vec<P::Row>),
    ) -> Result<Audit, Error>
    where
        F: Future<Output = Result<Response<Streaming<P>>, Status>>,
    {
        let mut tries = Tries::new(self, self.routes().to_read(near), Effect::None);
        let mut resumable = true;
        loop {
            let (node, connection, mut parts) = tries.until_answered(|to| call(to, period)).await?;
            let (mut rows, mut totals) = (0, Vec::new());
            let cause: Cause = loop {
                let part = match tries.watch(node, &connection, parts.message()).await {
                    Ok(part) => part
                        .ok_or(Malformed("a long answer has no end"))
                        .and_then(|it| it.decode(self.0.cursors)),
                    Err(cause) => break cause,
                };
                let part = match part {
                    Ok(part) => part,
                    Err(malformed) => break malformed.into(),
                };
                let timestamp = Timestamp::from_nanos(part.timestamp);
                period.until = ReadAt::Timestamp(timestamp);
                self.0.seen.raise(timestamp);
                rows += part.rows.len() as u64;
                if part.end.is_some_and(|end| end.rows != rows + totals.len() as u64) {
                    return Err(Error::Refused(Malformed("a long answer lacks rows").into()));
                }
                totals.extend(part.totals);
                if let Some(last) = part.rows.last().map(P::cursor) {
                    (period.after, period.cursor) =
                        (last.map_or(period.after, Cursor::position), last);
                    resumable = last.is_some();
                    each(part.rows);
                    tries.restart();
                } else if !part.is_stalled {
                    tries.extend();
                }
                if !resumable {
                    tries.stay();
                }
                if part.end.is_some() {
                    return Ok(Audit { timestamp, totals });
                }
            };
            if !resumable {
                return Err(cause.into_error(false));
            }
            tries.cut_short(node, cause).await?;
        }
    }
}
