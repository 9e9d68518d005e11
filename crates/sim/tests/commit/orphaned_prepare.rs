//! A coordinator gets its Prepare to a participant, and dies before any follower has its own. No
//! successor knows of the attempt, so the participant must find that successor and ask. Until then a
//! read of the wallet waits, and its front must not take the waiting for another death.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Options, Shape, Violation, World};
use meridian_time::Span;

fn lane(node: NodeId) -> Endpoint {
    Endpoint { node, lane: 0 }
}

fn searches(world: &World) -> u64 {
    world.coverage().get("leader_searches").copied().unwrap_or(0)
}

fn story(shape: Shape, begins: Span) -> Result<(), Violation> {
    let mut world = World::new(shape, 1, Options { without: None, trace: 0 });
    world.run_for(begins)?;
    let topology = world.topology().clone();
    let replicas = |wallet| &topology.placement[topology.sharding.group_of(wallet) as usize].wanted;
    // Groups with no node in common, so that no other traffic tells one of the other's new leader.
    let payer = 1;
    let apart = |&wallet: &WalletId| replicas(wallet).iter().all(|n| !replicas(payer).contains(n));
    let payee = (2..1_000).find(apart).expect("some group is on other nodes");
    let involved = |node: &NodeId| replicas(payer).contains(node) || replicas(payee).contains(node);
    let reader = world.node_ids().find(|node| !involved(node)).expect("a node is left over");
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in [payer, payee] {
        world.ask(lane(replicas(wallet)[0]), Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(Span::from_secs(1))?;

    let (coordinator, followers) = (replicas(payer)[0], replicas(payer)[1..].to_vec());
    let (cut, length) =
        (Cut { from: vec![coordinator], to: followers, delays: false }, Span::from_secs(60));
    world.inject(Fault::Cut { cut, length });
    let legs = [Leg { wallet: payer, change: -7 }, Leg { wallet: payee, change: 7 }];
    let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
    world.ask(lane(coordinator), Request::Transfer(transfer));
    world.run_for(Span::from_millis(20))?;
    world.inject(Fault::Pause { node: coordinator, length });
    // The successor's announcement is lost, or the participant would have nothing to find.
    let (from, to) = (replicas(payer)[1..].to_vec(), vec![replicas(payee)[0]]);
    let cut = Cut { from, to, delays: false };
    world.inject(Fault::Cut { cut, length: Span::from_millis(1_200) });
    world.run_for(Span::from_millis(40))?;

    let searched = searches(&world);
    let read = Request::Balances { wallets: [payee].into_iter().collect(), at: ReadAt::Strong };
    world.ask(lane(reader), read);
    world.run_for(Span::from_millis(300))?;
    assert_eq!(world.calls().last().unwrap().reply(), None, "the Prepare should block the read");
    world.run_for(Span::from_secs(3))?;
    let reply = world.calls().last().unwrap().reply();
    assert!(
        matches!(reply, Some(Reply::Balances { balances, .. }) if balances[..] == [100]),
        "{reply:?}"
    );
    assert_eq!(searches(&world) - searched, 1, "only the participant had a leader to look for");
    Ok(())
}

#[test]
fn a_prepare_whose_coordinator_died_is_resolved_by_one_search() -> Result<(), Violation> {
    story(Shape { nodes: 12, groups: 12, ..Shape::default() }, Span::from_secs(5))
}

#[test]
fn a_prepare_whose_coordinator_died_is_resolved_by_one_search_across_regions()
-> Result<(), Violation> {
    // Until then the clocks of a new cluster across regions have a doubt, which holds each request.
    story(Shape { regions: 3, nodes: 12, groups: 12, ..Shape::default() }, Span::from_secs(7))
}
