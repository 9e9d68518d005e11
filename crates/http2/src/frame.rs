//! Frames: RFC 9113, sections 4 and 6.

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const HEAD_BYTES: usize = 9;
/// Every peer takes a frame of this size, so none that is sent is longer.
pub const SENT_BYTES_MAX: usize = 16 << 10;
pub const WINDOW_DEFAULT: u32 = 65_535;
pub const WINDOW_MAX: u32 = i32::MAX as u32;

pub const DATA: u8 = 0x0;
pub const HEADERS: u8 = 0x1;
pub const RST_STREAM: u8 = 0x3;
pub const SETTINGS: u8 = 0x4;
pub const PUSH_PROMISE: u8 = 0x5;
pub const PING: u8 = 0x6;
pub const GOAWAY: u8 = 0x7;
pub const WINDOW_UPDATE: u8 = 0x8;
pub const CONTINUATION: u8 = 0x9;

pub const ACK: u8 = 0x1;
pub const END_STREAM: u8 = 0x1;
pub const END_HEADERS: u8 = 0x4;
pub const PADDED: u8 = 0x8;
pub const HAS_PRIORITY: u8 = 0x20;

pub const HEADER_TABLE_SIZE: u16 = 0x1;
pub const ENABLE_PUSH: u16 = 0x2;
pub const MAX_CONCURRENT_STREAMS: u16 = 0x3;
pub const INITIAL_WINDOW_SIZE: u16 = 0x4;
pub const MAX_FRAME_SIZE: u16 = 0x5;
pub const MAX_HEADER_LIST_SIZE: u16 = 0x6;

pub const NO_ERROR: u32 = 0x0;
pub const REFUSED_STREAM: u32 = 0x7;
pub const CANCEL: u32 = 0x8;

pub type StreamId = u32;

/// Why a connection must end, with its code on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the peer broke a rule of HTTP/2")]
    Protocol = 0x1,
    #[error("the peer overran a window of HTTP/2")]
    FlowControl = 0x3,
    #[error("a frame of HTTP/2 has the wrong size")]
    FrameSize = 0x6,
    #[error("malformed HTTP/2 headers")]
    Compression = 0x9,
    #[error("the peer is over a limit")]
    OverLimit = 0xb,
}

#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    pub(crate) kind: u8,
    pub(crate) flags: u8,
    pub(crate) stream: StreamId,
    pub(crate) payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Checks what can be checked without knowing the connection.
    fn parse(whole: &'a [u8]) -> Result<Self, Error> {
        let (&[_, _, _, kind, flags, stream @ ..], payload) =
            whole.split_first_chunk::<HEAD_BYTES>().ok_or(Error::FrameSize)?;
        let (stream, length) = (u32::from_be_bytes(stream) & WINDOW_MAX, payload.len());
        let (is_in_place, is_sized) = match kind {
            DATA | HEADERS | CONTINUATION => (stream % 2 == 1, true),
            RST_STREAM => (stream % 2 == 1, length == 4),
            SETTINGS if flags & ACK != 0 => (stream == 0, length == 0),
            SETTINGS => (stream == 0, length % 6 == 0),
            PUSH_PROMISE => (false, true),
            PING => (stream == 0, length == 8),
            GOAWAY => (stream == 0, length >= 8),
            WINDOW_UPDATE => (true, length == 4),
            _ => (true, true),
        };
        match (is_in_place, is_sized) {
            (false, _) => Err(Error::Protocol),
            (_, false) => Err(Error::FrameSize),
            _ => Ok(Self { kind, flags, stream, payload }),
        }
    }

    pub(crate) fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of DATA or HEADERS, without padding and priority.
    pub(crate) fn content(&self) -> Result<&'a [u8], Error> {
        let mut rest = self.payload;
        let mut unwrap = || {
            let padding = if self.has(PADDED) { *rest.split_off_first()? } else { 0 };
            if self.kind == HEADERS && self.has(HAS_PRIORITY) {
                rest = rest.get(5..)?;
            }
            rest.get(..rest.len().checked_sub(padding.into())?)
        };
        unwrap().ok_or(Error::Protocol)
    }

    /// Of WINDOW_UPDATE.
    pub(crate) fn increment(&self) -> Result<i64, Error> {
        let bytes = *self.payload.first_chunk().ok_or(Error::FrameSize)?;
        match u32::from_be_bytes(bytes) & WINDOW_MAX {
            0 => Err(Error::Protocol),
            increment => Ok(increment.into()),
        }
    }

    pub(crate) fn settings(&self) -> impl Iterator<Item = (u16, u32)> + use<'a> {
        let setting =
            |&[a, b, value @ ..]: &[u8; 6]| (u16::from_be_bytes([a, b]), u32::from_be_bytes(value));
        self.payload.as_chunks().0.iter().map(setting)
    }
}

/// Cuts bytes into frames. It copies only a frame that comes in several reads.
pub struct Deframer {
    /// What is still to come of it.
    preface: &'static [u8],
    payload_max: usize,
    /// It grows with what has come, so a length that is only claimed costs nothing.
    partial: Vec<u8>,
}

impl Deframer {
    pub fn for_server(payload_max: usize) -> Self {
        Self { preface: PREFACE, payload_max, partial: Vec::new() }
    }

    pub fn for_client() -> Self {
        Self { preface: &[], payload_max: SENT_BYTES_MAX, partial: Vec::new() }
    }

    pub fn memory(&self) -> usize {
        self.partial.capacity()
    }

    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        mut each: impl FnMut(Frame) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let length = self.preface.len().min(bytes.len());
        if length > 0 && self.preface.split_off(..length) != bytes.split_off(..length) {
            return Err(Error::Protocol);
        }
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some(whole) = bytes.split_off(..self.needed(bytes)?)
            {
                each(Frame::parse(whole)?)?;
                continue;
            }
            let missing = self.needed(&self.partial)? - self.partial.len();
            let (part, rest) = bytes.split_at(missing.min(bytes.len()));
            self.partial.extend_from_slice(part);
            bytes = rest;
            if self.partial.len() == self.needed(&self.partial)? {
                each(Frame::parse(&std::mem::take(&mut self.partial))?)?;
            }
        }
        Ok(())
    }

    /// The length of the frame that begins so, as far as that can be told yet.
    fn needed(&self, start: &[u8]) -> Result<usize, Error> {
        let &[a, b, c, ..] = start else { return Ok(HEAD_BYTES) };
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        if length > self.payload_max { Err(Error::FrameSize) } else { Ok(HEAD_BYTES + length) }
    }
}

pub fn put(out: &mut Vec<u8>, kind: u8, flags: u8, stream: StreamId, payload: &[u8]) {
    let ([_, a, b, c], [d, e, f, g]) = ((payload.len() as u32).to_be_bytes(), stream.to_be_bytes());
    out.reserve(HEAD_BYTES + payload.len());
    out.extend_from_slice(&[a, b, c, kind, flags, d, e, f, g]);
    out.extend_from_slice(payload);
}

pub fn put_headers(out: &mut Vec<u8>, stream: StreamId, mut block: &[u8], is_end: bool) {
    let (mut kind, mut flags) = (HEADERS, if is_end { END_STREAM } else { 0 });
    while block.len() > SENT_BYTES_MAX {
        put(out, kind, flags, stream, &block[..SENT_BYTES_MAX]);
        (kind, flags, block) = (CONTINUATION, 0, &block[SENT_BYTES_MAX..]);
    }
    put(out, kind, flags | END_HEADERS, stream, block);
}

/// What each side says first: its settings, and the window that it gives each stream and all of them.
pub fn put_greeting(out: &mut Vec<u8>, settings: &[(u16, u32)], window: u32) {
    let mut payload = Vec::new();
    for (name, value) in settings.iter().chain(&[(INITIAL_WINDOW_SIZE, window)]) {
        payload.extend(name.to_be_bytes().into_iter().chain(value.to_be_bytes()));
    }
    put(out, SETTINGS, 0, 0, &payload);
    put(out, WINDOW_UPDATE, 0, 0, &(window - WINDOW_DEFAULT).to_be_bytes());
}

/// How much the peer may still send, on a stream or on the connection.
pub struct Window {
    left: u32,
    /// It has been read, and the peer has not been told.
    freed: u32,
}

impl Window {
    pub fn new(bytes: u32) -> Self {
        Self { left: bytes, freed: 0 }
    }

    pub fn take(&mut self, bytes: usize) -> Result<(), Error> {
        self.left = self.left.checked_sub(bytes as u32).ok_or(Error::FlowControl)?;
        Ok(())
    }

    /// The less room the peer has, the sooner it is told of more.
    pub fn free(&mut self, bytes: usize, stream: StreamId, out: &mut Vec<u8>) {
        self.freed += bytes as u32;
        if self.freed > self.left / 2 {
            put(out, WINDOW_UPDATE, 0, stream, &self.freed.to_be_bytes());
            self.left += std::mem::take(&mut self.freed);
        }
    }
}
