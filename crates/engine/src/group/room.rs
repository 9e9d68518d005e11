//! Whether this lane takes a stand-in. It fills one at a time, which limits the rate of healing, and
//! lets it count each before it agrees to the next. And whether a leader fills a node that the file has come to want.

use meridian_model::GroupId;
use meridian_protocol::ports::{Book, BookSize, Disk};
use meridian_protocol::timing;
use meridian_protocol::wire::{Fitness, ReplicaId};

use super::{Group, Groups};
use crate::lane::Lane;

impl<B: Book> Group<B> {
    /// A member's node has no replica. A new one is started only if the group is within its share of
    /// that node's memory, as an opening must be, and fits on its disk: a node that runs out of either ends again at every start.
    /// A voter has been there before, and a stand-in's node has agreed.
    pub(super) fn fill_vacancy(&mut self, lane: &mut Lane, member: ReplicaId, disk_room: u64) {
        let (node, wallets) = (member.node(), self.ledger.book.footprint().as_wallets());
        let fits =
            |&room: &u64| lane.turn.config.topology.has_room((node, room), self.id(), wallets);
        // Merges write a copy once more.
        let fits_on_disk = self.ledger.book.saved_bytes() < disk_room / 2;
        let lacks_room = self.replica.members.learners.contains(&member)
            && !self.replica.is_stand_in(lane.view(), member)
            && !(lane.peers.wallets_of.get(&node).is_none_or(fits) && fits_on_disk);
        self.replica.note_room_for(member, lacks_room);
        if lacks_room {
            lane.turn.counters.room_refused += 1;
        } else {
            self.replica.vacant(&mut lane.for_replica(), member);
        }
    }
}

impl<D: Disk> Groups<D> {
    /// The spare disk that is not needed for what this lane may have yet to save.
    pub(super) fn disk_room(&self, lane: &Lane) -> u64 {
        self.disk().spare_bytes().saturating_sub(lane.turn.config.limits.unsaved_bytes)
    }

    /// If so, no other group is given room until this one has had time to come.
    pub(super) fn offer_room(&mut self, lane: &mut Lane, id: GroupId, size: BookSize) -> bool {
        let is_filling =
            |it: &Group<_>| !it.replica.has_rejoined() && !it.replica.is_unled(lane.view());
        let is_free = self.offered.is_none_or(|(to, until)| to == id || lane.turn.now > until)
            && !self.iter().any(is_filling)
            && lane.view().own_fitness() == Fitness::Fit;
        if !is_free {
            return false;
        }
        let (limits, me) = (&lane.turn.config.limits, lane.turn.config.me.node);
        let lanes = u64::from(lane.turn.config.topology.nodes[usize::from(me)].lanes);
        let others = self.iter().filter(|it| it.id() != id);
        let wallets: u64 =
            others.map(|it| u64::from(it.ledger.book.footprint().as_wallets())).sum();
        // Each of the node's lanes may be taking a copy, which merges write once more.
        let bytes = size.bytes.saturating_mul(2).saturating_add(limits.unsaved_bytes);
        let has_room = wallets + u64::from(size.wallets) <= limits.wallets / lanes
            && bytes <= self.disk().spare_bytes() / lanes;
        if has_room {
            self.offered = Some((id, lane.turn.now + timing::LIVENESS_CHECK * 2));
        } else {
            lane.turn.counters.room_refused += 1;
        }
        has_room
    }
}
