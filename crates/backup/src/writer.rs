//! Copies the feed into segments, and never joins two histories in one series.
//!
//! Two kinds of evidence end a series. The feed says when a group has given up history, as in a
//! write-off. And the cluster's audit must give the fingerprint that the copied events add up to. That
//! is compared on each new connection, at the end of a single backup, and once a minute. It finds a
//! cluster that was put back to old disks, which knows of no loss. What that lost may have moved no money,
//! so on each connection the feed must also still have the last event of the series.

use std::collections::VecDeque;

use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture, OptionFuture};
use meridian_model::Position;
use meridian_model::feed::{Event, Kind, Query};
use meridian_time::{Span, Timestamp};

use crate::catalog::Extent;
use crate::segment::{Header, Segment};
use crate::{Audited, Error, HalfApplied, Record, Repository, Result, Series, SeriesId, Sums};

/// With the feed's delay and one upload, this is what the loss of the whole cluster costs.
const SEGMENT_SPAN: Span = Span::from_secs(1);
const AUDIT_PERIOD: Span = Span::from_secs(60);

/// The cluster.
pub trait Source {
    fn cluster_id(&self) -> &str;
    /// Without a timestamp, it picks one above all that has been confirmed.
    fn audit(&self, at: Option<Timestamp>) -> impl Future<Output = Result<Audited>>;
    fn feed(&self, query: Query) -> impl Feed;
    /// In order.
    fn half_applied(&self, until: Timestamp) -> impl Future<Output = Result<Vec<HalfApplied>>>;
}

/// One connection to the feed. It fails rather than going on over another.
pub trait Feed {
    /// At least one event. It is not called after the query's last watermark.
    fn next(&mut self) -> impl Future<Output = Result<Vec<Event>>>;
}

/// Where a series goes on.
struct Tail {
    id: SeriesId,
    /// Of the last segment that is known to be stored.
    stored: Header,
    /// The last event up to there.
    last_event: Option<Position>,
    /// The last time at which the cluster agreed with the series, if it has since this was read.
    agreed_at: Option<Timestamp>,
    /// If this is the start of a gap: the sums at its end.
    gap_end: Option<Sums>,
}

pub struct Writer<'a, S> {
    repository: &'a Repository,
    source: &'a S,
    /// It outlasts a failure, so that trying again needs no listing.
    tail: Option<Tail>,
}

impl<'a, S: Source> Writer<'a, S> {
    pub fn new(repository: &'a Repository, source: &'a S) -> Self {
        Self { repository, source, tail: None }
    }

    /// Backs up all that has been confirmed, and returns the audit at the backup's end.
    pub async fn catch_up(&mut self) -> Result<Audited> {
        let is_loss = |it: &Result<_>| matches!(it, Err(Error::HistoryLost | Error::Mismatch(_)));
        self.check_tail().await?;
        let extended = self.extend().await;
        if !is_loss(&extended) {
            return extended;
        }
        // That may have been a new series too, since a cluster of format 24 does not remember its losses.
        let goal = self.begin(true).await?;
        self.copy(Some(goal), |_| ()).await.map(|()| goal)
    }

    /// Completes the current series, fills its gaps and brings it up to date. If there is none, it begins one.
    async fn extend(&mut self) -> Result<Audited> {
        let goal = loop {
            if self.tail.is_none() {
                self.tail = self.find_tail().await?;
            }
            let Some(Tail { id, stored, gap_end, .. }) = &self.tail else {
                break self.begin(false).await?;
            };
            let reached = stored.end.until;
            // A gap may be filled only from the history that goes on behind it.
            let gap =
                OptionFuture::from(gap_end.map(|it| compare(self.source, it))).await.transpose()?;
            if reached < id.began && gap.is_none_or(|gap| id.began < gap.at) {
                let goal = self.source.audit(Some(id.began)).await?;
                self.copy(Some(goal), |_| ()).await?;
            } else if gap.is_some() {
                self.copy(gap, |_| ()).await?;
                self.tail = None;
            } else {
                // Another writer may have had a later timestamp.
                break match self.source.audit(None).await? {
                    now if now.at > reached => now,
                    _ => self.source.audit(Some(reached + Span::NANOSECOND)).await?,
                };
            }
        };
        self.copy(Some(goal), |_| ()).await.map(|()| goal)
    }

    /// Goes on until something fails, and tells `stored` each new time that can be restored.
    pub async fn follow(&mut self, mut stored: impl FnMut(Timestamp)) -> Error {
        if let Err(error) = self.check_tail().await {
            return error;
        }
        // After a broken connection, catching up first would cost two more audits.
        let is_whole = |it: &Tail| it.gap_end.is_none() && it.stored.end.until >= it.id.began;
        let mut goes_on = self.tail.as_ref().is_some_and(is_whole);
        loop {
            if !std::mem::take(&mut goes_on) {
                match self.catch_up().await {
                    Ok(audited) => stored(audited.at),
                    Err(error) => return error,
                }
            }
            match self.copy(None, &mut stored).await {
                Ok(()) | Err(Error::HistoryLost | Error::Mismatch(_)) => {}
                Err(error) => return error,
            }
        }
    }

    /// The series may have been pruned while this writer was cut off.
    async fn check_tail(&mut self) -> Result<()> {
        if let Some(Tail { id, stored, .. }) = &self.tail {
            match self.repository.read(id, Extent::of(stored)).await {
                Ok(_) => {}
                Err(error @ Error::Store(_)) => return Err(error),
                Err(_) => self.tail = None,
            }
        }
        Ok(())
    }

    /// Starts a new series, and returns the audit that it must reach.
    async fn begin(&mut self, is_after_loss: bool) -> Result<Audited> {
        let at = self.source.audit(None).await?.at;
        let query = Query { until: Some(at), ..Query::after_time(at - Span::NANOSECOND) };
        let losses = self.source.feed(query).next().await?[0].history.0;
        // This timestamp is picked after those losses, so all that they left half applied is below it.
        let now = self.source.audit(None).await?;
        let after_loss = (is_after_loss || losses != 0).then_some(losses);
        let id = SeriesId { began: now.at, cluster: self.source.cluster_id().into(), after_loss };
        tracing::info!(series = %id, "copying the ledger from its first event");
        self.tail = Some(Tail {
            id,
            stored: Header::default(),
            last_event: None,
            agreed_at: None,
            gap_end: None,
        });
        Ok(now)
    }

    async fn find_tail(&self) -> Result<Option<Tail>> {
        let catalog = self.repository.catalog().await?;
        catalog.check_cluster(self.source.cluster_id())?;
        let Some(mut series) = catalog.series.into_iter().max_by_key(Series::last_active) else {
            return Ok(None);
        };
        loop {
            let last = series.chain(Timestamp::ZERO).pop().map(|it| it.extent);
            let reached = last.map_or(Timestamp::ZERO, |it| it.until);
            let next = series.segments.keys().copied().find(|it| it.after > reached);
            let count = series.segments.len();
            let stored = self.header(&mut series, last).await?.unwrap_or_default();
            let gap_end = self.header(&mut series, next).await?.map(|it| it.start);
            if series.segments.len() == count {
                let last_event = self.last_event(&series, stored.end.records).await?;
                let tail = Tail { id: series.id, stored, last_event, agreed_at: None, gap_end };
                return Ok(series.ends.is_empty().then_some(tail));
            }
        }
    }

    /// Of a chain with so many records. An idle ledger's ends in any number of empty segments.
    async fn last_event(&self, series: &Series, records: u64) -> Result<Option<Position>> {
        let (chain, mut last) = (series.chain(Timestamp::ZERO), None);
        let mut links = &chain[..];
        while let (earlier, [link, later @ ..]) = links.split_at(links.len() / 2) {
            links = later;
            match self.repository.read(&series.id, link.extent).await {
                Ok(segment) => {
                    last = last.max(segment.last_event_by(link.until));
                    if segment.header.start.records >= records {
                        links = earlier;
                    }
                }
                Err(Error::Damaged { .. } | Error::Deleted(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(last)
    }

    /// A segment that cannot be used is taken out of the listing.
    async fn header(&self, series: &mut Series, extent: Option<Extent>) -> Result<Option<Header>> {
        let Some(extent) = extent else { return Ok(None) };
        match self.repository.read(&series.id, extent).await {
            Err(error @ (Error::Damaged { .. } | Error::Deleted(_))) => {
                tracing::warn!(%error, "copying its events again");
                series.segments.remove(&extent);
                Ok(None)
            }
            read => Ok(Some(read?.header)),
        }
    }

    /// Copies over one connection, up to the goal or else for ever.
    async fn copy(
        &mut self,
        goal: Option<Audited>,
        mut stored: impl FnMut(Timestamp),
    ) -> Result<()> {
        let (repository, source) = (self.repository, self.source);
        let tail = self.tail.as_mut().expect("the caller has found it");
        let (id, start) = (&tail.id.clone(), tail.stored.end);
        let mut cutter = Cutter::new(source, tail).await?;
        let (history, until) = (Some(tail.stored.history), goal.map(|it| it.at));
        let mut feed = source.feed(Query { history, until, ..Query::after_time(start.until) });
        let mut events = VecDeque::from(feed.next().await?);
        // After the connection is made, so that both speak of one history.
        if start.until > Timestamp::ZERO {
            OptionFuture::from(tail.last_event.map(|it| check_kept(source, it)))
                .await
                .transpose()?;
            tail.agreed_at = Some(compare(source, start).await?.at);
        }
        let mut last_cut = tail.last_event;
        let mut reading = Box::pin(next_of(feed));
        let (mut upload, mut audit) = (Box::pin(Fuse::terminated()), Box::pin(Fuse::terminated()));
        loop {
            let must_cut = cutter.take(&mut events, until, repository.segment_bytes)?;
            if upload.is_terminated() && (must_cut || goal.is_none() && cutter.is_due()) {
                let segment = cutter.cut(goal)?;
                let end = segment.header.end;
                last_cut = cutter.last_event.or(last_cut);
                let is_due = tail.agreed_at.is_some_and(|it| end.until - it >= AUDIT_PERIOD);
                if goal.is_none() && is_due && audit.is_terminated() {
                    audit.set(compare(source, end).fuse());
                }
                upload.set(repository.write(id, segment).fuse());
                continue;
            }
            let has_all = cutter.is_complete && Some(cutter.open.header.end.until) == until;
            tokio::select! {
                biased;
                header = &mut upload => {
                    (tail.stored, tail.last_event) = (header?, last_cut);
                    stored(tail.stored.end.until);
                    if Some(tail.stored.end.until) == until {
                        return Ok(());
                    }
                }
                audited = &mut audit => match audited {
                    Ok(audited) => {
                        (tail.agreed_at, cutter.open.header.audited) = (Some(audited.at), Some(audited));
                    }
                    Err(error @ Error::Mismatch(_)) => {
                        let at = tail.agreed_at.expect("an audit is due only after another");
                        tracing::error!(%error, series = %id, "the series ends at {at}");
                        repository.objects.put(id.end_name(at), vec![]).await?;
                        return Err(error);
                    }
                    Err(error) => return Err(error),
                },
                (feed, more) = &mut reading, if events.is_empty() && !has_all => {
                    // If the cluster is gone, this is the last that is saved of it.
                    if more.is_err() && !upload.is_terminated() {
                        (tail.stored, tail.last_event) = (upload.as_mut().await?, last_cut);
                        stored(tail.stored.end.until);
                    }
                    events = more?.into();
                    reading.set(next_of(feed));
                }
            }
        }
    }
}

/// It owns the feed, so that it can be left half-way while an upload ends, and taken up again.
async fn next_of<F: Feed>(mut feed: F) -> (F, Result<Vec<Event>>) {
    let events = feed.next().await;
    (feed, events)
}

async fn compare(source: &impl Source, sums: Sums) -> Result<Audited> {
    agreeing(source.audit(Some(sums.until)).await?, sums)
}

async fn check_kept(source: &impl Source, position: Position) -> Result<()> {
    let at = position.timestamp;
    let mut feed =
        source.feed(Query { until: Some(at), ..Query::after_time(at - Span::NANOSECOND) });
    loop {
        if let Some(next) = feed.next().await?.iter().find(|it| it.position >= position) {
            return (next.position == position).then_some(()).ok_or(Error::HistoryLost);
        }
    }
}

fn agreeing(audited: Audited, sums: Sums) -> Result<Audited> {
    let is_same = audited.fingerprint.posted == sums.posted;
    is_same.then_some(audited).ok_or(Error::Mismatch(audited.at))
}

/// Gathers events into segments, each of which ends between two timestamps.
struct Cutter {
    id: SeriesId,
    open: Segment,
    /// Whether the open segment has all the events of its last timestamp.
    is_complete: bool,
    last_event: Option<Position>,
    /// Those that are yet to come.
    half_applied: VecDeque<HalfApplied>,
}

impl Cutter {
    async fn new(source: &impl Source, Tail { id, stored, .. }: &Tail) -> Result<Self> {
        let mut half_applied = VecDeque::new();
        if id.after_loss.is_some() && stored.end.until < id.began {
            half_applied.extend(source.half_applied(id.began).await?);
            half_applied.retain(|it| it.position.timestamp > stored.end.until);
        }
        Ok(Self {
            id: id.clone(),
            open: Segment::after(*stored),
            is_complete: true,
            last_event: None,
            half_applied,
        })
    }

    /// Returns whether it stopped because the segment is full, or has reached `until`.
    fn take(
        &mut self,
        events: &mut VecDeque<Event>,
        until: Option<Timestamp>,
        bytes_max: usize,
    ) -> Result<bool> {
        while let Some(next) = events.front() {
            let (at, end) = (next.position.timestamp, self.open.header.end.until);
            if at < end || at == end && self.is_complete && next.kind != Kind::Complete {
                return Err(Error::Cluster("its feed is out of order".into()));
            }
            // Transfers that a later loss left half applied would not be listed.
            let is_listed = self.id.after_loss.is_some() && at < self.id.began;
            if next.history.0 != self.id.after_loss.unwrap_or(0) && !is_listed {
                return Err(Error::HistoryLost);
            }
            if at > end && self.open.records.len() >= bytes_max {
                self.is_complete = true;
                return Ok(true);
            }
            self.push(events.pop_front().expect("it was just seen"));
        }
        let Header { start, end, .. } = self.open.header;
        Ok(self.is_complete && Some(end.until) == until && start.until < end.until)
    }

    fn push(&mut self, event: Event) {
        let Event { position: position @ Position { timestamp, .. }, history, .. } = event;
        while let Some(half) = self.half_applied.pop_front_if(|it| it.position <= position) {
            self.open.push(&Record::HalfApplied(half));
        }
        self.is_complete = matches!(event.kind, Kind::Complete);
        if !self.is_complete {
            self.last_event = Some(position);
            self.open.push(&Record::Event(event));
        }
        (self.open.header.end.until, self.open.header.history) = (timestamp, history);
    }

    fn is_due(&self) -> bool {
        self.is_complete
            && self.open.header.end.until - self.open.header.start.until >= SEGMENT_SPAN
    }

    /// The segment that reaches the goal is not stored unless the two agree.
    fn cut(&mut self, goal: Option<Audited>) -> Result<Segment> {
        let Header { end, history, .. } = self.open.header;
        // A half-applied transfer may be the last record of its timestamp.
        self.push(Event { position: Position::end_of(end.until), history, kind: Kind::Complete });
        if let Some(goal) = goal.filter(|it| it.at == end.until) {
            self.open.header.audited = Some(agreeing(goal, self.open.header.end)?);
        }
        let next = Segment::after(self.open.header);
        Ok(std::mem::replace(&mut self.open, next))
    }
}
