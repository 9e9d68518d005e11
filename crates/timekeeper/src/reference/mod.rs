//! A running reference: `meridian_clock::reference` with a socket, a state file and a counter.
//!
//! One thread carries the datagrams. The disk and name lookups have a thread each, as both can block.

mod file;

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use anyhow::Context;
use meridian_clock::ntp::Key;
use meridian_clock::reference::{self as logic, COUNT, Destination, State, Status, TICK};
use meridian_clock::{Fault, Oscillator};
use meridian_cluster::Address;
use meridian_time::{Monotonic, Span, Timestamp};

use crate::clock::{break_oscillator, is_clock_fault};
use crate::os::counter::{raw_counter, system_time};
use crate::os::socket::StampedSocket;
use crate::os::worker::{Bell, Worker};
use crate::{ClockOptions, FaultTarget, generation, os};
use file::StateFile;
pub use file::{allow_creation, checksum};

/// A flood of datagrams must not keep questions from leaving.
const DATAGRAMS_PER_TURN: usize = 64;
/// How often it looks up names, looks for leave to create, and tries a failed write again.
const CHORES: Span = Span::from_secs(1);

#[derive(Clone, Debug)]
pub struct ReferenceOptions {
    pub listen: SocketAddr,
    pub key: Option<Key>,
    pub state_file: PathBuf,
    /// Of all the references, in the same order for each.
    pub addresses: [Address; COUNT],
    /// Which of them this one is.
    pub place: usize,
    /// Those of its region.
    pub masters: Option<ClockOptions>,
}

/// A cheap handle. The reference stops when the last clone is dropped.
#[derive(Clone)]
pub struct Reference {
    address: SocketAddr,
    shared: Arc<Mutex<Running>>,
    _workers: Arc<[Worker; 2]>,
}

struct Running {
    oscillator: Oscillator,
    logic: logic::Reference,
    /// The references', then the masters'. A name that does not resolve is silent.
    addresses: Vec<Option<SocketAddr>>,
    /// The newest state that is yet to be written.
    unsaved: Option<State>,
}

impl Reference {
    pub fn start(options: ReferenceOptions) -> anyhow::Result<Self> {
        // Binding first keeps a second copy of this process away from the file.
        let listen = options.listen;
        let socket =
            StampedSocket::bind(listen).with_context(|| format!("cannot bind {listen}"))?;
        Self::start_on(socket, options)
    }

    pub(crate) fn start_on(
        socket: StampedSocket,
        options: ReferenceOptions,
    ) -> anyhow::Result<Self> {
        let ReferenceOptions { key, state_file, addresses, place, masters, .. } = options;
        let address = socket.local_address()?;
        // The original of a restored or cloned machine may have used the leave to begin time.
        let note = file::note_beside(&state_file);
        generation::before_exit(move || _ = std::fs::remove_file(note));
        let file = StateFile::new(state_file)?;
        let (saved, mut oscillator) = file.load()?;
        oscillator.heal(raw_counter());
        let sources = masters.iter().flat_map(|it| &it.sources).map(|it| it.address.clone());
        let names: Vec<_> = addresses.into_iter().chain(sources).collect();
        let masters = masters.map(|masters| masters.client()).transpose()?;
        let (seed, generation) = (os::random(), generation::at_start());
        let options = logic::Options { place, key: key.clone(), masters, seed, generation };
        let logic = logic::Reference::new(options, saved, oscillator.read(raw_counter()));
        let addresses = vec![None; names.len()];
        let shared = Arc::new(Mutex::new(Running { oscillator, logic, addresses, unsaved: None }));

        let theirs = [(); 3].map(|()| shared.clone());
        let [for_names, for_disk, for_socket] = theirs;
        let resolver =
            Worker::spawn("reference-dns", move |bell| resolve(&for_names, &names, bell))?;
        let disk = Worker::spawn("reference-disk", move |bell| keep(&for_disk, &file, bell))?;
        let server = Worker::spawn("reference", move |bell| {
            serve(&for_socket, socket, key.as_ref(), &disk, bell)
        })?;
        Ok(Self { address, shared, _workers: Arc::new([server, resolver]) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn status(&self) -> Status {
        let running = lock(&self.shared);
        let now = running.counter();
        running.logic.status(now, now)
    }

    /// The line that it keeps, if it is the active one.
    pub fn line(&self) -> Option<Line> {
        let active = self.status().active;
        let origin = lock(&self.shared).logic.state().origin();
        origin.filter(|_| active).map(|origin| Line { origin })
    }
}

/// True time, for checking clocks against. It holds while the reference that began time stays
/// active, on this host, and is given no fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    origin: Timestamp,
}

impl Line {
    pub fn time_at(&self, raw: Monotonic) -> Timestamp {
        self.origin + (raw - Monotonic::ZERO)
    }
}

impl FaultTarget for Reference {
    fn accepts(&self, fault: Fault) -> bool {
        is_clock_fault(fault)
    }

    /// Every thread needs the lock, so none sees a frozen counter stand still.
    fn inject(&self, fault: Fault) {
        break_oscillator(&mut lock(&self.shared).oscillator, fault, |_| {});
    }
}

impl Running {
    fn counter(&self) -> Monotonic {
        self.oscillator.read(raw_counter())
    }
}

fn lock(shared: &Mutex<Running>) -> MutexGuard<'_, Running> {
    shared.lock().expect("a reference's thread panicked")
}

fn serve(
    shared: &Mutex<Running>,
    mut socket: StampedSocket,
    key: Option<&Key>,
    disk: &Worker,
    bell: &Bell,
) {
    let (mut next_tick, mut logged) = (Instant::now(), None);
    while !bell.stopping() {
        let mut guard = lock(shared);
        let running = &mut *guard;
        for arrival in (0..DATAGRAMS_PER_TURN).map_while(|_| socket.receive()).collect::<Vec<_>>() {
            let master = running.addresses[COUNT..].iter().position(|it| *it == Some(arrival.from));
            let (received, now) = (running.oscillator.read(arrival.at), running.counter());
            let answer = generation::answer_inquiry(arrival.bytes(), key)
                .or_else(|| running.logic.receive(master, arrival.bytes(), received, now));
            if let Some(answer) = answer {
                generation::check();
                socket.reply(&answer, &arrival);
            }
        }
        let mut news = None;
        if Instant::now() >= next_tick {
            // Late wake-ups must not stretch a cold start, and missed ticks are not made up.
            let tick = TICK.to_duration();
            next_tick = (next_tick + tick).max(Instant::now() + tick / 2);
            let now = running.counter();
            running.logic.tick(now, system_time());
            news = Some(running.logic.status(now, now));
            while let Some((to, question)) = running.logic.poll_transmit(running.counter()) {
                let place = match to {
                    Destination::Reference(place) => place,
                    Destination::Master(place) => COUNT + place,
                };
                generation::check();
                running.addresses[place].inspect(|&address| socket.send(&question, address));
            }
        }
        if let Some(state) = running.logic.unsaved() {
            running.unsaved = Some(state);
            disk.wake();
        }
        drop(guard);
        news.inspect(|&status| log_change(&mut logged, status));
        bell.wait(Some(socket.as_fd()), next_tick.saturating_duration_since(Instant::now()).into());
    }
}

/// What a reference is doing, for people.
pub fn role(status: &Status) -> &'static str {
    match status {
        Status { active: true, .. } => "active",
        Status { has_joined: false, .. } => "waits to hear both other references, or for --create",
        Status { cold: true, ceiling: Timestamp::ZERO, .. } => {
            "knows of no time; waits for --create"
        }
        Status { cold: true, .. } => "waits until no clock follows the old time line",
        Status { time: None, .. } => "does not know the time",
        Status { time: Some(_), .. } => "standby",
    }
}

/// At most once a second, since a counter that keeps failing is outvoted at every tick.
fn log_change(logged: &mut Option<(Instant, Status)>, now: Status) {
    if logged.is_some_and(|(at, _)| at.elapsed() < CHORES.to_duration()) {
        return;
    }
    let before = logged.replace((Instant::now(), now)).map(|(_, status)| status);
    if now.outvoted > before.map_or(0, |it| it.outvoted) {
        tracing::warn!(times = now.outvoted, "this host's clock was outvoted");
    }
    if before.as_ref().map(role) != Some(role(&now)) {
        tracing::info!(era = now.era, "this reference: {}", role(&now));
    }
}

fn keep(shared: &Mutex<Running>, file: &StateFile, bell: &Bell) {
    let mut creating = false;
    while !bell.stopping() {
        let allowed = file.creation_is_allowed();
        let mut running = lock(shared);
        if allowed && !creating {
            running.logic.create();
        }
        let now = running.counter();
        let done = allowed && !running.logic.status(now, now).may_create;
        let (unsaved, oscillator) = (running.unsaved.take(), running.oscillator);
        drop(running);
        creating = allowed;
        let write = || {
            if let Some(state) = &unsaved {
                file.save(state, oscillator, raw_counter())?;
                lock(shared).logic.saved(state);
            }
            if done { file.end_creation() } else { Ok(()) }
        };
        if let Err(error) = write() {
            tracing::error!(%error, "cannot write {}", file.path().display());
            std::thread::sleep(CHORES.to_duration());
            let mut running = lock(shared);
            running.unsaved = running.unsaved.take().or(unsaved);
            continue;
        }
        bell.wait(None, CHORES);
    }
}

fn resolve(shared: &Mutex<Running>, names: &[Address], bell: &Bell) {
    while !bell.stopping() {
        for (place, name) in names.iter().enumerate() {
            if let Ok(address) = name.resolve() {
                lock(shared).addresses[place] = Some(address);
            }
        }
        bell.wait(None, CHORES);
    }
}
