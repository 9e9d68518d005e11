//! Follows the cluster file, which is how nodes are added, drained and rebalanced, and masters changed.
//!
//! A file that is faulty, or that does not continue the one we follow, is reported and ignored:
//! an operator's slip must not stop a running node. One that is only older gets its later epochs back.
//!
//! A new epoch comes from whoever made it, or from a peer: see `spread`. Either
//! way it must be proved, and goes into the file first. So a node never follows an epoch that a restart would forget.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use meridian_cluster::{Change, ClusterFile, Settings, Vote};
use meridian_engine::Input;
use meridian_model::NodeId;
use tokio::task::spawn_blocking;

use crate::Node;
use crate::peers::Peer;

const PERIOD: Duration = Duration::from_millis(100);

/// Some file systems keep times to the second, or to two.
const TIMES_COARSEST: Duration = Duration::from_secs(2);

/// For an earlier file to be saved. Threads must not pile up behind a disk that hangs.
const SAVING_WAIT: Duration = Duration::from_secs(10);

/// Another copy of the file that has not parted from ours.
pub(crate) struct Examined {
    copy: ClusterFile,
    /// Ours with its later epochs, which are proved, if it has any.
    news: Option<ClusterFile>,
}

/// Saves reading a file that has not changed.
#[derive(Default)]
struct Watch {
    /// The inode, its size, and the time of its last change, which no program can set back.
    stamp: Option<(u64, u64, i64, i64)>,
    /// A second change may get the time of the first, so the file is read until then regardless.
    unsure_until: Option<Instant>,
}

impl Watch {
    fn may_have_changed(&mut self, path: &Path, now: Instant) -> bool {
        let stamp =
            path.metadata().ok().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
        if std::mem::replace(&mut self.stamp, stamp) != stamp || stamp.is_none() {
            self.unsure_until = Some(now + TIMES_COARSEST);
        }
        self.unsure_until.take_if(|until| *until <= now).or(self.unsure_until).is_some()
    }
}

fn regions(cluster: &ClusterFile) -> Vec<Option<u16>> {
    cluster.nodes.iter().map(|node| node.retired.is_none().then_some(node.region)).collect()
}

pub fn beat(cluster: &ClusterFile, direct_peers_max: usize) -> meridian_time::Span {
    meridian_engine::relay::beat(&regions(cluster), direct_peers_max)
}

pub fn peers(cluster: &ClusterFile, me: NodeId, direct_peers_max: usize) -> Vec<Peer> {
    let relays = meridian_engine::relay::relays(&regions(cluster), me, direct_peers_max);
    let region = cluster.nodes[usize::from(me)].region;
    let crossing = Duration::from_millis(cluster.settings.simulated_wan_round_trip_ms.into()) / 2;
    let peer = |(id, node): (NodeId, &meridian_cluster::Node)| Peer {
        id,
        name: node.name.clone(),
        address: node.peer.clone(),
        lookup: Default::default(),
        delay: if node.region == region { Duration::ZERO } else { crossing },
        is_far: node.region != region,
        relays: relays[usize::from(id)],
        is_revoked: cluster.is_node_revoked(id),
    };
    (0..).zip(&cluster.nodes).map(peer).collect()
}

impl Node {
    /// Checks another copy of the file, and ends the tokens that it revokes. It does not touch the disk, since
    /// a node whose disk is full or hangs still passes payments on.
    ///
    /// `follower` is the peer that has given it as its own, if that has proved who it is.
    pub(crate) async fn examine(
        self: Arc<Self>,
        text: String,
        follower: Option<NodeId>,
    ) -> meridian_cluster::Result<Examined> {
        let examine = move || {
            let (ours, keys) = (self.cluster.load_full(), self.keys());
            let copy = ClusterFile::parse(&text, &ours.path)?;
            self.followers.lock().note(follower.as_slice(), &copy);
            let followers = self.followers.lock().clone();
            let next =
                ours.extended_on_proof(&copy, keys.as_ref().map(|it| &it.verifier), &followers);
            let next = next.inspect_err(|error| self.note_refusal(error, copy.epoch))?;
            self.access.revoke(&next);
            self.pass_on_revocations(next.epoch);
            Ok(Examined { copy, news: Some(next).filter(|it| it.epoch > ours.epoch) })
        };
        spawn_blocking(examine).await.expect("a panic ends the process")
    }

    /// The lanes first, so that no witness of that epoch gets a revoked token's request its stamp.
    fn pass_on_revocations(&self, epoch: u32) {
        let revoked = self.access.revoked();
        for lane in 0..self.lanes.count() {
            self.lanes.tell(lane, Input::Revoked(revoked.clone()));
        }
        self.transport.file_versions.examined(epoch);
    }

    /// Saves any new epochs, and returns the copy that had them. They are followed before it returns,
    /// so that whoever asks next is told of them.
    pub(crate) async fn adopt(
        self: Arc<Self>,
        Examined { copy, news }: Examined,
    ) -> meridian_cluster::Result<ClusterFile> {
        let Some(news) = news else { return Ok(copy) };
        let save = move || {
            let _turn = self.following.try_lock_for(SAVING_WAIT).ok_or_else(|| {
                let (path, cause) = (news.path.clone(), std::io::ErrorKind::TimedOut.into());
                meridian_cluster::Error::Io { action: "write", path, cause }
            })?;
            let followed = self.cluster.load_full();
            let next = followed.extended_by(&news);
            let next = next.inspect_err(|error| self.note_refusal(error, news.epoch))?;
            if next.epoch > followed.epoch {
                self.follow(followed.adopt(&next)?)?;
            }
            Ok(copy)
        };
        spawn_blocking(save).await.expect("a panic ends the process")
    }

    /// Votes on what is to follow `base`, which we have adopted, unless we already know.
    pub(crate) async fn vote(
        self: Arc<Self>,
        base: ClusterFile,
        ballot: u64,
        change: Option<Change>,
        caller: String,
    ) -> meridian_cluster::Result<Option<Vote>> {
        let vote = move || {
            if self.cluster.load().epoch != base.epoch {
                return Ok(None);
            }
            if let Some(change) = &change {
                self.access.check_first_list(&base, change)?;
            }
            let keys = self.keys();
            let change = match (change, &keys) {
                (Some(change), Some(keys)) => {
                    Some(base.attributed(change, &caller, &keys.verifier)?)
                }
                (change, _) => change,
            };
            let voter = (&*self.folder, keys.as_ref().map(|it| &it.signer));
            base.signed_vote(voter, ballot, change.as_ref()).map(Some)
        };
        spawn_blocking(vote).await.expect("a panic ends the process")
    }

    fn note_refusal(&self, error: &meridian_cluster::Error, epoch: u32) {
        if matches!(error, meridian_cluster::Error::Parted { .. }) {
            self.transport.file_versions.give_up_on(epoch);
        }
    }

    pub(crate) fn follow_cluster_file(&self) -> ! {
        let path = self.cluster.load().path.clone();
        let (mut seen, mut watch) = (None, Watch::default());
        loop {
            std::thread::sleep(PERIOD);
            if !watch.may_have_changed(&path, Instant::now()) {
                continue;
            }
            let _turn = self.following.lock();
            let text = std::fs::read_to_string(&path).map_err(|error| error.kind());
            if text.is_err() {
                // The cause may pass, and leave no trace on the file.
                watch = Watch::default();
            }
            if seen.as_ref() != Some(&text) {
                let followed = match &text {
                    Ok(text) => {
                        let found =
                            ClusterFile::parse(text, &path).and_then(ClusterFile::with_host_file);
                        found.and_then(|it| self.follow_found(it))
                    }
                    Err(kind) => {
                        let (path, cause) = (path.clone(), (*kind).into());
                        Err(meridian_cluster::Error::Io { action: "read", path, cause })
                    }
                };
                let may_pass =
                    matches!(followed, Err(meridian_cluster::Error::MastersNotFollowed { .. }));
                let trouble = followed.err().map(|it| it.to_string());
                let is_repeated = may_pass && *self.file_trouble.lock() == trouble;
                if let Some(error) = trouble.as_ref().filter(|_| !is_repeated) {
                    tracing::error!(%error, "keeping the previous cluster file");
                    self.files_refused.fetch_add(1, Relaxed);
                }
                *self.file_trouble.lock() = trouble;
                seen = Some(text);
                if may_pass {
                    (seen, watch) = (None, Watch::default());
                }
            }
        }
    }

    pub(crate) fn trusts_disks(&self, settings: &Settings) -> bool {
        settings.trust_disks && !self.has_moved
    }

    fn follow_found(&self, found: ClusterFile) -> meridian_cluster::Result<()> {
        let newest = found.extended_by(&self.cluster.load())?;
        self.follow(crate::newest_file::put_back(&found, newest))
    }

    fn follow(&self, next: ClusterFile) -> meridian_cluster::Result<()> {
        let current = self.cluster.load_full();
        if next == *current {
            return Ok(());
        }
        current.check_successor(&next)?;
        next.check_release()?;
        self.time.follow(&current, &next).map_err(|error| {
            let (path, problem) = (next.path.clone(), format!("{error:#}"));
            meridian_cluster::Error::MastersNotFollowed { path, problem }
        })?;
        self.access.follow(&next);
        self.pass_on_revocations(next.epoch);
        self.expire_tokens();
        let topology = Arc::new(next.topology());
        // Before the engines, so that nothing they send by it reaches a node that contradicts it.
        self.transport.file_versions.follow(next.roster());
        let Settings { commit_wait, .. } = next.settings;
        let (heal_after, trusts_disks) =
            (next.settings.heal_after(), self.trusts_disks(&next.settings));
        for lane in 0..self.lanes.count() {
            // First, since a replica goes by `trusts_disks` as soon as it has the newest epoch.
            self.lanes.tell(lane, Input::Settings { commit_wait, heal_after, trusts_disks });
            self.lanes.tell(lane, Input::Topology(topology.clone()));
        }
        self.lanes.topology.store(topology);
        // The transport last, so that no engine gets a frame from a node it has not heard of.
        self.transport.set_peers(peers(&next, self.id, self.options.direct_peers));
        self.lanes.period.set_beat(beat(&next, self.options.direct_peers));
        self.mark.follow(&next, self.id);
        tracing::info!(epoch = next.epoch, "following the changed cluster file");
        let next = Arc::new(next);
        self.cluster.store(next.clone());
        self.transport.file_versions.followed(next.epoch);
        if next.epoch > current.epoch {
            self.newest_file.keep(next);
        }
        Ok(())
    }
}

#[test]
fn a_file_is_read_only_for_a_while_after_it_has_changed() {
    let (file, mut watch) = (tempfile::NamedTempFile::new().unwrap(), Watch::default());
    let start = Instant::now();
    let mut looks = |seconds: [u64; 4]| {
        seconds.map(|it| watch.may_have_changed(file.path(), start + Duration::from_secs(it)))
    };
    assert_eq!(looks([0, 1, 3, 4]), [true, true, true, false]);
    std::fs::write(file.path(), "changed").unwrap();
    assert_eq!(looks([5, 6, 8, 9]), [true, true, true, false]);
}
