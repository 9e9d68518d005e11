//! Times `find` in a ledger of many operations, and checks every answer.
//!
//!     find_latency CLUSTER_FILE OPERATIONS
//!
//! It fills a new cluster with that many transfers, each with a key of its own. One in ten also has a shop's key,
//! and a few shops have most of those. It then searches while the cluster is idle, and again beside more payments.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use meridian_client::model::{Currency, Leg, Memo, ReadAt, Terms, Transfer, scatter};
use meridian_client::{Client, ClusterFile, Options};

const WALLETS: u64 = 1_000_000;
const SENDERS: u64 = 8;
const SEARCHES: u64 = 5_000;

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
async fn search(client: &Client, operations: u64, label: &str) {
    let mut times = vec![];
    for round in 0..SEARCHES {
        let number = rand::random::<u64>() % operations;
        let (key, due) = match round % 2 {
            0 => (key_of(number), vec![payment(number)]),
            _ => (key_of(!number), vec![]),
        };
        let (began, mut found) = (Instant::now(), vec![]);
        let each = |page: Vec<_>| found.extend(page.into_iter().map(|(transfer, _)| transfer));
        client.find(&key, ReadAt::Strong, each).await.expect("the cluster serves");
        times.push(began.elapsed());
        assert_eq!(found, due);
    }
    times.sort();
    let [p50, p99, most] = [500, 990, 1_000].map(|it| times[(times.len() - 1) * it / 1_000]);
    println!("find among {operations}, {label}: p50 {p50:.1?}, p99 {p99:.1?}, max {most:.1?}");
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, file, operations]: [String; 3] =
        Vec::from_iter(std::env::args()).try_into().or(Err("give a cluster file and a count"))?;
    let (cluster, operations) = (ClusterFile::load(file)?, operations.parse::<u64>()?);
    let connect = || Client::new(&cluster, Options::default());
    tokio::runtime::Builder::new_multi_thread().enable_all().build()?.block_on(async {
        let client = connect()?;
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
        client.open_wallets(terms, &[0..=2 * WALLETS], drop).await?;
        let (began, mut senders) = (Instant::now(), vec![]);
        for first in 0..SENDERS {
            let numbers = (first..operations).step_by(SENDERS as usize);
            senders.push(tokio::spawn(pay(connect()?, numbers, 2_048)));
        }
        futures_util::future::try_join_all(senders).await?;
        println!("filled at {:.0} a second", operations as f64 / began.elapsed().as_secs_f64());
        tokio::time::sleep(Duration::from_secs(2)).await;
        search(&client, operations, "idle").await;

        static SENT: AtomicU64 = AtomicU64::new(0);
        let more = std::iter::repeat_with(move || operations + SENT.fetch_add(1, Relaxed));
        let (began, payers) = (Instant::now(), tokio::spawn(pay(connect()?, more, 512)));
        search(&client, operations, "beside payments").await;
        payers.abort();
        let rate = SENT.load(Relaxed) as f64 / began.elapsed().as_secs_f64();
        println!("those came at {rate:.0} a second");

        let (began, mut count) = (Instant::now(), 0);
        client.find("shop:0", ReadAt::Strong, |page| count += page.len()).await?;
        println!("the busiest key has {count} operations, listed in {:.1?}", began.elapsed());
        Ok(())
    })
}
