//! Using the page cache on purpose.
//!
//! Nearly all that a node writes is never read again, or only once and in bulk. Left to itself the
//! kernel gives all of it fresh pages, which in a virtual machine costs several times the write,
//! and reads ahead by megabytes, in front of the log's next sync and on the caller's thread. So
//! bulk goes past the cache a piece at a time, and other reads fetch only what they ask for.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytemuck::{Pod, Zeroable};
use rustix::fs::{Advice, fadvise};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

pub const PAGE_BYTES: usize = 4_096;
/// The most that one thread ever has in the device's queue ahead of the log.
pub const PIECE_BYTES: usize = 256 << 10;

/// What a read does about bytes that are not in the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    Wait,
    /// Waits, and fetches the piece that starts there, for the reads that will follow.
    ReadAhead,
    /// Fails with `WouldBlock`.
    CacheOnly,
}

pub fn read(file: &File, buffer: &mut [u8], offset: u64, patience: Patience) -> io::Result<()> {
    if patience != Patience::Wait {
        let wanted = buffer.len();
        match preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            Ok(bytes) if bytes == wanted => return Ok(()),
            // Some file systems cannot tell, such as those that are in memory anyway.
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => {}
            // A read that waits will meet any real error again.
            _ if patience == Patience::CacheOnly => return Err(io::ErrorKind::WouldBlock.into()),
            _ => advise(file, offset..offset + PIECE_BYTES as u64, Advice::WillNeed),
        }
    }
    file.read_exact_at(buffer, offset)
}

/// Advice changes no data, so whether it is taken does not matter.
fn advise(file: &File, bytes: Range<u64>, advice: Advice) {
    let _ = fadvise(file, bytes.start, NonZero::new(bytes.end - bytes.start), advice);
}

pub fn never_read_ahead(file: &File) {
    advise(file, 0..0, Advice::Random);
}

/// An empty range goes to the end of the file.
pub fn forget(file: &File, bytes: Range<u64>) {
    advise(file, bytes, Advice::DontNeed);
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4_096))]
struct Page([u8; PAGE_BYTES]);

/// A piece's worth of memory that a device can use directly.
pub struct Piece(Vec<Page>);

impl Piece {
    pub fn zeroed() -> Self {
        Self(vec![Page::zeroed(); PIECE_BYTES / PAGE_BYTES])
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.0)
    }
}

/// A way into a file that goes past the cache, if its file system has one. Offsets, lengths and
/// buffers must all be whole pages.
pub struct Bypass(File);

impl Bypass {
    pub fn open(path: &Path, write: bool) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(write);
        let direct = options.clone().custom_flags(libc::O_DIRECT).open(path);
        direct.or_else(|_| options.open(path)).map(Self)
    }

    pub fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    /// Reads at least `wanted` bytes, which need not be whole pages, a piece at a time.
    pub fn read(&self, buffer: &mut [u8], offset: u64, wanted: usize) -> io::Result<()> {
        let (mut done, end) = (0, wanted.next_multiple_of(PAGE_BYTES));
        while done < wanted {
            let piece = &mut buffer[done..end.min(done + PIECE_BYTES)];
            match self.0.read_at(piece, offset + done as u64) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(bytes) => done += bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
