//! Lets nghttp2 allocate from an [`Arena`] and from Rust's allocator, and counts the bytes of each session.

use std::alloc::{Layout, alloc, dealloc};
use std::cell::Cell;
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr::{NonNull, null_mut};

use libnghttp2_sys::nghttp2_mem;
use meridian_model::fetch_all;

use crate::arena::{ALIGNMENT, Arena};

/// Each block begins with its own size, in as many bytes as `malloc` aligns to.
const PREFIX_BYTES: usize = ALIGNMENT;

/// It must outlive the session that uses it, and move between threads only with that.
pub struct Heap(NonNull<Store>);

#[repr(C)]
struct Store {
    bytes: Cell<usize>,
    arena: Arena,
}

impl Heap {
    pub fn new() -> Self {
        Self(Box::leak(Box::new(Store { bytes: 0.into(), arena: Arena::new() })).into())
    }

    pub fn bytes(&self) -> usize {
        // SAFETY: the store lives until we are dropped, and is only ever shared.
        unsafe { self.0.as_ref() }.bytes.get()
    }

    /// Brings the arena into the cache, and one other block.
    ///
    /// # Safety
    /// The block is a live one of ours, and the library is not running.
    pub unsafe fn fetch_with(&self, block: *mut c_void) {
        // SAFETY: the caller's, and any bytes are valid for this type.
        unsafe {
            meridian_model::prefetch(self.0.as_ref());
            fetch_all(std::slice::from_raw_parts(block.cast::<MaybeUninit<u8>>(), bytes_of(block)));
            self.0.as_ref().arena.fetch();
        }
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

unsafe extern "C" fn allocate(bytes: usize, store: *mut c_void) -> *mut c_void {
    let layout = Layout::from_size_align(bytes.saturating_add(PREFIX_BYTES), ALIGNMENT);
    let Ok(layout) = layout.map(|it| it.pad_to_align()) else { return null_mut() };
    // SAFETY: the block has room and alignment for its prefix, and `store` is that of a live `Heap`.
    unsafe {
        let (store, size) = (&*store.cast::<Store>(), layout.size());
        let block = store.arena.take(size).or_else(|| NonNull::new(alloc(layout)));
        let Some(block) = block else { return null_mut() };
        block.cast().write(size);
        store.bytes.update(|it| it + size);
        block.add(PREFIX_BYTES).as_ptr().cast()
    }
}

/// At least as many as were asked for.
///
/// # Safety
/// It came from [`allocate`], and is live.
unsafe fn bytes_of(pointer: *mut c_void) -> usize {
    // SAFETY: the caller's.
    unsafe { pointer.byte_sub(PREFIX_BYTES).cast::<usize>().read() - PREFIX_BYTES }
}

unsafe extern "C" fn release(pointer: *mut c_void, store: *mut c_void) {
    if pointer.is_null() {
        return;
    }
    // SAFETY: it came from `allocate`, which checked this layout and wrote the prefix.
    unsafe {
        let (block, size) =
            (pointer.byte_sub(PREFIX_BYTES).cast(), PREFIX_BYTES + bytes_of(pointer));
        let store = &*store.cast::<Store>();
        store.bytes.update(|it| it - size);
        if !store.arena.give_back(block, size) {
            dealloc(block, Layout::from_size_align_unchecked(size, ALIGNMENT));
        }
    }
}

unsafe extern "C" fn allocate_zeroed(items: usize, each: usize, store: *mut c_void) -> *mut c_void {
    let bytes = items.saturating_mul(each);
    // SAFETY: `store` is passed on, and only the new block is written to.
    unsafe {
        let pointer = allocate(bytes, store);
        if !pointer.is_null() {
            pointer.cast::<u8>().write_bytes(0, bytes);
        }
        pointer
    }
}

unsafe extern "C" fn reallocate(old: *mut c_void, bytes: usize, store: *mut c_void) -> *mut c_void {
    // SAFETY: `old` is null or came from `allocate`, and no more is copied than both blocks hold.
    unsafe {
        let new = allocate(bytes, store);
        if !new.is_null() && !old.is_null() {
            new.cast::<u8>().copy_from_nonoverlapping(old.cast(), bytes_of(old).min(bytes));
            release(old, store);
        }
        new
    }
}

#[test]
fn blocks_are_counted_until_they_are_freed_and_keep_their_bytes_when_they_move() {
    let heap = Heap::new();
    let store = heap.allocator().mem_user_data;
    // SAFETY: each block is used within its size, and freed once.
    unsafe {
        let block = allocate_zeroed(3, 4, store);
        block.cast::<u8>().write(7);
        let block = reallocate(block, 1_000, store);
        assert_eq!((block.cast::<[u8; 3]>().read(), heap.bytes()), ([7, 0, 0], 1_024));
        assert!(allocate_zeroed(usize::MAX, 2, store).is_null());
        [block, null_mut()].into_iter().for_each(|it| release(it, store));
    }
    assert_eq!(heap.bytes(), 0);
}
