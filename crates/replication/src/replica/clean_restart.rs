//! How a replica comes back when its node has proved that the disk lost nothing (see the store's `Mark`).
//!
//! It keeps its incarnation, and need not hear every voter. But the proof says nothing of what the group
//! did while the process was gone: an operator may have written it off, and a majority of such replicas
//! would form a second group. So it recovers until enough voters *back* it to make a majority with it.
//!
//! A takeover leaves out half of the voters or more, and none of those has a process. A voter backs another
//! only if it has rejoined. So the first of them to come back has no backers but the survivors, and:
//!
//! - a survivor that has taken over does not answer it until the log has removed it;
//! - one that has answered another's claim backs nobody until it has an entry from a later leader;
//! - and if it was backed before either, that has ended the views on which a write-off could rest.
//!
//! An operator's release takes the place of the proof, and not of the backers.
//! The ordinary ways of `rejoin` stay open too. `models/rejoin.pml` has this under `PROOFS`.

use meridian_model::NodeId;
use meridian_protocol::ports::Safeguard;
use meridian_protocol::wire::{Backing, Report};

use super::Replica;
use super::rejoin::Rejoin;
use crate::{Context, View};

#[derive(Default)]
pub struct CleanRestart {
    /// This incarnation is from before the start, and the disk has all that it promised.
    pub is_held: bool,
    /// Our term when we last answered a peer that may take over.
    pub claimed_in: Option<u64>,
    /// The boot from which each recovering peer last polled us.
    starts: Vec<(NodeId, u64)>,
}

impl Replica {
    pub(super) fn start_proved(&mut self, lane: &mut Context) {
        lane.turn.counters.starts_proved += 1;
        self.clean_restart.is_held = true;
        self.rejoin = Some(Rejoin::default());
    }

    fn backers(&self, lane: View) -> impl Iterator<Item = &Report> {
        let voters = &self.known_members().voters;
        let reports = self.answers.reports(lane.turn.now);
        reports.filter(|it| matches!(it.backing, Backing::Given) && voters.contains(&it.from))
    }

    pub(super) fn is_backed(&self, lane: View) -> bool {
        let voters = &self.known_members().voters;
        let count = self.backers(lane).count() + usize::from(voters.contains(&self.id));
        2 * count > voters.len() || !lane.turn.keeps(Safeguard::Backers)
    }

    pub(super) fn backing(&self) -> Backing {
        if self.clean_restart.claimed_in >= Some(self.log_end().term) {
            Backing::Claimed
        } else if self.has_rejoined() {
            Backing::Given
        } else {
            Backing::Withheld
        }
    }

    /// Our answer may let the poller rejoin, so no write-off that was said before its start may act.
    pub(super) fn hear_of_start(&mut self, lane: &mut Context, node: NodeId) {
        let Some(peer) = lane.turn.endpoint(node, self.group) else { return };
        let start = (node, lane.peers.links.boot_of(peer));
        if !self.clean_restart.starts.contains(&start) {
            self.clean_restart.starts.retain(|earlier| earlier.0 != node);
            self.clean_restart.starts.push(start);
            self.expect_voter(lane.view());
            self.commands.end_view();
            lane.replication.end_life_of(self.group);
        }
    }

    pub(super) fn rejoin_if_backed(&mut self, lane: &mut Context) {
        if self.clean_restart.is_held
            && !self.has_rejoined()
            && self.is_backed(lane.view())
            && !self.known_members().has_removed(self.id)
            && self.knows_its_members()
        {
            // A backer may have the first entries of a takeover, and we must not outvote those.
            let recovery_target =
                self.backers(lane.view()).map(|it| it.log).max().unwrap_or_default();
            self.lower_recovery_target(lane, recovery_target);
        }
    }
}
