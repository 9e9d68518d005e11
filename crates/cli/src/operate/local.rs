//! `meridian up` and `down`: a whole cluster on this host.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use meridian_api::pb::group_status::Role;
use meridian_cluster::{ClusterFile, Error, FILE_NAME, LocalLayout, Restored, default_lanes};
use meridian_fleet::{Fleet, Goal, Lifetime, Surveyor, block_on};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::shape::{ShapeArgs, differs};
use crate::common::{Output, Usage};

/// What a new cluster on this host looks like.
#[derive(clap::Args, Default)]
pub struct LayoutArgs {
    /// How many in all, spread evenly over the regions. At least 2, since each timestamp takes two clocks.
    /// [default: 3, or as many as the regions and replicas need]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=2000))]
    nodes: Option<u16>,
    /// Each is home to an equal share of the wallets. [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=64))]
    regions: Option<u32>,
    /// Time masters in each region. With 0, the nodes run them. [default: 5]
    #[arg(long, value_parser = clap::value_parser!(u16).range(0..=32))]
    pub masters: Option<u16>,
    /// Event loops in each node. [default: from this host's cores]
    #[arg(long)]
    lanes: Option<u16>,
    #[command(flatten)]
    pub shape: ShapeArgs,
    /// Simulate this round trip between nodes of different regions.
    #[arg(long, value_name = "MS")]
    wan_ms: Option<u32>,
}

#[derive(clap::Args)]
pub struct UpArgs {
    /// The cluster's folder. If it holds a cluster, the processes that are not running are started.
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    layout: LayoutArgs,
    /// The first of the consecutive ports to use. [default: a free run]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Return when the cluster serves and any emptied node is refilled, and leave it running.
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct DownArgs {
    /// The cluster's folder.
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    output: Output,
}

impl LayoutArgs {
    /// Makes the cluster in `folder`. Nothing is started.
    pub fn create(
        &self,
        folder: &Path,
        base_port: Option<u16>,
        lifetime: Lifetime,
    ) -> Result<Fleet> {
        ensure!(
            !folder.join(meridian_node::RESTORING).exists(),
            "a restore is filling {}, or was killed: let it end, or empty the folder and restore again",
            folder.display()
        );
        self.create_with(folder, base_port, lifetime, None, Fleet::format_founders)
    }

    pub fn create_with(
        &self,
        folder: &Path,
        base_port: Option<u16>,
        lifetime: Lifetime,
        restored: Option<Restored>,
        format: impl FnOnce(&Fleet) -> Result<()>,
    ) -> Result<Fleet> {
        let layout = self.layout();
        let why = "a timestamp needs the clocks of two nodes; the least is --nodes 2 --replicas 1";
        ensure!(layout.nodes >= 2, Usage(why.to_owned()));
        let binary = std::env::current_exe()?;
        let created =
            Fleet::create_with(&binary, folder, &layout, base_port, lifetime, restored, format);
        created.map_err(|error| match error.downcast_ref() {
            // It was never written, so there is no file to blame.
            Some(Error::Faulty { problem, .. }) => {
                Usage(format!("these flags make no cluster: {problem}")).into()
            }
            _ => error,
        })
    }

    fn layout(&self) -> LocalLayout {
        let default = LocalLayout::default();
        let masters = self.masters.unwrap_or(default.masters);
        let mut shape =
            self.shape.shape(self.regions.unwrap_or(1), (masters > 0).then_some(masters.into()));
        shape.settings.allow_faults = true;
        shape.settings.simulated_wan_round_trip_ms = self.wan_ms.unwrap_or(0);
        let needed = u16::try_from(shape.regions.max(shape.replicas)).unwrap_or(default.nodes);
        let nodes = self.nodes.unwrap_or(default.nodes.max(needed));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let lanes = self.lanes.unwrap_or(default_lanes(cores, nodes.into(), shape.groups));
        LocalLayout { shape, nodes, masters, lanes }
    }
}

impl UpArgs {
    /// Repeating the flags that made a cluster is fine. Ignoring other ones would mislead.
    fn check_against(&self, cluster: &ClusterFile) -> Result<()> {
        let founders = cluster.nodes.iter().filter(|node| node.joined == 0).count() as u16;
        let base_port = cluster
            .references
            .first()
            .map_or(cluster.masters[0].address.port, |it| it.address.port);
        let layout = &self.layout;
        let own = [
            ("--nodes", differs(layout.nodes, founders)),
            ("--regions", differs(layout.regions, cluster.regions)),
            (
                "--masters",
                differs(
                    layout.masters,
                    cluster.listed_masters().filter(|it| it.region == 0).count() as u16,
                ),
            ),
            ("--lanes", differs(layout.lanes, cluster.nodes[0].lanes)),
            ("--wan-ms", differs(layout.wan_ms, cluster.settings.simulated_wan_round_trip_ms)),
            ("--base-port", differs(self.base_port, base_port)),
        ];
        let folder = self.dir.display();
        let mut flags = own.into_iter().chain(layout.shape.disagreements(cluster));
        if let Some((flag, _)) = flags.find(|&(_, disagrees)| disagrees) {
            let advice = "leave the flag out to restart it, or name another folder";
            return Err(
                Usage(format!("{folder} holds a cluster with another {flag}; {advice}")).into()
            );
        }
        let advice = "start its processes there with `meridian node`, `master` and `reference`";
        ensure!(cluster.is_local(), Usage(format!("{folder} is for other hosts; {advice}")));
        Ok(())
    }
}

pub fn up(args: UpArgs) -> Result<()> {
    let lifetime = if args.detach { Lifetime::Detached } else { Lifetime::Tied };
    let path = args.dir.join(FILE_NAME);
    let mut fleet = if path.exists() {
        let cluster = ClusterFile::load(path)?;
        args.check_against(&cluster)?;
        let cluster = cluster.adopt(&cluster.caught_up_on_this_host())?;
        let cluster = cluster.state_restores(LocalLayout::RESTORES)?;
        Fleet::of(&std::env::current_exe()?, cluster, lifetime)
    } else {
        args.layout.create(&args.dir, args.base_port, lifetime)?
    };
    let started = start(&mut fleet, args.detach)?;
    let cluster = fleet.cluster();
    args.output.print(&json!({ "cluster": cluster.path, "started": started }), |_| {
        format!(
            "Serving {} shards on {} nodes ({} processes started).\n  \
             export MERIDIAN_CLUSTER={}\n  {}\n{}",
            cluster.shards,
            cluster.active_nodes().count(),
            started.len(),
            cluster.path.display(),
            console(cluster),
            match args.detach {
                true => format!("Stop it with `meridian down --dir {}`.", args.dir.display()),
                false => "Ctrl-C stops it. The data stays.".to_owned(),
            }
        )
    })?;
    if !args.detach {
        block_on(attend(&fleet))?;
        fleet.stop_all()?;
    }
    Ok(())
}

/// Starts the processes that are not running, and names them once the cluster serves.
fn start(fleet: &mut Fleet, detached: bool) -> Result<Vec<String>> {
    let from_rest = fleet.missing() == fleet.names();
    let is_empty = |folder: PathBuf| !folder.read_dir().is_ok_and(|mut it| it.next().is_some());
    let cluster = fleet.cluster().clone();
    let emptied = cluster.active_nodes().any(|(_, node)| is_empty(cluster.locate(&node.data_dir)));
    let started = match fleet.up() {
        Ok(started) => started,
        // Only running nodes can be released.
        Err(error) if fleet.missing().is_empty() && has_recovering_replica(&cluster)? => {
            let advice = match detached {
                true => "it is left running: see `meridian release`",
                false => "start it with --detach, then see `meridian release`",
            };
            return Err(anyhow!("{error:#}\nThe cluster waits for an operator; {advice}."));
        }
        // Any other failed start leaves nothing behind, but does not stop what was serving before.
        Err(error) if from_rest => return fleet.kill_all().and(Err(error)),
        Err(error) => return Err(error),
    };
    // It serves before an emptied node has been refilled. Stopped then, its other replicas would
    // wait for that node's word at their next start, and only an operator could end that wait.
    if emptied && let Err(why) = fleet.wait_for(Goal::Whole) {
        eprintln!("It serves, but stop no node before `meridian status --wait whole`: {why}");
    }
    Ok(started)
}

fn has_recovering_replica(cluster: &ClusterFile) -> Result<bool> {
    let nodes = Surveyor::new(cluster)?.survey().nodes;
    Ok(nodes.iter().flatten().flat_map(|node| &node.groups).any(|it| it.role() == Role::Held))
}

/// How to open the console.
pub fn console(cluster: &ClusterFile) -> String {
    let (_, node) = cluster.active_nodes().next().expect("a cluster has nodes");
    let password = cluster.secrets.as_ref().map(|folder| {
        format!(
            " (any user; password in {})",
            cluster.locate(folder).join("auditor.token").display()
        )
    });
    format!("console: http://{}/{}", node.http, password.unwrap_or_default())
}

/// Waits for Ctrl-C or SIGTERM.
pub async fn told_to_end() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        interrupted = tokio::signal::ctrl_c() => Ok(interrupted?),
        _ = terminate.recv() => Ok(()),
    }
}

/// Reports processes that stop, until told to end or until none is left. They are not restarted:
/// on a local cluster, whoever killed one wants to see the rest cope.
async fn attend(fleet: &Fleet) -> Result<()> {
    let mut told_to_end = std::pin::pin!(told_to_end());
    let mut reported = Vec::new();
    while reported != fleet.names() {
        tokio::select! {
            told = &mut told_to_end => return told,
            () = tokio::time::sleep(Duration::from_secs(1)) => {}
        }
        let missing = fleet.missing();
        for name in missing.iter().filter(|name| !reported.contains(*name)) {
            eprintln!("{name} has stopped; see {}", fleet.log_path(name).display());
        }
        reported = missing;
    }
    Ok(())
}

pub fn down(args: DownArgs) -> Result<()> {
    let cluster = ClusterFile::load(args.dir.join(FILE_NAME))?.caught_up_on_this_host();
    let stopped = Fleet::of(&std::env::current_exe()?, cluster, Lifetime::Detached).stop_all()?;
    args.output.print(&json!({ "stopped": stopped }), |_| {
        format!("Stopped {stopped} processes. The data stays in {}.", args.dir.display())
    })
}
