//! A time master: a [`Clock`] that follows the references, and a thread that answers NTP from it.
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
use std::sync::{Arc, Mutex, MutexGuard};

use meridian_clock::ntp::{Dropped, Key};
use meridian_clock::{Fault, Master, Moment, reminders};
use meridian_time::{Monotonic, Span};

use crate::clock::View;
use crate::os::counter::raw_counter;
use crate::os::socket::StampedSocket;
use crate::os::worker::{Bell, Worker};
use crate::{Clock, ClockOptions, FaultTarget, TimeSource, generation, shared_memory};

/// Dropped datagrams are logged as totals, at most this often, so a flood cannot fill the disk.
const LOG_PERIOD: Span = Span::from_secs(10);

#[derive(Clone, Debug)]
pub struct MasterOptions {
    pub listen: SocketAddr,
    /// With a key, only requests signed by it are answered.
    pub key: Option<Key>,
    pub references: Vec<TimeSource>,
}

/// A cheap handle. The master stops when the last clone is dropped.
#[derive(Clone)]
pub struct MasterServer {
    clock: Clock,
    responder: Arc<Responder>,
}

impl MasterServer {
    /// Until two references have answered, it tells clients that it does not know the time.
    pub fn start(options: MasterOptions) -> io::Result<Self> {
        Self::start_with(options, None)
    }

    /// It takes the nodes' `counts` over from its last process, and keeps them in that file for the next.
    pub fn start_with(options: MasterOptions, counts: Option<&Path>) -> io::Result<Self> {
        let MasterOptions { listen, key, references } = options;
        let socket = StampedSocket::bind(listen)?;
        let mut master = Master::new(key);
        let complain = |error: &io::Error| {
            tracing::warn!(%error, "cannot keep the nodes' counts, so a restart forgets them");
        };
        let memory = counts.and_then(|path| recall(&mut master, path).inspect_err(complain).ok());
        let clock = Clock::start(ClockOptions::of_references(references))?;
        let theirs = clock.clone();
        let responder = Responder::start(socket, master, memory, move |arrival| {
            let View { raw, oscillator, estimate, .. } = theirs.view();
            Moment { received: oscillator.read(arrival), now: oscillator.read(raw), estimate }
        })?;
        Ok(Self { clock, responder: Arc::new(responder) })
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

fn recall(master: &mut Master, path: &Path) -> io::Result<File> {
    let (file, mut memory) = (shared_memory::open(path)?, Vec::new());
    (&file).take(reminders::MEMORY_BYTES as u64).read_to_end(&mut memory)?;
    master.recall(&memory);
    Ok(file)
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
        memory: Option<File>,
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
    memory: Option<File>,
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
        let record = lock(master).take_record();
        if let Some((file, (place, bytes))) = memory.as_ref().zip(record) {
            // Only the first write to a page needs room, so a failure leaves no older record behind.
            let _ = file.write_all_at(&bytes, place as u64);
        }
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
    let ask_a_new_process = |file: &str, count| {
        let (mut master, path) = (Master::new(None), folder.path().join(file));
        let memory = recall(&mut master, &path).unwrap();
        let socket = StampedSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let moment = |now| Moment { received: now, now, estimate: None };
        let responder = Responder::start(socket, master, Some(memory), moment).unwrap();
        let (question, mut bytes) = (Reminder { id: u64::MAX, count, round: 1 }, [0; 128]);
        let asker = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        asker.send_to(&reminders::encode_question(question, None), responder.address).unwrap();
        let length = asker.recv(&mut bytes).unwrap();
        reminders::decode_answer(&bytes[..length], None).unwrap().count
    };
    assert_eq!(ask_a_new_process("kept", 5), 5);
    assert_eq!(ask_a_new_process("kept", 9), 9);
    assert_eq!(ask_a_new_process("kept", 7), 9);
    assert_eq!(ask_a_new_process("another", 7), 7);
}
