//! `meridian restore`: the data folders of a new cluster, from a backup.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, ensure};
use meridian_backup::{Cut, HalfApplied, Piece, Reader, Record, Repository, Series};
use meridian_cluster::{ClusterFile, Restored};
use meridian_fleet::Lifetime;
use meridian_model::feed::{Event, Kind};
use meridian_model::{Fingerprint, NodeId, Sharding, Verdict};
use meridian_node::{Founders, GroupBuilder, OpenError, RESTORING};
use meridian_time::{Span, Timestamp};
use rayon::prelude::*;
use serde_json::json;

use super::{FromArgs, KeyArg, PointArgs, URL_HELP, block_on, check_covered, warn_unless_compared};
use crate::common::Usage;
use crate::ledger::progress;
use crate::ledger::times::{self, Moment, date};
use crate::operate::local::LayoutArgs;

/// So many records wait for memory side by side.
const RECORDS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
#[command(after_help = format!("{URL_HELP}\n\n{}", times::HELP))]
pub struct Args {
    #[command(flatten)]
    from: FromArgs,
    #[command(flatten)]
    point: PointArgs,
    /// Make a whole cluster on this host, in an empty folder. `meridian up --dir` then starts it.
    #[arg(long, required_unless_present = "name")]
    dir: Option<PathBuf>,
    /// On a real host: the cluster file that `meridian init --from` wrote.
    #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// On a real host: the node whose data folder to make.
    #[arg(long, requires = "cluster", conflicts_with_all = ["dir", "at", "base_port", "nodes",
        "regions", "masters", "lanes", "wan_ms", "ShapeArgs"])]
    name: Option<String>,
    /// The first of the consecutive ports to use. [default: a free run]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..), help_heading = "With --dir")]
    base_port: Option<u16>,
    #[command(flatten, next_help_heading = "With --dir")]
    layout: LayoutArgs,
}

/// For `init`.
#[derive(clap::Args)]
#[command(next_help_heading = "To restore a backup")]
pub struct InitArgs {
    /// Found the cluster on this backup. Each node's folder is then made by `meridian restore --name`.
    #[arg(long, value_name = "URL")]
    from: Option<String>,
    #[command(flatten)]
    point: PointArgs,
}

impl InitArgs {
    pub fn restored(&self) -> Result<Option<Restored>> {
        let Some(url) = &self.from else { return Ok(None) };
        let catalog =
            block_on(async { Ok(KeyArg { key_file: None }.open(url)?.catalog().await?) })?;
        let lead = (catalog.lead, catalog.reached);
        self.point.find(catalog).map(|(series, at)| Some(restored(&series, at, lead)))
    }
}

fn restored(series: &Series, at: Timestamp, (lead, reached): (Span, Timestamp)) -> Restored {
    Restored {
        series: series.id.to_string(),
        ts: at.as_nanos(),
        ahead_nanos: lead.as_nanos(),
        reached: reached.as_nanos(),
    }
}

struct Restore {
    repository: Repository,
    series: Series,
    at: Timestamp,
    /// With the latest time that the backup has.
    lead: (Span, Timestamp),
}

pub fn run(args: Args) -> Result<()> {
    let (mut cluster, mut point) = (None, args.point);
    let is_named = point.series.is_some();
    if let (Some(path), Some(name)) = (args.cluster, &args.name) {
        let file = ClusterFile::load(path)?;
        let why = "a restore makes a new cluster: write its file with `meridian init --from URL`";
        let Restored { series, ts, .. } = file.restored.as_ref().ok_or(Usage(why.into()))?;
        let at = Some(Moment::At(Timestamp::from_nanos(*ts)));
        let series = series.parse()?;
        ensure!(
            point.series.is_none_or(|it| it == series),
            Usage(format!("the cluster file has the series {series}"))
        );
        point = PointArgs { at, series: Some(series) };
        let (id, node) = file.node(name)?;
        ensure!(node.joined == 0, "{name} joined the cluster after it was founded: just start it");
        crate::operate::second_opinion::check_never_served(&file, name)?;
        cluster = Some((file, id));
    }
    let (repository, catalog) = block_on(args.from.open())?;
    let lead = (catalog.lead, catalog.reached);
    let (series, at) = match &point {
        // The cluster file has a series even if `init` was given none. That must not waive its checks.
        &PointArgs { at: Some(Moment::At(at)), series: Some(ref id) } if !is_named => {
            (catalog.recorded(id, at)?.clone(), at)
        }
        point => point.find(catalog)?,
    };
    warn_unless_compared(&series);
    let restore = Restore { repository, series, at, lead };
    let (fingerprint, next) = if let Some((cluster, node)) = cluster {
        let folder = cluster.locate(&cluster.nodes[usize::from(node)].data_dir);
        let fingerprint = fill(&folder, || block_on(restore.build(&cluster, [node])))?;
        (fingerprint, "Do the same for each node, and start them all.".into())
    } else {
        let dir = args.dir.expect("one of the two is required");
        let fingerprint = fill(&dir, || restore.build_local(&dir, &args.layout, args.base_port))?;
        (fingerprint, format!("Start it with `meridian up --dir {}`.", dir.display()))
    };
    let (fingerprint, time) = (fingerprint.to_string(), date(at).to_string());
    let series = restore.series.id.to_string();
    let done =
        json!({ "ts": at.as_nanos(), "time": time, "series": series, "fingerprint": fingerprint });
    args.from.output.print(&done, |_| {
        format!("Restored to {time} ({at}), with fingerprint {fingerprint}.\n{next}")
    })
}

/// The folder must be absent or empty, and is emptied again if the work fails.
fn fill<T>(folder: &Path, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let entries = || -> io::Result<Vec<PathBuf>> {
        let paths: io::Result<Vec<_>> = folder.read_dir()?.map(|it| Ok(it?.path())).collect();
        Ok(paths?
            .into_iter()
            .filter(|it| !it.ends_with("lost+found") && !it.ends_with(RESTORING))
            .collect())
    };
    let found = fs::create_dir_all(folder).and_then(|()| entries());
    let found = found.with_context(|| format!("cannot use {}", folder.display()))?;
    ensure!(
        found.is_empty(),
        "{} is not empty, and a restore overwrites nothing",
        folder.display()
    );
    File::create_new(folder.join(RESTORING))
        .with_context(|| format!("another restore is using {}, or was killed", folder.display()))?;
    let result = work();
    // A node that was started meanwhile may have taken the folder.
    let is_taken = |error: &Error| {
        matches!(error.downcast_ref(), Some(OpenError::InUse(_) | OpenError::AlreadyFormatted(_)))
    };
    if result.as_ref().is_err_and(|error| !is_taken(error)) {
        for path in entries().unwrap_or_default() {
            let _ = fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path));
        }
    }
    fs::remove_file(folder.join(RESTORING))?;
    result
}

impl Restore {
    fn build_local(
        &self,
        dir: &Path,
        layout: &LayoutArgs,
        base_port: Option<u16>,
    ) -> Result<Fingerprint> {
        let mut fingerprint = Fingerprint::default();
        let origin = Some(restored(&self.series, self.at, self.lead));
        let created = layout.create_with(dir, base_port, Lifetime::Detached, origin, |fleet| {
            let cluster = fleet.cluster();
            block_on(self.build(cluster, 0..cluster.nodes.len() as NodeId))
                .map(|it| fingerprint = it)
        });
        created.map(|_| fingerprint)
    }

    /// Returns the fingerprint of the whole ledger. Each book is checked against its group's part of it.
    async fn build(
        &self,
        cluster: &ClusterFile,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Result<Fingerprint> {
        let Self { repository, series, at, .. } = self;
        // A wrong key is found before anything is written.
        let first = Timestamp::from_nanos(1);
        Reader::new(repository, series).read(first, |(), _, _| (), |_| anyhow::Ok(())).await?;
        let founders = Founders::format(cluster, nodes)?;
        let (mut builders, sharding) = (founders.builders(), cluster.sharding());
        let (cut, posted) =
            replay(Reader::new(repository, series), *at, sharding, &mut builders).await?;
        check_covered(series, cut.sums)?;
        // Late declines keep their places in the feed, so the new cluster stamps only above them.
        let closed = cut.late.last().map_or(*at, |last| last.position.timestamp);
        let finish = |mut builder: GroupBuilder| {
            let (id, group) = (builder.id, &mut builder.group);
            let wanted = cut.fingerprint(posted[id as usize], |it| sharding.group_of(it) == id);
            let found = group.fingerprint(*at).map_err(Error::msg)?;
            ensure!(
                found == wanted,
                "the restored book of group {id} has fingerprint {found}, but the backup has {wanted}"
            );
            cut.late.iter().try_for_each(|it| group.apply_late(it)).map_err(Error::msg)?;
            builder.finish(closed)
        };
        let foundings: Result<Vec<_>> =
            builders.into_par_iter().with_max_len(1).map(finish).collect();
        founders.finish(foundings?.into_iter().flatten().collect(), closed)?;
        Ok(cut.fingerprint(cut.sums.posted, |_| true))
    }
}

/// The records of a piece that concern one group.
#[derive(Default)]
struct Route {
    offsets: Vec<usize>,
    /// How many they add to its book.
    rows: usize,
    /// What they add to its [`Fingerprint::posted`].
    posted: u128,
}

/// By group.
type Routes = Vec<Route>;

fn route(sharding: Sharding, routes: &mut Routes, record: &Record, offset: usize) {
    routes.resize_with(sharding.groups as usize, Default::default);
    let mut add_to = |group| {
        let Route { offsets, rows, posted } = &mut routes[group as usize];
        *rows += 1;
        if offsets.last() != Some(&offset) {
            offsets.push(offset);
            *posted = posted.wrapping_add(record.posted(|it| sharding.group_of(it) == group));
        }
    };
    // It may be a draw, whose original's group must know which of its legs can yet be posted late.
    if matches!(record, Record::HalfApplied(half) if !half.missing.is_empty()) {
        (0..sharding.groups).for_each(&mut add_to);
    }
    let mut add = |wallet| add_to(sharding.group_of(wallet));
    add(match record {
        Record::Lost(lost) => lost.owner(),
        _ => record.position().identity.owner,
    });
    match record {
        Record::Event(Event { kind: Kind::Opened { wallets, .. }, .. }) => {
            wallets.iter().copied().for_each(add)
        }
        Record::Event(Event { kind: Kind::Decided { transfer, outcome, .. }, .. })
            if outcome.verdict == Verdict::Confirmed =>
        {
            transfer.legs.iter().for_each(|leg| add(leg.wallet));
        }
        Record::Event(_) | Record::Lost(_) => {}
        Record::HalfApplied(half) => {
            half.missing.iter().chain(&half.unrecorded).for_each(|leg| add(leg.wallet));
            half.drawn.iter().take(1).for_each(|it| add(it.original.owner));
        }
    }
}

/// Applies the records up to `at`. Also returns what they add to each group's [`Fingerprint::posted`].
async fn replay(
    reader: Reader,
    at: Timestamp,
    sharding: Sharding,
    builders: &mut [GroupBuilder],
) -> Result<(Cut, Vec<u128>)> {
    let bar = progress("{spinner} {human_pos} rows in {elapsed}");
    let mut posted = vec![0_u128; sharding.groups as usize];
    let note =
        move |routes: &mut Routes, record: &Record, offset| route(sharding, routes, record, offset);
    let each = |piece: Piece<Routes>| {
        bar.inc(piece.index.iter().map(|it| it.rows as u64).sum());
        posted
            .iter_mut()
            .zip(&piece.index)
            .for_each(|(sum, it)| *sum = sum.wrapping_add(it.posted));
        builders.par_iter_mut().with_max_len(1).try_for_each(|builder| apply(&piece, builder))
    };
    let cut = reader.cut_at(at, note, each).await;
    bar.finish_and_clear();
    Ok((cut?, posted))
}

fn apply(piece: &Piece<Routes>, builder: &mut GroupBuilder) -> Result<()> {
    let Some(Route { offsets, .. }) = piece.index.get(builder.id as usize) else {
        return Ok(());
    };
    let mut records = Vec::with_capacity(RECORDS_AT_ONCE);
    for offsets in offsets.chunks(RECORDS_AT_ONCE) {
        let group = &mut builder.group;
        records.extend(offsets.iter().map(|&offset| piece.record(offset)));
        for step in 0..2 {
            for record in &records {
                if let Record::Event(event) = record {
                    group.prefetch(event, step);
                }
            }
        }
        let applied = records.drain(..).try_for_each(|record| match record {
            Record::Event(event) => group.apply(event),
            Record::HalfApplied(HalfApplied { position, missing, unrecorded, held, drawn }) => {
                group.apply_half(position, missing, &unrecorded, &held, &drawn)
            }
            Record::Lost(lost) => {
                group.apply_lost(lost);
                Ok(())
            }
        });
        applied.map_err(Error::msg).context("the backup does not make a ledger")?;
        builder.save_if_full()?;
    }
    Ok(())
}
