//! What a node or another master asks a master, and the answer. Each interval in it held as the answer left.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Interval, Span, Timestamp};

use crate::master::{RegionSet, Status, Steps, Strayed, Voters};

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Question {
    pub nonce: u64,
    /// A node says for how long it will go by the answer's cover. Without that, a report is wanted.
    pub used_for: Option<Span>,
    pub asker: Option<Asker>,
}

/// A node, as its question left.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Asker {
    pub machine: u32,
    /// Its last agreement, however old, carried on by its counter.
    pub clock: Interval,
    pub is_serving: bool,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer {
    pub nonce: u64,
    /// From the question's arrival to the answer's departure.
    pub held: Span,
    /// If the master serves, and no report was asked for.
    pub time: Option<Time>,
    pub report: Option<Report>,
    /// With a report, if the master serves and there are several regions.
    pub far: Option<FarReport>,
}

/// Each of the three intervals holds the one before it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Time {
    /// It holds the source's time plus the offset, and the master's clock unless that would make it too wide.
    pub interval: Interval,
    /// It also holds that clock, and the source's time plus any offset that another master may have instead.
    pub across_offsets: Interval,
    /// It also holds all that the source has lately said.
    pub cover: Interval,
    pub far: Far,
    pub offset: Span,
    pub has_lost_source: bool,
}

/// What a node must know of the other regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Far {
    Alone,
    CutOff,
    Ordered {
        /// How far below the interval lies the time that all regions which may answer have passed.
        below: Span,
        /// How far above it a stamp must be, in a region that has no lease, or has strayed.
        above: Span,
        /// For how long those two hold.
        lasts: Span,
        is_in_doubt: bool,
        /// Whether it hears no quorum of regions, and carries their clocks on.
        is_carried: bool,
    },
}

/// What a master that serves tells those of other regions.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct FarReport {
    pub cover: Interval,
    /// The other regions that may hold a lease from it, and those to which this report grants one.
    pub listed: RegionSet,
    pub granted: RegionSet,
    /// How far below its cover lies the time that all the listed have passed, if it knows one.
    pub lag: Option<Span>,
    /// How far below and above its cover the hull of all regions' clocks reaches.
    pub hull: Option<(Span, Span)>,
    /// The regions in the hull on its disk, and how long ago the first was asked.
    pub sampled: Option<(RegionSet, Span)>,
    pub offset: Span,
    /// The least and the greatest offset that another master of its region may have.
    pub offsets: (Span, Span),
    pub steps: Steps,
    /// The largest step that it can have missed since no region awaited one. `None` while its source steps or is lost.
    pub unseen: Option<Span>,
}

/// What masters tell each other.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Report {
    pub status: Status,
    /// Whether it may serve without setting its clock.
    pub is_live: bool,
    /// Whether no node can hold a sample of it, and it is ready to set its clock.
    pub is_quiet: bool,
    pub has_served: bool,
    /// Whether it has served, and its disk is stated to be no old copy.
    pub is_trusted: bool,
    /// No node has made so late a time of its answers.
    pub floor: Timestamp,
    /// See [`Saved`](crate::master::Saved).
    pub restarted: Timestamp,
    /// How far its offset may be from that of another whose source has taken the same steps. `None` without a source.
    pub blindness: Option<Span>,
    pub steps: Steps,
    /// How far below and above its own offset those of other masters may be.
    pub spread: (Span, Span),
    /// Its interval if it is live, and otherwise the one that it proposes.
    pub time: Option<Interval>,
    pub witness: Option<Witness>,
    /// The time at which it would restart.
    pub wish: Option<Interval>,
    /// Those that it leaves out, with a bit for each.
    pub retired_regions: u64,
    pub voters: Voters,
    pub strayed: Strayed,
}

/// A clock that has run ever since it served.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Witness {
    pub time: Interval,
    pub served_at: Timestamp,
    /// How far the others can have gained on it since then.
    pub lag: Span,
    /// Whether it would have seen any step since then that the others' covers do not hold.
    pub has_watched: bool,
}

impl Time {
    pub fn map(self, change: impl Fn(Interval) -> Interval) -> Self {
        let [interval, across_offsets, cover] = self.intervals().map(change);
        Self { interval, across_offsets, cover, ..self }
    }

    pub fn intervals(self) -> [Interval; 3] {
        [self.interval, self.across_offsets, self.cover]
    }
}

impl Report {
    pub fn map(self, change: impl Fn(Interval) -> Interval) -> Self {
        Self {
            time: self.time.map(&change),
            witness: self.witness.map(|it| Witness { time: change(it.time), ..it }),
            wish: self.wish.map(&change),
            ..self
        }
    }
}
