//! A cluster that is short of CPU must refuse the excess, carry the rest, and recover by itself.

use std::ops::Range;

use std::sync::LazyLock;
use std::thread;

use meridian_model::*;
use meridian_sim::{Call, Fault, Options, Shape, Violation, World};
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const NODES: NodeId = 66;
const WALLETS: WalletId = 6_000;
const MERCHANT: WalletId = 0;
/// Transfers each millisecond, each with a strong read of its two wallets.
const RATE: usize = 6;
const QUICK: Span = Span::from_millis(200);
const SECOND: Span = Span::from_secs(1);

struct Stage {
    world: World,
    rng: SmallRng,
    began: Timestamp,
}

impl Stage {
    fn new() -> Result<Self, Violation> {
        Self::from_seed(1)
    }

    fn from_seed(seed: u64) -> Result<Self, Violation> {
        let shape = Shape { regions: 3, nodes: NODES, groups: NODES.into(), ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(SECOND * 5)?;
        let mut stage = Self { began: world.now(), world, rng: SmallRng::seed_from_u64(seed) };
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 999, overdraft_limit: 0 };
        let sharding = stage.world.topology().sharding;
        for group in 0..sharding.groups {
            let wallets = Vec::from_iter((0..WALLETS).filter(|&it| sharding.group_of(it) == group));
            stage.ask(wallets[0], Request::Open { terms, wallets });
        }
        stage.world.run_for(SECOND)?;
        stage.began = stage.world.now();
        Ok(stage)
    }

    /// At the leader of the wallet.
    fn ask(&mut self, wallet: WalletId, request: Request) {
        let topology = self.world.topology();
        let node = topology.placement[topology.sharding.group_of(wallet) as usize].wanted[0];
        self.world.ask(Endpoint { node, lane: 0 }, request);
    }

    /// A fifth of it pays the merchant. Nothing is tried twice.
    fn offer(&mut self, seconds: i64) -> Result<(), Violation> {
        self.offer_for_millis(seconds * 1_000)
    }

    fn offer_for_millis(&mut self, millis: i64) -> Result<(), Violation> {
        for _ in 0..millis {
            for _ in 0..RATE {
                let [payer, other] = [(); 2].map(|()| self.rng.random_range(1..WALLETS));
                let payee = if other == payer || other % 5 == 0 { MERCHANT } else { other };
                let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
                let (id, legs) = (self.rng.random(), legs.into_iter().collect());
                let transfer = Transfer::new(id, None, legs, None, "".into()).unwrap();
                self.ask(payer, Request::Transfer(transfer));
                let wallets = [payer, payee].into_iter().collect();
                self.ask(payer, Request::Balances { wallets, at: ReadAt::Strong });
            }
            self.world.run_for(Span::from_millis(1))?;
        }
        Ok(())
    }

    fn starve(&mut self, nodes: Range<NodeId>, per_byte: Span, seconds: i64) {
        for node in nodes {
            self.world.inject(Fault::Starve { node, per_byte, length: SECOND * seconds });
        }
    }

    fn sent_in(&self, seconds: Range<i64>) -> impl Iterator<Item = &Call> + Clone {
        let times = self.began + SECOND * seconds.start..self.began + SECOND * seconds.end;
        self.world.calls().iter().filter(move |call| times.contains(&call.start))
    }

    /// The stamp of the merchant's first open Prepare, if all its owner's replicas are on these nodes.
    fn merchant_is_held_by(&self, nodes: &Range<NodeId>) -> Option<Timestamp> {
        let topology = self.world.topology();
        let group = topology.sharding.group_of(MERCHANT);
        let replicas = self.world.replicas_on(self.world.leader_of(group)?);
        let (owner, stamp) = replicas.iter().find(|it| it.group == group)?.first_prepare?;
        let wanted = &topology.placement[owner as usize].wanted;
        wanted.iter().all(|it| nodes.contains(it)).then_some(stamp)
    }

    fn count(&self, name: &str) -> u64 {
        self.world.coverage()[name]
    }
}

fn percent<'a>(
    calls: impl Iterator<Item = &'a Call> + Clone,
    test: impl Fn(&Call) -> bool,
) -> usize {
    100 * calls.clone().filter(|call| test(call)).count() / calls.count()
}

fn is_served_within(call: &Call, limit: Span) -> bool {
    matches!(call.end, Some((end, Reply::Transfer(_) | Reply::Balances { .. })) if end - call.start < limit)
}

fn is_refused(call: &Call) -> bool {
    matches!(call.reply(), Some(Reply::Failed(Failure::Refused(Refusal::Overloaded { .. }))))
}

fn names_merchant(call: &Call) -> bool {
    match &call.request {
        Request::Transfer(transfer) => transfer.legs.iter().any(|leg| leg.wallet == MERCHANT),
        Request::Balances { wallets, .. } => wallets.contains(&MERCHANT),
        _ => false,
    }
}

/// At this price the load wants nearly twice the CPU that there is, and more at the merchant.
#[test]
fn a_starved_cluster_carries_what_it_can_and_is_quick_again_at_once() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    stage.starve(0..NODES, Span::from_nanos(3_500), 14);
    let links = stage.world.direct_links();
    stage.offer(17)?;
    stage.world.run_for(SECOND)?;

    let served = |call: &Call| is_served_within(call, SECOND * 3);
    let goodput = percent(stage.sent_in(9..13), served);
    assert!(goodput >= 55, "{goodput}% were served");
    assert!(percent(stage.sent_in(9..13), |call| served(call) || is_refused(call)) >= 98);
    assert!(percent(stage.sent_in(16..17), |call| is_served_within(call, QUICK)) >= 98);
    assert_eq!(stage.count("tenures"), u64::from(NODES), "no leader was lost");
    assert!(stage.count("attempts_timed_out") < 1_000 && stage.count("leader_searches") < 500);
    let opened = stage.world.direct_links() - links;
    assert!(opened < 5 * usize::from(NODES), "{opened} connections were opened");
    stage.world.judge()
}

/// Its leader can do about half. Some of the others need that node too, and wait for it. So do
/// the reads of a wallet that is paying the merchant.
#[test]
fn a_starved_merchant_holds_up_only_its_own_customers() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    let leader = stage.world.leader_of(stage.world.topology().sharding.group_of(MERCHANT)).unwrap();
    stage.starve(leader..leader + 1, Span::from_nanos(2_000), 8);
    stage.offer(8)?;
    stage.world.run_for(SECOND * 2)?;

    let others = stage.sent_in(3..7).filter(|call| !names_merchant(call));
    assert!(percent(others.clone(), |call| is_served_within(call, QUICK)) >= 90);
    let transfers = others.filter(|call| matches!(call.request, Request::Transfer(_)));
    let quick = percent(transfers, |call| is_served_within(call, QUICK));
    assert!(quick >= 95, "{quick}% were quick");
    let customers = stage.sent_in(3..7).filter(|call| names_merchant(call));
    let served = |call: &Call| is_served_within(call, SECOND * 3);
    let goodput = percent(customers.clone(), served);
    assert!(goodput >= 35, "{goodput}% were served");
    assert!(percent(customers, |call| served(call) || is_refused(call)) >= 98);
    assert!(stage.count("shed_for_delay") > 0, "the merchant was not short of CPU");
    stage.world.run_for(SECOND * 5)?;
    stage.world.judge()
}

/// Here the delay is distance, which is steady and takes no load.
#[test]
fn leaders_are_elected_and_handed_over_when_a_round_trip_outlasts_the_timeouts()
-> Result<(), Violation> {
    let shape =
        Shape { regions: 3, nodes: 6, wan_delay: Span::from_millis(600), ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    // No round of joining is complete on such links, so the clocks wait out the holdover first.
    world.run_for(SECOND * (62 + 20))?;
    let first = world.topology().placement[0].wanted[0];
    assert_eq!(world.leader_of(0), Some(first));

    world.inject(Fault::Pause { node: first, length: SECOND * 12 });
    world.run_for(SECOND * 11)?;
    assert!(world.leader_of(0).is_some_and(|leader| leader != first));
    world.run_for(SECOND * 20)?;
    assert_eq!(world.leader_of(0), Some(first));
    assert_eq!(world.coverage()["handovers_abandoned"], 0);
    Ok(())
}

/// A strong read waits for the slowest Prepare on its wallet, whoever owns it. The known bug below shows in about one
/// seed of four, and any change of timing changes which. A fault of the guard against it shows in most.
/// That bug can block every read, so the floor leaves out the reads that it held for all of their time.
#[test]
fn a_few_starved_payers_do_not_block_the_merchants_reads() {
    let served = &*MERCHANTS_READS_SERVED;
    assert!(served.iter().filter(|it| it.of_all >= 90).count() >= 11, "{served:?}% were served");
    assert!(
        served.iter().flat_map(|it| it.of_unheld).all(|it| it >= 45),
        "{served:?}% were served"
    );
}

#[test]
#[should_panic(expected = "% were served")]
fn known_bug_starved_payers_can_block_the_merchants_reads() {
    let served = &*MERCHANTS_READS_SERVED;
    assert!(served.iter().all(|it| it.of_all >= 90), "{served:?}% were served");
}

/// Shares of the merchant's reads, in percent.
#[derive(Debug)]
struct Served {
    of_all: usize,
    /// Without those that failed behind a Prepare of a group whose replicas are all starved.
    of_unheld: Option<usize>,
}

/// For each of 16 seeds. Each takes half a minute.
static MERCHANTS_READS_SERVED: LazyLock<Vec<Served>> = LazyLock::new(|| {
    let runs =
        Vec::from_iter((1..=16).map(|seed| thread::spawn(move || starve_a_few_payers(seed))));
    runs.into_iter().map(|it| it.join().unwrap().unwrap()).collect()
});

fn starve_a_few_payers(seed: u64) -> Result<Served, Violation> {
    let mut stage = Stage::from_seed(seed)?;
    let (starved, limit) = (30..33, SECOND * 2);
    stage.starve(starved.clone(), Span::from_micros(10), 8);
    let mut held = vec![];
    for _ in 0..800 {
        stage.offer_for_millis(10)?;
        held.push((stage.world.now(), stage.merchant_is_held_by(&starved)));
    }
    // The Prepare is older than the read, and still open when the read's time is up.
    let is_held = |call: &Call| {
        let next = held.partition_point(|it| it.0 < call.start + limit);
        held.get(next).and_then(|it| it.1).is_some_and(|stamp| stamp <= call.start)
    };

    let is_read = |call: &&Call| matches!(call.request, Request::Balances { .. });
    let reads = stage.sent_in(2..6).filter(is_read).filter(|call| names_merchant(call));
    let is_served = |call: &Call| is_served_within(call, limit);
    let unheld = reads.clone().filter(|call| is_served(call) || !is_held(call));
    let of_unheld = unheld.clone().next().map(|_| percent(unheld, is_served));
    let served = Served { of_all: percent(reads, is_served), of_unheld };
    stage.world.run_for(SECOND * 7)?;
    stage.world.judge().map(|()| served)
}

/// Its first answers are seconds late, but by the time that it leads again that is long over.
#[test]
fn a_node_that_was_only_paused_is_refused_no_work() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    stage.offer(1)?;
    stage.world.inject(Fault::Pause { node: 30, length: SECOND * 2 });
    stage.offer(2)?;
    // Clients would have gone elsewhere, but these have queued up at the node.
    stage.offer(1)?;
    let shed = stage.count("shed_for_delay");
    stage.offer(4)?;
    assert_eq!(stage.count("handovers"), 1);
    assert_eq!((shed, stage.count("shed_for_delay")), (0, 0));
    Ok(())
}
