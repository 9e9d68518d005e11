//! The generated workloads. The seed fixes wallets, amounts and times. Ids are drawn afresh on every
//! run, or a second run would only be told the first one's outcomes.
//!
//! A workload must be the same in its last minute as in its first. So wallets open with far more
//! than the busiest payer spends, and `peak` gets its declines by asking for more than anyone has.
//! Only the two contended ones live near zero.

use std::collections::BTreeMap;
use std::str::FromStr;

use meridian_history::Op;
use meridian_model::{Few, Identity, LEGS_MAX, Leg, WalletId, scatter};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::cards::Cards;
use super::population::{Customers, fee_wallet, merchant};
use super::{Class, Request, Share, region_of};

const AMPLE_BALANCE: i64 = 10_000_000_000;
const UNAFFORDABLE: i64 = 1_000 * AMPLE_BALANCE;
const AMOUNT_MAX: i64 = 1_000;
/// Lets one wallet pay a million transfers a second for half an hour.
const HOT_DEBIT_AMOUNT_MAX: i64 = 10;
const SCARCE_BALANCE: i64 = 100;
/// About one commit's length, so that some copies overtake or join the first and others follow it.
const REPEAT_DELAY_US_MAX: u64 = 20_000;
/// Some lookups race their transfer, and most follow its answer closely.
const LOOKUP_DELAY_US_MAX: u64 = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    Peak,
    HotCredit,
    HotDebit,
    Uniform,
    /// `uniform`, except that a fifth of the transfers pay one wallet.
    Merchant,
    /// For checking rather than timing: payers that really run out, repeats, conflicts, strong and
    /// past reads, lookups and audits. Give it few wallets.
    Contended,
    /// `peak` with two reads for each operation. 15% place a hold, and as many settle one 1 to 30 s later.
    Cards,
    /// `contended`, with every kind of operation, and races at expiries, deadlines and freezes.
    /// It changes wallets' terms, so give it a new cluster.
    ContendedCards,
}

impl FromStr for Workload {
    type Err = serde::de::value::Error;
    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

impl Workload {
    pub(super) fn opening_balance(self) -> i64 {
        if self.is_contended() { SCARCE_BALANCE } else { AMPLE_BALANCE }
    }

    /// Whether it has only plain transfers, without conflicts, and reads of the present.
    pub fn is_plain(self) -> bool {
        !self.is_contended() && self != Self::Cards
    }

    fn is_contended(self) -> bool {
        matches!(self, Self::Contended | Self::ContendedCards)
    }

    fn is_like_peak(self) -> bool {
        matches!(self, Self::Peak | Self::Cards)
    }

    fn reads_per_write(self) -> u32 {
        match self {
            Self::Cards => 2,
            Self::Peak | Self::Contended | Self::ContendedCards => 1,
            Self::HotCredit | Self::HotDebit | Self::Uniform | Self::Merchant => 0,
        }
    }
}

/// For `seconds` from `at`, the rate is `factor` times as high.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Surge {
    pub at: f64,
    pub seconds: f64,
    pub factor: f64,
}

impl FromStr for Surge {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Result<Vec<f64>, _> = text.split(',').map(str::parse).collect();
        match numbers.as_deref() {
            Ok(&[at, seconds, factor]) if (0.001..=1_000.0).contains(&factor) => {
                Ok(Self { at, seconds, factor })
            }
            _ => Err("expected AT,SECONDS,FACTOR such as 10,20,3"),
        }
    }
}

/// A workload at some size, with its extras. Times are seconds from the start of the load.
#[derive(Clone, Debug)]
pub struct Mix {
    pub workload: Workload,
    pub wallets: u64,
    /// Distinct transfers a second, over all senders.
    pub rate: f64,
    pub seconds: f64,
    pub seed: u64,
    pub audit_at: Option<f64>,
    /// Adds a transfer of 1,000 legs this often.
    pub wide_every: Option<f64>,
    /// If set, each id begins as a UUIDv7 does: with its time in milliseconds, counted from this.
    pub ids_rise_from_ms: Option<u64>,
    pub surge: Option<Surge>,
}

impl Mix {
    pub fn new(workload: Workload, wallets: u64, rate: f64, seconds: f64) -> Self {
        let (audit_at, wide_every, surge) = (None, None, None);
        Self {
            workload,
            wallets,
            rate,
            seconds,
            seed: 0,
            ids_rise_from_ms: None,
            audit_at,
            wide_every,
            surge,
        }
    }

    pub(super) fn requests_per_s(&self) -> f64 {
        let each = f64::from(1 + self.workload.reads_per_write());
        self.rate * each * self.surge.map_or(1.0, |surge| surge.factor.max(1.0))
    }

    pub(super) fn problem(&self, regions: u32) -> Option<String> {
        let customers = if self.wide_every.is_some() { LEGS_MAX as u64 } else { 0 };
        let least = merchant(regions) + customers.max(2 * u64::from(regions));
        if self.wallets < least {
            return Some(format!("this workload needs at least {least} wallets on this cluster"));
        }
        let sane = |number: f64| (1e-4..1e9).contains(&number);
        let all_sane = [self.rate, self.seconds].into_iter().chain(self.wide_every).all(sane);
        (!all_sane).then(|| "the rate and the lengths of time must be positive".into())
    }
}

pub(super) struct Generator<'a> {
    mix: &'a Mix,
    share: Share,
    end_us: u64,
    payers: Customers,
    payees: Customers,
    random: SmallRng,
    ids: SmallRng,
    next_us: f64,
    /// Before the next write.
    reads_left: u32,
    cards: Cards,
    /// Repeats, lookups, audits and wide transfers, by time and then by order of planning.
    extras: BTreeMap<(u64, u64), Request>,
    extras_planned: u64,
}

impl<'a> Generator<'a> {
    pub fn new(mix: &'a Mix, share: Share, end_us: u64) -> Self {
        // Every sender must agree on which wallets are the busy ones.
        let mut ranking = SmallRng::seed_from_u64(mix.seed);
        let mut customers = |exponent| {
            let exponent = mix.workload.is_like_peak().then_some(exponent);
            Customers::new(mix.wallets, share.regions, exponent, &mut ranking)
        };
        let mut generator = Self {
            mix,
            share,
            end_us,
            payers: customers(0.8),
            payees: customers(1.0),
            random: SmallRng::seed_from_u64(scatter(mix.seed) ^ u64::from(share.index + 1)),
            ids: share.ids.map_or_else(SmallRng::from_os_rng, |seed| {
                SmallRng::seed_from_u64(!scatter(seed) ^ u64::from(share.index))
            }),
            next_us: f64::from(share.index) * 1e6 / mix.rate,
            reads_left: 0,
            cards: Cards::default(),
            extras: BTreeMap::new(),
            extras_planned: 0,
        };
        if share.index == 0 {
            if let Some(at) = mix.audit_at {
                generator.plan((at * 1e6) as u64, Op::Audit, Class::Audit);
            }
            generator.plan_wide_after(0);
        }
        generator
    }

    fn plan(&mut self, at_us: u64, op: Op, class: Class) {
        if at_us < self.end_us {
            self.extras_planned += 1;
            self.extras.insert((at_us, self.extras_planned), Request { at_us, op, class });
        }
    }

    /// A payroll: one customer pays 999 others.
    fn plan_wide_after(&mut self, at_us: u64) {
        let Some(every) = self.mix.wide_every else { return };
        let (payer, first) = (self.payer(), self.random.random_range(0..self.mix.wallets));
        let staff = (first..).map(|rank| self.payees.ranked(rank)).filter(|&payee| payee != payer);
        let credits = staff.take(LEGS_MAX - 1).map(|wallet| Leg { wallet, change: 1 });
        let legs = credits.chain([Leg { wallet: payer, change: 1 - LEGS_MAX as i64 }]).collect();
        let op = Op::Transfer { id: self.id(at_us + (every * 1e6) as u64), owner: None, legs };
        self.plan(at_us + (every * 1e6) as u64, op, Class::Wide);
    }

    fn id(&mut self, at_us: u64) -> u128 {
        let random: u128 = self.ids.random();
        let rising = |from_ms| u128::from(from_ms + at_us / 1_000) << 80 | random >> 48;
        self.mix.ids_rise_from_ms.map_or(random, rising)
    }

    fn payer(&mut self) -> WalletId {
        let Share { regions, region, .. } = self.share;
        if self.mix.workload == Workload::HotDebit {
            return merchant(regions);
        }
        self.payers.draw(&mut self.random, |w| region.is_none_or(|r| region_of(w, regions) == r))
    }

    fn payee(&mut self, payer: WalletId) -> WalletId {
        let (regions, random) = (self.share.regions, &mut self.random);
        match self.mix.workload {
            Workload::HotCredit => merchant(regions),
            Workload::Peak | Workload::Cards | Workload::Merchant if random.random_bool(0.2) => {
                merchant(regions)
            }
            Workload::Peak | Workload::Cards if regions > 1 => {
                let (home, abroad) = (region_of(payer, regions), random.random_bool(0.2));
                self.payees
                    .draw(random, |w| w != payer && (region_of(w, regions) != home) == abroad)
            }
            _ => self.payees.draw(random, |wallet| wallet != payer),
        }
    }

    /// The payer's leg, the payee's, and perhaps a fee.
    fn payment(&mut self) -> Few<Leg> {
        let (workload, payer) = (self.mix.workload, self.payer());
        let payee = self.payee(payer);
        let (peak, random) = (workload.is_like_peak(), &mut self.random);
        let amount = match workload {
            _ if peak && random.random_bool(0.05) => UNAFFORDABLE,
            Workload::HotDebit => random.random_range(1..=HOT_DEBIT_AMOUNT_MAX),
            _ if workload.is_contended() => random.random_range(1..=SCARCE_BALANCE),
            _ => random.random_range(1..=AMOUNT_MAX),
        };
        let mut legs = pay(payer, payee, amount);
        if peak && random.random_bool(0.3) {
            let (regions, fee) = (self.share.regions, random.random_range(1..=10));
            legs[0].change -= fee;
            legs.push(Leg { wallet: fee_wallet(region_of(payer, regions), regions), change: fee });
        }
        legs
    }

    fn write(&mut self, at_us: u64) -> Op {
        let workload = self.mix.workload;
        let places_hold = workload == Workload::Cards && Cards::places_hold(&mut self.random);
        if !places_hold && let Some(settlement) = self.cards.take_due(at_us) {
            return settlement.into();
        }
        let (legs, id, random) = (self.payment(), self.id(at_us), &mut self.random);
        let (payer, Leg { wallet: payee, change: amount }) = (legs[0].wallet, legs[1]);
        let op = match workload {
            _ if places_hold => {
                self.cards.hold((at_us, id), legs, amount == UNAFFORDABLE, random).into()
            }
            Workload::ContendedCards => self.cards.race((at_us, id), legs, random).into(),
            _ => Op::Transfer { id, owner: None, legs },
        };
        let (peak, contended) = (workload.is_like_peak(), workload.is_contended());
        if (peak && random.random_bool(0.01)) || (contended && random.random_bool(0.1)) {
            let repeat = match contended && random.random_bool(0.3) {
                true => Op::Transfer { id, owner: None, legs: pay(payer, payee, amount + 1) },
                false => op.clone(),
            };
            let at_us = at_us + random.random_range(0..REPEAT_DELAY_US_MAX);
            self.plan(at_us, repeat, Class::Uncounted);
        }
        // Drawn with the ids, so that a seed's transfers and reads are the same with or without them.
        if contended && self.ids.random_bool(0.1) {
            let at_us = at_us + self.ids.random_range(0..LOOKUP_DELAY_US_MAX);
            self.plan(at_us, Op::Lookup(Identity { owner: payer, id }), Class::Uncounted);
        }
        op
    }

    /// A fraud check: the two sides of a payment, drawn as a transfer's are.
    fn read(&mut self) -> (Op, Class) {
        let contended = self.mix.workload.is_contended();
        if contended && self.random.random_bool(0.01) {
            return (Op::Audit, Class::Audit);
        }
        let past = contended && self.random.random_bool(0.2);
        let ago_us = past.then(|| self.random.random_range(1..2_000_000));
        let payer = self.payer();
        let wallets = Few::from_iter([payer, self.payee(payer)]);
        // These are calls of their own, so a timed load has just enough to check what is held.
        let shows_holds = match self.mix.workload {
            Workload::Cards => self.random.random_bool(0.001),
            Workload::ContendedCards => self.random.random_bool(0.3),
            _ => false,
        };
        (if shows_holds { Op::Wallets(wallets) } else { Op::Read { wallets, ago_us } }, Class::Read)
    }

    fn gap_us(&self) -> f64 {
        let during =
            |surge: &Surge| (0.0..surge.seconds).contains(&(self.next_us / 1e6 - surge.at));
        let factor = self.mix.surge.filter(during).map_or(1.0, |surge| surge.factor);
        let turns = f64::from(1 + self.mix.workload.reads_per_write());
        f64::from(self.share.count) * 1e6 / (self.mix.rate * factor * turns)
    }
}

fn pay(payer: WalletId, payee: WalletId, amount: i64) -> Few<Leg> {
    Few::from_iter([Leg { wallet: payer, change: -amount }, Leg { wallet: payee, change: amount }])
}

impl Iterator for Generator<'_> {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let at_us = self.next_us.round() as u64;
        if let Some(extra) = self.extras.first_entry().filter(|extra| extra.key().0 <= at_us) {
            let extra = extra.remove();
            if extra.class == Class::Wide {
                self.plan_wide_after(extra.at_us);
            }
            return Some(extra);
        }
        if at_us >= self.end_us {
            return None;
        }
        let (op, class) =
            if self.reads_left > 0 { self.read() } else { (self.write(at_us), Class::Transfer) };
        self.reads_left =
            self.reads_left.checked_sub(1).unwrap_or(self.mix.workload.reads_per_write());
        self.next_us += self.gap_us();
        Some(Request { at_us, op, class })
    }
}

#[cfg(test)]
mod tests {
    use rustc_hash::FxHashMap;

    use super::*;

    fn generate(mix: &Mix, regions: u32, region: Option<u16>) -> Vec<Request> {
        let share = |index| Share { index, count: 2, regions, region, ids: None };
        let of = |index| Generator::new(mix, share(index), (mix.seconds * 1e6) as u64).collect();
        let shares: [Vec<Request>; 2] = [of(0), of(1)];
        assert!(shares.iter().all(|share| share.is_sorted_by_key(|request| request.at_us)));
        shares.concat()
    }

    fn of(requests: &[Request], class: Class) -> Vec<&[Leg]> {
        requests.iter().filter(|r| r.class == class).map(|r| r.op.legs()).collect()
    }

    #[track_caller]
    fn assert_near(share: f64, expected: f64) {
        assert!((share / expected - 1.0).abs() < 0.1, "{share} is not near {expected}");
    }

    #[test]
    fn peak_has_its_documented_shape() {
        let requests = generate(&Mix::new(Workload::Peak, 100_000, 50_000.0, 4.0), 3, None);
        let transfers = of(&requests, Class::Transfer);
        assert_eq!(transfers.len(), 200_000);
        assert!(of(&requests, Class::Read).len().abs_diff(200_000) <= 1);
        let share = |test: &dyn Fn(&[Leg]) -> bool| {
            transfers.iter().filter(|legs| test(legs)).count() as f64 / 200_000.0
        };
        assert_eq!(share(&|legs| legs.iter().map(|leg| leg.change).sum::<i64>() == 0), 1.0);
        assert_near(share(&|legs| legs[1].wallet == merchant(3)), 0.2);
        assert_near(
            share(&|legs| legs.len() == 3 && legs[2].wallet % 3 == legs[0].wallet % 3),
            0.3,
        );
        assert_near(share(&|legs| legs[1].change > AMPLE_BALANCE), 0.05);
        let abroad = |l: &[Leg]| l[1].wallet != merchant(3) && l[1].wallet % 3 != l[0].wallet % 3;
        assert_near(share(&abroad), 0.8 * 0.2);
        assert_near(of(&requests, Class::Uncounted).len() as f64 / 200_000.0, 0.01);

        let mut paid = FxHashMap::<WalletId, u32>::default();
        transfers.iter().for_each(|legs| *paid.entry(legs[0].wallet).or_default() += 1);
        let harmonic: f64 = (1..=100_000).map(|rank| f64::from(rank).powf(-0.8)).sum();
        assert_near(f64::from(*paid.values().max().unwrap()) / 200_000.0, 1.0 / harmonic);
    }

    #[test]
    fn cards_settles_nearly_as_many_holds_as_it_places() {
        use meridian_history::Kind;
        let requests = generate(&Mix::new(Workload::Cards, 100_000, 2_000.0, 70.0), 1, None);
        assert_near(of(&requests, Class::Read).len() as f64, 280_000.0);
        let (mut placed, mut holds, mut settlements) = (FxHashMap::default(), 0.0, 0.0);
        for Request { at_us, op, .. } in requests {
            let Op::Apply(operation) = op else { continue };
            let counts = f64::from(at_us >= 30_000_000);
            if let Kind::Hold(_) = operation.kind {
                placed.insert(operation.identity, at_us);
                holds += counts;
            } else {
                let age = at_us - placed.remove(&operation.kind.original().unwrap()).unwrap();
                assert!((1_000_000..30_100_000).contains(&age));
                settlements += counts;
            }
        }
        assert_near(holds / 80_000.0, 0.15);
        assert_near(settlements / holds, 0.9);
    }

    #[test]
    fn a_seed_fixes_everything_but_the_ids() {
        let mix = Mix::new(Workload::Uniform, 1_000, 100.0, 1.0);
        let (first, second) = (generate(&mix, 1, None), generate(&mix, 1, None));
        assert_eq!(of(&first, Class::Transfer), of(&second, Class::Transfer));
        assert!(first.iter().zip(&second).all(|(a, b)| a.op.identity() != b.op.identity()));
        let other = generate(&Mix { seed: 1, ..mix }, 1, None);
        assert_ne!(of(&first, Class::Transfer), of(&other, Class::Transfer));
    }

    #[test]
    fn the_smallest_population_serves_every_workload_in_every_region() {
        use Workload::*;
        for workload in [Peak, HotCredit, HotDebit, Uniform, Merchant, Contended, Cards] {
            assert!(Mix::new(workload, 9, 500.0, 1.0).problem(3).is_some());
            let requests = generate(&Mix::new(workload, 10, 500.0, 1.0), 3, Some(2));
            for legs in of(&requests, Class::Transfer) {
                assert!(legs[0].wallet != legs[1].wallet && legs[1].wallet <= 10);
                assert!(legs[0].wallet % 3 == 2 || workload == HotDebit);
            }
        }
    }

    #[test]
    fn extras_come_on_time() {
        let surge = Some(Surge { at: 1.0, seconds: 1.0, factor: 3.0 });
        let mix = Mix::new(Workload::Uniform, 1_002, 1_000.0, 3.0);
        let mix = Mix { audit_at: Some(1.5), wide_every: Some(0.5), surge, ..mix };
        let requests = generate(&mix, 1, None);
        assert_near(of(&requests, Class::Transfer).len() as f64, 5_000.0);
        assert_eq!(of(&requests, Class::Audit).len(), 1);
        assert_eq!(of(&requests, Class::Wide).len(), 5);
        for legs in of(&requests, Class::Wide) {
            let legs = legs.iter().copied().collect();
            let transfer = meridian_model::Transfer::new(1, None, legs, None, "".into());
            assert_eq!(transfer.unwrap().legs.len(), LEGS_MAX);
        }
    }
}
