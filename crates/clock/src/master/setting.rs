//! The one way in which a master's clock jumps: while no node can hold a sample of it, and above all that
//! a node can have made of one. Each such master proposes a time, and takes it once a quorum is near that.
//!
//! That alone keeps order within a region while disks are sound. The choice of the time keeps it beside
//! an old disk and between regions: a clock that has run on is followed if there is one. Otherwise so many
//! masters must agree to restart the time that one of them remembers the last. `models/restart.pml` has those rules.

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::line::Line;
use super::peers::Region;
use super::source::{Doubts, NEWS_MAX, UNSEEN_MAX};
use super::{Master, NEAR, QUIET, RegionSet, Stage, Steps, Strayed, is_near};
use crate::agreement::{agreed_by, agreed_offset};
use crate::estimate::{gap, is_narrow, overlap};
use crate::message::{Report, Witness};
use crate::planted::Mistake;
use crate::{Drift, Estimate};

/// After a start, a master waits so long for those that it could do without.
const PATIENCE: Span = Span::from_millis(500);
/// A proposal outlives its grounds by so much, since the first master that takes it changes them.
const PROPOSAL_KEPT: Span = Span::from_millis(500);
/// A time that is no further below the floor is waited for, so that no offset is booked.
const WAIT_MAX: Span = Span::from_secs(6);

#[derive(Clone, Copy, Debug)]
pub(super) struct Proposal {
    pub time: Estimate,
    offset: Span,
    doubts: Doubts,
    steps: Steps,
    strayed: Strayed,
    is_restart: bool,
    /// How many masters must be near it.
    needs: Option<usize>,
}

impl Proposal {
    fn stands(&self, now: Monotonic) -> bool {
        (Span::ZERO..PROPOSAL_KEPT).contains(&(now - self.time.at))
    }

    /// It takes over the doubts of those whom it follows.
    fn after<'a>(self, followed: impl IntoIterator<Item = &'a Report>, near: Span) -> Self {
        Self { doubts: self.doubts.after(self.offset, followed, near), ..self }
    }
}

impl Master {
    pub(super) fn seek_time(&mut self, regions: &[Region], system: Timestamp, now: Monotonic) {
        self.proposal.take_if(|it| !it.stands(now));
        let restarted = regions.iter().flat_map(|it| &it.reports).map(|it| it.restarted).max();
        if self.line.is_some() && Some(self.served_at()) < restarted {
            (self.line, self.proposal, self.is_unsaved) = (None, None, true);
        }
        self.return_to_a_taken_proposal(&regions[0], now);
        if let Some(mut proposal) = self.proposal {
            let time = proposal.time.project(now);
            let near = regions[0].count(|it| it.time.is_some_and(|it| is_near(it, time)));
            if near >= proposal.needs.unwrap_or(regions[0].quorums.time) {
                // It may have agreed to that restart on a disk that it has lost since.
                self.restarted = self.restarted.max(restarted.unwrap_or_default());
                if regions[0].quorums.time == regions[0].quorums.strong {
                    // No master can serve without an honest one of those that are near.
                    let (below, above) = proposal.doubts.spread;
                    proposal.doubts.spread = (below.min(UNSEEN_MAX), above.min(UNSEEN_MAX));
                }
                return self.set_clock(proposal, now);
            }
        }
        self.wish = None;
        let proposal = self.propose(regions, system, now).and_then(|it| {
            let by = self.floor() - it.time.interval.middle();
            if by > Span::ZERO { Err(Stage::BelowFloor { by }) } else { Ok(it) }
        });
        self.stage = proposal.err().unwrap_or(Stage::NoQuorum);
        match self.proposal {
            Some(last) if proposal.is_ok() => self.earlier_proposals.push(last),
            Some(_) => {}
            None => self.earlier_proposals.clear(),
        }
        self.proposal = proposal.ok().or(self.proposal);
        self.second(&regions[0], now);
    }

    /// Others may have taken a restart on our word just as we changed it. They would keep all waiting until their clocks ran out.
    fn return_to_a_taken_proposal(&mut self, ours: &Region, now: Monotonic) {
        let Some(last) = self.proposal.filter(|it| it.is_restart) else { return };
        self.earlier_proposals.retain(|it| it.is_restart && it.stands(now));
        let takers = |proposal: &Proposal| {
            let time = proposal.time.project(now);
            ours.live().filter(|it| it.time.is_some_and(|it| is_near(it, time))).count()
        };
        // Of equals it is the last.
        self.proposal = self.earlier_proposals.iter().copied().chain([last]).max_by_key(takers);
    }

    /// A master whose source is lost or odd still has its disk. So it agrees to a restart that a quorum of its peers
    /// has agreed to, and stands behind their one proposal if that is above its floor. It sets no clock by that.
    fn second(&mut self, ours: &Region, now: Monotonic) {
        let is_stuck =
            matches!(self.stage, Stage::NoSource | Stage::NoQuorum) && self.proposal.is_none();
        self.seconded
            .take_if(|it| !is_stuck || !(Span::ZERO..PROPOSAL_KEPT).contains(&(now - it.at)));
        if !is_stuck || !self.options.has_source || ours.live().next().is_some() {
            return;
        }
        let peers = ours.reports.split_last().map_or(&[][..], |it| it.1);
        let agreed =
            Vec::from_iter(peers.iter().filter(|it| it.is_quiet && it.restarted >= self.floor()));
        let restarted = agreed.iter().map(|it| it.restarted).min();
        let Some(restarted) = restarted.filter(|_| agreed.len() >= ours.quorums.time) else {
            return;
        };
        if self.restarted < restarted {
            (self.restarted, self.is_unsaved) = (restarted, true);
        }
        let wished = Vec::from_iter(agreed.iter().filter_map(|it| it.wish.and(it.time)));
        let time = agreed_by(ours.quorums.time, &wished).filter(|&it| {
            it.width() < NEAR * 4
                && it.middle() >= self.floor()
                && self.seconded.is_none_or(|old| is_near(old.project(now), it))
        });
        let time = time.map(|interval| Estimate { at: now, interval, drift: Drift::UNDER_MASTERS });
        self.seconded = time.or(self.seconded);
    }

    fn set_clock(&mut self, proposal: Proposal, now: Monotonic) {
        let time = proposal.time.project(now).middle();
        let leapt = if proposal.is_restart { time } else { proposal.strayed.leapt };
        self.prepare_to_leap(
            proposal.time.project(now),
            Strayed { leapt, ..proposal.strayed },
            now,
        );
        self.line = Some(Line::new(now, time));
        self.source.take_over(proposal.offset, proposal.doubts);
        self.source.steps = proposal.steps;
        self.raise_ceiling(time);
        self.is_witness = !proposal.is_restart;
        (self.proposal, self.wish, self.is_released) = (None, None, false);
        (self.stage, self.hurries_until) = (Stage::Saving, now + PATIENCE);
    }

    fn propose(
        &mut self,
        regions: &[Region],
        system: Timestamp,
        now: Monotonic,
    ) -> Result<Proposal, Stage> {
        let (ours, far) = regions.split_first().expect("it has a region");
        let far = if self.planted.is(Mistake::RestartsAlone) { &[] } else { far };
        if now < self.quiet_from {
            return Err(Stage::Quiet { left: self.quiet_from - now });
        } else if self.options.has_source && self.source.narrow_time(now).is_none() {
            return Err(Stage::NoSource);
        } else if let Some((time, keepers)) = ours.kept(false) {
            let offset = agreed_offset(keepers.iter().map(|it| it.status.offset), ours.liars);
            let is_usable = is_narrow(time) || self.explains(time, offset, now);
            let it = self.follow(time, offset, now);
            let strayed = Strayed::like(keepers.iter().copied(), ours.liars);
            let steps = self.steps_after_peers(keepers.iter().copied(), it.offset);
            let proposal = Proposal { steps, strayed, ..it.after(keepers, NEAR) };
            return is_usable.then_some(proposal).ok_or(Stage::NoQuorum);
        } else if ours.reports.len() < ours.quorums.time {
            return Err(Stage::NoQuorum);
        }
        let is_patient = now < self.started + PATIENCE;
        if is_patient && far.iter().any(|it| it.reports.len() < it.quorums.time) {
            return Err(Stage::NoQuorum);
        }
        let witness = self.follow_witness(regions, now);
        let kept_afar = far.iter().find_map(|it| it.kept(true));
        // A witness knows best which steps our sources have taken, unless it was long without them.
        let watched = |it: &Report| it.witness.map(|it| it.has_watched);
        let has_watched = ours.count(|it| watched(it) == Some(true)) > ours.liars
            || ours.count(|it| watched(it) == Some(false)) == 0;
        let hears_source = self.source.blindness(now).is_some();
        if let Some((it, is_expected)) = witness
            && (is_expected || self.is_released && !ours.has_parted(far))
            && kept_afar.as_ref().is_none_or(|far| {
                // Those who would not expect this witness follow the far region, and one side must make a quorum.
                let has_offset = |other: &Report| (other.status.offset - it.offset).abs() <= NEAR;
                let is_followed = ours.count(has_offset) >= ours.quorums.time
                    || ours.count(|it| it.witness.is_some() && has_offset(it)) > ours.liars;
                has_watched && hears_source && is_followed && is_near(it.time.interval, far.0)
            })
        {
            let strayed =
                self.strayed_after_witnesses(it.time.interval, ours, kept_afar.as_ref(), now);
            let it = Proposal { strayed, ..it };
            // Otherwise a quorum of regions may be going on without us, at a time that we would be far from.
            let is_heard = |it: &&Region| it.reports.len() >= it.quorums.time;
            let heard = RegionSet::from_iter(regions.iter().filter(is_heard).map(|it| it.number));
            let may_go_on =
                has_watched || self.is_released || self.leases.voters.are_a_quorum(heard);
            let unheard = far.iter().find(|it| !may_go_on && !is_heard(it));
            return unheard.map_or(Ok(it), |it| Err(Stage::TooFewToRestart { region: it.number }));
        }
        if let Some(kept @ (time, keepers)) = &kept_afar {
            let time = *time;
            let offset = agreed_offset(keepers.iter().map(|it| it.status.offset), ours.liars);
            let mut it = self.follow(time, offset, now);
            if let Some(ours) = self.source.time(now).filter(|_| it.offset == offset) {
                // Our source may differ from theirs by any step that the distance hides.
                let ours = ours.shifted(offset);
                it.doubts.blindness =
                    (time.latest - ours.earliest).max(ours.latest - time.earliest);
            }
            let mut strayed = Strayed::beside(it.time.interval.middle(), kept, ours.liars);
            strayed.leapt = it.time.interval.middle();
            if self.has_served() {
                strayed.until = time.latest + NEWS_MAX;
            }
            let steps = self.steps_after_far(ours, keepers, it.offset);
            Ok(Proposal { steps, strayed, ..it.after(keepers.iter().copied(), UNSEEN_MAX) })
        } else if is_patient && !ours.is_all_heard || far.iter().any(|it| it.time().is_some()) {
            Err(Stage::NoQuorum)
        } else {
            match self.agree_to_restart(ours, far) {
                Ok(floor) => self.restart(ours, far, floor?, system, now),
                // A witness that we had no reason to expect may have a broken counter. Without sources nothing can check it.
                Err(stage) => {
                    witness.filter(|_| !self.options.has_source).map(|it| it.0).ok_or(stage)
                }
            }
        }
    }

    /// Whether that time is our source's plus that offset.
    fn explains(&self, time: Interval, offset: Span, now: Monotonic) -> bool {
        self.source.time(now).is_some_and(|it| gap(it.shifted(offset), time).is_none())
    }

    /// A proposal to keep `time`, whose keepers have `offset`.
    fn follow(&self, time: Interval, offset: Span, now: Monotonic) -> Proposal {
        let (interval, offset, error) = match self.source.time(now) {
            None => (Interval::point(time.middle()), Span::ZERO, Span::ZERO),
            Some(source) => {
                // Unless their offset explains their time, we know ours only as well as we know that time.
                let error = time.error_bound() + source.error_bound();
                let fits = |it, error| Some((overlap(source.shifted(it), time)?, it, error));
                fits(offset, Span::ZERO).or(fits(Span::ZERO, error * 2)).unwrap_or_else(|| {
                    let offset = time.middle() - source.middle();
                    (source.shifted(offset), offset, error)
                })
            }
        };
        let time = Estimate { at: now, interval, drift: Drift::UNDER_MASTERS };
        let doubts = Doubts::within(error);
        let strayed = Strayed::default();
        Proposal {
            time,
            offset,
            doubts,
            steps: self.source.steps,
            strayed,
            is_restart: false,
            needs: None,
        }
    }

    /// Also whether the witness is what we would expect.
    fn follow_witness(&self, regions: &[Region], now: Monotonic) -> Option<(Proposal, bool)> {
        let restarted = regions.iter().flat_map(|it| &it.reports).map(|it| it.restarted).max()?;
        let (ours, floor) = (&regions[0], self.floor());
        // A bare quorum may have restarted the time, and then only those who have kept their disks know of it.
        let is_known = ours.count(|it| it.has_served) >= ours.quorums.time;
        if self.trusts_disks() && !is_known && !self.is_released {
            return None;
        }
        let witnesses = ours.reports.iter().filter_map(|it| Some((it.witness?, it.status.offset)));
        let mut witnesses: Vec<(Witness, Span)> = witnesses
            .filter(|(it, _)| it.served_at >= restarted && it.time.latest + WAIT_MAX >= floor)
            .collect();
        let (are_many, are_a_quorum) =
            (witnesses.len() > ours.liars, witnesses.len() >= ours.quorums.time);

        if let Some(source) = self.source.time(now) {
            witnesses.retain(|&(it, offset)| self.explains(it.time, offset, now));
            let is_shared = |offset: Span| {
                witnesses.iter().filter(|it| (it.1 - offset).abs() <= NEAR).count() > ours.liars
            };
            let is_like_ours = |offset: Span| (offset - self.source.offset).abs() <= NEAR;
            let offsets = witnesses.iter().map(|it| it.1);
            let offset = offsets.min_by_key(|&it| (!is_shared(it), !is_like_ours(it), it.abs()))?;
            let is_expected =
                (is_shared(offset) || is_like_ours(offset)) && !ours.has_parted(&regions[1..]);
            // One that may be a liar only bears our own offset out.
            let offset = if !is_shared(offset) && is_like_ours(offset) {
                self.source.offset
            } else {
                offset
            };
            let followed = ours
                .reports
                .iter()
                .filter(|it| it.witness.is_some() && (it.status.offset - offset).abs() <= NEAR);
            let steps = self.steps_after_peers(followed.clone(), offset);
            let proposal = self.follow(source.shifted(offset), offset, now).after(followed, NEAR);
            return Some((Proposal { steps, ..proposal }, is_expected));
        }
        let lag = |it: Witness| if are_a_quorum { Span::ZERO } else { it.lag };
        let times = witnesses.iter().map(|&(it, _)| it.time.middle() + lag(it));
        let time = highest_honest(times, ours.liars)?;
        Some((self.follow(Interval::point(time), Span::ZERO, now), are_many))
    }

    /// Fails while too few masters are ready to restart the time. Otherwise we agree to that, and
    /// it gives the floor once we may go ahead.
    fn agree_to_restart(
        &mut self,
        ours: &Region,
        far: &[Region],
    ) -> Result<Result<Timestamp, Stage>, Stage> {
        let regions = || std::iter::once(ours).chain(far);
        let reports = || regions().flat_map(|it| &it.reports);
        let floor = reports().map(|it| it.floor).max().unwrap_or_default();
        if ours.live().next().is_some() {
            return Err(Stage::NoQuorum);
        }
        let is_new = reports().all(|it| !it.has_served);
        // Time is founded once, and any region that is not heard may have done that.
        let unheard = far.iter().find(|it| it.reports.len() < it.quorums.time);
        if let Some(other) = unheard.filter(|_| is_new && !self.is_released) {
            return Err(Stage::TooFewToRestart { region: other.number });
        }
        if self.is_released || is_new {
            return Ok(Ok(floor));
        }
        // From afar, clocks that have parted look alike. Their masters then say that they wait.
        let waits = |it: &Report| {
            matches!(it.status.stage, Stage::WaitsForRegion { .. } | Stage::TooFewToRestart { .. })
        };
        let will_resume = |it: &&Region| {
            it.has_witnesses()
                && (it.number == ours.number || it.count(|it| !waits(it)) >= it.quorums.time)
        };
        if let Some(region) = regions().find(will_resume) {
            return Err(Stage::WaitsForRegion { region: region.number });
        }
        let lacking = |counts: &dyn Fn(&Report) -> bool| {
            let region = regions().find(|it| !it.is_enough_to_restart(counts))?;
            Some(Stage::TooFewToRestart { region: region.number })
        };
        if let Some(stage) = lacking(&|it| it.is_quiet) {
            return Err(stage);
        }
        let restarted = reports().map(|it| it.restarted).fold(floor, Ord::max);
        if self.restarted < restarted {
            (self.restarted, self.proposal, self.is_unsaved) = (restarted, None, true);
        }
        // One region chooses the time, and the others follow it.
        let first = regions().map(|it| it.number).min().filter(|&it| it != ours.number);
        let unagreed = lacking(&|it| it.is_quiet && it.restarted >= floor);
        let waits = first.map(|region| Stage::WaitsForRegion { region }).or(unagreed);
        Ok(waits.map_or(Ok(floor), Err))
    }

    /// At the source's time, or else the system clock's. If that is too low, at the floor.
    fn restart(
        &mut self,
        ours: &Region,
        far: &[Region],
        floor: Timestamp,
        system: Timestamp,
        now: Monotonic,
    ) -> Result<Proposal, Stage> {
        let offset = if self.has_served() { Span::ZERO } else { self.options.first_offset };
        let source = self.source.time(now);
        let own = source.unwrap_or(Interval::point(system)).shifted(offset);
        let by = floor - own.middle();
        // One with an empty disk has kept no silence, which the floor of a rebooted peer allows for.
        // So does that of a peer that is still silent.
        let are_quiet =
            std::iter::once(ours).chain(far).flat_map(|it| &it.reports).all(|it| it.is_quiet);
        let wait_max = if self.has_served() && are_quiet { WAIT_MAX } else { WAIT_MAX + QUIET };
        let wish = if by <= Span::ZERO {
            own
        } else if by <= wait_max {
            return Err(Stage::BelowFloor { by });
        } else if let Some(first) = far.iter().find(|it| {
            it.number < ours.number && (!self.is_released || it.reports.len() >= it.quorums.time)
        }) {
            // Regions that each began at the floor would be as far apart as their starts.
            return Err(Stage::WaitsForRegion { region: first.number });
        } else {
            self.floor_wished.take_if(|it| it.0 != floor || it.1 > now);
            Interval::point(floor + (now - self.floor_wished.get_or_insert((floor, now)).1))
        };
        self.wish = Some(Estimate { at: now, interval: wish, drift: Drift::UNDER_MASTERS });
        let others = ours.reports.split_last().map_or(&[][..], |it| it.1);
        let wishes: Vec<_> = others.iter().filter_map(|it| it.wish).chain([wish]).collect();
        let is_from_source = source.is_some() && by <= Span::ZERO;
        let shared = wishes.iter().filter(|&&it| gap(it, wish).is_none()).count();
        // Liars could give us any time below the honest ones, so a source yields only to a median.
        let needed = if is_from_source { 2 * ours.liars + 1 } else { 0 }.max(ours.quorums.time);
        // If honest sources disagree, all must yield, or neither side might make a quorum.
        let is_borne_out = 2 * shared > wishes.len() && wishes.len() - shared <= ours.liars;
        let time = if is_from_source && is_borne_out && wishes.len() >= ours.quorums.time {
            wish
        } else {
            let chosen = highest_honest(wishes.iter().map(|it| it.middle()), ours.liars);
            let chosen = chosen.filter(|&it| it >= floor && wishes.len() >= needed);
            Interval::point(chosen.ok_or(Stage::NoQuorum)?)
        };
        // Two-faced liars could help two smaller quorums to two different times, unless each takes its sources'.
        let is_sources = is_from_source && time == wish;
        let is_trusted = is_sources && ours.count(|it| it.is_trusted) >= ours.quorums.time;
        // One empty disk that went ahead alone would hold the others up until its clock had run out.
        let is_new = !self.has_served() && ours.count(|it| !it.has_served) >= ours.quorums.time;
        let needs = (!is_new && !self.is_released && !is_trusted).then_some(ours.quorums.strong);
        let mut proposal = Proposal { is_restart: true, needs, ..self.follow(time, offset, now) };
        if !is_sources {
            // The others need only be near this time.
            proposal.doubts = Doubts::within(proposal.doubts.blindness + NEAR);
        }
        Ok(proposal)
    }
}

/// The highest time that is not above all honest ones. If they may all be lies, the lowest.
fn highest_honest(times: impl Iterator<Item = Timestamp>, liars: usize) -> Option<Timestamp> {
    let mut times: Vec<_> = times.collect();
    times.sort_unstable();
    times.get(times.len().saturating_sub(liars + 1)).copied()
}
