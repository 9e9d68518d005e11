//! A hasty transfer takes its second clock from a leader on another machine. By the time that
//! its Prepare arrives, that group may be led from the first machine after all.

use meridian_engine::Role;
use meridian_model::*;
use meridian_sim::{Fault, Options, Shape, Violation, Weather, World};
use meridian_time::Span;

#[test]
fn a_participant_that_has_moved_to_the_fronts_machine_is_no_second_clock() -> Result<(), Violation>
{
    let mut world = World::new(Shape::default(), 1, Options::default());
    world.run_for(Span::from_secs(5))?;
    let Topology { sharding, placement, .. } = world.topology().clone();
    let (leaver, handover_target) = (placement[0].wanted[0], placement[0].wanted[1]);
    let front = Endpoint { node: handover_target, lane: 0 };
    let wallet_at = |node| {
        (0..).find(|&wallet| placement[sharding.group_of(wallet) as usize].wanted[0] == node)
    };
    let (payer, payee) = (wallet_at(handover_target).unwrap(), wallet_at(leaver).unwrap());
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in [payer, payee] {
        world.ask(front, Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(Span::from_secs(1))?;

    // A front is hasty only if it has lately heard the time from another machine.
    world.ask(front, Request::Now);
    world.run_for(Span::from_millis(25))?;
    // The payee's leader resigns, and the front, whose clock falls behind, has yet to hear of it.
    let length = Span::from_secs(1);
    world.inject(Fault::Stop { node: leaver, notice: length, length });
    while world.replicas_on(leaver).iter().any(|it| it.group == 0 && it.role == Role::Leader) {
        world.run_for(Span::from_micros(10))?;
    }
    world.inject(Fault::Delusion { node: handover_target, by: Span::from_millis(-20), length });
    let legs = [Leg { wallet: payer, change: -7 }, Leg { wallet: payee, change: 7 }];
    let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
    world.ask(front, Request::Transfer(transfer));

    world.run_for(Span::from_secs(20))?;
    world.judge()?;
    assert_eq!((world.coverage()["hasty"], world.coverage()["hasty_refused"]), (1, 1));
    Ok(())
}

/// Both wallets are in one group, so only its leader can be the second clock. One that is far ahead does not count.
#[test]
fn a_forwarded_transfer_takes_its_second_clock_from_the_owners_leader() -> Result<(), Violation> {
    for (front_off, leader_off, returned) in [(0, 0, 0), (-20, 0, 0), (0, 60, 1)] {
        let mut world = World::new(Shape::default(), 1, Options::default());
        world.run_for(Span::from_secs(5))?;
        let Topology { sharding, placement, .. } = world.topology().clone();
        let leader = placement[0].wanted[0];
        let front = Endpoint { node: placement[0].wanted[1], lane: 0 };
        let wallets = Vec::from_iter((0..).filter(|&it| sharding.group_of(it) == 0).take(2));
        let legs = [Leg { wallet: wallets[0], change: -7 }, Leg { wallet: wallets[1], change: 7 }];
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
        world.ask(front, Request::Open { terms, wallets });
        world.run_for(Span::from_secs(1))?;
        // A front is hasty only if it has lately heard the time from another machine.
        world.ask(front, Request::Now);
        world.run_for(Span::from_millis(5 - front_off))?;

        for (node, by) in [(front.node, front_off), (leader, leader_off)] {
            let (by, length) = (Span::from_millis(by), Span::from_millis(100));
            if by != Span::ZERO {
                world.inject(Fault::Delusion { node, by, length });
            }
        }
        let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
        let (began, call) = (world.now(), world.ask(front, Request::Transfer(transfer)).unwrap());
        world.run_for(Span::from_secs(20))?;
        let Some((ended, Reply::Transfer(outcome))) = world.calls()[call].end.clone() else {
            panic!("{:?}", world.calls()[call].end);
        };
        assert!((began..ended).contains(&outcome.timestamp));
        assert!(outcome.timestamp - began < Span::from_millis(10));
        let count = |name| world.coverage().get(name).copied().unwrap_or(0);
        assert_eq!(
            (count("hasty"), count("hasty_returned")),
            (1, returned),
            "{front_off} {leader_off}"
        );
        world.judge()?;
    }
    Ok(())
}

/// The copy has the first stamp, and the rejection was logged under the witnessed one.
#[test]
fn a_late_hasty_copy_of_a_rejected_request_moves_no_money() -> Result<(), Violation> {
    let shape = Shape { lanes: 2, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    world.run_for(Span::from_secs(5))?;
    let topology = world.topology().clone();
    let leader =
        |group: GroupId| topology.endpoint(topology.placement[group as usize].wanted[0], group);
    let wallet_in = |group| (0..).find(|&it| topology.sharding.group_of(it) == group).unwrap();
    let [payer, full, other] = [0, 1, 2].map(wallet_in);
    let front = Endpoint { lane: 1 - leader(0).lane, ..leader(0) };
    for (wallet, opening_balance) in [(payer, 100), (full, i64::MAX - 3), (other, 0)] {
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance, overdraft_limit: 0 };
        world.ask(front, Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(Span::from_secs(1))?;
    let pay = |world: &mut World, front, from, to, amount: i64| {
        let legs = [Leg { wallet: from, change: -amount }, Leg { wallet: to, change: amount }];
        let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
        world.ask(front, Request::Transfer(transfer));
        while world.calls().last().unwrap().end.is_none() {
            world.run_for(Span::from_micros(50))?;
        }
        Ok::<_, Violation>(world.calls().last().unwrap().end.clone().unwrap().1)
    };

    // A front is hasty only if it has lately heard the time from another machine.
    world.ask(front, Request::Now);
    world.run_for(Span::from_millis(5))?;
    // Soon enough for the payee's leader to be its second clock, and after there is room for it.
    let (echo, began) = (Span::from_millis(18), world.now());
    let weather = Weather { echo: Some(echo), ..Weather::default() };
    world.inject(Fault::Weather { weather, length: Span::from_micros(500) });
    let rejection = pay(&mut world, front, payer, full, 7)?;
    assert_eq!(rejection, Reply::Failed(Invalid::Overflow { wallet: full }.into()));
    assert_eq!(world.coverage()["hasty"], 1);
    assert!(matches!(pay(&mut world, leader(1), full, other, 50)?, Reply::Transfer(_)));
    assert!(world.now() - began < echo);

    world.run_for(Span::from_secs(1))?;
    world.ask(
        front,
        Request::Balances { wallets: [payer].into_iter().collect(), at: ReadAt::Strong },
    );
    world.run_for(Span::from_secs(20))?;
    let read = &world.calls().last().unwrap().end;
    assert!(matches!(read, Some((_, Reply::Balances { balances, .. })) if balances[..] == [100]));
    world.judge()?;
    Ok(())
}

/// The front leads the payer's group, so only the payee's leader can be the second clock. One that is far ahead does not count.
#[test]
fn a_hasty_decline_takes_its_second_clock_from_the_check_of_its_wallets() -> Result<(), Violation> {
    for (front_off, other_off, returned) in [(0, 0, 0), (-20, 0, 0), (0, 60, 1)] {
        let mut world = World::new(Shape::default(), 1, Options::default());
        world.unpack_at_random(0);
        world.run_for(Span::from_secs(5))?;
        let Topology { sharding, placement, .. } = world.topology().clone();
        let (front, other) =
            (Endpoint { node: placement[0].wanted[0], lane: 0 }, placement[1].wanted[0]);
        let [payer, payee] =
            [0, 1].map(|group| (0..).find(|&it| sharding.group_of(it) == group).unwrap());
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 6, overdraft_limit: 0 };
        for wallet in [payer, payee] {
            world.ask(front, Request::Open { terms, wallets: vec![wallet] });
        }
        world.run_for(Span::from_secs(1))?;
        // A front is hasty only if it has lately heard the time from another machine.
        world.ask(front, Request::Now);
        world.run_for(Span::from_millis(5 - front_off))?;

        for (node, by) in [(front.node, front_off), (other, other_off)] {
            let (by, length) = (Span::from_millis(by), Span::from_millis(100));
            if by != Span::ZERO {
                world.inject(Fault::Delusion { node, by, length });
            }
        }
        let legs = [Leg { wallet: payer, change: -7 }, Leg { wallet: payee, change: 7 }];
        let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
        let (began, call) = (world.now(), world.ask(front, Request::Transfer(transfer)).unwrap());
        world.run_for(Span::from_secs(20))?;
        let Some((ended, Reply::Transfer(outcome))) = world.calls()[call].end.clone() else {
            panic!("{:?}", world.calls()[call].end);
        };
        assert_eq!(outcome.verdict, Verdict::Declined { wallet: payer });
        assert!((began..ended).contains(&outcome.timestamp), "{front_off} {other_off}");
        let counts =
            ["hasty", "hasty_returned"].map(|it| world.coverage().get(it).copied().unwrap_or(0));
        assert_eq!(counts, [1, returned], "{front_off} {other_off}");
        world.judge()?;
    }
    Ok(())
}
