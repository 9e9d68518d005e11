//! What a clock's masters say of the other regions. Liars are outvoted as they are on the time.

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::{Client, NEVER};
use crate::agreement::{agreed_by, nth_highest};

/// One master's word, aged to the present.
pub(super) struct FarSample {
    /// From what all regions have passed to the least stamp.
    pub bounds: Interval,
    pub until: Monotonic,
    /// The lower end of its cover, unless it is in doubt.
    pub local: Option<Timestamp>,
    pub is_carried: bool,
}

impl FarSample {
    /// One that ends much sooner than another would take the agreement with it.
    pub fn lasts_like(&self, until: Monotonic, now: Monotonic) -> bool {
        self.until > now && self.until - now >= (until - now).ppm(930_000)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct AgreedFar {
    /// How far the bounds reach beyond the agreed interval.
    pub below: Span,
    pub above: Span,
    pub until: Monotonic,
    pub is_in_doubt: bool,
    /// Whether our region hears no quorum of regions.
    pub is_carried: bool,
}

impl Client {
    /// For a new agreement on `interval`. Its `cover` is widened to one that a master without doubt bears out.
    pub(super) fn agree_on_far_regions(
        &self,
        interval: Interval,
        cover: &mut Interval,
        now: Monotonic,
    ) -> Option<AgreedFar> {
        if !self.has_far_regions() {
            return None;
        }
        let quorum = self.quorums().time;
        let lasting = |like| Vec::from_iter(self.sources.iter().filter_map(|it| it.far(like, now)));
        let heard = lasting(NEVER);
        let local = nth_highest(quorum, heard.iter().filter_map(|it| it.local));
        cover.earliest = cover.earliest.min(local.unwrap_or(Timestamp::MAX));

        let longest = nth_highest(quorum, heard.iter().map(|it| it.until)).unwrap_or(now);
        // A master whose best sample is too old for that may have a newer one.
        let heard = lasting(longest);
        let until = heard.iter().map(|it| it.until).min().unwrap_or(NEVER);
        let new = agreed_by(quorum, &Vec::from_iter(heard.iter().map(|it| it.bounds)));
        let is_carried = heard.iter().filter(|it| !it.is_carried).count() < quorum;
        let new = new.map(|it| (it, until, is_carried));
        let (bounds, until, is_carried) =
            new.or_else(|| self.last_far(now)).unwrap_or((interval, NEVER, false));
        Some(AgreedFar {
            below: interval.earliest - bounds.earliest,
            above: bounds.latest - interval.latest,
            until,
            is_in_doubt: local.is_none(),
            is_carried,
        })
    }

    /// The bounds of the last agreement, which stay sound as they age.
    fn last_far(&self, now: Monotonic) -> Option<(Interval, Monotonic, bool)> {
        let (last, far) = self.agreed.and_then(|it| Some((it.estimate.project(now), it.far?)))?;
        let bounds =
            Interval { earliest: last.earliest - far.below, latest: last.latest + far.above };
        Some((bounds, far.until, far.is_carried))
    }
}
