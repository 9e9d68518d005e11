//! Reading the log at start. Every frame is checked, and the writer then begins a new file, so
//! nothing is ever written behind a frame that was torn.
//!
//! Each file says how long the one before it is, so an older file cannot lose its end unnoticed.
//! In the newest, a bad frame with a sound one behind it is damage. A bad *last* frame is taken for
//! a torn write. If it was damage, the disk is as it once was, and rule 4 makes that harmless.
//! So it is recorded, and no operator's word excuses the disk from that rule.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use memmap2::MmapMut;
use meridian_engine::{EntryInfo, ReplicaState};
use meridian_model::GroupId;

use super::files::{FileName, FileNumber, LogFile};
use super::index::Index;
use super::record::{ALIGNMENT, Record, frame_at, records, was_begun_at};
use super::writer::{Tail, Writer};
use super::{LogFiles, LogPosition, LogSize};
use crate::RestoreRecord;
use crate::cache::{Bypass, PAGE_BYTES, Patience};
use crate::failure::{Outcome, damaged, ensure, is_damage};
use crate::host::Host;
use crate::stats::Counters;

pub struct Recovered {
    pub state: ReplicaState,
    pub entries: Vec<EntryInfo>,
    /// Empty for a book that has no checkpoint.
    pub manifest: Vec<u8>,
    /// Why there are no `entries`, if one of them had been lost before this start.
    pub damage: Option<io::Error>,
}

impl LogFiles {
    /// Returns the log, a writer that carries on from its end, and every replica in it.
    /// It fails with damage only if the log cannot be read.
    pub fn recover(
        host: &Arc<dyn Host>,
        folder: &Path,
        size: LogSize,
        counters: &Arc<Counters>,
    ) -> io::Result<(Arc<Self>, Writer, BTreeMap<GroupId, Recovered>)> {
        let log = Arc::new(Self::new(host, folder, size, counters.clone()));
        let (newest, newest_bytes) = log.replay()?;
        let (mut replicas, mut orphans) = (BTreeMap::new(), Vec::new());
        for (&group, held) in &log.index.lock().groups {
            let manifest = held.manifest.as_ref().map_or(Vec::new(), |it| it.1.clone());
            let Some((_, state)) = held.state.clone() else {
                orphans.extend(held.manifest.is_some().then_some(group));
                continue;
            };
            let bytes = |index| held.entries.get(index).expect("the log is whole").bytes;
            let info = |index| EntryInfo { index, term: 0, bytes: bytes(index) };
            let entries = held.entries.indexes.clone().map(info).collect();
            replicas.insert(group, Recovered { state, entries, manifest, damage: None });
        }
        for (group, replica) in &mut replicas {
            match log.fill_terms(*group, &mut replica.entries) {
                Err(error) if is_damage(&error) => {
                    (replica.entries, replica.damage) = (Vec::new(), Some(error));
                }
                filled => filled?,
            }
        }
        let mut tail = Tail::begin(log.clone(), newest + 1, newest_bytes)?;
        // A crash came between the two steps of creating or removing these replicas.
        orphans.into_iter().for_each(|group| tail.frame.manifest(group, &[]));
        tail.write()?;
        Ok((log, Writer::start(tail)?, replicas))
    }

    /// Fills the index. Returns the newest file that has frames, and their length.
    fn replay(&self) -> io::Result<(FileNumber, u32)> {
        let names = self.files.names()?;
        let are_distinct = names.is_sorted_by(|a, b| a.number < b.number);
        ensure(are_distinct, "two files of the log have one number")?;
        // A power cut may have undone some deletions and not others. Reading a few files more than
        // are needed is harmless, but not across a gap.
        let unbroken = names.chunk_by(|a, b| a.number + 1 == b.number).last().unwrap_or_default();
        let newest = match self.replay_files(unbroken) {
            // The damage may be in a file that was given up, perhaps for that very damage.
            Err(error) if is_damage(&error) => {
                let oldest = self.oldest_needed(unbroken)?;
                let needed = &unbroken[unbroken.partition_point(|name| name.number < oldest)..];
                if needed.len() == unbroken.len() {
                    return Err(error);
                }
                tracing::warn!(%error, "leaving out the log's files that are no longer needed");
                self.replay_files(needed)?
            }
            newest => newest?,
        };
        let (newest, bytes) = newest.ok_or_else(|| damaged("the log is gone"))?;
        ensure(self.files.noted_newest()? <= Some(newest), "the newest file of the log is gone")?;
        let mut index = self.index.lock();
        index.check_whole()?;
        // What a killed process left in the page cache is about to be relied on.
        index.files[&newest].file.sync_data().writing(&index.files[&newest].path)?;
        let oldest = index.oldest;
        self.files.remove(names.iter().filter(|name| !(oldest..=newest).contains(&name.number)))?;
        index.files.retain(|number, _| *number >= oldest);
        Ok((newest, bytes))
    }

    /// The newest file that has frames tells, because each file's first frame repeats it.
    fn oldest_needed(&self, names: &[FileName]) -> io::Result<FileNumber> {
        for &name in names.iter().rev().take(2) {
            if self.replay_files(&[name])?.is_some() {
                break;
            }
        }
        Ok(self.index.lock().oldest)
    }

    /// Fills the index afresh. Returns the newest of the files that has frames, and their length.
    fn replay_files(&self, names: &[FileName]) -> io::Result<Option<(FileNumber, u32)>> {
        *self.index.lock() = Index::default();
        self.found.lock().clear();
        let files = names.iter().map(|name| self.files.open(*name));
        let files = files.collect::<io::Result<Vec<_>>>()?;
        let longest = files.iter().try_fold(0, |most, file| file.bytes().map(|it| it.max(most)))?;
        ensure(longest <= u32::MAX.into(), "a file of the log is too long")?;
        // A map is aligned for the device, and goes back to the kernel afterwards.
        let (mut buffer, mut newest) = (MmapMut::map_anon(longest as usize + PAGE_BYTES)?, None);
        let mut ends_badly = false;
        for file in files {
            let FileName { number, secret } = file.name();
            let is_last = Some(&file.name()) == names.last();
            let previous_bytes = newest.map(|(_, bytes)| bytes);
            let (bytes, is_bad) =
                self.replay_file(&file, &mut buffer, previous_bytes).in_file(&file.path)?;
            ends_badly = is_bad || ends_badly && bytes == 0;
            if bytes > 0 {
                newest = Some((number, bytes));
                self.found.lock().push(LogPosition { secret, bytes });
                self.index.lock().files.insert(number, Arc::new(file));
            } else {
                ensure(is_last, "the file has no sound frame").in_file(&file.path)?;
            }
        }
        if ends_badly {
            RestoreRecord::open(self.host.clone(), &self.folder)?
                .write_incomplete()
                .writing(&self.folder)?;
        }
        Ok(newest)
    }

    /// Returns the length of the file's frames, and whether a bad one follows.
    fn replay_file(
        &self,
        file: &LogFile,
        buffer: &mut [u8],
        previous_bytes: Option<u32>,
    ) -> io::Result<(u32, bool)> {
        let bytes = file.bytes()? as usize;
        Bypass::open(&*self.host, &file.path, false)?.read(buffer, 0, bytes)?;
        let contents = &buffer[..bytes];
        let (mut index, mut offset) = (self.index.lock(), 0);
        while let Some(frame) = frame_at(file.name(), contents, offset) {
            if let (0, Some(bytes)) = (offset, previous_bytes) {
                let follows = records(frame).next().transpose()? == Some(Record::Follows(bytes));
                ensure(follows, "the file before this one has lost its end")?;
            }
            index.apply(file.number, offset as u32, frame)?;
            offset += frame.len();
        }
        let mut beyond = (offset..contents.len()).step_by(ALIGNMENT);
        let is_end = beyond.all(|later| frame_at(file.name(), contents, later).is_none());
        ensure(is_end, "a frame fails its checksum")?;
        Ok((offset as u32, was_begun_at(file.name(), contents, offset)))
    }

    /// Terms never fall, so a stretch whose ends agree needs no more reading.
    fn fill_terms(&self, group: GroupId, entries: &mut [EntryInfo]) -> io::Result<()> {
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return Ok(()) };
        let term = self.entry(group, first.index, Patience::Wait)?.term;
        if term == self.entry(group, last.index, Patience::Wait)?.term {
            entries.iter_mut().for_each(|entry| entry.term = term);
            return Ok(());
        }
        let (older, newer) = entries.split_at_mut(entries.len() / 2);
        self.fill_terms(group, older)?;
        self.fill_terms(group, newer)
    }
}
