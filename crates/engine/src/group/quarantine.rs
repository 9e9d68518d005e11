//! Taking one replica out of service, whatever is wrong with it, and getting it repaired.
//!
//! A damaged replica counts as a lost disk. It stops serving and voting at once and for good, but
//! stays where it is, with its log and its book, until a leader vouches for it. That takes a
//! majority of the others, so a group that has none stops with nothing erased. Then it begins again
//! blank, and the disk keeps the old book beside it until it has caught up. A book that has diverged is
//! kept for good, since it may have been the right one.

use meridian_model::{GroupId, generation_of};
use meridian_protocol::ports::{Book, Damage, Disk, Effect};
use meridian_protocol::timing;
use meridian_protocol::wire::{Members, Poll, ReplicaId, ReplicaMessage};

use super::{Group, Groups};
use crate::lane::{Lane, Quarantined};

impl<B: Book> Group<B> {
    /// It is durable before any peer is told, so a restart does not bring back a replica that was given up.
    #[cold]
    pub fn quarantine(&mut self, lane: &mut Lane, damage: Damage) {
        if self.damage.is_some() {
            return;
        }
        self.damage = Some(damage);
        self.ledger.book.quarantine(damage);
        lane.replication.await_book(&mut lane.turn, self.id());
        self.replica.withdraw(&mut lane.for_replica());
        self.dissolve(lane);
        self.checkpoints = Default::default();
        await_repair(lane, self.id(), damage);
        lane.turn.counters.replicas_damaged += 1;
        lane.turn.effects.push(Effect::Quarantined { group: self.id(), damage });
    }

    /// Acts on what a read, the store's threads or the ledger have found. Returns whether it is sound.
    #[inline]
    pub(super) fn check_for_damage(&mut self, lane: &mut Lane) -> bool {
        let in_log = || self.replica.log().is_damaged.get().then_some(Damage::Log);
        if let Some(damage) = self.ledger.book.damage().or_else(in_log) {
            self.quarantine(lane, damage);
        } else if let Some(flaw) = self.ledger.flaw().filter(|_| self.damage.is_none()) {
            lane.turn.counters.flawed_ledgers += 1;
            lane.turn.note(self.id(), self.replica.term(), flaw);
            self.quarantine(lane, Damage::Diverged);
        }
        self.damage.is_none()
    }
}

impl<D: Disk> Groups<D> {
    /// What an earlier life of the node put in quarantine.
    pub(super) fn recall_quarantined(&self, lane: &mut Lane) {
        let (me, topology) = (lane.turn.config.me, &lane.turn.config.topology);
        let ours = (0..topology.sharding.groups).filter(|&id| topology.endpoint(me.node, id) == me);
        let found: Vec<_> =
            ours.filter_map(|id| Some((id, self.disk().quarantined(id)?))).collect();
        found.into_iter().for_each(|(id, damage)| await_repair(lane, id, damage));
    }

    pub(super) fn follow_repairs(&mut self, lane: &mut Lane) {
        for id in lane.quarantined.keys().copied().collect::<Vec<_>>() {
            match self.get(id) {
                Some(Group { replica, damage: None, .. })
                    if replica.has_rejoined()
                        && replica.members.voters.contains(&replica.id)
                        && is_whole(lane, id, &replica.members) =>
                {
                    let keeps_files = may_hold_what_was_given_up(&replica.members);
                    self.end_quarantine(lane, id, keeps_files)
                }
                // No replica will come here to tell, so the others are asked.
                None if !is_wanted(lane, id) => {
                    let from = ReplicaId::new(0, lane.turn.config.me.node);
                    let generation = lane.turn.config.topology.placement[id as usize].generation;
                    let poll = Poll { from, is_recovering: false, round: 0, generation };
                    for node in lane.turn.config.topology.placement[id as usize].wanted.clone() {
                        lane.replication.send_to_replica(
                            &lane.turn,
                            &mut lane.peers,
                            node,
                            id,
                            ReplicaMessage::Poll(poll),
                            Default::default(),
                        );
                    }
                }
                None | Some(Group { damage: Some(_), .. }) => note_if_overdue(lane, id),
                Some(_) => {}
            }
        }
    }

    /// A peer has told who the members are of a group that has no replica here.
    pub(super) fn hear_of_repair(&mut self, lane: &mut Lane, id: GroupId, members: &Members) {
        if lane.quarantined.contains_key(&id) && !is_wanted(lane, id) && is_whole(lane, id, members)
        {
            self.end_quarantine(lane, id, may_hold_what_was_given_up(members));
        }
    }

    fn end_quarantine(&mut self, lane: &mut Lane, id: GroupId, keeps_files: bool) {
        let has_diverged =
            lane.quarantined.remove(&id).is_some_and(|it| it.damage == Damage::Diverged);
        lane.turn.counters.replicas_repaired += 1;
        if keeps_files || has_diverged {
            let what = match keeps_files {
                true => "the damaged replica is repaired; its files stay, because of a write-off",
                false => "the replica that differed is repaired; its files stay",
            };
            lane.turn.note(id, 0, what);
            return self.disk().preserve_quarantined(id);
        }
        lane.turn.note(id, 0, "the damaged replica is repaired, so its old files go");
        self.disk().discard_quarantined(id);
    }
}

fn await_repair(lane: &mut Lane, id: GroupId, damage: Damage) {
    let overdue_at = Some(lane.turn.now + timing::REPAIR_OVERDUE);
    lane.quarantined.insert(id, Quarantined { damage, overdue_at });
}

fn note_if_overdue(lane: &mut Lane, id: GroupId) {
    let is_due = |it: &mut Quarantined| it.overdue_at.take_if(|at| *at <= lane.turn.now).is_some();
    if lane.quarantined.get_mut(&id).is_some_and(is_due) {
        lane.turn.note(
            id,
            0,
            "no repair has begun: no sound majority of the group is within reach",
        );
    }
}

/// The old files may be its only record. That the survivor has not named them shows nothing, since it may
/// never have heard of their replica.
fn may_hold_what_was_given_up(members: &Members) -> bool {
    generation_of(members.changed_in) > 0 || !members.written_off.is_empty()
}

fn is_wanted(lane: &Lane, id: GroupId) -> bool {
    lane.turn.config.topology.placement[id as usize].wanted.contains(&lane.turn.config.me.node)
}

fn is_whole(lane: &Lane, id: GroupId, members: &Members) -> bool {
    let wanted = &lane.turn.config.topology.placement[id as usize].wanted;
    wanted.iter().all(|&node| members.voters.iter().any(|voter| voter.node() == node))
}
