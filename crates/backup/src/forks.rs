//! Two segments of one series that give different events for the same times.
//!
//! That takes an upload which is under way while the cluster is put back to old disks. A writer that
//! has not seen it goes on from the segment before, which both histories share. Nothing says which of the
//! two the cluster had at those times, so a restore refuses them, and pruning keeps both.

use futures_util::StreamExt;
use meridian_model::packing::Unpacker;

use crate::segment::Segment;
use crate::series::Extent;
use crate::{Error, Record, Repository, Result, Series, SeriesId, Sums};

impl Repository {
    /// Fails if some segment has other sums at their time.
    pub(crate) async fn check_unforked(&self, series: &Series, sums: Sums) -> Result<()> {
        let at = sums.until;
        let covering = series.segments.keys().filter(|it| it.after < at && at <= it.until);
        let links = Vec::from_iter(covering.map(|&it| series.link(it, it.after, at)));
        if links.len() < 2 {
            return Ok(());
        }
        let mut pieces = self.pieces(&series.id, links, |(), _, _| ());
        while let Some((extent, piece)) = pieces.next().await {
            match piece {
                Ok(piece) if piece.end != sums => {
                    return Err(Error::Forked { at, name: series.id.segment_name(extent) });
                }
                Err(error @ Error::Store(_)) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Those of `others`, which all lie within `whole`, that end in another history.
    pub(crate) async fn forks_of(
        &self,
        id: &SeriesId,
        whole: &Segment,
        mut others: Vec<Extent>,
    ) -> Result<Vec<Extent>> {
        others.sort_by_key(|it| it.until);
        let (mut sums, mut rest, mut forks) = (whole.header.start, &whole.records[..], vec![]);
        for extent in others {
            let mut input = Unpacker(rest);
            while let Some(record) =
                Record::take(&mut input).filter(|it| it.position().timestamp <= extent.until)
            {
                sums.add(&record, &rest[..rest.len() - input.0.len()]);
                rest = input.0;
            }
            sums.until = extent.until;
            match self.read(id, extent).await {
                Ok(other) if other.header.end != sums => forks.push(extent),
                Err(error @ Error::Store(_)) => return Err(error),
                _ => {}
            }
        }
        Ok(forks)
    }
}
