//! The server's side of a connection.
//!
//! A stream is forgotten as soon as it has ended or been reset. What still comes for it is dropped,
//! and so is what its call still sends. So a client cannot make a server keep anything by cancelling.

mod inbox;
mod receive;
mod send;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;

use crate::frame::{self, Error, StreamId, WINDOW_DEFAULT, Window};
use crate::headers::Headers;
use inbox::{Inbox, PIECE_BYTES};

/// What a server tells its clients.
#[derive(Clone, Copy)]
pub struct Limits {
    pub streams: u32,
    /// For each stream, and for all together. It must be over HTTP/2's default of 65,535.
    pub window_bytes: u32,
    pub frame_bytes: u32,
    pub header_bytes: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// The fields that were just given are the headers of a new call.
    Opened(StreamId),
    /// More of its request has come, or it has been reset.
    Changed(StreamId),
}

/// The stream is gone: it was cancelled, or its connection has ended.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the caller has gone away")]
pub struct Reset;

/// How much there is of a request that nothing has been read from.
#[derive(Debug, PartialEq, Eq)]
pub enum Request<'a> {
    Whole(&'a [u8]),
    Unfinished,
    TooLong,
}

pub struct Server {
    limits: Limits,
    headers: Headers,
    /// Not a hash table, since the client picks the keys, and since this one shrinks.
    streams: BTreeMap<StreamId, Box<Stream>>,
    last_opened: StreamId,
    /// The memory of all inboxes.
    inboxes: usize,
    blocks: usize,
    window: Window,
    /// What the client lets us send in all, and on a new stream.
    room: i64,
    first_room: i64,
    /// That has grown, so any stream may have room again.
    has_more_room: bool,
    /// Streams whose data waits for the connection. They take turns, from the one after `last_served`.
    ready: BTreeSet<StreamId>,
    last_served: StreamId,
    out: Vec<u8>,
    /// So much of `out` has been written.
    written: usize,
    /// The client has set a size for its table of headers, which our next block must confirm.
    owes_table_size: bool,
    awaits_pong: bool,
}

struct Stream {
    inbox: Inbox,
    window: Window,
    has_request_ended: bool,
    is_read: bool,
    reader: Option<Waker>,
    /// What the client lets us send, less [`Server::first_room`].
    extra_room: i64,
    unsent: Bytes,
    /// They follow `unsent`.
    trailers: Option<&'static [u8]>,
    has_response_ended: bool,
    writer: Option<Waker>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        wake(&mut self.reader);
        wake(&mut self.writer);
    }
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

impl Server {
    pub fn new(limits: Limits) -> Self {
        let mut out = Vec::new();
        let settings = [
            (frame::MAX_CONCURRENT_STREAMS, limits.streams),
            (frame::MAX_FRAME_SIZE, limits.frame_bytes),
            (frame::MAX_HEADER_LIST_SIZE, limits.header_bytes),
        ];
        frame::put_greeting(&mut out, &settings, limits.window_bytes);
        Self {
            limits,
            headers: Headers::default(),
            streams: BTreeMap::new(),
            last_opened: 0,
            inboxes: 0,
            blocks: 0,
            window: Window::new(limits.window_bytes),
            room: WINDOW_DEFAULT.into(),
            first_room: WINDOW_DEFAULT.into(),
            has_more_room: false,
            ready: BTreeSet::new(),
            last_served: 0,
            out,
            written: 0,
            owes_table_size: false,
            awaits_pong: false,
        }
    }

    /// The bytes that it keeps, but for those given to [`Self::send_data`], which have an owner.
    pub fn memory(&self) -> usize {
        /// With its entries in the two trees.
        const STREAM_BYTES: usize = size_of::<Stream>() + 64;
        self.headers.memory()
            + self.streams.len() * STREAM_BYTES
            + self.inboxes
            + self.out.capacity()
    }

    /// How many blocks of headers it has decoded, whether or not they opened a stream.
    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// Shows a request of up to `most` bytes, which can still be read afterwards.
    pub fn peek(&self, id: StreamId, most: usize) -> Result<Request<'_>, Reset> {
        let stream = self.streams.get(&id).ok_or(Reset)?;
        Ok(match stream.has_request_ended {
            _ if stream.inbox.length() > most.min(PIECE_BYTES) => Request::TooLong,
            true => Request::Whole(stream.inbox.first()),
            false => Request::Unfinished,
        })
    }

    /// The next piece of the request, or `None` at its end. The client may then send as much more.
    pub fn poll_read(
        &mut self,
        id: StreamId,
        context: &Context,
    ) -> Poll<Result<Option<Vec<u8>>, Reset>> {
        let stream = self.streams.get_mut(&id).ok_or(Reset)?;
        let Some(piece) = stream.inbox.pop() else {
            if stream.has_request_ended {
                return Poll::Ready(Ok(None));
            }
            stream.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        self.inboxes -= piece.capacity();
        self.window.free(piece.len(), 0, &mut self.out);
        if !stream.has_request_ended {
            stream.window.free(piece.len(), id, &mut self.out);
        }
        Poll::Ready(Ok(Some(piece)))
    }

    /// The rest of the request is dropped. Once the response has ended, the client is told to stop.
    pub fn stop_reading(&mut self, id: StreamId) {
        while let Poll::Ready(Ok(Some(_))) = self.poll_read(id, &Context::from_waker(Waker::noop()))
        {
        }
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.is_read = false;
            self.forget_if_over(id);
        }
    }

    /// Returns false, and sends none, if the last one has not been answered.
    pub fn ping(&mut self) -> bool {
        let is_answered = !std::mem::replace(&mut self.awaits_pong, true);
        if is_answered {
            frame::put(&mut self.out, frame::PING, 0, 0, &[0; 8]);
        }
        is_answered
    }

    /// Tells the client why the connection ends. It names the highest stream there can be, so that
    /// no client takes a call for one that was never acted on.
    pub fn go_away(&mut self, error: Error, text: &str) {
        let (last_stream, code) = (i32::MAX.to_be_bytes(), (error as u32).to_be_bytes());
        let payload = [&last_stream[..], &code, text.as_bytes()].concat();
        frame::put(&mut self.out, frame::GOAWAY, 0, 0, &payload);
    }

    /// Resets every stream and frees all memory.
    pub fn close(&mut self) {
        *self = Self { out: Vec::new(), ..Self::new(self.limits) };
    }

    fn forget_if_over(&mut self, id: StreamId) {
        match self.streams.get(&id).filter(|it| it.has_response_ended) {
            Some(stream) if stream.has_request_ended => self.forget(id),
            Some(stream) if !stream.is_read => self.reset(id, frame::NO_ERROR),
            _ => {}
        }
    }

    fn reset(&mut self, id: StreamId, code: u32) {
        frame::put(&mut self.out, frame::RST_STREAM, 0, id, &code.to_be_bytes());
        self.forget(id);
    }

    fn forget(&mut self, id: StreamId) {
        if let Some(stream) = self.streams.remove(&id) {
            self.ready.remove(&id);
            self.inboxes -= stream.inbox.memory();
            self.window.free(stream.inbox.length(), 0, &mut self.out);
        }
    }
}
