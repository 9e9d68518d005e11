//! The batched stream, driven without the client library and so without its good manners.

use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, MESSAGE_BYTES_MAX, pb};
use meridian_cluster::Role;
use meridian_model::{Failure, ReadAt, Reply};
use tonic::{Code, Status};

use crate::access::{channel, token};
use crate::harness::Cluster;

/// Sends the batches and closes its side. Returns the answers in the order of their tags.
pub async fn exchange(
    cluster: &Cluster,
    batches: Vec<pb::Batch>,
) -> Result<Vec<(u64, Reply)>, Status> {
    let bearer = Bearer::new(&token(cluster, Role::Payer)).unwrap();
    let mut ledger = LedgerClient::with_interceptor(channel(cluster).await, bearer);
    let mut answers = ledger.exchange(futures_util::stream::iter(batches)).await?.into_inner();
    let mut replies = Vec::new();
    while let Some(message) = answers.message().await? {
        message.for_each_reply(|tag, reply| replies.push((tag, reply)))?;
    }
    replies.sort_by_key(|&(tag, _)| tag);
    Ok(replies)
}

#[test]
fn a_flood_gets_one_answer_an_item_and_bad_batches_end_only_their_stream() {
    const BATCH: u64 = 100_000;
    let cluster = Cluster::start();
    cluster.open(100, 5);
    let reads = |first: u64| {
        let mut batch = pb::Batch::default();
        (first..first + BATCH)
            .for_each(|tag| batch.push_read(tag, &[1 + tag % 100], ReadAt::Strong));
        batch
    };
    meridian_fleet::block_on(async {
        let replies = exchange(&cluster, (0..6).map(|n| reads(n * BATCH)).collect()).await.unwrap();
        assert!(replies.iter().map(|&(tag, _)| tag).eq(0..6 * BATCH));
        assert!(replies.iter().any(|(_, reply)| matches!(reply, Reply::Balances { .. })));
        for (_, reply) in &replies {
            match reply {
                Reply::Balances { balances, .. } => assert_eq!(balances[..], [5]),
                other => assert!(matches!(other, Reply::Failed(Failure::Refused(_))), "{other:?}"),
            }
        }

        let mut torn = reads(0);
        torn.reads.as_mut().unwrap().wallets.pop();
        assert_eq!(exchange(&cluster, vec![torn]).await.unwrap_err().code(), Code::InvalidArgument);
        let mut huge = pb::Batch::default();
        huge.push_read(0, &vec![1; MESSAGE_BYTES_MAX / 8], ReadAt::Strong);
        assert_eq!(exchange(&cluster, vec![huge]).await.unwrap_err().code(), Code::OutOfRange);
    });
    cluster.pay(1, &[(1, -5), (2, 5)]);
}
