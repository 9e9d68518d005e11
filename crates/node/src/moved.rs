//! Holds back a release while another machine may have a mark for this node's data.
//!
//! A released start is known to a bare majority. If the folder has moved, the machine that it came from
//! could prove its own copy, and form another majority with the voter that the release excused. So the folder
//! names the machine that has its mark, and elsewhere a release waits for that to expire. See `models/moved.pml`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use meridian_store::Mark;
use meridian_time::{Span, Timestamp};

pub const FILE: &str = "mark-machine";
const SEVERAL: &str = "several\n";
/// A wrong counter can date a mark ahead by as long as a clock serves unchecked. The rest is for drift.
const WAIT_SECONDS: u32 = (Mark::LIFE.as_nanos() / 1_000_000_000) as u32 + 60;
/// How much of the masters' time is made up for after a silence, or after a step forward.
const ARREARS_MAX: Span = Span::from_secs(5);

pub struct Moved {
    path: PathBuf,
    /// None if this process has not got this machine's mark.
    here: Option<String>,
    seconds_left: AtomicU32,
}

/// It must outlast a reboot, which ends a mark and so calls for no wait.
pub fn this_machine() -> String {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    format!("{} {}\n", read("/proc/sys/kernel/hostname").trim(), read("/etc/machine-id").trim())
}

impl Moved {
    /// Must come before any replica starts. `here` names the machine whose mark this process has taken over.
    pub fn open(folder: &Path, here: Option<String>) -> io::Result<Arc<Self>> {
        let it = Self { path: folder.join(FILE), here, seconds_left: 0.into() };
        match fs::read(&it.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => it.name_here()?,
            Ok(named) if it.here.as_ref().is_some_and(|here| here.as_bytes() == named) => {}
            // If it moves back before the wait is over, our own mark is the one to wait for.
            _ => {
                it.write(SEVERAL)?;
                it.seconds_left.store(WAIT_SECONDS, SeqCst);
            }
        }
        Ok(it.into())
    }

    /// Until a release is safe.
    pub fn seconds_left(&self) -> u32 {
        self.seconds_left.load(SeqCst)
    }

    /// A second must pass both on the counter and in what the masters have `told`, since either can leap.
    pub async fn wait_out(self: Arc<Self>, told: impl Fn() -> Option<Timestamp>) {
        let mut counted = Timestamp::MAX;
        while self.seconds_left() > 0 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            if !told().is_some_and(|told| take_a_second(&mut counted, told)) {
                continue;
            }
            let it = self.clone();
            // The disk may hang.
            tokio::task::spawn_blocking(move || it.count_a_second());
        }
    }

    fn count_a_second(&self) {
        if self.seconds_left.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)) == Ok(1) {
            // A failure only makes the next start wait again.
            let _ = self.name_here();
        }
    }

    fn name_here(&self) -> io::Result<()> {
        match &self.here {
            Some(here) => self.write(here),
            None => fs::remove_file(&self.path).or(Ok(())),
        }
    }

    /// A torn write names no machine, and so costs only a wait.
    fn write(&self, text: &str) -> io::Result<()> {
        let mut file = File::create(&self.path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        File::open(self.path.parent().expect("it is in the folder"))?.sync_all()
    }
}

/// Whether the masters have told a second more than has been `counted`.
fn take_a_second(counted: &mut Timestamp, told: Timestamp) -> bool {
    let from = (*counted).clamp(told - ARREARS_MAX, told);
    let next = from + Span::from_secs(1);
    *counted = if next <= told { next } else { from };
    next <= told
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many seconds of the wait go by in 100 of the counter. `told` has the masters' milliseconds at each.
    fn seconds_counted(told: fn(i64) -> i64) -> usize {
        let mut counted = Timestamp::MAX;
        let times = (1..=100).map(|it| Timestamp::ZERO + Span::from_millis(1_000_000 + told(it)));
        times.filter(|&it| take_a_second(&mut counted, it)).count()
    }

    #[test]
    fn neither_a_fast_counter_nor_a_step_cuts_the_wait_short() {
        assert_eq!(seconds_counted(|it| it * 1_000), 99);
        assert_eq!(seconds_counted(|it| it / 4 * 4_000), 97, "polls are rare");
        assert_eq!(seconds_counted(|it| it * 100), 9, "the counter runs fast");
        assert_eq!(seconds_counted(|it| it * 100 + it / 60 * 600_000), 14, "and a step");
        assert_eq!(seconds_counted(|it| it * 1_000 - it / 60 * 600_000), 98, "a step back");
    }

    #[test]
    fn a_release_waits_until_the_folder_has_stayed_on_one_machine_for_longer_than_a_mark_lasts() {
        let folder = tempfile::tempdir().unwrap();
        let start = |here: Option<&str>| Moved::open(folder.path(), here.map(Into::into)).unwrap();
        for here in [None, None, Some("a"), Some("a")] {
            assert_eq!(start(here).seconds_left(), 0);
        }
        for (stopover, here) in [(Some("b"), Some("a")), (None, Some("b")), (Some("a"), None)] {
            assert!(start(stopover).seconds_left() > 0);
            let moved = start(here);
            // A mark's last moment can be ahead with its counter, by as long as a clock serves unchecked.
            let life = Mark::LIFE + meridian_timekeeper::Drift::UNDER_SERVERS.holdover();
            (0..life.to_duration().as_secs()).for_each(|_| moved.count_a_second());
            assert!(moved.seconds_left() > 0);
            (0..60).for_each(|_| moved.count_a_second());
            assert_eq!((moved.seconds_left(), start(here).seconds_left()), (0, 0));
        }
    }
}
