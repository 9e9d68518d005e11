//! A machine's running clock: a background thread keeps it synchronised, and any thread may read it.
//!
//! Readers do not depend on that thread. If it is starved or stuck, their intervals widen at the
//! drift rate and are finally refused, but they stay true.

mod latch;
mod skip;
mod sync;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::{Duration, Instant};

use meridian_clock::client::{Client, ClientOptions, Diagnostics, SourceOptions};
use meridian_clock::ntp::Key;
use meridian_clock::{Fault, Oscillator, Quorums};
use meridian_cluster::Address;
use meridian_time::{ClockRefusal, Interval, Monotonic, Regions, Reminder, Span, Timestamp};

use crate::FaultTarget;
use crate::detour::{Detours, Silences};
use crate::os::counter::raw_counter;
use crate::os::socket::StampedSocket;
use crate::os::worker::Worker;
use crate::os::{self, freeze, precise};
use latch::{Latch, View};
pub use skip::Skip;

/// A master, or a master's source.
#[derive(Clone, Debug, PartialEq)]
pub struct TimeSource {
    pub name: String,
    pub address: Address,
    pub key: Option<Key>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ClockOptions {
    pub sources: Vec<TimeSource>,
    /// How many of them may lie.
    pub liars: usize,
    pub poll: Span,
    /// See [`ClientOptions::has_far_regions`].
    pub has_far_regions: bool,
    /// See [`ClientOptions::machine`].
    pub machine: Option<u32>,
}

/// One look at the clock.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// The simulated oscillator's counter, which jumps and stalls with the clock's faults.
    pub counter: Monotonic,
    /// It holds true time plus `offset`.
    pub interval: Result<Interval, ClockRefusal>,
    /// What the ledger orders by. It holds `interval`.
    pub cover: Option<Interval>,
    pub regions: Regions,
    /// What the masters have booked of their sources' steps, and have yet to absorb.
    pub offset: Span,
    /// See [`Client::checked_at`].
    pub checked_at: Monotonic,
}

/// Has the masters remember some counts. It is called on the clock's thread, with no lock held.
pub trait Reminding: Send + Sync {
    /// Those that are due at this reading of the counter, and the names of the masters that they are for.
    fn reminders(&self, now: Monotonic) -> Option<(Vec<Reminder>, Vec<String>)>;
    fn hear(&self, master: &str, answer: Reminder);
}

/// A cheap handle. The clock stops when the last clone is dropped.
#[derive(Clone)]
pub struct Clock {
    shared: Arc<Shared>,
    syncer: Arc<Worker>,
    _resolver: Arc<Worker>,
}

struct Shared {
    latch: Latch,
    state: Mutex<State>,
    reminding: OnceLock<Weak<dyn Reminding>>,
    skip: OnceLock<&'static Skip>,
}

struct State {
    oscillator: Oscillator,
    client: Client,
    sources: Vec<TimeSource>,
    /// By source. A name that does not resolve is a silent source.
    addresses: Vec<Option<SocketAddr>>,
    /// For new sources, until the sync thread takes it. The old one may not reach them.
    next_socket: Option<StampedSocket>,
    /// They go ahead of those that the [`Reminding`] gives.
    first_reminders: Vec<Reminder>,
    detours: Option<Arc<Detours>>,
    silences: Silences,
    /// While so many sources answer over UDP, no other is sought by a detour.
    strong_quorum: usize,
}

impl TimeSource {
    pub fn at(name: &str, address: SocketAddr, key: Option<Key>) -> Self {
        let address = Address::new(&address.ip().to_string(), address.port());
        Self { name: name.to_owned(), address, key }
    }
}

impl ClockOptions {
    pub fn new(sources: Vec<TimeSource>, liars: usize, poll: Span) -> Self {
        Self { sources, liars, poll, has_far_regions: false, machine: None }
    }

    pub(crate) fn client(&self) -> io::Result<ClientOptions> {
        let sources = self.sources.iter().cloned();
        let sources = sources.map(|TimeSource { name, key, .. }| SourceOptions { name, key });
        let options = ClientOptions::new(sources.collect(), self.liars, self.poll, os::random());
        options.validate().map_err(io::Error::other)?;
        Ok(ClientOptions {
            has_far_regions: self.has_far_regions,
            machine: self.machine,
            ..options
        })
    }

    fn strong_quorum(&self) -> usize {
        Quorums::new(self.sources.len(), self.liars).strong
    }

    pub(crate) fn resolve(&self) -> Vec<Option<SocketAddr>> {
        self.sources.iter().map(|source| source.address.resolve().ok()).collect()
    }
}

/// A socket that can reach all of `sources`, and is itself reachable no more widely than it must be.
pub(crate) fn socket_for(sources: &[Option<SocketAddr>]) -> io::Result<StampedSocket> {
    StampedSocket::bind(SocketAddr::new(local_ip_for(sources), 0))
}

fn local_ip_for(sources: &[Option<SocketAddr>]) -> IpAddr {
    if sources.iter().flatten().any(SocketAddr::is_ipv6) {
        Ipv6Addr::UNSPECIFIED.into()
    } else if sources.iter().all(|source| source.is_some_and(|it| it.ip().is_loopback())) {
        Ipv4Addr::LOCALHOST.into()
    } else {
        Ipv4Addr::UNSPECIFIED.into()
    }
}

impl Clock {
    /// Returns without waiting for the masters: readings are refused until they have answered.
    pub fn start(options: ClockOptions) -> io::Result<Self> {
        let addresses = options.resolve();
        let socket = socket_for(&addresses)?;
        let client = Client::new(options.client()?, raw_counter());
        let state = State {
            oscillator: Oscillator::default(),
            client,
            first_reminders: Vec::new(),
            detours: None,
            silences: Silences::new(options.sources.len()),
            strong_quorum: options.strong_quorum(),
            sources: options.sources,
            addresses,
            next_socket: None,
        };
        let shared = Arc::new(Shared {
            latch: Latch::default(),
            state: Mutex::new(state),
            reminding: OnceLock::new(),
            skip: OnceLock::new(),
        });

        let theirs = shared.clone();
        let syncer = Worker::spawn("clock-sync", move |bell| sync::run(&theirs, socket, bell))?;
        let theirs = shared.clone();
        let resolver = Worker::spawn("clock-dns", move |bell| sync::resolve(&theirs, bell))?;
        Ok(Self { shared, syncer: Arc::new(syncer), _resolver: Arc::new(resolver) })
    }

    /// Follows other masters from now on. It blocks while their names are looked up.
    pub fn change_sources(&self, options: ClockOptions) -> io::Result<()> {
        let (client, addresses) = (options.client()?, options.resolve());
        let socket = socket_for(&addresses)?;
        let mut state = self.shared.lock();
        let now = state.counter();
        state.client.change_sources(client, now);
        (state.silences, state.strong_quorum) =
            (Silences::new(addresses.len()), options.strong_quorum());
        (state.sources, state.addresses) = (options.sources, addresses);
        state.next_socket = Some(socket);
        self.shared.publish(&state);
        drop(state);
        self.syncer.wake();
        Ok(())
    }

    /// They replace the last ones, and their answers are of no interest.
    pub(crate) fn remind_first_of(&self, reminders: Vec<Reminder>) {
        self.shared.lock().first_reminders = reminders;
    }

    pub(crate) fn use_detours(&self, detours: Arc<Detours>) {
        detours.for_clock.wake_by(self.syncer.bell());
        self.shared.lock().detours = Some(detours);
    }

    /// Takes no lock and makes no system call. Never keep the result across a wait.
    #[inline]
    pub fn read(&self) -> Reading {
        let View { raw, oscillator, agreed, checked_at } = self.shared.latch.view();
        let counter = oscillator.read(raw);
        let reading = agreed.ok_or(ClockRefusal::Unsynchronised).and_then(|it| it.read(counter));
        let (cover, offset) =
            (reading.ok().map(|it| it.cover), reading.map_or(Span::ZERO, |it| it.offset));
        let regions = reading.map(|it| it.regions).unwrap_or_default();
        let interval = reading.map(|it| it.interval);
        let reading = Reading { counter, interval, cover, regions, offset, checked_at };
        self.shared.skip.get().map_or(reading, |skip| skip.apply(reading))
    }

    /// For a ledger for tests. It must come before the first reading is used.
    pub fn follow_skip(&self, skip: &'static Skip) {
        let _ = self.shared.skip.set(skip);
    }

    /// See [`Client::hurry`].
    pub fn hurry(&self) {
        let mut state = self.shared.lock();
        let now = state.counter();
        state.client.hurry(now);
        drop(state);
        self.syncer.wake();
    }

    /// Drops all that the clock knows. Readings are refused from now until the masters answer.
    pub fn resync(&self) {
        let mut state = self.shared.lock();
        let now = state.counter();
        state.client.resync(now);
        self.shared.publish(&state);
        drop(state);
        self.syncer.wake();
    }

    /// From now on the clock asks it for reminders at least ten times a second. A clock takes only one.
    pub fn carry_reminders_of(&self, reminding: Weak<dyn Reminding>) {
        let _ = self.shared.reminding.set(reminding);
        self.syncer.wake();
    }

    /// Blocks until a reading succeeds. After `timeout` it gives the last refusal.
    pub fn wait_until_serving(&self, timeout: Duration) -> Result<Interval, ClockRefusal> {
        let began = Instant::now();
        loop {
            match self.read().interval {
                Err(_) if began.elapsed() < timeout => std::thread::sleep(Duration::from_millis(2)),
                settled => return settled,
            }
        }
    }

    /// Blocks until `time` has surely passed by this clock, and gives the reading that says so.
    pub fn wait_until_past(&self, time: Timestamp) -> Result<Interval, ClockRefusal> {
        loop {
            let now = self.read().interval?;
            if now.earliest > time {
                return Ok(now);
            }
            precise::sleep(time - now.earliest + Span::NANOSECOND);
        }
    }

    /// See [`Client::source_time`]. It takes a lock.
    pub fn source_time(&self) -> Result<Interval, ClockRefusal> {
        let state = self.shared.lock();
        state.client.source_time(state.counter())
    }

    pub fn diagnostics(&self) -> Diagnostics {
        let state = self.shared.lock();
        state.client.diagnostics(state.counter())
    }
}

impl FaultTarget for Clock {
    fn accepts(&self, fault: Fault) -> bool {
        is_clock_fault(fault)
    }

    /// Only the oscillator changes. The clock is not told, and must find out as it would in life.
    /// Holding the lock throughout a freeze keeps the sync thread from seeing it stand still.
    fn inject(&self, fault: Fault) {
        let mut state = self.shared.lock();
        let (agreed, checked_at) = (state.client.agreed(), state.client.checked_at());
        break_oscillator(&mut state.oscillator, fault, |it| {
            self.shared.latch.publish(it, agreed, checked_at)
        });
    }
}

pub(crate) fn is_clock_fault(fault: Fault) -> bool {
    use Fault::*;
    matches!(fault, Drift { .. } | Jump(_) | Stall(_) | Freeze(_) | Heal)
}

/// Gives `publish` each new state of the oscillator.
pub(crate) fn break_oscillator(it: &mut Oscillator, fault: Fault, publish: impl Fn(Oscillator)) {
    match fault {
        Fault::Drift { ppb } => it.set_drift(raw_counter(), ppb),
        Fault::Jump(by) => it.jump(by),
        Fault::Stall(length) => it.stall(raw_counter(), length),
        Fault::Heal => it.heal(raw_counter()),
        // Like a paused virtual machine: no thread runs, and none can tell afterwards. The counter
        // stops before the process and starts after it.
        Fault::Freeze(length) => {
            it.stall(raw_counter(), Span::MAX);
            publish(*it);
            if let Err(error) = freeze::stop_process(length) {
                tracing::error!(%error, "the process could not be frozen");
            }
            it.stall(raw_counter(), Span::ZERO);
        }
        Fault::LoseReference(_)
        | Fault::Lie(_)
        | Fault::Step(_)
        | Fault::Widen(_)
        | Fault::Queue(_)
        | Fault::Slow(_)
        | Fault::NewGeneration => {}
    }
    publish(*it);
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a clock thread panicked")
    }

    /// Having `state` proves that the lock is held, so writers take turns.
    fn publish(&self, state: &State) {
        self.latch.publish(state.oscillator, state.client.agreed(), state.client.checked_at());
    }
}

impl State {
    fn move_source(&mut self, place: usize, address: SocketAddr) -> io::Result<()> {
        let mut addresses = self.addresses.clone();
        addresses[place] = Some(address);
        if local_ip_for(&addresses) != local_ip_for(&self.addresses) {
            self.next_socket = Some(socket_for(&addresses)?);
        }
        self.addresses = addresses;
        Ok(())
    }

    /// Read under the lock, so the client sees it go back only if the oscillator did.
    fn counter(&self) -> Monotonic {
        self.oscillator.read(raw_counter())
    }
}
