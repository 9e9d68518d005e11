//! The one rule for batching: every wait for company is a fixed part of one *period*, which follows
//! the node's own load. See docs/flow-control.md.
//!
//! A transfer takes some eight hops, and each costs about the same whether it carries one request or
//! a thousand. So requests wait once, for a multiple of the period in true time. Periods differ by
//! small factors, so the batches of all nodes meet, and share packets, entries and syncs.
//!
//! Under a steady load the node *keeps rounds*: every request waits for the next batch, however light the
//! load is. Its other threads then know when they will be needed, and sleep in between.
//!
//! Nothing here waits for an answer, so no slow leader, disk, wallet or clock can hold
//! up the batches of the others. Only cost depends on it: a node that is out of step answers the same.

mod arrivals;

use meridian_model::Topology;
use meridian_time::{ClockRefusal, Interval, Monotonic, Span};

use crate::ports::{Load, Percent, Ride};
use crate::timing::SWEEP;
use arrivals::{Arrivals, BETWEEN_PROPOSALS};

/// The shortest period but zero. Below it, the timers would cost more than the batches save.
const PERIOD_MIN: Span = Span::from_micros(750);
const PERIOD_MAX: Span = Span::from_millis(24);
/// The least period under a steady load. A transfer is over in less, so one round ends before the next begins.
const PERIOD_STEADY: Span = Span::from_millis(3);
/// The same under an ample load. It is taken once the lanes are about to outgrow one thread.
const PERIOD_AMPLE: Span = Span::from_millis(6);
/// In one region it is this instead, which costs no more unless the load is heavy. See journal/quicker-rounds.md.
const PERIOD_AMPLE_NEARBY: Span = Span::from_micros(4_500);
/// From the first of these loads to the second, a round's hops grow from two thirds of their usual time to all of it.
const LIGHT: std::ops::Range<Percent> = 40..60;
/// For a large crowd of callers that wait. Their answers take three times as long anyway. See journal/waiting-callers.md.
const PERIOD_CROWD: Span = Span::from_micros(1_500);
const THREAD_FULL: Percent = 85;
/// A lane that keeps rounds has a turn at the start of so many after its last request, to save being woken for the next.
const ROUNDS_EXPECTANT: i64 = 8;
/// It lengthens the round trips by which peers judge each other's health.
const RIDE_WAIT_MAX: Span = Span::from_millis(2);
/// What a core's worth of load is worth in waiting.
const PERIOD_PER_CORE: Span = Span::from_millis(5);
/// Lanes that just outgrow one thread take far more than a core, for no more work. So more than a core
/// counts only under a heavy load, and then as this much.
const LOAD_MAX: Percent = 150;
const HEAVY: Percent = 210;
/// The least period under a heavy load across regions. A batch is split among many more lanes there, and a commit
/// takes five times as long anyway. It lasts until the load has halved, since it saves a good part of that itself.
const PERIOD_ACROSS_REGIONS: Period = Period(Span::from_millis(12));
/// Under a steady load it is taken from this load on. Nodes that share a load then seldom differ in their periods.
const HEAVY_IF_STEADY: Percent = 170;
/// Across regions a steady load has [`PERIOD_AMPLE`] from [`THREAD_FULL`], until it is this light.
const AMPLE_ACROSS_REGIONS_UNTIL: Percent = 40;
/// Across regions a dozen rounds are under way at once, so answers, votes and commits are due at every moment. Each
/// would have a packet to itself, on every link. These gaps halve the packets. See journal/packets-across-regions.md.
const NEAR_GAP_MIN: Span = Span::from_millis(1);
const FAR_GAP_MIN: Span = Span::from_millis(3);
/// With more other nodes than this, a cluster is *large*, and most of them are reached through hubs.
pub const DIRECT_PEERS_MAX: usize = 63;
/// A lane of a large cluster across regions keeps the longest rounds from so many requests a second, until it has
/// a third of that, or ample batches. Its load is light, but each round costs it a dozen packets and a sync.
const LARGE_ROUNDS_FROM: u32 = 60;
/// A batch of fewer requests saves less, and is waited for that much less.
const BATCH_WORTHWHILE: i64 = 24;
/// A lane that has started a batch of this many expects another.
const BATCH_BUSY: usize = 12;
/// Even a node that is short of cores saves little by batches larger than this.
const BATCH_AMPLE: i64 = 256;
/// A batch of this many gains nothing by growing, and starts at once. That bounds what waits for it.
const BATCH_FULL: usize = 2_048;
/// Threads that sleep often spend this much of their time in waking, even on an idle machine.
const WITHHELD_USUAL: Percent = 25;
/// For each such step beyond that, a node waits once more as long as its load is worth.
const WITHHELD_STEP: i64 = 10;
/// More than a lane's guess at true time moves between two turns.
const IN_TIME: Span = Span::from_micros(50);
/// The least time for which a payment waits for money that may be a hop behind it.
const DECLINE_WAIT: Span = Span::from_millis(1);

/// How often batches start. At zero nothing waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Period(pub Span);

impl Period {
    /// A shorter period adds up to a half to the load, which must not bring the longer one back.
    fn next(self, load: Load) -> Self {
        let if_shorter = Load { node: load.node.saturating_add(load.node / 2), ..load };
        Self::of(load).max(Self::of(if_shorter).min(self))
    }

    pub fn of(load: Load) -> Self {
        let counted = if load.node > HEAVY { LOAD_MAX } else { load.node.min(100) };
        let worth = PERIOD_PER_CORE.as_micros() * i64::from(counted) / 100;
        let rate = i64::from(load.requests_per_s);
        let for_load = worth.min(worth * (worth * rate) / (BATCH_WORTHWHILE * 1_000_000));
        let starved = i64::from(load.withheld.saturating_sub(WITHHELD_USUAL));
        let for_cores =
            (worth * starved / WITHHELD_STEP).min(BATCH_AMPLE * 1_000_000 / rate.max(1));
        let least = match (load.is_steady, load.is_ample) {
            (false, _) if load.has_large_crowd => PERIOD_CROWD.as_micros(),
            (false, _) => 0,
            (true, true) if load.node >= THREAD_FULL => PERIOD_AMPLE.as_micros(),
            (true, _) => PERIOD_STEADY.as_micros(),
        };
        let micros = for_load.max(for_cores).max(least).min(PERIOD_MAX.as_micros());
        let doublings = (micros / PERIOD_MIN.as_micros()).checked_ilog2();
        Self(doublings.map_or(Span::ZERO, |doublings| PERIOD_MIN * (1 << doublings)))
    }

    /// The time from one batch to the next. Groups propose twice a period anyway, so under a heavy load
    /// a second batch adds only frames, which ample batches can afford.
    fn between_batches(self, load: Load) -> Span {
        let requests = self.0.as_micros() * i64::from(load.requests_per_s) / 1_000_000;
        self.sixteenths(if load.node > HEAVY && requests > BATCH_AMPLE { 8 } else { 16 })
    }

    /// How long a batch's records take to reach their groups, which then propose them.
    pub fn linger(self) -> Span {
        self.sixteenths(6)
    }

    /// How long the log waits for other nodes' entries before it syncs.
    pub fn sync_wait(self) -> Span {
        self.sixteenths(2)
    }

    /// The mean time between the wake-ups of the busy thread that serves peers.
    pub fn pace(self) -> Span {
        self.sixteenths(1)
    }

    /// The same for a hand. It costs most, since each of its turns sends frames to every other lane.
    pub fn hand_pace(self) -> Span {
        self.sixteenths(2)
    }

    /// How long replies wait for more, if the node keeps rounds.
    pub fn reply_wait(self) -> Span {
        self.sixteenths(4)
    }

    /// The mean time between the wake-ups of a busy thread that serves clients.
    pub fn client_pace(self) -> Span {
        self.sixteenths(2)
    }

    /// The least time between two packets to a peer, unless a frame hurries. In a cluster that has a `beat`,
    /// that spaces all packets instead.
    pub fn link_gap(self, link: LinkKind, beat: Span, rounds: Option<Rounds>) -> Span {
        match rounds.filter(|it| it.are_across_regions) {
            _ if beat > Span::ZERO => Span::ZERO,
            Some(_) if link.is_far => self.sixteenths(8).max(FAR_GAP_MIN),
            Some(_) => self.sixteenths(3).max(NEAR_GAP_MIN),
            None if link.is_direct => Span::ZERO,
            None => self.sixteenths(8),
        }
    }

    fn sixteenths(self, count: i64) -> Span {
        Span::from_nanos(self.0.as_nanos() * count / 16)
    }
}

/// What a link's gap depends on.
#[derive(Clone, Copy, Debug)]
pub struct LinkKind {
    /// It leads to another region.
    pub is_far: bool,
    /// It leads to a replica or a witness of ours.
    pub is_direct: bool,
}

/// When the batches of a node that keeps rounds start.
#[derive(Clone, Copy, Debug)]
pub struct Rounds {
    pub until_next: Span,
    pub between: Span,
    /// Whether they are those of a cluster that spans regions, and is not large.
    pub are_across_regions: bool,
}

impl Rounds {
    /// Whether they are so long that the load is mostly rows, which cost the same on any thread.
    pub fn are_long(self) -> bool {
        self.are_across_regions && self.between >= PERIOD_AMPLE
    }

    /// Whether a packet will soon leave that such a frame can wait for.
    pub fn has_ride(self, ride: Ride, is_syncing: impl FnOnce() -> bool) -> bool {
        match ride {
            Ride::None => false,
            Ride::AfterSync => is_syncing(),
            // Any earlier, they are late for this round, and its reads may be waiting for them.
            Ride::NextRound => self.until_next * 2 < self.between,
        }
    }

    /// The longest that it waits.
    pub fn wait_for_ride(self) -> Span {
        self.until_next.min(RIDE_WAIT_MAX)
    }
}

/// When one lane starts its requests, and when its groups propose.
#[derive(Default)]
pub struct Batching {
    pub period: Period,
    is_across_regions: bool,
    is_large: bool,
    load: Load,
    now: Monotonic,
    /// True time, as near as the lane can tell. Without a clock, any steady count will do.
    time: Span,
    /// Each is set while something waits for it. What comes later does not put it off.
    start_at: Option<Monotonic>,
    propose_at: Option<Monotonic>,
    decline_at: Option<Monotonic>,
    busy_until: Monotonic,
    expects_until: Monotonic,
    arrivals: Arrivals,
}

impl Batching {
    pub fn of(topology: &Topology) -> Self {
        let mut batching = Self::default();
        batching.follow(topology);
        batching
    }

    pub fn follow(&mut self, topology: &Topology) {
        self.is_across_regions = topology.regions > 1;
        self.is_large =
            topology.nodes.iter().filter(|it| !it.retired).count() > DIRECT_PEERS_MAX + 1;
    }

    fn keeps_large_rounds(&self, load: Load) -> bool {
        let least = LARGE_ROUNDS_FROM / if self.period.0 == PERIOD_MAX { 3 } else { 1 };
        let most = (BATCH_AMPLE * 1_000_000 / PERIOD_MAX.as_micros()) as u32;
        self.is_large && self.is_across_regions && (least..most).contains(&load.requests_per_s)
    }

    /// Across regions a round costs more, and a wait for it matters less.
    fn least_period(&self, load: Load) -> Period {
        let heavy = match load.is_steady {
            _ if self.period >= PERIOD_ACROSS_REGIONS => HEAVY / 2,
            true => HEAVY_IF_STEADY,
            false => HEAVY,
        };
        let is_ample = self.period.0 >= PERIOD_AMPLE;
        let full = if is_ample { AMPLE_ACROSS_REGIONS_UNTIL } else { THREAD_FULL };
        match self.is_across_regions {
            true if load.node > heavy => PERIOD_ACROSS_REGIONS,
            true if load.is_steady && load.node >= full => Period(PERIOD_AMPLE),
            _ => Period::default(),
        }
    }

    pub fn begin_turn(
        &mut self,
        now: Monotonic,
        clock: Result<Interval, ClockRefusal>,
        load: Load,
    ) {
        let middle = |it: Interval| Span::from_nanos((it.earliest + it.error_bound()).as_nanos());
        let least = self.least_period(load);
        let keeps_large_rounds = self.keeps_large_rounds(load);
        (self.period, self.load, self.now) = (self.period.next(load), load, now);
        if keeps_large_rounds {
            (self.period, self.load.is_steady) = (Period(PERIOD_MAX), true);
        }
        self.period = self.period.max(least);
        let is_ample_nearby = load.is_ample && load.node <= HEAVY && !self.is_across_regions;
        if is_ample_nearby && self.period.0 == PERIOD_AMPLE {
            self.period = Period(PERIOD_AMPLE_NEARBY);
        }
        self.time = clock.map_or(now - Monotonic::ZERO, middle);
    }

    /// Whether this turn's requests start now, with the `waiting` ones.
    pub fn starts(&mut self, under_way: usize, waiting: usize) -> bool {
        let is_due = take_due(&mut self.start_at, self.now);
        // A busy lane that finishes a batch early would send the next request round all alone.
        if is_due && waiting >= BATCH_BUSY {
            self.busy_until = self.now + self.period.0;
        }
        let is_idle = under_way == 0 && !self.load.is_steady && self.now >= self.busy_until;
        is_due || self.start_at.is_none() && (is_idle || self.period.0 == Span::ZERO)
    }

    #[inline]
    pub fn starts_twice_a_period(&self) -> bool {
        self.period.between_batches(self.load) < self.period.0
    }

    /// `None` unless the node keeps rounds.
    #[inline]
    pub fn rounds(&self) -> Option<Rounds> {
        self.load.is_steady.then(|| {
            let between = self.between_starts();
            let at = self.start_at.unwrap_or_else(|| self.next(between, Span::ZERO));
            Rounds { until_next: at - self.now, between, are_across_regions: self.spans_regions() }
        })
    }

    /// If the node keeps rounds, plans the next batch before any request has come for it.
    pub fn expect_requests(&mut self, have_come: bool) {
        if have_come {
            self.expects_until = self.now + self.period.0 * ROUNDS_EXPECTANT;
        }
        if self.load.is_steady && self.now < self.expects_until && self.start_at.is_none() {
            self.start_at = Some(self.next(self.between_starts(), Span::ZERO));
        }
    }

    /// Whether its next round comes so soon that a sweep can wait for that turn.
    pub fn has_round_soon(&self) -> bool {
        self.load.is_steady && self.start_at.is_some_and(|at| at - self.now <= PERIOD_STEADY)
    }

    fn between_starts(&self) -> Span {
        if self.is_across_regions { self.period.0 } else { self.period.between_batches(self.load) }
    }

    /// So many requests wait. Returns false if they are to start now after all.
    pub fn requests_wait(&mut self, count: usize) -> bool {
        let at = self.start_at.unwrap_or_else(|| self.next(self.between_starts(), Span::ZERO));
        self.start_at = (count < BATCH_FULL).then_some(at);
        self.start_at.is_some()
    }

    /// How many more requests would fill a batch of `count` that has a time to start.
    pub fn room(&self, count: usize) -> usize {
        self.start_at.map_or(0, |_| BATCH_FULL - count)
    }

    /// Whether groups propose in this turn.
    pub fn proposes(&mut self) -> bool {
        match self.propose_at {
            Some(_) => take_due(&mut self.propose_at, self.now),
            None => self.period.0 == Span::ZERO,
        }
    }

    /// The period whose linger and wait for a sync suit this load. A light round has few rows, so its hops are quick.
    pub fn period_for_hops(&self) -> Period {
        if self.period.0 != PERIOD_STEADY || !self.load.is_steady {
            return self.period;
        }
        let below = i64::from(LIGHT.end - self.load.node.clamp(LIGHT.start, LIGHT.end));
        let saved = PERIOD_STEADY.as_nanos() / 3 * below / LIGHT.len() as i64;
        Period(PERIOD_STEADY - Span::from_nanos(saved))
    }

    /// Records that miss their batch's entry, and those that it gives rise to, wait half a period more.
    /// In long rounds, groups propose when that makes the other groups' credits wait least.
    pub fn records_wait(&mut self) -> Monotonic {
        let linger = self.period_for_hops().linger();
        let at = match self.has_long_rounds() {
            true => self.next(BETWEEN_PROPOSALS, self.arrivals.best_offset().unwrap_or(linger)),
            false => self.next(self.period.sixteenths(8), linger),
        };
        *self.propose_at.get_or_insert(at)
    }

    /// So many credits have come for a group's next entry.
    #[inline]
    pub fn note_credits(&mut self, rows: usize) {
        if self.has_long_rounds() {
            // Those that came while the lane slept until it was to propose were in time.
            let late = self.propose_at.map_or(Span::ZERO, |at| self.now - at + IN_TIME);
            self.arrivals.note(rows, self.time - late.max(Span::ZERO));
        }
    }

    #[inline]
    fn has_long_rounds(&self) -> bool {
        self.load.is_steady && self.spans_regions() && self.period.0 >= PERIOD_AMPLE
    }

    /// A large cluster has rules of its own.
    #[inline]
    fn spans_regions(&self) -> bool {
        self.is_across_regions && !self.is_large
    }

    /// The rest of its batch has come when the groups propose, and a decline that missed that entry
    /// would cost the whole node another round. A short period leaves too little time for a hop.
    pub fn decline_waits(&mut self) {
        let at = match self.period.0 < PERIOD_STEADY {
            true => self.now + DECLINE_WAIT,
            false => self.records_wait(),
        };
        self.decline_at.get_or_insert(at);
    }

    /// Whether the payments that still lack their money are declined in this turn.
    pub fn declines(&mut self) -> bool {
        take_due(&mut self.decline_at, self.now)
    }

    /// Sweeps log the Commits that found no entry to ride on. All lanes and nodes sweep together, so
    /// those entries share their wake-ups, packets and syncs.
    pub fn next_sweep(&self) -> Monotonic {
        let at = self.next(SWEEP, Span::ZERO);
        // A lane that woke a moment early must not sweep twice.
        if at - self.now < PERIOD_MIN { at + SWEEP } else { at }
    }

    pub fn wait(&self) -> Span {
        let times = [self.start_at, self.propose_at, self.decline_at];
        times.into_iter().flatten().min().map_or(Span::MAX, |at| at - self.now)
    }

    /// When true time is next `offset` past a multiple of `step`.
    fn next(&self, step: Span, offset: Span) -> Monotonic {
        let past = (self.time - offset).as_nanos().checked_rem_euclid(step.as_nanos());
        self.now + step - Span::from_nanos(past.unwrap_or(0))
    }
}

fn take_due(at: &mut Option<Monotonic>, now: Monotonic) -> bool {
    at.take_if(|at| now >= *at).is_some()
}

#[cfg(test)]
mod tests {
    use meridian_time::Timestamp;

    use super::*;

    const BUSY: Load = Load {
        wanted: 0,
        withheld: 0,
        node: 80,
        requests_per_s: 10_000,
        is_flat_out: false,
        is_steady: false,
        is_ample: false,
        has_large_crowd: false,
    };

    /// A lane whose own count of time has nothing to do with true time.
    fn turn(batching: &mut Batching, true_micros: i64, load: Load) {
        let at = |micros| Timestamp::ZERO + Span::from_micros(micros);
        let clock = Interval { earliest: at(true_micros - 70), latest: at(true_micros + 70) };
        batching.begin_turn(
            Monotonic::ZERO + Span::from_micros(true_micros + 123),
            Ok(clock),
            load,
        );
    }

    #[test]
    fn the_period_grows_with_the_load_if_batches_would_fill_or_cores_are_short() {
        let micros = |node, requests_per_s, withheld| {
            Period::of(Load { node, requests_per_s, withheld, ..BUSY }).0.as_micros()
        };
        let by_load = [10, 20, 40, 80, 900].map(|node| micros(node, 100_000, 0));
        assert_eq!(by_load, [0, 750, 1_500, 3_000, 6_000]);
        assert_eq!([1_000, 2_000, 6_000].map(|requests| micros(80, requests, 20)), [0, 750, 3_000]);
        assert_eq!(
            [35, 60, 100].map(|withheld| micros(100, 10, withheld)),
            [3_000, 12_000, 24_000]
        );
        assert_eq!(micros(900, 100_000, 60), 6_000);
        let crowd = Load { node: 190, requests_per_s: 0, has_large_crowd: true, ..BUSY };
        assert_eq!(Period::of(crowd).0.as_micros(), 1_500);
    }

    #[test]
    fn a_load_that_depends_on_the_period_does_not_make_it_flap() {
        let mut period = Period::default();
        let mut settled = |at_3_ms: Percent| {
            let periods = [(); 5].map(|()| {
                let node = match period.0.as_micros() {
                    ..3_000 => at_3_ms * 14 / 10,
                    3_000 => at_3_ms,
                    _ => at_3_ms * 7 / 10,
                };
                period = period.next(Load { node, ..BUSY });
                period.0.as_micros()
            });
            assert!(periods[2..].iter().all(|&it| it == periods[4]), "{periods:?}");
            periods[4]
        };
        assert_eq!([55, 170, 230, 170, 35].map(&mut settled), [3_000, 3_000, 6_000, 3_000, 1_500]);
    }

    #[test]
    fn an_ample_load_lengthens_its_rounds_when_it_fills_a_thread_and_until_it_has_fallen_well_below()
     {
        let micros = |is_ample| {
            let batching = &mut Batching::default();
            [80, 90, 60, 50].map(|node| {
                turn(batching, 0, Load { node, is_steady: true, is_ample, ..BUSY });
                batching.period.0.as_micros()
            })
        };
        assert_eq!([true, false].map(micros), [[3_000, 4_500, 4_500, 3_000], [3_000; 4]]);
    }

    #[test]
    fn across_regions_a_heavy_load_has_a_longer_period_until_it_has_halved() {
        let micros = |regions| {
            let batching = &mut Batching { is_across_regions: regions > 1, ..Batching::default() };
            [150, 250, 150, 60].map(|node| {
                turn(batching, 0, Load { node, ..BUSY });
                batching.period.0.as_micros()
            })
        };
        assert_eq!(micros(1), [3_000, 6_000, 6_000, 3_000]);
        assert_eq!(micros(3), [3_000, 12_000, 12_000, 3_000]);
    }

    #[test]
    fn across_regions_a_steady_load_takes_longer_rounds_before_more_threads_and_does_not_flap() {
        let batching = &mut Batching { is_across_regions: true, ..Batching::default() };
        let millis = [80, 90, 50, 160, 180, 120, 100, 45, 35].map(|node| {
            turn(batching, 0, Load { node, is_steady: true, ..BUSY });
            (batching.period.0.as_micros() / 1_000, batching.rounds().unwrap().are_long())
        });
        assert_eq!(millis.map(|it| it.0), [3, 6, 6, 6, 12, 12, 6, 6, 3]);
        assert!(millis.iter().all(|&(period, are_long)| are_long == (period > 3)));
    }

    #[test]
    fn only_a_large_cluster_across_regions_keeps_long_rounds_under_a_light_load() {
        let millis = |is_across_regions, is_large| {
            let batching = &mut Batching { is_across_regions, is_large, ..Batching::default() };
            [40, 400, 40, 10, 40].map(|requests_per_s| {
                turn(batching, 0, Load { node: 10, requests_per_s, ..BUSY });
                batching.rounds().map_or(0, |it| it.between.as_micros() / 1_000)
            })
        };
        assert_eq!(millis(true, true), [0, 24, 24, 0, 0]);
        assert_eq!([millis(true, false), millis(false, true)], [[0; 5]; 2]);
    }

    #[test]
    fn an_idle_lane_starts_at_once_and_a_busy_one_at_the_next_multiple_of_true_time() {
        let batching = &mut Batching::default();
        turn(batching, 30_100, Load::default());
        assert!(batching.starts(9, 0) && batching.proposes());
        turn(batching, 30_100, BUSY);
        assert!(batching.starts(0, 0) && !batching.starts(1, 0) && batching.requests_wait(1));
        assert_eq!(batching.wait().as_micros(), 2_900);
        turn(batching, 32_999, BUSY);
        assert!(!batching.starts(0, 0) && batching.requests_wait(BATCH_FULL - 1));
        // However many are stuck behind a leader that is gone.
        turn(batching, 33_000, BUSY);
        assert!(batching.starts(100_000, 0) && batching.wait() == Span::MAX);
        assert!(!batching.requests_wait(BATCH_FULL) && batching.room(0) == 0);
    }

    #[test]
    fn under_a_steady_load_even_an_idle_lane_waits_and_it_expects_more_for_a_while() {
        let (batching, load) =
            (&mut Batching::default(), Load { is_steady: true, ..Load::default() });
        turn(batching, 30_100, load);
        assert!(!batching.starts(0, 0) && batching.requests_wait(1));
        batching.expect_requests(true);
        let rounds = batching.rounds().unwrap();
        assert_eq!([rounds.until_next, rounds.between].map(Span::as_micros), [2_900, 3_000]);
        let is_expectant = |round: i64| {
            turn(batching, 33_000 + 3_000 * round, load);
            batching.starts(0, 0);
            batching.expect_requests(false);
            batching.room(0) > 0
        };
        assert_eq!((0..20).map(is_expectant).filter(|&it| it).count(), ROUNDS_EXPECTANT as usize);
        turn(batching, 99_100, Load::default());
        assert!(batching.starts(0, 0) && batching.rounds().is_none());
    }

    #[test]
    fn ample_batches_start_twice_a_period_under_a_heavy_load() {
        let wait = |node, requests_per_s| {
            let batching = &mut Batching::default();
            turn(batching, 30_100, Load { node, requests_per_s, ..BUSY });
            assert!(batching.requests_wait(1));
            (batching.period.0.as_micros(), batching.wait().as_micros())
        };
        assert_eq!([wait(250, 60_000), wait(250, 30_000)], [(6_000, 2_900), (6_000, 5_900)]);
        assert_eq!(wait(90, 100_000), (3_000, 2_900));
    }

    #[test]
    fn a_lane_that_has_finished_a_full_batch_early_waits_for_the_next() {
        for (waiting, starts_alone) in [(1, true), (40, false)] {
            let batching = &mut Batching::default();
            turn(batching, 29_000, BUSY);
            assert!(batching.requests_wait(waiting));
            turn(batching, 30_000, BUSY);
            assert!(batching.starts(0, waiting));
            turn(batching, 32_500, BUSY);
            assert_eq!(batching.starts(0, 0), starts_alone);
            turn(batching, 33_100, BUSY);
            assert!(batching.starts(0, 0));
        }
    }

    #[test]
    fn groups_propose_twice_a_period_and_a_decline_holds_up_no_entry() {
        let batching = &mut Batching::default();
        for (came, proposed) in [(30_100, 31_125), (31_200, 32_625)] {
            turn(batching, came, BUSY);
            batching.records_wait();
            turn(batching, proposed - 1, BUSY);
            assert!(!batching.proposes());
            turn(batching, proposed, BUSY);
            assert!(batching.proposes());
        }
        turn(batching, 40_000, Load::default());
        batching.decline_waits();
        assert!(batching.proposes() && !batching.declines() && batching.wait() == DECLINE_WAIT);
    }

    /// The lane that is slow to wake sees most credits only in the turn in which it proposes.
    #[test]
    fn in_long_rounds_groups_propose_once_and_just_after_most_credits_have_come() {
        let load = Load { node: 90, is_steady: true, ..BUSY };
        for (come_at, is_slow, best) in
            [(900, false, 1_125), (4_000, false, 4_125), (0, true, 2_250)]
        {
            let batching = &mut Batching { is_across_regions: true, ..Batching::default() };
            let mut offset = 0;
            for round in (0..200).map(|it| 12_000 * it) {
                turn(batching, round + come_at, load);
                batching.note_credits(if is_slow { 0 } else { 50 });
                batching.records_wait();
                offset = come_at + batching.wait().as_micros();
                turn(batching, round + offset + 400, load);
                batching.note_credits(if is_slow { 50 } else { 0 });
                assert!(batching.proposes());
                batching.records_wait();
                let next = round + offset + 400 + batching.wait().as_micros();
                turn(batching, next, load);
                assert!(
                    batching.proposes() && (round < 1_200_000 || next == round + offset + 6_000)
                );
            }
            assert_eq!(offset, best);
        }
    }

    #[test]
    fn lanes_sweep_at_the_same_multiples_of_true_time_and_once_at_each() {
        let batching = &mut Batching::default();
        for (swept, next) in [(30_100, 40_000), (36_000, 40_000), (39_990, 50_000)] {
            turn(batching, swept, Load::default());
            assert_eq!((batching.next_sweep() - batching.now).as_micros(), next - swept);
        }
    }

    #[test]
    fn a_light_round_proposes_and_syncs_sooner_and_its_declines_are_in_time() {
        let micros = |node| {
            let batching = &mut Batching::default();
            turn(batching, 30_100, Load { node, is_steady: true, ..BUSY });
            batching.decline_waits();
            assert_eq!(batching.decline_at, batching.propose_at);
            [batching.wait(), batching.period_for_hops().sync_wait()].map(Span::as_micros)
        };
        assert_eq!(
            [10, 40, 50, 70].map(micros),
            [[650, 250], [650, 250], [837, 312], [1_025, 375]]
        );
    }

    #[test]
    fn a_decline_shares_the_entry_of_its_batch() {
        let batching = &mut Batching::default();
        turn(batching, 30_400, BUSY);
        batching.decline_waits();
        turn(batching, 31_124, BUSY);
        assert!(!batching.declines() && !batching.proposes());
        turn(batching, 31_125, BUSY);
        assert!(batching.declines() && batching.proposes());
    }
}
