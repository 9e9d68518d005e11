//! A place in the commit order, as text that a reader can save and give back.
//!
//! The first letter names the form, and fixed-width hexadecimal follows. Form `p` is a position, and form
//! `f` adds the feed's partition and history. Both end in a checksum that is seeded by the cluster's id.
//! So a cursor that was cut short, altered or made by another cluster is refused, and never misread.

use std::fmt;
use std::str::FromStr;

use meridian_model::feed::{History, Partition, Query};
use meridian_model::{Identity, Invalid, Position};
use meridian_time::Timestamp;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Where a statement, journal or feed goes on after one of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    position: Position,
    feed: Option<(Partition, History)>,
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
        self.sealed(position, None)
    }

    /// Where this feed starts.
    pub fn of_feed(self, query: Query) -> Cursor {
        self.sealed(query.after, query.history.map(|history| (query.partition, history)))
    }

    fn sealed(self, position: Position, feed: Option<(Partition, History)>) -> Cursor {
        let seed = self.seed ^ feed.map_or(0, feed_word);
        Cursor { position, feed, checksum: xxh3_64_with_seed(&bytes_of(position), seed) as u32 }
    }

    pub fn position(self, cursor: Cursor) -> Result<Position, Invalid> {
        let is_ours = self.sealed(cursor.position, cursor.feed) == cursor;
        if is_ours { Ok(cursor.position) } else { Err(Invalid::Cursor) }
    }

    /// A feed can be split further at a cursor. Its history cannot be, so then it must have no losses.
    pub fn feed_after(self, cursor: Cursor, partition: Partition) -> Result<Query, Invalid> {
        let after = self.position(cursor)?;
        let fits = |(own, history): (Partition, _)| {
            own == partition || own.contains(partition) && history == History::default()
        };
        if !cursor.feed.is_none_or(fits) {
            return Err(Invalid::OtherPartition);
        }
        Ok(Query { partition, after, history: cursor.feed.map(|it| it.1), until: None })
    }
}

fn bytes_of(Position { timestamp, identity }: Position) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&timestamp.as_nanos().to_be_bytes());
    bytes[8..16].copy_from_slice(&identity.owner.to_be_bytes());
    bytes[16..].copy_from_slice(&identity.id.to_be_bytes());
    bytes
}

fn feed_word((partition, history): (Partition, History)) -> u64 {
    u64::from(partition.index() << 16 | partition.count()) << 32 | u64::from(history.0)
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        // A feed makes one for every event, and padded formatting writes each zero by itself.
        let mut text = String::with_capacity(89);
        text.push(if self.feed.is_some() { 'f' } else { 'p' });
        let feed = self.feed.map(|feed| feed_word(feed).to_be_bytes());
        let bytes = bytes_of(self.position).into_iter().chain(feed.into_iter().flatten());
        bytes.chain(self.checksum.to_be_bytes()).for_each(|byte| {
            text.extend(
                [byte >> 4, byte & 15].map(|it| char::from(b"0123456789abcdef"[usize::from(it)])),
            );
        });
        f.write_str(&text)
    }
}

impl FromStr for Cursor {
    type Err = Invalid;
    fn from_str(text: &str) -> Result<Self, Invalid> {
        let parse = || {
            let (form, digits) = text.trim().split_at_checked(1)?;
            let field = |from, to| u128::from_str_radix(digits.get(from..to)?, 16).ok();
            let feed = match (form, digits.len()) {
                ("p" | "P", 72) => None,
                ("f" | "F", 88) => Some((
                    Partition::new(field(64, 68)? as u32, field(68, 72)? as u32)?,
                    History(field(72, 80)? as u32),
                )),
                _ => return None,
            };
            let identity = Identity { owner: field(16, 32)? as u64, id: field(32, 64)? };
            let timestamp = Timestamp::from_nanos(field(0, 16)? as i64);
            let checksum = field(digits.len() - 8, digits.len())? as u32;
            Some(Self { position: Position { timestamp, identity }, feed, checksum })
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

    #[test]
    fn a_feeds_cursor_starts_only_a_partition_that_it_has_read_whole() {
        let (cursors, part) = (Cursors::of_cluster("a1"), |i, n| Partition::new(i, n).unwrap());
        let resume = |history, to| {
            let (partition, history) = (part(1, 2), Some(History(history)));
            let query = Query { partition, history, ..Query::after_time(Timestamp::from_nanos(7)) };
            let text = cursors.of_feed(query).to_string();
            let found = cursors.feed_after(text.parse()?, to)?;
            assert_eq!(found, Query { partition: to, ..query });
            Ok(())
        };
        assert_eq!([resume(9, part(1, 2)), resume(0, part(3, 4))], [Ok(()); 2]);
        for (history, to) in [(0, part(0, 2)), (0, part(1, 3)), (0, part(0, 1)), (9, part(3, 4))] {
            assert_eq!(resume(history, to), Err(Invalid::OtherPartition));
        }
    }
}
