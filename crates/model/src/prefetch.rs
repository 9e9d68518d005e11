//! Hints to the processor's cache. They change nothing but speed.

use std::cell::Cell;
use std::mem::MaybeUninit;

const GATHERED_MAX: usize = 256;

/// The addresses that [`prefetch_together`] has yet to ask for.
struct Gathered {
    addresses: [Cell<*const u8>; GATHERED_MAX],
    /// There is no room while nothing gathers.
    count: Cell<usize>,
}

thread_local! {
    static GATHERED: Gathered = const {
        let addresses = [const { Cell::new(std::ptr::null()) }; _];
        Gathered { addresses, count: Cell::new(usize::MAX) }
    };
}

impl Gathered {
    #[inline(never)]
    fn fetch(&self, next: usize) {
        let gathered = self.addresses.get(..self.count.replace(next)).unwrap_or_default();
        gathered.iter().for_each(|address| fetch(address.get()));
    }
}

/// Puts off each [`prefetch`] of `hints`, and makes them all in one short loop.
///
/// A prefetch holds its place in the processor until its page has been looked up, which among millions of wallets
/// takes as long as the miss itself. Only those within a few hundred instructions of each other overlap.
#[inline]
pub fn prefetch_together(hints: impl FnOnce()) {
    GATHERED.with(|gathered| gathered.count.set(0));
    hints();
    GATHERED.with(|gathered| gathered.fetch(usize::MAX));
}

#[inline(always)]
fn gather<T>(value: &T, bytes: usize) {
    let address = std::ptr::from_ref(value).cast::<u8>().wrapping_add(bytes);
    GATHERED.with(|gathered| {
        let count = gathered.count.get();
        let Some(place) = gathered.addresses.get(count) else { return fetch(address) };
        place.set(address);
        gathered.count.set(count + 1);
        if count + 1 == GATHERED_MAX {
            gathered.fetch(0);
        }
    });
}

#[inline]
pub fn prefetch<T>(value: &T) {
    gather(value, 0);
}

/// Brings the first line of each value into the cache, and waits for them side by side.
///
/// A processor drops prefetches once about 24 are under way, and each of those rows then costs a whole miss. It
/// never drops a load. The addresses are worked out first, so that the loads lie close enough together to overlap.
#[inline(always)]
pub fn fetch_each<'a, T: 'a>(values: impl Iterator<Item = &'a T>) {
    const { assert!(size_of::<T>() > 0) };
    // Most calls have a few values, and would spend longer in clearing the list than in using it.
    let (mut addresses, mut count) = ([MaybeUninit::<*const u8>::uninit(); 64], 0);
    let load_all = |written: &[MaybeUninit<*const u8>]| {
        // SAFETY: each has been written, and is the first byte of a value that is borrowed for longer than this call.
        unsafe {
            written.iter().for_each(|it| fetch(it.assume_init()));
            written.iter().for_each(|it| load(it.assume_init()));
        }
    };
    for value in values {
        addresses[count % addresses.len()].write(std::ptr::from_ref(value).cast());
        count += 1;
        if count % addresses.len() == 0 {
            load_all(&addresses);
        }
    }
    load_all(&addresses[..count % addresses.len()]);
}

/// The same for every line of a list.
#[inline]
pub fn fetch_all<T>(list: &[T]) {
    let (first, bytes) = (list.as_ptr().cast::<u8>(), size_of_val(list));
    for offset in (0..bytes).step_by(64).chain(bytes.checked_sub(1)) {
        // SAFETY: the byte is in the list.
        unsafe { load(first.add(offset)) };
    }
}

/// # Safety
/// The byte must be readable. Its value is not used, so it may be padding.
#[inline(always)]
unsafe fn load(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the caller's.
    unsafe {
        std::arch::asm!(
            "movzx {0:e}, byte ptr [{1}]",
            lateout(reg) _,
            in(reg) address,
            options(nostack, readonly, preserves_flags),
        );
    }
    #[cfg(not(target_arch = "x86_64"))]
    // SAFETY: the caller's.
    unsafe {
        address.cast::<std::mem::MaybeUninit<u8>>().read_volatile();
    }
}

/// For a value of several cache lines.
#[inline]
pub fn prefetch_whole<T>(value: &T) {
    for line in 0..size_of::<T>().div_ceil(64) {
        prefetch_beyond(value, 64 * line);
    }
    if align_of::<T>() < 64 {
        prefetch_beyond(value, size_of::<T>().saturating_sub(1));
    }
}

/// For a list that another thread has just written.
#[inline]
pub fn prefetch_all<T>(list: &[T]) {
    if let Some(first) = list.first() {
        (0..size_of_val(list)).step_by(64).for_each(|offset| prefetch_beyond(first, offset));
    }
}

/// For a list that is appended to now and then, between much else. It asks for the lines to write
/// to, since another core may have been the last to read them.
#[inline]
pub fn prefetch_end<T>(list: &[T]) {
    let end = list.as_ptr_range().end;
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it neither reads nor faults, at any address, and an x86-64 without it skips it.
    unsafe {
        std::arch::asm!(
            "prefetchw [{0} + 128]",
            "prefetchw [{0} + 192]",
            in(reg) end,
            options(nostack, readonly, preserves_flags),
        );
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = end;
}

/// For what is about to be appended behind `value`. A store that misses the cache holds up every
/// copy that follows it, and a node appends in more places than the processor can keep track of.
#[inline]
pub fn prefetch_beyond<T>(value: &T, bytes: usize) {
    fetch(std::ptr::from_ref(value).cast::<u8>().wrapping_add(bytes));
}

#[inline(always)]
fn fetch(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has SSE, and a prefetch neither reads nor faults, at any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Unlike [`Option::insert`] it does not read the place first, and so lets a large value be built right there.
#[inline(always)]
pub fn fill_vacant<T>(place: &mut Option<T>, value: T) -> &mut T {
    debug_assert!(place.is_none(), "its value would leak");
    std::mem::forget(place.replace(value));
    place.as_mut().expect("it was just filled")
}
