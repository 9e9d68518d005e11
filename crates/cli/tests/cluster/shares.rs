//! One token cannot take what its role's other tokens need.

use futures_util::stream;
use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, MESSAGE_BYTES_MAX, failure_of, pb};
use meridian_cluster::Role;
use meridian_fleet::block_on;
use meridian_model::limits::{LONG_READS, Limit};
use meridian_model::{Failure, ReadAt, Refusal, Reply};
use meridian_time::Span;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Channel;

use crate::access::{channel, token};
use crate::harness::{Cluster, eventually, transfer};
use crate::limits::Confined;
use crate::raw::*;
use crate::tokens::add;

async fn connect(
    cluster: &Cluster,
    token: &str,
) -> LedgerClient<InterceptedService<Channel, Bearer>> {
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

/// Sends the flood until a reply shows that it has met a limit, and then the other token's batch. Returns its replies.
async fn beside_a_flood(
    cluster: &Cluster,
    [(greedy, flood), (quiet, batch)]: [(&str, pb::Batch); 2],
    is_limit: impl Fn(&Reply) -> bool,
) -> Option<Vec<Reply>> {
    let (mut greedy, mut quiet) = (connect(cluster, greedy).await, connect(cluster, quiet).await);
    let mut flood = greedy.exchange(stream::iter(vec![flood; 200])).await.unwrap().into_inner();
    let (mut is_met, mut replies) = (false, Vec::new());
    while !is_met {
        flood.message().await.ok()??.for_each_reply(|_, it| is_met |= is_limit(&it)).unwrap();
    }
    let mut answers = quiet.exchange(stream::iter([batch])).await.unwrap().into_inner();
    while let Some(answers) = answers.message().await.unwrap() {
        answers.for_each_reply(|_, reply| replies.push(reply)).unwrap();
    }
    Some(replies)
}

#[test]
fn a_token_leaves_some_reads_of_the_future_to_others() {
    let cluster = Cluster::start();
    let (quiet, greedy) = (add(&cluster, "quiet --role auditor"), token(&cluster, Role::Auditor));
    let refused = Reply::Failed(Refusal::OverLimit(Limit::FutureReads).into());
    eventually("the flood meets the limit", || {
        let at = block_on(cluster.client.now()).unwrap().earliest + Span::from_millis(1_950);
        let reads = |count| {
            let mut batch = pb::Batch::default();
            (0..count).for_each(|tag| batch.push_read(tag, &[], ReadAt::Timestamp(at)));
            batch
        };
        let callers = [(&*greedy, reads(25)), (&*quiet, reads(600))];
        let replies = block_on(beside_a_flood(&cluster, callers, |it| *it == refused));
        replies.inspect(|it| assert!(!it.contains(&refused))).is_some()
    });
}

#[test]
#[should_panic(expected = "one payer's flood has another's transfers refused")]
fn known_bug_a_payers_flood_of_ordinary_transfers_overloads_the_node_for_other_payers() {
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
    let is_harmed = (0..30).any(|_| {
        let callers = [(&*greedy, payments(1_000, 1)), (&*quiet, payments(1, 1))];
        block_on(beside_a_flood(&cluster, callers, is_shed))
            .is_some_and(|it| it.iter().any(is_shed))
    });
    drop(cluster);
    assert!(!is_harmed, "one payer's flood has another's transfers refused");
}
