//! A new line may begin without a machine that is alone in its region, while that region's masters are yet to step.
//! It then hears them, and does not know that it is [left behind](super::left_behind). If we followed the step and were
//! then frozen for as long, we would bear it out, while two other machines told the new time.
//!
//! So until the sources must have met, a clock in a new run makes no stamp together with such a *lone* machine. That ends
//! once the machine has agreed, and our masters have checked our clock after that. One that agrees before it has joined
//! needs no check, since it has left the old line. `models/lone.pml` has the rule.

use std::collections::{BTreeMap, BTreeSet};

use meridian_links::Peers;
use meridian_model::{Endpoint, NodeId};
use meridian_protocol::ports::Effect;
use meridian_protocol::wire::ClockAnswer;
use meridian_protocol::{Turn, timing};
use meridian_time::{Interval, Monotonic};

use crate::TimeOrder;

#[derive(Clone, Copy)]
enum Agreement {
    /// It came at this reading of our counter.
    Unchecked(Monotonic),
    Sure,
}

#[derive(Default)]
pub(super) struct LoneMachines {
    /// Their nodes. There are none among three machines, where one of any two has let out each earlier answer.
    nodes: BTreeSet<NodeId>,
    /// In this run.
    agreed: BTreeMap<NodeId, Agreement>,
    ask_at: Monotonic,
}

impl LoneMachines {
    pub(super) fn begin_run(&mut self) {
        self.agreed.clear();
    }
}

impl TimeOrder {
    pub(crate) fn find_lone_machines(&mut self, turn: &Turn) {
        let active = || (0..).zip(&turn.config.topology.nodes).filter(|it| !it.1.retired);
        let mut machines = BTreeMap::<_, BTreeSet<u32>>::new();
        for (_, it) in active() {
            machines.entry(it.region).or_default().insert(it.machine);
        }
        let lone = active().filter(|it| machines[&it.1.region].len() == 1).map(|it| it.0);
        let matters =
            |&it: &NodeId| self.third_clock.has_three_others && !turn.is_in_our_region(it);
        self.joining.lone.nodes = lone.filter(matters).collect();
    }

    /// Whether that node may be on a line that we have left, so that neither may be the other's witness.
    #[inline]
    pub fn may_lag_behind(&self, turn: &Turn, node: NodeId) -> bool {
        let lone = &self.joining.lone;
        self.may_sources_be_apart(turn)
            && lone.nodes.contains(&node)
            && lone.agreed.get(&node).is_none_or(|&it| match it {
                Agreement::Unchecked(at) => !self.third_clock.is_checked_after(at),
                Agreement::Sure => false,
            })
    }

    #[inline]
    fn may_sources_be_apart(&self, turn: &Turn) -> bool {
        turn.now - self.joining.run_began < self.joining.run.apart && self.needs_joining(turn)
    }

    #[inline]
    pub(super) fn ask_lone_machines(&mut self, turn: &Turn, peers: &mut Peers) {
        if !self.may_sources_be_apart(turn) || turn.now < self.joining.lone.ask_at {
            return;
        }
        let Some(own) = self.settled_reading(turn) else { return };
        self.joining.lone.ask_at = turn.now + timing::ASKING_GAP;
        let LoneMachines { nodes, agreed, .. } = &self.joining.lone;
        for &node in nodes.iter().filter(|it| !agreed.contains_key(it)) {
            let lane = turn.config.me.lane % turn.config.topology.nodes[usize::from(node)].lanes;
            self.ask(turn, peers, Endpoint { node, lane }, own, false);
        }
    }

    pub(super) fn hear_lone_machine(
        &mut self,
        turn: &mut Turn,
        from: NodeId,
        own: Interval,
        answer: &ClockAnswer,
    ) {
        if !self.may_lag_behind(turn, from) || answer.reading_if_alike(own).is_none() {
            return;
        }
        let agreed = &mut self.joining.lone.agreed;
        if !answer.has_joined && !answer.has_kept_line {
            agreed.insert(from, Agreement::Sure);
        }
        agreed.entry(from).or_insert_with(|| {
            turn.effects.push(Effect::CheckClock);
            Agreement::Unchecked(turn.counter())
        });
    }
}
