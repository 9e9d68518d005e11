//! One node is dead and its neighbour's disk hangs, so the groups on both stop. What does not need them must go on.

use meridian_model::*;
use meridian_sim::{Call, Fault, Hardware, Loss, Options, Shape, Violation, World};
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SECOND: Span = Span::from_secs(1);
const FOR_GOOD: Span = Span::from_secs(600);
const DEAD: NodeId = 0;
const HUNG: NodeId = 1;
/// It has no replica of a stopped group.
const FRONT: NodeId = 4;

pub struct Stage {
    pub world: World,
    rng: SmallRng,
    /// By group.
    pub wallets: Vec<Vec<WalletId>>,
    pub hung_at: Timestamp,
}

impl Stage {
    /// Lanes are small, so that a light load fills them.
    pub fn new(hardware: Option<Hardware>) -> Result<Self, Violation> {
        let mut shape =
            Shape { nodes: 7, groups: 14, hardware, real_store: false, ..Shape::default() };
        shape.limits.requests = 2_048;
        let mut world = World::new(shape, 1, Options::default());
        world.run_for(SECOND * 5)?;
        let sharding = world.topology().sharding;
        let of_group = |group| (0..).filter(move |&it| sharding.group_of(it) == group);
        let wallets = Vec::from_iter((0..14).map(|it| Vec::from_iter(of_group(it).take(1_000))));
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 20, overdraft_limit: 0 };
        for wallets in wallets.clone() {
            world.ask(Endpoint { node: FRONT, lane: 0 }, Request::Open { terms, wallets });
        }
        world.inject(Fault::Crash { node: DEAD, loss: Loss::Unsynced, length: FOR_GOOD });
        world.run_for(SECOND * 3)?;
        Ok(Self { hung_at: Timestamp::MAX, world, rng: SmallRng::seed_from_u64(1), wallets })
    }

    pub fn hang(&mut self) {
        self.hung_at = self.world.now();
        self.world.inject(Fault::SlowDisk { node: HUNG, length: FOR_GOOD });
    }

    pub fn groups(&self, are_stopped: bool) -> Vec<usize> {
        let stops = |group: &usize| {
            let nodes = &self.world.topology().placement[*group].wanted;
            (nodes.contains(&DEAD) && nodes.contains(&HUNG)) == are_stopped
        };
        (0..self.wallets.len()).filter(stops).collect()
    }

    pub fn wallet_in(&mut self, groups: &[usize]) -> WalletId {
        *self.wallets[*groups.choose(&mut self.rng).unwrap()][1..].choose(&mut self.rng).unwrap()
    }

    /// The first wallet of a group that the front leads. No draw gives it.
    pub fn merchant(&self) -> (usize, WalletId) {
        let group = (0..).find(|&it| self.world.leader_of(it) == Some(FRONT)).unwrap() as usize;
        (group, self.wallets[group][0])
    }

    pub fn operation(&mut self, kind: Kind) -> Transfer {
        Transfer::of_kind(self.rng.random(), None, kind, None, Memo::default()).unwrap()
    }

    pub fn payment(&mut self, payers: &[usize], payees: &[usize]) -> Request {
        let payer = self.wallet_in(payers);
        let payee = std::iter::repeat_with(|| self.wallet_in(payees)).find(|&it| it != payer);
        self.payment_of(payer, payee.unwrap())
    }

    pub fn payment_of(&mut self, payer: WalletId, payee: WalletId) -> Request {
        let transfer = Transfer::new(self.rng.random(), None, legs(payer, payee), None, "".into());
        Request::Transfer(transfer.unwrap())
    }

    pub fn ask(&mut self, request: Request) -> usize {
        self.world.ask(Endpoint { node: FRONT, lane: 0 }, request).expect("it is up")
    }

    /// `send` is called in each millisecond, and returns the calls that need nothing of a stopped group.
    /// From 3 s after the fault on, each of those must be quick.
    pub fn assert_unhindered(
        &mut self,
        seconds: i64,
        mut send: impl FnMut(&mut Self) -> Vec<usize>,
    ) -> Result<(), Violation> {
        let mut healthy = vec![];
        for _ in 0..seconds * 1_000 {
            healthy.extend(send(self));
            self.world.run_for(Span::from_millis(1))?;
        }
        self.world.run_for(SECOND)?;
        let calls = healthy.iter().map(|&it| &self.world.calls()[it]);
        let calls = Vec::from_iter(calls.filter(|it| it.start - self.hung_at > SECOND * 3));
        let late = Vec::from_iter(calls.iter().filter(|it| !is_quick(it)));
        let first = late.first().map(|it| (&it.request, it.reply()));
        assert!(late.is_empty(), "{} of {} were late, first {first:?}", late.len(), calls.len());
        Ok(())
    }
}

fn legs(payer: WalletId, payee: WalletId) -> Few<Leg> {
    [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }].into_iter().collect()
}

fn read_of(wallet: WalletId) -> Request {
    Request::Balances { wallets: [wallet].into_iter().collect(), at: ReadAt::Strong }
}

fn is_quick(call: &Call) -> bool {
    matches!(call.end, Some((end, Reply::Transfer(_) | Reply::Balances { .. }))
        if end - call.start < Span::from_millis(250))
}

#[test]
fn a_stopped_group_does_not_get_its_lanes_other_groups_refused() -> Result<(), Violation> {
    let mut stage = Stage::new(None)?;
    let (stopped, healthy) = (stage.groups(true), stage.groups(false));
    stage.hang();
    stage.assert_unhindered(6, |stage| {
        let requests = [stage.payment(&stopped, &stopped), stage.payment(&healthy, &healthy)];
        vec![requests.map(|it| stage.ask(it))[1]]
    })?;
    let leader = |&group: &usize| stage.world.leader_of(group as GroupId);
    let is_beside_healthy = |it| healthy.iter().any(|other| leader(other) == leader(it));
    assert!(stopped.iter().any(is_beside_healthy), "no lane leads groups of both kinds");
    Ok(())
}

#[test]
fn reads_of_a_wallet_that_a_stopped_group_was_paying_keep_out_no_other_reads()
-> Result<(), Violation> {
    let mut stage = Stage::new(None)?;
    let (stopped, (group, merchant)) = (stage.groups(true), stage.merchant());
    stage.hang();
    for &payers in &stopped {
        let payment = stage.payment_of(stage.wallets[payers][0], merchant);
        stage.ask(payment);
    }
    let mut blocked = vec![];
    stage.assert_unhindered(7, |stage| {
        blocked.push(stage.ask(read_of(merchant)));
        let pair = [merchant, stage.wallet_in(&[group])].into_iter().collect();
        stage.ask(Request::Balances { wallets: pair, at: ReadAt::Strong });
        let other = stage.wallet_in(&[group]);
        vec![stage.ask(read_of(other))]
    })?;
    assert!(!blocked[100..].iter().any(|&it| is_quick(&stage.world.calls()[it])));
    Ok(())
}

/// Such a capture names no wallet of the merchant's group.
#[test]
fn whole_captures_for_a_stopped_group_keep_out_nothing_of_their_owners_groups()
-> Result<(), Violation> {
    let mut stage = Stage::new(None)?;
    let (stopped, (group, _)) = (stage.groups(true), stage.merchant());
    let mut holds = vec![];
    for _ in 0..6_000 {
        let legs = legs(stage.wallets[group][0], stage.wallet_in(&stopped));
        let asked = |&Leg { wallet, change }| AskedLeg { wallet, change, currency: None };
        let legs = legs.iter().map(asked).collect();
        let hold = stage.operation(Kind::Hold { legs, expiry: Expiry::After(FOR_GOOD) });
        holds.push(hold.identity);
        stage.ask(Request::Transfer(hold));
        stage.world.run_for(Span::from_millis(1))?;
    }
    stage.world.run_for(SECOND)?;
    stage.hang();
    stage.assert_unhindered(6, |stage| {
        let (hold, legs) = (holds.pop().unwrap(), vec![]);
        let capture = stage.operation(Kind::Capture { hold, legs, keeps_rest: false });
        stage.ask(Request::Transfer(capture));
        let requests = [stage.payment(&[group], &[group]), read_of(stage.wallet_in(&[group]))];
        requests.map(|it| stage.ask(it)).into()
    })
}

/// The fault outlasts the client's deadline, after which it no longer takes refusals for an outage.
#[test]
fn one_client_gets_all_that_needs_no_stopped_group() -> Result<(), Violation> {
    let mut stage = Stage::new(Some(Hardware::default()))?;
    let (stopped, healthy, (_, merchant)) =
        (stage.groups(true), stage.groups(false), stage.merchant());
    let deadline = std::time::Duration::from_secs(4);
    let client =
        stage.world.add_client(meridian_client::Options { deadline, ..Default::default() });
    stage.hang();
    stage.assert_unhindered(8, |stage| {
        let (payer, other) = (stage.wallet_in(&stopped), stage.wallet_in(&healthy));
        let requests = [
            stage.payment(&healthy, &healthy),
            read_of(other),
            stage.payment_of(payer, merchant),
            stage.payment_of(stage.wallets[healthy[0]][0], payer),
            read_of(merchant),
        ];
        requests.map(|it| stage.world.ask_client(client, it).unwrap())[..2].into()
    })
}
