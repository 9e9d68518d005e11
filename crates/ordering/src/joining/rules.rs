//! Whether the answers so far let a clock join. The rules are stated in [the parent](super).

use std::collections::BTreeSet;

use meridian_model::NodeId;
use meridian_protocol::ports::SavedTimeTrust;
use meridian_protocol::wire::ClockAnswer;
use meridian_protocol::{Turn, timing};
use meridian_time::{ClockRefusal, Interval, Run, Span};

use super::Heard;
use crate::TimeOrder;
use crate::exclusion::is_excluded_by_all;
use crate::past::drift;
use crate::support::{are_two_machines, is_quorum, is_support, was_support};

impl TimeOrder {
    /// An answer passes the check across a step that is smaller than its round trip. So it leaves a doubt until its
    /// sender must have followed any step from before our run, whether we saw one or were down.
    ///
    /// A quick answer always counts. A slow one needs our masters, and a doubt that a request can wait out.
    /// To share our masters is not enough: the sender may still go by their answers from before the step.
    pub(super) fn hidden_by(
        &self,
        turn: &Turn,
        own: Interval,
        answer: &ClockAnswer,
    ) -> Option<Span> {
        let (asked, run) = (answer.question.asker, self.joining.run);
        let theirs = answer.reading_if_alike(own)?;
        let took = turn.counter() - answer.question.asked_at;
        let lasted = turn.now - took - self.joining.run_began;
        let has_lasted = lasted >= run.apart;
        // A clock that still has a reading after a whole holdover has heard its masters since.
        let has_heard_masters = answer.is_fresh || lasted >= run.apart + run.holdover;
        let are_fresh = has_heard_masters && self.is_fresh(turn);
        let is_quick = took <= timing::QUICK_ANSWER;
        if has_lasted && (are_fresh || is_quick && took <= own.width()) {
            return Some(Span::ZERO);
        }
        let could_hide = (own.latest - asked.earliest) + theirs.width();
        let step = if run.step == Span::MAX { Span::ZERO } else { run.step };
        // They read their clock at some moment of the round trip.
        let above = theirs.latest + took + drift(took) - own.latest;
        let hidden = above.max(own.earliest - theirs.earliest).max(Span::ZERO);
        let has_followed = has_heard_masters && could_hide < step;
        let may_count = has_followed || could_hide < timing::JOINING_ROUND;
        (is_quick || may_count && self.hears_masters(turn)).then_some(hidden)
    }

    /// The least doubt that any of the rules leaves, if one is met.
    pub(super) fn agreed_within(&mut self, turn: &mut Turn, own: Interval) -> Option<Span> {
        // Only first lanes keep count of whom they have let in.
        let is_newcomer = self.is_newcomer(turn);
        if is_newcomer && turn.config.me.lane != 0 {
            return None;
        }
        let recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
        let serving: Vec<_> = recent
            .filter(|it| it.1.has_joined && it.1.support.keeps_joined(own))
            // They may have closed our file because they had not met us.
            .filter(|it| !(is_newcomer && it.1.knows_more))
            .filter_map(|(node, heard)| Some((heard, turn.other_machine(node)?)))
            .collect();
        let doubt_of = |it: &Heard| Some(it.hidden? + it.doubt.clamp(Span::ZERO, timing::LAG_MAX));
        let by_two =
            second_least(serving.iter().filter_map(|it| Some((doubt_of(it.0)?, it.1))).collect());
        if by_two.is_none() && are_two_machines(serving.iter().map(|it| it.1)) {
            self.joining.opposed_at = turn.now;
        }
        let by_all = self.all_but_one_agree_within(turn);
        let by_majority = self.has_quorum_outlasted_others(turn).then_some(Span::ZERO);
        let again = self.has_support_kept_line(turn).then_some(self.joining.lapsed_with);
        let doubt = [by_two, by_all, by_majority, again].into_iter().flatten().min()?;
        *match (by_two, by_all, by_majority) {
            (Some(_), ..) => &mut turn.counters.joined_by_two,
            (_, Some(_), _) => &mut turn.counters.joined_by_all,
            (.., Some(_)) => &mut turn.counters.joined_by_majority,
            _ => &mut turn.counters.joined_again,
        } += u64::from(!self.joining.has_joined);
        Some(doubt)
    }

    /// Whether what it remembers is neither here nor given up.
    fn is_absent(&self, turn: &Turn, agreed: &BTreeSet<NodeId>, node: NodeId) -> bool {
        node != turn.config.me.node
            && !agreed.contains(&node)
            && !self.joining.written_off.contains(&node)
            && !agreed.iter().any(|it| self.joining.heard[it].written_off.contains(&node))
    }

    pub(super) fn absent(
        &self,
        turn: &Turn,
        agreed: &BTreeSet<NodeId>,
    ) -> impl Iterator<Item = NodeId> {
        (0..turn.config.topology.nodes.len() as NodeId)
            .filter(|&it| self.is_absent(turn, agreed, it))
    }

    /// Those of us and `agreed` whose memory is in doubt. One with an older file may not have heard all of ours.
    pub(super) fn doubted(
        &self,
        turn: &Turn,
        agreed: &BTreeSet<NodeId>,
    ) -> impl Iterator<Item = NodeId> {
        let ours = turn.config.topology.epoch;
        let theirs = agreed.iter().map(|it| (*it, &self.joining.heard[it]));
        let all = theirs.map(|(node, it)| (node, it.memory, it.epoch));
        let all = all.chain([(turn.config.me.node, self.memory(turn), ours)]);
        let is_trusted = move |memory, epoch| {
            memory == SavedTimeTrust::Sound || memory == SavedTimeTrust::Refreshed && epoch == ours
        };
        all.filter(move |it| !is_trusted(it.1, it.2)).map(|it| it.0)
    }

    /// If there has been no step, nothing was told above the present time, and nobody need remember it.
    pub(super) fn needs_memory(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> bool {
        // One with an older cluster file cannot know which sources the newer ones have named.
        let rules_out = |it: &Heard| it.rules_out_a_step && it.epoch == turn.config.topology.epoch;
        let theirs = agreed.iter().copied().filter(|it| rules_out(&self.joining.heard[it]));
        let ours = self.rules_out_a_step(turn).then_some(turn.config.me.node);
        !self.span_two_machines(turn, &theirs.chain(ours).collect())
            || self.is_contradicted(turn)
            || agreed.iter().any(|it| self.joining.heard[it].memory == SavedTimeTrust::Contradicted)
    }

    fn has_sponsor(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> bool {
        self.is_sponsor(turn)
            || agreed.iter().any(|it| self.joining.heard[it].is_sponsor)
            || self.absent(turn, agreed).next().is_none()
            || !self.needs_memory(turn, agreed)
            || self.are_excluded(turn, agreed, &self.absent(turn, agreed).collect())
    }

    /// The nodes that a new line by our file would be without: the missing, and beside those the doubted.
    pub(super) fn lacking(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let mut lacking: BTreeSet<_> = self.missing(turn, agreed).collect();
        if lacking.iter().any(|&it| self.is_absent(turn, agreed, it))
            && self.needs_memory(turn, agreed)
            && !self.are_excluded(turn, agreed, &lacking)
        {
            lacking.extend(self.doubted(turn, agreed).filter(|&it| !turn.is_retired(it)));
        }
        lacking
    }

    /// Whether the `missing` are on one machine, which all the others have excluded.
    fn are_excluded(
        &self,
        turn: &Turn,
        agreed: &BTreeSet<NodeId>,
        missing: &BTreeSet<NodeId>,
    ) -> bool {
        let machine = missing.first().and_then(|&it| turn.other_machine(it));
        let Some((machine, own)) = machine.zip(self.joining.clock) else { return false };
        let mut present = agreed.clone();
        present.insert(turn.config.me.node);
        present.retain(|&it| !turn.is_retired(it) && turn.other_machine(it) != Some(machine));
        let report =
            |node| self.joining.heard.get(node).map_or(self.excluding.report(), |it| it.exclusion);
        // One that did not know of a retirement may have ended its exclusion with that node alone.
        let thirds = turn.config.topology.nodes.iter().filter(|it| it.machine != machine);
        let last_retirement = thirds.filter_map(|it| it.retired_in).max().unwrap_or_default();
        let joined_with = |node| {
            self.joining.heard.get(&node).map_or(self.joining.joined_with, |it| it.joined_with)
        };
        let mut doubted = self.doubted(turn, agreed).filter(|it| present.contains(it));
        !self.span_two_machines(turn, missing)
            && doubted.all(|it| joined_with(it) >= last_retirement)
            && self.span_two_machines(turn, &present)
            && is_excluded_by_all(machine, present.iter().map(report), own)
    }

    pub(super) fn span_two_machines(&self, turn: &Turn, nodes: &BTreeSet<NodeId>) -> bool {
        are_two_machines(
            nodes.iter().map(|&it| turn.config.topology.nodes[usize::from(it)].machine),
        )
    }

    fn all_but_one_agree_within(&self, turn: &Turn) -> Option<Span> {
        let agreed = self.joining.agreed(timing::JOINING_ROUND, turn.counter());
        let machine_of = |node: NodeId| turn.config.topology.nodes[usize::from(node)].machine;
        let are_enough = agreed.iter().any(|&node| turn.is_other_machine(node))
            // The next condition implies this one, which is far quicker among hundreds of nodes.
            && !are_two_machines(self.missing(turn, &agreed).map(machine_of))
            && !self.span_two_machines(turn, &self.lacking(turn, &agreed))
            && !self.lacking_before(turn, &agreed).any(|it| self.span_two_machines(turn, &it.1))
            && self.has_sponsor(turn, &agreed);
        let hidden = agreed.iter().filter_map(|node| self.joining.heard[node].hidden);
        are_enough.then(|| hidden.max()).flatten()
    }

    /// A retired node is missed only if it says that it serves, or if its masters may be yet to step:
    /// nobody in its region agrees, and we have been above our minimum timestamp for less long than sources may be apart.
    fn missing(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> {
        let serves = |node| {
            let mut recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
            recent.any(|it| it.0 == node && it.1.has_joined)
        };
        let (me, is_early) = (turn.config.me.node, self.settled_for(turn) < self.joining.run.apart);
        let may_lag = move |region| {
            is_early && !agreed.iter().chain([&me]).any(|&it| turn.region_of(it) == Some(region))
        };
        let nodes = (0..).zip(&turn.config.topology.nodes);
        let others = nodes.filter(move |it| it.0 != me && !agreed.contains(&it.0));
        others
            .filter(move |it| !it.1.retired || may_lag(it.1.region) || serves(it.0))
            .map(|it| it.0)
    }

    /// Each counts its own wait, since one that is deaf to a return of the sources to the old line
    /// cannot know whom the others supported meanwhile.
    fn has_quorum_outlasted_others(&self, turn: &Turn) -> bool {
        let Run { holdover, apart, .. } = self.joining.run;
        let wait = (holdover + apart).max(timing::SUPPORT_OUTLASTED);
        if self.settled_for(turn).min(turn.now - self.joining.opposed_at) < wait
            || !self.is_fresh(turn)
        {
            return false;
        }
        let recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
        let waited = recent.filter(|it| it.1.counts() && it.1.settled_for >= wait);
        let waited: BTreeSet<_> = waited.map(|it| it.0).collect();
        let (lacking, topology) = (self.lacking(turn, &waited), &turn.config.topology);
        // Only by our own command: another's list may be from before their return.
        let is_dead = |node| self.joining.written_off.contains(&node);
        waited.iter().any(|&node| turn.is_other_machine(node))
            && is_quorum(topology, |node| !lacking.contains(&node) || is_dead(node))
            && !self
                .lacking_before(turn, &waited)
                .filter(|it| !self.has_outlived_file(turn, it.0))
                .any(|it| was_support(topology, it.0, |node| it.1.contains(&node)))
            && self.has_sponsor(turn, &waited)
    }

    /// They must be two machines that are not retired, or the second rule could have done without them.
    fn has_support_kept_line(&self, turn: &Turn) -> bool {
        let Some(established) = self.joining.lapsed_in else { return false };
        let recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
        let kept = recent
            .filter(|it| it.1.counts() && it.1.has_kept_line && it.1.hidden == Some(Span::ZERO));
        // A successor that nobody has let in has been on no other line.
        let unmet = self.joining.newcomers.unmet_by_all(&turn.config.topology);
        let unmet = unmet.filter(|_| self.may_have_missed_a_line(turn)).unwrap_or_default().0;
        let kept = kept.map(|it| it.0).chain([turn.config.me.node]).chain(unmet);
        let kept: BTreeSet<_> = kept.filter(|&node| !turn.is_retired(node)).collect();
        self.span_two_machines(turn, &kept)
            && is_support(&turn.config.topology, established, |node| kept.contains(&node))
    }

    /// While only joining keeps the clock from serving: the nodes that have not lately agreed.
    pub fn clock_waits_for(&self, turn: &Turn) -> Option<Vec<NodeId>> {
        if self.leap.size.is_some() {
            return Some(vec![]);
        }
        let thirds = self.nodes_that_can_end_exclusion(turn);
        if !thirds.is_empty() && self.clock.is_ok_and(|own| !self.is_remembered(turn, own)) {
            return Some(thirds);
        }
        (self.clock == Err(ClockRefusal::NotJoined)).then(|| {
            let agreed = self.joining.agreed(timing::ANSWERS_KEPT, turn.counter());
            let before =
                BTreeSet::from_iter(self.lacking_before(turn, &agreed).flat_map(|it| it.1));
            let has_sponsor = self.has_sponsor(turn, &agreed);
            let absent =
                self.absent(turn, &agreed).filter(|it| !has_sponsor || before.contains(it));
            Vec::from_iter(BTreeSet::from_iter(absent.chain(self.missing(turn, &agreed))))
        })
    }
}

/// The least that two machines both keep within.
fn second_least(mut spans: Vec<(Span, u32)>) -> Option<Span> {
    spans.sort_unstable();
    spans.iter().find(|it| it.1 != spans[0].1).map(|it| it.0)
}
