use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::frame::*;
use crate::{Client, hpack};

const LIMITS: Limits =
    Limits { streams: 8, window_bytes: 100_000, frame_bytes: 64 << 10, header_bytes: 1_000 };
/// `POST`, `https` and the path `/`, and the status 200.
const CALL: [u8; 3] = [0x83, 0x87, 0x84];
const OK: &[u8] = &[0x88];

/// Kind, flags, stream and payload.
type Sent = (u8, u8, StreamId, Vec<u8>);

fn frame(kind: u8, flags: u8, stream: StreamId, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    put(&mut bytes, kind, flags, stream, payload);
    bytes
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

struct Scene {
    server: Server,
    deframer: Deframer,
}

impl Scene {
    fn new() -> Self {
        let deframer = Deframer::for_server(LIMITS.frame_bytes as usize);
        Self { server: Server::new(LIMITS), deframer }
    }

    fn greeted() -> Self {
        let mut scene = Self::new();
        scene.feed(PREFACE).unwrap();
        scene.sent();
        scene
    }

    fn feed(&mut self, bytes: &[u8]) -> Result<Vec<Event>, Error> {
        let mut events = Vec::new();
        let each = |frame: Frame| self.server.receive(frame, |_, _| {}).map(|it| events.extend(it));
        self.deframer.feed(bytes, each).map(|()| events)
    }

    fn written(&mut self) -> Vec<u8> {
        let mut all = Vec::new();
        while let bytes @ [_, ..] = self.server.output() {
            let length = bytes.len();
            all.extend(bytes);
            self.server.advance(length);
        }
        all
    }

    fn sent(&mut self) -> Vec<Sent> {
        let mut frames = Vec::new();
        let each = |it: Frame| {
            frames.push((it.kind, it.flags, it.stream, it.payload.to_vec()));
            Ok(())
        };
        Deframer::for_client().feed(&self.written(), each).unwrap();
        frames
    }

    /// The stream and the length of each frame of data that is sent after these bytes.
    fn data_after(&mut self, bytes: &[u8]) -> Vec<(StreamId, usize)> {
        self.feed(bytes).unwrap();
        self.sent().iter().filter(|it| it.0 == DATA).map(|it| (it.2, it.3.len())).collect()
    }

    fn read(&mut self, id: StreamId) -> Poll<Result<Option<Vec<u8>>, Reset>> {
        self.server.poll_read(id, &Context::from_waker(Waker::noop()))
    }
}

#[test]
fn a_request_is_the_same_wherever_its_bytes_are_cut() {
    let bytes = [
        PREFACE.to_vec(),
        frame(HEADERS, PADDED | HAS_PRIORITY, 1, &[2, 0, 0, 0, 0, 16, 0x83, 0x44, 2, b'/', 9, 9]),
        frame(CONTINUATION, END_HEADERS, 1, b"x\x87"),
        frame(0xee, 0xff, 5, &[7; 300]),
        frame(DATA, PADDED, 1, b"\x01ab?"),
        frame(DATA, 0, 1, b""),
        frame(DATA, 0, 1, b"c"),
        frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\x00\x01a\x01b"),
    ]
    .concat();
    for length in 1..=bytes.len() {
        let mut scene = Scene::new();
        let events = Vec::from_iter(bytes.chunks(length).flat_map(|it| scene.feed(it).unwrap()));
        assert_eq!((&events[0], events.len()), (&Event::Opened(1), 5));
        assert_eq!(scene.server.peek(1, 3), Ok(Request::Whole(b"abc")));
        assert_eq!((scene.server.peek(1, 2), scene.deframer.memory()), (Ok(Request::TooLong), 0));
    }
}

#[test]
fn data_waits_for_both_windows_and_streams_take_turns() {
    let mut scene = Scene::greeted();
    scene.feed(&[setting(INITIAL_WINDOW_SIZE, 10), call(1), call(3)].concat()).unwrap();
    for id in [1, 3] {
        scene.server.send_headers(id, OK, false);
        scene.server.send_data(id, vec![0; 40_000].into(), Some(b""));
    }
    assert_eq!(scene.data_after(&[]), [(1, 10), (3, 10)]);
    // The window is below zero after the first of these.
    let shrunk = [setting(INITIAL_WINDOW_SIZE, 0), more_room(1, 15), more_room(3, 10)];
    assert_eq!(scene.data_after(&shrunk.concat()), [(1, 5)]);
    let turns = [(1, 16_384), (3, 16_384), (1, 16_384), (3, 16_358)];
    assert_eq!(scene.data_after(&setting(INITIAL_WINDOW_SIZE, 1 << 20)), turns);
    assert_eq!(scene.data_after(&more_room(0, 1 << 20)), [(1, 7_217), (3, 7_248)]);
}

#[test]
fn calls_that_are_cancelled_behind_a_full_window_leave_nothing() {
    let mut scene = Scene::greeted();
    for id in (1..20_000).step_by(2) {
        scene.feed(&[call(id), frame(DATA, 0, id, &[0; 900])].concat()).unwrap();
        scene.server.send_data(id, vec![0; 1_000].into(), None);
        scene.feed(&frame(RST_STREAM, 0, id, &CANCEL.to_be_bytes())).unwrap();
        assert_eq!(scene.read(id), Poll::Ready(Err(Reset)));
        scene.sent();
    }
    assert!(scene.server.memory() <= 1 << 10 && scene.server.ready.is_empty());
}

#[test]
fn a_faulty_or_surplus_call_is_refused_and_the_others_go_on() {
    let mut scene = Scene::greeted();
    let mut long = CALL.to_vec();
    hpack::put_plain(&mut long, "a", &[b'x'; 1_000]);
    let faulty =
        [frame(HEADERS, END_HEADERS, 1, &CALL[..2]), frame(HEADERS, END_HEADERS, 3, &long)];
    assert_eq!(scene.feed(&faulty.concat()), Ok(vec![]));
    let calls = Vec::from_iter((5..=21).step_by(2).flat_map(call));
    assert_eq!(scene.feed(&calls).unwrap().len(), 8);
    let reset = |id, code: u32| (RST_STREAM, 0, id, code.to_be_bytes().to_vec());
    let too_large = (HEADERS, END_HEADERS | END_STREAM, 3, b"\x08\x03431".to_vec());
    assert_eq!(scene.sent(), [reset(1, 1), too_large, reset(3, 0), reset(21, REFUSED_STREAM)]);
}

#[test]
fn a_client_that_still_sends_is_stopped_only_once_nobody_reads() {
    let mut scene = Scene::greeted();
    scene.data_after(&[setting(HEADER_TABLE_SIZE, 0), call(1)].concat());
    scene.server.send_headers(1, OK, true);
    scene.server.stop_sending(1);
    assert_eq!(scene.sent(), [(HEADERS, END_HEADERS | END_STREAM, 1, vec![hpack::NO_TABLE, 0x88])]);
    scene.server.stop_reading(1);
    scene.feed(&frame(DATA, END_STREAM, 1, b"late")).unwrap();
    assert_eq!(scene.sent(), [(RST_STREAM, 0, 1, vec![0; 4])]);
}

#[test]
fn a_client_that_pings_and_does_not_read_backs_up() {
    let mut scene = Scene::greeted();
    scene.feed(&frame(PING, 0, 0, &[1; 8]).repeat(10_000)).unwrap();
    assert!(scene.server.is_backed_up());
    assert_eq!(scene.sent(), vec![(PING, ACK, 0, vec![1; 8]); 10_000]);
    assert!(!scene.server.is_backed_up() && scene.server.ping() && !scene.server.ping());
    scene.feed(&frame(PING, ACK, 0, &[0; 8])).unwrap();
    assert!(scene.server.ping());
}

#[test]
fn broken_rules_end_the_connection() {
    let mut bomb = CALL.to_vec();
    hpack::put_coded(&mut bomb, "a", &[b'x'; 4_000], true);
    bomb.extend([0xbe; 20]);
    let begun = frame(HEADERS, 0, 3, &[0x83; 60_000]);
    for (bytes, error) in [
        (frame(DATA, 0, 1, &[0; 60_000]).repeat(2), Error::FlowControl),
        (frame(DATA, 0, 1, &[0; 70_000]), Error::FrameSize),
        (frame(DATA, END_STREAM, 1, b"x").repeat(2), Error::Protocol),
        (frame(DATA, PADDED, 1, &[1]), Error::Protocol),
        (frame(DATA, 0, 3, b"x"), Error::Protocol),
        (frame(PUSH_PROMISE, END_HEADERS, 1, &[0, 0, 0, 2]), Error::Protocol),
        (frame(PING, 0, 0, &[0; 7]), Error::FrameSize),
        (frame(HEADERS, END_HEADERS, 3, &bomb), Error::Compression),
        ([begun.clone(), call(5)].concat(), Error::Protocol),
        ([begun, frame(CONTINUATION, 0, 3, &[0x83; 9_000])].concat(), Error::OverLimit),
        (call(2), Error::Protocol),
        (more_room(1, 0), Error::Protocol),
        (more_room(0, WINDOW_MAX), Error::FlowControl),
        (setting(INITIAL_WINDOW_SIZE, WINDOW_MAX + 1), Error::FlowControl),
    ] {
        assert_eq!(Scene::greeted().feed(&[call(1), bytes].concat()), Err(error));
    }
    assert_eq!(Scene::new().feed(b"GET / HTTP/1.1\r\n"), Err(Error::Protocol));
}

#[test]
fn damaged_frames_cause_no_panic_and_keep_the_count_of_memory_right() {
    let (mut random, mut opened) = (SmallRng::seed_from_u64(1), 0);
    let mut block = CALL.to_vec();
    hpack::put_coded(&mut block, "te", b"trailers", true);
    for _ in 0..5_000 {
        let mut scene = Scene::greeted();
        for _ in 0..200 {
            let new = (scene.server.last_opened + 1) | 1;
            let (id, small) =
                (new.saturating_sub(random.random_range(2..8)) | 1, random.random::<u8>());
            let mut bytes = match random.random_range(0..if new == 1 { 1 } else { 6 }) {
                0 => frame(HEADERS, END_HEADERS, new, &block),
                1 => frame(RST_STREAM, 0, id, &[0; 4]),
                2 => more_room(id, 1 + u32::from(small)),
                3 => setting(INITIAL_WINDOW_SIZE, small.into()),
                _ => frame(DATA, u8::from(small < 20), id, &vec![1; small.into()]),
            };
            if random.random_ratio(1, 10) {
                let at = random.random_range(0..bytes.len());
                bytes[at] ^= 1 << random.random_range(0..8);
            }
            let Ok(events) = scene.feed(&bytes) else { break };
            for event in events {
                match event {
                    Event::Opened(id) => {
                        opened += 1;
                        scene.server.send_data(id, vec![0; small.into()].into(), Some(OK));
                    }
                    Event::Changed(id) if small % 8 == 0 => scene.server.stop_reading(id),
                    Event::Changed(id) if small % 2 == 0 => drop(scene.read(id)),
                    Event::Changed(_) => {}
                }
            }
            scene.sent();
            let Server { streams, inboxes, ready, .. } = &scene.server;
            assert_eq!(*inboxes, streams.values().map(|it| it.inbox.memory()).sum::<usize>());
            assert!(ready.iter().all(|id| streams.contains_key(id)));
        }
    }
    assert!(opened > 10_000, "{opened}");
}

#[test]
fn a_client_gets_each_of_many_bodies_echoed_through_small_windows() {
    let (mut scene, mut client) = (Scene::new(), Client::<usize>::default());
    let body = |number: usize| vec![number as u8; number * 200];
    let (mut deframer, mut bodies, mut answered) = (Deframer::for_client(), BTreeMap::new(), 0);
    for round in 0..500 {
        let each = |frame: Frame| {
            if let Some((number, response)) = client.receive(frame)? {
                assert!(response.is_ok && response.body == body(number), "{number}");
                answered += 1;
            }
            Ok(())
        };
        deframer.feed(&scene.written(), each).unwrap();
        if round == 0 {
            (0..200).for_each(|number| client.call(number, CALL.into(), body(number).into()));
        }
        for event in scene.feed(&std::mem::take(client.output().unwrap())).unwrap() {
            let Event::Opened(id) = event else { continue };
            let echo: &mut Vec<u8> = bodies.entry(id).or_default();
            while let Poll::Ready(Ok(Some(piece))) = scene.read(id) {
                echo.extend(piece);
            }
            scene.server.send_headers(id, OK, false);
            scene.server.send_data(id, echo.clone().into(), Some(b"\x00\x0bgrpc-status\x010"));
        }
    }
    assert_eq!((answered, scene.server.streams.len()), (200, 0));
}
