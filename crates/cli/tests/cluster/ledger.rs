//! The ledger's promises when nothing is broken.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use meridian_client::Period;
use meridian_fleet::block_on;
use meridian_model::{CommitWait, Found, ReadAt, Verdict};
use meridian_time::{ERROR_BOUND_MAX, Timestamp};

use crate::harness::{Cluster, small, transfer};

#[test]
fn transfers_cross_shards_in_order_and_the_past_stays_readable() {
    let cluster = Cluster::start();
    cluster.open(1_000, 100);
    let fan_out: Vec<_> = (2..=100).map(|wallet| (wallet, 1)).chain([(1, -99)]).collect();
    let first = cluster.pay(1, &fan_out);
    assert_eq!(first.verdict, Verdict::Confirmed);
    for node in 0..3 {
        if let Ok(now) = block_on(cluster.client.now_on(node)) {
            assert!(now.earliest > first.timestamp);
        }
    }
    let declined = cluster.pay(2, &[(1, -2), (2, 2)]);
    assert_eq!(declined.verdict, Verdict::Declined { wallet: 1 });
    let widest: Vec<_> = (2..=1_000).map(|wallet| (wallet, -1)).chain([(1, 999)]).collect();
    let last = cluster.pay(3, &widest);
    assert!(first.timestamp < declined.timestamp && declined.timestamp < last.timestamp);
    // A decline is as final as a confirmation, although the money is there now.
    assert_eq!(cluster.pay(2, &[(1, -2), (2, 2)]), declined);

    let at = |nanos| {
        let at = ReadAt::Timestamp(Timestamp::from_nanos(nanos));
        block_on(cluster.client.balances(&[1, 2, 1_000], at)).unwrap().balances.to_vec()
    };
    assert_eq!(at(first.timestamp.as_nanos() - 1), [100, 100, 100]);
    assert_eq!(at(first.timestamp.as_nanos()), [1, 101, 100]);
    assert_eq!(cluster.balances(&[1, 2, 1_000]), [1_000, 100, 99]);
}

#[test]
fn each_transfer_happens_once_however_often_it_is_sent() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    // Twenty transfers of 10 compete for 100, and each is sent five times at once.
    let payment = |id| transfer(id, &[(1, -10), (2, 10)]);
    let sends = (0..100).map(|send| cluster.client.transfer(payment(send / 5)));
    let outcomes: Vec<_> = block_on(join_all(sends)).into_iter().map(Result::unwrap).collect();
    for (id, copies) in (0..).zip(outcomes.chunks(5)) {
        assert!(copies.iter().all(|outcome| *outcome == copies[0]), "{copies:?}");
        let found = block_on(cluster.client.lookup(payment(id).identity)).unwrap();
        assert_eq!(found, Found::Final(Box::new((payment(id), copies[0]))));
    }
    assert_eq!(outcomes.iter().filter(|it| it.verdict == Verdict::Confirmed).count(), 10 * 5);
    assert_eq!(cluster.balances(&[1, 2]), [0, 200]);
}

#[test]
fn under_load_the_journal_up_to_a_timestamp_reproduces_the_audit_at_it() {
    let cluster = Cluster::start();
    let traffic = cluster.load(3);
    let compare = || {
        let mut audited = BTreeMap::new();
        let audit = cluster.client.audit_balances(ReadAt::Strong, |rows| {
            audited.extend(rows.iter().map(|row| (row.wallet, row.balance)));
        });
        let audit = block_on(audit).unwrap();
        let opening = audit.totals[0].opening_balance / i128::from(audit.totals[0].wallets);
        let mut replayed: BTreeMap<_, _> = audited.keys().map(|&it| (it, opening as i64)).collect();
        let mut commits = Vec::new();
        let period = Period { until: ReadAt::Timestamp(audit.timestamp), ..Period::all() };
        block_on(cluster.client.journal(period, |more| commits.extend(more))).unwrap();
        assert!(commits.is_sorted_by(|a, b| {
            (a.timestamp, a.transfer.identity) < (b.timestamp, b.transfer.identity)
        }));
        for leg in commits.iter().flat_map(|commit| commit.transfer.legs.iter()) {
            *replayed.get_mut(&leg.wallet).unwrap() += leg.change;
        }
        assert_eq!(replayed, audited);
        commits.len()
    };
    while !traffic.remaining().is_zero() {
        compare();
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    crate::harness::assert_sound(traffic);
    assert!(compare() > 0);
}

#[test]
fn every_node_commit_wait_outlasts_the_widest_interval() {
    let mut layout = small();
    layout.shape.settings.commit_wait = CommitWait::EveryNode;
    let cluster = Cluster::start_with(&layout);
    cluster.open(2, 100);
    for id in 0..10 {
        let outcome = cluster.pay(id, &[(1, -1), (2, 1)]);
        let status = block_on(cluster.client.status(id as u16 % 3, false)).unwrap();
        let latest = Timestamp::from_nanos(status.clock.unwrap().latest);
        assert!(latest > outcome.timestamp + ERROR_BOUND_MAX * 2);
    }
}
