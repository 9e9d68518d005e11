//! Slowly reads the log's files, as the next start would. Damage that a start finds costs every replica
//! of the node. Found here it costs at most those whose entries it touched, since the upkeep gives the file up.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use memmap2::MmapMut;

use super::LogFiles;
use super::files::LogFile;
use super::record::frame_at;
use crate::background::Closing;
use crate::book::SCRUB_BYTES_PER_SECOND;
use crate::cache::{Bypass, PAGE_BYTES};
use crate::failure::{Outcome, damaged, is_damage};

impl LogFiles {
    pub fn scrub(&self, closing: &Closing) -> io::Result<()> {
        let numbers = Vec::from_iter(self.index.lock().files.keys().copied());
        for number in numbers {
            // One at a time, since a file cannot be given up while it is held.
            let index = self.index.lock();
            let held =
                index.files.get(&number).map(Arc::clone).zip(index.ends.get(&number).copied());
            drop(index);
            let Some((file, end)) = held else { continue };
            match self.check_frames(&file, end as usize, closing) {
                Err(error) if is_damage(&error) => {
                    tracing::error!(%error, "found damage in the log, whose file will be given up");
                    self.condemn(number);
                }
                checked => checked?,
            }
        }
        Ok(())
    }

    fn check_frames(&self, file: &LogFile, end: usize, closing: &Closing) -> io::Result<()> {
        // Past the cache, which may still have what the disk has lost.
        let disk = Bypass::open(&*self.host, &file.path, false).in_file(&file.path)?;
        let mut buffer = MmapMut::map_anon(end + PAGE_BYTES)?;
        for start in (0..end).step_by(self.host.piece_bytes()) {
            let bytes = self.host.piece_bytes().min(end - start);
            disk.read(&mut buffer[start..], start as u64, bytes).in_file(&file.path)?;
            closing.pause(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_SECOND))?;
        }
        let mut offset = 0;
        while offset < end {
            let frame = frame_at(file.name(), &buffer[..end], offset);
            offset += frame
                .ok_or_else(|| damaged("a frame fails its checksum"))
                .in_file(&file.path)?
                .len();
        }
        Ok(())
    }
}
