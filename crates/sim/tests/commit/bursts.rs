//! Full sections and slices, on wallets that run dry, freeze and fill up, while their leaders fail.

use std::collections::BTreeMap;

use meridian_model::*;
use meridian_sim::{CallId, Fault, Loss, Options, Shape, Weather};
use meridian_time::Span;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::operations::{capture, hold};
use crate::story::{Ending, SECOND, Story};

const WAVES: usize = 14;
const UNKNOWN: WalletId = 1 << 40;

struct Bursts {
    story: Story,
    random: SmallRng,
    wallets: Vec<WalletId>,
    /// The higher it is, the rarer is all but a new, plain transfer.
    oddity: u32,
    sent: Vec<Transfer>,
    tries: Vec<CallId>,
}

impl Bursts {
    fn begin(seed: u64) -> Result<Self, meridian_sim::Violation> {
        let (regions, nodes) = [(1, 3), (1, 9), (3, 6), (1, 4)][seed as usize % 4];
        let real_store = seed.is_multiple_of(5);
        let shape = Shape { regions, nodes, groups: 3, real_store, ..Shape::default() };
        let mut story = Story::begin_in(shape, seed, Options::default())?;
        let balances = match seed % 3 {
            0 => [3_000, 100_000, 0, 40, 500, i64::MAX / 4],
            1 => [9_000, 5_000, 3_000, 2_000, 0, i64::MAX / 4],
            _ => [900_000, 100_000, 100_000, 50_000, 50_000, 200],
        };
        let by_group = [0, 1, 2].map(|group| story.open(group, balances));
        let wallets = (0..balances.len()).flat_map(|at| by_group.map(|it| it[at])).collect();
        let random = SmallRng::seed_from_u64(seed);
        let oddity = [200, 600, 2_000][seed as usize % 3];
        Ok(Self { story, random, wallets, oddity, sent: vec![], tries: vec![] })
    }

    fn wallet(&mut self) -> WalletId {
        match self.random.random_ratio(1, 300) {
            true => UNKNOWN,
            false => {
                let place = self.random.random::<f64>().powi(2) * self.wallets.len() as f64;
                self.wallets[place as usize]
            }
        }
    }

    /// The payer's comes first.
    fn legs(&mut self) -> Vec<(WalletId, i64)> {
        let (count, mut named) = (*[2, 2, 2, 3, 6].choose(&mut self.random).unwrap(), vec![]);
        while named.len() < count {
            let wallet = self.wallet();
            named.extend((!named.contains(&wallet)).then_some(wallet));
        }
        let most = if self.random.random_ratio(1, self.oddity) { i64::MAX / 8 } else { 30 };
        let amount = self.random.random_range(1..most);
        let paid = named[1..].iter().map(|&wallet| (wallet, amount));
        [(named[0], -amount * (count as i64 - 1))].into_iter().chain(paid).collect()
    }

    fn transfer(&mut self) -> Transfer {
        let (legs, mut id) = (self.legs(), self.sent.len() as u128 + 1);
        let (owner, recent) = (legs[0].0, &self.sent[self.sent.len().saturating_sub(40)..]);
        let earlier = recent.choose(&mut self.random).cloned();
        let is_hold = |it: &&Transfer| matches!(it.kind(), Some(Kind::Hold { .. }));
        let of_kind = |owner, kind| Transfer::of_kind(id, Some(owner), kind, None, "".into());
        let amend = |amendment| of_kind(owner, Kind::Amend { wallet: owner, amendment });
        let statuses = [WalletStatus::DebitsFrozen, WalletStatus::CreditsFrozen];
        match (self.random.random_range(0..self.oddity), earlier) {
            (0..12, Some(earlier)) => return earlier,
            // The same identity, if it has the same owner, with other legs.
            (12..24, Some(earlier)) => id = earlier.identity.id,
            (24, _) => {
                return amend(Amendment::Status(*statuses.choose(&mut self.random).unwrap()))
                    .unwrap();
            }
            (25..29, _) => return amend(Amendment::Status(WalletStatus::Open)).unwrap(),
            (29, _) => {
                return amend(Amendment::OverdraftLimit(self.random.random_range(0..200))).unwrap();
            }
            (30..33, _) => return of_kind(owner, hold(&legs, Span::from_millis(300))).unwrap(),
            (33..36, _) if let Some(held) = self.sent.iter().rfind(is_hold) => {
                return of_kind(held.identity.owner, capture(held.identity, &[], false)).unwrap();
            }
            _ => {}
        }
        let legs = legs.iter().map(|&(wallet, change)| Leg { wallet, change }).collect();
        Transfer::new(id, Some(owner), legs, None, "".into()).unwrap()
    }

    fn any_node(&mut self) -> NodeId {
        self.random.random_range(self.story.world.node_ids())
    }

    fn wave(&mut self) {
        let front = self.any_node();
        for _ in 0..*[5, 40, 150, 700].choose(&mut self.random).unwrap() {
            if self.random.random_ratio(1, 4) {
                let wallets = (0..self.random.random_range(1..5)).map(|_| self.wallet()).collect();
                let at = if self.random.random() { ReadAt::Strong } else { ReadAt::Leased };
                let to = Endpoint { node: front, lane: 0 };
                self.story.world.ask(to, Request::Balances { wallets, at });
                continue;
            }
            let transfer = self.transfer();
            let group = self.story.world.topology().sharding.group_of(transfer.identity.owner);
            let leader = self.story.world.leader_of(group).filter(|_| self.random.random());
            let to = Endpoint { node: leader.unwrap_or(front), lane: 0 };
            let left = Span::from_millis(if self.random.random_ratio(1, 200) { 1 } else { 5_000 });
            let request = Request::Transfer(transfer.clone());
            self.tries.extend(self.story.world.ask_within(to, request, left));
            self.sent.push(transfer);
        }
    }

    fn strike(&mut self) {
        let leader = self.story.world.leader_of(self.random.random_range(0..3));
        let node = leader.unwrap_or_else(|| self.any_node());
        let length = Span::from_millis(self.random.random_range(20..900));
        let (delay, echo) = (Span::from_millis(60), Some(Span::from_millis(20)));
        let weather = Weather { lost: 10, repeated: 10, delayed: 10, delay, echo };
        let other = self.any_node();
        match self.random.random_range(0..8) {
            0 => self.story.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length }),
            1 => self.story.world.inject(Fault::Pause { node, length }),
            2 => self.story.world.inject(Fault::SlowDisk { node, length }),
            3 => self.story.world.inject(Fault::Weather { weather, length }),
            4 => self.story.delay(node, other, length),
            _ => {}
        }
    }

    /// Sends again whatever has ended unknown, until nothing has.
    fn settle(&mut self) -> Ending {
        self.story.start_all(&[]);
        for _ in 0..10 {
            self.story.wait(SECOND * 12)?;
            let calls = self.story.world.calls();
            let open = std::mem::take(&mut self.tries).into_iter().filter(|&it| {
                let reply = calls[it].reply().expect("every call ends");
                matches!(reply, Reply::Failed(Failure::Unknown))
            });
            let open = Vec::from_iter(open.map(|it| calls[it].request.clone()));
            if open.is_empty() {
                return Ok(());
            }
            self.tries = open.into_iter().map(|it| self.story.ask(0, it)).collect();
        }
        panic!("{} transfers get no outcome", self.tries.len());
    }
}

fn play(seed: u64, reached: &mut BTreeMap<&str, u64>) -> Ending {
    let mut bursts = Bursts::begin(seed)?;
    for _ in 0..WAVES {
        bursts.wave();
        let pauses = [0.2, 1.0, 3.0, 40.0, 400.0];
        for is_struck in [true, false] {
            let most = pauses.choose(&mut bursts.random).unwrap() * 1_000.0;
            bursts.story.wait(Span::from_micros(bursts.random.random_range(1..most as i64)))?;
            is_struck.then(|| bursts.strike());
        }
    }
    bursts.settle()?;
    reached.iter_mut().for_each(|(what, count)| *count += bursts.story.count(what));
    bursts.story.world.judge()
}

#[test]
fn every_answer_to_a_burst_is_right_whatever_happens_while_its_sections_are_open() {
    let paths = ["section_commits", "credits_unpacked", "attempts_inherited", "rides", "conflicts"];
    let mut reached = BTreeMap::from(paths.map(|it| (it, 0)));
    for seed in 0..6 {
        play(seed, &mut reached).unwrap_or_else(|it| panic!("seed {seed}: {it:?}"));
    }
    assert!(reached.values().all(|&count| count > 0), "{reached:?}");
}
