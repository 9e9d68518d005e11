//! Where a copy of a book gathers until it is installed.
//!
//! A copy goes in *rounds*, each on a connection of its own. The source describes its newest
//! checkpoint, the receiver says how much it has of each run, and the source sends the rest, oldest
//! first. Runs never change, so what has arrived stays good until the source merges it away, and a
//! round needs only what is new since the last. `journal/resumable-copies.md` says why they shrink.
//!
//! Staged runs are ordinary files of the folder that no manifest names yet. A list beside them keeps
//! the next start from sweeping them up. The list is only a hint: a run counts once all its bytes
//! have been seen to match the checksum that the source took when it wrote them.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::CopyProgress;
use meridian_model::{GroupId, NodeId};
use parking_lot::Mutex;

use super::file::{FileWriter, Prefix, RunFile, RunFolder};
use super::parts::{PART_LEVEL, assemble};
use super::run::{Run, Summary};
use super::sums::Sums;
use super::{Manifest, RunArchive};
use crate::copy::{FrameReader, FrameWriter, Throttle};
use crate::failure::{damaged, ensure};
use crate::host::Access;
use crate::memory::IdentityHasher;

/// Tells a run from any other, whichever node it is on: its book's hasher and its summary, encoded.
type RunId = Vec<u8>;

fn id_of(hasher: IdentityHasher, summary: &Summary) -> RunId {
    borsh::to_vec(&(hasher, summary)).expect("a vector takes any write")
}

#[derive(BorshSerialize, BorshDeserialize)]
struct List {
    from: NodeId,
    total_bytes: u64,
    /// Each run's file number and full length.
    runs: Vec<(RunId, u64, u64)>,
}

impl List {
    fn encode(&self) -> io::Result<Vec<u8>> {
        let body = borsh::to_vec(self)?;
        Ok([&body[..], &crc32fast::hash(&body).to_le_bytes()].concat())
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        (crc32fast::hash(body).to_le_bytes() == *checksum).then(|| borsh::from_slice(body).ok())?
    }
}

enum Arrival {
    /// Left by an earlier process, and not read since.
    Found(RunFile),
    /// With the checksums of the file so far.
    Begun(RunFile, Sums),
    Whole(Arc<Run>),
}

struct Staged {
    id: RunId,
    full_bytes: u64,
    arrival: Arrival,
}

impl Arrival {
    fn file(&self) -> &RunFile {
        match self {
            Self::Found(file) | Self::Begun(file, _) => file,
            Self::Whole(run) => &run.file,
        }
    }
}

pub struct Staging {
    folder: Arc<RunFolder>,
    group: GroupId,
    /// Held for a whole round, so never by a lane.
    runs: Mutex<Vec<Staged>>,
    progress: Mutex<Option<CopyProgress>>,
    used_at: Mutex<Duration>,
    /// A checkpoint would not open, perhaps because of a run that was taken from our own book.
    doubts_own: AtomicBool,
}

impl Staging {
    pub fn new(folder: &Arc<RunFolder>, group: GroupId) -> Self {
        let (runs, progress, used_at) =
            (Mutex::default(), Mutex::default(), folder.host.now().into());
        Self { folder: folder.clone(), group, runs, progress, used_at, doubts_own: false.into() }
    }

    /// Takes up the runs on the group's list that no book has claimed. If there are none, or the list
    /// cannot be read, the copy starts again.
    pub fn find(folder: &Arc<RunFolder>, group: GroupId) -> Option<Self> {
        let staging = Self::new(folder, group);
        let list = folder.host.read(&folder.list_path(group)).ok().and_then(|it| List::decode(&it));
        if let Some(List { from, total_bytes, runs }) = list {
            let adopt = |(id, number, full_bytes)| {
                let mut file = folder.adopt(group, number).filter(|it| it.bytes <= full_bytes)?;
                if file.bytes < full_bytes {
                    file.bytes -= file.bytes % folder.host.piece_bytes() as u64;
                }
                Some(Staged { id, full_bytes, arrival: Arrival::Found(file) })
            };
            let runs: Vec<_> = runs.into_iter().filter_map(adopt).collect();
            let bytes = runs.iter().map(|run| run.arrival.file().bytes).sum();
            *staging.progress.lock() =
                (!runs.is_empty()).then_some(CopyProgress { from, bytes, total_bytes });
            *staging.runs.lock() = runs;
        }
        if staging.progress().is_none() {
            staging.remove_list();
            return None;
        }
        Some(staging)
    }

    pub fn progress(&self) -> Option<CopyProgress> {
        *self.progress.lock()
    }

    pub fn unused_for(&self) -> Duration {
        self.folder.host.now().saturating_sub(*self.used_at.lock())
    }

    /// The runs go with their last reader, unless a book has taken them.
    pub fn remove_list(&self) {
        // A list that stays names nothing that the next start could adopt.
        let _ = self.folder.host.remove_file(&self.folder.list_path(self.group));
    }

    /// For runs that passed their checksums and are of no use all the same.
    pub fn start_again(&self) {
        self.doubts_own.store(true, Relaxed);
        self.runs.lock().clear();
        *self.progress.lock() = None;
    }

    /// One round. `own` is the group's book here, which may have some of the runs from an earlier copy.
    pub fn receive<S: Read + Write>(
        &self,
        from: NodeId,
        own: Option<RunArchive>,
        connect: impl FnOnce() -> io::Result<S>,
    ) -> io::Result<RunArchive> {
        let mut staged = self.runs.lock();
        // Before calling, since no source would wait for this.
        *staged = staged.drain(..).filter_map(|run| self.read_if_found(run)).collect();
        let received = connect().and_then(|mut it| self.round(&mut staged, from, own, &mut it));
        *self.used_at.lock() = self.folder.host.now();
        received
    }

    fn read_if_found(&self, run: Staged) -> Option<Staged> {
        let Arrival::Found(file) = run.arrival else { return Some(run) };
        let mut sums = Sums::new(IdentityHasher::deserialize(&mut &run.id[..]).ok()?.seed());
        let take = |piece: &[u8]| self.folder.closing.check().map(|()| sums.update(piece));
        file.read_after(Prefix::default(), take).ok()?.ok()?;
        Some(Staged { arrival: Arrival::Begun(file, sums), ..run })
    }

    fn round(
        &self,
        staged: &mut Vec<Staged>,
        from: NodeId,
        own: Option<RunArchive>,
        stream: &mut (impl Read + Write),
    ) -> io::Result<RunArchive> {
        let Manifest { hasher, state, runs } = self.read_manifest(stream)?;
        let mut plan: Vec<_> =
            runs.into_iter().map(|(_, it)| (id_of(hasher, &it), it, None)).collect();
        staged.retain(|run| plan.iter().any(|(id, ..)| *id == run.id));
        if let Some(own) = own.filter(|_| !self.doubts_own.load(Relaxed)) {
            for run in own.stored() {
                let id = id_of(own.hasher, &run.summary);
                plan.iter_mut().filter(|it| it.0 == id).for_each(|it| it.2 = Some(run.clone()));
            }
        }

        let unthrottled = Throttle::new(&self.folder.host, u64::MAX);
        let mut frames = FrameWriter::new(&mut *stream, &unthrottled);
        let mut progress = CopyProgress { from, bytes: 0, total_bytes: 0 };
        let mut parts = vec![];
        for (id, summary, whole) in &mut plan {
            let (mut prefix, is_part) = (Prefix::default(), summary.level == PART_LEVEL);
            // A run is tied to the very files that were its parts when it came, which may have been our own book's.
            let has_other_parts = |run: &Run| {
                !is_part && !run.parts().map(|it| Some(it.file.number)).eq(parts.iter().copied())
            };
            staged.retain(|it| {
                it.id != *id || !matches!(&it.arrival, Arrival::Whole(run) if has_other_parts(run))
            });
            whole.take_if(|run| has_other_parts(run));
            match staged.iter().find(|run| run.id == *id).map(|run| &run.arrival) {
                Some(Arrival::Whole(run)) => *whole = Some(run.clone()),
                Some(Arrival::Begun(file, sums)) => {
                    prefix = Prefix { bytes: file.bytes, checksum: sums.crc() };
                }
                Some(Arrival::Found(_)) | None => {}
            }
            match is_part {
                true => parts.push(whole.as_ref().map(|it| it.file.number)),
                false => parts.clear(),
            }
            whole.is_none().then_some(prefix).serialize(&mut frames)?;
            let bytes = if whole.is_some() { summary.bytes } else { prefix.bytes };
            progress.bytes = progress.bytes.saturating_add(bytes);
            progress.total_bytes = progress.total_bytes.saturating_add(summary.bytes);
        }
        frames.finish()?;
        *self.progress.lock() = Some(progress);

        let mut frames = FrameReader::new(stream);
        let fetch = |(id, summary, whole): (_, _, Option<_>), parts| {
            whole.map_or_else(
                || self.receive_run(staged, id, (summary, parts), hasher, &mut frames),
                Ok,
            )
        };
        let runs = assemble(plan, |it| it.1.level == PART_LEVEL, fetch)?;
        frames.finish()?;
        Ok(RunArchive { hasher, state, runs, ..RunArchive::empty(&self.folder, self.group) })
    }

    fn read_manifest(&self, stream: &mut impl Read) -> io::Result<Manifest> {
        let mut frames = FrameReader::new(stream);
        let (group, found) = <(GroupId, bool)>::deserialize_reader(&mut frames)?;
        ensure(group == self.group, "the peer sent another group")?;
        if !found {
            return Err(crate::copy::no_replica(group));
        }
        let manifest = Manifest::deserialize_reader(&mut frames)?;
        frames.finish().map(|()| manifest)
    }

    /// What a broken stream has brought is kept. A run that is wrong, or cannot be written, is not.
    fn receive_run(
        &self,
        staged: &mut Vec<Staged>,
        id: RunId,
        (summary, parts): (Summary, Vec<Arc<Run>>),
        hasher: IdentityHasher,
        stream: &mut impl Read,
    ) -> io::Result<Arc<Run>> {
        let (full_bytes, begun) = (summary.bytes, staged.extract_if(.., |it| it.id == id).next());
        let mut file = match begun.map(|run| run.arrival) {
            Some(Arrival::Begun(file, sums)) => self.folder.reopen(file, sums)?,
            _ => self.folder.create(self.group, hasher.seed())?,
        };
        self.write_list(staged, (id.clone(), file.number(), full_bytes))?;
        if let Err(broken) = self.fill(&mut file, full_bytes, stream)? {
            let (file, sums) = file.suspend();
            staged.push(Staged { id, full_bytes, arrival: Arrival::Begun(file, sums) });
            return Err(broken);
        }
        let (file, sums) = file.finish()?;
        if (sums.crc(), sums.seeded()) != (summary.checksum, summary.seeded_checksum) {
            self.folder.counters.copy_runs_refused.add(1);
            return Err(damaged("a run of the copy fails its checksum"));
        }
        let run = Arc::new(Run::new(file, summary, parts, hasher.seed(), &self.folder)?);
        staged.push(Staged { id, full_bytes, arrival: Arrival::Whole(run.clone()) });
        Ok(run)
    }

    /// This is asked for each piece, since other copies take from the same disk.
    fn rest_fits(&self) -> bool {
        let progress = self.progress().expect("a round is under way");
        progress.disk_lacking(self.folder.free_bytes()) == 0
    }

    /// The outer error is this disk's. After the inner, what has come is kept.
    fn fill(
        &self,
        file: &mut FileWriter,
        full_bytes: u64,
        stream: &mut impl Read,
    ) -> io::Result<io::Result<()>> {
        let mut buffer = vec![0; self.folder.host.piece_bytes()];
        while file.offset() < full_bytes {
            if !self.rest_fits() {
                let no_room = "the disk has no room for the rest of the copy";
                return Ok(Err(io::Error::other(no_room)));
            }
            let bytes = (full_bytes - file.offset()).min(buffer.len() as u64);
            if let Err(broken) = stream.read_exact(&mut buffer[..bytes as usize]) {
                return Ok(Err(broken));
            }
            file.append(&buffer[..bytes as usize])?;
            self.folder.counters.copy_bytes_received.add(bytes);
            self.progress
                .lock()
                .iter_mut()
                .for_each(|it| it.bytes = it.bytes.saturating_add(bytes));
        }
        Ok(Ok(()))
    }

    fn write_list(&self, staged: &[Staged], next: (RunId, u64, u64)) -> io::Result<()> {
        let CopyProgress { from, total_bytes, .. } = self.progress().expect("a round is under way");
        let runs = staged.iter().map(|it| (it.id.clone(), it.arrival.file().number, it.full_bytes));
        let list = List { from, total_bytes, runs: runs.chain([next]).collect() };
        let path = self.folder.list_path(self.group);
        let draft = path.with_extension("draft");
        let file = self.folder.host.open(&draft, Access::Replace)?;
        file.write(&list.encode()?, 0)?;
        file.sync_data()?;
        self.folder.host.rename(&draft, &path)
    }
}
