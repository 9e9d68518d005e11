//! `statement`, `journal` and `audit`: answers too long to hold, printed as they arrive.
//!
//! One that is cut short must not look whole. Its text lacks the closing line, its JSON has `error`
//! in place of `ts`, and the exit code is 1.

use std::fmt;
use std::io::{self, BufWriter, IsTerminal, StdoutLock, Write};
use std::num::NonZeroU64;

use anyhow::ensure;
use indicatif::ProgressBar;
use meridian_client::{Client, Cursor, Error, Lines, Period, Role};
use meridian_model::{Commit, LineDetails, Position, StatementLine, WalletBalance, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::content::Content;
use super::details::Details;
use super::half_applied;
use super::json::{ShownId, as_text, ts_and_time};
use super::reconcile::{Reconciliation, reconcile};
use super::times::{self, Moment, Start, date, period_after, read_at};
use super::{Failed, Session, explain, progress};
use crate::common::table;

pub const ADVICE: &str = "After a write-off or a restore, `meridian audit --transfers` names the \
    transfers that are half applied. Otherwise stop payments, keep every data folder, and report this.";
const REPAIR: &str = "Each leg that was not posted late needs a correcting transfer: see the \
    runbook's \"Half-applied transfers\".";
const ONLY_LATE: &str = "legs were posted late\nThe money is right, so correct nothing. Only \
    snapshots between the two times are wrong.";

#[derive(clap::Args)]
struct PeriodArgs {
    /// Only what follows the row with this cursor, or happened after this time. [default: the beginning]
    ///
    /// Commits share timestamps, so resume from a row's cursor, and never from its time.
    #[arg(long, value_name = "CURSOR|TIME", alias = "from")]
    after: Option<Start>,
    /// Only what happened up to and including this. [default: now]
    #[arg(long, value_name = "TIME", alias = "to")]
    until: Option<Moment>,
    /// Begin each row with its cursor. JSON always has it.
    #[arg(long)]
    cursors: bool,
    /// Print a line of JSON for each row. The last line has `end`, unless the list is incomplete.
    #[arg(long, conflicts_with = "json")]
    jsonl: bool,
}

impl PeriodArgs {
    async fn resolve(&self, client: &Client) -> Result<Period, Error> {
        let period = period_after(self.after, client).await?;
        Ok(Period { until: read_at(self.until, client).await?, ..period })
    }

    fn header(&self, rest: &str) -> String {
        if self.cursors { format!("{:73}  {rest}", "cursor") } else { rest.to_owned() }
    }

    fn row<R>(&self, cursor: Cursor, row: R) -> WithCursor<R> {
        WithCursor { row, cursor, is_in_text: self.cursors }
    }
}

#[derive(Serialize)]
struct WithCursor<R> {
    #[serde(flatten)]
    row: R,
    #[serde(serialize_with = "as_text")]
    cursor: Cursor,
    #[serde(skip)]
    is_in_text: bool,
}

impl<R: fmt::Display> fmt::Display for WithCursor<R> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.is_in_text {
            write!(f, "{}  ", self.cursor)?;
        }
        self.row.fmt(f)
    }
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Statement {
    /// The wallet's number, or @NAME.
    #[arg(value_parser = crate::wallet_words::wallet)]
    wallet: WalletId,
    /// List the newest N, newest first and with their details. --after CURSOR gives the next N.
    #[arg(long, value_name = "N")]
    newest: Option<NonZeroU64>,
    /// List the oldest N.
    #[arg(long, value_name = "N", conflicts_with = "newest")]
    limit: Option<NonZeroU64>,
    /// Give each line's kind, counterparty, change of held money, original and reference. That makes a long statement slower.
    #[arg(long, visible_alias = "details")]
    references: bool,
    #[command(flatten)]
    period: PeriodArgs,
    #[command(flatten)]
    session: Session,
}

impl Statement {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, _) = self.session.connect(Role::Auditor)?;
        let mut period = self.session.explain(self.period.resolve(&client).await)?;
        let newest_first = self.newest.is_some();
        let limit = self.newest.or(self.limit);
        let lines = Lines {
            newest_first,
            // One more shows whether the limit has cut it short.
            limit: limit.map(|it| it.saturating_add(1)),
            before: period.cursor.filter(|_| newest_first),
            with_references: newest_first || self.references,
        };
        if lines.before.is_some() {
            period = Period { until: period.until, ..Period::all() };
        }
        let header =
            format!("{:30}  {:>14}  {:>16}  {:>10}  id", "time", "change", "balance", "owner");
        let mut listing = Listing::new(&self.session, "postings", self.period.header(&header))
            .in_lines(self.period.jsonl);
        let row = |(line, details, cursor)| self.period.row(cursor, Posting::new(line, details));
        let mut left_out = None;
        let each = |rows: Vec<(StatementLine, _, Cursor)>| {
            let room = limit.map_or(usize::MAX, |it| (it.get() - listing.rows) as usize);
            left_out = left_out.or(rows.get(room).map(|it| it.0.position.timestamp));
            listing.add(rows.into_iter().take(room).map(row));
        };
        let until = client.statement_in_detail(self.wallet, period, lines, each).await;
        let more = left_out.is_some();
        listing.finish(until.map(|ts| Ending { ts: lines.complete_until(ts, left_out), more }))
    }
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Journal {
    #[command(flatten)]
    period: PeriodArgs,
    #[command(flatten)]
    session: Session,
}

impl Journal {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, _) = self.session.connect(Role::Auditor)?;
        let period = self.session.explain(self.period.resolve(&client).await)?;
        let header = self.period.header(&format!("{:30}  transfer", "time"));
        let mut listing =
            Listing::new(&self.session, "commits", header).in_lines(self.period.jsonl);
        let each = |commits: Vec<(Commit, Cursor)>| {
            listing.add(commits.iter().map(|(commit, cursor)| {
                let entry = Entry { ts: commit.timestamp, content: (&commit.transfer).into() };
                self.period.row(*cursor, entry)
            }));
        };
        let until = client.journal_with_cursors(period, each).await;
        listing.finish(until.map(|ts| Ending { ts, more: false }))
    }
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Audit {
    /// Audit the past. By default the snapshot has every transfer confirmed so far.
    #[arg(long, value_name = "TIME")]
    at: Option<Moment>,
    /// List every wallet, in no particular order, before the totals.
    #[arg(long)]
    balances: bool,
    /// Also check each wallet's balance against the journal. This reads all of history.
    #[arg(long, conflicts_with = "balances")]
    journal: bool,
    /// Also name every transfer that is half applied, as after a write-off. This reads all postings
    /// and the journal, so give --after.
    #[arg(long, conflicts_with_all = ["balances", "journal"])]
    transfers: bool,
    /// With --transfers, look only at what happened after this. [default: the beginning]
    #[arg(long, value_name = "CURSOR|TIME", requires = "transfers")]
    after: Option<Start>,
    /// With --balances, print a line of JSON for each wallet. The last line has `end` and the totals.
    #[arg(long, requires = "balances", conflicts_with = "json")]
    jsonl: bool,
    #[command(flatten)]
    session: Session,
}

impl Audit {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, cluster) = self.session.connect(Role::Auditor)?;
        let at = self.session.explain(read_at(self.at, &client).await)?;
        let adds_up;
        if self.balances {
            let header = format!("{:>20}  currency  {:>16}", "wallet", "balance");
            let mut listing = Listing::new(&self.session, "balances", header).in_lines(self.jsonl);
            let each = |rows: Vec<WalletBalance>| listing.add(rows.iter().map(BalanceRow::from));
            let totals = client.audit_balances(at, each).await.map(Totals::from);
            adds_up = totals.as_ref().is_ok_and(|totals| totals.adds_up);
            listing.finish(totals)?;
        } else if self.journal {
            let bar = progress("{spinner} reading every balance and the journal, {elapsed}");
            let found = reconcile(&client, at).await;
            bar.finish_and_clear();
            let (audit, journal) = self.session.explain(found)?;
            let found = Reconciled { totals: audit.into(), journal };
            self.session.output.print(&found, |it| format!("{}\n{}", it.totals, it.journal))?;
            ensure!(found.journal.matches, "balances do not match the journal\n{ADVICE}");
            adds_up = found.totals.adds_up;
        } else if self.transfers {
            let period = period_after(self.after, &client).await;
            let period = Period { until: at, ..self.session.explain(period)? };
            let bar =
                progress("{spinner} compared {human_pos} legs and postings in {elapsed}{msg}");
            let found = async {
                let (audit, mut list) = half_applied::find(&client, period, &bar).await?;
                list.mark_late_legs(&client, cluster.sharding(), period.after, &bar).await?;
                Ok((audit, list))
            };
            let found = found.await;
            bar.finish_and_clear();
            let (audit, half_applied) = self.session.explain(found)?;
            let found = Compared { totals: audit.into(), half_applied };
            self.session
                .output
                .print(&found, |it| format!("{}\n{}", it.totals, it.half_applied))?;
            ensure!(!found.half_applied.needs_correcting(), "transfers are half applied\n{REPAIR}");
            ensure!(found.half_applied.is_empty(), ONLY_LATE);
            adds_up = found.totals.adds_up;
        } else {
            let bar = progress("{spinner} adding up, {elapsed}");
            let totals = client.audit(at).await.map(Totals::from);
            bar.finish_and_clear();
            let totals = self.session.explain(totals)?;
            adds_up = totals.adds_up;
            self.session.output.print(&totals, Totals::to_string)?;
        }
        ensure!(adds_up, "money is not conserved\n{ADVICE}");
        Ok(())
    }
}

/// Prints rows as lines under a header, as a list in one JSON object, or as JSON Lines.
pub struct Listing {
    out: BufWriter<StdoutLock<'static>>,
    json: bool,
    json_lines: bool,
    /// The list's key in JSON.
    what: &'static str,
    header: String,
    rows: u64,
    bar: ProgressBar,
}

impl Listing {
    pub fn new(session: &Session, what: &'static str, header: String) -> Self {
        // On a terminal the rows themselves show progress, and a bar would garble them.
        let bar = if io::stdout().is_terminal() {
            ProgressBar::hidden()
        } else {
            progress("{spinner} {human_pos} {msg} in {elapsed}").with_message(what)
        };
        let out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        Self { out, json: session.output.json, json_lines: false, what, header, rows: 0, bar }
    }

    fn in_lines(self, json_lines: bool) -> Self {
        Self { json_lines, ..self }
    }

    pub fn add(&mut self, mut rows: impl Iterator<Item = impl Serialize + fmt::Display>) {
        // The client has no way to be told to stop, and nothing is left to clean up.
        if let Err(error) = rows.try_for_each(|row| self.write(&row)) {
            self.bar.finish_and_clear();
            if error.kind() != io::ErrorKind::BrokenPipe {
                eprintln!("error: cannot write the output: {error}");
            }
            std::process::exit(1);
        }
        self.bar.set_position(self.rows);
    }

    fn write(&mut self, row: &(impl Serialize + fmt::Display)) -> io::Result<()> {
        self.rows += 1;
        if self.json_lines {
            crate::json::write(&mut self.out, row)?;
            return self.out.write_all(b"\n");
        }
        match (self.json, self.rows) {
            (false, 1) => return writeln!(self.out, "{}\n{row}", self.header),
            (false, _) => return writeln!(self.out, "{row}"),
            (true, 1) => write!(self.out, "{{\"{}\":[", self.what)?,
            (true, _) => self.out.write_all(b",")?,
        }
        crate::json::write(&mut self.out, row)
    }

    /// The fields of `ending` follow the list.
    pub fn finish(
        mut self,
        ending: Result<impl Serialize + fmt::Display, Error>,
    ) -> anyhow::Result<()> {
        self.bar.finish_and_clear();
        if self.json_lines {
            // Its fields stand apart, so that a reader of the whole file takes none of them for a row's.
            let last = match &ending {
                Ok(ending) => format!("{{\"end\":{}}}", crate::json::to_string(ending)?),
                Err(error) => crate::json::to_string(&Failed::from(error))?,
            };
            writeln!(self.out, "{last}")?;
        } else if self.json {
            let object = match &ending {
                Ok(ending) => crate::json::to_string(ending)?,
                Err(error) => crate::json::to_string(&Failed::from(error))?,
            };
            if self.rows == 0 {
                write!(self.out, "{{\"{}\":[", self.what)?;
            }
            writeln!(self.out, "],{}", object.trim_start_matches('{'))?;
        } else if let Ok(ending) = &ending {
            writeln!(self.out, "{}: {}\n{ending}", self.what, self.rows)?;
        }
        self.out.flush()?;
        ending.map(drop).map_err(|error| match self.rows {
            0 => explain(error),
            rows => {
                explain(error).context(format!("the list is incomplete after {rows} {}", self.what))
            }
        })
    }
}

#[derive(Serialize)]
struct Ending {
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    /// Whether a limit has left rows out.
    more: bool,
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.more {
            return f.write_str(
                "there are more: give --after the last row's cursor, which --cursors shows",
            );
        }
        write!(f, "complete up to {} ({})", date(self.ts), self.ts)
    }
}

#[derive(Serialize)]
struct Entry<'a> {
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    #[serde(flatten)]
    content: Content<'a>,
}

impl fmt::Display for Entry<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}  {}", date(self.ts), self.content)
    }
}

#[derive(Serialize)]
struct Posting {
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    owner: WalletId,
    #[serde(flatten)]
    id: ShownId,
    change: i64,
    balance: i64,
    #[serde(flatten)]
    details: Option<Details>,
}

impl Posting {
    fn new(line: StatementLine, details: Option<Box<LineDetails>>) -> Self {
        let StatementLine { position: Position { timestamp, identity }, change, .. } = line;
        let (owner, id, details) =
            (identity.owner, ShownId(identity.id), details.map(|it| Details::from(*it)));
        Self { ts: timestamp, owner, id, change, balance: line.balance_after, details }
    }
}

impl fmt::Display for Posting {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { ts, owner, id, change, balance, details } = self;
        write!(f, "{}  {change:>+14}  {balance:>16}  {owner:>10}  {id}", date(*ts))?;
        details.iter().try_for_each(|details| write!(f, "  {details}"))
    }
}

#[derive(Serialize)]
struct BalanceRow {
    wallet: WalletId,
    currency: String,
    balance: i64,
}

impl From<&WalletBalance> for BalanceRow {
    fn from(row: &WalletBalance) -> Self {
        Self { wallet: row.wallet, currency: row.currency.to_string(), balance: row.balance }
    }
}

impl fmt::Display for BalanceRow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:>20}  {:8}  {:>16}", self.wallet, self.currency, self.balance)
    }
}

#[derive(Serialize)]
struct Totals {
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    adds_up: bool,
    fingerprint: String,
    /// These two are over all currencies, as in a history's audit line.
    wallets: u64,
    total: i128,
    currencies: Vec<CurrencyTotal>,
}

#[derive(Serialize)]
struct Reconciled {
    #[serde(flatten)]
    totals: Totals,
    journal: Reconciliation,
}

#[derive(Serialize)]
struct Compared {
    #[serde(flatten)]
    totals: Totals,
    half_applied: half_applied::List,
}

#[derive(Serialize)]
struct CurrencyTotal {
    currency: String,
    wallets: u64,
    total: i128,
    opened_with: i128,
}

impl From<meridian_client::Audit> for Totals {
    fn from(audit: meridian_client::Audit) -> Self {
        let currencies = audit.totals.iter().map(|total| CurrencyTotal {
            currency: total.currency.to_string(),
            wallets: total.wallets,
            total: total.balance,
            opened_with: total.opening_balance,
        });
        Self {
            ts: audit.timestamp,
            adds_up: audit.adds_up(),
            fingerprint: audit.fingerprint().to_string(),
            wallets: audit.totals.iter().map(|total| total.wallets).sum(),
            total: audit.totals.iter().map(|total| total.balance).sum(),
            currencies: currencies.collect(),
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let rows = self.currencies.iter().map(|row| {
            [
                row.currency.clone(),
                row.wallets.to_string(),
                row.total.to_string(),
                row.opened_with.to_string(),
            ]
        });
        let table = table(["currency", "wallets", "total", "opened with"], rows);
        let verdict = if self.adds_up { "adds up" } else { "DOES NOT ADD UP" };
        writeln!(f, "{table}fingerprint {}", self.fingerprint)?;
        write!(f, "{verdict} as of {} ({})", date(self.ts), self.ts)
    }
}
