//! The full-size cluster, to count what each node sends when idle and under load.
//!
//! Turns take no time here, so this shows how traffic grows and what the network alone costs. It
//! says nothing of how much a real node can do.

use meridian_model::{Leg, NodeId, ReadAt, Reply, Request, Terms, Transfer};
use meridian_time::Span;
use serde::Serialize;

use super::clients::Clients;
use super::workload::{EUR, open};
use crate::dice::{Dice, millis, secs};
use crate::world::Traffic;
use crate::{Check, Fault, Loss, Options, Shape, Violation, World};

const WALLETS_PER_GROUP: u64 = 50;
const IDLE: Span = secs(5);
const LOADED: Span = secs(1);
/// Each is looked up at every node, which would bury the load if it were done for a share of all transfers.
const LOOKED_UP: usize = 200;

#[derive(Clone, Copy, Debug)]
pub struct LargeRun {
    pub nodes: u16,
    pub groups: u32,
    /// Transfers a second between random wallets, a fifth of them to another region, each with a
    /// strong read of its two wallets.
    pub rate: u32,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    pub mean: u64,
    pub busiest: u64,
}

/// Each second, over the nodes. Requests to time masters are not counted.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PerNode {
    pub frames: Spread,
    pub bytes: Spread,
    pub syncs: Spread,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latency {
    pub p50: f64,
    pub p99: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct LargeReport {
    pub idle: PerNode,
    pub loaded: PerNode,
    /// While the load is offered, with regions 60 ms apart.
    pub same_region_ms: Latency,
    pub cross_region_ms: Latency,
    /// From the crash of a node until the last transfer of the second around it was answered.
    pub longest_wait_after_a_crash_ms: f64,
}

struct Stage {
    world: World,
    clients: Clients,
    dice: Dice,
    transfers: u128,
}

impl LargeRun {
    pub fn run(self) -> Result<LargeReport, Violation> {
        let shape = Shape {
            regions: 3,
            nodes: self.nodes,
            groups: self.groups,
            real_store: false,
            ..Shape::default()
        };
        let mut dice = Dice::new(self.seed);
        let world = World::new(shape, dice.seed(), Options::default());
        let mut clients = Clients::new(Dice::new(dice.seed()));
        clients.lookups_left = 0;
        let mut stage = Stage { world, clients, dice, transfers: 0 };
        let terms = Terms { currency: EUR, opening_balance: 1_000, overdraft_limit: 0 };
        for request in open(stage.world.topology.sharding, terms, 0..stage.wallets()) {
            stage.clients.submit(stage.world.now() + secs(3), request, None, true);
        }
        stage.settle()?;
        stage.measure(IDLE)?;
        let idle = stage.measure(IDLE)?;

        // The first second takes the leases and wakes the groups.
        stage.offer(self.rate, LOADED * 2);
        stage.measure(LOADED)?;
        let warm = stage.world.calls().len();
        let loaded = stage.measure(LOADED)?;
        stage.settle()?;
        let [same_region_ms, cross_region_ms] = [true, false].map(|same| stage.latency(warm, same));

        stage.offer(self.rate, LOADED);
        stage.measure(millis(500))?;
        let crashed = stage.world.now();
        stage.world.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: secs(5) });
        stage.clients.lookups_left = LOOKED_UP;
        stage.settle()?;
        stage.world.judge()?;
        let mut answered = std::collections::BTreeMap::new();
        for call in stage.world.calls() {
            if let (Request::Transfer(it), Some((end, Reply::Transfer(_)))) =
                (&call.request, &call.end)
            {
                answered
                    .entry(it.identity)
                    .and_modify(|first| *first = *end.min(first))
                    .or_insert(*end);
            }
        }
        let longest_wait_after_a_crash_ms =
            in_ms(answered.into_values().max().unwrap_or(crashed) - crashed);
        Ok(LargeReport {
            idle,
            loaded,
            same_region_ms,
            cross_region_ms,
            longest_wait_after_a_crash_ms,
        })
    }
}

fn in_ms(span: Span) -> f64 {
    span.as_micros() as f64 / 1e3
}

impl Stage {
    fn wallets(&self) -> u64 {
        u64::from(self.world.shape.groups) * WALLETS_PER_GROUP
    }

    fn offer(&mut self, rate: u32, length: Span) {
        let per_region = self.wallets() as usize / 3;
        for _ in 0..i64::from(rate) * length.as_micros() / 1_000_000 {
            let region = self.dice.below(3);
            let abroad = if self.dice.percent(20) { self.dice.pick(&[1, 2]) } else { 0 };
            let payer = (self.dice.below(per_region) * 3 + region) as u64;
            let payee = (self.dice.below(per_region) * 3 + (region + abroad) % 3) as u64;
            let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
            self.transfers += 1;
            let transfer =
                Transfer::new(self.transfers, None, legs.into_iter().collect(), None, "".into());
            let Ok(transfer) = transfer else { continue };
            let topology = &self.world.topology;
            let leader: NodeId =
                topology.placement[topology.sharding.group_of(payer) as usize].wanted[0];
            let read = Request::Balances {
                wallets: [payer, payee].into_iter().collect(),
                at: ReadAt::Strong,
            };
            for request in [Request::Transfer(transfer), read] {
                let at = self.world.now() + self.dice.up_to(length);
                self.clients.submit(at, request, Some(leader), true);
            }
        }
    }

    fn settle(&mut self) -> Result<(), Violation> {
        let mut what = String::new();
        for _ in 0..60 {
            self.clients.run_for(&mut self.world, secs(1))?;
            match self.clients.unfinished().or_else(|| self.world.unsettled()) {
                Some(unsettled) => what = unsettled,
                None => return Ok(()),
            }
        }
        Err(Violation { check: Check::Progress, what })
    }

    fn measure(&mut self, length: Span) -> Result<PerNode, Violation> {
        self.world.traffic.fill(Traffic::default());
        self.clients.run_for(&mut self.world, length)?;
        let traffic = &self.world.traffic;
        let each_second = |count: u64| count * 1_000_000 / length.as_micros() as u64;
        let spread = |of: fn(&Traffic) -> u64| Spread {
            mean: each_second(traffic.iter().map(of).sum()) / traffic.len() as u64,
            busiest: each_second(traffic.iter().map(of).max().unwrap_or(0)),
        };
        Ok(PerNode {
            frames: spread(|it| it.frames),
            bytes: spread(|it| it.bytes),
            syncs: spread(|it| it.syncs),
        })
    }

    fn latency(&self, first_call: usize, same_region: bool) -> Latency {
        let calls = self.world.calls()[first_call..].iter();
        let mut waits = Vec::from_iter(calls.filter_map(|call| match (&call.request, &call.end) {
            (Request::Transfer(it), Some((end, _))) => {
                let at_home = it.legs[0].wallet % 3 == it.legs[1].wallet % 3;
                (at_home == same_region).then(|| *end - call.start)
            }
            _ => None,
        }));
        waits.sort_unstable();
        let at =
            |percent: usize| waits.get(waits.len() * percent / 100).map_or(0.0, |it| in_ms(*it));
        Latency { p50: at(50), p99: at(99) }
    }
}
