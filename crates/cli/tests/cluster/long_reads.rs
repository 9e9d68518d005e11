//! Audits and journals, as a client without our library sees them.

use futures_util::{Stream, StreamExt};
use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, failure_of, pb};
use meridian_cluster::Role;
use meridian_model::Failure;
use tonic::Status;

use crate::access::{channel, token};
use crate::harness::{Cluster, small};

async fn assert_cut_short<T>(
    parts: impl Stream<Item = Result<T, Status>>,
    is_last: fn(&T) -> bool,
) {
    let mut parts: Vec<_> = parts.collect().await;
    let Some(Err(status)) = parts.pop() else { panic!("it ended without an error") };
    assert!(matches!(failure_of(&status), Some(Failure::Refused(_))), "{status:?}");
    assert!(!parts.is_empty(), "there was no sign of life while the node waited");
    assert!(!parts.iter().flatten().any(is_last));
}

#[test]
fn a_long_answer_that_misses_a_shard_ends_in_an_error() {
    let mut layout = small();
    layout.shape.replicas = 1;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(5_000, 5);
    cluster.pay(1, &[(1, -5), (2, 5)]);
    cluster.fleet.kill("node2").unwrap();

    meridian_fleet::block_on(async {
        let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
        let mut ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer);
        let audit = ledger.audit(pb::AuditRequest::default()).await.unwrap().into_inner();
        let journal = ledger.journal(pb::JournalRequest::default()).await.unwrap().into_inner();
        tokio::join!(
            assert_cut_short(audit, |part| part.end.is_some() || !part.totals.is_empty()),
            assert_cut_short(journal, |part| part.end.is_some() || !part.commits.is_empty()),
        );
    });
}
