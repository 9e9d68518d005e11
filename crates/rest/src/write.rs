//! From protobuf to JSON. It is given only what this node has just encoded.

use meridian_api::pb;
use prost::Message as _;
use prost::encoding::{WireType, decode_key, decode_varint};
use serde::Serialize;

use crate::Id;
use crate::schema::{Field, Integer, Kind, Message};

const OWN: &str = "the node encoded it";

/// One value on the wire. A number has only `bits`, and anything else only `bytes`.
#[derive(Clone, Copy, Default)]
pub struct Raw<'a> {
    pub bits: u64,
    pub bytes: &'a [u8],
}

impl<'a> Raw<'a> {
    fn take(wire_type: WireType, input: &mut &'a [u8]) -> Self {
        match wire_type {
            WireType::Varint => Self { bits: decode_varint(input).expect(OWN), bytes: &[] },
            WireType::SixtyFourBit => {
                let bits;
                (bits, *input) = input.split_first_chunk().expect(OWN);
                Self { bits: u64::from_le_bytes(*bits), bytes: &[] }
            }
            WireType::LengthDelimited => {
                let length = decode_varint(input).expect(OWN) as usize;
                Self { bits: 0, bytes: input.split_off(..length).expect(OWN) }
            }
            other => unreachable!("no field of the API is encoded as {other:?}"),
        }
    }
}

/// The values of one field of an encoded message, whether or not they are packed.
pub fn values<'a>(field: &Field, mut message: &'a [u8]) -> impl Iterator<Item = Raw<'a>> {
    let (own_type, mut packed) = (field.kind.wire_type(), &[][..]);
    std::iter::from_fn(move || {
        while packed.is_empty() {
            if message.is_empty() {
                return None;
            }
            let (number, wire_type) = decode_key(&mut message).expect(OWN);
            match Raw::take(wire_type, &mut message) {
                _ if number != field.number => {}
                value if wire_type == own_type => return Some(value),
                list => packed = list.bytes,
            }
        }
        Some(Raw::take(own_type, &mut packed))
    })
}

pub fn json(value: impl Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(out, &value).expect("a vector takes any write");
}

/// Begins a member of the object that is open at the end of `out`.
pub fn key(name: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(if out.last() == Some(&b'{') { b"\"" } else { b",\"" });
    out.extend_from_slice(name.as_bytes());
    out.extend_from_slice(b"\":");
}

pub fn object(message: &Message, encoded: &[u8], out: &mut Vec<u8>) {
    out.push(b'{');
    if message.is_outcome() {
        let outcome = pb::Outcome::decode(encoded).expect(OWN);
        key("status", out);
        json(if outcome.declined_wallet.is_some() { "declined" } else { "confirmed" }, out);
    }
    message.fields.iter().for_each(|field| member(field, encoded, out));
    out.push(b'}');
}

/// Only the fields that are set. For a failure, whose other fields mean nothing.
pub fn set_members(message: &Message, encoded: &[u8], out: &mut Vec<u8>) {
    let set = message.fields.iter().filter(|field| values(field, encoded).next().is_some());
    set.for_each(|field| member(field, encoded, out));
}

pub fn member(field: &Field, encoded: &[u8], out: &mut Vec<u8>) {
    let mut values = values(field, encoded);
    if field.is_list {
        key(&field.name, out);
        let [open, close] = if matches!(field.kind, Kind::Entry) { *b"{}" } else { *b"[]" };
        out.push(open);
        for (place, raw) in values.enumerate() {
            out.extend((place > 0).then_some(b','));
            value(&field.kind, raw, out);
        }
        out.push(close);
    } else if let Some(raw) = values.next().or_else(|| (!field.may_be_absent()).then(Raw::default))
    {
        key(&field.name, out);
        value(&field.kind, raw, out);
        if matches!(field.kind, Kind::Id)
            && let Some(uuid) = id_in(raw.bytes).uuid()
        {
            key("uuid", out);
            json(format_args!("{uuid}"), out);
        }
    }
}

fn id_in(bytes: &[u8]) -> Id {
    Id(pb::TransferId::decode(bytes).expect(OWN).into())
}

pub fn value(kind: &Kind, Raw { bits, bytes }: Raw, out: &mut Vec<u8>) {
    match kind {
        Kind::Bool => json(bits != 0, out),
        Kind::Text => json(str::from_utf8(bytes).expect(OWN), out),
        Kind::Double => json(f64::from_bits(bits), out),
        Kind::Integer(integer) => {
            let mut digits = itoa::Buffer::new();
            let digits = match integer {
                Integer::Sint64 => digits.format((bits >> 1) as i64 ^ -((bits & 1) as i64)),
                _ if integer.is_signed() => digits.format(bits as i64),
                _ => digits.format(bits),
            };
            let quote = integer.is_wide().then_some(b'"');
            out.extend(quote);
            out.extend_from_slice(digits.as_bytes());
            out.extend(quote);
        }
        Kind::Enum(values) => {
            json(values.iter().find(|it| it.0 == bits as i32).map(|it| &it.1), out);
        }
        Kind::Entry => {
            let (mut entry, mut input) = ([""; 2], bytes);
            while !input.is_empty() {
                let (number, wire_type) = decode_key(&mut input).expect(OWN);
                let text = Raw::take(wire_type, &mut input).bytes;
                entry[number as usize - 1] = str::from_utf8(text).expect(OWN);
            }
            json(entry[0], out);
            out.push(b':');
            json(entry[1], out);
        }
        Kind::Message(message) => object(message, bytes, out),
        Kind::Id => json(id_in(bytes), out),
        Kind::ReadAt => unreachable!("only requests choose a snapshot"),
    }
}
