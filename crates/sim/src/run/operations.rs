//! The holds, captures, refunds, exchanges, changes of terms and deadlines among a seed's requests.
//!
//! Expiries and deadlines are close enough to fall in the midst of commits, and each original draws
//! several rivals, some before it has an outcome itself.

use meridian_model::{
    Amendment, AskedLeg, Currency, DebitLimit, Expiry, Identity, Kind, Transfer, TransferId,
    WalletId, WalletStatus,
};
use meridian_time::Timestamp;

use crate::dice::{Dice, micros, millis, secs};

pub struct Operations {
    pub dice: Dice,
    amount_max: i64,
    /// Each with the legs that it asked for.
    holds: Vec<(Identity, Vec<AskedLeg>)>,
    refundable: Vec<(Identity, Vec<AskedLeg>)>,
}

fn pay(from: WalletId, to: WalletId, amount: i64, currency: Option<Currency>) -> Vec<AskedLeg> {
    Vec::from([(from, -amount), (to, amount)].map(|(wallet, change)| AskedLeg {
        wallet,
        change,
        currency,
    }))
}

impl Operations {
    pub fn new(dice: Dice, amount_max: i64) -> Self {
        Self { dice, amount_max, holds: Vec::new(), refundable: Vec::new() }
    }

    /// One with the identity or the legs of a `plain` transfer, or one on an earlier hold or transfer.
    pub fn instead_of(&mut self, plain: &Transfer, now: Timestamp) -> Transfer {
        let legs = plain.legs.iter();
        let legs: Vec<_> = legs
            .map(|it| AskedLeg { wallet: it.wallet, change: it.change, currency: plain.currency })
            .collect();
        let on_earlier = match self.dice.below(10) {
            0..4 => self.settlement(now),
            4 | 5 => self.refund(),
            _ => None,
        };
        let (kind, owner) = match (on_earlier, self.dice.below(10)) {
            (Some(kind), chance) => {
                let held = self.holds.iter().rfind(|it| Some(it.0) == kind.original());
                let legs = held.filter(|_| kind.legs().is_empty()).map_or(kind.legs(), |it| &it.1);
                let takes_rest = matches!(&kind, Kind::Capture { legs, .. } if legs.is_empty());
                let owner = (chance < 4 && !takes_rest && !kind.may_exceed_hold())
                    .then(|| self.dice.pick(legs).wallet);
                (kind, owner)
            }
            (_, 0..3) => {
                (Kind::Amend { wallet: plain.identity.owner, amendment: self.amendment() }, None)
            }
            (_, 3) if self.dice.percent(30) => {
                let zeros = legs.iter().map(|&leg| AskedLeg { change: 0, ..leg }).collect();
                let kind = Kind::Hold { legs: zeros, expiry: self.expiry(now) };
                let hold = self.finish(plain.identity.id, Some(plain.identity.owner), kind, now);
                // Its tips and replacements are drawn from these.
                self.holds.last_mut().expect("it was just sent").1 = legs;
                return hold;
            }
            (_, 3..7) => {
                (Kind::Hold { legs, expiry: self.expiry(now) }, Some(plain.identity.owner))
            }
            (_, chance) => {
                let kind = Kind::Transfer { legs, refunds: None, is_privileged: chance == 7 };
                (kind, Some(plain.identity.owner))
            }
        };
        self.finish(plain.identity.id, owner, kind, now)
    }

    /// Each pair of wallets holds the currency beside it.
    pub fn exchange(
        &mut self,
        id: TransferId,
        pairs: [(Vec<WalletId>, Currency); 2],
        now: Timestamp,
    ) -> Transfer {
        let mut side = |(pair, currency): &(Vec<WalletId>, Currency)| {
            let currency = self.dice.percent(95).then_some(*currency);
            pay(pair[0], pair[1], self.dice.between(1, self.amount_max), currency)
        };
        let legs = [side(&pairs[0]), side(&pairs[1])].concat();
        let kind = match self.dice.percent(40) {
            true => Kind::Hold { legs, expiry: self.expiry(now) },
            false => Kind::Transfer { legs, refunds: None, is_privileged: false },
        };
        self.finish(id, None, kind, now)
    }

    fn finish(
        &mut self,
        id: TransferId,
        owner: Option<WalletId>,
        kind: Kind,
        now: Timestamp,
    ) -> Transfer {
        let deadline = self.dice.percent(25).then(|| now + self.dice.scaled(micros(100), secs(1)));
        let transfer = Transfer::of_kind(id, owner, kind.clone(), deadline, Default::default());
        let transfer = transfer.expect("the legs balance");
        match kind {
            Kind::Hold { legs, .. } | Kind::Replace { legs, .. } => {
                self.holds.push((transfer.identity, legs))
            }
            Kind::Capture { hold, legs, .. } if legs.is_empty() => {
                let (_, legs) = self.holds.iter().rfind(|it| it.0 == hold).expect("it was sent");
                self.refundable.push((transfer.identity, legs.clone()));
            }
            Kind::Transfer { legs, .. }
            | Kind::Capture { legs, .. }
            | Kind::CaptureWithTip { legs, .. } => {
                self.refundable.push((transfer.identity, legs));
            }
            Kind::Void { .. } | Kind::Amend { .. } => {}
        }
        transfer
    }

    fn expiry(&mut self, now: Timestamp) -> Expiry {
        let lasts = self.dice.scaled(millis(1), secs(5));
        if self.dice.percent(50) { Expiry::At(now + lasts) } else { Expiry::After(lasts) }
    }

    fn amendment(&mut self) -> Amendment {
        match self.dice.below(30) {
            20..25 => {
                let cap = self.dice.between(0, self.amount_max) + self.dice.pick(&[2, 10, 100]);
                Amendment::MaxBalance(self.dice.percent(75).then_some(cap))
            }
            25.. => {
                let amount = self.dice.between(0, self.amount_max) * self.dice.pick(&[2, 5, 40]);
                let limit = DebitLimit { amount, window: self.dice.scaled(millis(1), secs(20)) };
                Amendment::DebitLimit(self.dice.percent(80).then_some(limit))
            }
            0 => Amendment::Status(WalletStatus::Closed),
            1..3 => Amendment::Status(WalletStatus::Frozen),
            3..5 => Amendment::Status(WalletStatus::DebitsFrozen),
            5..10 => Amendment::OverdraftLimit(self.dice.between(0, self.amount_max)),
            _ => Amendment::Status(WalletStatus::Open),
        }
    }

    fn settlement(&mut self, now: Timestamp) -> Option<Kind> {
        let (hold, held) = recent(&mut self.dice, &self.holds)?;
        let legs = match self.dice.below(8) {
            5 => return Some(Kind::CaptureWithTip { hold, legs: self.about(&held)? }),
            6 | 7 => {
                return Some(Kind::Replace {
                    hold,
                    legs: self.about(&held)?,
                    expiry: self.expiry(now),
                });
            }
            0 => return Some(Kind::Void { hold }),
            1 | 2 => Vec::new(),
            _ => self.part_of(&held, 1)?,
        };
        Some(Kind::Capture { hold, legs, keeps_rest: self.dice.percent(60) })
    }

    /// The same legs, or up to twice a part of them.
    fn about(&mut self, legs: &[AskedLeg]) -> Option<Vec<AskedLeg>> {
        if self.dice.percent(25) {
            return Some(legs.to_vec());
        }
        let doubled = |leg: AskedLeg| AskedLeg { change: 2 * leg.change, ..leg };
        Some(self.part_of(legs, 1)?.into_iter().map(doubled).collect())
    }

    fn refund(&mut self) -> Option<Kind> {
        let (original, legs) = recent(&mut self.dice, &self.refundable)?;
        let (legs, is_privileged) = (self.part_of(&legs, -1)?, self.dice.percent(15));
        Some(Kind::Transfer { legs, refunds: Some(original), is_privileged })
    }

    /// From one of the payers to one of the payees, or back. Now and then it goes the wrong way.
    fn part_of(&mut self, legs: &[AskedLeg], sign: i64) -> Option<Vec<AskedLeg>> {
        let mut one = |sign: i64| {
            let all: Vec<_> = legs.iter().filter(|leg| leg.change.signum() == sign).collect();
            (!all.is_empty()).then(|| *self.dice.pick(&all))
        };
        let (payer, payee) = (one(-1)?, one(1)?);
        let amount = self.dice.between(1, payee.change.min(self.amount_max));
        let sign = if self.dice.percent(3) { -sign } else { sign };
        Some(pay(payer.wallet, payee.wallet, sign * amount, None))
    }
}

/// One of the last few, or now and then any.
pub fn recent<T: Clone>(dice: &mut Dice, all: &[T]) -> Option<T> {
    let reach = dice.pick(&[1, 4, usize::MAX]).min(all.len());
    (reach > 0).then(|| dice.pick(&all[all.len() - reach..]))
}
