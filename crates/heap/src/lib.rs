//! The allocator, set up so that it never does slow work on a thread that a request is waiting for.

pub mod buffers;
mod recent;

use std::ffi::c_long;
use std::time::Duration;

use meridian_node::{Crowding, resident_bytes, stir};
use mimalloc::sys;
use rustix::mm::{Advice, madvise};

/// About what a busy lane keeps on the heap.
const BYTES_PER_LANE: usize = 32 << 20;
const WARM_BYTES_MAX: usize = 512 << 20;
const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// How far a node may grow beyond the most that it has needed, before its freed memory is given back.
const SPARE_BYTES: u64 = 64 << 20;
const WATCH_PERIOD: Duration = Duration::from_millis(20);
/// The same once the node has long had no calls and has not grown.
const IDLE_PERIOD: Duration = Duration::from_secs(1);
const LOOKS_BEFORE_IDLE: u32 = 10;

/// Nodes allocate on one thread and free on another, which the system allocator does slowly.
#[global_allocator]
static ALLOCATOR: buffers::Allocator = buffers::Allocator;

/// By default, whichever thread happens to free something also hands seconds' worth of freed
/// memory back to the kernel, which can take it 30 ms. Now only [`watch_growth`] does.
pub fn keep_freed_memory() {
    // A delay of -1 would forbid a purge that is asked for too.
    for option in [sys::mi_option_purge_delay, sys::mi_option_arena_purge_immediate_size] {
        // SAFETY: options are not thread-safe, and this is called before any other thread starts.
        unsafe { sys::mi_option_set(option, c_long::MAX) };
    }
}

/// The allocator does not use what blocks of one size have freed for those of another, so the peaks of
/// different kinds of call would add up. A thread of its own gives that memory back, but only when the
/// node reaches a new height. So a steady load never pays for touching its pages again.
pub fn watch_growth() -> std::io::Result<()> {
    let mut ceiling = resident_bytes() + SPARE_BYTES;
    let watch = move || {
        let (mut before, mut quiet_looks, mut crowding) = (0, 0_u32, Crowding::default());
        // SAFETY: any thread may call it, and it touches only memory that is free.
        let purge = || unsafe { sys::mi_arenas_purge() };
        loop {
            std::thread::sleep(WATCH_PERIOD);
            let patience =
                if quiet_looks < LOOKS_BEFORE_IDLE { Duration::ZERO } else { IDLE_PERIOD };
            let (has_calls, resident) = (stir::CALLERS.wait(patience), resident_bytes());
            let has_grown =
                resident > std::mem::replace(&mut before, resident) + HUGE_PAGE_BYTES as u64;
            quiet_looks = if has_calls || has_grown { 0 } else { quiet_looks.saturating_add(1) };
            if resident > ceiling {
                purge();
                ceiling = ceiling.max(resident_bytes() + SPARE_BYTES);
            }
            crowding.relieve(purge);
        }
    };
    std::thread::Builder::new().name("heap".into()).spawn(watch).map(drop)
}

/// Gives the heap its first memory in huge pages, which spare a lane many walks of the page tables.
/// They are touched now, because in a VM a first touch can stall a thread for 10 ms. The allocator
/// uses freed memory before any other, and what it takes beyond this has small pages.
pub fn warm_up(lanes: u16) {
    let mut block = Vec::<u8>::with_capacity(WARM_BYTES_MAX.min(BYTES_PER_LANE * lanes as usize));
    let block = block.spare_capacity_mut();
    let skipped = block.as_ptr().align_offset(HUGE_PAGE_BYTES);
    let Some(pages) = block.get_mut(skipped..) else { return };
    // The allocator turns huge pages off for the whole process, and not only for itself.
    // SAFETY: no memory is involved.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 0, 0, 0, 0) };
    // SAFETY: the range is inside our own allocation, and this advice leaves its contents alone.
    let advised = unsafe { madvise(pages.as_mut_ptr().cast(), pages.len(), Advice::LinuxHugepage) };
    if advised.is_ok() {
        pages.iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(1));
        std::hint::black_box(pages);
    }
}
