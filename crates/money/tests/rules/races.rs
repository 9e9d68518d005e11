//! Random operations race through groups whose clocks are wrong, and must come out as if one at a time.

use meridian_model::{Identity, WalletId};
use meridian_money::{Amendment, Decision, Expiry, Freeze, Kind, Operation, Rule, Vote, Wallet};
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashSet;

use crate::groups::{Attempt, Groups};
use crate::serial::{Changes, Serial};
use crate::{WALLETS, capture, chargeback, legs, refund, transfer};

const BALANCE: i64 = 4;

type Legs = Vec<(WalletId, i64)>;

enum Event {
    Outcome(Operation, Changes, Decision),
    Read(WalletId, Wallet),
}

struct Run {
    random: SmallRng,
    now: Timestamp,
    groups: Groups,
    voting: Vec<Attempt>,
    /// Each with the parts that have yet to hear of it.
    decided: Vec<(Attempt, Decision, Vec<usize>)>,
    /// Each with whether it is a hold.
    confirmed: Vec<(Identity, bool, Legs)>,
    events: Vec<(Timestamp, Event)>,
}

impl Run {
    fn span(&mut self, most: i64) -> Span {
        Span::from_nanos(self.random.random_range(1..=most))
    }

    /// Often far ahead or behind.
    fn clock(&mut self) -> Timestamp {
        if self.random.random_ratio(1, 8) {
            self.now + self.span(40) - self.span(40)
        } else {
            self.now
        }
    }

    fn changes(&mut self) -> Legs {
        let amount = self.random.random_range(1..=4);
        let wallets: Vec<_> = [1, 2, 3, 4].choose_multiple(&mut self.random, 3).copied().collect();
        let [a, b, c] = wallets[..] else { unreachable!() };
        match self.random.random_range(0..8) {
            0 => vec![(a, -amount - 1), (b, amount), (c, 1)],
            1 => vec![(a, -amount), (b, -1), (c, amount + 1)],
            2 => vec![(a, -amount), (b, amount), (5, 1), (6, -1)],
            _ => vec![(a, -amount), (b, amount)],
        }
    }

    /// A recent hold or transfer, and part of one of its debits, for one of its payees or for another.
    fn part_of(&mut self, is_hold: bool) -> Option<(Identity, Legs)> {
        let recent = self.confirmed.iter().rev().filter(|it| it.1 == is_hold).take(2);
        let (identity, _, changes) = *recent.collect::<Vec<_>>().choose(&mut self.random)?;
        let &(payer, change) = changes.iter().find(|it| it.1 < 0)?;
        let &(payee, _) = changes.iter().find(|it| it.1 > 0)?;
        let payee = if self.random.random_ratio(1, 5) { payee % 4 + 1 } else { payee };
        let amount = self.random.random_range(1..=-change);
        Some((*identity, vec![(payer, -amount), (payee, amount)]))
    }

    fn kind(&mut self) -> Option<Kind> {
        use Amendment::{Close, OverdraftLimit, Unfreeze};
        let (soon, span) = (self.now + self.span(80), self.span(80));
        Some(match self.random.random_range(0..20) {
            0..4 => transfer(&self.changes()),
            4 => chargeback(&self.changes()),
            5..7 => Kind::Hold { legs: legs(&self.changes()), expiry: Expiry::At(soon) },
            7..9 => Kind::Hold { legs: legs(&self.changes()), expiry: Expiry::After(span) },
            9..13 => self.part_of(true).map(|it| capture(it.0, &it.1, self.random.random()))?,
            13 => capture(self.part_of(true)?.0, &[], false),
            14 => Kind::Void { hold: self.part_of(true)?.0 },
            15..17 => {
                let (original, changes) = self.part_of(false)?;
                refund(original, &changes.iter().map(|it| (it.0, -it.1)).collect::<Vec<_>>())
            }
            _ => {
                let freezes = [Freeze::Debits, Freeze::All].map(Amendment::Freeze);
                let others = [Unfreeze, Unfreeze, OverdraftLimit(0), OverdraftLimit(3), Close];
                let amendment = *[&freezes[..], &others].concat().choose(&mut self.random)?;
                Kind::Amend { wallet: self.random.random_range(1..=4), amendment }
            }
        })
    }

    fn begin(&mut self, id: u128) -> Option<()> {
        let deadline = self.random.random_ratio(1, 6).then(|| self.now + self.span(30));
        let operation = Operation::new(id, None, self.kind()?, deadline, Box::default()).ok()?;
        self.voting.push(self.groups.begin(operation).ok()?);
        Some(())
    }

    fn pick(&mut self, count: usize) -> Option<usize> {
        (count > 0).then(|| self.random.random_range(0..count))
    }

    fn vote(&mut self) -> Option<()> {
        let (index, clock) = (self.pick(self.voting.len())?, self.clock());
        let attempt = &mut self.voting[index];
        let is_open = |part: &usize| matches!(attempt.votes[*part], None | Some((_, Vote::Wait)));
        let open: Vec<_> = (0..attempt.votes.len()).filter(is_open).collect();
        if let Some(&part) = open.choose(&mut self.random) {
            self.groups.vote(attempt, part, clock);
        }
        // One that waits is given up only now and then.
        let decision = attempt
            .decide()
            .filter(|&it| it != Decision::Retry || self.random.random_ratio(1, 4))?;
        let attempt = self.voting.swap_remove(index);
        self.groups.record(&attempt, decision);
        let changes: Vec<_> = attempt.plan.legs.iter().map(|it| (it.wallet, it.change)).collect();
        if let Decision::Confirmed(at) | Decision::Declined(at, _) = decision {
            let event = Event::Outcome(
                attempt.operation.clone(),
                changes.iter().copied().collect(),
                decision,
            );
            self.events.push((at, event));
        }
        if matches!(decision, Decision::Confirmed(_)) && !changes.is_empty() {
            let is_hold = matches!(attempt.operation.kind, Kind::Hold { .. });
            self.confirmed.push((attempt.operation.identity, is_hold, changes));
        }
        let parts = (0..attempt.votes.len()).collect();
        self.decided.push((attempt, decision, parts));
        Some(())
    }

    fn resolve(&mut self) -> Option<()> {
        let index = self.pick(self.decided.len())?;
        let part = self.pick(self.decided[index].2.len())?;
        let (attempt, decision, parts) = &mut self.decided[index];
        self.groups.resolve(attempt, parts.swap_remove(part), *decision);
        self.decided.retain(|it| !it.2.is_empty());
        Some(())
    }

    fn read(&mut self, id: WalletId) -> Option<()> {
        let clock = self.clock();
        let (at, wallet) = self.groups.read(id, clock)?;
        self.events.push((at, Event::Read(id, wallet)));
        Some(())
    }
}

fn race(seed: u64) -> Vec<(Timestamp, Event)> {
    let mut run = Run {
        random: SmallRng::seed_from_u64(seed),
        now: Timestamp::from_nanos(100),
        groups: Groups::open(BALANCE),
        voting: Vec::new(),
        decided: Vec::new(),
        confirmed: Vec::new(),
        events: Vec::new(),
    };
    for id in 0..400 {
        run.now += Span::from_nanos(run.random.random_range(0..=1));
        match run.random.random_range(0..20) {
            0..3 if run.voting.len() < 4 => run.begin(id),
            0..11 => run.vote(),
            11..19 => run.resolve(),
            _ => run.pick(4).and_then(|index| run.read(index as WalletId + 1)),
        };
    }
    while !run.voting.is_empty() || !run.decided.is_empty() {
        run.vote();
        run.resolve();
    }
    WALLETS.for_each(|id| run.read(id).expect("no claim is left"));
    run.events
}

#[test]
fn operations_that_race_end_as_they_would_in_the_order_of_their_timestamps() {
    let (mut kinds, mut rules) = (FxHashSet::default(), FxHashSet::default());
    for seed in 0..20_000 {
        let mut events = race(seed);
        // A decline or a read at t comes after every commit at t.
        let is_commit = |event: &Event| matches!(event, Event::Outcome(.., Decision::Confirmed(_)));
        events.sort_by_key(|(at, event)| (*at, !is_commit(event)));
        let mut serial = Serial::open(BALANCE);
        for (at, event) in events {
            match event {
                Event::Read(id, wallet) => assert_eq!(wallet, serial.wallet(id, at), "seed {seed}"),
                Event::Outcome(operation, changes, Decision::Declined(_, decline)) => {
                    let objections = serial.objections(&operation, &changes, at);
                    assert!(
                        objections.contains(&decline),
                        "seed {seed}: {decline:?} of {operation:?}"
                    );
                    rules.insert(decline.rule as usize);
                }
                Event::Outcome(operation, changes, _) => {
                    assert_eq!(
                        serial.objections(&operation, &changes, at),
                        [],
                        "seed {seed}: {operation:?}"
                    );
                    serial.commit(&operation, &changes, at);
                    kinds.insert(std::mem::discriminant(&operation.kind));
                }
            }
        }
    }
    assert_eq!(kinds.len(), 5, "each kind was confirmed");
    assert_eq!(rules.len(), Rule::Funds as usize + 1, "each rule was met");
}
