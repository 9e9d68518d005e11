//! Disks that are slow, and stay so, cost only time: progress is judged while the fault lasts.

use meridian_engine::Limits;
use meridian_model::*;
use meridian_sim::{CallId, Cut, Fault, Loss, Options, Shape, Violation, Weather, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const FOR_GOOD: Span = Span::from_secs(600);
const CALLERS: u64 = 6;

fn slow(node: NodeId, millis: i64) -> Fault {
    Fault::SlowSyncs { node, by: Span::from_millis(millis), length: FOR_GOOD }
}

fn payment(caller: u64, round: u64) -> Request {
    let legs = [Leg { wallet: 2 * caller, change: -1 }, Leg { wallet: 2 * caller + 1, change: 1 }];
    let transfer =
        Transfer::new((1 + round).into(), None, legs.into_iter().collect(), None, "".into());
    Request::Transfer(transfer.unwrap())
}

/// Each caller sends three transfers in turn, each again and again until it is confirmed.
fn payments_go_on(seed: u64, faults: &[Fault]) -> Result<(), Violation> {
    payments_go_on_within(Limits::default(), seed, faults)
}

fn payments_go_on_within(limits: Limits, seed: u64, faults: &[Fault]) -> Result<(), Violation> {
    let shape = Shape { groups: 6, limits, ..Shape::default() };
    let mut world = World::new(shape, seed, Options::default());
    let front = Endpoint { node: 2, lane: 0 };
    world.run_for(SECOND * 8)?;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in 0..2 * CALLERS {
        world.ask(front, Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(SECOND * 2)?;
    faults.iter().for_each(|fault| world.inject(fault.clone()));
    world.run_for(SECOND * 2)?;

    let (began, mut callers) = (world.now(), [(0, None::<usize>); CALLERS as usize]);
    while callers.iter().any(|&(confirmed, _)| confirmed < 3) {
        let elections = world.coverage()["elections"];
        assert!(
            world.now() - began < SECOND * 45,
            "{faults:?}: {callers:?} after {elections} elections"
        );
        for (caller, (confirmed, call)) in (0..).zip(&mut callers).filter(|it| it.1.0 < 3) {
            match call.map(|call| world.calls()[call].reply()) {
                Some(None) => {}
                Some(Some(Reply::Transfer(_))) => (*confirmed, *call) = (*confirmed + 1, None),
                _ => {
                    *call = Some(world.calls().len());
                    world.ask(front, payment(caller, *confirmed));
                }
            }
        }
        world.run_for(Span::from_millis(250))?;
    }
    Ok(())
}

#[test]
fn payments_go_on_while_all_disks_stay_slow() -> Result<(), Violation> {
    for (seed, millis) in (1..).zip([300, 600, 800, 1_000]) {
        payments_go_on(seed, &[0, 1, 2].map(|node| slow(node, millis)))?;
    }
    Ok(())
}

#[test]
fn payments_go_on_when_two_slow_syncs_hold_more_than_a_stalled_disk_may() -> Result<(), Violation> {
    let limits = Limits { unsaved_bytes: 500, ..Limits::default() };
    for (seed, millis) in (1..).zip([300, 600, 800]) {
        payments_go_on_within(limits, seed, &[0, 1, 2].map(|node| slow(node, millis)))?;
    }
    Ok(())
}

#[test]
fn payments_go_on_when_syncs_of_seconds_hold_more_than_the_limit() {
    let limits = Limits { unsaved_bytes: 500, ..Limits::default() };
    payments_go_on_within(limits, 1, &[0, 1, 2].map(|node| slow(node, 2_500))).unwrap();
}

#[test]
fn payments_go_on_while_one_disk_stays_slow_beside_a_dead_node() -> Result<(), Violation> {
    for (seed, millis) in (1..).zip([300, 500, 800, 1_000]) {
        let dead = Fault::Crash { node: 0, loss: Loss::Unsynced, length: FOR_GOOD };
        payments_go_on(seed, &[slow(1, millis), dead])?;
    }
    Ok(())
}

#[test]
fn a_leader_is_elected_while_all_disks_are_slow() -> Result<(), Violation> {
    for (seed, millis) in (1..).zip([600, 800, 1_000, 1_500]) {
        let dead = Fault::Crash { node: 0, loss: Loss::Unsynced, length: FOR_GOOD };
        payments_go_on(seed, &[slow(1, millis), slow(2, millis), dead])?;
    }
    Ok(())
}

/// A leader waits long for a majority that needs a hung disk. Once it has stepped down, it must not wait as long again.
#[test]
fn a_group_serves_soon_after_the_node_beside_a_hung_disk_is_back() -> Result<(), Violation> {
    let mut world = World::new(Shape { groups: 6, ..Shape::default() }, 1, Options::default());
    let front = Endpoint { node: 2, lane: 0 };
    world.run_for(SECOND * 8)?;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in 0..2 * CALLERS {
        world.ask(front, Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(SECOND * 2)?;
    let hung = Fault::SlowDisk { node: 0, length: FOR_GOOD };
    let killed = Fault::Kill { node: 1, loss: Loss::Unsynced, length: SECOND * 20 };
    for (fault, rounds) in [(hung, 0..15), (killed, 15..35)] {
        world.inject(fault);
        for round in rounds {
            (0..CALLERS).for_each(|caller| _ = world.ask(front, payment(caller, round)));
            world.run_for(SECOND)?;
        }
    }
    world.run_for(SECOND * 3)?;
    let calls = (0..CALLERS).map(|caller| world.ask(front, payment(caller, 35)).unwrap());
    let calls: Vec<_> = calls.collect();
    world.run_for(SECOND)?;
    for call in calls {
        let reply = world.calls()[call].reply();
        assert!(matches!(reply, Some(Reply::Transfer(_))), "{reply:?}");
    }
    Ok(())
}

/// Under a light load, a follower whose answers wait for its disk has nothing else to say.
#[test]
fn a_quiet_group_keeps_its_leader_on_slow_disks() -> Result<(), Violation> {
    for (seed, millis) in (1..).zip([600, 800, 1_000, 1_500]) {
        let shape = Shape { nodes: 7, groups: 1, ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(SECOND * 10)?;
        let leader = world.leader_of(0).expect("it has a leader");
        (0..7).for_each(|node| world.inject(slow(node, millis)));
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1, overdraft_limit: 0 };
        for wallet in 0..10 {
            let front = Endpoint { node: leader, lane: 0 };
            world.ask(front, Request::Open { terms, wallets: vec![wallet] });
            world.run_for(SECOND * 4)?;
        }
        assert_eq!(world.coverage()["quorum_lost"], 0, "{millis} ms");
        assert_eq!(world.replicas_on(leader)[0].wallets, 10, "{millis} ms");
    }
    Ok(())
}

/// Disks that write nothing but votes do not show how slow they are, so the one quick candidate
/// stands again and again before they come.
#[test]
fn a_candidate_comes_to_wait_for_votes_that_take_slow_syncs() -> Result<(), Violation> {
    for seed in 1..=5 {
        let shape =
            Shape { nodes: 5, replicas: 5, groups: 1, real_store: false, ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(SECOND * 10)?;
        let leader = world.leader_of(0).expect("it has a leader");
        let quick = world.topology().placement[0].wanted[2];
        (0..5).filter(|&it| it != quick).for_each(|node| world.inject(slow(node, 2_000)));
        world.inject(Fault::Crash { node: leader, loss: Loss::Unsynced, length: FOR_GOOD });
        let began = world.now();
        while world.leader_of(0).is_none() {
            assert!(world.now() - began < SECOND * 45, "seed {seed}: nobody is elected");
            world.run_for(Span::from_millis(100))?;
        }
    }
    Ok(())
}

/// The candidate's vote, its voters' and its first entry take a sync each, and no election is wasted.
#[test]
fn an_idle_group_on_slow_disks_keeps_the_first_leader_that_it_elects() -> Result<(), Violation> {
    for (seed, nodes, millis) in [(1, 5, 1_000), (12, 5, 1_000), (8, 5, 500), (1, 3, 1_000)] {
        let shape = Shape { nodes, replicas: nodes.into(), groups: 1, ..Shape::default() };
        let mut world = World::new(Shape { real_store: false, ..shape }, seed, Options::default());
        world.run_for(SECOND * 10)?;
        let dead = world.leader_of(0).expect("it has a leader");
        let term = world.replicas_on(dead)[0].term;
        (0..nodes).for_each(|node| world.inject(slow(node, millis)));
        world.inject(Fault::Crash { node: dead, loss: Loss::Unsynced, length: FOR_GOOD });
        world.run_for(Span::from_millis(3 * millis + 300))?;
        let leader = world.leader_of(0).expect("one election is enough");
        world.run_for(SECOND * 60)?;
        assert_eq!(world.leader_of(0), Some(leader));
        assert_eq!(world.replicas_on(leader)[0].term, term + 1);
    }
    Ok(())
}

/// An idle group, with a node for each of these syncs. Within 20 s of the faults it has a leader,
/// which stays, or hands over once to a quicker disk.
fn settles(syncs: &[i64], faults: &[Fault]) -> Result<(), Violation> {
    for seed in 1..=8 {
        let nodes = syncs.len() as NodeId;
        let shape = Shape { nodes, replicas: nodes.into(), groups: 1, ..Shape::default() };
        let mut world = World::new(Shape { real_store: false, ..shape }, seed, Options::default());
        world.run_for(SECOND * 10)?;
        (0..).zip(syncs).for_each(|(node, &millis)| world.inject(slow(node, millis)));
        faults.iter().for_each(|fault| world.inject(fault.clone()));
        world.run_for(SECOND * 20)?;
        let leader = world.leader_of(0).expect("somebody leads");
        let term = world.replicas_on(leader)[0].term;
        let handovers = world.coverage()["handovers"];
        world.run_for(SECOND * 40)?;
        let handovers = world.coverage()["handovers"] - handovers;
        let terms = world.replicas_on(leader)[0].term - term;
        assert!(terms == handovers && terms <= 1, "seed {seed}: {terms} more terms");
    }
    Ok(())
}

fn killed(node: NodeId, length: Span) -> Fault {
    Fault::Kill { node, loss: Loss::Unsynced, length }
}

#[test]
fn the_quick_disk_of_a_deaf_voter_does_not_hurry_the_others() -> Result<(), Violation> {
    let cut = Cut { from: vec![1, 2], to: vec![0], delays: false };
    settles(&[0, 0, 2_000], &[Fault::Cut { cut, length: FOR_GOOD }])
}

/// Each leader's first write stalls, while its idle peers look well.
#[test]
fn the_lead_does_not_go_round_among_idle_slow_disks() -> Result<(), Violation> {
    let faults = [killed(3, FOR_GOOD), killed(0, Span::from_millis(500))];
    settles(&[864, 543, 1_964, 1_206, 942], &faults)?;
    settles(&[1_971, 1_947, 535, 496, 27], &faults)
}

#[test]
fn quick_voters_wait_for_the_slow_vote_that_they_need() -> Result<(), Violation> {
    settles(&[0, 0, 599, 150, 1_409], &[killed(0, FOR_GOOD), killed(1, FOR_GOOD)])?;
    settles(&[0, 2_000, 0, 0, 2_000], &[killed(0, FOR_GOOD), killed(2, FOR_GOOD)])
}

#[test]
fn an_idle_node_gets_its_group_back_once_its_disk_is_quick_again() -> Result<(), Violation> {
    let shape = Shape { groups: 1, real_store: false, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    world.run_for(SECOND * 10)?;
    world.inject(Fault::SlowSyncs { node: 0, by: SECOND, length: SECOND * 20 });
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1, overdraft_limit: 0 };
    world.ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets: vec![0] });
    world.run_for(SECOND * 20)?;
    assert_eq!((world.leader_of(0) == Some(0), world.coverage()["handovers"]), (false, 1));
    world.run_for(SECOND * 10)?;
    assert_eq!(world.leader_of(0), Some(0));
    Ok(())
}

/// What lay behind the hung disk comes all at once, and in some groups both survivors then stand in one term.
#[test]
fn a_split_vote_does_not_wait_for_a_disk_that_no_longer_hangs() -> Result<(), Violation> {
    for (seed, later) in (1..=24).map(|seed| (seed, Span::from_millis(250 * (seed as i64 % 5)))) {
        let shape = Shape { groups: 6, real_store: false, ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(SECOND * 10)?;
        world.inject(Fault::SlowDisk { node: 1, length: later + SECOND * 30 });
        world.run_for(later)?;
        world.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: FOR_GOOD });
        world.run_for(SECOND * 31)?;
        assert!((0..6).all(|group| world.leader_of(group).is_some()), "seed {seed}");
    }
    Ok(())
}

/// Copies of one payment, sent more often than it can be tried.
struct Copies {
    world: World,
    front: Endpoint,
    caller: u64,
    sent: Vec<CallId>,
}

impl Copies {
    /// With no balance for the payee, that has no wallet.
    fn new(lanes: u16, payee: Option<i64>, is_in_one_group: bool) -> Result<Self, Violation> {
        let shape = Shape { groups: 6, lanes, ..Shape::default() };
        let mut world = World::new(shape, 1, Options::default());
        world.run_for(SECOND * 8)?;
        let sharding = world.topology().sharding;
        let is_local = |it: &u64| sharding.group_of(2 * it) == sharding.group_of(2 * it + 1);
        let caller = (0..).find(|it| is_local(it) == is_in_one_group).unwrap();
        let mut copies = Self { world, front: Endpoint { node: 2, lane: 0 }, caller, sent: vec![] };
        copies.open(2 * caller, 100);
        payee.inspect(|&balance| copies.open(2 * caller + 1, balance));
        copies.world.run_for(SECOND * 2)?;
        Ok(copies)
    }

    fn leader_of(&self, wallet: WalletId) -> Endpoint {
        let group = self.world.topology().sharding.group_of(wallet);
        self.world.topology().endpoint(self.world.leader_of(group).expect("it is led"), group)
    }

    fn on_slow_disks(mut self) -> Self {
        (0..3).for_each(|node| self.world.inject(slow(node, 660)));
        self
    }

    fn open(&mut self, wallet: WalletId, opening_balance: i64) {
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance, overdraft_limit: 0 };
        self.world.ask(self.front, Request::Open { terms, wallets: vec![wallet] });
    }

    fn send_one(&mut self) {
        self.sent.extend(self.world.ask(self.front, payment(self.caller, 0)));
    }

    /// A front refuses a share of the requests for a slow leader at once. Those are sent again.
    fn send_until_admitted(&mut self) -> Result<(), Violation> {
        for _ in 0..20 {
            self.send_one();
            self.world.run_for(Span::from_micros(100))?;
            let reply = self.world.calls().last().and_then(|it| it.reply());
            if reply != Some(&Reply::Failed(Overload::SlowLeader.refusal().into())) {
                return Ok(());
            }
            self.sent.pop();
        }
        panic!("it is always refused")
    }

    fn rejected(&mut self) -> Result<Vec<bool>, Violation> {
        self.world.run_for(SECOND * 6)?;
        let replies = self.sent.iter().map(|&it| self.world.calls()[it].reply());
        Ok(replies.map(|it| matches!(it, Some(Reply::Failed(Failure::Invalid(_))))).collect())
    }
}

/// A client that has one try without an answer must say `unknown`, whatever its others were told.
#[test]
fn every_copy_of_an_invalid_transfer_is_rejected_on_slow_disks() -> Result<(), Violation> {
    for (payee, is_in_one_group) in [(None, false), (Some(i64::MAX), false), (Some(i64::MAX), true)]
    {
        let mut copies = Copies::new(1, payee, is_in_one_group)?.on_slow_disks();
        for _ in 0..60 {
            copies.send_until_admitted()?;
            copies.world.run_for(Span::from_millis(500))?;
        }
        let rejected = copies.rejected()?;
        assert!(!rejected.contains(&false), "a copy was not rejected in time: {rejected:?}");
        copies.world.judge()?;
    }
    Ok(())
}

/// No copy waits for as long as a try takes.
#[test]
fn a_wrong_currency_is_told_to_a_caller_whose_deadlines_are_shorter_than_two_syncs()
-> Result<(), Violation> {
    let mut copies = Copies::new(1, None, false)?;
    let terms = Terms { currency: Currency(*b"USD"), opening_balance: 0, overdraft_limit: 0 };
    copies.world.ask(copies.front, Request::Open { terms, wallets: vec![2 * copies.caller + 1] });
    copies.world.run_for(SECOND)?;
    let (mut copies, deadline) = (copies.on_slow_disks(), Span::from_millis(900));
    for _ in 0..10 {
        copies.sent.extend(copies.world.ask_within(
            copies.front,
            payment(copies.caller, 0),
            deadline,
        ));
        copies.world.run_for(deadline)?;
    }
    assert!(copies.rejected()?.contains(&true));
    copies.world.judge()
}

/// The word that the wallet is unknown is held up, and meanwhile it is opened and a second copy is sent.
#[test]
fn a_copy_does_not_share_a_rejection_that_is_older_than_itself() -> Result<(), Violation> {
    let (mut copies, ms) = (Copies::new(1, None, false)?, Span::from_millis);
    let payee = 2 * copies.caller + 1;
    let (owner, other) = (copies.leader_of(payee - 1).node, copies.leader_of(payee).node);
    copies.front.node = 3 - owner - other;
    let cut = Cut { from: vec![other], to: vec![owner], delays: true };
    copies.world.inject(Fault::Cut { cut, length: ms(80) });
    copies.send_one();
    copies.world.run_for(ms(20))?;
    copies.open(payee, 0);
    copies.world.run_for(ms(30))?;
    assert!(matches!(copies.world.calls().last().unwrap().reply(), Some(Reply::Opened { .. })));
    copies.send_one();
    assert_eq!(copies.rejected()?, [true, false]);
    assert_eq!(copies.world.coverage()["joins"], 1);
    copies.world.judge()
}

/// It waits between two that are invalid, so it is there before the try of the newer one begins.
#[test]
fn a_copy_with_other_content_does_not_share_a_rejection() -> Result<(), Violation> {
    let mut copies = Copies::new(1, None, false)?;
    let (payer, second_payer, payee) = (2 * copies.caller, 1_001, 1_000);
    copies.open(second_payer, 100);
    copies.open(payee, 0);
    copies.world.run_for(SECOND)?;
    // With two payers they are not hasty, and so reach the leader once each and in this order.
    let send = |copies: &mut Copies, payee| {
        let legs = [(payer, -1), (second_payer, -1), (payee, 2)];
        let legs = legs.into_iter().map(|(wallet, change)| Leg { wallet, change });
        let transfer = Transfer::new(1, None, legs.collect(), None, "".into()).unwrap();
        copies.sent.extend(copies.world.ask(copies.front, Request::Transfer(transfer)));
    };
    let unknown = payer + 1;
    send(&mut copies, unknown);
    send(&mut copies, payee);
    copies.world.run_for(Span::from_micros(300))?;
    send(&mut copies, unknown);
    assert_eq!(copies.rejected()?, [true, false, true]);
    assert_eq!(copies.world.coverage()["joins"], 2);
    copies.world.judge()
}

/// With one payer they are hasty, and may reach the leader in any order. One that follows the valid copy is a conflict.
#[test]
fn a_hasty_copy_with_other_content_does_not_share_a_rejection() -> Result<(), Violation> {
    for gap in [0, 100, 300, 1_000, 3_000].map(Span::from_micros) {
        let mut copies = Copies::new(1, None, false)?;
        let (payer, payee) = (2 * copies.caller, 1_000);
        copies.open(payee, 0);
        copies.world.run_for(SECOND)?;
        let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
        let valid = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
        copies.send_one();
        copies.sent.extend(copies.world.ask(copies.front, Request::Transfer(valid)));
        copies.world.run_for(gap)?;
        copies.send_one();
        assert!(!copies.rejected()?[1], "{gap}");
        let replies =
            Vec::from_iter(copies.sent.iter().map(|&it| copies.world.calls()[it].reply()));
        assert!(
            matches!(replies[1], Some(Reply::Transfer(it)) if it.reason.is_none()),
            "{replies:?}"
        );
        for other in [replies[0], replies[2]] {
            assert!(
                matches!(other, Some(Reply::Conflict | Reply::Failed(Failure::Invalid(_)))),
                "{replies:?}"
            );
        }
        copies.world.judge()?;
    }
    Ok(())
}

/// Each request reaches the leader again after the payee has made room.
#[test]
fn no_copy_that_shared_a_rejection_takes_effect_later() -> Result<(), Violation> {
    for is_in_one_group in [false, true] {
        let mut copies = Copies::new(2, Some(i64::MAX), is_in_one_group)?;
        let (payer, payee) = (2 * copies.caller, 2 * copies.caller + 1);
        // Only what passes between two lanes is echoed.
        let leader = copies.leader_of(payer);
        copies.front = Endpoint { lane: 1 - leader.lane, ..leader };
        let (ms, front) = (Span::from_millis, copies.front);
        let weather = Weather { echo: Some(ms(80)), ..Weather::default() };
        copies.world.inject(Fault::Weather { weather, length: ms(20) });
        (0..4).for_each(|_| copies.send_one());
        copies.world.run_for(ms(40))?;
        let legs = [Leg { wallet: payer, change: 5 }, Leg { wallet: payee, change: -5 }];
        let refund = Transfer::new(9, None, legs.into_iter().collect(), None, "".into());
        let refund = copies.world.ask(front, Request::Transfer(refund.unwrap())).unwrap();
        copies.world.run_for(ms(30))?;
        assert!(matches!(copies.world.calls()[refund].reply(), Some(Reply::Transfer(_))));
        assert_eq!(copies.rejected()?, [true; 4]);
        copies.world.judge()?;
        assert!(copies.world.coverage()["rejections_repeated"] >= 4);
    }
    Ok(())
}

/// Each survivor asks for the other's pre-vote before it hears that the other stands.
#[test]
fn far_apart_voters_on_slow_disks_do_not_split_their_vote() {
    for seed in 1..=8 {
        let (wan_delay, real_store) = (Span::from_millis(400), false);
        let shape = Shape { regions: 3, groups: 1, wan_delay, real_store, ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(SECOND * 85).unwrap();
        let term = world.replicas_on(world.leader_of(0).expect("it has a leader"))[0].term;
        (0..3).for_each(|node| world.inject(slow(node, 2_000)));
        world.inject(killed(0, FOR_GOOD));
        world.inject(killed(1, Span::from_millis(500)));
        world.run_for(Span::from_millis(20_500)).unwrap();
        let has_split = world.replicas_on(2)[0].term > term + 1;
        assert!(world.leader_of(0).is_some() && !has_split, "no leader 20 s after the restart");
    }
}

/// A transfer of five legs names a wallet that does not exist. Three tries have a deadline that is shorter than a sync,
/// and the fourth has time enough. Each begins `gap` after the last has ended. Returns whether any is rejected.
fn is_rejected_across_regions(gap: Span, payees_balance: i64) -> Result<bool, Violation> {
    let shape = Shape { regions: 3, lanes: 2, real_store: false, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    world.run_for(SECOND * 8)?;
    for (wallet, opening_balance) in [(101, 999), (103, payees_balance), (104, 999), (105, 999)] {
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance, overdraft_limit: 0 };
        world.ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets: vec![wallet] });
    }
    world.run_for(SECOND * 2)?;
    (0..3).for_each(|node| world.inject(slow(node, 700)));
    world.run_for(SECOND * 5)?;
    let legs = (101..).zip([1, 0, 2, -2, -1]).map(|(wallet, change)| Leg { wallet, change });
    let request =
        Request::Transfer(Transfer::new(1, None, legs.collect(), None, "".into()).unwrap());
    let hasty = (0, Span::from_millis(590));
    for (node, left) in [hasty, hasty, hasty, (1, Span::MAX)] {
        // On such disks a front turns some requests away at random, and at once. Those are no tries.
        let turned_away = Reply::Failed(Overload::SlowLeader.refusal().into());
        let (mut reply, mut sendings) = (turned_away.clone(), 0..20);
        while reply == turned_away && sendings.next().is_some() {
            let call = world.ask_within(Endpoint { node, lane: 0 }, request.clone(), left).unwrap();
            while world.calls()[call].end.is_none() {
                world.run_for(Span::from_millis(10))?;
            }
            reply = world.calls()[call].reply().unwrap().clone();
        }
        if matches!(reply, Reply::Failed(Failure::Invalid(_))) {
            return Ok(true);
        }
        world.run_for(gap)?;
    }
    Ok(false)
}

/// A try that has time enough is rejected in under 2 s if it comes alone.
#[test]
fn slow_disks_across_regions_keep_no_rejection_from_its_caller() {
    for gap in (400..2_000).step_by(50).map(Span::from_millis) {
        assert!(
            is_rejected_across_regions(gap, 999).unwrap(),
            "every try ends unknown, {gap} apart"
        );
    }
}

/// That payee's group aborts each first attempt, and asks for a trial, before the missing wallet's group has voted.
#[test]
fn slow_disks_keep_no_rejection_from_a_caller_that_also_pays_a_nearly_full_wallet() {
    for gap in (400..2_000).step_by(200).map(Span::from_millis) {
        assert!(
            is_rejected_across_regions(gap, i64::MAX - 9).unwrap(),
            "every try ends unknown, {gap} apart"
        );
    }
}

/// Each try outlasts its recent timestamp and moves back, and from there it must still come to the present.
#[test]
fn a_stale_read_of_a_missing_wallet_is_invalid_on_slow_disks() -> Result<(), Violation> {
    for age in [SECOND, Span::MAX] {
        let mut world = World::new(Shape::default(), 1, Options::default());
        world.run_for(SECOND * 8)?;
        world.node_ids().for_each(|node| world.inject(slow(node, 600)));
        world.run_for(SECOND * 5)?;
        for node in world.node_ids() {
            let read =
                Request::Balances { wallets: [7].into_iter().collect(), at: ReadAt::Stale(age) };
            let call = world.calls().len();
            world.ask(Endpoint { node, lane: 0 }, read);
            world.run_for(SECOND * 10)?;
            let missing = Reply::Failed(Invalid::UnknownWallet { wallet: 7 }.into());
            assert_eq!(world.calls()[call].reply(), Some(&missing), "node {node}, {age} old");
        }
    }
    Ok(())
}
