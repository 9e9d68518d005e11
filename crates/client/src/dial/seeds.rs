//! The addresses that the caller gave. One that is no node's own may be a load balancer, and the only way in.
//!
//! It may also be just another name of one node. So seeds are used only while no node can be reached directly:
//! otherwise each node that restarted would be reached by a detour from then on.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use meridian_cluster::{API_SERVER_NAME, ClusterFile};
use meridian_model::NodeId;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::{Connection, Dialer, Target};
use crate::Cause;

/// So that the node's own address wins wherever it works.
const HEAD_START: Duration = Duration::from_millis(50);
/// With the head start, this leaves time to connect to a seed within a call's first try.
const SURVEY_TIME: Duration = Duration::from_millis(200);
const SURVEY_NODES: usize = 8;
const SURVEY_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Seeds {
    targets: Vec<Arc<Target>>,
    /// When it was last found out whether some node can be reached directly, and the answer.
    survey: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

impl Seeds {
    pub fn of(cluster: &ClusterFile) -> Self {
        let others =
            cluster.seeds.iter().filter(|&it| cluster.nodes.iter().all(|node| node.api != *it));
        let targets = others.map(|it| Target::new("a node", it.clone())).collect();
        Self { targets, ..Self::default() }
    }
}

impl Dialer {
    /// As [`Self::connect`], for calls that any node can answer. The error is that of `node`.
    pub async fn connect_or_use_seed(&self, node: NodeId) -> Result<Connection, Cause> {
        let seeds = &self.seeds.targets;
        if seeds.is_empty() {
            return self.connect(node).await;
        }
        let has_failed = Notify::new();
        let direct = async { self.connect(node).await.inspect_err(|_| has_failed.notify_one()) };
        let through_seed = async {
            let _ = timeout(HEAD_START, has_failed.notified()).await;
            if self.reaches_some_node().await {
                return None;
            }
            let tries = seeds.iter().map(|seed| Box::pin(self.connect_to_seed(seed, node)));
            Some(select_ok(tries).await.ok()?.0)
        };
        tokio::pin!(direct, through_seed);
        tokio::select! {
            biased;
            direct = &mut direct => match direct {
                Ok(connection) => Ok(connection),
                Err(cause) => through_seed.await.ok_or(cause),
            },
            relayed = &mut through_seed => match relayed {
                Some(connection) => Ok(connection),
                None => direct.await,
            },
        }
    }

    async fn connect_to_seed(&self, seed: &Target, node: NodeId) -> Result<Connection, Cause> {
        let addresses = seed.lookup.find(&seed.address).await;
        let addresses = addresses.map_err(|error| Cause::broken(&seed.label, &error))?;
        let connection = self.connect_at(seed, addresses, node, API_SERVER_NAME).await?;
        Ok(Connection { is_direct: false, ..connection })
    }

    async fn reaches_some_node(&self) -> bool {
        let mut survey = self.seeds.survey.lock().await;
        if let Some((_, found)) = survey.filter(|(at, _)| at.elapsed() < SURVEY_LASTS) {
            return found;
        }
        let mut nodes = self.active();
        nodes.shuffle(&mut rand::rng());
        let tries = nodes.into_iter().take(SURVEY_NODES).map(|node| Box::pin(self.connect(node)));
        let found = matches!(timeout(SURVEY_TIME, select_ok(tries)).await, Ok(Ok(_)));
        survey.insert((Instant::now(), found)).1
    }
}
