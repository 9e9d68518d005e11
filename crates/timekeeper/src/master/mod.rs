//! A running time master: `meridian_clock::master` with a socket, a counter, a disk and a source.
//!
//! One thread carries the datagrams. The disk, the source and name lookups have a thread each, as all can block.

mod ceiling;
mod memory;
mod source;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use meridian_clock::master::{self as logic, Master, Saved, Status};
use meridian_clock::ntp::Dropped;
use meridian_clock::{Estimate, Fault, Oscillator};
use meridian_cluster::operator_key_id;
use meridian_time::{Monotonic, Span, Timestamp};

use crate::clock::break_oscillator;
use crate::detour::{Detours, Kind, Relayed, Silences};
use crate::os::counter::{raw_counter, system_time};
use crate::os::socket::{Arrival, StampedSocket};
use crate::os::worker::{Bell, Worker};
use crate::{FaultTarget, ServerKeys, TimeSource, generation, os};
use ceiling::CeilingFile;
use memory::Memory;
pub use source::Upstream;

/// Dropped datagrams are logged as totals, at most this often, so a flood cannot fill the disk.
const LOG_PERIOD: Span = Span::from_secs(10);
/// How often it looks up names, logs its state, and tries a failed write again.
const CHORES: Span = Span::from_secs(1);

/// What may change while it runs.
#[derive(Clone, Debug, PartialEq)]
pub struct MasterOptions {
    /// Those of all regions, each with its region and our key towards it.
    pub masters: Vec<(u16, TimeSource)>,
    /// Which of them this one is.
    pub me: usize,
    pub liars: usize,
    pub upstream: Upstream,
    /// It tells no time below this.
    pub floor: Timestamp,
    /// The operator's word that no disk is ever put back from a copy.
    pub trusts_disks: bool,
    /// The ids of the revoked nodes' keys towards it.
    pub revoked_askers: Vec<u32>,
}

#[derive(Clone, Debug)]
pub struct MasterFiles {
    /// On disk: what keeps its time from going back.
    pub ceiling: PathBuf,
    /// In shared memory: what the nodes have told it.
    pub counts: PathBuf,
    /// On disk: the part of that which outlasts a reboot.
    pub epoch: PathBuf,
}

/// A cheap handle. The master stops when the last clone is dropped.
#[derive(Clone)]
pub struct MasterServer {
    address: SocketAddr,
    shared: Shared,
    boot: u128,
    source: Arc<Mutex<Option<Worker>>>,
    server: Arc<Worker>,
    _chores: Arc<Worker>,
}

#[derive(Clone)]
struct Shared(Arc<Mutex<Running>>);

struct Running {
    oscillator: Oscillator,
    logic: Master,
    options: MasterOptions,
    /// By master. A name that does not resolve is silent.
    addresses: Vec<Option<SocketAddr>>,
    detours: Option<Arc<Detours>>,
    silences: Silences,
    /// The newest state that is yet to be written.
    unsaved: Option<Saved>,
}

impl MasterOptions {
    fn for_logic(&self, boot: u128) -> io::Result<logic::MasterOptions> {
        let peer = |(region, it): &(u16, TimeSource)| logic::Peer {
            name: it.name.clone(),
            region: *region,
            key: it.key.clone(),
        };
        let options = logic::MasterOptions {
            masters: self.masters.iter().map(peer).collect(),
            me: self.me,
            liars: self.liars,
            has_source: self.upstream != Upstream::Nothing,
            key: None,
            boot,
            host: ceiling::host()?,
            trusts_disks: self.trusts_disks,
            floor: self.floor,
            first_offset: Span::ZERO,
            seed: os::random(),
        };
        options.validate().map(|()| options).map_err(io::Error::other)
    }
}

impl MasterServer {
    pub fn start(
        listen: SocketAddr,
        keys: ServerKeys,
        files: &MasterFiles,
        options: MasterOptions,
    ) -> io::Result<Self> {
        // Binding first keeps a second copy of this process away from the files.
        Self::start_on(StampedSocket::bind(listen)?, keys, files, options)
    }

    pub(crate) fn start_on(
        socket: StampedSocket,
        keys: ServerKeys,
        files: &MasterFiles,
        options: MasterOptions,
    ) -> io::Result<Self> {
        let (address, boot) = (socket.local_address()?, ceiling::boot()?);
        let (file, saved) = CeilingFile::load(&files.ceiling);
        let mut logic = Master::new(options.for_logic(boot)?, saved, raw_counter());
        logic.revoke_askers(&options.revoked_askers);
        logic.operator_key_id = Some(operator_key_id(&options.masters[options.me].1.name));
        let memory = Memory::recall(&mut logic, files);
        let (upstream, addresses) = (options.upstream.clone(), vec![None; options.masters.len()]);
        let running = Running {
            oscillator: Oscillator::default(),
            logic,
            options,
            detours: None,
            silences: Silences::new(addresses.len()),
            addresses,
            unsaved: None,
        };
        let shared = Shared(Arc::new(Mutex::new(running)));
        let source = upstream.follow(shared.clone())?;

        let [for_chores, for_disk, for_socket] = [(); 3].map(|()| shared.clone());
        let chores = Worker::spawn("master-dns", move |bell| do_chores(&for_chores, bell))?;
        let disk = Worker::spawn("master-disk", move |bell| file.keep(&for_disk, bell))?;
        let mut server =
            Server { shared: for_socket, socket, keys, memory, disk, logged: Default::default() };
        let server = Worker::spawn("master", move |bell| server.run(bell))?;
        let (source, server) = (Arc::new(Mutex::new(source)), Arc::new(server));
        Ok(Self { address, shared, boot, source, server, _chores: Arc::new(chores) })
    }

    pub(crate) fn use_detours(&self, detours: Arc<Detours>) {
        detours.for_master.wake_by(self.server.bell());
        self.shared.lock().detours = Some(detours);
    }

    /// Goes on with other peers, another source or another floor. Returns whether any differs.
    pub fn change(&self, options: MasterOptions) -> io::Result<bool> {
        let mut source = self.source.lock().expect("a change has panicked");
        let before = {
            let mut running = self.shared.lock();
            if running.options.revoked_askers != options.revoked_askers {
                running.logic.revoke_askers(&options.revoked_askers);
                running.options.revoked_askers.clone_from(&options.revoked_askers);
                let nodes = options.revoked_askers.len();
                tracing::info!(nodes, "the master no longer believes the revoked nodes");
            }
            running.options.clone()
        };
        if options == before {
            return Ok(false);
        }
        let next = options.for_logic(self.boot)?;
        if options.upstream != before.upstream {
            *source = options.upstream.clone().follow(self.shared.clone())?;
        }
        let addresses = options.masters.iter().map(|it| it.1.address.resolve().ok()).collect();
        let mut running = self.shared.lock();
        let now = running.counter();
        running.logic.change(next, now);
        running.silences = Silences::new(options.masters.len());
        (running.options, running.addresses) = (options, addresses);
        Ok(true)
    }

    /// See [`Master::release`].
    pub fn release(&self) {
        self.shared.lock().logic.release();
    }

    /// See [`Master::settle`].
    pub fn settle(&self) {
        self.shared.lock().logic.settle();
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn status(&self) -> Status {
        self.shared.status()
    }

    pub fn dropped(&self) -> Dropped {
        self.shared.lock().logic.dropped()
    }
}

impl FaultTarget for MasterServer {
    fn accepts(&self, _: Fault) -> bool {
        true
    }

    /// Every thread needs the lock, so none sees a frozen counter stand still.
    fn inject(&self, fault: Fault) {
        let mut running = self.shared.lock();
        let now = running.counter();
        running.logic.inject(fault, now);
        break_oscillator(&mut running.oscillator, fault, |_| {});
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Running> {
        self.0.lock().expect("a master's thread panicked")
    }

    fn status(&self) -> Status {
        let running = self.lock();
        running.logic.status(running.counter())
    }

    /// `estimate` is anchored on the raw counter.
    fn hear_source(&self, estimate: Estimate) {
        let mut running = self.lock();
        let raw = raw_counter();
        let at = running.oscillator.read(raw);
        running.logic.hear_source(Estimate { at, interval: estimate.project(raw), ..estimate }, at);
    }
}

impl Running {
    fn counter(&self) -> Monotonic {
        self.oscillator.read(raw_counter())
    }
}

enum Incoming {
    Direct(Box<Arrival>),
    Relayed(Relayed, Arc<Detours>),
}

impl Incoming {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Direct(it) => it.bytes(),
            Self::Relayed(it, _) => &it.bytes,
        }
    }

    fn at(&self) -> Monotonic {
        match self {
            Self::Direct(it) => it.at,
            Self::Relayed(it, _) => it.at,
        }
    }

    fn sender(&self) -> Option<SocketAddr> {
        match self {
            Self::Direct(it) => Some(it.from),
            Self::Relayed(..) => None,
        }
    }
}

/// The thread that asks the peers, and answers everybody.
struct Server {
    shared: Shared,
    socket: StampedSocket,
    keys: ServerKeys,
    memory: Memory,
    disk: Worker,
    /// The datagrams that were dropped by the last such line, and when the next may follow.
    logged: (u64, Monotonic),
}

impl Server {
    fn run(&mut self, bell: &Bell) {
        // On the raw counter, so that a broken oscillator stops no tick.
        let mut next_tick = raw_counter();
        let mut held: Option<Incoming> = None;
        while !bell.stopping() {
            if raw_counter() >= next_tick {
                next_tick = raw_counter() + self.tick();
            }
            match held.take().or_else(|| self.receive()) {
                None => _ = bell.wait(Some(self.socket.as_fd()), next_tick - raw_counter()),
                Some(arrival) => {
                    let due = arrival.at() + self.shared.lock().logic.queue_delay();
                    if raw_counter() < due {
                        bell.wait(None, due.min(next_tick) - raw_counter());
                        held = Some(arrival);
                    } else {
                        self.answer(&arrival);
                    }
                }
            }
        }
    }

    fn receive(&mut self) -> Option<Incoming> {
        self.socket.receive().map(|it| Incoming::Direct(it.into())).or_else(|| {
            let detours = self.shared.lock().detours.clone()?;
            Some(Incoming::Relayed(detours.for_master.take()?, detours))
        })
    }

    fn reply(&self, answer: &[u8], asked: &Incoming) {
        match asked {
            Incoming::Direct(asked) => self.socket.reply(answer, asked),
            Incoming::Relayed(asked, detours) => detours.reply(answer, asked),
        }
    }

    /// Returns when the next is due.
    fn tick(&self) -> Span {
        let mut running = self.shared.lock();
        let now = running.counter();
        let wait = running.logic.tick(now, system_time());
        loop {
            let now = running.counter();
            let Some((peer, question)) = running.logic.poll_transmit(now) else { break };
            generation::check();
            running.addresses[peer].inspect(|&to| self.socket.send(&question, to));
            running.silences.note_question(peer);
            if let Some(detours) = running.detours.as_ref()
                && running.silences.is_silent(peer)
            {
                detours.ask(
                    &running.options.masters[peer].1.name,
                    Kind::QuestionOfMaster,
                    &question,
                );
            }
        }
        self.hand_to_disk(&mut running);
        wait
    }

    /// Each answer is stamped and sent by itself. In a batch, all would wait for the slowest, and that wait would be in
    /// their bounds.
    fn answer(&mut self, arrival: &Incoming) {
        let key = self.keys.of_asker(arrival.bytes());
        if let Some(answer) = generation::answer_inquiry(arrival.bytes(), key.as_ref()) {
            return self.reply(&answer, arrival);
        }
        let mut client = DefaultHasher::new();
        arrival.sender().hash(&mut client);
        let mut running = self.shared.lock();
        running.logic.expect_key(key);
        let (received, now) = (running.oscillator.read(arrival.at()), running.counter());
        let answer = running.logic.receive(arrival.bytes(), client.finish(), received, now);
        // A peer's question shows only that its way to us is open.
        if let Some(sender) = arrival.sender().filter(|_| answer.is_none())
            && let Some(peer) = running.addresses.iter().position(|&it| it == Some(sender))
        {
            running.silences.note_answer(peer);
        }
        generation::check();
        self.memory.save(&mut running.logic);
        self.hand_to_disk(&mut running);
        let dropped = running.logic.dropped();
        drop(running);
        answer.inspect(|answer| self.reply(answer, arrival));
        if dropped.total() > self.logged.0 && arrival.at() >= self.logged.1 {
            let new = dropped.total() - self.logged.0;
            tracing::warn!(new, "dropped datagrams: {dropped:?}");
            self.logged = (dropped.total(), arrival.at() + LOG_PERIOD);
        }
    }

    fn hand_to_disk(&self, running: &mut Running) {
        if let Some(saved) = running.logic.unsaved() {
            running.unsaved = Some(saved);
            self.disk.wake();
        }
    }
}

fn do_chores(shared: &Shared, bell: &Bell) {
    let mut logged = None;
    while !bell.stopping() {
        let masters = shared.lock().options.masters.clone();
        for (place, (_, master)) in masters.iter().enumerate() {
            if let Ok(address) = master.address.resolve() {
                let mut running = shared.lock();
                // The masters may have changed during the lookup.
                if running.options.masters.get(place).is_some_and(|it| it.1 == *master) {
                    running.addresses[place] = Some(address);
                }
            }
        }
        let status = shared.status();
        let news =
            (std::mem::discriminant(&status.stage), status.offset != Span::ZERO, status.has_source);
        if logged.replace(news) != Some(news) {
            let Status { stage, offset, has_source, .. } = status;
            tracing::info!(%offset, has_source, "this master: {stage}");
        }
        bell.wait(None, CHORES);
    }
}
