//! A node that has room for only so much.

use super::*;

/// It finishes 100 items a millisecond, and refuses the rest as excess.
fn busy_world() -> (World, Item) {
    let mut world = World::new();
    world.wires.cause = Overload::Lasting;
    world.set(0, Mood::Finishing(100));
    let item = world.transfer_to(0);
    (world, item)
}

#[test]
fn new_items_are_quick_again_as_soon_as_a_surge_ends_and_its_backlog_takes_the_spare_room() {
    let mut world = World::new();
    world.set(0, Mood::Finishing(100));
    let item = world.transfer_to(0);
    world.run(2_000, || vec![item.clone(); 50]);
    world.run(2_000, || vec![item.clone(); 200]);
    let calm_from = world.now + Span::from_millis(250);
    // The backlog of 200,000 needs four of these seconds if no room is wasted.
    world.run(4_500, || vec![item.clone(); 50]);
    assert!(world.dispatcher.len() < 1_000);
    world.slowest_success();
    let later = world.done.iter().filter(|(_, done)| done.tag > calm_from);
    assert!(later.map(|&(took, _)| took).max() < Some(Span::from_millis(25)));
}

#[test]
fn the_excess_of_a_lasting_surge_is_refused_at_once_and_new_items_are_quick_when_it_ends() {
    let mut world = World::new();
    world.wires.cause = Overload::Lasting;
    world.set(0, Mood::Finishing(100));
    let item = world.transfer_to(0);
    world.run(2_000, || vec![item.clone(); 50]);
    let lasting_from = world.now + Span::from_millis(1_300);
    world.run(2_000, || vec![item.clone(); 200]);
    let calm_from = world.now + Span::from_millis(250);
    world.run(4_500, || vec![item.clone(); 50]);
    assert!(world.dispatcher.len() < 1_000);

    let since = |from| world.done.iter().filter(move |(_, done)| done.tag > from);
    assert!(since(lasting_from).all(|&(took, _)| took < Span::from_millis(60)));
    assert!(
        since(calm_from).all(|(took, done)| *took < Span::from_millis(25) && done.result.is_ok())
    );
    let failed = world.done.iter().filter_map(|(_, done)| done.result.as_ref().err());
    assert!(failed.clone().all(|error| matches!(error, Error::Refused(_))));
    assert!(failed.count() <= 200_000, "the node had room for the rest");
}

#[test]
fn a_burst_that_the_node_has_no_room_for_waits_in_the_client_beside_other_traffic() {
    let mut world = World::new();
    world.wires.cause = Overload::Full;
    world.set(0, Mood::Finishing(100));
    let item = world.transfer_to(0);
    world.run(200, || vec![item.clone(); 1_000]);
    world.run(9_000, || vec![item.clone(); 20]);
    assert!(world.dispatcher.len() < 1_000);
    world.slowest_success();
}

#[test]
fn the_excess_stays_in_the_client_and_the_node_is_kept_busy() {
    for offered in [105, 200, 500] {
        let (mut world, item) = busy_world();
        world.run(5_000, || vec![item.clone(); offered]);
        let before = world.received()[0];
        world.done.clear();
        world.run(2_000, || vec![item.clone(); offered]);
        let served = world.done.iter().filter(|(_, done)| done.result.is_ok()).count();
        let sent = world.received()[0] - before;
        assert!(served >= 198_000 && sent <= 220_000, "{served} were served, of {sent}");
        assert!(world.done.iter().all(|&(took, _)| took < Span::from_millis(60)));
    }
}

#[test]
fn a_node_that_is_slow_for_two_seconds_now_and_then_misses_nothing() {
    let (mut world, item) = busy_world();
    for _ in 0..2 {
        world.run(1_000, || vec![item.clone(); 75]);
        world.set(0, Mood::Finishing(10));
        world.run(2_000, || vec![item.clone(); 75]);
        world.set(0, Mood::Finishing(100));
        world.run(9_000, || vec![item.clone(); 75]);
    }
    assert!(world.dispatcher.len() < 1_000);
    world.slowest_success();
}

/// A quarter of the deadline goes by before it is known to be no hiccup.
#[test]
fn the_excess_is_refused_too_if_a_node_stays_slow() {
    let (mut world, item) = busy_world();
    world.run(2_000, || vec![item.clone(); 75]);
    world.set(0, Mood::Finishing(40));
    let lasting_from = world.now + Span::from_millis(2_800);
    world.run(5_000, || vec![item.clone(); 75]);
    assert!(world.dispatcher.len() < 2_500);
    let later = world.done.iter().filter(|(_, done)| done.tag > lasting_from);
    assert!(later.map(|&(took, _)| took).max() < Some(Span::from_millis(60)));
}

/// Its new items always find the node full, and must not starve those that were refused before.
#[test]
fn a_job_that_keeps_its_backlog_full_misses_nothing() {
    let (mut world, item) = busy_world();
    for _ in 0..25_000 {
        let room = 300_000 - world.dispatcher.len();
        world.run(1, || vec![item.clone(); room.min(2_000)]);
    }
    assert!(world.done.len() >= 2_400_000, "{} were served", world.done.len());
    world.slowest_success();
}

/// As after the loss of a node: first tries stay slower than they were, but nothing is refused.
#[test]
fn a_backlog_does_not_wait_for_first_tries_to_be_as_quick_as_they_were() {
    let mut world = World::new();
    let load = vec![world.transfer_to(0); 200];
    world.run(1_100, || load.clone());
    world.set_all(overloaded(50));
    world.run(100, || load.clone());
    world.set_all(Mood::Healthy);
    world.on_the_way.resize_with(20, Vec::new);
    world.run(2_000, || load.clone());
    assert!(world.dispatcher.len() < 5_000, "{} are left", world.dispatcher.len());
    world.slowest_success();
}

#[test]
fn a_node_that_was_full_during_a_fault_is_sent_every_new_item() {
    let (mut world, item) = busy_world();
    world.run(100, || vec![item.clone(); 50]);
    world.set_all(Mood::Failing(Overload::Full.refusal().into()));
    world.run(300, || vec![item.clone(); 50]);
    world.set_all(Mood::Healthy);
    let over = world.now + MILLISECOND * 2;
    world.run(1_000, || vec![item.clone(); 50]);
    let later = world.done.iter().filter(|(_, done)| done.tag > over);
    assert!(later.map(|&(took, _)| took).max() < Some(MILLISECOND * 5));
}

/// Nodes also call a queue lasting that has stood behind a missing leader.
#[test]
fn the_backlog_of_an_outage_is_neither_held_back_nor_given_up() {
    for millis in [1_000, 4_000] {
        let mut world = World::new();
        let load = vec![world.transfer_to(0); 20];
        world.run(2_000, || load.clone());
        for (cause, millis) in [(Overload::SlowLeader, 300), (Overload::Lasting, 200)]
            .into_iter()
            .cycle()
            .take(2 * millis / 500)
        {
            world.set_all(Mood::Failing(cause.refusal().into()));
            world.run(millis, || load.clone());
        }
        world.set_all(Mood::Healthy);
        world.on_the_way.resize_with(50, Vec::new);
        world.run(1_000, || load.clone());
        assert!(world.dispatcher.len() < 1_200, "{} are left", world.dispatcher.len());
        world.slowest_success();
    }
}

/// With no new items, only the retries themselves can earn the budget back.
#[test]
fn a_far_backlog_drains_quickly_once_the_load_has_stopped_dead() {
    let mut world = World::new();
    let load = vec![world.transfer_to(0); 100];
    world.run(100, || load.clone());
    world.on_the_way.resize_with(100, Vec::new);
    world.set_all(Mood::Failing(Overload::Full.refusal().into()));
    world.run(1_000, || load.clone());
    world.run(1_000, Vec::new);
    world.set_all(Mood::Healthy);
    world.run(2_000, Vec::new);
    assert!(world.dispatcher.is_empty(), "{} are left", world.dispatcher.len());
    world.slowest_success();
}

/// As when a few leaders of many are slow for some seconds.
#[test]
fn a_small_excess_that_passes_is_not_given_up() {
    let (mut world, item) = busy_world();
    world.run(2_000, || vec![item.clone(); 95]);
    world.run(4_000, || vec![item.clone(); 104]);
    world.run(4_000, || vec![item.clone(); 80]);
    assert!(world.dispatcher.len() < 1_000);
    world.slowest_success();
}

/// A node that has returned takes its groups back one by one, and is slow with each at first.
#[test]
fn the_excess_is_not_given_up_while_groups_change_leaders() {
    let (mut world, item) = busy_world();
    let led_by = |leader, term| pb::RoutesReply {
        groups: vec![1],
        leaders: vec![leader],
        terms: vec![term],
        ..Default::default()
    };
    world.wires.hints = led_by(1, 1);
    world.run(2_000, || vec![item.clone(); 75]);
    for term in 2..6 {
        world.wires.hints = led_by(1 + (term as u32 + 1) % 2, term);
        world.run(1_000, || vec![item.clone(); 120]);
    }
    world.run(6_000, || vec![item.clone(); 75]);
    assert!(world.dispatcher.len() < 1_000);
    world.slowest_success();
}

/// A quarter of one payer's transfers go to a payee that takes `room` in a millisecond. The others must be quick after `from`.
fn pay_a_busy_payee(world: &mut World, room: usize, millis: u32, from: Span) {
    let (payer, busy) = (world.wallet_led_by(0), world.wallet_led_by(1));
    let to = |wallet| {
        let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet, change: 1 }];
        Item::Transfer(Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap())
    };
    let (other, from) = (to(world.wallet_led_by(2)), world.now + from);
    let load = Vec::from_iter((0..80).map(|it| if it % 4 == 0 { to(busy) } else { other.clone() }));
    world.on_the_way.resize_with(10, Vec::new);
    for _ in 0..millis {
        let left = &mut world.wires.busy_payee.get_or_insert((busy, 0)).1;
        *left = (*left + room).min(50 * room);
        world.run(1, || load.clone());
    }
    let others = world.done.iter().filter(|(_, done)| done.item == other && done.tag > from);
    let late = others.filter(|(took, done)| done.result.is_err() || *took > MILLISECOND * 20);
    assert_eq!(late.count(), 0);
}

#[test]
fn an_overloaded_payee_holds_back_no_other_transfers_of_its_payers() {
    for room in [2, 10, 16] {
        let mut world = World::new();
        world.wires.cause = Overload::Lasting;
        pay_a_busy_payee(&mut world, room, 6_000, Span::from_millis(500));
        let paid = world.done.iter().filter(|it| it.1.result.is_ok()).count();
        assert!(paid > 5_900 * 60 + 5_400 * room, "{paid} were paid");
    }
}

#[test]
fn retries_for_a_stopped_group_leave_some_budget_for_others() {
    let mut world = World::new();
    pay_a_busy_payee(&mut world, 0, 4_000, Span::from_millis(100));
    world.set_all(Mood::Failing(Overload::Full.refusal().into()));
    let unlucky = world.transfer_to(0);
    world.run(1, || vec![unlucky.clone(); 100]);
    world.set_all(Mood::Healthy);
    pay_a_busy_payee(&mut world, 0, 500, Span::from_millis(100));
    let served = world.done.iter().filter(|(_, done)| done.item == unlucky && done.result.is_ok());
    assert_eq!(served.count(), 100);
}
