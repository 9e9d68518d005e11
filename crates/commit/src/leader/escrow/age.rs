//! Who goes first when transfers want the same money.

use meridian_model::{Identity, scatter};
use meridian_protocol::timing;
use meridian_time::{Monotonic, Timestamp};

use crate::leader::hashing::{IdentityMap, identity_map};
use crate::ledger::Posting;

/// Lower is older. A transfer keeps its age across attempts, so it ends up the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age {
    /// Changes of terms and privileged postings count as older than all others, whose senders can
    /// choose their ids and keep an old age alive.
    pub(super) is_ordinary: bool,
    pub(super) since: Timestamp,
    pub(super) tie_break: u64,
}

impl Age {
    /// `postings` are those that the transfer has in this group.
    #[inline]
    pub fn new(stamp: Timestamp, identity: Identity, postings: &[Posting]) -> Self {
        let is_ordinary = !postings.iter().any(|it| it.kind.overrides_terms());
        let id = identity.id as u64 ^ (identity.id >> 64) as u64;
        Self { is_ordinary, since: stamp, tie_break: scatter(identity.owner) ^ id }
    }
}

/// Beyond this many, a transfer that must try again may lose its age. The others still finish.
const SENIORS_MAX: usize = 8_192;

/// The ages of transfers that were told to try again. A request lives only a few seconds, and its
/// client's next has a new stamp. Were that its age, then in a long queue the oldest would always
/// be about to expire, and none would stay the oldest for long enough to win.
pub struct RetryAges {
    /// Two generations, so that forgetting needs no search.
    recent: IdentityMap<Timestamp>,
    earlier: IdentityMap<Timestamp>,
    turn_over_at: Monotonic,
}

impl RetryAges {
    pub fn new(seed: u64) -> Self {
        Self {
            recent: identity_map(seed),
            earlier: identity_map(seed),
            turn_over_at: Monotonic::ZERO,
        }
    }

    #[inline]
    pub fn since(&self, identity: Identity, stamp: Timestamp) -> Timestamp {
        let kept = self.recent.get(&identity).or_else(|| self.earlier.get(&identity));
        kept.map_or(stamp, |&since| since.min(stamp))
    }

    pub fn keep(&mut self, identity: Identity, since: Timestamp, now: Monotonic) {
        if now >= self.turn_over_at || self.recent.len() >= SENIORS_MAX {
            let fresh = IdentityMap::with_hasher(*self.recent.hasher());
            self.earlier = std::mem::replace(&mut self.recent, fresh);
            self.turn_over_at = now + timing::REQUEST_DEADLINE;
        }
        self.recent.insert(identity, since);
    }
}
