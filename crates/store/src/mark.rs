//! The proof that a disk is not an old one, for a node whose process has merely restarted.
//!
//! The node keeps a *mark* in its machine's memory, which outlives the process and not a reboot. It
//! advances the mark after each sync, before any lane hears of that sync. So a log that reaches the mark
//! has every vote and acknowledgement that was ever sent. `models/mark.pml` has the argument.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Interval, Monotonic, Span};

use crate::LogPosition;

/// A virtual machine that is restored from a snapshot has an old mark beside its old disk, but its
/// counter has lost all the time since the snapshot. Any start, and so any promise by one, takes longer
/// than this. Drift uses it up too, in eight minutes at the worst.
const LOST_TIME_MAX: Span = Span::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// For [`Config::era`](meridian_engine::Config::era). Each start that the mark proves keeps it.
    pub era: u32,
    pub log: LogPosition,
    /// Any recent one.
    pub moment: Option<Moment>,
}

/// The machine's counter and the time, read together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    pub counter: Monotonic,
    pub time: Interval,
}

impl Mark {
    /// A release on another machine waits this out, so no mark may prove a start for longer.
    pub const LIFE: Span = Span::from_secs(500);

    /// Whether the mark is within its life, and the counter has run on with true time since it was made.
    pub fn has_kept_time(&self, now: Moment) -> bool {
        self.moment.is_some_and(|then| {
            let counted = now.counter - then.counter;
            counted <= Self::LIFE
                && now.time.latest - then.time.earliest - counted <= LOST_TIME_MAX
                && counted - (now.time.earliest - then.time.latest) <= LOST_TIME_MAX
        })
    }
}

#[cfg(test)]
mod tests {
    use meridian_time::Timestamp;

    use super::*;

    #[test]
    fn a_mark_expires_although_the_counter_is_perfect() {
        let after = |span| {
            let time = Timestamp::ZERO + span;
            Moment {
                counter: Monotonic::ZERO + span,
                time: Interval { earliest: time, latest: time },
            }
        };
        let mark = Mark { era: 1, log: LogPosition::default(), moment: Some(after(Span::ZERO)) };
        assert!(mark.has_kept_time(after(Span::from_secs(8 * 60))));
        assert!(!mark.has_kept_time(after(Mark::LIFE + Span::from_secs(1))));
    }
}
