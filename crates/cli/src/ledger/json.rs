//! Ids and timestamps in JSON. Both are always strings, however small.

use std::fmt;

pub use meridian_rest::Id;
use meridian_time::Timestamp;
use serde::Serializer;
use serde::ser::SerializeMap;

use super::times::date;

pub fn as_text<S: Serializer>(value: &impl fmt::Display, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(value)
}

/// For a flattened field: `ts` in nanoseconds, and the same instant as `time`, a date.
pub fn ts_and_time<S: Serializer>(ts: &Timestamp, out: S) -> Result<S::Ok, S::Error> {
    let mut fields = out.serialize_map(Some(2))?;
    fields.serialize_entry("ts", &format_args!("{}", ts.as_nanos()))?;
    fields.serialize_entry("time", &date(*ts))?;
    fields.end()
}
