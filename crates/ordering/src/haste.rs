//! Rule 1 without a trip to a witness, for a transfer that must visit another machine anyway.
//!
//! A *hasty* transfer is stamped by its front's clock alone. One leader, on another machine,
//! prepares it at or above its own `latest`: the owner's, or a participant's if the owner's is on the
//! front's node. The attempt cannot commit without that Prepare, nor below it.
//! A plain lack of funds is declined in the same way, above the reading of the owner's leader or of a participant that
//! checks the wallets. For any other decline, a wait or an error it goes back to its front, to be stamped with a witness after all.
//!
//! Each of the two clocks counts only if it is near another's, so one that is far ahead does not
//! get into a log. The front has only older readings to compare with, but no answer rests on that.

use meridian_links::Peers;
use meridian_model::{GroupId, Leg, NodeId, Transfer, WalletId};
use meridian_protocol::{Turn, timing};
use meridian_time::{Interval, Span, Timestamp};

use super::TimeOrder;

/// How far a reading may be above another machine's, which is a hop old and may be narrower.
const AHEAD_MAX: Span = Span::from_millis(25);
const _: () = assert!(AHEAD_MAX.as_nanos() <= timing::WITNESSED_AHEAD_MAX.as_nanos());
/// A frame that took this long shows that a hasty Prepare might come too late.
const SLOW_HOP: Span = Span::from_millis(15);

impl TimeOrder {
    /// Whether hops have been quick, and another machine has told of a time not far below ours.
    #[inline]
    fn may_hasten(&self, turn: &Turn) -> bool {
        turn.now >= self.haste_after
            && self.is_abreast()
            && !self.needs_third_clock(turn)
            && self.clock.is_ok_and(|own| own.latest <= self.proved_past(turn) + AHEAD_MAX)
    }

    /// As the front. `groups` are that of its owner, and those of all its legs.
    #[inline(always)]
    pub fn may_hasten_plain(
        &self,
        turn: &Turn,
        peers: &Peers,
        (owning_wallet, legs): (WalletId, &[Leg]),
        (owner, groups): (GroupId, impl Iterator<Item = GroupId>),
    ) -> bool {
        let Some(leader) = peers.routes.leader(owner) else { return false };
        self.may_hasten(turn)
            && self.needs_second_clock(turn)
            && debits_only(owning_wallet, legs)
            && match leader.node == turn.config.me.node {
                true => near_participant(turn, peers, owner, groups).is_some(),
                false => self.may_pair(turn, peers, leader.node),
            }
    }

    /// As the front.
    #[inline]
    pub fn first_stamp(&self, turn: &Turn, own: Interval) -> Timestamp {
        if self.keeps_floor(turn) { own.latest.max(self.proved.time()) } else { own.latest }
    }

    pub fn pause_haste(&mut self, turn: &Turn, pause: Span) {
        self.haste_after = self.haste_after.max(turn.now + pause);
    }

    /// `sent` is the `earliest` in a frame. A refusal costs a round, and this warning nothing.
    #[inline]
    pub fn time_hop(
        &mut self,
        turn: &Turn,
        peers: &Peers,
        from: NodeId,
        sent: Timestamp,
        own: Interval,
    ) {
        if own.earliest - sent > SLOW_HOP
            && turn.is_in_our_region(from)
            && !peers.is_sick(turn, from)
        {
            self.pause_haste(turn, timing::HASTE_WARY);
        }
    }

    /// The participant that would give the second reading. A far one would find the first too old.
    #[inline]
    pub fn second_clock_for(
        &self,
        turn: &Turn,
        peers: &Peers,
        transfer: &Transfer,
    ) -> Option<GroupId> {
        let sharding = turn.config.topology.sharding;
        let owner = sharding.group_of(transfer.identity.owner);
        let legs = transfer.legs.iter().filter(|leg| leg.wallet != transfer.identity.owner);
        let groups = legs.map(|leg| sharding.group_of(leg.wallet));
        near_participant(turn, peers, owner, groups).filter(|_| is_simple(transfer))
    }

    /// Whether our clock and that of `node` are the two, if one is the front and the other leads the owner's group.
    /// Each counts the machines for itself, since one may have the newer cluster file.
    #[inline]
    pub fn may_pair_with(
        &self,
        turn: &Turn,
        peers: &Peers,
        node: NodeId,
        transfer: &Transfer,
    ) -> bool {
        self.may_pair(turn, peers, node) && is_simple(transfer)
    }

    /// The same for transfers whose only debit is their owner's.
    #[inline]
    pub fn may_pair(&self, turn: &Turn, peers: &Peers, node: NodeId) -> bool {
        !self.third_clock.has_three_others && is_near(turn, peers, node)
    }

    /// Whether a participant's leader on that node would give the second reading.
    #[inline]
    pub fn is_near(&self, turn: &Turn, peers: &Peers, node: NodeId) -> bool {
        is_near(turn, peers, node)
    }

    /// As that leader: the stamp that both clocks vouch for.
    #[inline]
    pub fn second_stamp(&self, turn: &Turn, first: Timestamp) -> Option<Timestamp> {
        let latest = self.second_reading(turn).filter(|_| self.is_abreast())?.latest;
        // A Prepare that has waited for a new leader is old, and then our proof shows that we are not ahead.
        let other = first.max(self.proved_past(turn));
        let are_near = latest <= other + AHEAD_MAX && first <= latest + timing::STAMP_AHEAD_MAX;
        are_near.then(|| first.max(latest))
    }
}

#[inline(always)]
fn near_participant(
    turn: &Turn,
    peers: &Peers,
    owner: GroupId,
    mut groups: impl Iterator<Item = GroupId>,
) -> Option<GroupId> {
    groups.find(|&it| {
        it != owner && peers.routes.leader(it).is_some_and(|it| is_near(turn, peers, it.node))
    })
}

#[inline]
fn is_near(turn: &Turn, peers: &Peers, node: NodeId) -> bool {
    turn.is_other_machine(node) && turn.is_in_our_region(node) && !peers.is_sick(turn, node)
}

/// Whether an operation is valid or too late depends on its request's stamp. Another wallet's debit
/// could be declined, and a round of replication would be lost.
#[inline]
fn is_simple(transfer: &Transfer) -> bool {
    transfer.plain().is_some_and(|it| debits_only(it.identity.owner, it.legs))
}

#[inline(always)]
fn debits_only(owner: WalletId, legs: &[Leg]) -> bool {
    legs.iter().all(|leg| leg.change >= 0 || leg.wallet == owner)
}
