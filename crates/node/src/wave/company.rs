//! Whether requests would find company in a wave, and which waves transfers may skip.
//!
//! In a small cluster even two requests are worth bringing together: each alone would wake every
//! node, and have a sync of its own. But a client that waits for each answer never has company, and
//! waves would only slow it down. So they are tried on little evidence, and soon given up.

use std::time::{Duration, Instant};

/// With fewer requests in a period, those of a large cluster would share little.
const REQUESTS_MIN: usize = 6;
/// A small cluster tries waves at this many in a period...
const HINT: usize = 3;
/// ...gives up after so many in a row with no two requests, and takes no hint for a while after that.
const LONELY_MAX: u32 = 16;
const DISAPPOINTED: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Setting {
    FewNodes,
    ManyNodes,
    /// CPU is so short that any request waits.
    Pressed,
}

#[derive(Default)]
pub struct Company {
    lonely: u32,
    gave_up_at: Option<Instant>,
    /// Whether the last wave left the transfers behind.
    has_skipped: bool,
}

impl Company {
    /// Twice what keeps waves going will always do, so that they do not come and go.
    pub fn starts_waves(&self, requests: usize, setting: Setting, now: Instant) -> bool {
        let takes_hints = self.gave_up_at.is_none_or(|at| now - at >= DISAPPOINTED);
        match setting {
            Setting::Pressed => requests >= 2,
            Setting::FewNodes if takes_hints => requests >= HINT,
            Setting::FewNodes | Setting::ManyNodes => requests >= 2 * REQUESTS_MIN,
        }
    }

    /// Counts a wave, and returns whether it is the last.
    pub fn ends_waves(&mut self, requests: usize, setting: Setting, now: Instant) -> bool {
        self.lonely = if requests < 2 { self.lonely + 1 } else { 0 };
        let ends = match setting {
            Setting::Pressed => requests == 0,
            Setting::FewNodes => self.lonely >= LONELY_MAX,
            Setting::ManyNodes => requests < REQUESTS_MIN,
        };
        if ends {
            (self.lonely, self.gave_up_at) = (0, Some(now));
        }
        ends
    }

    /// Never twice in a row: a thread that runs late, or a clock that stands, may meet no even wave.
    pub fn leaves_transfers(&mut self, would_like_to: bool) -> bool {
        self.has_skipped = would_like_to && !self.has_skipped;
        self.has_skipped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In how many of 1,000 periods there are waves. `requests` is told the period, and if there are.
    fn with_waves(setting: Setting, requests: impl Fn(u32, bool) -> usize) -> usize {
        let (mut company, start, mut are_on) = (Company::default(), Instant::now(), false);
        let pass = |&period: &u32| {
            let (requests, now) = (requests(period, are_on), start + crate::cadence::WAVE * period);
            are_on = match are_on {
                true => !company.ends_waves(requests, setting, now),
                false => company.starts_waves(requests, setting, now),
            };
            are_on
        };
        (0..1_000).filter(pass).count()
    }

    #[test]
    fn a_trickle_keeps_its_waves_and_a_client_that_waits_for_each_answer_seldom_meets_one() {
        let trickle = |period: u32, _| [3, 0, 1, 0, 2, 1, 0, 0][period as usize % 8];
        assert_eq!(with_waves(Setting::FewNodes, trickle), 1_000);
        assert_eq!(with_waves(Setting::ManyNodes, trickle), 0);
        assert!(with_waves(Setting::FewNodes, |_, are_on| if are_on { 1 } else { 4 }) < 100);
    }

    #[test]
    fn transfers_leave_with_every_second_wave_even_if_no_wave_is_ever_an_even_one() {
        let mut company = Company::default();
        assert_eq!([true; 4].map(|it| company.leaves_transfers(it)), [true, false, true, false]);
    }
}
