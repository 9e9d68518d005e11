//! The memory that one connection makes the node keep. It is free of I/O.
//!
//! Calls are charged for what they allocate. HTTP/2 does not say what it keeps, so that is worked
//! out from the counts of its streams and frames. Its tables and buffers never shrink, so they are
//! charged at the most that they have held.

/// An entry in one of HTTP/2's tables: a stream, or a frame on its way in or out.
const SLOT_BYTES: usize = 320;
/// The headers and trailers of an answer, which stay with their stream until they are sent.
const STREAM_BYTES: usize = 1 << 10;
/// What TLS and HTTP/2 have encoded for a caller that does not read.
const BLOCKED_BYTES: usize = 96 << 10;
/// Buffers and tables up to this size are part of what every connection costs.
const ORDINARY_BYTES: usize = 28 << 10;

#[derive(Default)]
pub struct Usage {
    pub charged: usize,
    /// Pieces of answers that HTTP/2 has not sent.
    pub pieces: usize,
    /// The caller does not read its socket.
    pub is_blocked: bool,
    /// All that HTTP/2 remembers, which includes those that it has reset or refused.
    pub streams: usize,
    /// What HTTP/2 keeps in order to read.
    pub buffers: usize,
    most_received_frames: usize,
    most_slots: usize,
}

impl Usage {
    pub fn bytes(&self) -> usize {
        let lasting = self.buffers + SLOT_BYTES * (self.most_slots + self.most_received_frames);
        self.charged
            + STREAM_BYTES * self.streams
            + BLOCKED_BYTES * usize::from(self.is_blocked)
            + lasting.saturating_sub(ORDINARY_BYTES)
    }

    /// HTTP/2 held so many at once, before they were taken from it.
    pub fn received(&mut self, frames: usize) {
        self.most_received_frames = self.most_received_frames.max(frames);
    }

    /// After every change. A stream's trailers may wait behind its pieces, and if the socket is
    /// full, so do its headers and a reset.
    pub(super) fn note_slots(&mut self) {
        let slots = self.pieces + self.streams * if self.is_blocked { 4 } else { 2 };
        self.most_slots = self.most_slots.max(slots);
    }
}

#[test]
fn tables_stay_charged_after_they_have_emptied() {
    let mut usage = Usage { streams: 1, pieces: 100_000, ..Usage::default() };
    usage.note_slots();
    (usage.streams, usage.pieces) = (0, 0);
    usage.note_slots();
    assert!(usage.bytes() > 99_000 * SLOT_BYTES);
}
