//! Arrays that grow without moving, made of chunks from one pool.
//!
//! The pool takes huge pages from the kernel and never gives them back. So a random access seldom
//! misses the TLB, and a new memtable reuses the last one's pages and takes no page faults.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::sync::atomic::AtomicU64;
use std::thread;

use bytemuck::{Pod, Zeroable};
use memmap2::{Advice, MmapMut, MmapRaw};
use meridian_model::fetch_each;
use parking_lot::Mutex;

/// A row's address comes from a table of its array's chunks. With small chunks that table leaves the cache, and
/// each row then waits for it before it can even be prefetched. See `journal/stalls-in-the-books.md`.
pub const CHUNK_BYTES: usize = 512 << 10;
pub const CHUNK_LINES: usize = CHUNK_BYTES / size_of::<CacheLine>();
const WRITE_AHEAD_BYTES: usize = 512;
/// The processor's own prefetching stops at each small page of the host.
pub const READ_AHEAD_BYTES: usize = 1_024;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const REGION_BYTES: usize = 16 << 20;
/// The free chunks that are kept ready are half as many as are in use, within these bounds. A flood of transfers
/// can fill pages faster than a virtual machine can give them.
const RESERVE_CHUNKS_MIN: usize = REGION_BYTES / CHUNK_BYTES * 3 / 4;
const RESERVE_CHUNKS_MAX: usize = 4 * REGION_BYTES / CHUNK_BYTES;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct CacheLine([u64; 8]);

pub type Chunk = &'static mut [CacheLine; CHUNK_LINES];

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

fn map(bytes: usize) -> MmapMut {
    let pages = MmapMut::map_anon(bytes).expect("out of memory");
    // Small pages are only slower.
    let _ = pages.advise(Advice::HugePage);
    pages
}

fn new_region(touched: bool) -> impl Iterator<Item = Chunk> {
    let region = &mut Box::leak(Box::new(map(REGION_BYTES)))[..];
    if touched {
        // By hand, because asking the kernel to do it locks the whole address space meanwhile.
        region.iter_mut().step_by(4_096).for_each(|byte| *byte = 1);
    }
    bytemuck::cast_slice_mut(region).as_chunks_mut().0.iter_mut()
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

#[derive(Default)]
#[repr(C, align(64))]
pub struct SharedLine([AtomicU64; 8]);

/// An array of a fixed length in one piece, which a background thread fills. It begins at a cache line.
pub enum Words {
    OnHeap(Box<[SharedLine]>, usize),
    Mapped(MmapRaw),
}

impl Words {
    pub fn zeroed(words: usize) -> Self {
        match 8 * words {
            ..HUGE_PAGE_BYTES => {
                Self::OnHeap((0..words.div_ceil(8)).map(|_| <_>::default()).collect(), words)
            }
            bytes => Self::Mapped(map(bytes).into()),
        }
    }

    #[inline]
    pub fn all(&self) -> &[AtomicU64] {
        let (first, words) = match self {
            Self::OnHeap(lines, words) => (lines.as_ptr().cast(), *words),
            Self::Mapped(pages) => (pages.as_ptr().cast(), pages.len() / 8),
        };
        // SAFETY: both are aligned, initialised, at least so long, and reached only as these atomics.
        unsafe { std::slice::from_raw_parts(first, words) }
    }
}

pub struct Arena<T> {
    chunks: Vec<Chunk>,
    len: u32,
    /// All its rows, until they would fill half a chunk. A node may have 2,000 small books.
    few: Vec<T>,
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Self { chunks: Vec::new(), len: 0, few: Vec::new() }
    }
}

impl<T: Pod> Arena<T> {
    const ROWS: usize = CHUNK_BYTES / size_of::<T>();

    #[inline(always)]
    fn rows_of(chunk: &Chunk) -> &[T] {
        let bytes: &[u8] = bytemuck::cast_slice(&chunk[..]);
        bytemuck::cast_slice(&bytes[..Self::ROWS * size_of::<T>()])
    }

    #[inline(always)]
    fn rows_of_mut(chunk: &mut Chunk) -> &mut [T] {
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut chunk[..]);
        bytemuck::cast_slice_mut(&mut bytes[..Self::ROWS * size_of::<T>()])
    }

    #[inline]
    pub fn len(&self) -> u32 {
        self.len
    }

    /// The rows from `index` to the end of their chunk.
    pub fn from(&self, index: u32) -> &[T] {
        let (chunk, at) = (index as usize / Self::ROWS, index as usize % Self::ROWS);
        let rows = &self.chunks.get(chunk).map_or(&self.few[..], Self::rows_of)[at..];
        &rows[..rows.len().min((self.len - index) as usize)]
    }

    /// All the rows, a chunk at a time.
    pub fn slices(&self) -> impl Iterator<Item = &[T]> {
        (0..self.len).step_by(Self::ROWS).map(|first| self.from(first))
    }

    /// Past the end, it is any row or none.
    #[inline(always)]
    pub fn place(&self, index: u32) -> Option<&T> {
        match self.chunks.get(index as usize / Self::ROWS) {
            Some(chunk) => Some(&Self::rows_of(chunk)[index as usize % Self::ROWS]),
            None => self.few.get(index as usize),
        }
    }

    /// Any index will do.
    #[inline(always)]
    pub fn prefetch(&self, index: u32) {
        self.place(index).inspect(|&row| meridian_model::prefetch_beyond(row, 0));
    }

    #[inline(always)]
    pub fn fetch_all(&self, indexes: impl Iterator<Item = u32>) {
        fetch_each(indexes.filter_map(|index| self.place(index)));
    }

    /// Returns the row's index.
    #[inline(always)]
    pub fn push(&mut self, row: T) -> u32 {
        let index = self.len;
        let place = match self.chunks.get_mut(index as usize / Self::ROWS) {
            Some(chunk) => &mut Self::rows_of_mut(chunk)[index as usize % Self::ROWS],
            None => self.grow(),
        };
        meridian_model::prefetch_beyond(place, WRITE_AHEAD_BYTES);
        *place = row;
        self.len = index + 1;
        index
    }

    /// Returns the place of the next row.
    #[cold]
    fn grow(&mut self) -> &mut T {
        if (self.len as usize) < Self::ROWS / 2 {
            self.few.push(T::zeroed());
            return &mut self.few[self.len as usize];
        }
        assert!(self.len < u32::MAX - Self::ROWS as u32, "an arena holds under 2^32 rows");
        self.chunks.push(take_chunk());
        let rows = Self::rows_of_mut(self.chunks.last_mut().expect("it was just pushed"));
        let few = std::mem::take(&mut self.few);
        rows[..few.len()].copy_from_slice(&few);
        &mut rows[few.len()]
    }
}

impl<T: Pod> Index<u32> for Arena<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        self.place(index).filter(|_| index < self.len).expect("no such row")
    }
}

impl<T: Pod> IndexMut<u32> for Arena<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        assert!(index < self.len, "no such row");
        match self.chunks.get_mut(index as usize / Self::ROWS) {
            Some(chunk) => &mut Self::rows_of_mut(chunk)[index as usize % Self::ROWS],
            None => &mut self.few[index as usize],
        }
    }
}

impl<T> Drop for Arena<T> {
    fn drop(&mut self) {
        give_back(self.chunks.drain(..));
    }
}

#[test]
fn rows_stay_as_they_are_when_they_move_to_chunks() {
    let (mut arena, row) = (Arena::<[u64; 7]>::default(), |index| [u64::from(index); 7]);
    for index in 0..25_000 {
        assert_eq!(arena.push(row(index)), index);
        assert_eq!((arena[index / 2], arena.from(index)), (row(index / 2), &[row(index)][..]));
    }
    assert!(arena.slices().flatten().copied().eq((0..25_000).map(row)));
}
