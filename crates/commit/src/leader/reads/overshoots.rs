//! How high the commits have come that were prepared up to any stamp. Without that, a strong read that waits for a busy
//! wallet would move up over all that came meanwhile.

use std::collections::VecDeque;

use meridian_time::{Span, Timestamp};

/// They gather for as long as one Prepare stays open.
const STEPS_MAX: usize = 4_096;

#[derive(Default)]
pub struct Overshoots {
    pub(super) all: Staircase,
    /// Without the attempts that this tenure began. Those with a payee in another region overshoot by half a round trip.
    pub(super) foreign: Staircase,
    /// How far the log was closed after each recent entry. Reads ask only about those, so the commits of one entry share a step.
    entry_ends: VecDeque<Timestamp>,
}

#[derive(Default)]
pub(super) struct Staircase {
    /// The stamp and the timestamp of each commit that is above its own stamp and all with lower ones.
    steps: VecDeque<(Timestamp, Timestamp)>,
    /// The highest timestamp that has left `steps` by its front.
    forgotten: Timestamp,
}

impl Overshoots {
    /// `is_ours` as in [`Claimant`](crate::leader::escrow::Claimant).
    #[inline]
    pub fn add(&mut self, stamp: Timestamp, timestamp: Timestamp, is_ours: bool) {
        if timestamp <= stamp {
            return;
        }
        let earlier_end = self.entry_ends.partition_point(|&end| end < stamp).checked_sub(1);
        let stamp = earlier_end.map_or(stamp, |at| self.entry_ends[at] + Span::NANOSECOND);
        self.all.add(stamp, timestamp);
        if !is_ours {
            self.foreign.add(stamp, timestamp);
        }
    }

    pub fn end_entry(&mut self, closed: Timestamp) {
        if self.entry_ends.len() == STEPS_MAX {
            self.entry_ends.pop_front();
        }
        if self.entry_ends.back() != Some(&closed) {
            self.entry_ends.push_back(closed);
        }
    }

    /// No read waits for a Prepare below the safe time, so none loses by it up to there.
    pub fn forget(&mut self, up_to: Timestamp) {
        self.all.forget(up_to);
        self.foreign.forget(up_to);
        while self.entry_ends.get(1).is_some_and(|&second| second <= up_to) {
            self.entry_ends.pop_front();
        }
    }
}

impl Staircase {
    fn add(&mut self, stamp: Timestamp, timestamp: Timestamp) {
        let mut next = self.steps.partition_point(|it| it.0 <= stamp);
        match next.checked_sub(1).map(|at| &mut self.steps[at]) {
            None if timestamp <= self.forgotten => return,
            Some(step) if timestamp <= step.1 => return,
            Some(step) if step.0 == stamp => step.1 = timestamp,
            _ => {
                self.steps.insert(next, (stamp, timestamp));
                next += 1;
            }
        }
        while self.steps.get(next).is_some_and(|it| it.1 <= timestamp) {
            self.steps.remove(next);
        }
        if self.steps.len() > STEPS_MAX {
            self.forget(self.steps[0].1);
        }
    }

    fn forget(&mut self, up_to: Timestamp) {
        while let Some((_, timestamp)) = self.steps.pop_front_if(|first| first.1 <= up_to) {
            self.forgotten = timestamp;
        }
    }

    /// For the commits whose Prepares are at or below `stamp`.
    pub(super) fn prepared_by(&self, stamp: Timestamp) -> Timestamp {
        let last = self.steps.partition_point(|it| it.0 <= stamp).checked_sub(1);
        last.map_or(self.forgotten, |at| self.steps[at].1).max(stamp)
    }
}

#[test]
fn no_commit_is_above_the_bound_for_its_stamp_in_whatever_order_they_come() {
    use rand::{Rng, SeedableRng};
    let (mut rng, at) = (rand::rngs::SmallRng::seed_from_u64(1), Timestamp::from_nanos);
    for forgets in [false, true].repeat(100) {
        let (mut overshoots, mut posted) = (Overshoots::default(), vec![]);
        for _ in 0..30 {
            let stamp = rng.random_range(1..100);
            let commit = (at(stamp), at(stamp + rng.random_range(1..30)));
            overshoots.add(commit.0, commit.1, false);
            posted.push(commit);
            overshoots.forget(at(if forgets { rng.random_range(0..60) } else { 0 }));
            for stamp in (0..100).map(at) {
                let due = posted.iter().filter(|it| it.0 <= stamp).fold(stamp, |a, b| a.max(b.1));
                let bound = overshoots.all.prepared_by(stamp);
                assert!(bound == due || forgets && bound > due);
            }
        }
    }
}

#[test]
fn the_commits_of_an_entry_share_a_step_and_the_bound_at_its_end_stays_exact() {
    let (mut overshoots, mut posted, at) = (Overshoots::default(), vec![], Timestamp::from_nanos);
    (0..=100).step_by(10).for_each(|end| overshoots.end_entry(at(end)));
    for random in (1..500).map(meridian_model::scatter) {
        let stamp = 1 + (random % 100) as i64;
        let commit = (at(stamp), at(stamp + ((random >> 32) % 30) as i64));
        overshoots.add(commit.0, commit.1, false);
        posted.push(commit);
        for stamp in 0..=100 {
            let due =
                posted.iter().filter(|it| it.0 <= at(stamp)).fold(at(stamp), |a, b| a.max(b.1));
            let bound = overshoots.all.prepared_by(at(stamp));
            assert!(bound == due || stamp % 10 != 0 && bound > due);
        }
        assert!(overshoots.all.steps.len() <= 10);
    }
}
