//! The records of a CSV file, each with its line and its text as written.
//!
//! The library reads any quoting somehow, so a quote that is never closed would swallow the later rows.

use anyhow::{Context, Result};
use csv::StringRecord;

pub struct Record<'a> {
    /// In the file, from 1.
    pub line: u64,
    pub cells: StringRecord,
    written: &'a str,
    delimiter: char,
}

/// Each may end in LF, CRLF or CR.
pub fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.split("\r\n").flat_map(|part| part.split(['\r', '\n']))
}

pub fn records(text: &str) -> impl Iterator<Item = Result<Record<'_>>> {
    // No column's name has a separator in it, so the first one is the header's.
    let delimiter = text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).flexible(true).has_headers(false);
    let (mut rest, mut next_line, delimiter) = (text, 1, char::from(delimiter));
    let breaks = |text| lines(text).count() as u64 - 1;
    builder.from_reader(text.as_bytes()).into_records().map(move |cells| {
        let (cells, start) = (cells?, rest.trim_start_matches(['\r', '\n']));
        let line = next_line + breaks(&rest[..rest.len() - start.len()]);
        rest = after(&cells, start, delimiter).with_context(|| {
            format!("line {line}: a cell that begins with a quote must end with one, and double any within it")
        })?;
        let written = &start[..start.len() - rest.len()];
        next_line = line + breaks(written);
        Ok(Record { line, cells, written, delimiter })
    })
}

/// What follows `cells`, if `text` begins with them as RFC 4180 would write them.
fn after<'a>(cells: &StringRecord, mut text: &'a str, delimiter: char) -> Option<&'a str> {
    for (place, cell) in cells.iter().enumerate() {
        if place > 0 {
            text = text.strip_prefix(delimiter)?;
        }
        text = match text.strip_prefix('"') {
            Some(quoted) => quoted.strip_prefix(&cell.replace('"', "\"\""))?.strip_prefix('"')?,
            None => text.strip_prefix(cell)?,
        };
    }
    Some(text)
}

impl Record<'_> {
    /// Two stray quotes, such as ditto marks, make one valid record of lines that each have all their cells.
    pub fn may_be_several(&self) -> bool {
        let is_full = |line: &&str| line.split(self.delimiter).count() >= self.cells.len();
        lines(self.written).filter(is_full).count() > 1
    }
}
