//! A cluster with thirty wallets, and what the stories do to it.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Options, Safeguard, Shape, Violation, World};
use meridian_time::{Span, Timestamp};

pub fn ms(millis: i64) -> Span {
    Span::from_millis(millis)
}

pub struct Bank {
    pub world: World,
}

impl Bank {
    pub fn open(
        shape: Shape,
        without: Option<meridian_engine::Safeguard>,
    ) -> Result<Self, Violation> {
        Self::open_without(shape, without.map(Safeguard::Engine))
    }

    pub fn open_without(shape: Shape, without: Option<Safeguard>) -> Result<Self, Violation> {
        let trace = std::env::var("TRACE").map_or(0, |level| level.parse().unwrap());
        let options = Options { without, trace };
        let mut bank = Self { world: World::new(shape, 1, options) };
        bank.world.run_for(ms(5_000))?;
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 10_000, overdraft_limit: 0 };
        for wallet in 1..=30 {
            bank.ask(0, Request::Open { terms, wallets: vec![wallet] })?;
        }
        Ok(bank)
    }

    /// Nodes 3 and 4 hold no replica, and are each other's first witness.
    pub fn with_two_spare_nodes(
        without: Option<meridian_engine::Safeguard>,
    ) -> Result<Self, Violation> {
        Self::open(Shape { nodes: 5, groups: 1, ..Shape::default() }, without)
    }

    pub fn part(&mut self, these: &[NodeId], those: &[NodeId], length: Span) {
        for (from, to) in [(these, those), (those, these)] {
            let cut = Cut { from: from.to_vec(), to: to.to_vec(), delays: false };
            self.world.inject(Fault::Cut { cut, length });
        }
    }

    /// Node 0 tells the time and all sources step. How far above that is node 3's, asked after `wait`?
    pub fn rise_across_step(&mut self, offset: Span, wait: Span) -> Result<Span, Violation> {
        let said = self.insist(0, &Request::Now)?;
        self.step(offset);
        self.world.run_for(wait)?;
        let told = self.insist_across_cut(3, &Request::Now)?;
        self.world.judge_timing()?;
        Ok(told - said)
    }

    /// A wallet whose group `node` leads.
    pub fn wallet_at(&self, node: NodeId) -> WalletId {
        let sharding = self.world.topology().sharding;
        (1..=30).find(|&it| self.world.leader_of(sharding.group_of(it)) == Some(node)).unwrap()
    }

    pub fn send(&mut self, node: NodeId, request: Request) -> usize {
        self.world.ask(Endpoint { node, lane: 0 }, request).expect("the node is up")
    }

    pub fn ask(&mut self, node: NodeId, request: Request) -> Result<Reply, Violation> {
        let call = self.send(node, request);
        while self.world.calls()[call].end.is_none() {
            self.world.run_for(Span::from_micros(100))?;
        }
        Ok(self.world.calls()[call].reply().unwrap().clone())
    }

    pub fn payment(&self, from: WalletId, to: WalletId) -> Request {
        let legs = [Leg { wallet: from, change: -1 }, Leg { wallet: to, change: 1 }];
        let id = self.world.calls().len() as u128;
        Request::Transfer(
            Transfer::new(id, None, legs.into_iter().collect(), None, "".into()).unwrap(),
        )
    }

    /// Between two wallets of one group.
    pub fn payment_in(&self, group: GroupId) -> Request {
        let [from, to] = self.wallets_in(group);
        self.payment(from, to)
    }

    pub fn wallets_in(&self, group: GroupId) -> [WalletId; 2] {
        let sharding = self.world.topology().sharding;
        let mut wallets = (1..=30).filter(|&it| sharding.group_of(it) == group);
        [(); 2].map(|()| wallets.next().unwrap())
    }

    pub fn step(&mut self, offset: Span) {
        self.world.inject(Fault::StepSources { offset, within: Span::ZERO });
    }

    pub fn step_regions(&mut self, regions: &[usize], offset: Span, after: Span) {
        for &region in regions {
            let fault = Box::new(Fault::StepMasters { region, masters: (0..5).collect(), offset });
            self.world.inject(Fault::Later { after, fault });
        }
    }

    pub fn tells_the_time(&mut self, node: NodeId) -> Result<bool, Violation> {
        Ok(matches!(self.ask(node, Request::Now)?, Reply::Now(_)))
    }

    /// Asks until it is answered, and gives the timestamp of that.
    pub fn insist(&mut self, node: NodeId, request: &Request) -> Result<Timestamp, Violation> {
        for _ in 0..1_000 {
            match timestamp_of(&self.ask(node, request.clone())?) {
                Some(timestamp) => return Ok(timestamp),
                None => self.world.run_for(ms(20))?,
            }
        }
        panic!("node {node} never answered {request:?}")
    }

    /// If the node finds no second clock on its side of the cuts, they are mended.
    pub fn insist_across_cut(
        &mut self,
        node: NodeId,
        request: &Request,
    ) -> Result<Timestamp, Violation> {
        if let Some(told) = self.try_for(ms(5_000), node, request)? {
            return Ok(told);
        }
        self.world.inject(Fault::Mend);
        self.insist(node, request)
    }

    /// The node must tell the time within three seconds, and above what was said.
    #[track_caller]
    pub fn assert_goes_on(&mut self, node: NodeId, said: Option<Timestamp>) {
        self.world.run_for(ms(10)).unwrap();
        let told = self.try_for(ms(3_000), node, &Request::Now).unwrap();
        assert!(said.is_some() && told > said, "{told:?} after {said:?}");
        self.world.judge_timing().unwrap();
    }

    /// The highest time that the node tells, if it is asked five times a second for so long.
    pub fn last_time_told(
        &mut self,
        node: NodeId,
        within: Span,
    ) -> Result<Option<Timestamp>, Violation> {
        let (end, mut said) = (self.world.now() + within, None);
        while self.world.now() < end {
            said = said.max(self.try_for(ms(1), node, &Request::Now)?);
            self.world.run_for(ms(200))?;
        }
        Ok(said)
    }

    /// As `insist`, but it gives up after `length`.
    pub fn try_for(
        &mut self,
        length: Span,
        node: NodeId,
        request: &Request,
    ) -> Result<Option<Timestamp>, Violation> {
        let end = self.world.now() + length;
        while self.world.now() < end {
            match timestamp_of(&self.ask(node, request.clone())?) {
                None => self.world.run_for(ms(20))?,
                answer => return Ok(answer),
            }
        }
        Ok(None)
    }

    /// As if all masters had lost their disks, and then followed a step of their sources.
    pub fn step_all_back(&mut self, by: Span) {
        for node in self.world.node_ids() {
            self.world.inject(Fault::Delusion { node, by: by * -1, length: ms(600_000) });
        }
    }

    pub fn restart(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> Result<(), Violation> {
        for node in nodes {
            self.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(1) });
        }
        self.world.run_for(ms(2))
    }

    pub fn kill(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            self.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: Span::MAX });
        }
    }

    /// Their machines run on, so their marks will prove their disks.
    pub fn end_processes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            self.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
        }
    }

    pub fn restart_processes(
        &mut self,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Result<(), Violation> {
        for node in nodes {
            self.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: ms(1) });
        }
        self.world.run_for(ms(2))
    }

    /// Each is backed by the others before the next one ends, so no group waits for a dead node.
    pub fn restart_processes_in_turn(
        &mut self,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Result<(), Violation> {
        for node in nodes {
            self.restart_processes([node])?;
            self.world.run_for(ms(1_000))?;
        }
        Ok(())
    }

    /// They bring no time with them, but are no longer missing.
    pub fn start_empty(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            self.world.inject(Fault::Start { node, loss: Loss::Everything });
        }
    }

    /// As an operator must after a power cut that `lost` have not come back from. It takes 8 s.
    pub fn write_off(&mut self, lost: &[NodeId]) -> Result<(), Violation> {
        self.world.run_for(ms(8_000))?;
        self.world.inject(Fault::WriteOff { groups: vec![], lost: lost.to_vec() });
        Ok(())
    }

    /// Node 0 is 40 s ahead for a moment. What it sent then reaches node 1 when it is right again,
    /// and node 1 is 40 s ahead in its turn.
    pub fn go_wrong_in_turn(&mut self) -> Result<(), Violation> {
        let by = ms(40_000);
        let cut = Cut { from: vec![0], to: vec![1], delays: true };
        self.world.inject(Fault::Cut { cut, length: ms(200) });
        self.world.inject(Fault::Delusion { node: 0, by, length: ms(150) });
        self.world.run_for(ms(190))?;
        self.world.inject(Fault::Delusion { node: 1, by, length: ms(100) });
        self.world.run_for(ms(11))
    }
}

pub fn read(wallet: WalletId) -> Request {
    Request::Balances { wallets: [wallet].into_iter().collect(), at: ReadAt::Strong }
}

pub fn timestamp_of(reply: &Reply) -> Option<Timestamp> {
    match reply {
        Reply::Now(now) => Some(now.earliest),
        Reply::Balances { timestamp, .. } | Reply::Opened { timestamp, .. } => Some(*timestamp),
        Reply::Transfer(outcome) => Some(outcome.timestamp),
        _ => None,
    }
}
