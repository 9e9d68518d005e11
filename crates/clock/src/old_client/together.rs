//! A master's agreement, which takes only references that said what they say at one moment.
//!
//! References are wrong one at a time, but may be so in turn. One's last answer from before it was
//! put right, and another's first from after it went wrong, would be two votes for a wrong time.
//! A source that said the same before a moment and after it also said so at that moment,
//! unless it was put right in between, which a reference shows by a new reference id.

use meridian_time::{Interval, Monotonic};

use super::Client;
use super::source::Source;
use crate::Estimate;
use crate::agreement::Agreement;
use crate::estimate::overlap;

impl Client {
    /// That of the most sources that were steady at one moment, and of the latest such moment.
    pub(super) fn agreement_at_one_moment(&self, now: Monotonic) -> Option<Agreement> {
        let steady_at = |moment| {
            let was = move |it: &&Source| it.steady().is_some_and(|it| it.contains(&moment));
            self.sources.iter().filter(was)
        };
        let moments = self.sources.iter().filter_map(|it| Some(it.steady()?.start));
        let moment = moments.max_by_key(|&moment| (steady_at(moment).count(), moment))?;
        let heard: Vec<Interval> =
            steady_at(moment).filter_map(|it| it.named_interval(now)).collect();
        (heard.len() > self.options.liars).then(|| (self.rule)(&heard, self.options.liars))
    }

    /// Whether this agreement is wider than the last only because no two sources agree. To widen with two
    /// that drift apart would lose what tells them which of them is wrong.
    pub(super) fn is_torn(&self, agreed: Estimate) -> bool {
        let said = || self.sources.iter().filter_map(|it| it.interval(agreed.at));
        self.read(agreed.at).is_ok_and(|last| last.width() < agreed.interval.width())
            && said().all(|one| said().filter_map(|it| overlap(one, it)).count() == 1)
    }
}
