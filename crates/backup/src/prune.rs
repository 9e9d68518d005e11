//! Pruning by age. A restore needs every event since the ledger began, so no event of the newest series
//! is ever deleted: old segments are merged, and other series go whole. The newest takes over
//! those of their instants at which it has the same history, and the rest can no longer be restored.
//!
//! A segment is deleted only after longer ones that cover it have been read back. So the longest at each instant
//! always stays, however many prune at once and wherever they are killed.

use futures_util::StreamExt;
use meridian_time::{Span, Timestamp};

use crate::reader::joined;
use crate::segment::{Header, Segment};
use crate::series::{Extent, Link, Note};
use crate::{Catalog, Piece, Reader, Repository, Result, Series, SeriesId};

/// An idle ledger's segments are tiny, and a merge that is cut short loses its work.
const MERGED_MAX: usize = 4_096;

#[derive(Clone, Copy, Debug, Default)]
pub struct Pruned {
    pub series_deleted: u64,
    pub segments_deleted: u64,
    pub segments_written: u64,
}

impl Repository {
    /// The age counts from the newest time that can be restored, so no host's clock is trusted.
    pub async fn prune(&self, age: Span) -> Result<Pruned> {
        let (catalog, mut pruned) = (self.catalog().await?, Pruned::default());
        let (current, newest) = catalog.newest()?;
        let cutoff = newest - age;
        let old: Vec<_> = catalog.series.iter().filter(|it| it.last_active() < cutoff).collect();
        if !old.is_empty() {
            Reader::new(self, current).verify(newest).await?;
        }
        let notes = self.hand_over(&catalog, &old, cutoff).await?;
        // All that reading takes a while, and a writer may still be at work in one of them.
        let fresh = self.catalog().await?;
        let has_grown = |new: &Series| {
            old.iter()
                .any(|it| it.id == new.id && (it.newest() < new.newest() || it.notes != new.notes))
        };
        if !fresh.series.iter().any(has_grown) {
            for name in notes {
                self.put_twice(name, vec![]).await?;
            }
            for series in &old {
                self.objects.put(series.id.tombstone_name(), vec![]).await?;
            }
            for series in old {
                self.delete_series(series).await?;
                pruned.series_deleted += 1;
                pruned.segments_deleted += series.objects() as u64;
            }
        }
        for series in &fresh.dead {
            self.delete_series(series).await?;
        }
        let (mut run, mut bytes, mut last) = (vec![], 0, None);
        for link in current.chain(Timestamp::ZERO).into_iter().take_while(|it| it.until <= cutoff) {
            let size = current.segments[&link.extent];
            if bytes + size > self.segment_bytes as u64 || run.len() == MERGED_MAX {
                last = self.merge(current, last, std::mem::take(&mut run), &mut pruned).await?;
                bytes = 0;
            }
            run.push(link);
            bytes += size;
        }
        self.merge(current, last, run, &mut pruned).await?;
        Ok(pruned)
    }

    /// The notes that tell the series that stay what becomes of the instants of the `old` ones.
    async fn hand_over(
        &self,
        catalog: &Catalog,
        old: &[&Series],
        cutoff: Timestamp,
    ) -> Result<Vec<String>> {
        let (current, mut notes) = (catalog.newest()?.0, vec![]);
        for series in old {
            let Some(newest) = series.newest() else { continue };
            let same = self.same_until(series, current, newest).await?;
            let own = (catalog.taken_before(&series.id).unwrap_or(Timestamp::ZERO), newest);
            let times = series.shared().chain([own]).map(|(after, until)| (after, until.min(same)));
            let times = times.filter(|(after, until)| after < until);
            notes.extend(times.map(|(after, until)| (current, Note::Shared { after, until })));
        }
        for series in catalog.series.iter().filter(|it| it.last_active() >= cutoff) {
            let follows_old = old.iter().any(|it| it.id < series.id);
            let taken = catalog.taken_before(&series.id).or(follows_old.then_some(Timestamp::ZERO));
            let taken = taken.filter(|&it| it < cutoff);
            notes.extend(taken.map(|it| (series, Note::Pruned(it))));
        }
        notes.retain(|(series, note)| !series.notes.contains(note));
        Ok(notes.into_iter().map(|(series, note)| series.id.note_name(note)).collect())
    }

    async fn delete_series(&self, series: &Series) -> Result<()> {
        let segments = series.segments.keys().map(|&it| series.id.segment_name(it));
        let notes = series.notes.iter().map(|&it| series.id.note_name(it));
        let late = series.late.iter().map(|&it| series.id.late_name(it));
        for name in Vec::from_iter(segments) {
            self.objects.delete(name).await?;
        }
        for name in Vec::from_iter(late.chain(notes)) {
            self.delete_twice(name).await?;
        }
        Ok(())
    }

    /// Leaves one segment in place of a run of neighbours and all that they overlap, and returns it.
    /// `previous` is the one that the run before has left.
    async fn merge(
        &self,
        series: &Series,
        previous: Option<Extent>,
        run: Vec<Link>,
        pruned: &mut Pruned,
    ) -> Result<Option<Extent>> {
        let (Some(&first), Some(last)) = (run.first(), run.last()) else { return Ok(None) };
        let (id, span) = (&series.id, (first.after, last.until));
        let from = |after| Extent { after, until: after, is_audited: false };
        let start = previous.map_or(span.0, |it| it.after);
        let length = |it: Extent| it.until - it.after;
        let is_covered = |&it: &Extent| {
            span.0 < it.until
                && it.until <= span.1
                && length(it) < span.1 - span.0
                && (span.0 <= it.after || Some(length(it)) < previous.map(length))
        };
        let near = series.segments.range(from(start)..from(span.1)).map(|it| *it.0);
        let covered = Vec::from_iter(near.filter(is_covered));
        if covered.is_empty() {
            return Ok((run.len() == 1).then_some(first.extent));
        }
        if let Some(previous) = previous.filter(|_| covered[0].after < span.0) {
            self.read(id, previous).await?;
        }
        let others = covered
            .iter()
            .copied()
            .filter(|&it| run.iter().all(|link| link.extent != it || link.until < it.until));
        let (mut kept, others) = (first.extent, others.collect());
        if run.len() > 1 {
            kept = Extent::of(&self.write(id, self.concatenate(id, run).await?).await?);
            pruned.segments_written += 1;
        }
        let forks = self.forks_of(id, &self.read(id, kept).await?, others).await?;
        for extent in covered.into_iter().filter(|it| !forks.contains(it)) {
            self.objects.delete(id.segment_name(extent)).await?;
            if series.late.contains(&extent) {
                self.delete_twice(id.late_name(extent)).await?;
            }
            pruned.segments_deleted += 1;
        }
        Ok(Some(kept))
    }

    async fn concatenate(&self, id: &SeriesId, run: Vec<Link>) -> Result<Segment> {
        let (mut pieces, mut merged, mut last_late) =
            (self.pieces(id, run, |(), _, _| ()), None, vec![]);
        while let Some((_, piece)) = pieces.next().await {
            let piece = piece?;
            let empty = || Segment::after(Header { end: piece.start, ..Header::default() });
            let Segment { header, records, .. } = merged.get_or_insert_with(empty);
            let Piece { segment, range, end, late, .. } = joined(id, header.end, piece)?;
            let audited = segment.header.audited.filter(|it| it.at <= end.until).or(header.audited);
            *header = Header { start: header.start, end, audited, ..segment.header };
            records.extend_from_slice(&segment.records[range]);
            last_late = late;
        }
        let mut merged = merged.expect("a run is not empty");
        merged.append_late(&last_late);
        Ok(merged)
    }
}
