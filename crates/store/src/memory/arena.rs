//! Arrays that grow without moving, made of chunks from one pool.
//!
//! The pool takes huge pages from the kernel and never gives them back. So a random access seldom
//! misses the TLB, and a new memtable reuses the last one's pages and takes no page faults.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::ops::{Index, IndexMut};
use std::thread;

use bytemuck::Pod;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

/// Small enough for 2,000 books that each hold a few, and large enough that the tables that point
/// to the chunks of 40M wallets stay in cache.
pub const CHUNK_WORDS: usize = 2_048;
const CHUNK_BYTES: usize = CHUNK_WORDS * 8;
const WRITE_AHEAD_BYTES: usize = 320;
const REGION_BYTES: usize = 16 << 20;
/// The free chunks that are kept ready are half as many as are in use, within these bounds. A flood of transfers
/// can fill pages faster than a virtual machine can give them.
const RESERVE_CHUNKS_MIN: usize = REGION_BYTES / CHUNK_BYTES * 3 / 4;
const RESERVE_CHUNKS_MAX: usize = 4 * REGION_BYTES / CHUNK_BYTES;

pub type Chunk = &'static mut [u64; CHUNK_WORDS];

struct Pool {
    free: VecDeque<Chunk>,
    in_use: usize,
    refilling: bool,
}

impl Pool {
    fn is_low(&self) -> bool {
        self.free.len() < (self.in_use / 2).clamp(RESERVE_CHUNKS_MIN, RESERVE_CHUNKS_MAX)
    }
}

static POOL: Mutex<Pool> = Mutex::new(Pool { free: VecDeque::new(), in_use: 0, refilling: false });

fn new_region(touched: bool) -> impl Iterator<Item = Chunk> {
    let region = MmapMut::map_anon(REGION_BYTES).expect("out of memory");
    // Small pages are only slower.
    let _ = region.advise(Advice::HugePage);
    let region = &mut Box::leak(Box::new(region))[..];
    if touched {
        // By hand, because asking the kernel to do it locks the whole address space meanwhile.
        region.iter_mut().step_by(4_096).for_each(|byte| *byte = 1);
    }
    bytemuck::cast_slice_mut(region).iter_mut()
}

/// A chunk that holds whatever its last user left in it.
pub fn take_chunk() -> Chunk {
    let mut pool = POOL.lock();
    if pool.free.is_empty() {
        pool.free.extend(new_region(false));
    }
    // The first touch of a huge page can take milliseconds in a virtual machine: spare the lane that.
    if pool.is_low() && !pool.refilling {
        let refill = || {
            let chunks = new_region(true);
            let mut pool = POOL.lock();
            pool.free.extend(chunks);
            pool.refilling = false;
        };
        pool.refilling = thread::Builder::new().name("store-memory".into()).spawn(refill).is_ok();
    }
    pool.in_use += 1;
    pool.free.pop_front().expect("the pool was just filled")
}

pub fn give_back(chunks: impl IntoIterator<Item = Chunk>) {
    // One at a time, so that a lane that needs one never waits for thousands.
    for chunk in chunks {
        let mut pool = POOL.lock();
        pool.free.push_front(chunk);
        pool.in_use -= 1;
    }
}

/// An array of a fixed length, for a background thread to fill. Small ones take no whole chunk.
pub struct Words {
    chunks: Vec<Chunk>,
    rest: Box<[u64]>,
}

impl Words {
    /// They hold anything at first.
    pub fn new(words: usize) -> Self {
        let take = |_| {
            // The reserve is for the lanes.
            if POOL.lock().free.len() <= RESERVE_CHUNKS_MIN {
                let chunks = new_region(true);
                POOL.lock().free.extend(chunks);
            }
            take_chunk()
        };
        let chunks = (0..words / CHUNK_WORDS).map(take).collect();
        Self { chunks, rest: vec![0; words % CHUNK_WORDS].into() }
    }

    /// The words from `at` to the end of their chunk.
    #[inline]
    pub fn from(&self, at: usize) -> &[u64] {
        let chunk = self.chunks.get(at / CHUNK_WORDS);
        &chunk.map_or(&*self.rest, |chunk| &chunk[..])[at % CHUNK_WORDS..]
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut [u64]> {
        self.chunks.iter_mut().map(|chunk| &mut chunk[..]).chain([&mut *self.rest])
    }
}

impl Drop for Words {
    fn drop(&mut self) {
        give_back(self.chunks.drain(..));
    }
}

pub struct Arena<T> {
    chunks: Vec<Chunk>,
    len: u32,
    rows: PhantomData<T>,
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Self { chunks: Vec::new(), len: 0, rows: PhantomData }
    }
}

impl<T: Pod> Arena<T> {
    const ROWS: usize = CHUNK_BYTES / size_of::<T>();
    const WORDS: usize = Self::ROWS * size_of::<T>() / 8;

    #[inline]
    pub fn len(&self) -> u32 {
        self.len
    }

    /// The rows from `index` to the end of their chunk.
    pub fn from(&self, index: u32) -> &[T] {
        let (chunk, at) = (index as usize / Self::ROWS, index as usize % Self::ROWS);
        let rows = &bytemuck::cast_slice(&self.chunks[chunk][..Self::WORDS])[at..];
        &rows[..rows.len().min((self.len - index) as usize)]
    }

    /// All the rows, a chunk at a time.
    pub fn slices(&self) -> impl Iterator<Item = &[T]> {
        (0..self.len).step_by(Self::ROWS).map(|first| self.from(first))
    }

    /// Returns the row's index.
    #[inline(always)]
    pub fn push(&mut self, row: T) -> u32 {
        let index = self.len;
        self.len = index.checked_add(1).expect("an arena holds under 2^32 rows");
        let (chunk, at) = (index as usize / Self::ROWS, index as usize % Self::ROWS);
        if at == 0 {
            self.grow();
        }
        let place = &mut bytemuck::cast_slice_mut(&mut self.chunks[chunk][..Self::WORDS])[at];
        meridian_model::prefetch_beyond(place, WRITE_AHEAD_BYTES);
        *place = row;
        index
    }

    #[cold]
    fn grow(&mut self) {
        self.chunks.push(take_chunk());
    }
}

impl<T: Pod> Index<u32> for Arena<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        assert!(index < self.len, "no such row");
        let chunk = &self.chunks[index as usize / Self::ROWS];
        &bytemuck::cast_slice(&chunk[..Self::WORDS])[index as usize % Self::ROWS]
    }
}

impl<T: Pod> IndexMut<u32> for Arena<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        assert!(index < self.len, "no such row");
        let chunk = &mut self.chunks[index as usize / Self::ROWS];
        &mut bytemuck::cast_slice_mut(&mut chunk[..Self::WORDS])[index as usize % Self::ROWS]
    }
}

impl<T> Drop for Arena<T> {
    fn drop(&mut self) {
        give_back(self.chunks.drain(..));
    }
}
