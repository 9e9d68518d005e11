//! A time master's answers. All that it keeps for a client is a node's counts (see [`reminders`]), so a
//! replayed request costs one more answer, which its receiver drops.
//!
//! Invariant, unless it is told to lie: true time was within the stated bound of `receive` when the
//! request arrived, and of `transmit` at a moment before the answer left.

use std::collections::BTreeMap;

use meridian_time::{Interval, LineId, Monotonic, Reminder, Span};

use crate::ntp::{self, Datagram, Dropped, Key, Mode, Packet, Reject, WireSpan, WireTime};
use crate::reminders::{self, Counts};
use crate::{Estimate, Fault, Lie};

/// A master that has not heard its reference for this long says so.
pub(crate) const HOLDOVER_AFTER: Span = Span::from_secs(1);
/// Between two requests to a real source, the bound grows by about 0.1 ms.
pub const SOURCE_POLL: Span = Span::from_millis(500);
/// About a microsecond, which clients add to the bound. It covers every rounding to nanoseconds.
const PRECISION: i8 = -20;

/// What a master knows as it answers one request.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// The master's counter at, or any time after, the request's arrival.
    pub received: Monotonic,
    /// Its counter at, or any time before, the answer's departure.
    pub now: Monotonic,
    /// Its newest knowledge of the reference, usually from a [`Client`](crate::Client) of it.
    pub estimate: Option<Estimate>,
    /// It travels as NTP's reference timestamp.
    pub line_id: Option<LineId>,
    /// See [`Client::leap_warning`](crate::Client::leap_warning).
    pub leap: u8,
    /// That of the NTP server which it follows. A reference or a device has 0.
    pub source_stratum: u8,
}

#[derive(Debug, Default)]
pub struct Master {
    key: Option<Key>,
    /// What a reference names in place of its source.
    reference_id: Option<[u8; 4]>,
    faults: Faults,
    counts: Counts,
    unsaved: Option<reminders::Record>,
    /// The last records of the counts that go to the disk, by place.
    on_disk: BTreeMap<usize, reminders::RecordBytes>,
    due_on_disk: Option<reminders::Record>,
    answered: u64,
    dropped: Dropped,
}

#[derive(Debug, Default)]
struct Faults {
    /// The error to admit to, and the last estimate from before the loss.
    lost_reference: Option<(Span, Option<Estimate>)>,
    /// The lie, and when it began.
    lie: Option<(Lie, Monotonic)>,
    widen: Span,
    queue: Span,
    slow: Span,
}

impl Master {
    pub fn new(key: Option<Key>) -> Self {
        Self { key, ..Self::default() }
    }

    /// At a start, with the records that the last process has left.
    pub fn recall(&mut self, memory: &[u8]) {
        self.counts = Counts::recall(memory);
    }

    /// To be saved before the last answer leaves.
    pub fn take_record(&mut self) -> Option<reminders::Record> {
        self.unsaved.take()
    }

    /// To be taken after each answer: a changed record that is to outlast a reboot too, with its offset in that file.
    pub fn take_disk_record(&mut self) -> Option<reminders::Record> {
        self.due_on_disk.take()
    }

    /// A reference takes a new name with each new time, so that two like answers with one name show
    /// that it was not put right in between.
    pub(crate) fn rename(&mut self, reference_id: [u8; 4]) {
        self.reference_id = Some(reference_id);
    }

    /// Takes on a master's fault, or heals. Faults of the oscillator are the driver's to apply.
    pub fn inject(&mut self, fault: Fault, now: Monotonic) {
        match fault {
            Fault::LoseReference(error) => self.faults.lost_reference = Some((error, None)),
            Fault::Lie(lie) => self.faults.lie = Some((lie, now)),
            Fault::Widen(width) => self.faults.widen = width,
            Fault::Queue(delay) => self.faults.queue = delay,
            Fault::Slow(delay) => self.faults.slow = delay,
            Fault::Heal => self.faults = Faults::default(),
            Fault::Drift { .. }
            | Fault::Jump(_)
            | Fault::Stall(_)
            | Fault::Freeze(_)
            | Fault::NewGeneration => {}
        }
    }

    /// How long the driver should hold each request back, under [`Fault::Queue`] and [`Fault::Slow`].
    pub fn queue_delay(&self) -> Span {
        self.faults.queue + self.faults.slow
    }

    /// The answer to one datagram, unless it is dropped. `client` is any number that tells clients
    /// apart; only [`Lie::Split`] looks at it.
    pub fn answer(&mut self, datagram: &[u8], client: u64, moment: Moment) -> Option<Datagram> {
        if let Some(question) = reminders::decode_question(datagram, self.key.as_ref()) {
            return Some(self.remember(question));
        }
        let request = Packet::decode(datagram, self.key.as_ref())
            .and_then(|p| if p.mode == Mode::Client { Ok(p) } else { Err(Reject::Unsolicited) })
            .inspect_err(|&reject| self.dropped.count(reject))
            .ok()?;
        let blank = Packet {
            leap: ntp::LEAP_UNSYNCHRONISED,
            version: request.version,
            mode: Mode::Server,
            poll: request.poll,
            precision: PRECISION,
            reference_id: *b"INIT",
            origin: request.transmit,
            ..Packet::default()
        };
        self.answered += 1;
        Some(self.stamp(blank, client, moment).unwrap_or(blank).encode(self.key.as_ref()))
    }

    fn remember(&mut self, question: Reminder) -> Datagram {
        let (answer, ceiling) = self.counts.hear(question);
        self.unsaved = Some(reminders::record(answer.id, answer.count));
        let lasting = ceiling.unwrap_or(answer);
        let record = reminders::record(lasting.id, lasting.count).1;
        if let Some(place) = lasting.place_on_disk()
            && self.on_disk.insert(place, record) != Some(record)
        {
            self.due_on_disk = Some((place * reminders::RECORD_BYTES, record));
        }
        reminders::encode_answer(answer, self.key.as_ref())
    }

    pub fn key(&self) -> Option<&Key> {
        self.key.as_ref()
    }

    pub fn answered(&self) -> u64 {
        self.answered
    }

    pub fn dropped(&self) -> Dropped {
        self.dropped
    }

    /// Fills in the times, or gives `None` if the master cannot bound its error.
    fn stamp(&mut self, blank: Packet, client: u64, moment: Moment) -> Option<Packet> {
        let Moment { received, now, estimate, line_id, leap, source_stratum } = moment;
        let (estimate, admitted) = match &mut self.faults.lost_reference {
            Some((error, held)) => {
                *held = held.or(estimate);
                ((*held)?, *error)
            }
            None => (estimate?, Span::ZERO),
        };
        if now < estimate.at {
            return None;
        }
        let holdover = self.faults.lost_reference.is_some() || now - estimate.at > HOLDOVER_AFTER;
        let left = (now - self.faults.slow).max(received.min(now));
        let (arrival, departure) = (estimate.project(received), estimate.project(left));
        // Its clock drops the estimate only when it next wakes.
        if ntp::leap_due(leap, estimate.interval.earliest)
            .is_some_and(|due| departure.latest >= due)
        {
            return None;
        }
        let mut bound = arrival.error_bound().max(departure.error_bound())
            + admitted
            + scale(self.faults.widen, 1, 2);
        // Being really wrong, within the admitted error, catches a client that trusts the middle.
        let mut shift = scale(admitted, 3, 4);
        if let Some((lie, since)) = self.faults.lie {
            shift += lie.offset(client, now - since);
            if matches!(lie, Lie::Narrow(_)) {
                bound = Span::ZERO;
            }
        }
        let middle = |interval: Interval| {
            let time = interval.earliest + interval.error_bound() + shift;
            WireTime::can_hold(time).then(|| WireTime::from(time))
        };
        let source = if holdover { ntp::REFERENCE_HOLDOVER } else { *b"GPS\0" };
        Some(Packet {
            leap,
            // Clients would take one more for no time at all.
            stratum: (source_stratum.saturating_add(1 + u8::from(holdover))).min(ntp::STRATUM_MAX),
            root_dispersion: WireSpan::covering(bound)?,
            reference_id: self.reference_id.unwrap_or(source),
            reference: line_id.map(|it| it.0.into()).unwrap_or_default(),
            receive: middle(arrival)?,
            transmit: middle(departure)?,
            ..blank
        })
    }
}

impl Lie {
    fn offset(self, client: u64, age: Span) -> Span {
        match self {
            Self::Offset(offset) | Self::Narrow(offset) => offset,
            Self::Slide { ppb } => scale(age, ppb, 1_000_000_000),
            Self::Split(most) => {
                // Fibonacci hashing, so that neighbouring clients are told very different times.
                let share = client.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                scale(most, share as i64, i64::MAX)
            }
        }
    }
}

fn scale(span: Span, numerator: i64, denominator: i64) -> Span {
    let nanos = i128::from(span.as_nanos()) * i128::from(numerator) / i128::from(denominator);
    Span::from_nanos(nanos.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
}
