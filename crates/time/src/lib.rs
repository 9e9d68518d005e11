//! The kinds of time that Meridian tells apart, each with its own type so that they cannot mix.
//!
//! A [`Timestamp`] is a point of true time, a [`Monotonic`] is a reading of one machine's counter,
//! a [`Span`] is a length of either, and an [`Interval`] is what a clock knows of true time.

mod generation;

use std::fmt;
use std::ops::{Add, AddAssign, Mul, Range, Sub};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use generation::Generation;

/// Promise P4: a clock that is less sure than this refuses to tell the time.
pub const ERROR_BOUND_MAX: Span = Span::from_millis(10);

macro_rules! nanoseconds {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(i64);

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const MAX: Self = Self(i64::MAX);

            #[inline]
            pub const fn from_nanos(nanos: i64) -> Self {
                Self(nanos)
            }

            #[inline]
            pub const fn as_nanos(self) -> i64 {
                self.0
            }
        }

        // Arithmetic saturates: values come from the network and from broken clocks.
        impl Add<Span> for $name {
            type Output = Self;
            #[inline]
            fn add(self, span: Span) -> Self {
                Self(self.0.saturating_add(span.0))
            }
        }

        impl AddAssign<Span> for $name {
            #[inline]
            fn add_assign(&mut self, span: Span) {
                *self = *self + span;
            }
        }

        impl Sub<Span> for $name {
            type Output = Self;
            #[inline]
            fn sub(self, span: Span) -> Self {
                Self(self.0.saturating_sub(span.0))
            }
        }
    };
}

nanoseconds! {
    /// A point of true time, in nanoseconds since the Unix epoch.
    Timestamp
}
nanoseconds! {
    /// A reading of one machine's counter. It means nothing on another machine.
    Monotonic
}
nanoseconds! {
    /// A signed length of time.
    Span
}

impl Sub for Timestamp {
    type Output = Span;
    #[inline]
    fn sub(self, earlier: Self) -> Span {
        Span(self.0.saturating_sub(earlier.0))
    }
}

impl Sub for Monotonic {
    type Output = Span;
    #[inline]
    fn sub(self, earlier: Self) -> Span {
        Span(self.0.saturating_sub(earlier.0))
    }
}

impl Mul<i64> for Span {
    type Output = Span;
    #[inline]
    fn mul(self, factor: i64) -> Span {
        Span(self.0.saturating_mul(factor))
    }
}

impl Span {
    pub const NANOSECOND: Span = Span(1);

    #[inline]
    pub const fn from_micros(micros: i64) -> Self {
        Self(micros.saturating_mul(1_000))
    }

    #[inline]
    pub const fn from_millis(millis: i64) -> Self {
        Self(millis.saturating_mul(1_000_000))
    }

    #[inline]
    pub const fn from_secs(secs: i64) -> Self {
        Self(secs.saturating_mul(1_000_000_000))
    }

    #[inline]
    pub const fn as_micros(self) -> i64 {
        self.0 / 1_000
    }

    #[must_use]
    pub const fn abs(self) -> Self {
        Self(self.0.saturating_abs())
    }

    /// So many millionths of it, rounded toward zero.
    #[must_use]
    pub const fn ppm(self, millionths: i64) -> Self {
        Self((self.0 as i128 * millionths as i128 / 1_000_000) as i64)
    }

    /// A negative span becomes zero.
    pub fn to_duration(self) -> Duration {
        Duration::from_nanos(self.0.max(0) as u64)
    }
}

impl From<Duration> for Span {
    fn from(duration: Duration) -> Self {
        Self(i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX))
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.0 < 0 { "-" } else { "" };
        write!(f, "{sign}{:?}", Duration::from_nanos(self.0.unsigned_abs()))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Bounds on true time at one instant. It has no `Ord`, because overlapping intervals have no order.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Interval {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

impl Interval {
    pub fn width(self) -> Span {
        self.latest - self.earliest
    }

    /// Half the width, rounded up.
    pub fn error_bound(self) -> Span {
        Span(self.width().0.saturating_add(1) / 2)
    }

    pub fn contains(self, time: Timestamp) -> bool {
        self.earliest <= time && time <= self.latest
    }

    /// The least interval that holds both.
    #[must_use]
    pub fn hull(self, other: Self) -> Self {
        Self { earliest: self.earliest.min(other.earliest), latest: self.latest.max(other.latest) }
    }

    pub fn point(time: Timestamp) -> Self {
        Self { earliest: time, latest: time }
    }

    pub fn middle(self) -> Timestamp {
        self.earliest + self.error_bound()
    }

    #[must_use]
    pub fn shifted(self, by: Span) -> Self {
        Self { earliest: self.earliest + by, latest: self.latest + by }
    }

    #[must_use]
    pub fn widened(self, each_end: Span) -> Self {
        Self { earliest: self.earliest - each_end, latest: self.latest + each_end }
    }
}

/// What a clock knows of the clocks of other regions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Regions {
    #[default]
    One,
    /// Its masters have long heard too few regions, so nothing orders its answers with theirs.
    CutOff,
    Several {
        /// How far below its cover lies the time that all regions which may answer have passed.
        lag: Span,
        /// How far above its cover another region may have confirmed a transfer. It is zero beside a quorum of near regions.
        lead: Span,
        /// Whether another region's cover may miss its own, as after a step of the sources.
        is_in_doubt: bool,
    },
}

impl Regions {
    #[inline]
    pub fn lead(self) -> Span {
        if let Self::Several { lead, .. } = self { lead } else { Span::ZERO }
    }
}

/// Why a clock will not tell the time. A refusal carries no interval, so none can be used by mistake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClockRefusal {
    #[error("the clock is not synchronised with its time masters")]
    Unsynchronised,
    #[error("the clock's error bound is {bound}, over the limit of {ERROR_BOUND_MAX}")]
    TooUncertain { bound: Span },
    #[error("the clock must go on for {by} more, to pass a time that has already been used")]
    Behind { by: Span },
}

/// A count that a node asks a master to remember. It comes back with the highest that the master has heard under that id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reminder {
    pub id: u64,
    pub count: u64,
    /// It comes back unchanged, so that the node can tell which of its reminders is answered.
    pub round: u64,
}

impl Reminder {
    /// The low half of an id names the cluster, and the high half a subject. These four are of the whole cluster.
    pub const EPOCH: u32 = 0;
    pub const OFFSET: u32 = 1 << 31;
    /// No node tells this one. A master keeps it above all the saved times that it has heard of.
    pub const TIME_CEILING: u32 = Self::OFFSET + 1;
    /// The epoch of the last write-off.
    pub const WRITE_OFF: u32 = Self::OFFSET + 2;
    const OF_THE_CLUSTER: [u32; 4] =
        [Self::EPOCH, Self::OFFSET, Self::TIME_CEILING, Self::WRITE_OFF];
    /// The last time at which all of a node's replicas had rejoined, by its number.
    pub const WHOLE_AT: Range<u32> = 1..(1 << 16) + 1;
    /// Each node's saved time, by its number.
    pub const SAVED_TIMES: Range<u32> = 2 << 16..3 << 16;
    /// By region: the last epoch of which it is known that this region's masters are not needed.
    pub const RETIRED_REGIONS: Range<u32> = 3 << 16..(3 << 16) + u64::BITS;
    /// By node: a [`Self::revocation`]. Only the operator's key can raise it.
    pub const REVOCATIONS: Range<u32> = 4 << 16..5 << 16;

    /// What the command that writes nodes off tells the masters, with its epoch as the count.
    pub const OF_A_WRITE_OFF: [u32; 2] = [Self::EPOCH, Self::WRITE_OFF];

    pub fn id(cluster: &str, subject: u32) -> u64 {
        u64::from(subject) << 32 | u64::from(crc32fast::hash(cluster.as_bytes()))
    }

    /// The count which says that this key id is revoked as of that epoch, or with 0 that none is.
    pub fn revocation(epoch: u32, key_id: u32) -> u64 {
        u64::from(epoch) << 32 | u64::from(key_id)
    }

    pub fn subject(self) -> u32 {
        (self.id >> 32) as u32
    }

    /// The id of another subject of its cluster.
    pub fn id_of(self, subject: u32) -> u64 {
        u64::from(subject) << 32 | u64::from(self.id as u32)
    }

    /// Its place on a master's disk, if it is to outlast a reboot.
    pub fn place_on_disk(self) -> Option<usize> {
        let (subject, shared) = (self.subject(), Self::OF_THE_CLUSTER);
        let among = |all: Range<u32>, first: usize| {
            all.contains(&subject).then(|| first + (subject - all.start) as usize)
        };
        (shared.iter().position(|&it| it == subject))
            .or_else(|| among(Self::WHOLE_AT, shared.len()))
            .or_else(|| among(Self::REVOCATIONS, shared.len() + Self::WHOLE_AT.len()))
    }
}
