//! What a manifest says of a run. This is on disk: a change needs a new `FORMAT`.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::TransferId;
use meridian_time::Timestamp;

use super::table::Root;

/// All that is needed to read a run. It is kept in the manifest: the file is nothing but blocks.
#[derive(Clone, Debug)]
pub struct Summary {
    /// How many merges the data has been through.
    pub level: u8,
    pub bytes: u64,
    /// Of the whole file, for copying and scrubbing.
    pub checksum: u32,
    /// No posting or decision is above this.
    pub newest: Timestamp,
    /// No posting is below this. Before format 28 it was not kept, and is read as the lowest of all.
    pub oldest_posting: Timestamp,
    pub decisions: u64,
    /// The digest of its postings, decisions and tallies, from the rows as they were written.
    pub history: u64,
    /// What the identities of its nameless postings add to that.
    pub names: u64,
    /// Clients whose ids rise with time never reach the filters of old runs.
    pub lowest_id: TransferId,
    pub highest_id: TransferId,
    pub filter_offset: u64,
    /// By [`Table`](super::run::Table).
    pub roots: [Option<Root>; 6],
    /// Of the whole file too, for the receiver of a copy: see `sums.rs`.
    pub seeded_checksum: u64,
}

/// Format 24 has only the first five roots. Later fields come before those, each behind a tag that no `Option` has.
const HAS_TALLIES: u8 = 2;
const HAS_OLDEST_POSTING: u8 = 3;
const UNKNOWN: Timestamp = Timestamp::from_nanos(i64::MIN);

impl BorshSerialize for Summary {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { level, bytes, checksum, newest, decisions, history, names, .. } = self;
        (level, bytes, checksum, newest, decisions, history, names).serialize(writer)?;
        (self.lowest_id, self.highest_id, self.filter_offset).serialize(writer)?;
        let [others @ .., tallies] = &self.roots;
        if self.oldest_posting != UNKNOWN {
            (HAS_OLDEST_POSTING, self.oldest_posting).serialize(writer)?;
        }
        tallies.map_or(Ok(()), |root| (HAS_TALLIES, root).serialize(writer))?;
        (others, self.seeded_checksum).serialize(writer)
    }
}

impl BorshDeserialize for Summary {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (level, bytes, checksum, newest, decisions, history, names) =
            <_>::deserialize_reader(reader)?;
        let (lowest_id, highest_id, filter_offset, mut tag) = <_>::deserialize_reader(reader)?;
        let (mut oldest_posting, mut tallies) = (UNKNOWN, None);
        if tag == HAS_OLDEST_POSTING {
            (oldest_posting, tag) = <_>::deserialize_reader(reader)?;
        }
        if tag == HAS_TALLIES {
            tallies = Some(Root::deserialize_reader(reader)?);
            tag = u8::deserialize_reader(reader)?;
        }
        let ([a, b, c, d, e], seeded_checksum): ([_; 5], _) =
            <_>::deserialize_reader(&mut io::Read::chain(&[tag][..], reader))?;
        Ok(Self {
            level,
            bytes,
            checksum,
            newest,
            oldest_posting,
            decisions,
            history,
            names,
            lowest_id,
            highest_id,
            filter_offset,
            roots: [a, b, c, d, e, tallies],
            seeded_checksum,
        })
    }
}
