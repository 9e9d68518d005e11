//! A place in the commit order, as text that a reader can save and give back.
//!
//! The first letter names the form, and fixed-width hexadecimal follows. Form `p` is only a position, which
//! is for a row with no loss below it, and release 0.3.0 gave it to all rows.
//! Form `f` adds the groups that were read, as a partition of the feed, and the
//! digest of their losses. Form `e` is that for an event which has the place of a watermark.
//! All end in a checksum that is seeded by the cluster's id.
//! So a cursor that was cut short, altered or made by another cluster is refused, and never misread.

use std::fmt;
use std::str::FromStr;

use meridian_model::feed::{History, Loss, Partition, Query};
use meridian_model::{Identity, Invalid, Position};
use meridian_time::Timestamp;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Where a statement, journal or feed goes on after one of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    position: Position,
    feed: Option<(Partition, History)>,
    /// See [`Query::is_before_watermark`].
    is_before_watermark: bool,
    checksum: u32,
}

impl Cursor {
    pub fn position(self) -> Position {
        self.position
    }

    /// The groups that its reader has read, and the digest of their losses below it.
    pub fn origin(self) -> Option<(Partition, History)> {
        self.feed.map(|(groups, word)| (groups, statements_history(word).unwrap_or(word)))
    }
}

/// A digest is zero or odd. An even word marks a statement's cursor, in a form that release 0.3.0 takes too.
fn statements_word(history: History) -> History {
    History(if history.0 == 0 { 2 } else { history.0 - 1 })
}

fn statements_history(word: History) -> Option<History> {
    let history = History(if word.0 == 2 { 0 } else { word.0 | 1 });
    (word.0 != 0 && word.0.is_multiple_of(2)).then_some(history)
}

/// Makes the cursors of one statement or journal.
pub struct RowCursors {
    pub cursors: Cursors,
    /// A statement's is its wallet's group.
    pub partition: Partition,
    /// Those of its groups, sorted.
    pub losses: Vec<Loss>,
    /// Leaves out each that differs from the last of its part only by its position.
    pub is_terse: bool,
    /// Otherwise a row with no loss below it gets form `p`. A statement needs it once any group was written off.
    pub always_names_groups: bool,
}

impl RowCursors {
    /// For the rows of one part, in order. [`Cursors::reader`] reads them.
    pub fn writer(&self) -> impl FnMut(Position) -> String {
        let mut last = None;
        move |position| {
            let history = History::below(&self.losses, position);
            if history == History(0) && !self.always_names_groups {
                return if self.is_terse && last.is_none() {
                    String::new()
                } else {
                    self.cursors.at(position).to_string()
                };
            }
            if last.replace(history) == Some(history) && self.is_terse {
                return String::new();
            }
            let word =
                if self.partition == Partition::WHOLE { history } else { statements_word(history) };
            self.cursors.sealed(position, Some((self.partition, word))).to_string()
        }
    }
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

    /// For the rows of one part, in order, each with the text that came with it.
    pub fn reader(self) -> impl FnMut(Position, &str) -> Result<Cursor, Invalid> {
        let mut feed = None;
        move |position, text| {
            if text.is_empty() {
                return Ok(self.sealed(position, feed));
            }
            text.parse().inspect(|cursor: &Cursor| feed = cursor.feed)
        }
    }

    /// It says nothing of the history below it.
    pub fn at(self, position: Position) -> Cursor {
        self.sealed(position, None)
    }

    /// Where this feed starts.
    pub fn of_feed(self, query: Query) -> Cursor {
        let feed = query.history.map(|history| (query.origin.unwrap_or(query.partition), history));
        self.sealed_with(query.after, feed, query.is_before_watermark && feed.is_some())
    }

    fn sealed(self, position: Position, feed: Option<(Partition, History)>) -> Cursor {
        self.sealed_with(position, feed, false)
    }

    fn sealed_with(
        self,
        position: Position,
        feed: Option<(Partition, History)>,
        is_before_watermark: bool,
    ) -> Cursor {
        let seed = self.seed ^ feed.map_or(0, feed_word);
        let sum = xxh3_64_with_seed(&bytes_of(position), seed) as u32;
        let checksum = if is_before_watermark { !sum } else { sum };
        Cursor { position, feed, is_before_watermark, checksum }
    }

    pub fn checked(self, cursor: Cursor) -> Result<Cursor, Invalid> {
        let is_ours =
            self.sealed_with(cursor.position, cursor.feed, cursor.is_before_watermark) == cursor;
        if is_ours { Ok(cursor) } else { Err(Invalid::Cursor) }
    }

    /// A feed can be split further at a cursor. A row's starts any partition.
    pub fn feed_after(self, cursor: Cursor, partition: Partition) -> Result<Query, Invalid> {
        let after = self.checked(cursor)?.position;
        let fits = |(own, word): (Partition, _)| {
            own.contains(partition) || statements_history(word).is_some()
        };
        if !cursor.feed.is_none_or(fits) {
            return Err(Invalid::OtherPartition);
        }
        let origin = cursor.feed.filter(|it| {
            it.0 != partition && it.1 != History(0) || statements_history(it.1).is_some()
        });
        let (history, origin) = (cursor.feed.map(|it| it.1), origin.map(|it| it.0));
        let is_before_watermark = cursor.is_before_watermark;
        Ok(Query { partition, after, history, origin, until: None, is_before_watermark })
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
        text.push(match self.feed {
            None => 'p',
            Some(_) if self.is_before_watermark => 'e',
            Some(_) => 'f',
        });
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
                ("f" | "F" | "e" | "E", 88) => Some((
                    Partition::new(field(64, 68)? as u32, field(68, 72)? as u32)?,
                    History(field(72, 80)? as u32),
                )),
                _ => return None,
            };
            let identity = Identity { owner: field(16, 32)? as u64, id: field(32, 64)? };
            let timestamp = Timestamp::from_nanos(field(0, 16)? as i64);
            let checksum = field(digits.len() - 8, digits.len())? as u32;
            let (position, is_before_watermark) =
                (Position { timestamp, identity }, form.eq_ignore_ascii_case("e"));
            Some(Self { position, feed, is_before_watermark, checksum })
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
        let read =
            |cursors: Cursors, text: &str| cursors.checked(text.parse()?).map(Cursor::position);
        assert_eq!(read(ours, &text), Ok(position));
        assert_eq!(read(ours, &format!("{}\r\n", text.to_uppercase())), Ok(position));
        assert_eq!(read(theirs, &text), Err(Invalid::Cursor));
        for bad in [&text[..72], &text.replacen('f', "e", 1), &text.replacen("ff", "é", 1), ""] {
            assert_eq!(read(ours, bad), Err(Invalid::Cursor), "{bad}");
        }
    }

    #[test]
    fn a_rows_cursor_names_its_groups_and_their_losses_and_starts_any_partition() {
        let (cursors, part) = (Cursors::of_cluster("a1"), |i, n| Partition::new(i, n).unwrap());
        let positions = [1, 2, 3, 4].map(|it| Position::end_of(Timestamp::from_nanos(it)));
        let losses = vec![Loss { after: positions[1].timestamp, group: 1, term: 7 }];
        for (partition, is_terse) in [(part(0, 1), true), (part(1, 3), true), (part(1, 3), false)] {
            let rows = RowCursors {
                cursors,
                partition,
                losses: losses.clone(),
                is_terse,
                always_names_groups: true,
            };
            let (texts, mut read) = (positions.map(rows.writer()), cursors.reader());
            assert_eq!(texts.each_ref().map(String::is_empty), [false, is_terse, false, is_terse]);
            for (position, text) in positions.into_iter().zip(texts) {
                let cursor = read(position, &text).unwrap();
                assert_eq!(cursor.origin(), Some((partition, History::below(&losses, position))));
                for to in [part(0, 1), part(1, 3), part(2, 3)] {
                    assert_eq!(cursors.feed_after(cursor, to).unwrap().after, position);
                }
            }
        }
    }

    #[test]
    fn an_event_at_the_place_of_a_watermark_has_a_cursor_of_its_own() {
        let cursors = Cursors::of_cluster("a1");
        let after = Query { history: Some(History(0)), ..Query::after_time(Timestamp::MAX) };
        let before = Query { is_before_watermark: true, ..after };
        let read = |text: &str| cursors.feed_after(text.parse()?, Partition::WHOLE);
        let texts = [before, after].map(|it| cursors.of_feed(it).to_string());
        assert_eq!([read(&texts[0]), read(&texts[1])], [Ok(before), Ok(after)]);
        assert_eq!(read(&texts[0].replacen('e', "f", 1)), Err(Invalid::Cursor));
    }

    #[test]
    fn a_feeds_cursor_starts_only_a_partition_that_it_has_read_whole() {
        let (cursors, part) = (Cursors::of_cluster("a1"), |i, n| Partition::new(i, n).unwrap());
        let resume = |history, to| {
            let (partition, history) = (part(1, 2), Some(History(history)));
            let query = Query { partition, history, ..Query::after_time(Timestamp::from_nanos(7)) };
            let text = cursors.of_feed(query).to_string();
            let found = cursors.feed_after(text.parse()?, to)?;
            let origin = (to != partition && history != Some(History(0))).then_some(partition);
            assert_eq!(found, Query { partition: to, origin, ..query });
            assert_eq!(cursors.feed_after(cursors.of_feed(found), to), Ok(found));
            Ok(())
        };
        assert_eq!(
            [resume(9, part(1, 2)), resume(0, part(3, 4)), resume(9, part(3, 4))],
            [Ok(()); 3]
        );
        for (history, to) in [(0, part(0, 2)), (0, part(1, 3)), (0, part(0, 1)), (9, part(2, 4))] {
            assert_eq!(resume(history, to), Err(Invalid::OtherPartition));
        }
    }
}
