//! Riders must never wait for each other in a circle. Only the leader that opened an attempt may
//! give it up, so a circle that outlived its openers would block its wallets for ever. Nor may
//! a debit wait for something that has already happened.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Options, Shape, Violation, Weather, World};
use meridian_time::Span;

const MOMENT: Span = Span::from_millis(5);

struct Story {
    world: World,
    transfers: u128,
}

impl Story {
    fn wallet(&self, group: GroupId, nth: usize) -> WalletId {
        let sharding = self.world.topology().sharding;
        (0..).filter(|&wallet| sharding.group_of(wallet) == group).nth(nth).unwrap()
    }

    fn ask(&mut self, node: NodeId, request: Request) -> Result<(), Violation> {
        self.world.ask(Endpoint { node, lane: 0 }, request);
        self.world.run_for(MOMENT)
    }

    /// The first leg is the owner's.
    fn send(&mut self, node: NodeId, legs: &[(WalletId, i64)]) -> Result<(), Violation> {
        self.transfers += 1;
        let owner = Some(legs[0].0);
        let legs = legs.iter().map(|&(wallet, change)| Leg { wallet, change }).collect();
        let transfer = Transfer::new(self.transfers, owner, legs, None, "".into());
        self.ask(node, Request::Transfer(transfer.unwrap()))
    }

    fn cut(&mut self, from: &[NodeId], to: &[NodeId], delays: bool, length: Span) {
        let cut = Cut { from: from.to_vec(), to: to.to_vec(), delays };
        self.world.inject(Fault::Cut { cut, length });
    }

    fn count(&self, what: &str) -> u64 {
        self.world.coverage().get(what).copied().unwrap_or(0)
    }
}

#[test]
fn a_debit_that_was_claimed_and_lost_does_not_ride_on_its_own_credit() -> Result<(), Violation> {
    let shape = Shape { nodes: 9, groups: 3, ..Shape::default() };
    let mut story = Story { world: World::new(shape, 1, Options::default()), transfers: 0 };
    story.world.run_for(Span::from_secs(5))?;
    let [a, b, c] = [0, 1, 2].map(|group| story.world.leader_of(group).unwrap());
    let [alice, bob, carol] = [0, 1, 2].map(|group| story.wallet(group, 0));
    let (dave, erin) = (story.wallet(1, 1), story.wallet(1, 2));
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in [alice, bob, carol, dave, erin] {
        story.ask(a, Request::Open { terms, wallets: vec![wallet] })?;
    }
    story.world.run_for(Span::from_secs(1))?;

    // A transfer of Alice's loses Dave's money to an older one, which makes her group careful.
    story.world.inject(Fault::SlowDisk { node: c, length: MOMENT * 4 });
    story.cut(&[c], &[b], true, MOMENT * 4);
    story.send(b, &[(dave, -100), (carol, 100)])?;
    story.send(a, &[(alice, -1), (dave, -100), (carol, 101)])?;
    story.world.run_for(MOMENT * 20)?;
    assert!(story.count("contended_votes") > 0);

    // Bob's leader is cut off and replaced, and neither it nor Alice's hears of that yet.
    let followers = story.world.topology().placement[1].wanted[1..].to_vec();
    story.cut(&[b], &followers, false, Span::from_secs(3));
    story.cut(&followers, &[b], false, Span::from_secs(3));
    let unheard_until = story.world.now() + Span::from_millis(700);
    story.cut(&followers, &[a], true, unheard_until - story.world.now());
    story.world.run_for(unheard_until - story.world.now() - MOMENT * 3)?;
    let handover_target =
        story.world.leader_of(1).filter(|&node| node != b).expect("it was replaced");

    // The new leader lets Bob spend all he has. The old one admits the same money for Alice's
    // transfer, so its credit to Carol lends, and Carol pays Bob out of it.
    story.send(handover_target, &[(bob, -100), (erin, 100)])?;
    story.send(a, &[(alice, -1), (bob, -100), (carol, 101)])?;
    story.send(c, &[(carol, -300), (bob, 300)])?;
    assert_eq!(story.count("rides"), 1);

    // Alice's Prepare goes to the new leader, where only that payment could cover it.
    story.world.run_for(MOMENT * 2)?;
    for node in [a, c] {
        story.world.inject(Fault::Stop { node, notice: MOMENT * 20, length: Span::from_secs(1) });
    }
    story.world.run_for(Span::from_secs(30))?;
    assert_eq!(story.world.unsettled(), None);
    story.world.judge()
}

/// A lively wallet puts a decline off until the clock says that it is overdue, and looks only once.
#[test]
fn a_waiter_is_declined_although_its_leaders_clock_went_back() -> Result<(), Violation> {
    let shape = Shape { nodes: 9, groups: 3, ..Shape::default() };
    let mut story = Story { world: World::new(shape, 1, Options::default()), transfers: 0 };
    story.world.run_for(Span::from_secs(5))?;
    let [a, b] = [0, 1].map(|group| story.world.leader_of(group).unwrap());
    let (alice, bob, carol) = (story.wallet(0, 0), story.wallet(1, 0), story.wallet(0, 1));
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in [alice, bob, carol] {
        story.ask(a, Request::Open { terms, wallets: vec![wallet] })?;
    }
    story.world.run_for(Span::from_secs(1))?;

    // Alice's second payment waits for her first, and a little money comes meanwhile.
    story.cut(&[b], &[a], true, MOMENT * 5);
    story.send(a, &[(alice, -100), (bob, 100)])?;
    story.send(a, &[(alice, -50), (carol, 50)])?;
    let waiter = story.world.calls().len() - 1;
    story.world.run_for(MOMENT)?;
    story.send(a, &[(carol, -1), (alice, 1)])?;
    assert_eq!(story.count("debits_parked"), 1);

    let by = Span::from_millis(-30);
    story.world.inject(Fault::Delusion { node: a, by, length: MOMENT * 4 });
    story.world.run_for(Span::from_secs(30))?;
    let reply = story.world.calls()[waiter].reply();
    let declined = Verdict::Declined { wallet: alice };
    assert!(matches!(reply, Some(Reply::Transfer(it)) if it.verdict == declined), "{reply:?}");
    assert_eq!(story.world.unsettled(), None);
    story.world.judge()
}

/// A Prepare is claimed and lost, and its credit is drawn on. Seconds later a copy of its frame reaches
/// the same node in a new tenure. Returns how long after the rest that was, and what has not settled
/// a minute after every node has restarted. The node's clock is behind for 200 ms around `wrong_at`.
/// The seed picks the copy's delay, and the result is `None` if it comes too early.
fn late_copy(
    seed: u64,
    wrong_at: Option<Span>,
) -> Result<Option<(Span, Option<String>)>, Violation> {
    let (ms, shape) = (Span::from_millis, Shape { nodes: 9, groups: 3, ..Shape::default() });
    // No circle may form even if Carol rides on a credit that is seconds old.
    let without = Some(meridian_sim::Safeguard::Engine(meridian_engine::Safeguard::FreshCredit));
    let options = Options { without, ..Options::default() };
    let mut story = Story { world: World::new(shape, seed, options), transfers: 0 };
    story.world.run_for(ms(5_000))?;
    let [a, b, c] = [0, 1, 2].map(|group| story.world.leader_of(group).unwrap());
    let [alice, bob, carol] = [0, 1, 2].map(|group| story.wallet(group, 0));
    let (dave, erin) = (story.wallet(1, 1), story.wallet(1, 2));
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
    for wallet in [alice, bob, carol, dave, erin] {
        story.ask(a, Request::Open { terms, wallets: vec![wallet] })?;
    }
    story.world.run_for(ms(1_000))?;

    // As in the first story, Alice's group becomes careful. Carol then has 200.
    story.world.inject(Fault::SlowDisk { node: c, length: MOMENT * 4 });
    story.cut(&[c], &[b], true, MOMENT * 4);
    story.send(b, &[(dave, -100), (carol, 100)])?;
    story.send(a, &[(alice, -1), (dave, -100), (carol, 101)])?;
    story.world.run_for(MOMENT * 20)?;
    assert!(story.count("contended_votes") > 0);

    // Bob's leader claims his money for Alice's transfer, and loses that with its power. The network
    // repeats the frames of this moment. Alice's leader hands over, and her group is cut off.
    let placement = story.world.topology().placement.clone();
    let others = story.world.node_ids().filter(|node| !placement[0].wanted.contains(node));
    let others: Vec<_> = others.collect();
    story.cut(&[b], &placement[1].wanted[1..], false, MOMENT * 2);
    story.world.inject(Fault::SlowDisk { node: b, length: MOMENT * 2 });
    let weather = Weather { repeated: 100, delay: ms(30_000), ..Default::default() };
    story.world.inject(Fault::Weather { weather, length: MOMENT });
    story.send(a, &[(alice, -1), (bob, -100), (carol, 101)])?;
    story.world.inject(Fault::Crash { node: b, loss: Loss::Unsynced, length: ms(500) });
    story.world.inject(Fault::Stop { node: a, notice: MOMENT * 20, length: ms(1_000) });
    story.cut(&placement[0].wanted, &others, false, ms(60_000));
    story.cut(&others, &placement[0].wanted, false, ms(60_000));

    // Bob spends all he has, and his old leader gets the group back.
    story.world.run_for(ms(1_500))?;
    story.send(story.world.leader_of(1).unwrap(), &[(bob, -100), (erin, 100)])?;
    while story.world.leader_of(1) != Some(b) {
        story.world.run_for(MOMENT)?;
    }
    story.world.run_for(ms(200))?;

    // Carol pays Bob out of Alice's credit, and her leader hands over.
    story.send(c, &[(carol, -300), (bob, 300)])?;
    if story.count("rides") != 1 {
        return Ok(None);
    }
    story.world.inject(Fault::Stop { node: c, notice: MOMENT * 20, length: ms(1_000) });

    if let Some(at) = wrong_at {
        let fault = Box::new(Fault::Delusion { node: b, by: ms(-40_000), length: ms(200) });
        story.world.inject(Fault::Later { after: at - ms(100), fault });
    }
    let (began, met) =
        (story.world.now(), |it: &Story| it.count("legs_parked") + it.count("rides"));
    let before = met(&story);
    while met(&story) == before {
        if story.world.now() - began > ms(30_000) {
            return Ok(None);
        }
        story.world.run_for(MOMENT)?;
    }
    let came = story.world.now() - began;
    story.world.run_for(ms(500))?;
    story.world.inject(Fault::Mend);
    story.world.run_for(ms(30_000))?;
    for node in story.world.node_ids() {
        story.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: ms(500) });
    }
    story.world.run_for(ms(60_000))?;
    let unsettled = story.world.unsettled();
    if unsettled.is_none() {
        let wallets = [alice, bob, carol].into_iter().collect();
        story.ask(b, Request::Balances { wallets, at: ReadAt::Strong })?;
        story.world.run_for(ms(1_000))?;
        assert!(matches!(
            story.world.calls().last().unwrap().reply(),
            Some(Reply::Balances { .. })
        ));
        story.world.judge()?;
    }
    Ok(Some((came, unsettled)))
}

#[test]
fn a_late_copy_of_a_lost_claim_does_not_ride_although_its_leaders_clock_is_behind() {
    let (mut played, mut stuck) = (0, 0);
    for seed in 1..=10 {
        let Some((came, unsettled)) = late_copy(seed, None).unwrap() else { continue };
        assert_eq!(unsettled, None, "seed {seed}, with a right clock");
        let (_, unsettled) =
            late_copy(seed, Some(came)).unwrap().expect("the copy comes as before");
        println!("seed {seed}, with a wrong clock: {}", unsettled.as_deref().unwrap_or("settled"));
        (played, stuck) = (played + 1, stuck + u32::from(unsettled.is_some()));
    }
    assert!(played > 0, "no copy reached the new tenure");
    assert_eq!(stuck, 0, "of {played} stories, these left Prepares open for ever");
}
