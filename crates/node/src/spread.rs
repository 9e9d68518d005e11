//! Passes the cluster file from node to node. Epochs go both ways, since a node that is far enough
//! behind knows of no living peer to ask.
//!
//! Hosts that are restored with an old file could form a group of their own. They listen for a while
//! before they do, so they must be told at once, whether or not the newer file has retired them.
//!
//! A peer whose file has parted from ours can never be given ours. If it lacks this node, we lead no
//! group that another node can lead: see `journal/bugs/parted-leaders.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use meridian_client::Courier;
use meridian_cluster::{ClusterFile, Error};
use meridian_engine::Input;
use meridian_model::NodeId;
use rand::seq::IteratorRandom;
use rand::seq::SliceRandom;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::Node;

/// Between two peers being picked at random, if the first answered and if it did not.
const ASKING: Duration = Duration::from_secs(5);
const ASKING_AGAIN: Duration = Duration::from_secs(1);
const ANSWER_WAIT: Duration = Duration::from_secs(3);

/// Between two looks for suspects. Retired nodes are suspects at every other.
const LOOKING: Duration = Duration::from_millis(250);
/// Shorter than TCP's second retry, so that a host which comes back is soon tried afresh.
const SUSPECT_WAIT: Duration = Duration::from_millis(1_500);
const SUSPECTS_AT_ONCE: usize = 16;
/// How many active nodes keep trying each retired one.
const WATCHERS: usize = 3;
const VOTERS_AT_ONCE: usize = 256;

/// For a node that was down or cut off when an epoch was made. A peer is picked at random, so the cost
/// for each node does not grow with the cluster.
pub async fn ask_at_random(node: Arc<Node>) {
    loop {
        let ours = node.cluster.load_full();
        let others = ours.active_nodes().filter(|&(id, _)| id != node.id);
        let Some((peer, _)) = others.choose(&mut rand::rng()) else { return };
        let has_answered = match courier(&ours, node.id, ANSWER_WAIT).await {
            Some(courier) => reconcile(node.clone(), courier, ours, peer).await,
            None => false,
        };
        sleep(if has_answered { ASKING } else { ASKING_AGAIN }).await;
    }
}

/// Compares files with the peers whose greetings hint at another, and with retired nodes, which
/// nobody else has a reason to call.
pub async fn ask_the_suspect(node: Arc<Node>) {
    let mut under_way: BTreeMap<NodeId, JoinHandle<bool>> = BTreeMap::new();
    let mut kept: Option<(Arc<ClusterFile>, Arc<Courier>)> = None;
    for with_retired in [true, false].into_iter().cycle() {
        sleep(LOOKING).await;
        let ours = node.cluster.load_full();
        let mut retired = if with_retired { watched_by(&ours, node.id) } else { Vec::new() };
        retired.shuffle(&mut rand::rng());
        under_way.retain(|_, task| !task.is_finished());
        for peer in node.transport.file_versions.take_suspects().into_iter().chain(retired) {
            let is_known = usize::from(peer) < ours.nodes.len();
            if !is_known || under_way.contains_key(&peer) || under_way.len() >= SUSPECTS_AT_ONCE {
                continue;
            }
            if kept.as_ref().is_none_or(|it| !Arc::ptr_eq(&it.0, &ours)) {
                kept = courier(&ours, node.id, SUSPECT_WAIT).await.map(|it| (ours.clone(), it));
            }
            let Some((ours, courier)) = kept.clone() else { break };
            under_way.insert(peer, tokio::spawn(reconcile(node.clone(), courier, ours, peer)));
        }
    }
}

/// Whether most voters say now that they have no epoch beyond ours. We have then missed no revocation.
pub async fn has_the_newest_file(node: &Node) -> bool {
    let ours = node.cluster.load_full();
    let Some(courier) = courier(&ours, node.id, SUSPECT_WAIT).await else { return false };
    let (voters, mut agreed) = (ours.electorate(), BTreeSet::from([node.id]));
    let ask = |peer| {
        let (courier, ours) = (courier.clone(), ours.clone());
        async move { matches!(courier.fetch(peer, &ours).await, Ok(None)).then_some(peer) }
    };
    let peers = Vec::from_iter(voters.nodes().filter(|&it| it != node.id));
    let mut answers = stream::iter(peers).map(ask).buffer_unordered(VOTERS_AT_ONCE);
    while !voters.has_majority(|it| agreed.contains(&it)) {
        let Some(answer) = answers.next().await else { return false };
        agreed.extend(answer);
    }
    true
}

/// The retired nodes are dealt to the active ones in turn.
fn watched_by(cluster: &ClusterFile, me: NodeId) -> Vec<NodeId> {
    let count = cluster.active_nodes().count();
    let Some(place) = cluster.active_nodes().position(|it| it.0 == me) else { return Vec::new() };
    let retired = (0..).zip(&cluster.nodes).filter(|it| it.1.retired.is_some()).map(|it| it.0);
    let is_ours = |turn: usize| (0..WATCHERS).any(|it| (turn * WATCHERS + it) % count == place);
    retired.enumerate().filter(|it| is_ours(it.0)).map(|it| it.1).collect()
}

async fn courier(file: &Arc<ClusterFile>, me: NodeId, patience: Duration) -> Option<Arc<Courier>> {
    // It reads the keys from their files, and this thread must answer while the disk hangs.
    let file = file.clone();
    let make = move || Courier::of_node(&file, me, patience);
    spawn_blocking(make).await.expect("a panic ends the process").ok().map(Arc::new)
}

/// Returns whether the peer answered.
async fn reconcile(
    node: Arc<Node>,
    courier: Arc<Courier>,
    ours: Arc<ClusterFile>,
    peer: NodeId,
) -> bool {
    let announced = node.transport.file_versions.unexamined(peer);
    let answer = match courier.reconcile(peer, &ours).await {
        Ok(answer) => answer,
        Err(_) if announced.is_some() || node.transport.file_versions.lacking().is_some() => {
            let transport = node.transport.clone();
            let fetched = spawn_blocking(move || transport.fetch_cluster_file(peer)).await;
            let Ok(text) = fetched.expect("a panic ends the process") else { return false };
            Some(text)
        }
        Err(_) => return false,
    };
    // Whoever has a revoked key could claim a parted file, and so have us give up our leads.
    let Some(text) = answer.filter(|_| !ours.is_node_revoked(peer)) else { return true };
    let theirs = || ClusterFile::parse(&text, &ours.path);
    if let Err(error) = take(node.clone(), text.clone(), peer).await {
        if matches!(error, Error::Parted { .. })
            && theirs().is_ok_and(|it| lacks(&it, peer, node.id))
        {
            (0..node.lanes.count()).for_each(|lane| node.lanes.tell(lane, Input::UnknownToPeer));
            // The lanes soon forget it, so we keep asking.
            node.transport.file_versions.refused_by(peer);
        }
        let refused = node.files_refused.fetch_add(1, Relaxed) + 1;
        if refused <= 16 || refused.is_multiple_of(64) {
            let peer = &ours.nodes[usize::from(peer)].name;
            tracing::error!(peer, %error, refused, "cannot take a peer's cluster file");
        }
    }
    // A peer announces an epoch a little before it gives that out.
    if let Some(announced) = announced
        && !theirs().is_ok_and(|it| it.epoch < announced.epoch)
    {
        node.transport.file_versions.shown(peer, announced);
    }
    true
}

/// A disk that hangs must not keep us from asking on, since the next epoch may revoke a token.
async fn take(node: Arc<Node>, text: String, peer: NodeId) -> Result<(), Error> {
    let examined = node.clone().examine(text, Some(peer)).await?;
    timeout(SUSPECT_WAIT, node.adopt(examined)).await.map_or(Ok(()), |saved| saved.map(drop))
}

/// Whether the file of `peer` lacks `node`. A peer that it has retired is to lead nothing, and so needs no way to us.
fn lacks(theirs: &ClusterFile, peer: NodeId, node: NodeId) -> bool {
    usize::from(node) >= theirs.nodes.len() && theirs.active_nodes().any(|it| it.0 == peer)
}
