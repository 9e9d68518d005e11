//! Oscillators, time masters and each node's clock, and which clocks can be held to the truth.
//!
//! A broken oscillator excuses the clocks on its machine until nothing that they measured with it
//! is left in their windows. Every other reading must hold true time.

use std::collections::{BTreeMap, BTreeSet};

use meridian_clock::ntp::{Datagram, Packet};
use meridian_clock::{
    Client, ClientOptions, Drift, Estimate, Master, Moment, Oscillator, Role, SourceOptions,
    reminders,
};
use meridian_engine::{Load, PROVED_SAVING, ProvedPast, Reading, SAVING_LATE};
use meridian_model::NodeId;
use meridian_time::{
    ClockRefusal, ERROR_BOUND_MAX, Interval, LineId, Monotonic, Reminder, Span, Timestamp,
};

use super::{Event, START, World};
use crate::dice::{Dice, micros, millis, secs};
use crate::{Check, Safeguard, Shape};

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

pub struct TimeMaster {
    pub logic: Master,
    /// How far below and above true time its honest interval reaches.
    reach: (Span, Span),
    /// How far its source is off, before and after a moment.
    step: (Span, Timestamp, Span),
    /// When all masters came to the line that they are on, which serves as its id. References step only
    /// when they are created anew, and have no two lines at once.
    on_one_line_from: Option<Timestamp>,
    pub faulty_until: Timestamp,
    pub dead: bool,
    /// What [`raw`] read when its machine was started.
    booted_at: Monotonic,
    /// Its file of shared memory, by place.
    memory: BTreeMap<usize, reminders::Record>,
    on_disk: BTreeMap<usize, reminders::Record>,
    /// The two that it has left on another host.
    left_behind: (BTreeMap<usize, reminders::Record>, BTreeMap<usize, reminders::Record>),
}

impl TimeMaster {
    /// One region's masters. They err the same way, so that true time is often near an end of the
    /// agreed interval, where a missing wait shows.
    pub fn for_region(shape: &Shape, dice: &mut Dice) -> Vec<Self> {
        let anywhere = dice.up_to(shape.clock_width);
        let below = dice.pick(&[Span::ZERO, anywhere, shape.clock_width]);
        let master = |_| Self {
            logic: Master::new(None),
            reach: (below + dice.up_to(micros(20)), shape.clock_width - below),
            step: Default::default(),
            on_one_line_from: Some(START),
            faulty_until: Timestamp::ZERO,
            dead: false,
            booted_at: Monotonic::ZERO,
            memory: BTreeMap::new(),
            on_disk: Default::default(),
            left_behind: Default::default(),
        };
        (0..2 * shape.liars + 1).map(master).collect()
    }

    pub fn counter(&self, now: Timestamp) -> Monotonic {
        Monotonic::ZERO + (raw(now) - self.booted_at)
    }

    pub fn restart(&mut self, now: Timestamp, reboots: bool) {
        if reboots {
            self.booted_at = raw(now);
            self.memory.clear();
        }
        self.logic = Master::new(None);
        let records = self.memory.values().chain(self.on_disk.values()).flat_map(|it| it.1);
        self.logic.recall(&Vec::from_iter(records));
    }

    pub fn wipe(&mut self, now: Timestamp) {
        (self.memory, self.on_disk) = Default::default();
        self.restart(now, false);
    }

    pub fn change_hosts(&mut self, now: Timestamp) {
        std::mem::swap(&mut self.memory, &mut self.left_behind.0);
        std::mem::swap(&mut self.on_disk, &mut self.left_behind.1);
        self.restart(now, false);
    }

    fn answer(&mut self, request: &[u8], client: NodeId, arrival: Timestamp) -> Option<Datagram> {
        let now = self.counter(arrival);
        if arrival >= self.faulty_until {
            self.dead = false;
            self.logic.inject(meridian_clock::Fault::Heal, now);
        }
        let time = arrival + if arrival < self.step.1 { self.step.0 } else { self.step.2 };
        let interval = Interval { earliest: time - self.reach.0, latest: time + self.reach.1 };
        let moment = Moment {
            source_stratum: 0,
            received: now,
            now,
            estimate: Some(Estimate { at: now, interval, drift: Drift::UNDER_SERVERS }),
            line_id: self.on_one_line_from.filter(|&it| it <= arrival).map(LineId),
            leap: meridian_clock::ntp::LEAP_NONE,
        };
        let answer =
            if self.dead { None } else { self.logic.answer(request, client.into(), moment) };
        self.memory.extend(self.logic.take_record().map(|it| (it.0, it)));
        self.on_disk.extend(self.logic.take_disk_record().map(|it| (it.0, it)));
        answer
    }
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
    /// The masters whose next answer to it is a RATE kiss.
    kissers: BTreeSet<usize>,
}

impl World {
    pub fn counter(&self, node: NodeId) -> Monotonic {
        self.machines[self.machine_of(node)].oscillator.read(raw(self.now))
    }

    pub(crate) fn machine_of(&self, node: NodeId) -> usize {
        self.topology.nodes[usize::from(node)].machine as usize
    }

    fn clock_options(&mut self, node: NodeId) -> ClientOptions {
        let source = SourceOptions { name: String::new(), key: None };
        let sources = vec![source; 2 * self.shape.liars + 1];
        let options = ClientOptions::new(sources, self.shape.liars, POLL, self.dice.seed());
        assert!(options.window() < WINDOW);
        let pauses = self.options.without != Some(Safeguard::StepPause);
        let role = if pauses { Role::Node } else { Role::Observer };
        let options = ClientOptions {
            has_own_masters: !self.shape.stock_masters,
            has_following_masters: self.shape.following_masters,
            ..options
        };
        ClientOptions { role, offset: self.nodes[usize::from(node)].time_offset, ..options }
    }

    pub(super) fn set_time_offset(&mut self, node: NodeId, offset: Span) {
        self.break_oscillator(node, Span::MAX);
        self.nodes[usize::from(node)].time_offset = offset;
        if self.nodes[usize::from(node)].process.is_some() {
            let (options, counter) = (self.clock_options(node), self.counter(node));
            self.process(node).clock.client.change_sources(options, counter);
            self.process(node).remembered.note_offset(offset);
            self.poll_masters(node);
        }
    }

    pub(super) fn new_clock(&mut self, node: NodeId) -> NodeClock {
        let mut client = Client::new(self.clock_options(node), self.counter(node));
        if self.options.without == Some(Safeguard::LiarFilter) {
            client.remove_liar_filter();
        }
        let broken = self.now <= self.machines[self.machine_of(node)].broken_until;
        let taint = if broken { self.fresh_taint() } else { Taint::None };
        NodeClock { client, wake: Timestamp::MAX, taint, kissers: BTreeSet::new() }
    }

    fn fresh_taint(&self) -> Taint {
        Taint::OpenRequests(ROUNDS_TO_FLUSH_REQUESTS * (2 * self.shape.liars + 1))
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

    /// A clock cannot see a step while its new interval overlaps its old.
    pub(crate) fn sees_step(&self, step: Span) -> bool {
        let widest = self.shape.clock_width + self.shape.lan_delay * 4 + micros(200);
        step.max(step * -1) > widest * 2
    }

    pub(super) fn step_sources(&mut self, offset: Span, within: Span) {
        let (regions, each) = (self.masters.len(), self.masters[0].len());
        self.step_masters((0..regions * each).map(|it| (it / each, it % each)), offset, within);
    }

    /// Each is named by its region and its place there.
    pub(super) fn step_masters(
        &mut self,
        masters: impl Iterator<Item = (usize, usize)>,
        offset: Span,
        within: Span,
    ) {
        self.stepped.get_or_insert(self.now);
        for (region, place) in masters {
            let before = self.masters[region][place].step.2;
            self.masters[region][place].step = (before, self.now + self.dice.up_to(within), offset);
        }
        let steps = || self.masters.iter().flatten().map(|it| it.step);
        let last = steps().map(|it| it.1).max().filter(|_| steps().all(|it| it.2 == offset));
        self.masters
            .iter_mut()
            .flatten()
            .for_each(|it| it.on_one_line_from = last.map(|it| it.max(START)));
        let are_right = self.masters.iter().flatten().all(|it| it.step.2 == Span::ZERO);
        let until = if are_right { self.now + within } else { Timestamp::MAX };
        for node in self.node_ids() {
            self.break_oscillator(node, Span::ZERO);
        }
        self.machines.iter_mut().for_each(|machine| machine.broken_until = until);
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
                && self.interval(other).and_then(Result::ok).is_none_or(|it| it.contains(self.now))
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
        let clock = &self.nodes[usize::from(node)].process.as_ref()?.clock;
        Some(clock.client.read(self.counter(node)).map(|it| self.deluded(node, it)))
    }

    fn deluded(&self, node: NodeId, it: Interval) -> Interval {
        let (delusion, until) = self.machines[self.machine_of(node)].delusion;
        let by = if self.now < until { delusion } else { Span::ZERO };
        Interval { earliest: it.earliest + by, latest: it.latest + by }
    }

    pub(super) fn read_clock(&mut self, node: NodeId, load: Load) -> Reading {
        let (counter, now) = (self.counter(node), self.now);
        let interval = self.interval(node).expect("the node is up");
        let excused = self.clock_is_excused(node);
        match interval {
            Ok(interval) if interval.error_bound() > ERROR_BOUND_MAX => {
                self.object(Check::Honest, format!("node {node} was given {interval:?}"));
            }
            Ok(interval) if interval.contains(now) => {}
            Ok(_) if excused => {
                self.count("turns with a wrong clock");
                self.wrong_readings.push((now, self.machine_of(node)));
            }
            Ok(interval) => {
                self.object(Check::Clock, format!("node {node} read {interval:?} at {now}"));
            }
            Err(_) => self.count("turns with a refusing clock"),
        }
        let client =
            &self.nodes[usize::from(node)].process.as_ref().expect("it is up").clock.client;
        let cover = client.cover().map(|it| self.deluded(node, it.project(counter)));
        Reading {
            counter,
            interval,
            cover,
            may_witness: client.may_witness(),
            run: client.run(),
            load,
        }
    }

    /// Zero if the node's disk has no proof.
    pub fn time_saved_by(&self, node: NodeId) -> Timestamp {
        self.nodes[usize::from(node)].saved_past.0.time
    }

    /// Of the last cluster file with which it had joined.
    pub fn epoch_saved_by(&self, node: NodeId) -> u32 {
        self.nodes[usize::from(node)].saved_past.0.epoch
    }

    pub(super) fn keep_proved_past(&mut self, id: NodeId, proof: ProvedPast) {
        let proved = proof.time;
        if proved > self.now && self.one_clock_at_most_was_wrong(START, self.now) {
            self.object(
                Check::Clock,
                format!("one wrong clock made node {id} take {proved} as past"),
            );
        }
        let lanes = self.process(id).lanes.iter().map(|it| it.engine.proved_past());
        let ProvedPast { mark_id, whole_at, .. } = lanes.fold(proof, ProvedPast::beside);
        let proof = ProvedPast { mark_id, whole_at, ..proof };
        let node = &mut self.nodes[usize::from(id)];
        let is_due = self.now >= node.saved_past.1 || proved > node.saved_past.0.time + SAVING_LATE;
        if is_due && self.now >= node.disk_stalled_until {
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
        let before = clock.client.estimate();
        clock.client.receive(Some(master), answer, counter, counter);
        if matches!(clock.taint, Taint::Samples(sound_from) if now > sound_from)
            && clock.client.estimate() != before
        {
            clock.taint = Taint::None;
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
            self.ask_master(node, master, &request);
        }
        let clock = &mut self.process(node).clock;
        let due = now + (clock.client.next_deadline() - counter).clamp(millis(1), POLL * 2);
        if due + millis(1) < clock.wake {
            clock.wake = due;
            self.schedule_for(node, due, Event::ClockWake { due });
        }
    }

    /// These questions take no time, and get no answer while the node's paths to its masters are slow.
    pub(super) fn remind_masters(&mut self, id: NodeId) {
        let (counter, now) = (self.counter(id), self.now);
        let region = usize::from(self.topology.nodes[usize::from(id)].region);
        let node = &mut self.nodes[usize::from(id)];
        let it = node.process.as_mut().expect("the node is up");
        let questions = it.remembered.reminders(counter);
        for question in questions.into_iter().flatten().filter(|_| now >= node.time_lag.1) {
            let request = reminders::encode_question(question, None);
            for (number, master) in self.masters[region].iter_mut().enumerate() {
                if let Some(answer) = master.answer(&request, id, now) {
                    let answer =
                        reminders::decode_answer(&answer, None).expect("it is not damaged");
                    it.remembered.hear(&number.to_string(), answer);
                }
            }
        }
    }

    /// As the command does, in every region.
    pub(super) fn tell_masters_of_write_off(&mut self, epoch: u32) {
        for subject in Reminder::OF_A_WRITE_OFF {
            let question =
                Reminder { id: Reminder::id("", subject), count: epoch.into(), round: 0 };
            let request = reminders::encode_question(question, None);
            for master in self.masters.iter_mut().flatten() {
                master.answer(&request, 0, self.now);
            }
        }
    }

    /// Each of its masters tells the node once to ask only every 8 s, as a stock server may.
    pub fn send_rate_kisses(&mut self, node: NodeId) {
        self.process(node).clock.kissers = (0..=2 * self.shape.liars).collect();
    }

    fn ask_master(&mut self, node: NodeId, master: usize, request: &[u8]) {
        let (mut there, mut back) = (self.lan_delay(), self.lan_delay());
        let (lag, until) = self.nodes[usize::from(node)].time_lag;
        if self.now < until {
            *(if lag < Span::ZERO { &mut back } else { &mut there }) += lag.max(lag * -1);
        }
        let weather = self.network.weather(self.now);
        if self.dice.percent(weather.delayed) {
            back += self.dice.up_to(weather.delay);
        }
        let region = usize::from(self.topology.nodes[usize::from(node)].region);
        let mut answer = self.masters[region][master].answer(request, node, self.now + there);
        if let Some(answer) = &mut answer
            && self.process(node).clock.kissers.remove(&master)
        {
            let packet = Packet::decode(answer, None).expect("it is not damaged");
            *answer = Packet { stratum: 0, reference_id: *b"RATE", poll: 3, ..packet }.encode(None);
        }
        if let Some(answer) = answer.filter(|_| !self.dice.percent(weather.lost)) {
            for _ in 0..1 + usize::from(self.dice.percent(weather.repeated)) {
                self.schedule_for(node, self.now + there + back, Event::Time { master, answer });
            }
        }
    }
}
