//! What the stories share: one group with three wallets, and short words for what is done to it.

use meridian_cluster::write_off::Refusal;
use meridian_engine::{GroupStatus, Limits, Role, Safeguard};
use meridian_model::*;
use meridian_sim::{
    Check, Cut, Fault, Loss, Moment, Options, Shape, Step, Violation, World, play_the_operator,
};
use meridian_time::Span;

pub type Ending = Result<(), Violation>;

/// Longer than any story.
pub const LONG: Span = secs(1_000);
pub const BRIEFLY: Span = Span::from_millis(5);

pub const fn secs(count: i64) -> Span {
    Span::from_secs(count)
}

/// Tells `story` with a safeguard switched off, and returns the check that objects.
pub fn without(safeguard: Safeguard, story: impl Fn(Options) -> Ending) -> Option<Check> {
    let without = Some(meridian_sim::Safeguard::Engine(safeguard));
    story(Options { without, ..Options::default() }).err().map(|violation| violation.check)
}

/// For a story about a voter that has yet to be dropped, which takes longer to tell than a drop does to come.
pub fn without_drops() -> Limits {
    Limits { drop_after: LONG, ..Limits::default() }
}

pub fn with_drops_if(drops: bool) -> Limits {
    if drops { Limits::default() } else { without_drops() }
}

/// Meridian's own masters remember the newest cluster file, and stock time servers do not.
pub fn one_group_among(nodes: u16, stock_masters: bool) -> Shape {
    Shape { nodes, groups: 1, stock_masters, ..Shape::default() }
}

/// What keeps a replica with an old cluster file from serving.
#[derive(Clone, Copy)]
pub enum HeldBy {
    Census,
    Masters,
}

impl HeldBy {
    /// Whom the replica on `node` then says that it waits for.
    pub fn awaited(self, node: NodeId, silent: &[NodeId]) -> Vec<NodeId> {
        match self {
            Self::Census => silent.to_vec(),
            Self::Masters => vec![node],
        }
    }
}

pub struct Story {
    pub world: World,
}

impl Story {
    /// Wallets 1 to 3 are open, with 1,000 each, and the group is led by the first of its nodes.
    pub fn begin(nodes: u16, replicas: u32, options: Options) -> Result<Self, Violation> {
        Self::begin_in(Shape { nodes, replicas, groups: 1, ..Shape::default() }, options)
    }

    pub fn begin_in(shape: Shape, options: Options) -> Result<Self, Violation> {
        Self::open(World::new(shape, 1, options))
    }

    pub fn open(world: World) -> Result<Self, Violation> {
        let mut story = Self { world };
        story.wait(secs(3))?;
        (1..=3).for_each(|wallet| story.open_wallet(wallet));
        story.wait(secs(1))?;
        assert_eq!(story.world.unsettled(), None);
        Ok(story)
    }

    pub fn open_wallet(&mut self, wallet: WalletId) {
        self.open_wallet_by(0, wallet);
    }

    pub fn open_wallet_by(&mut self, node: NodeId, wallet: WalletId) {
        let currency = Currency(*b"EUR");
        let terms = Terms { currency, opening_balance: 1_000, overdraft_limit: 0 };
        self.ask(node, Request::Open { terms, wallets: vec![wallet] });
    }

    /// Where the group is wanted, its leader first.
    pub fn nodes<const N: usize>(&self) -> [NodeId; N] {
        self.world.topology().placement[0].wanted[..].try_into().expect("so many replicas")
    }

    pub fn replica(&self, node: NodeId) -> Option<GroupStatus> {
        self.world.replicas_on(node).into_iter().next()
    }

    pub fn then(&mut self, fault: Fault) {
        self.world.inject(fault);
    }

    pub fn wait(&mut self, length: Span) -> Ending {
        self.world.run_for(length)
    }

    /// Returns whether it came to that within `limit`.
    pub fn wait_until(
        &mut self,
        limit: Span,
        done: impl Fn(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let end = self.world.now() + limit;
        while !done(self) && self.world.now() < end {
            self.wait(Span::from_millis(1))?;
        }
        Ok(done(self))
    }

    /// Stops when `node` has decided on `step`, and has done nothing of it. Returns whether it did.
    pub fn wait_for(&mut self, node: NodeId, step: Step, limit: Span) -> Result<bool, Violation> {
        let is_it = |it: Moment| (it.node, it.step) == (node, step);
        Ok(self.world.run_to(limit, is_it)?.is_some())
    }

    pub fn mute(&mut self, from: &[NodeId], to: &[NodeId]) {
        let cut = Cut { from: from.to_vec(), to: to.to_vec(), delays: false };
        self.then(Fault::Cut { cut, length: LONG });
    }

    pub fn part(&mut self, side: &[NodeId], rest: &[NodeId]) {
        self.mute(side, rest);
        self.mute(rest, side);
    }

    pub fn delay(&mut self, from: NodeId, to: NodeId, length: Span) {
        self.then(Fault::Cut { cut: Cut { from: vec![from], to: vec![to], delays: true }, length });
    }

    /// It stays down until it is started.
    pub fn stop(&mut self, node: NodeId) {
        self.then(Fault::Crash { node, loss: Loss::Unsynced, length: Span::MAX });
    }

    /// Only their processes end, so their marks stay.
    pub fn kill_all(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
        }
    }

    /// Whether the node's replica is in service with a log from before the last write-off.
    pub fn serves_an_old_generation(&self, node: NodeId) -> bool {
        self.replica(node).is_some_and(|it| {
            generation_of(it.last_term) < self.world.topology().placement[0].generation
                && !matches!(it.role, Role::Recovering | Role::CatchingUp | Role::Damaged)
        })
    }

    pub fn start(&mut self, node: NodeId) {
        self.then(Fault::Start { node, loss: Loss::Unsynced });
    }

    pub fn restart(&mut self, node: NodeId, loss: Loss) {
        self.stop(node);
        self.then(Fault::Start { node, loss });
    }

    /// These time masters forget all that they were told.
    pub fn reboot_masters(&mut self, masters: std::ops::Range<usize>) {
        masters.for_each(|master| {
            self.then(Fault::RestartMaster { region: 0, master, reboots: true })
        });
    }

    /// Gives a restarted replica a moment to hear from its peers.
    pub fn wait_while_recovering(&mut self, node: NodeId) -> Ending {
        let is_free =
            |story: &Self| story.replica(node).is_none_or(|it| it.role != Role::Recovering);
        self.wait_until(Span::from_millis(300), is_free).map(drop)
    }

    /// Starts the command, which goes on by itself.
    pub fn begin_write_off(&mut self, lost: &[NodeId]) {
        self.then(Fault::WriteOff { groups: vec![0], lost: lost.to_vec() });
    }

    /// Runs the command until it ends, or a replica has installed its log. Returns whether one has.
    pub fn write_off(&mut self, lost: &[NodeId]) -> Result<bool, Violation> {
        let before = self.installs();
        self.begin_write_off(lost);
        while self.world.is_writing_off() && self.installs() == before {
            self.world.run_to(Span::from_millis(20), |it| it.step == Step::BeginsGeneration)?;
        }
        Ok(self.installs() > before)
    }

    pub fn installs(&self) -> u64 {
        self.world.coverage().get("write_offs").copied().unwrap_or(0)
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.world.last_write_off()?.as_ref().err().cloned()
    }

    /// As `meridian replace` does. Returns the new node.
    pub fn replace(&mut self, node: NodeId) -> NodeId {
        self.then(Fault::AddNode { region: 0 });
        self.then(Fault::Retire { node });
        self.world.node_ids().end - 1
    }

    fn ask(&mut self, node: NodeId, request: Request) -> Option<usize> {
        self.world.ask(Endpoint { node, lane: 0 }, request)
    }

    /// Wallet 1 pays all that it was opened with. Returns whether that was confirmed in `limit`.
    pub fn pay(&mut self, node: NodeId, to: WalletId, limit: Span) -> Result<bool, Violation> {
        self.pay_from(node, (1, to), limit)
    }

    pub fn pay_from(
        &mut self,
        node: NodeId,
        (from, to): (WalletId, WalletId),
        limit: Span,
    ) -> Result<bool, Violation> {
        let legs = [Leg { wallet: from, change: -1_000 }, Leg { wallet: to, change: 1_000 }];
        let transfer = Transfer::new(to.into(), None, legs.into_iter().collect(), None, "".into());
        let call = self.ask(node, Request::Transfer(transfer.unwrap())).expect("the node is up");
        self.wait_until(limit, |story| story.world.calls()[call].end.is_some())?;
        let reply = self.world.calls()[call].reply();
        Ok(matches!(reply, Some(Reply::Transfer(it)) if it.verdict == Verdict::Confirmed))
    }

    /// Whatever it answers is judged at the end.
    pub fn read(&mut self, node: NodeId) {
        self.ask(node, Request::Balances { wallets: (1..=3).collect(), at: ReadAt::Strong });
    }

    /// The links are mended, and the group must come to rest with all that it has confirmed. It has
    /// no help, but for what the runbook does about the nodes whose data is `gone`.
    pub fn end(mut self, gone: &[NodeId]) -> Ending {
        self.then(Fault::Mend);
        for _ in 0..6 {
            self.wait(secs(10))?;
            play_the_operator(&mut self.world, &|node, _| gone.contains(&node));
        }
        self.read(self.world.topology().placement[0].wanted[0]);
        self.wait(secs(1))?;
        assert_eq!(self.world.unsettled(), None);
        self.world.judge()
    }
}
