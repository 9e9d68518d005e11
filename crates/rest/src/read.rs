//! From JSON to protobuf, in one pass.
//!
//! It is stricter than protobuf's own mapping. A field that is unknown, repeated or missing is an error,
//! and so is a number that its sender may have rounded. A misspelt `valid_until` must not be ignored.

use std::fmt;

use meridian_api::{BATCH_OPERATIONS_MAX, MESSAGE_BYTES_MAX, pb};
use meridian_model::{Invalid, METADATA_MAX};
use prost::encoding::{self, WireType, encode_key, encode_varint};
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

use crate::Id;
use crate::schema::{Field, Integer, Kind, Message};

/// Every integer up to this is exact as a double.
const EXACT_MAX: u64 = (1 << 53) - 1;
/// Those of `Batch.operations` and of the fields of `BatchedOperation`.
const OPERATIONS: u32 = 5;
const TAG: u32 = 1;
const OPERATION: u32 = 2;
const MILLIS_LEFT: u32 = 3;

pub const READ_AT_FORMS: &str = "`strong`, `leased`, `unblocked`, `stale:NANOS`, or a timestamp";

/// Writes an object as the fields of a message.
pub struct Fields<'a>(pub &'a Message, pub &'a mut Vec<u8>);

impl<'de> DeserializeSeed<'de> for Fields<'_> {
    type Value = ();
    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for Fields<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "an object with the fields of {}", self.0.name)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        let Self(message, out) = self;
        let (mut named, mut set) = (0u64, 0u64);
        let among = |bits: u64| {
            (0..).zip(&message.fields).filter(move |it| bits >> it.0 & 1 == 1).map(|it| it.1)
        };
        while let Some(place) = object.next_key_seed(Name(message))? {
            let (field, bit) = (&message.fields[place], 1 << place);
            if named & bit != 0 {
                return Err(Error::custom(format_args!("`{}` is given twice", field.name)));
            }
            named |= bit;
            if !object.next_value_seed(Nullable(field, out))? {
                continue;
            }
            if field.oneof.is_some()
                && let Some(other) = among(set).find(|it| it.oneof == field.oneof)
            {
                let (one, other) = (&field.name, &other.name);
                return Err(Error::custom(format_args!("give only one of `{other}` and `{one}`")));
            }
            set |= bit;
        }
        match among(!set).find(|it| it.is_required) {
            Some(field) => Err(Error::custom(format_args!("`{}` is missing", field.name))),
            None => Ok(()),
        }
    }
}

/// Gives the place of a field in its message.
struct Name<'a>(&'a Message);

impl<'de> DeserializeSeed<'de> for Name<'_> {
    type Value = usize;
    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<usize, D::Error> {
        json.deserialize_str(self)
    }
}

impl Visitor<'_> for Name<'_> {
    type Value = usize;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the name of a field")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<usize, E> {
        self.0.fields.iter().position(|it| it.name == name).ok_or_else(|| {
            let known = Vec::from_iter(self.0.fields.iter().map(|it| &*it.name)).join(", ");
            E::custom(format_args!("there is no field `{name:.40}` here, only: {known}"))
        })
    }
}

/// Writes a field, and says whether it was set. One that is null is not.
struct Nullable<'a>(&'a Field, &'a mut Vec<u8>);

impl<'de> DeserializeSeed<'de> for Nullable<'_> {
    type Value = bool;
    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<bool, D::Error> {
        json.deserialize_option(self)
    }
}

impl<'de> Visitor<'de> for Nullable<'_> {
    type Value = bool;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let is_map = matches!(self.0.kind, Kind::Entry);
        write!(
            f,
            "{} for `{}`",
            if is_map { "an object of strings" } else { "a list" },
            self.0.name
        )
    }

    fn visit_none<E: Error>(self) -> Result<bool, E> {
        Ok(false)
    }

    fn visit_some<D: Deserializer<'de>>(self, json: D) -> Result<bool, D::Error> {
        match self.0.is_list {
            true if matches!(self.0.kind, Kind::Entry) => json.deserialize_map(self),
            true => json.deserialize_seq(self),
            false => Value(self.0, self.1).deserialize(json).map(|()| true),
        }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<bool, A::Error> {
        while list.next_element_seed(Value(self.0, self.1))?.is_some() {
            check_size(self.1)?;
        }
        Ok(true)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<bool, A::Error> {
        let mut names = vec![];
        while let Some((name, value)) = object.next_entry::<String, String>()? {
            if names.contains(&name) || names.len() == METADATA_MAX {
                return Err(Error::custom(Invalid::Labels));
            }
            nested(self.0.number, self.1, |out| {
                encoding::string::encode(1, &name, out);
                encoding::string::encode(2, &value, out);
            });
            names.push(name);
        }
        Ok(true)
    }
}

fn check_size<E: Error>(out: &[u8]) -> Result<(), E> {
    if out.len() > MESSAGE_BYTES_MAX { Err(E::custom("the lists are too long")) } else { Ok(()) }
}

/// Writes one value of a field.
struct Value<'a>(&'a Field, &'a mut Vec<u8>);

impl<'de> DeserializeSeed<'de> for Value<'_> {
    type Value = ();
    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        match &self.0.kind {
            Kind::Message(message) => {
                nested(self.0.number, self.1, |out| Fields(message, out).deserialize(json))
            }
            _ => json.deserialize_any(self),
        }
    }
}

/// The length is padded to four bytes, so that it can be filled in afterwards.
fn nested<T>(number: u32, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    encode_key(number, WireType::LengthDelimited, out);
    out.extend([0; 4]);
    let start = out.len();
    let written = write(out);
    let length = out.len() - start;
    let group = |place: usize| (length >> (7 * place)) as u8 & 0x7f | u8::from(place < 3) << 7;
    out[start - 4..start].copy_from_slice(&[0, 1, 2, 3].map(group));
    written
}

impl Value<'_> {
    fn wrong<E: Error>(&self, given: impl fmt::Display) -> E {
        let (given, expected): (_, &dyn serde::de::Expected) = (given.to_string(), self);
        E::custom(format_args!("expected {expected}, and not `{given:.60}`"))
    }

    fn integer<E: Error>(self, value: i128) -> Result<(), E> {
        let (Field { number, kind, .. }, bits) = (self.0, value as u64);
        match kind {
            Kind::Integer(it) if !it.range().contains(&value) => return Err(self.wrong(value)),
            Kind::Integer(Integer::Fixed64 | Integer::Sfixed64) => {
                encoding::fixed64::encode(*number, &bits, self.1);
            }
            Kind::Integer(Integer::Sint64) => {
                encoding::sint64::encode(*number, &(bits as i64), self.1);
            }
            Kind::Integer(_) => encoding::uint64::encode(*number, &bits, self.1),
            Kind::Id => {
                let id = u128::try_from(value).map_err(|_| self.wrong(value))?;
                self.message(&pb::TransferId::from(id));
            }
            _ => return Err(self.wrong(value)),
        }
        Ok(())
    }

    fn number<E: Error>(self, value: i128) -> Result<(), E> {
        if value.unsigned_abs() > EXACT_MAX.into() {
            let name = &self.0.name;
            let why = format_args!("write `{name}` as a string: so large a number may be rounded");
            return Err(E::custom(why));
        }
        self.integer(value)
    }

    fn message(self, message: &impl prost::Message) {
        encoding::message::encode(self.0.number, message, self.1);
    }
}

impl Visitor<'_> for Value<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "`{}` to be ", self.0.name)?;
        match &self.0.kind {
            Kind::Bool => f.write_str("true or false"),
            Kind::Text => f.write_str("a string"),
            Kind::Integer(it) => {
                write!(f, "a whole number from {} to {}", it.range().start(), it.range().end())
            }
            Kind::Enum(values) => {
                write!(f, "one of: {}", Vec::from_iter(values.iter().map(|it| &*it.1)).join(", "))
            }
            Kind::Id => f.write_str("a string with a whole number of up to 128 bits, or a UUID"),
            Kind::ReadAt => write!(f, "the string {READ_AT_FORMS}"),
            Kind::Double | Kind::Entry | Kind::Message(_) => f.write_str("left out"),
        }
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<(), E> {
        let Kind::Bool = self.0.kind else { return Err(self.wrong(value)) };
        encoding::bool::encode(self.0.number, &value, self.1);
        Ok(())
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<(), E> {
        self.number(value.into())
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<(), E> {
        self.number(value.into())
    }

    /// A query has nothing but strings, so every kind can be written as one.
    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        let (number, wrong) = (self.0.number, || self.wrong::<E>(text));
        match &self.0.kind {
            Kind::Text => {
                encode_key(number, WireType::LengthDelimited, self.1);
                encode_varint(text.len() as u64, self.1);
                self.1.extend(text.as_bytes());
            }
            Kind::Bool => {
                return text.parse().map_err(|_| wrong()).and_then(|it| self.visit_bool(it));
            }
            Kind::Integer(_) => {
                return text.parse().map_err(|_| wrong()).and_then(|it| self.integer(it));
            }
            Kind::Enum(values) => {
                let value = values.iter().find(|it| it.1.eq_ignore_ascii_case(text));
                let value = value.ok_or_else(wrong)?.0;
                encoding::int32::encode(number, &value, self.1);
            }
            Kind::Id => {
                let why = |why| E::custom(format_args!("`{}` is no id: {why}", self.0.name));
                let Id(id) = text.parse().map_err(why)?;
                self.message(&pb::TransferId::from(id));
            }
            Kind::ReadAt => {
                let at = read_at(text).ok_or_else(wrong)?;
                self.message(&at);
            }
            Kind::Double | Kind::Entry | Kind::Message(_) => return Err(wrong()),
        }
        Ok(())
    }
}

fn read_at(text: &str) -> Option<pb::ReadAt> {
    use pb::read_at::Kind;
    let (kind, nanos) = match text.to_ascii_lowercase().as_str() {
        "strong" => (Kind::Strong, 0),
        "leased" => (Kind::Leased, 0),
        "unblocked" => (Kind::Unblocked, 0),
        text => match text.strip_prefix("stale:") {
            Some(age) => (Kind::Stale, age.parse().ok()?),
            None => (Kind::Timestamp, text.parse().ok()?),
        },
    };
    Some(pb::ReadAt { kind: kind.into(), nanos })
}

/// Writes a list of operations as a `Batch`, each with its place as its tag. It gives their number.
pub struct Operations<'a> {
    pub operation: &'a Message,
    pub millis_left: u32,
    pub out: &'a mut Vec<u8>,
}

impl<'de> Visitor<'de> for Operations<'_> {
    type Value = usize;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list of operations")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<usize, A::Error> {
        for count in 0..=BATCH_OPERATIONS_MAX {
            let start = self.out.len();
            let item = nested(OPERATIONS, self.out, |out| {
                encoding::fixed64::encode(TAG, &(count as u64), out);
                encoding::uint32::encode(MILLIS_LEFT, &self.millis_left, out);
                nested(OPERATION, out, |out| list.next_element_seed(Fields(self.operation, out)))
            });
            if item?.is_none() {
                self.out.truncate(start);
                return Ok(count);
            }
            check_size(self.out)?;
        }
        Err(Error::custom(format_args!("a batch has at most {BATCH_OPERATIONS_MAX} operations")))
    }
}
