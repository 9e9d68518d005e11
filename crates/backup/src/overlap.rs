//! What an old series has in common with the newest: the instants that pruning hands over, and the gaps that
//! the newest can fill.
//!
//! Each event is labelled with the losses below it, and a loss can be dated long before anything that it took.
//! From there on two series have different sums for the same events, so their records are compared without labels.

use futures_util::{Stream, StreamExt};
use meridian_model::feed::{Event, History};
use meridian_model::packing::Unpacker;
use meridian_time::{Span, Timestamp};

use crate::segment::{Header, Segment};
use crate::series::Extent;
use crate::{Catalog, Error, Piece, Record, Repository, Result, Series, Sums};

/// A series' sums at some time, and the times around it at which it has the same records.
struct Steady {
    sums: Sums,
    first: Timestamp,
    last: Timestamp,
    late: Vec<Event>,
}

/// A series' records in order, up to its end or the first segment that cannot be used.
pub(crate) struct Records<P> {
    pieces: P,
    /// With the offsets of the records that are left, last first.
    piece: Option<Piece<Vec<usize>>>,
    /// All records up to this time came before the last that was given.
    pub passed: Timestamp,
}

impl<P: Stream<Item = (Extent, Result<Piece<Vec<usize>>>)> + Unpin> Records<P> {
    pub async fn next(&mut self) -> Result<Option<Record>> {
        loop {
            if let Some(piece) = &mut self.piece {
                if let Some(record) = piece.index.pop().map(|offset| piece.record(offset)) {
                    self.passed = record.position().timestamp - Span::NANOSECOND;
                    return Ok(Some(record));
                }
                self.passed = piece.end.until;
            }
            let mut next = match self.pieces.next().await {
                None | Some((_, Err(Error::Damaged { .. } | Error::Setup(_)))) => return Ok(None),
                Some((_, piece)) => piece?,
            };
            if self.piece.as_ref().is_some_and(|it| it.end != next.start) {
                return Ok(None);
            }
            next.index.reverse();
            self.piece = Some(next);
        }
    }
}

fn labelled(record: Record, history: History) -> Record {
    match record {
        Record::Event(event) => Record::Event(Event { history, ..event }),
        record => record,
    }
}

impl Repository {
    pub(crate) fn records_after(
        &self,
        series: &Series,
        after: Timestamp,
    ) -> Records<impl Stream<Item = (Extent, Result<Piece<Vec<usize>>>)> + Unpin> {
        let note = |offsets: &mut Vec<usize>, _: &Record, offset| offsets.push(offset);
        Records {
            pieces: self.pieces(&series.id, series.chain(after), note),
            piece: None,
            passed: after,
        }
    }

    /// The last time up to `until` at which both can be shown to have the same history.
    pub(crate) async fn same_until(
        &self,
        one: &Series,
        other: &Series,
        until: Timestamp,
    ) -> Result<Timestamp> {
        let (mut same, mut differs) = (Timestamp::ZERO, until + Span::NANOSECOND);
        while differs - same > Span::NANOSECOND {
            let at = Timestamp::from_nanos(same.as_nanos().midpoint(differs.as_nanos()));
            match tokio::try_join!(self.steady_at(one, at), self.steady_at(other, at))? {
                (Some(a), Some(b)) if a.sums == b.sums => same = a.last.min(b.last).min(until),
                (Some(a), Some(b)) => differs = a.first.max(b.first),
                _ => differs = at,
            }
        }
        let (mut ours, mut theirs) =
            (self.records_after(one, same), self.records_after(other, same));
        while same < until {
            let next = [ours.next().await?, theirs.next().await?];
            let [a, b] = next.map(|it| it.map(|record| labelled(record, History::default())));
            same = ours.passed.min(theirs.passed).min(until);
            if a.is_none() || a != b {
                break;
            }
        }
        // A decline that only one of them has may be dated earlier.
        let (a, b) = tokio::try_join!(self.steady_at(one, same), self.steady_at(other, same))?;
        let [a, b] = [a, b].map(|it| it.map_or(vec![], |it| it.late));
        let odd = a.iter().chain(&b).filter(|it| !(a.contains(it) && b.contains(it)));
        Ok(odd.map(|it| it.date() - Span::NANOSECOND).fold(same, Ord::min))
    }

    /// None if the segment with that time cannot be read.
    async fn steady_at(&self, series: &Series, at: Timestamp) -> Result<Option<Steady>> {
        let Some(link) = series.chain(Timestamp::ZERO).into_iter().find(|it| it.until >= at) else {
            return Ok(None);
        };
        let Segment { header, records, .. } = match self.read_link(&series.id, link).await {
            Err(Error::Damaged { .. } | Error::Setup(_)) => return Ok(None),
            segment => segment?,
        };
        let (mut sums, mut last, mut late) = (header.start, link.until, vec![]);
        let mut input = Unpacker(&records);
        while let (rest, Some(record)) = (input.0, Record::take(&mut input)) {
            if record.position().timestamp <= at {
                sums.add(&record, &rest[..rest.len() - input.0.len()]);
                continue;
            }
            last = last.min(record.position().timestamp - Span::NANOSECOND);
            match record {
                Record::Event(event) if event.date() <= at => {
                    late.push(Event { history: History::default(), ..event })
                }
                _ => {}
            }
        }
        Ok(Some(Steady { first: std::mem::replace(&mut sums.until, at), last, sums, late }))
    }

    /// Copies what older series lack from the newest, wherever that leads to the sums behind the gap.
    pub(crate) async fn fill_old_gaps(&self, catalog: &Catalog) -> Result<()> {
        let newest = catalog.newest()?.0;
        for old in catalog.series.iter().filter(|it| it.id != newest.id) {
            let mut last: Option<Extent> = None;
            for &next in old.segments.keys() {
                let reached = last.map_or(Timestamp::ZERO, |it| it.until);
                if reached < next.after {
                    match self.fill_gap(old, (last, next), newest).await {
                        Err(error @ Error::Store(_)) => return Err(error),
                        Err(error) => {
                            tracing::warn!(%error, series = %old.id, "cannot fill the gap after {reached}")
                        }
                        Ok(()) => {}
                    }
                }
                last = if reached < next.until { Some(next) } else { last };
            }
        }
        Ok(())
    }

    /// It reads the gap twice, so that nothing is stored unless all of it is the old series' history.
    async fn fill_gap(
        &self,
        old: &Series,
        (last, next): (Option<Extent>, Extent),
        newest: &Series,
    ) -> Result<()> {
        let before = match last {
            Some(last) => self.read(&old.id, last).await?.header,
            None => Header::default(),
        };
        let goal = self.read(&old.id, next).await?.header.start;
        // Below the last loss that came before the series began, the newest may have the same labels.
        let label = Some(before.history).filter(|it| it.0 == old.id.after_loss.unwrap_or(0));
        for stores in [false, true] {
            let (mut records, mut open) =
                (self.records_after(newest, before.end.until), Segment::after(before));
            while let Some(record) =
                records.next().await?.filter(|it| it.position().timestamp <= goal.until)
            {
                if open.records.len() >= self.segment_bytes
                    && open.header.end.until <= records.passed
                {
                    let next = Segment::after(open.header);
                    let full = std::mem::replace(&mut open, next);
                    if stores {
                        self.write(&old.id, full).await?;
                    }
                }
                if let Record::Event(event) = &record {
                    open.header.history = label.unwrap_or(event.history);
                }
                open.push(&labelled(record, open.header.history));
            }
            open.header.end.until = goal.until;
            if open.header.end != goal {
                return Err(Error::HistoryLost);
            }
            if stores {
                self.write(&old.id, open).await?;
            }
        }
        Ok(())
    }
}
