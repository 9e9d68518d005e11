//! A clock's newest agreement: all that a reader on another thread needs.

use meridian_time::{ClockRefusal, Interval, Monotonic, Regions, Span, Timestamp};

use super::far::AgreedFar;
use crate::master::UNSEEN_MAX;
use crate::{Drift, Estimate};

/// A region with a quorum stamps up to this far ahead, since a commit hides much of that wait. Otherwise requests begin later.
const STAMPED_AHEAD_MAX: Span = Span::from_millis(90);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    /// It holds true time plus the offset.
    pub interval: Interval,
    /// It holds `interval`. No right clock's cover is ever wholly below an earlier one of its region, so the ledger orders by this.
    pub cover: Interval,
    pub regions: Regions,
    /// How far the masters' time is ahead of their sources', which have stepped.
    pub offset: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Agreed {
    pub estimate: Estimate,
    pub offset: Span,
    /// How far the cover reaches below and above the interval.
    pub(super) reach: (Span, Span),
    /// From then on the masters' covers may no longer reach back to ours, which must hold any step that goes unseen.
    pub(super) stale_from: Monotonic,
    /// From then on its masters may have set their clocks.
    pub(super) expires: Monotonic,
    /// With several regions.
    pub(super) far: Option<AgreedFar>,
}

impl Agreed {
    pub const WORDS: usize = 12;

    #[inline]
    pub fn read(self, now: Monotonic) -> Result<Reading, ClockRefusal> {
        let interval = self.estimate.read(now)?;
        if now >= self.expires {
            return Err(ClockRefusal::Unsynchronised);
        }
        let (earliest, latest) = (interval.earliest - self.reach.0, interval.latest + self.reach.1);
        let unseen = if now < self.stale_from { Span::ZERO } else { UNSEEN_MAX };
        let mut cover = Interval { earliest, latest }.widened(unseen);
        let regions = match self.far {
            None => Regions::One,
            Some(far) if now >= far.until => Regions::CutOff,
            Some(far) => {
                let least_stamp = cover.latest.max(interval.latest + far.above);
                if !far.is_carried && far.above <= STAMPED_AHEAD_MAX {
                    cover.latest = least_stamp;
                }
                let lead = least_stamp - cover.latest;
                let lag = (cover.earliest - (interval.earliest - far.below)).max(Span::ZERO);
                Regions::Several {
                    lag,
                    lead,
                    is_in_doubt: far.is_in_doubt || now >= self.stale_from,
                }
            }
        };
        Ok(Reading { interval, cover, regions, offset: self.offset })
    }

    /// For publishing through atomics.
    pub fn to_words(self) -> [i64; Self::WORDS] {
        let Self {
            estimate: Estimate { at, interval, .. },
            offset,
            reach,
            stale_from,
            expires,
            ..
        } = self;
        let far = self.far.unwrap_or_default();
        [
            at.as_nanos(),
            interval.earliest.as_nanos(),
            interval.latest.as_nanos(),
            offset.as_nanos(),
            reach.0.as_nanos(),
            reach.1.as_nanos(),
            stale_from.as_nanos(),
            expires.as_nanos(),
            self.far
                .map_or(0, |it| 1 | i64::from(it.is_in_doubt) << 1 | i64::from(it.is_carried) << 2),
            far.below.as_nanos(),
            far.above.as_nanos(),
            far.until.as_nanos(),
        ]
    }

    #[inline]
    pub fn from_words(words: [i64; Self::WORDS]) -> Self {
        let [at, earliest, latest, offset, below, above, stale_from, expires, far @ ..] = words;
        let [earliest, latest] = [earliest, latest].map(Timestamp::from_nanos);
        let (at, interval) = (Monotonic::from_nanos(at), Interval { earliest, latest });
        Self {
            estimate: Estimate { at, interval, drift: Drift::UNDER_MASTERS },
            offset: Span::from_nanos(offset),
            reach: (Span::from_nanos(below), Span::from_nanos(above)),
            stale_from: Monotonic::from_nanos(stale_from),
            expires: Monotonic::from_nanos(expires),
            far: (far[0] != 0).then(|| AgreedFar {
                is_in_doubt: far[0] & 2 != 0,
                is_carried: far[0] & 4 != 0,
                below: Span::from_nanos(far[1]),
                above: Span::from_nanos(far[2]),
                until: Monotonic::from_nanos(far[3]),
            }),
        }
    }
}
