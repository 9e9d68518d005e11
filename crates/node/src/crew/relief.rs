//! Takes the clients off a lane that has too much else to do.
//!
//! A request normally enters by the lane that leads its wallet's group, which saves a hop. But
//! stamping it, watching over it and holding it at the gate are much of its cost, and any lane can
//! do those. So when one lane is nearly full and others are not, those take turns to stand in for it.

/// The load at which a lane gets a stand-in, and that at which it can do without again.
const NEEDS_RELIEF: f64 = 0.7;
const RECOVERED: f64 = 0.35;
/// The hop costs both lanes something, so a stand-in must have this much less to do.
const GAP_MIN: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relief {
    pub lane: usize,
    /// A bit for each lane. At least one is set.
    stand_ins: u64,
}

impl Relief {
    /// The lane for the batch with this number. One alone would soon be as full as the lane that it relieves.
    pub fn stand_in(self, batch: usize) -> usize {
        let mut all = (0..u64::BITS as usize).filter(|lane| self.stand_ins >> lane & 1 == 1);
        all.nth(batch % self.stand_ins.count_ones() as usize).expect("they were counted")
    }
}

pub fn choose(loads: &[f64], so_far: Option<Relief>) -> Option<Relief> {
    let lane = (0..loads.len()).max_by(|a, b| loads[*a].total_cmp(&loads[*b]))?;
    let idler = (0..u64::BITS).zip(loads).filter(|(_, load)| loads[lane] - *load > GAP_MIN);
    let stand_ins = idler.map(|(other, _)| 1 << other).sum();
    let goes_on = so_far.is_some_and(|relief| relief.lane == lane);
    let needed = loads[lane] > if goes_on { RECOVERED } else { NEEDS_RELIEF };
    (needed && stand_ins != 0).then_some(Relief { lane, stand_ins })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lane_that_is_full_and_fuller_than_another_is_relieved_and_until_it_recovers() {
        assert_eq!(choose(&[0.2, 0.6, 0.1], None), None);
        assert_eq!(choose(&[0.9, 0.95, 0.9], None), None);
        assert_eq!(choose(&[1.0], None), None);
        let relief = choose(&[0.2, 0.9, 0.1], None);
        let turns = |it: Relief| (it.lane, [0, 1, 2].map(|batch| it.stand_in(batch)));
        assert_eq!(relief.map(turns), Some((1, [0, 2, 0])));
        assert_eq!(choose(&[0.2, 0.6, 0.55], relief).map(turns), Some((1, [0, 0, 0])));
        assert_eq!(choose(&[0.1, 0.3, 0.1], relief), None);
    }
}
