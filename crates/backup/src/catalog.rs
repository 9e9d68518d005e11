//! What a backup has, going by the names of its objects alone. The names are part of the format.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use meridian_time::Timestamp;

use crate::segment::Header;
use crate::{Error, Result};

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

    /// An empty object, which says that nothing of the series above `at` may be restored.
    pub(crate) fn end_name(&self, at: Timestamp) -> String {
        format!("{self}/{}.end", digits(at))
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

    fn parse(file: &str) -> Option<Self> {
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
    pub after: Timestamp,
    pub until: Timestamp,
}

#[derive(Clone, Debug)]
pub struct Series {
    pub id: SeriesId,
    /// With their sizes.
    pub(crate) segments: BTreeMap<Extent, u64>,
    pub(crate) ends: Vec<Timestamp>,
}

impl Series {
    /// The newest time that it should be able to restore. A series that is not yet complete has none.
    pub fn newest(&self) -> Option<Timestamp> {
        let newest = self.segments.keys().map(|it| it.until).max()?;
        Some(self.ends.iter().copied().fold(newest, Ord::min)).filter(|&it| it >= self.id.began)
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
            chain.push(Link { extent, after: extent.after.max(after), until });
            until = extent.after;
        }
        chain.reverse();
        chain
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

pub struct Catalog {
    /// Oldest first.
    pub series: Vec<Series>,
}

impl Catalog {
    /// Objects with other names are no part of the backup, and are left alone.
    pub(crate) fn of(listing: Vec<(String, u64)>) -> Self {
        let mut all = BTreeMap::<SeriesId, (BTreeMap<_, _>, Vec<_>)>::new();
        for (name, bytes) in listing {
            let Some((Ok(id), file)) = name.split_once('/').map(|it| (it.0.parse(), it.1)) else {
                continue;
            };
            if let Some(extent) = Extent::parse(file) {
                all.entry(id).or_default().0.insert(extent, bytes);
            } else if let Some(end) = file.strip_suffix(".end").and_then(timestamp) {
                all.entry(id).or_default().1.push(end);
            }
        }
        let series = all.into_iter().map(|(id, (segments, ends))| Series { id, segments, ends });
        Self { series: series.collect() }
    }

    pub fn check_cluster(&self, cluster: &str) -> Result<()> {
        match self.series.iter().find(|it| it.id.cluster != cluster) {
            None => Ok(()),
            Some(other) => Err(Error::Setup(format!(
                "the folder {} is not of cluster {cluster}; each cluster needs a place of its own, \
                 and a restored cluster is a new one",
                other.id
            ))),
        }
    }

    /// The series that reaches furthest, and how far.
    pub fn newest(&self) -> Result<(&Series, Timestamp)> {
        let complete = self.series.iter().filter_map(|it| Some((it, it.newest()?)));
        let newest = complete.min_by_key(|it| Reverse(it.1)).ok_or(Error::Empty)?;
        self.check_cluster(&newest.0.id.cluster).map(|()| newest)
    }

    /// The oldest series that has all its segments up to `at`. That is the history which clients saw then.
    pub fn covering(&self, at: Timestamp) -> Result<&Series> {
        let newest = self.newest()?.1;
        let found = self.series.iter().filter(|it| it.newest() >= Some(at));
        found.min_by_key(|it| it.unbroken_until() < at).ok_or(Error::NotCovered { at, newest })
    }

    pub fn only(mut self, id: &SeriesId) -> Result<Self> {
        self.series.retain(|it| it.id == *id);
        if self.series.is_empty() {
            return Err(Error::Setup(format!("there is no series {id} here")));
        }
        Ok(self)
    }
}
