//! Reading an object by ranges, through the cache.
//!
//! **Only a thread inside [`fetching`] waits for the store.** Any other read is served from the cache, or
//! fails with [`Missed`].

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use super::{CHUNK_BYTES, Chunk, Custody, Failure, Locator, PART_CHUNKS, unavailable};
use crate::cache::Patience;

const READ_AHEAD_CHUNKS: u64 = 16;

thread_local! {
    static MAY_WAIT: Cell<bool> = const { Cell::new(false) };
}

/// Lets `read` wait for the object store.
pub fn fetching<T>(read: impl FnOnce() -> T) -> T {
    let (before, result) = (MAY_WAIT.replace(true), read());
    MAY_WAIT.set(before);
    result
}

pub fn is_fetching() -> bool {
    MAY_WAIT.get()
}

/// One of a stub's two objects.
#[derive(Clone)]
pub struct Object {
    pub custody: Arc<Custody>,
    pub locator: Locator,
}

/// A chunk that a read needed, and could not wait for.
#[derive(Clone, thiserror::Error)]
#[error("chunk {chunk} of {} has not been fetched", object.locator.name)]
pub struct Missed {
    object: Object,
    chunk: u64,
}

impl fmt::Debug for Missed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

impl Missed {
    pub fn of(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().cloned()
    }

    pub fn read(&self) -> io::Result<()> {
        self.object.chunk(self.chunk..self.chunk + READ_AHEAD_CHUNKS).map(drop)
    }
}

impl Object {
    pub fn read(&self, mut offset: u64, mut rest: &mut [u8], patience: Patience) -> io::Result<()> {
        let end = offset.saturating_add(rest.len() as u64);
        crate::failure::ensure(end <= self.locator.bytes, "a block lies outside its object")?;
        let ahead = if patience == Patience::ReadAhead { READ_AHEAD_CHUNKS } else { 0 };
        while !rest.is_empty() {
            let chunk = self.chunk(offset / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES) + ahead)?;
            let bytes = &chunk[(offset % CHUNK_BYTES) as usize..];
            let (part, later) = rest.split_at_mut(bytes.len().min(rest.len()));
            part.copy_from_slice(&bytes[..part.len()]);
            (offset, rest) = (offset + part.len() as u64, later);
        }
        Ok(())
    }

    /// The first of these chunks. If it must be fetched, the others of its part come with it.
    fn chunk(&self, Range { start, end }: Range<u64>) -> io::Result<Chunk> {
        let (bucket, name) = (&self.custody.bucket, self.locator.name);
        if let Some(chunk) = bucket.cache.lock().get((name, start)) {
            return Ok(chunk);
        }
        if !is_fetching() {
            return Err(unavailable(Missed { object: self.clone(), chunk: start }));
        }
        let end = end.min(self.locator.chunks_of(start / PART_CHUNKS).end);
        let chunks = self.fetch(start..end).inspect_err(|failure| bucket.report(failure))?;
        bucket.counters.archive_fetches.add(1);
        for (number, chunk) in (start..).zip(&chunks) {
            // A lane takes this lock, so what is evicted is freed outside it.
            let evicted = bucket.cache.lock().insert((name, number), chunk.clone());
            drop(evicted);
        }
        Ok(chunks[0].clone())
    }

    /// From this node's copy, or else from another's.
    fn fetch(&self, chunks: Range<u64>) -> Result<Vec<Chunk>, Failure> {
        let Self { custody, locator } = self;
        let (bucket, own) = (&custody.bucket, custody.own()?);
        bucket.get(*locator, own, chunks.clone()).or_else(|failure| {
            custody.suspect(locator.name.content, chunks.start);
            bucket.get_from_others(*locator, (own, failure), chunks)
        })
    }
}
