//! All that a master keeps of the time on its disk.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Span, Timestamp};

use super::carrying::{Hull, SavedHull, Strayed};
use super::doubt::Steps;
use super::leases::{Samples, SavedLeases};
use super::line::Line;
use super::saved_v1::SavedV1;
use super::source::Source;

const VERSION: u8 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    /// It has told no node of a later clock than this. Zero if it has never served.
    pub ceiling: Timestamp,
    /// Where it last raised that.
    pub(super) host: u128,
    /// It has agreed to restart the time above this, and so follows no clock that last served below it.
    pub(super) restarted: Timestamp,
    pub(super) offset: Span,
    pub(super) steps: Steps,
    pub(super) leases: Option<SavedLeases>,
    pub(super) strayed: Strayed,
    pub(super) hull: Option<SavedHull>,
    pub(super) running: Option<Running>,
}

/// What holds only while the counter runs on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Running {
    pub boot: u128,
    pub line: Line,
    pub is_witness: bool,
    pub source: Source,
    pub samples: Samples,
    pub hull: Option<Hull>,
}

impl Saved {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = borsh::to_vec(&(VERSION, self)).expect("a vector takes any bytes");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// `None` if the bytes are damaged.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        let is_whole = crc32fast::hash(body).to_le_bytes() == *checksum;
        match body.split_first().filter(|_| is_whole)? {
            (&VERSION, state) => borsh::from_slice(state).ok(),
            (1, state) => borsh::from_slice::<SavedV1>(state).ok().map(Self::from),
            _ => None,
        }
    }
}

#[test]
fn no_flipped_bit_and_no_cut_is_believed() {
    let saved = Saved { ceiling: Timestamp::from_nanos(7), ..Saved::default() };
    let whole = saved.encode();
    assert_eq!(Saved::decode(&whole), Some(saved));
    for bit in 0..whole.len() * 8 {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(Saved::decode(&bytes), None);
        assert_eq!(Saved::decode(&whole[..bit / 8]), None);
    }
}
