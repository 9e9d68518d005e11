//! A place in the commit order, as text that a reader can save and give back.
//!
//! The first letter names the form, so that other kinds of place can be added. In form `p`, fixed-width
//! hexadecimal follows: the position, then a checksum of it that is seeded by the cluster's id. So a
//! cursor that was cut short, altered or made by another cluster is refused, and never misread.

use std::fmt;
use std::str::FromStr;

use meridian_model::{Identity, Invalid, Position};
use meridian_time::Timestamp;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Where a statement or journal goes on after one of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    position: Position,
    checksum: u32,
}

/// Makes and takes back the cursors of one cluster.
#[derive(Clone, Copy, Debug)]
pub struct Cursors {
    seed: u64,
}

impl Cursors {
    pub fn of_cluster(id: &str) -> Self {
        Self { seed: xxh3_64(id.as_bytes()) }
    }

    pub fn at(self, position: Position) -> Cursor {
        Cursor { position, checksum: xxh3_64_with_seed(&bytes_of(position), self.seed) as u32 }
    }

    pub fn position(self, cursor: Cursor) -> Result<Position, Invalid> {
        if self.at(cursor.position) == cursor { Ok(cursor.position) } else { Err(Invalid::Cursor) }
    }
}

fn bytes_of(Position { timestamp, identity }: Position) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&timestamp.as_nanos().to_be_bytes());
    bytes[8..16].copy_from_slice(&identity.owner.to_be_bytes());
    bytes[16..].copy_from_slice(&identity.id.to_be_bytes());
    bytes
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Position { timestamp, identity: Identity { owner, id } } = self.position;
        write!(f, "p{:016x}{owner:016x}{id:032x}{:08x}", timestamp.as_nanos(), self.checksum)
    }
}

impl FromStr for Cursor {
    type Err = Invalid;
    fn from_str(text: &str) -> Result<Self, Invalid> {
        let parse = || {
            let digits = text.trim().strip_prefix(['p', 'P']).filter(|it| it.len() == 72)?;
            let field = |from, to| u128::from_str_radix(digits.get(from..to)?, 16).ok();
            let identity = Identity { owner: field(16, 32)? as u64, id: field(32, 64)? };
            let timestamp = Timestamp::from_nanos(field(0, 16)? as i64);
            let checksum = field(64, 72)? as u32;
            Some(Self { position: Position { timestamp, identity }, checksum })
        };
        parse().ok_or(Invalid::Cursor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_cluster_takes_a_cursor_back_and_only_unaltered() {
        let [ours, theirs] = ["a1", "b2"].map(Cursors::of_cluster);
        let position = Position::end_of(Timestamp::from_nanos(1_800_000_000_000_000_007));
        let text = ours.at(position).to_string();
        let read = |cursors: Cursors, text: &str| cursors.position(text.parse()?);
        assert_eq!(read(ours, &text), Ok(position));
        assert_eq!(read(ours, &format!("{}\r\n", text.to_uppercase())), Ok(position));
        assert_eq!(read(theirs, &text), Err(Invalid::Cursor));
        for bad in [&text[..72], &text.replacen('f', "e", 1), &text.replacen("ff", "é", 1), ""] {
            assert_eq!(read(ours, bad), Err(Invalid::Cursor), "{bad}");
        }
    }
}
