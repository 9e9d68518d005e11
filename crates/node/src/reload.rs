//! Follows the cluster file, which is how nodes are added, drained and rebalanced.
//!
//! A file that is faulty, or that does not continue the one we follow, is reported and ignored:
//! an operator's slip must not stop a running node.

use std::sync::Arc;
use std::time::Duration;

use meridian_cluster::ClusterFile;
use meridian_engine::Input;
use meridian_model::NodeId;

use crate::Node;
use crate::peers::{Peer, grid};

const PERIOD: Duration = Duration::from_millis(500);

pub fn peers(cluster: &ClusterFile, me: NodeId, direct_peers_max: usize) -> Vec<Peer> {
    let regions = cluster.nodes.iter().map(|node| node.retired.is_none().then_some(node.region));
    let relays = grid::relays(&regions.collect::<Vec<_>>(), me, direct_peers_max);
    let region = cluster.nodes[usize::from(me)].region;
    let crossing = Duration::from_millis(cluster.settings.simulated_wan_round_trip_ms.into()) / 2;
    let peer = |(id, node): (NodeId, &meridian_cluster::Node)| Peer {
        id,
        name: node.name.clone(),
        address: node.peer.clone(),
        delay: if node.region == region { Duration::ZERO } else { crossing },
        relays: relays[usize::from(id)],
    };
    (0..).zip(&cluster.nodes).map(peer).collect()
}

impl Node {
    pub(crate) fn follow_cluster_file(&self) -> ! {
        let path = self.cluster.load().path.clone();
        // The text is compared, because a file's times and size can survive a change.
        let mut seen = None;
        loop {
            let text = std::fs::read_to_string(&path).map_err(|error| error.kind());
            if seen.as_ref() != Some(&text) {
                let followed = match &text {
                    Ok(text) => ClusterFile::parse(text, &path).and_then(|next| self.follow(next)),
                    Err(kind) => {
                        let (path, cause) = (path.clone(), (*kind).into());
                        Err(meridian_cluster::Error::Io { action: "read", path, cause })
                    }
                };
                if let Err(error) = followed {
                    tracing::error!(%error, "keeping the previous cluster file");
                }
                seen = Some(text);
            }
            std::thread::sleep(PERIOD);
        }
    }

    fn follow(&self, next: ClusterFile) -> meridian_cluster::Result<()> {
        let current = self.cluster.load_full();
        if next == *current {
            return Ok(());
        }
        current.check_successor(&next)?;
        let topology = Arc::new(next.topology());
        for lane in 0..self.lanes.count() {
            self.lanes.tell(lane, Input::Topology(topology.clone()));
        }
        // The transport last, so that no engine gets a frame from a node it has not heard of.
        self.transport.set_peers(peers(&next, self.id, self.options.direct_peers));
        tracing::info!(epoch = next.epoch, "following the changed cluster file");
        self.cluster.store(Arc::new(next));
        Ok(())
    }
}
