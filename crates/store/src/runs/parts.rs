//! The leaves that no merge writes again.
//!
//! Most of history is in its final order from the start: decisions are by time, and so are a busy wallet's postings.
//! A large run therefore keeps those leaves in files of their own, its *parts*. A merge takes over the parts of its
//! inputs, and points to their leaves from its own file. It copies a leaf's rows only if another input has rows among them.
//!
//! A part is a file with a summary like any run, and comes before its run in the manifest. So copies, scrubs and
//! quarantine know nothing of parts. In the archive a run is one object: its own file, and then its parts.

use std::io;
use std::sync::Arc;

use super::file::{Prefix, RunFile};
use super::run::Run;
use crate::failure::{Outcome, damaged, ensure};

/// Below those of a base and a stub. No merge reaches it.
pub const PART_LEVEL: u8 = u8::MAX - 2;
/// An offset with this bit counts from the start of the run's first part, and runs on through the others.
pub const IN_PARTS: u64 = 1 << 63;
/// A merge that would have more copies them into one, which bounds a book's files and its manifest.
pub const PARTS_MAX: usize = 128;

pub enum Parts {
    /// Each with its offset.
    Files(Vec<(u64, Arc<Run>)>),
    /// They are in the run's object, from this offset on.
    Appended(u64),
}

pub static NO_PARTS: Parts = Parts::Files(Vec::new());

impl Parts {
    pub fn new(parts: Vec<Arc<Run>>) -> Self {
        let place = |end: &mut u64, part: Arc<Run>| {
            Some((std::mem::replace(end, *end + part.summary.bytes), part))
        };
        Self::Files(parts.into_iter().scan(0, place).collect())
    }

    /// The file that has this offset, and the offset in that.
    #[inline]
    pub fn locate<'a>(&'a self, own: &'a RunFile, offset: u64) -> io::Result<(&'a RunFile, u64)> {
        match (self, offset.checked_sub(IN_PARTS)) {
            (_, None) => Ok((own, offset)),
            (Self::Appended(start), Some(offset)) => Ok((own, start.saturating_add(offset))),
            (Self::Files(parts), Some(offset)) => {
                match parts[..parts.partition_point(|it| it.0 <= offset)].last() {
                    Some((start, part)) => Ok((&part.file, offset - start)),
                    None => {
                        Err(damaged("a block lies in a part that its run lacks")).in_file(&own.path)
                    }
                }
            }
        }
    }
}

impl Run {
    /// Those on this disk.
    pub fn parts(&self) -> impl Iterator<Item = &Arc<Run>> {
        let files = if let Parts::Files(files) = &self.parts { &files[..] } else { &[] };
        files.iter().map(|it| &it.1)
    }

    pub fn parts_bytes(&self) -> u64 {
        let Parts::Files(files) = &self.parts else { return 0 };
        files.last().map_or(0, |(start, part)| start + part.summary.bytes)
    }

    /// Reads its file and then its parts through `take`, from the end of the prefix on. The outer error is this
    /// disk's, or says that the prefix's checksum is wrong. The inner is `take`'s.
    pub fn read_with_parts(
        &self,
        Prefix { bytes: mut skipped, mut checksum }: Prefix,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<io::Result<()>> {
        let mut expected = crc32fast::Hasher::new();
        for Self { file, summary, .. } in [self].into_iter().chain(self.parts().map(|it| &**it)) {
            expected
                .combine(&crc32fast::Hasher::new_with_initial_len(summary.checksum, summary.bytes));
            if skipped <= summary.bytes {
                checksum = match file.read_after(Prefix { bytes: skipped, checksum }, &mut take)? {
                    Ok(checksum) => checksum,
                    Err(error) => return Ok(Err(error)),
                };
                ensure(checksum == expected.clone().finalize(), "the file fails its checksum")
                    .in_file(&file.path)?;
            }
            skipped = skipped.saturating_sub(summary.bytes);
        }
        Ok(Ok(()))
    }
}

/// Makes runs of a manifest's entries. `open` is given each with the parts that came before it.
pub fn assemble<T>(
    entries: impl IntoIterator<Item = T>,
    is_part: impl Fn(&T) -> bool,
    mut open: impl FnMut(T, Vec<Arc<Run>>) -> io::Result<Arc<Run>>,
) -> io::Result<Vec<Arc<Run>>> {
    let (mut runs, mut parts) = (vec![], vec![]);
    for entry in entries {
        match is_part(&entry) {
            true => parts.push(open(entry, vec![])?),
            false => runs.push(open(entry, std::mem::take(&mut parts))?),
        }
    }
    ensure(parts.is_empty(), "a part belongs to no run").map(|()| runs)
}
