//! How far a group has got with repairing what releases before 0.5.0 left wrong after write-offs.
//!
//! The repairs are records of its log, so every replica makes them at the same entry, whenever it was upgraded.
//! **What is in the log before [`RepairRecord::Begun`] is applied as those releases applied it.** A group that a
//! write-off takes back to before a repair makes it again. [Its leader](crate::leader) does the reading.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{
    Action, Draw, GroupId, Identity, Position, Topology, Transfer, Verdict, WalletId,
};
use meridian_protocol::ports::{Book, Decision, Slot, TallyKey, TallyRange};
use meridian_time::Timestamp;

use super::agreement::Agreement;
use super::{Ledger, PrepareNumber};

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum RepairRecord {
    /// Before the first Prepare that this release or a later one logs, in a new group too.
    Begun,
    /// Each hold before this key, or each of all, that was ever below zero has been logged as overreleased.
    HoldsScanned { next: Option<TallyKey> },
    /// What we have lost of this peer's transfers is recorded up to this time, or else all of it.
    Reviewed { peer: GroupId, until: Option<Timestamp> },
    /// Each late posting of these transfers to this wallet has been logged.
    Searched { wallet: WalletId, transfers: Vec<Position> },
    /// We have lost our legs of the voids or final captures that ended these holds, at these timestamps.
    LostEnds(Vec<(Identity, Timestamp)>),
    /// Each draw on our holds that we have lost, and that this peer's tallies show, is recorded.
    Recounted { peer: GroupId, round: u64 },
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Repairs {
    /// The next Prepare and the highest timestamp at [`RepairRecord::Begun`].
    pub begun: Option<(PrepareNumber, Timestamp)>,
    /// Where the scan of holds goes on, from then until it ends.
    pub unscanned: Option<TallyKey>,
    /// The peers that have yet to list their transfers from around our old losses, each with the time to list from.
    pub unreviewed: BTreeMap<GroupId, Timestamp>,
    /// The same for what a written-off disk of theirs may have brought back. None of them is `awaited` too.
    pub unrelisted: BTreeMap<GroupId, Timestamp>,
    /// The peers that have yet to list what our holds released there around our losses.
    pub unrecounted: BTreeSet<GroupId>,
    /// See [`RepairRecord::LostEnds`].
    pub lost_ends: BTreeMap<Identity, Timestamp>,
    searched: BTreeSet<(WalletId, Position)>,
}

impl Repairs {
    #[inline]
    pub fn is_old(&self, prepare: PrepareNumber) -> bool {
        self.begun.is_none_or(|(first, _)| prepare < first)
    }

    /// Whether a hold of the wallet may have been below zero `at`, and be neither logged nor in the book's memory,
    /// which has the present sums from `horizon` on.
    pub(super) fn is_unknown_at(&self, slot: Slot, at: Timestamp, horizon: Timestamp) -> bool {
        let Some((_, begun)) = self.begun else { return at < horizon };
        let end = TallyRange::holds_reaching(slot, at).keys.end;
        self.unscanned.is_some_and(|next| next < end) && at < horizon.max(begun)
    }

    /// Whether release 0.3.0 may have posted the transfer's leg late, which it did not log.
    pub fn must_search(&self, wallet: WalletId, transfer: Position) -> bool {
        self.begun.is_none_or(|(_, begun)| transfer.timestamp < begun)
            && !self.searched.contains(&(wallet, transfer))
    }
}

impl Agreement {
    /// Where the earliest loss that repairs concern begins. A restore gives its own no term, and audits everything.
    pub fn first_loss(&self) -> Option<Timestamp> {
        self.losses.iter().filter(|it| it.term > 0).map(|it| it.after).min()
    }

    /// Of those that expire from `horizon` on. No later release takes one there.
    pub(super) fn may_have_hold_below_zero(&self, horizon: Timestamp) -> bool {
        self.repairs.begun.is_none()
            || self.repairs.unscanned.is_some()
            || self.overreleased.iter().any(|&(_, expiry)| expiry >= horizon)
    }
}

/// As earlier releases counted them: with no end, and a forgone share as the largest amount.
pub(super) fn old_draws(transfer: &Transfer) -> impl Iterator<Item = Draw> {
    let taken = meridian_money::draws(transfer).map(|it| Draw { amount: it.taken(), ..it });
    let steps = transfer.operation.iter().flat_map(|it| &it.plan.steps);
    let forgone = steps.filter(|it| it.action == Action::FORGO).filter_map(|step| {
        Some(Draw { original: transfer.original()?, wallet: step.wallet, amount: i64::MAX })
    });
    taken.filter(|it| it.amount != 0).chain(forgone)
}

impl<B: Book> Ledger<B> {
    /// False if this group has no transfer that [`Self::may_lack_old_legs`].
    pub fn may_have_unmarked_transfers(&self, topology: &Topology) -> bool {
        self.state.agreement.repairs.is_old(0)
            && topology.placement.iter().any(|it| it.generation > 0)
    }

    /// Whether an earlier release confirmed it with a leg in another group that has had a write-off. It is marked only
    /// when that group's review reaches it, and we cannot know that the review has ended.
    pub fn may_lack_old_legs(&self, decision: &Decision, topology: &Topology) -> bool {
        let (repairs, Decision { transfer, outcome, .. }) =
            (&self.state.agreement.repairs, decision);
        let was_written_off =
            |it: GroupId| it != self.group && topology.placement[it as usize].generation > 0;
        repairs.is_old(0)
            && repairs.begun.is_none_or(|(_, begun)| outcome.timestamp <= begun)
            && outcome.verdict == Verdict::Confirmed
            && transfer.legs.iter().any(|leg| was_written_off(self.sharding.group_of(leg.wallet)))
    }

    pub(super) fn apply_repair(&mut self, record: RepairRecord) {
        let first_loss = self.state.agreement.first_loss();
        let Agreement { repairs, awaited, losses, .. } = &mut self.state.agreement;
        match record {
            RepairRecord::Begun if repairs.begun.is_some() => {}
            RepairRecord::Begun => {
                repairs.begun = Some((self.state.prepared.next_number(), self.state.closed));
                let first = TallyRange::all_holds().keys.start;
                repairs.unscanned = (self.book.wallets() > 0).then_some(first);
                let peers = (0..self.sharding.groups).filter(|&peer| peer != self.group);
                repairs.unrecounted = peers.clone().filter(|_| !losses.is_empty()).collect();
                if let Some(after) = first_loss {
                    repairs.unreviewed = peers.map(|peer| (peer, after)).collect();
                    repairs.unrelisted = repairs.unreviewed.clone();
                    let awaited = awaited.clone();
                    self.state.agreement.await_peers(awaited);
                }
            }
            RepairRecord::LostEnds(ends) => repairs.lost_ends.extend(ends),
            RepairRecord::Recounted { peer, round } => {
                if round == self.state.agreement.round {
                    self.state.agreement.repairs.unrecounted.remove(&peer);
                }
            }
            RepairRecord::HoldsScanned { next } => repairs.unscanned = repairs.unscanned.and(next),
            RepairRecord::Reviewed { peer, until: None } => _ = repairs.unreviewed.remove(&peer),
            RepairRecord::Reviewed { peer, until: Some(until) } => {
                repairs.unreviewed.entry(peer).and_modify(|it| *it = until.max(*it));
            }
            RepairRecord::Searched { wallet, transfers } => {
                repairs.searched.extend(transfers.into_iter().map(|it| (wallet, it)));
            }
        }
        let is_needed = self.state.agreement.may_have_hold_below_zero(self.book.held_horizon());
        self.book.count_holds_apart(is_needed);
    }
}

#[test]
fn an_old_void_draws_what_it_drew_before_ends_were_recorded() {
    use meridian_model::{Currency, Expiry, Kind, Leg, Plan, Step};
    let (hold, currency) = (Identity { owner: 1, id: 1 }, Currency(*b"EUR"));
    let mut void = Transfer::of_kind(2, None, Kind::Void { hold }, None, "".into()).unwrap();
    let actions = [(1, Action::Release(0)), (2, Action::Release(7)), (3, Action::FORGO)];
    let steps = actions.map(|(wallet, action)| Step { wallet, currency, action }).into();
    void.operation.as_mut().unwrap().plan =
        Plan { hold: Some((1, Expiry::At(Timestamp::MAX))), steps };
    void.legs = (1..=3).map(|wallet| Leg { wallet, change: 0 }).collect();
    let row = |it: Draw| (it.wallet, it.amount);
    assert_eq!(Vec::from_iter(old_draws(&void).map(row)), [(2, 7), (3, i64::MAX)]);
    assert_eq!(
        Vec::from_iter(meridian_money::draws(&void).map(row)),
        [(1, Draw::ENDS_HOLD), (2, 7)]
    );
}
