//! A damaged replica is a recovering one whose wait never ends. It takes no message of Raft's and sends
//! none, so it neither votes nor acknowledges, until it is dropped and filled anew.
//!
//! While its log is sound it answers polls, as any recovering replica does. That is no vote: it can only
//! raise the recovery target of the peer that asks. Without it, a peer that restarted before the repair would
//! wait for an operator.

use super::{Replica, State};
use crate::Context;

impl Replica {
    pub fn withdraw(&mut self, lane: &mut Context) {
        self.state = State::withdrawn();
        lane.replication.end_life_of(self.group);
        self.start_new_incarnation(lane, self.crash_vector.incarnations.of(self.id.0));
        self.handover = None;
        self.taking_over_until = Default::default();
    }

    pub fn step_down(&mut self, lane: &mut Context) {
        if self.leads() {
            self.raft.raft.become_follower(self.term(), raft::INVALID_ID);
            self.await_leader(lane);
        }
    }

    /// It follows what it knows to be committed, so that the membership in its report is right.
    pub fn advance_withdrawn(&mut self, lane: &mut Context) {
        if self.has_ready() {
            for entry in self.advance(lane) {
                self.apply(&entry);
            }
            self.evict();
        }
    }
}
