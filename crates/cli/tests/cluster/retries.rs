//! A request that is repeated, by its caller or on its behalf, must not be taken for another.

use std::time::Duration;

use meridian_api::pb::ledger_client::LedgerClient;
use meridian_api::{Bearer, failure_of, pb};
use meridian_cluster::{LocalLayout, Role};
use meridian_fleet::{Goal, block_on};
use meridian_model::Failure;

use crate::access::{channel, token};
use crate::harness::{Cluster, eventually, small};

#[test]
fn a_uuid_of_only_digits_is_not_paid_again_without_its_hyphens() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.run("transfer --id 12345678-1234-1234-1234-123456789012 1:-1 2:1").succeeds();
    cluster.run("transfer --id 12345678123412341234123456789012 1:-1 2:1");
    assert_eq!(cluster.balances(&[1]), [99], "it is paid twice");
}

#[test]
fn open_counts_a_wallet_once_however_many_ranges_name_it() {
    let report = Cluster::start().run("open 6-15 1-10 3 --json").json();
    assert_eq!(report["wallets"], 15);
}

#[test]
fn an_opening_that_outlasts_a_stall_never_says_that_its_own_wallets_had_existed() {
    let mut layout = LocalLayout { lanes: 1, ..small() };
    (layout.shape.shards, layout.shape.groups) = (1, Some(1));
    let cluster = Cluster::start_with(&layout);
    let bearer = Bearer::new(&token(&cluster, Role::Operator)).unwrap();
    let fault =
        |what| [1, 2].map(|node| cluster.run(&format!("fault node{node} {what}")).succeeds());
    let open = async |wallet| {
        let mut ledger = LedgerClient::with_interceptor(channel(&cluster).await, bearer.clone());
        let (currency, wallets) = ("EUR".into(), vec![wallet]);
        let request = pb::OpenWalletsRequest { currency, wallets, ..Default::default() };
        ledger.open_wallets(request).await.map(|it| it.get_ref().created)
    };
    let mut wallets = 1..;
    eventually("an opening is caught in the stall", || {
        cluster.fleet.wait_for(Goal::Settled).unwrap();
        let wallet = wallets.next().unwrap();
        fault("hang-disk");
        let created = std::thread::scope(|scope| {
            scope.spawn(|| {
                // A node gives a request five seconds.
                std::thread::sleep(Duration::from_secs(6));
                fault("heal")
            });
            block_on(open(wallet))
        });
        assert_ne!(created.as_ref().ok(), Some(&0), "its own wallet had existed");
        created.is_err_and(|status| failure_of(&status) == Some(Failure::Unknown))
    });
}
