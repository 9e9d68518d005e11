//! Each busy thread reuses the blocks that it freed last, which are still in its core's cache.
//!
//! mimalloc works through all the free blocks of a page before it reuses one, and sends a block back to the thread
//! that allocated it. So nearly every new block was a miss, and so was the link to the next one inside it.
//! Here the addresses are kept in a stack for each size, and a block is not touched until its new owner writes to it.
//! See journal/shape-of-a-node.md.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

const ALIGNMENT: usize = 16;
const LARGEST_BYTES: usize = 32 << 10;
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
        Stacks { heights: [const { Cell::new(0) }; _], blocks: [const { [const { Cell::new(null_mut()) }; _] }; _] }
    };
}

/// They go up by 16 bytes to 128, and then by four to a doubling, as mimalloc's do.
#[derive(Clone, Copy, PartialEq)]
pub struct Size(usize);

impl Size {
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
    pub fn of(layout: Layout) -> Option<Self> {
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
    pub fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(Self::ALL[self.0].0.into(), ALIGNMENT) }
    }

    #[inline]
    pub fn take(self) -> Option<*mut u8> {
        STACKS.with(|stacks| {
            let height = stacks.heights[self.0].get().checked_sub(1)?;
            stacks.heights[self.0].set(height);
            Some(stacks.blocks[self.0][usize::from(height)].get())
        })
    }

    /// Returns false if the thread has enough.
    #[inline]
    pub fn keep(self, block: *mut u8) -> bool {
        STACKS.with(|stacks| {
            let height = stacks.heights[self.0].get();
            let has_room = height < Self::ALL[self.0].1 && meridian_node::knob(3) != 0;
            if has_room {
                stacks.blocks[self.0][usize::from(height)].set(block);
                stacks.heights[self.0].set(height + 1);
            }
            has_room
        })
    }
}
