//! The data folder: who may use it, and whose data it holds.
//!
//! The label is written under a draft name before anything else, and renamed once the folder is
//! complete. So a format that was cut short is told apart from a folder that has lost its label.
//! Whatever the names say, a folder that holds data is never formatted.
//!
//! The first start adds a copy of the label, so that damage to either costs nothing.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meridian_model::{FORMAT, Format, NodeId};

use crate::OpenError;
use crate::failure::{Outcome, is_damage};
use crate::host::{Access, Host};
use crate::log::LogFiles;

/// That of the first release.
const FIRST_FORMAT: Format = 24;
const LABEL: &str = "label";
const LABEL_COPY: &str = "label.copy";
const DRAFT_LABEL: &str = "label.draft";
pub(crate) const LOG: &str = "log";
pub(crate) const BOOKS: &str = "books";
pub(crate) const QUARANTINE: &str = "quarantine";

/// Whose data a folder holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub cluster: String,
    pub node: NodeId,
    /// All else that the data would mean something different without, in words.
    pub shape: String,
}

impl Label {
    fn fields(&self) -> [(&'static str, String); 3] {
        [
            ("cluster", self.cluster.escape_default().to_string()),
            ("node", self.node.to_string()),
            ("shape", self.shape.escape_default().to_string()),
        ]
    }

    pub(crate) fn text(&self, format: Format) -> String {
        let fields = self.fields().map(|(name, value)| format!("{name}: {value}\n")).concat();
        let body = format!("format: {format}\n{fields}");
        format!("{body}crc32: {:08x}\n", crc32fast::hash(body.as_bytes()))
    }
}

/// The lines of a label whose checksum holds.
fn checked_body(bytes: &[u8]) -> Option<&str> {
    let (body, checksum) = str::from_utf8(bytes).ok()?.rsplit_once("crc32: ")?;
    (checksum == format!("{:08x}\n", crc32fast::hash(body.as_bytes()))).then_some(body)
}

fn field<'a>(body: &'a str, name: &str) -> Option<&'a str> {
    body.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

pub(crate) struct FoundLabel<'a> {
    folder: &'a Path,
    pub format: Format,
    body: String,
}

impl FoundLabel<'_> {
    pub fn check(&self, label: &Label) -> Result<(), OpenError> {
        for (what, expected) in label.fields() {
            let unlabelled = || OpenError::Unlabelled(self.folder.into());
            let found = field(&self.body, what).ok_or_else(unlabelled)?.to_owned();
            if found != expected {
                return Err(OpenError::Foreign {
                    folder: self.folder.into(),
                    what,
                    found,
                    expected,
                });
            }
        }
        Ok(())
    }
}

/// A folder that this process alone may use.
pub(crate) struct Folder {
    pub host: Arc<dyn Host>,
    pub path: PathBuf,
    _lock: Box<dyn Send + Sync>,
}

impl Folder {
    pub fn lock(host: Arc<dyn Host>, path: &Path) -> Result<Self, OpenError> {
        let failed = |error| OpenError::Failed { folder: path.into(), error };
        let lock = host.lock(path).map_err(failed)?.ok_or_else(|| OpenError::InUse(path.into()))?;
        Ok(Self { host, path: path.into(), _lock: lock })
    }

    pub fn failed(&self, error: io::Error) -> OpenError {
        OpenError::Failed { folder: self.path.clone(), error }
    }

    pub fn is_formatted(&self) -> io::Result<bool> {
        let has = |name| self.host.exists(&self.path.join(name));
        let is_cut_short = has(DRAFT_LABEL)? || !(has(LOG)? || has(BOOKS)?);
        Ok(has(LABEL)? || has(LABEL_COPY)? || !is_cut_short || self.holds_data()?)
    }

    /// Whether there is anything here that formatting does not write.
    fn holds_data(&self) -> io::Result<bool> {
        let is_filled = |part| match self.host.list(&self.path.join(part)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            entries => entries.map(|entries| !entries.is_empty()),
        };
        Ok(is_filled(BOOKS)?
            || is_filled(QUARANTINE)?
            || LogFiles::was_opened(&self.host, &self.path)?)
    }

    /// `fill` writes the first log. Until this returns, the folder counts as empty.
    pub fn format(&self, label: &Label, fill: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        assert!(!self.holds_data()?, "a folder that holds data is never formatted");
        self.host.write_synced(&self.path.join(DRAFT_LABEL), label.text(FORMAT).as_bytes())?;
        self.host.sync_folder(&self.path)?;
        self.make_empty_parts(fill)?;
        self.host.rename(&self.path.join(DRAFT_LABEL), &self.path.join(LABEL))?;
        self.sync_names()
    }

    /// Replaces what an earlier call, which was cut short, has left.
    pub fn make_empty_parts(&self, fill: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        assert!(
            !LogFiles::was_opened(&self.host, &self.path)?,
            "a log that was in use is never replaced"
        );
        let log = self.path.join(LOG);
        self.host.make_folder(&log)?;
        for (file, _) in self.host.list(&log)?.iter().filter(|it| it.1 == crate::Kind::File) {
            self.host.remove_file(file)?;
        }
        self.host.make_folder(&self.path.join(BOOKS))?;
        fill()?;
        self.host.sync_folder(&self.path)
    }

    /// A process that was killed between a rename and its sync leaves a name that everyone sees and
    /// a power cut can still undo. So a start syncs every folder before it relies on what is in it.
    pub fn sync_names(&self) -> io::Result<()> {
        for part in [BOOKS, QUARANTINE] {
            self.host.make_folder(&self.path.join(part)).in_file(&self.path)?;
        }
        let parts = [LOG, BOOKS, QUARANTINE].map(|part| self.path.join(part));
        for part in parts.iter().filter(|part| self.host.has(part)) {
            self.host.sync_folder(part).in_file(part)?;
        }
        self.host.sync_folder(&self.path).in_file(&self.path)?;
        // We may have made any of these, but not one that we may not open or that cannot be synced.
        for above in &self.host.folders_above(&self.path)? {
            use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
            match self.host.sync_folder(above) {
                Err(it)
                    if matches!(
                        it.kind(),
                        PermissionDenied | InvalidInput | ReadOnlyFilesystem
                    ) => {}
                synced => synced.in_file(above)?,
            }
        }
        Ok(())
    }

    /// None if the file is missing or damaged.
    fn read_label(&self, name: &str) -> Result<Option<String>, OpenError> {
        let path = self.path.join(name);
        match self.host.read(&path).in_file(&path) {
            Ok(bytes) => Ok(checked_body(&bytes).map(str::to_owned)),
            Err(error) if is_damage(&error) => Ok(None),
            Err(error) => Err(self.failed(error)),
        }
    }

    /// Fails unless this release can read the folder, if only after a migration.
    pub fn label(&self) -> Result<FoundLabel<'_>, OpenError> {
        let body = self.read_label(LABEL)?.or(self.read_label(LABEL_COPY)?);
        let unlabelled = || OpenError::Unlabelled(self.path.clone());
        let body = body.or(self.read_label(DRAFT_LABEL)?).ok_or_else(unlabelled)?;
        let format =
            field(&body, "format").and_then(|it| it.parse().ok()).ok_or_else(unlabelled)?;
        if !(FIRST_FORMAT..=FORMAT).contains(&format) {
            return Err(OpenError::UnknownFormat { folder: self.path.clone(), format });
        }
        Ok(FoundLabel { folder: &self.path, format, body })
    }

    /// Changes nothing unless the folder is ours and needs no migration. Then it writes any label that is damaged.
    pub fn check_label(&self, label: &Label) -> Result<(), OpenError> {
        let found = self.label()?;
        if found.format < FORMAT {
            return Err(OpenError::NeedsMigration {
                folder: self.path.clone(),
                format: found.format,
            });
        }
        found.check(label)?;
        self.write_labels(&label.text(FORMAT))
    }

    /// Leaves both labels synced with this text. Each is written in place, because the other stands in for it meanwhile.
    pub fn write_labels(&self, text: &str) -> Result<(), OpenError> {
        let labels = [(LABEL, self.read_label(LABEL)?), (LABEL_COPY, self.read_label(LABEL_COPY)?)];
        let (current, outdated): (Vec<_>, Vec<_>) =
            labels.iter().partition(|(_, found)| found.as_deref() == checked_body(text.as_bytes()));
        // A start that was killed may have left one only in the page cache, where it stands in for nothing.
        for (name, _) in current {
            let file = self.host.open(&self.path.join(name), Access::Read);
            file.and_then(|file| file.sync_all()).map_err(|it| self.failed(it))?;
        }
        for (name, found) in outdated {
            let path = self.path.join(name);
            if found.is_none() && (*name == LABEL || self.host.has(&path)) {
                tracing::warn!(file = %path.display(), "a damaged label is written again");
            }
            let written = self.host.write_synced(&path, text.as_bytes());
            written
                .and_then(|()| self.host.sync_folder(&self.path))
                .map_err(|it| self.failed(it))?;
        }
        Ok(())
    }

    /// Makes another folder one that this node could be started on.
    pub fn copy_label_to(&self, folder: &Path) -> io::Result<()> {
        self.host.write_synced(&folder.join(LABEL), &self.host.read(&self.path.join(LABEL))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::mutations;

    #[test]
    fn no_mutation_of_a_label_is_accepted() {
        let text = Label { cluster: "c-1".into(), node: 7, shape: "s".into() }.text(FORMAT);
        assert!(checked_body(text.as_bytes()).is_some());
        for mutant in mutations(text.as_bytes(), 5_000) {
            assert_eq!(checked_body(&mutant), None);
        }
    }
}
