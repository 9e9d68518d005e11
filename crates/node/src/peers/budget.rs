//! Keeps a node's packets a second from growing with the number of its links.
//!
//! A write costs about the same whatever it holds, so the links in use share a budget of writes,
//! and frames gather in between. A link that has been quiet for its gap writes at once.
//!
//! Most transfers cross a region's own links twice, and the links between regions only to be
//! replicated, which never waits. So those get a smaller share.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::cadence::Cadence;

/// A near link writes this many times as often as a far one...
const NEAR_SHARES: u32 = 4;
/// ...unless that would keep the far one waiting longer by more than this.
const FAR_WAIT_MAX: Duration = Duration::from_millis(6);

pub struct Budget {
    cadence: Arc<Cadence>,
    usage: Mutex<Usage>,
}

/// The shares of the links that have written in this tick, and in the one before.
#[derive(Default)]
struct Usage {
    tick: u32,
    shares: [u32; 2],
}

impl Budget {
    pub fn new(cadence: Arc<Cadence>) -> Self {
        Self { cadence, usage: Mutex::default() }
    }

    /// A link calls this at its first write in each tick, and keeps that gap for the rest of it.
    pub fn claim(&self, tick: u32, is_far: bool) -> Duration {
        let mut usage = self.usage.lock();
        if tick != usage.tick {
            let before = if tick.wrapping_sub(usage.tick) == 1 { usage.shares[0] } else { 0 };
            *usage = Usage { tick, shares: [0, before] };
        }
        usage.shares[0] += if is_far { 1 } else { NEAR_SHARES };
        let for_one_share = self.cadence.per_write() * usage.shares[0].max(usage.shares[1]);
        let near = for_one_share / NEAR_SHARES;
        if is_far { for_one_share.min(near + FAR_WAIT_MAX) } else { near }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn a_write_each_millisecond() -> Budget {
        Budget::new(Cadence::new(crate::Fixed { writes_per_s: Some(1_000), ..Default::default() }))
    }

    #[test]
    fn the_gap_follows_the_number_of_links_in_use() {
        let budget = a_write_each_millisecond();
        let gaps = |tick, links| {
            (0..links).map(|_| budget.claim(tick, false).as_millis()).collect::<Vec<_>>()
        };
        assert_eq!(gaps(1, 3), [1, 2, 3]);
        assert_eq!(gaps(2, 2), [3, 3]);
        assert_eq!(gaps(3, 1), [2]);
        assert_eq!(gaps(9, 1), [1]);
    }

    #[test]
    fn far_links_wait_longer_but_not_much() {
        let gaps = |near, far| {
            let budget = a_write_each_millisecond();
            (0..near + far).for_each(|link| _ = budget.claim(1, link < far));
            [false, true].map(|is_far| budget.claim(2, is_far).as_millis())
        };
        assert_eq!([gaps(1, 4), gaps(20, 4)], [[2, 8], [21, 27]]);
    }
}
