//! A voter that is recovering for long may have one of the only two copies of the newest transfers. Were it
//! removed for that, it would take its copy with it.

use meridian_engine::{Limits, Role};
use meridian_model::*;
use meridian_sim::{CallId, Cut, Fault, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

const BRIEFLY: Span = Span::from_millis(50);

fn lane(node: NodeId) -> Endpoint {
    Endpoint { node, lane: 0 }
}

fn keep_paying(world: &mut World, node: NodeId, length: Span) -> Result<(), Violation> {
    let end = world.now() + length;
    while world.now() < end {
        let legs = [Leg { wallet: 1, change: -1 }, Leg { wallet: 2, change: 1 }];
        let id = world.calls().len() as u128;
        let transfer = Transfer::new(id, None, legs.into_iter().collect(), None, "".into());
        world.ask(lane(node), Request::Transfer(transfer.unwrap()));
        world.run_for(Span::from_millis(5))?;
    }
    Ok(())
}

fn is_confirmed(world: &World, call: CallId) -> bool {
    matches!(world.calls()[call].reply(), Some(Reply::Transfer(_)))
}

/// Of three voters one lags, and the third has been recovering for long. Only that one and the leader
/// hold the newest transfers. Returns the leader and the third.
fn hold_back_the_second_copy(world: &mut World) -> Result<(NodeId, NodeId), Violation> {
    world.run_for(Span::from_secs(3))?;
    let [leader, lagging, leaving] = world.topology().placement[0].wanted[..] else { panic!() };
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
    world.ask(lane(leader), Request::Open { terms, wallets: vec![1, 2] });
    world.run_for(Span::from_secs(1))?;
    world.inject(Fault::BackUp { node: leader });
    world.inject(Fault::StuckBooks { node: lagging, length: Span::from_secs(14) });
    keep_paying(world, leader, Span::from_secs(4))?;
    world.run_for(BRIEFLY)?;
    assert!(is_confirmed(world, world.calls().len() - 1));

    let cut = Cut { from: vec![lagging], to: vec![leaving], delays: false };
    world.inject(Fault::Cut { cut, length: Span::from_secs(6) });
    world.inject(Fault::Crash { node: leaving, loss: Loss::Unsynced, length: BRIEFLY });
    world.run_for(Span::from_millis(5_900))?;
    assert_eq!(world.replicas_on(leaving)[0].role, Role::Recovering);
    assert_eq!(world.coverage()["removals"], 0);
    world.run_for(Span::from_secs(1))?;
    Ok((leader, leaving))
}

fn world() -> World {
    let limits = Limits { unsaved_bytes: 10_000, ..Limits::default() };
    let shape = Shape { groups: 1, limits, ..Shape::default() };
    World::new(shape, 1, Options::default())
}

#[test]
fn a_leaders_old_disk_beside_a_long_recovering_voter_loses_nothing() -> Result<(), Violation> {
    let mut world = world();
    let (leader, _) = hold_back_the_second_copy(&mut world)?;
    world.inject(Fault::Crash { node: leader, loss: Loss::SinceBackup, length: BRIEFLY });
    world.run_for(Span::from_secs(30))?;
    assert_eq!(world.unsettled(), None);
    world.judge()
}

#[test]
fn a_leaders_lost_disk_beside_a_long_recovering_voter_loses_nothing() -> Result<(), Violation> {
    let mut world = world();
    let (leader, leaving) = hold_back_the_second_copy(&mut world)?;
    world.inject(Fault::Crash { node: leader, loss: Loss::Everything, length: BRIEFLY });
    world.run_for(Span::from_secs(10))?;
    // It was still a voter when its hold ended, so it has caught up and needs no operator.
    assert!(world.replicas_on(leaving)[0].waiting_for.is_empty());
    world.run_for(Span::from_secs(30))?;
    assert_eq!(world.unsettled(), None);
    world.judge()
}
