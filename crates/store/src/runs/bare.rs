//! Bringing back the identities of *bare* stubs, which lack them. Release 0.3.0 let them leave if ids
//! seemed to rise, and a new transfer whose id falls among theirs needs the object store.

use std::io;
use std::sync::Arc;

use super::run::Run;
use super::stub::Head;
use super::{RunArchive, write};
use crate::bucket::fetching;

/// In a stub's table and filter.
const BYTES_PER_IDENTITY: u64 = 13;

impl RunArchive {
    pub(super) fn bare_stubs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.iter().filter(|run| !run.has_identities())
    }

    /// About what their identities would take on this disk. None if there is no such stub.
    pub fn bare_bytes(&self) -> Option<u64> {
        self.bare_stubs().map(|run| run.summary.decisions * BYTES_PER_IDENTITY).reduce(|a, b| a + b)
    }

    /// Writes a durable stub with the identities of the first. It waits for the object store.
    pub fn complete_stub(&self) -> io::Result<Run> {
        let run = self.bare_stubs().next().expect("there is a bare stub");
        let old = run.stub.as_ref().expect("only a stub is bare");
        let file = self.folder.create(self.group, self.hasher.seed())?.optional();
        let new = fetching(|| write::stub(file, run, &Head { has_identities: true, ..old.head }))?;
        new.stub.iter().for_each(|it| it.custody.take_over_from(&old.custody));
        Ok(new)
    }

    pub fn substitute_completed(&mut self, stub: Run) {
        let bare = self.runs.iter_mut().find(|run| !run.has_identities());
        *bare.expect("one job at a time completes stubs") = Arc::new(stub);
    }
}

#[cfg(test)]
impl RunArchive {
    /// Makes the last stub as release 0.3.0 would have. `before` is the book that still had its run.
    pub fn make_bare(&mut self, before: &Self) {
        let number = self.first_local() - 1;
        let head = Head { has_identities: false, ..self.runs[number].stub.as_ref().unwrap().head };
        let mut summary = before.local_runs()[0].summary.clone();
        let mut file = self.folder.create(self.group, self.hasher.seed()).unwrap();
        file.append(&head.encode(summary.history).unwrap()).unwrap();
        let (file, sums) = file.finish().unwrap();
        (summary.level, summary.bytes, summary.checksum) =
            (super::stub::STUB_LEVEL, file.bytes, sums.crc());
        self.runs[number] =
            Run::new(file, summary, vec![], sums.seed, &self.folder).unwrap().into();
        self.stubs().for_each(|it| it.0.note_uploaded());
    }

    /// The first run's file, and its bytes as release 0.3.0 would have written them.
    pub fn first_run_unbound(&self) -> (std::path::PathBuf, Vec<u8>) {
        let Run { file, filter, .. } = &*self.runs[0];
        let mut bytes = std::fs::read(&file.path).unwrap();
        filter.unbind(&mut bytes);
        (file.path.clone(), bytes)
    }
}
