//! When another's opinion counts as a second machine's, and what two such opinions can decide.
//!
//! One machine is wrong at a time, so two that say the same are right, but only if they said it at
//! the same time, each of its own knowledge. So an opinion counts only if it is all of these.
//!
//! - **Current.** Its machine may have been put right since, and another have gone wrong alike. It is
//!   also aged by our counter, and takes on that one's faults. So when others' opinions would change
//!   ours, that is only a *doubt*. We yield if the same machines say the same to later questions, and
//!   were not put right in between. The masters' word is thrown away, and asked for anew.
//! - **Narrow** enough to serve. A wide one agrees with a wrong time as well as with the right one.
//! - **No copy.** One machine's word never moves us outside our own interval, and a reference with no
//!   time takes none from one machine. `knowing` has that, and `founding` the way that a line begins.

use meridian_time::{ERROR_BOUND_MAX, Interval, Monotonic};
use rand::Rng;

use super::knowing::IN_TOUCH;
use super::peer::{FRESH_TICKS, Heard};
use super::{Reference, Safeguard, estimate};
use crate::Estimate;
use crate::estimate::overlap;

/// What two others' opinions would have us do.
#[derive(Clone, Copy, Debug)]
enum Finding {
    Outvoted,
    /// Ours holds on to theirs by its edge, after a step too small to be seen, and might for good.
    Aside,
    Take(Estimate),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Doubt {
    finding: Finding,
    /// The tick in which it arose. The counter could not tell which questions left later.
    tick: u64,
    /// For each peer that gave rise to it, how often that one had been outvoted.
    witnesses: [Option<u32>; 2],
}

pub(super) fn is_narrow(time: Interval) -> bool {
    time.error_bound() <= ERROR_BOUND_MAX
}

impl Reference {
    /// What a peer says of this era's time, however wide.
    pub(super) fn sample_of(&self, peer: usize, now: Monotonic) -> Option<Interval> {
        let heard = self.peers[peer].fresh(now).filter(|it| it.status.era == self.state.era)?;
        Some(heard.sample?.project(now))
    }

    /// What it says, if that can bear a time out.
    pub(super) fn opinion_of(&self, peer: usize, now: Monotonic) -> Option<Interval> {
        self.sample_of(peer, now).filter(|&it| is_narrow(it))
    }

    /// What it says, if that can contradict a time. A slow path leaves a contradiction standing.
    fn vote_of(&self, peer: usize, now: Monotonic) -> Option<(Heard, Interval)> {
        // An answer from before we last yielded may have been aged by the fault that we yielded for.
        let is_new = |it: &Heard| it.tick > self.yielded_in || !self.keeps(Safeguard::SecondAsking);
        let heard = self.peers[peer].fresh(now).filter(is_new)?;
        heard.status.time.filter(|&it| is_narrow(it))?;
        Some((heard, self.sample_of(peer, now)?))
    }

    /// Masters know no eras, but whatever they have from an earlier one is too wide to serve.
    pub(super) fn masters_opinion(&self, now: Monotonic) -> Option<Interval> {
        self.masters.as_ref()?.read(now).ok()
    }

    /// Drops its own opinion if that is outvoted, and takes what the others prove if it has little.
    pub(super) fn review(&mut self, now: Monotonic) {
        self.doubt.take_if(|it| self.ticks - it.tick > FRESH_TICKS.into());
        let votes = self.others().map(|peer| self.vote_of(peer, now));
        match self.doubt {
            Some(doubt) => self.settle(doubt, votes, now),
            None => self.begin_doubt(votes, now),
        }
        // A quorum of masters is many machines, and nothing is left of its word from before a doubt.
        if let Some(masters) = self.masters_opinion(now).filter(|&it| self.would_take(it, now)) {
            self.yield_to(Finding::Take(estimate(now, masters)), now);
        }
    }

    fn begin_doubt(&mut self, votes: [Option<(Heard, Interval)>; 2], now: Monotonic) {
        let Some(finding) = self.finding(votes.map(|it| Some(it?.1)), now) else { return };
        if !self.keeps(Safeguard::SecondAsking) {
            return self.yield_to(finding, now);
        }
        let bears_out = |time| !matches!(finding, Finding::Outvoted) || self.misses(time, now);
        let witnesses = votes.map(|it| Some(it.filter(|it| bears_out(it.1))?.0.status.outvoted));
        self.doubt = Some(Doubt { finding, tick: self.ticks, witnesses });
        self.ask_masters_anew(now);
    }

    fn settle(&mut self, doubt: Doubt, votes: [Option<(Heard, Interval)>; 2], now: Monotonic) {
        let repeated = std::array::from_fn(|side| {
            let (heard, time) = votes[side]?;
            let is_same_mind = doubt.witnesses[side] == Some(heard.status.outvoted);
            (heard.tick > doubt.tick && is_same_mind).then_some(time)
        });
        match (doubt.finding, self.finding(repeated, now)) {
            (Finding::Outvoted, Some(again @ Finding::Outvoted))
            | (Finding::Aside, Some(again @ Finding::Aside)) => self.yield_to(again, now),
            (Finding::Take(first), Some(again @ Finding::Take(second)))
                if overlap(first.project(now), second.interval).is_some() =>
            {
                self.yield_to(again, now);
            }
            (_, Some(_)) => self.doubt = None,
            (_, None) => {}
        }
    }

    fn finding(&self, peers: [Option<Interval>; 2], now: Monotonic) -> Option<Finding> {
        let opinions = peers.into_iter().chain([self.masters_opinion(now)]).flatten();
        if opinions.filter(|&it| self.misses(it, now)).count() >= 2 {
            return Some(Finding::Outvoted);
        }
        let (a, b) = peers[0].zip(peers[1]).filter(|&(a, b)| overlap(a, b).is_some())?;
        // Either may be wrong, so only the two together are sure to hold true time.
        let both =
            Interval { earliest: a.earliest.min(b.earliest), latest: a.latest.max(b.latest) };
        let is_aside = |own: Interval| {
            // Slow paths can make theirs so wide that to take it would stop the nodes.
            own.error_bound() > IN_TOUCH
                && both.width() < own.width() * 2
                && !both.contains(own.earliest + own.error_bound())
        };
        if !is_narrow(both) {
            None
        } else if self.would_take(both, now) {
            Some(Finding::Take(estimate(now, both)))
        } else {
            self.own(now).is_some_and(is_aside).then_some(Finding::Aside)
        }
    }

    fn yield_to(&mut self, finding: Finding, now: Monotonic) {
        (self.doubt, self.yielded_in) = (None, self.ticks);
        self.server.rename(self.rng.random());
        match finding {
            Finding::Take(time) => {
                self.state.known = Some(time);
                self.set_line_id(None);
            }
            Finding::Outvoted | Finding::Aside => {
                self.outvoted = self.outvoted.saturating_add(1);
                self.state.corrections = self.state.corrections.wrapping_add(1);
                self.give_way();
                self.forget(now);
            }
        }
    }

    fn misses(&self, other: Interval, now: Monotonic) -> bool {
        self.own(now).is_some_and(|own| overlap(own, other).is_none())
    }

    /// A line goes with the counter that it was drawn on. A pledge to another needs no clock.
    pub(super) fn forget(&mut self, now: Monotonic) {
        (self.state.known, self.has_unsaved) = (None, true);
        (self.doubt, self.offer) = (None, None);
        if self.backs(self.place) {
            (self.state.pledge, self.since_steering) = (None, u32::MAX);
        }
        self.ask_masters_anew(now);
    }

    fn ask_masters_anew(&mut self, now: Monotonic) {
        self.masters.iter_mut().for_each(|masters| masters.resync(now));
    }
}
