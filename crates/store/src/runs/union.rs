//! One filter for all of a book's runs, so that a new transfer costs one read and not one for each.
//!
//! It is made from the runs when their own filters have cost enough reads (`book/filters.rs`), which
//! happens only at a leader whose sieves are narrow. It is no part of the book: it is not synced,
//! copied or scrubbed, a start deletes it, and if a line of it is damaged the runs are asked instead.

use std::io;
use std::sync::Arc;

use super::RunArchive;
use super::file::RunFile;
use super::filter::{self, Filter, Origin};

pub struct Union {
    /// It has the identities of so many decisions of the book: those in its oldest runs. It leaves out
    /// those that are only in the archive.
    pub(super) decisions: u64,
    /// How many stubs it has left out so. It is of no use once one of them has its identities back.
    pub(super) bare_stubs: usize,
    pub(super) filter: Filter,
    pub(super) file: RunFile,
}

impl RunArchive {
    /// Makes the union of these runs. `also` is given all its hashes, so that one pass can make a screen too.
    pub fn make_union(&self, mut also: impl FnMut(&mut [u64])) -> io::Result<Arc<Union>> {
        let (mut file, decisions) = (self.folder.create_union(self.group)?, self.decisions());
        let (mut inputs, mut identities) = (Vec::new(), 0);
        for run in self.runs.iter().filter(|run| run.has_identities()) {
            identities += run.summary.decisions;
            inputs.push((run.hashes()?, run.source()));
        }
        // A filter with no line could not be asked.
        let (padding, identities) = (u64::from(identities == 0), identities.max(1));
        let origin = Origin { history: self.history(), seed: self.hasher.seed() };
        let offset = filter::write(&mut file, identities, origin.bound_salt(), |window| {
            let mut inputs = inputs.iter_mut();
            inputs.try_fold(padding, |sum, (hashes, source)| {
                Ok(sum + window.add_from(hashes, *source, &mut also)?)
            })
        })?;
        let (file, bare_stubs) = (file.finish_unsynced()?, self.bare_stubs().count());
        let filter = Filter::locate(&file, offset, identities, origin)?;
        Ok(Arc::new(Union { decisions, bare_stubs, filter, file }))
    }

    /// Only once their union is in use, so that no new transfer meanwhile needs more reads than before.
    pub fn evict_sieves(&self) {
        self.folder.sieves.evict(self.runs.iter().map(|run| &*run.share));
    }

    /// How many of the runs' filters a new identity needs on average, if there is no screen and no union.
    pub fn reads_per_check(&self) -> f64 {
        self.runs.iter().map(|run| run.share.sieve().shape.error(run.summary.decisions)).sum()
    }
}
