//! What a client has sent on one stream, and its call has not yet read.

use std::collections::VecDeque;

/// Frames are joined into pieces. A first one of up to this size is no larger than it must be.
pub const PIECE_BYTES: usize = 8 << 10;
/// The others all have this room, so that a client cannot spread its bytes over the allocator's classes of size.
const LATER_PIECE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Inbox {
    pieces: VecDeque<Vec<u8>>,
    /// Of the pieces.
    length: usize,
    capacity: usize,
}

impl Inbox {
    pub fn length(&self) -> usize {
        self.length
    }

    pub fn memory(&self) -> usize {
        self.capacity + self.pieces.capacity() * size_of::<Vec<u8>>()
    }

    /// That is all of it, if it is no longer than [`PIECE_BYTES`].
    pub fn first(&self) -> &[u8] {
        self.pieces.front().map_or(&[], Vec::as_slice)
    }

    pub fn push(&mut self, mut bytes: &[u8]) {
        self.length += bytes.len();
        while !bytes.is_empty() {
            let room = |piece: &Vec<u8>| piece.capacity().max(PIECE_BYTES) - piece.len();
            if self.pieces.back().is_none_or(|last| room(last) == 0) {
                let is_small = self.pieces.is_empty() && bytes.len() <= PIECE_BYTES;
                let size = if is_small { bytes.len() } else { LATER_PIECE_BYTES };
                self.pieces.push_back(Vec::with_capacity(size));
                self.capacity += size;
            }
            let last = self.pieces.back_mut().expect("one has room");
            let (taken, rest) = bytes.split_at(room(last).min(bytes.len()));
            self.capacity -= last.capacity();
            last.extend_from_slice(taken);
            self.capacity += last.capacity();
            bytes = rest;
        }
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let piece = self.pieces.pop_front()?;
        self.length -= piece.len();
        self.capacity -= piece.capacity();
        Some(piece)
    }
}
