//! The log is short while every replica is in step, and grows for one that is absent.

use meridian_engine::{Limits, Role};
use meridian_model::*;
use meridian_sim::{Fault, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);

fn keep_paying(world: &mut World, node: NodeId, length: Span) -> Result<(), Violation> {
    let end = world.now() + length;
    while world.now() < end {
        let legs = [Leg { wallet: 1, change: -1 }, Leg { wallet: 2, change: 1 }];
        let id = world.calls().len() as u128;
        let transfer = Transfer::new(id, None, legs.into_iter().collect(), None, "".into());
        world.ask(Endpoint { node, lane: 0 }, Request::Transfer(transfer.unwrap()));
        world.run_for(Span::from_millis(10))?;
    }
    Ok(())
}

#[test]
fn a_follower_or_leader_that_is_absent_for_longer_than_the_short_log_needs_no_copy()
-> Result<(), Violation> {
    for place in [0, 2] {
        let limits =
            Limits { unsaved_bytes: 40_000, retained_bytes_in_step: 60_000, ..Limits::default() };
        let shape = Shape { groups: 1, limits, ..Shape::default() };
        let world = &mut World::new(shape, 1, Options::default());
        let count = |world: &World, name| world.coverage().get(name).copied().unwrap_or(0);
        world.run_for(SECOND * 3)?;
        let [front, node] = [1, place].map(|it| world.topology().placement[0].wanted[it]);
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
        world.ask(Endpoint { node: front, lane: 0 }, Request::Open { terms, wallets: vec![1, 2] });
        world.run_for(SECOND)?;
        keep_paying(world, front, SECOND * 5)?;
        assert!(count(world, "compactions") > 0, "the short log reaches back 5 s");

        world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: SECOND * 12 });
        keep_paying(world, front, SECOND)?;
        let compactions = count(world, "compactions");
        keep_paying(world, front, SECOND * 10)?;
        assert_eq!(count(world, "compactions"), compactions);

        keep_paying(world, front, SECOND * 15)?;
        let replicas = world.replicas_on(node);
        assert!(matches!(&replicas[..], [it] if matches!(it.role, Role::Follower | Role::Leader)));
        assert_eq!(count(world, "fetches"), 0);
        assert!(count(world, "compactions") > compactions, "the log stays long");
    }
    Ok(())
}
