//! The proof that a disk is not an old one, for a node whose process has merely restarted.
//!
//! The node keeps a *mark* in its machine's memory, which outlives the process and not a reboot. It
//! advances the mark after each sync, before any lane hears of that sync. So a log that reaches the mark
//! has every vote and acknowledgement that was ever sent. `models/mark.pml` has the argument.
//!
//! A virtual machine that is restored from a snapshot has an old mark beside its old disk, and perhaps a
//! running node too. But its counter has lost the time in between. So an *era* lasts only while the counter
//! and the time run on alike. Any break ends it, either way: a step of the time sources can hide a restore
//! from the machine itself, and then it is the others that must wait for every voter.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::LOST_TIME_MAX;
use meridian_time::{Interval, Monotonic, Span};

use crate::LogPosition;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// For [`Config::era`](meridian_engine::Config::era). Each start that the mark proves keeps it.
    pub era: u32,
    pub log: LogPosition,
    /// Any recent one.
    pub moment: Option<Moment>,
    /// For [`Engine::recall_absence`](meridian_engine::Engine::recall_absence).
    pub absence: Option<Interval>,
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

    pub fn new(era: u32, log: LogPosition) -> Self {
        Self { era, log, moment: None, absence: None }
    }

    /// The mark for a start, unless it has expired. It is then judged like a running node's, by the next moment.
    pub fn taken_over(self, counter: Monotonic) -> Option<Self> {
        let then = self.moment.filter(|then| counter - then.counter <= Self::LIFE)?;
        let earliest = self.absence.unwrap_or(then.time).earliest;
        // If the counter has lost more than this, the next moment ends the era.
        let latest = then.time.latest + (counter - then.counter) + LOST_TIME_MAX;
        Some(Self { absence: Some(Interval { earliest, latest }), ..self })
    }

    /// Takes a new moment. If the counter has not run on with the time since the last, the mark goes
    /// on in `new_era`, and so proves nothing that came before. Returns whether it does.
    pub fn observe(&mut self, now: Moment, new_era: impl FnOnce() -> u32) -> bool {
        let is_broken = self.moment.replace(now).is_some_and(|then| {
            let counted = now.counter - then.counter;
            now.time.latest - then.time.earliest - counted > LOST_TIME_MAX
                || counted - (now.time.earliest - then.time.latest) > LOST_TIME_MAX
        });
        if is_broken {
            (self.era, self.absence) = (new_era(), None);
        }
        is_broken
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
        let mark = Mark { moment: Some(after(Span::ZERO)), ..Mark::new(1, LogPosition::default()) };
        assert!(mark.taken_over(after(Span::from_secs(8 * 60)).counter).is_some());
        assert!(mark.taken_over(after(Mark::LIFE + Span::from_secs(1)).counter).is_none());
    }
}
