//! The running clock, masters and references, over real sockets on loopback.

mod chrony;
mod faults;
mod outages;

use std::hash::{BuildHasher, RandomState};
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::time::{Duration, Instant};

use meridian_time::{Interval, Span, Timestamp};
use meridian_timekeeper::bench::LocalMasters;
use meridian_timekeeper::{
    Clock, Key, MasterFiles, MasterOptions, MasterServer, ServerKeys, TimeSource, Upstream,
    system_time,
};

const POLL: Span = Span::from_millis(20);
/// Only a broken system takes this long, however loaded the machine is.
const PATIENCE: Duration = Duration::from_secs(30);

fn key() -> Key {
    Key::new(1, [7; 16])
}

/// A free address that stays free across a restart of its user. It is one of loopback's sixteen
/// million, on a port below those that the kernel hands out.
fn private_address() -> SocketAddr {
    loop {
        let [a, b, c, d, ..] = RandomState::new().hash_one(0).to_le_bytes();
        let address = SocketAddr::from(([127, a | 1, b, c % 254 + 1], 11_000 + u16::from(d)));
        if UdpSocket::bind(address).is_ok() {
            return address;
        }
    }
}

fn masters_and_clock() -> (LocalMasters, Clock) {
    let local = LocalMasters::start(5, true).unwrap();
    let clock = Clock::start(local.clock_options(POLL)).unwrap();
    clock.wait_until_serving(PATIENCE).unwrap();
    (local, clock)
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// A reading, unless refused, and whether it held true time at some moment while it was taken.
fn checked(clock: &Clock) -> Option<(Interval, bool)> {
    let before = system_time();
    let interval = clock.read().interval.ok()?;
    let after = system_time();
    Some((interval, interval.earliest <= after && before <= interval.latest))
}

/// Reads for `length`, and panics at any reading that misses true time.
fn stays_true(clock: &Clock, length: Duration) {
    let (began, mut served) = (Instant::now(), 0);
    eventually("readings are served", || {
        if let Some((interval, true_time)) = checked(clock) {
            assert!(true_time, "{interval:?} missed true time: {:#?}", clock.diagnostics());
            served += 1;
        }
        served > 10 && began.elapsed() > length
    });
}

/// A master that has no peer, with its files in `folder`.
fn lone_master(
    listen: SocketAddr,
    keys: ServerKeys,
    folder: &Path,
    upstream: Upstream,
) -> MasterServer {
    let [ceiling, counts, epoch] = ["ceiling", "counts", "epoch"].map(|it| folder.join(it));
    let masters = vec![(0, TimeSource::at("master", private_address(), None))];
    let options = MasterOptions {
        masters,
        me: 0,
        liars: 0,
        upstream,
        floor: Timestamp::ZERO,
        trusts_disks: false,
        revoked_askers: Vec::new(),
    };
    MasterServer::start(listen, keys, &MasterFiles { ceiling, counts, epoch }, options).unwrap()
}

fn clock_of(master: SocketAddr, key: Option<Key>) -> Clock {
    let sources = vec![TimeSource::at("master", master, key)];
    Clock::start(meridian_timekeeper::ClockOptions::new(sources, 0, POLL)).unwrap()
}
