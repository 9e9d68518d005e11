//! Saves the time that the lanes have proved past, so that the node does not answer from below it
//! after a restart. While this file fails or lags, the node serves only if two other machines save theirs.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use meridian_engine::{PROVED_SAVING, ProvedPast, SAVING_LATE};
use meridian_time::{Monotonic, Timestamp};
use parking_lot::Mutex;

use crate::lane::Lanes;
use crate::mark::MarkFile;
use crate::observe::DiskWatch;

/// What the file holds, for the lanes.
#[derive(Default)]
#[repr(align(128))]
pub struct SavedPast {
    nanos: AtomicI64,
    record: Mutex<ProvedPast>,
    saver: OnceLock<Thread>,
}

impl SavedPast {
    #[inline]
    pub fn time(&self) -> Timestamp {
        Timestamp::from_nanos(self.nanos.load(Relaxed))
    }

    /// Brings a lane's copy up to date, if the time has moved on.
    #[inline]
    pub fn refresh(&self, copy: &mut ProvedPast) {
        if copy.time != self.time()
            && let Some(record) = self.record.try_lock()
        {
            *copy = *record;
        }
    }

    /// After a start or a step forward, stamps wait for this proof to be saved.
    #[inline]
    pub fn hurry_if_behind(&self, proved: Timestamp) {
        if proved > self.time() + SAVING_LATE {
            self.saver.get().inspect(|saver| saver.unpark());
        }
    }
}

/// A record of format 24 ends after these.
const WORDS_BYTES: usize = 40;
const REST_BYTES: usize = 40;

/// One small record, written in place. Its checksum covers the cluster's id as well.
pub struct PastFile {
    path: PathBuf,
    cluster: String,
    /// Tells the kernel's boots apart. A counter means nothing in another.
    boot: i64,
}

impl PastFile {
    pub fn new(folder: &Path, cluster: &str) -> Self {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Self {
            path: folder.join("proved-past"),
            cluster: cluster.into(),
            boot: crc32fast::hash(&boot).into(),
        }
    }

    fn record(&self, proof: ProvedPast, boot: i64) -> Vec<u8> {
        let joined = i64::from(proof.epoch) << 32 | i64::from(proof.mark_id);
        let words = [
            proof.time.as_nanos(),
            proof.counter.as_nanos(),
            boot,
            joined,
            proof.whole_at.as_nanos(),
        ];
        let mut rest = [0; REST_BYTES];
        let fields = (proof.served_line, proof.exclusion, proof.least_time);
        borsh::to_writer(&mut rest[..], &fields).expect("it fits");
        self.seal(&[words.map(i64::to_le_bytes).as_flattened(), &rest].concat())
    }

    fn seal(&self, body: &[u8]) -> Vec<u8> {
        let checksum = crc32fast::hash(&[self.cluster.as_bytes(), body].concat());
        [body, &checksum.to_le_bytes()].concat()
    }

    /// Its time is zero if there is none.
    pub fn read(&self) -> ProvedPast {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let word = |at: usize| bytes.as_chunks().0.get(at).map_or(0, |&it| i64::from_le_bytes(it));
        let body = &bytes[..bytes.len().saturating_sub(size_of::<u32>())];
        let mut rest = body.get(WORDS_BYTES..).unwrap_or_default();
        let (served_line, exclusion, least_time) =
            borsh::BorshDeserialize::deserialize(&mut rest).unwrap_or_default();
        let proof = ProvedPast {
            time: Timestamp::from_nanos(word(0)),
            counter: Monotonic::from_nanos(word(1)),
            mark_id: word(3) as u32,
            epoch: (word(3) >> 32) as u32,
            whole_at: Timestamp::from_nanos(word(4)),
            served_line,
            exclusion,
            least_time,
        };
        if self.seal(body) == bytes {
            let counter = if word(2) == self.boot { proof.counter } else { Monotonic::MAX };
            return ProvedPast { counter, ..proof };
        }
        if !bytes.is_empty() {
            tracing::warn!(path = %self.path.display(), "ignoring a damaged file");
        }
        ProvedPast::default()
    }

    fn open(&self) -> io::Result<File> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        // A shorter record stays whole until the first write.
        let length = self.record(ProvedPast::default(), self.boot).len() as u64;
        file.set_len(length.min(file.metadata()?.len()))?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        Ok(file)
    }

    fn write(&self, file: &mut Option<File>, proof: ProvedPast) -> io::Result<()> {
        meridian_store::sickness::before_sync();
        let open = file.take().map_or_else(|| self.open(), Ok)?;
        open.write_all_at(&self.record(proof, self.boot), 0)?;
        file.insert(open).sync_data()
    }

    /// For a new folder whose books already reach this time.
    pub fn begin_at(&self, time: Timestamp) -> io::Result<()> {
        self.write(&mut None, ProvedPast { time, counter: Monotonic::MAX, ..ProvedPast::default() })
    }

    pub fn keep_saving(
        self,
        lanes: Arc<Lanes>,
        watch: Arc<DiskWatch>,
        mark: Arc<MarkFile>,
    ) -> io::Result<()> {
        let (mut file, mut saved, mut is_failing) = (None, self.read(), false);
        let save = move || {
            lanes.saved_past.saver.get_or_init(std::thread::current);
            loop {
                *lanes.saved_past.record.lock() = saved;
                lanes.saved_past.nanos.store(saved.time.as_nanos(), Relaxed);
                let wait = if is_failing { std::thread::sleep } else { std::thread::park_timeout };
                wait(PROVED_SAVING.to_duration());
                let proved = saved.followed_by(lanes.proved_past());
                if (ProvedPast { counter: saved.counter, ..proved }) == saved {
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
    let proof = ProvedPast {
        time: Timestamp::from_nanos(1 << 60),
        counter: Monotonic::from_nanos(7),
        mark_id: 9,
        epoch: 4,
        whole_at: Timestamp::from_nanos(8),
        served_line: Some((meridian_time::LineId(Timestamp::from_nanos(3)), 4)),
        exclusion: Some(meridian_engine::Exclusion {
            machine: 2,
            since: Some(Timestamp::from_nanos(5)),
        }),
        least_time: Timestamp::from_nanos(6),
    };
    assert_eq!(past.read(), ProvedPast::default());
    past.write(&mut None, proof).unwrap();
    assert_eq!(past.read(), proof);
    assert_eq!(PastFile::new(folder.path(), "theirs").read(), ProvedPast::default());
    fs::write(&past.path, past.record(proof, past.boot + 1)).unwrap();
    assert_eq!(past.read(), ProvedPast { counter: Monotonic::MAX, ..proof });
    let mut bytes = past.record(proof, past.boot);
    fs::write(&past.path, past.seal(&bytes[..WORDS_BYTES])).unwrap();
    let (served_line, exclusion, least_time) = Default::default();
    assert_eq!(
        past.read(),
        ProvedPast { served_line, exclusion, least_time, ..proof },
        "format 24"
    );
    bytes[7] ^= 0x20;
    fs::write(&past.path, bytes).unwrap();
    assert_eq!(past.read(), ProvedPast::default());
}
