//! The allocator, set up so that it never does slow work on a thread that a request is waiting for.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// By default, whichever thread happens to free something also hands seconds' worth of freed
/// memory back to the kernel, which can take it 30 ms. Every queue is bounded, so the heap may as
/// well stay at its high-water mark.
pub fn keep_freed_memory() {
    // SAFETY: options are not thread-safe, and this is called before any other thread starts.
    unsafe { mimalloc::sys::mi_option_set(mimalloc::sys::mi_option_purge_delay, -1) };
}
