//! Under load, requests are let in together: on every node at the same instants of true time.
//!
//! A transfer takes some eight hops, and each costs about the same whether it carries one request
//! or a thousand. Waiting for company at every hop would add up. So requests wait once, at the
//! door, and then cross the cluster as a wave that never waits again. The clocks agree, so the
//! nodes' waves meet, and a group logs all that they bring in one entry.
//!
//! Only cost depends on this. A node whose waves are out of step gives the same answers.

use std::cell::RefCell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use meridian_time::{ClockRefusal, Interval, Span};
use meridian_timekeeper::Clock;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::cadence::Cadence;
use crate::lane::{Lanes, Submission};
use crate::pace::{Pacer, spawn_resting_runtime};

/// With fewer requests in a period, they would wait and find no company.
const REQUESTS_MIN: usize = 6;
/// A wave this large gains nothing by growing, and goes at once. That also bounds what is held.
const REQUESTS_MAX: usize = 16_384;
/// Requests a second at which the period grows by half, and at which it goes back. A wave this large
/// takes longer to cross than the period, so the next would run into it.
const HEAVY_PER_S: f64 = 145_000.0;
const LIGHTER_PER_S: f64 = 130_000.0;
/// The share of the last wave in that rate.
const NEWEST: f64 = 0.05;
/// For each client in a period.
const REPLY_PACKETS_MAX: u32 = 6;

/// The door of one of the clients' threads.
struct Door {
    period: Duration,
    tempo: Tempo,
    /// The requests since this moment.
    counted_from: Instant,
    requests: usize,
    /// When the next wave leaves, while requests are held for one.
    opens_at: Option<Instant>,
    held: Vec<(usize, Submission)>,
    /// Whether the last wave left the transfers behind.
    has_skipped: bool,
    keeper: Arc<Notify>,
}

struct Tempo {
    cadence: Arc<Cadence>,
    /// The requests in all the node's waves so far, and that count at this door's last.
    total: Arc<AtomicUsize>,
    counted: usize,
    per_s: f64,
    is_heavy: bool,
}

impl Tempo {
    fn new(cadence: Arc<Cadence>, total: Arc<AtomicUsize>) -> Self {
        Self { cadence, total, counted: 0, per_s: 0.0, is_heavy: false }
    }

    /// Counts a wave that gathered for `took`, and returns the period of the next.
    fn count_wave(&mut self, requests: usize, took: Duration) -> Duration {
        let total = self.total.fetch_add(requests, Relaxed) + requests;
        let since = total - std::mem::replace(&mut self.counted, total);
        let period = self.cadence.wave();
        let per_s = since as f64 / took.max(period).as_secs_f64();
        self.per_s += (per_s - self.per_s) * NEWEST;
        self.is_heavy = self.per_s > if self.is_heavy { LIGHTER_PER_S } else { HEAVY_PER_S };
        if self.is_heavy { period * 3 / 2 } else { period }
    }

    fn requests_min(&self) -> usize {
        if self.cadence.is_pressed() { 1 } else { REQUESTS_MIN }
    }
}

thread_local!(static DOOR: RefCell<Option<Door>> = const { RefCell::new(None) });

fn with_door<T>(act: impl FnOnce(&mut Door) -> T) -> Option<T> {
    DOOR.with_borrow_mut(|door| door.as_mut().map(act))
}

/// Gives the requests to their lane, now or with the next wave.
pub fn submit(lanes: &Lanes, lane: usize, submission: Submission) {
    let is_burst = lanes.announce(&submission);
    DOOR.with_borrow_mut(|door| match door {
        Some(door) if door.opens_at.is_some() => {
            door.requests += submission.requests();
            door.held.push((lane, submission));
            // A burst is its own company.
            if is_burst || door.requests >= REQUESTS_MAX {
                lanes.submit_all(door.held.drain(..));
            }
        }
        Some(door) => {
            door.count(submission.requests(), Instant::now());
            lanes.submit(lane, submission);
        }
        None => lanes.submit(lane, submission),
    })
}

/// Whether transfers that are submitted now may have to wait longer than other requests.
pub fn transfers_skip_waves(lanes: &Lanes) -> bool {
    with_door(|door| door.skips_waves(lanes)) == Some(true)
}

impl Door {
    /// Lets a wave go. Returns whether it was too small for there to be another.
    fn open(&mut self, lanes: &Lanes, is_even: bool) -> bool {
        let is_quiet = self.requests < self.tempo.requests_min();
        // Never twice in a row: a thread that runs late, or a clock that stands, may meet no even wave.
        let takes_all = is_even || is_quiet || self.has_skipped || !self.skips_waves(lanes);
        self.has_skipped = !takes_all;
        lanes.submit_all(self.held.extract_if(.., |it| takes_all || !it.1.is_all_transfers()));
        self.opens_at = None;
        let last = std::mem::replace(&mut self.counted_from, Instant::now());
        self.period = self.tempo.count_wave(self.requests, last.elapsed());
        self.tempo.cadence.set_heavy(self.tempo.is_heavy && !is_quiet);
        lanes.slack.weigh(self.counted_from, !is_quiet && self.tempo.cadence.is_wave_free());
        is_quiet
    }

    /// A heavy load's waves are long already.
    fn skips_waves(&self, lanes: &Lanes) -> bool {
        lanes.slack.is_spent() && !self.tempo.is_heavy
    }

    fn count(&mut self, requests: usize, now: Instant) {
        if now - self.counted_from >= self.period {
            (self.counted_from, self.requests) = (now, 0);
        }
        self.requests += requests;
        // Twice what keeps the waves going, so that they do not come and go.
        if self.requests >= 2 * self.tempo.requests_min() && !self.period.is_zero() {
            self.keeper.notify_one();
        }
    }
}

/// The threads that talk to clients.
pub struct Waves {
    threads: Vec<Arc<OnceLock<Thread>>>,
}

impl Waves {
    pub fn start(
        threads: usize,
        lanes: &Arc<Lanes>,
        clock: &Clock,
        cadence: &Arc<Cadence>,
    ) -> std::io::Result<(Arc<Self>, Vec<Handle>)> {
        let (mut waves, mut runtimes) = (Self { threads: Vec::new() }, Vec::new());
        let total = Arc::new(AtomicUsize::new(0));
        for number in 0..threads {
            let (pacer, own) = (Mutex::new(Pacer::new()), cadence.clone());
            let runtime =
                spawn_resting_runtime(format!("api-{number}"), move || rest(&pacer, &own))?;
            let (thread, tempo) =
                (Arc::new(OnceLock::new()), Tempo::new(cadence.clone(), total.clone()));
            runtime.spawn(keep_door(thread.clone(), lanes.clone(), clock.clone(), tempo));
            waves.threads.push(thread);
            runtimes.push(runtime);
        }
        Ok((Arc::new(waves), runtimes))
    }

    pub fn replies_are_ready(&self) {
        self.threads.iter().filter_map(|thread| thread.get()).for_each(Thread::unpark);
    }
}

/// Between waves, clients' packets are left in their sockets and wake nobody.
fn rest(pacer: &Mutex<Pacer>, cadence: &Cadence) {
    let pace = 2 * cadence.pace();
    let Some(Some(opens_at)) = with_door(|door| door.opens_at) else {
        return pacer.lock().rest(pace);
    };
    let left = || opens_at.saturating_duration_since(Instant::now());
    // Replies that come while it sleeps share a packet.
    std::thread::sleep(left().min(pace.max(cadence.wave() / REPLY_PACKETS_MAX)));
    if !left().is_zero() {
        std::thread::park_timeout(left());
    }
    if left().is_zero() {
        with_door(|door| door.keeper.notify_one());
    }
}

async fn keep_door(me: Arc<OnceLock<Thread>>, lanes: Arc<Lanes>, clock: Clock, tempo: Tempo) {
    me.get_or_init(std::thread::current);
    let keeper = Arc::new(Notify::new());
    DOOR.set(Some(Door {
        period: tempo.cadence.wave(),
        tempo,
        counted_from: Instant::now(),
        requests: 0,
        opens_at: None,
        held: Vec::new(),
        has_skipped: false,
        keeper: keeper.clone(),
    }));
    loop {
        keeper.notified().await;
        with_door(|door| door.tempo.counted = door.tempo.total.load(Relaxed));
        loop {
            let period = with_door(|door| door.period).expect("it was just set");
            let now = clock.read().interval;
            let wait = until_next_wave(now, period);
            let (opens_at, is_even) = (Instant::now() + wait, is_even_wave(now, wait, period));
            with_door(|door| (door.opens_at, door.requests) = (Some(opens_at), 0));
            // The coarse timer is for a thread that is too busy ever to rest.
            while Instant::now() < opens_at {
                let _ = tokio::time::timeout_at(opens_at.into(), keeper.notified()).await;
            }
            // Once for the sockets to be polled, and once for what they held to reach the door.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
            if with_door(|door| door.open(&lanes, is_even)) != Some(false) {
                break;
            }
        }
    }
}

/// How long it is until the next multiple of the period in true time, as near as this node can tell.
fn until_next_wave(now: Result<Interval, ClockRefusal>, period: Duration) -> Duration {
    let Ok(now) = now else { return period };
    // Wide intervals spend the latency that waves would. Halves of a period still meet whole ones.
    let halvings = (now.width().to_duration().div_duration_f64(period) as u32).min(2);
    let period = (period.as_nanos() as i64 >> halvings).max(1);
    let elapsed = (now.earliest + now.error_bound()).as_nanos().rem_euclid(period);
    Span::from_nanos(period - elapsed).to_duration()
}

/// Whether the wave after `wait` is at an even multiple of the period. Without a clock all are.
fn is_even_wave(now: Result<Interval, ClockRefusal>, wait: Duration, period: Duration) -> bool {
    let Ok(now) = now else { return true };
    let time = now.earliest + now.error_bound() + Span::from(wait + period / 2);
    time.as_nanos().div_euclid((period.as_nanos() as i64).max(1)) % 2 == 0
}

#[test]
fn nodes_agree_on_the_next_wave_and_wide_intervals_bring_it_forward() {
    let period = Duration::from_millis(4);
    let wait = |middle: i64, bound: i64| {
        let at = |micros| meridian_time::Timestamp::ZERO + Span::from_micros(micros);
        let now = Interval { earliest: at(middle - bound), latest: at(middle + bound) };
        until_next_wave(Ok(now), period).as_micros()
    };
    assert_eq!([wait(40_100, 50), wait(40_100, 900), wait(43_900, 50)], [3_900, 3_900, 100]);
    assert_eq!([wait(40_100, 2_500), wait(40_100, 9_000)], [1_900, 900]);
}

#[test]
fn a_heavy_load_lengthens_the_period_until_it_has_clearly_passed() {
    let period = Duration::from_millis(4);
    let mut tempo = Tempo::new(
        Cadence::new(crate::Fixed { wave: Some(period), ..Default::default() }),
        Arc::default(),
    );
    let mut after = |requests| (0..200).map(|_| tempo.count_wave(requests, period)).last().unwrap();
    assert_eq!([560, 600, 560, 500].map(|requests| after(requests).as_millis()), [4, 6, 6, 4]);
}
