//! After a power cut the cluster carries its load again at once, and so do the groups that have leaders while others wait.

use meridian_bench::{Config, Load, Mix, Workload};
use meridian_model::*;
use meridian_sim::{Call, Costs, Fault, Hardware, LoadRun, Loss, Options, Shape, Violation, World};
use meridian_time::Span;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SECOND: Span = Span::from_secs(1);
const WALLETS: WalletId = 60_000;

struct Stage {
    world: World,
    rng: SmallRng,
}

impl Stage {
    fn new(shape: Shape) -> Result<Self, Violation> {
        let mut world = World::new(Shape { real_store: false, ..shape }, 1, Options::default());
        world.run_for(SECOND * 5)?;
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 999, overdraft_limit: 0 };
        let sharding = world.topology().sharding;
        for group in 0..sharding.groups {
            let all = Vec::from_iter((0..WALLETS).filter(|&it| sharding.group_of(it) == group));
            for wallets in all.chunks(OPEN_WALLETS_MAX).map(Vec::from) {
                world.ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets });
            }
        }
        world.run_for(SECOND * 2)?;
        Ok(Self { world, rng: SmallRng::seed_from_u64(1) })
    }

    /// So many transfers each millisecond, all at one node. Nothing is tried twice.
    fn offer(&mut self, node: NodeId, rate: usize, millis: usize) -> Result<(), Violation> {
        for _ in 0..millis {
            for _ in 0..rate {
                let payer = self.rng.random_range(0..WALLETS);
                let payee = (payer + self.rng.random_range(1..WALLETS)) % WALLETS;
                let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
                let (id, legs) = (self.rng.random(), legs.into_iter().collect());
                let transfer = Transfer::new(id, None, legs, None, "".into()).unwrap();
                self.world.ask(Endpoint { node, lane: 0 }, Request::Transfer(transfer));
            }
            self.world.run_for(Span::from_millis(1))?;
        }
        Ok(())
    }
}

fn is_confirmed_within(call: &Call, limit: Span) -> bool {
    matches!(call.end, Some((end, Reply::Transfer(_))) if end - call.start < limit)
}

/// Half of the groups wait for the late node, and so three transfers of four.
#[test]
fn groups_with_leaders_are_not_refused_for_those_that_wait_for_a_late_node() -> Result<(), Violation>
{
    let mut stage = Stage::new(Shape { regions: 3, nodes: 6, groups: 36, ..Shape::default() })?;
    for node in 0..6 {
        let length = SECOND * if node == 5 { 600 } else { 1 };
        stage.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length });
    }
    stage.world.run_for(SECOND * 10)?;
    let sharding = stage.world.topology().sharding;
    let leaders = Vec::from_iter((0..sharding.groups).map(|it| stage.world.leader_of(it)));
    let front = leaders.iter().find_map(|&it| it).expect("some group has a leader");
    // The front has yet to learn which groups have none.
    stage.offer(front, 40, 2_000)?;
    let (first, resends) = (stage.world.calls().len(), stage.world.coverage()["resends"]);
    stage.offer(front, 40, 5_000)?;
    let resends = stage.world.coverage()["resends"] - resends;
    stage.world.run_for(SECOND)?;

    let calls = &stage.world.calls()[first..];
    let is_led = |leg: &Leg| leaders[sharding.group_of(leg.wallet) as usize].is_some();
    let has_leaders =
        |it: &&Call| matches!(&it.request, Request::Transfer(it) if it.legs.iter().all(is_led));
    let led = Vec::from_iter(calls.iter().filter(has_leaders));
    let late = led.iter().filter(|it| !is_confirmed_within(it, SECOND)).count();
    assert!((calls.len() / 8..calls.len() / 2).contains(&led.len()));
    assert_eq!(late, 0, "of {}", led.len());
    assert!(resends < calls.len() as u64 / 8, "{resends} were sent again");
    Ok(())
}

/// Work is dear, so that this load is about half of what the cluster can do. The last node returns at second 8, and the last groups get
/// their leaders in second 11. Until then a third of them wait for it, and so about two transfers of three.
#[test]
fn the_load_is_carried_as_soon_as_its_groups_have_leaders_after_a_power_cut() {
    const RATE: u64 = 20_000;
    let usual = Costs::default();
    let costs = Costs {
        message: usual.message * 16,
        request: usual.request * 16,
        kib_logged: usual.kib_logged * 16,
        kib_saved: usual.kib_saved * 16,
        ..usual
    };
    let hardware = Some(Hardware { costs, cores: 1, ..Hardware::default() });
    let shape =
        Shape { regions: 3, nodes: 9, groups: 18, hardware, real_store: false, ..Shape::default() };
    let mix = Mix::new(Workload::Peak, 100_000, RATE as f64, 14.0);
    let mut load = LoadRun::new(shape, Config::new(Load::Workload(mix)), 1);
    for node in 0..9 {
        let length = SECOND * if node == 8 { 7 } else { 1 };
        load.faults.push((SECOND, Fault::Crash { node, loss: Loss::Unsynced, length }));
    }
    let report = load.run().unwrap();
    assert_eq!(report.violations, 0, "{report}");
    let percent = Vec::from_iter(report.timeline.iter().map(|it| 100 * it.confirmed / RATE));
    assert!(percent[6..10].iter().all(|&it| it >= 30), "{percent:?}");
    assert!(percent[12..14].iter().all(|&it| it >= 90), "{percent:?}");
}
