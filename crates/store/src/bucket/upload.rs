//! Writing an object. A part counts only once it has been read back, and other nodes have found it.

use std::io;
use std::sync::Arc;

use super::{Bucket, CHUNK_BYTES, Locator, PART_CHUNKS};

const PART_BYTES: u64 = PART_CHUNKS * CHUNK_BYTES;

/// After a failure it goes on from [`Upload::resume`].
pub struct Upload {
    bucket: Arc<Bucket>,
    pub object: Locator,
    verified_bytes: u64,
    verified_crc: crc32fast::Hasher,
    part: Vec<u8>,
}

impl Upload {
    pub fn new(bucket: Arc<Bucket>, object: Locator) -> Self {
        Self {
            bucket,
            object,
            verified_bytes: 0,
            verified_crc: Default::default(),
            part: Vec::new(),
        }
    }

    /// How many bytes are in the store, and their CRC.
    pub fn resume(&mut self) -> (u64, u32) {
        self.part = Vec::new();
        (self.verified_bytes, self.verified_crc.clone().finalize())
    }

    /// What goes beyond the object's length is left out.
    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() && self.verified_bytes < self.object.bytes {
            let length = PART_BYTES.min(self.object.bytes - self.verified_bytes) as usize;
            let (taken, rest) = bytes.split_at(bytes.len().min(length - self.part.len()));
            self.part.reserve_exact(length - self.part.len());
            self.part.extend_from_slice(taken);
            if self.part.len() == length {
                self.send_part()?;
            }
            bytes = rest;
        }
        Ok(())
    }

    fn send_part(&mut self) -> io::Result<()> {
        let part = std::mem::take(&mut self.part);
        let stored = self.bucket.store(self.object, None, self.verified_bytes / PART_BYTES, &part);
        stored.inspect_err(|failure| self.bucket.report(failure))?;
        self.verified_crc.update(&part);
        self.verified_bytes += part.len() as u64;
        Ok(())
    }
}
