//! Each thread that turns lanes reuses the blocks that it freed last, which are still in its core's cache.
//!
//! mimalloc works through all the free blocks of a page before it reuses one, and sends a block back to the thread
//! that allocated it. So nearly every new block was a miss, and so was the link to the next one inside it.
//! Here the addresses are kept in a stack for each size, and a block is not touched until its new owner writes to it.
//! See journal/fewer-wake-ups.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use meridian_node::{thread_serves_callers, thread_turns_lanes};
use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;
const LARGEST_BYTES: usize = 32 << 10;
/// Callers choose the sizes on their threads, so those keep only what an ordinary call needs.
const LARGEST_FOR_CALLERS: Size = Size::of_bytes(2 << 10);
const SIZES: usize = Size::of_bytes(LARGEST_BYTES).0 + 1;
/// What a thread keeps of each size.
const BLOCKS_MAX: usize = 255;
const BYTES_MAX: usize = 256 << 10;

struct Stacks {
    heights: [Cell<u8>; SIZES],
    blocks: [[Cell<*mut u8>; BLOCKS_MAX]; SIZES],
}

thread_local! {
    static STACKS: Stacks = const {
        Stacks {
            heights: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(null_mut()) }; _] }; _],
        }
    };
}

/// They go up by 16 bytes to 128, and then by four to a doubling, as mimalloc's do.
#[derive(Clone, Copy, PartialEq)]
struct Size(usize);

impl Size {
    /// The bytes of each, and how many a thread keeps.
    const ALL: [(u16, u8); SIZES] = {
        let (mut all, mut bytes) = ([(0, 0); SIZES], ALIGNMENT);
        while bytes <= LARGEST_BYTES {
            let most = if BYTES_MAX / bytes < BLOCKS_MAX { BYTES_MAX / bytes } else { BLOCKS_MAX };
            all[Self::of_bytes(bytes).0] = (bytes as u16, most as u8);
            bytes += ALIGNMENT;
        }
        all
    };

    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size().wrapping_sub(1) < LARGEST_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Self::of_bytes(layout.size()))
    }

    #[inline]
    const fn of_bytes(bytes: usize) -> Self {
        let shift = ((bytes - 1) | 64).ilog2() as usize - 2;
        Self(4 * (shift - 4) + ((bytes - 1) >> shift))
    }

    /// What every block of this size is allocated with.
    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(Self::ALL[self.0].0.into(), ALIGNMENT) }
    }

    #[inline]
    fn take(self) -> Option<*mut u8> {
        STACKS.with(|stacks| {
            let height = stacks.heights[self.0].get().checked_sub(1)?;
            stacks.heights[self.0].set(height);
            Some(stacks.blocks[self.0][usize::from(height)].get())
        })
    }

    /// Returns false if the thread has enough.
    #[inline]
    fn keep(self, block: *mut u8) -> bool {
        STACKS.with(|stacks| {
            let height = stacks.heights[self.0].get();
            let has_room = height < Self::ALL[self.0].1
                && (thread_turns_lanes()
                    || self.0 <= LARGEST_FOR_CALLERS.0 && thread_serves_callers());
            if has_room {
                stacks.blocks[self.0][usize::from(height)].set(block);
                stacks.heights[self.0].set(height + 1);
            }
            has_room
        })
    }
}

/// mimalloc, behind the stacks.
pub struct Heap;

// SAFETY: every block of a `Size` is allocated with its layout, which serves any other of that `Size`. A block is on
// a stack only while it is free.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = Size::of(layout);
        let layout = size.map_or(layout, Size::layout);
        // SAFETY: the caller's duties are passed on.
        size.and_then(Size::take).unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let size = Size::of(layout);
        // SAFETY: likewise, and a block from the stack is large enough.
        unsafe {
            let kept = size.and_then(Size::take).inspect(|it| it.write_bytes(0, layout.size()));
            kept.unwrap_or_else(|| MiMalloc.alloc_zeroed(size.map_or(layout, Size::layout)))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let size = Size::of(layout);
        if !size.is_some_and(|it| it.keep(block)) {
            // SAFETY: it was allocated with that layout.
            unsafe { MiMalloc.dealloc(block, size.map_or(layout, Size::layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new layout.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (Size::of(layout), Size::of(wanted)) {
                (None, None) => MiMalloc.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => relocate(self, block, layout, wanted),
            }
        }
    }
}

/// Its caller has the duties of [`GlobalAlloc::realloc`].
#[inline]
pub unsafe fn relocate(
    heap: &impl GlobalAlloc,
    block: *mut u8,
    old: Layout,
    new: Layout,
) -> *mut u8 {
    // SAFETY: no more is copied than both blocks hold.
    unsafe {
        let moved = heap.alloc(new);
        if !moved.is_null() {
            moved.copy_from_nonoverlapping(block, new.size().min(old.size()));
            heap.dealloc(block, old);
        }
        moved
    }
}

#[test]
fn every_length_has_a_size_that_holds_it_and_wastes_at_most_a_quarter() {
    for bytes in 1..=LARGEST_BYTES {
        let size = Size::of(Layout::from_size_align(bytes, 8).unwrap()).unwrap();
        assert!(
            (bytes..bytes + (bytes / 4).max(ALIGNMENT)).contains(&size.layout().size()),
            "{bytes}"
        );
        assert!(Size::of(size.layout()) == Some(size));
    }
    let others = [(0, 1), (LARGEST_BYTES + 1, 8), (64, 2 * ALIGNMENT)];
    assert!(
        others.iter().all(|it| Size::of(Layout::from_size_align(it.0, it.1).unwrap()).is_none())
    );
}
