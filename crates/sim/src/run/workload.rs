//! What a seed's clients ask for: a few wallets near zero, so that nearly everything contends.
//!
//! The euro wallets are opened before the storm, all alike. The dollar wallets are opened during
//! it, and include an issuer and one that is close to overflowing. Now and then one offers another
//! nearly the greatest amount there is, which only that one can pay. In half of the seeds some
//! transfers become [`Operations`], which also exchange dollars for pounds.

use meridian_history::Setup;
use meridian_model::{
    Currency, Few, Identity, Leg, Position, ReadAt, Request, Scan, Sharding, Terms, Transfer,
    WalletId,
};
use meridian_time::Timestamp;

use super::labels;
use super::operations::{Operations, recent};
use crate::dice::{Dice, micros, millis, secs};

pub const EUR: Currency = Currency(*b"EUR");
const USD: Currency = Currency(*b"USD");
const DOLLAR_WALLETS: [WalletId; 5] = [ISSUER, 102, 103, 104, HOARD];
const GBP: Currency = Currency(*b"GBP");
const POUND_WALLETS: [WalletId; 2] = [201, 202];
const ISSUER: WalletId = 101;
const HOARD: WalletId = 105;

pub struct Workload {
    dice: Dice,
    sharding: Sharding,
    pub setup: Setup,
    euro_wallets: Vec<WalletId>,
    amount_max: i64,
    /// In percent of requests.
    transfers: u32,
    dollars: u32,
    sent: Vec<Transfer>,
    operations: Operations,
    /// In percent of transfers.
    operations_share: u32,
    /// For the requests about keys and names, and their share in percent.
    labels: (Dice, u32),
}

/// One request for each group that holds any of `wallets`.
pub fn open(
    sharding: Sharding,
    terms: Terms,
    wallets: impl Iterator<Item = WalletId>,
) -> Vec<Request> {
    let mut by_group = vec![Vec::new(); sharding.groups as usize];
    wallets.for_each(|wallet| by_group[sharding.group_of(wallet) as usize].push(wallet));
    let some = by_group.into_iter().filter(|wallets| !wallets.is_empty());
    some.map(|wallets| Request::Open { terms, wallets }).collect()
}

impl Workload {
    pub fn new(mut dice: Dice, sharding: Sharding) -> Self {
        let setup = Setup::new(dice.pick(&[3, 5, 8, 24]), dice.pick(&[2, 10, 10, 100]));
        let amount_max = dice.pick(&[2, 6, 12]);
        let mut operations = Operations::new(Dice::new(dice.clone().seed()), amount_max);
        let mut labels = Dice::new(!dice.clone().seed());
        let labels_share = labels.pick(&[0, 0, 0, 12]);
        Self {
            labels: (labels, labels_share),
            euro_wallets: (1..=setup.wallets).collect(),
            amount_max,
            operations_share: operations.dice.pick(&[0, 0, 15, 60]),
            operations,
            transfers: dice.pick(&[35, 60, 85]),
            dollars: dice.pick(&[0, 15, 50]),
            sent: Vec::new(),
            setup,
            sharding,
            dice,
        }
    }

    pub fn opening(&self) -> Vec<Request> {
        let terms =
            Terms { currency: EUR, opening_balance: self.setup.balance, overdraft_limit: 0 };
        open(self.sharding, terms, self.euro_wallets.iter().copied())
    }

    /// Reads everything, so that a loss shows in a reply as well as in the books.
    pub fn closing(&self, at: Timestamp) -> Vec<Request> {
        let wallets: Few<_> = self.euro_wallets.iter().copied().collect();
        let after = Position::end_of(Timestamp::ZERO);
        let scans = (0..self.sharding.groups).flat_map(|group| {
            let scans = [Scan::Totals { from: 0 }, Scan::Journal { after }];
            scans.map(|scan| Request::Scan { group, at, scan, limit: 50 })
        });
        let terms =
            (self.operations_share > 0).then(|| Request::Wallets { wallets: wallets.clone(), at });
        scans.chain(terms).chain([Request::Balances { wallets, at: ReadAt::Strong }]).collect()
    }

    pub fn next(&mut self, now: Timestamp) -> Request {
        if self.labels.0.percent(self.labels.1) {
            let at = self.near(now);
            return labels::request(&mut self.labels.0, self.sharding, self.sent.len(), at);
        }
        let (sent, plain) = (self.sent.len(), self.next_plain(now));
        if !self.operations.dice.percent(self.operations_share) {
            return plain;
        }
        match plain {
            Request::Transfer(plain) if self.sent.len() > sent => self.operation(&plain, now),
            Request::Lookup(identity) => self.lookup(identity, now),
            Request::Balances { wallets, .. } if !wallets.is_empty() => {
                Request::Wallets { wallets, at: self.near(now) }
            }
            Request::Scan { group, at, scan: Scan::Statement { wallet, after }, .. } => {
                let limit = self.dice.pick(&[1, 20]);
                Request::Scan { group, at, scan: Scan::Holds { wallet, after }, limit }
            }
            other => other,
        }
    }

    fn lookup(&mut self, identity: Identity, now: Timestamp) -> Request {
        let dice = &mut self.operations.dice;
        match (dice.below(4), recent(dice, &self.sent)) {
            (0, Some(sent)) => {
                let wallets = Vec::from_iter(sent.named_wallets());
                Request::Line(sent.identity, dice.pick(&wallets))
            }
            (1, Some(sent)) => {
                let of = sent.original().unwrap_or(sent.identity);
                let (group, at) =
                    (self.sharding.group_of(of.owner), now - dice.scaled(micros(10), secs(1)));
                Request::Scan { group, at, scan: Scan::Remainder { of }, limit: 1 }
            }
            _ => Request::Find(identity),
        }
    }

    /// It takes the place of `plain`, which has just been drawn.
    fn operation(&mut self, plain: &Transfer, now: Timestamp) -> Request {
        let in_dollars = DOLLAR_WALLETS.contains(&plain.identity.owner);
        let mut operation = if in_dollars && self.dice.percent(10) {
            let terms = Terms { currency: GBP, opening_balance: 8, overdraft_limit: 0 };
            return Request::Open { terms, wallets: vec![self.dice.pick(&POUND_WALLETS)] };
        } else if in_dollars && self.dice.percent(30) {
            let pairs = [(&DOLLAR_WALLETS[..], USD), (&POUND_WALLETS, GBP)];
            let pairs = pairs.map(|(wallets, currency)| (self.dice.some(wallets, 2), currency));
            self.operations.exchange(plain.identity.id, pairs, now)
        } else {
            self.operations.instead_of(plain, now)
        };
        operation.memo = plain.memo.clone();
        *self.sent.last_mut().expect("it was drawn") = operation.clone();
        Request::Transfer(operation)
    }

    fn next_plain(&mut self, now: Timestamp) -> Request {
        let in_dollars = self.dice.percent(self.dollars);
        let wallets = if in_dollars { DOLLAR_WALLETS.to_vec() } else { self.euro_wallets.clone() };
        if in_dollars && self.dice.percent(15) {
            return self.open_dollar_wallet();
        }
        if self.dice.percent(self.transfers) {
            return Request::Transfer(self.transfer(&wallets, in_dollars));
        }
        match self.dice.below(10) {
            0 if self.dice.percent(30) => {
                Request::Balances { wallets: Default::default(), at: ReadAt::Strong }
            }
            0 => Request::Now,
            1 | 2 => Request::Lookup(match self.recent() {
                Some(transfer) => transfer.identity,
                None => Identity { owner: 1, id: 0 },
            }),
            3 | 4 => self.scan(&wallets, now),
            _ => {
                let count = self.dice.pick(&[0, 1, 1, 2, 2, 3, wallets.len()]);
                let wallets = self.dice.some(&wallets, count).into_iter().collect();
                let at = match self.dice.below(10) {
                    0 => ReadAt::Unblocked,
                    1 => ReadAt::Stale(self.dice.scaled(millis(1), secs(4))),
                    2 | 3 => ReadAt::Timestamp(self.near(now)),
                    8 if count <= meridian_model::limits::SMALL_READ_WALLETS => {
                        return Request::Settled { wallets };
                    }
                    9 => ReadAt::Leased,
                    _ => ReadAt::Strong,
                };
                Request::Balances { wallets, at }
            }
        }
    }

    fn recent(&mut self) -> Option<Transfer> {
        recent(&mut self.dice, &self.sent)
    }

    fn near(&mut self, now: Timestamp) -> Timestamp {
        match self.dice.below(20) {
            0 => now + secs(3_600),
            1..4 => now + self.dice.scaled(micros(10), millis(500)),
            _ => now - self.dice.scaled(micros(10), secs(8)),
        }
    }

    fn open_dollar_wallet(&mut self) -> Request {
        let wallet = self.dice.pick(&DOLLAR_WALLETS);
        let (opening_balance, overdraft_limit) = match wallet {
            ISSUER => (0, 25),
            HOARD => (i64::MAX - 10, 0),
            // Now and then two clients want the same wallet on different terms.
            _ => (self.dice.pick(&[3, 3, 3, 4]), 0),
        };
        let terms = Terms { currency: USD, opening_balance, overdraft_limit };
        Request::Open { terms, wallets: vec![wallet] }
    }

    fn transfer(&mut self, wallets: &[WalletId], in_dollars: bool) -> Transfer {
        let earlier = self.recent();
        if let Some(repeat) = earlier.clone().filter(|_| self.dice.percent(10)) {
            return repeat;
        }
        let count = self.dice.pick(&[2, 2, 2, 3, 3, 5]);
        let mut parties = self.dice.some(wallets, count);
        let mut id = self.sent.len() as u128 + 1;
        let mut owner = self.dice.percent(25).then(|| self.dice.pick(&parties));
        let rival = earlier.filter(|it| wallets.contains(&it.identity.owner));
        if let Some(Transfer { identity, .. }) = rival.filter(|_| self.dice.percent(6)) {
            (id, owner) = (identity.id, Some(identity.owner));
            if !parties.contains(&identity.owner) {
                parties[0] = identity.owner;
            }
        } else if in_dollars && self.dice.percent(5) {
            (parties[0], owner) = (self.dice.pick(&self.euro_wallets), None);
        }
        let mut changes = vec![self.dice.between(1, self.amount_max)];
        if in_dollars && parties.len() == 2 && self.dice.percent(20) {
            changes[0] = i64::MAX - self.dice.between(0, 20);
        }
        changes.extend(
            (2..parties.len()).map(|_| self.dice.between(-self.amount_max, self.amount_max)),
        );
        changes.push(-changes.iter().sum::<i64>());
        let legs = parties.into_iter().zip(changes).map(|(wallet, change)| Leg { wallet, change });

        // The history format knows only legs, so nothing else may tell two euro transfers apart.
        let currency = (in_dollars && self.dice.percent(30)).then_some(USD);
        let memo = match (self.labels.1, in_dollars) {
            (0, _) => labels::memo_of(id).reference().into(),
            (_, false) => labels::memo_of(id),
            (_, true) => labels::memo_of(id + self.labels.0.below(2) as u128),
        };
        let transfer = Transfer::new(id, owner, legs.collect(), currency, memo);
        self.sent.push(transfer.expect("the legs balance"));
        self.sent[self.sent.len() - 1].clone()
    }

    fn scan(&mut self, wallets: &[WalletId], now: Timestamp) -> Request {
        let (wallet, at) = (self.dice.pick(wallets), self.near(now));
        let after = Position::end_of(at - self.dice.scaled(millis(10), secs(20)));
        let scan = self.dice.pick(&[
            Scan::Balances { from: 0 },
            Scan::Postings { since: after.timestamp, from: 0, after },
            Scan::Totals { from: 0 },
            Scan::Journal { after },
            match at.as_nanos() % 3 {
                0 => Scan::StatementBetween { wallet, after, before: Position::end_of(at) },
                _ => Scan::Statement { wallet, after },
            },
        ]);
        let limit = self.dice.pick(&[3, 20, 1_000]);
        Request::Scan { group: self.sharding.group_of(wallet), at, scan, limit }
    }
}
