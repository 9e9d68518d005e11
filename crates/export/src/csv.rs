//! CSV as in RFC 4180, written so that a spreadsheet runs nothing in it and rounds no wallet, id or reference.

use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use meridian_model::WalletId;
use meridian_time::Timestamp;

use crate::{Posted, Table, write_id};

/// Without the byte order mark, Excel does not take the text for UTF-8. DuckDB learns from the first 20,480 lines
/// whether a file has quotes, and all of those may be without text.
const HEADER: &str = "\u{feff}time,owner,id,id_number,kind,wallet,currency,change,original_owner,original_id,\
    \"reference\",\"keys\",\"metadata\"\r\n";
/// A spreadsheet keeps 15 digits of a number.
const EXACT_DIGITS: usize = 15;
const EXACT_MAX: u64 = 10u64.pow(EXACT_DIGITS as u32) - 1;
/// Some spreadsheets take the full-width forms too.
const FORMULA_STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
/// A spreadsheet that splits lines at semicolons or tabs does not see our quotes, so a cell can start after these.
const CELL_ENDS: [char; 4] = [';', '\t', '\r', '\n'];
const BUFFER_BYTES: usize = 1 << 20;

pub struct Csv<W> {
    out: W,
    buffer: Vec<u8>,
    /// The last time, and its text. Commits share timestamps.
    time: (Timestamp, String),
    /// The columns before and after those of a leg.
    head: Vec<u8>,
    tail: Vec<u8>,
}

impl<W: Write> Csv<W> {
    pub fn new(out: W) -> Self {
        Self {
            out,
            buffer: HEADER.into(),
            time: (Timestamp::MAX, String::new()),
            head: vec![],
            tail: vec![],
        }
    }
}

impl<W: Write + Send> Table for Csv<W> {
    fn add(&mut self, posted: &Posted) -> anyhow::Result<()> {
        let Self { buffer, time, head, tail, .. } = self;
        let (identity, mut digits) = (posted.identity, itoa::Buffer::new());
        if time.0 != posted.timestamp {
            let since = Duration::from_nanos(posted.timestamp.as_nanos().try_into()?);
            *time =
                (posted.timestamp, humantime::format_rfc3339_nanos(UNIX_EPOCH + since).to_string());
        }
        head.clear();
        write_cell(&time.1, head);
        write_wallet(identity.owner, head);
        write_id(identity.id, head);
        head.push(b',');
        write_cell(
            if identity.id <= EXACT_MAX.into() { digits.format(identity.id as u64) } else { "" },
            head,
        );
        write_cell(posted.kind, head);

        tail.clear();
        if let Some(original) = posted.original {
            write_wallet(original.owner, tail);
            write_id(original.id, tail);
        } else {
            tail.push(b',');
        }
        tail.push(b',');
        write_text(posted.reference(), tail);
        for json in posted.labels() {
            tail.push(b',');
            write_text(json.as_deref().unwrap_or_default(), tail);
        }
        tail.extend_from_slice(b"\r\n");

        for (leg, currency) in &posted.legs {
            buffer.extend_from_slice(head);
            write_wallet(leg.wallet, buffer);
            write!(buffer, "{currency},")?;
            write_cell(digits.format(leg.change), buffer);
            buffer.extend_from_slice(tail);
        }
        if buffer.len() >= BUFFER_BYTES {
            self.out.write_all(buffer)?;
            buffer.clear();
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> anyhow::Result<()> {
        self.out.write_all(&self.buffer)?;
        Ok(self.out.flush()?)
    }
}

fn write_cell(plain: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(plain.as_bytes());
    out.push(b',');
}

/// One that would be rounded into another wallet is marked as text.
fn write_wallet(wallet: WalletId, out: &mut Vec<u8>) {
    out.extend((wallet > EXACT_MAX).then_some(b'\''));
    write_cell(itoa::Buffer::new().format(wallet), out);
}

/// An apostrophe goes before each character that could begin a formula, and before a number that would be rounded.
fn write_text(text: &str, out: &mut Vec<u8>) {
    if text.is_empty() {
        return;
    }
    out.push(b'"');
    out.extend(is_long_number(text.trim()).then_some(b'\''));
    let mut may_start_cell = true;
    for character in text.chars() {
        if may_start_cell && FORMULA_STARTS.contains(&character) {
            out.push(b'\'');
        }
        out.extend((character == '"').then_some(b'"'));
        out.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
        let is_skipped = character.is_whitespace() || character.is_control() || character == '"';
        may_start_cell = CELL_ENDS.contains(&character) || may_start_cell && is_skipped;
    }
    out.push(b'"');
}

fn is_long_number(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit() || b".,".contains(&it))
        && text.bytes().filter(u8::is_ascii_digit).count() > EXACT_DIGITS
}

#[test]
fn no_cell_of_a_reference_begins_a_formula_or_is_rounded_and_other_text_is_unchanged() {
    for (text, written) in [
        ("=1+1", r#""'=1+1""#),
        ("  @SUM(A1)", r#""  '@SUM(A1)""#),
        ("\t-2", "\"\t'-2\""),
        ("\0＝1", "\"\0'＝1\""),
        (r#"a;"=1""#, r#""a;""'=1""""#),
        ("a\r\n+1", "\"a\r\n'+1\""),
        (r#"order-7, "café" = 5; a@b"#, r#""order-7, ""café"" = 5; a@b""#),
        ("210000000003139471430009017", r#""'210000000003139471430009017""#),
        ("999999999999999", r#""999999999999999""#),
        ("RF18 5390 0754 7034 1234", r#""RF18 5390 0754 7034 1234""#),
        ("", ""),
    ] {
        let mut out = Vec::new();
        write_text(text, &mut out);
        assert_eq!(str::from_utf8(&out), Ok(written));
    }
}
