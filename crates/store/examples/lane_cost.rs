//! The CPU that lanes spend on a transfer and its read, with real books but no sockets, log or
//! sleeping. Three nodes of one lane take turns on one thread, so a profile shows only the engine
//! and the books, and the figure hardly depends on what else the machine is doing.
//!
//!     cargo run --release -p meridian-store --example lane_cost

use std::sync::Arc;

use clap::Parser;
use meridian_engine::{Config, Effect, Engine, Input, Limits, Reading};
use meridian_model::*;
use meridian_store::{Book, Disk, Kind, Label, Options, Store};
use meridian_time::{Interval, Monotonic, Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: u16 = 3;
const TURN: Span = Span::from_micros(500);
const MERCHANT: WalletId = 1;
const FEES: WalletId = 2;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 10_000_000)]
    wallets: u64,
    #[arg(long, default_value_t = 6)]
    groups: u32,
    /// Transfers in each turn of half a millisecond, over all three lanes.
    #[arg(long, default_value_t = 60)]
    per_turn: usize,
    #[arg(long, default_value_t = 2_000_000)]
    transfers: usize,
}

struct Cluster {
    sharding: Sharding,
    engines: Vec<Engine<Disk>>,
    inputs: Vec<Vec<Input<Book>>>,
    effects: Vec<Effect>,
    elapsed: Span,
    unanswered: usize,
}

impl Cluster {
    fn start(folder: &std::path::Path, groups: u32) -> (Self, Vec<Store>) {
        let sharding = Sharding { regions: 1, shards: 2_000, groups };
        let place = |group: u32| {
            let wanted: Vec<_> = (0..NODES).map(|n| (group as u16 + n) % NODES).collect();
            GroupPlacement { founders: wanted.clone(), wanted, former: vec![] }
        };
        let node = |n: u16| NodeInfo { region: 0, machine: n.into(), lanes: 1, retired: false };
        let (nodes, placement) = ((0..NODES).map(node).collect(), (0..groups).map(place).collect());
        let topology = Arc::new(Topology { epoch: 0, sharding, nodes, placement, stripe: 3 });
        let start = |node: u16| {
            let (folder, label) = (
                folder.join(node.to_string()),
                Label { cluster: "c".into(), node, kind: Kind::Runs },
            );
            Store::create(&folder, &label, Engine::<Disk>::founding_writes(&topology, node))
                .unwrap();
            let (store, stored) = Store::open(&folder, &label, Options::default()).unwrap();
            let config = Config {
                me: Endpoint { node, lane: 0 },
                topology: topology.clone(),
                commit_wait: CommitWait::TwoClocks,
                admission: Admission::Escrow,
                // The turns outrun the saving of books, which is not what is measured here.
                limits: Limits { unsaved_bytes: 256 << 20, ..Limits::default() },
                seed: node.into(),
            };
            (Engine::new(config, store.disk(), stored), store)
        };
        let (engines, stores) = (0..NODES).map(start).unzip();
        let inputs = (0..NODES).map(|_| vec![]).collect();
        (
            Self { sharding, engines, inputs, effects: vec![], elapsed: Span::ZERO, unanswered: 0 },
            stores,
        )
    }

    fn send(&mut self, wallet: WalletId, request: Request) {
        let leader = self.sharding.group_of(wallet) as usize % self.engines.len();
        self.inputs[leader].push(Input::Request { ticket: 0, request });
        self.unanswered += 1;
    }

    fn turn(&mut self) {
        self.elapsed += TURN;
        let earliest = Timestamp::from_nanos(1 << 60) + self.elapsed;
        let interval = Ok(Interval { earliest, latest: earliest + Span::from_micros(200) });
        let reading = Reading { counter: Monotonic::ZERO + self.elapsed, interval };
        for node in 0..NODES {
            let me = usize::from(node);
            self.engines[me].turn(reading, self.inputs[me].drain(..), &mut self.effects);
            for effect in self.effects.drain(..) {
                match effect {
                    Effect::Send { to, frame, .. } => {
                        let from = Endpoint { node, lane: 0 };
                        self.inputs[usize::from(to.node)]
                            .push(Input::Frame { from, frame: frame.into() });
                    }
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
        let mut lists = vec![vec![]; self.sharding.groups as usize];
        for wallet in 1..=wallets {
            lists[self.sharding.group_of(wallet) as usize].push(wallet);
        }
        for wallets in lists.iter().flat_map(|list| list.chunks(OPEN_WALLETS_MAX)) {
            self.send(wallets[0], Request::Open { terms, wallets: wallets.into() });
            self.finish();
        }
    }
}

/// Roughly the `peak` workload: skewed wallets, one merchant and a fee wallet.
fn payment(random: &mut SmallRng, wallets: u64) -> (WalletId, WalletId, Few<Leg>) {
    let payer = 3 + (random.random::<f64>().powi(5) * (wallets - 3) as f64) as u64;
    let ranked = wallets + 1 - ((wallets - 3) as f64).powf(random.random()) as u64;
    let payee = if random.random_ratio(1, 5) || ranked == payer { MERCHANT } else { ranked };
    let fee = random.random_ratio(3, 10).then_some(Leg { wallet: FEES, change: 1 });
    let paid = Leg { wallet: payee, change: 10 - i64::from(fee.is_some()) };
    (payer, payee, [Leg { wallet: payer, change: -10 }, paid].into_iter().chain(fee).collect())
}

fn thread_seconds() -> f64 {
    let nanos = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    nanos.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn main() {
    let args = Args::parse();
    let folder = tempfile::tempdir().unwrap();
    let (mut cluster, _stores) = Cluster::start(folder.path(), args.groups);
    cluster.open(args.wallets);
    eprintln!("opened");
    let (mut random, began) = (SmallRng::seed_from_u64(0), thread_seconds());
    for sent in 0..args.transfers {
        let (payer, payee, legs) = payment(&mut random, args.wallets);
        let transfer = Transfer::new(random.random(), None, legs, None, "".into()).unwrap();
        cluster.send(payer, Request::Transfer(transfer));
        cluster.send(
            payer,
            Request::Balances { wallets: [payer, payee].into_iter().collect(), at: ReadAt::Strong },
        );
        if sent % args.per_turn == 0 {
            cluster.turn();
        }
    }
    cluster.finish();
    let micros = (thread_seconds() - began) * 1e6 / args.transfers as f64;
    println!("{micros:.2} µs for a transfer and its read, on all three replicas together");
}
