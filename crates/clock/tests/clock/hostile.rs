//! Datagrams that are broken, forged or replayed.

use cmac::{Cmac, Mac};
use meridian_clock::follower::Follower;
use meridian_clock::ntp::{Dropped, Key, Mode, Packet, WireTime};
use meridian_time::{Monotonic, Span};
use rand::Rng;

use crate::world::{World, key};

/// An answer less its key id and tag.
fn body(answer: &[u8]) -> Vec<u8> {
    answer[..answer.len() - 20].to_vec()
}

fn signed(body: &[u8], id: u32, secret: u8) -> Vec<u8> {
    let mac = Cmac::<aes::Aes128>::new(&[secret; 16].into()).chain_update(body);
    [body, &id.to_be_bytes(), &mac.finalize().into_bytes()].concat()
}

/// Lets the next round fall due, and returns the honest answers to it, undelivered.
fn next_answers(world: &mut World) -> Vec<Vec<u8>> {
    world.now += Span::from_millis(130);
    let counter = world.counter();
    let requests: Vec<_> = std::iter::from_fn(|| world.client.poll_transmit(counter)).collect();
    world.now += Span::from_micros(50);
    let answer = |(master, request): &(usize, Vec<u8>)| world.answer(*master, request, world.now);
    let answers = requests.iter().filter_map(answer).collect();
    world.now += Span::from_micros(50);
    answers
}

#[test]
fn a_client_counts_and_drops_them_and_its_interval_stays() {
    // With one master and no liars allowed, any datagram that got through would move the interval.
    let mut world = World::new(1, 1, 0);
    let old = next_answers(&mut world).remove(0);
    world.receive(Some(0), &old);
    let good = next_answers(&mut world).remove(0);
    let mut other_nonce = body(&good);
    other_nonce[1] ^= 1;
    let mut tampered = good.to_vec();
    tampered[44] ^= 1;
    let before = world.client.agreed();

    let bad: [&[u8]; 11] = [
        &[],
        &good[..19],
        &[0xff; 68],
        &signed(&[&body(&good)[..], &[0]].concat(), 1, 7),
        &tampered,
        &body(&good),
        &signed(&body(&good), 1, 8),
        &signed(&body(&good), 2, 7),
        &old,
        &signed(&other_nonce, 1, 7),
        &Packet::request(1).encode(Some(&key())),
    ];
    bad.iter().for_each(|datagram| world.receive(Some(0), datagram));
    world.receive(None, &good);
    assert_eq!(world.client.agreed(), before);
    let counts = Dropped {
        short: 2,
        malformed: 3,
        wrong_key: 4,
        replayed: 1,
        unsolicited: 2,
        implausible: 0,
    };
    assert_eq!(world.diagnostics().dropped, counts);

    // None of them used up the request.
    world.receive(Some(0), &good);
    assert_ne!(world.client.agreed(), before);
}

#[test]
fn an_answer_to_a_request_from_before_a_resync_is_not_taken() {
    let mut world = World::new(2, 1, 0);
    let answer = next_answers(&mut world).remove(0);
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
            let mut body = body(&answer);
            for _ in 0..if master < 2 { world.rng.random_range(0..4) } else { 0 } {
                let noise = world.rng.random::<u64>() >> world.rng.random_range(0..64);
                let noise = if world.rng.random() { noise } else { !noise };
                // How long it held the question, an end of an interval, or the offset.
                let at = [9, 18, 26, 34, 42, 50, 58, 66][world.rng.random_range(0..8)];
                let keeps = if world.rng.random() { u8::MAX } else { 0 };
                body[at..]
                    .iter_mut()
                    .zip(noise.to_le_bytes())
                    .for_each(|(it, by)| *it = *it & keeps ^ by);
            }
            world.receive(Some(master), &signed(&body, 1, 7));
            let reading = world.client.read(world.counter()).unwrap();
            assert!(reading.cover.width() < Span::from_millis(10) && reading.offset == Span::ZERO);
            let interval = world.read().unwrap();
            assert!(interval.contains(world.true_time()));
            assert!(interval.width() < Span::from_millis(1));
        }
    }
    assert!(world.diagnostics().dropped.implausible > 0);
}

/// Whether a master takes a time for its source's from someone who has seen the request, and has no key.
fn takes_a_forged_answer(key: Option<Key>) -> bool {
    let mut follower = Follower::new(key.clone(), Span::from_millis(500), 1);
    let request = follower.poll_transmit(Monotonic::ZERO).unwrap();
    let origin = Packet::decode(&request, key.as_ref()).unwrap().transmit;
    let (receive, transmit) = (WireTime(1), WireTime(1));
    let forged =
        Packet { mode: Mode::Server, stratum: 1, origin, receive, transmit, ..Packet::request(0) };
    follower.receive(&forged.encode(None), Monotonic::from_nanos(9)).is_some()
}

#[test]
fn a_master_that_has_its_sources_key_takes_no_forged_answer() {
    assert!(!takes_a_forged_answer(Some(key())));
}

#[test]
#[should_panic(expected = "it takes the forged time")]
fn known_bug_a_master_that_asks_its_source_with_no_key_takes_a_forged_answer() {
    assert!(!takes_a_forged_answer(None), "it takes the forged time");
}
