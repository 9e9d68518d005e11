//! A node that is told to stop first has its groups drop the voters that are silent just then. Its next start is then
//! an ordinary recovery from the rest, which needs nothing that the old process or machine left behind.

use meridian_model::NodeId;
use meridian_protocol::timing;
use meridian_protocol::wire::ReplicaMessage;
use meridian_time::Monotonic;

use super::Replica;
use crate::{Context, View};

#[derive(Default)]
pub struct CleanStop {
    /// As leader: when a voter last said that it is stopping.
    asked_at: Option<Monotonic>,
    /// Since our own node was told to stop, a leader has found nobody left to drop.
    is_allowed: bool,
}

impl Replica {
    /// At each heartbeat.
    pub(super) fn prepare_to_stop(&mut self, lane: &mut Context) {
        if !self.delays_stop(lane.view()) {
            return;
        }
        match self.leader() {
            Some(leader) if leader != self.id => {
                self.tell(lane, leader.node(), ReplicaMessage::Stopping)
            }
            _ => self.clean_stop.is_allowed = self.has_nobody_to_drop(lane.view()),
        }
    }

    pub fn peer_is_stopping(&mut self, lane: &mut Context, node: NodeId) {
        if self.electorate().any(|it| it.node() == node) {
            self.clean_stop.asked_at = Some(lane.turn.now);
        }
        if self.has_nobody_to_drop(lane.view()) {
            self.tell(lane, node, ReplicaMessage::MayStop);
        }
    }

    pub fn allow_stop(&mut self, lane: View) {
        self.clean_stop.is_allowed = lane.replication.is_leaving;
    }

    /// Whether our node, which was told to stop, should stay up for this group. Without a leader that is of no use.
    pub fn delays_stop(&self, lane: View) -> bool {
        let led_at = self.leader_heard_at.filter(|&at| lane.turn.now - at < timing::QUORUM);
        lane.replication.is_leaving
            && !self.clean_stop.is_allowed
            && self.members.voters.contains(&self.id)
            && (self.leads() || led_at.is_some())
    }

    pub(super) fn is_a_voter_stopping(&self, lane: View) -> bool {
        self.delays_stop(lane)
            || self.clean_stop.asked_at.is_some_and(|at| lane.turn.now - at < timing::QUORUM)
    }

    /// A voter that has only just fallen silent must first answer, or stay silent for long enough.
    fn has_nobody_to_drop(&self, lane: View) -> bool {
        let is_in_doubt = |voter| {
            self.may_drop(lane, voter)
                && self.silence_of(lane, voter.node()) > timing::LEADER_STICKINESS
        };
        // A new leader does not yet know who keeps up.
        let has_committed = self.applied.term == self.term();
        self.leads()
            && has_committed
            && !self.raft.raft.has_pending_conf()
            && !self.electorate().any(is_in_doubt)
    }
}
