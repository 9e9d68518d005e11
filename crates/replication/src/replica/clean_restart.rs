//! How a replica comes back when its node has proved that the disk lost nothing (see the store's `Mark`).
//!
//! It keeps its incarnation, and need not hear every voter. But the proof says nothing of what the group
//! did while the process was gone: an operator may have written it off, and a majority of such replicas
//! would form a second group. So it recovers until enough voters *back* it to make a majority with it,
//! or until every node that may have survived a write-off has answered, with or without a copy.
//!
//! A voter backs another only if it has rejoined, and the nodes that a write-off names have no process. So the
//! first of them to come back has no backers but the survivors. A survivor that is frozen does not answer it, and
//! one that has answered has ended its view, and so refuses the freeze.
//!
//! An operator's release takes the place of the proof, and not of the backers.
//! The ordinary ways of `rejoin` stay open too. `models/generations.pml` has the argument.

use meridian_model::NodeId;
use meridian_protocol::ports::Safeguard;
use meridian_protocol::wire::Report;

use super::{Disk, Replica, State};
use crate::{Context, View};

impl Replica {
    pub(super) fn start_proved(&mut self, lane: &mut Context) {
        lane.turn.counters.starts_proved += 1;
        self.state = State::starting(Disk::Proved);
    }

    fn backers(&self, lane: View) -> impl Iterator<Item = &Report> {
        let voters = &self.known_members().voters;
        let reports = self.answers.reports(lane.turn.now);
        reports.filter(|it| it.has_rejoined && voters.contains(&it.from))
    }

    pub(super) fn is_backed(&self, lane: View) -> bool {
        let voters = &self.known_members().voters;
        let backers = self.backers(lane).count();
        let count = backers + usize::from(voters.contains(&self.id));
        // A sole voter is a majority by itself, and that shows nothing.
        backers > 0 && self.known_quorums().is_quorum(count, voters.len())
            || !lane.turn.keeps(Safeguard::Backers)
    }

    /// Our answer may let the poller rejoin, so no write-off that was planned before its start may act.
    pub(super) fn hear_of_start(&mut self, lane: &mut Context, node: NodeId) {
        let Some(peer) = lane.turn.endpoint(node, self.group) else { return };
        let start = (node, lane.peers.links.boot_of(peer));
        if !self.peer_starts.contains(&start) {
            self.peer_starts.retain(|earlier| earlier.0 != node);
            self.peer_starts.push(start);
            self.expect_voter(lane.view());
            self.view += 1;
            lane.replication.end_life_of(self.group);
        }
    }

    pub(super) fn rejoin_if_backed(&mut self, lane: &mut Context) {
        if self.is_intact()
            && !self.has_rejoined()
            && (self.is_backed(lane.view()) || self.has_ruled_out_a_write_off(lane.view()))
            && !self.known_members().has_removed(self.id)
        {
            // A backer may have the first entries of a new generation, and we must not outvote those.
            let recovery_target =
                self.backers(lane.view()).map(|it| it.log).max().unwrap_or_default();
            self.recover_unaided(lane, recovery_target);
        }
    }
}
