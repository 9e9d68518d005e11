//! One token cannot take what its role's other tokens need.

use futures_util::stream;
use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, MESSAGE_BYTES_MAX, failure_of, pb};
use meridian_cluster::Role;
use meridian_fleet::block_on;
use meridian_model::limits::{BURST, LONG_READS, Limit};
use meridian_model::{Failure, Overload, ReadAt, Refusal, Reply};
use meridian_time::Span;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Channel;

use crate::access::{channel, token};
use crate::harness::{Cluster, eventually, small, transfer};
use crate::limits::Confined;
use crate::raw::*;
use crate::tokens::add;

type Ledger = LedgerClient<InterceptedService<Channel, Bearer>>;

async fn connect(cluster: &Cluster, token: &str) -> Ledger {
    LedgerClient::with_interceptor(channel(cluster).await, Bearer::new(token).unwrap())
}

/// A connection with so many streams, each of which has begun the longest message.
fn holding(cluster: &Cluster, token: &str, messages: u32) -> Raw {
    let bearer = header("authorization", &format!("Bearer {token}"));
    let head = [vec![0x83, 0x87], header(":path", EXCHANGE), bearer].concat();
    let prefix = [&[0][..], &(MESSAGE_BYTES_MAX as u32).to_be_bytes(), &[0; 9]].concat();
    let begin = streams(messages + 1).map(|it| frame(HEADERS, END_HEADERS, it, &head));
    let frames = begin.chain(streams(messages).map(|it| frame(DATA, 0, it, &prefix)));
    let mut raw = Raw::connect(cluster, 65_535);
    // The node may close this very one.
    _ = raw.send(&Vec::from_iter(frames.flatten())).and_then(|()| raw.settle());
    raw
}

#[test]
fn a_token_that_fills_the_port_displaces_only_its_own_connections() {
    let mut cluster = Cluster::start();
    let (quiet, greedy) = (add(&cluster, "quiet --role payer"), token(&cluster, Role::Payer));
    let _node = Confined::start(&mut cluster, "-n 512");
    let mut idlest = holding(&cluster, &quiet, 0);
    let mut crowd = Vec::from_iter((0..100).map(|_| holding(&cluster, &greedy, 0)));
    eventually("the crowd's oldest is closed", || crowd[0].settle().is_err());
    idlest.settle().unwrap();
}

#[test]
fn a_token_that_fills_its_roles_memory_loses_only_its_own_connections() {
    let cluster = Cluster::start();
    let (quiet, greedy) = (add(&cluster, "quiet --role auditor"), token(&cluster, Role::Auditor));
    let (mut largest, mut crowd) = (holding(&cluster, &quiet, 8), Vec::new());
    eventually("the role has too much", || {
        crowd.extend((0..10).map(|_| holding(&cluster, &greedy, 6)));
        metric(&cluster, "over_limit_total{limit=\"token_memory\"}") > 0
    });
    largest.settle().unwrap();
}

#[test]
fn a_token_that_has_every_long_read_does_not_shut_out_the_backup() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    let greedy = add(&cluster, "greedy --role auditor");
    let follow = async || connect(&cluster, &greedy).await.feed(pb::FeedRequest::default()).await;
    let mut feeds = Vec::new();
    eventually("it has every place", || {
        feeds.extend((feeds.len()..LONG_READS).filter_map(|_| block_on(follow()).ok()));
        feeds.len() == LONG_READS
    });
    let refusal = block_on(follow()).unwrap_err();
    assert_eq!(failure_of(&refusal), Some(Refusal::OverLimit(Limit::LongReads).into()));
    block_on(async {
        let mut backup = connect(&cluster, &token(&cluster, Role::Auditor)).await;
        backup.feed(pb::FeedRequest::default()).await.unwrap();
    });
}

async fn replies_to(ledger: &mut Ledger, batch: pb::Batch) -> Vec<Reply> {
    let mut answers = ledger.exchange(stream::iter([batch])).await.unwrap().into_inner();
    let mut replies = Vec::new();
    while let Some(answers) = answers.message().await.unwrap() {
        answers.for_each_reply(|_, reply| replies.push(reply)).unwrap();
    }
    replies
}

#[test]
fn a_token_leaves_some_reads_of_the_future_to_others() {
    let cluster = Cluster::start();
    let (quiet, greedy) = (add(&cluster, "quiet --role auditor"), token(&cluster, Role::Auditor));
    let replies = block_on(async {
        let (mut quiet, mut greedy) =
            (connect(&cluster, &quiet).await, connect(&cluster, &greedy).await);
        let at = cluster.client.now().await.unwrap().earliest + Span::from_millis(1_950);
        let mut reads = pb::Batch { ping: true, ..Default::default() };
        (0..256).for_each(|tag| reads.push_read(tag, &[], ReadAt::Timestamp(at)));
        for _ in 0..20 {
            let answers = greedy.exchange(stream::iter([reads.clone()])).await.unwrap();
            answers.into_inner().message().await.unwrap();
            // The ping's answer shows that they were taken. By the end of this the rate has been paid.
            tokio::time::sleep(BURST).await;
        }
        replies_to(&mut quiet, reads).await
    });
    assert!(!replies.contains(&Reply::Failed(Refusal::OverLimit(Limit::FutureReads).into())));
}

#[test]
fn a_payers_flood_of_ordinary_transfers_does_not_overload_the_node_for_other_payers() {
    let cluster = Cluster::start();
    cluster.open(4, 1_000_000_000);
    let (quiet, greedy) = (add(&cluster, "quiet --role payer"), token(&cluster, Role::Payer));
    (0..3).for_each(|node| {
        drop(cluster.run(&format!("fault node{node} slow-disk 100ms")).succeeds())
    });
    let is_shed =
        |it: &Reply| matches!(it, Reply::Failed(Failure::Refused(Refusal::Overloaded { .. })));
    let mut ids = 1..;
    let mut payments = |count, payer| {
        let mut batch = pb::Batch::default();
        for (tag, id) in (0..count).zip(&mut ids) {
            batch.push_transfer(tag, &transfer(id, &[(payer, -1), (4, 1)]), None);
        }
        batch
    };
    let mut beside_a_flood = async || {
        let (mut quiet, mut greedy) =
            (connect(&cluster, &quiet).await, connect(&cluster, &greedy).await);
        let flood = Vec::from_iter((0..200).map(|_| payments(1_000, 1)));
        let (mut flood, mut is_full) =
            (greedy.exchange(stream::iter(flood)).await.ok()?.into_inner(), false);
        while !is_full {
            flood.message().await.ok()??.for_each_reply(|_, it| is_full |= is_shed(&it)).unwrap();
        }
        replies_to(&mut quiet, payments(1, 1)).await.into_iter().find(is_shed)
    };
    let is_harmed = (0..30).any(|_| block_on(beside_a_flood()).is_some());
    drop(cluster);
    assert!(!is_harmed, "one payer's flood has another's transfers refused");
}

/// Across regions, one large opening is more than the lanes start at once.
#[test]
fn a_large_opening_gets_none_of_its_own_tokens_payments_refused_for_overload() {
    let mut layout = small();
    (layout.shape.regions, layout.shape.settings.simulated_wan_round_trip_ms) = (3, 60);
    (layout.lanes, layout.shape.shards) = (1, 3);
    let cluster = Cluster::start_with(&layout);
    cluster.open(30, 1_000_000);
    let mut ledger = block_on(connect(&cluster, &token(&cluster, Role::Operator)));
    let (mut paid, mut refused) = (0, vec![]);
    std::thread::scope(|scope| {
        let opening = scope.spawn(|| cluster.open(4_000_000, 1_000_000));
        for id in (1..).take_while(|_| !opening.is_finished()) {
            let legs = [(1 + id % 30, -1), (1 + (id + 7) % 30, 1)];
            match block_on(ledger.transfer(pb::Transfer::from(&transfer(id.into(), &legs)))) {
                Ok(_) => paid += 1,
                Err(status) => refused.extend(failure_of(&status)),
            }
        }
    });
    let is_blamed = |it: &Failure| {
        matches!(
            it,
            Failure::Refused(Refusal::Overloaded { cause: Overload::Full | Overload::Lasting, .. })
        )
    };
    assert!(paid > 0 && !refused.iter().any(is_blamed), "{paid} were paid, beside {refused:?}");
}
