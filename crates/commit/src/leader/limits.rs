//! When a leader has so much under way that new work must wait.

use meridian_protocol::ports::Book;
use meridian_protocol::sizes::UNFINISHED_BYTES_MAX;

use super::Leader;

impl<B: Book> Leader<'_, B> {
    /// Whether new writes must wait. Those that finish old ones never do.
    pub(super) fn is_full(&mut self) -> bool {
        self.is_beyond(1, self.lane.unsaved_bytes)
    }

    /// Remote attempts are let in for longer. Their owners have logged them already, so were they turned away
    /// as soon as our own, busy groups would fill each other's logs with Aborts and commit nothing.
    pub(super) fn is_full_for_remote_attempts(&mut self) -> bool {
        self.is_beyond(2, if self.leadership.is_saved_enough { 0 } else { self.lane.unsaved_bytes })
    }

    fn is_beyond(&mut self, times_the_limit: u64, unsaved_bytes: u64) -> bool {
        let limits = &self.lane.turn.config.limits;
        // Both stop before the lane's other replicas must.
        let full = unsaved_bytes > times_the_limit * 3 * limits.unsaved_bytes
            || self.lane.history_bytes > limits.history_bytes / 8 * (5 + times_the_limit)
            || self.room(times_the_limit) == 0;
        self.lane.turn.counters.congested += u64::from(full);
        full || self.ledger.state.breach.is_some()
            || self.is_read_only()
            || self.has_too_much_unfinished(times_the_limit as usize)
    }

    /// How many more may begin, unless [`Self::is_full`] for another reason.
    pub(super) fn room_for_transfers(&self) -> usize {
        self.room(1)
    }

    pub(super) fn room_for_remote_attempts(&self) -> usize {
        self.room(2)
    }

    fn room(&self, times_the_limit: u64) -> usize {
        let leadership = &self.leadership;
        // Nearly every Prepare that is not yet applied is among the open ones too.
        let open = leadership.coordinator.transfers.len() + leadership.participant.len();
        let unapplied = (leadership.next_prepare - leadership.next_applied) as usize;
        let underway =
            open.max(unapplied) + leadership.then.len() + leadership.coordinator.short_rows.len();
        ((2 + times_the_limit as usize) * self.lane.turn.config.limits.requests)
            .saturating_sub(underway)
    }

    /// Of the records that are not applied yet, and the Prepares that are open.
    #[inline]
    fn unfinished_bytes(&self) -> usize {
        let unapplied = self.leadership.batch.len() + self.leadership.unapplied_bytes;
        unapplied + self.ledger.state.prepared.bytes()
    }

    #[inline]
    pub(super) fn has_too_much_unfinished(&mut self, times_the_limit: usize) -> bool {
        let full = self.unfinished_bytes() >= times_the_limit * UNFINISHED_BYTES_MAX;
        self.lane.turn.counters.congested += u64::from(full);
        full
    }
}
