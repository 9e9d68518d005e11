//! Keeps a node's packets a second from growing with the number of its links.
//!
//! A write costs about the same whatever it holds, so the links in use share a budget of writes,
//! and frames gather in between. A link that has been quiet for its gap writes at once.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::cadence::Cadence;

pub struct Budget {
    cadence: Arc<Cadence>,
    usage: Mutex<Usage>,
}

/// How many links have written in this tick, and in the one before.
#[derive(Default)]
struct Usage {
    tick: u32,
    links: [u32; 2],
}

impl Budget {
    pub fn new(cadence: Arc<Cadence>) -> Self {
        Self { cadence, usage: Mutex::default() }
    }

    /// A link calls this at its first write in each tick, and keeps that gap for the rest of it.
    pub fn claim(&self, tick: u32) -> Duration {
        let mut usage = self.usage.lock();
        if tick != usage.tick {
            let before = if tick.wrapping_sub(usage.tick) == 1 { usage.links[0] } else { 0 };
            *usage = Usage { tick, links: [0, before] };
        }
        usage.links[0] += 1;
        self.cadence.per_write() * usage.links[0].max(usage.links[1])
    }
}

#[test]
fn the_gap_follows_the_number_of_links_in_use() {
    let budget =
        Budget::new(Cadence::new(crate::Fixed { writes_per_s: Some(1_000), ..Default::default() }));
    let gaps = |tick, links| (0..links).map(|_| budget.claim(tick).as_millis()).collect::<Vec<_>>();
    assert_eq!(gaps(1, 3), [1, 2, 3]);
    assert_eq!(gaps(2, 2), [3, 3]);
    assert_eq!(gaps(3, 1), [2]);
    assert_eq!(gaps(9, 1), [1]);
}
