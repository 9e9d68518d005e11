//! The change of a data folder's format.

use std::path::Path;

use meridian_model::{FORMAT, Format};

use crate::folder::Folder;
use crate::log::LogFiles;
use crate::{Label, OpenError, RestoreRecord, system};

/// A data folder of any released format, which no node can open while this lasts.
pub struct StoppedFolder {
    folder: Folder,
    format: Format,
    /// What it has now.
    label: Label,
}

impl StoppedFolder {
    /// Changes nothing. An absent or empty folder gives None. One from before format 28 must have `old_label`.
    pub fn lock(path: &Path, label: &Label, old_label: &Label) -> Result<Option<Self>, OpenError> {
        let host = system::linux();
        let failed = |error| OpenError::Failed { folder: path.into(), error };
        // Locking it would make it.
        if !host.exists(path).map_err(failed)? {
            return Ok(None);
        }
        let folder = Folder::lock(host, path)?;
        if !folder.is_formatted().map_err(failed)? {
            return Ok(None);
        }
        let found = folder.label()?;
        let (format, label) = (found.format, if found.format < 28 { old_label } else { label });
        found.check(label)?;
        Ok(Some(Self { folder, format, label: label.clone() }))
    }

    pub fn format(&self) -> Format {
        self.format
    }

    /// If this is cut short, the folder has one format or the other, and the call can be repeated.
    pub fn migrate(self, label: &Label) -> Result<(), OpenError> {
        let Folder { host, path, .. } = &self.folder;
        let doubt_unnoted_log = || match LogFiles::notes_its_newest(host, path)? {
            true => Ok(()),
            false => RestoreRecord::open(host.clone(), path)?.write_incomplete(),
        };
        // Before format 27, nothing would show that the log has lost its newest file.
        if self.format < 28 {
            doubt_unnoted_log().map_err(|error| self.folder.failed(error))?;
        }
        // Both are made sound first, so that one can stand in while the other is replaced.
        self.folder.write_labels(&self.label.text(self.format))?;
        self.folder.write_labels(&label.text(FORMAT))
    }
}
