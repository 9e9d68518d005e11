//! Short words for what hosts, time sources and links do around a restore.

use meridian_engine::Role;
use meridian_model::{Currency, Endpoint, NodeId, Request, Terms, WalletId};
use meridian_sim::{Fault, Loss, Options, Shape, Sickness, Violation};
use meridian_time::Span;

use crate::story::{Ending, LONG, Story, secs};

/// How long a machine runs on after its snapshot, unless a story says otherwise.
pub const UNDONE: Span = secs(3);

pub const fn ms(count: i64) -> Span {
    Span::from_millis(count)
}

/// One group of three replicas, under Meridian's own time masters.
pub fn cluster(nodes: u16) -> Shape {
    Shape { nodes, groups: 1, ..Shape::default() }
}

/// The same under stock NTP servers, which remember nothing of their clients.
pub fn stock(nodes: u16) -> Shape {
    Shape { stock_masters: true, ..cluster(nodes) }
}

pub fn begin(shape: Shape) -> Result<Story, Violation> {
    Story::begin_in(shape, Options::default())
}

/// Takes a snapshot of the node that `tell` returns, whose process runs on. No process can be copied, so it is told twice.
pub fn with_a_snapshot(
    tell: impl Fn() -> Result<(Story, NodeId), Violation>,
) -> Result<(Story, NodeId), Violation> {
    let ((mut story, node), (copy, _)) = (tell()?, tell()?);
    story.world.take_snapshot_from(node, copy.world);
    Ok((story, node))
}

impl Story {
    /// Where the group is wanted, its leader first.
    pub fn voters(&self) -> Vec<NodeId> {
        self.world.topology().placement[0].wanted.clone()
    }

    pub fn outsiders(&self) -> Vec<NodeId> {
        self.world.node_ids().filter(|it| !self.voters().contains(it)).collect()
    }

    pub fn is_recovering(&self, node: NodeId) -> bool {
        self.replica(node).is_some_and(|it| it.role == Role::Recovering)
    }

    pub fn leads(&self, node: NodeId) -> bool {
        self.replica(node).is_some_and(|it| it.role == Role::Leader)
    }

    pub fn last_index(&self, node: NodeId) -> u64 {
        self.replica(node).expect("it has a replica").last_index
    }

    pub fn send(&mut self, node: NodeId, request: Request) {
        self.world.ask(Endpoint { node, lane: 0 }, request);
    }

    pub fn open_empty(&mut self, node: NodeId, wallet: WalletId) {
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
        self.send(node, Request::Open { terms, wallets: vec![wallet] });
    }

    /// Its counter goes on from the snapshot.
    pub fn revert(&mut self, node: NodeId) {
        self.then(Fault::Revert { node });
    }

    /// The machine then reads what it would after a pause.
    pub fn revert_and_set_forward(&mut self, node: NodeId) {
        let counter = self.world.counter(node);
        self.revert(node);
        self.then(Fault::Jump { node, by: counter - self.world.counter(node) });
    }

    /// A restored process must end in its first turn. Returns when the next has started.
    pub fn await_restart(&mut self, node: NodeId) -> Ending {
        assert!(
            self.wait_until(secs(1), |it| !it.world.is_up(node))?,
            "the restored process runs on"
        );
        assert!(self.wait_until(secs(1), |it| it.world.is_up(node))?);
        Ok(())
    }

    /// Only its process ends, so its mark stays.
    pub fn kill(&mut self, node: NodeId, length: Span) {
        self.then(Fault::Kill { node, loss: Loss::Unsynced, length });
    }

    pub fn restart_process(&mut self, node: NodeId) {
        self.kill(node, Span::MAX);
        self.start(node);
    }

    /// It hears no master for so long.
    pub fn deafen(&mut self, node: NodeId, length: Span) {
        self.then(Fault::SlowTime { node, lag: LONG * 10, length });
    }

    /// For ten seconds its frames take so much longer.
    pub fn slow_down(&mut self, node: NodeId, by: Span) {
        self.then(Fault::Sick { node, sickness: Sickness::Late(by), length: secs(10) });
    }

    /// All time sources are this far from true time from now on.
    pub fn step(&mut self, offset: Span) {
        self.then(Fault::StepSources { offset, within: Span::ZERO });
    }

    pub fn silence_masters(&mut self, masters: std::ops::Range<usize>, length: Span) {
        masters
            .for_each(|master| self.then(Fault::Master { region: 0, master, fault: None, length }));
    }
}
