//! What RFC 5905 lets a server say besides the time.

use meridian_clock::ntp::{
    LEAP_DELETED, LEAP_INSERTED, LEAP_UNSYNCHRONISED, Mode, Packet, WireTime,
};
use meridian_clock::{Client, ClientOptions, Master, Moment, SourceOptions};
use meridian_time::{Monotonic, Span, Timestamp};

const MIDNIGHT: Timestamp = Timestamp::from_nanos(20_819 * 86_400 * 1_000_000_000);

/// A client of five servers, from ten seconds before midnight.
struct Scene {
    client: Client,
    now: Monotonic,
}

impl Scene {
    fn new() -> Self {
        let sources = vec![SourceOptions { name: String::new(), key: None }; 5];
        let options = ClientOptions::new(sources, 2, Span::from_millis(100), 1);
        Self { client: Client::new(options, Monotonic::ZERO), now: Monotonic::ZERO }
    }

    fn time(&self) -> Timestamp {
        MIDNIGHT - Span::from_secs(10) + (self.now - Monotonic::ZERO)
    }

    /// `alter` gets each server's place and true answer. Returns how often the clock was right, wrong and refusing.
    fn run(&mut self, millis: i64, alter: impl Fn(usize, Packet) -> Option<Packet>) -> [u32; 3] {
        let (end, mut counts) = (self.now + Span::from_millis(millis), [0; 3]);
        while self.now < end {
            while let Some((place, request)) = self.client.poll_transmit(self.now) {
                let (receive, transmit) = (self.time().into(), self.time().into());
                let origin = Packet::decode(&request, None).unwrap().transmit;
                let answer = Packet { origin, receive, transmit, ..Packet::request(0) };
                let answer = Packet { mode: Mode::Server, stratum: 1, precision: -20, ..answer };
                self.now += Span::from_micros(20);
                if let Some(answer) = alter(place, answer) {
                    self.client.receive(Some(place), &answer.encode(None), self.now, self.now);
                }
            }
            let reading = self.client.read(self.now);
            counts[reading.map_or(2, |it| usize::from(!it.contains(self.time())))] += 1;
            self.now = self.client.next_deadline();
        }
        counts
    }
}

#[test]
fn a_timestamp_of_zero_is_no_time() {
    let mut scene = Scene::new();
    scene.run(1_000, |_, answer| Some(answer));
    let zeroed = |_, answer| Some(Packet { receive: WireTime(0), transmit: WireTime(0), ..answer });
    assert!(matches!(scene.run(5_000, zeroed), [(1..), 0, 0]));
}

#[test]
fn servers_that_limit_the_rate_from_different_moments_are_asked_together() {
    for polls in [[3; 5], [1, 2, 3, 4, 4]] {
        let mut scene = Scene::new();
        for (kisser, poll) in polls.into_iter().enumerate() {
            scene.run(1_400, |_, answer| Some(answer));
            let kiss = |answer| Packet { stratum: 0, reference_id: *b"RATE", poll, ..answer };
            scene.run(200, |place, it| Some(if place == kisser { kiss(it) } else { it }));
        }
        let counts = scene.run(300_000, |_, answer| Some(answer));
        assert!(matches!(counts, [(1..), 0, 0]), "{polls:?}: {counts:?}");
    }
}

#[test]
fn a_holdover_ends_at_a_leap_second_unless_only_liars_have_warned_of_it() {
    for (leap, until_due) in [(LEAP_INSERTED, 9_000), (LEAP_DELETED, 8_000)] {
        for warning in [2, 3] {
            let mut scene = Scene::new();
            let warn = |place, it| Some(if place < warning { Packet { leap, ..it } } else { it });
            scene.run(1_000, warn);
            assert_eq!(scene.client.leap_warning() == leap, warning == 3);
            assert!(matches!(scene.run(until_due - 300, |_, _| None), [(1..), 0, 0]));
            scene.run(400, |_, _| None);
            let [served, _, refused] = scene.run(5_000, |_, _| None);
            assert_eq!([served == 0, refused == 0], [warning == 3, warning == 2]);
        }
    }
}

#[test]
fn a_master_passes_the_warning_on_and_tells_no_time_beyond_the_leap() {
    let mut scene = Scene::new();
    scene.run(1_000, |_, answer| Some(Packet { leap: LEAP_INSERTED, ..answer }));
    let Scene { client, now } = scene;
    let (estimate, leap) = (client.estimate(), client.leap_warning());
    let told_after = |millis| {
        let now = now + Span::from_millis(millis);
        let moment =
            Moment { received: now, now, estimate, line_id: None, leap, source_stratum: 0 };
        let answer = Master::new(None).answer(&Packet::request(1).encode(None), 0, moment);
        Packet::decode(&answer.unwrap(), None).unwrap().leap
    };
    assert_eq!([8_700, 9_010].map(told_after), [LEAP_INSERTED, LEAP_UNSYNCHRONISED]);
}

/// Two gaps of 32 s would outlast the holdover.
#[test]
fn servers_that_limit_the_rate_together_are_asked_again_after_one_gap() {
    for seconds in (1..40).step_by(3) {
        let mut scene = Scene::new();
        scene.run(seconds * 1_000, |_, answer| Some(answer));
        scene.run(200, |_, it| Some(Packet { stratum: 0, reference_id: *b"RATE", poll: 5, ..it }));
        assert!(matches!(scene.run(150_000, |_, answer| Some(answer)), [(1..), 0, 0]), "{seconds}");
    }
}
