//! The transfers that are under way at their owner's leader, by identity.
//!
//! Most begin an attempt as they arrive, and commit by it. Those stay in their [sections](super::sections), and have no [`PendingTransfer`].

use std::ops::Index;

use hashbrown::HashTable;
use meridian_model::{
    Currency, Endpoint, Few, GroupId, Identity, Invalid, Reason, Transfer, WalletId, WalletStatus,
};
use meridian_protocol::Caller;
use meridian_protocol::ports::Serial;
use meridian_time::{Span, Timestamp};

use super::packed::PackedTransfers;
use crate::leader::escrow::{Age, ClaimRequest};
use crate::leader::hashing::QuickIdentityHash;
use crate::ledger::{Posting, Record};
use crate::parity;

/// A rider can lose even if it is the oldest, so after this many losses it waits for sure money.
pub const RIDING_LOSSES_MAX: u8 = 2;

/// Whether a transfer's payers in other groups have been seen to hold the money.
#[derive(Clone, Copy, PartialEq)]
pub enum FundsCheck {
    Unknown,
    /// A participant wants to know, so the next attempt is a trial.
    Wanted,
    /// They have, or there are none.
    Shown,
}

impl FundsCheck {
    /// For a transfer that has just come, and has these postings in its owner's group.
    #[inline(always)]
    pub fn of(transfer: &Transfer, postings: &[Posting]) -> Self {
        let pays_here = transfer.payers().count() == postings.iter().filter(|it| it.pays()).count();
        if pays_here { Self::Shown } else { Self::Unknown }
    }
}

/// What it takes to rule on a transfer and to attempt it. The fields are as in [`PendingTransfer`].
#[derive(Clone, Copy)]
pub struct TransferView<'a> {
    pub transfer: &'a Transfer,
    pub postings: &'a [Posting],
    pub stamp: Timestamp,
    pub since: Timestamp,
    pub second_clock: Option<GroupId>,
    pub currency: Option<Currency>,
    pub backing: FundsCheck,
    pub losses: u8,
}

impl<'a> TransferView<'a> {
    #[inline(always)]
    pub fn claim_request(&self) -> ClaimRequest<'a> {
        let age = Age::new(self.since, self.transfer.identity, self.postings);
        let (kind, stamp, may_ride) = (self.transfer.kind(), self.stamp, self.may_ride());
        let (postings, is_backed) = (self.postings, self.backing == FundsCheck::Shown);
        let plan = self.transfer.operation.as_ref().map(|it| &it.plan);
        ClaimRequest { postings, kind, plan, age, stamp, may_ride, is_backed, is_watched: false }
    }

    #[inline]
    pub fn may_ride(&self) -> bool {
        self.losses < RIDING_LOSSES_MAX
    }
}

/// Why an operation that is under way has no plan, and so no postings.
#[derive(Clone, Copy)]
pub enum Unplanned {
    Invalid(Invalid),
    /// It waits for its [turn](crate::leader::turns) on this original, and for at least so long unless its plan comes.
    Waiting(Identity, Span),
}

/// A transfer that is parked or being attempted. There is one at a time for an identity.
pub struct PendingTransfer {
    /// None if an earlier tenure began it.
    pub caller: Option<Caller>,
    pub stamp: Timestamp,
    /// The stamp of the first request for this identity, which gives it its age.
    pub since: Timestamp,
    /// Set if `stamp` is from one clock: the participant that adds the second.
    pub second_clock: Option<GroupId>,
    pub backing: FundsCheck,
    /// Whether all its wallets are known to exist, in one currency. See [`wallet_check`](super::wallet_check).
    pub are_wallets_checked: bool,
    pub losses: u8,
    /// Whether it is yet to be found unaffordable for the first time.
    pub may_defer_decline: bool,
    pub transfer: Transfer,
    /// Of its identity.
    hash: u64,
    /// Set if planning has found that it must be declined.
    pub forbidden: Option<(WalletId, Reason)>,
    pub unplanned: Option<Unplanned>,
    /// For a request that adds a freeze: the wallet's status, on which its plan rests.
    pub planned_status: Option<WalletStatus>,
    pub currency: Option<Currency>,
    pub postings: Few<Posting>,
    /// Other requests with this identity. Their content conflicts only with a final outcome.
    pub joiners: Vec<(Caller, Timestamp, Transfer)>,
    /// How many of those, from the first, were here before it was looked at.
    pub early_joiners: usize,
    /// Of the transfer and its postings, which never change.
    parity: u8,
}

impl PendingTransfer {
    pub fn new(
        key: TransferKey,
        caller: Option<Caller>,
        stamp: Timestamp,
        transfer: Transfer,
        postings: Few<Posting>,
    ) -> Self {
        Self {
            caller,
            stamp,
            since: stamp,
            second_clock: None,
            backing: FundsCheck::of(&transfer, &postings),
            are_wallets_checked: postings.len() == transfer.legs.len(),
            losses: 0,
            may_defer_decline: true,
            parity: parity::of_value(&transfer) ^ parity::of_postings(&postings),
            transfer,
            hash: key.hash,
            forbidden: None,
            unplanned: None,
            planned_status: None,
            currency: None,
            postings,
            joiners: vec![],
            early_joiners: 0,
        }
    }

    pub fn is_intact(&self) -> bool {
        self.parity == parity::of_value(&self.transfer) ^ parity::of_postings(&self.postings)
    }

    #[inline]
    pub fn view(&self) -> TransferView<'_> {
        let Self { stamp, since, second_clock, currency, backing, losses, .. } = *self;
        let Self { transfer, postings, .. } = self;
        TransferView { transfer, postings, stamp, since, second_clock, currency, backing, losses }
    }

    #[inline]
    pub fn claim_request(&self) -> ClaimRequest<'_> {
        self.view().claim_request()
    }

    pub fn is_inherited(&self) -> bool {
        self.caller.is_none()
    }

    /// Whether a rejection holds for the joiner at this place too. One that came later, or has a later
    /// stamp, may have been sent after the missing wallet was opened. But no wallet changes its currency.
    pub fn speaks_for(&self, place: usize, why: Invalid) -> bool {
        let (_, stamp, transfer) = &self.joiners[place];
        let is_early = place < self.early_joiners && *stamp <= self.stamp;
        (is_early || matches!(why, Invalid::WrongCurrency { .. }))
            && transfer.is_same_request(&self.transfer)
    }

    /// One for each request that will be told so, since a late copy of any must not take effect.
    pub fn rejections(&self, serial: Serial, why: Invalid) -> Vec<Record> {
        let caller = self.caller.expect("only the tenure that began a transfer finds it invalid");
        let joiners = self.joiners.iter().enumerate().filter(|it| self.speaks_for(it.0, why));
        let requests = joiners.map(|(_, it)| (it.0, it.1)).chain([(caller, self.stamp)]);
        requests.map(|(it, stamp)| Record::Reject { serial, stamp, call: it.call, why }).collect()
    }

    pub fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        let callers = self.caller.iter().chain(self.joiners.iter().map(|joiner| &joiner.0));
        callers.map(|caller| caller.front)
    }
}

/// An identity with its hash, which is worked out only once.
#[derive(Clone, Copy)]
pub struct TransferKey {
    pub identity: Identity,
    pub hash: u64,
}

/// Its entries are only pointers, so that it stays in the cache.
pub struct Transfers {
    hasher: QuickIdentityHash,
    table: HashTable<Box<PendingTransfer>>,
    pub packed: PackedTransfers,
}

/// What finds a transfer.
pub trait ToKey {
    fn to_key(self, transfers: &Transfers) -> TransferKey;
}

impl ToKey for TransferKey {
    #[inline]
    fn to_key(self, _: &Transfers) -> TransferKey {
        self
    }
}

impl ToKey for &Identity {
    #[inline]
    fn to_key(self, transfers: &Transfers) -> TransferKey {
        TransferKey { identity: *self, hash: transfers.hasher.of(*self) }
    }
}

impl PendingTransfer {
    #[inline]
    pub fn key(&self) -> TransferKey {
        TransferKey { identity: self.transfer.identity, hash: self.hash }
    }
}

impl Transfers {
    pub fn new(seed: u64) -> Self {
        Self {
            hasher: QuickIdentityHash::new(seed),
            table: HashTable::new(),
            packed: PackedTransfers::default(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.table.len() + self.packed.len()
    }

    #[inline]
    pub fn get(&self, key: impl ToKey) -> Option<&PendingTransfer> {
        let TransferKey { identity, hash } = key.to_key(self);
        self.table.find(hash, |it| it.transfer.identity == identity).map(|it| &**it)
    }

    #[inline]
    pub fn get_mut(&mut self, key: impl ToKey) -> Option<&mut PendingTransfer> {
        let TransferKey { identity, hash } = key.to_key(self);
        self.table.find_mut(hash, |it| it.transfer.identity == identity).map(|it| &mut **it)
    }

    /// It errs towards yes, if a transfer in a section has the same hash.
    pub fn contains_key(&self, identity: &Identity) -> bool {
        self.may_have(identity.to_key(self))
    }

    #[inline(always)]
    pub fn may_have(&self, key: TransferKey) -> bool {
        self.get(key).is_some() || self.packed.find(key.hash).is_some()
    }

    /// Its identity must not be here yet.
    #[inline]
    pub fn insert(&mut self, underway: Box<PendingTransfer>) {
        debug_assert!(self.get(underway.key()).is_none(), "an identity is under way once");
        self.table.insert_unique(underway.hash, underway, |it| it.hash);
    }

    #[inline]
    pub fn remove(&mut self, key: impl ToKey) -> Option<Box<PendingTransfer>> {
        let TransferKey { identity, hash } = key.to_key(self);
        Some(self.table.find_entry(hash, |it| it.transfer.identity == identity).ok()?.remove().0)
    }

    pub fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        self.table.iter().flat_map(|it| it.fronts())
    }

    /// See [`shrink_after_burst`](crate::leader::tables::shrink_after_burst).
    pub fn shrink(&mut self, needed: usize) {
        self.table.shrink_to(4 * self.len().max(needed).max(16), |it| it.hash);
        self.packed.shrink(needed);
    }
}

impl<K: ToKey> Index<K> for Transfers {
    type Output = PendingTransfer;

    #[inline]
    fn index(&self, key: K) -> &PendingTransfer {
        self.get(key).expect("the transfer is under way")
    }
}
