//! The server's side of a connection.
//!
//! What still comes for a stream that has closed is dropped, and so is what its call still sends.

mod inbox;
mod streams;
#[cfg(test)]
mod tests;

use std::task::{Context, Poll};

use bytes::Bytes;
use libnghttp2_sys::{
    NGHTTP2_CANCEL, NGHTTP2_ENHANCE_YOUR_CALM, NGHTTP2_NO_ERROR,
    NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, NGHTTP2_SETTINGS_MAX_FRAME_SIZE,
    NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE,
};

use crate::session::{Error, Field, Session, Side, StreamId};
use inbox::PIECE_BYTES;
use streams::{Order, Stream, Streams};

/// No more frames are made while so much waits to be written.
const OUT_BYTES_FULL: usize = 48 << 10;
/// A larger buffer is freed once it has been written.
const OUT_BYTES_KEPT: usize = 1 << 10;

/// What a server tells its clients.
#[derive(Clone, Copy)]
pub struct Limits {
    pub streams: u32,
    /// For each stream, and for all together.
    pub window_bytes: u32,
    pub frame_bytes: u32,
    pub header_bytes: u32,
}

/// What is kept of a request's headers.
pub trait Head: Default {
    fn note(&mut self, name: &[u8], value: &[u8]);
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event<H> {
    /// More than its headers may have come already, even its reset.
    Opened(StreamId, H),
    /// More of its request has come, or it has been reset.
    Changed(StreamId),
}

/// Since the connection began, valid or not.
#[derive(Clone, Copy, Default)]
pub struct Received {
    pub frames: usize,
    pub header_blocks: usize,
    pub fields: usize,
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

pub struct Server<H> {
    session: Session<Streams<H>>,
    streams: Streams<H>,
    window_bytes: usize,
    /// What the library needs for a connection that does nothing.
    least_memory: usize,
    out: Vec<u8>,
    /// So much of `out` has been written.
    written: usize,
}

/// For the task that has the socket.
impl<H: Head> Server<H> {
    pub fn new(limits: Limits) -> Self {
        let settings = [
            (NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, limits.streams),
            (NGHTTP2_SETTINGS_MAX_FRAME_SIZE, limits.frame_bytes),
            (NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, limits.header_bytes),
        ];
        let mut session = Session::new(Side::Server, &settings, limits.window_bytes);
        let (mut streams, mut out) = (Streams::new(limits.header_bytes as usize), Vec::new());
        while session.write_frame(&mut out, &mut streams) == Ok(true) {}
        let (window_bytes, least_memory) = (limits.window_bytes as usize, session.memory());
        Self { session, streams, window_bytes, least_memory, out, written: 0 }
    }

    /// What it keeps beyond the least that any does. Pieces given to [`Self::send_data`] are not counted.
    pub fn memory(&self) -> usize {
        /// With its entry in the tree.
        const STREAM_BYTES: usize = size_of::<Stream>() + 48;
        self.session.memory().saturating_sub(self.least_memory)
            + self.streams.open.len() * STREAM_BYTES
            + self.streams.inbox_memory
            + self.out.capacity()
    }

    /// After an error it must be [closed](Self::close).
    pub fn receive(&mut self, bytes: &[u8]) -> Result<Vec<Event<H>>, Error> {
        self.session.receive(bytes, &mut self.streams)?;
        self.follow_orders();
        self.free_window();
        Ok(std::mem::take(&mut self.streams.events))
    }

    /// The calls that have begun, and whose responses have not all been sent.
    pub fn open_streams(&self) -> usize {
        self.streams.open.len()
    }

    pub fn received(&self) -> Received {
        self.streams.received
    }

    /// Whether [`Self::output`] would make a new frame.
    pub fn has_frames(&self) -> bool {
        self.session.has_frames()
    }

    /// What is to be written next.
    pub fn output(&mut self) -> Result<&[u8], Error> {
        self.streams.frames_for_all = 0;
        while self.out.len() < OUT_BYTES_FULL
            && self.session.write_frame(&mut self.out, &mut self.streams)?
        {
            self.follow_orders();
            self.free_window();
        }
        Ok(&self.out[self.written..])
    }

    /// So much of [`Self::output`] has been written.
    pub fn advance(&mut self, bytes: usize) {
        self.written += bytes;
        if self.written == self.out.len() {
            self.written = 0;
            self.out.clear();
            self.out.shrink_to(OUT_BYTES_KEPT);
        }
    }

    /// Returns false, and sends none, if the last one has not been answered.
    pub fn ping(&mut self) -> bool {
        let is_answered = !std::mem::replace(&mut self.streams.awaits_pong, true);
        if is_answered {
            self.session.ping();
        }
        is_answered
    }

    /// Tells the client of the limit for which its connection ends. It names the highest stream there
    /// can be, so that no client takes a call for one that was never acted on.
    pub fn go_away(&mut self, limit: &str) {
        self.session.go_away(StreamId::MAX, NGHTTP2_ENHANCE_YOUR_CALM, limit);
    }

    /// Tells the client that its later calls were never acted on. Nothing more may be read.
    pub fn shut_down(&mut self) {
        self.session.go_away(self.session.last_stream(), NGHTTP2_NO_ERROR, "the node is stopping");
    }

    /// The client has broken a rule, or has said that it goes away and has no more calls.
    pub fn has_ended(&self) -> bool {
        self.session.has_ended()
    }

    /// Every call finds its stream reset.
    pub fn close(&mut self) {
        (self.streams, self.out, self.written) = Default::default();
        self.session = Session::new(Side::Server, &[], self.window_bytes as u32);
    }

    fn follow_orders(&mut self) {
        while let Some(order) = self.streams.orders.pop() {
            match order {
                Order::SendLastHeaders(id, fields) => self.session.send_headers(id, fields, true),
                Order::StopClient(id) => self.session.reset(id, NGHTTP2_NO_ERROR),
            }
        }
        self.streams.orders.shrink_to(4);
    }

    /// The less room the client has, the sooner it is given more. The library would wait until half the
    /// window is free, so one stream that stalled with the other half would stop them all.
    fn free_window(&mut self) {
        let used = self.session.window_used();
        let freed = used.saturating_sub(self.streams.unread);
        if freed > self.window_bytes.saturating_sub(used) / 2 {
            self.session.free_window(freed);
        }
    }
}

/// For calls.
impl<H: Head> Server<H> {
    /// Shows a request of up to `most` bytes, which can still be read afterwards.
    pub fn peek(&self, id: StreamId, most: usize) -> Result<Request<'_>, Reset> {
        let stream = self.streams.open.get(&id).ok_or(Reset)?;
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
        let stream = self.streams.open.get_mut(&id).ok_or(Reset)?;
        let Some(piece) = stream.inbox.pop() else {
            if stream.has_request_ended {
                return Poll::Ready(Ok(None));
            }
            stream.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        self.streams.inbox_memory -= piece.capacity();
        self.free(id, piece.len());
        Poll::Ready(Ok(Some(piece)))
    }

    /// The rest of the request is dropped. Once the response has ended, the client is told to stop.
    pub fn stop_reading(&mut self, id: StreamId) {
        let Some(stream) = self.streams.open.get_mut(&id) else { return };
        let inbox = std::mem::take(&mut stream.inbox);
        stream.is_read = false;
        if stream.is_sent_in_vain() {
            self.session.reset(id, NGHTTP2_NO_ERROR);
        }
        self.streams.inbox_memory -= inbox.memory();
        self.free(id, inbox.length());
    }

    fn free(&mut self, id: StreamId, bytes: usize) {
        self.streams.unread -= bytes;
        self.session.free_stream_window(id, bytes);
        self.free_window();
    }

    /// Headers, or trailers once all data has been sent.
    pub fn send_headers(&mut self, id: StreamId, fields: &[Field], is_end: bool) {
        let Some(stream) = self.streams.open.get_mut(&id) else { return };
        debug_assert!(stream.unsent.is_empty() && !stream.is_answered);
        stream.is_answered = is_end;
        self.session.send_headers(id, fields, is_end);
    }

    /// The next piece must wait for [`Self::poll_sent`]. With `trailers`, this one is the last.
    pub fn send_data(
        &mut self,
        id: StreamId,
        piece: Bytes,
        trailers: Option<&'static [Field<'static>]>,
    ) {
        let Some(stream) = self.streams.open.get_mut(&id) else { return };
        debug_assert!(stream.unsent.is_empty() && !stream.is_answered);
        if !piece.is_empty() {
            (stream.unsent, stream.trailers, stream.is_answered) =
                (piece, trailers, trailers.is_some());
            self.session.announce_data(id);
        } else if let Some(trailers) = trailers {
            self.send_headers(id, trailers, true);
        }
    }

    /// It is ready when the stream has no data left to send.
    pub fn poll_sent(&mut self, id: StreamId, context: &Context) -> Poll<Result<(), Reset>> {
        match self.streams.open.get(&id) {
            Some(stream) if stream.unsent.is_empty() => Poll::Ready(Ok(())),
            _ => self.poll_reset(id, context).map(Err),
        }
    }

    pub fn poll_reset(&mut self, id: StreamId, context: &Context) -> Poll<Reset> {
        let Some(stream) = self.streams.open.get_mut(&id) else { return Poll::Ready(Reset) };
        stream.writer = Some(context.waker().clone());
        Poll::Pending
    }

    /// Nothing more will be given. Unless the response is complete, the stream is reset.
    pub fn stop_sending(&mut self, id: StreamId) {
        if self.streams.open.get(&id).is_some_and(|it| !it.is_answered) {
            self.session.reset(id, NGHTTP2_CANCEL);
        }
    }
}
