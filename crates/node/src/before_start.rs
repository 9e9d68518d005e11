//! A node that was down may have missed an epoch that says where it listens, or that lets it start at all. So it asks a
//! few peers before it acts on its file. It needs no answer: all else in a later epoch is followed as it runs.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meridian_client::Courier;
use meridian_cluster::{ClusterFile, Followers};
use rand::seq::SliceRandom;

const PEERS_ASKED: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asking {
    /// A group may be waiting for this node, so the first answer will do.
    Briefly,
    /// The node cannot start by the file that it has.
    Thoroughly,
}

/// `found` with the later epochs that peers prove, if they have any. Those are then saved in its file.
pub fn fetch_newer_file(
    found: &ClusterFile,
    name: &str,
    asking: Asking,
) -> anyhow::Result<Option<ClusterFile>> {
    let ours = found.caught_up_for(name)?;
    let (me, entry) = ours.node(name)?;
    let patience = Duration::from_millis(if asking == Asking::Briefly { 300 } else { 3_000 });
    let courier = Courier::of_node(&ours, me, patience)?;
    let verifier = ours.secrets().map(|it| it.verifier()).transpose()?;
    let mut peers = Vec::from_iter(ours.active_nodes().filter(|it| it.0 != me));
    peers.shuffle(&mut rand::rng());
    peers.sort_by_key(|it| it.1.region != entry.region);
    let (mut newest, mut followers) = (ours.clone(), Followers::default());
    let ask = async |peer| (peer, courier.fetch(peer, &ours).await);
    let collect = async {
        let mut answers =
            FuturesUnordered::from_iter(peers.iter().take(PEERS_ASKED).map(|it| ask(it.0)));
        while let Some((peer, answer)) = answers.next().await {
            let Ok(text) = answer else { continue };
            if let Some(text) = text {
                let Ok(theirs) = ClusterFile::parse(&text, &ours.path) else { continue };
                followers.note(&[peer], &theirs);
                let Ok(next) = newest.extended_on_proof(&theirs, verifier.as_ref(), &followers)
                else {
                    continue;
                };
                newest = next;
            }
            if asking == Asking::Briefly {
                break;
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // The courier's patience does not cover a name server's.
    let _ = runtime.block_on(async { tokio::time::timeout(patience, collect).await });
    runtime.shutdown_background();
    if newest.epoch == ours.epoch {
        return Ok(None);
    }
    tracing::info!(epoch = newest.epoch, "a peer has a newer cluster file to start by");
    Ok(Some(ours.adopt(&newest)?))
}
