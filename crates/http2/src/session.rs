//! A safe interface to a session of nghttp2.
//!
//! The library calls back only while it reads or writes. A [`Handler`] is lent for just that time, and
//! cannot reach the session, so nothing is entered twice. The library copies all that it is given.

use std::ffi::{CStr, c_int};
use std::fmt;
use std::marker::PhantomData;
use std::ptr::{null, null_mut};

use libnghttp2_sys::*;
use smallvec::SmallVec;

use crate::callbacks::*;
use crate::heap::Heap;

pub type StreamId = i32;
/// A header's name and value.
pub type Field<'a> = (&'a str, &'a [u8]);

/// Why a connection must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Error(c_int);

impl std::error::Error for Error {}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        // SAFETY: it returns a static string for any number.
        let text = unsafe { CStr::from_ptr(nghttp2_strerror(self.0)) };
        write!(f, "HTTP/2: {}", text.to_string_lossy())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Client,
    /// It must say when data has been read, or its peer gets no room for more.
    Server,
}

pub struct Session<H> {
    raw: *mut nghttp2_session,
    heap: Heap,
    handler: PhantomData<fn(&mut H)>,
}

// SAFETY: a session and its heap share nothing with any other, and are not bound to a thread.
unsafe impl<H> Send for Session<H> {}

impl<H> Drop for Session<H> {
    fn drop(&mut self) {
        // SAFETY: the session is ours, and its heap is dropped after this.
        unsafe { nghttp2_session_del(self.raw) }
    }
}

/// What is sent on a stream that has closed is dropped, so most methods ignore the library's result.
impl<H: Handler> Session<H> {
    /// The window is for each stream, and for all together.
    pub fn new(side: Side, settings: &[(nghttp2_settings_id, u32)], window_bytes: u32) -> Self {
        let window = [(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, window_bytes)];
        let entry = |&(id, value)| nghttp2_settings_entry { settings_id: id as i32, value };
        let settings = Vec::from_iter(settings.iter().chain(&window).map(entry));
        let (mut raw, mut callbacks, mut options) = (null_mut(), null_mut(), null_mut());
        let heap = Heap::new();
        // SAFETY: each object is used only once it has been made. The session copies the other two.
        unsafe {
            assert_eq!(nghttp2_session_callbacks_new(&mut callbacks), 0, "out of memory");
            nghttp2_session_callbacks_set_on_begin_frame_callback(
                callbacks,
                Some(frame_begun::<H>),
            );
            nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, Some(headers::<H>));
            nghttp2_session_callbacks_set_on_header_callback(callbacks, Some(field::<H>));
            nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Some(data::<H>));
            nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, Some(received::<H>));
            nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, Some(sent::<H>));
            nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Some(closed::<H>));
            nghttp2_session_callbacks_set_rand_callback(callbacks, Some(randomise));

            assert_eq!(nghttp2_option_new(&mut options), 0, "out of memory");
            nghttp2_option_set_no_auto_window_update(options, (side == Side::Server).into());
            // Nothing is passed on as HTTP, and the few headers that are used are checked there.
            nghttp2_option_set_no_http_messaging(options, 1);
            // It counts a frame again for each read that brings a part of its head.
            nghttp2_option_set_max_continuations(options, 32);
            // Deadlines rightly cancel thousands of calls at once, and as many may be denied while their
            // messages are on the way. Such calls stay charged to their caller until they have ended.
            let unlimited = u32::MAX.into();
            nghttp2_option_set_stream_reset_rate_limit(options, unlimited, unlimited);
            nghttp2_option_set_glitch_rate_limit(options, unlimited, unlimited);

            let new = match side {
                Side::Client => nghttp2_session_client_new3,
                Side::Server => nghttp2_session_server_new3,
            };
            let result = new(&mut raw, callbacks, null_mut(), options, &mut heap.allocator());
            nghttp2_session_callbacks_del(callbacks);
            nghttp2_option_del(options);
            assert_eq!(result, 0, "out of memory");
            assert_eq!(nghttp2_submit_settings(raw, 0, settings.as_ptr(), settings.len()), 0);
            assert_eq!(nghttp2_session_set_local_window_size(raw, 0, 0, window_bytes as i32), 0);
        }
        Self { raw, heap, handler: PhantomData }
    }

    pub fn memory(&self) -> usize {
        self.heap.bytes()
    }

    fn lending<T>(&mut self, handler: &mut H, work: impl FnOnce(*mut nghttp2_session) -> T) -> T {
        // SAFETY: the session is live, and only stores the pointer.
        let lend = |pointer| unsafe { nghttp2_session_set_user_data(self.raw, pointer) };
        lend(std::ptr::from_mut(handler).cast());
        let result = work(self.raw);
        lend(null_mut());
        result
    }

    /// After an error the session is of no more use.
    pub fn receive(&mut self, bytes: &[u8], handler: &mut H) -> Result<(), Error> {
        // SAFETY: the session is live, and keeps no pointer to the bytes, as no callback pauses it.
        let read = |raw| unsafe { nghttp2_session_mem_recv2(raw, bytes.as_ptr(), bytes.len()) };
        checked(self.lending(handler, read)).map(drop)
    }

    /// Appends the next frame. Returns false if none can be sent.
    pub fn write_frame(&mut self, out: &mut Vec<u8>, handler: &mut H) -> Result<bool, Error> {
        let mut start = null();
        // SAFETY: the session is live.
        let write = |raw| unsafe { nghttp2_session_mem_send2(raw, &mut start) };
        let length = checked(self.lending(handler, write))?;
        // SAFETY: so many bytes are there until the session is next used.
        out.extend_from_slice(unsafe { bytes_at(start, length) });
        Ok(length > 0)
    }

    pub fn has_frames(&self) -> bool {
        // SAFETY: the session is live.
        unsafe { nghttp2_session_want_write(self.raw) != 0 }
    }

    /// One side has said that it goes away, and nothing is left to do.
    pub fn has_ended(&self) -> bool {
        // SAFETY: the session is live.
        unsafe { nghttp2_session_want_read(self.raw) == 0 && !self.has_frames() }
    }

    /// Opens a stream. Its body is asked of the handler.
    pub fn send_request(&mut self, fields: &[Field]) -> Result<StreamId, Error> {
        let (pairs, body) = (pairs_of(fields), provider::<H>());
        // SAFETY: the session is live, and copies the pairs, their text and the provider.
        let id = unsafe {
            nghttp2_submit_request2(
                self.raw,
                null(),
                pairs.as_ptr(),
                pairs.len(),
                &body,
                null_mut(),
            )
        };
        checked(id as isize).map(|_| id)
    }

    pub fn send_headers(&mut self, id: StreamId, fields: &[Field], is_end: bool) {
        let (pairs, flags) =
            (pairs_of(fields), if is_end { NGHTTP2_FLAG_END_STREAM as u8 } else { 0 });
        let (start, count) = (pairs.as_ptr(), pairs.len());
        // SAFETY: the session is live, and copies the pairs and their text.
        unsafe { nghttp2_submit_headers(self.raw, flags, id, null(), start, count, null_mut()) };
    }

    /// The handler has a piece for that stream. The one before must all have been taken.
    pub fn announce_data(&mut self, id: StreamId) {
        // SAFETY: the session is live, and copies the provider.
        unsafe { nghttp2_submit_data2(self.raw, 0, id, &provider::<H>()) };
    }

    pub fn reset(&mut self, id: StreamId, code: nghttp2_error_code) {
        // SAFETY: the session is live.
        unsafe { nghttp2_submit_rst_stream(self.raw, 0, id, code) };
    }

    pub fn ping(&mut self) {
        // SAFETY: the session is live, and null stands for a payload of zeros.
        unsafe { nghttp2_submit_ping(self.raw, 0, null()) };
    }

    /// The last that the peer has begun, and that has been read.
    pub fn last_stream(&self) -> StreamId {
        // SAFETY: the session is live.
        unsafe { nghttp2_session_get_last_proc_stream_id(self.raw) }
    }

    pub fn go_away(&mut self, last: StreamId, code: nghttp2_error_code, text: &str) {
        // SAFETY: the session is live, and copies the text.
        unsafe { nghttp2_submit_goaway(self.raw, 0, last, code, text.as_ptr(), text.len()) };
    }

    /// So much has been read of a stream, and its own window may move on.
    pub fn free_stream_window(&mut self, id: StreamId, bytes: usize) {
        // SAFETY: the session is live.
        unsafe { nghttp2_session_consume_stream(self.raw, id, bytes) };
    }

    /// How much of the connection's window the peer has used.
    pub fn window_used(&self) -> usize {
        // SAFETY: the session is live.
        unsafe { nghttp2_session_get_effective_recv_data_length(self.raw) as usize }
    }

    pub fn free_window(&mut self, bytes: usize) {
        // SAFETY: the session is live.
        unsafe { nghttp2_submit_window_update(self.raw, 0, 0, bytes as i32) };
    }
}

fn checked(result: isize) -> Result<usize, Error> {
    result.try_into().map_err(|_| Error(result as c_int))
}

fn pairs_of(fields: &[Field]) -> SmallVec<[nghttp2_nv; 10]> {
    let pair = |(name, value): &Field| nghttp2_nv {
        name: name.as_ptr().cast_mut(),
        value: value.as_ptr().cast_mut(),
        namelen: name.len(),
        valuelen: value.len(),
        flags: 0,
    };
    fields.iter().map(pair).collect()
}

fn provider<H: Handler>() -> nghttp2_data_provider2 {
    let source = nghttp2_data_source { ptr: null_mut() };
    nghttp2_data_provider2 { source, read_callback: Some(next_data::<H>) }
}
