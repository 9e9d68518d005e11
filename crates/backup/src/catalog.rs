//! A backup's series, and which of them each instant belongs to. Missing objects never change that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use meridian_time::{Span, Timestamp};

use crate::head::Head;
use crate::series::{Extent, LATE_SUFFIX, Note};
use crate::twins::TWIN_SUFFIX;
use crate::{Error, Listed, Result, Series, SeriesId};

pub struct Catalog {
    /// Oldest first.
    pub series: Vec<Series>,
    /// What is left of those that have been pruned.
    pub(crate) dead: Vec<Series>,
    /// When the newest segment was, by the host that wrote the head, or else by the store.
    pub written: Option<Timestamp>,
    /// How far the ledger's time was ahead of that host's, if at all.
    pub lead: Span,
    /// The latest time that the ledger is known to have used, by whichever clock.
    pub reached: Timestamp,
    /// The names of all but segments.
    pub(crate) small_objects: BTreeSet<String>,
    lacks_head: bool,
}

impl Catalog {
    /// Objects with other names are no part of the backup, and are left alone.
    pub(crate) fn of(listing: Vec<Listed>, head: Option<Head>, lacks_head: bool) -> Self {
        let (mut all, empty) = (BTreeMap::new(), |id: &SeriesId| Series::empty(id.clone()));
        let (mut tombstones, mut last) = (vec![], None);
        let names = listing.iter().map(|it| &it.name);
        let small_objects = names.filter(|it| !it.ends_with(".segment")).cloned().collect();
        for Listed { name, bytes, modified } in listing {
            let name = name.strip_suffix(TWIN_SUFFIX).unwrap_or(&name);
            let Some((Ok(id), file)) =
                name.split_once('/').map(|it| (it.0.parse::<SeriesId>(), it.1))
            else {
                continue;
            };
            if let Some(extent) = Extent::parse(file) {
                all.entry(id).or_insert_with_key(empty).segments.insert(extent, bytes);
                last = last.max(Some((extent.until, Reverse(modified))));
            } else if let Some(extent) = file.strip_suffix(LATE_SUFFIX).and_then(Extent::parse) {
                all.entry(id).or_insert_with_key(empty).late.insert(extent);
            } else if let Some(note) = Note::parse(file) {
                all.entry(id).or_insert_with_key(empty).notes.insert(note);
            } else if name == id.tombstone_name() {
                tombstones.push(id);
            }
        }
        // Segments may reach beyond the head, if their writer was killed or kept none. The ledger's time may have leapt since, and
        // a copy of the backup has new times in the store. Either errs only upwards, so the earlier counts.
        let newest = all.values().filter_map(Series::newest).max().unwrap_or_default();
        let by_head = head.as_ref().map(|it| it.written + (newest.max(it.until) - it.until));
        let is_past_head = head.as_ref().is_none_or(|it| it.until < newest);
        let by_store = last.filter(|_| is_past_head).map(|(_, Reverse(modified))| modified);
        let written = by_head.into_iter().chain(by_store).min();
        let leads =
            written.map(|it| newest - it).into_iter().chain(head.as_ref().map(|it| it.lead));
        let lead = leads.fold(Span::ZERO, Span::max);
        let ends = head.iter().map(|it| it.until).chain(last.map(|it| it.0));
        let reached = ends.fold(newest, Ord::max);
        for (id, series) in &mut all {
            let noted = head.iter().flat_map(|it| &it.noted).filter(|it| it.began == id.began);
            (series.since_in_head, series.lacks_head) =
                (noted.map(|it| it.since).max(), lacks_head);
        }
        if let Some(Head { series, until, .. }) = head {
            all.entry(series).or_insert_with_key(empty).head = Some(until);
        }
        let dead = tombstones.iter().filter_map(|id| all.remove(id)).collect();
        Self {
            series: all.into_values().collect(),
            dead,
            written,
            lead,
            reached,
            small_objects,
            lacks_head,
        }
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

    /// The same time, unless the backup may once have gone further.
    pub fn end(&self) -> Result<Timestamp> {
        let newest = self.newest()?.1;
        if self.lacks_head { Err(Error::HeadGone(newest)) } else { Ok(newest) }
    }

    /// The last time that belongs to a series before this one.
    pub(crate) fn taken_before(&self, id: &SeriesId) -> Option<Timestamp> {
        let taken = |it: &Series| it.since().max(it.newest().filter(|_| it.id < *id));
        self.series.iter().filter(|it| it.id <= *id).filter_map(taken).max()
    }

    /// The first series that reached `at`, whole or not. That is the history which clients saw then.
    pub fn covering(&self, at: Timestamp) -> Result<&Series> {
        let newest = self.newest()?.1;
        if at > newest {
            return Err(Error::NotCovered { at, newest });
        }
        let mut reaching = self.series.iter().filter(|it| it.newest() >= Some(at));
        let heir = reaching.clone().find(|it| it.shared().any(|it| it.0 < at && at <= it.1));
        let series = heir.or(reaching.next().filter(|it| it.since() < Some(at)));
        series.ok_or(Error::SeriesGone(at))?.unless_mixed_at(at)
    }

    /// The series that a new cluster's file has for `at`. Unlike [`Catalog::only`], this waives no check.
    pub fn recorded(&self, id: &SeriesId, at: Timestamp) -> Result<&Series> {
        self.covering(at)?;
        let series = self.series.iter().find(|it| it.id == *id).ok_or_else(|| no_series(id))?;
        match series.newest().ok_or(Error::Empty)? {
            newest if newest < at => Err(Error::NotCovered { at, newest }),
            _ => series.unless_mixed_at(at),
        }
    }

    /// Fails if anything is missing that was not pruned.
    pub fn check_unbroken(&self) -> Result<()> {
        self.series.iter().try_for_each(Series::check_unbroken)?;
        self.end()?;
        let mut reached = Some(Timestamp::ZERO);
        for series in &self.series {
            if let Some(since) = series.since().filter(|&it| Some(it) > reached)
                && !series.follows_pruned()
            {
                return Err(Error::SeriesGone(since));
            }
            reached = reached.max(series.since()).max(series.newest());
        }
        Ok(())
    }

    /// That series then answers for all its times, whichever they belong to.
    pub fn only(mut self, id: &SeriesId) -> Result<Self> {
        self.series.retain(|it| it.id == *id);
        if self.series.is_empty() {
            return Err(no_series(id));
        }
        self.series[0].notes.retain(|it| matches!(it, Note::Compared(_)));
        self.series[0].is_named = true;
        (self.series[0].since_in_head, self.series[0].lacks_head) = (None, false);
        Ok(self)
    }
}

fn no_series(id: &SeriesId) -> Error {
    Error::Setup(format!("there is no series {id} here"))
}
