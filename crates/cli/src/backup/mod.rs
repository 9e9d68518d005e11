//! `meridian backup`, and the commands that look after one. `restore` has a module of its own.

mod lost_holds;
pub mod restore;
mod source;

use std::cell::Cell;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meridian_backup::{
    Catalog, Error, Key, Location, Reader, Repository, Series, SeriesId, Sums, Writer,
};
use meridian_client::{Client, Options, Role};
use meridian_time::{Span, Timestamp};
use rustix::fs::Mode;
use serde_json::json;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::common::{ClusterArg, Output, Usage, duration, table};
use crate::ledger::times::{self, Moment, date};
use crate::operate::local::told_to_end;
use source::Cluster;

const RETRY_PERIOD: Duration = Duration::from_millis(500);
const PRUNING_PERIOD: Duration = Duration::from_secs(3_600);
/// Between two looks for missing segments, for each thousand objects, which S3 lists in one request.
const LISTING_PAUSE: Duration = Duration::from_secs(10);
/// A backup that has stored nothing for so long says so.
const STANDSTILL: Duration = Duration::from_secs(5);
const REPORT_PERIOD: Span = Span::from_secs(60);

const URL_HELP: &str = "A URL is a folder, or s3://BUCKET/PREFIX. For S3, set AWS_ENDPOINT_URL, \
    AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and if need be AWS_REGION and AWS_SESSION_TOKEN.";

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true, after_help = URL_HELP)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The cluster file. Credentials are read from the folder that it names, or from MERIDIAN_TOKEN.
    /// Some nodes' addresses will do in its place, as HOST:PORT,HOST:PORT.
    #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE", required = true)]
    cluster: Option<PathBuf>,
    /// The cluster's ca.pem, if --cluster is an address.
    #[arg(long, env = "MERIDIAN_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Where the backup is kept. Only what it lacks is copied.
    #[arg(long, value_name = "URL", required = true)]
    to: Option<String>,
    #[command(flatten)]
    key: KeyArg,
    /// Keep going, and print the newest time that can be restored: each minute, or with --json each time it rises.
    #[arg(long)]
    follow: bool,
    /// Also do `backup prune --older-than AGE`: afterwards, or with --follow every hour.
    #[arg(long, value_name = "AGE", value_parser = duration)]
    prune: Option<Duration>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List a backup's series, and the newest time that can be restored. It reads no segment.
    Status {
        #[command(flatten)]
        from: FromArgs,
        /// Exit with 1 if that time is older than this, by this host's clock.
        #[arg(long, value_name = "AGE", value_parser = duration)]
        max_age: Option<Duration>,
    },
    /// Read and check everything that a restore would read. Without --at or --series, the older series too.
    #[command(after_help = times::HELP)]
    Verify {
        #[command(flatten)]
        from: FromArgs,
        #[command(flatten)]
        point: PointArgs,
    },
    /// Merge old segments, and delete old series that a newer one has replaced.
    Prune {
        #[command(flatten)]
        from: FromArgs,
        /// Such as 7d. It counts from the newest time that can be restored.
        #[arg(long, value_name = "AGE", value_parser = duration)]
        older_than: Duration,
    },
}

#[derive(clap::Args)]
pub struct KeyArg {
    /// The backup is encrypted with the 64 hexadecimal digits in this file.
    #[arg(long, env = "MERIDIAN_BACKUP_KEY_FILE", value_name = "FILE")]
    pub key_file: Option<PathBuf>,
}

impl KeyArg {
    fn open(&self, url: &str) -> Result<Repository> {
        let (key, location) = (self.read()?, Location::parse(url, |name| std::env::var(name).ok()));
        Ok(Repository::new(Arc::new(location.map_err(|error| Usage(error.to_string()))?), key))
    }

    pub fn read(&self) -> Result<Option<Key>> {
        let read = |path: &PathBuf| {
            let key = std::fs::read_to_string(path)
                .map_err(anyhow::Error::from)
                .and_then(|it| Ok(it.parse()?));
            key.map_err(|error| Usage(format!("cannot use the key in {}: {error}", path.display())))
        };
        Ok(self.key_file.as_ref().map(read).transpose()?)
    }
}

#[derive(clap::Args)]
struct FromArgs {
    /// The backup: a folder, or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "URL")]
    from: String,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    output: Output,
}

impl FromArgs {
    async fn open(&self) -> Result<(Repository, Catalog)> {
        let repository = self.key.open(&self.from)?;
        Ok((repository.clone(), repository.catalog().await?))
    }
}

#[derive(clap::Args)]
struct PointArgs {
    /// An age counts by this host's clock. [default: the newest time that can be restored]
    #[arg(long, value_name = "TIME", requires = "from")]
    at: Option<Moment>,
    /// One that `backup status` lists. [default: the one that the time belongs to]
    #[arg(long, requires = "from")]
    series: Option<SeriesId>,
}

impl PointArgs {
    fn find(&self, catalog: Catalog) -> Result<(Series, Timestamp)> {
        let catalog = self.series.iter().try_fold(catalog, Catalog::only)?;
        let at = match self.at {
            None => catalog.end()?,
            Some(Moment::At(at)) => at,
            Some(Moment::Ago(age)) => host_time() - age,
        };
        meridian_api::check_unit(meridian_model::ReadAt::Timestamp(at))?;
        Ok((catalog.covering(at)?.clone(), at))
    }
}

fn warn_unless_compared(series: &Series) {
    if !series.is_compared() {
        eprintln!(
            "warning: an earlier release began this series, and `meridian backup` has not yet compared it \
             with its cluster. If 0.3.0 wrote it while a shard was put back to old disks, it may have \
             outcomes that the cluster lost."
        );
    }
}

/// An empty ledger is restored only if the cluster was seen to be empty then.
fn check_covered(series: &Series, sums: Sums) -> Result<Sums> {
    let Sums { until, records, .. } = sums;
    ensure!(
        records > 0 || until >= series.id.began,
        "{until} is not covered: it is before the ledger's first event"
    );
    Ok(sums)
}

fn host_time() -> Timestamp {
    Timestamp::ZERO + Span::from(std::time::UNIX_EPOCH.elapsed().unwrap_or_default())
}

/// Segments are checked by the runtime's threads.
fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(work);
    // A write to a folder that hangs would never end.
    runtime.shutdown_background();
    result
}

pub fn run(mut args: Args) -> Result<()> {
    // A backup in a folder is as private as the nodes' own books.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    match args.command.take() {
        None => back_up(args),
        Some(Command::Status { from, max_age }) => block_on(status(from, max_age)),
        Some(Command::Verify { from, point }) => block_on(verify(from, point)),
        Some(Command::Prune { from, older_than }) => block_on(prune(from, older_than)),
    }
}

fn back_up(args: Args) -> Result<()> {
    let (cluster, url) = args.cluster.zip(args.to).expect("both are required");
    let (cluster, repository) = (ClusterArg { cluster, ca: args.ca }.load()?, args.key.open(&url)?);
    let report = |at: Timestamp| {
        let text = format!("can be restored up to {} ({at})", date(at));
        args.output.print(&json!({ "ts": at.as_nanos(), "time": date(at).to_string() }), |_| text)
    };
    block_on(async {
        let client = Client::new(&cluster, Options { role: Role::Auditor, ..Options::default() })?;
        // A chain of seals may pass over this cluster, from the one before it to the one after.
        let lead_nanos = cluster.restored.as_ref().map_or(0, |it| it.ahead_nanos).into();
        let reached = Timestamp::from_nanos(cluster.restored.as_ref().map_or(0, |it| it.reached));
        let source = Cluster {
            sharding: cluster.sharding(),
            id: cluster.id,
            client,
            lead_nanos,
            former_reach: reached,
        };
        if !args.follow {
            report(Writer::new(&repository, &source).catch_up().await?.at)?;
            if let Some(age) = args.prune {
                repository
                    .prune(age.into())
                    .await
                    .context("the backup was made, but not pruned")?;
            }
            return Ok(());
        }
        let (mut reported, progress) = (Timestamp::ZERO, Notify::new());
        let stored = |at| {
            progress.notify_one();
            if args.output.json || at - reported >= REPORT_PERIOD {
                reported = at;
                // The backup matters more than its report.
                let _ = report(at);
            }
        };
        tokio::select! {
            told = told_to_end() => told,
            never = warn_of_standstills(&progress) => match never {},
            error = follow(&repository, &source, args.prune, stored) => Err(error.into()),
        }
    })
}

async fn warn_of_standstills(progress: &Notify) -> Infallible {
    // The first copy may take hours, and says so itself.
    progress.notified().await;
    loop {
        let (since, mut patience) = (Instant::now(), STANDSTILL);
        while timeout(patience, progress.notified()).await.is_err() {
            tracing::warn!("the backup has not advanced for {} s", since.elapsed().as_secs());
            patience = REPORT_PERIOD.to_duration();
        }
    }
}

/// Returns only an error that trying again cannot mend.
async fn follow(
    repository: &Repository,
    source: &Cluster,
    age: Option<Duration>,
    mut stored: impl FnMut(Timestamp),
) -> Error {
    let has_stored = &Cell::new(false);
    let mut stored = |at| {
        has_stored.set(true);
        stored(at);
    };
    loop {
        let mut writer = Writer::new(repository, source);
        let write = async {
            loop {
                let pause = sleep(RETRY_PERIOD);
                match writer.follow(&mut stored).await {
                    error @ (Error::Setup(_) | Error::Mismatch(_)) => return error,
                    error => tracing::warn!(%error, "the backup is held up, and tries again"),
                }
                pause.await;
            }
        };
        tokio::select! {
            error = write => return error,
            error = keep_up(repository, age, has_stored) => tracing::warn!(%error, "copying what is missing"),
        }
    }
}

/// Mends lost twins, and prunes every hour, until it finds that the writer is adding to a series that has a gap.
async fn keep_up(repository: &Repository, age: Option<Duration>, has_stored: &Cell<bool>) -> Error {
    let (mut pruning_due, mut objects) = (Instant::now(), 0);
    loop {
        sleep(PRUNING_PERIOD.min(LISTING_PAUSE * (1 + objects / 1_000))).await;
        if !has_stored.take() {
            continue;
        }
        if let Ok(catalog) = repository.catalog().await {
            objects = catalog.series.iter().map(|it| it.objects() as u32).sum();
            if let Err(gap @ Error::Gap { .. }) =
                catalog.newest().and_then(|it| it.0.check_unbroken())
            {
                return gap;
            }
            if let Err(error) = repository.mend_twins(&catalog).await {
                tracing::warn!(%error, "cannot write a missing object again");
            }
        }
        if let Some(age) = age.filter(|_| Instant::now() >= pruning_due) {
            pruning_due = Instant::now() + PRUNING_PERIOD;
            if let Err(error) = repository.prune(age.into()).await {
                tracing::warn!(%error, "cannot prune the backup");
            }
        }
    }
}

async fn status(from: FromArgs, max_age: Option<Duration>) -> Result<()> {
    let (repository, catalog) = from.open().await?;
    let (newest, end) = catalog.newest()?;
    let at = newest.last_restorable().unwrap_or(end);
    let series = catalog.series.iter().map(|it| {
        let (name, ts) = (it.id.to_string(), it.last_restorable().map(Timestamp::as_nanos));
        json!({ "name": name, "ts": ts, "segments": it.objects(), "bytes": it.bytes(), "compared": it.is_compared() })
    });
    let found = json!({ "ts": at.as_nanos(), "time": date(at).to_string(), "series": Vec::from_iter(series) });
    let unbroken = catalog.check_unbroken();
    let rows = catalog.series.iter().map(|it| {
        let until =
            it.last_restorable().map_or("not complete".into(), |at| format!("{} ({at})", date(at)));
        [it.id.to_string(), it.objects().to_string(), it.bytes().to_string(), until]
    });
    from.output.print(&found, |_| table(["series", "segments", "bytes", "until"], rows))?;
    unbroken?;
    // Under a booked offset the ledger's time may be ahead of any host's.
    let age = host_time() - at.min(catalog.written.unwrap_or(at));
    ensure!(max_age.is_none_or(|most| age <= most.into()), "the backup is {age} behind");
    Ok(repository.check_twins(&catalog).await?)
}

async fn verify(from: FromArgs, point: PointArgs) -> Result<()> {
    let (repository, catalog) = from.open().await?;
    let is_whole_backup = point.at.is_none() && point.series.is_none();
    let all = if is_whole_backup { catalog.series.clone() } else { vec![] };
    let (series, at) = point.find(catalog)?;
    warn_unless_compared(&series);
    let older = Vec::from_iter(all.iter().filter(|it| it.id != series.id));
    let events =
        check_covered(&series, Reader::new(&repository, &series).verify(at).await?)?.records;
    let (series, time) = (series.id.to_string(), date(at).to_string());
    from.output.print(
        &json!({ "ts": at.as_nanos(), "time": time, "series": series, "events": events }),
        |_| format!("{series} is sound up to {time} ({at}): {events} events"),
    )?;
    for old in older {
        let read = repository.verify_older(old);
        read.await.with_context(|| format!("the older series {} is not sound", old.id))?;
    }
    // Only the later series show what an older one has lost of its end.
    if is_whole_backup {
        repository.catalog().await?.check_unbroken()?;
    }
    Ok(())
}

async fn prune(from: FromArgs, age: Duration) -> Result<()> {
    let meridian_backup::Pruned { series_deleted, segments_deleted, segments_written } =
        from.key.open(&from.from)?.prune(age.into()).await?;
    let pruned = json!({
        "series_deleted": series_deleted,
        "segments_deleted": segments_deleted,
        "segments_written": segments_written,
    });
    from.output.print(&pruned, |_| {
        format!("series deleted: {series_deleted}; segments deleted: {segments_deleted}, written: {segments_written}")
    })
}
