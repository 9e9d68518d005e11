//! Passes nghttp2's callbacks on to a [`Handler`].
//!
//! Only the library may call the functions here. Its pointers are valid for the call, and `user` is
//! null or the handler that the session has been lent.

use std::ffi::{c_int, c_void};

use bytes::Bytes;
use libnghttp2_sys::*;

use crate::StreamId;

#[derive(Clone, Copy)]
pub struct Frame {
    pub stream: StreamId,
    pub is_headers: bool,
    pub ends_stream: bool,
    pub answers_ping: bool,
    /// The library goes through every open stream for it.
    pub is_for_all_streams: bool,
}

pub trait Handler {
    /// Any frame has begun to come, which may yet prove faulty. Returns false to end the connection.
    fn frame_begun(&mut self, _: Frame) -> bool {
        true
    }
    fn headers_begun(&mut self) {}
    /// Returns false to end the connection.
    fn field(&mut self, stream: StreamId, name: &[u8], value: &[u8]) -> bool;
    fn data(&mut self, stream: StreamId, bytes: &[u8]);
    fn frame_received(&mut self, _: Frame) {}
    /// Up to so many bytes of what was announced for a stream, and whether they are the last of it.
    fn next_data(&mut self, stream: StreamId, most: usize) -> (Bytes, bool);
    fn frame_sent(&mut self, _: Frame) {}
    fn closed(&mut self, stream: StreamId);
}

impl From<nghttp2_frame_hd> for Frame {
    fn from(head: nghttp2_frame_hd) -> Self {
        let (kind, has) = (u32::from(head.type_), |flag| u32::from(head.flags) & flag != 0u32);
        Self {
            stream: head.stream_id,
            is_headers: kind == NGHTTP2_HEADERS,
            ends_stream: matches!(kind, NGHTTP2_HEADERS | NGHTTP2_DATA)
                && has(NGHTTP2_FLAG_END_STREAM),
            answers_ping: kind == NGHTTP2_PING && has(NGHTTP2_FLAG_ACK),
            is_for_all_streams: matches!(kind, NGHTTP2_SETTINGS | NGHTTP2_GOAWAY),
        }
    }
}

type Raw = *mut nghttp2_session;
type User = *mut c_void;

/// With no bytes, the pointer may be null.
pub unsafe fn bytes_at<'a>(start: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: the caller has been given that many bytes.
    if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(start, length) } }
}

unsafe fn tell<H>(user: User, act: impl FnOnce(&mut H)) -> c_int {
    // SAFETY: nothing else uses a handler while it is lent.
    unsafe { user.cast::<H>().as_mut() }.map(act).map_or(NGHTTP2_ERR_CALLBACK_FAILURE, |()| 0)
}

pub unsafe extern "C" fn frame_begun<H: Handler>(
    _: Raw,
    head: *const nghttp2_frame_hd,
    user: User,
) -> c_int {
    let mut goes_on = false;
    // SAFETY: the library is the caller.
    unsafe { tell(user, |it: &mut H| goes_on = it.frame_begun((*head).into())) };
    if goes_on { 0 } else { NGHTTP2_ERR_CALLBACK_FAILURE }
}

pub unsafe extern "C" fn headers<H: Handler>(_: Raw, _: *const nghttp2_frame, user: User) -> c_int {
    // SAFETY: the library is the caller.
    unsafe { tell(user, H::headers_begun) }
}

pub unsafe extern "C" fn field<H: Handler>(
    _: Raw,
    frame: *const nghttp2_frame,
    name: *const u8,
    name_length: usize,
    value: *const u8,
    value_length: usize,
    _flags: u8,
    user: User,
) -> c_int {
    let mut goes_on = false;
    // SAFETY: the library is the caller, and every kind of frame begins with its head.
    unsafe {
        let (name, value) = (bytes_at(name, name_length), bytes_at(value, value_length));
        tell(user, |it: &mut H| goes_on = it.field((*frame).hd.stream_id, name, value));
    }
    if goes_on { 0 } else { NGHTTP2_ERR_CALLBACK_FAILURE }
}

pub unsafe extern "C" fn data<H: Handler>(
    _: Raw,
    _flags: u8,
    stream: StreamId,
    start: *const u8,
    length: usize,
    user: User,
) -> c_int {
    // SAFETY: the library is the caller.
    unsafe { tell(user, |it: &mut H| it.data(stream, bytes_at(start, length))) }
}

pub unsafe extern "C" fn received<H: Handler>(
    _: Raw,
    frame: *const nghttp2_frame,
    user: User,
) -> c_int {
    // SAFETY: the library is the caller, and every kind of frame begins with its head.
    unsafe { tell(user, |it: &mut H| it.frame_received((*frame).hd.into())) }
}

pub unsafe extern "C" fn sent<H: Handler>(
    _: Raw,
    frame: *const nghttp2_frame,
    user: User,
) -> c_int {
    // SAFETY: the library is the caller, and every kind of frame begins with its head.
    unsafe { tell(user, |it: &mut H| it.frame_sent((*frame).hd.into())) }
}

pub unsafe extern "C" fn closed<H: Handler>(_: Raw, stream: StreamId, _: u32, user: User) -> c_int {
    // SAFETY: the library is the caller.
    unsafe { tell(user, |it: &mut H| it.closed(stream)) }
}

pub unsafe extern "C" fn next_data<H: Handler>(
    _: Raw,
    stream: StreamId,
    room: *mut u8,
    most: usize,
    flags: *mut u32,
    _: *mut nghttp2_data_source,
    user: User,
) -> isize {
    let mut result = NGHTTP2_ERR_CALLBACK_FAILURE as isize;
    // SAFETY: the library is the caller, and no more is copied than it has room for.
    unsafe {
        tell(user, |it: &mut H| {
            let (bytes, is_last) = it.next_data(stream, most);
            assert!(bytes.len() <= most);
            room.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            *flags |= if is_last { NGHTTP2_DATA_FLAG_EOF } else { 0 };
            result = bytes.len() as isize;
        });
    }
    result
}

/// Seeds the library's table of streams, whose keys the peer picks.
pub unsafe extern "C" fn randomise(room: *mut u8, length: usize) {
    // SAFETY: the library is the caller, and has room for so many bytes.
    (0..length).for_each(|at| unsafe { room.add(at).write(rand::random()) });
}
