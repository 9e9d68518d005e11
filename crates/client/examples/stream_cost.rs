//! What the API alone costs, for each shape that it might have had: see `journal/stream-shape.md`.
//!
//! `cargo run --release -p meridian-client --example stream_cost`

#[allow(dead_code)]
#[path = "../tests/support/mod.rs"]
mod support;

use std::hint::black_box;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use meridian_api::pb;
use meridian_client::{Client, Item, Options};
use meridian_cluster::ClusterFile;
use meridian_model::{ReadAt, Transfer};
use prost::Message;
use support::{StandIn, payment};

/// As in the `meridian` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The obvious batch: a message for each transfer.
#[derive(Message)]
struct Rows {
    #[prost(fixed64, repeated, tag = "1")]
    tags: Vec<u64>,
    #[prost(message, repeated, tag = "2")]
    transfers: Vec<pb::Transfer>,
}

/// The CPU time of this process's threads whose name starts with `prefix`, in nanoseconds.
fn cpu_nanos(prefix: &str) -> u64 {
    let tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
    let read = |path: std::path::PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let named = tasks.filter(|task| read(task.join("comm")).starts_with(prefix));
    named
        .filter_map(|task| read(task.join("schedstat")).split(' ').next()?.parse::<u64>().ok())
        .sum()
}

fn codec(name: &str, encode: impl Fn(&[Transfer]) -> Vec<u8>, decode: impl Fn(&[u8])) {
    let transfers: Vec<_> = (0..200).map(|id| payment(u128::MAX - id)).collect();
    let best = |work: &dyn Fn()| {
        let round = |_| {
            let started = Instant::now();
            (0..100).for_each(|_| work());
            started.elapsed().as_nanos() / (100 * 200)
        };
        (0..50).map(round).min().unwrap()
    };
    let bytes = encode(&transfers);
    let (to, from) = (best(&|| drop(black_box(encode(&transfers)))), best(&|| decode(&bytes)));
    println!(
        "{name}: {} B, encode {to} ns, decode and check {from} ns a transfer",
        bytes.len() / 200
    );
}

fn codecs() {
    let rows = |transfers: &[Transfer]| {
        let tags = (0..transfers.len() as u64).collect();
        Rows { tags, transfers: transfers.iter().map(Into::into).collect() }.encode_to_vec()
    };
    codec("rows", rows, |bytes| {
        let transfers = Rows::decode(bytes).unwrap().transfers.into_iter();
        transfers.for_each(|row| drop(black_box(Transfer::try_from(row))));
    });
    let columns = |transfers: &[Transfer]| {
        let mut batch = pb::Batch::default();
        (0..).zip(transfers).for_each(|(tag, transfer)| batch.push_transfer(tag, transfer, None));
        batch.encode_to_vec()
    };
    codec("columns", columns, |bytes| {
        pb::Batch::decode(bytes)
            .unwrap()
            .for_each_request(|_, item| drop(black_box(item)))
            .unwrap();
    });
}

fn unary(cluster: &ClusterFile) {
    const CALLS: u64 = 100_000;
    let (server, all) = (cpu_nanos("node"), cpu_nanos(""));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let address = format!("http://{}", cluster.nodes[0].api);
        let ledger = pb::ledger_client::LedgerClient::connect(address).await.unwrap();
        let calls =
            stream::iter(0..CALLS).for_each_concurrent(128, |id| {
                let mut ledger = ledger.clone();
                async move {
                    drop(ledger.transfer(pb::Transfer::from(&payment(id.into()))).await.unwrap())
                }
            });
        calls.await;
    });
    let server = cpu_nanos("node") - server;
    let client = cpu_nanos("") - all - server;
    println!("unary, 128 at once: client {} ns, node {} ns a call", client / CALLS, server / CALLS);
}

/// Open loop for two seconds, half transfers and half reads, submitted every 100 µs or so.
fn pipeline(cluster: &ClusterFile, rate: u64, linger: Duration) {
    let client = Client::new(cluster, Options { linger, ..Options::default() }).unwrap();
    let (sender, waits) = std::sync::mpsc::channel();
    let record = move |done: &mut Vec<meridian_client::Completion<Instant>>| {
        let now = Instant::now();
        assert!(done.iter().all(|done| done.result.is_ok()));
        sender.send(done.iter().map(|done| now - done.tag).collect::<Vec<_>>()).unwrap();
    };
    let (server, earlier) = (cpu_nanos("node"), cpu_nanos("pipeline"));
    let (pipeline, started, mut items, mut sent) =
        (client.pipeline(record).unwrap(), Instant::now(), Vec::new(), 0);
    while sent < 2 * rate || !items.is_empty() {
        let (now, due) = (Instant::now(), started.elapsed().as_micros() as u64 * rate / 1_000_000);
        for id in sent..due.min(2 * rate) {
            let read =
                || Item::Read { wallets: [id, id + 7].into_iter().collect(), at: ReadAt::Strong };
            items
                .push((now, if id % 2 == 0 { Item::Transfer(payment(id.into())) } else { read() }));
        }
        sent = due.min(2 * rate);
        pipeline.submit(&mut items);
        std::thread::sleep(Duration::from_micros(50));
    }
    let mut all = Vec::new();
    while (all.len() as u64) < sent {
        all.extend(waits.recv().unwrap());
    }
    let (client, server) =
        ((cpu_nanos("pipeline") - earlier) / sent, (cpu_nanos("node") - server) / sent);
    pipeline.finish();
    all.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| all[all.len() * percent / 100]);
    println!(
        "stream, {rate}/s, linger {linger:?}: client {client} ns, node {server} ns an item; p50 {p50:.1?}, p99 {p99:.1?}"
    );
}

fn main() {
    codecs();
    let mut nodes = tokio::runtime::Builder::new_multi_thread();
    let nodes = nodes.worker_threads(2).thread_name("node").enable_all().build().unwrap();
    let node = StandIn { delay: Duration::from_millis(2), ..StandIn::default() };
    let cluster = nodes.block_on(async { node.serve() });
    unary(&cluster);
    for rate in [240_000, 1_000_000, 2_000_000] {
        for linger in [0, 500, 2_000] {
            pipeline(&cluster, rate, Duration::from_micros(linger));
        }
    }
}
