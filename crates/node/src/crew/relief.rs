//! Takes the clients off a lane that has too much else to do.
//!
//! A request normally enters by the lane that leads its wallet's group, which saves a hop. But
//! stamping it, watching over it and holding it at the gate are much of its cost, and any lane can
//! do those. So when one lane is nearly full and another is not, the other stands in for it.

/// The load at which a lane gets a stand-in, and that at which it can do without again.
const NEEDS_RELIEF: f64 = 0.7;
const RECOVERED: f64 = 0.35;
/// The hop costs both lanes something, so the stand-in must have this much less to do.
const GAP_MIN: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relief {
    pub lane: usize,
    pub stand_in: usize,
}

/// The idlest lane stands in. That makes it busier, so over time the others take turns.
pub fn choose(loads: &[f64], so_far: Option<Relief>) -> Option<Relief> {
    let by_load = |a: &usize, b: &usize| loads[*a].total_cmp(&loads[*b]);
    let (lane, stand_in) = ((0..loads.len()).max_by(by_load)?, (0..loads.len()).min_by(by_load)?);
    let goes_on = so_far.is_some_and(|relief| relief.lane == lane);
    let needed = loads[lane] > if goes_on { RECOVERED } else { NEEDS_RELIEF };
    (needed && loads[lane] - loads[stand_in] > GAP_MIN).then_some(Relief { lane, stand_in })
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
        assert_eq!(relief, Some(Relief { lane: 1, stand_in: 2 }));
        assert_eq!(choose(&[0.2, 0.6, 0.4], relief), Some(Relief { lane: 1, stand_in: 0 }));
        assert_eq!(choose(&[0.1, 0.3, 0.1], relief), None);
    }
}
