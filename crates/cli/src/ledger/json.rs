//! Values in forms that survive any JSON parser.
//!
//! JavaScript and jq read every number as a double, which is exact only up to 2^53. A transfer that
//! is retried with a rounded id is another transfer, and pays again.

use std::fmt;
use std::str::FromStr;

use meridian_model::TransferId;
use meridian_time::Timestamp;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use uuid::Uuid;

use super::times::date;

const EXACT_MAX: u128 = (1 << 53) - 1;
const AMBIGUOUS: &str =
    "32 digits may be a UUID: write a UUID with its hyphens, and a number with a 0 in front";

/// A transfer's id. It is given in decimal or as a UUID, and printed as a decimal string.
///
/// Without its hyphens a UUID may be all digits, and would then name two ids. So no id is spelled in 32 digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Id(pub TransferId);

impl FromStr for Id {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if is_bare_uuid(text) {
            return Err(AMBIGUOUS);
        }
        let id = text.parse().ok().or_else(|| Some(Uuid::try_parse(text).ok()?.as_u128()));
        id.map(Self).ok_or("write a whole number of up to 128 bits, or a UUID with its hyphens")
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let digits = self.0.to_string();
        f.pad_integral(true, "", &if is_bare_uuid(&digits) { format!("0{digits}") } else { digits })
    }
}

fn is_bare_uuid(text: &str) -> bool {
    text.len() == uuid::fmt::Simple::LENGTH && Uuid::try_parse(text).is_ok()
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

/// A wallet's number or an amount: a JSON number if a double holds it exactly, or else a string.
#[derive(Clone, Copy, Debug)]
pub struct Exact<T>(pub T);

impl<T: Copy + Into<i128>> Serialize for Exact<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let value: i128 = self.0.into();
        if value.unsigned_abs() <= EXACT_MAX {
            out.serialize_i64(value as i64)
        } else {
            out.collect_str(&value)
        }
    }
}

/// [`Exact`], for `serialize_with`.
pub fn exact<T: Copy + Into<i128>, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
    Exact(*value).serialize(out)
}

pub fn as_text<S: Serializer>(value: &impl fmt::Display, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(value)
}

pub fn all_exact<T: Copy + Into<i128>, S: Serializer>(
    values: &[T],
    out: S,
) -> Result<S::Ok, S::Error> {
    out.collect_seq(values.iter().copied().map(Exact))
}

/// For a flattened field: `ts` in nanoseconds, which a double rounds, and the same instant as
/// `time`, a date that `--at` takes back exactly.
pub fn ts_and_time<S: Serializer>(ts: &Timestamp, out: S) -> Result<S::Ok, S::Error> {
    let mut fields = out.serialize_map(Some(2))?;
    fields.serialize_entry("ts", ts)?;
    fields.serialize_entry("time", &date(*ts))?;
    fields.end()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_one_meaning() {
        assert_eq!("00000000-0000-0000-0000-00000000001f".parse(), Ok(Id(31)));
        assert_eq!("00000000000000000000000000000031".parse::<Id>(), Err(AMBIGUOUS));
        assert_eq!("000000000000000000000000000000031".parse(), Ok(Id(31)));
        for rounded in ["1.7014118346046923e+38", "7.0", "0000000000000000000000000000001f"] {
            assert!(rounded.parse::<Id>().is_err(), "{rounded}");
        }
    }

    #[test]
    fn an_id_of_any_length_is_taken_back_as_it_is_printed() {
        for id in (0..=38).map(|zeros| 10u128.pow(zeros)).flat_map(|it| [it - 1, it]) {
            let printed = Id(id).to_string();
            assert_eq!((printed.parse(), printed.parse()), (Ok(Id(id)), Ok(id)));
        }
    }

    #[test]
    fn only_what_a_double_holds_is_a_number() {
        let edge = (1i64 << 53) - 1;
        let text = serde_json::to_string(&[edge, -edge, edge + 1, -edge - 1].map(Exact)).unwrap();
        let expected =
            r#"[9007199254740991,-9007199254740991,"9007199254740992","-9007199254740992"]"#;
        assert_eq!(text, expected);
    }
}
