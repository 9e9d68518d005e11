//! Pruning by age. A restore needs every event since the ledger began, so no event of the newest series
//! is ever deleted: old segments are merged, and other series go whole.
//!
//! A segment is deleted only after one that covers more than it has been read back. So the widest
//! always stays, however many prune at once and wherever they are killed.

use futures_util::StreamExt;
use meridian_time::{Span, Timestamp};

use crate::catalog::{Extent, Link};
use crate::reader::joined;
use crate::segment::{Header, Segment};
use crate::{Piece, Reader, Repository, Result, Series, SeriesId};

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
        for series in old {
            self.delete_series(series).await?;
            pruned.series_deleted += 1;
            pruned.segments_deleted += series.objects() as u64;
        }
        let (mut run, mut bytes) = (vec![], 0);
        for link in current.chain(Timestamp::ZERO).into_iter().take_while(|it| it.until <= cutoff) {
            let size = current.segments[&link.extent];
            if bytes + size > self.segment_bytes as u64 || run.len() == MERGED_MAX {
                self.merge(current, std::mem::take(&mut run), &mut pruned).await?;
                bytes = 0;
            }
            run.push(link);
            bytes += size;
        }
        self.merge(current, run, &mut pruned).await?;
        Ok(pruned)
    }

    /// Newest first, so that what is left of it is always a shorter series.
    async fn delete_series(&self, series: &Series) -> Result<()> {
        let segments = series.segments.keys().rev().map(|&it| series.id.segment_name(it));
        let ends = series.ends.iter().map(|&it| series.id.end_name(it));
        for name in Vec::from_iter(segments.chain(ends)) {
            self.objects.delete(name).await?;
        }
        Ok(())
    }

    /// Leaves one segment in place of a run of neighbours and all that they overlap.
    async fn merge(&self, series: &Series, run: Vec<Link>, pruned: &mut Pruned) -> Result<()> {
        let (Some(&first), Some(last)) = (run.first(), run.last()) else { return Ok(()) };
        let (id, span) = (&series.id, (first.after, last.until));
        let from = |after| Extent { after, until: after, is_audited: false };
        let within = series.segments.range(from(span.0)..from(span.1)).map(|it| *it.0);
        let covered: Vec<_> =
            within.filter(|it| it.until <= span.1 && (it.after, it.until) != span).collect();
        if covered.is_empty() {
            return Ok(());
        }
        let mut kept = first.extent;
        if run.len() > 1 {
            kept = Extent::of(&self.write(id, self.concatenate(id, run).await?).await?);
            pruned.segments_written += 1;
        }
        self.read(id, kept).await?;
        for extent in covered {
            self.objects.delete(id.segment_name(extent)).await?;
            pruned.segments_deleted += 1;
        }
        Ok(())
    }

    async fn concatenate(&self, id: &SeriesId, run: Vec<Link>) -> Result<Segment> {
        let (mut pieces, mut merged) = (self.pieces(id, run, |(), _, _| ()), None);
        while let Some((_, piece)) = pieces.next().await {
            let piece = piece?;
            let empty = || Segment::after(Header { end: piece.start, ..Header::default() });
            let Segment { header, records } = merged.get_or_insert_with(empty);
            let Piece { segment, range, end, .. } = joined(id, header.end, piece)?;
            let audited = segment.header.audited.filter(|it| it.at <= end.until).or(header.audited);
            *header = Header { start: header.start, end, audited, ..segment.header };
            records.extend_from_slice(&segment.records[range]);
        }
        Ok(merged.expect("a run is not empty"))
    }
}
