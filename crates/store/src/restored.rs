//! The durable record that this machine was restored from a snapshot, or cloned.
//!
//! It is an empty file, so no damage to its contents can take it back. While it stands, the disk is known
//! to be an old one: no mark proves it, and no operator can release it. A second such file does only the
//! latter, for a disk that may have lost writes in another way.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use meridian_engine::RollbackEvidence;
use meridian_time::Generation;
use parking_lot::Mutex;

use crate::Remembered;
use crate::host::Host;

const FILE: &str = "restored";
const LAST_GENERATION: &str = "generation";
/// Beside it if a peer found the restore. The process had run on until then, so its log may hold second entries.
const FORKED: &str = "forked";
/// The log ended in a bad frame or before the mark, or the folder is a copy.
const INCOMPLETE: &str = "incomplete";

pub struct RestoreRecord {
    host: Arc<dyn Host>,
    folder: PathBuf,
    stands: AtomicBool,
    was_forked: bool,
    may_lack_writes: AtomicBool,
    /// Set once this process has itself been restored. It is locked while the file changes.
    is_final: Mutex<bool>,
}

impl RestoreRecord {
    /// The folder's names must have been synced, so that what is seen here outlasts a power cut.
    pub(crate) fn open(host: Arc<dyn Host>, folder: &Path) -> io::Result<Self> {
        let was_forked = host.exists(&folder.join(FORKED))?;
        let stands = (was_forked || host.exists(&folder.join(FILE))?).into();
        let may_lack_writes = host.exists(&folder.join(INCOMPLETE))?.into();
        Ok(Self {
            host,
            folder: folder.into(),
            stands,
            was_forked,
            may_lack_writes,
            is_final: false.into(),
        })
    }

    /// It costs no access to the disk.
    pub fn stands(&self) -> bool {
        self.stands.load(SeqCst)
    }

    pub fn may_lack_writes(&self) -> bool {
        self.may_lack_writes.load(SeqCst)
    }

    /// What these records show, with what the node's masters remember.
    pub fn evidence_beside(&self, remembered: &Remembered) -> RollbackEvidence {
        RollbackEvidence {
            may_lack_writes: self.may_lack_writes(),
            ..remembered.rollback_evidence(self.stands())
        }
    }

    /// For a start that has found a sign of lost writes. The record is durable when this returns.
    pub fn write_incomplete(&self) -> io::Result<()> {
        let _changing = self.is_final.lock();
        self.may_lack_writes.store(true, SeqCst);
        self.host.write_synced(&self.folder.join(INCOMPLETE), &[])?;
        self.host.sync_folder(&self.folder)
    }

    /// Writes the record if the folder's last start had another generation ID. A mark cannot show that
    /// once the machine has booted, as a clone of a disk does, or a machine that is made from a backup.
    pub fn note_start(&self, generation: Generation) -> io::Result<()> {
        // VMClock counts anew at each power-on, so it tells nothing across boots.
        let now = borsh::to_vec(&Generation { vmclock: None, ..generation })?;
        let path = self.folder.join(LAST_GENERATION);
        match self.host.read(&path) {
            Ok(last) if last == now => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            _ => self.write()?,
        }
        // A full disk must not stop the start. The next one then records a restore, or tries again.
        _ = self.host.write_synced(&path, &now).and_then(|()| self.host.sync_folder(&self.folder));
        Ok(())
    }

    /// Whether this start has found the record of a fork.
    pub fn was_forked(&self) -> bool {
        self.was_forked
    }

    /// For a start that finds a mark from another generation. The record is durable when this returns.
    pub fn write(&self) -> io::Result<()> {
        let _changing = self.is_final.lock();
        self.stands.store(true, SeqCst);
        self.host.write_synced(&self.folder.join(FILE), &[])?;
        self.host.sync_folder(&self.folder)
    }

    /// For a process that sees the generation change, and is about to exit. Whatever its other threads
    /// believe about having caught up dates from before the restore, so they can no longer clear the record.
    pub fn write_before_exit(&self) -> io::Result<()> {
        *self.is_final.lock() = true;
        self.write()
    }

    /// The same for a process that a peer has proved to be restored.
    pub fn write_fork_before_exit(&self) -> io::Result<()> {
        *self.is_final.lock() = true;
        self.host.write_synced(&self.folder.join(FORKED), &[])?;
        self.write()
    }

    /// For when every replica has caught up. It waits for the disk only if there is a record.
    pub fn clear(&self) -> io::Result<()> {
        let is_final = self.is_final.lock();
        if (self.stands() || self.may_lack_writes()) && !*is_final {
            for path in [INCOMPLETE, FORKED, FILE].map(|name| self.folder.join(name)) {
                if self.host.exists(&path)? {
                    self.host.remove_file(&path)?;
                }
            }
            self.stands.store(false, SeqCst);
            self.may_lack_writes.store(false, SeqCst);
            self.host.sync_folder(&self.folder)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start(folder: &tempfile::TempDir) -> RestoreRecord {
        RestoreRecord::open(crate::system::linux(), folder.path()).unwrap()
    }

    #[test]
    fn the_record_of_a_restore_stands_across_starts_until_it_is_cleared() {
        let folder = tempfile::tempdir().unwrap();
        start(&folder).clear().unwrap();
        assert!(!start(&folder).stands());
        start(&folder).write().unwrap();
        let record = start(&folder);
        assert!(record.stands());
        record.clear().unwrap();
        assert!(!record.stands() && !start(&folder).stands());
    }

    #[test]
    fn a_start_records_a_restore_only_if_the_generation_id_differs_from_the_last_start() {
        let folder = tempfile::tempdir().unwrap();
        for (id, vmclock, is_recorded) in
            [(1, 0, false), (1, 5, false), (2, 5, true), (2, 0, false)]
        {
            let generation =
                Generation { id: Some([id; 16]), vmclock: Some(vmclock), simulated: 0 };
            start(&folder).note_start(generation).unwrap();
            assert_eq!(start(&folder).stands(), is_recorded, "{id}, {vmclock}");
            start(&folder).clear().unwrap();
        }
    }

    #[test]
    fn the_record_tells_each_start_of_a_fork_until_it_is_cleared() {
        let folder = tempfile::tempdir().unwrap();
        start(&folder).write().unwrap();
        assert!(!start(&folder).was_forked());
        start(&folder).write_fork_before_exit().unwrap();
        start(&folder).write().unwrap();
        let record = start(&folder);
        assert!(record.stands() && record.was_forked());
        record.clear().unwrap();
        assert!(!start(&folder).stands() && !start(&folder).was_forked());
    }

    #[test]
    fn a_process_that_was_restored_cannot_clear_the_record() {
        let folder = tempfile::tempdir().unwrap();
        let record = start(&folder);
        record.write_before_exit().unwrap();
        record.clear().unwrap();
        assert!(record.stands() && start(&folder).stands());
    }
}
