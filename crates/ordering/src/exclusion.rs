//! Stock time servers cannot show that time has not stepped back. A new line then rests on the two machines that
//! saved each stamp, and beside a dead machine one old disk would be too many. So the others *exclude* that machine:
//! each stamps only what two machines other than that one have saved, and says so on its disk.
//!
//! If all their disks show that they excluded it at one time, a line may begin without it:
//!
//! - A stamp from before that time is at most [`timing::UNPROVED_MAX`] above it.
//! - A node ends its exclusion only once its own disk and a third machine's no longer show one. So if a later stamp
//!   rests on the excluded machine, two disks would have to be old.
//! - A node whose disk may be old may have forgotten its exclusion. It is bound by any that it hears of.
//!   Until it has joined, its disk's exclusion counts for no later time than it did at the start.
//! - Others tell such a node what its disk has shown since. That is as good as a newer copy of the disk.
//! - The third machine must still be asked. So a disk that may be old counts only if it knows of every retirement.
//!
//! `models/exclusion.pml` has these rules. Only one machine is excluded at a time.
//!
//! Once it is excluded, a machine that returns cannot take the place of a second that fails. Nor can it in a group that
//! has dropped it. So it is excluded when its drop is due, and the drop waits until all disks show that.

use std::collections::BTreeMap;

use meridian_links::Peers;
use meridian_model::{Endpoint, NodeId};
use meridian_protocol::ports::{Exclusion, ProvedPast, SavedTimeTrust};
use meridian_protocol::wire::{ClockAnswer, ExclusionReport, Message, ShownExclusion};
use meridian_protocol::{Turn, timing};
use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::TimeOrder;
use crate::silence::Silence;

/// How often a lane asks the silent for a sign of life, and the others what they have saved.
const PROBE_GAP: Span = Span::from_millis(250);
/// This silence is enough while a node is stopping, or if another has excluded the machine.
const SILENCE_MIN: Span = timing::DROP_BEFORE_STOP;
/// A drop goes ahead after so long, since a node that still hears the machine never excludes it.
const DROP_DELAY_MAX: Span = Span::from_secs(5);

#[derive(Default)]
pub struct Excluding {
    /// This lane's.
    own: Option<Exclusion>,
    /// Our proof when it last began to end. A record from before then may yet reach the disk.
    ended_at: Option<Timestamp>,
    /// What our node's disk holds.
    saved: ProvedPast,
    /// Until when `own` is known to have been our node's, before the lane has joined.
    recalled_until: Timestamp,
    /// What other nodes' disks have shown of it.
    shown: BTreeMap<NodeId, ShownExclusion>,
    /// The latest time from which one of those, or our own, shows it.
    last_begun: Timestamp,
    pub silence: Silence,
    probe_at: Monotonic,
    is_leaving: bool,
}

impl Excluding {
    pub fn own(&self) -> Option<Exclusion> {
        self.own
    }

    pub fn recall(&mut self, saved: ProvedPast) {
        (self.own, self.saved, self.recalled_until) = (saved.exclusion, saved, saved.least_time);
    }

    pub fn note_saved(&mut self, saved: ProvedPast) {
        self.saved = saved;
        self.last_begun =
            self.last_begun.max(saved.exclusion.and_then(|it| it.since).unwrap_or_default());
    }

    /// The machine that this lane excludes, unless that is ending.
    pub fn machine(&self) -> Option<u32> {
        self.own.filter(|it| it.since.is_some()).map(|it| it.machine)
    }

    pub fn hear_proposal(&mut self, machine: Option<u32>, now: Monotonic) {
        if let Some(machine) = machine.filter(|_| self.machine().is_none()) {
            if !self.silence.is_proposed(machine) {
                self.probe_at = Monotonic::ZERO;
            }
            self.silence.note_proposal(machine, now);
        }
    }

    pub fn report(&self) -> ExclusionReport {
        let ProvedPast { exclusion, least_time, .. } = self.saved;
        let saved = exclusion.and_then(|it| Some((it.machine, it.since?, least_time)));
        let may_be_saved = self.machine().is_some() || self.ended_at >= Some(least_time);
        let unsaved = self.own.filter(|_| may_be_saved).map(|it| it.machine);
        ExclusionReport { saved, in_force: saved.map(|it| it.0).or(unsaved) }
    }

    /// Whether it is for us to make that node exclude our machine, and its disk is yet to show that it does.
    pub fn waits_for(&self, turn: &Turn, node: NodeId) -> bool {
        self.machine()
            .zip(turn.other_machine(node))
            .is_some_and(|(excluded, its)| its != excluded && self.silence.always_watches(excluded))
            && !turn.is_retired(node)
            && self.shown.get(&node).is_none_or(|it| it.until <= self.last_begun)
    }

    fn is_on_all_disks(&self, turn: &Turn) -> bool {
        self.report().saved.is_some_and(|it| Some(it.0) == self.machine() && it.2 > self.last_begun)
            && !(0..turn.config.topology.nodes.len() as NodeId).any(|it| self.waits_for(turn, it))
    }
}

impl TimeOrder {
    /// The node is about to stop, so it excludes a silent machine without the usual wait.
    pub fn note_leaving(&mut self) {
        (self.excluding.is_leaving, self.excluding.probe_at) = (true, Monotonic::ZERO);
    }

    #[inline]
    pub(crate) fn review_exclusion(&mut self, turn: &mut Turn, peers: &mut Peers) {
        if turn.now >= self.excluding.probe_at {
            self.probe(turn, peers);
        }
    }

    #[cold]
    fn probe(&mut self, turn: &mut Turn, peers: &mut Peers) {
        let is_needed = self.is_under_stock_servers(turn);
        self.excluding.silence.ping_the_quiet(turn, peers, is_needed);
        let Excluding { own, is_leaving, ref silence, .. } = self.excluding;
        let silent = silence.machines_silent_for(turn, SILENCE_MIN);
        let only = silent
            .first()
            .copied()
            .filter(|&it| silent.len() == 1 && own.is_none_or(|own| own.machine == it));
        let is_overdue_by = |span: Span| {
            !silence
                .machines_silent_for(turn, turn.config.limits.silence_before_drop() + span)
                .is_empty()
        };
        let due = only.filter(|&it| {
            self.excluding.machine().is_none()
                && (is_leaving || silence.is_proposed(it) || is_overdue_by(Span::ZERO))
        });
        turn.awaits_exclusion = only
            .filter(|_| !is_overdue_by(DROP_DELAY_MAX) && !self.excluding.is_on_all_disks(turn));
        if let Some(machine) = due {
            self.try_to_exclude(turn, machine);
        }
        if due.is_some() || own.is_some() {
            self.ask_what_is_saved(turn, peers, is_leaving);
        }
        self.excluding.probe_at = turn.now + if is_leaving { timing::TICK } else { PROBE_GAP };
    }

    /// It waits until that would hold up no stamp.
    fn try_to_exclude(&mut self, turn: &Turn, machine: u32) {
        let covered = self.saved_without(turn, machine) + timing::UNSAVED_MAX - PROBE_GAP;
        if let Some(own) = self.second_reading(turn).filter(|own| own.latest <= covered) {
            let since = Some(own.latest.max(self.saved_by_any_two()));
            self.excluding.own = Some(Exclusion { machine, since });
            self.excluding.shown.clear();
        }
    }

    /// While one is ending: the nodes of third machines, but for the retired and the written-off.
    pub(crate) fn nodes_that_can_end_exclusion(&self, turn: &Turn) -> Vec<NodeId> {
        let Some(Exclusion { machine, since: None }) = self.excluding.own else { return vec![] };
        let can_end = |&node: &NodeId| {
            turn.other_machine(node).is_some_and(|it| it != machine)
                && !turn.is_retired(node)
                && !self.joining.given_up.contains(&node)
        };
        (0..turn.config.topology.nodes.len() as NodeId).filter(can_end).collect()
    }

    /// An old disk may show an exclusion that has ended since, so the proofs that we hear must not prolong it.
    pub(crate) fn exclusion_known_until(&self, turn: &Turn) -> Timestamp {
        let is_known =
            self.memory(turn) == SavedTimeTrust::Sound || self.excluding.ended_at.is_some();
        if is_known { self.past.proved() } else { self.excluding.recalled_until }
    }

    pub(crate) fn tell_exclusion(&self, peers: &mut Peers, to: Endpoint) {
        if let Some(&shown) = self.excluding.shown.get(&to.node)
            && self.excluding.machine() == Some(shown.machine)
        {
            peers.send(to, Message::ShownExclusion(shown));
        }
    }

    pub fn hear_shown_exclusion(&mut self, turn: &Turn, shown: ShownExclusion) {
        if self.memory(turn) != SavedTimeTrust::Sound
            && self.excluding.ended_at.is_none()
            && self.excluding.recalled_until < shown.until
            && shown.joined_with <= turn.config.topology.epoch
        {
            self.excluding.own =
                Some(Exclusion { machine: shown.machine, since: Some(shown.since) });
            self.excluding.recalled_until = shown.until;
            self.note_closed_before(turn, shown.joined_with);
        }
    }

    /// Any answer from an excluded machine begins the end, and one from a third machine may complete it.
    pub(crate) fn hear_exclusion(&mut self, turn: &Turn, from: NodeId, answer: &ClockAnswer) {
        let theirs = answer.exclusion;
        let Some(sender) = turn.other_machine(from) else { return };
        // No new line asks a retired node what it has excluded.
        let must_follow =
            self.memory(turn) != SavedTimeTrust::Sound || turn.is_retired(turn.config.me.node);
        let has_no_third = self.nodes_that_can_end_exclusion(turn).is_empty();
        let (it, nodes) = (&mut self.excluding, &turn.config.topology.nodes);
        let is_active = |machine| nodes.iter().any(|it| it.machine == machine && !it.retired);
        let mine = nodes[usize::from(turn.config.me.node)].machine;
        match it.own {
            None => {
                let machine = theirs.in_force.filter(|&machine| must_follow && machine != mine);
                it.own = machine.map(|machine| Exclusion { machine, since: None });
            }
            Some(Exclusion { machine, since: Some(_) }) => {
                if sender == machine || !is_active(machine) {
                    it.own = Some(Exclusion { machine, since: None });
                    it.ended_at = Some(self.past.proved());
                } else if let Some((_, since, until)) = theirs.saved.filter(|it| it.0 == machine)
                    && it.shown.get(&from).is_none_or(|it| it.until < until)
                {
                    let joined_with = answer.joined_with;
                    it.shown.insert(from, ShownExclusion { machine, since, until, joined_with });
                    it.last_begun = it.last_begun.max(since);
                }
            }
            Some(Exclusion { machine, since: None }) => {
                let is_over = ![it.report().in_force, theirs.in_force].contains(&Some(machine));
                if is_over && (has_no_third || sender != machine && !turn.is_retired(from)) {
                    it.own = None;
                }
            }
        }
    }
}

/// Whether all these disks show that they excluded the machine at one time, and our clock is past the stamps from before.
pub fn is_excluded_by_all(
    machine: u32,
    mut reports: impl Iterator<Item = ExclusionReport>,
    own: Interval,
) -> bool {
    let common = reports.try_fold((Timestamp::ZERO, Timestamp::MAX), |(from, to), report| {
        let (_, since, until) = report.saved.filter(|it| it.0 == machine)?;
        Some((from.max(since), to.min(until)))
    });
    common.is_some_and(|(from, to)| from < to && from + timing::UNPROVED_MAX <= own.earliest)
}

#[test]
fn exclusions_count_only_for_one_machine_and_a_common_period_that_is_well_past() {
    let at = |seconds| Timestamp::ZERO + Span::from_secs(seconds);
    let counts = |machine, since, now| {
        let saved = [(2, at(10), at(20)), (machine, at(since), at(30))];
        let reports = saved.map(|it| ExclusionReport { saved: Some(it), in_force: Some(it.0) });
        is_excluded_by_all(2, reports.into_iter(), Interval { earliest: at(now), latest: at(now) })
    };
    assert!(counts(2, 19, 21));
    assert!(!counts(3, 19, 21), "another machine");
    assert!(!counts(2, 20, 40), "no common period");
    assert!(!counts(2, 19, 20), "earlier stamps may be ahead");
}
