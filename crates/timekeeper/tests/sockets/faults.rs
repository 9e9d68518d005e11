//! Faults of the clock, of its masters and of the network.

use std::net::UdpSocket;
use std::time::Duration;

use meridian_clock::ntp::Packet;
use meridian_cluster::Address;
use meridian_time::{ClockRefusal, Span};
use meridian_timekeeper::bench::LocalMasters;
use meridian_timekeeper::{
    Clock, Doubt, Fault, FaultTarget, Key, TimeSource, Upstream, system_time,
};

use crate::{
    PATIENCE, POLL, checked, clock_of, eventually, lone_master, masters_and_clock, stays_true,
};

const WHILE: Duration = Duration::from_millis(300);

fn fault(kind: &str, amount: &str) -> Fault {
    Fault::parse(kind, Some(amount)).unwrap()
}

#[test]
fn the_clock_stays_true_through_two_liars_an_unlocked_master_a_queue_and_drift() {
    let (local, clock) = masters_and_clock();
    clock.inject(fault("drift", "-200ppm"));
    local.masters[2].inject(fault("lose-reference", "3ms"));
    local.masters[3].inject(fault("queue", "5ms"));
    local.masters[4].inject(fault("drift", "200ppm"));
    for (kind, amount) in
        [("lie", "4ms"), ("lie-narrow", "60us"), ("lie-slide", "5000ppm"), ("lie-split", "2ms")]
    {
        local.masters[..2].iter().for_each(|master| master.inject(fault(kind, amount)));
        stays_true(&clock, WHILE);
    }
    assert_eq!(clock.diagnostics().resyncs, 0);
}

#[test]
fn a_request_that_queues_at_the_master_is_stamped_when_it_arrived() {
    let local = LocalMasters::start(1, false).unwrap();
    local.masters[0].inject(fault("queue", "200ms"));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    // The second request waits in the kernel for as long as the first is held.
    eventually("the wait is reported, so that the client can leave it out", || {
        let held = [1, 2]
            .map(|nonce| {
                socket.send_to(&Packet::request(nonce).encode(None), local.masters[0].address())
            })
            .map(|_| {
                let mut answer = [0; 48];
                socket.recv(&mut answer).unwrap();
                let answer = Packet::decode(&answer, None).unwrap();
                answer.transmit.to_timestamp() - answer.receive.to_timestamp()
            });
        held.iter().all(|held| (199..300).contains(&(held.as_micros() / 1_000)))
            && held[0] < held[1] + Span::from_millis(50)
    });
}

#[test]
fn the_clock_finds_a_jump_by_itself_and_recovers() {
    let (_local, clock) = masters_and_clock();
    for amount in ["3s", "-3s", "100ms", "-1h"] {
        let resyncs = clock.diagnostics().resyncs;
        clock.inject(fault("jump", amount));
        eventually("the jump is noticed", || clock.diagnostics().resyncs > resyncs);
        stays_true(&clock, Duration::from_millis(50));
    }
}

#[test]
fn a_jump_is_not_announced_to_the_clock() {
    let (LocalMasters { masters, .. }, clock) = masters_and_clock();
    drop(masters);
    std::thread::sleep(WHILE);
    clock.inject(fault("jump", "3s"));
    assert!(matches!(checked(&clock), Some((_, false))), "wrong, and unaware of it");
}

#[test]
fn the_clock_refuses_through_a_stall_and_recovers_after_it() {
    let (_local, clock) = masters_and_clock();
    clock.inject(fault("stall", "1h"));
    let stalled = clock.read().counter;
    eventually("the stall is noticed", || clock.read().interval.is_err());
    std::thread::sleep(WHILE);
    assert_eq!(clock.read().interval, Err(ClockRefusal::Unsynchronised));
    assert_eq!(clock.read().counter, stalled);
    clock.inject(Fault::Heal);
    stays_true(&clock, WHILE);
}

#[test]
fn a_wait_ends_only_when_the_time_has_truly_passed() {
    let (local, clock) = masters_and_clock();
    local.masters.iter().for_each(|master| master.inject(fault("widen", "4ms")));
    clock.resync();
    for _ in 0..50 {
        let stamp = clock.wait_until_serving(PATIENCE).unwrap().latest;
        if clock.wait_until_past(stamp).is_ok() {
            assert!(system_time() > stamp);
        }
    }
}

#[test]
fn a_wrong_key_or_an_unknown_name_is_a_silent_master() {
    let local = LocalMasters::start(5, true).unwrap();
    let mut options = local.clock_options(POLL);
    options.sources[0].key = Some(Key::new(1, [8; 16]));
    options.sources[1].address = Address::new("nowhere.invalid", 123);
    options.sources[2].address.host = "localhost".into();
    let clock = Clock::start(options).unwrap();
    stays_true(&clock, WHILE);
    let sources = clock.diagnostics().sources;
    assert_eq!([sources[0].doubt, sources[1].doubt], [Some(Doubt::Silent); 2]);
    eventually("the master counts the requests", || local.masters[0].dropped().wrong_key > 0);
}

/// The test sits between a clock and its only master, and adds junk in both directions.
#[test]
fn junk_on_the_wire_is_counted_and_changes_nothing() {
    let local = LocalMasters::start(1, true).unwrap();
    let master = &local.masters[0];
    let [front, back, stranger] = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    front.set_read_timeout(Some(PATIENCE)).unwrap();
    back.set_read_timeout(Some(PATIENCE)).unwrap();
    back.connect(master.address()).unwrap();
    let clock = clock_of(front.local_addr().unwrap(), local.keys.with_id(9));

    eventually("every kind is counted at both ends", || {
        let (mut request, mut answer) = ([0; 512], [0; 512]);
        let (length, client) = front.recv_from(&mut request).unwrap();
        back.send(&request[..length]).unwrap();
        request[2] ^= 1;
        back.send(&request[..length]).unwrap();
        let length = back.recv(&mut answer).unwrap();
        let answer = answer[..length].to_vec();
        let mut forged = answer.clone();
        forged[35] ^= 1;
        forged[43] ^= 1;
        for junk in [&[][..], &answer[..20], &[0xaa; 9_000], &forged, &answer[..length - 20]] {
            front.send_to(junk, client).unwrap();
            back.send(junk).unwrap();
        }
        stranger.send_to(&answer, client).unwrap();
        back.send(&answer).unwrap();
        front.send_to(&answer, client).unwrap();
        front.send_to(&answer, client).unwrap();

        let reading = checked(&clock);
        assert!(reading.is_none_or(|(_, true_time)| true_time));
        let (ours, its) = (clock.diagnostics().dropped, master.dropped());
        let counts = [ours, its].map(|it| [it.short, it.malformed, it.wrong_key, it.unsolicited]);
        // No answer is passed on after this, and those so far may all have been too late.
        let is_synchronised = reading.is_some_and(|(now, _)| now.width() < Span::from_millis(10));
        is_synchronised
            && counts.as_flattened().iter().all(|count| *count >= 10)
            && ours.replayed >= 10
    });
    stays_true(&clock, Duration::ZERO);
    assert_eq!(clock.diagnostics().resyncs, 0);
}

/// Debian gives a host's own name the address 127.0.1.1, while answers leave from 127.0.0.1.
#[test]
fn a_master_that_listens_everywhere_answers_from_the_address_that_was_asked() {
    let (local, folder) = (LocalMasters::start(1, true).unwrap(), tempfile::tempdir().unwrap());
    let (keys, key) = (local.keys.clone(), local.keys.with_id(9));
    let upstream =
        Upstream::Ntp(TimeSource::at("reference", local.reference.address(), key.clone()));
    let master = lone_master(([0, 0, 0, 0], 0).into(), keys, folder.path(), upstream);
    stays_true(&clock_of(([127, 0, 1, 1], master.address().port()).into(), key), Duration::ZERO);
}
