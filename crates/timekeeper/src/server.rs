//! A time master: a [`Clock`] that follows the references or a real source, and a thread that answers NTP from it.
//!
//! The round trip to them is in that clock's bound, so a master is as sound on another host as on
//! a reference's own, and no two system clocks need agree.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard};

use meridian_clock::ntp::{Dropped, Key};
use meridian_clock::{Fault, Master, Moment, reminders};
use meridian_cluster::Source;
use meridian_time::{Monotonic, Span};

use crate::clock::View;
use crate::os::counter::raw_counter;
use crate::os::socket::StampedSocket;
use crate::os::worker::{Bell, Worker};
use crate::ptp::PtpClock;
use crate::{Clock, ClockOptions, FaultTarget, TimeSource, epoch_file, generation, shared_memory};

/// Dropped datagrams are logged as totals, at most this often, so a flood cannot fill the disk.
const LOG_PERIOD: Span = Span::from_secs(10);

#[derive(Clone, Debug)]
pub struct MasterOptions {
    pub listen: SocketAddr,
    /// With a key, only requests signed by it are answered.
    pub key: Option<Key>,
    pub upstream: Upstream,
}

#[derive(Clone, Debug)]
pub enum Upstream {
    References(Vec<TimeSource>),
    Real(Source),
}

/// A cheap handle. The master stops when the last clone is dropped.
#[derive(Clone)]
pub struct MasterServer {
    clock: Clock,
    responder: Arc<Responder>,
    _device: Option<Arc<Responder>>,
}

impl MasterServer {
    /// Until two references or its source have answered, it tells clients that it does not know the time.
    pub fn start(options: MasterOptions) -> io::Result<Self> {
        Self::start_with(options, None)
    }

    /// It takes the nodes' counts over from its last process, and keeps them for the next.
    pub fn start_with(options: MasterOptions, files: Option<MasterFiles>) -> io::Result<Self> {
        let MasterOptions { listen, key, upstream } = options;
        let socket = StampedSocket::bind(listen)?;
        let mut master = Master::new(key);
        let memory = files.map(|it| Memory::recall(&mut master, it)).unwrap_or_default();
        let follows_a_server = matches!(upstream, Upstream::Real(Source::Ntp(_)));
        let (clock, _device) = follow(upstream)?;
        let theirs = clock.clone();
        let responder = Responder::start(socket, master, memory, move |arrival| {
            let View { raw, oscillator, estimate, sync_state } = theirs.view();
            let [received, now] = [arrival, raw].map(|it| oscillator.read(it));
            Moment {
                received,
                now,
                estimate,
                line_id: sync_state.run.line_id,
                leap: sync_state.leap,
                source_stratum: if follows_a_server { sync_state.source_stratum } else { 0 },
            }
        })?;
        Ok(Self { clock, responder: Arc::new(responder), _device })
    }

    pub fn address(&self) -> SocketAddr {
        self.responder.address
    }

    /// Its own view of the references.
    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    pub fn dropped(&self) -> Dropped {
        lock(&self.responder.master).dropped()
    }
}

/// A PTP clock gets a private server on loopback, so that it is polled and checked like any other source.
fn follow(upstream: Upstream) -> io::Result<(Clock, Option<Arc<Responder>>)> {
    let (source, device) = match upstream {
        Upstream::References(all) => {
            return Ok((Clock::start(ClockOptions::of_references(all))?, None));
        }
        Upstream::Real(Source::Ntp(address)) => {
            (TimeSource { name: address.to_string(), address, key: None }, None)
        }
        Upstream::Real(Source::Ptp(options)) => {
            let (name, device) = (options.device.display().to_string(), PtpClock::open(options)?);
            let secret = u128::from(crate::random()) << 64 | u128::from(crate::random());
            let key = Some(Key::new(1, secret.to_le_bytes()));
            let socket = StampedSocket::bind(([127, 0, 0, 1], 0).into())?;
            let moment = move |received| {
                let estimate = device.estimate().ok();
                Moment {
                    received,
                    now: raw_counter(),
                    estimate,
                    line_id: None,
                    leap: meridian_clock::ntp::LEAP_NONE,
                    source_stratum: 0,
                }
            };
            let server =
                Responder::start(socket, Master::new(key.clone()), Memory::default(), moment)?;
            (TimeSource::at(&name, server.address, key), Some(Arc::new(server)))
        }
    };
    let options = ClockOptions::new(vec![source], 0, meridian_clock::SOURCE_POLL);
    Ok((Clock::start(ClockOptions { role: meridian_clock::Role::Follower, ..options })?, device))
}

/// Where a master keeps what the nodes tell it.
#[derive(Clone, Copy)]
pub struct MasterFiles<'a> {
    /// In shared memory.
    pub counts: &'a Path,
    /// On disk.
    pub epoch: &'a Path,
}

/// A master tells the time without either.
#[derive(Default)]
struct Memory {
    counts: Option<File>,
    epoch: Option<Sender<reminders::Record>>,
}

impl Memory {
    fn recall(master: &mut Master, files: MasterFiles) -> Self {
        let mut records = Vec::new();
        let epoch = epoch_file::open(files.epoch, &mut records).inspect_err(|error| {
            let path = files.epoch.display();
            tracing::warn!(%error, "cannot keep the newest epoch in {path}, so a reboot forgets it");
        });
        let counts = shared_memory::open(files.counts).and_then(|file| {
            (&file).take(reminders::MEMORY_BYTES as u64).read_to_end(&mut records)?;
            Ok(file)
        });
        if let Err(error) = &counts {
            tracing::warn!(%error, "cannot keep the nodes' counts, so a restart forgets them");
        }
        master.recall(&records);
        Self { counts: counts.ok(), epoch: epoch.ok() }
    }

    fn save(&self, master: &mut Master) {
        if let Some((file, (place, bytes))) = self.counts.as_ref().zip(master.take_record()) {
            // Only the first write to a page needs room, so a failure leaves no older record behind.
            let _ = file.write_all_at(&bytes, place as u64);
        }
        if let Some((writer, record)) = self.epoch.as_ref().zip(master.take_disk_record()) {
            writer.send(record).expect("the writer ends only with its sender");
        }
    }
}

impl FaultTarget for MasterServer {
    fn accepts(&self, _: Fault) -> bool {
        true
    }

    fn inject(&self, fault: Fault) {
        lock(&self.responder.master).inject(fault, self.clock.read().counter);
        self.clock.inject(fault);
    }
}

/// The thread that answers requests.
struct Responder {
    address: SocketAddr,
    master: Arc<Mutex<Master>>,
    _worker: Worker,
}

impl Responder {
    /// `moment` says what is known now, given a request's arrival time on the raw counter.
    fn start(
        socket: StampedSocket,
        master: Master,
        memory: Memory,
        moment: impl Fn(Monotonic) -> Moment + Send + 'static,
    ) -> io::Result<Self> {
        let address = socket.local_address()?;
        let master = Arc::new(Mutex::new(master));
        let theirs = master.clone();
        let worker =
            Worker::spawn("ntp", move |bell| serve(socket, &theirs, memory, moment, bell))?;
        Ok(Self { address, master, _worker: worker })
    }
}

fn serve(
    mut socket: StampedSocket,
    master: &Mutex<Master>,
    memory: Memory,
    moment: impl Fn(Monotonic) -> Moment,
    bell: &Bell,
) {
    let (mut logged, mut next_log) = (Dropped::default(), Monotonic::ZERO);
    let key = lock(master).key().cloned();
    while !bell.stopping() {
        let Some(arrival) = socket.receive() else {
            bell.wait(Some(socket.as_fd()), LOG_PERIOD);
            continue;
        };
        if let Some(answer) = generation::answer_inquiry(arrival.bytes(), key.as_ref()) {
            socket.reply(&answer, &arrival);
            continue;
        }
        let queue = lock(master).queue_delay();
        if queue > Span::ZERO && raw_counter() < arrival.at + queue {
            bell.wait(None, arrival.at + queue - raw_counter());
        }
        let mut client = DefaultHasher::new();
        arrival.from.hash(&mut client);
        // Each answer is stamped and sent by itself. In a batch, all would wait for the slowest
        // and that wait would be in their bounds.
        let answer = lock(master).answer(arrival.bytes(), client.finish(), moment(arrival.at));
        generation::check();
        memory.save(&mut lock(master));
        match answer {
            Some(answer) => socket.reply(&answer, &arrival),
            None if arrival.at >= next_log => {
                let dropped = lock(master).dropped();
                let new = dropped.total() - logged.total();
                tracing::warn!(new, last_from = %arrival.from, "dropped datagrams: {dropped:?}");
                (logged, next_log) = (dropped, arrival.at + LOG_PERIOD);
            }
            None => {}
        }
    }
}

fn lock(master: &Mutex<Master>) -> MutexGuard<'_, Master> {
    master.lock().expect("the master's thread panicked")
}

#[test]
fn a_master_takes_the_counts_over_from_its_last_process() {
    use meridian_time::Reminder;

    let folder = tempfile::tempdir().unwrap();
    let ask_a_new_process = |boot: &str, id, count| {
        let (counts, epoch) = (&folder.path().join(boot), &folder.path().join("epoch"));
        let mut master = Master::new(None);
        let memory = Memory::recall(&mut master, MasterFiles { counts, epoch });
        let socket = StampedSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let moment = |now| Moment {
            received: now,
            now,
            estimate: None,
            line_id: None,
            leap: meridian_clock::ntp::LEAP_NONE,
            source_stratum: 0,
        };
        let responder = Responder::start(socket, master, memory, moment).unwrap();
        let (question, mut bytes) = (Reminder { id, count, round: 1 }, [0; 128]);
        let asker = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        asker.send_to(&reminders::encode_question(question, None), responder.address).unwrap();
        let length = asker.recv(&mut bytes).unwrap();
        reminders::decode_answer(&bytes[..length], None).unwrap().count
    };
    assert_eq!(ask_a_new_process("kept", u64::MAX, 5), 5);
    assert_eq!(ask_a_new_process("kept", u64::MAX, 9), 9);
    assert_eq!(ask_a_new_process("kept", u64::MAX, 7), 9);
    assert_eq!(ask_a_new_process("another", u64::MAX, 7), 7);

    for subject in [Reminder::EPOCH, Reminder::WRITE_OFF, Reminder::WHOLE_AT.start + 600] {
        let (id, on_disk) = (Reminder::id("ours", subject), folder.path().join("epoch"));
        let before = std::fs::read(&on_disk).unwrap();
        assert_eq!(ask_a_new_process("kept", id, 9), 9);
        while std::fs::read(&on_disk).unwrap() == before {
            std::thread::yield_now();
        }
        assert_eq!(ask_a_new_process(&format!("after {subject}"), id, 7), 9, "a reboot forgot it");
    }
}
