//! Whether leased reads and `Now` may go by their own region's clock, or must wait for all regions as transfers do.
//!
//! No transfer's order depends on this. Two such answers in different regions are in order while the regions' sources have
//! taken the same steps and their offsets are alike, since the covers hold the rest. Otherwise a master is *in doubt*.
//!
//! Say region A's sources step by 8 ms. Its masters then *await* that step in B, and all regions are in doubt. That ends when
//! B's have booked as much. If B could have missed the step, it lasts until a larger one, or until an operator settles it.
//! `models/doubt.pml` has these rules.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Monotonic, Span};

use super::Master;
use super::far::FarRegion;
use super::peers::Region;
use crate::agreement::nth_highest;
use crate::estimate::gap;
use crate::message::{FarReport, Report};
use crate::planted::Mistake;

/// The margins of any two regions hold a step up to this, however narrow their sources are or become.
pub(super) const HELD_MAX: Span = Span::from_micros(500);
/// Offsets that differ by no more are added to the cover instead.
pub(super) const OFFSETS_APART_MAX: Span = Span::from_millis(2);

/// All that a master remembers of its source's steps, beside its offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Steps {
    /// The sum of those that are too small to count yet.
    slipped: Span,
    /// The sum of the sizes of all others. Sources that have taken the same steps have come equally far.
    pub travel: Span,
    /// The size of the last, or zero once every region has had it.
    pub awaited: Span,
}

impl Steps {
    /// Returns whether it counts.
    pub fn add(&mut self, step: Span) -> bool {
        self.slipped += step;
        let counts = self.slipped.abs() > HELD_MAX;
        if counts {
            self.awaited = std::mem::take(&mut self.slipped).abs();
            self.travel += self.awaited;
        }
        counts
    }

    pub fn is_awaited(self) -> bool {
        self.awaited != Span::ZERO
    }
}

impl Master {
    pub(super) fn is_in_doubt(&self) -> bool {
        (self.offsets_apart.is_none() || self.source.steps.is_awaited())
            && !self.planted.is(Mistake::NeverInDoubt)
    }

    /// Whether no region awaits a step, by a quorum of each.
    pub(super) fn is_calm(&self, ours: &Region, far: &[FarRegion]) -> bool {
        far.is_empty()
            || ours.count(|it| !it.status.awaits_step) >= ours.quorums.time
                && far.iter().all(|region| region.says(|it| !it.awaits_step))
    }

    pub(super) fn weigh_doubt(&mut self, ours: &Region, far: &[FarRegion], now: Monotonic) {
        let before = self.source.steps;
        if far.iter().all(|it| self.has_had_our_steps(it, now)) || self.steps_alone(ours, far, now)
        {
            self.source.steps.awaited = Span::ZERO;
        }
        if !self.source.steps.is_awaited() {
            // It counts on from where the others do, which takes off the steps that it has missed or seen alone.
            let travel = |it: &Report| (!it.status.awaits_step).then_some(it.travel);
            let near = nth_highest(ours.quorums.time, ours.reports.iter().filter_map(travel));
            let each =
                far.iter().map(|it| it.at_least(|it| (!it.awaits_step).then_some(it.travel)));
            let most = each.chain([near]).flatten().max().filter(|_| near.is_some());
            self.source.steps.travel = most.unwrap_or(before.travel);
        }
        self.is_unsaved |= self.has_served() && self.source.steps != before;
        self.offsets_apart = self.compare_offsets(far);
    }

    fn has_had_our_steps(&self, region: &FarRegion, now: Monotonic) -> bool {
        let Steps { travel, awaited, .. } = self.source.steps;
        let Some((own, unseen)) = self.source.time(now).zip(self.source.unseen(now)) else {
            return false;
        };
        let has_booked = |it: &FarReport| {
            let would_see = it.unseen.is_some_and(|it| it.max(unseen) < awaited);
            would_see && (it.travel - travel).abs() * 2 < awaited
        };
        let is_sampled = |it: &FarReport| {
            let theirs = it.cover.shifted(it.offset * -1);
            it.unseen.is_some()
                && gap(own, theirs).is_none()
                && own.width() + theirs.width() < awaited
        };
        let is_alike = |it: &FarReport| (it.offset - self.source.offset).abs() <= OFFSETS_APART_MAX;
        match self.planted.is(Mistake::TrustsLikeOffsets) {
            true => region.says(is_alike),
            false => region.says(|it| has_booked(it) || is_sampled(it)),
        }
    }

    /// Whether our source is back with those of all other masters, which have long since agreed.
    fn steps_alone(&self, ours: &Region, far: &[FarRegion], now: Monotonic) -> bool {
        let is_alike = |offset: Span| (offset - self.source.offset).abs() <= HELD_MAX;
        !self.source.is_booking(now)
            && ours.count(|it| !it.status.awaits_step && is_alike(it.status.offset))
                >= ours.quorums.time
            && far.iter().all(|region| region.says(|it| !it.awaits_step && is_alike(it.offset)))
    }

    /// How far the offsets of the regions that may answer are from ours, unless that leaves us in doubt.
    fn compare_offsets(&self, far: &[FarRegion]) -> Option<Span> {
        let (listed, all) = (self.leases.listed(), self.all_regions());
        let apart = |region: &FarRegion| {
            if !listed.contains(region.number) {
                // Some of us may have taken its step unawares.
                let awaiting = region.last_reports().filter(|it| it.awaits_step).count();
                return (awaiting <= region.liars).then_some(Span::ZERO);
            }
            let is_known = |it: u16| it == self.region() || listed.contains(it);
            let nearness = region.at_least(|it| {
                let is_calm = !it.awaits_step && it.listed.and(all).iter().all(is_known);
                let [least, most] =
                    [it.offsets.0, it.offsets.1].map(|it| (it - self.source.offset).abs());
                is_calm.then_some(least.max(most) * -1)
            });
            nearness.map(Span::abs).filter(|&it| it <= OFFSETS_APART_MAX)
        };
        far.iter().try_fold(Span::ZERO, |most, it| Some(most.max(apart(it)?)))
    }
}

#[test]
fn small_steps_add_up_and_a_step_that_is_undone_still_counts() {
    let after = |micros: &[i64]| {
        let mut steps = Steps::default();
        micros.iter().for_each(|&it| _ = steps.add(Span::from_micros(it)));
        (steps.travel.as_micros(), steps.awaited.as_micros())
    };
    assert_eq!(after(&[400, -400, 400]), (0, 0));
    assert_eq!(after(&[400, 400, 400]), (800, 800));
    assert_eq!(after(&[5_000, -5_000]), (10_000, 5_000));
}
