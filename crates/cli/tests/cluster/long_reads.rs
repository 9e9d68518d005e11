//! Audits and journals, as a client without our library sees them.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::{FutureExt, Stream, StreamExt};
use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, Lines, Period, failure_of, pb};
use meridian_cluster::{LocalLayout, Role};
use meridian_fleet::{Goal, block_on};
use meridian_model::{Failure, ReadAt, Refusal, Transfer};
use tonic::{Response, Status, Streaming};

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

fn present() -> Option<pb::Period> {
    Some(pb::Period { until: audit_of_the_present().at, ..Default::default() })
}

#[test]
fn a_list_that_has_had_only_empty_pages_sends_its_client_on_once_its_node_is_cut_off() {
    let mut layout = small();
    layout.shape.replicas = 1;
    let cluster = Cluster::start_with(&layout);
    cluster.open(5_000, 5);
    let bearer = Bearer::new(&token(&cluster, Role::Auditor)).unwrap();
    let mut end = None;
    eventually("a list is cut while it is under way", || {
        cluster.run("fault node0 heal").succeeds();
        cluster.run("fault node0 delay 400ms").succeeds();
        let parts = block_on(async {
            let mut ledger =
                LedgerClient::with_interceptor(channel(&cluster).await, bearer.clone());
            let (began, request) =
                (Instant::now(), pb::JournalRequest { period: present(), ..Default::default() });
            let (mut parts, mut count) = (ledger.postings(request).await.ok()?.into_inner(), 0);
            // Any more than the signs of life are pages.
            while count <= began.elapsed().as_millis() / 500 {
                parts.message().await.ok()??;
                count += 1;
            }
            Some(parts)
        });
        let Some(parts) = parts else { return false };
        cluster.fleet.cut(&[0], &[1, 2], true).unwrap();
        end = block_on(last_failure(parts));
        end.is_some()
    });
    assert_eq!(end, Some(Refusal::NoWitness.into()));
}

/// Also gives the nodes of each group.
fn five_nodes(lanes: u16, groups: u32) -> (Cluster, Vec<Vec<u16>>) {
    let mut layout = LocalLayout { nodes: 5, lanes, ..small() };
    (layout.shape.shards, layout.shape.groups) = (groups, Some(groups));
    let cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.open(200, 5);
    let topology = cluster.fleet.cluster().topology();
    let nodes = topology.placement.iter().map(|it| it.wanted.to_vec()).collect();
    (cluster, nodes)
}

/// Of a wallet in that group, from node0.
fn statement(cluster: &Cluster, group: usize) -> Option<Response<Streaming<pb::StatementPart>>> {
    let sharding = cluster.fleet.cluster().sharding();
    let wallet = (1..200).find(|&it| sharding.group_of(it) as usize == group).unwrap();
    let bearer = Bearer::new(&token(cluster, Role::Auditor)).unwrap();
    block_on(async {
        let (mut ledger, mut request) = (
            LedgerClient::with_interceptor(channel(cluster).await, bearer),
            pb::StatementRequest { wallet, ..Default::default() },
        );
        let now = ledger.now(pb::NowRequest::default()).await.ok()?.into_inner();
        let until = ReadAt::Timestamp(meridian_time::Timestamp::from_nanos(now.earliest));
        request.period = Some(pb::Period { until: Some(until.into()), ..Default::default() });
        ledger.statement(request).await.ok()
    })
}

#[test]
fn a_slow_statement_is_finished_although_the_only_group_of_another_lane_has_stopped() {
    // The last group has the second lane to itself.
    let (mut cluster, groups) = five_nodes(2, 6);
    assert!(groups[5].contains(&0));
    let (dead, alive): (Vec<u16>, _) = (0..5).partition(|it| *it != 0 && groups[5].contains(it));
    let is_up = |nodes: &[u16]| dead.iter().any(|dead| !nodes.contains(dead));
    // Each of its pages must come from another node.
    let healthy = groups.iter().position(|it| is_up(it) && !it.contains(&0)).unwrap();
    dead.iter().for_each(|it| cluster.fleet.kill(&format!("node{it}")).unwrap());
    eventually("node0 has noticed", || {
        statement(&cluster, healthy).is_some_and(|it| it.metadata().contains_key("meridian-sick"))
    });
    for node in alive {
        cluster.run(&format!("fault node{node} delay 300ms")).succeeds();
    }
    eventually("a statement that has stalled is finished", || {
        let Some(parts) = statement(&cluster, healthy) else { return false };
        let parts: Vec<_> = block_on(parts.into_inner().collect());
        let failure = parts.last().and_then(|it| failure_of(it.as_ref().err()?));
        assert_ne!(failure, Some(Refusal::Unavailable.into()));
        let has = |is: fn(&pb::StatementPart) -> bool| parts.iter().flatten().any(is);
        has(|it| it.stalled) && has(|it| it.end.is_some())
    });
}

#[test]
fn a_statement_leaves_a_node_that_is_cut_off_with_the_majority_of_another_group() {
    let (cluster, groups) = five_nodes(1, 12);
    let with = |node: u16, both: bool| {
        groups.iter().position(|it| it.contains(&0) == both && it.contains(&node) == both)
    };
    let (other, group) =
        (1..5).find_map(|it| Some((it, with(it, true).and(with(it, false))?))).unwrap();
    let rest = Vec::from_iter((1..5).filter(|&it| it != other));
    cluster.fleet.cut(&[0, other], &rest, true).unwrap();
    // On a busy machine, one may end early because its witness is late.
    for _ in 0..5 {
        let mut parts = None;
        eventually("it begins", || {
            parts = statement(&cluster, group);
            parts.is_some()
        });
        let began = Instant::now();
        block_on(last_failure(parts.unwrap().into_inner())).unwrap();
        let is_prompt = began.elapsed() < Duration::from_secs(7);
        assert!(is_prompt, "it kept the statement for as long as a client waits");
    }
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
        let payroll = Transfer { memo: reference[..].into(), ..transfer(id, &legs) };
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

#[test]
fn the_console_calls_a_statement_refused_while_the_group_of_a_payer_is_down() {
    let (mut cluster, groups) = five_nodes(1, 12);
    let mut pairs = (0..groups.len()).flat_map(|a| (0..groups.len()).map(move |b| (a, b)));
    let only_in = |a: usize, b: usize| {
        groups[a].iter().filter(|it| !groups[b].contains(it)).copied().collect::<Vec<_>>()
    };
    let (payers, payees) = pairs.find(|&(a, b)| only_in(a, b).len() == 2).unwrap();
    let sharding = cluster.fleet.cluster().sharding();
    let [payer, payee] = [payers, payees]
        .map(|group| (1..200).find(|&it| sharding.group_of(it) as usize == group).unwrap());
    cluster.pay(1, &[(payer, -5), (payee, 5)]);
    let address = &cluster.fleet.cluster().nodes[usize::from(groups[payees][0])].http;
    let url = format!("http://{address}/v1/wallets/{payee}/statement?limit=9&with_references=true");
    let auditor = token(&cluster, Role::Auditor);
    let ask = || {
        let mut curl = std::process::Command::new("curl");
        let said = curl.args(["--silent", "--oauth2-bearer", &auditor, &url]).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&said.stdout).unwrap()
    };
    eventually("it is served", || ask()["lines"].is_array());
    only_in(payers, payees).iter().for_each(|it| cluster.fleet.kill(&format!("node{it}")).unwrap());
    let answer = ask();
    assert_eq!(answer["status"], "refused", "{answer}");
}
