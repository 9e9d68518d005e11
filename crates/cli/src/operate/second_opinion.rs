//! Asks the peers and the time masters before a command that loses transfers if the operator is mistaken.
//! One of them that knows better stops the command. Silence stops nothing, since all may have been lost.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::{join_all, ready};
use futures_util::{StreamExt, stream};
use meridian_client::Courier;
use meridian_cluster::ClusterFile;
use meridian_fleet::block_on;
use meridian_time::Reminder;
use meridian_timekeeper::fence::highest_count;

const PATIENCE: Duration = Duration::from_secs(2);
const PEERS_AT_ONCE: usize = 256;
const ADVICE: &str = "Nothing was changed: use the newest cluster file. If no copy of that is left, \
                      see \"Rarer waits\" in the runbook";

/// Before a node's folder is given the replicas of a founder, which have never acknowledged anything.
pub fn check_never_served(cluster: &ClusterFile, name: &str) -> Result<()> {
    let (id, node) = cluster.node(name)?;
    // That is refused anyway, for a clearer reason.
    if node.joined > 0 {
        return Ok(());
    }
    let advice =
        "If it has lost its disk, start it without --create or a restore, and its peers refill it";
    ensure!(
        cluster.write_offs.is_empty(),
        "this cluster has had a write-off, so {name} is no new founder. {advice}"
    );
    let subject = Reminder::WHOLE_AT.start + u32::from(id);
    if let Some((1.., master)) = highest_count(cluster, node.region, Some(name), subject)? {
        bail!("{name} has run before, as the time master {master} remembers. {advice}");
    }
    let courier = &Courier::of_node(cluster, id, PATIENCE)?;
    let peers = stream::iter(cluster.active_nodes().filter(|it| it.0 != id));
    let answers = peers.map(async |(peer, it)| {
        let has_heard = courier.has_heard_from(peer, id, cluster).await;
        has_heard.unwrap_or(false).then_some(&it.name)
    });
    if let Some(peer) = block_on(answers.buffer_unordered(PEERS_AT_ONCE).filter_map(ready).next()) {
        bail!("{name} has run before, as {peer} remembers. {advice}");
    }
    Ok(())
}

/// Before a stopped node gives up the epochs that it has followed. The masters may have heard of one that was made by
/// hand and is being taken back, so only a write-off counts there.
pub fn check_may_be_taken(cluster: &ClusterFile, name: &str) -> Result<()> {
    let (id, node) = cluster.node(name)?;
    let write_off = highest_count(cluster, node.region, Some(name), Reminder::WRITE_OFF)?;
    if let Some((epoch, master)) = write_off.filter(|it| it.0 > cluster.epoch.into()) {
        bail!(
            "the time master {master} has heard of a write-off in epoch {epoch}, which this file lacks. {ADVICE}"
        );
    }
    let courier = Courier::of_node(cluster, id, PATIENCE)?;
    let peers = Vec::from_iter(cluster.active_nodes().filter(|it| it.0 != id));
    let answers = block_on(join_all(peers.iter().map(|it| courier.fetch(it.0, cluster))));
    for ((_, peer), answer) in peers.iter().zip(answers) {
        if let Ok(Some(text)) = answer
            && let Ok(theirs) = ClusterFile::parse(&text, &cluster.path)
            && theirs.epoch > cluster.epoch
            && cluster.check_successor(&theirs).is_ok()
        {
            bail!(
                "{} has epoch {} of this file, which is at {}. {ADVICE}",
                peer.name,
                theirs.epoch,
                cluster.epoch
            );
        }
    }
    Ok(())
}

/// Before a write-off. Only the newest file names every node that may have a better copy.
pub fn check_is_newest(cluster: &ClusterFile) -> Result<()> {
    for region in 0..cluster.region_count() {
        match highest_count(cluster, region, None, Reminder::EPOCH) {
            Ok(Some((epoch, master))) if epoch > cluster.epoch.into() => bail!(
                "the groups were not released: the time master {master} has heard of epoch {epoch} of the \
                 cluster file, and this host and the nodes that answer have {}. {ADVICE}",
                cluster.epoch
            ),
            Ok(_) => {}
            // An operator's host need not have the time keys.
            Err(error) => eprintln!(
                "The time masters of region {region} were not asked for a newer file: {error:#}."
            ),
        }
    }
    Ok(())
}
