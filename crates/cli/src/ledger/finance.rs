//! `export` and `totals`. Both read a period of the feed, which unlike the journal names each currency.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use meridian_client::{Client, Error, Events, Role};
use meridian_export::{Csv, Parquet, Posted, Table};
use meridian_model::feed::{Event, Kind, Partition, Query};
use meridian_model::{Currency, Invalid, ReadAt};
use meridian_time::Timestamp;
use serde::Serialize;
use tokio::sync::mpsc;

use super::json::ts_and_time;
use super::times::{self, Moment, date, read_at};
use super::{Session, progress};
use crate::common::{Usage, table};

/// Pages of events that wait for the thread that writes them.
const PAGES_WAITING: usize = 256;
/// Each counts among the role's `long_reads`.
const PARTS_MAX: u32 = 6;

#[derive(clap::Args)]
struct Bounds {
    /// Only what happened after this. [default: the beginning]
    #[arg(long, value_name = "TIME")]
    after: Option<Moment>,
    /// Only what happened up to and including this. [default: now]
    #[arg(long, value_name = "TIME")]
    until: Option<Moment>,
}

#[derive(Clone, Copy, Serialize)]
struct Period {
    after: Timestamp,
    #[serde(flatten, serialize_with = "ts_and_time")]
    until: Timestamp,
}

impl Bounds {
    /// A read picks the end, so one that is far ahead is refused and not waited for.
    async fn resolve(&self, client: &Client) -> Result<Period, Error> {
        let after = match self.after {
            Some(moment) => moment.resolve(client).await?,
            None => Timestamp::ZERO,
        };
        let until = client.balances(&[], read_at(self.until, client).await?).await?.timestamp;
        if until < after {
            return Err(Invalid::Period { start: after }.into());
        }
        Ok(Period { after, until })
    }
}

/// The feed of a period. One stream is only as fast as one node reads, so it merges several.
struct History {
    /// Each that has not ended, with what it has given and is not yet merged.
    parts: Vec<(Events, Vec<Event>)>,
}

impl History {
    fn of(period: Period, client: &Client, groups: u32) -> Self {
        let whole = Query { until: Some(period.until), ..Query::after_time(period.after) };
        let count = PARTS_MAX.min(groups);
        let partitions = (0..count).filter_map(|index| Partition::new(index, count));
        let part = |partition| (client.feed(Query { partition, ..whole }), Vec::new());
        Self { parts: partitions.map(part).collect() }
    }

    /// In order. `None` at the end.
    async fn next(&mut self) -> Result<Option<Vec<Event>>, Error> {
        let spent = self.parts.iter_mut().filter(|(_, page)| page.is_empty());
        try_join_all(spent.map(async |(feed, page)| {
            feed.next().await.map(|next| *page = next.unwrap_or_default())
        }))
        .await?;
        self.parts.retain(|(_, page)| !page.is_empty());
        let ends = self.parts.iter().filter_map(|(_, page)| Some(page.last()?.position));
        let Some(reached) = ends.min() else { return Ok(None) };
        let mut events = Vec::new();
        for (_, page) in &mut self.parts {
            events.extend(page.drain(..page.partition_point(|it| it.position <= reached)));
        }
        events.sort_by_key(|it| it.position);
        Ok(Some(events))
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.after {
            Timestamp::ZERO => f.write_str("from the beginning")?,
            after => write!(f, "after {}", date(after))?,
        }
        write!(f, " up to {} ({})", date(self.until), self.until)
    }
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Export {
    /// The file to write, or - for stdout. A file appears only once it is complete, and replaces any of that name.
    #[arg(long, value_name = "PATH")]
    to: PathBuf,
    /// [default: as the file's name ends]
    #[arg(long, value_enum, ignore_case = true)]
    format: Option<Format>,
    #[command(flatten)]
    bounds: Bounds,
    #[command(flatten)]
    session: Session,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Csv,
    Parquet,
}

#[derive(Serialize)]
struct Exported {
    rows: u64,
    #[serde(flatten)]
    period: Period,
}

impl Export {
    pub async fn run(self) -> Result<()> {
        let ending = || clap::ValueEnum::from_str(self.to.extension()?.to_str()?, true).ok();
        let format = self
            .format
            .or_else(ending)
            .ok_or(Usage("give --format csv or --format parquet".into()))?;
        let is_stdout = self.to == Path::new("-");
        ensure!(
            !(is_stdout && self.session.output.json),
            Usage("--json and --to - would share stdout".into())
        );
        let cannot_write = || format!("cannot write {}", self.to.display());
        let file =
            (!is_stdout).then(|| draft_of(&self.to)).transpose().with_context(cannot_write)?;
        let out: Box<dyn Write + Send> = match &file {
            Some(draft) => Box::new(draft.as_file().try_clone()?),
            None => Box::new(io::stdout()),
        };
        let (client, cluster) = self.session.connect(Role::Auditor)?;
        let period = self.session.explain(self.bounds.resolve(&client).await)?;

        let (pages, waiting) = mpsc::channel(PAGES_WAITING);
        let table: Box<dyn Table> = match format {
            Format::Csv => Box::new(Csv::new(out)),
            Format::Parquet => Box::new(Parquet::new(out)?),
        };
        let writing = tokio::task::spawn_blocking(move || write(table, waiting));
        let read = async move {
            let mut history = History::of(period, &client, cluster.groups);
            while let Some(events) = history.next().await?
                && pages.send(events).await.is_ok()
            {}
            Ok(())
        };
        let read = read.await;
        let (table, rows) = writing.await?.with_context(cannot_write)?;
        self.session.explain(read).context("the export is incomplete")?;
        table.finish().with_context(cannot_write)?;

        let text = |it: &Exported| format!("rows: {}, {}", it.rows, it.period);
        let Some(draft) = file else {
            eprintln!("{}", text(&Exported { rows, period }));
            return Ok(());
        };
        draft.as_file().sync_all().with_context(cannot_write)?;
        draft.persist(&self.to).with_context(cannot_write)?;
        self.session.output.print(&Exported { rows, period }, text)
    }
}

/// A hidden file beside it, which is deleted unless it is kept.
fn draft_of(path: &Path) -> Result<tempfile::NamedTempFile> {
    use std::os::unix::fs::PermissionsExt;
    ensure!(!path.exists() || path.is_file(), "it is no plain file. For a pipe, give --to -");
    let path = std::path::absolute(path)?;
    let mut draft = tempfile::Builder::new();
    // As any new file has them, before the umask.
    draft.prefix(".meridian-export-").permissions(PermissionsExt::from_mode(0o666));
    Ok(draft.tempfile_in(path.parent().context("it names no file")?)?)
}

fn write(
    mut table: Box<dyn Table>,
    mut waiting: mpsc::Receiver<Vec<Event>>,
) -> Result<(Box<dyn Table>, u64)> {
    let (bar, mut rows) = (progress("{spinner} {human_pos} rows in {elapsed}"), 0);
    while let Some(events) = waiting.blocking_recv() {
        for posted in events.iter().filter_map(Posted::of) {
            table.add(&posted)?;
            rows += posted.legs().len() as u64;
        }
        bar.set_position(rows);
    }
    bar.finish_and_clear();
    Ok((table, rows))
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Totals {
    #[command(flatten)]
    bounds: Bounds,
    #[command(flatten)]
    session: Session,
}

/// The balances come from the wallets and the movements from history, so each checks the other.
#[derive(Default, Serialize)]
struct Sums {
    currency: String,
    opening: i128,
    /// What the period's new wallets were opened with.
    opened_with: i128,
    debits: i128,
    credits: i128,
    closing: i128,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    period: Period,
    adds_up: bool,
    totals: Vec<Sums>,
}

impl Totals {
    pub async fn run(self) -> Result<()> {
        let (client, cluster) = self.session.connect(Role::Auditor)?;
        let bar = progress("{spinner} adding up, {elapsed}");
        let report = self.add_up(&client, cluster.groups).await;
        bar.finish_and_clear();
        let report = self.session.explain(report)?;
        self.session.output.print(&report, Report::to_string)?;
        ensure!(
            report.adds_up,
            "the balances do not match the period's legs\n{}",
            super::list::ADVICE
        );
        Ok(())
    }

    async fn add_up(&self, client: &Client, groups: u32) -> Result<Report, Error> {
        let (period, mut sums) =
            (self.bounds.resolve(client).await?, BTreeMap::<Currency, Sums>::new());
        if period.after > Timestamp::ZERO {
            for total in client.audit(ReadAt::Timestamp(period.after)).await?.totals {
                sums.entry(total.currency).or_default().opening = total.balance;
            }
        }
        for total in client.audit(ReadAt::Timestamp(period.until)).await?.totals {
            sums.entry(total.currency).or_default().closing = total.balance;
        }
        let mut history = History::of(period, client, groups);
        while let Some(events) = history.next().await? {
            events.iter().for_each(|event| add_event(event, &mut sums));
        }
        let totals = Vec::from_iter(
            sums.into_iter().map(|(code, sums)| Sums { currency: code.to_string(), ..sums }),
        );
        let adds_up = totals
            .iter()
            .all(|it| it.opening + it.opened_with - it.debits + it.credits == it.closing);
        Ok(Report { period, adds_up, totals })
    }
}

fn add_event(event: &Event, sums: &mut BTreeMap<Currency, Sums>) {
    if let Kind::Opened { terms, wallets, .. } = &event.kind {
        let own = sums.entry(terms.currency).or_default();
        own.opened_with += i128::from(terms.opening_balance) * wallets.len() as i128;
    }
    for (leg, currency) in Posted::of(event).iter().flat_map(Posted::legs) {
        let own = sums.entry(currency).or_default();
        *(if leg.change < 0 { &mut own.debits } else { &mut own.credits }) +=
            i128::from(leg.change).abs();
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let rows = self.totals.iter().map(|it| {
            let sums = [it.opening, it.opened_with, it.debits, it.credits, it.closing];
            let [opening, opened_with, debits, credits, closing] = sums.map(|sum| sum.to_string());
            [it.currency.clone(), opening, opened_with, debits, credits, closing]
        });
        let table =
            table(["currency", "opening", "opened with", "debits", "credits", "closing"], rows);
        write!(
            f,
            "{table}{} {}",
            if self.adds_up { "adds up" } else { "DOES NOT ADD UP" },
            self.period
        )
    }
}
