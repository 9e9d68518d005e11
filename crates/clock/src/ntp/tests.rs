use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

#[test]
fn times_survive_the_wire_exactly_and_bounds_only_grow() {
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..100_000 {
        // 1970 to 2103, across the wrap of 2036.
        let time = Timestamp::from_nanos(rng.random_range(0..4_200_000_000 * NANOS_PER_SEC));
        assert_eq!(WireTime::from(time).to_timestamp(), time);
        let bound = Span::from_nanos(rng.random_range(0..NANOS_PER_SEC));
        let sent = WireSpan::covering(bound).unwrap().to_span();
        assert!(bound <= sent && sent < bound + Span::from_micros(16));
    }
    assert!(!WireTime::can_hold(Timestamp::MAX));
    assert_eq!(WireSpan::covering(Span::from_secs(70_000)), None);
}

/// Mutates, cuts and extends valid packets. With a key nothing that changed may decode; without
/// one, whatever decodes must encode to the same bytes.
#[test]
fn fuzzed_datagrams_never_panic_or_pass_for_signed() {
    let mut rng = SmallRng::seed_from_u64(2);
    let key = Key::new(7, rng.random());
    let mut decoded = 0;
    for round in 0..400_000 {
        let key = (round % 2 == 0).then_some(&key);
        let packet = Packet { mode: Mode::Server, stratum: 1, ..Packet::request(rng.random()) };
        let valid = packet.encode(key);
        assert_eq!(Packet::decode(&valid, key), Ok(packet));
        let mut bytes = valid.to_vec();
        for _ in 0..rng.random_range(1..6) {
            let at = rng.random_range(0..bytes.len().max(1));
            match (rng.random_range(0..10), bytes.get_mut(at)) {
                (0, _) => bytes.truncate(at),
                (1, _) | (_, None) => bytes.extend((0..at).map(|_| rng.random::<u8>())),
                (2..5, Some(byte)) => *byte = [0, 0x7f, 0x80, 0xff][rng.random_range(0..4)],
                (_, Some(byte)) => *byte ^= 1 << rng.random_range(0..8),
            }
        }
        if let Ok(packet) = Packet::decode(&bytes, key) {
            decoded += 1;
            assert!(key.is_none() || bytes == *valid, "forged: {bytes:?}");
            assert_eq!(*packet.encode(key), *bytes);
            assert!(packet.error_bound().is_none_or(|bound| bound > Span::ZERO));
            packet.transmit.to_timestamp();
        }
    }
    assert!(decoded > 50_000, "the mutations must leave enough to reach the fields");
}
