//! Which start of each replica is the newest: a *crash vector*, as Michael, Ports, Sharma and
//! Szekeres call it. It is saved with a replica's vote, and travels with all its messages.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

/// One start of a replica. A later start takes a higher one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Incarnation {
    pub count: u64,
    /// Random, since two starts from one copy of a disk take the same count.
    pub salt: u32,
}

/// By replica id, in ascending order. Every message has a copy, so those of three replicas take no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Incarnations(SmallVec<[(u64, Incarnation); 3]>);

impl Incarnations {
    pub fn iter(&self) -> impl Iterator<Item = (u64, Incarnation)> {
        self.0.iter().copied()
    }

    /// The lowest, if the replica has not been heard of.
    pub fn of(&self, replica: u64) -> Incarnation {
        self.iter().find(|it| it.0 == replica).map_or_else(Incarnation::default, |it| it.1)
    }

    pub fn set(&mut self, replica: u64, incarnation: Incarnation) {
        self.retain(|id| id != replica);
        self.0.push((replica, incarnation));
        self.0.sort_unstable();
    }

    pub fn retain(&mut self, keep: impl Fn(u64) -> bool) {
        self.0.retain(|it| keep(it.0));
    }
}

/// Packed, because every append and every write of the log carries one.
impl BorshSerialize for Incarnations {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        put_varint(writer, self.0.len() as u64)?;
        self.iter().try_for_each(|(replica, Incarnation { count, salt })| {
            put_varint(writer, replica)?;
            put_varint(writer, count)?;
            salt.serialize(writer)
        })
    }
}

impl BorshDeserialize for Incarnations {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut all = SmallVec::new();
        for _ in 0..take_varint(reader)? {
            let (replica, count) = (take_varint(reader)?, take_varint(reader)?);
            all.push((replica, Incarnation { count, salt: u32::deserialize_reader(reader)? }));
        }
        Ok(Self(all))
    }
}

pub(crate) fn put_varint(writer: &mut impl io::Write, mut value: u64) -> io::Result<()> {
    while value >= 0x80 {
        writer.write_all(&[value as u8 | 0x80])?;
        value >>= 7;
    }
    writer.write_all(&[value as u8])
}

pub(crate) fn take_varint(reader: &mut impl io::Read) -> io::Result<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(io::ErrorKind::InvalidData.into())
}
