//! How loaded each lane is, for the engine to choose its period and to judge its health.
//!
//! CPU time alone would make a starved machine look idle. So the time that the crew's threads spent
//! waiting for a core counts too, and so does their part of what a hypervisor gave to other guests.
//! Health also needs to know whose doing a wait is, which [`Causes`] works out.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

use meridian_engine::{Delays, Load, Percent};
use meridian_time::Span;
use parking_lot::Mutex;

use super::stops::{SUSPECT, Stops};
use crate::host::{Machine, Schedule, ThreadTime, cpu_seconds};

pub const PERIOD: Duration = Duration::from_millis(100);
/// The kernel counts the machine's time in hundredths of a second, so several periods are pooled.
const MACHINE_MEMORY: f64 = 0.7;
const MACHINE_TICK: f64 = 0.01;
/// Threads that sleep often lose a quarter of their time in waking, so a lane may be full well below 1.
const LANE_FULL: f64 = 0.7;
const CORES_FULL: Percent = 90;
/// The crew of a node that only sends heartbeats uses less of a core than this. Its stops are not worth watching for.
const IDLE: f64 = 0.03;
/// Of the threads' time spent waiting for a core. Twice as much of the cores may be in use.
const SPARE_UNTIL: f64 = 0.25;
/// Requests a second at which a node begins to keep rounds, and ceases to. Below these a round has too few to save much.
const STEADY_FROM: f64 = 1_500.0;
const STEADY_UNTIL: f64 = 1_000.0;
/// The same for a load at which rounds of twice the length save a third of the CPU.
const AMPLE_FROM: f64 = 160_000.0;
const AMPLE_UNTIL: f64 = 130_000.0;
/// From so many a second, it pays to gather requests and replies. Below it, that costs more in latency than it saves.
const MANY_REQUESTS: f64 = 30_000.0;

/// Whether more requests would come if these waited. Only then are they a reason for a longer period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrivals {
    Independent,
    /// Their callers wait for each answer.
    FromFew,
    FromCrowd,
    FromLargeCrowd,
}

pub struct Gauge {
    loads: Vec<AtomicU16>,
    flat_out: Vec<AtomicBool>,
    withheld: AtomicU16,
    /// The shares of [`Delays`], in their order.
    delays: [AtomicU16; 3],
    own_round_micros: AtomicU32,
    /// Since the loads were last worked out.
    longest_round_micros: AtomicU32,
    has_work: AtomicBool,
    pub(super) stops: Arc<Stops>,
    node: AtomicU16,
    requests_per_s: AtomicU32,
    is_steady: AtomicBool,
    is_ample: AtomicBool,
    has_many_requests: AtomicBool,
    has_crowd: AtomicBool,
    has_large_crowd: AtomicBool,
    has_cores_to_spare: AtomicBool,
    /// Since the loads were last worked out, by their [`Arrivals`].
    requests: [AtomicUsize; 4],
    steady_requests: AtomicUsize,
    discounted_nanos: AtomicU64,
    /// How many lanes could run at once.
    width: f64,
    cores: f64,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    /// Since the loads were last worked out: the time, and the seconds of it in each lane's turns.
    period: Duration,
    in_turns: Vec<f64>,
    threads: Vec<Schedule>,
    machine: Option<Machine>,
    /// Of the whole process.
    cpu_seconds: f64,
    causes: Causes,
}

/// What was measured in one period. All are in seconds but the shares.
pub struct Measured {
    pub seconds: f64,
    /// The share of the time that the crew wanted a core and had none.
    pub withheld: f64,
    /// See `Stops`.
    pub stopped: f64,
    /// The share of its cores that the process used.
    pub of_cores: f64,
    pub longest_round: f64,
}

/// Tells what others take from a node from what its own work costs it. It is free of I/O.
#[derive(Default)]
pub struct Causes {
    /// Of the machine's recent time, in seconds.
    used: f64,
    stolen: f64,
    /// The share of the recent time. One period can lie wholly between two stops.
    stopped: f64,
}

impl Causes {
    /// How much longer than its CPU time a computation has lately taken because of other guests.
    /// It takes what the machine has used since the last call, and what they have.
    pub fn stretch(&mut self, used: Duration, stolen: Duration) -> f64 {
        self.used = self.used * MACHINE_MEMORY + used.as_secs_f64();
        self.stolen = self.stolen * MACHINE_MEMORY + stolen.as_secs_f64();
        1.0 / (1.0 - self.stolen_share())
    }

    fn stolen_share(&self) -> f64 {
        self.stolen / (self.stolen + self.used.max(MACHINE_TICK))
    }

    pub fn weigh(&mut self, period: &Measured) -> Delays {
        let kept = MACHINE_MEMORY.powf(period.seconds / PERIOD.as_secs_f64());
        let share = period.stopped / period.seconds;
        self.stopped = (self.stopped * kept + share * (1.0 - kept)).min(1.0);
        let own_round = (period.longest_round - period.stopped).max(0.0) * (1.0 - period.withheld);
        let stolen = self.stolen_share();
        Delays {
            stolen: percent(stolen),
            // A stolen core stops a thread too.
            stopped: percent((self.stopped - stolen) / (1.0 - stolen)),
            own_use: percent(period.of_cores),
            own_round: Span::from_nanos((own_round * 1e9) as i64),
        }
    }
}

fn percent(share: f64) -> Percent {
    (100.0 * share).round() as Percent
}

impl Gauge {
    pub fn new(lanes: usize) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (in_turns, machine) = (vec![0.0; lanes], Machine::watch());
        Self {
            loads: (0..lanes).map(|_| AtomicU16::new(0)).collect(),
            flat_out: (0..lanes).map(|_| AtomicBool::new(false)).collect(),
            withheld: AtomicU16::new(0),
            delays: Default::default(),
            own_round_micros: AtomicU32::new(0),
            longest_round_micros: AtomicU32::new(0),
            has_work: AtomicBool::new(false),
            stops: Arc::default(),
            node: AtomicU16::new(0),
            requests_per_s: AtomicU32::new(0),
            is_steady: AtomicBool::new(false),
            is_ample: AtomicBool::new(false),
            has_many_requests: AtomicBool::new(false),
            has_cores_to_spare: AtomicBool::new(false),
            has_crowd: AtomicBool::new(false),
            has_large_crowd: AtomicBool::new(false),
            requests: Default::default(),
            steady_requests: AtomicUsize::new(0),
            discounted_nanos: AtomicU64::new(0),
            width: lanes.min(cores) as f64,
            cores: cores as f64,
            tally: Mutex::new(Tally { in_turns, machine, ..Tally::default() }),
        }
    }

    pub fn watch_this_thread(&self) {
        self.tally.lock().threads.extend(Schedule::of_this_thread());
    }

    /// A round of turns `took` so long, and the first of them began so `late`.
    pub fn count_round(&self, late: Duration, took: Duration) {
        if late.max(took) >= SUSPECT {
            self.longest_round_micros.fetch_max(took.as_micros() as u32, Relaxed);
            if self.has_work.load(Relaxed) {
                self.stops.suspect();
            }
        }
    }

    pub fn count_requests(&self, weight: usize, arrivals: Arrivals) {
        self.requests[arrivals as usize].fetch_add(weight, Relaxed);
    }

    /// For requests from callers that do not wait for their answers.
    pub fn count_steady(&self, requests: usize) {
        self.steady_requests.fetch_add(requests, Relaxed);
    }

    /// Whether its threads get a core as soon as they want one, and the process leaves some unused.
    pub fn has_cores_to_spare(&self) -> bool {
        self.has_cores_to_spare.load(Relaxed)
    }

    /// Bulk reads and polling get no cheaper with a longer period, so their time is not the node's load.
    pub fn discount(&self, took: Duration) {
        self.discounted_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
    }

    /// See [`MANY_REQUESTS`].
    pub fn has_many_requests(&self) -> bool {
        self.has_many_requests.load(Relaxed)
    }

    /// Whether its load is mostly from many callers that wait for each answer.
    pub fn has_crowd(&self) -> bool {
        self.has_crowd.load(Relaxed)
    }

    pub fn load(&self, lane: usize) -> Load {
        let [stolen, stopped, own_use] = self.delays.each_ref().map(|it| it.load(Relaxed));
        let own_round = Span::from_micros(self.own_round_micros.load(Relaxed).into());
        Load {
            delays: Delays { stolen, stopped, own_use, own_round },
            wanted: self.loads[lane].load(Relaxed),
            withheld: self.withheld.load(Relaxed),
            node: self.node.load(Relaxed),
            requests_per_s: self.requests_per_s.load(Relaxed),
            is_flat_out: self.flat_out[lane].load(Relaxed),
            is_steady: self.is_steady.load(Relaxed),
            is_ample: self.is_ample.load(Relaxed),
            has_large_crowd: self.has_large_crowd.load(Relaxed),
        }
    }

    /// Takes the share of `period` that each lane spent in turns.
    pub fn weigh(&self, lanes: &[f64], period: Duration) {
        let tally = &mut *self.tally.lock();
        tally.period += period;
        for (sum, share) in tally.in_turns.iter_mut().zip(lanes) {
            *sum += share * period.as_secs_f64();
        }
        if tally.period < PERIOD {
            return;
        }
        let add = |(a, b), ThreadTime { running, waiting }| {
            (a + running.as_secs_f64(), b + waiting.as_secs_f64())
        };
        let (running, waiting) =
            tally.threads.iter_mut().map(Schedule::since_last).fold((0.0, 0.0), add);
        let machine = tally.machine.as_mut().map(Machine::since_last).unwrap_or_default();
        let wanted = running * tally.causes.stretch(machine.used, machine.stolen) + waiting;
        let withheld = (wanted - running) / wanted.max(f64::EPSILON);
        self.withheld.store(percent(withheld), Relaxed);
        let seconds = std::mem::take(&mut tally.period).as_secs_f64();
        self.has_work.store(running / seconds > IDLE, Relaxed);
        let discounted = Duration::from_nanos(self.discounted_nanos.swap(0, Relaxed)).as_secs_f64();
        let node = wanted.max(tally.in_turns.iter().sum()) - discounted;
        self.node.store(percent(node / seconds), Relaxed);
        let [requests, few, crowd, large] =
            self.requests.each_ref().map(|it| it.swap(0, Relaxed) as f64 / seconds);
        self.has_large_crowd.store(large > requests + few + crowd, Relaxed);
        let crowd = crowd + large;
        self.requests_per_s.store((requests / self.loads.len() as f64) as u32, Relaxed);
        self.has_many_requests.store(requests + few + crowd >= MANY_REQUESTS, Relaxed);
        let least = if self.has_crowd() { few / 4.0 } else { few };
        self.has_crowd.store(crowd > least.max(2.0 * requests), Relaxed);
        let steady = self.steady_requests.swap(0, Relaxed) as f64 / seconds;
        self.is_steady.store(is_steady(self.is_steady.load(Relaxed), steady), Relaxed);
        self.is_ample.store(is_ample(self.is_ample.load(Relaxed), steady), Relaxed);
        let shares = share_out(wanted, running, &tally.in_turns, self.width);
        for (load, share) in self.loads.iter().zip(shares) {
            load.store(percent(share / seconds), Relaxed);
        }
        let before = std::mem::replace(&mut tally.cpu_seconds, cpu_seconds());
        let of_cores = (tally.cpu_seconds - before) / seconds / self.cores;
        self.has_cores_to_spare.store(withheld.max(of_cores / 2.0) < SPARE_UNTIL, Relaxed);
        let delays = tally.causes.weigh(&Measured {
            seconds,
            withheld,
            stopped: self.stops.take().as_secs_f64(),
            of_cores,
            longest_round: f64::from(self.longest_round_micros.swap(0, Relaxed)) / 1e6,
        });
        let shares = [delays.stolen, delays.stopped, delays.own_use];
        self.delays.iter().zip(shares).for_each(|(it, share)| it.store(share, Relaxed));
        self.own_round_micros.store(delays.own_round.as_micros() as u32, Relaxed);
        for (flag, in_turns) in self.flat_out.iter().zip(&tally.in_turns) {
            flag.store(is_flat_out(in_turns / seconds, delays), Relaxed);
        }
        tally.in_turns.fill(0.0);
    }
}

/// See [`Load::is_steady`].
pub fn is_steady(was_steady: bool, requests_per_s: f64) -> bool {
    requests_per_s >= if was_steady { STEADY_UNTIL } else { STEADY_FROM }
}

/// See [`Load::is_ample`].
pub fn is_ample(was_ample: bool, requests_per_s: f64) -> bool {
    requests_per_s >= if was_ample { AMPLE_UNTIL } else { AMPLE_FROM }
}

/// Whether a lane's lateness may be only its own queue. It takes the share of the time that the lane spent in turns.
pub fn is_flat_out(in_turns: f64, delays: Delays) -> bool {
    in_turns > LANE_FULL || delays.own_use > CORES_FULL
}

/// Each lane's part of the time that the crew `wanted` a core. Which lanes share a thread just now
/// does not matter, since they can spread. But none has less than the mean over the cores there are.
pub fn share_out(
    wanted: f64,
    running: f64,
    in_turns: &[f64],
    width: f64,
) -> impl Iterator<Item = f64> {
    let all: f64 = in_turns.iter().sum();
    // Where the kernel tells nothing, the turns are all that is known.
    let wanted = wanted.max(all);
    let stretch = wanted / running.max(all).max(f64::EPSILON);
    in_turns.iter().map(move |own| (own * stretch).max(wanted / width))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percents(wanted: f64, running: f64, in_turns: &[f64], width: f64) -> Vec<f64> {
        share_out(wanted, running, in_turns, width).map(|it| (it * 100.0).round()).collect()
    }

    #[test]
    fn a_lane_is_loaded_if_it_is_hot_or_its_machine_is_short_of_cores() {
        assert_eq!(percents(0.8, 0.8, &[0.4, 0.1, 0.1, 0.1], 4.0), [40.0, 20.0, 20.0, 20.0]);
        assert_eq!(percents(1.6, 0.8, &[0.4, 0.1, 0.1, 0.1], 4.0), [80.0, 40.0, 40.0, 40.0]);
        assert_eq!(percents(0.8, 0.8, &[0.4, 0.1, 0.1, 0.1], 1.0), [80.0; 4]);
        assert_eq!(percents(0.0, 0.0, &[0.3, 0.1], 2.0), [30.0, 20.0]);
    }

    #[test]
    fn a_thread_that_never_sleeps_shows_as_loaded_outside_turns_too() {
        let gauge = Gauge::new(1);
        gauge.watch_this_thread();
        let began = crate::crew::thread_cpu();
        while crate::crew::thread_cpu() - began < PERIOD {}
        gauge.weigh(&[0.0], PERIOD);
        assert!(gauge.load(0).wanted >= 80, "{:?}", gauge.load(0));
    }
}
