//! The source's side of one round of a copy: see `staging.rs` for the whole.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::COPY_BYTES_PER_SECOND;
use meridian_engine::Unreadable;

use super::RunArchive;
use super::file::Prefix;
use super::run::Run;
use crate::book::Shelf;
use crate::copy::{FrameReader, FrameWriter, Throttle, no_replica};
use crate::failure::ensure;

/// A round keeps runs that the book has replaced only while it could send them in this many seconds.
/// That bounds the disk that a copy takes at its source, and still lets a short round finish.
const REPLACED_SECONDS_MAX: u64 = 2;

/// A checkpoint that has been described to a peer.
pub struct Offer {
    shelf: Arc<Shelf>,
    archive: RunArchive,
    throttle: Arc<Throttle>,
}

impl Offer {
    /// Describes the book's newest checkpoint.
    pub(crate) fn make(
        shelf: Arc<Shelf>,
        stream: impl Write,
        throttle: Arc<Throttle>,
    ) -> io::Result<Self> {
        let archive = shelf.edition().archive;
        let mut frames = FrameWriter::new(stream, &throttle);
        (shelf.group, true).serialize(&mut frames)?;
        frames.write_all(&archive.describe())?;
        frames.finish()?;
        Ok(Self { shelf, archive, throttle })
    }

    /// Hears what the peer has of it, and sends the rest.
    pub fn send(self, mut stream: impl Read + Write) -> io::Result<()> {
        let Self { shelf, archive, throttle } = self;
        let (mut frames, mut wanted) = (FrameReader::new(&mut stream), VecDeque::new());
        for run in archive.stored() {
            if let Some(prefix) = Option::<Prefix>::deserialize_reader(&mut frames)? {
                ensure(prefix.bytes <= run.summary.bytes, "the peer claims more than a run has")?;
                wanted.push_back((run.clone(), prefix));
            }
        }
        frames.finish()?;
        drop(archive);

        let services = &shelf.services;
        let replaced_max =
            throttle.bytes_per_second.min(COPY_BYTES_PER_SECOND) * REPLACED_SECONDS_MAX;
        let mut frames = FrameWriter::new(stream, &throttle);
        while let Some((run, prefix)) = wanted.front() {
            let send_piece = |piece: &[u8]| {
                if shelf.damage().is_some() {
                    return Err(no_replica(shelf.group));
                }
                let unsent = wanted.iter().map(|(run, _)| run);
                if shelf.edition().archive.bytes_not_held(unsent) > replaced_max {
                    return Err(io::Error::other(
                        "a merge has replaced the runs that were being sent",
                    ));
                }
                services.counters.copy_bytes_sent.add(piece.len() as u64);
                frames.write_all(piece)
            };
            let read = match run.read_after(*prefix, send_piece) {
                // Either disk may have spoilt the part that was sent before. Ours can be checked here, but
                // the peer would not wait that long, and only the run's last bytes make it check its own.
                Err(_) if prefix.bytes > 0 => {
                    let sent = frames.flush();
                    let checked = run.read_whole(|_| services.closing.check());
                    checked.map(|checked| checked.and(sent).and(Err(bad_prefix())))
                }
                read => read,
            };
            shelf.check(read).map_err(|Unreadable| no_replica(shelf.group))??;
            wanted.pop_front();
        }
        shelf.is_copied.store(true, Relaxed);
        frames.finish()
    }
}

fn bad_prefix() -> io::Error {
    io::Error::other("the peer's part of a run is not as ours")
}

impl RunArchive {
    fn bytes_not_held<'a>(&self, runs: impl Iterator<Item = &'a Arc<Run>>) -> u64 {
        let held = BTreeSet::from_iter(self.stored().map(|run| run.file.number));
        let gone = runs.filter(|run| !held.contains(&run.file.number));
        gone.map(|run| run.summary.bytes).sum()
    }
}
