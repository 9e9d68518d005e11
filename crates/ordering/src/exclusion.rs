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
//!
//! `models/exclusion.pml` has these rules. Only one machine is excluded at a time, and none in a large cluster.

use std::collections::{BTreeMap, BTreeSet};

use meridian_links::Peers;
use meridian_links::relay::DIRECT_PEERS_MAX;
use meridian_model::{Endpoint, NodeId};
use meridian_protocol::ports::{Exclusion, ProvedPast, SavedTimeTrust};
use meridian_protocol::wire::{ExclusionReport, Message};
use meridian_protocol::{Turn, timing};
use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::TimeOrder;

/// How often a lane asks the silent for a sign of life, and the others what they have saved.
const PROBE_GAP: Span = Span::from_millis(250);
const QUIET_MAX: Span = Span::from_millis(750);
/// Once it is excluded, a machine that returns cannot take the place of a second that fails. Its groups have
/// dropped it by this time, so they could not go on either.
const SILENCE_MAX: Span = Span::from_secs(22);
/// The same while a node is stopping. That node then stays for only a moment after its groups' drops.
const SILENCE_MAX_BEFORE_STOP: Span = Span::from_secs(2);

#[derive(Default)]
pub struct Excluding {
    /// This lane's.
    own: Option<Exclusion>,
    /// Our proof when it last began to end. A record from before then may yet reach the disk.
    ended_at: Option<Timestamp>,
    /// What our node's disk holds.
    saved: ProvedPast,
    /// Each other active node, while the sources name no line.
    heard_at: BTreeMap<NodeId, Monotonic>,
    probe_at: Monotonic,
    is_leaving: bool,
    /// A machine that another node has excluded since our last probe.
    proposed: Option<u32>,
}

impl Excluding {
    pub fn own(&self) -> Option<Exclusion> {
        self.own
    }

    pub fn recall(&mut self, saved: ProvedPast) {
        (self.own, self.saved) = (saved.exclusion, saved);
    }

    pub fn note_saved(&mut self, saved: ProvedPast) {
        self.saved = saved;
    }

    #[inline]
    pub fn note_frame(&mut self, from: NodeId, now: Monotonic) {
        if let Some(at) = self.heard_at.get_mut(&from) {
            *at = now;
        }
    }

    /// The machine that this lane excludes, unless that is ending.
    pub fn machine(&self) -> Option<u32> {
        self.own.filter(|it| it.since.is_some()).map(|it| it.machine)
    }

    pub fn hear_proposal(&mut self, machine: Option<u32>) {
        if machine.is_some() && self.machine().is_none() {
            (self.proposed, self.probe_at) = (machine, Monotonic::ZERO);
        }
    }

    pub fn report(&self) -> ExclusionReport {
        let ProvedPast { exclusion, least_time, .. } = self.saved;
        let saved = exclusion.and_then(|it| Some((it.machine, it.since?, least_time)));
        let may_be_saved = self.machine().is_some() || self.ended_at >= Some(least_time);
        let unsaved = self.own.filter(|_| may_be_saved).map(|it| it.machine);
        ExclusionReport { saved, in_force: saved.map(|it| it.0).or(unsaved) }
    }

    fn machines_silent_for(&self, turn: &Turn, span: Span) -> BTreeSet<u32> {
        let machines = |is_silent: bool| -> BTreeSet<u32> {
            let nodes = self.heard_at.iter().filter(|it| (turn.now - *it.1 >= span) == is_silent);
            nodes.filter_map(|it| turn.other_machine(*it.0)).collect()
        };
        &machines(true) - &machines(false)
    }
}

impl TimeOrder {
    /// The node is about to stop, so it excludes a silent machine without the usual wait.
    pub fn note_leaving(&mut self) {
        (self.excluding.is_leaving, self.excluding.probe_at) = (true, Monotonic::ZERO);
    }

    #[inline]
    pub(crate) fn review_exclusion(&mut self, turn: &Turn, peers: &mut Peers) {
        if turn.now >= self.excluding.probe_at {
            self.probe(turn, peers);
        }
    }

    #[cold]
    fn probe(&mut self, turn: &Turn, peers: &mut Peers) {
        self.excluding.probe_at = turn.now + PROBE_GAP;
        self.ping_the_quiet(turn, peers);
        let silent = self.excluding.machines_silent_for(turn, SILENCE_MAX_BEFORE_STOP);
        let proposed = self.excluding.proposed.take();
        let Excluding { own, is_leaving, .. } = self.excluding;
        let due = silent.first().copied().filter(|&it| {
            silent.len() == 1
                && own.is_none_or(|own| own == Exclusion { machine: it, since: None })
                && (is_leaving
                    || proposed == Some(it)
                    || self.excluding.machines_silent_for(turn, SILENCE_MAX).contains(&it))
        });
        if let Some(machine) = due {
            self.try_to_exclude(turn, machine);
        }
        if due.is_some() || own.is_some() {
            self.ask_what_is_saved(turn, peers, is_leaving);
        }
        if is_leaving {
            self.excluding.probe_at = turn.now + timing::TICK;
        }
    }

    fn ping_the_quiet(&mut self, turn: &Turn, peers: &mut Peers) {
        let (nodes, me) = (&turn.config.topology.nodes, turn.config.me);
        if !self.is_under_stock_servers(turn) || nodes.len() > DIRECT_PEERS_MAX + 1 {
            return self.excluding.heard_at.clear();
        }
        self.excluding.heard_at.retain(|&node, _| !turn.is_retired(node));
        for (node, info) in (0..).zip(nodes) {
            if !info.retired
                && turn.is_other_machine(node)
                && turn.now - *self.excluding.heard_at.entry(node).or_insert(turn.now) > QUIET_MAX
            {
                peers.send(Endpoint { node, lane: me.lane % info.lanes }, Message::Ping);
            }
        }
    }

    /// It waits until that would hold up no stamp.
    fn try_to_exclude(&mut self, turn: &Turn, machine: u32) {
        let covered = self.saved_without(turn, machine) + timing::UNSAVED_MAX - PROBE_GAP;
        if let Some(own) = self.second_reading(turn).filter(|own| own.latest <= covered) {
            let since = Some(own.latest.max(self.saved_by_any_two()));
            self.excluding.own = Some(Exclusion { machine, since });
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

    /// Any answer from an excluded machine begins the end, and one from a third machine may complete it.
    pub(crate) fn hear_exclusion(&mut self, turn: &Turn, from: NodeId, theirs: ExclusionReport) {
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
