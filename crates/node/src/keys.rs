//! The node's certificate and the authorities that it trusts, which follow their files, and the expiry of tokens.
//!
//! Files that are faulty, or only half copied, are reported and ignored. New keys are for new connections.
//! But when an authority is no longer trusted, the connections with peers are made again.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use arc_swap::ArcSwap;
use meridian_cluster::{Error, NodeKeys, Secrets};
use meridian_time::{Span, Timestamp};
use parking_lot::Mutex;

use crate::Node;

const FILES_PERIOD: Duration = Duration::from_millis(500);
const EXPIRY_PERIOD: Duration = Duration::from_millis(200);
/// A clock that serves is not further ahead of its last proof.
const PROOF_LAG: Span = Span::from_secs(2);

pub struct Keys {
    secrets: Secrets,
    pub current: ArcSwap<NodeKeys>,
    /// The last time that was proved past, and when that was first seen.
    proof: Mutex<(Timestamp, Instant)>,
}

impl Keys {
    pub fn load(secrets: Secrets, node: &meridian_cluster::Node) -> Result<Self, Error> {
        let proof = Mutex::new((Timestamp::ZERO, Instant::now()));
        Ok(Self { current: ArcSwap::from_pointee(secrets.node_keys(node)?), secrets, proof })
    }

    /// Where that time has come to by now, since a node that is paused or cut off gets no newer proof.
    fn carry_on(&self, proved: Timestamp) -> Timestamp {
        let mut last = self.proof.lock();
        if proved > last.0 {
            *last = (proved, Instant::now());
        }
        last.0 + last.1.elapsed().into()
    }
}

fn system_seconds() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64
}

impl Node {
    pub(crate) fn keys(&self) -> Option<Arc<NodeKeys>> {
        self.keys.as_ref().map(|keys| keys.current.load_full())
    }

    /// On a thread of its own, since a disk may hang.
    pub(crate) fn follow_keys(&self) {
        let Some(keys) = &self.keys else { return };
        let (mut followed, mut complaint) = (None, None);
        loop {
            let entry = self.cluster.load().nodes[usize::from(self.id)].clone();
            let stamps = Some(keys.secrets.key_stamps(&entry.name));
            if stamps != followed {
                match self.reload_keys(keys, &entry).map_err(|error| error.to_string()) {
                    Ok(()) => (followed, complaint) = (stamps, None),
                    Err(error) if complaint.as_ref() == Some(&error) => {}
                    Err(error) => {
                        tracing::error!(error, "keeping the previous keys");
                        complaint = Some(error);
                    }
                }
            }
            std::thread::sleep(FILES_PERIOD);
        }
    }

    fn reload_keys(&self, keys: &Keys, entry: &meridian_cluster::Node) -> anyhow::Result<()> {
        let (old, new) = (keys.current.load_full(), Arc::new(keys.secrets.node_keys(entry)?));
        anyhow::ensure!(
            new.trust.issuer.is_some(),
            "no authority in ca.pem has signed {}.crt, or that is not valid now",
            entry.name
        );
        keys.current.store(new.clone());
        self.transport.credentials.set_tls(new.peer.clone());
        if new.trust != old.trust {
            let (authorities, issuer) = (&new.trust.authorities, &new.trust.issuer);
            tracing::info!(?authorities, issuer, "following the changed certificates");
        }
        if !new.trusts_all_of(&old) {
            self.transport.hang_up_on(|_| true);
        }
        Ok(())
    }

    /// Since 1970, by the node's clock. One that does not know the time goes by its system clock.
    fn seconds_now(&self) -> i64 {
        self.clock
            .read()
            .interval
            .map_or_else(|_| system_seconds(), |now| self.seconds_at(now.earliest))
    }

    /// By the ledger's time or its sources', whichever is lower, so that a wrong step forward ends no token.
    fn seconds_at(&self, time: Timestamp) -> i64 {
        (time - self.clock.read().offset.max(Span::ZERO)).as_nanos() / 1_000_000_000
    }

    /// An expiry is final to a caller. So the node's clock counts only as far as another machine or the system clock bears it out.
    pub(crate) fn expire_tokens(&self) {
        let proved = self.lanes.proved_past().time;
        let reach = self.keys.as_ref().map_or(proved, |it| it.carry_on(proved)) + PROOF_LAG;
        self.access.expire(self.seconds_now().min(self.seconds_at(reach).max(system_seconds())));
    }

    /// Between reading a caller's bytes and acting on them. After a pause, sockets can be read before any timer runs.
    #[inline]
    pub(crate) fn expire_due_tokens(&self) {
        if self.access.next_expiry().is_some_and(|it| it <= self.seconds_now()) {
            self.expire_tokens();
        }
    }

    pub(crate) async fn keep_expiring_tokens(self: Arc<Self>) {
        loop {
            tokio::time::sleep(EXPIRY_PERIOD).await;
            self.expire_tokens();
        }
    }
}
