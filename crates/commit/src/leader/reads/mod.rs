//! The leader as a server of reads: under its [lease](blocked), and [confirmed by a majority](strong).
//! Small ones come in [slices].

mod blocked;
mod ended_claims;
mod front_rounds;
mod overshoots;
mod slices;
mod strong;

use meridian_protocol::ports::Slot;
use meridian_time::Timestamp;

use super::{Leader, Leadership, RareAfterCommit};
use blocked::{BlockedReads, Obstacle, Served};
use overshoots::Overshoots;
use slices::Slices;
use strong::Unconfirmed;

pub struct Reads {
    /// The end of the newest lease that this tenure has committed, and of the newest proposed.
    pub(super) lease_end: Timestamp,
    lease_asked: Timestamp,
    pub(super) blocked: BlockedReads,
    pub(super) slices: Slices,
    /// Something has happened that a blocked read may have been waiting for.
    pub(super) are_dirty: bool,
    served: Served,
    pub(super) overshoots: Overshoots,
    pub unconfirmed: Unconfirmed,
    /// A follower may know so many of the entries that we have yet to apply to be committed.
    pub announced_ahead: usize,
}

impl Reads {
    /// Whether any is held up by a claim on this wallet.
    pub(super) fn wait_for(&self, slot: Slot) -> bool {
        self.blocked.wait_for(slot) || self.slices.wait_for(slot)
    }

    /// Wakes those that a claim on each of these wallets may have held up.
    #[inline(always)]
    pub(super) fn claims_ended(&mut self, slots: impl Iterator<Item = Slot> + Clone) {
        if self.blocked.len() > 0 {
            slots.clone().for_each(|slot| self.blocked.mark_dirty(Obstacle::Claim(slot)));
        }
        if self.slices.are_blocked() {
            slots.for_each(|slot| self.slices.ended.add(slot));
        }
        self.are_dirty = true;
    }

    pub(super) fn new(seed: u64) -> Self {
        Self {
            lease_end: Timestamp::ZERO,
            lease_asked: Timestamp::ZERO,
            blocked: BlockedReads::new(seed),
            slices: Slices::default(),
            are_dirty: false,
            served: Served::default(),
            overshoots: Overshoots::default(),
            unconfirmed: Unconfirmed::default(),
            announced_ahead: 0,
        }
    }
}
