//! What a failure costs must not grow with the square of the nodes, or with how long work is stuck.
//! A turn takes no time here, so nothing melts down: these count the work that would feed it.

use std::ops::Range;

use meridian_model::*;
use meridian_sim::{Cut, Fault, Options, Shape, Violation, World};
use meridian_time::Span;

const NODES: NodeId = 60;

struct Stage {
    world: World,
    /// One in each group.
    wallets: Vec<WalletId>,
}

impl Stage {
    fn new() -> Result<Self, Violation> {
        let shape = Shape { regions: 3, nodes: NODES, groups: NODES.into(), ..Shape::default() };
        let mut world = World::new(shape, 1, Options::default());
        // Until then the clocks of a new cluster across regions have a doubt, which holds each request.
        world.run_for(Span::from_secs(7))?;
        let sharding = world.topology().sharding;
        let wallet_in = |group| (1..).find(|&wallet| sharding.group_of(wallet) == group).unwrap();
        let mut stage = Self { world, wallets: (0..sharding.groups).map(wallet_in).collect() };
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
        for wallet in stage.wallets.clone() {
            stage.ask(stage.replicas(wallet)[0], Request::Open { terms, wallets: vec![wallet] });
        }
        stage.world.run_for(Span::from_secs(1))?;
        Ok(stage)
    }

    fn replicas(&self, wallet: WalletId) -> Vec<NodeId> {
        let topology = self.world.topology();
        topology.placement[topology.sharding.group_of(wallet) as usize].wanted.clone()
    }

    fn ask(&mut self, node: NodeId, request: Request) {
        self.world.ask(Endpoint { node, lane: 0 }, request);
    }

    /// Each front reads each wallet. Returns the calls.
    fn read(&mut self, fronts: &[NodeId], wallets: &[WalletId]) -> Range<usize> {
        let first = self.world.calls().len();
        for (&front, &wallet) in fronts.iter().flat_map(|f| wallets.iter().map(move |w| (f, w))) {
            let wallets = [wallet].into_iter().collect();
            self.ask(front, Request::Balances { wallets, at: ReadAt::Strong });
        }
        first..self.world.calls().len()
    }

    fn answered(&self, calls: Range<usize>) -> usize {
        let replies = self.world.calls()[calls].iter().map(|call| call.reply());
        replies.filter(|reply| matches!(reply, Some(Reply::Balances { .. }))).count()
    }

    fn cut(&mut self, from: &[NodeId], to: &[NodeId], length: Span) {
        let cut = Cut { from: from.to_vec(), to: to.to_vec(), delays: false };
        self.world.inject(Fault::Cut { cut, length });
    }

    /// Returns the nodes that are left.
    fn cut_off_a_region(&mut self, length: Span) -> Vec<NodeId> {
        let (lost, left): (Vec<_>, Vec<_>) = (0..NODES).partition(|node| node % 3 == 2);
        self.cut(&lost, &left, length);
        self.cut(&left, &lost, length);
        left
    }

    fn count(&self, name: &str) -> u64 {
        self.world.coverage()[name]
    }
}

#[test]
fn nobody_has_to_search_for_the_leaders_that_replace_a_region() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    let left = stage.cut_off_a_region(Span::from_secs(60));
    stage.world.run_for(Span::from_secs(2))?;

    let searches = stage.count("leader_searches");
    let reads = stage.read(&left, &stage.wallets.clone());
    stage.world.run_for(Span::from_millis(300))?;
    assert_eq!(stage.answered(reads.clone()), reads.len());
    assert_eq!(stage.count("leader_searches"), searches);
    Ok(())
}

#[test]
fn questions_that_a_cut_swallowed_open_no_connections_after_it() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    let (everyone, wallets) = (Vec::from_iter(0..NODES), stage.wallets.clone());
    let left = stage.cut_off_a_region(Span::from_secs(5));
    let links = stage.world.direct_links();
    stage.read(&left, &wallets);
    stage.world.run_for(Span::from_secs(15))?;

    let reads = stage.read(&everyone, &wallets);
    stage.world.run_for(Span::from_millis(300))?;
    assert_eq!(stage.answered(reads.clone()), reads.len());
    // One search may go round the relays, to three replicas.
    let opened = stage.world.direct_links() - links;
    assert!(opened <= 3 * left.len(), "{opened} connections were opened");
    Ok(())
}

#[test]
fn reads_wait_quietly_behind_a_prepare_that_is_stuck() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    let (payer, merchant) = (stage.wallets[0], stage.wallets[30]);
    let owners = stage.replicas(payer);
    let fronts = Vec::from_iter((0..NODES).filter(|node| !owners.contains(node)));
    let legs = [Leg { wallet: payer, change: -7 }, Leg { wallet: merchant, change: 7 }];
    let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
    stage.ask(owners[0], Request::Transfer(transfer));
    stage.world.run_for(Span::from_millis(20))?;
    stage.cut(&owners, &fronts, Span::from_secs(4));
    stage.world.run_for(Span::from_millis(100))?;

    let (links, blocked) = (stage.world.direct_links(), stage.count("reads_blocked"));
    let reads = stage.read(&fronts, &[merchant; 20]);
    stage.world.run_for(Span::from_secs(3))?;
    assert_eq!(stage.answered(reads.clone()), 0, "the Prepare should block them");
    let waiting = stage.count("reads_blocked") - blocked;
    assert_eq!(waiting, fronts.len() as u64, "the one question of each front waits once");
    let resends = stage.count("resends");
    assert!(resends <= 3 * fronts.len() as u64, "{resends} resends");
    // The cut itself opens a few, to other witnesses and voters. The readers must open none.
    let opened = stage.world.direct_links() - links;
    assert!(opened < fronts.len() / 3, "{opened} connections were opened");

    stage.world.run_for(Span::from_millis(1_900))?;
    assert_eq!(stage.answered(reads.clone()), reads.len());
    Ok(())
}
