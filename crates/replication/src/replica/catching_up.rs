//! How fast a leader sends to each follower.
//!
//! One that is far behind is sent what its [allowance](super::allowance) permits. Only those that a
//! majority needs are spared that, since nothing commits until they have caught up.

use std::cmp::Reverse;

use meridian_model::Few;
use meridian_protocol::ports::Percent;
use meridian_protocol::wire::ReplicaId;
use meridian_time::Span;
use raft::{ProgressState, SnapshotStatus};

use super::{IN_FLIGHT, IN_FLIGHT_CATCHING_UP, Replica};
use crate::View;

/// Appends that may be on their way to a follower with a lag. The entries then gather, and it pays
/// for a few packets and syncs in each round trip instead of one for every entry.
const IN_FLIGHT_SLOW: usize = 8;
const IN_FLIGHT_DOUBLING: Span = Span::from_secs(1);

impl Replica {
    /// Due with each heartbeat.
    pub(super) fn pace_followers(&mut self, lane: View) {
        let (needed, load) = (self.needed_voters(lane), self.load_of_catching_up(lane));
        self.log_mut().allowance.renew(load);
        let first_cached = self.log().first_cached();
        for peer in self.members.all().filter(|&peer| peer != self.id) {
            let Some(progress) = self.raft.raft.prs().get(peer.0) else { continue };
            // Reading from disk for a peer that is far behind must not crowd out the present.
            // Nor must entries pile up for one that is paused, to be written all at once when it wakes.
            let is_absent = !self.is_live(lane, peer) && !needed.contains(&peer.0);
            let behind = progress.matched + 1 < first_cached || is_absent;
            if behind && progress.ins.count() > IN_FLIGHT_CATCHING_UP {
                // Lost appends leave the window at one a heartbeat, and nothing is sent until they
                // fit the smaller one: 48 s for a full window. So start again from what the peer has.
                self.raft.report_unreachable(peer.0);
            } else if progress.state == ProgressState::Snapshot {
                // The offer is repeated until the peer has its copy, so nothing tracks its loss.
                self.raft.report_snapshot(peer.0, SnapshotStatus::Failure);
            }
            let in_flight = if behind { IN_FLIGHT_CATCHING_UP } else { self.in_flight(lane, peer) };
            self.raft.raft.adjust_max_inflight_msgs(peer.0, in_flight);
        }
        self.log_mut().needed = needed;
    }

    /// The fewest followers that make a majority with us: those that answer, and of them the furthest on.
    fn needed_voters(&self, lane: View) -> Few<u64> {
        let progress = self.raft.raft.prs();
        let counts = |it: &&ReplicaId| **it != self.id && progress.uncounted != Some(it.0);
        let mut voters: Few<_> = self.members.voters.iter().filter(counts).map(|it| it.0).collect();
        voters.sort_by_key(|&id| {
            Reverse((self.is_live(lane, ReplicaId(id)), progress.get(id).map(|it| it.matched)))
        });
        let own = usize::from(self.members.voters.contains(&self.id));
        let count = (0..voters.len()).find(|&count| self.is_quorum(own + count));
        voters.truncate(count.unwrap_or(usize::MAX));
        voters
    }

    /// The highest of our lane's load, and those of the followers that are far behind.
    fn load_of_catching_up(&self, lane: View) -> Percent {
        let load_of = |peer: ReplicaId| {
            let progress = self.raft.raft.prs().get(peer.0);
            progress.filter(|it| peer != self.id && self.log().is_far_back(it.next_idx))?;
            let endpoint = lane.turn.endpoint(peer.node(), self.group)?;
            Some(lane.peers.links.trips(endpoint, lane.turn.now)?.told.load.into())
        };
        self.members.all().filter_map(load_of).fold(lane.turn.load.wanted, Percent::max)
    }

    /// It opens by degrees, since all at once it would bring back the queue that it has cleared.
    fn in_flight(&self, lane: View, peer: ReplicaId) -> usize {
        let round_trips = lane
            .turn
            .endpoint(peer.node(), self.group)
            .and_then(|peer| lane.peers.links.round_trips(peer));
        round_trips.and_then(|round_trips| round_trips.slow_at).map_or(IN_FLIGHT, |at| {
            let doublings = (lane.turn.now - at).as_nanos() / IN_FLIGHT_DOUBLING.as_nanos();
            (IN_FLIGHT_SLOW << doublings.min(8)).min(IN_FLIGHT)
        })
    }
}
