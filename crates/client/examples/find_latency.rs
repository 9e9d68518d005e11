//! Times `find` in a ledger of many operations, and checks every answer.
//!
//!     find_latency CLUSTER_FILE fill|search OPERATIONS
//!
//! `fill` sends a new cluster that many transfers, each with a key of its own. One in ten also has a shop's key,
//! and a few shops have most of those. `search` then searches while the cluster is idle, lists the busiest key for
//! a few seconds, and searches again beside more payments.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use meridian_client::model::{Currency, Leg, Memo, ReadAt, Terms, Transfer, scatter};
use meridian_client::{Client, ClusterFile, Options};

const WALLETS: u64 = 1_000_000;
const SENDERS: u64 = 8;
const SEARCHES: u64 = 2_000;
const LISTING_TIME: Duration = Duration::from_secs(4);

fn key_of(number: u64) -> String {
    format!("order:{:016x}", scatter(number))
}

fn payment(number: u64) -> Transfer {
    let dice = scatter(!number);
    let (payer, shop) = (dice % WALLETS, (dice >> 20) % (1 << ((dice >> 50) % 20)));
    let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: WALLETS + shop, change: 1 }];
    let keys = [Some(key_of(number)), number.is_multiple_of(10).then(|| format!("shop:{shop}"))];
    let memo = Memo::new("", keys.iter().flatten().map(String::as_str), []).expect("it is short");
    Transfer::new(number.into(), None, legs.into_iter().collect(), None, memo).expect("it is valid")
}

async fn pay(client: Client, numbers: impl Iterator<Item = u64>, at_once: usize) {
    let send = async |number| {
        // An overloaded node refuses some.
        loop {
            if let Ok(outcome) = client.transfer(payment(number)).await {
                return assert_eq!(outcome.reason, None);
            }
        }
    };
    stream::iter(numbers).map(send).buffer_unordered(at_once).count().await;
}

/// Half of the keys exist.
async fn search(client: &Client, operations: u64, at: ReadAt, label: &str) {
    let mut times = vec![];
    for round in 0..SEARCHES {
        let number = rand::random::<u64>() % operations;
        let (key, due) = match round % 2 {
            0 => (key_of(number), vec![payment(number)]),
            _ => (key_of(!number), vec![]),
        };
        let (began, mut found) = (Instant::now(), vec![]);
        let each = |page: Vec<_>| found.extend(page.into_iter().map(|(transfer, _)| transfer));
        client.find(&key, at, each).await.expect("the cluster serves");
        times.push(began.elapsed());
        assert_eq!(found, due);
    }
    times.sort();
    let [p50, p99, most] = [500, 990, 1_000].map(|it| times[(times.len() - 1) * it / 1_000]);
    println!("find among {operations}, {label}: p50 {p50:.1?}, p99 {p99:.1?}, max {most:.1?}");
}

async fn list_busiest(client: &Client) {
    let (began, mut count) = (Instant::now(), 0);
    let listing = client.find("shop:0", ReadAt::Strong, |page| {
        count += page.len();
        assert!(page.iter().all(|(transfer, _)| *transfer == payment(transfer.identity.id as u64)));
    });
    let listed = tokio::time::timeout(LISTING_TIME, listing).await;
    let is_whole = listed.map(|it| it.expect("the cluster serves")).is_ok();
    let rate = count as f64 / began.elapsed().as_secs_f64();
    println!("the busiest key: {count} operations at {rate:.0} a second, to its end: {is_whole}");
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    const USAGE: &str = "give a cluster file, `fill` or `search`, and a count";
    let [_, file, job, operations]: [String; 4] =
        Vec::from_iter(std::env::args()).try_into().or(Err(USAGE))?;
    let (cluster, operations) = (ClusterFile::load(file)?, operations.parse::<u64>()?);
    let connect = || Client::new(&cluster, Options::default());
    tokio::runtime::Builder::new_multi_thread().enable_all().build()?.block_on(async {
        let client = connect()?;
        match &*job {
            "fill" => {
                let currency = Currency(*b"EUR");
                let terms = Terms { currency, opening_balance: 1 << 40, overdraft_limit: 0 };
                client.open_wallets(terms, &[0..=2 * WALLETS], drop).await?;
                let (began, mut senders) = (Instant::now(), vec![]);
                for first in 0..SENDERS {
                    let numbers = (first..operations).step_by(SENDERS as usize);
                    senders.push(tokio::spawn(pay(connect()?, numbers, 2_048)));
                }
                futures_util::future::try_join_all(senders).await?;
                let rate = operations as f64 / began.elapsed().as_secs_f64();
                println!("filled at {rate:.0} a second");
            }
            "search" => {
                search(&client, operations, ReadAt::Strong, "idle").await;
                let past = client.balances(&[], ReadAt::Strong).await?.timestamp;
                search(&client, operations, ReadAt::Timestamp(past), "in the past").await;
                list_busiest(&client).await;

                // Far from the numbers of the filling and of other runs.
                let first = past.as_nanos() as u64;
                static SENT: AtomicU64 = AtomicU64::new(0);
                let more = std::iter::repeat_with(move || first + SENT.fetch_add(1, Relaxed));
                let (began, payers) = (Instant::now(), tokio::spawn(pay(connect()?, more, 512)));
                search(&client, operations, ReadAt::Strong, "beside payments").await;
                payers.abort();
                let rate = SENT.load(Relaxed) as f64 / began.elapsed().as_secs_f64();
                println!("those came at {rate:.0} a second");
            }
            _ => return Err(USAGE.into()),
        }
        Ok(())
    })
}
