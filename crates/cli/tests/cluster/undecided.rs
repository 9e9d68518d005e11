//! A payer's group stops with a credit undecided on a payee in a healthy one.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, block_on};

use crate::harness::{Cluster, eventually, small, transfer};

#[test]
fn a_payee_with_an_undecided_credit_has_its_name_and_its_unblocked_statement() {
    let mut layout = LocalLayout { nodes: 6, lanes: 1, ..small() };
    (layout.shape.shards, layout.shape.groups) = (2, Some(2));
    let cluster = Cluster::start_with(&layout);
    cluster.open(20, 1 << 40);
    cluster.run("open --name shop").succeeds();
    let (client, topology) = (cluster.client.clone(), cluster.fleet.cluster().topology());
    let shop = block_on(client.resolve(&["shop"])).unwrap()[0].wallet;
    let group_of = |wallet| topology.sharding.group_of(wallet) as usize;
    let payer = (1..=20).find(|&it| group_of(it) != group_of(shop)).unwrap();
    let [stopped, healthy] = [payer, shop].map(|it| &topology.placement[group_of(it)].wanted);
    let stopped = Vec::from_iter(stopped.iter().filter(|it| !healthy.contains(it)));
    let stopped = Vec::from_iter(stopped.iter().map(|it| format!("node{it}")));
    assert!(stopped.len() >= 2);
    eventually("a credit is left undecided", || {
        stopped.iter().for_each(|it| cluster.fleet.resume(it).unwrap());
        cluster.fleet.wait_for(Goal::Settled).unwrap();
        let is_over = AtomicBool::new(false);
        let keep_paying = async |_| {
            while !is_over.load(Relaxed) {
                let sent =
                    client.transfer(transfer(meridian_client::new_id(), &[(payer, -1), (shop, 1)]));
                _ = tokio::time::timeout(Duration::from_millis(500), sent).await;
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| block_on(futures_util::future::join_all((0..64).map(keep_paying))));
            std::thread::sleep(Duration::from_millis(300));
            stopped.iter().for_each(|it| cluster.fleet.pause(it).unwrap());
            is_over.store(true, Relaxed);
        });
        std::thread::sleep(Duration::from_secs(2));
        block_on(client.settled_balances(&[shop])).unwrap().balances[0].credits_in_doubt > 0
    });
    cluster.run("balance --settled @shop").succeeds();
    let (code, lines) = unblocked_statement(&cluster, healthy[0].into(), shop);
    assert!(code == 200 && lines.contains("\"end\""), "{code}: {lines}");
}

fn unblocked_statement(cluster: &Cluster, node: usize, wallet: u64) -> (u16, String) {
    let page = format!("/v1/wallets/{wallet}/statement?newest_first=true&limit=2&until=unblocked");
    let token = crate::access::token(cluster, meridian_cluster::Role::Auditor);
    crate::access::curl_at(cluster, node, "https", &page, &["--oauth2-bearer", &token])
}
