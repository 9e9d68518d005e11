//! The failure that started this project, told step by step: a leader stops, the world moves on,
//! and it wakes believing that it still leads. Each story is also told without the safeguard that
//! it turns on, to show that it would end badly. Set `TRACE=1` to watch one.

use meridian_engine::Safeguard::{Lease, LookupRound, SecondClock};
use meridian_model::*;
use meridian_sim::{CallId, Check, Cut, Fault, Options, Safeguard, Shape, Violation, World};
use meridian_time::Span;

const ALICE: WalletId = 1;
const BOB: WalletId = 2;
const PAUSE: Span = Span::from_secs(3);

/// One group on three of five nodes. The other two can witness for a leader whose followers cannot
/// be heard, so it is not saved by luck.
struct Story {
    world: World,
    leader: NodeId,
    followers: Vec<NodeId>,
    transfers: u128,
    /// The node whose counter has stood still.
    frozen: Option<NodeId>,
}

impl Story {
    /// Alice and Bob have 100 each, and the leader has just served a read, so it holds a lease.
    fn begin(without: Option<meridian_engine::Safeguard>) -> Result<Self, Violation> {
        let trace = std::env::var("TRACE").map_or(0, |level| level.parse().unwrap());
        let options = Options { without: without.map(Safeguard::Engine), trace };
        let mut world = World::new(Shape { nodes: 5, groups: 1, ..Shape::default() }, 1, options);
        world.run_for(Span::from_secs(3))?;
        let leader = world.leader_of(0).expect("a healthy group elects a leader");
        let replicas = world.topology().placement[0].wanted.iter().copied();
        let followers = replicas.filter(|&node| node != leader).collect();
        let mut story = Self { world, leader, followers, transfers: 0, frozen: None };
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
        let open = story.ask(leader, Request::Open { terms, wallets: vec![ALICE, BOB] });
        assert!(matches!(story.reply(open)?, Reply::Opened { created: 2, .. }));
        let read = story.read_alice(leader);
        assert_eq!(story.balance(read)?, 100);
        Ok(story)
    }

    fn ask(&mut self, node: NodeId, request: Request) -> CallId {
        self.world.ask(Endpoint { node, lane: 0 }, request).expect("the node is up")
    }

    fn read_alice(&mut self, node: NodeId) -> CallId {
        let wallets = [ALICE].into_iter().collect();
        self.ask(node, Request::Balances { wallets, at: ReadAt::Strong })
    }

    fn alice_pays(&mut self, node: NodeId, amount: i64) -> CallId {
        self.transfers += 1;
        let legs = [Leg { wallet: ALICE, change: -amount }, Leg { wallet: BOB, change: amount }];
        let transfer =
            Transfer::new(self.transfers, None, legs.into_iter().collect(), None, "".into());
        self.ask(node, Request::Transfer(transfer.unwrap()))
    }

    fn reply(&mut self, call: CallId) -> Result<Reply, Violation> {
        let deadline = self.world.now() + Span::from_secs(10);
        while self.world.calls()[call].end.is_none() {
            self.world.next_reply(deadline)?.expect("every request gets a reply");
        }
        Ok(self.world.calls()[call].reply().unwrap().clone())
    }

    /// A clock that has been corrected refuses for its pause. So the same node is asked again after that.
    fn reply_after_pause(&mut self, call: CallId) -> Result<Reply, Violation> {
        let reply = self.reply(call)?;
        let is_corrected = self.frozen == Some(self.world.calls()[call].to.node);
        if !is_corrected || !matches!(reply, Reply::Failed(Failure::Refused(Refusal::Clock(_)))) {
            return Ok(reply);
        }
        self.world.run_for(Span::from_millis(500))?;
        let call = &self.world.calls()[call];
        let again = self.ask(call.to.node, call.request.clone());
        self.reply(again)
    }

    fn balance(&mut self, call: CallId) -> Result<i64, Violation> {
        match self.reply_after_pause(call)? {
            Reply::Balances { balances, .. } => Ok(balances[0]),
            other => panic!("expected a balance, got {other:?}"),
        }
    }

    fn verdict(&mut self, call: CallId) -> Result<Verdict, Violation> {
        match self.reply_after_pause(call)? {
            Reply::Transfer(outcome) => Ok(outcome.verdict),
            other => panic!("expected an outcome, got {other:?}"),
        }
    }

    fn end(mut self) -> Result<(), Violation> {
        self.world.run_for(Span::from_secs(20))?;
        assert_eq!(self.world.unsettled(), None);
        self.world.judge()
    }
}

fn leader_sleeps(mut story: Story, sleep: fn(NodeId) -> Fault) -> Result<(), Violation> {
    // The leader stops. Its followers' news will reach it only a second after it wakes.
    let (leader, wakes) = (story.leader, story.world.now() + PAUSE);
    story.world.inject(sleep(leader));
    story.frozen = matches!(sleep(leader), Fault::Freeze { .. }).then_some(leader);
    let cut = Cut { from: story.followers.clone(), to: vec![leader], delays: true };
    story.world.inject(Fault::Cut { cut, length: PAUSE + Span::from_secs(1) });

    // The followers elect another, under which Alice spends 70.
    let payment = story.alice_pays(story.followers[0], 70);
    assert_eq!(story.verdict(payment)?, Verdict::Confirmed);
    assert!(story.world.now() < wakes, "the payment was confirmed during the pause");
    story.world.run_for(wakes - story.world.now())?;

    // At the instant it wakes it is asked for her balance, and to let her spend the same 70 again.
    let read = story.read_alice(leader);
    let again = story.alice_pays(leader, 70);
    // No majority confirms this kind of read, so it has only the lease to keep it right.
    story.ask(
        leader,
        Request::Balances { wallets: [ALICE].into_iter().collect(), at: ReadAt::Unblocked },
    );
    let (balance, verdict) = (story.balance(read)?, story.verdict(again)?);
    story.end()?;

    // It found out in time, and passed both on.
    assert_eq!((balance, verdict), (30, Verdict::Declined { wallet: ALICE }));
    Ok(())
}

#[test]
fn a_leader_paused_with_its_counter_running_finds_its_lease_over() {
    let pause = |node| Fault::Pause { node, length: PAUSE };
    let tell = |without| leader_sleeps(Story::begin(without)?, pause);
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(Lease)).unwrap_err().check, Check::Whole);
}

/// Nothing on its own machine shows that time has passed, so by its own clock the lease still holds.
#[test]
fn a_leader_frozen_with_its_counter_is_corrected_by_a_witness() {
    let freeze = |node| Fault::Freeze { node, length: PAUSE };
    let tell = |without| leader_sleeps(Story::begin(without)?, freeze);
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(SecondClock)).unwrap_err().check, Check::Ordered);
}

/// No election betrays this one. The leader rightly leads, but its clock is 40 ms behind.
#[test]
fn a_stall_too_short_to_cost_the_lead_does_not_put_timestamps_in_the_past() {
    let tell = |without| {
        let mut story = Story::begin(without)?;
        let (leader, length) = (story.leader, Span::from_millis(40));
        let term = story.world.replicas_on(leader)[0].term;
        story.world.inject(Fault::Freeze { node: leader, length });
        story.frozen = Some(leader);
        story.world.run_for(length)?;

        let read = story.read_alice(leader);
        let payment = story.alice_pays(leader, 70);
        story.balance(read)?;
        assert_eq!(story.verdict(payment)?, Verdict::Confirmed);
        assert_eq!(story.world.replicas_on(leader)[0].term, term, "it kept the lead");
        story.end()
    };
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(SecondClock)).unwrap_err().check, Check::Ordered);
}

/// Every clock is right. The successor finishes the old leader's attempt at its old stamp, which is
/// below the old lease, and says so in that lease's last moments.
#[test]
fn a_deposed_leader_does_not_deny_an_outcome_while_its_lease_lasts() {
    let tell = |without| {
        let mut story = Story::begin(without)?;
        let (leader, followers) = (story.leader, story.followers.clone());
        let cut = |from: &[NodeId], to: &[NodeId]| {
            let cut = Cut { from: from.to_vec(), to: to.to_vec(), delays: false };
            Fault::Cut { cut, length: PAUSE }
        };
        // A leader that is busy is soon missed, so a lease taken then outlasts the election.
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
        for wallet in 100..175 {
            story.ask(leader, Request::Open { terms, wallets: vec![wallet] });
            story.world.run_for(Span::from_millis(3))?;
        }
        let read = story.read_alice(leader);
        story.balance(read)?;
        // The followers log the payment, but the leader never hears that they have.
        story.world.inject(cut(&followers, &[leader]));
        let payment = story.alice_pays(leader, 70);
        story.world.run_for(Span::from_millis(10))?;
        story.world.inject(cut(&[leader], &followers));

        let request = story.world.calls()[payment].request.clone();
        let Request::Transfer(Transfer { identity, .. }) = request else { unreachable!() };
        let retries: Vec<_> = followers.iter().map(|&it| story.ask(it, request.clone())).collect();
        while retries.iter().all(|&retry| story.world.calls()[retry].end.is_none()) {
            story.world.run_for(Span::from_micros(100))?;
        }
        story.ask(leader, Request::Lookup(identity));
        story.end()
    };
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(LookupRound)).unwrap_err().check, Check::Durable);
}

#[test]
fn a_stale_read_is_recent_unless_its_group_has_lost_its_majority() -> Result<(), Violation> {
    let mut story = Story::begin(None)?;
    let (survivor, allowed) = (story.followers[0], Span::from_secs(5));
    let age_of_a_stale_read = |story: &mut Story| {
        let wallets = [ALICE].into_iter().collect();
        let read = story.ask(survivor, Request::Balances { wallets, at: ReadAt::Stale(allowed) });
        match story.reply(read)? {
            Reply::Balances { timestamp, .. } => Ok(story.world.now() - timestamp),
            other => panic!("expected a balance, got {other:?}"),
        }
    };
    story.world.run_for(allowed * 2)?;
    assert!(age_of_a_stale_read(&mut story)? < Span::from_millis(300));

    story.world.run_for(Span::from_secs(1))?;
    for node in [story.leader, story.followers[1]] {
        story.world.inject(Fault::Pause { node, length: PAUSE });
    }
    // The first begins while the leader is still believed in, and the second when it is not.
    for _ in 0..2 {
        assert!(age_of_a_stale_read(&mut story)? > allowed - Span::from_millis(100));
    }
    story.end()
}
