//! Which worker turns which lane. A load is the share of one core that something has lately taken.
//!
//! Too few threads cost latency and too many only CPU. So the lanes spread at the first sign of
//! need, and gather one step at a time, after there has been room for a while.

use std::time::Duration;

/// The sockets' thread, or from 1 on a hand.
pub type Worker = usize;
pub const SOCKETS: Worker = 0;

/// Work queues behind a thread that is fuller than this.
const FULL: f64 = 0.82;
/// What a thread may expect after gathering. The gap keeps the lanes from going to and fro.
const COMFORTABLE: f64 = 0.72;
/// One weighing this high means that the load has leapt, by no one knows how much.
const SATURATED: f64 = 0.95;
/// Much of a thread's work for its sockets is waking and being woken by hands, and goes with them.
const SOCKETS_WITHOUT_HANDS: f64 = 0.4;
const ROOM_FOR: Duration = Duration::from_millis(300);
/// The share of the newest weighing in a load.
const NEWEST: f64 = 0.15;
/// So many requests more than twice the usual, in one weighing, are a burst.
const BURST_MIN: f64 = 1_000.0;

pub struct Planner {
    hands_max: usize,
    hands: usize,
    workers: Vec<Worker>,
    lanes: Vec<f64>,
    sockets: f64,
    room_for: Duration,
    /// Requests in a weighing.
    usual_arrivals: f64,
}

impl Planner {
    pub fn new(lanes: usize, hands_max: usize) -> Self {
        Self {
            hands_max,
            hands: 0,
            workers: vec![SOCKETS; lanes],
            lanes: vec![0.0; lanes],
            sockets: 0.0,
            room_for: Duration::ZERO,
            usual_arrivals: 0.0,
        }
    }

    /// Of each lane.
    pub fn loads(&self) -> &[f64] {
        &self.lanes
    }

    pub fn uses_hands(&self) -> bool {
        self.hands > 0
    }

    pub fn note_arrivals(&mut self, requests: usize) {
        self.usual_arrivals += (requests as f64 - self.usual_arrivals) * NEWEST;
    }

    /// Spreads the lanes if the requests since the last weighing are a burst. One thread would have
    /// worked through it, slowly, before a weighing showed that it was full.
    pub fn meet_burst(&mut self, requests: usize) -> Option<&[Worker]> {
        if std::env::var("K_OFF").is_ok() { return None; }
        if self.uses_hands() || requests as f64 <= 2.0 * self.usual_arrivals + BURST_MIN {
            return None;
        }
        (self.hands, self.room_for) = (self.hands_max, Duration::ZERO);
        self.workers = self.pack(self.hands);
        Some(&self.workers)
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
        let alone = self.sockets * if self.uses_hands() { SOCKETS_WITHOUT_HANDS } else { 1.0 };
        let load_with = |hands| fullest(&self.pack(hands), &self.lanes, alone);
        let has_room = self.hands > 0 && load_with(self.hands - 1) < COMFORTABLE;
        let hands = if leapt {
            Some((2 * self.hands).max(2).min(self.hands_max))
        } else if load > FULL {
            let enough = (self.hands..self.hands_max).find(|&hands| load_with(hands) < COMFORTABLE);
            Some(enough.unwrap_or(self.hands_max))
        } else {
            (has_room && self.room_for >= ROOM_FOR).then(|| self.hands - 1)
        };
        self.room_for =
            if has_room && hands.is_none() { self.room_for + period } else { Duration::ZERO };
        // A move leaves a lane's cache behind, so the same hands are not dealt again for little.
        if let Some(hands) = hands {
            let workers = self.pack(hands);
            if hands != self.hands || fullest(&workers, &self.lanes, self.sockets) < 0.9 * load {
                (self.hands, self.workers) = (hands, workers);
            }
        }
        &self.workers
    }

    /// Heaviest first, each to the emptiest hand, which leaves a hot lane to itself.
    fn pack(&self, hands: usize) -> Vec<Worker> {
        let mut workers = vec![SOCKETS; self.lanes.len()];
        let mut order: Vec<_> = (0..self.lanes.len()).collect();
        order.sort_by(|&a, &b| self.lanes[b].total_cmp(&self.lanes[a]));
        let mut filled = vec![0.0_f64; hands];
        for lane in order {
            let Some(hand) = (0..hands).min_by(|&a, &b| filled[a].total_cmp(&filled[b])) else {
                break;
            };
            filled[hand] += self.lanes[lane].max(f64::EPSILON);
            workers[lane] = hand + 1;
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
    fn a_hot_lane_gets_a_hand_to_itself() {
        assert_eq!(after(&mut Planner::new(4, 4), 200, [0.1, 0.1, 0.7, 0.1]), [2, 2, 1, 2]);
    }

    #[test]
    fn with_one_core_nothing_moves() {
        assert_eq!(after(&mut Planner::new(4, 0), 100, [0.3; 4]), [SOCKETS; 4]);
    }
}
