//! The read-only console: static files, and the overview of the cluster that they draw. The page that finds
//! payments and wallets reads the API instead.
//!
//! Any node serves it. It asks the others for their status only while a browser is looking, and
//! sends running totals: the page keeps the history and works out the rates.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use meridian_api::pb::{self, group_status::Role};
use meridian_client::Client;
use meridian_cluster::ClusterFile;
use meridian_model::{NodeId, Topology};
use meridian_time::ERROR_BOUND_MAX;
use meridian_timekeeper::Stage;
use meridian_timekeeper::cluster::{ask_masters, ask_protections};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use super::backup::BackupWatch;
use crate::Node;
use crate::lane::BOUNDS_MICROS;

pub const PAGE: &str = include_str!("index.html");
pub const STYLE: &str = include_str!("console.css");
pub const SCRIPT: &str = include_str!("console.js");
pub const FIND_PAGE: &str = include_str!("find.html");
pub const FIND_SCRIPT: &str = include_str!("find.js");

/// However many browsers look, the cluster is asked no more often than this.
const FRESH: Duration = Duration::from_millis(500);
/// A node that takes longer is shown as not answering.
const PATIENCE: Duration = Duration::from_millis(900);
/// Between far regions a node may first wait for two timestamps. The page gives up after 4 s.
const FAR_PATIENCE_MAX: Duration = Duration::from_secs(3);

pub struct Console {
    watch: Mutex<Option<Watch>>,
    pub backup: Option<BackupWatch>,
}

struct Watch {
    cluster: ClusterFile,
    topology: Topology,
    client: Client,
    began: Instant,
    last: Option<(Instant, Bytes)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Health {
    /// Led from its home region, and every wanted replica is in step.
    Healthy,
    /// All its voters are in step, but one stands in for a node that is still missing.
    Healed,
    /// Serving, but short of a replica or led from abroad.
    Degraded,
    /// It has no leader, or one that cannot commit.
    Stopped,
}

impl Console {
    pub fn new(backup: Option<BackupWatch>) -> Self {
        Self { watch: Mutex::default(), backup }
    }

    pub async fn overview(&self, node: &Node) -> anyhow::Result<Bytes> {
        let cluster = node.cluster.load_full();
        // The others refuse it, so it would show them all as dead.
        anyhow::ensure!(
            !cluster.is_node_revoked(node.id),
            "it is retired, and its certificate is revoked. Open another node's console"
        );
        let mut watch = self.watch.lock().await;
        let watch = match &mut *watch {
            Some(watch) if watch.cluster == *cluster => watch,
            stale => stale.insert(Watch::new(&cluster, node.id)?),
        };
        if let Some((_, overview)) = watch.last.as_ref().filter(|(at, _)| at.elapsed() < FRESH) {
            return Ok(overview.clone());
        }
        let patience = (PATIENCE + node.lanes.farthest_region() * 4).min(FAR_PATIENCE_MAX);
        let (mut overview, now) =
            (watch.overview(node.id, patience).await, node.lanes.proved_past().time);
        overview["backup"] = self.backup.as_ref().map(|it| it.view(&cluster.id, now)).into();
        let overview = Bytes::from(overview.to_string());
        watch.last = Some((Instant::now(), overview.clone()));
        Ok(overview)
    }
}

impl Watch {
    fn new(cluster: &ClusterFile, me: NodeId) -> anyhow::Result<Self> {
        let (client, topology) = (Client::of_node(cluster, me)?, cluster.topology());
        Ok(Self { cluster: cluster.clone(), topology, client, began: Instant::now(), last: None })
    }

    async fn overview(&self, me: NodeId, patience: Duration) -> Value {
        let at_ms = self.began.elapsed().as_millis() as u64;
        // A connection that was kept may be of no more use. The second try has a new one.
        let status = async |id| match self.client.status(id, true).await {
            Ok(status) => Ok(status),
            Err(_) => self.client.status(id, true).await,
        };
        let ask = async |id| tokio::time::timeout(patience, status(id)).await;
        let statuses = join_all((0..self.cluster.nodes.len() as NodeId).map(ask));
        let (statuses, waiting, silent_references) = tokio::join!(
            statuses,
            masters_waiting(self.cluster.clone()),
            silent_references(self.cluster.clone())
        );
        // A successor may have the address of a retired node.
        let answers = statuses.into_iter().zip(&self.cluster.nodes);
        let statuses: Vec<_> =
            answers.map(|(it, node)| it.ok()?.ok().filter(|it| it.name == node.name)).collect();
        let nodes = || self.cluster.nodes.iter().zip(&statuses);
        let shown = nodes().filter(|(node, status)| node.retired.is_none() || status.is_some());

        // Each region's masters, as this node sees them or else as one that lives there does.
        let clock_of = |region: u32| {
            let candidates = nodes().nth(me.into()).into_iter().chain(nodes());
            let mut local = candidates.filter(|(node, _)| u32::from(node.region) == region);
            Some(clock_view(region, local.find_map(|(_, status)| status.as_ref())?))
        };
        let sharding = self.topology.sharding;
        let groups = (0..).zip(health(&self.topology, &statuses)).map(|(group, health)| {
            json!([sharding.home_region(group), sharding.shards_in(group), health])
        });
        json!({
            "at_ms": at_ms,
            "served_by": self.cluster.nodes[usize::from(me)].name,
            "epoch": self.cluster.epoch,
            "regions": sharding.regions,
            "limit_us": ERROR_BOUND_MAX.as_micros(),
            "latency_bounds_us": BOUNDS_MICROS,
            "nodes": shown.map(|(node, status)| node_view(node, status)).collect::<Vec<_>>(),
            "clocks": (0..sharding.regions.max(self.topology.regions)).filter_map(clock_of).collect::<Vec<_>>(),
            "masters_waiting": waiting,
            "silent_references": silent_references,
            "groups": groups.collect::<Vec<_>>(),
        })
    }
}

fn node_view(node: &meridian_cluster::Node, status: &Option<pb::NodeStatus>) -> Value {
    let Some(status) = status else {
        return json!({ "name": node.name, "region": node.region, "trouble": "does not answer" });
    };
    let counter = |name| status.counters.get(name).copied().unwrap_or(0);
    let counts = |latency: &Option<pb::Latency>| latency.as_ref().map(|it| it.counts.clone());
    json!({
        "name": node.name,
        "region": node.region,
        "trouble": (!status.serving).then_some(&status.not_serving_because),
        "disk": Some(&status.disk_trouble).filter(|it| !it.is_empty()),
        "sick": Some(&status.sick_because).filter(|it| !it.is_empty()),
        "space": status.disk_space.map(|space| json!({
            "total_bytes": space.total_bytes,
            "free_bytes": space.free_bytes,
            "is_short": space.state() != pb::disk_space::State::Ample,
        })),
        "archive_fails": !status.archive_failure.is_empty(),
        "ignores_file": !status.cluster_file_trouble.is_empty(),
        "cut_from": status.detours.keys().collect::<Vec<_>>(),
        "pid": status.pid,
        "error_bound_us": status.error_bound_nanos.map(|nanos| nanos as f64 / 1e3),
        "shards_led": status.shards_led,
        "resident_bytes": status.resident_bytes,
        "totals": {
            "cpu_seconds": status.cpu_seconds,
            "confirmed": counter("confirmed"),
            "declined": counter("declined"),
            "reads": counter("reads"),
            "refused": counter("refused") + counter("requests_shed") + counter("refused_busy"),
            "transfer_nanos": counter("transfer_nanos"),
            "commit_wait_nanos": counter("commit_wait_nanos"),
        },
        "latency": {
            "transfer": counts(&status.transfer_latency),
            "read": counts(&status.read_latency),
        },
    })
}

/// What each master that answers, and does not serve or hear its source, says of that.
async fn masters_waiting(cluster: ClusterFile) -> Vec<String> {
    let ask = move || {
        let answers = ask_masters(&cluster).unwrap_or_default().into_iter();
        let waiting = answers.filter_map(|(name, it)| match it.stage {
            Stage::Retired
                if cluster
                    .master(name)
                    .is_ok_and(|it| cluster.retired_regions().contains(&it.region)) =>
            {
                None
            }
            Stage::Serving if it.has_source || !cluster.has_time_sources() => None,
            Stage::Serving => Some(format!("{name} does not hear its source")),
            stage => Some(format!("{name} {stage}")),
        });
        waiting.collect()
    };
    tokio::task::spawn_blocking(ask).await.expect("a panic ends the process")
}

async fn silent_references(cluster: ClusterFile) -> Vec<String> {
    if cluster.references.is_empty() {
        return Vec::new();
    }
    let ask = move || {
        let Ok(answers) = ask_protections(&cluster) else { return Vec::new() };
        let names = cluster.references.iter().map(|it| it.name.clone());
        names.filter(|it| !answers.contains_key(it.as_str())).collect()
    };
    tokio::task::spawn_blocking(ask).await.expect("a panic ends the process")
}

/// Intervals go out as microseconds from the agreed middle: a browser cannot hold a timestamp.
fn clock_view(region: u32, status: &pb::NodeStatus) -> Value {
    let ends = |interval: Option<pb::Interval>| {
        let middle = status.clock.map(|agreed| agreed.earliest.midpoint(agreed.latest))?;
        let ends = interval.map(|interval| [interval.earliest, interval.latest])?;
        Some(ends.map(|end| end.saturating_sub(middle) as f64 / 1e3))
    };
    let masters = status.masters.iter().map(|master| {
        let (interval, doubt) = (ends(master.interval), master.doubted.then_some(&master.verdict));
        json!({ "name": master.name, "interval_us": interval, "doubt": doubt })
    });
    json!({
        "region": region,
        "seen_by": status.name,
        "offset_us": status.clock_offset_nanos as f64 / 1e3,
        "agreed_us": ends(status.clock),
        "masters": masters.collect::<Vec<_>>(),
    })
}

/// By group. `statuses` is by node.
fn health(topology: &Topology, statuses: &[Option<pb::NodeStatus>]) -> Vec<Health> {
    let mut replicas = vec![Vec::new(); topology.placement.len()];
    for (node, status) in (0..).zip(statuses) {
        for replica in status.iter().flat_map(|status| &status.groups) {
            if let Some(group) = replicas.get_mut(replica.group as usize) {
                group.push((node, replica));
            }
        }
    }
    let has_hung_disk =
        |node: u32| matches!(statuses.get(node as usize), Some(Some(it)) if it.disk_hung);
    let judge = |(group, replicas): (u32, Vec<(NodeId, &pb::GroupStatus)>)| {
        let leaders = replicas.iter().filter(|(_, replica)| replica.role() == Role::Leader);
        let leader = leaders.max_by_key(|(_, replica)| replica.term);
        let pays = |it: &pb::GroupStatus| it.can_commit(has_hung_disk) && !it.is_read_only();
        let Some(&(leader, status)) = leader.filter(|it| pays(it.1)) else {
            return Health::Stopped;
        };
        let in_step = |wanted: &NodeId| {
            let follows = |replica: &pb::GroupStatus| {
                replica.role() == Role::Follower && replica.leader == Some(leader.into())
            };
            !has_hung_disk((*wanted).into())
                && (*wanted == leader
                    || replicas.iter().any(|(node, it)| node == wanted && follows(it)))
        };
        let at_home =
            topology.nodes[usize::from(leader)].region == topology.sharding.home_region(group);
        let whole = topology.placement[group as usize].wanted.iter().all(in_step);
        let is_healed = !status.stand_ins.is_empty()
            && status.voters.iter().all(|&voter| in_step(&(voter as NodeId)));
        match () {
            () if at_home && whole => Health::Healthy,
            () if is_healed => Health::Healed,
            () => Health::Degraded,
        }
    };
    (0..).zip(replicas).map(judge).collect()
}
