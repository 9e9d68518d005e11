//! One client, its masters and the paths between them. Only the world knows true time.

use std::collections::BTreeMap;

use meridian_clock::client::{Client, ClientOptions, Diagnostics, SourceOptions};
use meridian_clock::master::{Master, MasterOptions, Peer, Stage};
use meridian_clock::ntp::Key;
use meridian_clock::{Drift, Estimate, Fault, Oscillator};
use meridian_time::{ClockRefusal, Interval, Monotonic, Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const POLL: Span = Span::from_millis(100);
const EPOCH: Timestamp = Timestamp::from_nanos(1_800_000_000_000_000_000);
/// The client is read after every event, and at least this often.
const STEP_MAX: Span = Span::from_millis(7);

pub fn key() -> Key {
    Key::new(1, [7; 16])
}

/// It is its own quorum, and serves from the start.
fn lone_master() -> Master {
    let options = MasterOptions {
        masters: vec![Peer { name: String::new(), region: 0, key: None }],
        me: 0,
        liars: 0,
        has_source: true,
        key: Some(key()),
        boot: 0,
        host: 0,
        trusts_disks: false,
        floor: Timestamp::ZERO,
        first_offset: Span::ZERO,
        seed: 0,
    };
    let mut master = Master::new(options, None, Monotonic::ZERO);
    attend(&mut master, Interval::point(EPOCH).widened(Span::from_micros(25)), Monotonic::ZERO);
    master
}

/// The master hears its source, and catches up on its ticks and its disk.
fn attend(master: &mut Master, interval: Interval, now: Monotonic) {
    master.hear_source(Estimate { at: now, interval, drift: Drift::UNDER_SERVERS }, now);
    for _ in 0..3 {
        master.tick(now, Timestamp::ZERO);
        master.unsaved().inspect(|it| master.saved(it));
        if master.status(now).stage == Stage::Serving {
            break;
        }
    }
}

pub struct Remote {
    pub master: Master,
    pub dead: bool,
    /// The least delay of a request, and of an answer.
    pub delay: [Span; 2],
    /// The most that is added to each at random.
    pub jitter: Span,
    pub loss: f64,
    /// How well it knows true time.
    pub bound: Span,
}

enum Event {
    /// The master takes up a request that arrived at `arrived`.
    Request {
        master: usize,
        datagram: Vec<u8>,
        arrived: Monotonic,
    },
    Answer {
        master: usize,
        datagram: Vec<u8>,
    },
}

pub struct World {
    /// A perfect counter: true time since the start.
    pub now: Monotonic,
    pub oscillator: Oscillator,
    pub client: Client,
    pub remotes: Vec<Remote>,
    pub rng: SmallRng,
    /// When each request left.
    pub sent: Vec<Monotonic>,
    events: BTreeMap<(Monotonic, u64), Event>,
}

/// What the readings of a stretch of time showed.
#[derive(Debug, Default)]
pub struct Seen {
    pub served: u64,
    pub missed: u64,
    pub refused: u64,
    pub widest: Span,
}

impl World {
    pub fn new(seed: u64, masters: usize, liars: usize) -> Self {
        let source = |place| SourceOptions { name: format!("master{place}"), key: Some(key()) };
        let options = ClientOptions::new((0..masters).map(source).collect(), liars, POLL, seed);
        let remote = |_| Remote {
            master: lone_master(),
            dead: false,
            delay: [Span::from_micros(20); 2],
            jitter: Span::from_micros(30),
            loss: 0.0,
            bound: Span::from_micros(25),
        };
        Self {
            now: Monotonic::ZERO,
            oscillator: Oscillator::default(),
            client: Client::new(options, Monotonic::ZERO),
            remotes: (0..masters).map(remote).collect(),
            rng: SmallRng::seed_from_u64(!seed),
            sent: Vec::new(),
            events: BTreeMap::new(),
        }
    }

    /// Five masters, two of which may lie, after a second of good service.
    pub fn synchronised(seed: u64) -> Self {
        let mut world = Self::new(seed, 5, 2);
        assert_eq!(world.run(Span::from_secs(1)).missed, 0);
        assert!(world.read().is_ok());
        world
    }

    pub fn true_time(&self) -> Timestamp {
        EPOCH + (self.now - Monotonic::ZERO)
    }

    pub fn counter(&self) -> Monotonic {
        self.oscillator.read(self.now)
    }

    pub fn read(&self) -> Result<Interval, ClockRefusal> {
        self.client.read(self.counter()).map(|it| it.interval)
    }

    pub fn diagnostics(&self) -> Diagnostics {
        self.client.diagnostics(self.counter())
    }

    pub fn fault(&mut self, master: usize, kind: &str, amount: &str) {
        let fault = Fault::parse(kind, Some(amount).filter(|it| !it.is_empty())).unwrap();
        self.remotes[master].master.inject(fault, self.now);
    }

    pub fn up_to(&mut self, most: Span) -> Span {
        Span::from_nanos(self.rng.random_range(0..=most.as_nanos()))
    }

    pub fn run(&mut self, length: Span) -> Seen {
        let end = self.now + length;
        let mut seen = Seen::default();
        while self.now < end {
            while let Some((master, datagram)) = self.client.poll_transmit(self.counter()) {
                self.sent.push(self.now);
                if let Some(arrived) = self.travel(master, 0) {
                    let due = arrived + self.remotes[master].master.queue_delay();
                    self.schedule(due, Event::Request { master, datagram, arrived });
                }
            }
            let wait = (self.client.next_deadline() - self.counter()).min(STEP_MAX);
            let next_event = self.events.keys().next().map_or(end, |(due, _)| *due);
            self.now = (self.now + wait.max(Span::from_micros(1))).min(next_event).min(end);
            self.check(&mut seen);
            if let Some(event) = self.events.first_entry().filter(|it| it.key().0 <= self.now) {
                let event = event.remove();
                self.deliver(event);
                self.check(&mut seen);
            }
        }
        seen
    }

    fn check(&self, seen: &mut Seen) {
        match self.read() {
            Ok(interval) => {
                seen.served += 1;
                seen.missed += u64::from(!interval.contains(self.true_time()));
                seen.widest = seen.widest.max(interval.width());
            }
            Err(_) => seen.refused += 1,
        }
    }

    fn deliver(&mut self, event: Event) {
        match event {
            Event::Request { master, datagram, arrived } => {
                let answer = self.answer(master, &datagram, arrived).expect("a sound request");
                let copies = if self.rng.random_bool(self.remotes[master].loss) { 2 } else { 1 };
                for _ in 0..copies {
                    if let Some(due) = self.travel(master, 1) {
                        self.schedule(due, Event::Answer { master, datagram: answer.clone() });
                    }
                }
            }
            Event::Answer { master, datagram } => self.receive(Some(master), &datagram),
        }
    }

    pub fn receive(&mut self, from: Option<usize>, datagram: &[u8]) {
        self.client.receive(from, datagram, self.counter(), self.counter());
    }

    /// The master's answer. True time is at one end of what it knows: the hardest honest case.
    pub fn answer(
        &mut self,
        master: usize,
        request: &[u8],
        received: Monotonic,
    ) -> Option<Vec<u8>> {
        let width = self.remotes[master].bound * 2;
        let earliest = self.true_time() - width * i64::from(self.rng.random::<bool>());
        let interval = Interval { earliest, latest: earliest + width };
        let master = &mut self.remotes[master].master;
        attend(master, interval, self.now);
        master.receive(request, self.rng.random_range(0..4), received, self.now)
    }

    /// When a datagram sent now arrives, unless it is lost.
    fn travel(&mut self, master: usize, way: usize) -> Option<Monotonic> {
        let Remote { dead, delay, jitter, loss, .. } = self.remotes[master];
        let due = self.now + delay[way] + self.up_to(jitter) + Span::NANOSECOND;
        (!dead && !self.rng.random_bool(loss)).then_some(due)
    }

    fn schedule(&mut self, due: Monotonic, event: Event) {
        self.events.insert((due, self.rng.random()), event);
    }
}
