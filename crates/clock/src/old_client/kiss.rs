//! What a client owes a server that has sent it a kiss-of-death (RFC 5905, section 7.4).

use meridian_time::{Monotonic, Span};

use super::Doubt;
use crate::ntp::Packet;

const GAP_FIRST: Span = Span::from_secs(1);
/// RFC 8633 asks for a limit, so that one packet cannot silence a source for days.
const GAP_MAX: Span = Span::from_secs(1_024);
/// After so many answers in a row the gap is halved.
const ANSWERS_TO_RELAX: u32 = 64;

#[derive(Debug, Default)]
pub(super) struct Restraint {
    is_denied: bool,
    /// The least time between two requests.
    gap: Option<Span>,
    last_request: Option<Monotonic>,
    answers: u32,
}

impl Restraint {
    /// Takes an answer to one of our requests, and returns whether it asks us to hold back.
    pub fn hear(&mut self, answer: &Packet) -> bool {
        match (answer.stratum, &answer.reference_id) {
            (0, b"DENY" | b"RSTR") => self.is_denied = true,
            (0, b"RATE") => {
                let asked = GAP_FIRST * (1 << answer.poll.clamp(0, 16));
                let doubled = self.gap.map_or(GAP_FIRST, |gap| gap * 2);
                (self.gap, self.answers) = (Some(doubled.max(asked).min(GAP_MAX)), 0);
            }
            _ => {
                self.answers = (self.answers + 1) % ANSWERS_TO_RELAX;
                if self.answers == 0 {
                    let halved = self.gap.map(|gap| Span::from_nanos(gap.as_nanos() / 2));
                    self.gap = halved.filter(|&gap| gap >= GAP_FIRST);
                }
                return false;
            }
        }
        true
    }

    pub fn is_due(&self, now: Monotonic) -> bool {
        // A counter that has gone back is no reason to wait.
        let is_early = |(gap, last): (Span, Monotonic)| (last..last + gap).contains(&now);
        !self.is_denied && !self.gap.zip(self.last_request).is_some_and(is_early)
    }

    /// Whether a request may leave in the round that began at `round`, in which case it must.
    ///
    /// Only samples from about one moment make an agreement. So a source that has a gap is not spent on a round that `is_futile`.
    pub fn admit(&mut self, round: Monotonic, is_futile: bool) -> bool {
        let is_admitted = self.is_due(round) && !(is_futile && self.gap.is_some());
        if is_admitted {
            self.last_request = Some(round);
        }
        is_admitted
    }

    pub fn doubt(&self) -> Option<Doubt> {
        let slowed = self.gap.map(|every| Doubt::RateLimited { every });
        self.is_denied.then_some(Doubt::Denied).or(slowed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ntp::Mode;
    use crate::{Client, ClientOptions, SourceOptions};

    /// The seconds at which a server that always answers with `code` is asked within a minute.
    fn requests(code: [u8; 4], echoes: bool) -> (Vec<i64>, Option<Doubt>) {
        let source = SourceOptions { name: String::new(), key: None };
        let options = ClientOptions::new(vec![source], 0, Span::from_millis(100), 1);
        let (mut client, mut asked) = (Client::new(options, Monotonic::ZERO), vec![]);
        let mut now = Monotonic::ZERO;
        while now < Monotonic::ZERO + Span::from_secs(60) {
            while let Some((_, request)) = client.poll_transmit(now) {
                asked.push(now.as_nanos() / 1_000_000_000);
                let mut origin = Packet::decode(&request, None).unwrap().transmit;
                origin.0 ^= u64::from(!echoes);
                let kiss =
                    Packet { mode: Mode::Server, reference_id: code, origin, ..Packet::request(0) };
                client.receive(Some(0), &kiss.encode(None), now, now);
            }
            now = client.next_deadline();
        }
        (asked, client.diagnostics(now).sources[0].doubt)
    }

    #[test]
    fn a_server_that_denies_access_is_never_asked_again() {
        for code in [*b"DENY", *b"RSTR"] {
            assert_eq!(requests(code, true), (vec![0], Some(Doubt::Denied)));
        }
    }

    #[test]
    fn each_kiss_for_the_rate_doubles_the_gap() {
        let doubt = Doubt::RateLimited { every: Span::from_secs(32) };
        assert_eq!(requests(*b"RATE", true), (vec![0, 1, 3, 7, 15, 31], Some(doubt)));
    }

    #[test]
    fn a_kiss_that_answers_no_request_or_has_another_code_changes_nothing() {
        assert!(requests(*b"DENY", false).0.len() > 500);
        assert!(requests(*b"INIT", true).0.len() > 500);
    }
}
