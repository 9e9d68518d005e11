//! Opens the data folder, unless the cluster file has been edited where it must never change.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meridian_client::Courier;
use meridian_cluster::ClusterFile;
use meridian_engine::Stored;
use meridian_model::NodeId;
use meridian_store::{Book, Label, OpenError, Options, Store};
use rand::seq::IteratorRandom;

/// This file is in a folder while a restore fills it.
pub const RESTORING: &str = "restoring";
const PEERS_ASKED: usize = 3;
const ANSWER_WAIT: Duration = Duration::from_secs(1);

pub fn label(cluster: &ClusterFile, node: NodeId) -> Label {
    Label { cluster: cluster.id.clone(), node, shape: cluster.shape_for(node) }
}

pub fn open(
    cluster: &ClusterFile,
    node: NodeId,
    options: Options,
) -> anyhow::Result<(Store, Vec<Stored<Book>>)> {
    let folder = cluster.locate(&cluster.nodes[usize::from(node)].data_dir);
    let whose = format!("the data folder {}", folder.display());
    anyhow::ensure!(
        !folder.join(RESTORING).exists(),
        "a restore is filling {whose}, or was killed: let it end, or empty the folder and restore again"
    );
    if cluster.remembered_in(&folder).is_none() {
        compare_with_peers(cluster, node)?;
    }
    match Store::open(&folder, &label(cluster, node), options) {
        Err(OpenError::Foreign { what: "shape", found, expected, .. }) => {
            Err(cluster.edited("the cluster and this node", &expected, &whose, &found).into())
        }
        opened => Ok(opened?),
    }
}

/// For an empty folder, which would be labelled with whatever the file says. This only spares the
/// operator a search: if no peer answers now, they refuse the node's calls later.
fn compare_with_peers(cluster: &ClusterFile, me: NodeId) -> anyhow::Result<()> {
    let courier = &Courier::of_node(cluster, me, ANSWER_WAIT)?;
    let peers = cluster
        .active_nodes()
        .filter(|it| it.0 != me)
        .choose_multiple(&mut rand::rng(), PEERS_ASKED);
    let ask = |(id, peer)| async move { (peer, courier.fetch(id, cluster).await) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let verdict = runtime.block_on(async {
        let mut answers: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
        let mut verdict = Ok(());
        while let Some((peer, answer)) = answers.next().await {
            let Ok(text) = answer else { continue };
            let theirs = text.and_then(|text| ClusterFile::parse(&text, &cluster.path).ok());
            let peer: &meridian_cluster::Node = peer;
            verdict = theirs.map_or(Ok(()), |theirs| cluster.check_unedited(&theirs, &peer.name));
            if verdict.is_ok() {
                break;
            }
        }
        verdict
    });
    // A lookup of a name may still be under way.
    runtime.shutdown_background();
    Ok(verdict?)
}
