//! `export`, and the period of the feed that it and `totals` read, which unlike the journal names each currency.

use std::fmt;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use atomic_write_file::AtomicWriteFile;
use futures_util::future::try_join_all;
use meridian_client::{Client, Error, Events, Role};
use meridian_export::{Csv, Parquet, Table};
use meridian_model::Invalid;
use meridian_model::feed::{Event, Partition, Query};
use meridian_time::Timestamp;
use serde::Serialize;
use tokio::sync::mpsc;

use super::corrections::Corrections;
use super::json::ts_and_time;
use super::times::{self, Moment, date, read_at};
use super::{Session, progress};
use crate::common::Usage;

/// Pages of events that wait for the thread that writes them.
const PAGES_WAITING: usize = 256;
/// Each counts among the role's `long_reads`.
const PARTS_MAX: u32 = 6;

#[derive(clap::Args)]
pub struct Bounds {
    /// Only what happened after this. [default: the beginning]
    #[arg(long, value_name = "TIME")]
    after: Option<Moment>,
    /// Only what happened up to and including this. [default: now]
    #[arg(long, value_name = "TIME")]
    until: Option<Moment>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Period {
    pub after: Timestamp,
    #[serde(flatten, serialize_with = "ts_and_time")]
    pub until: Timestamp,
}

impl Bounds {
    /// A read picks the end, so one that is far ahead is refused and not waited for.
    pub async fn resolve(&self, client: &Client) -> Result<Period, Error> {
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
pub struct History {
    /// Each that has not ended, with what it has given and is not yet merged.
    parts: Vec<(Events, Vec<Event>)>,
}

impl History {
    pub fn of(period: Period, client: &Client, groups: u32) -> Self {
        let whole = Query { until: Some(period.until), ..Query::after_time(period.after) };
        let count = PARTS_MAX.min(groups);
        let partitions = (0..count).filter_map(|index| Partition::new(index, count));
        let part = |partition| (client.feed(Query { partition, ..whole }), Vec::new());
        Self { parts: partitions.map(part).collect() }
    }

    /// In order. `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Vec<Event>>, Error> {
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
    #[serde(skip_serializing_if = "Option::is_none")]
    half_applied: Option<usize>,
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
        let corrections = self.session.explain(Corrections::find(&client, period).await)?;
        let half_applied = Some(corrections.count).filter(|&it| it > 0);

        let (pages, waiting) = mpsc::channel(PAGES_WAITING);
        let table: Box<dyn Table> = match format {
            Format::Csv => Box::new(Csv::new(out)),
            Format::Parquet => Box::new(Parquet::new(out)?),
        };
        let writing = tokio::task::spawn_blocking(move || write(table, corrections, waiting));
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

        if let Some(count) = half_applied {
            eprintln!(
                "Half applied: {count}. The export has only the legs that were posted. \
                 `meridian audit --transfers` names the others."
            );
        }
        let exported = Exported { rows, half_applied, period };
        let text = |it: &Exported| format!("rows: {}, {}", it.rows, it.period);
        let Some(draft) = file else {
            eprintln!("{}", text(&exported));
            return Ok(());
        };
        draft.commit().with_context(cannot_write)?;
        self.session.output.print(&exported, text)
    }
}

/// It has no name until it is complete, and the mode and owner of the file that it will replace.
fn draft_of(path: &Path) -> Result<AtomicWriteFile> {
    ensure!(!path.exists() || path.is_file(), "it is no plain file. For a pipe, give --to -");
    Ok(AtomicWriteFile::open(if path.is_symlink() { path.canonicalize()? } else { path.into() })?)
}

fn write(
    mut table: Box<dyn Table>,
    mut corrections: Corrections,
    mut waiting: mpsc::Receiver<Vec<Event>>,
) -> Result<(Box<dyn Table>, u64)> {
    let (bar, mut rows) = (progress("{spinner} {human_pos} rows in {elapsed}"), 0);
    while let Some(events) = waiting.blocking_recv() {
        for event in &events {
            for posted in corrections.up_to(event) {
                table.add(&posted)?;
                rows += posted.legs.len() as u64;
            }
        }
        bar.set_position(rows);
    }
    bar.finish_and_clear();
    Ok((table, rows))
}
