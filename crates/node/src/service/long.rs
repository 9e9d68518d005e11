//! Statement, Journal and Audit: one timestamp, then pages from the groups at that timestamp.
//!
//! Pages are small and few are under way at once, so transfers pass between them. Memory is
//! bounded because a client that reads slowly slows the paging. The part with `end` is sent only
//! after every page has arrived; any failure ends the stream with an error instead.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use meridian_api::{Cursors, Period, RowCursors, journal_parts, last_audit_parts, pb, status_of};
use meridian_cluster::{ClusterFile, Role};
use meridian_engine::feed::{Merge, in_pages};
use meridian_model::limits::{
    JOURNAL_ROW_BYTES, LONG_READ_BYTES, PAGE_ROWS, PAGES_AT_ONCE, TOTAL_BYTES, journal_rows,
    merged_page_rows,
};
use meridian_model::*;
use meridian_time::{Span, Timestamp};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::ledger::failure;
use super::meters::Caller;
use super::progress::{Part, Progress};
use super::readers::{Reader, Readers};
use super::snapshot::pick;
use crate::lane::Lanes;
use crate::port::{Charge, Place};
use crate::service::page_size::PageSize;

/// How long one page is retried: an audit of a minute should outlive a change of leader.
const PATIENCE: Duration = Duration::from_secs(8);
/// A client's deadline runs from the last part, and adding up totals has no parts of its own.
pub const SIGN_OF_LIFE: Duration = Duration::from_millis(500);
/// A part is promised every second, and none can be sent without the timestamp.
const TIMESTAMP_WAIT: Duration = Duration::from_millis(900);
/// A healthy cluster may need one each for the witness, the leaders, their followers, an open Prepare and commit-wait.
const TIMESTAMP_ROUND_TRIPS: u32 = 5;

pub type Parts<T> = stream::BoxStream<'static, Result<T, Status>>;

pub struct Out<T> {
    parts: mpsc::Sender<Result<T, Status>>,
    reader: Option<Arc<Reader>>,
    place: Arc<Place>,
    /// The stream shares this.
    charge: Arc<Mutex<Charge>>,
    is_pinned: Arc<AtomicBool>,
}

impl<T: Part> Out<T> {
    /// Their number has no bound like that of a page.
    pub fn make_room_for(&self, totals: &[Total]) -> Result<(), Status> {
        let (bytes, mut charge) = (TOTAL_BYTES * totals.len(), self.charge.lock());
        super::check_room(&self.place, bytes)?;
        let all = charge.bytes() + bytes;
        charge.set(all);
        Ok(())
    }

    /// The same, before it waits for its `turn`. It keeps them meanwhile, and a line can be long.
    pub async fn wait_with(&self, totals: &[Total], turn: impl Future) -> Result<(), Status> {
        self.make_room_for(totals)?;
        drop(turn.await);
        // Its connection may have been closed since.
        super::check_room(&self.place, 0)
    }

    pub async fn send(&self, part: T) -> Result<(), Status> {
        self.is_pinned.fetch_or(part.pins_its_client(), Relaxed);
        let sent = self.parts.send(Ok(part));
        let sent = match &self.reader {
            Some(reader) => reader.wait_for(sent).await,
            None => Ok(sent.await),
        };
        let sent = sent.map_err(|limit| status_of(Refusal::OverLimit(limit)))?;
        sent.map_err(|_| Status::cancelled("the client has gone"))
    }
}

/// Runs `read` on `thread` until it ends or the client goes away. `empty` makes a part without rows
/// from the timestamp. Only an answer of one part may go without a `reader`.
/// The signs of life are timed from when the call `began`.
pub fn stream_parts<T, F>(
    (thread, lanes): (&Handle, Arc<Lanes>),
    (place, reader): (Arc<Place>, Option<Arc<Reader>>),
    (at, began, progress): (Timestamp, Instant, Arc<Progress>),
    empty: fn(i64) -> T,
    read: impl FnOnce(Out<T>) -> F,
) -> Parts<T>
where
    T: Part,
    F: Future<Output = Result<(), Status>> + Send + 'static,
{
    let (sender, receiver) = mpsc::channel(3);
    let charge = Arc::new(Mutex::new(place.charge(reader.as_ref().map_or(0, |_| LONG_READ_BYTES))));
    let timestamp = at.as_nanos();
    let is_pinned = Arc::new(AtomicBool::new(false));
    let read = read(Out {
        parts: sender.clone(),
        reader,
        place,
        charge: charge.clone(),
        is_pinned: is_pinned.clone(),
    });
    thread.spawn(async move {
        let signs_of_life = async {
            let mut due = began + SIGN_OF_LIFE;
            while tokio::time::timeout_at(due, sender.closed()).await.is_err() {
                due = Instant::now() + SIGN_OF_LIFE;
                // If the channel is full, the client has parts to read anyway.
                let _ = sender.try_send(Ok(empty(timestamp).with_stalled(progress.is_stalled())));
            }
        };
        // A list with no cursors cannot go on elsewhere, so once it has sent a row it waits for as long as it can.
        let may_move = || progress.is_stalled() && !is_pinned.load(Relaxed);
        let ended = tokio::select! {
            ended = read => ended,
            refusal = until_cut_off(&lanes, &progress, T::IS_FEED, may_move) => Err(status_of(refusal)),
            () = signs_of_life => Ok(()),
        };
        if let Err(status) = ended {
            let _ = sender.send(Err(status)).await;
        }
    });
    // The parts that wait outlast the read, and so must their charge.
    ReceiverStream::new(receiver).inspect(move |_| _ = charge.as_ref()).boxed()
}

/// Pages are retried for about as long as a client waits. If the fault is this node's, the client must move on sooner.
/// A node with no witness may have missed a revocation, so it ends a feed even if the pages still come.
async fn until_cut_off(
    lanes: &Lanes,
    progress: &Progress,
    is_feed: bool,
    may_move: impl Fn() -> bool,
) -> Refusal {
    loop {
        tokio::time::sleep(SIGN_OF_LIFE).await;
        if !is_feed && !may_move() {
            continue;
        }
        match lanes.ask(Request::LocalNow).await {
            Reply::Failed(Failure::Refused(it @ (Refusal::NoWitness | Refusal::Clock(_))))
                if is_feed || may_move() =>
            {
                return it;
            }
            // Its witness may be cut off with it, and the two may even run some other group.
            _ if (lanes.is_cut_off() || progress.is_cut_off()) && may_move() => {
                return Refusal::Unavailable;
            }
            _ => {}
        }
    }
}

/// With no caller it is the node's own work, which has bounds of its own.
async fn ask(lanes: &Lanes, caller: Option<&Caller>, request: Request) -> Reply {
    match caller {
        Some(caller) => caller.ask(request).await,
        None => lanes.ask(request).await,
    }
}

/// Repeats a request while it is refused. One that may have taken effect is not repeated, since the next
/// would not know what the first had done.
pub async fn ask_patiently(lanes: &Lanes, caller: Option<&Caller>, request: Request) -> Reply {
    repeat(|| ask(lanes, caller, request.clone())).await
}

async fn repeat<F: Future<Output = Reply>>(ask: impl Fn() -> F) -> Reply {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let reply = ask().await;
        match &reply {
            // Another node's clock may be better, and the client knows how to try one.
            Reply::Failed(Failure::Refused(Refusal::Clock(_) | Refusal::DiskFull)) => {
                return reply;
            }
            Reply::Failed(Failure::Refused(_)) => {}
            _ => return reply,
        }
        if Instant::now() > deadline {
            return reply;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// For a timestamp that is so far `ahead`. Where regions are too far apart to pick any within a second, a late
/// answer is better than none.
pub fn timestamp_wait(round_trip: Duration, ahead: Duration) -> Duration {
    TIMESTAMP_WAIT.max(ahead + SIGN_OF_LIFE.max(TIMESTAMP_ROUND_TRIPS * round_trip))
}

/// An answer whose timestamp has not been `picked` when it is `due` is refused, so that it is not silent.
pub async fn in_time<T>(
    due: Instant,
    picked: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    let picked = tokio::time::timeout_at(due, picked).await;
    picked.unwrap_or_else(|_| Err(status_of(Refusal::Unavailable)))
}

pub struct LongReads {
    lanes: Arc<Lanes>,
    sharding: Sharding,
    nodes: usize,
    pub pages_at_once: usize,
    pub cursors: Cursors,
    has_archive: bool,
    has_old_cursors: bool,
    /// Indexed by role.
    readers: [Readers; Role::MAIN.len()],
    /// Merging a journal takes milliseconds at a time, so it is kept off the payers' threads.
    pub thread: Handle,
}

impl LongReads {
    pub fn new(
        lanes: Arc<Lanes>,
        cluster: &ClusterFile,
        has_archive: bool,
        thread: Handle,
    ) -> Self {
        // Across regions a page spends nearly all its time in flight, so more are needed.
        let per_node = if cluster.active_regions().len() > 1 { 16 } else { 3 };
        let pages_at_once = (per_node * cluster.nodes.len()).min(PAGES_AT_ONCE);
        let readers = Default::default();
        Self {
            lanes,
            sharding: cluster.sharding(),
            nodes: cluster.nodes.len(),
            pages_at_once,
            cursors: Cursors::of_cluster(&cluster.id),
            has_archive,
            has_old_cursors: cluster.is_from_before_format_27(),
            readers,
            thread,
        }
    }

    /// A statement or a journal. Also gives its period, and what makes its rows' cursors once it has the losses.
    pub async fn begin_period(
        &self,
        caller: Caller,
        wallet: Option<WalletId>,
        period: Option<pb::Period>,
    ) -> Result<(LongRead, Period, RowCursors), Status> {
        let period = period.unwrap_or_default();
        let group = wallet
            .and_then(|it| feed::Partition::new(self.sharding.group_of(it), self.sharding.groups));
        let cursors = RowCursors {
            cursors: self.cursors,
            partition: group.unwrap_or(feed::Partition::WHOLE),
            losses: vec![],
            is_terse: period.without_cursors,
            always_names_groups: false,
        };
        let period @ Period { after, until, .. } = period.checked(self.cursors)?;
        let mut read = self.begin(Some(caller.clone()), wallet, until).await?;
        // A poller starts its next period at this one's end, which therefore must not lie further back.
        if read.at < after.timestamp {
            drop(read);
            read = self.begin(Some(caller), wallet, ReadAt::Timestamp(after.timestamp)).await?;
        }
        Ok((read, period, cursors))
    }

    /// The scan that audits of the totals share has no caller, and needs no place.
    pub async fn begin(
        &self,
        caller: Option<Caller>,
        wallet: Option<WalletId>,
        at: ReadAt,
    ) -> Result<LongRead, Status> {
        let reader = caller.as_ref().map(|it| self.readers[it.role as usize].admit(it));
        let reader = reader.transpose().map_err(|limit| status_of(Refusal::OverLimit(limit)))?;
        let began = Instant::now();
        // Every part names the timestamp, and none may do so before it has passed.
        let ahead = match (at, &caller) {
            (ReadAt::Timestamp(at), Some(caller)) => caller.time_until(at),
            _ => Duration::ZERO,
        };
        let due = began + timestamp_wait(self.lanes.farthest_region(), ahead);
        let picked = pick(|it| ask(&self.lanes, caller.as_ref(), it), wallet.as_slice(), at);
        let at = in_time(due, picked.map_err(failure)).await?;
        Ok(LongRead {
            reader,
            at,
            began,
            progress: Progress::new(),
            caller,
            lanes: self.lanes.clone(),
            sharding: self.sharding,
            nodes: self.nodes,
            pages_at_once: self.pages_at_once,
            thread: self.thread.clone(),
            has_old_cursors: self.has_old_cursors,
            page_size: self.has_archive.then(PageSize::new),
        })
    }
}

pub struct LongRead {
    lanes: Arc<Lanes>,
    pub sharding: Sharding,
    nodes: usize,
    pub pages_at_once: usize,
    pub at: Timestamp,
    began: Instant,
    pub progress: Arc<Progress>,
    pub caller: Option<Caller>,
    reader: Option<Arc<Reader>>,
    thread: Handle,
    page_size: Option<PageSize>,
    /// A cursor that is only a position may then be from above a loss.
    pub has_old_cursors: bool,
}

impl LongRead {
    /// See [`stream_parts`].
    pub fn stream<T, F>(self, empty: fn(i64) -> T, read: impl FnOnce(Self, Out<T>) -> F) -> Parts<T>
    where
        T: Part,
        F: Future<Output = Result<(), Status>> + Send + 'static,
    {
        let (thread, reader) = (self.thread.clone(), self.reader.clone());
        let place = self.caller.as_ref().expect("only a caller is sent parts").place.clone();
        let timing = (self.at, self.began, self.progress.clone());
        let host = (&thread, self.lanes.clone());
        stream_parts(host, (place, reader), timing, empty, |out| read(self, out))
    }

    /// How many long reads its role has on this node.
    pub fn rivals(&self) -> usize {
        self.reader.as_ref().map_or(1, |it| it.count_of_role().max(1))
    }

    pub async fn ask(&self, request: Request) -> Reply {
        self.ask_for(self.caller.as_ref(), request).await
    }

    /// For what the caller did not ask for.
    pub async fn ask_unmetered(&self, request: Request) -> Reply {
        self.ask_for(None, request).await
    }

    async fn ask_for(&self, caller: Option<&Caller>, request: Request) -> Reply {
        let group = match request {
            Request::Scan { group, .. } => Some(group),
            _ => request.first_wallet().map(|it| self.sharding.group_of(it)),
        };
        let once = || async {
            let were_most_heard = group.map(|it| self.lanes.watch_nodes_of(it));
            let reply = ask(&self.lanes, caller, request.clone()).await;
            if matches!(reply, Reply::Failed(Failure::Refused(Refusal::Unavailable)))
                && were_most_heard.is_some_and(|it| !it())
            {
                self.progress.note_cut_off();
            }
            reply
        };
        self.progress.watch(repeat(once)).await
    }

    pub async fn page(&self, group: GroupId, scan: Scan, limit: u32) -> Result<Page, Status> {
        let ask = |limit| self.ask(Request::Scan { group, at: self.at, scan, limit });
        let most = match scan {
            Scan::Journal { .. } => Some(limit as usize),
            Scan::Balances { .. } | Scan::Postings { .. } => Some(journal_rows(limit as usize)),
            // Totals are a few rows, and a statement has one page under way.
            _ => None,
        };
        let had = match self.caller.as_ref().zip(most) {
            Some((caller, most)) => Some(caller.wait_for_rows(most, self.nodes).await),
            None => None,
        };
        // The rows of these lie together, or on the disk.
        let is_dense = matches!(
            scan,
            Scan::Journal { .. } | Scan::Feed { .. } | Scan::Holds { .. } | Scan::Draws { .. }
        );
        let reply = match self.page_size.as_ref().filter(|_| !is_dense) {
            Some(size) => size.ask(limit, ask).await,
            None => ask(limit).await,
        };
        let page = match reply {
            Reply::Page(page) => *page,
            other => return Err(failure(other)),
        };
        // A feed's pages are large and mostly far from full, so they are paid for afterwards.
        if let (Rows::Feed(rows), Some(caller)) = (&page.rows, &self.caller) {
            _ = caller
                .wait_for_rows(rows.events.iter().map(feed::Event::rows).sum(), self.nodes)
                .await;
        }
        // Only a scan's last page is not full, though declines may leave another without commits.
        if let Some(had) = had.filter(|_| page.next.is_none()) {
            had(match &page.rows {
                Rows::Journal(all) => all.iter().map(|it| it.transfer.rows()).sum(),
                Rows::Balances(all) => journal_rows(all.len()),
                Rows::Postings(all) => journal_rows(all.len()),
                _ => 0,
            });
        }
        Ok(page)
    }

    /// Every page of one group's scan.
    fn pages(&self, group: GroupId, first: Scan) -> stream::BoxStream<'_, Result<Rows, Status>> {
        let limit = if matches!(first, Scan::Totals { .. }) { TOTALS_ROWS_MAX } else { PAGE_ROWS };
        let step = move |next: Option<Scan>| async move {
            let Some(scan) = next else { return Ok(None) };
            let page = self.page(group, scan, limit).await?;
            Ok(Some((page.rows, page.next)))
        };
        stream::try_unfold(Some(first), step).boxed()
    }

    pub async fn journal(
        self,
        Period { after, cursor, .. }: Period,
        mut cursors: RowCursors,
        out: Out<pb::JournalPart>,
    ) -> Result<(), Status> {
        cursors.losses = self.losses_known_to(cursors.partition, &[cursor]).await?;
        let limit = merged_page_rows(self.sharding.groups).min(PAGE_ROWS);
        let mut merge = Merge::new(0..self.sharding.groups, after, limit as usize / 2);
        let (this, mut rows) = (&self, 0);
        let mut charge = self.caller.as_ref().map(|caller| caller.place.charge(0));
        while !merge.is_finished() {
            let pages = stream::iter(merge.running_low()).map(|(group, after)| async move {
                this.page(group, Scan::Journal { after }, limit).await.map(|page| (group, page))
            });
            let mut pages = pages.buffer_unordered(self.pages_at_once);
            while let Some((group, page)) = pages.try_next().await? {
                match (page.rows, page.next) {
                    (Rows::Journal(rows), Some(Scan::Journal { after })) => {
                        merge.add(group, rows, Some(after))
                    }
                    (Rows::Journal(rows), None) => merge.add(group, rows, None),
                    _ => panic!("a journal's page belongs to another scan"),
                }
            }
            charge.iter_mut().for_each(|charge| charge.set(merge.rows() * JOURNAL_ROW_BYTES));
            for commits in in_pages(&merge.take_ready(), PAGE_ROWS as usize) {
                rows += commits.len() as u64;
                for part in journal_parts(self.at, commits, Some(&cursors)) {
                    out.send(part).await?;
                }
            }
        }
        self.check_no_new_loss(cursors.partition, &cursors.losses).await?;
        let end = Some(pb::End { rows, more: false });
        out.send(pb::JournalPart { timestamp: self.at.as_nanos(), end, ..Default::default() }).await
    }

    /// Every page of every group, in no order.
    fn all_pages(&self, first: Scan) -> stream::BoxStream<'_, Result<Rows, Status>> {
        let pages =
            stream::iter(0..self.sharding.groups).map(move |group| self.pages(group, first));
        pages.flatten_unordered(self.pages_at_once).boxed()
    }

    pub async fn postings(
        self,
        Period { after, cursor, .. }: Period,
        out: Out<pb::PostingsPart>,
    ) -> Result<(), Status> {
        let losses = self.losses_known_to(feed::Partition::WHOLE, &[cursor]).await?;
        // The period may begin among the postings of one timestamp.
        let since = after.timestamp - Span::NANOSECOND;
        let (timestamp, mut rows) = (self.at.as_nanos(), 0);
        let mut pages =
            self.all_pages(Scan::Postings { since, from: 0, after: Position::end_of(since) });
        while let Some(page) = pages.try_next().await? {
            let Rows::Postings(all) = page else { panic!("a page of postings has other rows") };
            let postings =
                Vec::from_iter(all.into_iter().filter(|it| it.position > after).map(Into::into));
            rows += postings.len() as u64;
            out.send(pb::PostingsPart { timestamp, postings, ..Default::default() }).await?;
        }
        self.check_no_new_loss(feed::Partition::WHOLE, &losses).await?;
        out.send(pb::PostingsPart {
            timestamp,
            end: Some(pb::End { rows, more: false }),
            ..Default::default()
        })
        .await
    }

    pub async fn totals(&self) -> Result<Vec<Total>, Status> {
        let (mut pages, mut totals) = (self.all_pages(Scan::Totals { from: 0 }), vec![]);
        while let Some(page) = pages.try_next().await? {
            let Rows::Totals(more) = page else { panic!("a page of totals has other rows") };
            totals.extend(more);
            Total::merge(&mut totals);
        }
        Ok(totals)
    }

    pub async fn audit(self, every_balance: bool, out: Out<pb::AuditPart>) -> Result<(), Status> {
        // Only the totals know the opening balances, so a listing takes both scans.
        let (totals, mut rows) = (self.totals().await?, 0);
        out.make_room_for(&totals)?;
        if every_balance {
            let mut pages = self.all_pages(Scan::Balances { from: 0 });
            while let Some(page) = pages.try_next().await? {
                let Rows::Balances(balances) = page else { panic!("a listing has other rows") };
                rows += balances.len() as u64;
                out.send(pb::AuditPart::listing(self.at, &balances)).await?;
            }
        }
        for part in last_audit_parts(self.at, totals.into(), rows) {
            out.send(part).await?;
        }
        Ok(())
    }
}

pub fn empty_audit_part(timestamp: i64) -> pb::AuditPart {
    pb::AuditPart { timestamp, ..Default::default() }
}

#[test]
fn a_timestamp_is_waited_for_beyond_a_second_only_between_regions_that_are_far_apart() {
    let wait = |millis| timestamp_wait(Duration::from_millis(millis), Duration::ZERO).as_millis();
    assert_eq!([0, 180, 480].map(wait), [900, 900, 2_400]);
}

#[cfg(test)]
#[tokio::test]
async fn the_totals_of_audits_that_wait_in_line_count_against_their_connection() {
    use meridian_model::limits::ADMITTED_BYTES;
    use meridian_model::{Currency, Terms};
    let accepted = super::rig::accept_one().await.unwrap();
    accepted.place.identify(meridian_cluster::Role::Auditor, 0);
    let out = || Out::<pb::AuditPart> {
        parts: mpsc::channel(1).0,
        reader: None,
        place: accepted.place.clone(),
        charge: Arc::new(Mutex::new(accepted.place.charge(0))),
        is_pinned: Arc::default(),
    };
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    let totals = vec![Total::of(terms, []); ADMITTED_BYTES / TOTAL_BYTES / 2];
    let (audits, mut waiting) = ([out(), out(), out()], vec![]);
    for audit in &audits {
        let wait = audit.wait_with(&totals, std::future::pending::<()>());
        waiting.push(futures_util::poll!(std::pin::pin!(wait)).is_pending());
    }
    assert_eq!(waiting, [true, true, false]);
}
