//! Every timeout in one place. Each only decides when to try again, and is not needed for safety.
//!
//! Those that wait for a peer are for a healthy one, and stretch with what `lane::lag` measures.

use meridian_model::Topology;
use meridian_time::{ERROR_BOUND_MAX, Span};

const fn ms(millis: i64) -> Span {
    Span::from_millis(millis)
}

/// The timeouts that depend on how far apart the nodes are.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// A peer that we wait for and hear nothing from is pinged after half of this, and presumed
    /// gone after all of it.
    pub silence: Span,
    /// A debit that waits on undecided credits can be neither paid nor declined while more keep
    /// coming, and a queue builds behind it. Once it has waited this long, its wallet is drained.
    /// A shorter time keeps less money moving, so more is declined.
    pub starving: Span,
    /// The latency that admission aims for. It is well above a healthy commit, so that the window
    /// grows whenever there is room, and well below every timeout. Far regions stretch it.
    pub admitted_latency: Span,
    /// Sweeps pass over a slow request for this long after each look at it. Across regions a busy lane has
    /// thousands, and to look at them all in every sweep would make them slower still.
    pub between_looks: Span,
    /// Once a leader's lane is silent, each replica in line stands this long after the one before.
    pub stagger: Span,
    /// A new leader begins with all that has waited for it, and followers expect this lag of it for [`STEADY`].
    /// To depose it for a long turn would pass a longer backlog to the next.
    pub new_leader_lag: Span,
    /// A successor waits out the old lease, so a longer one than an election would slow failover.
    pub lease: Span,
    /// A lease is renewed when less than this is left of it.
    pub lease_renewal: Span,
}

impl Profile {
    pub const ONE_REGION: Self = Self {
        silence: SILENCE,
        starving: ms(12),
        admitted_latency: ms(40),
        between_looks: Span::ZERO,
        stagger: ms(25),
        new_leader_lag: Span::ZERO,
        lease: ms(150),
        lease_renewal: ms(90),
    };
    /// A ping may pass three relays each way, and a debit may wait three round trips for a result.
    pub const ACROSS_REGIONS: Self = Self {
        silence: ms(400),
        starving: ms(300),
        admitted_latency: ms(400),
        between_looks: TICK,
        stagger: ELECTION_STAGGER,
        new_leader_lag: ms(150),
        lease: ms(350),
        lease_renewal: ms(230),
    };

    const fn has_sound_lease(self) -> bool {
        self.lease.as_nanos() > self.lease_renewal.as_nanos() + 4 * ERROR_BOUND_MAX.as_nanos()
            && self.lease.as_nanos() <= LEASE_MAX.as_nanos()
    }

    pub fn of(topology: &Topology) -> Self {
        if topology.regions > 1 { Self::ACROSS_REGIONS } else { Self::ONE_REGION }
    }
}

/// How often work under way is looked over for what must be sent again.
pub const SWEEP: Span = ms(10);
/// How often replicas look at their timers. An idle lane wakes only for this.
pub const TICK: Span = ms(50);
/// A counter that leaps further between two turns has jumped, or we were paused.
pub const LEAP_MAX: Span = ms(200);

pub const HEARTBEAT: Span = ms(100);
/// A frame in a steady stream promises the next within this.
pub const NEXT_FRAME: Span = Span::from_nanos(2 * SWEEP.as_nanos());
/// A leader is taken for gone when its lane's next frame, promised or a heartbeat, is this late.
/// On a busy host a healthy thread can be 100 ms late.
pub const OVERDUE: Span = ms(110);
/// Followers do not miss their leader at the same instant, so they support a challenger this much sooner.
pub const OVERDUE_SKEW: Span = ms(10);
/// Otherwise a follower that heard its leader this recently supports no challenger.
pub const LEADER_STICKINESS: Span = ms(300);
/// If the leader's lane speaks, but not of this group, the preferred leader campaigns after this long...
pub const ELECTION: Span = ms(400);
/// ...and each of the others this much later, so that votes rarely split.
pub const ELECTION_STAGGER: Span = ms(120);
/// A leader that hears no majority for this long steps down.
pub const QUORUM: Span = ms(800);
/// A voter whose first poll has come after its start is expected to vote within this.
pub const RETURNING: Span = ms(1_500);
/// A handover that has not worked by then is called off.
pub const HANDOVER: Span = ms(500);
/// Within this round trip a handover costs so little that any sickness is worth one.
pub const NEARBY: Span = ms(10);
/// A peer must have been well this long before it is handed a group.
pub const STEADY: Span = ms(2_000);
/// Its groups then come back over this long, so that few are on their way if it fails again.
pub const HANDBACK_SPREAD: Span = ms(2_500);
/// Under a heavy load, groups return from another region by turns, and all have had theirs in this time.
pub const HANDBACK_CYCLE: Span = ms(12_000);
/// A leader whose clock has refused this long hands over. Resynchronising usually takes less.
pub const CLOCK_GRACE: Span = ms(500);
/// A replica with no leader for this long asks whether it has been removed.
pub const ORPHANED: Span = ms(2_000);
/// While a voter's node is stopping, a member that has been silent for this long is dropped.
pub const DROP_BEFORE_STOP: Span = ms(2_000);
/// That node then stays until this long after it was told to stop, in case the member returns.
pub const STOP_DELAY_MAX: Span = ms(4_500);
/// For this long after it was last told that a peer does not know its node, a lane leaves the lead to others.
/// It outlasts one question to that peer that gets no answer.
pub const UNKNOWN_TO_PEER: Span = ms(5_000);
/// A copy waits at least this long for a source that has stalled...
pub const COPY_PATIENCE: Span = ms(2_000);
/// ...and at most this long, however much it would lose by starting again.
pub const COPY_PATIENCE_MAX: Span = ms(600_000);
/// A group with a sound majority begins to replace a damaged replica well within this.
pub const REPAIR_OVERDUE: Span = ms(5_000);
/// A group must have had no leader for this long before its survivors say that they lack a majority.
pub const LEADERLESS: Span = ms(5_000);
/// A node that has not asked its masters for so long may have been written off meanwhile. That takes no less.
pub const UNASKED_MAX: Span = ms(3_000);
const _: () =
    assert!(UNASKED_MAX.as_nanos() <= ORPHANED.as_nanos() + meridian_model::LEASE_WAIT.as_nanos());
/// When most of a group's voters have restarted, each node that they ask has this long to be offered a newer
/// cluster file. It is the only defence against hosts that were all restored with their old ones.
pub const NEWER_FILE: Span = ms(2_000);
/// How often a leader that has lost a voter asks its peers, the region and a spare how they are.
pub const LIVENESS_CHECK: Span = ms(500);
/// A checkpoint that takes longer shows that the store is not keeping up.
pub const SAVING_SLOW: Span = ms(1_000);
/// A lane with a write this old that is not yet durable is handed no group...
pub const DISK_SLOW: Span = ms(250);
/// ...and with one this old it hands over its own, since reads of history wait for the disk too.
pub const DISK_STALLED: Span = ms(500);
/// An idle lane whose last write was slow makes another within this.
pub const SLOW_DISK_RETRY: Span = ms(5_000);
/// A leader that has waited this long for a commit reports its group as stalled.
pub const COMMIT_OVERDUE: Span = ms(1_000);
/// How often replicas compare their digests.
pub const COMPARING: Span = ms(2_000);
/// A lane reads all its wallets in this long, to check them against their digests.
pub const CHECKING: Span = ms(40_000);

pub const LEASE_MAX: Span = ms(450);
const _: () =
    assert!(Profile::ONE_REGION.has_sound_lease() && Profile::ACROSS_REGIONS.has_sound_lease());
const _: () = assert!(LEADER_STICKINESS.as_nanos() + TICK.as_nanos() < ELECTION.as_nanos());

/// A lane refuses while its clock's cover is wider.
pub const COVER_MAX: Span = ms(110);
/// How far one wrong clock can put a stamp ahead of true time: its cover must touch a right one.
pub const WITNESSED_AHEAD_MAX: Span = Span::from_nanos(2 * COVER_MAX.as_nanos());
/// The most that a busy front adds to that.
pub const ADVANCE_MAX: Span = ms(30);
/// No front's stamp is further ahead of true time. A hasty participant's own may be by 5 ms more.
pub const STAMP_AHEAD_MAX: Span = ms(250);
const _: () =
    assert!(WITNESSED_AHEAD_MAX.as_nanos() + ADVANCE_MAX.as_nanos() <= STAMP_AHEAD_MAX.as_nanos());

/// A leader that cannot tell the time stamps above the old lease without waiting for its end.
pub const LOGGED_AHEAD_MAX: Span =
    Span::from_nanos(STAMP_AHEAD_MAX.as_nanos() + LEASE_MAX.as_nanos());

/// A lane whose proof of what is past is this old pings a witness.
pub const PROOF: Span = ms(150);
/// How often a node saves that time.
pub const PROVED_SAVING: Span = ms(200);
/// How far answers may have gone beyond the proof that a node has saved, if it was in touch until half a second before.
/// Release 0.4.0 and those before it never went further.
pub const UNPROVED_MAX: Span = ms(1_400);

/// Timeouts stretch with a peer's lag and its backlog, each up to this.
pub const LAG_MAX: Span = ms(2_000);
/// The least time between two frames to a peer whose round trip has a queue of more than this in it.
pub const PACED_GAP: Span = ms(100);
/// Beyond this, fronts refuse a share of the requests that need a leader.
pub const DELAY_BEARABLE: Span = ms(400);
/// Beyond this, they refuse them all.
pub const DELAY_HOPELESS: Span = ms(1_500);
/// The least [`Profile::silence`].
pub const SILENCE: Span = ms(200);
/// No timeout touches a request that is younger than this.
pub const YOUNG: Span = ms(100);
const _: () = assert!(2 * YOUNG.as_nanos() <= SILENCE.as_nanos());
/// The first gap between two probes for a lost leader. It doubles up to the most.
pub const PROBE: Span = ms(100);
pub const PROBE_MAX: Span = ms(800);
pub const GREETING: Span = ms(20);
/// A question to a live peer is presumed lost after this long.
pub const RESEND: Span = ms(600);
/// A nearby replica that is alive gets this long for a page or a wide read, before the leader is asked instead.
pub const BULK_PATIENCE: Span = ms(1_500);
/// A participant asks after a Prepare this old. A commit across regions takes less.
pub const INQUIRY: Span = ms(300);
const _: () = assert!(SILENCE.as_nanos() + SWEEP.as_nanos() < INQUIRY.as_nanos());
/// How long a group takes care with other groups' debits after one of them has lost.
pub const CAREFUL: Span = ms(2_000);
/// The longest that a transfer waits after a loss before it is tried again.
pub const REST_MAX: Span = ms(100);
/// An attempt is aborted at this age if a participant has no known leader, or a credit that it rides
/// on is undecided, to unblock readers...
pub const ATTEMPT_STRANDED: Span = ms(250);
/// ...and at this age in any case.
pub const ATTEMPT: Span = ms(2_000);

/// After a hasty attempt has failed, which cost it a round, the next use a witness for this long.
pub const HASTE_PAUSE: Span = ms(1_000);
/// The same after a slow hop.
pub const HASTE_WARY: Span = ms(200);
pub const STAMP_DEADLINE: Span = ms(500);
pub const REQUEST_DEADLINE: Span = ms(5_000);
/// How often a leader looks for transfers that have waited for a wallet past that deadline.
pub const EXPIRY: Span = ms(1_000);
/// A read further ahead than this is a mistake, not something to wait for.
pub const FUTURE_MAX: Span = ms(2_000);
