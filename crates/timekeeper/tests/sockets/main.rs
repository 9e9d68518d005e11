//! The running clock, masters and references, over real sockets on loopback.

mod chrony;
mod faults;
mod outages;

use std::hash::{BuildHasher, RandomState};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use meridian_time::{Interval, Span};
use meridian_timekeeper::bench::LocalMasters;
use meridian_timekeeper::{Clock, Key, Line, raw_counter};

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
    let local = LocalMasters::start(5, Some(key())).unwrap();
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
fn checked(clock: &Clock, line: &Line) -> Option<(Interval, bool)> {
    let before = line.time_at(raw_counter());
    let interval = clock.read().interval.ok()?;
    let after = line.time_at(raw_counter());
    Some((interval, interval.earliest <= after && before <= interval.latest))
}

/// Reads for `length`, and panics at any reading that misses true time.
fn stays_true(clock: &Clock, line: &Line, length: Duration) {
    let (began, mut served) = (Instant::now(), 0);
    eventually("readings are served", || {
        if let Some((interval, true_time)) = checked(clock, line) {
            assert!(true_time, "{interval:?} missed true time: {:#?}", clock.diagnostics());
            served += 1;
        }
        served > 10 && began.elapsed() > length
    });
}

#[test]
fn a_master_is_one_stratum_below_the_server_that_it_follows() {
    use meridian_clock::ntp::Packet;
    use meridian_timekeeper::{MasterOptions, MasterServer, Upstream};

    let follow = |server: SocketAddr| {
        let source = meridian_cluster::Source::Ntp(server.to_string().parse().unwrap());
        let (listen, upstream) = (private_address(), Upstream::Real(source));
        MasterServer::start(MasterOptions { listen, key: None, upstream }).unwrap()
    };
    let local = LocalMasters::start(1, None).unwrap();
    let second = follow(local.masters[0].address());
    let third = follow(second.address());
    let (asker, mut bytes) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 128]);
    asker.set_read_timeout(Some(PATIENCE)).unwrap();
    eventually("it answers with stratum 3", || {
        asker.send_to(&Packet::request(1).encode(None), third.address()).unwrap();
        let length = asker.recv(&mut bytes).unwrap();
        Packet::decode(&bytes[..length], None).unwrap().stratum == 3
    });
}
