//! What a write-off tells a replica, and how generations are numbered.
//!
//! Each write-off begins a new *generation* of a group's log. The generation is the high bits of Raft's term, so
//! whatever is ordered by term is ordered by generation first.

use meridian_time::Span;

/// Terms within a generation may count microseconds since 1970, which fit until the year 2112.
const TERM_BITS: u32 = 52;
/// Terms stay below 2^62.
pub const GENERATION_MAX: u32 = (1 << 10) - 1;
/// A leader promises no timestamp this far ahead of true time. A write-off waits so long before it installs a log,
/// so the new generation stamps above every read that a lost leader has served.
pub const LEASE_WAIT: Span = Span::from_secs(1);

pub const fn generation_of(term: u64) -> u32 {
    (term >> TERM_BITS) as u32
}

pub const fn first_term_of(generation: u32) -> u64 {
    (generation as u64) << TERM_BITS
}

/// It may arrive late, or twice. `command` is drawn at random for each run of the write-off.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOffOrder {
    /// Take no further part in any generation below this one. Refused unless the replica still has this view.
    Freeze { command: u64, generation: u32, view: u64 },
    /// Begin the new generation with your log. Refused if the replica has restarted since this command froze it.
    Install {
        command: u64,
        /// Raft's ids of all the frozen replicas.
        survivors: Vec<u64>,
        /// The term and index of the last entry that any of them has applied, which the log must have.
        applied: (u64, u64),
    },
}

/// A freeze that is on the replica's disk, and was ordered since its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Freeze {
    pub command: u64,
    /// It has refused to install its log, because that lacks an entry which another survivor has applied.
    pub lacks_a_commit: bool,
}

#[test]
fn the_terms_of_format_24_are_all_in_the_first_generation() {
    let micros_in_2100 = 4_102_444_800_000_000;
    assert_eq!(generation_of(micros_in_2100 + (1 << 33)), 0);
    assert_eq!(generation_of(first_term_of(GENERATION_MAX) + micros_in_2100), GENERATION_MAX);
}
