//! The mark in a machine's memory, by which a node proves after a restart that its disk is not old.

use std::collections::BTreeMap;

use meridian_clock::counters;
use meridian_engine::Standing;
use meridian_model::{Endpoint, NodeId, Topology};
use meridian_store::{Fresh, Mark, Referees};
use meridian_time::{CounterAnswer, Generation, HeardTally, Span, Timestamp};

use super::World;
use super::node::{Node, Process};
use super::restores::RESTORING;
use crate::Safeguard;
use crate::dice::millis;

/// As in the daemon.
pub const CLOCK_WAIT: Span = millis(1_000);

/// The file of the peers' tallies, which lasts as a mark does.
pub type Tallies = BTreeMap<NodeId, HeardTally>;

/// What a snapshot of the whole machine has besides the disk.
#[derive(Clone)]
pub struct Memory {
    mark: Option<Mark>,
    tallies: Tallies,
    at: Timestamp,
    generation: Generation,
}

/// Never the same twice, as the kernel's randomness would be.
fn draw(node: NodeId, draws: &mut u32) -> u64 {
    *draws += 1;
    u64::from(node) << 32 | u64::from(*draws)
}

impl World {
    /// Masters are on machines of their own.
    pub(super) fn referees(&self, node: NodeId, file: &Topology) -> Referees {
        let masters = if self.shape.stock_masters { 0 } else { 2 * self.shape.liars as u32 + 1 };
        Referees::new((0..masters).collect(), self.shape.liars, file, node)
    }

    /// Lets `change` work on the mark of the node's process.
    pub(super) fn with_mark<T>(
        &mut self,
        id: NodeId,
        change: impl FnOnce(&mut Mark, &Referees, Fresh) -> T,
    ) -> T {
        let Node { process, draws, .. } = &mut self.nodes[usize::from(id)];
        let Process { mark, referees, .. } = process.as_mut().expect("the node is up");
        let era = mark.era;
        let result = change(mark, referees, &mut || draw(id, draws));
        if self.options.without == Some(Safeguard::MarkTime) {
            mark.era = era;
        }
        result
    }

    /// The mark of the process that is starting. Its first reading of the time is yet to judge it.
    pub(super) fn take_mark(&mut self, node: NodeId) -> Mark {
        let (found, counter) = (self.nodes[usize::from(node)].mark.take(), self.counter(node));
        let draws = &mut self.nodes[usize::from(node)].draws;
        let fresh = Mark::new(Default::default(), counter, &mut || draw(node, draws));
        let store = self.real_store(node).and_then(|it| it.running()).map(|it| &it.store);
        let is_kept = |mark: &Mark| {
            let has_the_log = store.is_none_or(|it| it.log_had_reached(mark.log));
            has_the_log || self.options.without == Some(Safeguard::MarkLog)
        };
        let mut mark = found.filter(is_kept).and_then(|it| it.taken_over(counter)).unwrap_or(fresh);
        mark.log = store.map(|it| it.log_position()).unwrap_or_default();
        store.inspect(|it| it.keep_log_from(mark.log));
        mark
    }

    pub(super) fn awaits_clock(&mut self, node: NodeId) -> bool {
        let now = self.now;
        if now < self.process(node).awaits_clock_until && !self.clock_refuses(node) {
            self.process(node).awaits_clock_until = now;
        }
        now < self.process(node).awaits_clock_until
    }

    /// Shows the mark a reading, and asks the masters if that is due. None while no lane may take a turn.
    pub(super) fn look_at_mark(&mut self, node: NodeId) -> Option<Standing> {
        self.advance_mark(node);
        let counter = self.counter(node);
        // A delusion stands for a counter that is wrong along with the clock, which breaks no era.
        let Process { clock, mark, .. } = self.process(node);
        mark.note_told(clock.client.last_told());
        mark.date_start(|| clock.client.read_unsettled(counter));
        let time = match mark.moment {
            Some(_) => clock.client.read(counter).ok(),
            None => clock.client.read_unsettled(counter),
        };
        let question = self.with_mark(node, |mark, referees, fresh| {
            mark.look(counter, time, referees, fresh);
            referees.are_masters.then(|| mark.question(counter, referees)).flatten()
        });
        if let Some(question) = question {
            let request = counters::encode_question(question, None);
            (0..2 * self.shape.liars + 1)
                .for_each(|master| self.ask_master(node, master, &request));
        }
        self.remind_masters(node);
        let Process { mark, referees, remembered, .. } = self.process(node);
        let standing = mark.standing(referees, remembered);
        let heeds_time = self.options.without != Some(Safeguard::MarkTime);
        standing.map(|it| Standing { former: it.former.filter(|_| heeds_time), ..it })
    }

    pub(super) fn hear_referee(&mut self, node: NodeId, referee: u32, answer: CounterAnswer) {
        let counter = self.counter(node);
        self.look_at_mark(node);
        self.with_mark(node, |mark, by, fresh| mark.hear((referee, answer, counter), by, fresh));
    }

    /// The driver's duties before a turn.
    pub(super) fn serve_mark(&mut self, me: Endpoint) {
        let (standing, counter) = (self.look_at_mark(me.node), self.counter(me.node));
        let Process { mark, referees, lanes, .. } = self.process(me.node);
        if mark.absence.is_some() && !lanes.iter().any(|it| it.engine.awaits_backers()) {
            mark.absence = None;
        }
        let engine = &mut lanes[usize::from(me.lane)].engine;
        standing.inspect(|&it| engine.stand(it));
        if me.lane == 0
            && !referees.are_masters
            && let Some(question) = mark.question(counter, referees)
        {
            referees.ids.iter().for_each(|&it| engine.ask_referee(it as NodeId, question));
        }
    }

    pub(super) fn advance_mark(&mut self, node: NodeId) {
        if let Some(running) = self.real_store(node).and_then(|it| it.running()) {
            let position = running.store.log_position();
            running.store.keep_log_from(position);
            self.process(node).mark.log = position;
        }
    }

    pub(super) fn memory(&self, id: NodeId) -> Memory {
        let node = &self.nodes[usize::from(id)];
        let mark = node.process.as_ref().map(|it| &it.mark).or(node.mark.as_ref()).cloned();
        let tallies = node.process.as_ref().map_or(&node.tallies, |it| &it.tallies).clone();
        Memory { mark, tallies, at: self.now, generation: self.generation(id) }
    }

    /// Its process is about to end, and its machine stays up.
    pub(super) fn leave_mark(&mut self, node: NodeId) {
        let (Memory { mark, tallies, .. }, node) =
            (self.memory(node), &mut self.nodes[usize::from(node)]);
        (node.mark, node.tallies) = (mark, tallies);
    }

    /// To move the mark's counter forward is the same as to set the machine's back.
    pub(super) fn restore_memory(&mut self, node: NodeId, memory: Memory) {
        let Memory { mut mark, tallies, at, generation } = memory;
        self.signal_restore(node, generation);
        mark.iter_mut().for_each(|it| it.move_forward((self.now - at) + RESTORING));
        self.count("machines restored from a snapshot");
        let node = &mut self.nodes[usize::from(node)];
        (node.mark, node.tallies) = (mark, tallies);
    }
}
