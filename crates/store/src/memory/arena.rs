//! Arrays that grow without moving, made of chunks from one pool.
//!
//! The pool takes huge pages from the kernel and never gives them back. So a random access seldom
//! misses the TLB, and a new memtable reuses the last one's pages and takes no page faults.

use std::marker::PhantomData;
use std::ops::{Index, IndexMut};

use bytemuck::Pod;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

/// Small enough for 2,000 books that each hold a few, and large enough that the tables that point
/// to the chunks of 40M wallets stay in cache.
pub const CHUNK_WORDS: usize = 2_048;
const CHUNK_BYTES: usize = CHUNK_WORDS * 8;
const REGION_BYTES: usize = 32 << 20;

pub type Chunk = &'static mut [u64; CHUNK_WORDS];

static POOL: Mutex<Vec<Chunk>> = Mutex::new(Vec::new());

/// A chunk that holds whatever its last user left in it.
pub fn take_chunk() -> Chunk {
    let mut pool = POOL.lock();
    if pool.is_empty() {
        let region = MmapMut::map_anon(REGION_BYTES).expect("out of memory");
        // Small pages are only slower.
        let _ = region.advise(Advice::HugePage);
        let region = &mut Box::leak(Box::new(region))[..];
        pool.extend(bytemuck::cast_slice_mut::<u8, [u64; CHUNK_WORDS]>(region).iter_mut().rev());
    }
    pool.pop().expect("the pool was just filled")
}

pub fn give_back(chunks: impl IntoIterator<Item = Chunk>) {
    POOL.lock().extend(chunks);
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

    /// Returns the row's index.
    #[inline]
    pub fn push(&mut self, row: T) -> u32 {
        let index = self.len;
        if index as usize == self.chunks.len() * Self::ROWS {
            self.chunks.push(take_chunk());
        }
        self.len = index.checked_add(1).expect("an arena holds under 2^32 rows");
        self[index] = row;
        index
    }
}

impl<T: Pod> Index<u32> for Arena<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: u32) -> &T {
        assert!(index < self.len, "no such row");
        let chunk = &self.chunks[index as usize / Self::ROWS];
        &bytemuck::cast_slice(&chunk[..Self::WORDS])[index as usize % Self::ROWS]
    }
}

impl<T: Pod> IndexMut<u32> for Arena<T> {
    #[inline]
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
