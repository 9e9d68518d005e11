//! A large cluster that is short of CPU must refuse the excess, carry the rest, and recover by itself.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Options, Shape, Violation, World};
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const NODES: NodeId = 66;
const WALLETS: WalletId = 6_000;
const MERCHANT: WalletId = 0;
/// Transfers each millisecond, each with a strong read of its two wallets.
const RATE: usize = 6;
const SECOND: Span = Span::from_secs(1);

struct Stage {
    world: World,
    rng: SmallRng,
    began: Timestamp,
}

fn var(name: &str, default: i64) -> i64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

impl Stage {
    fn new() -> Result<Self, Violation> {
        let shape = Shape { regions: 3, nodes: NODES, groups: NODES.into(), ..Shape::default() };
        let mut world = World::new(shape, 1, Options::default());
        world.run_for(SECOND * 5)?;
        let mut stage = Self { began: world.now(), world, rng: SmallRng::seed_from_u64(1) };
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 999, overdraft_limit: 0 };
        let sharding = stage.world.topology().sharding;
        for group in 0..sharding.groups {
            let wallets = Vec::from_iter((0..WALLETS).filter(|&it| sharding.group_of(it) == group));
            stage.ask(wallets[0], Request::Open { terms, wallets }, |_| true);
        }
        stage.world.run_for(SECOND)?;
        stage.began = stage.world.now();
        Ok(stage)
    }

    /// At the first replica of the wallet that the client can reach.
    fn ask(&mut self, wallet: WalletId, request: Request, reaches: fn(NodeId) -> bool) {
        let topology = self.world.topology();
        let replicas = &topology.placement[topology.sharding.group_of(wallet) as usize].wanted;
        let node = replicas.iter().copied().find(|&node| reaches(node)).unwrap();
        self.world.ask(Endpoint { node, lane: 0 }, request);
    }

    /// A fifth of it pays the merchant. Nothing is tried twice.
    fn offer(&mut self, seconds: i64, reaches: fn(NodeId) -> bool) -> Result<(), Violation> {
        for _ in 0..seconds * 1_000 {
            for _ in 0..RATE {
                let [payer, other] = [(); 2].map(|()| self.rng.random_range(1..WALLETS));
                let payee = if other == payer || other % 5 == 0 { MERCHANT } else { other };
                let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
                let (id, legs) = (self.rng.random(), legs.into_iter().collect());
                let transfer = Transfer::new(id, None, legs, None, "".into()).unwrap();
                self.ask(payer, Request::Transfer(transfer), reaches);
                let wallets = [payer, payee].into_iter().collect();
                self.ask(payer, Request::Balances { wallets, at: ReadAt::Strong }, reaches);
            }
            self.world.run_for(Span::from_millis(1))?;
        }
        Ok(())
    }

    fn starve(&mut self, nodes: fn(NodeId) -> bool, per_byte: Span, length: Span) {
        for node in (0..NODES).filter(|&node| nodes(node)) {
            self.world.inject(Fault::Starve { node, per_byte, length });
        }
    }

    fn show(&self, name: &str) {
        let mut out = format!("== {name}\n");
        let mut rows = [String::new(), String::new(), String::new(), String::new()];
        for s in 0..(self.world.now() - self.began).as_nanos() / 1_000_000_000 {
            let r = self.began + SECOND * s..self.began + SECOND * (s + 1);
            let ok =
                |c: &&meridian_sim::Call| c.reply().is_some_and(|r| !matches!(r, Reply::Failed(_)));
            let done = self
                .world
                .calls()
                .iter()
                .filter(ok)
                .filter(|c| r.contains(&c.end.as_ref().unwrap().0))
                .count();
            let mut w = Vec::from_iter(
                self.world
                    .calls()
                    .iter()
                    .filter(ok)
                    .filter(|c| r.contains(&c.start))
                    .map(|c| (c.end.as_ref().unwrap().0 - c.start).as_micros() / 1000),
            );
            w.sort();
            let late = self
                .world
                .calls()
                .iter()
                .filter(|c| {
                    r.contains(&c.start)
                        && matches!(
                            c.reply(),
                            Some(Reply::Failed(
                                Failure::Unknown | Failure::Refused(Refusal::Unavailable)
                            ))
                        )
                })
                .count();
            rows[0] += &format!("{:5}", done * 100 / (RATE * 2000));
            rows[1] += &format!("{:5}", w.get(w.len() / 2).unwrap_or(&0));
            rows[2] += &format!("{:5}", w.get(w.len() * 99 / 100).unwrap_or(&0));
            rows[3] += &format!("{:5}", late * 100 / (RATE * 2000));
        }
        out += &format!("good%{}\np50  {}\np99  {}\nlost%{}\n", rows[0], rows[1], rows[2], rows[3]);
        let c = self.world.coverage();
        for n in "resends inquiries attempts_timed_out leader_searches bypasses tenures witness_hedges witness_rounds repeated_prepares refused shed_for_delay frames_sent frame_bytes_sent".split(' ') { out += &format!("{n}={} ", c[n]); }
        println!("{out} links={}", self.world.direct_links());
    }
}

#[test]
fn all() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    stage.offer(2, |_| true)?;
    stage.starve(|_| true, Span::from_nanos(var("A", 3500)), SECOND * 14);
    stage.offer(20, |_| true)?;
    stage.show("all");
    Ok(())
}
#[test]
fn region() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    stage.offer(2, |_| true)?;
    stage.starve(|n| n % 3 == 2, Span::from_nanos(var("A", 3500)), SECOND * 14);
    stage.offer(20, |_| true)?;
    stage.show("region");
    Ok(())
}
#[test]
fn cut() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    stage.starve(|n| n % 3 == 2, Span::from_nanos(var("B", 2000)), SECOND * 100);
    stage.offer(2, |_| true)?;
    let (lost, left): (Vec<_>, Vec<_>) = (0..NODES).partition(|node| node % 3 == 0);
    for (from, to) in [(lost.clone(), left.clone()), (left, lost)] {
        stage.world.inject(Fault::Cut { cut: Cut { from, to, holds: false }, length: SECOND * 10 });
    }
    stage.offer(10, |n| n % 3 != 0)?;
    stage.offer(14, |_| true)?;
    stage.show("cut");
    Ok(())
}
