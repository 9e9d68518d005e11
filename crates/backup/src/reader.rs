//! Reads a series in order. It gives out every record up to a timestamp exactly once, or fails.

use std::ops::Range;

use futures_util::{StreamExt, stream};
use meridian_model::packing::Unpacker;
use meridian_time::Timestamp;

use crate::catalog::{Extent, Link};
use crate::segment::Segment;
use crate::{Audited, Error, Record, Repository, Result, Series, SeriesId, Sums};

/// So many segments are fetched, decrypted and checked side by side.
const SEGMENTS_AT_ONCE: usize = 8;

/// The records of one segment that lie between two timestamps. They have been checked.
pub struct Piece<I> {
    pub(crate) segment: Segment,
    pub(crate) range: Range<usize>,
    pub(crate) start: Sums,
    pub(crate) end: Sums,
    /// What the caller noted of each record while it was being checked.
    pub index: I,
}

impl<I: Default> Piece<I> {
    /// `offset` is one that was noted.
    #[inline]
    pub fn record(&self, offset: usize) -> Record {
        Record::take(&mut Unpacker(&self.segment.records[offset..])).expect("it was read before")
    }

    /// None unless all the segment's records add up to what its header says.
    fn of(
        segment: Segment,
        Link { after, until, .. }: Link,
        note: impl Fn(&mut I, &Record, usize),
    ) -> Option<Self> {
        let (bytes, mut sums) = (&segment.records[..], segment.header.start);
        let (mut start, mut end, mut range, mut index) = (sums, sums, 0..0, I::default());
        let mut input = Unpacker(bytes);
        while !input.0.is_empty() {
            let offset = bytes.len() - input.0.len();
            let record = Record::take(&mut input)?;
            let next = bytes.len() - input.0.len();
            sums.add(&record, &bytes[offset..next]);
            if sums.until <= after {
                (start, end, range) = (sums, sums, next..next);
            } else if sums.until <= until {
                note(&mut index, &record, offset);
                (end, range.end) = (sums, next);
            }
        }
        (start.until, end.until, sums.until) = (after, until, segment.header.end.until);
        (sums == segment.header.end).then_some(Self { segment, range, start, end, index })
    }
}

impl Repository {
    /// The pieces of a chain, each fetched and checked by a task of its own.
    pub(crate) fn pieces<I: Default + Send + 'static>(
        &self,
        id: &SeriesId,
        chain: Vec<Link>,
        note: impl Fn(&mut I, &Record, usize) + Copy + Send + 'static,
    ) -> impl stream::Stream<Item = (Extent, Result<Piece<I>>)> + Unpin {
        let tasks = chain.into_iter().map(move |link @ Link { extent, .. }| {
            let (repository, id) = (self.clone(), id.clone());
            let read = async move {
                let piece = Piece::of(repository.read(&id, extent).await?, link, note);
                let why = "its records do not add up to what its header says";
                piece.ok_or_else(|| Error::Damaged { name: id.segment_name(extent), why })
            };
            async move { (extent, tokio::spawn(read).await.expect("it does not panic")) }
        });
        stream::iter(tasks).buffered(SEGMENTS_AT_ONCE)
    }
}

/// Fails unless the piece begins with the sums that all before it came to.
pub(crate) fn joined<I>(id: &SeriesId, sums: Sums, piece: Piece<I>) -> Result<Piece<I>> {
    if piece.start == sums {
        return Ok(piece);
    }
    let name = id.segment_name(Extent::of(&piece.segment.header));
    Err(Error::Damaged { name, why: "it continues another history than the segment before it" })
}

pub struct Reader {
    repository: Repository,
    series: Series,
    /// Of all that has been given out.
    sums: Sums,
    unusable: Vec<Extent>,
}

impl Reader {
    pub fn new(repository: &Repository, series: &Series) -> Self {
        let (repository, series) = (repository.clone(), series.clone());
        Self { repository, series, sums: Sums::default(), unusable: vec![] }
    }

    /// The cluster's audit from the last readable segment that has one and ends by `until`.
    pub async fn last_audit(&self, until: Timestamp) -> Result<Option<Audited>> {
        let mut chain = self.series.chain(Timestamp::ZERO);
        chain.retain(|it| it.extent.is_audited && it.extent.until <= it.until.min(until));
        for Link { extent, .. } in chain.into_iter().rev().take(SEGMENTS_AT_ONCE) {
            match self.repository.read(&self.series.id, extent).await {
                Ok(segment) => return Ok(segment.header.audited),
                Err(error @ Error::Store(_)) => return Err(error),
                // If its records are needed, reading them reports it.
                Err(_) => {}
            }
        }
        Ok(None)
    }

    /// Checks everything up to `until`, and keeps nothing.
    pub async fn verify(&mut self, until: Timestamp) -> Result<Sums> {
        self.read(until, |(), _, _| (), |_| Ok(())).await
    }

    /// Carries on up to `until`. `note` sees each record with its offset, on any thread, and then
    /// `each` gets the pieces in order. A segment that cannot be used is replaced by others that cover it.
    pub async fn read<I: Default + Send + 'static, E: From<Error>>(
        &mut self,
        until: Timestamp,
        note: impl Fn(&mut I, &Record, usize) + Copy + Send + 'static,
        mut each: impl FnMut(Piece<I>) -> std::result::Result<(), E>,
    ) -> std::result::Result<Sums, E> {
        let (repository, id) = (self.repository.clone(), self.series.id.clone());
        let (mut cause, mut is_listing_fresh) = (None, false);
        while self.sums.until < until {
            let (after, mut chain) = (self.sums.until, self.series.chain(self.sums.until));
            if chain.is_empty() && is_listing_fresh {
                return Err(Error::Gap { after, cause }.into());
            }
            chain.retain(|link| link.after < until);
            chain.iter_mut().for_each(|link| link.until = link.until.min(until));
            let mut pieces = repository.pieces(&id, chain, note);
            while let Some((extent, piece)) = pieces.next().await {
                match piece.and_then(|piece| joined(&id, self.sums, piece)) {
                    Ok(piece) => {
                        (self.sums, cause) = (piece.end, None);
                        each(piece)?;
                    }
                    Err(error @ Error::Store(_)) => return Err(error.into()),
                    // Once one segment has opened, the key and the format are known to be right.
                    Err(error @ Error::Setup(_)) if self.sums == Sums::default() => {
                        return Err(error.into());
                    }
                    Err(error) => {
                        self.unusable.push(extent);
                        cause = Some(Box::new(error));
                        break;
                    }
                }
            }
            if self.sums.until < until {
                self.list_again().await?;
                is_listing_fresh = true;
            }
        }
        Ok(self.sums)
    }

    /// Pruning may have merged segments since the last listing, or during it.
    async fn list_again(&mut self) -> Result<()> {
        let mut all = self.repository.catalog().await?.series.into_iter();
        let found = all.find(|it| it.id == self.series.id);
        self.series.segments = found.map(|it| it.segments).unwrap_or_default();
        self.series.segments.retain(|extent, _| !self.unusable.contains(extent));
        Ok(())
    }
}
