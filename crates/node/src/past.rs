//! Saves the time that the lanes have proved past, and when their replicas were last whole. No answer waits for it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meridian_engine::{PROVED_SAVING, ProvedPast, UNPROVED_MAX};
use meridian_time::Timestamp;

use crate::lane::Lanes;
use crate::mark::MarkFile;
use crate::observe::DiskWatch;

const RECORD_BYTES: usize = 2 * size_of::<i64>() + size_of::<u32>();
/// Formats up to 27 had a longer record, which began with the time too, and had `whole_at` in this word.
const OLD_WHOLE_AT: usize = 4;

/// One small record, written in place. Its checksum covers the cluster's id as well.
pub struct PastFile {
    path: PathBuf,
    cluster: String,
}

impl PastFile {
    pub fn new(folder: &Path, cluster: &str) -> Self {
        Self { path: folder.join("proved-past"), cluster: cluster.into() }
    }

    fn seal(&self, body: &[u8]) -> Vec<u8> {
        let checksum = crc32fast::hash(&[self.cluster.as_bytes(), body].concat());
        [body, &checksum.to_le_bytes()].concat()
    }

    fn is_sealed(&self, record: &[u8]) -> bool {
        self.seal(&record[..record.len().saturating_sub(size_of::<u32>())]) == record
    }

    /// Its time is zero if there is none. From an earlier format it is above every timestamp that the node gave.
    pub fn read(&self) -> ProvedPast {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let word = |at: usize| bytes.as_chunks().0.get(at).map_or(0, |&it| i64::from_le_bytes(it));
        let [time, whole_at, old_whole_at] =
            [0, 1, OLD_WHOLE_AT].map(|at| Timestamp::from_nanos(word(at)));
        if bytes.get(..RECORD_BYTES).is_some_and(|it| self.is_sealed(it)) {
            return ProvedPast { time, whole_at };
        } else if self.is_sealed(&bytes) {
            let time = if time > Timestamp::ZERO { time + UNPROVED_MAX } else { time };
            return ProvedPast { time, whole_at: old_whole_at };
        } else if !bytes.is_empty() {
            tracing::warn!(path = %self.path.display(), "ignoring a damaged file");
        }
        ProvedPast::default()
    }

    fn open(&self) -> io::Result<File> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        Ok(file)
    }

    fn write(&self, file: &mut Option<File>, proof: ProvedPast) -> io::Result<()> {
        meridian_store::sickness::before_sync();
        let open = file.take().map_or_else(|| self.open(), Ok)?;
        open.write_all_at(&self.seal(&borsh::to_vec(&proof)?), 0)?;
        file.insert(open).sync_data()
    }

    /// For a new folder whose books already reach this time.
    pub fn begin_at(&self, time: Timestamp) -> io::Result<()> {
        self.write(&mut None, ProvedPast { time, ..ProvedPast::default() })
    }

    pub fn keep_saving(
        self,
        lanes: Arc<Lanes>,
        watch: Arc<DiskWatch>,
        mark: Arc<MarkFile>,
    ) -> io::Result<()> {
        let (mut file, mut saved, mut is_failing) = (None, self.read(), false);
        let save = move || {
            loop {
                std::thread::sleep(PROVED_SAVING.to_duration());
                let proved = saved.followed_by(lanes.proved_past());
                if proved == saved {
                    continue;
                }
                let written = watch.time(|| self.write(&mut file, proved));
                match &written {
                    Ok(()) => {
                        mark.keep_past(proved);
                        saved = proved;
                    }
                    Err(_) if is_failing => {}
                    Err(error) => {
                        tracing::warn!(path = %self.path.display(), %error, "cannot save")
                    }
                }
                is_failing = written.is_err();
            }
        };
        std::thread::Builder::new().name("past".into()).spawn(save).map(drop)
    }
}

#[test]
fn only_an_intact_record_of_this_cluster_is_believed() {
    let folder = tempfile::tempdir().unwrap();
    let past = PastFile::new(folder.path(), "ours");
    let [time, whole_at] = [1 << 60, 8].map(Timestamp::from_nanos);
    assert_eq!(past.read(), ProvedPast::default());
    past.write(&mut None, ProvedPast { time, whole_at }).unwrap();
    assert_eq!(past.read(), ProvedPast { time, whole_at });
    assert_eq!(PastFile::new(folder.path(), "theirs").read(), ProvedPast::default());
    let mut bytes = fs::read(&past.path).unwrap();
    bytes[7] ^= 0x20;
    fs::write(&past.path, bytes).unwrap();
    assert_eq!(past.read(), ProvedPast::default());
}

#[test]
fn a_record_of_an_earlier_format_is_a_floor_above_all_that_was_told() {
    let folder = tempfile::tempdir().unwrap();
    let past = PastFile::new(folder.path(), "ours");
    let [time, whole_at] = [1 << 60, 8].map(Timestamp::from_nanos);
    let floor = ProvedPast { time: time + UNPROVED_MAX, whole_at };
    let words = [1 << 60, 7, 3, 9, 8, 1, 2, 3, 4, 5].map(i64::to_le_bytes);
    for (format, length) in [(24, 5), (27, 10)] {
        fs::write(&past.path, past.seal(words[..length].as_flattened())).unwrap();
        assert_eq!(past.read(), floor, "format {format}");
        past.write(&mut None, floor).unwrap();
        assert_eq!(past.read(), floor, "written over format {format}");
    }
}
