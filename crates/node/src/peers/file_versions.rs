//! Which cluster file each peer follows.
//!
//! Engines know each other by number. So no frame may pass between two nodes whose files have
//! different shapes, or give one number to different nodes. Only the end with more nodes can tell,
//! so the other takes no call from it until it has caught up. A file may grow while a connection
//! lasts, so each end announces that before it sends anything more.
//!
//! A later epoch may revoke a token. So a peer that has announced one is no witness for our requests
//! until we have examined its file, or it has said that those epochs revoke none.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use meridian_cluster::{FileVersion, Roster};
use meridian_model::NodeId;
use parking_lot::Mutex;

use super::handshake::refusal;

/// A node that is greeted with a later epoch so soon after its start may be one of several that were
/// restored with an old file. Later it is one that has merely not been told yet, and goes on serving.
const STARTING: Duration = Duration::from_secs(10);

pub struct FileVersions {
    known: Mutex<Known>,
    /// The epoch that the engines have been given.
    followed: AtomicU32,
    /// The highest that any peer has shown, and that one has greeted us with while we were starting.
    newest: AtomicU32,
    awaited: AtomicU32,
}

struct Known {
    started_at: Instant,
    ours: Roster,
    theirs: BTreeMap<NodeId, FileVersion>,
    /// All that have been among those since the start.
    greeted: BTreeSet<NodeId>,
    /// The peers to compare files with.
    suspects: BTreeSet<NodeId>,
    /// The engines know all the revocations up to this epoch, which we may not have saved.
    examined: u32,
    /// What each peer had announced when it last showed us its file, taken or not, or said that it revokes nothing new.
    shown: BTreeMap<NodeId, FileVersion>,
}

impl Known {
    fn unexamined(&self, peer: NodeId) -> Option<FileVersion> {
        let theirs = self.theirs.get(&peer)?;
        (theirs.epoch > self.examined && self.shown.get(&peer) != Some(theirs)).then_some(*theirs)
    }

    fn check(&self, peer: NodeId, theirs: FileVersion) -> io::Result<()> {
        match self.ours.contradicts(theirs) {
            false => Ok(()),
            true => Err(refusal(format!(
                "the cluster file of node {peer} has another shape than ours, or other nodes under \
                 the same numbers; see the runbook"
            ))),
        }
    }
}

impl FileVersions {
    pub fn new(ours: Roster) -> Self {
        Self {
            followed: ours.file_version().epoch.into(),
            known: Mutex::new(Known {
                started_at: Instant::now(),
                examined: ours.file_version().epoch,
                shown: BTreeMap::new(),
                ours,
                theirs: BTreeMap::new(),
                greeted: BTreeSet::new(),
                suspects: BTreeSet::new(),
            }),
            newest: 0.into(),
            awaited: 0.into(),
        }
    }

    #[cfg(test)]
    pub fn restart(&self) {
        self.known.lock().started_at = Instant::now();
    }

    #[cfg(test)]
    pub fn end_start(&self) {
        self.known.lock().started_at -= STARTING;
    }

    pub fn ours(&self) -> FileVersion {
        self.known.lock().ours.file_version()
    }

    /// Before the engines are given a new file.
    pub fn follow(&self, ours: Roster) {
        self.known.lock().ours = ours;
    }

    /// After.
    pub fn followed(&self, epoch: u32) {
        self.followed.store(epoch, SeqCst);
    }

    /// Once the engines have been told which tokens that epoch revokes.
    pub fn examined(&self, epoch: u32) {
        let examined = &mut self.known.lock().examined;
        *examined = epoch.max(*examined);
    }

    /// What the peer has announced, if that may revoke a token which we still admit.
    pub fn unexamined(&self, peer: NodeId) -> Option<FileVersion> {
        self.known.lock().unexamined(peer)
    }

    /// The peer has shown the file that it announced, or a later one. One that cannot be taken must not stop us.
    pub fn shown(&self, peer: NodeId, announced: FileVersion) {
        self.known.lock().shown.insert(peer, announced);
    }

    /// See [`Roster::revoked_in`]. It holds for any version that was taken before it.
    pub fn revoked_in(&self) -> u32 {
        self.known.lock().ours.revoked_in
    }

    /// The same of the file that a peer has announced.
    pub fn hear_revoked_in(&self, peer: NodeId, announced: FileVersion, epoch: u32) {
        let mut known = self.known.lock();
        if epoch <= known.examined {
            known.shown.insert(peer, announced);
        }
    }

    pub fn is_any_unexamined(&self) -> bool {
        let known = self.known.lock();
        known.theirs.keys().any(|&peer| known.unexamined(peer).is_some())
    }

    /// A file of that epoch has parted from ours, so it is no use waiting for it.
    pub fn give_up_on(&self, epoch: u32) {
        for heard in [&self.newest, &self.awaited] {
            let _ = heard.fetch_update(SeqCst, SeqCst, |heard| (heard <= epoch).then_some(0));
        }
    }

    /// An epoch that some peer has, and we do not.
    pub fn lacking(&self) -> Option<u32> {
        Some(self.newest.load(SeqCst)).filter(|&newest| newest > self.followed.load(SeqCst))
    }

    /// Meanwhile the engines get no frames, however long the file takes to come.
    pub fn is_awaiting_file(&self) -> bool {
        self.awaited.load(SeqCst) > self.followed.load(SeqCst)
    }

    /// Whether to take a call from a node that has proved who it is.
    pub fn greeted(&self, peer: NodeId, theirs: FileVersion) -> io::Result<()> {
        let mut known = self.known.lock();
        let ours = known.ours.file_version();
        if theirs != ours {
            known.suspects.insert(peer);
        }
        // Nothing is noted of a caller that is refused: the true owner of its number may be connected.
        known.check(peer, theirs)?;
        self.newest.fetch_max(theirs.epoch, SeqCst);
        if known.started_at.elapsed() < STARTING {
            self.awaited.fetch_max(theirs.epoch, SeqCst);
        }
        if theirs.nodes > ours.nodes {
            return Err(refusal(format!(
                "node {peer} has epoch {} of the cluster file, with nodes that are not in ours",
                theirs.epoch
            )));
        }
        known.theirs.insert(peer, theirs);
        known.greeted.insert(peer);
        Ok(())
    }

    pub fn all_greeted(&self) -> BTreeSet<NodeId> {
        self.known.lock().greeted.clone()
    }

    /// It may lack our file. Nobody lacks the first.
    pub fn refused_by(&self, peer: NodeId) {
        if self.followed.load(SeqCst) > 0 {
            self.known.lock().suspects.insert(peer);
        }
    }

    pub fn hear(&self, peer: NodeId, theirs: FileVersion) -> io::Result<()> {
        let mut known = self.known.lock();
        known.theirs.insert(peer, theirs);
        known.check(peer, theirs)?;
        known.greeted.insert(peer);
        self.newest.fetch_max(theirs.epoch, SeqCst);
        // We relay nothing for it while it has more nodes, and any later epoch may revoke a token.
        let ours = known.ours.file_version();
        if theirs.nodes > ours.nodes || theirs.epoch > ours.epoch {
            known.suspects.insert(peer);
        }
        Ok(())
    }

    pub fn forget(&self, peer: NodeId) {
        self.known.lock().theirs.remove(&peer);
    }

    pub fn check(&self, peer: NodeId) -> io::Result<()> {
        let known = self.known.lock();
        known.theirs.get(&peer).map_or(Ok(()), |&theirs| known.check(peer, theirs))
    }

    /// A frame's two ends may contradict each other about nodes that we lack. If no relay lacks a node of
    /// the one before it, the last has compared both ends' lists with its own, however long the way was.
    pub fn may_relay_for(&self, neighbour: NodeId) -> bool {
        let known = self.known.lock();
        known.theirs.get(&neighbour).is_none_or(|it| it.nodes <= known.ours.file_version().nodes)
    }

    pub fn take_suspects(&self) -> BTreeSet<NodeId> {
        let mut known = self.known.lock();
        let mut suspects = std::mem::take(&mut known.suspects);
        suspects.extend(known.theirs.keys().filter(|&&peer| known.unexamined(peer).is_some()));
        suspects
    }
}
