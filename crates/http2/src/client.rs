//! The client's side of a connection, for the load generator's unary calls.
//!
//! A request leaves whole, when the server's windows have room for all of it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::frame::{self, ACK, Error, Frame, StreamId, WINDOW_DEFAULT, WINDOW_MAX, Window};
use crate::headers::Headers;

/// Each call has a `T`, which comes back with its response.
pub struct Client<T> {
    headers: Headers,
    /// With its block of headers and its body.
    queued: VecDeque<(T, Vec<u8>, Bytes)>,
    streams: BTreeMap<StreamId, (T, Response)>,
    next_stream: StreamId,
    streams_max: usize,
    window: Window,
    /// What the server lets us send in all, and on a new stream.
    room: i64,
    first_room: i64,
    out: Vec<u8>,
}

/// What had come when a stream ended or was reset.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Response {
    pub body: Vec<u8>,
    /// Its `grpc-status` was 0.
    pub is_ok: bool,
    /// Headers and trailers, but for those that every successful call has.
    pub fields: Vec<(Vec<u8>, Vec<u8>)>,
}

impl<T> Default for Client<T> {
    fn default() -> Self {
        let mut out = frame::PREFACE.to_vec();
        frame::put_greeting(&mut out, &[(frame::ENABLE_PUSH, 0)], WINDOW_MAX);
        Self {
            headers: Headers::default(),
            queued: VecDeque::new(),
            streams: BTreeMap::new(),
            next_stream: 1,
            streams_max: usize::MAX,
            window: Window::new(WINDOW_MAX),
            room: WINDOW_DEFAULT.into(),
            first_room: WINDOW_DEFAULT.into(),
            out,
        }
    }
}

impl<T> Client<T> {
    /// Calls leave in this order, so a block may refer to the fields of earlier ones.
    pub fn call(&mut self, tag: T, block: Vec<u8>, body: Bytes) {
        self.queued.push_back((tag, block, body));
    }

    /// What is to be written. The caller removes what it has written.
    pub fn output(&mut self) -> Result<&mut Vec<u8>, Error> {
        while self.streams.len() < self.streams_max
            && let Some((tag, block, body)) =
                self.queued.pop_front_if(|it| it.2.len() as i64 <= self.room.min(self.first_room))
        {
            let id = self.next_stream;
            if id > i32::MAX as u32 {
                return Err(Error::OverLimit);
            }
            frame::put_headers(&mut self.out, id, &block, body.is_empty());
            let mut pieces = body.chunks(frame::SENT_BYTES_MAX);
            while let Some(piece) = pieces.next() {
                let flags = if pieces.len() == 0 { frame::END_STREAM } else { 0 };
                frame::put(&mut self.out, frame::DATA, flags, id, piece);
            }
            self.room -= body.len() as i64;
            self.next_stream += 2;
            self.streams.insert(id, (tag, Response::default()));
        }
        Ok(&mut self.out)
    }

    /// Returns the call that the frame ends, if any.
    pub fn receive(&mut self, frame: Frame) -> Result<Option<(T, Response)>, Error> {
        let mut unwanted = Response::default();
        let response = self.streams.get_mut(&frame.stream).map_or(&mut unwanted, |it| &mut it.1);
        let mut is_end = false;
        match frame.kind {
            _ if self.headers.wants(&frame) => {
                let block = self.headers.receive(frame, |name, value| match (name, value) {
                    (b":status", b"200") | (b"content-type", _) => {}
                    (b"grpc-status", b"0") => response.is_ok = true,
                    _ => response.fields.push((name.into(), value.into())),
                })?;
                is_end = block.is_some_and(|it| it.ends_stream);
            }
            frame::DATA => {
                response.body.extend_from_slice(frame.content()?);
                self.window.take(frame.payload.len())?;
                self.window.free(frame.payload.len(), 0, &mut self.out);
                is_end = frame.has(frame::END_STREAM);
            }
            frame::RST_STREAM => is_end = true,
            frame::WINDOW_UPDATE if frame.stream == 0 => self.room += frame.increment()?,
            frame::SETTINGS if !frame.has(ACK) => {
                for (name, value) in frame.settings() {
                    match name {
                        frame::MAX_CONCURRENT_STREAMS => self.streams_max = value as usize,
                        frame::INITIAL_WINDOW_SIZE => self.first_room = value.into(),
                        _ => {}
                    }
                }
                frame::put(&mut self.out, frame::SETTINGS, ACK, 0, &[]);
            }
            frame::PING if !frame.has(ACK) => {
                frame::put(&mut self.out, frame::PING, ACK, 0, frame.payload);
            }
            _ => {}
        }
        Ok(if is_end { self.streams.remove(&frame.stream) } else { None })
    }
}
