use std::task::Waker;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::Client;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const INITIAL_WINDOW_SIZE: u16 = 4;

const LIMITS: Limits =
    Limits { streams: 8, window_bytes: 100_000, frame_bytes: 64 << 10, header_bytes: 1_000 };
/// `POST`, `https` and the path `/`.
const CALL: [u8; 3] = [0x83, 0x87, 0x84];
const OK: &[Field] = &[(":status", b"200")];
const TRAILERS: &[Field] = &[("grpc-status", b"0")];

/// All the values, back to back.
impl Head for Vec<u8> {
    fn note(&mut self, _: &[u8], value: &[u8]) {
        self.extend(value);
    }
}

/// Kind, flags, stream and payload.
type Sent = (u8, u8, StreamId, Vec<u8>);

fn frame(kind: u8, flags: u8, stream: StreamId, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn call(stream: StreamId) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, stream, &CALL)
}

fn setting(name: u16, value: u32) -> Vec<u8> {
    frame(SETTINGS, 0, 0, &[&name.to_be_bytes()[..], &value.to_be_bytes()].concat())
}

fn more_room(stream: StreamId, bytes: u32) -> Vec<u8> {
    frame(WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes())
}

struct Scene(Server<Vec<u8>>);

impl Scene {
    fn greeted() -> Self {
        let mut scene = Self(Server::new(LIMITS));
        scene.feed(&[PREFACE.into(), frame(SETTINGS, 0, 0, &[]), frame(SETTINGS, ACK, 0, &[])]);
        scene.sent();
        scene
    }

    fn feed(&mut self, frames: &[Vec<u8>]) -> Vec<Event<Vec<u8>>> {
        self.0.receive(&frames.concat()).unwrap()
    }

    fn written(&mut self) -> Vec<u8> {
        let mut all = Vec::new();
        while let bytes @ [_, ..] = self.0.output().unwrap() {
            let length = bytes.len().min(5_000);
            all.extend(&bytes[..length]);
            self.0.advance(length);
        }
        all
    }

    fn sent(&mut self) -> Vec<Sent> {
        let (all, mut frames) = (self.written(), Vec::new());
        let mut rest = &all[..];
        while let Some(&[a, b, c, kind, flags, d, e, f, g]) = rest.split_off(..9) {
            let payload = rest.split_off(..u32::from_be_bytes([0, a, b, c]) as usize).unwrap();
            frames.push((kind, flags, i32::from_be_bytes([d, e, f, g]), payload.into()));
        }
        frames
    }

    /// How much data is sent after these frames.
    fn data_after(&mut self, frames: &[Vec<u8>]) -> usize {
        self.feed(frames);
        self.sent().iter().filter(|it| it.0 == DATA).map(|it| it.3.len()).sum()
    }

    fn read(&mut self, id: StreamId) -> Poll<Result<Option<Vec<u8>>, Reset>> {
        self.0.poll_read(id, &Context::from_waker(Waker::noop()))
    }
}

#[test]
fn a_request_is_the_same_wherever_its_bytes_are_cut() {
    let bytes = [
        frame(HEADERS, 0, 1, b"\x83\x44\x02/"),
        frame(CONTINUATION, END_HEADERS, 1, b"x"),
        frame(DATA, 0, 1, b"ab"),
        frame(DATA, 0, 1, b""),
        frame(DATA, 0, 1, b"c"),
        frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\x00\x01a\x01b"),
    ]
    .concat();
    for length in 1..=bytes.len() {
        let mut scene = Scene::greeted();
        let events = Vec::from_iter(bytes.chunks(length).flat_map(|it| scene.feed(&[it.into()])));
        assert_eq!(events[0], Event::Opened(1, b"POST/x".into()));
        assert!(events[1..].iter().all(|it| *it == Event::Changed(1)));
        assert_eq!(scene.0.peek(1, 3), Ok(Request::Whole(b"abc")));
        assert_eq!(scene.0.peek(1, 2), Ok(Request::TooLong));
    }
}

#[test]
fn data_waits_for_both_windows_and_trailers_wait_for_data() {
    let mut scene = Scene::greeted();
    scene.feed(&[setting(INITIAL_WINDOW_SIZE, 10), call(1), frame(DATA, END_STREAM, 1, &[])]);
    scene.0.send_headers(1, OK, false);
    scene.0.send_data(1, vec![0; 80_000].into(), Some(TRAILERS));
    scene.0.stop_sending(1);
    assert_eq!(scene.data_after(&[]), 10);
    assert_eq!(scene.data_after(&[more_room(1, 1 << 20)]), 65_525);
    assert!(!scene.0.has_frames() && scene.0.streams.open.len() == 1);
    assert_eq!(scene.data_after(&[more_room(0, 1 << 20)]), 14_465);
    assert!(scene.0.streams.open.is_empty());
}

#[test]
fn a_stream_that_stalls_with_most_of_the_window_does_not_stop_the_others() {
    let mut scene = Scene::greeted();
    scene.feed(&[call(1), call(3), frame(DATA, 0, 1, &[0; 45_000]).repeat(2)]);
    assert!(scene.sent().is_empty() && scene.0.memory() > 90_000);
    for _ in 0..30 {
        scene.feed(&[frame(DATA, 0, 3, &[1; 10_000])]);
        assert_eq!(scene.read(3), Poll::Ready(Ok(Some(vec![1; 10_000]))));
        assert!(scene.sent().contains(&(WINDOW_UPDATE, 0, 0, 10_000u32.to_be_bytes().into())));
    }
}

#[test]
fn calls_that_are_cancelled_behind_a_full_window_leave_nothing() {
    let mut scene = Scene::greeted();
    for id in (1..20_000).step_by(2) {
        assert_eq!(scene.feed(&[call(id), frame(DATA, 0, id, &[0; 900])]).len(), 1);
        scene.0.send_headers(id, OK, false);
        scene.0.send_data(id, vec![0; 1_000].into(), None);
        scene.sent();
        assert_eq!(scene.feed(&[frame(RST_STREAM, 0, id, &[0, 0, 0, 8])]), [Event::Changed(id)]);
        assert_eq!(scene.read(id), Poll::Ready(Err(Reset)));
        scene.sent();
    }
    assert!(scene.0.memory() <= 2 << 10, "{}", scene.0.memory());
}

#[test]
fn long_headers_are_refused_and_far_longer_ones_end_the_connection() {
    let mut scene = Scene::greeted();
    let long = |id, fields| frame(HEADERS, END_HEADERS, id, &vec![0x83; fields]);
    assert_eq!(scene.feed(&[long(1, 100), call(3)]), [Event::Opened(3, b"POSThttps/".into())]);
    let sent = Vec::from_iter(scene.sent().into_iter().map(|it| (it.0, it.2)));
    assert_eq!(sent, [(HEADERS, 1), (RST_STREAM, 1)]);
    assert!(scene.0.receive(&long(5, 2_000)).is_err());
}

#[test]
fn a_client_that_still_sends_is_stopped_only_once_nobody_reads() {
    let mut scene = Scene::greeted();
    scene.feed(&[call(1)]);
    scene.0.send_headers(1, OK, true);
    scene.0.stop_sending(1);
    assert_eq!(scene.sent(), [(HEADERS, END_HEADERS | END_STREAM, 1, vec![0x88])]);
    scene.0.stop_reading(1);
    assert_eq!(scene.sent(), [(RST_STREAM, 0, 1, vec![0; 4])]);
    assert_eq!(scene.feed(&[frame(DATA, END_STREAM, 1, b"late"), call(3)]).len(), 1);
}

#[test]
fn a_ping_must_be_answered_before_the_next() {
    let mut scene = Scene::greeted();
    assert!(scene.0.ping() && !scene.0.ping());
    assert_eq!(scene.sent(), [(PING, 0, 0, vec![0; 8])]);
    scene.feed(&[frame(PING, ACK, 0, &[0; 8])]);
    assert!(scene.0.ping());
}

#[test]
fn a_client_hears_of_the_limit_or_the_broken_rule_that_ends_its_connection() {
    let mut scene = Scene::greeted();
    scene.0.go_away("why");
    assert_eq!(scene.sent(), [(GOAWAY, 0, 0, b"\x7f\xff\xff\xff\0\0\0\x0bwhy".into())]);

    let mut scene = Scene::greeted();
    scene.feed(&[call(1), frame(DATA, 0, 1, &[0; 60_000]).repeat(2)]);
    assert!(scene.sent().iter().any(|it| it.0 == GOAWAY) && scene.0.has_ended());
    scene.0.close();
    assert_eq!(scene.read(1), Poll::Ready(Err(Reset)));
}

#[test]
fn damaged_frames_cause_no_abort_and_keep_the_count_of_memory_right() {
    let (mut random, mut opened) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..10_000 {
        let (mut scene, mut last) = (Scene::greeted(), -1);
        for _ in 0..200 {
            let (id, small) =
                ((last - 2 * random.random_range(0..3)).max(1), random.random::<u8>());
            let mut bytes = match random.random_range(0..if last < 0 { 1 } else { 6 }) {
                0 => {
                    last += 2;
                    frame(HEADERS, END_HEADERS, last, b"\x83\x44\x02/x\x40\x81\x1f\x01b")
                }
                1 => frame(RST_STREAM, 0, id, &[0; 4]),
                2 => more_room(id, 1 + u32::from(small)),
                3 => setting(INITIAL_WINDOW_SIZE, small.into()),
                _ => frame(DATA, u8::from(small < 20), id, &vec![1; small.into()]),
            };
            if random.random_ratio(1, 10) {
                let at = random.random_range(0..bytes.len());
                bytes[at] ^= 1 << random.random_range(0..8);
            }
            let Ok(events) = scene.0.receive(&bytes) else { break };
            for event in events {
                match event {
                    Event::Opened(id, _) if small % 8 == 0 => scene.0.stop_sending(id),
                    Event::Opened(id, _) => {
                        opened += 1;
                        scene.0.send_headers(id, OK, false);
                        scene.0.send_data(id, vec![0; small.into()].into(), Some(TRAILERS));
                    }
                    Event::Changed(id) if small % 8 == 0 => scene.0.stop_reading(id),
                    Event::Changed(id) if small % 2 == 0 => drop(scene.read(id)),
                    Event::Changed(_) => {}
                }
            }
            if random.random() {
                scene.sent();
            }
            let Streams { open, unread, inbox_memory, .. } = &scene.0.streams;
            assert_eq!(*inbox_memory, open.values().map(|it| it.inbox.memory()).sum::<usize>());
            assert_eq!(*unread, open.values().map(|it| it.inbox.length()).sum::<usize>());
        }
    }
    assert!(opened > 10_000, "{opened}");
}

#[test]
fn a_client_gets_each_of_many_bodies_echoed_through_small_windows() {
    let (mut scene, mut client) = (Scene(Server::new(LIMITS)), Client::<usize>::default());
    let body = |number: usize| vec![number as u8; number * 1_000];
    let (mut bodies, mut answered) = (std::collections::BTreeMap::<_, Vec<u8>>::new(), 0);
    for round in 0..2_000 {
        for (number, response) in client.receive(&scene.written()).unwrap() {
            assert!(response.is_ok && response.body == body(number), "{number}");
            answered += 1;
        }
        for number in (0..200).filter(|_| round == 0) {
            client.call(number, &[(":path", b"/")], body(number).into()).unwrap();
        }
        let events = scene.feed(&[std::mem::take(client.output().unwrap())]);
        for event in events {
            if let Event::Opened(id, _) = event {
                bodies.insert(id, Vec::new());
            }
        }
        bodies.retain(|&id, echo| {
            while let Poll::Ready(piece) = scene.read(id) {
                let Some(piece) = piece.unwrap() else {
                    scene.0.send_headers(id, OK, false);
                    scene.0.send_data(id, echo.clone().into(), Some(TRAILERS));
                    return false;
                };
                echo.extend(piece);
            }
            true
        });
    }
    assert_eq!((answered, scene.0.streams.open.len()), (200, 0));
}

#[test]
fn frames_for_all_streams_may_come_often_but_not_in_a_flood() {
    for one in [setting(INITIAL_WINDOW_SIZE, 70_000), frame(GOAWAY, 0, 0, &[0; 8])] {
        let mut scene = Scene::greeted();
        scene.feed(&[call(1)]);
        for _ in 0..100 {
            scene.feed(&[one.repeat(4)]);
            scene.sent();
        }
        assert!(scene.0.receive(&one.repeat(20)).is_err());
    }
}
