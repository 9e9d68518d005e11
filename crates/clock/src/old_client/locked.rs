//! A master that has lost its source goes on telling the old line, through any step. So it serves
//! to keep the time, but only masters that are still *locked* to theirs show that a clock has followed every step.

use meridian_time::{ERROR_BOUND_MAX, Interval, Monotonic};

use super::Client;
use super::source::{Claim, Source};
use crate::agreement::{Agreement, SOURCES_MAX};

impl Client {
    /// That of the locked masters if it serves, and otherwise that of all. Also whether only locked ones are in it.
    pub(super) fn best_agreement(&self, now: Monotonic) -> (Agreement, bool) {
        let is_locked = |it: &Source| !matches!(it.last_answer, Some((_, Claim::Holdover)));
        let has_unlocked = self.options.has_following_masters
            && self.sources.iter().any(|it| !is_locked(it) && it.interval(now).is_some());
        if has_unlocked
            && let agreed @ Agreement::Within(interval) = self.agreement_of(now, is_locked)
            && interval.error_bound() <= ERROR_BOUND_MAX
        {
            return (agreed, true);
        }
        (self.agreement_of(now, |_| true), !has_unlocked)
    }

    fn agreement_of(&self, now: Monotonic, counts: impl Fn(&Source) -> bool) -> Agreement {
        let blank = Interval { earliest: Default::default(), latest: Default::default() };
        let (mut heard, mut count) = ([blank; SOURCES_MAX], 0);
        for interval in
            self.sources.iter().filter(|it| counts(it)).filter_map(|it| it.interval(now))
        {
            heard[count] = interval;
            count += 1;
        }
        (self.rule)(&heard[..count], self.options.liars)
    }
}
