//! Whom a replica copies its group's checkpoint from, and whether a copy is worth installing.
//!
//! Each replica cuts its history into runs of its own, so what has come from one source is of no
//! use with another. A copy therefore stays with its source when the lead moves, and goes to the
//! leader only once that source has stalled, or keeps sending checkpoints that are too old. If the
//! leader sends nothing either, its link to us may be cut, and a follower that offers is tried in turn with it.

use meridian_model::NodeId;
use meridian_protocol::ports::{COPY_BYTES_PER_SECOND, CopyProgress};
use meridian_protocol::timing;
use meridian_time::{Monotonic, Span};

/// A follower may for ever save further back than its leader's log reaches. So many rounds are enough
/// for millions of checkpoints, if a copy is four times as fast as history grows.
const ROUNDS_FROM_FOLLOWER_MAX: u8 = 24;

#[derive(Default)]
pub struct Copying {
    /// The source of the round that is under way.
    pub asked: Option<NodeId>,
    /// No leader offered that round: see `mending`.
    is_for_mending: bool,
    ask_after: Monotonic,
    /// Where the leader's log started when it last offered a copy, and when the round began.
    log_start: u64,
    log_start_at_first: u64,
    progress: Option<CopyProgress>,
    /// Since when no round has brought anything.
    stalled_since: Option<Monotonic>,
    /// The last round brought no checkpoint, good or bad.
    pub has_failed: bool,
    /// A follower that has offered its checkpoint since the last round began.
    pub other_source: Option<NodeId>,
    /// The whole checkpoints of no use that this source has sent while it did not lead.
    rounds_from_follower: u8,
}

impl Copying {
    /// Carries on with what the disk has staged, if anything.
    pub fn new(progress: Option<CopyProgress>) -> Self {
        Self { progress, ..Self::default() }
    }

    /// Takes the leader's offer of a copy. Returns the node to ask now, unless a round is under way
    /// or has only just ended.
    pub fn offered(&mut self, now: Monotonic, leader: NodeId, log_start: u64) -> Option<NodeId> {
        (self.log_start, self.is_for_mending) = (log_start, false);
        if self.asked.is_some() || now < self.ask_after {
            return None;
        }
        self.log_start_at_first = log_start;
        let other = self.other_source.take();
        let staged = self.progress.filter(|_| self.rounds_from_follower < ROUNDS_FROM_FOLLOWER_MAX);
        let source = if self.has_stalled(now) { other } else { staged.map(|it| it.from) };
        self.asked = source.or(Some(leader));
        self.asked
    }

    /// Returns false if a round is under way.
    pub fn begin_mending_round(&mut self, from: NodeId) -> bool {
        let is_free = self.asked.is_none();
        if is_free {
            (self.asked, self.is_for_mending) = (Some(from), true);
        }
        is_free
    }

    /// Whether a round is under way because the leader's log no longer reaches ours.
    pub fn is_behind(&self) -> bool {
        self.asked.is_some() && !self.is_for_mending
    }

    /// Whether no round has brought anything for longer than what is staged is worth.
    pub fn has_stalled(&self, now: Monotonic) -> bool {
        let patience = patience(self.progress.map_or(0, |staged| staged.bytes));
        self.stalled_since.is_some_and(|since| now - since >= patience)
    }

    /// Whether the log reaches this checkpoint, and would still after another such round. A replica
    /// that installed one at the log's very start would be overtaken before it had caught up.
    pub fn is_recent_enough(&self, index: u64) -> bool {
        index >= self.log_start + self.log_start.saturating_sub(self.log_start_at_first)
    }

    /// `is_whole_from_follower` if the round brought a checkpoint, from a node that does not lead.
    pub fn end_round(
        &mut self,
        now: Monotonic,
        progress: Option<CopyProgress>,
        is_whole_from_follower: bool,
    ) {
        (self.asked, self.ask_after) = (None, now + timing::PROBE);
        let before = std::mem::replace(&mut self.progress, progress);
        if before == progress {
            self.stalled_since.get_or_insert(now);
        } else if before.map(|it| it.from) == progress.map(|it| it.from) {
            self.stalled_since = None;
            self.rounds_from_follower =
                self.rounds_from_follower.saturating_add(is_whole_from_follower.into());
        } else {
            (self.stalled_since, self.rounds_from_follower) = (None, 0);
        }
    }
}

/// Waiting for a source as long as it would take to start again costs at most twice the best choice.
fn patience(staged_bytes: u64) -> Span {
    let again = Span::from_secs((staged_bytes / COPY_BYTES_PER_SECOND).min(86_400) as i64);
    (timing::COPY_PATIENCE + again).min(timing::COPY_PATIENCE_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: NodeId = 1;
    const LEADER: NodeId = 2;

    fn staged(bytes: u64) -> Option<CopyProgress> {
        Some(CopyProgress { from: SOURCE, bytes, total_bytes: u64::MAX })
    }

    /// The second, and so the round, in which it turns to the leader.
    fn gives_up_at(bytes: impl Fn(u64) -> u64, is_whole: bool) -> Option<u64> {
        let mut copying = Copying::new(staged(bytes(0)));
        (0..5_000).find(|&second| {
            let now = Monotonic::ZERO + Span::from_secs(second as i64);
            let asked = copying.offered(now, LEADER, 0);
            copying.end_round(now, staged(bytes(second + 1)), is_whole);
            asked == Some(LEADER)
        })
    }

    #[test]
    fn a_source_is_kept_while_it_helps_and_waited_for_as_long_as_it_is_worth() {
        assert_eq!(gives_up_at(|round| round, false), None);
        assert_eq!(gives_up_at(|round| round, true), Some(ROUNDS_FROM_FOLLOWER_MAX.into()));
        assert_eq!(gives_up_at(|_| 1, false), Some(2));
        assert_eq!(gives_up_at(|_| 60 * COPY_BYTES_PER_SECOND, false), Some(62));
        assert_eq!(gives_up_at(|_| u64::MAX, false), Some(600));
    }
}
