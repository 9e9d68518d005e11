//! Keeps the epoch that the node follows in its data folder, and puts it back into a cluster file that has lost it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use meridian_cluster::ClusterFile;
use parking_lot::{Condvar, Mutex};

/// A disk that hangs must not keep the node from following later epochs.
const SAVING_WAIT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// Writes on a thread of its own.
#[derive(Default)]
pub struct Keeper {
    unsaved: Mutex<Option<Arc<ClusterFile>>>,
    changed: Condvar,
}

impl Keeper {
    pub fn start(folder: PathBuf) -> std::io::Result<Arc<Self>> {
        let keeper = Arc::new(Self::default());
        let theirs = keeper.clone();
        std::thread::Builder::new()
            .name("cluster-seen".into())
            .spawn(move || theirs.run(folder))?;
        Ok(keeper)
    }

    /// Returns once the file is in the folder, unless the disk is slow or fails. It is then saved later.
    pub fn keep(&self, file: Arc<ClusterFile>) {
        let mut unsaved = self.unsaved.lock();
        *unsaved = Some(file);
        self.changed.notify_all();
        self.changed.wait_while_for(&mut unsaved, |it| it.is_some(), SAVING_WAIT);
    }

    fn run(&self, folder: PathBuf) {
        let mut unsaved = self.unsaved.lock();
        loop {
            self.changed.wait_while(&mut unsaved, |it| it.is_none());
            let file = unsaved.clone().expect("that was waited for");
            let save = || {
                file.remember_in(&folder).inspect_err(|error| {
                    tracing::warn!(%error, "the data folder lacks the newest epoch of the cluster file");
                    std::thread::sleep(RETRY_PAUSE);
                })
            };
            if parking_lot::MutexGuard::unlocked(&mut unsaved, save).is_ok() {
                unsaved.take_if(|it| Arc::ptr_eq(it, &file));
                self.changed.notify_all();
            }
        }
    }
}

/// `newest` is `found` with any epochs that it lacks. They are written to its file, for the commands and the other
/// processes of this host. The node goes by them even if that fails.
pub fn put_back(found: &ClusterFile, newest: ClusterFile) -> ClusterFile {
    if found.epoch >= newest.epoch {
        return newest;
    }
    let (found, epoch) = (found.epoch, newest.epoch);
    tracing::warn!(
        found,
        epoch,
        "an older cluster file was put in place; keeping the newest epoch"
    );
    newest.adopt(&newest).unwrap_or_else(|error| {
        tracing::error!(%error, "the cluster file on this host stays old");
        newest
    })
}

/// The file that the node of that name is to start by.
pub fn caught_up(found: &ClusterFile, name: &str) -> anyhow::Result<ClusterFile> {
    let newest = put_back(found, found.caught_up_for(name)?);
    let region = newest.node(name)?.1.region;
    Ok(meridian_timekeeper::cluster::with_masters_followed(&newest, name, region))
}

/// The operator's word that a stopped node is to go by this file, whichever it has followed before.
pub fn take_file(cluster: &ClusterFile, name: &str) -> anyhow::Result<()> {
    let folder = cluster.locate(&cluster.node(name)?.1.data_dir);
    let whose = format!("the data folder {}", folder.display());
    let followed = cluster.remembered_in(&folder);
    let followed =
        followed.ok_or_else(|| anyhow::anyhow!("{whose} has followed no file of this cluster"))?;
    cluster.check_unedited(&followed, &whose)?;
    Ok(cluster.remember_in(&folder)?)
}
