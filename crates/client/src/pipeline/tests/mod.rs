//! The dispatcher against scripted nodes, in virtual time.

mod overload;

use std::collections::VecDeque;
use std::sync::Arc;

use meridian_api::{AnswersBuilder, pb};
use meridian_cluster::LocalLayout;
use meridian_model::*;
use meridian_time::{ClockRefusal, Monotonic, Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::dispatch::{Dispatcher, Event, Wires};
use super::{Completion, Item};
use crate::retry::Budget;
use crate::routes::Routes;
use crate::{Cause, Error, Options};

const MILLISECOND: Span = Span::from_millis(1);

#[derive(Clone, PartialEq)]
enum Mood {
    Healthy,
    /// Connections are refused.
    Dead,
    /// Takes everything in and says nothing.
    Paused,
    /// Answers pings, and holds on to every item.
    Holding,
    Failing(Failure),
    /// Answers this many a millisecond in order, and refuses what would wait for over 50 ms.
    Finishing(usize),
}

struct Node {
    mood: Mood,
    held: Vec<(u64, Request)>,
    received: usize,
}

struct Nodes {
    nodes: Vec<Node>,
    events: Vec<(NodeId, Event)>,
    hints: pb::RoutesReply,
    batches: usize,
    /// Of what [`Mood::Finishing`] refuses.
    cause: Overload,
    /// A wallet whose leader is overloaded, and how many more transfers to it it has room for.
    busy_payee: Option<(WalletId, usize)>,
}

impl Nodes {
    fn answer(&mut self, id: NodeId) {
        let (node, mut answers) = (&mut self.nodes[usize::from(id)], AnswersBuilder::default());
        let timestamp = Timestamp::from_nanos(id.into());
        let due = match node.mood {
            Mood::Holding => 0,
            Mood::Finishing(count) => count.min(node.held.len()),
            _ => node.held.len(),
        };
        if let Mood::Finishing(count) = node.mood {
            let refusal = self.cause.refusal();
            for (tag, _) in node.held.drain(node.held.len().min(50 * count)..) {
                answers.push(tag, Reply::Failed(refusal.into()));
            }
        }
        for (tag, request) in node.held.drain(..due) {
            let reply = match (&node.mood, request) {
                (Mood::Failing(failure), _) => Reply::Failed(failure.clone()),
                (_, Request::Transfer(transfer))
                    if let Some((payee, room)) = &mut self.busy_payee
                        && transfer.legs[1].wallet == *payee
                        && std::mem::replace(room, room.saturating_sub(1)) == 0 =>
                {
                    Reply::Failed(self.cause.refusal().into())
                }
                (_, Request::Balances { wallets, .. }) => {
                    Reply::Balances { timestamp, balances: wallets.iter().map(|_| 0).collect() }
                }
                _ => Reply::Transfer(Outcome::confirmed(timestamp)),
            };
            answers.push(tag, reply);
        }
        self.events.push((id, Event::Answers(Box::new(answers.take()))));
    }
}

fn reset() -> Event {
    Event::Broke(Cause::Connection("reset".into()))
}

impl Wires for Nodes {
    fn open(&mut self, node: NodeId) {
        match self.nodes[usize::from(node)].mood {
            Mood::Dead => self.events.push((node, reset())),
            Mood::Paused => {}
            _ => self.events.push((node, Event::Opened)),
        }
    }

    fn close(&mut self, node: NodeId) {
        self.nodes[usize::from(node)].held.clear();
    }

    fn has_room(&self, _: NodeId) -> bool {
        true
    }

    fn send(&mut self, id: NodeId, batch: pb::Batch) {
        let node = &mut self.nodes[usize::from(id)];
        node.received += batch.items();
        self.batches += 1;
        batch.for_each_request(|tag, request| node.held.push((tag, request.unwrap()))).unwrap();
        if !matches!(node.mood, Mood::Paused | Mood::Dead | Mood::Finishing(_)) {
            self.answer(id);
        }
    }

    fn ask_routes(&mut self, node: NodeId) {
        self.events.push((node, Event::Routes(self.hints.clone())));
    }
}

struct World {
    now: Monotonic,
    topology: Arc<Topology>,
    dispatcher: Dispatcher<Monotonic>,
    wires: Nodes,
    /// With how long each took.
    done: Vec<(Span, Completion<Monotonic>)>,
    /// What the nodes said in each of the last few milliseconds, which has yet to arrive.
    on_the_way: VecDeque<Vec<(NodeId, Event)>>,
}

impl World {
    fn new() -> Self {
        Self::with(LocalLayout::default(), Options::default())
    }

    fn with(layout: LocalLayout, options: Options) -> Self {
        let topology = Arc::new(layout.found("unused".as_ref(), 1_000).topology());
        let node = |_| Node { mood: Mood::Healthy, held: Vec::new(), received: 0 };
        let nodes = topology.nodes.iter().map(node).collect();
        Self {
            now: Monotonic::ZERO,
            dispatcher: Dispatcher::new(Routes::new(topology.clone(), options.region), &options, 1),
            topology,
            wires: Nodes {
                nodes,
                events: Vec::new(),
                hints: Default::default(),
                batches: 0,
                cause: Overload::SlowLeader,
                busy_payee: None,
            },
            done: Vec::new(),
            on_the_way: VecDeque::new(),
        }
    }

    fn set(&mut self, node: NodeId, mood: Mood) {
        self.wires.nodes[usize::from(node)].mood = mood.clone();
        match mood {
            Mood::Dead => self.wires.events.push((node, reset())),
            Mood::Paused => {}
            _ if self.wires.nodes[usize::from(node)].held.is_empty() => {}
            _ => self.wires.answer(node),
        }
    }

    fn set_all(&mut self, mood: Mood) {
        (0..3).for_each(|node| self.set(node, mood.clone()));
    }

    /// Submits what `load` gives, every millisecond.
    fn run(&mut self, millis: u32, mut load: impl FnMut() -> Vec<Item>) {
        for _ in 0..millis {
            self.now += MILLISECOND;
            if matches!(self.wires.nodes[0].mood, Mood::Finishing(_)) {
                self.wires.answer(0);
            }
            self.on_the_way.push_back(std::mem::take(&mut self.wires.events));
            let (now, events) = (self.now, self.on_the_way.pop_front().unwrap());
            self.dispatcher.turn(
                now,
                events,
                load().into_iter().map(|item| (now, item)),
                &mut self.wires,
            );
            self.done
                .extend(self.dispatcher.completed().drain(..).map(|done| (now - done.tag, done)));
        }
    }

    fn submit(&mut self, item: Item) {
        self.run(1, || vec![item.clone()]);
        self.run(3, Vec::new);
    }

    /// Runs until the only item under way ends.
    fn result(&mut self) -> Result<super::Answer, Error> {
        while !self.dispatcher.is_empty() {
            self.run(1, Vec::new);
        }
        let (took, done) = self.done.pop().unwrap();
        assert!(took <= Span::from(Options::default().deadline) + MILLISECOND, "took {took}");
        done.result
    }

    fn wallet_led_by(&self, node: NodeId) -> WalletId {
        let leader = |wallet| {
            self.topology.placement[self.topology.sharding.group_of(wallet) as usize].wanted[0]
        };
        (1..).find(|&wallet| leader(wallet) == node).unwrap()
    }

    fn transfer_to(&self, node: NodeId) -> Item {
        let legs =
            [Leg { wallet: self.wallet_led_by(node), change: -1 }, Leg { wallet: 0, change: 1 }];
        Item::Transfer(Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap())
    }

    fn received(&self) -> Vec<usize> {
        self.wires.nodes.iter().map(|node| node.received).collect()
    }

    fn slowest_success(&self) -> Span {
        assert!(self.done.iter().all(|(_, done)| done.result.is_ok()));
        self.done.iter().map(|&(took, _)| took).max().unwrap()
    }
}

fn overloaded(millis: i64) -> Mood {
    Mood::Failing(
        Refusal::Overloaded { cause: Overload::SlowLeader, retry_after: Span::from_millis(millis) }
            .into(),
    )
}

#[test]
fn a_transfer_goes_to_its_leader_and_follows_it_when_it_moves() {
    let mut world = World::new();
    let item = world.transfer_to(2);
    world.run(100, || vec![item.clone()]);
    assert_eq!(world.received(), [0, 0, 100]);

    let group = world.topology.sharding.group_of(world.wallet_led_by(2));
    world.wires.hints = pb::RoutesReply {
        groups: vec![group],
        leaders: vec![1],
        terms: vec![5],
        ..Default::default()
    };
    world.run(700, || vec![item.clone()]);
    world.wires.hints = pb::RoutesReply {
        groups: vec![group],
        leaders: vec![0],
        terms: vec![4],
        ..Default::default()
    };
    let before = world.received();
    world.run(2_000, || vec![item.clone()]);
    assert_eq!(world.received(), [0, before[1] + 2_000, before[2]], "an older hint is ignored");
}

#[test]
fn a_full_disk_ends_as_a_refusal_whenever_the_deadline_falls() {
    let full = || Failure::from(Refusal::DiskFull);
    for millis in (1_000..2_000).step_by(10) {
        let deadline = std::time::Duration::from_millis(millis);
        let mut world =
            World::with(LocalLayout::default(), Options { deadline, ..Options::default() });
        world.on_the_way.resize_with(30, Vec::new);
        world.set_all(Mood::Failing(full()));
        world.submit(world.transfer_to(0));
        assert_eq!(world.result().err(), Some(Error::Refused(Cause::Node(full()))), "{millis} ms");
    }
}

#[test]
fn a_read_stays_in_the_callers_region() {
    let mut layout = LocalLayout { nodes: 9, ..LocalLayout::default() };
    layout.shape.regions = 3;
    let mut world = World::with(layout, Options { region: Some(1), ..Options::default() });
    (0..50).for_each(|wallet| {
        world.submit(Item::Read { wallets: [wallet].into_iter().collect(), at: ReadAt::Strong })
    });
    let by_node = world.received().into_iter().zip(&world.topology.nodes);
    assert_eq!(
        by_node.filter(|(_, node)| node.region == 1).map(|(count, _)| count).sum::<usize>(),
        50
    );
}

#[test]
fn reads_leave_a_region_that_answers_its_caller_but_is_cut_off_and_come_back_with_its_leaders() {
    let mut layout = LocalLayout { nodes: 9, ..LocalLayout::default() };
    layout.shape.regions = 3;
    let mut world = World::with(layout, Options { region: Some(1), ..Options::default() });
    let read = Item::Read { wallets: [1].into_iter().collect(), at: ReadAt::Strong };
    let (topology, local) = (world.topology.clone(), [1, 4, 7]);
    let lead = |world: &mut World, place: usize, term| {
        let groups: Vec<_> = (0..topology.sharding.groups).collect();
        let leaders = topology.placement.iter().map(|it| it.wanted[place].into()).collect();
        world.wires.hints = pb::RoutesReply {
            terms: vec![term; groups.len()],
            groups,
            leaders,
            ..Default::default()
        };
        world.run(2_000, || vec![read.clone()]);
        let before = world.received();
        world.run(100, || vec![read.clone()]);
        local.map(|node| world.received()[node] - before[node]).iter().sum::<usize>()
    };
    local.iter().for_each(|&node| world.set(node as NodeId, Mood::Holding));
    world.submit(read.clone());
    assert!(world.result().is_ok(), "even one that knows no better finds its way out");

    local.iter().for_each(|&node| world.set(node as NodeId, Mood::Healthy));
    assert_eq!([lead(&mut world, 1, 5), lead(&mut world, 0, 6)], [0, 100]);
}

#[test]
fn a_transfer_gets_past_two_nodes_that_are_cut_off_together() {
    let mut world = World::new();
    let group = world.topology.sharding.group_of(world.wallet_led_by(0));
    let line = Vec::from_iter(world.topology.succession(group));
    line[..2].iter().for_each(|&node| world.set(node, Mood::Holding));
    world.submit(world.transfer_to(0));
    assert!(world.result().is_ok());
    assert_eq!(world.received(), [1, 1, 1]);
}

#[test]
fn a_paused_or_killed_node_costs_little_and_is_used_again_when_it_returns() {
    for (mood, limit) in [(Mood::Paused, 400), (Mood::Dead, 10)] {
        let mut world = World::new();
        let item = world.transfer_to(0);
        world.run(100, || vec![item.clone()]);
        world.set(0, mood);
        world.run(3_000, || vec![item.clone()]);
        assert!(world.received()[0] < 100 + limit as usize, "it was avoided");
        world.set(0, Mood::Healthy);
        world.run(500, || vec![item.clone()]);
        let before = world.received()[0];
        world.run(100, || vec![item.clone()]);
        world.run(10, Vec::new);
        assert_eq!(world.received()[0], before + 100);
        assert_eq!(world.done.len(), 3_700, "each item completes once");
        assert!(world.slowest_success() <= Span::from_millis(limit));
    }
}

#[test]
fn a_node_that_speaks_only_for_a_moment_now_and_then_gets_no_more_work() {
    let mut world = World::new();
    let item = world.transfer_to(0);
    world.run(100, || vec![item.clone()]);
    let mut received = vec![];
    for _ in 0..4 {
        for (mood, millis) in [(Mood::Paused, 1_500), (Mood::Healthy, 100)] {
            if mood == Mood::Healthy {
                // For the ping that it has slept through.
                world.wires.events.push((0, Event::Answers(Box::default())));
            }
            world.set(0, mood);
            world.run(millis, || vec![item.clone()]);
        }
        received.push(world.received()[0]);
    }
    assert!(received.iter().all(|&it| it == received[0]), "{received:?}");
    world.run(2_100, || vec![item.clone()]);
    assert!(world.received()[0] > received[0], "it is used again once it stays well");
}

#[test]
fn a_slow_node_keeps_its_work_through_a_failover_but_not_for_ever() {
    let mut world = World::new();
    world.set(0, Mood::Holding);
    world.submit(world.transfer_to(0));
    world.run(900, Vec::new);
    assert_eq!(world.received(), [1, 0, 0]);
    assert!(world.result().is_ok());
}

#[test]
fn batches_to_a_busy_node_gather_for_the_linger() {
    for (millis, batches) in [(0, 100), (10, 10)] {
        let linger = std::time::Duration::from_millis(millis);
        let options = Options { linger, ..Options::default() };
        let mut world = World::with(LocalLayout::default(), options);
        world.set(0, Mood::Holding);
        let item = world.transfer_to(0);
        world.submit(item.clone());
        let before = world.wires.batches;
        for _ in 0..100 {
            world.wires.events = vec![(0, Event::Answers(Box::default()))];
            world.run(1, || vec![item.clone()]);
        }
        assert_eq!(world.wires.batches - before, batches);
    }
}

#[test]
fn a_sick_node_is_asked_only_if_no_other_can_be_and_until_its_routes_say_that_it_is_well() {
    let mut world = World::new();
    let says_so =
        || (0, Event::Answers(Box::new(pb::Answers { sick: true, ..Default::default() })));
    world.submit(world.transfer_to(0));
    world.wires.events.push(says_so());
    world.submit(world.transfer_to(0));
    assert_eq!((world.received()[0], world.done.len()), (1, 2));

    let elsewhere = world.transfer_to(1);
    world.run(1_500, || vec![elsewhere.clone()]);
    world.submit(world.transfer_to(0));
    assert_eq!(world.received()[0], 2);

    (1..3).for_each(|node| world.set(node, Mood::Dead));
    world.wires.events.push(says_so());
    world.submit(world.transfer_to(0));
    world.run(20, Vec::new);
    assert_eq!(world.received()[0], 3);
}

#[test]
fn a_pause_of_the_client_itself_condemns_no_node() {
    let mut world = World::new();
    world.submit(world.transfer_to(0));
    world.set(0, Mood::Paused);
    world.submit(world.transfer_to(0));
    world.run(60, Vec::new);
    world.now += Span::from_millis(600);
    world.run(5, Vec::new);
    assert_eq!(world.received(), [2, 0, 0]);
}

#[test]
fn a_node_with_a_bad_clock_is_left_at_once() {
    let mut world = World::new();
    world.set(0, Mood::Failing(Refusal::Clock(ClockRefusal::Unsynchronised).into()));
    world.submit(world.transfer_to(0));
    world.run(5, Vec::new);
    assert!(world.slowest_success() < Span::from_millis(10));
}

#[test]
fn a_transfer_is_refused_if_no_try_left_or_every_one_was_refused() {
    for mood in [Mood::Dead, Mood::Paused, overloaded(100)] {
        let mut world = World::new();
        world.set_all(mood);
        world.submit(world.transfer_to(0));
        assert!(matches!(world.result(), Err(Error::Refused(_))));
    }
}

#[test]
fn one_lost_try_makes_a_transfer_unknown_whatever_later_ones_hear() {
    let invalid = Mood::Failing(Invalid::UnknownWallet { wallet: 0 }.into());
    for later in [Mood::Dead, overloaded(100), invalid] {
        let mut world = World::new();
        world.set_all(later);
        world.set(0, Mood::Holding);
        world.wires.events.clear();
        world.submit(world.transfer_to(0));
        world.set(0, Mood::Dead);
        assert!(matches!(world.result(), Err(Error::Unknown(_))));
    }
}

#[test]
fn a_late_answer_to_an_abandoned_try_still_counts() {
    let mut world = World::new();
    world.submit(world.transfer_to(0));
    world.set_all(overloaded(60_000));
    world.set(0, Mood::Paused);
    world.submit(world.transfer_to(0));
    world.run(3_000, Vec::new);
    world.set(0, Mood::Healthy);
    assert!(world.result().is_ok());
}

#[test]
fn an_invalid_transfer_is_not_retried() {
    let mut world = World::new();
    world.set_all(Mood::Failing(Invalid::UnknownWallet { wallet: 0 }.into()));
    world.submit(world.transfer_to(0));
    assert_eq!(world.result(), Err(Invalid::UnknownWallet { wallet: 0 }.into()));
    assert_eq!(world.received(), [1, 0, 0]);
}

/// Two nodes hold a copy each, and one of them rejects its own. Then the other does as `later` says.
fn after_one_of_two_copies_is_rejected(first: usize, later: Mood) -> Result<super::Answer, Error> {
    let mut world = World::new();
    world.set_all(Mood::Holding);
    world.submit(world.transfer_to(0));
    world.run(1_500, Vec::new);
    let received = world.received();
    let holders = [0, if received[1] == 1 { 1 } else { 2 }];
    world.set(holders[first], Mood::Failing(Invalid::UnknownWallet { wallet: 0 }.into()));
    world.run([2_000, 50][first], Vec::new);
    assert!(world.done.is_empty(), "the other copy may yet take effect");
    world.set(holders[1 - first], later);
    let result = world.result();
    assert_eq!(world.received(), received, "no more copies are sent");
    assert!(world.now < Monotonic::ZERO + Span::from_secs(5), "it does not wait for its deadline");
    result
}

#[test]
fn a_rejection_of_any_try_is_passed_on_only_when_the_others_are_ruled_out() {
    let invalid = Invalid::UnknownWallet { wallet: 0 };
    for first in 0..2 {
        let after = |later| after_one_of_two_copies_is_rejected(first, later);
        for later in [Mood::Failing(invalid.into()), overloaded(100)] {
            assert_eq!(after(later), Err(invalid.into()));
        }
        for later in [Mood::Holding, Mood::Paused, Mood::Dead, Mood::Failing(Failure::Unknown)] {
            assert!(matches!(after(later), Err(Error::Unknown(_))));
        }
        assert!(after(Mood::Healthy).is_ok());
    }
}

#[test]
fn a_rejection_after_an_outage_is_not_held_for_as_long_again() {
    let options = Options { deadline: std::time::Duration::from_secs(60), ..Options::default() };
    let mut world = World::with(LocalLayout::default(), options);
    world.set_all(Mood::Failing(Failure::Unknown));
    world.submit(world.transfer_to(0));
    world.run(6_000, Vec::new);
    world.set_all(Mood::Holding);
    let holders = |world: &World| world.wires.nodes.iter().filter(|it| !it.held.is_empty()).count();
    while holders(&world) == 0 {
        world.run(1, Vec::new);
    }
    let older = world.wires.nodes.iter().position(|it| !it.held.is_empty()).unwrap();
    while holders(&world) == 1 {
        world.run(1, Vec::new);
    }
    world.set(older as NodeId, Mood::Failing(Invalid::UnknownWallet { wallet: 0 }.into()));
    let rejected_at = world.now;
    assert!(matches!(world.result(), Err(Error::Unknown(_))));
    assert!(world.now - rejected_at < Span::from_secs(1), "it took {}", world.now - rejected_at);
}

#[test]
fn a_rejection_does_not_wait_for_a_copy_that_can_no_longer_be_ruled_out() {
    for (before, after) in
        [(Mood::Dead, Mood::Dead), (Mood::Holding, Mood::Failing(Failure::Unknown))]
    {
        let mut world = World::new();
        world.set_all(Mood::Holding);
        world.submit(world.transfer_to(0));
        world.run(1_500, Vec::new);
        let second = if world.received()[1] == 1 { 1 } else { 2 };
        world.run(1_400, Vec::new);
        assert_eq!(world.received(), [1, 1, 1]);
        world.set(second, before);
        world.run(1, Vec::new);
        world.set(0, Mood::Failing(Invalid::UnknownWallet { wallet: 0 }.into()));
        world.run(1, Vec::new);
        world.set(second, after);
        assert!(matches!(world.result(), Err(Error::Unknown(_))));
        assert!(world.now < Monotonic::ZERO + Span::from_secs(4));
    }
}

/// Nodes answer the copies in any order and with anything, and are killed and paused meanwhile.
#[test]
fn a_transfer_is_unknown_just_when_a_copy_has_not_been_ruled_out() {
    let timestamp = Timestamp::from_nanos(1);
    let replies = [
        Reply::Failed(Invalid::UnknownWallet { wallet: 0 }.into()),
        Reply::Failed(Overload::SlowLeader.refusal().into()),
        Reply::Failed(Overload::Lasting.refusal().into()),
        Reply::Failed(Refusal::NoWitness.into()),
        Reply::Failed(Failure::Unknown),
        Reply::Transfer(Outcome::confirmed(timestamp)),
        Reply::Conflict,
    ];
    let mut rejected_after_copies = 0;
    for seed in 0..500 {
        let (mut world, mut rng) = (World::new(), SmallRng::seed_from_u64(seed));
        world.set_all(Mood::Holding);
        world.submit(world.transfer_to(0));
        let (mut ruled_out, mut is_decided) = (0, false);
        while world.done.is_empty() {
            assert!(world.now <= Monotonic::ZERO + Span::from_millis(10_001), "seed {seed} hangs");
            let node = rng.random_range(0..3);
            let Node { mood, held, .. } = &mut world.wires.nodes[usize::from(node)];
            match rng.random_range(0..3_000) {
                0 => {
                    let mood =
                        [Mood::Holding, Mood::Paused, Mood::Dead][rng.random_range(0..3)].clone();
                    world.set(node, mood)
                }
                1..8 if *mood == Mood::Holding && !held.is_empty() => {
                    let (tag, _) = held.remove(rng.random_range(0..held.len()));
                    let (kind, mut answers) = (rng.random_range(0..7), AnswersBuilder::default());
                    answers.push(tag, replies[kind].clone());
                    world.wires.events.push((node, Event::Answers(Box::new(answers.take()))));
                    ruled_out += usize::from(kind < 4);
                    is_decided = kind > 4;
                }
                _ => {}
            }
            world.run(1, Vec::new);
        }
        let (sent, result) = (world.received().iter().sum::<usize>(), world.result());
        assert_eq!(matches!(result, Ok(_) | Err(Error::Conflict)), is_decided, "seed {seed}");
        let is_unknown = matches!(result, Err(Error::Unknown(_)));
        assert_eq!(is_unknown, !is_decided && ruled_out < sent, "seed {seed}: {result:?}");
        rejected_after_copies += usize::from(sent > 1 && matches!(result, Err(Error::Invalid(_))));
    }
    assert!(rejected_after_copies > 10);
}

/// The node takes that long over one transfer, and ends it as `answer` says.
fn answer_after(world: &mut World, millis: u32, answer: Mood) {
    world.set(0, Mood::Holding);
    world.submit(world.transfer_to(0));
    world.run(millis, Vec::new);
    world.set(0, answer);
    world.run(3, Vec::new);
}

fn wait_for_a_paused_node(mut world: World) -> Span {
    world.done.clear();
    world.set(0, Mood::Paused);
    world.submit(world.transfer_to(0));
    world.run(1_000, Vec::new);
    world.slowest_success()
}

#[test]
fn a_slow_rejection_does_not_slow_a_later_failover() {
    for idle in [0, 60_000] {
        let mut world = World::new();
        answer_after(&mut world, 500, Mood::Failing(Invalid::UnknownWallet { wallet: 0 }.into()));
        world.run(idle, Vec::new);
        let wait = wait_for_a_paused_node(world);
        assert!(wait <= Span::from_millis(250), "it waits for {wait}");
    }
}

#[test]
fn a_slow_outcome_does_not_slow_a_later_failover() {
    for (quick_answers, idle) in [(0, 60_000), (0, 5_000), (6, 0)] {
        let mut world = World::new();
        answer_after(&mut world, 500, Mood::Healthy);
        for _ in 0..quick_answers {
            world.run(1_000, Vec::new);
            answer_after(&mut world, 30, Mood::Healthy);
        }
        world.run(idle, Vec::new);
        let wait = wait_for_a_paused_node(world);
        assert!(wait <= Span::from_millis(250), "it waits for {wait}");
    }
}

#[test]
fn a_failover_just_after_a_slow_outcome_is_within_the_promise() {
    let mut world = World::new();
    answer_after(&mut world, 500, Mood::Healthy);
    let wait = wait_for_a_paused_node(world);
    assert!(wait <= Span::from_millis(250), "it waits for {wait}");
}

#[test]
fn a_node_that_stays_slow_keeps_its_work_through_short_silences() {
    let mut world = World::new();
    for _ in 0..30 {
        answer_after(&mut world, 500, Mood::Healthy);
        world.set(0, Mood::Paused);
        world.submit(world.transfer_to(0));
        world.run(200, Vec::new);
        world.set(0, Mood::Healthy);
        world.run(3, Vec::new);
    }
    assert_eq!(world.received(), [60, 0, 0]);
}

#[test]
fn a_retry_waits_for_the_nodes_hint() {
    let mut world = World::new();
    world.set(0, overloaded(700));
    world.submit(world.transfer_to(0));
    world.run(690, Vec::new);
    assert_eq!(world.received(), [1, 0, 0]);
    world.set(0, Mood::Healthy);
    assert!(world.result().is_ok());
}

#[test]
fn overload_is_not_amplified_and_its_backlog_drains_afterwards() {
    let mut world = World::new();
    world.set_all(overloaded(1));
    let load = vec![world.transfer_to(0); 50];
    world.run(2_000, || load.clone());
    let retries = world.received()[0] - 100_000;
    assert!(retries <= Budget::RETRIES_MAX as usize + 500, "{retries} retries");

    world.set_all(Mood::Healthy);
    world.run(1_000, || load.clone());
    world.run(5, Vec::new);
    assert_eq!(world.done.len(), 150_000);
    world.slowest_success();
}

#[test]
fn a_backlog_whose_oldest_are_expiring_still_drains_at_full_speed() {
    let mut world = World::new();
    world.on_the_way.resize_with(20, Vec::new);
    world.set_all(overloaded(50));
    let load = vec![world.transfer_to(0); 20];
    world.run(10_500, || load.clone());
    world.set_all(Mood::Healthy);
    world.done.clear();
    world.run(10_000, Vec::new);
    let served = world.done.iter().filter(|(_, done)| done.result.is_ok()).count();
    assert!(served > 150_000, "{served} of about 200,000");
}

#[test]
fn a_node_that_is_slow_with_everything_is_soon_not_asked_twice() {
    let mut world = World::new();
    let item = world.transfer_to(0);
    let round = |world: &mut World| {
        let before: usize = world.received().iter().sum();
        world.set_all(Mood::Holding);
        world.run(100, || vec![item.clone()]);
        world.run(1_500, Vec::new);
        world.set_all(Mood::Healthy);
        world.run(5, Vec::new);
        world.received().iter().sum::<usize>() - before
    };
    assert_eq!([round(&mut world), round(&mut world)], [200, 100]);
}
