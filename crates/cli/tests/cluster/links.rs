//! Links between nodes that fail while the nodes do not.

use meridian_fleet::Goal;

use crate::harness::*;

fn cut_links(cluster: &Cluster) -> usize {
    let status = cluster.run("status --json").0.stdout;
    let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
    let detours = status["nodes"].as_array().unwrap().iter().map(|node| &node["detours"]);
    detours.map(|detours| detours.as_object().unwrap().len()).sum()
}

#[test]
fn every_pair_of_wallets_can_pay_while_a_link_is_cut_and_status_names_it() {
    let cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    cluster.open(12, 100);
    cluster.run("fault node0 cut node0").fails(2, "another node");
    cluster.run("fault node0 delay soon").fails(2, "takes a time");
    cluster.run("fault node0 cut node1").succeeds();
    cluster.run("fault node0 delay 2ms").succeeds();
    let pairs = (1..=12).flat_map(|payer| (1..=12).map(move |payee| (payer, payee)));
    for (id, (payer, payee)) in (1..).zip(pairs.filter(|(payer, payee)| payer != payee)) {
        cluster.pay(id, &[(payer, -1), (payee, 1)]);
    }
    assert_eq!(cluster.balances(&Vec::from_iter(1..=12)), [100; 12]);
    eventually("status names the link", || {
        let said = String::from_utf8(cluster.run("status").0.stdout).unwrap();
        said.contains("The link from node0 to node1 is cut. Its traffic goes through node2.")
            && said.contains("The link from node1 to node0 is cut.")
            && said.trim_end().ends_with("But a link is cut.")
    });
    cluster.fleet.wait_for(Goal::Settled).unwrap();

    cluster.run("fault node0 heal").succeeds();
    eventually("the link is used again", || cut_links(&cluster) == 0);
}

/// Each node's only witnesses are then further away than a health check waits for a near one.
#[test]
fn three_nodes_that_are_far_apart_become_ready() {
    let mut layout = crate::hosts::layout(3);
    (layout.shape.regions, layout.shape.settings.simulated_wan_round_trip_ms) = (3, 560);
    let cluster = Cluster::start_with(&layout);
    eventually("every node serves", || {
        let status = cluster.run("status --json").0;
        let said: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap();
        status.status.success() && (0..3).all(|node| said["nodes"][node]["serving"] == true)
    });
    eventually("the console agrees", || cluster.console().matches(">serving<").count() == 3);
}
