//! How a frame spells its header. The small fields share a byte, since a starved node pays for each.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Fitness, Header};

impl BorshSerialize for Header {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let small =
            (self.fitness as u8) << 2 | u8::from(self.has_sequel) << 1 | u8::from(self.knows_boot);
        (self.from_boot, self.sequence, self.heard, self.time).serialize(writer)?;
        (self.vitals, self.echo, self.backlog_ms, small).serialize(writer)?;
        (self.count, self.gaps, self.token, self.echoed_token).serialize(writer)
    }
}

impl BorshDeserialize for Header {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (from_boot, sequence, heard, time) = BorshDeserialize::deserialize_reader(reader)?;
        let (vitals, echo, backlog_ms, small): (_, _, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (count, gaps, token, echoed_token) = BorshDeserialize::deserialize_reader(reader)?;
        let [knows_boot, has_sequel] = [0, 1].map(|bit| small >> bit & 1 == 1);
        let fitness = [Fitness::Unfit, Fitness::Unknown, Fitness::Strained, Fitness::Fit];
        Ok(Self {
            from_boot,
            sequence,
            heard,
            knows_boot,
            time,
            fitness: fitness[usize::from(small >> 2 & 3)],
            vitals,
            echo,
            backlog_ms,
            has_sequel,
            count,
            gaps,
            token,
            echoed_token,
        })
    }
}
