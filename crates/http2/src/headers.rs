//! Joins the frames of a block of headers, and decodes it.

use crate::frame::{CONTINUATION, END_HEADERS, END_STREAM, Error, Frame, HEADERS, StreamId};
use crate::hpack::{Decoder, FIELD_BYTES};

/// A block that is longer, before or after it is decoded, ends the connection.
const BLOCK_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Headers {
    decoder: Decoder,
    begun: Option<(Block, Vec<u8>)>,
}

pub struct Block {
    pub stream: StreamId,
    pub ends_stream: bool,
    /// As a limit on headers counts them.
    pub bytes: usize,
}

impl Headers {
    pub fn memory(&self) -> usize {
        self.decoder.memory() + self.begun.as_ref().map_or(0, |it| it.1.capacity())
    }

    /// Whether the frame must go to [`Self::receive`].
    pub fn wants(&self, frame: &Frame) -> bool {
        matches!(frame.kind, HEADERS | CONTINUATION) || self.begun.is_some()
    }

    /// If the frame ends a block, `each` gets all its names and values.
    pub fn receive(
        &mut self,
        frame: Frame,
        mut each: impl FnMut(&[u8], &[u8]),
    ) -> Result<Option<Block>, Error> {
        let Frame { stream, .. } = frame;
        let (mut block, mut joined, mut coded) = match (frame.kind, self.begun.take()) {
            (HEADERS, None) => {
                let block = Block { stream, ends_stream: frame.has(END_STREAM), bytes: 0 };
                (block, Vec::new(), frame.content()?)
            }
            (CONTINUATION, Some((block, joined))) if block.stream == stream => {
                (block, joined, frame.payload)
            }
            _ => return Err(Error::Protocol),
        };
        if joined.len() + coded.len() > BLOCK_BYTES_MAX {
            return Err(Error::OverLimit);
        }
        if !frame.has(END_HEADERS) {
            joined.extend_from_slice(coded);
            self.begun = Some((block, joined));
            return Ok(None);
        }
        if !joined.is_empty() {
            joined.extend_from_slice(coded);
            coded = &joined;
        }
        let counted = |name: &[u8], value: &[u8]| {
            block.bytes += FIELD_BYTES + name.len() + value.len();
            (block.bytes <= BLOCK_BYTES_MAX).then(|| each(name, value))
        };
        self.decoder.decode(coded, counted).ok_or(Error::Compression)?;
        Ok(Some(block))
    }
}
