//! A clock that has started or stepped serves only once other machines bear it out. It has then
//! *joined*, and needs nobody new for as long as it keeps to its line.
//!
//! Invariant: all right machines that have joined are on one line, and no line serves below an
//! answer that was given on another. `models/joining.pml` has the rules.
//!
//! A lane that is past its pause and above its bar asks other nodes for their readings. A node
//! *agrees* if it is so too, and its reading passes a witness's check. The lane joins if:
//!
//! 1. Two machines that have joined agree. One of them is right, so we are on their line.
//! 2. All nodes agree but those of one machine, within a span that is shorter than the pause. So all
//!    were on our line at one moment, and one machine alone can serve no other. Two machines let out
//!    each earlier answer, so one of them has agreed, from above its bar.
//! 3. A majority of every group agrees, and does so again when no clock that we cannot reach can
//!    still serve another line. That majority has a replica of every confirmed transfer.
//!
//! The second rule needs both machines to remember an answer after a restart. So a lane stamps and
//! witnesses only what its node's saved proof covers, or those of two other machines if its disk lags.
//!
//! Known gap: two machines that are wrong alike still bear each other out. The one that the second
//! rule leaves behind counts as wrong until it hears its masters.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{Endpoint, NodeId, Topology};
use meridian_time::{ClockRefusal, Interval, Monotonic, Run, Span, Timestamp};

use super::Lane;
use crate::ports::{Reading, Safeguard};
use crate::relay::DIRECT_PEERS_MAX;
use crate::timing;
use crate::wire::{ClockAnswer, ClockQuestion, Message};

/// In a large cluster only so many nodes ask all others. The rest join by two that have joined.
const ANCHORS: usize = 6;

/// A node's answer to the newest of our questions that it has answered.
struct Heard {
    /// By our counter, which runs on through a pause.
    asked_at: Monotonic,
    agrees: bool,
    has_joined: bool,
    /// Its cluster file is newer, so ours may not list all nodes.
    knows_more: bool,
}

#[derive(Default)]
pub struct Joining {
    run: Run,
    /// By the lane's time, as are all our waits: a leap of the counter must not shorten them.
    run_began: Monotonic,
    has_joined: bool,
    /// This turn's reading, whether or not we have joined.
    clock: Option<Interval>,
    heard: BTreeMap<NodeId, Heard>,
    majority_since: Option<Monotonic>,
    asking_since: Option<Monotonic>,
    ask_at: Monotonic,
    /// Whom a large cluster's lane asks, and how many of the rest it has tried.
    pub witnesses: Vec<Endpoint>,
    strangers_asked: usize,
    /// The proof that our node has saved, and the newest that each other machine has told us of.
    saved: Timestamp,
    saved_by: BTreeMap<u32, Timestamp>,
    /// Ours, or the second highest of theirs.
    remembered: Timestamp,
}

impl Joining {
    /// The answers to questions of the last `span`.
    fn within(&self, span: Span, counter: Monotonic) -> impl Iterator<Item = (NodeId, &Heard)> {
        let is_recent = move |it: &Heard| (Span::ZERO..=span).contains(&(counter - it.asked_at));
        self.heard.iter().filter(move |it| is_recent(it.1)).map(|(&node, heard)| (node, heard))
    }

    /// The nodes that have agreed in the last `span`, for the rules that count them all.
    fn agreed(&self, span: Span, counter: Monotonic) -> BTreeSet<NodeId> {
        let agreed = self.within(span, counter).filter(|it| it.1.agrees && !it.1.knows_more);
        agreed.map(|it| it.0).collect()
    }
}

impl Lane {
    /// Makes this turn's reading a refusal unless we have joined in its run.
    #[inline]
    pub(super) fn watch_run(&mut self, reading: Reading) {
        let joining = &mut self.joining;
        if reading.run.number != joining.run.number {
            (joining.run_began, joining.has_joined) = (self.now, false);
            (joining.majority_since, joining.asking_since) = (None, None);
            joining.heard.clear();
            // We speak for the node's other lanes too, which may have answered from further on.
            self.past.raise(joining.saved);
        }
        joining.run = reading.run;
        // The others do not wait for a retired node, so it must notice a step within their pause.
        let is_retired = self.config.topology.nodes[usize::from(self.config.me.node)].retired;
        if is_retired && !self.is_fresh() && self.needs_joining() {
            self.clock = self.clock.and(Err(ClockRefusal::Unsynchronised));
        }
        self.joining.clock = self.clock.ok();
        if !self.has_joined() {
            self.clock = self.clock.and(Err(ClockRefusal::NotJoined));
        }
    }

    #[inline]
    fn needs_joining(&self) -> bool {
        self.needs_second_clock() && self.keeps(Safeguard::Joining)
    }

    #[inline]
    fn has_joined(&self) -> bool {
        self.joining.has_joined || !self.needs_joining()
    }

    /// For what needs a time that is roughly right, and orders no answer.
    pub fn unjoined_clock(&self) -> Option<Interval> {
        self.joining.clock
    }

    /// Our reading if we are past our pause and above our bar.
    fn settled_reading(&self) -> Option<Interval> {
        self.joining.clock.filter(|&own| self.may_witness && !self.is_used_time(own.latest, own))
    }

    fn is_fresh(&self) -> bool {
        self.counter() < self.joining.run.fresh_until
    }

    #[inline]
    pub fn note_saved_past(&mut self, saved: Timestamp) {
        self.joining.saved = saved;
        self.joining.remembered = self.joining.remembered.max(saved);
    }

    /// Whether a stamp from this reading would be below the bar after a restart.
    #[inline]
    pub fn is_remembered(&self, own: Interval) -> bool {
        let remembered = self.joining.remembered;
        own.latest <= remembered + timing::UNSAVED_MAX && remembered >= self.past.leapt_past()
            || !self.needs_joining()
    }

    /// Sends the questions that are due. Returns how long the lane may sleep.
    #[inline]
    pub fn ask_to_join(&mut self) -> Span {
        let is_saving_late = self.past.proved() > self.joining.remembered + timing::SAVING_LATE;
        let has_need = self.needs_joining() && (!self.joining.has_joined || is_saving_late);
        if !has_need {
            return Span::MAX;
        }
        let is_due = self.now >= self.joining.ask_at;
        match (self.settled_reading(), self.joining.clock) {
            (Some(own), _) if is_due || self.joining.asking_since.is_none() => {
                self.send_questions(own)
            }
            (None, Some(own)) if is_due && self.is_used_time(own.latest, own) => {
                // Their frames are the votes that end the wait of a counter that has jumped.
                self.joining.ask_at = self.now + timing::ASKING_GAP;
                self.joining
                    .witnesses
                    .clone()
                    .into_iter()
                    .for_each(|it| self.send(it, Message::Ping));
            }
            (None, _) => return Span::MAX,
            _ => {}
        }
        self.joining.ask_at - self.now
    }

    #[cold]
    fn send_questions(&mut self, own: Interval) {
        let (topology, me) = (self.config.topology.clone(), self.config.me);
        let lasted = self.now - *self.joining.asking_since.get_or_insert(self.now);
        let is_large = topology.nodes.len() > DIRECT_PEERS_MAX + 1;
        let is_eager = lasted < timing::ANSWERS_KEPT && !is_large;
        self.joining.ask_at = self.now + if is_eager { timing::TICK } else { timing::ASKING_GAP };

        let anchors = if is_large { anchors(&topology) } else { vec![] };
        let mut nodes: BTreeSet<_> = self.joining.witnesses.iter().map(|it| it.node).collect();
        if anchors.len() < ANCHORS || anchors.contains(&me.node) && !self.joining.has_joined {
            nodes.extend(0..topology.nodes.len() as NodeId);
        } else if lasted >= timing::JOINING_ROUND {
            self.joining.strangers_asked += 1;
            let stranger = usize::from(me.node) + self.joining.strangers_asked;
            nodes.extend(anchors.into_iter().chain([(stranger % topology.nodes.len()) as NodeId]));
        }
        let question = ClockQuestion {
            run: self.run_id(),
            asked_at: self.counter(),
            asker: own,
            is_urgent: false,
        };
        for node in nodes.into_iter().filter(|&node| node != me.node) {
            let to = Endpoint { node, lane: me.lane % topology.nodes[usize::from(node)].lanes };
            // An urgent frame makes its link a direct one for seconds, which costs packets.
            let is_urgent = self.joining.witnesses.contains(&to);
            self.send(to, Message::ClockQuestion(ClockQuestion { is_urgent, ..question }));
        }
    }

    /// An answer to an earlier run, or to an earlier boot, has another.
    fn run_id(&self) -> u64 {
        self.links.boot().wrapping_add(self.joining.run.number)
    }

    pub fn answer_clock_question(&mut self, from: Endpoint, question: ClockQuestion) {
        let reading = self.settled_reading();
        let answer = ClockAnswer {
            question,
            reading,
            has_joined: self.has_joined() && reading.is_some(),
            is_fresh: self.is_fresh(),
            epoch: self.config.topology.epoch,
            saved: self.joining.saved,
        };
        if reading.is_some() && self.is_other_machine(from.node) {
            // It may join on this answer. The proofs that it then makes must not raise our bar.
            self.past.end_wait();
        }
        self.send(from, Message::ClockAnswer(Box::new(answer)));
    }

    pub fn hear_clock_answer(&mut self, from: NodeId, answer: &ClockAnswer) {
        let ClockQuestion { run, asked_at, .. } = answer.question;
        if run != self.run_id() || usize::from(from) >= self.config.topology.nodes.len() {
            return;
        }
        if let Some(machine) = self.other_machine(from) {
            self.hear_saved(machine, answer.saved);
        }
        let is_overtaken = self.joining.heard.get(&from).is_some_and(|it| it.asked_at > asked_at);
        let own = self.settled_reading();
        let Some(own) = own.filter(|_| !self.joining.has_joined && !is_overtaken) else { return };
        let heard = Heard {
            asked_at,
            agrees: self.agrees(own, answer),
            has_joined: answer.has_joined,
            knows_more: answer.epoch > self.config.topology.epoch,
        };
        self.joining.heard.insert(from, heard);
        if self.is_borne_out() {
            self.joining.has_joined = true;
            self.joining.asking_since = None;
            self.joining.heard.clear();
            self.past.end_wait();
            (self.clock, self.clock_well_at) = (Ok(own), self.now);
        }
    }

    fn hear_saved(&mut self, machine: u32, saved: Timestamp) {
        let (joining, nodes) = (&mut self.joining, &self.config.topology.nodes);
        let known = joining.saved_by.entry(machine).or_default();
        *known = saved.max(*known);
        let others = joining.saved_by.iter().filter(|it| *it.0 != machine).map(|it| *it.1);
        // Of two machines neither joins without the other, so one that remembers is enough.
        let mine = nodes[usize::from(self.config.me.node)].machine;
        let are_two = nodes.iter().all(|it| it.machine == mine || it.machine == machine);
        let second = if are_two { saved } else { others.max().unwrap_or_default() };
        joining.remembered = joining.remembered.max(saved.min(second));
    }

    /// A slow answer passes the check across a step that is smaller than its round trip. It then
    /// counts only when its sender, if it hears its masters, must have followed that step too.
    fn agrees(&self, own: Interval, answer: &ClockAnswer) -> bool {
        let (asked, run) = (answer.question.asker, self.joining.run);
        let Some(theirs) = answer.reading else { return false };
        let took = self.counter() - answer.question.asked_at;
        let could_hide = (own.latest - asked.earliest) + theirs.width();
        let step = if run.step == Span::MAX { timing::JOINING_ROUND } else { run.step };
        let has_lasted = self.now - took - self.joining.run_began >= run.apart;
        let is_sharp = took <= timing::QUICK_ANSWER
            || answer.is_fresh && self.is_fresh() && (could_hide < step || has_lasted);
        theirs.earliest <= own.latest && asked.earliest <= theirs.latest && is_sharp
    }

    fn is_borne_out(&mut self) -> bool {
        let joined = |must_agree: bool| {
            let recent = self.joining.within(timing::ANSWERS_KEPT, self.counter());
            let joined = recent.filter(|it| it.1.has_joined && (it.1.agrees || !must_agree));
            are_two_machines(joined.filter_map(|it| self.other_machine(it.0)))
        };
        let (is_vouched_for, is_another_line_served) = (joined(true), joined(false));
        if is_vouched_for {
            self.counters.joined_by_two += 1;
        } else if self.do_all_agree_but_one() {
            self.counters.joined_by_all += 1;
        } else if is_another_line_served {
            self.joining.majority_since = None;
            return false;
        } else if self.has_majority_outlasted_others() {
            self.counters.joined_by_majority += 1;
        } else {
            return false;
        }
        true
    }

    fn do_all_agree_but_one(&self) -> bool {
        let nodes = &self.config.topology.nodes;
        let agreed = self.joining.agreed(timing::JOINING_ROUND, self.counter());
        agreed.iter().any(|&node| self.is_other_machine(node))
            && !are_two_machines(self.missing(&agreed).map(|it| nodes[usize::from(it)].machine))
    }

    /// A retired node is missed only if it says that it serves, or if its masters may be yet to step:
    /// nobody in its region agrees, and we have been above our bar for less long than sources may be apart.
    fn missing(&self, agreed: &BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> {
        let serves = |node| {
            let mut recent = self.joining.within(timing::ANSWERS_KEPT, self.counter());
            recent.any(|it| it.0 == node && it.1.has_joined)
        };
        let (me, Joining { asking_since, run, .. }) = (self.config.me.node, &self.joining);
        let is_early = asking_since.is_none_or(|since| self.now - since < run.apart);
        let may_lag = move |region| {
            is_early && !agreed.iter().chain([&me]).any(|&it| self.region_of(it) == Some(region))
        };
        let nodes = (0..).zip(&self.config.topology.nodes);
        let others = nodes.filter(move |it| it.0 != me && !agreed.contains(&it.0));
        others
            .filter(move |it| !it.1.retired || may_lag(it.1.region) || serves(it.0))
            .map(|it| it.0)
    }

    /// The wait counts from the first agreement, which is above the old line as it was at the step.
    fn has_majority_outlasted_others(&mut self) -> bool {
        let Run { holdover, apart, .. } = self.joining.run;
        // Only questions from after the wait count for its end.
        let kept = match self.joining.majority_since {
            Some(since) => (self.now - since - holdover - apart).min(timing::ANSWERS_KEPT),
            None => timing::ANSWERS_KEPT,
        };
        let agreed = self.joining.agreed(kept, self.counter());
        let counts = |node: &&NodeId| **node == self.config.me.node || agreed.contains(node);
        let mut wanted = self.config.topology.placement.iter().map(|it| &it.wanted);
        let is_majority = self.is_fresh()
            && agreed.iter().any(|&node| self.is_other_machine(node))
            && wanted.all(|it| it.iter().filter(counts).count() > it.len() / 2);
        is_majority && *self.joining.majority_since.get_or_insert(self.now) < self.now
    }

    /// While only joining keeps the clock from serving: the nodes that have not lately agreed.
    pub fn clock_waits_for(&self) -> Option<Vec<NodeId>> {
        let agreed = || self.joining.agreed(timing::ANSWERS_KEPT, self.counter());
        (self.clock == Err(ClockRefusal::NotJoined)).then(|| self.missing(&agreed()).collect())
    }
}

fn are_two_machines(mut machines: impl Iterator<Item = u32>) -> bool {
    machines.next().is_some_and(|first| machines.any(|it| it != first))
}

/// The first groups' nodes, each on another machine. Two of them are up while those have a majority.
fn anchors(topology: &Topology) -> Vec<NodeId> {
    let wanted = topology.placement.iter().flat_map(|it| it.wanted.iter().copied());
    let active = (0..).zip(&topology.nodes).filter(|it| !it.1.retired).map(|it| it.0);
    let mut machines = BTreeSet::new();
    let is_new = |node: &NodeId| machines.insert(topology.nodes[usize::from(*node)].machine);
    wanted.chain(active).filter(is_new).take(ANCHORS).collect()
}
