//! Copies the feed into segments, and never joins two histories in one series.
//!
//! Two kinds of evidence end a series. The feed says when a group has given up history, as in a
//! write-off. And the cluster's audit must give the fingerprint that the copied events add up to. That
//! is compared on each new connection, at the end of a single backup, and once a minute. It finds a
//! cluster that was put back to old disks, which knows of no loss.

use std::collections::VecDeque;

use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture};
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
    /// Without a timestamp it is strong.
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
    /// The last time at which the cluster agreed with the series, if it has since this was read.
    agreed_at: Option<Timestamp>,
    /// If this is the start of a gap: its end.
    gap_until: Option<Timestamp>,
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
        // The series may have been pruned while this writer was cut off.
        if let Some(Tail { id, stored, .. }) = &self.tail {
            match self.repository.read(id, Extent::of(stored)).await {
                Ok(_) => {}
                Err(error @ Error::Store(_)) => return Err(error),
                Err(_) => self.tail = None,
            }
        }
        let mut is_after_loss = false;
        // A cluster of format 24 does not remember its losses, so only a first copy shows them.
        loop {
            if self.tail.is_none() {
                self.tail = self.find_tail().await?;
            }
            let is_new = self.tail.is_none() || is_after_loss;
            let now = if is_new {
                self.begin(is_after_loss).await?
            } else {
                self.source.audit(None).await?
            };
            let Tail { id, stored, gap_until, .. } = self.tail.as_ref().expect("it was just set");
            let is_last_try = is_new && id.after_loss.is_some();
            // Another writer may be ahead of our audit.
            let end = now.at.max(id.began).max(stored.end.until + Span::NANOSECOND);
            let first = Some(id.began).filter(|&began| began > stored.end.until);
            let (until, is_gap) =
                (first.into_iter().chain(*gap_until).min().unwrap_or(end), gap_until.is_some());
            let goal = if until == now.at { now } else { self.source.audit(Some(until)).await? };
            match self.copy(Some(goal), |_| ()).await {
                Ok(()) if is_gap => self.tail = None,
                Ok(()) if until == end => return Ok(goal),
                Ok(()) => {}
                Err(Error::HistoryLost | Error::Mismatch(_)) if !is_last_try => {
                    is_after_loss = true
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Goes on until something fails, and tells `stored` each new time that can be restored.
    pub async fn follow(&mut self, mut stored: impl FnMut(Timestamp)) -> Error {
        loop {
            match self.catch_up().await {
                Ok(audited) => stored(audited.at),
                Err(error) => return error,
            }
            match self.copy(None, &mut stored).await {
                Ok(()) | Err(Error::HistoryLost | Error::Mismatch(_)) => {}
                Err(error) => return error,
            }
        }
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
        self.tail = Some(Tail { id, stored: Header::default(), agreed_at: None, gap_until: None });
        Ok(now)
    }

    async fn find_tail(&self) -> Result<Option<Tail>> {
        let catalog = self.repository.catalog().await?;
        catalog.check_cluster(self.source.cluster_id())?;
        let Some(mut series) = catalog.series.into_iter().max_by_key(Series::last_active) else {
            return Ok(None);
        };
        let stored = loop {
            let Some(last) = series.chain(Timestamp::ZERO).pop() else { break Header::default() };
            match self.repository.read(&series.id, last.extent).await {
                Ok(segment) => break segment.header,
                Err(error @ (Error::Damaged { .. } | Error::Deleted(_))) => {
                    tracing::warn!(%error, "copying its events again");
                    series.segments.remove(&last.extent);
                }
                Err(error) => return Err(error),
            }
        };
        let gap_until = series.segments.keys().map(|it| it.after).find(|&it| it > stored.end.until);
        let tail = Tail { id: series.id, stored, agreed_at: None, gap_until };
        Ok(series.ends.is_empty().then_some(tail))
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
            tail.agreed_at = Some(compare(source, start).await?.at);
        }
        let mut reading = Box::pin(next_of(feed));
        let (mut upload, mut audit) = (Box::pin(Fuse::terminated()), Box::pin(Fuse::terminated()));
        loop {
            let must_cut = cutter.take(&mut events, until, repository.segment_bytes)?;
            if upload.is_terminated() && (must_cut || goal.is_none() && cutter.is_due()) {
                let segment = cutter.cut(goal)?;
                let end = segment.header.end;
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
                    tail.stored = header?;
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
                        tail.stored = upload.as_mut().await?;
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
        Ok(Self { id: id.clone(), open: Segment::after(*stored), is_complete: true, half_applied })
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
