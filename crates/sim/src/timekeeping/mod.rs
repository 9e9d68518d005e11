//! The shipped masters and node clocks, with no ledger, for minutes of faults.
//!
//! Any node may begin or end a request at any instant. So order is checked in its strongest form: no
//! right clock's cover is ever wholly below an earlier one. Under honest sources each interval must also hold true time.
//!
//! `masters` has their hosts, which the ledger's world uses too. `troubles` draws the faults, and `order` judges.

#[cfg(test)]
mod carrying;
#[cfg(test)]
mod converging;
#[cfg(test)]
mod far;
pub mod masters;
#[cfg(test)]
mod one_time_line;
mod order;
mod regions;
#[cfg(test)]
mod series;
#[cfg(test)]
mod small_steps;
#[cfg(test)]
mod stories;
mod troubles;

use std::collections::BTreeMap;
use std::fmt;

use meridian_clock::client::{Client, ClientOptions, Reading, SourceOptions};
use meridian_clock::planted::Planted;
use meridian_clock::{DRIFT_PPM_MAX, Oscillator};
use meridian_time::{Monotonic, Regions, Span, Timestamp};

use crate::dice::{Dice, micros, millis, secs};
use crate::world::{Queue, START};
use crate::{Check, Options, Verdict, Violation};
use masters::{Layout, Masters};
use order::{Marks, Told};
use troubles::{Climate, Trouble};

/// How often every clock is read.
const LOOK: Span = millis(20);
/// From this seed on, every step reaches some region late, which may be blind to it.
const HIDDEN_FROM: u64 = 1_000_000_000;
/// From this one on, the masters trust their disks instead.
const TRUSTED_FROM: u64 = 2_000_000_000;
/// From this one on, masters come in any number and share machines with nodes, regions come and go, and sources smear.
const VARIED_FROM: u64 = 3_000_000_000;
/// From this one on, the regions' sources also part unseen.
pub const PARTED_FROM: u64 = 4_000_000_000;
const POLL: Span = millis(100);
const NODES_PER_REGION: usize = 3;
/// By then a clock whose counter broke has no request or sample left from before.
const TAINT: Span = millis(1_500);

struct Node {
    region: usize,
    client: Client,
    oscillator: Oscillator,
    /// The hosts that it asks.
    masters: Vec<usize>,
    /// Until when it does not reach each of all hosts.
    cut_until: Vec<Timestamp>,
    /// It is excused until its first agreement after this.
    broken_until: Option<Timestamp>,
    /// Until when it is paused or down.
    away_until: Timestamp,
    /// Whether its region is retired, or yet to be added.
    is_retired: bool,
}

enum Event {
    Poll { node: usize },
    Question { node: usize, host: usize, bytes: Vec<u8> },
    Answer { node: usize, host: usize, bytes: Vec<u8> },
    Look,
    Trouble(Trouble),
}

struct Run {
    masters: Masters,
    nodes: Vec<Node>,
    queue: Queue<Event>,
    dice: Dice,
    options: Options,
    coverage: BTreeMap<&'static str, u64>,
    /// Whether intervals must hold the world's time.
    is_true: bool,
    marks: Marks,
    /// The longest time for which some node has refused, and when all last served. Without a quorum of regions none counts.
    longest_refusal: Span,
    all_served_at: Timestamp,
}

pub fn run_timekeeping(seed: u64, options: Options) -> Verdict {
    let mut dice = Dice::new(seed ^ 0x7469_6d65);
    let draw = match seed {
        ..HIDDEN_FROM => Climate::draw,
        HIDDEN_FROM..TRUSTED_FROM => Climate::draw_hidden,
        TRUSTED_FROM..VARIED_FROM => Climate::draw_trusted,
        VARIED_FROM..PARTED_FROM => Climate::draw_varied,
        PARTED_FROM.. => Climate::draw_parted,
    };
    let (climate, layout) = draw(&mut dice, options);
    let mut run = Run::new(layout, dice, options);
    run.narrate(format_args!("{climate:?} {layout:?}"));
    let violation = run.weather(climate).err();
    Verdict { violation, coverage: run.coverage, digest: 0 }
}

impl Run {
    fn new(layout: Layout, mut dice: Dice, options: Options) -> Self {
        let mut run = Self {
            masters: Masters::new(layout, Dice::new(dice.seed())),
            nodes: Vec::new(),
            queue: Queue::default(),
            dice,
            options,
            coverage: BTreeMap::new(),
            is_true: layout.source_width.is_some(),
            marks: Marks::default(),
            longest_refusal: Span::ZERO,
            all_served_at: START,
        };
        for node in 0..layout.regions * NODES_PER_REGION {
            let (region, mut oscillator) = (node / NODES_PER_REGION, Oscillator::default());
            oscillator.set_drift(Monotonic::ZERO, run.dice.pick(&[-1_000, 1_000]) * DRIFT_PPM_MAX);
            let mut client = Client::new(run.clock_options(node), Monotonic::ZERO);
            client.planted = Planted(layout.mistake);
            let (masters, hosts) = (run.masters.of_region(region), run.masters.hosts.len());
            let cut_until = vec![Timestamp::ZERO; hosts];
            run.nodes.push(Node {
                region,
                client,
                oscillator,
                masters,
                cut_until,
                broken_until: None,
                away_until: Timestamp::ZERO,
                is_retired: false,
            });
            run.queue.push(START, Event::Poll { node });
        }
        run.queue.push(START, Event::Look);
        run
    }

    fn clock_options(&mut self, node: usize) -> ClientOptions {
        let region = node / NODES_PER_REGION;
        let sources = vec![SourceOptions::default(); self.masters.of_region(region).len()];
        let Layout { liars, regions, .. } = self.masters.layout;
        let options = ClientOptions::new(sources, liars, POLL, self.dice.seed());
        ClientOptions { has_far_regions: regions > 1, machine: Some(node as u32), ..options }
    }

    /// With a new clock, which asks the masters of the newest cluster file.
    fn restart_node(&mut self, node: usize) {
        let (region, counter) = (self.nodes[node].region, self.counter(node));
        let mut client = Client::new(self.clock_options(node), counter);
        client.planted = Planted(self.masters.layout.mistake);
        (self.nodes[node].client, self.nodes[node].masters) =
            (client, self.masters.of_region(region));
    }

    fn is_away(&self, node: usize) -> bool {
        self.nodes[node].is_retired || self.now() < self.nodes[node].away_until
    }

    fn now(&self) -> Timestamp {
        self.masters.now
    }

    fn counter(&self, node: usize) -> Monotonic {
        self.nodes[node].oscillator.read(self.masters.raw())
    }

    /// If the ledger would go by it.
    fn read(&self, node: usize) -> Option<Reading> {
        self.read_clock(node).filter(|it| it.regions != Regions::CutOff)
    }

    fn read_clock(&self, node: usize) -> Option<Reading> {
        self.nodes[node].client.read(self.counter(node)).ok().filter(|_| !self.is_away(node))
    }

    fn narrate(&self, what: fmt::Arguments) {
        if self.options.trace > 0 {
            eprintln!("{:>14} {what}", (self.now() - START).to_string());
        }
    }

    fn statuses(&self) -> Vec<String> {
        let told = |&host: &usize| match self.masters.status(host) {
            Some(it) => format!("{host} {} ({})", it.stage, it.offset),
            None => format!("{host} is down"),
        };
        self.masters.members.iter().map(told).collect()
    }

    fn run_for(&mut self, length: Span) -> Result<(), Violation> {
        let until = self.now() + length;
        while let Some((at, event)) = self.queue.pop(until) {
            self.masters.run_until(at);
            self.handle(event)?;
        }
        self.masters.run_until(until);
        self.masters.distances.clear();
        Ok(())
    }

    /// Returns how long it took until every node served.
    fn recover_within(&mut self, most: Span) -> Result<Span, Violation> {
        let began = self.now();
        while self.all_served_at <= began {
            self.run_for(LOOK)?;
            if self.now() - began > most {
                let what = format!("time has not come back: {:#?}", self.statuses());
                return Err(Violation { check: Check::Progress, what });
            }
        }
        Ok(self.now() - began)
    }

    fn handle(&mut self, event: Event) -> Result<(), Violation> {
        let now = self.now();
        match event {
            Event::Poll { node } if self.is_away(node) => {
                // A paused clock gets rid of no sample, and by a counter that went back they are not even old.
                let broken_until = &mut self.nodes[node].broken_until;
                *broken_until = broken_until.map(|it| it.max(now));
                self.queue.push(now + POLL, event);
            }
            Event::Answer { node, .. } if self.is_away(node) => {}
            Event::Poll { node } => {
                let counter = self.counter(node);
                while let Some((place, bytes)) = self.nodes[node].client.poll_transmit(counter) {
                    let host = self.nodes[node].masters[place];
                    self.send(node, host, Event::Question { node, host, bytes });
                }
                let wait = self.nodes[node].client.next_deadline() - counter;
                self.queue.push(now + wait.clamp(millis(1), POLL), Event::Poll { node });
            }
            Event::Question { node, host, bytes } => {
                // A mirror doubles the vote of one honest master, and of another for each node.
                let honest = self.nodes[node].masters.iter().copied();
                let honest = Vec::from_iter(honest.filter(|&it| !self.masters.hosts[it].is_mirror));
                let is_mirror = self.masters.hosts[host].is_mirror;
                let asked = if is_mirror { honest[node % honest.len()] } else { host };
                if let Some(bytes) = self.masters.ask(asked, &bytes, node as u64 + 100) {
                    self.send(node, host, Event::Answer { node, host, bytes });
                }
            }
            Event::Answer { node, host, bytes } => {
                let (counter, it) = (self.counter(node), &mut self.nodes[node]);
                let (before, place) =
                    (it.client.agreed(), it.masters.iter().position(|&it| it == host));
                it.client.receive(place, &bytes, counter, counter);
                it.broken_until
                    .take_if(|until| now > *until + TAINT && it.client.agreed() != before);
            }
            Event::Look => {
                self.queue.push(now + LOOK.ppm(500_000) + self.dice.up_to(LOOK), Event::Look);
                return self.look();
            }
            Event::Trouble(trouble) => self.cause(trouble),
        }
        Ok(())
    }

    fn send(&mut self, node: usize, host: usize, event: Event) {
        let lan_delay = self.masters.layout.lan_delay;
        let delay = match self.dice.below(100) {
            0 => self.dice.scaled(lan_delay, millis(50)),
            1..20 => micros(1),
            _ => self.dice.up_to(lan_delay * 2) + micros(1),
        };
        if self.nodes[node].cut_until[host] <= self.now() {
            self.queue.push(self.now() + delay, event);
        }
    }

    fn look(&mut self) -> Result<(), Violation> {
        let now = self.now();
        let right = (0..self.nodes.len()).filter(|&it| self.nodes[it].broken_until.is_none());
        let readings =
            Vec::from_iter(right.filter_map(|node| Some((node, self.read_clock(node)?))));
        let is_ordered = |it: &Reading| it.regions != Regions::CutOff;
        self.longest_refusal = self.longest_refusal.max(now - self.all_served_at);
        let is_slowed =
            |&host: &usize| self.masters.status(host).is_some_and(|it| it.slowed_by.is_some());
        let has_quorum = |it: &Reading| {
            it.regions.lead() == Span::ZERO || !self.masters.members.iter().any(is_slowed)
        };
        if readings.iter().filter(|it| is_ordered(&it.1) && has_quorum(&it.1)).count()
            == self.nodes.iter().filter(|it| !it.is_retired).count()
        {
            self.all_served_at = now;
        }
        if self.options.trace > 1 && (now - START).as_nanos() % secs(1).as_nanos() < LOOK.as_nanos()
        {
            let cover = |it: &(usize, Reading)| {
                format!(
                    "{}..{} {:?}",
                    it.1.cover.earliest - now,
                    it.1.cover.latest - now,
                    it.1.regions
                )
            };
            self.narrate(format_args!(
                "{:?} {:?}",
                self.statuses(),
                Vec::from_iter(readings.iter().map(cover))
            ));
        }
        let told = |&(node, reading): &(usize, _)| {
            is_ordered(&reading).then(|| Told::new(node, self.nodes[node].region, reading))
        };
        let told = Vec::from_iter(readings.iter().map(told));
        told.iter().flatten().for_each(|&it| self.marks.raise(it));
        for ((node, Reading { interval, .. }), told) in readings.into_iter().zip(told) {
            let what = if let Some(breach) = told.and_then(|it| self.marks.breach(it)) {
                breach
            } else if self.is_true && !interval.contains(now) {
                format!("node {node} misses true time by about {}", interval.middle() - now)
            } else {
                continue;
            };
            let what = format!("at {}, {what}: {:#?}", now - START, self.statuses());
            return Err(Violation { check: Check::Clock, what });
        }
        Ok(())
    }
}
