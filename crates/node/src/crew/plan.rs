//! Which worker turns which lane. A load is the share of one core that something has lately taken.
//!
//! Too few threads cost latency and too many only CPU. So the lanes spread at the first sign of
//! need, and gather only after there has been room for a while.

use std::time::Duration;

/// The sockets' thread, or from 1 on a hand.
pub type Worker = usize;
pub const SOCKETS: Worker = 0;

/// Work queues behind a thread that is fuller than this, and the load that it may expect after a
/// move. The gap keeps the lanes from going to and fro.
struct Limits {
    full: f64,
    comfortable: f64,
}

/// The first hands cost half as much again, so they are put off. Each further one costs little.
const BESIDE_SOCKETS: Limits = Limits { full: 0.9, comfortable: 0.82 };
/// One hand works beside the sockets' thread, which keeps a share of the lanes. Two full threads seldom sleep.
const IN_A_PAIR: Limits = Limits { full: 0.9, comfortable: 0.8 };
const ON_HANDS: Limits = Limits { full: 0.7, comfortable: 0.55 };
/// One weighing this high means that the load has leapt, by no one knows how much.
const SATURATED: f64 = 0.95;
/// So much CPU in one round beside the sockets means a flood. A steady load that fits there takes half of it at most.
const FLOODED_ROUND: Duration = Duration::from_millis(6);
/// What is left of the lanes' and the sockets' loads once threads no longer wake each other. An ample load
/// is mostly rows, which cost the same on any thread.
const WITHOUT_HANDS: (f64, f64) = (0.6, 0.4);
const AMPLE_WITHOUT_HANDS: (f64, f64) = (0.85, 0.6);
const WITHOUT_THE_PAIR: (f64, f64) = (0.75, 0.75);
const AMPLE_WITHOUT_THE_PAIR: (f64, f64) = (0.92, 0.92);
const LEFT_IN_A_PAIR: f64 = 0.88;
/// How long there must have been room. It doubles after each step that soon had to be taken back.
const PATIENCE_MIN: Duration = Duration::from_millis(300);
const PATIENCE_MAX: Duration = Duration::from_secs(5);
const SOON: Duration = Duration::from_secs(1);
/// The share of the newest weighing in a load.
const NEWEST: f64 = 0.15;

pub struct Planner {
    /// Whether the sockets' thread spent most of the last weighing in long rounds. Being nearly full
    /// shows less: a thread fills its time with shorter turns, and hands would only do the same.
    pub has_backlog: bool,
    /// Whether the load [is ample](meridian_engine::Load::is_ample), or its rounds [are long](meridian_engine::Rounds::are_long).
    pub is_ample: bool,
    /// Callers that wait for each answer allow no period. Any number of threads then fill their time with
    /// ever smaller turns, so being full shows no need for more. See journal/waiting-callers.md.
    pub has_crowd: bool,
    hands_max: usize,
    workers: Vec<Worker>,
    lanes: Vec<f64>,
    sockets: f64,
    room_for: Duration,
    patience: Duration,
    gathered_for: Option<Duration>,
}

impl Planner {
    pub fn new(lanes: usize, hands_max: usize) -> Self {
        Self {
            has_backlog: true,
            is_ample: false,
            has_crowd: false,
            hands_max,
            workers: vec![SOCKETS; lanes],
            lanes: vec![0.0; lanes],
            sockets: 0.0,
            room_for: Duration::ZERO,
            patience: PATIENCE_MIN,
            gathered_for: None,
        }
    }

    /// Of each lane.
    pub fn loads(&self) -> &[f64] {
        &self.lanes
    }

    pub fn uses_hands(&self) -> bool {
        self.hands() > 0
    }

    /// Hands are filled from the first, and none is left empty.
    fn hands(&self) -> usize {
        self.workers.iter().copied().max().unwrap_or(SOCKETS)
    }

    /// Takes the loads of the last `period`, and returns each lane's worker.
    pub fn weigh(
        &mut self,
        lanes: impl Iterator<Item = f64>,
        sockets: f64,
        period: Duration,
    ) -> &[Worker] {
        let newest: Vec<f64> = lanes.collect();
        let leapt = fullest(&self.workers, &newest, sockets) > SATURATED;
        for (load, new) in self.lanes.iter_mut().zip(newest).chain([(&mut self.sockets, sockets)]) {
            *load += (new - *load) * NEWEST;
        }
        let load = fullest(&self.workers, &self.lanes, self.sockets);
        let most = self.hands_max.min(if self.has_crowd {
            (self.lanes.len() / 2).max(1)
        } else {
            usize::MAX
        });
        let fewest = self.fewest_hands().unwrap_or(most).min(most);
        let fewer = Some(fewest).filter(|&hands| hands < self.hands());
        self.room_for = if fewer.is_some() { self.room_for + period } else { Duration::ZERO };
        self.gathered_for = self.gathered_for.map(|so_far| so_far + period);
        if self.gathered_for.take_if(|so_far| *so_far > SOON).is_some() {
            self.patience = PATIENCE_MIN;
        }
        let limits = match self.hands() {
            0 => BESIDE_SOCKETS,
            hands if self.is_pair(hands) => IN_A_PAIR,
            _ => ON_HANDS,
        };
        if (leapt || load > limits.full)
            && self.hands() <= most
            && (self.uses_hands() || self.has_backlog || load > SATURATED)
        {
            let least = match leapt {
                true => (2 * self.hands()).max(2),
                false => self.hands().max(if self.is_pair(1) { 1 } else { 2 }),
            };
            let hands = fewest.max(least.min(most));
            if hands > self.hands() {
                self.doubt_gathering();
            }
            self.deal(hands, load);
        } else if let Some(hands) = fewer.filter(|_| self.room_for >= self.patience) {
            self.gathered_for = Some(Duration::ZERO);
            let (lanes, sockets) = self.left_without_hands();
            self.deal(hands, load);
            // The loads were weighed with hands. As they are, they would undo the move at once.
            if hands == 0 {
                self.lanes.iter_mut().for_each(|load| *load *= lanes);
                self.sockets *= sockets;
            }
        }
        &self.workers
    }

    /// Takes the CPU time of a long round of the sockets' thread. If that shows a flood, it returns each lane's new
    /// worker. A flood gets all the hands, since its backlog would grow during each weighing that doubled them.
    pub fn meet_flood(&mut self, round: Duration) -> Option<&[Worker]> {
        // One hand would work it off no sooner.
        if round < FLOODED_ROUND || self.uses_hands() || self.hands_max < 2 {
            return None;
        }
        self.workers = (0..self.lanes.len()).map(|lane| 1 + lane % self.hands_max).collect();
        self.room_for = Duration::ZERO;
        self.doubt_gathering();
        Some(&self.workers)
    }

    fn doubt_gathering(&mut self) {
        if self.gathered_for.take().is_some() {
            self.patience = (2 * self.patience).min(PATIENCE_MAX);
        }
    }

    /// The fewest with which no thread would be more than comfortable, or than one lane makes it.
    fn fewest_hands(&self) -> Option<usize> {
        let (lanes, sockets) = self.left_without_hands();
        let alone = self.lanes.iter().sum::<f64>() * lanes + self.sockets * sockets;
        let limit = self.lanes.iter().copied().fold(ON_HANDS.comfortable, f64::max);
        // A hot lane's load is its requests, and would not shrink.
        let has_hot_lane = limit > ON_HANDS.comfortable;
        if self.uses_hands() && alone < BESIDE_SOCKETS.comfortable && !has_hot_lane {
            return Some(0);
        }
        let left = if self.hands() > 1 { LEFT_IN_A_PAIR } else { 1.0 };
        if self.is_pair(1)
            && left * fullest(&self.pack(1), &self.lanes, self.sockets) <= IN_A_PAIR.comfortable
        {
            return Some(1);
        }
        // One hand for all the lanes has all the cost of hands and little of the gain.
        let mut choices = self.hands_max.min(2)..=self.hands_max;
        choices.find(|&hands| fullest(&self.pack(hands), &self.lanes, self.sockets) <= limit)
    }

    /// Only under an ample load or a crowd. Lighter ones need hands for their many turns, whose packets must not wait for a lane.
    fn is_pair(&self, hands: usize) -> bool {
        hands == 1 && self.hands_max > 1 && (self.is_ample || self.has_crowd || self.hands() == 1)
    }

    fn left_without_hands(&self) -> (f64, f64) {
        match (self.is_pair(self.hands()), self.is_ample) {
            (false, false) => WITHOUT_HANDS,
            (false, true) => AMPLE_WITHOUT_HANDS,
            (true, false) => WITHOUT_THE_PAIR,
            (true, true) => AMPLE_WITHOUT_THE_PAIR,
        }
    }

    fn deal(&mut self, hands: usize, load: f64) {
        let workers = self.pack(hands);
        // A move leaves a lane's cache behind, so the same hands are not dealt again for little.
        if hands != self.hands() || fullest(&workers, &self.lanes, self.sockets) < 0.9 * load {
            (self.workers, self.room_for) = (workers, Duration::ZERO);
        }
    }

    /// Heaviest first, each to the emptiest thread, which leaves a hot lane to itself.
    fn pack(&self, hands: usize) -> Vec<Worker> {
        let mut workers = vec![SOCKETS; self.lanes.len()];
        let mut order: Vec<_> = (0..self.lanes.len()).collect();
        order.sort_by(|&a, &b| self.lanes[b].total_cmp(&self.lanes[a]));
        let first = if hands == 0 || self.is_pair(hands) { SOCKETS } else { 1 };
        let mut filled = vec![0.0_f64; 1 + hands];
        filled[SOCKETS] = self.sockets.max(f64::EPSILON);
        for lane in order {
            let emptiest = (first..=hands).min_by(|&a, &b| filled[a].total_cmp(&filled[b]));
            workers[lane] = emptiest.expect("there is a thread");
            filled[workers[lane]] += self.lanes[lane].max(f64::EPSILON);
        }
        workers
    }
}

/// The load of the fullest thread that has a lane.
fn fullest(workers: &[Worker], lanes: &[f64], sockets: f64) -> f64 {
    let load = |&worker: &Worker| {
        let own = workers.iter().zip(lanes).filter(|lane| *lane.0 == worker).map(|lane| lane.1);
        own.sum::<f64>() + if worker == SOCKETS { sockets } else { 0.0 }
    };
    workers.iter().map(load).fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(planner: &mut Planner, weighings: usize, lanes: [f64; 4]) -> Vec<Worker> {
        for _ in 0..weighings {
            planner.weigh(lanes.into_iter(), 0.1, Duration::from_millis(20));
        }
        planner.workers.clone()
    }

    #[test]
    fn lanes_spread_at_once_and_gather_slowly() {
        let planner = &mut Planner::new(4, 4);
        assert_eq!(after(planner, 100, [0.1; 4]), [SOCKETS; 4]);
        assert_eq!(after(planner, 1, [0.25; 4]), [1, 2, 1, 2]);
        assert_eq!(after(planner, 5, [0.1; 4]), [1, 2, 1, 2]);
        assert_eq!(after(planner, 100, [0.1; 4]), [SOCKETS; 4]);
    }

    #[test]
    fn a_load_that_only_seems_to_fit_is_tried_ever_more_seldom() {
        let (planner, mut tries) = (&mut Planner::new(4, 4), 0);
        for _ in 0..3_000 {
            let was_spread = planner.uses_hands();
            after(planner, 1, [if was_spread { 0.15 } else { 0.25 }; 4]);
            tries += usize::from(was_spread && !planner.uses_hands());
        }
        assert!((10..20).contains(&tries), "{tries} in a minute");
    }

    #[test]
    fn lanes_that_fit_one_thread_stay_there_however_much_they_took_with_hands() {
        let planner = &mut Planner::new(4, 4);
        after(planner, 20, [0.25; 4]);
        for _ in 0..200 {
            after(planner, 1, [if planner.uses_hands() { 0.22 } else { 0.15 }; 4]);
        }
        assert_eq!((planner.uses_hands(), planner.patience), (false, PATIENCE_MIN));
    }

    #[test]
    fn a_full_thread_keeps_the_lanes_while_nothing_queues_for_it() {
        let planner = &mut Planner { has_backlog: false, ..Planner::new(4, 4) };
        assert_eq!(after(planner, 100, [0.2; 4]), [SOCKETS; 4]);
    }

    #[test]
    fn a_flood_gets_all_the_hands_at_once_and_gives_them_back() {
        let planner = &mut Planner::new(4, 3);
        assert_eq!(planner.meet_flood(FLOODED_ROUND / 2), None);
        assert_eq!(planner.meet_flood(FLOODED_ROUND), Some(&[1, 2, 3, 1][..]));
        assert_eq!(after(planner, 100, [0.1; 4]), [SOCKETS; 4]);
        assert_eq!(Planner::new(4, 1).meet_flood(FLOODED_ROUND), None);
    }

    #[test]
    fn an_ample_load_fills_two_threads_before_it_takes_more_and_is_not_tried_on_one() {
        let planner = &mut Planner { is_ample: true, ..Planner::new(4, 4) };
        assert_eq!(after(planner, 100, [0.28; 4]), [1, SOCKETS, 1, SOCKETS]);
        assert!((0..1_000).all(|_| after(planner, 1, [0.22; 4]) == [1, SOCKETS, 1, SOCKETS]));
        assert_eq!(after(planner, 100, [0.42; 4]), [1, 2, 3, 4]);
        assert_eq!(after(planner, 100, [0.1; 4]), [SOCKETS; 4]);
    }

    #[test]
    fn a_crowd_gets_a_hand_for_two_lanes_however_full_they_are_and_a_flood_gets_all_for_a_while() {
        let planner = &mut Planner { has_crowd: true, ..Planner::new(4, 4) };
        assert!((0..100).all(|_| after(planner, 1, [0.5; 4]) == [1, 2, 1, 2]));
        assert_eq!(after(planner, 100, [0.1; 4]), [SOCKETS; 4]);
        planner.meet_flood(FLOODED_ROUND);
        assert_eq!(after(planner, 10, [0.9; 4]), [1, 2, 3, 4]);
        assert_eq!(after(planner, 100, [0.9; 4]), [1, 2, 1, 2]);
        planner.has_crowd = false;
        assert_eq!(after(planner, 1, [0.5; 4]), [1, 2, 3, 4]);
    }

    #[test]
    fn a_hot_lane_gets_a_hand_to_itself() {
        assert_eq!(after(&mut Planner::new(4, 4), 200, [0.1, 0.1, 0.65, 0.1]), [2, 2, 1, 2]);
    }

    #[test]
    fn with_one_core_nothing_moves() {
        assert_eq!(after(&mut Planner::new(4, 0), 100, [0.3; 4]), [SOCKETS; 4]);
    }
}
