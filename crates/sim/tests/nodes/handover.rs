//! A lead that moves on purpose must cost its group's requests a few round trips and no timeout.
//! Timers run every 10 ms at the soonest, and the network here is so quick that one would show.

use meridian_engine::Limits;
use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

const WALLETS: u64 = 60;
const GAP: Span = Span::from_micros(500);

struct Stage {
    world: World,
    /// The calls before this one are not judged.
    first_call: usize,
}

fn quick() -> Shape {
    let micros = Span::from_micros;
    let (clock_width, lan_delay, sync_delay) = (micros(100), micros(100), micros(200));
    Shape { nodes: 4, groups: 8, lanes: 2, clock_width, lan_delay, sync_delay, ..Shape::default() }
}

impl Stage {
    fn new(shape: Shape, seed: u64) -> Result<Self, Violation> {
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(Span::from_secs(5))?;
        let currency = Currency(*b"EUR");
        let terms = Terms { currency, opening_balance: 1 << 40, overdraft_limit: 0 };
        for wallet in 1..=WALLETS {
            let open = Request::Open { terms, wallets: vec![wallet] };
            world.ask(Endpoint { node: 1, lane: 0 }, open);
        }
        world.run_for(Span::from_secs(1))?;
        Ok(Self { world, first_call: 0 })
    }

    /// Transfers and strong reads, through every lane of every node but the first.
    fn load(&mut self, length: Span) -> Result<(), Violation> {
        let end = self.world.now() + length;
        while self.world.now() < end {
            let id = self.world.calls().len() as u64;
            let pick = |salt: u64, count: u64| scatter(id * 8 + salt) % count;
            let payer = 1 + pick(0, WALLETS);
            let payee = 1 + (payer + pick(1, WALLETS - 1)) % WALLETS;
            let request = if pick(2, 3) == 0 {
                Request::Balances { wallets: [payer].into_iter().collect(), at: ReadAt::Strong }
            } else {
                let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
                let legs = legs.into_iter().collect();
                Request::Transfer(Transfer::new(id.into(), None, legs, None, "".into()).unwrap())
            };
            let node = 1 + pick(3, self.world.node_ids().len() as u64 - 1) as NodeId;
            self.world.ask(Endpoint { node, lane: pick(4, 2) as u16 }, request);
            self.world.run_for(GAP)?;
        }
        Ok(())
    }

    /// The longest wait since this was last called. Every request must have been served.
    fn longest_wait(&mut self) -> Result<Span, Violation> {
        self.world.run_for(Span::from_secs(1))?;
        let calls = &self.world.calls()[self.first_call..];
        self.first_call += calls.len();
        let waits = calls.iter().map(|call| match &call.end {
            None | Some((_, Reply::Failed(_))) => panic!("{call:?} was not served"),
            Some((end, _)) => *end - call.start,
        });
        Ok(waits.max().unwrap_or(Span::ZERO))
    }

    fn led_by_the_first_node(&self) -> usize {
        let groups = 0..self.world.topology().sharding.groups;
        groups.filter(|&group| self.world.leader_of(group) == Some(0)).count()
    }

    fn count(&self, path: &str) -> u64 {
        self.world.coverage()[path]
    }

    fn judge(&mut self) -> Result<(), Violation> {
        self.world.run_for(Span::from_secs(10))?;
        assert_eq!(self.world.unsettled(), None);
        self.world.judge()
    }
}

/// The first node leaves, comes back, and takes back its leads.
fn rolling_restart(shape: Shape, seed: u64) -> Result<(), Violation> {
    let mut stage = Stage::new(shape, seed)?;
    stage.longest_wait()?;
    stage.load(Span::from_millis(500))?;
    let at_rest = stage.longest_wait()?;
    let led = stage.led_by_the_first_node();
    let (elections, searches) = (stage.count("elections"), stage.count("leader_searches"));

    let second = Span::from_secs(1);
    stage.world.inject(Fault::Stop { node: 0, notice: second * 2, length: second });
    stage.load(second)?;
    assert_eq!(stage.led_by_the_first_node(), 0);
    let leaving = stage.longest_wait()?;

    stage.world.run_for(second * 2)?;
    stage.load(second * 5)?;
    assert!(led > 0 && stage.led_by_the_first_node() == led);
    let returning = stage.longest_wait()?;
    assert_eq!(stage.count("elections"), elections);
    assert_eq!(stage.count("leader_searches"), searches, "everyone is told where to go");

    let round_trip = shape.lan_delay * 4 + shape.sync_delay * 2;
    let round_trip = if shape.regions > 1 { round_trip + shape.wan_delay * 2 } else { round_trip };
    let cost = leaving.max(returning) - at_rest;
    assert!(cost < round_trip * 4, "seed {seed}: {at_rest} at rest, {leaving}, {returning}");
    stage.judge()
}

#[test]
fn a_rolling_restart_costs_a_request_under_four_round_trips() -> Result<(), Violation> {
    (0..3).try_for_each(|seed| rolling_restart(quick(), seed))
}

#[test]
fn a_rolling_restart_across_regions_costs_a_request_under_four_round_trips() -> Result<(), Violation>
{
    rolling_restart(Shape { regions: 3, nodes: 6, groups: 12, ..quick() }, 1)
}

#[test]
fn a_node_that_cannot_save_its_books_hands_over_and_takes_back_afterwards() -> Result<(), Violation>
{
    let limits = Limits { unsaved_bytes: 300_000, ..Limits::default() };
    let mut stage = Stage::new(Shape { limits, ..quick() }, 1)?;
    let led = stage.led_by_the_first_node();
    stage.longest_wait()?;
    stage.world.inject(Fault::StuckBooks { node: 0, length: Span::from_secs(12) });
    stage.load(Span::from_secs(11))?;
    assert_eq!(stage.led_by_the_first_node(), 0);
    assert_eq!(stage.count("handovers"), led as u64, "nothing is handed back to it meanwhile");
    assert!(stage.longest_wait()? < Span::from_millis(8));
    stage.judge()
}

#[test]
fn a_node_that_returns_is_handed_nothing_until_it_has_been_level_for_a_while()
-> Result<(), Violation> {
    let mut stage = Stage::new(Shape { nodes: 3, groups: 2, ..quick() }, 1)?;
    let away = Span::from_secs(10);
    stage.world.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: away });
    stage.load(away + GAP)?;
    let is_behind = |world: &World| {
        let mut pairs = world.replicas_on(0).into_iter().zip(world.replicas_on(1));
        pairs.any(|(ours, theirs)| ours.last_index + 200 < theirs.last_index)
    };
    let (returned_at, mut behind_at) = (stage.world.now(), stage.world.now());
    while stage.count("handovers") == 0 {
        if is_behind(&stage.world) {
            behind_at = stage.world.now();
        }
        stage.load(GAP * 20)?;
    }
    assert!(behind_at - returned_at > Span::from_millis(500), "it should have far to go");
    assert!(stage.world.now() - behind_at > Span::from_secs(2));
    stage.judge()
}

#[test]
fn a_paused_handover_target_does_not_unseat_the_leader_when_it_wakes() -> Result<(), Violation> {
    let mut stage = Stage::new(quick(), 1)?;
    stage.world.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: Span::from_secs(1) });
    stage.world.run_for(Span::from_secs(2))?;
    while stage.count("handovers") == 0 {
        stage.world.run_for(Span::from_micros(50))?;
    }
    stage.world.inject(Fault::Pause { node: 0, length: Span::from_secs(3) });
    stage.load(Span::from_secs(1))?;
    assert_eq!(stage.count("handovers_abandoned"), 1);
    stage.longest_wait()?;
    stage.load(Span::from_secs(2))?;
    assert!(stage.longest_wait()? < Span::from_millis(8));
    stage.judge()
}

/// A takeover lasts a millisecond, so whether a request for its group arrives just then depends on the seed.
#[test]
fn requests_queued_at_a_handover_target_that_dies_are_served_elsewhere() -> Result<(), Violation> {
    let mut queued = 0;
    for seed in 1..=8 {
        let mut stage = Stage::new(quick(), seed)?;
        let crash = |length| Fault::Crash { node: 0, loss: Loss::Unsynced, length };
        stage.world.inject(crash(Span::from_secs(1)));
        stage.world.run_for(Span::from_secs(2))?;
        while stage.count("handovers") == 0 {
            stage.load(GAP)?;
        }
        stage.world.inject(Fault::SlowDisk { node: 0, length: Span::from_secs(1) });
        stage.load(Span::from_millis(50))?;
        queued += stage.count("messages_kept");
        stage.world.inject(crash(Span::from_secs(3)));
        assert!(stage.longest_wait()? < Span::from_secs(1), "seed {seed}");
        stage.judge()?;
    }
    assert!(queued > 0, "no request was queued");
    Ok(())
}

/// The leader ceases to hear its handover target, and then everyone, at each step of a handover. It calls that off
/// and leads on in its own eyes, while the handover target may have won. Both are asked throughout.
#[test]
fn a_leader_that_calls_off_a_handover_never_serves_beside_its_target() -> Result<(), Violation> {
    let mut rivalries = 0;
    for step in 0..24 {
        let shape = Shape { nodes: 3, groups: 1, real_store: false, ..quick() };
        let mut stage = Stage::new(shape, step as u64)?;
        let handover_target = stage.world.leader_of(0).unwrap();
        stage.world.inject(Fault::Pause { node: handover_target, length: Span::from_secs(1) });
        stage.world.run_for(Span::from_millis(2_900))?;
        let leader = stage.world.leader_of(0).unwrap();
        while stage.world.leader_of(0).is_some() {
            stage.world.run_for(Span::from_micros(50))?;
        }
        stage.world.run_for(Span::from_micros(100) * (step / 2))?;
        let from = if step % 2 == 0 {
            vec![handover_target]
        } else {
            vec![handover_target, 3 - handover_target - leader]
        };
        let cut = Cut { from, to: vec![leader], delays: step % 4 < 2 };
        stage.world.inject(Fault::Cut { cut, length: Span::from_secs(1) });
        let mut are_rivals = false;
        for _ in 0..60 {
            stage.load(Span::from_millis(20))?;
            let read = Request::Balances { wallets: (1..=WALLETS).collect(), at: ReadAt::Strong };
            stage.world.ask(Endpoint { node: leader, lane: 0 }, read);
            let leads = |node| stage.world.replicas_on(node)[0].leader == Some(node);
            are_rivals |=
                leads(leader) && leads(handover_target) && stage.count("handovers_abandoned") > 0;
        }
        rivalries += u32::from(are_rivals);
        stage.judge()?;
    }
    assert!(rivalries > 0, "the heir never won against a leader that had called it off");
    Ok(())
}
