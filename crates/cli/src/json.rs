//! JSON that survives any parser.
//!
//! JavaScript and jq read every number as a double, which is exact only below 2^53. A read at a rounded
//! timestamp misses its own transfer, and a rounded wallet is another wallet. So every larger integer is
//! written as a string of digits, whichever command prints it.

use std::fmt::Display;
use std::io::{self, Write};

use serde::Serialize;
use serde_json::ser::{CompactFormatter, Formatter};

const EXACT_MAX: u128 = (1 << 53) - 1;

pub fn write(out: impl Write, value: &impl Serialize) -> io::Result<()> {
    let formatter = QuoteLarge { is_in_string: false };
    Ok(value.serialize(&mut serde_json::Serializer::with_formatter(out, formatter))?)
}

pub fn to_string(value: &impl Serialize) -> io::Result<String> {
    let mut text = Vec::new();
    write(&mut text, value)?;
    String::from_utf8(text).map_err(io::Error::other)
}

struct QuoteLarge {
    /// An integer that is the key of an object has its quotes already.
    is_in_string: bool,
}

impl QuoteLarge {
    fn write_large(&self, out: &mut (impl Write + ?Sized), value: impl Display) -> io::Result<()> {
        if self.is_in_string { write!(out, "{value}") } else { write!(out, "\"{value}\"") }
    }
}

impl Formatter for QuoteLarge {
    fn begin_string<W: Write + ?Sized>(&mut self, out: &mut W) -> io::Result<()> {
        self.is_in_string = true;
        CompactFormatter.begin_string(out)
    }

    fn end_string<W: Write + ?Sized>(&mut self, out: &mut W) -> io::Result<()> {
        self.is_in_string = false;
        CompactFormatter.end_string(out)
    }

    fn write_i64<W: Write + ?Sized>(&mut self, out: &mut W, value: i64) -> io::Result<()> {
        self.write_i128(out, value.into())
    }

    fn write_u64<W: Write + ?Sized>(&mut self, out: &mut W, value: u64) -> io::Result<()> {
        self.write_i128(out, value.into())
    }

    fn write_i128<W: Write + ?Sized>(&mut self, out: &mut W, value: i128) -> io::Result<()> {
        match value.unsigned_abs() {
            ..=EXACT_MAX => CompactFormatter.write_i64(out, value as i64),
            _ => self.write_large(out, value),
        }
    }

    fn write_u128<W: Write + ?Sized>(&mut self, out: &mut W, value: u128) -> io::Result<()> {
        match value {
            ..=EXACT_MAX => CompactFormatter.write_u64(out, value as u64),
            _ => self.write_large(out, value),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde_json::json;

    use super::*;

    #[test]
    fn only_what_a_double_holds_is_a_number() {
        let edge = (1i64 << 53) - 1;
        let expected =
            r#"[9007199254740991,-9007199254740991,"9007199254740992","-9007199254740992"]"#;
        assert_eq!(to_string(&[edge, -edge, edge + 1, -edge - 1]).unwrap(), expected);
        assert_eq!(to_string(&json!([edge, -edge, edge + 1, -edge - 1])).unwrap(), expected);
        let wide = format!(r#"[7,"{}",7,"{}"]"#, u128::MAX, i128::MIN);
        assert_eq!(to_string(&(7u128, u128::MAX, 7i128, i128::MIN)).unwrap(), wide);
    }

    #[test]
    fn a_large_key_is_quoted_once() {
        let text = to_string(&BTreeMap::from([(1, 2), (u64::MAX, u64::MAX)])).unwrap();
        assert_eq!(text, r#"{"1":2,"18446744073709551615":"18446744073709551615"}"#);
    }
}
