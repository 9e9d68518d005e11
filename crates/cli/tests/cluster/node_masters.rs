//! Time masters that run inside the nodes, and move with them.

use meridian_cluster::{ClusterFile, LocalLayout};
use meridian_fleet::Goal;
use meridian_time::Timestamp;

use crate::harness::{Cluster, eventually, meridian, small};
use crate::hosts::{Hosts, OPERATOR};
use crate::masters::{await_serving, edit, power_off, tells_a_time_above};
use crate::references::assert_nothing_missed;

/// Three nodes that allow one liar.
fn layout() -> LocalLayout {
    let mut layout = LocalLayout { masters: 0, lanes: 1, ..small() };
    (layout.shape.groups, layout.shape.settings.liars) = (Some(3), 1);
    layout
}

/// With no process but the nodes.
fn create() -> Cluster {
    let mut cluster = Cluster::create(&layout());
    edit(&mut cluster, |file| file.references.clear());
    cluster
}

fn masters(file: &ClusterFile) -> Vec<&str> {
    file.masters.iter().map(|it| it.name.as_str()).collect()
}

#[test]
fn init_puts_the_masters_in_the_nodes_of_a_region_that_is_large_enough_and_never_lowers_liars() {
    let folder = tempfile::tempdir().unwrap();
    let ports = meridian_fleet::Ports::reserve(120).unwrap();
    let init = |name: &str, nodes: usize, flags: &str| {
        let lines = (0..nodes).map(|it| format!("node 127.1.0.{} follows=127.0.0.1\n", it + 1));
        std::fs::write(folder.path().join("hosts"), String::from_iter(lines)).unwrap();
        meridian(&format!(
            "init --dir {0}/{name} --hosts {0}/hosts --base-port {1} {flags}",
            folder.path().display(),
            ports.base
        ))
    };
    init("small", 4, "").fails(2, "`liars = 2` needs 5");
    for (nodes, flags, count) in [(3, "--liars 1", 3), (5, "", 5), (9, "", 7)] {
        init(&nodes.to_string(), nodes, flags).succeeds();
        let file = ClusterFile::load(folder.path().join(format!("{nodes}/cluster.toml"))).unwrap();
        assert_eq!((file.masters.len(), file.listed_masters().count()), (count, 0));
        assert!(file.masters.iter().all(|it| it.source.is_some()));
    }
    let path = folder.path().join("3/cluster.toml");
    let add = "add-node --host 127.1.0.4 --follows 127.0.0.2 --no-wait --without-majority";
    meridian(&format!("{add} --cluster {}", path.display())).succeeds();
    assert!(std::fs::read_to_string(path).unwrap().contains("127.0.0.2:123"));
}

#[test]
fn a_node_and_its_master_take_faults_together_and_come_back_from_a_power_cut() {
    let mut cluster = create();
    cluster.fleet.up().unwrap();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let traffic = cluster.load(8);
    cluster.run("fault node1 lie 5s").succeeds();
    eventually("it is named", || cluster.run("clock").said().contains("misses the agreed time"));
    cluster.run("fault node1 heal").succeeds();
    cluster.run("fault node1 freeze 1s").succeeds();
    assert_nothing_missed(traffic);
    cluster.run("drain node0").fails(2, "`liars = 1` needs 3");

    let (said, nodes) =
        (tells_a_time_above(&cluster, 0, Timestamp::ZERO), ["node0", "node1", "node2"]);
    nodes.iter().for_each(|it| power_off(&mut cluster, it));
    cluster.fleet.up().unwrap();
    await_serving(&cluster, &nodes);
    tells_a_time_above(&cluster, 2, said);
}

/// Each host has only its own time keys, which were written before its successors existed.
#[test]
fn all_the_first_machines_are_replaced_and_switched_off_and_no_payment_is_refused() {
    let mut hosts = Hosts::start_from(create());
    let forget_the_root = |hosts: &Hosts, node: &str| {
        std::fs::remove_file(hosts.home(node).join("secrets/ntp.key")).unwrap()
    };
    ["node0", "node1", "node2"].iter().for_each(|it| forget_the_root(&hosts, it));
    hosts.run(OPERATOR, "open 1-2 --balance 100").succeeds();
    for (id, (old, new)) in (1..).zip([("node0", "node3"), ("node1", "node4"), ("node2", "node5")])
    {
        let said = hosts.run(OPERATOR, &format!("replace {old} --no-wait")).succeeds();
        assert!(said.contains("meridian move-masters"), "{said}");
        hosts.give(new, &hosts.file(OPERATOR));
        forget_the_root(&hosts, new);
        hosts.boot(new);
        hosts.wait_for(Goal::Settled);
        hosts.run(OPERATOR, &format!("cert revoke {old}")).fails(1, "still has a time master");
        hosts.run(OPERATOR, "move-masters").succeeds();
        hosts.destroy(old);
        hosts.pay(id);
    }
    assert_eq!(masters(&hosts.file(OPERATOR)), ["node3", "node4", "node5"]);
    std::thread::sleep(std::time::Duration::from_secs(12));
    hosts.pay(4);
    assert!(!hosts.run(OPERATOR, "status").succeeds().contains("Keep these machines on"));
}

#[test]
fn a_dead_nodes_master_is_replaced_with_it_under_load() {
    let mut cluster = create();
    cluster.fleet.up().unwrap();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let traffic = cluster.load(35);
    cluster.fleet.kill("node2").unwrap();
    cluster.run("replace node2").succeeds();
    cluster.fleet.reload().unwrap();
    assert_eq!(masters(cluster.fleet.cluster()), ["node0", "node1", "node3"]);
    assert_nothing_missed(traffic);
}

#[test]
fn the_survivor_of_a_write_off_of_most_machines_gets_new_masters_above_all_that_was_said() {
    let mut hosts = Hosts::start_from(create());
    hosts.run(OPERATOR, "open 1-2 --balance 100").succeeds();
    hosts.pay(1);
    let said = meridian_fleet::block_on(hosts.client(OPERATOR).now_on(1)).unwrap().earliest;
    ["node1", "node2"].iter().for_each(|it| hosts.destroy(it));
    for (old, new) in [("node1", "node3"), ("node2", "node4")] {
        hosts.run(OPERATOR, &format!("replace {old} --no-wait --without-majority")).succeeds();
        hosts.join(new);
    }
    eventually("the masters are moved", || {
        hosts.run(OPERATOR, "move-masters --without-majority").0.status.success()
    });
    assert_eq!(masters(&hosts.file(OPERATOR)), ["node0", "node3", "node4"]);
    let write_off = "release --write-off node1,node2 --accept-data-loss";
    eventually("the write-off is taken", || hosts.run(OPERATOR, write_off).0.status.success());
    hosts.pay(2);
    assert!(meridian_fleet::block_on(hosts.client(OPERATOR).now_on(3)).unwrap().latest > said);
}
