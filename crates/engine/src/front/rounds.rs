//! A front asks the followers of a far leader to confirm its term, as it starts strong reads for that leader.
//! If the reads must first wait for a far witness, it does so for near leaders too.
//!
//! The leader counts their answers, and asks them itself if those fail to come. So nothing here waits or is repeated.

use meridian_model::{Endpoint, GroupId};
use meridian_protocol::wire::{CallId, FrontRound, LedgerMessage};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::lane::Lane;

/// Each group's last round, and the turn in which it began.
#[derive(Default)]
pub struct Rounds(FxHashMap<GroupId, (u64, FrontRound)>);

impl Rounds {
    /// The round for a strong read that is about to be sent to `leader`. A near one is as quick with its own.
    #[inline]
    pub fn join(
        &mut self,
        lane: &mut Lane,
        (call, group): (CallId, GroupId),
        leader: Endpoint,
    ) -> Option<FrontRound> {
        let is_far = !lane.turn.is_in_our_region(leader.node);
        is_far.then(|| self.join_wherever(lane, (call, group), leader))?
    }

    /// It must begin after the read did, so only the reads of one turn share it.
    pub fn join_wherever(
        &mut self,
        lane: &mut Lane,
        (call, group): (CallId, GroupId),
        leader: Endpoint,
    ) -> Option<FrontRound> {
        // Where queues are longer than the trip, more messages would cost more time than they save.
        if lane.peers.is_backed_up(&lane.turn, leader)
            || lane.peers.is_laggard(&lane.turn, (leader, group), meridian_time::Span::ZERO)
        {
            return None;
        }
        let turn = lane.turn.counters.turns;
        if let Some(&(_, round)) = self.0.get(&group).filter(|it| it.0 == turn) {
            return Some(round);
        }
        // A machine that is put back to a snapshot has the same calls, but not the same nanoseconds.
        let counter = lane.turn.counter().as_nanos().to_le_bytes();
        let round = FrontRound::new(xxh3_64_with_seed(&counter, call))?;
        self.0.insert(group, (turn, round));
        let topology = &lane.turn.config.topology;
        for node in topology.placement[group as usize].homes() {
            let follower = topology.endpoint(node, group);
            if follower != leader
                && !lane.peers.is_sick(&lane.turn, follower.node)
                && !lane.peers.is_backed_up(&lane.turn, follower)
            {
                lane.peers.tell(follower, group, LedgerMessage::ConfirmTerm(round));
            }
        }
        Some(round)
    }
}
