//! Voids what an earlier start of a replica promised.
//!
//! A vote or an acknowledgement can be counted long after it was given, by a peer that never hears
//! from that replica again. So each start takes a new incarnation, those who let it rejoin save
//! that, and every message tells all that its sender knows. A quorum that counts on the old start
//! needs one of them too, and so either was complete before they answered, or learns of the new one.
//!
//! The same stops a twin: a process that was taken for dead, and wakes beside its replacement.

use meridian_model::NodeId;
use meridian_protocol::ports::{Incarnation, Incarnations, Safeguard};
use meridian_protocol::wire::{LogEnd, ReplicaId, ReplicaMessage};
use raft::eraftpb::Message;
use raft::{INVALID_ID, Progress, StateRole};
use rand::Rng;

use super::{IN_FLIGHT_CATCHING_UP, Replica};
use crate::{Context, View};

#[derive(Default)]
pub struct CrashVector {
    pub incarnations: Incarnations,
    /// The peers that have restarted with no commit since, and where our log ended when we heard of it.
    pub restarts: Vec<(NodeId, LogEnd)>,
    /// Whether they, or our having rejoined, have changed since they were last written, and the batch
    /// that is writing them.
    pub is_changed: bool,
    pub saving: Option<u64>,
}

impl CrashVector {
    pub fn is_saved(&self) -> bool {
        !self.is_changed && self.saving.is_none()
    }
}

fn newest_on(incarnations: &Incarnations, node: NodeId) -> Option<(u64, Incarnation)> {
    incarnations.iter().filter(|it| ReplicaId(it.0).node() == node).last()
}

impl Replica {
    /// Begins an incarnation above `floor`, which must recover like any start.
    pub(super) fn start_new_incarnation(&mut self, lane: &mut Context, floor: Incarnation) {
        // One snapshot that is restored twice draws the same number, but not in the same nanosecond.
        let salt = lane.turn.rng.random::<u32>() ^ lane.turn.counter().as_nanos() as u32;
        let incarnation = Incarnation { count: floor.count + 1, salt };
        let me = self.id;
        self.crash_vector.incarnations.retain(|id| ReplicaId(id).node() != me.node());
        self.crash_vector.incarnations.set(me.0, incarnation);
        self.crash_vector.is_changed = true;
        // What the last one was about to say must not go out in the name of this one.
        self.recall(|_| true);
        self.raft.raft.become_follower(self.term(), INVALID_ID);
        self.freeze = None;
        self.view += 1;
        self.state.begin_incarnation();
        self.answers = Default::default();
        self.round += 1;
        self.early_commit = Default::default();
    }

    /// Takes in the vector of a message from `node`. Returns whether the message may be acted on.
    pub fn accepts(&mut self, lane: &mut Context, node: NodeId, theirs: &Incarnations) -> bool {
        if *theirs == self.crash_vector.incarnations || !lane.turn.keeps(Safeguard::CrashVectors) {
            return true;
        }
        for (id, incarnation) in theirs.iter() {
            let replica = ReplicaId(id);
            if incarnation <= self.crash_vector.incarnations.of(id) {
                continue;
            } else if replica == self.id {
                if !self.is_recovering() {
                    lane.turn.counters.superseded += 1;
                    lane.turn.note(
                        self.group,
                        self.term(),
                        "recovering again: another start has been seen",
                    );
                }
                self.start_new_incarnation(lane, incarnation);
            } else if replica.node() != self.id.node() && !self.members.has_removed(replica) {
                self.crash_vector.incarnations.set(id, incarnation);
                self.crash_vector.is_changed = true;
                self.peer_restarted(replica.node());
                if let Some(rejoin) = self.state.heard_mut() {
                    rejoin.hear_of_later_start(replica.node());
                }
            }
        }
        let sender = newest_on(theirs, node);
        let is_old = sender.is_some_and(|(id, its)| its < self.crash_vector.incarnations.of(id));
        if is_old {
            self.tell(lane, node, ReplicaMessage::Superseded);
        }
        !is_old
    }

    /// Whether the sender of this vector knows that we have started.
    pub(super) fn is_known_to(&self, lane: View, theirs: &Incarnations) -> bool {
        theirs.of(self.id.0) == self.crash_vector.incarnations.of(self.id.0)
            || !lane.turn.keeps(Safeguard::CrashVectors)
    }

    /// Forgets what the node's earlier start gave us, and what we were about to tell it.
    pub fn peer_restarted(&mut self, node: NodeId) {
        self.recall(|message| ReplicaId(message.to).node() == node);
        self.read_index.forget(node);
        let restart = (node, self.log_end());
        self.crash_vector.restarts.retain(|it| it.0 != node);
        self.crash_vector.restarts.push(restart);
        self.recovering_members.forget(node);
        let raft = &mut self.raft.raft;
        let next = raft.raft_log.last_index() + 1;
        for replica in self.members.all().filter(|replica| replica.node() == node) {
            if let Some(progress) = raft.mut_prs().get_mut(replica.0) {
                *progress = Progress::new(next, IN_FLIGHT_CATCHING_UP);
            }
            // Raft cannot take back one vote, so the candidacy ends.
            if raft.state == StateRole::Candidate && raft.prs().votes().contains_key(&replica.0) {
                raft.become_follower(raft.term, INVALID_ID);
            }
        }
    }

    /// True once if most voters have restarted together. If their disks are old, they have forgotten commits that we never had.
    #[inline]
    pub fn take_restart_of_majority(&mut self) -> bool {
        let (restarts, voters) = (&mut self.crash_vector.restarts, &self.members.voters);
        restarts
            .retain(|it| it.1 >= self.applied && voters.iter().any(|voter| voter.node() == it.0));
        let is_majority = 2 * restarts.len() > voters.len();
        if is_majority {
            restarts.clear();
        }
        is_majority
    }

    pub(super) fn recall(&mut self, unwanted: impl Fn(&Message) -> bool) {
        self.raft.raft.msgs.retain(|it| !unwanted(it));
        self.unpersisted.iter_mut().for_each(|ready| ready.messages.retain(|it| !unwanted(it)));
    }

    pub(super) fn tell(&self, lane: &mut Context, node: NodeId, message: ReplicaMessage) {
        let evidence = (self.crash_vector.incarnations.clone(), self.checksum_for(&message));
        lane.replication
            .send_with_checksum(lane.turn, lane.peers, node, self.group, message, evidence);
    }
}
