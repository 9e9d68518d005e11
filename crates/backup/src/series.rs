//! One history of the ledger, going by the names of its objects alone. The names are part of the format.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use meridian_model::feed::BACKDATED_MAX;
use meridian_time::{Span, Timestamp};

use crate::segment::Header;
use crate::{Error, Result};

pub(crate) const LATE_SUFFIX: &str = ".late";

/// Timestamps have a fixed width, so that listings come in order.
fn digits(timestamp: Timestamp) -> String {
    format!("{:019}", timestamp.as_nanos())
}

fn timestamp(text: &str) -> Option<Timestamp> {
    let parsed = Timestamp::from_nanos(text.parse().ok()?);
    (parsed >= Timestamp::ZERO && digits(parsed) == text).then_some(parsed)
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeriesId {
    /// The series counts only once it reaches this, where it is first compared with the cluster's audit.
    pub began: Timestamp,
    pub cluster: String,
    /// Set if the cluster had lost history, to the feed's digest of the losses that came before `began`.
    /// The series then lists the transfers that they left half applied.
    pub after_loss: Option<u32>,
}

impl fmt::Display for SeriesId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let flag = self.after_loss.map_or(String::new(), |it| format!("-after-loss-{it}"));
        write!(f, "{}-{}{flag}", self.cluster, digits(self.began))
    }
}

impl FromStr for SeriesId {
    type Err = Error;
    fn from_str(text: &str) -> Result<Self> {
        let (rest, losses) = text.split_once("-after-loss-").unwrap_or((text, ""));
        let parsed = rest.rsplit_once('-').and_then(|(cluster, began)| {
            Some(Self {
                began: timestamp(began)?,
                cluster: cluster.into(),
                after_loss: losses.parse().ok(),
            })
        });
        parsed
            .filter(|it| it.to_string() == text)
            .ok_or_else(|| Error::Setup(format!("`{text}` is not the name of a series")))
    }
}

impl SeriesId {
    pub(crate) fn segment_name(&self, extent: Extent) -> String {
        let flag = if extent.is_audited { "-audited" } else { "" };
        format!("{self}/{}-{}{flag}.segment", digits(extent.after), digits(extent.until))
    }

    pub(crate) fn late_name(&self, extent: Extent) -> String {
        self.segment_name(extent) + LATE_SUFFIX
    }

    /// An empty object that stays when the series is pruned, so that no late writer brings it back.
    pub(crate) fn tombstone_name(&self) -> String {
        format!("{self}/tombstone")
    }

    pub(crate) fn note_name(&self, note: Note) -> String {
        match note {
            Note::Since(at) => format!("{self}/{}.since", digits(at)),
            Note::Pruned(at) => format!("{self}/{}.pruned", digits(at)),
            Note::Shared { after, until } => {
                format!("{self}/{}-{}.shared", digits(after), digits(until))
            }
            Note::End(at) => format!("{self}/{}.end", digits(at)),
            Note::Compared(at) => format!("{self}/{}.compared", digits(at)),
        }
    }
}

/// What an empty object in a series' folder says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Note {
    /// Earlier series reach this far, so the times up to it are theirs.
    Since(Timestamp),
    /// The same, and they were deleted on purpose.
    Pruned(Timestamp),
    /// A pruned series had the same history as this one at these times of its own.
    Shared { after: Timestamp, until: Timestamp },
    /// A writer gave the series up. After this time it may mix two histories, so only `--series` restores those.
    End(Timestamp),
    /// Up to this time it has been compared with the cluster. Its later segments are from writers that notice any loss.
    Compared(Timestamp),
}

impl Note {
    pub fn parse(file: &str) -> Option<Self> {
        match file.split_once('.')? {
            (at, "since") => timestamp(at).map(Self::Since),
            (at, "pruned") => timestamp(at).map(Self::Pruned),
            (times, "shared") => {
                let (after, until) = times.split_once('-')?;
                Some(Self::Shared { after: timestamp(after)?, until: timestamp(until)? })
            }
            (at, "end") => timestamp(at).map(Self::End),
            (at, "compared") => timestamp(at).map(Self::Compared),
            _ => None,
        }
    }
}

/// What a segment's name says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub after: Timestamp,
    pub until: Timestamp,
    pub is_audited: bool,
}

impl Extent {
    pub fn of(header: &Header) -> Self {
        let is_audited = header.audited.is_some();
        Self { after: header.start.until, until: header.end.until, is_audited }
    }

    pub fn parse(file: &str) -> Option<Self> {
        let stem = file.strip_suffix(".segment")?;
        let (rest, is_audited) =
            stem.strip_suffix("-audited").map_or((stem, false), |it| (it, true));
        let (after, until) = rest.split_once('-')?;
        let (after, until) = (timestamp(after)?, timestamp(until)?);
        (after < until).then_some(Self { after, until, is_audited })
    }
}

/// The part of a segment that a chain uses.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub extent: Extent,
    pub has_late_object: bool,
    pub after: Timestamp,
    pub until: Timestamp,
}

#[derive(Clone, Debug)]
pub struct Series {
    pub id: SeriesId,
    /// With their sizes.
    pub(crate) segments: BTreeMap<Extent, u64>,
    /// The segments whose late declines have an object of their own.
    pub(crate) late: BTreeSet<Extent>,
    pub(crate) notes: BTreeSet<Note>,
    /// Its [`Note::Since`], as the backup's head has it.
    pub(crate) since_in_head: Option<Timestamp>,
    /// The backup has lost its head.
    pub(crate) lacks_head: bool,
    /// Where the backup's head says that it ends, if the head is in it.
    pub(crate) head: Option<Timestamp>,
    /// The operator has picked it, and accepts that it may mix two histories.
    pub(crate) is_named: bool,
}

impl Series {
    pub(crate) fn given_up_at(&self) -> Option<Timestamp> {
        self.notes.iter().find_map(|it| if let Note::End(at) = *it { Some(at) } else { None })
    }

    /// False if an earlier release began it, until `backup` has compared it with the cluster.
    pub fn is_compared(&self) -> bool {
        self.notes.iter().any(|it| matches!(it, Note::Compared(_)))
    }

    /// No segment after this time has a decline that is dated up to `at`. That is known only of a series that release
    /// 0.5.0 or a later one began, since its cluster has kept to [`BACKDATED_MAX`] from then on.
    pub(crate) fn last_needed_for(&self, at: Timestamp) -> Timestamp {
        match self.notes.contains(&Note::Compared(Timestamp::ZERO)) {
            true => self.id.began.max(at + BACKDATED_MAX),
            false => Timestamp::MAX,
        }
    }

    pub(crate) fn unless_mixed_at(&self, at: Timestamp) -> Result<&Self> {
        self.given_up_at().filter(|&end| end < at).map_or(Ok(self), |end| Err(Error::Mixed(end)))
    }

    pub(crate) fn empty(id: SeriesId) -> Self {
        let (segments, late, notes) = Default::default();
        Self {
            id,
            segments,
            late,
            notes,
            since_in_head: None,
            lacks_head: false,
            head: None,
            is_named: false,
        }
    }

    /// The newest time that it should be able to restore. A series that is not yet complete has none.
    pub fn newest(&self) -> Option<Timestamp> {
        let newest = self.segments.keys().map(|it| it.until).chain(self.head).max();
        newest.filter(|&it| it >= self.id.began)
    }

    /// The same, without the times that are refused because a writer gave it up.
    pub fn last_restorable(&self) -> Option<Timestamp> {
        self.newest().map(|it| it.min(self.given_up_at().unwrap_or(it)))
    }

    /// The times up to this one belong to earlier series. If both its note and the head are lost, any before
    /// it began may.
    pub(crate) fn since(&self) -> Option<Timestamp> {
        let is_unknown = self.lacks_head && self.id.after_loss.is_some();
        let known = self.noted_since().max(self.since_in_head);
        known.or(is_unknown.then(|| self.id.began - Span::NANOSECOND))
    }

    pub(crate) fn noted_since(&self) -> Option<Timestamp> {
        let times = self.notes.iter().filter_map(|note| match *note {
            Note::Since(at) | Note::Pruned(at) => Some(at),
            _ => None,
        });
        times.max()
    }

    pub(crate) fn follows_pruned(&self) -> bool {
        self.since().is_some_and(|it| self.notes.contains(&Note::Pruned(it)))
    }

    pub(crate) fn shared(&self) -> impl Iterator<Item = (Timestamp, Timestamp)> {
        self.notes.iter().filter_map(|note| match *note {
            Note::Shared { after, until } => Some((after, until)),
            _ => None,
        })
    }

    /// When it was last written to, in the ledger's time.
    pub(crate) fn last_active(&self) -> Timestamp {
        self.newest().unwrap_or(self.id.began)
    }

    pub fn objects(&self) -> usize {
        self.segments.len()
    }

    pub fn bytes(&self) -> u64 {
        self.segments.values().sum()
    }

    /// Segments that lead from `after` to the end, or to the first gap.
    ///
    /// They are picked from the end backwards, each the one that its successor was written after. So a
    /// last segment with events that the cluster then lost is passed by, if a writer went on without it.
    pub(crate) fn chain(&self, after: Timestamp) -> Vec<Link> {
        let (mut until, mut widest, mut by_end) = (after, vec![], BTreeMap::new());
        for &extent in self.segments.keys() {
            by_end.entry(extent.until).or_insert(extent);
            if extent.after <= until && until < extent.until {
                widest.push(extent);
                until = extent.until;
            }
        }
        let mut chain = vec![];
        while until > after {
            let across = widest[widest.partition_point(|it| it.until < until)];
            let extent = by_end.get(&until).copied().unwrap_or(across);
            chain.push(self.link(extent, extent.after.max(after), until));
            until = extent.after;
        }
        chain.reverse();
        chain
    }

    pub(crate) fn link(&self, extent: Extent, after: Timestamp, until: Timestamp) -> Link {
        Link { extent, has_late_object: self.late.contains(&extent), after, until }
    }

    fn unbroken_until(&self) -> Timestamp {
        self.chain(Timestamp::ZERO).last().map_or(Timestamp::ZERO, |it| it.until)
    }

    /// Fails if a segment is missing.
    pub fn check_unbroken(&self) -> Result<()> {
        let after = self.unbroken_until();
        if Some(after) < self.newest() { Err(Error::Gap { after, cause: None }) } else { Ok(()) }
    }
}
