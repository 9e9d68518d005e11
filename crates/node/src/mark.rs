//! Keeps the node's [`Mark`] in a file of shared memory, which is on no disk and ends with the boot.
//! Without it the node works as ever, and each start is taken for one from an old disk.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meridian_store::{Mark, Moment, Store};
use meridian_timekeeper::Clock;
use parking_lot::Mutex;
use rustix::fs::OFlags;

/// How long a start that has a mark waits for its clock, without which the mark proves nothing.
const CLOCK_WAIT: Duration = Duration::from_secs(1);
/// Keeps an idle node's moment new, since drift wears out an old one.
const REFRESH: Duration = Duration::from_secs(1);
/// A file that changed so long after its record was made has been put back by someone else.
const WRITE_DELAY_MAX: Duration = Duration::from_millis(100);
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3_600);

pub struct MarkFile {
    /// Locked for as long as the process lives, so that a mark serves one process at a time.
    file: Option<File>,
    mark: Mutex<Mark>,
    store: Store,
    clock: Clock,
}

impl MarkFile {
    /// Takes over the last process's mark, and keeps its era if that proves `store` to have lost nothing.
    pub fn take(path: &Path, is_ignored: bool, store: &Store, clock: &Clock) -> Arc<Self> {
        remove_abandoned(path.parent().expect("it is a file"));
        let complain = |error: &io::Error| {
            tracing::warn!(path = %path.display(), %error, "cannot keep a mark, so a restart must hear every peer");
        };
        let file = open(path).inspect_err(complain).ok();
        let found = file.as_ref().filter(|_| !is_ignored).and_then(read);
        let found = found.ok_or("it has no mark from this boot to go by");
        let era = match found.and_then(|mark| check(mark, store, clock)) {
            Ok(era) => {
                tracing::info!("the disk is proved to have lost nothing");
                era
            }
            Err(why) => {
                tracing::info!(why, "the disk may be an old one, so the replicas recover");
                rand::random_range(1..=u32::MAX)
            }
        };
        let mark = Mark { era, log: store.log_position(), moment: None }.into();
        let taken = Arc::new(Self { file, mark, store: store.clone(), clock: clock.clone() });
        taken.write(&mut taken.mark.lock());
        taken
    }

    pub fn is_kept(&self) -> bool {
        self.file.is_some()
    }

    pub fn era(&self) -> u32 {
        self.mark.lock().era
    }

    /// Must come between a sync and any lane's hearing of it.
    pub fn advance(&self) {
        let mut mark = self.mark.lock();
        if mark.log != self.store.log_position() {
            self.write(&mut mark);
        }
    }

    pub async fn keep_fresh(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH).await;
            self.write(&mut self.mark.lock());
        }
    }

    fn write(&self, mark: &mut Mark) {
        mark.log = self.store.log_position();
        mark.moment = moment(&self.clock).or(mark.moment);
        if let Some(file) = &self.file {
            // `open` has given it its page, so this cannot run out of room.
            file.write_all_at(&record(mark), 0)
                .expect("P1: a mark that fell behind would be a false proof");
        }
    }
}

fn moment(clock: &Clock) -> Option<Moment> {
    let reading = clock.read();
    reading.interval.ok().map(|time| Moment { counter: reading.counter, time })
}

fn check(mark: Mark, store: &Store, clock: &Clock) -> Result<u32, &'static str> {
    if !store.log_had_reached(mark.log) {
        return Err("its log ends before the mark");
    }
    let now = clock.wait_until_serving(CLOCK_WAIT).ok().and_then(|_| moment(clock));
    match now.map(|now| mark.has_kept_time(now)) {
        Some(true) => Ok(mark.era),
        Some(false) => {
            Err("the mark has expired, or the machine has lost time as a restored snapshot does")
        }
        None => Err("the node cannot tell the time"),
    }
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
    let body = borsh::to_vec(&(made_at, mark)).expect("it encodes");
    [&crc32fast::hash(&body).to_le_bytes(), &body[..]].concat()
}

fn read(file: &File) -> Option<Mark> {
    let mut bytes = [0; 128];
    let length = file.read_at(&mut bytes, 0).ok()?;
    let (checksum, body) = bytes[..length].split_first_chunk()?;
    let mut rest = body;
    let (made_at, mark): (u64, Mark) = borsh::BorshDeserialize::deserialize(&mut rest).ok()?;
    // Unlike the time of modification, this one cannot be set by whoever copies the file.
    let changed = file.metadata().ok()?;
    let changed_at = Duration::new(changed.ctime() as u64, changed.ctime_nsec() as u32);
    let is_sound = crc32fast::hash(&body[..body.len() - rest.len()]).to_le_bytes() == *checksum;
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
        let (file, mark) =
            (open(&path).unwrap(), Mark { era: 7, log: Default::default(), moment: None });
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
