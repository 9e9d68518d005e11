//! Where statements and journals start and end, and which snapshot a time names.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use meridian_client::{Error, Period};
use meridian_cluster::{ClusterFile, Upgrade};
use meridian_fleet::{Goal, block_on};
use meridian_model::{Invalid, Position, ReadAt};
use meridian_time::Span;

use crate::half_applied::{start_with_groups_apart, write_off};
use crate::harness::*;

#[test]
fn a_reader_that_resumes_between_two_commits_of_one_timestamp_loses_no_row() {
    let cluster = Cluster::start();
    cluster.open(100, 1_000_000);
    let rows = |line: &str, key: &str| {
        let listed = cluster.run(&format!("{line} --json --timeout 2m")).json();
        listed[key].as_array().unwrap().clone()
    };
    let tie =
        |rows: &[serde_json::Value]| rows.windows(2).position(|it| it[0]["ts"] == it[1]["ts"]);
    let mut ids = 0u64..;
    eventually("two commits share a timestamp", || {
        let pay = |id: u64| {
            let legs = [(1, -2), (2, 1), (3 + id % 98, 1)];
            cluster.client.transfer(transfer(id.into(), &legs))
        };
        let paid = block_on(join_all(ids.by_ref().take(2_000).map(pay)));
        let times = BTreeSet::from_iter(paid.into_iter().map(|it| it.unwrap().timestamp));
        times.len() < 2_000
    });
    for (command, key) in [("journal", "commits"), ("statement 1", "postings")] {
        let all = rows(command, key);
        let at = tie(&all).unwrap();
        let cursor = all[at]["cursor"].as_str().unwrap();
        assert_eq!(rows(&format!("{command} --after {cursor}"), key), all[at + 1..]);
        assert!(cluster.run(&format!("{command} --cursors")).succeeds().contains(cursor));
        cluster.run(&format!("{command} --after {}", &cursor[..60])).fails(2, "whole cursor");
    }
    let foreign = meridian_api::Cursors::of_cluster("another").at(Period::all().after);
    cluster.run(&format!("journal --after {foreign}")).fails(1, "another cluster");
}

#[test]
fn a_period_never_ends_before_its_start() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    let start = cluster.pay(1, &[(1, -1), (2, 1)]).timestamp;
    let period = |until| Period { after: Position::end_of(start), until, cursor: None };
    let stale = period(ReadAt::Stale(Span::from_secs(60)));
    assert!(block_on(cluster.client.journal(stale, drop)).unwrap() >= start);
    assert!(block_on(cluster.client.statement(1, stale, drop)).unwrap() >= start);
    let backwards = period(ReadAt::Timestamp(start - Span::NANOSECOND));
    let ended = block_on(cluster.client.journal(backwards, drop));
    assert_eq!(ended, Err(Error::Invalid(Invalid::Period { start })));
    let ahead = start + Span::from_secs(3_600);
    cluster.run(&format!("journal --after {ahead}")).fails(1, "in the future");
}

#[test]
fn a_time_in_seconds_or_milliseconds_or_microseconds_is_refused_by_every_read() {
    let cluster = Cluster::start();
    cluster.open(2, 10);
    let now = block_on(cluster.client.now()).unwrap().earliest.as_nanos();
    cluster.run(&format!("now --seen {}", now / 1_000_000_000)).fails(2, "give nanoseconds");
    for read in ["audit --at", "balance 1 --at", "journal --after", "statement 1 --until"] {
        for unit in [1_000, 1_000_000, 1_000_000_000] {
            cluster.run(&format!("{read} {}", now / unit)).fails(1, "give nanoseconds");
        }
        cluster.run(&format!("{read} {now}")).succeeds();
        cluster.run(&format!("{read} now")).succeeds();
    }
}

#[test]
fn a_stale_read_finds_a_wallet_that_was_just_opened() {
    let cluster = Cluster::start();
    let stale = ReadAt::Stale(Span::from_secs(3_600));
    for wallet in 1..=5 {
        cluster.open(wallet, 10);
        let period = Period { until: stale, ..Period::all() };
        block_on(cluster.client.statement(wallet, period, drop)).unwrap();
        assert_eq!(block_on(cluster.client.balances(&[wallet], stale)).unwrap().balances[..], [10]);
    }
    cluster.run("balance 6 --stale 1h").fails(1, "does not exist");
}

#[test]
fn a_statement_pages_from_its_newest_line_with_the_references_of_other_groups() {
    let cluster = Cluster::start();
    cluster.open(20, 1_000);
    let pay = |id: u64| {
        let paying = transfer(id.into(), &[(1, 1), (2 + id % 19, -1)]);
        let reference = format!("order {id}").into();
        cluster.client.transfer(meridian_model::Transfer { memo: reference, ..paying })
    };
    assert!(block_on(join_all((0..1_500).map(pay))).iter().all(Result::is_ok));
    let rows = |arguments: &str| {
        let listed = cluster.run(&format!("statement 1 --json --timeout 2m {arguments}")).json();
        listed["postings"].as_array().unwrap().clone()
    };
    let mut all = rows("--references");
    assert_eq!((all.len(), &rows("--references --limit 3")[..]), (1_500, &all[..3]));
    assert!(
        all.iter().all(|it| it["reference"] == format!("order {}", it["id"].as_str().unwrap()))
    );
    all.reverse();
    let mut after = String::new();
    for page in all.chunks(700) {
        assert_eq!(rows(&format!("--newest 700 {after}")), page);
        after = format!("--after {}", page.last().unwrap()["cursor"].as_str().unwrap());
    }
    assert!(rows(&format!("--newest 700 {after}")).is_empty());
    let since = nanos(&all[1_000]["ts"]);
    all.retain(|it| nanos(&it["ts"]) > since);
    assert_eq!(rows(&format!("--newest 2000 --after {since}")), all);
    cluster.run("statement 1 --newest 0").fails(2, "--newest");
}

/// Such a cursor is only a position.
#[test]
fn a_cursor_of_release_0_3_0_is_refused_only_if_it_can_be_from_a_lost_history() {
    let (mut cluster, [one, two, survivor], bob) = start_with_groups_apart();
    let pay = |cluster: &Cluster, id| pay_for_old_cursor(cluster, id, bob);
    cluster.fleet.kill(&survivor).unwrap();
    let lost = pay(&cluster, 1);
    write_off(&mut cluster, [&one, &two], &survivor);
    cluster.fleet.start_missing().unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let [sound, _] = [2, 3].map(|id| pay(&cluster, id));
    let statement = cluster.run("statement 1 --newest 2 --json --timeout 2m").json();
    for read in ["journal", "statement 1", "feed --until now"] {
        let run =
            |cursor: &str| cluster.run(&format!("{read} --json --timeout 2m --after {cursor}"));
        run(&lost.to_string()).fails(1, "history that the cluster has lost");
        for cursor in [&sound.to_string(), statement["postings"][1]["cursor"].as_str().unwrap()] {
            let rows = run(cursor).succeeds().replace(' ', "");
            assert!(rows.contains(r#""id":"3""#) && !rows.contains(r#""id":"2""#), "{rows}");
        }
    }
}

/// One from just before the write-off can look the same.
#[test]
fn a_cursor_of_release_0_3_0_from_just_after_a_write_off_is_told_where_to_resume() {
    let mut layout = small();
    // With spare lanes, the new folders would be laid out as that release's never were.
    (layout.nodes, layout.lanes, layout.shape.groups) = (5, 1, Some(1));
    let mut cluster = Cluster::create(&layout);
    let formats = vec![Upgrade { epoch: 0, format: 26, release: "0.3.0".into() }];
    ClusterFile { formats, ..cluster.fleet.cluster().clone() }.save().unwrap();
    cluster.fleet.reload().and_then(|()| cluster.fleet.up()).unwrap();
    cluster.open(2, 10);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let nodes = cluster.fleet.cluster().topology().placement[0].wanted.clone();
    let [one, two, survivor] = [0, 1, 2].map(|at| format!("node{}", nodes[at]));
    cluster.fleet.kill(&survivor).unwrap();
    write_off(&mut cluster, [&one, &two], &survivor);
    let cursor = pay_for_old_cursor(&cluster, 1, 2);
    let said =
        cluster.run(&format!("journal --timeout 2m --after {cursor}")).fails(1, "too old to judge");
    let after = said.split_once("--after ").unwrap().1.split_once(',').unwrap().0;
    let rest = cluster.run(&format!("journal --timeout 2m --json --after {after}")).json();
    assert_eq!(rest["commits"][0]["id"], "1");
}

fn pay_for_old_cursor(cluster: &Cluster, id: u128, payee: u64) -> meridian_api::Cursor {
    let legs = [(1, -1), (payee, 1)];
    let (timestamp, identity) = (cluster.pay(id, &legs).timestamp, transfer(id, &legs).identity);
    meridian_api::Cursors::of_cluster(&cluster.fleet.cluster().id)
        .at(Position { timestamp, identity })
}
