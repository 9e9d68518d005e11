//! Finding a cluster from a few addresses, and keeping up with its nodes afterwards.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use meridian_api::pb;
use meridian_cluster::{Address, ClusterFile};
use meridian_model::NodeId;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::dial::{Credentials, Dialer, Ledger};
use crate::retry::SHUN;
use crate::{Cause, SetupError};

/// An idle client must hear of a new node before the last one that it knows is stopped.
const POLL_GAP: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(2);

/// The cluster file of whichever node answers first. A client that is made from it keeps `addresses`, and calls them
/// whenever no node can be reached at its own, as behind a load balancer or a forwarded port.
pub async fn discover(
    addresses: &[Address],
    credentials: Option<&Credentials>,
    deadline: Duration,
) -> Result<ClusterFile, SetupError> {
    if addresses.is_empty() {
        return Err(SetupError::Endpoint("a cluster, since no address was given".into()));
    }
    let (dialer, deadline) =
        (&Dialer::of_seeds(addresses, credentials)?, Instant::now() + deadline);
    let ask = async |node| {
        let mut admin = dialer.connect(node).await?.admin;
        let file = admin.get_cluster_file(pb::GetClusterFileRequest::default()).await;
        file.map_err(|status| Cause::of(&dialer.label(node), &status))
    };
    let keep_asking = |node| async move {
        let mut cause = Cause::NoAnswer;
        while let Ok(answer) = timeout_at(deadline, ask(node)).await {
            match answer {
                Ok(file) => return Ok(file.into_inner().text.unwrap_or_default()),
                Err(failed) => cause = failed,
            }
            if cause.is_permanent()
                || timeout_at(deadline, sleep(SHUN.to_duration())).await.is_err()
            {
                break;
            }
        }
        Err(cause)
    };
    let tries = (0..addresses.len() as NodeId).map(|node| Box::pin(keep_asking(node)));
    let (text, _) =
        select_ok(tries).await.map_err(|it| SetupError::Discovery(it.into_error(false)))?;
    let found = ClusterFile::parse(&text, Path::new("the node's cluster file"))?;
    Ok(ClusterFile { seeds: addresses.to_vec(), ..found })
}

/// A task that asks a node for changes now and then, until this is dropped or its runtime ends.
pub struct Following(JoinHandle<()>);

impl Following {
    pub fn start(dialer: &Arc<Dialer>) -> Self {
        Self(tokio::spawn(keep_up(dialer.clone())))
    }

    pub fn has_ended(&self) -> bool {
        self.0.is_finished()
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        self.0.abort();
    }
}

async fn keep_up(dialer: Arc<Dialer>) {
    let mut asked: Option<(NodeId, Ledger)> = None;
    loop {
        sleep(POLL_GAP).await;
        let mut active = dialer.active();
        asked.take_if(|(node, _)| !active.contains(node));
        while !active.is_empty() {
            let poll = async {
                let (node, mut ledger) = match asked.take() {
                    Some(asked) => asked,
                    None => {
                        let node = active.swap_remove(rand::random_range(0..active.len()));
                        (node, dialer.connect_or_use_seed(node).await.ok()?.ledger)
                    }
                };
                dialer
                    .routes(&mut ledger)
                    .await
                    .ok()
                    .map(|hints| (!hints.sick).then_some((node, ledger)))
            };
            if let Ok(Some(answered)) = timeout(PATIENCE, poll).await {
                // One that is sick may be cut off, and would then never tell of a change.
                asked = answered;
                break;
            }
        }
    }
}
