//! A master whose counter has stood still or jumped takes that for a step of its source. Its peers show otherwise.
//!
//! No honest clock leaps. So if more than `liars` peers that were near have all leapt away at once, the fault is
//! our own. We have then been one of the liars since, and no silence is owed for setting the clock right.
//!
//! Beside dead masters, too few peers are left for that. But the nodes' clocks run on by their own counters. If more than
//! `liars` machines show that we are behind, and at least two, we are one of the liars. `liars` peers then include an honest one.
//! Our source must have leapt as far, so that wrong nodes alone never move the masters.

use meridian_time::{Interval, Monotonic, Span};

use super::line::Line;
use super::peers::Region;
use super::source::{Doubts, Source, UNSEEN_MAX};
use super::{Master, NEAR, is_near};
use crate::agreement::{SOURCES_MAX, agreed_by, agreed_offset};
use crate::estimate::{gap, is_narrow};
use crate::message::Report;
use crate::{Drift, Estimate};

/// As long as a peer's leap is news.
const READING_KEPT: Span = Span::from_secs(1);

impl Master {
    /// Takes the reading in a node's question. A slow path only makes it seem less far ahead.
    pub(super) fn hear_node(&mut self, machine: u32, reading: Interval, key: u32, at: Monotonic) {
        let clock = self.line.and_then(|it| it.read(at));
        let is_ahead = clock.is_some_and(|it| reading.earliest > it.latest + NEAR);
        if !is_ahead || !is_narrow(reading) || self.is_revoked(key) {
            return;
        }
        self.nodes_ahead.retain(|_, it| is_recent(it.at, at));
        if self.nodes_ahead.len() < SOURCES_MAX {
            let reading = Estimate { at, interval: reading, drift: Drift::UNDER_MASTERS };
            self.nodes_ahead.insert(machine, reading);
        }
    }

    /// Our source has just seemed to step, when we had that offset.
    pub(super) fn note_step(&mut self, offset: Span, now: Monotonic) {
        self.before_step =
            self.before_step.filter(|it| is_recent(it.0, now)).or(Some((now, offset)));
    }

    /// The peers that have leapt, if they are enough, and how many of them must agree.
    fn leapt_peers(&self, ours: &Region, now: Monotonic) -> Option<(Vec<Report>, usize)> {
        let leapt = Vec::from_iter(self.links.iter().filter_map(|it| it.leapt(now)));
        if leapt.len() >= ours.quorums.time {
            return Some((leapt, ours.quorums.time));
        }
        let (needed, clock) = (ours.liars.max(1), self.line?.read(now)?);
        let theirs = agreed_by(needed, &Vec::from_iter(leapt.iter().filter_map(|it| it.time)))?;
        // Honest masters may be a little apart, so a small lead counts only if it is just the leap.
        let shows_it = |node: &Interval| {
            is_near(*node, theirs) || node.earliest > clock.latest + UNSEEN_MAX + NEAR
        };
        let nodes = self.nodes_ahead.values().filter(|it| is_recent(it.at, now));
        let machines = nodes.map(|it| it.project(now)).filter(shows_it).count();
        let before_step = self.before_step.filter(|it| is_recent(it.0, now));
        let offset = before_step.map_or(self.source.offset, |it| it.1);
        let has_source_leapt =
            self.source.time(now).is_none_or(|it| gap(it.shifted(offset), theirs).is_none());
        (machines > needed && has_source_leapt).then_some((leapt, needed))
    }

    /// Returns whether it has set the clock.
    pub(super) fn mend_clock(&mut self, ours: &Region, now: Monotonic) -> bool {
        let Some((leapt, needed)) = self.leapt_peers(ours, now) else { return false };
        let times: Vec<Interval> = leapt.iter().filter_map(|it| it.time).collect();
        let Some(time) = agreed_by(needed, &times) else { return false };
        if !is_narrow(time) || !times.iter().all(|&it| is_near(it, time)) {
            return false;
        }
        let offset =
            agreed_offset(leapt.iter().map(|it| it.status.offset), ours.liars.min(needed - 1));
        let source = self.source.time(now).map(|it| it.shifted(offset));
        // Until our source is heard again, what we know of it has gone wrong with the counter.
        if self.options.has_source && source.is_none_or(|it| gap(it, time).is_some()) {
            return false;
        }
        let doubts = Doubts::default().after(offset, &leapt, NEAR);
        self.source = Source::after_a_fault(&self.source, offset, doubts, now);
        self.source.steps = self.steps_after_peers(&leapt, offset);
        self.line = Some(Line::new(now, source.unwrap_or(time).middle()));
        self.links.iter_mut().for_each(|it| it.forget_leap());
        self.nodes_ahead.clear();
        self.hull = None;
        self.is_unsaved = true;
        true
    }

    /// While that may be about to happen, it is too soon to give the clock up.
    pub(super) fn may_mend_clock(&self, ours: &Region, now: Monotonic) -> bool {
        self.leapt_peers(ours, now).is_some()
    }
}

fn is_recent(at: Monotonic, now: Monotonic) -> bool {
    (at..=at + READING_KEPT).contains(&now)
}
