//! A follower that was cut off or stuck must catch up soon, although the other one keeps the majority and
//! nothing waits for it. Until it has, the group is one failure away from stopping.

use meridian_engine::Limits;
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

/// A group with two wallets. Returns its leader and a follower.
fn found(limits: Limits) -> Result<(World, NodeId, NodeId), Violation> {
    let shape = Shape { nodes: 5, groups: 1, limits, ..Shape::default() };
    let mut world = World::new(shape, 1, Options { without: None, trace: 0 });
    world.run_for(Span::from_secs(3))?;
    let leader = world.leader_of(0).expect("a healthy group elects a leader");
    let follower = *world.topology().placement[0].wanted.iter().rfind(|&&n| n != leader).unwrap();
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
    world.ask(Endpoint { node: leader, lane: 0 }, Request::Open { terms, wallets: vec![1, 2] });
    world.run_for(Span::from_secs(1))?;
    Ok((world, leader, follower))
}

fn last_index(world: &World, node: NodeId) -> u64 {
    world.replicas_on(node)[0].last_index
}

#[test]
fn a_follower_that_lost_a_full_window_of_appends_catches_up_under_load() -> Result<(), Violation> {
    let (mut world, leader, follower) = found(Limits::default())?;
    let cut = Cut { from: vec![leader], to: vec![follower], delays: false };
    world.inject(Fault::Cut { cut, length: CUT });
    keep_paying(&mut world, leader, CUT)?;
    let missed_up_to = last_index(&world, leader);
    keep_paying(&mut world, leader, Span::from_secs(4))?;

    assert_eq!(world.leader_of(0), Some(leader));
    assert!(last_index(&world, follower) >= missed_up_to, "it is still short of {missed_up_to}");
    Ok(())
}

#[test]
fn a_follower_that_cannot_save_its_books_stops_growing_until_it_can() -> Result<(), Violation> {
    let (mut world, leader, follower) =
        found(Limits { unsaved_bytes: 200_000, ..Limits::default() })?;
    world.inject(Fault::StuckBooks { node: follower, length: Span::from_secs(6) });
    keep_paying(&mut world, leader, Span::from_secs(3))?;
    let (stopped_at, term) = (last_index(&world, follower), world.replicas_on(leader)[0].term);
    keep_paying(&mut world, leader, Span::from_secs(2))?;
    assert_eq!(last_index(&world, follower), stopped_at, "it holds ever more that is unsaved");

    let missed_up_to = last_index(&world, leader);
    keep_paying(&mut world, leader, Span::from_secs(4))?;
    world.run_for(Span::from_secs(1))?;
    assert!(last_index(&world, follower) >= missed_up_to, "it is still short of {missed_up_to}");
    assert_eq!(world.replicas_on(leader)[0].term, term);
    let mut transfers = world.calls().iter().skip(1);
    assert!(transfers.all(|call| matches!(call.reply(), Some(Reply::Transfer(_)))));
    Ok(())
}
