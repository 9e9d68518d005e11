//! How a frame spells its header. The small fields share a byte, since a starved node pays for each.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Fitness, Header, Time};

impl BorshSerialize for Header {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let small = u8::from(self.time.is_set_back) << 4
            | (self.fitness as u8) << 2
            | u8::from(self.promises_next_frame) << 1
            | u8::from(self.knows_boot);
        (small, self.from_boot, self.sequence, self.heard, self.time).serialize(writer)?;
        (self.health_report, self.echo, self.backlog_ms).serialize(writer)?;
        (self.count, self.gaps, self.nonce, self.echoed_nonce).serialize(writer)
    }
}

impl BorshDeserialize for Header {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (small, from_boot, sequence, heard, time): (u8, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (health_report, echo, backlog_ms) = BorshDeserialize::deserialize_reader(reader)?;
        let (count, gaps, nonce, echoed_nonce) = BorshDeserialize::deserialize_reader(reader)?;
        let [knows_boot, promises_next_frame] = [0, 1].map(|bit| small >> bit & 1 == 1);
        let fitness = [Fitness::Unfit, Fitness::Unknown, Fitness::Strained, Fitness::Fit];
        Ok(Self {
            from_boot,
            sequence,
            heard,
            knows_boot,
            time: Time { is_set_back: small >> 4 & 1 == 1, ..time },
            fitness: fitness[usize::from(small >> 2 & 3)],
            health_report,
            echo,
            backlog_ms,
            promises_next_frame,
            count,
            gaps,
            nonce,
            echoed_nonce,
        })
    }
}
