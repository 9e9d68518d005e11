//! A hasty transfer takes its second clock from a participant on another machine. By the time that
//! its Prepare arrives, that participant may be led from the first machine after all.

use meridian_engine::Role;
use meridian_model::*;
use meridian_sim::{Fault, Options, Shape, Violation, World};
use meridian_time::Span;

#[test]
fn a_participant_that_has_moved_to_the_fronts_machine_is_no_second_clock() -> Result<(), Violation>
{
    let mut world = World::new(Shape::default(), 1, Options::default());
    world.run_for(Span::from_secs(5))?;
    let Topology { sharding, placement, .. } = world.topology().clone();
    let (leaver, heir) = (placement[0].wanted[0], placement[0].wanted[1]);
    let front = Endpoint { node: heir, lane: 0 };
    let wallet_at = |node| {
        (0..).find(|&wallet| placement[sharding.group_of(wallet) as usize].wanted[0] == node)
    };
    let (payer, payee) = (wallet_at(heir).unwrap(), wallet_at(leaver).unwrap());
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in [payer, payee] {
        world.ask(front, Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(Span::from_secs(1))?;

    // The payee's leader resigns, and the front, whose clock falls behind, has yet to hear of it.
    let length = Span::from_secs(1);
    world.inject(Fault::Stop { node: leaver, notice: length, length });
    while world.replicas_on(leaver).iter().any(|it| it.group == 0 && it.role == Role::Leader) {
        world.run_for(Span::from_micros(10))?;
    }
    world.inject(Fault::Delusion { node: heir, by: Span::from_millis(-20), length });
    let legs = [Leg { wallet: payer, change: -7 }, Leg { wallet: payee, change: 7 }];
    let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
    world.ask(front, Request::Transfer(transfer));

    world.run_for(Span::from_secs(20))?;
    world.judge()?;
    assert_eq!((world.coverage()["hasty"], world.coverage()["hasty_refused"]), (1, 1));
    Ok(())
}
