//! Audits and journals, as a client without our library sees them.

use futures_util::future::join_all;
use futures_util::{FutureExt, Stream, StreamExt};
use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, Lines, Period, failure_of, pb};
use meridian_cluster::Role;
use meridian_model::{Failure, ReadAt, Refusal, Transfer};
use tonic::Status;

use crate::access::{channel, token};
use crate::harness::{Cluster, eventually, small, transfer};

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

/// It is not strong, so it needs no group for its timestamp.
fn audit_of_the_present() -> pb::AuditRequest {
    let at = Some(ReadAt::Stale(meridian_time::Span::ZERO).into());
    pb::AuditRequest { at, every_balance: false, ..Default::default() }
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
        // Strong ones do not even get a timestamp.
        let audit = ledger.audit(pb::AuditRequest::default()).await.map(drop);
        let journal = ledger.journal(pb::JournalRequest::default()).await.map(drop);
        for status in [audit.unwrap_err(), journal.unwrap_err()] {
            assert!(matches!(failure_of(&status), Some(Failure::Refused(_))), "{status:?}");
        }
        let audit = ledger.audit(audit_of_the_present()).await.unwrap().into_inner();
        let period = Some(pb::Period { until: audit_of_the_present().at, ..Default::default() });
        let journal = ledger
            .journal(pb::JournalRequest { period, ..Default::default() })
            .await
            .unwrap()
            .into_inner();
        tokio::join!(
            assert_cut_short(audit, |part| part.end.is_some() || !part.totals.is_empty()),
            assert_cut_short(journal, |part| part.end.is_some() || !part.commits.is_empty()),
        );
    });
}

async fn last_failure<T>(parts: impl Stream<Item = Result<T, Status>>) -> Option<Failure> {
    failure_of(&parts.collect::<Vec<_>>().await.pop()?.err()?)
}

/// The missing shard only keeps them under way. A node that waited its pages out would blame that shard.
#[test]
fn a_long_answer_sends_its_client_on_once_its_node_is_cut_off() {
    let mut layout = small();
    layout.shape.replicas = 1;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(5_000, 5);
    cluster.fleet.kill("node2").unwrap();
    let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
    let mut begun = None;
    eventually("both begin", || {
        begun = meridian_fleet::block_on(async {
            let mut ledger =
                LedgerClient::with_interceptor(channel(&cluster).await, bearer.clone());
            let period =
                Some(pb::Period { until: audit_of_the_present().at, ..Default::default() });
            let journal = ledger.journal(pb::JournalRequest { period, ..Default::default() }).await;
            let audit = ledger.audit(audit_of_the_present()).await;
            Some((journal.ok()?.into_inner(), audit.ok()?.into_inner()))
        });
        begun.is_some()
    });
    let (journal, audit) = begun.unwrap();
    cluster.fleet.cut(&[0], &[1], true).unwrap();
    let ends = meridian_fleet::block_on(async {
        [last_failure(journal).await, last_failure(audit).await]
    });
    assert_eq!(ends, [(); 2].map(|()| Some(Refusal::NoWitness.into())));
}

#[test]
fn audits_that_share_a_scan_are_each_later_than_what_came_before_them() {
    let cluster = Cluster::start();
    cluster.open(50_000, 5);
    let client = &cluster.client;
    let pay_and_audit = |payer: u64| async move {
        for id in 0..3 {
            let paid = client.transfer(transfer(id, &[(payer, -1), (payer + 1, 1)])).await.unwrap();
            let audit = client.audit(ReadAt::Strong).await.unwrap();
            assert!(audit.timestamp >= paid.timestamp);
            assert_eq!((audit.totals[0].wallets, audit.totals[0].balance), (50_000, 250_000));
        }
    };
    meridian_fleet::block_on(join_all((1..=300).map(pay_and_audit)));
}

#[test]
fn payees_of_wide_payrolls_read_their_references_at_once_and_meet_no_limit() {
    let cluster = Cluster::start();
    cluster.open(1_000, 100_000);
    let client = &cluster.client;
    let legs = Vec::from_iter((2..=1_000).map(|payee| (payee, 1)).chain([(1, -999)]));
    let references = Vec::from_iter((0..20).map(|month| format!("pay of month {month}")));
    for (id, reference) in (0..).zip(&references) {
        let payroll = Transfer { reference: reference[..].into(), ..transfer(id, &legs) };
        assert_eq!(meridian_fleet::block_on(client.transfer(payroll)).unwrap().reason, None);
    }
    let read = async |payee| {
        let (lines, mut told) = (Lines { with_references: true, ..Lines::default() }, vec![]);
        let each = |rows: Vec<(_, String, _)>| told.extend(rows.into_iter().map(|row| row.1));
        client.statement_with(payee, Period::all(), lines, each).await.unwrap();
        assert_eq!(told, references);
    };
    meridian_fleet::block_on(join_all((2..32).map(read)));
    for node in cluster.surveyor().survey().nodes.iter().flatten() {
        assert_eq!(node.counters["refused_wide_draws"], 0);
    }
}

/// Asks for an audit 1.9 s ahead. Returns that timestamp, the first part's, and the node's `latest` once that had come.
fn first_part_of_an_audit_ahead() -> (i64, i64, i64) {
    let cluster = Cluster::start();
    cluster.open(2, 5);
    let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
    let mut seen = None;
    eventually("the node answers", || {
        seen = meridian_fleet::block_on(async {
            let mut ledger =
                LedgerClient::with_interceptor(channel(&cluster).await, bearer.clone());
            let ahead = ledger.now(pb::NowRequest::default()).await.ok()?.get_ref().earliest
                + 1_900_000_000;
            let at = Some(ReadAt::Timestamp(meridian_time::Timestamp::from_nanos(ahead)).into());
            let parts = ledger
                .audit(pb::AuditRequest { at, every_balance: false, ..Default::default() })
                .await
                .ok()?;
            let first = parts.into_inner().message().await.ok()??;
            Some((
                ahead,
                first.timestamp,
                ledger.now(pb::NowRequest::default()).await.ok()?.get_ref().latest,
            ))
        });
        seen.is_some()
    });
    seen.unwrap()
}

#[test]
fn no_part_names_a_timestamp_that_has_not_passed() {
    let (ahead, named, latest) = first_part_of_an_audit_ahead();
    assert_eq!(named, ahead);
    assert!(named <= latest, "it is {} ns ahead", named - latest);
}

#[test]
#[should_panic(expected = "no part came while it waited")]
fn known_bug_a_long_answer_is_silent_until_a_timestamp_ahead_has_passed() {
    let (ahead, _, latest) = first_part_of_an_audit_ahead();
    assert!(latest < ahead, "no part came while it waited");
}

/// A short read that came first is the clock: the node must still be waiting with that one.
#[test]
fn a_long_answer_whose_timestamp_cannot_be_proved_past_is_refused_and_not_silent() {
    let cluster = Cluster::start();
    let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
    let peers = ["node1", "node2"];
    let play = async || {
        let ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer.clone());
        let now = async || ledger.clone().now(pb::NowRequest::default()).await.ok();
        let ahead = now().await?.get_ref().earliest + 1_000_000_000;
        let at = Some(ReadAt::Timestamp(meridian_time::Timestamp::from_nanos(ahead)).into());
        let (mut first, mut second) = (ledger.clone(), ledger.clone());
        let read = pb::BalancesRequest { at, wallets: Vec::new(), ..Default::default() };
        let read = tokio::spawn(async move { first.balances(read).await });
        now().await?;
        let audit = pb::AuditRequest { at, every_balance: false, ..Default::default() };
        let audit = tokio::spawn(async move { second.audit(audit).await.map(drop) });
        now().await?;
        now().await?;
        peers.iter().for_each(|it| cluster.fleet.pause(it).unwrap());
        let audit = audit.await.unwrap();
        peers.iter().for_each(|it| cluster.fleet.resume(it).unwrap());
        read.await.unwrap().ok()?;
        failure_of(&audit.err()?)
    };
    eventually("the audit is refused while the read waits", || {
        meridian_fleet::block_on(play()) == Some(Refusal::Unavailable.into())
    });
}

/// The first audit's signs of life are the clock, so it is the node's time that is judged.
#[test]
fn a_long_answer_that_only_waits_for_a_shard_says_that_it_is_stalled() {
    let mut layout = small();
    layout.shape.replicas = 1;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(100, 5);
    cluster.fleet.kill("node2").unwrap();

    let says_so = async || {
        let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
        let mut ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer);
        let Ok(parts) = ledger.audit(audit_of_the_present()).await else { return false };
        parts.into_inner().any(async |part| part.is_ok_and(|it| it.stalled)).await
    };
    eventually("a part is stalled", || meridian_fleet::block_on(says_so()));
}

#[test]
fn an_audit_that_waits_for_another_ones_scan_shows_life() {
    let mut layout = small();
    layout.shape.replicas = 1;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(100, 5);
    cluster.fleet.kill("node2").unwrap();

    meridian_fleet::block_on(async {
        let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
        let mut ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer);
        let mut stuck = ledger.audit(audit_of_the_present()).await.unwrap().into_inner();
        loop {
            if let Ok(next) = ledger.audit(pb::AuditRequest::default()).await {
                _ = next.into_inner().message().await;
            }
            let meanwhile = std::iter::from_fn(|| stuck.next().now_or_never()?);
            let meanwhile: Result<Vec<_>, _> = meanwhile.collect();
            if meanwhile.expect("every audit was silent for long").len() <= 2 {
                break;
            }
        }
    });
}

#[test]
fn an_audit_has_every_currency_although_they_do_not_fit_in_one_message() {
    use futures_util::StreamExt;
    use meridian_fleet::block_on;
    let (cluster, count) = (Cluster::start(), 50_000);
    let open = async |wallet: u64| {
        let code = String::from_iter(
            (0..5).map(|it| char::from(b'A' + (wallet / 26_u64.pow(it) % 26) as u8)),
        );
        let terms = meridian_model::Terms {
            currency: code.parse().unwrap(),
            opening_balance: 1_000,
            overdraft_limit: 0,
        };
        cluster.client.open_wallets(terms, &[wallet..=wallet], drop).await.unwrap();
    };
    block_on(futures_util::stream::iter(0..count).for_each_concurrent(250, open));
    let strong = meridian_model::ReadAt::Strong;
    for audit in [
        block_on(cluster.client.audit(strong)),
        block_on(cluster.client.audit_balances(strong, drop)),
    ] {
        assert_eq!(audit.unwrap().totals.len() as u64, count);
    }
}
