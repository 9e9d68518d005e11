//! One thread's share of the benchmark's clients.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;

use anyhow::Result;
use meridian_clock::Oscillator;
use meridian_clock::client::Client;
use meridian_time::{Monotonic, Span};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Load;
use super::histogram::Histogram;
use crate::clock::socket_for;
use crate::os::socket::StampedSocket;
use crate::{ClockOptions, os, raw_counter, system_time};

/// The thread reads one of its clocks, chosen at random, this often. Readings that fall due while
/// it is busy are taken before it syncs again, so that being late cannot flatter the widths.
const READING_PERIOD: Span = Span::from_micros(20);
/// Sending and receiving take turns of this many clients.
const TURN: usize = 256;

/// On the raw counter.
#[derive(Clone, Copy)]
pub struct Schedule {
    pub start: Monotonic,
    pub warm: Monotonic,
    pub end: Monotonic,
}

#[derive(Default)]
pub struct Tally {
    pub widths: Histogram,
    pub readings: u64,
    pub missed: u64,
    pub refused: u64,
    pub requests: u64,
    pub answers: u64,
    pub resyncs: u64,
    /// Clients that have been able to tell the time.
    pub served: usize,
    pub slowest_start: Span,
}

impl Tally {
    pub fn add(&mut self, other: Self) {
        self.widths.add(&other.widths);
        self.readings += other.readings;
        self.missed += other.missed;
        self.refused += other.refused;
        self.requests += other.requests;
        self.answers += other.answers;
        self.resyncs += other.resyncs;
        self.served += other.served;
        self.slowest_start = self.slowest_start.max(other.slowest_start);
    }
}

struct Member {
    client: Client,
    socket: StampedSocket,
    oscillator: Oscillator,
    /// Its live entry in the timer heap. Any other is stale.
    due: Monotonic,
    has_served: bool,
}

impl Member {
    fn counter(&self) -> Monotonic {
        self.oscillator.read(raw_counter())
    }
}

pub struct Crowd {
    members: Vec<Member>,
    masters: Vec<Option<SocketAddr>>,
    timers: BinaryHeap<Reverse<(Monotonic, usize)>>,
    epoll: Epoll,
    rng: SmallRng,
    tally: Tally,
}

impl Crowd {
    pub fn new(size: usize, load: &Load, clock: &ClockOptions, drift_ppm: i64) -> Result<Self> {
        let masters = clock.resolve();
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let mut rng = SmallRng::seed_from_u64(os::random());
        let mut members = Vec::with_capacity(size);
        for place in 0..size {
            let mut options = clock.client()?;
            options.jitter_percent = load.jitter_percent.unwrap_or(options.jitter_percent);
            options.window_polls = load.window_polls.unwrap_or(options.window_polls);
            let socket = socket_for(&masters)?;
            epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, place as u64))?;
            let (mut oscillator, now) = (Oscillator::default(), raw_counter());
            oscillator.set_drift(now, rng.random_range(-drift_ppm * 1_000..=drift_ppm * 1_000));
            let client = Client::new(options, now);
            members.push(Member { client, socket, oscillator, due: now, has_served: false });
        }
        let timers = members.iter().zip(0..).map(|(it, place)| Reverse((it.due, place))).collect();
        Ok(Self { members, masters, timers, epoll, rng, tally: Tally::default() })
    }

    pub fn run(mut self, schedule: Schedule) -> Tally {
        let mut events = [EpollEvent::empty(); TURN];
        let mut next_reading = schedule.start;
        loop {
            let now = raw_counter();
            while next_reading <= now.min(schedule.end) {
                self.take_reading(next_reading >= schedule.warm);
                next_reading += READING_PERIOD;
            }
            if now >= schedule.end {
                break;
            }
            let more_due = self.send_due(now, now >= schedule.warm);
            let timeout_ms = u8::from(!more_due);
            let ready = self.epoll.wait(&mut events, timeout_ms).unwrap_or(0);
            for event in &events[..ready] {
                self.receive(event.data() as usize, schedule);
            }
        }
        let resyncs = |it: &Member| it.client.diagnostics(it.counter()).resyncs;
        self.tally.resyncs = self.members.iter().map(resyncs).sum();
        self.tally
    }

    fn take_reading(&mut self, warm: bool) {
        let member = &self.members[self.rng.random_range(0..self.members.len())];
        let (before, counter, after) = (system_time(), member.counter(), system_time());
        let Ok(reading) = member.client.read(counter) else {
            self.tally.refused += u64::from(warm);
            return;
        };
        let interval = reading.interval;
        let missed =
            after < interval.earliest - reading.offset || interval.latest - reading.offset < before;
        self.tally.missed += u64::from(missed);
        self.tally.readings += 1;
        if warm {
            self.tally.widths.record(interval.width());
        }
    }

    /// Returns whether it stopped with more clients due.
    fn send_due(&mut self, now: Monotonic, warm: bool) -> bool {
        for _ in 0..TURN {
            let Some(&Reverse((due, place))) = self.timers.peek().filter(|it| it.0.0 <= now) else {
                return false;
            };
            self.timers.pop();
            let member = &mut self.members[place];
            if member.due != due {
                continue;
            }
            while let Some((master, request)) = member.client.poll_transmit(member.counter()) {
                if let Some(address) = self.masters[master] {
                    member.socket.send(&request, address);
                    self.tally.requests += u64::from(warm);
                }
            }
            member.due = Monotonic::MAX;
            self.arm(place);
        }
        true
    }

    fn receive(&mut self, place: usize, schedule: Schedule) {
        let member = &mut self.members[place];
        while let Some(arrival) = member.socket.receive() {
            let master = self.masters.iter().position(|it| *it == Some(arrival.from));
            let received = member.oscillator.read(arrival.at);
            member.client.receive(master, arrival.bytes(), received, member.counter());
            self.tally.answers += u64::from(arrival.at >= schedule.warm);
        }
        if !member.has_served && member.client.read(member.counter()).is_ok() {
            member.has_served = true;
            self.tally.served += 1;
            self.tally.slowest_start = raw_counter() - schedule.start;
        }
        self.arm(place);
    }

    /// Sets the member's timer, unless it is already set to go off about as soon.
    fn arm(&mut self, place: usize) {
        let member = &mut self.members[place];
        let raw = raw_counter();
        let due = raw + (member.client.next_deadline() - member.oscillator.read(raw));
        if due + Span::from_millis(1) < member.due {
            member.due = due;
            self.timers.push(Reverse((due, place)));
        }
    }
}
