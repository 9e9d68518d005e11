//! What a lane keeps of each link in its machine's memory, so that a restart hides no fork. See `links/src/links/nonces.rs`.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::Endpoint;

/// Names a moment in the life of one end of a link. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Nonce {
    /// Random and above zero. A lane that does not know its last nonce begins another series.
    pub series: u32,
    pub round: u32,
    /// Random, so that a machine that is put back does not draw the same nonce again.
    pub salt: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptNonces {
    pub peer: Endpoint,
    /// Only a start with the same [`Config::mark_id`](super::Config::mark_id) goes on from `own`.
    pub mark_id: u32,
    /// No later one has been sent.
    pub own: Nonce,
    /// The peer's newest.
    pub heard: Nonce,
}
