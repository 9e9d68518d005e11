//! The threads that turn the lanes: as few as the load allows.
//!
//! Waking a thread costs as much as several transfers, and a thread for each lane wakes at every
//! hop of every request. So while one core can carry the node, the thread that owns the peers'
//! sockets turns all the lanes itself, and a hop wakes nobody else. As the load grows the lanes
//! move to hands, up to one each, and they move back when it falls. [`plan`] decides.
//!
//! A lane is turned by one thread at a time, under its seat's lock. A summons is never lost: it
//! raises the seat's flag and then rings its worker, and a move does the same for the new worker.

mod gauge;
mod plan;
mod relief;

use std::cell::Cell;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use meridian_time::Span;
use meridian_timekeeper::Alarm;
use meridian_timekeeper::precise::tighten_timers;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::pace::{Pacer, SharedPeriod, thread_cpu};
use gauge::Gauge;
pub use gauge::{Arrivals, PERIOD as GAUGING, is_ample, is_flat_out, is_steady, share_out};
pub use plan::{Planner, SOCKETS, Worker};
pub use relief::{Relief, choose as choose_relief};

/// How often the load is weighed.
pub const WEIGHING: Duration = Duration::from_millis(20);
/// The second pass takes what the first one's lanes sent each other, before any packet leaves.
pub const PASSES: usize = 2;
/// After a longer pass than this, the log and the sockets have waited enough.
pub const PASS_MAX: Duration = Duration::from_micros(500);
/// A round takes all that has come, so it is this long only if work has queued for the thread.
pub const LONG_ROUND: Duration = Duration::from_millis(1);
/// About two hops of a request. See journal/fewer-wake-ups.md.
const POLLING: Duration = Duration::from_micros(150);
/// For a worker with no lane.
const FOR_EVER: Duration = Duration::from_secs(3_600);

thread_local! {
    static TURNS_LANES: Cell<bool> = const { Cell::new(false) };
}

/// Such a thread lasts as long as its process. It is safe to ask from within an allocator.
#[inline]
pub fn thread_turns_lanes() -> bool {
    TURNS_LANES.get()
}

/// What sits in a seat.
pub trait Work: Send + 'static {
    /// Returns when it wants its next turn if nothing summons it before.
    fn turn(&mut self, now: Instant) -> Instant;
    /// Called after each round in which it had a turn.
    fn flush(&mut self);
}

#[derive(Default)]
#[repr(align(128))]
struct Seat {
    occupant: Mutex<Option<Occupant>>,
    worker: AtomicUsize,
    summoned: AtomicBool,
    /// Since the last weighing.
    busy_nanos: AtomicU64,
}

struct Occupant {
    work: Box<dyn Work>,
    due: Instant,
}

pub struct Crew {
    seats: Vec<Seat>,
    sockets_bell: Notify,
    /// Worker `n` is hand `n - 1`.
    hands: OnceLock<Vec<Thread>>,
    relief: Mutex<Option<Relief>>,
    pub gauge: Gauge,
}

impl Crew {
    /// `sockets` is the runtime of the thread that turns the lanes while the load is light.
    pub fn start(lanes: usize, sockets: &Handle, period: &SharedPeriod) -> io::Result<Arc<Self>> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self::with_hands(lanes, if cores > 1 { lanes.min(cores) } else { 0 }, sockets, period)
    }

    /// It has no threads, so its owner turns the lanes.
    pub fn new(lanes: usize) -> Self {
        Self {
            seats: (0..lanes).map(|_| Seat::default()).collect(),
            sockets_bell: Notify::new(),
            hands: OnceLock::new(),
            relief: Mutex::new(None),
            gauge: Gauge::new(lanes),
        }
    }

    fn with_hands(
        lanes: usize,
        hands: usize,
        sockets: &Handle,
        period: &SharedPeriod,
    ) -> io::Result<Arc<Self>> {
        let crew = Arc::new(Self::new(lanes));
        let spawn = |worker: Worker| {
            let (crew, period) = (crew.clone(), period.clone());
            let thread = std::thread::Builder::new().name(format!("lanes-{worker}"));
            thread.spawn(move || crew.work_as_hand(worker, &period)).map(|it| it.thread().clone())
        };
        let threads = (1..=hands).map(spawn).collect::<io::Result<_>>()?;
        crew.hands.set(threads).expect("it is set once");
        let _context = sockets.enter();
        let planner = Planner::new(lanes, hands);
        sockets.spawn(crew.clone().work_beside_sockets(Alarm::new()?, planner, period.clone()));
        Ok(crew)
    }

    pub fn seat(&self, lane: usize, work: impl Work) {
        let occupant = Occupant { work: Box::new(work), due: Instant::now() };
        *self.seats[lane].occupant.lock() = Some(occupant);
        self.call(&self.seats[lane]);
    }

    /// Each of these lanes will have a turn that begins after this call did.
    #[inline]
    pub fn summon(&self, lanes: impl IntoIterator<Item = usize>) {
        for lane in lanes {
            let seat = &self.seats[lane];
            if !seat.summoned.swap(true, SeqCst) {
                self.ring(seat.worker.load(SeqCst));
            }
        }
    }

    /// Whether the lane has been summoned since this was last asked.
    pub fn take_summons(&self, lane: usize) -> bool {
        self.seats[lane].summoned.swap(false, SeqCst)
    }

    fn assign(&self, seat: &Seat, worker: Worker) {
        if seat.worker.swap(worker, SeqCst) != worker {
            self.call(seat);
        }
    }

    /// Rings even if the flag is up, since whoever raised it may have rung someone else.
    fn call(&self, seat: &Seat) {
        seat.summoned.store(true, SeqCst);
        self.ring(seat.worker.load(SeqCst));
    }

    fn ring(&self, worker: Worker) {
        match worker {
            SOCKETS => self.sockets_bell.notify_one(),
            hand => self.hands.wait()[hand - 1].unpark(),
        }
    }

    /// Turns those of the worker's lanes that need it. Returns when the next one is due, and the
    /// time that the turns took.
    fn round(&self, worker: Worker) -> (Instant, Duration) {
        let is_ours = |seat: &&Seat| seat.worker.load(SeqCst) == worker;
        let locked = self.seats.iter().filter(is_ours).map(|seat| (seat, seat.occupant.lock()));
        // A lane may have moved while we waited for it, and only its own worker minds its timer.
        let mut ours: Vec<_> = locked.filter(|(seat, _)| is_ours(seat)).collect();
        let began = Instant::now();
        let mut now = began;
        for _ in 0..PASSES {
            for (seat, occupant) in &mut ours {
                let Some(Occupant { work, due }) = occupant.as_mut() else { continue };
                if seat.summoned.swap(false, SeqCst) || *due <= now {
                    *due = work.turn(now);
                    let turn_began = std::mem::replace(&mut now, Instant::now());
                    seat.busy_nanos.fetch_add((now - turn_began).as_nanos() as u64, Relaxed);
                }
            }
            if now - began > PASS_MAX {
                break;
            }
        }
        let mut next = now + FOR_EVER;
        for (seat, occupant) in &mut ours {
            let Some(occupant) = occupant.as_mut() else { continue };
            occupant.work.flush();
            next = next.min(occupant.due);
            // It moved meanwhile, and we may have taken the summons meant for its new worker.
            if !is_ours(seat) {
                self.call(seat);
            }
        }
        (next, now - began)
    }

    /// Each thread of the crew calls it once.
    fn enlist(&self) {
        TURNS_LANES.set(true);
        self.gauge.watch_this_thread();
    }

    fn is_summoned(&self, worker: Worker) -> bool {
        self.seats.iter().any(|it| it.summoned.load(SeqCst) && it.worker.load(SeqCst) == worker)
    }

    /// A few callers that wait for each answer keep the hands busy with no period, and then the next summons is seldom far off.
    fn poll_for_summons(&self, worker: Worker, until: Instant) {
        let began = Instant::now();
        while !self.is_summoned(worker) && Instant::now() < until {
            std::hint::spin_loop();
        }
        self.gauge.discount(began.elapsed());
    }

    fn work_as_hand(&self, worker: Worker, period: &SharedPeriod) {
        tighten_timers();
        self.enlist();
        let mut pacer = Pacer::default();
        loop {
            let (due, _) = self.round(worker);
            pacer.rest(period.get().hand_pace().to_duration());
            let has_few_callers = period.get().0 == Span::ZERO && !self.gauge.has_many_requests();
            if has_few_callers && self.gauge.has_cores_to_spare() {
                self.poll_for_summons(worker, due.min(Instant::now() + POLLING));
            }
            while !self.is_summoned(worker)
                && let Some(wait) = due.checked_duration_since(Instant::now())
            {
                std::thread::park_timeout(wait);
            }
        }
    }

    async fn work_beside_sockets(
        self: Arc<Self>,
        mut alarm: Alarm,
        mut planner: Planner,
        period: SharedPeriod,
    ) {
        self.enlist();
        let (mut weighed_at, mut weighed_cpu) = (Instant::now(), thread_cpu());
        let (mut in_lanes, mut in_long_rounds) = (Duration::ZERO, Duration::ZERO);
        let mut cpu_after_long_round = None;
        loop {
            let (mut due, took) = self.round(SOCKETS);
            in_lanes += took;
            if took > LONG_ROUND {
                in_long_rounds += took;
            }
            // A pause of the machine makes a round long too, but takes no CPU.
            let before =
                std::mem::replace(&mut cpu_after_long_round, (took > LONG_ROUND).then(thread_cpu));
            if let Some((before, after)) = before.zip(cpu_after_long_round) {
                planner.meet_flood(took.min(after - before)).inspect(|plan| self.follow(plan));
            }
            let now = Instant::now();
            if now - weighed_at >= WEIGHING {
                let cpu = thread_cpu();
                let in_sockets = (cpu - weighed_cpu).saturating_sub(in_lanes);
                planner.has_backlog = std::mem::take(&mut in_long_rounds) > in_lanes / 2;
                planner.is_ample = self.gauge.load(0).is_ample || period.has_long_rounds();
                planner.has_crowd = self.gauge.has_crowd();
                self.weigh(&mut planner, now - weighed_at, in_sockets);
                (weighed_at, weighed_cpu, in_lanes) = (now, cpu, Duration::ZERO);
            }
            period.set_uses_hands(planner.uses_hands());
            if planner.uses_hands() {
                due = due.min(weighed_at + WEIGHING);
            }
            if due <= now || self.is_summoned(SOCKETS) {
                // The sockets get their turn between any two rounds.
                tokio::task::yield_now().await;
            }
            while !self.is_summoned(SOCKETS) && Instant::now() < due {
                tokio::select! {
                    biased;
                    () = self.sockets_bell.notified() => {}
                    () = alarm.ring_by(due) => {}
                }
            }
        }
    }

    fn weigh(&self, planner: &mut Planner, period: Duration, in_sockets: Duration) {
        let busy = |seat: &Seat| Duration::from_nanos(seat.busy_nanos.swap(0, Relaxed));
        let loads: Vec<_> = self.seats.iter().map(|it| busy(it).div_duration_f64(period)).collect();
        self.gauge.weigh(&loads, period);
        self.follow(planner.weigh(loads.into_iter(), in_sockets.div_duration_f64(period), period));
        let mut relief = self.relief.lock();
        *relief = relief::choose(planner.loads(), *relief);
    }

    fn follow(&self, plan: &[Worker]) {
        self.seats.iter().zip(plan).for_each(|(seat, &worker)| self.assign(seat, worker));
    }

    pub fn relief(&self) -> Option<Relief> {
        *self.relief.lock()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::mpsc;

    use super::*;
    use crate::pace::spawn_runtime;

    /// Tells which thread turns it, and takes as long as it is told to.
    struct Probe(mpsc::Sender<String>, Arc<AtomicU64>);

    impl Work for Probe {
        fn turn(&mut self, now: Instant) -> Instant {
            std::thread::sleep(Duration::from_micros(self.1.load(Relaxed)));
            let _ = self.0.send(std::thread::current().name().unwrap().into());
            now + FOR_EVER
        }

        fn flush(&mut self) {}
    }

    /// Is moved to the sockets' thread in the middle of its first turn.
    struct Mover(Arc<Crew>);

    impl Work for Mover {
        fn turn(&mut self, now: Instant) -> Instant {
            self.0.assign(&self.0.seats[0], SOCKETS);
            now + FOR_EVER
        }

        fn flush(&mut self) {}
    }

    /// Its old worker's second pass takes the summons, and its new one knows nothing of its timer.
    #[test]
    fn a_lane_that_moves_during_a_round_gets_a_turn_from_its_new_worker() {
        let crew = Arc::new(Crew::new(1));
        crew.seat(0, Mover(crew.clone()));
        crew.seats[0].worker.store(1, SeqCst);
        crew.round(1);
        assert!(crew.is_summoned(SOCKETS));
    }

    #[test]
    fn lanes_spread_under_load_and_gather_again_and_no_summons_is_lost_on_the_way() {
        let sockets = spawn_runtime("sockets".into(), Default::default).unwrap();
        let crew = Crew::with_hands(2, 2, &sockets, &SharedPeriod::default()).unwrap();
        let micros = Arc::new(AtomicU64::new(0));
        let turns = [0, 1].map(|lane| {
            let (turned, turns) = mpsc::channel();
            crew.seat(lane, Probe(turned, micros.clone()));
            turns
        });
        // Only a summons gets a turn, so one that is lost hangs the test.
        let threads = || -> BTreeSet<String> {
            turns.iter().for_each(|turns| turns.try_iter().for_each(drop));
            crew.summon([0, 1]);
            turns.iter().map(|turns| turns.recv().unwrap()).collect()
        };
        for _ in 0..2 {
            micros.store(5_000, Relaxed);
            while threads().len() < 2 {}
            micros.store(0, Relaxed);
            while threads() != BTreeSet::from(["sockets".into()]) {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
}
