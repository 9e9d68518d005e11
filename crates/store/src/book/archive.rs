//! The seam between the two ways to keep history. An [`Archive`] is a value: one book at one
//! checkpoint, which never changes whatever the background does meanwhile.

use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

use meridian_engine::{Decision, Slot};
use meridian_model::{Commit, GroupId, Identity, Position};

use super::Firsts;
use crate::Kind;
use crate::background::{Background, Closing};
use crate::cache::Patience;
use crate::lsm::{Database, LsmArchive};
use crate::memory::Wallets;
use crate::runs::{Bookmarks, RunArchive, RunFolder};
use crate::stats::Counters;

/// Where all of a node's archives are.
pub enum Archives {
    Runs(Arc<RunFolder>),
    Fjall(Arc<Database>),
}

impl Archives {
    pub fn open(
        kind: Kind,
        folder: &Path,
        filter_bytes: u64,
        counters: &Arc<Counters>,
        closing: &Arc<Closing>,
    ) -> io::Result<Self> {
        Ok(match kind {
            Kind::Runs => Self::Runs(RunFolder::open(
                folder,
                filter_bytes,
                counters.clone(),
                closing.clone(),
            )?),
            Kind::Fjall => Self::Fjall(Database::open(folder, closing.clone())?),
        })
    }

    pub fn empty(&self, group: GroupId) -> Archive {
        match self {
            Self::Runs(folder) => Archive::Runs(RunArchive::empty(folder, group)),
            Self::Fjall(database) => Archive::Fjall(LsmArchive::empty(database)),
        }
    }

    pub fn find(&self, group: GroupId, manifest: &[u8]) -> io::Result<Archive> {
        Ok(match self {
            _ if manifest.is_empty() => self.empty(group),
            Self::Runs(folder) => Archive::Runs(RunArchive::open(folder, group, manifest)?),
            Self::Fjall(database) => Archive::Fjall(LsmArchive::open(database, manifest)?),
        })
    }

    pub fn receive(&self, group: GroupId, stream: &mut impl Read) -> io::Result<Archive> {
        Ok(match self {
            Self::Runs(folder) => Archive::Runs(RunArchive::receive(folder, group, stream)?),
            Self::Fjall(database) => Archive::Fjall(LsmArchive::receive(database, stream)?),
        })
    }

    /// Deletes what was there at the start and has not been asked for by [`Archives::find`]: the
    /// remains of checkpoints, merges and copies that a crash cut short.
    pub fn sweep(&self, background: &Background) {
        match self {
            Self::Runs(folder) => background.dispose(folder.take_unclaimed()),
            Self::Fjall(database) => background.dispose(database.take_unclaimed()),
        }
    }
}

#[derive(Clone)]
pub enum Archive {
    Runs(RunArchive),
    Fjall(LsmArchive),
}

macro_rules! either {
    ($self:ident, $archive:ident => $call:expr) => {
        match $self {
            Archive::Runs($archive) => $call,
            Archive::Fjall($archive) => $call,
        }
    };
}

impl Archive {
    /// What [`Archives::find`] needs to open this again.
    pub fn manifest(&self) -> Vec<u8> {
        match self.state() {
            Some(_) => either!(self, archive => archive.manifest()),
            None => Vec::new(),
        }
    }

    /// The engine's state at this checkpoint. An archive without one is empty.
    pub fn state(&self) -> Option<Arc<[u8]>> {
        either!(self, archive => archive.state.clone())
    }

    /// Data that is not kept is deleted when the last archive that uses it is dropped.
    pub fn set_kept(&self, kept: bool) {
        either!(self, archive => archive.set_kept(kept))
    }

    pub fn restore(&self, wallets: &mut Wallets) -> io::Result<()> {
        either!(self, archive => archive.restore(wallets))
    }

    pub fn sum_above(&self, slot: Slot, after: Position, marks: &mut Bookmarks) -> io::Result<i64> {
        match self {
            Self::Runs(archive) => archive.sum_above(slot, after, marks, Patience::Wait),
            Self::Fjall(archive) => archive.sum_above(slot, after),
        }
    }

    pub fn statement(&self, slot: Slot, firsts: &mut Firsts<i64>) -> io::Result<()> {
        either!(self, archive => archive.statement(slot, firsts))
    }

    /// Only runs can tell what is in memory, and only they have bookmarks.
    #[inline]
    pub fn as_runs(&self) -> Option<&RunArchive> {
        match self {
            Self::Runs(archive) => Some(archive),
            Self::Fjall(_) => None,
        }
    }

    #[inline]
    pub fn decision(
        &self,
        identity: Identity,
        marks: &mut Bookmarks,
    ) -> io::Result<Option<Decision>> {
        match self {
            Self::Runs(archive) => archive.decision(identity, marks, Patience::Wait),
            Self::Fjall(archive) => archive.decision(identity),
        }
    }

    pub fn journal(&self, firsts: &mut Firsts<Commit>) -> io::Result<()> {
        either!(self, archive => archive.journal(firsts))
    }

    /// An error is the stream's. Damage found on this side stops the process.
    pub fn send(&self, stream: &mut impl Write) -> io::Result<()> {
        either!(self, archive => archive.send(stream))
    }
}
