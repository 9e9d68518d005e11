//! Copies the feed into segments, and never joins two histories in one series.
//!
//! Two kinds of evidence end a series. The feed says when a group has given up history, as in a
//! write-off. And the cluster's audit must give the fingerprint that the copied events add up to. That
//! is compared on each new connection, at the end of a single backup, and once a minute. It finds a
//! cluster that was put back to old disks, which knows of no loss. What that lost may have moved no money,
//! so every group must also still have its [`Landmarks`]. Or it may not have been read yet: see [`Backlog`].
//! A group is put back only by restarting its nodes, so all that is checked again before anything is taken from a
//! process that the connection has not read from yet.
//!
//! The audit's held money and changed terms take the whole series to compare. So a reader does that
//! beside the writer, and copying never waits for it.
//!
//! Such evidence stops a series from growing. Only if an audit fails that no reported loss explains can the
//! series already have two histories, and its times since the last good audit are then refused.

use std::time::Duration;

use futures_util::future::{Fuse, FusedFuture, OptionFuture};
use futures_util::{FutureExt, StreamExt};
use meridian_model::feed::{BACKDATED_MAX, Event, History, Query};
use meridian_model::{LostRecord, Position, Sharding, WalletId};
use meridian_time::{Span, Timestamp};

use crate::backlog::Backlog;
use crate::comparison::Comparison;
use crate::cutter::Cutter;
use crate::head::{Head, Noted};
use crate::landmarks::Landmarks;
use crate::segment::{Header, Segment};
use crate::series::{Extent, Note};
use crate::{
    Audited, Catalog, Error, HalfApplied, Reader, Record, Repository, Result, Series, SeriesId,
    Sums,
};

const AUDIT_PERIOD: Span = Span::from_secs(60);
const RETRY_PERIOD: Duration = Duration::from_millis(500);
/// A feed that is silent for so long may never go on, so all that has been taken from it is stored.
const SILENCE: Duration = Duration::from_millis(500);

/// The cluster.
pub trait Source {
    fn cluster_id(&self) -> &str;
    fn sharding(&self) -> Sharding;
    /// By this host's clock, which the ledger's may be far ahead of.
    fn host_time(&self) -> Timestamp;
    /// The most by which the ledger's present has been seen ahead of that clock.
    fn lead(&self) -> Span {
        Span::ZERO
    }
    /// Without a timestamp, it picks one above all that has been confirmed.
    fn audit(&self, at: Option<Timestamp>) -> impl Future<Output = Result<Audited>>;
    fn feed(&self, query: Query) -> impl Feed;
    fn has_posting(&self, wallet: WalletId, at: Position) -> impl Future<Output = Result<bool>>;
    /// In order.
    fn half_applied(&self, until: Timestamp) -> impl Future<Output = Result<Vec<HalfApplied>>>;
    /// Of all groups, from replicas that have reached `at`.
    fn lost_records(&self, at: Timestamp) -> impl Future<Output = Result<Vec<LostRecord>>>;
}

/// One connection to the feed. It fails rather than going on over another.
pub trait Feed {
    /// At least one event. It is not called after the query's last watermark.
    fn next(&mut self) -> impl Future<Output = Result<Vec<Event>>>;
    /// It rises with the first events that are read after a process that serves them has started.
    fn new_sources(&self) -> u32;
}

/// Where a series goes on.
struct Tail {
    id: SeriesId,
    /// Of the last segment that is known to be stored.
    stored: Header,
    /// Up to there. A gap needs none, since the sums at its end cover every event.
    landmarks: Landmarks,
    /// The last time at which the cluster agreed with the series, if it has since this was read.
    agreed_at: Option<Timestamp>,
    /// If this is the start of a gap: the sums at its end.
    gap_end: Option<Sums>,
    /// For the head.
    noted: Vec<Noted>,
    backlog: Backlog,
}

impl Tail {
    fn new(id: SeriesId, (stored, landmarks): (Header, Landmarks), noted: Vec<Noted>) -> Self {
        let backlog = Backlog::default();
        Self { id, stored, landmarks, agreed_at: None, gap_end: None, noted, backlog }
    }
}

/// Checks that a series can go on with the cluster's present history.
struct Check<'a, S> {
    source: &'a S,
    id: &'a SeriesId,
    /// Where the copy ends, unless it goes on for ever.
    goal: Option<Audited>,
    fills_gap: bool,
    backlog: &'a Backlog,
}

impl<S: Source> Check<'_, S> {
    /// Fails unless the cluster still has what is stored up to `end`, and what it has since can follow that, up to
    /// the goal or else the present.
    async fn run(&self, end: Sums, landmarks: &Landmarks) -> Result<()> {
        let Self { source, id, goal, fills_gap, backlog } = *self;
        let audits = async {
            let compared = (end.until > Timestamp::ZERO).then(|| compare(source, end));
            let at_end = match OptionFuture::from(compared).await.transpose() {
                // Nothing of the other history has been stored.
                Err(Error::Mismatch(_)) => return Err(Error::HistoryLost),
                compared => compared?,
            };
            // A series counts only once it agrees with its first audit, and a gap ends in known sums.
            let from = at_end.filter(|_| end.until >= id.began && !fills_gap);
            match (from, goal) {
                (None, _) => Ok(()),
                (Some(from), Some(goal)) => backlog.check(source, from, goal).await,
                (Some(from), None) => backlog.check(source, from, source.audit(None).await?).await,
            }
        };
        tokio::try_join!(audits, landmarks.check(source, id)).map(drop)
    }
}

/// Reads the backup back beside the writer.
#[derive(Default)]
struct Checker {
    newest: Option<Reader>,
    comparison: Comparison,
}

impl Checker {
    /// Fails with [`Error::Unsound`] or [`Error::Mixed`] if it has given a series up.
    async fn run(&mut self, repository: &Repository, source: &impl Source) -> Result<()> {
        check_newest(repository, &mut self.newest).await?;
        self.comparison.run(repository, source).await?;
        self.check_lost(repository, source).await
    }

    /// Fails with [`Error::Incomplete`] if the newest series lacks [lost draws or marks](crate::lost). An earlier
    /// release stored none, and a repair after an upgrade can find more.
    async fn check_lost(&mut self, repository: &Repository, source: &impl Source) -> Result<()> {
        let Some(reader) = self.newest.as_mut().filter(|it| it.series().after_loss.is_some())
        else {
            return Ok(());
        };
        let (id, at) = (reader.series().clone(), reader.read_until());
        // Until its successor is whole, the head names a series that has ended.
        let is_incomplete = at >= id.began
            && reader.lacks_any(&source.lost_records(at).await?)
            && repository.catalog().await?.series.iter().all(|it| it.id.began <= id.began);
        if is_incomplete { Err(Error::Incomplete) } else { Ok(()) }
    }
}

pub struct Writer<'a, S> {
    repository: &'a Repository,
    source: &'a S,
    /// It outlasts a failure, so that trying again needs no listing.
    tail: Option<Tail>,
    checker: Checker,
    /// The last series is [`Error::Incomplete`], and no other has begun.
    must_begin: bool,
    /// It doubles with each series that is given up, so that a lasting fault does not fill the store with copies.
    check_period: Duration,
}

impl<'a, S: Source> Writer<'a, S> {
    pub fn new(repository: &'a Repository, source: &'a S) -> Self {
        Self {
            repository,
            source,
            tail: None,
            checker: Checker::default(),
            must_begin: false,
            check_period: AUDIT_PERIOD.to_duration(),
        }
    }

    /// Backs up all that has been confirmed, and returns the audit at the backup's end.
    pub async fn catch_up(&mut self) -> Result<Audited> {
        let mut audited = self.copy_all().await?;
        if let Err(error) = self.checker.run(self.repository, self.source).await {
            if !ends_series(&error) {
                return Err(error);
            }
            (self.tail, self.must_begin) = (None, matches!(error, Error::Incomplete));
            audited = self.copy_all().await?;
            check_newest(self.repository, &mut self.checker.newest).await?;
        }
        let catalog = self.repository.catalog().await?;
        self.repository.fill_old_gaps(&catalog).await?;
        self.repository.mend_twins(&catalog).await.map(|()| audited)
    }

    /// Goes on until something fails, and tells `stored` each new time that can be restored.
    pub async fn follow(&mut self, stored: impl FnMut(Timestamp)) -> Error {
        let (repository, source, period) = (self.repository, self.source, self.check_period);
        let mut checker = std::mem::take(&mut self.checker);
        let check = async {
            loop {
                tokio::time::sleep(period).await;
                match checker.run(repository, source).await {
                    Err(error) if ends_series(&error) => return error,
                    Err(error) => tracing::warn!(%error, "cannot read the backup back"),
                    Ok(()) => {}
                }
            }
        };
        let error = tokio::select! {
            biased;
            error = self.copy_on(stored) => error,
            error = check => error,
        };
        self.checker = checker;
        if ends_series(&error) {
            self.must_begin |= matches!(error, Error::Incomplete);
            (self.tail, self.check_period) = (None, period * 2);
        }
        error
    }

    async fn copy_all(&mut self) -> Result<Audited> {
        let is_loss = |it: &Result<_>| matches!(it, Err(Error::HistoryLost | Error::Mismatch(_)));
        self.check_tail().await?;
        let extended = self.extend().await;
        if !is_loss(&extended) {
            return extended;
        }
        // That may have been a new series too, since a ledger does not remember its losses under format 24.
        let goal = self.begin(true).await?;
        match self.copy(Some(goal), |_| ()).await {
            // The cluster has lost history again meanwhile, so another try can succeed.
            Err(Error::Mismatch(_)) if self.source.audit(Some(goal.at)).await? != goal => {
                Err(Error::HistoryLost)
            }
            copied => copied.map(|()| goal),
        }
    }

    /// Completes the current series, fills its gaps and brings it up to date. If there is none, it begins one.
    async fn extend(&mut self) -> Result<Audited> {
        let goal = loop {
            if self.tail.is_none() && !self.must_begin {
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

    async fn copy_on(&mut self, mut stored: impl FnMut(Timestamp)) -> Error {
        if let Err(error) = self.check_tail().await {
            return error;
        }
        // After a broken connection, catching up first would cost two more audits.
        let is_whole = |it: &Tail| it.gap_end.is_none() && it.stored.end.until >= it.id.began;
        let mut goes_on = self.tail.as_ref().is_some_and(is_whole);
        loop {
            if !std::mem::take(&mut goes_on) {
                match self.copy_all().await {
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

    /// While this writer was cut off, another may have gone further, or the series may have been pruned.
    async fn check_tail(&mut self) -> Result<()> {
        if let Some(Tail { id, stored, gap_end: None, .. }) = &self.tail
            && let Some(head) = self.repository.head().await?
            && head.until > stored.end.until
            && head.until >= id.began
        {
            let state = self.repository.state_at(&head)?;
            self.tail = Some(Tail::new(head.series, state, head.noted));
        }
        if let Some(Tail { id, stored, .. }) = &self.tail {
            let last = self.repository.read(id, Extent::of(stored));
            match tokio::try_join!(last, self.repository.check_alive(id)) {
                Ok(_) => {}
                Err(error @ Error::Store(_)) => return Err(error),
                Err(_) => self.tail = None,
            }
        }
        Ok(())
    }

    /// Starts a new series, and returns the audit that it must reach.
    async fn begin(&mut self, is_after_loss: bool) -> Result<Audited> {
        let losses = present_history(self.source).await?.0;
        // This timestamp is picked after those losses, so all that they left half applied is below it.
        let now = self.source.audit(None).await?;
        let catalog = self.repository.catalog().await?;
        let after_loss =
            (is_after_loss || catalog.newest().is_ok() || losses != 0).then_some(losses);
        let id = SeriesId { began: now.at, cluster: self.source.cluster_id().into(), after_loss };
        tracing::info!(series = %id, "copying the ledger from its first event");
        let mut noted = self.add_notes(&catalog).await?;
        if after_loss.is_some() {
            noted.push(self.add_note(&catalog, &id).await?);
        }
        self.repository.put_twice(id.note_name(Note::Compared(Timestamp::ZERO)), vec![]).await?;
        (self.tail, self.must_begin) = (Some(Tail::new(id, Default::default(), noted)), false);
        Ok(now)
    }

    /// For the series that have lost theirs, or that release 0.3.0 has begun. Returns [`Head::noted`].
    async fn add_notes(&self, catalog: &Catalog) -> Result<Vec<Noted>> {
        let mut noted = vec![];
        for series in catalog.series.iter().filter(|it| it.id.after_loss.is_some()) {
            noted.push(match series.since().filter(|_| series.since() == series.noted_since()) {
                Some(since) => Noted { began: series.id.began, since },
                None => self.add_note(catalog, &series.id).await?,
            });
        }
        Ok(noted)
    }

    async fn add_note(&self, catalog: &Catalog, id: &SeriesId) -> Result<Noted> {
        let since = catalog.taken_before(id).unwrap_or(Timestamp::ZERO);
        self.repository.objects.put(id.note_name(Note::Since(since)), vec![]).await?;
        Ok(Noted { began: id.began, since })
    }

    async fn find_tail(&self) -> Result<Option<Tail>> {
        let (head, catalog) = (self.repository.head().await?, self.repository.catalog().await?);
        catalog.check_cluster(self.source.cluster_id())?;
        let noted = self.add_notes(&catalog).await?;
        let Some(mut series) = catalog.series.into_iter().max_by_key(Series::last_active) else {
            return Ok(None);
        };
        let head = head.filter(|it| it.series == series.id);
        let state = head.map(|it| self.repository.state_at(&it)).transpose()?;
        let (Header { end: known, .. }, landmarks) = state.unwrap_or_default();
        loop {
            let last = series.chain(Timestamp::ZERO).pop().map(|it| it.extent);
            let reached = last.map_or(Timestamp::ZERO, |it| it.until);
            let next = series.segments.keys().copied().find(|it| it.after > reached);
            let count = series.segments.len();
            let stored = self.header(&mut series, last).await?.unwrap_or_default();
            let gap_end = self.header(&mut series, next).await?.map(|it| it.start);
            if series.segments.len() == count {
                let gap_end = gap_end.or((known.until > reached).then_some(known));
                let landmarks = match gap_end {
                    Some(_) => Landmarks::default(),
                    None => self.landmarks(&series, known.until, landmarks).await?,
                };
                let goes_on = series.given_up_at().is_none();
                return Ok(goes_on.then(|| Tail {
                    gap_end,
                    ..Tail::new(series.id, (stored, landmarks), noted)
                }));
            }
        }
    }

    /// Brings those at `after` up to the series' end.
    async fn landmarks(
        &self,
        series: &Series,
        after: Timestamp,
        mut landmarks: Landmarks,
    ) -> Result<Landmarks> {
        let sharding = self.source.sharding();
        let note = move |landmarks: &mut Landmarks, record: &Record, _| {
            if let Record::Event(event) = record {
                landmarks.add(sharding, event);
            }
        };
        let mut pieces = self.repository.pieces(&series.id, series.chain(after), note);
        while let Some((_, piece)) = pieces.next().await {
            match piece {
                Err(Error::Damaged { .. } | Error::Setup(_)) => {}
                piece => landmarks.extend(piece?.index),
            }
        }
        Ok(landmarks)
    }

    /// A segment that cannot be used is taken out of the listing.
    async fn header(&self, series: &mut Series, extent: Option<Extent>) -> Result<Option<Header>> {
        let Some(extent) = extent else { return Ok(None) };
        let read = self.repository.read(&series.id, extent).await;
        // Damage to the envelope looks like another key or format, unless another segment opens.
        if let Err(Error::Setup(_)) = read {
            let other = series.segments.keys().copied().find(|&it| it != extent);
            self.repository.read(&series.id, other.unwrap_or(extent)).await?;
        }
        match read {
            Err(error @ (Error::Damaged { .. } | Error::Deleted(_) | Error::Setup(_))) => {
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
        let (id, start, gap_end) = (&tail.id.clone(), tail.stored.end, tail.gap_end);
        let mut cutter = Cutter::new(source, id, tail.stored, tail.landmarks.clone()).await?;
        let (until, noted) = (goal.map(|it| it.at), tail.noted.clone());
        let mut feed = source.feed(Query {
            history: Some(tail.stored.history),
            until: until.map(|it| it + BACKDATED_MAX),
            ..Query::after_time(start.until)
        });
        cutter.ahead.extend(feed.next().await?);
        let check =
            &Check { source, id, goal, fills_gap: gap_end.is_some(), backlog: &tail.backlog };
        // After the connection is made, so that both speak of one history.
        if start.until > Timestamp::ZERO {
            check.run(start, &tail.landmarks).await?;
            tail.agreed_at = Some(start.until);
        }
        let mut restarts = feed.new_sources();
        let store = async |segment: Segment, landmarks: Landmarks| {
            repository.write(id, segment).await.map(|header| (header, landmarks))
        };
        // A time is reported only once the head has it. The next upload does not wait for that.
        let publish = async |header: Header, landmarks: Landmarks, is_first: bool| {
            let head = repository.write_head(
                id,
                &header,
                &landmarks,
                (source.host_time(), source.lead()),
                &noted,
                is_first,
            );
            let is_end = gap_end.is_none() && header.end.until >= id.began;
            let head = OptionFuture::from(is_end.then_some(head)).map(Option::transpose);
            tokio::try_join!(head, repository.check_alive(id)).map(|_| header.end.until)
        };
        let (mut publishing, mut published) = (Box::pin(Fuse::terminated()), start.until);
        // Uploads go on meanwhile, since a cluster that has just lost a node may never answer.
        let admit = async |feed, events: Vec<Event>, end: Sums, landmarks: Landmarks| {
            check.run(end, &landmarks).await.map(|()| (feed, events))
        };
        let (mut reading, mut admitting) =
            (Box::pin(next_of(feed).fuse()), Box::pin(Fuse::terminated()));
        let mut is_silent = false;
        let (mut upload, mut audit) = (Box::pin(Fuse::terminated()), Box::pin(Fuse::terminated()));
        let error = loop {
            let must_cut = match cutter.take(until, repository.segment_bytes) {
                Ok(must_cut) => must_cut,
                Err(error) => break error,
            };
            let may_cut = upload.is_terminated() && goal.is_none() && !cutter.is_empty();
            if upload.is_terminated() && must_cut || may_cut && (is_silent || cutter.is_due()) {
                let mut segment = cutter.cut();
                let end = segment.header.end;
                // The segment that reaches the goal is not stored unless the two agree.
                if let Some(goal) = goal.filter(|it| it.at == end.until) {
                    segment.header.audited = Some(agreeing(goal, end)?);
                    if gap_end.is_some_and(|it| it.until == end.until && it != end) {
                        return Err(Error::HistoryLost);
                    }
                }
                let is_due = tail.agreed_at.is_some_and(|it| end.until - it >= AUDIT_PERIOD);
                if goal.is_none() && is_due && audit.is_terminated() {
                    audit.set(compare(source, end).fuse());
                }
                upload.set(store(segment, cutter.landmarks.clone()).fuse());
                continue;
            }
            if publishing.is_terminated() && published < tail.stored.end.until {
                let is_first = published == start.until || published < id.began;
                publishing.set(publish(tail.stored, tail.landmarks.clone(), is_first).fuse());
            }
            let needs_more = cutter.needs_more() && !until.is_some_and(|it| cutter.has_read(it));
            tokio::select! {
                biased;
                uploaded = &mut upload => (tail.stored, tail.landmarks) = uploaded?,
                at = &mut publishing => {
                    published = at?;
                    stored(published);
                    if Some(published) == until {
                        return Ok(());
                    }
                }
                audited = &mut audit => match audited {
                    Ok(audited) => {
                        (tail.agreed_at, cutter.open.header.audited) = (Some(audited.at), Some(audited));
                    }
                    Err(error) => break error,
                },
                (feed, more) = &mut reading, if needs_more => {
                    let has_restarted = std::mem::replace(&mut restarts, feed.new_sources()) != restarts;
                    match more {
                        Err(error) => break error,
                        Ok(more) if has_restarted => {
                            admitting.set(admit(feed, more, tail.stored.end, cutter.newest_landmarks()).fuse());
                        }
                        Ok(more) => {
                            cutter.ahead.extend(more);
                            reading.set(next_of(feed).fuse());
                            is_silent = false;
                        }
                    }
                }
                admitted = &mut admitting => match admitted {
                    Err(error) => break error,
                    Ok((feed, more)) => {
                        cutter.ahead.extend(more);
                        reading.set(next_of(feed).fuse());
                        is_silent = false;
                    }
                },
                () = tokio::time::sleep(SILENCE), if goal.is_none() && !is_silent => is_silent = true,
            }
        };
        drop(publishing);
        if let (Error::Mismatch(_), Some(agreed_at)) = (&error, tail.agreed_at) {
            let note = id.note_name(Note::End(agreed_at));
            note_unless_explained(repository, source, note, tail.stored.history).await;
        }
        // If the cluster is gone, this is the last that is saved of it.
        if !upload.is_terminated() {
            (tail.stored, tail.landmarks) = upload.await?;
        }
        // The segment that reaches a goal needs its audit.
        let is_short = until.is_none_or(|it| cutter.open.header.end.until < it);
        if matches!(error, Error::Cluster(_)) && is_short && !cutter.is_empty() {
            (tail.stored, tail.landmarks) = store(cutter.cut(), cutter.landmarks).await?;
        }
        if published < tail.stored.end.until {
            stored(publish(tail.stored, tail.landmarks.clone(), true).await?);
        }
        Err(error)
    }
}

/// Whether the [`Checker`] wants a new series.
fn ends_series(error: &Error) -> bool {
    matches!(error, Error::Unsound(_) | Error::Mixed(_) | Error::Incomplete)
}

/// Reads the newest series back, and gives it up if it does not have its audit's whole fingerprint.
async fn check_newest(repository: &Repository, reader: &mut Option<Reader>) -> Result<()> {
    let Some(Head { series, .. }) = repository.head().await? else { return Ok(()) };
    reader.take_if(|it| *it.series() != series);
    let new = || Reader::new(repository, &Series::empty(series.clone()));
    let reader = reader.get_or_insert_with(new);
    let checked = reader.check_newest().await;
    if let Err(Error::Unsound(at)) = checked {
        // A time before the first audit is compared with that one anyway.
        let at = reader.agreed_at.unwrap_or(at);
        repository.put_twice(series.note_name(Note::End(at)), vec![]).await?;
    }
    checked
}

/// It owns the feed, so that it can be left half-way while an upload ends, and taken up again.
async fn next_of<F: Feed>(mut feed: F) -> (F, Result<Vec<Event>>) {
    let events = feed.next().await;
    (feed, events)
}

/// After a failed audit. The feed ends at a reported loss, so it has given nothing of the history after that.
/// The note stands for as long as the cluster cannot be asked, and no failure of the store may drop it.
async fn note_unless_explained(
    repository: &Repository,
    source: &impl Source,
    note: String,
    history: History,
) {
    let mut may_exist = false;
    loop {
        let present = present_history(source).await;
        let is_explained = present.as_ref().is_ok_and(|&it| it != history);
        may_exist |= !is_explained;
        let written = match is_explained {
            true if may_exist => repository.delete_twice(note.clone()).await,
            true => Ok(()),
            false => repository.put_twice(note.clone(), vec![]).await,
        };
        match present.and(written) {
            Ok(()) => return,
            // A writer need not be allowed to delete.
            Err(error) if is_explained => {
                return tracing::warn!(%error, "delete {note} and its twin");
            }
            Err(error) => {
                tracing::warn!(%error, "an audit has failed, and that is not yet settled")
            }
        }
        tokio::time::sleep(RETRY_PERIOD).await;
    }
}

async fn present_history(source: &impl Source) -> Result<History> {
    history_at(source, source.audit(None).await?.at).await
}

/// The losses that the cluster now knows of below this time.
pub(crate) async fn history_at(source: &impl Source, at: Timestamp) -> Result<History> {
    let query = Query { until: Some(at), ..Query::after_time(at - Span::NANOSECOND) };
    Ok(source.feed(query).next().await?[0].history)
}

async fn compare(source: &impl Source, sums: Sums) -> Result<Audited> {
    agreeing(source.audit(Some(sums.until)).await?, sums)
}

fn agreeing(audited: Audited, sums: Sums) -> Result<Audited> {
    let is_same = audited.fingerprint.posted == sums.posted;
    is_same.then_some(audited).ok_or(Error::Mismatch(audited.at))
}
