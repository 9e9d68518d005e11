//! Bulk reads: pages, and reads of many wallets or of old history. They come after everything else.
//!
//! None is served in a turn. They wait here, and the driver has them read in small steps between
//! turns, in the time that it can spare. What they read is below the safe time, so it stays the same
//! from one step to the next. To all the rest of the engine this is a slow network.

use std::collections::{BTreeSet, VecDeque};

use meridian_model::feed::Event;
use meridian_model::limits::{
    BULK_AGE, BULK_DISK_READS, BULK_WAITING_WALLETS, BULK_WALLETS, PAGE_ROWS, SMALL_READ_WALLETS,
};
use meridian_model::{Few, GroupId, Page, Rows, Scan};
use meridian_protocol::ports::{Disk, Paged, PagingIn, Read};
use meridian_protocol::wire::{Answer, LedgerMessage, Query, ReadMode};
use meridian_protocol::{Caller, timing};
use meridian_time::{Monotonic, Span, Timestamp};

use crate::group::Groups;
use crate::lane::Lane;
use crate::paging::{DeferredMessage, POLL};

/// Few, because a wallet with a long history costs hundreds of times what one without does.
const STEP_WALLETS: usize = 4;
/// The disk is asked for those of several steps at once.
const DISK_WALLETS: usize = 8 * STEP_WALLETS;
/// A page of the feed is large, so that few round trips keep up with a group, and takes several steps.
const STEP_EVENTS: u32 = PAGE_ROWS;
/// What a wallet of the present costs, to be charged for the reads that a turn will do.
const PRESENT_WALLET: Span = Span::from_nanos(100);

struct Job {
    caller: Caller,
    group: GroupId,
    at: Timestamp,
    /// As it was asked, since its group may have to serve it from the start.
    query: Query,
    since: Monotonic,
    /// Those that earlier steps have read.
    balances: Few<i64>,
    events: Vec<Event>,
    /// What they have left of a page of the feed, and how many rows.
    rest: Option<(Scan, u32)>,
    /// The next step does not wait for the disk again, so it gets through however little is cached.
    is_paged_in: bool,
}

impl Job {
    fn unread(&self) -> Option<(Scan, u32)> {
        let Query::Scan { scan, limit } = self.query else { return None };
        self.rest.or(Some((scan, scan.rows(limit))))
    }

    /// Keeps a step's events for later, or else makes `page` the whole answer.
    fn goes_on_after(&mut self, page: &mut Page) -> bool {
        let (Some((_, limit)), Rows::Feed(rows)) = (self.unread(), &mut page.rows) else {
            return false;
        };
        let read: usize = rows.events.iter().map(Event::rows).sum();
        let left = limit.saturating_sub(read as u32);
        self.rest = page.next.filter(|_| left > 0).map(|scan| (scan, left));
        if self.events.is_empty() {
            std::mem::swap(&mut self.events, &mut rows.events);
            self.events.reserve_exact(self.rest.map_or(0, |_| left as usize));
        }
        self.events.append(&mut rows.events);
        if self.rest.is_none() {
            rows.events = std::mem::take(&mut self.events);
        }
        self.rest.is_some()
    }
}

/// In wallets.
fn size(query: &Query) -> usize {
    match query {
        Query::Balances { wallets, .. } => wallets.len(),
        _ => BULK_WALLETS,
    }
}

const QUEUES: usize = 3;

/// Small reads, large ones and pages take steps in turn, so that no kind waits behind another.
fn queue_of(query: &Query) -> usize {
    match query {
        Query::Balances { wallets, .. } => usize::from(wallets.len() > SMALL_READ_WALLETS),
        _ => 2,
    }
}

#[derive(Default)]
pub struct BulkReads {
    queues: [VecDeque<Job>; QUEUES],
    sizes: [usize; QUEUES],
    /// The queue that had the last step.
    last: usize,
    at_disk: Vec<(PagingIn, Job)>,
    /// These count in no size, so that an archive that hangs keeps no other read out.
    at_archive: Vec<(PagingIn, Job)>,
    /// A question that is sent again takes no second place.
    known: BTreeSet<(Caller, GroupId)>,
    /// For the next turn. Those without an answer are for their group to serve, or to turn away.
    finished: Vec<(Job, Option<Answer>)>,
}

impl BulkReads {
    /// Whether the question must wait here.
    #[inline]
    pub fn takes<D: Disk>(
        groups: &Groups<D>,
        group: GroupId,
        at: Timestamp,
        query: &Query,
    ) -> bool {
        let past = || groups.get(group)?.safe_at(at, query);
        match query {
            Query::Balances { wallets, .. } if wallets.len() > BULK_WALLETS => true,
            _ if query.is_strong() => false,
            Query::Balances { .. } => {
                groups.get(group).is_some_and(|it| it.closed() - BULK_AGE > at) && past().is_some()
            }
            // Otherwise its leader first brings the safe time that far, and then passes it on to us.
            Query::Scan { .. } => past().is_some(),
            _ => false,
        }
    }

    #[cold]
    pub fn add(
        &mut self,
        lane: &mut Lane,
        caller: Caller,
        group: GroupId,
        at: Timestamp,
        query: Query,
    ) {
        let queue = queue_of(&query);
        if self.known.contains(&(caller, group)) {
        } else if self.sizes[queue] >= BULK_WAITING_WALLETS {
            lane.order.answer(&mut lane.peers, caller, group, at, Answer::Again);
        } else {
            lane.turn.counters.bulk_reads += 1;
            self.known.insert((caller, group));
            self.sizes[queue] += size(&query);
            let (since, balances) = (lane.turn.now, Few::default());
            let job = Job {
                caller,
                group,
                at,
                query,
                since,
                balances,
                events: vec![],
                rest: None,
                is_paged_in: false,
            };
            self.queues[queue].push_back(job);
        }
    }

    /// Whether a step would do something.
    pub fn are_ready(&self) -> bool {
        self.queues.iter().any(|queue| queue.front().is_some_and(|job| self.may_start(job)))
    }

    fn may_start(&self, job: &Job) -> bool {
        job.is_paged_in || self.at_disk.len() < BULK_DISK_READS
    }

    /// Returns how much work it has left for the next turn, or `None` if no read is ready.
    pub fn step<D: Disk>(&mut self, lane: &mut Lane, groups: &Groups<D>) -> Option<Span> {
        let is_ready =
            |&queue: &usize| self.queues[queue].front().is_some_and(|it| self.may_start(it));
        self.last = (1..=QUEUES).map(|later| (self.last + later) % QUEUES).find(is_ready)?;
        let mut job = self.queues[self.last].pop_front()?;
        if lane.turn.now - job.since > timing::REQUEST_DEADLINE {
            return self.finish(job, Some(Answer::Again));
        }
        let Some(group) = groups.get(job.group) else { return self.finish(job, None) };
        let ledger = group.safe_at(job.at, &job.query).filter(|_| !job.query.is_strong());
        let Some(ledger) = ledger else { return self.finish(job, None) };
        // After a write-off, the ledger cannot tell which declines are in doubt until it has logged the loss.
        if matches!(job.query, Query::Scan { scan: Scan::Feed { .. }, .. })
            && ledger.may_have_unlogged_loss(group.replica.term())
        {
            return self.finish(job, Some(Answer::Again));
        }
        let how = if let Query::Balances { how, .. } = job.query { how } else { ReadMode::Waiting };
        let done = job.balances.len() / how.width();
        let unread = job.unread();
        let read = |most: usize| match (&job.query, unread) {
            (Query::Balances { wallets, .. }, _) => {
                let rest = &wallets[done..];
                let read = if how == ReadMode::States { Read::States } else { Read::Balances };
                read(&rest[..rest.len().min(most)], job.at)
            }
            (_, Some((scan @ Scan::Feed { .. }, limit))) => {
                Read::Page(scan, job.at, limit.min(STEP_EVENTS))
            }
            (_, Some((scan, limit))) => Read::Page(scan, job.at, limit),
            _ => unreachable!("no other question is taken"),
        };
        if !std::mem::take(&mut job.is_paged_in)
            && done.is_multiple_of(DISK_WALLETS)
            && let Some(paging_in) = group.page_in(read(DISK_WALLETS))
        {
            lane.turn.counters.paged_in += 1;
            self.at_disk.push((paging_in, job));
            return Some(Span::ZERO);
        }
        let answer = match read(STEP_WALLETS) {
            Read::Balances(wallets, at) | Read::States(wallets, at) => {
                ledger.balances(wallets, at, how)
            }
            Read::Page(scan, at, limit) => ledger.scan(scan, at, limit),
            Read::Decision(_) | Read::Draw { .. } | Read::Tallies(..) | Read::Names(..) => {
                unreachable!("it was made above")
            }
        };
        let answer = match answer {
            Ok(Answer::Balances(more)) => {
                more.iter().for_each(|&balance| job.balances.push(balance));
                if job.balances.len() < size(&job.query) * how.width() {
                    self.queues[self.last].push_front(job);
                    return Some(Span::ZERO);
                }
                Answer::Balances(std::mem::take(&mut job.balances))
            }
            Ok(Answer::Page(mut page)) => {
                if job.goes_on_after(&mut page) {
                    self.queues[self.last].push_front(job);
                    return Some(Span::ZERO);
                }
                Answer::Page(page)
            }
            Ok(answer) => answer,
            // The book fetches what it lacks, or else the replica is about to go out of service.
            Err(_unreadable) => Answer::Again,
        };
        lane.turn.counters.reads_from_followers += u64::from(!group.replica.leads());
        self.finish(job, Some(answer))
    }

    fn finish(&mut self, job: Job, answer: Option<Answer>) -> Option<Span> {
        let left = if answer.is_none() { size(&job.query) } else { 0 };
        self.sizes[queue_of(&job.query)] -= size(&job.query);
        self.finished.push((job, answer));
        Some(PRESENT_WALLET * left as i64)
    }

    fn poll(&mut self, now: Monotonic) {
        for waiting in self.at_disk.extract_if(.., |(poll, _)| poll() != Paged::Reading) {
            self.sizes[queue_of(&waiting.1.query)] -= size(&waiting.1.query);
            self.at_archive.push(waiting);
        }
        let has_ended = |(poll, job): &mut (PagingIn, Job)| {
            poll() != Paged::Fetching || now - job.since > timing::REQUEST_DEADLINE
        };
        for (mut poll, job) in self.at_archive.extract_if(.., has_ended) {
            if poll() == Paged::Done {
                self.sizes[queue_of(&job.query)] += size(&job.query);
                self.queues[queue_of(&job.query)].push_front(Job { is_paged_in: true, ..job });
            } else {
                self.finished.push((job, Some(Answer::Again)));
            }
        }
    }

    /// Sends the answers that are ready. Returns the questions that are for their groups.
    pub fn begin_turn(&mut self, lane: &mut Lane) -> Vec<DeferredMessage> {
        self.poll(lane.turn.now);
        let mut letters = vec![];
        for (Job { caller, group, at, query, .. }, answer) in self.finished.drain(..) {
            self.known.remove(&(caller, group));
            match answer {
                Some(answer) => {
                    let newest =
                        if let Answer::Page(page) = &answer { page.newest() } else { None };
                    lane.order.answer(&mut lane.peers, caller, group, newest.unwrap_or(at), answer)
                }
                None => {
                    let message = LedgerMessage::Ask {
                        call: caller.call,
                        stamp: at,
                        deadline: Timestamp::MAX,
                        query,
                        token: caller.token,
                    };
                    letters.push(DeferredMessage { from: caller.front, group, message });
                }
            }
        }
        letters
    }

    /// Of those that wait for the disk: when the oldest was asked, and of which group.
    pub fn oldest_at_disk(&self) -> Option<(Monotonic, GroupId)> {
        self.at_disk.iter().map(|(_, job)| (job.since, job.group)).min()
    }

    /// How long the lane may sleep.
    pub fn wait(&self) -> Span {
        if self.known.is_empty() { Span::MAX } else { POLL }
    }
}
