//! NTPv4 on the wire (RFC 5905), authenticated with AES-CMAC (RFC 8573).
//!
//! A master's error bound travels as root dispersion, so stock NTP servers and clients interoperate.
//! Decoding is total: any bytes give a [`Packet`] or a [`Reject`], never a panic.

mod key;
#[cfg(test)]
mod tests;

use std::ops::Deref;

use meridian_time::{Span, Timestamp};
use serde::{Deserialize, Serialize};

pub use key::Key;
pub(crate) use key::TRAILER_LEN;

pub(crate) const HEADER_LEN: usize = 48;
/// The header, a key id and a 16-byte tag.
pub const DATAGRAM_LEN_MAX: usize = HEADER_LEN + key::TRAILER_LEN;

pub const LEAP_NONE: u8 = 0;
pub const LEAP_UNSYNCHRONISED: u8 = 3;
pub const STRATUM_MAX: u8 = 15;

const NANOS_PER_SEC: i64 = 1_000_000_000;
const SECS_FROM_1900_TO_1970: i64 = 2_208_988_800;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    #[default]
    Client = 3,
    Server = 4,
}

/// Seconds since 1900 in 32.32 fixed point. A client puts a nonce here instead of its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WireTime(pub u64);

/// Seconds in 16.16 fixed point: steps of 15.3 µs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WireSpan(pub u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Packet {
    pub leap: u8,
    pub version: u8,
    pub mode: Mode,
    pub stratum: u8,
    pub poll: i8,
    /// The sender's timestamps are good to 2^precision seconds.
    pub precision: i8,
    pub root_delay: WireSpan,
    pub root_dispersion: WireSpan,
    pub reference_id: [u8; 4],
    pub reference: WireTime,
    pub origin: WireTime,
    pub receive: WireTime,
    pub transmit: WireTime,
}

/// An encoded packet, held without allocating.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Datagram {
    bytes: [u8; DATAGRAM_LEN_MAX],
    len: usize,
}

impl Datagram {
    pub(crate) fn signed(header: [u8; HEADER_LEN], key: Option<&Key>) -> Self {
        let mut bytes = [0; DATAGRAM_LEN_MAX];
        bytes[..HEADER_LEN].copy_from_slice(&header);
        let Some(key) = key else { return Self { bytes, len: HEADER_LEN } };
        bytes[HEADER_LEN..].copy_from_slice(&key.sign(&header));
        Self { bytes, len: DATAGRAM_LEN_MAX }
    }
}

impl Deref for Datagram {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Why a datagram was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reject {
    Short,
    Malformed,
    WrongKey,
    /// A second copy of the last answer taken from that source.
    Replayed,
    /// It answers no open request. Older replays count here too.
    Unsolicited,
    /// Its times cannot be true: one is zero, or the answer took longer than the round trip.
    Implausible,
}

/// Datagrams dropped since the start, by [`Reject`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped {
    pub short: u64,
    pub malformed: u64,
    pub wrong_key: u64,
    pub replayed: u64,
    pub unsolicited: u64,
    pub implausible: u64,
}

impl Dropped {
    pub(crate) fn count(&mut self, reject: Reject) {
        *match reject {
            Reject::Short => &mut self.short,
            Reject::Malformed => &mut self.malformed,
            Reject::WrongKey => &mut self.wrong_key,
            Reject::Replayed => &mut self.replayed,
            Reject::Unsolicited => &mut self.unsolicited,
            Reject::Implausible => &mut self.implausible,
        } += 1;
    }

    pub fn total(&self) -> u64 {
        let Self { short, malformed, wrong_key, replayed, unsolicited, implausible } = self;
        short + malformed + wrong_key + replayed + unsolicited + implausible
    }
}

impl Packet {
    /// A request that gives away nothing but `nonce`, which the answer must echo as its origin.
    pub fn request(nonce: u64) -> Self {
        Self { version: 4, transmit: WireTime(nonce), ..Self::default() }
    }

    pub fn encode(&self, key: Option<&Key>) -> Datagram {
        let mut bytes = [0; HEADER_LEN];
        let flags = self.leap << 6 | self.version << 3 | self.mode as u8;
        bytes[..4].copy_from_slice(&[flags, self.stratum, self.poll as u8, self.precision as u8]);
        bytes[4..8].copy_from_slice(&self.root_delay.0.to_be_bytes());
        bytes[8..12].copy_from_slice(&self.root_dispersion.0.to_be_bytes());
        bytes[12..16].copy_from_slice(&self.reference_id);
        let times = [self.reference, self.origin, self.receive, self.transmit];
        for (field, time) in bytes[16..HEADER_LEN].chunks_exact_mut(8).zip(times) {
            field.copy_from_slice(&time.0.to_be_bytes());
        }
        Datagram::signed(bytes, key)
    }

    /// With a key, only packets signed by it decode. Without, only bare headers do.
    pub fn decode(bytes: &[u8], key: Option<&Key>) -> Result<Self, Reject> {
        let (header, trailer) = bytes.split_first_chunk::<HEADER_LEN>().ok_or(Reject::Short)?;
        let version = header[0] >> 3 & 7;
        let mode = match (version, header[0] & 7) {
            (3 | 4, 3) => Mode::Client,
            (3 | 4, 4) => Mode::Server,
            _ => return Err(Reject::Malformed),
        };
        match (key, trailer.len()) {
            (None, 0) => {}
            (Some(key), _) if key.signed(header, trailer) => {}
            (_, 0 | key::TRAILER_LEN) => return Err(Reject::WrongKey),
            _ => return Err(Reject::Malformed),
        }
        let word = |at: usize| std::array::from_fn(|i| header[at + i]);
        let time =
            |at: usize| WireTime(u64::from_be_bytes(std::array::from_fn(|i| header[at + i])));
        Ok(Self {
            leap: header[0] >> 6,
            version,
            mode,
            stratum: header[1],
            poll: header[2] as i8,
            precision: header[3] as i8,
            root_delay: WireSpan(u32::from_be_bytes(word(4))),
            root_dispersion: WireSpan(u32::from_be_bytes(word(8))),
            reference_id: word(12),
            reference: time(16),
            origin: time(24),
            receive: time(32),
            transmit: time(40),
        })
    }

    /// How far from true time the sender says its timestamps may be: NTP's root distance plus its
    /// precision. `None` if it makes no claim.
    pub fn error_bound(&self) -> Option<Span> {
        if self.leap == LEAP_UNSYNCHRONISED || !(1..=STRATUM_MAX).contains(&self.stratum) {
            return None;
        }
        let precision = match self.precision {
            ..0 => (NANOS_PER_SEC >> self.precision.unsigned_abs().min(31)) + 1,
            0.. => NANOS_PER_SEC << self.precision.min(16),
        };
        let half_delay = WireSpan(self.root_delay.0.div_ceil(2));
        Some(self.root_dispersion.to_span() + half_delay.to_span() + Span::from_nanos(precision))
    }
}

/// The answer of a plain NTP server, whose times are each within `bound` of true time.
pub fn serve(
    request: &[u8],
    key: Option<&Key>,
    arrived: Timestamp,
    leaves: Timestamp,
    bound: Span,
) -> Option<Datagram> {
    answer(request, key, Some((arrived, leaves, bound))).ok()
}

/// Without `times`, or with ones that the wire cannot hold, it says that it does not know the time.
pub(crate) fn answer(
    request: &[u8],
    key: Option<&Key>,
    times: Option<(Timestamp, Timestamp, Span)>,
) -> Result<Datagram, Reject> {
    let request = Packet::decode(request, key)?;
    if request.mode != Mode::Client {
        return Err(Reject::Unsolicited);
    }
    let blank = Packet {
        leap: LEAP_UNSYNCHRONISED,
        version: request.version,
        mode: Mode::Server,
        poll: request.poll,
        // About a microsecond, which clients add to the bound. It covers every rounding to nanoseconds.
        precision: -20,
        reference_id: *b"INIT",
        origin: request.transmit,
        ..Packet::default()
    };
    let wire = |time| WireTime::can_hold(time).then(|| WireTime::from(time));
    let stamped = times.and_then(|(arrived, leaves, bound)| {
        Some(Packet {
            leap: LEAP_NONE,
            stratum: 1,
            root_dispersion: WireSpan::covering(bound)?,
            reference_id: *b"MRDN",
            receive: wire(arrived)?,
            transmit: wire(leaves)?,
            ..blank
        })
    });
    Ok(stamped.unwrap_or(blank).encode(key))
}

impl WireTime {
    /// Whether `time` survives the wire, whose 136 years we take to be 1968 to 2104.
    pub fn can_hold(time: Timestamp) -> bool {
        Self::from(time).to_timestamp() == time
    }

    pub fn to_timestamp(self) -> Timestamp {
        let secs = (self.0 >> 32) as i64;
        // The seconds wrap in 2036, so small values belong to the next era.
        let secs = if secs < 1 << 31 { secs + (1 << 32) } else { secs };
        let nanos = ((self.0 & 0xffff_ffff) as i64 * NANOS_PER_SEC) >> 32;
        Timestamp::from_nanos((secs - SECS_FROM_1900_TO_1970) * NANOS_PER_SEC + nanos)
    }
}

impl From<Timestamp> for WireTime {
    fn from(time: Timestamp) -> Self {
        let secs = time.as_nanos().div_euclid(NANOS_PER_SEC) + SECS_FROM_1900_TO_1970;
        let nanos = time.as_nanos().rem_euclid(NANOS_PER_SEC) as u64;
        // Rounding up here and down on the way back returns the same nanosecond.
        Self((secs as u64) << 32 | (nanos << 32).div_ceil(NANOS_PER_SEC as u64))
    }
}

impl WireSpan {
    /// The least value that is not below `span`, or `None` if that is over 18 hours.
    pub fn covering(span: Span) -> Option<Self> {
        let scaled = (span.as_nanos().max(0) as u64).checked_mul(1 << 16)?;
        u32::try_from(scaled.div_ceil(NANOS_PER_SEC as u64)).ok().map(Self)
    }

    /// Rounds up.
    pub fn to_span(self) -> Span {
        Span::from_nanos((u64::from(self.0) * NANOS_PER_SEC as u64).div_ceil(1 << 16) as i64)
    }
}
