//! How the messages of a copy are spelled. What they say is in `runs/staging.rs`.
//!
//! A message of any length is a series of short frames, each with a length and a checksum of everything
//! so far, and ends with an empty frame. No byte reaches a decoder unchecked, and a message cut short
//! never looks whole.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use meridian_model::GroupId;
use parking_lot::Mutex;

use crate::failure::ensure;
use crate::host::Host;

const FRAME_BYTES_MAX: usize = 256 << 10;
const HEADER_BYTES: usize = 8;

pub fn no_replica(group: GroupId) -> io::Error {
    io::Error::new(
        io::ErrorKind::NotFound,
        format!("the node has no replica of group {group} that is sound"),
    )
}

/// Shares a rate between threads.
pub struct Throttle {
    pub bytes_per_second: u64,
    host: Arc<dyn Host>,
    next: Mutex<Duration>,
}

impl Throttle {
    pub fn new(host: &Arc<dyn Host>, bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second: bytes_per_second.max(1),
            host: host.clone(),
            next: Mutex::default(),
        }
    }

    fn wait_for(&self, bytes: usize) {
        let now = self.host.now();
        let mut next = self.next.lock();
        let turn = now.max(*next);
        *next = turn + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        drop(next);
        if self.host.has_threads() {
            std::thread::sleep(turn - now);
        }
    }
}

pub struct FrameWriter<'a, W> {
    stream: W,
    throttle: &'a Throttle,
    frame: Vec<u8>,
    checksum: crc32fast::Hasher,
}

impl<'a, W: Write> FrameWriter<'a, W> {
    pub fn new(stream: W, throttle: &'a Throttle) -> Self {
        Self { stream, throttle, frame: vec![0; HEADER_BYTES], checksum: Default::default() }
    }

    fn send_frame(&mut self) -> io::Result<()> {
        let (header, payload) = self.frame.split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        self.checksum.update(&header[..4]);
        self.checksum.update(payload);
        header[4..].copy_from_slice(&self.checksum.clone().finalize().to_le_bytes());
        self.throttle.wait_for(self.frame.len());
        self.stream.write_all(&self.frame)?;
        self.frame.truncate(HEADER_BYTES);
        Ok(())
    }

    fn send_rest(&mut self) -> io::Result<()> {
        if self.frame.len() > HEADER_BYTES { self.send_frame() } else { Ok(()) }
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.send_rest()?;
        self.send_frame()?;
        self.stream.flush()
    }
}

impl<W: Write> Write for FrameWriter<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let full = HEADER_BYTES + self.throttle.host.piece_bytes().min(FRAME_BYTES_MAX);
        if self.frame.len() == full {
            self.send_frame()?;
        }
        let count = bytes.len().min(full - self.frame.len());
        self.frame.extend_from_slice(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.send_rest()?;
        self.stream.flush()
    }
}

pub struct FrameReader<R> {
    stream: R,
    frame: Vec<u8>,
    consumed: usize,
    checksum: crc32fast::Hasher,
}

impl<R: Read> FrameReader<R> {
    pub fn new(stream: R) -> Self {
        Self { stream, frame: Vec::new(), consumed: 0, checksum: Default::default() }
    }

    fn receive_frame(&mut self) -> io::Result<()> {
        let (mut length, mut checksum) = ([0; 4], [0; 4]);
        self.stream.read_exact(&mut length)?;
        self.stream.read_exact(&mut checksum)?;
        let bytes = u32::from_le_bytes(length) as usize;
        ensure(bytes <= FRAME_BYTES_MAX, "a frame of the copy is too long")?;
        self.frame.resize(bytes, 0);
        self.consumed = bytes;
        self.stream.read_exact(&mut self.frame)?;
        self.checksum.update(&length);
        self.checksum.update(&self.frame);
        let holds = self.checksum.clone().finalize() == u32::from_le_bytes(checksum);
        ensure(holds, "the copy fails its checksum")?;
        self.consumed = 0;
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        ensure(self.read(&mut [0])? == 0, "the copy goes on past its end")
    }
}

impl<R: Read> Read for FrameReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.consumed == self.frame.len() && !buffer.is_empty() {
            self.receive_frame()?;
        }
        let count = (&self.frame[self.consumed..]).read(buffer)?;
        self.consumed += count;
        Ok(count)
    }
}
