//! Keeps the node's [`Mark`] in a file of shared memory, which is on no disk and ends with the boot.
//! Without it the node works as ever, and each start is taken for one from an old disk.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicUsize};
use std::time::{Duration, SystemTime};

use meridian_engine::LOST_TIME_MAX;
use meridian_store::{Mark, Moment, Store};
use meridian_time::{ERROR_BOUND_MAX, Interval};
use meridian_timekeeper::{Clock, Reading};
use parking_lot::Mutex;
use ring::rand::SystemRandom;
use rustix::fs::OFlags;

/// How long a start that has a mark waits for its clock, before it goes on with the mark unjudged.
const CLOCK_WAIT: Duration = Duration::from_secs(1);
/// Keeps an idle node's moment new, since drift wears out an old one.
const REFRESH: Duration = Duration::from_secs(1);
/// A file that changed so long after its record was made has been put back by someone else.
const WRITE_DELAY_MAX: Duration = Duration::from_millis(100);
/// A record is padded to this, so that a shorter one leaves nothing of the last.
const BODY_BYTES: usize = 124;
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3_600);
/// A reading whose offset is this near to the mark's cannot end the era, however wide the two are.
const OFFSET_SLACK: u64 = (LOST_TIME_MAX.as_nanos() - 4 * ERROR_BOUND_MAX.as_nanos()) as u64;
const BROKEN_TIME: &str =
    "the counter has not run on with the time, as when a machine is restored from a snapshot";

pub struct MarkFile {
    /// Locked for as long as the process lives, so that a mark serves one process at a time.
    file: Option<File>,
    mark: Mutex<Mark>,
    /// The mark's era and the [`offset`] of its moment, so that an ordinary turn takes no lock.
    era: AtomicU32,
    offset: AtomicI64,
    /// How many lanes no longer wait for backers.
    lanes_backed: AtomicUsize,
    store: Store,
    clock: Clock,
}

impl MarkFile {
    /// Takes over the last process's mark, and keeps its era unless `store` may have lost something.
    pub fn take(path: &Path, is_ignored: bool, store: &Store, clock: &Clock) -> Arc<Self> {
        remove_abandoned(path.parent().expect("it is a file"));
        let complain = |error: &io::Error| {
            tracing::warn!(path = %path.display(), %error, "cannot keep a mark, so a restart must hear every peer");
        };
        let file = open(path).inspect_err(complain).ok();
        let found = file.as_ref().filter(|_| !is_ignored).and_then(read);
        let found = found.ok_or("it has no mark from this boot to go by");
        let mark = found.and_then(|mark| check(mark, store, clock)).unwrap_or_else(|why| {
            tracing::info!(why, "the disk may be an old one, so the replicas recover");
            Mark::new(new_era(), store.log_position())
        });
        let taken = Arc::new(Self {
            file,
            mark: mark.into(),
            era: mark.era.into(),
            offset: 0.into(),
            lanes_backed: 0.into(),
            store: store.clone(),
            clock: clock.clone(),
        });
        taken.refresh();
        taken
    }

    pub fn is_kept(&self) -> bool {
        self.file.is_some()
    }

    pub fn era(&self) -> u32 {
        self.era.load(SeqCst)
    }

    pub fn absence(&self) -> Option<Interval> {
        self.mark.lock().absence
    }

    /// Each of the `lanes` calls it once, when it no longer waits for backers.
    pub fn end_absence(&self, lanes: usize) {
        if self.lanes_backed.fetch_add(1, SeqCst) + 1 == lanes {
            self.mark.lock().absence = None;
        }
    }

    /// The era, once the mark has been judged by this reading.
    #[inline]
    pub fn era_at(&self, reading: &Reading) -> u32 {
        let has_moved =
            |now: &Moment| offset(*now).abs_diff(self.offset.load(SeqCst)) > OFFSET_SLACK;
        if let Some(now) = moment(reading).filter(has_moved) {
            self.write(&mut self.mark.lock(), Some(now));
        }
        self.era()
    }

    /// Must come between a sync and any lane's hearing of it.
    pub fn advance(&self) {
        let mut mark = self.mark.lock();
        if mark.log != self.store.log_position() {
            self.write(&mut mark, moment(&self.clock.read()));
        }
    }

    pub async fn keep_fresh(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH).await;
            self.refresh();
        }
    }

    fn refresh(&self) {
        let mut mark = self.mark.lock();
        self.write(&mut mark, moment(&self.clock.read()));
    }

    fn write(&self, mark: &mut Mark, now: Option<Moment>) {
        mark.log = self.store.log_position();
        if now.is_some_and(|now| mark.observe(now, new_era)) {
            tracing::warn!(
                why = BROKEN_TIME,
                "the disk may be an old one, so the replicas recover"
            );
        }
        // The era first: a lane that finds the offset in order must not go on in the old one.
        self.era.store(mark.era, SeqCst);
        self.offset.store(mark.moment.map_or(i64::MIN, offset), SeqCst);
        if let Some(file) = &self.file {
            // `open` has given it its page, so this cannot run out of room.
            file.write_all_at(&record(mark), 0)
                .expect("P1: a mark that fell behind would be a false proof");
        }
    }
}

fn new_era() -> u32 {
    // Not from a generator in our memory, which a snapshot would make repeat itself.
    let bytes = ring::rand::generate(&SystemRandom::new()).expect("the kernel has randomness");
    u32::from_le_bytes(bytes.expose()).max(1)
}

#[inline]
fn moment(reading: &Reading) -> Option<Moment> {
    reading.interval.ok().map(|time| Moment { counter: reading.counter, time })
}

/// How far the time is ahead of the counter.
#[inline]
fn offset(it: Moment) -> i64 {
    it.time.earliest.as_nanos().saturating_sub(it.counter.as_nanos())
}

/// Without a time the mark keeps its old moment, and the first reading that has one judges it.
fn check(mark: Mark, store: &Store, clock: &Clock) -> Result<Mark, &'static str> {
    if !store.log_had_reached(mark.log) {
        return Err("its log ends before the mark");
    }
    let mut mark = mark.taken_over(clock.read().counter).ok_or("the mark has expired")?;
    match clock.wait_until_serving(CLOCK_WAIT).ok().and_then(|_| moment(&clock.read())) {
        Some(now) if mark.observe(now, new_era) => return Err(BROKEN_TIME),
        Some(_) => tracing::info!(
            "the disk is proved to have lost nothing since the last process, so the replicas that \
             had caught up then need only a majority to rejoin"
        ),
        None => {
            tracing::info!("the node cannot tell the time, and will judge its mark when it can")
        }
    }
    Ok(mark)
}

/// Anyone can write to the folder, so a file counts only if it is ours alone.
fn open(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600);
    let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
    let it = file.metadata()?;
    if it.uid() != rustix::process::geteuid().as_raw() || it.mode() & 0o022 != 0 || it.nlink() != 1
    {
        return Err(io::Error::other("another user could have written it"));
    }
    file.try_lock().map_err(|_| io::Error::other("another process runs as this node"))?;
    if it.len() == 0 {
        file.write_all_at(&[0], 0)?;
    }
    Ok(file)
}

fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

fn record(mark: &Mark) -> Vec<u8> {
    let made_at = since_1970(SystemTime::now()).as_nanos() as u64;
    let mut body = [0; BODY_BYTES];
    borsh::to_writer(&mut body[..], &(made_at, mark)).expect("it fits");
    [&crc32fast::hash(&body).to_le_bytes(), &body[..]].concat()
}

fn read(file: &File) -> Option<Mark> {
    let mut bytes = [0; 4 + BODY_BYTES];
    let length = file.read_at(&mut bytes, 0).ok()?;
    let (checksum, body) = bytes[..length].split_first_chunk()?;
    let (made_at, mark): (u64, Mark) = borsh::BorshDeserialize::deserialize(&mut &body[..]).ok()?;
    // Unlike the time of modification, this one cannot be set by whoever copies the file.
    let changed = file.metadata().ok()?;
    let changed_at = Duration::new(changed.ctime() as u64, changed.ctime_nsec() as u32);
    let is_sound = crc32fast::hash(body).to_le_bytes() == *checksum;
    (is_sound && changed_at.abs_diff(Duration::from_nanos(made_at)) <= WRITE_DELAY_MAX)
        .then_some(mark)
}

/// Those of clusters that have been thrown away.
fn remove_abandoned(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if name.starts_with("meridian-") && name.ends_with(".mark") && age() > Some(ABANDONED_AFTER)
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_not_believed_if_it_is_in_use_damaged_or_put_back() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("mark");
        let (file, mark) = (open(&path).unwrap(), Mark::new(7, Default::default()));
        assert!(open(&path).is_err());
        assert_eq!(read(&file), None);
        // A stall between making a record and writing it costs the proof, so it may take some tries.
        let is_believed =
            |_| file.write_all_at(&record(&mark), 0).is_ok() && read(&file) == Some(mark);
        assert!((0..100).any(is_believed));

        let (copy, mut damaged) = (record(&mark), record(&mark));
        damaged[12] ^= 1;
        file.write_all_at(&damaged, 0).unwrap();
        assert_eq!(read(&file), None);
        std::thread::sleep(WRITE_DELAY_MAX * 2);
        fs::write(&path, copy).unwrap();
        assert_eq!(read(&file), None);
    }
}
