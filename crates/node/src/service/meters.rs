//! Lets each role's reads and wide transfers into the lanes no faster than its limits allow.
//!
//! What is over a limit waits here, where it costs the lanes nothing, and is refused if its turn
//! does not come soon. The tokens of one role take turns, as do the connections of one token.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use meridian_cluster::Role;
use meridian_model::limits::{self, Limit, Meter, Metered};
use meridian_model::{Conditions, Failure, ReadAt, Refusal, Reply, Request, Scan};
use meridian_store::Store;
use meridian_time::{Interval, Timestamp};
use meridian_timekeeper::Clock;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::access::Permit;
use super::deadline::Deadline;
use super::door::{self, Kind};
use crate::lane::{Lanes, Submission};
use crate::port::{Place, TokenId};

const KINDS: usize = Metered::ALL.len();
/// What the task takes in which a submission waits.
const TASK_BYTES: usize = 1 << 10;
/// With an archive, a page counts as under way for only this long. Otherwise two audits that wait for the
/// object store would stop the feed. The limit on long reads still bounds them.
const PAGE_TIME_MAX: Duration = Duration::from_millis(100);

fn time_for(weight: usize, per_second: usize) -> Duration {
    Duration::from_nanos(weight as u64 * 1_000_000_000 / per_second as u64)
}

/// The time at which a read of the past begins.
fn first_read_at(request: &Request) -> Timestamp {
    match *request {
        Request::Scan { scan: Scan::Statement { after, .. }, .. } => after.timestamp,
        Request::Scan { scan: Scan::StatementBetween { before, .. }, at, .. } => {
            before.timestamp.min(at)
        }
        Request::Balances { at: ReadAt::Timestamp(at), .. } | Request::Wallets { at, .. } => at,
        _ => Timestamp::MAX,
    }
}

/// A token's openings take their turns as if they were another's. One call keeps the lanes full of them, and sends
/// again what is refused. The same token's payments must not be taken for the cause of that.
fn token_in_lanes(token: TokenId, request: &Request) -> TokenId {
    match request {
        Request::Open { .. } | Request::OpenNamed { .. } => !token,
        _ => token,
    }
}

/// A token bucket, as the time at which all that was let in will have been paid for.
struct Rate {
    paid_until: Instant,
}

impl Rate {
    fn wait(&self, now: Instant) -> Duration {
        self.paid_until.saturating_duration_since(now).saturating_sub(limits::BURST)
    }

    fn spend(&mut self, time: Duration, now: Instant) {
        self.paid_until = self.paid_until.max(now) + time;
    }
}

/// One role's requests of one kind.
struct Allowance {
    limit: Meter,
    under_way: Arc<Semaphore>,
    rate: Mutex<Rate>,
    waiting: AtomicUsize,
}

impl Allowance {
    fn new(limit: Meter) -> Self {
        let rate = Mutex::new(Rate { paid_until: Instant::now() });
        Self { limit, under_way: Semaphore::new(limit.under_way).into(), rate, waiting: 0.into() }
    }

    fn permits(&self, weight: usize) -> u32 {
        weight.min(self.limit.under_way) as u32
    }

    fn take_now(&self, weight: usize, time: Duration) -> Option<OwnedSemaphorePermit> {
        let (mut rate, now) = (self.rate.lock(), Instant::now());
        if !rate.wait(now).is_zero() {
            return None;
        }
        let permit = self.under_way.clone().try_acquire_many_owned(self.permits(weight)).ok()?;
        rate.spend(time, now);
        Some(permit)
    }

    /// Waits in the connection's line, in the token's, and then for the role's turn. `None` if that
    /// does not come within the limit's patience. Such a request has spent nothing of the rate:
    /// otherwise refusals would keep the token in debt for as long as they were sent again.
    async fn take(
        &self,
        [connection, token]: [&tokio::sync::Mutex<()>; 2],
        weight: usize,
        time: Duration,
    ) -> Option<OwnedSemaphorePermit> {
        let deadline = Instant::now() + self.limit.patience;
        let room = async {
            let first = (connection.lock().await, token.lock().await);
            (first, self.under_way.clone().acquire_many_owned(self.permits(weight)).await)
        };
        let (_first, permit) = tokio::time::timeout_at(deadline.into(), room).await.ok()?;
        let wait = {
            let (mut rate, now) = (self.rate.lock(), Instant::now());
            let wait = Some(rate.wait(now)).filter(|&wait| now + wait <= deadline)?;
            rate.spend(time, now);
            wait
        };
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        Some(permit.expect("the semaphore is never closed"))
    }
}

/// One role's rows of journals and listings.
struct RowRate {
    /// Pages wait in order, and only the first looks at the rate, so it gains by what is given back.
    line: tokio::sync::Mutex<()>,
    rate: Mutex<Rate>,
}

impl RowRate {
    fn new() -> Self {
        Self { line: ().into(), rate: Mutex::new(Rate { paid_until: Instant::now() }) }
    }

    async fn take(&self, time: Duration) {
        let _first = self.line.lock().await;
        loop {
            let wait = self.rate.lock().wait(Instant::now());
            if wait.is_zero() {
                return self.rate.lock().spend(time, Instant::now());
            }
            tokio::time::sleep(wait).await;
        }
    }
}

/// One connection's or token's waiting requests, by kind. Only the first of each waits with those of others.
#[derive(Default)]
pub struct Queues([(tokio::sync::Mutex<()>, AtomicUsize); KINDS]);

/// What keeps one token from taking all of its role's limits, however many connections it has.
pub struct Share {
    queues: Queues,
    rows: tokio::sync::Mutex<()>,
    future: Arc<Semaphore>,
    /// Its large openings, which wait to be sorted.
    pub sorting: tokio::sync::Mutex<()>,
}

impl Default for Share {
    fn default() -> Self {
        let future = Semaphore::new(limits::FUTURE_WEIGHT_PER_TOKEN).into();
        Self { queues: Queues::default(), rows: ().into(), future, sorting: ().into() }
    }
}

/// What all the connections of a node share.
pub struct Meters {
    pub lanes: Arc<Lanes>,
    clock: Clock,
    /// If it has an archive.
    archiving: Option<Store>,
    /// Indexed by role and by kind.
    allowances: [[Allowance; KINDS]; Role::MAIN.len()],
    rows: [RowRate; Role::MAIN.len()],
}

impl Meters {
    pub fn new(lanes: Arc<Lanes>, clock: Clock, pages_at_once: usize, store: &Store) -> Self {
        let archiving = store.has_archive().then(|| store.clone());
        let allowance = |kind: Metered| {
            let most = match kind {
                Metered::Page => pages_at_once * limits::PAGE_WEIGHT,
                Metered::Past if archiving.is_some() => {
                    kind.limit().under_way - Metered::Archived.limit().under_way
                }
                _ => !0,
            };
            Allowance::new(Meter { under_way: kind.limit().under_way.min(most), ..kind.limit() })
        };
        let allowances = Role::MAIN.map(|_| Metered::ALL.map(allowance));
        Self { lanes, clock, archiving, allowances, rows: Role::MAIN.map(|_| RowRate::new()) }
    }
}

/// Whose call it is. Every call that has a valid token carries one.
#[derive(Clone)]
pub struct Caller {
    pub permit: Arc<Permit>,
    /// Whose [budget](Role::budget) it uses.
    pub role: Role,
    pub place: Arc<Place>,
    pub queues: Arc<Queues>,
    pub meters: Arc<Meters>,
}

impl Caller {
    /// Tells of each request which limit it counts against, if any.
    pub fn sorter(&self) -> impl FnMut(&Request) -> Option<Metered> {
        let mut latest = None;
        move |request| {
            let is_ahead = |at| {
                let latest = latest.get_or_insert_with(|| self.meters.clock.read().interval);
                latest.is_ok_and(|now| at > now.latest + limits::NEAR_FUTURE)
            };
            let kind = Metered::of(request, is_ahead);
            if let (Some(Metered::Past), Some(store)) = (kind, &self.meters.archiving)
                && first_read_at(request) <= store.archived_until()
            {
                return Some(Metered::Archived);
            }
            kind.filter(|&kind| kind != Metered::Small || self.role == Role::Auditor)
        }
    }

    /// By this node's clock alone.
    pub fn earliest(&self) -> Result<Timestamp, Refusal> {
        Ok(self.meters.clock.read().interval?.earliest)
    }

    /// How long until `at` has passed, as far as this node's clock can tell.
    pub fn time_until(&self, at: Timestamp) -> Duration {
        let ahead =
            self.meters.clock.read().interval.map(|now| at.max(now.earliest) - now.earliest);
        ahead.map_or(Duration::ZERO, |ahead| ahead.to_duration())
    }

    pub async fn ask(&self, request: Request) -> Reply {
        self.ask_within(request, Deadline::none(), 0).await
    }

    /// Before a call that becomes many requests, some of which may be shared with other callers.
    /// It ends once the clock has passed `seen`, which with a right clock is at once.
    pub async fn pass(&self, seen: i64, deadline: Deadline) -> Result<(), Failure> {
        let has_passed = |now: Interval| now.latest.as_nanos() > seen;
        if seen <= 0 || self.meters.clock.read().interval.is_ok_and(has_passed) {
            return Ok(());
        }
        match self.ask_within(Request::LocalNow, deadline, seen).await {
            Reply::Failed(failure) => Err(failure),
            _ => Ok(()),
        }
    }

    /// `seen` is that field of the call's message.
    pub async fn ask_within(&self, request: Request, deadline: Deadline, seen: i64) -> Reply {
        let (kind, lane) = (self.sorter()(&request), self.meters.lanes.of_request(&request));
        let at_door = match request {
            Request::Open { .. } | Request::OpenNamed { .. } => None,
            Request::Transfer(_) => Some(Kind::Write),
            _ => Some(Kind::Read),
        };
        let token = token_in_lanes(self.permit.id, &request);
        let (submission, reply) = Submission::one(request);
        let Some(millis_left) = deadline.left() else {
            return Reply::Failed(Refusal::Expired.into());
        };
        let conditions = Conditions { millis_left, seen: Timestamp::from_nanos(seen) };
        let submission = submission.by(token).on(vec![conditions]);
        match kind {
            Some(Metered::Page) if self.meters.archiving.is_some() => {
                let asked = tokio::spawn(self.clone().ask_for_page(lane, submission, reply));
                return asked.await.expect("it does not panic");
            }
            Some(kind) => drop(self.submit(kind, lane, submission)),
            None if let Some(kind) = at_door => {
                let pass =
                    match door::enter(&self.meters.lanes, Instant::now(), kind, self.permit.id) {
                        Ok(pass) => pass,
                        Err(refusal) => return Reply::Failed(refusal.into()),
                    };
                self.meters.lanes.submit(lane, submission);
                let reply = reply.await.expect("every request is answered");
                door::finish(Instant::now(), pass, &reply);
                return reply;
            }
            None => self.meters.lanes.submit(lane, submission),
        }
        reply.await.expect("every request is answered")
    }

    async fn ask_for_page(
        self,
        lane: usize,
        submission: Submission,
        mut reply: oneshot::Receiver<Reply>,
    ) -> Reply {
        let (kind, weight) = (Metered::Page, submission.weight);
        let permit = self.allowance(kind).take(self.lines(kind), weight, Duration::ZERO).await;
        match permit {
            Some(_) => self.meters.lanes.submit(lane, submission),
            None => self.refuse(kind.limit().name, submission),
        }
        let prompt = tokio::time::timeout(PAGE_TIME_MAX, &mut reply).await;
        drop(permit);
        if let Ok(reply) = prompt { reply } else { reply.await }.expect("every request is answered")
    }

    /// Every request gets a reply. What is under way counts until then, even if the caller has gone.
    ///
    /// If they are refused at once, it returns how long they would have taken at the token's rate.
    pub fn submit(&self, kind: Metered, lane: usize, mut submission: Submission) -> Duration {
        let (allowance, weight) = (self.allowance(kind), submission.weight);
        let (own, patience) =
            (self.queues.0[kind as usize].1.load(Relaxed), allowance.limit.patience);
        let has_payers = self.meters.lanes.payments.per_second(Instant::now()).is_some();
        let Meter { per_second, beside_payers, .. } = allowance.limit;
        let time = time_for(weight, if has_payers { beside_payers } else { per_second });
        if kind == Metered::Future {
            let share = self.permit.share.future.clone();
            let Ok(permit) =
                share.try_acquire_many_owned(weight.min(limits::FUTURE_WEIGHT_PER_TOKEN) as u32)
            else {
                self.refuse(allowance.limit.name, submission);
                return time;
            };
            submission = submission.limited_by(permit);
        }
        if own == 0
            && let Some(permit) = allowance.take_now(weight, time)
        {
            self.meters.lanes.submit(lane, submission.limited_by(permit));
            return Duration::ZERO;
        }
        // A connection's first and a token's first few always may wait, or others could keep them out altogether.
        let of_token = self.permit.share.queues.0[kind as usize].1.load(Relaxed);
        let is_full = own > 0
            && of_token > limits::WAITING_WEIGHT / limits::RESERVED_SHARE
            && allowance.waiting.load(Relaxed) + weight > limits::WAITING_WEIGHT;
        if is_full || patience.is_zero() {
            self.refuse(allowance.limit.name, submission);
            return time;
        }
        self.count_waiting(kind, weight);
        // The memory is the connection's until the turn comes, whatever becomes of the call.
        let (this, charge) = (self.clone(), self.place.charge(TASK_BYTES + submission.bytes()));
        tokio::spawn(async move {
            let permit = this.allowance(kind).take(this.lines(kind), weight, time).await;
            this.count_waiting(kind, weight.wrapping_neg());
            drop(charge);
            match permit {
                Some(permit) => this.meters.lanes.submit(lane, submission.limited_by(permit)),
                None => this.refuse(kind.limit().name, submission),
            }
        });
        Duration::ZERO
    }

    /// Waits until the token may have a page of up to so many rows. The result is to be told how
    /// many it had, which gives back the rest.
    pub async fn wait_for_rows(&self, most: usize, nodes: usize) -> impl FnOnce(usize) {
        let rows = &self.meters.rows[self.role as usize];
        let payments = self.meters.lanes.payments.per_second(Instant::now());
        let per_second = payments.map(|payments| limits::rows_beside_payers(payments, nodes));
        if let Some(per_second) = per_second {
            let _first = self.permit.share.rows.lock().await;
            rows.take(time_for(most, per_second)).await;
        }
        move |had| {
            if let Some(per_second) = per_second {
                rows.rate.lock().paid_until -= time_for(most.saturating_sub(had), per_second);
            }
        }
    }

    fn allowance(&self, kind: Metered) -> &Allowance {
        &self.meters.allowances[self.role as usize][kind as usize]
    }

    fn lines(&self, kind: Metered) -> [&tokio::sync::Mutex<()>; 2] {
        [&*self.queues, &self.permit.share.queues].map(|it| &it.0[kind as usize].0)
    }

    fn count_waiting(&self, kind: Metered, change: usize) {
        self.allowance(kind).waiting.fetch_add(change, Relaxed);
        self.queues.0[kind as usize].1.fetch_add(change, Relaxed);
        self.permit.share.queues.0[kind as usize].1.fetch_add(change, Relaxed);
    }

    fn refuse(&self, limit: Limit, submission: Submission) {
        self.place.refuse(limit, submission.requests());
        submission.answer_all(Reply::Failed(Refusal::OverLimit(limit).into()));
    }
}

#[test]
fn a_rate_lets_a_burst_through_and_then_keeps_its_pace() {
    let (start, mut waited) = (Instant::now(), Duration::ZERO);
    let mut rate = Rate { paid_until: start };
    for _ in 0..=2_000 {
        waited += rate.wait(start + waited);
        rate.spend(time_for(1, 1_000), start + waited);
    }
    assert_eq!(waited, Duration::from_secs(2) - limits::BURST);
}

#[test]
fn a_request_that_is_refused_after_waiting_leaves_no_debt() {
    let (patience, time) = (Duration::from_millis(50), Duration::from_millis(20));
    let allowance = Allowance::new(Meter { patience, ..Metered::WideTransfer.limit() });
    let lines: [tokio::sync::Mutex<()>; 5] = Default::default();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let ask = async |number: usize| {
        allowance.take([&lines[number % 4], &lines[4]], 251, time).await.is_some()
    };
    let served = runtime.block_on(futures_util::future::join_all((0..500).map(ask)));
    assert!(served.contains(&false));
    // However slow the machine, only the last request that was let through is still to be paid for.
    assert!(allowance.rate.lock().wait(Instant::now()) <= time);
}

#[cfg(test)]
#[tokio::test]
async fn tokens_take_turns_however_many_connections_each_has() {
    let limit = Meter { patience: Duration::from_secs(600), ..Metered::Wide.limit() };
    let (allowance, served) = (Allowance::new(limit), Mutex::new(Vec::new()));
    let tokens: [tokio::sync::Mutex<()>; 2] = Default::default();
    let ask = async |token: usize| {
        let _all =
            allowance.take([&().into(), &tokens[token]], limit.under_way, Duration::ZERO).await;
        served.lock().push(token);
        tokio::task::yield_now().await;
    };
    futures_util::future::join_all([0; 20].into_iter().chain([1]).map(ask)).await;
    assert!(served.lock()[..3].contains(&1), "{served:?}");
}
