//! Header compression: RFC 7541.

use std::collections::VecDeque;

use crate::huffman::{self, Text};

/// The default size of the dynamic table, which is never raised.
const TABLE_BYTES: usize = 4 << 10;
/// What a field counts for beside its text, in the table and in a list of headers.
pub(crate) const FIELD_BYTES: usize = 32;
/// Sets the size of the dynamic table to zero.
pub(crate) const NO_TABLE: u8 = 0x20;

/// Appendix A. The first has the index 1.
static STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""),
    (":method", "GET"),
    (":method", "POST"),
    (":path", "/"),
    (":path", "/index.html"),
    (":scheme", "http"),
    (":scheme", "https"),
    (":status", "200"),
    (":status", "204"),
    (":status", "206"),
    (":status", "304"),
    (":status", "400"),
    (":status", "404"),
    (":status", "500"),
    ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"),
    ("accept-language", ""),
    ("accept-ranges", ""),
    ("accept", ""),
    ("access-control-allow-origin", ""),
    ("age", ""),
    ("allow", ""),
    ("authorization", ""),
    ("cache-control", ""),
    ("content-disposition", ""),
    ("content-encoding", ""),
    ("content-language", ""),
    ("content-length", ""),
    ("content-location", ""),
    ("content-range", ""),
    ("content-type", ""),
    ("cookie", ""),
    ("date", ""),
    ("etag", ""),
    ("expect", ""),
    ("expires", ""),
    ("from", ""),
    ("host", ""),
    ("if-match", ""),
    ("if-modified-since", ""),
    ("if-none-match", ""),
    ("if-range", ""),
    ("if-unmodified-since", ""),
    ("last-modified", ""),
    ("link", ""),
    ("location", ""),
    ("max-forwards", ""),
    ("proxy-authenticate", ""),
    ("proxy-authorization", ""),
    ("range", ""),
    ("referer", ""),
    ("refresh", ""),
    ("retry-after", ""),
    ("server", ""),
    ("set-cookie", ""),
    ("strict-transport-security", ""),
    ("transfer-encoding", ""),
    ("user-agent", ""),
    ("vary", ""),
    ("via", ""),
    ("www-authenticate", ""),
];

pub(crate) struct Decoder {
    /// Newest first: a name with its value after it, and the length of the name.
    table: VecDeque<(Box<[u8]>, usize)>,
    bytes: usize,
    bytes_max: usize,
}

impl Default for Decoder {
    fn default() -> Self {
        Self { table: VecDeque::new(), bytes: 0, bytes_max: TABLE_BYTES }
    }
}

impl Decoder {
    pub fn memory(&self) -> usize {
        self.bytes + self.table.capacity() * size_of::<(Box<[u8]>, usize)>()
    }

    /// Gives each name and value to `each`. `None` if that says so, or if the block is malformed.
    /// The table is then of no more use.
    pub fn decode(
        &mut self,
        mut block: &[u8],
        mut each: impl FnMut(&[u8], &[u8]) -> Option<()>,
    ) -> Option<()> {
        let (block, mut name_room, mut value_room) = (&mut block, Text::new(), Text::new());
        let mut has_fields = false;
        while let Some(&first) = block.first() {
            match first {
                0x20..0x40 => {
                    let is_allowed = |&bytes: &usize| bytes <= TABLE_BYTES && !has_fields;
                    self.bytes_max = integer(block, 5).filter(is_allowed)?;
                    self.evict();
                    continue;
                }
                0x80.. => {
                    let (name, value) = self.field(integer(block, 7)?)?;
                    each(name, value)?;
                }
                _ => {
                    let is_kept = first >= 0x40;
                    let name = match integer(block, if is_kept { 6 } else { 4 })? {
                        0 => text(block, &mut name_room)?,
                        index => self.field(index)?.0,
                    };
                    let value = text(block, &mut value_room)?;
                    each(name, value)?;
                    if is_kept {
                        let (both, cut) = ([name, value].concat(), name.len());
                        self.bytes += FIELD_BYTES + both.len();
                        self.table.push_front((both.into(), cut));
                        self.evict();
                    }
                }
            }
            has_fields = true;
        }
        Some(())
    }

    fn field(&self, index: usize) -> Option<(&[u8], &[u8])> {
        if let Some((name, value)) = STATIC_TABLE.get(index.checked_sub(1)?) {
            return Some((name.as_bytes(), value.as_bytes()));
        }
        let (both, cut) = self.table.get(index - 1 - STATIC_TABLE.len())?;
        Some(both.split_at(*cut))
    }

    fn evict(&mut self) {
        while self.bytes > self.bytes_max
            && let Some((both, _)) = self.table.pop_back()
        {
            self.bytes -= FIELD_BYTES + both.len();
        }
    }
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

fn text<'a, 'b: 'a>(block: &mut &'b [u8], room: &'a mut Text) -> Option<&'a [u8]> {
    let is_huffman = *block.first()? >= 0x80;
    let length = integer(block, 7)?;
    let bytes = block.split_off(..length)?;
    if is_huffman { huffman::decode(bytes, room) } else { Some(bytes) }
}

/// Adds a field as plain text. It leaves the peer's table alone, so blocks may be sent in any order.
pub fn put_plain(block: &mut Vec<u8>, name: &str, value: &[u8]) {
    put_name(block, 0, 4, name);
    put_text(block, 0, value);
}

/// Adds a field with its value in Huffman's code. If it `is_kept`, it goes into the peer's table.
pub fn put_coded(block: &mut Vec<u8>, name: &str, value: &[u8], is_kept: bool) {
    let (flags, bits) = if is_kept { (0x40, 6) } else { (0, 4) };
    let mut coded = Vec::new();
    httlib_huffman::encode(value, &mut coded).expect("every byte has a code");
    put_name(block, flags, bits, name);
    put_text(block, 0x80, &coded);
}

/// Adds a field that is in the peer's table, behind so many `newer` ones.
pub fn put_kept(block: &mut Vec<u8>, newer: usize) {
    put_integer(block, 0x80, 7, STATIC_TABLE.len() + 1 + newer);
}

fn put_name(block: &mut Vec<u8>, flags: u8, bits: u32, name: &str) {
    let index = STATIC_TABLE.iter().position(|it| it.0 == name).map_or(0, |at| at + 1);
    put_integer(block, flags, bits, index);
    if index == 0 {
        put_text(block, 0, name.as_bytes());
    }
}

fn put_text(block: &mut Vec<u8>, flags: u8, text: &[u8]) {
    put_integer(block, flags, 7, text.len());
    block.extend_from_slice(text);
}

fn put_integer(block: &mut Vec<u8>, flags: u8, bits: u32, value: usize) {
    let most = (1 << bits) - 1;
    block.push(flags | value.min(most) as u8);
    let Some(mut rest) = value.checked_sub(most) else { return };
    while rest >= 0x80 {
        block.push(0x80 | rest as u8);
        rest >>= 7;
    }
    block.push(rest as u8);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fields(decoder: &mut Decoder, block: &[u8]) -> Option<String> {
        let mut all = Vec::new();
        decoder.decode(block, |name, value| {
            all.push(format!("{}={}", name.escape_ascii(), value.escape_ascii()));
            Some(())
        })?;
        Some(all.join(" "))
    }

    /// Appendix C.4.
    #[test]
    fn the_standards_own_requests_are_decoded() {
        let decoder = &mut Decoder::default();
        let first = b"\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";
        let start = ":method=GET :scheme=http :path=/ :authority=www.example.com";
        assert_eq!(fields(decoder, first).unwrap(), start);
        let second = b"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf";
        assert_eq!(fields(decoder, second).unwrap(), format!("{start} cache-control=no-cache"));
        assert_eq!(decoder.bytes, 110);
    }

    #[test]
    fn the_oldest_fields_leave_a_full_table() {
        let (decoder, mut block) = (&mut Decoder::default(), Vec::new());
        for name in ["a", "b", "c"] {
            put_coded(&mut block, name, &[b'x'; TABLE_BYTES / 2 - FIELD_BYTES - 1], true);
        }
        fields(decoder, &block).unwrap();
        assert!(fields(decoder, &[0xbf]).unwrap().starts_with("b=xx"));
        assert_eq!([fields(decoder, &[0xc0]), fields(decoder, &[NO_TABLE, 0xbe])], [None, None]);
    }

    #[test]
    fn malformed_blocks_are_refused() {
        let too_large_a_table = b"\x3f\xe2\x1f";
        for block in [&b"\x80"[..], b"\x82\x20", too_large_a_table, b"\x04\x02/", &[0xff; 9]] {
            assert_eq!(fields(&mut Decoder::default(), block), None);
        }
    }
}
