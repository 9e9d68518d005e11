//! Turns responses into frames, as far as the client's windows and the socket allow.

use std::task::{Context, Poll};

use bytes::{Buf, Bytes};

use super::{Reset, Server, wake};
use crate::frame::{self, SENT_BYTES_MAX, StreamId};
use crate::hpack::NO_TABLE;

/// Data stays with its stream while so much waits to be written.
const OUT_BYTES_FULL: usize = 64 << 10;
/// A larger buffer is freed once it has been written.
const OUT_BYTES_KEPT: usize = 1 << 10;

impl Server {
    /// Headers, or trailers once all data has been sent. The block must not use the dynamic table.
    pub fn send_headers(&mut self, id: StreamId, block: &[u8], is_end: bool) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        debug_assert!(stream.unsent.is_empty() && !stream.has_response_ended);
        match std::mem::take(&mut self.owes_table_size) {
            true => frame::put_headers(&mut self.out, id, &[&[NO_TABLE], block].concat(), is_end),
            false => frame::put_headers(&mut self.out, id, block, is_end),
        }
        if is_end {
            stream.has_response_ended = true;
            self.forget_if_over(id);
        }
    }

    /// The next piece must wait for [`Self::poll_sent`]. With `trailers`, this one is the last.
    pub fn send_data(&mut self, id: StreamId, piece: Bytes, trailers: Option<&'static [u8]>) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        debug_assert!(stream.unsent.is_empty() && !stream.has_response_ended);
        // Its writer is running, and needs no waking.
        (stream.unsent, stream.trailers, stream.writer) = (piece, trailers, None);
        self.put_frame_of(id);
    }

    /// It is ready when the stream has no data left to send.
    pub fn poll_sent(&mut self, id: StreamId, context: &Context) -> Poll<Result<(), Reset>> {
        match self.streams.get(&id) {
            Some(stream) if stream.unsent.is_empty() => Poll::Ready(Ok(())),
            _ => self.poll_reset(id, context).map(Err),
        }
    }

    pub fn poll_reset(&mut self, id: StreamId, context: &Context) -> Poll<Reset> {
        let Some(stream) = self.streams.get_mut(&id) else { return Poll::Ready(Reset) };
        stream.writer = Some(context.waker().clone());
        Poll::Pending
    }

    /// Nothing more will be given. Unless the response is complete, the stream is reset.
    pub fn stop_sending(&mut self, id: StreamId) {
        if self.streams.get(&id).is_some_and(|it| !it.has_response_ended && it.trailers.is_none()) {
            self.reset(id, frame::CANCEL);
        }
    }

    pub fn has_output(&self) -> bool {
        !self.out.is_empty()
    }

    /// The client does not read. Its frames must then wait too, since each can ask for another.
    pub fn is_backed_up(&self) -> bool {
        self.out.len() > 2 * OUT_BYTES_FULL
    }

    /// What is to be written next.
    pub fn output(&mut self) -> &[u8] {
        if std::mem::take(&mut self.has_more_room) {
            let waiting = self.streams.iter().filter(|(_, stream)| !stream.unsent.is_empty());
            self.ready = waiting.map(|(&id, _)| id).collect();
        }
        while self.has_room()
            && let Some(&first) = self.ready.first()
        {
            self.last_served = *self.ready.range(self.last_served + 1..).next().unwrap_or(&first);
            self.ready.remove(&self.last_served);
            self.put_frame_of(self.last_served);
        }
        &self.out[self.written..]
    }

    /// So much of [`Self::output`] has been written.
    pub fn advance(&mut self, bytes: usize) {
        self.written += bytes;
        if self.written == self.out.len() {
            self.written = 0;
            match self.out.capacity() > OUT_BYTES_KEPT {
                true => self.out = Vec::new(),
                false => self.out.clear(),
            }
        }
    }

    fn has_room(&self) -> bool {
        self.room > 0 && self.out.len() < OUT_BYTES_FULL
    }

    fn put_frame_of(&mut self, id: StreamId) {
        let shared_room = if self.has_room() { self.room } else { 0 };
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let own_room = self.first_room + stream.extra_room;
        let length =
            shared_room.min(own_room).clamp(0, stream.unsent.len().min(SENT_BYTES_MAX) as i64);
        if length > 0 {
            frame::put(&mut self.out, frame::DATA, 0, id, &stream.unsent[..length as usize]);
            stream.unsent.advance(length as usize);
            stream.extra_room -= length;
            self.room -= length;
        }
        if stream.unsent.is_empty() {
            // An empty piece still keeps its owner.
            stream.unsent = Bytes::new();
            wake(&mut stream.writer);
            if let Some(trailers) = stream.trailers.take() {
                self.send_headers(id, trailers, true);
            }
        } else if own_room > length {
            self.ready.insert(id);
        }
    }
}
