//! Whether a thread's unary calls count towards the node's period, which makes requests wait for company.
//!
//! A caller that waits for its answer sends nothing more, so waiting only slows it down. That is worth it once there
//! are so many that the node has no cores to spare. `journal/unary-calls.md` has the figures.

use crate::crew::Arrivals;

/// With more calls than this under way, a node's threads are never idle for long, and more of them add little.
const CROWD_CALLS: usize = 40;
/// With more than this they wait so long for the threads that a short period adds nothing.
const LARGE_CROWD_CALLS: usize = 160;
/// The calls that a node may have under way before any count, whatever their callers are like.
const FEW_CALLS: usize = 128;
/// The same in connections, for each lane, while each makes one call at a time.
const CALLERS_PER_LANE: usize = 144;
/// Callers do not wait for their answers if over one call in so many finds another on its connection.
const CALLS_PER_OVERLAP: usize = 256;
/// So many overlaps are remembered, and a quarter of them make the verdict.
const OVERLAPS_MAX: usize = 32;

pub struct Company {
    connections_max: usize,
    /// Each overlap adds [`CALLS_PER_OVERLAP`], and each other call takes away one.
    overlap: usize,
}

impl Company {
    /// For one of so many threads.
    pub fn new(lanes: usize, threads: usize) -> Self {
        Self { connections_max: CALLERS_PER_LANE * lanes / threads, overlap: 0 }
    }

    pub fn note_call(&mut self, overlaps: bool) {
        self.overlap = match overlaps {
            true => (self.overlap + CALLS_PER_OVERLAP).min(OVERLAPS_MAX * CALLS_PER_OVERLAP),
            false => self.overlap.saturating_sub(1),
        };
    }

    /// `under_way` are the calls of the whole node, and `connections` those of this thread.
    pub fn arrivals(&self, under_way: usize, connections: usize) -> Arrivals {
        let do_not_wait = 4 * self.overlap > OVERLAPS_MAX * CALLS_PER_OVERLAP;
        if under_way > FEW_CALLS && (do_not_wait || connections > self.connections_max) {
            Arrivals::Independent
        } else if under_way > LARGE_CROWD_CALLS {
            Arrivals::FromLargeCrowd
        } else if under_way > CROWD_CALLS {
            Arrivals::FromCrowd
        } else {
            Arrivals::FromFew
        }
    }
}

#[test]
fn only_callers_that_do_not_wait_or_a_large_crowd_are_kept_waiting() {
    use Arrivals::{FromCrowd, FromFew, FromLargeCrowd, Independent};
    let mut company = Company::new(3, 3);
    assert_eq!(company.arrivals(30, 5_000), FromFew);
    let mut verdicts = |overlap_in: usize| {
        (1..=20_000).for_each(|call: usize| company.note_call(call.is_multiple_of(overlap_in)));
        [(128, 5_000), (340, 115), (600, 200)].map(|(calls, all)| company.arrivals(calls, all))
    };
    assert_eq!(verdicts(usize::MAX), [FromCrowd, FromLargeCrowd, Independent]);
    assert_eq!(verdicts(100), [FromCrowd, Independent, Independent]);
    assert_eq!(verdicts(1_000), [FromCrowd, FromLargeCrowd, Independent]);
}
