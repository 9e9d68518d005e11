//! Keeps a lane's books within [their memory](meridian_model::memory).
//!
//! Leaders start nothing once unsaved history nears its share. But a replay, or a replica that is catching up, can
//! apply faster than checkpoints save. So beyond that share a replica that does not serve as leader applies nothing and
//! takes no entries, until they have caught up. To its leader it is only a slow follower.

use meridian_protocol::ports::{Book, Disk};

use super::{Group, Groups};
use crate::lane::Lane;

/// In each tick, over all the lane's books.
const RESERVATIONS_SWEPT: usize = 4_096;

impl<B: Book> Group<B> {
    /// Before it applies anything.
    #[inline]
    pub(super) fn pause_if_out_of_memory(&mut self, lane: &mut Lane) {
        let is_full = lane.history_bytes > lane.turn.config.limits.history_bytes;
        let pauses = is_full && self.leadership.is_none();
        if pauses != self.replica.is_applying_paused() {
            lane.turn.counters.applying_paused += u64::from(pauses);
            self.replica.pause_applying(pauses);
        }
    }

    /// Tells the lane what the book has gained since it last did.
    #[inline]
    pub(super) fn count_history(&mut self, lane: &mut Lane) {
        let bytes = self.memtable_bytes();
        let counted = std::mem::replace(&mut self.checkpoints.counted_bytes, bytes);
        lane.history_bytes += bytes.saturating_sub(counted);
    }
}

impl<D: Disk> Groups<D> {
    /// At each tick, once the checkpoints that have ended are known.
    pub(super) fn free_memory(&mut self, lane: &mut Lane) {
        lane.history_bytes = 0;
        self.each(|group| {
            group.checkpoints.counted_bytes = 0;
            group.count_history(lane);
            lane.history_bytes += group.checkpoints.frozen_bytes();
            group.replica.is_applying_paused()
        });
        let mut looks = RESERVATIONS_SWEPT;
        for _ in 0..self.hosted.len() {
            self.swept = (self.swept + 1) % self.hosted.len();
            let group = self.get_mut(self.hosted[self.swept]).expect("it is hosted");
            if group.damage.is_none() {
                looks -= group.ledger.book.forget_expired(group.ledger.state.closed, looks);
            }
            if looks == 0 {
                break;
            }
        }
    }
}
