//! One master as a client sees it: the requests it owes answers to, and a window of its samples.
//!
//! A request leaves before it arrives, so true time at sending was at most the master's `receive`
//! plus its bound. Likewise true time at the answer's arrival was at least its `transmit` less its
//! bound. Nothing is assumed about the paths: delay on one of them loosens one end of one sample,
//! and the window keeps the best of each end apart.

use std::collections::VecDeque;
use std::ops::Range;

use meridian_time::{Interval, LineId, Monotonic, Span, Timestamp};

use super::SourceOptions;
use super::kiss::Restraint;
use super::leap_second::Warning;
use crate::estimate::gap;
use crate::ntp::{self, Datagram, Mode, Packet, Reject};
use crate::{Drift, Estimate};

/// An answer is taken even if a few newer requests have left, so a slow path is not a dead one.
/// But no more: its sample would rest on how the counter ran long ago, when it may have been broken.
const OPEN_ROUNDS: usize = 4;

/// What the source's last answer said of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Claim {
    Locked,
    Holdover,
    Unsynchronised,
}

#[derive(Debug)]
pub(super) struct Source {
    pub options: SourceOptions,
    drift: Drift,
    offset: Span,
    /// The last few requests, oldest first: the nonce and time of sending of each that is unanswered.
    open: VecDeque<Option<(u64, Monotonic)>>,
    last_nonce: Option<u64>,
    /// Oldest first, each with when its request left. They all overlap.
    samples: VecDeque<(Monotonic, Estimate)>,
    /// The reference id in its last answer, and how many samples in a row have had it.
    named: ([u8; 4], usize),
    /// Whether what it says missed the clock's line when that was last looked at.
    pub has_left_line: bool,
    /// In its last answer. It means nothing from a stock server.
    pub line_id: Option<LineId>,
    /// In its last answer that told the time.
    pub warning: Option<Warning>,
    pub stratum: u8,
    /// If a request is wanted before the next round.
    pub wanted_from: Option<Monotonic>,
    pub last_answer: Option<(Monotonic, Claim)>,
    pub contradicted_itself_at: Option<Monotonic>,
    pub wrong_key_at: Option<Monotonic>,
    pub round_trip: Option<Span>,
    /// In its last answer that told the time.
    pub stated_bound: Option<Span>,
    pub restraint: Restraint,
    pub requests: u64,
    pub answers: u64,
}

impl Source {
    pub fn new(options: SourceOptions, drift: Drift, offset: Span) -> Self {
        Self {
            options,
            drift,
            offset,
            open: VecDeque::new(),
            last_nonce: None,
            samples: VecDeque::new(),
            named: Default::default(),
            has_left_line: false,
            line_id: None,
            warning: None,
            stratum: 0,
            wanted_from: None,
            last_answer: None,
            contradicted_itself_at: None,
            wrong_key_at: None,
            round_trip: None,
            stated_bound: None,
            restraint: Restraint::default(),
            requests: 0,
            answers: 0,
        }
    }

    pub fn request(&mut self, nonce: u64, now: Monotonic) -> Datagram {
        if self.open.len() == OPEN_ROUNDS {
            self.open.pop_front();
        }
        self.open.push_back(Some((nonce, now)));
        self.requests += 1;
        self.wanted_from.take_if(|from| *from <= now);
        Packet::request(nonce).encode(self.options.key.as_ref())
    }

    pub fn owes_answer(&self) -> bool {
        matches!(self.open.back(), Some(Some(_)))
    }

    /// When that request may leave. A source that owes an answer gets none, so a slow one is not crowded out.
    pub fn hurried_at(&self, gap: Span) -> Option<Monotonic> {
        let (wanted, (answered, _)) = self.wanted_from.zip(self.last_answer)?;
        matches!(self.open.back(), Some(None)).then_some(wanted.max(answered + gap))
    }

    /// Takes an answer into a window of at most `keep` samples.
    pub fn take(&mut self, bytes: &[u8], received: Monotonic, keep: usize) -> Result<(), Reject> {
        let (packet, sent) = self.authenticate(bytes, received)?;
        if self.restraint.hear(&packet) {
            // Answers to these would ask the same again.
            self.open.clear();
        }
        let Some(bound) = packet.error_bound() else {
            self.last_answer = Some((received, Claim::Unsynchronised));
            self.make_room(keep);
            return Ok(());
        };
        // It stands for an unknown time, and would be read as a moment in 2036.
        if packet.receive.0 == 0 || packet.transmit.0 == 0 {
            self.contradicted_itself_at = Some(received);
            return Err(Reject::Implausible);
        }
        let [arrived, left] =
            [packet.receive, packet.transmit].map(|it| it.to_timestamp() + self.offset);
        let at_sending = Interval { earliest: Timestamp::ZERO, latest: arrived + bound };
        let drift = self.drift;
        let latest = Estimate { at: sent, interval: at_sending, drift }.project(received).latest;
        let interval = Interval { earliest: left - bound, latest };
        // A round trip in no time means that the counter is standing still.
        if received <= sent || interval.earliest > interval.latest {
            self.contradicted_itself_at = Some(received);
            return Err(Reject::Implausible);
        }
        if self.interval(received).is_some_and(|known| gap(known, interval).is_some()) {
            // It lied then or lies now, or our counter broke. The agreement will tell which.
            self.contradicted_itself_at = Some(received);
            self.samples.clear();
        }
        self.make_room(keep);
        self.samples.push_back((sent, Estimate { at: received, interval, drift }));
        let before = if self.named.0 == packet.reference_id { self.named.1 } else { 0 };
        self.named = (packet.reference_id, keep.min(before + 1));
        // Another offset makes another line.
        self.line_id = (packet.reference.0 != 0)
            .then(|| LineId(packet.reference.to_timestamp() + self.offset));
        let holdover = packet.reference_id == ntp::REFERENCE_HOLDOVER;
        self.last_answer = Some((received, if holdover { Claim::Holdover } else { Claim::Locked }));
        self.warning = Warning::in_packet(&packet, self.offset);
        self.stratum = packet.stratum;
        self.stated_bound = Some(bound);
        self.round_trip = Some((received - sent) - (left - arrived));
        Ok(())
    }

    fn make_room(&mut self, keep: usize) {
        if self.samples.len() == keep {
            self.samples.pop_front();
        }
    }

    /// The packet and when its request left, if it is the first answer to an open request.
    fn authenticate(
        &mut self,
        bytes: &[u8],
        received: Monotonic,
    ) -> Result<(Packet, Monotonic), Reject> {
        let packet = Packet::decode(bytes, self.options.key.as_ref()).inspect_err(|&reject| {
            if reject == Reject::WrongKey {
                self.wrong_key_at = Some(received);
            }
        })?;
        if packet.mode != Mode::Server {
            return Err(Reject::Unsolicited);
        }
        let nonce = packet.origin.0;
        let answered = self.open.iter_mut().find_map(|it| it.take_if(|open| open.0 == nonce));
        let Some((_, sent)) = answered else {
            let replayed = self.last_nonce == Some(nonce);
            return Err(if replayed { Reject::Replayed } else { Reject::Unsolicited });
        };
        self.last_nonce = Some(nonce);
        self.answers += 1;
        Ok((packet, sent))
    }

    /// The best lower end and the best upper end in the window, aged to `now`.
    pub fn interval(&self, now: Monotonic) -> Option<Interval> {
        best_ends(self.samples.iter(), now)
    }

    /// The same of the samples under its present name. It has taken the earlier ones back.
    pub fn named_interval(&self, now: Monotonic) -> Option<Interval> {
        best_ends(self.named_samples(), now)
    }

    /// The moments that it answered both before and after, alike, narrowly and under one name.
    pub fn steady(&self) -> Option<Range<Monotonic>> {
        let narrow = || self.named_samples().filter(|(_, it)| it.read(it.at).is_ok());
        Some(narrow().next()?.1.at..narrow().map(|&(asked, _)| asked).max()?)
    }

    fn named_samples(&self) -> impl Iterator<Item = &(Monotonic, Estimate)> {
        self.samples.iter().skip(self.samples.len().saturating_sub(self.named.1))
    }

    /// If it has samples: when we asked the first question since then, and how long answers take.
    pub fn awaited(&self) -> Option<(Monotonic, Span)> {
        let &(answered, _) = self.samples.back()?;
        let mut asked = self.open.iter().flatten().map(|&(_, at)| at);
        asked.find(|&at| at > answered).zip(self.round_trip)
    }

    /// When it was last asked, if it answered that the time is at most `latest` now.
    pub fn bore_out(&self, latest: Timestamp, now: Monotonic) -> Option<Monotonic> {
        let near = self.samples.iter().filter(|(_, it)| it.project(now).latest <= latest);
        near.map(|&(asked, _)| asked).max()
    }

    pub fn has_told_time_since(&self, since: Monotonic) -> bool {
        self.last_answer.is_some_and(|(at, claim)| at >= since && claim != Claim::Unsynchronised)
    }

    pub fn expire(&mut self, received_before: Monotonic, asked_before: Option<Monotonic>) {
        self.samples.retain(|&(asked, it)| it.at >= received_before && Some(asked) >= asked_before);
    }

    /// Drops everything that was measured with the counter, open requests included.
    pub fn forget(&mut self) {
        self.open.clear();
        self.samples.clear();
        (self.last_answer, self.warning) = (None, None);
        self.contradicted_itself_at = None;
        self.wrong_key_at = None;
    }
}

fn best_ends<'a>(
    samples: impl Iterator<Item = &'a (Monotonic, Estimate)>,
    now: Monotonic,
) -> Option<Interval> {
    samples.map(|(_, sample)| sample.project(now)).reduce(|a, b| Interval {
        earliest: a.earliest.max(b.earliest),
        latest: a.latest.min(b.latest),
    })
}

#[test]
fn a_late_answer_is_taken_for_a_few_rounds_even_if_all_later_ones_have_come() {
    use crate::{Master, Moment};
    for (later_rounds, taken) in [(3, Ok(())), (4, Err(Reject::Unsolicited))] {
        let drift = Drift::UNDER_SERVERS;
        let mut source =
            Source::new(SourceOptions { name: String::new(), key: None }, drift, Span::ZERO);
        let at = |ms| Monotonic::ZERO + Span::from_millis(ms);
        let ask = |source: &mut Source, round: i64| {
            let now = at(100 * round);
            let time = Timestamp::from_nanos(1_800_000_000_000_000_000) + (now - Monotonic::ZERO);
            let interval = Interval { earliest: time, latest: time };
            let moment = Moment {
                source_stratum: 0,
                received: now,
                now,
                estimate: Some(Estimate { at: now, interval, drift }),
                line_id: None,
                leap: crate::ntp::LEAP_NONE,
            };
            Master::new(None).answer(&source.request(round as u64 + 1, now), 0, moment).unwrap()
        };
        let late = ask(&mut source, 0);
        for round in 1..=later_rounds {
            let answer = ask(&mut source, round);
            assert_eq!(source.take(&answer, at(100 * round + 1), 8), Ok(()));
        }
        assert_eq!(source.take(&late, at(100 * later_rounds + 2), 8), taken);
    }
}
