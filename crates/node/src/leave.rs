//! Stopping on SIGTERM. Nothing is flushed: the process still ends as in a crash, which is
//! always safe. It only gives away its leads first, so that no group waits for an election,
//! and has its groups drop their silent voters, so that its next start need not wait for those.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use meridian_engine::Input;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::Node;

/// A handover takes milliseconds. This allows for hundreds, for one that must be tried again, and for a drop.
const HANDOVERS_MAX: Duration = Duration::from_secs(5);
const LOOK_PERIOD: Duration = Duration::from_millis(50);
/// Lets requests under way finish, and health checks and clients' routes turn away from the node.
const LINGER: Duration = Duration::from_millis(600);
/// For connections to tell their callers which calls were taken.
const GOODBYE: Duration = Duration::from_millis(50);

/// Must be called within a runtime. Until then SIGTERM ends the process at once, as a second does.
pub fn on_sigterm(node: Arc<Node>) -> std::io::Result<()> {
    let mut sigterm = signal(SignalKind::terminate())?;
    tokio::spawn(async move {
        sigterm.recv().await;
        tokio::select! {
            () = node.leave() => tracing::info!("stopped"),
            _ = sigterm.recv() => tracing::warn!("stopped in haste"),
        }
        crate::LogOutput::drain();
        std::process::exit(0)
    });
    Ok(())
}

impl Node {
    async fn leave(&self) {
        tracing::info!("stopping: handing over the groups that it leads");
        self.is_leaving.store(true, Relaxed);
        (0..self.lanes.count()).for_each(|lane| self.lanes.tell(lane, Input::Leave));
        let handed_over = async {
            while self.is_still_needed().await {
                sleep(LOOK_PERIOD).await;
            }
        };
        if timeout(HANDOVERS_MAX, handed_over).await.is_err() {
            tracing::warn!("no peer was ready for some groups, which will hold an election");
        }
        sleep(LINGER).await;
        self.exits.send_replace(true);
        sleep(GOODBYE).await;
    }

    pub(crate) async fn is_about_to_exit(&self) {
        _ = self.exits.subscribe().wait_for(|it| *it).await;
    }

    /// Not if all its peers are stopping too, or down.
    async fn is_still_needed(&self) -> bool {
        let reports = self.lanes.reports(HANDOVERS_MAX).await;
        reports.iter().flatten().any(|it| it.status.could_hand_over || it.status.delays_stop)
    }
}
