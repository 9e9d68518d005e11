//! Lets nghttp2 allocate from Rust's allocator, and counts the bytes of each session.

use std::alloc::{Layout, alloc, dealloc};
use std::cell::Cell;
use std::ffi::c_void;
use std::ptr::{NonNull, null_mut};

use libnghttp2_sys::nghttp2_mem;

/// Each block begins with its own size, in as many bytes as `malloc` aligns to.
const PREFIX_BYTES: usize = 16;

/// It must outlive the session that uses it, and move between threads only with that.
pub struct Heap(NonNull<Cell<usize>>);

impl Heap {
    pub fn new() -> Self {
        Self(Box::leak(Box::<Cell<usize>>::default()).into())
    }

    pub fn bytes(&self) -> usize {
        // SAFETY: the count lives until we are dropped, and is only ever shared.
        unsafe { self.0.as_ref() }.get()
    }

    pub fn allocator(&self) -> nghttp2_mem {
        nghttp2_mem {
            mem_user_data: self.0.as_ptr().cast(),
            malloc: Some(allocate),
            free: Some(release),
            calloc: Some(allocate_zeroed),
            realloc: Some(reallocate),
        }
    }
}

impl Drop for Heap {
    fn drop(&mut self) {
        // SAFETY: it came from a box, and its session has ended.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}

unsafe extern "C" fn allocate(bytes: usize, count: *mut c_void) -> *mut c_void {
    let size = bytes.saturating_add(PREFIX_BYTES);
    let Ok(layout) = Layout::from_size_align(size, PREFIX_BYTES) else { return null_mut() };
    // SAFETY: the block has room and alignment for its prefix, and `count` is that of a live `Heap`.
    unsafe {
        let Some(block) = NonNull::new(alloc(layout)) else { return null_mut() };
        block.cast().write(size);
        (*count.cast::<Cell<usize>>()).update(|it| it + size);
        block.add(PREFIX_BYTES).as_ptr().cast()
    }
}

unsafe extern "C" fn release(pointer: *mut c_void, count: *mut c_void) {
    if pointer.is_null() {
        return;
    }
    // SAFETY: it came from `allocate`, which checked this layout and wrote the prefix.
    unsafe {
        let block = pointer.byte_sub(PREFIX_BYTES);
        let size: usize = block.cast::<usize>().read();
        (*count.cast::<Cell<usize>>()).update(|it| it - size);
        dealloc(block.cast(), Layout::from_size_align_unchecked(size, PREFIX_BYTES));
    }
}

unsafe extern "C" fn allocate_zeroed(items: usize, each: usize, count: *mut c_void) -> *mut c_void {
    let bytes = items.saturating_mul(each);
    // SAFETY: `count` is passed on, and only the new block is written to.
    unsafe {
        let pointer = allocate(bytes, count);
        if !pointer.is_null() {
            pointer.cast::<u8>().write_bytes(0, bytes);
        }
        pointer
    }
}

unsafe extern "C" fn reallocate(old: *mut c_void, bytes: usize, count: *mut c_void) -> *mut c_void {
    // SAFETY: `old` is null or came from `allocate`, and no more is copied than both blocks hold.
    unsafe {
        let new = allocate(bytes, count);
        if !new.is_null() && !old.is_null() {
            let had = old.byte_sub(PREFIX_BYTES).cast::<usize>().read() - PREFIX_BYTES;
            new.cast::<u8>().copy_from_nonoverlapping(old.cast(), had.min(bytes));
            release(old, count);
        }
        new
    }
}

#[test]
fn blocks_are_counted_until_they_are_freed_and_keep_their_bytes_when_they_move() {
    let heap = Heap::new();
    let count = heap.allocator().mem_user_data;
    // SAFETY: each block is used within its size, and freed once.
    unsafe {
        let block = allocate_zeroed(3, 4, count);
        block.cast::<u8>().write(7);
        let block = reallocate(block, 1_000, count);
        assert_eq!((block.cast::<[u8; 3]>().read(), heap.bytes()), ([7, 0, 0], 1_016));
        assert!(allocate_zeroed(usize::MAX, 2, count).is_null());
        [block, null_mut()].into_iter().for_each(|it| release(it, count));
    }
    assert_eq!(heap.bytes(), 0);
}
