//! Bad input gets a specific error and changes nothing.

use meridian_api::{MESSAGE_BYTES_MAX, failure_of, pb};
use meridian_client::{Error, Period};
use meridian_cluster::Role;
use meridian_fleet::{block_on, disk};
use meridian_model::{Failure, Invalid, ReadAt, Terms};
use meridian_time::Span;
use tonic::Code;

use crate::access::{call, token};
use crate::harness::{Cluster, small, transfer};

#[test]
fn bad_requests_are_named_and_change_nothing() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let open = |wallet, currency: &str, opening_balance| {
        let terms =
            Terms { currency: currency.parse().unwrap(), opening_balance, overdraft_limit: 0 };
        block_on(cluster.client.open_wallets(terms, &[wallet..=wallet], drop))
    };
    open(3, "USD", 100).unwrap();
    open(4, "EUR", i64::MAX).unwrap();
    assert_eq!(open(1, "EUR", 5).unwrap_err(), Invalid::OtherTerms { wallet: 1 }.into());
    let paid = cluster.pay(1, &[(1, -10), (2, 10)]);

    // These go past the client, which would catch some of them itself.
    let payer = token(&cluster, Role::Payer);
    let send = |legs: &[(u64, i64)], reference: String| {
        let legs = legs.iter().map(|&(wallet, change)| pb::Leg { wallet, change }).collect();
        let id = pb::Transfer::from(&transfer(2, &[(1, -1), (2, 1)])).id;
        let request = pb::Transfer { id, legs, reference, ..pb::Transfer::default() };
        call(&cluster, "/meridian.v1.Ledger/Transfer", Some(&payer), request).unwrap_err()
    };
    let invalid = |legs: &[(u64, i64)]| match failure_of(&send(legs, String::new())) {
        Some(Failure::Invalid(invalid)) => invalid,
        other => panic!("{legs:?} gave {other:?}"),
    };
    let too_many: Vec<_> = (2..=1_001).map(|wallet| (wallet, 1)).chain([(1, -1_000)]).collect();
    assert_eq!(invalid(&too_many), Invalid::LegCount { count: 1_001 });
    assert_eq!(invalid(&[(1, -5), (2, 6)]), Invalid::Unbalanced { sum: 1 });
    assert_eq!(invalid(&[(1, -5), (1, 5)]), Invalid::RepeatedWallet { wallet: 1 });
    assert_eq!(invalid(&[(1, -5), (99, 5)]), Invalid::UnknownWallet { wallet: 99 });
    assert_eq!(invalid(&[(99, -5), (1, 5)]), Invalid::UnknownWallet { wallet: 99 });
    assert_eq!(invalid(&[(1, -5), (4, 5)]), Invalid::Overflow { wallet: 4 });
    assert!(matches!(invalid(&[(1, -5), (3, 5)]), Invalid::WrongCurrency { wallet: 3, .. }));
    let oversized = send(&[(1, -5), (2, 5)], "x".repeat(MESSAGE_BYTES_MAX));
    assert_eq!(oversized.code(), Code::OutOfRange, "{oversized}");

    let reused = block_on(cluster.client.transfer(transfer(1, &[(1, -11), (2, 11)])));
    assert_eq!(reused, Err(Error::Conflict));
    let next_hour = ReadAt::Timestamp(paid.timestamp + Span::from_secs(3_600));
    let future = block_on(cluster.client.balances(&[1], next_hour));
    assert!(matches!(future, Err(Error::Invalid(Invalid::FutureTimestamp { .. }))));

    assert_eq!(cluster.balances(&[1, 2, 3, 4]), [90, 110, 100, i64::MAX]);
    let mut commits = 0;
    block_on(cluster.client.journal(Period::all(), |more| commits += more.len())).unwrap();
    assert_eq!(commits, 1);
    // Nor did they use up their id, or push timestamps into the next hour.
    assert!(cluster.pay(2, &[(1, -1), (2, 1)]).timestamp < paid.timestamp + Span::from_secs(1_800));
    assert_eq!(cluster.balances(&[1, 2]), [89, 111]);
}

#[test]
fn a_data_folder_in_use_or_of_another_cluster_or_node_is_refused() {
    let (mut ours, theirs) = (Cluster::start(), Cluster::create(&small()));
    ours.run("node --name node0").fails(1, "in use");
    ours.fleet.kill_all().unwrap();
    ours.run("node --name node0 --create").fails(1, "already holds");

    let folder = ours.fleet.data_dir("node0").unwrap();
    disk::copy(&ours.fleet.data_dir("node1").unwrap(), &folder).unwrap();
    ours.run("node --name node0").fails(1, "another node");
    disk::copy(&theirs.fleet.data_dir("node0").unwrap(), &folder).unwrap();
    ours.run("node --name node0").fails(1, "another cluster");
    assert!(ours.fleet.up().unwrap_err().to_string().contains("another cluster"));
}

#[test]
fn a_faulty_cluster_file_stops_a_new_process_but_not_a_running_one() {
    let cluster = Cluster::start();
    let path = &cluster.fleet.cluster().path;
    let text = std::fs::read_to_string(path).unwrap();
    std::fs::write(path, text.replace("replicas =", "replica =")).unwrap();
    for line in ["node --name node0", "master --name master0", "status", "now"] {
        cluster.run(line).fails(2, "unknown field `replica`");
    }
    crate::harness::eventually("a node complains of the file", || {
        let log = std::fs::read_to_string(cluster.fleet.log_path("node0")).unwrap();
        log.contains("unknown field `replica`")
    });
    cluster.open(2, 100);
    cluster.pay(1, &[(1, -1), (2, 1)]);
    assert_eq!(cluster.fleet.missing(), [""; 0]);
}

#[test]
fn a_number_too_large_to_act_on_is_bad_usage() {
    for line in [
        "now --cluster none --timeout 500000000000y",
        "bench --cluster none --trace none --deadline 1e19",
        "sim --load uniform --deadline 1e19",
        "sim --large --groups 4294967295",
        "clock-bench --clients 4294967295",
    ] {
        crate::harness::meridian(line).fails(2, "invalid value");
    }
}
