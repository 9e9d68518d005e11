//! When to try again, and how much of it a struggling cluster is made to bear.

use meridian_model::{Failure, NodeId, Refusal, limits};
use meridian_time::{Monotonic, Span};
use rand::Rng;

use crate::Cause;

/// How long a node may leave a sign of life unanswered, beyond its round trip. A busy one can be
/// 100 ms late, and a dead one's shards have new leaders by about the end of this.
pub const SILENCE: Span = Span::from_millis(110);

/// How long a live node gets for one try, beyond two round trips, before another is asked too. It
/// outlasts a shard's failover, and catches a node that hears its clients but not its peers.
pub const PATIENCE: Span = Span::from_secs(1);

/// How long a node that refused for its own faults, or could not be reached, is passed over.
pub const SHUN: Span = Span::from_millis(250);

/// A request moves from a faulty node to another at once this many times. After that the fault is
/// probably everyone's, and it backs off like any other.
pub const FREE_MOVES: u32 = 3;

/// A read that has failed this often leaves the caller's region, which may be cut off from the others.
pub const NEARBY_TRIES: u32 = 2;

const BACKOFF_FIRST: Span = Span::from_millis(10);
const BACKOFF_MAX: Span = Span::from_millis(320);

/// The wait after a request's `failures`-th failure: never less than the node's hint, and spread
/// over a factor of two so that requests refused together do not return together.
pub fn backoff(failures: u32, cause: &Cause, rng: &mut impl Rng) -> Span {
    let hint = match *cause {
        Cause::Node(Failure::Refused(Refusal::Overloaded { retry_after, .. })) => retry_after,
        Cause::Node(Failure::Refused(Refusal::OverLimit(_))) => limits::RETRY_AFTER,
        Cause::Node(Failure::Refused(Refusal::DiskFull)) => limits::DISK_FULL_RETRY,
        _ => Span::ZERO,
    };
    let doubled = BACKOFF_FIRST * (1 << failures.saturating_sub(1).min(16));
    let least = doubled.min(BACKOFF_MAX).max(hint);
    least + Span::from_nanos(rng.random_range(0..=least.as_nanos()))
}

/// The nodes at which a request has failed, the last one last. Each is avoided until all the others
/// have had their turn, or two that are cut off together would pass the request to and fro.
#[derive(Default)]
pub struct Tried(Vec<NodeId>);

impl Tried {
    pub fn add(&mut self, node: NodeId) {
        self.0.push(node);
    }

    /// `pick` chooses a node that is not among those that it is given.
    #[inline]
    pub fn pick(&mut self, mut pick: impl FnMut(&[NodeId]) -> Option<NodeId>) -> Option<NodeId> {
        pick(&self.0).or_else(|| {
            self.0.drain(..self.0.len().checked_sub(1)?);
            pick(&self.0)
        })
    }
}

/// Limits *wasted* retries to a tenth of the successes, so that overload cannot feed on itself.
///
/// A retry that succeeds gets its token back, so the backlog that a short outage leaves drains at
/// full speed. One that finds no token waits for one, up to its deadline.
pub struct Budget {
    tenths: u32,
    trickled_at: Monotonic,
    /// Of all tries. It wraps.
    failures: u16,
}

/// What a retry has paid with. It holds the budget's count of failures at that time.
#[derive(Clone, Copy)]
pub struct Token(u16);

impl Budget {
    /// The burst of retries that needs no success to pay for it.
    pub const RETRIES_MAX: u32 = 4_096;
    /// With no successes at all, one retry in this time finds out whether the cluster is back.
    const TRICKLE: Span = Span::from_millis(5);

    pub fn new(now: Monotonic) -> Self {
        Self { tenths: 10 * Self::RETRIES_MAX, trickled_at: now, failures: 0 }
    }

    /// An outage or an overload has used up all the tokens by the time that it ends. So a retry that succeeds
    /// pays for two more after an outage, or if no try has failed while it was out.
    pub fn succeeded(&mut self, paid: Option<Token>, is_outage: bool) {
        let repaid = |Token(failures)| if is_outage || failures == self.failures { 20 } else { 10 };
        self.earn(1 + paid.map_or(0, repaid));
    }

    pub fn failed(&mut self) {
        self.failures = self.failures.wrapping_add(1);
    }

    pub fn spend(&mut self, now: Monotonic) -> Option<Token> {
        let steps = (now - self.trickled_at).as_nanos() / Self::TRICKLE.as_nanos();
        self.trickled_at += Self::TRICKLE * steps;
        self.earn(10 * steps.clamp(0, Self::RETRIES_MAX.into()) as u32);
        let affordable = self.tenths >= 10;
        self.tenths -= if affordable { 10 } else { 0 };
        affordable.then_some(Token(self.failures))
    }

    fn earn(&mut self, tenths: u32) {
        self.tenths = (self.tenths + tenths).min(10 * Self::RETRIES_MAX);
    }
}
