//! How a frame spells its header. The small fields share their bytes, since a starved node pays for each.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Fitness, Header, Sequence};

const TAG_BITS: u32 = 11;
/// Numbers rise by this much in about four milliseconds.
const UNCHECKED_UNIT: u64 = 1 << 22;

/// What a frame says for the sender's earlier ones, in case they are held as late: see `lane::links::presence`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Presence {
    /// The [tag](Self::tag) of its last frame to the same lane.
    pub previous: u16,
    /// How far back its masters have borne it out, in [`UNCHECKED_UNIT`]s. Zero if that is too far.
    unchecked: u8,
    /// It has lately found the receiver's frames late.
    pub doubts: bool,
}

impl Presence {
    #[inline]
    pub fn new(previous: u16, unchecked: Option<u64>, doubts: bool) -> Self {
        let unchecked = unchecked.and_then(|it| u8::try_from(it / UNCHECKED_UNIT + 1).ok());
        Self { previous, unchecked: unchecked.unwrap_or(0), doubts }
    }

    #[inline]
    pub fn tag(sequence: Sequence) -> u16 {
        (sequence.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (u64::BITS - TAG_BITS)) as u16
    }

    pub fn bear_out_nothing(&mut self) {
        self.unchecked = 0;
    }

    /// The sender of frame `sequence` had lost no time when those with lower numbers than this left.
    pub fn checked_before(self, sequence: Sequence) -> Sequence {
        match self.unchecked {
            0 => 0,
            units => sequence.saturating_sub(u64::from(units) * UNCHECKED_UNIT),
        }
    }
}

impl BorshSerialize for Header {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Presence { previous, unchecked, doubts } = self.presence;
        let flags = [self.knows_boot, self.has_sequel, doubts].map(u16::from);
        let small =
            previous << 5 | (self.fitness as u16) << 3 | flags[2] << 2 | flags[1] << 1 | flags[0];
        (self.from_boot, self.sequence, self.heard, self.time).serialize(writer)?;
        (self.vitals, self.echo, self.backlog_ms, small, unchecked).serialize(writer)?;
        (self.count, self.gaps).serialize(writer)
    }
}

impl BorshDeserialize for Header {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (from_boot, sequence, heard, time) = BorshDeserialize::deserialize_reader(reader)?;
        let (vitals, echo, backlog_ms, small, unchecked): (_, _, _, u16, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (count, gaps) = BorshDeserialize::deserialize_reader(reader)?;
        let [knows_boot, has_sequel, doubts] = [0, 1, 2].map(|bit| small >> bit & 1 == 1);
        let fitness = [Fitness::Unfit, Fitness::Unknown, Fitness::Strained, Fitness::Fit];
        Ok(Self {
            from_boot,
            sequence,
            heard,
            knows_boot,
            time,
            fitness: fitness[usize::from(small >> 3 & 3)],
            vitals,
            echo,
            backlog_ms,
            has_sequel,
            presence: Presence { previous: small >> 5, unchecked, doubts },
            count,
            gaps,
        })
    }
}
