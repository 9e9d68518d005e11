//! Compares a series that an earlier release wrote with the cluster's feed, once.
//!
//! The writer of release 0.3.0 went on in the same series after a group was put back to old disks, unless an
//! audit showed the loss. No audit shows a lost decline. Nothing tells which release wrote a segment, so every
//! series without a [`Note::Compared`] is compared. From its first difference that no write-off explains, it may
//! have two histories, and its times are refused.

use std::collections::BTreeMap;

use futures_util::Stream;
use meridian_model::feed::{Event, History, Kind, Query};
use meridian_time::{Span, Timestamp};

use crate::overlap::Records;
use crate::series::{Extent, Note};
use crate::writer::history_at;
use crate::{Error, Feed, Piece, Record, Repository, Result, Series, SeriesId, Source};

#[derive(Default)]
pub struct Comparison {
    /// How far each series is known to be the same, so that a broken connection loses no work.
    same_until: BTreeMap<SeriesId, Timestamp>,
}

impl Comparison {
    /// Fails with [`Error::Mixed`] if it has given a series up. Any other failure only puts a series off.
    pub async fn run(&mut self, repository: &Repository, source: &impl Source) -> Result<()> {
        let mut result = Ok(());
        for series in repository.catalog().await?.series.iter().filter(|it| !it.is_compared()) {
            let Some(until) = series.last_restorable() else { continue };
            match self.compare(repository, source, series, until).await {
                Ok(None) => {}
                Ok(Some(end)) => result = Err(Error::Mixed(end)),
                Err(error) => {
                    tracing::warn!(%error, series = %series.id, "cannot compare it with the cluster yet");
                }
            }
        }
        result
    }

    /// Returns the time after which it has given the series up, if it has.
    async fn compare(
        &mut self,
        repository: &Repository,
        source: &impl Source,
        series: &Series,
        until: Timestamp,
    ) -> Result<Option<Timestamp>> {
        let same = self.same_until.entry(series.id.clone()).or_default();
        let stored = repository.records_after(series, *same);
        let mut end = None;
        if let Some((date, next)) = first_difference(stored, source, same, until).await? {
            let last = (until, History(series.id.after_loss.unwrap_or(0)));
            let (at, history) = next.map_or(last, |it| (it.position.timestamp, it.history));
            end = (history_at(source, at).await? == history).then(|| date - Span::NANOSECOND);
        }
        for note in end.map(Note::End).into_iter().chain([Note::Compared(until)]) {
            repository.put_twice(series.id.note_name(note), vec![]).await?;
        }
        Ok(end)
    }
}

/// The date of the first outcome that only one of them has, and the series' first outcome from there on.
/// Lost openings are left to the audits.
async fn first_difference(
    mut stored: Records<impl Stream<Item = (Extent, Result<Piece<Vec<usize>>>)> + Unpin>,
    source: &impl Source,
    same: &mut Timestamp,
    until: Timestamp,
) -> Result<Option<(Timestamp, Option<Event>)>> {
    let mut query = Query { until: Some(until), ..Query::after_time(*same) };
    let (mut feed, mut next) = (source.feed(query), next_outcome(&mut stored).await?);
    while !query.is_finished() {
        for live in feed.next().await? {
            query = query.resumed(&live);
            match (&next, &live.kind) {
                (None, _) if stored.passed < live.position.timestamp => {
                    return Err(Error::Gap { after: stored.passed, cause: None });
                }
                (Some(it), _) if it.position < live.position => return Ok(Some((it.date(), next))),
                (_, Kind::Opened { .. }) => {}
                (_, Kind::Complete) => *same = live.position.timestamp,
                (Some(it), _) if (it.position, &it.kind) == (live.position, &live.kind) => {
                    next = next_outcome(&mut stored).await?;
                }
                _ => return Ok(Some((live.date(), next))),
            }
        }
    }
    Ok(None)
}

async fn next_outcome(
    stored: &mut Records<impl Stream<Item = (Extent, Result<Piece<Vec<usize>>>)> + Unpin>,
) -> Result<Option<Event>> {
    loop {
        match stored.next().await? {
            Some(Record::Event(event @ Event { kind: Kind::Decided { .. }, .. })) => {
                return Ok(Some(event));
            }
            Some(_) => {}
            None => return Ok(None),
        }
    }
}
