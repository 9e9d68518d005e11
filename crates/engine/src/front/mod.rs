//! A client's request, from its arrival to its one reply: stamp it by two clocks (rule 1), ask the
//! groups until they answer, and let the reply out by the gate (rule 2).
//!
//! Those two rules are both kept here, so a timestamp always lies between the real times at which
//! the request came and the reply left, whichever node's groups did the work.

mod accepting;
mod admission;
mod advance;
mod answers;
mod asking;
mod calls;
mod candidates;
mod lead;
mod leaving;
mod reads;
mod rounds;
mod seen;
mod slots;
mod stale;
mod stamping;
mod sweep;
mod transfers;
mod witness;

use std::collections::BTreeSet;

use meridian_model::{Endpoint, Request, SmallRequests};
use meridian_protocol::ports::{Ticket, TokenId};
use meridian_protocol::wire::CallId;
use meridian_time::{Monotonic, Timestamp};
use rand::Rng;

use crate::lane::Lane;
use admission::leaders::Laggards;
use admission::{Admission, Seat};
use advance::Advance;
use calls::Call;
use reads::Reads;
use rounds::Rounds;
use seen::Seen;
use slots::{CALLS_MAX, IdKind, Slots};
use transfers::Transfers;
use witness::Witnesses;

/// A request that has not been started.
struct Arrival {
    ticket: Ticket,
    request: Request,
    deadline: Timestamp,
    seen: Timestamp,
}

/// Whose a request is that has been admitted, and on what terms.
#[derive(Clone, Copy, Default)]
pub struct Admitted {
    ticket: Ticket,
    token: TokenId,
    deadline: Timestamp,
    /// Its stamp must be above this.
    seen: Timestamp,
    /// The window that it has a place in, until its leaders have answered.
    window: Option<Seat>,
}

pub struct Front {
    calls: Slots<Call>,
    reads: Reads,
    transfers: Transfers,
    rounds: Rounds,
    admission: Admission<Arrival>,
    laggards: Laggards,
    /// By group, as admission last heard.
    last_leaders: Vec<Option<Endpoint>>,
    seen: Seen,
    witnesses: Witnesses,
    advance: Advance,
    has_more_to_resend: bool,
    revoked: BTreeSet<TokenId>,
    /// For a small request that has come by itself, or has been queued.
    scratch: SmallRequests,
}

impl Front {
    pub fn new(lane: &mut Lane) -> Self {
        assert!(lane.turn.config.limits.requests <= CALLS_MAX / 2);
        let count = lane.turn.rng.random();
        let nodes = lane.turn.config.topology.nodes.iter().filter(|it| !it.retired);
        Self {
            calls: Slots::new(count),
            reads: Reads::new(count, lane.turn.config.topology.sharding.groups),
            transfers: Transfers::new(count, lane.turn.config.topology.sharding.groups),
            rounds: Rounds::default(),
            admission: Admission::new(
                lane.turn.profile,
                lane.turn.config.limits.requests,
                lane.turn.config.topology.sharding.groups + 1,
                nodes.map(|it| usize::from(it.lanes)).sum(),
            ),
            laggards: Laggards::new(lane.turn.config.topology.sharding.groups),
            last_leaders: (0..lane.turn.config.topology.sharding.groups)
                .map(|group| lane.peers.routes.leader(group))
                .collect(),
            seen: Seen::default(),
            witnesses: Witnesses::new(lane),
            advance: Advance::default(),
            has_more_to_resend: false,
            revoked: BTreeSet::new(),
            scratch: SmallRequests::default(),
        }
    }

    pub fn under_way(&self) -> usize {
        self.started() + self.admission.requests_queued() + self.seen.len()
    }

    #[inline(always)]
    fn started(&self) -> usize {
        self.calls.len() + self.reads.len() + self.transfers.len()
    }

    /// Hints that this call is about to be answered.
    #[inline]
    pub fn prefetch(&self, id: CallId) {
        if IdKind::of(id) == IdKind::Call {
            self.calls.prefetch(id);
        }
    }

    /// Ends this turn's batches of reads and its sections, which then seek their stamps.
    #[inline]
    pub fn close_batches(&mut self, lane: &mut Lane) {
        self.close_all_reads(lane);
        self.close_sections(lane);
    }

    /// See [`Slots::reseed_ids`].
    #[inline]
    pub fn reseed_call_ids(&mut self, counter: Monotonic) {
        self.calls.reseed_ids(counter);
        self.reads.reseed_ids(counter);
        self.transfers.reseed_ids(counter);
    }

    pub fn topology_changed(&mut self, lane: &mut Lane) {
        self.witnesses.choose(lane);
    }

    pub fn revoke(&mut self, tokens: Vec<TokenId>) {
        self.revoked.extend(tokens);
    }

    pub fn keep_in_touch(&mut self, lane: &mut Lane) {
        self.witnesses.keep_in_touch(lane);
    }
}
