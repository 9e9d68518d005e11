//! Distance makes a transfer slow, and is no reason to refuse it. Nor may it hide an overload.

use meridian_model::*;
use meridian_sim::{Fault, Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const WALLETS: WalletId = 12;
const MANY_WALLETS: WalletId = 5_000;

#[test]
fn a_light_load_is_confirmed_however_far_apart_the_regions_are() -> Result<(), Violation> {
    for (nodes, one_way_ms, stock_masters) in [(3, 110, false), (3, 250, true), (6, 600, false)] {
        let wan_delay = Span::from_millis(one_way_ms);
        let shape = Shape { regions: 3, nodes, wan_delay, stock_masters, ..Shape::default() };
        let mut world = World::new(Shape { real_store: false, ..shape }, 1, Options::default());
        // On the longer links the clocks wait out the holdover first.
        world.run_for(SECOND * 80)?;
        let front = |turn: u64| Endpoint { node: (turn % u64::from(nodes)) as NodeId, lane: 0 };
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 99, overdraft_limit: 0 };
        for wallet in 0..WALLETS {
            world.ask(front(wallet), Request::Open { terms, wallets: vec![wallet] });
        }
        world.run_for(SECOND * 10)?;
        for turn in 0..60 {
            let (payer, payee) = (turn * 5 % WALLETS, (turn * 5 + 1) % WALLETS);
            let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
            let transfer =
                Transfer::new((1 + turn).into(), None, legs.into_iter().collect(), None, "".into());
            world.ask(front(turn / 2), Request::Transfer(transfer.unwrap()));
            world.run_for(Span::from_millis(500))?;
        }
        world.run_for(SECOND * 6)?;
        for call in &world.calls()[WALLETS as usize..] {
            assert!(matches!(call.reply(), Some(Reply::Transfer(_))), "{one_way_ms} ms: {call:?}");
        }
        world.judge()?;
    }
    Ok(())
}

/// Six nodes in three regions, with so many wallets that none is contended.
fn far_apart(one_way_ms: i64, groups: u32) -> Result<World, Violation> {
    let wan_delay = Span::from_millis(one_way_ms);
    let shape = Shape { regions: 3, nodes: 6, groups, wan_delay, ..Shape::default() };
    let mut world = World::new(Shape { real_store: false, ..shape }, 1, Options::default());
    world.run_for(SECOND * 85)?;
    let sharding = world.topology().sharding;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 99, overdraft_limit: 0 };
    for group in 0..groups {
        let wallets = (0..MANY_WALLETS).filter(|&it| sharding.group_of(it) == group).collect();
        world.ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets });
    }
    world.run_for(SECOND * 6)?;
    Ok(world)
}

/// Starves some nodes and offers 500 transfers a second for 40 s. If too many are let in, all are too late.
/// A tenth of the later half must be confirmed.
fn payments_go_on(
    mut world: World,
    (starved, micros): (&[NodeId], i64),
    fronts: &[NodeId],
) -> Result<(), Violation> {
    for &node in starved {
        let per_byte = Span::from_micros(micros);
        world.inject(Fault::Starve { node, per_byte, length: SECOND * 60 });
    }
    for turn in 0..20_000 {
        let (payer, payee) = (turn * 7 % MANY_WALLETS, (turn * 7 + 1) % MANY_WALLETS);
        let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
        let transfer =
            Transfer::new((1 + turn).into(), None, legs.into_iter().collect(), None, "".into());
        let front = Endpoint { node: fronts[turn as usize % fronts.len()], lane: 0 };
        world.ask(front, Request::Transfer(transfer.unwrap()));
        world.run_for(Span::from_millis(2))?;
    }
    world.run_for(SECOND * 6)?;
    let replies = world.calls().iter().rev().take(10_000).map(|it| it.reply());
    let confirmed = replies.filter(|it| matches!(it, Some(Reply::Transfer(_)))).count();
    assert!(confirmed >= 1_000, "{confirmed} were confirmed");
    Ok(())
}

#[test]
fn a_starved_cluster_carries_what_it_can_across_far_regions() -> Result<(), Violation> {
    let all = [0, 1, 2, 3, 4, 5];
    payments_go_on(far_apart(500, 6)?, (&all, 20), &all)
}

/// The trip to the leader is as quick as ever, and only its commits are late.
#[test]
fn a_leader_whose_far_followers_are_starved_carries_what_it_can() -> Result<(), Violation> {
    let world = far_apart(250, 2)?;
    let followers = world.topology().placement[0].wanted[1..].to_vec();
    let fronts = Vec::from_iter(world.node_ids().filter(|it| !followers.contains(it)));
    payments_go_on(world, (&followers, 50), &fronts)
}
