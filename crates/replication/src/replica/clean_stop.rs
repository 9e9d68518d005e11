//! A node that is told to stop first has its groups drop the voters that are silent just then. Its next start is then
//! an ordinary recovery from the rest, which needs nothing that the old process or machine left behind.
//!
//! Such a voter may only have paused, and the group could not take it back without us. So we then stay for as long as we may.

use meridian_model::NodeId;
use meridian_protocol::timing;
use meridian_protocol::wire::ReplicaMessage;
use meridian_time::Monotonic;

use super::Replica;
use crate::{Context, View};

#[derive(Default)]
pub struct CleanStop {
    /// As leader: when a voter first said that it is stopping, and when it last did.
    asked: Option<(Monotonic, Monotonic)>,
    /// As leader: no voter may stop before then.
    lingers_until: Monotonic,
    /// Since our own node was told to stop, a leader has found nobody left to drop.
    is_allowed: bool,
}

impl Replica {
    /// At each heartbeat.
    pub(super) fn prepare_to_stop(&mut self, lane: &mut Context) {
        if lane.turn.now < self.clean_stop.lingers_until {
            // A node is added only once it answers.
            self.poll(lane);
        }
        if !self.delays_stop(lane.view()) {
            return;
        }
        match self.leader() {
            Some(leader) if leader != self.id => {
                self.tell(lane, leader.node(), ReplicaMessage::Stopping)
            }
            _ => self.clean_stop.is_allowed = self.consider_stop(lane.view()),
        }
    }

    pub fn peer_is_stopping(&mut self, lane: &mut Context, node: NodeId) {
        if !self.electorate().any(|it| it.node() == node) || self.consider_stop(lane.view()) {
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

    /// As leader: since when a voter has been waiting to stop.
    pub(super) fn stop_asked_since(&self, lane: View) -> Option<Monotonic> {
        let (first, last) = self.clean_stop.asked?;
        (lane.turn.now - last < timing::QUORUM).then_some(first)
    }

    /// Returns whether every voter that could be dropped has been heard since the stop was first asked for,
    /// and none that was dropped for it is still to be waited for.
    fn consider_stop(&mut self, lane: View) -> bool {
        let first = self.stop_asked_since(lane).unwrap_or(lane.turn.now);
        self.clean_stop.asked = Some((first, lane.turn.now));
        let may_return = |&node: &NodeId| {
            self.members.left.contains(&node)
                && self.electorate().all(|it| it.node() != node)
                && self.silence_of(lane, node) <= self.drop_after(lane)
        };
        // Also once it is back, since the clocks may need us to end its exclusion.
        if self.members.voters.len() < self.count()
            && self.wanted_nodes(lane).iter().any(may_return)
        {
            self.clean_stop.lingers_until = first + timing::STOP_DELAY_MAX;
        }
        let is_in_doubt = |voter| {
            self.drops_silent_voters()
                && self.can_do_without(lane, voter)
                && self.silence_of(lane, voter.node()) > lane.turn.now - first
        };
        self.leads()
            && lane.turn.now >= self.clean_stop.lingers_until
            && !self.raft.raft.has_pending_conf()
            && !self.electorate().any(is_in_doubt)
    }
}
