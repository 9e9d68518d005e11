//! Covers the moments between a machine's restore from a snapshot and its clock's noticing.
//!
//! Until the masters have corrected it, such a machine lives in the past, and would vote with an old log.
//! But every frame that reaches it was sent in its future, and says so. So its replicas take nothing from
//! a frame that left after now, and its leaders no vote or inquiry. If it is the sender's clock that is wrong,
//! they only miss that one peer.
//!
//! Both ends go by their last reading and their counter, so this holds while their clocks refuse too.

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::Lane;
use crate::ports::{Reading, Safeguard};
use crate::timing;
use crate::wire::{Message, Sequence};

/// More than any healthy counter drifts from the time.
pub(super) const DRIFT_ONE_IN: i64 = 1_000;

#[derive(Default)]
pub struct Reckoning {
    /// The last reading that had a time. It may be an earlier process's.
    last: Option<(Monotonic, Interval)>,
    /// The latest that the time can be at that reading of the counter, unless it has moved forward.
    ceiling: Option<(Monotonic, Timestamp)>,
    pub(super) has_told_time: bool,
    /// Of the frame that is being taken in, as its sender has it.
    pub frame_left: Option<Interval>,
    /// Whether it left after now on the line that the sources have stepped back from.
    pub is_old_line_ahead: bool,
    /// When it left on that line, if it says.
    pub frame_left_on_old_line: Option<Timestamp>,
    /// Our first frame since the last step back that told of our old line.
    pub old_line_told_from: Option<Sequence>,
}

impl Reckoning {
    pub fn recall(&mut self, moment: Option<(Monotonic, Interval)>) {
        self.last = self.last.or(moment);
    }

    /// Returns how much time the counter has lost since the last reading, at most, if a restore could hide in that.
    #[inline]
    pub fn watch(&mut self, reading: Reading) -> Option<Span> {
        let time = reading.interval.ok()?;
        self.has_told_time = true;
        let (counter, then) = self.last.replace((reading.counter, time))?;
        let counted = reading.counter - counter;
        if then.latest + counted - time.earliest > timing::LOST_TIME_MAX {
            self.old_line_told_from = None;
        }
        let lost = time.latest - then.earliest - counted;
        (lost > timing::LOST_TIME_MAX).then_some(lost)
    }

    /// Once, when moves forward that were each too small to be a break have added up.
    #[inline]
    pub fn has_crept_forward(&mut self, reading: Reading) -> bool {
        let Ok(time) = reading.interval else { return false };
        let ceiling = self.ceiling.map_or(time.latest, |(then, latest)| {
            reckon((then, Interval { earliest: latest, latest }), reading.counter).latest
        });
        let has_crept = time.earliest > ceiling + timing::CREEP_MAX;
        let ceiling = if has_crept { time.latest } else { ceiling.min(time.latest) };
        self.ceiling = Some((reading.counter, ceiling));
        has_crept
    }

    #[inline]
    pub(super) fn at(&self, counter: Monotonic) -> Option<Interval> {
        self.last.map(|last| reckon(last, counter))
    }
}

#[inline]
pub(super) fn reckon((then, time): (Monotonic, Interval), counter: Monotonic) -> Interval {
    let counted = counter - then;
    let drift = Span::from_nanos(counted.as_nanos() / DRIFT_ONE_IN);
    Interval { earliest: time.earliest + counted - drift, latest: time.latest + counted + drift }
}

impl Lane {
    /// Whether the driver has had a time by which to judge [`Config::era`](crate::Config::era).
    pub fn has_told_time(&self) -> bool {
        self.reckoning.has_told_time
    }

    /// Until then nothing would show it a restore, so no replica may end its recovery.
    pub fn can_reckon(&self) -> bool {
        self.reckoning.last.is_some()
    }

    /// For what needs a time that is roughly right even while the clock refuses, and orders no answer.
    pub fn rough_time(&self) -> Option<Interval> {
        self.reckoning.at(self.counter())
    }

    /// After a pause any frame may be, until the referees have answered.
    #[inline]
    pub fn is_frame_from_the_future(&self) -> bool {
        self.is_frame_ahead() || self.referees.are_awaited && self.keeps(Safeguard::FutureFrames)
    }

    /// Whether it left after now, on the present line or an old one.
    #[inline]
    pub fn is_frame_ahead(&self) -> bool {
        let times = self.reckoning.frame_left.zip(self.reckoning.at(self.counter()));
        let is_ahead =
            times.is_some_and(|(left, now)| left.earliest > now.latest + timing::LOST_TIME_MAX);
        (is_ahead || self.reckoning.is_old_line_ahead) && self.keeps(Safeguard::FutureFrames)
    }

    /// Whether its date and our reckoning are so wide that it could be from our future unnoticed.
    #[inline]
    pub fn is_frame_vague(&self) -> bool {
        let times = self.reckoning.frame_left.zip(self.reckoning.at(self.counter()));
        let width = |it: Interval| it.latest - it.earliest;
        times.is_some_and(|(left, now)| width(left) + width(now) > timing::CREEP_MAX)
    }

    /// At most, if both ends have a time.
    #[inline]
    pub fn age_of_frame(&self) -> Option<Span> {
        let times = self.reckoning.frame_left.zip(self.reckoning.at(self.counter()));
        times.map(|(left, now)| (now.latest - left.earliest).max(Span::ZERO))
    }

    /// Whether its sender may be living in the past. A lane that has had no time cannot tell.
    #[inline]
    pub fn is_frame_late(&self) -> bool {
        let is_late = |left: Interval| {
            let now = self.reckoning.at(self.counter());
            now.is_none_or(|now| now.earliest > left.latest + timing::LOST_TIME_MAX)
        };
        self.reckoning.frame_left.is_some_and(is_late) && self.keeps(Safeguard::FutureFrames)
    }

    /// For the frames of a turn whose header will have no time.
    pub(super) fn date_frames(&mut self) {
        if let Some(now) = self.reckoning.at(self.counter()) {
            self.links.begin_frames_with(|| Message::Reckoning(now));
        }
    }
}
