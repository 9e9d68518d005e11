//! One block that holds a session's small allocations side by side.
//!
//! Among hundreds of connections, every call finds its session's state cold. In an arena all of it can be fetched at once,
//! where the library would wait for one line after another. See journal/waiting-callers.md.

use std::cell::{Cell, UnsafeCell};
use std::mem::MaybeUninit;
use std::ptr::NonNull;

use meridian_model::fetch_all;

/// Of every block's size and address.
pub const ALIGNMENT: usize = 16;
const LARGEST_BYTES: usize = 384;
/// Enough for the tables of an ordinary caller's headers, and for one call. The rest goes to the heap.
const BYTES: usize = 3_968;

#[repr(C, align(16))]
struct Room(UnsafeCell<[MaybeUninit<u8>; BYTES]>);

#[repr(C)]
pub struct Arena {
    /// So much of the room has ever been handed out.
    used: Cell<u16>,
    /// For each size, where the block that was freed last *ends*, or zero. That block begins with the same for the one before.
    freed: [Cell<u16>; LARGEST_BYTES / ALIGNMENT],
    room: Room,
}

impl Arena {
    pub fn new() -> Self {
        let room = Room([MaybeUninit::uninit(); _].into());
        Self { used: 0.into(), freed: Default::default(), room }
    }

    fn start(&self) -> *mut u8 {
        self.room.0.get().cast()
    }

    /// `size` is a multiple of [`ALIGNMENT`], and not zero.
    pub fn take(&self, size: usize) -> Option<NonNull<u8>> {
        let freed = self.freed.get(size / ALIGNMENT - 1)?;
        let block_before = |end: usize| self.start().wrapping_add(end - size);
        if freed.get() > 0 {
            let block = block_before(freed.get().into());
            // SAFETY: `give_back` wrote it, and nobody has had the block since.
            freed.set(unsafe { block.cast::<u16>().read() });
            return NonNull::new(block);
        }
        let end = Some(usize::from(self.used.get()) + size).filter(|&end| end <= BYTES)?;
        self.used.set(end as u16);
        NonNull::new(block_before(end))
    }

    /// Returns false if the block is none of ours.
    ///
    /// # Safety
    /// If it is, it was taken with this size, and is no longer used.
    pub unsafe fn give_back(&self, block: *mut u8, size: usize) -> bool {
        let offset = block.addr().wrapping_sub(self.start().addr());
        if offset < BYTES {
            let before = self.freed[size / ALIGNMENT - 1].replace((offset + size) as u16);
            // SAFETY: the block is ours again, and has the room and the alignment.
            unsafe { block.cast::<u16>().write(before) };
        }
        offset < BYTES
    }

    /// # Safety
    /// Nothing else uses its blocks meanwhile.
    pub unsafe fn fetch(&self) {
        // SAFETY: the caller's, and any bytes are valid for this type.
        fetch_all(&unsafe { &*self.room.0.get() }[..self.used.get().into()]);
    }
}

#[test]
fn blocks_never_overlap_and_freed_ones_are_used_again() {
    use rand::{Rng, SeedableRng};
    let (arena, mut rng) = (Arena::new(), rand::rngs::SmallRng::seed_from_u64(1));
    let (mut live, mut taken) = (Vec::<(*mut u8, usize, u8)>::new(), 0);
    for turn in 0..10_000 {
        let size = ALIGNMENT * rng.random_range(1..30);
        // SAFETY: each block is used within its size, and given back once.
        unsafe {
            if let Some(block) = arena.take(size) {
                assert!(size <= LARGEST_BYTES && block.addr().get().is_multiple_of(ALIGNMENT));
                block.write_bytes(turn as u8, size);
                live.push((block.as_ptr(), size, turn as u8));
                taken += size;
            } else if !live.is_empty() {
                let (block, size, mark) = live.swap_remove(rng.random_range(0..live.len()));
                assert_eq!(std::slice::from_raw_parts(block, size), vec![mark; size]);
                assert!(arena.give_back(block, size));
            }
            assert!(!arena.give_back(arena.start().add(BYTES), ALIGNMENT));
        }
    }
    assert!(taken > 50 * BYTES, "{taken}");
}
