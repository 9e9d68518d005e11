//! A power cut in the middle of every kind of write: each sector that it touched holds the old
//! bytes or the new. The log must come back as it was before the write or after it, and go on.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::channel;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use meridian_engine::{Entry, LogBatch, LogWrite, ReplicaState};
use meridian_model::GroupId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{LogFiles, LogSize, Writer};
use crate::background::Closing;
use crate::cache::Patience::Wait;
use crate::folder::LOG;
use crate::system::linux;

const SECTOR_BYTES: usize = 512;
const FILE_BYTES_MIN: u64 = 64 << 10;
const GROUPS: GroupId = 4;

#[derive(Clone, Debug, Default, PartialEq)]
struct Replica {
    state: ReplicaState,
    manifest: Vec<u8>,
    entries: Vec<Entry>,
}

type Replicas = BTreeMap<GroupId, Replica>;

struct Life {
    log: Arc<LogFiles>,
    writer: Writer,
    replicas: Replicas,
}

fn size(wanted_bytes: u64) -> LogSize {
    LogSize { wanted_bytes, file_bytes_min: FILE_BYTES_MIN }
}

impl Life {
    fn start(folder: &Path) -> Self {
        let (log, writer, found) =
            LogFiles::recover(&linux(), folder, size(3 * FILE_BYTES_MIN), &Arc::default()).unwrap();
        let read = |(group, found): (GroupId, super::Recovered)| {
            let entries = found.entries.iter().map(|it| log.entry(group, it.index, Wait).unwrap());
            let entries = entries.collect();
            (group, Replica { state: found.state, manifest: found.manifest, entries })
        };
        Self { replicas: found.into_iter().map(read).collect(), log, writer }
    }

    /// Writes one frame. Group 0 mostly rests, so that what it holds has to be carried.
    fn write(&mut self, random: &mut SmallRng) {
        if self.log.excess_files() > 0 && random.random() {
            let oldest = self.log.index.lock().files.values().next().cloned().unwrap();
            if self.log.index.lock().oldest == oldest.number {
                return self
                    .writer
                    .carry(self.log.next_carry(&oldest, &no_damage).unwrap())
                    .unwrap();
            }
            drop(oldest);
            let (log, closing) = (&self.log, Closing::default());
            let emptied = log.empty_oldest(&self.writer, &closing, &no_damage).unwrap();
            log.files.recycle(emptied, log.file_bytes, &closing).unwrap();
        }
        let lowest = u32::from(random.random_ratio(9, 10));
        let group = random.random_range(lowest..GROUPS);
        let replica = self.replicas.get_mut(&group).unwrap();
        if random.random_ratio(1, 8) {
            replica.manifest = vec![random.random(); 900];
            return self.writer.queue_manifest(group, replica.manifest.clone())().unwrap();
        }
        replica.state.term += 1;
        let end = replica.entries.last().map_or(1, |last| last.index + 1);
        let replaced = random.random_range(0..=replica.entries.len().min(1));
        let entry = |index| {
            let data = vec![random.random_range(1..=255); random.random_range(0..6_000)].into();
            Entry { index, term: replica.state.term, data, ..Entry::default() }
        };
        let new: Vec<_> = (end - replaced as u64..).take(3).map(entry).collect();
        replica.entries.truncate(replica.entries.len() - replaced);
        replica.entries.extend(new.clone());
        replica.entries.drain(..replica.entries.len().saturating_sub(6));
        let first = replica.entries[0].index;
        let writes = [
            LogWrite::Append(new),
            LogWrite::State(replica.state.clone()),
            LogWrite::Compact(first),
        ];
        let batch = LogBatch { number: 0, writes: writes.map(|it| (group, it)).into(), sync: true };
        let (written, wait) = channel();
        self.writer.persist(batch, Duration::ZERO, Arc::new(move |_| written.send(()).unwrap()));
        wait.recv().unwrap();
    }
}

/// By inode, since files are renamed. Each is held open, so that its inode is not used again.
fn contents(folder: &Path) -> BTreeMap<u64, (PathBuf, Vec<u8>, fs::File)> {
    let paths = fs::read_dir(folder.join(LOG)).unwrap().map(|file| file.unwrap().path());
    let read = |path: PathBuf| {
        let (bytes, file) = (fs::read(&path).unwrap(), fs::File::open(&path).unwrap());
        (file.metadata().unwrap().ino(), (path, bytes, file))
    };
    paths.map(read).collect()
}

fn tear(old: &[u8], new: &[u8], random: &mut SmallRng) -> Vec<u8> {
    let (mut torn, lost) = (new.to_vec(), [0.02, 0.5, 1.0][random.random_range(0..3)]);
    for (sector, bytes) in torn.chunks_mut(SECTOR_BYTES).enumerate() {
        if random.random_bool(lost) {
            let old = old.iter().skip(sector * SECTOR_BYTES).chain(std::iter::repeat(&0));
            bytes.iter_mut().zip(old).for_each(|(byte, old)| *byte = *old);
        }
    }
    if random.random_ratio(1, 3) {
        torn.truncate(random.random_range(old.len()..=new.len()));
    }
    torn
}

fn formatted() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join(LOG)).unwrap();
    let writes = (0..GROUPS).map(|group| (group, LogWrite::State(ReplicaState::default())));
    let founding = LogBatch { number: 0, writes: writes.collect(), sync: true };
    LogFiles::format(&linux(), folder.path(), founding.writes).unwrap();
    folder
}

fn batch(write: LogWrite) -> LogBatch {
    LogBatch { number: 0, writes: vec![(0, write)], sync: true }
}

#[test]
fn a_torn_write_is_found_whole_or_not_at_all() {
    let (folder, mut random) = (formatted(), SmallRng::seed_from_u64(1));
    let folder = folder.path();
    let (mut life, mut undone, mut kept) = (Life::start(folder), 0, 0);
    for _ in 0..150 {
        (0..random.random_range(0..30)).for_each(|_| life.write(&mut random));
        if !life.log.files.has_spare() && random.random() {
            life.log.files.make_spare(FILE_BYTES_MIN, &Closing::default()).unwrap();
        }
        let (before, old_files) = (life.replicas.clone(), contents(folder));
        life.write(&mut random);
        life.writer.close();
        for (inode, (path, new, _)) in contents(folder) {
            let old = old_files.get(&inode).map_or(&[][..], |old| &old.1);
            if *old != new {
                fs::write(path, tear(old, &new, &mut random)).unwrap();
            } else if path.to_string_lossy().contains("/newest-") {
                // A file is noted only after its first frame is synced.
                fs::rename(path, &old_files[&inode].0).unwrap();
            }
        }
        let after = std::mem::replace(&mut life, Life::start(folder)).replicas;
        assert!(life.replicas == before || life.replicas == after);
        undone += u32::from(life.replicas != after);
        kept += u32::from(life.replicas != before);
    }
    assert!(undone > 20 && kept > 5, "{undone} writes were undone and {kept} kept");
    assert!(life.log.index.lock().oldest > 150, "old files were not given up");
}

#[test]
fn a_flip_in_any_byte_of_the_last_frame_is_recorded_as_a_possible_loss() {
    let vote = LogWrite::State(ReplicaState { term: 1, vote: 1, ..ReplicaState::default() });
    for place in (0..24).map(Some).chain([None]) {
        let folder = formatted();
        let life = Life::start(folder.path());
        life.writer.persist(batch(vote.clone()), Duration::ZERO, Arc::new(drop));
        life.writer.close();
        let (file, offset) = life.log.index.lock().newest;
        let path = life.log.index.lock().files[&file].path.clone();
        let mut bytes = fs::read(&path).unwrap();
        place.into_iter().for_each(|it| bytes[offset as usize + it] ^= 0x10);
        fs::write(path, bytes).unwrap();
        (0..2).for_each(|_| Life::start(folder.path()).writer.close());
        let record = || crate::RestoreRecord::open(linux(), folder.path()).unwrap();
        assert_eq!(record().may_lack_writes(), place.is_some());
        record().clear().unwrap();
        Life::start(folder.path()).writer.close();
        assert!(!record().may_lack_writes(), "the bad frame counts only once");
    }
}

fn no_damage(_: GroupId, error: std::io::Error) {
    panic!("{error}");
}

/// The lost frame holds only a vote, so no hole among the entries gives it away.
#[test]
fn an_older_file_that_lost_its_last_frame_is_not_taken_for_a_torn_one() {
    let folder = formatted();
    let life = Life::start(folder.path());
    let vote = LogWrite::State(ReplicaState { term: 1, vote: 1, ..ReplicaState::default() });
    life.writer.persist(batch(vote), Duration::ZERO, Arc::new(drop));
    life.writer.close();
    let (file, offset) = life.log.index.lock().newest;
    Life::start(folder.path()).writer.close();
    life.log.index.lock().files[&file].file.truncate(offset.into()).unwrap();
    assert!(
        LogFiles::recover(&linux(), folder.path(), size(FILE_BYTES_MIN), &Arc::default()).is_err()
    );
}

#[test]
fn an_entry_that_is_replaced_while_it_waits_to_be_carried_stays_replaced() {
    let folder = formatted();
    let append = |term| batch(LogWrite::Append(vec![Entry { index: 1, term, ..Entry::default() }]));
    let Life { log, writer, .. } = Life::start(folder.path());
    // The writer is held after this write, so that the next two jobs reach it together.
    let meeting = Arc::new(Barrier::new(2));
    let held = meeting.clone();
    writer.persist(
        append(1),
        Duration::ZERO,
        Arc::new(move |_| (0..2).for_each(|_| _ = held.wait())),
    );
    meeting.wait();
    let (file, _) = log.index.lock().locate(0, 1).unwrap();
    let carry = log.next_carry(&file, &no_damage).unwrap();
    writer.persist(append(2), Duration::ZERO, Arc::new(drop));
    std::thread::scope(|scope| {
        scope.spawn(|| writer.carry(carry).unwrap());
        std::thread::sleep(Duration::from_millis(100));
        meeting.wait();
    });
    writer.close();
    assert_eq!(log.entry(0, 1, Wait).unwrap().term, 2);
}

#[test]
fn a_start_that_is_cut_short_leaves_the_file_that_the_mark_names() {
    let folder = formatted();
    let start = || LogFiles::recover(&linux(), folder.path(), size(1), &Arc::default()).unwrap();
    let (log, writer, _) = start();
    let keep_up = |log: &LogFiles, writer: &Writer| {
        while log.keep_up(writer, &Closing::default(), &no_damage).unwrap().is_zero() {}
    };
    let marked = log.synced();
    log.keep_from(marked);
    // No lane hears of these writes, so the mark stays behind.
    for _ in 0..3 {
        writer.queue_manifest(0, vec![1; FILE_BYTES_MIN as usize])().unwrap();
    }
    writer.queue_manifest(0, vec![1])().unwrap();
    keep_up(&log, &writer);
    drop(writer);
    drop(start());
    let (log, writer, _) = start();
    assert!(log.had_reached(marked));

    log.keep_from(log.synced());
    keep_up(&log, &writer);
    assert!(log.excess_files() <= 1, "the files go once the mark has left them");
}
