//! The twin: the rules as a user would state them, for one operation at a time.

use std::collections::BTreeMap;

use meridian_model::{Identity, WalletId};
use meridian_money::{Amendment, Decline, Expiry, Freeze, Kind, Operation, Rule, Status, Wallet};
use meridian_time::Timestamp;

use crate::{WALLETS, currency_of};

pub type Changes = BTreeMap<WalletId, i64>;

struct Hold {
    reserved: Changes,
    expiry: Timestamp,
    is_settled: bool,
}

pub struct Serial {
    wallets: BTreeMap<WalletId, (i64, i64, Status)>,
    holds: BTreeMap<Identity, Hold>,
    refundable: BTreeMap<Identity, Changes>,
}

impl Serial {
    pub fn open(balance: i64) -> Self {
        let wallets = WALLETS.map(|id| (id, (balance, 0, Status::Open))).collect();
        Self { wallets, holds: BTreeMap::new(), refundable: BTreeMap::new() }
    }

    pub fn wallet(&self, id: WalletId, at: Timestamp) -> Wallet {
        let (posted, overdraft_limit, status) = self.wallets[&id];
        let live = self.holds.values().filter(|hold| at <= hold.expiry && !hold.is_settled);
        let held = live.filter_map(|hold| hold.reserved.get(&id)).sum();
        Wallet { currency: currency_of(id), posted, held, overdraft_limit, status }
    }

    /// Every rule that forbids it. `changes` are its legs, as a capture without any was given them.
    pub fn objections(&self, it: &Operation, changes: &Changes, at: Timestamp) -> Vec<Decline> {
        let mut found = Vec::new();
        let mut object =
            |is_met: bool, rule, wallet| found.extend(is_met.then_some(Decline { rule, wallet }));
        object(it.deadline.is_some_and(|deadline| at > deadline), Rule::Deadline, None);
        let is_privileged = matches!(it.kind, Kind::Transfer { is_privileged: true, .. });
        let is_capture = matches!(it.kind, Kind::Capture { .. });
        for (&id, &change) in changes {
            let Wallet { posted, held, overdraft_limit, status, .. } = self.wallet(id, at);
            object(status == Status::Closed, Rule::Closed, Some(id));
            let is_frozen = status == Status::Frozen(Freeze::All)
                || status == Status::Frozen(Freeze::Debits) && change < 0;
            object(is_frozen && !is_privileged, Rule::Frozen, Some(id));
            let is_short = change < 0 && posted - held + change < -overdraft_limit;
            object(is_short && !is_privileged && !is_capture, Rule::Funds, Some(id));
        }
        let is_known = |it| self.holds.contains_key(&it) || self.refundable.contains_key(&it);
        match it.kind {
            // A wallet whose clock is behind can decline below the original. `commit` insists on it.
            _ if !it.draws_on().is_none_or(is_known) => {}
            Kind::Transfer { refunds: Some(original), .. } => {
                for (&id, change) in changes {
                    let left = self.refundable[&original][&id].abs();
                    object(change.abs() > left, Rule::Exceeded, Some(id));
                }
            }
            Kind::Hold { expiry: Expiry::At(expiry), .. } => {
                object(at > expiry, Rule::Expired, None)
            }
            Kind::Capture { hold, .. } | Kind::Void { hold } => {
                let hold = &self.holds[&hold];
                object(hold.is_settled, Rule::Settled, None);
                object(at > hold.expiry, Rule::Expired, None);
                let takes_all = matches!(&it.kind, Kind::Capture { legs, .. } if legs.is_empty());
                for (&id, &change) in changes.iter().filter(|it| *it.1 < 0) {
                    object(
                        hold.is_settled || !takes_all && -change > hold.reserved[&id],
                        Rule::Exceeded,
                        Some(id),
                    );
                }
            }
            Kind::Amend { wallet: id, amendment } => {
                let Wallet { posted, held, status, .. } = self.wallet(id, at);
                object(status == Status::Closed, Rule::Closed, Some(id));
                let is_empty = posted == 0 && held == 0;
                object(amendment == Amendment::Close && !is_empty, Rule::NotEmpty, Some(id));
            }
            Kind::Transfer { .. } | Kind::Hold { .. } => {}
        }
        found
    }

    pub fn commit(&mut self, it: &Operation, changes: &Changes, at: Timestamp) {
        for currency in WALLETS.map(currency_of) {
            let legs = changes.iter().filter(|it| currency_of(*it.0) == currency);
            assert_eq!(legs.map(|it| it.1).sum::<i64>(), 0, "{currency} is conserved");
        }
        let debits = changes.iter().filter(|it| *it.1 < 0).map(|(&id, change)| (id, -change));
        match it.kind {
            Kind::Transfer { refunds: None, .. } => {}
            Kind::Transfer { refunds: Some(original), .. } => {
                let left = self.refundable.get_mut(&original).unwrap();
                changes.iter().for_each(|(id, change)| *left.get_mut(id).unwrap() += change);
            }
            Kind::Hold { expiry, .. } => {
                let expiry = match expiry {
                    Expiry::At(expiry) => expiry,
                    Expiry::After(span) => at + span,
                };
                let hold = Hold { reserved: debits.collect(), expiry, is_settled: false };
                self.holds.insert(it.identity, hold);
                return;
            }
            Kind::Capture { hold, ref legs, keeps_rest } => {
                let hold = self.holds.get_mut(&hold).unwrap();
                debits.for_each(|(id, amount)| *hold.reserved.get_mut(&id).unwrap() -= amount);
                let is_spent = hold.reserved.values().all(|&left| left == 0);
                assert!(is_spent || !legs.is_empty(), "without legs it takes all that is left");
                hold.is_settled = is_spent || !keeps_rest;
            }
            Kind::Void { hold } => self.holds.get_mut(&hold).unwrap().is_settled = true,
            Kind::Amend { wallet, amendment } => {
                let (_, limit, status) = self.wallets.get_mut(&wallet).unwrap();
                match amendment {
                    Amendment::OverdraftLimit(new) => *limit = new,
                    Amendment::Freeze(freeze) => *status = Status::Frozen(freeze),
                    Amendment::Unfreeze => *status = Status::Open,
                    Amendment::Close => *status = Status::Closed,
                }
            }
        }
        changes.iter().for_each(|(id, change)| self.wallets.get_mut(id).unwrap().0 += change);
        self.refundable.insert(it.identity, changes.clone());
    }
}
