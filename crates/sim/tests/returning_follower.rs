//! A follower that was cut off must catch up soon, although the other one keeps the majority and
//! nothing waits for it. Until it has, the group is one failure away from stopping.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Options, Shape, Violation, World};
use meridian_time::Span;

const GAP: Span = Span::from_micros(500);
/// Long enough for the log to outgrow what the leader keeps in memory.
const CUT: Span = Span::from_secs(10);

fn keep_paying(world: &mut World, node: NodeId, length: Span) -> Result<(), Violation> {
    let end = world.now() + length;
    while world.now() < end {
        let legs = [Leg { wallet: 1, change: -1 }, Leg { wallet: 2, change: 1 }];
        let id = world.calls().len() as u128;
        let transfer = Transfer::new(id, None, legs.into_iter().collect(), None, "".into());
        world.ask(Endpoint { node, lane: 0 }, Request::Transfer(transfer.unwrap()));
        world.run_for(GAP)?;
    }
    Ok(())
}

#[test]
fn a_follower_that_lost_a_full_window_of_appends_catches_up_under_load() -> Result<(), Violation> {
    let shape = Shape { nodes: 5, groups: 1, ..Shape::default() };
    let mut world = World::new(shape, 1, Options { without: None, trace: 0 });
    world.run_for(Span::from_secs(3))?;
    let leader = world.leader_of(0).expect("a healthy group elects a leader");
    let follower = *world.topology().placement[0].wanted.iter().rfind(|&&n| n != leader).unwrap();
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
    world.ask(Endpoint { node: leader, lane: 0 }, Request::Open { terms, wallets: vec![1, 2] });
    world.run_for(Span::from_secs(1))?;

    let cut = Cut { from: vec![leader], to: vec![follower], holds: false };
    world.inject(Fault::Cut { cut, length: CUT });
    keep_paying(&mut world, leader, CUT)?;
    let last_index = |world: &World, node| world.replicas_on(node)[0].last_index;
    let missed_up_to = last_index(&world, leader);
    keep_paying(&mut world, leader, Span::from_secs(4))?;

    assert_eq!(world.leader_of(0), Some(leader));
    assert!(last_index(&world, follower) >= missed_up_to, "it is still short of {missed_up_to}");
    Ok(())
}
