//! A transfer between two regions is confirmed on the word of the payee's replica in the payer's
//! region. That takes one round trip, and is as durable as if the payee's leader had spoken.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

const PAYER: WalletId = 3;
const PAYEE: WalletId = 4;
/// Between one round trip and two.
const SOON: Span = Span::from_millis(75);

fn leader(world: &World, wallet: WalletId) -> Endpoint {
    let topology = world.topology();
    let group = topology.sharding.group_of(wallet);
    topology.endpoint(topology.placement[group as usize].wanted[0], group)
}

fn opened(replicas: u32) -> Result<World, Violation> {
    let shape = Shape { regions: 3, nodes: 12, groups: 12, replicas, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    // Until then the clocks of a new cluster across regions have a doubt, which holds each request.
    world.run_for(Span::from_secs(7))?;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in [PAYER, PAYEE] {
        world.ask(leader(&world, wallet), Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(Span::from_secs(1))?;
    Ok(world)
}

fn is_confirmed_soon(world: &mut World) -> Result<bool, Violation> {
    let legs = [Leg { wallet: PAYER, change: -7 }, Leg { wallet: PAYEE, change: 7 }];
    let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
    world.ask(leader(world, PAYER), Request::Transfer(transfer));
    world.run_for(SOON)?;
    let reply = world.calls().last().unwrap().reply();
    Ok(matches!(reply, Some(Reply::Transfer(outcome)) if outcome.verdict == Verdict::Confirmed))
}

fn assert_paid(world: &mut World) -> Result<(), Violation> {
    world.run_for(Span::from_secs(8))?;
    let wallets = [PAYER, PAYEE].into_iter().collect();
    world.ask(leader(world, PAYER), Request::Balances { wallets, at: ReadAt::Strong });
    world.run_for(Span::from_secs(2))?;
    let reply = world.calls().last().unwrap().reply();
    let is_paid =
        matches!(reply, Some(Reply::Balances { balances, .. }) if balances[..] == [93, 107]);
    assert!(is_paid, "{reply:?}");
    Ok(())
}

#[test]
fn a_transfer_confirmed_by_a_followers_vote_outlives_that_followers_leader() -> Result<(), Violation>
{
    for loss in [Loss::Unsynced, Loss::SinceBackup, Loss::Everything] {
        let mut world = opened(3)?;
        let node = leader(&world, PAYEE).node;
        world.inject(Fault::BackUp { node });
        assert!(is_confirmed_soon(&mut world)?);
        world.inject(Fault::Crash { node, loss, length: Span::from_millis(1) });
        assert_paid(&mut world)?;
    }
    Ok(())
}

/// Two machines beside the payee's leader are frozen from before the transfer, so they stamp the read below it.
#[test]
fn a_strong_read_has_a_confirmed_transfer_whose_prepare_the_leader_has_yet_to_apply()
-> Result<(), Violation> {
    let (mut world, ms) = (opened(3)?, Span::from_millis);
    let (node, nodes) = (leader(&world, PAYEE).node, &world.topology().nodes);
    let is_near = |it: &NodeId| nodes[usize::from(*it)].region == nodes[usize::from(node)].region;
    let pair = Vec::from_iter((1..12).map(|step| (node + step) % 12).filter(is_near).take(2));
    let from = world.node_ids().filter(|it| !pair.contains(it)).collect();
    world.inject(Fault::Cut { cut: Cut { from, to: pair.clone(), delays: true }, length: ms(90) });
    for &node in &pair {
        world.inject(Fault::Freeze { node, length: SOON + ms(10) });
        world.inject(Fault::SlowTime { node, lag: ms(-5_000), length: ms(1_000) });
    }
    world.run_for(ms(10))?;
    assert!(is_confirmed_soon(&mut world)?);
    let read = Request::Balances { wallets: [PAYEE].into_iter().collect(), at: ReadAt::Strong };
    world.ask(Endpoint { node: pair[0], lane: 0 }, read);
    world.run_for(ms(1_000))?;
    let reply = world.calls().last().unwrap().reply();
    let is_paid = matches!(reply, Some(Reply::Balances { balances, .. }) if balances[..] == [107]);
    assert!(is_paid, "{reply:?}");
    assert_paid(&mut world)
}

#[test]
fn a_prepare_on_only_one_disk_confirms_no_transfer() -> Result<(), Violation> {
    let mut world = opened(3)?;
    let node = leader(&world, PAYEE).node;
    world.inject(Fault::SlowDisk { node, length: Span::from_millis(200) });
    assert!(!is_confirmed_soon(&mut world)?);
    assert_paid(&mut world)
}

#[test]
fn four_or_six_voters_confirm_in_one_round_trip_and_outlive_an_old_disk_beside_dead_nodes()
-> Result<(), Violation> {
    for (replicas, old) in [4, 6].into_iter().flat_map(|it| (0..it).map(move |old| (it, old))) {
        let mut world = opened(replicas)?;
        let voters = voters_of_the_payee(&world);
        let (node, mut dead) = (voters[old as usize], voters.clone());
        world.inject(Fault::BackUp { node });
        assert!(is_confirmed_soon(&mut world)?, "{replicas}");
        // The payer's group must keep its quorum too.
        let payers =
            &world.topology().placement[world.topology().sharding.group_of(PAYER) as usize];
        dead.retain(|it| *it != node && !payers.wanted[..1].contains(it));
        for node in dead.into_iter().take(replicas as usize / 2 - 1) {
            world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: Span::MAX });
        }
        world.inject(Fault::Crash { node, loss: Loss::SinceBackup, length: Span::from_millis(1) });
        assert_paid(&mut world)?;
    }
    Ok(())
}

fn voters_of_the_payee(world: &World) -> Vec<NodeId> {
    world.topology().placement[world.topology().sharding.group_of(PAYEE) as usize].wanted.clone()
}

/// The leader, its neighbour and the two beside the payer are the only four that can have it so soon.
#[test]
fn a_prepare_on_three_disks_of_six_confirms_no_transfer() -> Result<(), Violation> {
    for place in 0..6 {
        let mut world = opened(6)?;
        let region = |node: NodeId| world.topology().nodes[usize::from(node)].region;
        let node = voters_of_the_payee(&world)[place];
        let is_needed =
            [PAYER, PAYEE].iter().any(|&it| region(leader(&world, it).node) == region(node));
        world.inject(Fault::SlowDisk { node, length: Span::from_millis(200) });
        assert_eq!(is_confirmed_soon(&mut world)?, !is_needed, "{place}");
        assert_paid(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_prepare_on_two_disks_of_five_confirms_no_transfer() -> Result<(), Violation> {
    let mut world = opened(5)?;
    assert!(!is_confirmed_soon(&mut world)?);
    assert_paid(&mut world)
}
