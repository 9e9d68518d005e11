//! What the stories share.

use meridian_engine::{GroupStatus, Limits};
use meridian_model::*;
use meridian_sim::{CallId, Cut, Fault, Loss, Options, Shape, Violation, World, play_the_operator};
use meridian_time::Span;

pub type Ending = Result<(), Violation>;

pub const MOMENT: Span = Span::from_millis(5);
pub const SECOND: Span = Span::from_secs(1);

pub struct Story {
    pub world: World,
    transfers: u128,
}

impl Story {
    pub fn begin(seed: u64) -> Result<Self, Violation> {
        Self::begin_within(Limits::default(), seed)
    }

    pub fn begin_within(limits: Limits, seed: u64) -> Result<Self, Violation> {
        Self::begin_as(Shape { limits, ..Shape::default() }, seed)
    }

    pub fn begin_as(shape: Shape, seed: u64) -> Result<Self, Violation> {
        Self::begin_in(Shape { nodes: 9, groups: 3, ..shape }, seed, Options::default())
    }

    pub fn begin_in(shape: Shape, seed: u64, options: Options) -> Result<Self, Violation> {
        let mut story = Self { world: World::new(shape, seed, options), transfers: 0 };
        story.wait(SECOND * 5)?;
        Ok(story)
    }

    /// The group's nodes, its leader first.
    pub fn nodes(&self, group: usize) -> [NodeId; 3] {
        self.world.topology().placement[group].wanted[..].try_into().unwrap()
    }

    /// Opens the group's first wallets with these balances.
    pub fn open<const N: usize>(&mut self, group: GroupId, balances: [i64; N]) -> [WalletId; N] {
        let sharding = self.world.topology().sharding;
        let mut wallets = (0..).filter(|&wallet| sharding.group_of(wallet) == group);
        balances.map(|opening_balance| {
            let terms = Terms { currency: Currency(*b"EUR"), opening_balance, overdraft_limit: 0 };
            let wallet = wallets.next().unwrap();
            let call = self.ask(group, Request::Open { terms, wallets: vec![wallet] });
            assert!(matches!(self.reply(call), Reply::Opened { .. }));
            wallet
        })
    }

    pub fn wait(&mut self, length: Span) -> Ending {
        self.world.run_for(length)
    }

    /// Asks the node that leads `group`.
    pub fn ask(&mut self, group: GroupId, request: Request) -> CallId {
        let node = self.world.leader_of(group).expect("it has a leader");
        self.world.ask(Endpoint { node, lane: 0 }, request).unwrap()
    }

    /// The first leg is the owner's, whose leader is asked.
    pub fn send(&mut self, legs: &[(WalletId, i64)]) -> CallId {
        let group = self.world.topology().sharding.group_of(legs[0].0);
        self.send_by(self.world.leader_of(group).expect("it has a leader"), legs)
    }

    pub fn send_by(&mut self, node: NodeId, legs: &[(WalletId, i64)]) -> CallId {
        self.transfers += 1;
        let owner = legs[0].0;
        let legs = legs.iter().map(|&(wallet, change)| Leg { wallet, change }).collect();
        let transfer = Transfer::new(self.transfers, Some(owner), legs, None, "".into());
        self.world.ask(Endpoint { node, lane: 0 }, Request::Transfer(transfer.unwrap())).unwrap()
    }

    /// Sends an operation to its owner's leader.
    pub fn apply(&mut self, owner: WalletId, kind: Kind) -> CallId {
        self.transfers += 1;
        let transfer = Transfer::of_kind(self.transfers, Some(owner), kind, None, "".into());
        let group = self.world.topology().sharding.group_of(owner);
        self.ask(group, Request::Transfer(transfer.unwrap()))
    }

    /// Of the transfer that this call sent.
    pub fn identity(&self, call: CallId) -> Identity {
        let Request::Transfer(transfer) = &self.world.calls()[call].request else { panic!() };
        transfer.identity
    }

    /// Waits for it.
    pub fn reply(&mut self, call: CallId) -> Reply {
        while self.world.calls()[call].end.is_none() {
            self.wait(Span::from_micros(200)).unwrap();
        }
        self.world.calls()[call].reply().unwrap().clone()
    }

    pub fn verdict(&mut self, call: CallId) -> Verdict {
        match self.reply(call) {
            Reply::Transfer(outcome) => outcome.verdict,
            other => panic!("no outcome, but {other:?}"),
        }
    }

    /// Makes the call again, and waits for the reply.
    pub fn repeat(&mut self, call: CallId) -> Reply {
        let call = self.ask(2, self.world.calls()[call].request.clone());
        self.reply(call)
    }

    pub fn balances(&mut self, wallets: &[WalletId]) -> Vec<i64> {
        let wallets = wallets.iter().copied().collect();
        let call = self.ask(2, Request::Balances { wallets, at: ReadAt::Strong });
        match self.reply(call) {
            Reply::Balances { balances, .. } => balances.to_vec(),
            other => panic!("no balances, but {other:?}"),
        }
    }

    pub fn delay(&mut self, from: NodeId, to: NodeId, length: Span) {
        let cut = Cut { from: vec![from], to: vec![to], delays: true };
        self.world.inject(Fault::Cut { cut, length });
    }

    pub fn mute(&mut self, from: NodeId, to: &[NodeId]) {
        let cut = Cut { from: vec![from], to: to.to_vec(), delays: false };
        self.world.inject(Fault::Cut { cut, length: SECOND * 1_000 });
    }

    /// They stay down until they are started.
    pub fn stop(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: Span::MAX });
        }
    }

    /// Does as the runbook says: the survivors run, the `lost` are written off, and come back empty.
    pub fn write_off(&mut self, lost: &[NodeId]) -> Ending {
        self.start_all(lost);
        for _ in 0..2 {
            self.wait(SECOND * 6)?;
            play_the_operator(&mut self.world, &|node, _| lost.contains(&node));
        }
        assert!(self.count("write_offs") > 0);
        self.wait(SECOND * 10)
    }

    /// The same, but only until `what` has first been counted.
    pub fn begin_write_off(&mut self, lost: &[NodeId], what: &str) -> Ending {
        self.start_all(lost);
        for _ in 0..3 {
            for _ in 0..6_000 {
                self.wait(Span::from_millis(1))?;
                if self.count(what) > 0 {
                    return Ok(());
                }
            }
            play_the_operator(&mut self.world, &|node, _| lost.contains(&node));
        }
        panic!("the write-off did not lead to {what}");
    }

    /// Ends every fault. The `lost` come back empty.
    pub fn start_all(&mut self, lost: &[NodeId]) {
        self.world.inject(Fault::Mend);
        let down: Vec<_> = self.world.node_ids().filter(|&it| !self.world.is_up(it)).collect();
        for node in down {
            let loss = if lost.contains(&node) { Loss::Everything } else { Loss::Unsynced };
            self.world.inject(Fault::Start { node, loss });
        }
    }

    /// What the group's leader says of itself.
    pub fn status(&self, group: GroupId) -> GroupStatus {
        let node = self.world.leader_of(group).expect("it has a leader");
        self.world.replicas_on(node).into_iter().find(|it| it.group == group).unwrap()
    }

    /// Tells the group's leader, as `meridian resume` does.
    pub fn resume(&mut self, group: GroupId) -> Ending {
        let node = self.world.leader_of(group).expect("it has a leader");
        self.world.inject(Fault::Resume { node, group });
        self.wait(SECOND * 4)
    }

    /// Of the transfer that this call sent.
    pub fn look_up(&mut self, call: CallId) -> Reply {
        let identity = self.identity(call);
        let call = self.ask(
            self.world.topology().sharding.group_of(identity.owner),
            Request::Lookup(identity),
        );
        self.reply(call)
    }

    /// Sends a transfer, and returns whether it is confirmed. If not, it is no longer under way.
    pub fn pays(&mut self, legs: &[(WalletId, i64)]) -> bool {
        let call = self.send(legs);
        matches!(self.reply(call), Reply::Transfer(it) if it.verdict == Verdict::Confirmed)
    }

    /// The answer that a confirmed transfer must get once its owner's group has lost it.
    pub fn half_applied(&mut self, call: CallId) -> Reply {
        let Reply::Transfer(Outcome { timestamp, .. }) = self.reply(call) else { panic!() };
        Reply::Failed(Failure::HalfApplied { timestamp })
    }

    pub fn count(&self, what: &str) -> u64 {
        self.world.coverage().get(what).copied().unwrap_or(0)
    }
}
