//! Oscillators and each node's clock, and which clocks can be held to the truth.
//!
//! A broken oscillator excuses the clocks on its machine until nothing that they measured with it
//! is left in their windows. Every other reading must hold true time.

use meridian_clock::Oscillator;
use meridian_clock::client::{self, Client, ClientOptions, SourceOptions};
use meridian_clock::planted::Planted;
use meridian_engine::{Load, PROVED_SAVING, ProvedPast, Reading};
use meridian_model::NodeId;
use meridian_time::{ClockRefusal, ERROR_BOUND_MAX, Interval, Monotonic, Span, Timestamp};

use super::{Event, START, World};
use crate::Check;
use crate::dice::{Dice, millis, secs};

const POLL: Span = millis(100);
/// A client still takes answers to its last four rounds.
const ROUNDS_TO_FLUSH_REQUESTS: usize = 5;
/// The client's window of eight polls, and room for drift.
const WINDOW: Span = secs(1);

pub struct Machine {
    pub oscillator: Oscillator,
    pub healthy_drift_ppb: i64,
    /// When its oscillator last ran, or will have last run, outside the assumptions.
    pub broken_until: Timestamp,
    /// What is added to its clocks' intervals, and until when.
    pub delusion: (Span, Timestamp),
}

impl Machine {
    pub fn new(now: Timestamp, dice: &mut Dice) -> Self {
        let anywhere = dice.between(-200_000, 200_000);
        let healthy_drift_ppb = dice.pick(&[-200_000, anywhere, 200_000]);
        let mut oscillator = Oscillator::default();
        oscillator.set_drift(raw(now), healthy_drift_ppb);
        oscillator.jump(dice.up_to(secs(1_000_000)));
        let never = Timestamp::ZERO;
        Self { oscillator, healthy_drift_ppb, broken_until: never, delusion: (Span::ZERO, never) }
    }
}

/// A perfect counter.
pub fn raw(now: Timestamp) -> Monotonic {
    Monotonic::ZERO + (now - START)
}

/// How far a clock is from being rid of what it measured with a broken oscillator.
#[derive(Clone, Copy, PartialEq)]
enum Taint {
    None,
    /// This many requests must leave before those that straddle the fault are forgotten.
    OpenRequests(usize),
    /// An agreement reached after this moment rests on sound samples only.
    Samples(Timestamp),
}

pub struct NodeClock {
    pub(super) client: Client,
    wake: Timestamp,
    taint: Taint,
}

impl World {
    pub fn counter(&self, node: NodeId) -> Monotonic {
        self.machines[self.machine_of(node)].oscillator.read(raw(self.now))
    }

    pub(crate) fn machine_of(&self, node: NodeId) -> usize {
        self.topology.nodes[usize::from(node)].machine as usize
    }

    fn clock_options(&mut self) -> ClientOptions {
        let sources = vec![SourceOptions::default(); self.shape.masters()];
        let options = ClientOptions::new(sources, self.shape.liars, POLL, self.dice.seed());
        assert!(options.window() < WINDOW);
        ClientOptions { has_far_regions: self.shape.regions > 1, ..options }
    }

    pub(super) fn new_clock(&mut self, node: NodeId) -> NodeClock {
        let machine = Some(self.machine_of(node) as u32);
        let options = ClientOptions { machine, ..self.clock_options() };
        let mut client = Client::new(options, self.counter(node));
        client.planted = Planted(self.options.mistake());
        let broken = self.now <= self.machines[self.machine_of(node)].broken_until;
        let taint = if broken { self.fresh_taint() } else { Taint::None };
        NodeClock { client, wake: Timestamp::MAX, taint }
    }

    fn fresh_taint(&self) -> Taint {
        Taint::OpenRequests(ROUNDS_TO_FLUSH_REQUESTS * self.shape.masters())
    }

    /// Excuses the clocks of `node`'s machine, whose oscillator is about to misbehave for `length`.
    pub(super) fn break_oscillator(&mut self, node: NodeId, length: Span) -> &mut Oscillator {
        let taint = self.fresh_taint();
        for neighbour in self.nodes_on_machine_of(node) {
            if let Some(process) = &mut self.nodes[usize::from(neighbour)].process {
                process.clock.taint = taint;
            }
        }
        let machine = self.machine_of(node);
        let machine = &mut self.machines[machine];
        machine.broken_until = machine.broken_until.max(self.now + length);
        &mut machine.oscillator
    }

    /// `None` if no counter is broken, or only for good.
    pub(crate) fn time_until_counters_heal(&self) -> Option<Span> {
        let ends = self.machines.iter().map(|it| it.broken_until);
        ends.filter(|it| (self.now..Timestamp::MAX).contains(it)).max().map(|it| it - self.now)
    }

    pub(super) fn step_sources(&mut self, offset: Span, within: Span) {
        let (regions, each) = (usize::from(self.shape.regions), self.shape.masters());
        self.step_masters((0..regions * each).map(|it| (it / each, it % each)), offset, within);
    }

    /// Each is named by its region and its place there.
    pub(super) fn step_masters(
        &mut self,
        masters: impl Iterator<Item = (usize, usize)>,
        offset: Span,
        within: Span,
    ) {
        for (region, place) in masters {
            let at = self.now + self.dice.up_to(within);
            self.master_host(region, place).source.step_to(offset, at);
        }
    }

    /// The sources' time plus the offset that the masters publish.
    pub fn true_now(&self) -> Timestamp {
        self.true_time.at(self.now)
    }

    fn holds_true_time(&self, interval: Interval) -> bool {
        let truth = self.true_time.between(self.now, self.now);
        interval.earliest <= truth.latest && truth.earliest <= interval.latest
    }

    pub(crate) fn clock_refuses(&self, node: NodeId) -> bool {
        self.interval(node).is_some_and(|it| it.is_err())
    }

    pub(crate) fn clock_is_excused(&self, node: NodeId) -> bool {
        let process = self.nodes[usize::from(node)].process.as_ref();
        process.is_some_and(|process| process.clock.taint != Taint::None)
    }

    pub(super) fn wander(&mut self, node: NodeId, ppb: i64) {
        let (machine, now) = (self.machine_of(node), self.now);
        let machine = &mut self.machines[machine];
        machine.healthy_drift_ppb = ppb;
        if now > machine.broken_until {
            machine.oscillator.set_drift(raw(now), ppb);
        }
    }

    fn on_other_machines(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.node_ids().filter(move |&it| self.machine_of(it) != self.machine_of(node))
    }

    /// Whether no machine but `node`'s is wrong at this instant.
    pub(crate) fn other_clocks_are_right(&self, node: NodeId) -> bool {
        self.on_other_machines(node).all(|other| {
            self.machines[self.machine_of(other)].broken_until < self.now
                && self
                    .interval(other)
                    .and_then(Result::ok)
                    .is_none_or(|it| self.holds_true_time(it))
        })
    }

    /// Whether they will also stay right, since nothing wrong is left in their windows.
    pub(crate) fn other_clocks_are_sound(&self, node: NodeId) -> bool {
        self.other_clocks_are_right(node)
            && self.on_other_machines(node).all(|other| !self.clock_is_excused(other))
    }

    /// What P2 assumes of a request. A wrong clock that nobody reads does not even count.
    pub(crate) fn one_clock_at_most_was_wrong(&self, from: Timestamp, until: Timestamp) -> bool {
        let since = &self.wrong_readings[self.wrong_readings.partition_point(|it| it.0 < from)..];
        since.iter().take_while(|it| it.0 <= until).all(|it| it.1 == since[0].1)
    }

    /// What `node`'s clock says, if it is up.
    fn interval(&self, node: NodeId) -> Option<Result<Interval, ClockRefusal>> {
        Some(self.reading(node)?.map(|it| it.interval))
    }

    fn reading(&self, node: NodeId) -> Option<Result<client::Reading, ClockRefusal>> {
        let clock = &self.nodes[usize::from(node)].process.as_ref()?.clock;
        Some(clock.client.read(self.counter(node)).map(|it| {
            let [interval, cover] = [it.interval, it.cover].map(|it| self.deluded(node, it));
            client::Reading { interval, cover, ..it }
        }))
    }

    fn deluded(&self, node: NodeId, it: Interval) -> Interval {
        let (delusion, until) = self.machines[self.machine_of(node)].delusion;
        let by = if self.now < until { delusion } else { Span::ZERO };
        Interval { earliest: it.earliest + by, latest: it.latest + by }
    }

    pub(super) fn read_clock(&mut self, node: NodeId, load: Load) -> Reading {
        self.masters_now();
        let (counter, now) = (self.counter(node), self.now);
        let interval = self.interval(node).expect("the node is up");
        let excused = self.clock_is_excused(node);
        match interval {
            Ok(interval) if interval.error_bound() > ERROR_BOUND_MAX => {
                self.object(Check::Honest, format!("node {node} was given {interval:?}"));
            }
            // Once true time is a range, a wrong clock can be within it.
            Ok(interval)
                if self.holds_true_time(interval) && !(excused && self.true_time.has_stepped()) => {
            }
            Ok(_) if excused => {
                self.count("turns with a wrong clock");
                self.wrong_readings.push((now, self.machine_of(node)));
            }
            Ok(interval) => {
                let truth = self.true_time.between(now, now);
                let [read, truth] = [interval, truth]
                    .map(|it| format!("{} to {}", it.earliest - now, it.latest - now));
                self.object(
                    Check::Clock,
                    format!("at {now}, node {node} read {read}, and true time is {truth}"),
                );
            }
            Err(_) => self.count("turns with a refusing clock"),
        }
        let client =
            &self.nodes[usize::from(node)].process.as_ref().expect("it is up").clock.client;
        let reading = self.reading(node).and_then(Result::ok);
        let (cover, regions) =
            (reading.map(|it| it.cover), reading.map(|it| it.regions).unwrap_or_default());
        Reading { counter, interval, cover, regions, checked_at: client.checked_at(), load }
    }

    pub(super) fn keep_proved_past(&mut self, id: NodeId, proof: ProvedPast) {
        let proved = proof.time;
        if proved > self.true_time.highest(self.now)
            && self.one_clock_at_most_was_wrong(START, self.now)
        {
            self.object(
                Check::Clock,
                format!("one wrong clock made node {id} take {proved} as past"),
            );
        }
        let lanes = self.process(id).lanes.iter().map(|it| it.engine.proved_past());
        let proof = lanes.fold(proof, ProvedPast::beside);
        let node = &mut self.nodes[usize::from(id)];
        if self.now >= node.saved_past.1.max(node.disk_stalled_until) {
            node.saved_past = (node.saved_past.0.followed_by(proof), self.now + PROVED_SAVING);
            let (saved, mark) = (node.saved_past.0, &mut self.process(id).mark);
            mark.past = mark.past.followed_by(saved);
            self.process(id).remembered.note_saved(saved);
            self.clear_record_once_caught_up(id);
        }
    }

    pub(super) fn resync(&mut self, node: NodeId) {
        let counter = self.counter(node);
        self.process(node).clock.client.resync(counter);
        self.poll_masters(node);
    }

    pub(super) fn wake_clock(&mut self, node: NodeId, due: Timestamp) {
        if self.process(node).clock.wake == due {
            self.process(node).clock.wake = Timestamp::MAX;
            self.poll_masters(node);
        }
    }

    pub(super) fn take_time_answer(&mut self, node: NodeId, master: usize, answer: &[u8]) {
        let (counter, now) = (self.counter(node), self.now);
        let clock = &mut self.process(node).clock;
        let before = clock.client.agreed();
        clock.client.receive(Some(master), answer, counter, counter);
        let after = clock.client.agreed();
        if matches!(clock.taint, Taint::Samples(sound_from) if now > sound_from) && after != before
        {
            // Slow answers renew only the cover. The interval is carried on, with any jump that fits within them.
            let [old, new] = [before, after].map(|it| it.and_then(|it| it.read(counter).ok()));
            let still_jumped = old.zip(new).is_some_and(|(old, new)| {
                old.interval == new.interval
                    && !self.holds_true_time(new.interval)
                    && self.holds_true_time(new.cover)
            });
            if !still_jumped {
                self.process(node).clock.taint = Taint::None;
            }
        }
        self.poll_masters(node);
    }

    pub(super) fn poll_masters(&mut self, node: NodeId) {
        let (counter, now) = (self.counter(node), self.now);
        let mended = now > self.machines[self.machine_of(node)].broken_until;
        while let Some((master, request)) = self.process(node).clock.client.poll_transmit(counter) {
            let clock = &mut self.process(node).clock;
            clock.taint = match clock.taint {
                Taint::OpenRequests(0) => Taint::Samples(now + WINDOW),
                Taint::OpenRequests(left) if mended => Taint::OpenRequests(left - 1),
                unchanged => unchanged,
            };
            self.ask_master(node, master, request);
        }
        let clock = &mut self.process(node).clock;
        let due = now + (clock.client.next_deadline() - counter).clamp(millis(1), POLL * 2);
        if due + millis(1) < clock.wake {
            clock.wake = due;
            self.schedule_for(node, due, Event::ClockWake { due });
        }
    }
}
