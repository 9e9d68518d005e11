//! The shipped masters on hosts of their own, with their counters, disks and sources, and the network between them.
//!
//! They have their own queue. A world brings them up to its time before it asks or troubles one.

use std::collections::BTreeMap;

use meridian_clock::master::{Master, MasterOptions, Peer, Saved, Stage, Status};
use meridian_clock::planted::{Mistake, Planted};
use meridian_clock::{DRIFT_PPM_MAX, Drift, Estimate, Fault, Oscillator, reminders};
use meridian_time::{Interval, Monotonic, Span, Timestamp};

use crate::dice::{Dice, micros, millis, secs};
use crate::world::{Queue, START};

/// They are started so long before the nodes.
const HEAD_START: Span = secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub regions: usize,
    /// In each region at first.
    pub masters: usize,
    /// More hosts in each region, whose masters are in no cluster file yet.
    pub spares: usize,
    pub liars: usize,
    pub trusts_disks: bool,
    /// The width of a source's interval, if there are sources.
    pub source_width: Option<Span>,
    pub source_poll: Span,
    /// One way. Each message takes between this and twice this.
    pub lan_delay: Span,
    /// One way, on top of that, between regions.
    pub wan_delay: Span,
    pub mistake: Option<Mistake>,
}

/// A source runs fast or slow for a while.
#[derive(Clone, Copy, Debug)]
pub struct Smear {
    pub from: Timestamp,
    pub length: Span,
    pub ppm: i64,
}

#[derive(Default)]
pub struct Source {
    /// How far below and above its time its interval reaches.
    pub reach: (Span, Span),
    /// When it steps, and by how much.
    pub steps: Vec<(Timestamp, Span)>,
    pub smears: Vec<Smear>,
    pub lost_until: Timestamp,
    next_poll: Timestamp,
}

impl Source {
    pub fn error(&self, now: Timestamp) -> Span {
        let stepped = self.steps.iter().filter(|it| it.0 <= now).map(|it| it.1);
        let smeared =
            self.smears.iter().map(|it| (now - it.from).clamp(Span::ZERO, it.length).ppm(it.ppm));
        stepped.chain(smeared).fold(Span::ZERO, |sum, it| sum + it)
    }

    /// It replaces any step that was to come later.
    pub fn step_to(&mut self, error: Span, at: Timestamp) {
        self.steps.retain(|it| it.0 <= at);
        self.steps.push((at, error - self.error(at)));
    }
}

#[derive(Clone, Default)]
pub struct Files {
    pub state: Option<Saved>,
    /// The nodes' counts in shared memory, and those on disk, by place.
    counts: BTreeMap<usize, reminders::Record>,
    lasting_counts: BTreeMap<usize, reminders::Record>,
}

#[derive(Default)]
pub struct Host {
    pub region: usize,
    pub logic: Option<Master>,
    pub oscillator: Oscillator,
    pub system_clock_error: Span,
    pub source: Source,
    pub files: Files,
    /// A copy from earlier, or what it has left on another host.
    pub other_files: Files,
    pub disk_hangs_until: Timestamp,
    /// Its process neither runs nor hears anything.
    pub paused_until: Timestamp,
    pub heals_at: Option<Timestamp>,
    /// It tells each master what that one would say itself.
    pub is_mirror: bool,
    /// The masters of its cluster file, by host.
    members: Vec<usize>,
    is_writing: bool,
    boot: u128,
    life: u32,
}

enum Event {
    Datagram {
        from: usize,
        bytes: Vec<u8>,
    },
    /// These two are void if the process has ended since.
    Tick {
        life: u32,
    },
    Written {
        life: u32,
        state: Box<Saved>,
    },
}

pub struct Masters {
    pub layout: Layout,
    pub now: Timestamp,
    pub hosts: Vec<Host>,
    /// The masters of the newest cluster file, by host.
    pub members: Vec<usize>,
    /// Until when the first host's messages to the second are lost.
    pub cuts: BTreeMap<(usize, usize), Timestamp>,
    /// What the path from the first region to the second adds to the layout's delay.
    pub longer_paths: BTreeMap<(usize, usize), Span>,
    /// Since the first step: when a master heard its source, and how far that plus its offset was from the world's time.
    pub distances: Vec<(Timestamp, Span)>,
    has_stepped: bool,
    floor: Timestamp,
    queue: Queue<(usize, Event)>,
    dice: Dice,
}

impl Masters {
    /// A region's sources err the same way, so that true time is often near an end of the agreed
    /// interval, where a missing wait shows.
    pub fn new(layout: Layout, mut dice: Dice) -> Self {
        let (each, width) =
            (layout.masters + layout.spares, layout.source_width.unwrap_or_default());
        let mut hosts = Vec::new();
        for region in 0..layout.regions {
            let anywhere = dice.up_to(width);
            let below = dice.pick(&[Span::ZERO, anywhere, width]);
            hosts.extend((0..each).map(|_| {
                let reach = (below + dice.up_to(micros(20)), width - below);
                Host { region, source: Source { reach, ..Source::default() }, ..Host::default() }
            }));
        }
        let mut masters = Self {
            layout,
            now: START - HEAD_START,
            members: (0..hosts.len()).filter(|it| it % each < layout.masters).collect(),
            hosts,
            cuts: BTreeMap::new(),
            longer_paths: BTreeMap::new(),
            distances: Vec::new(),
            has_stepped: false,
            floor: Timestamp::ZERO,
            queue: Queue::default(),
            dice,
        };
        for host in 0..masters.hosts.len() {
            masters.reboot(host);
            masters.start(host);
        }
        masters
    }

    pub fn host(&self, region: usize, place: usize) -> usize {
        region * (self.layout.masters + self.layout.spares) + place
    }

    pub fn of_region(&self, region: usize) -> Vec<usize> {
        self.members.iter().copied().filter(|&it| self.hosts[it].region == region).collect()
    }

    /// Those that have masters in the newest cluster file.
    pub fn regions(&self) -> Vec<usize> {
        (0..self.layout.regions).filter(|&it| !self.of_region(it).is_empty()).collect()
    }

    /// A perfect counter.
    pub fn raw(&self) -> Monotonic {
        Monotonic::ZERO + (self.now + HEAD_START - START)
    }

    fn counter(&self, host: usize) -> Monotonic {
        self.hosts[host].oscillator.read(self.raw())
    }

    pub fn status(&self, host: usize) -> Option<Status> {
        Some(self.hosts[host].logic.as_ref()?.status(self.counter(host)))
    }

    pub fn stop(&mut self, host: usize) {
        let host = &mut self.hosts[host];
        (host.logic, host.life, host.is_writing) = (None, host.life + 1, false);
    }

    /// Its master is then down, and its counter begins anew.
    pub fn reboot(&mut self, host: usize) {
        self.stop(host);
        self.wander(host);
        let counter = self.counter(host);
        let host = &mut self.hosts[host];
        host.oscillator.jump(Monotonic::ZERO + self.dice.up_to(secs(200)) - counter);
        host.boot += 1;
        host.files.counts.clear();
    }

    /// The counter takes another rate within the assumptions, usually at their edge.
    pub fn wander(&mut self, host: usize) {
        let (most, raw) = (DRIFT_PPM_MAX * 1_000, self.raw());
        let anywhere = self.dice.between(-most, most);
        self.hosts[host].oscillator.set_drift(raw, self.dice.pick(&[-most, anywhere, most]));
    }

    /// Starts or restarts its master, if the newest cluster file has one there.
    pub fn start(&mut self, host: usize) {
        self.stop(host);
        let Some(options) = self.take_file(host) else { return };
        let counter = self.counter(host);
        let it = &mut self.hosts[host];
        let mut logic = Master::new(options, it.files.state.clone(), counter);
        let records = it.files.counts.values().chain(it.files.lasting_counts.values());
        logic.recall(&Vec::from_iter(records.flat_map(|it| it.1)));
        logic.planted = Planted(self.layout.mistake);
        (it.logic, it.source.next_poll) = (Some(logic), self.now);
        self.queue
            .push(self.now + self.dice.up_to(millis(5)), (host, Event::Tick { life: it.life }));
    }

    /// It gets the newest cluster file, and ends if that has no master there.
    pub fn reload(&mut self, host: usize) {
        let counter = self.counter(host);
        match (self.take_file(host), &mut self.hosts[host].logic) {
            (Some(options), Some(logic)) => logic.change(options, counter),
            (Some(_), None) => {}
            (None, _) => self.stop(host),
        }
    }

    fn take_file(&mut self, host: usize) -> Option<MasterOptions> {
        self.hosts[host].members = self.members.clone();
        let peer = |&it: &usize| Peer {
            name: it.to_string(),
            region: self.hosts[it].region as u16,
            key: None,
        };
        Some(MasterOptions {
            masters: self.members.iter().map(peer).collect(),
            me: self.members.iter().position(|&it| it == host)?,
            liars: self.layout.liars,
            has_source: self.layout.source_width.is_some(),
            key: None,
            boot: self.hosts[host].boot,
            host: host as u128,
            trusts_disks: self.layout.trusts_disks,
            floor: self.floor,
            first_offset: Span::ZERO,
            seed: self.dice.seed(),
        })
    }

    pub fn raise_floor(&mut self, floor: Timestamp) {
        self.floor = self.floor.max(floor);
        (0..self.hosts.len()).for_each(|host| self.reload(host));
    }

    pub fn release(&mut self) {
        self.hosts.iter_mut().filter_map(|it| it.logic.as_mut()).for_each(Master::release);
    }

    pub fn inject(&mut self, host: usize, fault: Fault) {
        let counter = self.counter(host);
        self.hosts[host].logic.iter_mut().for_each(|it| it.inject(fault, counter));
    }

    /// A datagram arrives now, and this is the answer.
    pub fn ask(&mut self, host: usize, datagram: &[u8], client: u64) -> Option<Vec<u8>> {
        let (counter, now) = (self.counter(host), self.now);
        let host = &mut self.hosts[host];
        let logic = host.logic.as_mut().filter(|_| now >= host.paused_until)?;
        if host.heals_at.take_if(|at| *at <= now).is_some() {
            logic.inject(Fault::Heal, counter);
        }
        let answer = logic.receive(datagram, client, counter, counter);
        host.files.counts.extend(logic.take_record().map(|it| (it.0, it)));
        host.files.lasting_counts.extend(logic.take_disk_record().map(|it| (it.0, it)));
        answer
    }

    pub fn run_until(&mut self, until: Timestamp) {
        while let Some((at, (host, event))) = self.queue.pop(until) {
            self.now = at;
            self.handle(host, event);
        }
        self.now = self.now.max(until);
    }

    fn handle(&mut self, host: usize, event: Event) {
        let it = &mut self.hosts[host];
        match event {
            Event::Tick { life } | Event::Written { life, .. } if life != it.life => {}
            Event::Tick { .. } if self.now < it.paused_until => {
                self.queue.push(it.paused_until.min(self.now + millis(100)), (host, event));
            }
            Event::Tick { .. } => self.tick(host),
            Event::Written { state, .. } => {
                it.logic.as_mut().expect("it wrote").saved(&state);
                (it.files.state, it.is_writing) = (Some(*state), false);
            }
            Event::Datagram { from, bytes } => {
                let mirrored = if it.is_mirror { self.ask(from, &bytes, 0) } else { None };
                let own = self.ask(host, &bytes, from as u64);
                own.into_iter()
                    .for_each(|it| self.send(host, from, mirrored.clone().unwrap_or(it)));
            }
        }
    }

    fn tick(&mut self, host: usize) {
        let (counter, now) = (self.counter(host), self.now);
        let it = &mut self.hosts[host];
        let (logic, source) = (it.logic.as_mut().expect("it runs"), &mut it.source);
        if now >= source.next_poll.max(source.lost_until) {
            let time = now + source.error(now);
            let interval =
                Interval { earliest: time - source.reach.0, latest: time + source.reach.1 };
            logic.hear_source(
                Estimate { at: counter, interval, drift: Drift::UNDER_SERVERS },
                counter,
            );
            source.next_poll = now + self.layout.source_poll;
        }
        let wait = logic.tick(counter, now + it.system_clock_error);
        self.queue.push(now + wait, (host, Event::Tick { life: it.life }));
        let status = logic.status(counter);
        if matches!(status.stage, Stage::Serving | Stage::Saving) {
            let heard = source.error(source.next_poll - self.layout.source_poll);
            self.has_stepped |= !source.steps.is_empty() || !source.smears.is_empty();
            let is_news = self.has_stepped || self.floor != Timestamp::ZERO;
            self.distances.extend(is_news.then_some((now, heard + status.offset)));
        }
        if let Some(state) = (!it.is_writing).then(|| logic.unsaved()).flatten() {
            let state = Saved::decode(&state.encode()).expect("it is not damaged");
            // A write may be on the disk well before the process hears so.
            if now >= it.disk_hangs_until && self.dice.percent(30) {
                it.files.state = Some(state.clone());
            }
            let ends = now.max(it.disk_hangs_until) + self.dice.scaled(micros(100), millis(20));
            self.queue.push(ends, (host, Event::Written { life: it.life, state: Box::new(state) }));
            it.is_writing = true;
        }
        let questions = std::iter::from_fn(|| logic.poll_transmit(counter));
        for (to, bytes) in Vec::from_iter(questions.map(|(to, bytes)| (it.members[to], bytes))) {
            self.send(host, to, bytes);
        }
    }

    fn send(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        if self.cuts.get(&(from, to)).is_none_or(|&until| until <= self.now) {
            let Layout { lan_delay, wan_delay, .. } = self.layout;
            let path = (self.hosts[from].region, self.hosts[to].region);
            let far = wan_delay + self.longer_paths.get(&path).copied().unwrap_or_default();
            let delay = lan_delay + self.dice.up_to(lan_delay) + far * i64::from(path.0 != path.1);
            self.queue.push(self.now + delay, (to, Event::Datagram { from, bytes }));
        }
    }
}
