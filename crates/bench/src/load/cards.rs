//! Turns some of a workload's payments into holds, and plans what becomes of them.

use std::collections::BTreeMap;

use meridian_history::{Deadline, Kind, Operation};
use meridian_model::{Amendment, DebitLimit, Expiry, Few, Leg, TransferId, WalletStatus};
use meridian_time::Span;
use rand::Rng;
use rand::rngs::SmallRng;

const HOLD_SHARE: f64 = 0.15;
const SETTLED_AFTER_US: std::ops::Range<u64> = 1_000_000..30_000_000;
/// Expiries, deadlines and rival settlements fall within a few commits of each other.
const RACE_US: u64 = 30_000;

/// The settlements that are yet to be sent, by when they are due.
#[derive(Default)]
pub(super) struct Cards(BTreeMap<(u64, TransferId), Operation>);

/// Part of a payment, between its first two wallets, times `factor`.
fn part_of(legs: &[Leg], factor: i64, random: &mut SmallRng) -> Few<Leg> {
    let amount = factor * random.random_range(1..=legs[1].change);
    Few::from_iter([Leg { change: -amount, ..legs[0] }, Leg { change: amount, ..legs[1] }])
}

impl Cards {
    pub fn take_due(&mut self, at_us: u64) -> Option<Operation> {
        Some(self.0.first_entry().filter(|first| first.key().0 <= at_us)?.remove())
    }

    pub fn places_hold(random: &mut SmallRng) -> bool {
        random.random_bool(HOLD_SHARE)
    }

    /// A hold that `will_be_declined` is never settled.
    pub fn hold(
        &mut self,
        (at_us, id): (u64, TransferId),
        legs: Few<Leg>,
        will_be_declined: bool,
        random: &mut SmallRng,
    ) -> Operation {
        let (age_us, fate) = (random.random_range(SETTLED_AFTER_US), random.random_range(0..20));
        let lasts = if fate == 0 { Span::from_micros(age_us as i64) } else { Span::from_secs(600) };
        let placed = Operation::new(id, Kind::Hold(Expiry::After(lasts)), legs);
        let capture = Kind::Capture { hold: placed.identity, keeps_rest: false };
        let (kind, legs) = match fate {
            _ if will_be_declined => return placed,
            0 => return placed,
            1 => (Kind::Void { hold: placed.identity }, Few::default()),
            2 | 3 => (capture, part_of(&placed.legs, 1, random)),
            _ => (capture, Few::default()),
        };
        self.0.insert((at_us + age_us, id), Operation::new(!id, kind, legs));
        placed
    }

    /// Any kind of operation on a payment's wallets, with rivals planned to race it and each other.
    pub fn race(
        &mut self,
        (at_us, id): (u64, TransferId),
        legs: Few<Leg>,
        random: &mut SmallRng,
    ) -> Operation {
        let amend = |amendment| {
            Operation::new(id, Kind::Amend { wallet: legs[0].wallet, amendment }, Few::default())
        };
        let lasts = Span::from_micros(random.random_range(1..RACE_US) as i64);
        let mut first = match random.random_range(0..22) {
            20 => {
                amend(Amendment::MaxBalance(random.random_bool(0.5).then(|| 20 * legs[1].change)))
            }
            21 => {
                let limit = DebitLimit { amount: 3 * legs[1].change, window: lasts * 20 };
                amend(Amendment::DebitLimit(random.random_bool(0.5).then_some(limit)))
            }
            0 => amend(Amendment::OverdraftLimit(random.random_range(0..50))),
            1 => amend(Amendment::Status(WalletStatus::ALL[random.random_range(0..3)])),
            2..5 => amend(Amendment::Status(WalletStatus::Open)),
            5 => Operation::new(id, Kind::Transfer { refunds: None, is_privileged: true }, legs),
            6..11 => Operation::new(id, Kind::Hold(Expiry::After(lasts)), legs),
            _ => Operation::new(id, Kind::PLAIN, legs),
        };
        let (original, rivals) = (first.identity, random.random_range(0..4));
        for id in (1..=rivals).map(|rival| id.wrapping_add(rival)) {
            let capture = Kind::Capture { hold: original, keeps_rest: random.random() };
            let (kind, legs) = match (first.kind, random.random_range(0..6)) {
                (Kind::Hold(_), 4) => {
                    (Kind::CaptureWithTip { hold: original }, part_of(&first.legs, 2, random))
                }
                (Kind::Hold(expiry), 5) => {
                    (Kind::Replace { hold: original, expiry }, part_of(&first.legs, 2, random))
                }
                (Kind::Hold(_), 0) => (Kind::Void { hold: original }, Few::default()),
                (Kind::Hold(_), 1) => (capture, Few::default()),
                (Kind::Hold(_), _) => (capture, part_of(&first.legs, 1, random)),
                (Kind::Transfer { .. }, _) if rivals == 3 => {
                    let refund = Kind::Transfer { refunds: Some(original), is_privileged: false };
                    (refund, part_of(&first.legs, -1, random))
                }
                _ => break,
            };
            let due_us = at_us + random.random_range(RACE_US / 3..RACE_US);
            self.0.insert((due_us, id), Operation::new(id, kind, legs));
        }
        if random.random_bool(0.2) {
            first.deadline = Some(Deadline::IntoRun(at_us + random.random_range(0..RACE_US / 3)));
        }
        first
    }
}
