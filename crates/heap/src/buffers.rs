//! The callers' buffers have a heap of their own, in which what is freed does not stay resident.
//!
//! A page of mimalloc has blocks of one size, and can be given back only when all are free. A caller chooses the sizes
//! of its buffers and which of them stay, so a few could keep the pages of many. Here each block has whole pages of
//! the kernel's, and gives them back as it is freed once its size has enough to spare. A steady load reuses those,
//! and so makes no system call. All other memory is mimalloc's.

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use meridian_node::thread_serves_callers;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use crate::recent::{Heap, relocate};

/// Each class has blocks of twice the size of the one before. A larger block has mimalloc's page to itself.
const SMALLEST_BYTES: usize = 8 << 10;
const CLASSES: usize = 7;
/// The addresses of each class. It is more than all roles together may keep.
const CLASS_BYTES: usize = 2 << 30;
/// Of each class.
const SPARE_BYTES_MAX: usize = 4 << 20;

static START: AtomicPtr<u8> = AtomicPtr::new(null_mut());
static FREE: [Mutex<FreeBlocks>; CLASSES] =
    [const { Mutex::new(FreeBlocks { resident: Vec::new(), purged: Vec::new() }) }; _];

/// Their numbers are listed here, since a link inside a block would keep one of its pages. Each list has room for
/// all from the start, so neither allocates.
struct FreeBlocks {
    resident: Vec<u32>,
    purged: Vec<u32>,
}

/// Takes only addresses. It is due before any thread serves callers.
pub fn reserve() -> std::io::Result<()> {
    let (length, flags) = (CLASSES * CLASS_BYTES, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: the kernel picks the addresses, and the advice is for those alone.
    unsafe {
        let start = mmap_anonymous(null_mut(), length, ProtFlags::READ | ProtFlags::WRITE, flags)?;
        // It fails only where there are no huge pages.
        let _ = madvise(start, length, Advice::LinuxNoHugepage);
        START.store(start.cast(), Relaxed);
    }
    for class in (0..CLASSES).map(Class) {
        let purged = Vec::from_iter((0..(CLASS_BYTES / class.block_bytes()) as u32).rev());
        *class.free_blocks() = FreeBlocks { resident: Vec::with_capacity(purged.len()), purged };
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

impl Class {
    /// For a new block on this thread.
    #[inline]
    fn for_new(layout: Layout) -> Option<Self> {
        let sizes = SMALLEST_BYTES / 2 + 1..=Self(CLASSES - 1).block_bytes();
        (sizes.contains(&layout.size())
            && layout.align() <= super::PAGE_BYTES
            && thread_serves_callers())
        .then(|| Self((layout.size().next_power_of_two() / SMALLEST_BYTES).ilog2() as usize))
    }

    #[inline]
    fn of(block: *mut u8) -> Option<Self> {
        let start = START.load(Relaxed);
        let class = block.addr().wrapping_sub(start.addr()) / CLASS_BYTES;
        (class < CLASSES && !start.is_null()).then_some(Self(class))
    }

    fn block_bytes(self) -> usize {
        SMALLEST_BYTES << self.0
    }

    fn free_blocks(self) -> MutexGuard<'static, FreeBlocks> {
        FREE[self.0].lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline(never)]
    fn take(self) -> Option<*mut u8> {
        let FreeBlocks { resident, purged } = &mut *self.free_blocks();
        let number = resident.pop().or_else(|| purged.pop())? as usize;
        Some(START.load(Relaxed).wrapping_add(self.0 * CLASS_BYTES + number * self.block_bytes()))
    }

    /// The block must be from [`Self::take`], and no longer in use.
    #[inline(never)]
    unsafe fn give_back(self, block: *mut u8) {
        let offset = (block.addr() - START.load(Relaxed).addr()) % CLASS_BYTES;
        let number = (offset / self.block_bytes()) as u32;
        if let FreeBlocks { resident, .. } = &mut *self.free_blocks()
            // Where the kernel's pages are larger than a block, the advice would reach its neighbours.
            && (resident.len() * self.block_bytes() < SPARE_BYTES_MAX
                || self.block_bytes() < rustix::param::page_size())
        {
            return resident.push(number);
        }
        // SAFETY: the block is whole pages, and is on no list yet.
        let _ = unsafe { madvise(block.cast(), self.block_bytes(), Advice::LinuxDontNeed) };
        self.free_blocks().purged.push(number);
    }
}

pub struct Allocator;

// SAFETY: a block of a class is large and aligned enough for its layout, and is listed only while it is free.
// Any other block is mimalloc's from first to last.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let buffer = Class::for_new(layout).and_then(Class::take);
        // SAFETY: the caller's duties are passed on.
        buffer.unwrap_or_else(|| unsafe { Heap.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: likewise.
        unsafe { Heap.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: it goes back to the heap that it came from.
        unsafe {
            match Class::of(block) {
                Some(class) => class.give_back(block),
                None => Heap.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new layout.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (Class::of(block), Class::for_new(wanted)) {
                (None, None) => Heap.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => relocate(self, block, layout, wanted),
            }
        }
    }
}
