//! Asks one NTP server on a master's behalf, and heeds its kisses-of-death (RFC 5905, section 7.4).

use meridian_time::{Interval, Monotonic, Span};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::ntp::{Datagram, Key, Mode, Packet};
use crate::requests::{Requests, Trip};
use crate::{Drift, Estimate};

/// Between two requests to a real source, the bound grows by about 0.1 ms.
pub const SOURCE_POLL: Span = Span::from_millis(500);
/// A source that has yet to tell the time is asked again so soon, and then half as often each time.
const RETRY_MIN: Span = Span::from_millis(20);
const GAP_FIRST: Span = Span::from_secs(1);
/// RFC 8633 asks for a limit, so that one packet cannot silence a source for days.
const GAP_MAX: Span = Span::from_secs(1_024);
/// After so many answers in a row the gap is halved.
const ANSWERS_TO_RELAX: u32 = 64;

#[derive(Debug)]
pub struct Follower {
    key: Option<Key>,
    poll: Span,
    retry: Span,
    rng: SmallRng,
    requests: Requests<4>,
    last_request: Option<Monotonic>,
    is_denied: bool,
    /// The least time between two requests that the server has asked for.
    gap: Option<Span>,
    answers: u32,
}

impl Follower {
    pub fn new(key: Option<Key>, poll: Span, seed: u64) -> Self {
        Self {
            key,
            poll,
            retry: RETRY_MIN,
            rng: SmallRng::seed_from_u64(seed),
            requests: Requests::default(),
            last_request: None,
            is_denied: false,
            gap: None,
            answers: 0,
        }
    }

    /// What the server has asked of us, if anything, as the rest of a sentence about it.
    pub fn restraint(&self) -> Option<String> {
        let slowed = self.gap.map(|it| format!("limits our rate, and is asked every {it}"));
        let denied = || "has denied access, and is not asked until a restart".into();
        self.is_denied.then(denied).or(slowed)
    }

    pub fn next_deadline(&self) -> Monotonic {
        match self.last_request {
            _ if self.is_denied => Monotonic::MAX,
            Some(last) => last + self.gap.unwrap_or(self.poll.min(self.retry)),
            None => Monotonic::ZERO,
        }
    }

    pub fn poll_transmit(&mut self, now: Monotonic) -> Option<Datagram> {
        // A counter that has gone back is no reason to wait.
        let is_early =
            self.last_request.is_some_and(|it| (it..self.next_deadline()).contains(&now));
        if self.is_denied || is_early {
            return None;
        }
        (self.last_request, self.retry) = (Some(now), self.retry * 2);
        Some(Packet::request(self.requests.open(self.rng.random(), now)).encode(self.key.as_ref()))
    }

    /// What the server says of the time, if this is its answer and had arrived by `received`.
    pub fn receive(&mut self, datagram: &[u8], received: Monotonic) -> Option<Estimate> {
        let packet = Packet::decode(datagram, self.key.as_ref()).ok()?;
        let nonce = (packet.mode == Mode::Server).then_some(packet.origin.0)?;
        let sent = self.requests.close(nonce).ok()?;
        self.heed(&packet);
        // Zero stands for an unknown time, and would be read as a moment in 2036.
        let bound =
            packet.error_bound().filter(|_| packet.receive.0 != 0 && packet.transmit.0 != 0)?;
        let [arrived, left] = [packet.receive, packet.transmit].map(|it| it.to_timestamp());
        let trip = Trip { sent, received, held: left - arrived };
        self.retry = self.poll;
        trip.carry(Interval::point(left).widened(bound), Drift::UNDER_SERVERS).ok()
    }

    fn heed(&mut self, answer: &Packet) {
        match (answer.stratum, &answer.reference_id) {
            (0, b"DENY" | b"RSTR") => self.is_denied = true,
            (0, b"RATE") => {
                let asked = GAP_FIRST * (1 << answer.poll.clamp(0, 16));
                let doubled = self.gap.map_or(GAP_FIRST, |gap| gap * 2);
                (self.gap, self.answers) = (Some(doubled.max(asked).min(GAP_MAX)), 0);
                // Answers to these would ask the same again.
                self.requests.forget();
            }
            _ => {
                self.answers = (self.answers + 1) % ANSWERS_TO_RELAX;
                if self.answers == 0 {
                    self.gap = self.gap.map(|gap| gap.ppm(500_000)).filter(|&gap| gap >= GAP_FIRST);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a server that always answers with `code` is asked within a minute.
    fn requests(code: [u8; 4], echoes: bool) -> Vec<i64> {
        let (mut follower, mut asked) = (Follower::new(None, SOURCE_POLL, 1), vec![]);
        let mut now = Monotonic::ZERO;
        while now < Monotonic::ZERO + Span::from_secs(60) {
            let request = follower.poll_transmit(now).unwrap();
            asked.push(now.as_nanos() / 1_000_000_000);
            let mut origin = Packet::decode(&request, None).unwrap().transmit;
            origin.0 ^= u64::from(!echoes);
            let kiss =
                Packet { mode: Mode::Server, reference_id: code, origin, ..Packet::request(0) };
            assert_eq!(follower.receive(&kiss.encode(None), now), None);
            now = follower.next_deadline();
        }
        asked
    }

    #[test]
    fn a_server_that_denies_access_is_never_asked_again() {
        for code in [*b"DENY", *b"RSTR"] {
            assert_eq!(requests(code, true), [0]);
        }
    }

    #[test]
    fn a_timestamp_of_zero_is_no_time() {
        for (receive, transmit, is_taken) in [(0, 1, false), (1, 0, false), (1, 1, true)] {
            let mut follower = Follower::new(None, SOURCE_POLL, 1);
            let request = follower.poll_transmit(Monotonic::ZERO).unwrap();
            let origin = Packet::decode(&request, None).unwrap().transmit;
            let [receive, transmit] = [receive, transmit].map(crate::ntp::WireTime);
            let answer = Packet {
                mode: Mode::Server,
                stratum: 1,
                origin,
                receive,
                transmit,
                ..Packet::request(0)
            };
            assert_eq!(
                follower.receive(&answer.encode(None), Monotonic::from_nanos(9)).is_some(),
                is_taken
            );
        }
    }

    #[test]
    fn each_kiss_for_the_rate_doubles_the_gap() {
        assert_eq!(requests(*b"RATE", true), [0, 1, 3, 7, 15, 31]);
    }

    #[test]
    fn a_kiss_that_answers_no_request_or_has_another_code_changes_nothing() {
        assert!(requests(*b"DENY", false).len() >= 120);
        assert!(requests(*b"INIT", true).len() >= 120);
    }
}
