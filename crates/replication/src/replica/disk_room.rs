//! What a leader does about disks that are nearly full. Each frame tells its sender's [`Room`].
//!
//! A group takes transfers while a majority of its voters have room. Otherwise it rejects new ones, and then
//! writes so little that every replica can go on following, and serving reads. A stale or wrong figure
//! costs only a refusal or a lost append, so no promise rests on any of this.

use meridian_model::NodeId;
use meridian_protocol::ports::Room;
use meridian_protocol::timing;
use meridian_protocol::wire::ReplicaId;
use raft::eraftpb::Message;

use super::Replica;
use crate::View;

/// A voter that has missed no more entries than this can soon be part of a majority.
const MISSED_MAX: u64 = 1_024;

impl Replica {
    /// As that node last told it.
    pub(super) fn room_of(&self, lane: View, node: NodeId) -> Room {
        if node == self.id.node() {
            return lane.peers.health.health_report.room;
        }
        let peer = lane.turn.endpoint(node, self.group);
        peer.map_or(Room::Ample, |peer| lane.peers.links.room_of(peer))
    }

    /// Whether the lead had better be with `node` than here, or the other way round.
    pub(super) fn compare_room(&self, lane: View, node: NodeId) -> std::cmp::Ordering {
        let is_ample = |node| self.room_of(lane, node) == Room::Ample;
        is_ample(node).cmp(&is_ample(self.id.node()))
    }

    /// It is lenient, since a hiccup or a change of leader must not be reported as a full disk.
    fn keeps_up(&self, lane: View, voter: ReplicaId) -> bool {
        let raft = &self.raft.raft;
        let matched = raft.prs().get(voter.0).map_or(0, |it| it.matched);
        lane.turn.now - self.led_since < timing::STEADY
            || self.heard_within(lane, voter, timing::STEADY)
                && matched + MISSED_MAX >= raft.raft_log.committed
    }

    /// Whether new transfers would have to be saved on a disk that is short of room.
    pub fn lacks_disk_room(&self, lane: View) -> bool {
        let voters = &self.members.voters;
        let is_ample = |it: &&ReplicaId| self.room_of(lane, it.node()) == Room::Ample;
        let keeps_up = |it: &&ReplicaId| **it == self.id || self.keeps_up(lane, **it);
        let ample = || voters.iter().filter(is_ample);
        lane.peers.health.health_report.room == Room::Full
            || ample().count() < voters.len() && !self.is_quorum(ample().filter(keeps_up).count())
    }

    /// Whether the message has entries that could fill its receiver's disk: new transfers, or the many
    /// that it has missed. To Raft it is then a lost append, which is sent again later.
    #[inline]
    pub(super) fn would_fill_disk(&self, lane: View, message: &Message) -> bool {
        !message.entries.is_empty()
            && self.room_of(lane, ReplicaId(message.to).node()) == Room::Full
            && (message.index + MISSED_MAX < message.commit || !self.lacks_disk_room(lane))
    }
}
