//! The batched stream, driven without the client library and so without its good manners.

use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, MESSAGE_BYTES_MAX, pb};
use meridian_cluster::Role;
use meridian_model::{Failure, Invalid, ReadAt, Reply};
use tonic::{Code, Status};

use crate::access::{channel, token};
use crate::harness::{Cluster, transfer};

/// Sends the batches and closes its side. Returns the answers in the order of their tags.
pub async fn exchange(
    cluster: &Cluster,
    batches: Vec<pb::Batch>,
) -> Result<Vec<(u64, Reply)>, Status> {
    let mut replies = Vec::new();
    exchange_as(cluster, Role::Payer, batches, &mut replies).await?;
    replies.sort_by_key(|&(tag, _)| tag);
    Ok(replies)
}

/// Returns how the stream ended.
async fn exchange_as(
    cluster: &Cluster,
    role: Role,
    batches: Vec<pb::Batch>,
    replies: &mut Vec<(u64, Reply)>,
) -> Result<(), Status> {
    let bearer = Bearer::new(&token(cluster, role)).unwrap();
    let mut ledger = LedgerClient::with_interceptor(channel(cluster).await, bearer);
    let mut answers = ledger.exchange(futures_util::stream::iter(batches)).await?.into_inner();
    while let Some(message) = answers.message().await? {
        message.for_each_reply(|tag, reply| replies.push((tag, reply)))?;
    }
    Ok(())
}

fn payment(id: u64) -> pb::Batch {
    let mut batch = pb::Batch::default();
    batch.push_transfer(id, &transfer(id.into(), &[(1, -1), (2, 1)]), None);
    batch
}

#[test]
fn a_transfer_beyond_the_role_of_its_token_fails_alone() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let (mut batch, mut replies) = (payment(1), Vec::new());
    batch.push_read(2, &[1], ReadAt::Strong);
    meridian_fleet::block_on(exchange_as(&cluster, Role::Auditor, vec![batch], &mut replies))
        .unwrap();
    assert!(replies.contains(&(1, Reply::Failed(Invalid::NotPermitted.into()))), "{replies:?}");
    assert!(replies.len() == 2 && replies.iter().any(|it| it.0 == 2), "{replies:?}");
    assert_eq!(cluster.balances(&[1, 2]), [100, 100]);
}

#[test]
fn a_stream_that_a_bad_batch_ends_first_answers_all_that_it_took() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let (mut torn, mut huge) = (payment(2), payment(2));
    torn.transfers.as_mut().unwrap().wallets.pop();
    huge.push_read(0, &vec![1; MESSAGE_BYTES_MAX / 8], ReadAt::Strong);
    let crowded = pb::Batch { operations: vec![Default::default(); 5_000], ..payment(2) };
    for (bad, code) in
        [(torn, Code::InvalidArgument), (crowded, Code::InvalidArgument), (huge, Code::OutOfRange)]
    {
        let (batches, mut replies) = (vec![payment(1), bad, payment(3)], Vec::new());
        let end =
            meridian_fleet::block_on(exchange_as(&cluster, Role::Payer, batches, &mut replies));
        assert_eq!(end.unwrap_err().code(), code);
        assert!(matches!(replies[..], [(1, _)]), "{code:?}: {replies:?}");
    }
    cluster.pay(1, &[(1, -1), (2, 1)]);
    assert_eq!(cluster.balances(&[1, 2]), [99, 101]);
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
