//! Holds, captures, refunds, exchanges, chargebacks, deadlines and changes of terms, on six wallets near zero.
//!
//! Expiries and deadlines mostly fall within a round or two of their requests, so that they race.

use std::ops::RangeInclusive;

use meridian_model::{
    Amendment, AskedLeg, Currency, Expiry, Identity, Kind, Position, ReadAt, Request, Scan,
    Sharding, Terms, Transfer, WalletId, WalletStatus,
};
use meridian_time::Timestamp;

use crate::dice::{Dice, micros, millis, secs};

const POUNDS: RangeInclusive<WalletId> = 201..=204;
const FRANCS: RangeInclusive<WalletId> = 205..=206;
const STRANGER: Identity = Identity { owner: 201, id: 0 };

fn currency_of(wallet: WalletId) -> Currency {
    Currency(if POUNDS.contains(&wallet) { *b"GBP" } else { *b"CHF" })
}

pub struct Operations {
    dice: Dice,
    sharding: Sharding,
    sent: Vec<Transfer>,
    /// In percent of operations.
    amendments: u32,
}

impl Operations {
    pub fn new(mut dice: Dice, sharding: Sharding) -> Self {
        Self { amendments: dice.pick(&[0, 4, 15]), sent: vec![], sharding, dice }
    }

    pub fn opening(&self) -> impl Iterator<Item = Request> {
        [POUNDS, FRANCS].into_iter().flat_map(|wallets| {
            let currency = currency_of(*wallets.start());
            let terms = Terms { currency, opening_balance: 10, overdraft_limit: 0 };
            super::workload::open(self.sharding, terms, wallets)
        })
    }

    pub fn next(&mut self, now: Timestamp) -> Request {
        let (at, wallet) = (now - self.dice.scaled(micros(10), secs(20)), self.wallet());
        let (group, limit) = (self.sharding.group_of(wallet), self.dice.pick(&[1, 3, 100]));
        let (after, wallets) = (Position::end_of(Timestamp::ZERO), POUNDS.chain(FRANCS).collect());
        match (self.dice.below(25), self.recent(|_| true)) {
            (0 | 1, _) => Request::Wallets { wallets, at },
            (2, _) => Request::Balances { wallets, at: ReadAt::Strong },
            (3, _) => Request::Scan { group, at, scan: Scan::Holds { wallet, after }, limit },
            (4, _) => Request::Scan { group, at, scan: Scan::Totals { from: 0 }, limit: 100 },
            (5, Some(earlier)) => Request::Find(earlier.identity),
            (6, Some(earlier)) => Request::Transfer(earlier),
            _ => {
                let (id, kind) = (self.sent.len() as u128 + 1, self.kind(now));
                let deadline =
                    self.dice.percent(20).then(|| now + self.dice.scaled(micros(500), millis(300)));
                let has_choice = kind.original().is_none() && !kind.legs().is_empty();
                let owner = (has_choice && self.dice.percent(40))
                    .then(|| self.dice.pick(kind.legs()).wallet);
                let transfer = Transfer::of_kind(id, owner, kind, deadline, "".into());
                Request::Transfer(self.sent.push_mut(transfer.expect("it is well formed")).clone())
            }
        }
    }

    fn wallet(&mut self) -> WalletId {
        self.dice.pick(&Vec::from_iter(POUNDS.chain(FRANCS)))
    }

    fn recent(&mut self, suits: impl Fn(&&Transfer) -> bool) -> Option<Transfer> {
        let reach = self.dice.pick(&[1, 3, 3, 20]);
        let recent = Vec::from_iter(self.sent.iter().rev().filter(suits).take(reach));
        (!recent.is_empty()).then(|| self.dice.pick(&recent).clone())
    }

    fn kind(&mut self, now: Timestamp) -> Kind {
        if self.dice.percent(self.amendments) {
            return Kind::Amend { wallet: self.wallet(), amendment: self.amendment() };
        }
        let is_privileged = self.dice.percent(12);
        match self.dice.below(10) {
            0..3 => Kind::Transfer { legs: self.legs(), refunds: None, is_privileged },
            3..6 => {
                let span = self.dice.scaled(millis(2), secs(60));
                Kind::Hold {
                    legs: self.legs(),
                    expiry: self.dice.pick(&[Expiry::After(span), Expiry::At(now + span)]),
                }
            }
            6..9 => self.settlement(),
            _ => {
                let pays = |it: &&Transfer| it.legs.iter().any(|leg| leg.change != 0);
                let Some(original) = self.recent(pays) else {
                    return Kind::Void { hold: STRANGER };
                };
                let legs = Vec::from_iter(original.legs.iter().map(|it| (it.wallet, -it.change)));
                Kind::Transfer {
                    legs: self.part_of(&legs),
                    refunds: Some(original.identity),
                    is_privileged,
                }
            }
        }
    }

    fn amendment(&mut self) -> Amendment {
        match self.dice.below(12) {
            0..4 => Amendment::OverdraftLimit(self.dice.pick(&[0, 0, 3, 20])),
            4..8 => Amendment::Status(WalletStatus::Open),
            _ => Amendment::Status(self.dice.pick(&WalletStatus::ALL)),
        }
    }

    fn settlement(&mut self) -> Kind {
        let is_hold = |it: &&Transfer| matches!(it.kind(), Some(Kind::Hold { .. }));
        let Some(original) = self.recent(is_hold) else { return Kind::Void { hold: STRANGER } };
        let (hold, held) = (original.identity, original.kind().map_or(&[][..], Kind::legs));
        // Any wallet that is not held may be paid.
        let change = |wallet| {
            held.iter().find(|it| it.wallet == wallet && it.change < 0).map_or(1, |it| it.change)
        };
        let allowed = Vec::from_iter(POUNDS.chain(FRANCS).map(|wallet| (wallet, change(wallet))));
        match self.dice.below(6) {
            0 => Kind::Void { hold },
            1 | 2 => Kind::Capture { hold, legs: vec![], keeps_rest: false },
            _ => Kind::Capture {
                hold,
                legs: self.part_of(&allowed),
                keeps_rest: self.dice.percent(60),
            },
        }
    }

    /// A payment from one of these debits to one of the credits, now and then of too much.
    fn part_of(&mut self, legs: &[(WalletId, i64)]) -> Vec<AskedLeg> {
        let (payer, most) =
            self.dice.pick(&Vec::from_iter(legs.iter().copied().filter(|it| it.1 < 0)));
        let payees = legs.iter().filter(|it| it.1 > 0 && currency_of(it.0) == currency_of(payer));
        let (payee, amount) =
            (self.dice.pick(&Vec::from_iter(payees)).0, self.dice.between(1, 1 - most));
        [(payer, -amount), (payee, amount)]
            .map(|(wallet, change)| AskedLeg { wallet, change, currency: None })
            .into()
    }

    fn legs(&mut self) -> Vec<AskedLeg> {
        let (mut legs, names) = (vec![], self.dice.percent(95));
        for wallets in self.dice.pick::<&[_]>(&[&[POUNDS], &[POUNDS], &[POUNDS], &[POUNDS, FRANCS]])
        {
            let count = self.dice.pick(&[2, 2, 3]);
            let parties = self.dice.some(&Vec::from_iter(wallets.clone()), count);
            let mut changes = vec![self.dice.between(1, 8)];
            changes.extend((2..parties.len()).map(|_| self.dice.between(-4, 4)));
            changes.push(-changes.iter().sum::<i64>());
            let leg = |(wallet, change)| AskedLeg {
                wallet,
                change,
                currency: names.then(|| currency_of(wallet)),
            };
            legs.extend(parties.into_iter().zip(changes).map(leg));
        }
        legs
    }
}
