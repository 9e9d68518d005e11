//! Acts on a client's frames. No frame costs work for more than one stream.

use bytes::Bytes;

use super::{Event, Inbox, Server, Stream, wake};
use crate::frame::{self, ACK, Error, Frame, SENT_BYTES_MAX, StreamId, WINDOW_MAX, Window};
use crate::headers::Block;
use crate::hpack;

/// Checks a request's pseudo-headers: RFC 9113, section 8.3.
#[derive(Default)]
struct PseudoHeaders {
    seen: [bool; 4],
    are_over: bool,
    are_malformed: bool,
}

impl PseudoHeaders {
    fn note(&mut self, name: &[u8], value: &[u8]) {
        let at = match name {
            b":authority" => 0,
            b":method" => 1,
            b":scheme" => 2,
            b":path" if !value.is_empty() => 3,
            [] | [b':', ..] => return self.are_malformed = true,
            _ => return self.are_over = true,
        };
        self.are_malformed |= std::mem::replace(&mut self.seen[at], true) || self.are_over;
    }

    fn are_valid(&self) -> bool {
        !self.are_malformed && matches!(self.seen, [_, true, true, true])
    }
}

impl Server {
    /// `each` is given the names and values of headers. They matter only if a stream is opened.
    pub fn receive(
        &mut self,
        frame: Frame,
        mut each: impl FnMut(&[u8], &[u8]),
    ) -> Result<Option<Event>, Error> {
        let id = frame.stream;
        if self.headers.wants(&frame) {
            let mut pseudo = PseudoHeaders::default();
            let checked = |name: &[u8], value: &[u8]| {
                pseudo.note(name, value);
                each(name, value);
            };
            let Some(block) = self.headers.receive(frame, checked)? else { return Ok(None) };
            self.blocks += 1;
            if id > self.last_opened {
                return Ok(self.open(&block, pseudo.are_valid()));
            }
            if !block.ends_stream {
                return Err(Error::Protocol);
            }
            // gRPC has no use for a client's trailers.
            self.take_data(id, &[], 0, true)?;
            return Ok(Some(Event::Changed(id)));
        }
        match frame.kind {
            frame::DATA | frame::RST_STREAM | frame::WINDOW_UPDATE if id > self.last_opened => {
                return Err(Error::Protocol);
            }
            frame::DATA => {
                let is_end = frame.has(frame::END_STREAM);
                self.take_data(id, frame.content()?, frame.payload.len(), is_end)?;
                return Ok(Some(Event::Changed(id)));
            }
            frame::RST_STREAM => {
                self.forget(id);
                return Ok(Some(Event::Changed(id)));
            }
            frame::WINDOW_UPDATE => self.add_room(id, frame.increment()?)?,
            frame::SETTINGS if !frame.has(ACK) => self.follow_settings(frame)?,
            frame::PING if frame.has(ACK) => self.awaits_pong = false,
            frame::PING => frame::put(&mut self.out, frame::PING, ACK, 0, frame.payload),
            // After GOAWAY it is the client that closes the connection, when its calls have ended.
            _ => {}
        }
        Ok(None)
    }

    fn open(&mut self, block: &Block, is_valid: bool) -> Option<Event> {
        let id = block.stream;
        self.last_opened = id;
        if !is_valid || self.streams.len() >= self.limits.streams as usize {
            self.reset(id, if is_valid { frame::REFUSED_STREAM } else { Error::Protocol as u32 });
            return None;
        }
        let fits = block.bytes <= self.limits.header_bytes as usize;
        let stream = Stream {
            inbox: Inbox::default(),
            window: Window::new(self.limits.window_bytes),
            has_request_ended: block.ends_stream,
            is_read: fits,
            reader: None,
            extra_room: 0,
            unsent: Bytes::new(),
            trailers: None,
            has_response_ended: false,
            writer: None,
        };
        self.streams.insert(id, Box::new(stream));
        if !fits {
            let mut too_large = Vec::new();
            hpack::put_plain(&mut too_large, ":status", b"431");
            self.send_headers(id, &too_large, true);
        }
        fits.then_some(Event::Opened(id))
    }

    /// `length` includes the padding, which counts against the windows too.
    fn take_data(
        &mut self,
        id: StreamId,
        bytes: &[u8],
        length: usize,
        is_end: bool,
    ) -> Result<(), Error> {
        self.window.take(length)?;
        let mut dropped = length;
        if let Some(stream) = self.streams.get_mut(&id) {
            if stream.has_request_ended {
                return Err(Error::Protocol);
            }
            stream.window.take(length)?;
            stream.has_request_ended = is_end;
            if stream.is_read {
                self.inboxes -= stream.inbox.memory();
                stream.inbox.push(bytes);
                self.inboxes += stream.inbox.memory();
                dropped -= bytes.len();
                wake(&mut stream.reader);
            }
            match is_end {
                true => self.forget_if_over(id),
                false => stream.window.free(dropped, id, &mut self.out),
            }
        }
        self.window.free(dropped, 0, &mut self.out);
        Ok(())
    }

    fn add_room(&mut self, id: StreamId, bytes: i64) -> Result<(), Error> {
        let room = if id == 0 {
            self.room += bytes;
            self.room
        } else if let Some(stream) = self.streams.get_mut(&id) {
            if !stream.unsent.is_empty() {
                self.ready.insert(id);
            }
            stream.extra_room += bytes;
            self.first_room + stream.extra_room
        } else {
            0
        };
        if room > WINDOW_MAX.into() { Err(Error::FlowControl) } else { Ok(()) }
    }

    fn follow_settings(&mut self, frame: Frame) -> Result<(), Error> {
        for (name, value) in frame.settings() {
            match name {
                frame::HEADER_TABLE_SIZE => self.owes_table_size = true,
                frame::INITIAL_WINDOW_SIZE if value > WINDOW_MAX => return Err(Error::FlowControl),
                frame::INITIAL_WINDOW_SIZE => {
                    self.has_more_room |= i64::from(value) > self.first_room;
                    self.first_room = value.into();
                }
                frame::ENABLE_PUSH if value > 1 => return Err(Error::Protocol),
                frame::MAX_FRAME_SIZE if !(SENT_BYTES_MAX..1 << 24).contains(&(value as usize)) => {
                    return Err(Error::Protocol);
                }
                _ => {}
            }
        }
        frame::put(&mut self.out, frame::SETTINGS, ACK, 0, &[]);
        Ok(())
    }
}
