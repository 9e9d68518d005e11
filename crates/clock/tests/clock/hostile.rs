//! Datagrams that are broken, forged or replayed.

use meridian_clock::ntp::{Datagram, Dropped, Key, Mode, Packet, WireSpan, WireTime};
use meridian_time::Span;
use rand::Rng;

use crate::world::{World, key};

/// Lets the next round fall due, and returns the honest answers to it, undelivered.
fn next_answers(world: &mut World) -> Vec<Datagram> {
    world.now += Span::from_millis(130);
    let counter = world.counter();
    let requests: Vec<_> = std::iter::from_fn(|| world.client.poll_transmit(counter)).collect();
    world.now += Span::from_micros(50);
    let answer = |(master, request): &(usize, Datagram)| world.answer(*master, request, world.now);
    let answers = requests.iter().filter_map(answer).collect();
    world.now += Span::from_micros(50);
    answers
}

#[test]
fn a_client_counts_and_drops_them_and_its_interval_stays() {
    // With one master and no liars allowed, any datagram that got through would move the interval.
    let mut world = World::new(1, 1, 0);
    let old = next_answers(&mut world)[0];
    world.receive(Some(0), &old);
    let good = next_answers(&mut world)[0];
    let packet = Packet::decode(&good, Some(&key())).unwrap();
    let mut tampered = good.to_vec();
    tampered[44] ^= 1;
    let before = world.client.estimate();

    let bad: [&[u8]; 11] = [
        &[],
        &good[..47],
        &[0xff; 68],
        &[&good[..], &[0]].concat(),
        &tampered,
        &packet.encode(None),
        &packet.encode(Some(&Key::new(1, [8; 16]))),
        &packet.encode(Some(&Key::new(2, [7; 16]))),
        &old,
        &Packet { origin: WireTime(packet.origin.0 ^ 1), ..packet }.encode(Some(&key())),
        &Packet { mode: Mode::Client, ..packet }.encode(Some(&key())),
    ];
    bad.iter().for_each(|datagram| world.receive(Some(0), datagram));
    world.receive(None, &good);
    assert_eq!(world.client.estimate(), before);
    let counts = Dropped {
        short: 2,
        malformed: 2,
        wrong_key: 4,
        replayed: 1,
        unsolicited: 3,
        implausible: 0,
    };
    assert_eq!(world.diagnostics().dropped, counts);

    // None of them used up the request.
    world.receive(Some(0), &good);
    assert_ne!(world.client.estimate(), before);
}

#[test]
fn an_answer_to_a_request_from_before_a_resync_is_not_taken() {
    let mut world = World::new(2, 1, 0);
    let answer = next_answers(&mut world)[0];
    world.client.resync(world.counter());
    world.receive(Some(0), &answer);
    assert!(world.read().is_err());
}

#[test]
fn a_master_answers_only_signed_requests() {
    let mut world = World::new(3, 1, 0);
    let request = Packet::request(1);
    let answer = world.answer(0, &request.encode(Some(&key())), world.now).unwrap();
    let bad: [&[u8]; 4] = [b"time?", &[0; 48], &request.encode(None), &answer];
    for datagram in bad {
        assert_eq!(world.answer(0, datagram, world.now), None);
    }
    let counts =
        Dropped { short: 1, malformed: 1, wrong_key: 1, unsolicited: 1, ..Dropped::default() };
    assert_eq!(world.remotes[0].master.dropped(), counts);
}

/// Liars hold the key and see the nonce, so they can put anything in any field.
#[test]
fn two_masters_that_sign_nonsense_neither_move_nor_stop_the_clock() {
    let mut world = World::synchronised(4);
    for _ in 0..20_000 {
        for (master, answer) in next_answers(&mut world).into_iter().enumerate() {
            let mut packet = Packet::decode(&answer, Some(&key())).unwrap();
            for _ in 0..if master < 2 { world.rng.random_range(0..4) } else { 0 } {
                let noise = world.rng.random::<u64>() >> world.rng.random_range(0..64);
                let noise = if world.rng.random() { noise } else { !noise };
                match world.rng.random_range(0..8) {
                    0 => packet.receive.0 ^= noise,
                    1 => packet.transmit.0 ^= noise,
                    2 => (packet.receive, packet.transmit) = (WireTime(noise), WireTime(noise)),
                    3 => packet.root_dispersion = WireSpan(noise as u32),
                    4 => packet.root_delay = WireSpan(noise as u32),
                    5 => packet.precision = noise as i8,
                    6 => packet.stratum = noise as u8,
                    _ => packet.leap = noise as u8 & 3,
                }
            }
            world.receive(Some(master), &packet.encode(Some(&key())));
            let interval = world.read().unwrap();
            assert!(interval.contains(world.true_time()));
            assert!(interval.width() < Span::from_millis(1));
        }
    }
    assert!(world.diagnostics().dropped.implausible > 0);
}
