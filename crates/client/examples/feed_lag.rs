//! How fast and how far behind some consumers of the feed are, beside whatever load a cluster has.
//!
//! `scripts/bench.sh feed` runs it, as `feed_lag CLUSTER_FILE CONSUMERS SECONDS`.

use std::time::Instant;

use meridian_client::{Client, Error, Options};
use meridian_cluster::ClusterFile;
use meridian_model::feed::{Kind, Partition, Query};
use meridian_time::Span;

/// As in the `meridian` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// For each event, the time from its timestamp to its arrival.
async fn consume(client: Client, partition: Partition, length: Span) -> Vec<Span> {
    let (began, start) = (Instant::now(), client.now().await.unwrap().latest);
    let query = Query { partition, until: Some(start + length), ..Query::after_time(start) };
    let (mut feed, mut last, mut lags) = (client.feed(query), query.after, vec![]);
    loop {
        let events = match feed.next().await {
            Ok(Some(events)) => events,
            Ok(None) => return lags,
            // A shard has been down for the client's deadline. The next call goes on from the same place.
            Err(error @ Error::Refused(_)) => {
                eprintln!("part {}: {error}", partition.index());
                continue;
            }
            Err(error) => panic!("{error}"),
        };
        let now = start + began.elapsed().into();
        for event in events {
            assert!(std::mem::replace(&mut last, event.position) < event.position, "out of order");
            lags.extend((event.kind != Kind::Complete).then(|| now - last.timestamp));
        }
    }
}

#[tokio::main]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [file, count, seconds] = &arguments[..] else { panic!("CLUSTER_FILE CONSUMERS SECONDS") };
    let (count, seconds) = (count.parse().unwrap(), seconds.parse().unwrap());
    let cluster = ClusterFile::load(file).unwrap();
    let consumers = (0..count).map(|index| {
        let client = Client::new(&cluster, Options::default()).unwrap();
        let partition = Partition::new(index, count).unwrap();
        tokio::spawn(consume(client, partition, Span::from_secs(seconds)))
    });
    let mut lags = futures_util::future::try_join_all(consumers).await.unwrap().concat();
    lags.sort_unstable();
    assert!(!lags.is_empty(), "nothing happened meanwhile");
    let rate = lags.len() as i64 / seconds;
    let [p50, p99, max] =
        [50, 99, 100].map(|it| lags[(lags.len() - 1) * it / 100].as_nanos() / 1_000_000);
    println!(r#"{{"events_per_s":{rate},"behind_ms":{{"p50":{p50},"p99":{p99},"max":{max}}}}}"#);
}
