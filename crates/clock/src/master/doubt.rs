//! Whether leased reads and `Now` may go by their own region's clock, or must wait for all regions as transfers do.
//!
//! No transfer's order depends on this. Two such answers in different regions are in order while the regions' sources have
//! taken the same steps and their offsets are alike, since the covers hold the rest. Otherwise a master is *in doubt*.
//!
//! Say region A's sources step by 8 ms. Its masters then *await* that step in B, and all regions are in doubt. That ends when
//! B's have booked as much. If B could have missed the step, it lasts until the sums agree after a larger one, or an operator settles it.
//! A master that sets its clock awaits what those whom it follows do. So does a new region, if their sources have ever stepped.
//! `models/doubt.pml` has these rules.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Monotonic, Span};

use super::Master;
use super::far::FarRegion;
use super::peers::Region;
use crate::agreement::{agreed_offset, nth_highest};
use crate::estimate::gap;
use crate::message::{FarReport, Report};
use crate::planted::Mistake;

/// The margins of any two regions hold a step up to this, however narrow their sources are or become.
pub(super) const HELD_MAX: Span = Span::from_micros(500);
/// Offsets that differ by no more are added to the cover instead.
pub(super) const OFFSETS_APART_MAX: Span = Span::from_millis(2);

/// No region can prove that it has had this one, except by a later step.
pub(super) const UNKNOWN_STEP: Span = Span::NANOSECOND;

/// All that a master remembers of its source's steps, beside its offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Steps {
    /// The sum of those that are too small to count yet.
    slipped: Span,
    /// The sum of the sizes of all others. Sources that have taken the same steps have come equally far.
    pub(super) travel: Span,
    /// Their sum with signs. Sources that differ in it have parted, however far each has come.
    sum: Span,
    /// The size of the last, or zero once every region has had it.
    pub(super) awaited: Span,
    run: Run,
}

/// The steps that it has seen since it last awaited none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    smallest: Span,
    /// In measuring them.
    errors: Span,
}

impl Steps {
    /// Returns whether it counts.
    pub fn add(&mut self, step: Span, error: Span) -> bool {
        self.slipped += step;
        let counts = self.slipped.abs() > HELD_MAX;
        if counts {
            let size = self.slipped.abs();
            let Run { smallest, errors } =
                if self.is_awaited() { self.run } else { Run { smallest: size, ..Run::default() } };
            self.run = Run { smallest: smallest.min(size), errors: errors + error };
            self.sum += self.slipped;
            self.awaited = std::mem::take(&mut self.slipped).abs();
            self.travel += self.awaited;
        }
        counts
    }

    /// What honest ones among these masters say, or what leaves more doubt.
    fn borne_out(said: &[Self], liars: usize) -> Self {
        let honest = said.len().saturating_sub(liars).max(1);
        let awaited = Vec::from_iter(said.iter().filter(|it| it.is_awaited()).map(|it| it.awaited));
        Self {
            slipped: Span::ZERO,
            travel: nth_highest(honest, said.iter().map(|it| it.travel)).unwrap_or_default(),
            sum: agreed_offset(said.iter().map(|it| it.sum), liars),
            awaited: awaited
                .iter()
                .copied()
                .min()
                .filter(|_| awaited.len() >= honest)
                .unwrap_or_default(),
            run: Run {
                smallest: said.iter().map(|it| it.run.smallest).max().unwrap_or_default(),
                errors: said.iter().map(|it| it.run.errors).min().unwrap_or_default(),
            },
        }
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

    /// For a master that takes the time of these peers, with `offset`. It awaits what they await.
    pub(super) fn steps_after_peers<'a>(
        &self,
        peers: impl IntoIterator<Item = &'a Report>,
        offset: Span,
    ) -> Steps {
        let (theirs, _) = self.steps_of(peers, offset);
        if theirs.is_awaited() { theirs } else { self.source.steps }
    }

    /// The same for masters of a far region. The way there hides whether our sources have had their last steps.
    pub(super) fn steps_after_far(
        &self,
        home: &Region,
        keepers: &[&Report],
        offset: Span,
    ) -> Steps {
        let ours = self.steps_after_peers(&home.reports, offset);
        let (theirs, is_alike) = self.steps_of(keepers.iter().copied(), offset);
        let is_awaited_there = theirs.is_awaited() && self.has_served();
        let may_lack_one = theirs.travel > ours.travel + HELD_MAX && !is_awaited_there;
        Steps {
            travel: if is_alike { theirs.travel.max(ours.travel) } else { ours.travel },
            sum: theirs.sum,
            awaited: if may_lack_one { UNKNOWN_STEP } else { ours.awaited },
            ..ours
        }
    }

    /// With the sum that gives their time at `offset`, and whether that offset is theirs.
    fn steps_of<'a>(
        &self,
        masters: impl IntoIterator<Item = &'a Report>,
        offset: Span,
    ) -> (Steps, bool) {
        let (steps, offsets): (Vec<_>, Vec<_>) =
            masters.into_iter().map(|it| (it.steps, it.status.offset)).unzip();
        let theirs = Steps::borne_out(&steps, self.options.liars);
        let more = offset - agreed_offset(offsets.into_iter(), self.options.liars);
        (Steps { sum: theirs.sum + more, ..theirs }, more.abs() <= HELD_MAX)
    }

    /// Whether no region awaits a step, by a quorum of each.
    pub(super) fn is_calm(&self, ours: &Region, far: &[FarRegion]) -> bool {
        far.is_empty()
            || ours.count(|it| !it.status.awaits_step) >= ours.quorums.time
                && far.iter().all(|region| region.says(|it| !it.steps.is_awaited()))
    }

    pub(super) fn weigh_doubt(&mut self, ours: &Region, far: &[FarRegion], now: Monotonic) {
        let before = self.source.steps;
        if far.iter().all(|it| self.has_had_our_steps(it, now)) || self.steps_alone(ours, far, now)
        {
            self.source.steps.awaited = Span::ZERO;
        }
        if !self.source.steps.is_awaited() && self.live_line(now).is_some() {
            // It counts on from where the others do, which takes off the steps that it has missed or seen alone.
            let calm = |all: Vec<Steps>, quorum| {
                let calm = || all.iter().filter(|it| !it.is_awaited());
                let sum = agreed_offset(calm().map(|it| it.sum), ours.liars);
                Some((nth_highest(quorum, calm().map(|it| it.travel))?, sum))
            };
            let near = calm(ours.live().map(|it| it.steps).collect(), ours.quorums.time);
            let each = far
                .iter()
                .map(|it| calm(it.fresh_reports().map(|it| it.steps).collect(), it.quorum));
            let most = each.chain([near]).flatten().max().filter(|_| near.is_some());
            let steps = &mut self.source.steps;
            // Alone it awaits nothing, so a step that is yet to reach its peers would pass for one that it has seen alone.
            let most = most.filter(|it| !far.is_empty() || it.0 > steps.travel);
            (steps.travel, steps.sum) = most.unwrap_or((steps.travel, steps.sum));
        }
        self.is_unsaved |= self.has_served() && self.source.steps != before;
        self.offsets_apart = self.compare_offsets(far);
    }

    fn has_had_our_steps(&self, region: &FarRegion, now: Monotonic) -> bool {
        let Steps { travel, sum, awaited, run, .. } = self.source.steps;
        let Some((own, unseen)) = self.source.time(now).zip(self.source.unseen(now)) else {
            return false;
        };
        let has_booked = |it: &FarReport| {
            let would_see = it.unseen.is_some_and(|it| it.max(unseen) < awaited);
            would_see && (it.steps.travel - travel).abs() * 2 < awaited
        };
        let is_sampled = |it: &FarReport| {
            let theirs = it.cover.shifted(it.offset * -1);
            it.unseen.is_some()
                && gap(own, theirs).is_none()
                && own.width() + theirs.width() < awaited
        };
        // No error may hide a whole step, and one that a region could have missed may yet be on its way.
        let ends_alike = |it: &FarReport| {
            let unseen = unseen.max(it.unseen.unwrap_or_default());
            let errors = HELD_MAX + run.errors + it.steps.run.errors + unseen;
            (it.steps.sum - sum).abs() <= errors.min(run.smallest.ppm(500_000))
        };
        let is_alike = |it: &FarReport| (it.offset - self.source.offset).abs() <= OFFSETS_APART_MAX;
        match self.planted.is(Mistake::TrustsLikeOffsets) {
            true => region.says(is_alike),
            false => region.says(|it| ends_alike(it) && (has_booked(it) || is_sampled(it))),
        }
    }

    /// Whether our source is back with those of all other masters, which have long since agreed.
    fn steps_alone(&self, ours: &Region, far: &[FarRegion], now: Monotonic) -> bool {
        let is_alike = |offset: Span| (offset - self.source.offset).abs() <= HELD_MAX;
        !self.source.is_booking(now)
            && ours.live().filter(|it| !it.status.awaits_step && is_alike(it.status.offset)).count()
                >= ours.quorums.time
            && far
                .iter()
                .all(|region| region.says(|it| !it.steps.is_awaited() && is_alike(it.offset)))
    }

    /// How far the offsets of the regions that may answer are from ours, unless that leaves us in doubt.
    fn compare_offsets(&self, far: &[FarRegion]) -> Option<Span> {
        let (listed, all) = (self.leases.listed(), self.all_regions());
        let apart = |region: &FarRegion| {
            if !listed.contains(region.number) {
                // Some of us may have taken its step unawares.
                let awaiting = region.last_reports().filter(|it| it.steps.is_awaited()).count();
                return (awaiting <= region.liars).then_some(Span::ZERO);
            }
            let is_known = |it: u16| it == self.region() || listed.contains(it);
            let nearness = region.at_least(|it| {
                let is_calm = !it.steps.is_awaited() && it.listed.and(all).iter().all(is_known);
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
        micros.iter().for_each(|&it| _ = steps.add(Span::from_micros(it), Span::ZERO));
        (steps.travel.as_micros(), steps.awaited.as_micros())
    };
    assert_eq!(after(&[400, -400, 400]), (0, 0));
    assert_eq!(after(&[400, 400, 400]), (800, 800));
    assert_eq!(after(&[5_000, -5_000]), (10_000, 5_000));
}
