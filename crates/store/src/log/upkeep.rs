//! Keeping the log at its size. The oldest file goes once whatever is still held in it has been
//! carried to the end of the log. A busy group has dropped such entries by itself long before, so
//! that is little: the entries, states and manifests of groups that rest.
//!
//! A file in which damage was met goes in the same way, with all before it, whatever the log's size.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use meridian_model::GroupId;

use super::files::{FileNumber, LogFile};
use super::index::{Index, Place};
use super::record::{self, Frame};
use super::{LogFiles, Writer};
use crate::background::Closing;
use crate::cache::Patience;
use crate::failure::{Outcome, is_damage};

const PERIOD: Duration = Duration::from_millis(100);
/// The most that carrying adds to one write, besides a single larger entry or manifest.
const CARRY_BYTES: usize = 128 << 10;
/// A write that makes its file longer has a slower sync, however small it is.
const GROWING_WRITES_MAX: u32 = 1_024;
/// A reader is done with a file within a read's time.
const READER_PAUSE: Duration = Duration::from_millis(1);

/// The page cache keeps so many files' worth of the log's end.
const CACHED_FILES: FileNumber = 2;
/// No page of the cache, however large, lies across a multiple of this.
const FORGETTING_STEP: u32 = 2 << 20;

/// Is told of each entry that is found damaged.
pub type Blame<'a> = &'a dyn Fn(GroupId, io::Error);

/// One step in emptying the oldest file.
pub struct Carry {
    from: FileNumber,
    /// With their bytes, if those could be read.
    entries: Vec<(GroupId, u64, Place, Option<Vec<u8>>)>,
}

impl Carry {
    /// Adds to the frame what is still held, and gives the file up if there is no such thing.
    pub fn spell(self, index: &mut Index, frame: &mut Frame) {
        for (group, at, place, spelled) in &self.entries {
            if index.groups[group].entries.get(*at) == Some(*place) {
                match spelled {
                    Some(spelled) => frame.carry(spelled),
                    None => frame.carry_lost(*group, *at),
                }
            }
        }
        if !self.entries.is_empty() {
            return;
        }
        for (&group, held) in &mut index.groups {
            if frame.len() >= CARRY_BYTES {
                return;
            }
            let left = held.entries.in_oldest(self.from).next();
            assert_eq!(left, None, "group {group} has an entry in a file that is given up");
            if let Some((_, state)) = held.state.as_ref().filter(|it| it.0 <= self.from) {
                frame.state(group, state);
            }
            if let Some((_, manifest)) = held.manifest.as_ref().filter(|it| it.0 <= self.from) {
                frame.manifest(group, manifest);
            }
        }
        frame.oldest(self.from + 1);
    }
}

impl LogFiles {
    /// One step in keeping a spare file ready and giving up old ones. Returns how long to rest.
    pub fn keep_up(
        &self,
        writer: &Writer,
        closing: &Closing,
        blame: Blame,
    ) -> io::Result<Duration> {
        self.forget_old_pages();
        let (excess, wants_spare) = (self.excess_files(), !self.files.has_spare());
        let (first, newest) = self.numbers_in_use();
        if self.is_condemned(newest) {
            writer.nudge()?;
        } else if first < newest && self.is_marked(first) {
            return Ok(PERIOD);
        } else if first < newest && self.is_condemned(first) {
            self.files.discard(self.empty_oldest(writer, closing, blame)?, closing)?;
        } else if excess > u64::from(!wants_spare) {
            // While there is a spare, one file too many waits to become the next.
            let oldest = self.empty_oldest(writer, closing, blame)?;
            self.files.recycle(oldest, self.file_bytes, closing)?;
        } else if wants_spare && self.is_spare_worthwhile() {
            self.files.make_spare(self.file_bytes, closing)?;
        } else {
            return Ok(PERIOD);
        }
        Ok(Duration::ZERO)
    }

    /// A node that writes little and seldom never needs a second file.
    fn is_spare_worthwhile(&self) -> bool {
        self.counters.log_bytes_written.get() > self.file_bytes / 16
            || self.growing_writes.load(Relaxed) > GROWING_WRITES_MAX
    }

    /// The oldest file, and that of the newest frame.
    fn numbers_in_use(&self) -> (FileNumber, FileNumber) {
        let index = self.index.lock();
        (*index.files.keys().next().expect("the log has a file"), index.newest.0)
    }

    /// A little at a time, so that the writer is given the same pages again.
    fn forget_old_pages(&self) {
        let (newest, offset) = self.index.lock().newest;
        let mut forgotten = self.forgotten.lock();
        let forgotten = forgotten.get_or_insert((newest, 0));
        let Some(file) = newest.checked_sub(CACHED_FILES) else { return };
        let goal = (file, offset - offset % FORGETTING_STEP);
        while *forgotten < goal {
            let (number, start) = *forgotten;
            *forgotten = goal.min((number + 1, 0));
            let end = if number == goal.0 { goal.1 } else { start };
            let file = self.index.lock().files.get(&number).cloned();
            file.inspect(|file| file.file.forget(start.into()..end.into()));
        }
    }

    /// Groups hold more while a replica is behind or they cannot save their books, and carrying that around
    /// would gain nothing. So the log may always be half as large again as what is held.
    pub(super) fn excess_files(&self) -> u64 {
        let index = self.index.lock();
        let allowed = self.usual_bytes.max(index.live_bytes() * 3 / 2).div_ceil(self.file_bytes);
        (index.files.len() as u64).saturating_sub(allowed.max(1))
    }

    pub(super) fn empty_oldest(
        &self,
        writer: &Writer,
        closing: &Closing,
        blame: Blame,
    ) -> io::Result<LogFile> {
        let oldest = self.index.lock().files.values().next().cloned();
        let mut oldest = oldest.expect("the log has a file");
        while self.index.lock().oldest <= oldest.number {
            closing.check()?;
            writer.carry(self.next_carry(&oldest, blame)?)?;
        }
        self.index.lock().files.remove(&oldest.number);
        loop {
            match Arc::try_unwrap(oldest) {
                Ok(unread) => return Ok(unread),
                Err(shared) => oldest = shared,
            }
            closing.pause(READER_PAUSE)?;
        }
    }

    pub(super) fn next_carry(&self, from: &LogFile, blame: Blame) -> io::Result<Carry> {
        let (mut index, mut bytes) = (self.index.lock(), 0);
        let held = index.groups.iter_mut().flat_map(|(&group, held)| {
            held.entries.in_oldest(from.number).map(move |(at, place)| (group, at, place))
        });
        let fits = |(.., place): &(_, _, Place)| {
            let before = bytes;
            bytes += place.bytes as usize;
            before < CARRY_BYTES
        };
        let places: Vec<_> = held.take_while(fits).collect();
        drop(index);
        let read = |(group, at, place)| {
            let spelled = from.read(place, Patience::ReadAhead).and_then(|spelled| {
                record::entry(group, at, &spelled).in_file(&from.path).map(|_| spelled)
            });
            match spelled {
                Err(error) if is_damage(&error) => {
                    blame(group, error);
                    Ok((group, at, place, None))
                }
                spelled => Ok((group, at, place, Some(spelled?))),
            }
        };
        let entries = places.into_iter().map(read).collect::<io::Result<_>>()?;
        Ok(Carry { from: from.number, entries })
    }
}
