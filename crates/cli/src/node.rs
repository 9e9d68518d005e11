//! `meridian node`.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use meridian_backup::Location;
use meridian_node::{ArchiveOptions, Asking, LogOutput, Options};

use crate::backup::KeyArg;
use crate::common::{ProcessArgs, Usage, duration};
use crate::operate::second_opinion;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    process: ProcessArgs,
    /// Format the data folder for a new cluster, and exit. Never use it for a node that lost its
    /// disk: start that one plainly, and its peers refill it.
    #[arg(long)]
    create: bool,
    /// Have the stopped node's data folder take this cluster file, and exit. Otherwise a node keeps the epochs
    /// that it has followed. This one can bring back revoked tokens and written-off nodes.
    #[arg(long, conflicts_with = "create")]
    take_file: bool,
    /// Listen beyond loopback although the cluster has no keys.
    #[arg(long)]
    insecure: bool,
    /// With more other nodes than this, reach most of them through relays, for fewer and fuller packets.
    #[arg(long, env = "MERIDIAN_DIRECT_PEERS", default_value_t = meridian_node::DIRECT_PEERS_MAX)]
    direct_peers: usize,
    /// Take every start for one from an old disk. For a machine that may be put back with its memory while the node is stopped, and whose host gives no signal.
    #[arg(long, env = "MERIDIAN_IGNORE_MARK")]
    ignore_mark: bool,
    /// Memory for telling that a transfer is new. Each MiB covers 390,000 in the node's books, and beyond that some need a read.
    /// [default: an eighth of its memory, up to 1024]
    #[arg(long, env = "MERIDIAN_FILTER_MIB")]
    filter_mib: Option<u32>,
    /// Where old history is kept: s3://BUCKET/PREFIX, or a folder. All nodes must reach the same place.
    #[arg(long, env = "MERIDIAN_ARCHIVE", value_name = "URL")]
    archive: Option<String>,
    /// Move history that is older than this, such as 30d, from the disk to the archive.
    #[arg(long, env = "MERIDIAN_ARCHIVE_AFTER", value_name = "AGE", value_parser = duration, requires = "archive")]
    archive_after: Option<Duration>,
    /// The archive is encrypted with the 64 hexadecimal digits in this file. All nodes need the same.
    #[arg(long, env = "MERIDIAN_ARCHIVE_KEY_FILE", value_name = "FILE", requires = "archive")]
    archive_key_file: Option<PathBuf>,
    /// Have the console and the metrics show how far the backup at this URL is behind. The node needs no key.
    #[arg(long, env = "MERIDIAN_SHOW_BACKUP", value_name = "URL")]
    show_backup: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (name, found) = args.process.load()?;
    if args.create {
        second_opinion::check_never_served(&found, &name)?;
        return meridian_node::create(&found, &name);
    } else if args.take_file {
        second_opinion::check_may_be_taken(&found, &name)?;
        return meridian_node::take_file(&found, &name);
    }
    // Whatever is wrong with the file or the keys, the start itself says it better.
    let newer = |asking| meridian_node::fetch_newer_file(&found, &name, asking).ok().flatten();
    let cluster =
        meridian_node::caught_up(newer(Asking::Briefly).as_ref().unwrap_or(&found), &name)?;
    let epoch = cluster.epoch;
    abort_on_panic();
    let options = Options {
        insecure: args.insecure,
        ignores_mark: args.ignore_mark,
        direct_peers: args.direct_peers,
        filter_bytes: args.filter_mib.map(|it| u64::from(it) << 20),
        skip: None,
    };
    let key = KeyArg { key_file: args.archive_key_file }.read()?;
    let locate = |url: Option<String>| {
        let location = url.map(|url| Location::parse_unseen(&url, |it| std::env::var(it).ok()));
        location.transpose().map_err(|error| Usage(error.to_string()))
    };
    let (location, backup) = (locate(args.archive)?, locate(args.show_backup)?);
    let age = args.archive_after.map(Into::into);
    let archive = location.map(|location| ArchiveOptions { location, key, age });
    meridian_heap::warm_up(cluster.node(&name)?.1.lanes);
    meridian_heap::watch_growth()?;
    if let Err(error) = meridian_heap::buffers::reserve() {
        tracing::warn!(%error, "with no addresses for a heap of their own, callers can keep more memory than their limits");
    }
    LogOutput::start_queue()?;
    let Err(error) = meridian_node::run(cluster, &name, options, archive, backup);
    let may_start_now = newer(Asking::Thoroughly).is_some_and(|it| it.epoch > epoch);
    LogOutput::drain();
    if may_start_now {
        eprintln!("Starting again by a newer cluster file, after this error: {error:#}");
        let mut words = std::env::args_os();
        let mut process = Command::new(std::env::current_exe()?);
        let process = process.arg0(words.next().unwrap_or_default()).args(words);
        return Err(process.exec()).context("cannot start again");
    }
    Err(error)
}

/// In every build, a broken promise stops the process and not just one of its threads.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        LogOutput::drain();
        report(panic);
        std::process::abort();
    }));
}
