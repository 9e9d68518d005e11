//! Asking other clocks, answering them, and taking in their answers.

use std::collections::{BTreeMap, BTreeSet};

use meridian_links::Peers;
use meridian_links::relay::DIRECT_PEERS_MAX;
use meridian_model::{Endpoint, NodeId, Topology};
use meridian_protocol::wire::{ClockAnswer, ClockQuestion, Message, Support};
use meridian_protocol::{Turn, timing};
use meridian_time::{Interval, Span};

use super::{ANCHORS, Heard, Joining};
use crate::TimeOrder;
use crate::newcomers::Report;
use crate::support::usual_supporters;

impl TimeOrder {
    /// Sends the questions that are due. Returns how long the lane may sleep.
    #[inline]
    pub fn ask_to_join(&mut self, turn: &mut Turn, peers: &mut Peers) -> Span {
        self.review_exclusion(turn, peers);
        self.ask_lone_machines(turn, peers);
        if self.has_open_files(turn) && turn.now >= self.joining.close_at {
            self.ask_those_behind(turn, peers);
        }
        let Joining { supporters, epochs, doubt, .. } = &self.joining;
        // The nodes that can establish a new file may be stopped as soon as their groups have moved.
        let is_file_new = epochs.established() < turn.config.topology.epoch;
        let has_need = self.is_held_up(turn)
            || supporters.are_due(turn.counter())
            || *doubt > Span::ZERO
            || is_file_new
            || self.has_new_line_id();
        if !has_need || !self.needs_joining(turn) {
            self.joining.asking_since = None;
            return Span::MAX;
        }
        let is_due = turn.now >= self.joining.ask_at;
        match (self.settled_reading(turn), self.joining.clock) {
            (Some(own), _) if is_due || self.joining.asking_since.is_none() => {
                self.send_questions(turn, peers, own)
            }
            (None, Some(own)) if is_due && self.is_used_time(turn, own.latest, own) => {
                // Their frames are the votes that end the wait of a counter that has jumped.
                self.joining.ask_at = turn.now + timing::ASKING_GAP;
                // Other lanes may have joined, and their proofs raise our minimum timestamp. Ours may all be waiting for us.
                self.joining.strangers_asked += 1;
                for to in self.joining.witnesses.clone() {
                    let lanes = turn.config.topology.nodes[usize::from(to.node)].lanes;
                    let other = (self.joining.strangers_asked % usize::from(lanes)) as u16;
                    for lane in BTreeSet::from([to.lane, other]) {
                        peers.send(Endpoint { lane, ..to }, Message::Ping);
                    }
                }
            }
            (None, _) => return Span::MAX,
            _ => {}
        }
        self.joining.ask_at - turn.now
    }

    /// Whether stamps wait for answers, or soon will.
    #[inline]
    fn is_held_up(&self, turn: &Turn) -> bool {
        let Joining { has_joined, supporters, .. } = &self.joining;
        // An idle retired lane may hear no proofs, since its witnesses may be yet to start.
        let clock = self.joining.clock.filter(|_| turn.is_retired(turn.config.me.node));
        !has_joined
            || clock.map_or(self.past.proved(), |it| it.earliest)
                > self.remembered(turn) + timing::SAVING_LATE
            || !supporters.cover_stamps(turn.counter())
            || self.may_be_left_behind(turn)
    }

    #[cold]
    fn send_questions(&mut self, turn: &Turn, peers: &mut Peers, own: Interval) {
        let (topology, me) = (turn.config.topology.clone(), turn.config.me);
        let lasted = turn.now - *self.joining.asking_since.get_or_insert(turn.now);
        let is_large = topology.nodes.len() > DIRECT_PEERS_MAX + 1;
        let is_held_up = self.is_held_up(turn);
        self.joining.ask_at = turn.now
            + match (is_held_up, is_large) {
                (true, false) if lasted < timing::ANSWERS_KEPT => timing::TICK,
                (true, _) => timing::ASKING_GAP + peers.links.lags.backoff(),
                (false, false) => timing::JOINING_ROUND,
                (false, true) => timing::ASKING_GAP_MAX,
            };

        // Only first lanes can tell a retired node of newcomers, and that includes its own.
        let is_retired = turn.is_retired(me.node);
        let mut asked = BTreeMap::new();
        if is_held_up || self.joining.doubt > Span::ZERO || lasted >= timing::ASKING_GAP_MAX {
            let lane = if is_retired { 0 } else { me.lane };
            let lane_of = |node: NodeId| lane % topology.nodes[usize::from(node)].lanes;
            let nodes = self.whom_to_ask(turn, is_large, lasted).into_iter();
            asked.extend(nodes.map(|node| (node, Endpoint { node, lane: lane_of(node) })));
        }
        if self.joining.has_joined {
            let unaware = self.third_clock.unaware.iter().map(|&node| Endpoint { node, lane: 0 });
            for to in usual_supporters(&topology, me).into_iter().chain(unaware) {
                asked.entry(to.node).or_insert(to);
            }
        }
        for to in asked.into_values().filter(|to| to.node != me.node || is_retired) {
            // An urgent frame makes its link a direct one for seconds, which costs packets.
            let is_urgent =
                is_held_up && self.joining.witnesses.iter().any(|it| it.node == to.node);
            self.ask(turn, peers, to, own, is_urgent);
        }
    }

    pub(super) fn ask(
        &self,
        turn: &Turn,
        peers: &mut Peers,
        to: Endpoint,
        asker: Interval,
        is_urgent: bool,
    ) {
        let (run, asked_at, excludes) =
            (self.run_id(peers), turn.counter(), self.excluding.machine());
        let question = ClockQuestion { run, asked_at, asker, is_urgent, excludes };
        peers.send(to, Message::ClockQuestion(question));
    }

    /// Asks our witnesses and the excluded machine, and with our node's other lanes every lane that is yet to exclude it.
    pub(crate) fn ask_what_is_saved(&self, turn: &Turn, peers: &mut Peers, is_leaving: bool) {
        let Some(own) = self.settled_reading(turn) else { return };
        let (nodes, me) = (&turn.config.topology.nodes, turn.config.me);
        let ours = nodes[usize::from(me.node)].lanes;
        for (node, info) in (0..).zip(nodes).filter(|it| turn.is_other_machine(it.0)) {
            let is_usual = self.joining.witnesses.iter().any(|it| it.node == node)
                || self.excluding.machine() == Some(info.machine);
            let asks_all = is_leaving || self.excluding.waits_for(turn, node);
            for lane in 0..info.lanes {
                let is_first = lane == me.lane % info.lanes;
                if is_first && is_usual || asks_all && (is_first || lane % ours == me.lane) {
                    self.ask(turn, peers, Endpoint { node, lane }, own, is_leaving);
                }
            }
        }
    }

    fn whom_to_ask(&mut self, turn: &Turn, is_large: bool, lasted: Span) -> BTreeSet<NodeId> {
        let (topology, me) = (&turn.config.topology, turn.config.me.node);
        let anchors = if is_large { anchors(topology) } else { vec![] };
        let mut nodes: BTreeSet<_> = self.joining.witnesses.iter().map(|it| it.node).collect();
        if anchors.len() < ANCHORS || anchors.contains(&me) && !self.joining.is_sure() {
            nodes.extend(0..topology.nodes.len() as NodeId);
        } else if lasted >= timing::JOINING_ROUND {
            self.joining.strangers_asked += 1;
            let stranger = usize::from(me) + self.joining.strangers_asked;
            nodes.extend(anchors.into_iter().chain([(stranger % topology.nodes.len()) as NodeId]));
        }
        nodes
    }

    /// An answer to an earlier run, or to an earlier boot, has another.
    fn run_id(&self, peers: &Peers) -> u64 {
        peers.links.boot().wrapping_add(self.joining.run.number)
    }

    pub fn answer_clock_question(
        &mut self,
        turn: &Turn,
        peers: &mut Peers,
        from: Endpoint,
        question: ClockQuestion,
    ) {
        let reading = self.settled_reading(turn).filter(|_| self.leap.size.is_none());
        self.joining.written_off.remove(&from.node);
        self.joining.given_up.remove(&from.node);
        self.excluding.hear_proposal(question.excludes, turn.now);
        let is_first = turn.config.me.lane == 0;
        if is_first && reading.is_some() {
            self.joining.newcomers.meet(from.node);
        }
        let tells_unmet = is_first && (turn.is_retired(from.node) || self.has_open_files(turn));
        let answer = ClockAnswer {
            question,
            reading,
            has_joined: self.has_joined(turn) && reading.is_some(),
            has_kept_line: self.has_kept_line(turn),
            memory: self.memory_to_tell(turn),
            is_sponsor: self.is_sponsor(turn),
            rules_out_a_step: self.rules_out_a_step(turn),
            joined_with: self.joining.joined_with,
            written_off: self.joining.written_off.iter().copied().collect(),
            is_fresh: self.is_fresh(turn),
            doubt: self.joining.doubt + self.joining.unseen(),
            support: self.joining.supporters.support(),
            settled_for: self.settled_for(turn),
            epoch: turn.config.topology.epoch,
            established: self.joining.epochs.established(),
            unmet: tells_unmet.then(|| self.joining.newcomers.unmet(&turn.config.topology)),
            saved: self.joining.saved,
            exclusion: self.excluding.report(),
        };
        if reading.is_some() && turn.is_other_machine(from.node) {
            // It may join on this answer. The proofs that it then makes must not raise our minimum timestamp.
            self.past.end_wait();
        }
        if let Some(own) = reading.filter(|_| question.is_urgent) {
            self.ask_back(turn, peers, from, own);
            self.tell_served_line(peers, from);
            self.tell_exclusion(peers, from);
        }
        peers.send(from, Message::ClockAnswer(Box::new(answer)));
    }

    pub fn hear_clock_answer(
        &mut self,
        turn: &mut Turn,
        peers: &Peers,
        from: NodeId,
        answer: &ClockAnswer,
    ) {
        let ClockQuestion { run, asked_at, .. } = answer.question;
        if run != self.run_id(peers) || usize::from(from) >= turn.config.topology.nodes.len() {
            return;
        }
        self.joining.written_off.remove(&from);
        self.joining.given_up.remove(&from);
        if let Some(machine) = turn.other_machine(from).filter(|_| !turn.is_retired(from)) {
            self.hear_saved(turn, machine, answer.saved);
        }
        self.hear_exclusion(turn, from, answer);
        let has_newer_file = answer.epoch > self.joining.epochs.of(from);
        self.joining.epochs.hear(&turn.config.topology, turn.config.me.node, from, answer);
        if has_newer_file && !self.third_clock.unaware.is_empty() {
            self.count_machines(turn);
        }
        if self.joining.has_joined && answer.has_joined {
            self.note_closed_before(turn, answer.joined_with);
        }
        let is_outdated = self.may_have_missed_a_line(turn) && asked_at < self.joining.deaf_at;
        let Some(own) = self.settled_reading(turn).filter(|_| !is_outdated) else { return };
        if self.leap.size.is_some() {
            let has_served = answer.has_joined || answer.has_kept_line;
            if !(has_served
                && turn.is_other_machine(from)
                && answer.reading_if_alike(own).is_some())
            {
                return;
            }
            self.leap.accept();
        }
        self.hear_support(turn, from, own, answer);
        self.hear_lone_machine(turn, from, own, answer);
        if let Some(machine) = turn.other_machine(from) {
            self.hear_contact(machine, own, answer);
        }
        if has_newer_file {
            self.close_files(turn);
        }
        if self.has_new_line_id() && turn.is_other_machine(from) {
            self.check_new_line_id(turn, own, answer);
        }
        let is_overtaken = self.joining.heard.get(&from).is_some_and(|it| it.asked_at > asked_at);
        if self.joining.is_sure() || is_overtaken || from == turn.config.me.node {
            return;
        }
        let heard = Heard {
            asked_at,
            hidden: self.hidden_by(turn, own, answer),
            has_joined: answer.has_joined,
            has_kept_line: answer.has_kept_line,
            memory: answer.memory,
            saved: answer.saved,
            exclusion: answer.exclusion,
            is_sponsor: answer.is_sponsor,
            rules_out_a_step: answer.rules_out_a_step,
            joined_with: answer.joined_with,
            written_off: answer.written_off.clone(),
            doubt: answer.doubt,
            support: answer.support,
            settled_for: answer.settled_for,
            epoch: answer.epoch,
            knows_more: answer.epoch > turn.config.topology.epoch,
        };
        self.joining.heard.insert(from, heard);
        let Some(doubt) = self.agreed_within(turn, own) else { return };
        if self.joining.has_joined {
            self.joining.doubt = self.joining.doubt.min(doubt);
        } else if self.count_support(turn, own) {
            let newest = self.joining.epochs.newest();
            self.joining.newcomers.join(newest);
            (self.joining.has_joined, self.joining.doubt) = (true, doubt);
            self.joining.was_deaf_since_joining = false;
            self.joining.contact.agreed_at = own.earliest;
            (self.joining.asking_since, self.joining.joined_in) = (None, turn.config.mark_id);
            self.past.end_wait();
            (self.clock, self.clock_well_at) = (Ok(self.joining.widen(own)), turn.now);
            let recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
            let asked_from = recent.map(|it| it.1.asked_at).fold(asked_at, Ord::min);
            let agreed = self.joining.agreed(timing::ANSWERS_KEPT, turn.counter());
            if !self.lacking_before(turn, &agreed).any(|it| self.has_outlived_file(turn, it.0)) {
                self.note_line_borne_out(turn, asked_from);
            }
            self.joining.left_line = None;
            self.note_closed_before(turn, self.first_open_file(&agreed));
            self.close_files(turn);
        }
    }

    /// Support may be slow, as on an overloaded link, but not for a clock that could have missed a step.
    fn hear_support(&mut self, turn: &Turn, from: NodeId, own: Interval, answer: &ClockAnswer) {
        let is_slow = turn.counter() - answer.question.asked_at > timing::JOINING_ROUND;
        let theirs = answer.reading_if_alike(own).filter(|_| !is_slow || self.is_fresh(turn));
        let Some(theirs) = theirs else { return };
        let (agreed, counter) = (theirs.earliest.min(own.earliest), turn.counter());
        let support = Support { agreed, saved: answer.saved }.up_to(agreed);
        if self.is_newcomer(turn) {
            // We may have counted as having saved that.
            self.past.raise(support.saved);
        }
        if let Some(unmet) = &answer.unmet {
            let unmet = unmet.iter().copied().collect();
            self.hear_of_newcomers(turn, from, Report { epoch: answer.epoch, unmet, support });
        }
        let supporters = &mut self.joining.supporters;
        supporters.hear(from, support);
        let was_due = supporters.are_due(counter);
        supporters.adopt(answer.support.up_to(agreed), own, counter);
        if was_due && self.joining.has_joined {
            self.count_support(turn, own);
        }
        let serve = self.joining.has_joined && answer.has_joined && turn.is_other_machine(from);
        if serve && !self.joining.supporters.are_due(counter) {
            self.joining.written_off.clear();
        }
    }

    fn hear_of_newcomers(&mut self, turn: &Turn, from: NodeId, report: Report) {
        let topology = &turn.config.topology;
        self.joining.newcomers.hear(from, report);
        let found = self.joining.newcomers.unmet_by_all(topology);
        let Some((unmet, support)) = found.filter(|_| turn.is_retired(turn.config.me.node)) else {
            return;
        };
        // Every sponsor has our file.
        self.joining.epochs.establish(topology.epoch);
        for node in unmet {
            self.joining.supporters.hear(node, support);
            if let Some(machine) = turn.other_machine(node).filter(|_| !turn.is_retired(node)) {
                self.hear_saved(turn, machine, support.saved);
            }
        }
    }

    /// Returns whether it keeps us joined.
    fn count_support(&mut self, turn: &Turn, own: Interval) -> bool {
        let counter = turn.counter();
        let Joining { supporters, epochs, saved, .. } = &mut self.joining;
        let ours = Support { agreed: own.earliest, saved: *saved };
        supporters.hear(turn.config.me.node, ours.up_to(own.earliest));
        let support = supporters.count(&turn.config.topology, epochs.established());
        supporters.adopt(support, own, counter);
        supporters.keep_joined(counter)
    }
}

/// The first groups' nodes, each on another machine. Two of them are up while those have a majority.
pub(super) fn anchors(topology: &Topology) -> Vec<NodeId> {
    let wanted = topology.placement.iter().flat_map(|it| it.wanted.iter().copied());
    let active = (0..).zip(&topology.nodes).filter(|it| !it.1.retired).map(|it| it.0);
    let mut machines = BTreeSet::new();
    let is_new = |node: &NodeId| machines.insert(topology.nodes[usize::from(*node)].machine);
    wanted.chain(active).filter(is_new).take(ANCHORS).collect()
}
