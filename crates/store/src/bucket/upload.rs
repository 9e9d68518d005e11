//! Writing an object. A part counts only once it has been read back from the store and compared.

use std::io;

use super::{CHUNK_BYTES, Object, PART_CHUNKS, unavailable};

const PART_BYTES: u64 = PART_CHUNKS * CHUNK_BYTES;

/// After a failure it goes on from [`Upload::resume`].
pub struct Upload {
    pub object: Object,
    verified_bytes: u64,
    verified_crc: crc32fast::Hasher,
    part: Vec<u8>,
}

impl Upload {
    pub fn new(object: Object) -> Self {
        Self { object, verified_bytes: 0, verified_crc: Default::default(), part: Vec::new() }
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
        let (object, part) = (&self.object, std::mem::take(&mut self.part));
        let (first, chunks) =
            (self.verified_bytes / CHUNK_BYTES, part.chunks(CHUNK_BYTES as usize));
        let mut stored = Vec::with_capacity(chunks.len() * super::STORED_CHUNK_BYTES as usize);
        for (number, chunk) in (first..).zip(chunks.clone()) {
            stored.extend_from_slice(chunk);
            stored.extend(object.checksum(number, chunk));
        }
        let name = object.part_name(first);
        object.bucket.call(&name, |objects| objects.put(&name, &stored))?;
        let read_back = object.get(first..first + chunks.len() as u64)?;
        if !read_back.iter().map(|chunk| &**chunk).eq(chunks) {
            return Err(unavailable(format!("{name} is not as it was written")));
        }
        self.verified_crc.update(&part);
        self.verified_bytes += part.len() as u64;
        object.bucket.counters.archive_bytes_written.add(part.len() as u64);
        Ok(())
    }
}
