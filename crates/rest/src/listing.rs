//! A long answer, written as its parts come: as one object, or as a line for each row.
//!
//! One that is cut short never looks whole. The object is left unclosed, so no parser takes it, and the
//! lines lack the last, which has `end`.

use crate::schema::{Field, Message};
use crate::write::{member, value, values};
use crate::{Answer, JSON, JSON_LINES};

pub struct Listing {
    part: &'static Message,
    is_lines: bool,
    /// How many of the part's lists have been begun in the object. An audit has two, one after the other.
    begun: usize,
    /// Whether the last of them has a row.
    has_rows: bool,
    is_complete: bool,
}

impl Listing {
    pub(crate) fn new(part: &'static Message, is_lines: bool) -> Self {
        Self { part, is_lines, begun: 0, has_rows: false, is_complete: false }
    }

    pub fn content_type(&self) -> &'static str {
        if self.is_lines { JSON_LINES } else { JSON }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn add(&mut self, encoded: &[u8]) -> Vec<u8> {
        let (part, mut out) = (self.part, Vec::with_capacity(3 * encoded.len()));
        let is_set = |field: &&Field| values(field, encoded).next().is_some();
        self.is_complete = part.fields.iter().filter(is_set).any(|it| it.name == "end");
        for (place, list) in part.fields.iter().filter(|it| it.is_list).enumerate() {
            let must_begin = self.is_complete || place == 0 || is_set(&list);
            if !self.is_lines && place == self.begun && must_begin {
                let opening = if place == 0 { "{" } else { "]," };
                out.extend(format!("{opening}\"{}\":[", list.name).as_bytes());
                (self.begun, self.has_rows) = (place + 1, false);
            }
            for row in values(list, encoded) {
                let follows = std::mem::replace(&mut self.has_rows, true);
                out.extend((follows && !self.is_lines).then_some(b','));
                value(&list.kind, row, &mut out);
                out.extend(self.is_lines.then_some(b'\n'));
            }
        }
        if self.is_complete {
            out.push(if self.is_lines { b'{' } else { b']' });
            let rest = part.fields.iter().filter(|it| !it.is_list).filter(is_set);
            rest.for_each(|field| member(field, encoded, &mut out));
            out.extend(b"}\n");
        } else if out.is_empty() {
            // It shows a caller and its proxies that the node is at work. JSON may have it before any value.
            out.push(b' ');
        }
        out
    }

    /// The last bytes of an answer that has failed.
    pub fn cut_short(&self, why: Answer) -> Vec<u8> {
        [if self.is_lines { &b""[..] } else { b"\n" }, &why.body, b"\n"].concat()
    }
}
