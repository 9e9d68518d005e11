//! A node whose frames are late gives up its leads, is named, and is passed over by callers.

use meridian_fleet::Goal;

use crate::harness::{Cluster, assert_sound, eventually};
use crate::observe::once_it_shows;

/// The delay is long enough to stand out on a busy machine too.
#[test]
fn a_late_node_is_done_without_until_it_is_restarted() {
    let mut cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let traffic = cluster.load(5);
    cluster.run("fault node0 delay 120ms").succeeds();
    let status = || String::from_utf8(cluster.run("status").0.stdout).unwrap();
    once_it_shows(
        &["node0 is sick: its answers have been", "Sick or full nodes have left"],
        status,
    );
    let node0 = |cluster: &Cluster| cluster.run("status --json").json()["nodes"][0].clone();
    eventually("it leads nothing", || node0(&cluster)["leaders"] == 0);
    assert_sound(traffic);
    once_it_shows(&[" sick", "its answers have been"], || cluster.console());

    // The load's client has taken its last reads elsewhere, but node0 still finishes and counts its copies.
    let surveyor = cluster.surveyor();
    eventually("only its health check is under way", || {
        surveyor.survey().nodes[0].as_ref().is_ok_and(|it| it.requests_under_way <= 1)
    });
    let wallets: Vec<_> = (1..=40).collect();
    let reads = || node0(&cluster)["counters"]["reads"].as_u64().unwrap();
    let before = reads();
    wallets.iter().for_each(|&wallet| _ = cluster.balances(&[wallet]));
    assert!(reads() - before <= 3, "about a third would have gone to it");

    cluster.fleet.kill("node0").unwrap();
    cluster.fleet.start("node0").unwrap();
    eventually("it leads again", || node0(&cluster)["leaders"] != 0);
}
