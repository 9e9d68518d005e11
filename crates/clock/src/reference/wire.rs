//! What references ask of each other. It shares their NTP port and key.
//!
//! A reference learns only from answers to its own questions, which go to the addresses in its
//! cluster file. So a copy of a reference that runs at another address has no say.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Interval, LineId, Timestamp};

use super::COUNT;
use crate::ntp::Key;
use crate::signed::{self, BETWEEN_REFERENCES};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Question { nonce: u64 },
    Answer { nonce: u64, status: Status },
}

/// What a reference says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// Its place among the references.
    pub place: u8,
    /// Whether it has lately been backed in keeping the time line.
    pub active: bool,
    /// Whether it may back another, or be backed.
    pub has_joined: bool,
    /// Whether it has the operator's leave to begin time from nothing.
    pub may_create: bool,
    /// Its pledge and that pledge's id, once they are on its disk.
    pub pledge: Option<(u8, u64)>,
    /// Whether it is pledged to itself, and waits for a cold start.
    pub cold: bool,
    /// The id of the cold pledge that it backs, and for how many ticks it has seen it.
    pub waited: Option<(u64, u32)>,
    /// How often it was outvoted, since it started.
    pub outvoted: u32,
    /// Whether it has a time to lead from, which another reference has lately borne out.
    pub can_draw_line: bool,
    /// Whether the other two contradict each other, and it cannot say which is wrong.
    pub is_torn: bool,
    /// Whether the cold start that it waits for has been backed for a while.
    pub under_way: bool,
    /// By place: whether that one's answers have long been coming quickly, and with no gap.
    pub steady: [bool; COUNT],
    /// How many of those say the same of it.
    pub links: u8,
    /// Its place in the queue of candidates. The lowest is tried first.
    pub turn: u32,
    /// The time at which its new line began, while its backers may still copy that line.
    pub offers: Option<Timestamp>,
    pub era: u32,
    pub line_id: Option<LineId>,
    pub ceiling: Timestamp,
    /// The ceiling that is on its disk.
    pub saved_ceiling: Timestamp,
    pub system_time: Timestamp,
    /// `latest` held as the question arrived, and `earliest` as the answer left. So the first may
    /// be the lower.
    pub time: Option<Interval>,
}

impl Message {
    pub fn is_one(datagram: &[u8]) -> bool {
        datagram.first() == Some(&BETWEEN_REFERENCES)
    }

    pub fn encode(&self, key: Option<&Key>) -> Vec<u8> {
        signed::encode(BETWEEN_REFERENCES, self, key)
    }

    pub fn decode(datagram: &[u8], key: Option<&Key>) -> Option<Self> {
        signed::decode(BETWEEN_REFERENCES, datagram, key).ok()
    }
}
