//! `meridian dev`: a ledger for tests. It is two ordinary nodes in one process, since a timestamp takes two
//! clocks. Each runs a time master, and no group has a second replica.

use std::net::TcpListener;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meridian_client::{Client, Error, Role};
use meridian_cluster::{ClusterFile, LocalLayout, Shape};
use meridian_fleet::{Fleet, Lifetime, Ports, block_on};
use meridian_model::ReadAt;
use meridian_timekeeper::Skip;
use serde_json::json;
use tokio::sync::mpsc;

use super::local::told_to_end;
use crate::common::{ClusterArg, Output, duration};
use crate::ledger::times::date;

/// Enough that most transfers cross shards, as they will in production.
const SHARDS: u32 = 4;
const CLOCK_POLL_MS: u32 = 20;
const FILTER_BYTES: u64 = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(60);
const LOOK_PERIOD: Duration = Duration::from_millis(5);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The port of its API, on 127.0.0.1. [default: a free one]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Give it keys and tokens, as a real cluster has.
    #[arg(long)]
    secure: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Move its clock forward, so that holds expire and deadlines pass.
    Advance {
        /// Such as 90s, 1h or 30d.
        #[arg(value_parser = duration)]
        by: Duration,
        #[command(flatten)]
        cluster: ClusterArg,
        #[command(flatten)]
        output: Output,
    },
}

pub fn run(args: Args) -> Result<()> {
    if let Some(Command::Advance { by, cluster, output }) = args.command {
        let client = client_of(&cluster.load()?)?;
        match block_on(client.advance_clock(by.into())) {
            Err(Error::Invalid(_)) => {
                bail!(
                    "that is invalid: only the clock of `meridian dev` moves, by at most 100 years in all"
                )
            }
            moved => moved?,
        }
        let now = block_on(client.now())?.earliest;
        let time = date(now);
        return output.print(&json!({ "ts": now, "time": time }), |_| format!("It is now {time}."));
    }
    let folder = tempfile::Builder::new().prefix("meridian-dev-").tempdir()?;
    let layout = layout(args.secure);
    let ports = Ports::reserve(layout.ports())?;
    let home = folder.path().join("ledger");
    let mut cluster = layout.found(&home, ports.base);
    // The masters then start from the system clock.
    cluster.references.clear();
    let api = &mut cluster.nodes[0].api;
    api.port = args.port.unwrap_or(api.port);
    // Otherwise the other node would still be formatting its folder when this one failed.
    TcpListener::bind(api.resolve()?).with_context(|| format!("cannot listen on {api}"))?;
    cluster.create()?;
    let served = block_on(async {
        tokio::select! {
            biased;
            told = told_to_end() => told,
            failed = serve(&cluster, args.output) => failed,
        }
    });
    Fleet::of(&std::env::current_exe()?, cluster, Lifetime::Detached).remove_marks(|_| true);
    // The nodes run on until the process ends, and would complain that their files are gone.
    crate::common::stop_logging();
    // They also go on making files, which would keep the folder from being deleted.
    let _ = std::fs::rename(&home, folder.path().join("ended"));
    served
}

fn layout(secure: bool) -> LocalLayout {
    let mut shape = Shape { shards: SHARDS, replicas: 1, secure, ..Shape::default() };
    (shape.settings.liars, shape.settings.clock_poll_ms) = (0, CLOCK_POLL_MS);
    LocalLayout { shape, nodes: 2, masters: 0, lanes: 1 }
}

fn client_of(cluster: &ClusterFile) -> Result<Client> {
    let options = meridian_client::Options { role: Role::Operator, ..Default::default() };
    Ok(Client::new(cluster, options)?)
}

/// Returns only if it fails.
async fn serve(cluster: &ClusterFile, output: Output) -> Result<()> {
    static SKIP: LazyLock<Skip> = LazyLock::new(Skip::default);
    crate::node::abort_on_panic();
    let options = meridian_node::Options {
        insecure: false,
        ignores_mark: false,
        direct_peers: meridian_node::DIRECT_PEERS_MAX,
        filter_bytes: Some(FILTER_BYTES),
        skip: Some(&SKIP),
    };
    let (failed, mut failures) = mpsc::unbounded_channel();
    for name in cluster.nodes.iter().map(|node| node.name.clone()) {
        let (cluster, failed) = (cluster.clone(), failed.clone());
        std::thread::Builder::new().name(name.clone()).spawn(move || {
            let created = meridian_node::create(&cluster, &name);
            let Err(error) =
                created.and_then(|()| meridian_node::run(cluster, &name, options, None, None));
            failed.send(error)
        })?;
    }
    let announced = async {
        wait_until_serving(cluster).await?;
        announce(cluster, output)?;
        std::future::pending().await
    };
    tokio::select! {
        Some(error) = failures.recv() => Err(error),
        failed = announced => failed,
    }
}

/// A strong read of no wallets takes every group.
async fn wait_until_serving(cluster: &ClusterFile) -> Result<()> {
    let began = Instant::now();
    loop {
        let client = client_of(cluster)?;
        let (one, other) = tokio::join!(client.status(0, false), client.status(1, false));
        let led =
            [one, other].into_iter().flatten().filter(|it| it.serving).map(|it| it.shards_led);
        if led.sum::<u32>() == SHARDS {
            return client
                .balances(&[], ReadAt::Strong)
                .await
                .map(drop)
                .context("it does not serve");
        }
        ensure!(began.elapsed() < PATIENCE, "it does not serve: MERIDIAN_LOG=info shows why");
        tokio::time::sleep(LOOK_PERIOD).await;
    }
}

fn announce(cluster: &ClusterFile, output: Output) -> Result<()> {
    let (path, node) = (&cluster.path, &cluster.nodes[0]);
    let (api, http_api) = (&node.api, cluster.http_api(node));
    let secrets = cluster.secrets.as_ref().map(|folder| cluster.locate(folder));
    let report = json!({ "cluster": path, "api": api, "http_api": http_api, "secrets": secrets });
    output.print(&report, |_| {
        let path = path.display();
        format!("Serving gRPC and JSON at {http_api}.\n  export MERIDIAN_CLUSTER={path}\nCtrl-C stops it, and deletes its data.")
    })
}
