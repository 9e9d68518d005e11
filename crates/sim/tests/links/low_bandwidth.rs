//! A node passes fewer bytes than its heartbeats take, so its frames are ever later and it is never
//! silent. The others must serve without it, and progress is judged while the fault lasts.

use meridian_engine::Load;
use meridian_model::*;
use meridian_sim::{Cut, Fault, Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const WALLETS: WalletId = 12;

/// The first leader of group 0 is starved under a light load. Returns the seconds since then in which
/// a transfer was sent to another node and was not confirmed.
fn unserved_seconds(
    shape: Shape,
    micros: i64,
    seed: u64,
    faults: &[Fault],
) -> Result<Vec<i64>, Violation> {
    let mut world = World::new(Shape { real_store: false, ..shape }, seed, Options::default());
    world.run_for(SECOND * 8)?;
    let node = world.leader_of(0).expect("it has a leader");
    let fronts = Vec::from_iter(world.node_ids().filter(|&it| it != node));
    let front = |turn: u64| Endpoint { node: fronts[turn as usize % fronts.len()], lane: 0 };
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 999, overdraft_limit: 0 };
    for wallet in 0..WALLETS {
        world.ask(front(wallet), Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(SECOND * 2)?;
    let (began, first) = (world.now(), world.calls().len());
    world.inject(Fault::Starve { node, per_byte: Span::from_micros(micros), length: SECOND * 60 });
    faults.iter().for_each(|fault| world.inject(fault.clone()));
    for turn in 0..100 {
        let (payer, payee) = (turn * 5 % WALLETS, (turn * 5 + 1) % WALLETS);
        let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
        let transfer =
            Transfer::new((1 + turn).into(), None, legs.into_iter().collect(), None, "".into());
        world.ask(front(turn), Request::Transfer(transfer.unwrap()));
        world.run_for(Span::from_millis(250))?;
    }
    world.run_for(SECOND * 2)?;
    let calls = world.calls()[first..].iter();
    let unserved = calls.filter(|it| !matches!(it.reply(), Some(Reply::Transfer(_))));
    let mut seconds =
        Vec::from_iter(unserved.map(|it| (it.start - began).as_nanos() / SECOND.as_nanos()));
    seconds.dedup();
    Ok(seconds)
}

fn shape(regions: u16, nodes: u16, groups: u32) -> Shape {
    Shape { regions, nodes, groups, ..Shape::default() }
}

fn all_is_served_from(second: i64, shape: Shape, micros: i64, faults: &[Fault]) {
    for seed in 1..=4 {
        let unserved = unserved_seconds(shape, micros, seed, faults).unwrap();
        assert!(
            unserved.last() < Some(&second),
            "transfers fail for too long: in seconds {unserved:?}, at {micros} us, seed {seed}"
        );
    }
}

#[test]
fn followers_replace_a_sick_leader_whose_handover_arrives_too_late() {
    all_is_served_from(5, shape(3, 3, 3), 100, &[]);
    all_is_served_from(10, shape(3, 3, 6), 62, &[]);
}

#[test]
fn a_lagging_nodes_old_claim_to_lead_misleads_no_front() {
    all_is_served_from(3, shape(1, 3, 2), 400, &[]);
    all_is_served_from(3, Shape { replicas: 5, ..shape(1, 6, 3) }, 400, &[]);
}

/// Node 3 has no replica, and misses the new leader's announcement.
#[test]
fn a_front_that_takes_a_lagging_node_for_the_leader_asks_the_others() {
    let cut = Cut { from: vec![1, 2], to: vec![3], delays: false };
    for micros in [100, 240] {
        let cut = Fault::Cut { cut: cut.clone(), length: SECOND * 2 };
        all_is_served_from(6, shape(1, 4, 1), micros, &[cut]);
    }
}

#[test]
fn a_lagging_follower_does_not_make_the_others_seem_slow() {
    all_is_served_from(3, shape(1, 3, 2), 75, &[]);
    all_is_served_from(3, shape(3, 3, 3), 50, &[]);
}

/// It loses the group at once if both followers miss it at the same moment, and otherwise when its lag is hopeless.
#[test]
fn a_lagging_node_is_not_handed_its_group_back() -> Result<(), Violation> {
    for (seed, micros) in (1..).zip([190, 210, 230, 250].repeat(4)) {
        let shape = Shape { lanes: 2, real_store: false, ..shape(1, 3, 2) };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(SECOND * 8)?;
        let (node, per_byte) = (world.leader_of(0).unwrap(), Span::from_micros(micros));
        world.inject(Fault::Starve { node, per_byte, length: SECOND * 60 });
        let mut has_lost_it = false;
        for tenth in 0..200 {
            let leader = world.leader_of(0);
            let is_elsewhere = leader.is_some_and(|it| it != node);
            assert!(
                is_elsewhere || !has_lost_it && tenth < 30,
                "seed {seed}: {leader:?} at {tenth}"
            );
            has_lost_it |= is_elsewhere;
            world.run_for(Span::from_millis(100))?;
        }
    }
    Ok(())
}

/// Its followers go by its own word that it is sick, which waits in the same queue. So they give it up at
/// different times, and split the vote.
#[test]
fn a_leader_whose_health_report_lags_loses_its_group_within_five_seconds() {
    for micros in [150, 180, 240] {
        all_is_served_from(5, shape(3, 5, 3), micros, &[]);
    }
}

/// The follower with the better log comes into the next term as a handover target, or by the other's candidacy.
#[test]
fn a_lagging_former_leader_holds_up_no_election_in_a_later_term() {
    for micros in [100, 112, 125] {
        all_is_served_from(5, shape(3, 6, 6), micros, &[]);
    }
    all_is_served_from(5, shape(1, 3, 2), 180, &[]);
}

/// The leader of group 1 is starved just as it wakes from a pause, while its peers are still late from another.
/// Returns how long it keeps its group, up to a minute.
fn reign_after_a_pause(seed: u64, per_byte: Span) -> Result<Span, Violation> {
    let ms = Span::from_millis;
    let load = Load { node: 20, requests_per_s: 100_000, ..Load::default() };
    let shape = Shape { on_one_machine: 2, lanes: 2, load, real_store: false, ..shape(1, 4, 3) };
    let mut world = World::new(shape, seed, Options::default());
    world.run_for(ms(2_440))?;
    for (node, from, length, gap) in [(3, vec![0, 1], 1_580, 340), (1, vec![0, 2, 3], 730, 850)] {
        let cut = Cut { from, to: vec![node], delays: true };
        world.inject(Fault::Pause { node, length: ms(length) });
        world.inject(Fault::Cut { cut, length: ms(length + 90) });
        world.run_for(ms(gap))?;
    }
    let began = world.now();
    world.inject(Fault::Starve { node: 1, per_byte, length: SECOND * 90 });
    while world.leader_of(1).is_none_or(|it| it == 1) && world.now() - began < SECOND * 60 {
        world.run_for(ms(250))?;
    }
    Ok(world.now() - began)
}

/// It is slow to find itself sick, and its word of that then waits in a long queue. The rates that show it move with
/// the size of a frame, so many are tried.
#[test]
fn a_starved_leader_that_has_just_been_paused_loses_its_group() {
    for seed in 1..=20 {
        for per_byte in (350..1_000).step_by(25).map(Span::from_micros) {
            let reign = reign_after_a_pause(seed, per_byte).unwrap();
            assert!(reign < SECOND * 25, "the starved leader keeps its group for {reign}");
        }
    }
}

/// With five replicas a follower has a prompt fellow in its own region.
#[test]
fn no_leader_is_deserted_when_all_links_between_regions_become_slow() -> Result<(), Violation> {
    for (nodes, millis) in [6, 9].into_iter().flat_map(|it| [(it, 850), (it, 1_000), (it, 1_300)]) {
        let groups = u32::from(nodes);
        let shape = Shape { replicas: 5, real_store: false, ..shape(3, nodes, groups) };
        let mut world = World::new(shape, 1, Options::default());
        world.run_for(SECOND * 15)?;
        for step in 1..=50 {
            world.set_wan_delay(Span::from_millis(30 + (millis - 30) * step / 50));
            world.run_for(Span::from_millis(200))?;
        }
        for _ in 0..240 {
            world.run_for(Span::from_millis(250))?;
            let unled = (0..groups).find(|&group| world.leader_of(group).is_none());
            assert_eq!(unled, None, "{nodes} nodes, {millis} ms");
        }
    }
    Ok(())
}
