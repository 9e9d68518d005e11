//! The CPU that lanes spend on a transfer and its read, with real books but no sockets, log or
//! sleeping. The lanes of three nodes take turns on one thread, so a profile shows only the engine
//! and the books, and the figure hardly depends on what else the machine is doing.
//!
//!     cargo run --release -p meridian-store --example lane_cost

use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use meridian_engine::{
    Config, Effect, Engine, Input, Limits, Load, Reading, Requests, RollbackEvidence,
};
use meridian_model::*;
use meridian_store::{Book, Disk, Label, Options, Store};
use meridian_time::{Interval, Monotonic, Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: u16 = 3;
const REQUESTS_TOGETHER: usize = 32;
const TURN: Span = Span::from_micros(400);
const TURNS_PER_WAVE: usize = 10;
const MERCHANT: WalletId = 1;
const FEES: WalletId = 2;
const UNAFFORDABLE: i64 = 1 << 44;

/// Roughly those of `meridian bench`. Only `peak` has reads.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Workload {
    Peak,
    HotDebit,
    HotCredit,
}

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "peak")]
    workload: Workload,
    #[arg(long, default_value_t = 10_000_000)]
    wallets: u64,
    #[arg(long, default_value_t = 24)]
    groups: u32,
    #[arg(long, default_value_t = 4)]
    lanes: u16,
    /// Transfers in each wave of 4 ms, over all lanes.
    #[arg(long, default_value_t = 480)]
    per_wave: usize,
    #[arg(long, default_value_t = 2_000_000)]
    transfers: usize,
}

struct Cluster {
    topology: Arc<Topology>,
    lanes: u16,
    engines: Vec<Engine<Disk>>,
    inputs: Vec<Vec<Input<Book>>>,
    effects: Vec<Effect>,
    elapsed: Span,
    unanswered: usize,
    /// The time that each lane's turns have taken.
    busy: Vec<Duration>,
}

impl Cluster {
    fn start(folder: &std::path::Path, groups: u32, lanes: u16) -> (Self, Vec<Store>) {
        let sharding = Sharding { regions: 1, shards: 2_000, groups };
        let place = |group: u32| {
            let wanted: Vec<_> = (0..NODES).map(|n| (group as u16 + n) % NODES).collect();
            GroupPlacement { founders: wanted.clone(), wanted, ..Default::default() }
        };
        let node = |n: u16| NodeInfo {
            region: 0,
            machine: n.into(),
            lanes,
            joined: 0,
            retired: false,
            retired_in: None,
            revoked_in: None,
        };
        let (nodes, placement) = ((0..NODES).map(node).collect(), (0..groups).map(place).collect());
        let topology = Arc::new(Topology { epoch: 0, sharding, nodes, placement, stripe: 3 });
        let start = |node: u16| {
            let (folder, label) = (
                folder.join(node.to_string()),
                Label { cluster: "c".into(), node, shape: String::new() },
            );
            Store::create(&folder, &label, Engine::<Disk>::founding_writes(&topology, node))
                .unwrap();
            Store::open(&folder, &label, Options::default()).unwrap()
        };
        let (mut engines, mut stores) = (vec![], vec![]);
        for node in 0..NODES {
            let (store, mut stored) = start(node);
            for me in (0..lanes).map(|lane| Endpoint { node, lane }) {
                let config = Config {
                    me,
                    topology: topology.clone(),
                    commit_wait: CommitWait::TwoClocks,
                    limits: Limits::default(),
                    seed: engines.len() as u64,
                    mark_id: 1,
                    has_forked: false,
                };
                let own = stored.extract_if(.., |it| topology.endpoint(node, it.group) == me);
                let mut engine = Engine::new(config, store.disk(), own.collect());
                engine.set_rollback_evidence(RollbackEvidence {
                    newest_epoch: Some(0),
                    ..RollbackEvidence::default()
                });
                engines.push(engine);
            }
            stores.push(store);
        }
        let (inputs, elapsed) = (engines.iter().map(|_| vec![]).collect(), Span::ZERO);
        let (effects, busy) = (vec![], vec![Duration::ZERO; engines.len()]);
        (Self { topology, lanes, engines, inputs, effects, elapsed, unanswered: 0, busy }, stores)
    }

    fn send(&mut self, wallet: WalletId, request: Request) {
        let group = self.topology.sharding.group_of(wallet);
        let leader = self.topology.endpoint(group as u16 % NODES, group);
        // As in a node, another lane takes a hot payer's callers.
        let lane = (leader.lane + u16::from(wallet == MERCHANT)) % self.lanes;
        let inputs = &mut self.inputs[usize::from(leader.node * self.lanes + lane)];
        match inputs.last_mut() {
            Some(Input::Requests(it)) if it.requests.len() < REQUESTS_TOGETHER => {
                it.requests.push(request);
                it.times.push(Default::default());
            }
            _ => {
                let mut first = Requests::one(0, request, Default::default());
                first.requests.reserve(REQUESTS_TOGETHER);
                first.times.reserve(REQUESTS_TOGETHER);
                inputs.push(Input::Requests(first));
            }
        }
        self.unanswered += 1;
    }

    fn turn(&mut self) {
        self.elapsed += TURN;
        // A period of 1.5 ms, so that a batch's records share an entry.
        let load = Load { node: 40, requests_per_s: 100_000, ..Load::default() };
        let earliest = Timestamp::from_nanos(1 << 60) + self.elapsed;
        let interval = Ok(Interval { earliest, latest: earliest + Span::from_micros(200) });
        let (counter, checked_at) = (Monotonic::ZERO + self.elapsed, Monotonic::ZERO);
        let reading = Reading { counter, interval, cover: None, checked_at, load };
        for me in 0..self.engines.len() {
            let from = Endpoint { node: me as u16 / self.lanes, lane: me as u16 % self.lanes };
            let began = Instant::now();
            self.engines[me].turn(reading, self.inputs[me].drain(..), &mut self.effects);
            self.busy[me] += began.elapsed();
            for effect in self.effects.drain(..) {
                match effect {
                    Effect::Send { to, frame, .. } => self.inputs
                        [usize::from(to.node * self.lanes + to.lane)]
                    .push(Input::Frame { from, frame: frame.into() }),
                    Effect::Persist(batch) => {
                        self.inputs[me].push(Input::Persisted { batch: batch.number })
                    }
                    Effect::Reply { reply: Reply::Failed(failure), .. } => panic!("{failure}"),
                    Effect::Reply { .. } => self.unanswered -= 1,
                    _ => {}
                }
            }
        }
    }

    fn finish(&mut self) {
        while self.unanswered > 0 {
            self.turn();
        }
    }

    fn open(&mut self, wallets: u64) {
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
        let mut lists = vec![vec![]; self.topology.sharding.groups as usize];
        for wallet in 1..=wallets {
            lists[self.topology.sharding.group_of(wallet) as usize].push(wallet);
        }
        for wallets in lists.iter().flat_map(|list| list.chunks(OPEN_WALLETS_MAX)) {
            self.send(wallets[0], Request::Open { terms, wallets: wallets.into() });
            self.finish();
        }
    }
}

/// `peak` has skewed wallets, one merchant and a fee wallet, and a twentieth of its payments are declined.
fn payment(random: &mut SmallRng, args: &Args) -> (WalletId, WalletId, Few<Leg>) {
    let wallets = args.wallets;
    if args.workload != Workload::Peak {
        let other = random.random_range(3..=wallets);
        let (payer, payee) =
            if args.workload == Workload::HotDebit { (MERCHANT, other) } else { (other, MERCHANT) };
        let legs = [Leg { wallet: payer, change: -10 }, Leg { wallet: payee, change: 10 }];
        return (payer, payee, legs.into_iter().collect());
    }
    let payer = 3 + (random.random::<f64>().powi(5) * (wallets - 3) as f64) as u64;
    let ranked = wallets + 1 - ((wallets - 3) as f64).powf(random.random()) as u64;
    let payee = if random.random_ratio(1, 5) || ranked == payer { MERCHANT } else { ranked };
    let fee = random.random_ratio(3, 10).then_some(Leg { wallet: FEES, change: 1 });
    let amount = if random.random_ratio(1, 20) { UNAFFORDABLE } else { 10 };
    let paid = Leg { wallet: payee, change: amount - i64::from(fee.is_some()) };
    (payer, payee, [Leg { wallet: payer, change: -amount }, paid].into_iter().chain(fee).collect())
}

fn thread_seconds() -> f64 {
    let nanos = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    nanos.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn main() {
    let args = Args::parse();
    let folder = tempfile::tempdir().unwrap();
    let (mut cluster, _stores) = Cluster::start(folder.path(), args.groups, args.lanes);
    // The clocks must first join, and the groups elect their leaders.
    (0..12_000).for_each(|_| cluster.turn());
    cluster.open(args.wallets);
    cluster.busy.fill(Duration::ZERO);
    eprintln!("opened");
    let (mut random, began) = (SmallRng::seed_from_u64(0), thread_seconds());
    for sent in 0..args.transfers {
        let (payer, _, legs) = payment(&mut random, &args);
        let transfer = Transfer::new(random.random(), None, legs, None, "".into()).unwrap();
        cluster.send(payer, Request::Transfer(transfer));
        if args.workload == Workload::Peak {
            let (payer, payee, _) = payment(&mut random, &args);
            let wallets = [payer, payee].into_iter().collect();
            cluster.send(payer, Request::Balances { wallets, at: ReadAt::Strong });
        }
        if sent % args.per_wave == 0 {
            (0..TURNS_PER_WAVE).for_each(|_| cluster.turn());
        }
    }
    cluster.finish();
    let micros = (thread_seconds() - began) * 1e6 / args.transfers as f64;
    println!("{micros:.2} µs for a transfer and its read, on all three replicas together");
    let (most, all) = (cluster.busy.iter().max().unwrap(), cluster.busy.iter().sum());
    println!("{:.2} µs of that on the busiest lane", micros * most.div_duration_f64(all));
}
