//! What a client has sent on one stream, and its call has not yet read.

use std::collections::VecDeque;

/// Small frames are joined into pieces of up to this size.
pub const PIECE_BYTES: usize = 8 << 10;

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

    pub fn push(&mut self, bytes: &[u8]) {
        self.length += bytes.len();
        match self.pieces.back_mut() {
            _ if bytes.is_empty() => {}
            Some(last) if last.len() + bytes.len() <= PIECE_BYTES => {
                self.capacity -= last.capacity();
                last.extend_from_slice(bytes);
                self.capacity += last.capacity();
            }
            _ => {
                self.pieces.push_back(bytes.to_vec());
                self.capacity += bytes.len();
            }
        }
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let piece = self.pieces.pop_front()?;
        self.length -= piece.len();
        self.capacity -= piece.capacity();
        Some(piece)
    }
}
