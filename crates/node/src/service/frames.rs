//! Follows the frames that a caller sends, to learn what they cost HTTP/2. It is free of I/O.
//!
//! The library cuts a frame's data, and the text of headers such as `:path`, out of the buffer that
//! it read them into. A single byte that it keeps therefore keeps that whole buffer. Data is taken
//! from it at once, for which we must know the streams that got some. Headers may stay in HPACK's
//! table for good, so their buffers are counted.

use std::collections::VecDeque;

use meridian_model::limits::FRAME_BYTES;

const PREFACE_BYTES: usize = 24;
pub const HEAD_BYTES: usize = 9;

const DATA: u8 = 0x0;
const HEADERS: u8 = 0x1;
const PUSH_PROMISE: u8 = 0x5;
const CONTINUATION: u8 = 0x9;

const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

/// HTTP/2 ends a connection whose headers decode to as much.
const BLOCK_BYTES_MAX: usize = 64 << 10;
/// HPACK's fixed table has so many entries, of which the first are pseudo-headers.
const STATIC_ENTRIES: usize = 61;
const STATIC_PSEUDO_ENTRIES: usize = 14;
/// Its dynamic table has 4 KiB, and an entry counts for at least 32 bytes.
const DYNAMIC_ENTRIES: usize = 128;
/// The least that the library reserves for text in Huffman's code.
const HUFFMAN_BYTES: usize = 4 << 10;

/// No client sends these, and after some of them the library's table would differ from ours.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed HTTP/2 headers")]
pub struct Malformed;

#[derive(Default)]
pub struct Frames {
    preface_seen: usize,
    head: [u8; HEAD_BYTES],
    /// Of the present frame, with its head.
    seen: usize,
    /// The headers that have begun and not ended.
    block: Option<Vec<u8>>,
    /// For each entry that the dynamic table may hold, newest first: the bytes of the buffer that it
    /// keeps. That is none unless it is a pseudo-header.
    table: VecDeque<u32>,
    table_bytes: usize,
    most_room: usize,
    longest_block: usize,
    pub longest: usize,
    /// Whole frames, blocks of headers, and the fields in those, since the connection began.
    pub count: usize,
    pub blocks: usize,
    pub fields: usize,
    /// The stream of each frame of data or headers, until the owner clears this.
    pub streams: Vec<u32>,
}

impl Frames {
    /// The library's buffers for reading, and those that its table of headers keeps.
    pub fn buffers(&self) -> usize {
        self.read_buffer() + self.huffman_buffer() + self.longest_block + self.table_bytes
    }

    fn read_buffer(&self) -> usize {
        self.most_room + self.longest.max(2 * self.longest_block)
    }

    /// It reserves twice a text's length, and grows by doubling.
    fn huffman_buffer(&self) -> usize {
        HUFFMAN_BYTES.max(4 * self.longest_block)
    }

    /// The library has offered so much of its buffer to a read.
    pub fn note_room(&mut self, bytes: usize) {
        self.most_room = self.most_room.max(bytes);
    }

    /// The bytes that are left of the preface, of a frame's head, or of its payload. It is never zero.
    pub fn left_of_part(&self) -> usize {
        if self.preface_seen < PREFACE_BYTES {
            PREFACE_BYTES - self.preface_seen
        } else if self.seen < HEAD_BYTES {
            HEAD_BYTES - self.seen
        } else {
            HEAD_BYTES + self.length() - self.seen
        }
    }

    fn length(&self) -> usize {
        u32::from_be_bytes([0, self.head[0], self.head[1], self.head[2]]) as usize
    }

    pub fn advance(&mut self, mut bytes: &[u8]) -> Result<(), Malformed> {
        while !bytes.is_empty() {
            let part;
            (part, bytes) = bytes.split_at(self.left_of_part().min(bytes.len()));
            if self.preface_seen < PREFACE_BYTES {
                self.preface_seen += part.len();
                continue;
            }
            if self.seen < HEAD_BYTES {
                self.head[self.seen..][..part.len()].copy_from_slice(part);
            } else if let Some(block) = &mut self.block {
                block.extend_from_slice(part);
            }
            self.seen += part.len();
            if self.seen == HEAD_BYTES {
                self.begin_frame()?;
            }
            if self.seen == HEAD_BYTES + self.length() {
                self.end_frame()?;
            }
        }
        Ok(())
    }

    fn begin_frame(&mut self) -> Result<(), Malformed> {
        let (kind, length) = (self.head[3], self.length());
        if kind == PUSH_PROMISE || (kind == CONTINUATION) != self.block.is_some() {
            return Err(Malformed);
        }
        // A longer one ends the connection, with nothing reserved for it.
        self.longest = self.longest.max(length.min(FRAME_BYTES));
        if kind == HEADERS || kind == CONTINUATION {
            let block = self.block.get_or_insert_default();
            if block.len() + length > BLOCK_BYTES_MAX {
                return Err(Malformed);
            }
            block.reserve_exact(length);
            self.longest_block = self.longest_block.max(block.len() + length);
        }
        Ok(())
    }

    fn end_frame(&mut self) -> Result<(), Malformed> {
        let [_, _, _, kind, flags, stream @ ..] = self.head;
        (self.seen, self.count) = (0, self.count + 1);
        if kind == HEADERS
            && let Some(block) = &mut self.block
        {
            unwrap_headers(block, flags, stream_of(stream)).ok_or(Malformed)?;
        }
        let block = self.block.take_if(|_| flags & END_HEADERS != 0);
        if kind == DATA || block.is_some() {
            self.streams.push(stream_of(stream));
        }
        if let Some(block) = block {
            self.blocks += 1;
            self.read_fields(&block).ok_or(Malformed)?;
        }
        Ok(())
    }

    /// RFC 7541, section 6. No text is decoded.
    fn read_fields(&mut self, mut block: &[u8]) -> Option<()> {
        while let Some(&first) = block.first() {
            self.fields += 1;
            match first {
                0x80.. => drop(integer(&mut block, 7)?),
                0x40.. => {
                    let kept = self.literal(&mut block, 6)?;
                    if self.table.len() == DYNAMIC_ENTRIES {
                        self.table_bytes -= self.table.pop_back()? as usize;
                    }
                    self.table.push_front(kept as u32);
                    self.table_bytes += kept;
                }
                0x20.. => drop(integer(&mut block, 5)?),
                _ => drop(self.literal(&mut block, 4)?),
            }
        }
        Some(())
    }

    /// Returns the bytes that the field would keep if it were put in the table.
    fn literal(&self, block: &mut &[u8], index_bits: u32) -> Option<usize> {
        let is_pseudo = match integer(block, index_bits)? {
            0 => match text(block)? {
                // The code for a colon has seven bits.
                (true, name) => name.first()? >> 1 == 0x5c,
                (false, name) => *name.first()? == b':',
            },
            index @ ..=STATIC_ENTRIES => index <= STATIC_PSEUDO_ENTRIES,
            index => *self.table.get(index - STATIC_ENTRIES - 1)? > 0,
        };
        let (is_huffman, _) = text(block)?;
        let buffer = if is_huffman { self.huffman_buffer() } else { self.read_buffer().max(1) };
        Some(if is_pseudo { buffer } else { 0 })
    }
}

fn stream_of(bytes: [u8; 4]) -> u32 {
    u32::from_be_bytes(bytes) & i32::MAX as u32
}

/// Takes the padding and the priority off a HEADERS frame. A stream may not depend on itself.
fn unwrap_headers(payload: &mut Vec<u8>, flags: u8, stream: u32) -> Option<()> {
    let mut rest = &payload[..];
    let padding = if flags & PADDED != 0 { *rest.split_off_first()? } else { 0 };
    if flags & PRIORITY != 0 && stream_of(*rest.split_off(..5)?.first_chunk()?) == stream {
        return None;
    }
    let (start, length) = (payload.len() - rest.len(), rest.len().checked_sub(padding.into())?);
    payload.drain(..start);
    payload.truncate(length);
    Some(())
}

fn integer(block: &mut &[u8], bits: u32) -> Option<usize> {
    let most = (1 << bits) - 1;
    let mut value = usize::from(*block.split_off_first()?) & most;
    if value < most {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// With whether it is in Huffman's code.
fn text<'a>(block: &mut &'a [u8]) -> Option<(bool, &'a [u8])> {
    let is_huffman = *block.first()? >= 0x80;
    let length = integer(block, 7)?;
    Some((is_huffman, block.split_off(..length)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    }

    fn follow(frames: &[Vec<u8>], piece: usize) -> Result<Frames, Malformed> {
        let mut seen = Frames::default();
        seen.note_room(8 << 10);
        let bytes = [vec![0; PREFACE_BYTES], frames.concat()].concat();
        bytes.chunks(piece).try_for_each(|piece| seen.advance(piece)).map(|()| seen)
    }

    #[test]
    fn frames_are_followed_wherever_the_bytes_are_cut() {
        // Two bytes of padding and a priority, around `:method` and the start of a `:path`.
        let first = [2, 0, 0, 0, 0, 16, 0x83, 0x44, 2, b'/', 0xff, 0xff];
        let frames = [
            frame(HEADERS, PADDED | PRIORITY, 1, &first),
            frame(CONTINUATION, END_HEADERS, 1, b"x\x40\x01a\x01b"),
            frame(0xee, END_HEADERS, 5, &[0x44; 300]),
            frame(DATA, 0, 1, &[]),
            frame(DATA, 0, 3, &[0x44]),
        ];
        for piece in 1..400 {
            let seen = follow(&frames, piece).unwrap();
            assert_eq!((seen.count, seen.blocks, seen.fields, seen.longest), (5, 1, 3, 300));
            assert_eq!((&seen.streams[..], seen.table[0]), (&[1, 1, 3][..], 0));
            assert!(seen.table[1] > 8 << 10 && seen.left_of_part() == HEAD_BYTES);
        }
    }

    #[test]
    fn a_pseudo_header_keeps_its_buffer_however_it_is_named_and_until_it_is_evicted() {
        let kept = |block: &[u8]| {
            let seen = follow(&[frame(HEADERS, END_HEADERS, 1, block)], 1_000).unwrap();
            seen.table.iter().filter(|&&bytes| bytes > 0).count()
        };
        let (by_index, by_name) = (&b"\x44\x01/"[..], &b"\x40\x05:path\x01/"[..]);
        let (in_huffman, as_the_last) = (&b"\x40\x84\xb9\x58\xd3\x3f\x01/"[..], &b"\x7e\x01/"[..]);
        assert_eq!(kept(&[by_index, by_name, in_huffman, as_the_last].concat()), 4);
        assert_eq!(kept(&[b"\x04\x01/\x40\x01a\x00", as_the_last].concat()), 0);
        assert_eq!(kept(&[by_index, &b"\x50\x00".repeat(DYNAMIC_ENTRIES)].concat()), 0);
    }

    #[test]
    fn headers_that_the_library_would_skip_or_misread_end_the_connection() {
        for frames in [
            vec![frame(HEADERS, END_HEADERS | PRIORITY, 1, &[0, 0, 0, 1, 16, 0x50, 0])],
            vec![frame(PUSH_PROMISE, END_HEADERS, 1, &[0, 0, 0, 2, 0x83, 0x83])],
            vec![frame(HEADERS, 0, 1, &[0x83, 0x83]), frame(HEADERS, END_HEADERS, 3, &[0x83])],
            vec![frame(HEADERS, END_HEADERS, 1, &[0x40, 0, 0])],
            vec![frame(HEADERS, END_HEADERS | PADDED, 1, &[9, 0x83])],
            vec![frame(HEADERS, 0, 1, &[0x83; 60_000]), frame(CONTINUATION, 0, 1, &[0x83; 9_000])],
        ] {
            assert!(follow(&frames, 100).is_err());
        }
    }
}
