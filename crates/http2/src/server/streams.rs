//! A server's streams, as the library's callbacks change them. Each is forgotten as soon as it closes.

use std::collections::BTreeMap;
use std::task::Waker;

use bytes::Bytes;

use super::inbox::Inbox;
use super::{Event, Head, Received};
use crate::callbacks::{Frame, Handler};
use crate::session::{Field, StreamId};

/// What a field counts for beside its text: RFC 9113, section 6.5.2.
const FIELD_BYTES: usize = 32;
/// Headers that decode to more end the connection.
const HEADER_BYTES_FATAL: usize = 64 << 10;
/// So do more frames for all streams between two writes. A flood of them would keep the thread from other callers.
const FRAMES_FOR_ALL_MAX: usize = 8;

#[derive(Default)]
pub struct Streams<H> {
    /// Not a hash table, since the client picks the keys, and since this one shrinks.
    pub open: BTreeMap<StreamId, Box<Stream>>,
    /// Over all inboxes.
    pub unread: usize,
    pub inbox_memory: usize,
    pub received: Received,
    pub events: Vec<Event<H>>,
    /// What the library is to be told, which cannot be done from a callback.
    pub orders: Vec<Order>,
    pub awaits_pong: bool,
    pub frames_for_all: usize,
    header_bytes_max: usize,
    last_opened: StreamId,
    /// The headers that are being decoded.
    head: H,
    header_bytes: usize,
}

pub enum Order {
    SendLastHeaders(StreamId, &'static [Field<'static>]),
    /// The response is complete, and nobody wants the rest of the request.
    StopClient(StreamId),
}

#[derive(Default)]
pub struct Stream {
    pub inbox: Inbox,
    pub has_request_ended: bool,
    pub is_read: bool,
    pub reader: Option<Waker>,
    pub unsent: Bytes,
    /// They follow `unsent`.
    pub trailers: Option<&'static [Field<'static>]>,
    /// All of the response has been given, and all of it has been sent.
    pub is_answered: bool,
    pub has_response_ended: bool,
    pub writer: Option<Waker>,
}

impl Stream {
    pub fn is_sent_in_vain(&self) -> bool {
        self.has_response_ended && !self.has_request_ended && !self.is_read
    }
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

impl<H: Head> Streams<H> {
    pub fn new(header_bytes_max: usize) -> Self {
        Self { header_bytes_max, ..Self::default() }
    }

    fn note_change(&mut self, id: StreamId) {
        if !matches!(self.events.last(), Some(&(Event::Opened(last, _) | Event::Changed(last))) if last == id)
        {
            self.events.push(Event::Changed(id));
        }
    }
}

impl<H: Head> Handler for Streams<H> {
    fn frame_begun(&mut self, frame: Frame) -> bool {
        self.received.frames += 1;
        self.received.header_blocks += usize::from(frame.is_headers);
        self.frames_for_all += usize::from(frame.is_for_all_streams);
        self.frames_for_all <= FRAMES_FOR_ALL_MAX
    }

    fn headers_begun(&mut self) {
        (self.head, self.header_bytes) = (H::default(), 0);
    }

    fn field(&mut self, id: StreamId, name: &[u8], value: &[u8]) -> bool {
        self.received.fields += 1;
        self.header_bytes += FIELD_BYTES + name.len() + value.len();
        // gRPC has no use for a client's trailers.
        if id > self.last_opened && self.header_bytes <= self.header_bytes_max {
            self.head.note(name, value);
        }
        self.header_bytes <= HEADER_BYTES_FATAL
    }

    fn data(&mut self, id: StreamId, bytes: &[u8]) {
        if let Some(stream) = self.open.get_mut(&id).filter(|it| it.is_read) {
            self.inbox_memory -= stream.inbox.memory();
            stream.inbox.push(bytes);
            self.inbox_memory += stream.inbox.memory();
            self.unread += bytes.len();
            wake(&mut stream.reader);
            self.note_change(id);
        }
    }

    fn frame_received(&mut self, frame: Frame) {
        let id = frame.stream;
        self.awaits_pong &= !frame.answers_ping;
        if frame.is_headers && id > self.last_opened {
            self.last_opened = id;
            let stream = self.open.entry(id).or_default();
            let head = std::mem::take(&mut self.head);
            stream.is_read = self.header_bytes <= self.header_bytes_max;
            match stream.is_read {
                true => self.events.push(Event::Opened(id, head)),
                false => self.orders.push(Order::SendLastHeaders(id, &[(":status", b"431")])),
            }
        }
        if frame.ends_stream
            && let Some(stream) = self.open.get_mut(&id)
        {
            stream.has_request_ended = true;
            wake(&mut stream.reader);
            if stream.is_read {
                self.note_change(id);
            }
        }
    }

    fn next_data(&mut self, id: StreamId, most: usize) -> (Bytes, bool) {
        let Some(stream) = self.open.get_mut(&id) else { return (Bytes::new(), true) };
        if stream.unsent.len() > most {
            return (stream.unsent.split_to(most), false);
        }
        self.orders.extend(stream.trailers.take().map(|it| Order::SendLastHeaders(id, it)));
        wake(&mut stream.writer);
        (std::mem::take(&mut stream.unsent), true)
    }

    fn frame_sent(&mut self, frame: Frame) {
        if frame.ends_stream
            && let Some(stream) = self.open.get_mut(&frame.stream)
        {
            stream.has_response_ended = true;
            self.orders.extend(stream.is_sent_in_vain().then_some(Order::StopClient(frame.stream)));
        }
    }

    fn closed(&mut self, id: StreamId) {
        if let Some(stream) = self.open.remove(&id) {
            self.unread -= stream.inbox.length();
            self.inbox_memory -= stream.inbox.memory();
            if stream.is_read && !stream.is_answered {
                self.note_change(id);
            }
        }
    }
}
