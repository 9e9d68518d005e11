//! The part of the fingerprint that postings do not give: held money and changed terms.
//!
//! With it a reader knows the whole fingerprint of any wallets at any instant, without building books. It
//! shares no code with the books, so it checks them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};

use meridian_model::feed::{Event, Kind};
use meridian_model::{
    Action, Amendment, Fingerprint, Position, Step, Verdict, WalletId, WalletLimits, WalletStatus,
};
use meridian_time::Timestamp;

use crate::{HalfApplied, Record};

#[derive(Default)]
pub struct Unposted {
    /// By expiry. What has been freed or has expired is dropped.
    held: BTreeMap<(Timestamp, WalletId), i64>,
    /// The overdraft limits that wallets were opened with, other than zero.
    first_limits: HashMap<WalletId, i64>,
    amended: BTreeMap<WalletId, (i64, WalletStatus)>,
    limits: BTreeMap<WalletId, WalletLimits>,
    last_half_applied: Option<HalfApplied>,
}

impl Unposted {
    /// Other records may be left out.
    #[inline]
    pub fn depends_on(record: &Record) -> bool {
        match record {
            Record::Event(Event { kind: Kind::Decided { transfer, .. }, .. }) => {
                transfer.operation.is_some()
            }
            _ => true,
        }
    }

    pub fn add(&mut self, record: Record) {
        let position @ Position { timestamp, .. } = record.position();
        while self.held.first_key_value().is_some_and(|(key, _)| key.0 < timestamp) {
            self.held.pop_first();
        }
        match record {
            Record::HalfApplied(half) => {
                half.held.iter().for_each(|(wallet, it)| self.hold(it.expiry, *wallet, it.amount));
                self.last_half_applied = Some(half);
            }
            Record::Event(Event { kind: Kind::Opened { terms, wallets, .. }, .. })
                if terms.overdraft_limit != 0 =>
            {
                self.first_limits.extend(wallets.iter().map(|&it| (it, terms.overdraft_limit)));
            }
            Record::Event(Event { kind: Kind::Decided { transfer, outcome, .. }, .. })
                if outcome.verdict == Verdict::Confirmed =>
            {
                let Some(plan) = transfer.operation.as_ref().map(|it| &it.plan) else { return };
                let half = self.last_half_applied.take().filter(|it| it.position == position);
                let missing = half.map_or(vec![], |it| it.missing);
                for &Step { wallet, action, .. } in &plan.steps {
                    if let Action::Amend(amendment) = action {
                        self.amend(wallet, amendment);
                    } else if let Some((_, expiry)) = plan.hold
                        && missing.iter().all(|leg| leg.wallet != wallet)
                    {
                        let changes = action.hold_changes((position.identity, expiry), position);
                        changes.for_each(|it| self.hold(it.expiry, wallet, it.amount));
                    }
                }
            }
            Record::Event(_) | Record::Lost(_) => {}
        }
    }

    fn hold(&mut self, expiry: Timestamp, wallet: WalletId, change: i64) {
        match self.held.entry((expiry, wallet)) {
            Entry::Occupied(held) if held.get().wrapping_add(change) == 0 => _ = held.remove(),
            Entry::Occupied(mut held) => _ = held.insert(held.get().wrapping_add(change)),
            Entry::Vacant(held) if change != 0 => _ = held.insert(change),
            Entry::Vacant(_) => {}
        }
    }

    fn first_terms(&self, wallet: WalletId) -> (i64, WalletStatus) {
        (self.first_limits.get(&wallet).copied().unwrap_or(0), WalletStatus::Open)
    }

    fn amend(&mut self, wallet: WalletId, amendment: Amendment) {
        let first = self.first_terms(wallet);
        let (terms, limits) = (self.amended.entry(wallet), self.limits.entry(wallet));
        match amendment {
            Amendment::OverdraftLimit(limit) => terms.or_insert(first).0 = limit,
            Amendment::Status(status) | Amendment::Freeze(status) => {
                terms.or_insert(first).1 = status
            }
            Amendment::MaxBalance(cap) => limits.or_default().max_balance = cap,
            Amendment::DebitLimit(limit) => limits.or_default().debit_limit = limit,
        }
    }

    /// What the wallets add to the fingerprint at `at`. All records up to then have been added, and no more.
    pub fn parts(&self, at: Timestamp) -> Vec<(WalletId, Fingerprint)> {
        let mut held = BTreeMap::<WalletId, i64>::new();
        for (&(_, wallet), &amount) in self.held.range((at, 0)..) {
            let sum = held.entry(wallet).or_default();
            *sum = sum.wrapping_add(amount);
        }
        // After a write-off a hold can have been released twice.
        let held = held.into_iter().map(|(it, sum)| (it, Fingerprint::of_held(it, sum.max(0))));
        let amended = self.amended.iter().filter(|&(&it, &terms)| terms != self.first_terms(it));
        let amended = amended
            .map(|(&it, &(limit, status))| (it, Fingerprint::of_amended(it, limit, status as u8)));
        let limits =
            self.limits.iter().map(|(&it, &limits)| (it, Fingerprint::of_limits(it, limits)));
        held.chain(amended).chain(limits).collect()
    }
}
