//! Every way into a node heeds the timestamp that its caller has seen, and a false one fails alone.

use meridian_api::{failure_of, pb};
use meridian_cluster::Role;
use meridian_fleet::block_on;
use meridian_model::{Failure, ReadAt, Refusal, Reply};
use meridian_time::Span;

use crate::access::{call, token};
use crate::exchange::exchange;
use crate::harness::{Cluster, transfer};

fn is_behind(failure: &Failure) -> bool {
    matches!(failure, Failure::Refused(Refusal::BehindCaller { .. }))
}

#[test]
fn every_call_is_refused_for_a_seen_far_ahead_and_served_for_a_true_one() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let paid = cluster.pay(1, &[(1, -1), (2, 1)]).timestamp.as_nanos();
    let (operator, auditor) = (token(&cluster, Role::Operator), token(&cluster, Role::Auditor));
    let payment = transfer(2, &[(1, -1), (2, 1)]);
    for seen in [i64::MAX, paid + 60_000_000_000, paid] {
        macro_rules! check {
            ($token:expr, $method:literal, $kind:ident { $($field:ident: $value:expr),* }, $rest:expr) => {
                let message = pb::$kind { seen, $($field: $value,)* ..$rest };
                let path = concat!("/meridian.v1.Ledger/", $method);
                match call(&cluster, path, Some($token), message) {
                    Ok(()) => assert_eq!(seen, paid, "{path}"),
                    Err(status) => {
                        assert!(failure_of(&status).is_some_and(|it| is_behind(&it)), "{status}");
                        assert_ne!(seen, paid, "{path}");
                    }
                }
            };
        }
        let now =
            call(&cluster, "/meridian.v1.Ledger/Now", Some(&auditor), pb::NowRequest { seen });
        assert_eq!(now.is_ok(), seen == paid);
        check!(&operator, "Transfer", Transfer {}, (&payment).into());
        check!(&operator, "Lookup", LookupRequest {}, payment.identity.into());
        // A payer's read takes the short way, and an auditor's does not.
        check!(&operator, "Balances", BalancesRequest { wallets: vec![1] }, <_>::default());
        check!(&auditor, "Balances", BalancesRequest { wallets: vec![1] }, <_>::default());
        let opening = pb::OpenWalletsRequest { currency: "EUR".into(), ..<_>::default() };
        check!(&operator, "OpenWallets", OpenWalletsRequest { wallets: vec![3] }, opening);
        check!(&auditor, "Statement", StatementRequest { wallet: 1 }, <_>::default());
        check!(&auditor, "Journal", JournalRequest {}, <_>::default());
        check!(&auditor, "Postings", JournalRequest {}, <_>::default());
        check!(&auditor, "Audit", AuditRequest {}, <_>::default());
    }
    assert_eq!(cluster.balances(&[1, 2, 3]), [98, 102, 0]);
}

#[test]
fn a_false_seen_fails_only_its_own_item_of_a_batch() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let mut batch = pb::Batch::default();
    (0..3)
        .for_each(|tag| batch.push_transfer(tag, &transfer(tag.into(), &[(1, -1), (2, 1)]), None));
    (3..6).for_each(|tag| batch.push_read(tag, &[1], ReadAt::Strong));
    batch.transfers.as_mut().unwrap().seen = vec![0, i64::MAX];
    batch.reads.as_mut().unwrap().seen = vec![i64::MAX];
    let replies = block_on(exchange(&cluster, vec![batch])).unwrap();
    assert_eq!(replies.len(), 6);
    for (tag, reply) in replies {
        match &reply {
            Reply::Failed(failure) => {
                assert!(is_behind(failure) && [1, 3].contains(&tag), "{failure}")
            }
            _ => assert!(![1, 3].contains(&tag), "{reply:?}"),
        }
    }
}

#[test]
fn the_client_keeps_its_highest_timestamp_and_the_commands_send_the_one_they_are_given() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    assert!(cluster.client.seen().unwrap().as_nanos() > 0);
    let paid = cluster.pay(1, &[(1, -1), (2, 1)]).timestamp;
    assert_eq!(cluster.client.seen(), Some(paid));
    let now = block_on(cluster.client.now()).unwrap().earliest;
    assert_eq!(cluster.client.seen(), Some(now));

    let far = (now + Span::from_secs(600)).as_nanos();
    let commands =
        ["now", "open 3 --currency EUR", "transfer --id 9 1:-1 2:1", "lookup --owner 1 --id 1"];
    for command in commands.into_iter().chain(["balance 1", "statement 1", "journal", "audit"]) {
        cluster
            .run(&format!("{command} --timeout 1s --seen {far}"))
            .fails(1, "the caller has seen");
        cluster.run(&format!("{command} --seen {}", now.as_nanos())).succeeds();
    }
}
