//! Ids and timestamps in JSON. Both are always strings, however small.

use std::fmt;

use meridian_model::{Identity, TransferId};
pub use meridian_rest::Id;
use meridian_time::Timestamp;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use super::times::date;

/// An id that may be a UUID is shown as one. In JSON it is for a flattened field: `id` always has the digits, and
/// `uuid` is beside it.
#[derive(Clone, Copy)]
pub struct ShownId(pub TransferId);

impl fmt::Display for ShownId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match Id(self.0).uuid() {
            Some(uuid) => uuid.fmt(f),
            None => Id(self.0).fmt(f),
        }
    }
}

impl Serialize for ShownId {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut fields = out.serialize_map(None)?;
        fields.serialize_entry("id", &Id(self.0))?;
        if let Some(uuid) = Id(self.0).uuid() {
            fields.serialize_entry("uuid", &format_args!("{uuid}"))?;
        }
        fields.end()
    }
}

/// `OWNER:ID`, as the commands take it. JSON has the digits, to match that operation's own `id`.
#[derive(Clone, Copy)]
pub struct ShownIdentity(pub Identity);

impl fmt::Display for ShownIdentity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Identity { owner, id } = self.0;
        write!(f, "{owner}:{}", ShownId(id))
    }
}

impl Serialize for ShownIdentity {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Identity { owner, id } = self.0;
        out.collect_str(&format_args!("{owner}:{}", Id(id)))
    }
}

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
