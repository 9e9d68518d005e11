//! The feed on real processes.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_client::{Client, Error, Options};
use meridian_fleet::{Goal, block_on};
use meridian_model::feed::{Event, Kind, Query};
use meridian_model::{Outcome, Verdict};
use meridian_time::{Span, Timestamp};
use serde_json::{Value, json};

use crate::harness::*;

pub fn lines(ran: Ran) -> Vec<Value> {
    let stdout = String::from_utf8(ran.0.stdout.clone()).unwrap();
    ran.succeeds();
    stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Without watermarks, which differ from one reading to the next.
fn events(cluster: &Cluster, arguments: &str) -> Vec<Value> {
    let all = lines(cluster.run(&format!("feed --json --until now --timeout 2m {arguments}")));
    assert_eq!(all.last().unwrap()["kind"], "complete");
    all.into_iter().filter(|it| it["kind"] != "complete").collect()
}

#[test]
fn the_command_prints_each_event_and_resumes_after_any_in_its_own_partition() {
    let cluster = Cluster::start();
    cluster.open(6, 10);
    let paid = cluster.pay(1, &[(1, -7), (2, 7)]);
    let declined = cluster.pay(2, &[(1, -7), (3, 7)]);
    let all = events(&cluster, "");
    let [openings @ .., commit, decline] = &all[..] else { panic!("{all:?}") };
    assert!(openings.iter().all(|it| it["kind"] == "open" && it["balance"] == 10));
    assert_eq!(openings.iter().flat_map(|it| it["wallets"].as_array().unwrap()).count(), 6);
    assert!(all.iter().all(|it| it["currency"] == "EUR"));
    assert_eq!(
        json!([commit["kind"], commit["ts"], commit["legs"]]),
        json!(["commit", paid.timestamp.to_string(), [[1, -7], [2, 7]]])
    );
    assert_eq!(
        json!([decline["kind"], decline["declined_ts"], decline["wallet"]]),
        json!(["decline", declined.timestamp.to_string(), 1])
    );
    let cursor = |event: &Value| event["cursor"].as_str().unwrap().to_owned();
    for (at, event) in all.iter().enumerate() {
        assert_eq!(events(&cluster, &format!("--after {}", cursor(event))), all[at + 1..]);
    }

    let parts = [0, 1].map(|index| events(&cluster, &format!("--part {index}/2")));
    let sorted = |mut events: Vec<Value>| {
        events.iter_mut().for_each(|it| it["cursor"] = Value::Null);
        events.sort_by_key(Value::to_string);
        events
    };
    assert_eq!(sorted(parts.concat()), sorted(all));
    let other = format!("feed --part 0/2 --after {}", cursor(&parts[1][0]));
    cluster.run(&other).fails(1, "another partition");
    assert!(events(&cluster, "--part 99/100").is_empty());
    cluster.run("feed --part 3/2").fails(2, "I/N");
    cluster.run("feed --after now --until 1m-ago").fails(1, "before its start");
    cluster.run("feed --until 1800000000").fails(1, "give nanoseconds");
    let start = Query::after_time(paid.timestamp);
    let foreign = meridian_api::Cursors::of_cluster("another").of_feed(start);
    cluster.run(&format!("feed --after {foreign}")).fails(1, "another cluster");
}

#[test]
fn a_feed_that_starts_at_its_last_watermark_does_not_repeat_it() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    let end = cluster.pay(1, &[(1, -7), (2, 7)]).timestamp.as_nanos();
    let feed = |start: &str| {
        lines(cluster.run(&format!("feed --json --until {end} --timeout 2m {start}")))
    };
    let after = |event: &Value| feed(&format!("--after {}", event["cursor"].as_str().unwrap()));
    let all = feed("");
    let rest = after(all.iter().find(|it| it["kind"] == "commit").unwrap());
    let [watermark] = &rest[..] else { panic!("{rest:?}") };
    assert_eq!((&watermark["kind"], Some(watermark)), (&json!("complete"), all.last()));
    assert!(after(watermark).is_empty() && feed(&format!("--after {end}")).is_empty());
}

#[test]
fn a_consumer_gets_every_outcome_once_and_in_order_while_each_node_is_killed_in_turn() {
    let mut cluster = Cluster::start();
    cluster.open(40, 20);
    let client = cluster.client.clone();
    let (mut told, mut sent) = (BTreeMap::<u128, Outcome>::new(), Vec::<Event>::new());
    std::thread::scope(|scope| {
        let faults = scope.spawn(|| {
            for node in ["node0", "node1", "node2"] {
                std::thread::sleep(Duration::from_millis(500));
                cluster.fleet.kill(node).unwrap();
                std::thread::sleep(Duration::from_millis(1_500));
                cluster.fleet.start(node).unwrap();
                cluster.fleet.wait_for(Goal::Whole).unwrap();
            }
        });
        let end = std::cell::Cell::new(Timestamp::MAX);
        let pay = async |id: u64| {
            let (payer, amount) = (1 + id * 7 % 40, 1 + id as i64 % 19);
            let legs = [(payer, -amount), (1 + (payer + id % 13) % 40, amount)];
            (id.into(), client.transfer(transfer(id.into(), &legs)).await.unwrap())
        };
        let payers = async {
            while !faults.is_finished() {
                let ids = (told.len() as u64..).take(30);
                told.extend(futures_util::future::join_all(ids.map(pay)).await);
            }
            end.set(client.now().await.unwrap().latest + Span::from_millis(500));
        };
        let consumer = async {
            let mut feed = client.feed(Query::after_time(Timestamp::ZERO));
            while sent.last().is_none_or(|last| last.position.timestamp < end.get()) {
                sent.extend(feed.next().await.unwrap().unwrap());
            }
        };
        block_on(async { tokio::join!(payers, consumer) });
    });
    assert!(sent.is_sorted_by(|a, b| a.position < b.position));
    let decided = sent.iter().filter_map(|event| match &event.kind {
        Kind::Decided { outcome, .. } => Some((event.position.identity.id, *outcome)),
        _ => None,
    });
    let mut decided = Vec::from_iter(decided);
    decided.sort_by_key(|it| it.0);
    assert!(decided.iter().any(|it| it.1.verdict != Verdict::Confirmed));
    assert!(decided.into_iter().eq(told));
}

#[test]
fn a_feed_that_was_refused_for_longer_than_its_deadline_goes_on_with_no_gap_or_repeat() {
    let mut cluster = Cluster::start();
    cluster.open(2, 20);
    let options = Options { deadline: Duration::from_secs(2), ..Options::default() };
    let client = Client::new(cluster.fleet.cluster(), options).unwrap();
    let (mut feed, mut ids) = (client.feed(Query::after_time(Timestamp::ZERO)), vec![]);
    let mut read_until = |end: Timestamp| loop {
        let events = block_on(feed.next())?.unwrap();
        let decided = events.iter().filter(|it| matches!(it.kind, Kind::Decided { .. }));
        ids.extend(decided.map(|it| it.position.identity.id));
        if events.last().unwrap().position.timestamp >= end {
            return Ok(());
        }
    };
    read_until(cluster.pay(1, &[(1, -1), (2, 1)]).timestamp).unwrap();
    cluster.pay(2, &[(1, -1), (2, 1)]);
    let stopped = ["node1", "node2"];
    stopped.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    assert!(matches!(read_until(Timestamp::MAX), Err(Error::Refused(_))));
    stopped.iter().for_each(|it| cluster.fleet.start(it).unwrap());
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    read_until(cluster.pay(3, &[(1, -1), (2, 1)]).timestamp + Span::NANOSECOND).unwrap();
    assert_eq!(ids, [1, 2, 3]);
}

#[test]
fn a_consumer_that_is_many_pages_behind_gets_the_commits_of_the_journal() {
    let mut layout = small();
    layout.shape.shards = 2;
    let cluster = Cluster::start_with(&layout);
    cluster.open(20_000, 100);
    let pay = |id: u64| cluster.client.transfer(transfer(id.into(), &[(id, -1), (id + 1, 1)]));
    assert!(
        block_on(futures_util::future::join_all((1..20_000).map(pay))).iter().all(Result::is_ok)
    );
    let mut due = vec![];
    let listed = cluster.client.journal(meridian_client::Period::all(), |more| due.extend(more));
    let until = Some(block_on(listed).unwrap());
    let mut feed = cluster.client.feed(Query { until, ..Query::after_time(Timestamp::ZERO) });
    let (mut commits, mut opened) = (vec![], vec![]);
    for event in std::iter::from_fn(|| block_on(feed.next()).unwrap()).flatten() {
        match event.kind {
            Kind::Decided { transfer, .. } => commits.push(transfer),
            Kind::Opened { wallets, .. } => opened.extend(wallets),
            Kind::Complete => {}
        }
    }
    opened.sort_unstable();
    assert!(opened.into_iter().eq(1..=20_000));
    assert!(due.into_iter().map(|commit| commit.transfer).eq(commits));
}
